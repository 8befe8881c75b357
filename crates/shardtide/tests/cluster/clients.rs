//! The tools that editors have, against a cluster that is in the middle of a change, and has lost
//! a leaving node to a crash.

use std::fs;

use drill::faults::disk::{READS, Tracer};
use protocol::report::NodeState;

use crate::harness::{Blob, Cluster, Ledger, SMALL, eventually, isolated, nodes, shell};

on_both_ledgers!(boto3_is_answered_as_s3_would);

/// Runs `work` while the change is held open, and gives the cluster once that has finished.
pub fn during_a_change(ledger: Ledger, work: impl FnOnce(&Cluster)) -> Cluster {
    let flags = "--gateways 2 --coordinators 2 --s3-domain s3.reel.test,localhost";
    let cluster = Cluster::up_on(ledger, flags);
    cluster.fill();
    cluster.replace(&nodes(0..2));
    cluster.begin_held_change();
    // Slower still, since the work takes minutes on a small machine.
    cluster.operate("repair-rate 4KB").ok();
    cluster.kill(&nodes(0..1));
    work(&cluster);
    cluster.let_finish();
    cluster.await_state(&nodes(1..2), NodeState::Retired);
    cluster.wipe(&nodes(1..2));
    cluster
}

/// The cases are in `tests/s3`.
fn boto3_is_answered_as_s3_would(ledger: Ledger) {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let script = format!("python3 -B -m unittest discover --start-directory '{tests}'");
    let cluster = during_a_change(ledger, |cluster| drop(shell(cluster, &script)));
    assert_eq!(cluster.fsck().unreadable, 0);
}

#[test]
fn s3_uploads_wait_for_a_coordinator_that_is_away() {
    let cluster = Cluster::up(SMALL);
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let pid = cluster.process("coordinator-0").pid;
    shell(&cluster, &format!("python3 -B '{tests}/outage.py' {pid}"));
    cluster.driver.adopt_started().unwrap();
}

#[test]
fn a_pages_signed_request_waits_behind_no_flood_of_preflights() {
    let cluster = Cluster::up(SMALL);
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let pid = cluster.process("coordinator-0").pid;
    shell(&cluster, &format!("python3 -B '{tests}/preflight_flood.py' {pid}"));
}

