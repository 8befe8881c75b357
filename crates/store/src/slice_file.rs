//! The file of one partition. It is only appended to, in whole blocks:
//!
//! ```text
//! piece | piece | … | a table of all the pieces, now and then | trailer | zeros | its offset
//! ```
//!
//! A piece is a run of one extent's stripes: a header with their entries, and then the slivers,
//! unless those stay in the log. If it has several, a copy of the header follows them. The trailer is a [`SliceFile`], and is read only if the index is
//! lost. Removing a sliver changes nothing here: an entry counts only while its stripe is `held`.

use std::ops::Range;

use bytes::Bytes;
use protocol::{Extent, Places, StripeNumber, StripeSet};
use serde::{Deserialize, Serialize};

use crate::{
    BLOCK,
    data_dir::Name,
    frame::{self, Seed},
    key::{Entry, Item, Partition},
};

/// Above an extent's part on a large cluster, and small enough to read ahead.
const PIECE_BYTES: u64 = 2 << 20;

/// The bytes at the end of an append that say where its trailer starts.
pub const TRAILER_OFFSET: u64 = size_of::<u64>() as u64;

/// What memory has of a slice file. The log and the index have the same.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SliceFile {
    pub partition: Partition,
    /// In its name. Compaction writes a file with a higher one.
    pub generation: u32,
    /// Up to the trailer.
    pub len: u64,
    pub held: StripeSet,
    /// Of the held slivers, wherever they are.
    pub bytes: u64,
    /// About how much of the file is no longer needed, and how much of that is holes.
    pub dead: u64,
    pub punched: u64,
    pub table: Range<u64>,
    /// The pieces since the table. Of two that have a stripe, the later one counts.
    pub recent: Vec<Piece>,
    /// Those of `held` that are [doubted](crate::doubts).
    #[serde(default)]
    pub doubted: StripeSet,
    /// It, or a file that it was compacted from, has been taken on its trailer's word. So an entry may
    /// point into a segment that has gone, and whose number has come again.
    #[serde(default)]
    pub is_adopted: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    pub extent: Extent,
    first: u8,
    last: u8,
    offset: u64,
    header_len: u32,
    /// Of its slivers.
    pub bytes: u32,
    pub has_slivers: bool,
}

impl Piece {
    /// The one whose header has these entries.
    pub fn new(entries: &[Entry], offset: u64, header_len: usize) -> Option<Piece> {
        let (first, last) = (entries.first()?, entries.last()?);
        Some(Piece {
            extent: first.stripe.id.number.extent(),
            first: first.stripe.id.number.place(),
            last: last.stripe.id.number.place(),
            offset,
            header_len: header_len as u32,
            bytes: entries.iter().map(|entry| entry.len).fold(0, u32::saturating_add),
            has_slivers: first.in_log.is_none(),
        })
    }

    pub fn places(&self) -> Places {
        (self.first..=self.last).into()
    }

    pub fn contains(&self, number: StripeNumber) -> bool {
        self.extent == number.extent() && (self.first..=self.last).contains(&number.place())
    }

    pub fn header(&self) -> Range<u64> {
        self.offset..self.offset.saturating_add(self.header_len.into())
    }

    pub fn range(&self) -> Range<u64> {
        let slivers = if self.has_slivers { self.bytes } else { 0 };
        self.offset..self.header().end.saturating_add(slivers.into())
    }

    /// Where the header is repeated, in another sector unless all the slivers share one with it.
    /// Older versions wrote something else there, which fails the checksum.
    pub fn second_header(&self) -> Range<u64> {
        let (end, is_repeated) = (self.range().end, self.has_slivers && self.first < self.last);
        end..end.saturating_add(if is_repeated { self.header_len.into() } else { 0 })
    }

    /// A stripe's entry, given the header, and where its sliver starts if that is here.
    pub fn find(&self, header: &[Entry], number: StripeNumber) -> Option<(Entry, u64)> {
        let place = header.iter().position(|entry| entry.stripe.id.number == number)?;
        let before: u64 = header[..place].iter().map(|entry| u64::from(entry.len)).sum();
        Some((header[place], self.header().end.saturating_add(before)))
    }
}

/// What to write, and what the file then is.
pub struct Append {
    pub file: SliceFile,
    pub start: u64,
    pub parts: Vec<Bytes>,
    /// By offset.
    pub headers: Vec<(u64, Vec<Entry>)>,
}

impl SliceFile {
    pub fn new(partition: Partition, generation: u32) -> SliceFile {
        let (held, table, recent, doubted) = Default::default();
        SliceFile {
            partition,
            generation,
            len: 0,
            held,
            bytes: 0,
            dead: 0,
            punched: 0,
            table,
            recent,
            doubted,
            is_adopted: false,
        }
    }

    pub fn name(&self) -> Name {
        Name::Slice(self.partition, self.generation)
    }

    /// Rises with every write to the partition.
    pub fn version(&self) -> (u32, u64) {
        (self.generation, self.len)
    }

    /// Before its table, if that came last. With many small blobs a table has megabytes.
    pub fn end_of_pieces(&self) -> u64 {
        if self.table.end == self.len { self.table.start } else { self.len }
    }

