//! Garbage collection: giving back the space of dropped stripes and of released slices.
//!
//! Only the ledger condemns a sliver (rules 2, 4 and 6), and it is deleted only if the ledger still
//! says so after the cluster's delay. That is the time that operators have to notice a ledger that
//! has been rolled back. A node that is low on space skips the delay. But it always waits until the
//! nodes have vouched for a later commit, since a ledger can go back without any sign. A restart
//! begins both waits again, but for the delay of the [oldest slivers](saved).

mod queue;
pub(crate) mod saved;
mod set_aside;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use host::{Inline, sleep_roughly};
use parking_lot::Mutex;
use protocol::{
    Axis, Extent, HighWaterMark, Seal, Slice, Space, StripeSet, to_coordinator::Joined,
};
use store::{Amount, Overhead, Store, Usage, Weights};
use tokio::{
    sync::Notify,
    task::yield_now,
    time::{Instant, sleep},
};

use self::{
    queue::{Queue, Scan, Slivers},
    saved::{Era, SavedBatch},
};
use crate::{
    background::Threads,
    follow::high_water_mark,
    local_state::LocalState,
    serve::{unblock, unblock_brief},
};

const IDLE_PAUSE: Duration = Duration::from_secs(1);

/// The pause after each page of slivers that is removed, so that deleting never starves the disk.
const STEP_PAUSE: Duration = Duration::from_millis(10);

/// Little beside the seconds that the gateways take to hear of a full fleet.
const MEASURE_EVERY: Duration = Duration::from_millis(250);

/// No disk fills this much in a few seconds, so one that has it free is measured less often.
const ROOMY_BYTES: u64 = 16 << 30;

/// The store's overhead takes a question about every file, so that gets one part in this many of the time.
const OVERHEAD_SHARE: u32 = 200;

/// That may ask about so many, however long it takes.
const FILES_A_MINUTE: u32 = 10_000;

/// A scan looks at all that the store holds, so a full disk is scanned only about once a minute.
const STRIPES_SCANNED_A_SECOND: u64 = 10_000_000;

/// Free space below this is of no use: a disk that refuses writes often has a few blocks left.
const UNUSABLE_BYTES: u64 = 256 << 10;

type SealedMark = (HighWaterMark, Option<Seal>);

pub struct GarbageCollector {
    store: Store,
    threads: Arc<Threads>,
    capacity: u64,
    pub file_system: Option<u64>,
    /// What [`Store::removed`] will be, once all that the last scan found condemned has gone.
    condemned_until: Mutex<Option<Amount>>,
    weights: Mutex<Weights>,
    overhead: Mutex<Overhead>,
    /// `None` if the file system doesn't say.
    usage: Mutex<Option<Usage>>,
    measuring: Inline,
    /// See [`crate::unsaved_rows`].
    pub awaits_rows: Notify,
    pub has_rows: Notify,
}

/// A node's capacity is in slivers' bytes, and its file system has to hold the overhead too. So much
/// of that counts as makes it as full as the fuller of the two.
fn counted_overhead(overhead: u64, stored: u64, free: u64, available: u64) -> u64 {
    let taken = u128::from(stored + overhead) * u128::from(free);
    let taken = taken.checked_div(available.into());
    taken.map_or(overhead, |taken| (taken as u64).saturating_sub(stored))
}

/// Keeps the log to a line or two for each scan.
#[derive(Default)]
struct Log {
    released: BTreeSet<Slice>,
    deleted: Deleted,
}

/// Counts of slivers.
#[derive(Default)]
struct Deleted {
    garbage: u64,
    released: u64,
    early: bool,
}

impl GarbageCollector {
    pub fn new(store: Store, threads: Arc<Threads>, capacity: u64) -> GarbageCollector {
        let usage = Mutex::new(store.usage().ok());
        let (condemned_until, weights, overhead) = Default::default();
        let file_system = store.file_system();
        GarbageCollector {
            store,
            threads,
            capacity,
            file_system,
            condemned_until,
            weights,
            overhead,
            usage,
            measuring: Inline::default(),
            awaits_rows: Notify::new(),
            has_rows: Notify::new(),
        }
    }

    /// Never returns.
    pub async fn keep_measuring(&self) {
        let usage = async {
            loop {
                let is_roomy = self.space().is_some_and(|space| space.free > ROOMY_BYTES);
                sleep_roughly(if is_roomy { IDLE_PAUSE } else { MEASURE_EVERY }).await;
                self.measure().await;
            }
        };
        let overhead = async {
            let listing = Inline::default();
            loop {
                let began = Instant::now();
                self.measure_overhead(&listing).await;
                // After years of deletions a disk has so many files that each pass takes seconds.
                let files = self.store.file_count() as u32;
                let longest = 60 * IDLE_PAUSE * (files / FILES_A_MINUTE).max(1);
                sleep_roughly((began.elapsed() * OVERHEAD_SHARE).clamp(IDLE_PAUSE, longest)).await;
            }
        };
        futures::future::join(usage, overhead).await;
    }

