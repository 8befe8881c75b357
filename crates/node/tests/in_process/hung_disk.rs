//! A disk that stops answering, or fails every read, under a node that goes on beating. No signal
//! can do that to a process, so this cluster runs in one.

use std::{
    io,
    ops::Range,
    sync::{Arc, mpsc::Sender},
    time::{Duration, SystemTime},
};

use client::Client;
use futures::{StreamExt, future::join_all, stream};
use node::Node;
use protocol::{
    Blob, ContentId, Many, NodeId, Shard, StripeId,
    catalog::{
        Attributes, Bucket, CommitBlob, CreateBucket, Expect, GetStamp, Idempotent, Name, Naming,
        Object, Reference,
    },
    fleet::Fault,
    fsck::{CancelFsck, Fsck, FsckScope, FsckState, StartFsck},
    report::{NodeState, Status},
    to_coordinator::{GetStatus, Lookup, PlanEpoch, Retire},
    to_node::{Fetch, FetchForDecode, Handoff, InventoryQuery, Portion, Put},
};
use store::{Cache, Disk, File, OsDisk};
use tempfile::TempDir;
use tokio::{
    sync::{OwnedRwLockWriteGuard, RwLock, oneshot},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer};

use crate::rig::{
    ADVANCE, SECRET, await_retirement, await_status, freeze, place_node, start_coordinator,
    start_node,
};

static BLOB: [u8; 100_000] = [7; _];
/// The first node to join.
const LEAVER: usize = 0;

#[derive(Clone, Copy, PartialEq)]
enum Io {
    Read,
    /// Reads too, but they fail as on a bad sector.
    Sector,
    /// Reads of anything but the node's identity.
    Data,
    Sync,
    /// Syncs of anything but the node's identity.
    DataSync,
}

/// One kind of I/O waits for as long as the gate is locked, and fails if it then says so.
struct Gated<T> {
    inner: T,
    gated: Io,
    gate: Arc<RwLock<bool>>,
}

impl<T> Gated<T> {
    fn pass(&self, io: Io) -> io::Result<()> {
        let is_gated = (io == Io::Sync) == (self.gated == Io::Sync);
        match self.gated {
            _ if !is_gated || !*futures::executor::block_on(self.gate.read()) => Ok(()),
            Io::Sector => Err(rustix::io::Errno::IO.into()),
            _ => Err(io::ErrorKind::PermissionDenied.into()),
        }
    }
}

impl Disk for Gated<OsDisk> {
    fn open(&self, name: &str, create: bool) -> io::Result<Arc<dyn File>> {
        let inner = self.inner.open(name, create)?;
        if self.gated == Io::Data && name.starts_with("identity") {
            return Ok(inner);
        }
        if self.gated == Io::DataSync {
            let gate =
                if name.starts_with("identity") { Arc::default() } else { self.gate.clone() };
            return Ok(Arc::new(Gated { inner, gated: Io::Sync, gate }));
        }
        Ok(Arc::new(Gated { inner, gated: self.gated, gate: self.gate.clone() }))
    }

    fn lock(&mut self) -> io::Result<()> {
        self.inner.lock()
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn delete(&self, name: &str) -> io::Result<()> {
        self.inner.delete(name)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.inner.rename(from, to)
    }

    fn limits(&self) -> store::Limits {
        self.inner.limits()
    }

    fn sync_names(&self) -> io::Result<()> {
        self.inner.sync_names()
    }

    fn available(&self) -> io::Result<u64> {
        self.inner.available()
    }

    fn capacity(&self) -> io::Result<u64> {
        self.inner.capacity()
    }
}

impl File for Gated<Arc<dyn File>> {
    fn read(&self, offset: u64, len: usize, cache: Cache) -> io::Result<bytes::Bytes> {
        if self.gated != Io::Sync && cache == Cache::Only {
            return Err(io::ErrorKind::WouldBlock.into());
        }
        self.pass(Io::Read)?;
        self.inner.read(offset, len, cache)
    }

    fn has_name(&self) -> io::Result<bool> {
        self.inner.has_name()
    }

