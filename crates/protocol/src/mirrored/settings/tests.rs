use super::*;
use crate::catalog::{LockMode, LockPeriod};

fn site(number: u8) -> BucketSettings {
    let (tags, lifecycle, cors, sources) = Default::default();
    let (versioning, cluster) = (Versioning::Locking(None), Some(ClusterId([number; 16])));
    BucketSettings { versioning, tags, lifecycle, cors, sources, cluster }
}

fn store(site: &mut BucketSettings, setting: BucketSetting, source: Option<SettingSource>) {
    site.sources.extend(source.map(|it| (setting.name().into(), it)));
    match setting {
        BucketSetting::Versioning(it) => site.versioning = it,
        BucketSetting::Tags(it) => site.tags = it,
        BucketSetting::Lifecycle(it) => site.lifecycle = it,
        BucketSetting::Cors(it) => site.cors = it,
    }
}

fn edit(site: &mut BucketSettings, setting: BucketSetting) {
    let source = site.source_after(&setting, VersionId(rand::random()));
    store(site, setting, source);
}

/// Says whether there was no conflict.
fn mirror(from: &BucketSettings, to: &mut BucketSettings) -> bool {
    for (setting, id) in to.follow(from, false, true).changes {
        store(to, setting, id.zip(from.cluster).map(|it| SettingSource::copied(it.0, it.1)));
    }
    let again = to.follow(from, false, true);
    assert!(again.changes.is_empty(), "{again:?}");
    again.conflicts.is_empty()
}

fn tags(value: u8) -> BucketSetting {
    BucketSetting::Tags((0..value).map(|it| (it.to_string(), String::new())).collect())
}

/// A capital is an enabled rule.
fn rules(names: &str) -> BucketSetting {
    let rule = |it: char| Rule {
        id: it.to_lowercase().collect(),
        is_enabled: it.is_uppercase(),
        ..Rule::default()
    };
    BucketSetting::Lifecycle(names.chars().map(rule).collect())
}

fn names(site: &BucketSettings) -> String {
    let name = |it: &Rule| if it.is_enabled { it.id.to_uppercase() } else { it.id.clone() };
    site.lifecycle.iter().map(name).collect()
}

/// The model gives each site the set of edits that its value has seen. They count as shared once the values are equal.
#[test]
fn in_every_short_history_a_value_gives_way_only_to_one_that_has_seen_it() {
    for digits in 0..8u32.pow(6) {
        let history = [0, 3, 6, 9, 12, 15].map(|it| (digits >> it) as u8 % 8);
        let (mut sites, mut seen, mut shared) = ([site(1), site(2)], [0u32; 2], [0; 2]);
        for (nth, &step) in history.iter().enumerate() {
            let (at, other) = (usize::from(step % 2), usize::from(1 - step % 2));
            let before = sites[at].tags.clone();
            if step < 6 {
                edit(&mut sites[at], tags(step / 2));
                seen[at] |= u32::from(sites[at].tags != before) << nth;
                shared[at] |= seen[at];
                continue;
            }
            let is_clean = mirror(&sites[other].clone(), &mut sites[at]);
            let (is_behind, is_ahead) =
                (seen[at] & !seen[other] == 0, shared[other] & !shared[at] == 0);
            let is_equal = sites[at].tags == sites[other].tags;
            assert!(
                sites[at].tags == before || shared[at] & !shared[other] == 0,
                "{history:?} undoes an edit"
            );
            assert!(is_equal || is_ahead || !is_clean, "{history:?} hides a difference");
            assert!(is_equal || !is_behind, "{history:?} stays behind");
            if is_equal {
                seen[at] |= seen[other];
                shared = [shared[0] | shared[1]; 2];
            }
        }
    }
}

#[test]
fn only_an_admins_disabling_of_a_rule_is_passed_on() {
    let (mut first, mut second) = (site(1), site(2));
    edit(&mut first, rules("AB"));
    assert!(mirror(&first, &mut second) && mirror(&second, &mut first));
    assert_eq!([names(&first), names(&second)], ["AB", "ab"]);
    edit(&mut second, rules("AbC"));
    assert!(mirror(&second, &mut first) && mirror(&first, &mut second));
    assert_eq!([names(&first), names(&second)], ["ABc", "AbC"]);
    edit(&mut first, rules("aBc"));
    assert!(mirror(&first, &mut second));
    assert_eq!(names(&second), "abC");
}

#[test]
fn a_copy_from_before_version_14_goes_on_and_undoes_nothing() {
    let (mut first, mut second) = (site(1), site(2));
    for (site, lifecycle) in [(&mut first, "A"), (&mut second, "a")] {
        store(site, rules(lifecycle), None);
        store(site, tags(1), None);
    }
    edit(&mut first, tags(2));
    assert!(!mirror(&second, &mut first));
    assert_eq!((names(&first), first.tags.len()), ("A".into(), 2));
    assert!(mirror(&first, &mut second));
    assert_eq!(second.tags.len(), 2);
}

#[test]
fn a_default_retention_follows_only_to_a_stricter_one() {
    use LockMode::{Compliance, Governance};
    let default = |mode, days| {
        Versioning::Locking(Some(DefaultRetention { mode, period: LockPeriod::Days(days) }))
    };
    let (mut first, mut second) = (site(1), site(2));
    for (set, expected, is_clean) in [
        (default(Governance, 9), default(Governance, 9), true),
        (default(Compliance, 1), default(Governance, 9), false),
        (default(Compliance, 99), default(Compliance, 99), true),
        (Versioning::Locking(None), default(Compliance, 99), true),
    ] {
        edit(&mut first, BucketSetting::Versioning(set));
        assert_eq!((mirror(&first, &mut second), second.versioning), (is_clean, expected));
    }
}
