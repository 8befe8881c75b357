//! Whether a plan would undo an edit at the copy that the original has never seen.
//!
//! It goes by [where each version came from](protocol::mirrored::Provenance), and by the events that say what
//! became of it. Whatever can't be shown counts as a conflict (journal/mirror-provenance.md).

use std::collections::BTreeSet;

use protocol::{ClusterId, EventCursor, VersionId, fixity::Date, objects::KeyVersion};

use super::{
    edits::{Author, Dated, Edit, Fate, Value, Writer},
    plan::Step,
};

#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
pub enum Conflict {
    #[error(
        "the copy has a value that the original is not known to have had; mirror it back, or give --overwrite"
    )]
    Value,
    #[error(
        "the copy has tags that the original is not known to have had; mirror them back, or give --overwrite"
    )]
    Tags,
    #[error(
        "it has been deleted at the copy since the original saved it; mirror that back with --delete, or give --overwrite"
    )]
    Deleted,
    #[error(
        "an older version has been brought back at the copy; mirror that back with --delete, or give --overwrite"
    )]
    Uncovered,
    #[error(
        "the copy lacks it, and its events are too recent to show whether it was deleted there; give --overwrite to copy it"
    )]
    TooOld,
}

#[derive(Debug, PartialEq)]
pub enum Verdict {
    Safe,
    /// It needs a plan without these versions of the original. They came from the copy, which has moved on.
    Skip(BTreeSet<VersionId>),
    /// It needs a plan that leaves the copy these, which the original has never had.
    Keep(BTreeSet<VersionId>),
    Conflict(Conflict),
}

/// What is known of one key at one site. The oldest come first.
pub struct Site<'a> {
    peer: ClusterId,
    versions: Vec<Value>,
    edits: &'a [Edit],
    /// It has no earlier events.
    is_whole: bool,
}

/// What the verdict needs to know of the copy's bucket.
#[derive(Clone, Copy)]
pub struct CopysBucket {
    pub keeps_versions: bool,
    /// Its events reach back to this.
    pub remembers_since: Date,
}

/// More of the original's events can only lift a conflict, or shorten what is kept.
pub fn judge(
    steps: &[Step],
    (original, copy): (&Site, &Site),
    bucket: CopysBucket,
    null_version: Option<VersionId>,
) -> Verdict {
    let key = Key { original, copy, seen: original.seen() };
    let added = steps.iter().filter_map(|it| match it {
        Step::Copy(it) | Step::Delete(Some(it)) => Some(Value::of(it, original.peer)),
        _ => None,
    });
    let added = Vec::from_iter(added);
    let echoes =
        BTreeSet::from_iter(added.iter().filter(|it| key.is_echo(it)).map(|it| it.version));
    if !echoes.is_empty() {
        return Verdict::Skip(echoes);
    }
    let removed = steps.iter().filter_map(|it| match it {
        Step::DeleteVersion(it) => copy.version(*it),
        _ => None,
    });
    let removed = Vec::from_iter(removed);
    let kept = removed.iter().filter(|it| key.check_displacing(it).is_err());
    let kept = BTreeSet::from_iter(kept.map(|it| it.version));
    if !kept.is_empty() {
        return Verdict::Keep(kept);
    }
    let covers = steps.iter().any(|it| matches!(it, Step::Copy(_) | Step::Delete(_)));
    let latest = copy.versions.last();
    let check = || {
        for step in steps {
            if let Step::Tag { twin, original: new, .. } = step {
                let twin = copy.version(*twin).expect("the plan is for these versions");
                key.check_tags(twin, Some(&Value::of(new, original.peer)))?;
            }
        }
        let replaced =
            null_version.filter(|_| !bucket.keeps_versions).and_then(|it| copy.version(it));
        for value in latest.into_iter().chain(replaced).filter(|it| covers && it.bytes.is_some()) {
            key.check_displacing(value)?;
        }
        if covers || latest.zip(removed.last()).is_some_and(|it| it.0.version == it.1.version) {
            key.check_removals(added.iter().any(|it| it.bytes.is_some()))?;
        }
        added.iter().try_for_each(|it| key.check_adding(it, bucket.remembers_since))
    };
    check().map_or_else(Verdict::Conflict, |()| Verdict::Safe)
}

