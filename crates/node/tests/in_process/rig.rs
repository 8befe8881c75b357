//! The parts of a cluster that runs in one process: four shards, of which one may fail.

use std::{
    path::Path,
    sync::{Arc, Weak, mpsc},
    thread,
    time::Duration,
};

use client::Client;
use coordinator::Coordinator;
use futures::future::join_all;
use node::Node;
use protocol::{
    Code, ContentId, Scheme, Secret,
    fleet::Settings,
    report::{NodeState, NodeStatus, Status},
    to_coordinator::{Advance, GetStatus},
};
use store::{Limits, Store, memory::MemoryDisk};
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Handle},
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{Network, Router};

pub const SECRET: Secret = Secret([1; 32]);
pub const ADVANCE: Advance = Advance {
    from: None,
    supersede: true,
    trust_ledger: false,
    new_cluster: false,
    max_bound_seconds: None,
    previewed: None,
};

/// Gives its address, as the list that nodes and clients take.
/// `scripts/test` runs this suite once for each code.
pub fn code() -> Code {
    match std::env::var("SHARDTIDE_TEST_CODE").is_ok_and(|it| it == "redstuff") {
        true => Code::red_stuff(4, 1).unwrap(),
        false => Code::grid(4, 1, 2).unwrap(),
    }
}

/// With it no one of four nodes can give a blob back. On a grid of four shards each can, since a column of
/// two is a mirror.
pub fn losable_code() -> Code {
    if code().scheme() == Scheme::RedStuff { code() } else { Code::grid(8, 2, 4).unwrap() }
}

pub async fn start_coordinator(
    dir: &Path,
    dead_after: Duration,
    network: &Network,
    stop: &CancellationToken,
) -> Vec<String> {
    start_coordinator_of(code(), dir, dead_after, network, stop).await
}

pub async fn start_coordinator_of(
    code: Code,
    dir: &Path,
    dead_after: Duration,
    network: &Network,
    stop: &CancellationToken,
) -> Vec<String> {
    start_coordinator_with(code, dir, settings(dead_after), network, stop).await
}

async fn start_coordinator_with(
    code: Code,
    dir: &Path,
    settings: Settings,
    network: &Network,
    stop: &CancellationToken,
) -> Vec<String> {
    let ledger = format!("sqlite://{}/ledger", dir.display());
    let config = coordinator::Config { ledger, code, settings };
    let (address, listener) = listen().await;
    let coordinator = Coordinator::open(config, &SECRET.into(), network.clone()).await.unwrap();
    tokio::spawn(coordinator.run(listener, stop.clone()));
    vec![address]
}

pub fn settings(dead_after: Duration) -> Settings {
    Settings {
        repair_rate: Some(1 << 30),
        dead_after,
        delete_after: Duration::ZERO,
        auto_epoch: None,
        read_leases: Default::default(),
        rewrite_plain: false,
        page_size: Default::default(),
        least_grace: Duration::ZERO,
        longest_lock: Settings::LONGEST_LOCK,
        read_back_turns: Default::default(),
        scale_model: false,
    }
}

/// Stands in for a coordinator. Gives its address, as the list that clients take.
pub async fn serve(router: Router) -> Vec<String> {
    let (address, listener) = listen().await;
    tokio::spawn(async { Network::new(&SECRET.into()).serve(listener, router).await });
    vec![address]
}

/// What a node needs to run, in a directory and a failure domain of its own.
pub async fn place_node(
    dir: &Path,
    name: String,
    coordinators: Vec<String>,
) -> (node::Config, TcpListener) {
    let (address, listener) = listen().await;
    let (data_dir, domain) = (dir.join(&name), name.clone());
    (
        node::Config {
            name,
            data_dir,
            address,
            domain,
            capacity: None,
            disk_kind: None,
            coordinators,
        },
        listener,
    )
}

/// It gets a runtime of one thread to itself.
pub async fn start_node(
    name: String,
    dir: &TempDir,
    coordinators: &[String],
    stop: CancellationToken,
) -> Handle {
    let (dir, coordinators) = (dir.path().to_owned(), coordinators.to_vec());
    let (secrets, (joined, has_joined)) = (SECRET.into(), oneshot::channel());
    let run = async move {
        let (config, listener) = place_node(&dir, name, coordinators).await;
        let node = Node::open(config, &secrets, Network::new(&secrets)).unwrap();
        let running = tokio::spawn(node.clone().run(listener, stop));
        node.wait_until_joined().await;
        joined.send(Handle::current()).unwrap();
        running.await
    };
    thread::spawn(|| Builder::new_current_thread().enable_all().build().unwrap().block_on(run));
    has_joined.await.unwrap()
}

/// They neither beat nor answer a gateway until what this returns is dropped.
pub async fn freeze(nodes: &[Handle]) -> Vec<mpsc::Sender<()>> {
    let mut frozen = vec![];
    for node in nodes {
        let ((stopped, has_stopped), (thaw, thawed)) = (oneshot::channel(), mpsc::channel());
        node.spawn(async move {
            stopped.send(()).unwrap();
            thawed.recv().ok();
        });
        has_stopped.await.unwrap();
        frozen.push(thaw);
    }
    frozen
}

/// The client must be running.
pub async fn save(client: &Arc<Client>, bytes: Vec<u8>) -> ContentId {
    let mut upload = client.upload().await.unwrap();
    upload.write(bytes.into()).await.unwrap();
    upload.stage(None).await.unwrap().hold("editor".into()).await.unwrap().0.id
}

