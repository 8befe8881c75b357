//! The state of one attempt to repair all that a volume is missing, which every method of repair
//! shares. The [driver](super::driver) chooses among those.

use std::{
    collections::BTreeSet,
    sync::{
        OnceLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, NodeId, Purpose, RpcError, Shard, ShardSet, StripeNumber, Volume,
    to_coordinator::Joined, to_node::ScanPoint,
};
use store::Sliver;
use tokio::time::{Instant, timeout_at};

use super::{
    availability::AvailabilityMap,
    contact::Describer,
    log::Repair,
    missing::MissingSet,
    scheduler::Reservation,
    strategy::{self, Actions, COPY_TIMEOUT, State},
    timetable::Timetable,
};
use crate::{Node, helper_schedule::HelperSchedule, line::Turn};

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
pub const PASS_FOR: Duration = Duration::from_secs(30);

/// Calls that take no longer than this leave none of the repair rate unused.
const PATIENCE_WHEN_BEHIND: Duration = Duration::from_millis(250);

/// Outside a change no bound is at risk, but a node that lacks slivers counts against f.
const PATIENCE_OUTSIDE_A_CHANGE: Duration = Duration::from_secs(5);

pub struct Pass<'a> {
    pub node: &'a Node,
    pub me: NodeId,
    pub code: Code,
    pub(super) repair: &'a Repair,
    pub volume: Volume,
    /// How long earlier passes have made no progress on this volume, beyond what congestion
    /// explains.
    pub(super) stalled: Duration,
    /// What that was when the previous pass began.
    pub(super) stalled_before: Duration,
    pub(super) is_for_missed: bool,
    /// It is part of a change's [scan](crate::line).
    pub(super) is_in_scan: AtomicBool,
    /// This node has failed during the change.
    pub(super) is_troubled: AtomicBool,
    pub(super) ends: Mutex<Instant>,
    /// Something has failed, so the plan may be wrong.
    pub(super) upset: AtomicBool,
    /// A rebuild has failed, or has found too few slivers.
    pub(super) misled: AtomicBool,
    /// Survivors that have failed to give a sum.
    shunned: Mutex<BTreeSet<NodeId>>,
    /// The shards of those sums' terms.
    pub(super) suspects: Mutex<ShardSet>,
    pub(super) progressed: AtomicBool,
    pub(super) describers: Mutex<Vec<Describer>>,
    /// It has left stripes until the leavers' successors have copied them.
    pub(super) awaits_copies: AtomicBool,
    /// When slow sources have had their time: see [`Detour`](super::detour::Detour).
    copy_until: Option<Instant>,
    /// It has found something to copy from them, and will end at that time.
    pub(super) yields: AtomicBool,
    /// That time is past, so it rebuilds what they offer.
    pub(super) goes_round: AtomicBool,
    /// They only trickle, so it does that however many shards are moving.
    pub(super) source_trickles: bool,
    /// Without one it has tried nothing, and so says nothing of its peers.
    pub(super) has_had_roster: AtomicBool,
    /// The nodes that have left a call for symbols or sums unanswered.
    unanswering: Mutex<BTreeSet<NodeId>>,
    /// There is one while a change runs.
    timetable: Option<Timetable>,
    /// All that the pass is for.
    pub(super) missing: OnceLock<MissingSet>,
    /// It has left work to the next pass, which will go round a slow peer.
    put_off: AtomicBool,
}

impl<'a> Pass<'a> {
    pub fn new(
        node: &'a Node,
        joined: Joined,
        repair: &'a Repair,
        stalled: Duration,
        is_for_missed: bool,
    ) -> Self {
        let (me, code, ends) = (joined.node, joined.code, Mutex::new(Instant::now() + PASS_FOR));
        let (is_in_scan, upset, misled, shunned, progressed, awaits_copies) = Default::default();
        Pass {
            node,
            me,
            code,
            repair,
            volume: repair.volume,
            stalled,
            stalled_before: stalled,
            is_for_missed,
            is_in_scan,
            is_troubled: AtomicBool::new(false),
            ends,
            upset,
            misled,
            shunned,
            suspects: Mutex::default(),
            progressed,
            describers: Mutex::default(),
            awaits_copies,
            copy_until: None,
            yields: AtomicBool::new(false),
            goes_round: AtomicBool::new(false),
            has_had_roster: AtomicBool::new(false),
            unanswering: Mutex::default(),
            source_trickles: false,
            timetable: None,
            missing: OnceLock::new(),
            put_off: AtomicBool::new(false),
        }
    }

