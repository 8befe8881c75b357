//! A coordinator and four nodes in this process, and a member that may send them anything.

use std::{
    any::type_name,
    hash::{DefaultHasher, Hash, Hasher},
    panic,
    sync::{
        Once,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use erasure::WorkerPool;
use protocol::{
    Call, Code, RpcError, Secrets,
    catalog::{self, Edit},
    fleet::Settings,
    to_coordinator::{Advance, Attest, CheckMarks, GetStatus, Heartbeat, Join, Renew, Vouched},
    to_node::{Put, StoreMark},
    to_survivor::{AddUp, Decode, DecodeChecksums},
};
use tempfile::TempDir;
use tokio::{
    net::TcpListener,
    runtime::{Builder, Runtime},
    time::timeout,
};
use tokio_util::sync::CancellationToken;
use wire::{Network, Peer, head};

use crate::{each_call, seeds};

/// Some calls wait by design. They are left to go on, and a later check counts their panics.
const ANSWER_WITHIN: Duration = Duration::from_millis(50);
/// These wait for their node's ticks before they do their work.
const IN_STEP: [u16; 3] = [AddUp::KIND, Decode::KIND, DecodeChecksums::KIND];

/// Servers catch their handlers' panics, so only a hook sees them all.
static PANICS: AtomicUsize = AtomicUsize::new(0);

pub struct Rig {
    pub coordinator: Peer,
    /// The node that holds shard 0.
    pub node: Peer,
    code: Code,
    panics_before: usize,
    runtime: Runtime,
    _dir: TempDir,
}

impl Rig {
    /// The cluster has a committee, and an open lease for the seeds' session.
    pub fn start() -> Rig {
        Rig::start_with(Code::red_stuff(4, 1).unwrap())
    }

    pub fn start_with(code: Code) -> Rig {
        count_panics();
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let dir = TempDir::with_prefix("shardtide-fuzz-").unwrap();
        let (coordinator, node) = runtime.block_on(found(&dir, code));
        let rig = Rig {
            coordinator,
            node,
            code,
            panics_before: PANICS.load(Relaxed),
            runtime,
            _dir: dir,
        };
        rig.call(&rig.coordinator, &Advance::default()).unwrap();
        let renew = Renew { leases: vec![], ..seeds::renew() };
        while rig.call(&rig.coordinator, &renew).is_err() {
            std::thread::sleep(ANSWER_WITHIN);
        }
        rig
    }

    pub fn call<C: Call>(&self, to: &Peer, call: &C) -> Result<C::Reply, RpcError> {
        self.send(to, call, self.body(call))
    }

    pub fn send<C: Call>(&self, to: &Peer, call: &C, body: Vec<u8>) -> Result<C::Reply, RpcError> {
        Ok(self.runtime.block_on(to.exchange(call, vec![body.into()]))?.0)
    }

    /// Slivers that pass their checksums for a small `Put`, and otherwise zeros that are enough for
    /// any of the seeds.
    pub fn body<C: Call>(&self, call: &C) -> Vec<u8> {
        let (code, zeros) = (self.code, vec![0; 1 << 14]);
        let slivers = |Put { stripe, sent, .. }| {
            let payload = zeros.get(..stripe.tree_range().end).filter(|it| !it.is_empty())?;
            let is_sane = sent.is_sorted_by(|a, b| a < b)
                && sent.iter().all(|shard| shard.index() < code.shards());
            let of = |&axis| sent.iter().map(move |&it| vec![(axis, stripe.sliver_on(code, it))]);
            let lists = is_sane.then(|| Vec::from_iter(code.axes().iter().flat_map(of)))?;
            Some(stripe.layout(code).encode(&stripe.root.0, payload, &lists, WorkerPool::ALONE))
        };
        let put = (C::KIND == Put::KIND).then(|| head::decode(&head::encode(call)).ok());
        put.flatten().and_then(slivers).map_or_else(|| zeros.clone(), |made| made.concat())
    }

    /// Makes the call that these bytes spell, if they do: a role, a kind and a head.
    /// Panics if any server has, and gives the reply's head if one came in time.
    pub fn offer(&self, input: &[u8]) -> Option<Vec<u8>> {
        let [role, low, high, head @ ..] = input else { return None };
        let kind = u16::from_le_bytes([*low, *high]);
        let head = &with_its_own_key(kind, head);
        let is_in_step = *role != b'c' && IN_STEP.contains(&kind);
        let time = if is_in_step { Duration::from_secs(1) } else { ANSWER_WITHIN };
        macro_rules! dispatch {
            ($($to:ident: $($call:ty),*;)*) => {$($(
                if (*role, kind) == (stringify!($to).as_bytes()[0], <$call>::KIND) {
                    return self.offer_as::<$call>(&self.$to, head, time);
                }
            )*)*};
        }
        if !claims_a_later_commit(kind, head) && !names_a_real_address(kind, head) {
            each_call!(dispatch);
        }
        None
    }

    fn offer_as<C: Call>(&self, to: &Peer, head: &[u8], time: Duration) -> Option<Vec<u8>> {
        let call: C = head::decode(head).ok()?;
        let body = vec![self.body(&call).into()];
        let exchange = async { timeout(time, to.exchange(&call, body)).await };
        let answer = self.runtime.block_on(exchange);
        assert_eq!(PANICS.load(Relaxed), self.panics_before, "a server has panicked");
        let reply = answer.ok()?.map(|(reply, _)| reply).map_err(RpcError::from);
        if let Err(RpcError::Invalid(why)) = &reply {
            let unread = [&format!("not a {}", type_name::<C>()), "the reply can't be read"];
            assert!(!unread.iter().any(|it| why.starts_with(it)), "{}: {why}", type_name::<C>());
        }
        Some(head::encode(&reply))
    }

    /// Panics unless the ledger still commits, the node still answers, and nothing has panicked.
    pub fn assert_sound(&self) {
        self.call(&self.coordinator, &GetStatus).unwrap();
        self.call(&self.node, &protocol::Many(vec![seeds::inventory_query()])).unwrap();
        assert_eq!(PANICS.load(Relaxed), self.panics_before, "a server has panicked");
    }
}

/// Any member can stop the ledger by that, as rule 6 means it to, and no later call would get far.
fn claims_a_later_commit(kind: u16, head: &[u8]) -> bool {
    let commit_number = match kind {
        Join::KIND => {
            head::decode(head).ok().and_then(|j: Join| Some(j.high_water_mark?.commit_number))
        }
        Heartbeat::KIND => head::decode(head).ok().and_then(|it: Heartbeat| it.all_seen().max()),
        StoreMark::KIND => head::decode(head).ok().map(|it: StoreMark| it.mark.commit_number),
        Attest::KIND => head::decode(head)
            .ok()
            .and_then(|it: Attest| it.marks.iter().chain([it.commit_number]).max()),
        CheckMarks::KIND => {
            head::decode(head).ok().and_then(|it: CheckMarks| it.node_marks.marks.iter().max())
        }
        Vouched::<catalog::GetObject>::KIND => head::decode(head)
            .ok()
            .and_then(|it: Vouched<catalog::GetObject>| it.node_marks.marks.iter().max()),
        _ => None,
    };
    commit_number.is_some_and(|commit_number| commit_number.0 > 0)
}

/// A node that joins is probed, and a survivor fetches from the addresses that it is given. No test
/// may call out to wherever a mutation points.
fn names_a_real_address(kind: u16, head: &[u8]) -> bool {
    let is_real = |address: &String| address.contains(':');
    kind == Join::KIND && head::decode(head).is_ok_and(|it: Join| is_real(&it.profile.address))
        || kind == AddUp::KIND
            && head::decode(head).is_ok_and(|it: AddUp| it.addresses.values().any(is_real))
}

/// A mutated edit that kept its seed's idempotency key would be taken for a retry, and never
/// carried out.
fn with_its_own_key(kind: u16, head: &[u8]) -> Vec<u8> {
    let mut hasher = DefaultHasher::new();
    (kind, head).hash(&mut hasher);
    let mut head = head.to_vec();
    if (catalog::CommitBlob::KIND..catalog::GetReferences::KIND).contains(&kind)
        && let Some(idempotency_key) = head.first_chunk_mut()
    {
        *idempotency_key = hasher.finish().to_le_bytes();
    }
    head
}

fn count_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let report = panic::take_hook();
        panic::set_hook(Box::new(move |panic| {
            let on_a_server = tokio::runtime::Handle::try_current().is_ok();
            PANICS.fetch_add(usize::from(on_a_server), Relaxed);
            report(panic);
        }));
    });
}

