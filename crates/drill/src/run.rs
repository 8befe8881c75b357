//! A run: a cluster that is watched and put under load, from its beginning to the last look at it.

use std::{
    sync::Arc,
    thread::sleep,
    time::{Duration, Instant},
};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use testkit::history::{Blob, Conditions, Event, Setup};
use tokio::runtime::{Builder, Runtime};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    clients::{
        Ask, Clients, Reply, Workload,
        catalog_workload::{self, CatalogWorkload},
        editors::Editors,
        read,
    },
    cluster::Cluster,
    operator::{Fsck, Operator, Status},
    programs::{Repeated, wait_for},
    recorder::{Recorder, now},
};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long a run waits for what should have happened long before.
const TIMEOUT: Duration = Duration::from_secs(60);

/// By how much uploads may multiply a bound between the plan and the advance: at a low repair rate
/// each adds seconds. The judge goes by the plan's all the same.
const BOUND_DRIFT: f64 = 1.25;
/// For one change. A node's health changes only now and then, so any more show a bound that wavers.
const MOST_REPLANS: usize = 3;
const OVER_BOUND: &str = "which is over --max-bound";

pub struct Run {
    pub cluster: Arc<Cluster>,
    pub operator: Arc<Operator>,
    pub clients: Arc<Clients>,
    watcher: Watcher,
    _undertaker: Repeated,
    load: Mutex<Option<Load>>,
    runtime: Runtime,
}

struct Load {
    stop: CancellationToken,
    tasks: TaskTracker,
    catalog_workload: Arc<CatalogWorkload>,
}

impl Run {
    /// Sets the grace period to nothing. From here on it records the cluster's status, and any
    /// process that ends by itself.
    pub fn begin(cluster: Arc<Cluster>, setup: Setup) -> Result<Run> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (operator, recorder) = (Arc::new(cluster.operator()?), cluster.recorder.clone());
        let clients = Arc::new(Clients::of(&cluster.listing()?, 6, recorder.clone())?);
        let Status { shards, tolerate, .. } = operator.status()?;
        recorder.record(Event::Began(Setup { shards, tolerate, ..setup }));
        runtime.block_on(catalog_workload::prepare(&clients, &operator))?;

