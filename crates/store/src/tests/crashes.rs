//! Power cuts, kills and failed calls at every step, and a full disk.

use std::{
    cell::Cell,
    ops::Range,
    panic::{AssertUnwindSafe, catch_unwind},
    thread,
};

use super::*;
use crate::{
    BLOCK, Cache,
    log::Log,
    record::{Change, Record},
    window::Window,
};

/// Eight on each kind of disk, and then some whose disk is taken for the other kind at each start.
const SEEDS: u64 = 18;
const ACTIONS: usize = 40;
/// About what `ACTIONS` take. It varies with how the writer's chores fall between them.
const STEPS: u64 = 500;

thread_local! {
    static CHANGES_KIND: Cell<bool> = const { Cell::new(false) };
}

/// Runs `trial` with a fresh disk for every seed and step. A trial says how many steps its first
/// life took, and the search goes on past the longest. A failure names the seed and step.
fn at_every_step(trial: fn(&MemoryDisk, &mut Model, u64) -> u64) {
    thread::scope(|scope| {
        for seed in 0..SEEDS {
            let sweep = move || {
                CHANGES_KIND.set(seed >= 16);
                let (mut step, mut longest) = (0, STEPS);
                while step <= longest {
                    let disk = disk_of(KINDS[seed as usize % 2], seed * STEPS + step);
                    let run = AssertUnwindSafe(|| trial(&disk, &mut Model::new(seed), step));
                    let taken =
                        catch_unwind(run).unwrap_or_else(|_| panic!("seed {seed}, step {step}"));
                    longest = longest.max(taken);
                    step += 1;
                }
            };
            scope.spawn(sweep);
        }
    });
}

/// One life of a process: it starts, finds its promises kept, and works until it is halted.
/// Gives the number of steps that it took.
fn live(disk: &MemoryDisk, model: &mut Model, actions: usize, halt_after: Option<u64>) -> u64 {
    if CHANGES_KIND.get() {
        let limits = &mut disk.state().limits;
        *limits = Limits::tiny(if limits.kind == Hdd { Flash } else { Hdd });
    }
    let start = disk.state().steps;
    disk.state().halt_at = halt_after.map(|steps| start + steps);
    let is_faulty = || disk.state().is_halted() || disk.state().fail_at >= Some(start);
    match open(disk) {
        Ok(store) => {
            model.check(&store);
            model.adopt(&store);
            for _ in (0..actions).take_while(|_| !disk.state().is_halted()) {
                assert!(model.act(&store).is_ok() || is_faulty());
            }
            model.check(&store);
        }
        Err(error) => assert!(is_faulty(), "{error}"),
    }
    disk.state().steps - start
}

/// The store still works, and once everything is removed no sliver's bytes are left, but
/// in segments that are waiting to be used again.
fn assert_recovers(disk: &MemoryDisk, model: &mut Model) {
    disk.state().fail_at = None;
    live(disk, model, 5, None);
    disk.state().cut_power();
    let store = Stepped::open(disk);
    model.check(&store);
    // So that the removal has something to do, and waits for all the space to be back.
    model.put(&store, &[keys(&[0])]).unwrap();
    model.remove(&store, &SHARDS, &NUMBERS).unwrap();
    // It ends the wait for what has been set aside, none of which may come back.
    store.look_again_now(Some(Duration::ZERO));
    model.check(&store);
    assert!(!store.has_set_aside());
    // Those that are spare, and those since the last checkpoint.
    assert!(names(disk, "wal").len() <= 8);
    let extents = disk.state().extents();
    for (name, Range { start, .. }) in extents {
        assert!(!name.starts_with("slice"), "{name} is left");
        if name.starts_with("log") {
            // A removal's record is short, and the rest of its block is zeros.
            let block = disk.open(&name, false).unwrap().read(start, BLOCK as usize, Cache::Use);
            assert!(block.unwrap().iter().skip(1024).all(|&byte| byte == 0), "{name} at {start}");
        }
    }
}

#[test]
fn a_power_cut_at_any_step_breaks_no_promise_nor_does_another_while_recovering() {
    at_every_step(|disk, model, step| {
        let taken = live(disk, model, ACTIONS, Some(step));
        disk.state().cut_power();
        live(disk, model, 3, Some(step % 23));
        disk.state().cut_power();
        assert_recovers(disk, model);
        taken
    });
}

