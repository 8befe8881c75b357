//! Who notices a restored ledger (rule 6).
//!
//! The holders of more than 2f shards note a blob's tick before it has a certificate, and a new
//! coordinator hears from all but 2f. So it hears from one of them, however slowly they return.
//!
//! That count holds within one committee, and a backup from before a switch waits for the old one.
//! So the old one is asked too, until enough of it have noted the switch itself.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::{NodeId, Tick};

/// Witnesses, with how many shards each counts for.
pub type Panel = BTreeMap<NodeId, usize>;

/// A committee that has been replaced, and may not know it yet.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Outgoing {
    panel: Panel,
    switched: Tick,
    switched_at: Duration,
    /// Those of the panel that have that tick on their disks, or a later one.
    informed: BTreeSet<NodeId>,
}

fn shards_of(panel: &Panel, like: impl Fn(NodeId) -> bool) -> usize {
    panel.iter().filter(|(node, _)| like(**node)).map(|(_, shards)| shards).sum()
}

impl Fleet {
    /// Whom a gateway asks. It needs enough of every panel.
    pub fn witnesses(&self) -> Vec<Panel> {
        let outgoing = self.outgoing.iter().map(|outgoing| outgoing.panel.clone());
        let panels = Vec::from_iter(outgoing.chain([self.panel()]));
        // Those who are in them all will do alone, if there are enough with f to spare.
        let fewest = |node| panels.iter().map(|panel| panel.get(node).copied()).min().flatten();
        let common = panels[0].keys().filter_map(|node| Some((*node, fewest(node)?))).collect();
        match self.living(&common) >= self.witnesses_needed() + self.code.tolerance() {
            true => vec![common],
            false => panels,
        }
    }

    /// The holders of the first volume, which every backup has.
    fn panel(&self) -> Panel {
        let mut panel = Panel::new();
        for seat in self.committee.first().into_iter().flatten() {
            *panel.entry(seat.holder).or_default() += 1;
        }
        panel
    }

    fn living(&self, panel: &Panel) -> usize {
        shards_of(panel, |node| !self.member(node).is_dead())
    }

    /// The shards whose holders must note a tick.
    pub fn witnesses_needed(&self) -> usize {
        2 * self.code.tolerance() + 1
    }

    /// Keeps the committee on as witnesses, since the transaction with this tick replaces it.
    pub fn retain_witnesses(&mut self, switched: Tick, now: Duration) {
        let (panel, informed) = (self.panel(), BTreeSet::new());
        self.outgoing.push(Outgoing { panel, switched, switched_at: now, informed });
        self.dismiss_witnesses(now);
    }

    /// Takes in the newest tick that each of these nodes has on its disk.
    pub fn note_witnessed(&mut self, ticks: &BTreeMap<NodeId, Tick>) {
        for Outgoing { panel, switched, informed, .. } in &mut self.outgoing {
            let knows = |node: &&NodeId| ticks.get(node).is_some_and(|tick| tick >= switched);
            informed.extend(panel.keys().filter(knows));
        }
    }

    /// The old holders that a change is waiting to hear from.
    pub fn uninformed(&self) -> BTreeSet<NodeId> {
        let each = self.outgoing.iter().flat_map(|Outgoing { panel, informed, .. }| {
            panel.keys().filter(|node| !informed.contains(node))
        });
        each.copied().collect()
    }

    /// Lets go of each old committee that would give away a backup from its time. One that can't
    /// has lost far more than f shards, and uploads must not wait for it.
    pub(super) fn dismiss_witnesses(&mut self, now: Duration) {
        let (needed, mut outgoing) = (self.witnesses_needed(), std::mem::take(&mut self.outgoing));
        outgoing.retain(|Outgoing { panel, switched_at, informed, .. }| {
            shards_of(panel, |node| informed.contains(&node)) < needed
                && self.living(panel) >= needed
                && now.saturating_sub(*switched_at) <= self.settings.dead_after
        });
        self.outgoing = outgoing;
    }

    /// Whether a new coordinator has heard enough. With fewer than n − 2f shards nothing could be
    /// read or healed in any case. Of the living it waits for all but f, which leaves room for
    /// witnesses that have lost their disks.
    pub fn is_witnessed(&self, heard: impl Fn(NodeId) -> bool) -> bool {
        let panel = self.panel();
        let awaited = shards_of(&panel, |node| !heard(node) && !self.member(node).is_dead());
        shards_of(&panel, heard) + self.witnesses_needed() > self.code.shards()
            && awaited <= self.code.tolerance()
    }
}
