//! A cluster whose clients record all that they send and get, for the drill's judge.

use std::{
    collections::BTreeSet, fs, ops::Deref, sync::atomic::AtomicBool,
    sync::atomic::Ordering::Relaxed, thread, time::Duration,
};

use drill::{
    Run,
    clients::{Ask, Content, Reply, Workload, upload},
};
use protocol::report::NodeState;
use rand::seq::SliceRandom;
use testkit::{
    history::{Blob, Conditions, Effort, Manner, Operation, Request, Setup, operations},
    judge::Verdict,
};

use super::{Cluster, DEAD_AFTER, Over, draw, eventually, pause, within};

/// The longest that a request may take, with all its retries.
pub const MAX_STALL: Duration = Duration::from_secs(10);
/// How long `status` may take to notice that a node is disabled.
const NOTICE: Duration = Duration::from_secs(20);
/// How long a change is waited for. The judge holds it to its bound.
const CHANGE_TIMEOUT: Duration = Duration::from_secs(60);

/// How long healing is waited for.
const HEALING: Duration = Duration::from_secs(90);
/// For how long a read that must succeed may be put off, even beyond f.
const AUDIT_PUT_OFF: f64 = 15.0;

/// Each node has 4 shards, so two hold exactly f, and it takes five to lose anything.
const TEN_NODES: &str = "--nodes 10 --shards 40 --tolerate 8";

pub struct Judged {
    pub run: Run,
    cluster: Cluster,
}

impl Deref for Judged {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Judged {
    /// With three gateways and two coordinators, and ten nodes unless the flags say otherwise.
    pub fn up(flags: &str) -> Judged {
        let shape = if flags.contains("--nodes") { "" } else { TEN_NODES };
        let cluster = Cluster::up(&format!("--gateways 3 --coordinators 2 {shape} {flags}"));
        let setup = Setup {
            coordinators: 2,
            dead_after: DEAD_AFTER.as_secs_f64(),
            notice: Some(NOTICE.as_secs_f64()),
            auto_epoch: flags.contains("--auto-epoch"),
            ..Setup::default()
        };
        Judged { run: Run::begin(cluster.driver.clone(), setup).unwrap(), cluster }
    }

    /// Starts the drill's editors and catalog workload, and returns once they have saved a large
    /// blob.
    pub fn start_load(&self) {
        let workload = Workload {
            seed: draw::any(),
            uploads_per_second: 3.0,
            reads_per_second: 10.0,
            sizes: 100..=400_000,
            landmarks: &[(1, 17_000_001), (2, 0)],
        };
        let before = self.status().bytes;
        self.run.start_load(workload, None);
        eventually("the load has begun", || self.status().bytes > before + 17_000_000);
    }

    /// Runs `work` under load, during which nothing may be refused, cut or slow.
    pub fn gently<T>(&self, work: impl FnOnce() -> T) -> T {
        self.start_load();
        self.run.period(Conditions::Gentle, work)
    }

    /// Bytes that have not been uploaded.
    pub fn blob(&self, size: u64) -> Blob {
        self.run.clients.catalog.add(Content { key: draw::any(), size })
    }

    pub fn ask(&self, ask: Ask) -> Reply {
        self.run.ask(ask)
    }

    pub fn once(&self, request: Request) -> Reply {
        self.ask(Ask::once(request))
    }

    /// Tries again after a refusal, and must succeed.
    #[track_caller]
    pub fn must(&self, request: Request) -> Reply {
        let reply = self.ask(Ask::retried(request));
        assert!(reply.is_success(), "{reply:?}");
        reply
    }

    #[track_caller]
    pub fn save(&self, size: u64) -> Blob {
        let blob = self.blob(size);
        self.must(upload(&blob, Manner::Plain));
        blob
    }

    /// A small blob, one of a few MB, and one of over a stripe.
    pub fn masters(&self) -> [Blob; 3] {
        [2000..400_000, 1 << 20..8 << 20, 17 << 20..19 << 20].map(|it| self.save(draw::among(it)))
    }

    /// Every blob that has a reference must be readable now.
    pub fn read_all(&self) {
        self.run.read_all();
    }

    /// Each must succeed.
    pub fn audit(&self, requests: impl IntoIterator<Item = Request>) {
        self.run.block_on(self.run.clients.audit(requests));
    }

    /// So many active nodes, in a random order.
    pub fn victims<const N: usize>(&self) -> [String; N] {
        let mut names = self.in_state(NodeState::Active);
        names.shuffle(&mut draw::dice());
        names[..N].to_vec().try_into().unwrap()
    }

    pub fn in_state(&self, state: NodeState) -> Vec<String> {
        self.status().nodes.into_iter().filter(|it| it.state == state).map(|it| it.name).collect()
    }

