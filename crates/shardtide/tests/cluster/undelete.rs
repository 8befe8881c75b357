//! What is deleted or overwritten can be brought back for the grace period, whatever becomes of the ledger.

use std::fs;

use ledger::testing::Scratch;
use protocol::catalog::Retention;
use reqwest::Method;
use serde_json::{Value, json};

use crate::harness::{Cluster, Ledger, SMALL, Servers, eventually, nodes, shell};
use crate::mirror_safety::GRID;

on_both_ledgers!(mistakes_are_undone, a_version_keeps_no_blob_and_goes_with_its_grace);

/// Runs Python with `s3`, which tries again after a 503.
pub fn boto3(cluster: &Cluster, code: &str) -> String {
    let head = "import boto3\nfrom botocore.config import Config\n\
                s3 = boto3.client('s3', config=Config(retries={'total_max_attempts': 20}))";
    shell(cluster, &format!("python3 -B - <<'END'\n{head}\n{code}\nEND"))
}

/// Leaves `reels` deleted, and in `trailers` a draft over the final cut.
fn make_mistakes(cluster: &Cluster, meanwhile: impl FnOnce()) {
    let save = "for bucket in 'reels', 'trailers':
    s3.create_bucket(Bucket=bucket)
    s3.put_object(Bucket=bucket, Key='master', Body=bucket, Metadata={'cut': 'final'})";
    boto3(cluster, save);
    meanwhile();
    let spoil = "s3.delete_object(Bucket='reels', Key='master')
s3.delete_bucket(Bucket='reels')
s3.put_object(Bucket='trailers', Key='master', Body='draft')";
    boto3(cluster, spoil);
}

fn assert_undone(cluster: &Cluster) {
    let read = "for bucket in 'reels', 'trailers':
    found = s3.get_object(Bucket=bucket, Key='master')
    print(found['Body'].read().decode(), found['Metadata']['cut'])";
    assert_eq!(boto3(cluster, read), "reels final\ntrailers final\n");
}

fn undo_mistakes(cluster: &Cluster) {
    for bucket in ["reels", "trailers"] {
        cluster.operate(&format!("undelete s3://{bucket} --by local --since 1h --yes")).ok();
    }
    assert_undone(cluster);
}

fn mistakes_are_undone(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2 --coordinators 2"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/undelete.py");
    shell(&cluster, &format!("python3 -B '{script}'"));
}

fn a_version_keeps_no_blob_and_goes_with_its_grace(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, SMALL);
    make_mistakes(&cluster, || ());
    // These bytes have another name, so only the version can expire.
    let rename = "s3.copy_object(Bucket='trailers', Key='draft', CopySource='trailers/master')
s3.delete_object(Bucket='trailers', Key='master')";
    boto3(&cluster, rename);
    cluster.run("retention --grace 0s").ok();
    cluster.run("undelete s3://reels --yes").fails(3, "no such bucket");
    cluster.run("undelete s3://trailers --since 1h --yes").fails(1, "give at most --since");
    eventually("the others' bytes go", || cluster.status().blobs == 1);
    // The rows have gone too, and are not only out of sight.
    eventually("the versions are forgotten", || {
        cluster.run("retention --grace 1h").ok();
        let plan = cluster.run("undelete s3://trailers --dry-run").ok();
        let is_gone =
            cluster.run("undelete s3://reels --dry-run").stderr.contains("no such bucket");
        cluster.run("retention --grace 0s").ok();
        is_gone && plan.contains("nothing to bring back")
    });
}

#[test]
fn versions_outlast_a_rebuild_and_so_does_an_undelete() {
    for has_backup in [true, false] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        let rebuild = || {
            cluster.kill(&cluster.names());
            if has_backup {
                db.restore()
            } else {
                db.lose()
            }
            let report: Value = cluster.run("ledger rebuild --dir cluster --json").json();
            assert_eq!(report["lacks_edits"], false);
        };
        make_mistakes(&cluster, || db.back_up());
        rebuild();
        undo_mistakes(&cluster);
        rebuild();
        assert_undone(&cluster);
    }
}

/// The ledger's clock runs while it waits for a rebuild, and during one. Here that is eight days.
#[test]
fn the_wait_for_a_rebuild_uses_up_no_grace() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    make_mistakes(&cluster, || ());
    // This takes the nodes to vouch for the mistakes, so that the rebuild doesn't replay them.
    cluster.change();
    cluster.change();
    cluster.kill(&cluster.names());
    db.execute("UPDATE head SET clock_ms = clock_ms + 8 * 24 * 3600 * 1000");
    cluster.run("ledger rebuild --dir cluster").ok();
    undo_mistakes(&cluster);
}

