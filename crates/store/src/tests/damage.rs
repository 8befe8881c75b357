//! Rot in every file, and garbage for everything that parses one.

use std::sync::LazyLock;

use proptest::{collection::vec, prelude::*, sample::Index};
use protocol::encoding;

use super::*;
use crate::{
    BLOCK, Cache,
    data_dir::{DataDir, Name},
    frame,
    identity::Identity,
    record::{Position, Record},
    register::Register,
    window::Window,
};

/// A data directory of each kind with something of everything: checkpoints, and puts and removals
/// before and after.
static USED: LazyLock<[(MemoryDisk, Model); 2]> = LazyLock::new(|| {
    KINDS.map(|kind| {
        let (disk, mut model) = (disk_of(kind, 1), Model::new(1));
        let store = Stepped::open(&disk);
        (0..40).for_each(|_| model.act(&store).unwrap());
        model.put(&store, &[keys(&NUMBERS[..5])]).unwrap();
        store.finish_chores();
        assert!(store.index().files().any(|file| !file.table.is_empty()));
        drop(store);
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        model.put(&store, &[keys(&NUMBERS[5..6])]).unwrap();
        model.remove(&store, &[1], &[1, 32]).unwrap();
        model.put(&store, &[keys(&NUMBERS[6..])]).unwrap();
        model.remove(&store, &[2], &[0, 33]).unwrap();
        for files in ["identity", "checkpoint", "index", "slice", log_of(kind)] {
            assert!(!names(&disk, files).is_empty());
        }
        disk.state().limits = Limits::tiny(kind);
        (disk, model)
    })
});

fn log_of(kind: DiskKind) -> &'static str {
    if kind == Hdd { "wal" } else { "log" }
}

fn used(kind: DiskKind) -> (MemoryDisk, Model) {
    let (disk, model) = &USED[usize::from(kind == Hdd)];
    (disk.copy(), model.clone())
}

