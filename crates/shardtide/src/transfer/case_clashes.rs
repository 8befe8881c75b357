//! Noticing keys that have become one file, on a card or a share that ignores case. The kernel may
//! go on serving each name's own bytes from its cache, so only the folder's listing can tell.

use std::{
    ffi::OsString,
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow};
use itertools::Itertools;

use super::spool::Spool;
use crate::{failure::Failures, output::printable};

pub fn report(
    paths: impl Iterator<Item = Result<OsString>>,
    failures: &mut Failures,
) -> Result<()> {
    let folded = paths.map_ok(|path| (path.to_string_lossy().to_uppercase(), path));
    let mut sorted = folded.process_results(|folded| Spool::sorted(folded))??;
    let (mut last, mut heeds_case) = (None::<(String, OsString)>, None);
    for next in sorted.read()? {
        let (folded, path) = next?;
        if let Some((_, other)) = last.filter(|last| last.0 == folded && last.1 != path) {
            let (folder, names) = fork(path.as_ref(), other.as_ref());
            if heeds_case.as_ref() == Some(&folder) || lists_both(&folder, &names)? {
                heeds_case = Some(folder);
            } else {
                let both = printable(format!("{} and {}", other.display(), path.display()));
                let why = anyhow!("{both} are one file, since the file system ignores case");
                failures.note::<()>(Err(why));
            }
        }
        last = Some((folded, path));
    }
    Ok(())
}

/// The folder in which two paths part, and their names there.
fn fork(one: &Path, other: &Path) -> (PathBuf, Vec<OsString>) {
    let shared = one.iter().zip(other).take_while(|(a, b)| a == b).count();
    let names = [one, other].into_iter().filter_map(|path| Some(path.iter().nth(shared)?.into()));
    (one.iter().take(shared).collect(), names.collect())
}

fn lists_both(folder: &Path, names: &[OsString]) -> io::Result<bool> {
    let found = fs::read_dir(folder)?.filter_ok(|entry| names.contains(&entry.file_name()));
    found.process_results(|found| found.count() == names.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_names_clash_if_their_folder_lists_only_one() {
        let dir = tempfile::tempdir().unwrap();
        for folder in ["day", "Day", "reel"] {
            fs::create_dir(dir.path().join(folder)).unwrap();
        }
        for (paths, is_clash) in
            [(["day/a", "x", "Day/a"], false), (["reel/a", "x", "REEL/a"], true)]
        {
            let mut failures = Failures::default();
            report(paths.iter().map(|it| Ok(dir.path().join(it).into())), &mut failures).unwrap();
            assert_eq!(failures.into_result().is_err(), is_clash);
        }
    }
}
