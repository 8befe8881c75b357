//! S3's lifecycle rules, for current objects, noncurrent versions and unfinished uploads.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Attributes, Clocks, DAY, Object, Tags, Version};
use crate::{ClusterVersion, RpcError, fixity::Date, rights::require_version_13};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Rule {
    pub id: String,
    pub is_enabled: bool,
    pub prefix: Option<String>,
    /// It was given in S3's older form, with its prefix outside a filter.
    pub has_bare_prefix: bool,
    pub tags: Tags,
    pub larger_than: Option<u64>,
    pub smaller_than: Option<u64>,
    pub noncurrent_days: Option<u32>,
    /// So many of a key's newest noncurrent versions stay, however old.
    pub newer_versions: Option<u32>,
    /// A delete marker goes once it is its key's only version.
    pub removes_lone_markers: Option<bool>,
    pub upload_days: Option<u32>,
    /// A setting of S3's for changes of storage class, which is kept only to be read back.
    #[serde(default)]
    pub size_varies_by_class: bool,
    /// A key's current object is deleted after so many. From version 13.
    #[serde(default)]
    pub current_days: Option<u32>,
}

/// Where a version stands among its key's.
#[derive(Clone, Copy, Debug)]
pub enum Seniority {
    Current {
        is_alone: bool,
    },
    /// Since this time of the ledger's, and with so many newer ones that are noncurrent too.
    Noncurrent {
        since: Duration,
        newer: u32,
    },
}

impl Rule {
    /// They share one row of the record of edits.
    pub const MOST: usize = 100;

    /// As in S3.
    pub const MOST_NEWER_VERSIONS: u32 = 100;

    /// An older program would drop the days, and keep the rest of the rule.
    pub fn check_known_at(rules: &[Rule], version: ClusterVersion) -> Result<(), RpcError> {
        match rules.iter().any(|it| it.current_days.is_some()) {
            true => require_version_13(version, "a rule that expires current objects"),
            false => Ok(()),
        }
    }

    /// Whether a program of version 13 or older may have stored more than its owner meant to remove. Those took
    /// a missing filter for an empty one, and before 13 they read `1,000` as 1.
    pub fn may_be_misread(&self) -> bool {
        let size = self.larger_than.or(self.smaller_than);
        let has_filter = self.prefix.is_some() || !self.tags.is_empty() || size.is_some();
        // Only version 13 and later can store `current_days`.
        let may_be_cut = self.current_days.is_none()
            && (self.noncurrent_days.map(u64::from).into_iter().chain(self.larger_than))
                .any(may_be_cut_short);
        let removes = self.current_days.or(self.noncurrent_days).is_some();
        self.is_enabled && removes && (!has_filter || may_be_cut)
    }

    fn covers(&self, key: &str) -> bool {
        self.is_enabled && key.starts_with(self.prefix.as_deref().unwrap_or_default())
    }

    pub fn removes(
        &self,
        key: &str,
        (version, attributes): &(Version, Attributes),
        seniority: Seniority,
        now: Clocks,
    ) -> bool {
        let size = version.object().map_or(0, |object| object.size);
        let is_due = match seniority {
            Seniority::Current { is_alone } => {
                is_alone && version.object().is_none() && self.removes_lone_markers == Some(true)
            }
            Seniority::Noncurrent { since, newer } => {
                newer >= self.newer_versions.unwrap_or(0)
                    && have_passed(self.noncurrent_days, since, now)
            }
        };
        is_due && self.selects(key, size, attributes, now)
    }

    /// Whether it deletes a key that has this object. The days count from when that became current here, and
    /// not from its date, which a mirror copies and an undelete keeps. Both clocks must have seen them pass.
    pub fn expires(
        &self,
        key: &str,
        (object, attributes): &(Object, Attributes),
        now: Clocks,
    ) -> bool {
        let Clocks { date: Date(ms), ledger } = object.arrival();
        let by_date = Clocks { ledger: Duration::from_millis(now.date.0), ..now };
        have_passed(self.current_days, ledger, now)
            && have_passed(self.current_days, Duration::from_millis(ms), by_date)
            && self.selects(key, object.size, attributes, now)
    }

