//! What the ledger has told this node, and what the node has promised on top of that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use protocol::{
    CommitNumber, Cursor, Epoch, Extent, LiveSetPage, PageSize, Revocations, Seal, Slice, Spared,
    StripeId, StripeSet, Volume,
    fleet::{NodeAssignments, Readiness},
    to_coordinator::HeartbeatResponse,
};
use tokio::time::Instant;

use crate::{
    Node,
    edits::Handover,
    scrub::{Unread, UnreportedDamage},
    volume::{FollowedVolume, Lacking},
};

/// Lost stripes that a heartbeat names. `fsck` counts them all.
const LOST_NAMED: usize = 8;

/// After a partition: for one dial to time out, the backoff before the next, a heartbeat and a probe.
const PEERS_BACK_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LocalState {
    /// That of the last heartbeat response. No live set has anything newer.
    pub commit_number: CommitNumber,
    pub seal: Option<Seal>,
    /// It had retired when this run began, and so hasn't really joined.
    pub is_retired: bool,
    /// The ledger's time in that response.
    pub ledger_time: Duration,
    ledger_times: crate::ledger_times::LedgerTimes,
    due_in_ledger: Option<Duration>,
    /// [`History::rebuilt`](protocol::History::rebuilt).
    pub rebuilt: Option<CommitNumber>,
    pub spared: Spared,
    /// The last heartbeat has been, by a ledger that has passed the rollback check.
    pub is_answered: bool,
    pub assignments: NodeAssignments,
    /// [`Fleet::returns`](protocol::fleet::Fleet::returns). No finding of a loss is older.
    pub returns: u32,
    /// [`HeartbeatResponse::previous_holders_runs`].
    pub previous_holders_runs: u64,
    /// Those that the assignments name.
    pub volumes: BTreeMap<Volume, FollowedVolume>,
    /// The assignments and every live set are one snapshot of a ledger that has passed the rollback
    /// check. While they aren't, nothing may be deleted.
    is_trusted_snapshot: bool,
    /// The newest commit that enough nodes have vouched for. Only what an earlier view condemned may
    /// be deleted.
    pub vouched: CommitNumber,
    /// The view that last condemned more slivers.
    pub condemned_by: CommitNumber,
    /// When the assignments and live sets were asked for. They are no older than that.
    pub asked: Option<Instant>,
    pub delete_after: Duration,
    pub page_size: PageSize,
    /// Stripes that were live, and that the ledger has neither kept nor remembers dropping.
    pub forgotten_stripes: u64,
    /// Stripes whose slivers have arrived and are waiting for the disk, once for each call.
    pub arriving: Vec<StripeId>,
    /// The latest epoch for which a gateway has asked for an acknowledgement. That can be ahead of
    /// the assignments, since uploads don't wait for nodes to hear of a switch.
    pub acknowledged: Epoch,
    /// Slices that are being deleted, for which nothing may be acknowledged.
    pub dropping: BTreeSet<Slice>,
    /// Slices that it keeps for a successor, and that have lost a sliver to rot. Nobody repairs
    /// those here, and the successor may take hours to come to the gap.
    damaged: BTreeSet<Slice>,
    pub unread: Unread,
    unreported: UnreportedDamage,
    pub handover: Handover,
    pub keys: crate::keys::KeyHandover,
    pub unsaved_rows: crate::unsaved_rows::UnsavedRows,
    /// For [`Vitals::edits_bytes`](protocol::to_coordinator::Vitals::edits_bytes).
    pub edits_bytes: crate::edits::Size,
    pub revocations: Revocations,
    /// For [`Condition::failed_in`](protocol::fleet::Condition::failed_in).
    pub failed_in: Option<Epoch>,
    /// Slices that may have [strays](crate::strays), and so count against f.
    pub unchecked: BTreeSet<Slice>,
    /// For [`Condition::is_surveying`](protocol::fleet::Condition::is_surveying).
    pub is_surveying: bool,
    /// When the last response came, and its dead-after.
    answered: Option<(Instant, Duration)>,
    /// When it last got an answer after so long that it may have been called dead.
    back_at: Option<Instant>,
}

