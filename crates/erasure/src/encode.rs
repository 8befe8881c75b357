//! From a payload to its slivers.
//!
//! The time goes in waiting for memory, so each sliver is written once, and finished while it is in
//! the cache (`journal/bytes.md`).

use crate::{Axis, Key, Layout, Payload, SliverIndex, WorkerPool};

/// One that is being made. Its body comes first, and it has the capacity for its checksums.
pub(crate) struct Sliver {
    pub axis: Axis,
    pub index: SliverIndex,
    pub bytes: Vec<u8>,
}

/// All of a stripe's slivers, each in a buffer of its own.
pub struct Slivers(Vec<[Option<Vec<u8>>; 2]>);

impl Slivers {
    /// # Panics
    /// If the code has no such sliver, or it has been taken.
    pub fn take(&mut self, (axis, index): (Axis, SliverIndex)) -> Vec<u8> {
        self.0[index.position()][axis as usize].take().expect("a sliver is taken only once")
    }
}

impl Layout {
    /// # Panics
    /// If the payload isn't of the length that was laid out.
    pub fn slivers(
        self,
        key: &Key,
        payload: &(impl Payload + ?Sized),
        pool: WorkerPool,
    ) -> Slivers {
        let len: usize = payload.buffers().map(<[u8]>::len).sum();
        assert_eq!(len, self.len, "the layout is for a payload of another length");
        let rows = payload.runs(self.row_len());
        let rows = Vec::from_iter(rows.iter().map(|row| &row[..]));
        let parity = self.parity_primaries(&rows, pool);
        let mut primaries = rows.clone();
        primaries.resize(self.code.quorum().to_read(), &[]);
        primaries.extend(parity.chunks(self.parity_len().max(1)));
        primaries.resize(self.code.shards(), &[]);

        let made = match self.code.grid {
            Some(grid) => pool.map((0..grid.width()).step_by(grid.row()), |first_column| {
                grid.slivers_of_columns(self, key, &primaries, first_column)
            }),
            None => self.red_stuff_columns(key, &primaries, self.secondaries(&rows, pool), pool),
        };
        let mut slivers = vec![[None, None]; self.code.shards()];
        for Sliver { axis, index, bytes } in made.into_iter().flatten() {
            slivers[index.position()][axis as usize] = Some(bytes);
        }
        Slivers(slivers)
    }

    /// Makes one buffer for each list: those [slivers](Layout::slivers), end to end.
    ///
    /// Slivers depend on each other, so it takes as long to make a few as to make them all.
    ///
    /// # Panics
    /// Also if a sliver is listed twice.
    pub fn encode(
        self,
        key: &Key,
        payload: &(impl Payload + ?Sized),
        lists: &[Vec<(Axis, SliverIndex)>],
        pool: WorkerPool,
    ) -> Vec<Vec<u8>> {
        let mut slivers = None;
        let mut take =
            |&it| slivers.get_or_insert_with(|| self.slivers(key, payload, pool)).take(it);
        lists.iter().map(|list| Vec::from_iter(list.iter().map(&mut take)).concat()).collect()
    }

    pub(crate) fn empty_sliver(self, axis: Axis, index: SliverIndex) -> Sliver {
        Sliver { axis, index, bytes: Vec::with_capacity(self.sliver_len(axis, index)) }
    }

    fn red_stuff_columns(
        self,
        key: &Key,
        primaries: &[&[u8]],
        secondaries: Vec<Sliver>,
        pool: WorkerPool,
    ) -> Vec<Vec<Sliver>> {
        let mut columns = Vec::from_iter((0..self.code.width()).map(|_| vec![]));
        for sliver in secondaries {
            columns[sliver.index.position() % self.code.width()].push(sliver);
        }
        pool.map(columns, |mut column| {
            for index in self.code.column_of(column[0].index) {
                let mut sliver = self.empty_sliver(Axis::Primary, index);
                sliver.bytes.extend_from_slice(primaries[index.position()]);
                column.push(sliver);
            }
            self.code.add_checksums(key, &mut column);
            column
        })
    }
}
