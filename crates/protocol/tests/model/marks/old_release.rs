//! What a switch of release 0.2.0 left in a fleet, which confined its marks to a narrow set.

use std::{collections::BTreeSet, time::Duration};

use protocol::{
    CommitNumber, NodeId,
    encoding::{decode, encode},
    fleet::{Fleet, ReplicaSet},
};
use serde::Serialize;

use super::{Committee, NOW, SWITCHED};

/// 4f + 1.
const NARROW: usize = 5;

/// An [`Outgoing`], as it is stored.
#[derive(Serialize)]
struct Stored {
    replica_set: ReplicaSet,
    switched: CommitNumber,
    switched_at: Duration,
    informed: BTreeSet<NodeId>,
    is_essential: bool,
}

/// It keeps a narrow set, and narrows a whole committee of which all but f are alive.
pub fn switch(fleet: &mut Fleet, committee: Committee, was_narrow: bool) {
    let holders = fleet.committee[0].iter().map(|it| (it.holder, 1));
    let essential = Stored {
        replica_set: holders.take(if was_narrow { NARROW } else { usize::MAX }).collect(),
        switched: SWITCHED,
        switched_at: NOW,
        informed: BTreeSet::new(),
        is_essential: true,
    };
    fleet.retain_mark_replicas(SWITCHED, NOW);
    super::switch(fleet, committee);
    if was_narrow || fleet.members.iter().filter(|it| it.is_dead()).count() <= 1 {
        fleet.outgoing = vec![decode(&encode(&essential)).unwrap()];
        fleet.mark_shards = Some(NARROW);
    }
    if was_narrow {
        fleet.witnesses = fleet.outgoing.clone();
    }
}
