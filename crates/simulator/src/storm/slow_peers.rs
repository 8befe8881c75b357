//! Repair beside nodes that answer, but slowly. Within f they must cost no more time than dead ones,
//! and where nobody is slower than the rest, nothing must be gone round.

use std::{rc::Rc, time::Duration};

use clap::ValueEnum;
use protocol::{
    NodeId, Scheme, Stripe,
    fleet::{Fleet, Turns},
    report::Status,
    to_coordinator::Retire,
};
use rand::seq::IndexedRandom;
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, Storm, advance_once, await_status, judge, needs_decode};
use crate::{
    cluster::Cluster,
    report::Failure,
    server::Server,
    world::{now, seconds},
};

/// For one piece of work. Any slower, and the disk would count as hung.
const SLOWEST: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum SlowPeer {
    /// A leaver is dead, and the disk of a node that stays takes seconds for each piece of work
    Disk,
    /// That node hardly gets a processor instead
    Processor,
    /// Its disk hangs
    Hung,
    /// So many leavers are dead that stripes are decoded, and one helper of each kind is slow
    InAStorm,
    /// The same, but it is the disk of one of their successors that is slow
    Successor,
    /// A leaver is dead, and helpers with too many shards to do without are slow
    BeyondF,
    /// Two leavers are dead, and the disks of as many helpers are slow as f allows
    Rack,
    /// Nothing fails, but a leaver's disk is slower than the repair rate, so its reads queue
    Leaver,
    /// Over f shards move, the bound is the short one of read-back turns, and one leaver's disk is slow
    OneOfTheLeavers,
}

impl SlowPeer {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        use SlowPeer::*;
        if self == OneOfTheLeavers {
            return one_slow_leaver(scheme).await;
        }
        let is_storm = matches!(self, InAStorm | Successor | Rack);
        let (nodes, leavers, times_the_rate) = match self {
            InAStorm => (50, 3, 15),
            Successor => (50, 5, 4),
            Rack => (100, 2, 15),
            _ => (20, 1, 15),
        };
        let (blobs, blob_bytes) = if self == Successor { (160, 500_000) } else { (80, 1_000_000) };
        let shape = Shape { nodes, leavers, blobs, blob_bytes, ..Storm::AtOnce.shape() };
        let mut scenario = shape.scenario(scheme);
        scenario.settings.repair_rate = Some(times_the_rate * shape.rate(scenario.code));
        if self == Leaver {
            (scenario.settings.repair_rate, scenario.settings.dead_after) =
                (Some(1 << 30), seconds(120.0));
        }
        let cluster = Cluster::start(scenario);
        let stripes = shape.fill(&cluster).await;
        let (fleet, all) = (cluster.fleet().expect("it has uploaded"), cluster.all(Role::Node));
        if self == Leaver {
            return slow_handoff(&cluster, &all).await;
        }

        let decodes = |nodes: &Vec<Rc<Server>>| {
            let names = Vec::from_iter(nodes.iter().map(|it| it.name()));
            stripes.iter().filter(|it| is_storm && needs_decode(&fleet, it, &names)).count()
        };
        let draw = |_| Vec::from_iter(all.sample(&mut rand::rng(), leavers).cloned());
        let dead = (0..100).map(draw).max_by_key(decodes).expect("some were drawn");
        let mut stayers = all.clone();
        stayers.retain(|it| dead.iter().all(|other| other.name() != it.name()));
        // The first are sure to be asked for help. Red Stuff asks in the order of their numbers.
        let terms = column_mates(&fleet, &stripes[0], dead[0].name());
        stayers.sort_by_key(|it| fleet.find(it.name()).map(|it| (!terms.contains(&it), it)));
        let mut successors = Vec::from_iter(dead.iter().map(|_| cluster.add_node()));
        await_status(&cluster, |it| it.nodes.len() == nodes + leavers).await;
        retire(&cluster, &dead).await;
        dead.iter().for_each(|it| it.stop());
        let began = advance_once(&cluster, &mut None).await;
        let slow_disks = match self {
            Disk | InAStorm => stayers[..1].to_vec(),
            BeyondF => stayers[..5].to_vec(),
            Rack => stayers[..8].to_vec(),
            Successor => successors.split_off(leavers - 1),
            _ => vec![],
        };
        // So many at the slowest would often count as hung, which is the easier case.
        let turn = if self == Rack { SLOWEST / 3 } else { SLOWEST };
        slow_disks.iter().for_each(|it| it.machine.condition().disk_turn = turn);
        stayers[0].machine.condition().disk_hangs = self == Hung;

