//! Bugs that are still open. The changes, and their limits, are in `src/storm/known_bugs.rs`.

use std::process::Command;

use testkit::known_bug::expect_failure;

const GRID: &[&str] = &[];
const RED_STUFF: &[&str] = &["--red-stuff"];

/// Nearly every seed shows each bug, and the first that does ends the test.
fn simulate(bug: &str, code: &[&str]) {
    for seed in ["1", "2", "3", "4"] {
        let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
        let output = simulator.args([seed, "--known-bug", bug]).args(code).output().unwrap();
        let printed = String::from_utf8_lossy(&output.stdout);
        // The other lines have every figure, and so would match any symptom.
        assert!(output.status.success(), "{:?}", printed.lines().find(|it| it.contains("FAILED")));
    }
}

#[test]
fn new_holders_receive_little_more_than_they_store_however_low_the_rate() {
    expect_failure("simulator-6b", "bytes received", || simulate("all-leave-slowly", GRID));
}

#[test]
fn leavers_that_crash_one_by_one_cost_no_more_scans_with_several_volumes() {
    expect_failure("change-7b", "busiest helper", || simulate("one-by-one-in-volumes", RED_STUFF));
}
