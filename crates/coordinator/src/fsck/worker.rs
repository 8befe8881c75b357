//! Carrying one job on.
//!
//! A job goes through its blobs a page at a time, and asks the nodes what they lack of each page.
//! For a bucket or a list of blobs, the nodes read those slivers before they answer. That takes a
//! seek for each extent. So for a whole node they first scrub their slices, in the disk's order, and
//! then answer from memory. That only saves time: a node reads whatever its scrub has not verified.
//! Unless a job is of some nodes only, they then read each page again to check its [parity](super::parity).

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use futures::{FutureExt, future::join_all};
use ledger::{DatedBlob, FsckRow, LedgerCache};
use parking_lot::Mutex;
use protocol::{
    Call, ClusterVersion, CommitNumber, ContentId, EventCursor, NodeId, RpcError, StripeSet,
    Volume,
    catalog::{ListBlobs, ListObjects, PAGE, Walk},
    edits::RowId,
    events::{EventKind, ListEvents},
    fixity::{Date, Stamp},
    fleet::{Assignment, Fleet},
    fsck::{Finding, FsckScope, FsckState},
    to_node::{Check, Scrub, SliceCheck},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    damage::{Answers, BlobDamage, VolumeDamage, stripes_by_volume},
    outage::{Outage, Silence},
    parity::{Nodes, ParityCheck, WrongSlivers},
};
use crate::Coordinator;

/// A page ends with the blob that takes it past this many stripes,
const PAGE_STRIPES: usize = 1 << 15;
/// or, if the nodes have to read it, past this much for each node. That is some seconds of a disk.
const PAGE_BYTES_A_NODE: u64 = 128 << 20;

/// One dead node degrades a quarter of the archive's blobs, and its name says all that a list of
/// them would. Beyond this many, only unreadable blobs are listed.
const DEGRADED_LISTED: u64 = 100_000;
const NODES_LISTED: usize = 32;

/// For a call that needs no disk. A wrong guess is a false alarm.
const ANSWER_WITHIN: Duration = Duration::from_secs(30);

const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// What each node that was asked about a page has said, if anything.
type Replies = BTreeMap<NodeId, Option<Vec<SliceCheck>>>;

pub async fn run(coordinator: Arc<Coordinator>, id: u32) {
    let work = async {
        let row = coordinator.fsck_row(id).await?;
        let (failing, outage) = Default::default();
        Worker { coordinator: &coordinator, row, failing, outage }.finish().await
    };
    if let Err(why) = work.await {
        tracing::warn!(job = id, "fsck was interrupted: {why}");
    }
}

struct Worker<'a> {
    coordinator: &'a Coordinator,
    row: FsckRow,
    /// Since when each node's calls have all failed.
    failing: Mutex<BTreeMap<NodeId, Instant>>,
    outage: Outage,
}

impl Nodes for (&Worker<'_>, &Fleet) {
    async fn ask<C: Call>(&self, node: NodeId, call: C) -> Option<C::Reply> {
        self.0.call(self.1, node, &call, Duration::MAX).await
    }
}

