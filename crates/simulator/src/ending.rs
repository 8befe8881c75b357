//! Once the faults stop, everything must heal and the garbage must go.

use std::{collections::BTreeSet, rc::Rc, sync::Arc};

use client::Client;
use futures::future::join_all;
use protocol::{
    Extent, Shard, StripeId,
    catalog::{ChangeRetention, DropHolds, GetReferences},
    fixity::GetFixity,
    fleet::{Fleet, Setting, Turns},
    fsck::{Fsck, FsckScope},
    to_coordinator::{ChangeSetting, GetLive},
};
use testkit::{
    fault::{Kind, Role},
    history::{Conditions, Effort, Event},
};
use tokio::time::sleep;

use crate::{
    cluster::{Cluster, eventually},
    operator::Operator,
    report::fail,
    truth::{Key, slivers_in},
    workload::Blob,
    world::{now, seconds},
};

const HEALS: &str = "once faults stop, everything heals";
const GARBAGE_GOES: &str = "once faults stop, the garbage goes";

/// In seconds, for each of those.
const WITHIN: f64 = 120.0;

pub async fn check(cluster: &Rc<Cluster>, operator: &Operator, blobs: Vec<Rc<Blob>>) {
    tracing::info!("the faults have stopped");
    if let Some(from) = cluster.data_lost_at.get() {
        // Rot that nobody has read isn't known as a loss yet.
        eventually(HEALS, WITHIN, async || fsck(cluster).await).await;
        cluster.truth.check_disks(cluster);
        join_all(blobs.iter().filter(|blob| blob.is_lost()).map(|blob| blob.release_all())).await;
        tidy(cluster, &blobs).await;
        cluster.record(Event::Period { from, to: now(), conditions: Conditions::DataLost });
    } else {
        tidy(cluster, &blobs).await;
    }
    replace_the_sick(cluster, operator).await;

    let Fsck { blobs: count, degraded, unreadable } = eventually(HEALS, WITHIN, async || {
        let job = cluster.fsck(FsckScope::Everything).await?;
        let (found, by, unchecked) = (job.found, job.degraded_by_node, job.unchecked_nodes);
        let why = format!("{found:?}, by {by:?}, with {unchecked:?} unchecked");
        (found.degraded == 0).then_some(found).ok_or(why)
    })
    .await;
    cluster.record(Event::Fsck { blobs: count, degraded, unreadable });
    let (kept, dropped): (Vec<_>, Vec<_>) = blobs.iter().partition(|blob| blob.is_kept());
    join_all(kept.iter().map(|blob| blob.read(Effort::Audit))).await;
    join_all(kept.iter().map(|blob| check_holds(cluster, blob))).await;
    join_all(dropped.iter().map(|blob| blob.audit_release())).await;

    // A running gateway may leave a little garbage under its open leases.
    for gateway in cluster.all(Role::Gateway) {
        gateway.stop();
    }
    let fleet =
        eventually(GARBAGE_GOES, WITHIN, async || compare_disks(cluster, &kept).await).await;
    cluster.truth.check_contents(cluster, &fleet);
    // It takes a minute of every node's time.
    if rand::random_bool(0.2) {
        await_routine_scrub(cluster).await;
    }
}

/// A rebuild's own hold would keep a blob whose editors' holds it had lost.
async fn check_holds(cluster: &Cluster, blob: &Blob) {
    let id = blob.id();
    let ask = async || cluster.ask(async move |it| it.ask(&GetReferences(id)).await).await;
    let holds = eventually(HEALS, WITHIN, ask).await.holds;
    if let Some(lost) = blob.sure_holders().find(|it| !holds.contains(it)) {
        fail("every acknowledged hold stands", format!("blob {id} has {holds:?}, without {lost}"));
    }
}

/// With nobody running `fsck`, a new blob comes to count as checked.
async fn await_routine_scrub(cluster: &Rc<Cluster>) {
    let rests = cluster.scenario.settings.read_back_turns > Turns::ONE;
    let save = async move |client: Arc<Client>| {
        if rests {
            client.edit(ChangeSetting { setting: Setting::ReadBackTurns(Turns::ONE) }).await?;
        }
        client.edit(ChangeSetting { setting: Setting::RepairRate(Some(1 << 30)) }).await?;
        let mut upload = client.upload().await?;
        upload.write(rand::random::<[u8; 32]>().to_vec().into()).await?;
        Ok(upload.stage(None).await?.hold("editor".into()).await?.0.id)
    };
    let id = eventually(HEALS, WITHIN, async || cluster.ask(save).await).await;
    let last_checked = async || {
        Ok(cluster.ask(async move |client| client.ask(&GetFixity { id }).await).await?.last_checked)
    };
    // A scrub begins a minute after a start, and then ever more seldom.
    for node in cluster.all(Role::Node).iter().filter(|node| !node.is_beyond_repair()) {
        let (name, kind) = (String::from(node.name()), Kind::Restart);
        cluster.record(Event::Fault { at: now(), name: name.clone(), role: Role::Node, kind });
        node.stop();
        sleep(seconds(0.01)).await;
        node.start(cluster);
        cluster.record(Event::Healed { at: now(), name, kind });
    }
    eventually("the routine scrub dates every blob", 2.0 * WITHIN, async || {
        last_checked().await.and_then(|date| date.ok_or("it is unchecked".to_owned()))
    })
    .await;
}

