//! Losses beyond f that leave the ledger's margin whole.

use std::{
    sync::Arc,
    time::{Duration, SystemTime},
};

use client::{Client, Staged, Upload};
use futures::{
    TryStreamExt,
    future::{join_all, try_join_all},
};
use protocol::{
    Axis, Grant, MultipartId, Role, Slice, Stripe, StripeSet, TokenHash,
    catalog::{BeginMultipart, Duplicate, Multipart},
    fleet::{Contents, Diagnosis, Fault},
    to_coordinator::{GrantToken, Lookup, View, Watch},
    to_node::Audit,
};
use rustix::io::Errno;
use store::{Limits, Store};
use tokio::{
    runtime::Handle,
    select,
    task::block_in_place,
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use wire::{Network, Router};

use crate::rig::{
    ADVANCE, InMemory, SECRET, await_status, change, code, formed, save, serve, settings,
    start_coordinator, start_node, with_stores,
};

async fn empty(stores: &[Store]) {
    let removals = stores.iter().flat_map(|store| {
        store.slices().into_iter().map(|it| store.remove(it, store.held(it, Axis::Primary)))
    });
    try_join_all(removals).await.unwrap();
}

/// It can look blobs up, but hears of no other view.
async fn gateway_that_sees(view: View, coordinator: &str) -> Arc<Client> {
    let watch = async |view: Arc<View>, _: Watch| Ok(Some(View::clone(&view).into()));
    let peer = Network::new(&SECRET.into()).peer(coordinator);
    let proxy = Router::new(Arc::new(view)).call(watch).call(move |_, lookup: Lookup| {
        let peer = peer.clone();
        async move { Ok(peer.call(&lookup).await?) }
    });
    Client::new(Network::new(&SECRET.into()), &serve(proxy.build()).await, 1 << 28)
}

/// As when its holders come back with disks that are too little older to be told from their own.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_upload_whose_beginning_is_lost_is_not_certified_though_the_margin_is_whole() {
    lose_the_beginning(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_is_one_that_loses_it_while_it_waits_after_its_last_stripe() {
    lose_the_beginning(true).await;
}

/// By then the last stripe's answers are too old, and a commit asks the nodes again.
const ASKS_AGAIN_AFTER: Duration = Duration::from_millis(100);

async fn lose_the_beginning(after_last_stripe: bool) {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (stores, client) = with_stores(&dir, &stop).await;
    let (upload, firsts) = save_the_beginning(&client, &stores).await;
    let lose = lose(&stores, &firsts);
    let staged = if after_last_stripe {
        // By then nothing is on its way that could bring the first stripe back.
        let staged = upload.stage(None).await.unwrap();
        tokio::join!(lose, sleep(ASKS_AGAIN_AFTER));
        staged
    } else {
        lose.await;
        upload.stage(None).await.unwrap()
    };
    assert_readable_or_refused(&client, staged).await;
}

/// Half the holders say that they have it, and lose it while the others' disks hang.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_that_have_waited_for_a_late_quorum_say_nothing_of_an_uploads_beginning() {
    let fleet = InMemory::form(settings(Duration::from_secs(3600)), Limits::FLASH).await;
    let stores = Vec::from_iter(fleet.nodes.iter().map(|node| node.store.clone()));
    let (upload, firsts) = save_the_beginning(&fleet.client, &stores).await;
    lose(&stores[2..], &firsts[2..]).await;
    let staged = block_in_place(|| {
        let _hanging = [2, 3].map(|nth| fleet.nodes[nth].disk.state());
        let staged = tokio::spawn(upload.stage(None));
        Handle::current().block_on(async {
            sleep(Duration::from_millis(1500)).await;
            lose(&stores[..2], &firsts[..2]).await;
        });
        staged
    });
    assert_readable_or_refused(&fleet.client, staged.await.unwrap().unwrap()).await;
}

/// Also gives what each store has of that first stripe.
async fn save_the_beginning(
    client: &Arc<Client>,
    stores: &[Store],
) -> (Upload, Vec<(Slice, StripeSet)>) {
    let mut upload = client.upload().await.unwrap();
    let capacity = Stripe::capacity(code());
    upload.write(vec![7; capacity + 1000].into()).await.unwrap();
    let has_it = |store: &Store| {
        let is_whole =
            |&slice| code().axes().iter().all(|&axis| !store.held(slice, axis).is_empty());
        store.slices().first().is_some_and(is_whole)
    };
    await_status(client, |_| stores.iter().all(has_it)).await;
    let first = |store: &Store| (store.slices()[0], store.held(store.slices()[0], Axis::Primary));
    (upload, stores.iter().map(first).collect())
}

async fn lose(stores: &[Store], held: &[(Slice, StripeSet)]) {
    let losses =
        stores.iter().zip(held).map(|(store, (slice, it))| store.remove(*slice, it.clone()));
    try_join_all(losses).await.unwrap();
}

async fn assert_readable_or_refused(client: &Arc<Client>, staged: Staged) {
    let saved = staged.hold("editor".into()).await;
    let health = match saved {
        Ok((certificate, _)) => Some(client.health(certificate.id).await.unwrap()),
        Err(error) if error.to_string().contains("was lost") => None,
        Err(error) => panic!("{error}"),
    };
    assert!(health.is_none_or(|it| it.is_readable()), "a certified blob can't be read");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn uploading_a_blob_again_brings_it_back_though_its_loss_has_not_shown() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (stores, client) = with_stores(&dir, &stop).await;
    let id = save(&client, vec![7; 100_000]).await;
    await_status(&client, |_| stores.iter().all(|store| !store.slices().is_empty())).await;
    empty(&stores).await;

    save(&client, vec![7; 100_000]).await;
    assert!(client.health(id).await.unwrap().is_readable());
}

/// It is of this epoch, so every slice stays ready.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_that_only_the_nodes_report_as_lost_does_not_pass_for_saved() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (stores, client) = with_stores(&dir, &stop).await;
    // The first committee needs no reports, so the nodes may not have heard of it yet.
    change(&client).await;
    client.refresh_view().await.unwrap();
    let lost = save(&client, vec![7; 100_000]).await;
    await_status(&client, |_| stores.iter().all(|store| !store.slices().is_empty())).await;
    empty(&stores).await;
    let sound = save(&client, vec![8; 100_000]).await;

    let refused = async {
        while client.check_not_lost(lost).await.is_ok() {
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), refused).await.expect("it is refused");
    client.check_not_lost(sound).await.unwrap();
}

