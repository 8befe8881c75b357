//! `mirror` keeps a second site in step, whatever becomes of it or of either cluster.

use std::{
    fs,
    net::TcpListener,
    process::{Command, Stdio},
};

use ledger::testing::Scratch;
use protocol::{ContentId, objects::ObjectSummary};

use crate::{
    harness::{Blob, Cluster, Line, Ran, Running, SMALL, eventually, shell},
    names::{SAME, SHOOT},
    undelete::boto3,
};

pub fn mirror(from: &Cluster, to: &Cluster, flags: &str) -> Command {
    let url = format!("--to {}", to.listing().gateways.join(","));
    let url = if flags.contains("--to ") { "" } else { &url };
    let mut command = from.command(&format!("mirror s3://reels {url} {flags}"));
    command.env("SHARDTIDE_TO_TOKEN", to.listing().token).env("XDG_STATE_HOME", from.path("state"));
    command
}

/// Every version, as S3 shows it, and the keys of the delete markers.
fn contents(cluster: &Cluster) -> String {
    let list = "found = s3.list_object_versions(Bucket='reels')
for it in found.get('Versions', []):
    at = {'Bucket': 'reels', 'Key': it['Key'], 'VersionId': it['VersionId']}
    got = s3.get_object(**at)
    print(it['Key'], got['Body'].read(), got['Metadata'], got['ContentType'], it['ETag'], it['LastModified'], s3.get_object_tagging(**at)['TagSet'])
print([it['Key'] for it in found.get('DeleteMarkers', [])])";
    boto3(cluster, list)
}

/// The current objects' keys and content IDs.
pub fn objects(cluster: &Cluster) -> Vec<(String, ContentId)> {
    let listed = cluster.run("ls -r s3://reels --json").stdout;
    let objects = listed.lines().map(|line| serde_json::from_str::<ObjectSummary>(line).unwrap());
    objects.map(|it| (it.key, it.id)).collect()
}

#[test]
fn it_copies_versions_metadata_and_tags_and_deletes_only_when_told_to() {
    let (from, to) = Cluster::two(SMALL, SMALL);
    let run = |flags: &str| Ran::of(&mut mirror(&from, &to, flags));
    let fill = "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='cut', Body='null')
s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})
for n in range(20):
    s3.put_object(Bucket='reels', Key='cut', Body=str(n // 2), Tagging=f'take={n}')
for key in '../odd key', 'cut/below', 'gone':
    s3.put_object(Bucket='reels', Key=key, Body=key, ContentType='video/mp4', Metadata={'reel': 'A' * 2000}, CacheControl='a' * 5000)";
    boto3(&from, fill);
    let reader = from.run("token create mirror --role read --scope reels").ok();
    let writer = to.run("token create mirror --role write --scope reels").ok();
    let scoped = format!("--token {reader} --to-token {writer}");
    run(&scoped).fails(1, "only an admin can enable");
    boto3(
        &to,
        "s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})",
    );
    run(&scoped).ok();
    assert_eq!(contents(&to), contents(&from));

    let tag = "s3.put_object_tagging(Bucket='reels', Key='cut', VersionId='null', Tagging={'TagSet': [{'Key': 'a', 'Value': 'b'}]})";
    boto3(&from, tag);
    let before = contents(&from);
    boto3(&from, "s3.delete_object(Bucket='reels', Key='gone')");
    assert!(run(&scoped).ok().contains("Changes: 1."));
    boto3(&from, "s3.delete_object(Bucket='reels', Key='cut', VersionId='null')");
    assert!(run(&scoped).ok().contains("Changes: 0."));
    assert_eq!(contents(&to), before);
    run(&format!("{scoped} --delete")).ok();
    assert_eq!(contents(&to), contents(&from));
    Ran::of(&mut mirror(&from, &from, "")).fails(2, "the same cluster");
}

#[test]
fn a_version_that_the_copy_has_locked_stays_and_holds_nothing_up() {
    let (from, to) = Cluster::two(SMALL, SMALL);
    let lock = "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)
rule = {'DefaultRetention': {'Mode': 'COMPLIANCE', 'Years': 7}}
s3.put_object_lock_configuration(Bucket='reels', ObjectLockConfiguration={'ObjectLockEnabled': 'Enabled', 'Rule': rule})";
    boto3(&to, lock);
    let fill = "s3.create_bucket(Bucket='reels')
s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})
for key, body in ('cut', 'good'), ('cut', 'bad'), ('gone', 'old'):
    s3.put_object(Bucket='reels', Key=key, Body=body)";
    boto3(&from, fill);
    let run = || Ran::of(&mut mirror(&from, &to, "--delete")).ok();
    run();
    let remove = "for key in 'cut', 'gone':
    s3.delete_object(Bucket='reels', Key=key, VersionId=s3.head_object(Bucket='reels', Key=key)['VersionId'])";
    boto3(&from, remove);
    run();
    assert_eq!(objects(&to), objects(&from));
    let kept = contents(&to);
    assert!(kept.contains("b'bad'") && kept.contains("b'old'"), "{kept}");
    assert!(run().contains("Changes: 0."));
}

