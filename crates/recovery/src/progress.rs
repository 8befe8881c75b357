//! How far a rebuild has come. The ledger saves this with each page, and a later run goes on from it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use ledger::Found;
use protocol::{
    CommitNumber, ContentId, DiskId, Extent, HighWaterMark, Lease, PublicKey, Serial, Spared,
    Stripe, StripeId, Volume,
    catalog::Name,
    edits::{Enrolled, RowId},
    fleet::{Member, Setting},
};
use serde::{Deserialize, Serialize};

use crate::{
    conflicts::Verdicts,
    coverage::Presumed,
    nodes::{Node, Nodes},
};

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
    /// The [sources](crate::retired::sources). A run of a version that knew of none is not resumed.
    #[serde(default)]
    pub sources: Option<BTreeSet<String>>,
    /// Those that have a stripe that is too weak without them.
    #[serde(default)]
    pub weak_volumes: BTreeSet<Volume>,
    /// It was refused for what the scan had found.
    #[serde(default)]
    pub is_refused: bool,
    /// How many blobs have a hold or a name, and can't be put together.
    #[serde(default)]
    pub missing_blobs: u64,
    #[serde(default)]
    pub some_missing_blob: Option<ContentId>,
    #[serde(default)]
    pub spared: Spared,
    /// The times whose edits it goes on without, for people.
    #[serde(default)]
    pub lacks_edits: Option<String>,
    /// Some node has a record of edits, or the ledger was a backup.
    #[serde(default)]
    pub has_a_record: bool,
    /// The record has no gap, and no volume lacks more than f shards. So it has every confirmed edit.
    #[serde(default)]
    pub has_every_edit: bool,
    /// Rows that a later rebuild has [bypassed](crate::histories::Bypassed).
    #[serde(default)]
    pub bypassed: Vec<Range<RowId>>,
    /// Those by which the record was believed.
    #[serde(default)]
    pub keys: Vec<PublicKey>,
    /// So many shards of the first volume are missing that the last edits may be on no listed node.
    #[serde(default)]
    pub may_lack_last_edits: bool,
    /// No older token stands, since it may have been revoked in rows that are missing.
    #[serde(default)]
    pub tokens_from: Option<RowId>,
    /// The operator has let it go on without nodes that may have the only copy of something.
    #[serde(default)]
    pub is_short: bool,
    /// Each row of the record follows the one before it.
    #[serde(default)]
    pub is_one_history: bool,
    /// Rows whose conditions are to be judged again, since nothing attests them.
    #[serde(default)]
    pub unattested: BTreeSet<RowId>,
    /// Those of their edits whose conditions are false.
    #[serde(default)]
    pub refuted: BTreeSet<(RowId, Name)>,
    /// Rows that no node has, with a hold that was made before the rollback check.
    #[serde(default)]
    pub unanswered: BTreeSet<RowId>,
    /// Some volume lacks more than f shards.
    #[serde(default)]
    pub is_beyond_f: bool,
    /// The data directories that are to leave, by the record of edits.
    #[serde(default)]
    pub retired_disks: BTreeSet<DiskId>,
    /// An earlier rebuild may have dropped some.
    #[serde(default)]
    pub has_lost_tokens: bool,
    /// How many rows of the record the nodes had given when it was checked.
    #[serde(default)]
    pub rows_collected: usize,
    /// By the backup, which is gone once the ledger has been taken over.
    #[serde(default)]
    pub presumed_retired: BTreeSet<String>,
    /// See [`Found::unread`].
    #[serde(default)]
    pub unread: Vec<Stripe>,
    /// It had begun to replace the ledger before it went back to the scan.
    #[serde(default)]
    pub had_replaced: bool,
    /// Those that the ledger may have as leaving only because an earlier run has presumed so. Its fleet
    /// is then that run's work, and no evidence about them.
    #[serde(default)]
    pub guesses_in_ledger: BTreeSet<String>,
    /// The last value of each that the record of edits has.
    #[serde(default)]
    pub settings: Vec<Setting>,
    #[serde(default)]
    pub undone: Undone,
    /// The cluster's, by the record of edits.
    #[serde(default)]
    pub version: protocol::ClusterVersion,
    /// With none, every row is replayed.
    #[serde(default)]
    pub verdicts: Option<Verdicts>,
    /// The times whose edits an earlier rebuild went on without, by the record of edits.
    #[serde(default)]
    pub lacked_edits: Option<String>,
    /// The nodes' secrets that the record of edits has.
    #[serde(default)]
    pub enrolled: Vec<Enrolled>,
    /// Those of the `bypassed` rows that this rebuild is the first to find.
    #[serde(default)]
    pub found_late: Vec<Range<RowId>>,
    /// The record was begun by a rebuild that had neither a backup nor a record.
    #[serde(default)]
    pub begins_after_a_loss: bool,
    /// Those with which a catch-up of this ledger has begun to fence the nodes.
    #[serde(default)]
    pub terms: Vec<CommitNumber>,
    /// Names a catch-up that a coordinator has begun unasked.
    #[serde(default)]
    pub runner: Option<u64>,
    /// The [tips](protocol::edits::Row::tips) of the rows that it replays.
    #[serde(default)]
    pub tips: Vec<RowId>,
    /// By rows that are [dead](crate::dead).
    #[serde(default)]
    pub revoked_in_dead_rows: BTreeSet<protocol::TokenHash>,
}