/// The question goes by the links that reads use, so it can be late while no node has failed.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_is_no_reason_to_refuse_an_upload_whose_holders_are_slow_to_say_that_they_have_it()
{
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let network = Network::new(&SECRET.into());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, &stop).await;
    join_all((0..4).map(|nth| start_node(format!("node-{nth}"), &dir, &direct, stop.clone())))
        .await;
    let [client, operator] = [(); 2].map(|()| Client::new(network.clone(), &direct, 1 << 28));
    operator.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let stage = async {
        let mut upload = client.upload().await.unwrap();
        let capacity = Stripe::capacity(code());
        upload.write(vec![7; capacity + 1000].into()).await.unwrap();
        upload.stage(None).await.unwrap()
    };
    let staged = select! { staged = stage => staged, _ = client.run() => unreachable!() };
    sleep(ASKS_AGAIN_AFTER).await;

    // Two views that the gateway has yet to hear of.
    let newer_view = async |name: &str| {
        let grant = Grant::new(name, Role::Read);
        operator.refresh_view().await.unwrap();
        operator.command(GrantToken::new(TokenHash::of(name), grant)).await.unwrap();
        operator.refresh_view().await.unwrap()
    };
    let (mut unsure, sound) = (newer_view("first").await, newer_view("second").await);
    // As just after a switch. Only the question is asked by this view, and it gets no answer.
    let fleet = Arc::make_mut(&mut unsure.fleet);
    fleet.committee.iter_mut().flatten().for_each(|it| it.contents = Contents::Unconfirmed);
    fleet.members.iter_mut().for_each(|it| it.profile.address = "127.0.0.1:1".into());
    assert!(fleet.margin() >= 0 && fleet.volumes().all(|it| fleet.is_in_doubt(it)));
    client.assume(unsure);
    let run = async {
        client.assume(sound);
        client.run().await
    };
    select! {
        biased;
        saved = staged.hold("editor".into()) => drop(saved.unwrap()),
        _ = run => unreachable!(),
    }
}

