//! Storms in which the first nodes leave and crash, whatever the seed.

use std::rc::Rc;

use protocol::{
    Axis, Scheme, Shard, StripeId,
    report::{NodeState, NodeStatus, Status},
    to_coordinator::Retire,
};
use rand::random;
use store::memory::MemoryDisk;
use testkit::fault::Role;
use tokio::time::sleep;

use super::{
    Counters, DEAD_AFTER, SCAN_SECONDS, Shape, advance_once, await_status, fullest_node, judge,
    upload,
};
use crate::{
    cluster::Cluster,
    report::Failure,
    scenario::Scenario,
    server::Server,
    world::{now, seconds},
};

/// What Red Stuff's bound allows for. It limits the helpers' reads: the busiest one's, and all taken
/// together.
const MOST_SCANS: f64 = 2.0;

pub async fn one_by_one(shape: Shape, scheme: Scheme) -> Option<Failure> {
    crash_one_by_one(shape, scheme, false).await
}

pub async fn rolling_restart(shape: Shape, scheme: Scheme) -> Option<Failure> {
    crash_one_by_one(shape, scheme, true).await
}

async fn crash_one_by_one(shape: Shape, scheme: Scheme, restarts: bool) -> Option<Failure> {
    let scenario = shape.scenario(scheme);
    let code = scenario.code;
    let change = Change::prepare(&shape, scenario).await;
    let fleet = change.cluster.fleet().expect("it has uploaded");
    let fullest = fullest_node(&change.cluster);
    let scan = fullest / shape.rate(code) as f64;
    let stores = change.stayers.iter().filter_map(|node| node.store());
    let stored = stores.map(|store| store.stats().stored_bytes).sum::<u64>() as f64;

    let began = advance_once(&change.cluster, &mut None).await;
    for node in change.stayers.iter().chain(&change.newcomers).filter(|_| restarts) {
        node.stop();
        node.start(&change.cluster);
        sleep(seconds(0.1)).await;
    }
    let mut failed = vec![];
    for leaver in &change.leavers {
        failed.push(leaver.name());
        if fleet.most_shards_with(|_, it| failed.contains(&&*it.profile.name)) > code.tolerance() {
            break;
        }
        leaver.stop();
        sleep(seconds(0.04 * scan)).await;
    }
    let finished = change.finish().await.changes.pop().expect("it was made");
    let reads = Vec::from_iter(change.stayers.chunks(1).map(|node| Counters::of(node).read));
    let most = reads.iter().copied().fold(0.0, f64::max);
    judge(&[
        ("times T for which the busiest helper read", most / fullest, MOST_SCANS),
        ("scans by the helpers", reads.iter().sum::<f64>() / stored, MOST_SCANS),
        ("seconds until the change finished", now() - began, finished.bound_seconds),
        ("holders given up on", finished.gave_up_on.len() as f64, 0.0),
    ])
}

/// The other successors must not wait each time for it to catch up.
pub async fn wiped_successor(shape: Shape, scheme: Scheme) -> Option<Failure> {
    let change = Change::prepare(&shape, shape.scenario(scheme)).await;
    let (cluster, wiped) = (&change.cluster, &change.newcomers[0]);
    let began = advance_once(cluster, &mut None).await;
    change.leavers.iter().for_each(|leaver| leaver.stop());
    let wipe = async {
        loop {
            sleep(seconds(0.4 * SCAN_SECONDS)).await;
            wiped.stop();
            wiped.replace_disk(MemoryDisk::drawn(random()));
            wiped.start(cluster);
        }
    };
    let is_sound = |it: &&NodeStatus| it.name != wiped.name();
    let are_ready = |it: &Status| {
        it.changes.len() > 1 && it.nodes.iter().filter(is_sound).all(|it| it.unready_slices == 0)
    };
    tokio::select! {
        biased;
        () = wipe => unreachable!(),
        _ = await_status(cluster, are_ready) => {}
    }
    let most = DEAD_AFTER + 2.8 * SCAN_SECONDS + 5.0;
    judge(&[("seconds until the sound successors were ready", now() - began, most)])
}

/// The last leaver misses the newest stripes. The rest crash, and have nearly f shards.
pub async fn urgent_stripes(shape: Shape, scheme: Scheme) -> Option<Failure> {
    const URGENT: usize = 6;
    // Their primaries have to wait for a second pass, so a scan must last for many.
    const SLOWER: u64 = 4;
    let mut scenario = shape.scenario(scheme);
    scenario.settings.repair_rate = Some(shape.rate(scenario.code) / SLOWER);
    let scan = SLOWER as f64 * SCAN_SECONDS;
    let change = Change::prepare(&shape, scenario).await;
    let cluster = &change.cluster;
    let (absent, crashing) = change.leavers.split_last().expect("there are some");
    absent.stop();
    let mut urgent = vec![];
    for _ in 0..URGENT {
        urgent.push(upload(cluster, shape.blob_bytes).await.stripes[0].stripe.id);
    }
    // For the gateway to give up on it.
    sleep(seconds(SCAN_SECONDS)).await;
    advance_once(cluster, &mut None).await;
    absent.start(cluster);
    await_status(cluster, |it| it.nodes.iter().all(|it| it.state != NodeState::Dead)).await;
    sleep(seconds(DEAD_AFTER)).await;
    let began = now();
    crashing.iter().for_each(|leaver| leaver.stop());

    let is_within_f = |id: &StripeId| {
        let stores = Vec::from_iter(
            change.stayers.iter().chain(&change.newcomers).flat_map(|it| it.store()),
        );
        let is_held =
            |it| stores.iter().any(|store| store.holds(id.slice(it), Axis::Primary, id.number));
        let lost = (0..shape.shards as u16).filter(|&it| !is_held(Shard(it)));
        lost.count() <= cluster.scenario.code.tolerance()
    };
    while !urgent.iter().all(is_within_f) && now() < began + 2.0 * scan {
        sleep(seconds(1.0)).await;
    }
    judge(&[("seconds until they were within f again", now() - began, DEAD_AFTER + 0.5 * scan)])
}

/// The repair rate is so many times `slower` than in other storms.
pub async fn all_leave(shape: Shape, scheme: Scheme, slower: u64) -> Option<Failure> {
    let mut scenario = shape.scenario(scheme);
    scenario.settings.repair_rate = Some(shape.rate(scenario.code) / slower);
    let change = Change::prepare(&shape, scenario).await;
    let began = advance_once(&change.cluster, &mut None).await;
    change.leavers[..5].iter().for_each(|leaver| leaver.stop());
    let finished = change.finish().await.changes.pop().expect("it was made");
    let new = Counters::of(&change.newcomers);
    let ratio = (new.received + new.received_copies) / (new.rebuilt + new.copied);
    judge(&[
        ("bytes received by new holders for each stored", ratio, 1.15),
        ("seconds until the change finished", now() - began, finished.bound_seconds),
    ])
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
