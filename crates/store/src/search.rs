//! Searching what has been [set aside](crate::aside), on the caller's thread and around the cache.
//! Each sound sliver is put again, unless the store's own copy proves sound. One that had been
//! removed is collected again.

use std::{
    collections::BTreeMap,
    io,
    mem::take,
    ops::Range,
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use protocol::{Purpose, StripeSet};
use tokio::time::Instant;

use crate::{
    BLOCK, Cache, Error, Shared, Sliver,
    aside::{Remnant, Unread},
    audit::Depth,
    blank,
    data_dir::Name,
    doubts::Backoff,
    frame,
    key::{Entry, Key, Partition},
    read::Reader,
    reclaim::holes,
    record::{Change, Position, Record, Segment},
    replaced, scan,
    slice_file::SliceFile,
    window::Window,
    writer::Writer,
};

const READ_AT_ONCE: u64 = 2 << 20;

/// About 10 MB of memory. The next search takes the rest.
const MOST_IN_PLACE: usize = 1 << 16;

/// Searches what is due, and frees what has been given its last chance.
pub fn run(shared: &Arc<Shared>, free_after: Option<Duration>, goes_on: &dyn Fn() -> bool) {
    let due =
        |(&remnant, it): (&Remnant, &Backoff)| it.is_search_due(free_after).then_some(remnant);
    let remnants = Vec::from_iter(shared.aside.lock().backoffs().iter().filter_map(due));
    let began = Instant::now();
    let mut expired = Vec::new();
    replaced::measure(shared);
    // A range's newest file first, and files before the log that their entries may point to.
    for &remnant in remnants.iter().rev() {
        let age = shared.aside.lock().backoffs().get(&remnant).map(|it| it.since.elapsed());
        let is_last_chance = free_after.is_some() && age >= free_after;
        if is_last_chance {
            shared.data_dir.forget_zeros();
        }
        let (was_blank, is_long) = probe(shared, remnant);
        if is_last_chance || !(was_blank && is_long) {
            match Search::new(shared, goes_on).of(remnant) {
                Ok(true) if is_last_chance => expired.push(remnant),
                Ok(_) => {}
                Err(error) => {
                    shared.warn(format_args!("couldn't search what is set aside: {error}"))
                }
            }
        }
        let is_blank = was_blank || probe(shared, remnant).0 || is_senseless(shared, remnant);
        shared.aside.lock().backoffs().entry(remnant).and_modify(|it| {
            it.is_blank = is_blank;
            it.had_last_chance |= is_last_chance;
        });
    }
    if !expired.is_empty()
        && let Err(error) = free(shared, expired, goes_on)
    {
        shared.warn(format_args!("couldn't free what is set aside: {error}"));
    }
    for remnant in remnants {
        shared.aside.lock().backoffs().entry(remnant).and_modify(|it| it.put_off(began));
    }
}

/// Whether its beginning, middle and end all give nothing, and whether it is too long to be read
/// whole while they do. A short record that was torn can leave one block of zeros, and a copy without
/// holes has them between its records, so neither counts.
fn probe(shared: &Shared, remnant: Remnant) -> (bool, bool) {
    let (name, Range { start, end }) = remnant.place();
    if !matches!(remnant, Remnant::Blocks { .. } | Remnant::File { is_searched: true, .. }) {
        return (false, false);
    }
    let Ok(size) = shared.data_dir.size(name) else { return (true, false) };
    let blocks = end.min(size).saturating_sub(start) / BLOCK;
    let gives_nothing = |block: u64| {
        let at = start + block * BLOCK;
        blank::gives_nothing(&shared.data_dir, name, at..at + BLOCK)
    };
    let is_blank =
        end >= size && blocks > 1 && [blocks - 1, 0, blocks / 2].into_iter().all(gives_nothing);
    (is_blank, blocks * BLOCK > READ_AT_ONCE)
}

/// Whether it is a whole file, and none of that parses, whatever its bytes. A torn write nearly always
/// leaves an earlier record or trailer.
fn is_senseless(shared: &Shared, remnant: Remnant) -> bool {
    let name = remnant.place().0;
    let look = || {
        let size = shared.data_dir.size(name)?;
        io::Result::Ok(match remnant {
            _ if size <= BLOCK || !shared.aside.lock().backoffs().contains_key(&remnant) => false,
            Remnant::File { is_searched: true, .. } => {
                scan::trailer(shared, name, size, Purpose::Scrub)?.is_none()
            }
            Remnant::Blocks { segment, start: 0, end } if segment.is_kept => {
                let Some(file) = shared.data_dir.open(name)? else { return Ok(false) };
                let window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Scrub);
                file.next_data(end)?.is_none()
                    && !Record::is_filler(&window, shared.salt, Position { segment, block: 0 })?
            }
            _ => false,
        })
    };
    look().unwrap_or(true)
}

