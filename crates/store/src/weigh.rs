//! How many bytes some slivers have. One can be a million times as long as the next, so no average
//! will do, and only their files know. What has been read is remembered for the next time.

use std::{cmp::Reverse, collections::BTreeMap, io};

use protocol::{Slice, StripeSet};

use crate::{Shared, Store, key::Partition, removal};

/// Of files that one call reads, in steps of a removal. That is a few seconds of a hard disk.
const MOST_STEPS: usize = 64;

/// In each partition, the slivers that have been weighed, and their bytes.
#[derive(Default)]
pub struct Weights(BTreeMap<Partition, (StripeSet, u64)>);

impl Store {
    /// The bytes that a removal of these would take from what is stored. What is left unread in a
    /// large call is estimated, and read in the next. Blocks.
    pub fn weigh(&self, slivers: &BTreeMap<Slice, StripeSet>, known: &mut Weights) -> u64 {
        let (shared, mut earlier) = (&self.0.shared, std::mem::take(&mut known.0));
        let (mut total, mut unread) = (0, Vec::new());
        let partitions = Vec::from_iter(self.index().partitions());
        for partition @ Partition { slice, axis, .. } in partitions {
            let extents = partition.extents();
            let Some(wanted) = slivers.get(&slice) else { continue };
            let (stored, bytes) = {
                let index = self.index();
                let stored = index.stored(slice, axis, extents.start..=extents.start);
                (stored, index.partition_bytes(partition))
            };
            let wanted = &wanted.within(extents) & &stored;
            if wanted == stored {
                total += bytes;
            } else if !wanted.is_empty() {
                let old = earlier.remove(&partition).filter(|(old, _)| old.is_subset(&wanted));
                let (old, old_bytes) = old.unwrap_or_default();
                let (new, each) =
                    (&wanted - &old, bytes.saturating_sub(old_bytes) / (stored.len() - old.len()));
                unread.extend((!new.is_empty()).then(|| (partition, each * new.len(), new)));
                total += old_bytes;
                known.0.insert(partition, (old, old_bytes));
            }
        }
        unread.sort_by_key(|&(_, guess, _)| Reverse(guess));
        for (nth, (partition, guess, new)) in unread.into_iter().enumerate() {
            let has_turn = nth < MOST_STEPS * shared.limits.step_partitions;
            let read = has_turn.then(|| bytes_of(shared, partition, &new).ok()).flatten();
            total += read.unwrap_or(guess);
            if let (Some(read), Some((old, old_bytes))) = (read, known.0.get_mut(&partition)) {
                *old |= &new;
                *old_bytes += read;
            }
        }
        total
    }
}

fn bytes_of(shared: &Shared, partition: Partition, numbers: &StripeSet) -> io::Result<u64> {
    let index = shared.index.read();
    let unflushed = index.memtable(partition).filter(|it| numbers.contains(it.number()));
    let (bytes, file) = (unflushed.map(|it| u64::from(it.entry.len)).sum(), index.file(partition));
    drop(index);
    let Some(file) = file else { return Ok(bytes) };
    Ok(bytes + removal::weigh(shared, &file, &(numbers & &file.held), &mut Default::default())?.0)
}
