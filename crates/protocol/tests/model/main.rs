//! Every interleaving of an upload, two epoch changes and any failures within f, on the real state
//! machine. `journal/model-check.md` has the figures, and `--nocapture` prints them afresh.

mod chain;
mod fence;
mod freed;
mod marks;
mod read_leases;
mod rot;
mod shared_extent;
mod steps;
mod world;

use stateright::{Checker, Model};

use crate::{
    steps::{FINISHES, Lapse, SAFE, Scenario},
    world::Committee,
};

/// Two slices move to new nodes, and one of them comes back.
const OUT_AND_BACK: &[Committee] = &[[0, 1, 2, 3], [4, 5, 2, 3], [0, 5, 2, 3]];

/// Or it moves on to a third node, and two earlier holders may have to keep it.
const ONWARD: &[Committee] = &[[0, 1, 2, 3], [4, 5, 2, 3], [6, 5, 2, 3]];

fn assert_holds(committees: &'static [Committee], laggard: u32) {
    search(Scenario { committees, laggard, has_detour: false, lapse: None });
}

fn search(scenario @ Scenario { laggard, .. }: Scenario) {
    let checker = scenario.checker().threads(4).spawn_bfs().join();
    println!("node {laggard} lagging: {} states", checker.unique_state_count());
    if let Some((property, path)) = checker.discoveries().into_iter().next() {
        panic!("not so that {property}, after {:?}", path.into_actions());
    }
}

/// One thread, so that the counterexample is a shortest one.
fn assert_breaks(lapse: Lapse, property: &'static str) {
    let has_detour = lapse == Lapse::ReleasesUnknownVolumes;
    let scenario =
        Scenario { committees: OUT_AND_BACK, laggard: 0, has_detour, lapse: Some(lapse) };
    let checker = scenario.checker().spawn_bfs().join();
    let steps = checker.discovery(property).expect("a counterexample").into_actions();
    println!("{lapse:?}, after {} states: {steps:?}", checker.unique_state_count());
}

#[test]
fn the_rules_hold_while_a_node_that_leaves_and_returns_lags() {
    assert_holds(OUT_AND_BACK, 0);
}

#[test]
fn the_rules_hold_while_a_node_that_comes_and_goes_lags() {
    assert_holds(ONWARD, 4);
}

#[test]
fn the_rules_hold_while_a_node_that_stays_lags() {
    assert_holds(OUT_AND_BACK, 2);
}

#[test]
fn the_rules_hold_for_a_volume_that_opens_before_a_change_or_during_it() {
    for laggard in [0, 2, 4] {
        search(Scenario { committees: &OUT_AND_BACK[..2], laggard, has_detour: true, lapse: None });
    }
}

#[test]
fn releasing_a_volume_that_a_node_has_yet_to_hear_of_loses_a_stripe() {
    assert_breaks(Lapse::ReleasesUnknownVolumes, SAFE);
}

#[test]
fn without_rule_1_a_stripe_is_lost() {
    assert_breaks(Lapse::OldAcksCount, SAFE);
}

#[test]
fn without_either_half_of_rule_2_a_stripe_is_lost() {
    assert_breaks(Lapse::CollectsOpenLeases, SAFE);
    assert_breaks(Lapse::CertifiesClosedLeases, SAFE);
}

#[test]
fn without_rule_3_a_stripe_is_lost() {
    assert_breaks(Lapse::UnmovedStayReady, SAFE);
}

#[test]
fn releasing_before_the_finish_loses_a_stripe() {
    assert_breaks(Lapse::ReleasesBeforeFinish, SAFE);
}

#[test]
fn releasing_a_later_tenure_loses_a_stripe() {
    assert_breaks(Lapse::ReleasesAnyTenure, SAFE);
}

#[test]
fn without_liveness_a_change_waits_for_the_dead() {
    assert_breaks(Lapse::NoLiveness, FINISHES);
}
