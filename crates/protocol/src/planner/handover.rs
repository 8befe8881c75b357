//! The obvious moves, made greedily.
//!
//! The preferences live here: slices go back to nodes that keep a copy, and what a node gives up
//! goes to few receivers. Whatever this gets wrong, or leaves undone, is corrected afterwards.

use std::{cmp::Reverse, collections::BinaryHeap};

use super::{Placement, scattered, table::Table};

/// One shard of a volume changing hands.
#[derive(Clone, Copy)]
pub struct Handover {
    pub from: usize,
    pub to: usize,
}

/// Changes the table, and returns what it did to each volume.
pub fn make(table: &mut Table, volumes: &[Placement]) -> Vec<Vec<Handover>> {
    // If there are fresh volumes the others are balanced already.
    let first = if table.first_fresh < table.volumes { table.first_fresh } else { 0 };
    let order = scattered(table.volumes - first).into_iter().map(|at| first + at).collect();
    let made = vec![Vec::new(); table.volumes];
    let bytes = volumes.iter().map(|volume| i128::from(volume.slice_bytes));
    let average = bytes.clone().sum::<i128>() / volumes.len().max(1) as i128;
    let heft: Vec<i128> = bytes.map(|bytes| bytes - average).collect();
    let lean = |node| (0..table.volumes).map(|v| table.count(node, v) as i128 * heft[v]).sum();
    let lean = (0..table.nodes.len()).map(lean).collect();
    let mut greedy = Greedy { table, order, made, spare: 0, heft, lean };
    let nodes = 0..greedy.table.nodes.len();
    let forced: usize = nodes.clone().map(|node| greedy.must_give(node)).sum();
    greedy.spare = forced.saturating_sub(nodes.map(|node| greedy.need(node)).sum());

    greedy.return_to_previous_holders(volumes);
    greedy.thin_nodes();
    greedy.thin_domains();
    greedy.relieve_the_full();
    greedy.fill_the_needy();
    greedy.made
}

struct Greedy<'a> {
    table: &'a mut Table,
    /// The volumes to move, in an order that mixes old and new.
    order: Vec<usize>,
    made: Vec<Vec<Handover>>,
    /// How many of the slices that must move can go to nodes that don't need them. Any more, and
    /// those that do would have to be filled by extra moves.
    spare: usize,
    /// By volume: how many bytes more than the average slice one of its slices stores.
    heft: Vec<i128>,
    /// By node: the heft of all that it holds.
    lean: Vec<i128>,
}

