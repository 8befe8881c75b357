//! Comparing one key on the two clusters, and carrying out its [plan](super::plan).
//!
//! The copy's time is taken before either side is read, and the copy refuses a step if the key has been
//! edited since. So neither another mirror nor a slow line puts an old value over a newer one.

use std::{
    collections::BTreeSet,
    mem,
    time::{Duration, SystemTime},
};

use anyhow::{Error, Result, anyhow, bail, ensure};
use protocol::{
    ContentId, EventCursor, VersionId,
    catalog::{CatalogError, Name},
    fixity::Date,
    mirrored::MirrorEdit,
    objects::{KeyVersion, NewObject, ObjectDetails, ObjectSummary, VersioningStatus},
};
use serde_json::json;
use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

use super::{
    conflicts::Verdict,
    edits::{Value, Writer, lineage_of},
    evidence::Evidence,
    expired::expired_at_copy,
    history::History,
    last_name::{
        Fate, awaited_to_hide, fate_without, history_of_spare, is_readable, lacking, spare_folder,
    },
    meters::Meters,
    plan::{Plan, Planner, Refusals, Step, id_of, summary},
    rebuilt::Rebuild,
    removals::LaterRemovals,
    sites::{Buckets, Sites},
};
use crate::{
    api::Api,
    failure::{is_forbidden, is_invalid, is_overtaken, later},
    output::{self, Output},
    transfer::{Content, Meter, SendWindow, Upload},
};

/// So many times in a row may somebody else edit the copy's key first.
const MOST_CONFLICTS: usize = 10;

/// The copy takes no date in its future, so one that is no further off than this is waited for.
const LONGEST_SKEW: Duration = Duration::from_secs(10);

/// Of the keys that only the copy has. Release 0.3.0 may have left it millions that the original has deleted.
const MOST_NAMED: u64 = 1000;

/// What is the same for all the keys of a round.
pub struct Copier<'a> {
    pub buckets: &'a Buckets,
    pub rebuild: Option<&'a Rebuild>,
    pub later_removals: &'a Mutex<LaterRemovals>,
    /// With none, the original's value replaces any.
    pub evidence: Option<&'a Evidence>,
    /// The original's events up to this are from before any key is read.
    pub read_after: EventCursor,
    pub passes_deletions: bool,
    /// See [`Planner::known_since`].
    pub known_since: Date,
    /// The copy's date, and when it was heard.
    pub copys_clock: (Date, Instant),
    pub window: &'a SendWindow,
    pub meters: &'a Meters,
    pub output: Output,
}

pub struct KeyJob {
    pub key: String,
    pub history: History,
    pub has_waited: bool,
    /// The keys that it waits for may be waiting for it.
    pub may_use_spare: bool,
    /// The spare key that it has made.
    pub spare: Option<String>,
    /// It is not in step until one of these is.
    pub awaited: Vec<Name>,
}

impl KeyJob {
    pub fn new(key: String, history: History) -> KeyJob {
        KeyJob {
            key,
            history,
            has_waited: false,
            may_use_spare: false,
            spare: None,
            awaited: vec![],
        }
    }
}

impl Copier<'_> {
    pub async fn run(&self, sites: &Sites<'_>, job: &mut KeyJob) -> Result<()> {
        let (why_skipped, conflicts, is_edited_at_copy) = Default::default();
        let refusals =
            Refusals { provenance: !self.buckets.copy.keeps_provenance, ..Refusals::default() };
        let run = KeyRun {
            copier: self,
            sites,
            job,
            refusals,
            why_skipped,
            conflicts,
            is_edited_at_copy,
        };
        let outcome = run.finish().await;
        job.history.is_stuck = outcome.as_ref().is_err_and(|it| it.is::<Stuck>());
        outcome.map_err(|error| error.downcast().map_or_else(|it| it, |Stuck(it)| it))
    }

    fn copys_date(&self) -> SystemTime {
        SystemTime::from(self.copys_clock.0) + self.copys_clock.1.elapsed()
    }
}

