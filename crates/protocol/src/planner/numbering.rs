//! From how many shards each node holds, to which.
//!
//! Losses within one [band](Code::bands) are the cheapest to repair. So of the shards on offer a node
//! takes one from the band that it has most of, or else that its domain has. That never costs a move.
//! Nor does it take the last of a column, whose loss would take all of that column's checksums.
//! Where nodes hold one shard of a volume each, there is nothing to choose.
//!
//! What a node gives up goes to its own domain, if that takes any of the volume. So no domain has a
//! part in more shards during a change than it has before or after, and its outage counts for no more.

use std::{collections::BTreeMap, iter};

use super::{
    Placement,
    handover::Handover,
    table::{Node, Table},
};
use crate::{Code, NodeId};

/// Only nodes whose count fell give shards up, and only those whose count rose take them.
pub fn choose(
    code: Code,
    table: &Table,
    domains: &[String],
    volumes: &[Placement],
    made: &[Vec<Handover>],
) -> Vec<Vec<NodeId>> {
    let each = volumes.iter().zip(made).enumerate();
    each.map(|(volume, (placement, made))| choose_in(code, table, domains, volume, placement, made))
        .collect()
}

fn choose_in(
    code: Code,
    table: &Table,
    domains: &[String],
    volume: usize,
    placement: &Placement,
    made: &[Handover],
) -> Vec<NodeId> {
    let nodes = 0..table.nodes.len();
    let change = |node| table.count(node, volume) as isize - table.before(node, volume) as isize;
    let mut volume = Renumbering {
        code,
        table,
        holders: placement.holders.clone(),
        due: nodes.clone().map(change).collect(),
        offers: BTreeMap::new(),
        band_len: code.shards() / code.bands(),
        of_node: BTreeMap::new(),
        of_domain: BTreeMap::new(),
    };
    for (shard, &holder) in placement.holders.iter().enumerate() {
        table.find(holder).into_iter().for_each(|node| volume.count(node, shard, 1));
    }
    volume.make_offers();

    for &(shard, previous_holder) in &placement.previous_holders {
        let holder = table.find(volume.holders[shard.index()]);
        if let (Some(from), Some(to)) = (holder, table.find(previous_holder)) {
            volume.pass(Handover { from, to }, Some(shard.index()));
        }
    }
    if domains.len() > 1 {
        // The table has all the leavers in a domain of their own.
        let of_leaver = |node: &Node| domains.binary_search(placement.domains.get(&node.id)?).ok();
        let domain =
            |node: usize| of_leaver(&table.nodes[node]).unwrap_or(table.nodes[node].domain);
        volume.pass_within_domains(made, domain);
    }
    for &handover in made {
        volume.pass(handover, None);
    }
    // What is left are the corrections, which pair nobody in particular.
    let left = |sign: isize| -> Vec<usize> {
        let times = |node: usize| iter::repeat_n(node, (sign * volume.due[node]).max(0) as usize);
        nodes.clone().flat_map(times).collect()
    };
    let mut givers = left(-1);
    for to in left(1) {
        let liking =
            |&at: &usize| volume.best_offer(givers[at], to).map(|it| volume.liking(to, it));
        let Some(at) = (0..givers.len()).rev().max_by_key(liking) else { break };
        volume.pass(Handover { from: givers.remove(at), to }, None);
    }
    volume.holders
}

struct Renumbering<'a> {
    code: Code,
    table: &'a Table,
    holders: Vec<NodeId>,
    /// Shards that each node has yet to take, or if negative to give.
    due: Vec<isize>,
    /// Each holder's shards. The last goes first.
    offers: BTreeMap<NodeId, Vec<usize>>,
    band_len: usize,
    /// How many shards each node, and each domain, has in each band.
    of_node: BTreeMap<(usize, usize), isize>,
    of_domain: BTreeMap<(usize, usize), isize>,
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

    fn pass_within_domains(&mut self, made: &[Handover], domain: impl Fn(usize) -> usize) {
        for &handover in made.iter().filter(|it| domain(it.from) == domain(it.to)) {
            self.pass(handover, None);
        }
        for from in 0..self.due.len() {
            if self.due[from] < 0 {
                for to in self.table.domains[domain(from)].nodes.clone() {
                    while self.due[from] < 0 && self.due[to] > 0 {
                        self.pass(Handover { from, to }, None);
                    }
                }
            }
        }
    }

    fn count(&mut self, node: usize, shard: usize, change: isize) {
        let (domain, band) = (self.table.nodes[node].domain, shard / self.band_len);
        *self.of_node.entry((node, band)).or_default() += change;
        *self.of_domain.entry((domain, band)).or_default() += change;
    }

    fn liking(&self, node: usize, shard: usize) -> [isize; 2] {
        let (domain, band) = (self.table.nodes[node].domain, shard / self.band_len);
        let has = [self.of_node.get(&(node, band)), self.of_domain.get(&(domain, band))];
        has.map(|count| count.copied().unwrap_or(0))
    }

    /// The next on offer of those that `to` likes best.
    fn best_offer(&self, from: usize, to: usize) -> Option<usize> {
        let offer = self.offers.get(&self.table.nodes[from].id)?;
        let runs = offer.chunk_by(|a, b| a / self.band_len == b / self.band_len);
        let last_of = |run: &[usize]| {
            let apart = run.iter().rfind(|&&shard| !self.completes_a_column(to, shard));
            *apart.unwrap_or(&run[run.len() - 1])
        };
        runs.map(last_of).max_by_key(|&shard| self.liking(to, shard))
    }

    /// Whether the node's domain has all the rest of this shard's column. On the grid a column has
    /// other shards in each extent, and bands keep it apart.
    fn completes_a_column(&self, node: usize, shard: usize) -> bool {
        let (code, table) = (self.code, self.table);
        let is_near = |other: usize| {
            let holder = table.find(self.holders[other]);
            holder.is_some_and(|it| table.nodes[it].domain == table.nodes[node].domain)
        };
        let places = code.arrangement(0, 0);
        let column = code.column_of(places.sliver_on(shard as u16));
        let mut others = column.map(|it| places.shard_of(it).into()).filter(|&it| it != shard);
        code.bands() == 1 && others.all(is_near)
    }

    /// Passes the given shard, or the best on offer, if the table still calls for that.
    fn pass(&mut self, Handover { from, to }: Handover, shard: Option<usize>) {
        if self.due[from] < 0 && self.due[to] > 0 {
            let shard = shard.or_else(|| self.best_offer(from, to));
            let offer = self.offers.entry(self.table.nodes[from].id).or_default();
            let at = offer.iter().rposition(|&offered| Some(offered) == shard);
            let shard = offer.remove(at.expect("a node gives only what it held"));
            self.holders[shard] = self.table.nodes[to].id;
            self.due[from] += 1;
            self.due[to] -= 1;
            self.count(from, shard, -1);
            self.count(to, shard, 1);
        }
    }
}
