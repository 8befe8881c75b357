//! PostgreSQL's settings that go by the machine's size (`journal/ledger-tuning.md`).

use std::path::Path;

use anyhow::Result;
use serde_json::{Value, json};

const MIB: u64 = 1 << 20;
const GIB: u64 = 1 << 30;

/// For the ledger in this folder.
pub fn of_this_machine(folder: &Path) -> Result<Value> {
    let disk = rustix::fs::statvfs(folder)?;
    Ok(settings(nix::sys::sysinfo::sysinfo()?.ram_total(), disk.f_blocks * disk.f_frsize))
}

/// The WAL takes under a tenth of a disk of over 32 GiB, and on a small one as much as it does by
/// default. The disk bounds the cache too, since it bounds the ledger.
fn settings(memory: u64, disk: u64) -> Value {
    let size = |wanted: u64, least, most| format!("{}MB", wanted.clamp(least, most) / MIB);
    json!({
        // Other roles may share the machine, and the page cache has the rest of the ledger.
        "shared_buffers": size((memory / 8).min(disk / 64), 128 * MIB, 16 * GIB),
        // After each checkpoint, the first insert into a page of a random index logs all of it.
        "max_wal_size": size(disk / 32, GIB, 32 * GIB),
        "checkpoint_timeout": "30min",
        // A standby that is away for longer than this lasts is copied whole.
        "wal_keep_size": size(disk / 16, GIB, 64 * GIB),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_machine_is_used_and_a_small_one_is_not_filled() {
        for (memory, disk, expected) in [
            (128, 3000, ["16384MB", "32768MB", "65536MB"]),
            (4, 3000, ["512MB", "32768MB", "65536MB"]),
            (128, 64, ["1024MB", "2048MB", "4096MB"]),
            (128, 8, ["128MB", "1024MB", "1024MB"]),
        ] {
            let chosen = settings(memory * GIB, disk * GIB);
            let names = ["shared_buffers", "max_wal_size", "wal_keep_size"];
            assert_eq!(names.map(|it| chosen[it].as_str().unwrap()), expected);
        }
    }
}