/// The retirements that the record of edits has as undone, each with the commit of that.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Undone {
    pub serials: BTreeMap<Serial, CommitNumber>,
    pub disks: BTreeMap<DiskId, CommitNumber>,
}

/// What a rebuild has had to give up, apart from fragments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Abandoned {
    /// Blobs of which the nodes have the manifest, but not every stripe.
    pub incomplete_blobs: u64,
    /// Blobs that the nodes don't have, and that had been deleted. Some may be among the incomplete.
    pub backed_up_blobs: u64,
    /// The first of the incomplete and the lost.
    pub some_blobs: BTreeSet<ContentId>,
    /// Stripes that were kept, but could not be given a quorum.
    pub weak_stripes: u64,
    /// Blobs that the nodes don't have, and that stay in the catalog for their holds and names.
    #[serde(default)]
    pub lost_blobs: u64,
}

impl Abandoned {
    const BLOBS_KEPT: usize = 100;

    pub fn note(&mut self, blobs: impl Iterator<Item = ContentId>) {
        self.some_blobs.extend(blobs.take(Self::BLOBS_KEPT - self.some_blobs.len()));
    }
}

/// They come in the order of [`Rebuild::step`](crate::rebuild::Rebuild::step). Each has the place from which
/// its next page begins.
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
    NotingClaims(Option<RowId>),
    CheckingClaims(Option<ContentId>),
    Deciding,
}

