//! A volume with one slice, against a live set and a disk that the test changes at will.

use std::{
    cell::{Cell, RefCell},
    ops::Range,
};

use protocol::{CommitNumber, Lease, LeaseCounts, LeaseUpdate, NodeId, Shard, Volume, fleet::Loss};
use tokio::time::sleep;

use super::*;

const SLICE: Slice = Slice { volume: Volume(0), shard: Shard(0) };

/// Windows and spans of 32 extents, and steps of 2 spans.
const SIZE: PageSize = PageSize(2048);

/// One stripe of each of these extents.
fn set(extents: impl IntoIterator<Item = u64>) -> StripeSet {
    extents.into_iter().map(|extent| Extent(extent).stripe(0)).collect()
}

#[derive(Default)]
struct Disk {
    held: RefCell<StripeSet>,
    /// How many stripes it has been asked about.
    asked: Cell<u64>,
}

impl Disk {
    fn lacking(&self) -> impl Fn(Slice, &StripeSet) -> Vec<StripeSet> {
        |_, of| {
            self.asked.set(self.asked.get() + of.len());
            vec![of - &*self.held.borrow()]
        }
    }
}

struct Rig {
    volume: FollowedVolume,
    /// The volume's one lease, which stays open.
    live: StripeSet,
    disk: Disk,
}

impl Rig {
    fn loading(live: Range<u64>, held: Range<u64>) -> Rig {
        let mut volume = FollowedVolume::new(SIZE);
        volume.begin_epoch(vec![SLICE]);
        Rig { volume, live: set(live), disk: Disk { held: set(held).into(), asked: 0.into() } }
    }

    fn counted(live: Range<u64>, held: Range<u64>) -> Rig {
        let mut rig = Rig::loading(live, held);
        rig.heartbeat();
        while rig.volume.awaits_count() {
            rig.heartbeat();
        }
        rig
    }

    fn respond(&mut self, next: Cursor) {
        let counts = LeaseCounts { live: self.live.len() as u32, dropped: u32::MAX, closed: 0 };
        let (extents, live) = (0..Lease::EXTENTS, self.live.clone());
        let updates = vec![LeaseUpdate { block: 0, extents, live, counts }];
        self.volume.apply(LiveSetPage { volume: Volume(0), updates, next }, &self.disk.lacking());
        self.volume.check(&self.disk.lacking());
    }

    fn heartbeat(&mut self) {
        self.respond(Cursor::Whole(CommitNumber(1)));
    }

    fn lacks(&self) -> Option<u64> {
        Some(self.volume.gaps()?.slivers().map(|(_, slivers)| slivers).sum())
    }

    /// Makes a pass that gets those of its stripes that can be had, and finds the others lost. Gives
    /// its first extent and how many it had.
    fn pass(&mut self, lost: &StripeSet, asked: &[u32]) -> Option<(u64, u64)> {
        let window = self.volume.next_window(&self.disk.lacking())?;
        let stripes = window.stripes.clone();
        self.volume.begin_pass(window);
        let asked = asked.iter().copied().map(NodeId).collect();
        self.volume.note(&Finding::Lost(Lost { stripes: &stripes & lost, asked, returns: 0 }));
        *self.disk.held.get_mut() |= &stripes - lost;
        self.volume.end_pass(!stripes.is_subset(lost), false, &self.disk.lacking());
        Some((stripes.min()?.extent().0, stripes.len()))
    }

    fn passes(&mut self, count: usize, lost: &StripeSet) -> Vec<(u64, u64)> {
        (0..count).map_while(|_| self.pass(lost, &[])).collect()
    }

