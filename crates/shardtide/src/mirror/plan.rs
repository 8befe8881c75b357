//! What brings one key of a copy in step with its original.
//!
//! The copy's versions have IDs of their own, so they are matched by value and order. That takes no
//! memory of what has been done. Nothing is deleted for being absent from the original, as it would
//! be after a rebuild with no backup: it takes an event that names the bytes.

use std::collections::BTreeSet;

use protocol::{
    ContentId, VersionId,
    catalog::Tags,
    events::{Event, EventKind},
    objects::{KeyVersion, ObjectDetails},
};
use serde::{Deserialize, Serialize};

/// What events say has left a key of the original.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Deletions {
    /// These have ceased to be its current value.
    displaced: BTreeSet<ContentId>,
    /// A version with these bytes has been removed. `None` stands for a delete marker.
    removed: BTreeSet<Option<ContentId>>,
    /// The copy has refused to remove these versions.
    #[serde(skip)]
    pub locked: BTreeSet<VersionId>,
}

impl Deletions {
    pub fn note(&mut self, event: &Event) {
        self.displaced.extend(match event.what {
            EventKind::Delete | EventKind::DeleteVersion => event.id,
            _ => event.replaced.filter(|_| event.replaced != event.id),
        });
        if event.what == EventKind::DeleteVersion {
            self.removed.insert(event.id);
        }
    }
}

pub enum Step<'a> {
    Copy(&'a ObjectDetails),
    Tag(VersionId, &'a Tags),
    /// With versioning, that adds a delete marker.
    Delete,
    DeleteVersion(VersionId),
}

/// Both lists have the oldest first. With no `deletions`, none is passed on.
pub fn plan<'a>(
    original: &'a [KeyVersion],
    copy: &[KeyVersion],
    deletions: Option<&Deletions>,
) -> Vec<Step<'a>> {
    let is_wanted = |version: &&KeyVersion| match &version.object {
        None => deletions.is_some(),
        Some(object) => !object.summary.lost || copy.iter().any(|it| is_copy_of(it, version)),
    };
    let wanted = Vec::from_iter(original.iter().filter(is_wanted));
    // Versions can only be added at the end. So all that follow the first missing one are added.
    let mut rest = copy.iter();
    let present = wanted.iter().take_while(|version| rest.any(|it| is_copy_of(it, version)));
    let (present, mut missing) = wanted.split_at(present.count());

    let (mut steps, mut matched, mut rest) = (vec![], BTreeSet::new(), copy.iter());
    for &version in present.iter().rev() {
        let twin = rest.rfind(|it| is_copy_of(it, version)).expect("they are there in this order");
        matched.insert(twin.version);
        if let Some((ours, theirs)) = version.object.as_ref().zip(twin.object.as_ref())
            && ours.attributes.tags != theirs.attributes.tags
        {
            steps.push(Step::Tag(twin.version, &ours.attributes.tags));
        }
    }
    let (doomed, kept): (Vec<_>, Vec<_>) = copy.iter().partition(|it| {
        !matched.contains(&it.version)
            && deletions.is_some_and(|all| {
                all.removed.contains(&id_of(it)) && !all.locked.contains(&it.version)
            })
    });
    let current = kept.last();
    let is_covered = current.is_some_and(|it| !matched.contains(&it.version));
    if missing.is_empty() && is_covered && original.last().is_some_and(|it| is_wanted(&it)) {
        missing = &wanted[wanted.len() - 1..];
    }
    steps.extend(missing.iter().map(|it| it.object.as_ref().map_or(Step::Delete, Step::Copy)));
    steps.extend(doomed.iter().map(|it| Step::DeleteVersion(it.version)));
    let evidence = deletions.zip(current.and_then(|it| id_of(it)));
    if original.is_empty() && evidence.is_some_and(|(all, id)| all.displaced.contains(&id)) {
        steps.push(Step::Delete);
    }
    steps
}

fn id_of(version: &KeyVersion) -> Option<ContentId> {
    version.object.as_ref().map(|it| it.summary.id)
}

/// But for its tags, which can change. One that is lost has to be sent again.
fn is_copy_of(copy: &KeyVersion, original: &KeyVersion) -> bool {
    id_of(copy) == id_of(original)
        && copy.object.iter().zip(&original.object).all(|(copy, original)| {
            !copy.summary.lost
                && copy.attributes.headers == original.attributes.headers
                && copy.attributes.metadata == original.attributes.metadata
        })
}

