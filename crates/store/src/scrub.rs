//! Checking all that is held against the disk itself.
//!
//! A stripe's slivers are small and lie among other volumes', so reading them by name would take a
//! seek for each. A scrub walks the log in long reads instead, and records those that it finds
//! sound. It judges nothing: the rest are read by name, which forgets them if they are rotten.
//!
//! It also comes upon what nothing else can find: the old copies of slivers whose entries were lost.

use std::{collections::BTreeMap, io, iter, ops::Range, sync::Arc};

use bytes::Bytes;
use protocol::{Axis, Purpose, Slice, StripeSet};
use rand::seq::SliceRandom;

use crate::{
    Store,
    data_dir::{DataDir, Name},
    disk::{BLOCK, Cache, File, empty_if_lost},
    index::{Key, Lookup},
    read::Reader,
    reclaim,
    record::{Position, Record},
};

/// The most leftovers in one step, which a lost file gives without any reading. The rotten among
/// them are forgotten in one commit. As many seeks still take only seconds.
const LEFTOVERS: usize = 1024;

/// One pass. Each step blocks, and gives the bytes that it checked.
pub struct Scrub {
    store: Store,
    read_len: usize,
    /// Those not yet begun.
    segments: Vec<u32>,
    walk: Option<Walk>,
    /// Of what was held when the pass began.
    unchecked: BTreeMap<(Slice, Axis), StripeSet>,
}

impl Scrub {
    pub(crate) fn new(store: Store, read_len: usize) -> Scrub {
        let data_dir = &store.0.shared.data_dir;
        // A file that has lost its name can be read while it is open, but not after a restart.
        data_dir.close_all();
        let names = data_dir.list().unwrap_or_default();
        let mut segments = Vec::from_iter(names.into_iter().filter_map(Name::segment));
        // So that a node that restarts often doesn't check the same ones each time.
        segments.shuffle(&mut rand::rng());
        let places = store.slices().into_iter().flat_map(|slice| Axis::BOTH.map(|a| (slice, a)));
        let unchecked = places.map(|place| (place, store.held(place.0, place.1))).collect();
        Scrub { store, read_len, segments, walk: None, unchecked }
    }

    fn begin(&self, segment: u32) -> Option<Walk> {
        let data_dir = self.store.0.shared.data_dir.clone();
        let file = data_dir.open(Name::Segment(segment)).ok()??;
        let size = file.size().ok()?;
        let window =
            Window { data_dir, file, len: self.read_len, asked: 0..0, bytes: Bytes::new() };
        Some(Walk { segment, left: 0..size, window })
    }

    /// Goes one read's length further, and keeps the walk unless it has ended.
    fn advance(&mut self, mut walk: Walk) -> usize {
        let (until, mut checked) = (walk.left.start + self.read_len as u64, 0);
        while walk.left.start < until {
            // After an error the rest of the segment is left over, and those reads report it.
            let Ok(Some(bytes)) = self.check_record(&mut walk) else { return checked };
            checked += bytes;
        }
        self.walk = Some(walk);
        checked
    }

    /// Checks the next record, or steps over a block that begins none. `None` at the segment's end.
    fn check_record(&mut self, walk: &mut Walk) -> io::Result<Option<usize>> {
        let (shared, salt) = (&self.store.0.shared, self.store.0.identity.salt);
        let Some(position) = walk.next_block()? else { return Ok(None) };
        let start = position.offset();
        let header = |len| walk.window.read(start..start + len as u64);
        let Some(record) = Record::parse(salt, position, header)? else {
            walk.left.start = start + BLOCK;
            return Ok(Some(0));
        };
        walk.left.start = record.extent().end;
        let (mut checked, mut doubtful, mut has_old_copies) = (0, Vec::new(), false);
        for (key, entry) in record.entries() {
            match shared.find(key, Purpose::Scrub)? {
                Lookup::Found(found) if found == entry => {
                    let sliver = walk.window.read(entry.extent())?;
                    checked += sliver.len();
                    if entry.matches(&sliver) {
                        self.unchecked.entry((key.slice, key.axis)).or_default().remove(key.number);
                    } else {
                        doubtful.push(key);
                    }
                }
                Lookup::Rotten => doubtful.push(key),
                Lookup::Found(_) => has_old_copies = true,
                Lookup::Absent => {}
            }
        }
        shared.counters.read(Purpose::Scrub).add(checked as u64);
        if has_old_copies && reclaim::has_space_to_give(shared, &*walk.window.file, &record)? {
            checked += self.offer_space(&record, &mut walk.window)?;
        }
        // At once, since the end of the pass may be weeks away, and a restart may come first.
        Ok(Some(checked + Reader::new(shared, Purpose::Scrub).check(doubtful, usize::MAX)))
    }

