//! Which nodes have each sliver.
//!
//! This goes by each store's index, which lists only what is durable. So a sliver that has rotted
//! counts until its node has read it, and one that a power cut took counts until the restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    rc::Rc,
};

use protocol::{Axis, Epoch, Shard, Slice, StripeId, StripeNumber, fleet::Fleet};
use store::Store;
use testkit::fault::Role;

use crate::cluster::Cluster;

/// Names a sliver.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key {
    pub slice: Slice,
    pub axis: Axis,
    pub number: StripeNumber,
}

type Holders = Vec<Rc<str>>;

#[derive(Default)]
pub struct Copies {
    disks: BTreeMap<Rc<str>, Disk>,
    /// By shard. A check goes through whole stripes, many times a second.
    holders: BTreeMap<(StripeId, Axis), Vec<Holders>>,
    /// A fault took a copy of these, and the shard's holder has not got another since. The other
    /// copies may rightly have been released on the strength of the one that was taken.
    destroyed: BTreeSet<Key>,
    /// The last epoch whose holder has been seen with each.
    held_in: BTreeMap<Key, Epoch>,
    epoch: Epoch,
    /// The ledger has been recovered, and its fleet has yet to be seen.
    is_recovered: bool,
}

#[derive(Default)]
struct Disk {
    /// The disk's count of changes when these were listed.
    version: Option<u64>,
    slivers: BTreeSet<Key>,
    /// Those that were meant for the node whose address it has taken. No certificate counts them.
    strays: BTreeSet<Key>,
}

impl Key {
    pub fn new(stripe: StripeId, shard: Shard, axis: Axis) -> Key {
        Key { slice: stripe.slice(shard), axis, number: stripe.number }
    }

    pub fn stripe(self) -> StripeId {
        StripeId { volume: self.slice.volume, number: self.number }
    }
}

impl fmt::Display for Key {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "the {:?} sliver of stripe {} on shard {}",
            self.axis,
            self.stripe(),
            self.slice.shard
        )
    }
}

pub fn slivers_in(store: &Store) -> BTreeSet<Key> {
    let of = |slice, axis| {
        store.held(slice, axis).into_iter().map(move |number| Key { slice, axis, number })
    };
    store
        .slices()
        .into_iter()
        .flat_map(|slice| Axis::BOTH.map(|axis| of(slice, axis)))
        .flatten()
        .collect()
}

impl Copies {
    pub fn holders(&self, key: Key) -> &[Rc<str>] {
        let shards = self.holders.get(&(key.stripe(), key.axis));
        shards.and_then(|it| it.get(key.slice.shard.index())).map_or(&[], Vec::as_slice)
    }

    /// How many of a stripe's primary slivers are on a node like this.
    pub fn primaries_on(&self, stripe: StripeId, like: impl Fn(&str) -> bool) -> usize {
        let shards = self.holders.get(&(stripe, Axis::Primary)).into_iter().flatten();
        shards.filter(|holders| holders.iter().any(|name| like(name))).count()
    }

    /// Those of which some disk has a primary sliver.
    pub fn stripes(&self) -> impl Iterator<Item = StripeId> {
        self.holders.keys().filter(|it| it.1 == Axis::Primary).map(|it| it.0)
    }

    pub fn is_stray(&self, key: Key, node: &str) -> bool {
        self.disks.get(node).is_some_and(|disk| disk.strays.contains(&key))
    }

    /// Whether it is on no disk, and no fault is to blame.
    pub fn is_lost(&self, key: Key) -> bool {
        self.holders(key).is_empty() && !self.destroyed.contains(&key)
    }

    /// Whether a fault took a copy, and the shard's holder has not got another since.
    pub fn is_destroyed(&self, key: Key) -> bool {
        self.destroyed.contains(&key)
    }

    /// Whether the holder of this epoch, or of a later one, has had it. That is so of every sliver
    /// that was acknowledged in the epoch, and from then on it may only be handed over.
    pub fn was_held_since(&self, key: Key, epoch: Epoch) -> bool {
        self.held_in.get(&key).is_some_and(|&last| last >= epoch)
    }

