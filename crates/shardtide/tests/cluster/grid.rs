//! What a client sees of a cluster that runs the grid.

use erasure::SliverIndex;
use protocol::{Code, report::BlobHealth};
use reqwest::Method;

use crate::harness::{Blob, Cluster, eventually, files, nodes};

const MB: usize = 1_000_000;

#[test]
fn a_range_whose_holder_is_dead_reads_little_from_the_disks() {
    let cluster = Cluster::up("--code grid");
    let status = cluster.status();
    assert_eq!((&status.code[..], status.grid_column), ("grid", Some(5)));
    let blobs = [Blob::random(23 * MB)];
    let (blob, bytes) = (&blobs[0], blobs[0].bytes());
    let stripe = cluster.put(blob).certificate.stripes[0].stripe;
    cluster.await_healed(&blobs);
    let health = cluster.request(Method::GET, &format!("{}/health", blob.path()));
    let health: BlobHealth = health.send().unwrap().json().unwrap();
    assert_eq!((health.stripes[0].complete, health.stripes[0].readable), (1000, 1000));

    // A new cluster deals its shards in the order of the domains' names.
    let shard = stripe.shard_of(Code::grid(1000, 100, 5).unwrap(), SliverIndex(0));
    let mut names = nodes(0..20);
    names.sort();
    cluster.kill(&[names.swap_remove(shard.index() / 50)]);
    let read_from_disks = || cluster.count("node", "disk_read_bytes", "download") as usize;
    // The rows of its band.
    for start in (0..5 * MB).step_by(MB) {
        let (before, request) = (read_from_disks(), cluster.request(Method::GET, &blob.path()));
        let request = request.header("range", format!("bytes={start}-{}", start + MB - 1));
        assert!(request.send().unwrap().bytes().unwrap() == bytes[start..start + MB]);
        let read = read_from_disks() - before;
        assert!((8 * MB / 5..=5 * MB).contains(&read), "1 MB from {start} read {read} bytes");
    }
}

/// So the tests of lost blobs need more shards than this.
#[test]
fn with_columns_of_two_the_last_of_four_nodes_heals_the_others() {
    let cluster = Cluster::up("--code grid --grid-column 2 --nodes 4 --shards 4 --tolerate 1");
    let blobs = [Blob::random(100_000)];
    cluster.put(&blobs[0]);
    cluster.await_healed(&blobs);
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it can be read", || cluster.fsck().unreadable == 0);
    cluster.await_healed(&blobs);
    cluster.read_back(&blobs);
}

#[test]
fn with_2f_shards_gone_every_blob_reads_and_a_rebuilt_ledger_keeps_the_shape() {
    let cluster = Cluster::up("--code grid --grid-column 4 --nodes 10 --shards 200 --tolerate 20");
    cluster.kill(&nodes(0..1));
    let blobs = cluster.fill();
    cluster.kill(&nodes(4..5));
    cluster.read_back(&blobs);
    for blob in &blobs[2..] {
        let request = cluster.request(Method::GET, &blob.path()).header("range", "bytes=-300000");
        assert!(request.send().unwrap().bytes().unwrap() == blob.bytes()[blob.len - 300_000..]);
    }

    cluster.local("down").ok();
    for file in files(&cluster.path("cluster/ledger")) {
        std::fs::remove_file(file).unwrap();
    }
    cluster.run("ledger rebuild --dir cluster").ok();
    let status = cluster.status();
    assert_eq!((&status.code[..], status.grid_column), ("grid", Some(4)));
    cluster.read_back(&blobs);
}

#[test]
fn a_new_cluster_gets_the_grid_if_its_shards_suit_that_and_says_so() {
    for (flags, code) in [
        ("", "grid with columns of 5"),
        ("--shards 12 --tolerate 3", "redstuff"),
        ("--shards 12 --tolerate 3 --grid-column 3", "grid with columns of 3"),
    ] {
        let cluster = Cluster::unstarted();
        let said = cluster.local(&format!("up --detach --nodes 4 {flags}")).ok();
        assert!(said.contains(&format!("Its code is {code}.")), "{said}");
        let name = code.split(' ').next().unwrap();
        cluster.assert_logged("coordinator-0", &[&format!("the ledger's code is {name}")]);
    }
    Cluster::unstarted().local("up --detach --grid-column 7").fails(2, "don't make a grid");
}

#[test]
fn the_archive_profile_is_a_shape_that_other_flags_override() {
    for (flags, shape) in [
        ("", (75, Some(10))),
        ("--tolerate 100", (100, Some(10))),
        ("--grid-column 5", (75, Some(5))),
        ("--code redstuff", (75, None)),
    ] {
        let status = Cluster::up(&format!("--nodes 4 --profile archive {flags}")).status();
        assert_eq!((status.tolerate, status.grid_column), shape, "{flags}");
    }
    // Without the profile the second would get Red Stuff.
    for flags in ["--shards 100", "--shards 1001 --grid-column 5"] {
        let up = Cluster::unstarted().local(&format!("up --detach --profile archive {flags}"));
        up.fails(2, "--profile archive is --code grid --tolerate 75 --grid-column 10");
    }
}

#[test]
fn a_profile_in_a_coordinators_file_must_agree_with_the_ledger() {
    let cluster = Cluster::up("--nodes 4 --code grid");
    for (keys, conflict) in [
        ("", "has tolerate = 100, grid-column = 5, which"),
        ("tolerate = 100", "has grid-column = 5, which"),
    ] {
        let file = format!("profile = 'archive'\nsecret-file = 'cluster/secret'\n{keys}");
        std::fs::write(cluster.path("archive.toml"), file).unwrap();
        let flags = "--ledger sqlite://cluster/ledger/ledger.db --listen 127.0.0.1:0";
        cluster.run(&format!("coordinator --config archive.toml {flags}")).fails(2, conflict);
    }
}

/// Its coordinators' files may have left out what was the default.
#[test]
fn a_cluster_keeps_red_stuff_though_no_file_names_it_and_its_ledger_is_lost() {
    let cluster = Cluster::up("--code redstuff --nodes 5 --shards 10 --tolerate 2");
    let blobs = cluster.fill();
    cluster.local("down").ok();
    let state = cluster.path("cluster/local.json");
    let unnamed = std::fs::read_to_string(&state).unwrap().replace("\"redstuff\"", "null");
    std::fs::write(state, unnamed).unwrap();
    assert!(cluster.local("up --detach").ok().contains("Its code is redstuff."));
    cluster.read_back(&blobs);

    cluster.local("down").ok();
    for file in files(&cluster.path("cluster/ledger")) {
        std::fs::remove_file(file).unwrap();
    }
    // Its coordinator begins an empty ledger, on the grid.
    cluster.local("up --detach").fails(1, "ledger rebuild");
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(cluster.status().code, "redstuff");
    cluster.read_back(&blobs);
}
