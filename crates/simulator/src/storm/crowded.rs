//! Nodes that share a saturated machine, where every packet waits its turn. Some of these show bugs
//! that are still open.

use std::rc::Rc;

use clap::ValueEnum;
use protocol::{
    Scheme,
    fleet::Fleet,
    report::{NodeState, NodeStatus},
    to_coordinator::Retire,
};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, Storm, advance_once, await_status, judge, slow_peers::column_mates};
use crate::{
    cluster::Cluster,
    flood::Editors,
    report::Failure,
    server::Server,
    world::{Route, seconds},
};

const NODES: usize = 50;

/// What the machine can take for each of its nodes. Heartbeats and probes need about a quarter.
const PACKETS_A_SECOND: f64 = 30.0;

#[derive(Clone, Copy, ValueEnum)]
pub enum Crowd {
    /// The whole fleet shares a machine, and each node lacks one stripe
    MissedWrites,
    /// The whole fleet shares a machine, and is offered five times the uploads that it can save
    Flood,
    /// The same during a change whose leavers crash
    FloodInAChange,
    /// Each coordinator in turn falls silent towards the gateways, under a steady load
    SilentCoordinator,
    /// C5: the successors share a machine, and their leavers crash
    Rebuilders,
    /// A few nodes share a machine, and rebuild one's slivers of many small blobs
    SmallBlobs,
    /// The same with so many shards that a decode would move fewer bytes than the sums do
    SmallBlobsOnManyShards,
    /// The same with two dead nodes whose shards have no sums, so that the blobs are decoded
    SmallBlobsDecoded,
    /// E8: each of many helpers has little to give. That takes no crowd
    SmallNodes,
}

impl Crowd {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        let (nodes, shards, blobs, rate) = match self {
            Crowd::SmallBlobs => (11, 100, 400, 50 << 20),
            Crowd::SmallBlobsOnManyShards => (11, 500, 300, 50 << 20),
            Crowd::SmallBlobsDecoded => (21, 500, 300, 50 << 20),
            Crowd::SmallNodes => (100, 100, 1, 1 << 20),
            Crowd::Flood | Crowd::FloodInAChange | Crowd::SilentCoordinator => {
                (20, 20, 10, 1 << 20)
            }
            _ => (NODES, NODES, 10, 1 << 20),
        };
        let blob_bytes = if let Crowd::SmallNodes = self { 1_000_000 } else { 10_000 };
        let shape = Shape { nodes, shards, blobs, blob_bytes, ..Storm::AtOnce.shape() };
        let mut scenario = shape.scenario(scheme);
        scenario.settings.repair_rate = Some(rate);
        if let Crowd::Flood | Crowd::FloodInAChange = self {
            scenario.gateways = 2;
        }
        if let Crowd::SilentCoordinator = self {
            (scenario.gateways, scenario.coordinators) = (2, 3);
        }
        let cluster = Cluster::start(scenario);
        let stripes = shape.fill(&cluster).await;
        let (nodes, f) = (cluster.all(Role::Node), cluster.scenario.code.tolerance());
        match self {
            Crowd::MissedWrites => {
                crowd(&cluster, &nodes);
                for (stripe, nodes) in stripes.iter().zip(nodes.chunks(f)) {
                    for store in nodes.iter().filter_map(|node| node.store()) {
                        for slice in store.slices() {
                            if slice.volume == stripe.id.volume {
                                let lose = store.remove(slice, [stripe.id.number].into());
                                lose.await.expect("its disk is sound");
                            }
                        }
                    }
                }
                let failed = most_failed(&cluster, 60.0).await;
                let lacks = |node: &&Rc<Server>| Counters::of(&[Rc::clone(node)]).rebuilt == 0.0;
                judge(&[
                    ("healthy nodes that counted as failed", failed, 0.0),
                    ("nodes that have not healed", nodes.iter().filter(lacks).count() as f64, 0.0),
                ])
            }
            Crowd::Flood => flood(&cluster, &[]).await,
            Crowd::FloodInAChange => flood(&cluster, &nodes[..f]).await,
            Crowd::SilentCoordinator => silent_coordinator(&cluster).await,
            Crowd::Rebuilders => rebuilders(&cluster, &nodes[..f]).await,
            Crowd::SmallBlobs | Crowd::SmallBlobsOnManyShards => {
                small_blobs(&cluster, &nodes[..1]).await
            }
            Crowd::SmallBlobsDecoded => {
                let fleet = cluster.fleet().expect("it has uploaded");
                let in_columns = |other: &&Rc<Server>| {
                    let mates = column_mates(&fleet, &stripes[0], nodes[0].name());
                    mates.iter().filter(|&&it| Some(it) == fleet.find(other.name())).count()
                };
                let other = nodes[1..].iter().max_by_key(in_columns).expect("there are more");
                small_blobs(&cluster, &[nodes[0].clone(), other.clone()]).await
            }
            Crowd::SmallNodes => small_nodes(&cluster, &nodes[..f]).await,
        }
    }
}

fn crowd(cluster: &Cluster, nodes: &[Rc<Server>]) {
    let names = nodes.iter().map(|it| it.name().to_owned()).collect();
    let each_packet = seconds(1.0 / (PACKETS_A_SECOND * nodes.len() as f64));
    cluster.world.network.share_machine(names, each_packet);
}

/// The most nodes that have failed at once, by the ledger, in the next so many seconds.
async fn most_failed(cluster: &Cluster, within: f64) -> f64 {
    let failed = |fleet: &Fleet| fleet.members.iter().filter(|it| it.has_failed()).count();
    let mut most = 0;
    for _ in 0..100 {
        sleep(seconds(within / 100.0)).await;
        most = most.max(failed(&cluster.fleet().expect("it has uploaded")));
    }
    most as f64
}

