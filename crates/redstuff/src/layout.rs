//! Geometry: where a payload's bytes lie in the matrix, and how long each sliver is.

use std::ops::Range;

use crate::{Axis, Code, SliverIndex};

/// The bytes in an element of GF(2^16), and so in the smallest symbol.
const ELEMENT: usize = 2;

impl Code {
    /// Lays out a payload of `len` bytes, with the smallest symbols that hold it.
    pub fn layout(self, len: usize) -> Layout {
        let symbol_len = len.div_ceil(self.smallest_matrix()).max(1) * ELEMENT;
        Layout { code: self, len, symbol_len }
    }

    /// The longest payload of at most `at_most` bytes that needs no padding, or else the shortest.
    pub fn exact_fit(self, at_most: usize) -> usize {
        (at_most / self.smallest_matrix()).max(1) * self.smallest_matrix()
    }

    fn smallest_matrix(self) -> usize {
        self.rows() * self.columns() * ELEMENT
    }
}

/// The shape of one stripe. Zeros pad its payload to fill the matrix, and are left off the slivers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    pub(crate) code: Code,
    pub(crate) len: usize,
    symbol_len: usize,
}

impl Layout {
    pub fn symbol_len(self) -> usize {
        self.symbol_len
    }

    /// Systematic primary `i` is the payload from `i * row_len` on, for this many bytes or to its end.
    pub fn row_len(self) -> usize {
        self.code.columns() * self.symbol_len
    }

    /// The systematic primaries that hold these bytes of the payload.
    pub fn rows_of(self, bytes: Range<usize>) -> Range<u16> {
        let end = bytes.end.min(self.len);
        if bytes.start >= end {
            return 0..0;
        }
        (bytes.start / self.row_len()) as u16..end.div_ceil(self.row_len()) as u16
    }

    /// This many non-empty primaries give the payload. The empty ones are known to be zeros.
    pub fn primaries_needed(self) -> usize {
        self.len.div_ceil(self.row_len())
    }

    pub fn sliver_len(self, axis: Axis, index: SliverIndex) -> usize {
        match axis {
            Axis::Primary if index.position() < self.code.rows() => {
                self.row(index.position()).len()
            }
            Axis::Primary => self.parity_primary_len(),
            Axis::Secondary => self.secondary_len(),
        }
    }

    /// The bytes in all 2n slivers.
    pub fn stored_len(self) -> usize {
        self.len
            + 2 * self.code.tolerance() * self.parity_primary_len()
            + self.code.shards() * self.secondary_len()
    }

    /// The payload's bytes in a row of the matrix.
    pub(crate) fn row(self, row: usize) -> Range<usize> {
        (row * self.row_len()).min(self.len)..((row + 1) * self.row_len()).min(self.len)
    }

    /// A column of zeros has zeros for parity, so parity is no longer than the longest row.
    pub(crate) fn parity_primary_len(self) -> usize {
        self.row(0).len().next_multiple_of(ELEMENT)
    }

    pub(crate) fn secondary_len(self) -> usize {
        self.primaries_needed() * self.symbol_len
    }

    /// How many symbols at the start of a sliver of `axis` can be anything but zeros.
    pub(crate) fn symbols_used(self, axis: Axis) -> usize {
        match axis {
            Axis::Primary => self.row(0).len().div_ceil(self.symbol_len),
            Axis::Secondary => self.primaries_needed(),
        }
    }
}
