//! What PostgreSQL reads when its tables are large, and what happens when a read is slow.

use std::time::{Duration, SystemTime};

use futures::{FutureExt, future::join_all};
use ledger::{Ledger, on_both_databases, testing::Scratch};
use protocol::{
    ClusterId, Code, CommitNumber, ContentId,
    catalog::{Bucket, ListBlobs},
    edits::RowId,
    events::ListEvents,
    fleet::{Fleet, Settings},
};
use sqlx::{Connection, PgConnection, query_scalar};
use tokio::time::{Instant, sleep};

async fn open(db: &Scratch) -> Ledger {
    let settings = Settings {
        repair_rate: None,
        dead_after: Duration::MAX,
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
    let fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap(), settings);
    Ledger::open(&db.url(), fleet).await.unwrap()
}

async fn number(db: &Scratch, select: &'static str) -> i64 {
    let mut sql = PgConnection::connect(&db.url()).await.unwrap();
    query_scalar(select).fetch_one(&mut sql).await.unwrap()
}

async fn until_none(db: &Scratch, count: &'static str) {
    let began = Instant::now();
    while number(db, count).await > 0 {
        assert!(began.elapsed() < Duration::from_secs(20), "never none: {count}");
        sleep(Duration::from_millis(50)).await;
    }
}

/// A connection's counts are certain to be in only once it has ended.
async fn rows_read(db: &Scratch) -> i64 {
    let others = "SELECT count(*) FROM pg_stat_activity
                  WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()";
    until_none(db, others).await;
    let read =
        "SELECT sum(seq_tup_read + coalesce(idx_tup_fetch, 0))::bigint FROM pg_stat_user_tables";
    number(db, read).await
}

fn page(after: u8) -> ListBlobs {
    ListBlobs { holder: Some("ingest".into()), after: Some(ContentId([after; 32])) }
}

#[tokio::test]
async fn a_late_page_of_a_large_holder_reads_only_its_own_rows() {
    let db = Scratch::postgres();
    drop(open(&db).await);
    db.execute(
        "INSERT INTO blobs SELECT sha256(int8send(generate_series(1, 50000))), 1, '', 1;
         INSERT INTO holds SELECT id, 'ingest' FROM blobs ORDER BY id; ANALYZE",
    );
    // With millions of rows the planner comes to prefer a merge by itself.
    db.execute("ALTER ROLE shardtide SET enable_nestloop = off");
    let before = rows_read(&db).await;
    let listed = open(&db).await.reader().blobs(CommitNumber(0), page(0xc0)).await.unwrap();
    let read = rows_read(&db).await - before;
    assert!(listed.len() == 1000 && read < 5000, "{read} rows");
}

#[tokio::test]
async fn listings_that_are_stuck_hold_no_lookup_up_and_end_with_their_callers() {
    let db = Scratch::postgres();
    let ledger = open(&db).await;
    db.execute("ALTER TABLE holds RENAME TO rows; INSERT INTO rows VALUES ('\\xff', 'ingest')");
    db.execute("CREATE VIEW holds AS SELECT * FROM rows WHERE pg_sleep(60) IS NULL");
    let listings = join_all((0..20).map(|_| ledger.reader().blobs(CommitNumber(0), page(0))));
    let lookup = async {
        sleep(Duration::from_millis(100)).await;
        ledger.reader().blob(ContentId([0; 32])).await
    };
    tokio::select! {
        _ = listings => panic!("the lookup waited for them"),
        found = lookup => assert_eq!(found.unwrap(), None),
    }
    assert!(ledger.reader().blobs(CommitNumber(0), page(0)).await.is_err());
    until_none(&db, "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'").await;
}

