//! The one writer that changes the disk and the index. Every change takes effect by a record in the
//! log. Between commits it does its [chores](crate::chores).

use std::{
    collections::BTreeMap,
    io,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use bytes::Bytes;
use protocol::{Axis, Purpose};
use tokio::time::Instant;

use crate::{
    BLOCK, DiskKind, Error, Limits, Shared, Sliver,
    append::{Appended, append},
    audit::{self, Audit, Depth},
    checkpoint::Checkpoints,
    compact::{self, Rewrite, Space},
    data_dir::Name,
    doubts::Backoff,
    key::{Item, Key, Partition},
    log::Log,
    queue::{Chores, Remove, Reply, Turn},
    reclaim::Reclaimer,
    record::{Change, Doubts, Record, Removal},
    removal::{Unwanted, locate},
    reserve::Reserve,
    salvage::{Lost, Salvage},
    slice_file::SliceFile,
};

pub struct Writer {
    pub shared: Arc<Shared>,
    pub log: Log,
    pub checkpoints: Checkpoints,
    pub reclaimer: Reclaimer,
    pub audit: Audit,
    pub salvage: Salvage,
    pub rewrite: Option<Rewrite>,
    pub reserve: Reserve,
    /// Removals that are durable, and are answered once the reclaimer is done.
    pub removed: Vec<Reply>,
    /// The highest that any slice file has had.
    pub generation: u32,
    /// Audits, salvage and compaction have nothing to do, or have failed, and wait for the next call.
    pub is_resting: bool,
}

impl Writer {
    /// Waits until there is something to do. False once the store is closed.
    pub fn take_turn(&mut self) -> bool {
        self.shared.queue.next_turn(self.chores()).map(|turn| self.do_turn(turn)).is_some()
    }

    /// Commits the uploads that wait, in place of the writer's thread. False if that is needed anyway.
    pub fn commit_inline(&mut self) -> bool {
        let Some(uploads) = self.shared.queue.take_uploads() else { return false };
        let began = Instant::now();
        self.put(uploads);
        if !self.has_long_chores() {
            self.do_chores();
        }
        self.shared.queue.note_inline_turn(began.elapsed());
        self.chores() == Chores::None
    }

    pub fn do_turn(&mut self, turn: Turn) {
        turn.errands.into_iter().for_each(|errand| errand(self));
        self.put(turn.uploads);
        let (bulk, small) = turn.repairs.into_iter().partition(|put| put.is_bulk);
        self.put(small);
        self.put(bulk);
        self.remove(turn.removals);
        if !turn.checks.is_empty() {
            let checked = self.shared.check_place().and_then(|()| Ok(self.log.check()?));
            // A previous holder gets no put that would have its salvage tried again.
            self.is_resting &= checked.is_err() || self.salvage.is_done();
            answer(turn.checks, &checked);
        }
        if !turn.speed_tests.is_empty() {
            answer(turn.speed_tests, &self.test_speed().map_err(Error::from));
        }
        self.do_chores();
    }

    fn test_speed(&mut self) -> io::Result<()> {
        let Limits { kind, step_bytes, .. } = self.shared.limits;
        // Asked here, since on a hung disk even this may not return.
        if self.shared.data_dir.disk.available()? <= 4 * step_bytes as u64 {
            return Ok(());
        }
        let (speed_test, scheduler) =
            (self.log.test_speed()?, &self.shared.data_dir.gate.scheduler);
        let rate = speed_test.rate(kind, scheduler.piece_bytes(), step_bytes);
        scheduler.speed().note_test(rate, speed_test.seek(kind));
        Ok(())
    }

    /// Takes in a record that is durable, with those of its slivers that count.
    pub fn apply(&mut self, record: &Record, items: Vec<(Key, Item)>) {
        self.checkpoints.note(record);
        self.is_resting = false;
        match &record.header.change {
            Change::Put(_) => {
                let mut index = self.shared.index.write();
                for (key, item) in items {
                    // Its file loses the damaged copy, or a replay would prefer that to this one.
                    if index.source(key).is_some() {
                        self.checkpoints.note_changed(key.partition());
                        let replaced = [key.number].into();
                        self.rewrite.iter_mut().for_each(|it| it.note(key.partition(), &replaced));
                    }
                    index.insert(key, item);
                }
            }
            Change::Forget { removals, records, is_entry_lost, is_damage, doubts } => {
                let slices = removals.iter().filter(|_| *is_damage).map(|it| it.partition.slice);
                self.shared.damaged.lock().note(slices);
                self.stop_holding(removals, *is_entry_lost);
                self.apply_doubts(doubts, *is_entry_lost);
                self.reclaimer.examine(records.iter().copied());
            }
            Change::File(file) => self.set_file(file.partition, Some(file.clone())),
        }
    }

    pub fn set_file(&mut self, partition: Partition, file: Option<SliceFile>) {
        self.checkpoints.note_changed(partition);
        self.shared.index.write().set_file(partition, file);
    }

    pub fn apply_doubts(&mut self, Doubts { raised, cleared }: &Doubts, is_entry_lost: bool) {
        self.shared.is_salvaging.fetch_or(is_entry_lost, SeqCst);
        self.shared.damaged.lock().note(raised.keys().map(|partition| partition.slice));
        for (doubts, is_doubted) in [(raised, true), (cleared, false)] {
            for (&partition, numbers) in doubts {
                self.shared.index.write().set_doubted(partition, numbers, is_doubted);
                if self.shared.index.read().file(partition).is_some() {
                    self.checkpoints.note_changed(partition);
                }
            }
        }
        for (&partition, numbers) in raised {
            self.shared.doubted.lock().insert(partition, Backoff::new());
            if is_entry_lost {
                self.salvage.look_for(Lost::of(partition, numbers.clone()));
            }
        }
    }

    /// Only an earlier version's removals have lost their entries.
    fn stop_holding(&mut self, removals: &[Removal], is_entry_lost: bool) {
        self.shared.is_salvaging.fetch_or(is_entry_lost, SeqCst);
        for removal @ Removal { partition, numbers, .. } in removals {
            let mut index = self.shared.index.write();
            if index.file(*partition).is_some() {
                self.checkpoints.note_changed(*partition);
            }
            index.remove(removal);
            self.rewrite.iter_mut().for_each(|rewrite| rewrite.note(*partition, numbers));
            if is_entry_lost {
                self.salvage.look_for(Lost::of(*partition, numbers.clone()));
            }
        }
    }

    /// Commits and applies. Only then does it delete the slice files that the changes leave unused:
    /// in the other order, a crash would leave us vouching for slivers that are gone.
    pub fn commit(
        &mut self,
        changes: Vec<(Change, &[Sliver])>,
        purpose: Purpose,
    ) -> io::Result<()> {
        let slivers = Vec::from_iter(changes.iter().map(|&(_, slivers)| slivers));
        self.checkpoints.save_amended()?;
        for (record, slivers) in self.log.commit(changes, purpose)?.iter().zip(slivers) {
            // A copy, since a sliver may be a small part of a large message.
            let is_gathered = !record.position.segment.is_kept;
            let items = record.entries().zip(slivers).map(|((key, entry, _), sliver)| {
                (
                    key,
                    Item {
                        entry,
                        bytes: is_gathered.then(|| Bytes::copy_from_slice(&sliver.bytes)),
                    },
                )
            });
            self.apply(record, items.collect());
        }
        self.discard_dropped_files();
        Ok(())
    }

    pub fn discard_dropped_files(&self) {
        let dropped = self.shared.index.write().take_dropped();
        dropped.into_iter().for_each(|name| self.shared.discard(name));
    }

    /// Adds these, which are in order, to their partitions' files.
    pub fn write_files(
        &mut self,
        items: BTreeMap<Partition, Vec<Item>>,
        purpose: Purpose,
    ) -> io::Result<()> {
        self.doubt_short_files(items.keys().copied())?;
        let appended = self.append(items, purpose)?;
        self.commit_appended(appended, &[], purpose)
    }

    /// An append would give a file that was cut short its length back, and hide the loss.
    pub fn doubt_short_files(
        &mut self,
        partitions: impl Iterator<Item = Partition>,
    ) -> io::Result<()> {
        for partition in partitions {
            let file = self.shared.index.read().file(partition);
            if let Some(file) = file
                && self.shared.data_dir.size(file.name())? < file.len
            {
                let findings = audit::examine(&self.shared, partition, Depth::File, &[].into())?;
                self.settle(findings.suspects);
            }
        }
        Ok(())
    }

    /// Writes to files whose losses, if they have any, are known.
    pub fn append(
        &mut self,
        items: BTreeMap<Partition, Vec<Item>>,
        purpose: Purpose,
    ) -> io::Result<Appended> {
        let mut with_file = |(partition, items): (_, Vec<Item>)| {
            let file = self.shared.index.read().file(partition).map(Arc::unwrap_or_clone);
            let mut file =
                file.unwrap_or_else(|| SliceFile::new(partition, self.next_generation()));
            // A flush takes its doubts with it, and a repair ends them.
            let doubted = self.shared.index.read().doubted(partition);
            for item in &items {
                file.supersede(&item.entry);
                if item.entry.in_log.is_some() && doubted.contains(item.number()) {
                    file.doubted.insert(item.number());
                }
            }
            let numbers = items.iter().map(Item::number).collect();
            self.rewrite.iter_mut().for_each(|rewrite| rewrite.note(partition, &numbers));
            (file, items)
        };
        let batches = Vec::from_iter(items.into_iter().map(&mut with_file));
        append(&self.shared, &batches, purpose)
    }

    /// With a record for each of these puts.
    pub fn commit_appended(
        &mut self,
        appended: Appended,
        puts: &[Vec<Sliver>],
        purpose: Purpose,
    ) -> io::Result<()> {
        let files = appended.files().map(|file| (Change::File(file), &[][..]));
        let changes = files.chain(puts.iter().map(|it| (Change::put(it), &it[..]))).collect();
        self.commit(changes, purpose).inspect_err(|_| {
            if !self.log.is_ragged() {
                appended.undo(&self.shared);
            }
        })
    }

    pub fn next_generation(&mut self) -> u32 {
        self.generation = self.generation.wrapping_add(1);
        self.generation
    }

    fn remove(&mut self, removals: Vec<Remove>) {
        if removals.is_empty() {
            return;
        }
        let (mut unwanted, mut replies) = (Unwanted::new(), Vec::new());
        for Remove { slice, numbers, reply } in removals {
            let extent = numbers.min().expect("the queue makes no empty removal").extent();
            for axis in Axis::BOTH {
                *unwanted.entry(Partition::of(slice, axis, extent)).or_default() |= &numbers;
            }
            replies.push(reply);
        }
        match self.forget(&unwanted, false) {
            Ok(()) => self.removed.extend(replies),
            failed => answer(replies, &failed),
        }
    }

    /// Even if the log can't say so, it stops vouching for it.
    pub fn forget_wrong(&mut self, key: Key) {
        if !self.shared.index.read().holds(key) {
            return;
        }
        tracing::warn!(?key, "forgetting a wrong sliver");
        self.shared.counters.rotten.add(1);
        self.shared.damaged.lock().note([key.slice]);
        self.shared.damaged.lock().note_rot([key.partition()]);
        let wrong = [(key.partition(), [key.number].into())].into();
        if self.forget(&wrong, true).is_err()
            && let Ok((removals, ..)) = locate(&self.shared, &wrong)
        {
            self.shared.has_unrecorded_damage.store(true, SeqCst);
            self.stop_holding(&removals, false);
        }
    }

    /// For a change that a full disk must not hold up.
    pub fn commit_from_reserve(&mut self, change: Option<Change>) -> Result<(), Error> {
        let mut needed = BLOCK;
        loop {
            let changes = change.iter().map(|change| (change.clone(), &[][..]));
            match self.commit(changes.collect(), Purpose::Control).map_err(Error::from) {
                Err(Error::Full) if self.reserve.spend(&self.shared.data_dir, needed)? => {
                    needed *= 2
                }
                // There may be no inode for this run's segment.
                Err(Error::Full) if self.log.begin_in(Name::Reserve)? => {}
                outcome => return outcome,
            }
        }
    }

    pub fn forget(&mut self, unwanted: &Unwanted, is_damage: bool) -> Result<(), Error> {
        let (removals, mut records, unplaced) = locate(&self.shared, unwanted)?;
        let is_short = Space::of(&self.shared)?.is_short(&self.shared.limits);
        // A segment that isn't kept will be used again, and is better without holes.
        records.retain(|record| record.segment.is_kept || is_short);
        // With nothing to forget we commit all the same, so that no failed put can come back.
        let change = (!removals.is_empty()).then(|| Change::forget(removals, records, is_damage));
        self.commit_from_reserve(change)?;
        if !unplaced.is_empty() && self.shared.limits.kind == DiskKind::Flash {
            self.salvage.look_for(Lost { removed: unplaced, ..Lost::default() });
        }
        // At once, so that the reserve gets back what this took.
        for &partition in unwanted.keys().filter(|_| is_short) {
            let file = self.shared.index.read().file(partition);
            if let Some(Ok(file)) = file.map(|file| compact::punch(&self.shared, &file)) {
                self.set_file(partition, Some(file));
            }
        }
        Ok(())
    }
}

/// Even after a panic, nobody is left waiting.
impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.queue.close();
    }
}

pub fn answer(replies: impl IntoIterator<Item = Reply>, result: &Result<(), Error>) {
    for reply in replies {
        // The caller may have stopped waiting.
        reply.send(result.clone()).ok();
    }
}
