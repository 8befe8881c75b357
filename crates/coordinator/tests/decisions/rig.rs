//! Real coordinators on one database, and callers that speak for nodes and gateways.

use std::{
    collections::BTreeMap,
    sync::{Arc, LazyLock, mpsc},
    thread,
    time::Duration,
};

use coordinator::{Config, Coordinator};
use futures::future::join_all;
use ledger::testing::Scratch;
use protocol::{
    AckKey, Call, Code, ContentId, Cursor, Extent, HighWaterMark, Incarnation, Lease, Root,
    RpcError, Secret, Secrets, Session, Shard, Stripe, StripeId, StripeSet, UploadId, Volume,
    catalog::{CommitBlob, Idempotent, Reference, Source},
    fleet::{Fleet, Profile, Settings},
    keys::StoreKeys,
    to_coordinator::*,
    to_node::Probe,
};
use tokio::{
    net::TcpListener,
    runtime::Runtime,
    time::{Instant, sleep},
};
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{Network, Peer, Router};

pub const SECRET: Secret = Secret([1; 32]);
pub const NODES: usize = 10;
pub const VOLUME: Volume = Volume(0);
pub const NEVER: Duration = Duration::from_secs(3600);

/// Its last bytes say so.
pub const ENCRYPTED: Root = Root(*b"any hash, and a key's ID\xae\x52\x56\x6c\x3b\x9d\xe1\x01");

/// One coordinator. Dropping it stops it.
pub struct Desk {
    pub coordinator: Arc<Coordinator>,
    peer: Peer,
    address: String,
    _running: DropGuard,
}

/// Two coordinators, whose nodes have joined and have their first committee.
pub async fn cluster(db: &Scratch, dead_after: Duration) -> [Desk; 2] {
    let desks = [Desk::open(db, dead_after).await, Desk::open(db, dead_after).await];
    let mut nodes = vec![];
    for node in 0..NODES {
        nodes.push(desks[0].join(node, None).await.unwrap());
    }
    if dead_after < NEVER {
        // On a busy machine the first may have died while the last joined, and would get no shard.
        eventually(async || {
            join_all(nodes.iter().map(|&node| desks[0].heartbeat(node))).await;
            !desks[0].fleet().await.members.iter().any(|member| member.is_dead())
        })
        .await;
    }
    desks[0].ask(&Advance::default()).await;
    for desk in &desks {
        eventually(async || {
            join_all(nodes.iter().map(|&node| desk.heartbeat(node))).await;
            desk.call(&Lookup(ContentId([0; 32]))).await.is_ok()
                && desk.fleet().await.data_keys.current().is_some()
        })
        .await;
    }
    desks
}

pub async fn eventually(mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < Duration::from_secs(60), "it never happened");
        sleep(Duration::from_millis(50)).await;
    }
}

/// Starts a process that holds SQLite's lock for so long.
pub async fn hold_lock(db: &Scratch, seconds: u32) -> std::process::Child {
    let Scratch::Sqlite(dir) = db else { unreachable!() };
    let wait = format!(".shell touch locked; sleep {seconds}");
    let mut sqlite = std::process::Command::new("sqlite3");
    sqlite.current_dir(dir).args([
        "ledger.db",
        ".timeout 60000",
        "BEGIN IMMEDIATE",
        &wait,
        "COMMIT",
    ]);
    let locker = sqlite.spawn().unwrap();
    eventually(async || dir.path().join("locked").exists()).await;
    locker
}

/// Where every node answers probes. It outlasts the coordinators, as a node's address does.
pub static NODES_ADDRESS: LazyLock<String> = LazyLock::new(|| {
    let (tell, address) = mpsc::channel();
    let serve = async move {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        tell.send(listener.local_addr().unwrap().to_string()).unwrap();
        let router = Router::new(Arc::new(())).call(|_, _: Probe| async { Ok(()) });
        let router = router.call(|_, call: StoreKeys| async { Ok(call.ring) }).build();
        Network::new(&SECRET.into()).serve(listener, router).await
    };
    thread::spawn(|| Runtime::new().unwrap().block_on(serve));
    address.recv().unwrap()
});

impl Desk {
    pub async fn open(db: &Scratch, dead_after: Duration) -> Desk {
        Desk::open_at(db.url(), dead_after).await
    }

