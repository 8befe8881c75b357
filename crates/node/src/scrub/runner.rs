//! The scrub's loop.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::future::join;
use protocol::{
    CommitNumber, Cursor, NodeId, RpcError, Slice, StripeSet,
    fixity::{
        Date, Directory, SCRUB_DISK_SHARE, SCRUB_LONGEST_PAUSE, SCRUB_SHARE, ScrubRecord, Stamp,
        SyncScrubs,
    },
};
use store::DiskKind;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{LONGEST_READ, Step, high_water, schedule::Duty};
use crate::Node;

/// The pause before a round, so that a nearly empty node doesn't read itself without end. It is
/// short while the disk is in doubt, after a start or any rot, and doubles with each clean round.
const MIN_PAUSE: Duration = Duration::from_secs(60);

/// The most reading that a restart repeats. For 4,000 nodes it is 13 rows a second.
const SAVE_EVERY: Duration = Duration::from_secs(300);

const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// While an `fsck` waits for this node to hear of its commit number.
pub const ASK_EVERY: Duration = Duration::from_millis(20);

/// Before a node's first round, and its first after a rest. Nodes that start or rest together would
/// otherwise all read, and call the ledger, in the same second. A hundred at once do no harm.
fn first_pause(id: NodeId) -> Duration {
    MIN_PAUSE + Duration::from_millis(300) * (id.0 % 1000).saturating_sub(100)
}

pub async fn run(node: &Node, id: NodeId) {
    let (now, rotten) = (Instant::now(), node.store.stats().rotten);
    let (pause, round_due) = (MIN_PAUSE, now + first_pause(id));
    let (synced, refused) = ((now, Date(0)), BTreeSet::new());
    let mut runner =
        Runner { node, id, pause, round_due, rotten, synced, has_read: false, refused };
    loop {
        if let Err(why) = runner.turn().await {
            tracing::debug!("the scrub has to wait: {why}");
            sleep(RETRY_PAUSE).await;
        }
    }
}

struct Runner<'a> {
    node: &'a Node,
    id: NodeId,
    pause: Duration,
    round_due: Instant,
    /// The store's count of rotten slivers when the last round ended.
    rotten: u64,
    /// When the ledger last answered, and the date that it gave.
    synced: (Instant, Date),
    /// Since it last had nothing to do.
    has_read: bool,
    /// The slices in whose last pass the disk refused a read.
    refused: BTreeSet<Slice>,
}

