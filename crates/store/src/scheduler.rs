//! The disk's scheduler. Editors go first, and background work is sure of a share.
//!
//! A disk ignores priorities, so the only way to go behind an editor is not to ask. Background
//! requests are small, go one at a time, and wait while any editor's is outstanding. An editor
//! therefore waits for one of them at most. Scrubbing goes behind repair in the same way.

use std::time::Duration;

use parking_lot::{Condvar, MappedMutexGuard, Mutex, MutexGuard};
use protocol::Purpose;
use tokio::time::Instant;

use crate::speed::Speed;

/// The part of the disk's time that repair gets, and so does scrubbing, however much editors want it.
pub const SHARE: f64 = 0.25;

/// Background work that has lately had more than its share waits this long for a pause in the
/// editors' requests. So on a disk that has time to spare, it doesn't break into their bursts.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// What a background request costs the disk, at most. Any longer was spent behind editors.
const MOST_CHARGED: Duration = Duration::from_millis(20);

pub struct Scheduler {
    disk_seeks: bool,
    piece_bytes: usize,
    /// Each is held by the request of its kind whose turn it is.
    repair: Mutex<Account>,
    scrub: Mutex<Account>,
    /// Held by the repair that is reading on through a file.
    run: Mutex<()>,
    /// Held by the background request that is at the disk.
    disk: Mutex<()>,
    state: Mutex<State>,
    quieter: Condvar,
}

struct State {
    editors: usize,
    /// Other writes, if the disk seeks.
    writes: usize,
    /// Those that wait too.
    repairs: usize,
    last_repair: Instant,
    speed: Speed,
}

impl Scheduler {
    pub fn new(disk_seeks: bool) -> Scheduler {
        let state = State {
            editors: 0,
            writes: 0,
            repairs: 0,
            last_repair: Instant::now(),
            speed: Speed::new(),
        };
        Scheduler {
            disk_seeks,
            // About 10 ms of a hard disk, or of the slowest flash.
            piece_bytes: if disk_seeks { 2 << 20 } else { 256 << 10 },
            repair: Mutex::new(Account::new()),
            scrub: Mutex::new(Account::new()),
            run: Mutex::new(()),
            disk: Mutex::new(()),
            state: Mutex::new(state),
            quieter: Condvar::new(),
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
            Purpose::Copy | Purpose::Rebuild => self.for_repair(bytes, io),
            _ => self.in_turn(self.scrub.lock(), true, bytes, io),
        }
    }

    /// A write that is no editor's own, but that one may be waiting behind: a mark, or a step of the
    /// writer. Its sync takes several requests, and each would wait for a background read of its own.
    pub fn write<T>(&self, io: impl FnOnce() -> T) -> T {
        if !self.disk_seeks {
            return io();
        }
        let mut state = self.state.lock();
        state.writes += 1;
        let outcome = MutexGuard::unlocked(&mut state, io);
        state.writes -= 1;
        self.quieter.notify_all();
        outcome
    }

