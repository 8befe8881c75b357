//! Recovers a lost or restored ledger from what the nodes hold.
//!
//! Nodes can't tell a certified stripe from one that wasn't, so every stripe that can be read is
//! kept, and is [given a quorum](mend). One that can't may be a certified stripe whose other slivers
//! are on a node that is away. So it stops the recovery until the operator gives it up, and so does
//! a [list that lacks too many nodes](coverage). A node that was away can't join the recovered ledger
//! with its data ([`protocol::History::missed`]), and so deletes nothing for it.
//!
//! It goes through the [stages](Stage) a page at a time. Each page is a transaction that also saves
//! the place, so memory holds one page, and a run that is killed loses one page.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod blobs;
mod coverage;
mod edits;
mod fleet;
mod mend;
mod nodes;
mod progress;
mod roots;
mod scan;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use client::Client;
use futures::future::try_join_all;
use ledger::Remains;
use protocol::{
    CommitNumber, ContentId, Extent, Lease, Notary, Secrets, StripeId, Volume,
    catalog::BlobReferences,
    edits::RowId,
    fleet::{Fleet, Settings},
    to_coordinator::View,
};
use serde::Serialize;
use wire::Network;

pub use crate::progress::Abandoned;
use crate::{
    edits::Record,
    nodes::Nodes,
    progress::{Progress, Stage},
    scan::Scanner,
};

/// Blocks that are skipped above the highest that anything is known of, since a gateway that was
/// cut off may still use its leases.
const BLOCKS_SKIPPED: u32 = 1024;

/// A page of one volume waits for the slowest of its disks, so several are scanned side by side.
const VOLUMES_AT_ONCE: usize = 8;

/// A page of these may be gigabytes to send, and one that is interrupted is sent again.
const MENDED_A_PAGE: usize = 128;

pub struct Config {
    pub ledger: String,
    /// The address of every node that has data.
    pub nodes: Vec<String>,
    /// For when no backup has them.
    pub settings: Settings,
    pub consent: Consent,
}

/// What the operator lets a rebuild give up.
pub struct Consent {
    pub fragments: bool,
    /// Those in which to go on though more than f shards are missing.
    pub volumes: Vec<Volume>,
    /// Those that are newer than the backup, and that the nodes' record lacks.
    pub edits: bool,
    /// Gets a line for each thing that the rebuild does without or gives up, before it does.
    pub tell: Box<dyn Fn(String) + Send + Sync>,
}

