//! Uploads that come while a hard disk appends a large repair.

use super::*;
use crate::queue::{Pending, Queue};

/// Has the writer take what is queued, and then meet these uploads in that turn.
fn turn_with(store: &Stepped, uploads: &[Sliver]) -> Vec<Option<Result<(), Error>>> {
    let queue = &store.0.0.shared.queue;
    let turn = queue.next_turn(Chores::Some).unwrap();
    let put = |it: &Sliver| queue.put(vec![it.clone()], Purpose::Upload);
    let pending = Vec::from_iter(uploads.iter().flat_map(put));
    store.1.lock().do_turn(turn);
    pending.into_iter().map(|mut it| it.try_recv().unwrap()).collect()
}

fn repair(store: &Stepped, extent: u64) -> Pending {
    store.0.0.shared.queue.put(vec![long_sliver(0, extent)], Purpose::Copy).remove(0)
}

fn with_one_sliver(seed: u64) -> (Stepped, MemoryDisk) {
    let disk = disk_of(Hdd, seed);
    disk.state().limits.segment_bytes = 1 << 20;
    let store = Stepped::open(&disk);
    store.put_now(&[long_sliver(0, 0)], Purpose::Copy);
    (store, disk)
}

#[test]
fn they_share_its_commit_unless_they_have_an_older_copy_to_check() {
    let (store, disk) = with_one_sliver(0);
    let (mut repaired, syncs) = (repair(&store, 1), disk.state().syncs);
    let mut uploads = [0, 1, 2, 1].map(|extent| long_sliver(0, extent));
    uploads[3].stripe.root = Root([99; 32]);
    let answers = turn_with(&store, &uploads);
    assert!(matches!(
        answers[..],
        [None, Some(Ok(())), Some(Ok(())), Some(Err(Error::OtherRoot(_)))]
    ));
    assert!(matches!(repaired.try_recv(), Ok(Some(Ok(())))));
    assert_eq!(disk.state().syncs - syncs, 2, "one of the slice file, and one of the log");
    assert_eq!((assert_truthful(&store, &uploads[..3]), store.stats().stored_bytes), (3, 60_000));
}

#[test]
fn none_passes_a_removal_that_the_turn_has_taken() {
    let (store, _) = with_one_sliver(0);
    let upload = long_sliver(0, 2);
    let _repaired = repair(&store, 1);
    store.0.0.shared.queue.remove(slice(0), &[upload.stripe.id.number].into());
    turn_with(&store, std::slice::from_ref(&upload));
    store.put_now(&[long_sliver(1, 0)], Purpose::Upload);
    assert!(holds(&store, Key::of(&upload)));
}

#[test]
fn whatever_was_confirmed_outlasts_a_failure_or_a_power_cut_at_any_step() {
    let mut confirmed = 0;
    for (seed, step) in (0..20).flat_map(|seed| (0..12).map(move |step| (seed, step))) {
        let (store, disk) = with_one_sliver(seed);
        let at = Some(disk.state().steps + step);
        if seed % 2 == 0 {
            disk.state().halt_at = at
        } else {
            disk.state().fail_at = at
        }
        let (all, mut repaired) = ([0, 1, 2].map(|it| long_sliver(0, it)), repair(&store, 1));
        let uploaded = turn_with(&store, &all[2..]).remove(0);
        let answers = [Some(Ok(())), repaired.try_recv().unwrap(), uploaded];
        drop(store);
        disk.state().cut_power();
        disk.state().halt_at = None;
        disk.state().fail_at = None;
        let store = Stepped::open(&disk);
        assert_truthful(&store, &all);
        for (sliver, _) in all.iter().zip(&answers).filter(|it| matches!(it.1, Some(Ok(())))) {
            assert!(holds(&store, Key::of(sliver)), "seed {seed}, step {step}");
        }
        confirmed += usize::from(matches!(answers[2], Some(Ok(()))));
    }
    assert!((20..220).contains(&confirmed), "{confirmed} of 240 were confirmed");
}

#[test]
fn few_of_a_new_disks_repairs_lengthen_its_log() {
    let disk = MemoryDisk::new(0);
    disk.state().limits = Limits { commit_interval: Duration::ZERO, bulk_bytes: 1, ..Limits::HDD };
    let (store, all) = (Stepped::open(&disk), Vec::from_iter((0..50).map(|it| long_sliver(0, it))));
    let mut lengths = Vec::from_iter(all.chunks(1).map(|sliver| {
        store.put_now(sliver, Purpose::Copy);
        disk.state().sizes().into_iter().find(|it| it.0.starts_with("wal")).unwrap()
    }));
    lengths.dedup();
    assert_eq!(lengths.len(), 1);
    drop(store);
    let store = Stepped::open(&disk);
    store.look_again_now(None);
    assert!(assert_truthful(&store, &all) == 50 && !store.is_salvaging());
}

#[tokio::test(start_paused = true)]
async fn only_an_upload_that_has_just_come_waits_for_the_append() {
    for (waited_ms, goes_first) in [(5, 0), (40, 1)] {
        let queue = Queue::new(Limits::HDD);
        queue.put(vec![long_sliver(0, 0)], Purpose::Upload);
        tokio::time::advance(Duration::from_millis(waited_ms)).await;
        let bytes = vec![0; Limits::HDD.step_bytes].into();
        queue.put(vec![Sliver { bytes, ..long_sliver(0, 1) }], Purpose::Copy);
        assert_eq!(queue.next_turn(Chores::None).unwrap().uploads.len(), goes_first);
    }
}
