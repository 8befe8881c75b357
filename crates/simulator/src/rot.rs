//! Epoch after epoch in which f shards fail, mostly by rot, and no editor reads or runs `fsck`.
//!
//! Only the changes' own reading can find the damage before it adds up to a loss.

use std::{rc::Rc, sync::Arc, time::Duration};

use protocol::{
    fleet::{Assignment, Fleet, Reading, Setting},
    fsck::FsckScope,
    report::Status,
    to_coordinator::{ChangeSetting, Retire},
};
use rand::{random_bool, random_range, seq::SliceRandom};
use testkit::fault::Role;
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, eventually},
    report::{self, Failure, fail},
    scenario::{FaultMix, Scenario, one_of},
    server::Server,
    storm::{advance_once, await_status, fullest_node, upload},
};

const EPOCHS: usize = 10;
const BLOBS: usize = 8;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    /// With the last epoch's still unread.
    RotAfterSwitch,
    /// It then goes unread for as long as any can.
    RotAfterReading,
    RotAfterFinish,
    /// The change can't give up on these and on the last epoch's rot, so it has to heal that.
    Crash,
}

pub async fn run(mut scenario: Scenario) -> Option<Failure> {
    (scenario.faults, scenario.settings.auto_epoch) = (FaultMix::default(), None);
    tracing::info!("{scenario:?}");
    let cluster = &Cluster::start(scenario);
    await_status(cluster, |status| status.nodes.len() == cluster.scenario.nodes).await;
    advance_once(cluster, &mut None).await;
    await_status(cluster, |status| !status.changing).await;
    for _ in 0..BLOBS {
        cluster.truth.watch(&upload(cluster, cluster.scenario.load.largest_blob).await);
    }
    // For the slivers that follow the quorum.
    sleep(Duration::from_secs(5)).await;
    let rate = fullest_node(cluster) / one_of(&[0.1, 3.0, 20.0]);
    let command = ChangeSetting { setting: Setting::RepairRate(Some(rate as u64)) };
    cluster.ask(async move |client| client.command(command).await).await.expect("all is well");

    for _ in 0..EPOCHS {
        use Trouble::*;
        epoch(cluster, one_of(&[RotAfterSwitch, RotAfterReading, RotAfterFinish, Crash])).await;
    }
    eventually("once faults stop, everything heals", 300.0, async || {
        let found = cluster.fsck(FsckScope::Everything).await?.found;
        if found.unreadable > 0 {
            fail("unread rot never adds up to a loss", format!("{found:?}"));
        }
        (found.degraded == 0).then_some(()).ok_or(format!("{found:?}"))
    })
    .await;
    cluster.truth.check_contents(cluster, &*fleet(cluster).await);
    None
}

async fn epoch(cluster: &Rc<Cluster>, trouble: Trouble) {
    if random_bool(0.3) {
        replace_a_node(cluster).await;
    }
    advance_once(cluster, &mut None).await;
    let victims = victims(cluster, &*fleet(cluster).await);
    tracing::info!("{trouble:?}: {:?}", Vec::from_iter(victims.iter().map(|it| it.name())));
    for victim in &victims {
        match trouble {
            Trouble::RotAfterSwitch => rot(victim),
            Trouble::RotAfterReading => {
                await_reading(cluster, victim).await;
                rot(victim);
            }
            Trouble::RotAfterFinish => {}
            Trouble::Crash => victim.stop(),
        }
    }
    let status = await_status(cluster, |status| !status.changing).await;
    let change = status.changes.last().expect("it was made");
    if change.took_seconds > Some(change.bound_seconds) {
        fail("a change that finds rot keeps its bound", format!("{change:?}"));
    }
    for victim in &victims {
        match trouble {
            Trouble::RotAfterFinish => rot(victim),
            Trouble::Crash => victim.start(cluster),
            _ => {}
        }
    }
    // Those that the change gave up on would count in the next epoch too.
    let is_whole = |status: &Status| status.nodes.iter().all(|it| it.unready_slices == 0);
    await_status(cluster, |status| is_whole(status) && status.margin_shards > 0).await;
    report::count(|counts| {
        (counts.epochs, counts.epochs_with_faults) =
            (counts.epochs + 1, counts.epochs_with_faults + 1);
        counts.faults += victims.len() as u64;
    });
}

pub async fn fleet(cluster: &Cluster) -> Arc<Fleet> {
    cluster.ask(async |client| client.refresh_view().await).await.expect("all is well").fleet
}

pub async fn replace_a_node(cluster: &Rc<Cluster>) {
    let newcomer = cluster.add_node();
    let status =
        await_status(cluster, |it| it.nodes.iter().any(|it| it.name == newcomer.name())).await;
    let holders = Vec::from_iter(status.nodes.iter().filter(|it| it.shards > 0));
    let command = Retire { names: vec![one_of(&holders).name.clone()], undo: false };
    cluster.ask(async |client| client.command(command).await).await.expect("it has a successor");
}

/// As many nodes as keep within f, counting both ends of each handoff.
fn victims(cluster: &Cluster, fleet: &Fleet) -> Vec<Rc<Server>> {
    let (mut nodes, mut chosen) = (cluster.all(Role::Node), vec![]);
    nodes.shuffle(&mut rand::rng());
    nodes.retain(|node| {
        let id = fleet.find(node.name()).expect("it has joined");
        let is_hit = |it: &&Assignment| it.nodes().any(|it| it == id || chosen.contains(&it));
        let fits = fleet
            .committee
            .iter()
            .all(|it| it.iter().filter(is_hit).count() <= fleet.code.tolerance());
        chosen.extend(fits.then_some(id));
        fits
    });
    nodes
}

async fn await_reading(cluster: &Cluster, node: &Server) {
    eventually("a node reads its slices back", 600.0, async || {
        let fleet = fleet(cluster).await;
        let mut held = fleet
            .committee
            .iter()
            .flatten()
            .filter(|it| Some(it.holder) == fleet.find(node.name()));
        held.all(|it| it.reading == Reading::Done).then_some(()).ok_or("it hasn't".into())
    })
    .await;
}

/// So thick that the same stripes are hit on every node.
pub fn rot(node: &Server) {
    node.note_damaged();
    let (mut disk, every) = (node.machine.disk.state(), one_of(&[40, 40, 1000]));
    for (file, bytes) in disk.extents().into_iter().filter(|it| !it.0.starts_with("identity")) {
        bytes.step_by(every).for_each(|offset| disk.rot(&file, offset, 1 << random_range(0..8)));
    }
}
