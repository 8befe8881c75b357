//! Opening a detour, which is a volume on the nodes that answer, when a gateway can write to no other.
//!
//! The gateway only says whom to suspect. A node is away if no coordinator has heard it and this one
//! can't call it, so a gateway that is itself cut off moves nothing.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, future::join_all};
use protocol::{NodeId, RpcError, to_coordinator::OpenDetour};
use tokio::time::timeout;

use crate::Coordinator;

/// As long as the gateway has waited for them.
const PROBE_WITHIN: Duration = Duration::from_secs(1);

/// Both of those waits. Nodes that restart in less are not gone round.
const SILENT_FOR: Duration = Duration::from_secs(2);

impl Coordinator {
    pub(crate) async fn open_detour(self: Arc<Self>, call: OpenDetour) -> Result<(), RpcError> {
        // Every gateway asks at once, and each will see the volume in its view.
        let Ok(_turn) = self.opening_detour.try_lock() else { return Ok(()) };
        let fleet = self.with_cache(|cache| cache.view().fleet.clone())?;
        let has_failed = |node| fleet.member(node).takes_no_uploads();
        let unheard = self.unheard()?;
        let is_suspect = |node: &NodeId| call.away.contains(node) || unheard.contains(node);
        if !fleet.volumes_to_write(|it| has_failed(it) || is_suspect(&it)).is_empty() {
            return Ok(());
        }
        let suspects = fleet.nodes().filter(|&(node, _)| is_suspect(&node) && !has_failed(node));
        let probes = suspects.map(|(node, member)| {
            let probe = timeout(PROBE_WITHIN, self.prober.probe(&member.profile, member.serial));
            probe.map(move |answer| (answer != Ok(true)).then_some(node))
        });
        let mute = BTreeSet::from_iter(join_all(probes).await.into_iter().flatten());
        let away = &mute & &self.unheard()?;
        if !fleet.volumes_to_write(|it| has_failed(it) || away.contains(&it)).is_empty() {
            return Ok(());
        }
        let Some(holders) = fleet.plan_detour(|it| has_failed(it) || mute.contains(&it)) else {
            return Ok(());
        };
        let opened = self.prove(vec![], move |txn| {
            let volume = txn.fleet().may_use_plan_of(&fleet).then(|| {
                let commit_number = txn.changes();
                txn.fleet_mut().open_detour(&holders, commit_number)
            });
            async move { Ok(volume) }.boxed()
        });
        if let Some(volume) = opened.await? {
            tracing::warn!(%volume, "over f shards are away, so new stripes go to a new volume");
        }
        Ok(())
    }

    fn unheard(&self) -> Result<BTreeSet<NodeId>, RpcError> {
        let liveness = self.liveness();
        let (fleet, now) = self.with_cache(|it| (it.view().fleet.clone(), it.now() + it.age()))?;
        let nodes = fleet.nodes().map(|(node, _)| node);
        Ok(nodes.filter(|&it| now > liveness.evidence.heard_at(it) + SILENT_FOR).collect())
    }
}
