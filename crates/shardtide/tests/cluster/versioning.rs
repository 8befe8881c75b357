//! S3's versioning, Object Lock, tags and lifecycle rules, whatever becomes of the ledger.

use ledger::testing::Scratch;

use crate::{
    harness::{Cluster, Ledger, SMALL, Servers, eventually, shell},
    undelete::boto3,
};

on_both_ledgers!(versions_locks_tags_and_rules_are_as_in_s3);

fn versions_locks_tags_and_rules_are_as_in_s3(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2 --coordinators 2"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/versioning.py");
    shell(&cluster, &format!("python3 -B '{script}'"));
}

/// A master that is locked for compliance, under a draft and a delete marker.
pub fn fill_vault(cluster: &Cluster, meanwhile: impl FnOnce()) {
    let save = "s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True)
s3.put_object(Bucket='vault', Key='a', Body='master', Tagging='cut=final')";
    boto3(cluster, save);
    meanwhile();
    let cover = "lock = {'Mode': 'COMPLIANCE', 'RetainUntilDate': '2090-01-01'}
s3.put_object_retention(Bucket='vault', Key='a', Retention=lock)
s3.put_object(Bucket='vault', Key='a', Body='draft')
s3.delete_object(Bucket='vault', Key='a')";
    boto3(cluster, cover);
}

/// An admin removes all that can be removed, and the master is left.
pub fn assert_only_the_master_stays(cluster: &Cluster) {
    let remove = "found = s3.list_object_versions(Bucket='vault')
assert [it['IsLatest'] for it in found['DeleteMarkers'] + found['Versions']] == [True, False, False]
for it in found['Versions']:
    head = s3.head_object(Bucket='vault', Key='a', VersionId=it['VersionId'])
    print(head['ResponseMetadata']['HTTPHeaders']['x-shardtide-content-id'])
doomed = [{'Key': 'a', 'VersionId': it['VersionId']} for it in found['Versions']]
answer = s3.delete_objects(Bucket='vault', Delete={'Objects': doomed}, BypassGovernanceRetention=True)
assert [it['Code'] for it in answer['Errors']] == ['AccessDenied']";
    for id in boto3(cluster, remove).lines() {
        cluster.operate(&format!("rm --all {id}")).ok();
    }
    cluster.operate("retention --grace 0s").ok();
    eventually("the draft's bytes go", || cluster.status().blobs <= 1);
    let read = "[it] = s3.list_object_versions(Bucket='vault')['Versions']
found = s3.get_object(Bucket='vault', Key='a', VersionId=it['VersionId'])
print(found['Body'].read().decode(), found['ObjectLockMode'], found['TagCount'])";
    assert_eq!(boto3(cluster, read), "master COMPLIANCE 1\n");
    assert_eq!(cluster.status().blobs, 1);
}

#[test]
fn a_lock_outlasts_a_rebuild_an_admin_and_a_grace_of_nothing() {
    let restore: fn(&Scratch) = Scratch::restore;
    for (lose, way) in [(restore, ""), (restore, "--scan"), (Scratch::lose, "")] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        fill_vault(&cluster, || db.back_up());
        cluster.kill(&cluster.names());
        lose(&db);
        cluster.run(&format!("ledger rebuild --dir cluster {way}")).ok();
        assert_only_the_master_stays(&cluster);
    }
}

#[test]
fn cors_rules_and_the_parts_of_an_object_outlast_a_rebuild() {
    let save = "import io
rules = {'CORSRules': [{'AllowedMethods': ['PUT'], 'AllowedOrigins': ['*']}]}
s3.put_bucket_cors(Bucket='reels', CORSConfiguration=rules)
s3.upload_fileobj(io.BytesIO(bytes(9 << 20)), 'reels', 'a')";
    let read = "print(s3.get_bucket_cors(Bucket='reels')['CORSRules'][0]['AllowedMethods'])
print(s3.head_object(Bucket='reels', Key='a', PartNumber=2)['ContentLength'])";
    for lose in [Scratch::restore, Scratch::lose] {
        let db = Scratch::sqlite();
        let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
        boto3(&cluster, "s3.create_bucket(Bucket='reels')");
        db.back_up();
        boto3(&cluster, save);
        cluster.kill(&cluster.names());
        lose(&db);
        cluster.run("ledger rebuild --dir cluster").ok();
        assert_eq!(boto3(&cluster, read), "['PUT']\n1048576\n");
    }
}

