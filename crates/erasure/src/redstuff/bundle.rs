//! Laying short symbols side by side, so that one wide codeword does the work of many narrow ones.

use std::ops::Range;

use crate::rs::{BLOCK, Tile, prefetch};

/// Rows are moved this many at a time, so that the lines being written stay in the first-level cache.
const BAND: usize = 64;

/// One codeword's symbols, one after another. If they end early, the rest are zeros.
#[derive(Clone, Copy)]
pub struct Strand<'a> {
    pub bytes: &'a [u8],
    pub symbol_len: usize,
}

/// Strands side by side: at each position, the first one's symbol, then the second one's, and so on.
pub struct Bundle<'a> {
    strands: Vec<Strand<'a>>,
    /// Where each strand's symbol ends.
    ends: Vec<usize>,
}

/// The part of one strand's symbol that falls within a tile.
pub struct Piece {
    pub strand: usize,
    pub in_symbol: Range<usize>,
    pub in_row: Range<usize>,
}

impl<'a> FromIterator<Strand<'a>> for Bundle<'a> {
    fn from_iter<I: IntoIterator<Item = Strand<'a>>>(strands: I) -> Self {
        let strands: Vec<Strand> = strands.into_iter().collect();
        let ends = strands.iter().scan(0, |end, strand| {
            *end += strand.symbol_len;
            Some(*end)
        });
        Bundle { ends: ends.collect(), strands }
    }
}

impl Bundle<'_> {
    /// The bytes at each position.
    pub fn len(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// How many positions hold anything.
    pub fn used(&self) -> usize {
        let used = |strand: &Strand| strand.bytes.len().div_ceil(strand.symbol_len.max(1));
        self.strands.iter().map(used).max().unwrap_or(0)
    }

    pub fn pieces(&self, bytes: Range<usize>) -> impl Iterator<Item = Piece> {
        let first = self.ends.partition_point(|&end| end <= bytes.start);
        (first..self.strands.len()).map_while(move |strand| {
            let start = self.ends[strand] - self.strands[strand].symbol_len;
            let (from, to) = (start.max(bytes.start), self.ends[strand].min(bytes.end));
            (start < bytes.end).then(|| Piece {
                strand,
                in_symbol: from - start..to - start,
                in_row: from - bytes.start..to - bytes.start,
            })
        })
    }

    /// Fills a zeroed tile. This is the transpose, when the strands are the rows of a matrix.
    pub fn gather(&self, tile: &mut Tile) {
        let stride = tile.width() * BLOCK;
        let rows = &mut tile.blocks.as_flattened_mut()[..tile.positions.len() * stride];
        for (band, first) in
            rows.chunks_mut(BAND * stride).zip(tile.positions.clone().step_by(BAND))
        {
            for piece in self.pieces(tile.bytes.clone()) {
                let Strand { bytes, symbol_len } = self.strands[piece.strand];
                if let Some(from) = bytes.get(first * symbol_len + piece.in_symbol.start..) {
                    if symbol_len <= 2 * BLOCK {
                        // Short symbols are read whole, so the strand's next band is wanted next.
                        let len = BAND * symbol_len;
                        prefetch(from.get(len..).unwrap_or_default(), len);
                    }
                    let to = &mut band[piece.in_row.start..];
                    copy_strided(to, stride, from, symbol_len, piece.in_row.len());
                }
            }
        }
    }
}

/// Copies `len` bytes from each step of `from` to each step of `to`, until either ends.
pub fn copy_strided(to: &mut [u8], to_step: usize, from: &[u8], from_step: usize, len: usize) {
    /// Two moves of a fixed size, which may overlap, cost far less than a call to `memcpy`.
    fn both_ends<const N: usize>(to: &mut [u8], from: &[u8]) {
        let tail = from.len() - N;
        to[..N].copy_from_slice(&from[..N]);
        to[tail..][..N].copy_from_slice(&from[tail..][..N]);
    }
    let steps = Steps { to, to_step, from, from_step };
    match len {
        0 => {}
        2 => steps.each(2, <[u8]>::copy_from_slice),
        4 => steps.each(4, <[u8]>::copy_from_slice),
        5..=8 => steps.each(len, both_ends::<4>),
        9..=16 => steps.each(len, both_ends::<8>),
        17..=32 => steps.each(len, both_ends::<16>),
        33..=64 => steps.each(len, both_ends::<32>),
        _ => steps.each(len, <[u8]>::copy_from_slice),
    }
}

struct Steps<'a> {
    to: &'a mut [u8],
    to_step: usize,
    from: &'a [u8],
    from_step: usize,
}

impl Steps<'_> {
    #[inline(always)]
    fn each(self, len: usize, copy: impl Fn(&mut [u8], &[u8])) {
        let Steps { mut to, to_step, mut from, from_step } = self;
        assert!(len <= to_step && len <= from_step);
        while to.len() >= to_step && from.len() >= from_step {
            copy(&mut to[..len], &from[..len]);
            (to, from) = (&mut to[to_step..], &from[from_step..]);
        }
        let last = len.min(to.len()).min(from.len());
        to[..last].copy_from_slice(&from[..last]);
    }
}
