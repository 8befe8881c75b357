//! Clocks that the other machines' have outvoted.

use std::{
    fmt,
    time::{Duration, SystemTime},
};

use serde::{Deserialize, Serialize};

use crate::fixity::Date;

/// Why nothing gets a lock or an expiry. No wait mends that.
pub const DISAGREE: &str =
    "the cluster's clocks disagree, so no lock or expiry can be dated; `status` names them";

/// A client's date, which counts only while the cluster's clocks disagree.
pub const DATE_HEADER: &str = "shardtide-date";

/// The end of the year 9999, in milliseconds.
const LAST_DATE: u64 = 253_402_300_799_999;

/// How far one date is ahead of another.
pub fn ms_ahead(one: SystemTime, other: SystemTime) -> i64 {
    let ms = |date| Date::from(date).0.min(LAST_DATE) as i64;
    ms(one) - ms(other)
}

pub fn shifted(date: SystemTime, ms: i64) -> SystemTime {
    let by = Duration::from_millis(ms.unsigned_abs().min(LAST_DATE));
    let moved = if ms < 0 { date.checked_sub(by) } else { date.checked_add(by) };
    moved.unwrap_or(date).clamp(SystemTime::UNIX_EPOCH, Date(LAST_DATE).into())
}

/// A gateway that has checked the date sends this each second.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReportClocks {
    /// What the coordinator's clock has just shown.
    pub shown: SystemTime,
    /// How far that was ahead of most machines'. Zero if neither its clock nor the gateway's is wrong.
    pub ahead_ms: i64,
    pub gateway: Option<WrongClock>,
}

crate::call::calls! {
    452: ReportClocks => (), Control;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WrongClock {
    /// A process on its machine.
    pub of: String,
    ahead_ms: i64,
}

impl WrongClock {
    /// `None` unless it is out by enough to matter: a signature passes for old after 2 s.
    pub fn of(role: &str, name: &str, ahead_ms: i64) -> Option<WrongClock> {
        (ahead_ms.abs() > 2000).then(|| WrongClock { of: format!("{role} {name:.100}"), ahead_ms })
    }

    pub fn warning(clocks: &[WrongClock]) -> Option<String> {
        const NAMED: usize = 10;
        let mut names = Vec::from_iter(clocks.iter().take(NAMED).map(WrongClock::to_string));
        names.extend((clocks.len() > NAMED).then(|| format!("and {} more", clocks.len() - NAMED)));
        let names = Some(names.join(", ")).filter(|it| !it.is_empty())?;
        Some(format!("Clocks that differ from most machines': {names}. Set them right."))
    }
}

impl fmt::Display for WrongClock {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let ms = self.ahead_ms.unsigned_abs();
        let units = [(86_400_000, "days"), (3_600_000, "h"), (60_000, "min")];
        let (size, unit) = units.into_iter().find(|it| ms > it.0 * 3 / 2).unwrap_or((1000, "s"));
        let way = if self.ahead_ms > 0 { "fast" } else { "slow" };
        write!(f, "{} ({} {unit} {way})", self.of, (ms + size / 2) / size)
    }
}
