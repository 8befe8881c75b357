//! The space of what has really rotted, or couldn't be read for longer than the node waits.

use super::*;
use crate::{BLOCK, memory::Lie};

fn of_length(len: usize) -> Vec<Sliver> {
    let sliver = |extent| Sliver { bytes: vec![7; len].into(), ..long_sliver(0, extent) };
    Vec::from_iter((0..16).map(sliver))
}

/// Zeros would be noticed by a probe.
fn fill_with_garbage(disk: &MemoryDisk, files: &str) {
    let extents = disk.state().extents();
    for (name, range) in extents.into_iter().filter(|it| it.0.starts_with(files)) {
        let garbage = vec![0x5a; (range.end - range.start) as usize];
        disk.open(&name, false).unwrap().write(range.start, &[&garbage]).unwrap();
    }
}

fn blocks_of(disk: &MemoryDisk, files: &str) -> u64 {
    names(disk, files).iter().map(|name| disk.allocated(name).unwrap() / BLOCK).sum()
}

#[test]
fn flash_whose_log_is_garbage_takes_replacements_without_room_for_both() {
    let all = of_length(200_000);
    let disk = saved(Flash, all.chunks(1));
    let used = disk.state().blocks_used();
    disk.state().room = used * 4 / 3;
    fill_with_garbage(&disk, "log");
    let store = Stepped::open(&disk);
    store.scrub(1 << 20);
    all.chunks(1).for_each(|one| store.put_now(one, Purpose::Copy));
    assert_eq!(assert_truthful(&store, &all), all.len());
}