impl Stage {
    /// Whether it has passed the last refusal, and changes what coordinators read.
    pub fn replaces(&self) -> bool {
        use Stage::*;
        !matches!(
            self,
            Scanning(_)
                | Indexing
                | Renumbering(_)
                | NotingClaims(_)
                | CheckingClaims(_)
                | Deciding
        )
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
            unread: vec![],
            had_replaced: false,
            guesses_in_ledger: BTreeSet::new(),
            settings: vec![],
            verdicts: None,
            enrolled: vec![],
            lacked_edits: None,
            version: Default::default(),
            abandoned: Abandoned::default(),
            has_rivals: false,
            has_edits: false,
            gap: None,
            presumed,
            retired: BTreeSet::new(),
            sources: None,
            weak_volumes: BTreeSet::new(),
            is_refused: false,
            missing_blobs: 0,
            some_missing_blob: None,
            spared: Spared::default(),
            lacks_edits: None,
            has_a_record: false,
            has_every_edit: false,
            bypassed: vec![],
            found_late: vec![],
            begins_after_a_loss: false,
            terms: vec![],
            runner: None,
            tips: vec![],
            revoked_in_dead_rows: BTreeSet::new(),
            keys: vec![],
            may_lack_last_edits: false,
            tokens_from: None,
            is_short: false,
            is_one_history: false,
            unattested: BTreeSet::new(),
            refuted: BTreeSet::new(),
            unanswered: BTreeSet::new(),
            is_beyond_f: false,
            retired_disks: BTreeSet::new(),
            undone: Undone::default(),
            has_lost_tokens: false,
            rows_collected: 0,
            presumed_retired: BTreeSet::new(),
        }
    }

    /// For what an earlier run has saved.
    pub fn noting_guesses_in_ledger(mut self) -> Progress {
        self.had_replaced |= self.stage.replaces();
        if self.had_replaced {
            self.guesses_in_ledger.extend(self.presumed_retired.iter().cloned());
        }
        self
    }

    /// For a run that starts over. It can't make an earlier one's guess again once that has replaced
    /// the backup's fleet.
    pub fn with_guesses_of(self, earlier: Option<Progress>) -> Progress {
        match earlier.filter(|it| it.had_replaced) {
            Some(Progress {
                presumed_retired, guesses_in_ledger, had_replaced, verdicts, ..
            }) => Progress { presumed_retired, guesses_in_ledger, had_replaced, verdicts, ..self },
            None => self,
        }
    }

    /// Whether the ledger has this member as leaving, and not by a guess.
    pub fn is_leaving(&self, member: &Member) -> bool {
        member.leaving && !self.guesses_in_ledger.contains(&member.profile.name)
    }

    /// One that has gone on without any edits leaves the next free to merge what turns up.
    pub async fn record_chain(&self, remains: &mut ledger::Remains) -> ledger::Result<()> {
        let tips = if self.lacks_edits.is_none() { &self.tips[..] } else { &[] };
        remains.record_chain(tips, &self.revoked_in_dead_rows, self).await
    }

    /// It knows of every blob that is held or named, and has found them all.
    pub fn lacks_nothing(&self) -> bool {
        self.has_every_edit && !self.is_short
    }

    /// Any blob may have had a hold or a name that it knows nothing of. No row has the holds that an
    /// earlier rebuild gave for that reason.
    pub fn holds_all(&self) -> bool {
        !(self.has_a_record && self.has_every_edit)
            || self.lacked_edits.is_some()
            || self.begins_after_a_loss
    }

    /// Whether none of these nodes may have stripes that the pages so far lack. Fewer will do, since
    /// one disk among thousands may well fail during a rebuild.
    pub fn has_included(&self, nodes: &Nodes) -> bool {
        self.sources.is_some() && nodes.fingerprints().is_subset(&self.nodes)
    }

    /// Goes back to the scan, with all that doesn't follow from that.
    pub fn looking_again(self, nodes: &Nodes) -> Progress {
        // A volume may have no node left.
        let volumes = (0..self.volumes as u16).map(Volume).chain(nodes.volumes());
        let places = BTreeMap::from_iter(volumes.map(|it| (it, Extent(0))));
        Progress {
            high_water_mark: self.high_water_mark,
            volumes: places.len(),
            stage: Stage::Scanning(places),
            last_block: self.last_block,
            has_edits: self.has_edits,
            gap: self.gap,
            retired: self.retired,
            retired_disks: self.retired_disks,
            undone: self.undone,
            has_lost_tokens: self.has_lost_tokens,
            rows_collected: self.rows_collected,
            presumed_retired: self.presumed_retired,
            had_replaced: self.had_replaced || self.stage.replaces(),
            guesses_in_ledger: self.guesses_in_ledger,
            settings: self.settings,
            verdicts: self.verdicts,
            enrolled: self.enrolled,
            lacked_edits: self.lacked_edits,
            version: self.version,
            sources: self.sources,
            lacks_edits: self.lacks_edits,
            has_a_record: self.has_a_record,
            has_every_edit: self.has_every_edit,
            bypassed: self.bypassed,
            found_late: self.found_late,
            begins_after_a_loss: self.begins_after_a_loss,
            keys: self.keys,
            may_lack_last_edits: self.may_lack_last_edits,
            tokens_from: self.tokens_from,
            is_one_history: self.is_one_history,
            unattested: self.unattested,
            unanswered: self.unanswered,
            ..Progress::new(nodes, self.presumed)
        }
    }

    pub fn is_source(&self, node: &Node) -> bool {
        node.has_retired || self.sources.as_ref().is_some_and(|it| it.contains(&node.profile.name))
    }

    pub fn count(&mut self, page: &Found) {
        self.stripes += page.stripes.len() as u64;
        self.manifests +=
            page.stripes.iter().filter(|it| it.stripe.manifest_len > 0).count() as u64;
        self.flawed += page.flawed.len() as u64;
        self.unread.extend(&page.unread);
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
