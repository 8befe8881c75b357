//! Which of a local cluster's directories were on disks of their own. An empty mount point remembers
//! nothing, and what is saved into one is gone once its disk is mounted.

use std::{
    collections::BTreeSet,
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};

/// Each line has a directory, a tab, and the mount point that it was on.
pub const NOTES: &str = "mounts";

/// Refuses if one of these directories in `dir` was on a disk that isn't mounted now. Otherwise it
/// notes the disks that they are on. `dir` is canonical.
pub fn check_and_note(dir: &Path, directories: &[&str]) -> Result<()> {
    let (path, mounted) = (dir.join(NOTES), mount_points()?);
    let notes = match fs::read_to_string(&path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
        notes => notes.with_context(|| format!("can't read {}", path.display()))?,
    };
    for (name, point) in notes.lines().filter_map(|line| line.split_once('\t')) {
        ensure!(
            !directories.contains(&name) || mounted.contains(&dir.join(point)),
            "{} was on a disk at {}, and none is mounted there now; mount it, or if it has gone \
             for good, take its lines out of {}",
            dir.join(name).display(),
            dir.join(point).display(),
            path.display()
        );
    }
    for name in directories {
        let Ok(real) = dir.join(name).canonicalize() else { continue };
        let point = real.ancestors().find(|&it| mounted.contains(it));
        let Some(point) = point.filter(|point| !dir.starts_with(point)) else { continue };
        // Relative if possible, so that the cluster's directory can be renamed.
        let line = format!("{name}\t{}\n", point.strip_prefix(dir).unwrap_or(point).display());
        if !notes.split_inclusive('\n').any(|noted| noted == line) {
            let note = || {
                let mut file = File::options().create(true).append(true).open(&path)?;
                file.write_all(line.as_bytes())?;
                file.sync_all()?;
                File::open(dir)?.sync_all()
            };
            note().with_context(|| format!("can't write {}", path.display()))?;
        }
    }
    Ok(())
}

pub fn mount_points() -> Result<BTreeSet<PathBuf>> {
    Ok(mounts()?.into_iter().map(|(_, point)| point).collect())
}

/// Each with its number, which no other mount gets while a file on it is open.
pub fn mounts() -> Result<Vec<(u64, PathBuf)>> {
    let list = fs::read("/proc/self/mountinfo").context("can't tell which disks are mounted")?;
    let unescape = |point: &str| {
        let escapes = [("\\040", " "), ("\\011", "\t"), ("\\012", "\n"), ("\\134", "\\")];
        escapes.into_iter().fold(point.to_owned(), |point, (from, to)| point.replace(from, to))
    };
    let list = String::from_utf8_lossy(&list);
    let mount = |line: &str| {
        let mut fields = line.split(' ');
        Some((fields.next()?.parse().ok()?, unescape(fields.nth(3)?).into()))
    };
    Ok(list.lines().filter_map(mount).collect())
}
