//! Slivers that have failed a check. No probe can tell rot from a disk whose reads lie for a while,
//! and a wrong guess on every node would lose the stripe. So such a sliver is only *doubted*.
//!
//! It counts as lacking, and is neither served nor acknowledged. But its entry and its bytes stay
//! until a put replaces it or it is removed, and it is read again, less and less often.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use protocol::{CommitNumber, Purpose, Slice, StripeSet};
use tokio::time::Instant;

use crate::{
    Shared, Store, compact,
    key::Partition,
    read::{Reader, Suspect},
    reclaim,
    record::{Change, Doubts},
    removal::Unwanted,
    search,
    writer::Writer,
};

const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A real bad sector takes seconds to fail. So the pause is also this many times what the reading
/// took, but no longer than the next, or than the fault may have lasted.
const LEAST_REST: u32 = 20;
const LONGEST_REST: Duration = Duration::from_secs(3600);

/// When something is to be read again.
#[derive(Clone, Copy)]
pub struct Backoff {
    pub since: Instant,
    /// `None` until the first time.
    next: Option<Instant>,
    /// The last search got only zeros, errors or a file of nonsense, which a torn write hardly ever leaves.
    pub is_blank: bool,
    /// It has been searched once more in order to be freed.
    pub had_last_chance: bool,
}

impl Backoff {
    pub fn new() -> Backoff {
        Backoff { since: Instant::now(), next: None, is_blank: false, had_last_chance: false }
    }

    pub fn is_new(&self) -> bool {
        self.next.is_none()
    }

    pub fn is_due(&self) -> bool {
        self.next <= Some(Instant::now())
    }

    /// What is blank keeps its node from counting in a rebuild of the ledger, and can't be freed once
    /// the ledger is lost. So its last chance waits for no pause.
    pub fn is_search_due(&self, free_after: Option<Duration>) -> bool {
        let has_expired = free_after.is_some_and(|wait| self.since.elapsed() >= wait);
        self.is_due() || self.is_blank && has_expired && !self.had_last_chance
    }

    /// After a round that `began` then.
    pub fn put_off(&mut self, began: Instant) {
        if self.since > began || self.next > Some(began) {
            return; // It has been made due meanwhile.
        }
        let pause = (self.since.elapsed() / 4).clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        let rest = (began.elapsed() * LEAST_REST).min(self.since.elapsed()).min(LONGEST_REST);
        self.next = Some(Instant::now() + pause.max(rest));
    }

    fn hurry(&mut self) {
        self.next = self.next.map(|_| Instant::now());
    }
}

pub fn due<K: Copy>(backoffs: &BTreeMap<K, Backoff>) -> Vec<K> {
    backoffs.iter().filter(|(_, it)| it.is_due()).map(|(&key, _)| key).collect()
}

impl Store {
    /// Whether a restart may forget damage that this run has found. It is so before that shows as lacking.
    pub fn has_unrecorded_damage(&self) -> bool {
        self.0.shared.has_unrecorded_damage.load(SeqCst)
    }

    /// Whether [`Store::look_again`] has anything to do.
    pub fn should_look_again(&self, free_after: Option<Duration>) -> bool {
        let Shared { doubted, aside, unparsed, unpunched, identity, .. } = &*self.0.shared;
        !due(&doubted.lock()).is_empty()
            || !due(&identity.aside.lock()).is_empty()
            || self.with_unread_marks(|it| it.is_due()) == Some(true)
            || !due(&unpunched.lock()).is_empty()
            || aside.lock().backoffs().values().any(|it| it.is_search_due(free_after))
            || !due(&unparsed.lock()).is_empty()
    }