    /// Has the record's unused blocks given back, but only if every sliver that would go with them
    /// reads well from another place that will last. One that was forgotten and hasn't been healed
    /// may be the last copy anywhere. Gives the bytes that it read.
    fn offer_space(&self, record: &Record, window: &mut Window) -> io::Result<usize> {
        let (shared, mut read) = (&self.store.0.shared, 0);
        for (key, entry) in record.entries() {
            let here = window.read(entry.extent())?;
            let is_gone = here.len() == entry.len as usize && !entry.matches(&here);
            if is_gone {
                continue;
            }
            let Lookup::Found(new) = shared.find(key, Purpose::Scrub)? else { return Ok(read) };
            if new == entry {
                continue;
            }
            let shard = [key.slice.shard];
            match &self.store.read(&entry.stripe, key.axis, &shard, Purpose::Scrub)[0] {
                Some(elsewhere) => read += elsewhere.len(),
                None => return Ok(read),
            }
            // A file that somebody has deleted since the pass opened it reads as well as any.
            if !shared.data_dir.has(Name::Segment(new.record.segment))? {
                return Ok(read);
            }
        }
        shared.queue.examine(record.position);
        Ok(read)
    }

    fn read_leftovers(&mut self) -> Option<usize> {
        let Scrub { store, read_len, unchecked, .. } = self;
        unchecked.retain(|_, numbers| !numbers.is_empty());
        if unchecked.is_empty() {
            return None;
        }
        let keys = unchecked.iter_mut().flat_map(|(&(slice, axis), numbers)| {
            iter::from_fn(move || {
                let number = numbers.min()?;
                numbers.remove(number);
                Some(Key { slice, number, axis })
            })
        });
        Some(Reader::new(&store.0.shared, Purpose::Scrub).check(keys.take(LEFTOVERS), *read_len))
    }
}

impl Iterator for Scrub {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        while self.walk.is_none()
            && let Some(segment) = self.segments.pop()
        {
            self.walk = self.begin(segment);
        }
        match self.walk.take() {
            Some(walk) => Some(self.advance(walk)),
            None => self.read_leftovers(),
        }
    }
}

/// How far a scrub has got in one segment.
struct Walk {
    segment: u32,
    /// It ends where the file did at first, since uploads may lengthen it faster than it is read.
    left: Range<u64>,
    window: Window,
}

impl Walk {
    /// The next one that is not in a hole.
    fn next_block(&self) -> io::Result<Option<Position>> {
        let data = self.window.file.next_data(self.left.start)?.filter(|&at| at < self.left.end);
        let block = data.and_then(|at| u32::try_from(at / BLOCK).ok());
        Ok(block.map(|block| Position { segment: self.segment, block }))
    }
}

/// The stretch of a file that was read last.
struct Window {
    data_dir: Arc<DataDir>,
    file: Arc<dyn File>,
    len: usize,
    asked: Range<u64>,
    /// Fewer than were asked for at the file's end, and none if there is a bad sector among them.
    bytes: Bytes,
}

impl Window {
    fn read(&mut self, wanted: Range<u64>) -> io::Result<Bytes> {
        if wanted.start < self.asked.start || wanted.end > self.asked.end {
            let len = self.len.max((wanted.end - wanted.start) as usize);
            let read = || self.file.read(wanted.start, len, Cache::Bypass);
            self.bytes = empty_if_lost(self.data_dir.reads.time(read))?;
            self.asked = wanted.start..wanted.start + len as u64;
        }
        let at = |offset| self.bytes.len().min((offset - self.asked.start) as usize);
        Ok(self.bytes.slice(at(wanted.start)..at(wanted.end)))
    }
}
