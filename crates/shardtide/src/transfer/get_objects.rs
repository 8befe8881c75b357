//! `get` by name.

use std::{
    cell::RefCell,
    collections::BTreeSet,
    os::unix::{ffi::OsStrExt, fs::MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{
    ContentId,
    objects::{ObjectDetails, ObjectSummary},
};

use super::{
    Batch, Download, Job, Meter, blocking, case_clashes,
    folders::Folders,
    into_file::{is_stream, keep},
    is_standard_output, mtime,
    source::{Input, Snapshot, Source},
    spool::Spool,
};
use crate::{
    api::Api,
    bucket::{Bucket, as_folder, references},
    failure::{Failure, Failures, is_not_found, later, usage},
    output::{self, printable},
    walk::Listed,
};

/// Each has a thread and a few megabytes while it is written.
const FILES_AT_ONCE: u64 = 64;

pub struct Fetched {
    pub object: ObjectSummary,
    pub path: PathBuf,
    /// Otherwise the file had those bytes already.
    pub was_received: bool,
}

/// Into a folder, it goes under the last part of its key.
pub async fn get_object(api: &Api, url: &str, output: &Path) -> Result<Fetched> {
    let (bucket, key) = Bucket::parse(url)?;
    ensure!(key != as_folder(key), usage("that is a folder; `get -r` fetches what is in it"));
    let (mut path, mut folders) = (output.to_owned(), None);
    if !is_standard_output(output)
        && (output.is_dir() || output.as_os_str().as_bytes().ends_with(b"/"))
    {
        let folders = folders.insert(Arc::new(Folders::under(output)));
        path = folders.make_way(key.rsplit('/').next().unwrap_or(key))?;
    }
    let object = find(api, &bucket, key).await?;
    let bar = output::transfer_bar("get", object.summary.size);
    let meter = Meter::new(&bar, object.summary.size);
    Ok(fetch(api, object, path, folders.as_ref(), meter).await?.0)
}

impl Listed for ObjectSummary {
    async fn page(
        api: &Api,
        bucket: &Bucket,
        prefix: &str,
        after: &str,
    ) -> Result<(Vec<Self>, Option<String>)> {
        bucket.page(api, prefix, "", Some(after)).await.map(|it| (it.objects, it.next))
    }
}

struct Wanted {
    object: ObjectSummary,
    /// The key of an object that is a file where this one needs a folder.
    under_file: Option<String>,
}

impl Job for Wanted {
    fn size(&self) -> Option<u64> {
        Some(self.object.size)
    }
}

/// Fetches all that it can, and `show`s each file. Succeeds only if that is all there is.
pub async fn get_folder(
    api: &Api,
    url: &str,
    folder: &Path,
    show: impl Fn(&Fetched) -> Result<()>,
) -> Result<()> {
    ensure!(!is_standard_output(folder), usage("`get -r` writes into a folder"));
    let (bucket, prefix) = Bucket::parse(url)?;
    let (api, prefix, bar) = (&api.sticky(), as_folder(prefix), output::transfer_bar("get", 0));
    let (mut failures, mut files, mut written) = (Failures::default(), vec![], Spool::new());
    let (mut is_empty, folders) = (true, Arc::new(Folders::under(folder)));
    // Bytes that have left their key between the listing and their turn.
    let departed = RefCell::new(BTreeSet::new());
    let objects_in = |page: Vec<ObjectSummary>| {
        bar.inc_length(page.iter().map(|it| it.size).sum());
        stream::iter(page).map(anyhow::Ok)
    };
    let pages = stream::try_unfold(
        ObjectSummary::walk(api, &bucket, &prefix, String::new()),
        async |mut walk| anyhow::Ok(walk.next_page().await?.map(|page| (page, walk))),
    );
    let objects = pages.map_ok(objects_in).try_flatten();
    let wanted =
        |object: ObjectSummary| Wanted { under_file: file_above(&mut files, &object.key), object };
    let get = async |api: &Api, Wanted { object, under_file }: &Wanted| {
        let meter = Meter::new(&bar, object.size);
        if let Some(file) = under_file {
            bail!("{} is both a file and a folder, so fetch the folder by itself", printable(file));
        }
        let is_folder = object.key.ends_with('/');
        ensure!(!is_folder || object.size == 0, "it has bytes, but its key is a folder's");
        let (ours, below) = (folders.clone(), object.key[prefix.len()..].to_owned());
        let path = blocking(move || ours.make_way(&below)).await?;
        // A lost object is no sign of an outage, and must not hold up the others.
        if is_folder || object.lost {
            return Ok(None);
        }
        let found = find(api, &bucket, &object.key).await;
        if found.as_ref().map_or_else(is_not_found, |it| it.summary.id != object.id) {
            departed.borrow_mut().insert(object.id);
        }
        fetch(api, found?, path, Some(&folders), meter).await.map(Some)
    };
    let report = |Wanted { object, .. }, outcome: Result<Option<(Fetched, Option<Snapshot>)>>| {
        is_empty = false;
        let shown = || {
            ensure!(!object.lost, later("it is lost: too few nodes have its bytes"));
            let Some((fetched, snapshot)) = outcome? else { return Ok(()) };
            show(&fetched)?;
            written.push(&(Input::Path(fetched.path.into()), snapshot))
        };
        bar.suspend(|| failures.note(shown().with_context(|| bucket.url(&object.key))));
        Ok(())
    };
    Batch::new(api, FILES_AT_ONCE).run(objects.map_ok(wanted), get, report).await?;
    drop(bar);
    if is_empty && !prefix.is_empty() {
        bail!(Failure::NotFound(format!("there is nothing in {}", bucket.url(&prefix))));
    }

    let (mut replaced, mut departed) = (BTreeSet::new(), departed.take());
    let mut overwritten = BTreeSet::new();
    for file in written.read()? {
        let (file, snapshot): (Input, Option<Snapshot>) = file?;
        // It has been fetched twice if another object has moved to its key.
        match snapshot.filter(|it| !it.is_still_at(&file)) {
            Some(gone) => {
                departed.insert(gone.id);
                overwritten.insert((file.clone(), gone.id));
                replaced.insert(file)
            }
            None => replaced.remove(&file),
        };
    }
    for file in written.read()? {
        if let (file, Some(Snapshot { id, .. })) = file?
            && !overwritten.contains(&(file, id))
        {
            departed.remove(&id);
        }
    }
    for id in departed {
        failures.note(check_has_not_moved(api, &bucket, &prefix, id).await);
    }
    for file in replaced {
        let why = "it has been replaced since; the file system may take another key for its name";
        failures.note(None::<()>.context(why).context(printable(file.path().display())));
    }
    let paths = written.read()?.map(|file| Ok(file?.0.path().into()));
    case_clashes::report(paths, &mut failures)?;
    failures.into_result()
}

/// For bytes that were listed, and have been fetched under no name.
async fn check_has_not_moved(
    api: &Api,
    bucket: &Bucket,
    prefix: &str,
    id: ContentId,
) -> Result<()> {
    for key in references(api, id).await?.iter().flat_map(|it| bucket.keys_among(it, prefix)) {
        let is_there = bucket.object(api, key).await?.is_some_and(|it| it.summary.id == id);
        ensure!(
            !is_there,
            later(format!("an object has just moved to {}; run this again", bucket.url(key)))
        );
    }
    Ok(())
}

async fn find(api: &Api, bucket: &Bucket, key: &str) -> Result<ObjectDetails> {
    let missing = || Failure::NotFound(format!("there is no object {}", bucket.url(key)));
    Ok(bucket.object(api, key).await?.ok_or_else(missing)?)
}

/// Takes the folders that gave the path, unless the user chose that. Gives no snapshot of a stream.
async fn fetch(
    api: &Api,
    ObjectDetails { summary: object, attributes, .. }: ObjectDetails,
    path: PathBuf,
    folders: Option<&Arc<Folders>>,
    meter: Meter,
) -> Result<(Fetched, Option<Snapshot>)> {
    let date = mtime::get(&attributes).unwrap_or(object.modified.into());
    let check_spelling = async || {
        let Some((folders, path)) = folders.map(|it| (it.clone(), path.clone())) else {
            return Ok(());
        };
        blocking(move || folders.check_spelling(&path)).await
    };
    let has_the_size = path.metadata().is_ok_and(|it| it.is_file() && it.len() == object.size);
    if has_the_size
        && !is_stream(&path)
        && let Ok(found) = Source::open(&Input::Path(path.clone().into())).await
        && found.snapshot.id == object.id
        // Its other names, which may be anywhere, would get the date too.
        && (found.modified == Some(date) || found.file.metadata()?.nlink() <= 1)
    {
        let (new_date, own) = (Some(date).filter(|&it| found.modified != Some(it)), path.clone());
        if new_date.is_some() {
            check_spelling().await?;
        }
        // One that its disk turns out not to have is fetched after all.
        if blocking(move || keep(object.id, found.file, &own, new_date)).await.is_ok() {
            return Ok((Fetched { object, path, was_received: false }, Some(found.snapshot)));
        }
    }
    check_spelling().await?;
    let download = Download { api, id: object.id, date: Some(date), meter };
    let snapshot = download.save_if(&path, check_spelling).await?.1;
    Ok((Fetched { object, path, was_received: true }, snapshot))
}

/// Takes keys in order. `files` has those that the last one begins with.
fn file_above(files: &mut Vec<String>, key: &str) -> Option<String> {
    files.retain(|file| key.starts_with(file));
    let above = files.iter().find(|file| key[file.len()..].starts_with('/')).cloned();
    files.extend((!key.ends_with('/')).then(|| key.into()));
    above
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_under_a_file_is_noticed_whatever_lies_between() {
        let mut files = vec![];
        let keys = ["a", "a b", "a b/c", "a.txt", "a/", "a/b/c", "ab/c", "b/", "b/c"];
        let above = keys.map(|key| file_above(&mut files, key).unwrap_or_default());
        assert_eq!(above, ["", "", "a b", "", "a", "a", "", "", ""]);
    }
}
