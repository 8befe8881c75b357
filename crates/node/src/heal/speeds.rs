//! What repair has measured of its peers' speeds: how long calls usually take, and who has kept them waiting.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Epoch, NodeId};
use tokio::time::Instant;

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

/// The usual time of a call is the median of so many.
const CALLS_COMPARED: usize = 31;

/// A wait that is still going on is noted this often.
pub const LOOK_EVERY: Duration = Duration::from_millis(125);

/// How a peer has held repair up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Delay {
    /// This node's sums or decodes for others are waiting for it now.
    Awaited,
    /// Its slivers have been slow to come for this node's own healing.
    Helper,
    /// Or for its decodes, where another's will do as well.
    InDecodes,
    /// It has been slow at sums or decodes, and was waiting for nobody.
    Survivor,
    /// It has refused, since its disk is stuck. That is only reported.
    Stuck,
}

impl Delay {
    fn is_current(self, noted: Instant) -> bool {
        match self {
            Delay::Awaited => noted.elapsed() <= 3 * LOOK_EVERY,
            _ => noted.elapsed() < REMEMBERED,
        }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Job {
    Sums,
    Decode,
}

#[derive(Default)]
pub struct PeerSpeeds {
    /// The longest that each has been waited for, and when it was last noted.
    delays: Mutex<BTreeMap<(Delay, NodeId), (Duration, Instant)>>,
    /// The times of the latest calls to survivors.
    calls: Mutex<BTreeMap<(Epoch, Job), VecDeque<Duration>>>,
}

impl PeerSpeeds {
    pub fn note(&self, delay: Delay, node: NodeId, waited: Duration) {
        let mut delays = self.delays.lock();
        let before = delays.get(&(delay, node)).filter(|it| delay.is_current(it.1)).map(|it| it.0);
        // A shorter wait doesn't show that a longer one is still going on.
        if delay != Delay::Awaited || before <= Some(waited) {
            delays.insert((delay, node), (waited.max(before.unwrap_or_default()), Instant::now()));
        }
    }

    /// In the order of the nodes.
    pub fn waits(&self, delay: Delay) -> Vec<(NodeId, Duration)> {
        let mut delays = self.delays.lock();
        delays.retain(|of, it| of.0.is_current(it.1));
        delays.iter().filter(|it| it.0.0 == delay).map(|(of, it)| (of.1, it.0)).collect()
    }

    pub fn slowest_first(&self, delay: Delay) -> Vec<NodeId> {
        let mut waits = self.waits(delay);
        waits.sort_by_key(|it| Reverse(it.1));
        waits.into_iter().map(|it| it.0).collect()
    }

    /// Adds the slowest to those that are `avoided`, as long as they all `fit`.
    pub fn add_slowest(
        &self,
        delay: Delay,
        avoided: &mut BTreeSet<NodeId>,
        fit: impl Fn(&BTreeSet<NodeId>) -> bool,
    ) {
        for node in self.slowest_first(delay) {
            if avoided.insert(node) && !fit(avoided) {
                avoided.remove(&node);
            }
        }
    }

    pub fn note_call(&self, epoch: Epoch, job: Job, took: Duration) {
        let mut calls = self.calls.lock();
        calls.retain(|of, _| of.0 >= epoch);
        let times = calls.entry((epoch, job)).or_default();
        times.push_front(took);
        times.truncate(CALLS_COMPARED);
    }

    pub fn usual(&self, epoch: Epoch, job: Job) -> Option<Duration> {
        let mut times = Vec::from(self.calls.lock().get(&(epoch, job))?.clone());
        times.sort_unstable();
        Some(times[(times.len() - 1) / 2])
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
