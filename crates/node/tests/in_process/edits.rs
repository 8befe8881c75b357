//! What the nodes have of the record of edits at the moment that an edit is answered.

use std::{
    collections::BTreeSet,
    sync::Arc,
    time::{Duration, SystemTime},
};

use client::Client;
use futures::future::join_all;
use node::Node;
use protocol::{
    Cause, Purpose,
    catalog::{Bucket, CreateBucket, DeleteObjects, Edit, Expect, GetStamp, Idempotent},
    edits::{Outcome, Place, Row},
    encoding,
    fleet::Fault,
    keys::{DataKeys, Keyring, Unwrapper},
    to_coordinator::{PlanEpoch, Retire},
};
use store::{Disk, Limits, Store, memory::MemoryDisk};
use tempfile::TempDir;
use tokio::{
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use wire::Network;

use crate::rig::{
    InMemory, SECRET, await_status, change, place_node, settings, start_coordinator, with_stores,
};

async fn start() -> (TempDir, Vec<Store>, Arc<Client>) {
    let dir = tempfile::tempdir().unwrap();
    let (stores, client) = with_stores(&dir, &CancellationToken::new()).await;
    (dir, stores, client)
}

fn bucket() -> Bucket {
    Bucket { name: "reels".into(), created: SystemTime::UNIX_EPOCH }
}

fn delete(keys: &[String]) -> DeleteObjects {
    let keys = keys.iter().map(|key| (key.clone(), Expect::Anything)).collect();
    DeleteObjects::of(bucket().name, keys)
}

/// All that a gateway has done if it is killed between the commit and the mark.
async fn only_commit(client: &Client, edit: impl Edit) {
    let key = client.call_with_retries(&GetStamp { is_exact: false }).await.unwrap().key;
    assert!(client.call_with_retries(&Idempotent(key, edit, None)).await.unwrap().is_ok());
}

/// Commits 2 MB of deletions, which is several pages, and gives their keys.
async fn leave_a_backlog(client: &Client) -> Vec<String> {
    let keys = Vec::from_iter((0..2000).map(|nth| format!("{nth:01000}")));
    for some in keys.chunks(DeleteObjects::MOST_KEYS) {
        only_commit(client, delete(some)).await;
    }
    keys
}

/// The buckets made and the keys deleted.
fn edited(store: &Store, keys: &DataKeys) -> BTreeSet<String> {
    let (mut found, mut from) = (BTreeSet::new(), Some(Place::default()));
    while let Some(place) = from {
        let listed = store.list_edits(place, Purpose::Control).unwrap();
        let rows = listed.pages.iter().flat_map(|page| page.plain_rows(keys).unwrap().into_owned());
        for outcome in rows.flat_map(|row| encoding::decode::<Row>(&row).unwrap().outcomes) {
            match outcome {
                Outcome::BucketMade { bucket } => found.insert(bucket.name),
                Outcome::Unnamed { name, .. } => found.insert(name.key),
                // The first switch records them.
                Outcome::Setting { .. } => continue,
                other => panic!("{other:?}"),
            };
        }
        from = listed.next;
    }
    found
}

async fn assert_saved(stores: &[Store], names: &[String]) {
    // A key is used once a quorum has it, so any one node may lack it. A rebuild pools them too.
    let (stores, mut ring) = (stores.to_vec(), Keyring::default());
    stores.iter().for_each(|store| ring.merge(&store.keys()));
    let keys = DataKeys::of(&ring, &Unwrapper::new(&SECRET.into()));
    let read = move || Vec::from_iter(stores.iter().map(|store| edited(store, &keys)));
    let copies = spawn_blocking(read).await.unwrap();
    for name in names {
        let count = copies.iter().filter(|copy| copy.contains(name)).count();
        assert!(count >= 3, "{count} nodes have {}", name.trim_start_matches('0'));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_answer_covers_all_that_a_killed_gateway_had_committed() {
    let (_dir, stores, client) = start().await;
    only_commit(&client, CreateBucket(bucket())).await;
    let mut names = leave_a_backlog(&client).await;
    client.edit(delete(&["last".into()])).await.unwrap();
    names.extend([bucket().name, "last".into()]);
    assert_saved(&stores, &names).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_of_a_hundred_edits_that_share_rounds_is_on_the_nodes_when_it_is_answered() {
    let (_dir, stores, client) = start().await;
    client.edit(CreateBucket(bucket())).await.unwrap();
    let edit = async |nth| {
        let keys = [format!("take-{nth}")];
        client.edit(delete(&keys)).await.unwrap();
        assert_saved(&stores, &keys).await;
    };
    join_all((0..100).map(edit)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_fetches_its_keys_and_edits_again_when_their_files_have_gone() {
    let fleet = InMemory::form(settings(Duration::from_secs(2)), Limits::FLASH).await;
    fleet.client.edit(CreateBucket(bucket())).await.unwrap();
    let (node, other) = (&fleet.nodes[0], &fleet.nodes[1]);
    // What a restart would find.
    let has_both = || {
        let store = Store::open(node.disk.copy(), "node-0").unwrap();
        let keys = DataKeys::of(&other.store.keys(), &Unwrapper::new(&SECRET.into()));
        !store.keys().is_empty() && edited(&store, &keys).contains(&bucket().name)
    };
    let is_healed = async || {
        while other.store.keys().is_empty() || !tokio::task::block_in_place(has_both) {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), is_healed()).await.expect("it gets both");
    for is_removed in [true, false] {
        let files = node.disk.state().sizes().into_iter().map(|(name, _)| name);
        for name in files.filter(|it| it.starts_with("keys") || it.starts_with("edits")) {
            match is_removed {
                true => node.disk.state().lose_file(&name),
                false => node.disk.state().cut_file(&name, 10),
            }
        }
        timeout(Duration::from_secs(60), is_healed()).await.expect("it gets both again");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_bound_grows_with_the_record() {
    let (_dir, _stores, client) = start().await;
    let bound = async || client.call_with_retries(&PlanEpoch).await.unwrap().bound_seconds;
    client.edit(CreateBucket(bucket())).await.unwrap();
    let before = bound().await;
    leave_a_backlog(&client).await;
    let grown = async {
        while bound().await < before + 0.39 {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), grown).await.expect("it has 0.2 s for each MB");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn full_disks_go_on_taking_deletions_and_none_is_confirmed_that_they_have_no_room_for() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let (network, _running) = (Network::new(&SECRET.into()), stop.clone().drop_guard());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, &stop).await;
    let (disks, mut stores) = ([0, 1, 2, 3].map(MemoryDisk::new), vec![]);
    for (nth, disk) in disks.iter().enumerate() {
        let (config, listener) =
            place_node(dir.path(), format!("node-{nth}"), direct.clone()).await;
        let config = node::Config { capacity: Some(1 << 40), ..config };
        let node = Node::open_on(disk.clone(), config, &SECRET.into(), network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
    }
    let client = Client::new(network, &direct, 1 << 28);
    change(&client).await;
    client.refresh_view().await.unwrap();
    client.edit(CreateBucket(bucket())).await.unwrap();
    for mut disk in disks.iter().map(MemoryDisk::state) {
        disk.room = disk.blocks_used();
    }

    let mut confirmed = vec![];
    for nth in 0..20 {
        confirmed.push(format!("take-{nth}"));
        client.edit(delete(&confirmed[nth..])).await.unwrap();
    }
    let refused = loop {
        let keys = Vec::from_iter((0..100).map(|nth| format!("{:01000}", confirmed.len() + nth)));
        match client.edit(delete(&keys)).await {
            Ok(_) => confirmed.extend(keys),
            Err(why) => break (why.cause(), keys),
        }
        assert!(confirmed.len() < 10_000, "the disks take 10 MB");
    };
    assert_eq!(refused.0, Cause::Nodes);
    assert_saved(&stores, &confirmed).await;

    disks.iter().for_each(|disk| disk.state().room = usize::MAX);
    client.edit(delete(&["last".into()])).await.unwrap();
    assert_saved(&stores, &[confirmed, refused.1].concat()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_finishes_though_full_disks_have_no_room_for_the_record_and_they_count_against_f()
{
    let fleet = InMemory::form(settings(Duration::from_secs(3600)), Limits::FLASH).await;
    let client = &fleet.client;
    client.edit(CreateBucket(bucket())).await.unwrap();
    fleet.nodes[..2].iter().for_each(|node| node.disk.state().room = 0);
    let keys = leave_a_backlog(client).await;
    await_status(client, |it| it.nodes[..2].iter().all(|it| it.fault == Some(Fault::Full))).await;

    change(client).await;
    await_status(client, |status| status.margin_shards == -1).await;

    fleet.nodes.iter().for_each(|node| node.disk.state().room = usize::MAX);
    await_status(client, |status| status.margin_shards == 1).await;
    assert_saved(&Vec::from_iter(fleet.nodes.iter().map(|it| it.store.clone())), &keys).await;
}

/// Gives how many pages the successor of the first node has taken from other nodes, once it has every row.
async fn hand_on(harm: impl FnOnce(&mut InMemory)) -> u64 {
    let mut fleet = InMemory::form(settings(Duration::from_secs(3600)), Limits::FLASH).await;
    let client = fleet.client.clone();
    client.edit(CreateBucket(bucket())).await.unwrap();
    let keys = leave_a_backlog(&client).await;
    client.edit(delete(&["last".into()])).await.unwrap();
    // Each holder then has the whole record.
    change(&client).await;
    fleet.start(4, MemoryDisk::new(4)).await;
    client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
    harm(&mut fleet);
    change(&client).await;
    let store = fleet.nodes[4].store.clone();
    let data_keys = DataKeys::of(&store.keys(), &Unwrapper::new(&SECRET.into()));
    let copy = spawn_blocking(move || edited(&store, &data_keys)).await.unwrap();
    assert!(keys.iter().all(|it| copy.contains(it)), "it has {} of them", copy.len());
    fleet.nodes[4].node.upgrade().unwrap().edit_pages_copied()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_successor_gets_the_record_from_another_node_even_if_its_predecessor_has_crashed() {
    assert!(hand_on(|_| ()).await > 0);
    assert!(hand_on(|fleet| drop(fleet.stop(0))).await > 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_the_predecessor_lacks_of_the_record_comes_from_the_ledger() {
    hand_on(|fleet| {
        let disk = &fleet.nodes[0].disk;
        let file = disk.open("edits-1", false).unwrap();
        let size = file.size().unwrap();
        file.write(size / 3, &[&vec![7; size as usize / 3]]).unwrap();
    })
    .await;
}