/// They share their blocks with their headers, so no entry frees any.
#[test]
fn the_records_of_small_slivers_go_after_the_wait_and_the_others_stay() {
    let (all, disk) = (of_length(5000), disk_of(Flash, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
    store.1.lock().checkpoints.make_due();
    store.finish_chores();
    let before = blocks_of(&disk, "log");
    disk.state().garbage = 0x5a;
    disk.state().bad_block = Some((names(&disk, "log").remove(0), 0));
    disk.state().more_bad_blocks = 31;
    let numbers = |some: &[Sliver]| some.iter().map(|it| it.stripe.id.number).collect();
    store.wait(store.remove(slice(0), numbers(&all[..8]))).unwrap();
    store.look_again_now(Some(Duration::from_secs(3600)));
    assert!(blocks_of(&disk, "log") >= before);
    store.look_again_now(Some(Duration::ZERO));
    assert!(blocks_of(&disk, "log") <= before - 12 && !store.has_set_aside());

    disk.state().bad_block = None;
    assert_eq!(assert_truthful(&store, &all), 8);
    store.wait(store.remove(slice(0), numbers(&all[8..]))).unwrap();
    assert!(blocks_of(&disk, "log") <= 4);
}

/// An entry that can't be read may point into what is set aside, and may be read later.
#[test]
fn an_unreadable_entry_keeps_the_log_set_aside_but_a_punched_one_does_not() {
    let (all, disk) = (of_length(5000), disk_of(Flash, 0));
    make_lazy(&disk);
    let store = Stepped::open(&disk);
    all.chunks(1).for_each(|one| store.put_now(one, Purpose::Upload));
    for extent in 0..2 {
        store.put_now(&[long_sliver(1, extent)], Purpose::Upload);
        store.1.lock().checkpoints.make_due();
        store.finish_chores();
    }
    disk.state().bad_block = Some((names(&disk, "log").remove(0), 0));
    disk.state().more_bad_blocks = 31;
    let entries = names(&disk, "slice-1-1-").remove(0);
    disk.state().zero(&entries, 0..BLOCK);
    let numbers = all[..8].iter().map(|it| it.stripe.id.number).collect();
    store.wait(store.remove(slice(0), numbers)).unwrap();
    store.look_again_now(Some(Duration::ZERO));
    assert!(store.has_set_aside());

    disk.open(&entries, false).unwrap().punch(0..BLOCK).unwrap();
    store.look_again_now(Some(Duration::ZERO));
    assert!(!store.has_set_aside());
    disk.state().bad_block = None;
    assert_eq!(assert_truthful(&store, &all), 8);
}

#[test]
fn a_full_hard_disk_punches_a_file_once_its_table_can_be_read() {
    let all = of_length(100_000);
    let disk = saved(Hdd, all.chunks(16));
    let (store, before) = (Stepped::open(&disk), blocks_of(&disk, "slice"));
    let used = disk.state().blocks_used();
    disk.state().room = used;
    disk.state().lie = Some(Lie { fails: true, share: 1.0, seed: 0 });
    let half = all[..8].iter().map(|it| it.stripe.id.number).collect();
    store.wait(store.remove(slice(0), half)).unwrap();
    store.look_again_now(None);
    assert_eq!(blocks_of(&disk, "slice"), before);
    disk.state().lie = None;
    store.look_again_now(None);
    assert!(blocks_of(&disk, "slice") < before * 2 / 3);
    assert_eq!(assert_truthful(&store, &all), 8);
}

#[test]
fn or_once_all_that_it_had_has_been_replaced() {
    let all = of_length(100_000);
    let disk = saved(Hdd, all.chunks(16));
    let before = blocks_of(&disk, "slice");
    fill_with_garbage(&disk, "slice");
    let used = disk.state().blocks_used();
    disk.state().room = used * 5 / 2;
    let store = Stepped::open(&disk);
    store.scrub(1 << 20);
    all.chunks(4).for_each(|some| store.put_now(some, Purpose::Copy));
    store.finish_chores();
    assert!(blocks_of(&disk, "slice") < before * 5 / 4);
    assert_eq!(assert_truthful(&store, &all), all.len());
}

#[tokio::test(start_paused = true)]
async fn only_slivers_that_have_been_doubted_for_the_wait_are_given_up() {
    let (all, wait) = (of_length(100_000), Duration::from_secs(3600));
    let disk = saved(Flash, all.chunks(1));
    fill_with_garbage(&disk, "log");
    let store = Stepped::open(&disk);
    let numbers = store.stored(slice(0), Axis::Primary);
    store.scrub(1 << 20);
    store.put_now(&all[..4], Purpose::Copy);
    store.finish_chores();
    for left in [16, 4] {
        store.remove_doubted(slice(0), &numbers, wait);
        assert_eq!(store.stored(slice(0), Axis::Primary).len(), left);
        tokio::time::advance(wait).await;
    }
}

/// It may have struck every node.
#[tokio::test(start_paused = true)]
async fn a_lie_about_the_log_and_the_entries_that_outlasts_the_wait_costs_no_sliver() {
    let (all, wait) = (of_length(100_000), Duration::from_secs(3600));
    let disk = saved(Flash, all.chunks(1));
    let garble = || {
        let extents = disk.state().extents().into_iter();
        for (name, range) in
            extents.filter(|it| it.0.starts_with("log") || it.0.starts_with("slice"))
        {
            let mut disk = disk.state();
            range.step_by(16).for_each(|at| disk.rot(&name, at, 90));
        }
    };
    let sound = disk.copy();
    garble();
    let store = Stepped::open(&disk);
    store.scrub(1 << 20);
    store.look_again_now(Some(wait));
    tokio::time::advance(wait).await;
    store.look_again_now(Some(wait));
    for (name, range) in sound.state().extents().into_iter().filter(|it| it.0.starts_with("log")) {
        assert!(disk.state().extents().contains(&(name, range)), "a block has been freed");
    }
}

#[test]
fn full_flash_takes_back_what_it_gave_up_with_no_room_for_a_copy() {
    for free_blocks in [8, 40] {
        let all = of_length(300_000);
        let disk = saved(Flash, all.chunks(1));
        let store = Stepped::open(&disk);
        let used = disk.state().blocks_used();
        disk.state().room = used + free_blocks;
        let mut log = disk.state().extents();
        log.retain(|it| it.0.starts_with("log"));
        let flip = || {
            for (name, range) in &log {
                range.clone().step_by(16).for_each(|at| disk.state().rot(name, at, 90));
            }
        };
        flip();
        store.scrub(1 << 20);
        store.remove_doubted(slice(0), &store.stored(slice(0), Axis::Primary), Duration::ZERO);
        store.finish_chores();
        store.look_again(Some(Duration::ZERO), &|| false);
        store.finish_chores();
        assert!(store.has_set_aside() && store.stored(slice(0), Axis::Primary).is_empty());

        flip();
        store.look_again_now(None);
        store.look_again_now(None);
        assert_eq!(assert_truthful(&store, &all), all.len());
        assert!(!store.has_set_aside());
        drop(store);
        assert_eq!(assert_truthful(&Stepped::open(&disk), &all), all.len());
    }
}
