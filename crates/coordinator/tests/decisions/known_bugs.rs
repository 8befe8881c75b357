//! Bugs that are still open. Each test asserts the right behaviour, and is expected to fail.

use ledger::{Ledger, testing::Scratch};
use protocol::ContentId;
use testkit::known_bug::expect_failure;

use crate::rig::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_upload_is_confirmed_while_the_standby_behind_one_address_is_asynchronous() {
    let db = Scratch::postgres();
    let Scratch::Postgres(primary) = &db else { unreachable!() };
    let _standby = primary.standby();
    let [desk, _] = cluster(&db, NEVER).await;
    let ledger = Ledger::open(&db.url(), desk.fleet().await).await.unwrap();
    eventually(async || ledger.reader().standbys().await.is_ok_and(|it| it.len() == 1)).await;
    let upload = desk.gateway().await.record(0, ContentId([1; 32]), &[0]);
    let is_confirmed = matches!(desk.call(&upload).await, Ok(Ok(_)));
    expect_failure("one-address", "is confirmed", || assert!(!is_confirmed, "it is confirmed"));
}
