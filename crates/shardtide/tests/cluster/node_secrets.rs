//! What somebody gets who has all the files of a node, working or retired.

use std::{
    collections::BTreeSet,
    fs,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use erasure::WorkerPool;
use futures::{StreamExt, future::join_all, stream};
use protocol::{
    AckKey, Axis, Call, Code, CommitNumber, Epoch, Incarnation, Many, Marks, NodeId, RpcError,
    Sealed, Secret, Secrets, Shard,
    edits::CopyEdits,
    fixity::SyncScrubs,
    fleet::Profile,
    repair_turns::{EndRepairTurn, TakeRepairTurn},
    report::NodeState,
    to_coordinator::{Describe, GetNewStripes, GetRoster, Heartbeat, Join},
    to_node::*,
    to_survivor::{AddUp, Decode, DecodeChecksums, Deliver, GetLatePeers},
};
use reqwest::Method;
use tokio::{net::TcpListener, runtime::Runtime};
use wire::{Error, Network, Router};

use crate::harness::{
    Blob, Cluster, FOREVER, Running, SMALL, eventually, files, nodes, shell, wait_for,
};

fn config_of(cluster: &Cluster, name: &str) -> toml::Table {
    let path = cluster.path(&format!("cluster/config/{name}.toml"));
    fs::read_to_string(path).unwrap().parse().unwrap()
}

/// The file that the node's configuration names.
fn secret_file_of(cluster: &Cluster, name: &str) -> String {
    fs::read_to_string(config_of(cluster, name)["secret-file"].as_str().unwrap()).unwrap()
}

fn secret_of(cluster: &Cluster, name: &str) -> Secrets {
    secret_file_of(cluster, name).parse().unwrap()
}

/// The kinds of call that get as far as the server's table of handlers. Each has a connection of its
/// own, so that no refusal hides another.
fn open_kinds(runtime: &Runtime, secrets: &Secrets, address: &str) -> BTreeSet<u16> {
    let knock = async |kind| loop {
        match Network::new(secrets).peer(address).knock(kind).await {
            Err(Error::Unreachable(_)) => {}
            Err(Error::Refused(why)) => {
                let closed = ["doesn't open this call", "not known as a working node"];
                break (!closed.iter().any(|it| why.to_string().contains(it))).then_some(kind);
            }
            Ok(()) => break Some(kind),
        }
    };
    let knocks = stream::iter(0..protocol::KINDS).map(knock).buffer_unordered(256);
    let all = async { tokio::time::timeout(FOREVER, knocks.collect::<Vec<_>>()).await };
    runtime.block_on(all).unwrap().into_iter().flatten().collect()
}

/// Whether this node gives a sliver of the stripe to the holder of that secret.
fn gives(runtime: &Runtime, peer: &wire::Peer, stripe: protocol::Stripe) -> bool {
    let wanted = vec![(stripe, (0..4).map(Shard).collect())];
    let call = Handoff(Fetch { portion: Portion::Primary, wanted });
    runtime.block_on(peer.exchange(&call, vec![])).is_ok_and(|(_, body)| !body.is_empty())
}

fn retire_node_0(cluster: &Cluster) {
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.await_state(&nodes(0..1), NodeState::Retired);
}

/// A node whose secret still worked would run for ever.
fn its_secret_has_ended(cluster: &Cluster, name: &str) {
    let log = cluster.path("refused.log");
    let mut command = cluster.command(&format!("node --config cluster/config/{name}.toml"));
    let mut node = Running::of(command.stderr(fs::File::create(&log).unwrap()));
    let status = wait_for("it is refused", || node.0.try_wait().unwrap());
    let said = fs::read_to_string(log).unwrap();
    assert!(status.code() == Some(1) && said.contains("secret has ended"), "{status}: {said}");
}

fn has_slivers(cluster: &Cluster, name: &str) -> bool {
    cluster.node(name).stored_bytes > 0
}

#[test]
fn a_nodes_files_open_only_a_nodes_calls_and_a_retired_ones_only_its_farewell() {
    let (cluster, runtime) = (Cluster::up(SMALL), Runtime::new().unwrap());
    let blob = Blob::random(100_000);
    let stripe = cluster.put(&blob).certificate.stripes[0].stripe;
    let (retired, working) = (secret_of(&cluster, "node-0"), secret_of(&cluster, "node-1"));
    let victim = cluster.node("node-2").address;
    let held_open = Network::new(&retired).peer(&victim);
    eventually("a working node reads slivers", || gives(&runtime, &held_open, stripe));
    retire_node_0(&cluster);
    eventually("a retired one reads none", || !gives(&runtime, &held_open, stripe));

    let (join, listing) = (cluster.secret(), cluster.listing());
    for name in ["node-0", "node-1"] {
        let data = files(&cluster.path(&format!("cluster/data/{name}")));
        let mut all = Vec::from_iter(data.iter().filter_map(|path| fs::read(path).ok()));
        all.push(fs::read(cluster.path(&format!("cluster/logs/{name}.log"))).unwrap());
        all.push(config_of(&cluster, name).to_string().into());
        all.push(secret_file_of(&cluster, name).into());
        let raw = join.parse::<Secrets>().unwrap().current().0;
        for secret in [join.as_bytes(), &raw, listing.token.as_bytes(), b"://"] {
            assert!(!all.iter().any(|file| file.windows(secret.len()).any(|it| it == secret)));
        }

        let config = format!("--config cluster/config/{name}.toml");
        for command in ["token create thief --role admin", "secret node new new"] {
            cluster.run(&format!("{command} {config}")).fails(1, "is a node's secret");
        }
        let join = format!("--secret-file cluster/config/{name}.secret --coordinators");
        let gateway = format!("gateway {join} {}", cluster.coordinator());
        cluster.run(&gateway).fails(1, "is a node's secret");
        cluster.run(&format!("node {config} --name new --data-dir new")).fails(1, "the secret of");
        for line in secret_file_of(&cluster, name).lines() {
            let request = cluster.anonymous(Method::GET, &blob.path());
            let answer = request.bearer_auth(line.split_once(' ').unwrap().1).send().unwrap();
            assert_eq!(answer.status(), 401);
        }
    }

    let farewell = BTreeSet::from([Join::KIND, Heartbeat::KIND]);
    let healing = BTreeSet::from([
        GetRoster::KIND,
        Describe::KIND,
        GetNewStripes::KIND,
        SyncScrubs::KIND,
        CopyEdits::KIND,
        protocol::edits::CopyUnsaved::KIND,
        protocol::handed_edits::FindRows::KIND,
        TakeRepairTurn::KIND,
        EndRepairTurn::KIND,
        protocol::processes::Register::KIND,
    ]);
    assert_eq!(open_kinds(&runtime, &working, &cluster.coordinator()), &farewell | &healing);
    assert_eq!(open_kinds(&runtime, &retired, &cluster.coordinator()), farewell);
    let reads = [Handoff::KIND, FetchForDecode::KIND, Many::<Symbols>::KIND, AddUp::KIND];
    let others =
        [Many::<InventoryQuery>::KIND, Decode::KIND, Deliver::KIND, Probe::KIND, Echo::KIND];
    let checks = [DescribeHeld::KIND, Recheck::KIND, DecodeChecksums::KIND, GetLatePeers::KIND];
    let repair = BTreeSet::from_iter(
        reads
            .into_iter()
            .chain(others)
            .chain(checks)
            .chain([protocol::handed_edits::HandOnEdits::KIND]),
    );
    assert_eq!(open_kinds(&runtime, &working, &victim), repair);
    // Also at a node that has restarted, and knows nothing.
    for restarts in [false, true] {
        if restarts {
            cluster.kill(&nodes(2..3));
            cluster.start(&nodes(2..3));
        }
        assert_eq!(open_kinds(&runtime, &retired, &victim), BTreeSet::new());
    }

    let (epoch, lost, silent) = (Epoch(2), Default::default(), Default::default());
    let decode = Decode {
        epoch,
        stripe,
        caller: NodeId(99),
        address: String::new(),
        wanted: vec![],
        lost,
        silent,
    };
    let refusal = runtime.block_on(Network::new(&working).peer(&victim).call(&decode));
    assert!(refusal.unwrap_err().to_string().contains("another node's name"));
    cluster.put(&Blob::random(1000));
    cluster.read_back(&[blob]);
}

#[test]
fn a_node_that_has_lost_the_coordinators_soon_serves_no_peer() {
    let (cluster, runtime) = (Cluster::up(SMALL), Runtime::new().unwrap());
    let stripe = cluster.put(&Blob::random(100_000)).certificate.stripes[0].stripe;
    let peer = Network::new(&secret_of(&cluster, "node-0")).peer(&cluster.node("node-2").address);
    eventually("it is served", || gives(&runtime, &peer, stripe));
    let coordinator = ["coordinator-0".to_owned()];
    cluster.kill(&coordinator);
    eventually("it is refused", || !gives(&runtime, &peer, stripe));
    cluster.start(&coordinator);
    eventually("it is served again", || gives(&runtime, &peer, stripe));
}

#[test]
fn a_node_that_forges_its_marks_and_acknowledgements_stops_no_upload_and_no_denial() {
    let (cluster, runtime) = (Cluster::unstarted(), Runtime::new().unwrap());
    cluster.local(&format!("up --detach --dead-after 10m {SMALL}")).ok();
    let status = cluster.status();
    let node = NodeId(status.nodes.iter().position(|it| it.name == "node-0").unwrap() as u32);
    cluster.kill(&nodes(0..1));

    let made_up = || Marks::from_iter([CommitNumber(u64::MAX / 4)]);
    let asked = Arc::new(AtomicUsize::new(0));
    let router = Router::new(asked.clone())
        .call(move |_, _: StoreMark| async move {
            Ok(protocol::StoredMark::new(made_up(), Default::default()))
        })
        .call(move |_, _: GetMarks| async move { Ok(made_up()) })
        .call(move |asked, put: Put| async move {
            asked.fetch_add(1, Relaxed);
            let key = AckKey::new(&Secret([7; 32]));
            Ok::<_, RpcError>(key.vouch(node, put.epoch, &put.stripe, put.sent))
        });
    let network = Network::new(&secret_of(&cluster, "node-0"));
    let listener = runtime.block_on(TcpListener::bind(cluster.node("node-0").address)).unwrap();
    runtime.spawn(async move { network.serve(listener, router.build()).await });

    eventually("it has been asked often", || {
        assert_eq!(cluster.try_put(&Blob::random(1000)).unwrap().status(), 201);
        assert_eq!(cluster.get(&Blob::random(1000)).status(), 404);
        asked.load(Relaxed) >= 20
    });
}

#[test]
fn a_node_that_retires_while_it_is_off_cleans_up_and_can_be_taken_back() {
    let cluster = Cluster::up(SMALL);
    let blobs = cluster.fill();
    eventually("it has slivers", || has_slivers(&cluster, "node-0"));
    cluster.kill(&nodes(0..1));
    cluster.add(1);
    cluster.await_state(&nodes(0..1), NodeState::Dead);
    eventually("it is replaced", || {
        cluster.change();
        cluster.run("status").ok().contains("Retire node-0")
    });
    cluster.operate("retire node-0").ok();
    cluster.await_state(&nodes(0..1), NodeState::Retired);
    assert_eq!(cluster.status().secret_warnings, [""; 0]);

    cluster.start(&nodes(0..1));
    eventually("it has cleaned up", || !has_slivers(&cluster, "node-0"));
    cluster.operate("retire --undo node-0").ok();
    cluster.operate("retire node-1").ok();
    cluster.await_state(&nodes(0..1), NodeState::Joining);
    cluster.change();
    cluster.await_healed(&blobs);
    eventually("it has slivers again", || has_slivers(&cluster, "node-0"));
}

#[test]
fn a_rebuild_without_a_backup_revives_no_retired_nodes_secret() {
    let cluster = Cluster::up(SMALL);
    cluster.fill();
    retire_node_0(&cluster);
    let stay = nodes(1..5);
    let addresses = Vec::from_iter(stay.iter().map(|it| cluster.node(it).address)).join(",");
    let serial = secret_of(&cluster, "node-0").pass().unwrap().node.serial;
    let written = protocol::encoding::encode(&serial);
    eventually("the nodes have written it down", || {
        stay.iter().all(|name| {
            let identity = fs::read(cluster.path(&format!("cluster/data/{name}/identity-0")));
            identity.unwrap().windows(written.len()).any(|it| it == written)
        })
    });
    cluster.kill(&cluster.names());
    shell(&cluster, "rm -r cluster/ledger/* cluster/data/node-0/*");

    let start = |name| {
        Running::of(&mut cluster.command(&format!("node --config cluster/config/{name}.toml")))
    };
    let _nodes = Vec::from_iter(stay.iter().map(start));
    let flags = format!("--secret-file cluster/secret --nodes {addresses} --abandon-fragments");
    eventually("it is rebuilt", || {
        cluster
            .run(&format!("ledger rebuild --ledger sqlite://cluster/ledger/ledger.db {flags}"))
            .code
            == 0
    });
    cluster.start(&["coordinator-0".into()]);
    its_secret_has_ended(&cluster, "node-0");
}

#[test]
fn nor_does_one_that_follows_the_retirement_at_once() {
    let cluster = Cluster::up(SMALL);
    cluster.fill();
    let (stay, spare) = (nodes(0..4), cluster.add(1));
    cluster.await_state(&spare, NodeState::Joining);
    let addresses = Vec::from_iter(stay.iter().map(|it| cluster.node(it).address)).join(",");
    let everybody = cluster.names();
    // The gateway gives slow nodes only 5 s, and says so if that wasn't enough.
    let log = || fs::read_to_string(cluster.path("cluster/logs/gateway-0.log")).unwrap();
    let warnings = || log().matches("a rebuild may miss it").count();
    eventually("it is retired with no warning", || {
        let before = warnings();
        cluster.operate("retire node-4").ok();
        warnings() == before
    });
    cluster.kill(&everybody);
    shell(&cluster, "rm -r cluster/ledger/* cluster/data/node-4/*");

    let start = |name| {
        Running::of(&mut cluster.command(&format!("node --config cluster/config/{name}.toml")))
    };
    let _nodes = Vec::from_iter(stay.iter().map(start));
    let flags = format!("--secret-file cluster/secret --nodes {addresses} --abandon-fragments");
    let rebuild = format!("ledger rebuild --ledger sqlite://cluster/ledger/ledger.db {flags}");
    eventually("it is rebuilt", || cluster.run(&rebuild).code == 0);
    cluster.start(&["coordinator-0".into()]);
    its_secret_has_ended(&cluster, "node-4");
}

#[test]
fn a_node_can_be_retired_while_too_few_are_up_to_store_that() {
    let cluster = Cluster::up(SMALL);
    let spare = cluster.add(1);
    cluster.await_state(&spare, NodeState::Joining);
    cluster.freeze(&nodes(0..2));
    cluster.add(2);
    cluster.await_state(&nodes(5..7), NodeState::Joining);
    cluster.run("retire node-4").fails(75, "has taken effect");
    cluster.await_state(&spare, NodeState::Retired);
    cluster.thaw(&nodes(0..2));
    cluster.operate("retire node-4").ok();
}

#[test]
fn a_node_that_a_rebuild_has_left_out_is_named_and_can_be_retired() {
    let cluster = Cluster::up("--nodes 5 --shards 4 --tolerate 1");
    cluster.fill();
    let stay = nodes(1..5);
    let addresses = Vec::from_iter(stay.iter().map(|it| cluster.node(it).address)).join(",");
    let stop = Vec::from_iter(nodes(0..5).into_iter().chain(["coordinator-0".into()]));
    cluster.kill(&stop);
    shell(&cluster, "rm -r cluster/data/node-0/*");
    let start = |name| {
        Running::of(&mut cluster.command(&format!("node --config cluster/config/{name}.toml")))
    };
    let _nodes = Vec::from_iter(stay.iter().map(start));
    let flags =
        format!("--secret-file cluster/secret --nodes {addresses} --abandon-fragments --scan");
    let rebuild = format!("ledger rebuild --ledger sqlite://cluster/ledger/ledger.db {flags}");
    eventually("it is rebuilt", || cluster.run(&rebuild).code == 0);
    cluster.start(&["coordinator-0".into()]);

    eventually("it is named", || cluster.run("status").stdout.contains("left out node-0"));
    eventually("it is retired", || {
        cluster.run("retire node-0");
        cluster.status().left_out.is_empty()
    });
    its_secret_has_ended(&cluster, "node-0");
}

#[test]
fn a_fleet_whose_nodes_have_the_join_secret_is_told_so_and_moves_over_with_no_failed_request() {
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2"));
    let is_ready =
        || cluster.status().nodes.iter().all(|it| it.unready_slices == 0 && it.fault.is_none());
    cluster.terminate(&nodes(0..4));
    let as_before = |name| {
        let flags = format!("--config cluster/config/{name}.toml --secret-file cluster/secret");
        let running = Running::of(&mut cluster.command(&format!("node {flags}")));
        // So that the secret which it moves to is one that nobody has heard of.
        fs::remove_file(cluster.path(&format!("cluster/config/{name}.secret"))).unwrap();
        running
    };
    let running = nodes(0..4).into_iter().map(as_before).collect::<Vec<_>>();
    let warned_of = |name: &str| cluster.status().secret_warnings.concat().contains(name);
    eventually("they have joined", || nodes(0..4).iter().all(|it| warned_of(it)) && is_ready());
    assert!(cluster.run("status").ok().contains("Warning: The join secret"));

    let mut blobs = cluster.fill();
    cluster.under_load(&mut blobs, |traffic| {
        for (name, process) in nodes(0..4).into_iter().zip(running) {
            drop(process);
            traffic.go_on();
            cluster.start(std::slice::from_ref(&name));
            eventually("it has moved", || !warned_of(&name) && is_ready());
            traffic.go_on();
        }
    });
    assert_eq!(cluster.status().secret_warnings, [""; 0]);
    cluster.await_healed(&blobs);
}

#[test]
fn one_working_nodes_secret_loses_no_blob_in_a_change() {
    let code = Code::grid(12, 1, 3).unwrap();
    let shape = "--code grid --grid-column 3 --nodes 3 --shards 12 --tolerate 1";
    let cluster = Cluster::up(&format!("{shape} --dead-after 10m"));
    let blob = Blob::random(100_000);
    let right = cluster.put(&blob).certificate.stripes[0].stripe;
    let (leavers, runtime) = (nodes(0..3), Runtime::new().unwrap());
    let newcomers = cluster.replace(&leavers);
    // A real copy takes days. Here the sources are stopped, so that the forger surely comes first.
    cluster.kill(&leavers);
    cluster.operate("epoch advance").ok();

    let stolen =
        fs::read_to_string(cluster.path(&format!("cluster/config/{}.secret", newcomers[0])));
    let network = Network::new(&stolen.unwrap().parse::<Secrets>().unwrap());
    let other = Sealed::new(vec![7; 1000], None);
    let as_long = [vec![7; right.tree_range().end].into()];
    for (stripe, payload) in [(other.named(right.id), other.payload()), (right, &as_long)] {
        let shards = Vec::from_iter((0..12).map(Shard));
        let lists = Vec::from_iter(
            shards.iter().map(|&shard| vec![(Axis::Primary, stripe.sliver_on(code, shard))]),
        );
        let body = stripe.layout(code).encode(&stripe.root.0, payload, &lists, WorkerPool::ALONE);
        let call = Deliver { stripe, shards };
        for name in &newcomers {
            let peer = network.peer(&cluster.node(name).address);
            eventually("it is taken, or refused for good", || {
                let answer = runtime.block_on(peer.exchange(&call, vec![body.concat().into()]));
                matches!(answer, Ok(_) | Err(Error::Refused(RpcError::Invalid(_))))
            });
        }
    }
    cluster.start(&leavers);
    cluster.await_finish();
    cluster.await_state(&leavers, NodeState::Retired);

    assert_eq!(cluster.get(&blob).status(), 200, "the blob is gone");
    cluster.read_back(&[blob]);
}

#[test]
fn a_retired_nodes_flood_stops_no_upload() {
    let (cluster, runtime) = (Cluster::up(SMALL), Runtime::new().unwrap());
    let stripe = cluster.put(&Blob::random(1000)).certificate.stripes[0].stripe;
    retire_node_0(&cluster);
    let (secrets, status) = (secret_of(&cluster, "node-0"), cluster.status());
    let working = status.nodes.iter().filter(|it| it.state != NodeState::Retired);
    let victims = working.map(|it| it.address.clone()).chain([cluster.coordinator()]);
    let join = Arc::new(Join {
        profile: Profile {
            name: "node-0".into(),
            address: cluster.node("node-1").address,
            domain: String::new(),
            capacity: u64::MAX,
        },
        incarnation: Incarnation(0),
        high_water_mark: None,
        stored_bytes: 0,
        process: 0,
        seal: None,
        earlier_mark: None,
        disk: None,
        newest_version: protocol::ClusterVersion::newest(),
        drive: None,
    });
    let joins = Arc::new(AtomicUsize::new(0));
    for victim in victims.flat_map(|it| vec![it; 16]) {
        let (peer, join, joins) =
            (Network::new(&secrets).peer(&victim), join.clone(), joins.clone());
        let deliver = Deliver { stripe, shards: vec![Shard(0)] };
        runtime.spawn(async move {
            loop {
                let calls = (0..8).map(|_| peer.exchange(&*join, vec![vec![0; 8000].into()]));
                let answers = join_all(calls).await;
                joins.fetch_add(answers.iter().flatten().count(), Relaxed);
                assert!(peer.call(&deliver).await.is_err());
                // A link that is down refuses at once.
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        });
    }
    let (mut blobs, before) = (vec![], status.nodes.len());
    eventually("it has flooded many uploads", || {
        blobs.push(Blob::random(100_000));
        assert_eq!(cluster.try_put(blobs.last().unwrap()).unwrap().status(), 201);
        blobs.len() >= 20 && joins.load(Relaxed) >= 2000
    });
    cluster.read_back(&blobs);
    assert_eq!(cluster.status().nodes.len(), before);
    assert_eq!(cluster.node("node-0").state, NodeState::Retired);
}

#[test]
fn a_token_that_the_join_secret_has_made_is_on_the_nodes_when_it_is_printed() {
    let cluster = Cluster::up(SMALL);
    let flags = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    for name in ["first-of-three", "second-of-three", "third-of-three"] {
        cluster.run(&format!("token create {name} {flags}")).ok();
        let has_it = |node: &&String| {
            let rows = crate::encryption::recorded_rows(&cluster, node);
            rows.iter().any(|row| row.windows(name.len()).any(|it| it == name.as_bytes()))
        };
        assert!(nodes(0..4).iter().filter(has_it).count() >= 3, "too few nodes have {name}");
    }
    // It is the way in when all else has failed.
    cluster.kill(&nodes(0..4));
    let made = cluster.run(&format!("token create last {flags}"));
    assert!(made.code == 0 && made.stderr.contains("only the ledger has"), "{}", made.stderr);
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    #[test]
    fn a_node_with_nothing_to_repair_reads_no_other_nodes_slivers() {
        let (cluster, runtime) = (Cluster::up(SMALL), Runtime::new().unwrap());
        let stripe = cluster.put(&Blob::random(100_000)).certificate.stripes[0].stripe;
        let victim =
            Network::new(&secret_of(&cluster, "node-0")).peer(&cluster.node("node-2").address);
        let is_given = (0..600).any(|_| {
            std::thread::sleep(Duration::from_millis(100));
            gives(&runtime, &victim, stripe)
        });
        expect_failure("node-reads-all", "it has read one", || {
            assert!(!is_given, "it has read one")
        });
    }
}
