//! What an operator can change in a running cluster.
//!
//! Only the ledger has these. A coordinator's flags count when the cluster is founded, and never again.
//!
//! To add one, give it a field in [`Settings`], a variant of [`Setting`] and a place in
//! [`Settings::all`], and follow the compiler. The command, the routes and the record of edits then have it.

use std::{fmt, str::FromStr, time::Duration};

use bytesize::ByteSize;
use humantime::format_duration;
use serde::{Deserialize, Serialize};

use super::{Fleet, ReadLeases, Turns};
use crate::{ClusterVersion, PageSize, RpcError, parse_duration};

/// A node may lose all but one of so many heartbeats, and still be alive.
const LEAST_HEARTBEATS: u32 = 4;

const SHORTEST_HEARTBEAT: Duration = Duration::from_millis(100);

/// Times are multiplied, and added to clocks. A longer one might overflow in every coordinator.
const LONGEST_TIME: Duration = Duration::from_secs(1000 * 31_557_600);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Settings {
    /// Fixes [`Fleet::repair_rate`], which is otherwise derived for each change.
    pub repair_rate: Option<u64>,
    /// The silence after which a node counts as gone.
    pub dead_after: Duration,
    /// How long a node keeps what the ledger has condemned, in case the ledger has been rolled
    /// back.
    pub delete_after: Duration,
    /// How often changes start by themselves, if they do.
    pub auto_epoch: Option<Duration>,
    pub page_size: PageSize,
    /// No token can make the grace period shorter, or lower this. A cluster from before it has none.
    #[serde(default)]
    pub least_grace: Duration,
    /// It counts from the next switch.
    #[serde(default)]
    pub read_back_turns: Turns,
    /// The cluster is only for timing, and may take more turns than its f makes sound. No command
    /// changes this.
    #[serde(default)]
    pub scale_model: bool,
    /// Nothing undoes a lock for compliance, so none is taken for longer than this.
    #[serde(default = "longest_lock")]
    pub longest_lock: Duration,
    #[serde(default)]
    pub read_leases: ReadLeases,
    /// Gateways rewrite the [plain blobs](crate::plain), so that those are encrypted too. It is off until an
    /// operator asks, since it reads and writes the whole archive (`journal/plain-blobs.md`).
    #[serde(default)]
    pub rewrite_plain: bool,
}

fn longest_lock() -> Duration {
    Settings::LONGEST_LOCK
}

impl Settings {
    /// How many times `dead_after` a gateway may be silent before its leases close. It is generous,
    /// since a wrong guess fails editors' uploads, and waiting only leaves garbage a while longer.
    pub const SESSION_TIMEOUT_FACTOR: u32 = 6;

    /// A hundred years, which is S3's limit for a bucket's default.
    pub const LONGEST_LOCK: Duration = Duration::from_secs(100 * 31_557_600);

    /// Often enough that a few lost heartbeats don't make a node dead.
    pub fn heartbeat(&self) -> Duration {
        (self.dead_after / 8).clamp(SHORTEST_HEARTBEAT, Duration::from_secs(1))
    }

    /// Those that can be changed.
    pub fn all(&self) -> Vec<Setting> {
        vec![
            Setting::DeadAfter(self.dead_after),
            Setting::DeleteAfter(self.delete_after),
            Setting::AutoEpoch(self.auto_epoch),
            Setting::RepairRate(self.repair_rate),
            Setting::LeastGrace(self.least_grace),
            Setting::ReadBackTurns(self.read_back_turns),
            Setting::LongestLock(self.longest_lock),
            Setting::ReadLeases(self.read_leases),
            Setting::RewritePlain(self.rewrite_plain),
        ]
    }

    pub fn most_turns(&self, tolerance: usize) -> Turns {
        if self.scale_model { Turns::MOST } else { Turns::most_for(tolerance) }
    }

