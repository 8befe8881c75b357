//! How far a mirror has come. To lose this costs a comparison of every key, and nothing else.

use std::{
    collections::BTreeMap,
    fs,
    io::Write,
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result};
use protocol::EventCursor;
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use super::plan::Deletions;
use crate::process::state_home;

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    /// In the original's events.
    pub cursor: Option<EventCursor>,
    /// The keys after this have yet to be compared for the first time.
    pub compared_to: Option<String>,
    /// Keys that are behind those two, and are not in step.
    pub failed: BTreeMap<String, Deletions>,
    /// The copy has all that the original had then.
    pub in_step_at: Option<SystemTime>,
}

/// A checkpoint holds only while all that identifies its mirror stays the same.
pub fn path_for(identity: &impl Serialize) -> PathBuf {
    let name = blake3::hash(&protocol::encoding::encode(identity)).to_hex();
    state_home().join(format!("shardtide/mirror/{name:.32}.json"))
}

impl Checkpoint {
    pub fn load(path: &Path) -> Option<Checkpoint> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let save = |folder| {
            fs::create_dir_all(folder)?;
            let mut file = NamedTempFile::new_in(folder)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            anyhow::Ok(file.persist(path).map(drop)?)
        };
        save(path.parent().expect("it has one"))
            .with_context(|| format!("can't write {}; XDG_STATE_HOME moves it", path.display()))
    }
}