impl Runner<'_> {
    /// Makes one pass, or waits until there may be one to make.
    async fn turn(&mut self) -> Result<(), RpcError> {
        if self.node.state.lock().scrub_may_rest() {
            self.node.scrubber.schedule.lock().end_round();
            self.node.counts.scrub_rests();
            self.round_due = Instant::now() + first_pause(self.id);
        }
        let (scrubber, is_round) = (&self.node.scrubber, Instant::now() >= self.round_due);
        let (wanted, known) = (scrubber.wanted(), self.known());
        if wanted > Some(known) {
            // A pass vouches only for the stripes that the node has heard of.
            self.node.news.notify_one();
            sleep(ASK_EVERY).await;
            return Ok(());
        }
        if is_round || wanted.is_some() {
            let duties = self.duties(is_round);
            self.refused.retain(|slice| duties.contains_key(slice));
            scrubber.schedule.lock().assign(duties);
            if is_round {
                scrubber.schedule.lock().begin_round();
            }
            if scrubber.schedule.lock().unloaded().next().is_some() {
                self.sync().await?;
            }
            let next = scrubber.schedule.lock().next(wanted);
            if let Some(slice) = next {
                // A hard disk has each slice in files of its own. On flash they share the log.
                let slices = match self.node.store.kind() {
                    DiskKind::Hdd => vec![slice],
                    DiskKind::Flash => scrubber.schedule.lock().alike(slice, wanted),
                };
                return self.pass(&slices).await;
            }
            self.rest(known).await?;
        }
        timeout_at(self.round_due, scrubber.hurried.notified()).await.ok();
        Ok(())
    }

    /// The commit number of the assignments. A node that has only joined has a number, and none.
    fn known(&self) -> CommitNumber {
        let state = self.node.state.lock();
        state.asked.map_or(CommitNumber(0), |_| state.commit_number)
    }

    fn duties(&self, is_round: bool) -> BTreeMap<Slice, Duty> {
        let state = self.node.state.lock();
        let kept = state.assignments.kept.iter().map(|&slice| (slice, Duty::Kept));
        let held = state.assignments.held.iter().map(|&slice| (slice, Duty::Held));
        let mut duties = BTreeMap::from_iter(kept.chain(held));
        if is_round {
            let (readiness, _) = state.readiness();
            duties.extend(readiness.unready.iter().map(|&slice| (slice, Duty::Healing)));
            duties.extend(readiness.lost.iter().map(|loss| (loss.slice, Duty::Held)));
        }
        duties
    }

    /// Nothing is due any more, as of this commit number.
    async fn rest(&mut self, known: CommitNumber) -> Result<(), RpcError> {
        let scrubber = &self.node.scrubber;
        self.sync().await?;
        scrubber.scrubbed.send_replace(scrubber.schedule.lock().scrubbed().unwrap_or(known));
        let was_round = scrubber.schedule.lock().end_round();
        if std::mem::take(&mut self.has_read) || was_round {
            self.node.counts.scrubbed(self.refused.is_empty());
        }
        if was_round {
            let rotten = self.node.store.stats().rotten;
            let is_clean = std::mem::replace(&mut self.rotten, rotten) == rotten;
            self.pause = if is_clean { SCRUB_LONGEST_PAUSE.min(2 * self.pause) } else { MIN_PAUSE };
            self.round_due = Instant::now() + self.pause;
        }
        Ok(())
    }

    async fn pass(&mut self, slices: &[Slice]) -> Result<(), RpcError> {
        let schedule = &self.node.scrubber.schedule;
        let date = Date(self.synced.1.0.saturating_add(self.synced.0.elapsed().as_millis() as u64));
        let (commit_number, live) = self.live(slices)?;
        if self.node.scrubber.wanted() > Some(commit_number) {
            // A pass would not count, and be made again at once.
            return Err(RpcError::unavailable("the live set is older than the fsck"));
        }
        let mut pass = schedule.lock().pass(slices, Stamp { commit_number, date });
        let (began, mut unread) = (pass.began.commit_number, live.within(pass.next..));
        drop(live);
        // One that goes on after an interruption doesn't return to what was refused.
        if pass.unverified.as_ref().is_some_and(StripeSet::is_empty) {
            self.refused.retain(|slice| !slices.contains(slice));
        }
        while !unread.is_empty() {
            let step = self.step(slices, began, &mut unread).await?;
            schedule.lock().advance(slices, &mut pass, &step, unread.min().map(|it| it.extent()));
        }
        if let Some(unread) = &mut pass.unverified {
            *unread = &*unread & &self.live(slices)?.1;
            let mut flawed = StripeSet::new();
            while flawed.is_empty() && !unread.is_empty() {
                flawed = self.step(slices, began, unread).await?.flawed;
            }
            *unread |= &flawed;
        }
        schedule.lock().finish(slices, pass.began, pass.unverified);
        self.has_read = true;
        Ok(())
    }

    /// The live stripes of slices that the node still has, and the commit number that they are of.
    fn live(&self, slices: &[Slice]) -> Result<(CommitNumber, StripeSet), RpcError> {
        self.check_assigned(slices)?;
        let state = self.node.state.lock();
        let live_set = state.volumes.get(&slices[0].volume).ok_or_else(released)?.live_set();
        match live_set.cursor() {
            Cursor::Whole(commit_number) => Ok((commit_number, live_set.live().clone())),
            Cursor::Before(..) | Cursor::First { .. } => {
                Err(RpcError::unavailable("the live set is still loading"))
            }
        }
    }

    fn check_assigned(&self, slices: &[Slice]) -> Result<(), RpcError> {
        let assignments = &self.node.state.lock().assignments;
        let has = |slice| {
            [&assignments.held, &assignments.kept].iter().any(|it| it.binary_search(slice).is_ok())
        };
        slices.iter().all(has).then_some(()).ok_or_else(released)
    }

    /// Makes one read of a pass, at the pace that is called for now.
    async fn step(
        &mut self,
        slices: &[Slice],
        began: CommitNumber,
        unread: &mut StripeSet,
    ) -> Result<Step, RpcError> {
        let (node, scrubber) = (self.node, &self.node.scrubber);
        // A change is having everything read as it is, and may have no disk to spare for a second time.
        while scrubber.wanted().is_none() && node.state.lock().unread.is_awaited() {
            _ = timeout(RETRY_PAUSE, scrubber.hurried.notified()).await;
        }
        self.check_assigned(slices)?;
        if self.synced.0.elapsed() > SAVE_EVERY {
            self.sync().await?;
        }
        let step = if scrubber.wanted().is_some() {
            node.read_quickly(slices, unread).await?
        } else {
            // At most a second's share, since a repair may have to wait behind it. A hard disk
            // gets a few, since each step begins with a seek or two.
            let steps = if node.store.kind() == DiskKind::Hdd { 4 } else { 1 };
            let a_second = (node.reading.rate() / u64::from(SCRUB_SHARE)) as usize;
            let reading = Instant::now();
            let step = node.read_next(slices, unread, steps * a_second.min(LONGEST_READ)).await?;
            let rest = sleep((reading.elapsed() * (SCRUB_DISK_SHARE - 1)).min(MIN_PAUSE));
            tokio::select! {
                _ = join(node.reading.take_share(step.bytes, SCRUB_SHARE), rest) => {}
                () = scrubber.hurried.notified() => {}
            }
            step
        };
        if step.refused {
            self.refused.extend(slices);
            let mut refused = scrubber.refused.lock();
            *refused = began.max(*refused);
        }
        Ok(step)
    }

    /// Saves the records that have changed, and loads those of new slices.
    async fn sync(&mut self) -> Result<(), RpcError> {
        let scrubber = &self.node.scrubber;
        loop {
            let call = {
                let schedule = scrubber.schedule.lock();
                let high_water = high_water(&self.node.store);
                let directory = Directory { high_water, ..scrubber.opened };
                let save = schedule.unsaved().take(SyncScrubs::MOST_SLICES);
                SyncScrubs {
                    save: save
                        .map(|(it, record)| (it, ScrubRecord { directory, ..record }))
                        .collect(),
                    load: schedule.unloaded().take(SyncScrubs::MOST_SLICES).collect(),
                }
            };
            if call.save.is_empty() && call.load.is_empty() {
                return Ok(());
            }
            let answer = self.node.coordinators.call(&call).await?;
            self.synced = (Instant::now(), answer.now);
            let (mut schedule, mut loaded) =
                (scrubber.schedule.lock(), BTreeMap::from_iter(answer.loaded));
            for (slice, _) in call.save {
                schedule.note_saved(slice);
            }
            for slice in call.load {
                let record = loaded.remove(&slice).unwrap_or_default();
                schedule.load(self.id, scrubber.opened, slice, record);
            }
            // An older `fsck` needn't wait for a newer one's.
            scrubber.scrubbed.send_replace(schedule.scrubbed().unwrap_or_default());
        }
    }
}

fn released() -> RpcError {
    RpcError::unavailable("the slice has been released")
}