    /// Refuses more turns than are sound with this f.
    pub fn check_turns(&self, tolerance: usize) -> Result<(), RpcError> {
        let (turns, most) = (self.read_back_turns, self.most_turns(tolerance));
        if turns <= most {
            return Ok(());
        }
        Err(RpcError::Invalid(format!(
            "read-back-turns can be {most} at most with f = {tolerance}. With {turns}, the chance \
             that a change misses rot in over f slivers of a stripe is {:.1e}, and the limit is \
             {:e}. Only a cluster that was created with --scale-model, for timing, may have more",
            turns.risk(tolerance),
            Turns::MOST_RISK,
        )))
    }

    pub fn get(&self, name: &str) -> Result<Setting, RpcError> {
        self.all().into_iter().find(|it| it.name() == name).ok_or_else(|| {
            let names = Vec::from_iter(self.all().into_iter().map(Setting::name)).join(", ");
            RpcError::Invalid(format!("there is no setting {name:?}, but there are {names}"))
        })
    }

    pub fn with(mut self, setting: Setting) -> Settings {
        match setting {
            Setting::RepairRate(rate) => self.repair_rate = rate,
            Setting::DeadAfter(time) => self.dead_after = time,
            Setting::DeleteAfter(time) => self.delete_after = time,
            Setting::AutoEpoch(every) => self.auto_epoch = every,
            Setting::LeastGrace(time) => self.least_grace = time,
            Setting::ReadBackTurns(turns) => self.read_back_turns = turns,
            Setting::LongestLock(time) => self.longest_lock = time,
            Setting::ReadLeases(when) => self.read_leases = when,
            Setting::RewritePlain(is_on) => self.rewrite_plain = is_on,
        }
        self
    }
}

/// One of the [`Settings`], with a value. The record of edits stores it, so a new one goes at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Setting {
    RepairRate(Option<u64>),
    DeadAfter(Duration),
    DeleteAfter(Duration),
    AutoEpoch(Option<Duration>),
    LeastGrace(Duration),
    ReadBackTurns(Turns),
    LongestLock(Duration),
    ReadLeases(ReadLeases),
    RewritePlain(bool),
}

impl Setting {
    /// Whether every program that works with this version can read it.
    pub fn is_known_in(self, version: ClusterVersion) -> bool {
        version >= ClusterVersion::V13
            || !matches!(self, Setting::ReadLeases(_) | Setting::RewritePlain(_))
    }

