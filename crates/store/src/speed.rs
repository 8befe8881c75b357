//! What a disk can give to repair, for a change's bound. `journal/repair-rate.md` has the reasons.
//!
//! Long runs of real reads and writes show it best, but a disk may have had none. So a speed test times
//! it as well, and what the editors have lately left of its time scales that.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{DiskKind, scheduler::SHARE};

/// A run's rate is of about the last so many bytes, and unknown until there have been as many.
const RATE_OVER_BYTES: f64 = 500e6;

/// The best of so many counts. The others met editors, whose time is allowed for once already.
const TESTS_KEPT: usize = 3;

/// A hard disk's run is broken by editors' requests, by the ends of the file system's allocations, and by
/// the commits of its steps. `journal/long-runs.md` has the measurement.
const SEEKS_A_PIECE: u32 = 2;

/// A hard disk's mean seek and half turn take no less, so a block that is quicker has had only one.
const USUAL_SEEK: Duration = Duration::from_millis(8);

/// The time between tests doubles from the first to the second.
const TEST_EVERY: (Duration, Duration) = (Duration::from_secs(1), Duration::from_secs(600));

/// A disk in use has one sooner: when editors have moved this many times a speed test's bytes.
const TEST_AFTER: u64 = 64;

/// The editors' share is a mean over about as long as it takes to read what is stored, since a long
/// change outlasts their bursts. That is at this many bytes a second, and within these seconds.
const MEAN_OVER: (f64, f64, f64) = (50e6, 10.0, 3600.0);

/// The figure stays until it is off by this factor, so that a plan and its change agree.
const STEADY_WITHIN: f64 = 1.2;

/// Only repairs time writes, and the next may be a year away. A disk that tests this many times
/// faster than at the last has recovered from whatever slowed them.
const RECOVERED_AT: f64 = 2.0;

pub struct Speed {
    reads: Rate,
    writes: Rate,
    /// The best test, when a write was last timed.
    test_at_write: Option<f64>,
    /// Bytes a second and the time of a seek, oldest first.
    tests: VecDeque<(f64, Duration)>,
    opened: Instant,
    /// When the last test began, and the editors' bytes by then.
    tested: Option<(Instant, u64)>,
    editors: Busy,
    told: Option<f64>,
}

/// How long the parts of a speed test took: a synced write of one block, one of a piece, and its read.
#[derive(Clone, Copy)]
pub struct SpeedTest {
    pub block: Duration,
    pub write: Duration,
    pub read: Duration,
}

impl SpeedTest {
    /// Of a run. Repair reads a piece at a time, and syncs once for each step.
    pub fn rate(self, kind: DiskKind, piece_bytes: usize, step_bytes: usize) -> f64 {
        let pieces = (step_bytes / piece_bytes) as u32;
        let step = self.block.min(self.write) + self.transfer() * pieces;
        let piece = self.read.max(self.transfer() + self.seek(kind) * SEEKS_A_PIECE);
        step_bytes as f64 / step.max(piece * pieces).as_secs_f64()
    }

    /// A synced block takes one, or two if its file has grown. The read takes one at most.
    pub fn seek(self, kind: DiskKind) -> Duration {
        let block = self.block.min(self.write);
        let least = (block / 2).max(block.min(USUAL_SEEK));
        match kind {
            DiskKind::Hdd => self.read.saturating_sub(self.transfer()).clamp(least, block),
            DiskKind::Flash => Duration::ZERO,
        }
    }

    fn transfer(self) -> Duration {
        self.write.saturating_sub(self.block)
    }
}

impl Speed {
    pub fn new() -> Speed {
        let (reads, writes, test_at_write, tests, tested, told) = Default::default();
        let opened = Instant::now();
        let editors = Busy { is_busy: false, since: opened, busy: 0.0, all: 0.0, aged: opened };
        Speed { reads, writes, test_at_write, tests, opened, tested, editors, told }
    }

    /// Whether any editor's request is outstanding.
    pub fn set_busy(&mut self, is_busy: bool) {
        self.editors.set(is_busy);
    }

