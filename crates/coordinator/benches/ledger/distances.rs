//! What it costs when a coordinator is far from the database: its own editors, and those of one
//! that is near, who wait for the same lock.

use std::{
    io::{self, Read, Write},
    net::Shutdown,
    os::unix::net::{UnixListener, UnixStream},
    path::Path,
    sync::mpsc,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use ledger::testing::Postgres;
use protocol::to_coordinator::Certify;

use crate::rig::{Bench, NODES, keep, load_average, spread};

const SOCKET: &str = ".s.PGSQL.5432";

/// At each coordinator. Each saves a blob of one stripe, pauses, and saves the next.
const EDITORS: usize = 4;
const UPLOADS_EACH: usize = 20;
const MEAN_PAUSE: Duration = Duration::from_millis(250);

const FLOOD: usize = 1024;

pub async fn compare(trips: &[String]) -> Result<()> {
    for trip in trips {
        let postgres = Postgres::start();
        let near = postgres.url();
        let (prefix, folder) = near.split_once("host=").context("it has a socket")?;
        let trip = Duration::from_secs_f64(trip.parse::<f64>()? / 1000.0);
        let far = format!("{prefix}host={}", lengthen(Path::new(folder), trip)?);
        Bench::found(&near).await?;
        let (near, far) = (Bench::start(&near).await?, Bench::start(&far).await?);
        near.join(0..NODES).await?;
        tokio::join!(near.until_witnessed(), far.until_witnessed());

        let each = EDITORS * UPLOADS_EACH;
        let uploads = near.uploads((2 * each + FLOOD) as u64, 1).await?;
        let (here, there) = (&uploads[..each], &uploads[each..2 * each]);
        let (here, there) = tokio::try_join!(edit(&near, here), edit(&far, there))?;
        let rate = FLOOD as f64 / far.flood(uploads[2 * each..].concat()).await?.as_secs_f64();
        println!(
            "{trip:?} away: keep, p50 / p99, near {here}, far {there}; \
             far certifies {rate:.0} a second; load {}",
            load_average()
        );
    }
    Ok(())
}

async fn edit(bench: &Bench, uploads: &[Vec<Certify>]) -> Result<String> {
    let editors = uploads.chunks(UPLOADS_EACH).map(async |uploads| {
        let mut times = vec![];
        for upload in uploads {
            tokio::time::sleep(MEAN_PAUSE.mul_f64(rand::random_range(0.0..2.0))).await;
            let (time, kept) = bench.time(&keep(upload)).await?;
            times.push(kept.map(|_| time)?);
        }
        anyhow::Ok(times)
    });
    Ok(spread(try_join_all(editors).await?.concat()))
}

/// Gives a folder with a socket that leads to the one in `folder`, a round trip away.
fn lengthen(folder: &Path, trip: Duration) -> Result<String> {
    let (server, far) = (folder.join(SOCKET), folder.join("far"));
    std::fs::create_dir(&far)?;
    let listener = UnixListener::bind(far.join(SOCKET))?;
    thread::spawn(move || -> io::Result<()> {
        loop {
            let (client, server) = (listener.accept()?.0, UnixStream::connect(&server)?);
            delay(client.try_clone()?, server.try_clone()?, trip / 2);
            delay(server, client, trip / 2);
        }
    });
    Ok(far.display().to_string())
}

/// With threads, since tokio's timers count whole milliseconds.
fn delay(mut from: UnixStream, mut to: UnixStream, by: Duration) {
    let (line, arrivals) = mpsc::channel();
    thread::spawn(move || {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(len @ 1..) = from.read(&mut buffer) {
            line.send((Instant::now() + by, buffer[..len].to_vec())).ok();
        }
    });
    thread::spawn(move || {
        for (due, bytes) in arrivals {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            to.write_all(&bytes)?;
        }
        to.shutdown(Shutdown::Both)
    });
}
