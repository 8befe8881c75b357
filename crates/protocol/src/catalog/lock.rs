//! S3's Object Lock: what keeps a version from being removed, and who may change that.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};
use time::OffsetDateTime;

use crate::{Grant, Right, fixity::Date};

pub const DAY: Duration = Duration::from_secs(24 * 3600);

/// One moment by two clocks. A coordinator's may be fast, and the ledger's stands still in outages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Clocks {
    pub date: Date,
    pub ledger: Duration,
}

/// The stricter is the greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LockMode {
    /// An admin can bypass it.
    Governance,
    Compliance,
}

impl fmt::Display for LockMode {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&format!("{self:?}").to_uppercase())
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LockRetention {
    pub mode: LockMode,
    pub until: Date,
    /// The gateway gives the date, which no one wrong clock can move. The ledger adds its own time.
    pub set_at: Clocks,
    /// After a [merge](ObjectLock::merge), one for governance may be for compliance at first.
    #[serde(default)]
    compliance_until: Option<Date>,
}

/// A rebuild may change `set_at`, and the retention is still the same.
impl PartialEq for LockRetention {
    fn eq(&self, other: &LockRetention) -> bool {
        (self.mode, self.until, self.compliance_until)
            == (other.mode, other.until, other.compliance_until)
    }
}

impl LockRetention {
    pub fn new(mode: LockMode, until: Date, today: Date) -> LockRetention {
        let set_at = Clocks { date: today, ledger: Duration::ZERO };
        LockRetention { mode, until, set_at, compliance_until: None }
    }

    /// As retentions of one mode each.
    fn parts(self) -> impl Iterator<Item = LockRetention> {
        let whole = LockRetention { compliance_until: None, ..self };
        let strict = |until| LockRetention { mode: LockMode::Compliance, until, ..whole };
        self.compliance_until.map(strict).into_iter().chain([whole])
    }

    /// What S3 shows, which has room for one mode and one date.
    pub fn in_force(self, today: Date) -> LockRetention {
        self.parts().find(|it| it.until > today).unwrap_or(self)
    }

    pub fn length(&self) -> Duration {
        Duration::from_millis(self.until.0.saturating_sub(self.set_at.date.0))
    }

    /// Whether it is as strong as a bucket's default was at a put's first try.
    pub fn meets(self, default: LockRetention) -> bool {
        const RETRIED_FOR_MS: u64 = 3_600_000;
        self.parts().any(|it| {
            it.mode >= default.mode && default.until.0.saturating_sub(it.until.0) <= RETRIED_FOR_MS
        })
    }

    /// It ends only when both clocks say so.
    fn binds(&self, now: Clocks, bypass_governance: bool) -> bool {
        let is_over = now.date >= self.until
            && now.ledger.saturating_sub(self.set_at.ledger) >= self.length();
        !is_over && (self.mode == LockMode::Compliance || !bypass_governance)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ObjectLock {
    pub retention: Option<LockRetention>,
    /// `None` if it has never been set.
    pub legal_hold: Option<bool>,
}

impl ObjectLock {
    /// Whether only a bucket with Object Lock can have it.
    pub fn is_set(&self) -> bool {
        self.retention.is_some() || self.legal_hold == Some(true)
    }

    fn retentions(&self) -> impl Iterator<Item = LockRetention> {
        self.retention.into_iter().flat_map(LockRetention::parts)
    }

    pub fn forbids_removal(&self, now: Clocks, bypass_governance: bool) -> bool {
        self.legal_hold == Some(true)
            || self.retentions().any(|it| it.binds(now, bypass_governance))
    }

    /// A retention that binds can only be lengthened.
    pub fn allows(&self, new: Option<LockRetention>, now: Clocks, bypass_governance: bool) -> bool {
        let mut old = self.retentions().filter(|it| it.binds(now, bypass_governance));
        old.all(|old| {
            new.into_iter().flat_map(LockRetention::parts).any(|new| {
                let is_stricter = new.mode > old.mode && self.has_both_modes(now);
                (new.mode == old.mode || is_stricter) && new.until >= old.until
            })
        })
    }

    fn has_both_modes(&self, now: Clocks) -> bool {
        self.retentions().filter(|it| it.binds(now, false)).count() == 2
    }

    /// A request names one mode. If the version has both, it is for that part, and the other stays.
    pub fn with_other_part(
        &self,
        new: LockRetention,
        now: Clocks,
        bypass_governance: bool,
    ) -> LockRetention {
        let Some(old) = self.retention.filter(|_| self.has_both_modes(now)) else { return new };
        match new.mode {
            LockMode::Governance if Some(new.until) > old.compliance_until => {
                LockRetention { until: new.until, ..old }
            }
            LockMode::Compliance if new.until < old.until && !bypass_governance => {
                LockRetention { compliance_until: Some(new.until), ..old }
            }
            _ => new,
        }
    }

    /// Whether it has all that a put asks for.
    pub fn satisfies(&self, asked: &ObjectLock) -> bool {
        // A bucket's default for compliance may have added to it.
        let is_raised = |it: LockRetention| {
            self.retentions().any(|own| own.mode == LockMode::Compliance)
                && self.retentions().any(|own| own.mode >= it.mode && own.until >= it.until)
        };
        asked.retention.is_none_or(|it| Some(it) == self.retention || is_raised(it))
            && (asked.legal_hold != Some(true) || self.legal_hold == Some(true))
    }

    /// For a version that two histories have locked differently. It keeps the promises of both, and
    /// lengthens no lock for compliance, since nobody could undo that.
    pub fn merge(self, other: ObjectLock, today: Date) -> ObjectLock {
        let both = || self.retentions().chain(other.retentions());
        let strict = both().filter(|it| it.mode == LockMode::Compliance && it.until > today);
        let strict_until = strict.map(|it| it.until).max();
        let with_strict = |longest: LockRetention| LockRetention {
            compliance_until: strict_until.filter(|&it| it < longest.until),
            ..longest
        };
        ObjectLock {
            retention: both().max_by_key(|it| (it.until, it.mode)).map(with_strict),
            legal_hold: self.legal_hold.max(other.legal_hold),
        }
    }
}

impl fmt::Display for ObjectLock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        for LockRetention { mode, until, .. } in self.retentions() {
            write!(f, "{mode} until {until}, ")?;
        }
        if self.retention.is_none() {
            write!(f, "no retention, ")?;
        }
        write!(f, "legal hold {}", if self.legal_hold == Some(true) { "on" } else { "off" })
    }
}