#[test]
fn what_is_claimed_after_a_kill_at_any_step_survives_a_power_cut() {
    at_every_step(|disk, model, step| {
        let taken = live(disk, model, ACTIONS, Some(step));
        live(disk, model, step as usize % 3, None);
        disk.state().cut_power();
        assert_recovers(disk, model);
        taken
    });
}

#[test]
fn a_call_that_fails_at_any_step_is_never_taken_to_have_worked() {
    at_every_step(|disk, model, step| {
        disk.state().fail_at = Some(step);
        let taken = live(disk, model, ACTIONS, None);
        disk.state().cut_power();
        assert_recovers(disk, model);
        taken
    });
}

#[test]
fn a_failed_sync_is_not_believed_by_the_next_process() {
    at_every_step(|disk, model, step| {
        disk.state().fail_at = Some(step);
        let taken = live(disk, model, ACTIONS, Some(step + 1));
        live(disk, model, step as usize % 3, None);
        disk.state().cut_power();
        assert_recovers(disk, model);
        taken
    });
}

/// A failed sync has left out the first block of a record, but not its footer. After a power cut that
/// block is a hole, where no replay looks for a record.
#[test]
fn a_record_whose_first_block_is_only_in_the_cache_is_not_claimed_and_then_lost() {
    let of = |number| Sliver { bytes: vec![7; 20_000].into(), ..sliver(keys(&[number])[0]) };
    let extent = Vec::from_iter((0..4).map(of));
    for kind in KINDS {
        let disk = disk_of(kind, 0);
        make_lazy(&disk);
        Stepped::open(&disk).put_now(&extent, Purpose::Upload);
        let log = [names(&disk, "log"), names(&disk, "wal")].concat().remove(0);
        disk.state().unwrite(&log, 0);
        let claimed = assert_truthful(&Stepped::open(&disk), &extent);
        disk.state().cut_power();
        assert_eq!(assert_truthful(&Stepped::open(&disk), &extent), claimed, "{kind:?}");
    }
}

/// A sync fails and so does cutting its record off, so the record may come back in a replay.
/// Then the opposite call finds nothing to do, and must still not be undone.
#[test]
fn a_failed_commit_cannot_undo_a_later_call() {
    for (seed, put_fails) in (0..80).flat_map(|seed| [(seed, true), (seed, false)]) {
        let (disk, mut model) = (disk_of(KINDS[seed as usize % 2], seed), Model::new(seed));
        make_lazy(&disk);
        let store = open(&disk).unwrap();
        model.put(&store, &[keys(&[0])]).unwrap();
        let sync = disk.state().steps + 1;
        disk.state().fail_at = Some(sync);
        disk.state().halt_at = Some(sync + 1);
        if put_fails {
            model.put(&store, &[keys(&[1])]).unwrap_err();
            disk.state().halt_at = None;
            model.remove(&store, &SHARDS, &[1]).unwrap();
        } else {
            model.remove(&store, &[0], &[0]).unwrap_err();
            disk.state().halt_at = None;
            model.put(&store, &[keys(&[0])]).unwrap();
        }
        drop(store);
        disk.state().cut_power();
        model.check(&open(&disk).unwrap());
    }
}

/// The same for a repair that has gone straight to its slice file. While its record may come back,
/// its bytes must be neither cut off nor written over.
#[test]
fn a_slice_file_keeps_what_a_failed_commit_may_yet_claim() {
    let mut large = keys(&NUMBERS[..7]);
    large.retain(|&key| sliver(key).bytes.len() >= 3000);
    let same_file = |a: &&Key| large.iter().filter(|b| b.partition() == a.partition()).count();
    let partition = large.iter().max_by_key(same_file).unwrap().partition();
    large.retain(|key| key.partition() == partition);
    for (seed, step, later) in
        (0..8).flat_map(|seed| (0..96).map(move |it| (seed, it / 12, it % 12)))
    {
        let (disk, mut model) = (disk_of(Hdd, seed * 96 + later), Model::new(0));
        let store = Stepped::open(&disk);
        let mut copy = |key| {
            let outcome = store.wait(store.put(vec![sliver(key)], Purpose::Copy));
            model.expect(key, Promise::Held, outcome.is_ok());
        };
        copy(large[0]);
        let mut state = disk.state();
        let first = state.steps + step;
        (state.fail_at, state.failures, state.halt_at) = (Some(first), 2, Some(first + 2 + later));
        drop(state);
        large[1..3].iter().copied().for_each(copy);
        drop(store);
        let mut state = disk.state();
        (state.fail_at, state.halt_at) = (None, None);
        state.cut_power();
        drop(state);
        model.check(&Stepped::open(&disk));
    }
}

