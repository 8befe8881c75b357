//! The bounds on the calls that a client has at the coordinators.
//!
//! A coordinator finishes a call whether or not anybody still wants the answer, and takes only 1,024
//! at a time from one link. So each call first takes a place in the lane for its kind, and keeps it
//! until it is answered. The lanes together don't fill the link, so no backlog delays another lane.
//! Within a lane, tokens take turns.

use std::sync::OnceLock;

use protocol::{
    Call, ClusterId,
    catalog::{
        AddPart, CommitBlob, DeleteObjects, GetMultipart, Idempotent, ListBlobs, ListBuckets,
        ListHidden, ListMultiparts, ListObjects, ListVersions, Undelete,
    },
    edits::{FindEdit, GetUnsaved},
    events::ListEvents,
    fixity::{GetFixity, ListFixity},
    processes::{Announce, GetTargets},
    rights::{EditToken, SetGroup},
    to_coordinator::{
        Attest, Certify, CertifyMany, GetCertificate, GetStatus, LookupOnStandby, PlanEpoch,
        PreviewEpoch, Renew, RevokeToken, Watch,
    },
};
use wire::AnyOf;

use crate::{Result, admission::Admission, memory::Pool};

#[derive(Clone, Copy)]
pub enum Lane {
    /// The client's own view, session and round of marks. No request can add to these.
    Upkeep,
    /// And the keys for operators' commands.
    Revocations,
    /// Every edit begins with one, which is answered from memory.
    Keys,
    /// What finishes uploads that are already on the nodes.
    Saving,
    Status,
    /// Each reads up to a page of the ledger's rows.
    Listings,
    /// So do these, but uploads wait for them.
    Parts,
    /// Each takes a thousand reads of the ledger, or a plan for the whole fleet.
    Reports,
    /// Batches of them wait for turns at the coordinator, which lookups must not wait behind.
    Deletions,
    /// The other lanes may be full of calls that wait for the primary.
    Standby,
    Other,
}

impl Lane {
    /// In the order of their declaration.
    const PLACES: [usize; 11] = [8, 8, 64, 512, 8, 16, 16, 2, 64, 8, 256];

    pub fn of<C: Call>() -> Lane {
        match C::KIND {
            Renew::KIND | Announce::KIND | GetUnsaved::KIND => Lane::Upkeep,
            Idempotent::<RevokeToken>::KIND
            | Idempotent::<protocol::links::RevokeLink>::KIND
            | Idempotent::<EditToken>::KIND
            | Idempotent::<SetGroup>::KIND
            | Idempotent::<protocol::sign_on::SetIssuer>::KIND => Lane::Revocations,
            Certify::KIND
            | CertifyMany::KIND
            | Idempotent::<AddPart>::KIND
            | Idempotent::<CommitBlob>::KIND
            | FindEdit::KIND
            | Attest::KIND => Lane::Saving,
            Idempotent::<DeleteObjects>::KIND | Idempotent::<Undelete>::KIND => Lane::Deletions,
            GetStatus::KIND | GetTargets::KIND => Lane::Status,
            ListBlobs::KIND
            | ListBuckets::KIND
            | ListObjects::KIND
            | ListHidden::KIND
            | ListVersions::KIND
            | ListEvents::KIND
            | protocol::reads::FindReads::KIND
            | ListMultiparts::KIND
            | GetCertificate::KIND
            | GetFixity::KIND => Lane::Listings,
            GetMultipart::KIND | protocol::rehashed::KeepSubtrees::KIND => Lane::Parts,
            ListFixity::KIND | PlanEpoch::KIND | PreviewEpoch::KIND => Lane::Reports,
            LookupOnStandby::KIND => Lane::Standby,
            _ => Lane::Other,
        }
    }
}

pub struct Lanes {
    coordinators: AnyOf,
    admission: Admission,
    /// Those of the first cluster that the client has known with a committee.
    ours: OnceLock<AnyOf>,
    places: [Pool; Lane::PLACES.len()],
}

impl Lanes {
    pub fn new(coordinators: AnyOf, admission: Admission) -> Lanes {
        Lanes {
            coordinators,
            admission,
            ours: OnceLock::new(),
            places: Lane::PLACES.map(Pool::new),
        }
    }

    pub fn coordinators(&self) -> &AnyOf {
        &self.coordinators
    }

    /// From now on no other cluster's coordinator answers.
    pub fn bind(&self, cluster: ClusterId) {
        self.ours.get_or_init(|| self.coordinators.with_body(cluster.0.to_vec().into()));
    }

    pub async fn call<C: Call>(&self, lane: Lane, call: &C) -> Result<C::Reply> {
        let places = &self.places[lane as usize];
        let place = match lane {
            // Lookups come before admission, and may be a flood of their own.
            Lane::Other | Lane::Standby => places.take_unless_behind(1).await,
            _ => places.take(1).await,
        };
        let place = place.map_err(|_| self.admission.refuse_for_the_ledger())?;
        let coordinators = self.ours.get().unwrap_or(&self.coordinators);
        Ok(match (lane, C::KIND) {
            // It waits for news.
            (Lane::Upkeep, Watch::KIND) => coordinators.call_holding(call, place).await?,
            _ => coordinators.urgent().call_holding(call, place).await?,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lanes_together_do_not_fill_a_link() {
        assert!(Lane::PLACES.iter().sum::<usize>() < wire::CALLS);
    }
}
