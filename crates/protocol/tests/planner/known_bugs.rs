//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

/// Eleven racks are 85% full, and one of them gets thirty more nodes.
#[test]
fn nodes_in_one_rack_get_a_full_fleet_out() {
    let mut fleet = Fleet::new(1000, 100);
    fleet.add_equal(10);
    fleet.add(TB, Some(0));
    fleet.change().unwrap();
    fleet.volumes[0].slice_bytes = TB / 107;
    (0..30).for_each(|_| fleet.add(TB, Some(0)));
    fleet.change().unwrap();
    expect_failure("racks-full", "still refused", || {
        assert!(fullest(&fleet) < 0.8, "uploads are still refused");
    });
}
