//! What the ledger itself promises, whatever is decided in it.

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use ledger::{
    Assembled, Error, Ledger, Owner, Remains, Text, on_both_databases,
    testing::{Postgres, Scratch, add_blob},
};
use protocol::{
    Blob, CertifiedStripe, ClusterId, Code, CommitNumber, ContentId, Epoch, History,
    IdempotencyKey, RpcError, Sealed, StripeId, StripeNumber, StripeSet, TokenHash, Volume,
    catalog::{CatalogError, ListObjects, Retention, Walk},
    fleet::{Fleet, Profile, Settings},
    to_coordinator::View,
};
use sqlx::{Connection, PgConnection, query_scalar, raw_sql};

on_both_databases!(
    coordinators_that_start_together_found_one_cluster,
    the_format_of_0_1_is_refused,
    a_newer_format_is_refused,
    a_dump_of_6b9345b_is_migrated_though_its_restore_leaves_the_newer_tables,
    transactions_run_one_at_a_time,
    a_failed_transaction_leaves_nothing,
    a_write_that_fails_at_the_commit_leaves_nothing,
    no_text_is_taken_for_sql,
    a_lookup_passes_bulk_reads_that_are_stuck,
    the_clock_stands_still_while_the_ledger_is_down,
    a_recovery_replaces_the_blobs_and_a_shared_stripe_outlives_either,
    a_coordinator_follows_anothers_view_by_deltas_or_else_whole,
);

