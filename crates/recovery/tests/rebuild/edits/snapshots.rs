//! A rebuild that begins at a snapshot of the catalog. The tests play the gateway that takes it.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use protocol::{
    CertifiedStripe, Epoch, Extent, Sealed, Session, UploadId, Volume,
    edits::REBUILT,
    fleet::Setting,
    snapshot::{AddPiece, DescribePiece, PieceBody, ReadCatalog, SnapshotTask},
};

use super::{losses::LOCKED, two_ledgers::catalog, *};
use crate::archive::encoded;

ledger::on_both_databases!(
    with_no_backup_no_name_lock_hold_or_token_is_lost_however_old,
    a_version_that_moves_behind_the_walk_is_not_lost,
    rows_expire_only_behind_two_snapshots_and_a_third_frees_the_first,
);

const WORKER: Session = Session(1);

impl Rig<'_> {
    pub(super) fn pass_days(&self, days: u64) {
        self.db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", days * 86_400_000));
    }

    async fn task(&self) -> SnapshotTask {
        loop {
            match self.ask(|txn| txn.snapshot_task(WORKER).boxed()).await {
                SnapshotTask::AskAgain => {}
                task => return task,
            }
        }
    }

    /// Stores the next piece on the nodes, with up to so many pages of so many rows.
    async fn write_piece(&self, pages: usize, rows: usize) -> Option<(AddPiece, CertifiedStripe)> {
        static STRIPES: AtomicU64 = AtomicU64::new(0);
        let SnapshotTask::Write { previous, from } = self.task().await else { return None };
        let (ledger, mut body) = (open(self.db).await, PieceBody::default());
        let (mut seen, mut next) = (from.since, Some(from.cursor));
        while let Some(cursor) = next.take_if(|_| body.pages.len() < pages) {
            let read = ReadCatalog { since: seen, cursor };
            let page = patiently(|| ledger.reader().catalog_page(read.clone(), rows)).await;
            body.pages.push(page.rows);
            (seen, next) = (page.seen, page.next);
        }
        ledger.close().await;
        let serial = STRIPES.fetch_add(1, Relaxed);
        let number = Extent(8 + serial / 32).stripe((serial % 32) as u8);
        let (id, sealed) =
            (StripeId { volume: Volume(0), number }, Sealed::new(encoding::encode(&body), None));
        self.archive.put(encoded(&sealed, id)).await;
        let piece =
            DescribePiece { upload: UploadId { session: WORKER, serial }, stripes: vec![id] };
        let stripe = CertifiedStripe { stripe: sealed.named(id), epoch: Epoch(1), shards: 4 };
        Some((AddPiece { previous, piece, next, seen }, stripe))
    }

    async fn add_piece(&self, add: AddPiece, stripe: CertifiedStripe) -> ledger::Result<()> {
        self.ask(move |txn| {
            Box::pin(async move {
                txn.add_stripes(add.piece.upload.into(), &[stripe]).await?;
                Ok(txn.add_piece(add, vec![stripe]).await)
            })
        })
        .await
    }

    /// Gives the piece's stripe, unless the walk had ended.
    pub(super) async fn walk(&self, pages: usize, rows: usize) -> Option<StripeId> {
        let (add, stripe) = self.write_piece(pages, rows).await?;
        self.add_piece(add, stripe).await.unwrap();
        Some(stripe.stripe.id)
    }

    pub(super) async fn finish_snapshot(&self) {
        while self.walk(usize::MAX, 1000).await.is_some() {}
        let SnapshotTask::Attest { last, .. } = self.task().await else { panic!("none is due") };
        self.edit(&[Attest]).await;
        self.ask(move |txn| txn.finish_snapshot(last).boxed()).await;
        self.edit(&[]).await;
    }

    /// A day later. Gives its only stripe.
    pub(super) async fn take_snapshot(&self) -> StripeId {
        self.pass_days(1);
        let stripe = self.walk(usize::MAX, 1000).await.expect("one is due");
        self.finish_snapshot().await;
        stripe
    }

    async fn is_live(&self, id: StripeId) -> bool {
        self.ask(move |txn| txn.is_live(id).boxed()).await
    }

    /// No node has the rows of these edits any more.
    async fn edit_long_ago(&self, edits: &[Edit]) {
        self.pages_of(edits, SECRET).await;
    }
}