    pub fn following(self, stalled_before: Duration) -> Self {
        Pass { stalled_before, ..self }
    }

    pub fn copying_until(self, copy_until: Option<Instant>) -> Self {
        Pass { copy_until, ..self }
    }

    pub fn after_a_trickle(self, source_trickles: bool) -> Self {
        Pass { source_trickles, ..self }
    }

    pub fn has_copied(&self) -> bool {
        self.yields.load(Relaxed)
    }

    pub fn keeping_to(self, timetable: Option<Timetable>) -> Self {
        Pass { timetable, ..self }
    }

    /// How long a call may take before it is worth looking for a slow peer, if that is under `waited`.
    /// Going round one reads several times as much, so a change that is on time waits for it.
    pub fn patience_under(&self, waited: Duration) -> Option<Duration> {
        let patience = self.timetable.map_or(PATIENCE_OUTSIDE_A_CHANGE, |_| PATIENCE_WHEN_BEHIND)
            + self.node.network.timeout_allowance();
        let arrived =
            |all: &MissingSet| all.slivers() - self.node.review(self.volume, all).left.slivers();
        let is_behind =
            |it: Timetable| it.is_behind(self.missing.get().map_or(0, arrived), Instant::now());
        (patience <= waited && self.timetable.is_none_or(is_behind)).then_some(patience)
    }

    pub fn note_put_off(&self) {
        self.put_off.store(true, Relaxed);
    }

    pub fn has_put_off(&self) -> bool {
        self.put_off.load(Relaxed)
    }

    pub fn has_had_roster(&self) -> bool {
        self.has_had_roster.load(Relaxed)
    }

    pub fn goes_round(&self) -> bool {
        self.goes_round.load(Relaxed)
    }

    /// Half of the change's time is up, so it waits for no slow source that it can do without.
    pub fn is_overdue(&self) -> bool {
        self.copy_until.is_some_and(|until| Instant::now() >= until)
    }

    pub fn note_awaits_copies(&self) {
        self.awaits_copies.store(true, Relaxed);
    }

    /// A link that drops large packets passes inventory queries, and brings no sliver.
    pub fn note_unanswered(&self, availability: &AvailabilityMap, node: NodeId) {
        let mut unanswering = self.unanswering.lock();
        if unanswering.insert(node)
            && !self.progressed.load(Relaxed)
            && availability.shards_of_the_well(&unanswering) > self.code.tolerance()
        {
            self.note_cut_off();
        }
    }

    /// The grid asks few nodes at a time, so it would wait for each silence in turn before it had
    /// asked everyone. Those that it has met may be too many already, whatever the rest have given.
    pub fn note_unanswered_sum(&self, availability: &AvailabilityMap, survivor: NodeId) {
        self.note_unanswered(availability, survivor);
        let out_of_reach = availability.shards_out_of_reach_without(&self.unanswering.lock());
        if out_of_reach > self.code.tolerance() {
            self.note_cut_off();
        }
    }

    pub fn note_cut_off(&self) {
        self.node.note_cut_off(self.repair.epoch);
    }

    pub fn actions(&self, availability: &AvailabilityMap) -> Actions {
        strategy::next(self.state(availability))
    }

    pub fn state(&self, availability: &AvailabilityMap) -> State {
        State {
            copy_step: Duration::ZERO,
            scheme: self.code.scheme(),
            stalled: self.stalled,
            misled: self.misled.load(Relaxed),
            disk_is_full: self.node.disk.condition().full,
            queried_in: availability.queried_in(),
            beyond_f: availability.healable_shards() < self.code.quorum().to_write(),
        }
    }

    pub fn schedule(&self, availability: &AvailabilityMap) -> HelperSchedule {
        HelperSchedule::new(availability.peers(), self.node.receiving.rate())
    }

    pub fn epoch(&self) -> Epoch {
        self.repair.epoch
    }

    /// Notes that what the pass believes of its peers is wrong, or is not enough.
    pub fn note_misled(&self) {
        self.misled.store(true, Relaxed);
    }

    pub fn shun(&self, survivor: NodeId) {
        self.shunned.lock().insert(survivor);
    }

