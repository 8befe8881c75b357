//! Rolling upgrades.
//!
//! A cluster has a version, and a program works with a range of them. It writes nothing that is newer
//! than the cluster's, so the older program can come back until an operator raises that.
//! CONTRIBUTING.md has the rules for what a new version may change.

use std::{
    fmt,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    call::calls,
    fleet::Fleet,
    processes::{ProcessState, ProcessStatus, Service},
    report::NodeState,
};

calls! {
    450: GetUpgrade => Upgrade, Control;
}

/// Rises with each release that changes a message, a stored record or the ledger's tables.
const NEWEST: u16 = 14;
/// An older cluster has to be stopped as a whole, and is then raised to this.
const OLDEST: u16 = 12;

static POSES_AS_NEXT: AtomicBool = AtomicBool::new(false);

/// Has this process pass for the next release, so that tests can roll a cluster with one build.
pub fn pose_as_next_version() {
    POSES_AS_NEXT.store(true, Relaxed);
}

pub fn poses_as_next_version() -> bool {
    POSES_AS_NEXT.load(Relaxed)
}

/// Zero for whatever is from before there were any.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
pub struct ClusterVersion(pub u16);

impl fmt::Display for ClusterVersion {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl ClusterVersion {
    /// Below it, use nothing that a program of version 12 doesn't know.
    pub const V13: ClusterVersion = ClusterVersion(13);
    /// Below it, use nothing that a program of version 13 doesn't know.
    pub const V14: ClusterVersion = ClusterVersion(14);

    /// The newest that this program knows.
    pub fn newest() -> ClusterVersion {
        ClusterVersion(NEWEST + u16::from(poses_as_next_version()))
    }

    pub fn oldest() -> ClusterVersion {
        ClusterVersion(OLDEST)
    }

    /// Fails if a program that knows none after `newest` could misread or erase what this one writes.
    pub fn check_known_to(self, newest: ClusterVersion) -> Result<(), Mismatch> {
        if self <= newest { Ok(()) } else { Err(Mismatch::TooOld { needed: self, newest }) }
    }

    /// The same, for this program.
    pub fn check_known(self) -> Result<(), Mismatch> {
        self.check_known_to(ClusterVersion::newest())
    }
}

/// Those that a program works with, or those that a cluster may have for all that a process knows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    pub oldest: ClusterVersion,
    pub newest: ClusterVersion,
}

impl VersionRange {
    pub fn of_this_program() -> VersionRange {
        VersionRange { oldest: ClusterVersion::oldest(), newest: ClusterVersion::newest() }
    }

    pub fn at_least(self, oldest: ClusterVersion) -> VersionRange {
        VersionRange { oldest: self.oldest.max(oldest), ..self }
    }

    /// Fails unless that program works with one of these.
    pub fn admit(self, program: VersionRange) -> Result<(), Mismatch> {
        self.oldest.check_known_to(program.newest)?;
        match program.oldest <= self.newest {
            true => Ok(()),
            false => Err(Mismatch::TooNew { most: self.newest, oldest: program.oldest }),
        }
    }
}

/// Why a program can't take part in a cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "the cluster needs version {needed}, and the program knows only up to {newest}; upgrade it"
    )]
    TooOld { needed: ClusterVersion, newest: ClusterVersion },
    #[error(
        "the cluster's version is at most {most}, and the program needs {oldest}; first finish the \
         upgrade to that"
    )]
    TooNew { most: ClusterVersion, oldest: ClusterVersion },
}

impl Mismatch {
    /// What a process says first when another has turned it away for one.
    pub const REFUSED: &str = "this process is refused";
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetUpgrade {}

/// Raises the cluster's version for good.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct FinishUpgrade {
    pub version: ClusterVersion,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Upgrade {
    /// The cluster's.
    pub version: ClusterVersion,
    /// Every coordinator and gateway that `status` lists, and every node that hasn't retired.
    pub processes: Vec<ProcessVersion>,
    /// What the finish leaves to its owner to confirm. Only the finish's own answer has them afterwards.
    #[serde(default)]
    pub doubts: Vec<Doubt>,
}

/// The settings of a bucket that an earlier release may have misread.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Doubt {
    pub bucket: String,
    /// The IDs of lifecycle rules. The finish disables them.
    pub rules: Vec<String>,
    /// The default retention, which may be too short. It stays in force.
    pub retention_days: Option<u32>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ProcessVersion {
    pub role: Service,
    pub name: String,
    /// The newest that its program knows, as of its last start.
    pub version: ClusterVersion,
    /// Its program's release and commit, once it has said.
    pub release: Option<String>,
    pub running: bool,
    /// It is running, or it holds shards. No upgrade is finished without it.
    pub needed: bool,
}

impl Upgrade {
    pub fn new(fleet: &Fleet, others: &[ProcessStatus]) -> Upgrade {
        let others = others.iter().filter_map(|it| {
            let is_running = it.state == ProcessState::Running;
            Some((it.role.service()?, &it.name, it.newest_version, is_running, false))
        });
        let members = fleet.members.iter().zip(fleet.shares());
        let nodes = members.filter(|(it, share)| it.state(*share) != NodeState::Retired).map(
            |(it, share)| {
                let holds_shards = share.held > 0 || share.kept > 0;
                (Service::Node, &it.profile.name, it.newest_version, !it.is_dead(), holds_shards)
            },
        );
        let processes = others.chain(nodes).map(|(role, name, version, running, holds_shards)| {
            let (name, needed) = (name.clone(), running || holds_shards);
            ProcessVersion { role, name, version, release: None, running, needed }
        });
        Upgrade { version: fleet.version, processes: processes.collect(), doubts: vec![] }
    }

    /// The newest that any running process knows.
    pub fn target(&self) -> ClusterVersion {
        self.processes
            .iter()
            .filter(|it| it.running)
            .map(|it| it.version)
            .fold(self.version, Ord::max)
    }

    /// The names of those that keep the cluster from being raised to this version.
    pub fn blockers(&self, version: ClusterVersion) -> Vec<String> {
        let behind = self.processes.iter().filter(|it| it.needed && it.version < version);
        behind.map(|it| it.name.clone()).collect()
    }
}
