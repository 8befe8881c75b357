//! A real coordinator, and callers that speak for nodes and gateways.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use coordinator::{Config, Coordinator};
use futures::{StreamExt, TryStreamExt, stream};
use protocol::{
    AckKey, Call, Code, ContentId, Incarnation, Lease, NodeId, Root, Secret, Secrets, Session,
    Shard, Stripe, StripeId, UploadId,
    catalog::{CommitBlob, Idempotent, Reference, Source},
    fleet::{Fleet, Profile, Settings},
    to_coordinator::*,
    to_node::Probe,
};
use tokio::net::TcpListener;
use tokio_util::sync::{CancellationToken, DropGuard};
use wire::{Network, Peer, Router};

const SECRET: Secret = Secret([1; 32]);
pub const NODES: usize = 2000;

/// Each has a lease in every volume, so few of a transaction's stripes share one.
const GATEWAYS: u64 = 16;
const IN_FLIGHT: usize = 256;

/// Ends an upload, all of whose stripes but the last have been certified.
pub fn commit_blob(upload: &[Certify]) -> Idempotent<CommitBlob> {
    let stripes = upload.iter().map(|call| call.stripe.id).collect();
    let last = upload.last().expect("a blob has a stripe").clone();
    let source = Some(Source {
        uncertified: vec![],
        stripes,
        upload: upload[0].upload,
        multipart: None,
        last,
        duplicate: protocol::catalog::Duplicate::Unexamined,
        checked: None,
    });
    Idempotent::new(CommitBlob {
        id: ContentId(rand::random()),
        source,
        reference: Reference::Hold("editor".into()),
    })
}

/// The median and the 99th percentile.
pub fn spread(mut times: Vec<Duration>) -> String {
    times.sort_unstable();
    format!("{:.2?} / {:.2?}", times[times.len() / 2], times[times.len() * 99 / 100])
}

pub fn load_average() -> String {
    let load = std::fs::read_to_string("/proc/loadavg").unwrap_or_default();
    load.split(' ').next().unwrap_or_default().into()
}

/// A coordinator, and a way to call it.
pub struct Bench {
    pub peer: Peer,
    _running: DropGuard,
}

