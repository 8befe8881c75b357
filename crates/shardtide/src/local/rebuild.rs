//! The steps of a ledger's rebuild that an operator takes by hand on a real fleet.

use std::{fs, path::Path, time::Duration};

use anyhow::Result;
use rebuild::{Config, Report, rebuild};
use tokio::{
    net::TcpStream,
    time::{sleep, timeout},
};

use super::{
    GLANCE, PATIENCE,
    folder::{Folder, Role},
    launch::launch,
    up::bring_up,
};
use crate::{coordinators::Coordinators, roles::secret};

pub async fn rebuild_ledger(dir: &Path, abandon_fragments: bool) -> Result<Report> {
    let mut folder = Folder::open(dir)?;
    folder.stop().await?;
    let (indices, nodes) = (folder.all(Role::Node), folder.addresses(Role::Node));
    launch(&mut folder, &indices).await?.wait(GLANCE).await?.all_alive()?;
    // With nobody to join they never say that they are ready. The rebuild names any that isn't.
    let listening = async {
        for address in &nodes {
            while TcpStream::connect(address).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        }
    };
    timeout(PATIENCE, listening).await.ok();

    fs::create_dir_all(folder.dir.join("ledger"))?;
    let mut settings = folder.shape().charter.upkeep.check(folder.shape().auto_epoch)?;
    settings.delete_after = folder.shape().delete_after();
    let config = Config { ledger: folder.ledger(), nodes, settings, abandon_fragments };
    let report = rebuild(config, &secret::read(&folder.secret_file())?).await?;
    bring_up(&mut folder, false).await?;
    Coordinators::of(&folder)?.grant_token(&folder).await?;
    Ok(report)
}
