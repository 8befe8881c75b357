//! From a payload to its parity primaries, and from enough primaries back to the payload.

use super::{BLOCK, Erasures, Line, Places, Tile, strips};
use crate::{Error, JOB_BYTES, Job, Layout, SliverIndex};

impl Layout {
    fn line(self) -> Line {
        Line::new(self.code.quorum().to_read(), self.code.shards())
    }

    /// Makes the parity primaries. A job takes many columns at once: they already lie side by side.
    pub(crate) fn parity_primaries<'a>(
        self,
        payload: &'a [u8],
        parity: Places<'a>,
    ) -> impl Iterator<Item = Job<'a>> {
        let (line, used) = (self.line(), self.primaries_needed());
        let step = JOB_BYTES.div_ceil(used.max(1)).next_multiple_of(BLOCK);
        strips(parity, step).map(move |(bytes, mut parity)| -> Job {
            let strip = move |row| payload[self.row(row)].get(bytes.start..).unwrap_or_default();
            let load = move |tile: &mut Tile| {
                tile.positions.clone().for_each(|row| tile.load(row, strip(row)))
            };
            Box::new(move || {
                line.extend(used, bytes.len(), load, |tile| tile.store_all(&mut parity))
            })
        })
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
