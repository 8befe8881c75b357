//! What is chosen when a cluster is created, and what of that a rebuild may have to be told again.

use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use protocol::{
    Code, Quorum, Scheme,
    catalog::Retention,
    fleet::{Fleet, RepairRate, Schedule, Setting, Settings, Turns},
};
use serde::{Deserialize, Serialize};

use crate::{config, failure::usage};

const TOLERATE: usize = 100;
const GRID_COLUMN: u16 = 5;

#[derive(Clone, Copy, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct ClusterParameters {
    /// A preset, which the other flags override
    #[arg(long, value_enum)]
    pub profile: Option<Profile>,
    /// n: how many shards each stripe is spread over
    #[arg(long, default_value_t = 1000, value_name = "N")]
    pub shards: usize,
    /// f: how many shards may fail within one epoch [default: 100, or the profile's]
    #[arg(long, value_name = "F")]
    tolerate: Option<usize>,
    /// The erasure code. The grid stores less, and Red Stuff moves less when many nodes crash at once
    /// [default: the grid, if n suits its columns]
    #[arg(long, value_enum)]
    pub code: Option<CodeName>,
    /// The shards in a column of the grid. Taller columns store less, and read more to repair
    /// [default: 5, or the profile's]
    #[arg(long, value_name = "N")]
    grid_column: Option<u16>,
    /// The most data in a stripe, rounded to what the code needs. Less makes a scale model
    #[arg(long, default_value = "24MB", value_name = "BYTES", value_parser = stripe_size)]
    pub stripe_size: usize,
    #[command(flatten)]
    #[serde(flatten)]
    pub settings: SettingsArgs,
}

impl ClusterParameters {
    pub fn tolerate(self) -> usize {
        self.tolerate.or(self.profile.map(Profile::tolerate)).unwrap_or(TOLERATE)
    }

    pub fn grid_column(self) -> u16 {
        self.grid_column.or(self.profile.map(Profile::grid_column)).unwrap_or(GRID_COLUMN)
    }

    /// `None` leaves the choice to n.
    pub fn code_name(self) -> Option<CodeName> {
        self.code.or(self.profile.map(|Profile::Archive| CodeName::Grid))
    }

    /// With another f than its own, a profile has no more turns than are sound.
    pub fn settings(self, auto_epoch: Schedule) -> Result<Settings> {
        let mut settings = self.settings.check(auto_epoch)?;
        if let Some(profile) = self.profile.filter(|_| self.settings.read_back_turns.is_none()) {
            settings.read_back_turns = profile.turns().min(settings.most_turns(self.tolerate()));
        }
        Ok(settings)
    }

    pub fn check(self, auto_epoch: Schedule) -> Result<(Code, Settings)> {
        let settings = self.settings(auto_epoch)?;
        let refuse = |why| usage(format!("{why}{}", self.profile_note()));
        let quorum = Quorum::new(self.shards, self.tolerate()).map_err(refuse)?;
        let grid = Code::new(quorum, Scheme::Grid { column: self.grid_column() });
        let code = match self.code_name() {
            Some(CodeName::Redstuff) => Code::new(quorum, Scheme::RedStuff),
            // Another height of column asks for the grid as clearly as its name does.
            None if self.grid_column() == GRID_COLUMN => {
                grid.or(Code::new(quorum, Scheme::RedStuff))
            }
            Some(CodeName::Grid) | None => grid,
        };
        let code = code.map_err(refuse)?;
        settings.check_turns(code.tolerance()).map_err(usage)?;
        Ok((code.with_stripe_size(self.stripe_size), settings))
    }

    /// For an error about values that the user may never have written.
    fn profile_note(self) -> String {
        self.profile.map_or(String::new(), |profile| {
            format!(". Unless other flags say otherwise, --profile {profile} is --code grid --tolerate {} --grid-column {}", profile.tolerate(), profile.grid_column())
        })
    }

