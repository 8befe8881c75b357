//! Racks that go away and come back. The runs are in `src/storm/outages.rs`.

use std::process::Command;

fn simulate(how: &str) {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
    let output = simulator.args(["1", "--outage", how]).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

macro_rules! tests {
    ($($test:ident: $how:literal,)*) => {$(
        #[test]
        fn $test() {
            simulate($how);
        }
    )*};
}

tests! {
    uploads_whose_first_stripes_are_in_a_volume_that_is_away_copy_them_or_wait: "halfway",
    a_rack_that_is_away_for_five_minutes_fetches_only_what_it_missed: "blip",
    a_rack_that_returns_while_it_is_being_replaced_gets_its_slices_back: "back-in-a-change",
    a_rack_that_returns_after_it_was_replaced_gets_its_slices_back: "back-after-a-change",
    uploads_go_round_two_racks_that_are_cut_off: "fifth",
    uploads_go_round_a_frozen_rack_and_one_more_node: "rack-and-a-node",
    racks_that_flap_open_one_volume_and_start_no_change: "flapping",
    a_detour_leaves_a_running_change_alone: "in-a-change",
    no_rack_is_let_go_while_one_that_has_rebooted_still_misses_uploads: "rolling-reboot",
    a_rack_of_a_large_fleet_gets_what_it_has_missed_from_the_gateway: "large-fleet",
    a_gateway_that_is_itself_cut_off_opens_no_volume: "gateway-cut-off",
    a_ledger_that_catches_up_finds_a_detour_and_its_blobs: "then-a-failover",
    a_scan_finds_a_detour_and_its_blobs: "then-a-rebuild",
}