    async fn measure(&self) {
        let store = self.store.clone();
        let usage = unblock_brief(&self.measuring, move || store.usage().ok()).await.ok().flatten();
        *self.usage.lock() = usage;
    }

    /// With the usage, which must not be the older of the two.
    async fn measure_overhead(&self, listing: &Inline) {
        let store = self.store.clone();
        let both = unblock_brief(listing, move || (store.overhead(), store.usage().ok())).await;
        if let Ok((Ok(overhead), usage)) = both {
            (*self.usage.lock(), *self.overhead.lock()) = (usage, overhead);
        }
    }

    /// As last measured, since a heartbeat must not wait for the disk.
    pub fn space(&self) -> Option<Space> {
        let (usage, overhead) = ((*self.usage.lock())?, *self.overhead.lock());
        // Each was measured at another time, so the older two are brought up to date with removals.
        let condemned =
            self.condemned_until.lock().unwrap_or_default().saturating_sub(usage.removed);
        let (share, overhead) = (overhead.share(condemned), overhead.at(usage));
        let condemned_share = share.min(overhead) as f64 / overhead.max(1) as f64;

        let unwanted = usage.set_aside + usage.freeing;
        let stored = usage.stored + unwanted;
        let available = usage.available.saturating_sub(UNUSABLE_BYTES);
        let free = available.min(self.capacity.saturating_sub(stored));
        let overhead = counted_overhead(overhead, stored, free, available);
        Some(Space {
            stored: stored + overhead,
            condemned: condemned.bytes.min(usage.stored)
                + unwanted
                + (overhead as f64 * condemned_share) as u64,
            free,
        })
    }

    /// Until its first scan.
    pub fn is_weighing(&self) -> bool {
        self.condemned_until.lock().is_none()
    }

    pub async fn run(&self, state: &Mutex<LocalState>, joined: Joined) {
        let (mut queue, mut scan_due) = (Queue::default(), Instant::now());
        let (mut saved, mut log, mut replaced) = (None, Log::default(), Default::default());
        loop {
            if Instant::now() >= scan_due {
                let stripes = self.scan(state, &mut queue, &mut saved, &mut log).await;
                self.free_replaced(state, joined, &mut replaced).await;
                scan_due =
                    Instant::now() + IDLE_PAUSE * (1 + stripes / STRIPES_SCANNED_A_SECOND) as u32;
            }
            let Some((slivers, seen)) = self.next_step(state, joined, &mut queue, &mut log.deleted)
            else {
                tokio::select! {
                    () = sleep_roughly(IDLE_PAUSE) => {}
                    () = self.has_rows.notified() => continue,
                }
                if scan_due < Instant::now() + IDLE_PAUSE / 2 {
                    scan_due = Instant::now();
                }
                continue;
            };
            let outcome = self.remove(slivers, seen).await;
            state.lock().end_dropping();
            // Only for as long as space is low may the delay be skipped.
            self.measure().await;
            if let Err(error) = &outcome {
                tracing::warn!("can't remove garbage: {error}");
                log.deleted = Deleted::default();
            }
            sleep(if outcome.is_ok() { STEP_PAUSE } else { IDLE_PAUSE }).await;
        }
    }

    /// Brings the queue up to date with the current view. Returns how many stripes it looked at.
    async fn scan(
        &self,
        state: &Mutex<LocalState>,
        queue: &mut Queue,
        saved: &mut Option<SavedBatch>,
        log: &mut Log,
    ) -> u64 {
        let mut stripes = 0;
        let (mut condemned, mut released) = (Slivers::new(), BTreeSet::new());
        for slice in self.store.slices() {
            let Some((held, numbers)) = self.scan_slice(state, slice).await else { return stripes };
            stripes += held;
            released.extend(state.lock().releases(slice).then_some(slice));
            if !numbers.is_empty() {
                condemned.insert(slice, numbers);
            }
        }
        self.weigh(condemned.clone()).await;

        let (scan, era) = {
            let state = state.lock();
            let LocalState { commit_number: view, vouched, delete_after: delay, .. } = *state;
            let era = Era { rebuilt: state.rebuilt, epoch: state.assignments.epoch };
            (Scan { ended: Instant::now(), view, vouched, delay }, era)
        };
        log.scanned(released, scan.delay);
        let asked = Some(state.lock()).filter(|it| it.may_delete()).and_then(|it| it.asked);
        if saved.is_none() && asked.is_some() {
            let (batch, resumed) = SavedBatch::resume(self.store.clone(), scan, era).await;
            (*saved, *queue) = (Some(batch), resumed);
        }
        let mut updated = std::mem::take(queue);
        if !condemned.is_empty() {
            let update = move || {
                updated.update(condemned, scan);
                updated
            };
            *queue = self.threads.clone().run(update).await;
        }
        state.lock().condemned_by = queue.newest_view();
        if let (Some(saved), Some(asked)) = (saved, asked) {
            saved.update(queue, scan, era, asked, self.space().is_some_and(Space::is_low)).await;
        }
        stripes
    }