    /// The space that compacting it, or punching it, would give back.
    pub fn garbage(&self) -> u64 {
        self.dead.saturating_sub(self.punched)
    }

    pub fn is_all_doubted(&self) -> bool {
        self.held.is_subset(&self.doubted)
    }

    /// Lets go of a sliver that has a newer copy.
    pub fn supersede(&mut self, entry: &Entry) {
        let share = self.len.saturating_sub(self.dead) / self.held.len().max(1);
        if self.held.remove(entry.stripe.id.number) {
            self.bytes = self.bytes.saturating_sub(entry.len.into());
            self.dead = self.dead.saturating_add(share);
            self.doubted.remove(entry.stripe.id.number);
        }
    }

    /// Whether every one of its slivers is in one of these pieces, or in a recent one.
    pub fn is_covered_by(&self, table: &[Piece]) -> bool {
        let found = self.cover(table, &self.held).into_iter().map(|it| it.1.len() as u64);
        found.sum::<u64>() == self.held.len()
    }

    /// Where the file ends, if nothing follows its trailer. A removal since may put this a little off.
    pub fn expected_size(&self) -> u64 {
        let trailer = frame::of(0, self).len() as u64 + TRAILER_OFFSET;
        self.len.saturating_add(trailer).div_ceil(BLOCK).saturating_mul(BLOCK)
    }

    /// The pieces that have these stripes, newest first, each with the places that it answers for.
    pub fn cover(&self, table: &[Piece], numbers: &StripeSet) -> Vec<(Piece, Places)> {
        let mut left = numbers.clone();
        let answer = |piece: &Piece| {
            let wanted = left.places(piece.extent);
            let places = wanted & piece.places();
            (!places.is_empty()).then(|| {
                left.set_places(piece.extent, wanted - places);
                (*piece, places)
            })
        };
        table.iter().chain(&self.recent).rev().filter_map(answer).collect()
    }

    /// Lays out `items`, which are in order, after all that the file has: `size` bytes. A write
    /// whose commit failed may yet be replayed, so nothing is ever written over. Given the old
    /// table, it adds a new one.
    pub fn append(&self, items: &[Item], table: Option<&[Piece]>, size: u64, salt: u64) -> Append {
        let start = size.max(self.len).next_multiple_of(BLOCK);
        let mut file = SliceFile { len: start, ..self.clone() };
        file.dead = file.dead.saturating_add(start - self.len);
        let (mut parts, mut headers) = (Vec::new(), Vec::new());
        for run in runs(items) {
            let in_log = |item: &Item| item.entry.in_log.filter(|_| item.bytes.is_none());
            let entries =
                Vec::from_iter(run.iter().map(|it| Entry { in_log: in_log(it), ..it.entry }));
            let header = frame::of(file.seed(salt, file.len), &entries);
            let piece = Piece::new(&entries, file.len, header.len()).expect("no run is empty");
            let header = Bytes::from(header);
            parts.push(header.clone());
            parts.extend(run.iter().filter_map(|item| item.bytes.clone()));
            parts.extend((!piece.second_header().is_empty()).then_some(header));
            headers.push((piece.offset, entries));
            file.len = piece.second_header().end;
            file.bytes = file.bytes.saturating_add(piece.bytes.into());
            file.held.extend([(piece.extent, piece.places())]);
            file.recent.push(piece);
        }
        if let Some(table) = table {
            let live = file.cover(table, &file.held).into_iter().rev().map(|(piece, _)| piece);
            let frame = frame::of(file.seed(salt, file.len), &Vec::from_iter(live));
            file.dead = file.dead.saturating_add(file.table.end.saturating_sub(file.table.start));
            file.table = file.len..file.len + frame.len() as u64;
            (file.len, file.recent) = (file.table.end, Vec::new());
            parts.push(frame.into());
        }
        let mut trailer = frame::of(file.seed(salt, file.len), &file);
        // Otherwise the next append would have the file system read this block, to fill it.
        let end = (file.len + trailer.len() as u64 + TRAILER_OFFSET).next_multiple_of(BLOCK);
        trailer.resize((end - TRAILER_OFFSET - file.len) as usize, 0);
        trailer.extend(file.len.to_le_bytes());
        parts.push(trailer.into());
        Append { file, start, parts, headers }
    }

    /// How many pieces it would have outside its table, with these.
    pub fn recent_with(&self, items: &[Item]) -> usize {
        self.recent.len() + runs(items).count()
    }

    pub fn seed(&self, salt: u64, offset: u64) -> Seed {
        Seed::from(salt ^ u64::from(self.generation)) << 64 | Seed::from(offset)
    }
}

/// Cuts `items` into the runs that make pieces.
fn runs(mut items: &[Item]) -> impl Iterator<Item = &[Item]> {
    std::iter::from_fn(move || {
        let mut bytes = u64::from(items.first()?.entry.len);
        let follows = |pair: &&[Item]| {
            let [before, next] = [pair[0].number(), pair[1].number()];
            bytes += u64::from(pair[1].entry.len);
            before.extent() == next.extent()
                && before.place().checked_add(1) == Some(next.place())
                && pair[0].bytes.is_some() == pair[1].bytes.is_some()
                && bytes <= PIECE_BYTES
        };
        items.split_off(..1 + items.windows(2).take_while(follows).count())
    })
}
