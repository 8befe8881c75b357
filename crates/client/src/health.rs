//! Asking the nodes how much they have of one blob.

use std::{collections::BTreeMap, sync::Arc};

use protocol::{
    Axis, ContentId, NodeId, Shard, StripeId, StripeSet,
    fleet::Fleet,
    report::{BlobHealth, StripeHealth},
    to_node::Holding,
};

use crate::{Client, Result};

impl Client {
    /// Goes by the nodes' indexes. Only `fsck` and the scrub read the bytes.
    pub async fn health(self: &Arc<Self>, id: ContentId) -> Result<BlobHealth> {
        let blob = self.find(id).await?;
        let fleet = self.view()?.fleet;
        let ids = || blob.stripes.iter().map(|certified| certified.stripe.id);
        let mut volumes = BTreeMap::<_, StripeSet>::new();
        for id in ids() {
            volumes.entry(id.volume).or_default().insert(id.number);
        }
        let mut holdings = BTreeMap::new();
        for (volume, stripes) in volumes {
            holdings.insert(volume, self.audit(&fleet, volume, &stripes).await);
        }
        Ok(BlobHealth {
            shards: fleet.code.shards(),
            needed: fleet.code.rows(),
            stripes: ids().map(|id| judge(&fleet, id, &holdings[&id.volume])).collect(),
        })
    }
}

fn judge(fleet: &Fleet, id: StripeId, holdings: &BTreeMap<NodeId, Vec<Holding>>) -> StripeHealth {
    let has = |node, shard: Shard, axis| {
        let holding = holdings[&node].iter().find(|holding| holding.shards.contains(&shard));
        holding.is_some_and(|holding| !holding.lacks(axis).contains(id.number))
    };
    let seats = || (0..).map(Shard).zip(fleet.seats(id.volume));
    let complete =
        seats().filter(|(shard, seat)| Axis::BOTH.iter().all(|&a| has(seat.holder, *shard, a)));
    let readable =
        seats().filter(|(shard, seat)| seat.nodes().any(|node| has(node, *shard, Axis::Primary)));
    StripeHealth { complete: complete.count(), readable: readable.count() }
}
