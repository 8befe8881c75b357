//! The hidden file in which a blob gathers. It outlives an interruption, for the next `get` to go on.
//!
//! Every `get` of the blob uses the same name, and anybody may remove it. So only the open file is
//! trusted, and never its name. On a share whose locks hold on one machine only, two may even have
//! it open at once. So it is never cut or appended to, and a byte is only ever written in its own
//! place: neither can then spoil what the other has verified.

use std::{
    fs::{self, File, Metadata, Permissions, TryLockError},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt},
    path::{Path, PathBuf},
    time::Duration,
};

use protocol::ContentId;

use super::folders::sync_folder;

pub struct Partial {
    pub file: File,
    path: PathBuf,
    output: PathBuf,
}

impl Partial {
    /// Waits for any other `get` that has it.
    pub async fn beside(output: &Path, id: ContentId) -> io::Result<Partial> {
        // On some file systems our files belong to somebody else than we are.
        let us = tempfile::tempfile_in(folder_of(output))?.metadata()?.uid();
        let mut path = output.with_file_name(format!(".shardtide-{id}"));
        if path.symlink_metadata().is_ok_and(|found| found.uid() != us) {
            path.set_extension(us.to_string());
        }
        let mut options = File::options();
        options.read(true).write(true).create(true).custom_flags(nix::libc::O_NOFOLLOW);
        // No more people can read it than can read the file that it will replace.
        options.mode(mode_of(output).map_or(0o666, |mode| mode | 0o600));
        loop {
            let file = options.open(&path)?;
            if file.metadata()?.uid() != us {
                return Err(io::Error::other(format!("{} is somebody else's", path.display())));
            }
            match file.try_lock() {
                // The other may have renamed it meanwhile.
                Ok(()) if is_at(&file, &path) => {
                    return Ok(Partial { file, path, output: output.into() });
                }
                Err(TryLockError::Error(error)) => return Err(error),
                _ => tokio::time::sleep(Duration::from_millis(100)).await,
            }
        }
    }

    pub fn remove(self) {
        if is_at(&self.file, &self.path) {
            fs::remove_file(&self.path).ok();
        }
    }

    /// Gives it the output's name, so that that outlasts a power cut.
    pub fn publish(self) -> io::Result<()> {
        let Partial { file, path, output } = self;
        let check = |path: &Path| match is_at(&file, path) {
            true => Ok(()),
            false => Err(io::Error::other("something else has removed or replaced it meanwhile")),
        };
        // Under a name of its own nobody can replace it between the check and the rename.
        let own = path.with_extension(format!("{:016x}", rand::random::<u64>()));
        check(&path)?;
        fs::rename(&path, &own)?;
        if let Err(error) = check(&own).and_then(|()| replace(&file, &own, &output)) {
            fs::rename(&own, &path).ok();
            return Err(error);
        }
        sync_name(&file, &output)
    }
}

pub fn sync_name(file: &File, path: &Path) -> io::Result<()> {
    if sync_folder(folder_of(path))? { Ok(()) } else { Ok(nix::unistd::syncfs(file)?) }
}

fn replace(file: &File, path: &Path, output: &Path) -> io::Result<()> {
    if let Some(mode) = mode_of(output) {
        // Some file systems have no modes.
        file.set_permissions(Permissions::from_mode(mode)).ok();
    }
    fs::rename(path, output)
}

fn mode_of(path: &Path) -> Option<u32> {
    path.metadata().ok().map(|found| found.mode() & 0o777)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

pub fn is_at(file: &File, path: &Path) -> bool {
    let identity = |found: io::Result<Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
    identity(file.metadata()).is_some_and(|own| identity(path.metadata()) == Some(own))
}
