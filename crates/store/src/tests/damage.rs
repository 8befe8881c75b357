//! Rot in every file, and garbage for everything that parses one.

use std::{
    cell::RefCell,
    pin::pin,
    sync::{Arc, LazyLock},
};

use futures::FutureExt;
use proptest::{collection::vec, prelude::*, sample::Index};

use super::*;
use crate::{
    BLOCK, Cache, Disk, Open,
    data_dir::{DataDir, Name},
    frame,
    identity::Identity,
    log::Log,
    queue::Chores,
    record::Position,
    register::Register,
    writer::Writer,
};

/// A store without a thread. Its writer takes turns only while a call waits, so the same calls
/// always leave the same files.
struct Stepped(Store, RefCell<Writer>);

impl Stepped {
    fn open(disk: &MemoryDisk, limits: Limits) -> Stepped {
        let (open, writer) = Open::recover(disk.clone(), "node", limits).unwrap();
        Stepped(Store(Arc::new(open)), writer.into())
    }

    fn close_after_chores(self) {
        let mut writer = self.1.into_inner();
        while writer.chores() != Chores::None {
            writer.take_turn();
        }
    }
}

impl Driven for Stepped {
    fn store(&self) -> &Store {
        &self.0
    }

    fn wait<T>(&self, calls: impl Future<Output = T>) -> T {
        let mut calls = pin!(calls);
        loop {
            match calls.as_mut().now_or_never() {
                Some(outcome) => return outcome,
                None => assert!(self.1.borrow_mut().take_turn()),
            }
        }
    }
}

/// A data directory with something of everything: checkpoints, and puts and removals before and
/// after.
static USED: LazyLock<(MemoryDisk, Model)> = LazyLock::new(|| {
    let (disk, mut model) = (MemoryDisk::new(1), Model::new(1));
    let store = Stepped::open(&disk, TINY);
    (0..40).for_each(|_| model.act(&store).unwrap());
    model.put(&store, &[keys(&NUMBERS[..5])]).unwrap();
    store.close_after_chores();
    let store = Stepped::open(&disk, Limits::REAL);
    model.put(&store, &[keys(&NUMBERS[5..6])]).unwrap();
    model.remove(&store, &[1], &[1, 1024]).unwrap();
    model.put(&store, &[keys(&NUMBERS[6..])]).unwrap();
    model.remove(&store, &[2], &[0, 1025]).unwrap();
    drop(store);
    let extents = disk.state().extents();
    for kind in ["identity", "checkpoint", "index", "log"] {
        assert!(extents.iter().any(|(name, _)| name.starts_with(kind)));
    }
    (disk, model)
});

fn used() -> (MemoryDisk, Model) {
    (USED.0.copy(), USED.1.clone())
}

/// Reads everything, and gives what can be read. By then that is just what is held.
fn scrub(store: &Store) -> Vec<Key> {
    let mut all = keys(&NUMBERS);
    all.sort();
    all.retain(|&key| {
        let readable = reads(store, key, Purpose::Scrub);
        assert_eq!(holds(store, key), readable, "{key:?}");
        readable
    });
    all
}

