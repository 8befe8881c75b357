//! A made-up fleet, and measures of its plans that are independent of the planner's own arithmetic.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::{Duration, Instant},
};

use protocol::{
    Code, NodeId,
    planner::{Candidate, Placement, Unplannable, plan},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

pub const TB: u64 = 1_000_000_000_000;

#[derive(Clone, Debug)]
pub struct Fleet {
    pub code: Code,
    /// Each node's capacity and domain.
    pub nodes: BTreeMap<NodeId, (u64, String)>,
    pub volumes: Vec<Placement>,
    next_id: u32,
}

/// What a change did.
#[derive(Debug, Default)]
pub struct Outcome {
    pub moved: usize,
    /// No plan that ends within 10% or one slice of every share could move fewer.
    pub least: usize,
    /// For each leaving node, who took its slices.
    pub heirs: BTreeMap<NodeId, BTreeSet<NodeId>>,
    #[allow(dead_code, reason = "only the benchmark reads it")]
    pub took: Duration,
}

pub fn tally<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

impl Fleet {
    pub fn new(n: usize, f: usize) -> Fleet {
        Fleet {
            code: Code::red_stuff(n, f).unwrap(),
            nodes: BTreeMap::new(),
            volumes: vec![],
            next_id: 0,
        }
    }

    /// Equal nodes, each a domain of its own, with their first plan made.
    pub fn equal(nodes: usize) -> Fleet {
        let mut fleet = Fleet::new(1000, 100);
        fleet.add_equal(nodes);
        fleet.change().unwrap();
        fleet
    }

    /// 2,000 nodes of four sizes, with their first plan made.
    pub fn uneven(racks: u32, random: &mut StdRng) -> Fleet {
        let mut fleet = Fleet::new(1000, 100);
        fleet.add_uneven(2000, racks, random);
        fleet.change().unwrap();
        fleet
    }

    pub fn add(&mut self, capacity: u64, rack: Option<u32>) {
        let domain = rack.map_or(format!("host-{}", self.next_id), |rack| format!("rack-{rack}"));
        self.nodes.insert(NodeId(self.next_id), (capacity, domain));
        self.next_id += 1;
    }

    pub fn add_equal(&mut self, count: usize) {
        (0..count).for_each(|_| self.add(TB, None));
    }

    pub fn add_uneven(&mut self, count: usize, racks: u32, random: &mut StdRng) {
        for _ in 0..count {
            let capacity = [32, 48, 64, 144][random.random_range(0..4)] * TB;
            self.add(capacity, Some(random.random_range(0..racks)));
        }
    }

    pub fn retire(&mut self, count: usize, random: &mut StdRng) {
        let mut ids: Vec<NodeId> = self.nodes.keys().copied().collect();
        for _ in 0..count {
            self.nodes.remove(&ids.swap_remove(random.random_range(0..ids.len())));
        }
    }

    pub fn candidates(&self) -> Vec<Candidate<'_>> {
        let nodes = self.nodes.iter();
        nodes
            .map(|(&id, (capacity, domain))| Candidate {
                id,
                capacity: *capacity,
                domain,
                may_gain: true,
                is_pinned: false,
            })
            .collect()
    }

    /// Plans a change and carries it out.
    pub fn change(&mut self) -> Result<Outcome, Unplannable> {
        let began = Instant::now();
        let holders = plan(self.code, &self.candidates(), &self.volumes)?;
        let mut outcome = Outcome { took: began.elapsed(), least: self.least(), ..<_>::default() };
        assert!(holders.len() >= self.volumes.len());
        for (at, holders) in holders.into_iter().enumerate() {
            assert_eq!(holders.len(), self.code.shards());
            assert!(holders.iter().all(|holder| self.nodes.contains_key(holder)));
            let Some(volume) = self.volumes.get_mut(at) else {
                self.volumes.push(Placement { holders, ..Placement::default() });
                continue;
            };
            for (from, to) in volume.holders.iter().zip(&holders).filter(|(from, to)| from != to) {
                outcome.moved += 1;
                if !self.nodes.contains_key(from) {
                    outcome.heirs.entry(*from).or_default().insert(*to);
                }
            }
            volume.holders = holders;
        }
        Ok(outcome)
    }

    pub fn held(&self) -> BTreeMap<NodeId, usize> {
        tally(self.volumes.iter().flat_map(|volume| volume.holders.iter().copied()))
    }

    /// What each node holds, and its share by capacity alone.
    fn loads(&self) -> Vec<(f64, f64)> {
        let (held, slices) = (self.held(), self.volumes.len() * self.code.shards());
        let total: f64 = self.nodes.values().map(|node| node.0 as f64).sum();
        let share = |capacity: u64| slices as f64 * capacity as f64 / total;
        let nodes = self.nodes.iter();
        nodes.map(|(id, node)| (*held.get(id).unwrap_or(&0) as f64, share(node.0))).collect()
    }

    fn least(&self) -> usize {
        let (mut out, mut into) = ((self.volumes.len() * self.code.shards()) as f64, 0.0);
        for (held, share) in self.loads() {
            let leeway = (share / 10.0).max(1.0) + 1e-6;
            out -= held.min((share + leeway).floor());
            into += ((share - leeway).ceil() - held).max(0.0);
        }
        out.max(into) as usize
    }

    /// The worst node's distance from its share, where 1 is 10% or one slice.
    pub fn imbalance(&self) -> f64 {
        let off = |(held, share): (f64, f64)| (held - share).abs() / (share / 10.0).max(1.0);
        self.loads().into_iter().map(off).fold(0.0, f64::max) - 1e-6
    }

    /// The most shards of one volume on one node.
    pub fn thickest_node(&self) -> usize {
        self.volumes.iter().flat_map(|volume| tally(&volume.holders).into_values()).max().unwrap()
    }

    /// The most shards of one volume in one domain.
    pub fn thickest_domain(&self) -> usize {
        let domains = |v: &Placement| tally(v.holders.iter().map(|holder| &self.nodes[holder].1));
        self.volumes.iter().flat_map(|volume| domains(volume).into_values()).max().unwrap()
    }

    /// Runs of consecutive shards, for each node in each volume that it has a part in.
    pub fn runs(&self) -> f64 {
        let runs = self.volumes.iter().map(|v| v.holders.chunk_by(|a, b| a == b).count());
        let parts = self.volumes.iter().map(|v| tally(&v.holders).len());
        runs.sum::<usize>() as f64 / parts.sum::<usize>() as f64
    }
}

/// Each week 5 to 10% of 2,000 uneven nodes leave, and 5 to 10% join.
pub fn a_year_of_churn(racks: u32, seed: u64, mut each_week: impl FnMut(&Fleet, Outcome)) {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut fleet = Fleet::uneven(racks, random);
    for _ in 0..52 {
        fleet.retire(fleet.nodes.len() * random.random_range(50..=100) / 1000, random);
        fleet.add_uneven(random.random_range(100..=200), racks, random);
        let outcome = fleet.change().unwrap();
        each_week(&fleet, outcome);
    }
}
