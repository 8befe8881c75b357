//! What a blob takes in the ledger, and what calls cost as its tables grow.

use std::time::Duration;

use anyhow::Result;

use crate::{
    Options, bar,
    editors::{Editors, Record},
    fill::Filled,
    load::calm_rate,
    rig::Rig,
    uploads::{Tool, Upload, averages},
};

/// With their indexes. The other tables don't grow with the archive.
const GROWING: &str = "SELECT sum(pg_total_relation_size(relid))::bigint FROM pg_stat_user_tables
                       WHERE relname IN ('extents', 'blobs', 'holds', 'objects', 'deletions')";
const LIVE_SETS: &str = "SELECT coalesce(sum(pg_column_size(leases)), 0) FROM leases";
const BLOBS: &str = "SELECT blobs FROM head";

pub async fn run(rig: Rig, options: &Options) -> Result<()> {
    let size = async || {
        anyhow::Ok(rig.servers.number(GROWING).await? + rig.servers.number(LIVE_SETS).await?)
    };
    let (mut filled, empty) = (Filled::default(), size().await?);
    let masters = (0..options.with_rows / 36).map(|_| Upload::of(Tool::Put, 900_000_000));
    filled.add(&rig, masters.collect(), 0.0).await?;
    let (bytes, masters) = (size().await?, rig.servers.number(BLOBS).await?);
    let each = (bytes - empty) / masters;
    bar(format!("900 MB from put takes {each} bytes, of 4,000"), each <= 4000);

    let (stripes, extents) = averages();
    println!(
        "the usual blob has {stripes:.0} stripes in {extents:.1} extents; {}",
        Record::HEADING
    );
    let mut uploaded = 0;
    for count in [options.with_rows / 9, options.with_rows / 3, options.with_rows] {
        filled.add_usual(&rig, count - std::mem::replace(&mut uploaded, count)).await?;
        let blobs = rig.servers.number(BLOBS).await? - masters;
        let each = (size().await? - bytes) / blobs;
        let coordinator = rig.coordinators.start_serving(1).await?;
        rig.stand_ins.until_loaded().await?;
        let editors = Editors::start(&rig, &coordinator, &filled).await?;
        editors.set_rate(calm_rate()).await;
        let record = editors.watch_for(Duration::from_secs(options.seconds / 2)).await?;
        println!("{blobs} blobs, {each} bytes each: {record}");
        editors.stop(&mut filled).await?;
    }
    Ok(())
}
