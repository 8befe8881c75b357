//! Heartbeats that reach a coordinator while another has SQLite's lock.
//!
//! Each test needs a state that lasts about a second, which a busy machine can miss. So it is staged
//! again until it is seen. Without its fix it never is.

use std::{
    io::Write,
    process::{Child, Command, Stdio},
    time::Duration,
};

use ledger::testing::Scratch;
use protocol::{
    CommitNumber,
    to_coordinator::{GetRoster, Heartbeat, Joined},
};
use tokio::time::Instant;

use crate::rig::{Desk, VOLUME, cluster, eventually, heartbeat};

const DEAD_AFTER: Duration = Duration::from_secs(3);

/// The longest that a heartbeat waits for the ledger.
const LAG_LIMIT: Duration = Duration::from_secs(1);

/// SQLite's lock, until this is dropped.
struct Lock(Child);

impl Lock {
    async fn take(db: &Scratch) -> Lock {
        let Scratch::Sqlite(dir) = db else { unreachable!() };
        let mut sqlite = Command::new("sqlite3");
        let sqlite = sqlite.current_dir(dir).arg("ledger.db").stdin(Stdio::piped());
        let mut lock = Lock(sqlite.spawn().unwrap());
        let commands = b".timeout 60000\nBEGIN IMMEDIATE;\n.shell touch locked\n";
        lock.0.stdin.as_mut().unwrap().write_all(commands).unwrap();
        eventually(async || dir.path().join("locked").exists()).await;
        lock
    }
}

impl Drop for Lock {
    fn drop(&mut self) {
        // That closes its input.
        self.0.wait().unwrap();
    }
}

async fn one_coordinator(db: &Scratch) -> (Desk, Joined) {
    let [desk, _] = cluster(db, DEAD_AFTER).await;
    let node = desk.start_node(0).await;
    (desk, node)
}

/// How long it takes to refuse a node that has seen a later commit, which only the ledger can check.
async fn time_to_refuse(desk: &Desk, node: Joined) -> Duration {
    let (commit_number, began) = (CommitNumber(node.commit_number.0 + 1000), Instant::now());
    desk.call(&Heartbeat { commit_number, ..heartbeat(node) }).await.unwrap_err();
    began.elapsed()
}

async fn has_a_recent_cache(desk: &Desk) -> bool {
    desk.call(&GetRoster(VOLUME)).await.is_ok()
}

/// The node is silent to the other coordinators meanwhile.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heartbeat_does_not_wait_for_the_lock_until_its_node_counts_as_dead() {
    eventually(async || {
        let db = Scratch::sqlite();
        let (desk, node) = one_coordinator(&db).await;
        let _lock = Lock::take(&db).await;
        let is_keeping_up = desk.heartbeat(node).await.is_ok();
        is_keeping_up && time_to_refuse(&desk, node).await < DEAD_AFTER
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_that_lags_sends_a_node_on_without_waiting_for_the_lock() {
    eventually(async || {
        let db = Scratch::sqlite();
        let (desk, node) = one_coordinator(&db).await;
        let _lock = Lock::take(&db).await;
        eventually(async || desk.heartbeat(node).await.is_err()).await;
        time_to_refuse(&desk, node).await < LAG_LIMIT && has_a_recent_cache(&desk).await
    })
    .await;
}

/// All the coordinators may have refused it, and this one be the first to get the lock.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_heartbeat_that_is_refused_for_want_of_the_lock_still_shows_that_its_node_is_alive() {
    eventually(async || {
        let db = Scratch::sqlite();
        let (desk, node) = one_coordinator(&db).await;
        let is_dead = async || desk.fleet().await.member(node.node).is_dead();
        eventually(is_dead).await;

        let lock = Lock::take(&db).await;
        eventually(async || !has_a_recent_cache(&desk).await).await;
        desk.heartbeat(node).await.unwrap_err();
        let refused = Instant::now();
        drop(lock);
        eventually(async || !is_dead().await || refused.elapsed() > DEAD_AFTER).await;
        !is_dead().await
    })
    .await;
}
