//! What a long upload asks of the nodes and of the ledger.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpStream,
};

use crate::harness::{Blob, Cluster, FOREVER, SMALL};

#[test]
fn a_fast_senders_stripes_share_their_calls_to_the_nodes_and_a_lone_one_makes_no_more() {
    let cluster = Cluster::up("--nodes 5 --shards 10 --tolerate 2 --stripe-size 100000");
    let calls = |who, kind: &str| cluster.count(who, "calls_served", &format!("\"{kind}\""));
    cluster.put(&Blob::random(50_000));
    assert_eq!([calls("node", "Many<Put>"), calls("coordinator", "CertifyMany")], [0, 0]);

    let master = Blob::random(20_000_000);
    let stripes = cluster.put(&master).certificate.stripes.len() as u64;
    assert!(calls("node", "Put") + calls("node", "Many<Put>") < 5 * stripes / 2);
    assert!(calls("coordinator", "Certify") + calls("coordinator", "CertifyMany") < stripes / 5);
    cluster.read_back(&[master]);
}

#[test]
fn the_aws_cli_is_kept_waiting_for_its_answer_while_the_ledger_is_away() {
    let cluster = Cluster::up(&format!("{SMALL} --stripe-size 100000"));
    let (listing, blob) = (cluster.listing(), Blob::random(1_000_000));
    let mut socket = TcpStream::connect(listing.address(0)).unwrap();
    socket.set_read_timeout(Some(FOREVER)).unwrap();
    let lines = BufReader::new(socket.try_clone().unwrap()).lines().map(Result::unwrap);
    let mut statuses = lines.filter_map(|it| Some(it.strip_prefix("HTTP/1.1 ")?[..3].to_owned()));
    write!(
        socket,
        "PUT /v1/blobs HTTP/1.1\r\nhost: x\r\nauthorization: Bearer {}\r\nuser-agent: aws-cli/1.45\r\n\
         expect: 100-continue\r\ncontent-length: {}\r\n\r\n",
        listing.token, blob.len
    )
    .unwrap();
    assert_eq!(statuses.next().unwrap(), "100");
    cluster.kill(&["coordinator-0".into()]);
    socket.write_all(&blob.bytes()).unwrap();
    // That comes after 20 s, when a call has long given up on the ledger.
    assert_eq!(statuses.next().unwrap(), "100");
    assert!(cluster.gauge("gateway", "uncertified_stripes", "") >= 9);
    cluster.start(&["coordinator-0".into()]);
    assert_eq!(statuses.find(|it| it != "100").unwrap(), "201");
    cluster.read_back(&[blob]);
}