impl<'a> Site<'a> {
    pub fn new(
        versions: &[KeyVersion],
        edits: &'a [Edit],
        is_whole: bool,
        peer: ClusterId,
    ) -> Site<'a> {
        let undeleted = BTreeSet::from_iter(edits.iter().filter_map(|it| it.undeleted));
        let value = |version| match Value::of(version, peer) {
            // Release 0.3.0 tells of that only in its events.
            it @ Value { date: Dated::Written(date), .. } if undeleted.contains(&it.version) => {
                Value { date: Dated::Undeleted(date), ..it }
            }
            it => it,
        };
        Site { peer, versions: versions.iter().map(value).collect(), edits, is_whole }
    }

    fn version(&self, id: VersionId) -> Option<&Value> {
        Some(&self.versions[self.versions.binary_search_by_key(&id, |it| it.version).ok()?])
    }

    fn shown(&self) -> Option<&Value> {
        self.versions.last().filter(|it| it.bytes.is_some())
    }

    /// It has taken in all the other site's edits of the key up to this.
    fn seen(&self) -> Option<EventCursor> {
        self.edits
            .iter()
            .filter_map(|it| if let Author::Peer(it) = it.author { it } else { None })
            .max()
    }

    fn twins(&self, of: &Value) -> impl Iterator<Item = &Value> {
        self.versions.iter().filter(move |it| it.stands_for(of))
    }

    fn has(&self, value: &Value) -> bool {
        self.twins(value).next().is_some()
    }

    /// The newest first.
    fn displacements(&self) -> impl Iterator<Item = (&Edit, Fate, &Value)> {
        let all = self.edits.iter().rev();
        all.filter_map(|edit| edit.displaced.as_ref().map(|(fate, value)| (edit, *fate, value)))
    }

    /// Those of a value that the other site has, but for its tagging.
    fn endings(&self, of: &Value) -> impl Iterator<Item = (&Edit, Fate, &Value)> {
        self.displacements().filter(move |&(edit, fate, value)| {
            // An overwrite before version 14 names only bytes. They may be those of a version that it covered.
            let is_of_another = || match value.date {
                Dated::Before(end) if edit.covers && fate == Fate::Overwritten => self
                    .versions
                    .iter()
                    .any(|it| it.bytes == value.bytes && Date::from(it.version.made()) < end),
                _ => false,
            };
            fate != Fate::Retagged && value.stands_for(of) && !is_of_another()
        })
    }

    fn never_had(&self, value: &Value) -> bool {
        self.is_whole
            && value.writer != Writer::Peer
            && !self.has(value)
            && self.endings(value).next().is_none()
    }
}

struct Key<'a> {
    original: &'a Site<'a>,
    copy: &'a Site<'a>,
    seen: Option<EventCursor>,
}

