//! Bringing a local cluster to where uploads work: for the first time, or again.

use std::{
    collections::HashSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail, ensure};
use protocol::{
    Cause, Epoch, Grant, TokenHash,
    catalog::CheckDurable,
    report::{NodeState, Status},
    to_coordinator::{Advance, GetStatus, GrantToken, PreviewEpoch},
};

use super::{
    Shape, TIMEOUT,
    cluster_dir::{ClusterDir, Role, Stage},
    launch::launch,
};
use crate::{
    api::{self, Api, Problem},
    coordinators::{Coordinators, LEDGER_TIMEOUT},
    epoch,
    failure::later,
    process::interruptible,
};

pub async fn up(dir: &Path, shape: &Shape) -> Result<(ClusterDir, Status)> {
    shape.parameters.check(shape.auto_epoch)?;
    shape.s3_domains.check()?;
    let (mut cluster_dir, new) = ClusterDir::open_or_create(dir, shape)?;
    if shape != cluster_dir.shape() && *shape != Shape::default() {
        eprintln!(
            "Warning: this cluster exists, and keeps the settings that it has. `shardtide settings` \
             changes those that can be."
        );
    }
    match interruptible(bring_up(&mut cluster_dir, new)).await {
        Ok(status) => match Coordinators::of(&cluster_dir)?.ask(&CheckDurable {}, TIMEOUT).await? {
            Some(why) => bail!("the cluster is running and can be read, but {why}"),
            None => Ok((cluster_dir, status)),
        },
        Err(error) if new => cluster_dir.discard().await.and(Err(error)),
        Err(error) if error.is::<WrongLedger>() => Err(error),
        Err(error) => Err(error.context("what could start is running, but uploads don't work")),
    }
}

/// Long enough for a gateway to dial nodes that started after it did, and to say so.
const REDIAL: Duration = Duration::from_secs(10);

const FIRST_REPORTS: Duration = Duration::from_secs(2);

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct WrongLedger(String);

fn is_not_its_ledger(stage: Stage, ledger: &Status) -> Option<&'static str> {
    match stage {
        Stage::New => None,
        Stage::Founding(cluster) if cluster == ledger.cluster => None,
        _ if ledger.epoch == Epoch(0) => {
            Some("this cluster has been used, but its ledger is empty")
        }
        Stage::Founding(cluster) | Stage::Founded(cluster) if cluster != ledger.cluster => {
            Some("that ledger belongs to another cluster")
        }
        _ => None,
    }
}

async fn refuse(cluster_dir: &mut ClusterDir, why: &'static str, new: bool) -> Result<Status> {
    ensure!(!new, why);
    // Nothing may join that ledger, or answer from it.
    cluster_dir.stop().await?;
    bail!(WrongLedger(format!(
        "{why}. Bring its own back, or if that is lost, run `shardtide ledger rebuild --dir {}`",
        cluster_dir.dir.display()
    )))
}

