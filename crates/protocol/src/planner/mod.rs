//! Who holds each slice next: a pure function of the fleet and of who holds it now.
//!
//! 1. [`shares`] turns capacities and domains into each node's share of a volume.
//! 2. A [`table`] counts what each node holds of each volume, and bounds those counts.
//! 3. [`handover`] makes the obvious moves, in the way that is quickest to carry out.
//! 4. [`cycles`] corrects the table until it is within its bounds with the fewest moves possible.
//! 5. [`numbering`] chooses which shards the counts stand for.

mod cycles;
mod handover;
mod numbering;
mod shares;
mod table;

use std::collections::{BTreeMap, BTreeSet};

use self::{
    shares::{LEEWAY, Limits, Share, Shares},
    table::Table,
};
use crate::{Code, NodeId, Shard, fleet::Fleet};

/// With about this many slices a node, one slice more or less is a small part of its share.
const SLICES_PER_NODE: usize = 16;

/// Enough for 64,000 nodes at n = 1,000. It keeps a tiny n from making a huge table.
const MAX_VOLUMES: usize = 1024;

/// The part of a node's capacity that a plan may fill. The rest is for uploads during the change.
const USABLE: f64 = 0.9;

/// From this fill on, nodes that are over their shares by no more than their leeway stop uploads.
const CROWDED: f64 = Fleet::REFUSE_UPLOADS_AT / (1.0 + LEEWAY);

/// The same for a limit of 2f. Past that a domain's loss makes blobs unreadable, so it holds until
/// uploads are about to stop.
const CROWDED_AT_2F: f64 = Fleet::REFUSE_UPLOADS_AT - 0.02;

/// How much less full the fleet must be without a limit on domains, for that limit to be raised.
const WORTHWHILE_RELIEF: f64 = 0.1;

/// Each one that changes anything reaches a better limit or adds volumes, unless some node may not gain.
const MOST_REPLANS: usize = 16;

/// A node that may hold slices next.
#[derive(Clone, Copy, Debug)]
pub struct Candidate<'a> {
    pub id: NodeId,
    pub capacity: u64,
    pub domain: &'a str,
    /// If not, as in maintenance or with a fault, it is given nothing.
    pub may_gain: bool,
    /// Nor does it give anything up, whatever its share or its room. It may be away, so what it
    /// lost would have to be rebuilt.
    pub is_pinned: bool,
}

/// A volume as it is now.
#[derive(Clone, Debug, Default)]
pub struct Placement {
    /// By shard. The slices of holders that aren't candidates must move.
    pub holders: Vec<NodeId>,
    /// Older copies. Moving a slice back to one is nearly free.
    pub previous_holders: Vec<(Shard, NodeId)>,
    /// Those of the holders that may not be candidates.
    pub domains: BTreeMap<NodeId, String>,
    /// What one slice stores.
    pub slice_bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unplannable {
    #[error(
        "with {} left, the cluster could not survive losing one: add {}, or retire fewer",
        count_nodes(*.nodes),
        count_nodes(*.add)
    )]
    TooFewNodes { nodes: usize, add: usize },
    #[error(
        "some node would be over {:.0}% full: add {}, or retire fewer nodes",
        USABLE * 100.0,
        round_up_bytes(*.add_bytes)
    )]
    TooLittleSpace { add_bytes: u64 },
    #[error(
        "nodes that are in maintenance, failing or full would have to take more shards: add \
         nodes, or wait until those are back"
    )]
    TooFewTakers,
}

