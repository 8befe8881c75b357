//! Every disk's reads lie for a while, as on shared storage, and no probe can tell. Nodes read,
//! restart and begin a change meanwhile. No stored byte changes, so nothing may be lost.

use std::rc::Rc;

use protocol::{Scheme, fsck::FsckScope, to_coordinator::Retire};
use rand::{random, random_bool};
use store::memory::Lie;
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Shape, advance_once, await_status};
use crate::{
    cluster::{Cluster, eventually},
    report::Failure,
    scenario::one_of,
    server::Server,
    world::seconds,
};

pub async fn run(shape: Shape, scheme: Scheme) -> Option<Failure> {
    let mut scenario = shape.scenario(scheme);
    (scenario.settings.repair_rate, scenario.settings.delete_after) =
        (Some(1 << 30), seconds(600.0));
    let cluster = Cluster::start(scenario);
    shape.fill(&cluster).await;
    let nodes = cluster.all(Role::Node);
    nodes.iter().for_each(|node| node.note_damaged());
    cluster.add_node();
    await_status(&cluster, |it| it.nodes.len() == shape.nodes + 1).await;
    let retire = Retire { names: vec![nodes[0].name().into()], undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");

    let (fails, share) = (random(), one_of(&[1.0, 1.0, 0.5, 0.1]));
    for node in &nodes {
        node.machine.disk.state().lie = Some(Lie { fails, share, seed: random() });
    }
    advance_once(&cluster, &mut None).await;
    for _ in 0..3 {
        sleep(seconds(10.0)).await;
        let restarted = Vec::from_iter(nodes.iter().filter(|_| random_bool(0.3)));
        restarted.iter().for_each(|node| node.stop());
        sleep(seconds(1.0)).await;
        restarted.iter().for_each(|node| node.start(&cluster));
    }
    sleep(seconds(10.0)).await;
    let has_noticed = |node: &Rc<Server>| {
        node.store().is_some_and(|store| store.stats().rotten > 0 || store.has_set_aside())
    };
    assert!(nodes.iter().any(has_noticed), "no node has met the fault");
    nodes.iter().for_each(|node| node.machine.disk.state().lie = None);

    eventually("what a disk has lied about comes back", 300.0, async || {
        let found = cluster.fsck(FsckScope::Everything).await?.found;
        (found.degraded == 0 && found.unreadable == 0).then_some(()).ok_or(format!("{found:?}"))
    })
    .await;
    await_status(&cluster, |it| !it.changing && it.lost_blobs.is_empty()).await;
    None
}
