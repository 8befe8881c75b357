//! The database's servers, and a fleet of the archive's size.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use ledger::testing::Postgres;
use nix::{
    sched::{CpuSet, sched_setaffinity},
    unistd::Pid,
};
use protocol::{
    ContentId, Secret,
    fleet::Fleet,
    to_coordinator::{Advance, GetStatus, Lookup, Watch},
};
use sqlx::{Connection, PgConnection, query_scalar, raw_sql};
use tempfile::TempDir;
use tokio::time::sleep;
use wire::{AnyOf, Network};

use crate::{
    Options,
    nodes::{CAPACITY, StandIns, domain_of},
    programs::{Program, free_address},
};

pub const SECRET: Secret = Secret([1; 32]);
pub const PRIMARYS_CORES: usize = 4;

/// As docs/ledger.md recommends, but for the sizes, which suit a smaller disk.
const SETTINGS: &str = "-c shared_buffers=2GB -c max_wal_size=1500MB \
                        -c autovacuum_naptime=10s -c autovacuum_max_workers=6";

pub struct Servers {
    pub standby: Arc<Postgres>,
    primary: Postgres,
}

impl Servers {
    /// Keeps this thread, and whatever it starts from now on, off the primary's cores.
    pub fn start() -> Result<Servers> {
        let run_on = |cores: std::ops::Range<usize>| {
            let mut set = CpuSet::new();
            cores.into_iter().try_for_each(|core| set.set(core))?;
            sched_setaffinity(Pid::from_raw(0), &set).context("this takes more than four cores")
        };
        run_on(0..PRIMARYS_CORES)?;
        let primary = Postgres::start_with(SETTINGS);
        run_on(PRIMARYS_CORES..CpuSet::count())?;
        Ok(Servers { standby: Arc::new(primary.standby()), primary })
    }

    pub fn url(&self) -> String {
        self.primary.url()
    }

    pub async fn execute(&self, sql: &'static str) -> Result<()> {
        raw_sql(sql).execute(&mut PgConnection::connect(&self.url()).await?).await?;
        Ok(())
    }

    pub async fn number(&self, select: &'static str) -> Result<i64> {
        Ok(query_scalar(select).fetch_one(&mut PgConnection::connect(&self.url()).await?).await?)
    }
}

pub struct Rig {
    pub servers: Servers,
    /// As it was founded.
    pub fleet: Fleet,
    pub stand_ins: StandIns,
    pub coordinators: Coordinators,
    /// One of the fleet, which is real. It runs only while it is being measured.
    pub veteran: RealNode,
}

pub struct Coordinators {
    pub addresses: Vec<String>,
    pub any: AnyOf,
    ledger: String,
    dir: Arc<TempDir>,
}

pub struct RealNode {
    name: String,
    address: String,
    metrics: String,
    coordinators: String,
    dir: Arc<TempDir>,
}

impl Rig {
    /// Leaves no coordinator running.
    pub async fn found(servers: Servers, options: &Options) -> Result<Rig> {
        servers.execute("ALTER SYSTEM SET synchronous_standby_names = '*'").await?;
        servers.execute("SELECT pg_reload_conf()").await?;
        let dir = Arc::new(TempDir::with_prefix("archive-")?);
        fs::write(dir.path().join("secret"), SECRET.reveal())?;
        fs::set_permissions(dir.path().join("secret"), fs::Permissions::from_mode(0o600))?;
        let addresses = vec![free_address()?, free_address()?, free_address()?];
        let any = AnyOf::new(&Network::new(&SECRET.into()), &addresses);
        let coordinators = Coordinators { addresses, any, ledger: servers.url(), dir };

        let _running = coordinators.start(1)?;
        let veteran = coordinators.real_node("veteran")?;
        let _joined = veteran.start()?;
        let stand_ins = StandIns::serve(&coordinators.addresses).await?;
        stand_ins.start(1..options.nodes());
        coordinators.until_there_are(options.nodes()).await?;
        until("the first epoch", async || coordinators.any.call(&Advance::default()).await.is_ok())
            .await?;
        stand_ins.until_loaded().await?;
        let watch = Watch::WHOLE;
        let fleet = Fleet::clone(
            &coordinators
                .any
                .call(&watch)
                .await?
                .and_then(|it| it.whole())
                .context("no view")?
                .fleet,
        );
        Ok(Rig { servers, fleet, stand_ins, coordinators, veteran })
    }
}

impl Coordinators {
    pub fn start(&self, count: usize) -> Result<Vec<Program>> {
        let start = |(nth, address): (usize, &String)| {
            // The nodes are not to count as dead while the ledger is being filled.
            let args = [
                "coordinator",
                "--dead-after=1h",
                "--least-grace=0s",
                "--code=redstuff",
                "--ledger",
                &self.ledger,
                "--listen",
                address,
            ];
            Program::start(self.dir.path(), &format!("coordinator-{nth}"), &args)
        };
        self.addresses.iter().take(count).enumerate().map(start).collect()
    }

    /// Returns once each can say that a blob doesn't exist, which takes the rollback check too.
    pub async fn start_serving(&self, count: usize) -> Result<Vec<Program>> {
        let running = self.start(count)?;
        let serves = async |address: &String| {
            // A new link each time, since one that has failed waits before it dials again.
            let peer = Network::new(&SECRET.into()).peer(address);
            peer.call(&Lookup(ContentId([0; 32]))).await.is_ok()
        };
        let all_serve = async || {
            join_all(self.addresses[..count].iter().map(serves)).await.into_iter().all(|it| it)
        };
        until("the coordinators to serve", all_serve).await?;
        Ok(running)
    }

    pub async fn until_there_are(&self, nodes: usize) -> Result<()> {
        let have_joined =
            async || self.any.call(&GetStatus).await.is_ok_and(|it| it.nodes.len() == nodes);
        until("the nodes to join", have_joined).await
    }

    pub fn real_node(&self, name: &str) -> Result<RealNode> {
        let (address, metrics) = (free_address()?, free_address()?);
        let (coordinators, dir) = (self.addresses.join(","), self.dir.clone());
        Ok(RealNode { name: name.into(), address, metrics, coordinators, dir })
    }
}

impl RealNode {
    /// Its disk is empty, so it lacks every stripe of its volumes.
    pub fn start(&self) -> Result<Program> {
        let RealNode { name, address, metrics, coordinators, dir } = self;
        let flags = format!(
            "node --data-dir {name} --listen {address} --metrics {metrics} \
             --coordinators {coordinators} --domain {} --capacity {CAPACITY}",
            domain_of(0),
        );
        Program::start(dir.path(), name, &Vec::from_iter(flags.split(' ')))
    }

    pub async fn until_it_knows_what_it_lacks(&self) -> Result<()> {
        let knows = async || {
            let page = reqwest::get(format!("http://{}/metrics", self.metrics)).await.ok()?;
            let page = page.text().await.ok()?;
            let gauge = |name: &str| -> Option<f64> {
                page.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
            };
            let loading = gauge("shardtide_live_sets_loading")?;
            Some(loading == 0.0 && gauge("shardtide_missing_slivers")? > 0.0)
        };
        until("a node to know what it lacks", async || knows().await == Some(true)).await
    }
}

pub async fn until(what: &str, mut has_come: impl AsyncFnMut() -> bool) -> Result<()> {
    let began = Instant::now();
    while !has_come().await {
        if began.elapsed() > Duration::from_secs(200) {
            bail!("gave up waiting for {what}");
        }
        sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}
