//! Counting the shards that faults have taken, to keep within f or to know when they haven't.

use std::{cell::RefCell, collections::BTreeMap};

use protocol::{
    Epoch, NodeId,
    fleet::{Assignment, Contents, Fault, Member, Reading, ReplicaSet},
};
use testkit::history::Moment;

use crate::{cluster::Cluster, server::Server, world::now};

/// Seconds after a fault has ended for which it still counts: a dial that was lost is sent again,
/// and one that has failed waits out its backoff.
pub const RECOVERY: f64 = 2.5;

/// How many shards have failed, each in its worst volume.
#[derive(Clone, Copy, Default)]
pub struct Failed {
    /// In the new committee or in the old, whichever has more. The promises go by this.
    pub in_one_committee: usize,
    /// At either end of their handoff.
    pub in_all: usize,
    /// In an old committee that has yet to be heard after its switch. Denials need all but f of it,
    /// even once it has handed everything over.
    pub among_witnesses: usize,
}

/// The shards of nodes that have or have just had a fault, those that are still being repaired,
/// and those of any other nodes like this.
pub fn failed_shards(cluster: &Cluster, also: impl Fn(&Server) -> bool) -> Failed {
    // A diagnosis outlasts its fault, by up to three times dead-after for a crash loop.
    let longest = RECOVERY + 3.0 * cluster.scenario.settings.dead_after.as_secs_f64();
    let has_failed = |member: &Member, node: &Server| {
        let counts_for = if member.has_failed() { longest } else { RECOVERY };
        let is_cut_off = member.fault() == Some(Fault::CutOffFromGateways);
        node.was_impaired_after(now() - counts_for) || is_cut_off || also(node)
    };
    count(cluster, has_failed, |it| {
        it.contents == Contents::Lacking || it.reading == Reading::Overdue
    })
}

/// The most shards of a volume whose holders have a fault, or have had one since the switch and have
/// yet to heal them. No change finishes without more than f. What the fleet says can only lower this.
pub fn unhealed_shards(cluster: &Cluster, switched: Moment) -> usize {
    let Some(fleet) = cluster.fleet().filter(|it| it.change().is_some()) else { return 0 };
    let is_unhealed = |it: &&Assignment| {
        let holder = fleet.member(it.holder);
        let is_healing = !it.is_ready() && holder.failed_in == Some(fleet.epoch);
        let since = if is_healing { switched } else { now() };
        cluster.server(&holder.profile.name).is_some_and(|node| node.failed_after(since))
    };
    fleet.committee.iter().map(|it| it.iter().filter(is_unhealed).count()).max().unwrap_or(0)
}

pub fn shards_with(cluster: &Cluster, like: impl Fn(&Server) -> bool) -> usize {
    count(cluster, |_, node| like(node), |_| false).in_all
}

fn count(
    cluster: &Cluster,
    like: impl Fn(&Member, &Server) -> bool,
    or: impl Fn(&Assignment) -> bool,
) -> Failed {
    let Some(fleet) = cluster.fleet() else { return Failed::default() };
    let is_alike =
        |member: &Member| cluster.server(&member.profile.name).is_some_and(|it| like(member, &it));
    let alike: Vec<_> = fleet.members.iter().map(is_alike).collect();
    let is_alike = |node: &NodeId| alike[node.index()];
    let in_new = |it: &&Assignment| or(it) || is_alike(&it.holder);
    let in_old = |it: &&Assignment| match &it.previous_holders[..] {
        [] => in_new(it),
        // It has held the slice since before the last switch.
        _ if it.since < fleet.epoch && is_alike(&it.holder) => true,
        // Until an old committee has heard of the switch, uploads need it to store the high-water
        // mark.
        _ if it.is_ready() && fleet.outgoing.is_empty() => false,
        previous => or(it) || previous.iter().any(is_alike),
    };
    let most = |counts: &dyn Fn(&&Assignment) -> bool| {
        fleet.committee.iter().map(|volume| volume.iter().filter(counts).count()).max().unwrap_or(0)
    };
    // After superseded changes, the assignments no longer show each old committee that is needed.
    let failed_in = |replicas: &ReplicaSet| -> usize {
        replicas.iter().filter(|(node, _)| is_alike(node)).map(|(_, shards)| shards).sum()
    };
    let replicas = fleet.mark_replicas().iter().map(failed_in).max().unwrap_or(0);
    Failed {
        in_one_committee: most(&in_new).max(most(&in_old)).max(replicas),
        in_all: most(&|it| in_new(it) || in_old(it)).max(replicas),
        among_witnesses: fleet.unheard_witnesses().map(|it| failed_in(&it)).max().unwrap_or(0),
    }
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
        if let Some(finished) = last_finished(cluster) {
            self.0.borrow_mut().retain(|_, epoch| *epoch >= finished);
        }
    }
}

/// The epoch of the last change that has finished.
pub fn last_finished(cluster: &Cluster) -> Option<Epoch> {
    cluster.fleet()?.changes.iter().rev().find(|it| it.finished.is_some()).map(|it| it.epoch)
}
