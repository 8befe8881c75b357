//! From enough primaries back to the payload.

use crate::line::{Erasures, Line};
use crate::tile::Tile;
use crate::{Axis, Error, Layout, SliverIndex};

impl Layout {
    /// The payload, from any [`primaries_needed`](Self::primaries_needed) non-empty primaries.
    /// Duplicates and extras are ignored.
    pub fn decode<'a>(
        self,
        primaries: impl IntoIterator<Item = (SliverIndex, &'a [u8])>,
    ) -> Result<Vec<u8>, Error> {
        let mut given = vec![None; self.code.shards()];
        for (index, sliver) in primaries {
            let slot = given.get_mut(index.position()).ok_or(Error::NoSuchSliver(index))?;
            let expected = self.sliver_len(Axis::Primary, index);
            if sliver.len() != expected {
                return Err(Error::WrongLength { index, expected, got: sliver.len() });
            }
            slot.get_or_insert(sliver);
        }
        let line = Line::along(self.code, Axis::Secondary);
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
            self.parity_primary_len(),
            |tile| load(tile, &given[..line.data]),
            |tile| load(tile, &given[line.data..]),
            |row, tile| tile.store(row, &mut payload[self.row(row)]),
        );
        Ok(payload)
    }
}
