//! The rules of release 0.2.0 for its narrow set of mark replicas, where this program's differ.

use std::{collections::BTreeSet, time::Duration};

use protocol::{
    CommitNumber, NodeId,
    encoding::{decode, encode},
    fleet::{Fleet, Outgoing, ReplicaSet},
};
use serde::{Deserialize, Serialize};

use super::{Committee, NOW, Nodes, SWITCHED, has};

/// 4f + 1.
pub const NARROW: usize = 5;

/// An [`Outgoing`], as it is stored.
#[derive(Serialize, Deserialize)]
struct Stored {
    replica_set: ReplicaSet,
    switched: CommitNumber,
    switched_at: Duration,
    informed: BTreeSet<NodeId>,
    is_essential: bool,
}

impl Stored {
    fn of(outgoing: &Outgoing) -> Stored {
        decode(&encode(outgoing)).unwrap()
    }

    fn uninformed(self) -> Vec<NodeId> {
        self.replica_set.into_keys().filter(|it| !self.informed.contains(it)).collect()
    }
}

/// It keeps a narrow set, and narrows a whole committee of which all but f are alive.
pub fn switch(fleet: &mut Fleet, committee: Committee) {
    let was_narrow = fleet.mark_shards.is_some();
    fleet.retain_mark_replicas(SWITCHED, NOW);
    super::switch(fleet, committee);
    if was_narrow {
        (fleet.witnesses, fleet.mark_shards) = (fleet.outgoing.clone(), Some(NARROW));
    } else if fleet.members.iter().filter(|it| it.is_dead()).count() <= 1 {
        let essential = Stored { is_essential: true, ..Stored::of(&fleet.outgoing[0]) };
        fleet.outgoing = vec![decode(&encode(&essential)).unwrap()];
        fleet.mark_shards = Some(NARROW);
    }
}

/// Whether the answers of these nodes are a collection of marks.
pub fn hears(fleet: &Fleet, nodes: Nodes, is_impatient: bool) -> bool {
    let holders = fleet.committee[0].iter().map(|it| it.holder);
    let set = Vec::from_iter(holders.take(fleet.mark_shards.unwrap_or(usize::MAX)));
    let unheard = |set: Vec<NodeId>| set.into_iter().filter(move |&it| !has(nodes, it));
    let essential = fleet.outgoing.iter().map(Stored::of).filter(|it| it.is_essential);
    let mut needed = essential.map(Stored::uninformed).chain([set.clone()]);
    let mut wanted = fleet.witnesses.iter().map(|it| Stored::of(it).uninformed()).chain([set]);
    let all_but_f_alive = |set| unheard(set).filter(|&it| !fleet.member(it).is_dead()).count() <= 1;
    needed.all(|set| unheard(set).count() <= 2) && (is_impatient || wanted.all(all_but_f_alive))
}

/// Whether their answers to a mark that they store are one.
pub fn hears_by_storing(fleet: &Fleet, nodes: Nodes) -> bool {
    let is_alone = fleet.outgoing.is_empty() && fleet.witnesses.is_empty();
    fleet.mark_shards.is_some() && is_alone && hears(fleet, nodes, false)
}