impl LocalState {
    /// `pages` are those of the response, decoded.
    pub fn adopt(
        &mut self,
        response: HeartbeatResponse,
        pages: Vec<LiveSetPage<StripeSet>>,
        asked: Instant,
        lacking: Lacking,
    ) {
        let volumes = response.assignments.volumes();
        self.volumes.retain(|volume, _| !response.start_over && volumes.contains(volume));
        let switched = !response.assignments.continues(&self.assignments);
        if switched {
            self.unread.begin_anew();
            self.handover.begin_anew();
            self.keys.begin_anew();
            self.unreported.begin_epoch();
        }
        self.unreported.acknowledge(&response.assignments);
        let has_restarted = self.is_surveying && self.asked.is_none();
        for volume in volumes {
            let is_new = switched || !self.volumes.contains_key(&volume);
            let followed = self.volumes.entry(volume);
            let followed = followed.or_insert_with(|| match has_restarted {
                true => FollowedVolume::resumed(response.page_size),
                false => FollowedVolume::new(response.page_size),
            });
            if is_new {
                let held = response.assignments.held.iter().filter(|slice| slice.volume == volume);
                followed.begin_epoch(held.copied().collect());
            }
        }
        if std::mem::replace(&mut self.returns, response.returns) != response.returns {
            self.volumes.values_mut().for_each(FollowedVolume::forget_losses);
        }
        for page @ LiveSetPage { volume, .. } in pages {
            let Some(followed) = self.volumes.get_mut(&volume) else { continue };
            let stripes = followed.apply(page, lacking);
            followed.dropped = response.spared.among(volume, &followed.dropped);
            if stripes > 0 {
                self.forgotten_stripes += stripes;
                tracing::error!(
                    volume = volume.0,
                    stripes,
                    "the ledger has forgotten certified stripes, so this node deletes nothing \
                     until it restarts; run `shardtide ledger rebuild`"
                );
            }
        }
        (self.commit_number, self.assignments) = (response.commit_number, response.assignments);
        self.is_trusted_snapshot = response.rollback_checked && self.volumes_loading() == 0;
        self.is_answered = response.rollback_checked;
        (self.asked, self.delete_after) = (Some(asked), response.delete_after);
        (self.page_size, self.ledger_time) = (response.page_size, response.now);
        self.ledger_times.note(asked, response.now);
        (self.vouched, self.seal) = (response.vouched, response.seal);
        (self.rebuilt, self.spared) = (response.rebuilt, response.spared);
        self.previous_holders_runs = response.previous_holders_runs;
        if self.is_cut_off() {
            self.back_at = Some(Instant::now());
        }
        self.answered = Some((Instant::now(), response.dead_after));
        if let Some(revocations) = response.revocations {
            self.revocations = revocations;
        }
        self.unread.due = response.due.map(|due| asked + due.saturating_sub(response.now));
        self.due_in_ledger = response.due;
    }

    /// Gateways that have no ledger still learn of revocations here, and rot is still there.
    pub fn forget_ledger(&mut self) {
        let LocalState { revocations, damaged, .. } = std::mem::take(self);
        (self.revocations, self.damaged) = (revocations, damaged);
    }

    /// When the running change is due, on the ledger's clock and on this node's.
    pub fn due(&self) -> Option<(Duration, Instant)> {
        self.due_in_ledger.zip(self.unread.due)
    }

    /// Takes in the slices in which the store has found rot since the last response. Gives all
    /// that still count.
    pub fn note_damaged(&mut self, slices: BTreeSet<Slice>) -> &BTreeSet<Slice> {
        if !slices.is_empty() {
            self.failed_in = Some(self.assignments.epoch);
        }
        slices.iter().for_each(|&slice| self.unreported.note(&self.assignments, slice, None));
        self.damaged.extend(slices);
        self.damaged.retain(|slice| self.assignments.kept.binary_search(slice).is_ok());
        &self.damaged
    }

