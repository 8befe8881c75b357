//! Checking the result: every blob that still has a hold or a name must have been found.
//!
//! That needs no memo, so it holds whatever is wrong with the list of nodes or with their disks.

use std::{collections::BTreeSet, iter::repeat};

use anyhow::{Result, bail};
use ledger::{Claim, FoundManifest, Remains, Replay};
use protocol::{
    ContentId,
    edits::{Outcome, Row, RowId},
};

use crate::{
    Consent, blobs,
    branches::is_within,
    progress::{Progress, Stage},
};

/// The next rows, without what no replay is to do.
///
/// If an earlier rebuild didn't find a row, the cluster has since been served without it, and its
/// blob may have been deleted. That must not take the place of the value that everybody has seen.
pub async fn rows_after(
    remains: &mut Remains,
    progress: &Progress,
    after: Option<RowId>,
    tell: &(dyn Fn(String) + Sync),
) -> Result<Vec<Row>> {
    let rows = remains.rows_after(after).await?.into_iter();
    let mut rows = Vec::from_iter(rows.map(|(row, is_own)| match &progress.verdicts {
        Some(verdicts) => verdicts.apply_to(row, is_own, remains.earliest_date().into(), tell),
        None => row,
    }));
    let is_bypassed = |id| is_within(&progress.bypassed, id);
    for row in rows.iter_mut().filter(|row| progress.has_every_edit && is_bypassed(row.id)) {
        for blob in BTreeSet::from_iter(row.outcomes.iter().filter_map(|it| it.claims())) {
            let manifests = remains.manifests_of(blob).await?;
            if whole(remains, &manifests).await?.is_empty() {
                row.outcomes.retain(|it| it.claims() != Some(blob));
                tell(format!(
                    "Skipping an edit of {} that an earlier rebuild went on without, for blob {blob}, which \
                     is gone",
                    row.id
                ));
            }
        }
    }
    for row in rows.iter_mut().filter(|row| progress.unattested.contains(&row.id)) {
        row.outcomes.retain(|outcome| match outcome.premise() {
            Some((name, _)) if progress.refuted.contains(&(row.id, name.clone())) => {
                tell(format!(
                    "Skipping an edit of {}/{} at {}, which was never confirmed: its condition was \
                     judged by a ledger that lacked the name's value",
                    name.bucket, name.key, row.id
                ));
                false
            }
            _ => true,
        });
    }
    Ok(rows)
}

/// Replays the next page of them.
pub async fn replay(
    remains: &mut Remains,
    before: &Progress,
    how: Replay,
    after: Option<RowId>,
    tell: &(dyn Fn(String) + Sync),
) -> Result<Progress> {
    let rows = rows_after(remains, before, after, tell).await?;
    let same = rows.last().map(|last| Stage::Replaying(Some(last.id)));
    let (mut progress, mut void) =
        (before.advanced(rows.len(), same, Stage::Pruning(None)), vec![]);
    if let Some(verdicts) = &mut progress.verdicts {
        void = verdicts.outcomes_to_take_back(remains).await?;
        verdicts.note_replayed(rows.last().map_or(RowId::MAX, |last| last.id));
    }
    remains.replay(how, after, void, rows, &progress, tell).await?;
    Ok(progress)
}

async fn whole(remains: &mut Remains, manifests: &[FoundManifest]) -> Result<BTreeSet<ContentId>> {
    Ok(blobs::whole(manifests, remains.stripes_for(manifests).await?))
}

pub async fn note(
    remains: &mut Remains,
    before: &Progress,
    after: Option<RowId>,
) -> Result<Progress> {
    let rows = rows_after(remains, before, after, &drop).await?;
    let same = rows.last().map(|last| Stage::NotingClaims(Some(last.id)));
    let mut progress = before.advanced(rows.len(), same, Stage::CheckingClaims(None));
    let mut outcomes =
        Vec::from_iter(rows.into_iter().flat_map(|row| repeat(row.id).zip(row.outcomes)));
    for (row, outcome) in &mut outcomes {
        match outcome {
            Outcome::Named { premise, .. } | Outcome::Unnamed { premise, .. } => {
                premise.take_if(|_| !before.unattested.contains(row));
            }
            // A ledger that had gone back may have made it for a blob that was deleted long before.
            Outcome::Held { blob, was_held, .. } => {
                let is_void = before.has_every_edit && before.unanswered.contains(row) && {
                    let manifests = remains.manifests_of(*blob).await?;
                    whole(remains, &manifests).await?.is_empty()
                };
                was_held.take_if(|_| !is_void);
            }
            _ => {}
        }
    }
    let noted = remains.note_claims(outcomes, before.is_one_history, |refuted| {
        progress.refuted.extend(refuted);
        progress
    });
    Ok(noted.await?)
}