    fn is_in_place(&self) -> io::Result<bool> {
        self.inner.is_in_place()
    }

    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn write(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.inner.write(offset, parts)
    }

    fn sync(&self) -> io::Result<()> {
        self.pass(Io::Sync)?;
        self.inner.sync()
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.inner.truncate(size)
    }

    fn allocate(&self, size: u64) -> io::Result<()> {
        self.inner.allocate(size)
    }

    fn punch(&self, range: Range<u64>) -> io::Result<()> {
        self.inner.punch(range)
    }

    fn next_data(&self, offset: u64) -> io::Result<Option<u64>> {
        self.inner.next_data(offset)
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_successor_rebuilds_what_a_hung_disk_cannot_hand_over() {
    with_a_sick_leaver(Io::Read, Some, hand_over).await;
}

/// Such an error isn't rot, so the leaver goes on saying that it has the slivers.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_successor_rebuilds_what_a_disk_refuses_to_read() {
    let fail = |mut fails: Locked| {
        *fails = true;
        None
    };
    with_a_sick_leaver(Io::Read, fail, hand_over).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn fsck_ends_and_counts_a_hung_disk_as_empty() {
    with_a_sick_leaver(Io::Read, Some, async |client| {
        let found = timeout(Duration::from_secs(60), fsck(client)).await.expect("it ends");
        assert_eq!(found, Fsck { blobs: 1, degraded: 1, unreadable: 0 });
        await_margin(client, 0).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_whose_syncs_hang_says_so_and_can_be_replaced() {
    with_a_sick_leaver(Io::Sync, Some, async |client| {
        save(client, vec![8; 100_000]).await;
        let is_known = async || {
            let warnings = client.call(&GetStatus).await.unwrap().warnings;
            warnings.iter().any(|warning| warning.starts_with("Writes fail on leaver"))
        };
        let known = async {
            while !is_known().await {
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(60), known).await.expect("it counts as stuck");
        hand_over(client).await;
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_that_waits_for_a_hung_disk_goes_on_when_another_holder_is_back() {
    beyond_f_with_a_hung_disk(async |_, frozen| drop(frozen)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_that_waits_for_a_hung_disk_goes_on_when_that_is_replaced() {
    beyond_f_with_a_hung_disk(async |cluster, frozen| {
        cluster.add("successor", Io::Sync).await;
        cluster.client.relay(&retire(&cluster.client, "hung").await).await.unwrap();
        cluster.client.call(&ADVANCE).await.unwrap();
        frozen
    })
    .await;
}

/// Each round of reading back the stored copy meets a switch, until the disks count as hung.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_repeated_upload_waits_only_once_for_disks_that_are_slow_to_read_its_first_copy() {
    let (cluster, mut gates) = (Cluster::start(Duration::from_secs(3600)).await, vec![]);
    for name in ["a", "b", "c", "d"] {
        gates.push(cluster.add(name, Io::Data).await);
    }
    cluster.save_blob().await;
    let (client, id) = (&cluster.client, ContentId(blake3::hash(&BLOB).into()));
    let stored = async || Blob::from(client.call(&Lookup(id)).await.unwrap().unwrap());
    let first = stored().await.stripes[0].stripe.id;

    let hung = join_all(gates[..2].iter().map(|gate| gate.write())).await;
    let replaced = async {
        while stored().await.stripes[0].stripe.id == first {
            sleep(Duration::from_secs(2)).await;
            client.call(&ADVANCE).await.unwrap();
        }
        // The upload's mark needs one of them.
        drop(hung);
    };
    let (replaced, ()) = tokio::join!(timeout(Put::WITHIN, replaced), save(client, BLOB.into()));
    replaced.expect("it doesn't wait for the hung disks");
}

/// The nodes are too few to save the edit.
async fn retire(client: &Client, name: &str) -> Idempotent<Retire> {
    let key = client.call(&GetStamp { is_exact: false }).await.unwrap().key;
    Idempotent(key, Retire { names: vec![name.into()], undo: false }, None)
}

/// An upload has given up on a frozen holder, and so needs one whose disk hangs. Once the cluster
/// has been mended, it must reach its quorum before the call to that disk is overdue.
async fn beyond_f_with_a_hung_disk<T>(mend: impl AsyncFnOnce(&Cluster, Vec<Sender<()>>) -> T) {
    let cluster = Cluster::start(Duration::from_secs(3600)).await;
    let away = start_node("away".into(), &cluster.dir, &cluster.coordinators, cluster.stop.clone());
    let (away, gate) = (away.await, cluster.add("hung", Io::DataSync).await);
    for name in ["c", "d"] {
        cluster.add(name, Io::Sync).await;
    }
    cluster.save_blob().await;
    let link = cluster.network.member(&cluster.client.view().unwrap().fleet.members[0]);
    let mut upload = cluster.client.upload().await.unwrap();
    upload.write(vec![8; 100_000].into()).await.unwrap();

    let (_hung, frozen) = (gate.write().await, freeze(&[away]).await);
    let mend = async {
        while !link.is_down() {
            sleep(Duration::from_millis(100)).await;
        }
        mend(&cluster, frozen).await
    };
    let (staged, _mended) = tokio::join!(timeout(Put::WITHIN, upload.stage(None)), mend);
    staged.expect("it doesn't wait for the hung disk").unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_whose_reads_hang_counts_against_f_until_they_end() {
    let (keep, kept) = oneshot::channel();
    let hang = |locked| keep.send(locked).err();
    with_a_sick_leaver(Io::Read, hang, async |client| {
        await_margin(client, 1).await;
        assert!(!fetch(client, LEAVER, 1).await);
        await_margin(client, 0).await;
        assert_eq!(client.call(&GetStatus).await.unwrap().nodes[0].fault, Some(Fault::ReadErrors));
        assert_eq!(readable_shards(client).await, 3);
        drop(kept);
        await_margin(client, 1).await;
        assert!(fetch(client, LEAVER, 1).await);
    })
    .await;
}

/// A call for many reads is overdue for longer than a disk may hang, but each of them ends.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_whose_reads_are_only_slow_does_not_count_against_f() {
    with_a_sick_leaver(Io::Read, slow_down::<5>, async |client| {
        await_margin(client, 1).await;
        assert!(!fetch(client, LEAVER, 9).await, "the call was to be overdue");
        while !fetch(client, LEAVER, 1).await {
            assert_eq!(client.call(&GetStatus).await.unwrap().nodes_can_fail, 1);
            sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

/// The second upload waits for the first's sync and then for its own, which makes it overdue.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_whose_writes_are_only_slow_is_not_called_hung() {
    with_a_sick_leaver(Io::Sync, slow_down::<14>, async |client| {
        let watch = async {
            save(client, vec![8; 100_000]).await;
            save(client, vec![9; 100_000]).await;
            loop {
                assert_eq!(client.call(&GetStatus).await.unwrap().nodes[LEAVER].fault, None);
                sleep(Duration::from_millis(100)).await;
            }
        };
        _ = timeout(Duration::from_secs(30), watch).await;
    })
    .await;
}

/// Each node stores one gateway's mark at a time, and the other's gives way after a second.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn syncs_that_take_seconds_get_no_gateways_edit_refused() {
    let (cluster, mut gates) = (Cluster::start(Duration::from_secs(3600)).await, vec![]);
    for name in ["a", "b", "c", "d"] {
        gates.push(cluster.add(name, Io::Sync).await);
    }
    cluster.save_blob().await;
    let other = Client::new(Network::new(&SECRET.into()), &cluster.coordinators, 1 << 28);
    other.refresh_view().await.unwrap();
    let create = async |client: &Client, name: &str| {
        let bucket = Bucket { name: name.into(), created: SystemTime::now() };
        client.edit(CreateBucket(bucket)).await.unwrap();
    };
    let slow = join_all(gates.iter().map(|gate| gate.write())).await;
    let sync = async {
        sleep(Duration::from_millis(2500)).await;
        drop(slow);
    };
    tokio::join!(create(&cluster.client, "reels"), create(&other, "stills"), sync);
}

/// Three of four successors hang once they are ready, so only the leavers can give the blob.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn old_copies_stay_while_their_ready_successors_hang_on_reads() {
    // So long that the change waits for its last successor until the others have been noticed.
    let cluster = Cluster::start(Duration::from_secs(300)).await;
    let (client, leavers) = (&cluster.client, ["a", "b", "c", "d"]);
    for name in leavers {
        cluster.add(name, Io::Read).await;
    }
    cluster.save_blob().await;
    let mut gates = vec![];
    for name in ["e", "f", "g"] {
        gates.push(cluster.add(name, Io::Read).await);
    }
    let last_is_late = cluster.add("h", Io::Sync).await.write_owned().await;
    client.command(Retire { names: leavers.map(String::from).into(), undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| status.nodes[4..7].iter().all(|n| n.unready_slices == 0)).await;

    let hung = join_all(gates.iter().map(|gate| gate.write())).await;
    assert_eq!(join_all((4..7).map(|node| fetch(client, node, 1))).await, [false; 3]);
    await_status(client, |status| {
        status.nodes[4..7].iter().all(|node| node.fault == Some(Fault::ReadErrors))
    })
    .await;
    drop(last_is_late);
    let status = await_status(client, |status| {
        status.nodes[7].unready_slices == 0 && status.change.as_ref().is_none_or(|c| c.blocked)
    })
    .await;
    assert!(status.changing, "the change finished with over f shards unreadable");
    assert!(status.nodes[..4].iter().all(|node| node.state == NodeState::Retiring));

    drop(hung);
    await_retirement(client, 4).await;
}

/// The leaver missed an upload, and is away when its successor asks what it has.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_successor_counts_against_f_for_what_nobody_offers_though_its_predecessor_is_silent() {
    let mut cluster = Cluster::start(Duration::from_secs(300)).await;
    let others = std::mem::take(&mut cluster.stop);
    cluster.add("leaver", Io::Read).await;
    let leaver = std::mem::replace(&mut cluster.stop, others);
    for name in ["b", "c", "d"] {
        cluster.add(name, Io::Read).await;
    }
    cluster.save_blob().await;
    leaver.cancel();
    save(&cluster.client, vec![8; 100_000]).await;

    let _repair_is_slow = cluster.add("successor", Io::Sync).await.write_owned().await;
    cluster.client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    cluster.client.call(&ADVANCE).await.unwrap();
    let status = await_status(&cluster.client, |status| status.nodes[4].behind).await;
    assert_eq!(status.margin_shards, 0);
}

/// It still serves downloads, so what it has must count when parts or a copy are judged.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_that_is_too_busy_for_repairs_still_says_what_it_has() {
    with_a_sick_leaver(Io::Read, slow_down::<5>, async |client| {
        let (leaver, fetch) = reads_of(client, LEAVER, 9).await;
        assert!(leaver.call(&FetchForDecode(fetch)).await.is_err(), "the call was to be overdue");
        assert_eq!(readable_shards(client).await, 4);
    })
    .await;
}

/// Nothing is uploaded or read, so only the node's own checks can find the fault, or its end.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_disk_that_fails_on_an_idle_node_is_replaced_and_gets_nothing_until_it_works_again() {
    let cases = [
        (Io::Read, Fault::ReadErrors),
        (Io::Sector, Fault::ReadErrors),
        (Io::Sync, Fault::WriteErrors),
        (Io::DataSync, Fault::WriteErrors),
    ];
    let case = async |(gated, fault): (Io, Fault)| {
        let cluster = Cluster::start(Duration::from_secs(3)).await;
        let (client, gate) = (&cluster.client, cluster.add("sick", gated).await);
        for name in ["b", "c", "d"] {
            cluster.add(name, gated).await;
        }
        cluster.save_blob().await;
        cluster.add("spare", gated).await;

        *gate.write().await = true;
        let status = await_status(client, |it| it.nodes[0].fault_seconds >= Some(3)).await;
        assert_eq!((status.nodes[0].fault, status.margin_shards), (Some(fault), 0));
        client.call(&ADVANCE).await.unwrap();
        await_status(client, |it| it.nodes[0].shards == 0 && it.margin_shards == 1).await;

        // For longer than a failed write used to be remembered.
        await_status(client, |it| it.nodes[0].fault_seconds >= Some(35)).await;
        assert!(client.call(&PlanEpoch).await.unwrap().joining.is_empty());
        *gate.write().await = false;
        await_status(client, |it| it.nodes[0].fault.is_none()).await;
        assert_eq!(client.call(&PlanEpoch).await.unwrap().joining, ["sick"]);
    };
    join_all(cases.map(case)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_idle_disk_that_gives_back_its_identity_but_no_sliver_has_failed() {
    let cluster = Cluster::start(Duration::from_secs(3)).await;
    let gate = cluster.add("sick", Io::Data).await;
    for name in ["b", "c", "d"] {
        cluster.add(name, Io::Data).await;
    }
    cluster.save_blob().await;
    *gate.write().await = true;
    await_status(&cluster.client, |it| it.nodes[0].fault == Some(Fault::ReadErrors)).await;
}

/// While two holders hang, which is over f, it can't give up on either.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_change_that_has_moved_nothing_by_its_bound_says_that_it_is_late_and_then_that_it_gave_up()
 {
    let cluster = Cluster::start(Duration::from_secs(2)).await;
    let client = &cluster.client;
    for name in ["leaver", "b", "c"] {
        cluster.add(name, Io::Sync).await;
    }
    let stayer = cluster.add("stayer", Io::Data).await;
    cluster.save_blob().await;
    let hung = cluster.add("successor", Io::Sync).await.write_owned().await;
    let unread = stayer.write().await;
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    let says = |status: &Status, words| status.warnings.iter().any(|it| it.contains(words));

    let status = await_status(client, |it| it.change.as_ref().is_none_or(|it| it.late)).await;
    assert!(says(&status, "is late. It is waiting for stayer, successor"), "{status:?}");
    drop(unread);
    let status = await_status(client, |status| !status.changing).await;
    assert_eq!(status.changes[1].gave_up_on, ["successor"]);
    assert!(says(&status, "gave up on successor"), "{status:?}");
    assert_eq!((status.margin_shards, status.nodes[0].state), (0, NodeState::Retiring));

    drop(hung);
    await_retirement(client, 1).await;
    await_status(client, |status| status.margin_shards == 1 && status.warnings.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_successor_whose_sync_is_stuck_is_given_up_on_before_it_has_a_diagnosis() {
    let cluster = Cluster::start(Duration::from_secs(2)).await;
    let client = &cluster.client;
    for name in ["leaver", "b", "c", "d"] {
        cluster.add(name, Io::Sync).await;
    }
    cluster.save_blob().await;
    let _hung = cluster.add("successor", Io::Sync).await.write_owned().await;
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    let epoch = client.call(&ADVANCE).await.unwrap();
    let status = await_status(client, |it| it.epoch == epoch && !it.changing).await;
    assert_eq!(status.changes[1].gave_up_on, ["successor"]);
    assert_eq!((status.nodes[4].fault, status.nodes[0].state), (None, NodeState::Retiring));
}

/// Its index is in memory, and would vouch for everything.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_holder_that_cannot_read_back_is_given_up_on_and_counts_against_f_until_it_has() {
    let cluster = Cluster::start(Duration::from_secs(2)).await;
    let (client, gate) = (&cluster.client, cluster.add("sick", Io::Data).await);
    for name in ["b", "c", "d"] {
        cluster.add(name, Io::Data).await;
    }
    cluster.save_blob().await;
    let hung = gate.write().await;
    let epoch = client.call(&ADVANCE).await.unwrap();
    let status = await_status(client, |it| it.epoch == epoch && !it.changing).await;
    assert_eq!(status.changes[1].gave_up_on, ["sick"]);
    assert!(status.margin_shards == 0 && status.nodes[0].unready_slices > 0, "{status:?}");

    drop(hung);
    await_status(client, |status| status.margin_shards == 1 && status.warnings.is_empty()).await;
}

/// Its index says that it has them all, and a successor that believed that would pay for each.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_whose_reads_fail_offers_no_slivers_for_repair() {
    let fail = |mut fails: Locked| {
        *fails = true;
        None
    };
    with_a_sick_leaver(Io::Sector, fail, async |client| {
        await_status(client, |status| status.nodes[LEAVER].fault == Some(Fault::ReadErrors)).await;
        let (leaver, fetch) = reads_of(client, LEAVER, 1).await;
        let StripeId { volume, number } = fetch.wanted[0].0.id;
        let node = NodeId(LEAVER as u32);
        let query = Many(vec![InventoryQuery { node, volume, stripes: [number].into() }]);
        assert!(leaver.call(&query).await.unwrap()[0].is_err());
        assert!(leaver.call(&Handoff(fetch)).await.is_err());
    })
    .await;
}

/// As when an enclosure is reset. Every disk gives the error of a bad sector, for every read.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn disks_that_fail_every_read_for_a_while_lose_nothing() {
    let cluster = Cluster::start(Duration::from_secs(10)).await;
    let mut gates = vec![];
    for name in ["a", "b", "c", "d"] {
        gates.push(cluster.add(name, Io::Sector).await);
    }
    cluster.save_blob().await;
    for fails in [true, false] {
        join_all(gates.iter().map(async |gate| *gate.write().await = fails)).await;
        join_all((0..4).map(|node| fetch(&cluster.client, node, 1))).await;
    }
    let found = fsck(&cluster.client).await;
    assert_eq!(found, Fsck { blobs: 1, degraded: 0, unreadable: 0 });
}

/// The job is held up by a disk while its coordinator stops. It has three pages of names.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_fsck_outlives_its_coordinator_and_another_can_be_cancelled() {
    let (cluster, mut gates) = (Cluster::start(Duration::from_secs(10)).await, vec![]);
    for name in ["a", "b", "c", "d"] {
        gates.push(cluster.add(name, Io::Data).await);
    }
    cluster.save_blob().await;
    let (client, bucket, now) = (&cluster.client, || "reels".to_owned(), SystemTime::now());
    client.edit(CreateBucket(Bucket { name: bucket(), created: now })).await.unwrap();
    let names = stream::iter(0..2100).for_each_concurrent(200, async |key| {
        let (blob, etag, key) = (blob_id(), String::new(), format!("{key}"));
        let object = Object {
            blob,
            size: 0,
            etag,
            checksum: None,
            modified: now,
            multipart: None,
            named: None,
            began_in: Default::default(),
        };
        let (name, attributes) = (Name { bucket: bucket(), key }, Attributes::default());
        let naming = Naming {
            name,
            object,
            attributes,
            expect: Expect::Anything,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        };
        let reference = Reference::Name(naming.into());
        client.edit(CommitBlob { id: blob, source: None, reference }).await.unwrap();
    });
    names.await;

    let (stop, hang) = (CancellationToken::new(), gates[0].write().await);
    let doomed =
        start_coordinator(cluster.dir.path(), Duration::from_secs(10), &cluster.network, &stop)
            .await;
    let start = || {
        Idempotent::new(StartFsck {
            scope: FsckScope::Prefix { bucket: bucket(), prefix: "".into() },
        })
    };
    let id = cluster.network.peer(&doomed[0]).call(&start()).await.unwrap().unwrap();
    let cancelled = client.relay(&start()).await.unwrap();
    client.command(CancelFsck { id: cancelled }).await.unwrap();
    stop.cancel();
    drop(hang);

    let job = client.await_fsck(id, Duration::from_secs(120)).await.unwrap();
    assert_eq!(job.found, Fsck { blobs: 2100, degraded: 0, unreadable: 0 });
    let job = client.await_fsck(cancelled, Duration::ZERO).await.unwrap();
    assert_eq!((job.state, job.found.blobs), (FsckState::Cancelled, 0));
}

async fn fsck(client: &Client) -> Fsck {
    let id = client.command(StartFsck { scope: FsckScope::Everything }).await.unwrap();
    client.await_fsck(id, Duration::MAX).await.unwrap().found
}

type Locked = OwnedRwLockWriteGuard<bool>;

struct Cluster {
    dir: TempDir,
    network: Network,
    stop: CancellationToken,
    coordinators: Vec<String>,
    client: Arc<Client>,
}

impl Cluster {
    async fn start(dead_after: Duration) -> Cluster {
        let dir = tempfile::tempdir().unwrap();
        let (network, stop) = (Network::new(&SECRET.into()), CancellationToken::new());
        let coordinators = start_coordinator(dir.path(), dead_after, &network, &stop).await;
        let client = Client::new(network.clone(), &coordinators, 1 << 28);
        Cluster { dir, network, stop, coordinators, client }
    }

    /// Starts a node, and gives the gate of its disk.
    async fn add(&self, name: &str, gated: Io) -> Arc<RwLock<bool>> {
        let (config, listener) =
            place_node(self.dir.path(), name.into(), self.coordinators.clone()).await;
        let gate = Arc::<RwLock<bool>>::default();
        let disk = Gated { inner: OsDisk::new(&config.data_dir), gated, gate: gate.clone() };
        let node = Node::open_on(disk, config, &SECRET.into(), self.network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, self.stop.clone()));
        node.wait_until_joined().await;
        // Behind the spot check that it starts with, which would hang before the test meant it to.
        node.store().check_writes().await.unwrap();
        gate
    }

    /// Forms the first committee, and has all of it store the blob.
    async fn save_blob(&self) {
        let client = &self.client;
        tokio::spawn({
            let client = client.clone();
            async move { client.run().await }
        });
        client.call(&ADVANCE).await.unwrap();
        client.refresh_view().await.unwrap();
        save(client, BLOB.into()).await;
        while fsck(client).await.degraded > 0 {}
    }
}

/// Lets the waiting calls through every so many seconds.
fn slow_down<const SECONDS: u64>(mut locked: Locked) -> Option<Locked> {
    tokio::spawn(async move {
        loop {
            sleep(Duration::from_secs(SECONDS)).await;
            // Queues behind the calls that are waiting, and ahead of the next.
            let again = Locked::rwlock(&locked).clone().write_owned();
            (locked, ()) = futures::join!(again, async move { drop(locked) });
        }
    });
    None
}

/// Saves a blob, sickens the disk of the node called `leaver`, and starts one to succeed it.
async fn with_a_sick_leaver(
    gated: Io,
    sicken: impl FnOnce(Locked) -> Option<Locked>,
    then: impl AsyncFnOnce(&Arc<Client>),
) {
    let cluster = Cluster::start(Duration::from_secs(10)).await;
    let leavers_gate = cluster.add("leaver", gated).await;
    for name in ["b", "c", "d"] {
        cluster.add(name, gated).await;
    }
    cluster.save_blob().await;

    let _hung = sicken(leavers_gate.write_owned().await);
    cluster.add("successor", gated).await;
    then(&cluster.client).await;
}

async fn save(client: &Arc<Client>, bytes: Vec<u8>) {
    let mut upload = client.upload().await.unwrap();
    upload.write(bytes.into()).await.unwrap();
    upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
}

fn blob_id() -> ContentId {
    ContentId(*blake3::hash(&BLOB).as_bytes())
}

async fn readable_shards(client: &Arc<Client>) -> usize {
    client.health(blob_id()).await.unwrap().stripes[0].readable
}

/// A node, and a call that makes it read a sliver so many times.
async fn reads_of(client: &Arc<Client>, node: usize, times: usize) -> (Peer, Fetch) {
    let stripe = client.find(blob_id()).await.unwrap().stripes[0].stripe;
    let wanted = vec![(stripe, Vec::from_iter((0..4).map(Shard))); times];
    let address = &client.call(&GetStatus).await.unwrap().nodes[node].address;
    (Network::new(&SECRET.into()).peer(address), Fetch { portion: Portion::Primary, wanted })
}

/// Says whether it answered.
async fn fetch(client: &Arc<Client>, node: usize, times: usize) -> bool {
    let (peer, fetch) = reads_of(client, node, times).await;
    peer.call(&fetch).await.is_ok()
}

async fn await_margin(client: &Client, nodes_can_fail: usize) {
    await_status(client, |status| status.nodes_can_fail == nodes_can_fail).await;
}

async fn hand_over(client: &Arc<Client>) {
    client.command(Retire { names: vec!["leaver".into()], undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    await_retirement(client, 1).await;
}
