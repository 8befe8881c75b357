//! What a large fleet costs its coordinators and their ledger: idle, and through a whole change.

use std::{
    sync::atomic::Ordering::Relaxed,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::FutureExt;
use protocol::{
    catalog::{GetStamp, Idempotent},
    fleet::Setting,
    to_coordinator::{Advance, ChangeSetting, GetStatus, PlanEpoch, Retire},
};
use sqlx::{Connection, PgConnection, query_scalar};
use tokio::time::sleep;

use crate::{
    Options, bar,
    editors::{Editors, Record},
    fill::Filled,
    nodes::name_of,
    rig::{Rig, until},
};

/// Enough that no stall goes unseen, and too few to queue behind each other.
const STRIPES_A_SECOND: u64 = 100;

/// The default. Each node is probed three times in it.
const DEAD_AFTER: Duration = Duration::from_secs(10);

/// A transaction has an ID from when it asks for the lock until it has committed.
const IS_LOCKED: &str = "SELECT EXISTS (SELECT FROM pg_stat_activity
                         WHERE backend_xid IS NOT NULL AND backend_type = 'client backend')";

pub async fn run(rig: Rig, options: &Options) -> Result<()> {
    let mut filled = Filled::default();
    filled.add_usual(&rig, 500).await?;
    let coordinators = rig.coordinators.start_serving(3).await?;
    let (_veteran, any) = (rig.veteran.start()?, &rig.coordinators.any);
    let has_finished = async || any.call(&GetStatus).await.is_ok_and(|it| !it.changing);
    until("the first change to finish", has_finished).await?;
    rig.stand_ins.until_loaded().await?;
    let setting = ChangeSetting { setting: Setting::DeadAfter(DEAD_AFTER) };
    any.call(&Idempotent(any.call(&GetStamp { is_exact: false }).await?.key, setting, None))
        .await??;
    let editors = Editors::start(&rig, &coordinators, &filled).await?;
    let window = Duration::from_secs(options.seconds);
    sleep(DEAD_AFTER / 3).await;

    let (idle, locked) = editors.during(share_locked(&rig, window)).await?;
    let cores = idle.cores[0] / coordinators.len() as f64;
    println!("{} idle nodes", options.nodes());
    bar(format!("the lock is held {:.1}% of the time, of 5%", 100.0 * locked), locked < 0.05);
    bar(format!("a coordinator takes {cores:.2} cores, of 0.5"), cores < 0.5);

    editors.set_rate(STRIPES_A_SECOND).await;
    println!("{}", Record::HEADING);
    let (nodes, replaced) = (options.nodes(), options.nodes() * 8 / 100);
    stage(&editors, "calm", sleep(window / 2).map(Ok)).await?;
    let join = async {
        rig.stand_ins.start(nodes..nodes + replaced);
        rig.coordinators.until_there_are(nodes + replaced).await
    };
    stage(&editors, &format!("{replaced} nodes join"), join).await?;
    let retire =
        Retire { names: (1..=replaced).map(|nth| name_of(nth * 12)).collect(), undo: false };
    let retire = Idempotent(any.call(&GetStamp { is_exact: false }).await?.key, retire, None);
    stage(&editors, "as many are retired", async { Ok(any.call(&retire).await??) }).await?;
    let took =
        stage(&editors, "a plan", async { Ok(any.call(&PlanEpoch).await.map(drop)?) }).await?;
    bar(format!("it takes {took:.1?}, of 5 s"), took < Duration::from_secs(5));
    let switch = async {
        any.call(&Advance::default()).await?;
        sleep(window / 2).map(Ok).await
    };
    stage(&editors, "the switch, and the nodes' reports", switch).await?;
    rig.stand_ins.have_healed.store(true, Relaxed);
    stage(&editors, "the finish", until("the change to finish", has_finished)).await.map(drop)
}

/// Prints what editors feel of it, and gives the time that it takes.
async fn stage(
    editors: &Editors<'_>,
    name: &str,
    work: impl Future<Output = Result<()>>,
) -> Result<Duration> {
    let timed = async {
        let began = Instant::now();
        let took = work.await.map(|()| began.elapsed());
        // For the calls that it has held up.
        sleep(Duration::from_secs(1)).await;
        took
    };
    let (record, took) = editors.during(timed).await?;
    println!("{name}, in {took:.1?}: {record}");
    let slowest = record.certifications.iter().chain(&record.commits).max();
    let slowest = slowest.copied().unwrap_or(Duration::MAX);
    let is_met = slowest <= Duration::from_millis(250) && record.failures.is_empty();
    bar(format!("the slowest certificate takes {slowest:.0?}, of 250 ms"), is_met);
    Ok(took)
}

/// Asks the server at random moments.
async fn share_locked(rig: &Rig, window: Duration) -> Result<f64> {
    let mut db = PgConnection::connect(&rig.servers.url()).await?;
    let (began, mut asked, mut locked) = (Instant::now(), 0, 0);
    while began.elapsed() < window {
        sleep(Duration::from_millis(rand::random_range(0..3))).await;
        let is_locked: bool = query_scalar(IS_LOCKED).fetch_one(&mut db).await?;
        (asked, locked) = (asked + 1, locked + u32::from(is_locked));
    }
    Ok(f64::from(locked) / f64::from(asked))
}
