//! Opening a detour, which is a volume on the nodes that answer, when a gateway can write to no other.
//!
//! The gateway only says whom to suspect. A node is away if no coordinator has heard it and this one
//! can't call it, or if it says itself that its disk takes no stripes. So a gateway that is itself cut off moves nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use protocol::{NodeId, RpcError, fleet::Usage, to_coordinator::OpenDetour};
use tokio::time::timeout;

use crate::{Coordinator, space};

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
        // A gateway is slow to miss a node that it doesn't write to, which may have gone with these.
        let domain = |node: NodeId| &fleet.member(node).profile.domain;
        let nodes = || fleet.nodes().map(|(node, _)| node);
        let struck = BTreeSet::from_iter(nodes().filter(|it| call.away.contains(it)).map(domain));
        let written_to = BTreeSet::from_iter(fleet.usual_holders().into_iter().flatten());
        let may_be_gone = |node: NodeId| {
            !fleet.member(node).leaving
                && (struck.contains(domain(node)) || !written_to.contains(&node))
        };
        let suspects =
            nodes().filter(|&it| (is_suspect(&it) || may_be_gone(it)) && !has_failed(it));
        let probes = suspects.map(|node| {
            let probe = timeout(PROBE_WITHIN, self.prober.fitness(&fleet, node));
            probe.map(move |answer| (node, answer.ok().flatten().filter(|it| it.has_joined)))
        });
        let mut unfit = BTreeMap::from_iter(join_all(probes).await);
        unfit.retain(|_, answer| answer.is_none_or(|it| !it.takes_stripes()));
        let unheard = self.unheard()?;
        let away = unfit.iter().filter(|(node, answer)| answer.is_some() || unheard.contains(node));
        let away = BTreeSet::from_iter(away.map(|(&node, _)| node));
        if !fleet.volumes_to_write(|it| has_failed(it) || away.contains(&it)).is_empty() {
            return Ok(());
        }
        let usage = Usage { disks: space::disks(&fleet, &self.liveness()), ..Usage::default() };
        let is_left_out = |it| has_failed(it) || unfit.contains_key(&it);
        let Some(holders) = fleet.plan_detour_to_fit(&usage, is_left_out) else {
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
