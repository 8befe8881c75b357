//! The symbols that a helper caches for rebuilders who have yet to ask.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Axis, Shard, ShardSet, StripeId, Volume};
use tokio::time::Instant;

use super::scan::Scan;

/// With f shards lost this is the symbols of over 2 GB of slivers, which is how far one rebuilder
/// can fall behind another before it needs a scan of its own.
const KEEP_BYTES: usize = 256 << 20;

/// About what it costs to remember a stripe at all.
const OVERHEAD: usize = 256;

/// When nobody has asked for this long, the storm is over.
const IDLE_AFTER: Duration = Duration::from_secs(30);

/// Locked while the stripe is being read, so that those who want the same wait for it.
type Slot = Arc<tokio::sync::Mutex<Option<Scan>>>;
pub type Locked = tokio::sync::OwnedMutexGuard<Option<Scan>>;

#[derive(Default)]
pub struct Scans {
    kept: Mutex<Kept>,
    /// Held from a read until it is charged, if one read is enough to fill the repair rate.
    pub(super) unpaid: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct Kept {
    /// Every shard that a rebuilder has called lost.
    lost: BTreeMap<Volume, ShardSet>,
    slots: HashMap<(StripeId, Axis), Slot>,
    oldest_first: VecDeque<(StripeId, Axis, usize)>,
    bytes: usize,
    asked: Option<Instant>,
}

impl Scans {
    pub(super) fn note_lost(&self, volume: Volume, shards: impl Iterator<Item = Shard>) {
        let mut kept = self.kept.lock();
        kept.asked = Some(Instant::now());
        kept.lost.entry(volume).or_default().extend(shards);
    }

    pub(super) fn lost(&self, volume: Volume) -> ShardSet {
        self.kept.lock().lost.get(&volume).cloned().unwrap_or_default()
    }

    /// The stripes must rise, so that no two callers can wait for each other.
    pub(super) async fn lock(&self, ids: &[StripeId], axis: Axis) -> Vec<(StripeId, Locked)> {
        let slots: Vec<Slot> = {
            let mut kept = self.kept.lock();
            kept.asked = Some(Instant::now());
            ids.iter().map(|&id| kept.slots.entry((id, axis)).or_default().clone()).collect()
        };
        let mut locked = Vec::with_capacity(ids.len());
        for (&id, slot) in ids.iter().zip(slots) {
            locked.push((id, slot.lock_owned().await));
        }
        locked
    }

    /// Counts in a stripe's symbols, and forgets the oldest if that makes too many.
    pub(super) fn charge(&self, id: StripeId, axis: Axis, symbol_bytes: usize) {
        let mut kept = self.kept.lock();
        kept.oldest_first.push_back((id, axis, OVERHEAD + symbol_bytes));
        kept.bytes += OVERHEAD + symbol_bytes;
        while kept.bytes > KEEP_BYTES
            && let Some((id, axis, bytes)) = kept.oldest_first.pop_front()
        {
            kept.slots.remove(&(id, axis));
            kept.bytes -= bytes;
        }
    }

    pub fn forget_if_idle(&self) {
        let mut kept = self.kept.lock();
        if kept.asked.is_some_and(|when| when.elapsed() > IDLE_AFTER) {
            *kept = Kept::default();
        }
    }
}
