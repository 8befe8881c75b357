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

/// Two leavers are dead at the switch, and then the successors of two others die. That is f shards
/// of each committee.
#[test]
fn a_successor_that_lacks_only_older_stripes_counts_only_in_the_old_committee() {
    let mut fleet = formed();
    (10..14).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&["n0", "n1", "n2", "n3"].map(String::from), true).unwrap();
    kill(&mut fleet, [0, 1]);
    advance(&mut fleet);
    assert_eq!(fleet.margin(), 0);
    let others_successors = [2, 3].map(|leaver| {
        let mut all = fleet.committee.iter().flatten();
        all.find(|it| it.previous_holders == [NodeId(leaver)]).unwrap().holder.index()
    });
    kill(&mut fleet, others_successors);
    expect_failure("plan-1c", "the margin is -4", || {
        assert!(fleet.margin() == 0, "the margin is {}", fleet.margin());
    });
}

/// As a ledger of d0dc5ecb is, after an upgrade.
fn upgraded() -> Fleet {
    Fleet { first_repair_rate: None, ..formed() }
}

fn with_rate(fleet: &Fleet, rate: u64) -> Settings {
    Settings { repair_rate: Some(rate), ..fleet.settings }
}

/// Two commands have set the files' rates, and a third has replaced them.
#[test]
fn two_coordinators_whose_rates_were_right_before_an_upgrade_both_start() {
    let mut fleet = upgraded();
    [1, 2, 3].into_iter().for_each(|rate| fleet.set_repair_rate(Some(rate), Duration::ZERO));
    for rate in [1, 2] {
        fleet.take_settings(with_rate(&fleet, rate), Duration::ZERO);
    }
    expect_failure("sixth-2", "the second is refused", || {
        assert!(fleet.has_had_repair_rate(Some(2)), "the second is refused");
    });
}

#[test]
fn a_rate_that_the_backup_of_an_upgraded_ledger_lacks_is_obeyed_or_refused() {
    let mut rebuilt = formed();
    rebuilt.inherit_repair_rates(Some(&upgraded()));
    rebuilt.take_settings(with_rate(&rebuilt, 2), Duration::ZERO);
    expect_failure("sixth-5b", "it only warns", || {
        let is_obeyed = rebuilt.settings.repair_rate == Some(2);
        assert!(is_obeyed || !rebuilt.has_had_repair_rate(Some(2)), "it only warns");
    });
}

#[test]
fn no_file_undoes_a_command_to_lift_the_limit_after_a_rebuild_with_no_backup() {
    let history = crate::History::recovered(crate::CommitNumber(1), vec![]);
    let mut rebuilt = Fleet { history, settings_are_chosen: false, ..formed() };
    rebuilt.inherit_repair_rates(None);
    rebuilt.replace_repair_rate(None, Duration::ZERO);
    rebuilt.take_settings(with_rate(&rebuilt, 2), Duration::ZERO);
    expect_failure("seventh-2", "the limit is back", || {
        assert!(rebuilt.settings.repair_rate.is_none(), "the limit is back");
    });
}