/// Every block of every file of both directories.
fn blocks() -> impl Iterator<Item = (DiskKind, String, std::ops::Range<u64>)> {
    let of =
        |kind| used(kind).0.state().extents().into_iter().map(move |(name, it)| (kind, name, it));
    KINDS.into_iter().flat_map(of).filter(|(_, name, _)| name != "reserve")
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
fn assert_heals(disk: &MemoryDisk, store: Stepped, model: &Model, bound: usize) -> usize {
    let (before, after) = (model.held(), scrub(&store));
    assert!(after.iter().all(|key| before.contains(key)), "a removed sliver came back");
    let lost = before.len() - after.len();
    assert!(lost <= bound, "lost {lost}");
    drop(store);
    let store = Stepped::open(disk);
    assert_eq!(store.high_water_mark(), Some(high_water_mark(model.commit_numbers.0)));
    assert!(before.iter().all(|key| holds(&store, *key) == after.contains(key)));
    store.wait(store.put(slivers(&before), Purpose::Rebuild)).unwrap();
    assert_eq!(scrub(&store), before);
    lost
}

#[test]
fn a_flipped_bit_anywhere_costs_at_most_one_sliver() {
    let mut losses = [0, 0];
    for (kind, name, block) in blocks() {
        // Headers and trailers are at the ends of a block, except those inside a slice file.
        let is_tried = |offset: &u64| {
            !(256..BLOCK - 128).contains(&(offset % BLOCK))
                && (!name.starts_with(log_of(kind)) || offset % 5 < 2)
                || offset.is_multiple_of(if name.starts_with("slice") { 29 } else { 301 })
        };
        for offset in block.filter(is_tried) {
            let (disk, model) = used(kind);
            let running = (offset % 2 == 0).then(|| Stepped::open(&disk));
            if disk.list().unwrap().contains(&name) {
                disk.state().rot(&name, offset, 1 << (offset / 2 % 8));
            }
            let store = running.unwrap_or_else(|| Stepped::open(&disk));
            losses[usize::from(kind == Hdd)] += assert_heals(&disk, store, &model, 1);
        }
    }
    assert!(losses.iter().all(|&lost| lost > 100), "{losses:?}");
}

/// Makes a pass, after which all that is still held can be read. Gives how many it forgot.
fn forgotten_by_a_pass(store: &Stepped, model: &Model, most_bytes: usize) -> u64 {
    store.scrub(most_bytes);
    store.finish_chores();
    let mut claimed = model.held();
    claimed.retain(|&key| holds(store, key));
    assert_eq!(scrub(store), claimed);
    store.stats().rotten
}

/// A store whose file is then harmed in one of three ways.
fn harmed(kind: DiskKind, name: &str, offset: u64, how: u64) -> (Stepped, Model) {
    let (disk, model) = used(kind);
    // So that nothing is moved onto a bad block behind a pass.
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    println!("{name} at {offset}, damage of kind {how}");
    match how {
        _ if !disk.list().unwrap().iter().any(|it| it == name) => {}
        0 => disk.state().rot(name, offset, 4),
        1 => disk.state().bad_block = Some((name.into(), offset / BLOCK)),
        _ => disk.open(name, false).unwrap().truncate(offset).unwrap(),
    }
    (store, model)
}

#[test]
fn a_scrub_finds_whatever_a_read_would() {
    let mut losses = [[0; 3]; 2];
    for (number, (kind, name, block)) in blocks().enumerate() {
        let rot = block.clone().step_by(509).map(|offset| (0, offset));
        for (how, offset) in rot.chain([(1, block.start), (2, block.start)]) {
            let (store, model) = harmed(kind, &name, offset, how);
            losses[usize::from(kind == Hdd)][how as usize] +=
                forgotten_by_a_pass(&store, &model, [0, 20_000, 1 << 20][number % 3]);
        }
    }
    assert!(losses.as_flattened().iter().all(|&lost| lost > 20), "{losses:?}");
}

#[test]
fn a_scrub_forgets_no_more_than_reading_would() {
    for (number, (kind, name, block)) in blocks().enumerate() {
        for offset in block.step_by(1021) {
            let [(scrubbed, model), (read, _)] =
                [(); 2].map(|()| harmed(kind, &name, offset, offset % 3));
            forgotten_by_a_pass(&scrubbed, &model, [0, 20_000, 1 << 20][number % 3]);
            keys(&NUMBERS).into_iter().for_each(|key| _ = reads(&read, key, Purpose::Scrub));
            read.finish_chores();
            assert_eq!(scrub(&scrubbed), scrub(&read), "{name} at {offset}");
        }
    }
}

/// An open descriptor would go on reading and writing it, until a restart lost it all.
#[test]
fn a_scrub_notices_a_file_that_is_deleted_while_it_is_open() {
    let in_use = |kind| {
        let (disk, mut model) = used(kind);
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        model.put(&store, &[keys(&NUMBERS)]).unwrap();
        model.check(&store);
        (disk, model, store)
    };
    for (kind, name) in KINDS
        .into_iter()
        .flat_map(|it| in_use(it).0.list().unwrap().into_iter().map(move |name| (it, name)))
    {
        let (disk, model, store) = in_use(kind);
        disk.delete(&name).unwrap();
        store.scrub(20_000);
        store.wait(store.put(slivers(&model.held()), Purpose::Rebuild)).unwrap();
        drop(store);
        let (readable, mut lost) = (scrub(&Stepped::open(&disk)), model.held());
        // An empty sliver reads as well from no file, and has nothing to lose.
        lost.retain(|key| !readable.contains(key) && !sliver(*key).bytes.is_empty());
        assert_eq!(lost, [], "without {name}");
    }
}

#[test]
fn nothing_is_written_to_a_file_that_has_been_deleted() {
    for kind in KINDS {
        let disk = disk_of(kind, 0);
        let store = Stepped::open(&disk);
        let (before, after) = (Vec::from_iter(0..20), Vec::from_iter((20..60).chain([u32::MAX])));
        store.put_all(&keys(&before), Purpose::Upload);
        for files in [log_of(kind), "slice", "index"].map(|files| names(&disk, files)) {
            assert!(!files.is_empty(), "a checkpoint has been made");
            files.iter().for_each(|name| disk.delete(name).unwrap());
        }
        store.put_all(&keys(&after), Purpose::Upload);
        drop(store);
        let store = Stepped::open(&disk);
        for key in keys(&before) {
            assert_eq!(reads(&store, key, Purpose::Scrub), holds(&store, key), "{key:?}");
        }
        for key in keys(&after) {
            assert!(reads(&store, key, Purpose::Scrub) && holds(&store, key), "{key:?} is lost");
        }
    }
}

#[test]
fn a_lost_index_or_checkpoint_costs_no_sliver() {
    let losses: [&[&str]; 5] = [
        &["index"],
        &["checkpoint-0"],
        &["checkpoint-1"],
        &["checkpoint"],
        &["index", "checkpoint"],
    ];
    for (kind, lost) in KINDS.into_iter().flat_map(|kind| losses.map(|lost| (kind, lost))) {
        for is_cut_short in [false, true] {
            let (disk, model) = used(kind);
            for name in lost.iter().flat_map(|files| names(&disk, files)) {
                let file = disk.open(&name, false).unwrap();
                if is_cut_short { file.truncate(10) } else { disk.delete(&name) }.unwrap();
            }
            for _ in 0..2 {
                let store = Stepped::open(&disk);
                store.finish_chores();
                assert!(
                    model.held().iter().all(|&key| reads(&store, key, Purpose::Scrub)),
                    "{lost:?}"
                );
            }
            assert_eq!(names(&disk, "index").len(), 1);
        }
    }
}

/// The file then ends in zeros, or in a part of a sliver.
#[test]
fn a_lost_index_costs_no_sliver_of_a_file_whose_last_append_failed_or_was_cut_short() {
    let of = |number| Sliver { bytes: vec![7; 20_000].into(), ..sliver(keys(&[number])[0]) };
    for is_killed in [false, true] {
        let disk = disk_of(Hdd, 0);
        disk.state().limits.tail_records = 1;
        let store = Stepped::open(&disk);
        store.wait(store.put(vec![of(0)], Purpose::Copy)).unwrap();
        store.finish_chores();
        let write = Some(disk.state().steps);
        disk.state().fail_at = write;
        disk.state().halt_at = write.filter(|_| is_killed);
        store.wait(store.put(vec![of(1)], Purpose::Copy)).unwrap_err();
        drop(store);
        disk.state().halt_at = None;

        disk.delete(&names(&disk, "index")[0]).unwrap();
        let Sliver { stripe, shard, axis, bytes } = of(0);
        let found = Stepped::open(&disk).read(&stripe, axis, &[shard], Purpose::Scrub);
        assert!(found == [Some(bytes)], "killed: {is_killed}");
    }
}

#[test]
fn a_sliver_that_both_the_log_and_a_rebuilt_index_name_is_counted_once() {
    for kind in [Hdd, Flash] {
        let disk = disk_of(kind, 0);
        disk.state().limits.tail_records = 1;
        let store = Stepped::open(&disk);
        for key in keys(&Vec::from_iter(0..20)) {
            store.wait(store.put(vec![sliver(key)], Purpose::Upload)).unwrap();
            store.finish_chores();
        }
        let stored_bytes = store.stats().stored_bytes;
        drop(store);

        for name in [names(&disk, "index"), names(&disk, "checkpoint")].concat() {
            disk.delete(&name).unwrap();
        }
        let store = Stepped::open(&disk);
        store.finish_chores();
        assert_eq!(store.stats().stored_bytes, stored_bytes, "{kind:?}");
    }
}

/// A trailer still names what has been removed since it was written.
#[test]
fn a_rebuilt_index_does_not_prefer_a_removed_copy_to_a_later_put() {
    let disk = disk_of(Hdd, 0);
    disk.state().limits.tail_records = 1;
    let store = Stepped::open(&disk);
    let of = |number| Sliver { bytes: vec![7; 5000].into(), ..sliver(keys(&[number])[0]) };
    let Sliver { stripe, shard, axis, bytes } = of(0);
    store.wait(store.put(vec![of(0), of(1)], Purpose::Copy)).unwrap();
    let file = names(&disk, "slice").remove(0);
    disk.state().rot(&file, 2500, 1);
    assert!(store.read(&stripe, axis, &[shard], Purpose::Scrub) == [None]);
    store.wait(store.put(vec![of(0)], Purpose::Upload)).unwrap();
    store.finish_chores();
    drop(store);

    disk.delete(&names(&disk, "index")[0]).unwrap();
    assert!(Stepped::open(&disk).read(&stripe, axis, &[shard], Purpose::Scrub) == [Some(bytes)]);
}

/// Without a checkpoint every segment is replayed, even those that wait to be used again.
#[test]
fn a_lost_checkpoint_brings_back_no_removal_that_a_later_put_has_undone() {
    let disk = disk_of(Hdd, 0);
    let (store, key) = (Stepped::open(&disk), keys(&[0])[0]);
    let elsewhere = |number: u32| store.put_all(&keys(&[10_000 + number]), Purpose::Upload);
    store.put_all(&[key], Purpose::Upload);
    store.wait(store.remove(key.slice, [key.number].into())).unwrap();
    // Several segments are freed at once, and the first of them has the removal.
    disk.state().unwritable = Some("checkpoint");
    (0..5).for_each(elsewhere);
    store.put_all(&[key], Purpose::Upload);
    disk.state().unwritable = None;
    for number in 5..30 {
        elsewhere(number);
        let disk = disk.copy();
        names(&disk, "checkpoint").iter().for_each(|name| disk.delete(name).unwrap());
        assert!(reads(&Stepped::open(&disk), key, Purpose::Scrub), "{:?}", names(&disk, "wal"));
    }
}

#[test]
fn a_sliver_that_is_put_over_a_lost_entry_survives_a_restart() {
    let disk = disk_of(Hdd, 0);
    disk.state().limits.tail_records = 1;
    let of = |number| Sliver { bytes: vec![7; 5000].into(), ..sliver(keys(&[number])[0]) };
    let put = |number, purpose| {
        let store = Stepped::open(&disk);
        store.wait(store.put(vec![of(number)], purpose)).unwrap();
        store.finish_chores();
    };
    put(0, Purpose::Copy);
    let file = disk.open(&names(&disk, "slice")[0], false).unwrap();
    file.write(0, &[&[0; 8]]).unwrap();
    put(0, Purpose::Upload);

    let Sliver { stripe, shard, axis, bytes } = of(0);
    let found = Stepped::open(&disk).read(&stripe, axis, &[shard], Purpose::Scrub);
    assert!(found == [Some(bytes)]);
}

/// The checkpoint before it would need segments and an index that are gone.
#[test]
fn either_checkpoint_file_will_do_at_any_time() {
    let (disk, mut model) = (disk_of(Hdd, 0), Model::new(0));
    let store = Stepped::open(&disk);
    for _ in 0..300 {
        model.act(&store).unwrap();
        for name in names(&disk, "checkpoint") {
            let copy = disk.copy();
            copy.delete(&name).unwrap();
            model.check(&Stepped::open(&copy));
        }
    }
}

#[test]
fn verifying_names_the_stripes_that_failed_and_says_where_it_stopped() {
    let disk = disk_of(Hdd, 0);
    let store = Stepped::open(&disk);
    let of = |key| Sliver { bytes: vec![7; 5000].into(), ..sliver(key) };
    let all = keys(&[0, 1, 2, 3]).into_iter().filter(|key| key.slice == slice(0));
    store.wait(store.put(all.map(of).collect(), Purpose::Copy)).unwrap();
    let primaries = names(&disk, "slice").remove(0);
    disk.state().rot(&primaries, 7500, 1);
    let verify = |most| store.verify(slice(0), &(0..4).map(numbered).collect(), most);

    disk.state().fails_reads = Some(rustix::io::Errno::ACCESS);
    assert_eq!((verify(usize::MAX).failed.len(), store.stats().rotten), (4, 0));
    disk.state().fails_reads = None;
    let first = verify(15_000);
    assert_eq!((first.failed, first.rest), ([numbered(1)].into(), Some(numbered(3))));
    let again = verify(usize::MAX);
    assert_eq!((again.bytes, again.failed.len(), again.rest), (35_000, 0, None));

    store.discard(StripeId { volume: Volume(1), number: numbered(0) }, Shard(0), Axis::Secondary);
    assert_eq!((verify(usize::MAX).bytes, store.stats().rotten), (30_000, 2));
    assert_eq!((store.take_damaged(), store.take_damaged()), ([slice(0)].into(), [].into()));
}

#[test]
fn a_refused_read_is_told_from_rot_though_another_sliver_of_its_stripe_is_lacking() {
    let disk = disk_of(Hdd, 0);
    let store = Stepped::open(&disk);
    let key = Key { slice: slice(0), axis: Axis::Primary, number: numbered(0) };
    let only = Sliver { bytes: vec![7; 5000].into(), ..sliver(key) };
    store.wait(store.put(vec![only], Purpose::Copy)).unwrap();
    let stripes = [key.number].into();
    let verify = || {
        let across = store.verify_across(&[slice(0), slice(1)], &stripes, usize::MAX);
        [across, store.verify(slice(0), &stripes, usize::MAX)].map(|it| it.refused)
    };
    disk.state().fails_reads = Some(rustix::io::Errno::ACCESS);
    assert_eq!(verify(), [true; 2]);
    disk.state().fails_reads = None;
    let primaries = names(&disk, "slice").remove(0);
    disk.state().rot(&primaries, 2500, 1);
    assert_eq!((verify(), store.stats().rotten), ([false; 2], 1));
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
    disk.state().bad_block = Some(("log-00000001".into(), 4));
    let read = store.read(&stripe, Axis::Primary, &SHARDS.map(Shard), Purpose::Download);
    assert!(read == [Some(bytes.clone()), None, Some(bytes)]);
    let held = SHARDS.map(|shard| store.held(slice(shard), Axis::Primary).len());
    assert_eq!((held, store.stats().rotten), ([1, 0, 1], 1));
}

#[test]
fn a_data_directory_of_another_version_or_without_an_identity_is_refused() {
    let (disk, _) = used(Flash);
    let (mut register, _) =
        Register::open(Arc::new(DataDir::new(disk.clone())), Name::Identity).unwrap();
    register.save(&[1, 0xff]).unwrap();
    assert!(matches!(open(&disk), Err(Error::FromFirstRelease)));
    register.save(&[4, 0xff]).unwrap();
    assert!(matches!(open(&disk), Err(Error::UnknownVersion(4))));
    (0..2).for_each(|side| disk.delete(&Name::Identity(side).to_string()).unwrap());
    assert!(matches!(open(&disk), Err(Error::NoIdentity)));
}

#[test]
fn a_record_inside_a_sliver_is_not_replayed() {
    let log_of = |disk: &MemoryDisk| disk.open("log-00000001", false).unwrap();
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
    let Ok(_) = open(disk) else { return };
    let store = Stepped::open(disk);
    store.scrub(20_000);
    store.finish_chores();
    for key in keys(&NUMBERS) {
        store.describe(key.slice, key.number);
        // Forged headers can name one sliver's bytes as another's, so these aren't compared.
        store.read(&sliver(key).stripe, key.axis, &SHARDS.map(Shard), Purpose::Download);
    }
    for slice in store.slices() {
        let held = store.held(slice, Axis::Primary) | store.held(slice, Axis::Secondary);
        store.wait(store.remove(slice, held)).unwrap();
    }
    store.wait(store.put(slivers(&keys(&NUMBERS)), Purpose::Upload)).unwrap();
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
        kind in prop::sample::select(&KINDS),
        wrecks in vec((any::<Index>(), 0..3u8, vec(any::<u8>(), 1..3000)), 1..4),
    ) {
        let (disk, _) = used(kind);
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
        match Open::recover(disk.clone(), "node").map(drop) {
            Ok(()) => drop(scrub(&Stepped::open(&disk))),
            Err(error) => prop_assert!(matches!(error, Error::NoIdentity)),
        }
        assert_survives(&disk);
    }

    /// Checksums keep random bytes from the parsers, so these two forge them.
    #[test]
    fn forged_registers_cause_no_panic(kind in prop::sample::select(&KINDS), is_identity: bool, edits in edits()) {
        let (disk, _) = used(kind);
        let name = if is_identity { Name::Identity } else { Name::Checkpoint };
        let (mut register, value) = Register::open(Arc::new(DataDir::new(disk.clone())), name)?;
        register.save(&edited(&value.unwrap(), edits))?;
        assert_survives(&disk);
    }

    #[test]
    fn forged_headers_cause_no_panic(kind in prop::sample::select(&KINDS), which: Index, edits in edits()) {
        let (disk, _) = used(kind);
        let data_dir = Arc::new(DataDir::new(disk.clone()));
        let salt = Identity::open(&data_dir, "node")?.salt;
        let window = Window::new(&data_dir, Cache::Use, Purpose::Control);
        let places = data_dir.list()?.into_iter().filter_map(Name::segment).flat_map(|segment| (0..64).map(move |block| Position { segment, block }));
        let records: Vec<_> = places.filter_map(|at| Record::read(&window, salt, at).unwrap()).collect();
        let record = which.get(&records);
        let body = edited(&encoding::encode(&record.header), edits);
        let forged = frame::encode(record.position.seed(salt), &body);
        let file = data_dir.create(Name::Segment(record.position.segment))?;
        file.write(record.position.offset(), &[&forged])?;
        assert_survives(&disk);
    }
}

#[test]
fn rot_is_unrecorded_only_if_it_is_found_while_writes_fail() {
    for fails_writes in [false, true] {
        let (disk, model) = used(DiskKind::Flash);
        let store = Stepped::open(&disk);
        let extents = disk.state().extents();
        for (name, range) in extents.into_iter().filter(|(name, _)| name.starts_with("log")) {
            range.step_by(50).for_each(|at| disk.state().rot(&name, at, 1));
        }
        disk.state().fails_writes = fails_writes;
        assert!(scrub(&store).len() < model.held().len());
        disk.state().fails_writes = false;
        assert_eq!(store.has_unrecorded_damage(), fails_writes);
    }
}
