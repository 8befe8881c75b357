//! A node's health: whether it can be heard, read from and written to.
//!
//! [`Evidence`](super::Evidence) gives each node a [`Diagnosis`] or none. The margin, the planner,
//! the end of a change, releases and `status` all go by that, through the methods here.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Fleet, Member};
use crate::NodeId;

/// What is wrong with a node. Of several faults, only the worst is given.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, ToSchema,
)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Silent,
    CrashLoop,
    /// It calls out, but no coordinator can call it.
    Unreachable,
    ReadErrors,
    WriteErrors,
    /// Its repairs make no progress, though the other nodes have all that it needs.
    Stalled,
    /// Coordinators can call it, but no gateway can.
    CutOffFromGateways,
    Full,
    /// Coordinators can call it, but most other nodes can't. So it serves editors, and no repair.
    CutOffFromPeers,
}

impl Fault {
    /// As in JSON.
    pub fn label(self) -> &'static str {
        match self {
            Fault::Silent => "silent",
            Fault::CrashLoop => "crash_loop",
            Fault::Unreachable => "unreachable",
            Fault::ReadErrors => "read_errors",
            Fault::WriteErrors => "write_errors",
            Fault::Stalled => "stalled",
            Fault::CutOffFromGateways => "cut_off_from_gateways",
            Fault::Full => "full",
            Fault::CutOffFromPeers => "cut_off_from_peers",
        }
    }

    /// Whether another node would do better. A full disk has done nothing wrong, and a bad link
    /// is as likely to be the caller's fault.
    pub(super) fn calls_for_replacement(self) -> bool {
        !matches!(self, Fault::CutOffFromGateways | Fault::CutOffFromPeers | Fault::Full)
    }

    /// Whether a partition would look the same.
    pub(super) fn may_be_the_network(self) -> bool {
        matches!(self, Fault::Silent | Fault::Unreachable | Fault::Stalled)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Fault::Silent => "no heartbeat",
            Fault::CrashLoop => "restarting again and again",
            Fault::Unreachable => "no coordinator can call it",
            Fault::ReadErrors => "disk reads fail or hang",
            Fault::WriteErrors => "disk writes fail or hang",
            Fault::Stalled => "repair makes no progress",
            Fault::CutOffFromGateways => "no gateway can call it",
            Fault::Full => "disk full",
            Fault::CutOffFromPeers => "other nodes can't call it",
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Diagnosis {
    pub fault: Fault,
    /// When the trouble began. A partition moves this up to just after its own end.
    pub since: Duration,
}

impl Diagnosis {
    /// One failure that turns into another has lasted since the first began.
    pub(super) fn following(self, earlier: Option<Diagnosis>) -> Diagnosis {
        match earlier {
            Some(earlier) if earlier.fault == self.fault => earlier,
            Some(Diagnosis { fault, since }) if fault.calls_for_replacement() => {
                Diagnosis { since: since.min(self.since), ..self }
            }
            _ => self,
        }
    }
}

impl Member {
    pub fn fault(&self) -> Option<Fault> {
        self.diagnosis.map(|diagnosis| diagnosis.fault)
    }

    /// It has not been heard for dead-after. Rule 6 goes by this alone.
    pub fn is_dead(&self) -> bool {
        self.fault() == Some(Fault::Silent)
    }

    /// What it holds can be counted on. Readers and repairs try any live node all the same.
    pub fn is_readable(&self) -> bool {
        matches!(
            self.fault(),
            None | Some(Fault::WriteErrors | Fault::Stalled | Fault::CutOffFromPeers | Fault::Full)
        )
    }

    /// It can be counted on to store what it is sent, and what it has to fetch.
    pub fn is_writable(&self) -> bool {
        self.fault().is_none()
    }

    /// Its shards count against f.
    pub fn has_failed(&self) -> bool {
        self.fault().is_some_and(|fault| fault != Fault::Full)
    }
}

impl Fleet {
    /// Whether a change at this time takes a node's shards away, though nobody has retired it.
    pub fn is_due_for_replacement(&self, node: NodeId, now: Duration) -> bool {
        let member = self.member(node);
        let has_lasted = |diagnosis: Diagnosis| {
            diagnosis.fault.calls_for_replacement()
                && now >= diagnosis.since + self.settings.dead_after
        };
        !member.is_in_maintenance()
            && !self.cut_off.contains(&node)
            && member.diagnosis.is_some_and(has_lasted)
    }
}
