//! The record of a run: what clients sent and got, what was done to the cluster, and what the
//! cluster said of itself. Events may come in any order, except that samples are in theirs.

mod operation;

use serde::{Deserialize, Serialize};

pub use self::operation::*;
use crate::fault::{Kind, Role};

/// Seconds on the driver's one clock.
pub type Moment = f64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    Began(Setup),
    Operation(Operation),
    Status(Sample),
    /// What `epoch plan` promised for the change that the operator then started.
    Planned {
        epoch: u64,
        bound_seconds: f64,
    },
    /// An operator started a change at some time between these. Unlike one that starts by itself,
    /// it replaces the nodes that count as failed even if an outage is to blame.
    Advanced {
        from: Moment,
        to: Moment,
    },
    /// It lasts until the same kind is next [`Event::Healed`] on that process.
    Fault {
        at: Moment,
        name: String,
        role: Role,
        kind: Kind,
    },
    Healed {
        at: Moment,
        name: String,
        kind: Kind,
    },
    /// For this long over f shards had failed in the running change, and had yet to heal. Some of
    /// their holders were back, so clients must be served, but the change may not finish.
    UnhealedBeyondF {
        from: Moment,
        to: Moment,
    },
    /// For this long a node's disk was slow, though it didn't hang, and [repair waited](DiskWatch)
    /// for it.
    WaitedForDisk {
        from: Moment,
        to: Moment,
        name: String,
    },
    /// The same, where it was the node's reading back that waited.
    ReadBackSlowly {
        from: Moment,
        to: Moment,
        name: String,
    },
    /// Such a node has nothing left to read back.
    ReadAllBack {
        at: Moment,
        name: String,
    },
    /// For this long, more than f shards had failed or were behind this gateway's bad link.
    OutOfReach {
        from: Moment,
        to: Moment,
        gateway: String,
    },
    /// For this long the driver kept the cluster in conditions that change what is promised.
    Period {
        from: Moment,
        to: Moment,
        conditions: Conditions,
    },
    /// The ledger was recovered, from a backup. It may have forgotten what was never acknowledged.
    Recovered {
        backup: Moment,
        at: Moment,
    },
    /// A process ended or panicked, and not by the driver's hand.
    Crashed {
        name: String,
        how: String,
    },
    /// Whether a certificate verified offline, as it was given or after it was altered.
    Verified {
        id: String,
        altered: bool,
        accepted: bool,
    },
    /// The last word of `fsck`, after the cluster had time to heal.
    Fsck {
        blobs: u64,
        degraded: u64,
        unreadable: u64,
    },
    /// Something that a reader of the verdict should know.
    Remark {
        text: String,
    },
    /// The run went to its end, and tried to read back all that it had kept.
    Ended,
}

/// What the judge must know of a cluster. Times are in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Setup {
    pub shards: usize,
    pub tolerate: usize,
    pub coordinators: usize,
    pub dead_after: f64,
    /// The shortest grace period of the run.
    pub grace: f64,
    /// How long `status` may take to notice that a node is disabled, or is well again. `None` if
    /// the driver doesn't record every fault, so that no node is known to be healthy.
    pub notice: Option<f64>,
    /// Whether changes start by themselves.
    pub auto_epoch: bool,
}

/// Outside any period, faults of every role are within f, and a refusal may be retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Conditions {
    /// Only nodes fail, and within f, so nothing may be refused, cut or slow even once.
    Gentle,
    /// Beyond f, or without a ledger. Answers must be right, but nothing is promised about time.
    Degraded,
    /// Degraded, with more than f shards down all the while: no new blob may be certified.
    NoQuorum,
    /// Degraded, by a restored ledger that lacks something acknowledged: no write may succeed.
    LedgerBehind,
    /// Degraded, and blobs and parts from before its end may be lost. They are still never denied.
    DataLost,
}

/// One answer of `status`, which was true at some time between `asked` and `answered`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub asked: Moment,
    pub answered: Moment,
    pub epoch: u64,
    pub changing: bool,
    pub bound_seconds: Option<f64>,
    pub margin_shards: i64,
    pub nodes_can_fail: usize,
    /// Those that are the same as in the sample before may be left out.
    pub nodes: Vec<Node>,
}

/// As `status` shows it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub state: NodeState,
    pub shards: usize,
    pub unready_slices: usize,
    /// An operator has told it to retire.
    pub leaving: bool,
    #[serde(default)]
    pub maintenance_seconds: Option<u64>,
    /// The same as `shards` but without its old copies, if the driver can tell. `status` doesn't say.
    #[serde(default)]
    pub held_shards: Option<usize>,
    /// Those that it holds of each volume. Empty if the driver can't tell.
    #[serde(default)]
    pub shards_by_volume: Vec<usize>,
}

impl Node {
    /// Whether it is in this epoch's committee, if that is known.
    pub fn is_holder(&self) -> Option<bool> {
        self.held_shards.map(|shards| shards > 0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    Joining,
    Active,
    Retiring,
    Retired,
    Dead,
}

/// Turns a node's metrics into the events that may excuse a change for its slow disk.
#[derive(Default)]
pub struct DiskWatch {
    /// It has been seen reading back slowly, and not yet to have read all.
    is_reading: bool,
}

impl DiskWatch {
    /// Whether it has to be looked at though the disk is no longer slow.
    pub fn is_reading(&self) -> bool {
        self.is_reading
    }

    pub fn look(
        &mut self,
        name: &str,
        metrics: &str,
        is_slow: bool,
        (from, to): (Moment, Moment),
    ) -> Vec<Event> {
        let has = |wanted: &str| {
            let mut series = metrics.lines().filter_map(|line| line.rsplit_once(' '));
            series.any(|(name, value)| {
                name.trim_start_matches("shardtide_") == wanted
                    && value.parse().is_ok_and(|value: f64| value > 0.0)
            })
        };
        let mut events = vec![];
        if is_slow && (has("missing_slivers") || has("repair_reads")) {
            events.push(Event::WaitedForDisk { from, to, name: name.into() });
        }
        if is_slow && has("reading_back") {
            self.is_reading = true;
            events.push(Event::ReadBackSlowly { from, to, name: name.into() });
        } else if !has("unread_slivers") && std::mem::take(&mut self.is_reading) {
            events.push(Event::ReadAllBack { at: to, name: name.into() });
        }
        events
    }
}

pub fn operations(events: &[Event]) -> impl Iterator<Item = &Operation> {
    events.iter().filter_map(|e| if let Event::Operation(it) = e { Some(it) } else { None })
}

pub fn samples(events: &[Event]) -> impl Iterator<Item = &Sample> {
    events.iter().filter_map(|e| if let Event::Status(it) = e { Some(it) } else { None })
}
