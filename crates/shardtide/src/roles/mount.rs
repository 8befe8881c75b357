//! Telling a disk that isn't mounted from one that is new. Both look like an empty directory.

use std::{fs, os::unix::fs::MetadataExt, path::Path};

use anyhow::{Context, Result, ensure};

/// It compares devices. The list of mounts won't do, since systemd's `ReadWritePaths` binds the
/// directory onto itself, with or without a disk.
pub fn require(directory: &Path) -> Result<()> {
    let device = |path: &Path| {
        let unknown = || format!("can't tell whether a disk is mounted on {}", directory.display());
        fs::metadata(path).map(|found| found.dev()).with_context(unknown)
    };
    ensure!(
        device(directory)? != device(&directory.join(".."))?,
        "no disk is mounted on {}, so the node would fill the file system above it; mount one, or turn require-mount off",
        directory.display()
    );
    Ok(())
}
