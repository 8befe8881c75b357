//! What the original's events say of one key, for as long as that key is not in step.

use std::collections::BTreeSet;

use protocol::{
    ContentId,
    events::{Event, EventKind},
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct History {
    pub deletions: Deletions,
    /// Bytes that the key has been given while the mirror ran. If they have left it again, it may
    /// have been for a key that no event has named yet.
    pub arrived: BTreeSet<ContentId>,
    /// The key's value may have gone back to the copy's, while a call to change that is held up.
    pub needs_fence: bool,
    /// The same of its tags.
    pub needs_tag_fence: bool,
    /// It has failed for a reason of its own, such as a conflict or a loss, which may last for good.
    #[serde(default, alias = "has_expired")]
    pub is_stuck: bool,
}

/// What has left the key.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deletions {
    /// These have ceased to be its current value.
    pub displaced: BTreeSet<ContentId>,
    /// A version with these bytes has been removed. `None` stands for a delete marker.
    pub removed: BTreeSet<Option<ContentId>>,
    /// These may have been deleted, or a [rebuild](super::rebuilt) may have forgotten them.
    pub doubtful: BTreeSet<ContentId>,
}

impl Deletions {
    pub fn note(&mut self, event: &Event, had_versions: bool) {
        self.displaced.extend(displaced_by(event));
        // Release 0.2.0 records this without versioning too, where it only deletes the key.
        if event.what == EventKind::DeleteVersion && had_versions {
            self.removed.insert(event.id);
        }
    }

    pub fn note_doubtful(&mut self, event: &Event) {
        self.doubtful.extend(displaced_by(event));
    }
}

fn displaced_by(event: &Event) -> Option<ContentId> {
    match event.what {
        EventKind::Delete | EventKind::DeleteVersion => event.id,
        _ => event.replaced.filter(|_| event.replaced != event.id),
    }
}
