//! Whether the slivers on the disks are the right ones.
//!
//! A wrong sliver that repair has stored has a good checksum, and readers go round it. Only coding
//! the stripe again shows it.

use erasure::WorkerPool;
use protocol::{Axis, Code, Purpose, Shard, Stripe, Tree};
use store::Store;

/// `holders` is by shard, and each must have all its slivers.
pub fn check(code: Code, stripe: &Stripe, holders: &[Store]) -> Result<(), String> {
    let (mut places, mut slivers) = (vec![], vec![]);
    for (shard, store) in (0..).map(Shard).zip(holders) {
        for &axis in code.axes() {
            let sliver = store.read(stripe, axis, &[shard], Purpose::Scrub).remove(0);
            slivers.push(sliver.ok_or(format!("shard {shard} can't read its {axis:?} sliver"))?);
            places.push(vec![(axis, stripe.sliver_on(code, shard))]);
        }
    }
    let layout = stripe.layout(code);
    let primaries = places.iter().zip(&slivers).filter(|(place, _)| place[0].0 == Axis::Primary);
    let primaries =
        Vec::from_iter(primaries.map(|(place, it)| (place[0].1, layout.primary(place[0].1, it))));
    let payload = layout.decode(primaries.iter().map(|(index, primary)| (*index, &primary[..])));
    let payload = payload.map_err(|why| why.to_string())?;
    Tree::check_payload(stripe, &payload).map_err(|why| why.to_string())?;
    let right = layout.encode(&stripe.root.0, &payload, &places, WorkerPool::ALONE);
    match (0..places.len()).find(|&i| slivers[i] != right[i]) {
        Some(i) => Err(format!("{:?} is not what the stripe encodes to", places[i][0])),
        None => Ok(()),
    }
}
