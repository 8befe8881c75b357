//! Working out what a removal frees. Whole pieces need only their file's table.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
};

use protocol::{Purpose, StripeSet};

use crate::{
    Shared,
    key::{Entry, Partition},
    read::Reader,
    record::{Position, Removal},
    slice_file::SliceFile,
};

pub type Unwanted = BTreeMap<Partition, StripeSet>;

/// Which of the unwanted slivers are held or doubted, and the records that they lie in. Last, those
/// among which some may lie in a record that no entry has named.
pub fn locate(
    shared: &Shared,
    unwanted: &Unwanted,
) -> io::Result<(Vec<Removal>, BTreeSet<Position>, Unwanted)> {
    let (mut removals, mut records, mut unplaced) = (Vec::new(), BTreeSet::new(), Unwanted::new());
    for (&partition, numbers) in unwanted {
        let index = shared.index.read();
        let held = index.held_of(partition.slice, partition.axis, numbers);
        let numbers = &held | &(&index.doubted(partition) & numbers);
        let unflushed = index.memtable(partition).filter(|item| numbers.contains(item.number()));
        records.extend(unflushed.filter_map(|item| item.entry.record()));
        let file = index.file(partition);
        drop(index);
        let (bytes, dead, unknown) = match file {
            Some(file) => weigh(shared, &file, &(&numbers & &file.held), &mut records)?,
            None => (0, 0, 0),
        };
        // A salvage has looked for any that were doubted.
        if unknown > 0 && !held.is_empty() {
            unplaced.insert(partition, held);
        }
        if !numbers.is_empty() {
            removals.push(Removal { partition, numbers, bytes, dead });
        }
    }
    Ok((removals, records, unplaced))
}

/// The bytes of these slivers, about how much of the file they take, and how many entries are lost.
pub fn weigh(
    shared: &Shared,
    file: &SliceFile,
    numbers: &StripeSet,
    records: &mut BTreeSet<Position>,
) -> io::Result<(u64, u64, u64)> {
    if numbers.is_empty() {
        return Ok((0, 0, 0));
    }
    let mut reader = Reader::new(shared, Purpose::Control);
    let (mut bytes, mut dead, mut unknown) = (0, 0, numbers.len());
    for (piece, places) in file.cover(&reader.table(file)?, numbers) {
        let (count, range) = (places.len() as u64, piece.range().start..piece.second_header().end);
        dead += (range.end - range.start) * count / piece.places().len() as u64;
        if piece.has_slivers && places == piece.places() {
            bytes += u64::from(piece.bytes);
            unknown -= count;
            continue;
        }
        let header = reader.header(file, &piece)?;
        let entries =
            places.iter().filter_map(|place| piece.find(&header, piece.extent.stripe(place)));
        for (entry @ Entry { len, .. }, _) in entries {
            bytes += u64::from(len);
            unknown -= 1;
            records.extend(entry.record());
        }
    }
    // A lost entry doesn't say how long its sliver was, nor where.
    let guess = |total: u64| total / file.held.len() * unknown;
    Ok((
        bytes.saturating_add(guess(file.bytes)),
        dead.max(guess(file.len - file.dead.min(file.len))),
        unknown,
    ))
}
