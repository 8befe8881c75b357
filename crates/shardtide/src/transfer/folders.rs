//! The folders that `get` writes into. Whoever can write to a bucket chooses its keys, so none is
//! trusted as a path.

use std::{
    collections::{BTreeMap, BTreeSet},
    ffi::OsString,
    fs::{self, File},
    io::{self, ErrorKind},
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;

use super::is_standard_output;
use crate::output::printable;

/// Keys come in order, so it remembers only the folders that lead to the last.
pub struct Folders {
    root: PathBuf,
    /// Their own names are on the disk.
    synced: Mutex<BTreeSet<PathBuf>>,
    listed: Mutex<BTreeMap<PathBuf, Listing>>,
}

struct Listing {
    modified: SystemTime,
    names: BTreeSet<OsString>,
}

impl Folders {
    pub fn under(root: &Path) -> Folders {
        Folders { root: root.into(), synced: Mutex::default(), listed: Mutex::default() }
    }

    /// Gives the path for this end of a key, and makes the folders that lead to it. It goes through no
    /// link, and leads to a plain file or to nothing, unless the key is a folder's.
    pub fn make_way(&self, below: &str) -> Result<PathBuf> {
        let is_name = |it: &str| !["", ".", ".."].contains(&it);
        ensure!(below.split_terminator('/').all(is_name), "its key is no path inside the folder");
        let mut path = self.root.clone();
        fs::create_dir_all(&path).with_context(|| format!("can't make {}", path.display()))?;
        let mut folder = path.canonicalize()?;
        for name in below.split_inclusive('/') {
            path.push(name.trim_end_matches('/'));
            let (is_folder, shown) = (name.ends_with('/'), printable(path.display()));
            let made = if is_folder { fs::create_dir(&path) } else { Ok(()) };
            match path.symlink_metadata() {
                Ok(found) if found.is_symlink() => {
                    bail!("{shown} is a link, which is not followed")
                }
                Ok(found) if is_folder => ensure!(found.is_dir(), "{shown} is not a folder"),
                Ok(found) => ensure!(found.is_file(), "{shown} is not a file"),
                Err(error) if !is_folder && error.kind() == ErrorKind::NotFound => {}
                Err(error) => return made.and(Err(error)).context(format!("can't make {shown}")),
            }
            folder.extend(is_folder.then_some(name));
        }
        ensure!(!is_standard_output(&path), "its file is where this command prints");
        self.sync_way_to(&folder).context("can't sync the folders above it")?;
        Ok(path)
    }

    /// Another program may have made some just now.
    fn sync_way_to(&self, folder: &Path) -> io::Result<()> {
        let mut synced = self.synced.lock();
        synced.retain(|it| folder.starts_with(it));
        for (inner, outer) in folder.ancestors().zip(folder.ancestors().skip(1)) {
            if !synced.contains(inner) {
                sync_folder(outer)?;
                synced.insert(inner.into());
            }
        }
        Ok(())
    }

    /// Fails if a path that it has given leads to a file of another name, as on a card that ignores case.
    pub fn check_spelling(&self, path: &Path) -> Result<()> {
        if !path.exists() {
            return Ok(());
        }
        let (mut listed, mut folder) = (self.listed.lock(), self.root.clone());
        listed.retain(|it, _| path.starts_with(it));
        for name in path.strip_prefix(&self.root)? {
            let modified = folder.metadata()?.modified()?;
            if listed
                .get(&folder)
                .is_none_or(|it| !it.names.contains(name) && it.modified != modified)
            {
                let names = fs::read_dir(&folder)?.map(|entry| Ok(entry?.file_name()));
                let names = names.collect::<io::Result<_>>()?;
                listed.insert(folder.clone(), Listing { modified, names });
            }
            ensure!(
                listed[&folder].names.contains(name),
                "the file system takes {} for a file of another name, which is left alone; it may ignore case",
                printable(path.display())
            );
            folder.push(name);
        }
        Ok(())
    }
}

/// Says whether it could: some folders may not be listed, and some file systems sync none.
pub fn sync_folder(folder: &Path) -> io::Result<bool> {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    match File::open(folder).and_then(|folder| folder.sync_all()) {
        Err(error)
            if matches!(error.kind(), PermissionDenied | InvalidInput | ReadOnlyFilesystem) =>
        {
            Ok(false)
        }
        synced => synced.map(|()| true),
    }
}
