//! What the writer does between commits, in steps short enough for an upload to wait behind:
//! audits, checkpoints, giving space back, and salvage.

use std::{collections::HashMap, io, mem, sync::atomic::Ordering::SeqCst};

use protocol::Purpose;

use crate::{
    BLOCK, Error, Sliver,
    compact::{self, Progress, Remedy, Rewrite, Space},
    queue::Chores,
    reclaim,
    record::{Change, Position},
    salvage::Find,
    writer::{Writer, answer},
};

impl Writer {
    pub fn chores(&self) -> Chores {
        if !self.reclaimer.is_done() {
            Chores::Pressing
        } else if self.checkpoints.has_work() || !self.is_resting || !self.shared.flaws.is_empty() {
            Chores::Some
        } else {
            Chores::None
        }
    }

    /// Otherwise [`do_chores`](Self::do_chores) only looks whether a compaction is due.
    pub fn has_long_chores(&self) -> bool {
        self.checkpoints.has_work()
            || self.rewrite.is_some()
            || !(self.audit.is_done() && self.salvage.is_done() && self.reclaimer.is_done())
            || !self.shared.flaws.is_empty()
    }

    pub fn do_chores(&mut self) {
        // Removals wait for the reclaimer, so it works through the pause between two turns.
        loop {
            self.reclaimer.step(&self.shared, self.log.end(), &self.salvage);
            if self.reclaimer.is_done() || self.shared.queue.paused_until().is_none() {
                break;
            }
        }
        self.reserve.refill(&self.shared.data_dir, self.shared.stored_bytes());
        if self.reclaimer.is_done() {
            answer(mem::take(&mut self.removed), &Ok(()));
        }
        if !self.checkpoints.has_work() && self.shared.damaged.lock().take_need_for_checkpoint() {
            self.checkpoints.make_due();
        }
        self.is_resting &= !self.audit.plan(&self.shared, &self.reclaimer);
        // What the audit hasn't doubted yet, readers doubt one file at a time. Those
        // commits make checkpoints due, so the audit would never get its turn after them.
        let is_auditing = !self.is_resting && !self.audit.is_done();
        let must_wait = self.checkpoints.has_work() && self.checkpoints.is_overdue();
        if is_auditing && !must_wait {
            let Err(error) = self.audit_step() else { return };
            // Every put has it tried again, so a failure must not use up the turn.
            self.shared.warn(format_args!("the store's audit failed: {error}"));
            self.is_resting = true;
        }
        let outcome = if self.checkpoints.has_work() {
            self.checkpoint().and_then(|()| self.compact_if_pressing()).map_err(Error::from)
        } else if self.is_resting {
            Ok(())
        } else if !self.salvage.is_done() {
            self.salvage().inspect_err(|_| self.is_resting = true)
        } else {
            let did_any = self.compact();
            self.is_resting = !matches!(did_any, Ok(true));
            if self.is_resting {
                self.checkpoints.free_file_records();
            }
            did_any.map(drop).map_err(Error::from)
        };
        self.shared.is_salvaging.store(!self.salvage.is_done(), SeqCst);
        self.shared.rewritten_bytes.store(self.rewrite.as_ref().map_or(0, |it| it.new.len), SeqCst);
        if matches!(outcome, Err(Error::Full)) && !self.shared.has_refused.swap(true, SeqCst) {
            self.is_resting = false;
        }
        if let Err(error) = outcome {
            self.shared.warn(format_args!("the store's background work failed: {error}"));
        }
    }

    /// Holds puts back while they are outrunning checkpoints, and fails if those do.
    pub fn catch_up(&mut self) -> io::Result<()> {
        while self.checkpoints.is_overdue() {
            self.checkpoint()?;
        }
        Ok(())
    }

    fn checkpoint(&mut self) -> io::Result<()> {
        self.checkpoint_step().inspect_err(|_| self.checkpoints.abandon())
    }

    fn checkpoint_step(&mut self) -> io::Result<()> {
        let flush = self.checkpoints.flush(self.log.end());
        let due = flush.next_step(&self.shared.index.read(), &self.shared.limits);
        if let Some(items) = due {
            return self.write_files(items, Purpose::Upload);
        }
        if self.checkpoints.save_index()? {
            let (to_reclaim, to_salvage) = (self.reclaimer.unfinished(), self.salvage.unfinished());
            let (replay_from, expired) =
                self.checkpoints.finish(self.log.end(), to_reclaim.collect(), to_salvage)?;
            self.log.release_before(replay_from.segment);
            self.reclaimer.examine(expired);
        }
        Ok(())
    }

