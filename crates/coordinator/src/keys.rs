//! Drawing the [data keys](protocol::keys), wrapping them for this coordinator's secrets, and having the
//! nodes store them (rule 11).

use std::{future::ready, sync::Arc, time::Duration};

use anyhow::bail;
use futures::{FutureExt, StreamExt, future::try_join_all, stream::FuturesUnordered};
use protocol::{
    ClusterVersion, CommitNumber, RpcError,
    events::Audited,
    fleet::{Fleet, ReplicaSet},
    keys::{ChangeKeys, DataKey, GetKeys, KeyStatus, Keyring, LedgerKeys, StoreKeys},
    to_coordinator::View,
};
use tokio::time::{sleep, timeout};

use crate::Coordinator;

/// A gateway waits as long for a mark.
const STORE_WITHIN: Duration = Duration::from_secs(10);

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// Well within the time for which a caller waits.
const AWAITED_FOR: Duration = Duration::from_secs(1);

const TOO_FEW: &str = "too few nodes can store the data keys";

fn has_keys(fleet: &Fleet) -> bool {
    fleet.version >= ClusterVersion::V13 && fleet.founded().is_some()
}

impl Coordinator {
    /// For a page of the record of edits. There is none before version 13.
    pub(crate) fn current_key(&self, fleet: &Fleet) -> Result<Option<Arc<DataKey>>, RpcError> {
        if fleet.version < ClusterVersion::V13 {
            return Ok(None);
        }
        let id = fleet.data_keys.current().ok_or(RpcError::unavailable(TOO_FEW))?;
        let key =
            self.opened_keys.lock().get_or_open(id, fleet.data_keys.stored(), &self.unwrapper);
        key.map(Some).map_err(RpcError::unavailable)
    }

    /// The first follows the first committee, or the upgrade, by a call to the nodes.
    pub(crate) async fn await_current_key(&self) {
        let mut views = self.ledger.views();
        let has_one = |it: &View| !has_keys(&it.fleet) || it.fleet.data_keys.current().is_some();
        timeout(AWAITED_FOR, views.wait_for(has_one)).await.ok();
    }

    /// Fails if this coordinator's file lacks a secret that is still needed.
    pub(crate) async fn check_secrets(&self) -> anyhow::Result<()> {
        let fleet = self.fleet();
        if fleet.data_keys.check_enough(&self.unwrapper).is_ok() {
            return Ok(());
        }
        // The ledger may have the new wraps already, and the old secret be gone for good.
        if let Ok(Some(ring)) = fleet.data_keys.clone().complete(&self.unwrapper) {
            let used = fleet.data_keys.stored().ids();
            self.store_keys(&fleet, ring.only(|it| used.contains(&it.key))).await.ok();
        }
        if let Err(why) = self.fleet().data_keys.check_enough(&self.unwrapper) {
            bail!(
                "{why}. If the ledger has been restored from a backup, run `shardtide ledger rebuild`"
            );
        }
        Ok(())
    }

    /// Never returns.
    pub(crate) async fn keys_loop(self: &Arc<Self>) {
        let (mut views, mut settled, mut told) = (self.ledger.views(), None::<LedgerKeys>, None);
        loop {
            let fleet = views.borrow_and_update().fleet.clone();
            if !has_keys(&fleet) || settled.as_ref() == Some(&fleet.data_keys) {
                views.changed().await.ok();
            } else if let Ok(None) = fleet.data_keys.clone().complete(&self.unwrapper) {
                (settled, told) = (Some(fleet.data_keys.clone()), None);
            } else if let Err(why) = self.settle_keys(None).await {
                if told.replace(why.clone()).as_ref() != Some(&why) {
                    tracing::warn!("the data keys must wait: {why}");
                }
                sleep(RETRY_PAUSE).await;
            }
        }
    }

    /// Returns once the nodes have every wrap. A copy of the ledger that they don't follow gives them none.
    async fn settle_keys(
        self: &Arc<Self>,
        change: Option<ChangeKeys>,
    ) -> Result<KeyStatus, RpcError> {
        loop {
            let this = self.clone();
            let (fleet, as_of, due) = self
                .prove(vec![], move |txn| ready(this.complete_keys(txn, change)).boxed())
                .await?;
            match due {
                Some(ring) => self.store_keys(&fleet, ring).await?,
                None => return Ok(KeyStatus { as_of: Some(as_of), ..fleet.data_keys.status() }),
            }
        }
    }

    fn complete_keys(
        &self,
        txn: &mut ledger::Txn,
        change: Option<ChangeKeys>,
    ) -> ledger::Result<(Arc<Fleet>, CommitNumber, Option<Keyring>)> {
        if !has_keys(txn.fleet()) {
            let why = "a cluster has no data keys before its first committee, or before `upgrade --finish`";
            return Err(RpcError::invalid(why).into());
        }
        let mut keys = txn.fleet().data_keys.clone();
        if let Some(change) = change
            && keys.change(change, &self.unwrapper)?
        {
            txn.record_command(change.command());
        }
        let due = keys.complete(&self.unwrapper).map_err(RpcError::invalid)?;
        if keys != txn.fleet().data_keys {
            txn.fleet_mut().data_keys = keys;
        }
        // An earlier decision of this very transaction may have noted them as stored.
        let as_of = if change.is_some() { txn.changes() } else { txn.commit_number() };
        Ok((txn.shared_fleet().clone(), as_of, due))
    }

    async fn store_keys(&self, fleet: &Fleet, ring: Keyring) -> Result<(), RpcError> {
        let sets = fleet.mark_replicas();
        let told = try_join_all(sets.iter().map(|set| self.tell_keys(fleet, set, &ring)));
        let answers =
            timeout(STORE_WITHIN, told).await.map_err(|_| RpcError::unavailable(TOO_FEW))??;
        let mut theirs = Keyring::default();
        answers.iter().for_each(|it| theirs.merge(it));
        let (secrets, when) = (self.unwrapper.clone(), (fleet.cluster, fleet.epoch));
        let noted = self.ledger.decide(move |txn| {
            // After a switch those nodes may be leaving, and their successors have reported ready.
            if (txn.fleet().cluster, txn.fleet().epoch) == when {
                txn.fleet_mut().data_keys.note_stored(&ring, &theirs, &secrets);
            }
            Ok(())
        });
        Ok(noted.await?)
    }

    /// Gives all that a quorum of them then has.
    async fn tell_keys(
        &self,
        fleet: &Fleet,
        replicas: &ReplicaSet,
        ring: &Keyring,
    ) -> Result<Keyring, RpcError> {
        let tell = async |(&node, &shards): (_, &usize)| {
            let member = fleet.member(node);
            let node = member.profile.name.clone();
            let call = StoreKeys { cluster: fleet.cluster, node, ring: ring.clone() };
            (shards, self.network.member(member).call(&call).await)
        };
        let mut calls = FuturesUnordered::from_iter(replicas.iter().map(tell));
        let (mut stored, mut theirs) = (0, Keyring::default());
        while stored < fleet.mark_quorum() {
            if let (shards, Ok(its)) = calls.next().await.ok_or(RpcError::unavailable(TOO_FEW))? {
                theirs.merge(&its);
                stored += shards;
            }
        }
        Ok(theirs)
    }

    pub(crate) async fn change_keys(
        self: Arc<Self>,
        call: ChangeKeys,
    ) -> Result<KeyStatus, RpcError> {
        self.settle_keys(Some(call)).await
    }

    pub(crate) async fn get_keys(self: Arc<Self>, _: GetKeys) -> Result<KeyStatus, RpcError> {
        self.settle_keys(None).await
    }
}
