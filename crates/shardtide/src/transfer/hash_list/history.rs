//! What a delivery should have, by a list, the earlier generations of its history, and all that those
//! refer to. A generation of the ASC's need not repeat the files of the ones before it.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use ignore::gitignore::{Gitignore, GitignoreBuilder};

use super::{
    locate::Locator,
    xml::{Hash, ListedFile, Parsed, parse},
};
use crate::output::printable;

/// The ASC's lists lie in this folder, at the top of what they list.
const FOLDER: &str = "ascmhl";
const CHAIN: &str = "ascmhl_chain.xml";

#[derive(Default)]
pub struct Delivery {
    /// Where the first list expects it. All other paths are below this, unless they are absolute.
    pub root: PathBuf,
    pub files: BTreeMap<PathBuf, BTreeSet<Hash>>,
    /// By the folder that they are for.
    pub ignored: BTreeMap<PathBuf, Gitignore>,
}

impl Delivery {
    /// Takes a list, or for a history's newest its chain, its folder or the one above that.
    pub fn read(given: &Path) -> Result<Delivery> {
        let first = newest_list(given).with_context(|| cant_use(given))?;
        let mut delivery = Delivery { root: root_of(&first).into(), ..Delivery::default() };
        let mut histories = BTreeMap::<_, Vec<_>>::new();
        for (path, list) in read_all(first)? {
            histories.entry(root_of(&path).to_owned()).or_default().push((generation(&path), list));
        }
        for (root, mut lists) in histories {
            let below = root.strip_prefix(&delivery.root).unwrap_or(&root);
            lists.sort_by_key(|it| it.0);
            let mut history = History::default();
            for (_, list) in lists {
                history.add(list).with_context(|| cant_use(&root))?;
            }
            for (name, hashes) in history.files {
                delivery.files.entry(below.join(name)).or_default().extend(hashes);
            }
            delivery.ignored.insert(below.into(), matcher(&history.ignored)?);
        }
        if let Some((name, _)) = delivery.files.iter().find(|it| it.1.is_empty()) {
            let name = printable(name.display());
            bail!("{}: {name} has no xxHash of 64 or 128 bits, MD5 or SHA-1", cant_use(given));
        }
        ensure!(!delivery.files.is_empty(), "{}: it lists no file", cant_use(given));
        Ok(delivery)
    }
}

/// Of one folder.
#[derive(Default)]
struct History {
    files: BTreeMap<String, BTreeSet<Hash>>,
    ignored: Vec<String>,
}

impl History {
    fn add(&mut self, Parsed { files, ignored, .. }: Parsed) -> Result<()> {
        if ignored != self.ignored {
            let patterns = matcher(&ignored)?;
            self.files.retain(|name, _| !is_ignored(&patterns, name.as_ref()));
            self.ignored = ignored;
        }
        // All at once, since two files may have swapped their names.
        let earlier = Vec::from_iter(files.iter().map(|it| {
            self.files.remove(it.renamed_from.as_ref().unwrap_or(&it.name)).unwrap_or_default()
        }));
        for (ListedFile { name, hashes, .. }, earlier) in files.into_iter().zip(earlier) {
            // A file that once failed its check may have been copied again since.
            let sound = earlier.into_iter().filter(|it| !it.has_failed);
            self.files.entry(name).or_default().extend(sound.chain(hashes));
        }
        Ok(())
    }
}

fn matcher(patterns: &[String]) -> Result<Gitignore> {
    let mut builder = GitignoreBuilder::new(".");
    for pattern in patterns {
        builder.add_line(None, pattern)?;
    }
    Ok(builder.build()?)
}

pub fn is_ignored(patterns: &Gitignore, name: &Path) -> bool {
    name.is_relative() && patterns.matched_path_or_any_parents(name, false).is_ignore()
}

/// No list can have its own hash.
pub fn is_a_list(path: &Path) -> bool {
    path.ends_with(CHAIN) || path.extension().is_some_and(|it| it.eq_ignore_ascii_case("mhl"))
}

fn cant_use(path: &Path) -> String {
    format!("can't use the list {}", printable(path.display()))
}

fn newest_list(given: &Path) -> Result<PathBuf> {
    let given = fs::canonicalize(given)?;
    let chain = match given.is_dir() {
        true if given.ends_with(FOLDER) => given.join(CHAIN),
        true => given.join(FOLDER).join(CHAIN),
        false if given.ends_with(CHAIN) => given,
        false => return Ok(given),
    };
    let xml = fs::read(&chain).with_context(|| printable(chain.display()))?;
    let newest = parse(&xml, "ascmhldirectory")?.lists.pop().context("its chain is empty")?;
    let newest = Locator::default().locate(&chain.with_file_name(newest));
    fs::canonicalize(&newest).with_context(|| printable(newest.display()))
}

fn root_of(list: &Path) -> &Path {
    let folder = list.parent().expect("it is a file");
    folder.parent().filter(|_| folder.ends_with(FOLDER)).unwrap_or(folder)
}

/// That of `ascmhl/0002_card_DATE.mhl` is 2.
fn generation(list: &Path) -> Option<u32> {
    let name = list.file_name()?.to_str()?.strip_suffix(".mhl")?;
    name.split_once('_')
        .filter(|_| list.parent().is_some_and(|it| it.ends_with(FOLDER)))?
        .0
        .parse()
        .ok()
}

fn earlier_generations(list: &Path) -> Result<Vec<PathBuf>> {
    let (Some(own), mut earlier) = (generation(list), BTreeMap::new()) else { return Ok(vec![]) };
    for entry in fs::read_dir(list.parent().expect("it is a file"))? {
        let path = entry?.path();
        earlier.extend(generation(&path).filter(|&it| it < own).map(|number| (number, path)));
    }
    let missing = (1..own).find(|it| !earlier.contains_key(it));
    ensure!(missing.is_none(), "its history lacks generation {}", missing.unwrap_or_default());
    Ok(earlier.into_values().collect())
}

/// By their real paths.
fn read_all(first: PathBuf) -> Result<BTreeMap<PathBuf, Parsed>> {
    let (mut all, mut unread, mut locator) = (BTreeMap::new(), vec![first], Locator::default());
    while let Some(path) = unread.pop() {
        let real = fs::canonicalize(&path).with_context(|| cant_use(&path))?;
        if let Entry::Vacant(place) = all.entry(real.clone()) {
            let read = || Ok((parse(&fs::read(&real)?, "hashlist")?, earlier_generations(&real)?));
            let (list, earlier) = Result::<_>::with_context(read(), || cant_use(&path))?;
            unread.extend(earlier);
            unread.extend(list.lists.iter().map(|it| locator.locate(&root_of(&real).join(it))));
            place.insert(list);
        }
    }
    Ok(all)
}