    /// Runs `work` during a change. From then on a node is wiped as soon as it shows as retired.
    pub fn during_a_change<T>(&self, work: impl FnOnce() -> T) -> T {
        let epoch = self.run.advance(&[]).unwrap();
        let result = work();
        let mut wiped = BTreeSet::new();
        within(CHANGE_TIMEOUT, "the change finishes", || {
            let status = self.status();
            let retired = status.nodes.into_iter().filter(|it| it.state == NodeState::Retired);
            let names = retired.map(|it| it.name).filter(|name| wiped.insert(name.clone()));
            self.faults.wipe(&Vec::from_iter(names)).unwrap();
            (!status.changing).then_some(())
        });
        self.run.until("it is on record", |it| it.epoch >= epoch && !it.changing).unwrap();
        result
    }

    /// Runs `work` while a change moves next to nothing, beside a trickle of uploads.
    pub fn during_a_change_held_up(&self, work: impl FnOnce()) {
        self.operate("repair-rate 10KB").ok();
        self.during_a_change(|| {
            self.meanwhile(&[&|| (self.save(100_000), pause(0.5)).1], work);
            self.operate("repair-rate 50MB").ok();
        });
    }

    /// Runs a command that stops every process and starts it again.
    pub fn restarting_everything<T>(&self, command: impl FnOnce() -> T) -> T {
        self.driver.terminate(&self.names()).unwrap();
        command()
    }

    /// Runs `work` at a repair rate that would take so many seconds to fill the fullest node.
    pub fn with_repair_taking<T>(&self, seconds: u64, work: impl FnOnce() -> T) -> T {
        // `status` is a heartbeat behind.
        let stored = |name: &String| self.gauge(name, "stored_bytes", "");
        let fullest = self.in_state(NodeState::Active).iter().map(stored).max().unwrap();
        self.operate(&format!("repair-rate {}KB", (fullest / seconds / 1000).max(10))).ok();
        let result = work();
        self.operate("repair-rate 50MB").ok();
        result
    }

    /// Runs `work` while each job is done again and again.
    pub fn meanwhile<T>(&self, jobs: &[&(dyn Fn() + Sync)], work: impl FnOnce() -> T) -> T {
        let over = AtomicBool::new(false);
        thread::scope(|scope| {
            let _end = Over(&over);
            for job in jobs {
                scope.spawn(|| {
                    while !over.load(Relaxed) {
                        job();
                        thread::sleep(Duration::from_millis(50));
                    }
                });
            }
            work()
        })
    }

    /// Coming back doesn't undo a failure, so more failures need a new epoch.
    pub fn recover(&self) {
        self.await_full_margin();
        self.during_a_change(|| ());
    }

    pub fn await_full_margin(&self) {
        let mut last_seen = None;
        within(HEALING, "the margin is back", || {
            let status = self.status();
            let seen = (status.epoch, status.changing, status.margin_shards);
            if last_seen.replace(seen) != Some(seen) {
                println!("epoch, changing and margin: {seen:?}, with {:?}", status.warnings);
            }
            (status.margin_shards == status.tolerate as i64 && !status.changing).then_some(())
        });
    }

    pub fn come_clean(&self) {
        let began = std::time::Instant::now();
        within(HEALING, "fsck is clean", || {
            let ran = self.operate("fsck");
            println!("after {:.1?} fsck says: {}", began.elapsed(), ran.stdout.trim());
            (ran.code == 0).then_some(())
        });
    }

    /// Reads everything back, waits for a clean `fsck`, and judges the run.
    #[track_caller]
    pub fn judge(&self) {
        self.run.audit().unwrap();
        self.run.fsck().unwrap();
        self.judge_as_it_is();
    }

    /// For a cluster that can't heal, or that has been read back already.
    #[track_caller]
    pub fn judge_as_it_is(&self) {
        self.run.end(true).unwrap();
        let events = self.driver.recorder.events();
        let verdict = Verdict::of(&events, MAX_STALL);
        if !verdict.broken().is_empty() {
            let name = thread::current().name().unwrap().replace("::", "-");
            let path = format!("{}/{name}.jsonl", env!("CARGO_TARGET_TMPDIR"));
            let lines = events.iter().map(|event| serde_json::to_string(event).unwrap() + "\n");
            fs::write(&path, lines.collect::<String>()).unwrap();
            panic!("{}the history is in {path}\n{verdict}", verdict.breaches());
        }
        let is_audit = |op: &&Operation| {
            op.effort == Effort::Audit && matches!(op.request, Request::Read { .. })
        };
        for op in operations(&events).filter(is_audit) {
            assert!(op.last().began - op.attempts[0].began <= AUDIT_PUT_OFF, "{op:?}");
        }
    }
}
