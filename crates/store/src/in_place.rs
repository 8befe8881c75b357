//! Taking slivers back where they lie in a kept segment, if the disk has no room to copy them.

use std::{collections::BTreeMap, io, ops::Range};

use protocol::Purpose;

use crate::{
    data_dir::Name,
    key::{Entry, Item, Key},
    record::Segment,
    writer::Writer,
};

impl Writer {
    /// Gives entries to slivers that a [search](crate::search) has found sound. Their blocks stay set
    /// aside until the next search finds that the store holds them.
    pub fn adopt_in_place(
        &mut self,
        segment: Segment,
        found: BTreeMap<Key, Entry>,
    ) -> io::Result<()> {
        let (shared, name) = (self.shared.clone(), Name::Segment(segment));
        // Any other block may have been punched since it was read.
        let aside = shared.aside.lock().within(name);
        let is_aside = |(_, sliver): (Name, Range<u64>)| {
            aside.iter().any(|it| it.start <= sliver.start && sliver.end <= it.end)
        };
        let mut by_partition = BTreeMap::<_, Vec<_>>::new();
        for (key, entry) in found {
            if shared.index.read().source(key).is_none()
                && entry.location(None).is_some_and(is_aside)
            {
                by_partition.entry(key.partition()).or_default().push(Item { entry, bytes: None });
            }
        }
        let file = shared.data_dir.open(name)?.ok_or(io::ErrorKind::NotFound)?;
        shared.data_dir.gate.write(Purpose::Control, 0, || file.sync())?;
        for (partition, mut items) in by_partition {
            items.sort_by_key(Item::number);
            let count = items.len() as u64;
            // Before, in case of a crash, and after, for a check that has begun meanwhile.
            shared.identity.doubt_roots();
            self.write_files([(partition, items)].into(), Purpose::Control)?;
            shared.identity.doubt_roots();
            shared.counters.recovered.add(count);
        }
        Ok(())
    }
}
