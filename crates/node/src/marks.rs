//! What this node has seen of the ledger, as gateways store it and ask for it (rule 6).

use std::{sync::Arc, time::Duration};

use protocol::{
    ClusterId, CommitNumber, HighWaterMark, Marks, RpcError, Seal, StoredMark,
    removals::{GetRemovals, Removals},
    to_node::{GetMarks, StoreMark},
};
use tokio::time::timeout;

use crate::{Node, serve::unblock};

/// A gateway has other nodes to ask, and this RPC takes up capacity that reads need.
const STORE_MARK_TIMEOUT: Duration = Duration::from_secs(1);

impl Node {
    /// For a gateway, whose editor is waiting.
    pub(crate) async fn store_mark(
        self: Arc<Self>,
        call: StoreMark,
    ) -> Result<StoredMark, RpcError> {
        self.check_addressee(call.mark.cluster, &call.node)?;
        self.check_since_rebuild(call.mark.commit_number)?;
        let turn = timeout(STORE_MARK_TIMEOUT, self.storing_mark.lock()).await;
        let turn = turn.map_err(|_| RpcError::unavailable(StoreMark::BUSY))?;
        self.store.merge_marks(&call.one_history);
        call.edits.iter().for_each(|it| self.removals.lock().note(it, call.mark.commit_number));
        self.store_mark_and_edits(call.mark, call.seal, call.edits.map(Arc::unwrap_or_clone))
            .await?;
        if let Some(successors) = call.successors
            && (successors.epoch > self.store.epoch_of_successors()
                || successors.volumes > self.store.successors().volumes)
        {
            let successors = successors.decode().map_err(RpcError::invalid)?;
            let store = self.store.clone();
            let record = unblock(move || store.record_successors(&successors));
            record.await?.map_err(RpcError::unavailable)?;
        }
        drop(turn);
        let mark = call.mark.commit_number;
        let groups = self.read_leases.groups_to_tell(mark, call.will_tell, &call.told).await?;
        Ok(StoredMark::new(self.all_seen(), groups))
    }

    /// For the mark of a gateway that has slept through a rebuild. Once shown, it would stop the new ledger.
    pub(crate) fn check_since_rebuild(&self, mark: CommitNumber) -> Result<(), RpcError> {
        match Some(mark) < self.state.lock().rebuilt.max(Some(self.store.term())) {
            true => Err(RpcError::unavailable("the ledger has been rebuilt since that commit")),
            false => Ok(()),
        }
    }

    /// Needs no disk.
    pub(crate) async fn get_marks(self: Arc<Self>, call: GetMarks) -> Result<Marks, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        Ok(self.all_seen())
    }

    pub(crate) async fn get_removals(
        self: Arc<Self>,
        call: GetRemovals,
    ) -> Result<Removals, RpcError> {
        self.check_addressee(call.cluster, &call.node)?;
        let (joined, heard) = (self.joined()?.commit_number, self.state.lock().assignments.epoch);
        let epoch = self.store.high_water_mark().map_or(heard, |it| it.epoch.max(heard));
        Ok(self.removals.lock().among(&call, joined, epoch))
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
    pub(crate) fn check_addressee(&self, cluster: ClusterId, name: &str) -> Result<(), RpcError> {
        let (ours, our_name) = (self.joined()?.cluster, &self.profile.name);
        match cluster == ours && name == our_name {
            true => Ok(()),
            false => Err(RpcError::Invalid(format!("this is {our_name} of cluster {ours}"))),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::future::ready;

    use protocol::{
        Code, Epoch,
        to_coordinator::{Join, Joined},
    };
    use wire::Router;

    use super::*;
    use crate::heal::stand_in;

    #[tokio::test]
    async fn a_mark_from_before_a_rebuild_is_refused_before_the_first_heartbeat_too() {
        let (code, rebuilt) = (Code::red_stuff(4, 1).unwrap(), CommitNumber(2_000_000));
        let first = stand_in::node(code, String::new()).joined().unwrap();
        let joined = Joined { commit_number: rebuilt, rebuilt: Some(rebuilt), ..first };
        let coordinator = Router::new(Arc::new(())).call(move |_, _: Join| ready(Ok(Ok(joined))));
        let node = stand_in::newcomer(stand_in::serve(coordinator.build()).await);
        node.join().await.unwrap();
        let store = |commit_number| {
            node.clone().store_mark(StoreMark {
                node: node.profile.name.clone(),
                mark: crate::follow::high_water_mark(joined, Epoch(1), commit_number),
                one_history: Marks::default(),
                edits: None,
                successors: None,
                seal: None,
                will_tell: true,
                told: vec![],
            })
        };
        assert!(store(CommitNumber(9)).await.unwrap_err().to_string().contains("rebuilt since"));
        store(rebuilt).await.unwrap();
    }
}
