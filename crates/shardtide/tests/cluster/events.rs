//! The record of who did what: all of it, once, in order, whatever becomes of the ledger.

use std::{
    fs::{self, File},
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    thread,
};

use ledger::testing::Scratch;
use protocol::{
    catalog::{Bucket, CreateBucket},
    events::{EventKind, ListedEvent},
};
use reqwest::Method;

use crate::{
    harness::{Blob, Cluster, Ledger, Running, SMALL, Servers, eventually},
    undelete::boto3,
};

on_both_ledgers!(
    every_write_and_deletion_is_recorded_with_its_token,
    a_search_goes_through_many_pages
);

fn parse(lines: &str) -> Vec<ListedEvent> {
    let whole = lines.split_inclusive('\n').filter(|line| line.ends_with('\n'));
    whole.map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn events(cluster: &Cluster, flags: &str) -> Vec<ListedEvent> {
    parse(&cluster.operate(&format!("events {flags}")).ok())
}

fn outline(cluster: &Cluster, flags: &str) -> String {
    let words = events(cluster, flags).into_iter().map(|ListedEvent { event, .. }| {
        format!("{:?}{}", event.what, event.key.map(|key| format!(":{key}")).unwrap_or_default())
    });
    Vec::from_iter(words).join(" ")
}

fn every_write_and_deletion_is_recorded_with_its_token(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2 --coordinators 2"));
    let token = cluster.run("token create ada").ok();
    let start = events(&cluster, "").pop().unwrap().cursor;
    let edit = "s3.create_bucket(Bucket='reels')
for body in 'draft', 'final':
    s3.put_object(Bucket='reels', Key='a/1', Body=body)
s3.copy_object(Bucket='reels', Key='b\\x1b[2J', CopySource='reels/a/1')
at = dict(Bucket='reels', Key='a/2')
at['UploadId'] = s3.create_multipart_upload(**at)['UploadId']
part = {'PartNumber': 1, 'ETag': s3.upload_part(**at, PartNumber=1, Body='part')['ETag']}
for _ in range(2):
    s3.complete_multipart_upload(**at, MultipartUpload={'Parts': [part]})
s3.delete_objects(Bucket='reels', Delete={'Objects': [{'Key': 'a/1'}, {'Key': 'never'}]})";
    boto3(&cluster, edit);
    cluster.run(&format!("undelete s3://reels/a/1 --yes --token {token}")).ok();
    let blob = Blob::random(10);
    let put = cluster.anonymous(Method::PUT, "/v1/blobs").bearer_auth(token.trim());
    let answer = put.body(blob.bytes()).send().unwrap();
    cluster.run(&format!("rm {} --token {token}", blob.id)).ok();

    let all =
        "CreateBucket Put:a/1 Put:a/1 Put:b\x1b[2J Put:a/2 Delete:a/1 Undelete:a/1 Hold DropHold";
    assert_eq!(outline(&cluster, &format!("--after {start} --since 1h")), all);
    assert_eq!(outline(&cluster, &format!("--token {token}")), all, "it sees no grant or command");
    assert_eq!(outline(&cluster, "--by ada"), "Undelete:a/1 Hold DropHold");
    assert_eq!(outline(&cluster, "s3://reels/a/ --by local"), "Put:a/1 Put:a/1 Put:a/2 Delete:a/1");
    assert_eq!(outline(&cluster, "s3://reel") + &outline(&cluster, "--since 0s"), "");
    let hold = events(&cluster, "--by ada").remove(1).event;
    assert_eq!((hold.id, hold.address), (blob.id.parse().ok(), "127.0.0.1".parse().ok()));
    assert_eq!(answer.headers()["x-request-id"], hold.request.unwrap().to_string());
    let puts = events(&cluster, "s3://reels/a/1");
    assert_eq!((puts[0].event.replaced, puts[1].event.replaced), (None, puts[0].event.id));
    let text = cluster.run("events s3://reels").ok();
    assert!(
        text.contains("local from 127.0.0.1: overwrite s3://reels/a/1 (5 B)")
            && !text.contains('\x1b')
    );
    cluster.run(&format!("events --after {}", "f".repeat(40))).fails(1, "no such cursor");
    cluster.run("events --after yesterday").fails(2, "hexadecimal");
}

#[test]
fn each_command_is_recorded_with_who_gave_it() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    cluster.put(&blob);
    let token = cluster.run("token create ada --role admin").ok();
    let text = cluster.run("events").ok();
    assert!(text.contains("the join secret: epoch advance --from 0"), "{text}");
    assert!(text.contains("token create ada --role admin") && !text.contains(token.trim()));
    let commands = [
        "settings repair-rate auto",
        "retention --grace 60s",
        "maintenance --for 90s node-1",
        "maintenance --end node-1",
        "retire --undo node-1 node-2",
        "token create bob --role read",
        "token revoke bob",
        "fsck",
        "epoch advance --from 1",
        &format!("rm --holder local {}", blob.id),
        &format!("rm --all {}", blob.id),
    ];
    for command in commands {
        cluster.run(&format!("{command} --token {token}")).ok();
    }
    // Neither of these does anything.
    cluster.run(&format!("epoch advance --from 1 --token {token}")).ok();
    cluster.run(&format!("token revoke nobody --token {token}")).fails(1, "no token");
    let recorded = events(&cluster, "--by ada").into_iter().map(|it| it.event.command.unwrap());
    assert_eq!(Vec::from_iter(recorded), commands);
    cluster.run(&format!("repair-rate 1000000 --token {token}")).ok();
    let last = events(&cluster, "--by ada").pop().unwrap().event.command.unwrap();
    assert!(last.starts_with("settings repair-rate 1"), "{last}");
    for text in
        [cluster.operate("events").ok(), cluster.log("coordinator-0"), cluster.log("gateway-0")]
    {
        assert!(!text.contains(token.trim()));
    }
}

