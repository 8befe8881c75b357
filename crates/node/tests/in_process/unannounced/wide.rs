//! The same in a fleet of forty with f = 1, whose ledger release 0.2.0 left with five mark replicas.

use ledger::Ledger;
use protocol::ClusterVersion;
use tempfile::TempDir;

use super::*;

struct Fleet {
    /// No node calls these.
    coordinators: Vec<String>,
    /// With their places among the members. Those of the narrow set come first.
    stores: Vec<(usize, Store)>,
    _running: (DropGuard, DropGuard, Scratch, TempDir),
}

impl Fleet {
    async fn start() -> Fleet {
        let (db, dir, stop) =
            (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
        let coordinator = Coordinator::open_with(&db, Code::grid(40, 1, 5).unwrap()).await;
        let ((first, running), mut stores) = (coordinator.run().await, vec![]);
        for nth in 0..40 {
            let (config, listener) =
                place_node(dir.path(), format!("node-{nth}"), first.clone()).await;
            let node = Node::open(config, &SECRET.into(), network()).unwrap();
            tokio::spawn(node.clone().run(listener, stop.clone()));
            node.wait_until_joined().await;
            stores.push(node.store().clone());
        }
        let client = Client::new(network(), &first, 1 << 28);
        client.call(&ADVANCE).await.unwrap();
        await_status(&client, |status| !status.changing).await;
        let fleet = Arc::unwrap_or_clone(client.refresh_view().await.unwrap().fleet);
        let holders = fleet.committee[0].iter().map(|it| it.holder.index());
        let stores = Vec::from_iter(holders.map(|it| (it, stores[it].clone())));
        let ledger = Ledger::open(&db.url(), fleet.clone()).await.unwrap();
        let narrow = ledger.decide(|txn| {
            let fleet = txn.fleet_mut();
            (fleet.version, fleet.mark_shards) = (ClusterVersion::oldest(), Some(5));
            Ok(())
        });
        narrow.await.unwrap();
        ledger.close().await;
        Ledger::open(&db.url(), fleet).await.unwrap().close().await;
        save(&first, 0).await.unwrap();
        pause(running).await;
        let (coordinators, running) = coordinator.run().await;
        Fleet { coordinators, stores, _running: (running, stop.drop_guard(), db, dir) }
    }

    /// It can call only so many of the nodes.
    async fn gateway(&self, nodes: usize) -> Arc<Client> {
        let client = Client::new(network(), &self.coordinators, 1 << 28);
        let mut view = client.refresh_view().await.unwrap();
        for (nth, member) in Arc::make_mut(&mut view.fleet).members.iter_mut().enumerate() {
            if !self.stores[..nodes].iter().any(|(it, _)| *it == nth) {
                member.profile.address = "127.0.0.1:1".into();
            }
        }
        let client = Client::new(network(), &self.coordinators, 1 << 28);
        client.assume(view);
        client
    }
}

fn create_bucket() -> CreateBucket {
    CreateBucket(Bucket { name: "reels".into(), created: host::now() })
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_denial_needs_all_but_f_of_the_whole_committee_and_an_edit_all_but_2f() {
    let (fleet, absent) = (Fleet::start().await, ContentId([0; 32]));
    let denied = fleet.gateway(39).await.find(absent).await;
    assert!(matches!(denied, Err(Error::Denied(CatalogError::NoSuchBlob))), "{denied:?}");
    let gateway = fleet.gateway(38).await;
    assert_eq!(gateway.find(absent).await.unwrap_err().cause(), Cause::Nodes);
    gateway.edit(create_bucket()).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn opening_the_ledger_widens_the_set() {
    let fleet = Fleet::start().await.gateway(40).await.view().unwrap().fleet;
    assert_eq!(fleet.mark_shards, None);
    assert!(matches!(&fleet.mark_replicas()[..], [all] if all.len() == 40));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn marks_outside_the_narrow_set_are_noticed() {
    let fleet = Fleet::start().await;
    fleet.stores[37..].iter().for_each(|(_, store)| store_a_foreign_mark(store));
    assert_noticed(fleet.gateway(40).await.find(ContentId([0; 32])).await);
}

/// Of the 2f + 1 nodes that had the other ledger's mark, f have lost their disks and f are away.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_answers_to_a_mark_show_another_ledgers() {
    let fleet = Fleet::start().await;
    fleet.stores[4..5].iter().for_each(|(_, store)| store_a_foreign_mark(store));
    assert_noticed(fleet.gateway(39).await.edit(create_bucket()).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_retry_that_stores_nothing_does_not_rest_on_an_earlier_round() {
    let fleet = Fleet::start().await;
    let gateway = fleet.gateway(40).await;
    gateway.edit(create_bucket()).await.unwrap();
    fleet.stores[2..5].iter().for_each(|(_, store)| store_a_foreign_mark(store));
    assert_noticed(gateway.confirm_again(older()).await);
}
