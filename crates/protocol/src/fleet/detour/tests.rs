//! On ten racks of two nodes, with n = 100 and f = 10.

use std::{collections::BTreeSet, ops::Range};

use super::*;
use crate::{
    Shard, Slice,
    fleet::tests::{NOW, advance, in_racks, ready},
};

fn among(nodes: Range<u32>) -> impl Fn(NodeId) -> bool + Clone {
    move |node| nodes.contains(&node.0)
}

/// As a coordinator would.
fn open_if_needed(fleet: &mut Fleet, is_away: impl Fn(NodeId) -> bool + Clone) -> Option<Volume> {
    let is_needed = fleet.volumes_to_write(is_away.clone()).is_empty();
    let holders = fleet.plan_detour(is_away).filter(|_| is_needed)?;
    Some(fleet.open_detour(&holders, CommitNumber(holders[0].0.into())))
}

#[test]
fn a_detour_opens_past_f_and_up_to_2f_and_is_used_only_meanwhile() {
    for (away, opens) in [(0, false), (2, false), (3, true), (4, true), (5, false)] {
        let mut fleet = in_racks();
        let usual = Vec::from_iter(fleet.volumes());
        let detour = open_if_needed(&mut fleet, among(0..away));
        assert_eq!(detour.is_some(), opens, "{away} nodes");
        let expected = if away <= 2 { usual.clone() } else { Vec::from_iter(detour) };
        assert_eq!(fleet.volumes_to_write(among(0..away)), expected);
        assert_eq!(fleet.volumes_to_write(among(0..2)), usual);
        assert!(fleet.is_well_formed());
    }
}

#[test]
fn a_detour_is_spread_over_the_racks_that_stay_and_the_next_change_evens_it_out() {
    let mut fleet = in_racks();
    fleet.members[4].leaving = true;
    fleet.members[6].maintenance_until = Some(NOW);
    let volume = open_if_needed(&mut fleet, among(0..4)).unwrap();
    let most_in_a_rack = |fleet: &Fleet| {
        let in_rack =
            |rack| fleet.assignments(volume).iter().filter(move |it| it.holder.0 / 2 == rack);
        (0..10).map(|rack| in_rack(rack).count()).max().unwrap()
    };
    let holders = BTreeSet::from_iter(fleet.assignments(volume).iter().map(|it| it.holder.0));
    assert!(holders.iter().copied().eq([5].into_iter().chain(7..20)), "{holders:?}");
    assert!(most_in_a_rack(&fleet) <= 15);

    (fleet.members[4].leaving, fleet.members[6].maintenance_until) = (false, None);
    advance(&mut fleet);
    assert_eq!((most_in_a_rack(&fleet), fleet.detours()), (10, 0));
    assert!(fleet.volumes_to_write(|_| false).contains(&volume));
}

#[test]
fn flapping_makes_few_detours_in_an_epoch_and_not_too_many_in_all() {
    let mut fleet = in_racks();
    let opened = |fleet: &mut Fleet, firsts: &[u32]| {
        firsts.iter().filter_map(|&it| open_if_needed(fleet, among(it..it + 4))).count()
    };
    assert_eq!(opened(&mut fleet, &[0; 10]), 1);
    assert_eq!(opened(&mut fleet, &[2, 4, 6, 8, 10, 12]), MOST_DETOURS - 1);
    for _ in 0..10 {
        advance(&mut fleet);
        opened(&mut fleet, &[0, 4, 8, 12]);
    }
    assert_eq!(fleet.committee.len(), 4 * 3 + 16);
}

#[test]
fn none_opens_before_version_13_or_if_one_node_would_have_over_f_of_it() {
    let mut old = in_racks();
    old.version = ClusterVersion::default();
    assert_eq!(old.plan_detour(among(0..3)), None);

    let mut small = in_racks();
    small.members[13..].iter_mut().for_each(|it| it.leaving = true);
    assert!(small.plan_detour(among(0..3)).is_some() && small.plan_detour(among(0..4)).is_none());
}

#[test]
fn a_detour_takes_nothing_from_a_running_change() {
    let mut fleet = in_racks();
    advance(&mut fleet);
    ready(&mut fleet, 3..20);
    let before = fleet.clone();
    open_if_needed(&mut fleet, among(0..3)).unwrap();
    assert_eq!((fleet.epoch, fleet.blocker(NOW)), (before.epoch, before.blocker(NOW)));
    let mut both = before.node_assignments().into_iter().zip(fleet.node_assignments());
    assert!(both.all(|(old, new)| new.continues(&old) && new.unread == old.unread));
    ready(&mut fleet, 0..3);
    assert_eq!(fleet.change(), None);
}

#[test]
fn a_node_that_has_yet_to_hear_of_a_detour_keeps_what_it_has_acknowledged_there() {
    let mut fleet = in_racks();
    let (epoch, stale) = (fleet.epoch, fleet.node_assignments().swap_remove(19));
    let volume = open_if_needed(&mut fleet, among(0..3)).unwrap();
    let slice = Slice { volume, shard: Shard(0) };
    assert!(!stale.releases(slice, epoch));
    assert!(stale.releases(slice, Epoch(0)), "it is left over from a ledger that was lost");
    assert!(fleet.node_assignments()[0].releases(slice, epoch));
}

#[test]
fn a_copy_of_the_ledger_that_lacks_a_detour_does_not_descend_from_one_that_has_it() {
    let [before, mut one, mut other] = [(); 3].map(|()| in_racks());
    open_if_needed(&mut one, among(0..3));
    open_if_needed(&mut other, among(3..6));
    assert!(one.descends_from(&before) && !before.descends_from(&one));
    advance(&mut one);
    assert!(one.descends_from(&before) && !one.descends_from(&other));
}
