//! What a store still knows of its damage when it starts.

use super::*;

/// A previous holder counts against f by this alone: it compares no kept slice with the live set.
#[test]
fn a_slice_that_has_lost_a_sliver_to_rot_is_still_known_after_a_restart() {
    for (kind, has_checkpoint) in KINDS.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let all = [long_sliver(0, 0), long_sliver(1, 1)];
        let disk = saved(kind, all.chunks(1));
        make_lazy(&disk);
        let store = Stepped::open(&disk);
        let found = store.reader(Purpose::Control).find(Key::of(&all[0])).unwrap();
        disk.state().rot(&found.name.to_string(), found.range.start, 1);
        store.scrub(1 << 20);
        store.wait(store.remove(slice(1), [all[1].stripe.id.number].into())).unwrap();
        let damaged = store.take_damaged();
        assert_eq!(damaged, [slice(0)].into());
        store.dismiss_damaged(&damaged);
        if has_checkpoint {
            store.1.lock().checkpoints.make_due();
            store.finish_chores();
        }
        drop(store);

        let store = Stepped::open(&disk);
        assert!(!holds(&store, Key::of(&all[0])), "a read would find the rot again");
        assert_eq!(store.take_damaged(), damaged);
        store.dismiss_damaged(&[].into());
        store.wait(store.check_writes()).unwrap();
        store.finish_chores();
        drop(store);
        assert_eq!(Stepped::open(&disk).take_damaged(), [].into());
    }
}