/// What a bucket gives each new version that asks for no retention of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DefaultRetention {
    pub mode: LockMode,
    pub period: LockPeriod,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LockPeriod {
    Days(u32),
    Years(u32),
}

impl LockPeriod {
    /// As in S3.
    pub const LONGEST: LockPeriod = LockPeriod::Years(100);

    /// At least.
    pub fn days(self) -> u32 {
        match self {
            LockPeriod::Days(days) => days,
            LockPeriod::Years(years) => years.saturating_mul(365),
        }
    }

    /// Years are the calendar's. From 29 February they end on 1 March, unless that year has one too.
    fn after(self, start: Date) -> Date {
        let in_days = |days: u32| Date(start.0.saturating_add((DAY * days).as_millis() as u64));
        let LockPeriod::Years(years) = self else { return in_days(self.days()) };
        let anniversary = |date: Date| {
            let date = OffsetDateTime::from(SystemTime::from(date));
            let later = date.replace_year(date.year().saturating_add_unsigned(years));
            Some(SystemTime::from(later.ok()?).into())
        };
        anniversary(start).or(anniversary(in_days(1))).unwrap_or(in_days(self.days()))
    }
}

impl DefaultRetention {
    pub fn starting(self, now: Clocks) -> LockRetention {
        let until = self.period.after(now.date);
        LockRetention { mode: self.mode, until, set_at: now, compliance_until: None }
    }
}

/// A setting's year has 365.25 days. A limit of whole years must allow as many of the calendar's.
pub fn with_leap_day(limit: Duration) -> Duration {
    let (seconds, day) = (limit.as_secs(), DAY.as_secs());
    match seconds % (day * 1461 / 4) {
        0 => limit.max(Duration::from_secs(seconds.div_ceil(day).saturating_mul(day))),
        _ => limit,
    }
}

