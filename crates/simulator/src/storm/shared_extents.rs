//! A change with crashes on hard disks, where each extent has many small blobs of all sizes.

use std::{collections::BTreeSet, rc::Rc};

use futures::{StreamExt, stream};
use protocol::{Scheme, fsck::FsckScope, to_coordinator::Retire};
use rand::{random_range, seq::IndexedRandom};
use store::Limits;
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Shape, advance_once, await_status, judge, needs_decode, upload_into};
use crate::{cluster::Cluster, report::Failure, rot::fleet, server::Server, world::seconds};

const FOLDERS: u32 = 2;

pub async fn run(shape: Shape, scheme: Scheme) -> Option<Failure> {
    let mut scenario = shape.scenario(scheme);
    // So the bound goes by the number of blobs.
    scenario.settings.repair_rate = Some(1 << 30);
    let cluster = &Cluster::start(scenario);
    let nodes = cluster.all(Role::Node);
    nodes.iter().for_each(|it| it.machine.disk.state().limits = Limits::HDD);
    Shape { blobs: 0, waves: vec![], ..shape }.fill(cluster).await;
    let upload =
        |_| upload_into(cluster, Some(random_range(0..FOLDERS)), random_range(8..shape.blob_bytes));
    let saved: Vec<_> = stream::iter(0..shape.blobs).map(upload).buffered(32).collect().await;
    let stripes = Vec::from_iter(saved.iter().flat_map(|it| &it.stripes).map(|it| it.stripe));
    let extents =
        BTreeSet::from_iter(stripes.iter().map(|it| (it.id.volume, it.id.number.extent())));
    // For the slivers that follow the quorum.
    sleep(seconds(5.0)).await;

    let before = fleet(cluster).await;
    let decodes = |leavers: &Vec<&Rc<Server>>| {
        let names = Vec::from_iter(leavers.iter().map(|it| it.name()));
        stripes.iter().filter(|it| needs_decode(&before, it, &names)).count()
    };
    let draw = |_| Vec::from_iter(nodes.sample(&mut rand::rng(), shape.leavers));
    let leavers = (0..20).map(draw).max_by_key(decodes).expect("some were drawn");
    leavers.iter().for_each(|_| _ = cluster.add_node());
    await_status(cluster, |it| it.nodes.len() == shape.nodes + shape.leavers).await;
    let retire = Retire { names: leavers.iter().map(|it| it.name().into()).collect(), undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");
    leavers.iter().for_each(|it| it.stop());
    advance_once(cluster, &mut None).await;
    let status = await_status(cluster, |it| it.changes.len() > 1 && !it.changing).await;
    let change = status.changes.last().expect("it was made");

    let found = cluster.fsck(FsckScope::Everything).await.expect("all is well").found;
    saved.iter().for_each(|it| cluster.truth.watch(it));
    cluster.truth.check_contents(cluster, &*fleet(cluster).await);
    println!("{} of {} stripes had no sums", decodes(&leavers), stripes.len());
    judge(&[
        ("extents for each blob", extents.len() as f64 / shape.blobs as f64, 0.02),
        (
            "seconds until the change finished",
            change.took_seconds.expect("it has"),
            change.bound_seconds,
        ),
        ("blobs that lack a sliver", (found.degraded + found.unreadable) as f64, 0.0),
    ])
}
