//! A gateway brings the nodes' marks to a ledger that has gone back, and that no node calls.

mod marks;
mod revocations;
mod wide;

use std::{sync::Arc, time::Duration};

use client::{Client, Error};
use futures::future::join_all;
use ledger::{Remains, testing::Scratch};
use node::Node;
use protocol::{
    Cause, Code, CommitNumber, ContentId, Grant, HighWaterMark, RESTORED, Role, RpcError,
    TokenHash,
    catalog::{
        Bucket, CatalogError, CommitBlob, CreateBucket, DropHolds, Expect, GetReferences,
        ListBlobs, Name, Naming, Object, Reference,
    },
    edits::Outcome,
    fleet::Settings,
    to_coordinator::{GrantToken, Retire, RevokeToken},
    to_node::GetMarks,
};
use store::{Store, memory::MemoryDisk};
use telemetry::RequestContext;
use tokio::{net::TcpListener, time::sleep};
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::Network;

use crate::rig::{ADVANCE, SECRET, await_status, place_node};

fn network() -> Network {
    Network::new(&SECRET.into())
}

struct Coordinator(Arc<coordinator::Coordinator>);

impl Coordinator {
    async fn open(db: &Scratch) -> Coordinator {
        Coordinator::open_with(db, Code::grid(4, 1, 2).unwrap()).await
    }

