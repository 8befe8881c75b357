//! What `put` reads, and whether that is still all there is once it has been saved.

use std::{
    ffi::OsString,
    fs::{self, File, Metadata},
    io::{self, Seek, SeekFrom},
    os::{
        fd::AsFd,
        unix::fs::{FileExt, FileTypeExt, MetadataExt, OpenOptionsExt},
    },
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use nix::libc::O_NONBLOCK;
use protocol::ContentId;
use rustix::{
    fs::{AtFlags, StatxFlags, fstatfs, major, minor, statx},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::{blocking, copy_and_hash, hash::hash_file};

/// Enough files for flash and for a share, and few enough for a hard disk.
pub const READ_AT_ONCE: usize = 8;

const CHANGED: &str = "it changed while it was being saved; put it again once it is complete";

/// FAT, exFAT, FUSE, CIFS and SMB may give a file a new number whenever it has left the cache.
const RENUMBERING: [u32; 5] = [0x4d44, 0x2011_bab0, 0x6573_5546, 0xff53_4d42, 0xfe53_4d42];

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Input {
    Standard,
    Path(OsString),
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
            Input::Path(path) => Path::new(path),
        }
    }

    /// `None` unless it names a file or a block device that can be looked at.
    pub fn stamp(&self) -> Option<Stamp> {
        // Even to open a pipe would disturb its writer.
        let Input::Path(path) = self else { return None };
        let kind = fs::metadata(path).ok()?.file_type();
        let (file, found) =
            (kind.is_file() || kind.is_block_device()).then(|| self.open(O_NONBLOCK))?.ok()?;
        Stamp::of(&file, &found)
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
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// Not its device's number, which a share gets anew each time that it is mounted.
    inode: Option<u64>,
    size: u64,
    modified: (i64, i64),
    changed: (i64, i64),
    is_device: bool,
}

impl Stamp {
    pub fn file_size(self) -> Option<u64> {
        (!self.is_device).then_some(self.size)
    }

    fn of(file: &File, found: &Metadata) -> Option<Stamp> {
        if found.file_type().is_block_device() {
            return Some(Stamp::of_device(found.rdev()));
        }
        Stamp::on(fstatfs(file).map_or(0, |it| it.f_type as u32), found)
    }

    /// The kernel gives each medium another number, and a partition has its disk's.
    fn of_device(device: u64) -> Stamp {
        let read = |name| {
            let path = format!("/sys/dev/block/{}:{}/{name}", major(device), minor(device));
            fs::read_to_string(path).ok()?.trim().parse().ok()
        };
        let inode = read("diskseq").or_else(|| read("../diskseq"));
        Stamp {
            inode,
            size: read("size").unwrap_or(0),
            modified: (0, 0),
            changed: (0, 0),
            is_device: true,
        }
    }

    fn on(file_system: u32, found: &Metadata) -> Option<Stamp> {
        found.is_file().then(|| Stamp {
            inode: (!RENUMBERING.contains(&file_system)).then(|| found.ino()),
            size: found.len(),
            modified: (found.mtime(), found.mtime_nsec()),
            changed: (found.ctime(), found.ctime_nsec()),
            is_device: false,
        })
    }
}

/// How an input was when it was first read.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: ContentId,
    pub size: u64,
    /// Only a file or a block device has one.
    stamp: Option<Stamp>,
    /// Where the bytes began in a file or a block device. Nothing else can be read again.
    start: Option<u64>,
}

impl Snapshot {
    /// Of a file that is known to have these bytes.
    pub fn of(file: &File, id: ContentId) -> io::Result<Snapshot> {
        let found = file.metadata()?;
        Ok(Snapshot { id, size: found.len(), stamp: Stamp::of(file, &found), start: Some(0) })
    }

    /// Whether a whole file still has the same bytes, whatever has become of its dates.
    pub fn is_still_at(&self, input: &Input) -> bool {
        input.open(O_NONBLOCK).is_ok_and(|(file, found)| {
            self.stamp == Stamp::of(&file, &found)
                || hash_file(&file, 0, found.len()).is_ok_and(|id| id == self.id)
        })
    }

