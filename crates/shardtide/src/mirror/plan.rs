//! What brings one key of a copy in step with its original.
//!
//! The copy's versions are matched by value and order, and of equal ones by their provenance. That takes no
//! memory of what has been done. Nothing is deleted for being absent from the original, as it would
//! be after a rebuild with no backup: it takes an event that names the bytes.

use std::collections::BTreeSet;

use protocol::{
    ContentId, VersionId,
    fixity::Date,
    objects::{KeyVersion, ObjectSummary},
};

use super::{
    edits::{Value, Writer},
    history::Deletions,
    sites::Clusters,
};

/// What the copy has refused.
#[derive(Default)]
pub struct Refusals {
    /// To remove these versions of its own, which are locked, or an editor's work.
    pub kept: BTreeSet<VersionId>,
    /// To take the ETags of these versions of the original,
    pub etags: BTreeSet<VersionId>,
    /// or to take these at all, since they are lost or invalid, or came from the copy.
    pub skipped: BTreeSet<VersionId>,
    /// It has had these noncurrent ones, until its lifecycle rules removed them.
    pub expired: BTreeSet<VersionId>,
    /// To record where a version that it has came from.
    pub provenance: bool,
}

pub struct Planner<'a> {
    /// With none, no deletion is passed on.
    pub deletions: Option<&'a Deletions>,
    pub refusals: &'a Refusals,
    /// A version of the copy that is older may be one that the original has forgotten, or never had.
    pub known_since: Date,
    /// The copy takes no later date.
    pub now: Date,
    pub clusters: Clusters,
}