impl Greedy<'_> {
    fn need(&self, node: usize) -> usize {
        self.table.nodes[node].least.saturating_sub(self.table.held(node))
    }

    fn overflow(&self, node: usize) -> usize {
        self.table.held(node).saturating_sub(self.table.nodes[node].most)
    }

    fn excess(&self, node: usize, volume: usize) -> usize {
        self.table.count(node, volume).saturating_sub(self.table.limit(node, volume))
    }

    fn must_give(&self, node: usize) -> usize {
        self.overflow(node).max(self.order.iter().map(|&volume| self.excess(node, volume)).sum())
    }

    fn can_give(&self, node: usize) -> bool {
        self.table.held(node) > self.table.nodes[node].least
    }

    fn appetite(&self, node: usize) -> usize {
        let room = self.table.nodes[node].most.saturating_sub(self.table.held(node));
        room.min(self.need(node) + self.spare)
    }

    /// Slices held for each one of its share, in millionths.
    fn fill(&self, node: usize) -> u64 {
        (1e6 * self.table.held(node) as f64 / self.table.nodes[node].share) as u64
    }

    /// How many shards of a volume `to` could take from `from` and stay thin, its domain too.
    fn room(&self, volume: usize, from: usize, to: usize) -> usize {
        let table = &self.table;
        let domain = table.nodes[to].domain;
        let in_node = table.limit(to, volume).saturating_sub(table.count(to, volume));
        match table.domain_limit(domain, volume).checked_sub(table.domain_count(domain, volume)) {
            None => 0,
            Some(_) if table.nodes[from].domain == domain => in_node,
            Some(in_domain) => in_node.min(in_domain),
        }
    }

    /// Lowest for the volume whose move best evens out the nodes' mixes of full and empty slices.
    fn skew(&self, volume: usize, from: usize, to: usize) -> i128 {
        self.heft[volume] * (self.lean[to] - self.lean[from]).signum()
    }

    /// The volumes in order, from a place that differs by node so that all of them get their turn.
    fn volumes_for(&self, node: usize) -> impl Iterator<Item = usize> {
        let (late, early) = self.order.split_at(node % self.order.len().max(1));
        early.iter().chain(late).copied()
    }

    fn pass(&mut self, volume: usize, from: usize, to: usize) {
        if self.need(to) == 0 {
            self.spare = self.spare.saturating_sub(1);
        }
        self.table.remove(from, volume);
        self.table.add(to, volume);
        self.lean[from] -= self.heft[volume];
        self.lean[to] += self.heft[volume];
        self.made[volume].push(Handover { from, to });
    }

    fn return_to_previous_holders(&mut self, volumes: &[Placement]) {
        let mut copies = Vec::new();
        for (volume, placement) in volumes.iter().enumerate() {
            copies.extend(placement.previous_holders.iter().filter_map(
                |&(shard, previous_holder)| {
                    let from = self.table.find(placement.holders[shard.index()])?;
                    Some((volume, shard, from, self.table.find(previous_holder)?))
                },
            ));
        }
        // Slices that must move anyway have the first claim on a previous holder's room.
        copies.sort_by_cached_key(|&(volume, shard, from, _)| {
            (self.must_give(from) == 0, volume, shard)
        });
        let mut last = None;
        for (volume, shard, from, to) in copies {
            let forced = self.excess(from, volume) > 0 || self.overflow(from) > 0;
            let useful =
                forced && self.appetite(to) > 0 || self.can_give(from) && self.need(to) > 0;
            if useful && last != Some((volume, shard)) && self.room(volume, from, to) > 0 {
                self.pass(volume, from, to);
                last = Some((volume, shard));
            }
        }
    }

    /// Empties the leaving nodes, and any that hold too much of a volume. The largest choose first.
    ///
    /// Equals choose in a scattered order. A machine's nodes are neighbours in the table and crash
    /// together, and so the rebuilding falls on many new machines, not on one.
    fn thin_nodes(&mut self) {
        let givers = (0..self.table.nodes.len()).filter(|&node| self.must_give(node) > 0);
        let givers = Vec::from_iter(givers);
        let mut nodes = Vec::from_iter(scattered(givers.len()).into_iter().map(|at| givers[at]));
        nodes.sort_by_cached_key(|&node| Reverse(self.must_give(node)));
        for node in nodes {
            let offer: Vec<_> = self.volumes_for(node).map(|v| (v, self.excess(node, v))).collect();
            let amount = offer.iter().map(|(_, shards)| shards).sum();
            self.give(node, offer, amount);
        }
    }

    fn thin_domains(&mut self) {
        for (at, domain) in self.table.domains.clone().into_iter().enumerate() {
            for volume in 0..self.table.volumes {
                for _ in self.table.domain_limit(at, volume)..self.table.domain_count(at, volume) {
                    let holders = domain.nodes.clone().filter(|&n| self.table.count(n, volume) > 0);
                    if let Some(fullest) = holders.max_by_key(|&node| self.fill(node)) {
                        self.spare += usize::from(self.overflow(fullest) == 0);
                        self.give(fullest, vec![(volume, 1)], 1);
                    }
                }
            }
        }
    }

    fn relieve_the_full(&mut self) {
        for node in 0..self.table.nodes.len() {
            let offer = self.volumes_for(node).map(|v| (v, self.table.count(node, v))).collect();
            self.give(node, offer, self.overflow(node));
        }
    }

    /// Hands out `amount` shards from an offer of so many of each volume, to as few as it can.
    fn give(&mut self, from: usize, mut offer: Vec<(usize, usize)>, mut amount: usize) {
        while amount > 0 {
            offer.retain(|&(_, shards)| shards > 0);
            let Some((to, taking)) = self.best_receiver(from, &offer, amount) else { return };
            amount -= taking;
            for _ in 0..taking {
                let fits = |&&mut (v, shards): &&mut _| shards > 0 && self.room(v, from, to) > 0;
                let best =
                    offer.iter_mut().filter(fits).min_by_key(|(v, _)| self.skew(*v, from, to));
                let (volume, shards) = best.expect("the receiver has room for this many");
                *shards -= 1;
                self.pass(*volume, from, to);
            }
        }
    }

    /// The node that can take the most, and how many that is. Among equals it is the one that
    /// ends nearest to its share, so that like is replaced by like.
    fn best_receiver(
        &self,
        from: usize,
        offer: &[(usize, usize)],
        amount: usize,
    ) -> Option<(usize, usize)> {
        let (mut best, mut most, mut least_miss) = (None, 1, f64::INFINITY);
        for to in 0..self.table.nodes.len() {
            let appetite = self.appetite(to).min(amount);
            if appetite >= most && to != from {
                let fitting = offer.iter().map(|&(v, shards)| shards.min(self.room(v, from, to)));
                let taking = appetite.min(fitting.sum());
                let miss =
                    ((self.table.held(to) + taking) as f64 - self.table.nodes[to].share).abs();
                if taking > most || taking == most && miss < least_miss {
                    (best, most, least_miss) = (Some(to), taking, miss);
                }
            }
        }
        best.map(|to| (to, most))
    }

    /// Fills the nodes that are still short, a slice at a time from whichever is fullest.
    fn fill_the_needy(&mut self) {
        let nodes = 0..self.table.nodes.len();
        let givers = nodes.clone().filter(|&node| self.can_give(node));
        let mut givers: BinaryHeap<_> = givers.map(|node| (self.fill(node), node)).collect();
        for to in nodes {
            let mut unsuitable = Vec::new();
            while self.need(to) > 0
                && let Some((fill, from)) = givers.pop()
            {
                let suits =
                    |&v: &usize| self.table.count(from, v) > 0 && self.room(v, from, to) > 0;
                let suitable = self.volumes_for(to).filter(suits);
                let rank = |&v: &usize| (self.table.count(to, v), self.skew(v, from, to));
                let Some(volume) = suitable.min_by_key(rank) else {
                    unsuitable.push((fill, from));
                    continue;
                };
                self.pass(volume, from, to);
                if self.can_give(from) {
                    givers.push((self.fill(from), from));
                }
            }
            givers.extend(unsuitable);
        }
    }
}
