//! Recovers a lost or restored ledger from what the nodes hold.
//!
//! A ledger that only lacks the last edits can [catch up](catch_up()). The rest of this is about the
//! *scan*, which makes all blobs anew from the nodes' slivers.
//!
//! Nodes can't tell a certified stripe from one that wasn't, so every stripe that can be read is
//! kept, and is [given a quorum](mend). One that can't may be a certified stripe whose other slivers
//! are on a node that is away. So it stops the recovery until the operator gives it up, and so do
//! a [list that lacks too many nodes](coverage) and a [blob that is missed](claims). Giving up destroys
//! nothing at once: such a blob stays in the catalog, and fragments are [spared](protocol::Spared). A
//! disk that was away can't join the recovered ledger ([`protocol::History::missed`]).
//!
//! It goes through the [stages](Stage) a page at a time. Each page is a transaction that also saves
//! the place, so memory holds one page, and a run that is killed loses one page.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod blobs;
mod branches;
mod catch_up;
mod claims;
mod conflicts;
mod coverage;
mod date;
mod dead;
mod edits;
mod fleet;
mod histories;
mod keys;
mod mend;
mod nodes;
#[cfg(test)]
mod pinned;
mod progress;
mod retired;
mod roots;
mod scan;
mod settings;
mod snapshot;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use client::Client;
use futures::future::try_join_all;
use ledger::{DroppedTokens, Flawed, Found, FoundManifest, Remains, Replay};
use protocol::{
    Access, CertifiedStripe, ContentId, Extent, LastRebuild, Lease, Root, Secrets, Spared, Stripe,
    StripeId, Volume,
    catalog::BlobReferences,
    edits::RowId,
    fleet::{Fleet, Profile, Settings},
    to_coordinator::View,
};
use serde::Serialize;
use wire::Network;

use crate::{
    blobs::Wanted,
    edits::Record,
    fleet::NewFleet,
    nodes::Nodes,
    progress::{Progress, Stage},
    scan::{ReadBack, Scanner},
    snapshot::Bases,
};
pub use crate::{
    catch_up::{NeedsScan, catch_up, catch_up_after_promotions},
    progress::Abandoned,
};

/// Blocks that are skipped above the highest that anything is known of, since a gateway that was
/// cut off may still use its leases.
const BLOCKS_SKIPPED: u32 = 1024;

/// Beyond f the highest block may be on no list. But the marks show the epoch, which every rebuild raises
/// by a hundred, and no volume uses so many blocks in each.
const BLOCKS_AN_EPOCH: u32 = 1 << 14;

/// A page of one volume waits for the slowest of its disks, so several are scanned side by side.
const VOLUMES_AT_ONCE: usize = 8;

/// A page of these may be gigabytes to send, and one that is interrupted is sent again.
const MENDED_A_PAGE: usize = 128;

pub struct Config {
    pub ledger: String,
    /// The address of every node that has data.
    pub nodes: Vec<String>,
    /// For those that are in neither a backup nor the record of edits.
    pub settings: Settings,
    pub consent: Consent,
}

/// What the operator lets a rebuild give up.
pub struct Consent {
    pub fragments: bool,
    /// Those that have a hold or a name.
    pub blobs: bool,
    /// Those in which to go on though more than f shards are missing.
    pub volumes: Vec<Volume>,
    /// Those that are newer than the backup, and that the nodes' record lacks.
    pub edits: bool,
    /// All edits, if there is no backup and the nodes have no record.
    pub record: bool,
    /// The names or addresses of nodes that have retired, and `None` if the operator hasn't said.
    pub retired: Option<Vec<String>>,
    /// The operator says that no others have.
    pub others_stay: bool,
    /// Gets a line for each thing that the rebuild does without or gives up, before it does.
    pub tell: Box<dyn Fn(String) + Send + Sync>,
}

impl Default for Consent {
    fn default() -> Consent {
        Consent {
            fragments: false,
            blobs: false,
            volumes: vec![],
            edits: false,
            record: false,
            retired: None,
            others_stay: false,
            tell: Box::new(drop),
        }
    }
}

impl Consent {
    /// Much as it would be typed.
    fn command(&self) -> String {
        let volumes = Vec::from_iter(self.volumes.iter().map(Volume::to_string)).join(",");
        let flags = [
            (self.fragments, " --abandon-fragments".into()),
            (self.blobs, " --abandon-blobs".into()),
            (!volumes.is_empty(), format!(" --abandon-volumes {volumes}")),
            (self.edits, " --abandon-edits".into()),
        ];
        let given = flags.into_iter().filter_map(|(is_given, flag)| is_given.then_some(flag));
        format!("ledger rebuild{}", String::from_iter(given))
    }
}

