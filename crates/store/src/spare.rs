//! Space that is kept for the record of edits. No deletion is confirmed until that has its row, and
//! none frees anything until its grace is over.

use std::io;

use crate::data_dir::{DataDir, Name};

/// The record's own files have this much room.
const LEAST_BYTES: u64 = 64 << 10;
/// For about 300,000 deletions.
const MOST_BYTES: u64 = 256 << 20;

#[derive(Default)]
pub struct Spare {
    /// Known to be allocated. The file may have more.
    bytes: u64,
}

impl Spare {
    /// It gets as large as the record, since deleting a key takes less of that than making it did.
    /// Older keys have left the record, so it also gets a thousandth of the slivers' bytes. It takes at
    /// most half of what is free, and so nothing that the [reserve](crate::reserve) has just given up.
    pub fn grow(&mut self, data_dir: &DataDir, record: u64, slivers: u64) -> io::Result<()> {
        let wanted = record.max(slivers / 1024).next_multiple_of(LEAST_BYTES).min(MOST_BYTES);
        if wanted <= self.bytes.max(LEAST_BYTES) {
            return Ok(());
        }
        let room = data_dir.disk.available()? / 2 / LEAST_BYTES * LEAST_BYTES;
        if room > 0 {
            let size = wanted.min(self.bytes + room);
            data_dir.create(Name::Spare)?.allocate(size)?;
            self.bytes = size;
        }
        Ok(())
    }

    /// Gives up this much, or what is left. False if that is nothing.
    pub fn spend(&mut self, data_dir: &DataDir, bytes: u64) -> io::Result<bool> {
        let Some(file) = data_dir.open(Name::Spare)? else { return Ok(false) };
        let size = file.size()?;
        let left = size.saturating_sub(bytes);
        self.bytes = self.bytes.min(left);
        file.truncate(left)?;
        Ok(left < size)
    }
}
