//! Having a hard disk's reads for decodes count as reading back.
//!
//! Only what comes from the disk itself counts, but decodes ask for one sliver at a time, and the disk
//! can't seek for each. So a stretch of the slice is read at once, and the rest of it is kept here.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use parking_lot::Mutex;
use protocol::{Axis, Extent, Purpose, Shard, Stripe, StripeId, StripeSet};
use store::Store;

/// As much as one background request moves.
const STRETCH_BYTES: usize = 2 << 20;

/// As many as that has, if they are short.
const STRETCH_EXTENTS: u64 = 16;

/// A node's volumes are healed side by side.
const MOST_STRETCHES: usize = 32;

type Stretch = BTreeMap<(Axis, Shard, StripeId), (Stripe, Bytes)>;

/// The oldest is first. All were read since this was made.
#[derive(Default)]
pub struct Stretches(Mutex<VecDeque<Stretch>>);

impl Stretches {
    /// A sliver that is as it was put. Blocks.
    pub fn read(
        &self,
        store: &Store,
        stripe: &Stripe,
        axis: Axis,
        shard: Shard,
        purpose: Purpose,
    ) -> Option<Bytes> {
        // Held meanwhile, or the decoders of the next stripes would read the same.
        let (mut kept, StripeId { volume, number: first }) = (self.0.lock(), stripe.id);
        let key = |number| (axis, shard, StripeId { volume, number });
        let found = kept.iter_mut().find_map(|it| it.remove(&key(first))).or_else(|| {
            let slice = Some(stripe.id.slice(shard)).filter(|&it| store.holds(it, axis, first))?;
            let extents = (0..STRETCH_EXTENTS).map(|nth| Extent(first.extent().0 + nth));
            let extents = extents.take_while(|&it| it <= Extent::MAX);
            let numbers = extents.flat_map(|it| (0..=u8::MAX).map(move |place| it.stripe(place)));
            let is_new = |&number: &_| !kept.iter().any(|it| it.contains_key(&key(number)));
            let wanted = StripeSet::from_iter(numbers.filter(|&it| it >= first).take_while(is_new));
            let batch = store.read_slice_from_disk(slice, axis, &wanted, STRETCH_BYTES, purpose);
            // A copy, or it would keep all that lay between them in memory.
            let slivers = batch.slivers.into_iter();
            let mut stretch = Stretch::from_iter(slivers.map(|it| {
                (key(it.stripe.id.number), (it.stripe, Bytes::copy_from_slice(&it.bytes)))
            }));
            let found = stretch.remove(&key(first));
            kept.push_back(stretch);
            found
        });
        kept.retain(|it| !it.is_empty());
        if kept.len() > MOST_STRETCHES {
            kept.pop_front();
        }
        found.filter(|it| it.0 == *stripe).map(|it| it.1)
    }
}
