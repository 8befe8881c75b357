//! Changes that show bugs which are still open. Each is held to the right limit, and so fails.

use std::rc::Rc;

use clap::ValueEnum;
use protocol::{Scheme, report::Status, to_coordinator::Retire};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, Storm, advance_once, await_status, fullest_node, judge};
use crate::{
    cluster::Cluster,
    report::Failure,
    scenario::{Scenario, code},
    server::Server,
    world::seconds,
};

#[derive(Clone, Copy, ValueEnum)]
pub enum KnownBug {
    /// change-7, under Red Stuff: leavers of several sizes, with at most f shards, crash one after another
    OneByOne,
    /// simulator-6, on the grid: leavers with f shards crash while the whole fleet is being replaced
    AllLeave,
}

impl KnownBug {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        match self {
            KnownBug::OneByOne => one_by_one(scheme).await,
            KnownBug::AllLeave => all_leave(scheme).await,
        }
    }
}

/// The bound allows for two scans.
async fn one_by_one(scheme: Scheme) -> Option<Failure> {
    const MOST_SCANS: f64 = 2.0;
    let shape = Shape { nodes: 30, leavers: 7, blobs: 30, ..Storm::AtOnce.shape() };
    // One volume and few helpers, so that a scan has many batches, and room in f for many crashes.
    let code = code(480, 150, scheme);
    // The cache holds about 7% of a scan's symbols. In the archive it holds about 0.1%.
    let mut scenario =
        Scenario { code, symbol_cache: Some(40_000), size_spread: 4, ..shape.scenario(scheme) };
    scenario.settings.repair_rate = Some(shape.rate(code));
    let change = Change::prepare(&shape, scenario).await;
    let fleet = change.cluster.fleet().expect("it has uploaded");
    let scan = fullest_node(&change.cluster) / shape.rate(code) as f64;
    let stores = change.stayers.iter().filter_map(|node| node.store());
    let stored = stores.map(|store| store.stats().stored_bytes).sum::<u64>() as f64;

    advance_once(&change.cluster, &mut None).await;
    let mut failed = vec![];
    for leaver in &change.leavers {
        failed.push(leaver.name());
        if fleet.most_shards_with(|_, it| failed.contains(&&*it.profile.name)) > code.tolerance() {
            break;
        }
        leaver.stop();
        sleep(seconds(0.04 * scan)).await;
    }
    let scans = || Counters::of(&change.stayers).read / stored;
    while change.cluster.fleet().is_some_and(|it| it.change().is_some()) && scans() <= MOST_SCANS {
        sleep(seconds(0.1 * scan)).await;
    }
    judge(&[("scans by the helpers", scans(), MOST_SCANS)])
}

/// It depends on which leavers crash. With the first five it is about 1.3.
async fn all_leave(scheme: Scheme) -> Option<Failure> {
    let shape = Shape { blobs: 30, ..Storm::AllLeave.shape() };
    let change = Change::prepare(&shape, shape.scenario(scheme)).await;
    advance_once(&change.cluster, &mut None).await;
    change.leavers[..5].iter().for_each(|leaver| leaver.stop());
    change.finish().await;
    let new = Counters::of(&change.newcomers);
    let ratio = (new.received + new.received_copies) / (new.rebuilt + new.copied);
    judge(&[("bytes received by new holders for each stored", ratio, 1.15)])
}

struct Change {
    cluster: Rc<Cluster>,
    leavers: Vec<Rc<Server>>,
    stayers: Vec<Rc<Server>>,
    newcomers: Vec<Rc<Server>>,
}

impl Change {
    /// Fills a cluster, and retires the leavers in favour of as many newcomers.
    async fn prepare(shape: &Shape, scenario: Scenario) -> Change {
        let cluster = Cluster::start(scenario);
        shape.fill(&cluster).await;
        let mut leavers = cluster.all(Role::Node);
        let stayers = leavers.split_off(shape.leavers);
        let newcomers = Vec::from_iter(leavers.iter().map(|_| cluster.add_node()));
        await_status(&cluster, |it| it.nodes.len() == shape.nodes + shape.leavers).await;
        let retire =
            Retire { names: leavers.iter().map(|it| it.name().into()).collect(), undo: false };
        cluster.ask(async |client| client.command(retire).await).await.expect("all is well");
        Change { cluster, leavers, stayers, newcomers }
    }

    async fn finish(&self) -> Status {
        await_status(&self.cluster, |it| it.changes.len() > 1 && !it.changing).await
    }
}
