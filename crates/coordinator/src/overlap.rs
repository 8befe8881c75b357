//! Finding the [`Placement`] of an upload that overlaps other writes of its key (rule 9).

use std::time::UNIX_EPOCH;

use ledger::{Result, Txn};
use protocol::{ClusterVersion, ContentId, catalog::*};

use crate::{edit_notes::EditNotes, idempotency::answer};

/// For a write that has no condition.
pub async fn survey(
    txn: &mut Txn,
    commit: &CommitBlob,
    naming @ Naming { name, .. }: &Naming,
    notes: &mut EditNotes,
) -> Result<()> {
    let parts = match commit.upload() {
        Some(upload) => answer(txn.multipart(upload).await)?.ok(),
        None => None,
    };
    let ending = ending(txn, commit.id, naming, parts.as_ref(), notes.order()).await?;
    notes.place = place_over_current(txn, name, ending).await?;
    notes.overwrites.push(Note::of_name(&name.bucket, &name.key));
    // An upload must not go before one that began earlier.
    let has_no_rival = ending.is_none() || txn.object(name).await?.is_none();
    notes.may_be_made_earlier = has_no_rival && may_be_made_earlier(txn, name).await?;
    Ok(())
}

/// `None` if it has no beginning but its commit, as a copy's first try.
pub async fn ending(
    txn: &mut Txn,
    blob: ContentId,
    Naming { object, expect, attributes, original, .. }: &Naming,
    parts: Option<&Multipart>,
    order: Option<Order>,
) -> Result<Option<Ending>> {
    let (began_in, date) = (object.began_in, object.modified);
    let has_condition = !matches!(expect, Expect::Anything);
    let came_by = order.and_then(|it| it.came).map(|it| it.by);
    // rclone gives every object its file's date, whatever it calls itself.
    let may_be_rclone =
        order.is_some_and(|it| it.signed.is_some()) && attributes.metadata.contains_key("mtime");
    let mut must_be_last =
        order.is_some_and(|it| it.must_be_last) || may_be_rclone || original.is_some();
    if let Some(upload) = parts {
        must_be_last |= txn.noted_at(Note::of_resumed(upload.id)).await?.is_some();
    }
    let ending =
        Ending { blob, began_in, came_by, date, has_condition, must_be_last, is_long: true };
    Ok(match parts {
        // One with no name is shared by all runs of `put` for its file. Each may say when it began itself.
        Some(Multipart { name: None, began, .. }) if began_in.0 > 0 => {
            Some(Ending { date: date.min(*began), ..ending })
        }
        // This very ledger has numbered it, so its date is not needed.
        Some(upload) => {
            Some(Ending { began_in: upload.began_in, came_by: None, date: UNIX_EPOCH, ..ending })
        }
        None if began_in.0 == 0 || txn.fleet().version < ClusterVersion::V13 => None,
        None => Some(Ending {
            // Any other condition shows that its client means to replace this very value.
            is_long: matches!(expect, Expect::Anything | Expect::Something)
                && order.is_some_and(|it| it.was_slow),
            ..ending
        }),
    })
}

/// It doesn't look under the key's value, so it may be `Before` too late a version.
async fn place_over_current(
    txn: &mut Txn,
    name: &Name,
    ending: Option<Ending>,
) -> Result<Placement> {
    let both = txn.object(name).await?.zip(ending);
    Ok(both.map_or(Placement::Last, |((current, _), ending)| ending.place(&current, &[])))
}

pub async fn place(txn: &mut Txn, name: &Name, ending: Option<Ending>) -> Result<Placement> {
    let place = place_over_current(txn, name, ending).await?;
    if let Placement::Before(_) = place
        && txn.versioning(&name.bucket).await?.is_enabled()
        && let Some(((current, _), ending)) = txn.object(name).await?.zip(ending)
    {
        return Ok(ending.place(&current, &txn.noncurrent_objects(name).await?));
    }
    Ok(place)
}

/// Gives an object that is to be its key's value all that the ledger fills in.
pub async fn next_version(
    txn: &mut Txn,
    Naming { name, object, copy_of, original, .. }: &Naming,
    blob: ContentId,
    ending: Option<Ending>,
    is_s3s_upload: bool,
) -> Result<Object> {
    let current = txn.object(name).await?.map(|(it, _)| it);
    // The same bytes are no older for being sent again.
    let same = current.as_ref().filter(|it| it.blob == blob).map(Object::began);
    let is_kept = txn.fleet().version >= ClusterVersion::V13;
    let is_onto_itself =
        copy_of.as_ref() == Some(name) && original.is_some_and(|it| it.asked.is_none());
    let began = match (same, ending) {
        // A change of metadata refuses no upload.
        (Some(same), _) if is_onto_itself => same,
        (_, Some(it)) => Began::new(it.began_in, it.came_by.filter(|_| is_kept)),
        // Its source may be deleted next, as in a move. Then the key has the only name of these bytes.
        (_, None) => Began::new(txn.changes(), Some(txn.now()).filter(|_| is_kept)),
    };
    let new = txn.next_version(name, Object { blob, ..object.clone() }).await?;
    let new = new.with_began(same.map_or(began, |it| it.max(began)));
    // A put that may have lain in a paused gateway has only the latest that its beginning can be.
    // And a copy's bytes may be of any age, so no upload goes before it.
    let is_sent = object.began_in.0 > 0 && original.is_none();
    let is_sure = |it: &Ending| is_sent && (is_s3s_upload || it.came_by.is_some());
    let own = ending.filter(|it| !it.has_condition && is_sure(it)).map(|it| Overwrite {
        began_in: it.began_in,
        came_by: it.came_by.unwrap_or_default(),
        version: new.version(),
    });
    let last = own.max(current.and_then(|it| it.overwrite()));
    Ok(new.with_overwrite(last.filter(|_| is_kept)))
}

/// Whether a write of this name can be answered as if it had come just before the last one. With versioning
/// it would add a version, which a late try must not.
pub async fn may_be_made_earlier(txn: &mut Txn, name: &Name) -> Result<bool> {
    Ok(txn.fleet().version >= ClusterVersion::V13
        && txn.versioning(&name.bucket).await? == Versioning::Off)
}
