//! An empty mount point remembers nothing, and what is saved into one is gone once its disk is
//! mounted. So the disk that a directory is on is noted outside it, and required from then on.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Result, bail, ensure};

use crate::{
    local::mounts::{mount_points, mounts},
    log_queue::log,
};

/// Follows symbolic links, even to what doesn't exist yet.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    let path = std::path::absolute(path)?;
    match (path.canonicalize(), path.parent(), path.file_name()) {
        (Err(error), Some(parent), Some(name)) if error.kind() == io::ErrorKind::NotFound => {
            match fs::read_link(&path) {
                Ok(target) => resolve(&parent.join(target)),
                Err(_) => Ok(resolve(parent)?.join(name)),
            }
        }
        (resolved, ..) => resolved,
    }
}

/// Fails while a disk that any of the notes has for this directory isn't mounted.
pub fn require(directory: &Path, notes: &[PathBuf]) -> Result<()> {
    let (directory, mounted) = (resolve(directory)?, mount_points()?);
    for text in notes.iter().flat_map(fs::read_to_string) {
        for point in text.lines().filter(|line| !line.is_empty()).map(Path::new) {
            ensure!(
                !directory.starts_with(point) || mounted.contains(point),
                "waiting for a disk to be mounted on {}; if it has gone for good, take that line \
                 out of {notes:?}",
                point.display()
            );
        }
    }
    Ok(())
}

/// Adds the directory's disk to each of the notes that can be written.
pub fn note(directory: &Path, notes: &[PathBuf]) -> Result<()> {
    let (directory, mounted) = (resolve(directory)?, mount_points()?);
    let point = directory.ancestors().find(|&it| mounted.contains(it)).unwrap_or("/".as_ref());
    let add = |path: &Path| {
        if fs::read_to_string(path).is_ok_and(|it| it.lines().any(|line| point == line)) {
            return Ok(());
        }
        let folder = path.with_file_name("");
        fs::create_dir_all(&folder)?;
        let mut file = File::options().create(true).append(true).open(path)?;
        file.write_all(format!("{}\n", point.display()).as_bytes())?;
        file.sync_all()?;
        File::open(folder)?.sync_all()
    };
    // Notes that are on that same disk would go with it.
    let outside = Vec::from_iter(notes.iter().filter(|path| !path.starts_with(point)));
    let written = Vec::from_iter(outside.iter().copied().filter(|path| add(path).is_ok()));
    match (outside.last(), written.last()) {
        (Some(path), None) => bail!(
            "can't note that {} is on a disk of its own: let this user write {}",
            directory.display(),
            path.display()
        ),
        (Some(best), Some(other)) if best != other => {
            log!("Warning: can't write {}, so keep {}", best.display(), other.display());
        }
        _ => {}
    }
    Ok(())
}

/// Waits until the disk of this resolved directory has been unmounted, and another is in its place.
pub async fn swap_of(directory: &Path) {
    let mut known = None::<(u64, PathBuf)>;
    loop {
        let mut above = mounts().unwrap_or_default();
        above.retain(|(_, point)| directory.starts_with(point));
        if let Some(top) = above.iter().max_by_key(|(_, point)| point) {
            match &known {
                Some(old) if old.1 == top.1 && !above.contains(old) => return,
                Some(old) if old.1.starts_with(&top.1) => {}
                _ => known = Some(top.clone()),
            }
        }
        tokio::time::sleep(Duration::from_secs(2)).await;
    }
}
