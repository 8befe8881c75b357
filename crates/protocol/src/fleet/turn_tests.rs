//! Reading back in turns. The fleet is that of [`super::tests`], as a scale model.

use super::{
    tests::{NOW, add, formed, kill},
    word::tests::in_touch,
    *,
};
use crate::fixity::{Date, Stamp};

const GB: u64 = 1_000_000_000;

fn in_turns() -> Fleet {
    let mut fleet = formed();
    (fleet.settings.read_back_turns, fleet.settings.repair_rate) = (Turns(8), Some(GB));
    fleet.members.iter_mut().for_each(|member| member.profile.capacity = 100 << 40);
    fleet
}

/// Each node has 16 TB.
fn plan(fleet: &Fleet) -> Plan {
    fleet.plan(&vec![1000 * GB; fleet.committee.len()], NOW).unwrap()
}

fn switch(fleet: &mut Fleet) {
    fleet.switch(&plan(fleet), NOW);
    let commit_number = CommitNumber(fleet.epoch.0.into());
    fleet.read_back.began = Stamp { commit_number, date: Date(0) };
}

fn held(fleet: &Fleet, node: usize) -> Vec<Slice> {
    fleet.node_assignments().swap_remove(node).held
}

fn scope(fleet: &Fleet, node: usize) -> ReadScope {
    fleet.node_assignments().swap_remove(node).scope.unwrap()
}

/// Of a node that has read all that it has been told to.
fn all_read(fleet: &Fleet) -> Readiness {
    Readiness {
        epoch: fleet.epoch,
        scope_revision: fleet.read_back.revision,
        ..Readiness::default()
    }
}

fn having_found(fleet: &Fleet, slice: Slice, blocks: impl IntoIterator<Item = u32>) -> Readiness {
    let damage = vec![SliceDamage { slice, blocks: blocks.into_iter().collect() }];
    Readiness { damage, ..all_read(fleet) }
}

fn report_at(
    fleet: &mut Fleet,
    nodes: impl IntoIterator<Item = u32>,
    it: &Readiness,
    now: Duration,
) {
    let report = |node| (node, (fleet.member(node).incarnation, it.clone()));
    fleet.report(&nodes.into_iter().map(NodeId).map(report).collect());
    fleet.settle(now, in_touch);
}

fn read(fleet: &mut Fleet, nodes: impl IntoIterator<Item = u32>) {
    report_at(fleet, nodes, &all_read(fleet), NOW);
}

fn change(fleet: &mut Fleet) {
    switch(fleet);
    read(fleet, 0..10);
    assert_eq!(fleet.change(), None);
}

/// Of 100 leases in each of a node's 16 slices.
fn covered(fleet: &Fleet) -> BTreeSet<(Slice, u32)> {
    let (scope, held) = (scope(fleet, 0), held(fleet, 0));
    let all = held.into_iter().flat_map(|slice| (0..100).map(move |block| (slice, block)));
    all.filter(|&(slice, block)| scope.covers(slice, block)).collect()
}

/// Another hash would have an upgraded cluster leave some slivers unread for twice as long.
#[test]
fn the_hash_is_pinned_and_has_the_shard_and_the_lease() {
    let turn = Turn { cluster: ClusterId([1; 16]), start: 0, of: Turns(8) };
    let covers =
        |shard, block| turn.covers(Slice { volume: Volume(2), shard: Shard(shard) }, block);
    let of_a_stripe = Vec::from_iter((0..1000).filter(|&shard| covers(shard, 3)));
    let of_a_slice = Vec::from_iter((0..1000).filter(|&block| covers(3, block)));
    assert_eq!(
        (of_a_stripe.len(), &of_a_stripe[..3], of_a_slice.len(), &of_a_slice[..3]),
        (126, &[0, 2, 7][..], 124, &[5, 8, 9][..])
    );
}

/// A disk of the archive has 16 slices, each of about 2,000 leases.
#[test]
fn a_turn_of_an_archive_is_an_eighth_of_each_disk() {
    for (cluster, nth) in (0..4).flat_map(|cluster| (0..8).map(move |nth| (cluster, nth))) {
        let turn = Turn { cluster: ClusterId([cluster; 16]), start: nth << 29, of: Turns(8) };
        for shard in (0..1000).step_by(250).map(Shard) {
            let slices = (0..16).map(|volume| Slice { volume: Volume(volume), shard });
            let leases = |slice| (0..2000).filter(|&block| turn.covers(slice, block)).count();
            let share = slices.map(leases).sum::<usize>() as f64 / 32_000.0;
            assert!((0.115..0.135).contains(&share), "{share} of {shard:?} in {turn:?}");
        }
    }
}

