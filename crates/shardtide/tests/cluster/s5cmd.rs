//! `s5cmd sync --delete` takes a listing that fails for an empty one, so it is given none that does.

use std::fs;

use crate::harness::{Blob, Cluster, SMALL, eventually, nodes, shell, small_and_losable};

/// `sync FROM TO FLAGS…`, with no retries, as in an outage that outlasts them.
const SYNC: &str = r#"sync() {
    s5cmd -r 0 --endpoint-url $AWS_ENDPOINT_URL "${@:3}" sync --delete "$1" "$2"
}"#;

#[test]
fn it_keeps_its_copies_while_listings_fail_and_then_goes_on() {
    let cluster = Cluster::up(SMALL);
    let save = "mkdir v2; echo take >v2/cut; cp -r v2 v1; cp -r v2 day; echo new >day/new
        shardtide put -r day --to s3://reels; echo old | tee v1/gone >v2/gone";
    shell(&cluster, save);
    let coordinator = ["coordinator-0".to_owned()];
    cluster.kill(&coordinator);
    std::thread::scope(|scope| {
        let runs = [("v2", ""), ("v1", "--use-list-objects-v1")].map(|(folder, flag)| {
            let run =
                format!("{SYNC}; sync 's3://reels/*' {folder}/ --log trace {flag} >{folder}.log");
            let cluster = &cluster;
            (folder, scope.spawn(move || shell(cluster, &run)))
        });
        for (folder, run) in &runs {
            eventually("it asks for a second page, or ends", || {
                let log = fs::read_to_string(cluster.path(&format!("{folder}.log")));
                run.is_finished() || log.is_ok_and(|it| it.matches("GET /reels?").count() > 1)
            });
        }
        let kept = runs.each_ref().map(|(folder, _)| cluster.path(folder).join("cut").exists());
        cluster.start(&coordinator);
        assert_eq!(kept, [true; 2]);
    });
    shell(&cluster, "diff -r day v1; diff -r day v2");
}

#[test]
fn a_listing_that_has_waited_dates_nothing_after_its_beginning_on_any_page() {
    let code = "s3.create_bucket(Bucket='reels')
for key in 'a', 'b':
    s3.put_object(Bucket='reels', Key=key)
agent = {'User-Agent': 'aws-sdk-go/1.44.298 (go1.22.10; linux; amd64)'}
s3.meta.events.register('before-send', lambda request, **_: request.headers.update(agent))
for call, sent, next in (s3.list_objects, 'Marker', 'NextMarker'), (s3.list_objects_v2, 'ContinuationToken', 'NextContinuationToken'):
    page = {next: '60.'.ljust(1025, '-')}
    while next in page:
        page = call(Bucket='reels', MaxKeys=1, **{sent: page[next]})
        print(*(it['Key'] + str(it['LastModified'].timestamp()) for it in page['Contents']), end=' ')";
    assert_eq!(crate::undelete::boto3(&Cluster::up(SMALL), code), "a60.0 b60.0 ".repeat(2));
}

#[test]
fn it_keeps_its_copy_of_a_lost_object_and_can_upload_that_again() {
    let cluster = Cluster::up(small_and_losable());
    shell(
        &cluster,
        "mkdir copies; echo last copy >copies/b; shardtide put -r copies --to s3://reels",
    );
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    let sound = Blob::random(1000);
    eventually("uploads work", || cluster.try_put(&sound).is_ok_and(|it| it.status() == 201));
    eventually("the gateway knows", || {
        shell(&cluster, "aws s3 ls s3://reels 2>&1 || true").contains("have the bytes of")
    });
    let script = format!(
        "{SYNC}
        if sync 's3://reels/*' copies/; then exit 1; fi
        grep last copies/b
        sync copies/ s3://reels/ -r 10
        AWS_MAX_ATTEMPTS=20 aws s3 cp s3://reels/b - | cmp - copies/b"
    );
    shell(&cluster, &script);
}

#[test]
fn known_bug_it_keeps_its_copies_once_its_token_has_been_revoked() {
    let cluster = Cluster::up(SMALL);
    let script = format!(
        r#"{SYNC}
        mkdir copies; echo take >copies/cut; shardtide put -r copies --to s3://reels
        token=$(shardtide token create nightly --role read)
        eval "$(shardtide token s3 --token $token)"
        sync 's3://reels/*' copies/; test -e copies/cut
        shardtide token revoke nightly
        while aws s3 ls s3://reels; do sleep 0.2; done
        sync 's3://reels/*' copies/ || true"#
    );
    shell(&cluster, &script);
    testkit::known_bug::expect_failure("tools-6", "has deleted", || {
        assert!(cluster.path("copies/cut").exists(), "it has deleted its copy")
    });
}
