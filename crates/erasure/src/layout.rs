//! Geometry: where a payload's bytes lie, and how long each sliver is.

use std::ops::Range;

use crate::{Axis, Code, SliverIndex, rs::ELEMENT};

impl Code {
    /// Lays out a payload of `len` bytes, in the shortest rows that hold it.
    pub fn layout(self, len: usize) -> Layout {
        let row_len =
            len.div_ceil(self.quorum().to_read()).max(1).next_multiple_of(self.row_step());
        Layout { code: self, len, row_len }
    }

    /// The longest payload of at most `at_most` bytes that needs no padding, or else the shortest.
    pub fn exact_fit(self, at_most: usize) -> usize {
        let step = self.quorum().to_read() * self.row_step();
        (at_most / step).max(1) * step
    }

    /// A row's length is a multiple of this, so that the code can cut it evenly.
    fn row_step(self) -> usize {
        ELEMENT * self.grid.map_or(self.quorum().to_write(), |grid| grid.pieces())
    }
}

/// The shape of one stripe. Zeros pad its payload to fill n − 2f rows.
///
/// A sliver is a **body**, and then [checksums](Layout::verify).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub(crate) code: Code,
    pub(crate) len: usize,
    row_len: usize,
}

impl Layout {
    pub fn code(self) -> Code {
        self.code
    }

    /// Systematic primary `i` is the payload from `i * row_len` on, for this many bytes or to its end.
    pub fn row_len(self) -> usize {
        self.row_len
    }

    /// The systematic primaries that hold these bytes of the payload.
    pub fn rows_of(self, bytes: Range<usize>) -> Range<u16> {
        let end = bytes.end.min(self.len);
        if bytes.start >= end {
            return 0..0;
        }
        (bytes.start / self.row_len) as u16..end.div_ceil(self.row_len) as u16
    }

    /// This many non-empty primaries give the payload. The empty ones are known to be zeros.
    pub fn primaries_needed(self) -> usize {
        self.len.div_ceil(self.row_len)
    }

    /// Whether the payload can be had from these distinct slivers of [`Axis::Primary`].
    pub fn can_decode(self, have: impl IntoIterator<Item = SliverIndex>) -> bool {
        let useful = have.into_iter().filter(|&index| self.primary_len(index) > 0);
        useful.take(self.primaries_needed()).count() == self.primaries_needed()
    }

    /// Without its padding. Zeros have zeros for parity, so none is longer than the first row.
    pub fn primary_len(self, index: SliverIndex) -> usize {
        match index.position() < self.code.quorum().to_read() {
            true => self.row(index.position()).len(),
            false => self.parity_len(),
        }
    }

    /// Where a sliver of [`Axis::Primary`] keeps its primary. Some of the ranges may be empty.
    pub fn primary_spans(self, index: SliverIndex) -> [Range<usize>; 3] {
        let mut left = self.primary_len(index);
        let Some(grid) = self.code.grid else { return [0..left, left..left, left..left] };
        grid.spans(index, self.row_len).map(|span| {
            let len = span.len().min(left);
            left -= len;
            span.start..span.start + len
        })
    }

    /// # Panics
    /// If the sliver is shorter than its body should be.
    pub fn primary(self, index: SliverIndex, sliver: &[u8]) -> Vec<u8> {
        self.primary_spans(index).map(|span| &sliver[span]).concat()
    }

    pub fn body_len(self, axis: Axis, index: SliverIndex) -> usize {
        match (self.code.grid, axis) {
            (Some(grid), _) => grid.body_len(self.row_len),
            (None, Axis::Primary) => self.primary_len(index),
            (None, Axis::Secondary) => self.secondary_len(),
        }
    }

    pub fn sliver_len(self, axis: Axis, index: SliverIndex) -> usize {
        self.body_len(axis, index) + self.code.checksums_len()
    }

    /// The bytes in all the slivers.
    pub fn stored_len(self) -> usize {
        let (code, n) = (self.code, self.code.shards());
        let bodies = match code.grid {
            Some(grid) => n * grid.body_len(self.row_len),
            None => self.len + 2 * code.tolerance() * self.parity_len() + n * self.secondary_len(),
        };
        bodies + n * code.axes().len() * code.checksums_len()
    }

    /// The payload's bytes in a row.
    pub(crate) fn row(self, row: usize) -> Range<usize> {
        (row * self.row_len).min(self.len)..((row + 1) * self.row_len).min(self.len)
    }

    pub(crate) fn parity_len(self) -> usize {
        self.row(0).len().next_multiple_of(ELEMENT)
    }
}