async fn found(dir: &TempDir, code: Code) -> (Peer, Peer) {
    let secrets = Secrets::from(seeds::SECRET);
    let (network, stop) = (Network::new(&secrets), CancellationToken::new());
    let listen = async || {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        (listener.local_addr().unwrap().to_string(), listener)
    };
    let config = coordinator::Config {
        ledger: format!("sqlite://{}/ledger", dir.path().display()),
        code,
        settings: Settings {
            repair_rate: Some(1 << 40),
            dead_after: Duration::from_secs(3600),
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        },
    };
    let (coordinator, listener) = listen().await;
    let opened = coordinator::Coordinator::open(config, &secrets, network.clone()).await.unwrap();
    tokio::spawn(opened.run(listener, stop.clone()));

    let mut addresses = vec![];
    for name in ["node-a", "node-b", "node-c", "node-d"] {
        let (address, listener) = listen().await;
        addresses.push(address.clone());
        let config = node::Config {
            disk_kind: None,
            name: name.into(),
            data_dir: dir.path().join(name),
            address,
            domain: name.into(),
            capacity: Some(1 << 40),
            coordinators: vec![coordinator.clone()],
        };
        let node = node::Node::open(config, &secrets, network.clone()).unwrap();
        tokio::spawn(node.clone().run(listener, stop.clone()));
        node.wait_until_joined().await;
    }
    (network.peer(&coordinator), network.peer(&addresses[0]))
}
