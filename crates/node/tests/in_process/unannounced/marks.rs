//! No edit that displaces anything goes round the nodes' marks, and nobody is told of one that has none.

use protocol::catalog::{
    BucketSetting, ConfigureBucket, DeleteObjects, GetBucket, GetObject, GetStamp, Idempotent,
    ListObjects, RefuseWrite, Rule, Versioning, Walk,
};
use protocol::clocks::ReportClocks;

use super::*;

fn master() -> Name {
    Name { bucket: "reels".into(), key: "master".into() }
}

fn create() -> CreateBucket {
    CreateBucket(Bucket { name: "reels".into(), created: host::now() })
}

fn configure(setting: BucketSetting) -> ConfigureBucket {
    ConfigureBucket { bucket: "reels".into(), setting }
}

fn put(expect: Expect) -> CommitBlob {
    let (etag, checksum, multipart, named, began_in) = Default::default();
    let (blob, modified) = (older(), host::now());
    let object = Object { blob, size: 1000, etag, checksum, modified, multipart, named, began_in };
    let attributes = Default::default();
    let naming = Naming {
        name: master(),
        object,
        attributes,
        expect,
        copy_of: None,
        original: None,
        is_of_copied_parts: false,
    };
    CommitBlob { id: blob, source: None, reference: Reference::Name(naming.into()) }
}

fn delete() -> DeleteObjects {
    DeleteObjects::of("reels".into(), vec![(master().key, Expect::Anything)])
}

async fn gateway(coordinators: &[String]) -> Arc<Client> {
    let client = Client::new(network(), coordinators, 1 << 28);
    client.refresh_view().await.unwrap();
    client
}

async fn rows(db: &Scratch) -> Vec<protocol::edits::Row> {
    Remains::open(&db.url()).await.unwrap().edits_after(Default::default()).await.unwrap()
}

