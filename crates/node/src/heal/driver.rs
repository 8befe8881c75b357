//! The course of a [`Pass`]: it asks its peers what they have, and then copies or rebuilds.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::future::join_all;
use protocol::{Epoch, RpcError, Scheme, StripeId, Volume, to_coordinator::GetRoster};
use tokio::time::Instant;

use super::{
    availability::AvailabilityMap,
    contact::{Contact, Describer},
    course::{Offer, Outcome},
    describe::describers,
    grid::query_for_sums,
    missing::MissingSet,
    pass::{Pass, RoleInChange},
    strategy::{PASS_FOR, PAUSES, QUERIES_A_PASS},
};
use crate::{
    Node,
    helper_schedule::HelperSchedule,
    volume::{Finding, Lost},
};

/// Once repair has got nowhere for this long, and one more pass has failed, it waits even for nodes
/// that are known to have failed. The time alone shows no need of them: one call's timeout is as long.
const HURRY_FOR: Duration = Duration::from_secs(3);

/// Nodes fail in waves, and to ask everyone takes a thousand dials. But each round may cost a timeout.
const ROUNDS_OF_SUSPECTS: usize = 3;

impl Pass<'_> {
    /// If what it presumed of its peers proves wrong, it begins again at once and asks any new suspects,
    /// and then all, so that this window of stripes gets every try.
    pub async fn run(&self, missing: MissingSet) -> Outcome {
        let missing = self.missing.get_or_init(|| missing);
        let mut presumed = self.fetch(missing.clone()).await;
        let (mut rounds, mut asked) = (0..ROUNDS_OF_SUSPECTS, 0);
        while presumed == Ok(true) && self.outcome().misled {
            let suspects = self.suspects.lock().len();
            let has_new = std::mem::replace(&mut asked, suspects) < suspects;
            self.record(|it| (it.failed, it.misled) = (false, !has_new || rounds.next().is_none()));
            presumed = self.fetch(self.node.review(self.volume, missing).left).await;
        }
        self.note(presumed.map(drop));
        self.outcome()
    }

    /// The longest pause after this pass. If it only waits for others' copies, to ask them much more
    /// often than they finish a batch would be most of the traffic at a low rate.
    pub fn longest_pause(&self) -> Duration {
        let Outcome { awaits_copies, failed, .. } = self.outcome();
        let bytes = if awaits_copies && !failed { self.copy_batch_bytes() } else { 0 };
        PAUSES.1.max(Duration::from_secs_f64(bytes as f64 / self.node.receiving.rate() as f64))
    }

    /// Returns whether it presumed what some nodes have.
    async fn fetch(&self, mut missing: MissingSet) -> Result<bool, RpcError> {
        let roster = self.node.coordinators.call(&GetRoster(self.volume)).await?;
        self.record(|it| it.had_roster = true);
        let describer =
            |(node, shard)| Describer { node, shard, contact: Contact::new(&roster, node) };
        *self.describers.lock() =
            describers(&roster, missing.shards()).into_iter().map(describer).collect();
        let is_troubled = roster.troubled.contains(&self.me);
        let is_hurried = self.brief.stalled.min(self.brief.stalled_before) < HURRY_FOR;
        let mut availability = AvailabilityMap::new(self.volume, missing.stripes(), roster)
            .for_pass(self.repair.epoch, is_hurried);
        let is_handoff = self.is_handoff(&availability, &missing);
        let is_in_scan = is_handoff && self.code.scheme() == Scheme::RedStuff;
        *self.role.lock() = RoleInChange { is_in_scan, is_troubled };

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
        if !copies.is_empty() && self.turn_down_offer(&availability, &all) {
            copies.drain(..).for_each(|(_, has)| missing.merge(has));
        }
        if self.actions(&availability).doubt_copies {
            self.try_copies(std::mem::take(&mut copies), &mut missing).await;
        }
        let presumes = !self.actions(&availability).ask_everyone;
        tokio::join!(self.copy_all(copies), self.ask_others(availability, missing, all));
        Ok(presumes)
    }

    /// Decides about copies that are on offer, and says whether they are to be rebuilt instead.
    fn turn_down_offer(&self, availability: &AvailabilityMap, missing: &MissingSet) -> bool {
        let is_too_dear =
            availability.shards_moving() > self.code.tolerance() || self.is_starved(availability);
        let is_handoff = self.is_handoff(availability, missing);
        let offer = self.brief.about_an_offer(is_handoff, is_too_dear, Instant::now());
        self.record(|it| {
            it.copied |= offer == Offer::CopyInTime;
            it.went_round |= offer == Offer::Rebuild;
        });
        self.outcome().went_round
    }

    fn is_handoff(&self, availability: &AvailabilityMap, missing: &MissingSet) -> bool {
        !self.brief.is_for_missed && missing.shards().any(|it| availability.is_moving(it))
    }

    /// Copying still gets its try, in case it is rebuilding that can't be done. If that brings
    /// nothing, they are `missing` again.
    async fn try_copies(&self, copies: Vec<(Contact, MissingSet)>, missing: &mut MissingSet) {
        for (from, has) in copies {
            self.copy(from.peer(self.node), &has).await;
            if !self.outcome().wrote {
                missing.merge(has);
                self.record(|it| it.failed = false);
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
        availability.do_without(self.code.tolerance());
        // Only there does a failure name its suspects. And a full disk gives slivers up on its peers' word.
        if availability.is_large()
            && self.code.scheme() != Scheme::RedStuff
            && !self.node.disk.condition().full
        {
            self.answers.forget_shards(&all.shards().collect());
            availability.go_by(self.answers.clone());
        }
        if asks_everyone {
            self.ask_everyone(&mut availability, all).await;
        } else if self.brief.timetable.is_some() && !availability.is_large() {
            // Otherwise each survivor meets a silent node by itself, one timeout after another.
            let (everyone, schedule) = (availability.everyone(), self.schedule(&availability));
            availability
                .query_inventory(self.node, &everyone - availability.asked(), schedule)
                .await;
        } else {
            let suspect = missing.shards().chain(self.suspects.lock().iter()).collect();
            match availability.is_large() {
                true => {
                    let of = (self.code, self.volume);
                    query_for_sums(self.node, of, &mut availability, &missing, suspect).await
                }
                false => availability.query_unsettled(self.node, &suspect, &BTreeSet::new()).await,
            }
        }
        *self.ends.lock() =
            Instant::now() + PASS_FOR.max(QUERIES_A_PASS * availability.queried_in());
        // No stripe counts as lost while anybody offers a copy, so no offer may be passed over.
        if self.actions(&availability).doubt_copies {
            let mut rest = missing.clone();
            let late = availability.take_copies_but(&tried, &mut rest);
            // If going round brings nothing, copying gets its turn again.
            if !late.is_empty() && !self.turn_down_offer(&availability, &missing) {
                missing = rest;
                self.try_copies(late, &mut missing).await;
            }
        }
        let is_full =
            asks_everyone && self.node.disk.condition().full && !availability.has_old_answers();
        let excused = is_full.then(|| availability.excused(self.code, self.repair.epoch));
        self.found(Finding::Excused(excused.unwrap_or_default()));
        if is_full {
            self.node.give_up_doubted(self.volume, availability.safe(self.code)).await;
        }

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
        match !copies.is_empty() && self.turn_down_offer(&availability, &missing) {
            true => copies.clear(),
            false => missing = no_copy,
        }
        let availability = Arc::new(availability);
        tokio::join!(self.copy_all(copies), self.rebuild(&availability, &missing));
        if !asks_everyone && !self.outcome().misled {
            self.found(Finding::Lost(Lost::default()));
        }
        // Congestion silences a few helpers too, but repair gets on without those.
        if asks_everyone
            && !self.outcome().wrote
            && availability.shards_cut_off() > 0
            && availability.shards_out_of_reach() > self.code.tolerance()
        {
            self.note_cut_off();
        }
    }

    /// Also finds out which stripes are lost, of `all` that the pass is for.
    async fn ask_everyone(&self, availability: &mut AvailabilityMap, all: MissingSet) {
        let f = self.code.tolerance();
        availability
            .query_inventory(self.node, availability.everyone(), self.schedule(availability))
            .await;
        // Beyond f the failed nodes are needed, and no stripe is called lost in a hurry or on old answers.
        if availability.shards_out_of_reach() - availability.shards_cut_off() > f
            || !availability.lost(all.clone(), 2 * f).stripes.is_empty()
        {
            availability.slow_down();
            availability.drop_old_answers();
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

    async fn rebuild(&self, availability: &Arc<AvailabilityMap>, missing: &MissingSet) {
        match self.code.scheme() {
            Scheme::Grid { .. } => self.rebuild_by_survivors(availability, missing).await,
            Scheme::RedStuff => self.rebuild_from_symbols(availability, missing).await,
        }
    }

    async fn copy_all(&self, copies: Vec<(Contact, MissingSet)>) {
        join_all(copies.iter().map(|(from, has)| self.copy(from.peer(self.node), has))).await;
    }

    fn found(&self, finding: Finding) {
        self.node.note_finding(self.repair.epoch, self.volume, finding);
    }
}

impl Node {
    /// Keeps what a pass has found out about its window, for the node's heartbeats.
    pub(super) fn note_finding(&self, epoch: Epoch, volume: Volume, finding: Finding) {
        let mut state = self.state.lock();
        let finding = match finding {
            // A node has come back during the pass, and may not have been asked.
            Finding::Lost(lost) if lost.returns < state.returns => Finding::Lost(Lost::default()),
            // Nodes that are called dead were not asked, and may be about to be heard too.
            Finding::Lost(lost) if !lost.stripes.is_empty() && state.was_just_cut_off() => return,
            finding => finding,
        };
        let lost = state.volume_in(epoch, volume).map(|it| it.note(&finding));
        drop(state);
        if let Some((lost, number)) = lost.and_then(|lost| Some((lost.len(), lost.min()?))) {
            let (first, stripes) = (StripeId { volume, number }, lost);
            tracing::info!(%first, stripes, "found no way to repair these stripes for now");
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{
        future::ready,
        sync::atomic::{AtomicBool, Ordering::Relaxed},
    };

    use bytes::Bytes;
    use protocol::{
        Axis, Code, Many, NodeId, Purpose, Shard, StripeNumber, StripeSet,
        to_coordinator::Describe,
        to_node::{Handoff, Holding, InventoryQuery},
    };
    use wire::Router;

    use super::*;
    use crate::{
        answer::each,
        heal::{course::Brief, log::RepairLog, stand_in, strategy::COPY_TIMEOUT},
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
        let pass = Pass::new(&node, node.joined().unwrap(), &repair, Brief::default());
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
        let pass = Pass::new(
            &node,
            node.joined().unwrap(),
            &repair,
            Brief { stalled: 2 * HURRY_FOR, ..Brief::default() },
        );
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
            let stalled = 2 * COPY_TIMEOUT;
            let brief = Brief { stalled, stalled_before: stalled, copy_until, ..Brief::default() };
            Pass::new(&node, node.joined().unwrap(), &repair, brief).run(missing.clone()).await;
        }
        was_asked.load(Relaxed)
    }
}
