//! Where a rebuilt ledger's settings come from.

use std::time::Duration;

use futures::FutureExt;
use ledger::testing::Scratch;
use protocol::fleet::Setting;
use recovery::Consent;

use crate::{archive::Archive, content, open, rebuild, rebuild_with, secrets};

#[tokio::test(flavor = "multi_thread")]
async fn the_last_commands_survive_a_rebuild_that_is_killed_after_every_page() {
    let (archive, db) = (Archive::start().await, Scratch::sqlite());
    archive.add(0..1, content).await;
    let (_, told) = rebuild_with(&db, &archive.addresses, Consent::default()).await.unwrap();
    assert!(told.contains("flags or defaults: dead-after"), "{told}");
    open(&db).await.close().await;
    db.back_up();
    let (ledger, hour) = (open(&db).await, Duration::from_secs(3600));
    for setting in
        [Setting::RepairRate(Some(1)), Setting::DeadAfter(hour), Setting::RepairRate(Some(1 << 20))]
    {
        ledger.transact(vec![], move |txn| txn.change_setting(setting).boxed()).await.unwrap();
    }
    let before = ledger.cache().view().fleet.settings;
    ledger.close().await;
    secrets::save(&db, &archive).await;
    for restore in [Scratch::restore, Scratch::lose] {
        restore(&db);
        while rebuild(&db, &archive.addresses, 1).await.is_err() {}
        let ledger = open(&db).await;
        let fleet = ledger.cache().view().fleet.clone();
        ledger.close().await;
        assert_eq!(fleet.settings, before);
        let change = fleet.change().unwrap();
        assert!(change.due - change.began > hour, "its change is planned by other settings");
    }
}
