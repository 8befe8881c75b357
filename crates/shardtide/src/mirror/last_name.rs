//! The copy keeps a name for all bytes that the original still names within what is mirrored. The
//! original may have lost them, or may lose them before they are copied again.

use anyhow::Result;
use itertools::Itertools;
use protocol::{
    ContentId,
    catalog::{BlobReferences, Name},
    report::BlobHealth,
};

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
    Awaiting(Vec<Name>),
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
    for other in keys.iter().filter(|it| !is_own(sites, key, it)) {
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
        if copy_keeps(sites, &Name { bucket: name.into(), key: other.into() }, id, Among::All)
            .await?
        {
            return Ok(Fate::Safe);
        }
    }
    Ok(Fate::LastCopy)
}

async fn may_have_losses(Sites { from, bucket, .. }: &Sites<'_>) -> Result<bool> {
    Ok(bucket.details(from).await?.may_have_losses)
}

/// The keys of which one has to show these bytes at the copy before this one may cease to.
pub async fn awaited_to_hide(sites: &Sites<'_>, key: &str, id: ContentId) -> Result<Vec<Name>> {
    let (keys, Among::Current) = homes(sites, id).await? else { return Ok(vec![]) };
    for other in keys.iter().filter(|it| !is_own(sites, key, it)) {
        if copy_keeps(sites, other, id, Among::Current).await? {
            return Ok(vec![]);
        }
    }
    Ok(keys)
}

/// The keys of which one has to be copied for the copy to have these bytes, if it needs them.
pub async fn lacking(sites: &Sites<'_>, id: ContentId) -> Result<Vec<Name>> {
    let (keys, among) = homes(sites, id).await?;
    for key in &keys {
        if has(&sites.to, key, id, among).await? {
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
async fn homes(sites: &Sites<'_>, id: ContentId) -> Result<(Vec<Name>, Among)> {
    let Some(found) = references(&sites.from, id).await? else { return Ok((vec![], Among::All)) };
    let (keys, mut showing) = (mirrored_keys(sites, &found), vec![]);
    for key in &keys {
        if has(&sites.from, key, id, Among::Current).await? {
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

async fn copy_keeps(sites: &Sites<'_>, name: &Name, id: ContentId, among: Among) -> Result<bool> {
    if !has(&sites.to, name, id, among).await? {
        return Ok(false);
    }
    // A call to take that name may be on its way, and rely on the one that is about to go.
    sites.in_bucket(&Bucket { name: name.bucket.clone() }).fence(&name.key).await?;
    has(&sites.to, name, id, among).await
}

async fn has(api: &Api, Name { bucket, key }: &Name, id: ContentId, among: Among) -> Result<bool> {
    let bucket = Bucket { name: bucket.clone() };
    Ok(match among {
        Among::Current => bucket.object(api, key).await?.is_some_and(|it| it.summary.id == id),
        Among::All => {
            let versions = unless_absent(bucket.versions(api, key).await)?;
            versions.iter().flatten().any(|it| id_of(it) == Some(id))
        }
    })
}

fn is_own(sites: &Sites<'_>, key: &str, name: &Name) -> bool {
    name.bucket == sites.bucket.name && name.key == key
}

/// The bucket's own come first.
fn mirrored_keys(sites: &Sites<'_>, references: &BlobReferences) -> Vec<Name> {
    let own = sites.bucket.keys_among(references, sites.prefix);
    let own = own.into_iter().map(|key| (&*sites.bucket.name, key));
    let others = names_in(references).filter(|it| sites.is_everything && it.0 != sites.bucket.name);
    let all = own.take(NAMES_TRIED).chain(others.unique().take(NAMES_TRIED));
    all.map(|(bucket, key)| Name { bucket: bucket.into(), key: key.into() }).collect()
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