/// At most `bound` slivers were lost, a restart doesn't claim them, and they can be put again.
fn assert_heals(disk: &MemoryDisk, store: Store, model: &Model, bound: usize) -> usize {
    let (before, after) = (model.held(), scrub(&store));
    assert!(after.iter().all(|key| before.contains(key)), "a removed sliver came back");
    let lost = before.len() - after.len();
    assert!(lost <= bound, "lost {lost}");
    drop(store);
    let store = open(disk).unwrap();
    assert_eq!(store.high_water_mark(), Some(high_water_mark(model.commit_numbers.0)));
    assert!(before.iter().all(|key| holds(&store, *key) == after.contains(key)));
    disk.state().bad_block = None;
    block_on(store.put(slivers(&before), Purpose::Rebuild)).unwrap();
    assert_eq!(scrub(&store), before);
    lost
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_one_sliver() {
    let extents = USED.0.state().extents();
    let mut losses = 0;
    for (name, extent) in extents.iter().filter(|(name, _)| name != "reserve") {
        // Headers and entries are at the start of a block, or at its end.
        let is_tried = |offset: &u64| {
            !(256..BLOCK - 128).contains(&(offset % BLOCK))
                && (!name.starts_with("log") || offset % 5 < 2)
                || offset.is_multiple_of(301)
        };
        for offset in extent.clone().filter(is_tried) {
            let (disk, model) = used();
            let running = (offset % 2 == 0).then(|| open(&disk).unwrap());
            if disk.list().unwrap().contains(name) {
                disk.state().rot(name, offset, 1 << (offset / 2 % 8));
            }
            let store = running.unwrap_or_else(|| open(&disk).unwrap());
            losses += assert_heals(&disk, store, &model, 1);
        }
    }
    assert!(losses > 100);
}

/// Makes a pass, after which all that is still held can be read. Gives how many it forgot.
fn forgotten_by_a_pass(store: &Store, model: &Model, read_len: usize) -> usize {
    store.scrub(read_len).for_each(drop);
    let mut claimed = model.held();
    claimed.retain(|&key| holds(store, key));
    assert_eq!(scrub(store), claimed);
    model.held().len() - claimed.len()
}

#[test]
fn a_scrub_finds_whatever_a_read_would() {
    // With every entry saved, so that no checkpoint moves one onto a bad block behind the pass.
    let (saved, model) = used();
    Stepped::open(&saved, Limits { tail_records: 1, ..TINY }).close_after_chores();
    let extents = saved.state().extents();
    let mut losses = [0; 3];
    for (number, (name, extent)) in extents.into_iter().enumerate() {
        let rot = extent.clone().step_by(509).map(|offset| (0, offset));
        for (kind, offset) in rot.chain([(1, extent.start), (2, extent.start)]) {
            let disk = saved.copy();
            let store = open(&disk).unwrap();
            if !disk.list().unwrap().contains(&name) {
                continue;
            }
            match kind {
                0 => disk.state().rot(&name, offset, 4),
                1 => disk.state().bad_block = Some((name.clone(), offset / BLOCK)),
                _ => disk.open(&name, false).unwrap().truncate(offset).unwrap(),
            }
            println!("{name} at {offset}, damage of kind {kind}");
            losses[kind] += forgotten_by_a_pass(&store, &model, [0, 20_000, 1 << 20][number % 3]);
        }
    }
    assert!(losses.iter().all(|&lost| lost > 20), "{losses:?}");
}

/// With entries both in files and in memory.
#[test]
fn a_scrub_forgets_no_more_than_reading_would() {
    let open = |disk: &MemoryDisk| Store::open_with(disk.clone(), "node", Limits::REAL).unwrap();
    let extents = USED.0.state().extents();
    for (number, (name, extent)) in extents.into_iter().enumerate() {
        for offset in extent.step_by(1021) {
            let [scrubbed, read] = [(); 2].map(|()| {
                let disk = USED.0.copy();
                let store = open(&disk);
                match offset % 3 {
                    0 => disk.state().rot(&name, offset, 4),
                    1 => disk.state().bad_block = Some((name.clone(), offset / BLOCK)),
                    _ => disk.open(&name, false).unwrap().truncate(offset).unwrap(),
                }
                store
            });
            forgotten_by_a_pass(&scrubbed, &USED.1, [0, 20_000, 1 << 20][number % 3]);
            assert_eq!(scrub(&scrubbed), scrub(&read), "{name} at {offset}");
        }
    }
}

/// An open descriptor would go on reading and writing it, until a restart lost it all.
#[test]
fn a_scrub_notices_a_file_that_is_deleted_while_it_is_open() {
    let in_use = || {
        let (disk, mut model) = used();
        let store = Store::open_with(disk.clone(), "node", Limits::REAL).unwrap();
        model.put(&store, &[keys(&NUMBERS)]).unwrap();
        model.check(&store);
        (disk, model, store)
    };
    for name in in_use().0.list().unwrap() {
        let (disk, model, store) = in_use();
        disk.delete(&name).unwrap();
        store.scrub(20_000).for_each(drop);
        block_on(store.put(slivers(&model.held()), Purpose::Rebuild)).unwrap();
        drop(store);
        let (readable, mut lost) = (scrub(&open(&disk).unwrap()), model.held());
        // An empty sliver reads as well from no file, and has nothing to lose.
        lost.retain(|key| !readable.contains(key) && !sliver(*key).bytes.is_empty());
        assert_eq!(lost, [], "without {name}");
    }
}

#[test]
fn nothing_is_written_to_a_file_that_has_been_deleted() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    let put = |store: &Store, numbers: &[u32]| {
        for &number in numbers {
            block_on(store.put(slivers(&keys(&[number])), Purpose::Upload)).unwrap();
        }
    };
    let (before, after) = (Vec::from_iter(0..20), Vec::from_iter((20..40).chain([1024, u32::MAX])));
    put(&store, &before);
    let names = disk.list().unwrap();
    assert!(names.iter().any(|name| name.starts_with("index")), "a checkpoint has been made");
    for name in names.iter().filter(|name| name.starts_with("log") || name.starts_with("index")) {
        disk.delete(name).unwrap();
    }
    put(&store, &after);
    drop(store);
    let store = open(&disk).unwrap();
    for key in keys(&before) {
        assert_eq!(reads(&store, key, Purpose::Scrub), holds(&store, key), "{key:?}");
    }
    for key in keys(&after) {
        assert!(reads(&store, key, Purpose::Scrub) && holds(&store, key), "{key:?} is lost");
    }
}

