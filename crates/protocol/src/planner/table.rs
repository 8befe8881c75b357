//! How many shards of each volume each node holds, and how many it may.
//!
//! Nodes, domains and volumes are all indices here. A leaving node is one that may hold nothing.

use std::collections::{BTreeMap, BTreeSet};

use super::{
    Placement,
    shares::{Domain, LEEWAY, Shares, ceil, floor},
};
use crate::NodeId;

/// A node that joins a growing fleet is filled this far, not merely to the edge of its leeway.
/// That moves 98/90 of the least possible.
const NEWCOMER_FILL: f64 = 0.98;

/// How many slices a node may be from its share.
fn leeway(share: f64) -> f64 {
    f64::max(share * LEEWAY, 1.0)
}

#[derive(Clone, Debug, Default)]
pub struct Node {
    pub id: NodeId,
    pub domain: usize,
    /// The most shards of one volume that it may be given, and that it may go on holding.
    pub may_get: usize,
    pub may_keep: usize,
    /// Its share of all the slices, and the range that is close enough.
    pub share: f64,
    pub least: usize,
    pub most: usize,
}

#[derive(Clone, Debug)]
pub struct Table {
    pub nodes: Vec<Node>,
    pub domains: Vec<Domain>,
    pub volumes: usize,
    /// Volumes from this one on don't exist yet.
    pub first_fresh: usize,
    index: BTreeMap<NodeId, usize>,
    /// By node, then by volume.
    before: Vec<u16>,
    counts: Vec<u16>,
    /// By domain, then by volume.
    domain_counts: Vec<u16>,
    /// The same, of what must stay for the sake of pinned nodes.
    pinned: Vec<u16>,
    held: Vec<usize>,
}

impl Table {
    /// The bounds can always be met if every node may gain: fractional shares meet them, and a flow
    /// problem with a fractional solution has a whole one.
    pub fn new(shares: &Shares, volumes: &[Placement], fresh: usize) -> Table {
        let mut holders: BTreeSet<NodeId> =
            volumes.iter().flat_map(|v| &v.holders).copied().collect();
        let growing = shares.nodes.len() > holders.len();

        let (mut nodes, mut domains) = (Vec::new(), shares.domains.clone());
        for (domain, members) in domains.iter().enumerate() {
            nodes.extend(shares.nodes[members.nodes.clone()].iter().map(|node| {
                let [share, ceiling] =
                    [node.shards, node.ceiling].map(|it| it * volumes.len() as f64);
                let leeway = leeway(share);
                let (mut least, most) = (ceil(share - leeway), floor(ceiling + leeway));
                if !holders.remove(&node.id) && growing {
                    least = least.max(floor(share * NEWCOMER_FILL));
                }
                let (may_get, may_keep) = (ceil(node.ceiling), node.may_keep);
                let (may_get, least) = if node.may_gain { (may_get, least) } else { (0, 0) };
                Node { id: node.id, domain, may_get, may_keep, share, least, most }
            }));
        }
        let domain = domains.len();
        let leaver = |id| Node { id, domain, ..Node::default() };
        nodes.extend(holders.into_iter().map(leaver));
        domains.push(Domain { nodes: shares.nodes.len()..nodes.len(), limit: usize::MAX });
        let mut table = Table::with_bounds(nodes, domains, volumes, fresh);
        let pinned = shares.nodes.iter().enumerate().filter(|(_, node)| node.is_pinned);
        table.pin(pinned.map(|(at, _)| at));
        table
    }

    /// These nodes may get nothing, so with a fixed total they keep what they have of every volume.
    fn pin(&mut self, nodes: impl Iterator<Item = usize>) {
        for at in nodes {
            let (domain, mut held) = (self.nodes[at].domain, 0);
            for volume in 0..self.first_fresh {
                held += self.before(at, volume);
                self.pinned[domain * self.volumes + volume] +=
                    self.before[at * self.volumes + volume];
            }
            let node = &mut self.nodes[at];
            (node.least, node.most, node.may_keep) = (held, held, usize::MAX);
        }
        // If they fill their domain, thinning it would take every slice from its other nodes.
        for domain in 0..self.domains.len() {
            let pinned = &self.pinned[domain * self.volumes..][..self.first_fresh];
            if pinned.iter().all(|&shards| usize::from(shards) >= self.domains[domain].limit) {
                self.leave_unthinned(domain);
            }
        }
    }

