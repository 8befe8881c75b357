//! Checking what only a restart reads: the log's tail, the index and the checkpoint. Rot there costs
//! nothing until then, and so would add up unseen. What is flawed is written afresh. The trailers are
//! [read with their tables](Store::verify_lists).

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use protocol::Purpose;

use crate::{
    BLOCK, Cache, Shared, Sliver, Store,
    data_dir::Name,
    index_file::IndexFile,
    key::{Entry, Partition},
    record::{Position, Record},
    register,
    window::Window,
    writer::Writer,
};

/// On a hard disk the records lie too close together to be worth a request each.
const READ_AT_ONCE: u64 = 16 << 20;

/// So do those on flash that begin within this of each other, up to what one request may have.
const NEAR: u64 = 32 << 10;

impl Store {
    /// Moves the slivers that a hard disk has gathered in memory to their files, where they would soon
    /// go anyway. The log so far then needs no check. If this fails, the check reads it as usual.
    pub async fn flush_gathered(&self) {
        if self.index().unflushed().any(|(_, item)| item.bytes.is_some()) {
            _ = self.0.shared.queue.flush_all().await;
        }
    }

    /// Whether a restart would find the checkpoint, the index and every record that it must replay.
    /// If not, a checkpoint begins that needs none of them, and a later call will say so. Blocks.
    ///
    /// It gives the gathered slivers that it passes over, if they are as they were put. Those
    /// of a slice lie all over a hard disk's log, which would be read again for each slice.
    pub fn verify_log_and_index(&self, note: impl FnMut(Sliver)) -> bool {
        let shared = &self.0.shared;
        let needs = || shared.queue.ask(|writer| writer.needs());
        let Some(Some((index, records))) = needs() else { return false };
        let read = || -> io::Result<_> {
            let is_sound =
                index.is_whole(shared)? && register::is_whole(&shared.data_dir, Name::Checkpoint)?;
            Ok((is_sound, unreadable(shared, &records, note)?))
        };
        match read() {
            Ok((true, flawed)) if flawed.is_empty() => true,
            Ok((is_sound, flawed)) => {
                let mend = move |writer: &mut Writer| {
                    // A checkpoint may have ended meanwhile, and made them needless.
                    let Some((now, records)) = writer.needs() else { return false };
                    let is_flawed = !is_sound && now == index || !flawed.is_disjoint(&records);
                    if is_flawed {
                        tracing::warn!("the log or the index has rotted, and is being replaced");
                        writer.checkpoints.start_afresh();
                    }
                    is_sound && !is_flawed
                };
                shared.queue.ask(mend) == Some(true)
            }
            Err(error) => self.refuse(&error),
        }
    }

    fn refuse(&self, error: &io::Error) -> bool {
        self.0.shared.warn(format_args!("couldn't read: {error}"));
        self.0.shared.counters.read_errors.add(1);
        false
    }
}

impl Writer {
    /// `None` while they are being replaced.
    fn needs(&mut self) -> Option<(IndexFile, BTreeSet<Position>)> {
        let (index, mut records) = self.checkpoints.needs()?;
        records.extend(self.shared.index.read().unflushed().filter_map(|it| it.1.entry.record()));
        Some((index, records))
    }
}

fn unreadable(
    shared: &Shared,
    records: &BTreeSet<Position>,
    mut note_sound: impl FnMut(Sliver),
) -> io::Result<BTreeSet<Position>> {
    let gathered = gathered(shared);
    let mut window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Scrub);
    let (mut flawed, mut loaded) = (BTreeSet::new(), None);
    for &position in records {
        let (segment, start) = (position.segment, position.offset());
        if loaded <= Some((segment, start)) {
            let end = match segment.is_kept {
                true => end_of_near_headers(shared, records, position),
                false => start + READ_AT_ONCE,
            };
            window.load(Name::Segment(segment), start..end, Cache::Bypass);
            loaded = Some((segment, end));
        }
        if !Record::has_whole_header(&window, shared.salt, position)? {
            flawed.insert(position);
            continue;
        }
        for (partition, entry) in gathered.get(&position).into_iter().flatten() {
            let sliver = entry.location(None).and_then(|(name, range)| window.get(name, &range));
            if let Some(bytes) = sliver.filter(|sliver| entry.matches(sliver)) {
                shared.counters.read(Purpose::Scrub).add(entry.len.into());
                let (shard, axis) = (partition.slice.shard, partition.axis);
                note_sound(Sliver { stripe: entry.stripe, shard, axis, bytes });
            }
        }
    }
    Ok(flawed)
}

/// By their records.
fn gathered(shared: &Shared) -> BTreeMap<Position, Vec<(Partition, Entry)>> {
    let mut gathered = BTreeMap::<_, Vec<_>>::new();
    for (partition, item) in shared.index.read().unflushed() {
        if let Some(record) = item.entry.record().filter(|it| !it.segment.is_kept) {
            gathered.entry(record).or_default().push((partition, item.entry));
        }
    }
    gathered
}

/// Of the first block of each.
fn end_of_near_headers(shared: &Shared, records: &BTreeSet<Position>, first: Position) -> u64 {
    let limit = first.offset() + shared.data_dir.gate.longest_request(Purpose::Scrub);
    let mut last = first.offset();
    for next in records.range(first..) {
        if next.segment != first.segment || next.offset() >= limit.min(last + NEAR) {
            break;
        }
        last = next.offset();
    }
    last + BLOCK
}