    pub async fn open_at(ledger: String, dead_after: Duration) -> Desk {
        let secrets = Secrets::from(SECRET);
        let settings = Settings {
            repair_rate: Some(1 << 20),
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
        };
        let config = Config { ledger, code: Code::grid(NODES, 2, 5).unwrap(), settings };
        let opened = Coordinator::open(config, &secrets, Network::new(&secrets)).await.unwrap();
        Desk::run(opened).await
    }

    pub async fn run(coordinator: Arc<Coordinator>) -> Desk {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let peer = Network::new(&Secrets::from(SECRET)).peer(&address);
        let stop = CancellationToken::new();
        tokio::spawn(coordinator.clone().run(listener, stop.clone()));
        Desk { coordinator, peer, address, _running: stop.drop_guard() }
    }

    /// Stops its reconcile loop until it is run again. It keeps its memory and its connections.
    pub async fn pause(self) -> Arc<Coordinator> {
        drop(self._running);
        // Its last pass may be under way.
        sleep(Duration::from_millis(500)).await;
        self.coordinator
    }

    /// A new connection, made with another secret than the join secret.
    pub fn peer_for(&self, secrets: &Secrets) -> Peer {
        Network::new(secrets).peer(&self.address)
    }

    pub async fn call<C: Call>(&self, call: &C) -> Result<C::Reply, RpcError> {
        Ok(self.peer.call(call).await?)
    }

    pub async fn ask<C: Call>(&self, call: &C) -> C::Reply {
        self.call(call).await.unwrap()
    }

    pub async fn fleet(&self) -> Fleet {
        Fleet::clone(&self.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap().fleet)
    }

    pub async fn live(&self) -> StripeSet {
        let (mut live, mut next) = (StripeSet::new(), Some(Extent(0)));
        while let Some(from) = next {
            let page = self.ask(&GetLive { volume: VOLUME, from }).await;
            (live, next) = (live | page.0, page.1);
        }
        live
    }

    pub async fn join(
        &self,
        node: usize,
        high_water_mark: Option<HighWaterMark>,
    ) -> Result<Joined, RpcError> {
        self.join_at(NODES_ADDRESS.clone(), node, high_water_mark).await
    }

    pub async fn join_at(
        &self,
        address: String,
        node: usize,
        high_water_mark: Option<HighWaterMark>,
    ) -> Result<Joined, RpcError> {
        self.join_with(address, node, high_water_mark, None, 0).await
    }

    /// As a node that has its slivers, but whose identity files have rotted.
    pub async fn join_without_its_mark(
        &self,
        node: usize,
        earlier_mark: Option<HighWaterMark>,
    ) -> Result<Joined, RpcError> {
        self.join_with(NODES_ADDRESS.clone(), node, None, earlier_mark, 1000).await
    }

    async fn join_with(
        &self,
        address: String,
        node: usize,
        high_water_mark: Option<HighWaterMark>,
        earlier_mark: Option<HighWaterMark>,
        stored_bytes: u64,
    ) -> Result<Joined, RpcError> {
        let name = format!("node-{node}");
        let profile = Profile { domain: name.clone(), name, address, capacity: 1 << 40 };
        let mut join = Join {
            profile,
            incarnation: Incarnation(0),
            high_water_mark,
            stored_bytes,
            process: rand::random(),
            seal: None,
            earlier_mark,
            disk: None,
            newest_version: protocol::ClusterVersion::newest(),
            drive: None,
        };
        loop {
            match self.call(&join).await? {
                Ok(joined) => return Ok(joined),
                Err(next) => join.incarnation = next,
            }
        }
    }

    pub async fn heartbeat(&self, joined: Joined) -> Result<Option<HeartbeatResponse>, RpcError> {
        self.heartbeat_with(joined, BTreeMap::new()).await
    }

    pub async fn heartbeat_with(
        &self,
        joined: Joined,
        cursors: BTreeMap<Volume, Cursor>,
    ) -> Result<Option<HeartbeatResponse>, RpcError> {
        self.call(&Heartbeat { cursors, ..heartbeat(joined) }).await
    }