/// Names each of the next blobs that is missing. A page is about this many stripes.
pub async fn check(
    remains: &mut Remains,
    before: &Progress,
    after: Option<ContentId>,
    page: usize,
    consent: &Consent,
) -> Result<Progress> {
    let (mut known, mut manifests) = (remains.known_blobs(after, page).await?, vec![]);
    if !known.is_empty() {
        manifests = remains.manifests(after, page).await?;
    }
    let ends = [known.last().copied(), manifests.last().map(|it| it.manifest.id)];
    let end = ends.into_iter().flatten().min();
    known.retain(|&id| Some(id) <= end);
    manifests.retain(|it| known.binary_search(&it.manifest.id).is_ok());
    let same = end.map(|end| Stage::CheckingClaims(Some(end)));
    let mut progress = before.advanced(known.len(), same, Stage::Deciding);
    let whole = whole(remains, &manifests).await?;
    known.retain(|id| !whole.contains(id));
    let count = |claims| {
        for Claim { blob, holds, names } in claims {
            (consent.tell)(format!(
                "Can't put together blob {blob}, with the names {names:?} and holds {holds:?}"
            ));
            progress.missing_blobs += 1;
            progress.some_missing_blob.get_or_insert(blob);
        }
        progress
    };
    void_holds(remains, before, &known, &consent.tell).await?;
    Ok(remains.check_claims(&known, count).await?)
}

/// Of those of these blobs that are [held in vain](crate::conflicts::Verdicts::held_in_vain), and have no name.
pub async fn void_holds(
    remains: &mut Remains,
    progress: &Progress,
    blobs: &[ContentId],
    tell: &(dyn Fn(String) + Sync),
) -> Result<()> {
    let is_in_vain =
        |id: &_| progress.verdicts.as_ref().is_some_and(|it| it.held_in_vain.contains(id));
    let (blobs, mut claims) = (Vec::from_iter(blobs.iter().copied().filter(is_in_vain)), vec![]);
    if blobs.is_empty() {
        return Ok(());
    }
    let keep = |found| {
        claims = found;
        progress
    };
    remains.check_claims(&blobs, keep).await?;
    let mut outcomes = vec![];
    for Claim { blob, holds, .. } in claims.into_iter().filter(|it| it.names.is_empty()) {
        tell(format!(
            "Skipping a stale copy's holds {holds:?} of blob {blob}, which had been deleted"
        ));
        for holder in holds {
            outcomes.push(Outcome::Dropped { blob, holder: Some(holder.clone()) });
            outcomes.push(Outcome::Held { blob, holder, was_held: Some(false), group: None });
        }
    }
    let outcomes = repeat(RowId::MAX).zip(outcomes).collect();
    remains.note_claims(outcomes, false, |_| progress).await?;
    Ok(())
}

/// Refuses, unless the operator has given leave for all that is missing.
pub fn decide(progress: &Progress, consent: &Consent) -> Result<()> {
    let fragments = progress.some_fragment.filter(|_| !consent.fragments);
    if let Some(example) = progress.some_missing_blob.filter(|_| !consent.blobs) {
        bail!(
            "{} blobs that have a hold or a name, such as {example}, can't be put together from these \
             nodes. List every node that has data, with its disk mounted and well, and run it again. \
             Only if they are lost for good, --abandon-blobs{} goes on, and keeps their holds and names{}",
            progress.missing_blobs,
            if fragments.is_some() { " with --abandon-fragments" } else { "" },
            match progress.gap {
                Some(_) => {
                    ". Any blob that was deleted or overwritten in the edits that are missing is among \
                     them too, and only a newer backup can tell which"
                }
                None => "",
            },
        );
    }
    if let Some(example) = fragments {
        bail!(
            "{} stripes, such as {example}, have too few slivers on these nodes to be read. Either a \
             node is missing from the list, or they are left from uploads that failed. If every node \
             that still has data is listed, --abandon-fragments goes on, and has them deleted later",
            progress.fragments,
        );
    }
    Ok(())
}
