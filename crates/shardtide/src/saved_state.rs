//! The small files in which a command keeps its place.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

use anyhow::{Context, Result};
use serde::{Serialize, de::DeserializeOwned};
use tempfile::NamedTempFile;

pub fn load<T: DeserializeOwned>(path: &Path) -> Option<T> {
    serde_json::from_slice(&fs::read(path).ok()?).ok()
}

/// A loss of power may leave the file empty.
pub fn save(state: &impl Serialize, path: &Path) -> Result<()> {
    replace(state, path, |_| Ok(()))
}

/// A loss of power leaves this state, or an earlier one.
pub fn save_durably(state: &impl Serialize, path: &Path) -> Result<()> {
    replace(state, path, File::sync_data)
}

fn replace(state: &impl Serialize, path: &Path, settle: fn(&File) -> io::Result<()>) -> Result<()> {
    let save = |folder| {
        fs::create_dir_all(folder)?;
        let mut file = NamedTempFile::new_in(folder)?;
        file.write_all(&serde_json::to_vec(state)?)?;
        settle(file.as_file())?;
        anyhow::Ok(file.persist(path).map(drop)?)
    };
    save(path.parent().expect("it has one"))
        .with_context(|| format!("can't write {}; XDG_STATE_HOME moves it", path.display()))
}
