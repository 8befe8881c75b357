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

/// For each second, by `NodeId`.
#[derive(Default)]
pub struct DiskRates {
    pub bytes: Vec<Option<u64>>,
    pub seeks: Vec<Option<u64>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct Told {
    epoch: Epoch,
    at: Duration,
    disk_rates: Vec<Option<u64>>,
    #[serde(default)]
    seek_rates: Vec<Option<u64>>,
}

impl Told {
    fn rates(self) -> DiskRates {
        DiskRates { bytes: self.disk_rates, seeks: self.seek_rates }
    }
}

pub fn prefetch() -> Prefetch {
    Prefetch::document(DOCUMENT)
}

pub async fn record(txn: &mut Txn, rates: DiskRates) -> ledger::Result<DiskRates> {
    let DiskRates { bytes: disk_rates, seeks: seek_rates } = rates;
    let told = Told { epoch: txn.fleet().epoch, at: txn.now(), disk_rates, seek_rates };
    txn.set_document(DOCUMENT, &told).await?;
    Ok(told.rates())
}

/// Empty if the next change has not been planned lately.
pub async fn read(txn: &mut Txn) -> ledger::Result<DiskRates> {
    let told: Option<Told> = txn.document(DOCUMENT).await?;
    let holds = |it: &Told| it.epoch == txn.fleet().epoch && txn.now() <= it.at + HOLDS_FOR;
    Ok(told.filter(holds).map(Told::rates).unwrap_or_default())
}
