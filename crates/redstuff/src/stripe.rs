//! From a payload to its slivers, and back.

use crate::bundle::{Bundle, Strand};
use crate::line::{Erasures, Line};
use crate::tile::Tile;
use crate::{Axis, Error, Layout, SliverIndex};

/// All 2n slivers of a stripe. The systematic primaries are borrowed from the payload.
pub struct Encoded<'a> {
    layout: Layout,
    payload: &'a [u8],
    parity_primaries: Vec<u8>,
    secondaries: Vec<u8>,
}

impl Encoded<'_> {
    /// # Panics
    /// If `index` is not below n.
    pub fn sliver(&self, axis: Axis, index: SliverIndex) -> &[u8] {
        let (position, len) = (index.position(), self.layout.sliver_len(axis, index));
        match (axis, position.checked_sub(self.layout.code.rows())) {
            (Axis::Primary, None) => &self.payload[self.layout.row(position)],
            (Axis::Primary, Some(parity)) => &self.parity_primaries[parity * len..][..len],
            (Axis::Secondary, _) => &self.secondaries[position * len..][..len],
        }
    }
}

impl Layout {
    /// # Panics
    /// If the payload isn't of the length that was laid out.
    pub fn encode<'a>(self, payload: &'a [u8]) -> Encoded<'a> {
        assert_eq!(payload.len(), self.len, "the layout is for a payload of another length");
        Encoded {
            layout: self,
            payload,
            parity_primaries: self.parity_primaries(payload),
            secondaries: self.secondaries(payload),
        }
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

    /// Extends all the columns at once: they already lie side by side.
    fn parity_primaries(self, payload: &[u8]) -> Vec<u8> {
        let line = Line::along(self.code, Axis::Secondary);
        let len = self.parity_primary_len();
        let mut parity = vec![0; line.parity * len];
        line.extend(
            self.primaries_needed(),
            len,
            |tile| tile.positions.clone().for_each(|row| tile.load(row, &payload[self.row(row)])),
            |tile| tile.store_all(&mut parity, len),
        );
        parity
    }

    /// Extends all the rows at once. Laying them side by side makes the systematic secondaries.
    fn secondaries(self, payload: &[u8]) -> Vec<u8> {
        let line = Line::along(self.code, Axis::Primary);
        let symbol_len = self.symbol_len();
        let rows: Bundle =
            payload.chunks(self.row_len()).map(|bytes| Strand { bytes, symbol_len }).collect();
        let len = self.secondary_len();
        let mut secondaries = vec![0; self.code.shards() * len];
        let (systematic, parity) = secondaries.split_at_mut(line.data * len);
        line.extend(
            rows.used(),
            len,
            |tile| {
                rows.gather(tile);
                tile.store_all(systematic, len);
            },
            |tile| tile.store_all(parity, len),
        );
        secondaries
    }
}
