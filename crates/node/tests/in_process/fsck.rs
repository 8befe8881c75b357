//! `fsck` passes only what has been read, and calls nothing unreadable that is only late.

use std::time::Duration;

use prometheus_client::{encoding::text::encode, registry::Registry};
use protocol::{
    CommitNumber, ContentId, NodeId, StripeId,
    fleet::Setting,
    fsck::{Fsck, FsckJob, FsckScope, StartFsck},
    to_coordinator::{ChangeSetting, Retire},
    to_node::{Check, Scrub, SliceCheck},
};
use rustix::io::Errno;
use store::{DiskKind, Limits, memory::MemoryDisk};
use tokio::time::{Instant, sleep, timeout};
use wire::{Network, Peer};

use crate::rig::{ADVANCE, InMemory, SECRET, save, settings};

const LONG: Duration = Duration::from_secs(60);

async fn with_a_blob() -> (InMemory, ContentId) {
    let fleet =
        InMemory::form(settings(Duration::from_secs(3600)), Limits::of(DiskKind::Flash)).await;
    let id = save(&fleet.client, vec![7; 100_000]).await;
    while !fsck(&fleet, FsckScope::Everything).await.has_passed() {}
    (fleet, id)
}

async fn fsck(fleet: &InMemory, scope: FsckScope) -> FsckJob {
    let id = fleet.client.command(StartFsck { scope }).await.unwrap();
    fleet.client.await_fsck(id, LONG).await.unwrap()
}

fn first_node(fleet: &InMemory) -> Peer {
    Network::new(&SECRET.into()).member(fleet.client.view().unwrap().fleet.member(NodeId(0)))
}

/// A commit number that no scrub has seen.
async fn now(fleet: &InMemory) -> CommitNumber {
    let rate = fleet.client.refresh_view().await.unwrap().fleet.repair_rate() + 1;
    fleet.client.command(ChangeSetting { setting: Setting::RepairRate(Some(rate)) }).await.unwrap();
    fleet.client.refresh_view().await.unwrap().commit_number
}

/// Asks the first node as a job does once it takes the scrub for done. Says whether that read anything.
async fn check(fleet: &InMemory, id: ContentId, since: CommitNumber) -> bool {
    let StripeId { volume, number } = fleet.client.find(id).await.unwrap().stripes[0].stripe.id;
    let read = || fleet.nodes[0].store.stats().read_bytes(protocol::Purpose::Scrub);
    let stripes = vec![(volume, [number].into())];
    let (before, call) =
        (read(), Check { node: NodeId(0), stripes, read: false, since: Some(since) });
    let slices: Vec<SliceCheck> = first_node(fleet).call(&call).await.unwrap();
    assert!(!slices.is_empty() && slices.iter().all(|it| it.incomplete.is_empty()));
    read() >= before + 50_000
}

/// The first node's.
fn metric(fleet: &InMemory, name: &str) -> f64 {
    let (mut registry, mut text) = (Registry::default(), String::new());
    fleet.nodes[0].node.upgrade().unwrap().register(&mut registry);
    encode(&mut text, &registry).unwrap();
    let mut lines = text.lines().filter_map(|line| line.split_once(' '));
    lines.find(|(it, _)| it.ends_with(name)).expect(name).1.parse().unwrap()
}

