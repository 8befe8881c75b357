//! A heartbeat that has lain in a frozen coordinator's socket shows nothing about the present.

use std::time::Duration;

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    HighWaterMark,
    catalog::Idempotent,
    fleet::{Fleet, Readiness},
    to_coordinator::{Advance, GetStatus, Heartbeat, Retire, Watch},
};
use tokio::time::{Instant, sleep};

use crate::rig::{Desk, NEVER, NODES, cluster, eventually, heartbeat};

on_both_databases!(
    a_heartbeat_from_before_a_nodes_death_does_not_revive_it,
    a_node_that_is_heard_and_gets_no_answers_counts_against_f,
    no_word_from_before_the_ledgers_clock_stood_still_releases_anything
);

const DEAD_AFTER: Duration = Duration::from_secs(4);

async fn a_heartbeat_from_before_a_nodes_death_does_not_revive_it(db: &Scratch) {
    let [desk, _] = cluster(db, DEAD_AFTER).await;
    let joined = desk.join(0, None).await.unwrap();
    let is_dead = async || desk.fleet().await.member(joined.node).is_dead();
    // A coordinator that lags refuses it.
    let beat = async |sent_after| loop {
        if let Ok(response) = desk.call(&Heartbeat { sent_after, ..heartbeat(joined) }).await {
            break response.unwrap();
        }
        sleep(Duration::from_millis(50)).await;
    };
    let last_heard = beat(Duration::ZERO).await.now;
    eventually(is_dead).await;

    let began = Instant::now();
    eventually(async || {
        assert!(beat(last_heard).await.ask_again && is_dead().await);
        began.elapsed() > DEAD_AFTER / 2
    })
    .await;
    eventually(async || {
        beat(beat(last_heard).await.now).await;
        !is_dead().await
    })
    .await;
}

/// As behind a coordinator that lags. Meanwhile it may miss uploads that go through another.
async fn a_node_that_is_heard_and_gets_no_answers_counts_against_f(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let Fleet { cluster, code, epoch, .. } = desk.fleet().await;
    let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let mark = HighWaterMark { cluster, code, epoch, commit_number: view.commit_number };
    let joined = desk.join(0, Some(mark)).await.unwrap();
    let readiness = Readiness { epoch, version: 1, ..Readiness::default() };
    let mut others = vec![];
    for node in 1..NODES {
        others.push(desk.join(node, Some(mark)).await.unwrap());
    }
    let margin = async || {
        // A silent node would count against f too.
        for &other in &others {
            desk.call(&Heartbeat { readiness: readiness.clone(), ..heartbeat(other) }).await.ok();
        }
        desk.call(&GetStatus).await.ok().map(|it| it.margin_shards)
    };
    let ready = || Heartbeat { readiness: readiness.clone(), ..heartbeat(joined) };
    eventually(async || {
        desk.call(&ready()).await.ok();
        margin().await == Some(2)
    })
    .await;
    eventually(async || {
        desk.call(&Heartbeat { sent_after: Duration::ZERO, ..ready() }).await.ok();
        margin().await == Some(1)
    })
    .await;
    eventually(async || {
        desk.call(&ready()).await.ok();
        margin().await == Some(2)
    })
    .await;
}

/// While no coordinator runs, the ledger's clock doesn't either. So by that clock these heartbeats
/// are still fresh, though their senders may have been gone for hours.
async fn no_word_from_before_the_ledgers_clock_stood_still_releases_anything(db: &Scratch) {
    let [desk, _] = cluster(db, NEVER).await;
    let mut nodes = vec![];
    for node in 0..=NODES {
        nodes.push(desk.start_node(node).await);
    }
    // Gives the ledger's time, if it was answered.
    let all_say_ready = async |desk: &Desk, sent_after| {
        let (epoch, mut now) = (desk.fleet().await.epoch, None);
        for &joined in &nodes {
            let readiness = Readiness { epoch, ..Readiness::default() };
            let commit_number =
                desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap().commit_number;
            let ready = Heartbeat {
                sent_after,
                readiness,
                commit_number,
                high_water: commit_number,
                ..heartbeat(joined)
            };
            now = desk.call(&ready).await.ok().flatten().map(|response| response.now);
        }
        now
    };
    let retire = Retire { names: vec!["node-0".into()], undo: false };
    desk.ask(&Idempotent::new(retire)).await.unwrap();
    desk.ask(&Advance { supersede: true, ..Advance::default() }).await;
    let mut before = None;
    eventually(async || {
        let fleet = desk.fleet().await;
        before = all_say_ready(&desk, Duration::ZERO).await;
        before.is_some() && fleet.confirming_since().is_some() && fleet.outgoing.is_empty()
    })
    .await;

    let frozen = desk.pause().await;
    sleep(Duration::from_secs(6)).await;
    let (desk, thawed) = (Desk::run(frozen).await, Instant::now());
    while thawed.elapsed() < Duration::from_secs(2) {
        all_say_ready(&desk, before.unwrap()).await;
        assert!(desk.fleet().await.change().is_some(), "it has finished on old words");
        sleep(Duration::from_millis(50)).await;
    }
    eventually(async || {
        all_say_ready(&desk, Duration::MAX).await;
        desk.fleet().await.shares()[0].kept == 0
    })
    .await;
}

/// Each commit is so slow that the cache is too old for a heartbeat as soon as it has it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_ledger_whose_commits_take_seconds_is_waited_for() {
    let db = Scratch::postgres();
    let [desk, other] = cluster(&db, NEVER).await;
    let gateway = desk.gateway().await;
    other.pause().await;
    db.execute(
        "CREATE FUNCTION slow() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
           PERFORM pg_sleep(3.1 - extract(epoch FROM clock_timestamp() - statement_timestamp()));
           RETURN NULL;
         END $$;
         CREATE CONSTRAINT TRIGGER slow AFTER UPDATE ON head INITIALLY DEFERRED
           FOR EACH ROW EXECUTE FUNCTION slow()",
    );
    // On a busy machine such a commit may be given up on.
    let watch = Watch::WHOLE;
    tokio::join!(
        eventually(async || desk.call(&GetStatus).await.is_ok()),
        eventually(async || desk.call(&watch).await.is_ok()),
        eventually(async || desk.call(&gateway.renew()).await.is_ok()),
    );
}
