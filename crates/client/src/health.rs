//! Asking the nodes how much they have of one blob, or of one upload.
//!
//! A stripe is *readable* on n − 2f shards, and *safe* on n − f. [`Findings::primaries`] is the one
//! count of them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
    time::Duration,
};

use futures::future::{OptionFuture, join_all};
use protocol::{
    Axis, Blob, Cause, ContentId, NodeId, Shard, StripeId, StripeSet, Volume,
    catalog::{CommittedBlob, Duplicate},
    fleet::{Assignment, Fleet},
    report::{BlobHealth, StripeHealth},
    to_coordinator::Lookup,
};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Error, Result,
    audit::{AUDIT_WITHIN, Age, Holdings, Until},
    failures::NodeFailures,
    with_retries,
};

/// Each check of a blob's health calls every node, on the links that reads use. This many at once
/// leave nearly all of a link's places to those.
pub const CHECKS_AT_ONCE: usize = 16;

/// One request has the nodes read so many stripes at first, and twice as many at each step,
const FIRST_READ: usize = 4;
/// until this time is up. A step that takes much longer than all before it would time out.
const READ_FOR: Duration = Duration::from_secs(1);

/// What the nodes have said of some stripes.
struct Findings<'a> {
    fleet: &'a Fleet,
    stripes: Vec<StripeId>,
    holdings: BTreeMap<Volume, Holdings>,
}

/// Stripes that can't be read now.
pub struct Unreadable {
    pub stripes: BTreeSet<StripeId>,
    /// The nodes that were taken to have nothing because their reads fail.
    pub failing: BTreeSet<NodeId>,
}

/// What is assumed of a living node that gave no answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Silent {
    HasNothing,
    HasAll,
}

impl Client {
    /// Goes by the nodes' indexes.
    pub async fn health(self: &Arc<Self>, id: ContentId) -> Result<BlobHealth> {
        self.health_after(id, None).await
    }

    /// The nodes first read the blob for a few seconds from the stripe `read_from`, and so learn of any rot there.
    pub async fn health_after(
        self: &Arc<Self>,
        id: ContentId,
        read_from: Option<usize>,
    ) -> Result<BlobHealth> {
        let stripes = match self.find(id).await {
            // That is an answer, on which `put` sends the bytes again.
            Err(Error::Unavailable(_, why)) if why == Blob::GIVEN_UP => {
                let code = self.view()?.fleet.code;
                let stripes = vec![StripeHealth { complete: 0, readable: 0 }];
                let (shards, needed) = (code.shards(), code.quorum().to_read());
                return Ok(BlobHealth { shards, needed, stripes, read_to: read_from });
            }
            // As `status` is, this is needed most when too few nodes are up to vouch for anything.
            Err(unvouched @ Error::Unavailable(Cause::Nodes, _)) => {
                stripes_of(&self.call(&Lookup(id)).await?.ok_or(unvouched)?.into())
            }
            found => stripes_of(&*found?),
        };
        let place = self.health_checks.take(1).await?;
        let (client, fleet) = (self.clone(), self.view()?.fleet);
        // It keeps its place until the nodes have answered, even if nobody waits for it.
        let check = async move {
            let _place = place;
            let read = read_from.map(|from| client.read_safe_stripes(&fleet, &stripes, from));
            let read_to = OptionFuture::from(read).await;
            let findings =
                client.findings(&fleet, stripes, Age::Stored, Until::AllHaveAnswered).await;
            let stripes = findings.stripes.iter().map(|&id| findings.health(id)).collect();
            let (shards, needed) = (fleet.code.shards(), fleet.code.quorum().to_read());
            BlobHealth { shards, needed, stripes, read_to }
        };
        Ok(host::spawn(check).await?)
    }

    /// Gives the first stripe from `from` on that the nodes have not read and found safe.
    async fn read_safe_stripes(&self, fleet: &Fleet, stripes: &[StripeId], from: usize) -> usize {
        let (began, needed) = (Instant::now(), fleet.code.quorum().to_write());
        let (mut at, mut count) = (from.min(stripes.len()), FIRST_READ);
        while at < stripes.len() && began.elapsed() < READ_FOR {
            let step = &stripes[at..stripes.len().min(at + count)];
            let found = self.findings(fleet, step.into(), Age::Rival, Until::Whole(needed)).await;
            let safe =
                step.iter().take_while(|&&id| found.is_on(needed, id, Silent::HasNothing)).count();
            (at, count) = (at + safe, 2 * count);
            if safe < step.len() {
                break;
            }
        }
        at
    }

    /// Judges whether a blob can be read, and fails if too few nodes say.
    pub async fn examine(self: &Arc<Self>, id: ContentId) -> Result<Duplicate> {
        self.verdict_on(&self.current_stripes(id).await?).await
    }

