//! One change with holders that can't be ready in time, within f. It must keep its bound, and give
//! up on nobody else.

use std::rc::Rc;

use clap::ValueEnum;
use protocol::{
    Scheme, Shard,
    report::{NodeState, Status},
    to_coordinator::{Advance, Retire},
};
use rand::seq::IndexedRandom;
use store::{DiskKind, Limits};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{
    Counters, SCAN_SECONDS, Shape, Storm, advance_once, await_status, judge, needs_decode,
};
use crate::{
    cluster::Cluster,
    report::Failure,
    rot::rot,
    scenario::{Scenario, code},
    server::Server,
    world::{Route, now, seconds},
};

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum FailedHolder {
    /// Four successors are down from the switch. Each returns, with its disk, before the last is
    /// ready, and the fourth at half of T before the bound
    Returns,
    /// They are frozen for as long
    Thaws,
    /// A successor can call the coordinators, and no node
    CutOff,
    /// It can't call its predecessor, nor a quarter of the other nodes
    PartlyCutOff,
    /// Its link to the other nodes drops large packets
    DropsLargePackets,
    /// The same in a change with a very short bound
    DropsLargePacketsEarly,
    /// Its predecessor freezes for a moment, again and again
    LeaverStutters,
    /// It hardly runs in between, and the change is short
    LeaverBarelyRuns,
    /// Its predecessor is dead, and a helper does that
    HelperIsSlow,
    /// Its disk hangs
    Hangs,
    /// A holder that stays, and has only to read back, has a disk that hangs
    StayerHangs,
    /// Holders of f shards rotted in the last epoch, and f more rot once those have healed
    RotsTwice,
    /// The same, and a disk takes a quarter of the time that the repair rate allows for a sliver
    RotsOnBusyDisks,
    /// They rot while those are healing, on hard disks.
    RotsOverlap,
    /// The same on flash
    RotsOnFlash,
    /// They crash while those are healing, on flash
    RotsAndCrashes,
    /// Five leavers crash that carry each other's checksums. Stripes are many, and the repair rate is no limit
    LosesColumn,
    /// The same with few stripes, at the usual rate
    LosesColumnAtRate,
    /// The same with two columns, and a helper's cache that holds few of the stripes
    LosesTwoColumns,
    /// The same with one, and then of the nodes that decode for it one crashes and two freeze
    LosesColumnAndSurvivors,
    /// Leavers with f shards crash, and a successor that answers its peers never hears of the switch
    Unaware,
    /// They crash, and the change is superseded while their shards are being rebuilt
    Superseded,
}

impl FailedHolder {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        use FailedHolder::*;
        if let RotsTwice | RotsOnBusyDisks | RotsOverlap | RotsOnFlash | RotsAndCrashes = self {
            return rots_twice(scheme, self).await;
        }
        if let LosesColumn | LosesColumnAtRate | LosesTwoColumns | LosesColumnAndSurvivors = self {
            return loses_column(scheme, self).await;
        }
        if let Unaware | Superseded = self {
            return in_a_storm(scheme, self).await;
        }
        if let StayerHangs = self {
            return stayer_hangs(scheme).await;
        }
        let (nodes, leavers) = if let Returns | Thaws = self { (50, 4) } else { (20, 1) };
        let (blobs, times) = match self {
            LeaverStutters => (160, 5),
            LeaverBarelyRuns => (80, 7),
            _ => (40, 4),
        };
        let shape = Shape { nodes, leavers, blobs, ..Storm::AtOnce.shape() };
        let mut scenario = shape.scenario(scheme);
        // At a low rate a node that wakes makes up for the time that it has lost.
        if let LeaverStutters | LeaverBarelyRuns | HelperIsSlow = self {
            scenario.settings.repair_rate = Some(times * shape.rate(scenario.code));
        }
        // With next to nothing to move, the bound is hardly more than its fixed part.
        if let CutOff | PartlyCutOff | DropsLargePackets | DropsLargePacketsEarly | Hangs = self {
            let settings = &mut scenario.settings;
            let dead_after = seconds(if self == DropsLargePackets { 10.0 } else { 2.0 });
            (settings.repair_rate, settings.dead_after) = (Some(1 << 30), dead_after);
        }
        let cluster = Cluster::start(scenario);
        shape.fill(&cluster).await;
        let nodes = cluster.all(Role::Node);
        let successors = Vec::from_iter((0..leavers).map(|_| cluster.add_node()));
        await_status(&cluster, |it| it.nodes.len() == shape.nodes + leavers).await;
        let names = nodes[..leavers].iter().map(|it| it.name().into()).collect();
        let retire = Retire { names, undo: false };
        cluster.ask(async |client| client.command(retire).await).await.expect("all is well");

