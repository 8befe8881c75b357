//! The values that names have had. One that is overwritten or deleted is *hidden* for the grace period.
//!
//! A hidden version is no reference. Its blob's own grace begins no sooner, so the bytes outlast it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Effect, Object, Spell, Undoing};
use crate::{ContentId, EventCursor, Grant, Right, VersionId, edits::RowId, fixity::Date};

impl VersionId {
    /// Nanoseconds since 1970 come first.
    fn new(nanos: u64, rest: u64) -> VersionId {
        VersionId((u128::from(nanos) << 64 | u128::from(rest)).to_be_bytes())
    }

    pub fn made(self) -> SystemTime {
        UNIX_EPOCH + Duration::from_nanos((u128::from_be_bytes(self.0) >> 64) as u64)
    }

    /// It sorts after the name's last version, whatever the clocks say.
    pub(super) fn after(last: Option<VersionId>, now: SystemTime) -> VersionId {
        let least = last.map_or(0, |it| nanos_of(it.made()).saturating_add(1));
        VersionId::new(nanos_of(now).max(least), rand::random())
    }

    /// It sorts after every version that this one was made [after](VersionId::after).
    pub(super) fn just_before(self) -> VersionId {
        let rest = u128::from_be_bytes(self.0) as u64;
        VersionId::new(nanos_of(self.made()), rand::random_range(0..rest.max(1)))
    }
}

fn nanos_of(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64
}

impl Object {
    /// One that was written before there were versions has an ID that follows from its value.
    pub fn version(&self) -> VersionId {
        self.named.as_ref().and_then(|named| named.version).unwrap_or_else(|| {
            let hash = blake3::keyed_hash(&self.blob.0, self.etag.as_bytes());
            let rest = u64::from_be_bytes(*hash.as_bytes().first_chunk().expect("32 bytes"));
            VersionId::new(nanos_of(self.written_at()), rest)
        })
    }

    pub(super) fn written_at(&self) -> SystemTime {
        self.named.as_ref().map_or(self.modified, |named| named.at)
    }

    pub fn written(&self) -> Action {
        Action {
            at: self.written_at().into(),
            by: self.named.as_ref().and_then(|it| it.by.clone()),
        }
    }
}

/// When something was done, by the cluster's date, and by whom.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Action {
    pub at: Date,
    /// A token's name, if that is known.
    pub by: Option<String>,
}

/// What is kept of the edit that hides a version or deletes a bucket.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Removal {
    pub action: Action,
    pub reason: Reason,
    /// When the bucket was made, which tells it from any other that has had its name.
    pub bucket: SystemTime,
    /// With versioning: the version that was current, and that stays under the new one.
    #[serde(default)]
    pub covered: Option<VersionId>,
    /// `None` before version 12 of the cluster.
    #[serde(default)]
    pub effect: Option<Box<Effect>>,
    /// The ledger's time, in the copy that is stored with a hidden version.
    #[serde(default)]
    pub hidden_ms: Option<i64>,
    /// For a bucket's deletion: the last row of the record of edits before it.
    #[serde(default)]
    pub follows: Option<EventCursor>,
    /// In the copy that is stored with the `covered` version: it was the null version, and has gone from its
    /// key after all. From version 13.
    #[serde(default)]
    pub drops_covered: bool,
    /// A lifecycle rule has deleted the key. From version 13.
    #[serde(default)]
    pub is_expiry: bool,
}

impl Grant {
    /// Whether it got its scope after a bucket's deletion, and so is meant for another bucket of that name.
    /// Release 0.2.0 recorded only the date of that.
    pub fn is_later_than(&self, deletion: &Action, follows: Option<EventCursor>) -> bool {
        let follows = follows.unwrap_or(EventCursor::end_of(RowId::before(deletion.at.into())));
        !self.may(Right::Administer) && self.scoped_after() > Some(follows)
    }
}

/// Why a version is hidden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    Deleted,
    Overwritten,
    /// Overwritten with the same bytes and metadata, as by a retry.
    Rewritten,
    /// An earlier version has been brought back in its place.
    Displaced,
}

