//! SQLite's lock has no queue, so coordinators have to leave each other their turns.

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use ledger::{Ledger, testing::Scratch};
use protocol::{
    ClusterId, Code,
    fleet::{Fleet, Settings},
};
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_is_never_idle_does_not_keep_another_from_the_lock() {
    let db = Scratch::sqlite();
    let settings = Settings {
        repair_rate: Some(1),
        dead_after: Duration::MAX,
        delete_after: Duration::ZERO,
        auto_epoch: None,
        read_leases: Default::default(),
        rewrite_plain: false,
        page_size: Default::default(),
        least_grace: Duration::ZERO,
        longest_lock: Settings::LONGEST_LOCK,
        read_back_turns: Default::default(),
        scale_model: false,
    };
    let fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(4, 1).unwrap(), settings);
    let busy = Ledger::open(&db.url(), fleet.clone()).await.unwrap();
    let other = Ledger::open(&db.url(), fleet).await.unwrap();

    // Each transaction is as long as on a slow disk, and the next is always waiting.
    let load = async || loop {
        let slow = busy.transact(vec![], |_| sleep(Duration::from_millis(200)).map(Ok).boxed());
        slow.await.ok();
    };
    let turns = async {
        for turn in 0..10 {
            sleep(Duration::from_millis(50)).await;
            assert_eq!(
                other.decide(move |_| Ok(turn)).await.map_err(|it| it.to_string()),
                Ok(turn)
            );
        }
    };
    tokio::select! { _ = join_all([load(), load()]) => {}, () = turns => {} }
}