        advance_once(&cluster, &mut None).await;
        let status = await_status(&cluster, |it| it.changing).await;
        let bound = status.change.expect("it is running").bound_seconds;
        let turn = || sleep(seconds((bound - SCAN_SECONDS / 2.0) / leavers as f64));
        let cut_off_from = |nodes: &[Rc<Server>], from_bytes| {
            let names = Vec::from_iter(nodes.iter().map(|it| it.name().to_owned()));
            let its_calls = move |it: &Route| {
                it.bytes >= from_bytes && names.iter().any(|name| name == it.server)
            };
            cluster.world.network.cut(successors[0].name(), its_calls)
        };
        let mut _cut = None;
        match self {
            Returns => {
                successors.iter().for_each(|it| it.stop());
                for successor in &successors {
                    turn().await;
                    successor.start(&cluster);
                }
            }
            Thaws => {
                successors.iter().for_each(|it| it.machine.freeze());
                for successor in &successors {
                    turn().await;
                    successor.machine.thaw();
                }
            }
            CutOff => _cut = Some(cut_off_from(&nodes, 0)),
            PartlyCutOff => _cut = Some(cut_off_from(&nodes[..6], 0)),
            DropsLargePackets | DropsLargePacketsEarly => _cut = Some(cut_off_from(&nodes, 1400)),
            HelperIsSlow | LeaverStutters | LeaverBarelyRuns => {
                let slow = &nodes[usize::from(self == HelperIsSlow)];
                if self == HelperIsSlow {
                    nodes[0].stop();
                }
                let began = now();
                while cluster.fleet().is_none_or(|it| it.shares()[shape.nodes].unready > 0) {
                    slow.machine.freeze();
                    sleep(seconds(2.4)).await;
                    slow.machine.thaw();
                    sleep(seconds(if self == LeaverStutters { 0.01 } else { 0.002 })).await;
                }
                return judge(&[("seconds until the successor was ready", now() - began, bound)]);
            }
            Hangs => successors[0].machine.condition().disk_hangs = true,
            _ => unreachable!(),
        }
        let status = await_status(&cluster, |it| !it.changing).await;
        let retired = status.nodes.iter().filter(|it| it.state == NodeState::Retired).count();
        judge_finish(&status, &successors)
            .or_else(|| judge(&[("leavers retired", retired as f64, leavers as f64 - 1.0)]))
    }
}