impl Bench {
    pub async fn start(url: &str) -> Result<Bench> {
        let (secrets, dead_after) = (Secrets::from(SECRET), Duration::from_secs(3600));
        let settings = Settings {
            repair_rate: Some(50_000_000),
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
        let config = Config { ledger: url.into(), code: Code::red_stuff(1000, 100)?, settings };
        let coordinator = Coordinator::open(config, &secrets, Network::new(&secrets)).await?;
        // After a failover the new primary has no standby of its own.
        coordinator.allow_unsafe_ledger();
        let (listener, stop) = (TcpListener::bind("127.0.0.1:0").await?, CancellationToken::new());
        let peer = Network::new(&secrets).peer(&listener.local_addr()?.to_string());
        tokio::spawn(coordinator.run(listener, stop.clone()));
        Ok(Bench { peer, _running: stop.drop_guard() })
    }

    pub async fn fleet(&self) -> Result<Fleet> {
        let view = self.peer.call(&Watch::WHOLE).await?;
        Ok(Fleet::clone(&view.and_then(|it| it.whole()).context("no view")?.fleet))
    }

    pub async fn join(&self, nodes: std::ops::Range<usize>) -> Result<()> {
        // A node that fails its probe is given no shards, so one server answers for them all.
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = &listener.local_addr()?.to_string();
        let router = Router::new(Arc::new(())).call(|_, _: Probe| async { Ok(()) }).build();
        tokio::spawn(async { Network::new(&SECRET.into()).serve(listener, router).await });
        let joins = stream::iter(nodes).map(async |n| {
            let (name, domain) = (format!("node-{n}"), format!("machine-{}", n / 2));
            let profile = Profile { name, address: address.clone(), domain, capacity: 60 << 40 };
            let mut join = Join {
                profile,
                incarnation: Incarnation(0),
                high_water_mark: None,
                stored_bytes: 0,
                process: 1,
                seal: None,
                earlier_mark: None,
                disk: None,
                newest_version: protocol::ClusterVersion::newest(),
                drive: None,
            };
            let joined = loop {
                match self.peer.call(&join).await? {
                    Ok(joined) => break joined,
                    Err(next) => join.incarnation = next,
                }
            };
            // It counts towards the rollback check even if a busy coordinator refuses it.
            self.peer.call(&Heartbeat::first(joined)).await.ok();
            anyhow::Ok(())
        });
        joins.buffered(IN_FLIGHT).try_collect().await
    }

    /// Leases numbers, and makes the calls that certify this many uploads, of so many stripes.
    pub async fn uploads(&self, count: u64, stripes: usize) -> Result<Vec<Vec<Certify>>> {
        let (fleet, key) = (self.fleet().await?, AckKey::new(&SECRET));
        let mut gateways = vec![];
        for session in (0..GATEWAYS).map(|_| Session(rand::random())) {
            let wanted = fleet.volumes().collect();
            let renew = Renew {
                session,
                leases: vec![],
                wanted,
                uploads: vec![],
                unreachable: [].into(),
                next_upload: 0,
            };
            let leases = self.peer.call(&renew).await?.leases.into_iter();
            gateways.push((session, leases.map(|l| (l, 0)).collect::<Vec<(Lease, u32)>>()));
        }
        let mut certify = |serial: u64| {
            let (session, leases) = &mut gateways[(serial % GATEWAYS) as usize];
            let drawn = rand::random_range(..leases.len());
            let (lease, taken) = &mut leases[drawn];
            let id = StripeId { volume: lease.volume, number: lease.extent(*taken).stripe(0) };
            *taken += 1;
            let data_len = Stripe::capacity(fleet.code) as u32;
            let stripe = Stripe { id, root: Root(rand::random()), data_len, manifest_len: 0 };
            let mut holders = BTreeMap::<NodeId, Vec<Shard>>::new();
            for (shard, assignment) in
                (0..fleet.code.quorum().to_write() as u16).zip(fleet.assignments(id.volume))
            {
                holders.entry(assignment.holder).or_default().push(Shard(shard));
            }
            let acks = holders.into_iter().map(|(n, s)| key.vouch(n, fleet.epoch, &stripe, s));
            let upload = UploadId { session: *session, serial };
            Certify { upload, stripe, epoch: fleet.epoch, acks: acks.collect() }
        };
        let upload = |serial| (0..stripes).map(|_| certify(serial)).collect();
        Ok((0..count).map(upload).collect())
    }

    /// Gives a new ledger its nodes and its first committee.
    pub async fn found(url: &str) -> Result<Fleet> {
        let founder = Bench::start(url).await?;
        founder.join(0..NODES).await?;
        founder.peer.call(&Advance::default()).await?;
        founder.fleet().await
    }

    /// Waits until it has passed the rollback check, for which enough nodes must have rejoined.
    pub async fn until_rollback_checked(&self) {
        while self.peer.call(&Lookup(ContentId([0; 32]))).await.is_err() {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    pub async fn time<C: Call>(&self, call: &C) -> Result<(Duration, C::Reply)> {
        let began = Instant::now();
        let reply = self.peer.call(call).await?;
        Ok((began.elapsed(), reply))
    }

    /// Certifies many stripes at once, and says how long that took.
    pub async fn flood(&self, calls: Vec<Certify>) -> Result<Duration> {
        let began = Instant::now();
        let certify = |call| {
            let peer = self.peer.clone();
            tokio::spawn(async move { peer.call(&call).await })
        };
        let verdicts = stream::iter(calls).map(certify).buffer_unordered(IN_FLIGHT);
        let verdicts: Vec<_> = verdicts.try_collect().await?;
        ensure!(verdicts.iter().all(|verdict| *verdict == Ok(Ok(()))));
        Ok(began.elapsed())
    }
}