        let outcome = async {
            let status = await_status(&cluster, |it| it.changing).await;
            let bound = status.change.expect("it is running").bound_seconds;
            if self == BeyondF {
                return judge_warning(&cluster, &slow_disks).await;
            }
            await_status(&cluster, |it| are_ready(it, &successors)).await;
            judge(&[("seconds until the sound successors were ready", now() - began, bound)])
        };
        tokio::select! {
            outcome = outcome => outcome,
            () = starve(&stayers[1]), if matches!(self, Processor | InAStorm) => unreachable!(),
        }
    }
}

pub(super) fn column_mates(fleet: &Fleet, stripe: &Stripe, name: &str) -> Vec<NodeId> {
    let (code, assignments) = (fleet.code, fleet.assignments(stripe.id.volume));
    let holder = |index| assignments[stripe.shard_of(code, index).index()].holder;
    let its = code.indices().filter(|&index| Some(holder(index)) == fleet.find(name));
    its.flat_map(|index| code.column_of(index)).map(holder).collect()
}

async fn retire(cluster: &Cluster, nodes: &[Rc<Server>]) {
    let retire = Retire { names: nodes.iter().map(|it| it.name().into()).collect(), undo: false };
    cluster.ask(async |client| client.command(retire).await).await.expect("all is well");
}

/// It is never silent for long enough to count as down.
async fn starve(node: &Server) {
    loop {
        node.machine.freeze();
        sleep(seconds(2.4)).await;
        node.machine.thaw();
        sleep(seconds(0.002)).await;
    }
}

fn are_ready(status: &Status, nodes: &[Rc<Server>]) -> bool {
    let mut those =
        status.nodes.iter().filter(|it| nodes.iter().any(|node| node.name() == it.name));
    those.all(|it| it.unready_slices == 0)
}

async fn slow_handoff(cluster: &Cluster, nodes: &[Rc<Server>]) -> Option<Failure> {
    retire(cluster, &nodes[..1]).await;
    nodes[0].machine.condition().disk_turn = SLOWEST / 6;
    let before = Counters::of(nodes).rebuilt;
    advance_once(cluster, &mut None).await;
    await_status(cluster, |it| it.changing).await;
    await_status(cluster, |it| !it.changing).await;
    judge(&[("bytes rebuilt in a healthy handoff", Counters::of(nodes).rebuilt - before, 0.0)])
}

async fn one_slow_leaver(scheme: Scheme) -> Option<Failure> {
    let shape = Shape {
        nodes: 10,
        blobs: 80,
        blob_bytes: 4_000_000,
        stripe_size: 500_000,
        ..Storm::AtOnce.shape()
    };
    let mut scenario = shape.scenario(scheme);
    scenario.settings.read_back_turns = Turns(8);
    scenario.settings.repair_rate = Some(shape.rate(scenario.code) / 2);
    let cluster = Cluster::start(scenario);
    shape.fill(&cluster).await;
    let nodes = cluster.all(Role::Node);
    let successors = [cluster.add_node(), cluster.add_node()];
    await_status(&cluster, |it| it.nodes.len() == shape.nodes + 2).await;
    retire(&cluster, &nodes[..2]).await;
    let began = advance_once(&cluster, &mut None).await;
    // Any slower, and with its other work between the reads it would often count as hung.
    nodes[0].machine.condition().disk_turn = seconds(1.0);
    let status = await_status(&cluster, |it| it.changing).await;
    let bound = status.change.expect("it is running").bound_seconds;
    await_status(&cluster, |it| are_ready(it, &successors)).await;
    judge(&[("seconds until the successors were ready", now() - began, bound)])
}

async fn judge_warning(cluster: &Cluster, slow: &[Rc<Server>]) -> Option<Failure> {
    let status = await_status(cluster, |it| it.change.as_ref().is_none_or(|it| it.late)).await;
    println!("{:?}", status.warnings);
    let names = status.warnings.iter().find_map(|it| it.split_once("Repair has found "));
    let words = Vec::from_iter(names.unwrap_or_default().1.split([' ', ',']));
    let named = status.nodes.iter().filter(|it| words.contains(&&*it.name));
    let (rightly, wrongly): (Vec<_>, Vec<_>) =
        named.partition(|it| slow.iter().any(|node| node.name() == it.name));
    judge(&[
        ("warnings that name no slow node", f64::from(rightly.is_empty()), 0.0),
        ("sound nodes called slow", wrongly.len() as f64, 0.0),
        ("warnings of more slow nodes than there are", f64::from(words.contains(&"more")), 0.0),
    ])
}
