//! The peers that repair has lately found much slower than the rest.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Code, NodeId};
use tokio::time::Instant;

use super::availability::AvailabilityMap;

/// A peer is late once it has taken this many times as long as most do. No fixed time would do,
/// since every disk may be slow, or every processor busy.
pub const TIMES_THE_USUAL: u32 = 4;

/// And it is slow once it has been late for this long.
pub const SLOW_AFTER: Duration = Duration::from_secs(2);

/// Then it is tried again. That is longer than a pass, and far longer than finding it slow takes.
const REMEMBERED: Duration = Duration::from_secs(60);

/// A peer that takes this many times as long as most do is slow, however many others are too.
const STANDS_OUT: u32 = 32;

/// How long one more peer must have been waited for, if so many count as slow. Where all processors are
/// full somebody is always late, and going round one after another would multiply the work. But there
/// the `usual` time is long too, which it isn't beside a rack of slow disks.
pub fn least_wait(already_slow: usize, usual: Option<Duration>) -> Duration {
    let stands_out = usual.map_or(Duration::MAX, |it| SLOW_AFTER.max(STANDS_OUT * it));
    match already_slow {
        0 | 1 => Duration::ZERO,
        more => stands_out.min(SLOW_AFTER * (1 << (more - 1).min(4))),
    }
}

/// How long each had been waited for, and when that was.
#[derive(Default)]
pub struct SlowPeers(Mutex<BTreeMap<NodeId, (Duration, Instant)>>);

impl SlowPeers {
    pub fn note(&self, node: NodeId, waited: Duration) {
        let mut slow = self.0.lock();
        let before = slow.get(&node).filter(|it| it.1.elapsed() < REMEMBERED).map(|it| it.0);
        slow.insert(node, (waited.max(before.unwrap_or_default()), Instant::now()));
    }

    /// Adds the slowest to those that are `avoided`, while with the shards that have failed they have at
    /// most f. The bound has no time to read for more.
    pub fn add_within_f(
        &self,
        avoided: &mut BTreeSet<NodeId>,
        among: &AvailabilityMap,
        code: Code,
    ) {
        for node in self.slowest_first() {
            if avoided.insert(node) && among.shards_out_of_reach_without(avoided) > code.tolerance()
            {
                avoided.remove(&node);
            }
        }
    }

    pub fn slowest_first(&self) -> Vec<NodeId> {
        let mut slow = self.0.lock();
        slow.retain(|_, it| it.1.elapsed() < REMEMBERED);
        let mut nodes = Vec::from_iter(slow.keys().copied());
        nodes.sort_by_key(|node| Reverse(slow[node].0));
        nodes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_further_slow_peer_needs_a_longer_wait_unless_most_are_far_quicker() {
        let waits = |usual_ms: Option<u64>| {
            let usual = usual_ms.map(Duration::from_millis);
            [1, 2, 3, 9].map(|already_slow| least_wait(already_slow, usual).as_secs())
        };
        assert_eq!(waits(None), [0, 4, 8, 32]);
        assert_eq!(waits(Some(1000)), [0, 4, 8, 32]);
        assert_eq!(waits(Some(200)), [0, 4, 6, 6]);
        assert_eq!(waits(Some(10)), [0, 2, 2, 2]);
    }
}