#[derive(Debug, Serialize)]
pub struct Report {
    pub nodes: usize,
    pub blobs: u64,
    pub bytes: u64,
    /// How many rows of the record of edits the ledger lacked, if it has caught up without a scan.
    pub caught_up_rows: Option<u64>,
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
    /// The backup and the record have every token that was ever revoked.
    #[serde(skip)]
    pub has_every_revocation: bool,
    #[serde(skip)]
    pub access: Arc<Access>,
    /// For how long the nodes keep the fragments and the spare stripes, for another rebuild.
    pub kept_seconds: u64,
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

/// Catches up if it can, and otherwise scans.
pub async fn rebuild(
    config: Config,
    must_scan: bool,
    secrets: &Secrets,
    mut show: impl FnMut(Status) + Send,
) -> Result<Report> {
    if !must_scan {
        let why = match catch_up(&config, secrets, &mut show).await {
            Ok(report) => return Ok(report),
            Err(why) => why.downcast::<NeedsScan>()?,
        };
        (config.consent.tell)(format!("It takes a scan of every disk, since {why}"));
    }
    ensure!(!config.nodes.is_empty(), "nothing was changed: a scan takes --nodes");
    recover(config, secrets, show).await
}

/// Scans. `show` is called before each page.
pub async fn recover(
    config: Config,
    secrets: &Secrets,
    mut show: impl FnMut(Status) + Send,
) -> Result<Report> {
    recover_boxed(config, secrets, &mut show).await
}

/// An async function is compiled anew in each crate that awaits it. A boxed one is compiled here.
fn recover_boxed<'a>(
    config: Config,
    secrets: &'a Secrets,
    show: &'a mut (dyn FnMut(Status) + Send),
) -> futures::future::BoxFuture<'a, Result<Report>> {
    Box::pin(async move {
        let mut rebuild = Rebuild::open(config, secrets).await?;
        loop {
            show(rebuild.status());
            if rebuild.progress.stage == Stage::Finishing {
                return rebuild.finish().await;
            }
            rebuild.progress = rebuild.step().await?;
        }
    })
}

struct Rebuild {
    remains: Remains,
    nodes: Nodes,
    client: Arc<Client>,
    fleet: NewFleet,
    dropped: Option<DroppedTokens>,
    has_taken_over: bool,
    /// The roots of stripes that several blobs need, and of which no copy could be made.
    uncopied: BTreeSet<Root>,
    progress: Progress,
    /// About how many stripes a page has.
    page: usize,
    consent: Consent,
    resumed: bool,
}