    /// Takes from the store the leases in which a checksum has failed, once the node knows what it holds.
    pub fn note_rot(&mut self, take: impl FnOnce() -> BTreeSet<(Slice, u32)>) {
        for (slice, block) in self.asked.map(|_| take()).unwrap_or_default() {
            self.unreported.note(&self.assignments, slice, Some(block));
        }
    }

    /// Whether the changes' turns are reading everything often enough.
    pub fn scrub_may_rest(&self) -> bool {
        self.assignments.scope.as_ref().is_some_and(|it| self.ledger_time < it.scrub_rests_until)
    }

    pub fn cursors(&self) -> BTreeMap<Volume, Cursor> {
        self.volumes.iter().map(|(&volume, it)| (volume, it.live_set().cursor())).collect()
    }

    /// How many live sets the last response did not leave whole.
    pub fn volumes_loading(&self) -> usize {
        let whole = Cursor::Whole(self.commit_number);
        self.volumes.values().filter(|it| it.live_set().cursor() != whole).count()
    }

    /// For repair, whose findings are void after a switch.
    pub fn volume_in(&mut self, epoch: Epoch, volume: Volume) -> Option<&mut FollowedVolume> {
        self.volumes.get_mut(&volume).filter(|_| epoch == self.assignments.epoch)
    }

    /// A restored ledger's assignments may lack a slice that this node took writes for before it
    /// restarted. And before the first committee, or the first heartbeat response, there are none
    /// at all.
    pub fn may_delete(&self) -> bool {
        self.is_trusted_snapshot && self.forgotten_stripes == 0 && self.assignments.epoch > Epoch(0)
    }

    /// `None` if it can't tell. It is garbage only on the word of a ledger that the node would delete
    /// by, since one that has gone back lacks stripes that are certified.
    pub fn is_garbage(&self, StripeId { volume, number }: StripeId) -> Option<bool> {
        let live_set = self.volumes.get(&volume)?.live_set();
        match live_set.live().contains(number) {
            true => Some(false),
            false => (self.may_delete() && live_set.has_ended(number)).then_some(true),
        }
    }

    pub fn releases(&self, slice: Slice) -> bool {
        self.assignments.releases(slice, self.acknowledged)
    }

    /// Those of these stripes of a slice that the node no longer has to keep (rules 2 and 4).
    pub fn condemned(&self, slice: Slice, held: &StripeSet) -> StripeSet {
        let mut condemned = match self.volumes.get(&slice.volume) {
            _ if self.releases(slice) => held.clone(),
            Some(volume) => volume.live_set().garbage(held),
            None => StripeSet::new(),
        };
        let mut spared = self.spared.among(slice.volume, &condemned);
        // The ranges have other stripes too. One that has been live since the rebuild is no fragment.
        if let Some(volume) = self.volumes.get(&slice.volume) {
            spared -= volume.live_set().live();
            spared -= &volume.dropped;
        }
        condemned -= &spared;
        condemned
    }

    /// The stripes of these extents that a slice must have, before a file that may have any of them
    /// can go. `None` if that isn't known.
    pub fn needed_of(&self, slice: Slice, extents: Range<Extent>) -> Option<StripeSet> {
        let firsts = (extents.start.0..extents.end.0).map(|it| Extent(it).stripe(0));
        let (firsts, is_sure) = (StripeSet::from_iter(firsts), self.trusts_roots(slice));
        let mut unspared = firsts.clone();
        self.spared.remove_from(slice.volume, &mut unspared);
        if !self.may_delete() || !is_sure || unspared != firsts {
            return None;
        } else if self.releases(slice) {
            return Some(StripeSet::new());
        }
        // An open extent may have a stripe that is yet to be certified. That can be healed later if
        // the others could be, but without any there is no telling.
        let live_set = self.volumes.get(&slice.volume)?.live_set();
        let live = live_set.live().within(extents);
        (!live.is_empty() || live_set.garbage(&firsts) == firsts).then_some(live)
    }

