//! How the writer stores puts: in the log, or if they are large repairs, straight in the slice files.

use std::{
    collections::{BTreeMap, HashMap},
    io,
    sync::atomic::Ordering::SeqCst,
};

use protocol::{Purpose, Root};

use crate::{
    Error, Sliver,
    append::Appended,
    key::{Entry, Item, Key},
    queue::{Put, Reply},
    read::{Lookup, Reader},
    record::Change,
    removal::{Unwanted, locate},
    replaced::OldCopies,
    writer::{Writer, answer},
};

/// The puts that one commit answers.
#[derive(Default)]
struct Accepted {
    /// Their new slivers, a record's at a time.
    records: Vec<Vec<Sliver>>,
    sizes: Vec<(Purpose, u64)>,
    replies: Vec<Reply>,
}

impl Writer {
    /// Either all of them are bulk, or none.
    pub fn put(&mut self, puts: Vec<Put>) {
        let Some(&Put { is_bulk, purpose, .. }) = puts.first() else { return };
        let Some(accepted) = self.accept(puts, HashMap::new()) else { return };
        let written = self.write(&accepted.records, is_bulk, purpose);
        self.conclude(accepted, &written);
    }

    /// Answers those that it refuses. `None` if the store can take none.
    fn accept(&mut self, puts: Vec<Put>, mut staged: HashMap<Key, Root>) -> Option<Accepted> {
        if let Err(error) = self.shared.check_place() {
            answer(puts.into_iter().map(|put| put.reply), &Err(error));
            return None;
        }
        let mut accepted = Accepted::default();
        for Put { slivers, purpose, reply, .. } in puts {
            match self.check_held(&slivers).and_then(|()| self.keep_new(slivers, &mut staged)) {
                Ok(slivers) => {
                    let bytes = slivers.iter().map(|it| it.bytes.len() as u64).sum();
                    accepted.sizes.push((purpose, bytes));
                    accepted.records.extend(Some(slivers).filter(|slivers| !slivers.is_empty()));
                    accepted.replies.push(reply);
                }
                Err(error) => answer([reply], &Err(error)),
            }
        }
        Some(accepted)
    }

    fn conclude(
        &mut self,
        Accepted { records, sizes, replies }: Accepted,
        written: &Result<(), Error>,
    ) {
        for (purpose, bytes) in sizes.into_iter().filter(|_| written.is_ok()) {
            self.shared.counters.written(purpose).add(bytes);
        }
        if !records.is_empty() {
            self.shared.has_refused.store(matches!(written, Err(Error::Full)), SeqCst);
        }
        // A full disk may have garbage to give up.
        self.is_resting = false;
        answer(replies, written);
    }

    /// Doubts our copies of these unless they are sound, since a put will skip those that we hold.
    fn check_held(&mut self, slivers: &[Sliver]) -> Result<(), Error> {
        let mut reader = Reader::new(&self.shared, Purpose::Control).around_cache();
        let is_offered = |entry: &Entry| slivers.iter().any(|it| it.stripe == entry.stripe);
        reader.read_if(slivers.iter().map(Key::of), is_offered);
        let Reader { suspects, error, .. } = reader;
        self.settle(suspects);
        error.map_or(Ok(()), |error| Err(error.into()))
    }

    /// Drops the slivers that are held, or `staged` for this commit, and stages the rest.
    pub fn keep_new(
        &self,
        mut slivers: Vec<Sliver>,
        staged: &mut HashMap<Key, Root>,
    ) -> Result<Vec<Sliver>, Error> {
        let mut reader = Reader::new(&self.shared, Purpose::Control);
        let mut ours = HashMap::with_capacity(slivers.len());
        let mut is_new = Vec::with_capacity(slivers.len());
        for sliver @ Sliver { stripe, axis, .. } in &slivers {
            let mut root_of = |key: Key| -> io::Result<Option<Root>> {
                if let Some(&root) = ours.get(&key).or_else(|| staged.get(&key)) {
                    return Ok(Some(root));
                }
                Ok(match reader.look_up(key)? {
                    Lookup::Found(found) => Some(found.entry.stripe.root),
                    Lookup::Absent | Lookup::Lost(_) => None,
                })
            };
            let key = Key::of(sliver);
            let (same, partner) = (root_of(key)?, root_of(Key { axis: axis.other(), ..key })?);
            if same.iter().chain(&partner).any(|&root| root != stripe.root) {
                return Err(Error::OtherRoot(stripe.id));
            }
            let is_first = !ours.contains_key(&key) && !staged.contains_key(&key);
            is_new.push(same.is_none() || is_first && self.shared.index.read().doubts(key));
            ours.insert(key, stripe.root);
        }
        staged.extend(ours);
        let mut is_new = is_new.into_iter();
        slivers.retain(|_| is_new.next() == Some(true));
        Ok(slivers)
    }

    pub fn write(
        &mut self,
        puts: &[Vec<Sliver>],
        is_bulk: bool,
        purpose: Purpose,
    ) -> Result<(), Error> {
        if puts.is_empty() {
            return Ok(self.commit(Vec::new(), purpose)?);
        }
        self.reserve.fill(&self.shared.data_dir, self.shared.stored_bytes())?;
        self.catch_up()?;
        let mut replaced = Unwanted::new();
        for key in puts.iter().flatten().map(Key::of) {
            if self.shared.index.read().doubts(key) {
                replaced.entry(key.partition()).or_default().insert(key.number);
            }
        }
        let (_, mut records, _) = locate(&self.shared, &replaced)?;
        // One that has made no sense is examined anyway, as soon as it makes any.
        records.retain(|it| it.segment.is_kept && !self.shared.unparsed.lock().contains_key(it));
        if !is_bulk || !records.is_empty() {
            let mut changes = Vec::from_iter(puts.iter().map(|it| (Change::put(it), &it[..])));
            // The doubted copies give their space back.
            changes.extend(
                (!records.is_empty()).then(|| (Change::forget(vec![], records, false), &[][..])),
            );
            let old_copies = OldCopies::of(&self.shared, &replaced)?;
            self.commit(changes, purpose)?;
            old_copies.punch(&self.shared);
            replaced.keys().for_each(|&it| self.shared.index.write().drop_file_if_empty(it));
            self.discard_dropped_files();
            return Ok(());
        }
        let mut items = BTreeMap::<_, Vec<_>>::new();
        for sliver in puts.iter().flatten() {
            let item = Item { entry: Entry::of(sliver), bytes: Some(sliver.bytes.clone()) };
            items.entry(Key::of(sliver).partition()).or_default().push(item);
        }
        items.values_mut().for_each(|items| items.sort_by_key(Item::number));
        self.doubt_short_files(items.keys().copied())?;
        let appended = self.append(items, purpose)?;
        self.commit_with_uploads(appended, puts, purpose)
    }

    /// The uploads that have come during a repair's append share its commit, and so its seeks.
    fn commit_with_uploads(
        &mut self,
        appended: Appended,
        repairs: &[Vec<Sliver>],
        purpose: Purpose,
    ) -> Result<(), Error> {
        // Checking or replacing an older copy could change a file that has just been appended to.
        let is_new = |it: &Sliver| self.shared.index.read().source(Key::of(it)).is_none();
        let uploads = self.shared.queue.take_uploads_in_turn(|put| put.slivers.iter().all(is_new));
        let staged = repairs.iter().flatten().map(|it| (Key::of(it), it.stripe.root));
        let uploads = self.accept(uploads, staged.collect()).unwrap_or_default();
        let written =
            self.commit_appended(appended, &uploads.records, purpose).map_err(Error::from);
        self.conclude(uploads, &written);
        written
    }
}
