//! A ledger that is behind catches up from the nodes' record of edits, while everything runs.

use std::{fs, os::unix::fs::symlink, thread::sleep};

use ledger::testing::{Postgres, Scratch};
use protocol::{Epoch, Memo, Shard, Slice, Volume, report::NodeState, to_coordinator::Advance};
use serde_json::Value;
use store::{OsDisk, Store};

use crate::{
    harness::{Blob, Cluster, DEAD_AFTER, Ledger, SMALL, eventually, nodes, psql, shell},
    lost_edits::memo_of,
    other_clusters::call,
};

on_both_ledgers!(a_backup_catches_up_across_a_switch_and_no_process_restarts);

/// With so many shards a node fetches the record only twice a minute.
const FETCHES_RARELY: &str = "--nodes 5 --shards 400 --tolerate 80";

fn up(db: &Scratch, flags: &str) -> Cluster {
    Cluster::up(&format!("{SMALL} {flags} --ledger {}", db.url()))
}

fn command(url: &str) -> String {
    format!("ledger rebuild --ledger {url} --secret-file cluster/secret --json")
}

fn await_refusals(cluster: &Cluster) {
    eventually("the ledger is found to be behind", || {
        cluster.get(&Blob::random(9)).text().unwrap().contains("ledger rebuild")
    });
}

/// It takes no list of nodes, and so can't have scanned.
pub fn catch_up(db: &Scratch, cluster: &Cluster) -> Blob {
    await_refusals(cluster);
    let report: Value = cluster.run(&command(&db.url())).json();
    assert!(report["caught_up_rows"].as_u64() > Some(0), "{report}");
    await_service(cluster)
}

/// Gives the first blob that is saved.
fn await_service(cluster: &Cluster) -> Blob {
    let blob = Blob::random(9);
    eventually("uploads go on", || cluster.try_put(&blob).unwrap().status().is_success());
    blob
}

fn await_catch_up(cluster: &Cluster) {
    cluster.assert_logged("coordinator-0", &["had lost commits in a failover, and has caught up"]);
    await_service(cluster);
}

fn save(cluster: &Cluster, len: usize) -> Blob {
    let blob = Blob::random(len);
    cluster.put(&blob);
    blob
}

/// As a failover to a replica of the file would.
fn promote_the_backup(db: &Scratch, cluster: &Cluster, timeline: u32) {
    cluster.kill(&["coordinator-0".into()]);
    db.restore();
    db.execute(&format!("PRAGMA user_version = {timeline}"));
    cluster.start(&["coordinator-0".into()]);
}

fn a_backup_catches_up_across_a_switch_and_no_process_restarts(ledger: Ledger) {
    let db = if matches!(ledger, Ledger::Sqlite) { Scratch::sqlite() } else { Scratch::postgres() };
    let cluster = up(&db, "--stripe-size 1MB");
    let mut blobs = vec![save(&cluster, 1000)];
    db.back_up();
    blobs.push(save(&cluster, 2_500_000));
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.await_state(&nodes(0..1), NodeState::Retired);
    cluster.kill(&nodes(0..1));
    blobs.push(save(&cluster, 3000));
    let (before, pids) =
        (cluster.status(), || cluster.names().into_iter().map(|it| cluster.process(&it).pid));
    let (absent, processes) = (nodes(1..2), Vec::from_iter(pids()));
    // It misses the fence, and keeps its shard.
    cluster.freeze(&absent);
    db.restore();
    blobs.push(catch_up(&db, &cluster));
    cluster.thaw(&absent);

    cluster.await_state(&nodes(1..5), NodeState::Active);
    cluster.read_back(&blobs);
    cluster.put(&blobs[1]).certificate.verify(&before.public_keys).unwrap();
    assert_eq!(cluster.get(&Blob::random(9)).status(), 404);
    cluster.await_finish();
    cluster.await_healed(&blobs);
    assert_eq!(cluster.node("node-0").state, NodeState::Retired);
    assert!(pids().eq(processes) && nodes(1..5).iter().all(|it| cluster.process(it).is_alive()));
}