struct Search<'a> {
    shared: &'a Shared,
    goes_on: &'a dyn Fn() -> bool,
    window: Window<'a>,
    unread: Unread,
    /// The records that it has read, whose space may have been kept only for its sake.
    records: Vec<Position>,
    found: Vec<Vec<Sliver>>,
    /// Where this step has found them in the log.
    places: Vec<(Key, Entry)>,
}

impl<'a> Search<'a> {
    fn new(shared: &'a Shared, goes_on: &'a dyn Fn() -> bool) -> Search<'a> {
        let window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Scrub);
        let (unread, records, found, places) = Default::default();
        Search { shared, goes_on, window, unread, records, found, places }
    }

    /// True if it is still set aside as it was.
    fn of(mut self, remnant: Remnant) -> io::Result<bool> {
        // The search of another, which overlapped it, may have taken its place.
        if !self.shared.aside.lock().backoffs().contains_key(&remnant) {
            return Ok(false);
        }
        match remnant {
            _ if self.shared.data_dir.size(remnant.place().0)? == 0 => return Ok(true),
            Remnant::Blocks { segment, start, end } => return self.blocks(segment, start..end),
            Remnant::Slivers { record, start, end } => {
                match Record::read(&self.window, self.shared.salt, record)? {
                    Some(record) => self
                        .record(&record, |it| !it.is_empty() && (start..end).contains(&it.start))?,
                    None => return Ok(true),
                }
            }
            Remnant::File { is_searched: false, .. } => return Ok(true),
            Remnant::File { partition, generation, .. } => {
                if !self.take_in(&SliceFile::new(partition, generation))? {
                    return Ok(true);
                }
            }
        }
        self.put_found()?;
        let Search { shared, unread: Unread { remnants: left, .. }, records, .. } = self;
        let is_same = left == [remnant];
        if !is_same {
            shared.queue.ask(move |writer| writer.release(remnant, left, records));
        }
        Ok(is_same)
    }

    /// Each step is released once it has been copied, since the disk may have no room for all of it
    /// twice. If there is none for one step, its slivers are [taken back in place](crate::in_place).
    fn blocks(mut self, segment: Segment, range: Range<u64>) -> io::Result<bool> {
        let name = Name::Segment(segment);
        let file = self.shared.data_dir.open(name)?.ok_or(io::ErrorKind::NotFound)?;
        let (mut offset, mut is_same, mut failure) = (range.start, true, None);
        let mut uncopied = BTreeMap::new();
        while offset < range.end {
            let start = offset;
            offset = file.next_data(start)?.unwrap_or(range.end).min(range.end) / BLOCK * BLOCK;
            let end = range.end.min(offset + READ_AT_ONCE);
            self.window.load(name, offset..end, Cache::Bypass);
            while let Some(data) = file.next_data(offset)?.filter(|&data| data < end) {
                let position = Position { segment, block: (data / BLOCK) as u32 };
                let salt = self.shared.salt;
                offset = match Record::read_next(&self.window, salt, position, &mut self.unread)? {
                    Some(record) => self.record(&record, |_| true).map(|()| record.range().end)?,
                    None => position.offset() + BLOCK,
                };
            }
            offset = offset.max(end);
            let (left, records) = (take(&mut self.unread.remnants), take(&mut self.records));
            let places = take(&mut self.places);
            match self.put_found() {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => return Err(error),
                Err(error) => {
                    let cause = error.get_ref().and_then(|it| it.downcast_ref());
                    if matches!(cause, Some(Error::Full)) && uncopied.len() < MOST_IN_PLACE {
                        uncopied.extend(places);
                    }
                    failure = Some(error);
                }
                Ok(()) if records.is_empty() && !left.is_empty() => {}
                Ok(()) => {
                    is_same = false;
                    self.shared.queue.ask(move |writer| {
                        writer.shared.aside.lock().cut(segment, start..offset, left);
                        writer.give_back(records);
                    });
                }
            }
        }
        if segment.is_kept && !uncopied.is_empty() {
            let adopt = move |writer: &mut Writer| writer.adopt_in_place(segment, uncopied);
            self.shared.queue.ask(adopt).ok_or_else(stopped)??;
        }
        failure.map_or(Ok(is_same), Err)
    }

    fn record(
        &mut self,
        record: &Record,
        is_wanted: impl Fn(&Range<u64>) -> bool,
    ) -> io::Result<()> {
        match &record.header.change {
            Change::File(file) => self.unread.remnants.extend(Remnant::file(file.name(), true)),
            // What it removed is back, and may be a stray.
            Change::Forget { .. } => self.shared.identity.doubt_roots(),
            Change::Put(_) => {}
        }
        let mut slivers = Vec::new();
        for (key, entry, range) in record.entries() {
            let before = slivers.len();
            if is_wanted(&range) && !self.read(key, entry, None, &mut slivers)? {
                self.unread.sliver(self.shared, record.position, range)?;
            }
            self.places.extend((slivers.len() > before).then_some((key, entry)));
        }
        self.found.push(slivers);
        self.records.push(record.position);
        Ok(())
    }

    /// True once the store has all that it has. A file is adopted if its range has no other, and
    /// otherwise goes as soon as it is copied: a disk may have no room for all its files twice.
    fn take_in(&mut self, unknown: &SliceFile) -> io::Result<bool> {
        let (shared, name) = (self.shared, unknown.name());
        let size = shared.data_dir.size(name)?;
        let last = scan::trailer(shared, name, size, Purpose::Scrub)?;
        if let Some((file, end)) = last.clone()
            && shared.queue.ask(|writer| writer.adopt(file)).ok_or_else(stopped)??
            && end == size
        {
            return Ok(true);
        }
        // Then its last trailer may be the store's own, which lacks what the start missed.
        let is_in_use =
            shared.index.read().file(unknown.partition).is_some_and(|it| it.name() == name);
        let safe = self.file(unknown)?;
        let holds = |it| safe.contains(it) && shared.index.read().holds(unknown.partition.key(it));
        Ok(!is_in_use && last.is_some_and(|(file, end)| end == size && file.held.iter().all(holds)))
    }

    /// From its end, since of two pieces that have a stripe the later one counts. Gives the stripes
    /// for which it is no longer needed.
    fn file(&mut self, file: &SliceFile) -> io::Result<StripeSet> {
        let (mut seen, mut safe) = (StripeSet::new(), StripeSet::new());
        let (name, size) = (file.name(), self.shared.data_dir.size(file.name())?);
        for start in (0..size.div_ceil(READ_AT_ONCE)).rev().map(|it| it * READ_AT_ONCE) {
            let range = start..size.min(start + READ_AT_ONCE);
            for piece in scan::pieces_in(self.shared, file, range, size, &self.window)?.iter().rev()
            {
                let seed = file.seed(self.shared.salt, piece.header().start);
                let header = self.window.read_frame(name, piece.header())?;
                let (entries, mut slivers) =
                    (frame::parse::<Vec<Entry>>(seed, &header).unwrap_or_default(), Vec::new());
                for (entry, at) in
                    entries.iter().filter_map(|it| piece.find(&entries, it.stripe.id.number))
                {
                    let key = file.partition.key(entry.stripe.id.number);
                    let is_newest = seen.insert(key.number);
                    if self.read(key, entry, Some((name, at)), &mut slivers)? && is_newest {
                        safe.insert(key.number);
                    }
                }
                self.found.push(slivers);
            }
            self.put_found()?;
        }
        Ok(safe)
    }

    /// Adds the sliver to the list, unless the store has a sound copy. False if it has to stay where
    /// it is: it is needed and unsound, or the store has another root, and either may be the stray.
    fn read(
        &self,
        key: Key,
        entry: Entry,
        in_file: Option<(Name, u64)>,
        slivers: &mut Vec<Sliver>,
    ) -> io::Result<bool> {
        let Some((name, range)) = entry.location(in_file) else { return Ok(true) };
        let reader = Reader::new(self.shared, Purpose::Control).seeing_doubted();
        let [ours, partner] =
            reader.run(|it| [key.axis, key.axis.other()].map(|axis| it.find(Key { axis, ..key })));
        if ours.iter().chain(&partner).any(|it| it.entry.stripe.root != entry.stripe.root) {
            return Ok(false);
        }
        let is_held = || self.shared.index.read().holds(key);
        // This doubts a copy that has rotted unnoticed.
        let is_sound = || {
            let reader = Reader::new(self.shared, Purpose::Scrub).slivers_from_disk();
            reader.run(|reader| reader.read([key])[0].is_some())
        };
        let is_the_same = ours.is_some_and(|it| (it.name, &it.range) == (name, &range));
        if is_held() && (is_the_same || is_sound()) {
            return Ok(true);
        } else if is_held() {
            return Ok(false);
        }
        // The log's own search gives space back as it copies.
        if let Some(record) = entry.record().filter(|_| in_file.is_some())
            && self.shared.aside.lock().covers(record)
            && Record::read(&self.window, self.shared.salt, record)?.is_some()
        {
            return Ok(false);
        }
        let bytes = self.window.read(name, range)?;
        let (is_sound, shard) = (entry.matches(&bytes), key.slice.shard);
        slivers.extend(is_sound.then_some(Sliver {
            stripe: entry.stripe,
            shard,
            axis: key.axis,
            bytes,
        }));
        Ok(is_sound)
    }

    fn put_found(&mut self) -> io::Result<()> {
        let found = Vec::from_iter(self.found.drain(..).filter(|it| !it.is_empty()));
        if !found.is_empty() {
            let put = self.shared.queue.ask(|writer| writer.put_found(found));
            put.ok_or_else(stopped)?.map_err(io::Error::other)?;
        }
        if (self.goes_on)() { Ok(()) } else { Err(stopped()) }
    }
}