/// Retires these, and gives their successors.
async fn replace(cluster: &Rc<Cluster>, leavers: &[Rc<Server>]) -> Vec<Rc<Server>> {
    let newcomers = Vec::from_iter(leavers.iter().map(|_| cluster.add_node()));
    await_status(cluster, |it| it.nodes.len() == cluster.all(Role::Node).len()).await;
    let retire = Retire { names: leavers.iter().map(|it| it.name().into()).collect(), undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");
    newcomers
}

/// The `leavers`, if there are any, crash in a change that begins in the middle of the flood.
async fn flood(cluster: &Rc<Cluster>, leavers: &[Rc<Server>]) -> Option<Failure> {
    if !leavers.is_empty() {
        replace(cluster, leavers).await;
    }
    let names = cluster.all(Role::Node).iter().map(|it| it.name().to_owned()).collect();
    cluster.world.network.share_machine(names, seconds(0.001));
    let editors = Editors::new(cluster);
    let capacity = editors.capacity(20.0).await;
    let change = async {
        sleep(seconds(10.0)).await;
        if leavers.is_empty() {
            return 0.0;
        }
        advance_once(cluster, &mut None).await;
        leavers.iter().for_each(|leaver| leaver.stop());
        let status = await_status(cluster, |it| it.changes.len() > 1).await;
        sleep(seconds(status.changes[1].bound_seconds)).await;
        let status = await_status(cluster, |_| true).await;
        let is_late = |it: &&NodeStatus| it.unready_slices > 0 && it.state != NodeState::Dead;
        (status.nodes.iter().filter(is_late).count() + usize::from(status.changing)) as f64
    };
    let (saved, failed, late) =
        tokio::join!(editors.offer(5.0 * capacity, 60.0), most_failed(cluster, 60.0), change);
    editors.offer(capacity / 5.0, 10.0).await;
    let refused = editors.failed_uploads.get();
    editors.offer(capacity / 5.0, 20.0).await;
    println!("{capacity:.1} uploads a second, and {saved:.1} in the flood");
    judge(&[
        ("part of the capacity that the flood cost", 1.0 - saved / capacity, 0.2),
        ("reads that failed", editors.failed_reads.get() as f64, 0.0),
        ("uploads that failed afterwards", (editors.failed_uploads.get() - refused) as f64, 0.0),
        ("healthy nodes that counted as failed", failed - leavers.len() as f64, 0.0),
        ("holders that were not ready at the bound", late, 0.0),
    ])
}

async fn silent_coordinator(cluster: &Rc<Cluster>) -> Option<Failure> {
    let editors = Editors::new(cluster);
    editors.offer(10.0, 5.0).await;
    let in_the_calm = editors.longest_wait.take();
    for coordinator in cluster.all(Role::Coordinator) {
        let gateways =
            Vec::from_iter(cluster.all(Role::Gateway).iter().map(|it| it.name().to_owned()));
        let to_gateways = move |route: &Route| gateways.iter().any(|it| it == route.to);
        let cut = cluster.world.network.cut(coordinator.name(), to_gateways);
        editors.offer(10.0, 5.0).await;
        drop(cut);
        editors.offer(10.0, 3.0).await;
    }
    let failed = editors.failed_uploads.get() + editors.failed_reads.get();
    judge(&[
        ("requests that failed", failed as f64, 0.0),
        ("seconds that it added to a request", editors.longest_wait.get() - in_the_calm, 0.5),
    ])
}

async fn small_nodes(cluster: &Rc<Cluster>, leavers: &[Rc<Server>]) -> Option<Failure> {
    let newcomers = replace(cluster, leavers).await;
    leavers.iter().for_each(|leaver| leaver.stop());
    advance_once(cluster, &mut None).await;
    await_status(cluster, |it| it.changes.len() > 1 && !it.changing).await;
    let Counters { received, rebuilt, .. } = Counters::of(&newcomers);
    judge(&[("bytes received for each byte rebuilt", received / rebuilt, 1.25)])
}

async fn rebuilders(cluster: &Rc<Cluster>, leavers: &[Rc<Server>]) -> Option<Failure> {
    crowd(cluster, &replace(cluster, leavers).await);
    leavers.iter().for_each(|leaver| leaver.stop());
    advance_once(cluster, &mut None).await;
    let status = await_status(cluster, |it| it.changes.len() > 1).await;
    sleep(seconds(status.changes[1].bound_seconds)).await;
    let status = await_status(cluster, |_| true).await;
    let unready = status.nodes[NODES..].iter().filter(|it| it.unready_slices > 0).count();
    judge(&[("successors that were not ready at the bound", unready as f64, 0.0)])
}

async fn small_blobs(cluster: &Cluster, dead: &[Rc<Server>]) -> Option<Failure> {
    let nodes = cluster.all(Role::Node);
    dead.iter().for_each(|it| it.stop());
    let is_dead = |it: &&NodeStatus| it.state == NodeState::Dead;
    await_status(cluster, |it| it.nodes.iter().filter(is_dead).count() >= dead.len()).await;
    let names = nodes.iter().map(|it| it.name().to_owned()).collect();
    // With ten blobs, this machine keeps the bound.
    cluster.world.network.share_machine(names, seconds(0.0015 * (11.0 / nodes.len() as f64)));
    advance_once(cluster, &mut None).await;
    let status = await_status(cluster, |it| it.changes.len() > 1).await;
    sleep(seconds(status.changes[1].bound_seconds)).await;
    let status = await_status(cluster, |_| true).await;
    let unready = status.nodes.iter().filter(|it| it.unready_slices > 0).count();
    judge(&[("holders that were not ready at the bound", unready as f64, 0.0)])
}
