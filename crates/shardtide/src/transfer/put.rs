//! `put`, in all its forms. An editor may delete its inputs once it has succeeded, so nothing is
//! passed over in silence, and each gets a last look after all have been saved.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow};
use futures::{StreamExt, stream};
use itertools::{EitherOrBoth, Itertools};
use protocol::{Certificate, ContentId};

use super::{
    Batch, Content, Destination, Job, Meter, SendWindow, Upload, blocking,
    destination::OpenDestination,
    hash_list::{HashList, Listing},
    inputs::{Inputs, Listed, is_report},
    source::{Input, READ_AT_ONCE, Snapshot, Source},
    spool::Spool,
    upload::Uploaded,
};
use crate::{
    api::Api,
    failure::{Failures, usage},
    output::{self, printable},
};

/// A small file's time goes in waiting for disks and for the ledger, whose commits it shares with others.
const FILES_AT_ONCE: u64 = 256;

pub struct Put<'a> {
    pub arguments: &'a [PathBuf],
    pub recursive: bool,
    pub destination: Option<Destination>,
    pub hash_list: Option<&'a Path>,
    /// That of an object takes another request.
    pub wants_certificates: bool,
}

/// Of a file that has been saved.
#[derive(serde::Serialize)]
pub struct Receipt {
    pub id: ContentId,
    pub size: u64,
    pub certificate: Option<Certificate>,
    /// The cluster had its bytes already.
    pub skipped: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub key: Option<String>,
}

type SavedFiles = Spool<(Input, Snapshot)>;

impl Put<'_> {
    /// Saves what the arguments name, and `show`s each file that has been saved. Succeeds only if all
    /// that they name at the end has been.
    pub async fn run(&self, api: &Api, show: impl Fn(&Path, Receipt) -> Result<()>) -> Result<()> {
        let (api, mut failures) = (&api.sticky(), Failures::default());
        let mut inputs = Inputs::new(self.arguments, self.recursive, self.destination.is_some());
        // All at once, or a folder that is unmounted before its turn would pass for an empty one.
        let mut listed = inputs.list(&mut failures)?;
        let hash_list = self.hash_list.map(|it| self.read_list(it, &mut listed)).transpose()?;
        let bar = output::transfer_bar("put", survey(&mut listed)?);
        let destination = match &self.destination {
            Some(destination) => Some(destination.open(api).await?),
            None => None,
        };

        let (window, mut saved) = (SendWindow::default(), SavedFiles::new());
        let save = async |api: &Api, file: &Listed| {
            let meter = Meter::new(&bar, file.size().unwrap_or(0));
            self.save(api, &window, meter, destination.as_ref(), hash_list.as_ref(), file).await
        };
        let report = |Listed { input, stamp, .. }, outcome: Result<(Snapshot, Receipt)>| {
            let checked = || {
                let (snapshot, receipt) = outcome?;
                show(input.path(), receipt)?;
                snapshot.check_is_as_listed(stamp).map(|()| snapshot)
            };
            let snapshot = bar.suspend(|| failures.note(checked().with_context(|| name(&input))));
            snapshot.map_or(Ok(()), |snapshot| saved.push(&(input, snapshot)))
        };
        Batch::new(api, FILES_AT_ONCE).run(stream::iter(listed.read()?), save, report).await?;
        drop(bar);

        // Not every write changes a file's dates, so each is read again. That takes long, so the dates
        // come last.
        let mut saved = read_again(saved, &mut failures).await?;
        let mut now = inputs.list(&mut failures)?;
        name_new_files(&mut listed, &mut now, &mut failures)?;
        for file in saved.read()? {
            let (input, snapshot) = file?;
            failures.note(snapshot.check_stamp(&input).with_context(|| name(&input)));
        }
        hash_list.iter().for_each(|it| it.name_missing(&mut failures));
        failures.into_result()
    }

    fn read_list(&self, list: &Path, listed: &mut Spool<Listed>) -> Result<HashList> {
        let saving = listed.read()?.filter_map_ok(|it| fs::canonicalize(it.input.path()).ok());
        HashList::read(list, self.arguments, &saving.try_collect()?)
    }

    async fn save(
        &self,
        api: &Api,
        window: &SendWindow,
        meter: Meter,
        destination: Option<&OpenDestination<'_>>,
        hash_list: Option<&HashList>,
        Listed { place, input, .. }: &Listed,
    ) -> Result<(Snapshot, Receipt)> {
        let key = self.destination.as_ref().map(|it| it.key(&place.names)).transpose()?;
        let Source { file, snapshot, modified } = Source::open(input).await?;
        let (Snapshot { id, size, .. }, content) = (snapshot, Content::File(file.into()));
        let is_unlisted = match hash_list {
            Some(list) => list.check(input.path(), id).await? == Listing::Unlisted,
            None => false,
        };
        if is_unlisted {
            eprintln!("Note: {} is not in the list.", name(input));
        }
        meter.grow_to(size);
        let upload = Upload::new(api, window, meter, content, id, size);
        let uploaded = match destination.zip(key.as_deref()) {
            Some((destination, key)) => destination.save(upload, key, modified, is_unlisted).await,
            None => upload.save().await,
        };
        // A change would also be why the upload has failed.
        let input = input.clone();
        blocking(move || snapshot.check_stamp(&input)).await?;
        let Uploaded { mut certificate, was_sent } = uploaded?;
        if certificate.is_none() && self.wants_certificates {
            certificate = Some(api.get(&format!("/v1/blobs/{id}/certificate")).await?);
        }
        Ok((snapshot, Receipt { id, size, certificate, skipped: !was_sent, key }))
    }
}

