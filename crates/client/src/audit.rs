//! Asking nodes which slivers of a volume they lack. They answer from their indexes.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    time::Duration,
};

use futures::{StreamExt, stream};
use protocol::{
    Axis, NodeId, Shard, StripeSet, Volume,
    fleet::{Assignment, Fleet},
    to_node::{Audit, Holding, InventoryQuery},
};
use tokio::time::timeout;

use crate::Client;

/// How long an audit goes on.
#[derive(Clone, Copy, PartialEq)]
pub enum Until {
    AllHaveAnswered,
    /// Or until enough shards have every stripe. Within f, a frozen node then isn't waited for.
    Readable,
}

/// What the nodes have said of some stripes of one volume.
pub struct Holdings {
    stripes: StripeSet,
    answers: BTreeMap<NodeId, Vec<Holding>>,
    /// Shards whose holder, or one of whose previous holders, has the primary of every stripe.
    whole: BTreeSet<Shard>,
}

impl Holdings {
    /// Whether the same shards will do for all the stripes, so that none need be judged alone.
    pub fn are_plainly_readable(&self, fleet: &Fleet) -> bool {
        self.whole.len() >= fleet.code.quorum().to_read()
    }

    fn add(&mut self, assignments: &[Assignment], node: NodeId, answer: Vec<Holding>) {
        let sits_at = |shard: &&Shard| {
            assignments
                .get(shard.index())
                .is_some_and(|assignment| assignment.nodes().any(|it| it == node))
        };
        let whole = answer.iter().filter(|holding| holding.lacks_primary.is_empty());
        self.whole.extend(whole.flat_map(|holding| &holding.shards).filter(sits_at));
        self.answers.insert(node, answer);
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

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
        volume: Volume,
        stripes: &StripeSet,
        time_limit: Duration,
        until: Until,
    ) -> Holdings {
        let assignments = fleet.assignments(volume);
        let ask = |node| async move {
            let peer = self.reading.member(fleet.member(node));
            let audit = Audit(InventoryQuery { node, volume, stripes: stripes.clone() });
            Some((node, timeout(time_limit, peer.call(&audit)).await.ok()?.ok()?))
        };
        let mut answers = stream::iter(nodes).map(ask).buffer_unordered(256).filter_map(ready);
        let mut holdings =
            Holdings { stripes: stripes.clone(), answers: BTreeMap::new(), whole: BTreeSet::new() };
        while let Some((node, answer)) = answers.next().await {
            holdings.add(assignments, node, answer);
            if until == Until::Readable && holdings.are_plainly_readable(fleet) {
                break;
            }
        }
        holdings
    }
}
