//! In a process of its own, since the pool is the process's.

use std::{
    sync::{Barrier, Mutex, mpsc},
    thread,
    time::Duration,
};

use erasure::WorkerPool;

#[test]
fn work_that_began_while_every_helper_was_busy_gets_help_later() {
    WorkerPool::limit(2);
    let (pool, all_busy, may_end) =
        (WorkerPool::hurrying(usize::MAX), Barrier::new(3), Barrier::new(3));
    let (tell, told) = mpsc::channel();
    let told = Mutex::new(told);
    thread::scope(|scope| {
        let earlier = scope.spawn(|| pool.map(0..2, |_| _ = (all_busy.wait(), may_end.wait())));
        let earlier = Mutex::new(Some(earlier));
        all_busy.wait();
        pool.map(0..3, |job| match job {
            0 => {
                may_end.wait();
                earlier.lock().unwrap().take().unwrap().join().unwrap();
            }
            1 => told.lock().unwrap().recv_timeout(Duration::from_secs(60)).expect("no helper"),
            _ => tell.send(()).unwrap(),
        });
    });
}
