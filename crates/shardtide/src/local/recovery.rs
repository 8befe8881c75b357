//! The steps of ledger recovery that an operator takes by hand on a real fleet.

use std::{fs, path::Path, time::Duration};

use anyhow::Result;
use recovery::{Config, Consent, Report, Status, rebuild};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{
    GLANCE, TIMEOUT,
    cluster_dir::{ClusterDir, Role},
    launch::launch,
    up::bring_up,
};
use crate::{coordinators::Coordinators, failure::may_pass, roles::secret};

pub async fn recover_ledger(
    dir: &Path,
    consent: Consent,
    must_scan: bool,
    show: impl FnMut(Status) + Send,
) -> Result<Report> {
    let mut cluster_dir = ClusterDir::open(dir)?;
    cluster_dir.stop().await?;
    let (indices, nodes) = (cluster_dir.all(Role::Node), cluster_dir.addresses(Role::Node));
    launch(&mut cluster_dir, &indices).await?.wait(GLANCE).await?.all_alive()?;
    // With nobody to join they never say that they are ready. The rebuild names any that isn't.
    let listening = async {
        for address in &nodes {
            while TcpStream::connect(address).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    timeout(TIMEOUT, listening).await.ok();

    fs::create_dir_all(cluster_dir.dir.join("ledger"))?;
    let mut settings = cluster_dir.shape().parameters.settings(cluster_dir.shape().auto_epoch)?;
    settings.delete_after = cluster_dir.shape().delete_after();
    settings.least_grace = cluster_dir.shape().least_grace();
    let config = Config { ledger: cluster_dir.ledger(), nodes, settings, consent };
    let report =
        rebuild(config, must_scan, &secret::read(&cluster_dir.secret_file())?, show).await?;
    if !report.has_every_revocation && report.access.check(&cluster_dir.token).is_none() {
        cluster_dir.renew_token()?;
        let file = cluster_dir.dir.join("token");
        eprintln!(
            "The cluster's own token may have been revoked, so {} has a new one.",
            file.display()
        );
    }
    bring_up(&mut cluster_dir, false).await?;
    match Coordinators::of(&cluster_dir)?.grant_token(&cluster_dir).await {
        // It has been revoked, and stays so.
        Err(why) if !may_pass(&why) => eprintln!("Warning: the cluster's own token: {why:#}"),
        granted => granted?,
    }
    Ok(report)
}
