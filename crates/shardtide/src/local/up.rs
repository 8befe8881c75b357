//! Bringing a local cluster to where uploads work: for the first time, or again.

use std::{collections::HashSet, path::Path};

use anyhow::{Context, Result, ensure};
use protocol::{
    Epoch, Grant, TokenHash,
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
    api,
    coordinators::{Coordinators, LEDGER_PATIENCE},
    epoch,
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
        let api = folder.api(std::slice::from_ref(&gateway))?.patient(PATIENCE);
        let ready = async |to: &api::Gateway| {
            api::send(to.request(reqwest::Method::GET, "/readyz")).await.map(drop)
        };
        api.attempt(ready).await.with_context(|| format!("{gateway} isn't ready"))?;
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