fn stopped() -> io::Error {
    io::Error::new(io::ErrorKind::Interrupted, "the store is closing")
}

fn free(shared: &Shared, mut expired: Vec<Remnant>, goes_on: &dyn Fn() -> bool) -> io::Result<()> {
    // A salvage has yet to say what is needed, and a search of a disk that is away was none.
    if shared.is_salvaging.load(SeqCst) || !shared.data_dir.answers() {
        return Ok(());
    }
    // The record that names one of these may yet be found.
    if shared.aside.lock().has_blocks() {
        expired.retain(|it| !matches!(it, Remnant::File { is_searched: false, .. }));
    }
    let (in_log, others): (Vec<_>, _) = expired
        .into_iter()
        .partition(|it| matches!(it, Remnant::Blocks { segment, .. } if segment.is_kept));
    shared.queue.ask(|writer| {
        for remnant in others {
            // Or each start that replays this segment would set these blocks aside anew.
            let is_blank = matches!(remnant, Remnant::Blocks { .. })
                && writer
                    .shared
                    .aside
                    .lock()
                    .backoffs()
                    .get(&remnant)
                    .is_some_and(|it| it.is_blank);
            if is_blank && writer.punch(remnant, &[]).is_ok() {
                continue;
            }
            let record =
                if let Remnant::Slivers { record, .. } = remnant { Some(record) } else { None };
            writer.release(remnant, Vec::new(), Vec::from_iter(record));
        }
    });
    if in_log.is_empty() {
        return Ok(());
    }
    // A record whose header has rotted may still have slivers that entries point to. Its beginning
    // stays with them, or the reclaimer would take it for gone when they are.
    let place = |entry: &Entry| {
        let (name, range) = entry.location(None)?;
        Some((name, entry.record()?.offset()..range.end))
    };
    let (partitions, mut needed) = (Vec::from_iter(shared.index.read().partitions()), Vec::new());
    let is_in_question = |(name, range): &(Name, Range<u64>)| {
        let mut places = in_log.iter().map(|it| it.place());
        places.any(|it| it.0 == *name && it.1.start < range.end && range.start < it.1.end)
    };
    for partition in partitions {
        let entries = entries_in_log(shared, partition)?;
        needed.extend(entries.iter().filter_map(place).filter(is_in_question));
        goes_on().then_some(()).ok_or_else(stopped)?;
    }
    let punch =
        move |writer: &mut Writer| in_log.iter().try_for_each(|&it| writer.punch(it, &needed));
    shared.queue.ask(punch).ok_or_else(stopped)?
}