    /// With its wait for editors.
    pub fn note_read(&mut self, bytes: usize, took: Duration) {
        self.reads.add(bytes, took);
    }

    /// Without: it takes turns with their commits.
    pub fn note_write(&mut self, bytes: usize, took: Duration) {
        self.writes.add(bytes, took);
        self.test_at_write = self.best_test();
    }

    pub fn note_test(&mut self, rate: f64, seek: Duration) {
        self.tests.push_back((rate, seek));
        self.tests.drain(..self.tests.len().saturating_sub(TESTS_KEPT));
        if self.test_at_write.is_some_and(|then| rate >= RECOVERED_AT * then) {
            self.writes = Rate::default();
        }
    }

    fn best_test(&self) -> Option<f64> {
        self.tests.iter().map(|it| it.0).reduce(f64::max)
    }

    /// Whether one is due, given all that editors have read and written. If so it counts as made.
    pub fn begin_test(&mut self, editors_bytes: u64, piece_bytes: usize) -> bool {
        let is_due = self.tested.is_none_or(|(at, bytes)| {
            at.elapsed() >= (at - self.opened).clamp(TEST_EVERY.0, TEST_EVERY.1)
                || editors_bytes >= bytes + TEST_AFTER * piece_bytes as u64
        });
        if is_due {
            self.tested = Some((Instant::now(), editors_bytes));
        }
        is_due
    }

    /// Bytes a second, by the slowest of what is known.
    pub fn rate(&mut self, stored_bytes: u64) -> Option<u64> {
        let left = self.left(stored_bytes);
        let alone = [self.best_test(), self.writes.get()];
        let rates = alone.into_iter().flatten().map(|rate| rate * left).chain(self.reads.get());
        let rate = rates.reduce(f64::min)?;
        let is_near = |told: &f64| told.max(rate) < STEADY_WITHIN * told.min(rate);
        Some(*self.told.insert(self.told.filter(is_near).unwrap_or(rate)) as u64)
    }

    /// Seeks a second, if they take any time.
    pub fn seek_rate(&mut self, stored_bytes: u64) -> Option<u64> {
        let seek = self.tests.iter().map(|it| it.1).min().filter(|it| !it.is_zero())?;
        Some((self.left(stored_bytes) / seek.as_secs_f64()).ceil() as u64)
    }

    /// The part of the disk's time that editors leave.
    fn left(&mut self, stored_bytes: u64) -> f64 {
        let over = (stored_bytes as f64 / MEAN_OVER.0).clamp(MEAN_OVER.1, MEAN_OVER.2);
        (1.0 - self.editors.share(over)).max(SHARE)
    }
}

/// Seconds, of which the older count for less.
struct Busy {
    is_busy: bool,
    since: Instant,
    busy: f64,
    all: f64,
    aged: Instant,
}

impl Busy {
    fn set(&mut self, is_busy: bool) {
        let now = Instant::now();
        let seconds = (now - self.since).as_secs_f64();
        self.busy += if self.is_busy { seconds } else { 0.0 };
        (self.is_busy, self.since, self.all) = (is_busy, now, self.all + seconds);
    }

    /// Over about so many seconds, if it is asked more often than that.
    fn share(&mut self, over: f64) -> f64 {
        self.set(self.is_busy);
        let (share, kept) =
            (self.busy / self.all.max(1.0), (-(self.since - self.aged).as_secs_f64() / over).exp());
        (self.busy, self.all, self.aged) = (self.busy * kept, self.all * kept, self.since);
        share
    }
}

#[derive(Default)]
struct Rate {
    bytes: f64,
    seconds: f64,
}

impl Rate {
    fn add(&mut self, bytes: usize, took: Duration) {
        let kept = (RATE_OVER_BYTES / self.bytes).min(1.0);
        self.bytes = self.bytes * kept + bytes as f64;
        self.seconds = self.seconds * kept + took.as_secs_f64();
    }

