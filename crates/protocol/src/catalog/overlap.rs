//! Of uploads of one key that overlap, the one that began last is current, whichever ends last (rule 9).
//!
//! One that has been passed takes effect just before the write that passed it. That instant lies within
//! its own call, so the history is linearizable, provided that the later write had no condition.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::Object;
use crate::{CommitNumber, ContentId, VersionId};

/// When an upload began, in the ledger's order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Began {
    pub commit: CommitNumber,
    /// An idle ledger makes no commits.
    time: Duration,
}

impl Began {
    /// With no time, it is the latest that has this commit.
    pub fn new(commit: CommitNumber, time: Option<Duration>) -> Began {
        Began { commit, time: time.unwrap_or(Duration::MAX) }
    }
}

/// An upload that would have replaced any value, and whose beginning is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Overwrite {
    pub began_in: CommitNumber,
    /// By the ledger's clock. It orders two puts that had no commit between their beginnings.
    pub came_by: Duration,
    pub version: VersionId,
}

/// An upload that is about to be committed.
#[derive(Clone, Copy, Debug)]
pub struct Ending {
    pub blob: ContentId,
    pub began_in: CommitNumber,
    /// See [`Overwrite::came_by`].
    pub came_by: Option<Duration>,
    /// Of its beginning. A stale copy of the ledger may have given it far too low a number.
    pub date: SystemTime,
    pub has_condition: bool,
    /// Its file may be newer than its beginning, or its client deletes whatever else it finds under the key.
    pub must_be_last: bool,
    /// Otherwise it is so brief that it is as new as any write that it overlaps.
    pub is_long: bool,
}

/// Where an upload goes in its key's history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Placement {
    #[default]
    Last,
    /// Just before this version.
    Before(VersionId),
    /// It is, or may be, older than the key's value, but can't go before that. So it is refused.
    Nowhere,
}

impl Object {
    /// Of those since the key was last empty, the one that began last.
    pub fn overwrite(&self) -> Option<Overwrite> {
        self.named.as_ref()?.overwrite
    }

    pub fn with_overwrite(mut self, overwrite: Option<Overwrite>) -> Object {
        self.named.iter_mut().for_each(|named| named.overwrite = overwrite);
        self
    }

    /// The latest that its upload can have begun.
    pub fn began(&self) -> Began {
        Began::new(self.began_in, self.named.as_ref().and_then(|it| it.came_by))
    }

    pub fn with_began(mut self, Began { commit, time }: Began) -> Object {
        self.named
            .iter_mut()
            .for_each(|it| it.came_by = Some(time).filter(|&it| it < Duration::MAX));
        Object { began_in: commit, ..self }
    }

    /// For an upload that finds this to be its key's value.
    pub fn place_for(&self, upload: Ending) -> Placement {
        let began = Began::new(upload.began_in, upload.came_by);
        let has_passed = |it: &Overwrite| {
            Began::new(it.began_in, Some(it.came_by)) > began && it.version.made() >= upload.date
        };
        match self.overwrite().filter(has_passed) {
            _ if self.blob == upload.blob => Placement::Last,
            Some(later) if !upload.has_condition && !upload.must_be_last => {
                Placement::Before(later.version)
            }
            _ if upload.is_long && self.began() > began => Placement::Nowhere,
            _ => Placement::Last,
        }
    }

    /// Dates it as if it had been put just before the version `later`, of a key that now has `current`.
    pub fn before(self, later: VersionId, current: &Object, by: Option<String>) -> Object {
        // It shares the later date. Its own may be before that of the version under it.
        let modified = current.modified.min(later.made());
        let mut object = Object { modified, ..self }.after(None, later.made(), by);
        let named = object.named_mut();
        (named.version, named.shares_date) = (Some(later.just_before()), true);
        object
    }
}
