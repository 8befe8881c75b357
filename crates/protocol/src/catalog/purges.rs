//! One token may remove several of a key's versions by their IDs, the newest first. If that was a purge, the
//! newest is the value that its owner wants back. If it withdrew a bad upload and then made a mistake, the
//! last is. The requests are the same, so `undelete` names all of them, and doesn't report success.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use super::{Action, Candidate, HiddenVersion};
use crate::{VersionId, fixity::Date};

/// A purge gets through a key, and on to the next, sooner than this.
const PURGE_MS: u64 = 60_000;

/// One of several versions that a key may be meant to get back.
#[derive(Clone, Debug, Serialize)]
pub struct Alternative {
    pub version: VersionId,
    pub size: u64,
    pub written: Action,
    pub removed: Action,
    /// As `since`, this selects it. `None` if it hasn't been current within the grace period.
    pub current_until: Option<Date>,
}

impl From<&HiddenVersion> for Alternative {
    fn from(it: &HiddenVersion) -> Alternative {
        Alternative {
            version: it.version,
            size: it.size,
            written: it.written.clone(),
            removed: it.hidden.clone(),
            current_until: it.all_spells().last().map(|it| it.ended.at),
        }
    }
}

/// For each token, when it has emptied which of a plan's keys by their versions' IDs.
pub struct Purges<'a>(BTreeMap<&'a Option<String>, BTreeSet<(Date, &'a str)>>);

impl<'a> Purges<'a> {
    pub fn among(plan: &'a [Candidate]) -> Purges<'a> {
        let mut emptied = BTreeMap::<_, BTreeSet<_>>::new();
        for Candidate { version, spell, .. } in plan {
            // An interrupted run may have brought some back.
            if spell.is_by_id && version.current.as_ref().is_none_or(|it| it.is_same) {
                emptied.entry(&spell.ended.by).or_default().insert((spell.ended.at, &*version.key));
            }
        }
        Purges(emptied)
    }

    /// Whether the key was emptied in one go, along with another.
    pub fn include(&self, Candidate { version, spell, .. }: &Candidate) -> bool {
        let (first, Action { at: Date(last), by }) = (&version.hidden, &spell.ended);
        let around = (Date(last.saturating_sub(PURGE_MS)), "")..(Date(last + PURGE_MS), "");
        version.current.is_none()
            && first.by == *by
            && first.at.0.abs_diff(*last) < PURGE_MS
            && self.0.get(by).is_some_and(|it| it.range(around).any(|it| it.1 != version.key))
    }
}
