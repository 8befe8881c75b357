//! Counting the shards that faults have taken, to keep within f or to know when they haven't.

use std::{cell::RefCell, collections::BTreeMap};

use protocol::{
    Epoch, NodeId,
    fleet::{Assignment, Contents, Fleet, Member},
};

use crate::{cluster::Cluster, server::Server, world::now};

/// Seconds after a fault has ended for which it still counts: a dial that was lost is sent again,
/// and one that has failed waits out its backoff.
pub const RECOVERY: f64 = 2.5;

/// In the worst volume: the shards of nodes that have or have just had a fault, those that are
/// still being repaired, and those of any other nodes like this.
pub fn failed_shards(cluster: &Cluster, also: impl Fn(&Server) -> bool) -> usize {
    // A diagnosis outlasts its fault, by up to three times dead-after for a crash loop.
    let longest = RECOVERY + 3.0 * cluster.scenario.settings.dead_after.as_secs_f64();
    let has_failed = |member: &Member, node: &Server| {
        let counts_for = if member.has_failed() { longest } else { RECOVERY };
        node.was_impaired_after(now() - counts_for) || also(node)
    };
    count(cluster, has_failed, |assignment| assignment.contents == Contents::Lacking)
}

pub fn shards_with(cluster: &Cluster, like: impl Fn(&Server) -> bool) -> usize {
    count(cluster, |_, node| like(node), |_| false)
}

fn count(
    cluster: &Cluster,
    like: impl Fn(&Member, &Server) -> bool,
    or: impl Fn(&Assignment) -> bool,
) -> usize {
    let Some(fleet) = cluster.fleet() else { return 0 };
    let is_alike =
        |member: &Member| cluster.server(&member.profile.name).is_some_and(|it| like(member, &it));
    let alike: Vec<_> = fleet.members.iter().map(is_alike).collect();
    let counts = |assignment: &&Assignment| {
        // Until an old committee has heard of the switch, uploads need it to store the high-water
        // mark.
        let is_needed = |node: &NodeId| {
            *node == assignment.holder || !assignment.is_ready() || !fleet.outgoing.is_empty()
        };
        or(assignment) || assignment.nodes().filter(is_needed).any(|node| alike[node.index()])
    };
    fleet
        .committee
        .iter()
        .map(|assignments| assignments.iter().filter(counts).count())
        .max()
        .unwrap_or(0)
}

/// The nodes that have lost data, and the epoch in which they did. Coming back doesn't undo such a
/// failure: it counts against f until the next change has finished.
#[derive(Default)]
pub struct Losses(RefCell<BTreeMap<String, Epoch>>);

impl Losses {
    pub fn note(&self, cluster: &Cluster, node: &Server) {
        let epoch = cluster.fleet().map_or(Epoch(0), |fleet| fleet.epoch);
        self.0.borrow_mut().insert(node.name().into(), epoch);
    }

    pub fn includes(&self, node: &Server) -> bool {
        self.0.borrow().contains_key(node.name())
    }

    pub fn is_empty(&self) -> bool {
        self.0.borrow().is_empty()
    }

    pub fn forget_old(&self, cluster: &Cluster) {
        let finished = |fleet: &Fleet| {
            fleet.changes.iter().rev().find(|it| it.finished.is_some()).map(|it| it.epoch)
        };
        if let Some(finished) = cluster.fleet().and_then(|fleet| finished(&fleet)) {
            self.0.borrow_mut().retain(|_, epoch| *epoch >= finished);
        }
    }
}
