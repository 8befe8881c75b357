//! How much of a volume each node should hold.

use std::ops::Range;

use super::{Candidate, scattered};
use crate::{Code, NodeId};

/// How far from its share a node, or a domain that is over f anyway, may be.
pub const LEEWAY: f64 = 0.1;

pub struct Shares {
    /// In order of domain.
    pub nodes: Vec<Share>,
    pub domains: Vec<Domain>,
    /// Of the domains, in order.
    pub names: Vec<String>,
}

pub struct Share {
    pub id: NodeId,
    pub capacity: u64,
    /// Shards of each volume. Over all nodes they add up to n.
    pub shards: f64,
    /// The share that its upper bounds go by. It is larger when it has to stand in for others.
    pub ceiling: f64,
    pub may_gain: bool,
    pub is_pinned: bool,
    /// The most shards of one volume that it may go on holding. It is given no more than its share
    /// rounded up, but a share that hovers around a whole number shouldn't move slices every week.
    pub may_keep: usize,
}

#[derive(Clone, Debug)]
pub struct Domain {
    pub nodes: Range<usize>,
    /// The most shards of one volume that it may hold.
    pub limit: usize,
}

/// The most shards of one volume that a share may be.
#[derive(Clone, Copy)]
pub struct Limits {
    pub domain: usize,
    pub node: usize,
}

impl Shares {
    /// By capacity, with no domain and no node over its limit. `None` if there are too few for that.
    pub fn by_domain(code: Code, candidates: &[Candidate], limits: Limits) -> Option<Shares> {
        let sorted = sorted(candidates);
        let shards = among_domains(code, &sorted, |_| limits.domain, limits.node)?;
        Some(Shares::new(code, &sorted, &shards, limits.domain))
    }

    /// The holders of a single volume, with a limit for each domain, and f for each node.
    pub fn deal_one(
        code: Code,
        candidates: &[Candidate],
        of_domain: impl Fn(&str) -> usize,
    ) -> Option<Vec<NodeId>> {
        let sorted = sorted(candidates);
        let mut shards = among_domains(code, &sorted, of_domain, code.tolerance())?;
        // Or a share that is at its limit could begin just below a half, end just above one, and pass it.
        shards[0] += NOISE;
        Shares::new(code, &sorted, &shards, usize::MAX).deal(code.shards(), 1).pop()
    }

    /// By capacity, with no node over `limit`.
    pub fn by_node(code: Code, candidates: &[Candidate], limit: usize) -> Shares {
        let sorted = sorted(candidates);
        Shares::new(code, &sorted, &among(&sorted, code.shards() as f64, limit), usize::MAX)
    }

    fn new(code: Code, sorted: &[Candidate], shards: &[f64], domain_limit: usize) -> Shares {
        let (f, mut end) = (code.tolerance(), 0);
        let names = domains(sorted).map(|members| members[0].domain.into()).collect();
        let domains = domains(sorted).map(|members| {
            let nodes = end..end + members.len();
            end = nodes.end;
            let share: f64 = shards[nodes.clone()].iter().sum();
            let limit = if ceil(share) <= f { f } else { ceil(share * (1.0 + LEEWAY)) };
            Domain { nodes, limit: limit.min(domain_limit) }
        });
        let average = code.shards() as f64 / sorted.len() as f64;
        let share = |(node, &shards): (&Candidate, &f64)| {
            // The cluster is as safe as its thickest nodes, so an ordinary one stays ordinary.
            let ceiling = if shards > average * (1.0 + LEEWAY) { f } else { ceil(average) };
            let may_keep = (ceil(shards * (1.0 + LEEWAY)) + 1).min(ceiling).max(ceil(shards));
            let Candidate { id, capacity, may_gain, is_pinned, .. } = *node;
            Share { id, capacity, shards, ceiling: shards, may_gain, is_pinned, may_keep }
        };
        let nodes = sorted.iter().zip(shards).map(share).collect();
        Shares { domains: domains.collect(), nodes, names }
    }

    /// The [fleet's fill](crate::fleet::Fleet::fill) if every node held just its share, given what one
    /// shard of all volumes together stores.
    pub fn fill(&self, code: Code, shard_bytes: f64) -> f64 {
        let fill = |node: &Share| node.shards * shard_bytes / node.capacity.max(1) as f64;
        let mut fills = Vec::from_iter(self.nodes.iter().map(|node| (fill(node), node.shards)));
        fills.sort_by(|a, b| b.0.total_cmp(&a.0));
        let mut shards = 0.0;
        let needed = fills.into_iter().find(|(_, share)| {
            shards += share;
            ceil(shards) > code.tolerance()
        });
        needed.map_or(0.0, |(fill, _)| fill)
    }