/// Asks for a page of hidden versions, in the order of their keys, and of one key the oldest first.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListHidden {
    pub bucket: String,
    pub prefix: String,
    pub after: Option<(String, VersionId)>,
    /// The gateway's date, from which the page's reach counts. The coordinator's own may be wrong.
    #[serde(default)]
    pub now: Option<Date>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HiddenPage {
    /// By the clock that dates the edits.
    pub now: Date,
    /// If the bucket itself has been deleted.
    pub bucket_deleted: Option<Action>,
    pub versions: Vec<HiddenVersion>,
    /// Versions of an earlier bucket of this name have been left out, which only an admin sees.
    pub has_more_for_admins: bool,
    /// The key and the version that the next page follows, unless this is the last.
    #[schema(value_type = Option<Vec<String>>)]
    pub next: Option<(String, VersionId)>,
    /// The place of the bucket's deletion among the events: it follows this.
    #[serde(default)]
    pub bucket_deleted_after: Option<EventCursor>,
    /// What was hidden longer ago may have been forgotten. Null if the bucket isn't that old.
    #[serde(default)]
    pub reach_seconds: Option<u64>,
    /// Too few nodes could store the latest edits, so those may not outlast a loss of the ledger.
    #[serde(default)]
    pub is_unconfirmed: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct HiddenVersion {
    pub key: String,
    pub version: VersionId,
    pub id: ContentId,
    pub size: u64,
    pub written: Action,
    /// The last edit that covered or removed it, from which its grace runs.
    pub hidden: Action,
    pub reason: Reason,
    /// Its bucket was deleted, and another has had the name since.
    pub is_of_earlier_bucket: bool,
    /// Too few nodes are known to have its bytes.
    pub lost: bool,
    /// What the key stands for now.
    pub current: Option<CurrentVersion>,
    /// The times for which it was current, of those that ended within the grace period. The last is last.
    #[serde(default)]
    pub spells: Option<Vec<Spell>>,
    /// It was removed as a noncurrent version, which didn't change what its key showed.
    #[serde(default)]
    pub was_pruned: bool,
    /// It is another once the key has changed.
    #[serde(default)]
    pub key_state: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct CurrentVersion {
    pub version: VersionId,
    pub written: Action,
    /// It has the hidden one's bytes and metadata.
    pub is_same: bool,
    /// The removal of a newer version, if that is how it became current.
    #[serde(default)]
    pub came_back: Option<Action>,
    /// If it is an undelete's work.
    #[serde(default)]
    pub undoing: Option<Undoing>,
}

/// Copies hidden versions to their keys, and makes the bucket again if it has been deleted. Whatever
/// they replace is hidden in turn.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Undelete {
    pub bucket: String,
    /// As many as one [`DeleteObjects`](super::DeleteObjects) may have.
    pub versions: Vec<Restoration>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Restoration {
    pub key: String,
    pub version: VersionId,
    /// The key's current version, if it has one. With any other, the key is left alone.
    #[serde(default)]
    pub replaces: Option<VersionId>,
    /// As it was listed. If it is given, a key that has changed in any way since then is left alone.
    #[serde(default)]
    pub key_state: Option<String>,
    /// By default, the edit that last hid the version.
    #[serde(default)]
    pub undoing: Option<Undoing>,
}

impl HiddenVersion {
    /// On condition that its key is still as it was listed.
    pub fn restoration(&self) -> Restoration {
        Restoration {
            key: self.key.clone(),
            version: self.version,
            replaces: self.current.as_ref().map(|current| current.version),
            key_state: self.key_state.clone(),
            undoing: None,
        }
    }
}

/// What has come of a [`Restoration`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Restored {
    /// The key has that version's bytes and metadata.
    Restored,
    /// The key is not as `replaces` and `key_state` say, or was being edited at that moment.
    Changed,
    /// There is no such version, or its grace is over.
    Gone,
    /// Too few nodes have its bytes, so the key keeps its object.
    Lost,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_version_follows_the_last_though_the_clock_has_gone_back() {
        let first = VersionId::after(None, UNIX_EPOCH + Duration::from_secs(9));
        assert!(VersionId::after(Some(first), UNIX_EPOCH) > first);
    }
}