#[test]
fn eight_changes_read_everything_though_one_is_superseded_or_the_setting_changes() {
    for all_turns in [&[8; 8][..], &[8, 4, 8, 3, 6]] {
        let (mut fleet, mut all) = (in_turns(), BTreeSet::new());
        for (nth, &turns) in all_turns.iter().enumerate() {
            fleet.change_setting(Setting::ReadBackTurns(Turns(turns)), NOW);
            (0..=nth % 2).for_each(|_| switch(&mut fleet));
            fleet.change_setting(Setting::ReadBackTurns(Turns(32)), NOW);
            assert!(covered(&fleet).len() <= 1920 / usize::from(turns), "at most 15% of 8 turns");
            all.extend(covered(&fleet));
            read(&mut fleet, 0..10);
        }
        assert_eq!(all.len(), 1600);
    }
}

#[test]
fn a_suspect_lease_is_read_by_every_holder_and_no_earlier_report_counts() {
    let mut fleet = in_turns();
    switch(&mut fleet);
    let (earlier, slice) = (all_read(&fleet), held(&fleet, 0)[0]);
    read(&mut fleet, 1..10);
    let found = having_found(&fleet, slice, [5]);
    for _ in 0..2 {
        report_at(&mut fleet, [0], &found, NOW);
        report_at(&mut fleet, 1..10, &earlier, NOW);
        assert_eq!(fleet.blocker(NOW), Some(Blocker::Healing((0..10).map(NodeId).collect())));
    }
    for is_superseded in [true, false] {
        assert_eq!(scope(&fleet, 0).whole, [slice].into());
        assert_eq!(scope(&fleet, 9).suspects, [(slice.volume, [5].into())].into());
        if is_superseded { switch(&mut fleet) } else { read(&mut fleet, 0..10) }
    }
    assert!(fleet.change().is_none() && scope(&fleet, 9).suspects.is_empty());
}

#[test]
fn damage_without_a_lease_troubles_only_its_slice_and_only_a_holder_reports_any() {
    let mut fleet = in_turns();
    switch(&mut fleet);
    let slice = held(&fleet, 0)[0];
    let (of_another, own) = (having_found(&fleet, slice, [5]), having_found(&fleet, slice, []));
    report_at(&mut fleet, 1..10, &of_another, NOW);
    report_at(&mut fleet, [0], &own, NOW);
    assert_eq!(fleet.blocker(NOW), Some(Blocker::Healing(vec![NodeId(0)])));

    // It is still reading at the bound.
    let late = all_read(&fleet);
    fleet.settle(fleet.change().unwrap().due, in_touch);
    report_at(&mut fleet, [0], &late, NOW);
    assert_eq!((fleet.change(), fleet.margin(), scope(&fleet, 0).whole), (None, 3, [slice].into()));
    read(&mut fleet, [0]);
    assert_eq!(fleet.margin(), 4);

    fleet.settings.read_back_turns = Turns::ONE;
    switch(&mut fleet);
    let with_no_scope = Readiness { epoch: fleet.epoch, ..Readiness::default() };
    report_at(&mut fleet, 0..10, &with_no_scope, NOW);
    assert_eq!(fleet.change(), None);
}

#[test]
fn damage_that_is_found_between_changes_is_in_the_next_one_and_its_bound() {
    let mut fleet = in_turns();
    let (slice, usual) = (held(&fleet, 0)[0], plan(&fleet).forecast.bound_seconds);
    let found = having_found(&fleet, slice, [5]);
    report_at(&mut fleet, [0], &found, NOW);
    assert!(fleet.node_assignments().iter().all(|it| it.unread.is_empty()));
    assert!(plan(&fleet).forecast.bound_seconds >= usual + 875.0);
    switch(&mut fleet);
    assert!(
        scope(&fleet, 0).whole.contains(&slice) && scope(&fleet, 1).is_suspect(slice.volume, 5)
    );
}