    async fn weigh(&self, condemned: Slivers) {
        let (store, mut weights) = (self.store.clone(), std::mem::take(&mut *self.weights.lock()));
        if condemned.is_empty() {
            *self.condemned_until.lock() = Some(Amount::default());
            return;
        }
        let (removed, stripes) = (store.removed(), condemned.values().map(StripeSet::len).sum());
        let weigh = move || (store.weigh(&condemned, &mut weights), weights);
        if let Ok((bytes, weights)) = unblock(weigh).await {
            *self.condemned_until.lock() = Some(removed + Amount { bytes, stripes });
            *self.weights.lock() = weights;
        }
    }

    /// How many stripes a slice has, and those that are condemned. `None` if nothing may be deleted.
    async fn scan_slice(
        &self,
        state: &Mutex<LocalState>,
        slice: Slice,
    ) -> Option<(u64, StripeSet)> {
        let axes = Axis::BOTH.map(|axis| self.store.stored(slice, axis));
        let first_from =
            |from| axes.iter().filter_map(|it| Some(it.extents_from(from).next()?.0)).min();
        let (mut stripes, mut condemned) = (0, StripeSet::new());
        let mut next = first_from(Extent(0));
        while let Some(first) = next {
            let step = state.lock().page_size.step_from(first);
            let held = axes.iter().fold(StripeSet::new(), |all, it| all | it.within(step.clone()));
            stripes += held.len();
            if let Some(volume) = state.lock().volumes.get_mut(&slice.volume) {
                volume.share(&held);
            }
            condemned |= Some(state.lock()).filter(|it| it.may_delete())?.condemned(slice, &held);
            next = first_from(step.end);
            if next.is_some() {
                yield_now().await;
            }
        }
        Some((stripes, condemned))
    }

    /// Chooses the next slivers to go, and marks the released slices among them as dropping. Also
    /// gives the ledger's position as of the view that condemns them.
    fn next_step(
        &self,
        state: &Mutex<LocalState>,
        joined: Joined,
        queue: &mut Queue,
        deleted: &mut Deleted,
    ) -> Option<(Slivers, SealedMark)> {
        let (since, view) = queue.oldest()?;
        let is_low = self.space().is_some_and(Space::is_low);
        let mut state = state.lock();
        let is_due = queue::is_due(since, state.asked?, state.delete_after);
        if !state.may_delete() || view >= state.vouched || !(is_due || is_low) {
            return None;
        }
        // With no volume it only drops what it has handed over, and may have retired.
        if !state.volumes.is_empty() && state.unsaved_rows.holds_up(since, view) {
            self.awaits_rows.notify_one();
            return None;
        }
        deleted.early |= !is_due;
        let mut slivers = queue.take(state.page_size.extents());
        for (&slice, numbers) in &mut slivers {
            // The view may have changed since the scan.
            *numbers = state.condemned(slice, numbers);
            if state.releases(slice) {
                state.dropping.insert(slice);
                deleted.released += numbers.len();
            } else {
                deleted.garbage += numbers.len();
            }
        }
        let mark = high_water_mark(joined, state.assignments.epoch, state.commit_number);
        Some((slivers, (mark, state.seal)))
    }

    async fn remove(&self, slivers: Slivers, (seen, seal): SealedMark) -> Result<(), store::Error> {
        // So that no older ledger can later be believed about what is gone. A disk too full for
        // that is one that needs the space.
        let store = self.store.clone();
        unblock(move || store.record_sealed_mark(seen, seal)).await.ok();
        let removals =
            slivers.into_iter().map(|(slice, numbers)| self.store.remove(slice, numbers));
        join_all(removals).await.into_iter().collect()
    }
}

impl Log {
    fn scanned(&mut self, released: BTreeSet<Slice>, delay: Duration) {
        let slices = released.difference(&self.released).count();
        if slices > 0 {
            tracing::info!(slices, ?delay, "slices are released, and go after the delay");
        }
        self.released = released;
        match std::mem::take(&mut self.deleted) {
            Deleted { garbage: 0, released: 0, .. } => {}
            Deleted { garbage, released, early: false } => {
                tracing::info!(garbage, released, "deleted slivers");
            }
            Deleted { garbage, released, early: true } => {
                tracing::warn!(garbage, released, "deleted slivers early, since space is low");
            }
        }
    }
}