/// On the grid each decode is for several successors, and none of them may keep the rest waiting.
async fn in_a_storm(scheme: Scheme, how: FailedHolder) -> Option<Failure> {
    const SCAN: f64 = 3.0;
    const DEAD_AFTER: f64 = 2.0;
    let shape = Shape { leavers: 5, blobs: 40, ..Storm::AtOnce.shape() };
    let mut scenario = shape.scenario(scheme);
    let rate = (shape.rate(scenario.code) as f64 * SCAN_SECONDS / SCAN) as u64;
    (scenario.settings.repair_rate, scenario.settings.dead_after) =
        (Some(rate), seconds(DEAD_AFTER));
    let cluster = Cluster::start(scenario);
    let stripes = shape.fill(&cluster).await;
    let (fleet, nodes) = (cluster.fleet().expect("it has uploaded"), cluster.all(Role::Node));
    let decodes = |leavers: &Vec<&Rc<Server>>| {
        let names = Vec::from_iter(leavers.iter().map(|it| it.name()));
        stripes.iter().filter(|it| needs_decode(&fleet, it, &names)).count()
    };
    let draw = |_| Vec::from_iter(nodes.sample(&mut rand::rng(), shape.leavers));
    let leavers = (0..100).map(draw).max_by_key(decodes).expect("some were drawn");
    let successors = Vec::from_iter(leavers.iter().map(|_| cluster.add_node()));
    await_status(&cluster, |it| it.nodes.len() == shape.nodes + shape.leavers).await;
    let retire = Retire { names: leavers.iter().map(|it| it.name().into()).collect(), undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");

    let (failed, sound) = successors.split_at(usize::from(how == FailedHolder::Unaware));
    let coordinators = cluster.all(Role::Coordinator);
    let coordinators = Vec::from_iter(coordinators.iter().map(|it| it.name().to_owned()));
    let to_coordinators = move |it: &Route| coordinators.iter().any(|name| name == it.server);
    let _cut = failed.first().map(|it| cluster.world.network.cut(it.name(), to_coordinators));
    leavers.iter().for_each(|it| it.stop());
    let mut began = advance_once(&cluster, &mut None).await;
    if how == FailedHolder::Superseded {
        while Counters::of(sound).rebuilt == 0.0 {
            sleep(seconds(0.05)).await;
        }
        let again = Advance { supersede: true, ..Advance::default() };
        began = now();
        cluster.ask(async move |client| client.call(&again).await).await.expect("all is well");
    }
    sleep(seconds((began + DEAD_AFTER + SCAN + 2.5 - now()).max(0.0))).await;
    let in_time = Counters::of(sound).rebuilt;
    let status = await_status(&cluster, |it| !it.changing).await;
    judge_finish(&status, failed).or_else(|| {
        judge(&[("bytes rebuilt after a stall", Counters::of(sound).rebuilt - in_time, 0.0)])
    })
}

/// It must not pass for a sound reader, which is awaited for twice the bound.
async fn stayer_hangs(scheme: Scheme) -> Option<Failure> {
    let shape = Shape { nodes: 20, blobs: 40, ..Storm::AtOnce.shape() };
    let mut scenario = shape.scenario(scheme);
    scenario.settings.dead_after = seconds(2.0 * SCAN_SECONDS);
    let cluster = Cluster::start(scenario);
    shape.fill(&cluster).await;
    let stayers = &cluster.all(Role::Node)[..1];
    advance_once(&cluster, &mut None).await;
    await_status(&cluster, |it| it.changing).await;
    stayers[0].machine.condition().disk_hangs = true;
    judge_finish(&await_status(&cluster, |it| !it.changing).await, stayers)
}

/// Healing either rot takes all of the helpers' repair rate.
async fn rots_twice(scheme: Scheme, how: FailedHolder) -> Option<Failure> {
    use FailedHolder::*;
    let shape = Shape { nodes: 10, blobs: 30, blob_bytes: 150_000, ..Storm::AtOnce.shape() };
    let mut scenario = Scenario { code: code(10, 2, scheme), ..shape.scenario(scheme) };
    scenario.settings.repair_rate = Some(shape.rate(scenario.code));
    let cluster = Cluster::start(scenario);
    let nodes = cluster.all(Role::Node);
    if let RotsOverlap | RotsOnFlash | RotsAndCrashes = how {
        // With its real limits a hard disk would keep so few slivers in memory, where no rot is met.
        let limits = if how == RotsOverlap { Limits::tiny(DiskKind::Hdd) } else { Limits::FLASH };
        nodes.iter().for_each(|it| it.machine.disk.state().limits = limits);
    }
    shape.fill(&cluster).await;
    if how == RotsOnBusyDisks {
        nodes.iter().for_each(|it| it.machine.condition().disk_slowness = seconds(1.0));
    }
    nodes[..2].iter().for_each(|node| rot(node));
    advance_once(&cluster, &mut None).await;
    sleep(seconds(0.9 * SCAN_SECONDS)).await;
    if let RotsTwice | RotsOnBusyDisks = how {
        await_status(&cluster, |it| it.nodes.iter().all(|it| it.unready_slices == 0)).await;
    }
    nodes[2..4].iter().for_each(|node| if how == RotsAndCrashes { node.stop() } else { rot(node) });
    judge_finish(&await_status(&cluster, |it| !it.changing).await, &nodes[..4])
}

/// No checksum is left for what the successors rebuild, so they must go by the stripes' roots.
async fn loses_column(scheme: Scheme, how: FailedHolder) -> Option<Failure> {
    use FailedHolder::*;
    let is_limited = how != LosesColumn;
    let mut shape = Shape { nodes: 50, shards: 50, blobs: 40, ..Storm::AtOnce.shape() };
    let columns = if how == LosesTwoColumns { 2 } else { 1 };
    if let LosesTwoColumns | LosesColumnAndSurvivors = how {
        (shape.nodes, shape.shards, shape.symbol_cache) = (100, 100, Some(50_000));
    }
    if !is_limited {
        (shape.blobs, shape.blob_bytes, shape.stripe_size) = (1, 2_000_000, 4000);
    }
    let mut scenario = shape.scenario(scheme);
    if !is_limited {
        scenario.settings.repair_rate = Some(1 << 30);
    }
    let cluster = Cluster::start(scenario);
    let stripe = shape.fill(&cluster).await[0];
    let view = cluster.ask(async |client| client.refresh_view().await).await.expect("all is well");
    let (fleet, code) = (&view.fleet, view.fleet.code);
    let column = (0..columns).flat_map(|it| code.column_of(stripe.sliver_on(code, Shard(it))));
    let holder = |it| fleet.assignments(stripe.id.volume)[stripe.shard_of(code, it).index()].holder;
    let holders = Vec::from_iter(column.map(|it| Some(holder(it))));
    let is_in_column = |it: &Rc<Server>| holders.contains(&fleet.find(it.name()));
    let (leavers, stayers): (Vec<_>, Vec<_>) =
        cluster.all(Role::Node).into_iter().partition(is_in_column);

    leavers.iter().for_each(|_| _ = cluster.add_node());
    await_status(&cluster, |it| it.nodes.len() == shape.nodes + leavers.len()).await;
    let retire = Retire { names: leavers.iter().map(|it| it.name().into()).collect(), undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");
    leavers.iter().for_each(|it| it.stop());
    advance_once(&cluster, &mut None).await;
    await_status(&cluster, |it| it.changing).await;
    let mut failed = leavers;
    if how == LosesColumnAndSurvivors {
        sleep(seconds(0.2 * SCAN_SECONDS)).await;
        stayers[0].stop();
        stayers[1..3].iter().for_each(|it| it.machine.freeze());
        failed.extend_from_slice(&stayers[..3]);
    }
    judge_finish(&await_status(&cluster, |it| !it.changing).await, &failed)
}

fn judge_finish(status: &Status, failed: &[Rc<Server>]) -> Option<Failure> {
    let change = status.changes.last().expect("it was made");
    println!("it gave up on {:?}", change.gave_up_on);
    let sound = change.gave_up_on.iter().filter(|name| failed.iter().all(|it| it.name() != *name));
    let took = change.took_seconds.expect("it has finished");
    judge(&[
        ("seconds until the change finished", took, change.bound_seconds),
        ("sound holders given up on", sound.count() as f64, 0.0),
    ])
}
