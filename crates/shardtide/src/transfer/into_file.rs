//! `get`, in all its forms. The bytes are hashed as they arrive, and again from the disk that they
//! were written to. A file appears whole, verified and synced, or not at all.

use std::{
    fs::{self, File},
    io::{self, Read, Seek},
    iter, mem,
    os::{fd::AsFd, unix::fs::FileTypeExt},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use nix::fcntl::{PosixFadviseAdvice::POSIX_FADV_DONTNEED, posix_fadvise};
use protocol::ContentId;

use super::{
    bar, blocking, copy_and_hash,
    download::{Spoiled, download_rest},
    partial::{Partial, is_at},
};
use crate::{api::Api, failure::is_not_found};

/// The kernel follows no more.
const MOST_LINKS: usize = 40;

/// Returns the blob's size.
pub async fn download_into(api: &Api, id: ContentId, path: &Path) -> Result<u64> {
    let (unwritable, bar) = (|| format!("can't write {}", path.display()), &bar(path));
    let owned = path.to_owned();
    if let Some(stream) = blocking(move || open_stream(&owned)).await.with_context(unwritable)? {
        let whole = tempfile::tempfile().context("can't make a temporary file")?;
        let size = fill(api, id, &whole, bar).await?;
        blocking(move || pour(id, whole, stream)).await.with_context(unwritable)?;
        return Ok(size);
    }
    // The rename is to replace what a link leads to, and never the link.
    let output = if path.is_symlink() { path.canonicalize() } else { std::path::absolute(path) };
    let output = output.with_context(unwritable)?;
    let mut may_start_afresh = true;
    loop {
        let partial = Partial::beside(&output, id).await.with_context(unwritable)?;
        let is_empty = |it: &Partial| it.file.metadata().is_ok_and(|found| found.len() == 0);
        let is_resumed = !is_empty(&partial);
        let error = match fill(api, id, &partial.file, bar).await {
            Ok(size) => return partial.publish().map(|()| size).with_context(unwritable),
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
async fn fill(api: &Api, id: ContentId, file: &File, bar: &ProgressBar) -> Result<u64> {
    let own = file.try_clone()?;
    let received = blocking(move || hash_beginning(own).map_err(Spoiled::by)).await?;
    let size = download_rest(api, id, received, file, bar).await?;
    let own = file.try_clone()?;
    blocking(move || check_on_disk(id, own).map_err(Spoiled::by)).await?;
    Ok(size)
}

/// Leaves the file's position after it. Without the last byte there is always a range to ask for.
fn hash_beginning(file: File) -> Result<blake3::Hasher> {
    let len = file.metadata()?.len().saturating_sub(1);
    Ok(blake3::Hasher::new().update_reader(file.take(len))?.clone())
}

/// Linux reports a failed write once, perhaps to another process, and goes on serving its bytes
/// from the cache. So they are read around that.
fn check_on_disk(id: ContentId, mut file: File) -> Result<()> {
    file.sync_all().context("can't sync it")?;
    posix_fadvise(&file, 0, 0, POSIX_FADV_DONTNEED)?;
    file.rewind()?;
    let (found, _) = copy_and_hash(file, io::sink()).context("can't read it back")?;
    ensure!(found == id, "the disk gives other bytes than were written to it");
    Ok(())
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
