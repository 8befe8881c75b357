//! What somebody without the right token, or without the join secret, can get.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::TcpListener,
    os::unix::fs::PermissionsExt,
    path::Path,
    process::Stdio,
};

use ledger::testing::Postgres;
use protocol::{
    AckKey, Epoch, Incarnation, Lease, Sealed, Secret, Secrets, Session, Shard, StripeId,
    TokenHash, UploadId, Volume, encoding,
    fleet::Profile,
    to_coordinator::{Certify, Join, Renew, RetryReason, Watch},
    to_node::{Fetch, Portion, Put},
};
use wire::{Error, Network};

use crate::harness::{Blob, Cluster, Ran, Running, SMALL, eventually, files, shell};

#[test]
fn the_ledger_has_only_a_tokens_hash_and_every_gateway_hears_of_its_revocation() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 2 --coordinators 2"));
    let token = cluster.run("token create editor").ok().trim().to_owned();
    let stored = files(&cluster.path("cluster/ledger")).into_iter().map(|f| fs::read(f).unwrap());
    let stored = stored.collect::<Vec<_>>().concat();
    let has = |bytes: &[u8]| stored.windows(bytes.len()).any(|window| window == bytes);
    assert!(has(&encoding::encode(&TokenHash::of(&token))));
    assert!(!has(token.as_bytes()) && !has(&hex::decode(&token).unwrap()));

    let gateways = cluster.listing().gateways;
    let status = |gateway| cluster.run(&format!("status --endpoint {gateway} --token {token}"));
    gateways.iter().for_each(|gateway| drop(status(gateway).ok()));
    cluster.run("token revoke editor").ok();
    for gateway in &gateways {
        eventually("the token is refused", || status(gateway).stderr.contains("revoked"));
    }
}

