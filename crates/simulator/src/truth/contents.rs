//! Whether the slivers on the disks are the right ones.
//!
//! A wrong sliver that repair has stored has a good checksum, and readers go round it. Only coding
//! the stripe again shows it.

use protocol::{Axis, Code, Purpose, Shard, Stripe, Tree};
use redstuff::WorkerPool;
use store::Store;

/// `holders` is by shard, and each must have both its slivers.
pub fn check(code: Code, stripe: &Stripe, holders: &[Store]) -> Result<(), String> {
    let (mut places, mut slivers) = (vec![], vec![]);
    for (shard, store) in (0..).map(Shard).zip(holders) {
        for axis in Axis::BOTH {
            let sliver = store.read(stripe, axis, &[shard], Purpose::Scrub).remove(0);
            slivers.push(sliver.ok_or(format!("shard {shard} can't read its {axis:?} sliver"))?);
            places.push(vec![(axis, stripe.sliver_on(code, shard))]);
        }
    }
    let layout = stripe.layout(code);
    let primaries = places.iter().zip(&slivers).filter(|(place, _)| place[0].0 == Axis::Primary);
    let payload = layout.decode(primaries.map(|(place, sliver)| (place[0].1, &sliver[..])));
    let payload = payload.map_err(|why| why.to_string())?;
    Tree::check_payload(stripe, &payload).map_err(|why| why.to_string())?;
    let right = layout.encode(&payload, &places, WorkerPool::ALONE);
    match (0..places.len()).find(|&i| slivers[i] != right[i]) {
        Some(i) => Err(format!("{:?} is not what the stripe encodes to", places[i][0])),
        None => Ok(()),
    }
}
