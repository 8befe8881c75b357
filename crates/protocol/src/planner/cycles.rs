//! Makes a table right, and as cheap as can be.
//!
//! A table is a flow: shards run from each volume, through its part in each domain, to the nodes.
//! Every way to change it is a cycle in the graph below. One more move costs 1, undoing one gains
//! 1, and a step back towards the bounds gains more than any moves cost. So a table in which no
//! cycle gains is within its bounds, if any is, and has the fewest moves of all that are.

use std::collections::VecDeque;

use super::table::Table;

/// More than the moves of the longest cycle.
const MENDS: i64 = -(1 << 24);

/// A place that a shard can be passed through.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Vertex {
    /// Closes a cycle in which one node ends with a slice more, and another with one fewer.
    Totals,
    Node(usize),
    Volume(usize),
    Part {
        domain: usize,
        volume: usize,
    },
}

impl Vertex {
    fn all(table: &Table) -> impl Iterator<Item = Vertex> {
        let parts = (0..table.domains.len()).flat_map(|domain| {
            (0..table.volumes).map(move |volume| Vertex::Part { domain, volume })
        });
        let nodes = (0..table.nodes.len()).map(Vertex::Node);
        let volumes = (0..table.volumes).map(Vertex::Volume);
        [Vertex::Totals].into_iter().chain(nodes).chain(volumes).chain(parts)
    }

    /// Its position in `all`.
    fn index(self, table: &Table) -> usize {
        let nodes_end = 1 + table.nodes.len();
        match self {
            Vertex::Totals => 0,
            Vertex::Node(node) => 1 + node,
            Vertex::Volume(volume) => nodes_end + volume,
            Vertex::Part { domain, volume } => nodes_end + (1 + domain) * table.volumes + volume,
        }
    }

    /// Lists where a shard can go from here without breaking a bound, and at what cost.
    fn steps(self, table: &Table, steps: &mut Vec<(Vertex, i64)>) {
        let mut step = |allowed: bool, to, mends: bool, moves: i64| {
            if allowed {
                steps.push((to, i64::from(mends) * MENDS + moves));
            }
        };
        let is_moved = |node, volume, count| {
            i64::from(volume < table.first_fresh && count > table.before(node, volume))
        };
        match self {
            Vertex::Totals => {
                for (at, node) in table.nodes.iter().enumerate() {
                    let held = table.held(at);
                    step(held > node.least, Vertex::Node(at), held > node.most, 0);
                }
            }
            Vertex::Node(at) => {
                let (node, held) = (&table.nodes[at], table.held(at));
                step(held < node.most, Vertex::Totals, held < node.least, 0);
                for volume in 0..table.volumes {
                    let (count, part) =
                        (table.count(at, volume), Vertex::Part { domain: node.domain, volume });
                    step(
                        count > 0,
                        part,
                        count > table.limit(at, volume),
                        -is_moved(at, volume, count),
                    );
                }
            }
            Vertex::Volume(volume) => {
                for domain in 0..table.domains.len() {
                    let has_room =
                        table.domain_count(domain, volume) < table.domain_limit(domain, volume);
                    step(has_room, Vertex::Part { domain, volume }, false, 0);
                }
            }
            Vertex::Part { domain, volume } => {
                let (bounds, count) = (&table.domains[domain], table.domain_count(domain, volume));
                let is_over = count > table.domain_limit(domain, volume);
                step(count > 0, Vertex::Volume(volume), is_over, 0);
                for at in bounds.nodes.clone() {
                    let count = table.count(at, volume);
                    let moves = is_moved(at, volume, count + 1);
                    step(count < table.limit(at, volume), Vertex::Node(at), false, moves);
                }
            }
        }
    }
}

#[derive(Clone, Copy)]
struct Label {
    cost: i64,
    parent: Option<Vertex>,
    queued: bool,
}

