//! A copy of all but the live sets in the ledger cache. Whoever holds the cache holds up every commit,
//! so work that walks the fleet goes by this.

use std::time::Duration;

use protocol::{Volume, to_coordinator::View};

use crate::txn::Head;

#[derive(Clone)]
pub struct LedgerSummary {
    pub(crate) head: Head,
    pub(crate) view: View,
    /// Both by volume.
    pub(crate) bytes: Vec<u64>,
    pub(crate) stripes: Vec<u64>,
}

impl LedgerSummary {
    pub fn view(&self) -> &View {
        &self.view
    }

    /// The ledger's time.
    pub fn now(&self) -> Duration {
        self.head.now
    }

    /// How many blobs there are, and their sizes together.
    pub fn totals(&self) -> (u64, u64) {
        (self.head.blobs, self.head.bytes)
    }

    /// What each volume takes on the nodes.
    pub fn volume_bytes(&self) -> &[u64] {
        &self.bytes
    }

    /// The blobs, shared out as the stripes are.
    pub fn volume_blobs(&self) -> Vec<u64> {
        let per_stripe = self.head.blobs as f64 / self.live_stripes().max(1) as f64;
        self.stripes.iter().map(|&stripes| (stripes as f64 * per_stripe).round() as u64).collect()
    }

    pub fn stripes_in(&self, volume: Volume) -> u64 {
        self.stripes.get(volume.index()).copied().unwrap_or(0)
    }

    pub fn live_stripes(&self) -> u64 {
        self.stripes.iter().sum()
    }
}
