//! From a payload to its slivers.
//!
//! The time goes in waiting for memory, so each sliver is written once, and finished while it is in
//! the cache (`journal/bytes.md`).

use crate::{Axis, Fold, Key, Layout, Payload, SliverIndex, Summaries, Summary, WorkerPool};

/// One that is being made. Its body comes first, and it has the capacity for its checksums.
pub(crate) struct Sliver {
    pub axis: Axis,
    pub index: SliverIndex,
    pub bytes: Vec<u8>,
    /// Of the finished body.
    summary: Summary,
}

/// The slivers that were made are not those of the payload as it was folded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a stripe has changed in memory, so this machine's memory or processor is faulty")]
pub struct Miscoded;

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
    /// Makes the slivers, and checks them against each other and against `fold`, which is the
    /// payload's. So a bit that has flipped since that was taken fails either this or a checksum.
    ///
    /// # Panics
    /// If the payload isn't of the length that was laid out.
    pub fn slivers(
        self,
        key: &Key,
        payload: &(impl Payload + ?Sized),
        fold: Fold,
        pool: WorkerPool,
    ) -> Result<Slivers, Miscoded> {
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
        let mut summaries = Summaries::of(self);
        for Sliver { axis, index, bytes, summary } in made.into_iter().flatten() {
            slivers[index.position()][axis as usize] = Some(bytes);
            summaries.insert(axis, index, summary);
        }
        let is_right = summaries.payload(self) == fold && summaries.suspects().is_empty();
        is_right.then_some(Slivers(slivers)).ok_or(Miscoded)
    }

    /// Makes one buffer for each list: those [slivers](Layout::slivers), end to end.
    ///
    /// Slivers depend on each other, so it takes as long to make a few as to make them all.
    ///
    /// # Panics
    /// Also if a sliver is listed twice, or they are [`Miscoded`].
    pub fn encode(
        self,
        key: &Key,
        payload: &(impl Payload + ?Sized),
        lists: &[Vec<(Axis, SliverIndex)>],
        pool: WorkerPool,
    ) -> Vec<Vec<u8>> {
        let mut slivers = None;
        let make = || self.slivers(key, payload, Fold::of_payload(payload), pool);
        let mut take = |&it| {
            slivers.get_or_insert_with(|| make().unwrap_or_else(|why| panic!("{why}"))).take(it)
        };
        lists.iter().map(|list| Vec::from_iter(list.iter().map(&mut take)).concat()).collect()
    }

    pub(crate) fn empty_sliver(self, axis: Axis, index: SliverIndex) -> Sliver {
        let bytes = Vec::with_capacity(self.sliver_len(axis, index));
        Sliver { axis, index, bytes, summary: Summary::default() }
    }

    /// Ends the slivers of a column, whose bodies are finished. The summaries come last, so that they
    /// see any flip that the checksums vouch for.
    pub(crate) fn finish_column(self, key: &Key, column: &mut [Sliver]) {
        self.code.add_checksums(key, column);
        for sliver in column {
            sliver.summary = self.summarize(sliver.axis, sliver.index, &sliver.bytes);
        }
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
            self.finish_column(key, &mut column);
            column
        })
    }
}
