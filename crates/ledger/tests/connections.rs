//! Connections to PostgreSQL that stall, or that are closed while they are idle.

use std::{
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use ledger::{Error, Ledger, testing::Postgres};
use protocol::{
    ClusterId, Code, ContentId,
    fleet::{Fleet, Settings},
};
use sqlx::{Connection, PgConnection, raw_sql};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{UnixListener, UnixStream},
    time::sleep,
};

async fn open(url: &str) -> Ledger {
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
    let fleet = Fleet::new(ClusterId([1; 16]), Code::red_stuff(10, 2).unwrap(), settings);
    soon(async || Ledger::open(url, fleet.clone()).await).await
}

/// Each try may time out on a busy machine.
async fn soon<T>(attempt: impl AsyncFn() -> Result<T, Error>) -> T {
    for _ in 0..4 {
        if let Ok(outcome) = attempt().await {
            return outcome;
        }
    }
    attempt().await.unwrap()
}

async fn change(ledger: &Ledger) -> Result<(), Error> {
    let change = ledger.decide(|txn| {
        txn.fleet_mut().returns += 1;
        Ok(())
    });
    change.await
}

/// Once `armed`, it passes on the fleet's next change without the Sync that ends it, and then nothing.
fn relay(from: &Path, to: &Path, armed: Arc<AtomicBool>) {
    const SYNC: &[u8] = b"S\0\0\0\x04";
    let listener = UnixListener::bind(from.join(".s.PGSQL.5432")).unwrap();
    let to = to.join(".s.PGSQL.5432");
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            let (mut near, mut back) = near.into_split();
            let (mut answers, mut far) = UnixStream::connect(&to).await.unwrap().into_split();
            tokio::spawn(async move { tokio::io::copy(&mut answers, &mut back).await });
            let armed = armed.clone();
            tokio::spawn(async move {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(len @ 1..) = near.read(&mut buffer).await {
                    let bytes = &buffer[..len];
                    let is_change = bytes[0] == b'B'
                        && bytes.ends_with(SYNC)
                        && bytes.windows(5).any(|it| it == b"fleet");
                    if is_change && armed.load(SeqCst) {
                        far.write_all(&bytes[..len - SYNC.len()]).await.unwrap();
                        std::future::pending::<()>().await;
                    }
                    far.write_all(bytes).await.ok();
                }
            });
        }
    });
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_cut_off_in_mid_statement_loses_the_lock() {
    let (server, dir) = (Postgres::start(), tempfile::tempdir().unwrap());
    let armed = Arc::new(AtomicBool::new(false));
    relay(dir.path(), server.dir(), armed.clone());
    let (sound, cut_off) =
        (open(&server.url()).await, open(&Postgres::url_of(&[dir.path()])).await);
    let mut admin = PgConnection::connect(&server.url()).await.unwrap();
    armed.store(true, SeqCst);
    let stuck = "SELECT 1 FROM pg_stat_activity
                 WHERE state = 'active' AND wait_event = 'ClientRead' AND backend_xid IS NOT NULL";
    let stalls = async {
        while raw_sql(stuck).fetch_all(&mut admin).await.unwrap().is_empty() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = soon(async || change(&cut_off).await) => panic!("the relay has missed the change"),
        () = stalls => {}
    }
    // It is gone, and doesn't free the lock itself.
    std::fs::remove_file(dir.path().join(".s.PGSQL.5432")).unwrap();
    soon(async || change(&sound).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_read_does_not_fail_because_an_idle_connection_has_been_closed() {
    let server = Postgres::start();
    let ledger = open(&server.url()).await;
    let read = async || ledger.reader().blob(ContentId([1; 32])).await;
    soon(read).await;
    server.execute_from_outside("SELECT pg_sleep(0.6)");
    let failure = read().await.err().map(|it| it.to_string());
    assert!(failure.as_ref().is_none_or(|why| why.contains("no answer in time")), "{failure:?}");
}

/// Gives the backend that waits for a lock, once there is one besides this.
async fn next_to_wait(server: &Postgres, besides: &[i32]) -> i32 {
    let mut db = PgConnection::connect(&server.url()).await.unwrap();
    loop {
        let waiting = sqlx::query_scalar("SELECT pid FROM pg_locks WHERE NOT granted");
        let waiting: Vec<i32> = waiting.fetch_all(&mut db).await.unwrap();
        if let Some(new) = waiting.into_iter().find(|it| !besides.contains(it)) {
            return new;
        }
        sleep(Duration::from_millis(20)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_transaction_that_times_out_fails_none_of_the_decisions_that_wait() {
    let server = Postgres::start();
    let ledger = open(&server.url()).await;
    let mut admin = PgConnection::connect(&server.url()).await.unwrap();
    raw_sql("BEGIN; SELECT FROM head FOR UPDATE").execute(&mut admin).await.unwrap();
    let release = async {
        let first = next_to_wait(&server, &[]).await;
        next_to_wait(&server, &[first]).await;
        raw_sql("COMMIT").execute(&mut admin).await.unwrap();
        std::future::pending::<()>().await;
    };
    tokio::select! {
        ends = futures::future::join_all((0..600).map(|_| change(&ledger))) => {
            ends.into_iter().for_each(Result::unwrap);
        }
        () = release => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_commit_that_is_slower_than_the_usual_limit_gets_through() {
    let server = Postgres::start();
    let ledger = open(&server.url()).await;
    let mut admin = PgConnection::connect(&server.url()).await.unwrap();
    let slow = "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS
                    'BEGIN PERFORM pg_sleep(5.2); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER slow AFTER INSERT ON commits
                    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION slow()";
    raw_sql(slow).execute(&mut admin).await.unwrap();
    soon(async || change(&ledger).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn coordinators_get_the_lock_in_the_order_in_which_they_came() {
    let server = Postgres::start();
    let mut ledgers = vec![];
    for _ in 0..5 {
        ledgers.push(Arc::new(open(&server.url()).await));
    }
    let mut admin = PgConnection::connect(&server.url()).await.unwrap();
    // A round that takes longer than the wait for the lock says nothing.
    for _ in 0..5 {
        let began = tokio::time::Instant::now();
        raw_sql("BEGIN; UPDATE head SET blobs = blobs").execute(&mut admin).await.unwrap();
        let (mut waiting, mut turns) = (vec![], vec![]);
        for ledger in ledgers.clone() {
            turns.push(tokio::spawn(async move { ledger.decide(|txn| Ok(txn.changes())).await }));
            waiting.push(next_to_wait(&server, &waiting).await);
        }
        raw_sql("COMMIT").execute(&mut admin).await.unwrap();
        let turns = futures::future::join_all(turns).await.into_iter().flat_map(Result::unwrap);
        let turns = Vec::from_iter(turns);
        assert!(turns.is_sorted() || began.elapsed() > Duration::from_secs(4), "{turns:?}");
    }
}
