//! An upgrade gives a cluster that has no least grace one.

use std::time::Duration;

use coordinator::{Config, Coordinator};
use ledger::{Ledger, testing::Scratch};
use protocol::{
    ClusterVersion, Secrets,
    catalog::{ChangeRetention, DAY, Idempotent},
    fleet::{Setting, Settings},
    to_coordinator::ChangeSetting,
};
use wire::Network;

use crate::rig::{Desk, NEVER, NODES, SECRET, cluster, eventually};

fn grace(days: u32) -> Idempotent<ChangeRetention> {
    let grace_seconds = Some((days * DAY).as_secs());
    Idempotent::new(ChangeRetention { grace_seconds, abandon_seconds: None })
}

async fn older_cluster(grace_days: u32) -> (Scratch, Config) {
    let db = Scratch::sqlite();
    let [desk, _] = cluster(&db, NEVER).await;
    desk.ask(&grace(grace_days)).await.unwrap();
    let fleet = desk.fleet().await;
    let ledger = Ledger::open(&db.url(), fleet.clone()).await.unwrap();
    let lower = ledger.decide(|txn| {
        txn.fleet_mut().version = ClusterVersion(11);
        Ok(())
    });
    lower.await.unwrap();
    ledger.close().await;
    let settings = Settings { least_grace: 7 * DAY, ..fleet.settings };
    let config = Config { ledger: db.url(), code: fleet.code, settings };
    (db, config)
}

async fn start(&Config { ref ledger, code, settings }: &Config) -> Desk {
    let (config, secrets) =
        (Config { ledger: ledger.clone(), code, settings }, Secrets::from(SECRET));
    let opened = Coordinator::open(config, &secrets, Network::new(&secrets)).await.unwrap();
    let desk = Desk::run(opened).await;
    futures::future::join_all((0..NODES).map(|node| desk.start_node(node))).await;
    eventually(async || desk.call(&protocol::catalog::GetRetention).await.is_ok()).await;
    desk
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn it_is_a_week_or_the_grace_if_that_is_shorter() {
    for (days, least) in [(30, 7), (2, 2)] {
        let (_db, config) = older_cluster(days).await;
        let desk = start(&config).await;
        let refusal = desk.call(&grace(least - 1)).await.unwrap_err();
        assert!(refusal.to_string().contains("least-grace"), "{refusal}");
        assert_eq!(desk.fleet().await.settings.least_grace, least * DAY);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn once_it_has_been_lowered_no_restart_raises_it() {
    let (_db, config) = older_cluster(30).await;
    let desk = start(&config).await;
    eventually(async || desk.fleet().await.settings.least_grace == 7 * DAY).await;
    let lower = ChangeSetting { setting: Setting::LeastGrace(Duration::ZERO) };
    desk.ask(&Idempotent::new(lower)).await.unwrap();
    drop(desk);
    start(&config).await.ask(&grace(0)).await.unwrap();
}
