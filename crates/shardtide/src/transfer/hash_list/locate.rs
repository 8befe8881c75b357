//! Finding a file by a name that another system has spelt.

use std::{
    collections::BTreeMap,
    ffi::{OsStr, OsString},
    fs,
    path::{Path, PathBuf},
};

use itertools::Itertools;
use unicode_normalization::UnicodeNormalization;

/// Has the names in each folder that it had to search, by their normal form.
#[derive(Default)]
pub struct Locator(BTreeMap<PathBuf, BTreeMap<String, Vec<OsString>>>);

impl Locator {
    /// Gives the real path, or the same if there is no such file. Windows writes backslashes, and a Mac
    /// writes an accent as a character of its own.
    pub fn locate(&mut self, path: &Path) -> PathBuf {
        let slashed = PathBuf::from(path.to_string_lossy().replace('\\', "/"));
        let real = |it: &Path| fs::canonicalize(it).ok();
        let found = real(path).or_else(|| real(&self.respelt(path)?));
        found.or_else(|| real(&self.respelt(&slashed)?)).unwrap_or(path.into())
    }

    fn respelt(&mut self, path: &Path) -> Option<PathBuf> {
        if path.exists() {
            return Some(path.into());
        }
        let (folder, name) = (self.respelt(path.parent()?)?, path.file_name()?);
        if folder.join(name).exists() {
            return Some(folder.join(name));
        }
        let names = self.0.entry(folder.clone()).or_insert_with(|| {
            let names = fs::read_dir(&folder).into_iter().flatten().flatten();
            names.map(|it| it.file_name()).into_group_map_by(|it| normal(it)).into_iter().collect()
        });
        Some(folder.join(names.get(&normal(name))?.iter().exactly_one().ok()?))
    }
}

fn normal(name: &OsStr) -> String {
    name.to_string_lossy().nfc().collect()
}
