//! What a stale copy of the ledger has done to blobs, rights and the fleet, and what its marks do.

use ledger::{Owner, Remains};
use protocol::{
    Blob, CertifiedStripe, CommitNumber, Epoch, HighWaterMark,
    fleet::{Fleet, Plan},
};

use super::*;

async fn start(db: &Scratch) -> Rig<'_> {
    let rig = Rig::start_upgraded(db).await;
    rig.confirm(&[Put("a", 0), Allow("show", Some("reels")), Create("ada", "secret")]).await;
    rig.back_up().await;
    rig
}

impl Rig<'_> {
    /// A transaction, whose rows a node then has.
    async fn decide(&self, decide: impl FnOnce(&mut Txn) + Send + 'static) {
        let decide = move |txn: &mut Txn| {
            decide(txn);
            Ok(())
        };
        let ledger = open(self.db).await;
        ledger.decide(decide).await.unwrap();
        ledger.close().await;
        self.edit(&[]).await;
    }

    async fn fleet(&self) -> Fleet {
        self.ask(|txn| async move { Ok(txn.fleet().clone()) }.boxed()).await
    }

    async fn stripes_of(&self, blob: u64) -> Option<u64> {
        let blob = self.ask(move |txn| txn.blob(blob_id(blob)).boxed()).await;
        blob.map(|it| it.stripes.len() as u64)
    }

    fn store_epoch(&self, nodes: std::ops::Range<usize>, epoch: Epoch) {
        for store in &self.archive.stores[nodes] {
            let mark = HighWaterMark { epoch, ..store.high_water_mark().unwrap() };
            store.record_high_water_mark(mark).unwrap();
        }
    }
}

/// With no attestation the two histories are merged, and then the nodes' slivers decide.
#[tokio::test(flavor = "multi_thread")]
async fn the_remains_of_a_stale_upload_never_replace_a_blobs_copy() {
    for live in [&[Attest][..], &[]] {
        let db = Scratch::sqlite();
        let rig = start(&db).await;
        let remains = made_up(stripe_id(40, 0), 7, 0..1);
        let stripe = CertifiedStripe { stripe: remains[0].stripe, epoch: Epoch(1), shards: 3 };
        rig.archive.put(remains).await;
        let blob = Blob { id: blob_id(0), size: 1, stripes: vec![stripe] };
        rig.ask(|txn| async move { txn.replace_stripes(&blob, Owner::Nobody).await }.boxed()).await;
        rig.edit(&[]).await;
        db.restore();
        rig.edit(&[Hold(1, "ada")]).await;
        // A row of holds names no commit, so it takes the attestation of an attestation.
        for _ in 0..2 {
            rig.edit(live).await;
        }
        db.restore();
        assert!(rig.catch_up_or_scan().await);
        assert_eq!(rig.stripes_of(0).await, Some(STRIPES_A_BLOB), "{live:?}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_purge_takes_no_blob_that_is_in_its_grace() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.confirm(&[Grace(0), ReleaseAll(1), Hold(2, "ada")]).await;
    rig.back_up().await;
    rig.confirm(&[Grace(3600)]).await;
    db.restore();
    sleep(Duration::from_millis(20)).await;
    rig.ask(|txn| txn.delete_blobs(vec![blob_id(1)]).boxed()).await;
    assert_eq!(rig.stripes_of(1).await, None);
    rig.edit(&[]).await;
    db.restore();
    assert!(rig.catch_up_or_scan().await);
    assert_eq!(rig.stripes_of(1).await, Some(STRIPES_A_BLOB));
}

/// Any copy may confirm a token's revocation. Nothing else of its row stands.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copy_revokes_a_token_for_good_but_takes_no_right_from_a_group() {
    let db = Scratch::sqlite();
    let mut rig = start(&db).await;
    let served = rig.ask(|txn| async move { Ok(txn.access().current_revisions()) }.boxed()).await;
    rig.edit(&[Allow("show", Some("cuts")), Revoke("ada")]).await;
    db.restore();
    rig.confirm(&[Put("a", 1)]).await;
    for _ in 0..2 {
        rig.rebuild_from_backup().await;
        let access = rig.ask(|txn| async move { Ok(txn.access().clone()) }.boxed()).await;
        assert!(access.check("secret").is_none());
        let revisions = access.current_revisions();
        assert!(revisions.len() == 1 && revisions.is_subset(&served));
        assert!(!revisions.iter().any(|&it| access.has_revoked(it)));
        rig.replace_every_copy_of_the_record().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stale_switch_undoes_no_setting_however_many_nodes_have_heard_of_it() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    rig.decide(|txn| {
        let (plan, now) = (Plan { holders: txn.fleet().holders(), ..Plan::default() }, txn.now());
        txn.fleet_mut().switch(&plan, now)
    })
    .await;
    let epoch = rig.fleet().await.epoch;
    db.restore();
    rig.confirm(&[LeastGrace(5000)]).await;
    rig.vouch().await;
    // As if the stale copy had made its switch only now.
    let mut rows = vec![];
    for page in rig.archive.stores[3]
        .list_edits(Default::default(), protocol::Purpose::Control)
        .unwrap()
        .pages
    {
        let has_a_fleet = |row: &Vec<u8>| encoding::decode::<Row>(row).unwrap().fleet.is_some();
        rows.extend(page.rows.iter().any(has_a_fleet).then_some(page));
    }
    rig.store_as_new(rows);
    rig.store_epoch(0..4, epoch);
    assert!(rig.catch_up_or_scan().await);
    assert_eq!(rig.fleet().await.settings.least_grace, Duration::from_secs(5000));
}

/// It is on a node that was away during the first.
#[tokio::test(flavor = "multi_thread")]
async fn a_row_that_one_catch_up_has_missed_costs_the_next_no_scan() {
    let db = Scratch::sqlite();
    let rig = start(&db).await;
    let late = rig.pages_of(&[Delete("a")], SECRET).await;
    db.restore();
    assert!(rig.catch_up_or_scan().await);
    rig.confirm(&[Put("b", 1)]).await;
    rig.store(late);
    db.restore();
    assert!(rig.catch_up_or_scan().await);
    rig.assert_names(&[("a", Some(0)), ("b", Some(1))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ledger_that_is_lost_just_after_a_catch_up_can_catch_up_again() {
    let db = Scratch::sqlite();
    let (rig, mut last) = (start(&db).await, Epoch(0));
    for _ in 0..3 {
        db.restore();
        assert!(rig.catch_up_or_scan().await);
        let epoch = rig.fleet().await.epoch;
        assert!(std::mem::replace(&mut last, epoch) < epoch);
        // One node has joined it, and none has any of its rows.
        rig.store_epoch(0..1, epoch);
    }
}

/// A restored backup lacks only marks that are above all its own.
#[tokio::test(flavor = "multi_thread")]
async fn a_mark_from_below_an_attested_commit_needs_no_operator() {
    for is_below in [true, false] {
        let db = Scratch::sqlite();
        let rig = start(&db).await;
        let before = rig.ask(|txn| async move { Ok(txn.commit_number()) }.boxed()).await;
        rig.confirm(&[Put("a", 1)]).await;
        let seen = if is_below { before.next() } else { CommitNumber(u64::MAX >> 2) };
        let check = move |txn: &mut Txn| {
            txn.check_rollback(seen);
            Ok(())
        };
        let ledger = open(&db).await;
        ledger.decide(check).await.unwrap_err();
        ledger.close().await;
        assert_eq!(Remains::open_unattended(&db.url()).await.unwrap().is_some(), is_below);
    }
}
