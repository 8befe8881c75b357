//! The same in a fleet that is large enough to keep its marks on 4f + 1 shards: five of forty.

use tempfile::TempDir;

use super::*;

struct Fleet {
    /// No node calls these.
    coordinators: Vec<String>,
    /// Those of the mark replicas, with their places among the members.
    replicas: Vec<(usize, Store)>,
    _running: (DropGuard, DropGuard, Scratch, TempDir),
}

impl Fleet {
    async fn start() -> Fleet {
        let (db, dir, stop) =
            (Scratch::sqlite(), tempfile::tempdir().unwrap(), CancellationToken::new());
        let coordinator = Coordinator::open_with(&db, Code::red_stuff(40, 1).unwrap()).await;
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
        save(&first, 0).await.unwrap();
        let fleet = client.refresh_view().await.unwrap().fleet;
        let replicas = fleet.mark_tally_by_storing().expect("the set is narrow").replicas();
        let replicas =
            Vec::from_iter(replicas.iter().map(|it| (it.index(), stores[it.index()].clone())));
        assert_eq!(replicas.len(), 5);
        pause(running).await;
        let (coordinators, running) = coordinator.run().await;
        Fleet { coordinators, replicas, _running: (running, stop.drop_guard(), db, dir) }
    }

    /// It can call only so many of the mark replicas, and no other node.
    async fn gateway(&self, replicas: usize) -> Arc<Client> {
        let client = Client::new(network(), &self.coordinators, 1 << 28);
        let mut view = client.refresh_view().await.unwrap();
        for (nth, member) in Arc::make_mut(&mut view.fleet).members.iter_mut().enumerate() {
            if !self.replicas[..replicas].iter().any(|(it, _)| *it == nth) {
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
async fn a_denial_needs_all_but_f_of_the_set_and_an_edit_all_but_2f() {
    let (fleet, absent) = (Fleet::start().await, ContentId([0; 32]));
    let denied = fleet.gateway(4).await.find(absent).await;
    assert!(matches!(denied, Err(Error::Denied(CatalogError::NoSuchBlob))), "{denied:?}");
    let gateway = fleet.gateway(3).await;
    assert_eq!(gateway.find(absent).await.unwrap_err().cause(), Cause::Nodes);
    gateway.edit(create_bucket()).await.unwrap();
}

/// Of the 2f + 1 nodes that had the other ledger's mark, f have lost their disks and f are away.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn the_answers_to_a_mark_show_another_ledgers() {
    let fleet = Fleet::start().await;
    fleet.replicas[3..].iter().for_each(|(_, store)| store_a_foreign_mark(store));
    assert_noticed(fleet.gateway(4).await.edit(create_bucket()).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_retry_that_stores_nothing_does_not_rest_on_an_earlier_round() {
    let fleet = Fleet::start().await;
    let gateway = fleet.gateway(5).await;
    gateway.edit(create_bucket()).await.unwrap();
    fleet.replicas[2..].iter().for_each(|(_, store)| store_a_foreign_mark(store));
    assert_noticed(gateway.confirm_again(older()).await);
}
