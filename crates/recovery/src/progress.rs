//! How far a rebuild has come. The ledger saves this with each page, and a later run goes on from it.

use std::collections::{BTreeMap, BTreeSet};

use ledger::Found;
use protocol::{
    CommitNumber, ContentId, Extent, HighWaterMark, Lease, Serial, StripeId, Volume, edits::RowId,
};
use serde::{Deserialize, Serialize};

use crate::{coverage::Presumed, nodes::Nodes};

#[derive(Clone, Serialize, Deserialize)]
pub struct Progress {
    /// The [fingerprints](Nodes::fingerprints) of the nodes that every page so far has included.
    pub nodes: BTreeSet<u64>,
    /// The newest among the nodes that it began with.
    pub high_water_mark: HighWaterMark,
    /// How many those had.
    pub volumes: usize,
    pub stage: Stage,
    /// How many stripes, manifests or blobs this stage has been through.
    pub done: u64,
    pub stripes: u64,
    pub manifests: u64,
    pub fragments: u64,
    pub some_fragment: Option<StripeId>,
    /// The highest block of any stripe or fragment.
    pub last_block: u32,
    /// The ledger's commit number just before it was cleared.
    pub cleared: CommitNumber,
    pub blobs: u64,
    pub bytes: u64,
    pub spare_stripes: u64,
    #[serde(default)]
    pub flawed: u64,
    #[serde(default)]
    pub abandoned: Abandoned,
    #[serde(default)]
    pub has_rivals: bool,
    /// Whether the nodes' record of edits has been collected and checked.
    #[serde(default)]
    pub has_edits: bool,
    /// The end of the last gap in it.
    #[serde(default)]
    pub gap: Option<RowId>,
    /// By the backup's committee, which is gone once the ledger has been taken over.
    #[serde(default)]
    pub presumed: Presumed,
    /// By the record of edits.
    #[serde(default)]
    pub retired: BTreeSet<Serial>,
}

/// What a rebuild has had to give up, apart from fragments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Abandoned {
    /// Blobs of which the nodes have the manifest, but not every stripe.
    pub incomplete_blobs: u64,
    /// The backup's blobs that the nodes don't have. Some may be among the incomplete too.
    pub backed_up_blobs: u64,
    /// The first of both.
    pub some_blobs: BTreeSet<ContentId>,
    /// Stripes that were kept, but could not be given a quorum.
    pub weak_stripes: u64,
}

impl Abandoned {
    const BLOBS_KEPT: usize = 100;

    pub fn note(&mut self, blobs: impl Iterator<Item = ContentId>) {
        self.some_blobs.extend(blobs.take(Self::BLOBS_KEPT - self.some_blobs.len()));
    }
}

/// In order, but that renumbering comes before clearing, mending after it, and replaying before
/// pruning. Each has the place from which its next page begins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Scanning(BTreeMap<Volume, Extent>),
    Indexing,
    Clearing,
    Assembling(Option<ContentId>),
    KeepingSpares(Option<StripeId>),
    Pruning(Option<ContentId>),
    Finishing,
    Mending(Option<StripeId>),
    Renumbering(Option<StripeId>),
    Replaying(Option<RowId>),
}

impl Stage {
    pub fn follows_the_scan(&self) -> bool {
        !matches!(self, Stage::Scanning(_) | Stage::Indexing)
    }
}

impl Progress {
    pub fn new(nodes: &Nodes, presumed: Presumed) -> Progress {
        Progress {
            nodes: nodes.fingerprints(),
            high_water_mark: nodes.high_water_mark,
            volumes: nodes.volumes().last().map_or(0, |last| last.index() + 1),
            stage: Stage::Scanning(nodes.volumes().into_iter().map(|it| (it, Extent(0))).collect()),
            done: 0,
            stripes: 0,
            manifests: 0,
            fragments: 0,
            some_fragment: None,
            last_block: 0,
            cleared: CommitNumber(0),
            blobs: 0,
            bytes: 0,
            spare_stripes: 0,
            flawed: 0,
            abandoned: Abandoned::default(),
            has_rivals: false,
            has_edits: false,
            gap: None,
            presumed,
            retired: BTreeSet::new(),
        }
    }

    /// Goes on with these nodes, unless one of them may have stripes that the pages so far lack.
    /// Fewer will do, since one disk among thousands may well fail during a rebuild.
    pub fn resume(self, nodes: BTreeSet<u64>) -> Option<Progress> {
        nodes.is_subset(&self.nodes).then_some(Progress { nodes, ..self })
    }

    pub fn count(&mut self, page: &Found) {
        self.stripes += page.stripes.len() as u64;
        self.manifests += page.manifests.len() as u64;
        self.flawed += page.flawed.len() as u64;
        self.has_rivals |= page.flawed.iter().any(|it| !it.rivals.is_empty());
        self.fragments += page.fragments.len() as u64;
        self.some_fragment = self.some_fragment.or(page.fragments.first().copied());
        let ids = page.stripes.iter().map(|found| &found.stripe.id).chain(&page.fragments);
        self.last_block = ids.map(|&id| Lease::of(id).block).fold(self.last_block, u32::max);
    }

    /// After a page of so many things, with the stage from which to go on, or else the next.
    pub fn advanced(&self, by: usize, same: Option<Stage>, next: Stage) -> Progress {
        match same {
            Some(stage) => Progress { stage, done: self.done + by as u64, ..self.clone() },
            None => Progress { stage: next, done: 0, ..self.clone() },
        }
    }
}
