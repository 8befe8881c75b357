//! From a payload to its secondary slivers.

use super::bundle::{Bundle, Strand};
use super::line_along;
use crate::rs::{Tile, strips};
use crate::{Axis, JOB_BYTES, Layout, WorkerPool, encode::Sliver};

impl Layout {
    /// Makes the secondaries' bodies. A job lays many rows side by side, which gives the systematic ones.
    pub(crate) fn secondaries(self, rows: &[&[u8]], pool: WorkerPool) -> Vec<Sliver> {
        let mut slivers = pool.map(self.code.indices(), |index| {
            let mut sliver = self.empty_sliver(Axis::Secondary, index);
            sliver.bytes.resize(self.secondary_len(), 0);
            sliver
        });
        let (line, symbol_len) = (line_along(self.code, Axis::Primary), self.symbol_len());
        let count = JOB_BYTES.div_ceil(self.row_len());
        let bodies = slivers.iter_mut().map(|sliver| &mut sliver.bytes[..]).collect();
        let jobs = strips(bodies, count * symbol_len).zip(rows.chunks(count));
        pool.map(jobs, |((bytes, mut secondaries), rows)| {
            let rows: Bundle = rows.iter().map(|bytes| Strand { bytes, symbol_len }).collect();
            let (systematic, parity) = secondaries.split_at_mut(line.data);
            let transpose = |tile: &mut Tile| {
                rows.gather(tile);
                tile.store_all(systematic);
            };
            line.extend(rows.used(), bytes.len(), transpose, |tile| tile.store_all(parity));
        });
        slivers
    }
}
