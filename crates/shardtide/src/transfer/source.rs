//! What `put` reads, and whether that is still all there is once it has been saved.

use std::{
    fs::{self, File, Metadata},
    io::{self, Read},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, MetadataExt},
    },
    path::Path,
};

use anyhow::{Result, ensure};

/// Differs once a file has been written to or replaced, even by a tool that sets its date back.
#[derive(Clone, Copy, PartialEq)]
pub struct Stamp {
    inode: (u64, u64),
    size: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Stamp {
    pub fn of(file: &Metadata) -> Stamp {
        Stamp {
            inode: (file.dev(), file.ino()),
            size: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
            changed: (file.ctime(), file.ctime_nsec()),
        }
    }

    fn if_file(found: &Metadata) -> Option<Stamp> {
        found.is_file().then(|| Stamp::of(found))
    }
}

pub struct Source<'a> {
    path: &'a Path,
    /// It can be read twice, or a retry would have nothing to send.
    pub file: File,
    /// A pipe has none.
    pub stamp: Option<Stamp>,
}

impl Source<'_> {
    pub fn open(path: &Path) -> Result<Source<'_>> {
        if path == "-" {
            // As in `put - < master.mov`, it may be a file.
            let stamp = Stamp::if_file(&metadata(path)?);
            return Ok(Source { path, file: spool(io::stdin())?, stamp });
        }
        let file = File::open(path)?;
        let found = file.metadata()?;
        ensure!(!found.is_dir(), "it is a folder; `put -r` saves the files in it");
        // A size of 0 may only mean that the file system doesn't know it, as in /proc.
        let file = if found.is_file() && found.len() > 0 { file } else { spool(file)? };
        Ok(Source { path, file, stamp: Stamp::if_file(&found) })
    }

    /// Fails unless the bytes that were saved are the whole file, as it is now.
    pub fn check_saved(&self, size: u64) -> Result<()> {
        let is_same = match self.stamp {
            Some(stamp) => stamp == Stamp::of(&metadata(self.path)?),
            None => true,
        };
        ensure!(
            is_same && self.file.read_at(&mut [0], size)? == 0,
            "it changed while it was being saved; put it again once it is complete"
        );
        Ok(())
    }
}

fn metadata(path: &Path) -> io::Result<Metadata> {
    match path == "-" {
        true => File::from(io::stdin().as_fd().try_clone_to_owned()?).metadata(),
        false => fs::metadata(path),
    }
}

fn spool(mut pipe: impl Read) -> io::Result<File> {
    let mut copy = tempfile::tempfile()?;
    io::copy(&mut pipe, &mut copy)?;
    Ok(copy)
}
