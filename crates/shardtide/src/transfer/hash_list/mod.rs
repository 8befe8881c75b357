//! `put --mhl`: checking a delivery against its Media Hash List, of version 1 or the ASC's 2.

mod hashers;
mod history;
mod locate;
#[cfg(test)]
mod tests;
mod xml;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use anyhow::{Result, anyhow, bail, ensure};
use ignore::gitignore::Gitignore;
use itertools::Itertools;
use protocol::ContentId;

use self::{
    hashers::{Hasher, Hashers},
    history::{Delivery, is_a_list, is_ignored},
    locate::Locator,
    xml::Hash,
};
use super::{blocking, copy_and_hash};
use crate::{failure::Failures, output::printable};

#[derive(Default)]
struct Entry {
    hashes: BTreeSet<Hash>,
    is_met: AtomicBool,
}

/// What a list says of a file that has not failed its check.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Listing {
    Verified,
    /// It is a list itself, or has a name that the list ignores.
    Exempt,
    /// It may be a listed file that has been damaged, and renamed on the way.
    Unlisted,
}

pub struct HashList {
    /// By the files' real paths, however the list and the arguments spell them.
    files: BTreeMap<PathBuf, Entry>,
    ignored: BTreeMap<PathBuf, Gitignore>,
}

impl HashList {
    /// `saving` has the real paths of the files that `arguments` name. If the list has none of those
    /// where it lies, it is taken for that of the argument, or of an argument's folder, that fits it best.
    pub fn read(given: &Path, arguments: &[PathBuf], saving: &BTreeSet<PathBuf>) -> Result<Self> {
        let delivery = Delivery::read(given)?;
        let at = |root: &Path| {
            let list = HashList::at(&delivery, root);
            let met = list.files.keys().filter(|it| saving.contains(*it)).count();
            (met > 0).then_some((met, list))
        };
        let elsewhere = || {
            let named = Vec::from_iter(arguments.iter().filter_map(|it| fs::canonicalize(it).ok()));
            let folders = named.iter().map(|it| &**it).filter(|it| it.is_dir());
            let roots = folders.chain(named.iter().filter_map(|it| it.parent())).unique();
            roots.filter_map(at).max_by_key(|it| it.0)
        };
        match at(&delivery.root).or_else(elsewhere) {
            Some((_, list)) => Ok(list),
            None => bail!(
                "{} lists none of these files, so nothing was saved",
                printable(given.display())
            ),
        }
    }

    fn at(delivery: &Delivery, root: &Path) -> HashList {
        let (mut files, mut locator) = (BTreeMap::<_, Entry>::new(), Locator::default());
        for (name, hashes) in &delivery.files {
            let entry = files.entry(locator.locate(&root.join(name))).or_default();
            entry.hashes.extend(hashes.iter().cloned());
        }
        let ignored = delivery.ignored.iter();
        let ignored = ignored.map(|(below, it)| (locator.locate(&root.join(below)), it.clone()));
        HashList { files, ignored: ignored.collect() }
    }

    fn ignores(&self, path: &Path) -> bool {
        path.ancestors().skip(1).any(|folder| {
            let name = path.strip_prefix(folder).expect("it is an ancestor");
            self.ignored.get(folder).is_some_and(|it| is_ignored(it, name))
        })
    }

    /// Fails if the file is listed, and the bytes with this ID are not the ones.
    pub async fn check(&self, path: &Path, id: ContentId) -> Result<Listing> {
        let Ok(real) = fs::canonicalize(path) else { return Ok(Listing::Unlisted) };
        let Some(entry) = self.files.get(&real) else {
            let is_exempt = is_a_list(&real) || self.ignores(&real);
            return Ok(if is_exempt { Listing::Exempt } else { Listing::Unlisted });
        };
        entry.is_met.store(true, Relaxed);
        ensure!(
            !entry.hashes.iter().any(|it| it.has_failed),
            "the list says that it failed an earlier check, so it was not saved"
        );
        let hashers = entry.hashes.iter().filter_map(|it| Hasher::named(&it.kind));
        let (path, mut hashers) = (path.to_owned(), Hashers(hashers.collect()));
        let hash = move || copy_and_hash(File::open(path)?, &mut hashers).map(|it| (it.0, hashers));
        let _turn = READING.acquire().await;
        let (read, Hashers(hashers)) = blocking(hash).await?;
        ensure!(read == id, "it changed while it was being checked");
        for (found, hash) in hashers.into_iter().map(Hasher::finish).zip(&entry.hashes) {
            let (kind, listed) = (&hash.kind, printable(&hash.value));
            ensure!(
                found == listed,
                "its {kind} is {found}, and the list has {listed}, so it was not saved"
            );
        }
        Ok(Listing::Verified)
    }

    pub fn name_missing(&self, failures: &mut Failures) {
        for (path, _) in self.files.iter().filter(|it| !it.1.is_met.load(Relaxed)) {
            let why = anyhow!("it is in the list, but not among the files that were saved");
            failures.note::<()>(Err(why.context(printable(path.display()))));
        }
    }
}

static READING: tokio::sync::Semaphore =
    tokio::sync::Semaphore::const_new(super::source::READ_AT_ONCE);