/// The next holders, by volume and then by shard. `volumes` is empty for a new cluster, and more
/// are appended as the fleet grows. The order of the candidates doesn't matter.
pub fn plan(
    code: Code,
    candidates: &[Candidate],
    volumes: &[Placement],
) -> Result<Vec<Vec<NodeId>>, Unplannable> {
    let limit = node_limit(code, candidates.len(), volumes)?;
    let domain_limits = limits_in_order(code, candidates, volumes, limit);
    let first_that_fits = |volumes: &[Placement]| {
        let within = |domain| plan_within(code, candidates, volumes, domain, limit);
        domain_limits.iter().enumerate().find_map(|(nth, &domain)| Some((nth, within(domain)?)))
    };
    let all_may_gain = candidates.iter().all(|node| node.may_gain);
    let Some((mut nth, mut holders)) = first_that_fits(volumes) else {
        let willing =
            candidates.iter().map(|it| Candidate { may_gain: true, is_pinned: false, ..*it });
        return Err(match all_may_gain {
            true => shortfall(code, candidates, volumes, limit),
            false => plan(code, &Vec::from_iter(willing), volumes)
                .err()
                .unwrap_or(Unplannable::TooFewTakers),
        });
    };
    // Whether bytes fit is not searched in full. So a better limit may be in reach from this plan,
    // and the next change would move slices for it. Its own limit leaves it as it is.
    // While some nodes may not gain, only a better limit is worth more moves.
    for _ in 0..MOST_REPLANS {
        match (all_may_gain || nth > 0).then(|| first_that_fits(&placed(&holders, volumes))) {
            Some(Some(next)) if next.1 != holders => (nth, holders) = next,
            _ => break,
        }
    }
    Ok(holders)
}

/// The holders of one empty volume beside so many others, which stay as they are. No node gets over
/// f shards of it, and no domain over `most_in` that domain, which is at least 2f. No volume ever
/// closes, so a fleet gets only so many more than it needs.
pub fn plan_one_more(
    code: Code,
    candidates: &[Candidate],
    volumes: usize,
    most_in: impl Fn(&str) -> usize,
) -> Option<Vec<NodeId>> {
    let (n, f) = (code.shards(), code.tolerance());
    let most = (4 * volumes_wanted(code, candidates) + 16).min(MAX_VOLUMES);
    if volumes >= most || candidates.len() * f < n {
        return None;
    }
    let within = |limit: Option<usize>| {
        let of_domain = |name: &str| limit.unwrap_or_else(|| most_in(name));
        Shares::deal_one(code, candidates, of_domain)
    };
    domain_limits(code, candidates).into_iter().find_map(within)
}

/// The volumes as they would be with these holders.
fn placed(holders: &[Vec<NodeId>], volumes: &[Placement]) -> Vec<Placement> {
    let bytes = volumes.iter().map(|volume| volume.slice_bytes).chain(std::iter::repeat(0));
    let all = holders.iter().cloned().zip(bytes);
    all.map(|(holders, slice_bytes)| Placement { holders, slice_bytes, ..Placement::default() })
        .collect()
}

fn divide(code: Code, nodes: &[Candidate], domain: Option<usize>, node: usize) -> Option<Shares> {
    match domain {
        Some(domain) => Shares::by_domain(code, nodes, Limits { domain, node }),
        None => Some(Shares::by_node(code, nodes, node)),
    }
}

/// The [limits for a domain](domain_limits), the best first. A limit fills small domains before the
/// others. One that would so stop all uploads, in a fleet that has room, comes last. That goes by
/// shares and not by who holds what, so no change undoes the one before.
///
/// A fleet with more than n/f domains has been built to ride out the loss of one, and gives that up
/// only for data that doesn't fit. With just n/f, a limit of f would let no added node relieve
/// another domain at all.
fn limits_in_order(
    code: Code,
    candidates: &[Candidate],
    volumes: &[Placement],
    node: usize,
) -> Vec<Option<usize>> {
    let shard_bytes = volumes.iter().map(|volume| volume.slice_bytes as f64).sum();
    let with_fill =
        |domain| Some((domain, divide(code, candidates, domain, node)?.fill(code, shard_bytes)));
    let mut all = Vec::from_iter(domain_limits(code, candidates).into_iter().filter_map(with_fill));
    let by_capacity = all.last().map_or(0.0, |&(_, fill)| fill);
    let f = code.tolerance();
    let has_a_spare_domain = count_domains(candidates) > code.shards().div_ceil(f);
    all.sort_by_key(|&(domain, fill)| {
        let crowded = if domain == Some(2 * f) { CROWDED_AT_2F } else { CROWDED };
        let is_firm = has_a_spare_domain && domain == Some(f);
        !is_firm && fill > crowded && fill - by_capacity >= WORTHWHILE_RELIEF
    });
    all.into_iter().map(|(domain, _)| domain).collect()
}

