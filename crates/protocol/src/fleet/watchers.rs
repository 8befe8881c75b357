//! Which nodes probe which. Repair needs nodes to call each other, and a firewall may stop that
//! while it lets coordinators and gateways through.

use super::Fleet;
use crate::{NodeId, report::NodeState};

/// Enough that a node is seldom judged by its own subnet alone, or by nodes that can't call out.
const WATCHERS: usize = 7;

impl Fleet {
    /// By [`NodeId`], the peers that each node is to probe. Every node that is alive and not retired
    /// is watched by holders from all over the fleet.
    pub fn watched(&self) -> Vec<Vec<NodeId>> {
        let shares = self.shares();
        let living = self.nodes().filter(|(node, member)| {
            !matches!(member.state(shares[node.index()]), NodeState::Dead | NodeState::Retired)
        });
        let living = Vec::from_iter(living.map(|(node, _)| node));
        let holders = Vec::from_iter(living.iter().filter(|node| shares[node.index()].held > 0));
        let mut watched = vec![vec![]; self.members.len()];
        for &node in &living {
            let after = holders.partition_point(|&&holder| holder <= node);
            let others = holders.len() - usize::from(shares[node.index()].held > 0);
            let count = WATCHERS.min(others);
            for nth in 0..count {
                let watcher = holders[(after + nth * others / count) % holders.len()];
                watched[watcher.index()].push(node);
            }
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
