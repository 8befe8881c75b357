//! The disk's scheduler. Editors go first, and background work is sure of a share.
//!
//! A disk ignores priorities, so the only way to go behind an editor is not to ask. Background
//! requests are small, go one at a time, and wait while any editor's is outstanding. An editor
//! therefore waits for one of them at most.

use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use protocol::Purpose;
use tokio::time::Instant;

/// The part of the disk's time that background work gets, however much editors want it.
const SHARE: f64 = 0.25;

/// Background work that has lately had more than its share waits this long for a pause in the
/// editors' requests. So on a disk that has time to spare, it doesn't break into their bursts.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// What a background request costs the disk, at most. Any longer was spent behind editors.
const MOST_CHARGED: Duration = Duration::from_millis(20);

/// The measured rate is of about the last so many bytes, and unknown until there have been as many.
const RATE_OVER_BYTES: f64 = 500e6;

pub struct Scheduler {
    piece_bytes: usize,
    /// Held by the background request whose turn it is.
    turn: Mutex<()>,
    state: Mutex<State>,
    no_editors: Condvar,
}

struct State {
    editors: usize,
    account: Account,
    rate: Rate,
}

impl Scheduler {
    pub fn new(disk_seeks: bool) -> Scheduler {
        let state = State { editors: 0, account: Account::new(), rate: Rate::default() };
        Scheduler {
            // About 10 ms of a hard disk, or of the slowest flash.
            piece_bytes: if disk_seeks { 2 << 20 } else { 256 << 10 },
            turn: Mutex::new(()),
            state: Mutex::new(state),
            no_editors: Condvar::new(),
        }
    }

    /// The most that one background request may move.
    pub fn piece_bytes(&self) -> usize {
        self.piece_bytes
    }

    /// Makes a request when its turn comes. The disk must have finished with it when `io` returns,
    /// and `io` must not make another through the scheduler. Blocks.
    pub fn run<T>(&self, purpose: Purpose, bytes: usize, io: impl FnOnce() -> T) -> T {
        match purpose {
            Purpose::Upload | Purpose::Download => self.for_editor(io),
            _ => self.in_background(bytes, io),
        }
    }

    /// Bytes a second that long runs of background work have lately had, beside the editors.
    pub fn background_rate(&self) -> Option<u64> {
        self.state.lock().rate.get()
    }

    fn for_editor<T>(&self, io: impl FnOnce() -> T) -> T {
        self.state.lock().editors += 1;
        let outcome = io();
        let mut state = self.state.lock();
        state.editors -= 1;
        if state.editors == 0 {
            self.no_editors.notify_one();
        }
        outcome
    }

    fn in_background<T>(&self, bytes: usize, io: impl FnOnce() -> T) -> T {
        let turn = self.turn.lock();
        let asked = Instant::now();
        let mut state = self.state.lock();
        let longest = state.account.longest_wait;
        self.no_editors.wait_while_for(&mut state, |state| state.editors > 0, longest);
        drop(state);

        let began = Instant::now();
        let outcome = io();
        let mut state = self.state.lock();
        state.account.charge(asked.elapsed(), began.elapsed());
        if 2 * bytes >= self.piece_bytes {
            state.rate.add(bytes, asked.elapsed());
        }
        drop(state);
        // In the order asked, or a long scan would keep the disk from a short repair.
        parking_lot::MutexGuard::unlock_fair(turn);
        outcome
    }
}

/// How far background work is ahead of its share, as the time that it would have to wait to be
/// level again.
struct Account {
    longest_wait: Duration,
}

impl Account {
    fn new() -> Account {
        Account { longest_wait: LONGEST_WAIT }
    }

    /// A request spent `elapsed` at the head of the queue, and `served` of that at the disk.
    fn charge(&mut self, elapsed: Duration, served: Duration) {
        let earned = served.min(MOST_CHARGED).div_f64(SHARE);
        self.longest_wait = (self.longest_wait + earned).saturating_sub(elapsed).min(LONGEST_WAIT);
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

    fn get(&self) -> Option<u64> {
        (self.bytes >= RATE_OVER_BYTES).then(|| (self.bytes / self.seconds) as u64)
    }
}

#[cfg(test)]
mod tests {
    use std::{sync::mpsc, thread};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Runs 10,000 requests of 10 ms, each of which finds editors busy for so long. Returns
    /// their share of the time, and how many went while an editor's was outstanding.
    fn against_editors(busy_for: impl Fn(u32) -> Duration) -> (f64, usize) {
        let (mut account, mut elapsed, mut broke_in) = (Account::new(), Duration::ZERO, 0);
        for request in 0..10_000 {
            let waited = busy_for(request).min(account.longest_wait);
            broke_in += usize::from(waited < busy_for(request));
            account.charge(waited + 10 * MS, 10 * MS);
            elapsed += waited + 10 * MS;
        }
        (100.0 / elapsed.as_secs_f64(), broke_in)
    }

    #[test]
    fn repair_has_its_share_of_a_disk_that_editors_never_leave() {
        let (share, _) = against_editors(|_| Duration::MAX);
        assert!((share - SHARE).abs() < 0.01, "{share}");
    }

    #[test]
    fn repair_keeps_out_of_the_bursts_on_a_disk_that_is_half_busy() {
        let bursts = |request| if request % 50 == 0 { 500 * MS } else { Duration::ZERO };
        assert_eq!(against_editors(bursts), (0.5, 0));
    }

    #[test]
    fn repair_waits_for_an_editor_and_an_editor_for_nobody() {
        let scheduler = &Scheduler::new(true);
        scheduler.state.lock().account.longest_wait = 3_600_000 * MS;
        let (done, order) = mpsc::channel();
        thread::scope(|scope| {
            scheduler.run(Purpose::Upload, 1, || {
                scope.spawn(|| scheduler.run(Purpose::Copy, 1, || done.send("repair")));
                while !scheduler.turn.is_locked() {
                    thread::yield_now();
                }
                let read = || scheduler.run(Purpose::Download, 1, || done.send("read"));
                scope.spawn(read).join().unwrap().unwrap();
                done.send("upload").unwrap();
            });
        });
        assert_eq!(Vec::from_iter(order.try_iter()), ["read", "upload", "repair"]);
    }

    #[test]
    fn the_rate_is_unknown_at_first_and_then_follows_the_disk() {
        let mut rate = Rate::default();
        let mut after = |requests, took| {
            (0..requests).for_each(|_| rate.add(2_000_000, took));
            rate.get().map(|rate| (rate as f64 / 1e6).round())
        };
        assert_eq!(after(100, 10 * MS), None);
        assert_eq!(after(200, 10 * MS), Some(200.0));
        assert_eq!(after(2000, 40 * MS), Some(50.0));
    }
}
