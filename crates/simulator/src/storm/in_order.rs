//! Storms in which the first nodes leave and crash, whatever the seed.

use std::rc::Rc;

use protocol::{Scheme, report::Status, to_coordinator::Retire};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, advance_once, await_status, fullest_node, judge};
use crate::{
    cluster::Cluster,
    report::Failure,
    scenario::{Scenario, code},
    server::Server,
    world::{now, seconds},
};

/// What Red Stuff's bound allows for.
const MOST_SCANS: f64 = 2.0;

/// `most_by_all` limits the helpers' reads over what they store, all taken together.
pub async fn one_by_one(shape: Shape, scheme: Scheme, most_by_all: f64) -> Option<Failure> {
    // There is room in f for many crashes.
    let code = code(shape.shards, shape.shards * 5 / 16, scheme);
    let mut scenario = Scenario { code, ..shape.scenario(scheme) };
    scenario.settings.repair_rate = Some(shape.rate(code));
    let change = Change::prepare(&shape, scenario).await;
    let fleet = change.cluster.fleet().expect("it has uploaded");
    let fullest = fullest_node(&change.cluster);
    let scan = fullest / shape.rate(code) as f64;
    let stores = change.stayers.iter().filter_map(|node| node.store());
    let stored = stores.map(|store| store.stats().stored_bytes).sum::<u64>() as f64;

    let began = advance_once(&change.cluster, &mut None).await;
    let mut failed = vec![];
    for leaver in &change.leavers {
        failed.push(leaver.name());
        if fleet.most_shards_with(|_, it| failed.contains(&&*it.profile.name)) > code.tolerance() {
            break;
        }
        leaver.stop();
        sleep(seconds(0.04 * scan)).await;
    }
    let bound = change.finish().await.changes.last().expect("it was made").bound_seconds;
    let reads = Vec::from_iter(change.stayers.chunks(1).map(|node| Counters::of(node).read));
    let most = reads.iter().copied().fold(0.0, f64::max);
    judge(&[
        ("times T for which the busiest helper read", most / fullest, MOST_SCANS),
        ("scans by the helpers", reads.iter().sum::<f64>() / stored, most_by_all),
        ("seconds until the change finished", now() - began, bound),
    ])
}

/// The repair rate is so many times `slower` than in other storms.
pub async fn all_leave(shape: Shape, scheme: Scheme, slower: u64) -> Option<Failure> {
    let mut scenario = shape.scenario(scheme);
    scenario.settings.repair_rate = Some(shape.rate(scenario.code) / slower);
    let change = Change::prepare(&shape, scenario).await;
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
