//! Rot that is aimed at a cluster which reads back in turns.

use std::process::Command;

fn simulate(arguments: &[&str]) {
    let output = Command::new(env!("CARGO_BIN_EXE_simulator")).args(arguments).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stdout));
}

#[test]
fn rot_in_one_stripe_does_not_add_up_over_the_epochs() {
    simulate(&["0..8", "--turns", "one-stripe"]);
}

#[test]
fn a_slice_in_which_a_turn_finds_rot_is_healed_whole() {
    simulate(&["0..4", "--turns", "whole-slices"]);
}

#[test]
fn sums_bring_back_a_stripe_that_has_lost_too_much_for_a_decode() {
    simulate(&["0..4", "--turns", "beyond-decoding"]);
}

#[test]
fn turns_keep_every_promise_about_faults_that_show() {
    simulate(&["0..16", "--case", "in-turns"]);
}