async fn with_no_backup_no_name_lock_hold_or_token_is_lost_however_old(db: &Scratch) {
    let rig = Rig::start_upgraded(db).await;
    rig.edit_long_ago(&LOCKED).await;
    rig.edit_long_ago(&[
        Put("b", 1),
        Delete("b"),
        Hold(2, "ada"),
        Release(2, REBUILT),
        Grace(1 << 20),
    ])
    .await;
    rig.edit_long_ago(&[Create("ada", "old"), Create("bo", "stolen"), TagBucket(7)]).await;
    let least = Duration::from_secs(5);
    rig.ask(move |txn| txn.change_setting(Setting::LeastGrace(least)).boxed()).await;
    let call = protocol::catalog::CallId([7; 16]);
    rig.ask(move |txn| txn.record_call(call).boxed()).await;
    rig.edit(&[]).await;
    rig.take_snapshot().await;
    rig.edit(&[Put("c", 1), Revoke("bo")]).await;
    let before = catalog(&rig).await;
    for _ in 0..2 {
        db.lose();
        let (report, told) =
            rebuild_with(db, &rig.archive.addresses, Consent::default()).await.unwrap();
        assert!(
            !report.lacks_edits && told.contains("Beginning at the catalog's snapshot"),
            "{told}"
        );
        assert_eq!(catalog(&rig).await, before);
        assert_eq!(rig.tokens(&["old", "stolen"]).await, ["old"]);
        assert!(rig.ask(move |txn| txn.has_taken_effect(call).boxed()).await);
        assert_eq!(rig.ask(|txn| txn.references(blob_id(2)).boxed()).await.holds, ["ada"]);
        rig.edit(&[]).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_is_too_old_loses_no_edit_and_has_no_deleted_blob_called_lost() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[Put("a", 0), Create("ada", "stolen"), Create("bo", "kept")]).await;
    rig.back_up().await;
    rig.edit_long_ago(&[Delete("a"), ReleaseAll(0), Revoke("ada"), Put("c", 2)]).await;
    for place in 0..STRIPES_A_BLOB {
        remove(&rig.archive, stripe_id(0, place)).await;
    }
    rig.take_snapshot().await;
    rig.edit(&[Put("b", 1)]).await;
    db.restore();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", None), ("b", Some(1)), ("c", Some(2))]).await;
    assert_eq!(rig.tokens(&["stolen", "kept"]).await, ["kept"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_that_the_record_reaches_is_not_replaced() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit(&[Put("a", 0)]).await;
    let stripe = rig.take_snapshot().await;
    db.restore();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert!(!told.contains("snapshot"), "{told}");
    rig.assert_names(&[("a", Some(0))]).await;
    // It would otherwise expire as an unfinished upload's.
    let found = rig.ask(move |txn| txn.stripe(stripe).boxed()).await;
    assert!(matches!(found, Some((_, Owner::Snapshot(_)))), "{found:?}");
    assert!(matches!(rig.task().await, SnapshotTask::Write { .. }), "a new one is due at once");
}

/// Each history runs after every page in turn, of two rows each.
async fn a_version_that_moves_behind_the_walk_is_not_lost(db: &Scratch) {
    let rig = Rig::start_upgraded(db).await;
    rig.edit(&[Turn(Versioning::Enabled), Turn(Versioning::Locking(None))]).await;
    let master = [Put("a", 0), Retain("a", LockMode::Governance, 9)];
    let drafts = [Put("a", 1); 4];
    let histories = [(&[][..], &drafts[..]), (&drafts, &[RemoveNewest("a"); 4])];
    for (before, during) in histories {
        // The first six or seven have the documents and the buckets.
        for pages in 7..12 {
            rig.edit(
                &[&[RemoveAll("a"), RemoveAll("0"), Put("0", 2)], &master[..], before].concat(),
            )
            .await;
            rig.pass_days(1);
            rig.walk(pages, 2).await.unwrap();
            rig.edit(during).await;
            rig.finish_snapshot().await;
            let expected = catalog(&rig).await;
            db.lose();
            rig.rebuild(Consent::default()).await.unwrap();
            assert_eq!(catalog(&rig).await, expected, "{during:?} after {pages} pages");
        }
    }
}

async fn rows_expire_only_behind_two_snapshots_and_a_third_frees_the_first(db: &Scratch) {
    let rig = Rig::start_upgraded(db).await;
    let oldest_after = async |days| {
        rig.pass_days(days);
        rig.vouch().await;
        let ledger = open(db).await;
        let since = ledger.cache().commit_number();
        let (_, _, rows) = ledger.reader().edits(since, RowId::default()).await.unwrap();
        ledger.close().await;
        rows[0].0
    };
    let newest = async || rig.ask(|txn| txn.saved_and_newest_edit().boxed()).await.1;
    rig.edit(&[Put("a", 0)]).await;
    let (first_row, first_from) = (oldest_after(0).await, newest().await);
    assert_eq!(oldest_after(40).await, first_row);
    let first = rig.take_snapshot().await;
    assert_eq!(rig.task().await, SnapshotTask::Rest);
    assert_eq!(oldest_after(40).await, first_row);

    let second_from = newest().await;
    let second = rig.take_snapshot().await;
    assert_eq!(oldest_after(40).await, first_from);
    let third = rig.take_snapshot().await;
    assert_eq!(rig.task().await, SnapshotTask::Rest);
    assert_eq!(
        [rig.is_live(first).await, rig.is_live(second).await, rig.is_live(third).await],
        [false, true, true]
    );
    assert_eq!(oldest_after(0).await, second_from);

    // Two later ones cover the third's own rows, but a backup may need them for a month.
    let after_third = newest().await;
    rig.take_snapshot().await;
    rig.take_snapshot().await;
    assert!(oldest_after(25).await < after_third);
    assert!(oldest_after(10).await >= after_third);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_older_snapshot_stands_in_for_one_that_can_not_be_read_and_with_neither_the_backup_stays()
 {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.back_up().await;
    rig.edit_long_ago(&[Put("b", 1)]).await;
    let older = rig.take_snapshot().await;
    rig.edit(&[Put("c", 2)]).await;
    remove(&rig.archive, rig.take_snapshot().await).await;
    db.restore();
    let told = rig.rebuild(Consent::default()).await.unwrap();
    assert!(told.contains("Can't read the catalog's snapshot"), "{told}");
    rig.assert_names(&[("a", Some(0)), ("b", Some(1)), ("c", Some(2))]).await;
    let ledger = open(&db).await;
    let kept = ledger.reader().newest_snapshot().await.unwrap().unwrap();
    assert!(told.contains(&format!("Beginning at the catalog's snapshot of {}", kept.from)));
    ledger.close().await;

    remove(&rig.archive, older).await;
    db.restore();
    let refusal = rig.rebuild(Consent::default()).await.unwrap_err();
    assert!(refusal.contains("--abandon-edits"), "{refusal}");
    rig.assert_names(&[("a", Some(0)), ("b", None)]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_the_nodes_have_not_attested_is_no_base() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit_long_ago(&[Put("a", 0)]).await;
    rig.pass_days(1);
    rig.walk(usize::MAX, 1000).await.unwrap();
    rig.edit(&[]).await;
    db.lose();
    assert!(rig.rebuild(Consent::default()).await.unwrap_err().contains("--abandon-edits"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_gap_after_it_takes_consent_and_costs_only_that_gap() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit_long_ago(&[Put("a", 0), Create("ada", "stolen")]).await;
    rig.take_snapshot().await;
    rig.edit_long_ago(&[Revoke("ada"), Put("b", 1)]).await;
    rig.edit(&[Put("c", 2)]).await;
    db.lose();
    assert!(rig.rebuild(Consent::default()).await.unwrap_err().contains("--abandon-edits"));
    rig.rebuild(abandoning()).await.unwrap();
    rig.assert_names(&[("a", Some(0)), ("b", None), ("c", Some(2))]).await;
    assert!(rig.tokens(&["stolen"]).await.is_empty());
}

/// No row would have the deletion, so no replay would make up for it.
#[tokio::test(flavor = "multi_thread")]
async fn a_piece_is_refused_that_shows_an_edit_which_the_ledger_has_lost() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[Put("a", 0)]).await;
    rig.pass_days(1);
    rig.walk(1, 1000).await.unwrap();
    db.back_up();
    rig.edit_long_ago(&[Delete("a")]).await;
    let (add, stripe) = rig.write_piece(usize::MAX, 1000).await.unwrap();
    db.restore();
    rig.add_piece(add, stripe).await.unwrap_err();
    rig.finish_snapshot().await;
    db.lose();
    rig.rebuild(Consent::default()).await.unwrap();
    rig.assert_names(&[("a", Some(0))]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_run_that_fails_while_it_loads_one_is_not_served_and_the_next_goes_on() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[]).await;
    rig.back_up().await;
    rig.edit_long_ago(&[Put("a", 0), Hold(1, "ada"), Create("ada", "old")]).await;
    rig.pass_days(1);
    while rig.walk(1, 1000).await.is_some() {}
    rig.finish_snapshot().await;
    let before = catalog(&rig).await;
    db.restore();
    db.execute("CREATE TRIGGER fail BEFORE INSERT ON holds BEGIN SELECT raise(FAIL, 'full'); END");
    assert!(rig.rebuild(Consent::default()).await.unwrap_err().contains("full"));
    db.execute("DROP TRIGGER fail");
    let ledger = open(&db).await;
    assert!(matches!(ledger.decide(|_| Ok(())).await, Err(ledger::Error::Restored)));
    ledger.close().await;
    while rebuild(&db, &rig.archive.addresses, 1).await.is_err() {}
    assert_eq!(catalog(&rig).await, before);
}

/// The stale copy parted from the other before the snapshot, and so before the confirmed put.
#[tokio::test(flavor = "multi_thread")]
async fn a_stale_copys_edit_undoes_none_that_only_the_snapshot_replays() {
    let db = Scratch::sqlite();
    let rig = Rig::start_upgraded(&db).await;
    rig.edit(&[Create("ada", "stolen")]).await;
    rig.back_up().await;
    rig.confirm(&[Put("a", 1)]).await;
    rig.take_snapshot().await;
    db.restore();
    rig.edit(&[Put("a", 2), Put("b", 2), Revoke("ada")]).await;
    for is_lost in [false, true] {
        is_lost.then(|| db.lose());
        let told = rig.rebuild(Consent::default()).await.unwrap();
        assert!(told.contains("Beginning at"), "{told}");
        rig.assert_names(&[("a", Some(1)), ("b", None)]).await;
        assert!(rig.tokens(&["stolen"]).await.is_empty());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn none_is_taken_before_version_13_nor_by_two_gateways_at_once() {
    let db = Scratch::sqlite();
    let rig = Rig::start(&db).await;
    rig.set_version(protocol::ClusterVersion(12)).await;
    rig.pass_days(1);
    assert_eq!(rig.task().await, SnapshotTask::Rest);
    rig.set_version(protocol::ClusterVersion::V13).await;
    rig.walk(1, 1000).await.unwrap();
    let other = async || rig.ask(|txn| txn.snapshot_task(Session(2)).boxed()).await;
    let SnapshotTask::Write { previous, .. } = rig.task().await else { panic!("it goes on") };
    assert_eq!(other().await, SnapshotTask::Rest);
    rig.pass_days(1);
    assert!(matches!(other().await, SnapshotTask::Write { previous: it, .. } if it == previous));
}
