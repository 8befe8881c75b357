//! The ledger's time in the last heartbeat responses, so that a moment of this node's can be named by it.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

/// Longer than a node may lack something before it is behind.
const KEPT_FOR: Duration = Duration::from_secs(10);

/// When each response was asked for, and its time. Oldest first.
#[derive(Default)]
pub struct LedgerTimes(VecDeque<(Instant, Duration)>);

impl LedgerTimes {
    pub fn note(&mut self, asked: Instant, time: Duration) {
        self.0.retain(|(earlier, _)| asked < *earlier + KEPT_FOR);
        self.0.push_back((asked, time));
    }

    /// That of the response by which the node went at a moment, or zero. `None` if that is still the last.
    pub fn at(&self, moment: Instant) -> Option<Duration> {
        let later = self.0.partition_point(|&(asked, _)| asked <= moment);
        let time = later.checked_sub(1).map_or(Duration::ZERO, |nth| self.0[nth].1);
        (later < self.0.len()).then_some(time)
    }
}
