//! How long editors wait when the primary falls silent, and its standby is promoted a while later.

use std::time::{Duration, Instant};

use anyhow::Result;
use ledger::testing::Postgres;
use protocol::{Call, to_coordinator::Lookup};
use tokio::{task::block_in_place, time::sleep};

use crate::{
    line::Line,
    rig::{Bench, NODES, commit_blob, load_average},
};

pub async fn compare(delays: &[String]) -> Result<()> {
    for delay in delays {
        let delay = Duration::from_secs_f64(delay.parse()?);
        let primary = Postgres::start_with("-c synchronous_standby_names='*'");
        let (standby, line) = (primary.standby(), Line::to(&primary, Duration::ZERO)?);
        let url = Postgres::url_of(&[&line.dir, standby.dir()]);
        Bench::found(&url).await?;
        let bench = Bench::start(&url).await?;
        bench.join(0..NODES).await?;
        bench.until_rollback_checked().await;
        let uploads = bench.uploads(2, 1).await?;
        let (before, after) = (commit_blob(&uploads[0]), commit_blob(&uploads[1]));
        bench.peer.call(&before).await??;

        line.cut();
        let began = Instant::now();
        let promotion = tokio::spawn(async move {
            sleep(delay).await;
            block_in_place(|| standby.promote());
            (began.elapsed(), standby)
        });
        let lookup = Lookup(before.1.id);
        let (saved, found) = tokio::join!(insist(&bench, &after), insist(&bench, &lookup));
        let (promoted, saved, found) = (promotion.await?.0, saved - began, found - began);
        println!(
            "promoted by {promoted:.2?}: saved by {saved:.2?}, looked up by {found:.2?}; load {}",
            load_average()
        );
    }
    Ok(())
}

/// Tries as often as a gateway does, and says when it worked.
async fn insist(bench: &Bench, call: &impl Call) -> Instant {
    while bench.peer.call(call).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    Instant::now()
}