struct KeyRun<'a> {
    copier: &'a Copier<'a>,
    sites: &'a Sites<'a>,
    job: &'a mut KeyJob,
    refusals: Refusals,
    why_skipped: Option<Error>,
    conflicts: usize,
    is_edited_at_copy: bool,
}

impl KeyRun<'_> {
    async fn finish(mut self) -> Result<()> {
        let (Sites { from, to, bucket, prefix, .. }, key) = (self.sites, self.job.key.clone());
        let Copier { buckets, meters, .. } = *self.copier;
        let mut deletes = self.copier.passes_deletions;
        if let Some(history) = history_of_spare(prefix, &key) {
            (self.job.history, deletes) = (history, true);
        }
        let (mut is_carried_out, mut planned_from) = (false, Default::default());
        loop {
            // Two keys that fence each other would otherwise stay in step, and overtake each other for ever.
            if self.conflicts > 0 {
                sleep(Duration::from_millis(rand::random_range(0..100 << self.conflicts))).await;
            }
            let as_planned = to.as_of_now().await?;
            let (original, copy) =
                tokio::try_join!(bucket.versions(from, &key), bucket.versions(to, &key))?;
            let fits = buckets.copy_keeps_versions() || original.iter().all(|it| it.is_null);
            ensure!(fits, later("versioning has only just been enabled"));
            let mut plan = self.plan(&original, &copy, deletes).await?;
            while !is_carried_out && !self.is_safe(&original, &copy, &plan.steps).await? {
                plan = self.plan(&original, &copy, deletes).await?;
            }
            let versions =
                [&original, &copy].map(|all| Vec::from_iter(all.iter().map(|it| it.version)));
            ensure!(
                !(plan.copies() && is_carried_out && versions == planned_from),
                "the copy has kept its own date and metadata for these bytes; its token needs the role `write`"
            );
            planned_from = versions;
            // Whatever has happened since a whole plan was carried out has an event to come.
            if !plan.steps.is_empty() && !is_carried_out {
                if self.must_stay_shown(&original, &copy, &plan.steps).await? {
                    return Ok(());
                }
                is_carried_out = self.carry_out(as_planned, &plan.steps, &original, &copy).await?;
                ensure!(
                    self.conflicts < MOST_CONFLICTS,
                    later("the copy's key keeps being edited")
                );
                if !self.job.awaited.is_empty() {
                    return Ok(());
                }
            } else if self.fence().await? {
                is_carried_out = false;
            } else {
                if plan.is_inexact || self.shows_earlier_date(&original).await? {
                    meters.inexact_keys.inc();
                    let why =
                        "a version has another date or ETag in the copy, which can't be mended";
                    eprintln!("{}: {why}", bucket.url(&key));
                }
                let why = "a lifecycle rule of the copy has removed a version that the original still has";
                ensure!(self.refusals.expired.is_empty(), Stuck(later(why)));
                ensure!(
                    !plan.is_in_doubt,
                    Stuck(anyhow!(
                        "only the copy has it, and the original's rebuild may have forgotten it; \
                     mirror it back, or delete it from the copy"
                    ))
                );
                self.note_own_key(&original, &copy);
                return self.find_what_has_moved_on(&copy).await;
            }
        }
    }

    /// It is no failure, since the copy has all that the original has. But it may be work to mirror back.
    fn note_own_key(&self, original: &[KeyVersion], copy: &[KeyVersion]) {
        let Copier { buckets, meters, .. } = self.copier;
        let Some(shown) = copy.last().map(|it| Value::of(it, buckets.clusters.original)) else {
            return;
        };
        let is_own = shown.bytes.is_some()
            && shown.writer != Writer::Peer
            && original.last().and_then(id_of).is_none()
            && !original.iter().any(|it| Value::of(it, buckets.clusters.copy).stands_for(&shown));
        if is_own && meters.own_keys.inc() < MOST_NAMED {
            eprintln!("{}: only the copy has it", self.sites.bucket.url(&self.job.key));
        }
    }

    /// A key's date rises when its current version is removed, which the copy may never have had.
    async fn shows_earlier_date(&self, original: &[KeyVersion]) -> Result<bool> {
        let (Sites { from, to, bucket, .. }, key) = (self.sites, &self.job.key);
        let has_versions = self.copier.buckets.original.versioning != VersioningStatus::Off;
        let Some(newest) = original.last().and_then(summary).filter(|_| has_versions) else {
            return Ok(false);
        };
        Ok(match bucket.object(from, key).await?.map(|it| it.summary) {
            Some(shown) if shown.version == newest.version && shown.modified > newest.modified => {
                bucket.object(to, key).await?.is_some_and(|it| it.summary.modified < shown.modified)
            }
            _ => false,
        })
    }

    /// Asks for more of either site's history if the plan depends on that.
    async fn plan<'a>(
        &mut self,
        original: &'a [KeyVersion],
        copy: &[KeyVersion],
        deletes: bool,
    ) -> Result<Plan<'a>> {
        let Copier { buckets, rebuild, later_removals, known_since, .. } = *self.copier;
        let now = self.copier.copys_date().into();
        self.refusals.expired.clear();
        let plan = |it: &Self| {
            let deletions = deletes.then_some(&it.job.history.deletions);
            Planner {
                deletions,
                refusals: &it.refusals,
                known_since,
                now,
                clusters: buckets.clusters,
            }
            .plan(original, copy)
        };
        if self.copier.passes_deletions
            && buckets.original.versioning != VersioningStatus::Off
            && plan(self).keeps_another_on_top
        {
            let removed = later_removals
                .lock()
                .await
                .of_key(self.sites, buckets, rebuild, &self.job.key)
                .await?;
            self.job.history.deletions.removed.extend(removed);
        }
        if plan(self).copies() || copy.is_empty() {
            self.refusals.expired =
                expired_at_copy(self.sites, &self.job.key, original, copy, deletes).await?;
        }
        Ok(plan(self))
    }

    /// Fails on a conflict. Otherwise the steps are safe, or the next plan does without some.
    async fn is_safe(
        &mut self,
        original: &[KeyVersion],
        copy: &[KeyVersion],
        steps: &[Step<'_>],
    ) -> Result<bool> {
        let has_work =
            !steps.is_empty() && history_of_spare(self.sites.prefix, &self.job.key).is_none();
        let Some(evidence) = self.copier.evidence.filter(|_| has_work) else { return Ok(true) };
        let (key, now) =
            ((self.sites, self.copier.buckets, &*self.job.key), self.copier.copys_date());
        let verdict;
        (verdict, self.is_edited_at_copy) =
            evidence.verdict(key, (original, copy), steps, now.into()).await?;
        let (refused, versions) = match verdict {
            Verdict::Safe => return Ok(true),
            Verdict::Skip(versions) => (&mut self.refusals.skipped, versions),
            Verdict::Keep(versions) => (&mut self.refusals.kept, versions),
            Verdict::Conflict(conflict) => bail!(Stuck(conflict.into())),
        };
        // The next plan would be the same, as for a delete marker that came from the copy.
        ensure!(
            !versions.is_subset(refused),
            Stuck(anyhow!(
                "it can't be copied without undoing an edit at the copy; --overwrite does so"
            ))
        );
        refused.extend(versions);
        Ok(false)
    }

    /// With versioning, bytes that a key ceases to show keep their name. Readers would miss them all the
    /// same, so a deletion waits for their new key. A new value waits only once, since keys may swap.
    async fn must_stay_shown(
        &mut self,
        original: &[KeyVersion],
        copy: &[KeyVersion],
        steps: &[Step<'_>],
    ) -> Result<bool> {
        let (shown, next) = (copy.last().and_then(summary), original.last().and_then(id_of));
        let Some(shown) = shown.filter(|it| !it.lost && Some(it.id) != next) else {
            return Ok(false);
        };
        let hides = |step: &Step| match step {
            Step::Copy(_) | Step::Delete(_) => true,
            Step::DeleteVersion(it) => *it == shown.version,
            Step::Tag { .. } => false,
        };
        let may_wait = next.is_none() || !self.job.has_waited;
        if self.copier.buckets.copy_keeps_versions() && may_wait && steps.iter().any(hides) {
            self.job.awaited = awaited_to_hide(self.sites, &self.job.key, shown.id).await?;
        }
        Ok(!self.job.awaited.is_empty())
    }

    async fn find_what_has_moved_on(self, copy: &[KeyVersion]) -> Result<()> {
        self.why_skipped.map_or(Ok(()), Err)?;
        let shown = copy.last().and_then(id_of);
        for &id in self.job.history.arrived.iter().filter(|&&it| Some(it) != shown) {
            self.job.awaited.extend(lacking(self.sites, id).await?);
        }
        Ok(())
    }

    /// Says whether any was needed.
    async fn fence(&mut self) -> Result<bool> {
        let KeyJob { key, history, .. } = &mut *self.job;
        if history.needs_fence {
            self.sites.fence(key).await?;
        }
        if history.needs_tag_fence {
            self.sites.fence_tags(key).await?;
        }
        Ok(mem::take(&mut history.needs_fence) | mem::take(&mut history.needs_tag_fence))
    }

    /// Says whether it has taken every step. Otherwise the key has to wait, or needs a new plan.
    async fn carry_out(
        &mut self,
        mut to: Api,
        steps: &[Step<'_>],
        original: &[KeyVersion],
        copy: &[KeyVersion],
    ) -> Result<bool> {
        let (Sites { from, bucket, .. }, buckets) = (self.sites, self.copier.buckets);
        if steps.iter().any(|it| matches!(it, Step::Delete(_) | Step::DeleteVersion(_))) {
            let is_same = bucket.details(from).await?.generation == buckets.original.generation;
            ensure!(is_same, later("the original has just been rebuilt, or made anew"));
        }
        let mut known = BTreeSet::from_iter(copy.iter().map(|it| it.version));
        let taken = Vec::from_iter(steps.iter().map(|&it| self.taken_by(it, copy)));
        let going = BTreeSet::from_iter(taken.iter().flatten().map(|it| it.version));
        let staying = copy.iter().filter(|it| !going.contains(&it.version));
        let mut named = BTreeSet::from_iter(staying.filter_map(id_of));
        let mut is_whole = true;
        for (nth, (&step, taken)) in steps.iter().zip(taken).enumerate() {
            // Once a version has turned out to be locked, only a new plan may change what the key shows.
            if !is_whole
                && taken.is_none_or(|it| Some(it.version) == copy.last().map(|it| it.version))
            {
                continue;
            }
            // The last step has used the stamp up.
            if let Some(&last) = steps[..nth].last() {
                let Some(next) = self.stamp_to_go_on(last, step, copy, &mut known).await? else {
                    return Ok(false);
                };
                to = next;
            }
            named.extend(step.added().and_then(id_of));
            if let Some(taken) = taken.filter(|it| !it.lost && !named.contains(&it.id))
                && !self.may_take_name(&to, step, taken.id).await?
            {
                return Ok(false);
            }
            let is_last = is_whole && nth + 1 == steps.len();
            let edit = self.mirror_edit(step, original, is_last);
            if let Err(error) = self.take(&to.for_mirror(edit), step).await {
                self.note_refusal(step, error)?;
                is_whole = false;
                if !matches!(step, Step::DeleteVersion(it) if self.refusals.kept.contains(&it)) {
                    break;
                }
            }
        }
        Ok(is_whole)
    }

    /// Only the last step may say that the original's edits have been seen, and only if the key then shows what
    /// the original's does. A new key needn't: the way back keeps such edits in memory.
    fn mirror_edit(&self, step: Step, original: &[KeyVersion], is_last: bool) -> MirrorEdit {
        let Copier { buckets, evidence, read_after, passes_deletions, .. } = *self.copier;
        let (copied, keeps_id) = match step {
            Step::Tag { original, adopts, .. } => (Some(original), !adopts),
            _ => (step.added(), false),
        };
        let settles = match step {
            Step::Copy(it) => {
                original.last().is_some_and(|latest| latest.version == it.version)
                    && (self.is_edited_at_copy || evidence.is_none())
            }
            Step::Tag { .. } => false,
            Step::Delete(_) | Step::DeleteVersion(_) => {
                passes_deletions && self.why_skipped.is_none()
            }
        };
        let lineage = copied.map(lineage_of);
        MirrorEdit {
            cluster: buckets.clusters.original,
            id: lineage.filter(|_| !keeps_id).map(|it| it.id()),
            tags_id: lineage.map(|it| it.tags_id()),
            seen: (is_last && settles).then_some(read_after),
        }
    }

    /// `None` if the step needs a new plan. To read every version again for each would take a time that grows
    /// with their square, so within a run of like steps it reads only those that show another's edit.
    async fn stamp_to_go_on(
        &self,
        last: Step<'_>,
        step: Step<'_>,
        copy: &[KeyVersion],
        known: &mut BTreeSet<VersionId>,
    ) -> Result<Option<Api>> {
        let (bucket, key, to) =
            (self.sites.bucket, &self.job.key, self.sites.to.as_of_now().await?);
        let added = match (last, step) {
            (Step::Copy(_) | Step::Delete(_), Step::Copy(_) | Step::Delete(_)) => 1,
            (Step::DeleteVersion(_), Step::DeleteVersion(_)) => 0,
            (Step::Tag { .. }, Step::Tag { twin: version, .. }) => {
                let planned =
                    copy.iter().find(|it| it.version == version).and_then(|it| it.object.as_ref());
                let both = bucket.version(&to, key, Some(version)).await?.zip(planned);
                return Ok(both
                    .is_some_and(|(now, planned)| now.attributes == planned.attributes)
                    .then_some(to));
            }
            _ => return Ok(None),
        };
        let newest = bucket.version_page(&to, key, None).await?.versions;
        Ok((newest.iter().filter(|it| known.insert(it.version)).count() == added).then_some(to))
    }

    /// The version of the copy that a step removes or replaces.
    fn taken_by<'a>(&self, step: Step, copy: &'a [KeyVersion]) -> Option<&'a ObjectSummary> {
        summary(match step {
            Step::DeleteVersion(id) => {
                &copy[copy.binary_search_by_key(&id, |it| it.version).ok()?]
            }
            Step::Copy(_) | Step::Delete(_) if !self.copier.buckets.copy_keeps_versions() => {
                copy.iter().find(|it| it.is_null)?
            }
            _ => return None,
        })
    }

    async fn may_take_name(&mut self, to: &Api, step: Step<'_>, id: ContentId) -> Result<bool> {
        let Sites { bucket, prefix, .. } = self.sites;
        // Nobody waits for a deletion.
        let is_new_value = matches!(step, Step::Copy(_));
        match fate_without(self.sites, &self.job.key, id).await? {
            Fate::Safe => return Ok(true),
            Fate::Awaiting(_) if is_new_value && self.job.may_use_spare => {}
            Fate::Awaiting(keys) => {
                self.job.awaited = keys;
                return Ok(false);
            }
            Fate::LastCopy => {
                let why =
                    "the copy keeps its bytes, which the original may have lost under another name";
                ensure!(is_new_value, Stuck(later(why)));
            }
        }
        let key = self.job.spare.insert(format!("{}{id}", spare_folder(prefix))).clone();
        let (attributes, etag, part_sizes, modified) = Default::default();
        let spare = NewObject { key, id, attributes, etag, part_sizes, modified };
        match bucket.copy_as_planned(to, &self.job.key, spare).await {
            Err(error) if is_overtaken(&error) => self.note_refusal(step, error).map(|()| false),
            outcome => outcome.map(|()| true),
        }
    }

    async fn take(&mut self, to: &Api, step: Step<'_>) -> Result<()> {
        let (bucket, key) = (self.sites.bucket, &self.job.key);
        let (what, outcome) = match step {
            Step::Copy(object) => ("copy", self.copy(to, details(object).clone()).await),
            Step::Tag { twin, original, .. } => {
                ("tag", bucket.tag(to, key, twin, &details(original).attributes.tags).await)
            }
            Step::Delete(_) => ("delete", bucket.delete(to, key, None).await),
            Step::DeleteVersion(it) => {
                ("delete_version", bucket.remove_as_planned(to, key, it).await)
            }
        };
        outcome?;
        match step {
            Step::Tag { .. } => self.job.history.needs_tag_fence = false,
            _ => self.job.history.needs_fence = false,
        }
        self.conflicts = 0;
        self.copier.meters.changes.inc();
        let mut answer = json!({"what": what, "bucket": bucket.name, "key": key});
        let mut line = format!("{what} {}", bucket.url(key));
        if let Some(summary) = step.added().and_then(summary) {
            (answer["id"], answer["size"]) = (json!(summary.id), json!(summary.size));
            line += &format!(" ({})", output::size(summary.size));
        }
        self.copier.output.show(&answer, line)
    }

    /// Gives the error back, unless another plan can do without the step.
    fn note_refusal(&mut self, step: Step, error: Error) -> Result<()> {
        let says = |words: &str| error.to_string().contains(words);
        match step {
            _ if is_overtaken(&error) => self.conflicts += 1,
            // As a failure it would be tried for years. A token that lacks the role gets the same status.
            Step::DeleteVersion(it)
                if is_forbidden(&error) && says(&CatalogError::Locked.to_string()) =>
            {
                let url = self.sites.bucket.url(&self.job.key);
                eprintln!("{url}: the copy keeps a version that is locked");
                self.refusals.kept.insert(it);
                self.conflicts = 0;
            }
            // An `add` token can't. If the tags differ too, the next plan has this step again.
            Step::Tag { .. } if is_forbidden(&error) && !self.refusals.provenance => {
                self.refusals.provenance = true
            }
            Step::Copy(object) => {
                if is_invalid(&error) && says("ETag") && self.refusals.etags.insert(object.version)
                {
                    return Ok(());
                }
                // Bytes that were damaged on their way may come whole next time.
                ensure!(error.is::<Lost>() || is_invalid(&error) && !says("hash to"), error);
                self.refusals.skipped.insert(object.version);
                self.why_skipped =
                    Some(Stuck(if error.is::<Lost>() { later(error) } else { error }).into());
            }
            _ => bail!(error),
        }
        Ok(())
    }

    async fn copy(
        &self,
        api: &Api,
        ObjectDetails { summary, attributes, part_sizes }: ObjectDetails,
    ) -> Result<()> {
        let (Sites { from, bucket, .. }, Copier { window, meters, .. }) = (self.sites, self.copier);
        let ObjectSummary { key, id, size, modified, etag, version, lost } = summary;
        let ahead = SystemTime::from(modified).duration_since(self.copier.copys_date());
        if let Some(ahead) = ahead.ok().filter(|&it| it <= LONGEST_SKEW) {
            sleep(ahead).await;
        }
        let etag = Some(etag).filter(|_| !self.refusals.etags.contains(&version));
        let part_sizes = if etag.is_some() { part_sizes } else { vec![] };
        let object = NewObject { key, id, attributes, etag, part_sizes, modified: Some(modified) };
        if lost {
            // The copy may have the bytes under another name.
            ensure!(is_readable(api, id).await?, anyhow!(Lost));
            return bucket.name_blob(api, &object, None, None).await.map(drop);
        }
        let upload = Upload::new(api, window, Meter::hidden(), Content::Remote(from), id, size);
        if upload.to(bucket, object).save().await?.was_sent {
            meters.sent_bytes.inc_by(size);
        }
        Ok(())
    }
}

fn details(object: &KeyVersion) -> &ObjectDetails {
    object.object.as_ref().expect("only an object is copied or tagged")
}

/// A failure that is the key's own, and that a retry seldom mends.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
struct Stuck(Error);

#[derive(Debug, thiserror::Error)]
#[error("a version of it is lost: too few nodes have its bytes")]
struct Lost;
