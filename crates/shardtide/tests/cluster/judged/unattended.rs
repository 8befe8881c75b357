//! Nobody operates the cluster. It must replace the nodes that are sick, and no others.

use std::{thread::sleep, time::Duration};

use protocol::report::{NodeState, Status};
use rand::seq::SliceRandom;
use testkit::{
    fault::{Kind, Role},
    history::Conditions,
};

use super::{eventually, wait_for};
use crate::harness::{DEAD_AFTER, Judged, draw, isolated, nodes};

const SICKNESSES: [Kind; 6] =
    [Kind::Uncallable, Kind::CrashLoop, Kind::NoWrites, Kind::NoReads, Kind::Overstay, Kind::Kill];

/// A node holds one shard, or two while spares are lacking. So twelve sick nodes are within f, as
/// are those of two rounds in one committee.
const WIDE: &str = "--nodes 40 --shards 40 --tolerate 13";

#[test]
fn ten_changes_in_a_row_replace_nodes_with_every_sickness_and_refuse_nothing() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up(&format!("{WIDE} --auto-epoch 6s"));
    // Those that have been replaced stay sick, and must never be given shards again.
    let mut faults = vec![];
    let sick = cluster.gently(|| {
        let mut sick = vec![];
        for _ in 0..10 {
            cluster.add(SICKNESSES.len());
            let victims = cluster.victims::<{ SICKNESSES.len() }>();
            faults.extend(
                victims.iter().zip(SICKNESSES).map(|(name, kind)| cluster.inject(name, kind)),
            );
            sick.extend(victims);
            eventually("the sick nodes are replaced", || hold_nothing(&cluster.status(), &sick));
        }
        sick
    });
    cluster.await_full_margin();
    let status = cluster.status();
    assert!(status.epoch.0 > 10 && hold_nothing(&status, &sick), "{status:?}");
    assert!(status.nodes.iter().all(|node| !node.leaving));
    cluster.judge();
}

fn hold_nothing(status: &Status, names: &[String]) -> bool {
    status.nodes.iter().all(|node| node.shards == 0 || !names.contains(&node.name))
}

/// Lets changes go by, each with spares that it could use. The judge has seen those before too.
fn nobody_is_replaced(cluster: Judged) {
    cluster.await_full_margin();
    let epoch = cluster.status().epoch.0;
    let settled = |status: &Status| status.epoch.0 >= epoch + 2 && !status.changing;
    let status = wait_for("two more changes", || Some(cluster.status()).filter(settled));
    assert!(status.nodes.iter().all(|it| it.state == NodeState::Active), "{status:?}");
    cluster.judge();
}

/// A change is overdue when it heals, and the nodes come back one by one.
#[test]
fn a_partition_of_the_coordinators_gets_no_node_replaced() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up("--nodes 20 --shards 100 --tolerate 20 --auto-epoch 4s");
    cluster.start_load();
    for in_touch in [0, 5] {
        let cut_off = &nodes(in_touch..20);
        let coordinators = cluster.listing().names(Role::Coordinator);
        let split = |name: &String| cluster.faults.cut_off(name, Kind::Split, cut_off).unwrap();
        let faults: Vec<_> = coordinators.iter().map(split).collect();
        sleep(5 * DEAD_AFTER);

        // Fewer than 2f shards are the last to return, within dead-after of the rest.
        let mut stragglers = cut_off.clone();
        stragglers.shuffle(&mut draw::dice());
        let lag =
            |name: &String| cluster.faults.cut_off(name, Kind::Split, &stragglers[..3]).unwrap();
        let lags: Vec<_> = coordinators.iter().map(lag).collect();
        drop(faults);
        sleep(Duration::from_secs(1));
        lags.into_iter().for_each(|fault| cluster.heal(fault));
        cluster.await_full_margin();
    }
    nobody_is_replaced(cluster);
}

#[test]
fn a_bad_link_of_one_gateway_gets_no_node_replaced() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up("--nodes 20 --shards 100 --tolerate 20 --auto-epoch 4s");
    cluster.driver.move_to_own_group("gateway-0").expect("this test needs root");
    cluster.start_load();
    cluster.run.period(Conditions::Gentle, || {
        let fault = cluster.faults.cut_off("gateway-0", Kind::BadLink, &nodes(0..4)).unwrap();
        let epoch = cluster.status().epoch.0;
        sleep(8 * DEAD_AFTER);
        eventually("changes go by", || cluster.status().epoch.0 >= epoch + 2);
        cluster.heal(fault);
    });
    nobody_is_replaced(cluster);
}
