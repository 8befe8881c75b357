//! Without the ledger a scoped token reads on, but nothing that has left its scope.

use reqwest::Method;

use crate::{
    harness::{Blob, Cluster, eventually, nodes},
    undelete::boto3,
};

const FILL: &str = "for bucket in 'reels', 'suspended', 'vault':
    s3.create_bucket(Bucket=bucket)
for name in 'reels/stays', 'reels/moved', 'reels/overwritten', 'suspended/by-id', 'suspended/null':
    bucket, key = name.split('/')
    answer = s3.put_object(Bucket=bucket, Key=key, Body=key)
    print(answer['ResponseMetadata']['HTTPHeaders']['x-shardtide-content-id'])
    s3.copy_object(Bucket='vault', Key=key, CopySource=name)
s3.put_bucket_versioning(Bucket='suspended', VersioningConfiguration={'Status': 'Suspended'})";

const REMOVE: &str = "s3.delete_object(Bucket='reels', Key='moved')
s3.put_object(Bucket='reels', Key='overwritten', Body='other')
s3.delete_object(Bucket='suspended', Key='by-id', VersionId='null')
s3.delete_object(Bucket='suspended', Key='null')";

#[test]
fn a_scoped_token_reads_just_what_is_still_in_its_scope() {
    let cluster = Cluster::up("--nodes 10 --shards 10 --tolerate 1 --code grid");
    let token = cluster.run("token create ada --scope reels --scope suspended").ok();
    let ask = |method, path: &str| cluster.anonymous(method, path).bearer_auth(token.trim());
    let read = |id: &str| ask(Method::GET, &format!("/v1/blobs/{id}")).send().unwrap().status();
    let [held, dropped] = [(); 2].map(|()| {
        let blob = Blob::random(1000);
        assert_eq!(ask(Method::PUT, "/v1/blobs").body(blob.bytes()).send().unwrap().status(), 201);
        blob.id
    });
    let named = boto3(&cluster, FILL);
    let all = Vec::from_iter([&*held].into_iter().chain(named.lines()).chain([&*dropped]));
    all.iter().for_each(|id| assert_eq!(read(id), 200));
    boto3(&cluster, REMOVE);
    cluster.run(&format!("rm --holder ada {dropped}")).ok();

    let (stay, have_left) = all.split_at(2);
    let coordinator = ["coordinator-0".to_owned()];
    let assert_refused = || {
        std::thread::scope(|threads| {
            for id in have_left {
                threads.spawn(move || assert_eq!(read(id), 503, "{id}"));
            }
        })
    };
    cluster.kill(&coordinator);
    cluster.kill(&nodes(0..1));
    stay.iter().for_each(|id| eventually("it is served", || read(id) == 200));
    assert_refused();

    // Now no node remembers the removals.
    cluster.kill(&nodes(1..10));
    cluster.start(&[&coordinator[..], &nodes(0..10)].concat());
    eventually("uploads work", || {
        cluster.try_put(&Blob::random(10)).is_ok_and(|it| it.status() == 201)
    });
    cluster.kill(&coordinator);
    assert_refused();
}