/// Editors abort their unfinished uploads, and release the blobs that they don't mean to keep.
async fn tidy(cluster: &Cluster, blobs: &[Rc<Blob>]) {
    join_all(blobs.iter().map(|blob| blob.abort())).await;
    join_all(blobs.iter().filter(|blob| !blob.is_kept()).map(|blob| blob.release_all())).await;
    // A rebuild puts a hold of its own on all that it finds, which only an admin can drop.
    for id in blobs.iter().filter(|it| !it.is_kept() && it.predates_recovery()).map(|it| it.id()) {
        cluster.ask(async move |client| client.edit(DropHolds(id, None)).await).await.ok();
    }
    // It keeps the stripes that are in no blob for as long as an unfinished upload's.
    if cluster.ledger.was_restored_after(0.0) {
        // Of two uploads of one blob it may have chosen the one that wasn't certified.
        for id in blobs.iter().filter(|it| it.is_kept()).map(|it| it.id()) {
            let find = async || cluster.ask(async move |client| client.find(id).await).await;
            cluster.truth.follow(&*eventually(HEALS, WITHIN, find).await);
        }
        eventually(HEALS, WITHIN, async || {
            let change = ChangeRetention { grace_seconds: None, abandon_seconds: Some(1) };
            cluster.ask(async move |it| it.edit(change).await).await
        })
        .await;
    }
    sleep(seconds(cluster.scenario.grace_seconds as f64 + 2.0)).await;
}

/// Makes changes until one has finished, and no node that is disabled for good is needed.
async fn replace_the_sick(cluster: &Cluster, operator: &Operator) {
    eventually(HEALS, WITHIN, async || {
        operator.await_finish().await;
        let fleet = cluster.fleet().ok_or("the console has no view")?;
        // On a short schedule the next begins as soon as one has finished.
        let latest = if fleet.settings.auto_epoch.is_some() { 2 } else { 1 };
        let has_finished = fleet.changes.iter().rev().take(latest).any(|it| it.finished.is_some());
        let is_sick = |name: &str| cluster.server(name).is_none_or(|it| it.is_beyond_repair());
        let mut needed = fleet.members.iter().zip(fleet.shares());
        let trouble = match needed.find(|(it, share)| share.held > 0 && is_sick(&it.profile.name)) {
            Some((member, _)) => format!("{} still holds shards", member.profile.name),
            None if !has_finished => "a change doesn't finish".into(),
            None => return Ok(()),
        };
        operator.replace(0).await;
        operator.advance().await;
        Err(trouble)
    })
    .await;
}

async fn fsck(cluster: &Cluster) -> Result<Fsck, String> {
    Ok(cluster.fsck(FsckScope::Everything).await?.found)
}

/// The ledger must list only the stripes of the blobs that have references, and each working node
/// must have exactly its own shards of those.
async fn compare_disks(cluster: &Cluster, kept: &[&Rc<Blob>]) -> Result<Arc<Fleet>, String> {
    let fleet = cluster.ask(async |client| client.refresh_view().await).await?.fleet;
    let mut live = BTreeSet::new();
    for volume in fleet.volumes() {
        let mut next = Some(Extent(0));
        while let Some(from) = next {
            let call = GetLive { volume, from };
            let (numbers, rest) = cluster.ask(async move |client| client.call(&call).await).await?;
            live.extend(numbers.iter().map(|number| StripeId { volume, number }));
            next = rest;
        }
    }
    let mut wanted = BTreeSet::new();
    for id in kept.iter().map(|blob| blob.id()) {
        let blob = cluster.ask(async move |client| client.find(id).await).await?;
        wanted.extend(blob.stripes.iter().map(|it| it.stripe.id));
    }
    if let Some(stripe) = live.symmetric_difference(&wanted).next() {
        return Err(format!("the ledger and the referenced blobs differ in stripe {stripe}"));
    }
    for node in cluster.all(Role::Node).iter().filter(|node| !node.is_beyond_repair()) {
        let (name, store) = (node.name(), node.store().ok_or("a node hasn't started")?);
        let (mut held, due) = (slivers_in(&store), slivers_due(&fleet, &live, name));
        // No run lasts as long as a real fleet keeps its garbage.
        if fleet.settings.delete_after > seconds(WITHIN) {
            held.retain(|key| due.contains(key));
        }
        if let Some(key) = held.symmetric_difference(&due).next() {
            let how = if held.contains(key) { "still has" } else { "lacks" };
            return Err(format!("{name} {how} {key}"));
        }
    }
    Ok(fleet)
}

fn slivers_due(fleet: &Fleet, live: &BTreeSet<StripeId>, name: &str) -> BTreeSet<Key> {
    let (node, mut due) = (fleet.find(name), BTreeSet::new());
    for &stripe in live {
        let assignments = (0..).map(Shard).zip(fleet.assignments(stripe.volume));
        for (shard, _) in assignments.filter(|(_, assignment)| Some(assignment.holder) == node) {
            due.extend(fleet.code.axes().iter().map(|&axis| Key::new(stripe, shard, axis)));
        }
    }
    due
}
