//! Which nodes have each sliver.
//!
//! This goes by each store's index, which lists only what is durable. So a sliver that has rotted
//! counts until its node has read it, and one that a power cut took counts until the restart.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    rc::Rc,
};

use protocol::{Axis, Shard, Slice, StripeId, StripeNumber, fleet::Fleet};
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

#[derive(Default)]
pub struct Copies {
    disks: BTreeMap<Rc<str>, Disk>,
    holders: BTreeMap<Key, Vec<Rc<str>>>,
    /// A fault took a copy of these, and the shard's holder has not got another since. The other
    /// copies may rightly have been released on the strength of the one that was taken.
    destroyed: BTreeSet<Key>,
}

#[derive(Default)]
struct Disk {
    /// The disk's count of changes when these were listed.
    version: Option<u64>,
    slivers: BTreeSet<Key>,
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
        self.holders.get(&key).map_or(&[], Vec::as_slice)
    }

    /// Whether it is on no disk, and no fault is to blame.
    pub fn is_lost(&self, key: Key) -> bool {
        !self.holders.contains_key(&key) && !self.destroyed.contains(&key)
    }

    /// Returns whether any disk has changed.
    pub fn update(&mut self, cluster: &Cluster) -> bool {
        let (fleet, mut changed) = (cluster.fleet(), false);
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
            for &key in slivers.difference(&before.slivers) {
                tracing::trace!("{name} has {key}");
                self.holders.entry(key).or_default().push(name.clone());
                if fleet.as_ref().is_some_and(|fleet| is_holder(fleet, key.slice, &name)) {
                    self.destroyed.remove(&key);
                }
            }
            for &key in before.slivers.difference(&slivers) {
                self.drop_copy(key, &name, node.is_damaged());
            }
            self.disks.insert(name, Disk { version, slivers });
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
        let holders = self.holders.entry(key).or_default();
        holders.retain(|holder| **holder != *node);
        if holders.is_empty() {
            self.holders.remove(&key);
        }
        self.destroyed.extend(by_fault.then_some(key));
    }
}

fn is_holder(fleet: &Fleet, slice: Slice, node: &str) -> bool {
    let assignment = fleet.assignments(slice.volume).get(slice.shard.index());
    assignment.is_some_and(|assignment| fleet.member(assignment.holder).profile.name == node)
}