    /// Raises the upper bounds to those of other shares for the same nodes. `None` if every node
    /// may gain, since none then has to stand in for another.
    pub fn stretched_to(mut self, other: Shares) -> Option<Shares> {
        for (node, other) in self.nodes.iter_mut().zip(other.nodes) {
            node.ceiling = node.ceiling.max(other.ceiling);
            node.may_keep = node.may_keep.max(other.may_keep);
        }
        for (domain, other) in self.domains.iter_mut().zip(other.domains) {
            domain.limit = domain.limit.max(other.limit);
        }
        self.nodes.iter().any(|node| !node.may_gain).then_some(self)
    }

    /// Lays out new volumes as cards are dealt: shard 0 of each volume, then shard 1 of each, and
    /// so on, with every node taking its share in one stretch. So a node's shards are consecutive,
    /// and every node and domain gets its share of every volume, rounded up or down.
    pub fn deal(&self, n: usize, volumes: usize) -> Vec<Vec<NodeId>> {
        let mut holders = vec![Vec::with_capacity(n); volumes];
        // Neighbouring volumes go to different nodes, in case they are filled in order.
        let order = scattered(volumes);
        let (mut dealt, mut due) = (0, 0.0);
        for node in &self.nodes {
            due += node.shards * volumes as f64;
            while dealt < due.round() as usize {
                holders[order[dealt % volumes]].push(node.id);
                dealt += 1;
            }
        }
        holders
    }
}

fn sorted<'a>(candidates: &[Candidate<'a>]) -> Vec<Candidate<'a>> {
    let mut sorted = candidates.to_vec();
    sorted.sort_by_key(|node| (node.domain, node.id));
    sorted
}

fn domains<'a>(sorted: &'a [Candidate<'a>]) -> impl Iterator<Item = &'a [Candidate<'a>]> {
    sorted.chunk_by(|a, b| a.domain == b.domain)
}

fn weight(node: &Candidate) -> f64 {
    node.capacity.max(1) as f64
}

/// Each node's share, or `None` if the limits add up to less than n.
fn among_domains(
    code: Code,
    sorted: &[Candidate],
    of_domain: impl Fn(&str) -> usize,
    of_node: usize,
) -> Option<Vec<f64>> {
    let claim = |nodes: &[Candidate]| {
        (nodes.iter().map(weight).sum(), of_domain(nodes[0].domain).min(nodes.len() * of_node))
    };
    let claims: Vec<(f64, usize)> = domains(sorted).map(claim).collect();
    (claims.iter().map(|(_, limit)| limit).sum::<usize>() >= code.shards()).then(|| {
        let parts = divide(code.shards() as f64, &claims).into_iter().zip(domains(sorted));
        parts.flat_map(|(shards, nodes)| among(nodes, shards, of_node)).collect()
    })
}

fn among(nodes: &[Candidate], shards: f64, limit: usize) -> Vec<f64> {
    divide(shards, &Vec::from_iter(nodes.iter().map(|node| (weight(node), limit))))
}

/// Divides `total` among weights and their limits, with what would exceed one going to the others.
fn divide(total: f64, claims: &[(f64, usize)]) -> Vec<f64> {
    let pressure = |at: usize| claims[at].0 / claims[at].1 as f64;
    let mut lightest_first: Vec<usize> = (0..claims.len()).collect();
    lightest_first.sort_by(|&a, &b| pressure(a).total_cmp(&pressure(b)));
    let up_to = lightest_first.iter().scan(0.0, |sum, &at| {
        *sum += claims[at].0;
        Some(*sum)
    });
    let up_to: Vec<f64> = up_to.collect();

    let (mut parts, mut left) = (vec![0.0; claims.len()], total);
    for (&at, weight_left) in lightest_first.iter().zip(up_to).rev() {
        let (weight, limit) = claims[at];
        parts[at] = (left * weight / weight_left).min(limit as f64);
        left -= parts[at];
    }
    parts
}

/// More than any rounding error, so that a share of exactly 50 is not rounded up to 51.
const NOISE: f64 = 1e-7;

pub fn ceil(shards: f64) -> usize {
    (shards - NOISE).ceil() as usize
}

pub fn floor(shards: f64) -> usize {
    (shards + NOISE).floor() as usize
}
