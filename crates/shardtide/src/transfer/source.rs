//! What `put` reads, and whether that is still all there is once it has been saved.

use std::{
    fs::{File, Metadata},
    io::{self, Read, Seek, SeekFrom},
    os::{
        fd::AsFd,
        unix::fs::{FileTypeExt, MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use nix::libc::O_NONBLOCK;
use protocol::ContentId;
use rustix::{
    fs::{AtFlags, StatxFlags, statx},
    io::Errno,
};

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

    fn open(&self, flags: i32) -> io::Result<(File, Metadata)> {
        let file = match self {
            Input::Standard => io::stdin().as_fd().try_clone_to_owned()?.into(),
            Input::Path(path) => File::options().read(true).custom_flags(flags).open(path)?,
        };
        // A share may otherwise go by a size and dates that it has cached, and end a read there.
        match statx(
            &file,
            "",
            AtFlags::EMPTY_PATH | AtFlags::STATX_FORCE_SYNC,
            StatxFlags::BASIC_STATS,
        ) {
            Ok(_) | Err(Errno::NOSYS) => file.metadata().map(|found| (file, found)),
            Err(error) => Err(error.into()),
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
        self.stamp.map_or(Ok(()), |_| self.open_again(input).map(drop))
    }

    fn open_again(&self, input: &Input) -> Result<File> {
        // Or a pipe in its place would keep this waiting.
        let (file, found) = input.open(O_NONBLOCK)?;
        ensure!(self.stamp == Stamp::of(&found), CHANGED);
        Ok(file)
    }

    /// Passes a file that has gone, which its folder no longer holds.
    pub fn check_bytes(&self, input: &Input) -> Result<()> {
        let is_gone = matches!(input, Input::Path(path) if path.try_exists().is_ok_and(|is| !is));
        let Some(start) = self.start.filter(|_| !is_gone) else { return Ok(()) };
        let mut file = self.open_again(input)?;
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
        let (mut file, found) = input.open(0)?;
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