fn a_search_goes_through_many_pages(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, SMALL);
    let churn = "import subprocess
from concurrent.futures import ThreadPoolExecutor
s3.create_bucket(Bucket='reels')
put = lambda key: s3.put_object(Bucket='reels', Key=key, Body=key)
keys = [f'day/{n}' for n in range(1000)]
put('rare/first')
list(ThreadPoolExecutor(8).map(put, keys))
for _ in range(10):
    s3.delete_objects(Bucket='reels', Delete={'Objects': [{'Key': key} for key in keys]})
    subprocess.check_output(['shardtide', 'undelete', 's3://reels', '--yes'])
put('rare/last')";
    boto3(&cluster, churn);
    let all = events(&cluster, "s3://reels/day/");
    assert!(all.len() == 21_000 && all.is_sorted_by(|a, b| a.cursor < b.cursor), "{}", all.len());
    assert_eq!(events(&cluster, "--by local").len(), 21_003);
    assert_eq!(outline(&cluster, "s3://reels/rare"), "Put:rare/first Put:rare/last");
}

#[test]
fn a_follower_misses_and_repeats_nothing_through_a_failover() {
    let servers = Servers::start();
    let cluster =
        Cluster::up(&format!("{SMALL} --gateways 2 --coordinators 2 --ledger {}", servers.url));
    let feed = File::create(cluster.path("feed")).unwrap();
    let _follower = Running::of(cluster.command("events --follow --json").stdout(feed));
    let (count, is_over) = (AtomicUsize::new(0), AtomicBool::new(false));
    let edit = || {
        let mut saved = vec![];
        // It ends by itself too, should the other thread fail.
        for blob in (0..2000).take_while(|_| !is_over.load(SeqCst)).map(|_| Blob::random(100)) {
            let answer = cluster.request(Method::PUT, "/v1/blobs").body(blob.bytes()).send();
            if answer.is_ok_and(|it| it.status().is_success()) {
                saved.push(blob.id.parse().unwrap());
                count.fetch_add(1, SeqCst);
            }
            thread::sleep(std::time::Duration::from_millis(50));
        }
        saved
    };
    let go_on = || {
        let before = count.load(SeqCst);
        eventually("uploads go on", || count.load(SeqCst) > before + 50);
    };
    let saved = thread::scope(|scope| {
        let editors = [(); 3].map(|()| scope.spawn(edit));
        go_on();
        let primary = servers.primary();
        let _dead = primary.kill();
        cluster.kill(&["gateway-1".into(), "coordinator-0".into()]);
        eventually("another server takes over", || servers.has_replaced(&primary));
        go_on();
        is_over.store(true, SeqCst);
        editors.map(|editor| editor.join().unwrap())
    });
    let all = cluster.operate("events").ok();
    let followed = || fs::read_to_string(cluster.path("feed")).unwrap();
    eventually("it has caught up", || followed().len() >= all.len());
    assert_eq!(followed(), all);
    for own in saved {
        let ids =
            parse(&all).into_iter().filter_map(|it| it.event.id.filter(|id| own.contains(id)));
        assert_eq!(Vec::from_iter(ids), own);
    }
}