    /// For requests that follow each other on the disk, until it is dropped. If two repairs took turns,
    /// each request would begin with a seek. Editors and short repairs still go in between. Blocks.
    pub fn begin_run(&self, purpose: Purpose) -> Option<MutexGuard<'_, ()>> {
        matches!(purpose, Purpose::Copy | Purpose::Rebuild).then(|| self.run.lock())
    }

    pub fn speed(&self) -> MappedMutexGuard<'_, Speed> {
        MutexGuard::map(self.state.lock(), |state| &mut state.speed)
    }

    fn for_editor<T>(&self, io: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        state.editors += 1;
        state.speed.set_busy(true);
        let outcome = MutexGuard::unlocked(&mut state, io);
        state.editors -= 1;
        if state.editors == 0 {
            state.speed.set_busy(false);
            self.quieter.notify_all();
        }
        outcome
    }

    /// Repair's share is of all the time, whether it was asking or not. A rebuild goes at the pace
    /// of its slowest helper, and leaves the others idle. If each then sat out a burst of its
    /// editors, there would always be one that did.
    fn for_repair<T>(&self, bytes: usize, io: impl FnOnce() -> T) -> T {
        let mut state = self.state.lock();
        let idle = if state.repairs == 0 { state.last_repair.elapsed() } else { Duration::ZERO };
        state.repairs += 1;
        drop(state);

        let mut account = self.repair.lock();
        account.longest_wait = account.longest_wait.saturating_sub(idle);
        let outcome = self.in_turn(account, false, bytes, io);

        let mut state = self.state.lock();
        (state.repairs, state.last_repair) = (state.repairs - 1, Instant::now());
        if state.repairs == 0 {
            self.quieter.notify_all();
        }
        outcome
    }

    fn in_turn<T>(
        &self,
        mut account: MutexGuard<Account>,
        yields_to_repair: bool,
        bytes: usize,
        io: impl FnOnce() -> T,
    ) -> T {
        let (asked, mut met_repair) = (Instant::now(), false);
        let must_wait = |state: &mut State| {
            let behind_repair = yields_to_repair && state.repairs > 0;
            met_repair |= behind_repair;
            state.editors + state.writes > 0 || behind_repair
        };
        self.quieter.wait_while_for(&mut self.state.lock(), must_wait, account.longest_wait);

        let (disk, began) = (self.disk.lock(), Instant::now());
        let outcome = io();
        MutexGuard::unlock_fair(disk);
        account.charge(asked.elapsed(), began.elapsed());
        if 2 * bytes >= self.piece_bytes && !met_repair {
            self.speed().note_read(bytes, asked.elapsed());
        }
        // In the order asked, or a long scan would keep the disk from a short repair.
        MutexGuard::unlock_fair(account);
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
        scheduler.repair.lock().longest_wait = 3_600_000 * MS;
        let (done, order) = mpsc::channel();
        thread::scope(|scope| {
            scheduler.run(Purpose::Upload, 1, || {
                scope.spawn(|| scheduler.run(Purpose::Copy, 1, || done.send("repair")));
                while !scheduler.repair.is_locked() {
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
    fn on_a_hard_disk_repair_waits_for_any_write_and_for_the_end_of_another_s_run() {
        let scheduler = &Scheduler::new(true);
        scheduler.repair.lock().longest_wait = 3_600_000 * MS;
        let (done, order) = mpsc::channel();
        let run = |name| {
            let _run = scheduler.begin_run(Purpose::Copy);
            (0..20).for_each(|_| scheduler.run(Purpose::Copy, 1, || done.send(name).unwrap()));
        };
        thread::scope(|scope| {
            scheduler.write(|| {
                scope.spawn(|| run("first"));
                while !scheduler.repair.is_locked() && order.try_iter().next().is_none() {
                    thread::yield_now();
                }
                scope.spawn(|| run("second"));
                thread::sleep(50 * MS);
                done.send("write").unwrap();
            });
        });
        let expected = [&["write"][..], &["first"; 20], &["second"; 20]].concat();
        assert_eq!(Vec::from_iter(order.try_iter()), expected);
    }

    /// Makes a request for repair while `meanwhile` keeps something else outstanding.
    fn repair_gets_through(scheduler: &Scheduler, meanwhile: impl FnOnce(&dyn Fn())) -> bool {
        let (done, finished) = mpsc::channel();
        let got_through = std::cell::Cell::new(false);
        thread::scope(|scope| {
            meanwhile(&|| {
                let done = done.clone();
                scope.spawn(move || scheduler.run(Purpose::Rebuild, 1, || done.send(())));
                got_through.set(finished.recv_timeout(10_000 * MS).is_ok());
            })
        });
        got_through.get()
    }

    #[test]
    fn repair_that_has_been_idle_does_not_sit_out_the_editors_burst() {
        let scheduler = &Scheduler::new(true);
        scheduler.repair.lock().longest_wait = 20_000 * MS;
        scheduler.state.lock().last_repair -= 20_000 * MS;
        assert!(repair_gets_through(scheduler, |ask| scheduler.run(Purpose::Upload, 1, ask)));
    }

    #[test]
    fn repair_does_not_wait_behind_a_scrub_that_waits_for_editors() {
        let scheduler = &Scheduler::new(true);
        scheduler.repair.lock().longest_wait = Duration::ZERO;
        scheduler.scrub.lock().longest_wait = 3_600_000 * MS;
        thread::scope(|scope| {
            assert!(repair_gets_through(scheduler, |ask| scheduler.run(
                Purpose::Upload,
                1,
                || {
                    scope.spawn(|| scheduler.run(Purpose::Scrub, 1, || ()));
                    while !scheduler.scrub.is_locked() {
                        thread::yield_now();
                    }
                    ask();
                }
            )));
        });
    }
}