    /// Reads again, from the disk itself, what is doubted or set aside and is due for that. What
    /// proves sound is held from then on, and the answer says whether there was any. Blocks, until
    /// it is done or `must_stop`.
    ///
    /// What has been set aside for longer than `free_after`, and still makes no sense, is freed.
    pub fn look_again(&self, free_after: Option<Duration>, must_stop: &dyn Fn() -> bool) -> bool {
        let shared = &self.0.shared;
        let before = shared.counters.recovered.get();
        shared.identity.look_again(&shared.data_dir, free_after);
        self.look_again_at_marks(free_after);
        *shared.owner.lock() = shared.identity.owner();
        // Also between the steps of a search, which can be long.
        let goes_on = || {
            read_doubted(shared, must_stop);
            !must_stop()
        };
        if goes_on() {
            search::run(shared, free_after, &goes_on);
            reclaim::look_again(shared, free_after, must_stop);
            compact::look_again(shared, must_stop);
        }
        let has_found_any = shared.counters.recovered.get() > before;
        // The fault may have ended in the middle of this round.
        if has_found_any {
            shared.data_dir.forget_zeros();
            self.look_again_soon();
        }
        has_found_any
    }

    /// Removes the slivers of these stripes that have been doubted for `wait`. The caller must know
    /// that the stripes are safe without them. Blocks.
    pub fn remove_doubted(&self, slice: Slice, stripes: &StripeSet, wait: Duration) {
        let shared = &self.0.shared;
        let partitions = Vec::from_iter(shared.doubted.lock().keys().copied());
        for partition in partitions.into_iter().filter(|it| it.slice == slice) {
            let mut left = &shared.index.read().doubted(partition) & stripes;
            while !left.is_empty() {
                let step = StripeSet::from_iter(left.iter().take(shared.limits.step_stripes));
                left -= &step;
                shared.queue.ask(move |writer| writer.forget_doubted(partition, step, wait));
            }
        }
    }

    /// Makes all of it due, since the disk has begun to work again.
    pub fn look_again_soon(&self) {
        self.0.shared.doubted.lock().values_mut().for_each(Backoff::hurry);
        self.0.shared.aside.lock().backoffs().values_mut().for_each(Backoff::hurry);
        self.0.shared.unparsed.lock().values_mut().for_each(Backoff::hurry);
        self.0.shared.unpunched.lock().values_mut().for_each(Backoff::hurry);
        self.0.shared.identity.aside.lock().values_mut().for_each(Backoff::hurry);
        self.with_unread_marks(Backoff::hurry);
    }

    /// It doesn't wait for the lock, whose holder may be waiting for the disk.
    fn with_unread_marks<T>(&self, act: impl FnOnce(&mut Backoff) -> T) -> Option<T> {
        self.0.recent_marks.try_lock()?.backoff().map(act)
    }
}

fn read_doubted(shared: &Arc<Shared>, must_stop: &dyn Fn() -> bool) {
    let (partitions, began) = (due(&shared.doubted.lock()), Instant::now());
    for &partition in &partitions {
        let mut left = shared.index.read().doubted(partition);
        while !left.is_empty() && !must_stop() {
            read_some(shared, partition, &mut left);
        }
    }
    let mut backoffs = shared.doubted.lock();
    for partition in partitions {
        if shared.index.read().doubted(partition).is_empty() {
            backoffs.remove(&partition);
        }
        backoffs.entry(partition).and_modify(|it| it.put_off(began));
    }
}

/// Takes those that it has read out of `left`.
fn read_some(shared: &Arc<Shared>, partition: Partition, left: &mut StripeSet) {
    let Shared { index, limits, .. } = &**shared;
    let version = |number| Some((number, index.read().source(partition.key(number))?.version()));
    let versions = BTreeMap::from_iter(left.iter().take(limits.step_stripes).filter_map(version));
    let mut reader = Reader::new(shared, Purpose::Scrub).looking_again();
    let (items, rest) = reader.read_in_order(
        (partition.slice, partition.axis),
        versions.keys().copied(),
        limits.step_bytes,
    );
    let is_done = |number: &_| rest.is_none_or(|rest| *number < rest);
    *left -= &left.iter().take(limits.step_stripes).take_while(is_done).collect();
    let sound = Vec::from_iter(items.iter().map(|it| (it.number(), versions[&it.number()])));
    if !sound.is_empty() {
        shared.queue.ask(move |writer| {
            let version =
                |it| Some(writer.shared.index.read().source(partition.key(it))?.version());
            let unmoved = sound.into_iter().filter(|&(it, read)| version(it) == Some(read));
            writer.clear(partition, unmoved.map(|it| it.0).collect());
        });
    }
}

