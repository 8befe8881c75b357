//! Writing a machine's files.

use std::{io::Write, path::Path};

use anyhow::{Context, Result};
use tempfile::NamedTempFile;

/// Replaces the file whole or not at all. Only its owner can read it.
pub fn replace(path: &Path, content: impl AsRef<[u8]>) -> Result<()> {
    let write = || {
        let mut file = NamedTempFile::new_in(std::path::absolute(path)?.with_file_name(""))?;
        file.write_all(content.as_ref())?;
        file.as_file().sync_all()?;
        anyhow::Ok(file.persist(path)?)
    };
    write().map(drop).with_context(|| format!("can't write {}", path.display()))
}
