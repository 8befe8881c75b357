//! The memory and time that a set of stripes takes, for one of the 32 volumes of an archive that
//! has taken 45 million blobs, beside a roaring bitmap of the same numbers.

use std::{alloc::System, hint::black_box, time::Instant};

use cap::Cap;
use protocol::{Extent, Places, StripeSet};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use roaring::RoaringTreemap;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

const BLOBS: usize = 45_000_000 / 32;
const FULL_STRIPE: f64 = 23e6;

/// The share of blobs that have been deleted, but that nodes still hold.
const GARBAGE: f64 = 0.04;

/// Each extent's stripes, and a number from 0 to 1 that says how soon its blob is deleted.
fn extents(stripe: f64, gateways: usize) -> Vec<(u8, f32)> {
    let (mut rng, mut extents) = (StdRng::seed_from_u64(0), vec![]);
    let most = (Extent::FULL_STRIPES as f64 * FULL_STRIPE / stripe) as usize;
    for _ in 0..BLOBS {
        // From 50 MB to 4 GB, with a mean of 900 MB. One more stripe has the manifest.
        let stripes = (50e6 * 80f64.powf(rng.random()) / stripe).ceil() as usize + 1;
        let mut shares = vec![0; gateways];
        (0..stripes).for_each(|_| shares[rng.random_range(..gateways)] += 1);
        for share in shares {
            let lengths = (0..share).step_by(most).map(|start| most.min(share - start));
            // A blob's extents lie in different leases, so neighbours are deleted independently.
            extents.extend(lengths.map(|length| (length as u8, rng.random::<f32>())));
        }
    }
    extents
}

/// What it made, the bytes that this takes, and the milliseconds that making it took.
fn measure<T>(make: impl FnOnce() -> T) -> (T, f64, f64) {
    let (before, start) = (ALLOCATOR.allocated() as f64, Instant::now());
    let made = black_box(make());
    (made, ALLOCATOR.allocated() as f64 - before, start.elapsed().as_secs_f64() * 1e3)
}

fn roaring(set: &StripeSet) -> RoaringTreemap {
    let mut bitmap = RoaringTreemap::new();
    for (extent, places) in set.extents() {
        let first = extent.stripe(0).0;
        bitmap.insert_range(first..first + places.len() as u64);
    }
    bitmap.optimize();
    bitmap.clone() // Without its spare capacity.
}

fn main() {
    println!(
        "| client, deleted | live extents, M | stripes, M | bytes an extent: alone / sharing / encoded / roaring | difference, ms: apart / sharing / roaring | decoding, ms |"
    );
    for (client, stripe, gateways) in
        [("put", FULL_STRIPE, 1), ("8 MiB parts through 8", 8_388_608.0, 8)]
    {
        let extents = extents(stripe, gateways);
        let without = |deleted: f64| -> StripeSet {
            let kept = (0..).map(Extent).zip(&extents).filter(|(_, it)| f64::from(it.1) >= deleted);
            kept.map(|(extent, it)| (extent, Places::first(it.0.into()))).collect()
        };
        for deleted in [0.1, 0.5, 0.93] {
            let held = without(deleted - GARBAGE * (1.0 - deleted));
            let encoded = without(deleted).to_bytes();
            let (mut live, alone, decoding) = measure(|| StripeSet::from_bytes(&encoded).unwrap());
            let (garbage, _, apart) = measure(|| &held - &live);
            let sharing = alone + measure(|| live.share(&held)).1;
            let (_, _, together) = measure(|| &held - &live);

            let (bitmap, their_bytes, _) = measure(|| roaring(&live));
            let held = roaring(&held);
            let (theirs, _, their_ms) = measure(|| &held - &bitmap);
            assert_eq!(theirs.len(), garbage.len());

            let count = live.extents().count() as f64;
            let [alone, sharing, encoded, their_bytes] =
                [alone, sharing, encoded.len() as f64, their_bytes].map(|bytes| bytes / count);
            println!(
                "| {client}, {:.0}% | {:.2} | {:.0} | {alone:.2} / {sharing:.2} / {encoded:.2} / \
                 {their_bytes:.2} | {apart:.0} / {together:.0} / {their_ms:.0} | {decoding:.0} |",
                100.0 * deleted,
                count / 1e6,
                live.len() as f64 / 1e6,
            );
        }
    }
}
