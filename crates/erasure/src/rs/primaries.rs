//! From a payload to its parity primaries, and from enough primaries back to the payload.

use super::{BLOCK, Erasures, Line, Tile, strips};
use crate::{Error, JOB_BYTES, Layout, SliverIndex, WorkerPool};

impl Layout {
    fn line(self) -> Line {
        Line::new(self.code.quorum().to_read(), self.code.shards())
    }

    /// The parity primaries, end to end. A job takes many columns at once: they already lie side by side.
    pub(crate) fn parity_primaries(self, rows: &[&[u8]], pool: WorkerPool) -> Vec<u8> {
        let (line, used) = (self.line(), self.primaries_needed());
        let mut parity = vec![0; line.parity * self.parity_len()];
        let places = parity.chunks_mut(self.parity_len().max(1)).collect();
        let step = JOB_BYTES.div_ceil(used.max(1)).next_multiple_of(BLOCK);
        pool.map(strips(places, step), |(bytes, mut places)| {
            let strip = |row: usize| rows[row].get(bytes.start..).unwrap_or_default();
            let load =
                |tile: &mut Tile| tile.positions.clone().for_each(|row| tile.load(row, strip(row)));
            line.extend(used, bytes.len(), load, |tile| tile.store_all(&mut places));
        });
        parity
    }

    /// The payload, from any [`primaries_needed`](Self::primaries_needed) non-empty primaries.
    /// Duplicates and extras are ignored.
    pub fn decode<'a>(
        self,
        primaries: impl IntoIterator<Item = (SliverIndex, &'a [u8])>,
    ) -> Result<Vec<u8>, Error> {
        let mut given = vec![None; self.code.shards()];
        for (index, sliver) in primaries {
            let slot = given.get_mut(index.position()).ok_or(Error::NoSuchSliver(index))?;
            let expected = self.primary_len(index);
            if sliver.len() != expected {
                return Err(Error::WrongLength { index, expected, got: sliver.len() });
            }
            slot.get_or_insert(sliver);
        }
        let line = self.line();
        let used = self.primaries_needed();
        let erasures = Erasures::new(line, used, |position| given[position].is_some())?;

        let mut payload = Vec::with_capacity(self.len);
        for (row, sliver) in given[..used].iter().enumerate() {
            payload.extend_from_slice(sliver.unwrap_or_default());
            payload.resize(self.row(row).end, 0);
        }
        let load = |tile: &mut Tile, slivers: &[Option<&[u8]>]| {
            for row in tile.positions.clone() {
                tile.load(row, slivers[row].unwrap_or_default());
            }
        };
        line.recover(
            &erasures,
            used,
            self.parity_len(),
            |tile| load(tile, &given[..line.data]),
            |tile| load(tile, &given[line.data..]),
            |row, tile| tile.store(row, &mut payload[self.row(row)]),
        );
        Ok(payload)
    }
}
