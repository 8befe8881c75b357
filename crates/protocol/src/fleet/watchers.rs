//! Which nodes probe which. Repair needs nodes to call each other, and a firewall may stop that
//! while it lets coordinators and gateways through.

use super::Fleet;
use crate::{NodeId, report::NodeState};

/// Enough that a node is seldom judged by its own subnet alone, or by nodes that can't call out.
const WATCHERS: usize = 7;

/// By multiples of the golden ratio, so that nodes which joined together lie far apart.
fn place_on_ring(node: NodeId) -> u32 {
    node.0.wrapping_mul(0x9e37_79b9)
}

impl Fleet {
    /// By [`NodeId`], the peers that each node is to probe. Every node that is alive and not retired
    /// is watched by holders from all over the fleet: those that follow it on a hash ring. So a node
    /// that comes or goes changes only its neighbours' probes, each of which takes a handshake.
    pub fn watched(&self) -> Vec<Vec<NodeId>> {
        let shares = self.shares();
        let living = self.nodes().filter(|(node, member)| {
            !matches!(member.state(shares[node.index()]), NodeState::Dead | NodeState::Retired)
        });
        let living = Vec::from_iter(living.map(|(node, _)| node));
        let holds = |node: &NodeId| shares[node.index()].held > 0;
        let mut ring = Vec::from_iter(living.iter().copied().filter(holds));
        ring.sort_unstable_by_key(|&holder| place_on_ring(holder));
        let mut watched = vec![vec![]; self.members.len()];
        for &node in &living {
            let next = ring.partition_point(|&it| place_on_ring(it) <= place_on_ring(node));
            let others = ring[next..].iter().chain(&ring[..next]).filter(|&&it| it != node);
            others.take(WATCHERS).for_each(|watcher| watched[watcher.index()].push(node));
        }
        watched
    }
}

/// What the watchers that are in touch say of one node.
#[derive(Clone, Copy, Default)]
pub(super) struct Votes {
    watchers: usize,
    all: Tally,
    /// Without the watchers that can call hardly anybody, and so are likelier at fault themselves.
    credible: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    passed: usize,
    failed: usize,
}

impl Tally {
    fn add(&mut self, has_passed: bool) {
        *(if has_passed { &mut self.passed } else { &mut self.failed }) += 1;
    }

    /// One failure may be one bad link.
    fn failures_outnumber(self, for_each_pass: usize) -> bool {
        self.failed > 1 && self.failed > for_each_pass * self.passed
    }
}

/// Whether over two thirds of a watcher's own probes have failed.
pub(super) fn cannot_call_out<'a>(verdicts: impl IntoIterator<Item = &'a (NodeId, bool)>) -> bool {
    let mut own = Tally::default();
    verdicts.into_iter().for_each(|&(_, has_passed)| own.add(has_passed));
    own.failures_outnumber(2)
}

impl Votes {
    /// Adds one watcher's verdicts to `votes`, which are by [`NodeId`].
    pub(super) fn count(votes: &mut [Votes], watched: &[NodeId], verdicts: &[(NodeId, bool)]) {
        watched.iter().for_each(|node| votes[node.index()].watchers += 1);
        let is_credible = !cannot_call_out(verdicts);
        for &(node, has_passed) in verdicts {
            let Some(votes) = votes.get_mut(node.index()) else { continue };
            votes.all.add(has_passed);
            if is_credible {
                votes.credible.add(has_passed);
            }
        }
    }

    /// It is if over two thirds of its watchers can't call it, or most of the credible ones, as
    /// when the fleet is split in two. `None` while most have yet to say.
    pub(super) fn is_cut_off(self) -> Option<bool> {
        let Votes { watchers, all, credible } = self;
        let is_cut_off = all.failures_outnumber(2) || credible.failures_outnumber(1);
        (is_cut_off || 2 * (all.passed + all.failed) >= watchers).then_some(is_cut_off)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::fleet::tests::{NOW, add, formed};

    #[test]
    fn a_new_holder_changes_only_its_neighbours_probes() {
        let probes = |fleet: &Fleet| {
            let of = |(watcher, all): (usize, Vec<_>)| all.into_iter().map(move |it| (watcher, it));
            BTreeSet::from_iter(fleet.watched().into_iter().enumerate().flat_map(of))
        };
        let mut fleet = formed();
        (10..50).for_each(|it| _ = add(&mut fleet, &format!("n{it}")));
        fleet.switch(&fleet.plan(&[], NOW).unwrap(), NOW);
        add(&mut fleet, "n50");
        let before = probes(&fleet);
        assert_eq!(before.len(), 51 * WATCHERS);
        fleet.committee[0][0].holder = NodeId(50);
        assert_eq!(probes(&fleet).difference(&before).count(), WATCHERS);
    }
}
