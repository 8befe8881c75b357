//! The one thread that changes the log and the index. Between commits it does its background work
//! (checkpoints and reclaiming space) in steps short enough for an upload to wait behind.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io, mem,
    sync::Arc,
};

use protocol::{Axis, Purpose, Root, Slice, StripeSet};

use crate::{
    BLOCK, Error, Shared, Sliver,
    checkpoint::Checkpoints,
    index::{Holdings, Key, Lookup},
    log::Log,
    queue::{Chores, Doubt, Put, Remove, Reply},
    reclaim::Reclaimer,
    record::{Change, Position, Record, Removal},
    reserve::Reserve,
};

pub struct Writer {
    pub shared: Arc<Shared>,
    pub log: Log,
    pub checkpoints: Checkpoints,
    pub reclaimer: Reclaimer,
    pub reserve: Reserve,
    /// Removals that are durable, and are answered once their space is back.
    pub removed: Vec<Reply>,
}

/// The stripe numbers to forget, by slice and axis.
type Unwanted = BTreeMap<Slice, [StripeSet; 2]>;

impl Writer {
    pub fn run(mut self) {
        while self.take_turn() {}
    }

    /// Waits until there is something to do. False once the store is closed.
    pub fn take_turn(&mut self) -> bool {
        let Some(turn) = self.shared.queue.next_turn(self.chores()) else { return false };
        turn.doubts.into_iter().for_each(|doubt| self.settle(doubt));
        self.reclaimer.examine(turn.to_examine);
        self.put(turn.uploads);
        self.put(turn.repairs);
        self.remove(turn.removals);
        if !turn.checks.is_empty() {
            answer(turn.checks, &self.log.check().map_err(Error::from));
        }
        self.do_chores();
        true
    }

    /// Takes in a record that is durable. Of its slivers, only the `sound` ones count.
    pub fn apply(&mut self, record: &Record, sound: impl Fn(Key) -> bool) {
        let index = &self.shared.index;
        self.checkpoints.note(record);
        match &record.header.change {
            Change::Put(_) => index.insert(record.entries().filter(|&(key, _)| sound(key))),
            Change::Forget { removals, records } => {
                for removal in removals {
                    index.remove(removal);
                    if let Err(error) = index.shrink(removal) {
                        tracing::warn!(%error, "couldn't shrink the index");
                    }
                }
                self.reclaimer.examine(records.iter().copied());
            }
        }
    }

    pub fn chores(&self) -> Chores {
        if !self.reclaimer.is_done() {
            Chores::Pressing
        } else if self.checkpoints.has_work(&self.shared.index) {
            Chores::Some
        } else {
            Chores::None
        }
    }

    fn do_chores(&mut self) {
        self.reclaimer.step(&self.shared, &self.log);
        self.reserve.refill(&self.shared.data_dir, self.shared.index.stored_bytes());
        if self.reclaimer.is_done() {
            answer(mem::take(&mut self.removed), &Ok(()));
        }
        self.checkpoints.step(&self.shared, self.log.end(), &mut self.reclaimer);
    }

    fn put(&mut self, puts: Vec<Put>) {
        let mut staged = HashMap::new();
        let (mut accepted, mut replies) = (Vec::new(), Vec::new());
        for Put { slivers, purpose, reply } in puts {
            match self.keep_new(slivers, purpose, &mut staged) {
                Ok(slivers) => {
                    accepted.push((slivers, purpose));
                    replies.push(reply);
                }
                Err(error) => answer([reply], &Err(error)),
            }
        }
        if !replies.is_empty() {
            accepted.retain(|(slivers, _)| !slivers.is_empty());
            answer(replies, &self.write(&accepted).map_err(Error::from));
        }
    }

    /// Drops the slivers that are held, or `staged` for this commit, and stages the rest.
    fn keep_new(
        &self,
        mut slivers: Vec<Sliver>,
        purpose: Purpose,
        staged: &mut HashMap<Key, Root>,
    ) -> Result<Vec<Sliver>, Error> {
        let mut ours = HashMap::with_capacity(slivers.len());
        let mut is_new = Vec::with_capacity(slivers.len());
        for Sliver { stripe, shard, axis, .. } in &slivers {
            let root_of = |key: Key| -> io::Result<Option<Root>> {
                if let Some(&root) = ours.get(&key).or_else(|| staged.get(&key)) {
                    return Ok(Some(root));
                }
                Ok(match self.shared.find(key, purpose)? {
                    Lookup::Found(entry) => Some(entry.stripe.root),
                    Lookup::Absent | Lookup::Rotten => None,
                })
            };
            let key = Key::new(stripe.id, *shard, *axis);
            let (same, partner) = (root_of(key)?, root_of(Key { axis: axis.other(), ..key })?);
            if same.iter().chain(&partner).any(|&root| root != stripe.root) {
                return Err(Error::OtherRoot(stripe.id));
            }
            is_new.push(same.is_none());
            ours.insert(key, stripe.root);
        }
        staged.extend(ours);
        let mut is_new = is_new.into_iter();
        slivers.retain(|_| is_new.next() == Some(true));
        Ok(slivers)
    }

