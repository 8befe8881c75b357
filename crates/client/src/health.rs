//! Asking the nodes how much they have of one blob.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::future::join_all;
use protocol::{
    Axis, ContentId, Shard, StripeId, StripeSet, Volume,
    catalog::Twin,
    fleet::{Fleet, Seat},
    report::{BlobHealth, StripeHealth},
    to_node::Survey,
};

use crate::{Client, Error, Result, audit::Holdings};

/// An upload may be waiting, and the answer comes from memory.
const AUDIT_WITHIN: Duration = Duration::from_secs(5);

/// What the living nodes have said of a blob's stripes.
struct Findings {
    fleet: Arc<Fleet>,
    stripes: Vec<StripeId>,
    holdings: BTreeMap<Volume, Holdings>,
}

/// What is assumed of a living node that gave no answer.
#[derive(Clone, Copy, PartialEq)]
enum Silent {
    HasNothing,
    HasAll,
}

impl Client {
    /// Goes by the nodes' indexes. Only `fsck` and the scrub read the bytes.
    pub async fn health(self: &Arc<Self>, id: ContentId) -> Result<BlobHealth> {
        Ok(self.findings(id).await?.health(Silent::HasNothing))
    }

    /// Judges the blob that an upload has turned out to repeat. A guess either way could do harm:
    /// it would throw away the only good copy, or cut off those who are reading a sound one.
    pub(crate) async fn examine(self: &Arc<Self>, id: ContentId) -> Result<Twin> {
        self.found.forget(id);
        self.refresh_view().await?;
        let findings = match self.findings(id).await {
            // It has been deleted since, so any that takes its place is new.
            Err(Error::Denied(_)) => return Ok(Twin::Readable),
            findings => findings?,
        };
        if findings.health(Silent::HasNothing).is_readable() {
            Ok(Twin::Readable)
        } else if findings.health(Silent::HasAll).is_readable() {
            Err(Error::unavailable("too few nodes say whether they still have this blob"))
        } else {
            Ok(Twin::Lost(findings.stripes[0]))
        }
    }

    async fn findings(self: &Arc<Self>, id: ContentId) -> Result<Findings> {
        let blob = self.find(id).await?;
        let stripes = Vec::from_iter(blob.stripes.iter().map(|certified| certified.stripe.id));
        let mut volumes = BTreeMap::<_, StripeSet>::new();
        for id in &stripes {
            volumes.entry(id.volume).or_default().insert(id.number);
        }
        let fleet = self.view()?.fleet;
        let audits = volumes.into_iter().map(async |(volume, stripes)| {
            let nodes = fleet.seats(volume).iter().flat_map(Seat::nodes);
            let living = nodes.filter(|&node| !fleet.member(node).is_dead()).collect();
            (volume, self.audit(&fleet, living, Survey { volume, stripes }, AUDIT_WITHIN).await)
        });
        let holdings = join_all(audits).await.into_iter().collect();
        Ok(Findings { fleet, stripes, holdings })
    }
}

impl Findings {
    fn health(&self, silent: Silent) -> BlobHealth {
        BlobHealth {
            shards: self.fleet.code.shards(),
            needed: self.fleet.code.rows(),
            stripes: self.stripes.iter().map(|&id| self.judge(id, silent)).collect(),
        }
    }

    fn judge(&self, id: StripeId, silent: Silent) -> StripeHealth {
        let has = |node, shard, axis| match self.holdings[&id.volume].lacks(node, shard, axis) {
            Some(lacks) => !lacks.contains(id.number),
            None => silent == Silent::HasAll && !self.fleet.member(node).is_dead(),
        };
        let seats = || (0..).map(Shard).zip(self.fleet.seats(id.volume));
        let complete =
            seats().filter(|(shard, seat)| Axis::BOTH.iter().all(|&a| has(seat.holder, *shard, a)));
        let readable = seats()
            .filter(|(shard, seat)| seat.nodes().any(|node| has(node, *shard, Axis::Primary)));
        StripeHealth { complete: complete.count(), readable: readable.count() }
    }
}
