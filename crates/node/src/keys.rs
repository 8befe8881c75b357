//! Keeping the wrapped [data keys](protocol::keys), which this node can't open (rule 11).
//!
//! Every node gets them with its heartbeats. After a switch it reads their files back, and until those
//! have them all, none of its slices counts as read back.

use std::{sync::Arc, time::Duration};

use protocol::{
    RpcError,
    keys::{Keyring, StoreKeys},
};
use tokio::time::sleep;

use crate::{Node, serve::unblock};

const RETRY_PAUSE: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct KeyHandover {
    /// As the ledger last gave them.
    ring: Keyring,
    /// Rises whenever the disk is to be looked at again.
    wanted: u64,
    done: u64,
    /// What `wanted` became with the last switch.
    switched: u64,
}

impl KeyHandover {
    /// Comes before the assignments of the same response.
    pub fn note(&mut self, ring: &Keyring) {
        if self.ring != *ring {
            (self.ring, self.wanted) = (ring.clone(), self.wanted + 1);
        }
    }

    pub fn begin_anew(&mut self) {
        self.wanted += 1;
        self.switched = self.wanted;
    }

    pub fn holds_up(&self) -> bool {
        !self.ring.is_empty() && self.done < self.switched
    }

    pub fn is_due(&self) -> bool {
        !self.ring.is_empty() && self.done < self.wanted
    }
}

impl Node {
    /// Never returns.
    pub(crate) async fn keep_keys(&self) {
        loop {
            let due = {
                let keys = &self.state.lock().keys;
                keys.is_due().then(|| (keys.ring.clone(), keys.wanted))
            };
            let Some((ring, wanted)) = due else {
                self.keys_due.notified().await;
                continue;
            };
            if self.merge_keys(ring).await.is_err() {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let mut state = self.state.lock();
            let has_held_up = state.keys.holds_up();
            state.keys.done = wanted;
            if has_held_up && !state.assignments.unread.is_empty() {
                self.news.notify_one();
            }
        }
    }

    pub(crate) async fn store_keys(self: Arc<Self>, call: StoreKeys) -> Result<Keyring, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        let this = self.clone();
        self.disk.writes.watch(async move { this.merge_keys(call.ring).await }).await?
    }

    async fn merge_keys(&self, ring: Keyring) -> Result<Keyring, RpcError> {
        let store = self.store.clone();
        let merged =
            unblock(move || store.merge_keys(&ring).inspect(|_| store.watch_keys())).await?;
        self.disk.note_record(&merged);
        merged.map_err(RpcError::unavailable)
    }
}