    fn selects(&self, key: &str, size: u64, attributes: &Attributes, now: Clocks) -> bool {
        self.covers(key)
            && self.tags.iter().all(|(name, value)| attributes.tags.get(name) == Some(value))
            && self.larger_than.is_none_or(|least| size > least)
            && self.smaller_than.is_none_or(|most| size < most)
            && !attributes.lock.forbids_removal(now, false)
    }

    /// For an upload that had its last part at this time of the ledger's.
    pub fn aborts(&self, key: &str, touched: Duration, now: Clocks) -> bool {
        self.covers(key) && have_passed(self.upload_days, touched, now)
    }
}

/// Whether this could be the digits before a number's first separator of thousands.
pub fn may_be_cut_short(number: u64) -> bool {
    number < 1000
}

/// S3 rounds up to midnight, UTC. The age is by the ledger's clock, so a wrong date changes only that.
fn have_passed(days: Option<u32>, since: Duration, now: Clocks) -> bool {
    let Date(ms) = now.date;
    let midnight = now.ledger.saturating_sub(Duration::from_millis(ms % DAY.as_millis() as u64));
    days.is_some_and(|days| midnight.saturating_sub(since) >= DAY * days)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_current_object_expires_only_by_both_clocks_and_never_under_a_lock() {
        let rule = Rule { is_enabled: true, current_days: Some(3), ..Rule::default() };
        let (checksum, multipart, named, began_in, etag) = Default::default();
        let (blob, modified) = (crate::ContentId([1; 32]), std::time::UNIX_EPOCH);
        let object = Object { blob, size: 1, etag, checksum, modified, multipart, named, began_in };
        let object = object.after(None, modified + 100 * DAY, None).arriving(Some(10 * DAY));
        let mut value = (object, Attributes::default());
        let at = |date: u32, ledger| Clocks {
            date: (modified + date * DAY).into(),
            ledger: ledger * DAY,
        };
        let moments = [at(103, 13), at(102, 999), at(999, 12)];
        assert_eq!(moments.map(|now| rule.expires("a", &value, now)), [true, false, false]);
        value.1.lock.legal_hold = Some(true);
        assert!(!rule.expires("a", &value, at(999, 999)));
    }

    #[test]
    fn a_rule_is_doubted_if_a_lost_filter_or_a_cut_number_would_remove_more() {
        // Its prefix, least size, noncurrent days and current days.
        for (prefix, larger_than, noncurrent_days, current_days, is_doubted) in [
            (Some("tmp/"), None, Some(1), None, true),
            (Some("tmp/"), None, Some(999), None, true),
            (Some("tmp/"), None, Some(1000), None, false),
            (None, Some(5), Some(1000), None, true),
            (None, Some(5000), Some(1000), None, false),
            (None, None, Some(1000), None, true),
            (None, None, None, Some(1), true),
            (Some(""), None, None, Some(1), false),
            (Some("tmp/"), Some(5), Some(1), Some(1), false),
            (None, Some(5), None, None, false),
        ] {
            let (prefix, upload_days) = (prefix.map(String::from), Some(1));
            let disabled = Rule { prefix, larger_than, upload_days, ..Rule::default() };
            let disabled = Rule { noncurrent_days, current_days, ..disabled };
            assert!(!disabled.may_be_misread());
            let rule = Rule { is_enabled: true, ..disabled };
            assert_eq!(rule.may_be_misread(), is_doubted, "{rule:?}");
        }
    }

    #[test]
    fn days_end_at_the_next_midnight_and_no_date_shortens_them() {
        let hours = |count: u64| Duration::from_secs(count * 3600);
        // It began at 10:00, when the ledger's clock showed 100 hours.
        let is_due = |age: u64, fast: u64| {
            let date = Date(hours(10 + age + fast).as_millis() as u64);
            have_passed(Some(3), hours(100), Clocks { date, ledger: hours(100 + age) })
        };
        assert_eq!([72, 85, 86, 200].map(|age| is_due(age, 0)), [false, false, true, true]);
        assert!((0..1000).all(|fast| !is_due(71, fast)));
    }
}
