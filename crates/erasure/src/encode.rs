//! From a payload to its slivers, made in the buffers that they will travel in.

use crate::{Axis, Job, Key, Layout, SliverIndex, WorkerPool};

/// Where one sliver is being made.
pub(crate) struct Place<'a> {
    pub axis: Axis,
    pub index: SliverIndex,
    pub body: &'a mut [u8],
    pub checksums: &'a mut [u8],
}

impl Layout {
    /// Makes one buffer for each list: those slivers, end to end.
    ///
    /// Slivers depend on each other, so it takes as long to make a few as to make them all.
    ///
    /// # Panics
    /// If the payload isn't of the length that was laid out, or a sliver is listed twice.
    pub fn encode(
        self,
        key: &Key,
        payload: &[u8],
        lists: &[Vec<(Axis, SliverIndex)>],
        pool: WorkerPool,
    ) -> Vec<Vec<u8>> {
        assert_eq!(payload.len(), self.len, "the layout is for a payload of another length");
        if lists.iter().all(Vec::is_empty) {
            return vec![vec![]; lists.len()];
        }
        let unlisted = self.unlisted(lists);
        let lists = Vec::from_iter(lists.iter().chain([&unlisted]));
        let len = |list: &&Vec<_>| list.iter().map(|&(axis, i)| self.sliver_len(axis, i)).sum();
        let mut buffers = Vec::from_iter(lists.iter().map(len).map(Vec::with_capacity));
        pool.run(
            buffers.iter_mut().zip(&lists).map(|(buffer, list)| -> Job {
                Box::new(move || self.begin(payload, list, buffer))
            }),
        );

        let places =
            buffers.iter_mut().zip(lists).flat_map(|(buffer, list)| self.cut(buffer, list));
        let mut places = Vec::from_iter(places);
        places.sort_unstable_by_key(|place| (place.axis, place.index));
        self.extend(payload, &mut places, pool);
        self.finish(key, places, pool);
        buffers.pop();
        buffers
    }

    fn unlisted(self, lists: &[Vec<(Axis, SliverIndex)>]) -> Vec<(Axis, SliverIndex)> {
        let mut listed = vec![[false; 2]; self.code.shards()];
        for &(axis, index) in lists.iter().flatten() {
            let was = std::mem::replace(&mut listed[index.position()][axis as usize], true);
            assert!(!was, "a sliver is listed twice");
        }
        let of = |&axis: &Axis| self.code.indices().map(move |index| (axis, index));
        let all = self.code.axes().iter().flat_map(of);
        all.filter(|&(axis, index)| !listed[index.position()][axis as usize]).collect()
    }

    /// Copies in the payload's own rows, and leaves everything else as zeros.
    fn begin(self, payload: &[u8], list: &[(Axis, SliverIndex)], buffer: &mut Vec<u8>) {
        for &(axis, index) in list {
            let (start, mut row) = (buffer.len(), &payload[self.row(index.position())]);
            if axis == Axis::Primary && !row.is_empty() {
                for span in self.primary_spans(index) {
                    buffer.resize(start + span.start, 0);
                    buffer.extend_from_slice(row.split_off(..span.len()).expect("they add up"));
                }
            }
            buffer.resize(start + self.sliver_len(axis, index), 0);
        }
    }

    fn cut<'a>(
        self,
        mut buffer: &'a mut [u8],
        list: &[(Axis, SliverIndex)],
    ) -> impl Iterator<Item = Place<'a>> {
        list.iter().map(move |&(axis, index)| {
            let sliver = buffer.split_off_mut(..self.sliver_len(axis, index));
            let sliver = sliver.expect("it is that long");
            let (body, checksums) = sliver.split_at_mut(self.body_len(axis, index));
            Place { axis, index, body, checksums }
        })
    }

    /// The Reed-Solomon part: parity primaries, each at the start of its body, and any secondaries.
    fn extend(self, payload: &[u8], places: &mut [Place], pool: WorkerPool) {
        let (primaries, secondaries) = places.split_at_mut(self.code.shards());
        let parity = primaries[self.code.quorum().to_read()..].iter_mut();
        let parity = parity.map(|place| &mut place.body[..self.parity_len()]).collect();
        let secondaries = Vec::from_iter(secondaries.iter_mut().map(|place| &mut *place.body));
        let secondaries = (!secondaries.is_empty()).then(|| self.secondaries(payload, secondaries));
        pool.run(secondaries.into_iter().flatten().chain(self.parity_primaries(payload, parity)));
    }

    /// The rest is done a few columns at a time, while they are in the cache.
    fn finish(self, key: &Key, places: Vec<Place>, pool: WorkerPool) {
        let code = self.code;
        let mut columns = Vec::from_iter((0..code.width()).map(|_| vec![]));
        for place in places {
            columns[place.index.position() % code.width()].push(place);
        }
        let together = code.grid.map_or(1, |grid| grid.row());
        pool.run(columns.chunks_mut(together).map(|columns| -> Job {
            Box::new(move || {
                if let Some(grid) = code.grid {
                    grid.add_row_parity(self, columns);
                }
                for column in columns {
                    if let Some(grid) = code.grid {
                        grid.add_column_parity(self, column);
                    }
                    code.seal(key, column);
                }
            })
        }));
    }
}
