//! Checking all that is held against the disk itself.
//!
//! A stripe's slivers are small and lie among other volumes', so reading them by name would take
//! a seek for each. A scrub walks the log in long reads instead, and ticks off those that it finds
//! sound. It judges nothing: the rest are read by name, which forgets them if they are rotten.

use std::{collections::BTreeMap, io, iter, ops::Range};

use bytes::Bytes;
use protocol::{Axis, Purpose, Slice, StripeSet};
use rand::seq::SliceRandom;

use crate::{
    Store,
    disk::{BLOCK, Cache},
    folder::{Folder, Name},
    frame,
    index::{Key, Lookup},
    log::Log,
    read::Reader,
    record::Position,
};

/// The most leftovers in one step, which a lost file gives without any reading. The rotten among
/// them are forgotten in one commit. As many seeks still take only seconds.
const LEFTOVERS: usize = 1024;

/// One pass. Each step blocks, and gives the bytes that it checked.
pub struct Scrub {
    store: Store,
    log: Log,
    /// Those still to walk, from the last.
    segments: Vec<u32>,
    /// In the last of those.
    offset: u64,
    /// Its size when the walk came to it, since uploads may lengthen it faster than it is read.
    size: Option<u64>,
    window: Window,
    /// Of what was held when the pass began.
    unchecked: BTreeMap<(Slice, Axis), StripeSet>,
}

impl Scrub {
    pub(crate) fn new(store: Store, read_len: usize) -> Scrub {
        let folder = &store.0.shared.folder;
        // A file that has lost its name can be read while it is open, but not after a restart.
        folder.close_all();
        let names = folder.list().unwrap_or_default();
        let mut segments = Vec::from_iter(names.into_iter().filter_map(Name::segment));
        // So that a node that restarts often doesn't check the same ones each time.
        segments.shuffle(&mut rand::rng());
        let places = store.slices().into_iter().flat_map(|slice| Axis::BOTH.map(|a| (slice, a)));
        Scrub {
            log: Log::new(folder.clone(), store.0.identity.salt, 0, 0),
            segments,
            offset: 0,
            size: None,
            window: Window { len: read_len, ..Window::default() },
            unchecked: places.map(|place| (place, store.held(place.0, place.1))).collect(),
            store,
        }
    }

    /// Checks the next record, or steps over a block that begins none. `None` at the segment's end.
    fn walk(&mut self, segment: u32) -> io::Result<Option<usize>> {
        let Scrub { store, log, offset, size, window, unchecked, .. } = self;
        let (shared, name) = (&store.0.shared, Name::Segment(segment));
        let Some(file) = shared.folder.open(name)? else { return Ok(None) };
        let size = *size.get_or_insert(file.size()?);
        let Some(data) = file.next_data(*offset)?.filter(|&data| data < size) else {
            return Ok(None);
        };
        let Ok(block) = u32::try_from(data / BLOCK) else { return Ok(None) };
        let position = Position { segment, block };
        let start = position.offset();
        let header = |len| window.read(&shared.folder, name, start..start + len as u64);
        let Some(record) = log.parse(position, header)? else {
            *offset = start + BLOCK;
            return Ok(Some(0));
        };
        *offset = record.extent().end;
        let (mut checked, mut doubtful) = (0, Vec::new());
        for (key, entry) in record.entries() {
            match shared.find(key, Purpose::Scrub)? {
                Lookup::Found(found) if found == entry => {
                    let sliver = window.read(&shared.folder, name, entry.extent())?;
                    checked += sliver.len();
                    if sliver.len() == entry.len as usize
                        && frame::checksum(&sliver) == entry.checksum
                    {
                        unchecked.entry((key.slice, key.axis)).or_default().remove(key.number);
                    } else {
                        doubtful.push(key);
                    }
                }
                Lookup::Rotten => doubtful.push(key),
                Lookup::Found(_) | Lookup::Absent => {}
            }
        }
        shared.counters.read(Purpose::Scrub).add(checked as u64);
        // At once, since the end of the pass may be weeks away, and a restart may come first.
        Ok(Some(checked + Reader::new(shared, Purpose::Scrub).check(doubtful, usize::MAX)))
    }

    fn read_leftovers(&mut self) -> Option<usize> {
        let Scrub { store, window, unchecked, .. } = self;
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
        Some(Reader::new(&store.0.shared, Purpose::Scrub).check(keys.take(LEFTOVERS), window.len))
    }
}

impl Iterator for Scrub {
    type Item = usize;

    fn next(&mut self) -> Option<usize> {
        let Some(&segment) = self.segments.last() else { return self.read_leftovers() };
        let (until, mut checked) = (self.offset + self.window.len as u64, 0);
        while self.offset < until {
            // After an error the rest of the segment is left over, and those reads report it.
            let Ok(Some(bytes)) = self.walk(segment) else {
                self.segments.pop();
                (self.offset, self.size, self.window.asked) = (0, None, 0..0);
                break;
            };
            checked += bytes;
        }
        Some(checked)
    }
}

/// The stretch of a segment that was read last.
#[derive(Default)]
struct Window {
    len: usize,
    asked: Range<u64>,
    /// Fewer than were asked for at the segment's end, and none if there is a bad sector among them.
    bytes: Bytes,
}

impl Window {
    fn read(&mut self, folder: &Folder, name: Name, wanted: Range<u64>) -> io::Result<Bytes> {
        if wanted.start < self.asked.start || wanted.end > self.asked.end {
            let len = self.len.max((wanted.end - wanted.start) as usize);
            self.bytes = folder.read(name, wanted.start, len, Cache::Bypass)?;
            self.asked = wanted.start..wanted.start + len as u64;
        }
        let at = |offset| self.bytes.len().min((offset - self.asked.start) as usize);
        Ok(self.bytes.slice(at(wanted.start)..at(wanted.end)))
    }
}