#[test]
fn an_upload_by_form_counts_in_the_consoles_charts() {
    let cluster = Cluster::up(SMALL);
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let post = "from test_posts import client, post
client().create_bucket(Bucket='reels')
assert post(client().generate_presigned_post('reels', 'a'), b'take').status == 204";
    shell(&cluster, &format!("PYTHONPATH='{tests}' python3 -B -c \"{post}\""));
    eventually("it is counted", || {
        let request = cluster.anonymous(reqwest::Method::GET, "/v1/traffic");
        let charts = request.bearer_auth(cluster.listing().token).send().unwrap();
        charts.text().unwrap().contains(r#""served":1"#)
    });
}

#[test]
fn a_parts_copy_waits_for_a_ledger_that_fails_when_it_looks_its_source_up() {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let script = format!("python3 -B '{tests}/late_outage.py' cluster/ledger/ledger.db");
    shell(&Cluster::up(SMALL), &script);
}

#[test]
fn a_copy_that_races_the_deletion_of_its_source_is_not_put_off() {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    let script = format!("shardtide retention --grace 0s; python3 -B '{tests}/copy_race.py'");
    shell(&Cluster::up(SMALL), &script);
}

#[test]
fn the_aws_cli_and_rclone_keep_a_folder_in_step() {
    let remote = ":s3,provider=Other,env_auth=true:reels";
    let cluster = during_a_change(Ledger::Sqlite, |cluster| {
        fs::create_dir_all(cluster.path("day/a b/ü+")).unwrap();
        let files = [("master.mov", 21_000_000), ("a b/ü+/take.mov", 300_000), ("empty", 0)];
        for (name, len) in files {
            fs::write(cluster.path("day").join(name), Blob::random(len).bytes()).unwrap();
        }
        let aws = r#"
            aws s3 mb s3://reels
            aws s3 sync day s3://reels/aws
            again=$(aws s3 sync day s3://reels/aws)
            test -z "$again"
            test "$(aws s3 ls s3://reels/aws/ | awk '{print $NF}' | xargs)" = "b/ empty master.mov"
            aws s3 cp s3://reels/aws/master.mov s3://reels/copy.mov
            aws s3 cp s3://reels/copy.mov copy.mov
            cmp copy.mov day/master.mov
            shardtide stat $(b3sum --no-names copy.mov) | grep -c 'named s3://reels/' | grep -x 2
            curl -fsS "$(aws s3 presign s3://reels/copy.mov)" | cmp - copy.mov
            aws s3 rm s3://reels/copy.mov
            test "$(aws s3 ls s3://reels | xargs)" = "PRE aws/"
        "#;
        shell(cluster, aws);
        let rclone = format!(
            "echo soon > day/gone
            rclone sync --s3-upload-cutoff 10M --retries 1 day {remote}/rclone
            rm day/gone
            rclone sync --retries 1 day {remote}/rclone
            rclone check day {remote}/rclone"
        );
        shell(cluster, &rclone);
    });
    let afterwards = format!(
        "aws s3 sync s3://reels/aws back
        diff -r day back
        rclone check --download day {remote}/rclone
        aws s3 rb --force s3://reels"
    );
    shell(&cluster, &afterwards);
}

/// A client, on its defaults, copies a tree to the bucket `reels`, renames it, syncs it, and fetches
/// it. `client` defines those steps, whose folders are local or in the bucket. After each, the AWS
/// CLI must find the tree and no other key. The test has a network of its own, so no client can
/// call its makers.
fn keeps_a_tree(client: &str) {
    if !isolated() {
        return;
    }
    let cluster = Cluster::up(SMALL);
    fs::create_dir_all(cluster.path("day/a b/ü+")).unwrap();
    // The first is large enough that most clients upload and copy it in parts.
    let files = [("master.mov", 52 << 20), ("a b/ü+/take & 1.mov", 300_000), ("a b/cut", 9)];
    for (name, len) in files.into_iter().chain([("empty", 0), ("gone", 7)]) {
        fs::write(cluster.path("day").join(name), Blob::random(len).bytes()).unwrap();
    }
    let script = format!(
        r#"
        export HOME=$PWD AWS_EC2_METADATA_DISABLED=true
        bucket_has_only() {{
            mkdir seen
            aws s3 sync --quiet s3://reels seen
            test "$(ls seen)" = $1
            diff -r day seen/$1
            rm -r seen
        }}
        {client}
        copy day first
        bucket_has_only first
        rename first second
        bucket_has_only second
        rm day/gone
        echo new > day/new
        echo another cut > 'day/a b/cut'
        synchronise day second
        bucket_has_only second
        fetch second back
        diff -r day back
        "#
    );
    shell(&cluster, &script);
}

#[test]
fn s3fs_keeps_a_tree() {
    keeps_a_tree(
        r#"
        aws s3 mb s3://reels
        mkdir mount
        export AWSACCESSKEYID=$AWS_ACCESS_KEY_ID AWSSECRETACCESSKEY=$AWS_SECRET_ACCESS_KEY
        s3fs reels mount -f -o "url=$AWS_ENDPOINT_URL,use_path_request_style" >&2 &
        trap 'umount mount; wait' EXIT
        timeout 60 sh -c 'until mountpoint -q mount; do sleep 0.1; done'
        copy() { cp -rp $1 mount/$2; }
        rename() { mv mount/$1 mount/$2; }
        synchronise() {
            rsync -a --delete $1/ mount/$2
            cp -p $1/master.mov $1/new mount/$2
            chmod 600 mount/$2/master.mov
        }
        fetch() { cp -rp mount/$1 $2; }
        "#,
    );
}

#[test]
fn mc_keeps_a_tree() {
    keeps_a_tree(
        r#"
        export MC_UPDATE=off
        mc alias set archive $AWS_ENDPOINT_URL $AWS_ACCESS_KEY_ID $AWS_SECRET_ACCESS_KEY
        mc mb archive/reels
        copy() { mc mirror -a $1 archive/reels/$2; }
        rename() { mc mv --recursive archive/reels/$1/ archive/reels/$2; }
        synchronise() { mc mirror --overwrite --remove $1 archive/reels/$2; }
        fetch() { mc mirror -a archive/reels/$1 $2; }
        "#,
    );
}

#[test]
fn s3cmd_keeps_a_tree() {
    keeps_a_tree(
        r#"
        host=${AWS_ENDPOINT_URL#http://}
        printf '%s\n' [default] host_base=$host host_bucket=$host use_https=False > .s3cfg
        export LC_ALL=C.UTF-8
        s3cmd mb s3://reels
        s3cmd ls | grep s3://reels
        s3cmd info s3://reels | grep FULL_CONTROL
        copy() { s3cmd put --recursive $1/ s3://reels/$2/; }
        rename() { s3cmd mv --recursive s3://reels/$1/ s3://reels/$2/; }
        synchronise() { s3cmd sync --delete-removed $1/ s3://reels/$2/; }
        fetch() { s3cmd sync s3://reels/$1/ $2/; }
        "#,
    );
}

#[test]
fn s3cmd_modifies_an_object_that_has_tags() {
    let script = r#"
        host=${AWS_ENDPOINT_URL#http://}
        printf '%s\n' [default] host_base=$host host_bucket=$host use_https=False > s3cfg
        aws s3 mb s3://reels
        aws s3api put-object --bucket reels --key a --body s3cfg --tagging project=dune
        s3cmd -c s3cfg modify --add-header=Cache-Control:no-cache s3://reels/a
        aws s3api head-object --bucket reels --key a | grep no-cache
        aws s3api get-object-tagging --bucket reels --key a | grep dune"#;
    shell(&Cluster::up(SMALL), script);
}

#[test]
fn rclone_keeps_a_tree() {
    keeps_a_tree(
        r#"
        reels=:s3,provider=Other,env_auth=true:reels
        rclone mkdir $reels
        aws s3api put-object --bucket reels --key $'bell\a'
        # Its first listing of that key can't be parsed, and would be retried for 40 s.
        test "$(rclone lsf --low-level-retries 1 $reels)" = bell␇
        aws s3api delete-object --bucket reels --key $'bell\a'
        copy() { rclone copy $1 $reels/$2; }
        rename() { rclone move $reels/$1 $reels/$2; }
        synchronise() { rclone sync $1 $reels/$2; }
        fetch() { rclone copy $reels/$1 $2; }
        "#,
    );
}

#[test]
fn s5cmd_keeps_a_tree() {
    keeps_a_tree(
        r#"
        export S3_ENDPOINT_URL=$AWS_ENDPOINT_URL
        s5cmd mb s3://reels
        copy() { s5cmd cp $1/ s3://reels/$2/; }
        rename() { s5cmd mv "s3://reels/$1/*" s3://reels/$2/; }
        synchronise() { s5cmd sync --delete $1/ s3://reels/$2/; }
        fetch() { s5cmd cp "s3://reels/$1/*" $2/; }
        "#,
    );
}

#[test]
fn ffmpeg_seeks_in_a_video_and_fetches_little_of_it() {
    during_a_change(Ledger::Sqlite, |cluster| {
        // Noise, so that it is large; its index is at the end, so that even probing has to seek.
        let upload = "
            ffmpeg -v error -f lavfi -i testsrc2=s=640x360:d=40,noise=alls=40:allf=t \
                -c:v mpeg4 -q:v 4 -g 10 film.mp4
            aws s3 mb s3://films
            aws s3 cp film.mp4 s3://films/
            aws s3 presign s3://films/film.mp4 | tee url | grep X-Amz-Signature";
        shell(cluster, upload);
        let size = fs::metadata(cluster.path("film.mp4")).unwrap().len();
        let read_by_nodes = || cluster.count("node", "disk_read_bytes", "download");
        let before = read_by_nodes();
        let seek = r#"
            test "$(ffprobe -v error -show_entries format=duration -of csv=p=0 $(<url))" = 40.000000
            frame() { ffmpeg -v debug -ss 30 -i "$1" -frames:v 1 -f md5 - 2>log; }
            original=$(frame film.mp4 | grep MD5)
            test "$original" = "$(frame $(<url))"
            grep -oP 'Statistics: \K\d+(?= bytes read)' log"#;
        let taken: u64 = shell(cluster, seek).trim().parse().unwrap();
        let fetched = read_by_nodes() - before;
        println!("Of {size} bytes, ffmpeg took {taken} and the nodes read {fetched}.");
        assert!(taken < size / 20 && fetched < size / 3, "{taken}, {fetched} of {size}");
    });
}

#[test]
fn the_examples_in_the_readme_work() {
    let readme = include_str!("../../../../README.md");
    let blocks = readme.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let examples: Vec<_> = blocks.filter(|block| block.contains("curl ")).collect();
    assert_eq!(examples.len(), 2);
    during_a_change(Ledger::Sqlite, |cluster| {
        fs::write(cluster.path("README.md"), readme).unwrap();
        for example in examples {
            let script = format!("SHARDTIDE_ENDPOINT=${{SHARDTIDE_ENDPOINT%%,*}}\n{example}");
            assert!(shell(cluster, &script).contains("# Shardtide"));
        }
    });
}

#[test]
fn a_completion_that_waits_in_vain_for_the_ledger_gets_a_real_503() {
    let cluster = Cluster::up(SMALL);
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    shell(&cluster, &format!("python3 -B '{tests}/late_completion.py' Outage"));
}

#[test]
fn a_completion_that_fails_after_its_early_200_ends_short_of_its_length() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 2 --dead-after 1h"));
    let slow_down = |name: &String| Tracer::attach(&cluster.process(name), READS, "delay_enter=4s");
    let _slow = Vec::from_iter(nodes(0..4).iter().map(|name| slow_down(name).unwrap()));
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    shell(&cluster, &format!("python3 -B '{tests}/late_completion.py' SlowDisks"));
}

#[test]
fn a_completion_that_reads_its_parts_back_is_told_that_it_is_superseded() {
    complete_slowly("Superseded");
}

#[test]
fn a_completion_that_reads_its_parts_back_names_its_version() {
    complete_slowly("Versioned");
}

fn complete_slowly(case: &str) {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h"));
    let slow_down = |name: &String| Tracer::attach(&cluster.process(name), READS, "delay_enter=3s");
    let _slow = Vec::from_iter(nodes(0..4).iter().map(|name| slow_down(name).unwrap()));
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    shell(&cluster, &format!("python3 -B '{tests}/late_completion.py' {case}"));
}

#[test]
fn a_slow_copy_of_a_part_keeps_its_client_waiting() {
    copy_a_part_slowly(|_| ());
}

#[test]
fn nodes_with_one_thread_are_not_silenced_by_slow_reads_of_the_cache() {
    copy_a_part_slowly(|cluster| cluster.restart_with_one_thread(&nodes(0..4)));
}

fn copy_a_part_slowly(prepare: fn(&Cluster)) {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h --stripe-size 1MB"));
    prepare(&cluster);
    let slow_down = |name: &String| Tracer::attach(&cluster.process(name), READS, "delay_enter=1s");
    let _slow = Vec::from_iter(nodes(0..4).iter().map(|name| slow_down(name).unwrap()));
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3");
    shell(&cluster, &format!("python3 -B '{tests}/late_completion.py' SlowCopy"));
}

#[test]
fn a_full_page_of_uploads_with_the_longest_keys_and_attributes_is_listed() {
    let code = "from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlencode
s3.create_bucket(Bucket='reels')
tags = urlencode({f'{n}{it * 127}': it * 256 for n, it in enumerate(chr(0x6620) * 5 + 'k' * 5)})
more = dict(Tagging=tags, Metadata={'notes': 'm' * 2000}, ContentDisposition='d' * 6000)
begin = lambda n: s3.create_multipart_upload(Bucket='reels', Key=f'{n:01024}', **more)
list(ThreadPoolExecutor(8).map(begin, range(1000)))
pages = s3.get_paginator('list_multipart_uploads').paginate(Bucket='reels')
print(len({it['Key'] for page in pages for it in page['Uploads']}))";
    assert_eq!(crate::undelete::boto3(&Cluster::up(SMALL), code), "1000\n");
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    /// s3cmd lists so, with no `encoding-type`.
    #[test]
    fn a_strict_parser_reads_a_listing_whose_key_has_a_control_character() {
        let code = r"s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='take\x01')
assert s3.list_objects(Bucket='reels')['Contents'][0]['Key'] == 'take\x01'
from botocore.handlers import set_list_objects_encoding_type_url as ask_for_encoding
from urllib.request import urlopen
from xml.etree.ElementTree import ParseError, parse
s3 = boto3.client('s3', config=Config(signature_version='s3v4'))
s3.meta.events.unregister('before-parameter-build.s3.ListObjects', ask_for_encoding)
try: print(parse(urlopen(s3.generate_presigned_url('list_objects', dict(Bucket='reels')))).findtext('.//{*}Key'))
except ParseError as why: print(why)";
        let listed = crate::undelete::boto3(&Cluster::up(SMALL), code);
        expect_failure("control-key", "invalid character number", || {
            assert_eq!(listed, "take\u{1}\n");
        });
    }
}