/// Until it has ended, however that was.
async fn scrub(fleet: &InMemory, since: CommitNumber) {
    let (node, call) = (first_node(fleet), Scrub { node: NodeId(0), since });
    while node.call(&call).await.is_ok_and(|progress| progress.left_bytes.is_some()) {}
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_answers_from_memory_only_for_what_it_has_read_in_the_job() {
    let (mut fleet, id) = with_a_blob().await;
    assert!(check(&fleet, id, now(&fleet).await).await, "it has had no scrub");

    let since = now(&fleet).await;
    scrub(&fleet, since).await;
    assert!(!check(&fleet, id, since).await, "the scrub was for nothing");

    let since = now(&fleet).await;
    fleet.nodes[0].disk.state().fails_reads = Some(Errno::ACCESS);
    scrub(&fleet, since).await;
    let disk = fleet.stop(0);
    disk.state().fails_reads = None;
    fleet.start(0, disk).await;
    scrub(&fleet, since).await;
    assert!(check(&fleet, id, since).await, "its scrub has read nothing");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_on_disks_that_refuse_their_reads_is_unreadable_in_every_scope() {
    let (fleet, id) = with_a_blob().await;
    fleet.nodes[..3].iter().for_each(|it| it.disk.state().fails_reads = Some(Errno::ACCESS));
    for scope in [FsckScope::Blobs(vec![id]), FsckScope::Everything] {
        let job = fsck(&fleet, scope).await;
        assert_eq!(job.found, Fsck { blobs: 1, degraded: 1, unreadable: 1 });
        assert_eq!(job.unchecked_nodes, ["node-0", "node-1", "node-2"]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leaver_is_checked_for_what_it_has_yet_to_hand_over() {
    let (mut fleet, _) = with_a_blob().await;
    fleet.start(4, MemoryDisk::new(4)).await;
    fleet.client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
    drop(fleet.stop(4));
    fleet.client.call(&ADVANCE).await.unwrap();

    let leaver = || FsckScope::Nodes(vec!["node-0".into()]);
    let job = fsck(&fleet, leaver()).await;
    assert!(job.has_passed() && job.found.blobs == 1, "{job:?}");
    fleet.nodes[0].disk.state().fails_reads = Some(Errno::ACCESS);
    let job = fsck(&fleet, leaver()).await;
    assert_eq!((job.found.degraded, job.unchecked_nodes), (1, vec!["node-0".to_owned()]));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_waits_for_a_fleet_that_is_off() {
    let (mut fleet, _) = with_a_blob().await;
    let (client, disks) = (fleet.client.clone(), Vec::from_iter((0..4).map(|it| fleet.stop(it))));
    let id = client.command(StartFsck { scope: FsckScope::Everything }).await.unwrap();
    let waits = async {
        loop {
            let job = client.await_fsck(id, Duration::ZERO).await.unwrap();
            assert!(job.is_running(), "{job:?}");
            if job.waiting_for.len() == 4 {
                break;
            }
            sleep(Duration::from_millis(50)).await;
        }
    };
    timeout(LONG, waits).await.unwrap();
    for (nth, disk) in disks.into_iter().enumerate() {
        fleet.start(nth, disk).await;
    }
    assert_eq!(client.await_fsck(id, LONG).await.unwrap().found.unreadable, 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_sound_node_passes_while_too_few_others_are_up_to_vouch() {
    let (mut fleet, _) = with_a_blob().await;
    (1..4).for_each(|nth| drop(fleet.stop(nth)));
    assert!(fsck(&fleet, FsckScope::Nodes(vec!["node-0".into()])).await.has_passed());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nothing_has_been_read_of_a_copy_that_takes_a_directorys_place() {
    let (mut fleet, first) = with_a_blob().await;
    // The disk's own check reads a sliver every ten seconds, which is little beside all of these.
    let mut ids = vec![first];
    for byte in 8..24 {
        ids.push(save(&fleet.client, vec![byte; 100_000]).await);
    }
    while !fsck(&fleet, FsckScope::Everything).await.has_passed() {}
    for is_swapped in [false, true] {
        let since = now(&fleet).await;
        scrub(&fleet, since).await;
        let disk = fleet.stop(0);
        disk.state().fingerprint += u64::from(is_swapped);
        fleet.start(0, disk).await;
        scrub(&fleet, since).await;
        for &id in &ids {
            check(&fleet, id, since).await;
        }
        let stats = fleet.nodes[0].store.stats();
        let (read, all) = (stats.read_bytes(protocol::Purpose::Scrub), stats.stored_bytes);
        assert!(if is_swapped { read >= all } else { read < all / 2 }, "{read} of {all}");
        assert_eq!(metric(&fleet, "scrubs_total") > 0.0, is_swapped);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_scrub_whose_reads_were_refused_does_not_count_as_recent() {
    let (fleet, _) = with_a_blob().await;
    for fails_reads in [Some(Errno::ACCESS), None] {
        let since = now(&fleet).await;
        sleep(Duration::from_millis(200)).await;
        fleet.nodes[0].disk.state().fails_reads = fails_reads;
        let (scrubs, began) = (metric(&fleet, "scrubs_total"), Instant::now());
        let passed = async {
            while metric(&fleet, "scrubs_total") == scrubs {
                scrub(&fleet, since).await;
            }
        };
        timeout(LONG, passed).await.unwrap();
        let (least, age) = (began.elapsed().as_secs_f64(), metric(&fleet, "scrub_age_seconds"));
        match fails_reads {
            Some(_) => assert!(age > least),
            None => assert!(age < began.elapsed().as_secs_f64()),
        }
    }
}
