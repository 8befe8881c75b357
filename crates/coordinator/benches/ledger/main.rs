//! How a coordinator's calls slow down as the ledger grows, on PostgreSQL with 2,000 nodes.
//!
//! ```text
//! TMPDIR=/dev/shm cargo bench -p coordinator --bench ledger -- 100000x39 1000000x39 10000000x3
//! ```
//!
//! Each argument grows the ledger to that many blobs, the new ones with that many stripes each.
//! Calls go over TLS to a real coordinator. The nodes are only names.

mod fill;

use std::{
    collections::BTreeMap,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use coordinator::{Config, Coordinator};
use futures::{StreamExt, TryStreamExt, stream};
use ledger::testing::Postgres;
use protocol::{
    AckKey, Call, Code, ContentId, Incarnation, Lease, NodeId, Root, Secret, Secrets, Session,
    Shard, Stripe, StripeId, Tick, UploadId,
    catalog::{Keep, Keeper, Once, Source},
    fleet::{Fleet, Profile, Settings},
    to_coordinator::*,
};
use sqlx::{Connection, PgConnection, query_scalar};
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{Network, Peer};

const SECRET: Secret = Secret([1; 32]);
const NODES: usize = 2000;
const REPLACED: usize = 160;

/// Each has a lease in every volume, so few of a transaction's stripes share one.
const GATEWAYS: u64 = 16;
const IN_FLIGHT: usize = 256;
const STRIPES_OF_A_MASTER: usize = 39;

#[tokio::main]
async fn main() -> Result<()> {
    let mut steps: Vec<_> = std::env::args().skip(1).filter(|arg| arg != "--bench").collect();
    if steps.is_empty() {
        steps.push("10000x39".into());
    }
    let postgres = Postgres::start_with("-c shared_buffers=2GB");
    let url = postgres.url();
    let founder = Bench::start(&url).await?;
    founder.join(0..NODES).await?;
    founder.peer.call(&Advance::default()).await?;
    let fleet = founder.fleet().await?;
    drop(founder);

    let mut blobs = 0;
    for (week, step) in steps.iter().enumerate() {
        let (total, each) = step.split_once('x').context("expected BLOBSxSTRIPES")?;
        let volumes = fleet.committee.len() as u64;
        let filling = fill::Filling { code: fleet.code, volumes, stripes_each: each.parse()? };
        filling.add(&url, blobs..total.parse()?).await?;
        blobs = total.parse()?;
        let mut db = PgConnection::connect(&url).await?;
        let bytes: i64 =
            query_scalar("SELECT pg_database_size(current_database())").fetch_one(&mut db).await?;
        let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
        println!("\n{step}: {} MB, {} bytes a blob", bytes / 1_000_000, bytes as u64 / blobs);
        print!("load average: {load}");
        measure(&url, blobs, week).await?;
    }
    Ok(())
}

async fn measure(url: &str, blobs: u64, week: usize) -> Result<()> {
    let began = Instant::now();
    let bench = Bench::start(url).await?;
    println!("{:<24} {:.0?}", "start a coordinator", began.elapsed());
    // Nodes that join again are the witnesses that a new coordinator waits for.
    bench.join(week * REPLACED..NODES + (week + 1) * REPLACED).await?;
    while bench.peer.call(&Lookup(ContentId([0; 32]))).await.is_err() {
        tokio::time::sleep(Duration::from_millis(100)).await;
    }

    let mut uploads = bench.uploads(330).await?;
    let singly = uploads.split_off(300);
    let records: Vec<_> = uploads.iter().map(|upload| record(upload)).collect();
    bench.time("certify", singly.into_iter().flatten()).await?;
    let (began, count) = (Instant::now(), uploads.len() * STRIPES_OF_A_MASTER);
    let certify = |call| {
        let peer = bench.peer.clone();
        tokio::spawn(async move { peer.call(&call).await })
    };
    let verdicts = stream::iter(uploads.into_iter().flatten()).map(certify);
    let verdicts: Vec<_> = verdicts.buffer_unordered(IN_FLIGHT).try_collect().await?;
    ensure!(verdicts.iter().all(|verdict| *verdict == Ok(Ok(()))));
    println!("{:<24} {:.0}", "certified a second", count as f64 / began.elapsed().as_secs_f64());
    bench.time("record", records).await?;

    // The first hundred thousand, so that the answers are the same size at every step.
    let known = || fill::blob_id(rand::random_range(..blobs.min(100_000)));
    ensure!(bench.peer.call(&Lookup(known())).await?.is_some());
    bench.time("look up", (0..1000).map(|_| Lookup(known()))).await?;
    bench.time("look up, not found", (0..1000).map(|_| Lookup(ContentId(rand::random())))).await?;

    let names = (week * REPLACED..).take(REPLACED).map(|n| format!("node-{n}")).collect();
    bench.peer.call(&Once::new(Retire { names, undo: false })).await??;
    bench.time("plan", (0..5).map(|_| PlanEpoch)).await?;
    bench.time("switch", [Advance { from: None, supersede: true }]).await
}

fn record(upload: &[Certify]) -> Once<Keep> {
    let stripes = upload.iter().map(|call| call.stripe.id).collect();
    let source = Some(Source { stripes, upload: upload[0].upload, multipart: None, last: None });
    Once::new(Keep { id: ContentId(rand::random()), source, keeper: Keeper::Hold("editor".into()) })
}

/// A coordinator, and a way to call it.
struct Bench {
    peer: Peer,
    _running: DropGuard,
}

impl Bench {
    async fn start(url: &str) -> Result<Bench> {
        let (secrets, dead_after) = (Secrets::from(SECRET), Duration::from_secs(3600));
        let settings = Settings { repair_rate: 50_000_000, dead_after, auto_epoch: None };
        let config = Config { ledger: url.into(), code: Code::new(1000, 100)?, settings };
        let coordinator = Coordinator::open(config, &secrets, Network::new(&secrets)).await?;
        let (listener, stop) = (TcpListener::bind("127.0.0.1:0").await?, CancellationToken::new());
        let peer = Network::new(&secrets).peer(&listener.local_addr()?.to_string());
        tokio::spawn(coordinator.run(listener, stop.clone()));
        Ok(Bench { peer, _running: stop.drop_guard() })
    }

    async fn fleet(&self) -> Result<Fleet> {
        let view = self.peer.call(&Watch { known: Tick(0), at_once: true }).await?;
        Ok(Fleet::clone(&view.context("no view")?.fleet))
    }

    async fn join(&self, nodes: std::ops::Range<usize>) -> Result<()> {
        let joins = stream::iter(nodes).map(async |n| {
            let (name, domain) = (format!("node-{n}"), format!("machine-{}", n / 2));
            let address = format!("{domain}:7420");
            let profile = Profile { name, address, domain, capacity: 60 << 40 };
            let mut join = Join { profile, incarnation: Incarnation(0), witness: None };
            while let Err(next) = self.peer.call(&join).await? {
                join.incarnation = next;
            }
            anyhow::Ok(())
        });
        joins.buffered(IN_FLIGHT).try_collect().await
    }

    /// Leases numbers, and makes the calls that certify this many masters.
    async fn uploads(&self, count: u64) -> Result<Vec<Vec<Certify>>> {
        let (fleet, key) = (self.fleet().await?, AckKey::new(&SECRET));
        let mut gateways = vec![];
        for session in (0..GATEWAYS).map(|_| Session(rand::random())) {
            let wanted = fleet.volumes().collect();
            let renew = Renew { session, leases: vec![], wanted, uploads: vec![], next_upload: 0 };
            let leases = self.peer.call(&renew).await?.leases.into_keys();
            gateways.push((session, leases.map(|l| (l, 0)).collect::<Vec<(Lease, u32)>>()));
        }
        let mut certify = |serial: u64| {
            let (session, leases) = &mut gateways[(serial % GATEWAYS) as usize];
            let drawn = rand::random_range(..leases.len());
            let (lease, taken) = &mut leases[drawn];
            let id = StripeId { volume: lease.volume, number: lease.numbers().start() + *taken };
            *taken += 1;
            let data_len = Stripe::capacity(fleet.code) as u32;
            let stripe = Stripe { id, root: Root(rand::random()), data_len, manifest_len: 0 };
            let mut holders = BTreeMap::<NodeId, Vec<Shard>>::new();
            for (shard, seat) in (0..fleet.code.columns() as u16).zip(fleet.seats(id.volume)) {
                holders.entry(seat.holder).or_default().push(Shard(shard));
            }
            let acks = holders.into_iter().map(|(n, s)| key.vouch(n, fleet.epoch, &stripe, s));
            let upload = UploadId { session: *session, serial };
            Certify { upload, stripe, epoch: fleet.epoch, acks: acks.collect() }
        };
        let upload = |serial| (0..STRIPES_OF_A_MASTER).map(|_| certify(serial)).collect();
        Ok((0..count).map(upload).collect())
    }

    /// Makes the calls one after another.
    async fn time<C: Call>(&self, what: &str, calls: impl IntoIterator<Item = C>) -> Result<()> {
        let mut times = vec![];
        for call in calls {
            let began = Instant::now();
            self.peer.call(&call).await?;
            times.push(began.elapsed());
        }
        times.sort_unstable();
        let (p50, p99) = (times[times.len() / 2], times[times.len() * 99 / 100]);
        println!("{what:<24} p50 {p50:.2?}, p99 {p99:.2?}");
        Ok(())
    }
}
