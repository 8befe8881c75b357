//! An edit takes effect once, and undoes no later one. The cases are in `tests/s3`.

use crate::harness::{Cluster, Ledger, draw, shell};

on_both_ledgers!(no_try_that_comes_late_or_twice_undoes_an_edit);

/// The order is the ledger's matter. With more nodes and shards, most of the time goes to storing slivers.
const SMALL: &str = "--nodes 5 --shards 20 --tolerate 4 --dead-after 1h";

fn run(ledger: Ledger, script: &str) -> String {
    run_with(ledger, SMALL, script)
}

fn run_with(ledger: Ledger, flags: &str, script: &str) -> String {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    shell(&Cluster::up_on(ledger, flags), &format!("python3 -B '{tests}'/{script}"))
}

fn no_try_that_comes_late_or_twice_undoes_an_edit(ledger: Ledger) {
    run(ledger, "late_tries.py");
}

#[test]
fn the_upload_that_began_last_wins() {
    run(Ledger::Sqlite, "passed_uploads.py");
}

#[test]
fn no_model_client_undoes_a_write_that_began_later() {
    let flags = format!("{SMALL} --gateways 2 --coordinators 2");
    run_with(Ledger::Sqlite, &flags, &format!("model_clients.py {} 3", draw::any::<u32>()));
}

#[test]
fn no_edit_undoes_a_later_one_in_a_plain_bucket() {
    run(Ledger::Sqlite, "every_pair.py plain");
}

#[test]
fn no_edit_undoes_a_later_one_in_a_versioned_bucket() {
    run(Ledger::Sqlite, "every_pair.py versioned");
}

#[test]
fn no_edit_undoes_a_later_one_in_a_suspended_or_a_locked_bucket() {
    run(Ledger::Sqlite, "every_pair.py suspended locked");
}

#[test]
fn no_write_is_refused_when_every_node_is_replaced() {
    run_with(Ledger::Sqlite, "--nodes 10 --shards 40 --tolerate 8 --gateways 8", "new_fleet.py");
}

#[test]
fn nothing_from_before_a_rebuild_replaces_a_later_master() {
    run(Ledger::Sqlite, "across_a_rebuild.py");
}

mod known_bugs {
    use std::thread;

    use testkit::known_bug::expect_failure;

    use super::*;
    use crate::harness::{Blob, eventually, nodes};

    fn expect_no_master(bug: &str) {
        let found = run(Ledger::Sqlite, &format!("known_disorder.py {bug}"));
        expect_failure(bug, "no master", || {
            assert!(found.contains("the master"), "the key has no master")
        });
    }

    #[test]
    fn the_second_of_two_equally_late_tries_replaces_no_later_master() {
        expect_no_master("late-call");
    }

    #[test]
    fn a_link_that_was_held_up_replaces_no_later_master() {
        expect_no_master("undated-call");
    }

    #[test]
    fn the_slower_of_two_clocks_with_one_token_can_put_a_file_of_the_same_size() {
        expect_no_master("shared-token");
    }

    #[test]
    fn an_upload_that_is_lost_just_before_its_commit_is_not_certified() {
        // On a busy machine the gateway may give up on the frozen coordinator, and that shows nothing.
        let is_certified = (0..3).any(|_| certifies_a_lost_blob());
        expect_failure("last-second", "was certified", || {
            assert!(!is_certified, "a lost blob was certified")
        });
    }

    fn certifies_a_lost_blob() -> bool {
        let cluster = Cluster::up(SMALL);
        let (blob, all, coordinator) =
            (Blob::random(1 << 20), nodes(0..5), ["coordinator-0".to_owned()]);
        cluster.put(&Blob::random(1));
        let answer = thread::scope(|scope| {
            cluster.freeze(&coordinator);
            let upload = scope.spawn(|| cluster.try_put(&blob).unwrap().status());
            let has_slivers = |name: &String| cluster.gauge(name, "stored_bytes", "") > 200_000;
            eventually("every node has its slivers", || {
                upload.is_finished() || all.iter().all(has_slivers)
            });
            all.iter().for_each(|name| cluster.rot(name));
            cluster.thaw(&coordinator);
            upload.join().unwrap()
        });
        answer.is_success() && !cluster.get(&blob).bytes().is_ok_and(|it| it == blob.bytes())
    }
}