    /// Leaves each domain unthinned in which a plan from this table has taken all of a node's slices,
    /// though that is to stay. If it may not gain, and so had no lower bound, it gets one. Says whether
    /// any of that is new.
    pub fn spare_those_emptied_in(&mut self, planned: &Table) -> bool {
        let mut is_new = false;
        for (at, node) in planned.nodes.iter().enumerate() {
            if node.most > 0 && self.held(at) > 0 && planned.held(at) == 0 {
                is_new |= self.leave_unthinned(node.domain);
                if node.may_get == 0 {
                    let kept = (0..self.volumes).map(|volume| self.limit(at, volume)).sum();
                    let least = ceil(node.share - leeway(node.share)).min(kept).min(node.most);
                    is_new |= least > std::mem::replace(&mut self.nodes[at].least, least);
                }
            }
        }
        is_new
    }

    /// Lets a domain go on holding what it has of the old volumes. Says whether that is new.
    fn leave_unthinned(&mut self, domain: usize) -> bool {
        let old = domain * self.volumes..domain * self.volumes + self.first_fresh;
        let is_new = self.pinned[old.clone()] != self.domain_counts[old.clone()];
        self.pinned[old.clone()].copy_from_slice(&self.domain_counts[old]);
        is_new
    }

    /// Lets the nodes that may gain stay short of their shares. Says whether that is new.
    pub fn excuse_the_short(&mut self) -> bool {
        let takers = self.nodes.iter_mut().filter(|node| node.may_get > 0);
        takers.map(|node| std::mem::take(&mut node.least)).sum::<usize>() > 0
    }

    pub fn with_bounds(
        nodes: Vec<Node>,
        domains: Vec<Domain>,
        volumes: &[Placement],
        fresh: usize,
    ) -> Table {
        let mut table = Table {
            volumes: volumes.len(),
            first_fresh: volumes.len() - fresh,
            index: nodes.iter().enumerate().map(|(at, node)| (node.id, at)).collect(),
            before: Vec::new(),
            counts: vec![0; nodes.len() * volumes.len()],
            domain_counts: vec![0; domains.len() * volumes.len()],
            pinned: vec![0; domains.len() * volumes.len()],
            held: vec![0; nodes.len()],
            nodes,
            domains,
        };
        for (volume, placement) in volumes.iter().enumerate() {
            for holder in &placement.holders {
                table.add(table.index[holder], volume);
            }
        }
        table.before = table.counts.clone();
        table
    }

    pub fn find(&self, id: NodeId) -> Option<usize> {
        self.index.get(&id).copied()
    }

    pub fn before(&self, node: usize, volume: usize) -> usize {
        self.before[node * self.volumes + volume].into()
    }

    pub fn count(&self, node: usize, volume: usize) -> usize {
        self.counts[node * self.volumes + volume].into()
    }

    /// The most shards of the volume that the node may end with.
    pub fn limit(&self, node: usize, volume: usize) -> usize {
        let held = if volume < self.first_fresh { self.before(node, volume) } else { 0 };
        held.clamp(self.nodes[node].may_get, self.nodes[node].may_keep)
    }

    /// A domain may go on holding what its pinned nodes have, but only of that volume.
    pub fn domain_limit(&self, domain: usize, volume: usize) -> usize {
        self.domains[domain].limit.max(self.pinned[domain * self.volumes + volume].into())
    }

    pub fn domain_count(&self, domain: usize, volume: usize) -> usize {
        self.domain_counts[domain * self.volumes + volume].into()
    }

    pub fn held(&self, node: usize) -> usize {
        self.held[node]
    }

    pub fn add(&mut self, node: usize, volume: usize) {
        self.counts[node * self.volumes + volume] += 1;
        self.domain_counts[self.nodes[node].domain * self.volumes + volume] += 1;
        self.held[node] += 1;
    }

    pub fn remove(&mut self, node: usize, volume: usize) {
        self.counts[node * self.volumes + volume] -= 1;
        self.domain_counts[self.nodes[node].domain * self.volumes + volume] -= 1;
        self.held[node] -= 1;
    }

    pub fn lower_most(&mut self, node: usize, most: usize) {
        let node = &mut self.nodes[node];
        (node.least, node.most) = (node.least.min(most), most);
    }

    /// Whether the nodes may hold all the slices between them.
    pub fn has_room(&self) -> bool {
        self.nodes.iter().map(|node| node.most).sum::<usize>() >= self.held.iter().sum()
    }

    pub fn is_within_bounds(&self) -> bool {
        self.is_within_bounds_but_for(|_| false)
    }

    /// The same, though some of the nodes that stay may hold too few.
    pub fn is_within_bounds_but_for(&self, may_be_short: impl Fn(usize) -> bool) -> bool {
        self.nodes.iter().enumerate().all(|(at, node)| {
            let thin = |volume| {
                self.count(at, volume) <= self.limit(at, volume)
                    && self.domain_count(node.domain, volume)
                        <= self.domain_limit(node.domain, volume)
            };
            let has_enough = self.held[at] >= node.least || may_be_short(at);
            has_enough && self.held[at] <= node.most && (0..self.volumes).all(thin)
        })
    }
}
