//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

/// They will hold over f shards, so the change can't finish without them.
#[test]
fn the_bound_goes_by_the_disks_of_successors_too() {
    let mut fleet = formed();
    (10..15).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&Vec::from_iter((0..5).map(|nth| format!("n{nth}"))), true).unwrap();
    let usage = Usage {
        slice_bytes: vec![1000; fleet.committee.len()],
        disk_rates: [[Some(1000); 5], [Some(1000); 5], [Some(10); 5]].concat(),
        ..Usage::default()
    };
    let bound = fleet.plan_to_fit(&usage, NOW).unwrap().forecast.bound_seconds;
    // Each has to store 16 slices.
    let needed = 16.0 * 1000.0 / 10.0;
    expect_failure("C4", "the successors need", || {
        assert!(bound >= needed, "the successors need {needed} s, of a bound of {bound}");
    });
}

/// Nodes 0 to 5 are away for the switch. After the restore they are back, and nobody else is.
#[test]
fn nodes_that_missed_a_switch_do_not_vouch_for_a_backup_that_lacks_uploads() {
    let (mut backup, mut fleet) = (formed(), formed());
    kill(&mut fleet, 0..6);
    replace(&mut fleet, 0..6, 50);
    let stores_marks = |replicas: &mark_replicas::ReplicaSet| {
        let present = replicas.iter().filter(|(node, _)| node.0 >= 6);
        present.map(|(_, shards)| shards).sum::<usize>() >= fleet.mark_quorum()
    };
    let takes_uploads =
        is_enough(&fleet, |node| node.0 >= 6) && fleet.mark_replicas().iter().all(stores_marks);

    kill(&mut backup, 6..10);
    let is_believed = is_enough(&backup, |node| node.0 < 6);
    expect_failure("A3", "is believed", || {
        assert!(!(takes_uploads && is_believed), "a backup that lacks uploads is believed");
    });
}
