//! The rest of [reading back](super::read_back): what only a restart would read. Without it the
//! slivers could be sound, and yet be lost with the next start.

use std::time::Duration;

use futures::{StreamExt, stream};
use protocol::Slice;
use store::DiskKind;
use tokio::time::sleep;

use crate::{Node, serve::unblock};

/// For the store to write afresh what was flawed, growing from the first to the second.
const PAUSES: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(5));

/// On flash each read is a block, and waits only for the disk's latency.
const SLICES_AT_ONCE: usize = 8;

impl Node {
    /// Never returns.
    pub(crate) async fn verify_for_a_restart(&self) {
        let mut pause = PAUSES.0;
        loop {
            let (switches, slices) = {
                let state = self.state.lock();
                let listed = state.assignments.unread.iter().copied();
                let slices = listed.filter(|&it| !state.unread.is_restartable(it));
                (state.unread.switches, Vec::from_iter(slices))
            };
            if slices.is_empty() {
                pause = PAUSES.0;
                self.scrubber.to_verify.notified().await;
            } else if self.verify_slices(switches, slices).await {
                self.news.notify_one();
            } else {
                sleep(pause).await;
                pause = PAUSES.1.min(pause * 2);
            }
        }
    }

    /// False if any of them is left.
    async fn verify_slices(&self, switches: u64, slices: Vec<Slice>) -> bool {
        let store = self.store.clone();
        if unblock(move || store.verify_log_and_index()).await != Ok(true) {
            return false;
        }
        let verify = async |slice| {
            let store = self.store.clone();
            let is_sound = unblock(move || store.verify_trailers(slice)).await == Ok(true);
            if is_sound {
                self.state.lock().unread.note_restartable(switches, slice);
            }
            is_sound
        };
        let at_once = if self.store.kind() == DiskKind::Flash { SLICES_AT_ONCE } else { 1 };
        let verdicts = stream::iter(slices).map(verify).buffer_unordered(at_once);
        !verdicts.collect::<Vec<_>>().await.contains(&false)
    }
}
