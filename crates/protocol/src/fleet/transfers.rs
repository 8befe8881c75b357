//! What a change copies and rebuilds, counted sliver by sliver.
//!
//! A plan takes each slice to hold its volume's mean. Under Red Stuff a short stripe's slivers differ
//! in length, so that is right only once there are many stripes.

use super::Plan;
use crate::{Code, ShardSet, Stripe};

/// The shards of one volume that a change has to bring to their holders.
#[derive(Clone, Debug, Default)]
pub struct Transfers {
    pub(super) copied: ShardSet,
    pub(super) rebuilt: ShardSet,
    /// What nodes send for each byte that is rebuilt.
    pub(super) sent_per_byte: f64,
}

impl Plan {
    /// Up to this many stripes are counted. With more, the mean errs by under 2% as a rule.
    pub const MOST_COUNTED: usize = 4096;

    /// Replaces the estimates of the bytes to copy and to rebuild, given every live stripe.
    pub fn count(&mut self, code: Code, stripes: impl IntoIterator<Item = Stripe>) {
        (self.forecast.move_bytes, self.forecast.rebuild_bytes) = (0, 0);
        self.forecast.rebuild_network_bytes = 0;
        for stripe in stripes {
            // Another switch may have added the volume since this was planned.
            let Some(Transfers { copied, rebuilt, sent_per_byte }) =
                self.transfers.get(stripe.id.volume.index())
            else {
                continue;
            };
            self.forecast.move_bytes += bytes_on(copied, &stripe, code);
            let rebuilt = bytes_on(rebuilt, &stripe, code);
            self.forecast.rebuild_bytes += rebuilt;
            self.forecast.rebuild_network_bytes += (sent_per_byte * rebuilt as f64) as u64;
        }
    }
}

fn bytes_on(shards: &ShardSet, stripe: &Stripe, code: Code) -> u64 {
    let layout = stripe.layout(code);
    let indexes = shards.iter().map(|shard| stripe.sliver_on(code, shard));
    let lens = |index| code.axes().iter().map(move |&axis| layout.sliver_len(axis, index) as u64);
    indexes.flat_map(lens).sum()
}