    fn salvage(&mut self) -> Result<(), Error> {
        let Some(Find { slivers, suspects, to_reclaim, unread, end }) =
            self.salvage.next(&self.shared)?
        else {
            return Ok(());
        };
        self.settle(suspects);
        self.put_found(slivers)?;
        self.salvage.pass(end, unread, &self.shared);
        // At once, or the walk would keep the reclaimer busy, and removals waiting, until its end.
        self.reclaim_now(to_reclaim);
        Ok(())
    }

    pub fn reclaim_now(&mut self, records: Vec<Position>) {
        let steps = records.len().div_ceil(reclaim::RECORDS_PER_STEP);
        self.reclaimer.examine(records);
        (0..steps).for_each(|_| self.reclaimer.step(&self.shared, self.log.end(), &self.salvage));
    }

    /// Puts again those of these that aren't held, in a record for each list.
    pub fn put_found(&mut self, slivers: Vec<Vec<Sliver>>) -> Result<(), Error> {
        let (mut staged, mut puts) = (HashMap::new(), Vec::new());
        for of_one_record in slivers {
            let mut new = Vec::new();
            for sliver in of_one_record {
                match self.keep_new(vec![sliver], &mut staged) {
                    Err(Error::OtherRoot(_)) => {}
                    kept => new.extend(kept?),
                }
            }
            puts.extend(Some(new).filter(|new| !new.is_empty()));
        }
        if puts.is_empty() {
            return Ok(());
        }
        // Before, in case of a crash, and after, for a check that has begun meanwhile.
        self.shared.identity.doubt_roots();
        self.write(&puts, false, Purpose::Control)?;
        self.shared.identity.doubt_roots();
        self.shared.counters.recovered.add(puts.iter().map(|it| it.len() as u64).sum());
        Ok(())
    }

    /// A small hard disk under load always has a checkpoint to make.
    fn compact_if_pressing(&mut self) -> io::Result<()> {
        let may_compact = !self.is_resting && self.audit.is_done() && self.salvage.is_done();
        if may_compact && Space::of(&self.shared)?.is_pressing(&self.shared.limits) {
            self.compact().inspect_err(|_| self.is_resting = true)?;
        }
        Ok(())
    }

    /// False if there was nothing to do.
    fn compact(&mut self) -> io::Result<bool> {
        if let Some(rewrite) = self.rewrite.take() {
            return self.go_on_with(rewrite).map(|()| true);
        }
        if self.shared.index.read().garbage_bytes() < BLOCK {
            return Ok(false);
        }
        let (space, limits) = (Space::of(&self.shared)?, self.shared.limits);
        let worst = space.needs_remedy(&limits).then(|| compact::worst_file(&self.shared));
        let Some(file) = worst.flatten() else { return Ok(false) };
        match space.remedy(file.len, &limits) {
            // What is doubted can't be copied.
            Remedy::Rewrite if file.doubted.is_empty() => {
                self.rewrite = Some(Rewrite::new(file, self.next_generation()))
            }
            Remedy::Rewrite | Remedy::Punch => {
                self.set_file(file.partition, Some(compact::punch(&self.shared, &file)?))
            }
        }
        Ok(true)
    }

    fn go_on_with(&mut self, mut rewrite: Rewrite) -> io::Result<()> {
        match rewrite.step(&self.shared) {
            Ok(Progress::Unfinished) => self.rewrite = Some(rewrite),
            Ok(Progress::Rotten(suspects)) => {
                self.shared.data_dir.discard(rewrite.new.name());
                self.settle(suspects);
            }
            Ok(Progress::Finished(file)) => {
                let committed = self.commit(vec![(Change::File(file), &[])], Purpose::Control);
                if committed.is_err() && !self.log.is_ragged() {
                    self.shared.data_dir.discard(rewrite.new.name());
                }
                committed?;
            }
            abandoned => {
                self.shared.data_dir.discard(rewrite.new.name());
                abandoned?;
            }
        }
        Ok(())
    }
}
