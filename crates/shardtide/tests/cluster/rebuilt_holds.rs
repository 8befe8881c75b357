//! After a rebuild of the ledger, deleting frees space again.

use ledger::testing::Scratch;
use protocol::catalog::BlobReferences;
use serde_json::{Value, json};

use crate::harness::{Blob, Cluster, SMALL, eventually};

fn holds(cluster: &Cluster, blob: &Blob) -> Vec<String> {
    cluster.operate(&format!("stat {}", blob.id)).json::<BlobReferences>().holds
}

#[test]
fn a_rebuild_that_has_every_edit_adds_no_hold_and_revives_no_deleted_blob() {
    let db = Scratch::sqlite();
    let flags = format!("{SMALL} --delete-after 1h --ledger {}", db.url());
    let cluster = Cluster::up(&flags);
    let [old, new, deleted] = [10, 11, 12].map(Blob::random);
    cluster.put(&old);
    cluster.put(&deleted);
    db.back_up();
    cluster.operate("retention --grace 0s").ok();
    cluster.operate(&format!("rm {}", deleted.id)).ok();
    eventually("it is deleted", || cluster.get(&deleted).status() == 410);
    cluster.put(&new);
    cluster.kill(&cluster.names());
    db.restore();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!([holds(&cluster, &old), holds(&cluster, &new)], [["local"], ["local"]]);
    assert_eq!(cluster.get(&deleted).status(), 410);
    assert!(cluster.operate("events").ok().contains("ledger rebuild"));
}

#[test]
fn an_admin_drops_a_rebuilds_holds_but_a_blobs_last_one_only_on_purpose() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    let [held, orphan] = [10, 11].map(Blob::random);
    cluster.put(&held);
    cluster.put(&orphan);
    // As any rebuild of an earlier release did.
    db.execute("INSERT INTO holds SELECT id, '(rebuilt)' FROM blobs");
    cluster.operate(&format!("rm {}", orphan.id)).ok();

    let writer = cluster.run("token create ada --role write").ok();
    cluster.run(&format!("ledger drop-holds --token {}", writer.trim())).fails(1, "only an admin");
    let drop = |flag| cluster.operate(&format!("ledger drop-holds {flag}")).json::<Value>();
    assert_eq!(drop(""), json!({"dropped": 1, "in_grace": 0, "kept": 1}));
    assert_eq!([holds(&cluster, &held), holds(&cluster, &orphan)], [["local"], ["(rebuilt)"]]);
    assert_eq!(drop("--unreferenced"), json!({"dropped": 1, "in_grace": 1, "kept": 0}));
    assert!(holds(&cluster, &orphan).is_empty());
}
