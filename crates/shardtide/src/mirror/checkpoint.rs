//! How far a mirror has come. To lose this costs a comparison of every key, and nothing else.

use std::{collections::BTreeMap, path::PathBuf};

use protocol::{EventCursor, events::KEPT_FOR};
use serde::{Deserialize, Serialize};

use super::history::History;
use crate::process::state_home;
pub use crate::saved_state::{load, save};

#[derive(Clone, Serialize, Deserialize)]
pub struct Checkpoint {
    /// In the original's events.
    pub cursor: Option<EventCursor>,
    /// Where those ended when the comparison of every key began.
    pub began: EventCursor,
    /// In the copy's events.
    pub copys_cursor: EventCursor,
    /// The keys after this have yet to be compared for the first time.
    pub compared_to: Option<String>,
    /// Keys that are behind all those, and are not in step.
    pub failed: BTreeMap<String, History>,
    /// See [`Buckets::versioned_since`](super::sites::Buckets::versioned_since).
    #[serde(default)]
    pub versioned_since: Option<EventCursor>,
}

impl Checkpoint {
    /// Whether the original, whose events end here, may have forgotten some that follow it.
    pub fn may_have_expired(&self, end: EventCursor) -> bool {
        end.row().since(self.cursor.unwrap_or(self.began).max(self.began).row()) > KEPT_FOR / 2
    }
}

/// A checkpoint holds only while all that identifies its mirror stays the same.
pub fn path_for(identity: &impl Serialize) -> PathBuf {
    let name = blake3::hash(&protocol::encoding::encode(identity)).to_hex();
    state_home().join(format!("shardtide/mirror/{name:.32}.json"))
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, UNIX_EPOCH};

    use protocol::edits::RowId;

    use super::*;

    #[test]
    fn a_checkpoint_does_not_outlast_the_events() {
        let day = |nth: u64| {
            EventCursor::end_of(RowId::before(UNIX_EPOCH + Duration::from_secs(nth * 86_400)))
        };
        let (began, copys_cursor, cursor) = (day(1), day(1), Some(day(1000)));
        let old = Checkpoint {
            cursor,
            began,
            copys_cursor,
            compared_to: None,
            failed: [].into(),
            versioned_since: None,
        };
        assert_eq!([1030, 1400].map(|nth| old.may_have_expired(day(nth))), [false, true]);
    }
}
