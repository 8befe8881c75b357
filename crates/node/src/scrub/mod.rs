//! Reading what is stored, to find rot before an editor or a rebuild does. A sliver that fails the
//! store's checksum is doubted, and one that fails its gateway's is forgotten. Either is healed.
//!
//! One loop goes through the slices, slowly by default, and at full speed while an `fsck` asks for
//! that. It keeps its place in the ledger, where each slice's record also dates the blobs' fixity.
//! [Another](read_back) reads every slice once after each switch, for the change to finish on. If
//! that goes in turns, it takes the place of the slow one.

mod damage;
mod read_back;
mod restartable;
mod runner;
mod schedule;
mod stretches;
mod summaries;
mod unread;

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    Axis, CommitNumber, Purpose, RpcError, Slice, StripeSet,
    fixity::Directory,
    to_node::{Check, Scrub, ScrubProgress, SliceCheck},
};
use store::{Sliver, Store, Verified};
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};

#[cfg(test)]
pub(crate) use self::read_back::tests::on_a_hard_disk;
pub use self::{
    damage::UnreportedDamage,
    runner::run,
    unread::{TIME_TO_REPORT, Unread},
};
use crate::{
    Node,
    background::Threads,
    serve::verified,
    watchdog::{Watchdog, hung},
};

/// Long enough that a disk spends more of its time reading than seeking.
const LONGEST_READ: usize = 2 << 20;

/// More than such a read usually covers.
const STRIPES_A_READ: usize = 1024;

/// How long a call waits for the scrub to finish, before it says how far it is.
const PROGRESS_EVERY: Duration = Duration::from_secs(5);

/// The scrub hurries for this long after each call. So a cancelled `fsck` needs no message.
const HURRY_FOR: Duration = Duration::from_secs(15);

/// What the scrub's loop shares with the RPCs that ask about it.
pub struct Scrubber {
    /// The latest commit number since which an `fsck` wants everything read, and until when.
    wanted: Mutex<Option<(CommitNumber, Instant)>>,
    hurried: Notify,
    /// There are slices to read back.
    listed: Notify,
    to_verify: Notify,
    /// Held while the log is verified. On a hard disk that reads back the slivers in it.
    log_first: tokio::sync::Mutex<()>,
    /// The steps of that which wait for the disk.
    reading_back: AtomicUsize,
    /// Every slice has had a pass that began at or after this commit number, and the ledger knows.
    scrubbed: watch::Sender<CommitNumber>,
    schedule: Mutex<schedule::Schedule>,
    /// When the last pass began in which the disk refused a read.
    refused: Mutex<CommitNumber>,
    reads: Watchdog,
    /// Not repair's, of which reading back would hold one for days on end.
    threads: Arc<Threads>,
    /// As it was at the start.
    opened: Directory,
}

impl Scrubber {
    pub fn is_reading_back(&self) -> bool {
        self.reading_back.load(Relaxed) > 0
    }

    /// Until what this returns is dropped.
    fn note_reading_back(&self) -> impl Drop {
        self.reading_back.fetch_add(1, Relaxed);
        scopeguard::guard(&self.reading_back, |steps| _ = steps.fetch_sub(1, Relaxed))
    }

    pub fn new(store: &Store) -> Scrubber {
        Scrubber {
            opened: Directory { fingerprint: store.fingerprint(), high_water: high_water(store) },
            wanted: Mutex::default(),
            hurried: Notify::new(),
            listed: Notify::new(),
            to_verify: Notify::new(),
            log_first: tokio::sync::Mutex::default(),
            reading_back: AtomicUsize::new(0),
            scrubbed: watch::Sender::default(),
            schedule: Mutex::default(),
            refused: Mutex::default(),
            reads: Watchdog::for_scrubs(store),
            threads: Threads::new(),
        }
    }

    fn wanted(&self) -> Option<CommitNumber> {
        self.wanted.lock().filter(|(_, until)| Instant::now() < *until).map(|(since, _)| since)
    }

    fn hurry(&self, since: CommitNumber) {
        let since = self.wanted().map_or(since, |other| other.max(since));
        *self.wanted.lock() = Some((since, Instant::now() + HURRY_FOR));
        self.hurried.notify_one();
    }
}

fn high_water(store: &Store) -> CommitNumber {
    store.high_water_mark().map_or(CommitNumber(0), |it| it.commit_number)
}

/// What one read has found.
struct Step {
    bytes: usize,
    /// The stripes of which a sliver was missing or unsound.
    flawed: StripeSet,
    /// Some of those are still held: the disk gave an error that is no sign of rot.
    refused: bool,
    sound: Vec<Sliver>,
}

impl Node {
    pub(crate) async fn scrub(
        self: Arc<Self>,
        Scrub { node, since }: Scrub,
    ) -> Result<ScrubProgress, RpcError> {
        self.joined_as(node)?;
        self.scrubber.reads.check()?;
        self.scrubber.hurry(since);
        let mut scrubbed = self.scrubber.scrubbed.subscribe();
        let is_done = timeout(PROGRESS_EVERY, scrubbed.wait_for(|&it| it >= since)).await.is_ok();
        if is_done && *self.scrubber.refused.lock() >= since {
            return Err(RpcError::unavailable("the node's disk fails reads"));
        }
        let left = self.scrubber.schedule.lock().bytes_left(since, |it| self.store.slice_bytes(it));
        let bytes = self.store.stats().stored_bytes;
        Ok(ScrubProgress { bytes, left_bytes: (!is_done).then_some(left) })
    }

