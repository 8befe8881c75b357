//! Which versions the processes know, and raising the cluster's.

use std::sync::Arc;

use futures::FutureExt;
use ledger::{Prefetch, Txn};
use protocol::{
    ClusterVersion, RpcError,
    catalog::Idempotent,
    upgrade::{FinishUpgrade, GetUpgrade, Upgrade, VersionRange},
};

use super::{DOCUMENT, report_of};
use crate::{
    Coordinator,
    catalog::Reply,
    idempotency::{Guard, answer},
    warnings::list,
};

impl Coordinator {
    /// A caller has to work with the cluster's version. But an empty ledger may be in the place of an
    /// older cluster's, and only that cluster's processes can reveal it.
    pub(crate) fn cluster_versions(&self) -> VersionRange {
        let fleet = self.fleet();
        let newest = fleet.version.max(ClusterVersion::oldest());
        VersionRange {
            oldest: fleet.founded().map_or(ClusterVersion::oldest(), |_| newest),
            newest,
        }
    }

    pub(crate) async fn upgrade(self: Arc<Self>, _: GetUpgrade) -> Result<Upgrade, RpcError> {
        let prefetches = vec![Prefetch::document(DOCUMENT)];
        let asked = self.ledger.transact(prefetches, |txn| {
            async { Ok(Upgrade { doubts: txn.doubts().await?, ..survey(txn).await? }) }.boxed()
        });
        let mut upgrade = asked.await?;
        for it in &mut upgrade.processes {
            it.release = self.processes.directory.release(it.role, &it.name);
        }
        Ok(upgrade)
    }

    pub(crate) async fn finish_upgrade(
        self: Arc<Self>,
        call: Idempotent<FinishUpgrade>,
    ) -> Reply<()> {
        let (guard, version) = (Guard::of(&call), call.1.version);
        let finished = self.ledger.transact(guard.prefetches(), move |txn| {
            guard.apply_once(txn, move |txn| raise(txn, version).boxed()).boxed()
        });
        Ok(answer(finished.await)?)
    }
}

async fn survey(txn: &mut Txn) -> ledger::Result<Upgrade> {
    let table = txn.document(DOCUMENT).await?.unwrap_or_default();
    Ok(Upgrade::new(txn.fleet(), &report_of(&table, txn)))
}

/// A join is a transaction too, so no node slips back to an older program meanwhile.
async fn raise(txn: &mut Txn, version: ClusterVersion) -> ledger::Result<()> {
    if version <= txn.fleet().version {
        return Ok(());
    }
    let blockers = survey(txn).await?.blockers(version);
    if !blockers.is_empty() {
        let why = format!(
            "these don't know version {version} yet: {}. Start each with the new program, or have a \
             change replace a node that is dead",
            list(&blockers)
        );
        return Err(RpcError::Invalid(why).into());
    }
    version.check_known().map_err(RpcError::invalid)?;
    txn.raise_version(version).await
}