#[test]
fn it_copies_an_empty_object_whose_attributes_fit_in_no_header() {
    let (from, to) = Cluster::two(SMALL, SMALL);
    let fill = "s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='slate', CacheControl=chr(34) * 5000, Metadata={'note': chr(34) * 2000})
tags = [{'Key': str(n) + chr(0x8a9e) * 127, 'Value': chr(0x8a9e) * 256} for n in range(10)]
s3.put_object_tagging(Bucket='reels', Key='slate', Tagging={'TagSet': tags})";
    boto3(&from, fill);
    Ran::of(&mut mirror(&from, &to, "")).ok();
    assert_eq!(contents(&to), contents(&from));
}

#[test]
fn it_goes_on_after_it_or_either_cluster_is_killed_and_says_how_far_behind_it_is() {
    let (from, to) = Cluster::two(SMALL, &format!("{SMALL} --stripe-size 2MB"));
    fs::write(from.path("master"), Blob::random(60_000_000).bytes()).unwrap();
    from.run("put master --to s3://reels/").ok();
    let follow = |flags: &str| {
        Running::of(mirror(&from, &to, &format!("--follow {flags}")).stdout(Stdio::null()))
    };
    let add = |day: &str| {
        let make = format!("mkdir {day}; for n in {{1..100}}; do echo {day} $n > {day}/$n; done");
        shell(&from, &format!("{make}; shardtide put -r {day} --to s3://reels/{day}"));
    };
    let catch_up = || {
        let wanted = objects(&from);
        assert!(!wanted.is_empty());
        eventually("the copy is in step", || objects(&to) == wanted);
    };

    let line = Line::to(&to.listing().gateways[0], 55_000_000);
    let killed = follow(&format!("--to {}", line.url));
    eventually("the line has stalled", || line.passed() >= 55_000_000);
    drop(killed);
    let line = Line::to(&to.listing().gateways[0], u64::MAX);
    let killed = follow(&format!("--to {}", line.url));
    catch_up();
    assert!(line.passed() < 45_000_000, "{}", line.passed());
    add("monday");
    drop(killed);
    add("tuesday");

    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let _mirror = follow(&format!("--metrics {address}"));
    let scrape =
        format!("curl -fsS {address}/metrics | sed -n 's/^shardtide_mirror_lag_seconds //p'");
    let lag = || shell(&from, &scrape).trim().parse::<f64>().unwrap();
    catch_up();
    eventually("it has been in step", || lag().is_finite());
    for (cluster, day) in [(&to, "wednesday"), (&from, "thursday")] {
        add(day);
        cluster.kill(&cluster.names());
        eventually("it says that it is behind", || (5.0..1000.0).contains(&lag()));
        cluster.local("up --detach").ok();
        catch_up();
        eventually("it says that it has caught up", || lag() < 5.0);
    }
    to.run("get -r s3://reels -o back").ok();
    assert!(fs::read(to.path("back/master")).unwrap() == fs::read(from.path("master")).unwrap());
}

#[test]
fn a_rebuild_of_either_ledger_loses_nothing_and_names_that_vanish_are_not_deleted() {
    let ledgers = [Scratch::sqlite(), Scratch::sqlite()];
    let [first, second] = ledgers.each_ref().map(|db| format!("{SMALL} --ledger {}", db.url()));
    let (from, to) = Cluster::two(&first, &second);
    let put =
        |key: &str| shell(&from, &format!("echo {key} | shardtide put - --to s3://reels/{key}"));
    let await_keys = |keys: &[&str]| {
        let has_them = || objects(&to).iter().map(|it| &it.0).eq(keys.iter().copied());
        eventually(&format!("the copy has {keys:?}"), has_them);
    };
    let rebuild = |cluster: &Cluster, db: &Scratch| {
        cluster.kill(&cluster.names());
        db.lose();
        cluster.run("ledger rebuild --dir cluster").ok();
    };
    let follow = || Running::of(mirror(&from, &to, "--follow --delete").stdout(Stdio::null()));
    ["a", "b", "c"].into_iter().for_each(|key| drop(put(key)));
    let running = follow();
    await_keys(&["a", "b", "c"]);
    rebuild(&from, &ledgers[0]);
    boto3(&from, "s3.delete_object(Bucket='reels', Key='b')");
    put("d");
    await_keys(&["a", "c", "d"]);
    drop(running);

    // With no backup, a rebuild forgets the names that are over 30 days old, and leaves no event.
    let mut keys = vec!["a", "c", "d"];
    for (cluster, db, key) in [(&to, &ledgers[1], "e"), (&from, &ledgers[0], "f")] {
        rebuild(cluster, db);
        db.execute("DELETE FROM objects");
        assert_eq!(cluster.operate("ls s3://reels").ok(), "");
        put(key);
        keys.push(key);
        let _running = follow();
        await_keys(&keys);
    }
    assert!(Ran::of(&mut mirror(&from, &to, "--delete")).ok().contains("Changes: 0."));
    assert_eq!(objects(&to).len(), keys.len());
}