    async fn open_with(db: &Scratch, code: Code) -> Coordinator {
        let settings = Settings {
            repair_rate: Some(1 << 30),
            dead_after: Duration::from_secs(3600),
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let config = coordinator::Config { ledger: db.url(), code, settings };
        Coordinator(
            coordinator::Coordinator::open(config, &SECRET.into(), network()).await.unwrap(),
        )
    }

    /// It serves at a new address until the guard is dropped, and keeps its memory after that.
    async fn run(&self) -> (Vec<String>, DropGuard) {
        let (listener, stop) =
            (TcpListener::bind("127.0.0.1:0").await.unwrap(), CancellationToken::new());
        let address = listener.local_addr().unwrap().to_string();
        tokio::spawn(self.0.clone().run(listener, stop.clone()));
        (vec![address], stop.drop_guard())
    }
}

async fn pause(running: DropGuard) {
    drop(running);
    // Its last pass may be under way.
    sleep(Duration::from_millis(500)).await;
}

async fn save(coordinators: &[String], byte: u8) -> client::Result<ContentId> {
    let client = Client::new(network(), coordinators, 1 << 28);
    let save = async {
        client.refresh_view().await?;
        let mut upload = client.upload().await?;
        upload.write(vec![byte; 1000].into()).await?;
        let staged = upload.stage(None).await?;
        let id = staged.id;
        staged.hold("editor".into()).await.map(|_| id)
    };
    tokio::select! {
        saved = save => saved,
        () = client.run() => unreachable!(),
    }
}

/// Has `then` use a coordinator that slept while the ledger lost this blob.
async fn lose_a_blob(then: impl AsyncFnOnce(&[String], ContentId)) {
    go_back(async |coordinators| save(coordinators, 1).await.unwrap(), then).await
}

/// The nodes hear of what `lose` does only from its gateway.
async fn go_back<T>(lose: impl AsyncFnOnce(&[String]) -> T, then: impl AsyncFnOnce(&[String], T)) {
    go_back_on(&Scratch::sqlite(), async |_| (), lose, then).await
}

async fn go_back_on<T>(
    db: &Scratch,
    keep: impl AsyncFnOnce(&Client),
    lose: impl AsyncFnOnce(&[String]) -> T,
    then: impl AsyncFnOnce(&[String], T),
) {
    go_back_with((4, 0), db, keep, lose, then).await
}

/// Each node has one shard, and one of those may fail. So many of them stop before `then`, those with the
/// oldest marks first.
async fn go_back_with<T>(
    (nodes, stopped): (usize, usize),
    db: &Scratch,
    keep: impl AsyncFnOnce(&Client),
    lose: impl AsyncFnOnce(&[String]) -> T,
    then: impl AsyncFnOnce(&[String], T),
) {
    let open = || Coordinator::open_with(db, Code::red_stuff(nodes as _, 1).unwrap());
    let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
    let _nodes = stop.clone().drop_guard();
    let (sleeper, other) = (open().await, open().await);
    let ((sleepers, awake), (others, running)) = (sleeper.run().await, other.run().await);
    let mut started = vec![];
    for nth in 0..nodes {
        let (config, listener) =
            place_node(dir.path(), format!("node-{nth}"), others.clone()).await;
        let (node, stop) =
            (Node::open(config, &SECRET.into(), network()).unwrap(), stop.child_token());
        let task = tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        started.push((node, stop, task));
    }
    let client = Client::new(network(), &sleepers, 1 << 28);
    client.call(&ADVANCE).await.unwrap();
    let absent = client.ask_with_retries(&GetReferences(ContentId([0; 32]))).await;
    assert!(matches!(absent, Err(Error::Denied(CatalogError::NoSuchBlob))), "{absent:?}");

    save(&others, 0).await.unwrap();
    keep(&client).await;

    pause(awake).await;
    pause(running).await;
    let (others, running) = other.run().await;
    db.save_rows();
    let lost = lose(&others).await;
    pause(running).await;
    started
        .sort_by_cached_key(|(node, ..)| node.store().high_water_mark().map(|it| it.commit_number));
    for (_, stop, task) in started.drain(..stopped) {
        stop.cancel();
        _ = task.await;
    }
    db.put_rows_back();
    let (sleepers, _awake) = sleeper.run().await;
    then(&sleepers, lost).await;
}

#[track_caller]
fn assert_noticed<T>(outcome: client::Result<T>) {
    let why = outcome.err().expect("the ledger has gone back");
    assert!(matches!(&why, Error::Unavailable(_, why) if why == RESTORED), "{why}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lost_blob_is_not_denied() {
    lose_a_blob(async |coordinators, lost| {
        assert_noticed(Client::new(network(), coordinators, 1 << 28).find(lost).await);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_it_left_out_of_a_listing() {
    lose_a_blob(async |coordinators, _| {
        let client = Client::new(network(), coordinators, 1 << 28);
        assert_noticed(client.ask(&ListBlobs { holder: None, after: None }).await);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nothing_is_confirmed_on_the_new_history() {
    lose_a_blob(async |coordinators, _| {
        let client = Client::new(network(), coordinators, 1 << 28);
        client.refresh_view().await.unwrap();
        let bucket = protocol::catalog::Bucket { name: "reels".into(), created: host::now() };
        assert_noticed(client.edit(CreateBucket(bucket)).await);
    })
    .await;
}

/// The gateway's view still has the token, so it is the ledger that refuses it.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lost_token_is_not_called_revoked() {
    let token = TokenHash::of("valid");
    let make_token = async |coordinators: &[String]| {
        let client = Client::new(network(), coordinators, 1 << 28);
        client.refresh_view().await.unwrap();
        let grant = Grant::new("curator", Role::Write);
        client.command(GrantToken::new(token, grant)).await.unwrap();
        client.refresh_view().await.unwrap()
    };
    go_back(make_token, async |coordinators, view| {
        let client = Client::new(network(), coordinators, 1 << 28);
        client.assume(view);
        let (request, reference) =
            (RequestContext::new("PUT", "/", None), Reference::Hold("curator".into()));
        request.set_token(token);
        let hold = client.commit_blob(CommitBlob { id: older(), source: None, reference });
        assert_noticed(request.scope(hold).await);
    })
    .await;
}

/// A rebuild would replay it, over the put that was confirmed.
/// A rebuild judges the condition again unless the nodes have the row that attests it.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_condition_is_attested_on_the_nodes_before_its_edit_is_confirmed() {
    let (db, name) = (Scratch::sqlite(), Name { bucket: "reels".into(), key: "master".into() });
    let edit = async |client: &Client| {
        // The end of the first change is a row too.
        crate::rig::await_status(client, |status| !status.changing).await;
        client.refresh_view().await.unwrap();
        client
            .edit(CreateBucket(Bucket { name: "reels".into(), created: host::now() }))
            .await
            .unwrap();
        let (blob, modified, (etag, checksum, multipart, named)) =
            (older(), host::now(), Default::default());
        let object = Object {
            blob,
            size: 1000,
            etag,
            checksum,
            modified,
            multipart,
            named,
            began_in: Default::default(),
        };
        let (attributes, expect) = (Default::default(), Expect::Nothing);
        let naming = Naming {
            name: name.clone(),
            object,
            attributes,
            expect,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        };
        let reference = Reference::Name(naming.into());
        client.commit_blob(CommitBlob { id: blob, source: None, reference }).await.unwrap();
        assert_attested(client, &db, None).await;
        let keys = vec![(name.key.clone(), Expect::Something)];
        let delete = protocol::catalog::DeleteObjects::of(name.bucket.clone(), keys);
        client.edit(delete).await.unwrap();
        assert_attested(client, &db, Some(blob)).await;
    };
    go_back_on(&db, edit, async |_| (), async |_, ()| ()).await;
}

async fn assert_attested(client: &Client, db: &Scratch, replaced: Option<ContentId>) {
    assert!(client.call(&protocol::edits::GetUnsaved {}).await.unwrap().page.is_none());
    let mut remains = Remains::open(&db.url()).await.unwrap();
    let rows = remains.edits_after(Default::default()).await.unwrap();
    let [.., edit, last] = &rows[..] else { panic!("{rows:?}") };
    let (_, premise) = edit.outcomes[0].premise().unwrap();
    assert_eq!(premise.blob, replaced);
    assert!(last.attests.as_ref().unwrap().contains(&premise.commit_number));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_put_whose_condition_holds_only_on_the_new_history_is_not_committed() {
    put_if_absent_on_both_histories(4, async |client, reference| {
        client.commit_blob(CommitBlob { id: older(), source: None, reference }).await.map(drop)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_it_if_the_nodes_are_heard_while_it_is_saved() {
    put_if_absent_on_both_histories(4, upload_as).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_in_a_large_fleet() {
    put_if_absent_on_both_histories(37, upload_as).await;
}

async fn upload_as(client: &Arc<Client>, reference: Reference) -> client::Result<()> {
    let put = async {
        let mut upload = client.upload().await?;
        upload.write(vec![0; 1000].into()).await?;
        upload.stage_for_name().await?.commit_blob(reference).await.map(drop)
    };
    tokio::select! {
        outcome = put => outcome,
        () = client.run() => unreachable!(),
    }
}

async fn put_if_absent_on_both_histories(
    nodes: usize,
    put: impl AsyncFn(&Arc<Client>, Reference) -> client::Result<()>,
) {
    let (db, now) = (Scratch::sqlite(), host::now());
    let make_bucket = async |client: &Client| {
        client.refresh_view().await.unwrap();
        client.edit(CreateBucket(Bucket { name: "reels".into(), created: now })).await.unwrap();
    };
    let put_if_absent = async |coordinators: &[String]| {
        let client = Client::new(network(), coordinators, 1 << 28);
        client.refresh_view().await.unwrap();
        let (blob, etag) = (older(), String::new());
        let object = Object {
            blob,
            size: 1000,
            etag,
            checksum: None,
            modified: now,
            multipart: None,
            named: None,
            began_in: Default::default(),
        };
        let name = Name { bucket: "reels".into(), key: "master".into() };
        let naming = Naming {
            name,
            object,
            attributes: Default::default(),
            expect: Expect::Nothing,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        };
        put(&client, Reference::Name(naming.into())).await
    };
    let lose = async |coordinators: &[String]| put_if_absent(coordinators).await.unwrap();
    go_back_with((nodes, 0), &db, make_bucket, lose, async |coordinators, _| {
        assert_noticed(put_if_absent(coordinators).await);
    })
    .await;
    let mut remains = Remains::open(&db.url()).await.unwrap();
    let rows = remains.edits_after(Default::default()).await.unwrap();
    let mut outcomes = rows.iter().flat_map(|row| &row.outcomes);
    assert!(!outcomes.any(|it| matches!(it, Outcome::Named { .. })), "{rows:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_node_does_not_vouch_for_another_whose_address_it_has() {
    lose_a_blob(async |coordinators, _| {
        let fleet =
            Client::new(network(), coordinators, 1 << 28).refresh_view().await.unwrap().fleet;
        let [first, second] = [0, 1].map(|nth| &fleet.members[nth].profile);
        let peer = network().peer(&first.address);
        let ask = |node: &String| GetMarks { cluster: fleet.cluster, node: node.clone() };
        peer.call(&ask(&first.name)).await.unwrap();
        let answer = peer.call(&ask(&second.name)).await.map_err(RpcError::from);
        assert!(matches!(answer, Err(RpcError::Invalid(_))), "{answer:?}");
    })
    .await;
}

/// The bytes would be right, but the token may have been revoked in what the ledger has lost.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_an_older_blob_read_by_its_id() {
    lose_a_blob(async |coordinators, _| {
        let older = ContentId(blake3::hash(&[0; 1000]).into());
        assert_noticed(Client::new(network(), coordinators, 1 << 28).find(older).await);
    })
    .await;
}

/// It may be a ledger that has been lost, whose nodes are yet to call.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_new_cluster_needs_no_node_to_make_a_token_and_calls_none_wrong() {
    let db = Scratch::sqlite();
    let (coordinators, _running) = Coordinator::open(&db).await.run().await;
    let client = Client::new(network(), &coordinators, 1 << 28);
    let unknown = client.grant_of("wrong").await.unwrap_err();
    assert!(matches!(&unknown, client::Error::Unavailable(_, why) if why.contains("no committee")));
    client.check_no_edit_is_lost().await.unwrap();
}

fn older() -> ContentId {
    ContentId(blake3::hash(&[0; 1000]).into())
}

fn store_a_foreign_mark(store: &Store) {
    let (mark, commit_number) = (store.high_water_mark().unwrap(), CommitNumber(1 << 60));
    store.record_high_water_mark(HighWaterMark { commit_number, ..mark }).unwrap();
}

/// A gateway that can't call the nodes from this one on.
async fn cut_off_from(first: usize, coordinators: &[String]) -> Arc<Client> {
    let mut view = Client::new(network(), coordinators, 1 << 28).refresh_view().await.unwrap();
    let members = &mut Arc::make_mut(&mut view.fleet).members[first..];
    members.iter_mut().for_each(|it| it.profile.address = "127.0.0.1:1".into());
    let client = Client::new(network(), coordinators, 1 << 28);
    client.assume(view);
    client
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_while_too_few_nodes_answer_to_show_that() {
    lose_a_blob(async |coordinators, _| {
        let client = cut_off_from(0, coordinators).await;
        assert_eq!(client.find(older()).await.unwrap_err().cause(), Cause::Nodes);
        assert_eq!(client.certificate(older()).await.unwrap_err().cause(), Cause::Nodes);
        assert!(!client.health(older()).await.unwrap().is_readable());
    })
    .await;
}

/// Every mark replica is a newcomer, and silent. The old holders still have the blob.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_nodes_that_have_a_blob_are_enough_to_read_it_and_have_every_revocation() {
    let (db, dir, stop) =
        (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_nodes, coordinator) = (stop.clone().drop_guard(), Coordinator::open(&db).await);
    let (first, running) = coordinator.run().await;
    let (newcomers, hearing_newcomers) = Coordinator::open(&db).await.run().await;
    let (client, mut stores) = (Client::new(network(), &first, 1 << 28), vec![]);
    for nth in 0..8 {
        let theirs = if nth < 4 { first.clone() } else { newcomers.clone() };
        let (config, listener) = place_node(dir.path(), format!("node-{nth}"), theirs).await;
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
        if nth == 3 {
            client.call(&ADVANCE).await.unwrap();
            await_status(&client, |status| !status.changing).await;
        }
    }
    save(&first, 0).await.unwrap();
    let names = (0..4).map(|nth| format!("node-{nth}")).collect();
    client.command(Retire { names, undo: false }).await.unwrap();
    // So the change can't finish.
    pause(hearing_newcomers).await;
    client.call(&ADVANCE).await.unwrap();
    while !client.refresh_view().await.unwrap().fleet.outgoing.is_empty() {
        sleep(Duration::from_millis(50)).await;
    }
    // From here on the nodes hear only from gateways.
    pause(running).await;
    let (second, _running) = coordinator.run().await;
    let client = Client::new(network(), &second, 1 << 28);
    assert!(client.refresh_view().await.unwrap().fleet.change().is_some());
    let grant = Grant::new("leaked", Role::Read);
    client.command(GrantToken::new(TokenHash::of("leaked"), grant)).await.unwrap();
    let granted = client.refresh_view().await.unwrap().commit_number;
    client.command(RevokeToken("leaked".into())).await.unwrap();

    stores.truncate(4);
    stores.retain(|store| store.high_water_mark().unwrap().commit_number > granted);
    assert!(stores.len() >= 3, "{} old holders have the revocation", stores.len());
    cut_off_from(4, &second).await.find(older()).await.unwrap();
    stores.iter().for_each(store_a_foreign_mark);
    assert_noticed(cut_off_from(4, &second).await.find(older()).await);
}

/// The gateway has had the blob's mark stored already, so it has no other cause to call a node.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_its_certificate_given() {
    let (db, dir, stop) =
        (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_nodes, coordinator) = (stop.clone().drop_guard(), Coordinator::open(&db).await);
    let (first, running) = coordinator.run().await;
    let mut stores = vec![];
    for nth in 0..4 {
        let (config, listener) = place_node(dir.path(), format!("node-{nth}"), first.clone()).await;
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
    }
    let client = Client::new(network(), &first, 1 << 28);
    client.call(&ADVANCE).await.unwrap();
    await_status(&client, |status| !status.changing).await;
    let id = save(&first, 0).await.unwrap();
    pause(running).await;

    let (second, _running) = coordinator.run().await;
    let client = Client::new(network(), &second, 1 << 28);
    client.refresh_view().await.unwrap();
    client.certificate(id).await.unwrap();
    for store in stores {
        let (mark, commit_number) = (store.high_water_mark().unwrap(), CommitNumber(1 << 60));
        store.record_high_water_mark(HighWaterMark { commit_number, ..mark }).unwrap();
    }
    // A check of the tokens is good for so long.
    sleep(Duration::from_secs(1)).await;
    assert_noticed(client.certificate(id).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_second_copy_of_the_ledger_confirms_no_upload() {
    beside_another_copy(async |client, other_copy_confirms| {
        let mut upload = client.upload().await.unwrap();
        upload.write(vec![1; 1000].into()).await.unwrap();
        let staged = upload.stage(None).await.unwrap();
        other_copy_confirms();
        assert_noticed(staged.hold("editor".into()).await);
    })
    .await;
}

/// A rebuild could order it and the other copy's edits only by their coordinators' clocks.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_any_deletion() {
    beside_another_copy(async |client, other_copy_confirms| {
        other_copy_confirms();
        assert_noticed(client.edit(DropHolds(older(), None)).await);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_any_hold() {
    beside_another_copy(async |client, other_copy_confirms| {
        other_copy_confirms();
        let reference = Reference::Hold("curator".into());
        assert_noticed(
            client.commit_blob(CommitBlob { id: older(), source: None, reference }).await,
        );
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_any_bucket() {
    beside_another_copy(async |client, other_copy_confirms| {
        other_copy_confirms();
        let bucket = Bucket { name: "reels".into(), created: host::now() };
        assert_noticed(client.edit(CreateBucket(bucket)).await);
    })
    .await;
}

/// The gateway has just had a read's token checked, and the blob's mark stored.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_the_retry_of_a_completion() {
    beside_another_copy(async |client, other_copy_confirms| {
        client.certificate(older()).await.unwrap();
        other_copy_confirms();
        assert_noticed(client.confirm_again(older()).await);
    })
    .await;
}

/// Another copy stores its mark on 2f + 1 shards of 24, of which f lose their disks. Three times in
/// four the 2f + 1 that store this copy's mark are others.
async fn beside_another_copy(confirm: impl AsyncFn(&Arc<Client>, &dyn Fn())) {
    for _ in 0..3 {
        let (db, dir, stop) =
            (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
        let _nodes = stop.clone().drop_guard();
        let coordinator = Coordinator::open_with(&db, Code::red_stuff(24, 1).unwrap()).await;
        let (first, running) = coordinator.run().await;
        let start = async |nth| {
            let (config, listener) =
                place_node(dir.path(), format!("node-{nth}"), first.clone()).await;
            let node = Node::open_on(
                MemoryDisk::new(0),
                node::Config { capacity: Some(1 << 40), ..config },
                &SECRET.into(),
                network(),
            )
            .unwrap();
            tokio::spawn(node.clone().run(listener, stop.clone()));
            node.wait_until_joined().await;
            node
        };
        let nodes = join_all((0..24).map(start)).await;
        Client::new(network(), &first, 1 << 28).call(&ADVANCE).await.unwrap();
        save(&first, 0).await.unwrap();
        pause(running).await;

        let (second, _running) = coordinator.run().await;
        let client = Client::new(network(), &second, 1 << 28);
        let confirm = async {
            client.refresh_view().await.unwrap();
            let other_copy = || nodes[..2].iter().for_each(|it| store_a_foreign_mark(it.store()));
            confirm(&client, &other_copy).await
        };
        tokio::select! { () = confirm => {}, () = client.run() => unreachable!() }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn successors_are_on_the_nodes_before_an_upload_is_confirmed_in_their_epoch() {
    let (db, dir, stop) =
        (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
    let (_nodes, coordinator) = (stop.clone().drop_guard(), Coordinator::open(&db).await);
    let (first, running) = coordinator.run().await;
    let mut stores = vec![];
    for nth in 0..5 {
        let (config, listener) = place_node(dir.path(), format!("node-{nth}"), first.clone()).await;
        let node = Node::open(config, &SECRET.into(), network()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
        if nth == 3 {
            let client = Client::new(network(), &first, 1 << 28);
            client.call(&ADVANCE).await.unwrap();
            await_status(&client, |status| !status.changing).await;
        }
    }
    // No node hears of the switch from the ledger.
    pause(running).await;
    let (second, _running) = coordinator.run().await;
    let client = Client::new(network(), &second, 1 << 28);
    client.command(Retire { names: vec!["node-0".into()], undo: false }).await.unwrap();
    client.call(&ADVANCE).await.unwrap();
    save(&second, 0).await.unwrap();

    let names = |store: &Store| Vec::from_iter(store.successors().slices.into_keys());
    assert!(stores.iter().filter(|store| names(store) == ["node-4"]).count() >= 3);
}

/// Its slivers would pass for those of the next stripe with their number.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lease_is_not_lost_unnoticed_once_an_upload_has_used_it() {
    let abandon_an_upload = async |coordinators: &[String]| {
        let client = Client::new(network(), coordinators, 1 << 28);
        let stage = async {
            client.refresh_view().await.unwrap();
            let mut upload = client.upload().await.unwrap();
            upload.write(vec![1; 1000].into()).await.unwrap();
            upload.stage(None).await.unwrap();
        };
        tokio::select! { () = stage => {}, () = client.run() => unreachable!() }
    };
    go_back(abandon_an_upload, async |coordinators, ()| {
        let client = Client::new(network(), coordinators, 1 << 28);
        assert_noticed(client.ask(&ListBlobs { holder: None, after: None }).await);
    })
    .await;
}