async fn try_open(url: &str) -> Result<Ledger, Error> {
    let dead_after = Duration::from_secs(10);
    let settings = Settings {
        repair_rate: Some(1),
        dead_after,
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
    let fleet = Fleet::new(ClusterId(rand::random()), Code::red_stuff(10, 2).unwrap(), settings);
    Ledger::open(url, fleet).await
}

/// Waits out a busy database, as a coordinator does.
async fn open(db: &Scratch) -> Ledger {
    for _ in 0..10 {
        match try_open(&db.url()).await {
            Err(Error::Unreachable(_)) => tokio::time::sleep(Duration::from_millis(100)).await,
            opened => return opened.unwrap(),
        }
    }
    try_open(&db.url()).await.unwrap()
}

/// Adds one to a count, and gives what it was.
async fn count(ledger: &Ledger, then: Result<(), Error>) -> Result<u32, Error> {
    let add = ledger.transact(vec![], |txn| {
        async move {
            let count = txn.document("count").await?.unwrap_or(0);
            txn.set_document("count", &(count + 1)).await?;
            then.map(|()| count)
        }
        .boxed()
    });
    add.await
}

async fn coordinators_that_start_together_found_one_cluster(db: &Scratch) {
    let ledgers = join_all((0..4).map(|_| open(db))).await;
    let cluster = open(db).await.cache().view().fleet.cluster;
    assert!(ledgers.iter().all(|ledger| ledger.cache().view().fleet.cluster == cluster));
}

async fn the_format_of_0_1_is_refused(db: &Scratch) {
    drop(open(db).await);
    db.execute("DELETE FROM migrations WHERE version > 3");
    let error = try_open(&db.url()).await.err().unwrap();
    assert!(matches!(&error, Error::Unusable(why) if why.contains("0.1")), "{error}");
}

async fn a_newer_format_is_refused(db: &Scratch) {
    ledger::testing::raise_to_the_next_version(&open(db).await).await;
    let errors = [try_open(&db.url()).await.err(), Remains::open(&db.url()).await.err()];
    for error in errors.map(Option::unwrap) {
        assert!(matches!(&error, Error::Unusable(why) if why.contains("upgrade")), "{error}");
    }
}

/// `pg_restore --clean` drops only what the dump has.
async fn a_dump_of_6b9345b_is_migrated_though_its_restore_leaves_the_newer_tables(db: &Scratch) {
    open(db).await.close().await;
    db.execute("DELETE FROM migrations WHERE version > 6");
    db.execute("ALTER TABLE head RENAME COLUMN view_number TO view_commit");
    Remains::open(&db.url()).await.unwrap();
}

async fn transactions_run_one_at_a_time(db: &Scratch) {
    let ledgers = [open(db).await, open(db).await, open(db).await];
    let counts = ledgers.iter().map(async |ledger| {
        let mut counts = vec![];
        for _ in 0..10 {
            // A failed decision doesn't disturb the decisions that share its transaction.
            let refused = ledger.decide(|_| Err::<(), _>(RpcError::invalid("no")));
            let (a, no, b) = tokio::join!(count(ledger, Ok(())), refused, count(ledger, Ok(())));
            assert!(matches!(no, Err(Error::Refused(RpcError::Invalid(_)))));
            counts.extend([a.unwrap(), b.unwrap()]);
        }
        counts
    });
    let mut counts = join_all(counts).await.concat();
    counts.sort_unstable();
    assert!(counts.into_iter().eq(0..60));
}

async fn a_failed_transaction_leaves_nothing(db: &Scratch) {
    let ledger = open(db).await;
    let failure = Err(Error::Unreachable("planted".into()));
    let (beside, failed) = tokio::join!(count(&ledger, Ok(())), count(&ledger, failure));
    assert!(failed.is_err());
    assert_eq!(count(&ledger, Ok(())).await.unwrap(), u32::from(beside.is_ok()));
}

async fn a_write_that_fails_at_the_commit_leaves_nothing(db: &Scratch) {
    let ledger = open(db).await;
    let first = IdempotencyKey([1; 16]);
    let note = ledger.transact(vec![], move |txn| {
        txn.note_answer(first, &7u8);
        let twice = Blob { id: ContentId([2; 32]), size: 0, stripes: vec![] };
        txn.add_blob_row(&twice);
        txn.add_blob_row(&twice);
        async { Ok(()) }.boxed()
    });
    assert!(note.await.is_err());
    let noted = ledger.transact(vec![], move |txn| txn.answer_to::<u8>(first).boxed());
    assert_eq!(noted.await.unwrap(), None);
}

async fn no_text_is_taken_for_sql(db: &Scratch) {
    const HOLDER: &str = r"'); DELETE FROM head; -- $1 \' BYTEA instr( é";
    let (ledger, id) = (open(db).await, ContentId([1; 32]));
    let references = ledger.transact(vec![], move |txn| {
        txn.add_blob(&Blob { id, size: 0, stripes: vec![] }, Owner::Nobody);
        Box::pin(async move {
            txn.add_hold(id, Text::new(HOLDER).unwrap()).await?;
            txn.references(id).await
        })
    });
    assert_eq!(references.await.unwrap().holds, [HOLDER]);
}

async fn a_lookup_passes_bulk_reads_that_are_stuck(db: &Scratch) {
    let (ledger, id) = (open(db).await, ContentId([1; 32]));
    let blob = ledger.transact(vec![], move |txn| add_blob(txn, id).boxed()).await.unwrap();

    // More than there are connections. Polled once and never again, a read keeps its
    // connection or its place in the queue, and doesn't even time out.
    let numbers = || StripeSet::from_iter((0..10).map(StripeNumber));
    let mut stuck = vec![];
    for _ in 0..20 {
        stuck.push(ledger.reader().stripes(Volume(0), numbers()).map(drop).boxed());
    }
    stuck.retain_mut(|read| read.now_or_never().is_none());

    assert_eq!(ledger.reader().blob(id).await.unwrap(), Some(blob));
}

async fn the_clock_stands_still_while_the_ledger_is_down(db: &Scratch) {
    let ledger = open(db).await;
    let before = ledger.cache().now();
    db.execute("UPDATE head SET wall_ms = wall_ms - 3600000");
    tokio::time::sleep(Duration::from_millis(1200)).await;
    let after = ledger.decide(|txn| Ok(txn.now())).await.unwrap();
    assert_eq!(after - before, Duration::from_secs(1));
    assert!(after - before >= protocol::catalog::Stamp::STALL, "a paused coordinator must see it");
}

#[tokio::test]
async fn coordinators_whose_uptimes_differ_do_not_make_the_clock_run_fast() {
    let db = Scratch::sqlite();
    let (began, ledgers) = (std::time::Instant::now(), [open(&db).await, open(&db).await]);
    let now = async |nth: usize| ledgers[nth % 2].decide(|txn| Ok(txn.now())).await.unwrap();
    let first = now(0).await;
    for turn in 1..50 {
        // What one would leave whose uptime was a day less.
        db.execute("UPDATE head SET wall_ms = wall_ms - 86400000");
        now(turn).await;
    }
    let gained = now(0).await - first;
    let passed = began.elapsed() + Duration::from_millis(1); // The ledger rounds its time.
    assert!(Duration::ZERO < gained && gained <= passed, "{gained:?} in {passed:?}");
}

/// Or an edit after it would seem to be no later than a request that was held up all through it.
#[tokio::test]
async fn an_outage_counts_for_a_second_though_its_coordinator_has_restarted() {
    let db = Scratch::sqlite();
    let now = async || open(&db).await.decide(|txn| Ok(txn.now())).await.unwrap();
    let before = now().await;
    tokio::time::sleep(Duration::from_millis(1100)).await;
    assert!(now().await >= before + Duration::from_secs(1));
}

/// A jump would make heartbeats from before a restore look as if they came after it.
#[tokio::test]
async fn on_a_new_instance_that_is_behind_the_clock_neither_stands_nor_jumps() {
    let db = Scratch::postgres();
    let ledger = open(&db).await;
    db.execute("UPDATE head SET wall_ms = wall_ms + 60000");
    db.execute("VACUUM FULL head");
    let now = async || ledger.decide(|txn| Ok(txn.now())).await.unwrap();
    let (began, found) = (std::time::Instant::now(), now().await);
    tokio::time::sleep(Duration::from_millis(20)).await;
    let gained = now().await - found;
    let passed = began.elapsed() + Duration::from_millis(1); // The ledger rounds its time.
    assert!(Duration::ZERO < gained && gained <= passed, "{gained:?} in {passed:?}");
}

/// While it stood, no edit would count as later than a request that had been held up.
#[tokio::test(flavor = "multi_thread")]
async fn nor_does_it_when_the_servers_clock_steps_back_or_coordinators_wait_for_the_lock() {
    let db = Scratch::postgres();
    let ledgers = [open(&db).await, open(&db).await, open(&db).await];
    let now = async |ledger: &Ledger| ledger.decide(|txn| Ok(txn.now())).await.unwrap();
    db.execute("UPDATE head SET wall_ms = wall_ms + 60000");
    let (began, found) = (std::time::Instant::now(), now(&ledgers[0]).await);
    let contend = ledgers.iter().map(async |ledger| {
        for _ in 0..10 {
            let slow = async {
                tokio::time::sleep(Duration::from_millis(10)).await;
                Ok(())
            };
            ledger.transact(vec![], |_| slow.boxed()).await.unwrap();
        }
    });
    futures::future::join_all(contend).await;
    let gained = now(&ledgers[0]).await - found;
    let passed = began.elapsed() + Duration::from_millis(1); // The ledger rounds its time.
    assert!(Duration::from_millis(250) < gained && gained <= passed, "{gained:?} in {passed:?}");
}

async fn a_recovery_replaces_the_blobs_and_a_shared_stripe_outlives_either(db: &Scratch) {
    let stripe =
        Sealed::new(vec![1], None).named(StripeId { volume: Volume(0), number: StripeNumber(5) });
    let shared = CertifiedStripe { stripe, epoch: Epoch(1), shards: 3 };
    let blob = |id| Blob { id: ContentId([id; 32]), size: 1, stripes: vec![shared] };
    let recover = async |ids: &[u8]| {
        let mut remains = Remains::open(&db.url()).await.unwrap();
        let (mut fleet, commit_number) =
            (remains.fleet.clone().unwrap(), CommitNumber(remains.commit_number.0 + 9));
        fleet.history = History::recovered(commit_number, vec![]);
        remains.take_over(fleet.clone(), commit_number, &()).await.unwrap();
        remains.clear(9, &()).await.unwrap();
        // The last blob owns the stripe, until a later page finds that another has it too.
        for (page, &id) in ids.iter().rev().enumerate() {
            let shared = (page > 0).then_some((stripe.id, shared)).into_iter().collect();
            let assembled = Assembled { blobs: vec![blob(id)], shared, chosen: vec![] };
            remains.add_blobs(assembled, true, &()).await.unwrap();
        }
        remains.prune(commit_number, true, None, 100, |_, _, _| ()).await.unwrap();
        remains.finish(|_| fleet, None, None, "ledger rebuild".into()).await.unwrap();
        open(db).await
    };
    let drop_holds = async |ledger: &Ledger, id| {
        let id = ContentId([id; 32]);
        ledger.transact(vec![], move |txn| txn.drop_holds(id, None).boxed()).await.unwrap();
        tokio::time::sleep(Duration::from_millis(5)).await;
    };
    let delete = async |ledger: &Ledger| {
        let deleted = ledger.transact(vec![], |txn| {
            Box::pin(async move {
                let before = txn.blob_count();
                txn.set_retention(Retention { grace_seconds: 0, ..Retention::default() }).await?;
                txn.delete_blobs(Vec::from([1, 2, 3].map(|id| ContentId([id; 32])))).await?;
                Ok(txn.blob_count() < before)
            })
        });
        deleted.await.unwrap()
    };
    drop(open(db).await);
    let old = recover(&[1, 2, 3]).await;
    drop_holds(&old, 1).await;
    drop_holds(&old, 3).await;

    let new = recover(&[1, 2]).await;
    assert!(matches!(count(&old, Ok(())).await, Err(Error::Unusable(_))), "its cache is stale");
    assert!(!delete(&new).await, "somebody may have wanted the first since the backup");
    let third = new.transact(vec![], |txn| txn.size_of(ContentId([3; 32])).boxed()).await;
    assert_eq!(third.unwrap_err().to_string(), Error::from(CatalogError::Deleted).to_string());

    drop_holds(&new, 2).await;
    assert!(delete(&new).await);
    assert_eq!(new.reader().blob(blob(1).id).await.unwrap(), Some(blob(1)));
}

#[tokio::test]
async fn a_promoted_standby_is_followed_and_a_deposed_primary_is_not() {
    let old = Postgres::start();
    drop(try_open(&old.url()).await.unwrap());
    let new = old.standby();
    let ledger = try_open(&Postgres::url_of(&[old.dir(), new.dir()])).await.unwrap();
    let commit_number_of = async |server: &Postgres| -> Option<i64> {
        let mut db = PgConnection::connect(&server.url()).await.unwrap();
        query_scalar("SELECT commit_number FROM head").fetch_one(&mut db).await.ok()
    };
    while commit_number_of(&new).await != commit_number_of(&old).await {}
    new.promote();

    let stalled = ledger.transact(vec![], |_| std::future::pending::<Result<(), _>>().boxed());
    assert!(stalled.await.unwrap_err().to_string().contains("has become the primary"));

    // The old one still takes itself for the primary, and this is slow enough for it to be asked.
    let slow = ledger.transact(vec![], |txn| {
        tokio::time::sleep(Duration::from_secs(1)).map(|()| Ok(txn.changes())).boxed()
    });
    let commit_number = Some(slow.await.unwrap().0 as i64);
    assert!(
        commit_number_of(&new).await == commit_number
            && commit_number_of(&old).await < commit_number
    );
}

#[tokio::test]
async fn a_standby_answers_a_lookup_only_once_it_has_the_last_commit() {
    let primary = Postgres::start();
    drop(try_open(&primary.url()).await.unwrap());
    let standby = primary.standby();
    let ledger = try_open(&Postgres::url_of(&[primary.dir(), standby.dir()])).await.unwrap();
    let (reader, id) = (ledger.reader(), protocol::ContentId([7; 32]));
    let is_found = async || {
        while reader.found_on_a_standby(id).await.is_none() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    let add = ledger.transact(vec![], move |txn| ledger::testing::add_blob(txn, id).boxed());
    add.await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), is_found()).await.unwrap();

    let mut db = PgConnection::connect(&standby.url()).await.unwrap();
    raw_sql("SELECT pg_wal_replay_pause()").execute(&mut db).await.unwrap();
    let is_paused = "SELECT pg_get_wal_replay_pause_state() = 'paused'";
    while !query_scalar::<_, bool>(is_paused).fetch_one(&mut db).await.unwrap() {}
    ledger.decide(|txn| Ok(txn.changes())).await.unwrap();
    assert_eq!(reader.found_on_a_standby(id).await, None, "it may lack the blob's deletion");

    raw_sql("SELECT pg_wal_replay_resume()").execute(&mut db).await.unwrap();
    tokio::time::timeout(Duration::from_secs(60), is_found()).await.unwrap();
}

