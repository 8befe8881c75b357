//! The copy keeps a name for all bytes that the original still names within the mirrored prefix. The
//! original may have lost them, or may lose them before they are copied again.

use anyhow::{Result, ensure};
use protocol::{ContentId, catalog::BlobReferences, report::BlobHealth};

use super::{history::History, plan::id_of, sites::Sites};
use crate::{api::Api, bucket::references, failure::later, transfer::unless_absent};

/// Of a blob with many names, such as a black frame, any one will do.
const NAMES_TRIED: usize = 4;

/// The keys of which one has to be copied before this one may lose these bytes.
pub async fn awaited_by(sites: &Sites<'_>, key: &str, id: ContentId) -> Result<Vec<String>> {
    let Some(references) = references(&sites.from, id).await? else { return Ok(vec![]) };
    let keys = mirrored_keys(sites, &references);
    if keys.is_empty() && (references.more_names || !references.names.is_empty()) {
        let why = "the copy keeps its bytes, which the original has lost under another name";
        ensure!(is_readable(&sites.from, id).await?, later(why));
    }
    for other in keys.iter().filter(|it| *it != key) {
        if copy_has(sites, other, id).await? {
            // A call to take that name may be on its way, and rely on this one.
            sites.fence(other).await?;
            if copy_has(sites, other, id).await? {
                return Ok(vec![]);
            }
        }
    }
    Ok(keys)
}

/// The keys of which one has to be copied for the copy to have these bytes, if it needs them.
pub async fn lacking(sites: &Sites<'_>, id: ContentId) -> Result<Vec<String>> {
    let Some(references) = references(&sites.from, id).await? else { return Ok(vec![]) };
    let keys = mirrored_keys(sites, &references);
    for key in &keys {
        if copy_has(sites, key, id).await? {
            return Ok(vec![]);
        }
    }
    Ok(keys)
}

async fn copy_has(sites: &Sites<'_>, key: &str, id: ContentId) -> Result<bool> {
    Ok(sites.bucket.versions(&sites.to, key).await?.iter().any(|it| id_of(it) == Some(id)))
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