#[test]
fn an_outsider_cannot_join_read_acknowledge_or_certify() {
    let cluster = Cluster::up(SMALL);
    let stripe = cluster.put(&Blob::random(1000)).certificate.stripes[0].stripe;
    let (coordinator, node) = (cluster.coordinator(), cluster.node("node-0").address);
    let (ours, theirs): (Secrets, _) = (cluster.secret().parse().unwrap(), Secret([7; 32]));

    tokio::runtime::Runtime::new().unwrap().block_on(async {
        // This outsider trusts the cluster, so any refusal is the cluster's.
        let trusting = format!("{} {}", theirs.reveal(), ours.current().reveal());
        let (member, outsider) = (Network::new(&ours), Network::new(&trusting.parse().unwrap()));
        let turned_away = |error| assert!(matches!(error, Some(Error::Unreachable(_))));
        let (epoch, shards) = (Epoch(1), || (0..4).map(Shard).collect::<Vec<_>>());

        let [name, address, domain] = ["x"; 3].map(String::from);
        let profile = Profile { name, address, domain, capacity: 1 << 40 };
        let join = Join {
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
        turned_away(outsider.peer(&coordinator).call(&join).await.err());

        let fetch = Fetch { portion: Portion::Primary, wanted: vec![(stripe, shards())] };
        turned_away(outsider.peer(&node).call(&fetch).await.err());
        assert!(!member.peer(&node).exchange(&fetch, vec![]).await.unwrap().1.is_empty());

        let put =
            Put { epoch, stripe, sent: vec![], sent_before: shards(), cluster: None, query: None };
        turned_away(outsider.peer(&node).call(&put).await.err());
        assert_eq!(member.peer(&node).call(&put).await.unwrap().shards.len(), 1);

        // Not even a member can pass an outsider's acknowledgements off.
        let (ledger, session, volume) = (member.peer(&coordinator), Session(1), Volume(0));
        let (leases, wanted) = (vec![], vec![volume]);
        let renew = Renew {
            session,
            leases,
            wanted,
            uploads: vec![],
            unreachable: [].into(),
            next_upload: 0,
        };
        let lease: Lease = ledger.call(&renew).await.unwrap().leases.into_iter().next().unwrap();
        let id = StripeId { volume, number: lease.extent(0).stripe(0) };
        let stripe = Sealed::new(vec![1], None).named(id);
        let view = ledger.call(&Watch::WHOLE).await.unwrap().and_then(|it| it.whole()).unwrap();
        let certify = |secret| {
            let vouch = |(node, _)| AckKey::new(secret).vouch(node, epoch, &stripe, shards());
            let acks = view.fleet.nodes().map(vouch).collect();
            Certify { upload: UploadId { session, serial: 0 }, stripe, epoch, acks }
        };
        turned_away(outsider.peer(&coordinator).call(&certify(ours.current())).await.err());
        assert_eq!(ledger.call(&certify(&theirs)).await, Ok(Err(RetryReason::TooFew)));
        assert_eq!(ledger.call(&certify(ours.current())).await, Ok(Ok(())));
    });
    assert_eq!(cluster.status().nodes.len(), 4);
}

#[test]
fn other_users_can_read_neither_a_nodes_files_nor_the_ledger_even_if_they_once_could() {
    let cluster = Cluster::up(SMALL);
    cluster.put(&Blob::random(100_000));
    let is_open =
        |path: &Path| fs::metadata(path).is_ok_and(|it| it.permissions().mode() & 0o77 != 0);
    let all = ["cluster/data", "cluster/ledger"].map(|dir| files(&cluster.path(dir))).concat();
    assert!(all.len() > 4);
    assert_eq!(all.iter().find(|file| is_open(file)), None);

    let names = ["node-0".into(), "coordinator-0".into()];
    let old = ["cluster/data/node-0", "cluster/ledger/ledger.db"].map(|path| cluster.path(path));
    cluster.kill(&names);
    old.iter().for_each(|it| fs::set_permissions(it, fs::Permissions::from_mode(0o755)).unwrap());
    cluster.start(&names);
    eventually("they have been closed", || !old.iter().any(|path| is_open(path)));
}

/// A process outside the local cluster, which logs all that it can to `ROLE.log`.
pub fn extra(cluster: &Cluster, role: &str, flags: &str) -> Running {
    let mut command = cluster.command(&format!("{role} --secret-file cluster/secret {flags}"));
    let log = fs::File::create(cluster.path(&format!("{role}.log"))).unwrap();
    Running::of(command.env("RUST_LOG", "trace").stdout(Stdio::piped()).stderr(log))
}

/// For a gateway, which takes the next port too. Outgoing connections take none this low.
pub fn free_address() -> String {
    let is_free = |port| TcpListener::bind(("127.0.0.1", port)).is_ok();
    let mut ports = std::iter::repeat_with(|| rand::random_range(2000..7000));
    format!("127.0.0.1:{}", ports.find(|&port| is_free(port) && is_free(port + 1)).unwrap())
}

#[track_caller]
fn assert_keeps(log: &str, secrets: &[&str]) {
    assert!(!log.is_empty());
    for secret in secrets {
        assert_eq!(log.lines().find(|line| line.contains(secret)), None);
    }
}

#[test]
fn https_serves_only_those_who_trust_it_and_logs_no_secret() {
    let cluster = Cluster::up(SMALL);
    cluster.self_sign("127.0.0.1", "gateway.pem", "gateway.key");
    cluster.self_sign("127.0.0.1", "impostor.pem", "impostor.key");
    let (listen, coordinator) = (free_address(), cluster.coordinator());
    let tls = "--tls-certificate gateway.pem --tls-key gateway.key";
    let flags = format!("--listen {listen} --coordinators {coordinator} {tls}");
    let mut gateway = extra(&cluster, "gateway", &flags);
    let said = BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines().next();
    assert_eq!(said.unwrap().unwrap(), "ready");

    let blob = Blob::random(100_000);
    fs::write(cluster.path("in"), blob.bytes()).unwrap();
    let https = format!("--endpoint https://{listen} --ca-file");
    cluster.operate(&format!("put in {https} gateway.pem")).ok();
    cluster.operate(&format!("get {} -o out {https} gateway.pem", blob.id)).ok();
    assert!(fs::read(cluster.path("out")).unwrap() == blob.bytes());
    let Ran { code, stderr, .. } = cluster.run(&format!("status {https} impostor.pem"));
    assert!(code != 0 && stderr.contains("certificate"), "{stderr}");
    assert_ne!(cluster.run(&format!("status --endpoint http://{listen}")).code, 0);
    cluster.run(&format!("status {https} gateway.pem --token mistyped")).fails(1, "token");

    let created = cluster.run(&format!("token create editor {https} gateway.pem")).ok();
    let key = fs::read_to_string(cluster.path("gateway.key")).unwrap();
    let (secret, token, key) = (cluster.secret(), cluster.listing().token, key.lines().nth(1));
    let log = fs::read_to_string(cluster.path("gateway.log")).unwrap();
    assert_keeps(&log, &[&secret, &token, "mistyped", created.trim(), key.unwrap()]);
}

#[test]
fn no_level_of_the_log_gives_the_right_signature_for_a_forged_request() {
    let cluster = Cluster::up(SMALL);
    let (s3, coordinator) = (free_address(), cluster.coordinator());
    let mut command = cluster.command(&format!(
        "gateway --secret-file cluster/secret --coordinators {coordinator} \
         --listen 127.0.0.1:0 --s3-listen {s3}"
    ));
    command.env("RUST_LOG", "trace,s3s::ops::signature=trace,[v4_check]=trace");
    let log = fs::File::create(cluster.path("gateway.log")).unwrap();
    let mut gateway = Running::of(command.stdout(Stdio::piped()).stderr(log));
    BufReader::new(gateway.0.stdout.as_mut().unwrap()).lines().next();

    let forge = format!(
        r#"aws configure set s3.signature_version s3v4
        link=$(aws s3 presign --endpoint-url http://{s3} s3://reels/a)
        curl -sS "${{link%=*}}={}" | grep -c SignatureDoesNotMatch >&2
        echo "${{link##*=}}""#,
        "0".repeat(64)
    );
    let signature = shell(&cluster, &forge);
    assert_keeps(&fs::read_to_string(cluster.path("gateway.log")).unwrap(), &[signature.trim()]);
}

#[test]
fn the_ledgers_password_is_never_logged_however_connecting_goes() {
    let (cluster, postgres) = (Cluster::unstarted(), Postgres::start());
    fs::create_dir(cluster.path("cluster")).unwrap();
    cluster.run("secret cluster/secret").ok();
    for url in [
        postgres.url().replace("shardtide@", "shardtide:hunter2@"),
        postgres.url().replace("shardtide@", "nobody:hunter2@"),
        format!("postgres://me:hunter2@{}/ledger?password=hunter2", free_address()),
        "postgres://me:hunter2@[broken/ledger".into(),
        "postgers://me:hunter2@127.0.0.1/ledger".into(),
    ] {
        fs::write(cluster.path("ledger.toml"), format!("ledger = {url:?}")).unwrap();
        let flags = "--config ledger.toml --listen 127.0.0.1:0";
        let _coordinator = extra(&cluster, "coordinator", flags);
        let log = || fs::read_to_string(cluster.path("coordinator.log")).unwrap();
        let decided = || ["listening", "the ledger"].iter().any(|word| log().contains(word));
        eventually("it has connected, or said why not", decided);
        assert_keeps(&log(), &["hunter2", &cluster.secret()]);
    }
}

#[test]
fn verify_takes_an_old_secrets_word_only_for_what_the_ledger_bears_out() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    let genuine = cluster.put(&blob).certificate;
    let old: Secrets = cluster.secret().parse().unwrap();
    crate::encryption::change_secret(&cluster, "new");
    eventually("the new key is in use", || cluster.status().public_keys.len() == 2);

    let verify = |certificate: &protocol::Certificate| {
        fs::write(cluster.path("it.json"), serde_json::to_vec(certificate).unwrap()).unwrap();
        cluster.operate("verify it.json")
    };
    let forge = |id, size: u32| {
        let mut stripes = genuine.stripes.clone();
        stripes[0].stripe.data_len = size;
        let blob = protocol::Blob { id, size: size.into(), stripes };
        protocol::Notary::new(old.current()).sign(genuine.cluster, genuine.code, blob)
    };
    assert_eq!(verify(&genuine).json::<serde_json::Value>()["size"], 1000);
    verify(&forge(protocol::ContentId([7; 32]), 1000)).fails(1, "no such blob");
    verify(&forge(genuine.id, 999)).fails(1, "another size");
    let restated = |code, shards| {
        let mut stripes = genuine.stripes.clone();
        (stripes[0].shards, stripes[0].epoch) = (shards, protocol::Epoch(9));
        let blob = protocol::Blob { id: genuine.id, size: 1000, stripes };
        verify(&protocol::Notary::new(old.current()).sign(genuine.cluster, code, blob))
    };
    restated(protocol::Quorum::new(1000, 100).unwrap(), 1000).fails(1, "another n or f");
    let is_confirmed =
        |ran: crate::harness::Ran| ran.json::<serde_json::Value>()["stripes_confirmed"] == true;
    assert!(!is_confirmed(restated(genuine.code, genuine.stripes[0].shards)));
    eventually("its stripes are confirmed", || is_confirmed(verify(&genuine)));

    cluster.operate("retention --grace 0s").ok();
    cluster.operate(&format!("rm {}", blob.id)).ok();
    eventually("it is gone", || cluster.get(&blob).status() == 410);
    assert!(verify(&genuine).json::<serde_json::Value>()["size"].is_null());
}
