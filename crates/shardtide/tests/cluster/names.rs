//! `put --to`, `ls` and `get -r`: folders under S3's names.

use std::{fs, thread};

use reqwest::Method;
use serde_json::json;

use crate::{
    harness::{Blob, Cluster, Line, Ran, SMALL, eventually, shell},
    undelete::boto3,
};

/// A master, frames of which some are alike, and sidecars that are named as people do.
pub const SHOOT: &str = r#"mkdir -p shoot/frames 'shoot/Día 1/100% + more'
    head -c 30000000 /dev/urandom > shoot/master.mov
    for n in {1..20}; do head -c 100000 /dev/urandom > shoot/frames/$n.dpx; head -c 100000 /dev/zero > shoot/frames/black-$n.dpx; done
    for name in 'a?b#c&d=e' 'take ' - .hidden 'back\slash' $'line\nbreak' $'\e[2K' $'cafe\xcc\x81' $'caf\xc3\xa9'; do
        echo "$name" > "shoot/Día 1/100% + more/$name"
    done
    touch -d @1600000000.123456789 shoot/master.mov shoot/empty
"#;

/// Compares two folders' bytes and dates.
pub const SAME: &str = r"dates() { find $1 -type f -printf '%P %T@\n' | sort; }
    same() { diff -r $1 $2; diff <(dates $1) <(dates $2); }
";

