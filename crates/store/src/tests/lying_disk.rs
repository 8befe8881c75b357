//! Reads that go wrong for a while, though no stored byte changes and no probe can tell.

use rustix::io::Errno;

use super::*;
use crate::{BLOCK, memory::Lie};

fn lies() -> impl Iterator<Item = Lie> {
    let shares = (0..24).map(|seed| (seed, [1.0, 0.5, 0.2, 0.05][seed as usize % 4]));
    shares.flat_map(|(seed, share)| [false, true].map(|fails| Lie { fails, share, seed }))
}

/// Some slivers are in slice files, some only in the log, and some in a repair that only the log
/// knows of. Others have been removed, and put again.
fn used(kind: DiskKind, seed: u64) -> (MemoryDisk, Model) {
    let (disk, mut model) = (disk_of(kind, seed), Model::new(seed));
    let store = Stepped::open(&disk);
    (0..30).for_each(|_| model.act(&store).unwrap());
    store.finish_chores();
    drop(store);
    make_lazy(&disk);
    disk.state().limits.bulk_bytes = Limits::tiny(kind).bulk_bytes;
    let store = Stepped::open(&disk);
    (0..8).for_each(|_| model.act(&store).unwrap());
    disk.state().limits = Limits::tiny(kind);
    (disk, model)
}

fn with_each_lie(trial: impl Fn(&MemoryDisk, &Model, Lie)) {
    for (kind, lie) in KINDS.into_iter().flat_map(|kind| lies().map(move |lie| (kind, lie))) {
        println!("{kind:?}, {lie:?}");
        let (disk, model) = used(kind, lie.seed);
        trial(&disk, &model, lie);
    }
}

/// All that a node does: it reads, checks, takes puts and removals, and makes checkpoints. What
/// has been set aside has yet to wait for an hour.
fn work(store: &Stepped) {
    for purpose in [Purpose::Download, Purpose::Scrub] {
        keys(&NUMBERS).into_iter().for_each(|key| _ = reads(store, key, purpose));
    }
    store.check_reads();
    // In the same files as the others.
    let more = Vec::from_iter(100..112);
    for (&number, purpose) in more.iter().zip([Purpose::Upload, Purpose::Copy].into_iter().cycle())
    {
        _ = store.wait(store.put(slivers(&keys(&[number])), purpose));
    }
    let numbers = StripeSet::from_iter(more.into_iter().map(numbered));
    store.wait(join_all(SHARDS.map(|shard| store.remove(slice(shard), numbers.clone()))));
    store.verify_log_and_index(drop);
    store.slices().into_iter().for_each(|slice| _ = store.verify_trailers(slice));
    store.look_again_now(Some(Duration::from_secs(3600)));
}

fn assert_all_comes_back(disk: &MemoryDisk, store: Stepped, model: &Model) {
    let lost = |store: &Stepped| {
        Vec::from_iter(model.held().into_iter().filter(|&it| !reads(store, it, Purpose::Download)))
    };
    disk.state().lie = None;
    store.look_again_now(Some(Duration::ZERO));
    assert_eq!(lost(&store), []);
    assert!(!store.has_set_aside());
    drop(store);
    disk.state().cut_power();
    assert_eq!(lost(&Stepped::open(disk)), [], "after a restart");
}

#[test]
fn reads_that_lie_for_a_while_cost_a_running_store_no_sliver() {
    with_each_lie(|disk, model, lie| {
        let store = Stepped::open(disk);
        disk.state().lie = Some(lie);
        work(&store);
        assert_all_comes_back(disk, store, model);
    });
}

#[test]
fn nor_if_they_meet_a_start_or_outlast_one() {
    with_each_lie(|disk, model, lie| {
        disk.state().lie = Some(lie);
        for _ in 0..1 + lie.seed / 4 % 2 {
            work(&Stepped::open(disk));
        }
        assert_all_comes_back(disk, Stepped::open(disk), model);
    });
}

/// The next start can read the records that the last one had to do without.
#[test]
fn nor_if_they_end_between_two_starts() {
    with_each_lie(|disk, model, lie| {
        for puts in [0, 1, 3] {
            let disk = disk.copy();
            disk.state().lie = Some(lie);
            let (store, more) = (Stepped::open(&disk), keys(&Vec::from_iter(100..100 + puts)));
            store.put_all(&more, Purpose::Copy);
            drop(store);
            disk.state().lie = None;
            let mut model = model.clone();
            model.promises.extend(more.into_iter().map(|key| (key, Promise::Held)));
            assert_all_comes_back(&disk, Stepped::open(&disk), &model);
        }
    });
}

