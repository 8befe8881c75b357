//! Downloading into a file, which appears whole and verified or not at all.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Seek},
    iter,
    os::{
        fd::AsFd,
        unix::fs::{MetadataExt, OpenOptionsExt},
    },
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use protocol::ContentId;

use super::download::{download, download_rest};
use crate::{api::Api, failure::may_pass};

/// The kernel follows no more.
const MOST_LINKS: usize = 40;

/// Returns the blob's size.
pub async fn download_into(
    api: &Api,
    id: ContentId,
    path: &Path,
    bar: &ProgressBar,
) -> Result<u64> {
    let unwritable = || format!("can't write {}", path.display());
    if let Some(mut stream) = open_stream(path).with_context(unwritable)? {
        let mut whole = tempfile::tempfile()?;
        download(api, id, &whole, bar).await?;
        whole.rewind()?;
        return io::copy(&mut whole, &mut stream).with_context(unwritable);
    }
    // The rename is to replace what a link leads to, and never the link.
    let path = if path.is_symlink() { path.canonicalize() } else { std::path::absolute(path) };
    let path = &path.with_context(unwritable)?;
    let partial = path.with_file_name(format!(".shardtide-{id}"));
    let file = open_partial(&partial).await.with_context(unwritable)?;
    let outcome = fill(api, id, &file, bar).await;
    match &outcome {
        Ok(_) => file.sync_all().and_then(|()| fs::rename(&partial, path)),
        Err(error) if may_pass(error) && file.metadata()?.len() > 0 => Ok(()),
        Err(_) => fs::remove_file(&partial),
    }
    .with_context(unwritable)?;
    outcome
}

/// Whether the path is `-`, or leads to where this process prints.
pub fn is_standard_output(path: &Path) -> bool {
    let identity = |file: fs::Metadata| (file.dev(), file.ino());
    let own = standard_output().and_then(|file| file.metadata()).map(identity);
    path == "-" || own.is_ok_and(|own| path.metadata().is_ok_and(|file| identity(file) == own))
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
    } else if names_a_descriptor(path) {
        File::options().append(true).open(path).map(Some)
    } else {
        Ok(None)
    }
}

/// As `/dev/stderr` and `/dev/fd/3` do.
fn names_a_descriptor(path: &Path) -> bool {
    let follow = |link: &PathBuf| Some(link.parent()?.join(link.read_link().ok()?));
    let lists_descriptors = |dir: PathBuf| dir.starts_with("/proc") && dir.ends_with("fd");
    let links = iter::successors(Some(path.to_owned()), follow).take(MOST_LINKS);
    links.filter_map(|link| link.parent()?.canonicalize().ok()).any(lists_descriptors)
}

/// The file in which a blob gathers. It outlives an interruption, for the next `get` to go on.
async fn open_partial(path: &Path) -> io::Result<File> {
    loop {
        let mut options = File::options();
        options.read(true).append(true).create(true).custom_flags(nix::libc::O_NOFOLLOW);
        let file = options.open(path)?;
        match file.try_lock() {
            // Another `get` of the same blob may have renamed it meanwhile.
            Ok(())
                if fs::metadata(path).ok().map(|now| now.ino()) == Some(file.metadata()?.ino()) =>
            {
                return Ok(file);
            }
            Err(TryLockError::Error(error)) => return Err(error),
            _ => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn fill(api: &Api, id: ContentId, file: &File, bar: &ProgressBar) -> Result<u64> {
    // Without its last byte it is never whole, so there is always a range to ask for.
    file.set_len(file.metadata()?.len().saturating_sub(1))?;
    let mut received = blake3::Hasher::new();
    let resumed = received.update_reader(file)?.count() > 0;
    match download_rest(api, id, received, file, bar).await {
        // What was there may have been spoiled, as by a power cut.
        Err(error) if resumed && !may_pass(&error) => {
            file.set_len(0)?;
            download(api, id, file, bar).await
        }
        outcome => outcome,
    }
}