    pub fn suspect(&self, shards: impl IntoIterator<Item = Shard>) {
        self.suspects.lock().extend(shards);
    }

    pub fn shunned(&self) -> BTreeSet<NodeId> {
        self.shunned.lock().clone()
    }

    pub fn note(&self, outcome: Result<(), RpcError>) {
        if let Err(why) = outcome
            && !self.upset.swap(true, Relaxed)
        {
            tracing::info!(volume = self.volume.0, "healing will start over: {why}");
        }
    }

    pub fn is_void(&self) -> bool {
        self.upset.load(Relaxed) || self.node.state.lock().assignments.epoch != self.repair.epoch
    }

    pub fn is_over(&self) -> bool {
        self.is_void() || Instant::now() >= *self.ends.lock() || self.has_yielded()
    }

    /// Copying has had its time, so the next pass may do better.
    pub fn has_yielded(&self) -> bool {
        self.yields.load(Relaxed) && self.is_overdue()
    }

    /// Gives `None` at that time, since a source that trickles can take as long again over one call.
    /// But a call has the time that a sound source needs for these bytes, which at a low rate is long.
    pub async fn until_it_yields<T>(
        &self,
        bytes: usize,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let needed = self.node.receiving.time_for(bytes);
        match self.copy_until.filter(|_| self.yields.load(Relaxed)) {
            Some(_) if self.is_overdue() => None,
            Some(until) => timeout_at(until.max(Instant::now() + needed), call).await.ok(),
            None => Some(call.await),
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.stalled > COPY_TIMEOUT
    }

    pub fn is_troubled(&self) -> bool {
        self.is_troubled.load(Relaxed)
    }

    /// Where a batch that begins with this stripe is in the change's scan, if it is part of that.
    pub fn point(&self, first: StripeNumber) -> Option<ScanPoint> {
        let state = self.node.state.lock();
        let followed = state.volumes.get(&self.volume).filter(|_| self.is_in_scan.load(Relaxed))?;
        Some(ScanPoint::of(first, followed.live_set().live()))
    }

    /// Runs one batch, which must reserve its bytes from the repair rate while it has its turn. One
    /// whose plan has gone wrong by then reserves nothing.
    pub async fn batch<F>(
        &self,
        axis: Axis,
        point: Option<ScanPoint>,
        bytes: usize,
        work: impl FnOnce(Turn<'a>) -> F,
    ) where
        F: Future<Output = Result<(), RpcError>>,
    {
        let scheduler = &self.node.healing.scheduler;
        if !self.is_over() {
            // The turn comes first, since memory is given out in order of arrival.
            let turn = scheduler.line.turn((self.volume, axis), point, 1).await;
            let _permit = scheduler.memory_permit(bytes).await;
            // One that is ahead of the scan may have waited until now, and had better wait on.
            let is_late = point.is_some() && self.is_over() && self.progressed.load(Relaxed);
            if !self.is_void() && !is_late {
                self.note(work(turn).await);
            }
        }
    }

    /// Reserves bytes from the repair rate, before they are requested.
    pub async fn reserve(&self, bytes: usize) -> Reservation<'a> {
        self.node.healing.scheduler.reserve(bytes, &self.node.receiving).await
    }

    pub async fn write(&self, slivers: Vec<Sliver>, purpose: Purpose) -> Result<(), RpcError> {
        if !slivers.is_empty() {
            let bytes = slivers.iter().map(|sliver| sliver.bytes.len()).sum();
            self.node.write(slivers, purpose).await?;
            self.note_written(purpose, bytes);
        }
        Ok(())
    }

    pub fn note_written(&self, purpose: Purpose, bytes: usize) {
        self.repair.note_written(purpose, bytes);
        self.progressed.store(true, Relaxed);
        self.node.healing.stall.set(false);
    }
}

/// Cuts items into runs that weigh at least `least`, but for the last.
pub fn batches<T>(
    items: impl IntoIterator<Item = T>,
    least: usize,
    weight: impl Fn(&T) -> usize,
) -> Vec<Vec<T>> {
    let (mut batches, mut weighs) = (Vec::<Vec<T>>::new(), least);
    for item in items {
        if weighs >= least {
            batches.push(vec![]);
            weighs = 0;
        }
        weighs += weight(&item);
        batches.last_mut().expect("just made").push(item);
    }
    batches
}
