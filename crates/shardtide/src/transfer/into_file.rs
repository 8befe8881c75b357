//! Fetching a blob into a file or a stream. The bytes are hashed from the disk that they were written
//! to. A file appears whole, verified and synced, or not at all.

use std::{
    fs::{self, File},
    io::{self, Seek},
    iter, mem,
    os::{
        fd::AsFd,
        unix::{
            ffi::OsStrExt,
            fs::{FileExt, FileTypeExt},
        },
    },
    path::{Path, PathBuf},
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
use protocol::ContentId;
use tokio::sync::mpsc;

use super::{
    Meter, blocking, copy_and_hash,
    download::{Remainder, Spoiled},
    hash::hash_file,
    partial::{Partial, is_at, sync_name},
    source::Snapshot,
};
use crate::{api::Api, failure::is_not_found, output::printable};

/// The kernel follows no more.
const MOST_LINKS: usize = 40;

/// Chunks that have arrived, of some hundred kilobytes each, and wait to be written.
const UNWRITTEN: usize = 8;

pub struct Download<'a> {
    pub api: &'a Api,
    pub id: ContentId,
    /// Of an object. Its file gets it.
    pub date: Option<SystemTime>,
    pub meter: Meter,
}

impl Download<'_> {
    /// Returns the blob's size, and how its file is, unless that is a stream.
    pub async fn save_as(&self, path: &Path) -> Result<(u64, Option<Snapshot>)> {
        self.save_if(path, async || Ok(())).await
    }

    /// The same, with a last check before it replaces anything.
    pub async fn save_if(
        &self,
        path: &Path,
        check: impl AsyncFn() -> Result<()>,
    ) -> Result<(u64, Option<Snapshot>)> {
        let unwritable = || format!("can't write {}", printable(path.display()));
        let (id, owned) = (self.id, path.to_owned());
        if let Some(stream) =
            blocking(move || open_stream(&owned)).await.with_context(unwritable)?
        {
            let whole = tempfile::tempfile().context("can't make a temporary file")?;
            let size = self.fill(&whole).await?;
            blocking(move || pour(id, whole, stream)).await.with_context(unwritable)?;
            return Ok((size, None));
        }
        // The rename is to replace what a link leads to, and never the link.
        let output =
            if path.is_symlink() { path.canonicalize() } else { std::path::absolute(path) };
        let output = output.with_context(unwritable)?;
        // Objects with the same bytes, such as black frames, would otherwise wait for each other.
        let name = output.file_name().unwrap_or_default().as_bytes();
        let label = self.date.map_or(id, |_| ContentId(blake3::keyed_hash(&id.0, name).into()));
        let mut may_start_afresh = true;
        loop {
            let partial = Partial::beside(&output, label).await.with_context(unwritable)?;
            let is_empty = |it: &Partial| it.file.metadata().is_ok_and(|found| found.len() == 0);
            let is_resumed = !is_empty(&partial);
            let error = match self.fill(&partial.file).await {
                Ok(size) => {
                    check().await?;
                    let file = partial.file.try_clone()?;
                    let publish = move || partial.publish().and_then(|()| Snapshot::of(&file, id));
                    return Ok((size, Some(blocking(publish).await.with_context(unwritable)?)));
                }
                Err(error) => error,
            };
            if is_empty(&partial) || error.is::<Spoiled>() || is_not_found(&error) {
                partial.remove();
            }
            // What was there may have been spoiled, as by a power cut.
            if !(is_resumed && error.is::<Spoiled>() && mem::take(&mut may_start_afresh)) {
                return Err(error);
            }
        }
    }

    /// Adds what the file lacks of the blob, and makes sure that its disk has all of it.
    async fn fill(&self, file: &File) -> Result<u64> {
        let Download { api, id, date, ref meter } = *self;
        let (own, from) = (file.try_clone()?, file.metadata()?.len());
        let (sender, chunks) = mpsc::channel(UNWRITTEN);
        let rest = Remainder { id, from, to: None, meter };
        let receive = rest.receive(api, async move |chunk| Ok(sender.send(chunk).await?));
        let (written, received) = tokio::join!(blocking(move || write(own, from, chunks)), receive);
        let own = written.context("can't write it")?;
        received?;
        Ok(blocking(move || check_on_disk(id, own, date).map_err(Spoiled::by)).await?)
    }
}

