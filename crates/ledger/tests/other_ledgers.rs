//! No database passes for the ledger unless it is this cluster's, of this version, and the primary.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use ledger::{
    Error, Ledger, on_both_databases,
    testing::{self, Postgres, Scratch},
};
use protocol::{
    ClusterId, Code, ContentId, Epoch,
    fleet::{Fleet, Settings},
};
use sqlx::{AnyConnection, Connection, query_scalar, raw_sql};
use tokio::time::sleep;

on_both_databases!(
    another_clusters_ledger_is_neither_read_nor_changed,
    a_cluster_with_no_committee_is_dropped_for_the_ledger_that_comes_back,
    a_ledger_is_not_migrated_under_an_earlier_program,
    a_ledger_that_a_later_program_has_migrated_is_used_until_its_version_is_raised,
    founding_drops_no_table,
);

const BLOB: ContentId = ContentId([1; 32]);

async fn try_open(url: &str) -> Result<Ledger, Error> {
    let settings = Settings {
        repair_rate: Some(1),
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
    let fleet = Fleet::new(ClusterId(rand::random()), Code::red_stuff(10, 2).unwrap(), settings);
    Ledger::open(url, fleet).await
}

/// Waits out a busy database, as a coordinator does.
async fn retried<T>(mut attempt: impl AsyncFnMut() -> Result<T, Error>) -> T {
    for _ in 0..50 {
        match attempt().await {
            Ok(outcome) => return outcome,
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
    attempt().await.unwrap()
}

async fn open(url: &str) -> Ledger {
    retried(async || try_open(url).await).await
}

async fn found(url: &str) -> Ledger {
    let ledger = open(url).await;
    let found = ledger.decide(|txn| {
        txn.fleet_mut().epoch = Epoch(1);
        Ok(())
    });
    found.await.unwrap();
    ledger
}

async fn add_blob(ledger: &Ledger) -> Result<(), Error> {
    ledger.transact(vec![], |txn| testing::add_blob(txn, BLOB).boxed()).await.map(drop)
}

async fn commit(ledger: &Ledger) -> Result<(), Error> {
    ledger.decide(|txn| Ok(_ = txn.changes())).await
}

async fn connect(url: &str) -> AnyConnection {
    AnyConnection::connect(url).await.unwrap()
}

/// Leaves a backup of a cluster that has a blob, and an empty database.
async fn put_a_ledger_aside(db: &Scratch) -> ClusterId {
    let ledger = found(&db.url()).await;
    add_blob(&ledger).await.unwrap();
    ledger.close().await;
    db.back_up();
    db.lose();
    ledger.cache().view().fleet.cluster
}

async fn another_clusters_ledger_is_neither_read_nor_changed(db: &Scratch) {
    put_a_ledger_aside(db).await;
    let ours = found(&db.url()).await;
    db.restore();
    for _ in 0..3 {
        assert!(commit(&ours).await.is_err());
        assert!(ours.reader().blob(BLOB).await.is_err());
    }
    let theirs = open(&db.url()).await;
    assert!(!theirs.cache().is_restored());
}

async fn a_cluster_with_no_committee_is_dropped_for_the_ledger_that_comes_back(db: &Scratch) {
    let real = put_a_ledger_aside(db).await;
    let ledger = open(&db.url()).await;
    db.restore();
    retried(async || commit(&ledger).await).await;
    assert_eq!(ledger.cache().view().fleet.cluster, real);
    assert!(ledger.reader().blob(BLOB).await.unwrap().is_some());
}

async fn a_ledger_is_not_migrated_under_an_earlier_program(db: &Scratch) {
    const ITS_LOCK: &str = "UPDATE head SET clock_ms = clock_ms + 1 RETURNING view_commit";
    found(&db.url()).await.close().await;
    db.execute("DELETE FROM migrations WHERE version > 10");
    db.execute("ALTER TABLE head RENAME COLUMN view_number TO view_commit");
    let (url, mut earlier) = (db.url(), connect(&db.url()).await);
    let keeps_working = async {
        loop {
            raw_sql(ITS_LOCK).execute(&mut earlier).await.unwrap();
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        opened = try_open(&url) => assert!(matches!(opened, Err(Error::Unreachable(_)))),
        () = keeps_working => {}
    }

    // It is frozen for a while.
    open(&url).await;
    assert!(raw_sql(ITS_LOCK).execute(&mut connect(&url).await).await.is_err());
}

async fn a_ledger_that_a_later_program_has_migrated_is_used_until_its_version_is_raised(
    db: &Scratch,
) {
    let ledger = found(&db.url()).await;
    db.execute("INSERT INTO migrations SELECT max(version) + 1 FROM migrations");
    add_blob(&ledger).await.unwrap();
    let later = open(&db.url()).await;
    assert!(later.reader().blob(BLOB).await.unwrap().is_some());
    testing::raise_to_the_next_version(&later).await;
    for _ in 0..2 {
        assert!(matches!(commit(&ledger).await, Err(Error::Unusable(_))));
    }
    assert!(matches!(ledger.reader().blob(BLOB).await, Err(Error::Unusable(_))));
}

async fn founding_drops_no_table(db: &Scratch) {
    db.execute("CREATE TABLE commits (author TEXT)");
    assert!(try_open(&db.url()).await.is_err());
    db.execute("SELECT author FROM commits");
}

/// As when its disk is mounted over the empty one.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn so_it_is_for_a_file_that_takes_the_path_of_the_open_one() {
    let (disk, mount_point) = (Scratch::sqlite(), Scratch::sqlite());
    let real = found(&disk.url()).await;
    real.close().await;
    let ledger = open(&mount_point.url()).await;
    let (Scratch::Sqlite(from), Scratch::Sqlite(to)) = (&disk, &mount_point) else {
        unreachable!()
    };
    let covered = tempfile::tempdir().unwrap();
    std::fs::rename(to, &covered).and_then(|()| std::fs::rename(from, to)).unwrap();
    retried(async || commit(&ledger).await).await;
    assert_eq!(ledger.cache().view().fleet.cluster, real.cache().view().fleet.cluster);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_schema_does_not_hide_the_ledger() {
    let db = Scratch::postgres();
    let running = found(&db.url()).await;
    db.execute("CREATE SCHEMA AUTHORIZATION shardtide");
    let restarted = open(&db.url()).await;
    assert_eq!(restarted.cache().view().fleet.cluster, running.cache().view().fleet.cluster);
    commit(&running).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_whose_wait_for_a_standby_is_cancelled_proves_nothing() {
    let server = Postgres::start();
    let ledger = found(&server.url()).await;
    let mut admin = connect(&server.url()).await;
    raw_sql("ALTER SYSTEM SET synchronous_standby_names = away").execute(&mut admin).await.unwrap();
    server.while_crashed(|| ());
    let mut admin = connect(&server.url()).await;
    let cancel = async {
        let stuck =
            "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";
        while raw_sql(stuck).fetch_all(&mut admin).await.unwrap().is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    // The first finds its connection broken.
    assert!(commit(&ledger).await.is_err());
    assert!(tokio::join!(commit(&ledger), cancel).0.is_err());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn neither_a_start_nor_a_read_goes_to_a_deposed_primary() {
    let old = Postgres::start();
    drop(found(&old.url()).await);
    let new = old.standby();
    let url = Postgres::url_of(&[old.dir(), new.dir()]);
    let running = open(&url).await;
    let commit_number_of = async |server: &Postgres| -> Option<i64> {
        let select = query_scalar("SELECT commit_number FROM head");
        select.fetch_one(&mut connect(&server.url()).await).await.ok()
    };
    while commit_number_of(&new).await != commit_number_of(&old).await {}
    assert_eq!(running.reader().blob(BLOB).await.unwrap(), None);
    new.promote();
    let stalled = running.transact(vec![], |_| std::future::pending::<Result<(), _>>().boxed());
    assert!(stalled.await.is_err());
    retried(async || add_blob(&running).await).await;

    let mut ledgers = vec![running];
    for _ in 0..4 {
        ledgers.push(open(&url).await);
    }
    for ledger in &ledgers {
        let read = |_| retried(async || ledger.reader().blob(BLOB).await);
        assert!(join_all((0..10).map(read)).await.iter().all(Option::is_some));
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_primary_that_came_up_empty_is_left_for_a_standby_that_is_promoted() {
    let (lost, empty) = (Postgres::start(), Postgres::start());
    let real = found(&lost.url()).await.cache().view().fleet.cluster;
    let standby = lost.standby();
    drop(lost);
    let ledger = open(&Postgres::url_of(&[empty.dir(), standby.dir()])).await;
    standby.promote();
    let began = std::time::Instant::now();
    while commit(&ledger).await.is_err() || ledger.cache().view().fleet.cluster != real {
        assert!(began.elapsed() < Duration::from_secs(60), "it stays with the empty one");
        sleep(Duration::from_millis(100)).await;
    }
}