pub async fn bring_up(cluster_dir: &mut ClusterDir, new: bool) -> Result<Status> {
    // A cluster that has data is better up in part than not at all.
    let excuse = |outcome: Result<()>| match outcome {
        Err(error) if !new => {
            eprintln!("Warning: {error:#}");
            Ok(())
        }
        outcome => outcome,
    };
    // A coordinator would migrate it, and begin to work on it. One that is away is judged below.
    if let Some(url) = &cluster_dir.shape().ledger
        && let Ok(Some(owner)) = ::ledger::owner_of(url).await
        && match cluster_dir.stage() {
            Stage::Founding(ours) | Stage::Founded(ours) => ours != owner,
            Stage::New => new,
            Stage::FoundedEarlier => false,
        }
    {
        return refuse(cluster_dir, "that ledger belongs to another cluster", new).await;
    }
    let coordinators = Coordinators::of(cluster_dir)?;
    excuse(
        launch(cluster_dir, &cluster_dir.all(Role::Coordinator))
            .await?
            .wait(LEDGER_TIMEOUT)
            .await?
            .all_ready(),
    )?;
    let before = coordinators.ask(&GetStatus, LEDGER_TIMEOUT).await?;
    cluster_dir.check_has_coordinator()?;
    ensure!(!new || before.epoch == Epoch(0), "that ledger belongs to another cluster");
    let founding = before.epoch == Epoch(0);
    if let Some(why) = is_not_its_ledger(cluster_dir.stage(), &before) {
        return refuse(cluster_dir, why, new).await;
    }

    let retired = before.nodes.iter().filter(|node| node.state == NodeState::Retired);
    let retired: HashSet<_> = retired.map(|node| &node.name).collect();
    let mut rest = [cluster_dir.all(Role::Gateway), cluster_dir.all(Role::Node)].concat();
    rest.retain(|&index| !retired.contains(&cluster_dir.process(index).name));
    cluster_dir.move_ousted_gateways().await?;
    let launched = launch(cluster_dir, &rest).await?.wait(TIMEOUT).await?.all_ready();
    let have_all_joined = launched.is_ok();
    excuse(launched)?;

    if founding {
        coordinators.grant_token(cluster_dir).await?;
        // A plan that is refused founds nothing, and leaves other flags to be tried.
        coordinators.ask(&PreviewEpoch {}, TIMEOUT).await?;
        cluster_dir.reach(Stage::Founding(before.cluster))?;
        coordinators.ask(&Advance { from: Some(Epoch(0)), ..Advance::default() }, TIMEOUT).await?;
    }
    // Where the directory doesn't say whose it is, only its nodes can.
    if have_all_joined || cluster_dir.stage() != Stage::FoundedEarlier {
        cluster_dir.reach(Stage::Founded(before.cluster))?;
    }
    for gateway in cluster_dir.gateways() {
        let api = cluster_dir.api(std::slice::from_ref(&gateway))?;
        await_ready(&api).await.with_context(|| format!("{gateway} isn't ready"))?;
    }
    if founding {
        await_memos(cluster_dir).await;
        let api = cluster_dir.api(&cluster_dir.gateways())?;
        // A gateway's last word may be from before there was a committee.
        let began = Instant::now();
        loop {
            let status = epoch::finish(&api, Epoch(1)).await?;
            if status.processes.iter().all(|it| it.unready.is_none()) || began.elapsed() > REDIAL {
                return Ok(status);
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }
    // A node that has restarted counts against f until it has reported on its disk.
    let began = Instant::now();
    loop {
        let status = coordinators.ask(&GetStatus, TIMEOUT).await?;
        if status.margin_shards == status.tolerate as i64 || began.elapsed() > FIRST_REPORTS {
            return Ok(status);
        }
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// A ledger that is lost before the nodes have their first memos can't be rebuilt unasked.
async fn await_memos(cluster_dir: &ClusterDir) {
    let began = Instant::now();
    for node in cluster_dir.all(Role::Node) {
        while !store::has_memo(&cluster_dir.data_dir(node)) && began.elapsed() < FIRST_REPORTS {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Coordinators {
    pub fn of(cluster_dir: &ClusterDir) -> Result<Coordinators> {
        Coordinators::new(&cluster_dir.secret_file(), &cluster_dir.coordinators())
    }

    pub async fn grant_token(&self, cluster_dir: &ClusterDir) -> Result<()> {
        let admin = Grant::new("local", protocol::Role::Admin);
        // It is the same token as ever, though a rebuilt ledger may know only its holds.
        let token = TokenHash::of(&cluster_dir.token);
        self.command(GrantToken { take_over_holds: true, ..GrantToken::new(token, admin) }, TIMEOUT)
            .await
    }
}

/// A cluster that is full, or has lost many nodes, must come up too, or nobody could mend it.
async fn await_ready(gateway: &Api) -> Result<()> {
    let began = Instant::now();
    let ready = async |to: &api::Gateway| {
        let answer = to.request(reqwest::Method::GET, "/readyz").send().await;
        let answer = answer.map_err(api::cut_off)?;
        if !answer.status().is_success() {
            let Problem { detail, cause, .. } = answer.json().await.map_err(api::cut_off)?;
            if cause == Some(Cause::Coordinator) || began.elapsed() < REDIAL {
                return Err(later(detail));
            }
            eprintln!("Warning: uploads don't work yet: {detail}");
        }
        Ok(())
    };
    gateway.retrying_for(TIMEOUT).attempt(ready).await
}