    pub fn arrived(&mut self, id: StripeId) {
        if let Some(place) = self.arriving.iter().position(|&arriving| arriving == id) {
            self.arriving.swap_remove(place);
        }
    }

    /// A slice may have come back while its slivers were being removed. What was counted of it
    /// meanwhile is then too much.
    pub fn end_dropping(&mut self) {
        for slice in std::mem::take(&mut self.dropping) {
            if self.assignments.held.binary_search(&slice).is_ok()
                && let Some(volume) = self.volumes.get_mut(&slice.volume)
            {
                volume.count_anew();
            }
        }
    }

    /// Which slices are ready, going by the disk alone (rule 3), and how many slivers each of the
    /// others lacks. Until the node knows that of them all, its report names no epoch, and so
    /// counts neither for it nor against it.
    pub fn readiness(&self) -> (Readiness, Vec<u64>) {
        let epoch = self.assignments.epoch;
        let (mut readiness, mut slivers) = (Readiness { epoch, ..Readiness::default() }, vec![]);
        for volume in self.volumes.values() {
            let Some(gaps) = volume.gaps() else { return Default::default() };
            readiness.excused.extend(gaps.excused());
            for (slice, count) in gaps.slivers() {
                let in_doubt = self.dropping.contains(&slice) || self.unchecked.contains(&slice);
                if count > 0 || in_doubt {
                    readiness.unready.push(slice);
                    slivers.push(count);
                }
                if count > 0 && !in_doubt {
                    readiness.lost.extend(gaps.loss(slice, self.returns));
                }
            }
        }
        let is_read = |it| self.unread.is_read(it) && self.unread.is_restartable;
        let awaited = self.assignments.unread.iter().copied();
        readiness.unread = awaited.clone().filter(|&it| !is_read(it)).collect();
        let lacks = |&it: &Slice| self.handover.holds_up(it) || self.keys.holds_up();
        readiness.lacks_edits = awaited.filter(lacks).collect();
        (readiness.scope_revision, readiness.damage) =
            (self.unread.scope_revision(), self.unreported.report());
        (readiness, slivers)
    }

    /// Until its first heartbeat is answered, a node doesn't know whether they need a check.
    pub fn trusts_roots(&self, slice: Slice) -> bool {
        self.asked.is_some() && !self.unchecked.contains(&slice)
    }

    pub fn end_survey_if_sure(&mut self) {
        self.is_surveying &= !self.volumes.values().all(FollowedVolume::is_sure);
    }

    /// Whether the coordinators may still call its peers dead only for what had cut this node off.
    pub fn was_just_cut_off(&self) -> bool {
        self.is_cut_off() || self.back_at.is_some_and(|it| it.elapsed() < PEERS_BACK_WITHIN)
    }

    /// See [`Allegiance::Following`](protocol::to_node::Allegiance::Following).
    pub fn is_following(&self) -> bool {
        self.is_answered && !self.is_cut_off()
    }

    fn is_cut_off(&self) -> bool {
        self.answered.is_some_and(|(at, dead_after)| at.elapsed() > dead_after)
    }

    pub fn behind(&self) -> Vec<Volume> {
        let lagging = self.volumes.iter().filter(|(_, it)| it.is_behind()).map(|(&it, _)| it);
        let is_kept = |slice: &&Slice| self.assignments.kept.binary_search(slice).is_ok();
        let damaged = self
            .damaged
            .iter()
            .chain(self.unchecked.iter().filter(is_kept))
            .chain(self.assignments.held.iter().filter(|&&it| self.handover.is_behind_with(it)))
            .map(|slice| slice.volume);
        BTreeSet::from_iter(lagging.chain(damaged)).into_iter().collect()
    }

    /// See [`Condition::lacks_since`](protocol::fleet::Condition::lacks_since).
    pub fn lacks_since(&self) -> Option<Duration> {
        self.ledger_times.at(self
            .volumes
            .values()
            .filter_map(FollowedVolume::caught_up_to)
            .min()?)
    }

