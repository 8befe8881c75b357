//! Faults that are aimed at read leases. planted-bugs.toml has the lapse that each would show.

use std::process::Command;

/// Gives whether it passed, and what it printed.
fn simulate(seeds: &str, attack: &str) -> (bool, String) {
    let mut simulator = Command::new(env!("CARGO_BIN_EXE_simulator"));
    let output = simulator.args([seeds, "--read-leases", attack]).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

fn passes(seeds: &str, attack: &str) {
    let (has_passed, printed) = simulate(seeds, attack);
    assert!(has_passed, "{printed}");
}

#[test]
fn a_lease_in_use_answers_every_read_and_has_every_upload() {
    passes("0..2", "calm");
}

#[test]
fn nodes_that_restart_wait_out_their_promises() {
    passes("0..4", "restarts");
}

#[test]
fn a_grant_that_is_held_up_gives_no_lease() {
    passes("0..2", "late-grants");
}

#[test]
fn an_old_committee_stays_until_its_promises_have_ended() {
    passes("0..2", "switch");
}

#[test]
fn a_lease_that_begins_while_a_mark_is_being_stored_gets_it() {
    passes("0..2", "slow-store");
}

#[test]
fn a_writer_hears_a_rival_that_has_told_the_group_meanwhile() {
    passes("0..2", "rival");
}

#[test]
fn the_death_of_four_members_holds_up_writes_once() {
    passes("0..2", "dead-members");
}

#[test]
fn a_stale_lease_takes_six_clocks_that_stand_still() {
    passes("0..2", "stopped-clocks");
    let (has_passed, printed) = simulate("0", "six-stopped-clocks");
    assert!(!has_passed && printed.contains("no read lease lacks"), "{printed}");
}
