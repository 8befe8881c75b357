//! Uploads whose stripes the nodes have acknowledged, and the ledger has yet to certify.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use client::{CLIENT_WAITS_FOR, Client, Error, Upload};
use futures::TryStreamExt;
use parking_lot::Mutex;
use protocol::{
    Call, Certificate, Code, ContentId, MultipartId, RpcError, Stripe,
    catalog::*,
    edits::{FindEdit, GetUnsaved},
    fleet::{Setting, Settings},
    to_coordinator::{
        Attest, CertifyMany, ChangeSetting, CheckMarks, GetStatus, Lookup, Renew, Retire, Vouched,
        Watch,
    },
};
use store::{Limits, memory::MemoryDisk};
use tokio::{
    sync::{Notify, watch},
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use wire::{Network, Peer, Router};

use crate::rig::{
    ADVANCE, InMemory, SECRET, await_retirement, change, code, losable_code, serve, settings,
};

const FOREVER: Duration = Duration::from_secs(3600);

/// More than an extent, so that only their tickets keep the first one open.
const STRIPES: usize = 40;

fn small_code() -> Code {
    code().with_stripe_size(100_000)
}

/// What lies between a gateway and its coordinator.
struct Line {
    coordinator: Peer,
    state: watch::Sender<Passing>,
    calls: Mutex<BTreeMap<u16, usize>>,
    held: Notify,
}

#[derive(Clone, Copy, PartialEq)]
enum Passing {
    All,
    Nothing,
    /// Acknowledgements are held back.
    AllButAcks,
    /// And renewals say that the gateway has finished with its leases.
    NorLeases,
    AllButCommits,
    /// Commits are held back, as by a slow sync.
    SlowCommits,
}

async fn pass<C: Call>(line: Arc<Line>, call: C) -> Result<C::Reply, RpcError> {
    if *line.state.borrow() == Passing::Nothing {
        return Err(RpcError::unavailable("the ledger is unreachable"));
    }
    if *line.state.borrow() == Passing::AllButCommits && C::KIND == Idempotent::<CommitBlob>::KIND {
        return Err(RpcError::unavailable("no standby has been chosen"));
    }
    if *line.state.borrow() == Passing::SlowCommits && C::KIND == Idempotent::<CommitBlob>::KIND {
        line.held.notify_one();
        line.state.subscribe().wait_for(|&it| it == Passing::All).await.unwrap();
    }
    if C::KIND == CertifyMany::KIND {
        line.state.subscribe().wait_for(|&it| it == Passing::All).await.unwrap();
    }
    let reply = line.coordinator.call(&call).await?;
    *line.calls.lock().entry(C::KIND).or_default() += 1;
    Ok(reply)
}

struct Rig {
    fleet: InMemory,
    line: Arc<Line>,
    /// It is behind the line, and the fleet's own is not.
    client: Arc<Client>,
    _running: AbortOnDropHandle<()>,
}

impl Rig {
    async fn start(delete_after: Duration, memory: usize) -> Rig {
        Rig::start_with(small_code(), delete_after, memory).await
    }

    async fn start_with(code: Code, delete_after: Duration, memory: usize) -> Rig {
        let settings = Settings { delete_after, ..settings(FOREVER) };
        let fleet = InMemory::form_with(code, settings, Limits::FLASH).await;
        let network = Network::new(&SECRET.into());
        let (coordinator, state) = (network.peer(&fleet.coordinators[0]), Passing::All);
        let line = Arc::new(Line {
            coordinator,
            state: watch::Sender::new(state),
            calls: Mutex::default(),
            held: Notify::new(),
        });
        let routes = Router::new(line.clone())
            .call(pass::<Watch>)
            .call(|line: Arc<Line>, mut renew: Renew| {
                renew.leases.retain(|_| *line.state.borrow() != Passing::NorLeases);
                pass(line, renew)
            })
            .call(pass::<GetStamp>)
            .call(pass::<Lookup>)
            .call(pass::<CertifyMany>)
            .call(pass::<PeekMultipart>)
            .call(pass::<Idempotent<AddPart>>)
            .call(pass::<Idempotent<CommitBlob>>)
            .call(pass::<Vouched<Idempotent<CommitBlob>>>)
            .call(pass::<CheckMarks>)
            .call(pass::<GetUnsaved>)
            .call(pass::<FindEdit>)
            .call(pass::<Attest>);
        let client = Client::new(network, &serve(routes.build()).await, memory);
        client.refresh_view().await.unwrap();
        let running = client.clone();
        let _running = AbortOnDropHandle::new(tokio::spawn(async move { running.run().await }));
        // That has the nodes store a mark for its lease.
        crate::rig::save(&client, vec![1]).await;
        Rig { fleet, line, client, _running }
    }

    fn pass(&self, passing: Passing) {
        self.line.state.send_replace(passing);
    }

    fn calls<C: Call>(&self) -> usize {
        self.line.calls.lock().get(&C::KIND).copied().unwrap_or(0)
    }

    /// Gives it once the nodes have acknowledged all but its last stripe.
    async fn upload_uncertified(&self) -> Upload {
        let mut upload = self.client.upload().await.unwrap();
        self.pass(Passing::AllButAcks);
        upload.write(self.bytes(STRIPES).into()).await.unwrap();
        until(|| self.client.uncertified_stripes() == STRIPES).await;
        upload
    }

    /// The first may have been made before now.
    async fn await_renewals(&self) {
        let before = self.calls::<Renew>();
        until(|| self.calls::<Renew>() >= before + 2).await;
    }

    async fn commit(&self, upload: Upload) -> client::Result<Certificate> {
        self.pass(Passing::All);
        Ok(upload.stage(None).await?.hold("editor".into()).await?.0)
    }

    async fn assert_reads(&self, certificate: &Certificate, stripes: usize) {
        let reader = &self.fleet.client;
        reader.refresh_view().await.unwrap();
        let blob = reader.find(certificate.id).await.unwrap();
        let read = reader.open(blob, 0..certificate.size).await.unwrap();
        assert!(read.try_collect::<Vec<_>>().await.unwrap().concat() == self.bytes(stripes));
    }

    fn bytes(&self, stripes: usize) -> Vec<u8> {
        bytes_in(self.client.view().unwrap().fleet.code, stripes)
    }

    /// Including the slivers that follow the quorum.
    async fn await_slivers_on(&self, holders: Range<usize>) {
        let has_all = |store: &store::Store| {
            let mut stripes = BTreeSet::new();
            for slice in store.slices() {
                let held = store.held(slice, protocol::Axis::Primary);
                stripes.extend(held.iter().map(|it| (slice.volume, it)));
            }
            stripes.len() >= STRIPES
        };
        until(|| self.fleet.nodes[holders.clone()].iter().all(|it| has_all(&it.store))).await;
    }

    /// All four holders, in one change.
    async fn replace_the_fleet(&mut self) {
        self.retire_the_fleet().await;
        change(&self.fleet.client).await;
        await_retirement(&self.fleet.client, 4).await;
    }

    /// The same change, but it has ten minutes of copying to do.
    async fn begin_held_change(&mut self) {
        let client = self.fleet.client.clone();
        self.retire_the_fleet().await;
        client.command(ChangeSetting { setting: Setting::RepairRate(Some(1000)) }).await.unwrap();
        let epoch = client.call(&ADVANCE).await.unwrap();
        until(|| self.client.view().unwrap().fleet.epoch == epoch).await;
    }

    async fn retire_the_fleet(&mut self) {
        for nth in 4..8 {
            self.fleet.start(nth, MemoryDisk::new(nth as u64)).await;
        }
        let names = (0..4).map(|nth| format!("node-{nth}")).collect();
        self.fleet.client.command(Retire { names, undo: false }).await.unwrap();
    }
}

/// So many full stripes, each unlike the others, and a byte.
fn bytes(stripes: usize) -> Vec<u8> {
    bytes_in(small_code(), stripes)
}

fn bytes_in(code: Code, stripes: usize) -> Vec<u8> {
    let mut bytes = vec![0; stripes * Stripe::capacity(code) + 1];
    blake3::Hasher::new().finalize_xof().fill(&mut bytes);
    bytes
}

async fn until(is_so: impl Fn() -> bool) {
    let wait = async {
        while !is_so() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(Duration::from_secs(60), wait).await.expect("it comes to that");
}

/// The gateway has memory for one stripe at a time, and each call gives up on the ledger after 15 s.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_body_flows_through_an_outage_and_its_answer_waits_but_a_new_one_is_refused() {
    let rig = Rig::start(Duration::ZERO, 16 << 20).await;
    let mut upload = rig.client.upload().await.unwrap();
    rig.pass(Passing::Nothing);
    upload.write(bytes(STRIPES).into()).await.unwrap();
    let commit = tokio::spawn(upload.stage(None).await.unwrap().hold("editor".into()));
    until(|| rig.client.is_ledger_away()).await;
    let refusal = rig.client.upload().await.err().expect("its body would be sent for nothing");
    assert!(refusal.to_string().contains("unreachable"), "{refusal}");
    sleep(Duration::from_secs(2)).await;
    assert!(!commit.is_finished());
    rig.pass(Passing::All);
    rig.assert_reads(&commit.await.unwrap().unwrap().0, STRIPES).await;
    assert_eq!(rig.client.stripes_read_back(), 0);
}

/// No node joins again, so the acknowledgements still count.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_that_is_lost_while_its_commit_waits_gets_no_certificate() {
    let rig = Rig::start(FOREVER, 1 << 28).await;
    let mut upload = rig.client.upload().await.unwrap();
    rig.pass(Passing::Nothing);
    upload.write(bytes(2).into()).await.unwrap();
    let commit = tokio::spawn(upload.stage(None).await.unwrap().hold("editor".into()));
    until(|| rig.client.is_ledger_away()).await;
    sleep(Duration::from_secs(1)).await;
    for store in rig.fleet.nodes.iter().map(|it| &it.store) {
        for slice in store.slices() {
            store.remove(slice, store.held(slice, protocol::Axis::Primary)).await.unwrap();
        }
    }
    rig.pass(Passing::All);
    let why = commit.await.unwrap().unwrap_err();
    assert!(why.to_string().contains("was lost"), "{why}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_commit_that_takes_over_a_second_is_confirmed_only_if_the_nodes_still_have_its_blob() {
    for is_lost in [false, true] {
        let rig = Rig::start(FOREVER, 1 << 28).await;
        let mut upload = rig.client.upload().await.unwrap();
        upload.write(vec![2; 1000].into()).await.unwrap();
        rig.pass(Passing::SlowCommits);
        let commit = tokio::spawn(upload.stage(None).await.unwrap().hold("editor".into()));
        rig.line.held.notified().await;
        sleep(Duration::from_millis(1200)).await;
        for store in rig.fleet.nodes.iter().map(|it| &it.store).filter(|_| is_lost) {
            for slice in store.slices() {
                store.remove(slice, store.held(slice, protocol::Axis::Primary)).await.unwrap();
            }
        }
        rig.pass(Passing::All);
        let why = commit.await.unwrap().err().map(|it| it.to_string());
        assert_eq!(
            why.as_ref().map(|it| it.contains("was lost")),
            is_lost.then_some(true),
            "{why:?}"
        );
    }
}

/// Together they outlast the 15 s of one call.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_short_upload_waits_for_a_failover_and_then_for_the_choice_of_a_standby() {
    let rig = Rig::start(Duration::ZERO, 1 << 28).await;
    let mut upload = rig.client.upload().await.unwrap();
    rig.pass(Passing::Nothing);
    upload.write(vec![2; 1000].into()).await.unwrap();
    let commit = tokio::spawn(upload.stage(None).await.unwrap().hold("editor".into()));
    sleep(Duration::from_secs(5)).await;
    rig.pass(Passing::AllButCommits);
    sleep(Duration::from_secs(17)).await;
    rig.pass(Passing::All);
    assert_eq!(commit.await.unwrap().unwrap().0.size, 1000);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn acknowledgements_take_no_more_than_their_share_of_memory() {
    let rig = Rig::start(Duration::ZERO, 4 << 20).await;
    let mut upload = rig.client.upload().await.unwrap();
    rig.pass(Passing::Nothing);
    let write = tokio::spawn(async { upload.write(bytes(STRIPES).into()).await.map(|()| upload) });
    until(|| rig.client.uncertified_stripes() >= 10).await;
    sleep(Duration::from_secs(2)).await;
    assert!(rig.client.uncertified_stripes() < 15 && !write.is_finished());
    rig.pass(Passing::All);
    let certificate = rig.commit(write.await.unwrap().unwrap()).await.unwrap();
    rig.assert_reads(&certificate, STRIPES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_blobs_commit_and_a_part_certify_their_own_stripes() {
    let rig = Rig::start(Duration::ZERO, 1 << 28).await;
    rig.pass(Passing::AllButAcks);
    let mut upload = rig.client.upload().await.unwrap();
    upload.write(bytes(5).into()).await.unwrap();
    let (certificate, _) = upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
    rig.assert_reads(&certificate, 5).await;

    let (id, began, attributes) = (MultipartId([1; 16]), SystemTime::now(), Default::default());
    let (name, algorithm, composite, began_in, by) = Default::default();
    let multipart = Multipart { id, name, began, attributes, algorithm, composite, began_in, by };
    rig.fleet.client.edit(BeginMultipart(multipart)).await.unwrap();
    let mut part = rig.client.upload_part(id, 1, bytes(5).len() as u64).await.unwrap();
    part.write(bytes(5).into()).await.unwrap();
    part.finish(None, None).await.unwrap();
    assert_eq!(rig.fleet.client.parts(id).await.unwrap().1[0].stripes.len(), 6);
    assert_eq!(rig.calls::<CertifyMany>(), 0);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_slow_uploads_stripes_are_certified_meanwhile_and_together() {
    let rig = Rig::start(Duration::ZERO, 1 << 28).await;
    let upload = rig.upload_uncertified().await;
    // The nodes would now delete what lies in a closed extent.
    rig.await_renewals().await;
    rig.pass(Passing::All);
    until(|| rig.client.uncertified_stripes() == 0).await;
    assert!(rig.calls::<CertifyMany>() <= 3 && rig.client.stripes_read_back() == 0);
    rig.assert_reads(&rig.commit(upload).await.unwrap(), STRIPES).await;
}

/// The new holders have reported ready without them, and the old ones are then unplugged.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stripes_that_a_whole_change_has_passed_are_read_back_and_sent_to_the_new_holders() {
    let mut rig = Rig::start(FOREVER, 16 << 20).await;
    let upload = rig.upload_uncertified().await;
    rig.replace_the_fleet().await;
    let certificate = rig.commit(upload).await.unwrap();
    assert_eq!(rig.client.stripes_read_back(), STRIPES as u64);
    (0..4).for_each(|nth| _ = rig.fleet.stop(nth));
    rig.assert_reads(&certificate, STRIPES).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn if_their_old_holders_have_gone_the_upload_fails() {
    let mut rig = Rig::start(FOREVER, 1 << 28).await;
    let upload = rig.upload_uncertified().await;
    rig.replace_the_fleet().await;
    (0..4).for_each(|nth| _ = rig.fleet.stop(nth));
    let why = rig.commit(upload).await.unwrap_err();
    assert!(why.to_string().contains("lost before it was certified"), "{why}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn holders_that_have_restarted_are_asked_again_and_sent_only_what_they_have_lost() {
    for is_wiped in [false, true] {
        let mut rig = Rig::start(FOREVER, 1 << 28).await;
        let upload = rig.upload_uncertified().await;
        let has_all = |store: &store::Store| {
            let held = store.slices().into_iter().map(|it| store.held(it, protocol::Axis::Primary));
            held.map(|it| it.len() as usize).sum::<usize>() >= STRIPES
        };
        until(|| rig.fleet.nodes.iter().all(|it| has_all(&it.store))).await;
        for nth in 0..2 {
            let disk = rig.fleet.stop(nth);
            rig.fleet.start(nth, if is_wiped { MemoryDisk::new(9) } else { disk }).await;
        }
        let certificate = rig.commit(upload).await.unwrap();
        assert_eq!(rig.client.stripes_read_back(), if is_wiped { STRIPES as u64 } else { 0 });
        rig.fleet.stop(3);
        rig.assert_reads(&certificate, STRIPES).await;
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Acknowledged {
    InTheCalm,
    BeforeAHeldChange,
    InAHeldChange,
}

/// Three of the four holders come back, which leaves too few if their disks are empty. Then the old
/// acknowledgements would certify what nobody can read.
async fn three_holders_rejoin(when: Acknowledged, are_wiped: bool) {
    let mut rig = Rig::start_with(losable_code().with_stripe_size(100_000), FOREVER, 1 << 28).await;
    crate::rig::save(&rig.fleet.client, vec![3; 2_000_000]).await;
    if when == Acknowledged::InAHeldChange {
        rig.begin_held_change().await;
    }
    let first = if when == Acknowledged::InAHeldChange { 4 } else { 0 };
    let upload = rig.upload_uncertified().await;
    rig.await_slivers_on(first..first + 4).await;
    if when == Acknowledged::BeforeAHeldChange {
        rig.begin_held_change().await;
    }
    for nth in first..first + 3 {
        let disk = rig.fleet.stop(nth);
        rig.fleet.start(nth, if are_wiped { MemoryDisk::new(9) } else { disk }).await;
    }

    match rig.commit(upload).await {
        Ok(certificate) => {
            assert!(!are_wiped, "a lost upload has a certificate");
            rig.assert_reads(&certificate, STRIPES).await;
        }
        Err(why) => {
            assert!(are_wiped && why.to_string().contains("was lost"), "{why}");
            let id = ContentId(blake3::hash(&rig.bytes(STRIPES)).into());
            assert_eq!(rig.fleet.client.call(&Lookup(id)).await.unwrap(), None);
        }
    }
    let is_changing = rig.fleet.client.call(&GetStatus).await.unwrap().changing;
    assert!(is_changing || when == Acknowledged::InTheCalm, "the change was to be held");
}

macro_rules! three_holders_rejoin {
    ($($test:ident: $when:ident, $are_wiped:literal;)*) => {$(
        #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
        async fn $test() {
            three_holders_rejoin(Acknowledged::$when, $are_wiped).await;
        }
    )*};
}

three_holders_rejoin! {
    if_too_many_holders_are_wiped_the_upload_fails: InTheCalm, true;
    if_too_many_old_holders_are_wiped_in_a_change_the_upload_fails: BeforeAHeldChange, true;
    if_too_many_new_holders_are_wiped_in_a_change_the_upload_fails: InAHeldChange, true;
    an_upload_outlives_the_restart_of_most_old_holders_in_a_change: BeforeAHeldChange, false;
    an_upload_outlives_the_restart_of_most_new_holders_in_a_change: InAHeldChange, false;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn stripes_whose_extent_has_closed_are_copied_to_new_numbers() {
    let rig = Rig::start(FOREVER, 16 << 20).await;
    let upload = rig.upload_uncertified().await;
    rig.pass(Passing::NorLeases);
    rig.await_renewals().await;
    rig.pass(Passing::AllButAcks);
    rig.await_renewals().await;
    rig.assert_reads(&rig.commit(upload).await.unwrap(), STRIPES).await;
    assert_eq!(rig.client.stripes_read_back(), STRIPES as u64);
}

/// Its editor has given up, and has saved a newer file through another gateway.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_commit_that_has_waited_for_the_ledger_undoes_no_later_write() {
    let rig = Rig::start(FOREVER, 1 << 28).await;
    let (other, name) = (&rig.fleet.client, Name { bucket: "reels".into(), key: "cut".into() });
    other.edit(CreateBucket(Bucket { name: "reels".into(), created: host::now() })).await.unwrap();
    let put = |mut upload: Upload, stripes, name| async move {
        upload.write(bytes(stripes).into()).await?;
        let staged = upload.stage_for_name().await?;
        let (etag, checksum, multipart, named, began_in) = Default::default();
        let (blob, size, modified) = (staged.id, staged.size, host::now());
        let object = Object { blob, size, etag, checksum, modified, multipart, named, began_in };
        let (attributes, copy_of, original) = Default::default();
        let naming = Naming {
            name,
            object,
            attributes,
            expect: Expect::Anything,
            copy_of,
            original,
            is_of_copied_parts: false,
        };
        staged.commit_blob(Reference::Name(naming.into())).await.map(|_| blob)
    };
    let upload = rig.client.upload().await.unwrap();
    rig.pass(Passing::Nothing);
    let older = tokio::spawn(put(upload, 2, name.clone()));
    until(|| rig.client.uncertified_stripes() == 2).await;
    sleep(2 * CLIENT_WAITS_FOR).await;
    let newer = put(other.upload().await.unwrap(), 3, name.clone()).await.unwrap();
    sleep(Duration::from_secs(2)).await;
    assert!(!older.is_finished());
    rig.pass(Passing::All);
    let outcome = older.await.unwrap();
    assert!(matches!(outcome, Ok(_) | Err(Error::Denied(CatalogError::Overtaken))), "{outcome:?}");
    assert_eq!(other.ask(&GetObject(name)).await.unwrap().0.blob, newer);
}