#[test]
fn an_old_disk_and_a_slice_that_comes_back_are_read_whole() {
    let mut fleet = in_turns();
    let is_whole = |fleet: &Fleet, node| scope(fleet, node).whole.into_iter().eq(held(fleet, node));
    add(&mut fleet, "n10");
    fleet.members[10].profile.capacity = 100 << 40;
    for (leaver, stayer) in [(0, 10), (10, 0), (10, 0)] {
        (fleet.members[leaver].leaving, fleet.members[stayer].leaving) = (true, false);
        switch(&mut fleet);
    }
    assert!(is_whole(&fleet, 0) && !held(&fleet, 0).is_empty() && !is_whole(&fleet, 1));
    fleet.note_lost_disk(NodeId(1));
    assert!(is_whole(&fleet, 1));
}

#[test]
fn the_bound_has_one_turn_and_a_ledger_with_no_finished_change_reads_all() {
    let mut fleet = in_turns();
    let eighth = plan(&fleet).forecast;
    fleet.changes.clear();
    let all = plan(&fleet).forecast;
    assert_eq!((eighth.read_back_turns, all.read_back_turns), (8, 1));
    assert_eq!(all.bound_seconds - eighth.bound_seconds, 14_000.0);
    assert_eq!(eighth.bound_with_rot_seconds, all.bound_with_rot_seconds + 30.0);
}

#[test]
fn f_rotten_disks_that_return_just_before_the_bound_get_the_time_that_the_plan_showed() {
    let mut fleet = in_turns();
    let forecast = plan(&fleet).forecast;
    switch(&mut fleet);
    read(&mut fleet, 2..10);
    let due = |fleet: &Fleet| fleet.change().unwrap().due;
    for node in 0..2 {
        let blocks = BTreeSet::from_iter(64 * node..64 * (node + 1));
        let slices = held(&fleet, node as usize).into_iter();
        let damage = slices.map(|slice| SliceDamage { slice, blocks: blocks.clone() }).collect();
        let (found, now) = (Readiness { damage, ..all_read(&fleet) }, due(&fleet));
        report_at(&mut fleet, [node], &found, now);
        assert_eq!((due(&fleet) - now).as_secs(), [14_010, 10][node as usize]);
    }
    assert!((due(&fleet) - NOW).as_secs_f64() <= forecast.bound_with_rot_seconds);
    fleet.settle(3 * due(&fleet), in_touch);
    assert!(fleet.change().is_some(), "it finished with suspect leases unread");
}

#[test]
fn rot_that_only_a_leaver_meets_is_followed_up() {
    let mut fleet = in_turns();
    let slice = held(&fleet, 0)[0];
    fleet.members[0].leaving = true;
    switch(&mut fleet);
    assert!(fleet.node_assignments()[0].kept.contains(&slice));
    let (earlier, found) = (all_read(&fleet), having_found(&fleet, slice, [5]));
    report_at(&mut fleet, [0], &found, NOW);
    assert!(!fleet.read_back.is_damaged(slice), "it is held against the successor");
    assert!(scope(&fleet, 9).is_suspect(slice.volume, 5), "the lease is not suspect");
    report_at(&mut fleet, 1..10, &earlier, NOW);
    assert!(fleet.change().is_some(), "it finished with the lease unread");
    read(&mut fleet, 1..10);
    assert_eq!(fleet.change(), None);
}

#[test]
fn rot_on_another_node_does_not_prolong_the_wait_for_a_failed_holder() {
    let awaited_at_first_bound = |rotten_lease: Option<u32>| {
        let mut fleet = in_turns();
        switch(&mut fleet);
        let bound = fleet.change().unwrap().due;
        fleet.note_failure(NodeId(9));
        let found = having_found(&fleet, held(&fleet, 0)[0], rotten_lease);
        report_at(&mut fleet, [0], &found, NOW);
        assert!(fleet.blocker(bound).is_some(), "sound holders are given up on too");
        read(&mut fleet, 0..9);
        for now in [NOW, bound - Duration::from_secs(2)] {
            assert_eq!(fleet.blocker(now), Some(Blocker::Healing(vec![NodeId(9)])));
        }
        fleet.blocker(bound)
    };
    assert_eq!(awaited_at_first_bound(None), None);
    assert_eq!(awaited_at_first_bound(Some(5)), None);
}

