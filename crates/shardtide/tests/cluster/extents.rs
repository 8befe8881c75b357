//! How real clients' uploads are cut and placed, on a model of the archive at a 64th of its size.

use std::{collections::BTreeMap, fs, thread};

use protocol::{Certificate, Extent, Places, StripeSet, Volume, report::Saved};
use reqwest::blocking::Client;
use serde_json::json;

use crate::harness::{Blob, Cluster, code_flags_beside, eventually, nodes};

const SCALE: usize = 64;
const MASTER: usize = 900_000_000 / SCALE;

/// The AWS CLI sends parts of this size, ten at a time.
const AWS_PART: usize = (8 << 20) / SCALE;

fn scale_model(gateways: usize) -> Cluster {
    let cluster = Cluster::unstarted();
    // However busy the machine is, no session expires, and no upload seems to have been abandoned.
    let shape =
        format!("--nodes 10 --shards 20 --tolerate 2 --gateways {gateways} --dead-after 5m");
    let code = format!("{} --stripe-size {}", code_flags_beside(&shape), 23_040_000 / SCALE);
    cluster.local(&format!("up --detach {shape} {code}")).ok();
    cluster
}

/// Each extent's places. None of the uploads here has a hole in any.
fn extents(certificate: &Certificate) -> Vec<(Extent, Places)> {
    let mut volumes = BTreeMap::<Volume, StripeSet>::new();
    for id in certificate.stripes.iter().map(|certified| certified.stripe.id) {
        volumes.entry(id.volume).or_default().insert(id.number);
    }
    let extents = Vec::from_iter(volumes.values().flat_map(StripeSet::extents));
    assert!(
        extents.iter().all(|&(_, places)| places == Places::first(places.len())),
        "{extents:?}"
    );
    extents
}

#[test]
fn a_master_lies_in_few_extents_however_it_is_sent() {
    let cluster = scale_model(8);
    let listing = cluster.listing();

    let whole = Blob::random(MASTER);
    let certificate = cluster.put(&whole).certificate;
    assert_eq!((certificate.stripes.len(), extents(&certificate).len()), (40, 2));

    // Twice the size, since `put` sends less than 24 MB in one request.
    let by_put = Blob::random(2 * MASTER);
    fs::write(cluster.path("master"), by_put.bytes()).unwrap();
    let endpoints = listing.gateways.join(",");
    cluster.run(&format!("put master --endpoint {endpoints}")).ok();
    let certificate =
        cluster.request(reqwest::Method::GET, &format!("{}/certificate", by_put.path()));
    let certificate: Certificate = certificate.send().unwrap().json().unwrap();
    // The last stripe is the manifest.
    assert_eq!((certificate.stripes.len(), extents(&certificate).len()), (79 + 1, 3));

    let in_parts = Blob::random(MASTER);
    let (bytes, http) = (in_parts.bytes(), Client::new());
    let parts = Vec::from_iter((1..).zip(bytes.chunks(AWS_PART)));
    let url = |turn: usize| format!("{}/v1/uploads/{}", listing.gateways[turn % 8], in_parts.id);
    let send = |&(number, part): &(usize, &[u8])| {
        let request = http.put(format!("{}/parts/{number}", url(number))).body(part.to_vec());
        assert_eq!(request.bearer_auth(&listing.token).send().unwrap().status(), 204);
    };
    for ten in parts.chunks(10) {
        thread::scope(|scope| ten.iter().for_each(|part| _ = scope.spawn(|| send(part))));
    }
    let finish = http.post(url(0)).bearer_auth(&listing.token).json(&json!({"parts": parts.len()}));
    let saved: Saved = finish.send().unwrap().json().unwrap();
    assert_eq!(extents(&saved.certificate).len(), 8);

    cluster.read_back(&[whole, by_put, in_parts]);
}

#[test]
fn small_stripes_do_not_wait_for_each_other_and_stay_small_when_the_ledger_is_rebuilt() {
    let (cluster, blob) = (scale_model(1), Blob::random(MASTER));
    // No stripe can reach a quorum, so all that the others get was in flight at once.
    cluster.freeze(&nodes(0..2));
    let stripes = thread::scope(|scope| {
        let put = scope.spawn(|| cluster.put(&blob));
        let written = || cluster.count("node-9", "sliver_written_bytes", "upload");
        eventually("over half of it has been sent", || written() > MASTER as u64 / 10);
        cluster.thaw(&nodes(0..2));
        put.join().unwrap().certificate.stripes.len()
    });

    cluster.kill(&cluster.names());
    fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
    fs::create_dir(cluster.path("cluster/ledger")).unwrap();
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.local("up --detach").ok();
    assert_eq!(cluster.put(&Blob::random(MASTER)).certificate.stripes.len(), stripes);
    cluster.read_back(&[blob]);
}

#[test]
fn a_master_is_read_with_one_call_to_a_node_for_several_stripes() {
    let cluster = scale_model(1);
    let master = [Blob::random(MASTER)];
    let stripes = cluster.put(&master[0]).certificate.stripes.len() as u64;
    let fetches = || cluster.count("node", "calls_served", "Fetch");
    let calls_of_a_read = |_| {
        let before = fetches();
        cluster.read_back(&master);
        fetches() - before
    };
    // Nine of the ten nodes have rows of each stripe. One that is late is asked again.
    let calls = (0..3).map(calls_of_a_read).min().unwrap();
    assert!(calls < 5 * stripes, "{calls} calls for {stripes} stripes");

    cluster.kill(&nodes(0..1));
    cluster.freeze(&nodes(1..2));
    cluster.read_back(&master);
}