/// Whether the copy lacks a version that can't be read.
pub fn lacks_lost_version(original: &[KeyVersion], copy: &[KeyVersion]) -> bool {
    let mut lost = original.iter().filter(|it| it.object.iter().any(|it| it.summary.lost));
    lost.any(|version| !copy.iter().any(|it| is_copy_of(it, version)))
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;
    use protocol::objects::ObjectSummary;

    use super::*;

    fn id(letter: u8) -> Option<ContentId> {
        (letter != b'-').then_some(ContentId([letter.to_ascii_lowercase(); 32]))
    }

    /// A letter is an object, which is lost if that is a capital, and `-` is a delete marker.
    fn versions(letters: &str) -> Vec<KeyVersion> {
        let version = |(nth, letter): (u8, u8)| {
            let (version, lost) = (VersionId([nth; 16]), letter.is_ascii_uppercase());
            let object = id(letter).map(|id| {
                let (key, size, modified, etag, attributes) = Default::default();
                let summary = ObjectSummary { key, id, size, modified, etag, version, lost };
                ObjectDetails { summary, attributes }
            });
            KeyVersion { version, is_null: false, object }
        };
        (0..).zip(letters.bytes()).map(version).collect()
    }

    /// What the copy becomes. The events are of what was displaced, and of what was removed.
    fn mirror(original: &str, copy: &str, events: Option<(&str, &str)>) -> String {
        let deletions = events.map(|(displaced, removed)| Deletions {
            displaced: displaced.bytes().chain(removed.bytes()).filter_map(id).collect(),
            removed: removed.bytes().map(id).collect(),
            locked: BTreeSet::new(),
        });
        let mut letters = copy.as_bytes().to_vec();
        for step in plan(&versions(original), &versions(copy), deletions.as_ref()) {
            match step {
                Step::Copy(object) => letters.push(object.summary.id.0[0]),
                Step::Delete => letters.push(b'-'),
                Step::DeleteVersion(version) => letters[version.0[0] as usize] = b' ',
                Step::Tag(..) => panic!("none has tags"),
            }
        }
        String::from_utf8(letters).unwrap().replace(' ', "")
    }

    #[test]
    fn a_copy_gains_what_it_lacks_and_loses_only_what_events_name() {
        for (why, original, copy, events, expected) in [
            ("it goes on", "abab", "ab", None, "abab"),
            ("a marker is a deletion", "a-b-", "", None, "ab"),
            ("which can be passed on", "a-b-", "", Some(("", "")), "a-b-"),
            ("and is then not undone", "a-", "a-", None, "a-"),
            ("old versions have expired", "cd", "abc", None, "abcd"),
            ("the newest was removed", "a", "ab", None, "aba"),
            ("and that is passed on", "a", "ab", Some(("", "b")), "a"),
            ("so is one of two with the same bytes", "ab", "aba", Some(("", "a")), "ab"),
            ("and a marker's removal", "a", "a-", Some(("", "-")), "a"),
            ("a key was deleted", "", "a", Some(("a", "")), "a-"),
            ("a rebuild has forgotten it", "", "a", Some(("b", "c")), "a"),
            ("or its old version", "b", "ab", Some(("a", "")), "ab"),
            ("a lost version holds up no other", "aBc", "", None, "ac"),
            ("nor does it displace its good copy", "aB", "ab", Some(("b", "b")), "ab"),
            ("a lost copy is sent again", "a", "A", None, "Aa"),
        ] {
            assert_eq!(mirror(original, copy, events), expected, "{why}");
        }
    }

    #[test]
    fn from_any_state_one_pass_is_enough() {
        let of_length = |len| (0..len).map(|_| "ab-".chars()).multi_cartesian_product();
        let all = Vec::from_iter((0..=4).flat_map(of_length).map(String::from_iter));
        for (original, copy) in all.iter().cartesian_product(&all) {
            for events in [None, Some(("", "")), Some(("b", "a")), Some(("", "ab-"))] {
                let after = mirror(original, copy, events);
                assert_eq!(
                    mirror(original, &after, events.and(Some(("", "")))),
                    after,
                    "{original} {copy}"
                );
                let (mut rest, is_wanted) =
                    (after.chars(), |it: &char| events.is_some() || *it != '-');
                assert!(original.chars().filter(is_wanted).all(|it| rest.contains(&it)));
                assert!(
                    original.chars().last().filter(is_wanted).is_none_or(|it| after.ends_with(it))
                );
                assert!(events.is_some() || !after.strip_prefix(copy).unwrap().contains('-'));
            }
        }
    }
}