impl Key<'_> {
    fn is_seen(&self, copys: &Edit) -> bool {
        Some(copys.cursor) <= self.seen
    }

    /// For a version of the original. The newest is never left out in silence.
    fn is_echo(&self, value: &Value) -> bool {
        let mut later =
            self.original.versions.iter().filter(|it| it.version > value.version).peekable();
        value.writer == Writer::Peer
            && later.peek().is_some()
            && (later.any(|it| it.id == value.id)
                || !self.copy.has(value) && self.copy.endings(value).next().is_some())
    }

    /// For a version of the copy that is to be covered, replaced or removed.
    fn check_displacing(&self, value: &Value) -> Result<(), Conflict> {
        // To have sent an object is not enough: a restore may have taken it from the original since.
        let has_had = self.original.has(value)
            || self.original.endings(value).any(|it| !it.0.is_peers())
            || value.bytes.is_none() && value.writer == Writer::Peer;
        has_had.then_some(()).ok_or(Conflict::Value)?;
        value.bytes.map_or(Ok(()), |_| self.check_tags(value, None))
    }

    /// For a version of the copy that is to lose its tags, or to get those of `new`.
    fn check_tags(&self, value: &Value, new: Option<&Value>) -> Result<(), Conflict> {
        // Equal tags are not lost, whichever edits have set them.
        let ended = self.original.endings(value).filter(|it| new.is_none() && !it.0.is_peers());
        let mut present = self.original.twins(value).chain(new).chain(ended.map(|it| it.2));
        let mut past = self.original.displacements().filter(|it| !it.0.is_peers()).map(|it| it.2);
        let is_retagged_here = || {
            self.copy
                .displacements()
                .any(|it| it.1 == Fate::Retagged && it.2.version == value.version)
        };
        let has_had = present.any(|it| it.tags.digest == value.tags.digest)
            || past.any(|had| match value.tags.writer {
                _ if had.tags.id == value.tags.id
                    && !had.is_from_old_event()
                    && value.tags.writer != Writer::Unrecorded =>
                {
                    true
                }
                _ if !had.stands_for(value) => false,
                Writer::Peer => true,
                Writer::Other => false,
                Writer::Unrecorded if had.is_from_old_event() => !is_retagged_here(),
                Writer::Unrecorded => had.tags.digest == value.tags.digest,
            });
        has_had.then_some(()).ok_or(Conflict::Tags)
    }

    /// For a plan that changes what the key shows. Deletions and removals leave no version to check.
    fn check_removals(&self, adds_object: bool) -> Result<(), Conflict> {
        let last_mirrored =
            self.copy.edits.iter().rfind(|it| it.is_peers() && it.covers).map(|it| it.cursor);
        let mut unseen = self.copy.displacements().filter(|&(edit, fate, _)| {
            edit.author == Author::Editor
                && fate != Fate::Retagged
                && Some(edit.cursor) > last_mirrored
                && !self.is_seen(edit)
        });
        if let Some(shown) = self.copy.shown() {
            let mut uncovering =
                unseen.filter(|it| it.1 == Fate::Removed && it.2.version > shown.version);
            return uncovering
                .all(|it| self.is_removal_shared(it.2, shown))
                .then_some(())
                .ok_or(Conflict::Uncovered);
        }
        let will_show = adds_object || self.original.shown().is_some();
        let is_shared = unseen.all(|it| it.2.bytes.is_none() || self.is_deletion_shared(it.2))
            && self.under_editors_marker().all(|it| self.is_deletion_shared(it));
        (is_shared || !will_show).then_some(()).ok_or(Conflict::Deleted)
    }

    /// The objects that the copy's newest marker hides, unless the original is known to agree. Its event may have expired.
    fn under_editors_marker(&self) -> impl Iterator<Item = &Value> {
        let newest_first = self.copy.versions.iter().rev();
        let hidden =
            newest_first.skip_while(|it| it.bytes.is_none()).take_while(|it| it.bytes.is_some());
        let is_settled =
            self.copy.versions.last().zip(hidden.clone().next()).is_none_or(|(marker, object)| {
                let deletion = self
                    .copy
                    .displacements()
                    .find(|it| it.1 == Fate::Deleted && it.2.version == object.version);
                let is_echo = self.original.shown().is_some_and(|it| it.writer == Writer::Peer);
                marker.writer == Writer::Peer
                    || self.original.has(marker)
                    || deletion.is_some_and(|(edit, ..)| {
                        edit.author == Author::Rule && !is_echo || self.is_seen(edit)
                    })
            });
        hidden.filter(move |_| !is_settled)
    }

    /// Whether the original has deleted the key too since it showed this object, or has never had that.
    fn is_deletion_shared(&self, deleted: &Value) -> bool {
        if self
            .original
            .shown()
            .is_some_and(|it| it.stands_for(deleted) && !deleted.is_from_old_event())
        {
            return false;
        }
        let last = self.original.displacements().find_map(|(_, fate, value)| match fate {
            Fate::Deleted => Some(true),
            Fate::Removed | Fate::Overwritten if value.stands_for(deleted) => {
                Some(fate == Fate::Removed)
            }
            _ => None,
        });
        let mut above = self.original.versions.iter().skip_while(|it| !it.stands_for(deleted));
        last.unwrap_or_else(|| {
            above.any(|it| it.bytes.is_none()) || self.original.never_had(deleted)
        })
    }

    /// Whether the original has removed this too, which had covered what the copy shows, or has never had it.
    fn is_removal_shared(&self, removed: &Value, shown: &Value) -> bool {
        let is_removal = |fate| matches!(fate, Fate::Removed | Fate::Pruned);
        if removed.bytes.is_some() {
            let has_removed = self.original.endings(removed).any(|it| it.1 != Fate::Overwritten);
            return has_removed && !self.original.has(removed) || self.original.never_had(removed);
        }
        // A marker from before version 14 can't be told from another, so the original's last word counts.
        let last = self.original.displacements().find_map(|(_, fate, value)| match fate {
            Fate::Deleted if value.stands_for(shown) => Some(false),
            _ if is_removal(fate) && value.stands_for(removed) => Some(true),
            _ => None,
        });
        self.original.endings(removed).any(|it| it.2.id == removed.id)
            || last.unwrap_or_else(|| self.original.never_had(removed))
    }

    /// For a version of the original that the copy is to get.
    fn check_adding(&self, value: &Value, remembers_since: Date) -> Result<(), Conflict> {
        if self.copy.has(value) {
            return Ok(());
        }
        let is_latest = self.original.versions.last().is_some_and(|it| it.version == value.version);
        match self.copy.endings(value).next() {
            None if Date::from(value.id.made()) < remembers_since => Err(Conflict::TooOld),
            None => Ok(()),
            Some((edit, ..)) if edit.is_peers() || is_latest && self.is_seen(edit) => Ok(()),
            // The copy's own rule may come before the original's.
            Some((edit, ..)) if edit.author == Author::Rule && value.writer != Writer::Peer => {
                Ok(())
            }
            Some(_) => Err(Conflict::Deleted),
        }
    }
}
