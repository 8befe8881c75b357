//! A fleet to which release 0.2.0 has given a narrow set of mark replicas: five of forty, with f = 1.

use super::*;
use crate::upgrade::Upgrade;

/// Also gives the nodes of that set.
fn narrowed() -> (Fleet, Vec<usize>) {
    let Fleet { cluster, settings, .. } = formed();
    let mut fleet = Fleet::new(cluster, Code::red_stuff(40, 1).unwrap(), settings);
    (0..40).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    replace(&mut fleet, 0..0, 1);
    ready(&mut fleet, 0..40);
    (fleet.version, fleet.mark_shards) = (ClusterVersion(11), Some(5));
    let set = fleet.mark_replicas()[0].keys().map(|it| it.index()).collect();
    (fleet, set)
}

/// Three of the set die and are replaced. All the other nodes note that, and are ready.
fn lose_three(fleet: &mut Fleet, set: &[usize]) {
    kill(fleet, set[..3].iter().copied());
    for &node in &set[..3] {
        add(fleet, &format!("n{}", fleet.members.len()));
        fleet.members[node].leaving = true;
    }
    replace(fleet, 0..0, 50);
    let living = (0..43).filter(|&it| !set[..3].contains(&(it as usize)));
    for _pass in 0..2 {
        fleet.note_marks(&living.clone().map(|it| (NodeId(it), CommitNumber(50))).collect());
        ready(fleet, living.clone());
    }
}

#[test]
fn marks_are_stored_on_the_narrow_set_and_collected_from_all() {
    let (fleet, set) = narrowed();
    assert_eq!((set.len(), fleet.mark_tally().replicas().len()), (5, 40));
    assert!(!is_enough(&fleet, |node| set.contains(&node.index())));
    assert_eq!(fleet.vouched(|node| set.contains(&node.index())), Some(false));
    assert!(!Fleet { mark_shards: Some(4), ..fleet }.is_well_formed());
}

#[test]
fn a_switch_ends_the_narrow_set_and_so_does_the_finish_of_the_upgrade() {
    let (mut switched, set) = narrowed();
    let mut finished = Fleet { version: ClusterVersion::V12, ..switched.clone() };
    replace(&mut switched, 0..0, 50);
    assert_eq!(switched.mark_replicas()[0].len(), 5);
    switched.note_marks(&set.iter().map(|&it| (NodeId(it as u32), CommitNumber(50))).collect());
    for fleet in [&mut switched, &mut finished] {
        fleet.settle(NOW, in_touch);
        assert!(matches!(&fleet.mark_replicas()[..], [all] if all.len() == 40));
    }
}

#[test]
fn after_the_upgrade_nothing_waits_for_a_narrow_set_that_is_lost() {
    let (mut fleet, set) = narrowed();
    fleet.version = ClusterVersion::V12;
    lose_three(&mut fleet, &set);
    assert!(fleet.change().is_none());
    assert!(is_enough(&fleet, |node| !set[..3].contains(&node.index())));
}

/// They could return, and vouch for a backup to a gateway of 0.2.0.
#[test]
fn before_that_it_is_awaited_but_does_not_keep_the_upgrade_from_being_finished() {
    let (mut fleet, set) = narrowed();
    lose_three(&mut fleet, &set);
    fleet.settle(LATE, in_touch);
    assert!(fleet.awaits_dead_mark_replicas() && fleet.change().is_some());

    let blockers = |fleet: &Fleet| Upgrade::new(fleet, &[]).blockers(ClusterVersion::V12).len();
    assert_eq!(blockers(&fleet), 40);
    for member in fleet.members.iter_mut().filter(|it| !it.is_dead()) {
        member.newest_version = ClusterVersion::V12;
    }
    assert_eq!(blockers(&fleet), 0);
    assert!(is_enough(&fleet, |node| !set[..3].contains(&node.index())), "the command needs marks");
    fleet.version = ClusterVersion::V12;
    fleet.settle(LATE, in_touch);
    assert!(fleet.outgoing.is_empty());
}

#[test]
fn a_narrow_set_that_cannot_write_is_awaited_like_a_dead_one() {
    let (mut fleet, set) = narrowed();
    replace(&mut fleet, 0..40, 50);
    for &node in &set[..3] {
        assert!(!fleet.awaits_dead_mark_replicas());
        sicken(&mut fleet, [node], Fault::WriteErrors);
    }
    assert!(fleet.awaits_dead_mark_replicas());
    assert!(!fleet.witnesses.is_empty());
    fleet.trust_ledger();
    assert!(fleet.witnesses.is_empty());
    assert!(fleet.outgoing.is_empty());
}