impl Rebuild {
    async fn open(config: Config, secrets: &Secrets) -> Result<Rebuild> {
        let network = Network::new(secrets);
        let named = config.consent.retired.as_deref();
        let mut nodes = Nodes::at(&network, &config.nodes, named.unwrap_or_default()).await?;
        let cluster = Some(nodes.high_water_mark.cluster);
        let mut remains = Remains::open_unless_of_another(&config.ledger, cluster).await?;
        remains.set_date(date::by_vote(&nodes, &config.consent.tell).await);
        if remains.was_migrated {
            let what = "The ledger's format has been upgraded, whatever follows, so earlier versions \
                        can no longer use it";
            (config.consent.tell)(what.into());
        }
        if let Some(backup) = fleet::backup(&nodes, &remains)? {
            nodes.note_undone_retirements(backup);
        }
        let earlier = remains.progress::<Progress>()?.map(Progress::noting_guesses_in_ledger);
        let resumed = earlier.as_ref().is_some_and(|it| it.has_included(&nodes));
        let mut progress = match earlier {
            Some(earlier) if resumed => earlier,
            earlier => Progress {
                sources: Some(retired::sources(&nodes, &remains)),
                ..Progress::new(&nodes, coverage::presume(&nodes, &remains))
            }
            .with_guesses_of(earlier),
        };
        let is_the_same_list = resumed && progress.nodes == nodes.fingerprints();
        nodes.high_water_mark = progress.high_water_mark;

        let backup = fleet::backup(&nodes, &remains)?;
        nodes.opened_keys = keys::open(&keys::recover(&nodes, backup, secrets)?, secrets);
        if named.is_none() && !resumed {
            retired::check_known(&nodes, &remains)?;
        }
        let (has_backup, keys) = (backup.is_some(), fleet::keys(&nodes, backup, secrets));
        // What was given up for this very list needs no leave again.
        let have_passed = is_the_same_list && progress.stage.replaces();
        let is_waived = |volume| have_passed || config.consent.volumes.contains(&volume);
        let mut absent = coverage::check(&nodes, &remains, &progress.presumed, is_waived)?;
        let code = nodes.high_water_mark.code;
        // Another secret may close the gap.
        let has_a_new_key = keys.iter().any(|key| !progress.keys.contains(key));
        let has_news = progress.gap.is_some() && has_a_new_key;
        let is_beyond_f =
            |absent: &BTreeMap<_, _>| absent.values().any(|&it| it > code.tolerance());
        // No refusal would have these read again.
        let gives_up_unread =
            progress.unread.iter().any(|it| config.consent.volumes.contains(&it.id.volume));
        let may_have_healed = progress.is_refused
            || (gives_up_unread || progress.is_beyond_f && !is_beyond_f(&absent))
                && !progress.stage.replaces();
        if !resumed {
            remains.start_over(&progress).await?;
        } else if !is_the_same_list || may_have_healed || has_news {
            // The counts have a node that has gone, or the fault that it was refused for has passed.
            progress = progress.looking_again(&nodes);
            progress.has_edits &= !has_news && (progress.has_every_edit || !may_have_healed);
            remains.look_again(&progress).await?;
        }
        // What an earlier run lacked may be readable now. No progress has the tokens that it is to keep.
        let mut record = None;
        if progress.has_edits && (!progress.has_every_edit || progress.tokens_from.is_some()) {
            let found = Record::collect(&nodes, &mut remains, keys.clone(), &progress).await?;
            if found.collected > progress.rows_collected {
                progress = Progress { has_edits: false, ..progress.looking_again(&nodes) };
                remains.look_again(&progress).await?;
            }
            record = Some(found);
        }
        if !progress.has_edits {
            if resumed {
                // Nothing would judge the rows of a node that has been left out since.
                remains.forget_edits_before(RowId::MAX, &progress).await?;
            }
            let found = Record::collect(&nodes, &mut remains, keys.clone(), &progress).await?;
            nodes.all.iter_mut().for_each(|node| node.is_salvaging |= found.is_hidden_by(node));
            let is_waived = |volume| config.consent.volumes.contains(&volume);
            absent = coverage::check(&nodes, &remains, &progress.presumed, is_waived)?;
            // A confirmed row is on the holders of over 2f shards of that volume.
            progress.may_lack_last_edits = absent.get(&Volume(0)) > Some(&(2 * code.tolerance()));
            let (settings, consent) = (config.settings, &config.consent);
            let bases = Bases {
                nodes: &nodes,
                network: &network,
                secrets,
                keys: &keys,
                settings,
                consent,
                progress: &progress,
            };
            let record = record.insert(bases.choose(&mut remains, found).await?);
            record.check(has_backup, &config.consent, &mut progress)?;
            record.dead.tell(&config.consent.tell);
            conflicts::judge(&mut remains, &mut progress, &record.bypassed, &config.consent.tell)
                .await?;
            progress.settings = record.settings.last(has_backup, progress.verdicts.as_ref());
            (progress.has_edits, progress.keys) = (true, keys);
            let presumed = retired::presumed(&nodes, fleet::backup(&nodes, &remains)?, &progress);
            progress.presumed_retired.extend(presumed);
        }
        nodes.note_recorded_undoings(&progress.undone);
        let backup = fleet::backup(&nodes, &remains)?;
        let overruled = retired::review(&nodes, backup, &config.consent, &mut progress)?;
        let empty = nodes.empty.iter().map(|it| format!("Going on without {it}, which is empty"));
        empty.for_each(&config.consent.tell);
        for (volume, shards) in &absent {
            (config.consent.tell)(format!(
                "Going on without {shards} of the {} shards of volume {volume}",
                code.shards()
            ));
        }
        let is_beyond_f = is_beyond_f(&absent);
        progress.has_every_edit &= !is_beyond_f;
        progress.is_beyond_f |= is_beyond_f;
        progress.is_short |= is_beyond_f || config.consent.blobs;
        if let Some(times) = &progress.lacks_edits {
            (config.consent.tell)(format!(
                "Going on without the edits of buckets, names, holds and tokens {times}, and without \
                 any token that is older"
            ));
        }
        if let Some(times) = &progress.lacked_edits {
            (config.consent.tell)(format!(
                "An earlier rebuild went on without the edits {times}. They are still missing, unless \
                 the nodes that it lacked are listed now"
            ));
        }
        if let Some(times) = &remains.lacks_edits {
            (config.consent.tell)(format!(
                "An earlier rebuild of this ledger went on without the edits {times}. To look for \
                 them again, begin with a backup from before that, or with an empty database"
            ));
        }
        let tolerance = nodes.high_water_mark.code.tolerance();
        let settings =
            fleet::settings(backup, &progress, config.settings, tolerance, &config.consent);
        let edits_bytes = remains.edits_bytes().await?;
        let fleet = fleet::recover(&nodes, &progress, &remains, settings, secrets, edits_bytes)?;
        for name in overruled.iter().filter(|name| fleet.keeps(name)) {
            (config.consent.tell)(format!("{name} stays on your word, though it may have retired"));
        }
        let (client, to_read) = (Client::new(network, &[], 1 << 30), fleet.to_read(remains.now));
        let page = 2 * to_read.settings.page_size.extents();
        client.assume(View {
            commit_number: fleet.commit_number,
            fleet: Arc::new(to_read),
            access: Arc::default(),
        });
        let dropped = progress.tokens_from.zip(record).map(|(first, record)| DroppedTokens {
            but: record.granted_from(first),
            is_gap_open: progress.gap == Some(RowId::MAX),
            may_lack_last_edits: progress.may_lack_last_edits,
        });
        let (consent, has_taken_over) = (config.consent, false);
        Ok(Rebuild {
            remains,
            nodes,
            client,
            fleet,
            dropped,
            has_taken_over,
            uncopied: BTreeSet::new(),
            progress,
            page,
            consent,
            resumed,
        })
    }

