//! Changes that begin before anybody has noticed that some nodes are sick, each in its own way. They
//! have next to nothing to move, so all their time goes on finding that out.

use std::rc::Rc;

use futures::future::join_all;
use protocol::{Scheme, report::Status, to_coordinator::Retire};
use rand::{random_range, seq::SliceRandom};
use rustix::io::Errno;
use testkit::fault::{Kind, Role};
use tokio::time::sleep;

use super::{Shape, advance_once, await_status, judge, upload};
use crate::{
    cluster::Cluster,
    report::Failure,
    server::Server,
    world::{Route, now, seconds},
};

const SICKNESSES: [Kind; 6] =
    [Kind::Uncallable, Kind::CrashLoop, Kind::NoWrites, Kind::NoReads, Kind::Kill, Kind::Kill];

/// Of the bound. Real processors need the rest.
const MOST: f64 = 0.4;

pub async fn run(shape: Shape, scheme: Scheme) -> Option<Failure> {
    let mut scenario = shape.scenario(scheme);
    (scenario.settings.repair_rate, scenario.settings.dead_after) = (None, seconds(3.0));
    let cluster = Cluster::start(scenario);
    shape.fill(&cluster).await;
    let mut nodes = cluster.all(Role::Node);
    nodes.shuffle(&mut rand::rng());
    let (sick, leavers) = (&nodes[..SICKNESSES.len()], &nodes[4..][..shape.leavers]);
    (0..shape.newcomers).for_each(|_| _ = cluster.add_node());
    await_status(&cluster, |it| it.nodes.len() == shape.nodes + shape.newcomers).await;

    let mut kinds = SICKNESSES;
    kinds.shuffle(&mut rand::rng());
    let sicken = join_all(sick.iter().zip(kinds).map(|(it, kind)| fall_sick(&cluster, it, kind)));
    let uploads = async {
        loop {
            tokio::join!(upload(&cluster, shape.blob_bytes), sleep(seconds(0.3)));
        }
    };
    let changes = async {
        sleep(seconds(4.0)).await;
        let first = replace(&cluster, leavers, sick).await;
        judge(&[first, replace(&cluster, &sick[..4], sick).await])
    };
    tokio::select! {
        biased;
        outcome = changes => outcome,
        _ = sicken => unreachable!(),
        () = uploads => unreachable!(),
    }
}

/// Within 4 s, and for good.
async fn fall_sick(cluster: &Rc<Cluster>, node: &Rc<Server>, kind: Kind) {
    sleep(seconds(random_range(0.0..4.0))).await;
    println!("{:.1} s: {kind} of {}", now(), node.name());
    let (name, mut _cut) = (node.name().to_owned(), None);
    match kind {
        Kind::Uncallable => {
            _cut = Some(cluster.world.network.cut(node.name(), move |it: &Route| it.server == name))
        }
        Kind::CrashLoop => loop {
            node.stop();
            sleep(seconds(1.5)).await;
            node.start(cluster);
            sleep(seconds(random_range(0.1..0.8))).await;
        },
        Kind::NoWrites => node.machine.disk.state().fails_writes = true,
        Kind::NoReads => node.machine.disk.state().fails_reads = Some(Errno::NXIO),
        _ => node.stop(),
    }
    std::future::pending().await
}

async fn replace(
    cluster: &Cluster,
    leavers: &[Rc<Server>],
    sick: &[Rc<Server>],
) -> (&'static str, f64, f64) {
    let names = leavers.iter().map(|it| it.name().into()).collect();
    let retire = Retire { names, undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("it is within f");
    let epoch = cluster.fleet().expect("it has uploaded").epoch;
    let began = advance_once(cluster, &mut None).await;
    println!("{began:.1} s: the switch");
    let are_ready = |status: &Status| {
        let mut unready = status.nodes.iter().filter(|it| it.unready_slices > 0);
        status.epoch > epoch && unready.all(|it| sick.iter().any(|sick| sick.name() == it.name))
    };
    await_status(cluster, are_ready).await;
    let took = now() - began;
    let status = await_status(cluster, |it| !it.changing).await;
    let bound = status.changes.last().expect("it was made").bound_seconds;
    ("seconds until the sound nodes were ready", took, MOST * bound)
}
