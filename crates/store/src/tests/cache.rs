//! What the page cache is left to keep.

use std::sync::Arc;

use super::*;
use crate::{
    Cache,
    folder::{Folder, Name},
    log::Log,
    record::Change,
};

#[test]
fn only_long_runs_of_secondaries_are_evicted_and_every_sliver_is_where_its_entry_says() {
    let disk = MemoryDisk::new(0);
    let folder = Arc::new(Folder::new(disk.clone()));
    let mut log = Log::new(folder.clone(), 0, 1, TINY.segment_bytes);
    let puts = [(0, 100_000), (1, 10_000), (2, 200_000)].map(|(number, len)| {
        let fill = |(sliver, byte)| Sliver { bytes: vec![byte; len].into(), ..sliver };
        slivers(&keys(&[number])).into_iter().zip(1..).map(fill).collect::<Vec<_>>()
    });
    let records =
        log.commit(puts.iter().map(|put| (Change::put(put), &put[..])).collect()).unwrap();
    log.evict_cold();

    let entries: Vec<_> = records.iter().flat_map(|record| record.entries()).collect();
    let secondaries =
        |put: usize| entries[6 * put + 3].1.extent().start..entries[6 * put + 5].1.extent().end;
    assert_eq!(disk.state().evicted, [secondaries(0), secondaries(2)]);
    for ((_, entry), sliver) in entries.iter().zip(puts.iter().flatten()) {
        let read =
            folder.read(Name::Segment(1), entry.extent().start, entry.len as usize, Cache::Bypass);
        assert!(read.unwrap() == sliver.bytes);
    }
}