    fn status(&self) -> Status {
        let Progress { done, stripes, manifests, fragments, blobs, flawed, .. } = self.progress;
        let (stage, doing, total) = match self.progress.stage {
            Stage::Scanning(_) => (1, "listing the nodes' stripes", self.nodes.stripes()),
            Stage::Indexing => (2, "indexing them", 0),
            Stage::Renumbering(_) => (3, "parting stripes that have one number", flawed),
            Stage::NotingClaims(_) => (3, "reading the edits since the backup", 0),
            Stage::CheckingClaims(_) | Stage::Deciding => (3, "looking for every blob", manifests),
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
        if stage.replaces() {
            self.take_over().await?;
        }
        match stage {
            Stage::Scanning(places) => self.scan(places).await.context("run it again to go on"),
            Stage::Indexing => {
                let renumbering = self.progress.has_rivals.then_some(Stage::Renumbering(None));
                let next = renumbering.unwrap_or(Stage::NotingClaims(None));
                let progress = self.progress.advanced(0, None, next);
                self.remains.index_roots(&progress).await?;
                Ok(progress)
            }
            Stage::Renumbering(after) => self.renumber(after).await,
            Stage::NotingClaims(after) => {
                claims::note(&mut self.remains, &self.progress, after).await
            }
            Stage::CheckingClaims(after) => {
                claims::check(&mut self.remains, &self.progress, after, self.page, &self.consent)
                    .await
            }
            Stage::Deciding => self.decide().await,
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
        let (nodes, progress, given_up) = (&self.nodes, &self.progress, &self.consent.volumes);
        let scanner =
            &Scanner { nodes, progress, given_up, client: self.client.clone(), page: self.page };
        let begun = std::iter::from_fn(|| places.pop_first()).take(VOLUMES_AT_ONCE);
        let listed = try_join_all(begun.map(|(volume, from)| scanner.list(volume, from))).await?;
        let mut scans = vec![];
        for (copies, span) in listed {
            places.extend(span.next.map(|next| (span.volume, next)));
            scans.push(scanner.scan((copies, span), self.remains.sound_stripes(span).await?));
        }
        let pages = try_join_all(scans).await?;

        let count = pages.iter().map(|page| page.stripes.len()).sum();
        let same = (!places.is_empty()).then_some(Stage::Scanning(places));
        let mut progress = self.progress.advanced(count, same, Stage::Indexing);
        pages.iter().for_each(|page| progress.count(page));
        self.remains.collect(&pages, &progress).await?;
        Ok(progress)
    }

    async fn decide(&mut self) -> Result<Progress> {
        let mut decided = claims::decide(&self.progress, &self.consent);
        // One of each volume, since the operator would otherwise have to scan again for each.
        let mut unread = BTreeMap::new();
        for Stripe { id, root, .. } in self.progress.unread.clone() {
            if !self.consent.volumes.contains(&id.volume) && !self.can_read_a_copy(root).await? {
                unread.insert(id.volume, format!("stripe {id}"));
            }
        }
        if !unread.is_empty() {
            let volumes = Vec::from_iter(unread.keys().map(ToString::to_string)).join(",");
            decided = Err(anyhow!(
                "can't read {}; look at the nodes' disks. If it has rotted, add \
                 --abandon-volumes {volumes}",
                Vec::from_iter(unread.into_values()).join(", nor ")
            ));
        }
        let progress = match decided {
            Ok(()) => self.progress.advanced(0, None, Stage::Clearing),
            Err(_) => Progress { is_refused: true, ..self.progress.clone() },
        };
        self.remains.note_progress(&progress).await?;
        decided.map(|()| progress)
    }

    /// The scan has read only their manifests.
    async fn can_read_a_copy(&mut self, root: Root) -> Result<bool> {
        let copies = self.remains.stripes_with_root(root).await?;
        let scanner = self.scanner();
        let read = try_join_all(copies.chunks(1).map(|it| scanner.read_back(it))).await;
        Ok(read.context("run it again to go on")?.concat().iter().any(|it| it.is_readable))
    }

    async fn take_over(&mut self) -> Result<()> {
        if !std::mem::replace(&mut self.has_taken_over, true) {
            let fleet = self.fleet.switched(|_| false, 0, self.remains.now);
            self.remains.take_over(fleet, self.fleet.commit_number, &self.progress).await?;
        }
        Ok(())
    }

    /// No gateway has had this block, nor any above it.
    fn unused_block(&self) -> u32 {
        let Progress { last_block, is_beyond_f, high_water_mark, .. } = self.progress;
        let epochs = high_water_mark.epoch.0.saturating_add(Fleet::EPOCHS_SKIPPED);
        let unseen = epochs.saturating_mul(BLOCKS_AN_EPOCH).min(Lease::LAST_BLOCK / 2);
        // Another rebuild may have gone on with only the other nodes, from the same epoch.
        let lot = self.progress.nodes.first().map_or(0, |&it| it as u32);
        let unseen = unseen + lot % (Fleet::EPOCHS_SKIPPED / 2 * BLOCKS_AN_EPOCH);
        let seen = last_block.max(self.remains.last_block);
        if is_beyond_f { seen.max(unseen) } else { seen }.saturating_add(BLOCKS_SKIPPED)
    }

    /// Either of two stripes with one number may be the certified one, so both are kept.
    async fn renumber(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Renumbering(Some(last.found.stripe.id)));
        let mut progress = self.progress.advanced(flawed.len(), same, Stage::NotingClaims(None));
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
        let mut flawed = self.remains.flawed(after, MENDED_A_PAGE).await?;
        let same = flawed.last().map(|last| Stage::Mending(Some(last.found.stripe.id)));
        let count = flawed.len();
        if self.may_lack_a_blob() {
            self.give_way_to_strays(&mut flawed).await?;
        }
        let mut progress = self.progress.advanced(count, same, Stage::Assembling(None));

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
        let is_given_up =
            |it: &CertifiedStripe| self.consent.volumes.contains(&it.stripe.id.volume);
        // But no node can ask an extra directory.
        let needs_an_extra = |it: &CertifiedStripe| {
            usize::from(it.shards) < quorum.to_read()
                && self.nodes.having(it.stripe.id.volume).any(|node| node.is_extra)
        };
        let (left, weak): (Vec<_>, Vec<_>) =
            weak.partition(|it| is_given_up(it) && !needs_an_extra(it));
        progress.weak_volumes.extend(left.iter().map(|it| it.stripe.id.volume));
        let mended = mend::strengthen(&self.client, weak).await;
        let weak = Vec::from_iter(mended.iter().copied().filter(|it| !it.has_quorum(quorum)));
        self.check_nodes_of(weak.clone()).await?;
        for it in &weak {
            let id @ StripeId { volume, .. } = it.stripe.id;
            ensure!(
                is_given_up(it) || !needs_an_extra(it),
                "stripe {id} can't be copied from the second directory of a name to the nodes that \
                 stay. Look at their disks and run it again, or give it up with --abandon-volumes {volume}"
            );
            progress.weak_volumes.insert(volume);
            (self.consent.tell)(format!(
                "Keeping stripe {} on only {} shards",
                it.stripe.id, it.shards
            ));
            progress.abandoned.weak_stripes += 1;
        }
        self.remains.note_mended(&mended, &progress).await?;
        Ok(progress)
    }

    fn scanner(&self) -> Scanner<'_> {
        let (nodes, progress, given_up) = (&self.nodes, &self.progress, &self.consent.volumes);
        Scanner { nodes, progress, given_up, client: self.client.clone(), page: self.page }
    }