/// A checkpoint that ends can send the reclaimer to an earlier segment, with holes unsynced in
/// a later one. The next checkpoint must still list every record that a power cut can bring back.
#[test]
fn turning_to_an_earlier_segment_leaks_no_record() {
    for (seed, step) in (0..20).flat_map(|seed| (0..6).map(move |step| (seed, step))) {
        let disk = disk_of(Flash, seed);
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        let Writer { shared, reclaimer, salvage, .. } = &mut *store.1.lock();
        let end = Default::default();
        // The index never hears of these records, so all of their space is to be given back.
        let slivers = slivers(&keys(&[0]));
        let [earlier, later] = [(1, 1), (2, 5)].map(|(segment, count)| {
            let puts = (0..count).map(|_| (Change::put(&slivers), &slivers[..])).collect();
            let records = Log::new(shared.clone(), &[], segment - 1)
                .unwrap()
                .commit(puts, Purpose::Upload)
                .unwrap();
            records.iter().map(|record| record.position).collect::<Vec<_>>()
        });
        reclaimer.examine(later.clone());
        reclaimer.step(shared, end, salvage);
        assert!(!reclaimer.is_done());
        reclaimer.examine(earlier.clone());
        let failing = disk.state().steps + step;
        disk.state().fail_at = Some(failing);
        reclaimer.step(shared, end, salvage);
        disk.state().cut_power();
        let window = Window::new(&shared.data_dir, Cache::Use, Purpose::Control);
        for position in earlier.into_iter().chain(later) {
            let is_listed = reclaimer.unfinished().any(|listed| listed == position);
            let is_gone = Record::read(&window, shared.salt, position).unwrap().is_none();
            assert!(is_listed || is_gone, "seed {seed}, step {step}: {position:?}");
        }
    }
}

#[test]
fn a_full_disk_refuses_puts_and_nothing_else() {
    for (kind, room) in KINDS.into_iter().flat_map(|kind| (22..64).map(move |room| (kind, room))) {
        let (disk, mut model) = (disk_of(kind, 0), Model::new(0));
        disk.state().room = room;
        let mut store = open(&disk).unwrap();
        let all = keys(&NUMBERS);
        let results: Vec<_> = all.chunks(2).map(|keys| model.put(&store, &[keys.into()])).collect();
        assert!(results.iter().any(Result::is_err));
        assert!(results.iter().all(|result| matches!(result, Ok(()) | Err(Error::Full))));
        if room % 2 == 0 {
            drop(store);
            store = open(&disk).unwrap();
        }
        // Somebody else takes what little is left.
        let used = disk.state().blocks_used();
        disk.state().room = used;
        model.check(&store);
        store.record_high_water_mark(high_water_mark(0)).unwrap();
        model.remove(&store, &[0], &NUMBERS).unwrap();
        model.remove(&store, &[2], &NUMBERS).unwrap();
        model.check(&store);

        disk.state().room = usize::MAX;
        model.put(&store, &[all]).unwrap();
        drop(store);
        disk.state().cut_power();
        assert_recovers(&disk, &mut model);
    }
}

