//! Nodes on a saturated machine. The scenarios are in `src/storm/crowded.rs`.

use std::process::Command;

/// Every seed that was tried shows each bug, and the first that does ends the test.
fn simulate(args: &[&str]) {
    for seed in ["1", "2", "3"] {
        let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
        let output = simulator.args([seed, "--crowd"]).args(args).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        let failure = printed.lines().find(|it| it.contains("FAILED"));
        assert!(output.status.success(), "{failure:?}");
    }
}

#[test]
fn missed_writes_on_a_crowded_machine_get_no_node_called_dead() {
    simulate(&["missed-writes", "--red-stuff"]);
}

#[test]
fn a_flood_costs_little_throughput_no_read_and_nothing_afterwards() {
    simulate(&["flood"]);
}

#[test]
fn a_flood_leaves_a_change_with_crashes_within_its_bound() {
    simulate(&["flood-in-a-change"]);
}

#[test]
fn a_silent_coordinator_delays_no_request_by_half_a_second() {
    simulate(&["silent-coordinator"]);
}

#[test]
fn small_blobs_on_a_crowded_machine_are_rebuilt_within_the_bound() {
    simulate(&["small-blobs"]);
}

#[test]
fn so_are_those_whose_decodes_would_move_fewer_bytes() {
    simulate(&["small-blobs-on-many-shards"]);
}

#[test]
fn small_blobs_on_a_crowded_machine_are_decoded_within_the_bound() {
    simulate(&["small-blobs-decoded"]);
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::simulate;

    #[test]
    fn successors_on_a_crowded_machine_are_ready_within_the_bound() {
        expect_failure("C5", "not ready at the bound", || simulate(&["rebuilders", "--red-stuff"]));
    }

    #[test]
    fn a_rebuild_from_many_small_helpers_takes_little_more_traffic_than_its_size() {
        expect_failure("E8", "bytes received", || simulate(&["small-nodes", "--red-stuff"]));
    }
}