    /// For stripes that mending has failed on. Fails if a node has, so that the page isn't saved.
    fn check_nodes_of(&self, failed: Vec<CertifiedStripe>) -> impl Future<Output = Result<()>> {
        let scanner = self.scanner();
        async move { scanner.unreadable(failed).await.map(drop) }
    }

    /// This rebuild, or an earlier one, has gone without something. So what it can't read may be needed.
    fn may_lack_a_blob(&self) -> bool {
        !self.progress.lacks_nothing()
            || !self.consent.volumes.is_empty()
            || self.progress.has_lost_tokens
            || self.fleet.spares_all()
    }

    /// The rest of the strays' stripe may be on the missing disks. So the other is copied to a new number,
    /// and all that has the old one is spared as a fragment. Leaves those that can't be copied,
    /// but only in a volume that is given up.
    async fn give_way_to_strays(&mut self, flawed: &mut Vec<Flawed>) -> Result<()> {
        let (block, quorum) = (self.unused_block(), self.nodes.high_water_mark.code.quorum());
        let (disputed, mut copies) = (flawed.iter().filter(|it| it.has_strays), vec![]);
        for (nth, found) in (0..).zip(disputed.map(|it| it.found)) {
            let old @ StripeId { volume, .. } = found.stripe.id;
            let new = StripeId { volume, number: Lease { volume, block }.extent(nth).stripe(0) };
            self.progress.last_block = Lease::of(new).block;
            self.remains.reserve(&[new], &self.progress).await?;
            let copy = mend::renumber(&self.client, quorum, found, new).await.ok();
            let copy = copy.filter(|it| it.flawed.is_empty());
            ensure!(
                copy.is_some() || self.consent.volumes.contains(&volume),
                "stripe {old} can't be copied, so another upload's slivers under its number would be \
                 deleted. Look at the nodes' disks and run it again, or allow that with \
                 --abandon-volumes {volume}"
            );
            copies.extend(copy.map(|it| Found { vacated: vec![old], ..it }));
        }
        if !copies.is_empty() {
            flawed.retain(|it| copies.iter().all(|copy| copy.vacated != [it.found.stripe.id]));
            self.remains.collect(&copies, &self.progress).await?;
        }
        Ok(())
    }

