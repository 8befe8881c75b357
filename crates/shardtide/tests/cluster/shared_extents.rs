//! On hard disks a folder's small blobs share an extent, and nothing else.

use std::{collections::BTreeSet, fs, thread};

use ledger::testing::Scratch;
use protocol::{Certificate, ContentId, Extent, Stripe, Volume};
use reqwest::Method;

use crate::{
    catching_up::catch_up,
    harness::{Blob, Cluster, SMALL, eventually, shell},
};

/// No extent ends by a pause, and no session by a silence, however busy the machine is.
fn on_hard_disks(flags: &str) -> Cluster {
    let cluster = Cluster::up(&format!("{SMALL} --disk-kind hdd --dead-after 1m {flags}"));
    let extent = || extent_of(&stripe_of(&cluster, &Blob::random(9)));
    eventually("the gateway has heard of the disks", || extent() == extent());
    cluster
}

fn stripe_of(cluster: &Cluster, blob: &Blob) -> Stripe {
    cluster.put(blob).certificate.stripes[0].stripe
}

fn extent_of(stripe: &Stripe) -> (Volume, Extent) {
    (stripe.id.volume, stripe.id.number.extent())
}

fn blobs(count: usize) -> Vec<Blob> {
    (0..count).map(|_| Blob::random(1000)).collect()
}

fn put_together(cluster: &Cluster, blobs: &[Blob]) -> Vec<Stripe> {
    thread::scope(|scope| {
        let puts = Vec::from_iter(blobs.iter().map(|it| scope.spawn(|| stripe_of(cluster, it))));
        puts.into_iter().map(|it| it.join().unwrap()).collect()
    })
}

fn ask(cluster: &Cluster, method: Method, path: &str) -> u16 {
    cluster.request(method, path).send().unwrap().status().as_u16()
}

fn delete(cluster: &Cluster, blobs: &[Blob]) {
    blobs.iter().for_each(|it| assert_eq!(ask(cluster, Method::DELETE, &it.path()), 200));
    await_purge(cluster, blobs);
}

fn await_purge(cluster: &Cluster, blobs: &[Blob]) {
    let is_gone = |it: &Blob| ask(cluster, Method::HEAD, &it.path()) == 410;
    eventually("they are purged", || blobs.iter().all(is_gone));
}

#[test]
fn an_abort_a_deletion_and_a_catch_up_each_leave_a_blobs_neighbours_alone() {
    let db = Scratch::sqlite();
    let cluster = on_hard_disks(&format!("--ledger {}", db.url()));
    cluster.run("retention --grace 0s").ok();
    let (early, late, aborted) = (blobs(12), blobs(12), Blob::random(1000));
    let mut stripes = put_together(&cluster, &early);
    // So the extent is open in the backup, with some of its blobs.
    db.back_up();
    let upload = format!("/v1/uploads/{}", aborted.id);
    let part = cluster.request(Method::PUT, &format!("{upload}/parts/1")).body(aborted.bytes());
    assert_eq!(part.send().unwrap().status(), 204);
    stripes.extend(put_together(&cluster, &late));
    let extents = BTreeSet::from_iter(stripes.iter().map(extent_of));
    assert!(extents.len() <= 4, "they lie in {extents:?}");
    assert_eq!(ask(&cluster, Method::DELETE, &upload), 204);
    let [kept, deleted] = [0..6, 6..12].map(|it| [&early[it.clone()], &late[it]].concat());
    delete(&cluster, &deleted);

    let check = || {
        cluster.read_back(&kept);
        assert_eq!(ask(&cluster, Method::HEAD, &aborted.path()), 404);
    };
    check();
    db.restore();
    catch_up(&db, &cluster);
    // A purge in the ledger's last seconds is lost with it, and is made again.
    await_purge(&cluster, &deleted);
    check();
    // Each has just its own stripe still, so it can go alone.
    delete(&cluster, &[kept[0].clone(), kept[11].clone()]);
    cluster.await_finish();
    assert_eq!(cluster.fsck().unreadable, 0);
    cluster.read_back(&kept[1..11]);
}

#[test]
fn deleting_half_of_an_extent_frees_that_half_and_a_scan_finds_the_other() {
    let cluster = on_hard_disks("");
    cluster.run("retention --grace 0s").ok();
    let (kept, deleted) =
        ([(); 8].map(|()| Blob::random(1000)), [(); 8].map(|()| Blob::random(100_000)));
    let mixed = Vec::from_iter(kept.iter().zip(&deleted).flat_map(|(a, b)| [a.clone(), b.clone()]));
    let extents = BTreeSet::from_iter(put_together(&cluster, &mixed).iter().map(extent_of));
    assert!(extents.len() <= 4, "they lie in {extents:?}");
    let stored = || cluster.status().nodes.iter().map(|node| node.stored_bytes).sum::<u64>();
    eventually("the nodes have told of them", || stored() > 800_000);
    delete(&cluster, &deleted);
    // The extent then ends by its age.
    cluster.operate("settings dead-after 3s").ok();
    eventually("their slivers are gone", || stored() < 100_000);
    cluster.read_back(&kept);

    cluster.kill(&cluster.names());
    fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
    fs::create_dir(cluster.path("cluster/ledger")).unwrap();
    cluster.run("ledger rebuild --dir cluster").ok();
    cluster.local("up --detach").ok();
    cluster.read_back(&kept);
}

#[test]
fn frames_that_come_in_parts_lie_with_their_folders_sidecars() {
    let cluster = on_hard_disks("");
    let script = "mkdir -p reels/a reels/b; aws s3 mb s3://reels
        for name in {a,b}/{1..4}.xml; do head -c 900 /dev/urandom > reels/$name; done
        for name in {a,b}/{1..4}.dpx; do head -c 90000 /dev/urandom > reels/$name; done
        printf '[default]\\ns3 =\\n  multipart_threshold = 50KB\\n' > config
        AWS_CONFIG_FILE=config aws s3 sync reels s3://reels";
    shell(&cluster, script);
    let extents = ["reels/a", "reels/b"].map(|folder| {
        let stripes = fs::read_dir(cluster.path(folder)).unwrap().flat_map(|file| {
            let id = ContentId(blake3::hash(&fs::read(file.unwrap().path()).unwrap()).into());
            let request = cluster.request(Method::GET, &format!("/v1/blobs/{id}/certificate"));
            request.send().unwrap().json::<Certificate>().unwrap().stripes
        });
        let extents = Vec::from_iter(stripes.map(|it| extent_of(&it.stripe)));
        assert_eq!(extents.len(), 12, "a frame has a part and a manifest");
        BTreeSet::from_iter(extents)
    });
    assert!(extents.iter().all(|it| it.len() <= 2), "{extents:?}");
    assert!(extents[0].is_disjoint(&extents[1]), "{extents:?}");
}