/// Gives the files' bytes. Fails if one would overwrite another, as those of two cameras' cards may.
fn survey(listed: &mut Spool<Listed>) -> Result<u64> {
    let (mut bytes, mut last) = (0, None::<Listed>);
    for file in listed.read()? {
        let file = file?;
        if let Some(last) = last.filter(|last| last.place == file.place) {
            let [one, other] = [&last.input, &file.input].map(name);
            return Err(usage(format!(
                "{one} and {other} would get the same key, so nothing was saved; give each its own --to"
            )));
        }
        bytes += file.size().unwrap_or(0);
        last = Some(file);
    }
    Ok(bytes)
}

/// Gives those that still have the bytes that were saved.
async fn read_again(mut saved: SavedFiles, failures: &mut Failures) -> Result<SavedFiles> {
    let check = |file: Result<(Input, Snapshot)>| {
        blocking(|| file.map(|file| (file.1.check_bytes(&file.0), file)))
    };
    let files = saved.read()?.filter_ok(|(input, _)| !is_report(input));
    let (mut checks, mut same) =
        (stream::iter(files).map(check).buffered(READ_AT_ONCE), Spool::new());
    while let Some((check, file)) = checks.next().await.transpose()? {
        if failures.note(check.with_context(|| name(&file.0))).is_some() {
            same.push(&file)?;
        }
    }
    Ok(same)
}

fn name_new_files(
    before: &mut Spool<Listed>,
    now: &mut Spool<Listed>,
    failures: &mut Failures,
) -> Result<()> {
    let [before, now] =
        [before.read()?, now.read()?].map(|it| it.map_ok(|it| (it.place, it.input)));
    for pair in before.merge_join_by(now, |a, b| a.as_ref().ok().cmp(&b.as_ref().ok())) {
        if let EitherOrBoth::Right(Ok((_, input))) = &pair
            && !is_report(input)
        {
            let new = anyhow!("it appeared meanwhile, and has not been saved");
            failures.note::<()>(Err(new.context(name(input))));
        }
        pair.into_left()?;
    }
    Ok(())
}

fn name(input: &Input) -> String {
    printable(input.path().display())
}
