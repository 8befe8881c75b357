//! A change waits for every held slice to be read back. The fleet is that of [`super::tests`].

use super::{
    tests::{NOW, advance, changing, kill, ready, unready},
    word::tests::in_touch,
    *,
};

/// These nodes have all their slivers by their indexes, and have read none back.
fn complete_but_unread(fleet: &mut Fleet, nodes: impl IntoIterator<Item = u32>) {
    for node in nodes.into_iter().map(NodeId) {
        let NodeAssignments { epoch, unread, .. } =
            fleet.node_assignments().swap_remove(node.index());
        let readiness = Readiness { epoch, unread, ..Readiness::default() };
        fleet.report(&[(node, (fleet.member(node).incarnation, readiness))].into());
    }
    fleet.settle(NOW, in_touch);
}

fn unread_by(fleet: &Fleet, node: usize) -> usize {
    fleet.node_assignments()[node].unread.len()
}

fn settle_at_the_bound(fleet: &mut Fleet) {
    fleet.settle(fleet.change().unwrap().due, in_touch);
}

#[test]
fn a_change_waits_for_the_slices_that_stay_to_be_read_and_keeps_its_margin_meanwhile() {
    let mut fleet = changing();
    assert_eq!(unread_by(&fleet, 0), 0, "a leaver reads nothing back");
    complete_but_unread(&mut fleet, 1..=10);
    assert_eq!(fleet.margin(), 4);
    assert!(fleet.shares().iter().all(|share| share.unready == 0));
    ready(&mut fleet, 2..=10);
    assert_eq!(fleet.blocker(NOW), Some(Blocker::Healing(vec![NodeId(1)])));
    ready(&mut fleet, [1]);
    assert_eq!((fleet.change(), fleet.margin()), (None, 4));
}

fn settle_at_twice_the_bound(fleet: &mut Fleet) {
    fleet.settle(fleet.gives_up_at().unwrap(), in_touch);
}

#[test]
fn a_holder_that_is_still_reading_is_given_up_on_at_the_bound_only_if_it_has_failed() {
    let mut fleet = changing();
    ready(&mut fleet, 2..=10);
    complete_but_unread(&mut fleet, [1]);
    settle_at_the_bound(&mut fleet);
    assert!(fleet.change().is_some(), "it gave up on a sound holder");
    fleet.note_failure(NodeId(1));
    settle_at_the_bound(&mut fleet);
    assert_eq!(fleet.changes.last().unwrap().gave_up_on, ["n1"]);
}

#[test]
fn a_holder_that_is_too_slow_to_be_read_counts_against_f_until_it_has_been() {
    let mut fleet = changing();
    ready(&mut fleet, 2..=10);
    complete_but_unread(&mut fleet, [1]);
    settle_at_twice_the_bound(&mut fleet);
    assert_eq!(fleet.changes.last().unwrap().gave_up_on, ["n1"]);
    for _ in 0..2 {
        complete_but_unread(&mut fleet, [1]);
        assert_eq!((fleet.margin(), fleet.shares()[1].unready), (2, unread_by(&fleet, 1)));
        advance(&mut fleet);
    }
    ready(&mut fleet, [1]);
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn a_holder_that_finds_damage_is_waited_for_only_until_the_bound() {
    let mut fleet = changing();
    unready(&mut fleet, 1);
    ready(&mut fleet, 2..=10);
    assert!(fleet.change().is_some());
    settle_at_the_bound(&mut fleet);
    assert_eq!((fleet.change(), fleet.margin()), (None, 2));
}

/// If its disk took no writes then, its index has the rotten slivers again.
#[test]
fn a_holder_that_restarts_before_it_has_healed_what_it_found_reads_again() {
    let mut fleet = changing();
    unready(&mut fleet, 1);
    ready(&mut fleet, 2..=10);
    settle_at_the_bound(&mut fleet);
    fleet.join(fleet.member(NodeId(1)).profile.clone());
    complete_but_unread(&mut fleet, [1]);
    assert_eq!((unread_by(&fleet, 1), fleet.margin()), (fleet.shares()[1].held, 2));
    ready(&mut fleet, [1]);
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn the_unread_and_the_failed_are_together_at_most_f() {
    let mut fleet = changing();
    ready(&mut fleet, 4..=10);
    complete_but_unread(&mut fleet, [1, 2]);
    kill(&mut fleet, [3]);
    fleet.settle(Duration::from_secs(1 << 30), in_touch);
    assert!(fleet.change().is_some());
    ready(&mut fleet, [1]);
    settle_at_twice_the_bound(&mut fleet);
    assert_eq!((fleet.change(), fleet.margin()), (None, 0));
}

#[test]
fn a_successor_that_is_unread_releases_nobody_and_its_own_successor_inherits_the_failure() {
    let mut fleet = changing();
    ready(&mut fleet, 1..=9);
    complete_but_unread(&mut fleet, [10]);
    settle_at_twice_the_bound(&mut fleet);
    assert_eq!((fleet.change(), fleet.shares()[0].kept), (None, fleet.shares()[10].held));

    // The slices go back to the previous holder, whose copies may have rotted meanwhile.
    fleet.set_leaving(&["n0".into()], false).unwrap();
    fleet.set_leaving(&["n10".into()], true).unwrap();
    advance(&mut fleet);
    assert_eq!((fleet.margin(), unread_by(&fleet, 0)), (2, fleet.shares()[0].held));
}

#[test]
fn a_restart_keeps_what_was_read_but_another_disk_or_another_switch_does_not() {
    let mut fleet = changing();
    let held = fleet.shares()[1].held;
    ready(&mut fleet, [1, 2]);
    fleet.join(fleet.member(NodeId(1)).profile.clone());
    assert_eq!(unread_by(&fleet, 1), 0);
    fleet.note_lost_disk(NodeId(1));
    complete_but_unread(&mut fleet, [1]);
    assert_eq!((unread_by(&fleet, 1), fleet.margin()), (held, 2));

    assert_eq!(unread_by(&fleet, 2), 0);
    advance(&mut fleet);
    assert_eq!(unread_by(&fleet, 2), fleet.shares()[2].held);
}
