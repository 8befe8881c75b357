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
    a_gateway_that_is_itself_cut_off_opens_no_volume: "gateway-cut-off",
}