/// The ledger is lost before any node's memo has the end of the change, and no edit has followed that.
#[test]
fn a_node_that_status_has_called_retired_is_not_needed_to_catch_up() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    let blob = save(&cluster, 1000);
    cluster.replace(&nodes(0..1));
    cluster.change();
    cluster.await_state(&nodes(0..1), NodeState::Retired);
    let coordinator = ["coordinator-0".into()];
    cluster.kill(&[&coordinator[..], &nodes(0..5)].concat());
    for name in nodes(2..5) {
        let store = Store::open(OsDisk::new(cluster.process(&name).data_dir), &name).unwrap();
        store.record_memo(Memo { finished: Epoch(1), ..store.memo() }).unwrap();
    }
    db.restore();
    cluster.start(&nodes(2..5));

    cluster.run(&command(&db.url())).ok();
    cluster.start(&coordinator);
    await_service(&cluster);
    cluster.read_back(&[blob]);
    assert_eq!(cluster.node("node-0").state, NodeState::Retired);
}

fn await_memos(cluster: &Cluster, names: &[String], epoch: u32) {
    let has_heard = |name: &String| memo_of(cluster, name).epoch == Epoch(epoch);
    eventually("they have written the switch down", || names.iter().all(has_heard));
}

/// Only a spare hears of it, which gets no slice, and so keeps no rows.
#[test]
fn a_failover_may_lose_a_switch_whose_row_no_node_has() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "--dead-after 10m");
    let (blob, spare) = (save(&cluster, 1000), cluster.add(1));
    cluster.await_finish();
    cluster.operate(&format!("maintenance {} --for 1h", spare[0])).ok();
    db.back_up();
    cluster.kill(&nodes(0..4));
    assert_eq!(call(&cluster, &Advance::default()).unwrap(), Epoch(2));
    await_memos(&cluster, &spare, 2);
    assert!(memo_of(&cluster, &spare[0]).slices.is_empty());
    promote_the_backup(&db, &cluster, 1);
    cluster.start(&nodes(0..4));
    await_catch_up(&cluster);
    cluster.read_back(&[blob]);
    cluster.await_finish();
}

/// The backup knows none of the new holders, and no edit takes the switch's row to the old ones.
#[test]
fn old_holders_that_have_stored_a_switch_have_its_row() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{FETCHES_RARELY} --dead-after 10m --ledger {}", db.url()));
    let blob = save(&cluster, 1000);
    db.back_up();
    let newcomers = cluster.replace(&nodes(0..5));
    // So the change can't finish.
    cluster.kill(&newcomers);
    assert_eq!(call(&cluster, &Advance::default()).unwrap(), Epoch(2));
    await_memos(&cluster, &nodes(0..5), 2);
    promote_the_backup(&db, &cluster, 1);
    cluster.start(&newcomers);
    await_catch_up(&cluster);
    cluster.read_back(&[blob]);
    cluster.await_state(&nodes(0..5), NodeState::Retired);
}

