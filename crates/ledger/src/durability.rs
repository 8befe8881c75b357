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
    #[error(
        "Patroni has left synchronous_standby_names at *, so a failover can promote a standby that \
         lacks commits"
    )]
    AnyStandby,
}

impl UnsafeSetting {
    /// The primary waits for no standby (0), for those that its operator or Patroni has chosen (1),
    /// or for any, though Patroni would promote only the one that it has noted (2).
    pub(crate) fn of(database: &Database, syncs: bool, waits_for_standby: i64) -> Option<Self> {
        if !syncs {
            return Some(UnsafeSetting::FsyncOff);
        }
        match waits_for_standby {
            0 if database.places().len() > 1 => Some(UnsafeSetting::NoSynchronousStandby),
            2 => Some(UnsafeSetting::AnyStandby),
            _ => None,
        }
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