    /// Chooses between a blob's stripes and those of an upload that repeats it. The old ones stay
    /// if the nodes read enough of them to be safe, or if they can be read and the fresh ones are no safer.
    pub(crate) async fn choose_copy(&self, id: ContentId, fresh: &[StripeId]) -> Result<Duplicate> {
        let old = self.current_stripes(id).await?;
        // The nodes are asked anew after each switch, but the editor's own bytes are at hand.
        let read = timeout(AUDIT_WITHIN, self.unsafe_among(&old, Age::Rival, Silent::HasNothing));
        if read.await.ok().transpose()?.is_some_and(|weak| weak.is_empty()) {
            return Ok(Duplicate::Readable);
        }
        // In an emergency no upload is committed unless it is safe.
        if self.is_emergency()?
            || self.unsafe_among(fresh, Age::Fresh, Silent::HasNothing).await?.is_empty()
        {
            return Ok(Duplicate::Lost(old[0]));
        }
        self.verdict_on(&old).await
    }

    /// Whether the nodes say that they have enough of the stripes that a commit has certified.
    pub(crate) async fn is_still_readable(&self, committed: &CommittedBlob) -> bool {
        let stripes = committed.certificate.iter().flat_map(|it| &it.stripes);
        let stripes = Vec::from_iter(stripes.map(|it| it.stripe.id));
        matches!(self.verdict_on(&stripes).await, Ok(Duplicate::Readable))
    }

    /// For a blob that has just been committed, by an upload whose own check is old.
    pub(crate) async fn check_has_survived(&self, id: ContentId) -> Result<()> {
        if let Duplicate::Lost(_) = self.verdict_on(&self.current_stripes(id).await?).await? {
            let why = "some of the upload was lost while it waited for the ledger; send it again";
            return Err(Error::unavailable(Cause::Nodes, why));
        }
        self.check_is_safe(id).await
    }

    /// Fails in an emergency, if the blob would not outlast the loss of f more shards.
    pub(crate) async fn check_is_safe(&self, id: ContentId) -> Result<()> {
        let fleet = self.view()?.fleet;
        if self.is_emergency()? || fleet.volumes().any(|it| self.is_away(&fleet, it)) {
            let stripes = self.current_stripes(id).await?;
            if !self.unsafe_among(&stripes, Age::Stored, Silent::HasNothing).await?.is_empty() {
                let why =
                    "the blob is on too few shards to be safe; upload it again, or wait for repair";
                return Err(Error::unavailable(Cause::Nodes, why));
            }
        }
        Ok(())
    }

    /// It has none if it has been deleted since. Any blob that takes its place is new.
    async fn current_stripes(&self, id: ContentId) -> Result<Vec<StripeId>> {
        with_retries(|| self.refresh_view()).await?;
        Ok(with_retries(|| self.look_again(id)).await?.as_deref().map_or(vec![], stripes_of))
    }

    async fn verdict_on(&self, stripes: &[StripeId]) -> Result<Duplicate> {
        let (_, lost) = self.lost_among(stripes, Age::Stored).await?;
        Ok(if lost.stripes.is_empty() { Duplicate::Readable } else { Duplicate::Lost(stripes[0]) })
    }

    /// Whether a loss has been reported, or the fleet is beyond f. Otherwise what was certified
    /// can be counted on.
    pub(crate) fn is_emergency(&self) -> Result<bool> {
        Ok(self.session.knows_of_losses() || self.margin_of(&self.view()?.fleet) < 0)
    }

    /// The stripes that would not outlast the loss of f more shards.
    pub(crate) async fn unsafe_among(
        &self,
        stripes: &[StripeId],
        age: Age,
        silent: Silent,
    ) -> Result<BTreeSet<StripeId>> {
        loop {
            let fleet = self.view()?.fleet;
            let needed = fleet.code.quorum().to_write();
            let findings = self.findings(&fleet, stripes.into(), age, Until::Whole(needed)).await;
            let weak = stripes.iter().copied().filter(|&id| !findings.is_on(needed, id, silent));
            let weak = BTreeSet::from_iter(weak);
            if weak.is_empty() || !self.has_switched_since(&fleet).await {
                return Ok(weak);
            }
        }
    }

    /// The stripes that can't be read, and the view that the nodes were asked by. They are always
    /// asked, since a disk that is only a little old passes for current.
    pub(crate) async fn lost_among(
        &self,
        stripes: &[StripeId],
        age: Age,
    ) -> Result<(Arc<Fleet>, Unreadable)> {
        // Any switch raises doubt, but within f it is no more reason to distrust silence than before.
        // Nodes that can't be called are not slow, and count before the ledger has found them dead.
        let is_suspect = |fleet: &Fleet, volume| {
            let is_down = |node, _| self.reading.member(fleet.member(node)).is_down();
            fleet.is_in_doubt(volume) && fleet.margin_without(is_down) < 0
        };
        self.lost_or_suspect(stripes, age, is_suspect).await
    }