/// It fails unless it has read all that are still on the disk.
fn entries_in_log(shared: &Shared, partition: Partition) -> io::Result<Vec<Entry>> {
    let index = shared.index.read();
    let mut entries = Vec::from_iter(index.memtable(partition).map(|it| it.entry));
    let Some(file) = index.file(partition) else { return Ok(entries) };
    drop(index);
    let (mut reader, mut left) = (Reader::new(shared, Purpose::Scrub), file.held.len());
    // A full disk may have no room to replace a table that it has lost, and no longer needs.
    let table = if file.is_covered_by(&[]) { Arc::default() } else { reader.table(&file)? };
    for (piece, places) in file.cover(&table, &file.held).into_iter().rev() {
        if piece.has_slivers {
            left -= places.len() as u64;
            continue;
        }
        let header = reader.header(&file, &piece)?;
        // A start that misses a removal holds the sliver again, though its entry may have been
        // punched out. Unlike a failed read, a hole never comes back.
        let Range { start, end } = piece.header();
        if header.is_empty()
            && end <= shared.data_dir.size(file.name())?
            && shared.data_dir.next_hole(file.name(), start)? < end
        {
            left -= places.len() as u64;
            continue;
        }
        let found = places.iter().filter_map(|it| piece.find(&header, piece.extent.stripe(it)));
        entries.extend(found.map(|(entry, _)| entry).inspect(|_| left -= 1));
    }
    match left {
        0 if !reader.has_guessed => Ok(entries),
        _ => Err(io::Error::other(format!("{} has entries that can't be read", file.name()))),
    }
}

