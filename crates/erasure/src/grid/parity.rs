//! Filling the holes in the bodies.

use std::ops::Range;

use super::Grid;
use crate::{Layout, encode::Place, rs};

impl Grid {
    /// `columns` are those that share their rows. The column's hole is in the same place throughout a
    /// row, and still holds zeros, so it does no harm.
    pub(crate) fn add_row_parity(self, layout: Layout, columns: &mut [Vec<Place>]) {
        for band in 0..self.column() {
            let mut row = Vec::from_iter(columns.iter_mut().map(|column| &mut column[band]));
            row.iter_mut().for_each(|place| open_holes(layout, place));
            if self.row() > 1 {
                fill(row, |place| self.row_hole(place.index, layout.row_len()));
            }
        }
    }

    /// Every column is treated alike and linearly, so the rows still XOR to zero afterwards.
    pub(crate) fn add_column_parity(self, layout: Layout, column: &mut [Place]) {
        fill(column.iter_mut().collect(), |place| self.column_hole(place.index, layout.row_len()));
    }
}

/// A parity primary is made in one piece at the start of its body, and has to be spread out.
fn open_holes(layout: Layout, Place { index, body, .. }: &mut Place) {
    if index.position() < layout.code().quorum().to_read() {
        return;
    }
    let (mut left, mut end) = (layout.primary_len(*index), body.len());
    for span in layout.primary_spans(*index).into_iter().rev() {
        left -= span.len();
        body.copy_within(left..left + span.len(), span.start);
        body[span.end..end].fill(0);
        end = span.start;
    }
}

/// Makes a group XOR to zero. Its members' holes hold zeros, and between them cover a body.
fn fill(group: Vec<&mut Place>, hole: impl Fn(&Place) -> Range<usize>) {
    let mut sum = group[0].body.to_vec();
    group[1..].iter().for_each(|member| rs::add(&mut sum, member.body));
    for member in group {
        let hole = hole(member);
        member.body[hole.clone()].copy_from_slice(&sum[hole]);
    }
}
