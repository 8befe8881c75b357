//! A coordinator whose clock no gateway has checked dates nothing in the future (rule 10).

use std::time::{Duration, SystemTime};

use ledger::testing::Scratch;
use protocol::{
    IdempotencyKey,
    catalog::{Order, Requester},
    clocks::ReportClocks,
    events::ListEvents,
    fixity::SyncScrubs,
    to_coordinator::{Advance, OnBehalf},
};

use crate::rig::{Desk, NEVER, cluster};

const YEAR: Duration = Duration::from_secs(365 * 24 * 3600);

fn advance() -> Advance {
    Advance { supersede: true, ..Advance::default() }
}

/// This machine's clock is a year fast, and only the other coordinator has been told.
async fn unchecked(db: &Scratch) -> Desk {
    let [checked, unchecked] = cluster(db, NEVER).await;
    let ahead_ms = YEAR.as_millis() as i64;
    checked.ask(&ReportClocks { shown: host::now(), ahead_ms, gateway: None }).await;
    checked.ask(&advance()).await;
    unchecked
}

#[track_caller]
fn assert_is_true(date: impl Into<SystemTime>) {
    let age = (host::now() - YEAR).duration_since(date.into());
    assert!(age.as_ref().is_ok_and(|age| age.as_secs() < 3600), "{age:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_coordinator_whose_fast_clock_is_unchecked_dates_no_check_in_the_future() {
    let db = Scratch::sqlite();
    let desk = unchecked(&db).await;
    desk.ask(&advance()).await;
    assert_is_true(desk.fleet().await.read_back.began.date);
    assert_is_true(desk.ask(&SyncScrubs { save: vec![], load: vec![] }).await.now);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_advance_is_dated_by_its_gateway() {
    let db = Scratch::sqlite();
    let desk = unchecked(&db).await;
    let order = Order { date: Some(host::now() - YEAR), ..Order::since(IdempotencyKey([0; 16])) };
    desk.ask(&OnBehalf(Requester { order: Some(order), ..Requester::default() }, advance())).await;
    let found = desk.ask(&ListEvents::default()).await.unwrap();
    assert_is_true(found.events.last().unwrap().1.at);
}
