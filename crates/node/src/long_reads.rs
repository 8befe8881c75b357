//! Reading for a copy or a sum, which asks for a shard of many neighbouring stripes.

use std::collections::BTreeMap;

use bytes::Bytes;
use protocol::{Code, Purpose, Slice, Stripe, StripeSet, to_node::Fetch};
use store::{Sliver, Store};

use crate::serve::verified;

/// Its stripes must rise. A call with more shards than stripes is better read stripe by stripe, as it was written. And a
/// decoder's call for one stripe has the store read ahead, for the decoders of the next.
pub fn suit(call: &Fetch) -> bool {
    call.wanted.is_sorted_by(|a, b| a.0.id < b.0.id)
        && call.wanted.iter().all(|(_, shards)| shards.len() < call.wanted.len())
}

/// Each sliver that the call names, if it is here and verified, from one long read of each slice.
/// With `from_disk` none comes from memory.
pub fn read(
    store: &Store,
    code: Code,
    call: &Fetch,
    purpose: Purpose,
    from_disk: bool,
) -> Vec<Option<Bytes>> {
    let (axis, most_bytes) = (call.portion.axis(), call.bytes(code));
    let named = || call.wanted.iter().flat_map(|(it, shards)| shards.iter().map(move |&s| (it, s)));
    let mut wanted = BTreeMap::<Slice, StripeSet>::new();
    for (stripe, shard) in named() {
        wanted.entry(stripe.id.slice(shard)).or_default().insert(stripe.id.number);
    }
    let (mut found, mut bytes) = (BTreeMap::new(), 0);
    for (slice, mut numbers) in wanted {
        // The store goes by estimates, and may stop short. The call may understate the lengths.
        while !numbers.is_empty() && bytes <= most_bytes {
            let read = if from_disk { Store::read_slice_from_disk } else { Store::read_slice };
            let batch = read(store, slice, axis, &numbers, most_bytes, purpose);
            numbers =
                numbers.iter().filter(|&it| batch.rest.is_some_and(|rest| it >= rest)).collect();
            for sliver in batch.slivers {
                bytes += sliver.bytes.len();
                found.insert((sliver.stripe.id, sliver.shard), sliver);
            }
        }
    }
    let sliver = |(stripe, shard): (&Stripe, _)| {
        let Sliver { bytes, .. } =
            found.remove(&(stripe.id, shard)).filter(|it| it.stripe == *stripe)?;
        verified(store, code, stripe, axis, shard, bytes)
    };
    named().map(sliver).collect()
}

#[cfg(test)]
mod tests {
    use erasure::WorkerPool;
    use protocol::{Axis, Extent, Root, Sealed, Shard, StripeId, Volume, to_node::Portion};
    use store::{Limits, memory::MemoryDisk};

    use super::*;

    #[tokio::test]
    async fn four_extents_take_one_read_of_a_hard_disk_and_what_is_wrong_is_left_out() {
        let (code, axis, shard) = (Code::grid(20, 2, 5).unwrap(), Axis::Primary, Shard(3));
        let sliver = |number: u8| {
            let id = StripeId {
                volume: Volume(0),
                number: Extent((number / 8).into()).stripe(number % 8),
            };
            let sealed = Sealed::new(vec![number; 400_000], None);
            let stripe = sealed.named(id);
            let list = [vec![(axis, stripe.sliver_on(code, shard))]];
            let made = stripe.layout(code).encode(
                &stripe.root.0,
                sealed.payload(),
                &list,
                WorkerPool::ALONE,
            );
            Sliver { stripe, shard, axis, bytes: made.concat().into() }
        };
        let slivers = Vec::from_iter((0..32).map(sliver));
        let (absent, wrong, of_another_root) = (5, 9, 20);
        let mut stored = slivers.clone();
        stored[wrong].bytes = slivers[0].bytes.clone();
        stored.remove(absent);
        let disk = MemoryDisk::new(0);
        disk.state().limits = Limits::HDD;
        let store = Store::open(disk.clone(), "node").unwrap();
        store.put(stored, Purpose::Copy).await.unwrap();

        let mut wanted = Vec::from_iter(slivers.iter().map(|it| (it.stripe, vec![shard])));
        wanted[of_another_root].0 = Stripe { root: Root([1; 32]), ..wanted[of_another_root].0 };
        let (call, before) =
            (Fetch { portion: Portion::Whole(axis), wanted }, disk.state().direct_reads);
        assert!(suit(&call));
        for (at, found) in read(&store, code, &call, Purpose::Copy, false).into_iter().enumerate() {
            let is_sound = ![absent, wrong, of_another_root].contains(&at);
            assert_eq!(found.as_ref(), is_sound.then_some(&slivers[at].bytes), "sliver {at}");
        }
        assert_eq!(disk.state().direct_reads - before, 1);
        let holds = |at: usize| {
            store.holds(slivers[at].stripe.id.slice(shard), axis, slivers[at].stripe.id.number)
        };
        assert_eq!([holds(wrong), holds(of_another_root)], [false, true]);
    }
}
