//! Racks that go away and come back, in a fleet that looks after itself. It has ten racks of three
//! nodes, so one rack holds just f shards.

mod halfway;
mod large_fleet;

use std::{cell::RefCell, rc::Rc, time::Duration};

use clap::ValueEnum;
use futures::FutureExt;
use protocol::{
    Axis, Certificate, Epoch, Scheme, Shard, StripeId,
    fleet::Setting,
    fsck::FsckScope,
    report::Status,
    to_coordinator::{ChangeSetting, Maintain},
};
use testkit::fault::Role;
use tokio::time::sleep;

use super::{Counters, Shape, Storm, advance_once, await_status, fullest_node, judge, upload};
use crate::{
    cluster::{Cluster, eventually},
    database::Snapshot,
    faults::rebuild,
    report::Failure,
    server::Server,
    world::{Cut, Machine, Route, now, seconds},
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
    /// Two racks are cut off for 20 s, while an editor uploads
    Fifth,
    /// A rack and one more node are frozen for 70 s
    RackAndANode,
    /// Two racks come and go, ten times
    Flapping,
    /// They are cut off in the middle of a change
    InAChange,
    /// Only the gateway can't reach them
    GatewayCutOff,
    /// A rack and one more node are cut off for a minute, halfway through a long upload and one in parts
    Halfway,
    /// After such an outage a server is promoted that knows nothing of it
    ThenAFailover,
    /// After it the ledger is lost, and rebuilt from the nodes
    ThenARebuild,
    /// A rack reboots, and the gateway is slow to find it again. Then the next is to go
    RollingReboot,
    /// In a fleet of 260 nodes, a rack is frozen for 9 s and then restarted, while an editor uploads
    LargeFleet,
}

impl Outage {
    pub async fn run(self, scheme: Scheme) -> Option<Failure> {
        if self == Outage::LargeFleet {
            return large_fleet::run(scheme).await;
        }
        let shape =
            Shape { nodes: 3 * RACKS, blobs: 60, blob_bytes: BLOB_BYTES, ..Storm::AtOnce.shape() };
        let shape =
            if self == Outage::Halfway { Shape { stripe_size: 400_000, ..shape } } else { shape };
        let mut scenario = shape.scenario(scheme);
        scenario.domains = Some(RACKS);
        let settings = &mut scenario.settings;
        (settings.auto_epoch, settings.repair_rate) = (Some(seconds(7.0 * DAY)), Some(FAST));
        (settings.dead_after, settings.delete_after) = (seconds(10.0), seconds(3.0 * DAY));
        let cluster = Cluster::start(scenario);
        shape.fill(&cluster).await;
        match self {
            Outage::Blip | Outage::BackInAChange | Outage::BackAfterAChange => {
                self.one_rack(&cluster).await
            }
            Outage::Halfway => halfway::run(&cluster).await,
            Outage::RollingReboot => rolling_reboot(&cluster).await,
            Outage::GatewayCutOff => gateway_cut_off(&cluster).await,
            _ => self.beyond_f(&cluster, shape.blobs).await,
        }
    }

