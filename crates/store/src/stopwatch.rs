//! Timing the reads that are under way, since one that hangs will never say so itself.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
pub struct Stopwatch {
    /// One for each thread that is reading.
    starts: Mutex<Vec<Instant>>,
}

impl Stopwatch {
    pub fn time<T>(&self, read: impl FnOnce() -> T) -> T {
        let start = Instant::now();
        self.starts.lock().push(start);
        let outcome = read();
        let mut starts = self.starts.lock();
        let place = starts.iter().position(|&other| other == start).expect("it was pushed");
        starts.swap_remove(place);
        outcome
    }

    pub fn longest(&self) -> Duration {
        self.starts.lock().iter().min().map_or(Duration::ZERO, Instant::elapsed)
    }
}
