//! Other clusters that have shown up at this one.
//!
//! A coordinator makes a cluster in any database that is empty, so one whose ledger has been lost
//! looks new. Only its nodes and gateways can show otherwise.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::Fleet;
use crate::{ClusterId, Epoch};

/// Why a coordinator refuses a process that has followed another ledger.
pub const OTHER_CLUSTER: &str = "the coordinators' ledger is empty or another cluster's; bring this \
                                 cluster's back, or if it is lost, run `shardtide ledger rebuild`";

/// How that begins for a node with data, if the ledger has had a committee. The node waits all the same.
pub const OTHER_FOUNDED_CLUSTER: &str = "this node's data directory belongs to cluster";

/// Any one is evidence enough, and the fleet must stay small.
const MOST: usize = 4;
const NAME_CHARS: usize = 100;

/// So that one which keeps calling doesn't keep the fleet changing.
const NOTED_EVERY: Duration = Duration::from_secs(3600);

/// A node that is refused may be stopped, and not call again.
const SHOWN_FOR: Duration = Duration::from_secs(7 * 24 * 3600);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stranger {
    pub cluster: ClusterId,
    /// One of its processes.
    pub name: String,
    pub seen: Duration,
}

impl Fleet {
    /// The cluster's ID, once that binds anybody. Until there has been a committee nothing can have
    /// been saved, and whoever knows this cluster drops it for another.
    pub fn founded(&self) -> Option<ClusterId> {
        (self.epoch > Epoch(0)).then_some(self.cluster)
    }

    pub fn note_stranger(&mut self, cluster: ClusterId, name: &str, now: Duration) {
        let name = String::from_iter(name.chars().take(NAME_CHARS));
        let same = self.strangers.iter().position(|it| it.cluster == cluster && it.name == name);
        if let Some(replaced) = same.or((self.strangers.len() >= MOST).then_some(0)) {
            if now < self.strangers[replaced].seen + NOTED_EVERY {
                return;
            }
            self.strangers.remove(replaced);
        }
        self.strangers.push(Stranger { cluster, name, seen: now });
    }

    /// For a node that has joined, and so has been emptied. That is no reason to found a cluster,
    /// since its disk may only have failed to mount.
    pub fn forget_stranger(&mut self, name: &str) {
        if self.founded().is_some() {
            self.strangers.retain(|it| it.name != name);
        }
    }

    /// Why this ledger may stand in the place of a lost one, if it has had no committee.
    pub fn doubt(&self) -> Option<String> {
        let Stranger { cluster, name, .. } =
            self.strangers.first().filter(|_| self.founded().is_none())?;
        Some(format!(
            "this ledger is empty, but {name} belongs to cluster {cluster}; bring that cluster's \
             ledger back, or if it is lost, run `shardtide ledger rebuild`"
        ))
    }

    pub fn recent_strangers(&self, now: Duration) -> impl Iterator<Item = &Stranger> {
        self.strangers.iter().filter(move |it| now < it.seen + SHOWN_FOR)
    }
}