#[test]
fn a_lock_outlasts_a_failover() {
    let servers = Servers::start();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", servers.url));
    let primary = servers.primary();
    fill_vault(&cluster, || ());
    let _dead = primary.kill();
    eventually("another server takes over", || servers.has_replaced(&primary));
    assert_only_the_master_stays(&cluster);
}

#[test]
fn a_coordinator_with_a_fast_clock_neither_ends_nor_lengthens_a_lock() {
    let cluster = Cluster::up(SMALL);
    cluster.shift_clock("coordinator-0", "+3000d");
    let lock = "from datetime import UTC, datetime, timedelta
s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True)
default = {'ObjectLockEnabled': 'Enabled', 'Rule': {'DefaultRetention': {'Mode': 'COMPLIANCE', 'Days': 2}}}
s3.put_object_lock_configuration(Bucket='vault', ObjectLockConfiguration=default)
now, at = datetime.now(UTC), {'Bucket': 'vault', 'Key': 'a'}
for own in {'ObjectLockMode': 'COMPLIANCE', 'ObjectLockRetainUntilDate': now + timedelta(1)}, {}:
    version = {'Key': 'a', 'VersionId': s3.put_object(**at, **own)['VersionId']}
    [error] = s3.delete_objects(Bucket='vault', Delete={'Objects': [version]})['Errors']
    print(error['Code'], round((s3.head_object(**at)['ObjectLockRetainUntilDate'] - now) / timedelta(1)))";
    assert_eq!(boto3(&cluster, lock), "AccessDenied 1\nAccessDenied 2\n");
}

#[test]
fn a_rule_deletes_old_keys_and_uncovers_no_draft_and_can_be_undone() {
    let fill = "s3.create_bucket(Bucket='plain')
s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True)
rules = [{'Status': 'Enabled', 'Filter': {'Prefix': it}, 'Expiration': {'Days': days}} for it, days in [('day/', 1), ('month/', 30)]]
for bucket in 'plain', 'vault':
    for key in 'day/', 'day/again', 'day/new', 'kept', 'month/a':
        for body in 'draft', 'cut':
            s3.put_object(Bucket=bucket, Key=key, Body=body)
    s3.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration={'Rules': rules})