    pub fn check_stamp(&self, input: &Input) -> Result<()> {
        self.stamp.map_or(Ok(()), |_| self.open_again(input).map(drop))
    }

    /// As when a card has been swapped for another that has the same names.
    pub fn check_is_as_listed(&self, listed: Option<Stamp>) -> Result<()> {
        let why = "it changed before its turn, so it has been saved only as it is now";
        ensure!(listed.is_none() || listed == self.stamp, why);
        Ok(())
    }

    fn open_again(&self, input: &Input) -> Result<File> {
        // Or a pipe in its place would keep this waiting.
        let (file, found) = input.open(O_NONBLOCK).context("can't look at it again")?;
        ensure!(self.stamp == Stamp::of(&file, &found), CHANGED);
        Ok(file)
    }

    /// Fails for one that has gone, as with its card or share: it may have grown before that.
    pub fn check_bytes(&self, input: &Input) -> Result<()> {
        let Some(start) = self.start else { return Ok(()) };
        let file = self.open_again(input)?;
        let read = || {
            io::Result::Ok((
                hash_file(&file, start, self.size)?,
                file.read_at(&mut [0], start + self.size)?,
            ))
        };
        ensure!(read().context("can't read it again")? == (self.id, 0), CHANGED);
        Ok(())
    }
}

pub struct Source {
    /// It can be read twice, or a retry would have nothing to send. What it then gives is checked
    /// against the snapshot's ID, which is that of the bytes as they came in.
    pub file: File,
    pub snapshot: Snapshot,
    /// Only a file has a date.
    pub modified: Option<SystemTime>,
}

impl Source {
    pub async fn open(input: &Input) -> Result<Source> {
        static READERS: Semaphore = Semaphore::const_new(READ_AT_ONCE);
        let (_turn, input) = (READERS.acquire().await?, input.clone());
        blocking(move || Source::read(&input)).await
    }

    fn read(input: &Input) -> Result<Source> {
        let (mut file, found) = input.open(0)?;
        ensure!(!found.is_dir(), "it is a folder; `put -r` saves the files in it");
        let can_be_read_again = found.is_file() || found.file_type().is_block_device();
        let start = can_be_read_again.then(|| file.stream_position()).transpose()?;
        let stamp = Stamp::of(&file, &found);
        let mut end = None;
        if let Some(start) = start.filter(|_| !found.is_file()) {
            end = Some(file.seek(SeekFrom::End(0))?);
            file.seek(SeekFrom::Start(start))?;
        }
        // A size of 0 may only mean that the file system doesn't know it, as in /proc.
        let (id, size) = if start == Some(0) && found.is_file() && found.len() > 0 {
            // The shell shares the position of standard input.
            file.seek(SeekFrom::End(0))?;
            (hash_file(&file, 0, found.len()).context("can't read it")?, found.len())
        } else {
            let copy = tempfile::tempfile().context("can't make a temporary file")?;
            let (id, size) =
                copy_and_hash(&file, &copy).context("can't copy it to a temporary file")?;
            // One that is truly empty stands for itself, since `get` dates and syncs what it is given.
            if size > 0 || !found.is_file() || found.len() > 0 {
                file = copy;
            }
            (id, size)
        };
        // A card that is pulled has no bytes from then on, so a read of it just ends.
        let is_whole = |end| end > 0 && start.map(|start| start + size) == Some(end);
        ensure!(end.is_none_or(is_whole), "the device is empty, or has ended early");
        let modified = found.modified().ok().filter(|_| found.is_file());
        Ok(Source { file, snapshot: Snapshot { id, size, stamp, start }, modified })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_files_number_is_no_part_of_its_stamp_on_a_cameras_card() {
        let found = tempfile::tempfile().unwrap().metadata().unwrap();
        let [exfat, ext4] = [0x2011_bab0, 0xef53].map(|it| Stamp::on(it, &found).unwrap().inode);
        assert_eq!((exfat, ext4), (None, Some(found.ino())));
    }
}