    /// The same, with another rule for the volumes in which silence is a reason to fail.
    pub(crate) async fn lost_or_suspect(
        &self,
        stripes: &[StripeId],
        age: Age,
        is_suspect: impl Fn(&Fleet, Volume) -> bool + Copy,
    ) -> Result<(Arc<Fleet>, Unreadable)> {
        loop {
            let fleet = self.view()?.fleet;
            let lost = self.lost_in(&fleet, stripes, age, is_suspect).await;
            if lost.as_ref().is_ok_and(|lost| lost.stripes.is_empty())
                || !self.has_switched_since(&fleet).await
            {
                return Ok((fleet, lost?));
            }
        }
    }

    async fn lost_in(
        &self,
        fleet: &Fleet,
        stripes: &[StripeId],
        age: Age,
        is_suspect: impl Fn(&Fleet, Volume) -> bool + Copy,
    ) -> Result<Unreadable> {
        let until = Until::Whole(fleet.code.quorum().to_read());
        let findings = self.findings(fleet, stripes.into(), age, until).await;
        let mut lost = BTreeSet::from_iter(findings.stripes.iter().copied());
        lost.retain(|&id| !findings.is_readable(id, Silent::HasNothing));
        let mut suspects = BTreeSet::from_iter(lost.iter().map(|id| id.volume));
        suspects.retain(|&volume| is_suspect(fleet, volume));
        lost.retain(|&id| suspects.contains(&id.volume) || !findings.shows_no_harm(id));
        if let Some(id) = lost.iter().find(|&&id| findings.is_readable(id, Silent::HasAll)) {
            let nodes = fleet.assignments(id.volume).iter().flat_map(Assignment::nodes);
            let silent = nodes.filter(|&node| !findings.holdings[&id.volume].has_answered(node));
            let outcome = "too few nodes say whether they still have the bytes";
            let silent = NodeFailures::from_iter(silent.map(|node| (node, "no answer")));
            return Err(silent.into_error(fleet, outcome));
        }
        let failing = findings.holdings.values().flat_map(Holdings::failing_reads).collect();
        Ok(Unreadable { stripes: lost, failing })
    }

    async fn findings<'a>(
        &self,
        fleet: &'a Fleet,
        stripes: Vec<StripeId>,
        age: Age,
        until: Until,
    ) -> Findings<'a> {
        let mut volumes = BTreeMap::<_, StripeSet>::new();
        for id in &stripes {
            volumes.entry(id.volume).or_default().insert(id.number);
        }
        let is_beyond_f = LazyLock::new(|| fleet.margin() < 0);
        let audits = volumes.into_iter().map(async |(volume, stripes)| {
            // Dead means only that no coordinator has heard it, and beyond f that may be their fault.
            let asks_all = fleet.is_in_doubt(volume) && *is_beyond_f;
            let nodes = fleet.assignments(volume).iter().flat_map(Assignment::nodes);
            let asked = nodes.filter(|&node| asks_all || !fleet.member(node).is_dead()).collect();
            (volume, self.audit(fleet, asked, volume, &stripes, age, until).await)
        });
        let holdings = join_all(audits).await.into_iter().collect();
        Findings { fleet, stripes, holdings }
    }
}

pub fn stripes_of(blob: &Blob) -> Vec<StripeId> {
    blob.stripes.iter().map(|certified| certified.stripe.id).collect()
}

impl Findings<'_> {
    fn is_readable(&self, id: StripeId, silent: Silent) -> bool {
        self.is_on(self.fleet.code.quorum().to_read(), id, silent)
    }

    fn is_on(&self, shards: usize, id: StripeId, silent: Silent) -> bool {
        self.holdings[&id.volume].whole() >= shards
            || self.primaries(id, silent).take(shards).count() == shards
    }

    /// Nodes that are only slow to answer are no reason to refuse anything, within f.
    fn shows_no_harm(&self, id: StripeId) -> bool {
        self.is_on(self.fleet.code.quorum().to_write(), id, Silent::HasAll)
    }

    fn health(&self, id: StripeId) -> StripeHealth {
        let silent = Silent::HasNothing;
        let complete = self.assignments(id).filter(|&(shard, assignment)| {
            self.fleet
                .code
                .axes()
                .iter()
                .all(|&axis| self.has(assignment.holder, id, shard, axis, silent))
        });
        StripeHealth { complete: complete.count(), readable: self.primaries(id, silent).count() }
    }

    /// The shards whose primary some node has.
    fn primaries(&self, id: StripeId, silent: Silent) -> impl Iterator<Item = Shard> {
        self.assignments(id).filter_map(move |(shard, assignment)| {
            let has = |node| self.has(node, id, shard, Axis::Primary, silent);
            assignment.nodes().any(has).then_some(shard)
        })
    }

    fn assignments(&self, id: StripeId) -> impl Iterator<Item = (Shard, &Assignment)> {
        (0..).map(Shard).zip(self.fleet.assignments(id.volume))
    }

    fn has(&self, node: NodeId, id: StripeId, shard: Shard, axis: Axis, silent: Silent) -> bool {
        match self.holdings[&id.volume].lacks(node, shard, axis) {
            Some(lacks) => !lacks.contains(id.number),
            None => silent == Silent::HasAll && !self.fleet.member(node).is_dead(),
        }
    }
}