#[test]
fn a_scrub_forgets_rot_when_it_comes_to_it_and_not_when_it_ends() {
    let disk = MemoryDisk::new(0);
    let store = Store::open_with(disk.clone(), "node", Limits::REAL).unwrap();
    for number in NUMBERS {
        block_on(store.put(slivers(&keys(&[number])), Purpose::Upload)).unwrap();
    }
    disk.state().rot("log-00000001", BLOCK, 1);
    store.scrub(0).next();
    assert_eq!(store.stats().rotten, 1);
}

#[test]
fn a_scrub_of_a_sound_store_takes_one_read_for_each_short_segment() {
    let (disk, model) = used();
    let store = open(&disk).unwrap();
    let segments = disk.list().unwrap().iter().filter(|name| name.starts_with("log")).count();
    let before = disk.state().direct_reads;
    assert_eq!(store.scrub(1 << 20).sum::<usize>() as u64, store.stats().stored_bytes);
    let reads = disk.state().direct_reads - before;
    assert!((1..=segments).contains(&reads) && segments < model.held().len() / 4);
}

#[test]
fn an_unreadable_block_does_not_cost_the_slivers_fetched_with_it() {
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    let bytes = bytes::Bytes::from(vec![7; 3 * BLOCK as usize]);
    let primaries = slivers(&keys(&[0])[..3]);
    let primaries: Vec<_> =
        primaries.into_iter().map(|sliver| Sliver { bytes: bytes.clone(), ..sliver }).collect();
    let stripe = primaries[0].stripe;
    block_on(store.put(primaries, Purpose::Upload)).unwrap();
    disk.state().bad_block = Some((Name::Segment(1).to_string(), 4));
    let read = store.read(&stripe, Axis::Primary, &SHARDS.map(Shard), Purpose::Download);
    assert!(read == [Some(bytes.clone()), None, Some(bytes)]);
    assert_eq!((store.slices(), store.stats().rotten), (vec![slice(0), slice(2)], 1));
}

#[test]
fn a_data_directory_of_an_unknown_version_or_without_an_identity_is_refused() {
    let (disk, _) = used();
    let (mut register, _) =
        Register::open(Arc::new(DataDir::new(disk.clone())), Name::Identity).unwrap();
    register.save(&[2, 0xff]).unwrap();
    assert!(matches!(open(&disk), Err(Error::UnknownVersion(2))));
    (0..2).for_each(|side| disk.delete(&Name::Identity(side).to_string()).unwrap());
    assert!(matches!(open(&disk), Err(Error::NoIdentity)));
}

#[test]
fn a_record_inside_a_sliver_is_not_replayed() {
    let log_of = |disk: &MemoryDisk| disk.open(&Name::Segment(1).to_string(), false).unwrap();
    let disk = MemoryDisk::new(0);
    let store = open(&disk).unwrap();
    let (victim, carrier) = (keys(&[0])[0], keys(&[1])[0]);
    let put = |sliver| block_on(store.put(vec![sliver], Purpose::Upload)).unwrap();
    put(Sliver { bytes: vec![1].into(), ..sliver(victim) });
    block_on(store.remove(victim.slice, [victim.number].into())).unwrap();
    let removal = log_of(&disk).read(BLOCK, BLOCK as usize, Cache::Use).unwrap();
    put(sliver(victim));
    let start = log_of(&disk).size().unwrap();
    put(Sliver { bytes: vec![1; 3 * BLOCK as usize].into(), ..sliver(carrier) });
    drop(store);
    // As if the carrier had held a copy of the removal, and its own header were torn off.
    log_of(&disk).write(start, &[&[0; BLOCK as usize], &removal]).unwrap();
    assert!(reads(&open(&disk).unwrap(), victim, Purpose::Scrub));
}