async fn has_committed(db: &Scratch, is_it: fn(&Outcome) -> bool) -> bool {
    rows(db).await.iter().flat_map(|row| &row.outcomes).any(is_it)
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_bucket_that_the_ledger_has_lost_is_not_made_again() {
    let db = Scratch::sqlite();
    let lose = async |it: &[String]| _ = gateway(it).await.edit(create()).await.unwrap();
    let then = async |it: &[String], ()| assert_noticed(gateway(it).await.edit(create()).await);
    go_back_on(&db, async |_| (), lose, then).await;
    assert!(!has_committed(&db, |it| matches!(it, Outcome::BucketMade { .. })).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_lifecycle_rule_whose_withdrawal_was_lost_removes_nothing() {
    let db = Scratch::sqlite();
    let keep = async |client: &Client| {
        client.refresh_view().await.unwrap();
        client.edit(create()).await.unwrap();
        client.edit(configure(BucketSetting::Versioning(Versioning::Enabled))).await.unwrap();
        client.commit_blob(put(Expect::Anything)).await.unwrap();
        client.edit(delete()).await.unwrap();
        let rule = Rule { is_enabled: true, noncurrent_days: Some(1), ..Rule::default() };
        client.edit(configure(BucketSetting::Lifecycle(vec![rule]))).await.unwrap();
    };
    let withdraw = async |it: &[String]| {
        gateway(it).await.edit(configure(BucketSetting::Lifecycle(vec![]))).await.unwrap()
    };
    go_back_on(&db, keep, withdraw, async |coordinators, ()| {
        db.execute("UPDATE head SET clock_ms = clock_ms + 2 * 86400000");
        // The first pass over the rules is due after ten, and waits for a check of its clock.
        let client = Client::new(network(), coordinators, 1 << 28);
        for _ in 0..15 {
            let right = ReportClocks { shown: host::now(), ahead_ms: 0, gateway: None };
            client.call_with_retries(&right).await.unwrap();
            sleep(Duration::from_secs(1)).await;
        }
    })
    .await;
    assert!(!has_committed(&db, |it| matches!(it, Outcome::VersionRemoved { .. })).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn every_edit_that_displaces_anything_is_attested_on_the_nodes_before_it_is_confirmed() {
    let db = Scratch::sqlite();
    let edit = async |client: &Client| {
        let assert_attested = async || {
            assert!(client.call(&protocol::edits::GetUnsaved {}).await.unwrap().page.is_none());
            let rows = rows(&db).await;
            let [.., edit, last] = &rows[..] else { panic!("{rows:?}") };
            assert!(last.attests.as_ref().unwrap().contains(&edit.commit_number.unwrap()));
        };
        // The end of the first change is a row too.
        crate::rig::await_status(client, |status| !status.changing).await;
        client.refresh_view().await.unwrap();
        client.edit(create()).await.unwrap();
        assert_attested().await;
        // Each of these answers changes nothing, but tells a client how the bucket or the key stands.
        let assert_kept = async |times| {
            let outcomes = rows(&db).await.into_iter().flat_map(|row| row.outcomes);
            assert_eq!(
                outcomes.filter(|it| matches!(it, Outcome::Unchanged { .. })).count(),
                times
            );
            assert_attested().await;
        };
        client.edit(create()).await.unwrap_err();
        assert_kept(1).await;
        client.commit_blob(put(Expect::Something)).await.unwrap_err();
        assert_kept(2).await;
        client.commit_blob(put(Expect::Anything)).await.unwrap();
        assert_kept(2).await;
        client.commit_blob(put(Expect::Nothing)).await.unwrap_err();
        assert_kept(3).await;
        let unmet = Some(Expect::Nothing);
        client.edit(RefuseWrite { name: master(), size: None, upload: None, unmet }).await.unwrap();
        assert_kept(4).await;
        let mut unmet = delete();
        unmet.keys[0].expect = Expect::Etag("another".into());
        client.edit(unmet).await.unwrap()[0].unwrap_err();
        assert_kept(5).await;
        client.edit(delete()).await.unwrap();
        assert_kept(5).await;
        let delete_bucket = || client.edit(protocol::catalog::DeleteBucket("reels".into()));
        delete_bucket().await.unwrap();
        assert_kept(5).await;
        delete_bucket().await.unwrap_err();
        assert_kept(6).await;
        client.edit(DropHolds(older(), None)).await.unwrap();
        assert_attested().await;
        let grant = GrantToken::new(TokenHash::of("leaked"), Grant::new("leaked", Role::Write));
        client.command(grant).await.unwrap();
        client.command(RevokeToken("leaked".into())).await.unwrap();
        assert_attested().await;
    };
    go_back_on(&db, edit, async |_| (), async |_, ()| ()).await;
}

/// Or a rebuild could not tell this ledger from a stale copy, though it has only confirmed a hold.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_first_confirmation_of_a_run_leaves_an_attested_row() {
    let db = Scratch::sqlite();
    let look = async |_: &Client| {
        let (rows, mut chain) = (rows(&db).await, protocol::chain::Chain::default());
        rows.iter().for_each(|row| chain.add(row.id, row.into()));
        let is_hold = |it: &Outcome| matches!(it, Outcome::Held { .. });
        let hold = rows.iter().find(|row| row.outcomes.iter().any(is_hold)).unwrap();
        assert!(chain.attested().any(|it| it > hold.id), "{rows:?}");
    };
    go_back_on(&db, look, async |_| (), async |_, ()| ()).await;
}

/// The gateway that makes a bucket and a key dies before any node has heard. Another one tells of them.
async fn a_restore_is_noticed_after(tell: impl AsyncFnOnce(&Client)) {
    let lose = async |coordinators: &[String]| {
        let client = gateway(coordinators).await;
        client.call_with_retries(&Idempotent::new(create())).await.unwrap().unwrap();
        client.call_with_retries(&Idempotent::new(put(Expect::Nothing))).await.unwrap().unwrap();
        tell(&client).await;
    };
    go_back(lose, async |it, ()| assert_noticed(gateway(it).await.ask(&GetObject(master())).await))
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_put_is_not_refused_for_an_object_that_only_the_ledger_has() {
    a_restore_is_noticed_after(async |client| {
        let retry = client.commit_blob(put(Expect::Nothing)).await;
        assert!(matches!(retry, Err(Error::Denied(CatalogError::Unexpected))), "{retry:?}");
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_such_an_object_read() {
    a_restore_is_noticed_after(async |it| _ = it.ask(&GetObject(master())).await.unwrap()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_listed() {
    let list = ListObjects(Walk { bucket: "reels".into(), limit: 9, ..Walk::default() });
    a_restore_is_noticed_after(async |it| {
        assert_eq!(it.ask(&list).await.unwrap().entries.len(), 1)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn nor_is_its_bucket_found() {
    a_restore_is_noticed_after(async |it| it.ask(&GetBucket("reels".into())).await.unwrap()).await;
}

/// Two of four nodes are enough for a read, and too few to store the edit, which a failover may yet lose.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_answer_shows_an_edit_that_the_nodes_can_not_store_unless_they_are_full() {
    for are_full in [false, true] {
        let settings = crate::rig::settings(Duration::from_secs(3600));
        let mut fleet = crate::rig::InMemory::form(settings, store::Limits::FLASH).await;
        let client = fleet.client.clone();
        client.edit(create()).await.unwrap();
        for nth in 0..2 {
            match are_full {
                true => fleet.nodes[nth].disk.state().room = 0,
                false => _ = fleet.stop(nth),
            }
        }
        // More than a full disk has kept room for.
        let keys = Vec::from_iter((0..2000).map(|it| (format!("{it:01000}"), Expect::Anything)));
        for keys in keys.chunks(DeleteObjects::MOST_KEYS) {
            let key = client.call_with_retries(&GetStamp { is_exact: false }).await.unwrap().key;
            let delete = Idempotent(key, DeleteObjects::of("reels".into(), keys.into()), None);
            client.call_with_retries(&delete).await.unwrap().unwrap();
        }
        let list = ListObjects(Walk { bucket: "reels".into(), limit: 9, ..Walk::default() });
        let listed = client.ask(&list).await.map(drop).map_err(|why| why.cause());
        assert_eq!(listed, if are_full { Ok(()) } else { Err(Cause::Nodes) });
    }
}
