//! Requests that nobody waits for any more, and uploads that the ledger has given up on. What they
//! have started must stay within the gateway's bounds until it ends.

use std::{
    future::{pending, ready},
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::{Duration, UNIX_EPOCH},
};

use client::Client;
use futures::{TryFutureExt, future::join_all};
use protocol::{
    Call, CommitNumber, ContentId, Epoch, Extent, IdempotencyKey, Moment, MultipartId, Purpose,
    RpcError, Stripe, SubtreeHasher,
    catalog::{
        CatalogError, GetMultipart, GetStamp, Idempotent, ListBlobs, Multipart, Part, Stamp, Walk,
    },
    edits::{FindEdit, FoundEdit},
    fixity::ListFixity,
    to_coordinator::{
        CheckMarks, GetLive, GetStatus, Lookup, PlanEpoch, RevokeToken, Vouched, Watch,
    },
};
use tempfile::TempDir;
use tokio::{
    runtime::Handle,
    time::{Instant, sleep, timeout},
};
use tokio_util::{
    sync::{CancellationToken, DropGuard},
    task::AbortOnDropHandle,
};
use wire::{Network, Router, Routes};

use crate::rig::{ADVANCE, SECRET, freeze, save, serve, start_coordinator, start_node};

const MEMORY: usize = 64_000_000;
const FOREVER: Duration = Duration::from_secs(60);

/// Makes so many requests, twenty at a time, and hangs up on each after a moment.
async fn hang_up<F: Future>(times: usize, request: impl Fn() -> F) {
    for _ in 0..times / 20 {
        join_all((0..20).map(|_| timeout(Duration::from_millis(20), request()))).await;
    }
}