impl Grant {
    /// Nobody can lift a lock for compliance, so only an admin chooses how long one may be.
    pub fn may_lock(&self, asked: LockRetention, default: Option<DefaultRetention>) -> bool {
        /// A client counts from its own clock, which its signature shows to be at most this far ahead.
        const SKEW: Duration = Duration::from_secs(15 * 60);
        if asked.mode == LockMode::Governance || self.may(Right::Administer) {
            return true;
        }
        let of_bucket = default.map(|it| match it.mode {
            LockMode::Compliance => it.starting(asked.set_at).length(),
            LockMode::Governance => Duration::ZERO,
        });
        match of_bucket.max(self.longest_lock_seconds.map(Duration::from_secs).map(with_leap_day)) {
            // It is from before tokens had a limit, and may be a tool's that sets its own retention.
            None => true,
            Some(longest) => !longest.is_zero() && asked.length().saturating_sub(SKEW) <= longest,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{LockMode::*, *};

    fn at(date: u64, ledger: u64) -> Clocks {
        Clocks { date: Date(date), ledger: Duration::from_millis(ledger) }
    }

    fn lock(mode: LockMode, until: u64) -> ObjectLock {
        let retention = LockRetention {
            mode,
            until: Date(until),
            set_at: at(1000, 50),
            compliance_until: None,
        };
        ObjectLock { retention: Some(retention), legal_hold: None }
    }

    #[test]
    fn a_default_of_years_has_their_leap_days() {
        let noon = |day| Date::from(humantime::parse_rfc3339(&format!("{day}T12:00:00Z")).unwrap());
        for (start, years, end) in [
            ("2027-01-09", 7, "2034-01-09"),
            ("2028-02-29", 1, "2029-03-01"),
            ("2028-02-29", 4, "2032-02-29"),
        ] {
            let default = DefaultRetention { mode: Compliance, period: LockPeriod::Years(years) };
            assert_eq!(default.starting(at(noon(start).0, 0)).until, noon(end));
        }
    }

    #[test]
    fn a_token_from_before_the_limits_is_held_only_to_a_buckets_default() {
        let (old, asked) = (Grant::new("tool", crate::Role::Add), lock(Compliance, 1 << 40));
        let default = |mode| Some(DefaultRetention { mode, period: LockPeriod::Days(1) });
        let defaults = [None, default(Governance), default(Compliance)];
        assert_eq!(
            defaults.map(|it| old.may_lock(asked.retention.unwrap(), it)),
            [true, false, false]
        );
    }

    #[test]
    fn either_part_of_a_lock_with_both_modes_can_be_lengthened() {
        let both =
            |strict, long| lock(Compliance, strict).merge(lock(Governance, long), Date(1500));
        let (old, now) = (both(2000, 3000), at(1500, 550));
        for (mode, until, bypass, expected) in [
            (Governance, 4000, false, Some(both(2000, 4000))),
            (Governance, 2500, false, None),
            (Governance, 2500, true, Some(both(2000, 2500))),
            (Governance, 1800, true, None),
            (Compliance, 1800, false, None),
            (Compliance, 1800, true, None),
            (Compliance, 2500, false, Some(both(2500, 3000))),
            (Compliance, 2500, true, Some(lock(Compliance, 2500))),
            (Compliance, 4000, false, Some(lock(Compliance, 4000))),
        ] {
            let new = lock(mode, until).retention.map(|it| old.with_other_part(it, now, bypass));
            let outcome = new.filter(|_| old.allows(new, now, bypass));
            assert_eq!(outcome, expected.and_then(|it| it.retention), "{mode} {until} {bypass}");
        }
    }

    #[test]
    fn a_lock_ends_only_when_both_clocks_say_so() {
        let moments = [at(1100, 150), at(1099, 9999), at(9999, 149), at(9999, 0)];
        let binds = moments.map(|now| lock(Compliance, 1100).forbids_removal(now, true));
        assert_eq!(binds, [false, true, true, true]);
    }

    #[test]
    fn a_merge_forbids_what_either_lock_does_and_no_more() {
        let (strict, long) = (lock(Compliance, 2000), lock(Governance, 3000));
        let all =
            [strict, long, lock(Compliance, 3000), lock(Governance, 2000), lock(Compliance, 1200)];
        let all = Vec::from_iter(all.into_iter().chain([strict.merge(long, Date(1500))]));
        for (one, other) in all.iter().flat_map(|one| all.iter().map(move |other| (one, other))) {
            for (date, bypass) in
                [1600, 2500, 3500].into_iter().flat_map(|it| [(it, true), (it, false)])
            {
                let forbids = |it: &ObjectLock| it.forbids_removal(at(date, date), bypass);
                let merged = one.merge(*other, Date(1500));
                assert_eq!(forbids(&merged), forbids(one) || forbids(other), "{merged:?} {date}");
            }
        }
        let merged = strict.merge(long, Date(1500));
        let shown = [1500, 2500].map(|today| merged.retention.map(|it| it.in_force(Date(today))));
        assert_eq!(shown, [strict.retention, long.retention]);
        let allows = |new: ObjectLock, bypass| merged.allows(new.retention, at(1500, 550), bypass);
        assert_eq!(
            [allows(strict, true), allows(strict, false), allows(long, true)],
            [true, false, false]
        );
        assert_eq!(long.merge(strict, Date(2500)), long);
        assert_eq!(ObjectLock::default().merge(strict, Date(1500)), strict);
    }
}