    /// Also that of its flag.
    pub fn name(self) -> &'static str {
        match self {
            Setting::RepairRate(_) => "repair-rate",
            Setting::DeadAfter(_) => "dead-after",
            Setting::DeleteAfter(_) => "delete-after",
            Setting::AutoEpoch(_) => "auto-epoch",
            Setting::LeastGrace(_) => "least-grace",
            Setting::ReadBackTurns(_) => "read-back-turns",
            Setting::LongestLock(_) => "longest-lock",
            Setting::ReadLeases(_) => "read-leases",
            Setting::RewritePlain(_) => "rewrite-plain",
        }
    }

    /// As it would be typed, and so in one word.
    pub fn value(self) -> String {
        let text = match self {
            Setting::RepairRate(rate) => RepairRate(rate).to_string(),
            Setting::DeadAfter(time)
            | Setting::DeleteAfter(time)
            | Setting::LeastGrace(time)
            | Setting::LongestLock(time) => format_duration(time).to_string(),
            Setting::AutoEpoch(every) => Schedule(every).to_string(),
            Setting::ReadBackTurns(turns) => turns.to_string(),
            Setting::ReadLeases(when) => when.to_string(),
            Setting::RewritePlain(is_on) => if is_on { "on" } else { "off" }.into(),
        };
        text.replace(' ', "")
    }

    /// The same setting, with the value that has been typed.
    pub fn parse(self, text: &str) -> Result<Setting, RpcError> {
        let bad = |why: &dyn fmt::Display| {
            RpcError::Invalid(format!("{} can't be {text:?}: {why}", self.name()))
        };
        let time = || parse_duration(text).map_err(|why| bad(&why));
        Ok(match self {
            Setting::RepairRate(_) => {
                Setting::RepairRate(RepairRate::from_str(text).map_err(|why| bad(&why))?.0)
            }
            Setting::DeadAfter(_) => Setting::DeadAfter(time()?),
            Setting::DeleteAfter(_) => Setting::DeleteAfter(time()?),
            Setting::LeastGrace(_) => Setting::LeastGrace(time()?),
            Setting::LongestLock(_) => Setting::LongestLock(time()?),
            Setting::ReadLeases(_) => Setting::ReadLeases(text.parse().map_err(|why| bad(&why))?),
            Setting::RewritePlain(_) => match text {
                "on" | "off" => Setting::RewritePlain(text == "on"),
                _ => return Err(bad(&"it is on or off")),
            },
            Setting::ReadBackTurns(_) => {
                Setting::ReadBackTurns(text.parse().map_err(|why| bad(&why))?)
            }
            Setting::AutoEpoch(_) => {
                Setting::AutoEpoch(Schedule::from_str(text).map_err(|why| bad(&why))?.0)
            }
        })
    }

    pub fn check(self) -> Result<(), RpcError> {
        use Setting::*;
        let why = match self {
            RepairRate(Some(0)) => "with a repair rate of 0 nothing would ever heal".into(),
            DeadAfter(time) if time < LEAST_HEARTBEATS * SHORTEST_HEARTBEAT => {
                "dead-after is so short that living nodes would count as dead".into()
            }
            AutoEpoch(Some(Duration::ZERO)) => {
                "with an auto-epoch of 0 changes would never stop; `never` turns them off".into()
            }
            DeadAfter(time)
            | DeleteAfter(time)
            | LeastGrace(time)
            | LongestLock(time)
            | AutoEpoch(Some(time))
                if time > LONGEST_TIME =>
            {
                format!("{} can be {} at most", self.name(), format_duration(LONGEST_TIME))
            }
            ReadBackTurns(turns) if !(Turns::ONE..=Turns::MOST).contains(&turns) => {
                format!("read-back-turns is from 1 to {}", Turns::MOST)
            }
            _ => return Ok(()),
        };
        Err(RpcError::Invalid(why))
    }
}

impl fmt::Display for Setting {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} {}", self.name(), self.value())
    }
}

/// The last change of dead-after.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DeadAfterChange {
    pub(super) at: Duration,
    /// A process hears of it only with its next heartbeat, which is due at the old interval. So for
    /// this long, no silence counts that is shorter than this.
    grace: Duration,
}

impl Fleet {
    pub fn change_setting(&mut self, setting: Setting, now: Duration) {
        match setting {
            Setting::RepairRate(rate) => self.set_repair_rate(rate, now),
            Setting::DeadAfter(time) => {
                self.rebound_for_dead_after(time, self.dead_after_change.at, now);
                let grace = (LEAST_HEARTBEATS * self.settings.heartbeat()).max(self.grace(now));
                self.dead_after_change = DeadAfterChange { at: now, grace };
            }
            _ => {}
        }
        self.settings = self.settings.with(setting);
    }

    /// The silence by which a process is judged now. Just after the setting is lowered, that is longer.
    pub fn dead_after(&self, now: Duration) -> Duration {
        self.settings.dead_after.max(self.grace(now))
    }

    fn grace(&self, now: Duration) -> Duration {
        let DeadAfterChange { at, grace } = self.dead_after_change;
        if now < at + grace { grace } else { Duration::ZERO }
    }
}

/// An interval, or `never`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Schedule(pub Option<Duration>);

impl FromStr for Schedule {
    type Err = String;

    fn from_str(text: &str) -> Result<Schedule, Self::Err> {
        (text != "never").then(|| parse_duration(text)).transpose().map(Schedule)
    }
}

