//! A little space kept aside, because a removal has to write before it frees anything.

use std::io;

use crate::folder::{Folder, Name};

/// Sixteen removals, or one of the largest. The upper bound also covers a checkpoint.
const LEAST_BYTES: u64 = 64 << 10;
const MOST_BYTES: u64 = 64 << 20;

#[derive(Default)]
pub struct Reserve {
    bytes: u64,
}

impl Reserve {
    /// Comes before every put, so that puts can't use up what a removal released.
    /// The reserve grows with the store, and stays within 0.2% of any but the smallest.
    pub fn fill(&mut self, folder: &Folder, stored_bytes: u64) -> io::Result<()> {
        let wanted = (stored_bytes / 1024).next_power_of_two().clamp(LEAST_BYTES, MOST_BYTES);
        if self.bytes < wanted {
            folder.create(Name::Reserve)?.allocate(wanted)?;
            self.bytes = wanted;
        }
        Ok(())
    }

    pub fn spend(&mut self, folder: &Folder) -> io::Result<()> {
        self.bytes = 0;
        folder.delete(Name::Reserve)
    }
}