#[test]
fn events_and_their_cursors_outlast_a_rebuild() {
    for has_backup in [true, false] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        cluster.put(&Blob::random(10));
        db.back_up();
        cluster.put(&Blob::random(10));
        cluster.run("maintenance --end node-1").ok();
        // No gateway has had the nodes store this one.
        let created = std::time::SystemTime::now();
        cluster.only_commit(CreateBucket(Bucket { name: "reels".into(), created }));
        let before = cluster.operate("events").ok();
        cluster.kill(&cluster.names());
        let last = parse(&before).pop().unwrap();
        assert_eq!(last.event.what, EventKind::CreateBucket);
        if has_backup {
            db.restore()
        } else {
            db.lose()
        }
        cluster.run("ledger rebuild --dir cluster").ok();
        let blob = Blob::random(10);
        cluster.put(&blob);
        let after = cluster.operate(&format!("events --after {}", last.cursor)).ok();
        assert_eq!(parse(&after).pop().unwrap().event.id, blob.id.parse().ok());
        assert_eq!(cluster.operate("events").ok(), before + &after);
    }
}

#[test]
fn events_expire_after_400_days_by_both_clocks() {
    for db in [Scratch::sqlite(), Scratch::postgres()] {
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        let put = |key| {
            fs::write(cluster.path(key), "").unwrap();
            cluster.run(&format!("put {key} --to s3://reels/")).ok()
        };
        let shift_all_clocks = |by| {
            for name in ["node-0", "node-1", "node-2", "node-3", "gateway-0", "coordinator-0"] {
                cluster.shift_clock(name, by);
            }
        };
        let age_by_the_ledger = |days: i64| {
            db.execute(&format!("UPDATE events SET at_ms = at_ms - {}", days * 86_400_000));
        };
        // Those that are due together go in one transaction.
        let left_without = |gone| {
            let left = || outline(&cluster, "s3://reels");
            eventually("an event expires", || !left().contains(gone));
            left()
        };
        boto3(&cluster, "s3.create_bucket(Bucket='reels')");
        age_by_the_ledger(2);
        put("a");
        age_by_the_ledger(-2);
        shift_all_clocks("+2d");
        put("b");
        db.execute(&format!("UPDATE head SET clock_ms = clock_ms + {}", 401 * 86_400_000_i64));
        // By the wall they are 401, 401 and 399 days old, and by the ledger 401, 399 and 401.
        shift_all_clocks("+401d");
        put("c");
        assert_eq!(left_without("CreateBucket"), "Put:a Put:b Put:c");
        age_by_the_ledger(2);
        assert_eq!(left_without("Put:a"), "Put:b Put:c");
    }
}
