//! What a coordinator's transactions have cost, since it started.

use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Work {
    pub transactions: u64,
    pub decisions: u64,
    pub round_trips: u64,
    /// Those for what a decision had not [declared](crate::Prefetch), or another's write had made
    /// unknown again. Only these grow with the load.
    pub unplanned_round_trips: u64,
    /// For the lock, and for the reads that come with it.
    pub waited: Duration,
    /// From then until the commit was answered.
    pub held: Duration,
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, other: Work) {
        self.transactions += other.transactions;
        self.decisions += other.decisions;
        self.round_trips += other.round_trips;
        self.unplanned_round_trips += other.unplanned_round_trips;
        self.waited += other.waited;
        self.held += other.held;
    }
}
