//! Asking nodes which slivers of a volume they lack. They answer from their indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    time::Duration,
};

use futures::{StreamExt, stream};
use protocol::{
    Axis, NodeId, Shard, StripeSet,
    fleet::Fleet,
    to_node::{Audit, Holding, Survey},
};
use tokio::time::timeout;

use crate::Client;

/// What the nodes have said of some stripes of one volume.
pub struct Holdings {
    stripes: StripeSet,
    answers: BTreeMap<NodeId, Vec<Holding>>,
}

impl Holdings {
    /// Those of the stripes whose sliver a node lacks, or `None` if it has not said.
    pub fn lacks(&self, node: NodeId, shard: Shard, axis: Axis) -> Option<&StripeSet> {
        let holding = self.answers.get(&node)?.iter().find(|it| it.shards.contains(&shard));
        Some(holding.map_or(&self.stripes, |holding| holding.lacks(axis)))
    }
}

impl Client {
    /// What each of these nodes has, of those that answer in time.
    pub(crate) async fn audit(
        &self,
        fleet: &Fleet,
        nodes: BTreeSet<NodeId>,
        survey: Survey,
        patience: Duration,
    ) -> Holdings {
        let (stripes, audit) = (survey.stripes.clone(), &Audit(survey));
        let ask = |node| async move {
            let peer = self.reading.peer(&fleet.member(node).profile.address);
            Some((node, timeout(patience, peer.call(audit)).await.ok()?.ok()?))
        };
        let answers = stream::iter(nodes).map(ask).buffer_unordered(256).filter_map(ready);
        Holdings { stripes, answers: answers.collect().await }
    }
}