        let watcher = Watcher::start(operator.clone(), recorder, LOOK_EVERY);
        let watched = cluster.clone();
        let _undertaker = Repeated::every(LOOK_EVERY, move || _ = watched.record_deaths());
        let run =
            Run { cluster, operator, clients, watcher, _undertaker, load: None.into(), runtime };
        run.until("a status", |status| status.epoch > 0).map(|()| run)
    }

    /// Starts the editors and the catalog workload. `timeout` is for the latter's writes.
    pub fn start_load(&self, workload: Workload, timeout: Option<Duration>) {
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let editors = Editors::new(self.clients.clone());
        let catalog_workload =
            CatalogWorkload::new(self.clients.clone(), editors.clone(), workload.seed, timeout);
        tasks.spawn_on(editors.open_loop(workload, stop.clone()), self.runtime.handle());
        tasks.spawn_on(catalog_workload.clone().work(stop.clone()), self.runtime.handle());
        tasks.close();
        *self.load.lock() = Some(Load { stop, tasks, catalog_workload });
    }

    /// Waits for what is under way, and has the catalog workload check and drop all its references.
    pub fn stop_load(&self) {
        let Some(Load { stop, tasks, catalog_workload }) = self.load.lock().take() else { return };
        stop.cancel();
        self.block_on(tasks.wait());
        self.block_on(catalog_workload.audit());
    }

    pub fn ask(&self, ask: Ask) -> Reply {
        self.block_on(self.clients.ask(ask))
    }

    pub fn block_on<T>(&self, work: impl Future<Output = T>) -> T {
        self.runtime.block_on(work)
    }

    /// Records that these conditions held for as long as `work` ran.
    pub fn period<T>(&self, conditions: Conditions, work: impl FnOnce() -> T) -> T {
        let (from, result) = (now(), work());
        self.cluster.recorder.record(Event::Period { from, to: now(), conditions });
        result
    }

    /// The latest that was recorded.
    pub fn status(&self) -> Status {
        self.watcher.latest.lock().clone()
    }

    pub fn until(&self, what: &str, mut done: impl FnMut(&Status) -> bool) -> Result<()> {
        wait_for(what, TIMEOUT, || done(&self.watcher.latest.lock()))
    }

    /// Starts a change, records what its plan promised, and returns its epoch. If the fleet is no
    /// longer as that plan had it, it plans again.
    pub fn advance(&self, flags: &[&str]) -> Result<u64> {
        let from = self.operator.status()?.epoch;
        let (epoch, mut bound_seconds) = (from + 1, self.operator.plan()?.bound_seconds);
        for replans in 0.. {
            let most = format!("{}ms", (1000.0 * bound_seconds * BOUND_DRIFT) as u64);
            let advance = ["epoch", "advance", "--from", &from.to_string(), "--max-bound", &most];
            match self.operator.command(&[&advance, flags].concat()) {
                Ok(_) => break,
                Err(why) if why.to_string().contains(OVER_BOUND) && replans < MOST_REPLANS => {
                    let remark = format!("the change to epoch {epoch} was planned again: {why}");
                    self.cluster.recorder.remark(remark);
                }
                Err(why) => return Err(why),
            }
            // An earlier try may have begun it after all, and this plan would be for the next.
            let plan = self.operator.plan()?;
            if self.operator.status()?.epoch == from {
                bound_seconds = plan.bound_seconds;
            }
        }
        self.cluster.recorder.record(Event::Planned { epoch, bound_seconds });
        Ok(epoch)
    }

    /// Reads every blob that has a reference, and each must be there. But a running load may drop one
    /// of its own first, so those are read as it reads them: the judge knows from when 410 is right.
    pub fn read_all(&self) {
        let workload = self.load.lock().as_ref().map(|load| load.catalog_workload.clone());
        let may_go = |blob: &Blob| workload.as_ref().is_some_and(|it| it.may_drop(blob));
        let (passing, lasting): (Vec<_>, Vec<_>) =
            self.clients.kept().into_iter().partition(may_go);
        let read_passing = passing.iter().map(|blob| self.clients.ask(Ask::retried(read(blob))));
        self.block_on(join_all(read_passing));
        self.block_on(self.clients.audit(lasting.iter().map(read)));
    }

    /// Stops the load, and checks that every blob that should be there is. `fsck` comes last,
    /// since it could set off repairs that reads should not need.
    pub fn audit(&self) -> Result<()> {
        self.stop_load();
        self.read_all();
        self.clients.verify_certificates(&self.operator)
    }

    /// Gives the cluster time to mend what it has missed, and what `fsck` itself finds.
    pub fn fsck(&self) -> Result<()> {
        let deadline = Instant::now() + TIMEOUT;
        loop {
            let Fsck { blobs, degraded, unreadable } = self.operator.fsck()?;
            if degraded == 0 || unreadable > 0 || Instant::now() > deadline {
                self.cluster.recorder.record(Event::Fsck { blobs, degraded, unreadable });
                return Ok(());
            }
            sleep(Duration::from_secs(1));
        }
    }

    /// Records the crashes that it hasn't yet, and that the run has ended if it went `well`.
    pub fn end(&self, well: bool) -> Result<()> {
        self.cluster.record_deaths()?;
        self.cluster.record_panics()?;
        well.then(|| self.cluster.recorder.record(Event::Ended));
        Ok(())
    }
}

/// Records a cluster's status until it is dropped.
pub struct Watcher {
    latest: Arc<Mutex<Status>>,
    _thread: Repeated,
}

impl Watcher {
    pub fn start(operator: Arc<Operator>, recorder: Arc<Recorder>, every: Duration) -> Watcher {
        let latest = Arc::new(Mutex::new(Status::default()));
        let published = latest.clone();
        let _thread = Repeated::every(every, move || {
            let before = published.lock().clone();
            if let Some(status) = operator.sample(&before, &recorder) {
                *published.lock() = status;
            }
        });
        Watcher { latest, _thread }
    }
}
