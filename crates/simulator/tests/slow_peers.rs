//! Slow is neither dead nor worth waiting for. The changes are in `src/storm/slow_peers.rs`.

use std::process::Command;

fn simulate(how: &str, code: &[&str]) {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
    let output = simulator.args(["1", "--slow-peer", how]).args(code).output().unwrap();
    let printed = String::from_utf8_lossy(&output.stdout);
    let failure = printed.lines().find(|it| it.contains("FAILED"));
    assert!(output.status.success(), "{code:?}: {failure:?}");
}

macro_rules! tests {
    ($($test:ident: $how:literal,)*) => {$(
        #[test]
        fn $test() {
            simulate($how, &[]);
            simulate($how, &["--red-stuff"]);
        }
    )*};
}

tests! {
    a_helper_with_a_slow_disk_makes_no_successor_late: "disk",
    a_helper_with_a_busy_processor_makes_no_successor_late: "processor",
    a_helper_whose_disk_hangs_makes_no_successor_late: "hung",
    slow_helpers_hold_up_no_decode: "in-a-storm",
    a_slow_successor_holds_up_no_other: "successor",
    a_change_that_is_late_for_slow_helpers_names_them: "beyond-f",
    a_leaver_whose_reads_queue_is_copied_and_not_rebuilt: "leaver",
}

#[test]
fn a_leaver_that_trickles_is_gone_round_in_time_though_over_f_shards_move() {
    simulate("one-of-the-leavers", &[]);
}

#[test]
fn a_rack_of_slow_helpers_makes_no_successor_late() {
    simulate("rack", &[]);
}

#[test]
fn nor_does_such_a_rack_under_red_stuff() {
    simulate("rack", &["--red-stuff"]);
}