#[test]
fn nor_if_they_meet_the_rebuilding_of_an_index_or_a_salvage() {
    with_each_lie(|disk, model, lie| {
        let is_flash = disk.state().limits.kind == Flash;
        let lost = if is_flash && lie.seed / 4 % 2 == 0 { "slice" } else { "index" };
        names(disk, lost).iter().for_each(|name| disk.delete(name).unwrap());
        disk.state().lie = Some(lie);
        let store = Stepped::open(disk);
        work(&store);
        assert_all_comes_back(disk, store, model);
    });
}

/// Every other block has been read, so no sliver and no header is all zeros.
#[test]
fn zeros_that_stay_in_the_cache_have_nothing_doubted_and_nothing_set_aside() {
    for (kind, seed) in KINDS.into_iter().flat_map(|kind| (0..8).map(move |seed| (kind, seed))) {
        let (disk, model) = used(kind, seed);
        let poison = || {
            disk.state().lie = Some(Lie { fails: false, share: 0.5, seed });
            for name in disk.list().unwrap() {
                disk.open(&name, false).unwrap().read(0, 1 << 30, crate::Cache::Use).unwrap();
            }
            disk.state().lie = None;
        };
        poison();
        let store = Stepped::open(&disk);
        poison();
        assert!(model.held().into_iter().all(|key| reads(&store, key, Purpose::Download)));
        assert_eq!((store.stats().rotten, kind == Flash && store.has_set_aside()), (0, false));
    }
}

/// A rebuild of the ledger would take what it doesn't list for absent.
#[test]
fn a_store_that_cannot_read_what_it_has_set_aside_is_still_salvaging() {
    let faults = |kind| [(kind, false, 0), (kind, true, 0), (kind, false, 0x5a)];
    for (kind, fails, garbage) in KINDS.into_iter().flat_map(faults) {
        let (disk, model) = used(kind, 0);
        disk.state().garbage = garbage;
        disk.state().lie = Some(Lie { fails, share: 1.0, seed: 0 });
        let store = Stepped::open(&disk);
        store.look_again_now(None);
        assert!(store.is_salvaging());
        disk.state().lie = None;
        assert!(store.is_salvaging(), "it has yet to look");
        store.look_again_now(None);
        assert!(!store.is_salvaging() && model.held().into_iter().all(|it| holds(&store, it)));
    }
}

#[test]
fn files_that_were_set_aside_come_back_though_the_disk_has_no_room_for_copies() {
    let all = Vec::from_iter((0..120).map(|extent| long_sliver(extent as u16 % 12, extent)));
    // With new files for the same extents, they have to be copied, one at a time.
    for more in [0, 12] {
        let disk = saved(Hdd, all.chunks(120));
        let used = disk.state().blocks_used();
        disk.state().room = used * 3 / 2;
        disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
        let store = Stepped::open(&disk);
        store.look_again_now(None);
        disk.state().lie = None;
        (0..more).for_each(|shard| store.put_now(&[long_sliver(shard, 500)], Purpose::Copy));
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), all.len());
        drop(store);
        disk.state().cut_power();
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
    }
}

/// It may be a stray, which a rebuild of the ledger had removed.
#[test]
fn a_sliver_that_comes_back_has_the_roots_checked_again() {
    for (kind, loses_index) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let disk = disk_of(kind, 0);
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        store.put_now(&[long_sliver(0, 0)], Purpose::Upload);
        store.record_roots_checked(CommitNumber(5)).unwrap();
        drop(store);
        if loses_index {
            names(&disk, "checkpoint").iter().for_each(|name| disk.delete(name).unwrap());
        } else {
            let log = [names(&disk, "log"), names(&disk, "wal")].concat().remove(0);
            disk.state().bad_block = Some((log, 0));
        }
        let store = Stepped::open(&disk);
        disk.state().bad_block = None;
        store.look_again_now(None);
        assert_eq!(store.slices(), [slice(0)]);
        drop(store);
        assert_eq!(Stepped::open(&disk).roots_checked(), CommitNumber(0));
    }
}

