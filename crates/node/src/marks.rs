//! What this node has seen of the ledger, as gateways store it and ask for it (rule 6).

use std::{sync::Arc, time::Duration};

use protocol::{
    ClusterId, HighWaterMark, Marks, RpcError, Seal,
    to_node::{GetMarks, StoreMark},
};
use tokio::time::timeout;

use crate::{Node, serve::unblock};

/// A gateway has other nodes to ask, and this RPC takes up capacity that reads need.
const STORE_MARK_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// For a gateway, whose editor is waiting.
    pub(crate) async fn store_mark(self: Arc<Self>, call: StoreMark) -> Result<Marks, RpcError> {
        self.check_addressee(call.mark.cluster, &call.node)?;
        // From a gateway that has slept through the rebuild. Once stored, it would stop the new ledger.
        if Some(call.mark.commit_number) < self.state.lock().rebuilt {
            return Err(RpcError::unavailable("the ledger has been rebuilt since that commit"));
        }
        let turn = timeout(STORE_MARK_TIMEOUT, self.storing_mark.lock()).await;
        let _turn = turn.map_err(|_| RpcError::unavailable(StoreMark::BUSY))?;
        self.store.merge_marks(&call.one_history);
        self.store_mark_and_edits(call.mark, call.seal, call.edits.map(Arc::unwrap_or_clone))
            .await?;
        if let Some(successors) = call.successors
            && successors.epoch > self.store.epoch_of_successors()
        {
            let successors = successors.decode().map_err(RpcError::invalid)?;
            let store = self.store.clone();
            let record = unblock(move || store.record_successors(&successors));
            record.await?.map_err(RpcError::unavailable)?;
        }
        Ok(self.all_seen())
    }

    /// Needs no disk.
    pub(crate) async fn get_marks(self: Arc<Self>, call: GetMarks) -> Result<Marks, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        Ok(self.all_seen())
    }

    /// Stores the high-water mark on the disk.
    pub(crate) async fn note_mark(
        &self,
        seen: HighWaterMark,
        seal: Option<Seal>,
    ) -> Result<(), RpcError> {
        let store = self.store.clone();
        let stored = unblock(move || store.record_sealed_mark(seen, seal)).await?;
        self.disk.note_record(&stored);
        stored.map_err(RpcError::unavailable)
    }

    /// With the commit that this node has vouched for, so that a second copy of the ledger can't
    /// certify what the first is about to have deleted.
    pub(crate) fn all_seen(&self) -> Marks {
        let (mut marks, state) = (self.store.marks(), self.state.lock());
        marks.insert(state.commit_number, state.seal);
        marks
    }

    /// Another node may have been given a mark replica's address.
    fn check_addressee(&self, cluster: ClusterId, name: &str) -> Result<(), RpcError> {
        let (ours, our_name) = (self.joined()?.cluster, &self.profile.name);
        match cluster == ours && name == our_name {
            true => Ok(()),
            false => Err(RpcError::Invalid(format!("this is {our_name} of cluster {ours}"))),
        }
    }
}

#[cfg(test)]
mod known_bugs {
    use protocol::{Code, CommitNumber, Epoch, LastRebuild};
    use testkit::known_bug::expect_failure;

    use super::*;
    use crate::heal::stand_in;

    #[tokio::test]
    async fn a_mark_from_before_a_rebuild_is_refused_before_the_first_heartbeat_too() {
        let (code, rebuilt) = (Code::red_stuff(4, 1).unwrap(), CommitNumber(2_000_000));
        let store_old_mark = async |has_had_heartbeat: bool| {
            let node = stand_in::node(code, "127.0.0.1:1".into());
            let rebuild = LastRebuild { commit_number: rebuilt, epoch: Epoch(102), disks: None };
            node.store.record_rebuild(rebuild).unwrap();
            node.state.lock().commit_number = rebuilt;
            node.state.lock().rebuilt = has_had_heartbeat.then_some(rebuilt);
            let (cluster, commit_number) = (node.joined().unwrap().cluster, CommitNumber(9));
            let call = StoreMark {
                node: node.profile.name.clone(),
                mark: HighWaterMark { cluster, code, epoch: Epoch(1), commit_number },
                one_history: Marks::default(),
                edits: None,
                successors: None,
                seal: None,
            };
            node.store_mark(call).await
        };
        assert!(store_old_mark(true).await.unwrap_err().to_string().contains("rebuilt since"));
        let outcome = store_old_mark(false).await;
        expect_failure("mark-1b", "it was stored", || _ = outcome.expect_err("it was stored"));
    }
}