#[tokio::test]
async fn no_decision_scans_the_names_whatever_the_statistics_say() {
    let (db, id) = (Scratch::postgres(), ContentId([7; 32]));
    let bucket = Bucket { name: "gone".into(), created: SystemTime::UNIX_EPOCH };
    let ledger = open(&db).await;
    ledger
        .transact(vec![], |txn| async move { txn.create_bucket(&bucket).await }.boxed())
        .await
        .unwrap();
    drop(ledger);
    // A tenth of the names were in one bucket, and stood for one blob.
    db.execute("ALTER TABLE objects SET (autovacuum_enabled = false);
        INSERT INTO objects SELECT 'kept/'::bytea || int4send(generate_series(1, 45000)), '', '', '';
        INSERT INTO objects SELECT 'gone/'::bytea || int4send(generate_series(1, 5000)),
                                   decode(repeat('07', 32), 'hex'), '', '';
        ANALYZE objects; DELETE FROM objects WHERE blob <> ''");

    let before = rows_read(&db).await;
    let ledger = open(&db).await;
    ledger.transact(vec![], |txn| txn.delete_bucket("gone").boxed()).await.unwrap();
    ledger.transact(vec![], move |txn| txn.drop_holds(id, None).boxed()).await.unwrap();
    drop(ledger);
    let read = rows_read(&db).await - before;
    assert!(read < 1000, "{read} rows");
}

#[tokio::test]
async fn deletions_are_vacuumed_however_many_tombstones_there_are() {
    let db = Scratch::postgres();
    drop(open(&db).await);
    let tuned = "SELECT count(*) FROM pg_class
                 WHERE relname = 'deletions' AND 'autovacuum_vacuum_scale_factor=0' = ANY (reloptions)";
    assert_eq!(number(&db, tuned).await, 1);
}

#[tokio::test]
async fn old_answers_are_forgotten_without_a_visit_to_those_that_a_long_query_can_still_see() {
    let db = Scratch::postgres();
    drop(open(&db).await);
    db.execute(
        "INSERT INTO idempotency_keys SELECT int4send(n), n, '' FROM generate_series(1, 50010) AS n;
         INSERT INTO idempotency_keys VALUES ('recent', 7000000, '');
         UPDATE head SET clock_ms = 7200000; ANALYZE",
    );
    let mut long_query = PgConnection::connect(&db.url()).await.unwrap();
    let begin = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1";
    sqlx::raw_sql(begin).execute(&mut long_query).await.unwrap();
    db.execute("DELETE FROM idempotency_keys WHERE at_ms <= 50000");

    let ledger = open(&db).await;
    let (now, code) = (ledger.cache().now(), ledger.cache().view().fleet.code);
    let oldest = ledger.reader().expired(now, now, code, 1).await.unwrap().answer_ms.unwrap();
    // The server notes what a transaction has visited by its end.
    db.execute(
        "CREATE TABLE visited (entries bigint);
         CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
             INSERT INTO visited
             SELECT pg_stat_get_xact_tuples_returned('idempotency_keys_by_age'::regclass);
             RETURN NULL;
         END $$;
         CREATE TRIGGER note AFTER DELETE ON idempotency_keys EXECUTE FUNCTION note()",
    );
    let forget = ledger.decide(move |txn| {
        txn.forget_old_answers(oldest);
        Ok(())
    });
    forget.await.unwrap();
    assert_eq!(number(&db, "SELECT count(*) FROM idempotency_keys").await, 1);
    let visited = number(&db, "SELECT entries FROM visited").await;
    assert!((10..100).contains(&visited), "{visited} entries");
}

on_both_databases!(a_folders_events_are_found_without_a_search_of_its_whole_bucket);

async fn a_folders_events_are_found_without_a_search_of_its_whole_bucket(db: &Scratch) {
    let ledger = open(db).await;
    let bucket = Bucket { name: "reels".into(), created: SystemTime::UNIX_EPOCH };
    let create =
        ledger.transact(vec![], |txn| async move { txn.create_bucket(&bucket).await }.boxed());
    create.await.unwrap();
    // Copies of that event. The few lie at a stretch's two ends, and after the last.
    let (numbers, bytes) = match db {
        Scratch::Sqlite(_) => ("generate_series(1, 130000)", "BLOB"),
        Scratch::Postgres(_) => ("generate_series(1, 130000) AS value", "BYTEA"),
    };
    db.execute(&format!(
        "INSERT INTO events SELECT CAST('0' || (1000000000000000000 + value) AS {bytes}), NULL, bucket,
             CAST(CASE WHEN value IN (4095, 4096, 129999) THEN 'reels/few/a/b/c/d/e/f/cut'
                       ELSE 'reels/many/' || (value / 50) || '/frame' END AS {bytes}), at_ms, body
         FROM events, {numbers}"
    ));
    let since = ledger.cache().commit_number();
    let search = async |prefix: &str| {
        let (mut after, mut cursors) = (None, vec![]);
        for pages in 1.. {
            let under = Some(("reels".into(), prefix.into()));
            let list = ListEvents { after, under, ..ListEvents::default() };
            let found = ledger.reader().events(since, RowId::MAX, list).await.unwrap();
            cursors.extend(found.events.iter().map(|it| it.0));
            if !found.has_more {
                return (cursors, pages);
            }
            after = Some(found.next);
        }
        unreachable!()
    };
    let (mut expected, prefixes) =
        (vec![], [("few/", 3), ("few/a/b/c/d/e/f/c", 3), ("many/1638/fr", 50), ("none/", 0)]);
    for (prefix, count) in prefixes {
        let (cursors, pages) = search(prefix).await;
        assert_eq!((cursors.len(), pages), (count, 7), "{prefix}");
        expected.push(cursors);
    }

    while let Some(stretch) = ledger.reader().next_stretch(since).await.unwrap() {
        // As another coordinator would have read it.
        let same = ledger.reader().next_stretch(since).await.unwrap().unwrap();
        for it in [stretch, same] {
            ledger.transact(vec![], move |txn| txn.add_stretch(it, since).boxed()).await.unwrap();
        }
    }
    for ((prefix, _), expected) in prefixes.into_iter().zip(expected) {
        let (cursors, pages) = search(prefix).await;
        assert!(cursors == expected && pages <= 2, "{prefix}: {cursors:?} in {pages} pages");
    }
    assert_eq!(search("fe").await.0.len(), 3);
}
