//! The file that holds a cluster's join secret.

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::Path,
};

use anyhow::{Context, Result};
use protocol::{Secret, Secrets};

/// Never overwrites: the secret that is there may be a cluster's only copy.
pub fn create(path: &Path) -> Result<()> {
    let create = || {
        let mut file = File::options().write(true).create_new(true).mode(0o600).open(path)?;
        writeln!(file, "{}", Secret(rand::random()).reveal())?;
        file.sync_all()
    };
    create().with_context(|| format!("can't create {}", path.display()))
}

pub fn read(path: &Path) -> Result<Secrets> {
    let read = || anyhow::Ok(fs::read_to_string(path)?.parse()?);
    read().with_context(|| format!("can't read the secret in {}", path.display()))
}