#[test]
fn an_empty_identity_file_does_not_answer_for_a_disk() {
    let disk = disk_of(Hdd, 0);
    let store = Stepped::open(&disk);
    disk.state().cut_file("identity-0", 0);
    disk.state().bad_block = Some(("identity-1".into(), 0));
    assert!(!store.0.0.shared.data_dir.answers());
}

/// A file system whose own blocks are zeros gives errors that look like damage.
#[test]
fn a_disk_that_gives_zeros_for_its_identity_does_not_answer() {
    let disk = disk_of(Hdd, 0);
    let store = Stepped::open(&disk);
    assert!(store.0.0.shared.data_dir.answers());
    disk.state().reads_zeros = true;
    assert!(!store.0.0.shared.data_dir.answers());
}

fn with_a_rotten_sliver(kind: DiskKind) -> (MemoryDisk, Stepped, Vec<Sliver>) {
    let all = Vec::from_iter((0..8).map(|extent| long_sliver(0, extent)));
    let disk = saved(kind, all.chunks(8));
    let store = Stepped::open(&disk);
    let found = store.reader(Purpose::Control).find(Key::of(&all[0])).unwrap();
    disk.state().bad_block = Some((found.name.to_string(), found.range.start / BLOCK + 2));
    store.scrub(1 << 20);
    assert_eq!(assert_truthful(&store, &all), 7);
    (disk, store, all)
}

#[test]
fn a_doubted_sliver_is_lacking_and_is_still_there_to_be_collected() {
    for kind in KINDS {
        let (disk, store, all) = with_a_rotten_sliver(kind);
        let first = StripeSet::from([all[0].stripe.id.number]);
        let others = store.held(slice(0), Axis::Primary);
        store.wait(store.remove(slice(0), others)).unwrap();
        store.look_again_now(Some(Duration::ZERO));
        assert_eq!(store.lacking(slice(0), Axis::Primary, &first), first);
        assert_eq!(store.stored(slice(0), Axis::Primary), first);
        assert!(store.doubts_any(slice(0), &first) && store.slices() == [slice(0)]);
        assert!(disk.state().blocks_used() < 40, "it keeps the space of the others");

        store.wait(store.remove(slice(0), first)).unwrap();
        disk.state().bad_block = None;
        store.look_again_now(None);
        assert_eq!((store.slices(), names(&disk, "slice")), (vec![], vec![]));
    }
}

#[test]
fn a_doubted_sliver_that_is_replaced_is_counted_once_and_leaves_nothing_behind() {
    for (kind, purpose) in
        KINDS.into_iter().flat_map(|it| [(it, Purpose::Upload), (it, Purpose::Copy)])
    {
        let (disk, store, all) = with_a_rotten_sliver(kind);
        store.put_now(&all[..1], purpose);
        drop(store);
        let store = Stepped::open(&disk);
        assert_eq!((assert_truthful(&store, &all), store.stats().stored_bytes), (8, 160_000));
        disk.state().bad_block = None;
        store.wait(store.remove(slice(0), store.stored(slice(0), Axis::Primary))).unwrap();
        store.look_again_now(Some(Duration::ZERO));
        let blocks = disk.state().extents().iter().filter(|it| it.0.starts_with("log")).count();
        assert!(blocks < 4 && names(&disk, "slice").is_empty(), "{blocks} blocks are left");
    }
}

