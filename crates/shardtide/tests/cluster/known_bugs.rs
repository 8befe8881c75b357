//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use protocol::report::NodeState;
use testkit::known_bug::expect_failure;

use crate::harness::{Cluster, SMALL, nodes};

#[test]
fn the_files_of_a_node_make_no_token_whether_it_works_or_has_retired() {
    let cluster = Cluster::up(SMALL);
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.await_state(&nodes(0..1), NodeState::Retired);

    for node in ["node-0", "node-1"] {
        let config = format!("cluster/config/{node}.toml");
        let ran = cluster.run(&format!("token create {node} --role admin --config {config}"));
        expect_failure("F1", "made an admin's token", || {
            assert!(ran.code != 0, "{config} made an admin's token");
        });
    }
}
