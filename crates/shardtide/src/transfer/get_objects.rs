//! `get` by name. Whoever can write to a bucket chooses its keys, so none is trusted as a path.

use std::{
    fs,
    io::ErrorKind,
    os::unix::ffi::OsStrExt,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::objects::{ObjectDetails, ObjectPage, ObjectSummary};

use super::{
    Batch, Download, Job, Meter, blocking, case_clashes,
    into_file::{is_stream, set_date},
    is_standard_output, mtime,
    source::{Input, Snapshot, Source},
    spool::Spool,
};
use crate::{
    api::Api,
    bucket::{Bucket, as_folder},
    failure::{Failure, Failures, later, usage},
    output::{self, printable},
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
    let mut path = output.to_owned();
    if !is_standard_output(output)
        && (output.is_dir() || output.as_os_str().as_bytes().ends_with(b"/"))
    {
        path = make_way(output, key.rsplit('/').next().unwrap_or(key))?;
    }
    let object = find(api, &bucket, key).await?;
    let bar = output::transfer_bar("get", object.summary.size);
    let meter = Meter::new(&bar, object.summary.size);
    Ok(fetch(api, object, path, meter).await?.0)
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
    let mut is_empty = true;
    let objects_in = |page: ObjectPage| {
        bar.inc_length(page.objects.iter().map(|it| it.size).sum());
        stream::iter(page.objects).map(anyhow::Ok)
    };
    let objects = bucket.pages(api, &prefix, "").map_ok(objects_in).try_flatten();
    let wanted =
        |object: ObjectSummary| Wanted { under_file: file_above(&mut files, &object.key), object };
    let get = async |api: &Api, Wanted { object, under_file }: &Wanted| {
        let meter = Meter::new(&bar, object.size);
        if let Some(file) = under_file {
            bail!("{} is both a file and a folder, so fetch the folder by itself", printable(file));
        }
        let is_folder = object.key.ends_with('/');
        ensure!(!is_folder || object.size == 0, "it has bytes, but its key is a folder's");
        let (folder, below) = (folder.to_owned(), object.key[prefix.len()..].to_owned());
        let path = blocking(move || make_way(&folder, &below)).await?;
        // A lost object is no sign of an outage, and must not hold up the others.
        if is_folder || object.lost {
            return Ok(None);
        }
        fetch(api, find(api, &bucket, &object.key).await?, path, meter).await.map(Some)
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

    for file in written.read()? {
        let (file, snapshot): (Input, Option<Snapshot>) = file?;
        if snapshot.is_some_and(|it| !it.is_still_at(&file)) {
            let why =
                "it has been replaced since; the file system may take another key for its name";
            failures.note(None::<()>.context(why).context(printable(file.path().display())));
        }
    }
    let paths = written.read()?.map(|file| Ok(file?.0.path().into()));
    case_clashes::report(paths, &mut failures)?;
    failures.into_result()
}

async fn find(api: &Api, bucket: &Bucket, key: &str) -> Result<ObjectDetails> {
    let missing = || Failure::NotFound(format!("there is no object {}", bucket.url(key)));
    Ok(bucket.object(api, key).await?.ok_or_else(missing)?)
}

/// Gives no snapshot of a stream.
async fn fetch(
    api: &Api,
    ObjectDetails { summary: object, attributes }: ObjectDetails,
    path: PathBuf,
    meter: Meter,
) -> Result<(Fetched, Option<Snapshot>)> {
    let date = mtime::get(&attributes).unwrap_or(object.modified.into());
    let has_the_size = path.metadata().is_ok_and(|it| it.is_file() && it.len() == object.size);
    if has_the_size
        && !is_stream(&path)
        && let Ok(found) = Source::open(&Input::Path(path.clone().into())).await
        && found.snapshot.id == object.id
    {
        if found.modified != Some(date) {
            set_date(&found.file, date)?;
        }
        return Ok((Fetched { object, path, was_received: false }, Some(found.snapshot)));
    }
    let download = Download { api, id: object.id, date: Some(date), meter };
    let snapshot = download.save_as(&path).await?.1;
    Ok((Fetched { object, path, was_received: true }, snapshot))
}

/// Takes keys in order. `files` has those that the last one begins with.
fn file_above(files: &mut Vec<String>, key: &str) -> Option<String> {
    files.retain(|file| key.starts_with(file));
    let above = files.iter().find(|file| key[file.len()..].starts_with('/')).cloned();
    files.extend((!key.ends_with('/')).then(|| key.into()));
    above
}

/// Gives the path for this end of a key, and makes the folders that lead to it. It goes through no
/// link, and leads to a plain file or to nothing, unless the key is a folder's.
fn make_way(folder: &Path, below: &str) -> Result<PathBuf> {
    let is_name = |it: &str| !["", ".", ".."].contains(&it);
    ensure!(below.split_terminator('/').all(is_name), "its key is no path inside the folder");
    fs::create_dir_all(folder).with_context(|| format!("can't make {}", folder.display()))?;
    let mut path = folder.to_owned();
    for name in below.split_inclusive('/') {
        path.push(name.trim_end_matches('/'));
        let (is_folder, shown) = (name.ends_with('/'), printable(path.display()));
        let made = if is_folder { fs::create_dir(&path) } else { Ok(()) };
        match path.symlink_metadata() {
            Ok(found) if found.is_symlink() => bail!("{shown} is a link, which is not followed"),
            Ok(found) if is_folder => ensure!(found.is_dir(), "{shown} is not a folder"),
            Ok(found) => ensure!(found.is_file(), "{shown} is not a file"),
            Err(error) if !is_folder && error.kind() == ErrorKind::NotFound => {}
            Err(error) => return made.and(Err(error)).context(format!("can't make {shown}")),
        }
    }
    ensure!(!is_standard_output(&path), "its file is where this command prints");
    Ok(path)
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
