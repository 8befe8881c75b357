//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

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

/// Every node that has the data is up.
#[test]
fn names_can_be_read_while_over_2f_shards_are_on_dead_newcomers() {
    let mut fleet = formed();
    replace(&mut fleet, 0..6, 50);
    kill(&mut fleet, 10..16);
    let mut tally = fleet.mark_tally();
    (0..10).for_each(|node| tally.count(NodeId(node)));
    expect_failure("recovery-8e", "too few", || {
        assert!(tally.meets_every_mark(), "too few nodes are heard for a read of a name");
    });
}
