//! Calls that overlap.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
};

use super::*;
use crate::queue::Queue;

#[test]
fn uploads_pass_repairs_and_removals_but_not_a_removal_of_their_own_sliver() {
    let queue = Queue::new(Limits::FLASH);
    let put = |number, purpose| queue.put(slivers(&keys(&[number])), purpose);
    put(0, Purpose::Rebuild);
    queue.remove(slice(1), &[numbered(1)].into());
    put(1, Purpose::Upload);
    put(2, Purpose::Upload);
    let next = || {
        let turn = queue.next_turn(Chores::Some).unwrap();
        let first =
            |puts: &[crate::queue::Put]| puts.first().map(|put| put.slivers[0].stripe.data_len);
        (first(&turn.uploads), first(&turn.repairs), turn.removals.len())
    };
    assert_eq!([next(), next()], [(Some(2), Some(0), 1), (None, Some(1), 0)]);
}

/// On a hard disk, turns are 100 ms apart.
#[test]
fn repairs_wait_neither_for_removals_of_other_slivers_nor_for_their_space() {
    for chores in [Chores::Some, Chores::Pressing] {
        let queue = Queue::new(Limits::HDD);
        for extent in 0..50 {
            queue.remove(slice(0), &[Extent(extent).stripe(0)].into());
            queue.put(vec![long_sliver(1, extent)], Purpose::Copy);
        }
        queue.put(vec![long_sliver(0, 0)], Purpose::Copy);
        let turn = queue.next_turn(chores).unwrap();
        let removals = if chores == Chores::Some { Limits::HDD.step_partitions } else { 0 };
        assert_eq!((turn.repairs.len(), turn.removals.len()), (50, removals));
    }
}

#[test]
fn a_removal_passes_no_put() {
    let queue = Queue::new(Limits { step_bytes: 1, ..Limits::FLASH });
    (0..2).for_each(|extent| _ = queue.put(vec![long_sliver(0, extent)], Purpose::Copy));
    queue.remove(slice(0), &[Extent(1).stripe(0)].into());
    assert_eq!([(); 2].map(|()| queue.next_turn(Chores::Some).unwrap().removals.len()), [0, 1]);
}

#[test]
fn calls_take_effect_in_the_order_made_even_if_dropped() {
    KINDS.into_iter().for_each(calls_take_effect_in_order);
}

fn calls_take_effect_in_order(kind: DiskKind) {
    let disk = disk_of(kind, 0);
    let store = open(&disk).unwrap();
    let mut rng = SmallRng::seed_from_u64(0);
    let key = keys(&[0])[0];
    for _ in 0..500 {
        // While this is held the writer can't finish anything, and calls pile up.
        let stall = disk.state();
        let mut is_held = holds(&store, key);
        for _ in 0..4 {
            is_held = rng.random();
            let purpose = *[Purpose::Upload, Purpose::Copy].choose(&mut rng).unwrap();
            if is_held {
                store.put(vec![sliver(key)], purpose).now_or_never();
            } else {
                store.remove(key.slice, [key.number].into()).now_or_never();
            }
        }
        drop(stall);
        // A removal passes nothing.
        block_on(store.remove(slice(1), [numbered(1)].into())).unwrap();
        assert_eq!(reads(&store, key, Purpose::Download), is_held);
    }
}

#[test]
fn readers_that_race_removals_see_no_rot_and_cause_no_loss() {
    KINDS.into_iter().for_each(race_removals);
}

fn race_removals(kind: DiskKind) {
    let store = open(&disk_of(kind, 0)).unwrap();
    let done = AtomicBool::new(false);
    thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| {
                for key in keys(&NUMBERS).into_iter().cycle().take_while(|_| !done.load(Relaxed)) {
                    reads(&store, key, Purpose::Download);
                }
            });
        }
        let work = scope.spawn(|| {
            let mut model = Model::new(0);
            for _ in 0..2000 {
                model.act(&store).unwrap();
                model.check(&store);
            }
        });
        let outcome = work.join();
        done.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[tokio::test(start_paused = true)]
async fn on_a_hard_disk_only_a_full_step_of_repairs_cuts_the_pause_short() {
    let queue = Queue::new(Limits::HDD);
    let put = |len, purpose| {
        queue.put(vec![Sliver { bytes: vec![0; len].into(), ..sliver(keys(&[0])[0]) }], purpose);
        queue.paused_until().map(|until| until - tokio::time::Instant::now())
    };
    assert_eq!(put(1, Purpose::Copy), None);
    let Limits { commit_interval, step_bytes, .. } = Limits::HDD;
    // Until uploads may no longer be early.
    for _ in 0..3 {
        put(step_bytes, Purpose::Copy);
        queue.next_turn(Chores::None).unwrap();
    }
    assert_eq!(put(step_bytes, Purpose::Upload), Some(commit_interval));
    assert_eq!(put(step_bytes - 1, Purpose::Copy), Some(commit_interval));
    assert_eq!(put(1, Purpose::Copy), None);
}

#[test]
fn a_step_takes_a_copys_run_whole_but_no_more_than_an_audit_would_check() {
    let steps = |calls: &[u64]| {
        let queue = Queue::new(Limits { commit_interval: Default::default(), ..Limits::HDD });
        let bytes = bytes::Bytes::from(vec![1; 1 << 20]);
        for &megabytes in calls {
            let sliver = |extent| Sliver { bytes: bytes.clone(), ..long_sliver(0, extent) };
            queue.put((0..megabytes).map(sliver).collect(), Purpose::Copy);
        }
        let step = || {
            let repairs = queue.next_turn(Chores::Some).unwrap().repairs;
            Some(repairs.iter().map(|it| it.slivers.len()).sum::<usize>()).filter(|&it| it > 0)
        };
        Vec::from_iter(std::iter::from_fn(step))
    };
    assert_eq!(steps(&[15, 15, 2, 15]), [15, 15, 2, 15]);
    assert_eq!(steps(&[3, 3, 3, 3, 7]), [9, 10]);
    assert_eq!(steps(&[20]), [8, 8, 4]);
}
