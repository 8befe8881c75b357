//! `shardtide bench`: the drill's load alone, against any cluster.

use std::{num::NonZeroUsize, ops::RangeInclusive, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use serde_json::json;
use testkit::{
    history::{Event, Setup},
    judge::Verdict,
};
use tokio_util::sync::CancellationToken;

use crate::{
    clients::{Clients, Workload, editors::Editors, read},
    latency::Latencies,
    operator::{Access, Operator, Status},
    recorder::Recorder,
    run::Watcher,
};

/// Often enough to place a change, and seldom enough to cost a large fleet nothing.
const STATUS_EVERY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// How long to keep up the load. Ctrl-C ends it early, with a report
    #[arg(long, default_value = "30s", value_parser = humantime::parse_duration)]
    duration: Duration,
    /// Uploads a minute
    #[arg(long, default_value_t = 400, value_parser = clap::value_parser!(u32).range(1..))]
    uploads: u32,
    /// Reads a minute: mostly ranges, and mostly of new blobs
    #[arg(long, default_value_t = 800)]
    reads: u32,
    /// The sizes of blobs, with each power of two as likely as any other
    #[arg(long, default_value = "1MB..64MB", value_parser = crate::interval::<ByteSize>)]
    sizes: RangeInclusive<ByteSize>,
    /// How many editors share the load, each with a connection that it keeps open
    #[arg(long, default_value = "16")]
    clients: NonZeroUsize,
    /// Have each client work flat out. --uploads and --reads then give only the mix
    #[arg(long)]
    closed_loop: bool,
    /// Repeats a run, bytes and all, so use it on a cluster that hasn't seen it [default: random]
    #[arg(long)]
    seed: Option<u64>,
    /// Record everything here for `shardtide drill check`, and end by reading every blob back
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Answer in JSON
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    access: Access,
}

/// Prints the report. Fails if any answer was one that a cluster must not give.
#[tokio::main]
pub async fn run(args: Args) -> Result<()> {
    let seed = args.seed.unwrap_or_else(|| rand::random::<u32>().into());
    let workload = Workload {
        seed,
        uploads_per_second: f64::from(args.uploads) / 60.0,
        reads_per_second: f64::from(args.reads) / 60.0,
        sizes: args.sizes.start().0..=args.sizes.end().0,
        landmarks: &[],
    };
    let recorder = args.history.as_deref().map(Recorder::to_file).transpose()?;
    let recorder = Arc::new(recorder.unwrap_or_default());
    // As soon as the command line gives a gateway up.
    let lost_after = Duration::from_secs(10);
    let users =
        Arc::new(Clients::new(&args.access, args.clients.get(), lost_after, recorder.clone())?);
    let operator = Arc::new(Operator::new(std::env::current_exe()?, args.access));
    let clients = users.connect().await;
    ensure!(clients > 0, "no gateway answers");
    let Status { shards, tolerate, .. } = operator.status()?;
    recorder.record(Event::Began(Setup { shards, tolerate, ..Setup::default() }));
    let watcher = Watcher::start(operator.clone(), recorder.clone(), STATUS_EVERY);

    let editors = Editors::new(users.clone());
    let stop = CancellationToken::new();
    let timer = async {
        _ = tokio::time::timeout(args.duration, tokio::signal::ctrl_c()).await;
        stop.cancel();
    };
    let work = async {
        match args.closed_loop {
            true => editors.closed_loop(workload, stop.clone()).await,
            false => editors.open_loop(workload, stop.clone()).await,
        }
    };
    tokio::select! {
        _ = async { tokio::join!(timer, work) } => {}
        _ = users.stay_connected() => {}
    }
    drop(watcher);
    if args.history.is_some() {
        users.audit(users.kept().iter().map(read)).await;
        users.verify_certificates(&operator)?;
        recorder.record(Event::Ended);
    }

    let events = recorder.events();
    let verdict = Verdict::of_answers(&events);
    let latencies = Latencies::new(&[events]);
    if args.json {
        let report =
            json!({"seed": seed, "clients": clients, "latency": latencies, "verdict": verdict});
        println!("{report}");
    } else {
        print!("seed {seed}, {clients} clients connected\n{latencies}{verdict}");
    }
    ensure!(verdict.broken().is_empty(), "a promise was broken");
    Ok(())
}
