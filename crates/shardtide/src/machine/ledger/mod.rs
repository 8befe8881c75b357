//! One of the ledger's servers: PostgreSQL under Patroni, a member of etcd, and the backups.

mod access;
mod backups;
mod directory;
mod era;
mod etcd;
mod etcd_lead;
mod founding;
mod health;
mod lag;
mod patroni;
mod tuning;

use futures::future::{join, join4};
use prometheus_client::registry::Registry;
use tokio_util::sync::CancellationToken;

pub use self::{
    access::{Access, PASSWORD},
    backups::BackupSettings,
    health::watch_ledger_machines,
};
use self::{backups::Backups, directory::Directory, etcd::Etcd, health::Health, patroni::Patroni};
use super::{
    apart::apart,
    disks,
    hosts::{Role, metrics_port},
    supervisor::retry,
    up::Machine,
};
use crate::roles::service::serve_metrics;

// In DATA. Patroni deletes and makes PostgreSQL's directory, so it must own the one above.
const FOLDER: &str = "patroni";
const POSTGRES: &str = "patroni/postgres";
/// An empty file, from when this machine last had no copy of the ledger.
const BEGAN: &str = "patroni/began";
const ETCD: &str = "patroni/etcd";

// Not the usual ones, on which Debian's packages start servers of their own.
const ETCD_PORT: u16 = 7412;
const ETCD_PEER_PORT: u16 = 7413;
const PATRONI_PORT: u16 = 7414;
const CONTENTS_PORT: u16 = 7415;

/// Runs until `stop`. Whatever keeps it from starting is logged, and tried again.
pub async fn serve(machine: &'static Machine, access: &'static Access, stop: &CancellationToken) {
    let health = Health::default();
    let opened = async {
        let prepare = async || {
            let (folder, notes) = (machine.data.join(FOLDER), [machine.data.join("mounts")]);
            disks::require(&folder, &notes)?;
            disks::note(&folder, &notes)?;
            access.make_folder(&folder)?;
            if !machine.data.join(POSTGRES).try_exists()? {
                access.write(&machine.data.join(BEGAN), "")?;
            }
            Directory { machine, access }.adopt().await?;
            let parts = (Patroni::configure(machine, access)?, Backups::open(machine, access)?);
            let mut registry = Registry::with_prefix("shardtide");
            parts.0.register(&mut registry);
            parts.1.register(&mut registry);
            health.register(&mut registry);
            serve_metrics(machine.listen(metrics_port(Role::Ledger.port())), registry).await?;
            Ok(parts)
        };
        let parts = retry("ledger", prepare).await;
        retry("ledger", async || founding::serve_contents(machine, access).await).await;
        parts
    };
    let Some((patroni, backups)) = stop.run_until_cancelled(opened).await else { return };
    // A primary that stops gives up its lease in etcd, so that no standby waits for it to lapse.
    let (etcd, released) = (Etcd { machine, access }, CancellationToken::new());
    let folder = machine.data.join(FOLDER);
    let watches = join4(
        etcd_lead::leave_a_slow_disk(&etcd),
        health.watch("disk", async || {
            health::has_room(&folder) && !patroni.finds_disk_failing().await
        }),
        health.watch("etcd", async || etcd.has_key("/").await.is_ok()),
        health.watch("Patroni", async || patroni.is_alive().await),
    );
    let patroni = async {
        patroni.run(&etcd, stop).await;
        released.cancel();
    };
    let stopped = stop.clone();
    let backups = apart(async move || stopped.run_until_cancelled(backups.run()).await);
    tokio::join!(patroni, etcd.run(&released), stop.run_until_cancelled(join(backups, watches)));
}