/// After an hour's absence most leases have changed, and uploads can't wait while they are read.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_was_away_reads_the_leases_before_it_takes_the_lock() {
    let db = Scratch::postgres();
    let ledger = open(&db).await;
    tokio::time::sleep(Duration::from_millis(2100)).await;
    let mut other = PgConnection::connect(&db.url()).await.unwrap();
    raw_sql("BEGIN; LOCK leases").execute(&mut other).await.unwrap();

    let take_the_lock_meanwhile = async {
        let waits = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        while query_scalar::<_, i64>(waits).fetch_one(&mut other).await.unwrap() == 0 {}
        raw_sql("SELECT * FROM head FOR UPDATE NOWAIT; COMMIT").execute(&mut other).await.unwrap();
    };
    tokio::try_join!(count(&ledger, Ok(())), take_the_lock_meanwhile.map(Ok)).unwrap();
}

/// The listing has found its commit, and is waiting for a table that the restore has locked.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_listing_that_meets_a_restore_fails() {
    let db = Scratch::postgres();
    let ledger = open(&db).await;
    db.save_rows();
    let since = ledger.decide(|txn| Ok(txn.changes())).await.unwrap();
    let mut other = PgConnection::connect(&db.url()).await.unwrap();
    raw_sql("BEGIN; LOCK objects").execute(&mut other).await.unwrap();

    let restore = async {
        let waits = "SELECT count(*) FROM pg_locks WHERE NOT granted";
        while query_scalar::<_, i64>(waits).fetch_one(&mut other).await.unwrap() == 0 {}
        let go_back = "DELETE FROM head; INSERT INTO head TABLE saved.head;
                       DELETE FROM commits; INSERT INTO commits TABLE saved.commits; COMMIT";
        raw_sql(go_back).execute(&mut other).await.unwrap();
    };
    let list = ListObjects(Walk { bucket: "reels".into(), limit: 1, ..Walk::default() });
    let (listed, ()) = tokio::join!(ledger.reader().objects(since, list), restore);
    assert!(matches!(listed, Err(Error::Unreachable(_))), "{listed:?}");
}

