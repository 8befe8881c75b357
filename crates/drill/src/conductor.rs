//! One drill, from starting its cluster to the last look at it.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{Arc, mpsc},
    thread::{self, Scope, ScopedJoinHandle, sleep},
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use rand::RngExt;
use testkit::{
    fault::{Kind, Role},
    history::{Manner, NodeState, Setup},
};

use crate::{
    Cluster, Faults, Recorder, Run,
    clients::{Ask, Content, Workload, upload},
    faults::{Injected, network::Firewall},
    operator::Status,
    programs,
    schedule::{
        COORDINATORS, DEAD_AFTER, GATEWAYS, PlannedFault, Round, Schedule, Shape, Stage, Target,
    },
};

pub const HISTORY: &str = "history.jsonl";

/// Turns and sizes: an empty blob, a tiny one, and one of several stripes for each round to move.
const LANDMARKS: &[(u64, u64)] =
    &[(1, 26_000_001), (2, 0), (3, 1), (40, 1_440_000), (60, 25_000_000)];
/// Shared among the nodes, this makes a change last a few seconds: long enough to be hit.
const FLEET_REPAIR_RATE: u64 = 80_000_000;
const CALM: Duration = Duration::from_secs(2);
/// How long the cluster has to notice that a node is disabled.
const NOTICE: Duration = Duration::from_secs(15);
/// The catalog workload's timeout: short, so that some writes are abandoned while they run.
const CATALOG_TIMEOUT: Duration = Duration::from_secs(3);
/// The one whose links go bad.
const POORLY_LINKED: Target = (Role::Gateway, 0);

/// Runs the drill in `dir`, and leaves its history there. The caller ends the processes.
pub fn conduct(
    program: PathBuf,
    dir: &Path,
    seed: u64,
    kinds: &[Kind],
    ledger: Option<&str>,
) -> Result<()> {
    let schedule = Schedule::new(seed, kinds);
    let recorder = Arc::new(Recorder::to_file(&dir.join(HISTORY))?);
    let cluster = Arc::new(Cluster::new(program, dir.join("cluster"), recorder));
    start(&cluster, schedule.shape, ledger)?;
    if kinds.contains(&Kind::BadLink) {
        cluster.move_to_own_group(&name(POORLY_LINKED))?;
    }
    let setup = Setup {
        coordinators: COORDINATORS,
        dead_after: DEAD_AFTER.as_secs_f64(),
        notice: Some(NOTICE.as_secs_f64()),
        ..Setup::default()
    };
    let run = Run::begin(cluster.clone(), setup)?;
    let workload = Workload {
        seed,
        // Even the smallest blob costs a sliver on every shard.
        uploads_per_second: if schedule.shape.shards < 1000 { 8.0 } else { 3.0 },
        reads_per_second: 20.0,
        sizes: 100..=1_500_000,
        landmarks: LANDMARKS,
    };
    run.start_load(workload, Some(CATALOG_TIMEOUT));

    let faults = Faults::new(cluster, dir.join("attic"));
    let (turns, lasting) = Default::default();
    let conductor = Conductor { schedule, run: &run, faults, turns, lasting };
    let played = conductor.play().and_then(|()| run.audit()).and_then(|()| run.fsck());
    run.end(played.is_ok()).and(played)
}

fn start(cluster: &Cluster, shape: Shape, ledger: Option<&str>) -> Result<()> {
    let Shape { nodes, shards, tolerate, column } = shape;
    let code = column.map_or("redstuff".into(), |column| format!("grid --grid-column {column}"));
    let mut up = cluster.local(&format!(
        "up --detach --nodes {nodes} --shards {shards} --tolerate {tolerate} --code {code} \
         --gateways {GATEWAYS} --coordinators {COORDINATORS} \
         --repair-rate {}KB --dead-after {DEAD_AFTER:?} --delete-after 0s",
        FLEET_REPAIR_RATE / nodes as u64 / 1000
    ));
    programs::run(up.args(ledger.into_iter().flat_map(|url| ["--ledger", url]))).map(drop)
}

struct Conductor<'a> {
    schedule: Schedule,
    run: &'a Run,
    faults: Faults,
    /// A process has one fault at a time. Each fault waits until the one before it has hung up.
    turns: Mutex<BTreeMap<Target, mpsc::Receiver<()>>>,
    /// The faults that were left in place, and since when.
    lasting: Mutex<BTreeMap<Target, (Injected, Instant)>>,
}

type Dealing<'scope> = Vec<ScopedJoinHandle<'scope, Result<()>>>;