/// Checkpoints come due all the while, and whatever a removal frees is at once taken by a put, or
/// by somebody else.
#[test]
fn a_disk_that_stays_full_can_be_emptied_a_stripe_at_a_time() {
    for (kind, restart_every) in KINDS.into_iter().flat_map(|it| [1, 7, u32::MAX].map(|n| (it, n)))
    {
        let disk = disk_of(kind, 0);
        disk.state().room = 600;
        let mut store = open(&disk).unwrap();
        let put =
            |store: &Store, number| block_on(store.put(slivers(&keys(&[number])), Purpose::Upload));
        let stored = (0..).take_while(|&number| put(&store, number).is_ok()).count() as u32;
        assert!(stored > 50);
        for number in 0..stored {
            let used = disk.state().blocks_used();
            disk.state().room = used;
            for shard in SHARDS {
                let removed = block_on(store.remove(slice(shard), [numbered(number)].into()));
                removed.unwrap_or_else(|error| panic!("stripe {number} of {stored}: {error}"));
            }
            if number % 10 == 9 {
                put(&store, stored + number).ok();
            }
            if (number + 1) % restart_every == 0 {
                drop(store);
                store = open(&disk).unwrap();
            }
        }
    }
}

#[test]
fn a_hard_disk_that_has_met_a_quota_gives_deleted_space_back() {
    let disk = disk_of(Hdd, 0);
    disk.state().quota = 600;
    let store = Stepped::open(&disk);
    let put = |extent| store.wait(store.put(vec![long_sliver(0, extent)], Purpose::Copy));
    let stored = (0..).take_while(|&extent| put(extent).is_ok()).count() as u64;
    // A restart forgets that it has.
    drop(store);
    let store = Stepped::open(&disk);
    let unwanted = (0..stored).filter(|it| it % 3 > 0).map(|it| Extent(it).stripe(0));
    store.wait(store.remove(slice(0), unwanted.collect())).unwrap();
    store.finish_chores();
    let used = disk.state().blocks_used();
    assert!(used < 400, "{used} of 600 blocks are in use");
}

#[test]
fn a_store_that_starts_with_no_free_inodes_can_be_emptied() {
    for kind in KINDS {
        let all = Vec::from_iter((0..10).map(|extent| long_sliver(0, extent)));
        let disk = saved(kind, all.chunks(5));
        let (store, files) = (Stepped::open(&disk), disk.list().unwrap().len());
        disk.state().inodes_allowed = files;
        store.wait(store.remove(slice(0), store.held(slice(0), Axis::Primary))).unwrap();
        drop(store);
        disk.state().cut_power();
        assert_eq!((Stepped::open(&disk).slices(), names(&disk, "slice")), (vec![], vec![]));
    }
}

/// It writes beyond the end of the log, which on a hard disk is often in a spare segment.
#[test]
fn a_speed_test_that_is_cut_short_or_fails_at_any_step_harms_nothing() {
    for (kind, step, is_cut) in (0..48).map(|it| (KINDS[it % 2], it as u64 / 4, it % 4 < 2)) {
        let (disk, mut model) = (disk_of(kind, step), Model::new(step));
        let store = Stepped::open(&disk);
        (0..ACTIONS).for_each(|_| model.act(&store).unwrap());
        store.finish_chores();
        if step % 2 == 1 {
            // As long as a real spare.
            let log = names(&disk, "wal").pop().map(|name| disk.open(&name, false).unwrap());
            log.inspect(|file| file.allocate(4 << 20).unwrap());
        }
        let at = Some(disk.state().steps + step);
        if is_cut {
            disk.state().halt_at = at;
        } else {
            disk.state().fail_at = at;
        }
        _ = store.wait(store.test_speed_if_due());
        disk.state().fail_at = None;
        (0..3).for_each(|_| assert!(model.act(&store).is_ok() || is_cut));
        drop(store);
        disk.state().halt_at = None;
        disk.state().cut_power();
        let store = Stepped::open(&disk);
        model.check(&store);
        assert!(store.take_damaged().is_empty(), "{kind:?}, step {step}");
    }
}

/// A node asks from the task that also serves and sends heartbeats.
#[test]
fn a_hung_disk_does_not_block_whoever_asks_for_a_speed_test() {
    let disk = disk_of(KINDS[0], 0);
    let store = Store::open(disk.clone(), "node").unwrap();
    let (tell, told) = std::sync::mpsc::channel();
    let _all_io_waits = disk.state();
    thread::spawn(move || tell.send(futures::FutureExt::now_or_never(store.test_speed_if_due())));
    assert!(told.recv_timeout(std::time::Duration::from_secs(20)).unwrap().is_none());
}
