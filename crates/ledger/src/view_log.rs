//! The last few changes to the view. The ledger has the fleet and the tokens whole, and this only
//! spares the other coordinators reading all of both again while they hold the lock.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{
    Access, ClusterVersion, CommitNumber, delta::Diff, fleet::Fleet, to_coordinator::View,
};
use serde::{Deserialize, Serialize};

use crate::{Error, Prefetch, Result, Txn, decode, encode, migrations::VERSION_DOCUMENT};

const DOCUMENT: &str = "view_log";

/// A coordinator that is well makes several transactions in this time.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MOST_STEPS: usize = 16;

/// Oldest first. Each step begins where the one before it ends.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct ViewLog {
    steps: VecDeque<Step>,
}

#[derive(Serialize, Deserialize)]
struct Step {
    from: CommitNumber,
    to: CommitNumber,
    at: Duration,
    /// A [`FleetDelta`](protocol::fleet::FleetDelta), which only those decode who need it.
    fleet: Option<Bytes>,
    changes_access: bool,
}

/// A change to the fleet, ready to be written. Encoding one takes long, and needs no lock.
pub struct FleetWrite {
    old: Arc<Fleet>,
    new: Arc<Fleet>,
    pub(crate) whole: Vec<u8>,
    pub(crate) delta: Bytes,
}

impl FleetWrite {
    pub fn new(old: Arc<Fleet>, new: Arc<Fleet>) -> FleetWrite {
        let (whole, delta) = (encode(&new), encode(&new.delta_from(&old)).into());
        FleetWrite { old, new, whole, delta }
    }
}

impl ViewLog {
    /// The fleet as of that commit, and the tokens if they are still the old ones.
    fn replay(&self, old: &View, to: CommitNumber) -> Option<(Arc<Fleet>, Option<Arc<Access>>)> {
        self.steps.back().filter(|last| last.to == to)?;
        let first = self.steps.iter().rposition(|step| step.from == old.commit_number)?;
        let (mut fleet, mut access) = (old.fleet.clone(), Some(old.access.clone()));
        for step in self.steps.range(first..) {
            if let Some(delta) = &step.fleet {
                Arc::make_mut(&mut fleet).apply(&decode(delta).ok()?).ok()?;
            }
            access.take_if(|_| step.changes_access);
        }
        Some((fleet, access))
    }
}

impl Txn {
    async fn view_log(&mut self) -> Result<ViewLog> {
        match self.document(DOCUMENT).await {
            // Nothing is lost with one that can't be decoded.
            Err(Error::Unusable(_)) => Ok(ViewLog::default()),
            log => Ok(log?.unwrap_or_default()),
        }
    }

    /// Reads the ledger's view, which has this commit number, given an earlier one.
    pub(crate) async fn read_view(
        &mut self,
        old: View,
        commit_number: CommitNumber,
    ) -> Result<View> {
        let (fleet, access) = match self.view_log().await?.replay(&old, commit_number) {
            Some(replayed) => replayed,
            None => {
                self.db.declare([VERSION_DOCUMENT, "fleet", "access"].map(Prefetch::document));
                self.document(VERSION_DOCUMENT)
                    .await?
                    .map_or(Ok(()), ClusterVersion::check_known)?;
                (self.document("fleet").await?.unwrap_or(old.fleet), None)
            }
        };
        // The fleet and the tokens are written whole, so this program would erase what it doesn't know.
        fleet.version.check_known()?;
        let access = match access {
            Some(unchanged) => unchanged,
            None => self.document("access").await?.unwrap_or_default(),
        };
        Ok(View { commit_number, fleet, access })
    }

    pub fn replace_fleet(&mut self, write: FleetWrite) {
        self.view.fleet = write.new.clone();
        self.fleet_write = Some(write);
    }

    /// Other decisions of this transaction may have changed the fleet too.
    pub(crate) fn take_fleet_write(&mut self, old: &Arc<Fleet>, new: &Arc<Fleet>) -> FleetWrite {
        let ready = self.fleet_write.take().filter(|it| (&it.old, &it.new) == (old, new));
        ready.unwrap_or_else(|| FleetWrite::new(old.clone(), new.clone()))
    }

    pub(crate) async fn log_view(
        &mut self,
        old: &View,
        fleet: Option<Bytes>,
        changes_access: bool,
    ) -> Result<()> {
        let (from, to, at) = (old.commit_number, self.changes(), self.now());
        let mut log = self.view_log().await?;
        let continues = log.steps.back().is_some_and(|last| last.to == from);
        while log.steps.len() >= MOST_STEPS
            || log.steps.front().is_some_and(|first| !continues || first.at + KEPT_FOR < at)
        {
            log.steps.pop_front();
        }
        log.steps.push_back(Step { from, to, at, fleet, changes_access });
        self.set_document(DOCUMENT, &log).await
    }
}