    /// A ledger recovery brings back blobs that were being deleted. What had gone by then is no
    /// part of their new certificates.
    pub fn forget_the_deleted(&mut self) {
        self.forget_unless_on(|_| true);
        self.is_recovered = true;
    }

    fn forget_unless_on(&mut self, like: impl Fn(&str) -> bool) {
        let mut held_in = std::mem::take(&mut self.held_in);
        held_in.retain(|&key, _| self.holders(key).iter().any(|name| like(name)));
        self.held_in = held_in;
    }

    /// Returns whether any disk has changed.
    pub fn update(&mut self, cluster: &Cluster) -> bool {
        let (fleet, mut changed) = (cluster.fleet(), false);
        if let Some(fleet) = fleet.as_ref().filter(|fleet| fleet.epoch != self.epoch) {
            self.epoch = fleet.epoch;
            // A recovery counts no sliver of a node that it takes for retired, which may then go.
            if std::mem::take(&mut self.is_recovered) {
                self.forget_unless_on(|name| {
                    !fleet.find(name).is_some_and(|it| fleet.has_retired(it))
                });
            }
            for (name, disk) in &self.disks {
                disk.slivers
                    .difference(&disk.strays)
                    .for_each(|&key| note_tenure(&mut self.held_in, fleet, key, name));
            }
        }
        for node in cluster.all(Role::Node) {
            let version = Some(node.machine.disk.state().steps);
            if self.disks.get(node.name()).is_some_and(|disk| disk.version == version) {
                continue;
            }
            let Some(store) = node.store() else { continue };
            let (name, before) = self
                .disks
                .remove_entry(node.name())
                .unwrap_or((node.name().into(), Disk::default()));
            let slivers = slivers_in(&store);
            let mut strays = &before.strays & &slivers;
            for &key in slivers.difference(&before.slivers) {
                tracing::trace!("{name} has {key}");
                self.holders_mut(key).push(name.clone());
                let Some(fleet) = &fleet else { continue };
                note_tenure(&mut self.held_in, fleet, key, &name);
                if is_holder(fleet, key.slice, &name) {
                    self.destroyed.remove(&key);
                } else if node.has_taken_an_address.get() {
                    strays.insert(key);
                }
            }
            for &key in before.slivers.difference(&slivers) {
                self.drop_copy(key, &name, node.is_damaged());
            }
            self.disks.insert(name, Disk { version, slivers, strays });
            changed = true;
        }
        changed
    }

    pub fn remove(&mut self, node: &str, by_fault: bool) {
        for key in self.disks.remove(node).unwrap_or_default().slivers {
            self.drop_copy(key, node, by_fault);
        }
    }

    fn drop_copy(&mut self, key: Key, node: &str, by_fault: bool) {
        tracing::trace!(by_fault, "{node} no longer has {key}");
        self.holders_mut(key).retain(|holder| **holder != *node);
        if self.holders[&(key.stripe(), key.axis)].iter().all(Vec::is_empty) {
            self.holders.remove(&(key.stripe(), key.axis));
        }
        self.destroyed.extend(by_fault.then_some(key));
    }

    fn holders_mut(&mut self, key: Key) -> &mut Holders {
        let shards = self.holders.entry((key.stripe(), key.axis)).or_default();
        shards.resize(shards.len().max(key.slice.shard.index() + 1), vec![]);
        &mut shards[key.slice.shard.index()]
    }
}

/// A node has a sliver. It may have got it just before the switch that ended its tenure.
fn note_tenure(held_in: &mut BTreeMap<Key, Epoch>, fleet: &Fleet, key: Key, node: &str) {
    let Some(assignment) = fleet.assignments(key.slice.volume).get(key.slice.shard.index()) else {
        return;
    };
    let tenures = assignment.nodes().zip([fleet.epoch.0, assignment.since.0.saturating_sub(1)]);
    for (_, epoch) in tenures.filter(|&(it, _)| fleet.member(it).profile.name == node) {
        let last = held_in.entry(key).or_default();
        *last = Epoch(epoch).max(*last);
    }
}

fn is_holder(fleet: &Fleet, slice: Slice, node: &str) -> bool {
    let assignment = fleet.assignments(slice.volume).get(slice.shard.index());
    assignment.is_some_and(|assignment| fleet.member(assignment.holder).profile.name == node)
}
