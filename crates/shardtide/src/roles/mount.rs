//! Telling a disk that isn't mounted from one that is new. Both look like an empty folder.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result, ensure};

/// It compares devices. The list of mounts won't do, since systemd's `ReadWritePaths` binds the
/// folder onto itself, with or without a disk.
pub fn require(folder: &Path) -> Result<()> {
    let device = |path: &Path| {
        let unknown = || format!("can't tell whether a disk is mounted on {}", folder.display());
        fs::metadata(path).map(|found| found.dev()).with_context(unknown)
    };
    ensure!(
        device(folder)? != device(&folder.join(".."))?,
        "no disk is mounted on {}, so the node would fill the file system above it",
        folder.display()
    );
    Ok(())
}
