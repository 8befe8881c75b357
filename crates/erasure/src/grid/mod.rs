//! The grid: two layers of rotated XOR parity on top of the primaries.
//!
//! A shard stores one sliver, whose body is its primary with two holes opened in it. They are filled,
//! as in RAID-5, so that the bodies of each **row** XOR to zero, and so do those of each **column**.
//! A column takes one sliver from each **band**. With n = 1,000, and columns of 5:
//!
//! ```text
//!   ┌─ a row ─┐
//!     0 …  24 │  25 …  49 │ … │ 175 … 199   ← a band
//!   200 … 224 │ 225 … 249 │ … │ 375 … 399
//!    ⋮                                 ⋮
//!   800 … 824 │ 825 … 849 │ … │ 975 … 999
//!    ↑ a column
//! ```
//!
//! So a lost sliver is the [`Sum`] of the four others in its column. If one of those is lost too, its
//! row stands in for it. Only a closed figure, such as the corners of a rectangle, needs a decode.

mod parity;
mod sum;

use std::ops::{Range, RangeInclusive};

use crate::{Quorum, SliverIndex, Unworkable, quorum::MOST_SHARDS};

pub use sum::Sum;

/// The heights that a column may have. Past these, a taller one saves under half a percent.
pub const COLUMNS: RangeInclusive<usize> = 2..=20;

/// The lengths that a row may have. Shorter ones cost too much space, and longer ones too many helpers.
const ROWS: RangeInclusive<usize> = 10..=50;
const BEST_ROW: usize = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Grid {
    column: u16,
    /// 1 if rows have no parity.
    row: u16,
    width: u16,
}

impl Grid {
    pub fn new(quorum: Quorum, column: usize) -> Result<Grid, Unworkable> {
        if !COLUMNS.contains(&column) {
            return Err(Unworkable::Column(column));
        }
        Grid::fit(quorum, column).ok_or_else(|| {
            let (shards, f) = (quorum.shards(), quorum.tolerance());
            let fits =
                |&n: &usize| Quorum::new(n, f).is_ok_and(|it| Grid::fit(it, column).is_some());
            match (0..=MOST_SHARDS).rev().filter(fits).min_by_key(|n| n.abs_diff(shards)) {
                Some(nearby) => Unworkable::Grid { shards, column, nearby },
                None => Unworkable::Quorum { shards, tolerance: f },
            }
        })
    }

    /// The columns must be whole, and a sum must take fewer slivers than a decode. Rows are left out
    /// of a small grid, where a decode is nearly as cheap, but a wide one must have them.
    fn fit(quorum: Quorum, column: usize) -> Option<Grid> {
        let (width, data) = (quorum.shards() / column, quorum.to_read());
        let rows = ROWS.filter(|&row| width.is_multiple_of(row) && 3 * row <= data);
        let row = rows.min_by_key(|row| row.abs_diff(BEST_ROW));
        let row = row.or((width <= *ROWS.end()).then_some(1))?;
        (quorum.shards().is_multiple_of(column) && column <= data).then_some(Grid {
            column: column as u16,
            row: row as u16,
            width: width as u16,
        })
    }

    /// The slivers in a column, which is also the number of bands.
    pub fn column(self) -> usize {
        self.column.into()
    }

    /// The slivers in a row.
    pub fn row(self) -> usize {
        self.row.into()
    }

    /// The slivers in a band.
    pub fn width(self) -> usize {
        self.width.into()
    }

    /// A primary must divide into this many equal pieces.
    pub fn pieces(self) -> usize {
        (self.column() - 1) * (self.row() - 1).max(1)
    }

    pub fn body_len(self, primary_len: usize) -> usize {
        primary_len / self.pieces() * self.row() * self.column()
    }

    /// Where a body keeps its column's parity: the same place throughout a band.
    fn column_hole(self, index: SliverIndex, primary_len: usize) -> Range<usize> {
        let (len, band) =
            (self.body_len(primary_len) / self.column(), index.position() / self.width());
        band * len..(band + 1) * len
    }

    /// Where a body keeps its row's parity. That hole is opened first, so the column's may split it,
    /// and the range then spans both.
    fn row_hole(self, index: SliverIndex, primary_len: usize) -> Range<usize> {
        if self.row == 1 {
            return 0..0;
        }
        let (len, place) = (primary_len / (self.row() - 1), index.position() % self.row());
        let column = self.column_hole(index, primary_len);
        let moved = |at: usize| if at > column.start { at + column.len() } else { at };
        moved(place * len)..moved((place + 1) * len)
    }

    /// What the two holes leave of a body, in order.
    pub fn spans(self, index: SliverIndex, primary_len: usize) -> [Range<usize>; 3] {
        let mut holes = [self.row_hole(index, primary_len), self.column_hole(index, primary_len)];
        holes.sort_by_key(|hole| (hole.start, hole.end));
        let [a, b] = holes;
        [0..a.start, a.end.min(b.start)..b.start, a.end.max(b.end)..self.body_len(primary_len)]
    }
}
