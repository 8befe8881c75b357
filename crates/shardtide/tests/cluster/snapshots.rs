//! The cluster keeps a snapshot of its own catalog, which stands in for a backup.

use ledger::testing::Scratch;
use protocol::report::NodeState;

use crate::{
    harness::{Blob, Cluster, Ledger, SMALL, eventually, nodes},
    versioning::{assert_only_the_master_stays, fill_vault},
};

on_both_ledgers!(an_old_lock_outlasts_the_ledger_every_backup_and_the_nodes_that_had_its_rows);

const DAY: u64 = 24 * 3600;

/// Also waits for the snapshot that is then due.
pub fn pass_days(db: &Scratch, cluster: &Cluster, days: u64) {
    let taken = || cluster.log("gateway-0").matches("took a snapshot").count();
    let before = taken();
    db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", days * DAY * 1000));
    eventually("a snapshot is taken", || taken() > before);
}

fn an_old_lock_outlasts_the_ledger_every_backup_and_the_nodes_that_had_its_rows(ledger: Ledger) {
    let db = if matches!(ledger, Ledger::Sqlite) { Scratch::sqlite() } else { Scratch::postgres() };
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    fill_vault(&cluster, || {});
    let reader = cluster.run("token create ada --role read").ok();
    let seen =
        || (cluster.operate("ls --all").ok(), cluster.status().blobs, cluster.status().bytes);
    let (before, first_event) = (seen(), cluster.operate("events").ok());
    assert_eq!(cluster.status().snapshot_age_seconds, None);
    for days in [1, 1, 40] {
        pass_days(&db, &cluster, days);
    }
    // No token can name a snapshot.
    assert_eq!(seen(), before);
    eventually("its age is shown", || {
        cluster.status().snapshot_age_seconds.is_some_and(|it| it < DAY)
    });
    assert!(cluster.run("status").ok().contains("Snapshot"));
    assert!(cluster.gauge("coordinator-0", "snapshot_age_seconds", "") < DAY);

    cluster.replace(&nodes(0..4));
    cluster.change();
    cluster.await_state(&nodes(0..4), NodeState::Retired);
    cluster.wipe(&nodes(0..4));
    cluster.kill(&Vec::from_iter(
        cluster.names().into_iter().filter(|it| cluster.process(it).is_alive()),
    ));
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert!(!cluster.operate("events").ok().contains(&first_event), "no row had expired");
    cluster.run(&format!("ls s3://vault --token {}", reader.trim())).ok();
    assert_only_the_master_stays(&cluster);
    cluster.put(&Blob::random(10));
}

#[test]
fn status_warns_while_no_gateway_takes_one() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    pass_days(&db, &cluster, 1);
    cluster.kill(&nodes(0..2));
    db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", 4 * DAY * 1000));
    let is_warned =
        || cluster.status().warnings.iter().any(|it| it.contains("snapshot is 4 days old"));
    eventually("it warns", is_warned);
    assert!(cluster.gauge("coordinator-0", "snapshot_age_seconds", "") >= 4 * DAY);
    cluster.start(&nodes(0..2));
    eventually("the next is taken", || !is_warned());
}

/// The backup has one snapshot that still counts, and lacks the next.
#[test]
fn a_ledger_that_has_caught_up_still_has_a_snapshot_to_be_rebuilt_from() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --delete-after 0s --ledger {}", db.url()));
    fill_vault(&cluster, || {});
    pass_days(&db, &cluster, 1);
    db.back_up();
    let listed = cluster.operate("ls s3://vault").ok();
    pass_days(&db, &cluster, 1);
    cluster.put(&Blob::random(10));
    db.restore();
    let taken = || cluster.log("gateway-0").matches("took a snapshot").count();
    let before = taken();
    assert!(cluster.run("ledger rebuild --dir cluster").ok().contains("from the backup and"));
    eventually("the next is taken", || taken() > before);
    cluster.await_finish();
    assert_eq!(cluster.fsck().unreadable, 0);
    cluster.kill(&cluster.names());
    db.lose();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!(cluster.operate("ls s3://vault").ok(), listed);
}