#[tokio::test(start_paused = true)]
async fn a_real_bad_sector_is_read_less_and_less_often() {
    let (disk, store, _) = with_a_rotten_sliver(Hdd);
    let mut looks = 0;
    for _ in 0..3600 {
        let before = disk.state().bad_reads;
        store.look_again(None, &|| false);
        looks += usize::from(disk.state().bad_reads > before);
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    assert!((10..50).contains(&looks), "it was read {looks} times in an hour");
}

#[test]
fn space_that_a_read_fault_kept_from_coming_back_comes_back_after_it() {
    let (all, disk) = ([long_sliver(0, 0), long_sliver(0, 1)], disk_of(Flash, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
    let before = disk.state().blocks_used();
    disk.state().fails_reads = Some(Errno::IO);
    store.wait(store.remove(slice(0), [all[0].stripe.id.number].into())).unwrap();
    disk.state().fails_reads = None;
    assert!(store.check_reads());
    store.finish_chores();
    assert!(disk.state().blocks_used() < before);
}

/// A store that has started without these, which are set aside in its log or in a slice file.
fn without(kind: DiskKind, is_in_file: bool, all: &[Sliver]) -> (MemoryDisk, Stepped) {
    let disk = if is_in_file { saved(kind, all.chunks(all.len())) } else { disk_of(kind, 0) };
    make_lazy(&disk);
    if !is_in_file {
        Stepped::open(&disk).put_now(all, Purpose::Upload);
    }
    disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
    let store = Stepped::open(&disk);
    store.look_again_now(None);
    disk.state().lie = None;
    assert_eq!(store.slices(), []);
    (disk, store)
}

const HIDING_PLACES: [(DiskKind, bool); 3] = [(Flash, false), (Hdd, false), (Hdd, true)];

#[test]
fn what_was_set_aside_is_not_let_go_for_a_copy_that_has_rotted() {
    for (kind, is_in_file) in HIDING_PLACES {
        let all = [long_sliver(0, 0)];
        let (disk, store) = without(kind, is_in_file, &all);
        store.1.lock().write(&[all.to_vec()], kind == Hdd, Purpose::Copy).unwrap();
        let found = store.reader(Purpose::Control).find(Key::of(&all[0])).unwrap();
        disk.state().rot(&found.name.to_string(), found.range.start, 1);
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), 1);
    }
}

#[test]
fn nor_for_another_stripe_of_the_same_number() {
    for (kind, is_in_file) in HIDING_PLACES {
        let all = [long_sliver(0, 0)];
        let (_, store) = without(kind, is_in_file, &all);
        let stripe = Stripe { root: Root([99; 32]), ..all[0].stripe };
        let stray = vec![Sliver { stripe, ..all[0].clone() }];
        store.1.lock().write(&[stray], kind == Hdd, Purpose::Copy).unwrap();
        store.look_again_now(None);
        store.wait(store.remove(slice(0), [stripe.id.number].into())).unwrap();
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), 1);
    }
}

/// Of a commit that has gone past the length at which a segment is closed.
#[test]
fn a_record_at_the_end_of_a_full_segment_outlasts_garbage() {
    let (disk, all) = (disk_of(Hdd, 0), Vec::from_iter((0..5).map(|it| long_sliver(0, it))));
    make_lazy(&disk);
    disk.state().limits.segment_bytes = 64 << 10;
    let store = Stepped::open(&disk);
    let records = Vec::from_iter(all.chunks(1).map(<[_]>::to_vec));
    store.1.lock().write(&records, false, Purpose::Upload).unwrap();
    let last = store.reader(Purpose::Control).find(Key::of(&all[4])).unwrap();
    drop(store);
    let header = last.range.start / BLOCK * BLOCK..last.range.start;
    assert!(header.start >= 64 << 10);
    let garble = || header.clone().for_each(|at| disk.state().rot(&last.name.to_string(), at, 90));
    garble();
    let store = Stepped::open(&disk);
    store.look_again_now(None);
    garble();
    store.look_again_now(None);
    assert_eq!(assert_truthful(&store, &all), 5);
}

#[test]
fn a_file_is_given_up_early_only_for_replacements_that_are_sound() {
    let all = [long_sliver(0, 0), long_sliver(0, 1)];
    let (disk, store) = without(Hdd, true, &all);
    let [file] = store.set_aside_files()[..] else { panic!() };
    let needed = all.iter().map(|it| it.stripe.id.number).collect();
    store.put_now(&all[..1], Purpose::Upload);
    assert!(!store.free_replaced(file, &needed));
    store.put_now(&all[1..], Purpose::Upload);
    let found = store.reader(Purpose::Control).find(Key::of(&all[1])).unwrap();
    disk.state().rot(&found.name.to_string(), found.range.start, 1);
    assert!(!store.free_replaced(file, &needed) && store.set_aside_bytes() > 40_000);
    store.put_now(&all[1..], Purpose::Upload);
    assert!(store.free_replaced(file, &needed) && store.set_aside_bytes() == 0);
    assert_eq!((assert_truthful(&store, &all), names(&disk, "slice").len()), (2, 0));
}

