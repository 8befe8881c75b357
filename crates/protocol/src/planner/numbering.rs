//! From how many shards each node holds, to which.

use std::{collections::BTreeMap, iter};

use super::{Placement, handover::Handover, table::Table};
use crate::NodeId;

/// Only nodes whose count fell give shards up, and only those whose count rose take them.
pub fn choose(table: &Table, volumes: &[Placement], made: &[Vec<Handover>]) -> Vec<Vec<NodeId>> {
    let each = volumes.iter().zip(made).enumerate();
    each.map(|(volume, (placement, made))| choose_in(table, volume, placement, made)).collect()
}

fn choose_in(
    table: &Table,
    volume: usize,
    placement: &Placement,
    made: &[Handover],
) -> Vec<NodeId> {
    let nodes = 0..table.nodes.len();
    let change = |node| table.count(node, volume) as isize - table.before(node, volume) as isize;
    let mut volume = Renumbering {
        table,
        holders: placement.holders.clone(),
        due: nodes.clone().map(change).collect(),
        offers: BTreeMap::new(),
    };
    volume.make_offers();

    for &(shard, previous_holder) in &placement.previous_holders {
        let holder = table.find(volume.holders[shard.index()]);
        if let (Some(from), Some(to)) = (holder, table.find(previous_holder)) {
            volume.pass(Handover { from, to }, Some(shard.index()));
        }
    }
    for &handover in made {
        volume.pass(handover, None);
    }
    // What is left are the corrections, which pair nobody in particular.
    let left = |sign: isize| -> Vec<usize> {
        let times = |node: usize| iter::repeat_n(node, (sign * volume.due[node]).max(0) as usize);
        nodes.clone().flat_map(times).collect()
    };
    for (from, to) in iter::zip(left(-1), left(1)) {
        volume.pass(Handover { from, to }, None);
    }
    volume.holders
}

struct Renumbering<'a> {
    table: &'a Table,
    holders: Vec<NodeId>,
    /// Shards that each node has yet to take, or if negative to give.
    due: Vec<isize>,
    /// Each holder's shards. The last goes first.
    offers: BTreeMap<NodeId, Vec<usize>>,
}

impl Renumbering<'_> {
    /// A node gives up its shortest runs first, and each from its end, so that runs stay long.
    fn make_offers(&mut self) {
        let shards: Vec<usize> = (0..self.holders.len()).collect();
        let mut runs: Vec<_> =
            shards.chunk_by(|&a, &b| self.holders[a] == self.holders[b]).collect();
        runs.sort_by_key(|run| std::cmp::Reverse(run.len()));
        for run in runs {
            self.offers.entry(self.holders[run[0]]).or_default().extend(run);
        }
    }

    /// Passes the given shard, or the next on offer, if the table still calls for that.
    fn pass(&mut self, Handover { from, to }: Handover, shard: Option<usize>) {
        if self.due[from] < 0 && self.due[to] > 0 {
            let offer = self.offers.entry(self.table.nodes[from].id).or_default();
            let at = offer.iter().rposition(|&offered| shard.is_none_or(|shard| shard == offered));
            let shard = offer.remove(at.expect("a node gives only what it held"));
            self.holders[shard] = self.table.nodes[to].id;
            self.due[from] += 1;
            self.due[to] -= 1;
        }
    }
}