/// Bellman-Ford from everywhere at once. A vertex that improves its own ancestor has closed a cycle
/// that gains. That is carried out, and the search goes on with the labels that it has.
pub fn cancel(table: &mut Table) {
    let mut queue: VecDeque<Vertex> = Vertex::all(table).collect();
    let mut labels = vec![Label { cost: 0, parent: None, queued: true }; queue.len()];
    let enqueue = |queue: &mut VecDeque<_>, label: &mut Label, vertex| {
        if !std::mem::replace(&mut label.queued, true) {
            queue.push_back(vertex);
        }
    };
    let mut steps = Vec::new();
    while let Some(from) = queue.pop_front() {
        labels[from.index(table)].queued = false;
        steps.clear();
        from.steps(table, &mut steps);
        for &(to, cost) in &steps {
            let cost = labels[from.index(table)].cost + cost;
            if cost >= labels[to.index(table)].cost {
                continue;
            }
            let ancestors =
                || std::iter::successors(Some(from), |at| labels[at.index(table)].parent);
            if let Some(length) = ancestors().position(|ancestor| ancestor == to) {
                let backwards: Vec<Vertex> = ancestors().take(length + 1).collect();
                carry_out(table, &backwards);
                // Only the steps between these vertices have changed.
                for vertex in backwards {
                    let label = &mut labels[vertex.index(table)];
                    label.parent = None;
                    enqueue(&mut queue, label, vertex);
                }
                break;
            }
            let label = &mut labels[to.index(table)];
            (label.cost, label.parent) = (cost, Some(from));
            enqueue(&mut queue, label, to);
        }
    }
}

fn carry_out(table: &mut Table, backwards: &[Vertex]) {
    for (&to, &from) in backwards.iter().zip(backwards.iter().cycle().skip(1)) {
        match (from, to) {
            (Vertex::Node(node), Vertex::Part { volume, .. }) => table.remove(node, volume),
            (Vertex::Part { volume, .. }, Vertex::Node(node)) => table.add(node, volume),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::{collection::vec, prelude::*};

    use super::*;
    use crate::{
        NodeId,
        planner::{Placement, shares::Domain, table::Node},
    };

    const NODES: usize = 4;
    const SHARDS: usize = 4;

    fn moves(table: &Table) -> usize {
        let gained = |node, v| table.count(node, v).saturating_sub(table.before(node, v));
        (0..NODES).map(|node| gained(node, 0) + gained(node, 1)).sum()
    }

    /// Tries every way to lay out this volume and the ones after it.
    fn fewest_moves(table: &Table, volume: usize) -> Option<usize> {
        if volume == table.volumes {
            return table.is_within_bounds().then(|| moves(table));
        }
        let layouts = (0..NODES.pow(SHARDS as u32))
            .map(|code| [0, 1, 2, 3].map(|shard| code / NODES.pow(shard) % NODES));
        let moves = layouts.filter(|holders| holders.is_sorted()).filter_map(|holders| {
            let mut table = table.clone();
            for node in 0..NODES {
                (0..table.count(node, volume)).for_each(|_| table.remove(node, volume));
            }
            holders.into_iter().for_each(|node| table.add(node, volume));
            fewest_moves(&table, volume + 1)
        });
        moves.min()
    }

    proptest! {
        #[test]
        fn it_agrees_with_trying_everything(
            bounds in vec((0..4usize, 0..3usize, 0..4usize), NODES),
            domain_limits in (2..5usize, 2..5usize),
            holders in vec(vec(0..NODES as u32, SHARDS), 2),
        ) {
            let nodes = bounds.into_iter().enumerate().map(|(at, (may_get, least, more))| {
                let id = NodeId(at as u32);
                let (may_keep, most) = (may_get + at % 2, least + more);
                Node { id, domain: at / 2, may_get, may_keep, share: 0.0, least, most }
            });
            let domains = vec![
                Domain { nodes: 0..2, limit: domain_limits.0 },
                Domain { nodes: 2..4, limit: domain_limits.1 },
            ];
            let volumes = holders.into_iter().map(|holders| {
                let holders = holders.into_iter().map(NodeId).collect();
                Placement { holders, ..Placement::default() }
            });
            let volumes: Vec<_> = volumes.collect();
            let mut table = Table::with_bounds(nodes.collect(), domains, &volumes, 0);
            let fewest = fewest_moves(&table, 0);
            cancel(&mut table);
            prop_assert_eq!(table.is_within_bounds().then(|| moves(&table)), fewest);
        }
    }
}
