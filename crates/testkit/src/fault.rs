//! What can be done to a process.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Node,
    Coordinator,
    Gateway,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    /// The process is killed, and started later
    Kill,
    /// The process is paused, and resumed later
    Freeze,
    /// The process is told to stop, and started at once
    Restart,
    /// A node is killed soon after each start
    CrashLoop,
    /// A node is put in maintenance and stopped, and stays away past the end of it
    Overstay,
    /// A node comes back with an empty disk
    Wipe,
    /// A node comes back with an old copy of its disk
    Rollback,
    /// Bits flip in a node's files
    Rot,
    /// A node's reads, writes and syncs take long
    SlowDisk,
    /// A node's disk has no room
    FullDisk,
    /// A node's disk fails every write
    NoWrites,
    /// A node's disk fails every read
    NoReads,
    /// Packets to and from some peers, or all, are lost
    Partition,
    /// Packets or calls are lost in one direction
    OneWay,
    /// A node can call out, but nobody can call it
    Uncallable,
    /// A coordinator is cut off from most nodes or all, as is every other coordinator
    Split,
    /// A gateway can't reach a few nodes that everybody else can
    BadLink,
    /// A process runs with its clock hours or years off
    Clock,
    /// A gateway is frozen between its acknowledgements and certifying, until its leases have
    /// closed and an epoch has passed
    Stale,
    /// A node is killed, and loses what it hadn't synced. Only a simulated disk can do this.
    #[value(skip)]
    PowerCut,
    /// Some of a node's files are deleted or cut short. It lasts until the node must have noticed.
    #[value(skip)]
    LostFiles,
    /// A node comes back at another address. It lasts until the ledger has let it join there.
    #[value(skip)]
    Moved,
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Kind {
    pub fn suits(self, role: Role) -> bool {
        match self {
            Kind::Kill | Kind::Freeze | Kind::Restart | Kind::Clock => true,
            Kind::Partition | Kind::OneWay => true,
            Kind::Split => role == Role::Coordinator,
            Kind::BadLink | Kind::Stale => role == Role::Gateway,
            _ => role == Role::Node,
        }
    }

    /// Whether a node is of no use while this lasts. It must then count against the margin, and be
    /// replaced without anybody asking.
    pub fn disables(self) -> bool {
        use Kind::*;
        matches!(
            self,
            Kill | PowerCut | Freeze | CrashLoop | Overstay | NoWrites | NoReads | Uncallable
        )
    }

    /// Whether a node sends nothing while this lasts.
    pub fn is_silent(self) -> bool {
        matches!(self, Kind::Kill | Kind::PowerCut | Kind::Freeze | Kind::Overstay)
    }

    /// Whether it ends with a new process.
    pub fn restarts(self) -> bool {
        use Kind::*;
        matches!(self, Kill | PowerCut | Restart | CrashLoop | Overstay | Wipe | Rollback | Moved)
    }

    /// Whether the evidence of another fault of the same node has to be gathered anew when this
    /// ends. A heartbeat that a partition has held up arrives then, though its node has since died.
    pub fn resets(self, other: Kind) -> bool {
        self.hides(other)
            || self.masks(other)
            || other.is_silent() && matches!(self, Kind::Partition | Kind::OneWay)
    }

    /// Whether another fault of the same node shows in a different way while this lasts, so that its
    /// evidence is gathered anew at both ends. A node that can't start from its disk is silent.
    pub fn masks(self, other: Kind) -> bool {
        other == Kind::CrashLoop && matches!(self, Kind::NoReads | Kind::NoWrites)
    }

    /// Whether no evidence of another fault of the same node can be gathered while this lasts.
    /// What is known of a process is forgotten with it, a silent node isn't probed, and a node that
    /// is slow to join can't be seen to restart often.
    pub fn hides(self, other: Kind) -> bool {
        use Kind::*;
        match other {
            _ if other == self || other.is_silent() => false,
            // A disk that hangs gives no error.
            NoReads | NoWrites if self == SlowDisk => true,
            CrashLoop => {
                self.is_silent()
                    || matches!(self, Wipe | Rollback | Moved | SlowDisk | Partition | OneWay)
            }
            _ => self.is_silent() || self.restarts() || matches!(self, Partition | OneWay),
        }
    }

    /// Whether a node may lack slivers after this has ended, until the next change finds out.
    pub fn lingers(self) -> bool {
        self == Kind::Rot
    }
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let value = self.to_possible_value();
        f.pad(match self {
            Kind::LostFiles => "lost-files",
            Kind::Moved => "moved",
            _ => value.as_ref().map_or("power-cut", |value| value.get_name()),
        })
    }
}