impl fmt::Display for Schedule {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(every) => format_duration(every).fmt(f),
            None => f.write_str("never"),
        }
    }
}

/// Bytes a second, or `auto`.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct RepairRate(pub Option<u64>);

impl FromStr for RepairRate {
    type Err = String;

    fn from_str(text: &str) -> Result<RepairRate, String> {
        let fixed = (text != "auto").then(|| text.parse::<ByteSize>()).transpose()?;
        Ok(RepairRate(fixed.map(|size| size.0)))
    }
}

impl fmt::Display for RepairRate {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self.0 {
            Some(bytes) => bytes.fmt(f),
            None => f.write_str("auto"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fleet::{
        Evidence,
        tests::{NOW, formed},
    };

    const SECOND: Duration = Duration::from_secs(1);

    fn typed(name: &str, value: &str) -> Result<Setting, RpcError> {
        let setting = formed().settings.get(name)?.parse(value)?;
        setting.check().map(|()| setting)
    }

    #[test]
    fn each_is_changed_alone_and_shown_as_it_can_be_typed() {
        for (name, value) in [
            ("dead-after", "90s"),
            ("delete-after", "45d"),
            ("auto-epoch", "2w"),
            ("repair-rate", "1.5GB"),
            ("least-grace", "30d"),
            ("read-back-turns", "8"),
            ("read-leases", "never"),
            ("rewrite-plain", "on"),
        ] {
            let (before, mut fleet, new) =
                (formed().settings, formed(), typed(name, value).unwrap());
            fleet.change_setting(new, NOW);
            let changed = fleet.settings.all().into_iter().filter(|it| !before.all().contains(it));
            assert!(changed.eq([new]) && new.name() == name);
            assert_eq!(typed(name, &new.value()), Ok(new));
            assert_eq!(new.to_string().split(' ').count(), 2, "{new} is no command");
        }
        assert_eq!(typed("auto-epoch", "never"), Ok(Setting::AutoEpoch(None)));
        assert_eq!(typed("repair-rate", "auto"), Ok(Setting::RepairRate(None)));
    }

    #[test]
    fn a_value_that_would_stop_the_cluster_is_refused() {
        for (name, value, why) in [
            ("shards", "4", "there are dead-after, "),
            ("dead-after", "soon", "can't be \"soon\""),
            ("dead-after", "399ms", "so short"),
            ("dead-after", "500000000000y", "1000years at most"),
            ("delete-after", "1001y", "at most"),
            ("auto-epoch", "1001y", "at most"),
            ("auto-epoch", "0s", "never"),
            ("repair-rate", "0", "heal"),
            ("rewrite-plain", "yes", "on or off"),
            ("read-leases", "off", "auto, never or always"),
            ("read-back-turns", "0", "from 1 to 32"),
            ("read-back-turns", "33", "from 1 to 32"),
        ] {
            let refusal = typed(name, value).unwrap_err().to_string();
            assert!(refusal.contains(why), "{refusal}");
        }
    }

    /// The nodes were last heard a second before, and go on at that interval until they are answered.
    #[test]
    fn a_shorter_dead_after_kills_no_node_that_has_yet_to_hear_of_it() {
        let (mut fleet, mut evidence) = (formed(), Evidence::default());
        fleet.settings.dead_after = 10 * SECOND;
        fleet.diagnose(&mut evidence, NOW);
        for time in [SECOND, SECOND / 2] {
            fleet.change_setting(Setting::DeadAfter(time), NOW + SECOND);
        }
        fleet.diagnose(&mut evidence, NOW + 3 * SECOND);
        assert!(fleet.members.iter().all(|it| !it.is_dead()));
        fleet.diagnose(&mut evidence, NOW + 5 * SECOND);
        assert!(fleet.members.iter().all(|it| it.is_dead()));
        assert_eq!(fleet.dead_after(NOW + 5 * SECOND), SECOND / 2);
    }
}