/// Copies and lists of parts ask the nodes in the same way.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn nor_to_refuse_a_duplicate_unless_the_fleet_is_beyond_f() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (direct, client) = formed(&dir, &stop).await;
    let id = save(&client, vec![7; 1000]).await;
    let never = async |_: Arc<()>, _: Audit| std::future::pending().await;
    let slow = serve(Router::new(Arc::new(())).call(never).build()).await.remove(0);
    for (contents, address, is_within_f) in [
        (Contents::Unconfirmed, &*slow, true),
        (Contents::Lacking, &*slow, false),
        // They have been stopped, and don't count as dead yet.
        (Contents::Unconfirmed, "127.0.0.1:1", false),
    ] {
        let mut view = client.refresh_view().await.unwrap();
        let fleet = Arc::make_mut(&mut view.fleet);
        fleet.committee.iter_mut().flatten().for_each(|it| it.contents = contents);
        fleet.members.iter_mut().for_each(|it| it.profile.address = address.into());
        let gateway = gateway_that_sees(view, &direct[0]).await;
        let verdict = gateway.examine(id).await;
        assert_eq!(verdict.is_ok(), is_within_f, "{verdict:?}");
    }
}

/// As in the moment after a partition of the coordinators, before they have heard the nodes again.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_blob_is_not_called_lost_because_the_view_calls_its_nodes_dead() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (direct, client) = formed(&dir, &stop).await;
    let id = save(&client, vec![7; 1000]).await;
    let mut view = client.refresh_view().await.unwrap();
    let silent = Diagnosis { fault: Fault::Silent, since: Duration::ZERO };
    Arc::make_mut(&mut view.fleet).members.iter_mut().for_each(|it| it.diagnosis = Some(silent));
    let gateway = gateway_that_sees(view, &direct[0]).await;
    let verdict = gateway.examine(id).await.unwrap();
    assert!(matches!(verdict, Duplicate::Readable), "{verdict:?}");
}

/// Their nodes go on running, with their indexes in memory, and their writes still work.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn what_lies_on_disks_that_fail_every_read_does_not_pass_for_saved() {
    let fleet = InMemory::form(settings(Duration::from_secs(4)), Limits::FLASH).await;
    let client = &fleet.client;
    let id = save(client, vec![7; 100_000]).await;
    let (upload, began, attributes) = (MultipartId([1; 16]), SystemTime::now(), Default::default());
    let begin = Multipart {
        id: upload,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    };
    client.edit(BeginMultipart(begin)).await.unwrap();
    let mut part = client.upload_part(upload, 1, 100_000).await.unwrap();
    part.write(vec![9; 100_000].into()).await.unwrap();
    part.finish(None, None).await.unwrap();
    fleet.nodes[..3].iter().for_each(|node| node.disk.state().fails_reads = Some(Errno::IO));
    await_status(client, |status| status.margin_shards <= -2).await;
    client.refresh_view().await.unwrap();

    assert!(!client.health(id).await.unwrap().is_readable());
    assert!(client.check_not_lost(id).await.is_err());
    assert!(client.parts(upload).await.is_err(), "the disks may work again, so no part is denied");
    for bytes in [vec![7; 100_000], vec![8; 100_000]] {
        let upload = async {
            let mut upload = client.upload().await?;
            upload.write(bytes.into()).await?;
            upload.stage(None).await?.hold("editor".into()).await
        };
        assert!(upload.await.is_err());
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_download_goes_on_with_the_copy_that_has_replaced_its_own() {
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _running = stop.clone().drop_guard();
    let (stores, client) = with_stores(&dir, &stop).await;
    let id = save(&client, vec![7; 100_000]).await;
    let replaced = client.find(id).await.unwrap();
    await_status(&client, |_| stores.iter().all(|store| !store.slices().is_empty())).await;
    empty(&stores).await;
    save(&client, vec![7; 100_000]).await;

    let frames: Vec<_> = client.download(replaced, 0..100_000).try_collect().await.unwrap();
    assert!(frames.concat() == [7; 100_000]);
}
