//! `put`, in all its forms. An editor may delete its inputs once it has succeeded, so nothing is
//! passed over in silence, and each gets a last look after all have been saved.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, anyhow, ensure};
use protocol::report::Saved;
use walkdir::{DirEntry, WalkDir};

use super::{
    bar,
    into_file::leads_to_standard_output,
    source::{Input, Snapshot, Source},
    upload::upload,
};
use crate::{
    api::Api,
    failure::{Failures, later, may_pass},
    output::printable,
};

/// Once so many files in a row have been put off, the rest of their folder is not tried.
const OUTAGE: usize = 3;

/// Saves what the arguments name, and `show`s each file that has been saved. Succeeds only if all
/// that they name at the end has been.
pub async fn put(
    api: &Api,
    arguments: &[PathBuf],
    recursive: bool,
    show: impl Fn(&Path, &Saved) -> Result<()>,
) -> Result<()> {
    let mut failures = Failures::default();
    // With `None` for one whose failure has been reported.
    let mut tried: BTreeMap<Input, Option<Snapshot>> = BTreeMap::new();
    // What can't be listed holds up no other file, and is named once.
    let mut unlisted = BTreeSet::new();
    let mut list = |argument: &Path, failures: &mut Failures| {
        let is_news =
            |it: &Result<_>| it.as_ref().err().is_none_or(|why| unlisted.insert(why.to_string()));
        Vec::from_iter(
            inputs(argument, recursive)
                .into_iter()
                .filter(is_news)
                .filter_map(|it| failures.note(it)),
        )
    };
    let mut put_off = 0;
    // All at once, or a folder that is unmounted before its turn would pass for an empty one.
    let stamped = |input: Input| (input.stamp().filter(|_| !is_report(&input)), input);
    let listed = |it: &PathBuf| Vec::from_iter(list(it, &mut failures).into_iter().map(stamped));
    for inputs in Vec::from_iter(arguments.iter().map(listed)) {
        for (nth, (stamp, input)) in inputs.into_iter().enumerate() {
            let outcome = match put_off {
                0 => save(api, &input, &show).await,
                OUTAGE.. if nth > 0 => Err(later("not tried, since the files before it failed")),
                // The time for retries has been spent.
                _ => save(&api.retrying_for(Default::default()), &input, &show).await,
            };
            put_off = if outcome.as_ref().is_err_and(may_pass) { put_off + 1 } else { 0 };
            let outcome = outcome.and_then(|it| it.check_is_as_listed(stamp).map(|()| it));
            let saved = failures.note(outcome.with_context(|| name(&input)));
            tried.insert(input, saved);
        }
    }

    // Not every write changes a file's dates, so each is read again. That takes long, so the dates
    // come last.
    for (input, saved) in tried.iter_mut().filter(|(input, _)| !is_report(input)) {
        let check = saved.map_or(Ok(()), |saved| saved.check_bytes(input));
        *saved = failures.note(check.with_context(|| name(input))).and(*saved);
    }
    let now = Vec::from_iter(arguments.iter().flat_map(|argument| list(argument, &mut failures)));
    for input in now.iter().filter(|input| !is_report(input) && !tried.contains_key(input)) {
        let new = anyhow!("it appeared meanwhile, and has not been saved");
        failures.note::<()>(Err(new.context(name(input))));
    }
    for (input, saved) in tried.iter().filter(|(input, _)| !is_report(input)) {
        let check = saved.map_or(Ok(()), |saved| saved.check_stamp(input));
        failures.note(check.with_context(|| name(input)));
    }
    failures.into_result()
}

async fn save(
    api: &Api,
    input: &Input,
    show: impl Fn(&Path, &Saved) -> Result<()>,
) -> Result<Snapshot> {
    let bar = bar(input.path());
    let Source { file, snapshot } = Source::open(input, &bar)?;
    let saved = upload(api, file, snapshot.id, snapshot.size, &bar).await;
    drop(bar);
    // A change would also be why the upload has failed.
    snapshot.check_stamp(input)?;
    show(input.path(), &saved?)?;
    Ok(snapshot)
}

/// As in `put -r . > sums`.
fn is_report(input: &Input) -> bool {
    matches!(input, Input::Path(it) if leads_to_standard_output(it))
}

fn name(input: &Input) -> String {
    printable(input.path().display())
}

/// With `recursive`, the files in a folder and below it, in order, through links too. Whatever
/// can't be looked at, or is neither a file nor a folder, is an error.
fn inputs(argument: &Path, recursive: bool) -> Vec<Result<Input>> {
    if !recursive {
        return vec![Input::named(argument)];
    }
    let file = |entry: walkdir::Result<DirEntry>| {
        // Its own words already include those of its cause.
        let entry = entry.map_err(|error| anyhow!(printable(error)))?;
        let (kind, path) = (entry.file_type(), entry.path().display());
        ensure!(kind.is_file() || kind.is_dir(), "{} is not a file", printable(path));
        Ok(kind.is_file().then(|| Input::Path(entry.into_path())))
    };
    let entries = WalkDir::new(argument).follow_links(true).sort_by_file_name();
    entries.into_iter().filter_map(|entry| file(entry).transpose()).collect()
}