s3.put_object(Bucket='vault', Key='day/held', ObjectLockLegalHoldStatus='ON')";
    let list = "for bucket in 'plain', 'vault':
    print(*(it['Key'] for it in s3.list_objects_v2(Bucket=bucket)['Contents']))";
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    boto3(&cluster, fill);
    // The gateway comes last, so that it has heard no clock that is still behind.
    let mut names = cluster.names();
    names.sort_by_key(|it| it.starts_with("gateway"));
    names.iter().for_each(|name| cluster.shift_clock(name, "+3d"));
    let later = |code: &str| {
        let head = "import boto3, botocore.config as it
s3 = boto3.client('s3', config=it.Config(retries={'total_max_attempts': 20}))";
        // The command `faketime` would fail if a killed process with its ID had left a semaphore.
        let clock = "LD_PRELOAD='/usr/$LIB/faketime/libfaketimeMT.so.1' FAKETIME=+3d FAKETIME_DONT_FAKE_MONOTONIC=1";
        shell(&cluster, &format!("{clock} python3 -B - <<'END'\n{head}\n{code}\nEND"))
    };
    cluster.operate("ls s3://plain").ok();
    later(
        "for bucket in 'plain', 'vault': s3.put_object(Bucket=bucket, Key='day/new', Body='new')",
    );
    db.execute("UPDATE head SET clock_ms = clock_ms + 3 * 86400000");
    let left = "day/new kept month/a\nday/held day/new kept month/a\n";
    eventually("the rules have been applied", || later(list) == left);
    let events = cluster.operate("events s3://vault/day/again").ok();
    assert!(events.lines().last().unwrap().contains(r#""by":null,"what":"delete""#), "{events}");
    cluster.operate("undelete s3://plain/day/again --yes").ok();
    assert_eq!(
        later("print(s3.get_object(Bucket='plain', Key='day/again')['Body'].read())"),
        "b'cut'\n"
    );
}

#[test]
fn rules_remove_what_is_due_and_nothing_else_and_can_be_undone() {
    let fill = "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)
put = lambda key, body, **more: s3.put_object(Bucket='reels', Key=key, Body=body, **more)
put('day/held', '1', ObjectLockLegalHoldStatus='ON')
put('tagged', '1', Tagging='cut=draft')
for key in 'day/a', 'day/gone', 'day/held', 'few/a', 'month/a', 'off/a', 'tagged':
    for body in '22', '333', '4444':
        put(key, body)
    s3.create_multipart_upload(Bucket='reels', Key=key)
put('few/twice', '1')
for key in 'day/gone', 'few/twice', 'few/twice':
    s3.delete_object(Bucket='reels', Key=key)
def rule(prefix, days, status='Enabled', **more):
    return {'Status': status, 'Filter': {'Prefix': prefix}, 'Expiration': {'ExpiredObjectDeleteMarker': True},
        'NoncurrentVersionExpiration': {'NoncurrentDays': days, **more},
        'AbortIncompleteMultipartUpload': {'DaysAfterInitiation': days}}
drafts = {'Status': 'Enabled', 'Filter': {'Tag': {'Key': 'cut', 'Value': 'draft'}},
    'NoncurrentVersionExpiration': {'NoncurrentDays': 1}}
rules = [rule('day/', 1), rule('few/', 1, NewerNoncurrentVersions=1), rule('month/', 30), rule('off/', 1, 'Disabled'), drafts]
s3.put_bucket_lifecycle_configuration(Bucket='reels', LifecycleConfiguration={'Rules': rules})";
    let list = "found = s3.list_object_versions(Bucket='reels')
print(*(f\"{it['Key']}:{it.get('Size')}\" for it in found['Versions'] + found.get('DeleteMarkers', [])))
print(*(it['Key'] for it in s3.list_multipart_uploads(Bucket='reels')['Uploads']))";
    let left = "day/a:5 day/a:4 day/held:4 day/held:1 few/a:4 few/a:3 few/twice:1 \
                month/a:4 month/a:3 month/a:2 off/a:4 off/a:3 off/a:2 tagged:4 tagged:3 tagged:2 \
                few/twice:None few/twice:None\nmonth/a off/a tagged\n";
    for db in [Scratch::sqlite(), Scratch::postgres()] {
        let cluster = Cluster::up(&format!("{SMALL} --coordinators 2 --ledger {}", db.url()));
        boto3(&cluster, fill);
        db.execute("UPDATE head SET clock_ms = clock_ms + 2 * 86400000");
        // The version that this covers is old, but has only now become noncurrent.
        boto3(&cluster, "s3.put_object(Bucket='reels', Key='day/a', Body='55555')");
        eventually("the rules have been applied", || boto3(&cluster, list) == left);
        cluster.operate("undelete s3://reels/day/gone --yes").ok();
        let read = "print(s3.get_object(Bucket='reels', Key='day/gone')['Body'].read().decode())";
        assert_eq!(boto3(&cluster, read), "4444\n");
        let events = cluster.run("events s3://reels/few/").ok();
        assert_eq!(events.matches("a lifecycle rule: delete version").count(), 1, "{events}");
    }
}