    /// The slices of those volumes that are not behind themselves.
    pub fn up_to_date(&self) -> Vec<Slice> {
        let volumes = self.behind().into_iter().filter_map(|volume| self.volumes.get(&volume));
        let slices = volumes.flat_map(FollowedVolume::up_to_date);
        slices.filter(|&it| !self.handover.is_behind_with(it)).collect()
    }

    /// See [`Condition::has_new_stripes`](protocol::fleet::Condition::has_new_stripes).
    pub fn has_new_stripes(&self) -> (Epoch, Vec<Slice>) {
        let is_sound = |it: &Slice| {
            !self.damaged.contains(it)
                && self.trusts_roots(*it)
                && !self.handover.is_behind_with(*it)
        };
        let slices = self.volumes.values().flat_map(FollowedVolume::lacking_only_older);
        (self.assignments.epoch, slices.filter(is_sound).collect())
    }

    pub fn some_lost(&self) -> Vec<StripeId> {
        self.lost(LOST_NAMED).0
    }

    /// One stripe of each of the first extents that have lost any, and how many stripes are lost.
    /// So one large blob hides few others. The rest follow, since small blobs may share an extent.
    pub fn lost(&self, most: usize) -> (Vec<StripeId>, u64) {
        let (mut some, mut rest, mut count) = (vec![], vec![], 0);
        for (&volume, followed) in &self.volumes {
            let lost = followed.gaps().map(|gaps| gaps.lost()).unwrap_or_default();
            let firsts = lost.extents().filter_map(|(it, _)| lost.within(it..=it).min());
            some.extend(firsts.take(most - some.len()).map(|number| StripeId { volume, number }));
            rest.extend(
                lost.iter().take(most - rest.len()).map(|number| StripeId { volume, number }),
            );
            count += lost.len();
        }
        rest.retain(|id| !some.contains(id));
        some.extend(rest.into_iter().take(most - some.len()));
        (some, count)
    }
}

