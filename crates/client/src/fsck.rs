//! Having the nodes check all that they hold, and adding up what is missing.

use std::{collections::BTreeSet, time::Duration};

use futures::{StreamExt, future::join_all, stream};
use protocol::{
    Axis, ContentId, Losses, NodeId, Shard, StripeSet, Volume,
    fleet::{Assignment, Fleet},
    report::Fsck,
    to_coordinator::{BlobsOf, GetLive, GetStatus},
    to_node::{InventoryQuery, Scrub},
};

use crate::{
    Client, Result,
    audit::{Holdings, Until},
};

/// Stripes traced to their blobs in one call.
const PAGE: usize = 4096;

/// It is answered from memory, but a wrong guess is a false alarm.
const AUDIT_WITHIN: Duration = Duration::from_secs(30);

impl Client {
    pub async fn fsck(&self) -> Result<Fsck> {
        let unchecked = self.scrub(&self.view()?.fleet).await;
        let status = self.call(&GetStatus).await?;
        let (mut degraded, mut unreadable) = (BTreeSet::new(), BTreeSet::new());
        for volume in self.view()?.fleet.volumes() {
            let live = self.call(&GetLive(volume)).await?;
            let fleet = self.view()?.fleet;
            // The audit goes by a node's index, which only its scrub makes true.
            let nodes = fleet.assignments(volume).iter().flat_map(Assignment::nodes);
            let checked = nodes.filter(|node| !unchecked.contains(node)).collect();
            let inventory_query = InventoryQuery { volume, stripes: live.clone() };
            let holdings = self
                .audit(&fleet, checked, inventory_query, AUDIT_WITHIN, Until::AllHaveAnswered)
                .await;
            let (incomplete, lost) = judge(&fleet, volume, &live, &holdings);
            degraded.append(&mut self.blobs_of(volume, incomplete).await?);
            unreadable.append(&mut self.blobs_of(volume, lost).await?);
        }
        Ok(Fsck {
            blobs: status.blobs,
            degraded: degraded.len() as u64,
            unreadable: unreadable.len() as u64,
        })
    }

    /// Has every node that has slices read them all. Gives those that didn't get to the end.
    async fn scrub(&self, fleet: &Fleet) -> BTreeSet<NodeId> {
        let in_use = fleet.nodes().zip(fleet.shares()).filter(|(_, s)| s.held + s.kept > 0);
        let scrubs = in_use.map(async |((node, member), _)| {
            self.reading.peer(&member.profile.address).call(&Scrub).await.err().map(|_| node)
        });
        join_all(scrubs).await.into_iter().flatten().collect()
    }

    async fn blobs_of(&self, volume: Volume, stripes: StripeSet) -> Result<BTreeSet<ContentId>> {
        let (mut blobs, mut pages) = (BTreeSet::new(), stream::iter(stripes).chunks(PAGE));
        while let Some(page) = pages.next().await {
            // It queues with the reads that healing makes, and may be turned away.
            blobs.extend(
                self.call_with_retries(&BlobsOf(volume, page.into_iter().collect())).await?,
            );
        }
        Ok(blobs)
    }
}

/// The stripes of which some holder lacks a sliver, and those with too few primaries anywhere.
fn judge(
    fleet: &Fleet,
    volume: Volume,
    live: &StripeSet,
    holdings: &Holdings,
) -> (StripeSet, StripeSet) {
    let lacks = |node, shard, axis| holdings.lacks(node, shard, axis).unwrap_or(live);
    let (mut incomplete, mut losses) = (StripeSet::new(), Losses::default());
    for (shard, assignment) in (0..).map(Shard).zip(fleet.assignments(volume)) {
        for axis in Axis::BOTH {
            incomplete |= lacks(assignment.holder, shard, axis);
        }
        let sources = assignment.nodes().map(|node| lacks(node, shard, Axis::Primary));
        losses.add(shard, sources.fold(live.clone(), |lost, lacks| lost & lacks));
    }
    let mut tiers = losses.tiers(incomplete.clone());
    let hopeless = tiers.split_off(&(2 * fleet.code.tolerance() + 1));
    (incomplete, hopeless.into_values().fold(StripeSet::new(), |all, tier| all | tier))
}
