//! The copy keeps a name for all bytes that the original still names within the mirrored prefix. The
//! original may have lost them, or may lose them before they are copied again.

use anyhow::Result;
use protocol::{ContentId, catalog::BlobReferences, report::BlobHealth};

use super::{history::History, plan::id_of, sites::Sites};
use crate::{
    api::Api,
    bucket::{Bucket, names_in, references},
    failure::{is_forbidden, is_not_found},
    transfer::unless_absent,
};

/// Of a blob with many names, such as a black frame, any one will do.
const NAMES_TRIED: usize = 4;

/// What becomes of some bytes if the copy loses one of their names.
pub enum Fate {
    Safe,
    /// One of these keys has to be copied first.
    Awaiting(Vec<String>),
    /// The original may have lost them, under a name that this mirror doesn't copy.
    LastCopy,
}

pub async fn fate_without(sites: &Sites<'_>, key: &str, id: ContentId) -> Result<Fate> {
    let references = match sites.from.get(&format!("/v1/blobs/{id}/references")).await {
        Err(error) if is_not_found(&error) => return Ok(Fate::Safe),
        // A scoped token learns nothing of bytes that have left its scope.
        Err(error) if is_forbidden(&error) => {
            return Ok(if may_have_losses(sites).await? { Fate::LastCopy } else { Fate::Safe });
        }
        found => found?,
    };
    let keys = mirrored_keys(sites, &references);
    for other in keys.iter().filter(|it| *it != key) {
        if copy_keeps(sites, other, id, Among::All).await? {
            return Ok(Fate::Safe);
        }
    }
    if !keys.is_empty() {
        return Ok(Fate::Awaiting(keys));
    }
    if references.names.is_empty() && !references.more_names || is_readable(&sites.from, id).await?
    {
        return Ok(Fate::Safe);
    }
    for (name, other) in names_in(&references).take(NAMES_TRIED) {
        let (from, to, bucket) =
            (sites.from.clone(), sites.to.clone(), &Bucket { name: name.into() });
        let elsewhere = Sites { from, to, bucket, prefix: "" };
        if unless_absent(copy_keeps(&elsewhere, other, id, Among::All).await)? == Some(true) {
            return Ok(Fate::Safe);
        }
    }
    Ok(Fate::LastCopy)
}

async fn may_have_losses(Sites { from, bucket, .. }: &Sites<'_>) -> Result<bool> {
    Ok(bucket.details(from).await?.may_have_losses)
}

/// The keys of which one has to show these bytes at the copy before this one may cease to.
pub async fn awaited_to_hide(sites: &Sites<'_>, key: &str, id: ContentId) -> Result<Vec<String>> {
    let (keys, Among::Current) = homes(sites, id).await? else { return Ok(vec![]) };
    for other in keys.iter().filter(|it| *it != key) {
        if copy_keeps(sites, other, id, Among::Current).await? {
            return Ok(vec![]);
        }
    }
    Ok(keys)
}

/// The keys of which one has to be copied for the copy to have these bytes, if it needs them.
pub async fn lacking(sites: &Sites<'_>, id: ContentId) -> Result<Vec<String>> {
    let (keys, among) = homes(sites, id).await?;
    for key in &keys {
        if has(sites, &sites.to, key, id, among).await? {
            return Ok(vec![]);
        }
    }
    Ok(keys)
}

/// Which of a key's versions count.
#[derive(Clone, Copy)]
enum Among {
    Current,
    All,
}

/// Some keys of the original that show these bytes, or if none does, that have them.
async fn homes(sites: &Sites<'_>, id: ContentId) -> Result<(Vec<String>, Among)> {
    let Some(found) = references(&sites.from, id).await? else { return Ok((vec![], Among::All)) };
    let (keys, mut showing) = (mirrored_keys(sites, &found), vec![]);
    for key in &keys {
        if has(sites, &sites.from, key, id, Among::Current).await? {
            showing.push(key.clone());
        }
    }
    // They may have moved on between those questions.
    if showing.is_empty() && !keys.is_empty() {
        let again = references(&sites.from, id).await?.filter(|it| it.names != found.names);
        showing = again.map(|it| mirrored_keys(sites, &it)).unwrap_or_default();
    }
    Ok(if showing.is_empty() { (keys, Among::All) } else { (showing, Among::Current) })
}

async fn copy_keeps(sites: &Sites<'_>, key: &str, id: ContentId, among: Among) -> Result<bool> {
    if !has(sites, &sites.to, key, id, among).await? {
        return Ok(false);
    }
    // A call to take that name may be on its way, and rely on the one that is about to go.
    sites.fence(key).await?;
    has(sites, &sites.to, key, id, among).await
}

async fn has(sites: &Sites<'_>, api: &Api, key: &str, id: ContentId, among: Among) -> Result<bool> {
    Ok(match among {
        Among::Current => {
            sites.bucket.object(api, key).await?.is_some_and(|it| it.summary.id == id)
        }
        Among::All => sites.bucket.versions(api, key).await?.iter().any(|it| id_of(it) == Some(id)),
    })
}

fn mirrored_keys(sites: &Sites<'_>, references: &BlobReferences) -> Vec<String> {
    let keys = sites.bucket.keys_among(references, sites.prefix);
    keys.into_iter().take(NAMES_TRIED).map(String::from).collect()
}

pub async fn is_readable(api: &Api, id: ContentId) -> Result<bool> {
    let health = unless_absent(api.get::<BlobHealth>(&format!("/v1/blobs/{id}/health")).await)?;
    Ok(health.is_some_and(|it| it.is_readable()))
}

/// Where keys swap values in a copy with no versioning, one value waits under a spare key, which is
/// this and its content ID.
pub fn spare_folder(prefix: &str) -> String {
    format!("{prefix}.shardtide-mirror/")
}

/// If this is a spare key, a history by which it is removed like any other.
pub fn history_of_spare(prefix: &str, key: &str) -> Option<History> {
    let (id, mut history) =
        (key.strip_prefix(&spare_folder(prefix))?.parse().ok()?, History::default());
    history.deletions.removed.insert(Some(id));
    Some(history)
}