/// A plan with these limits on the shards of a volume that a domain and a node may get.
fn plan_within(
    code: Code,
    candidates: &[Candidate],
    volumes: &[Placement],
    domain: Option<usize>,
    node: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let divide = |nodes: &[Candidate]| divide(code, nodes, domain, node);
    // Others go over their shares only if those that may not gain leave no other way.
    let attempt = |wanted| {
        let shares = divide(candidates)?;
        plan_with(code, &shares, volumes, wanted).or_else(|| {
            let capacity = |node: &Candidate| if node.may_gain { node.capacity } else { 0 };
            let others = candidates.iter().map(|it| Candidate { capacity: capacity(it), ..*it });
            let stretched = shares.stretched_to(divide(&others.collect::<Vec<_>>())?)?;
            plan_with(code, &stretched, volumes, wanted)
        })
    };
    // New volumes wait for a later change, rather than raise a domain's limit.
    let wanted = volumes_wanted(code, candidates);
    attempt(wanted).or_else(|| (1..wanted).contains(&volumes.len()).then(|| attempt(0))?)
}

/// The limits to try for a domain, in order. One of f can fail and stop nothing, and one of 2f and
/// lose nothing. Past that no limit is of use.
fn domain_limits(code: Code, candidates: &[Candidate]) -> Vec<Option<usize>> {
    let f = code.tolerance();
    let next = code.shards().div_ceil(count_domains(candidates)).clamp(f + 1, 2 * f);
    let limits = BTreeSet::from([f, next, (next + 2 * f) / 2, 2 * f]);
    limits.into_iter().map(Some).chain([None]).collect()
}

fn count_domains(candidates: &[Candidate]) -> usize {
    BTreeSet::from_iter(candidates.iter().map(|node| node.domain)).len()
}

fn volumes_wanted(code: Code, candidates: &[Candidate]) -> usize {
    let (n, takers) = (code.shards(), candidates.iter().filter(|node| node.may_gain).count());
    ((takers * SLICES_PER_NODE + n / 2) / n).clamp(1, MAX_VOLUMES)
}

/// The most shards of a volume that a node may get: f, unless the cluster is too small for that.
/// It may start so, and then change in any way that makes it no worse.
fn node_limit(code: Code, nodes: usize, volumes: &[Placement]) -> Result<usize, Unplannable> {
    let (n, f) = (code.shards(), code.tolerance());
    let most_held = |volume: &Placement| {
        let mut counts = BTreeMap::<NodeId, usize>::new();
        volume.holders.iter().for_each(|&holder| *counts.entry(holder).or_default() += 1);
        counts.into_values().fold(f, usize::max)
    };
    let allowed = volumes.iter().map(most_held).max().unwrap_or(n);
    if nodes * allowed < n {
        return Err(Unplannable::TooFewNodes { nodes, add: n.div_ceil(f) - nodes });
    }
    Ok(f.max(n.div_ceil(nodes)))
}

/// Adds volumes until there are as many as `wanted`.
fn plan_with(
    code: Code,
    shares: &Shares,
    volumes: &[Placement],
    wanted: usize,
) -> Option<Vec<Vec<NodeId>>> {
    // The old volumes are balanced first and by themselves. Otherwise new nodes could be given
    // their whole share in empty slices, and relieve nobody.
    let balanced = balance(code, shares, volumes, 0)?;
    if wanted <= volumes.len() {
        return Some(balanced);
    }
    let fresh = wanted - volumes.len();
    let all = [balanced, shares.deal(code.shards(), fresh)].concat();
    balance(code, shares, &placed(&all, volumes), fresh)
}