    fn write(&mut self, puts: &[(Vec<Sliver>, Purpose)]) -> io::Result<()> {
        if !puts.is_empty() {
            self.reserve.fill(&self.shared.data_dir, self.shared.index.stored_bytes())?;
        }
        let changes = puts.iter().map(|(slivers, _)| (Change::put(slivers), &slivers[..]));
        for (record, (_, purpose)) in self.log.commit(changes.collect())?.iter().zip(puts) {
            self.apply(record, |_| true);
            self.shared.counters.written(*purpose).add((record.size - record.header_size).into());
        }
        Ok(())
    }

    fn remove(&mut self, removals: Vec<Remove>) {
        if removals.is_empty() {
            return;
        }
        let mut unwanted = Unwanted::new();
        let mut replies = Vec::new();
        for Remove { slice, numbers, reply } in removals {
            unwanted.entry(slice).or_default().iter_mut().for_each(|axis| *axis |= &numbers);
            replies.push(reply);
        }
        match self.forget(&unwanted) {
            Ok(()) => self.removed.extend(replies),
            failed => answer(replies, &failed),
        }
    }

    /// Forgets the suspects whose entries haven't changed. The others were not rotten: the
    /// reader raced their removal.
    fn settle(&mut self, Doubt { suspects, settled }: Doubt) {
        let (mut rotten, mut keys) = (Unwanted::new(), Vec::new());
        for (key, seen) in suspects {
            if self.shared.find(key, Purpose::Control).is_ok_and(|now| now == seen)
                && rotten.entry(key.slice).or_default()[key.axis as usize].insert(key.number)
            {
                keys.push(key);
            }
        }
        if let Some(first) = keys.first() {
            tracing::warn!(count = keys.len(), ?first, "forgetting rotten slivers");
            self.shared.counters.rotten.add(keys.len() as u64);
        }
        // Even if the log can't say so, stop vouching for them.
        if self.forget(&rotten).is_err()
            && let Ok((removals, _)) = self.locate(&rotten)
        {
            removals.iter().for_each(|removal| self.shared.index.remove(removal));
        }
        drop(settled);
    }

    /// Records the removal before any space is given back. In the other order, a crash between
    /// the two would leave us vouching for slivers that are gone.
    fn forget(&mut self, unwanted: &Unwanted) -> Result<(), Error> {
        let (removals, records) = self.locate(unwanted)?;
        // With nothing to forget we commit all the same, so that no failed put can come back.
        let change = (!removals.is_empty()).then_some(Change::Forget { removals, records });
        let mut needed = BLOCK;
        let committed = loop {
            let changes = change.iter().map(|change| (change.clone(), &[][..]));
            match self.log.commit(changes.collect()).map_err(Error::from) {
                Err(Error::Full) if self.reserve.spend(&self.shared.data_dir, needed)? => {
                    needed *= 2
                }
                outcome => break outcome?,
            }
        };
        committed.iter().for_each(|record| self.apply(record, |_| true));
        Ok(())
    }

    /// Which of the unwanted slivers are held, and the records that they lie in.
    fn locate(&self, unwanted: &Unwanted) -> io::Result<(Vec<Removal>, Vec<Position>)> {
        let (mut removals, mut records) = (Vec::new(), BTreeSet::new());
        for (&slice, numbers) in unwanted {
            let mut removal = self.shared.index.with(slice, |holdings| Removal {
                slice,
                numbers: [0, 1].map(|axis| &numbers[axis] & &holdings.held[axis]),
                bytes_left: holdings.bytes,
            });
            let mean_len = self.shared.index.with(slice, Holdings::mean_len);
            for (axis, numbers) in Axis::BOTH.into_iter().zip(&mut removal.numbers) {
                for key in numbers.iter().map(|number| Key { slice, number, axis }) {
                    // A lost entry doesn't say how long its sliver was, nor where.
                    let mut len = mean_len;
                    if let Lookup::Found(entry) = self.shared.find(key, Purpose::Control)? {
                        len = entry.len.into();
                        records.insert(entry.record);
                    }
                    removal.bytes_left = removal.bytes_left.saturating_sub(len);
                }
            }
            if !removal.numbers.iter().all(StripeSet::is_empty) {
                removals.push(removal);
            }
        }
        Ok((removals, records.into_iter().collect()))
    }
}

/// Even after a panic, nobody is left waiting.
impl Drop for Writer {
    fn drop(&mut self) {
        self.shared.queue.close();
    }
}

fn answer(replies: impl IntoIterator<Item = Reply>, result: &Result<(), Error>) {
    for reply in replies {
        // The caller may have stopped waiting.
        reply.send(result.clone()).ok();
    }
}
