//! How long a coordinator and a node take to start, and in how much memory.

use std::time::{Duration, Instant};

use anyhow::Result;
use tokio::time::sleep;

use crate::{Options, bar, fill::add_live_sets, rig::Rig, uploads::SHARE_DELETED};

pub async fn run(rig: Rig, options: &Options) -> Result<()> {
    println!("a coordinator serves; a restarted node with an empty disk knows what it lacks");
    let cases = [
        (options.blobs, SHARE_DELETED),
        (options.blobs, 0.5),
        // The third year of an archive that deletes as much as it takes in.
        (options.blobs * 14, 13.0 / 14.0),
        (options.blobs * 250 / 45, SHARE_DELETED),
    ];
    for (nth, (blobs, deleted)) in cases.into_iter().enumerate() {
        rig.servers.execute("TRUNCATE leases").await?;
        add_live_sets(&rig, blobs, deleted).await?;
        let stored = rig.servers.number("SELECT pg_total_relation_size('leases')").await?;

        let began = Instant::now();
        let coordinators = rig.coordinators.start_serving(1).await?;
        let served = began.elapsed().as_secs_f64();

        let (began, node) = (Instant::now(), rig.veteran.start()?);
        rig.veteran.until_it_knows_what_it_lacks().await?;
        let knew = began.elapsed().as_secs_f64();
        // It goes on to plan its first repairs.
        sleep(Duration::from_secs(2)).await;
        let (its, nodes) = (coordinators[0].peak_megabytes()?, node.peak_megabytes()?);
        println!(
            "{:.0} M blobs, {:.0}% deleted, {} MB of leases: {served:.1} s, {its} MB; {knew:.1} s, {nodes} MB",
            blobs as f64 / 1e6,
            deleted * 100.0,
            stored / 1_000_000,
        );
        if nth == 0 {
            bar("a coordinator within 10 s and 2 GB", served <= 10.0 && its < 2000);
            bar("a node within 30 s and 500 MB", knew <= 30.0 && nodes < 500);
        }
    }
    Ok(())
}