/// `None` if the slices don't fit. The last `fresh` volumes don't exist yet, and change for free.
fn balance(
    code: Code,
    shares: &Shares,
    volumes: &[Placement],
    fresh: usize,
) -> Option<Vec<Vec<NodeId>>> {
    let mut start = Table::new(shares, volumes, fresh);
    if fresh == 0 && is_settled(&start, shares, volumes) {
        return Some(volumes.iter().map(|volume| volume.holders.clone()).collect());
    }
    let has_pins = shares.nodes.iter().any(|node| node.is_pinned);
    // Shares are in slices, so that a plan doesn't change as volumes fill. Bytes come in only
    // here: a node that would overflow is allowed fewer slices, and the plan is made again.
    while start.has_room() {
        let mut table = start.clone();
        let handovers = handover::make(&mut table, volumes);
        cycles::cancel(&mut table);
        if !table.is_within_bounds() {
            // Pinned nodes may hold so much that too little is left for the others' shares.
            if has_pins && start.excuse_the_short() {
                continue;
            }
            return None;
        }
        let mut fits = true;
        for (at, fill) in overflowing(&table, shares, volumes) {
            let held = table.held(at);
            start.lower_most(at, ((held as f64 / fill) as usize).min(held - 1));
            fits = false;
        }
        if fits && !(has_pins && start.spare_those_emptied_in(&table)) {
            return Some(numbering::choose(code, &table, &shares.names, volumes, &handovers));
        }
    }
    None
}

/// The nodes that the table gives more bytes than they have room for, and how many times that room.
fn overflowing(table: &Table, shares: &Shares, volumes: &[Placement]) -> Vec<(usize, f64)> {
    let fill = |(at, node): (usize, &Share)| {
        let counts = volumes.iter().enumerate().map(|(v, volume)| (table.count(at, v), volume));
        let bytes = counts.map(|(count, volume)| count as f64 * volume.slice_bytes as f64);
        (at, bytes.sum::<f64>() / (USABLE * node.capacity as f64))
    };
    let free = shares.nodes.iter().enumerate().filter(|(_, node)| !node.is_pinned);
    free.map(fill).filter(|&(_, fill)| fill > 1.0).collect()
}

/// Whether [`balance`] could have ended here. It leaves a node short of its share only with at least
/// as many slices as fit whichever they are. To fill that node again would be another search, which
/// may end elsewhere or fail, and so no plan would be the last.
fn is_settled(table: &Table, shares: &Shares, volumes: &[Placement]) -> bool {
    let largest = volumes.iter().map(|volume| volume.slice_bytes).max().unwrap_or(0) as f64;
    let may_be_full = |at: usize| {
        (table.held(at) + 1) as f64 * largest >= USABLE * shares.nodes[at].capacity as f64
    };
    table.is_within_bounds_but_for(may_be_full) && overflowing(table, shares, volumes).is_empty()
}

fn shortfall(
    code: Code,
    candidates: &[Candidate],
    volumes: &[Placement],
    limit: usize,
) -> Unplannable {
    let shard_bytes: f64 = volumes.iter().map(|volume| volume.slice_bytes as f64).sum();
    let largest = volumes.iter().map(|volume| volume.slice_bytes).max().unwrap_or(0) as f64;
    // Space beyond a node's limit is of no use, nor is a remainder too small for a slice.
    let usable = |node: &Candidate| {
        let room = USABLE * node.capacity as f64;
        (room - room % largest).min(shard_bytes * limit as f64)
    };
    let lacking = shard_bytes * code.shards() as f64 - candidates.iter().map(usable).sum::<f64>();
    Unplannable::TooLittleSpace { add_bytes: (lacking.max(largest) / USABLE).ceil() as u64 }
}

/// The numbers below `count`, in an order of which every stretch is spread over the whole range.
fn scattered(count: usize) -> Vec<usize> {
    let mut numbers: Vec<usize> = (0..count).collect();
    numbers.sort_by_key(|number| number.reverse_bits());
    numbers
}

fn count_nodes(count: usize) -> String {
    format!("{count} node{}", if count == 1 { "" } else { "s" })
}

fn round_up_bytes(bytes: u64) -> String {
    let units = [("PB", 1e15), ("TB", 1e12), ("GB", 1e9), ("MB", 1e6)];
    let (unit, size) = units.into_iter().find(|unit| bytes as f64 >= unit.1).unwrap_or(("KB", 1e3));
    format!("{} {unit}", (bytes as f64 / size * 10.0).ceil() / 10.0)
}