impl Writer {
    /// False if its range has a file.
    fn adopt(&mut self, mut file: SliceFile) -> io::Result<bool> {
        let (shared, partition) = (self.shared.clone(), file.partition);
        if shared.index.read().file(partition).is_some() {
            return Ok(false);
        }
        file.is_adopted = true;
        // Those are newer.
        shared.index.read().memtable(partition).for_each(|it| file.supersede(&it.entry));
        let (name, count) = (file.name(), file.held.len());
        if count > 0 {
            shared.data_dir.open(name)?.ok_or(io::ErrorKind::NotFound)?.sync()?;
            shared.identity.doubt_roots();
            self.commit(vec![(Change::File(file), &[])], Purpose::Control)?;
            shared.data_dir.keep(name);
            shared.identity.doubt_roots();
            shared.counters.recovered.add(count);
            shared.doubted.lock().insert(partition, Backoff::new());
            // What has been removed since its trailer was written may be holes.
            self.audit.add([partition], Depth::LastAppend);
        }
        Ok(true)
    }

    /// Of this only so much is still set aside, and these records may have space to give.
    pub fn release(&mut self, remnant: Remnant, left: Vec<Remnant>, records: Vec<Position>) {
        self.shared.aside.lock().replace(remnant, left);
        self.give_back(records);
    }

    /// At once, since the next step of a search may need the room.
    fn give_back(&mut self, mut records: Vec<Position>) {
        records.retain(|it| it.segment.is_kept);
        self.reclaim_now(records);
        self.shared.discard_leftovers();
        self.checkpoints.save_soon();
        // A slice file may be compacted now.
        self.is_resting = false;
    }

    fn punch(&mut self, remnant: Remnant, needed: &[(Name, Range<u64>)]) -> io::Result<()> {
        let ((name, range), data_dir) = (remnant.place(), &self.shared.data_dir);
        let mut needed =
            Vec::from_iter(needed.iter().filter(|it| it.0 == name).map(|it| it.1.clone()));
        needed.extend(self.shared.aside.lock().within(name).into_iter().filter(|it| *it != range));
        let is_gone = !needed.iter().any(|it| it.contains(&range.start));
        if let Some(file) = data_dir.open(name)? {
            data_dir.punch(&*file, &holes(range.clone(), needed))?;
            data_dir.gate.write(Purpose::Control, 0, || file.sync())?;
        }
        // The segment may be empty now.
        let block = (range.start / BLOCK) as u32;
        let first = name.segment().filter(|_| is_gone).map(|segment| Position { segment, block });
        self.release(remnant, Vec::new(), Vec::from_iter(first));
        Ok(())
    }
}
