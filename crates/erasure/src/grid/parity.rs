//! From primaries to slivers: opening the holes, and filling them.

use super::Grid;
use crate::{Axis, Key, Layout, SliverIndex, encode::Sliver, rs};

impl Grid {
    /// The finished slivers of the columns that share their rows with the `first`.
    pub(crate) fn slivers_of_columns(
        self,
        layout: Layout,
        key: &Key,
        primaries: &[&[u8]],
        first: usize,
    ) -> Vec<Sliver> {
        let column_of = |at| layout.code().column_of(SliverIndex::at(at));
        let sums = Vec::from_iter(column_of(first).map(|it| self.row_sum(layout, primaries, it)));
        let mut slivers = Vec::with_capacity(self.row() * self.column());
        for at in first..first + self.row() {
            let start = slivers.len();
            for (index, row_sum) in column_of(at).zip(&sums) {
                let mut sliver = layout.empty_sliver(Axis::Primary, index);
                for (offset, part) in parts_of(layout, primaries, index) {
                    sliver.bytes.resize(offset, 0);
                    sliver.bytes.extend_from_slice(part);
                }
                sliver.bytes.resize(self.body_len(layout.row_len()), 0);
                let hole = self.row_hole(index, layout.row_len());
                sliver.bytes[hole.clone()].copy_from_slice(&row_sum[hole]);
                slivers.push(sliver);
            }
            self.fill_column_holes(layout, &mut slivers[start..]);
            layout.finish_column(key, &mut slivers[start..]);
        }
        slivers
    }

    /// The XOR of the bodies in the row that begins with `first`, with zeros in their holes. The
    /// column's hole is in the same place throughout a row, so it has zeros there too.
    fn row_sum(self, layout: Layout, primaries: &[&[u8]], first: SliverIndex) -> Vec<u8> {
        if self.row() == 1 {
            return vec![];
        }
        let mut sum = vec![0; self.body_len(layout.row_len())];
        for index in (first.position()..).take(self.row()).map(SliverIndex::at) {
            for (offset, part) in parts_of(layout, primaries, index) {
                rs::add(&mut sum[offset..][..part.len()], part);
            }
        }
        sum
    }

    /// Every column is treated alike and linearly, so the rows still XOR to zero afterwards.
    fn fill_column_holes(self, layout: Layout, column: &mut [Sliver]) {
        for band in 0..column.len() {
            let hole = self.column_hole(column[band].index, layout.row_len());
            for other in (0..column.len()).filter(|&other| other != band) {
                let [sum, term] = column.get_disjoint_mut([band, other]).expect("they differ");
                rs::add(&mut sum.bytes[hole.clone()], &term.bytes[hole.clone()]);
            }
        }
    }
}

/// A primary as the holes cut it, and where each part lies in the body.
fn parts_of<'a>(
    layout: Layout,
    primaries: &[&'a [u8]],
    index: SliverIndex,
) -> impl Iterator<Item = (usize, &'a [u8])> {
    let mut rest = primaries[index.position()];
    let spans = (!rest.is_empty()).then(|| layout.primary_spans(index)).into_iter().flatten();
    spans.map(move |span| (span.start, rest.split_off(..span.len()).expect("they add up")))
}