    fn loss(&self) -> Option<Loss> {
        self.volume.gaps()?.loss(SLICE, 0)
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_known_or_repaired_until_the_live_set_is_whole_and_all_of_it_is_counted() {
    let mut rig = Rig::loading(0..200, 0..190);
    rig.respond(Cursor::Before(CommitNumber(1), 1));
    assert_eq!((rig.lacks(), rig.volume.is_behind()), (None, false));
    sleep(2 * BEHIND_AFTER).await;
    rig.respond(Cursor::Before(CommitNumber(1), 2));
    assert_eq!((rig.lacks(), rig.volume.is_behind()), (None, true));

    for _ in 0..3 {
        rig.heartbeat();
        assert_eq!((rig.lacks(), rig.disk.asked.take()), (None, 64));
        assert_eq!(rig.pass(&set([]), &[]), None);
    }
    rig.heartbeat();
    assert_eq!((rig.lacks(), rig.volume.is_behind()), (Some(10), false));
}

#[tokio::test(start_paused = true)]
async fn only_what_was_live_at_the_switch_and_still_is_keeps_a_slice_unready() {
    let mut rig = Rig::counted(0..200, 0..190);
    rig.live = set((0..195).chain(200..300));
    rig.heartbeat();
    assert_eq!(rig.lacks(), Some(5));

    rig.volume.begin_epoch(vec![SLICE]);
    assert_eq!(rig.lacks(), None);
    (0..5).for_each(|_| rig.heartbeat());
    assert_eq!(rig.lacks(), Some(105));
}

#[tokio::test(start_paused = true)]
async fn the_recount_finds_what_the_disk_has_lost() {
    let mut rig = Rig::counted(0..200, 0..200);
    *rig.disk.held.get_mut() -= set([3, 199]);
    (0..4).for_each(|_| rig.heartbeat());
    assert_eq!(rig.lacks(), Some(2));
}

#[tokio::test(start_paused = true)]
async fn windows_are_bounded_and_in_order_but_missed_uploads_get_every_other_one() {
    let mut rig = Rig::counted(0..100, 0..0);
    let mut windows = vec![];
    for missed in [500, 501, 502] {
        rig.live |= set([missed]);
        rig.heartbeat();
        sleep(STRAGGLER_GRACE).await;
        windows.extend(rig.pass(&set([]), &[]));
    }
    windows.extend(rig.passes(9, &set([])));
    assert_eq!(windows, [(500, 1), (0, 32), (501, 2), (32, 32), (64, 32), (96, 4)]);
    assert_eq!(rig.lacks(), Some(0));
}

#[tokio::test(start_paused = true)]
async fn an_upload_gets_time_to_arrive_before_it_is_repaired() {
    let mut rig = Rig::counted(0..1, 0..1);
    rig.live |= set([1]);
    rig.heartbeat();
    assert_eq!(rig.pass(&set([]), &[]), None);
    sleep(STRAGGLER_GRACE).await;
    assert_eq!(rig.pass(&set([]), &[]), Some((1, 1)));
}

#[tokio::test(start_paused = true)]
async fn lost_windows_hold_up_no_others_and_are_tried_again() {
    let (mut rig, lost) = (Rig::counted(0..100, 0..0), set(0..64));
    assert_eq!(rig.passes(3, &lost), [(0, 32), (32, 32), (64, 32)]);
    assert_eq!(rig.loss(), None);
    assert_eq!(rig.passes(2, &lost), [(96, 4), (0, 32)]);
    assert!(rig.loss().is_some());
    assert_eq!(rig.passes(9, &set([])), [(32, 32), (0, 32)]);
}

#[tokio::test(start_paused = true)]
async fn what_seemed_lost_is_looked_for_again_once_a_node_is_back() {
    let mut rig = Rig::counted(0..10, 0..0);
    let pauses = |rig: &mut Rig| rig.volume.next_window(&rig.disk.lacking()).unwrap().all_is_lost;
    rig.pass(&set(0..10), &[]);
    assert!(rig.loss().is_some() && pauses(&mut rig));
    rig.volume.forget_losses();
    assert!(rig.loss().is_none() && !pauses(&mut rig));
}

/// Any other may have the only copy of some part.
#[tokio::test(start_paused = true)]
async fn a_previous_holder_counts_as_asked_only_if_it_answered_for_every_window() {
    let (mut rig, lost) = (Rig::counted(0..64, 0..0), set(0..64));
    rig.pass(&lost, &[1, 2]);
    assert_eq!(rig.loss(), None);
    rig.pass(&lost, &[2, 3]);
    assert_eq!(rig.loss().unwrap().asked, [NodeId(2)]);
}

/// Gives whether the node is behind after each step: a wait in seconds, and what it then lacks.
async fn behind_after(steps: &[(u64, &[u64])]) -> Vec<bool> {
    behind_in(Rig::counted(0..0, 0..0), steps).await
}

async fn behind_in(mut rig: Rig, steps: &[(u64, &[u64])]) -> Vec<bool> {
    let mut behind = vec![];
    for &(seconds, lacking) in steps {
        sleep(Duration::from_secs(seconds)).await;
        rig.live |= set(lacking.iter().copied());
        *rig.disk.held.get_mut() = &rig.live - &set(lacking.iter().copied());
        rig.heartbeat();
        behind.push(rig.volume.is_behind());
    }
    behind
}

#[tokio::test(start_paused = true)]
async fn a_node_that_always_lacks_the_newest_upload_is_not_behind() {
    let steps: [(u64, &[u64]); 5] = [(2, &[1]), (2, &[2]), (2, &[3]), (2, &[4]), (2, &[5])];
    assert_eq!(behind_after(&steps).await, [false; 5]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_goes_on_lacking_one_upload_is_behind_until_it_has_it() {
    let steps: [(u64, &[u64]); 4] = [(2, &[1]), (2, &[1, 2]), (2, &[1, 3]), (2, &[])];
    assert_eq!(behind_after(&steps).await, [false, false, true, false]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_restarted_is_behind_until_it_has_once_lacked_nothing() {
    let mut rig = Rig { volume: FollowedVolume::resumed(SIZE), ..Rig::loading(0..1, 0..0) };
    rig.volume.begin_epoch(vec![SLICE]);
    let steps: [(u64, &[u64]); 5] = [(0, &[0]), (1, &[0, 1]), (1, &[1]), (1, &[]), (1, &[2])];
    assert_eq!(behind_in(rig, &steps).await, [false, true, true, false, false]);
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_out_of_touch_is_behind_at_once_if_it_missed_anything() {
    assert_eq!(behind_after(&[(60, &[]), (60, &[1])]).await, [false, true]);
}

fn no_copy(extents: impl IntoIterator<Item = u64>) -> NoCopy {
    NoCopy { shards: [SLICE.shard].into_iter().collect(), stripes: set(extents) }
}

/// Its report says only that it is unready, as any successor is.
#[tokio::test(start_paused = true)]
async fn a_successor_that_starts_without_an_upload_of_its_own_tenure_is_unsure_until_it_is_behind()
{
    let (mut rig, began) = (Rig::counted(0..10, 0..0), Instant::now());
    assert!(!rig.volume.is_sure());
    rig.volume.note_no_copy(&set(0..10), &no_copy([9]), began, &rig.disk.lacking());
    rig.volume.note_surveyed(began);
    for _ in 0..10 {
        rig.heartbeat();
        assert_eq!(rig.volume.is_sure(), rig.volume.is_behind());
        sleep(Duration::from_secs(1)).await;
    }
    assert!(rig.volume.is_behind());
}

#[tokio::test(start_paused = true)]
async fn a_survey_counts_for_nothing_if_the_live_set_has_been_loaded_anew_since_it_began() {
    let began = Instant::now();
    sleep(Duration::from_secs(1)).await;
    let mut rig = Rig::counted(0..10, 0..0);
    rig.volume.note_surveyed(began);
    rig.heartbeat();
    assert!(!rig.volume.is_sure() && rig.volume.awaits_survey());
}

#[tokio::test(start_paused = true)]
async fn one_that_lacks_nothing_or_can_copy_it_all_is_sure_at_once() {
    assert!(Rig::counted(0..10, 0..10).volume.is_sure());
    let mut rig = Rig::counted(0..10, 0..0);
    rig.volume.note_no_copy(&set(0..10), &no_copy([]), Instant::now(), &rig.disk.lacking());
    rig.volume.note_surveyed(Instant::now());
    rig.heartbeat();
    assert!(rig.volume.is_sure() && !rig.volume.is_behind());
}

#[tokio::test(start_paused = true)]
async fn a_slice_that_has_a_copy_to_come_is_not_behind_for_another_that_has_none() {
    let (mut rig, copied) = (Rig::loading(0..10, 0..0), Slice { shard: Shard(1), ..SLICE });
    rig.volume.begin_epoch(vec![SLICE, copied]);
    rig.heartbeat();
    let lacking = |_, of: &StripeSet| vec![of.clone()];
    rig.volume.note_no_copy(&set(0..10), &no_copy(0..10), Instant::now(), &lacking);
    sleep(2 * BEHIND_AFTER).await;
    rig.volume.whole_at = Instant::now();
    rig.volume.check(&lacking);
    assert!(rig.volume.is_behind() && rig.volume.up_to_date().eq([copied]));
}

#[tokio::test(start_paused = true)]
async fn a_stripe_with_no_copy_counts_long_before_its_window_has_its_turn() {
    let mut rig = Rig::counted(0..100, 0..0);
    let (first, last) = rig.volume.gaps_before(None, &rig.disk.lacking()).unwrap();
    assert_eq!((first, last), (Extent(64), set(64..100)));
    let mut before = |end| rig.volume.gaps_before(Some(Extent(end)), &rig.disk.lacking());
    assert_eq!((before(64), before(0)), (Some((Extent(32), set(32..64))), None));

    rig.volume.note_no_copy(&set([99]), &no_copy([99]), Instant::now(), &rig.disk.lacking());
    sleep(2 * BEHIND_AFTER).await;
    rig.heartbeat();
    assert!(rig.volume.is_behind());
    rig.disk.held.replace(set([99]));
    rig.heartbeat();
    assert!(!rig.volume.is_behind());

    // What a survey finds late counts at once, and what it finds to have a copy no longer does.
    let began = Instant::now() - 2 * BEHIND_AFTER;
    for (found, is_behind) in [(no_copy([70]), true), (no_copy([]), false)] {
        rig.volume.note_no_copy(&set(64..99), &found, began, &rig.disk.lacking());
        rig.heartbeat();
        assert_eq!(rig.volume.is_behind(), is_behind);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_rebuilds_one_slice_is_not_behind_with_its_others() {
    let (mut rig, whole) = (Rig::loading(0..10, 0..0), Slice { shard: Shard(1), ..SLICE });
    rig.volume.begin_epoch(vec![SLICE, whole]);
    rig.heartbeat();
    let lacking = |slice, of: &StripeSet| Vec::from_iter((slice == SLICE).then(|| of.clone()));
    rig.volume.note_no_copy(&set(0..10), &no_copy(0..10), Instant::now(), &lacking);
    sleep(2 * BEHIND_AFTER).await;
    rig.volume.check(&lacking);
    assert_eq!(rig.volume.up_to_date().count(), 0, "it can't tell what it has missed");
    rig.volume.whole_at = Instant::now();
    rig.volume.check(&lacking);
    assert!(rig.volume.is_behind() && rig.volume.up_to_date().eq([whole]));
}

#[tokio::test]
async fn what_is_not_live_is_not_read_back_though_its_extent_is_open() {
    let (mut rig, held) = (Rig::loading(0..3, 0..9), set(0..9));
    assert_eq!(rig.volume.not_live(&held), None);
    rig.heartbeat();
    assert_eq!(rig.volume.not_live(&held), Some(set(3..9)));
    rig.volume.begin_epoch(vec![SLICE]);
    assert_eq!(rig.volume.not_live(&held), None, "more may have been certified before the switch");
}

#[tokio::test(start_paused = true)]
async fn a_successor_lacks_only_older_stripes_if_the_ledger_says_so_and_it_misses_no_upload() {
    let early = Instant::now();
    sleep(Duration::from_secs(1)).await;
    let mut rig = Rig::counted(0..10, 9..10);
    let lacks_only_older = |rig: &Rig| rig.volume.lacking_only_older().eq([SLICE]);
    rig.volume.note_new_stripes(early, set(9..10), &rig.disk.lacking());
    assert!(!lacks_only_older(&rig), "that list may be older than its live set");

    rig.volume.note_new_stripes(Instant::now(), set(8..10), &rig.disk.lacking());
    assert!(!lacks_only_older(&rig), "it missed one just after the switch");
    *rig.disk.held.get_mut() |= set(8..9);
    rig.volume.look_again(&set(8..9), &rig.disk.lacking());
    assert!(lacks_only_older(&rig));

    rig.live |= set(10..11);
    rig.heartbeat();
    assert!(lacks_only_older(&rig), "that one may be on its way");
    sleep(2 * BEHIND_AFTER).await;
    rig.heartbeat();
    assert!(!lacks_only_older(&rig));

    *rig.disk.held.get_mut() |= set(10..11);
    rig.volume.look_again(&set(10..11), &rig.disk.lacking());
    assert!(lacks_only_older(&rig));
    sleep(2 * BEHIND_AFTER).await;
    assert!(!lacks_only_older(&rig), "it is out of touch");
}

#[tokio::test(start_paused = true)]
async fn a_slice_that_is_ready_only_by_an_excuse_is_named_until_it_has_those_slivers() {
    let mut rig = Rig::counted(0..10, 0..8);
    let excused = |rig: &Rig| Vec::from_iter(rig.volume.gaps().unwrap().excused());
    assert_eq!(excused(&rig), []);
    let window = rig.volume.next_window(&rig.disk.lacking()).unwrap();
    rig.volume.begin_pass(window);
    let shards = [SLICE.shard].into_iter().collect();
    rig.volume.note(&Finding::Excused(Excused { shards, stripes: set(8..10) }));
    rig.volume.end_pass(false, false, &rig.disk.lacking());
    rig.heartbeat();
    assert_eq!((rig.lacks(), excused(&rig)), (Some(0), vec![SLICE]));
    *rig.disk.held.get_mut() = set(0..10);
    rig.heartbeat();
    assert_eq!(excused(&rig), []);
}
