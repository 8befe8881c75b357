//! Choosing what to move from the memtables to the slice files.
//!
//! An extent's slivers arrive over minutes, among those of hundreds of others. On a hard disk they
//! are gathered, so that they can be written in one piece. No timer is involved: the log is the clock.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use protocol::Extent;

use crate::{
    Limits,
    index::Index,
    key::{Item, Partition},
};

/// What a memtable has of one extent.
#[derive(Clone, Debug, PartialEq)]
struct Gathered {
    partition: Partition,
    extent: Extent,
    /// The numbers of the oldest and the newest segment that have any of it.
    first: u32,
    last: u32,
    bytes: u64,
    /// Nothing more is expected, or its slivers stay in the log.
    is_complete: bool,
}

/// The extents that are due, in order.
#[derive(Default)]
pub struct Flush(VecDeque<Gathered>);

impl Flush {
    /// `segment` is the number of the one that is being written.
    pub fn plan(index: &Index, segment: u32, is_all_due: bool, limits: &Limits) -> Flush {
        let mut extents: Vec<Gathered> = Vec::new();
        for (partition, item) in index.unflushed() {
            let extent = item.number().extent();
            if extents
                .last()
                .is_none_or(|last| (last.partition, last.extent) != (partition, extent))
            {
                let (first, last, bytes, is_complete) = (u32::MAX, 0, 0, is_all_due);
                extents.push(Gathered { partition, extent, first, last, bytes, is_complete });
            }
            let it = extents.last_mut().expect("there is one now");
            let logged = item.entry.record().map_or(segment, |record| record.segment.number);
            (it.first, it.last) = (it.first.min(logged), it.last.max(logged));
            it.bytes += item.bytes_in_memory();
            it.is_complete |= item.bytes.is_none()
                || item.entry.stripe.ends_long_blob()
                || usize::from(item.number().place()) + 1 == Extent::PLACES;
        }
        Flush(due(extents, segment, limits).into())
    }

    /// As much as one step writes, of what is still in the memtables. `None` at the end.
    pub fn next_step(
        &mut self,
        index: &Index,
        limits: &Limits,
    ) -> Option<BTreeMap<Partition, Vec<Item>>> {
        self.0.front()?;
        let (mut extents, mut bytes) = (BTreeMap::<Partition, BTreeSet<Extent>>::new(), 0);
        while bytes < limits.step_bytes as u64
            && let Some(next) = self.0.pop_front_if(|next| {
                extents.len() < limits.step_files || extents.contains_key(&next.partition)
            })
        {
            bytes += next.bytes;
            extents.entry(next.partition).or_default().insert(next.extent);
        }
        let items = |(partition, extents): (Partition, BTreeSet<Extent>)| {
            let is_due = |item: &&Item| extents.contains(&item.number().extent());
            let items = Vec::from_iter(index.memtable(partition).filter(is_due).cloned());
            (!items.is_empty()).then_some((partition, items))
        };
        Some(extents.into_iter().filter_map(items).collect())
    }
}

fn due(extents: Vec<Gathered>, segment: u32, limits: &Limits) -> Vec<Gathered> {
    let (mut due, mut open): (Vec<_>, Vec<_>) = extents.into_iter().partition(|it| {
        it.is_complete
            || segment.saturating_sub(it.last) >= limits.idle_segments
            || segment.saturating_sub(it.first) >= limits.most_segments
    });
    open.sort_by_key(|it| it.first);
    let mut waiting: u64 = open.iter().map(|it| it.bytes).sum();
    for oldest in open {
        if waiting > limits.gathered_bytes {
            waiting -= oldest.bytes;
            due.push(oldest);
        }
    }
    due.sort_by_key(|it| (it.partition, it.extent));
    due
}

#[cfg(test)]
mod tests {
    use protocol::{Axis, Shard, Slice, Volume};

    use super::*;

    #[test]
    fn an_extent_is_due_when_it_is_complete_idle_old_or_the_oldest_of_too_many() {
        let limits =
            Limits { idle_segments: 4, most_segments: 30, gathered_bytes: 10, ..Limits::HDD };
        let slice = Slice { volume: Volume(0), shard: Shard(0) };
        let partition = Partition::of(slice, Axis::Primary, Extent(0));
        // The first and last segment, the bytes, whether it is complete, and whether it is due.
        let cases = [
            (100, 100, 50, true, true),
            (90, 96, 1, false, true),
            (90, 97, 5, false, false),
            (70, 100, 1, false, true),
            (71, 100, 1, false, true),
            (99, 100, 5, false, false),
        ];
        let (mut all, mut expected) = (Vec::new(), Vec::new());
        for (extent, (first, last, bytes, is_complete, is_due)) in (0..).map(Extent).zip(cases) {
            all.push(Gathered { partition, extent, first, last, bytes, is_complete });
            expected.extend(all.last().cloned().filter(|_| is_due));
        }
        assert_eq!(due(all, 100, &limits), expected);
    }
}
