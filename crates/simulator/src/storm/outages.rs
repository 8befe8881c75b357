//! Racks that go away and come back, in a fleet that looks after itself. It has ten racks of three
//! nodes, so one rack holds just f shards.

use std::{rc::Rc, time::Duration};

use clap::ValueEnum;
use protocol::{
    Certificate, Epoch, Scheme,
    fleet::Setting,
    report::{NodeState, Status},
    to_coordinator::ChangeSetting,
};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, Storm, await_status, fullest_node, judge, upload};
use crate::{
    cluster::Cluster,
    report::Failure,
    server::Server,
    world::{Cut, seconds},
};

const RACKS: usize = 10;
const DAY: f64 = 24.0 * 3600.0;
const FAST: u64 = 1 << 30;
const BLOB_BYTES: usize = 100_000;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Outage {
    /// A rack is away for five minutes, and a node's data takes a day at the repair rate
    Blip,
    /// It is away for so long that a change begins to replace it
    BackInAChange,
    /// That change has finished
    BackAfterAChange,
}

impl Outage {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        let shape =
            Shape { nodes: 3 * RACKS, blobs: 60, blob_bytes: BLOB_BYTES, ..Storm::AtOnce.shape() };
        let mut scenario = shape.scenario(scheme);
        scenario.domains = Some(RACKS);
        let settings = &mut scenario.settings;
        (settings.auto_epoch, settings.repair_rate) = (Some(seconds(7.0 * DAY)), Some(FAST));
        (settings.dead_after, settings.delete_after) = (seconds(10.0), seconds(3.0 * DAY));
        let cluster = Cluster::start(scenario);
        shape.fill(&cluster).await;
        self.one_rack(&cluster).await
    }

    async fn one_rack(self, cluster: &Cluster) -> Option<Failure> {
        let (cost, away) = if self == Outage::Blip { (DAY, 300) } else { (3000.0, 90) };
        set_rate(cluster, (fullest_node(cluster) / cost) as u64).await;
        let (rack, began) = (racks(cluster, 0..1), epoch(cluster));
        let (cuts, mut missed) = (cut(cluster, &rack), vec![]);
        for _ in 0..3 {
            missed.push(upload(cluster, BLOB_BYTES).await);
            sleep(Duration::from_secs(away / 3)).await;
        }
        if self == Outage::BackAfterAChange {
            set_rate(cluster, FAST).await;
            await_status(cluster, |it| it.epoch > began && !it.changing).await;
        }
        drop(cuts);
        sleep(seconds(15.0)).await;
        let without_shards = idle_nodes(&await_status(cluster, |_| true).await);
        set_rate(cluster, FAST).await;
        await_status(cluster, is_whole).await;

        let fetched = Counters::of(&rack);
        let changes = if self == Outage::Blip { 0.0 } else { 2.0 };
        judge(&[
            ("changes too many or too few", (changes_since(cluster, began) - changes).abs(), 0.0),
            ("nodes without shards, 15 s after their return", without_shards, 0.0),
            (
                "bytes fetched for each that the rack had missed",
                (fetched.copied + fetched.rebuilt) / (stored(cluster, &missed) / RACKS as f64),
                1.1,
            ),
        ])
    }
}

fn racks(cluster: &Cluster, racks: std::ops::Range<usize>) -> Vec<Rc<Server>> {
    let number = |node: &Server| node.name()[1..].parse::<usize>().expect("nodes are numbered");
    let nodes = cluster.all(Role::Node).into_iter();
    nodes.filter(|it| racks.contains(&(number(it) % RACKS))).collect()
}

fn cut(cluster: &Cluster, nodes: &[Rc<Server>]) -> Vec<Cut> {
    nodes.iter().map(|it| cluster.world.network.cut(it.name(), |_| true)).collect()
}

async fn set_rate(cluster: &Cluster, rate: u64) {
    let change = ChangeSetting { setting: Setting::RepairRate(Some(rate)) };
    cluster.ask(async move |client| client.command(change).await).await.expect("all is well");
}

fn epoch(cluster: &Cluster) -> Epoch {
    cluster.fleet().expect("it has uploaded").epoch
}

fn changes_since(cluster: &Cluster, began: Epoch) -> f64 {
    f64::from(epoch(cluster).0 - began.0)
}

fn is_whole(status: &Status) -> bool {
    !status.changing && status.margin_shards == status.tolerate as i64
}

fn idle_nodes(status: &Status) -> f64 {
    status.nodes.iter().filter(|it| it.state != NodeState::Active).count() as f64
}

/// On all the nodes together.
fn stored(cluster: &Cluster, blobs: &[Certificate]) -> f64 {
    let stripes = blobs.iter().flat_map(|blob| &blob.stripes);
    stripes.map(|it| it.stripe.layout(cluster.scenario.code).stored_len() as f64).sum()
}