    pub(crate) async fn check(self: Arc<Self>, call: Check) -> Result<Vec<SliceCheck>, RpcError> {
        self.joined_as(call.node)?;
        if self.disk.reads_hang() {
            return Err(hung());
        }
        let mut checks = vec![];
        for (volume, stripes) in &call.stripes {
            for slice in self.slices_of(*volume) {
                checks.push(self.check_slice(slice, stripes, &call).await?);
            }
        }
        Ok(checks)
    }

    /// It is here alone that a sliver passes an `fsck`. Whatever the job believes of the scrub, and
    /// whatever has restarted or moved, one that no pass has verified is read now.
    async fn check_slice(
        &self,
        slice: Slice,
        stripes: &StripeSet,
        call: &Check,
    ) -> Result<SliceCheck, RpcError> {
        self.await_roots(slice).await?;
        // The index is in memory, and outlives the disk.
        let must_read = call.read || self.disk.condition().reads_fail;
        let still_unread = |of: &StripeSet| match call.since {
            _ if must_read => of.clone(),
            Some(since) => self.scrubber.schedule.lock().unverified(slice, since, of),
            None => StripeSet::new(),
        };
        let mut check = SliceCheck {
            slice,
            incomplete: incomplete(&self.store, self.axes(), &[slice], stripes),
            no_primary: StripeSet::new(),
            is_refused: false,
            is_unrecorded: false,
        };
        let mut unread = still_unread(stripes);
        while !unread.is_empty() {
            // A pass takes fewer seeks, so the later pages may as well have one.
            call.since.into_iter().for_each(|since| self.scrubber.hurry(since));
            let step = self.read_quickly(&[slice], &mut unread).await?;
            check.incomplete |= &step.flawed;
            if step.refused {
                check.no_primary |= &step.flawed;
                check.is_refused = true;
            }
            unread = still_unread(&unread);
        }
        check.no_primary |= &self.store.lacking(slice, Axis::Primary, stripes);
        check.incomplete |= &check.no_primary;
        check.is_unrecorded = !check.incomplete.is_empty() && self.store.has_unrecorded_damage();
        Ok(check)
    }

    /// Another upload's sliver passes its own checksums. A restart leaves that open for a moment.
    async fn await_roots(&self, slice: Slice) -> Result<(), RpcError> {
        let trusted = async {
            while !self.state.lock().trusts_roots(slice) {
                sleep(runner::ASK_EVERY).await;
            }
        };
        let unchecked = |_| RpcError::unavailable("the node has yet to check its roots");
        timeout(PROGRESS_EVERY, trusted).await.map_err(unchecked)
    }

    /// Reads as fast as the disk goes, but leaves it to editors half the time while they use it.
    async fn read_quickly(
        &self,
        slices: &[Slice],
        unread: &mut StripeSet,
    ) -> Result<Step, RpcError> {
        let for_editors = || {
            let stats = self.store.stats();
            stats.read_bytes(Purpose::Download) + stats.written_bytes(Purpose::Upload)
        };
        let (began, before) = (Instant::now(), for_editors());
        let step = self.read_next(slices, unread, LONGEST_READ * slices.len().min(8)).await?;
        if for_editors() != before {
            sleep(began.elapsed()).await;
        }
        Ok(step)
    }

    /// Reads about this many bytes of the first stripes of a set, in some slices of one volume, and
    /// takes those stripes out of the set.
    async fn read_next(
        &self,
        slices: &[Slice],
        unread: &mut StripeSet,
        bytes: usize,
    ) -> Result<Step, RpcError> {
        let verify = move |store: &Store, slices: &[Slice], stripes: &_| match *slices {
            [slice] => store.verify(slice, stripes, bytes),
            _ => store.verify_across(slices, stripes, bytes),
        };
        let read = self.threads.clone().run(self.next_read(slices, unread, verify)?);
        let (step, read) = self.scrubber.reads.watch(read).await?;
        *unread -= &read;
        Ok(step)
    }

    /// That read, which blocks. It also gives the stripes that it has covered.
    fn next_read<V: FnOnce(&Store, &[Slice], &StripeSet) -> Verified>(
        &self,
        slices: &[Slice],
        unread: &StripeSet,
        verify: V,
    ) -> Result<impl FnOnce() -> (Step, StripeSet) + use<V>, RpcError> {
        let (store, code, slices) = (self.store.clone(), self.joined()?.code, slices.to_vec());
        let axes = code.axes();
        let page = StripeSet::from_iter(unread.iter().take(STRIPES_A_READ));
        Ok(move || {
            // Before and after, since one that is healed or doubted during the read may not have
            // been read.
            let mut missing = incomplete(&store, axes, &slices, &page);
            let Verified { bytes, mut sound, mut failed, mut refused, rest } =
                verify(&store, &slices, &page);
            missing |= &incomplete(&store, axes, &slices, &page);
            sound.retain(|&Sliver { stripe, shard, axis, ref bytes }| {
                let is_right =
                    verified(&store, code, &stripe, axis, shard, bytes.clone()).is_some();
                if !is_right {
                    failed.insert(stripe.id.number);
                    refused |= store.holds(stripe.id.slice(shard), axis, stripe.id.number);
                }
                is_right
            });
            let read = page.iter().take_while(|&number| rest.is_none_or(|rest| number < rest));
            let read = StripeSet::from_iter(read);
            sound.retain(|it| read.contains(it.stripe.id.number));
            (Step { bytes, flawed: &(&missing | &failed) & &read, refused, sound }, read)
        })
    }
}

/// Those of these stripes of which any of these slices lacks a sliver.
fn incomplete(store: &Store, axes: &[Axis], slices: &[Slice], stripes: &StripeSet) -> StripeSet {
    let lacking = slices
        .iter()
        .flat_map(|&it| axes.iter().map(move |&axis| store.lacking(it, axis, stripes)));
    lacking.fold(StripeSet::new(), |all, lacking| &all | &lacking)
}
