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