fn write(file: File, mut at: u64, mut chunks: mpsc::Receiver<Bytes>) -> io::Result<File> {
    while let Some(chunk) = chunks.blocking_recv() {
        file.write_all_at(&chunk, at)?;
        at += chunk.len() as u64;
    }
    Ok(file)
}

/// Linux reports a failed write once, perhaps to another process, and goes on serving its bytes
/// from the cache. So they are read around that. Returns their number.
fn check_on_disk(id: ContentId, file: File, date: Option<SystemTime>) -> Result<u64> {
    date.map_or(Ok(()), |date| set_date(&file, date))?;
    file.sync_all().context("can't sync it")?;
    posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED)?;
    let size = file.metadata()?.len();
    let found = hash_file(&file, 0, size).context("can't read it back")?;
    ensure!(found == id, "it was damaged on its way or on the disk, and hashes to {found}");
    Ok(size)
}

/// Makes a file that is in its place already as safe as one that has been fetched.
pub fn keep(id: ContentId, file: File, path: &Path, new_date: Option<SystemTime>) -> Result<()> {
    check_on_disk(id, file.try_clone()?, new_date)?;
    Ok(sync_name(&file, &path.canonicalize()?)?)
}

fn set_date(file: &File, date: SystemTime) -> Result<()> {
    match file.set_modified(date) {
        // On a card or a share all files may be somebody else's, who alone can date them.
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(()),
        outcome => outcome.context("can't set its date"),
    }
}

fn pour(id: ContentId, mut whole: File, stream: File) -> Result<()> {
    whole.rewind()?;
    let (poured, _) = copy_and_hash(whole, &stream)?;
    ensure!(poured == id, "the temporary file has been damaged, so the output is not the blob");
    let kind = stream.metadata()?.file_type();
    if kind.is_file() || kind.is_block_device() {
        stream.sync_all()?;
    }
    Ok(())
}

/// Whether the path is `-`, or leads to where this process prints.
pub fn is_standard_output(path: &Path) -> bool {
    path.as_os_str() == "-" || leads_to_standard_output(path)
}

pub fn leads_to_standard_output(path: &Path) -> bool {
    standard_output().is_ok_and(|own| is_at(&own, path))
}

fn standard_output() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// Whether a blob would be added to what the path leads to, and not take its place.
pub fn is_stream(path: &Path) -> bool {
    is_standard_output(path) || descriptor_named(path).is_some()
}

/// Opens what has to be written to, since a rename would replace it: a device, a pipe, or a file
/// that the shell has opened for this process.
fn open_stream(path: &Path) -> io::Result<Option<File>> {
    if is_standard_output(path) {
        standard_output().map(Some)
    } else if path.metadata().is_ok_and(|found| !found.is_file()) {
        File::options().write(true).open(path).map(Some)
    } else if let Some(about) = descriptor_named(path) {
        // It is opened anew, so its own position can't be used or moved.
        if !is_at_its_end(&fs::read_to_string(about)?, path.metadata()?.len()) {
            return Err(io::Error::other("it has other bytes; open it with > or >>"));
        }
        File::options().append(true).open(path).map(Some)
    } else {
        Ok(None)
    }
}

/// As by `/dev/stderr` and `/dev/fd/3`. Gives the file in which the kernel describes it.
fn descriptor_named(path: &Path) -> Option<PathBuf> {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    iter::successors(Some(path.to_owned()), follow).take(MOST_LINKS).find_map(|link| {
        let (dir, number) = (link.parent()?.canonicalize().ok()?, link.file_name()?);
        let lists_descriptors = dir.starts_with("/proc") && dir.ends_with("fd");
        lists_descriptors.then(|| dir.with_file_name("fdinfo").join(number))
    })
}

/// Whether the descriptor that is so described is meant to add to a file of this length.
fn is_at_its_end(about: &str, len: u64) -> bool {
    let field = |name, radix| {
        let digits = about.lines().find_map(|line| line.strip_prefix(name))?;
        u64::from_str_radix(digits.trim(), radix).ok()
    };
    // `>` has emptied it, so what it has is from earlier commands.
    let adds = (nix::libc::O_APPEND | nix::libc::O_WRONLY) as u64;
    field("flags:", 8).is_some_and(|flags| flags & adds != 0) || field("pos:", 10) == Some(len)
}