#[test]
fn the_guide_to_moving_works() {
    let guide = include_str!("../../../../docs/moving.md");
    let blocks = guide.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap());
    let (here, there) = Cluster::two(SMALL, SMALL);
    let fill = "s3.create_bucket(Bucket='trailers')
s3.put_object(Bucket='trailers', Key='a', Body='cut', Metadata={'reel': 'A001'})";
    boto3(&there, fill);
    let (other, examples) = (there.listing(), String::from_iter(blocks));
    let (s3, gateway, token) = (other.s3, &other.gateways[0], other.token);
    let script = format!(
        "{SHOOT}{SAME} export SECOND_SITE={gateway} SHARDTIDE_TO_TOKEN={token}
        export RCLONE_CONFIG_{{OLD,NEW}}_{{TYPE=s3,PROVIDER=Other}}
        export RCLONE_CONFIG_NEW_{{ENV_AUTH=true,ENDPOINT=$AWS_ENDPOINT_URL}}
        export RCLONE_CONFIG_OLD_{{ENDPOINT={},ACCESS_KEY_ID={},SECRET_ACCESS_KEY={}}}
        unset RCLONE_S3_ENDPOINT
        {examples}
        same shoot restored; aws s3api head-object --bucket trailers --key a | grep A001
        shardtide get -r s3://reels/2027/day-12 -o copy --endpoint {gateway} --token {token}; same shoot copy",
        s3.endpoints[0], s3.access_key, s3.secret_key
    );
    shell(&here, &script);
}

#[test]
fn one_mirror_copies_every_bucket_with_its_settings_and_the_tokens_follow() {
    let (from, to) = Cluster::two(SMALL, SMALL);
    let fill = "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)
s3.put_object(Bucket='reels', Key='master', Body='final')
default = {'ObjectLockEnabled': 'Enabled', 'Rule': {'DefaultRetention': {'Mode': 'GOVERNANCE', 'Days': 2}}}
s3.put_object_lock_configuration(Bucket='reels', ObjectLockConfiguration=default)
s3.put_bucket_tagging(Bucket='reels', Tagging={'TagSet': [{'Key': 'show', 'Value': 'a'}]})
s3.put_bucket_cors(Bucket='reels', CORSConfiguration={'CORSRules': [{'AllowedMethods': ['PUT'], 'AllowedOrigins': ['*']}]})
s3.put_bucket_lifecycle_configuration(Bucket='reels', LifecycleConfiguration={'Rules': [{'Status': 'Enabled', 'Filter': {}, 'Expiration': {'Days': 9}}]})";
    boto3(&from, fill);
    from.run("group set show --allow read:reels --allow read:trailers").ok();
    from.run("group set all --allow read:* --allow audit:*").ok();
    let [ada, own] = ["ada --group show", "mirror --group all"]
        .map(|it| from.run(&format!("token create {it}")).ok());
    let everything = |flags: &str| {
        let mut command =
            from.command(&format!("mirror s3:// --to {} {flags}", to.listing().gateways[0]));
        command
            .env("SHARDTIDE_TO_TOKEN", to.listing().token)
            .env("XDG_STATE_HOME", from.path("state"));
        command
    };
    Ran::of(&mut everything(&format!("--token {ada}"))).fails(1, "read and audit everywhere");
    Ran::of(&mut everything(&format!("--token {own}"))).ok();
    let settings = "at = {'Bucket': 'reels'}
print(s3.head_object(**at, Key='master')['ObjectLockMode'], s3.get_bucket_tagging(**at)['TagSet'][0]['Key'],
    *s3.get_bucket_cors(**at)['CORSRules'][0]['AllowedMethods'], s3.get_bucket_lifecycle_configuration(**at)['Rules'][0]['Status'])";
    assert_eq!(boto3(&to, settings), "GOVERNANCE show PUT Disabled\n");
    assert!(Ran::of(&mut everything("")).ok().contains("Changes: 0."));
    assert_eq!(to.run(&format!("token list --token {}", from.listing().token)).code, 1);

    let _follower = Running::of(&mut everything(&format!("--follow --token {own}")));
    boto3(
        &from,
        "s3.create_bucket(Bucket='trailers')\ns3.put_object(Bucket='trailers', Key='teaser')",
    );
    let list = |bucket| to.run(&format!("ls s3://{bucket} --token {ada}"));
    eventually("she sees the new bucket at the copy", || {
        list("trailers").stdout.contains("teaser")
    });
    from.run("group set show --allow read:reels").ok();
    eventually("she has lost just that", || list("trailers").code == 1 && list("reels").code == 0);
    from.run("token revoke ada").ok();
    eventually("she is revoked there", || list("reels").stderr.contains("revoked"));
}
