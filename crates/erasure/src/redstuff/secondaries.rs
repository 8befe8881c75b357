//! From a payload to its secondary slivers.

use super::bundle::{Bundle, Strand};
use super::line_along;
use crate::rs::{Places, Tile, strips};
use crate::{Axis, JOB_BYTES, Job, Layout};

impl Layout {
    /// Makes the secondaries. A job lays many rows side by side, which gives the systematic ones.
    pub(crate) fn secondaries<'a>(
        self,
        payload: &'a [u8],
        secondaries: Places<'a>,
    ) -> impl Iterator<Item = Job<'a>> {
        let (line, symbol_len) = (line_along(self.code, Axis::Primary), self.symbol_len());
        let count = JOB_BYTES.div_ceil(self.row_len());
        let jobs =
            strips(secondaries, count * symbol_len).zip(payload.chunks(count * self.row_len()));
        jobs.map(move |((bytes, mut secondaries), rows)| -> Job {
            Box::new(move || {
                let rows: Bundle =
                    rows.chunks(self.row_len()).map(|bytes| Strand { bytes, symbol_len }).collect();
                let (systematic, parity) = secondaries.split_at_mut(line.data);
                let transpose = |tile: &mut Tile| {
                    rows.gather(tile);
                    tile.store_all(systematic);
                };
                line.extend(rows.used(), bytes.len(), transpose, |tile| tile.store_all(parity));
            })
        })
    }
}