#[test]
fn a_volume_with_too_many_suspects_is_read_whole() {
    let mut fleet = in_turns();
    let slice = held(&fleet, 0)[0];
    for first in (0..2000).step_by(50) {
        let found = having_found(&fleet, slice, first..first + 50);
        report_at(&mut fleet, [0], &found, NOW);
    }
    assert_eq!(scope(&fleet, 1).suspects[&slice.volume].len(), 1024);
    assert!(scope(&fleet, 1).is_suspect(slice.volume, 5000));
}

#[test]
fn turns_date_a_volume_once_they_have_gone_round_but_not_past_an_unread_slice() {
    let mut fleet = in_turns();
    let checked = |fleet: &Fleet| fleet.read_back.checked(Volume(0)).commit_number.0;
    for since_epoch in [0, 0, 0, 0, 0, 0, 0, 2, 3] {
        change(&mut fleet);
        assert_eq!(checked(&fleet), since_epoch);
    }
    for _ in 0..2 {
        fleet.members[0].diagnosis = None;
        switch(&mut fleet);
        kill(&mut fleet, [0]);
        read(&mut fleet, 1..10);
        assert_eq!((fleet.change(), checked(&fleet)), (None, 3));
    }
    fleet.members[0].diagnosis = None;
    change(&mut fleet);
    assert_eq!(checked(&fleet), 6);
}

#[test]
fn a_change_that_reads_everything_dates_a_volume_but_not_past_an_unread_slice() {
    let mut fleet = in_turns();
    fleet.settings.read_back_turns = Turns::ONE;
    let checked = |fleet: &Fleet| fleet.read_back.checked(Volume(0)).commit_number.0;
    change(&mut fleet);
    assert_eq!(checked(&fleet), 2);

    switch(&mut fleet);
    assert_eq!(checked(&fleet), 2, "a change that runs has read nothing yet");
    kill(&mut fleet, [0]);
    read(&mut fleet, 1..10);
    assert_eq!((fleet.change(), checked(&fleet)), (None, 2));

    fleet.members[0].diagnosis = None;
    change(&mut fleet);
    assert_eq!(checked(&fleet), 4);

    fleet.settings.read_back_turns = Turns(2);
    for since_epoch in [4, 5, 6] {
        change(&mut fleet);
        assert_eq!(checked(&fleet), since_epoch);
    }
}

#[test]
fn a_change_dates_no_volume_in_which_a_full_node_does_without_slivers() {
    let mut fleet = in_turns();
    fleet.settings.read_back_turns = Turns::ONE;
    let checked =
        |fleet: &Fleet| [0, 1].map(|it| fleet.read_back.checked(Volume(it)).commit_number.0);
    change(&mut fleet);
    switch(&mut fleet);
    let report = Readiness { excused: held(&fleet, 0)[..1].into(), ..all_read(&fleet) };
    report_at(&mut fleet, [0], &report, NOW);
    read(&mut fleet, 1..10);
    assert_eq!((fleet.change(), checked(&fleet)), (None, [2, 3]));
    change(&mut fleet);
    assert_eq!(checked(&fleet), [4, 4]);
}

#[test]
fn the_scrub_rests_for_two_weeks_after_a_finish_and_that_shows_in_a_disks_year() {
    let mut fleet = in_turns();
    let week = Duration::from_secs(7 * 24 * 3600);
    fleet.settings.auto_epoch = Some(week);
    let terabytes = |fleet: &Fleet| plan(fleet).forecast.yearly_read_bytes / (1000 * GB);
    change(&mut fleet);
    assert_eq!((scope(&fleet, 0).scrub_rests_until, terabytes(&fleet)), (NOW + 2 * week, 104));
    fleet.settings.read_back_turns = Turns::ONE;
    assert_eq!((scope(&fleet, 0).scrub_rests_until, terabytes(&fleet)), (Duration::ZERO, 2077));
}

#[test]
fn turns_need_a_large_f_unless_the_cluster_is_a_scale_model() {
    assert_eq!([2, 13, 67, 68, 75, 100].map(|f| Turns::most_for(f).0), [1, 2, 7, 8, 8, 11]);
    let settings = in_turns().settings;
    assert!(settings.check_turns(2).unwrap_err().to_string().contains("6.7e-1"));
    assert_eq!(settings.check_turns(75), Ok(()));
    assert_eq!(Settings { scale_model: true, ..settings }.check_turns(2), Ok(()));
}
