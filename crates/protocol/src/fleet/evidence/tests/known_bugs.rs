//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use testkit::known_bug::expect_failure;

use super::*;

/// `epoch advance` carries out the plan, whether or not a change would start by itself.
#[test]
fn an_operators_change_in_a_partition_replaces_no_healthy_node() {
    let mut watch = Watch::new();
    watch.run(30, 5, Behaviour::Silent);
    assert!(watch.evidence.is_outage());
    let replaced = watch.fleet.plan(&[], watch.now).map_or(0, |it| it.forecast.leaving.len());
    expect_failure("E5a", "are replaced", || {
        assert_eq!(replaced, 0, "nodes that are only cut off are replaced");
    });
}

/// Node 0 is away for 7 s. For the next 4 no coordinator hears anybody, and then a change is due.
#[test]
fn a_short_outage_of_the_coordinators_adds_to_no_nodes_silence() {
    let is_replaced = |unheard| {
        let mut watch = Watch::new();
        watch.run(1000, 0, Behaviour::Well);
        watch.run(7, 1, Behaviour::Silent);
        watch.run(4, unheard, Behaviour::Silent);
        watch.trigger().is_some() && watch.replaced() > 0
    };
    assert!(!is_replaced(0));
    let is_replaced = is_replaced(12);
    expect_failure("E5b", "is replaced", || {
        assert!(!is_replaced, "a node is replaced for a fault of 7 s");
    });
}
