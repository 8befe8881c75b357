//! Making sure that all of SQLite's log is on the disk, before anything is added to it.
//!
//! After a failed sync Linux goes on showing the pages, and never writes them again. If SQLite then
//! recovers its log, it accepts that commit, and a power cut would end the log there (rule 7).

use std::{fs::File, io, os::unix::fs::FileExt};

const AT_ONCE: usize = 1 << 20;

/// Writes the log over itself, and syncs it. The caller must hold the database's write lock.
pub fn write_again(database: &str) -> io::Result<()> {
    // SQLite has no lock on this file, so closing it drops none.
    let log = File::options().read(true).write(true).open(format!("{database}-wal"))?;
    let (mut buffer, mut at) = (vec![0; AT_ONCE], 0);
    while let len @ 1.. = log.read_at(&mut buffer, at)? {
        log.write_all_at(&buffer[..len], at)?;
        at += len as u64;
    }
    log.sync_data()
}
