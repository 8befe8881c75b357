//! A copy is never the worse for its original, and `mirror` exits with 0 only if it is in step.

use ledger::testing::Scratch;

use crate::{
    harness::{Cluster, Ran, eventually, nodes, shell},
    mirror::{mirror, objects},
    undelete::boto3,
};

pub const GRID: &str = "--nodes 5 --shards 20 --tolerate 4 --code grid";

fn python(script: &str, class: &str) {
    let (from, to) = Cluster::two(GRID, GRID);
    python_between(&from, &to, script, class);
}

fn python_between(from: &Cluster, to: &Cluster, script: &str, class: &str) {
    let (folder, second) = (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3"), to.path("cluster"));
    shell(from, &format!("SECOND_CLUSTER={second:?} python3 -B '{folder}/{script}' {class}"));
}

fn keys(cluster: &Cluster) -> Vec<String> {
    objects(cluster).into_iter().map(|(key, _)| key).collect()
}

#[test]
fn only_what_has_been_deleted_goes() {
    python("mirror_cases.py", "Deletions");
}

#[test]
fn a_call_that_comes_late_undoes_nothing() {
    python("mirror_cases.py", "LateCalls");
}

#[test]
fn a_busy_original_misleads_no_run() {
    python("mirror_cases.py", "Busy");
}

#[test]
fn in_step_is_true() {
    python("mirror_cases.py", "InStep");
}

#[test]
fn no_value_that_the_original_has_never_seen_is_undone() {
    python("mirror_conflicts.py", "Values");
}

#[test]
fn nor_are_such_tags() {
    python("mirror_conflicts.py", "Tags");
}

#[test]
fn nor_is_a_deletion_at_the_copy() {
    python("mirror_conflicts.py", "Deletions");
}

#[test]
fn what_a_mirror_has_written_is_told_from_an_editors_work() {
    python("mirror_conflicts.py", "Provenance");
}

#[test]
fn in_step_is_true_of_the_whole_cluster() {
    python("mirror_conflicts.py", "Everything");
}

macro_rules! random_histories {
    ($($kind:ident),*) => {
        mod random_histories {$(
            #[test]
            fn $kind() {
                super::python("mirror_histories.py", concat!("Histories.test_", stringify!($kind)));
            }
        )*}
    };
}

/// One site's clocks may be ten minutes behind the other's. Neither's are ahead of the editors', whose
/// requests would pass for delayed ones.
fn edit_both_sites(kind: &str, slow_site: Option<usize>) {
    let (from, to) = Cluster::two(GRID, GRID);
    if let Some(slow) = slow_site.map(|it| [&from, &to][it]) {
        slow.kill(&slow.names());
        let mut start = slow.command("local up --dir cluster --detach");
        start.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1").env("FAKETIME", "-10m");
        Ran::of(start.env("FAKETIME_DONT_FAKE_MONOTONIC", "1")).ok();
    }
    python_between(&from, &to, "mirror_histories.py", &format!("BothSites.test_{kind}"));
}

#[test]
fn no_edit_at_either_site_is_undone_without_versioning() {
    edit_both_sites("plain", Some(0));
}

#[test]
fn no_edit_at_either_site_is_undone_if_only_the_copy_has_versioning() {
    edit_both_sites("plain_to_versioned", None);
}

#[test]
fn no_edit_at_either_site_is_undone_with_versioning() {
    edit_both_sites("versioned", Some(1));
}

random_histories!(plain, plain_to_versioned, plain_to_locked, versioned, suspended, locked);

#[test]
fn a_renamed_file_that_the_original_has_lost_gets_its_new_name_from_the_copy() {
    let (from, to) = Cluster::two(GRID, GRID);
    let fill = "for bucket in 'reels', 'other':
    s3.create_bucket(Bucket=bucket)
for key in 'inbox', 'leaving', 'recut':
    s3.put_object(Bucket='reels', Key=key, Body=key * 100_000)";
    boto3(&from, fill);
    Ran::of(&mut mirror(&from, &to, "")).ok();
    let rename = "for key, bucket in ('inbox', 'reels'), ('leaving', 'other'), ('recut', 'other'):
    s3.copy_object(Bucket=bucket, Key=key.replace('inbox', 'final'), CopySource=f'reels/{key}')
    s3.delete_object(Bucket='reels', Key=key)";
    boto3(&from, rename);
    from.wipe(&nodes(0..3));
    from.start(&nodes(0..3));
    eventually("the loss is known", || from.run("ls s3://reels").stdout.contains("LOST"));
    eventually("uploads work", || from.run("put cluster/token --to s3://reels/recut").code == 0);
    let reader = from.run("token create mirror --role read --scope reels").ok();
    for flags in [format!("--delete --token {reader}"), "--delete".into()] {
        Ran::of(&mut mirror(&from, &to, &flags)).fails(75, "lost under another name");
        assert!(keys(&to)[0].starts_with(".shardtide-mirror/"));
        assert_eq!(keys(&to)[1..], ["final", "leaving", "recut"]);
        assert_eq!(objects(&to).last(), objects(&from).last());
    }
}

#[test]
fn after_a_rebuild_a_mistake_that_was_undone_deletes_nothing() {
    let db = Scratch::sqlite();
    let (from, to) = Cluster::two(&format!("{GRID} --ledger {}", db.url()), GRID);
    let run = || Ran::of(&mut mirror(&from, &to, "--delete"));
    let head = "put = lambda key, body='': s3.put_object(Bucket='reels', Key=key, Body=key + body)
remove = lambda key, it: s3.delete_object(Bucket='reels', Key=key, VersionId=it['VersionId'])
current = lambda key: s3.head_object(Bucket='reels', Key=key)";
    let edit = |code: &str| boto3(&from, &format!("{head}\n{code}"));
    edit(
        "s3.create_bucket(Bucket='reels')
s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})
for key in 'deleted', 'doubled', 'overwritten', 'pruned', 'pruned':
    put(key)",
    );
    let last_old = shell(&from, "shardtide events --json | tail -1 | cut -d '\"' -f 4");
    edit("put('recent'), put('later')");
    run().ok();
    edit(
        "remove('deleted', s3.delete_object(Bucket='reels', Key='deleted'))
remove('doubled', put('doubled'))
remove('overwritten', put('overwritten', 'by a draft'))
remove('pruned', current('pruned'))
remove('recent', current('recent'))",
    );

    // With no backup, a rebuild forgets the edits that are over 30 days old.
    from.kill(&from.names());
    db.lose();
    from.run("ledger rebuild --dir cluster").ok();
    db.execute("DELETE FROM objects WHERE CAST(substr(path, -5) AS TEXT) != 'later'");
    db.execute(format!("DELETE FROM events WHERE id <= x'{}'", last_old.trim()).leak());
    run().fails(1, "may have forgotten it");
    assert_eq!(keys(&to), ["deleted", "doubled", "later", "overwritten", "pruned"]);
    edit("remove('later', current('later'))");
    run().fails(1, "may have forgotten it");
    assert_eq!(keys(&to), ["deleted", "doubled", "overwritten", "pruned"]);
    Ran::of(&mut mirror(&to, &from, "")).fails(1, "has been deleted at the copy");
    Ran::of(&mut mirror(&to, &from, "--overwrite")).ok();
    run().ok();
    assert_eq!(objects(&from), objects(&to));
}