    fn get(&self) -> Option<f64> {
        (self.bytes >= RATE_OVER_BYTES).then(|| self.bytes / self.seconds)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn the_rate_is_unknown_at_first_and_then_follows_the_disk() {
        let mut rate = Rate::default();
        let mut after = |requests, took| {
            (0..requests).for_each(|_| rate.add(2_000_000, took));
            rate.get().map(|rate| (rate / 1e6).round())
        };
        assert_eq!(after(100, 10 * MS), None);
        assert_eq!(after(200, 10 * MS), Some(200.0));
        assert_eq!(after(2000, 40 * MS), Some(50.0));
    }

    #[test]
    fn a_test_goes_by_the_slower_of_reading_and_writing_and_counts_one_sync_a_step() {
        // Milliseconds for a block, and to write and read 1 MB. Then MB/s, in steps of 8 MB.
        for (block, write, read, rate) in
            [(0, 40, 5, 25.0), (0, 5, 40, 25.0), (72, 73, 1, 100.0), (900, 8, 1, 1000.0)]
        {
            let test = SpeedTest { block: block * MS, write: write * MS, read: read * MS };
            assert_eq!((test.rate(DiskKind::Flash, 1_000_000, 8_000_000) / 1e6).round(), rate);
        }
    }

    #[test]
    fn a_hard_disk_is_charged_two_seeks_for_each_piece_whatever_the_test_has_met() {
        // A block takes two seeks if the log grows, and a read none if the arm has stayed.
        for (block, write, read) in [(8, 18, 18), (8, 18, 9), (16, 26, 18), (16, 26, 9)] {
            let test = SpeedTest { block: block * MS, write: write * MS, read: read * MS };
            assert_eq!((test.rate(DiskKind::Hdd, 2_000_000, 8_000_000) / 1e6).round(), 77.0);
            assert_eq!(test.seek(DiskKind::Hdd), 8 * MS);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn repair_has_the_seeks_that_editors_leave_and_flash_counts_none() {
        let (mut flash, mut hard) = (Speed::new(), Speed::new());
        flash.note_test(1e9, Duration::ZERO);
        [30, 8, 20].into_iter().for_each(|ms| hard.note_test(1e8, ms * MS));
        for is_busy in [true, false] {
            hard.set_busy(is_busy);
            sleep(1000 * MS).await;
        }
        assert_eq!([flash.seek_rate(0), hard.seek_rate(0)], [None, Some(63)]);
    }

    #[tokio::test(start_paused = true)]
    async fn repair_is_left_what_editors_have_not_lately_used_or_else_its_share() {
        let mut speed = Speed::new();
        assert_eq!(speed.rate(0), None);
        [10.0, 1000.0, 10.0].into_iter().for_each(|rate| speed.note_test(rate, MS));
        for (busy_ms, expected) in [(0, 1000.0), (500, 500.0), (1000, 250.0), (0, 1000.0)] {
            let mut rates = vec![];
            for _ in 0..60 {
                for (is_busy, ms) in [(true, busy_ms), (false, 1000 - busy_ms)] {
                    speed.set_busy(is_busy);
                    sleep(ms * MS).await;
                }
                rates.push(speed.rate(0).unwrap() as f64);
            }
            assert!((1.0 / 1.2..1.2).contains(&(rates[59] / expected)), "{rates:?}");
            rates.dedup();
            assert!(rates.len() < 10, "it wavers: {rates:?}");
        }
    }

    #[test]
    fn slow_writes_count_only_until_the_disk_has_recovered() {
        let mut speed = Speed::new();
        speed.note_test(20e6, MS);
        (0..300).for_each(|_| speed.note_write(2_000_000, 200 * MS));
        for (test, expected) in [(25e6, 10.0), (100e6, 100.0)] {
            speed.note_test(test, MS);
            assert_eq!((speed.rate(0).unwrap() as f64 / 1e6).round(), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_disk_is_tested_ever_less_often_and_a_busy_one_for_a_part_of_its_bytes() {
        for (bytes_a_second, tests) in [(0, 16), (1000, 62)] {
            let (mut speed, mut made) = (Speed::new(), 0);
            for second in 0..3600 {
                made += u32::from(speed.begin_test(second * bytes_a_second, 1000));
                sleep(1000 * MS).await;
            }
            assert!(made.abs_diff(tests) <= 2, "{made}");
        }
    }
}
