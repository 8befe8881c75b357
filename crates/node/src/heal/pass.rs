//! One attempt to repair all that a volume is missing: an inventory query of the peers, and then
//! batches.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::join_all;
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, NodeId, Purpose, RpcError, Scheme, Shard, ShardSet, StripeNumber, Volume,
    to_coordinator::{GetRoster, Joined},
    to_node::ScanPoint,
};
use store::Sliver;
use tokio::time::{Instant, timeout_at};

use super::{
    PAUSES,
    availability::AvailabilityMap,
    contact::Contact,
    describe::{Describer, describers},
    log::Repair,
    missing::MissingSet,
    scheduler::Reservation,
    strategy::{self, Actions, COPY_TIMEOUT, QUERIES_A_PASS, State},
};
use crate::{
    Node,
    helper_schedule::HelperSchedule,
    line::Turn,
    volume::{Finding, Lost},
};

/// A pass starts nothing new after this long, since what it knows of its peers is getting old.
const PASS_FOR: Duration = Duration::from_secs(30);

/// Once repair has got nowhere for this long, and one more pass has failed, it waits even for nodes
/// that are known to have failed. The time alone shows no need of them: one call's timeout is as long.
const HURRY_FOR: Duration = Duration::from_secs(3);

pub struct Pass<'a> {
    pub node: &'a Node,
    pub me: NodeId,
    pub code: Code,
    repair: &'a Repair,
    pub volume: Volume,
    /// How long earlier passes have made no progress on this volume, beyond what congestion
    /// explains.
    stalled: Duration,
    /// What that was when the previous pass began.
    stalled_before: Duration,
    is_for_missed: bool,
    /// It is part of a change's [scan](crate::line).
    is_in_scan: AtomicBool,
    /// This node has failed during the change.
    is_troubled: AtomicBool,
    ends: Mutex<Instant>,
    /// Something has failed, so the plan may be wrong.
    upset: AtomicBool,
    /// A rebuild has failed, or has found too few slivers.
    misled: AtomicBool,
    /// Survivors that have failed to give a sum.
    shunned: Mutex<BTreeSet<NodeId>>,
    /// The shards of those sums' terms.
    suspects: Mutex<ShardSet>,
    progressed: AtomicBool,
    pub(super) describers: Mutex<Vec<Describer>>,
    /// It has left stripes until the leavers' successors have copied them.
    awaits_copies: AtomicBool,
    /// When slow sources have had their time: see [`Detour`](super::detour::Detour).
    copy_until: Option<Instant>,
    /// It has found something to copy from them, and will end at that time.
    yields: AtomicBool,
    /// That time is past, so it rebuilds what they offer.
    goes_round: AtomicBool,
    /// The nodes that have left a call for symbols or sums unanswered.
    unanswering: Mutex<BTreeSet<NodeId>>,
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
            unanswering: Mutex::default(),
        }
    }

    pub fn following(self, stalled_before: Duration) -> Self {
        Pass { stalled_before, ..self }
    }

    pub fn copying_until(self, copy_until: Option<Instant>) -> Self {
        Pass { copy_until, ..self }
    }

    pub fn goes_round(&self) -> bool {
        self.goes_round.load(Relaxed)
    }

    /// Half of the change's time is up, so it waits for no slow source that it can do without.
    pub fn is_overdue(&self) -> bool {
        self.copy_until.is_some_and(|until| Instant::now() >= until)
    }

    /// Returns whether it wrote anything. If what it presumed of its peers proves wrong, it begins
    /// again at once and asks any suspects, and then all, so that this window of stripes gets every try.
    pub async fn run(&self, missing: MissingSet) -> bool {
        let mut presumed = self.fetch(missing.clone()).await;
        let mut has_suspects = !self.suspects.lock().is_empty();
        while presumed == Ok(true) && self.misled.load(Relaxed) {
            self.upset.store(false, Relaxed);
            self.misled.store(!std::mem::take(&mut has_suspects), Relaxed);
            presumed = self.fetch(self.node.review(self.volume, &missing).left).await;
        }
        self.note(presumed.map(drop));
        self.progressed.load(Relaxed)
    }

    pub fn note_awaits_copies(&self) {
        self.awaits_copies.store(true, Relaxed);
    }

    /// The longest pause after this pass. If it only waits for others' copies, to ask them much more
    /// often than they finish a batch would be most of the traffic at a low rate.
    pub fn longest_pause(&self) -> Duration {
        let only_waits = self.awaits_copies.load(Relaxed) && !self.upset.load(Relaxed);
        let bytes = if only_waits { self.copy_batch_bytes() } else { 0 };
        PAUSES.1.max(Duration::from_secs_f64(bytes as f64 / self.node.receiving.rate() as f64))
    }

    /// Returns whether it presumed what some nodes have.
    async fn fetch(&self, mut missing: MissingSet) -> Result<bool, RpcError> {
        let roster = self.node.coordinators.call(&GetRoster(self.volume)).await?;
        let describer =
            |(node, shard)| Describer { node, shard, contact: Contact::new(&roster, node) };
        *self.describers.lock() =
            describers(&roster, missing.shards()).into_iter().map(describer).collect();
        self.is_troubled.store(roster.troubled.contains(&self.me), Relaxed);
        let mut availability = AvailabilityMap::new(self.volume, missing.stripes(), roster)
            .for_pass(self.repair.epoch, self.stalled.min(self.stalled_before) < HURRY_FOR);
        let is_handoff = self.is_handoff(&availability, &missing);
        self.is_in_scan.store(is_handoff && self.code.scheme() == Scheme::RedStuff, Relaxed);

        // A healthy handoff needs only the previous holders, and troubles nobody else.
        let previous_holders = availability
            .previous_holders_of(missing.shards())
            .filter(|&node| node != self.me)
            .collect();
        availability
            .query_inventory(self.node, BTreeSet::clone(&previous_holders), HelperSchedule::AT_ONCE)
            .await;
        let all = missing.clone();
        let mut copies = availability.take_copies(&mut missing);
        if previous_holders
            .iter()
            .all(|&previous_holder| availability.has_answered(previous_holder))
        {
            self.found(Finding::NoCopy(missing.without_copies()));
        }
        if !copies.is_empty() && self.would_go_round(&availability, &all) {
            copies.drain(..).for_each(|(_, has)| missing.merge(has));
        }
        if self.actions(&availability).doubt_copies {
            self.try_copies(std::mem::take(&mut copies), &mut missing).await;
        }
        let presumes = !self.actions(&availability).ask_everyone;
        tokio::join!(self.copy_all(copies), self.ask_others(availability, missing, all));
        Ok(presumes)
    }

    /// Decides about copies that are on offer: they are rebuilt instead, or get until their time is up.
    fn would_go_round(&self, availability: &AvailabilityMap, missing: &MissingSet) -> bool {
        if !self.is_overdue() {
            self.yields.store(true, Relaxed);
        } else if self.is_handoff(availability, missing)
            // The bound allows for the rebuild of f shards, and no more.
            && availability.shards_moving() <= self.code.tolerance()
        {
            self.goes_round.store(true, Relaxed);
        }
        self.goes_round()
    }

    fn is_handoff(&self, availability: &AvailabilityMap, missing: &MissingSet) -> bool {
        !self.is_for_missed && missing.shards().any(|it| availability.is_moving(it))
    }

    /// Copying still gets its try, in case it is rebuilding that can't be done. If that brings
    /// nothing, they are `missing` again.
    async fn try_copies(&self, copies: Vec<(Contact, MissingSet)>, missing: &mut MissingSet) {
        for (from, has) in copies {
            self.copy(from.peer(self.node), &has).await;
            if !self.progressed.load(Relaxed) {
                missing.merge(has);
                self.upset.store(false, Relaxed);
            }
        }
    }

    /// Gets what the previous holders didn't offer, of `all` that the pass is for.
    async fn ask_others(
        &self,
        mut availability: AvailabilityMap,
        mut missing: MissingSet,
        all: MissingSet,
    ) {
        if missing.is_empty() {
            if self.code.scheme() != Scheme::RedStuff {
                self.open_inbox(Arc::new(availability), &missing);
            }
            return self.found(Finding::Lost(Lost::default()));
        }
        let tried = availability.answered().clone();
        let asks_everyone = self.actions(&availability).ask_everyone;
        if asks_everyone {
            self.ask_everyone(&mut availability, all).await;
        } else {
            let suspect = missing.shards().chain(self.suspects.lock().iter()).collect();
            availability.query_unsettled(self.node, &suspect, &BTreeSet::new()).await;
        }
        *self.ends.lock() =
            Instant::now() + PASS_FOR.max(QUERIES_A_PASS * availability.queried_in());
        // No stripe counts as lost while anybody offers a copy, so no offer may be passed over.
        if self.actions(&availability).doubt_copies {
            let mut rest = missing.clone();
            let late = availability.take_copies_but(&tried, &mut rest);
            // If going round brings nothing, copying gets its turn again.
            if !late.is_empty() && !self.would_go_round(&availability, &missing) {
                missing = rest;
                self.try_copies(late, &mut missing).await;
            }
        }
        let excused = (asks_everyone && self.node.disk.condition().full)
            .then(|| availability.excused(self.code, self.repair.epoch));
        self.found(Finding::Excused(excused.unwrap_or_default()));

        let mut no_copy = missing.clone();
        let mut copies = if self.actions(&availability).doubt_copies {
            vec![]
        } else {
            availability.take_copies(&mut no_copy)
        };
        // Also if a previous holder has not answered, since it may not be asked again for a long
        // time.
        self.found(Finding::NoCopy(no_copy.without_copies()));
        // A previous holder that trickles may have answered only now.
        match !copies.is_empty() && self.would_go_round(&availability, &missing) {
            true => copies.clear(),
            false => missing = no_copy,
        }
        let availability = Arc::new(availability);
        tokio::join!(self.copy_all(copies), self.rebuild(&availability, &missing));
        if !asks_everyone && !self.misled.load(Relaxed) {
            self.found(Finding::Lost(Lost::default()));
        }
        // Congestion silences a few helpers too, but repair gets on without those.
        if asks_everyone
            && !self.progressed.load(Relaxed)
            && availability.shards_cut_off() > 0
            && availability.shards_out_of_reach() > self.code.tolerance()
        {
            self.note_cut_off();
        }
    }

    /// Also finds out which stripes are lost, of `all` that the pass is for.
    async fn ask_everyone(&self, availability: &mut AvailabilityMap, all: MissingSet) {
        let f = self.code.tolerance();
        availability.do_without(f);
        availability
            .query_inventory(self.node, availability.everyone(), self.schedule(availability))
            .await;
        // Beyond f the failed nodes are needed, and no stripe is called lost in a hurry.
        if availability.shards_out_of_reach() - availability.shards_cut_off() > f
            || !availability.lost(all.clone(), 2 * f).stripes.is_empty()
        {
            availability.slow_down();
        }
        // Those that were only slow to reach are back by now, and a previous holder may be among
        // them.
        availability
            .query_inventory(self.node, availability.reachable(self.node), HelperSchedule::AT_ONCE)
            .await;
        if availability.shards_cut_off() > f {
            self.note_cut_off();
        }
        let mut lost = availability.lost(all, 2 * f);
        lost.stripes -= &self.saved_by_sums(availability, &lost.stripes).await;
        self.found(Finding::Lost(lost));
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

    fn note_cut_off(&self) {
        self.node.note_cut_off(self.repair.epoch);
    }

    async fn rebuild(&self, availability: &Arc<AvailabilityMap>, missing: &MissingSet) {
        match self.code.scheme() {
            Scheme::Grid { .. } => self.rebuild_by_survivors(availability, missing).await,
            Scheme::RedStuff => self.rebuild_from_symbols(availability, missing).await,
        }
    }

    async fn copy_all(&self, copies: Vec<(Contact, MissingSet)>) {
        join_all(copies.iter().map(|(from, has)| self.copy(from.peer(self.node), has))).await;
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

    fn found(&self, finding: Finding) {
        self.node.note_finding(self.repair.epoch, self.volume, finding);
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
        let needed = Duration::from_secs_f64(bytes as f64 / self.node.receiving.rate() as f64);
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

#[cfg(test)]
mod tests {
    use std::future::ready;

    use bytes::Bytes;
    use protocol::{
        Many, StripeSet,
        to_coordinator::Describe,
        to_node::{Handoff, Holding, InventoryQuery},
    };
    use wire::Router;

    use super::*;
    use crate::{
        answer::each,
        heal::{log::RepairLog, stand_in},
    };

    #[tokio::test]
    async fn a_successor_that_gets_some_sums_has_failed_once_over_f_shards_are_out_of_its_reach() {
        let code = Code::grid(50, 10, 5).unwrap();
        let (node, mut roster) =
            (stand_in::node(code, String::new()), stand_in::first_roster(code, ""));
        node.state.lock().assignments.epoch = Epoch(1);
        roster.assignments[0].contents = protocol::fleet::Contents::Arriving;
        let availability = AvailabilityMap::new(Volume(0), StripeSet::new(), roster);
        let repair = RepairLog::default().begin(Volume(0), Epoch(1), &MissingSet::default());
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, Duration::ZERO, false);
        pass.note_written(Purpose::Rebuild, 1);
        for survivor in 1..=10 {
            assert_eq!(node.state.lock().failed_in, None);
            pass.note_unanswered_sum(&availability, NodeId(survivor));
        }
        assert_eq!(node.state.lock().failed_in, Some(Epoch(1)));
    }

    #[tokio::test]
    async fn a_repair_that_has_long_stalled_tries_a_released_copy_that_turns_up() {
        assert!(tries_a_late_offer(None).await);
    }

    /// Whoever answers only the second query comes and goes, and each try at it costs a timeout.
    #[tokio::test]
    async fn an_overdue_handoff_goes_round_a_late_offer() {
        assert!(!tries_a_late_offer(Some(Instant::now())).await);
        assert!(tries_a_late_offer(Some(Instant::now() + Duration::from_secs(3600))).await);
    }

    #[tokio::test(start_paused = true)]
    async fn one_timeout_does_not_make_the_next_pass_wait_for_a_node_that_has_failed() {
        // Blocking work holds the clock still, so real sockets get ample time between its steps.
        let limit = async {
            for _ in 0..200 {
                let rest = || std::thread::park_timeout(Duration::from_millis(50));
                host::spawn_blocking(rest).await.unwrap();
                tokio::time::advance(Duration::from_millis(10)).await;
            }
        };
        let (code, leaver) = (Code::red_stuff(4, 1).unwrap(), NodeId(3));
        let (tell, mut asked) = tokio::sync::mpsc::unbounded_channel();
        let inventory = move |_, calls: Many<InventoryQuery>, _: Bytes| {
            calls.0.iter().for_each(|call| _ = tell.send(call.node));
            each(calls, |_| std::future::pending())
        };
        let address = stand_in::serve(Router::new(Arc::new(())).exchange(inventory).build()).await;
        let coordinator = Router::new(Arc::new(())).call(move |_, _: GetRoster| {
            let mut roster = stand_in::first_roster(code, &address);
            roster.assignments[0].previous_holders.push(leaver);
            roster.readable.remove(&leaver);
            ready(Ok(roster))
        });
        let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
        node.receiving.set_rate(1 << 30);
        node.state.lock().assignments.epoch = Epoch(1);

        let mut missing = MissingSet::default();
        missing.add(Axis::Primary, Shard(0), StripeSet::from([StripeNumber(0)]));
        let repair = RepairLog::default().begin(Volume(0), Epoch(1), &missing);
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, 2 * HURRY_FOR, false)
            .following(Duration::ZERO);
        let turns_to_others = async {
            assert_eq!(asked.recv().await, Some(leaver));
            while asked.recv().await == Some(leaver) {}
        };
        tokio::select! {
            _ = pass.run(missing) => panic!("nobody has answered"),
            _ = limit => panic!("after 2 s it still waits for the leaver"),
            () = turns_to_others => {}
        }
    }

    /// With a time for copying, the repair is a handoff.
    async fn tries_a_late_offer(copy_until: Option<Instant>) -> bool {
        let code = Code::red_stuff(4, 1).unwrap();
        let (stripe, _) = stand_in::stripe(code);
        let inventory = |_, calls: Many<InventoryQuery>, _: Bytes| {
            let released = || Holding { shards: vec![Shard(0)], ..Holding::default() };
            each(calls, move |call| {
                ready(Ok((Vec::from_iter((call.node == NodeId(3)).then(released)), vec![])))
            })
        };
        let handoff = |was_asked: Arc<AtomicBool>, _: Handoff, _: Bytes| {
            was_asked.store(true, Relaxed);
            ready(Err(RpcError::unavailable("it only stands in")))
        };
        let was_asked = Arc::new(AtomicBool::new(false));
        let peers = Router::new(was_asked.clone()).exchange(inventory).exchange(handoff);
        let address = stand_in::serve(peers.build()).await;
        let coordinator = Router::new(Arc::new(()))
            .call(move |_, _: GetRoster| {
                let mut roster = stand_in::first_roster(code, &address);
                if copy_until.is_some() {
                    roster.assignments[0].contents = protocol::fleet::Contents::Arriving;
                }
                ready(Ok(roster))
            })
            .call(move |_, _: Describe| ready(Ok(vec![stripe])));
        let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
        node.receiving.set_rate(1 << 30);
        node.state.lock().assignments.epoch = Epoch(1);

        let mut missing = MissingSet::default();
        missing.add(Axis::Primary, Shard(0), StripeSet::from([stripe.id.number]));
        let repair = RepairLog::default().begin(stripe.id.volume, Epoch(1), &missing);
        // On a busy machine a pass may not wait for every answer.
        for _ in 0..3 {
            let pass = Pass::new(&node, node.joined().unwrap(), &repair, 2 * COPY_TIMEOUT, false);
            pass.copying_until(copy_until).run(missing.clone()).await;
        }
        was_asked.load(Relaxed)
    }
}