    /// Refuses a flag or a key of the `--config` file that is not the ledger's, and can never be. One
    /// that a command could set gets a warning, since a command may have replaced it.
    pub fn compare(self, given: Settings, fleet: &Fleet) -> Result<()> {
        let (code, scale_model) = (fleet.code, fleet.settings.scale_model);
        let name =
            if code.scheme().column().is_some() { CodeName::Grid } else { CodeName::Redstuff };
        let column = code.scheme().column().unwrap_or(self.grid_column());
        let stripe_size = code.with_stripe_size(self.stripe_size).stripe_size();
        let all = [
            ("shards", self.shards == code.shards(), code.shards().to_string()),
            ("tolerate", self.tolerate() == code.tolerance(), code.tolerance().to_string()),
            ("code", self.code_name() == Some(name), format!("\"{name}\"")),
            ("grid-column", self.grid_column() == column, column.to_string()),
            ("stripe-size", stripe_size == code.stripe_size(), code.stripe_size().to_string()),
            ("scale-model", given.scale_model == scale_model, scale_model.to_string()),
        ];
        let is_given =
            |key| config::is_given(key) || self.profile.is_some() && Profile::KEYS.contains(&key);
        let overruled = all.iter().filter(|(key, is_same, _)| !is_same && is_given(key));
        let overruled = Vec::from_iter(overruled.map(|(key, _, kept)| format!("{key} = {kept}")));
        if !overruled.is_empty() {
            return Err(usage(format!(
                "the ledger has {}, which can't be changed by a coordinator's flags or --config file. \
                 Give it the same, or leave that out{}",
                overruled.join(", "),
                self.profile_note()
            )));
        }
        for (given, kept) in given.all().into_iter().zip(fleet.settings.all()) {
            if given != kept && config::is_given(given.name()) {
                tracing::warn!(
                    "the ledger has {kept}, and flags and files count only for a new one; \
                     `shardtide settings {given}` changes it"
                );
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Profile {
    /// For large hard disks: the grid, with f = 75, columns of 10 and 8 read-back turns. It stores 1.37
    /// times the data, and needs 14 failure domains to survive losing one
    Archive,
}

impl Profile {
    /// The flags that a profile stands in for.
    const KEYS: [&str; 3] = ["code", "tolerate", "grid-column"];

    fn tolerate(self) -> usize {
        match self {
            Profile::Archive => 75,
        }
    }

    fn grid_column(self) -> u16 {
        match self {
            Profile::Archive => 10,
        }
    }

    fn turns(self) -> Turns {
        match self {
            Profile::Archive => Turns(8),
        }
    }
}

impl std::fmt::Display for Profile {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum CodeName {
    Grid,
    Redstuff,
}

impl std::fmt::Display for CodeName {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.serialize(f)
    }
}

fn stripe_size(text: &str) -> Result<usize, String> {
    let (least, most) = Code::STRIPE_SIZES.into_inner();
    let bytes = usize::try_from(text.parse::<ByteSize>()?.0).ok();
    (bytes.filter(|bytes| Code::STRIPE_SIZES.contains(bytes)))
        .ok_or(format!("a stripe has from {least} to {most} bytes"))
}

#[derive(Clone, Copy, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct SettingsArgs {
    /// What each node may spend a second on handoff and repair. `auto` is what makes a change fit
    /// the epoch, and at least 50MB
    #[arg(long, default_value = "auto", value_name = "BYTES")]
    pub repair_rate: RepairRate,
    /// The silence after which a node counts as gone
    #[arg(long, default_value = "10s", value_name = "TIME", value_parser = protocol::parse_duration)]
    pub dead_after: Duration,
    /// How long nodes keep what is deleted or handed over, in case the ledger has gone back
    /// [default: 3d; in a local cluster, --dead-after]
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    pub delete_after: Option<Duration>,
    /// The shortest grace period that a token can set. Only the join secret lowers this
    /// [default: 7d; in a local cluster, 0s]
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    #[serde(default)]
    pub least_grace: Option<Duration>,
    /// The longest new lock for compliance, which nobody can undo. Locks and defaults that are already set stay [default: 100years]
    #[arg(long, value_name = "TIME", value_parser = protocol::parse_duration)]
    #[serde(default)]
    pub longest_lock: Option<Duration>,
    /// Each change reads back 1/K of the slivers, and follows up any rot. With 1 it finds all rot. With
    /// more, it misses rot in over f slivers of a stripe with a chance of (1 - 1/K)^(f+1): 4e-5 for
    /// K = 8 and f = 75. Over 1e-4 is refused [default: 1, or the profile's]
    #[arg(long, value_name = "K")]
    #[serde(default)]
    pub read_back_turns: Option<Turns>,
    /// Whether nine nodes may answer for all that the ledger has not gone back, which relies on their
    /// clocks: auto (from 64 nodes), never or always [default: auto]
    #[arg(long, value_name = "WHEN")]
    #[serde(default)]
    pub read_leases: Option<protocol::fleet::ReadLeases>,
    /// Allow more read-back turns than are safe with this f. Only for timing: rot may lose data
    #[arg(long, num_args = 0..=1, default_value = "false", default_missing_value = "true")]
    #[arg(action = clap::ArgAction::Set, value_name = "BOOL", hide_possible_values = true)]
    #[serde(default)]
    pub scale_model: bool,
}

/// A long weekend.
const DELETE_AFTER: Duration = Duration::from_secs(3 * 24 * 3600);

impl SettingsArgs {
    pub fn check(self, Schedule(auto_epoch): Schedule) -> Result<Settings> {
        let SettingsArgs {
            repair_rate: RepairRate(repair_rate),
            dead_after,
            delete_after,
            least_grace,
            longest_lock,
            read_back_turns,
            read_leases,
            scale_model,
        } = self;
        let least_grace = least_grace.unwrap_or(Retention::default().grace());
        let delete_after = delete_after.unwrap_or(DELETE_AFTER);
        let settings = Settings {
            repair_rate,
            dead_after,
            delete_after,
            auto_epoch,
            read_leases: read_leases.unwrap_or_default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace,
            longest_lock: longest_lock.unwrap_or(Settings::LONGEST_LOCK),
            read_back_turns: read_back_turns.unwrap_or_default(),
            scale_model,
        };
        settings.all().into_iter().try_for_each(Setting::check).map_err(usage)?;
        Ok(settings)
    }
}