impl Writer {
    /// Doubts the suspects that haven't moved. The others were not rotten: the reader raced us.
    pub fn settle(&mut self, mut suspects: Vec<Suspect>) {
        suspects.retain(|it| {
            let index = self.shared.index.read();
            index.holds(it.key)
                && index.source(it.key).is_some_and(|now| now.version() == it.version)
        });
        if let Some(first) = suspects.first() {
            tracing::warn!(count = suspects.len(), first = ?first.key, "doubting rotten slivers");
        }
        let rotten = suspects.iter().filter(|it| !it.is_cut_off);
        self.shared.damaged.lock().note_rot(rotten.map(|it| it.key.partition()));
        for is_entry_lost in [true, false] {
            let mut rotten = Unwanted::new();
            for Suspect { key, .. } in
                suspects.iter().filter(|it| it.is_entry_lost == is_entry_lost)
            {
                let is_new = rotten.entry(key.partition()).or_default().insert(key.number);
                self.shared.counters.rotten.add(is_new.into());
            }
            if !rotten.is_empty() {
                self.doubt(rotten, is_entry_lost);
            }
        }
    }

    pub fn doubt(&mut self, raised: Unwanted, is_entry_lost: bool) {
        self.record_doubts(Doubts { raised, cleared: Unwanted::new() }, is_entry_lost);
    }

    fn clear(&mut self, partition: Partition, mut sound: StripeSet) {
        sound &= &self.shared.index.read().doubted(partition);
        if !sound.is_empty() {
            let count = sound.len();
            self.shared.warn(format_args!("{count} doubted slivers of {partition:?} are sound"));
            self.shared.counters.recovered.add(count);
            // Also during a check, which has yet to be recorded.
            let Shared { identity, has_unchecked_doubts, .. } = &*self.shared;
            if has_unchecked_doubts.load(SeqCst) || identity.roots_checked() == CommitNumber(0) {
                identity.doubt_roots();
            }
            let cleared = [(partition, sound)].into();
            self.record_doubts(Doubts { raised: Unwanted::new(), cleared }, false);
        }
    }

    fn forget_doubted(&mut self, partition: Partition, mut numbers: StripeSet, wait: Duration) {
        numbers &= &self.shared.index.read().doubted(partition);
        let age = self.shared.doubted.lock().get(&partition).map(|it| it.since.elapsed());
        if age < Some(wait) || !self.salvage.is_done() {
            return;
        }
        let count = numbers.len();
        match self.forget(&[(partition, numbers)].into(), true) {
            Ok(()) => self.shared.warn(format_args!(
                "gave up {count} doubted slivers of {partition:?}, since the disk is full"
            )),
            Err(error) => self.shared.warn(format_args!("can't remove doubted slivers: {error}")),
        }
    }

    /// They take effect even if the log can't say so.
    fn record_doubts(&mut self, doubts: Doubts, is_entry_lost: bool) {
        let (removals, records) = Default::default();
        let change = Change::Forget {
            removals,
            records,
            is_entry_lost,
            is_damage: true,
            doubts: doubts.clone(),
        };
        if self.commit_from_reserve(Some(change)).is_err() {
            self.shared.has_unrecorded_damage.fetch_or(!doubts.raised.is_empty(), SeqCst);
            self.apply_doubts(&doubts, is_entry_lost);
        }
    }
}
