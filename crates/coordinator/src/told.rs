//! The disks' figures that an admin's last `epoch plan` went by.
//!
//! They move all the time, so a change that went by newer ones would have another bound than the
//! one that was told. They are kept in the ledger, since any coordinator may begin the change.

use std::time::Duration;

use ledger::{Prefetch, Txn};
use protocol::Epoch;
use serde::{Deserialize, Serialize};

const DOCUMENT: &str = "told";

/// Time to read a plan and decide. After that, newer figures say more about the disks.
const HOLDS_FOR: Duration = Duration::from_secs(3600);

/// By `NodeId`.
pub type DiskRates = Vec<Option<u64>>;

#[derive(Serialize, Deserialize)]
struct Told {
    epoch: Epoch,
    at: Duration,
    disk_rates: DiskRates,
}

pub fn prefetch() -> Prefetch {
    Prefetch::document(DOCUMENT)
}

pub async fn record(txn: &mut Txn, disk_rates: DiskRates) -> ledger::Result<DiskRates> {
    let told = Told { epoch: txn.fleet().epoch, at: txn.now(), disk_rates };
    txn.set_document(DOCUMENT, &told).await?;
    Ok(told.disk_rates)
}

/// Empty if the next change has not been planned lately.
pub async fn read(txn: &mut Txn) -> ledger::Result<DiskRates> {
    let told: Option<Told> = txn.document(DOCUMENT).await?;
    let holds = |it: &Told| it.epoch == txn.fleet().epoch && txn.now() <= it.at + HOLDS_FOR;
    Ok(told.filter(holds).map(|it| it.disk_rates).unwrap_or_default())
}