#[test]
fn a_lost_version_is_not_put_over_a_readable_one() {
    let cluster = Cluster::up(GRID);
    let save = "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='cut', Body='draft' * 100_000)
s3.copy_object(Bucket='reels', Key='gone', CopySource='reels/cut')
s3.delete_object(Bucket='reels', Key='gone')";
    boto3(&cluster, save);
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("uploads work", || cluster.run("put cluster/token --to s3://reels/cut").code == 0);
    let hidden = || {
        let page = cluster.request(Method::GET, "/v1/buckets/reels/hidden").send().unwrap();
        page.json::<Value>().unwrap()["versions"][0].clone()
    };
    eventually("the loss is known", || hidden()["lost"] == true);
    eventually("the request is answered", || {
        let draft = hidden();
        let (version, replaces) = (&draft["version"], &draft["current"]["version"]);
        let request = cluster.request(Method::POST, "/v1/buckets/reels/undelete");
        let wanted = json!([{"key": "cut", "version": version, "replaces": replaces}]);
        let answer = request.json(&wanted).send().unwrap().error_for_status();
        answer.map(|it| assert_eq!(it.json::<Value>().unwrap(), json!(["lost"]))).is_ok()
    });
    assert!(!cluster.operate("ls s3://reels").ok().contains("\"lost\":true"));
    cluster.run("undelete s3://reels/gone --yes").fails(75, "");
}

#[test]
fn versions_outlast_a_failover() {
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", servers.url));
    let primary = servers.primary();
    make_mistakes(&cluster, || ());
    let _dead = primary.kill();
    eventually("another server takes over", || servers.has_replaced(&primary));
    undo_mistakes(&cluster);
}

#[test]
fn a_thousand_deletions_at_once_raise_a_warning_and_are_all_undone() {
    let cluster = Cluster::up(&format!("{SMALL} --coordinators 2"));
    let fill = "from concurrent.futures import ThreadPoolExecutor
s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='source', Body='master')
copy = lambda n: s3.copy_object(Bucket='reels', Key=f'day/{n}', CopySource='reels/source')
list(ThreadPoolExecutor(8).map(copy, range(1100)))";
    boto3(&cluster, fill);
    let delete = |range| {
        let keys = format!("[{{'Key': f'day/{{n}}'}} for n in range{range:?}]");
        boto3(
            &cluster,
            &format!("s3.delete_objects(Bucket='reels', Delete={{'Objects': {keys}}})"),
        );
    };
    let counted = |count| {
        let gauge = |name| cluster.gauge(name, "recent_deletions", "objects");
        eventually("both count them", || {
            ["coordinator-0", "coordinator-1"].map(gauge) == [count; 2]
        });
        cluster.status().warnings.iter().any(|it| it.contains("shardtide undelete"))
    };
    delete((0, 999));
    assert!(!counted(999));
    delete((999, 1100));
    assert!(counted(1100));
    assert!(cluster.run("undelete s3://reels/day/ --yes").ok().ends_with("back 1100 objects.\n"));
    assert_eq!(shell(&cluster, "aws s3 ls s3://reels/day/ | wc -l"), "1100\n");
}

#[test]
fn only_the_join_secret_lets_the_grace_be_shorter_than_the_least() {
    let cluster = Cluster::up(&format!("{SMALL} --least-grace 10d"));
    let days = || cluster.operate("retention").json::<Retention>().grace_seconds / (24 * 3600);
    assert_eq!(days(), 10);
    cluster.operate("settings least-grace 20d").ok();
    let assert_kept = || {
        cluster.run("retention --grace 19d").fails(1, "has least-grace 20days");
        cluster.run("settings least-grace 19d").fails(1, "takes the join secret");
        assert_eq!(days(), 20);
    };
    assert_kept();
    cluster.local("down").ok();
    fs::remove_dir_all(cluster.path("cluster/ledger")).unwrap();
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_kept();

    let secret = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    cluster
        .run(&format!("settings dead-after 1h {secret}"))
        .fails(2, "only for changing least-grace");
    cluster.run(&format!("settings least-grace 1d {secret}")).ok();
    assert_eq!(days(), 20);
    cluster.run("retention --grace 1d").ok();
    assert_eq!(days(), 1);
}

/// A gateway trusts a lookup for a second. Each round would have a good chance to fall within that.
#[test]
fn a_blob_that_is_said_to_be_deleted_is_not_served() {
    let cluster = Cluster::up(GRID);
    cluster.run("retention --grace 0s").ok();
    let rounds = || {
        for _ in 0..3 {
            let blob = crate::harness::Blob::random(1000);
            let get = |what| {
                let path = format!("/v1/blobs/{}{what}", blob.id);
                cluster.request(Method::GET, &path).send().unwrap().status()
            };
            cluster.put(&blob);
            cluster.run(&format!("rm {}", blob.id)).ok();
            eventually("it is deleted", || ["", "/references"].map(get)[1] == 410);
            assert_ne!(get(""), 200, "it is served");
        }
    };
    std::thread::scope(|scope| (0..10).for_each(|_| _ = scope.spawn(rounds)));
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    #[test]
    fn a_locked_version_that_is_lost_does_not_forbid_maintenance() {
        let cluster = Cluster::up(GRID);
        let save = "s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True)
lock = {'ObjectLockMode': 'COMPLIANCE', 'ObjectLockRetainUntilDate': '2090-01-01'}
s3.put_object(Bucket='vault', Key='a', Body='master' * 100_000, **lock)";
        cluster.run("settings longest-lock 100years").ok();
        boto3(&cluster, save);
        cluster.run("retention --grace 0s").ok();
        cluster.wipe(&nodes(0..3));
        cluster.start(&nodes(0..3));
        eventually("the loss is known", || !cluster.status().lost_blobs.is_empty());
        expect_failure("locked-lost", "would be away", || {
            let ran = cluster.operate("maintenance node-4 --for 1m");
            assert_eq!(ran.code, 0, "{}", ran.stderr);
        });
    }
}