impl Default for Consent {
    fn default() -> Consent {
        Consent { fragments: false, volumes: vec![], edits: false, tell: Box::new(drop) }
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub blobs: u64,
    pub bytes: u64,
    /// No blob needs them. They expire as an unfinished upload does.
    pub spare_stripes: u64,
    pub abandoned_fragments: u64,
    pub abandoned: Abandoned,
    /// Those that were listed, but have never joined a cluster.
    pub empty_nodes: Vec<String>,
    /// It went on from an earlier run.
    pub resumed: bool,
    /// Some edits of buckets, names, holds or tokens were in neither the backup nor the record.
    pub lacks_edits: bool,
}

/// Where a rebuild is, for people.
#[derive(Clone, Copy, Debug)]
pub struct Status {
    /// From 1 to [`Status::STAGES`].
    pub stage: usize,
    pub doing: &'static str,
    pub done: u64,
    /// An estimate, and zero for a stage that is one step.
    pub total: u64,
}

impl Status {
    pub const STAGES: usize = 7;
}

/// `show` is called before each page.
pub async fn recover(
    config: Config,
    secrets: &Secrets,
    mut show: impl FnMut(Status),
) -> Result<Report> {
    let mut rebuild = Rebuild::open(config, secrets).await?;
    loop {
        show(rebuild.status());
        if rebuild.progress.stage == Stage::Finishing {
            return rebuild.finish().await;
        }
        rebuild.progress = rebuild.step().await?;
    }
}

struct Rebuild {
    remains: Remains,
    nodes: Nodes,
    client: Arc<Client>,
    /// The new fleet, until the ledger has it.
    founding: Option<Fleet>,
    /// With which its history begins.
    commit_number: CommitNumber,
    progress: Progress,
    /// About how many stripes a page has.
    page: usize,
    consent: Consent,
    resumed: bool,
}

impl Rebuild {
    async fn open(config: Config, secrets: &Secrets) -> Result<Rebuild> {
        let network = Network::new(secrets);
        let mut remains = Remains::open(&config.ledger).await?;
        let mut nodes = Nodes::at(&network, &config.nodes).await?;
        let earlier = remains.progress::<Progress>()?;
        // What was given up for this very list needs no leave again.
        let have_passed = earlier
            .as_ref()
            .is_some_and(|it| it.stage.follows_the_scan() && it.nodes == nodes.fingerprints());
        let earlier = earlier.and_then(|it| it.resume(nodes.fingerprints()));
        let (resumed, mut progress) = (
            earlier.is_some(),
            earlier.unwrap_or_else(|| Progress::new(&nodes, coverage::presume(&nodes, &remains))),
        );
        nodes.high_water_mark = progress.high_water_mark;

        let (mut fleet, commit_number) =
            fleet::recover(&nodes, &progress, &remains, config.settings, secrets)?;
        let is_waived = |volume| have_passed || config.consent.volumes.contains(&volume);
        let absent = coverage::check(&nodes, &remains, &progress.presumed, is_waived)?;
        let empty = nodes.empty.iter().map(|it| format!("Going on without {it}, which is empty"));
        empty.chain(absent).for_each(&config.consent.tell);
        if !resumed {
            remains.start_over(&progress).await?;
        }
        if !progress.has_edits {
            let backup = remains.fleet.as_ref().filter(|it| it.cluster == fleet.cluster);
            let current = secrets.accepted().iter().map(|it| Notary::new(it).public_key());
            let keys = backup.iter().flat_map(|it| it.keys.clone()).chain(current).collect();
            let has_backup = backup.is_some();
            let record = Record::collect(&nodes, &mut remains, keys, &progress).await?;
            (progress.gap, progress.has_edits) = (record.check(has_backup, &config.consent)?, true);
            progress.retired = record.retired();
            if !progress.retired.is_empty() {
                // Once more, so that those nodes get no slices.
                (fleet, _) = fleet::recover(&nodes, &progress, &remains, config.settings, secrets)?;
            }
        }
        fleet.allow_for_fetching_edits(remains.edits_bytes().await?);
        let client = Client::new(network, &[], 1 << 30);
        client.assume(View {
            commit_number,
            fleet: Arc::new(fleet.clone()),
            access: Arc::default(),
        });
        Ok(Rebuild {
            remains,
            nodes,
            client,
            page: 2 * fleet.settings.page_size.extents(),
            founding: Some(fleet),
            commit_number,
            progress,
            consent: config.consent,
            resumed,
        })
    }

    fn status(&self) -> Status {
        let Progress { done, stripes, manifests, fragments, blobs, flawed, .. } = self.progress;
        let (stage, doing, total) = match self.progress.stage {
            Stage::Scanning(_) => (1, "listing the nodes' stripes", self.nodes.stripes()),
            Stage::Indexing => (2, "indexing them", 0),
            Stage::Renumbering(_) => (3, "parting stripes that have one number", flawed),
            Stage::Clearing => (3, "clearing the ledger", 0),
            Stage::Mending(_) => (4, "mending weak stripes", flawed),
            Stage::Assembling(_) => (4, "putting blobs together", manifests),
            Stage::KeepingSpares(_) => (5, "keeping the other stripes", stripes + fragments),
            Stage::Replaying(_) => (6, "replaying the edits since the backup", 0),
            Stage::Pruning(_) => (6, "forgetting deleted blobs", blobs),
            Stage::Finishing => (7, "finishing", 0),
        };
        Status { stage, doing, done, total }
    }

    /// Does one page, and gives the progress that was saved with it.
    async fn step(&mut self) -> Result<Progress> {
        let stage = self.progress.stage.clone();
        if !matches!(stage, Stage::Scanning(_)) {
            self.check_fragments()?;
        }
        if stage.follows_the_scan() {
            self.take_over().await?;
        }
        match stage {
            Stage::Scanning(places) => self.scan(places).await.context("run it again to go on"),
            Stage::Indexing => {
                let renumbering = self.progress.has_rivals.then_some(Stage::Renumbering(None));
                let progress =
                    self.progress.advanced(0, None, renumbering.unwrap_or(Stage::Clearing));
                self.remains.index_roots(&progress).await?;
                Ok(progress)
            }
            Stage::Renumbering(after) => self.renumber(after).await,
            Stage::Clearing => self.clear().await,
            Stage::Mending(after) => self.mend(after).await,
            Stage::Assembling(after) => self.assemble(after).await,
            Stage::KeepingSpares(after) => self.keep_spares(after).await,
            Stage::Replaying(after) => self.replay(after).await,
            Stage::Pruning(after) => self.prune(after).await,
            Stage::Finishing => Ok(self.progress.clone()),
        }
    }

