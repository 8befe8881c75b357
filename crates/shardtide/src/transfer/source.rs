//! What `put` reads, and whether that is still all there is once it has been saved.

use std::{
    fs::{self, File, Metadata},
    io::{self, Read, Seek, SeekFrom},
    os::{
        fd::AsFd,
        unix::fs::{FileTypeExt, MetadataExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use protocol::ContentId;

use super::copy_and_hash;

const CHANGED: &str = "it changed while it was being saved; put it again once it is complete";

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum Input {
    Standard,
    Path(PathBuf),
}

impl Input {
    /// What an argument stands for.
    pub fn named(argument: &Path) -> Result<Input> {
        if argument.as_os_str() != "-" {
            return Ok(Input::Path(argument.into()));
        }
        // It may have come from `put *`.
        let why = "there is a file called -; write ./- for that, or /dev/stdin for standard input";
        ensure!(argument.symlink_metadata().is_err(), why);
        Ok(Input::Standard)
    }

    pub fn path(&self) -> &Path {
        match self {
            Input::Standard => Path::new("-"),
            Input::Path(path) => path,
        }
    }

    fn open(&self) -> io::Result<File> {
        match self {
            Input::Standard => io::stdin().as_fd().try_clone_to_owned().map(File::from),
            Input::Path(path) => File::open(path),
        }
    }

    fn metadata(&self) -> io::Result<Metadata> {
        match self {
            Input::Standard => self.open()?.metadata(),
            Input::Path(path) => fs::metadata(path),
        }
    }
}

/// Differs once a file has grown or been replaced, and after most other writes, even by a tool that
/// sets its date back.
#[derive(Clone, Copy, PartialEq)]
struct Stamp {
    inode: (u64, u64),
    size: u64,
    modified: (i64, i64),
    changed: (i64, i64),
}

impl Stamp {
    fn of(file: &Metadata) -> Option<Stamp> {
        file.is_file().then(|| Stamp {
            inode: (file.dev(), file.ino()),
            size: file.len(),
            modified: (file.mtime(), file.mtime_nsec()),
            changed: (file.ctime(), file.ctime_nsec()),
        })
    }
}

/// How an input was when it was first read.
#[derive(Clone, Copy)]
pub struct Snapshot {
    pub id: ContentId,
    pub size: u64,
    /// Only a file has one.
    stamp: Option<Stamp>,
    /// Where the bytes began in a file or a block device. Nothing else can be read again.
    start: Option<u64>,
}

impl Snapshot {
    pub fn check_stamp(&self, input: &Input) -> Result<()> {
        ensure!(self.stamp.is_none() || self.stamp == Stamp::of(&input.metadata()?), CHANGED);
        Ok(())
    }

    /// Passes a file that has gone, which its folder no longer holds.
    pub fn check_bytes(&self, input: &Input) -> Result<()> {
        let (Some(start), Ok(_)) = (self.start, input.metadata()) else { return Ok(()) };
        // Or a pipe in its place could keep this waiting.
        self.check_stamp(input)?;
        let mut file = input.open()?;
        file.seek(SeekFrom::Start(start))?;
        let (id, _) = copy_and_hash(file, io::sink()).context("can't read it again")?;
        ensure!(id == self.id, CHANGED);
        Ok(())
    }
}

pub struct Source {
    /// It can be read twice, or a retry would have nothing to send. What it then gives is checked
    /// against the snapshot's ID, which is that of the bytes as they came in.
    pub file: File,
    pub snapshot: Snapshot,
}

impl Source {
    pub fn open(input: &Input, bar: &ProgressBar) -> Result<Source> {
        let mut file = input.open()?;
        let found = file.metadata()?;
        ensure!(!found.is_dir(), "it is a folder; `put -r` saves the files in it");
        let can_be_read_again = found.is_file() || found.file_type().is_block_device();
        let start = can_be_read_again.then(|| file.stream_position()).transpose()?;
        bar.set_length(found.len());
        // A size of 0 may only mean that the file system doesn't know it, as in /proc.
        let (id, size) = if start == Some(0) && found.is_file() && found.len() > 0 {
            let bytes = bar.wrap_read(&file).take(found.len());
            copy_and_hash(bytes, io::sink()).context("can't read it")?
        } else {
            let copy = tempfile::tempfile().context("can't make a temporary file")?;
            let hashed = copy_and_hash(file, &copy);
            file = copy;
            hashed.context("can't copy it to a temporary file")?
        };
        Ok(Source { file, snapshot: Snapshot { id, size, stamp: Stamp::of(&found), start } })
    }
}
