//! A holder that has failed makes no change late. The changes are in `src/storm/failed_holders.rs`.

use std::process::Command;

fn simulate(seed: u64, how: &str, code: &[&str]) {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
    simulator.args([&seed.to_string(), "--failed-holder", how]).args(code);
    let output = simulator.output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let failure = printed.lines().find(|it| it.contains("FAILED"));
    assert!(output.status.success(), "{code:?}: {failure:?}");
}

macro_rules! tests {
    ($($test:ident: $how:literal,)*) => {$(
        #[test]
        fn $test() {
            simulate(1, $how, &[]);
            simulate(1, $how, &["--red-stuff"]);
        }
    )*};
}

tests! {
    a_successor_that_was_down_makes_no_change_late: "returns",
    a_successor_that_was_frozen_makes_no_change_late: "thaws",
    a_successor_that_can_call_no_node_makes_no_change_late: "cut-off",
    a_successor_that_cannot_call_some_nodes_makes_no_change_late: "partly-cut-off",
    a_successor_whose_link_drops_large_packets_makes_no_change_late: "drops-large-packets",
    a_leaver_that_barely_runs_is_gone_round: "leaver-barely-runs",
    a_successor_whose_disk_hangs_makes_no_change_late: "hangs",
    a_stayer_whose_disk_hangs_makes_no_change_late: "stayer-hangs",
    healing_rot_leaves_the_helpers_time_to_read_back: "rots-twice",
    small_stripes_that_have_lost_a_whole_column_make_no_change_late: "loses-column",
    the_loss_of_a_whole_column_makes_no_change_late: "loses-column-at-rate",
}

#[test]
fn a_leaver_that_freezes_on_and_off_is_gone_round() {
    simulate(1, "leaver-stutters", &["--red-stuff"]);
}

#[test]
fn a_helper_that_is_slow_holds_up_no_rebuild() {
    simulate(1, "helper-is-slow", &["--red-stuff"]);
}

#[test]
fn the_loss_of_two_whole_columns_makes_no_change_late() {
    simulate(1, "loses-two-columns", &["--red-stuff"]);
}

#[test]
fn survivors_that_fail_while_they_decode_a_columns_checksums_make_no_change_late() {
    simulate(1, "loses-column-and-survivors", &["--red-stuff"]);
}

#[test]
fn a_successor_that_has_not_heard_of_the_switch_holds_up_no_decode() {
    simulate(1, "unaware", &[]);
}

#[test]
fn a_switch_during_decodes_stalls_no_successor() {
    simulate(1, "superseded", &[]);
}

#[test]
fn time_at_the_disk_does_not_keep_the_helpers_from_reading_back() {
    (1..=3).for_each(|seed| simulate(seed, "rots-on-busy-disks", &[]));
}

#[test]
fn on_flash_healing_two_epochs_of_rot_at_once_makes_no_change_late() {
    (1..=8).for_each(|seed| simulate(seed, "rots-on-flash", &[]));
}

#[test]
fn on_flash_healing_rot_while_f_shards_are_down_makes_no_change_late() {
    (1..=8).for_each(|seed| simulate(seed, "rots-and-crashes", &[]));
}

#[test]
fn healing_two_epochs_of_rot_at_once_makes_no_change_late() {
    (1..=32).for_each(|seed| simulate(seed, "rots-overlap", &[]));
}

#[test]
fn a_link_that_drops_large_packets_makes_no_short_change_late() {
    for code in [&["--red-stuff"][..], &[]] {
        (1..=4).for_each(|seed| simulate(seed, "drops-large-packets-early", code));
    }
}