#[derive(Clone, Copy)]
pub enum Step<'a> {
    /// Of an object.
    Copy(&'a KeyVersion),
    /// If it `adopts` the twin, that counts as a copy of the original from now on.
    Tag {
        twin: VersionId,
        original: &'a KeyVersion,
        adopts: bool,
    },
    /// With versioning, that adds a delete marker. The original may have none.
    Delete(Option<&'a KeyVersion>),
    DeleteVersion(VersionId),
}

impl<'a> Step<'a> {
    /// The version of the original that it gives the copy.
    pub fn added(&self) -> Option<&'a KeyVersion> {
        match *self {
            Step::Copy(it) | Step::Delete(Some(it)) => Some(it),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Plan<'a> {
    /// Removals come last, and the oldest first, so that none uncovers a version that is to go.
    pub steps: Vec<Step<'a>>,
    /// A version has another date or ETag in the copy, and that can't be mended.
    pub is_inexact: bool,
    /// The copy serves a value that may have been deleted, or only forgotten.
    pub is_in_doubt: bool,
    /// The original lacks the newest version that the copy is to keep. A later event may say why.
    pub keeps_another_on_top: bool,
}

impl Plan<'_> {
    pub fn copies(&self) -> bool {
        self.steps.iter().any(|it| matches!(it, Step::Copy(_)))
    }
}

impl Planner<'_> {
    /// Both lists have the oldest first.
    pub fn plan<'a>(&self, original: &'a [KeyVersion], copy: &[KeyVersion]) -> Plan<'a> {
        let is_wanted = |it: &&KeyVersion| match it.object {
            _ if self.refusals.expired.contains(&it.version) => false,
            None => self.deletions.is_some(),
            Some(_) => !self.refusals.skipped.contains(&it.version),
        };
        let wanted = Vec::from_iter(original.iter().filter(is_wanted));
        let has_current = original.last().is_some_and(|it| is_wanted(&it));
        let twins = self.twins(&wanted, copy, has_current);

        let mut plan = Plan::default();
        for (version, &twin) in wanted.iter().zip(&twins) {
            let twin = &copy[twin];
            plan.is_inexact |= !is_exact(twin, version);
            plan.steps.extend(self.tagging(original, version, twin));
        }
        // Versions can only be added at the end. So all that follow the first missing one are added.
        let missing = wanted[twins.len()..].iter();
        plan.steps.extend(missing.map(|&it| match it.object {
            Some(_) => Step::Copy(it),
            None => Step::Delete(Some(it)),
        }));

        let unmatched = (0..copy.len()).filter(|at| twins.binary_search(at).is_err());
        let mut doomed = BTreeSet::from_iter(unmatched.filter(|&at| self.may_remove(&copy[at])));
        let left_on_top = (0..copy.len()).rfind(|at| !doomed.contains(at));
        plan.keeps_another_on_top = left_on_top > twins.last().copied();
        if let Some((deletions, at)) = self.deletions.zip(left_on_top)
            && let Some(left) = summary(&copy[at]).filter(|_| original.is_empty())
        {
            let marker = (at..copy.len()).rfind(|&above| copy[above].object.is_none());
            let would_come_back = at + 1 < copy.len() && left.modified >= self.known_since;
            if let Some(marker) = marker {
                doomed.remove(&marker);
            } else if would_come_back || deletions.displaced.contains(&left.id) {
                plan.steps.push(Step::Delete(None));
            } else {
                plan.is_in_doubt = deletions.doubtful.contains(&left.id);
            }
        }
        plan.steps.extend(doomed.iter().map(|&at| Step::DeleteVersion(copy[at].version)));
        plan
    }

    /// Two sites may have come to the same value or tags by different edits. Unless the copy is told so, the
    /// original's next edit would be a conflict.
    fn tagging<'a>(
        &self,
        all: &[KeyVersion],
        original: &'a KeyVersion,
        twin: &KeyVersion,
    ) -> Option<Step<'a>> {
        let (ours, theirs) = original.object.as_ref().zip(twin.object.as_ref())?;
        let (new, old) =
            (Value::of(original, self.clusters.copy), Value::of(twin, self.clusters.original));
        let may_tell = |new| !self.refusals.provenance && new != Writer::Peer;
        // An undelete makes a new version with an old date, which a copy of the old one doesn't stand for.
        let is_same = |it: &KeyVersion| {
            self.is_copy_of(twin, it) && old.stands_for(&Value::of(it, self.clusters.copy))
        };
        let adopts = may_tell(new.writer)
            && all.last().is_some_and(|it| it.version == original.version)
            && !all.iter().any(is_same);
        let adopts_tags = may_tell(new.tags.writer)
            && old.tags.writer == Writer::Other
            && old.tags.id != new.tags.id;
        (adopts || adopts_tags || ours.attributes.tags != theirs.attributes.tags)
            .then_some(Step::Tag { twin: twin.version, original, adopts })
    }

    fn is_copy_of(&self, copy: &KeyVersion, original: &KeyVersion) -> bool {
        Value::of(original, self.clusters.copy).stands_for(&Value::of(copy, self.clusters.original))
    }

    /// Where the copy has the first so many of these versions.
    fn twins(&self, wanted: &[&KeyVersion], copy: &[KeyVersion], has_current: bool) -> Vec<usize> {
        let mut rest = 0..copy.len();
        let earliest = |version: &&KeyVersion| rest.find(|&at| has_value_of(&copy[at], version));
        let earliest = Vec::from_iter(wanted.iter().map_while(earliest));
        let (mut twins, mut end) = (vec![], copy.len());
        for (nth, mut start) in earliest.into_iter().enumerate().rev() {
            let version = wanted[nth];
            if has_current && nth + 1 == wanted.len() {
                start = start.max(copy.iter().rposition(|it| !self.may_remove(it)).unwrap_or(0));
            }
            let alike = || (start..end).rev().filter(|&at| has_value_of(&copy[at], version));
            let twin = alike()
                .find(|&at| {
                    self.is_copy_of(&copy[at], version) && !self.can_do_better(&copy[at], version)
                })
                .or_else(|| alike().find(|&at| is_exact(&copy[at], version)))
                .or_else(|| alike().find(|&at| !self.can_do_better(&copy[at], version)))
                // It isn't worth adding all the later ones again.
                .or_else(|| alike().next().filter(|_| !twins.is_empty()));
            if let Some(twin) = twin {
                twins.push(twin);
                end = twin;
            }
        }
        twins.reverse();
        twins
    }

    /// Whether a new copy would have a truer ETag or date. A key's dates never go back.
    fn can_do_better(&self, copy: &KeyVersion, original: &KeyVersion) -> bool {
        summary(copy).zip(summary(original)).is_some_and(|(copy, original)| {
            copy.etag != original.etag && !self.refusals.etags.contains(&original.version)
                || copy.modified < original.modified && original.modified <= self.now
        })
    }

    fn may_remove(&self, version: &KeyVersion) -> bool {
        self.deletions.is_some_and(|it| it.removed.contains(&id_of(version)))
            && !self.refusals.kept.contains(&version.version)
    }
}

pub fn summary(version: &KeyVersion) -> Option<&ObjectSummary> {
    version.object.as_ref().map(|it| &it.summary)
}

pub fn id_of(version: &KeyVersion) -> Option<ContentId> {
    summary(version).map(|it| it.id)
}

/// But for its tags, which can change. One that is lost has to be sent again.
fn has_value_of(copy: &KeyVersion, original: &KeyVersion) -> bool {
    id_of(copy) == id_of(original)
        && copy.object.iter().zip(&original.object).all(|(copy, original)| {
            !copy.summary.lost
                && copy.attributes.headers == original.attributes.headers
                && copy.attributes.metadata == original.attributes.metadata
        })
}

fn is_exact(copy: &KeyVersion, original: &KeyVersion) -> bool {
    let both = summary(copy).zip(summary(original));
    both.is_none_or(|(one, other)| (&one.etag, one.modified) == (&other.etag, other.modified))
}

#[cfg(test)]
mod tests;