impl Node {
    /// The [`Lacking`] of this node's store.
    pub(crate) fn lacking(&self) -> impl Fn(Slice, &StripeSet) -> Vec<StripeSet> {
        |slice, of| self.axes().iter().map(|&axis| self.store.lacking(slice, axis, of)).collect()
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use protocol::{Lease, LeaseCounts, LeaseUpdate, Shard};

    use super::*;

    pub const DEAD_AFTER: Duration = Duration::from_secs(30);
    pub const SLICES: [Slice; 2] = [slice(0, 0), slice(1, 0)];
    pub const WHOLE: Option<bool> = Some(true);
    const PARTIAL: Option<bool> = Some(false);

    const fn slice(volume: u16, shard: u16) -> Slice {
        Slice { volume: Volume(volume), shard: Shard(shard) }
    }

    /// Takes in a response with these pages, for volumes of one live stripe. The disk has those of
    /// the slices in `has`.
    pub fn respond(
        state: &mut LocalState,
        held: &[Slice],
        pages: [Option<bool>; 2],
        has: &[Slice],
    ) {
        let commit_number = state.commit_number.next();
        let page = |(volume, is_last): (u16, Option<bool>)| {
            let counts = LeaseCounts { live: 1, dropped: 0, closed: Lease::EXTENTS };
            let (extents, live) = (0..Lease::EXTENTS, [Extent(0).stripe(0)].into());
            let next = if is_last? { Cursor::Whole(commit_number) } else { Cursor::default() };
            let updates = vec![LeaseUpdate { block: 0, extents, live, counts }];
            Some(LiveSetPage { volume: Volume(volume), updates, next })
        };
        let pages = (0..).zip(pages).filter_map(page).collect();
        let lacking =
            |slice, of: &StripeSet| Vec::from_iter((!has.contains(&slice)).then(|| of.clone()));
        state.adopt(response(commit_number, held), pages, Instant::now(), &lacking);
        state.volumes.values_mut().for_each(|volume| volume.check(&lacking));
    }

    /// Takes in a response by which only the first of a volume's three stripes are still live.
    pub fn respond_with_live(state: &mut LocalState, live: u32) {
        let commit_number = state.commit_number.next();
        let counts = LeaseCounts {
            live: live as _,
            dropped: 3u32.saturating_sub(live),
            closed: Lease::EXTENTS,
        };
        let live = (0..live).map(|nth| Extent(nth as _).stripe(0)).collect();
        let updates = vec![LeaseUpdate { block: 0, extents: 0..Lease::EXTENTS, live, counts }];
        let page = LiveSetPage { volume: Volume(0), updates, next: Cursor::Whole(commit_number) };
        let lacking = |_, of: &StripeSet| vec![of.clone()];
        state.adopt(response(commit_number, &SLICES[..1]), vec![page], Instant::now(), &lacking);
        state.volumes.values_mut().for_each(|volume| volume.check(&lacking));
    }

    #[tokio::test(start_paused = true)]
    async fn a_node_says_at_once_since_when_it_lacks_an_upload() {
        let (mut state, second) = (LocalState::default(), Duration::from_secs(1));
        // The number of live stripes and of those on the disk, in each second.
        let steps = [(1, 1, None), (2, 2, None), (3, 2, Some(2)), (4, 2, Some(2)), (4, 4, None)];
        for (now, (live, held, since)) in (1..).zip(steps) {
            tokio::time::sleep(second).await;
            let stripes = |count| StripeSet::from_iter((0..count).map(|it| Extent(it).stripe(0)));
            let (commit_number, extents) = (state.commit_number.next(), 0..Lease::EXTENTS);
            let counts = LeaseCounts { live: live as _, dropped: 0, closed: 0 };
            let updates = vec![LeaseUpdate { block: 0, extents, live: stripes(live), counts }];
            let page =
                LiveSetPage { volume: Volume(0), updates, next: Cursor::Whole(commit_number) };
            let lacking = |_, of: &StripeSet| vec![of - &stripes(held)];
            let response =
                HeartbeatResponse { now: now * second, ..response(commit_number, &SLICES[..1]) };
            state.adopt(response, vec![page], Instant::now(), &lacking);
            state.volumes.values_mut().for_each(|volume| volume.check(&lacking));
            assert_eq!(
                (state.lacks_since(), state.behind()),
                (since.map(|it| it * second), vec![])
            );
        }
    }

    #[test]
    fn rot_in_a_kept_copy_still_counts_after_a_catch_up() {
        let mut state = LocalState::default();
        state.assignments.kept = SLICES.into();
        state.note_damaged([SLICES[1]].into());
        state.forget_ledger();
        state.assignments.kept = SLICES.into();
        state.note_damaged(BTreeSet::new());
        assert_eq!(state.behind(), [Volume(1)]);
    }

    pub fn response(commit_number: CommitNumber, held: &[Slice]) -> HeartbeatResponse {
        HeartbeatResponse {
            seal: None,
            roll: None,
            commit_number,
            assignments: NodeAssignments {
                epoch: Epoch(1),
                held: held.into(),
                ..Default::default()
            },
            rollback_checked: true,
            live_sets: vec![],
            ask_again: false,
            page_size: PageSize::default(),
            repair_rate: 1,
            heartbeat: Duration::ZERO,
            delete_after: Duration::ZERO,
            dead_after: DEAD_AFTER,
            now: Duration::ZERO,
            returns: 0,
            view: None,
            revocations: None,
            vouched: CommitNumber(0),
            start_over: false,
            due: None,
            rebuilt: None,
            previous_holders_runs: 0,
            spared: Spared::default(),
            began: Duration::ZERO,
            to_copy: vec![],
            for_edits: None,
        }
    }

    /// The unready slices, if the report is one that counts.
    fn report(state: &LocalState) -> Option<Vec<Slice>> {
        let (readiness, _) = state.readiness();
        (readiness.epoch == Epoch(1)).then_some(readiness.unready)
    }

    #[test]
    fn a_stripe_that_the_ledger_has_forgotten_is_not_called_garbage() {
        let [certified, unused] =
            [0, 1].map(|place| StripeId { volume: Volume(0), number: Extent(0).stripe(place) });
        let mut state = LocalState::default();
        respond(&mut state, &SLICES, [WHOLE, WHOLE], &SLICES);
        assert_eq!([certified, unused].map(|id| state.is_garbage(id)), [Some(false), Some(true)]);
        assert_eq!(state.is_garbage(StripeId { volume: Volume(2), ..certified }), None);

        let counts = LeaseCounts { live: 0, dropped: 0, closed: Lease::EXTENTS };
        let (extents, live) = (0..Lease::EXTENTS, StripeSet::new());
        let updates = vec![LeaseUpdate { block: 0, extents, live, counts }];
        let page = LiveSetPage { volume: Volume(0), updates, next: Cursor::default() };
        let volume = state.volumes.get_mut(&Volume(0)).unwrap();
        state.forgotten_stripes += volume.apply(page, &|_, _| vec![]);
        assert_eq!(state.is_garbage(certified), None);
    }

    #[test]
    fn a_dropped_stripe_is_called_garbage_though_an_older_upload_keeps_its_extent_open() {
        let [dropped, unheard_of] =
            [0, 1].map(|place| StripeId { volume: Volume(0), number: Extent(1).stripe(place) });
        let mut state = LocalState::default();
        respond(&mut state, &SLICES, [WHOLE, WHOLE], &SLICES);
        for live in [[dropped.number].into(), StripeSet::new()] {
            let is_dropped = live.is_empty();
            let counts = LeaseCounts { live: 2, dropped: is_dropped.into(), closed: 0 };
            let updates = vec![LeaseUpdate { block: 0, extents: 1..2, live, counts }];
            let page = LiveSetPage { volume: Volume(0), updates, next: Cursor::default() };
            state.volumes.get_mut(&Volume(0)).unwrap().apply(page, &|_, _| vec![]);
            assert_eq!(state.is_garbage(dropped), Some(is_dropped));
            assert_eq!(state.is_garbage(unheard_of), None);
        }
    }

    #[test]
    fn what_a_file_is_needed_for_is_known_only_of_a_range_with_live_stripes_or_none_to_come() {
        let needed = |state: &LocalState, block| {
            let extents = Lease { volume: Volume(0), block }.extents();
            state.needed_of(SLICES[0], extents).map(|it| it.len())
        };
        let mut state = LocalState::default();
        assert_eq!(needed(&state, 0), None);
        for live in [3, 0] {
            respond_with_live(&mut state, live);
            assert_eq!([needed(&state, 0), needed(&state, 1)], [Some(live.into()), None]);
        }
        state.spared.add(StripeId { volume: Volume(0), number: Extent(7).stripe(1) });
        assert_eq!(needed(&state, 0), None);
    }

    #[test]
    fn a_stripe_that_is_deleted_beside_a_fragment_is_not_spared_with_it() {
        let (mut state, mut spared) = (LocalState::default(), Spared::default());
        let [fragment, deleted] = [0, 1].map(|place| Extent(0).stripe(place));
        spared.add(StripeId { volume: Volume(0), number: fragment });
        for (live, dropped) in [([deleted].into(), 0), (StripeSet::new(), 1)] {
            let counts = LeaseCounts { live: 1 - dropped, dropped, closed: Lease::EXTENTS };
            let updates = vec![LeaseUpdate { block: 0, extents: 0..Lease::EXTENTS, live, counts }];
            let number = state.commit_number.next();
            let page = LiveSetPage { volume: Volume(0), updates, next: Cursor::Whole(number) };
            let response =
                HeartbeatResponse { spared: spared.clone(), ..response(number, &SLICES[..1]) };
            state.adopt(response, vec![page], Instant::now(), &|_, _| vec![]);
        }
        assert_eq!(state.condemned(SLICES[0], &[fragment, deleted].into()), [deleted].into());
    }

    #[test]
    fn a_node_reports_once_every_volume_has_been_whole_and_deletes_only_while_all_are() {
        let mut state = LocalState::default();
        for (pages, reports, may_delete) in [
            ([PARTIAL, None], false, false),
            ([WHOLE, PARTIAL], false, false),
            ([WHOLE, WHOLE], true, true),
            ([WHOLE, None], true, false),
            ([PARTIAL, WHOLE], true, false),
            ([WHOLE, WHOLE], true, true),
        ] {
            respond(&mut state, &SLICES, pages, &SLICES[..1]);
            assert_eq!(report(&state), reports.then(|| vec![SLICES[1]]), "{pages:?}");
            assert_eq!(state.may_delete(), may_delete, "{pages:?}");
        }
    }

    #[test]
    fn a_node_that_is_told_to_start_over_keeps_no_cursor() {
        let mut state = LocalState::default();
        respond(&mut state, &SLICES, [WHOLE; 2], &SLICES);
        let response = HeartbeatResponse { start_over: true, ..response(CommitNumber(9), &SLICES) };
        state.adopt(response, vec![], Instant::now(), &|_, _| vec![]);
        assert!(state.cursors().values().all(|&cursor| cursor == Cursor::default()));
        assert!(!state.may_delete());
    }

    #[test]
    fn rot_in_a_copy_that_is_kept_for_a_successor_counts_until_that_is_released() {
        let mut state = LocalState::default();
        (state.assignments.held, state.assignments.kept) = (vec![SLICES[0]], vec![SLICES[1]]);
        for damaged in [SLICES.into(), BTreeSet::new()] {
            state.note_damaged(damaged);
            assert_eq!(state.behind(), [Volume(1)]);
        }
        state.assignments.kept.clear();
        state.note_damaged(BTreeSet::new());
        assert_eq!(state.behind(), []);
    }

    #[test]
    fn a_slice_that_came_back_while_it_was_being_removed_is_counted_anew() {
        let mut state = LocalState::default();
        state.dropping.insert(SLICES[0]);
        respond(&mut state, &SLICES, [WHOLE; 2], &SLICES);
        assert_eq!(report(&state), Some(vec![SLICES[0]]));
        state.end_dropping();
        assert_eq!(report(&state), None);
        respond(&mut state, &SLICES, [WHOLE; 2], &SLICES[1..]);
        assert_eq!(report(&state), Some(vec![SLICES[0]]));
    }

    #[test]
    fn a_slice_whose_roots_are_unchecked_is_not_ready() {
        let mut state = LocalState::default();
        state.unchecked.insert(SLICES[0]);
        respond(&mut state, &SLICES, [WHOLE; 2], &SLICES);
        assert_eq!(report(&state), Some(vec![SLICES[0]]));
    }

    #[test]
    fn a_slice_that_is_new_in_the_same_epoch_is_not_taken_for_ready() {
        let mut state = LocalState::default();
        respond(&mut state, &SLICES, [WHOLE; 2], &SLICES);
        respond(&mut state, &[slice(0, 1), SLICES[1]], [WHOLE; 2], &SLICES);
        assert_eq!(report(&state), Some(vec![slice(0, 1)]));
    }

    #[test]
    fn a_volume_that_opens_within_the_epoch_has_nothing_begun_anew() {
        let mut state = LocalState::default();
        let switches = [1, 2].map(|count| {
            let mut response = response(CommitNumber(count as u64), &SLICES[..count]);
            response.assignments.volume_count = Some(count);
            state.adopt(response, vec![], Instant::now(), &|_, _| vec![]);
            (state.unread.switches, state.volumes.len())
        });
        assert_eq!(switches, [(1, 1), (1, 2)]);
    }

    pub fn begin_change(state: &mut LocalState, bound: Duration) {
        (state.due_in_ledger, state.unread.due) = (Some(bound), Some(Instant::now() + bound));
    }
}
