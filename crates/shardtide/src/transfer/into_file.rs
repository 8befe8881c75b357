//! Downloading into a file, which appears whole and verified or not at all.

use std::{
    fs::{self, File, TryLockError},
    io::{self, Seek},
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result};
use indicatif::ProgressBar;
use protocol::ContentId;

use super::download::{download, download_rest};
use crate::{api::Api, failure::may_pass};

/// Returns the blob's size.
pub async fn download_into(
    api: &Api,
    id: ContentId,
    path: &Path,
    bar: &ProgressBar,
) -> Result<u64> {
    let unwritable = || format!("can't write {}", path.display());
    // A rename would replace a device or a pipe, instead of writing to it.
    if path.metadata().is_ok_and(|found| !found.is_file()) {
        let mut device = File::options().write(true).open(path).with_context(unwritable)?;
        let mut whole = tempfile::tempfile()?;
        download(api, id, &whole, bar).await?;
        whole.rewind()?;
        return io::copy(&mut whole, &mut device).with_context(unwritable);
    }
    let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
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
