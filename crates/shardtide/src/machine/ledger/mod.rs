//! One of the ledger's servers: PostgreSQL under Patroni, a member of etcd, and the backups.

mod access;
mod backups;
mod etcd;
mod founding;
mod patroni;

use anyhow::{Context, Result};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

pub use self::{
    access::{Access, PASSWORD},
    backups::BackupSettings,
};
use self::{backups::Backups, etcd::Etcd, patroni::Patroni};
use super::{
    disks,
    hosts::{Role, metrics_port},
    up::Machine,
};
use crate::roles::service::serve_metrics;

// In DATA. Patroni deletes and makes PostgreSQL's directory, so it must own the one above.
const FOLDER: &str = "patroni";
const POSTGRES: &str = "patroni/postgres";
const ETCD: &str = "patroni/etcd";

// Not the usual ones, on which Debian's packages start servers of their own.
const ETCD_PORT: u16 = 7412;
const ETCD_PEER_PORT: u16 = 7413;
const PATRONI_PORT: u16 = 7414;
const CONTENTS_PORT: u16 = 7415;

pub struct Server<'a> {
    etcd: Etcd<'a>,
    patroni: Patroni<'a>,
    backups: Backups<'a>,
}

impl<'a> Server<'a> {
    pub async fn open(machine: &'a Machine, access: &'a Access) -> Result<Server<'a>> {
        let (folder, notes) = (machine.data.join(FOLDER), [machine.data.join("mounts")]);
        disks::require(&folder, &notes)?;
        disks::note(&folder, &notes)?;
        access.make_folder(&folder)?;
        // Where it was before there was Patroni.
        let (old, new) = (machine.data.join("ledger"), machine.data.join(POSTGRES));
        if old.try_exists()? {
            let moved = std::fs::rename(&old, &new);
            moved.with_context(|| format!("can't move {} to {}", old.display(), new.display()))?;
        }
        let server = Server {
            etcd: Etcd { machine, access },
            patroni: Patroni::configure(machine, access)?,
            backups: Backups::open(machine, access)?,
        };
        let mut registry = Registry::with_prefix("shardtide");
        server.backups.register(&mut registry);
        serve_metrics(machine.listen(metrics_port(Role::Ledger.port())), registry).await?;
        founding::serve_contents(machine, access).await?;
        Ok(server)
    }

    pub async fn run(&self, stop: &CancellationToken) {
        // A primary that stops gives up its lease in etcd, so that no standby waits for it to lapse.
        let released = CancellationToken::new();
        let patroni = async {
            self.patroni.run(&self.etcd, stop).await;
            released.cancel();
        };
        tokio::join!(
            patroni,
            self.etcd.run(&released),
            stop.run_until_cancelled(self.backups.run())
        );
    }
}
