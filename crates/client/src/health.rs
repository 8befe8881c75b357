//! Asking the nodes how much they have of one blob, or of one upload.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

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

/// Any large change is in doubt. Within f the prompt nodes settle it, so a frozen one isn't
/// waited for at first.
const GLANCE: Duration = Duration::from_millis(250);

/// What the living nodes have said of some stripes.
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
        let findings = self.findings(self.stripes_of(id).await?, AUDIT_WITHIN).await?;
        let code = findings.fleet.code;
        let stripes = findings.stripes.iter().map(|&id| findings.judge(id, Silent::HasNothing));
        Ok(BlobHealth { shards: code.shards(), needed: code.rows(), stripes: stripes.collect() })
    }

    /// Judges the blob that an upload or a copy repeats. A guess either way could do harm: it
    /// would throw away the only good copy, or cut off those who are reading a sound one.
    pub async fn examine(self: &Arc<Self>, id: ContentId) -> Result<Twin> {
        self.found.forget(id);
        self.refresh_view().await?;
        let stripes = match self.stripes_of(id).await {
            // It has been deleted since, so any that takes its place is new.
            Err(Error::Denied(_)) => return Ok(Twin::Readable),
            stripes => stripes?,
        };
        let lost = self.lost_among(&stripes).await?;
        Ok(if lost.is_empty() { Twin::Readable } else { Twin::Lost(stripes[0]) })
    }

    /// The stripes that can't be read. No node is asked about a volume that is not in doubt.
    pub(crate) async fn lost_among(&self, stripes: &[StripeId]) -> Result<BTreeSet<StripeId>> {
        let fleet = self.view()?.fleet;
        let in_doubt = BTreeSet::from_iter(fleet.volumes().filter(|&v| fleet.is_in_doubt(v)));
        let suspects = stripes.iter().copied().filter(|id| in_doubt.contains(&id.volume));
        let glance = self.findings(suspects.collect(), GLANCE).await?;
        let suspects = glance.unreadable(Silent::HasNothing);
        let findings = self.findings(suspects.collect(), AUDIT_WITHIN).await?;
        if findings.unreadable(Silent::HasNothing).ne(findings.unreadable(Silent::HasAll)) {
            return Err(Error::unavailable("too few nodes say whether they still have the bytes"));
        }
        Ok(findings.unreadable(Silent::HasAll).collect())
    }

    async fn stripes_of(self: &Arc<Self>, id: ContentId) -> Result<Vec<StripeId>> {
        Ok(self.find(id).await?.stripes.iter().map(|certified| certified.stripe.id).collect())
    }

    async fn findings(&self, stripes: Vec<StripeId>, patience: Duration) -> Result<Findings> {
        let mut volumes = BTreeMap::<_, StripeSet>::new();
        for id in &stripes {
            volumes.entry(id.volume).or_default().insert(id.number);
        }
        let fleet = self.view()?.fleet;
        let audits = volumes.into_iter().map(async |(volume, stripes)| {
            let nodes = fleet.seats(volume).iter().flat_map(Seat::nodes);
            let living = nodes.filter(|&node| !fleet.member(node).is_dead()).collect();
            (volume, self.audit(&fleet, living, Survey { volume, stripes }, patience).await)
        });
        let holdings = join_all(audits).await.into_iter().collect();
        Ok(Findings { fleet, stripes, holdings })
    }
}

impl Findings {
    fn unreadable(&self, silent: Silent) -> impl Iterator<Item = StripeId> {
        let needed = self.fleet.code.rows();
        self.stripes.iter().copied().filter(move |&id| self.judge(id, silent).readable < needed)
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