impl Conductor<'_> {
    fn play(&self) -> Result<()> {
        sleep(CALM);
        let mut leaving = BTreeSet::new();
        thread::scope(|scope| {
            let mut across_rounds = vec![];
            for (number, round) in self.schedule.rounds.iter().enumerate() {
                self.run.cluster.add(round.joining.len())?;
                self.back_up(number)?;
                let stale =
                    round.planned_faults.iter().filter(|planned| planned.kind == Kind::Stale);
                across_rounds.extend(stale.map(|planned| scope.spawn(|| self.hold_up(planned))));
                self.round(number, &mut leaving).with_context(|| format!("round {number}"))?;
            }
            join(across_rounds)
        })?;
        // A leaver is kept for as long as its successor is down, which by now none is.
        let is_empty = |status: &Status| leaving.iter().all(|&node| is_spare(status, node));
        self.run.until("the leavers and the disabled nodes to be replaced", is_empty)?;
        self.unplug(&mut leaving)
    }

    /// Copies the disks that this round or the next will roll back, so that some are an epoch old.
    fn back_up(&self, number: usize) -> Result<()> {
        let rounds = &self.schedule.rounds[number..];
        let planned_faults = rounds.iter().take(2).flat_map(|round| &round.planned_faults);
        let mut due = planned_faults
            .filter(|it| it.kind == Kind::Rollback && it.target.1 < rounds[0].joining.end);
        due.try_for_each(|planned| self.faults.back_up(&name(planned.target)))
    }

    fn round(&self, number: usize, leaving: &mut BTreeSet<usize>) -> Result<()> {
        let (run, round) = (self.run, &self.schedule.rounds[number]);
        run.until("the new nodes to join", |status| status.nodes.len() >= round.joining.end)?;
        self.retire(round, &[])?;
        leaving.extend(round.leaving.iter().filter(|_| !round.reversed).chain(&round.disabled));
        self.wait_for_notice(round);

        thread::scope(|scope| {
            let mut dealing = self.deal(scope, round, Stage::Calm);
            sleep(CALM);
            dealing.extend(self.deal(scope, round, Stage::Switch));
            let mut epoch = run.advance(&[])?;
            dealing.extend(self.deal(scope, round, Stage::Heal));
            if round.reversed {
                sleep(Duration::from_millis(700));
                self.retire(round, &["--undo"])?;
                epoch = run.advance(&["--supersede"])?;
            }
            let finished = |status: &Status| status.epoch >= epoch && !status.changing;
            run.until(&format!("the change to epoch {epoch} to finish"), finished)?;
            dealing.extend(self.deal(scope, round, Stage::Release));
            self.unplug(leaving).and(join(dealing))
        })?;
        self.check_shares();
        number
            .checked_sub(1)
            .map_or(Ok(()), |before| self.heal_ailing(&self.schedule.rounds[before]))
    }

    fn retire(&self, round: &Round, flags: &[&str]) -> Result<()> {
        let names: Vec<_> = round.leaving.iter().map(|&node| name((Role::Node, node))).collect();
        let mut args = [&["retire"], flags].concat();
        args.extend(names.iter().map(String::as_str));
        if names.is_empty() { Ok(()) } else { self.run.operator.command(&args).map(drop) }
    }

    /// Nobody tells the cluster which nodes are disabled. It gets the time to find out.
    fn wait_for_notice(&self, round: &Round) {
        let since = |node: &usize| Some(self.lasting.lock().get(&(Role::Node, *node))?.1);
        if let Some(latest) = round.disabled.iter().filter_map(since).max() {
            sleep(NOTICE.saturating_sub(latest.elapsed()));
        }
    }

    /// Ends this round's lasting faults that leave a node of some use, and so perhaps in place.
    fn heal_ailing(&self, round: &Round) -> Result<()> {
        let ails = |it: &&PlannedFault| {
            it.lasts.is_none() && it.target.0 == Role::Node && !it.kind.disables()
        };
        for planned in round.planned_faults.iter().filter(ails) {
            let fault = self.lasting.lock().remove(&planned.target);
            fault.map_or(Ok(()), |(fault, _)| self.faults.heal(fault))?;
        }
        Ok(())
    }

    fn deal<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        round: &'scope Round,
        stage: Stage,
    ) -> Dealing<'scope> {
        let due =
            round.planned_faults.iter().filter(|it| it.stage == stage && it.kind != Kind::Stale);
        let deal = |planned: &'scope PlannedFault| {
            let (before, _turn) = self.queue(planned.target);
            scope.spawn(move || {
                let _turn = _turn;
                sleep(planned.delay);
                before();
                self.strike(planned)
            })
        };
        due.map(deal).collect()
    }

    /// Returns what waits for the turn, and what ends it when dropped.
    fn queue(&self, target: Target) -> (impl FnOnce() + Send + use<>, mpsc::Sender<()>) {
        let (turn, ended) = mpsc::channel();
        let before = self.turns.lock().insert(target, ended);
        (move || before.into_iter().for_each(|before| _ = before.recv()), turn)
    }

    fn strike(&self, planned: &PlannedFault) -> Result<()> {
        let (victim, dice) = (name(planned.target), &mut planned.dice.clone());
        if self.lasting.lock().contains_key(&planned.target) {
            return Ok(());
        }
        let fault = match planned.kind {
            Kind::BadLink => self.faults.cut_off(&name(POORLY_LINKED), planned.kind, &[victim])?,
            // A node or two stay in touch, so that the coordinators aren't wholly blind.
            Kind::Split => {
                let nodes = self.run.cluster.listing()?.names(Role::Node);
                self.faults.cut_off(&victim, planned.kind, &nodes[dice.random_range(0..3)..])?
            }
            kind => self.faults.inject(&victim, kind, dice)?,
        };
        let Some(lasts) = planned.lasts else {
            self.lasting.lock().insert(planned.target, (fault, Instant::now()));
            return Ok(());
        };
        sleep(lasts);
        self.faults.heal(fault)
    }

    /// Lets a gateway gather acknowledgements for an upload but not certify it, and freezes it so.
    fn hold_up(&self, planned: &PlannedFault) -> Result<()> {
        let (cluster, gateway) = (&self.run.cluster, [name(planned.target)]);
        let content = Content { key: planned.dice.clone().random(), size: 100_000 };
        let upload = |content| {
            let blob = self.run.clients.catalog.add(content);
            self.run.ask(Ask::retried(upload(&blob, Manner::Plain)).via(planned.target.1));
        };
        sleep(planned.delay);
        // A first upload makes sure that it has a lease, and its connections open.
        upload(content.first_half());
        let mut coordinators = cluster.listing()?.processes;
        coordinators.retain(|process| process.role == Role::Coordinator);
        let cut = |it: &_| Firewall::open_connections(it, &coordinators);
        let fault = self.faults.inject_by(&gateway[0], Kind::Stale, cut)?;
        thread::scope(|scope| {
            scope.spawn(|| upload(content));
            sleep(Duration::from_millis(500));
            cluster.freeze(&gateway)?;
            sleep(planned.lasts.unwrap_or_default());
            self.faults.heal(fault).and_then(|()| cluster.thaw(&gateway))
        })
    }

    /// Does what an operator may to the nodes that `status` no longer needs: kills and wipes them.
    fn unplug(&self, leaving: &mut BTreeSet<usize>) -> Result<()> {
        let status = self.run.status();
        for node in leaving.extract_if(.., |&node| is_spare(&status, node)) {
            let (wait, _turn) = self.queue((Role::Node, node));
            wait();
            self.lasting.lock().remove(&(Role::Node, node));
            self.faults.wipe(&[name((Role::Node, node))])?;
        }
        Ok(())
    }

    /// The schedule counts on even shares. If they aren't, a violation may be the drill's fault.
    fn check_shares(&self) {
        let (status, share) = (self.run.status(), self.schedule.shape.share());
        if let Some(node) = status.nodes.iter().find(|node| node.shards > share) {
            let (name, shards, epoch) = (&node.name, node.shards, status.epoch);
            self.run.cluster.recorder.remark(format!(
                "in epoch {epoch} {name} had {shards} shards, not {share}: faults may exceed f"
            ));
        }
    }
}

/// As a local cluster names its processes.
fn name((role, number): Target) -> String {
    format!("{role}-{number}")
}

/// Whether a node is retired or, if nobody has retired it, has been relieved of all its shards.
fn is_spare(status: &Status, number: usize) -> bool {
    let name = name((Role::Node, number));
    let mut nodes = status.nodes.iter().filter(|node| node.name == name);
    nodes.any(|it| if it.leaving { it.state == NodeState::Retired } else { it.shards == 0 })
}

fn join(dealing: Dealing) -> Result<()> {
    dealing
        .into_iter()
        .try_for_each(|thread| thread.join().expect("a fault's thread doesn't panic"))
}