/// Whatever is in the data directory, the store opens or says why not, and then does all that it
/// does.
fn assert_survives(disk: &MemoryDisk) {
    let Ok(store) = open(disk) else { return };
    store.scrub(20_000).for_each(drop);
    for key in keys(&NUMBERS) {
        store.describe(key.slice, key.number);
        // Forged headers can name one sliver's bytes as another's, so these aren't compared.
        store.read(&sliver(key).stripe, key.axis, &SHARDS.map(Shard), Purpose::Download);
    }
    for slice in store.slices() {
        let held = store.held(slice, Axis::Primary) | store.held(slice, Axis::Secondary);
        block_on(store.remove(slice, held)).unwrap();
    }
    block_on(store.put(slivers(&keys(&NUMBERS)), Purpose::Upload)).unwrap();
    assert_eq!(scrub(&store).len(), keys(&NUMBERS).len());
}

fn edits() -> impl Strategy<Value = Vec<(Index, Vec<u8>, usize)>> {
    let byte = prop_oneof![any::<u8>(), Just(0), Just(0xff)];
    vec((any::<Index>(), vec(byte, 0..6), 0..4usize), 1..4)
}

fn edited(bytes: &[u8], edits: Vec<(Index, Vec<u8>, usize)>) -> Vec<u8> {
    let mut bytes = bytes.to_vec();
    for (at, insert, delete) in edits {
        let at = at.index(bytes.len() + 1);
        bytes.splice(at..(at + delete).min(bytes.len()), insert);
    }
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2000))]

    #[test]
    fn wrecked_files_never_give_wrong_bytes(
        wrecks in vec((any::<Index>(), 0..3u8, vec(any::<u8>(), 1..3000)), 1..4),
    ) {
        let (disk, _) = used();
        let extents = disk.state().extents();
        for (extent, how, garbage) in wrecks {
            let (name, extent) = extent.get(&extents);
            let file = disk.open(name, true).unwrap();
            match how {
                0 => file.write(extent.start, &[&garbage]),
                1 => file.truncate(extent.start + garbage.len() as u64),
                _ => disk.delete(name),
            }
            .unwrap();
        }
        match open(&disk) {
            Ok(store) => drop(scrub(&store)),
            Err(error) => prop_assert!(matches!(error, Error::NoIdentity)),
        }
        assert_survives(&disk);
    }

    /// Checksums keep random bytes from the parsers, so these two forge them.
    #[test]
    fn forged_registers_cause_no_panic(is_identity: bool, edits in edits()) {
        let (disk, _) = used();
        let name = if is_identity { Name::Identity } else { Name::Checkpoint };
        let (mut register, value) = Register::open(Arc::new(DataDir::new(disk.clone())), name)?;
        register.save(&edited(&value.unwrap(), edits))?;
        assert_survives(&disk);
    }

    #[test]
    fn forged_headers_cause_no_panic(which: Index, edits in edits()) {
        let (disk, _) = used();
        let data_dir = Arc::new(DataDir::new(disk.clone()));
        let salt = Identity::open(&data_dir, "node")?.salt;
        let log = Log::new(data_dir.clone(), salt, 0, 0);
        let places = (0..20).flat_map(|segment| (0..64).map(move |block| Position { segment, block }));
        let records: Vec<_> = places.filter_map(|at| log.read(at, Cache::Use).unwrap()).collect();
        let record = which.get(&records);
        let body = edited(&postcard::to_stdvec(&record.header)?, edits);
        let forged = frame::encode(record.position.seed(salt), &body);
        let file = data_dir.create(Name::Segment(record.position.segment))?;
        file.write(record.position.offset(), &[&forged])?;
        assert_survives(&disk);
    }
}