    async fn beyond_f(self, cluster: &Rc<Cluster>, mut blobs: usize) -> Option<Failure> {
        let (held, standby) = (fullest_node(cluster), cluster.ledger.back_up());
        set_rate(cluster, (held / if self == Outage::InAChange { 60.0 } else { DAY }) as u64).await;
        let read_before = bytes_read_back(cluster);
        if self == Outage::InAChange {
            advance_once(cluster, &mut None).await;
            sleep(seconds(30.0)).await;
        }
        let (began, volumes) = cluster.fleet().expect("it has uploaded").committee_version();
        let (mut away, (mut stall, mut to_open)) = (racks(cluster, 0..2), (0.0_f64, f64::NAN));
        let (times, length) = match self {
            Outage::Flapping => (10, 8.0),
            Outage::RackAndANode => (1, 70.0),
            _ => (1, 20.0),
        };
        if self == Outage::RackAndANode {
            away = [racks(cluster, 0..1), racks(cluster, 1..2).split_off(2)].concat();
        }
        let mut upload_for = async |length| {
            let until = now() + length;
            while now() < until {
                let asked = now();
                upload(cluster, BLOB_BYTES / 20).await;
                (stall, blobs) = (stall.max(now() - asked), blobs + 1);
                sleep(seconds(0.5)).await;
            }
        };
        for _ in 0..times {
            let (cuts, went) = (cut(cluster, &away), now());
            if self == Outage::RackAndANode {
                away.iter().for_each(|it| it.machine.freeze());
            }
            let watch = async {
                while now() < went + length && to_open.is_nan() {
                    if cluster.fleet().is_some_and(|it| it.committee_version() > (began, volumes)) {
                        to_open = now() - went;
                    }
                    sleep(seconds(0.05)).await;
                }
            };
            tokio::join!(upload_for(length), watch);
            if self == Outage::RackAndANode {
                away.iter().for_each(|it| it.machine.thaw());
            }
            drop(cuts);
            upload_for(8.0).await;
        }
        if self != Outage::InAChange {
            set_rate(cluster, FAST).await;
        }
        await_status(cluster, is_whole).await;
        let (changes, read_back) =
            (changes_since(cluster, began), bytes_read_back(cluster) - read_before);
        let opened = cluster.fleet().expect("it has uploaded").committee.len() - volumes;
        let staying = Vec::from_iter(racks(cluster, 2..RACKS));
        let (moved, held) = (Counters::of(&staying), held * (3 * RACKS) as f64);

        match self {
            Outage::ThenAFailover => cluster.ledger.promote(&standby).await,
            Outage::ThenARebuild => rebuild_from_nothing(cluster).await,
            _ => {}
        }
        eventually("the ledger serves", 180.0, async || {
            cluster.ask(async |it| it.check_no_edit_is_lost().await).await
        })
        .await;
        set_rate(cluster, FAST).await;
        await_status(cluster, is_whole).await;
        advance_once(cluster, &mut None).await;
        await_status(cluster, |it| it.epoch > began && is_whole(it)).await;
        let found = cluster.fsck(FsckScope::Everything).await.expect("all is well").found;
        let fleet = cluster.fleet().expect("it has uploaded");
        let in_rack =
            |rack| fleet.most_shards_with(|_, it| it.profile.domain == format!("rack{rack}"));
        judge(&[
            ("seconds until there was a volume to write to", to_open, 3.0),
            ("seconds that the slowest upload took", stall, 5.0),
            ("changes", changes, 0.0),
            ("volumes opened", opened as f64, 1.0),
            ("bytes that the other racks fetched", moved.copied + moved.rebuilt, 0.0),
            (
                "times that all was read back",
                read_back / held,
                if self == Outage::InAChange { 1.25 } else { 0.25 },
            ),
            (
                "blobs missing or degraded",
                (blobs as u64 - found.blobs + found.degraded) as f64,
                0.0,
            ),
            (
                "shards in one rack after the next change",
                (0..RACKS).map(in_rack).max().unwrap_or(0) as f64,
                fleet.code.tolerance() as f64,
            ),
        ])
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
        let without_shards = idle_nodes(cluster);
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

async fn gateway_cut_off(cluster: &Cluster) -> Option<Failure> {
    let before = cluster.fleet().expect("it has uploaded").committee_version();
    let names = Vec::from_iter(racks(cluster, 0..2).iter().map(|it| it.name().to_owned()));
    let to_them = move |it: &Route| names.iter().any(|name| name == it.server);
    // The other gateway would clear them, and with none they are diagnosed.
    cluster.all(Role::Gateway).iter().for_each(|it| it.stop());
    let cut = cluster.world.network.cut(cluster.console.name(), to_them);
    let heal = async {
        sleep(seconds(45.0)).await;
        drop(cut);
    };
    let began = now();
    let (took, ()) = tokio::join!(upload(cluster, BLOB_BYTES).map(|_| now() - began), heal);
    let after = cluster.fleet().expect("it has uploaded").committee_version();
    judge(&[
        ("seconds by which the upload was too early", (45.0 - took).max(0.0), 0.0),
        ("changes or new volumes", u8::from(after != before).into(), 0.0),
    ])
}

async fn rolling_reboot(cluster: &Rc<Cluster>) -> Option<Failure> {
    let (first, next) = (racks(cluster, 0..1), racks(cluster, 1..2));
    let missed = RefCell::new(vec![]);
    let load = async {
        loop {
            let blob = upload(cluster, BLOB_BYTES / 20).await;
            missed.borrow_mut().extend(blob.stripes.iter().map(|it| it.stripe.id));
            sleep(seconds(0.2)).await;
        }
    };
    let names = Vec::from_iter(first.iter().map(|it| it.name().to_owned()));
    let to_them = move |it: &Route| names.iter().any(|name| name == it.server);
    let maintain =
        Maintain { names: next.iter().map(|it| it.name().into()).collect(), seconds: 60 };
    let agree = async || {
        let maintain = maintain.clone();
        cluster.ask(async move |client| client.command(maintain).await).await
    };
    let operate = async {
        first.iter().for_each(|it| it.stop());
        let cut = cluster.world.network.cut(cluster.console.name(), to_them);
        sleep(seconds(3.0)).await;
        first.iter().for_each(|it| it.start(cluster));
        let reconnect = async {
            sleep(seconds(8.0)).await;
            drop(cut);
        };
        let lacked = async {
            eventually("the next rack may go", 60.0, &agree).await;
            let (fleet, missed) = (cluster.fleet().expect("it has uploaded"), missed.borrow());
            let lacks = |node: &Rc<Server>, id: &StripeId| {
                let (store, holder) = (node.store().expect("it runs"), fleet.find(node.name()));
                (0..).map(Shard).zip(fleet.assignments(id.volume)).any(|(shard, it)| {
                    Some(it.holder) == holder
                        && !store.holds(id.slice(shard), Axis::Primary, id.number)
                })
            };
            missed.iter().filter(|id| first.iter().all(|node| lacks(node, id))).count()
        };
        tokio::join!(lacked, reconnect).0
    };
    let lacked = tokio::select! {
        biased;
        lacked = operate => lacked,
        never = load => never,
    };
    judge(&[("stripes that the whole rack lacked when the next was let go", lacked as f64, 0.0)])
}

async fn rebuild_from_nothing(cluster: &Rc<Cluster>) {
    let mut everybody = cluster.servers();
    everybody.push(cluster.console.clone());
    everybody.iter().for_each(|server| server.stop());
    sleep(seconds(0.1)).await;
    cluster.ledger.replace(&Snapshot::empty()).await;
    let nodes = cluster.all(Role::Node);
    nodes.iter().for_each(|node| node.start(cluster));
    let process = Machine::new(&cluster.world, "rebuild").start_process();
    eventually("a lost ledger can be rebuilt", 10.0, async || {
        let rebuilt = process.spawn(rebuild(cluster, &nodes, vec![], |_| {})).await;
        rebuilt.expect("nothing kills it").map_err(|why| format!("{why:#}"))
    })
    .await;
    process.kill();
    everybody.iter().filter(|it| it.role() != Role::Node).for_each(|it| it.start(cluster));
}

fn bytes_read_back(cluster: &Cluster) -> f64 {
    Counters::of(&cluster.all(Role::Node)).read_back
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

fn idle_nodes(cluster: &Cluster) -> f64 {
    let shares = cluster.fleet().expect("it has uploaded").shares();
    shares.iter().filter(|it| it.held == 0).count() as f64
}

/// On all the nodes together.
fn stored(cluster: &Cluster, blobs: &[Certificate]) -> f64 {
    let stripes = blobs.iter().flat_map(|blob| &blob.stripes);
    stripes.map(|it| it.stripe.layout(cluster.scenario.code).stored_len() as f64).sum()
}
