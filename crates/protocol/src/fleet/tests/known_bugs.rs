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
