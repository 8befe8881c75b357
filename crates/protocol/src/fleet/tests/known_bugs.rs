//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

/// They will hold over f shards, so the change can't finish without them.
#[test]
fn the_bound_goes_by_the_disks_of_successors_too() {
    let mut fleet = formed();
    (10..15).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&Vec::from_iter((0..5).map(|nth| format!("n{nth}"))), true).unwrap();
    let usage = Usage {
        slice_bytes: vec![1000; fleet.committee.len()],
        disk_rates: [[Some(1000); 5], [Some(1000); 5], [Some(10); 5]].concat(),
        ..Usage::default()
    };
    let bound = fleet.plan_to_fit(&usage, NOW).unwrap().forecast.bound_seconds;
    // Each has to store 16 slices.
    let needed = 16.0 * 1000.0 / 10.0;
    expect_failure("C4", "the successors need", || {
        assert!(bound >= needed, "the successors need {needed} s, of a bound of {bound}");
    });
}
