//! From a payload to its slivers, made in the buffers that they will travel in.

use std::ops::Range;

use crate::bundle::{Bundle, Strand};
use crate::line::Line;
use crate::tile::{BLOCK, Tile};
use crate::worker_pool::{JOB_BYTES, Job, WorkerPool};
use crate::{Axis, Layout, SliverIndex};

/// Where each sliver of one axis goes, by position. One that isn't wanted gets an empty slice.
type Places<'a> = Vec<&'a mut [u8]>;

impl Layout {
    /// Makes one `Put` body for each list: those slivers, end to end.
    ///
    /// # Panics
    /// If the payload isn't of the length that was laid out, or a sliver is listed twice.
    pub fn encode(
        self,
        payload: &[u8],
        lists: &[Vec<(Axis, SliverIndex)>],
        pool: WorkerPool,
    ) -> Vec<Vec<u8>> {
        assert_eq!(payload.len(), self.len, "the layout is for a payload of another length");
        let len = |list: &Vec<_>| list.iter().map(|&(axis, i)| self.sliver_len(axis, i)).sum();
        let mut bodies = Vec::from_iter(lists.iter().map(len).map(Vec::with_capacity));
        pool.run(
            bodies.iter_mut().zip(lists).map(|(body, list)| -> Job {
                Box::new(move || self.begin_body(payload, list, body))
            }),
        );

        let nowhere = || (0..self.code.shards()).map(|_| Default::default()).collect::<Places>();
        let (mut primaries, mut secondaries) = (nowhere(), nowhere());
        for (body, list) in bodies.iter_mut().zip(lists) {
            let mut rest = &mut body[..];
            for &(axis, index) in list {
                let place = match axis {
                    Axis::Primary => &mut primaries[index.position()],
                    Axis::Secondary => &mut secondaries[index.position()],
                };
                assert!(place.is_empty(), "a sliver is listed twice");
                *place = take(&mut rest, self.sliver_len(axis, index));
            }
        }
        let parity = primaries.split_off(self.code.rows());
        pool.run(
            self.extend_rows(payload, secondaries).chain(self.extend_columns(payload, parity)),
        );
        bodies
    }

    /// The systematic primaries are the payload's own rows. The other slivers are left as zeros.
    fn begin_body(self, payload: &[u8], list: &[(Axis, SliverIndex)], body: &mut Vec<u8>) {
        for &(axis, index) in list {
            if axis == Axis::Primary && index.position() < self.code.rows() {
                body.extend_from_slice(&payload[self.row(index.position())]);
            } else {
                body.resize(body.len() + self.sliver_len(axis, index), 0);
            }
        }
    }

    /// Makes the parity primaries. A job takes many columns at once: they already lie side by side.
    fn extend_columns<'a>(
        self,
        payload: &'a [u8],
        parity: Places<'a>,
    ) -> impl Iterator<Item = Job<'a>> {
        let (line, used) = (Line::along(self.code, Axis::Secondary), self.primaries_needed());
        let step = JOB_BYTES.div_ceil(used.max(1)).next_multiple_of(BLOCK);
        bands(parity, step).map(move |(bytes, mut parity)| -> Job {
            let band = move |row| payload[self.row(row)].get(bytes.start..).unwrap_or_default();
            let load = move |tile: &mut Tile| {
                tile.positions.clone().for_each(|row| tile.load(row, band(row)))
            };
            Box::new(move || {
                line.extend(used, bytes.len(), load, |tile| tile.store_all(&mut parity))
            })
        })
    }

    /// Makes the secondaries. A job lays many rows side by side, which gives the systematic ones.
    fn extend_rows<'a>(
        self,
        payload: &'a [u8],
        secondaries: Places<'a>,
    ) -> impl Iterator<Item = Job<'a>> {
        let (line, symbol_len) = (Line::along(self.code, Axis::Primary), self.symbol_len());
        let count = JOB_BYTES.div_ceil(self.row_len());
        let jobs =
            bands(secondaries, count * symbol_len).zip(payload.chunks(count * self.row_len()));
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

/// Cuts across all the places, `step` bytes of each at a time.
fn bands(mut places: Places<'_>, step: usize) -> impl Iterator<Item = (Range<usize>, Places<'_>)> {
    let len = places.iter().map(|place| place.len()).max().unwrap_or(0);
    (0..len).step_by(step).map(move |start| {
        (start..len.min(start + step), places.iter_mut().map(|place| take(place, step)).collect())
    })
}

fn take<'a>(from: &mut &'a mut [u8], at_most: usize) -> &'a mut [u8] {
    from.split_off_mut(..at_most.min(from.len())).expect("it is that long")
}