#[test]
fn what_the_same_rule_removes_at_the_copy_first_is_not_added_again() {
    let db = Scratch::sqlite();
    let (from, to) = Cluster::two(GRID, &format!("{GRID} --ledger {}", db.url()));
    let rule = "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)
rule = {'Status': 'Enabled', 'Filter': {}, 'NoncurrentVersionExpiration': {'NoncurrentDays': 1}}
s3.put_bucket_lifecycle_configuration(Bucket='reels', LifecycleConfiguration={'Rules': [rule]})";
    let fill = "for key in 'cut', 'held':
    s3.put_object(Bucket='reels', Key=key, Body='draft')
    s3.delete_object(Bucket='reels', Key=key)
    s3.put_object(Bucket='reels', Key=key, Body='master')";
    boto3(&to, rule);
    boto3(&from, &format!("{rule}\n{fill}"));
    let run = || Ran::of(&mut mirror(&from, &to, "--delete"));
    run().ok();
    let hold = "oldest = s3.list_object_versions(Bucket='reels', Prefix='held')['Versions'][-1]['VersionId']
s3.put_object_legal_hold(Bucket='reels', Key='held', VersionId=oldest, LegalHold={'Status': 'ON'})";
    boto3(&to, hold);
    db.execute("UPDATE head SET clock_ms = clock_ms + 2 * 86400000");
    eventually("the copy's rule has been applied", || {
        to.run("events s3://reels").stdout.matches("a lifecycle rule").count() == 3
    });
    let ran = run();
    assert_eq!(ran.stdout, "");
    ran.fails(75, "a lifecycle rule of the copy");
}
