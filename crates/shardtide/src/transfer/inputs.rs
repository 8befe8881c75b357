//! The files that `put`'s arguments name.

use std::{
    collections::BTreeSet,
    ffi::OsString,
    iter,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Result, anyhow, ensure};
use itertools::Either;
use serde::{Deserialize, Serialize};
use walkdir::{DirEntry, WalkDir};

use super::{
    Job,
    into_file::leads_to_standard_output,
    source::{Input, Stamp},
    spool::Spool,
};
use crate::{failure::Failures, output::printable};

/// Where a file comes in the list. Two that would get the same key have the same place.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Place {
    argument: usize,
    /// The path below the argument, or the argument's own name if that is no folder.
    pub names: Vec<OsString>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Listed {
    pub place: Place,
    pub input: Input,
    pub stamp: Option<Stamp>,
    is_argument: bool,
}

impl Job for Listed {
    /// A pipe or a device is copied to a temporary file, and a report grows with each other file.
    fn size(&self) -> Option<u64> {
        self.stamp?.file_size()
    }

    fn is_tried_in_an_outage(&self) -> bool {
        self.is_argument
    }
}

/// As in `put -r . > sums`.
pub fn is_report(input: &Input) -> bool {
    *input != Input::Standard && leads_to_standard_output(input.path())
}

pub struct Inputs<'a> {
    arguments: &'a [PathBuf],
    recursive: bool,
    are_named: bool,
    /// What can't be listed holds up no other file, and is named once.
    unlisted: BTreeSet<String>,
}

impl Inputs<'_> {
    pub fn new(arguments: &[PathBuf], recursive: bool, are_named: bool) -> Inputs<'_> {
        Inputs { arguments, recursive, are_named, unlisted: BTreeSet::new() }
    }

    pub fn list(&mut self, failures: &mut Failures) -> Result<Spool<Listed>> {
        let Inputs { arguments, recursive, are_named, .. } = *self;
        let all = (arguments.iter().enumerate())
            .flat_map(|(nth, it)| walk(if are_named { 0 } else { nth }, it, recursive));
        let is_news = |it: &Result<_>| {
            it.as_ref().err().is_none_or(|why| self.unlisted.insert(why.to_string()))
        };
        Spool::sorted(all.filter(is_news).filter_map(|it| failures.note(it)))
    }
}

/// With `recursive`, the files in a folder and below it, through links too. Whatever can't be looked
/// at, or is neither a file nor a folder, is an error.
fn walk(argument: usize, root: &Path, recursive: bool) -> impl Iterator<Item = Result<Listed>> {
    let listed = move |input: Input, depth: usize| {
        let names = input.path().as_os_str().as_bytes().rsplit(|&it| it == b'/').take(depth.max(1));
        let mut names = Vec::from_iter(names.map(|it| std::ffi::OsStr::from_bytes(it).into()));
        names.reverse();
        let stamp = input.stamp().filter(|_| !is_report(&input));
        Listed { place: Place { argument, names }, input, stamp, is_argument: depth == 0 }
    };
    if !recursive {
        return Either::Left(iter::once(Input::named(root).map(|input| listed(input, 0))));
    }
    let file = move |entry: walkdir::Result<DirEntry>| {
        // Its own words already include those of its cause.
        let entry = entry.map_err(|error| anyhow!(printable(error)))?;
        let (kind, path, depth) = (entry.file_type(), entry.path().display(), entry.depth());
        ensure!(kind.is_file() || kind.is_dir(), "{} is not a file", printable(path));
        Ok(kind.is_file().then(|| listed(Input::Path(entry.into_path().into()), depth)))
    };
    let entries = WalkDir::new(root).follow_links(true).into_iter();
    Either::Right(entries.filter_map(move |entry| file(entry).transpose()))
}
