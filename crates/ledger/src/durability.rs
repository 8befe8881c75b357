//! Settings with which PostgreSQL may lose what it has committed.
//!
//! A reload or a failover can change them at any time, so the statement that takes the lock reads
//! them. `synchronous_commit` is not among them, since each connection sets its own.

use crate::{LedgerCache, Txn, database::Database};

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum UnsafeSetting {
    #[error("PostgreSQL has fsync = off, so a power cut can lose commits")]
    FsyncOff,
    #[error(
        "the ledger's URL has several servers and the primary's synchronous_standby_names is \
         empty, so a failover can lose commits"
    )]
    NoSynchronousStandby,
}

impl UnsafeSetting {
    pub(crate) fn of(database: &Database, syncs: bool, waits_for_standby: bool) -> Option<Self> {
        if !syncs {
            return Some(UnsafeSetting::FsyncOff);
        }
        let may_fail_over = database.places().len() > 1;
        (may_fail_over && !waits_for_standby).then_some(UnsafeSetting::NoSynchronousStandby)
    }
}

impl Txn {
    pub fn unsafe_setting(&self) -> Option<UnsafeSetting> {
        self.head.unsafe_setting
    }
}

impl LedgerCache {
    pub fn unsafe_setting(&self) -> Option<UnsafeSetting> {
        self.head.unsafe_setting
    }
}