/// Waits until this many of the nodes, the first to have joined, are retired.
pub async fn await_retirement(client: &Client, leavers: usize) {
    let retired = |node: &NodeStatus| node.state == NodeState::Retired;
    await_status(client, |status| status.nodes[..leavers].iter().all(retired)).await;
}

pub async fn await_status(client: &Client, is_due: impl Fn(&Status) -> bool) -> Status {
    let reached = async {
        loop {
            let status = client.call(&GetStatus).await.unwrap();
            if is_due(&status) {
                return status;
            }
            sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(Duration::from_secs(60), reached).await.expect("`status` shows it")
}

async fn listen() -> (String, TcpListener) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    (listener.local_addr().unwrap().to_string(), listener)
}

/// Four nodes in their first epoch. Gives their coordinator, and a gateway.
pub async fn formed(dir: &TempDir, stop: &CancellationToken) -> (Vec<String>, Arc<Client>) {
    let network = Network::new(&SECRET.into());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, stop).await;
    let start = |nth| start_node(format!("node-{nth}"), dir, &direct, stop.clone());
    start(0).await;
    join_all((1..4).map(start)).await;
    let client = Client::new(network, &direct, 1 << 28);
    client.call(&ADVANCE).await.unwrap();
    client.refresh_view().await.unwrap();
    let running = client.clone();
    tokio::spawn(async move { running.run().await });
    (direct, client)
}

/// Four nodes with no blob. Gives their stores, and a gateway.
pub async fn with_stores(dir: &TempDir, stop: &CancellationToken) -> (Vec<Store>, Arc<Client>) {
    let network = Network::new(&SECRET.into());
    let direct = start_coordinator(dir.path(), Duration::from_secs(3600), &network, stop).await;
    let mut stores = vec![];
    for nth in 0..4 {
        let (config, listener) =
            place_node(dir.path(), format!("node-{nth}"), direct.clone()).await;
        let node = Node::open(config, &SECRET.into(), network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
        stores.push(node.store().clone());
    }
    let client = Client::new(network, &direct, 1 << 28);
    change(&client).await;
    client.refresh_view().await.unwrap();
    let running = client.clone();
    tokio::spawn(async move { running.run().await });
    (stores, client)
}

pub async fn change(client: &Client) {
    client.call(&ADVANCE).await.unwrap();
    await_status(client, |status| !status.changing).await;
}

/// Nodes whose disks are in memory, and a gateway.
pub struct InMemory {
    pub client: Arc<Client>,
    pub nodes: Vec<InMemoryNode>,
    pub coordinators: Vec<String>,
    stop: DropGuard,
    dir: TempDir,
}

pub struct InMemoryNode {
    pub disk: MemoryDisk,
    pub store: Store,
    pub node: Weak<Node>,
    listener: std::net::TcpListener,
    thread: Option<thread::JoinHandle<()>>,
    stop: CancellationToken,
}

impl InMemory {
    /// Four, in their first epoch.
    pub async fn form(settings: Settings, limits: Limits) -> InMemory {
        InMemory::form_with(code(), settings, limits).await
    }

    pub async fn form_with(code: Code, settings: Settings, limits: Limits) -> InMemory {
        let (dir, stop) = (tempfile::tempdir().unwrap(), CancellationToken::new());
        let network = Network::new(&SECRET.into());
        let coordinators =
            start_coordinator_with(code, dir.path(), settings, &network, &stop).await;
        let client = Client::new(network, &coordinators, 1 << 28);
        let stop = stop.drop_guard();
        let mut fleet = InMemory { client: client.clone(), nodes: vec![], coordinators, stop, dir };
        for nth in 0..4 {
            let disk = MemoryDisk::new(nth as u64);
            disk.state().limits = limits;
            fleet.start(nth, disk).await;
        }
        change(&client).await;
        client.refresh_view().await.unwrap();
        tokio::spawn(async move { client.run().await });
        fleet
    }

    /// One that has been stopped, at its old address, or the next.
    pub async fn start(&mut self, nth: usize, disk: MemoryDisk) {
        let (config, new) =
            place_node(self.dir.path(), format!("node-{nth}"), self.coordinators.clone()).await;
        let old = self.nodes.get(nth).map(|it| it.listener.try_clone());
        let listener = old.unwrap_or_else(|| new.into_std()).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let config = node::Config { address, capacity: Some(1 << 40), ..config };
        let (stop, (started, has_started)) = (self.stop.token().child_token(), oneshot::channel());
        let its = (disk.clone(), listener.try_clone().unwrap(), stop.clone());
        let run = async move {
            let ((disk, listener, stop), network) = (its, Network::new(&SECRET.into()));
            let node = Node::open_on(disk, config, &SECRET.into(), network).unwrap();
            started.send(node.clone()).ok();
            node.run(TcpListener::from_std(listener).unwrap(), stop).await.unwrap();
        };
        // Its connections end with its runtime.
        let runtime = || Builder::new_current_thread().enable_all().build().unwrap();
        let thread = Some(thread::spawn(move || runtime().block_on(run)));
        let node = has_started.await.unwrap();
        timeout(Duration::from_secs(60), node.wait_until_joined()).await.expect("it joins");
        let node = InMemoryNode {
            disk,
            store: node.store().clone(),
            node: Arc::downgrade(&node),
            listener,
            thread,
            stop,
        };
        match self.nodes.get_mut(nth) {
            Some(earlier) => *earlier = node,
            None => self.nodes.push(node),
        }
    }

    /// Gives its disk as a killed process would leave it.
    pub fn stop(&mut self, nth: usize) -> MemoryDisk {
        let node = &mut self.nodes[nth];
        node.stop.cancel();
        node.thread.take().expect("it is running").join().unwrap();
        node.disk.copy()
    }
}