    async fn assemble(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let mut manifests = self.remains.manifests(after, self.page).await?;
        let same = manifests.last().map(|last| Stage::Assembling(Some(last.manifest.id)));
        let mut progress =
            self.progress.advanced(manifests.len(), same, Stage::KeepingSpares(None));
        if let (Some(first), Some(last)) = (manifests.first(), manifests.last())
            && progress.has_every_edit
        {
            // An old disk or a spare copy can have all of one, however long ago it was deleted.
            let deleted = self.remains.deleted_blobs(first.manifest.id, last.manifest.id).await?;
            let deleted = BTreeSet::from_iter(deleted);
            manifests.retain(|it| !deleted.contains(&it.manifest.id));
            for id in deleted {
                (self.consent.tell)(format!(
                    "Leaving out blob {id}, which the backup has as deleted"
                ));
            }
        }
        let read = self.read_alternatives(&manifests).await?;
        let weak = self.renew(read).await?;
        let mut incomplete = BTreeSet::from_iter(manifests.iter().map(|it| it.manifest.id));
        let ruined = self.ruined_garbage(&manifests).await?;
        manifests.retain(|it| !ruined.contains(&it.manifest.id));
        let is_readable = |id| weak.get(&id) != Some(&false);
        let quorum = self.nodes.high_water_mark.code.quorum();
        let (mut assembled, wanted) = blobs::assemble(
            &manifests,
            self.remains.candidates(&manifests).await?,
            quorum,
            is_readable,
        );
        if !wanted.is_empty() {
            self.unshare(wanted).await?;
            progress.last_block = self.progress.last_block;
            let candidates = self.remains.candidates(&manifests).await?;
            (assembled, _) = blobs::assemble(&manifests, candidates, quorum, is_readable);
        }
        for it in assembled.blobs.iter().flat_map(|blob| &blob.stripes) {
            let id @ StripeId { volume, .. } = it.stripe.id;
            if !weak.contains_key(&id) {
                continue;
            }
            progress.weak_volumes.insert(volume);
            if !self.consent.volumes.contains(&volume) {
                // The fault may pass, and the choice would be blind.
                ensure!(
                    is_readable(id),
                    "no copy of stripe {id} can be read. Look at the nodes' disks and run it again. \
                     If they have all rotted, add --abandon-volumes {volume}"
                );
                (self.consent.tell)(format!("Keeping stripe {id} on only {} shards", it.shards));
                progress.abandoned.weak_stripes += 1;
            }
        }
        for id in assembled.shared.keys() {
            (self.consent.tell)(format!("Sharing stripe {id}, which can't be copied"));
        }
        progress.blobs += assembled.blobs.len() as u64;
        progress.bytes += assembled.blobs.iter().map(|blob| blob.size).sum::<u64>();
        assembled.blobs.iter().for_each(|blob| _ = incomplete.remove(&blob.id));
        for id in &incomplete {
            (self.consent.tell)(format!("Giving up blob {id}, which lacks a stripe"));
        }
        progress.abandoned.incomplete_blobs += incomplete.len() as u64;
        progress.abandoned.note(incomplete.into_iter());
        self.remains.add_blobs(assembled, progress.holds_all(), &progress).await?;
        Ok(progress)
    }

    /// The blobs that nothing holds or names, and that have a weak stripe which has turned out to be a
    /// fragment. Nobody hands garbage over or scrubs it, so that happens within f.
    async fn ruined_garbage(&mut self, of: &[FoundManifest]) -> Result<BTreeSet<ContentId>> {
        let knows_every_claim = self.progress.has_a_record && !self.may_lack_a_blob();
        if self.progress.abandoned.weak_stripes == 0 || !knows_every_claim {
            return Ok(BTreeSet::new());
        }
        let quorum = self.nodes.high_water_mark.code.quorum();
        let mut stripes = self.remains.stripes_for(of).await?;
        let weak = stripes.iter().copied().filter(|it| !it.has_quorum(quorum)).collect();
        let unreadable = self.scanner().unreadable(weak).await?;
        let listed = blobs::whole(of, stripes.clone());
        stripes.retain(|it| !unreadable.contains(&it.stripe.id));
        let mut ruined = &listed - &blobs::whole(of, stripes);
        let ids = Vec::from_iter(ruined.clone());
        let checked = self.remains.check_claims(&ids, |claims| {
            claims.iter().for_each(|it| _ = ruined.remove(&it.blob));
            &self.progress
        });
        checked.await?;
        if let Some(id) = ruined.first().filter(|_| !self.consent.fragments) {
            bail!(
                "blob {id} has no hold or name, and too few sound slivers to be read. Look at the \
                 nodes' disks and run it again. If they are well, --abandon-fragments goes on without it"
            );
        }
        Ok(ruined)
    }

