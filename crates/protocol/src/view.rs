//! What a gateway knows of the fleet and the tokens, and how it keeps that up to date.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{
    Access, CommitNumber,
    delta::{BadDelta, Digest, Update},
    fleet::{Fleet, FleetDelta},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct View {
    /// When either part last changed.
    pub commit_number: CommitNumber,
    pub fleet: Arc<Fleet>,
    pub access: Arc<Access>,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ViewDigests {
    pub fleet: Digest,
    pub access: Digest,
}

/// Asks for a view that is newer than the one known.
#[derive(Debug, Serialize, Deserialize)]
pub struct Watch {
    pub known: CommitNumber,
    /// Asks the ledger now, instead of waiting a while for news.
    pub at_once: bool,
    /// Of the view to which the answer will be applied.
    pub base: Option<ViewDigests>,
}

impl Watch {
    /// Asks for all of the view as it is now.
    pub const WHOLE: Watch = Watch { known: CommitNumber(0), at_once: true, base: None };
}

/// A view, without what the caller has of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ViewUpdate {
    pub commit_number: CommitNumber,
    pub digests: ViewDigests,
    pub fleet: Update<Fleet, FleetDelta>,
    pub access: Option<Arc<Access>>,
}

impl ViewUpdate {
    pub fn applied_to(self, base: Option<View>) -> Result<View, BadDelta> {
        let (fleet, access) = base.map(|it| (it.fleet, it.access)).unzip();
        Ok(View {
            commit_number: self.commit_number,
            fleet: self.fleet.applied_to(fleet)?,
            access: self.access.or(access).ok_or(BadDelta)?,
        })
    }

    /// For the answer to [`Watch::WHOLE`].
    pub fn whole(self) -> Option<View> {
        self.applied_to(None).ok()
    }
}

impl From<View> for ViewUpdate {
    fn from(View { commit_number, fleet, access }: View) -> ViewUpdate {
        let (digests, fleet) = (ViewDigests::default(), Update::Whole(fleet));
        ViewUpdate { commit_number, digests, fleet, access: Some(access) }
    }
}
