//! One drill, from starting its cluster to the last look at it.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result};
use futures::{FutureExt, future::try_join_all};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
    try_join,
};
use tokio_util::sync::CancellationToken;

use crate::{
    clerks::Clerks,
    cluster::{Cluster, Listing},
    faults::Saboteur,
    history::{Event, Recorder, now},
    load::{Load, Workload},
    operator::{Fsck, Operator, Status},
    schedule::{COORDINATORS, Kind, Role, Round, Schedule, Stage},
};

pub const HISTORY: &str = "history.jsonl";

/// Turns and sizes: an empty blob, a tiny one, and one of several stripes for each round to move.
const LANDMARKS: &[(u64, u64)] =
    &[(1, 26_000_001), (2, 0), (3, 1), (40, 1_440_000), (60, 25_000_000)];
/// Shared among the nodes, this makes a change last a few seconds: long enough to be hit.
const FLEET_REPAIR_RATE: u64 = 80_000_000;
const CALM: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// How long the drill waits for what should have happened long before.
const PATIENCE: Duration = Duration::from_secs(60);

/// Runs the drill in `dir`, and leaves its history there. The caller ends the processes.
pub async fn conduct(
    program: PathBuf,
    dir: &Path,
    seed: u64,
    kinds: &[Kind],
    ledger: Option<&str>,
) -> Result<()> {
    let locks = ledger.is_none_or(|url| !url.starts_with("postgres"));
    let schedule = Schedule::new(seed, kinds, locks);
    let recorder = Arc::new(Recorder::new(Some(&dir.join(HISTORY)))?);
    let rate = FLEET_REPAIR_RATE / schedule.shape.nodes as u64;
    let cluster =
        Cluster::up(program.clone(), dir.join("cluster"), schedule.shape, rate, ledger).await?;
    recorder.record(Event::Ledger { coordinators: COORDINATORS, locks });

    let Listing { access, s3, .. } = cluster.listing()?;
    let load = Load::new(&access, 6, recorder.clone())?;
    let operator = Operator::new(program, access.clone());
    let clerks = Clerks::hire(&operator, access, s3, recorder.clone(), seed).await?;
    let status = watch::Sender::new(operator.status().await?);
    let saboteur = Saboteur {
        cluster: &cluster,
        load: &load,
        recorder: &recorder,
        status: status.subscribe(),
        attic: dir.join("attic"),
        turns: Default::default(),
    };
    let conductor = Conductor {
        schedule,
        cluster: &cluster,
        operator: &operator,
        recorder: &recorder,
        status: &status,
        saboteur,
    };

    let workload = Workload {
        seed,
        // Even the smallest blob costs a sliver on every shard.
        uploads_per_second: if conductor.schedule.shape.shards < 1000 { 8.0 } else { 3.0 },
        reads_per_second: 20.0,
        sizes: 100..=1_500_000,
        landmarks: LANDMARKS,
    };
    let stop = CancellationToken::new();
    let editors = tokio::spawn(load.clone().open_loop(workload, stop.clone()));
    let drill = async {
        let play = async { conductor.play().await.inspect(|()| stop.cancel()) };
        try_join!(play, clerks.work(stop.clone()).map(Ok))?;
        editors.await?;
        // Before `fsck`, which could set off repairs that reads should not need.
        load.audit(&operator).await?;
        clerks.audit().await;
        conductor.fsck().await
    };
    let ended = tokio::select! {
        ended = drill => ended,
        failed = conductor.watch_processes() => failed,
        never = operator.follow(LOOK_EVERY, &recorder, &status) => never,
    };
    conductor.count_the_dead()?;
    ended.map(|()| recorder.record(Event::Ended))
}

struct Conductor<'a> {
    schedule: Schedule,
    cluster: &'a Cluster,
    operator: &'a Operator,
    recorder: &'a Recorder,
    status: &'a watch::Sender<Status>,
    saboteur: Saboteur<'a>,
}

