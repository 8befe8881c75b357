//! `get -r` harms no other file, and misses none.

use std::{fs, os::unix::fs::MetadataExt};

use crate::{
    harness::{Cluster, shell},
    mirror_safety::GRID,
    undelete::boto3,
};

#[test]
fn on_a_card_that_ignores_case_no_file_of_another_name_is_replaced() {
    assert!(rustix::process::geteuid().is_root(), "only root can mount a card");
    let cluster = Cluster::up(GRID);
    let fill = "s3.create_bucket(Bucket='reels')
for key in 'a/CLIP', 'a/DAY/take', 'b/clip', 'b/day/take', 'b/day/other':
    s3.put_object(Bucket='reels', Key=key, Body=key)";
    boto3(&cluster, fill);
    let script = r#"
        PATH+=:/usr/sbin; truncate -s 64m image; mkfs.exfat image; mkdir card
        device=$(losetup -f --show image); trap 'umount -l card; losetup -d $device' EXIT
        mount.exfat-fuse $device card
        shardtide get -r s3://reels/a -o card
        if shardtide get -r s3://reels/b -o card; then exit 1; fi
        test "$(cat card/CLIP card/DAY/take card/DAY/other)" = a/CLIPa/DAY/takeb/day/other
        echo spoilt >card/CLIP; shardtide get -r s3://reels/a -o card; grep a/CLIP card/CLIP"#;
    shell(&cluster, script);
}

#[test]
fn a_file_that_is_there_already_is_synced_and_its_other_names_keep_their_date() {
    let cluster = Cluster::up(GRID);
    let fill = "s3.create_bucket(Bucket='reels')
for key in 'day/old/kept', 'day/linked', 'new/deep/fetched', 'empty':
    s3.put_object(Bucket='reels', Key=key, Body='frames' * (key != 'empty'), Metadata={'mtime': '1700000000'})";
    boto3(&cluster, fill);
    let script = "mkdir -p out/day/old; printf frames | tee out/day/old/kept >outside
        touch -d @1600000000 outside out/empty; ln outside out/day/linked
        strace -f -y --trace=fsync -o trace shardtide get -r s3://reels -o out";
    shell(&cluster, script);
    let trace = fs::read_to_string(cluster.path("trace")).unwrap();
    for path in ["out/day/old/kept", "out/day/old", "out/day", "out/new", "out"] {
        assert!(trace.contains(&format!("/{path}>")), "{path} is not synced: {trace}");
    }
    let date = |path| cluster.path(path).metadata().unwrap().mtime();
    assert_eq!(["outside", "out/day/linked"].map(date), [1_600_000_000, 1_700_000_000]);
    assert_eq!(date("out/empty"), 1_700_000_000);
}

#[test]
fn get_fixity_and_fsck_miss_no_file_that_is_renamed_meanwhile() {
    let cluster = Cluster::up(&format!("{GRID} --dead-after 10m"));
    let script = concat!("python3 -B '", env!("CARGO_MANIFEST_DIR"), "/tests/s3/walks.py'");
    shell(&cluster, &format!("{script} {}", cluster.process("node-3").pid));
}

#[test]
fn a_command_heeds_retry_after() {
    let script = concat!("python3 -B '", env!("CARGO_MANIFEST_DIR"), "/tests/s3/retry_after.py'");
    shell(&Cluster::up(GRID), script);
}
