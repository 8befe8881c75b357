//! `upgrade`.

use std::collections::BTreeMap;

use anyhow::Result;
use protocol::{
    ClusterVersion,
    upgrade::{Doubt, FinishUpgrade, Upgrade},
};
use reqwest::Method;

use crate::{
    api::Connection,
    output::{Output, few, printable},
};

/// Of the processes in one line.
const NAMED: usize = 5;

#[derive(clap::Args)]
pub struct Command {
    /// Raise the cluster's version to that of its processes. No older program can be used after that
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    output: Output,
    #[command(flatten)]
    cluster: Connection,
}

impl Command {
    pub async fn run(self) -> Result<()> {
        let api = self.cluster.open()?;
        let mut upgrade: Upgrade = api.get("/v1/upgrade").await?;
        if self.finish {
            let (api, call) =
                (api.for_commands().await?, FinishUpgrade { version: upgrade.target() });
            let finished: Upgrade = api.tell(Method::POST, "/v1/upgrade/finish", &call).await?;
            // The answer to a retry has none.
            let doubts = if finished.doubts.is_empty() { upgrade.doubts } else { finished.doubts };
            upgrade = Upgrade { doubts, ..finished };
        }
        self.output.show(&upgrade, describe(&upgrade))
    }
}

fn describe(upgrade: &Upgrade) -> String {
    let names = |all: &[String]| printable(few(all, NAMED));
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for it in &upgrade.processes {
        let release = it.release.as_deref().unwrap_or("of an unknown release");
        let key = (it.version, it.role.label(), if it.running { release } else { "not running" });
        groups.entry(key).or_default().push(it.name.clone());
    }
    let mut lines = vec![format!("The cluster's version is {}.", upgrade.version)];
    for ((version, role, release), all) in groups {
        let (count, plural) = (all.len(), if all.len() == 1 { "" } else { "s" });
        lines.push(format!(
            "  version {version}: {count} {role}{plural}, {release}: {}",
            names(&all)
        ));
    }
    let target = upgrade.target();
    lines.push(match &upgrade.blockers(target)[..] {
        _ if target == upgrade.version => "No upgrade is under way.".into(),
        [] => format!(
            "`shardtide upgrade --finish` raises it to {target}. Until then you can go back to the \
             older program."
        ),
        blockers => format!("Still to be upgraded: {}.", names(blockers)),
    });
    let is_left_behind = upgrade.processes.iter().any(|it| !it.running && it.version < target);
    let warning = "Start those that are not running only with a program that knows version";
    lines.extend(is_left_behind.then(|| format!("{warning} {target}.")));
    lines.extend(describe_doubts(&upgrade.doubts, upgrade.version >= ClusterVersion::V14));
    lines.join("\n")
}

fn describe_doubts(doubts: &[Doubt], is_finished: bool) -> Vec<String> {
    let mut lines = vec![];
    for Doubt { bucket, rules, retention_days } in doubts {
        let disabled =
            if is_finished { "is now disabled" } else { "will be disabled by the finish" };
        lines.extend(
            rules.iter().map(|id| format!("  {bucket}: the lifecycle rule {id} {disabled}")),
        );
        lines.extend(
            retention_days.map(|it| format!("  {bucket}: the default retention's days are {it}")),
        );
    }
    let advice = "An earlier release may have misread these, by losing a filter or taking 1,000 for 1. \
        Read each back, and after the finish set it again as it should be:";
    let advice = (!lines.is_empty()).then(|| advice.into());
    advice.into_iter().chain(lines.into_iter().map(printable)).collect()
}
