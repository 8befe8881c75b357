//! A little space kept aside, because a removal has to write before it frees anything.
//!
//! Only removals may use it, and they take as little as they can. What they free goes back into
//! it before a put or a checkpoint can have any, so a full disk can always be emptied.

use std::{io, sync::Arc};

use parking_lot::Mutex;

use crate::{
    data_dir::{DataDir, Name},
    disk::BLOCK,
    error,
};

/// Sixteen removals, or one of the largest. The upper bound is 16,000 removals.
const LEAST_BYTES: u64 = 64 << 10;
const MOST_BYTES: u64 = 64 << 20;

/// Its clones share one account, so that the writer takes back what any of them has spent.
#[derive(Clone, Default)]
pub struct Reserve(Arc<Mutex<Account>>);

#[derive(Default)]
struct Account {
    /// Known to be allocated. The file may have more.
    bytes: u64,
    /// Some has been spent since it was last full.
    is_short: bool,
}

impl Reserve {
    /// Comes before every put. If the disk is full, it takes all that there is and then fails.
    /// The reserve grows with the store, and stays within 0.2% of any but the smallest.
    pub fn fill(&self, data_dir: &DataDir, stored_bytes: u64) -> io::Result<()> {
        let wanted = (stored_bytes / 1024).next_power_of_two().clamp(LEAST_BYTES, MOST_BYTES);
        let (mut account, mut step) = (self.0.lock(), wanted);
        while account.bytes < wanted {
            let size = wanted.min(account.bytes + step);
            match data_dir.create(Name::Reserve)?.allocate(size) {
                Ok(()) => account.bytes = size,
                Err(error) if error::is_full(&error) && step > BLOCK => step /= 2,
                Err(error) => return Err(error),
            }
        }
        account.is_short = false;
        Ok(())
    }

    /// Takes back what was spent, as far as there is room.
    pub fn refill(&self, data_dir: &DataDir, stored_bytes: u64) {
        let is_short = self.0.lock().is_short;
        if is_short {
            self.fill(data_dir, stored_bytes).ok();
        }
    }

    /// Gives up this much, or what is left. False if that is nothing.
    pub fn spend(&self, data_dir: &DataDir, bytes: u64) -> io::Result<bool> {
        let mut account = self.0.lock();
        account.is_short = true;
        let Some(file) = data_dir.open(Name::Reserve)? else { return Ok(false) };
        let size = file.size()?;
        let left = size.saturating_sub(bytes);
        account.bytes = account.bytes.min(left);
        file.truncate(left)?;
        Ok(left < size)
    }
}