/// The nodes delete at once, so only the copy that the last row names is left.
#[test]
fn the_last_row_says_which_copy_of_a_blob_stands() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "--delete-after 0s");
    cluster.operate("retention --grace 0s").ok();
    let [again, purged] = [400_000, 500_000].map(|len| save(&cluster, len));
    let upload = "aws s3 mb s3://reels; head -c 300000 /dev/urandom > take
        aws s3api create-multipart-upload --bucket reels --key a --query UploadId --output text > id
        aws s3api upload-part --bucket reels --key a --upload-id $(<id) --part-number 1 \
            --body take --query '{Parts: [{ETag: ETag, PartNumber: `1`}]}' > parts";
    shell(&cluster, upload);
    // So the backup has the part's extent as closed.
    cluster.kill(&["gateway-0".into()]);
    cluster.start(&["gateway-0".into()]);
    db.back_up();

    shell(
        &cluster,
        "aws s3api complete-multipart-upload --bucket reels --key a --upload-id $(<id) --multipart-upload file://parts",
    );
    let stored = || cluster.gauge("node", "stored_bytes", "");
    let before = stored();
    cluster.operate(&format!("rm {} {}", again.id, purged.id)).ok();
    eventually("their slivers are gone", || stored() < before / 2);
    cluster.put(&again);
    let both = [again, save(&cluster, 600_000)];
    // An upload is confirmed before its last sliver is stored.
    eventually("every sliver is stored", || cluster.fsck().degraded == 0);
    let with_one_copy = stored();
    cluster.put(&both[1]);
    eventually("the duplicate is gone", || stored() < with_one_copy + 300_000);

    db.restore();
    catch_up(&db, &cluster);
    cluster.read_back(&both);
    shell(&cluster, "aws s3 cp s3://reels/a back; cmp take back");
    assert_eq!(cluster.get(&purged).status(), 410);
    cluster.await_finish();
    cluster.fsck();
}

/// No edit follows the purge, so no gateway hands its row to the nodes.
#[test]
fn a_blob_that_the_nodes_have_deleted_does_not_come_back() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{FETCHES_RARELY} --delete-after 0s --ledger {}", db.url()));
    cluster.operate("retention --grace 5s").ok();
    let blob = save(&cluster, 500_000);
    let stored = || cluster.gauge("node", "stored_bytes", "");
    let before = stored();
    db.back_up();
    cluster.operate(&format!("rm {}", blob.id)).ok();
    eventually("its slivers are gone", || stored() < before / 2);
    db.restore();
    catch_up(&db, &cluster);
    assert_ne!(cluster.operate(&format!("restore {}", blob.id)).code, 0);
}

#[test]
fn a_standby_that_is_promoted_without_the_last_commits_catches_up_by_itself() {
    let (primary, links) = (Postgres::start(), tempfile::tempdir().unwrap());
    let (standby, address) = (primary.standby(), links.path().join("ledger"));
    symlink(primary.dir(), &address).unwrap();
    let url = Postgres::url_of(&[&address]);
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 3 --ledger {url}"));
    let mut blobs = vec![save(&cluster, 1000)];
    eventually("the standby has it", || {
        psql(&standby.url(), "SELECT blobs FROM head").trim() == "1"
    });
    psql(&standby.url(), "ALTER SYSTEM SET primary_conninfo = ''");
    psql(&standby.url(), "SELECT pg_reload_conf()");
    eventually("it is cut off", || {
        psql(&primary.url(), "SELECT count(*) FROM pg_stat_replication").trim() == "0"
    });
    let leaked = cluster.run("token create leaked").ok();
    cluster.run("token revoke leaked").ok();
    blobs.extend([2000, 3_000_000].map(|len| save(&cluster, len)));

    drop(primary);
    standby.promote();
    fs::remove_file(&address).unwrap();
    symlink(standby.dir(), &address).unwrap();
    await_service(&cluster);
    blobs.iter().for_each(|it| _ = cluster.operate(&format!("stat {}", it.id)).ok());
    cluster.read_back(&blobs);
    let read = cluster.anonymous(reqwest::Method::GET, &blobs[0].path()).bearer_auth(leaked.trim());
    assert_eq!(read.send().unwrap().status(), 401);
    assert!(cluster.status().warnings.iter().any(|it| it.contains("lost commits in a failover")));
    assert!(cluster.operate("events").ok().contains("ledger rebuild, after a failover"));
    eventually("every coordinator counts it", || {
        cluster.gauge("coordinator", "ledger_catch_ups", "") == 3
    });
}

