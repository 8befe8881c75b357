//! Leaving a ledger that has been [fenced](protocol::fence), without a restart.

use std::{sync::Arc, time::Duration};

use protocol::{HighWaterMark, RpcError, fence::Fence, to_coordinator::Joined};

use crate::{Node, serve::unblock};

impl Node {
    pub(crate) async fn fence(self: Arc<Self>, call: Fence) -> Result<Duration, RpcError> {
        let mark = self.store.last_known_mark().filter(|it| it.cluster == call.cluster);
        let mark = mark
            .filter(|_| call.node == self.profile.name)
            .ok_or_else(|| RpcError::invalid("another node has that one's address"))?;
        let _turn = self.storing_mark.lock().await;
        call.check(self.store.term())?;
        if mark.commit_number > call.term {
            return Err(RpcError::invalid("this node has seen a commit after that term"));
        }
        let (store, term) =
            (self.store.clone(), HighWaterMark { commit_number: call.term, ..mark });
        let record = unblock(move || store.record_fence(term, call.seal));
        self.disk.writes.watch(record).await??.map_err(RpcError::unavailable)?;
        tracing::warn!(term = %call.term, "fenced by a ledger that is catching up");
        self.fenced.send_replace(call.term);
        self.joined.wait_until_left(call.term).await;
        Ok(self.read_leases.wait_for(call.term, &[]))
    }

    pub(crate) async fn await_fence(&self, joined: Joined) {
        self.fenced.subscribe().wait_for(|&term| term > joined.commit_number).await.ok();
    }

    /// Forgets all that a ledger has said, as a restart would. The garbage that was queued has gone with
    /// its loop.
    pub(crate) fn leave(&self) {
        self.joined.clear();
        self.read_leases.drop_leases();
        self.unchecked_rebuild.send_replace(None);
        self.state.lock().forget_ledger();
    }
}