#[test]
fn so_does_that_of_records_that_made_no_sense_though_the_disk_answered() {
    for (fails, restarts) in [(false, false), (true, false), (true, true)] {
        let all = Vec::from_iter((0..8).map(|extent| long_sliver(0, extent)));
        let disk = disk_of(Flash, 0);
        make_lazy(&disk);
        let mut store = Stepped::open(&disk);
        all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
        let before = disk.state().blocks_used();
        disk.state().lie = Some(Lie { fails, share: 1.0, seed: 0 });
        store.wait(store.remove(slice(0), store.stored(slice(0), Axis::Primary))).unwrap();
        store.look_again_now(None);
        disk.state().lie = None;
        if restarts {
            store.1.lock().checkpoints.make_due();
            store.finish_chores();
            drop(store);
            store = Stepped::open(&disk);
        }
        store.look_again_now(None);
        assert!(disk.state().blocks_used() < before - 32 && store.slices().is_empty());
    }
}

#[test]
fn a_log_that_was_set_aside_comes_back_though_the_disk_has_no_room_for_it_twice() {
    let sliver = |extent| Sliver { bytes: vec![7; 500_000].into(), ..long_sliver(0, extent) };
    let all = Vec::from_iter((0..40).map(sliver));
    // With a new file for the same extents, the old one can't be adopted.
    for (has_file, more) in [(false, None), (true, None), (true, Some(long_sliver(0, 500)))] {
        let disk = disk_of(Flash, 0);
        make_lazy(&disk);
        disk.state().limits.tail_records = if has_file { 8 } else { 4096 };
        let store = Stepped::open(&disk);
        all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
        drop(store);
        let used = disk.state().blocks_used();
        disk.state().room = used * 5 / 4;
        disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
        let store = Stepped::open(&disk);
        store.look_again_now(None);
        disk.state().lie = None;
        store.put_now(more.as_slice(), Purpose::Upload);
        store.1.lock().checkpoints.make_due();
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), all.len());
        assert!(disk.state().blocks_used() < used * 21 / 20 && !store.has_set_aside());
        drop(store);
        disk.state().cut_power();
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
    }
}

#[test]
fn a_file_does_not_expire_while_its_record_is_waiting_for_room() {
    let (disk, all) = (disk_of(Hdd, 0), [long_sliver(0, 0), long_sliver(1, 0)]);
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    store.put_now(&all[..1], Purpose::Upload);
    store.1.lock().write(&[all[1..].to_vec()], true, Purpose::Copy).unwrap();
    drop(store);
    let wal = names(&disk, "wal").remove(0);
    disk.state().bad_block = Some((wal, 0));
    disk.state().more_bad_blocks = 100;
    let store = Stepped::open(&disk);
    disk.state().bad_block = None;
    disk.state().room = 0;
    store.look_again_now(Some(Duration::ZERO));
    disk.state().room = usize::MAX;
    store.look_again_now(None);
    assert_eq!(assert_truthful(&store, &all), 2);
}

#[test]
fn space_comes_back_of_slivers_that_were_removed_while_their_entries_made_no_sense() {
    let all = Vec::from_iter((0..8).map(|extent| long_sliver(0, extent)));
    let disk = saved(Flash, all.chunks(1));
    let (store, before) = (Stepped::open(&disk), disk.state().blocks_used());
    disk.state().bad_block = Some((names(&disk, "slice").remove(0), 0));
    disk.state().more_bad_blocks = 100;
    store.wait(store.remove(slice(0), store.stored(slice(0), Axis::Primary))).unwrap();
    store.finish_chores();
    assert!(disk.state().blocks_used() < before - 40 && store.slices().is_empty());
}

/// The first of the two starts has written an index, and no checkpoint.
#[test]
fn a_checkpoint_that_can_be_read_again_does_not_lead_to_the_index_that_was_made_without_it() {
    let (all, disk) = ([long_sliver(0, 0)], disk_of(Hdd, 0));
    let store = Stepped::open(&disk);
    store.put_now(&all, Purpose::Copy);
    store.1.lock().checkpoints.rewrite_index();
    store.finish_chores();
    drop(store);
    disk.state().lie = Some(Lie { fails: false, share: 1.0, seed: 0 });
    disk.state().unwritable = Some("checkpoint");
    let store = Stepped::open(&disk);
    store.put_now(&[long_sliver(1, 0)], Purpose::Copy);
    store.finish_chores();
    drop(store);
    disk.state().lie = None;
    disk.state().unwritable = None;
    let store = Stepped::open(&disk);
    store.look_again_now(None);
    assert_eq!(assert_truthful(&store, &all), 1);
}
