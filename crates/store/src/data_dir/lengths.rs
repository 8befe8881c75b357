//! Noticing that a file of keys, or of the record of edits, has gone or been cut short. Those only
//! grow, and no index has their lengths.

use std::{collections::BTreeMap, io};

use parking_lot::Mutex;

use crate::{
    Store,
    data_dir::{DataDir, Name},
};

/// What has lost a part of its files.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Shortened {
    pub keys: bool,
    pub edits: bool,
}

#[derive(Default)]
pub struct Lengths {
    least: Mutex<BTreeMap<Name, u64>>,
    shortened: Mutex<Shortened>,
}

impl Lengths {
    /// The file has been this long.
    pub fn note(&self, name: Name, len: u64) {
        let mut all = self.least.lock();
        let least = all.entry(name).or_default();
        *least = len.max(*least);
    }

    /// For one that is about to be deleted.
    pub fn forget(&self, name: Name) {
        self.least.lock().remove(&name);
    }

    /// Also to be called before a write, which would hide the loss. Gives the length.
    pub fn compare(&self, name: Name, len: impl FnOnce() -> io::Result<u64>) -> io::Result<u64> {
        let before = self.least.lock().get(&name).copied();
        let len = len()?;
        if Some(len) < before && self.least.lock().remove(&name).is_some() {
            tracing::warn!("{name} is missing or cut short, and will be fetched again");
            let mut shortened = self.shortened.lock();
            match name {
                Name::Keys(_) => shortened.keys = true,
                _ => shortened.edits = true,
            }
        }
        Ok(len)
    }
}

pub fn spot_check(data_dir: &DataDir) -> io::Result<()> {
    let all = data_dir.lengths.least.lock().clone();
    for (name, least) in all {
        let len = || {
            let len = data_dir.size(name)?;
            if len < least {
                // Or reads would go on finding what a deleted file had.
                data_dir.close(name);
            }
            Ok(len)
        };
        data_dir.lengths.compare(name, len)?;
    }
    Ok(())
}

impl Store {
    /// Has the spot checks expect the files of keys as they are now. Blocks.
    pub fn watch_keys(&self) {
        let data_dir = &self.0.shared.data_dir;
        for name in [0, 1].map(Name::Keys) {
            data_dir.lengths.note(name, data_dir.size(name).unwrap_or(0).max(1));
        }
    }

    /// Since the last call.
    pub fn take_shortened(&self) -> Shortened {
        std::mem::take(&mut self.0.shared.data_dir.lengths.shortened.lock())
    }
}