impl Conductor<'_> {
    async fn play(&self) -> Result<()> {
        let rounds = &self.schedule.rounds;
        let current = watch::Sender::new(None);
        let in_turn = async {
            sleep(CALM).await;
            let mut leaving = BTreeSet::new();
            for (number, round) in rounds.iter().enumerate() {
                self.cluster.add(round.joining.len()).await?;
                self.back_up(number).await?;
                current.send_replace(Some(number));
                self.round(round, &mut leaving).await.with_context(|| format!("round {number}"))?;
            }
            // A leaver is kept for as long as its successor is down, which by now none is.
            let names = self.names(leaving.iter())?;
            let retired = |status: &Status| {
                status.nodes.iter().all(|node| node.is_retired() || !names.contains(&node.name))
            };
            self.until("the leavers to be retired", retired).await?;
            self.unplug_retired(&mut leaving).await
        };
        let across_rounds = rounds.iter().enumerate().flat_map(|(number, round)| {
            let current = &current;
            round.blows.iter().filter(|blow| blow.kind == Kind::Stale).map(move |blow| async move {
                current.subscribe().wait_for(|&current| current >= Some(number)).await?;
                self.saboteur.deal(blow).await
            })
        });
        try_join!(in_turn, try_join_all(across_rounds)).map(drop)
    }

    /// Copies the disks that this round or the next will roll back, so that some are an epoch old.
    async fn back_up(&self, number: usize) -> Result<()> {
        let rounds = &self.schedule.rounds[number..];
        let blows = rounds.iter().take(2).flat_map(|round| &round.blows);
        for blow in
            blows.filter(|it| it.kind == Kind::Rollback && it.target.1 < rounds[0].joining.end)
        {
            self.saboteur.back_up(blow.target.1).await?;
        }
        Ok(())
    }

    async fn round(&self, round: &Round, leaving: &mut BTreeSet<usize>) -> Result<()> {
        let deal = |stage| {
            let due =
                round.blows.iter().filter(move |it| it.stage == stage && it.kind != Kind::Stale);
            try_join_all(due.map(|blow| self.saboteur.deal(blow)))
        };
        let leavers = self.names(round.leaving.iter())?;
        let retire = async |flags: &[&str]| {
            let names = leavers.iter().map(String::as_str);
            let args: Vec<_> =
                ["retire"].into_iter().chain(flags.iter().copied()).chain(names).collect();
            self.operator.order(&args).await
        };
        self.until("the new nodes to join", |status| status.nodes.len() >= round.joining.end)
            .await?;
        retire(&[]).await?;
        leaving.extend(round.leaving.iter().filter(|_| !round.reversed));

        let mut finish = async |mut epoch| {
            if round.reversed {
                sleep(Duration::from_millis(700)).await;
                retire(&["--undo"]).await?;
                epoch = self.advance(epoch, &["--supersede"]).await?;
            }
            let finished = |status: &Status| status.epoch >= epoch && !status.changing;
            self.until(&format!("the change to epoch {epoch} to finish"), finished).await?;
            try_join!(deal(Stage::Release), self.unplug_retired(leaving)).map(drop)
        };
        let change = async {
            sleep(CALM).await;
            let from = self.status.borrow().epoch;
            let switch = async {
                let epoch = self.advance(from, &[]).await?;
                try_join!(deal(Stage::Heal), finish(epoch))
            };
            try_join!(deal(Stage::Switch), switch)
        };
        try_join!(deal(Stage::Calm), change)?;
        self.check_shares();
        Ok(())
    }

    /// Starts a change, and returns its epoch.
    async fn advance(&self, from: u64, flags: &[&str]) -> Result<u64> {
        let (epoch, bound_seconds) = (from + 1, self.operator.plan().await?.bound_seconds);
        self.operator
            .order(&[&["epoch", "advance", "--from", &from.to_string()], flags].concat())
            .await?;
        self.recorder.record(Event::Planned { epoch, bound_seconds });
        Ok(epoch)
    }

    async fn unplug_retired(&self, leaving: &mut BTreeSet<usize>) -> Result<()> {
        let status = self.status.borrow().clone();
        let mut retired = vec![];
        for (&node, name) in leaving.iter().zip(self.names(leaving.iter())?) {
            if status.nodes.iter().any(|it| it.name == name && it.is_retired()) {
                retired.push(node);
            }
        }
        leaving.retain(|node| !retired.contains(node));
        try_join_all(retired.into_iter().map(|node| self.saboteur.unplug(node))).await.map(drop)
    }

    /// The schedule counts on even shares. If they aren't, a violation may be the drill's fault.
    fn check_shares(&self) {
        let (status, share) = (self.status.borrow(), self.schedule.shape.share());
        if let Some(node) = status.nodes.iter().find(|node| node.shards > share) {
            let (name, shards, epoch) = (&node.name, node.shards, status.epoch);
            let text = format!(
                "in epoch {epoch} {name} had {shards} shards, not {share}: faults may exceed f"
            );
            self.recorder.record(Event::Remark { text });
        }
    }

    /// Gives the cluster time to mend what it has missed, and what `fsck` itself finds.
    async fn fsck(&self) -> Result<()> {
        let deadline = Instant::now() + PATIENCE;
        loop {
            let Fsck { blobs, degraded, unreadable } = self.operator.fsck().await?;
            if degraded == 0 || unreadable > 0 || Instant::now() > deadline {
                self.recorder.record(Event::Fsck { blobs, degraded, unreadable });
                return Ok(());
            }
            sleep(Duration::from_secs(1)).await;
        }
    }

    async fn watch_processes(&self) -> Result<()> {
        loop {
            self.count_the_dead()?;
            sleep(LOOK_EVERY).await;
        }
    }

    fn count_the_dead(&self) -> Result<()> {
        for name in self.cluster.newly_dead()? {
            self.recorder.record(Event::Died { at: now(), name });
        }
        Ok(())
    }

    async fn until(&self, what: &str, done: impl FnMut(&Status) -> bool) -> Result<()> {
        let mut status = self.status.subscribe();
        let waited = timeout(PATIENCE, status.wait_for(done)).await;
        waited.with_context(|| format!("waited {PATIENCE:?} for {what}"))??;
        Ok(())
    }

    fn names<'a>(&self, nodes: impl Iterator<Item = &'a usize>) -> Result<Vec<String>> {
        nodes.map(|&node| Ok(self.cluster.find((Role::Node, node))?.name)).collect()
    }
}