    async fn scan(&mut self, mut places: BTreeMap<Volume, Extent>) -> Result<Progress> {
        let scanner = &Scanner { nodes: &self.nodes, client: self.client.clone(), page: self.page };
        let begun = Vec::from_iter(std::iter::from_fn(|| places.pop_first()).take(VOLUMES_AT_ONCE));
        let scans =
            try_join_all(begun.iter().map(|&(volume, from)| scanner.scan(volume, from))).await?;
        let (pages, nexts): (Vec<_>, Vec<_>) = scans.into_iter().unzip();
        places.extend(
            begun.iter().zip(nexts).filter_map(|(&(volume, _), next)| Some((volume, next?))),
        );

        let count = pages.iter().map(|page| page.stripes.len()).sum();
        let same = (!places.is_empty()).then_some(Stage::Scanning(places));
        let mut progress = self.progress.advanced(count, same, Stage::Indexing);
        pages.iter().for_each(|page| progress.count(page));
        self.remains.collect(&pages, &progress).await?;
        Ok(progress)
    }

    /// Once the ledger has been cleared, they have been given up.
    fn check_fragments(&self) -> Result<()> {
        let is_undecided = matches!(
            self.progress.stage,
            Stage::Indexing | Stage::Renumbering(_) | Stage::Clearing
        );
        match self.progress.some_fragment {
            Some(example) if is_undecided && !self.consent.fragments => bail!(
                "{} stripes, such as {example}, have too few slivers on these nodes to be read. Either \
                 a node is missing from the list, or they are left from uploads that failed. If every \
                 node that still has data is listed, --abandon-fragments goes on, and deletes them",
                self.progress.fragments,
            ),
            _ => Ok(()),
        }
    }

    async fn take_over(&mut self) -> Result<()> {
        if let Some(fleet) = self.founding.take() {
            self.remains.take_over(fleet, self.commit_number, &self.progress).await?;
        }
        Ok(())
    }

    /// No gateway has had this block, nor any above it.
    fn unused_block(&self) -> u32 {
        self.progress.last_block.max(self.remains.last_block).saturating_add(BLOCKS_SKIPPED)
    }

    /// Either of two stripes with one number may be the certified one, so both are kept.
    async fn renumber(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Renumbering(Some(last.found.stripe.id)));
        let mut progress = self.progress.advanced(flawed.len(), same, Stage::Clearing);
        let (quorum, mut copies) = (self.nodes.high_water_mark.code.quorum(), vec![]);
        for (nth, rival) in (0..).zip(flawed.into_iter().flat_map(|it| it.rivals)) {
            let old @ StripeId { volume, .. } = rival.stripe.id;
            let number = Lease { volume, block: self.unused_block() }.extent(nth).stripe(0);
            let new = StripeId { volume, number };
            // Also if it fails, since some nodes may have taken it.
            progress.last_block = Lease::of(new).block;
            match mend::renumber(&self.client, quorum, rival, new).await {
                Ok(copy) => copies.push(copy),
                Err(why) => {
                    let what = format!(
                        "another stripe with the number {old}, which can't be copied ({why:#})"
                    );
                    // Leave to drop fragments is not enough: a fleet always needs that, and the
                    // fault may pass.
                    ensure!(
                        self.consent.volumes.contains(&volume),
                        "there is {what}. Run it again, or give that up with --abandon-volumes {volume}"
                    );
                    (self.consent.tell)(format!("Giving up {what}"));
                    progress.fragments += 1;
                }
            }
        }
        copies.iter().for_each(|copy| progress.count(copy));
        self.remains.collect(&copies, &progress).await?;
        Ok(progress)
    }

    async fn clear(&mut self) -> Result<Progress> {
        let mut progress = self.progress.advanced(0, None, Stage::Mending(None));
        progress.cleared = self.remains.commit_number;
        self.remains.clear(self.unused_block(), &progress).await?;
        Ok(progress)
    }

    async fn mend(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Mending(Some(last.found.stripe.id)));
        let mut progress = self.progress.advanced(flawed.len(), same, Stage::Assembling(None));

        let disputed = flawed.iter().filter(|it| it.has_strays).map(|it| it.found.stripe);
        let disputed = Vec::from_iter(disputed);
        for id in disputed.iter().map(|it| it.id) {
            (self.consent.tell)(format!(
                "Deleting another upload's slivers under the number of stripe {id}"
            ));
        }
        mend::drop_strays(&self.nodes, &disputed).await.context("run it again to go on")?;

