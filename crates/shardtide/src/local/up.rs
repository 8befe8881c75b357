//! Bringing a local cluster to where uploads work: for the first time, or again.

use std::{
    collections::HashSet,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use protocol::{
    Cause, Epoch, Grant, TokenHash,
    catalog::Once,
    report::{NodeState, Status},
    to_coordinator::{Advance, GetStatus, GrantToken},
};

use super::{
    PATIENCE, Shape,
    folder::{Folder, Role},
    launch::launch,
};
use crate::{
    api::{self, Api, Problem},
    coordinators::{Coordinators, LEDGER_PATIENCE},
    epoch,
    failure::later,
    process::interruptible,
};

pub async fn up(dir: &Path, shape: &Shape) -> Result<(Folder, Status)> {
    shape.charter.check(shape.auto_epoch)?;
    shape.s3_domains.check()?;
    let (mut folder, new) = Folder::open_or_create(dir, shape)?;
    if shape != folder.shape() && *shape != Shape::default() {
        eprintln!("Warning: this cluster exists, and keeps the settings that it was created with.");
    }
    match interruptible(bring_up(&mut folder, new)).await {
        Ok(status) => Ok((folder, status)),
        Err(error) if new => folder.discard().await.and(Err(error)),
        Err(error) => Err(error.context("what could start is running, but uploads don't work")),
    }
}

pub async fn bring_up(folder: &mut Folder, new: bool) -> Result<Status> {
    // A cluster that has data is better up in part than not at all.
    let excuse = |outcome: Result<()>| match outcome {
        Err(error) if !new => {
            eprintln!("Warning: {error:#}");
            Ok(())
        }
        outcome => outcome,
    };
    let coordinators = Coordinators::of(folder)?;
    excuse(
        launch(folder, &folder.all(Role::Coordinator))
            .await?
            .wait(LEDGER_PATIENCE)
            .await?
            .all_ready(),
    )?;
    let before = coordinators.ask(&GetStatus, LEDGER_PATIENCE).await?;
    ensure!(!new || before.epoch == Epoch(0), "that ledger belongs to another cluster");

    let retired = before.nodes.iter().filter(|node| node.state == NodeState::Retired);
    let retired: HashSet<_> = retired.map(|node| &node.name).collect();
    let mut rest = [folder.all(Role::Gateway), folder.all(Role::Node)].concat();
    rest.retain(|&index| !retired.contains(&folder.process(index).name));
    folder.move_ousted_gateways().await?;
    excuse(launch(folder, &rest).await?.wait(PATIENCE).await?.all_ready())?;

    let founding = before.epoch == Epoch(0);
    if founding {
        coordinators.grant_token(folder).await?;
        coordinators.ask(&Advance { from: Some(Epoch(0)), ..Advance::default() }, PATIENCE).await?;
    }
    for gateway in folder.gateways() {
        let api = folder.api(std::slice::from_ref(&gateway))?;
        await_ready(&api).await.with_context(|| format!("{gateway} isn't ready"))?;
    }
    if founding {
        return epoch::finish(&folder.api(&folder.gateways())?, Epoch(1)).await;
    }
    coordinators.ask(&GetStatus, PATIENCE).await
}

impl Coordinators {
    pub fn of(folder: &Folder) -> Result<Coordinators> {
        Coordinators::new(&folder.secret_file(), &folder.coordinators())
    }

    pub async fn grant_token(&self, folder: &Folder) -> Result<()> {
        let admin = Grant { name: "local".into(), role: protocol::Role::Admin };
        let grant = Once::new(GrantToken(TokenHash::of(&folder.token), admin));
        Ok(self.ask(&grant, PATIENCE).await??)
    }
}

/// A cluster that is full, or has lost many nodes, must come up too, or nobody could mend it.
async fn await_ready(gateway: &Api) -> Result<()> {
    /// Long enough to dial nodes that started after the gateway did.
    const REDIAL: Duration = Duration::from_secs(10);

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
    gateway.patient(PATIENCE).attempt(ready).await
}
