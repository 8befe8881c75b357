//! What the copy's lifecycle rules have removed, and the original still has.
//!
//! With the same rule at both sites, the copy's may come first. To add such a version again would make it
//! current for a moment, and double all later ones.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use protocol::{VersionId, objects::KeyVersion};

use super::{plan::summary, sites::Sites};

/// Among the original's versions. Markers count only for a mirror that `deletes`.
pub async fn expired_at_copy(
    sites: &Sites<'_>,
    key: &str,
    original: &[KeyVersion],
    copy: &[KeyVersion],
    deletes: bool,
) -> Result<BTreeSet<VersionId>> {
    let present =
        BTreeSet::from_iter(copy.iter().filter_map(summary).map(|it| (it.id, it.modified)));
    let noncurrent = original.iter().rev().skip(1).filter_map(summary);
    let lacking = Vec::from_iter(noncurrent.filter(|it| !present.contains(&(it.id, it.modified))));
    let begins_with_marker = deletes && original.first().is_some_and(|it| it.object.is_none());
    let removed = match lacking.is_empty() && !begins_with_marker {
        true => BTreeMap::new(),
        false => sites.removed_by_rules(key).await?,
    };
    let objects = lacking.iter().filter(|it| removed.get(&it.id) >= Some(&it.modified));
    let mut expired = BTreeSet::from_iter(objects.map(|it| it.version));
    if !deletes {
        return Ok(expired);
    }
    // Markers with nothing left under them would only be removed again, whether or not the copy has had them.
    if !removed.is_empty() {
        let is_gone = |it: &&KeyVersion| it.object.is_none() || expired.contains(&it.version);
        expired.extend(Vec::from_iter(original.iter().take_while(is_gone).map(|it| it.version)));
    }
    // A rule takes the oldest first.
    let lacking = lacking_markers(original, copy);
    if lacking.iter().any(|it| !expired.contains(it)) {
        expired.extend(lacking.into_iter().take(sites.markers_removed_by_rules(key).await?));
    }
    Ok(expired)
}

/// As many of the original's oldest as the copy lacks, under the newest object that both have.
fn lacking_markers(original: &[KeyVersion], copy: &[KeyVersion]) -> Vec<VersionId> {
    let value = |it: &KeyVersion| summary(it).map(|it| (it.id, it.modified));
    let markers = |all: &[KeyVersion]| {
        Vec::from_iter(all.iter().filter(|it| it.object.is_none()).map(|it| it.version))
    };
    let places =
        BTreeMap::from_iter(copy.iter().zip(0..).filter_map(|(it, at)| Some((value(it)?, at))));
    let mut newest_first = original.iter().enumerate().rev();
    let shared = newest_first.find_map(|(at, it)| Some((at, *places.get(&value(it)?)?)));
    let (ours, theirs) = shared.unwrap_or_default();
    let mut ours = markers(&original[..ours]);
    ours.truncate(ours.len().saturating_sub(markers(&copy[..theirs]).len()));
    ours
}
