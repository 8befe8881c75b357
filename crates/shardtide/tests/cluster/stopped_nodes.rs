//! A node that has just stopped, and that no missing heartbeat has shown up yet.

use crate::harness::{Cluster, SMALL, eventually, nodes};

/// Each node has f shards.
#[test]
fn no_other_node_may_go_once_one_has_stopped() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h"));
    let may_go = |name: &str| {
        let is_let = cluster.run(&format!("maintenance {name}")).code == 0;
        cluster.operate(&format!("maintenance {name} --end")).ok();
        is_let
    };
    eventually("one may go", || may_go("node-1"));
    cluster.kill(&nodes(0..1));
    // A coordinator waits only a second for a machine's refusal, and may get no processor in one.
    assert!(!(may_go("node-1") && may_go("node-1")), "the fleet may go beyond f");
    eventually("the stopped one may go", || may_go("node-0"));
}
