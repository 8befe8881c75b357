//! Giving back the space of garbage and of released slices. Only the ledger's word deletes
//! anything; no timer does.

use std::time::Duration;

use protocol::{Axis, Slice, StripeSet, to_coordinator::Joined};
use tokio::time::sleep;

use crate::{Node, follow::witness};

const SWEEP_EVERY: Duration = Duration::from_secs(1);

/// Slivers removed in one step, so that deleting never starves the disk.
const STEP: usize = 8192;

impl Node {
    pub(crate) async fn sweep(&self, joined: Joined) {
        loop {
            match self.sweep_step(joined).await {
                Ok(true) => sleep(Duration::from_millis(10)).await,
                Ok(false) => sleep(SWEEP_EVERY).await,
                Err(error) => {
                    tracing::warn!("can't remove garbage: {error}");
                    sleep(SWEEP_EVERY).await;
                }
            }
        }
    }

    /// Returns whether there was anything to remove.
    async fn sweep_step(&self, joined: Joined) -> Result<bool, store::Error> {
        let doomed = self.doomed();
        if doomed.is_empty() {
            return Ok(false);
        }
        // So that no older ledger can later be believed about what is gone. A disk too full for
        // that is one that needs the space.
        let seen = {
            let standing = self.standing.lock();
            witness(joined, standing.duties.epoch, standing.tick)
        };
        self.note_witness(seen).await.ok();
        let removals = doomed.into_iter().map(|(slice, numbers)| self.store.remove(slice, numbers));
        let outcomes = futures::future::join_all(removals).await;
        self.standing.lock().dropping.clear();
        outcomes.into_iter().collect::<Result<(), _>>().map(|()| true)
    }

    /// Chooses the next slivers to go, and marks the released slices among them as dropping.
    fn doomed(&self) -> Vec<(Slice, StripeSet)> {
        let slices = self.store.slices();
        let mut standing = self.standing.lock();
        // A restored ledger's duties may lack a slice that this node took writes for before it
        // restarted. And before the first committee, or the first orders, there are none at all.
        if !standing.trusted || standing.duties.epoch.0 == 0 {
            return vec![];
        }
        let mut doomed = vec![];
        for slice in slices {
            let [primaries, secondaries] = Axis::BOTH.map(|axis| self.store.held(slice, axis));
            let mut numbers = primaries | secondaries;
            if standing.duties.releases(slice, standing.acknowledged) {
                standing.dropping.insert(slice);
            } else {
                let stock = standing.stock.get(&slice.volume);
                numbers = stock.map(|stock| stock.garbage(&numbers)).unwrap_or_default();
            }
            doomed.push((slice, numbers));
        }
        doomed.retain(|(_, numbers)| !numbers.is_empty());
        standing.dropping.retain(|slice| doomed.iter().any(|(doomed, _)| doomed == slice));
        // The same stripes of every slice, since those share blocks on the disk.
        let each = STEP.div_ceil(doomed.len().max(1));
        doomed
            .into_iter()
            .map(|(slice, all)| (slice, all.into_iter().take(each).collect()))
            .collect()
    }
}
