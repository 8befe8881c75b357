//! The state of one attempt to repair all that a volume is missing, which every method of repair
//! shares. The [driver](super::driver) chooses among those.

use std::{
    collections::BTreeSet,
    sync::{Arc, OnceLock},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, NodeId, Purpose, RpcError, ShardSet, StripeNumber, Volume,
    to_coordinator::Joined, to_node::ScanPoint,
};
use store::Sliver;
use tokio::time::{Instant, timeout_at};

use super::{
    answers::Answers,
    availability::AvailabilityMap,
    contact::Describer,
    course::{Brief, Outcome},
    log::Repair,
    missing::MissingSet,
    scheduler::Reservation,
    strategy::{self, Actions, COPY_TIMEOUT, PASS_FOR, State},
    timetable::Timetable,
};
use crate::{Node, helper_schedule::HelperSchedule, line::Turn};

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
    pub(super) brief: Brief,
    outcome: Mutex<Outcome>,
    pub(super) ends: Mutex<Instant>,
    /// All that the pass is for.
    pub(super) missing: OnceLock<MissingSet>,
    pub(super) role: Mutex<RoleInChange>,
    pub(super) describers: Mutex<Vec<Describer>>,
    /// Survivors that have failed to give a sum.
    shunned: Mutex<BTreeSet<NodeId>>,
    /// The shards of those sums' terms.
    pub(super) suspects: Mutex<ShardSet>,
    /// The nodes that have left a call for symbols or sums unanswered.
    unanswering: Mutex<BTreeSet<NodeId>>,
    /// With those of the last pass, if that was cut short.
    pub(super) answers: Arc<Answers>,
}

/// What the roster says of this node.
#[derive(Clone, Copy, Default)]
pub struct RoleInChange {
    /// Its repair is part of a change's [scan](crate::line).
    pub is_in_scan: bool,
    /// It has failed during the change.
    pub is_troubled: bool,
}

impl<'a> Pass<'a> {
    pub fn new(node: &'a Node, joined: Joined, repair: &'a Repair, brief: Brief) -> Self {
        let (outcome, missing, role, describers, shunned, suspects, unanswering) =
            Default::default();
        Pass {
            node,
            me: joined.node,
            code: joined.code,
            repair,
            volume: repair.volume,
            brief,
            outcome,
            ends: Mutex::new(Instant::now() + PASS_FOR),
            missing,
            role,
            describers,
            shunned,
            suspects,
            unanswering,
            answers: Arc::default(),
        }
    }

    /// What the next pass needn't ask again. After one that has run its course, peers have more to give.
    pub fn answers_to_keep(&self) -> Arc<Answers> {
        let Outcome { failed, put_off, .. } = self.outcome();
        if failed || put_off { self.answers.clone() } else { Arc::default() }
    }

    pub fn knowing(self, answers: Arc<Answers>) -> Self {
        Pass { answers, ..self }
    }

    pub fn outcome(&self) -> Outcome {
        *self.outcome.lock()
    }

    pub fn record(&self, change: impl FnOnce(&mut Outcome)) {
        change(&mut self.outcome.lock());
    }

    /// How long a call may take before it is worth looking for a slow peer, if that is under `waited`.
    /// Going round one reads several times as much, so a change that is on time waits for it.
    pub fn patience_under(&self, waited: Duration) -> Option<Duration> {
        let patience =
            self.brief.timetable.map_or(PATIENCE_OUTSIDE_A_CHANGE, |_| PATIENCE_WHEN_BEHIND)
                + self.node.network.timeout_allowance();
        let arrived =
            |all: &MissingSet| all.slivers() - self.node.review(self.volume, all).left.slivers();
        let is_behind =
            |it: Timetable| it.is_behind(self.missing.get().map_or(0, arrived), Instant::now());
        (patience <= waited && self.brief.timetable.is_none_or(is_behind)).then_some(patience)
    }

    /// Whether these nodes and those that have failed have at most f shards. The bound has no time to
    /// read for more.
    pub fn can_do_without(&self, availability: &AvailabilityMap, nodes: &BTreeSet<NodeId>) -> bool {
        availability.shards_out_of_reach_without(nodes) <= self.code.tolerance()
    }

    /// Whether it may well be this node that is slow, where going round others would cost it many dials.
    pub fn is_starved(&self, availability: &AvailabilityMap) -> bool {
        availability.is_large() && self.node.pacer.are_processors_full()
    }

    pub fn is_overdue(&self) -> bool {
        self.brief.is_overdue(Instant::now())
    }

    /// A link that drops large packets passes inventory queries, and brings no sliver.
    pub fn note_unanswered(&self, availability: &AvailabilityMap, node: NodeId) {
        let mut unanswering = self.unanswering.lock();
        if unanswering.insert(node)
            && !self.outcome().wrote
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
            stalled: self.brief.stalled,
            misled: self.outcome().misled,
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
        self.record(|it| it.misled = true);
    }

    pub fn shun(&self, survivor: NodeId) {
        self.shunned.lock().insert(survivor);
        self.answers.forget_node(survivor);
    }

    pub fn suspect(&self, shards: ShardSet) {
        self.suspects.lock().extend(shards.iter());
        self.answers.forget_shards(&shards);
    }

    pub fn shunned(&self) -> BTreeSet<NodeId> {
        self.shunned.lock().clone()
    }

    pub fn note(&self, outcome: Result<(), RpcError>) {
        if let Err(why) = outcome
            && !std::mem::replace(&mut self.outcome.lock().failed, true)
        {
            tracing::info!(volume = self.volume.0, "healing will start over: {why}");
        }
    }

    pub fn is_void(&self) -> bool {
        self.outcome().failed || self.node.state.lock().assignments.epoch != self.repair.epoch
    }

    pub fn is_over(&self) -> bool {
        self.is_void() || Instant::now() >= *self.ends.lock() || self.has_yielded()
    }

    pub fn has_yielded(&self) -> bool {
        self.outcome().has_yielded(&self.brief, Instant::now())
    }

    /// Gives `None` once it yields, since a source that trickles can take as long again over one call.
    /// But a call has the time that a sound source needs for these bytes, which at a low rate is long.
    pub async fn until_it_yields<T>(
        &self,
        bytes: usize,
        call: impl Future<Output = T>,
    ) -> Option<T> {
        let needed = self.node.receiving.time_for(bytes);
        match self.brief.copy_until.filter(|_| self.outcome().copied) {
            Some(_) if self.is_overdue() => None,
            Some(until) => timeout_at(until.max(Instant::now() + needed), call).await.ok(),
            None => Some(call.await),
        }
    }

    pub fn is_stuck(&self) -> bool {
        self.brief.stalled > COPY_TIMEOUT
    }

    pub fn is_troubled(&self) -> bool {
        self.role.lock().is_troubled
    }

    /// Where a batch that begins with this stripe is in the change's scan, if it is part of that.
    pub fn point(&self, first: StripeNumber) -> Option<ScanPoint> {
        let (is_in_scan, state) = (self.role.lock().is_in_scan, self.node.state.lock());
        let followed = state.volumes.get(&self.volume).filter(|_| is_in_scan)?;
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
            let is_late = point.is_some() && self.is_over() && self.outcome().wrote;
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
        self.record(|it| it.wrote = true);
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
