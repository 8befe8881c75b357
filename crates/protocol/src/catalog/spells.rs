//! What a key has shown over time. A *spell* is a time for which one version was current. With versioning
//! a version may have several, since it comes back when all that is newer has been removed.
//!
//! An edit's outcome says what it has changed of that, so that a replay gives the same.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Action, FoundVersion, GetVersion, Object, Reason, VersionName};
use crate::{VersionId, fixity::Date};

/// A time for which a version was its key's current one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Spell {
    /// It orders a key's spells, whatever the clocks say.
    pub place: VersionId,
    pub began: Action,
    pub ended: Action,
    pub reason: Reason,
    /// Release 0.2.0 has removed the version, and didn't record whether it was current.
    pub is_doubtful: bool,
    /// The version was removed by its ID, which may have uncovered an older one.
    pub is_by_id: bool,
}

/// What an edit does to what its key shows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Effect {
    /// It removes this version, which wasn't being shown. Any other that it hides was.
    pub pruned: Option<VersionId>,
    /// That of the version whose spell it ends.
    pub ends: Option<Comeback>,
    /// For the version that it uncovers, if there is one.
    pub begins: Option<Comeback>,
    /// An earlier version, whose date the new one has too.
    pub shares_date_of: Option<VersionId>,
}

/// How a version became current again.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Comeback {
    /// Its spell's.
    pub place: VersionId,
    pub action: Action,
    /// The ID of the client's request.
    pub request: Option<String>,
    /// The latest that the key had shown.
    pub last_date: SystemTime,
    /// The ledger's time. From version 13.
    #[serde(default)]
    pub arrived: Option<Duration>,
}

/// What an undelete was for. It marks the version that it writes, so that a second run changes nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Undoing {
    /// It undoes edits from this time on.
    pub since: Date,
    /// Those were themselves undeletes.
    pub undeletes: bool,
    /// The key may have been meant to get another version. This is only a record: no choice depends on it.
    #[serde(default)]
    pub was_in_doubt: bool,
}

impl Comeback {
    /// When the version `removed` goes. The key's `last` value is that one, unless that is a marker.
    pub fn after(
        removed: VersionId,
        last: Option<&Object>,
        action: Action,
        request: Option<String>,
    ) -> Comeback {
        let place = VersionId::after(last.map(Object::place).max(Some(removed)), action.at.into());
        // A deleted value is forgotten in time, but was no later than the marker over it.
        let last_date = last.map_or(removed.made(), Object::date);
        Comeback { place, action, request, last_date, arrived: None }
    }
}

impl Object {
    pub fn comeback(&self) -> Option<&Comeback> {
        self.named.as_ref()?.comeback.as_deref()
    }

    pub fn undoing(&self) -> Option<Undoing> {
        self.named.as_ref()?.undoing
    }

    /// That of its present spell.
    pub fn place(&self) -> VersionId {
        self.comeback().map_or(self.version(), |it| it.place)
    }

    /// The date that its key shows with it, and the latest that the key has shown. A version that comes back
    /// from under a later date gets the second after that, which is the same in a mirror.
    pub fn date(&self) -> SystemTime {
        self.comeback_from_later().map_or(self.modified, |it| {
            let next = it.last_date + Duration::from_secs(1);
            SystemTime::from(it.action.at).clamp(it.last_date, next)
        })
    }

    /// If its key has shown a later date meanwhile.
    pub(super) fn comeback_from_later(&self) -> Option<&Comeback> {
        self.comeback().filter(|it| it.last_date > self.modified)
    }

    /// The same version in another spell, or with `None` as a noncurrent one.
    pub fn with_comeback(mut self, comeback: Option<Comeback>) -> Object {
        if comeback.is_some() || self.named.is_some() {
            let named = self.named_mut();
            (named.comeback, named.undoing) = (comeback.map(Box::new), None);
        }
        self
    }

    pub fn with_undoing(mut self, undoing: Option<Undoing>) -> Object {
        self.named.iter_mut().for_each(|named| named.undoing = undoing);
        self
    }

    pub fn with_shared_date(mut self) -> Object {
        self.named_mut().shares_date = true;
        self
    }
}

impl FoundVersion {
    /// A reader who has asked for it by its ID can't have had another of its key's values, so it has its own date.
    pub fn as_asked(mut self, asked: &GetVersion) -> FoundVersion {
        if let Some(VersionName::Id(_)) = asked.1 {
            self.object.named.iter_mut().for_each(|named| named.shares_date = false);
            self.object = self.object.with_comeback(None);
        }
        self
    }
}
