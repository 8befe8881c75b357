//! The files that `put -r` has to save. An editor may delete the folder once it has succeeded, so
//! nothing is passed over in silence.

use std::{
    collections::HashMap,
    path::{Path, PathBuf},
};

use anyhow::{Error, Result, anyhow, ensure};
use walkdir::{DirEntry, WalkDir};

use super::{Stamp, is_standard_output};

pub struct Folder<'a> {
    path: &'a Path,
    saved: HashMap<PathBuf, Stamp>,
}

impl Folder<'_> {
    pub fn new(path: &Path) -> Folder<'_> {
        Folder { path, saved: HashMap::new() }
    }

    /// The files in it and below it, in order, through links too. Whatever can't be looked at, or
    /// is neither a file nor a folder, is an error.
    pub fn files(&self) -> Vec<Result<PathBuf>> {
        let file = |entry: walkdir::Result<DirEntry>| {
            // Its own words already include those of its cause.
            let entry = entry.map_err(|error| anyhow!("{error}"))?;
            let kind = entry.file_type();
            ensure!(kind.is_file() || kind.is_dir(), "{} is not a file", entry.path().display());
            Ok(kind.is_file().then(|| entry.into_path()))
        };
        let entries = WalkDir::new(self.path).follow_links(true).sort_by_file_name();
        entries.into_iter().filter_map(|entry| file(entry).transpose()).collect()
    }

    pub fn note_saved(&mut self, path: PathBuf, stamp: Option<Stamp>) {
        self.saved.extend(stamp.map(|stamp| (path, stamp)));
    }

    /// Looks again, and says why each thing that it now holds has not been saved.
    pub fn unsaved(&self) -> Vec<Error> {
        let check = |path: PathBuf| {
            let now = path.metadata().ok().map(|file| Stamp::of(&file));
            let is_saved = now.is_some_and(|now| self.saved.get(&path) == Some(&now));
            // As in `put -r . > sums`.
            let is_report = || is_standard_output(&path);
            ensure!(is_saved || is_report(), "{} appeared or changed meanwhile", path.display());
            Ok(())
        };
        self.files().into_iter().filter_map(|path| path.and_then(check).err()).collect()
    }
}