#[test]
fn a_folder_comes_back_with_its_names_and_dates_and_nothing_is_sent_twice() {
    let cluster = Cluster::up(SMALL);
    let (put, get) = ("put -r shoot --to s3://reels/day/", "get -r s3://reels/day -o back");
    shell(&cluster, &format!("{SHOOT}{SAME} shardtide {put}; shardtide {get}; same shoot back"));
    let (events, line) =
        (cluster.run("events").ok(), Line::to(&cluster.listing().gateways[0], u64::MAX));
    let again =
        |command: &str| cluster.run(&format!("{command} --json --endpoint {}", line.url)).ok();
    for command in [put, get] {
        assert_eq!(again(command).matches(r#""skipped":true"#).count(), 51);
    }
    assert_eq!(cluster.run("events").ok(), events);

    // Neither a date nor a size says what has changed.
    let edit = "touch shoot/master.mov
        for file in shoot/frames/1.dpx back/frames/2.dpx; do
            head -c 100000 /dev/urandom > new; touch -r $file new; mv new $file
        done";
    shell(&cluster, edit);
    for (command, sent) in [(put, 1), (get, 2), ("put -r shoot/frames --to s3://reels/moved", 0)] {
        assert_eq!(again(command).matches(r#""skipped":false"#).count(), sent, "{command}");
    }
    assert!(line.passed() < 2_000_000, "{}", line.passed());
    let shown = shell(
        &cluster,
        &format!("{SAME} same shoot back; shardtide {get}; shardtide ls -r s3://reels"),
    );
    assert!(!shown.contains(|it: char| it.is_control() && it != '\n'), "{shown:?}");
    let listed = cluster.run("ls s3://reels/day/").ok();
    let keys = Vec::from_iter(listed.lines().map(|line| &line[37..]));
    assert_eq!(keys, ["day/Día 1/", "day/empty", "day/frames/", "day/master.mov"]);
}

#[test]
fn rclone_and_the_aws_cli_read_what_put_writes_and_get_reads_theirs() {
    // rclone renames control characters, and takes the two spellings of an accent for one name.
    let script = r#"new=:s3,provider=Other,env_auth=true:reels; rm shoot/D*/*/{line*,cafe*,$'\e[2K'}
        shardtide put -r shoot --to s3://reels/ours
        rclone copy $new/ours one; same shoot one; rclone check shoot $new/ours
        rclone copy shoot $new/theirs; shardtide get -r s3://reels/theirs/ -o two; same shoot two
        aws s3 cp s3://reels/ours/master.mov - | cmp - shoot/master.mov
        aws s3api head-object --bucket reels --key ours/master.mov | grep video/quicktime
        shardtide put shoot/frames/1.dpx --to s3://reels/renamed --json > receipt; shardtide verify receipt
        aws s3api head-object --bucket reels --key renamed | grep $(md5sum < shoot/frames/1.dpx | cut -c-32)
        echo piped | shardtide put - --to s3://reels/a/note; shardtide get s3://reels/a/note -o - | grep -x piped
        shardtide get s3://reels/a/note -o two; grep piped two/note"#;
    let cluster = Cluster::up(SMALL);
    shell(&cluster, &format!("{SHOOT}{SAME}{script}"));
    for missing in
        ["ls s3://reels/no", "ls s3://none", "get s3://reels/no -o x", "get -r s3://reels/no -o x"]
    {
        cluster.run(missing).fails(3, "no");
    }
    assert!(!cluster.path("x").exists());
}

#[test]
fn no_key_makes_get_write_outside_its_folder() {
    let cluster = Cluster::up(SMALL);
    let outside = cluster.path("outside/absolute").display().to_string();
    let bad = [
        "../outside/up",
        "a/../../outside/up",
        &outside,
        "./dot",
        "two//slashes",
        "..",
        "linked/new",
        "link",
        "dangling",
        "pipe",
        "both/below",
        "bytes/",
    ];
    let fill = format!(
        "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='day/folder/')
for key in {bad:?} + ['both', 'good']:
    s3.put_object(Bucket='reels', Key='day/' + key, Body='new')"
    );
    boto3(&cluster, &fill);
    let prepare = "mkdir outside back; echo old > outside/file; mkfifo back/pipe
        ln -s ../outside back/linked; ln -s ../outside/file back/link; ln -s ../outside/none back/dangling";
    shell(&cluster, prepare);
    let get = cluster.run("get -r s3://reels/day/ -o back");
    for key in bad {
        assert!(get.stderr.contains(&format!("s3://reels/day/{key}: ")), "{key}: {}", get.stderr);
    }
    get.fails(1, "");
    let found = shell(&cluster, "cat outside/*; test -d back/folder; find back -type f | sort");
    assert_eq!(found, "old\nback/both\nback/good\n");
    cluster.run("get s3://reels/day/.. -o back").fails(1, "no path inside");
    assert_eq!(cluster.run("get s3://reels/day/../outside/up -o -").ok(), "new");
}

#[test]
fn put_gives_no_two_files_one_key_and_keeps_to_its_tokens_scope_and_role() {
    let cluster = Cluster::up(SMALL);
    shell(&cluster, r"mkdir a b; echo 1 > a/take; echo 2 > b/take; echo 3 > $'b/caf\xe9'");
    cluster.run("put -r a b --to s3://reels/").fails(2, "a/take and b/take would get the same key");
    cluster.run("put - --to s3://reels/").fails(2, "standard input has no name");
    cluster.run("put a/take --to s3://Reels/").fails(2, "a bucket's name");
    assert_eq!(cluster.run("ls s3://").ok(), "");
    cluster.run("put -r b --to s3://reels/").fails(1, "not UTF-8");
    assert_eq!(cluster.run("get s3://reels/take -o -").ok(), "2\n");

    shell(&cluster, SHOOT);
    let token = cluster.run("token create ada --role add --scope reels/ada/").ok();
    let ada = |command: &str| cluster.run(&format!("{command} --token {token}"));
    for then in ["touch shoot/master.mov", "echo more >> shoot/empty"] {
        ada("put -r shoot --to s3://reels/ada").ok();
        shell(&cluster, then);
    }
    ada("put -r shoot --to s3://reels/ada").fails(1, "shoot/empty: the key has an object");
    ada("get -r s3://reels/ada -o back").ok();
    shell(&cluster, "true > shoot/empty; diff -r shoot back");
    for outside in ["put a/take --to s3://reels/", "put a/take --to s3://other/", "ls s3://reels"] {
        ada(outside).fails(1, "ada");
    }
    let theft = json!({"object": {"key": "ada/copy", "id": blake3::hash(b"2\n").to_string()}});
    let request =
        cluster.anonymous(Method::POST, "/v1/buckets/reels/object").bearer_auth(token.trim());
    assert_eq!(request.json(&theft).send().unwrap().status(), 403);
}

#[test]
fn an_object_has_nothing_that_s3_could_not_have_written() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(10));
    cluster.put(&blob);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    for (field, value, status) in [
        ("key", json!("k".repeat(1025)), 400),
        ("key", json!("a\0"), 400),
        ("etag", json!("0".repeat(32)), 400),
        ("etag", json!("\"-1"), 400),
        ("attributes", json!({"headers": {"set-cookie": "a"}}), 400),
        ("attributes", json!({"metadata": {"a": "line\nbreak"}}), 400),
        ("attributes", json!({"metadata": {"a b": ""}}), 400),
        ("attributes", json!({"metadata": {"a": "a".repeat(2048)}}), 400),
        ("attributes", json!({"tags": {"aws:a": ""}}), 400),
        ("modified", json!("2999-01-01T00:00:00.000Z"), 200),
    ] {
        let mut object = json!({"key": "k", "id": blob.id});
        object[field] = value;
        let request = cluster.request(Method::POST, "/v1/buckets/reels/object");
        assert_eq!(
            request.json(&json!({"object": object})).send().unwrap().status(),
            status,
            "{object}"
        );
    }
    assert!(!cluster.run("ls s3://reels").ok().starts_with("2999"));
}

#[test]
fn a_folder_goes_on_through_another_gateway_and_no_file_gets_two_versions() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 3"));
    boto3(&cluster, "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)");
    fs::create_dir(cluster.path("shoot")).unwrap();
    for frame in 0..1100 {
        fs::write(cluster.path(&format!("shoot/{frame}")), Blob::random(20_000).bytes()).unwrap();
    }
    let (gateways, spare) = (cluster.listing().gateways, ["gateway-0".into()]);
    for (nth, args) in [(1, "put -r shoot --to s3://reels"), (2, "get -r s3://reels -o back")] {
        let dying = Line::to(&gateways[nth], 10_000_000);
        cluster.kill(&spare);
        let mut command =
            cluster.command(&format!("{args} --endpoint {},{}", dying.url, gateways[0]));
        let command = thread::spawn(move || Ran::of(&mut command));
        eventually("the line has stalled", || dying.passed() >= 10_000_000);
        cluster.start(&spare);
        cluster.kill(&[format!("gateway-{nth}")]);
        command.join().unwrap().ok();
    }
    shell(&cluster, &format!("{SAME} same shoot back"));
    assert_eq!(cluster.run("events --json").ok().matches(r#""what":"put""#).count(), 1100);
}
