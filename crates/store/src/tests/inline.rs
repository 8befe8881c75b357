//! Commits on the thread of a one-thread runtime.

use tokio::{
    runtime::Builder,
    time::{sleep, timeout},
};

use super::*;
use crate::queue::Queue;

fn run(test: impl Future<Output = ()> + Send + 'static) {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let test = async { timeout(Duration::from_secs(120), test).await.expect("it ends") };
    host::run_with_standby(&runtime, test).unwrap();
}

async fn until_the_writer_sleeps(store: &Store) {
    while store.0.shared.queue.take_uploads().is_none() {
        sleep(Duration::from_millis(1)).await;
    }
}

#[test]
fn no_upload_passes_a_removal_that_the_writers_thread_has_taken() {
    let queue = Queue::new(Limits::FLASH);
    queue.remove(slice(1), &[numbered(1)].into());
    assert_eq!(queue.next_turn(Chores::None).unwrap().removals.len(), 1);
    queue.put(slivers(&keys(&[1])), Purpose::Upload);
    assert!(!queue.has_small_uploads() && queue.take_uploads().is_none());
}

#[test]
fn inline_commits_get_their_checkpoints_and_outlast_a_power_cut() {
    run(async {
        let disk = disk_of(DiskKind::Flash, 0);
        let (store, all) = (open(&disk).unwrap(), keys(&Vec::from_iter(0..40)));
        for &key in &all {
            until_the_writer_sleeps(&store).await;
            store.put(vec![sliver(key)], Purpose::Upload).await.unwrap();
        }
        let cut = disk.copy();
        until_the_writer_sleeps(&store).await;
        assert!(store.index().unflushed().count() <= disk.state().limits.tail_records);
        cut.state().cut_power();
        let store = open(&cut).unwrap();
        assert!(all.iter().all(|&key| reads(&store, key, Purpose::Download)));
    });
}

#[test]
fn a_commit_that_hangs_is_not_confirmed_and_stops_no_task() {
    run(async {
        let disk = disk_of(DiskKind::Flash, 0);
        let (store, keys) = (open(&disk).unwrap(), keys(&[1, 2]));
        until_the_writer_sleeps(&store).await;
        let [(hung, is_hung), (release, released)] = [(); 2].map(|()| std::sync::mpsc::channel());
        std::thread::spawn(move || (disk.state(), hung.send(()), released.recv()).2);
        is_hung.recv().unwrap();
        for &key in &keys {
            let put = store.put(vec![sliver(key)], Purpose::Upload);
            assert!(timeout(Duration::from_millis(20), put).await.is_err());
            assert!(!holds(&store, key));
        }
        release.send(()).unwrap();
        store.check_writes().await.unwrap();
        assert!(keys.iter().all(|&key| holds(&store, key)));
    });
}

#[test]
fn uploads_that_come_together_share_one_commit_and_leave_the_writer_asleep() {
    run(async {
        let disk = disk_of(DiskKind::Flash, 0);
        let (store, keys) = (open(&disk).unwrap(), keys(&[1, 2, 3]));
        until_the_writer_sleeps(&store).await;
        let put = |&key| store.put(vec![sliver(key)], Purpose::Upload);
        let mut puts = futures::future::try_join_all(keys.iter().map(put));
        assert!(futures::poll!(&mut puts).is_pending());
        // Too short a wait could only let it pass.
        std::thread::sleep(Duration::from_millis(200));
        assert!(!keys.iter().any(|&key| holds(&store, key)), "the writer has been woken");
        puts.await.unwrap();
        assert!(keys.iter().all(|&key| holds(&store, key)));
    });
}