    /// Does some work while these nodes send heartbeats.
    pub async fn hearing<T>(
        &self,
        nodes: std::ops::Range<usize>,
        work: impl Future<Output = T>,
    ) -> T {
        let protocol::to_coordinator::View { fleet, commit_number, .. } =
            self.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
        let Fleet { cluster, code, epoch, .. } = *fleet;
        let beat = async |(node, member): (_, &protocol::fleet::Member)| {
            let (incarnation, seal, rebuilt) = (member.incarnation, None, None);
            let joined = Joined { node, incarnation, cluster, code, commit_number, seal, rebuilt };
            let version = member.report_version;
            let readiness = protocol::fleet::Readiness { epoch, version, ..Default::default() };
            self.call(&Heartbeat { readiness, ..heartbeat(joined) }).await.ok();
        };
        let heartbeats = async {
            loop {
                join_all(
                    fleet.nodes().filter(|(node, _)| nodes.contains(&node.index())).map(&beat),
                )
                .await;
                sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            outcome = work => outcome,
            never = heartbeats => never,
        }
    }

    /// Has a node join and vouch for the ledger. A busy coordinator hears a heartbeat that it refuses.
    pub async fn start_node(&self, node: usize) -> Joined {
        let joined = self.join(node, None).await.unwrap();
        self.heartbeat(joined).await.ok();
        joined
    }

    /// Begins a gateway's session, with one lease.
    pub async fn gateway(&self) -> Gateway {
        let session = Session(rand::random());
        let wanted = vec![VOLUME];
        let renew = Renew {
            session,
            leases: vec![],
            wanted,
            uploads: vec![],
            next_upload: 0,
            unreachable: [].into(),
        };
        let lease = self.ask(&renew).await.leases.into_iter().next().unwrap();
        Gateway { session, lease, fleet: self.fleet().await }
    }
}

/// One that counts as fresh whenever it arrives.
pub fn heartbeat(joined: Joined) -> Heartbeat {
    Heartbeat { sent_after: Duration::MAX, ..Heartbeat::first(joined) }
}

pub struct Gateway {
    pub session: Session,
    pub lease: Lease,
    /// The committee that it collects acknowledgements from.
    pub fleet: Fleet,
}

impl Gateway {
    /// The lease's `nth` stripe.
    pub fn stripe(&self, nth: u32) -> StripeId {
        StripeId { volume: VOLUME, number: self.lease.extent(nth).stripe(0) }
    }

    pub fn numbers(&self, stripes: &[u32]) -> StripeSet {
        stripes.iter().map(|&nth| self.stripe(nth).number).collect()
    }

    /// With the least that makes a quorum.
    pub fn certify(&self, serial: u64, nth: u32) -> Certify {
        self.certify_root(serial, nth, ENCRYPTED)
    }

    pub fn certify_root(&self, serial: u64, nth: u32, root: Root) -> Certify {
        self.certify_stripe(
            serial,
            Stripe { id: self.stripe(nth), root, data_len: 9, manifest_len: 0 },
        )
    }

    pub fn certify_stripe(&self, serial: u64, stripe: Stripe) -> Certify {
        let Gateway { session, fleet, .. } = self;
        let assignments =
            (0..).map(Shard).zip(fleet.assignments(VOLUME)).take(fleet.code.quorum().to_write());
        let key = AckKey::new(&SECRET);
        let acks = assignments.map(|(shard, assignment)| {
            key.vouch(assignment.holder, fleet.epoch, &stripe, vec![shard])
        });
        let upload = UploadId { session: *session, serial };
        Certify { upload, stripe, epoch: fleet.epoch, acks: acks.collect() }
    }

    pub fn record(&self, serial: u64, id: ContentId, stripes: &[u32]) -> Idempotent<CommitBlob> {
        self.record_with(self.certify(serial, *stripes.last().unwrap()), id, stripes)
    }

    pub fn record_with(
        &self,
        last: Certify,
        id: ContentId,
        stripes: &[u32],
    ) -> Idempotent<CommitBlob> {
        let stripes = stripes.iter().map(|&nth| self.stripe(nth)).collect();
        let source = Some(Source {
            uncertified: vec![],
            stripes,
            upload: last.upload,
            multipart: None,
            last,
            duplicate: protocol::catalog::Duplicate::Readable,
            checked: None,
        });
        Idempotent::new(CommitBlob { id, source, reference: Reference::Hold("editor".into()) })
    }

    /// A renewal that keeps the lease, and says nothing of uploads.
    pub fn renew(&self) -> Renew {
        let (session, leases) = (self.session, vec![(self.lease, 0)]);
        Renew {
            session,
            leases,
            wanted: vec![],
            uploads: vec![],
            next_upload: 0,
            unreachable: [].into(),
        }
    }
}
