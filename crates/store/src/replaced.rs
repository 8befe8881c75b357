//! Giving up what is [set aside](crate::aside) once it has verified replacements. If it has really
//! rotted, a disk that is over half full has no room to heal beside it.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    ops::Range,
};

use protocol::{Axis, Extent, Purpose, Slice, StripeSet};

use crate::{
    Cache, DiskKind, Shared, Store,
    aside::Remnant,
    data_dir::Name,
    key::{Item, Partition},
    read::{Lookup, Reader},
    reclaim::holes,
    record::Record,
    removal::Unwanted,
    window::Window,
};

/// A slice file that may have slivers which the store doesn't know of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SetAsideFile {
    partition: Partition,
    generation: u32,
}

impl SetAsideFile {
    pub fn slice(self) -> Slice {
        self.partition.slice
    }

    pub fn axis(self) -> Axis {
        self.partition.axis
    }

    /// It has no sliver of any other.
    pub fn extents(self) -> Range<Extent> {
        self.partition.extents()
    }
}

/// About how many more bytes a range must be given, before the space of a ruined file comes back.
pub struct Need {
    pub slice: Slice,
    pub extents: Range<Extent>,
    pub bytes: u64,
}

impl Store {
    /// Like the next two, this answers from memory.
    pub fn set_aside_files(&self) -> Vec<SetAsideFile> {
        files(&self.0.shared).into_iter().map(|(file, _)| file).collect()
    }

    /// Of those, and of a hard disk's files that have doubted slivers.
    pub fn needs(&self) -> Vec<Need> {
        let (files, index) = (files(&self.0.shared), self.index());
        let set_aside =
            files.into_iter().map(|(SetAsideFile { partition, .. }, (size, logged))| {
                (partition, (size + logged).saturating_sub(index.partition_bytes(partition)))
            });
        let doubted =
            index.files().filter(|it| self.kind() == DiskKind::Hdd && !it.doubted.is_empty());
        let doubted =
            doubted.map(|it| (it.partition, it.bytes / it.held.len().max(1) * it.doubted.len()));
        let need =
            |(it, bytes): (Partition, _)| Need { slice: it.slice, extents: it.extents(), bytes };
        set_aside.chain(doubted).map(need).collect()
    }

    /// What those take, beyond what the store uses of them.
    pub fn set_aside_bytes(&self) -> u64 {
        let unused = |(SetAsideFile { partition, generation }, (size, _)): (_, (u64, _))| {
            let in_use = self.index().file(partition).filter(|it| it.generation == generation);
            size.saturating_sub(in_use.map_or(0, |it| it.len))
        };
        files(&self.0.shared).into_iter().map(unused).sum()
    }

    /// Gives a file up, if the disk has a sound sliver of each of these stripes. They are all in its
    /// range that have to be kept. Blocks.
    pub fn free_replaced(&self, file: SetAsideFile, needed: &StripeSet) -> bool {
        let (shared, mut left) = (&self.0.shared, needed.clone());
        while !left.is_empty() {
            let step = shared.limits.step_bytes;
            let read = self.verify_slivers(&[file.slice()], &[file.axis()], &left, step);
            if read.sound.is_empty() || !read.failed.is_empty() {
                return false;
            }
            left -= &read.sound.iter().map(|it| it.stripe.id.number).collect();
        }
        let SetAsideFile { partition, generation } = file;
        let remnants =
            [false, true].map(|is_searched| Remnant::File { partition, generation, is_searched });
        let freed = shared.queue.ask(move |writer| {
            remnants.into_iter().for_each(|it| writer.release(it, Vec::new(), Vec::new()));
        });
        freed.is_some()
    }
}

fn files(shared: &Shared) -> Vec<(SetAsideFile, (u64, u64))> {
    let file = |(&name, &size): (&Name, &(u64, u64))| {
        let Name::Slice(partition, generation) = name else { return None };
        Some((SetAsideFile { partition, generation }, size))
    };
    shared.aside.lock().sizes.iter().filter_map(file).collect()
}

/// Notes the sizes of the files that have been set aside since the last time.
pub fn measure(shared: &Shared) {
    let names = BTreeSet::from_iter(shared.aside.lock().all().into_iter().map(|it| it.place().0));
    for name in names {
        let Name::Slice(partition, _) = name else { continue };
        let is_new = !shared.aside.lock().sizes.contains_key(&name);
        if is_new && let Ok(size @ 1..) = shared.data_dir.size(name) {
            let logged = shared.index.read().memtable(partition).map(Item::bytes_in_memory).sum();
            let mut aside = shared.aside.lock();
            if aside.has(name) {
                aside.sizes.insert(name, (size, logged));
            }
        }
    }
}

/// Where doubted slivers lie whose records make no sense, so that the reclaimer would free nothing
/// there. It goes by their entries. An adopted file's may name blocks that have other slivers by now,
/// so those count only where a walk of the log has found no record.
pub struct OldCopies(Vec<(Name, Range<u64>)>);

impl OldCopies {
    pub fn of(shared: &Shared, doubted: &Unwanted) -> io::Result<OldCopies> {
        let (mut reader, mut places) = (Reader::new(shared, Purpose::Control), Vec::new());
        let window = Window::new(&shared.data_dir, Cache::Bypass, Purpose::Control);
        let mut is_ruined = BTreeMap::new();
        for (partition, numbers) in doubted.iter().filter(|_| shared.limits.kind == DiskKind::Flash)
        {
            let is_adopted = shared.index.read().file(*partition).is_some_and(|it| it.is_adopted);
            for number in numbers.iter() {
                let Lookup::Found(found) = reader.look_up(partition.key(number))? else { continue };
                let Some(record) = found.entry.record().filter(|it| it.segment.is_kept) else {
                    continue;
                };
                if is_adopted && !shared.aside.lock().has_blocks_over(found.name, &found.range) {
                    continue;
                }
                let read =
                    || matches!(Record::has_whole_header(&window, shared.salt, record), Ok(false));
                if *is_ruined.entry(record).or_insert_with(read) {
                    places.push((found.name, found.range));
                }
            }
        }
        places.sort_by_key(|(name, range)| (*name, range.start));
        Ok(OldCopies(places))
    }

    /// Once their replacements are synced. What this fails to free is left to the reclaimer.
    pub fn punch(self, Shared { data_dir, .. }: &Shared) {
        for run in self.0.chunk_by(|a, b| a.0 == b.0 && a.1.end == b.1.start) {
            let ((name, first), (_, last)) = (&run[0], &run[run.len() - 1]);
            if let Ok(Some(file)) = data_dir.open(*name) {
                _ = data_dir.punch(&*file, &holes(first.start..last.end, Vec::new()));
            }
        }
    }
}