    /// A copy that had been dropped has had no scrub and no repair since, so what the nodes list of it
    /// is no guide. Wherever there is a choice they read every copy. Gives those.
    async fn read_alternatives(&mut self, of: &[FoundManifest]) -> Result<Vec<ReadBack>> {
        let mut read = BTreeMap::new();
        // Of a common root only the best few are given, and those may then fall behind others.
        loop {
            let mut unread = blobs::alternatives(of, &self.remains.stripes_for(of).await?);
            unread.retain(|it| !read.contains_key(&it.stripe.id));
            if unread.is_empty() {
                return Ok(read.into_values().collect());
            }
            unread.sort_by_key(|it| it.stripe.id);
            let scanner = Scanner { given_up: &[], ..self.scanner() };
            let volumes = unread.chunk_by(|a, b| a.stripe.id.volume == b.stripe.id.volume);
            let counted = try_join_all(volumes.map(|it| scanner.read_back(it))).await;
            let counted = counted.context("run it again to go on")?.concat();
            read.extend(counted.iter().map(|it| (it.found.stripe.id, *it)));
            let news =
                counted.iter().map(|it| it.found).zip(unread).filter(|(now, before)| now != before);
            let news = Vec::from_iter(news.map(|(now, _)| now));
            if !news.is_empty() {
                self.remains.note_mended(&news, &self.progress).await?;
            }
        }
    }

    /// Makes those that lack a quorum anew, from the best with their root. Gives those that still
    /// lack one, and whether each could be read.
    async fn renew(&mut self, mut read: Vec<ReadBack>) -> Result<BTreeMap<StripeId, bool>> {
        let quorum = self.nodes.high_water_mark.code.quorum();
        let is_due = |it: &CertifiedStripe| {
            !it.has_quorum(quorum) && !self.consent.volumes.contains(&it.stripe.id.volume)
        };
        for page in mend::renew(&self.client, quorum, &mut read, is_due).await.chunks(MENDED_A_PAGE)
        {
            self.remains.note_mended(page, &self.progress).await?;
        }
        read.retain(|it| !it.found.has_quorum(quorum));
        self.check_nodes_of(read.iter().map(|it| it.found).filter(is_due).collect()).await?;
        Ok(read.into_iter().map(|it| (it.found.stripe.id, it.is_readable)).collect())
    }

    /// Makes a stripe for each place in a blob that would otherwise share one. All else takes a
    /// stripe to have one blob, which names it when it is lost, and drops it.
    async fn unshare(&mut self, mut wanted: Vec<Wanted>) -> Result<()> {
        wanted.sort_by_key(|it| it.best.stripe.root);
        let (block, mut copies) = (self.unused_block(), vec![]);
        for (nth, Wanted { best, free }) in (0..).zip(wanted) {
            let volume = best.stripe.id.volume;
            let new = StripeId { volume, number: Lease { volume, block }.extent(nth).stripe(0) };
            self.progress.last_block = Lease::of(new).block;
            copies.push((best, free.map_or(new, |it| it.stripe.id)));
        }
        for copies in copies.chunk_by(|a, b| a.0.stripe.root == b.0.stripe.root) {
            // One first, since there may be very many, and each would fail alike.
            let (first, others) = copies.split_at(1);
            for page in [first].into_iter().chain(others.chunks(MENDED_A_PAGE)) {
                if self.uncopied.contains(&page[0].0.stripe.root) {
                    break;
                }
                let ids = Vec::from_iter(page.iter().map(|&(_, id)| id));
                self.remains.reserve(&ids, &self.progress).await?;
                let made = mend::duplicate(&self.client, page).await;
                if made.len() < page.len() {
                    self.check_nodes_of(vec![page[0].0]).await?;
                }
                self.uncopied.extend(made.is_empty().then_some(page[0].0.stripe.root));
                self.remains.note_mended(&made, &self.progress).await?;
            }
        }
        Ok(())
    }

    async fn keep_spares(&mut self, after: Option<StripeId>) -> Result<Progress> {
        let (before, limit) = (&self.progress, VOLUMES_AT_ONCE * self.page);
        let extent_of = |id: &StripeId| (id.volume, id.number.extent());
        // One on fewer could not be mended. The nodes might try to repair it in vain, and stay unready.
        let to_write = self.nodes.high_water_mark.code.quorum().to_write();
        let least = if self.may_lack_a_blob() { 0 } else { to_write };
        let added = self.remains.add_spares(after, limit, least, |ids, fragments, kept, weak| {
            for extent in fragments.chunk_by(|a, b| extent_of(a) == extent_of(b)) {
                let names = Vec::from_iter(extent.iter().map(StripeId::to_string)).join(" ");
                (self.consent.tell)(format!("Giving up the fragments of stripes {names}"));
            }
            let same = ids.last().map(|&last| Stage::KeepingSpares(Some(last)));
            let mut progress = before.advanced(ids.len(), same, Stage::Replaying(None));
            fragments.iter().for_each(|&id| progress.spared.add(id));
            progress.spare_stripes += kept;
            progress.fragments += weak;
            progress
        });
        Ok(added.await?)
    }

    async fn replay(&mut self, after: Option<RowId>) -> Result<Progress> {
        let Progress { cleared, is_one_history, .. } = self.progress;
        let (lacks_edits, holds_all) =
            (self.progress.lacks_edits.is_some(), self.progress.holds_all());
        let how = Replay { cleared, is_one_history, lacks_edits, holds_all };
        claims::replay(&mut self.remains, &self.progress, how, after, &self.consent.tell).await
    }

