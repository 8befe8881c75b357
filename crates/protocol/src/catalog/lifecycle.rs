//! S3's lifecycle rules, for noncurrent versions and unfinished uploads. None removes a current object.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Attributes, Clocks, DAY, Tags, Version};
use crate::fixity::Date;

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
        is_due
            && self.covers(key)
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