impl Worker<'_> {
    async fn finish(mut self) -> ledger::Result<()> {
        while self.row.job.is_running() {
            self.scrub().await?;
            self.check_page().await?;
        }
        let found = self.row.job.found;
        tracing::info!(
            job = self.row.job.id,
            found.blobs,
            found.degraded,
            found.unreadable,
            "fsck ended"
        );
        Ok(())
    }

    /// Has the nodes scrub until each has finished or failed. One that has failed is asked again
    /// for as long as any other is reading.
    async fn scrub(&mut self) -> ledger::Result<()> {
        let (since, mut done) = (self.row.since, BTreeMap::new());
        while self.row.job.state == FsckState::Scrubbing {
            let fleet = self.fleet()?;
            let in_use = fleet.nodes().zip(fleet.shares()).filter(|(_, it)| it.held + it.kept > 0);
            let due = in_use.map(|((node, _), _)| node);
            let due = due.filter(|node| self.covers(&fleet, *node) && !done.contains_key(node));
            let calls = due.map(async |node| {
                (node, self.call(&fleet, node, &Scrub { node, since }, ANSWER_WITHIN).await)
            });
            let answers = join_all(calls).await;

            let job = &mut self.row.job;
            (job.scrub_bytes, job.scrub_left_bytes) = (done.values().sum(), 0);
            (job.state, job.unchecked_nodes) = (FsckState::Checking, vec![]);
            for (node, answer) in answers {
                let Some(progress) = answer else {
                    job.unchecked_nodes.push(fleet.member(node).profile.name.clone());
                    continue;
                };
                job.scrub_bytes += progress.bytes;
                job.scrub_left_bytes += progress.left_bytes.unwrap_or(0);
                match progress.left_bytes {
                    Some(_) => job.state = FsckState::Scrubbing,
                    None => _ = done.insert(node, progress.bytes),
                }
            }
            if job.unchecked_nodes.is_empty() {
                job.waiting_for.clear();
            }
            self.list_unchecked();
            self.save(vec![], vec![]).await?;
        }
        Ok(())
    }

    async fn check_page(&mut self) -> ledger::Result<()> {
        let (began, date) = (
            self.coordinator.current(LedgerCache::commit_number).await?,
            Date::from(self.coordinator.ledger.date()),
        );
        let (before, asking) = (self.row.clone(), Instant::now());
        let blobs = self.next_page(began).await?;
        let asked = stripes_by_volume(blobs.iter().map(|(_, dated)| &dated.blob));
        let (fleet, replies, wrong) = self.ask_about(&asked, &blobs).await?;
        if self.must_wait(&fleet, &replies) {
            let silent = replies.iter().filter(|(_, reply)| reply.is_none()).map(|(&it, _)| it);
            self.row = before;
            return self.wait_for(&fleet, silent.collect(), asking.elapsed()).await;
        }
        self.row.job.waiting_for.clear();
        self.note_failures(&fleet, &Vec::from_iter(asked.keys().copied()), &replies);
        let answers = Answers::from_iter(replies.into_iter().flat_map(|(node, slices)| {
            slices.into_iter().flatten().map(move |answer| ((answer.slice, node), answer))
        }));
        let volumes = BTreeMap::from_iter(asked.iter().map(|(&volume, stripes)| {
            (volume, VolumeDamage::new(volume, fleet.assignments(volume), stripes, &answers))
        }));
        let (mut findings, mut whole, mut damaged) = (vec![], vec![], vec![]);
        for (name, DatedBlob { blob, certified }) in &blobs {
            let mut damage = BlobDamage::new(blob, &volumes, 2 * fleet.code.tolerance());
            let wrong = blob.stripes.iter().filter_map(|it| wrong.get(&it.stripe.id));
            damage.nodes.extend(wrong.flatten());
            damage.nodes.retain(|&node| self.covers(&fleet, node));
            if damage.nodes.is_empty() && !blob.stripes.is_empty() {
                self.row.job.found.blobs += 1;
                whole.extend(self.reads().then_some((blob.id, certified.commit_number, date)));
            } else {
                damaged.push((name, blob, certified, damage));
            }
        }
        // The nodes may have been right to delete a blob's stripes since the page was read.
        let ids = Vec::from_iter(damaged.iter().map(|(_, blob, ..)| blob.id));
        let now = self.coordinator.ledger.reader().blob_summaries(&ids).await?;
        for (name, blob, certified, damage) in damaged {
            if now.get(&blob.id).is_none_or(|now| now.certified != *certified) {
                continue;
            }
            let job = &mut self.row.job;
            let names = damage.nodes.iter().map(|&node| fleet.member(node).profile.name.clone());
            names.clone().for_each(|name| *job.degraded_by_node.entry(name).or_default() += 1);
            job.found.blobs += 1;
            job.found.degraded += 1;
            job.found.unreadable += u64::from(damage.unreadable);
            if damage.unreadable || job.found.degraded - job.found.unreadable <= DEGRADED_LISTED {
                let (nodes, unreadable) = (names.take(NODES_LISTED).collect(), damage.unreadable);
                findings.push(Finding {
                    id: blob.id,
                    size: blob.size,
                    unreadable,
                    nodes,
                    names: Vec::from_iter(name.clone()),
                    more_nodes: damage.nodes.len().saturating_sub(NODES_LISTED) as u32,
                    more_names: false,
                });
                job.findings += 1;
            }
        }
        if self.row.job.has_passed() && !self.is_vouched_for(&fleet).await {
            let holders = fleet.committee.iter().take(1).flatten().map(|it| it.holder);
            let silent = holders.filter(|&node| fleet.member(node).is_dead()).collect();
            self.row = before;
            return self.wait_for(&fleet, silent, asking.elapsed()).await;
        }
        self.save(findings, whole).await
    }

    /// A node that fails meanwhile loses its reply.
    async fn check_parity(
        &self,
        fleet: &Fleet,
        blobs: &[(Option<String>, DatedBlob)],
        replies: &mut Replies,
    ) -> WrongSlivers {
        let silent = replies.iter().filter(|(_, reply)| reply.is_none()).map(|(&node, _)| node);
        let mut parity = ParityCheck::new(fleet, (self, fleet), silent.collect());
        if fleet.version >= ClusterVersion::V13
            && !matches!(self.row.job.scope, FsckScope::Nodes(_))
        {
            // A blob may come once for each of its names.
            let stripes = blobs.iter().flat_map(|(_, dated)| &dated.blob.stripes);
            let stripes = BTreeMap::from_iter(stripes.map(|it| (it.stripe.id, it.stripe)));
            parity.check(stripes.into_values()).await;
        }
        replies.extend(parity.silent.into_iter().map(|node| (node, None)));
        parity.wrong
    }

    /// A restored ledger lacks blobs, so its list is good only once the nodes have vouched. A new
    /// cluster has nobody to do that.
    async fn is_vouched_for(&self, fleet: &Fleet) -> bool {
        match fleet.founded() {
            Some(_) => self.coordinator.prove(vec![], |_| ready(Ok(())).boxed()).await.is_ok(),
            None => fleet.doubt().is_none(),
        }
    }

    /// Leaves a page for later. The nodes that come back may have their scrub to finish first.
    async fn wait_for(
        &mut self,
        fleet: &Fleet,
        silent: BTreeSet<NodeId>,
        pause: Duration,
    ) -> ledger::Result<()> {
        let names = silent.into_iter().map(|node| fleet.member(node).profile.name.clone());
        self.row.job.waiting_for = names.collect();
        if !self.reads() {
            self.row.job.state = FsckState::Scrubbing;
        }
        self.save(vec![], vec![]).await?;
        sleep(pause.clamp(RETRY_PAUSE, ANSWER_WITHIN)).await;
        Ok(())
    }

    /// Gives the next blobs, each with its name if the scope is a bucket, and moves past them. If
    /// they are the last, it marks the job finished.
    async fn next_page(
        &mut self,
        now: CommitNumber,
    ) -> ledger::Result<Vec<(Option<String>, DatedBlob)>> {
        let chosen = self.choose_page(now).await?;
        let ids = Vec::from_iter(chosen.iter().map(|(_, id)| *id));
        let found = self.coordinator.ledger.reader().dated_blobs(&ids).await?;
        let with_stripes = |(name, id)| {
            let DatedBlob { blob, certified } = found.get(&id)?;
            (self.is_due(*certified) || blob.stripes.is_empty()).then(|| (name, found[&id].clone()))
        };
        Ok(chosen.into_iter().filter_map(with_stripes).collect())
    }

    /// The scrub has not read a blob that is newer than the job.
    fn is_due(&self, certified: Stamp) -> bool {
        matches!(self.row.job.scope, FsckScope::Blobs(_))
            || certified.commit_number <= self.row.since
    }

    /// It goes by the blobs' own rows, so a job of a few nodes reads no stripes of other volumes.
    async fn choose_page(
        &mut self,
        now: CommitNumber,
    ) -> ledger::Result<Vec<(Option<String>, ContentId)>> {
        let (listed, cursors, searched_to) = match self.row.renames.clone() {
            None => (self.list(now).await?, vec![], None),
            Some(events) => self.list_renamed(now, events).await?,
        };
        let (fleet, mut cursors) = (self.fleet()?, cursors.into_iter());
        let in_scope = |volume: &Volume| {
            let mut nodes = fleet.assignments(*volume).iter().flat_map(Assignment::nodes);
            nodes.any(|node| self.covers(&fleet, node))
        };
        let volumes = BTreeSet::from_iter(fleet.volumes().filter(in_scope));
        let ids = Vec::from_iter(listed.iter().map(|(_, id)| *id));
        let summaries = self.coordinator.ledger.reader().blob_summaries(&ids).await?;
        let most_bytes = PAGE_BYTES_A_NODE * fleet.members.len() as u64;
        let (mut blobs, mut stripes, mut bytes, is_last) = (vec![], 0, 0, listed.len() < PAGE);
        for (key, id) in listed {
            if stripes >= PAGE_STRIPES || self.reads() && bytes >= most_bytes {
                return Ok(blobs);
            }
            (self.row.after_key, self.row.after_blob) = (key, Some(id));
            if let Some((events, cursor)) = self.row.renames.as_mut().zip(cursors.next()) {
                events.start = cursor;
            }
            let Some(blob) = summaries.get(&id) else { continue };
            let is_on_the_nodes = matches!(self.row.job.scope, FsckScope::Nodes(_));
            if self.is_due(blob.certified) && !blob.volumes.is_disjoint(&volumes)
                || blob.stripes == 0 && !is_on_the_nodes
            {
                (stripes, bytes) = (stripes + blob.stripes, bytes + blob.size);
                let name = match &self.row.job.scope {
                    FsckScope::Prefix { bucket, .. } => {
                        Some(format!("{bucket}/{}", self.row.after_key))
                    }
                    _ => None,
                };
                blobs.push((name, id));
            }
        }
        let is_over = match (self.row.renames.as_mut().zip(searched_to), &self.row.job.scope) {
            (Some((events, searched_to)), _) => {
                events.start = searched_to;
                searched_to >= events.end
            }
            (None, FsckScope::Prefix { .. }) if is_last => {
                self.row.renames = Some(self.events_so_far().await?);
                false
            }
            (None, _) => is_last,
        };
        if is_over {
            (self.row.job.state, self.row.job.ended) =
                (FsckState::Finished, Some(self.coordinator.ledger.date().into()));
        }
        Ok(blobs)
    }

    /// Up to [`PAGE`] more of the scope's blobs, each with its key if the scope is a bucket.
    async fn list(&self, now: CommitNumber) -> ledger::Result<Vec<(String, ContentId)>> {
        let (reader, after) = (self.coordinator.ledger.reader(), self.row.after_blob);
        let ids = match self.row.job.scope.clone() {
            FsckScope::Prefix { bucket, prefix } => {
                let (after, delimiter) = (self.row.after_key.clone(), String::new());
                let walk = Walk { bucket, prefix, delimiter, after, limit: PAGE };
                let objects = reader.objects(now, ListObjects(walk)).await?.entries.into_iter();
                return Ok(objects.filter_map(|(key, object)| Some((key, object?.blob))).collect());
            }
            FsckScope::Blobs(ids) => Vec::from_iter(ids.into_iter().filter(|&id| Some(id) > after)),
            FsckScope::Everything | FsckScope::Nodes(_) => {
                let listed = reader.blobs(now, ListBlobs { holder: None, after }).await?;
                listed.iter().map(|listed| listed.id).collect()
            }
        };
        Ok(ids.into_iter().map(|id| (String::new(), id)).collect())
    }

    /// Those since the job started. Its own event is no older than that, and no later one sorts before it.
    async fn events_so_far(&self) -> ledger::Result<Range<EventCursor>> {
        let ends =
            self.coordinator.ledger.transact(vec![], |txn| txn.saved_and_newest_edit().boxed());
        let (first, (_, newest)) = (RowId::before(self.row.job.started.into()), ends.await?);
        Ok(EventCursor::end_of(first)..EventCursor::end_of(newest))
    }

    /// A blob that has moved to an earlier key is in no page of the keys. So this gives the next that
    /// got a name in the scope during the job, their events, and how far it has searched.
    async fn list_renamed(
        &self,
        now: CommitNumber,
        events: Range<EventCursor>,
    ) -> ledger::Result<(Vec<(String, ContentId)>, Vec<EventCursor>, Option<EventCursor>)> {
        let FsckScope::Prefix { bucket, prefix } = self.row.job.scope.clone() else {
            return Ok((vec![], vec![], Some(events.end)));
        };
        let list = ListEvents {
            after: Some(events.start),
            under: Some((bucket, prefix)),
            ..Default::default()
        };
        let found = self.coordinator.ledger.reader().events(now, events.end.row(), list).await?;
        let (mut listed, mut cursors) = (vec![], vec![]);
        for (cursor, event) in found.events {
            let Some((bucket, key)) = event.bucket.zip(event.key) else { continue };
            let id = match event.what {
                EventKind::Put | EventKind::Undelete => event.id,
                // It may have uncovered an older version, which it doesn't name.
                EventKind::DeleteVersion => {
                    let (prefix, (delimiter, after)) = (key.clone(), Default::default());
                    let walk = Walk { bucket, prefix, delimiter, after, limit: 1 };
                    let first =
                        self.coordinator.ledger.reader().objects(now, ListObjects(walk)).await?;
                    first.entries.into_iter().find(|it| it.0 == key).and_then(|it| Some(it.1?.blob))
                }
                _ => None,
            };
            if let Some(id) = id {
                listed.push((key, id));
                cursors.push(cursor);
            }
        }
        Ok((listed, cursors, Some(found.next)))
    }

    /// Asks each node once, about all its volumes. Returns the fleet that the answers are about.
    async fn ask_about(
        &self,
        asked: &BTreeMap<Volume, StripeSet>,
        blobs: &[(Option<String>, DatedBlob)],
    ) -> ledger::Result<(Arc<Fleet>, Replies, WrongSlivers)> {
        loop {
            let fleet = self.fleet()?;
            let mut replies = self.gather(&fleet, asked).await;
            let wrong = self.check_parity(&fleet, blobs, &mut replies).await;
            // After a switch, a holder may have been right to release its slice.
            if self.fleet()?.epoch == fleet.epoch {
                return Ok((fleet, replies, wrong));
            }
        }
    }

    async fn gather(&self, fleet: &Fleet, asked: &BTreeMap<Volume, StripeSet>) -> Replies {
        let mut questions = BTreeMap::<NodeId, Vec<_>>::new();
        for (&volume, stripes) in asked {
            for node in
                BTreeSet::from_iter(fleet.assignments(volume).iter().flat_map(Assignment::nodes))
            {
                questions.entry(node).or_default().push((volume, stripes.clone()));
            }
        }
        let ask = async |(node, stripes)| (node, self.ask(fleet, node, stripes).await);
        join_all(questions.into_iter().map(ask)).await.into_iter().collect()
    }

    /// A node outside the scope answers from memory, which shows only whether a blob is unreadable.
    async fn ask(
        &self,
        fleet: &Fleet,
        node: NodeId,
        stripes: Vec<(Volume, StripeSet)>,
    ) -> Option<Vec<SliceCheck>> {
        let (read, is_covered) = (self.reads(), self.covers(fleet, node));
        let since = Some(self.row.since).filter(|_| is_covered && !read);
        // A node gives up by itself on a read that hangs.
        let time_limit = if is_covered { Duration::MAX } else { ANSWER_WITHIN };
        let checks =
            self.call(fleet, node, &Check { node, stripes, read, since }, time_limit).await?;
        // No damage is reported that the node's restart could take out of `status` again.
        let (began, is_unrecorded) = (Instant::now(), checks.iter().any(|it| it.is_unrecorded));
        while is_unrecorded && !self.coordinator.liveness().evidence.may_have_forgotten_damage(node)
        {
            if began.elapsed() > ANSWER_WITHIN {
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
        Some(checks)
    }

    fn must_wait(&mut self, fleet: &Fleet, replies: &Replies) -> bool {
        let failing = self.failing.lock();
        let silent = replies.values().filter(|reply| reply.is_none()).count();
        let shards = fleet.most_shards_with(|node, _| failing.contains_key(&node));
        if shards == 0 {
            self.outage.end();
        }
        let silence = match silent {
            0 => Silence::None,
            _ if silent == replies.len() => Silence::Total,
            _ if shards > fleet.code.tolerance() => Silence::BeyondF,
            _ => Silence::WithinF,
        };
        self.outage.waits(silence, self.age(), Instant::now())
    }

    /// Notes the nodes in the scope that have not read their part of a page. Some blobs are the
    /// scope of a job that [reads](Self::reads), and those need no previous holder.
    fn note_failures(&mut self, fleet: &Fleet, volumes: &[Volume], replies: &Replies) {
        let holders = volumes.iter().flat_map(|&it| fleet.assignments(it)).map(|it| it.holder);
        let holders = BTreeSet::from_iter(holders);
        for (&node, reply) in replies {
            if reply.as_ref().is_none_or(|slices| slices.iter().any(|it| it.is_refused))
                && self.covers(fleet, node)
                && (!self.reads() || holders.contains(&node))
            {
                self.row.failed.insert(fleet.member(node).profile.name.clone());
            }
        }
        self.list_unchecked();
    }

    fn list_unchecked(&mut self) {
        let unchecked = &mut self.row.job.unchecked_nodes;
        unchecked.extend(self.row.failed.iter().cloned());
        unchecked.sort_unstable();
        unchecked.dedup();
    }

    fn age(&self) -> Duration {
        Duration::from_millis(
            Date::from(self.coordinator.ledger.date()).0.saturating_sub(self.row.job.started.0),
        )
    }

    /// Calls a node, and waits for one that is restarting. The wait is an eighth of the time that
    /// the job has taken, so a long job isn't spoilt by a restart, nor a short one held up by it.
    async fn call<C: Call>(
        &self,
        fleet: &Fleet,
        node: NodeId,
        call: &C,
        time_limit: Duration,
    ) -> Option<C::Reply> {
        let wait = (self.age() / 8).min(fleet.settings.dead_after);
        let peer = self.coordinator.network.member(fleet.member(node));
        loop {
            if let Ok(Ok(reply)) = timeout(time_limit, peer.call(call)).await {
                self.failing.lock().remove(&node);
                return Some(reply);
            }
            let since = *self.failing.lock().entry(node).or_insert_with(Instant::now);
            if fleet.member(node).is_dead() || since.elapsed() + RETRY_PAUSE > wait {
                return None;
            }
            sleep(RETRY_PAUSE).await;
        }
    }

    async fn save(
        &self,
        findings: Vec<Finding>,
        whole: Vec<(ContentId, CommitNumber, Date)>,
    ) -> ledger::Result<()> {
        let (row, worker) = (self.row.clone(), self.coordinator.fscks.worker);
        let saved = self.coordinator.ledger.transact(vec![], move |txn| {
            whole
                .into_iter()
                .for_each(|(id, certified, date)| txn.note_checked(id, certified, date));
            async move { txn.save_fsck(&row, Some(worker), &findings).await }.boxed()
        });
        let lost = || RpcError::unavailable("it was cancelled, or another coordinator has it");
        Ok(saved.await?.then_some(()).ok_or_else(lost)?)
    }

    fn fleet(&self) -> Result<Arc<Fleet>, RpcError> {
        self.coordinator.with_cache(|cache| cache.view().fleet.clone())
    }

    /// Whether the nodes read each page, in the place of a scrub.
    fn reads(&self) -> bool {
        matches!(self.row.job.scope, FsckScope::Prefix { .. } | FsckScope::Blobs(_))
    }

    fn covers(&self, fleet: &Fleet, node: NodeId) -> bool {
        match &self.row.job.scope {
            FsckScope::Nodes(names) => {
                names.binary_search(&fleet.member(node).profile.name).is_ok()
            }
            _ => true,
        }
    }
}
