//! What it costs the fleet to rebuild some of a volume's slices, for a plan and for the time left.

use erasure::Plan;

use crate::{Axis, Code, Extent, Root, Scheme, ShardSet, Stripe, StripeId, Volume};

/// The grid's cost depends on how each extent is arranged, so it is the mean of this many.
const SAMPLES: u64 = 32;

/// In slices of the volume, for all nodes together.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RebuildCost {
    pub received: f64,
    pub read: f64,
}

impl RebuildCost {
    pub fn of(code: Code, volume: Volume, lost: &ShardSet) -> RebuildCost {
        let (quorum, count) = (code.quorum(), lost.len() as f64);
        match code.scheme() {
            _ if lost.is_empty() => RebuildCost::default(),
            // Helpers read a whole stripe's worth on each axis, once for all the losses.
            Scheme::RedStuff => {
                let slice = 1.0 / quorum.to_read() as f64 + 1.0 / quorum.to_write() as f64;
                RebuildCost { received: count, read: 2.0 / slice }
            }
            Scheme::Grid { .. } => {
                let samples = (0..SAMPLES).map(|it| on_the_grid(code, volume, Extent(it), lost));
                samples.fold(RebuildCost::default(), |mean, it| RebuildCost {
                    received: mean.received + it.received / SAMPLES as f64,
                    read: mean.read + it.read / SAMPLES as f64,
                })
            }
        }
    }
}

/// As if every stripe were full, and arranged as this extent's are.
fn on_the_grid(code: Code, volume: Volume, extent: Extent, lost: &ShardSet) -> RebuildCost {
    let (id, data_len) =
        (StripeId { volume, number: extent.stripe(0) }, Stripe::capacity(code) as u32);
    let stripe = Stripe { id, root: Root([0; 32]), data_len, manifest_len: 0 };
    let mut wanted = Vec::from_iter(lost.iter().map(|shard| stripe.sliver_on(code, shard)));
    wanted.sort_unstable();
    let layout = stripe.layout(code);
    match layout.plan(Axis::Primary, &wanted, |_, it| wanted.binary_search(&it).is_err()) {
        // A survivor has one of the terms, and sends the sum.
        Plan::Sums(sums) => {
            let terms = sums.iter().map(|sum| sum.terms.len()).sum::<usize>() as f64;
            RebuildCost { received: terms, read: terms }
        }
        Plan::Decode | Plan::Symbols(_) | Plan::TooFew => {
            let read = layout.primaries_needed() as f64;
            let primary =
                layout.row_len() as f64 / layout.sliver_len(Axis::Primary, wanted[0]) as f64;
            RebuildCost { received: read * primary + wanted.len() as f64, read }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shard;

    #[test]
    fn the_grid_is_cheap_for_few_losses_and_red_stuff_reads_everything_for_any() {
        let (grid, red_stuff) =
            (Code::grid(1000, 100, 5).unwrap(), Code::red_stuff(1000, 100).unwrap());
        let spread =
            |count: u16| ShardSet::from_iter((0..count).map(|it| Shard(it * (1000 / count))));
        for (code, lost, received, read) in [
            (grid, ShardSet::default(), 0.0, 0.0),
            (grid, spread(1), 4.0, 4.0),
            (grid, (0..50).map(Shard).collect(), 200.0, 200.0),
            (grid, spread(100), 714.0, 800.0),
            (red_stuff, spread(1), 1.0, 847.0),
            (red_stuff, spread(100), 100.0, 847.0),
        ] {
            let cost = RebuildCost::of(code, Volume(0), &lost);
            assert_eq!(
                (cost.received.round(), cost.read.round()),
                (received, read),
                "{}",
                lost.len()
            );
        }
    }
}
