//! Keeping a role's files from the machine's other users. A node's have blobs' plain bytes.

use std::{fs, os::unix::fs::PermissionsExt, path::Path};

use nix::sys::stat::{Mode, umask};

/// The group too, since users often share one.
const OTHERS: Mode = Mode::S_IRWXG.union(Mode::S_IRWXO);

/// From now on, what this process makes is for its user alone.
pub fn hide_new_files() {
    umask(OTHERS);
}

/// Closes a directory or a file that an older version, or the operator, left open to others.
pub fn hide(path: &Path) {
    let others = OTHERS.bits();
    let Ok(mode) = fs::metadata(path).map(|found| found.permissions().mode()) else { return };
    if mode & others != 0
        && let Err(why) = fs::set_permissions(path, fs::Permissions::from_mode(mode & !others))
    {
        tracing::warn!("other users can read {}, and that can't be changed: {why}", path.display());
    }
}

/// The same for a ledger, if it is SQLite's.
pub fn hide_ledger(url: &str) {
    if let Some(path) = url.strip_prefix("sqlite://") {
        ["", "-wal", "-shm"].iter().for_each(|ending| hide(format!("{path}{ending}").as_ref()));
    }
}