#[test]
fn a_copy_that_has_been_fenced_waits_for_the_command_even_if_it_is_promoted() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    let mut blobs = vec![save(&cluster, 1000)];
    promote_the_backup(&db, &cluster, 1);
    await_service(&cluster);
    blobs.push(save(&cluster, 2000));

    promote_the_backup(&db, &cluster, 2);
    cluster
        .assert_logged("coordinator-0", &["another copy of the ledger has taken this one's place"]);
    catch_up(&db, &cluster);
    blobs.iter().for_each(|it| _ = cluster.operate(&format!("stat {}", it.id)).ok());
}

#[test]
fn a_restored_backup_waits_for_the_command() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    let blob = save(&cluster, 1000);
    db.put_rows_back();
    await_refusals(&cluster);
    sleep(DEAD_AFTER);
    assert_eq!(cluster.get(&Blob::random(9)).status(), 503);
    catch_up(&db, &cluster);
    cluster.operate(&format!("stat {}", blob.id)).ok();
}

#[test]
fn a_later_scan_does_not_say_that_a_catch_up_has_dropped_tokens() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    save(&cluster, 1000);
    promote_the_backup(&db, &cluster, 1);
    await_catch_up(&cluster);
    // By then the nodes have vouched for the new term.
    cluster.await_finish();
    save(&cluster, 2000);
    await_memos(&cluster, &nodes(0..4), cluster.status().epoch.0);
    cluster.kill(&cluster.names());
    db.lose();
    let scan = cluster.run("ledger rebuild --dir cluster");
    assert!(scan.code == 0 && !scan.stderr.contains("has dropped"), "{}", scan.stderr);
}

#[test]
fn a_newcomer_with_only_released_slices_was_not_left_out_by_a_scan() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    save(&cluster, 1000);
    let newcomer = cluster.add(1);
    let address = cluster.node(&newcomer[0]).address;
    cluster.kill(&[&newcomer[..], &["coordinator-0".into()]].concat());
    let store = Store::open(OsDisk::new(cluster.process(&newcomer[0]).data_dir), &newcomer[0]);
    let slices = [(vec![], vec![Slice { volume: Volume(0), shard: Shard(0) }])].into();
    store.unwrap().record_memo(Memo { epoch: Epoch(1), slices, ..Memo::default() }).unwrap();
    db.restore();
    cluster.start(&newcomer);
    let report: Value = cluster.run(&format!("{} --nodes {address}", command(&db.url()))).json();
    assert!(report["caught_up_rows"].as_u64() > Some(0), "{report}");
}

#[test]
fn trying_a_backup_deposes_no_ledger_that_works() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "--dead-after 1m");
    let copy = cluster.path("copy.db");
    db.execute(&format!("VACUUM INTO '{}'", copy.display()));
    let (blob, epoch) = (save(&cluster, 1000), cluster.status().epoch);
    let tried = cluster.run(&command(&format!("sqlite://{}", copy.display())));
    tried.fails(1, "follows a ledger that works");
    cluster.operate(&format!("stat {}", blob.id)).ok();
    save(&cluster, 2000);
    assert_eq!(cluster.status().epoch, epoch);
}

#[test]
fn a_backup_from_before_a_scan_takes_a_scan_and_fences_nobody_to_find_that_out() {
    let db = Scratch::sqlite();
    let cluster = up(&db, "");
    db.back_up();
    let blob = save(&cluster, 1000);
    let report: Value = cluster.run("ledger rebuild --dir cluster --scan --json").json();
    assert!(report["caught_up_rows"].is_null());
    save(&cluster, 2000);

    let copy = db.url().replace("ledger.db", "backup");
    cluster.kill(&["coordinator-0".into()]);
    let tried = cluster.run(&command(&copy));
    assert!(tried.stderr.contains("It takes a scan of every disk"), "{}", tried.stderr);
    tried.fails(1, "a scan takes --nodes");
    cluster.start(&["coordinator-0".into()]);
    await_service(&cluster);
    cluster.read_back(&[blob]);
}