/// Counts a call, and never answers it.
async fn stall<C: Call>(begun: Arc<AtomicUsize>, _: C) -> Result<C::Reply, RpcError> {
    begun.fetch_add(1, SeqCst);
    pending().await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_backlog_of_calls_swamps_a_coordinator_or_delays_a_revocation() {
    let begun = Arc::new(AtomicUsize::new(0));
    let watched = Arc::new(tokio::sync::Notify::new());
    let note_watch = watched.clone();
    let router = Router::new(begun.clone())
        .call(stall::<ListFixity>)
        .call(stall::<PlanEpoch>)
        .call(stall::<GetStatus>)
        .call(stall::<ListBlobs>)
        .call(stall::<Lookup>)
        .call(async |_, _: GetStamp| {
            let key = IdempotencyKey::issue(Duration::ZERO, &Default::default());
            let (date, age, resumed) = (host::now(), Duration::ZERO, Duration::ZERO);
            Ok(Stamp { key, date, age, resumed, commit_number: CommitNumber(0) })
        })
        .call(async |_, _: Idempotent<RevokeToken>| Ok(Ok(())))
        .call(async |_, _: FindEdit| {
            let moment = Moment { commit_number: CommitNumber(1), epoch: Epoch(0) };
            Ok(Some(FoundEdit { moment, unsaved: None }))
        })
        .call(move |_, _: Watch| {
            note_watch.notify_one();
            pending()
        });
    let client = Client::new(Network::new(&SECRET.into()), &serve(router.build()).await, MEMORY);

    let [bucket, prefix, delimiter, after] = Default::default();
    let fixity = ListFixity { walk: Walk { bucket, prefix, delimiter, after, limit: 1000 } };
    hang_up(400, || client.call(&fixity)).await;
    hang_up(400, || client.call(&PlanEpoch)).await;
    assert!(begun.load(SeqCst) <= 8, "{begun:?} reports are being made");
    hang_up(400, || client.call(&GetStatus)).await;
    hang_up(400, || client.call(&ListBlobs { holder: None, after: None })).await;
    hang_up(1200, || client.call(&Lookup(ContentId([0; 32])))).await;

    let revocation = client.command(RevokeToken("guest".into()));
    timeout(FOREVER, revocation).await.expect("the revocation gets through").unwrap();
    tokio::select! {
        heard = timeout(FOREVER, watched.notified()) => heard.expect("the gateway can hear of one"),
        () = client.run() => unreachable!(),
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn listings_that_the_nodes_have_vouched_for_are_bounded_too() {
    let (cluster, begun) = (Cluster::start(FOREVER, MEMORY).await, Arc::new(AtomicUsize::new(0)));
    let routes = Router::new(begun.clone()).call(stall::<Vouched<ListFixity>>);
    let client = cluster.client_of(routes).await;
    let fixity = ListFixity { walk: Walk::default() };
    timeout(Duration::from_secs(2), join_all((0..100).map(|_| client.ask(&fixity)))).await.ok();
    assert!(begun.load(SeqCst) <= 8, "{begun:?} reports are being made");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn wrong_tokens_have_the_nodes_heard_only_once_a_second() {
    let (cluster, checks) = (Cluster::start(FOREVER, MEMORY).await, Arc::new(AtomicUsize::new(0)));
    let count = async |checks: Arc<AtomicUsize>, _: CheckMarks| {
        checks.fetch_add(1, SeqCst);
        Ok(true)
    };
    let client = cluster.client_of(Router::new(checks.clone()).call(count)).await;
    let began = Instant::now();
    for _ in 0..15 {
        let answers = join_all((0..50).map(|_| client.grant_of("wrong"))).await;
        assert!(answers.iter().all(|it| matches!(it, Ok(None))), "{answers:?}");
    }
    let most = began.elapsed().as_secs() as usize + 1;
    assert!((1..=most).contains(&checks.load(SeqCst)), "{checks:?} checks");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn listings_of_parts_hold_up_no_upload() {
    let cluster = Cluster::start(FOREVER, MEMORY).await;
    let [listed, completed] = [1, 2].map(|byte| MultipartId([byte; 16]));
    let page = async |listed: Arc<_>, page: GetMultipart| match page.id == *listed {
        true => pending().await,
        false => Ok(Err(CatalogError::NoSuchUpload)),
    };
    let vouched = move |listed, it: Vouched<_>| page(listed, it.call).map_ok(Some);
    let client = cluster.client_of(Router::new(Arc::new(listed)).call(page).call(vouched)).await;
    let listing = GetMultipart { id: listed, after: 0, limit: 1000 };
    // The links are open before the first listing hangs up.
    client.parts(completed).await.unwrap_err();
    let listings = join_all((0..400).map(|_| client.list_parts(&listing)));
    timeout(Duration::from_secs(1), listings).await.unwrap_err();
    let why = client.parts(completed).await.unwrap_err();
    assert!(matches!(why, client::Error::Denied(CatalogError::NoSuchUpload)), "{why}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn abandoned_reads_ask_the_nodes_for_no_more_than_there_is_memory_for() {
    abandon_reads(1000, 0..2_000_000).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn abandoned_reads_of_one_byte_are_charged_for_the_rows_that_they_fetch() {
    abandon_reads(200, 0..1).await;
}

async fn abandon_reads(times: usize, range: Range<u64>) {
    let cluster = Cluster::start(Duration::from_secs(3600), MEMORY).await;
    let (client, _running) = (&cluster.client, cluster.run_client());
    let blob = client.find(save(client, vec![7; 2_000_000]).await).await.unwrap();

    let frozen = freeze(&cluster.nodes).await;
    hang_up(times, || client.open(blob.clone(), range.clone())).await;
    drop(frozen);
    sleep(Duration::from_secs(3)).await;
    let fetched = cluster.network.received(Purpose::Download) as usize;
    assert!(fetched < MEMORY, "{fetched} bytes were fetched");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn abandoned_uploads_and_health_checks_leave_the_nodes_little_to_do() {
    let cluster = Cluster::start(Duration::from_secs(3600), MEMORY).await;
    let (client, _running) = (&cluster.client, cluster.run_client());
    let sent = || [Purpose::Upload, Purpose::Scrub].map(|it| cluster.network.sent(it));
    let sent = || sent().iter().sum::<u64>();
    let id = save(client, vec![7; 100]).await;
    let for_an_upload = sent();
    client.health(id).await.unwrap();
    let for_a_check = sent() - for_an_upload;

    let frozen = freeze(&cluster.nodes).await;
    let before = sent();
    hang_up(400, || client.health(id)).await;
    let checks = (sent() - before) / for_a_check;
    let before = sent();
    hang_up(400, async || {
        let mut upload = client.upload().await?;
        upload.write(vec![7; 100].into()).await?;
        upload.stage(None).await
    })
    .await;
    let uploads = (sent() - before) / for_an_upload;
    drop(frozen);
    assert!(checks < 100 && uploads < 30, "{checks} checks and {uploads} uploads were sent");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn an_upload_that_has_expired_fails_at_once_and_one_that_had_saved_nothing_goes_on() {
    let cluster = Cluster::start(Duration::from_secs(2), 4 << 30).await;
    let (client, running) = (&cluster.client, cluster.run_client());
    let capacity = Stripe::capacity(client.view().unwrap().fleet.code);
    let begin = async |len| {
        let mut upload = client.upload().await.unwrap();
        upload.write(vec![7; len].into()).await.unwrap();
        upload
    };
    let ending = begin(capacity + 1).await.stage(None).await.unwrap();
    let (mut long, short) = (begin(capacity + 1).await, begin(1).await);
    cluster.await_live_stripes(2).await;
    // The gateway hears a moment later that they are certified.
    sleep(Duration::from_secs(1)).await;
    drop(running);
    cluster.await_live_stripes(0).await;

    let _running = cluster.run_client();
    let began = Instant::now();
    let why = ending.hold("editor".into()).await.unwrap_err();
    assert!(matches!(&why, client::Error::Unavailable(_, why) if why.contains("expired")), "{why}");
    assert!(began.elapsed() < Duration::from_secs(12), "it was tried again and again");
    let why = long.write(vec![7].into()).await.expect_err("the rest would be sent for nothing");
    assert!(why.to_string().contains("expired"), "{why}");
    short.stage(None).await.unwrap().hold("editor".into()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn only_as_many_long_lists_of_parts_are_held_as_there_is_memory_for() {
    let page = async |_, GetMultipart { id, after, limit }| {
        let (began, attributes) = (UNIX_EPOCH, Default::default());
        let upload = Multipart {
            id,
            name: None,
            began,
            attributes,
            algorithm: None,
            composite: false,
            began_in: Default::default(),
            by: None,
        };
        let parts = (after + 1..=1500).take(limit).map(|number| Part {
            number,
            size: 0,
            modified: began,
            md5: None,
            checksum: None,
            subtrees: SubtreeHasher::new(0, 0).finish(),
            stripes: vec![],
            is_copy: false,
        });
        Ok(Ok((upload, parts.collect())))
    };
    // A gateway refreshes its view once it has all the parts.
    let held = Arc::new(AtomicUsize::new(0));
    let router = Router::new(held.clone()).call(page).call(stall::<Watch>);
    let client = Client::new(Network::new(&SECRET.into()), &serve(router.build()).await, MEMORY);
    let lists = join_all((0..50).map(|_| client.parts(MultipartId([0; 16]))));
    timeout(Duration::from_secs(3), lists).await.ok();
    assert!(held.load(SeqCst) < 10, "{held:?} lists are held");
}

struct Cluster {
    client: Arc<Client>,
    /// The client's.
    network: Network,
    nodes: Vec<Handle>,
    _running: DropGuard,
    _dir: TempDir,
}

impl Cluster {
    async fn start(dead_after: Duration, memory: usize) -> Cluster {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let [own, network] = [(); 2].map(|()| Network::new(&SECRET.into()));
        let coordinators = start_coordinator(dir.path(), dead_after, &own, &stop).await;
        let start = |nth| start_node(format!("node-{nth}"), &dir, &coordinators, stop.clone());
        let nodes = join_all((0..4).map(start)).await;
        let client = Client::new(network.clone(), &coordinators, memory);
        client.call(&ADVANCE).await.unwrap();
        client.refresh_view().await.unwrap();
        Cluster { client, network, nodes, _running: stop.drop_guard(), _dir: dir }
    }

    /// A client of these nodes, and of a coordinator that has only their view and these routes.
    async fn client_of<S: Send + Sync + 'static>(&self, routes: Routes<S>) -> Arc<Client> {
        let view = self.client.view().unwrap();
        let router = routes.call(move |_, _: Watch| ready(Ok(Some(view.clone().into())))).build();
        Client::new(Network::new(&SECRET.into()), &serve(router).await, MEMORY)
    }

    fn run_client(&self) -> AbortOnDropHandle<()> {
        let client = self.client.clone();
        AbortOnDropHandle::new(tokio::spawn(async move { client.run().await }))
    }

    async fn await_live_stripes(&self, wanted: usize) {
        let began = Instant::now();
        loop {
            let mut live = 0;
            for volume in self.client.view().unwrap().fleet.volumes() {
                let page = self.client.call(&GetLive { volume, from: Extent(0) }).await.unwrap();
                live += page.0.len() as usize;
            }
            if live == wanted {
                return;
            }
            assert!(began.elapsed() < FOREVER, "{live} stripes are live");
            sleep(Duration::from_millis(100)).await;
        }
    }
}
