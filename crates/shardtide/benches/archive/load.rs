//! What editors feel of ten times the load, of a change, and of every node's restarting.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::FutureExt;
use protocol::{
    catalog::{GetStamp, Idempotent},
    to_coordinator::{Advance, Retire},
};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Options, bar,
    editors::{Editors, Record},
    fill::{Filled, add_live_sets},
    nodes::name_of,
    rig::Rig,
    uploads::{SHARE_DELETED, averages},
};

/// Ten times the archive's load, if its stripes were full.
const STRIPES_A_SECOND: u64 = 2600;

/// A new node's share of the archive is a quarter of the stripes, which it has 3.7 days to fetch.
const HEALED_A_SECOND: f64 = 0.25 / (3.7 * 86_400.0);

const DROPPED: &str = "SELECT sum(dropped)::bigint FROM leases";

/// 400 uploads a minute.
pub fn calm_rate() -> u64 {
    (averages().0 * 400.0 / 60.0) as u64
}

pub async fn run(rig: Rig, options: &Options) -> Result<()> {
    let mut filled = Filled::default();
    filled.add_usual(&rig, options.with_rows / 3).await?;
    add_live_sets(&rig, options.blobs, SHARE_DELETED).await?;
    let coordinators = rig.coordinators.start_serving(3).await?;
    rig.stand_ins.until_loaded().await?;
    rig.servers.execute("CHECKPOINT").await?;
    let editors = Editors::start(&rig, &coordinators, &filled).await?;
    let window = Duration::from_secs(options.seconds);

    let rate = calm_rate();
    editors.set_rate(rate).await;
    let calm = editors.watch_for(window).await?;
    println!("{}\ncalm, {rate} stripes a second: {calm}", Record::HEADING);

    editors.set_rate(STRIPES_A_SECOND * 11 / 10).await;
    under_load(&rig, &editors, window).await?;
    editors.pause().await?;
    editors.set_rate(rate).await;

    let compare = |what: &str, (record, how): (Record, String)| {
        let silence = rig.stand_ins.longest_silence_ms.swap(0, Relaxed) as f64 / 1e3;
        println!("{what}: {record}\n  {how}; longest between heartbeats {silence:.1} s");
        let (now, then) = (record.percentiles(99), calm.percentiles(99));
        let ratios = [0, 1, 2].map(|kind| now[kind] / then[kind]);
        let is_met = ratios.iter().all(|&ratio| ratio <= 2.0) && record.failures.is_empty();
        bar(format!("p99s are {ratios:.1?} times calm, of 2"), is_met);
    };
    rig.stand_ins.longest_silence_ms.store(0, Relaxed);
    compare("a change", editors.during(change(&rig, options, filled, window)).await?);
    editors.pause().await?;
    editors.set_rate(rate).await;
    compare("all restart", editors.during(restart(&rig, window)).await?);

    let peaks: Result<Vec<_>> = coordinators.iter().map(|it| it.peak_megabytes()).collect();
    let peak = peaks?.into_iter().max().unwrap_or_default();
    bar(format!("no coordinator took over {peak} MB, of 2,000"), peak < 2000);
    Ok(())
}

/// With as many deletions, and one backup after another.
async fn under_load(rig: &Rig, editors: &Editors<'_>, window: Duration) -> Result<()> {
    let (standby, is_over) = (rig.servers.standby.clone(), Arc::new(AtomicBool::new(false)));
    let backups = spawn_blocking({
        let is_over = is_over.clone();
        move || (1..).find(|_| (standby.discard_a_base_backup(), is_over.load(Relaxed)).1)
    });
    let (before, began) = (rig.servers.number(DROPPED).await?, Instant::now());
    let record = editors.watch_for(window).await?;
    let certified = (record.certifications.len() + record.commits.len()) as u64 / window.as_secs();
    let dropped =
        (rig.servers.number(DROPPED).await? - before) as f64 / began.elapsed().as_secs_f64();
    is_over.store(true, Relaxed);
    println!("heavy, beside {} backups: {record}", backups.await?.unwrap_or_default());
    let is_met = certified.min(dropped as u64) >= STRIPES_A_SECOND;
    let figures =
        format!("{certified} stripes certified and {dropped:.0} dropped a second, of 2,600");
    bar(figures, is_met && record.failures.is_empty());
    Ok(())
}

/// A twenty-fifth of the nodes are replaced. The newcomers load their live sets and begin to heal.
async fn change(rig: &Rig, options: &Options, filled: Filled, window: Duration) -> Result<String> {
    let (replaced, stand_ins, any) = (options.nodes() / 25, &rig.stand_ins, &rig.coordinators.any);
    let newcomer = rig.coordinators.real_node("newcomer")?;
    let process = newcomer.start()?;
    stand_ins.start(options.nodes() + 1..options.nodes() + replaced);
    sleep(Duration::from_secs(3)).await;
    rig.coordinators.until_there_are(options.nodes() + replaced).await?;
    let names = (1..=replaced).map(|nth| name_of(nth * 24)).collect();
    any.call(&Idempotent(
        any.call(&GetStamp { is_exact: false }).await?.key,
        Retire { names, undo: false },
        None,
    ))
    .await??;
    // The veteran is down, so the first change may not have finished.
    any.call(&Advance { supersede: true, ..Advance::default() }).await?;

    let began = Instant::now();
    let wanted = options.blobs as f64 * averages().0 * HEALED_A_SECOND * replaced as f64;
    let healing = tokio::spawn(stand_ins.clone().describe(filled.stripes, replaced, wanted));
    let real = async {
        newcomer.until_it_knows_what_it_lacks().await?;
        anyhow::Ok((began.elapsed().as_secs_f64(), process.peak_megabytes()?))
    };
    let all = async { stand_ins.until_loaded().await.map(|()| began.elapsed().as_secs_f64()) };
    let ((knew, megabytes), loaded, ()) = tokio::try_join!(real, all, sleep(window).map(Ok))?;
    healing.abort();
    let described = stand_ins.described.load(Relaxed) as f64 / began.elapsed().as_secs_f64();
    Ok(format!(
        "{replaced} new nodes had their live sets in {loaded:.1} s, the real one in {knew:.1} s and \
         {megabytes} MB; {described:.0} stripes described a second, of {wanted:.0}"
    ))
}

/// Not all of them will have their live sets again by the end.
async fn restart(rig: &Rig, window: Duration) -> Result<String> {
    rig.stand_ins.live_set_bytes.store(0, Relaxed);
    rig.stand_ins.restart_all();
    sleep(window).await;
    let sent = rig.stand_ins.live_set_bytes.load(Relaxed) as f64 / 1e9 / window.as_secs_f64();
    let loading = rig.stand_ins.loading.load(Relaxed);
    Ok(format!("live sets went out at {sent:.1} GB/s, and after {window:?} {loading} nodes waited"))
}