    async fn prune(&mut self, after: Option<ContentId>) -> Result<Progress> {
        let (cleared, lacks_nothing) = (self.progress.cleared, self.progress.lacks_nothing());
        let pruned = self.remains.prune(cleared, lacks_nothing, after, self.page, |ids, gone, purged| {
            let same = ids.last().map(|&last| Stage::Pruning(Some(last)));
            let mut progress = self.progress.advanced(ids.len(), same, Stage::Finishing);
            for (id, size) in purged {
                (self.consent.tell)(format!("Leaving out blob {id}, which had been deleted"));
                (progress.blobs, progress.bytes) = (progress.blobs - 1, progress.bytes - size);
            }
            for BlobReferences { id, holds, names, more_holds, more_names, .. } in gone {
                if holds.is_empty() && names.is_empty() {
                    (self.consent.tell)(format!("Forgetting blob {id}, which had been deleted"));
                    progress.abandoned.backed_up_blobs += 1;
                    continue;
                }
                let more = if *more_holds || *more_names { ", and more" } else { "" };
                (self.consent.tell)(format!(
                    "Giving up the backup's blob {id}, with the names {names:?} and holds {holds:?}{more}"
                ));
                progress.abandoned.lost_blobs += 1;
                progress.abandoned.note([*id].into_iter());
            }
            progress
        });
        Ok(pruned.await?)
    }

    /// The change begins only now, or the rebuild would have used up its time.
    async fn finish(mut self) -> Result<Report> {
        self.take_over().await?;
        self.remains.record_found_late(&self.progress.found_late, &self.progress).await?;
        self.progress.record_chain(&mut self.remains).await?;
        let disks = LastRebuild::sum(self.nodes.members().iter().map(|it| it.disk));
        let rebuild = LastRebuild {
            commit_number: self.fleet.commit_number,
            epoch: self.fleet.first_epoch(),
            disks: disks.filter(|_| !self.progress.is_beyond_f),
            id: self.fleet.rebuild_id(),
        };
        mend::note_roots_checked(&self.nodes, rebuild).await?;
        let block = self.unused_block();
        // What an earlier rebuild has gone without, this one may know nothing of.
        let has_all = self.progress.lacks_nothing()
            && self.progress.abandoned.lost_blobs == 0
            && !self.progress.has_lost_tokens;
        let Rebuild { remains, nodes, fleet, dropped, progress, consent, resumed, .. } = self;
        let Progress { blobs, spared, weak_volumes, .. } = progress;
        let is_weak = |volume| weak_volumes.contains(&volume);
        for name in fleet.sources_in(is_weak) {
            (consent.tell)(format!("{name} is needed again, until weak stripes have healed"));
        }
        for Profile { name, address, .. } in nodes.extras().iter().map(|it| &it.profile) {
            (consent.tell)(format!(
                "Of the nodes called {name}, the one at {address} has only been read from: \
                 stop it, and keep its directory until `fsck` has passed"
            ));
        }
        for name in &fleet.presumed_retired {
            (consent.tell)(format!(
                "Nothing shows whether {name} had retired, or that it has any shard. It is to \
                 leave: `shardtide retire --undo {name}` if it is to stay"
            ));
        }
        if !nodes.have_memos() && consent.retired.is_none() {
            let what = "These nodes have kept no note of who had retired since the backup, so any \
                        may get shards again. Erase none until `status` offers it anew";
            (consent.tell)(what.into());
        }
        if !fleet.has_a_plan {
            (consent.tell)("No plan fits these nodes, so no slice is moved. Add nodes".into());
        }
        let lacks_edits = [&progress.lacks_edits, &progress.lacked_edits, &remains.lacks_edits]
            .iter()
            .any(|it| it.is_some());
        let fleet = |now| {
            let fleet = fleet.switched(is_weak, blobs, now);
            // A node may yet find slivers that were in no list, as when its disk can be read again.
            let all = Spared::all_below(fleet.volumes().map(|volume| Lease { volume, block }));
            let has_all = has_all && !fleet.spared.may_be_needed;
            Fleet { spared: if has_all { spared } else { all }, ..fleet }
        };
        // With no record there is no gap, so only that row tells the next rebuild.
        let none = || DroppedTokens {
            but: BTreeSet::new(),
            is_gap_open: false,
            may_lack_last_edits: false,
        };
        let dropped = dropped.or_else(|| (!progress.has_a_record && !has_all).then(none));
        let (kept_for, access) = remains
            .finish(fleet, progress.lacks_edits.as_ref(), dropped, consent.command())
            .await?;
        Ok(Report {
            nodes: nodes.members().len(),
            blobs,
            bytes: progress.bytes,
            caught_up_rows: None,
            spare_stripes: progress.spare_stripes,
            abandoned_fragments: progress.fragments,
            abandoned: progress.abandoned,
            empty_nodes: nodes.empty,
            resumed,
            lacks_edits,
            has_every_revocation: progress.has_a_record
                && !lacks_edits
                && !progress.has_lost_tokens
                && progress.tokens_from.is_none(),
            access,
            kept_seconds: kept_for.as_secs(),
        })
    }
}
