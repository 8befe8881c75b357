use itertools::Itertools;
use protocol::{ClusterId, objects::ObjectDetails};

use super::*;

fn id(letter: u8) -> Option<ContentId> {
    (letter != b'-').then_some(ContentId([letter.to_ascii_lowercase(); 32]))
}

/// A letter is an object, which is lost if that is a capital, and `-` is a delete marker. It may be
/// followed by a digit for its date, `'` for another ETag, and `!` for a lock.
fn words(history: &str) -> Vec<String> {
    let mut words = Vec::<String>::new();
    for sign in history.chars() {
        if sign.is_alphabetic() || sign == '-' {
            words.push(String::new());
        }
        words.last_mut().unwrap().push(sign);
    }
    words
}

/// No two sites have the same IDs.
fn versions(words: &[String], site: u8) -> Vec<KeyVersion> {
    let version = |(nth, word): (u8, &String)| {
        let letter = word.as_bytes()[0];
        let (mut version, lost) = (VersionId([nth; 16]), letter.is_ascii_uppercase());
        version.0[15] = site;
        let modified = Date(word.chars().find_map(|it| it.to_digit(10)).unwrap_or(0).into());
        let object = id(letter).map(|id| {
            let ((key, size, attributes), etag) = (Default::default(), word.matches('\'').join(""));
            let summary = ObjectSummary { key, id, size, modified, etag, version, lost };
            ObjectDetails { summary, attributes, part_sizes: vec![] }
        });
        KeyVersion { version, is_null: false, object, lineage: None }
    };
    (0..).zip(words).map(version).collect()
}

/// The events are of what was displaced, and of what was removed.
type Events<'a> = Option<(&'a str, &'a str)>;

/// Each state that the copy goes through. The original knows of dates from 1, and it is 8 at the copy.
fn states(original: &str, copy: &str, events: Events) -> Vec<String> {
    let deletions = events.map(|(displaced, removed)| Deletions {
        displaced: displaced.bytes().chain(removed.bytes()).filter_map(id).collect(),
        removed: removed.bytes().map(id).collect(),
        doubtful: BTreeSet::new(),
    });
    let (mut states, original, mut copy) = (vec![copy.into()], words(original), words(copy));
    let (mut refusals, listed) =
        (Refusals { provenance: true, ..Refusals::default() }, versions(&original, 0));
    let clusters = Clusters { original: ClusterId([1; 16]), copy: ClusterId([2; 16]) };
    loop {
        let (deletions, known_since, now) = (deletions.as_ref(), Date(1), Date(8));
        let planner = Planner { deletions, refusals: &refusals, known_since, now, clusters };
        let mut left = versions(&copy, 1);
        left.retain(|it| copy[it.version.0[0] as usize] != " ");
        match planner.plan(&listed, &left).steps.first() {
            None => return states,
            Some(Step::Copy(it)) if summary(it).unwrap().lost => {
                refusals.skipped.insert(it.version);
            }
            Some(Step::Copy(it)) => copy.push(original[it.version.0[0] as usize].clone()),
            Some(Step::Delete(_)) => copy.push("-".into()),
            Some(&Step::DeleteVersion(it)) if copy[it.0[0] as usize].ends_with('!') => {
                refusals.kept.insert(it);
            }
            Some(Step::DeleteVersion(it)) => copy[it.0[0] as usize] = " ".into(),
            Some(Step::Tag { .. }) => panic!("none has tags"),
        }
        states.push(copy.concat().replace(' ', ""));
        assert!(states.len() < 20, "{original:?} {states:?}");
    }
}

fn mirror(original: &str, copy: &str, events: Events) -> String {
    states(original, copy, events).pop().unwrap()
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
        ("a locked version is covered", "", "a!", Some(("", "a-")), "a!-"),
        ("a removal brings no draft back", "", "a1b2", Some(("", "b")), "a1-"),
        ("but hides nothing that the original may not know", "", "a0b2", Some(("", "b")), "a0"),
        ("the same bytes have a later date", "a2", "a1", None, "a1a2"),
        ("or another ETag", "a'", "a", None, "aa'"),
        ("a date can't go back", "a1", "a2", None, "a2"),
        ("nor lie in the copy's future", "a9", "a7", None, "a7"),
        ("of two alike the right one goes", "a1", "a1a2", Some(("", "a")), "a1"),
        ("whichever that is", "a2b3", "a1", Some(("", "a")), "a2b3"),
    ] {
        assert_eq!(mirror(original, copy, events), expected, "{why}");
    }
}

fn histories(words: &[&str], longest: usize) -> Vec<String> {
    let of_length = |len| (0..len).map(|_| words.iter().copied()).multi_cartesian_product();
    (0..=longest).flat_map(of_length).map(String::from_iter).collect()
}

const EVENTS: [Events; 4] = [None, Some(("", "")), Some(("b", "a")), Some(("", "ab-"))];

#[test]
fn from_any_state_one_pass_is_enough() {
    let all = histories(&["a", "b", "-"], 4);
    for (original, copy) in all.iter().cartesian_product(&all) {
        for events in EVENTS {
            let after = mirror(original, copy, events);
            assert_eq!(
                mirror(original, &after, events.and(Some(("", "")))),
                after,
                "{original} {copy}"
            );
            let (mut rest, is_wanted) = (after.chars(), |it: &char| events.is_some() || *it != '-');
            assert!(original.chars().filter(is_wanted).all(|it| rest.contains(&it)));
            assert!(original.chars().last().filter(is_wanted).is_none_or(|it| after.ends_with(it)));
            assert!(events.is_some() || !after.strip_prefix(copy).unwrap().contains('-'));
        }
    }
}

#[test]
fn with_locks_and_dates_a_second_run_changes_nothing_and_nothing_deleted_shows_again() {
    let shown = |state: &str| words(state).pop().filter(|it| it != "-");
    let copies = histories(&["a1", "a1!", "a2", "b3", "b3!", "-"], 4);
    for (original, copy) in histories(&["a1", "a2", "b3", "-"], 3).iter().cartesian_product(&copies)
    {
        for events in EVENTS {
            let first = states(original, copy, events);
            for again in [events, events.and(Some(("", "")))] {
                let second = states(original, first.last().unwrap(), again);
                assert!(second.iter().all_equal(), "{original} {first:?} {second:?}");
            }
            let is_as_before = |it: &String| shown(it).is_none() || shown(it) == shown(copy);
            assert!(!original.is_empty() || first.iter().all(is_as_before), "{first:?}");
        }
    }
}
