//! A leaver that restarts with less on its disk than it had, though its identity is intact.

use std::{sync::Arc, time::Duration};

use client::Client;
use futures::TryStreamExt;
use protocol::{
    Axis, PageSize,
    fleet::Settings,
    report::{NodeState, Status},
    to_coordinator::{GetStatus, Retire},
};
use store::{
    Disk, Limits,
    memory::{Lie, MemoryDisk},
};
use tokio::time::sleep;

use crate::rig::{
    ADVANCE, InMemory, await_retirement, await_status, change, code, losable_code, save, settings,
};

const NEVER: Duration = Duration::from_secs(3600);

fn files(disk: &MemoryDisk, kind: &str) -> Vec<String> {
    disk.list().unwrap().into_iter().filter(|name| name.starts_with(kind)).collect()
}

fn lose(disk: &MemoryDisk, kind: &str) {
    files(disk, kind).iter().for_each(|name| disk.state().lose_file(name));
}

/// Waits until every node has it.
async fn save_everywhere(fleet: &InMemory, bytes: Vec<u8>) -> protocol::ContentId {
    let id = save(&fleet.client, bytes).await;
    let blob = fleet.client.find(id).await.unwrap();
    let on_each_node = fleet.client.call(&GetStatus).await.unwrap().shards / 4;
    let has_it = |store: &store::Store| {
        let holds = |slice, number| code().axes().iter().all(|&it| store.holds(slice, it, number));
        let has = |number| {
            store.slices().into_iter().filter(|&it| holds(it, number)).count() >= on_each_node
        };
        blob.stripes.iter().all(|it| has(it.stripe.id.number))
    };
    await_status(&fleet.client, |_| fleet.nodes.iter().all(|it| has_it(&it.store))).await;
    id
}

async fn retire_the_first(client: &Arc<Client>) {
    client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaver_that_is_still_salvaging_is_not_released_and_brings_a_lost_blob_back() {
    let limits = Limits { tail_slivers: 1, ..Limits::FLASH };
    let mut fleet = InMemory::form_with(losable_code(), settings(NEVER), limits).await;
    let (client, bytes) = (fleet.client.clone(), vec![7; 100_000]);
    let id = save_everywhere(&fleet, bytes.clone()).await;
    // Until a start would find the entries nowhere but in the slice files.
    let lists_nothing_without_them = |_: &Status| {
        let disk = fleet.nodes[0].disk.copy();
        lose(&disk, "slice");
        disk.state().room = 0;
        let store = store::Store::open(disk, "node-0").unwrap();
        let holds = |slice| Axis::BOTH.iter().any(|&it| !store.held(slice, it).is_empty());
        !store.slices().into_iter().any(holds)
    };
    await_status(&client, lists_nothing_without_them).await;

    let disks = [0, 1, 2].map(|nth| fleet.stop(nth));
    disks.iter().for_each(|disk| lose(disk, "slice"));
    disks[1..].iter().for_each(|disk| lose(disk, "log"));
    disks[0].state().room = 0;
    for (nth, disk) in disks.iter().enumerate() {
        fleet.start(nth, disk.clone()).await;
    }
    fleet.start(4, MemoryDisk::new(4)).await;
    retire_the_first(&client).await;
    change(&client).await;
    // By the end of another, whatever the first was going to release has gone.
    change(&client).await;
    let status = await_status(&client, |status| status.lost_blobs == [id]).await;
    assert_eq!(status.nodes[0].state, NodeState::Retiring);

    disks[0].state().room = usize::MAX;
    await_retirement(&client, 1).await;
    client.refresh_view().await.unwrap();
    let blob = client.find(id).await.unwrap();
    let read: Vec<_> = client.download(blob.clone(), 0..blob.size).try_collect().await.unwrap();
    assert!(read.concat() == bytes);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaver_that_doubts_a_stripe_is_not_released_and_brings_a_lost_blob_back() {
    let mut fleet = InMemory::form_with(losable_code(), settings(NEVER), Limits::FLASH).await;
    let (client, bytes) = (fleet.client.clone(), vec![7; 100_000]);
    let id = save_everywhere(&fleet, bytes.clone()).await;
    let (leaver, disks) = (fleet.nodes[0].store.clone(), [1, 2].map(|nth| fleet.stop(nth)));
    fleet.nodes[0].disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
    for slice in leaver.slices() {
        leaver.verify(slice, &leaver.held(slice, Axis::Primary), usize::MAX);
    }
    for (nth, disk) in (1..).zip(disks) {
        lose(&disk, "log");
        fleet.start(nth, disk).await;
    }
    fleet.start(4, MemoryDisk::new(4)).await;
    retire_the_first(&client).await;
    change(&client).await;
    change(&client).await;
    let status = await_status(&client, |status| status.lost_blobs == [id]).await;
    assert_eq!(status.nodes[0].state, NodeState::Retiring);

    fleet.nodes[0].disk.state().lie = None;
    await_retirement(&client, 1).await;
    client.refresh_view().await.unwrap();
    let blob = client.find(id).await.unwrap();
    let read: Vec<_> = client.download(blob.clone(), 0..blob.size).try_collect().await.unwrap();
    assert!(read.concat() == bytes);
}

/// The handoff would take hours to come to them, and nothing on the disk shows that they were there.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaver_that_restarts_without_its_newest_uploads_counts_against_f() {
    let slow = Settings { repair_rate: Some(1000), page_size: PageSize(64), ..settings(NEVER) };
    let mut fleet = InMemory::form(slow, Limits::HDD).await;
    let client = fleet.client.clone();
    let size = 300_000;
    for byte in 1..8 {
        save_everywhere(&fleet, vec![byte; size]).await;
    }
    let disk = fleet.stop(0);
    let older = files(&disk, "wal");
    fleet.start(0, disk).await;
    client.refresh_view().await.unwrap();
    save_everywhere(&fleet, vec![8; size]).await;

    fleet.start(4, MemoryDisk::new(4)).await;
    retire_the_first(&client).await;
    let is_sound = |it: &Status| it.margin_shards == 1;
    await_status(&client, is_sound).await;
    client.call(&ADVANCE).await.unwrap();
    await_status(&client, |it| it.nodes[4].shards == 1 && is_sound(it)).await;
    // Nothing shows that the successor's first survey is over. If it isn't, the test is only easier.
    sleep(Duration::from_secs(2)).await;

    let disk = fleet.stop(0);
    fleet.start(0, disk).await;
    await_status(&client, is_sound).await;

    let disk = fleet.stop(0);
    for name in files(&disk, "wal").iter().filter(|it| !older.contains(it)) {
        disk.state().lose_file(name);
    }
    fleet.start(0, disk).await;
    await_status(&client, |it| it.nodes[4].behind && it.margin_shards == 0).await;
}