        let quorum = self.nodes.high_water_mark.code.quorum();
        let weak = flawed.iter().map(|it| it.found).filter(|it| !it.has_quorum(quorum));
        // In a volume that lacks more than f shards that may be every stripe, which only the nodes
        // can repair in any useful time.
        let weak = weak.filter(|it| !self.consent.volumes.contains(&it.stripe.id.volume));
        let mended = mend::strengthen(&self.client, weak.collect()).await;
        for it in mended.iter().filter(|it| !it.has_quorum(quorum)) {
            (self.consent.tell)(format!(
                "Keeping stripe {} on only {} shards",
                it.stripe.id, it.shards
            ));
            progress.abandoned.weak_stripes += 1;
        }
        self.remains.note_mended(&mended, &progress).await?;
        Ok(progress)
    }

    async fn assemble(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let manifests = self.remains.manifests(after, self.page).await?;
        let same = manifests.last().map(|last| Stage::Assembling(Some(last.manifest.id)));
        let mut progress =
            self.progress.advanced(manifests.len(), same, Stage::KeepingSpares(None));
        let added = self.remains.add_blobs(&manifests, |candidates| {
            let assembled = blobs::assemble(&manifests, candidates);
            progress.blobs += assembled.blobs.len() as u64;
            progress.bytes += assembled.blobs.iter().map(|blob| blob.size).sum::<u64>();
            let mut incomplete = BTreeSet::from_iter(manifests.iter().map(|it| it.manifest.id));
            assembled.blobs.iter().for_each(|blob| _ = incomplete.remove(&blob.id));
            for id in &incomplete {
                (self.consent.tell)(format!("Giving up blob {id}, which lacks a stripe"));
            }
            progress.abandoned.incomplete_blobs += incomplete.len() as u64;
            progress.abandoned.note(incomplete.into_iter());
            (assembled, progress)
        });
        Ok(added.await?)
    }

    async fn keep_spares(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let (before, limit) = (&self.progress, VOLUMES_AT_ONCE * self.page);
        let extent_of = |id: &StripeId| (id.volume, id.number.extent());
        let added = self.remains.add_spares(after, limit, |ids, fragments, kept| {
            for extent in fragments.chunk_by(|a, b| extent_of(a) == extent_of(b)) {
                let names = Vec::from_iter(extent.iter().map(StripeId::to_string)).join(" ");
                (self.consent.tell)(format!("Giving up the fragments of stripes {names}"));
            }
            let same = ids.last().map(|&last| Stage::KeepingSpares(Some(last)));
            let progress = before.advanced(ids.len(), same, Stage::Replaying(None));
            Progress { spare_stripes: before.spare_stripes + kept, ..progress }
        });
        Ok(added.await?)
    }

    async fn replay(&mut self, after: Option<RowId>) -> Result<Progress> {
        let Progress { cleared, gap, .. } = self.progress;
        let replayed = self.remains.replay(cleared, after, gap, |ids| {
            let same = ids.last().map(|&last| Stage::Replaying(Some(last)));
            self.progress.advanced(ids.len(), same, Stage::Pruning(None))
        });
        Ok(replayed.await?)
    }

    async fn prune(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let pruned = self.remains.prune(self.progress.cleared, after, self.page, |ids, gone| {
            for BlobReferences { id, holds, names, .. } in gone {
                (self.consent.tell)(format!(
                    "Giving up the backup's blob {id}, with the names {names:?} and holds {holds:?}"
                ));
            }
            let same = ids.last().map(|&last| Stage::Pruning(Some(last)));
            let mut progress = self.progress.advanced(ids.len(), same, Stage::Finishing);
            progress.abandoned.backed_up_blobs += gone.len() as u64;
            progress.abandoned.note(gone.iter().map(|it| it.id));
            progress
        });
        Ok(pruned.await?)
    }

    async fn finish(mut self) -> Result<Report> {
        self.take_over().await?;
        mend::note_roots_checked(&self.nodes, self.commit_number).await;
        self.remains.finish().await?;
        let Progress { blobs, bytes, spare_stripes, fragments, abandoned, .. } = self.progress;
        Ok(Report {
            nodes: self.nodes.all.len(),
            blobs,
            bytes,
            spare_stripes,
            abandoned_fragments: fragments,
            abandoned,
            empty_nodes: self.nodes.empty,
            resumed: self.resumed,
            lacks_edits: self.progress.gap.is_some(),
        })
    }
}
