//! Asking the ledger which of the stripes that a node lacks were certified since the switch.
//!
//! A live set doesn't say. It matters only to the margin, so a node asks only if it counts against f.

use std::{sync::Arc, time::Duration};

use protocol::{
    Epoch, Lease, NodeId, StripeSet, Volume,
    fleet::{Assignment, Contents},
    to_coordinator::{GetNewStripes, GetRoster},
};
use tokio::time::{Instant, sleep};

use crate::Node;

const LOOK_EVERY: Duration = Duration::from_millis(500);

const RETRY_PAUSE: Duration = Duration::from_secs(2);

impl Node {
    pub(super) async fn list_new_stripes(
        self: Arc<Self>,
        me: NodeId,
        epoch: Epoch,
        volume: Volume,
    ) {
        let mut was_lacking = None;
        loop {
            sleep(LOOK_EVERY).await;
            // It is due again if the live set has had to be loaded anew.
            let is_behind = match self.state.lock().volume_in(epoch, volume) {
                Some(followed) if followed.awaits_new_stripes() => followed.is_behind(),
                _ => continue,
            };
            if !is_behind && was_lacking.is_none() {
                let is_lacking =
                    |it: &Assignment| it.holder == me && it.contents == Contents::Lacking;
                let roster = self.coordinators.call(&GetRoster(volume)).await.ok();
                was_lacking = roster.map(|it| it.assignments.iter().any(is_lacking));
            }
            if is_behind || was_lacking == Some(true) {
                let asked = Instant::now();
                let Some(stripes) = self.new_stripes(epoch, volume).await else { return };
                if let Some(followed) = self.state.lock().volume_in(epoch, volume) {
                    followed.note_new_stripes(asked, stripes, &self.lacking());
                }
            }
        }
    }

    /// `None` if the change is over.
    async fn new_stripes(&self, epoch: Epoch, volume: Volume) -> Option<StripeSet> {
        let (mut all, mut next) = (StripeSet::new(), Some(0));
        while let Some(block) = next {
            let call = GetNewStripes { epoch, from: Lease { volume, block } };
            let Ok(answer) = self.coordinators.call(&call).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let some;
            (some, next) = answer?;
            all |= some;
        }
        Some(all)
    }
}
