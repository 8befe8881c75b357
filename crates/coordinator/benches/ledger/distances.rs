//! What it costs when a coordinator is far from the database: its own editors, and those of one
//! that is near, who wait for the same lock.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use ledger::testing::Postgres;
use protocol::to_coordinator::Certify;

use crate::{
    line::Line,
    rig::{Bench, NODES, commit_blob, load_average, spread},
};

/// At each coordinator. Each saves a blob of one stripe, pauses, and saves the next.
const EDITORS: usize = 4;
const UPLOADS_EACH: usize = 20;
const MEAN_PAUSE: Duration = Duration::from_millis(250);

const FLOOD: usize = 1024;

pub async fn compare(trips: &[String]) -> Result<()> {
    for trip in trips {
        let postgres = Postgres::start();
        let near = postgres.url();
        let trip = Duration::from_secs_f64(trip.parse::<f64>()? / 1000.0);
        let far = Postgres::url_of(&[&Line::to(&postgres, trip)?.dir]);
        Bench::found(&near).await?;
        let (near, far) = (Bench::start(&near).await?, Bench::start(&far).await?);
        near.join(0..NODES).await?;
        tokio::join!(near.until_rollback_checked(), far.until_rollback_checked());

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
            let (time, kept) = bench.time(&commit_blob(upload)).await?;
            times.push(kept.map(|_| time)?);
        }
        anyhow::Ok(times)
    });
    Ok(spread(try_join_all(editors).await?.concat()))
}
