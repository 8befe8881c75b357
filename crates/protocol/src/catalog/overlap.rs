//! Of uploads of one key that overlap, the one that began last is current, whichever ends last (rule 9).
//!
//! One that has been passed takes effect just before the write that passed it. That instant lies within
//! its own call, so the history is linearizable, provided that the later write had no condition.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use super::Object;
use crate::{CommitNumber, ContentId, VersionId};

/// However brief a put is, it replaces no write that began over this long after it.
const SURELY_LATER: Duration = Duration::from_secs(2);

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

    fn time(self) -> Option<Duration> {
        Some(self.time).filter(|&it| it < Duration::MAX)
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
    /// Or it is a copy, which can't take effect before it has read its source.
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

impl Ending {
    /// Its place in a key that has the value `current`, and these noncurrent versions.
    pub fn place(self, current: &Object, noncurrent: &[Object]) -> Placement {
        let began = Began::new(self.began_in, self.came_by);
        let has_passed = |it: &Overwrite| {
            Began::new(it.began_in, Some(it.came_by)) > began && it.version.made() >= self.date
        };
        let is_surely_later = self.came_by.zip(current.began().time()).is_some_and(|(own, its)| {
            its > own + SURELY_LATER && current.version().made() > self.date + SURELY_LATER
        });
        let must_not_replace = self.is_long || is_surely_later && !self.has_condition;
        match current.overwrite().filter(has_passed) {
            _ if current.blob == self.blob => Placement::Last,
            // Under the first that passed it, or to remove the last would show it instead of that.
            Some(last) if !self.has_condition && !self.must_be_last => {
                let earlier = noncurrent.iter().filter_map(Object::overwrite).filter(has_passed);
                Placement::Before(earlier.map(|it| it.version).fold(last.version, VersionId::min))
            }
            _ if must_not_replace && current.began() > began => Placement::Nowhere,
            _ => Placement::Last,
        }
    }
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

    pub fn with_began(mut self, began: Began) -> Object {
        self.named.iter_mut().for_each(|it| it.came_by = began.time());
        Object { began_in: began.commit, ..self }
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

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::{Placement::*, *};

    /// The ledger makes a commit every second.
    fn at(second: u64) -> (CommitNumber, Duration) {
        (CommitNumber(second), Duration::from_secs(second))
    }

    /// A value that began at this second, as a copy or a conditional put leaves it.
    fn written(second: u64) -> Object {
        let (began_in, time) = at(second);
        let (size, etag, checksum, multipart, named) = Default::default();
        let (blob, modified) = (ContentId([1; 32]), UNIX_EPOCH + time);
        let object = Object { blob, size, etag, checksum, modified, multipart, named, began_in };
        object.after(None, modified, None).with_began(Began::new(began_in, Some(time)))
    }

    fn put(second: u64) -> Object {
        let (object, (began_in, came_by)) = (written(second), at(second));
        let overwrite = Overwrite { began_in, came_by, version: object.version() };
        object.with_overwrite(Some(overwrite))
    }

    #[test]
    fn each_kind_of_write_has_one_place() {
        let (began_in, time) = at(10);
        let brief = Ending {
            blob: ContentId([2; 32]),
            began_in,
            came_by: Some(time),
            date: UNIX_EPOCH + time,
            has_condition: false,
            must_be_last: false,
            is_long: false,
        };
        let long = Ending { is_long: true, ..brief };
        // The places after an older put, a put and a copy of a second later, and a copy of five.
        let values = [put(9), put(11), written(11), written(15)];
        let before = Before(values[1].version());
        for (kind, write, places) in [
            ("a brief put", brief, [Last, before, Last, Nowhere]),
            ("a long put", long, [Last, before, Nowhere, Nowhere]),
            ("parts", Ending { came_by: None, ..long }, [Last, before, Nowhere, Nowhere]),
            ("a swap", Ending { has_condition: true, ..brief }, [Last; 4]),
            (
                "parts with a condition",
                Ending { has_condition: true, ..long },
                [Last, Nowhere, Nowhere, Nowhere],
            ),
            (
                "rclone's brief put",
                Ending { must_be_last: true, ..brief },
                [Last, Last, Last, Nowhere],
            ),
            (
                "its long put, or a copy's retry",
                Ending { must_be_last: true, ..long },
                [Last, Nowhere, Nowhere, Nowhere],
            ),
            ("the same bytes", Ending { blob: values[0].blob, ..long }, [Last; 4]),
            (
                "a brief put that a stale ledger has numbered",
                Ending { date: UNIX_EPOCH + at(20).1, ..brief },
                [Last; 4],
            ),
        ] {
            assert_eq!(values.each_ref().map(|it| write.place(it, &[])), places, "{kind}");
        }
        let noncurrent = [put(12), put(11), put(9)];
        assert_eq!(long.place(&put(13), &noncurrent), Before(noncurrent[1].version()));
    }
}
