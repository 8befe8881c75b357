//! A short absence in a fleet so large that repair would be costly.

use std::rc::Rc;

use protocol::{Scheme, fsck::FsckScope};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, FAST, Shape, Storm, await_status, is_whole, judge, upload};
use crate::{cluster::Cluster, report::Failure, world::seconds};

const NODES: usize = 260;
const RACK: usize = 8;
const UPLOADS: usize = 18;

pub async fn run(scheme: Scheme) -> Option<Failure> {
    let shape = Shape { nodes: NODES, shards: NODES, blobs: 1, ..Storm::AtOnce.shape() };
    let mut scenario = shape.scenario(scheme);
    (scenario.settings.repair_rate, scenario.settings.dead_after) = (Some(FAST), seconds(10.0));
    let cluster = Cluster::start(scenario);
    shape.fill(&cluster).await;
    let rack = &cluster.all(Role::Node)[..RACK];

    rack.iter().for_each(|it| it.machine.freeze());
    upload_for_nine_seconds(&cluster).await;
    rack.iter().for_each(|it| it.machine.thaw());
    sleep(seconds(5.0)).await;
    let after_a_freeze = Counters::of(rack).rebuilt;

    rack.iter().for_each(|it| it.stop());
    upload_for_nine_seconds(&cluster).await;
    rack.iter().for_each(|it| it.start(&cluster));
    sleep(seconds(5.0)).await;
    let after_a_restart = Counters::of(rack).rebuilt;

    await_status(&cluster, is_whole).await;
    let found = cluster.fsck(FsckScope::Everything).await.expect("all is well").found;
    let missing = (1 + 2 * UPLOADS) as u64 - found.blobs;
    judge(&[
        ("bytes rebuilt after a freeze", after_a_freeze, 0.0),
        ("bytes rebuilt after a restart", after_a_restart, 0.0),
        ("blobs missing or degraded", (missing + found.degraded) as f64, 0.0),
    ])
}

async fn upload_for_nine_seconds(cluster: &Rc<Cluster>) {
    for _ in 0..UPLOADS {
        upload(cluster, 100_000).await;
        sleep(seconds(9.0 / UPLOADS as f64)).await;
    }
}