async fn add_node(ledger: &Ledger) {
    let join = ledger.decide(|txn| {
        let [name, address, domain] = [(); 3].map(|()| txn.fleet().members.len().to_string());
        Ok(txn.fleet_mut().join(Profile { name, address, domain, capacity: 1 }))
    });
    join.await.unwrap();
}

async fn current_view(ledger: &Ledger) -> View {
    ledger.decide(|_| Ok(())).await.unwrap();
    ledger.cache().view().clone()
}

async fn a_coordinator_follows_anothers_view_by_deltas_or_else_whole(db: &Scratch) {
    let (writer, reader) = (open(db).await, open(db).await);
    let agree = async || {
        let (written, read) = (current_view(&writer).await, current_view(&reader).await);
        assert_eq!((&written.fleet, &written.access), (&read.fleet, &read.access));
        read
    };
    let before = agree().await;
    add_node(&writer).await;
    db.execute("DELETE FROM documents WHERE name IN ('fleet', 'access')");
    assert!(Arc::ptr_eq(&agree().await.access, &before.access));

    for joins in [1, 40] {
        let revoke = writer.decide(move |txn| {
            txn.access_mut().replay_revocation(TokenHash::of(&joins.to_string()));
            Ok(())
        });
        revoke.await.unwrap();
        for _ in 0..joins {
            add_node(&writer).await;
        }
        agree().await;
    }

    add_node(&writer).await;
    db.execute("UPDATE documents SET body = substr(body, 1, 9) WHERE name = 'view_log'");
    assert_eq!(agree().await.fleet.members.len(), 43);
}
