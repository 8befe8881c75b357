//! No client can make other bytes pass for a key's earlier value.

use std::thread;

use reqwest::Method;
use serde_json::json;

use crate::{
    harness::{Blob, Cluster},
    mirror_safety::GRID,
    undelete::boto3,
};

#[test]
fn an_etag_is_the_bytes_md5_or_one_that_the_key_has_not_had_with_others() {
    let cluster = Cluster::up(GRID);
    let name_as = |key: &str, blob: &Blob, etag: &str, parts: Option<u32>| {
        let body = json!({"object": {"key": key, "id": blob.id, "etag": etag}, "parts": parts});
        let request = cluster.request(Method::POST, "/v1/buckets/reels/object");
        request.json(&body).send().unwrap().status()
    };
    let name = |blob: &Blob, etag: &str, parts| name_as("cut", blob, etag, parts);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let (small, large, hash) = (Blob::random(1000), Blob::random(25_000_000), "7".repeat(32));
    let part = cluster.request(Method::PUT, &format!("/v1/uploads/{}/parts/1", small.id));
    assert_eq!(part.body(small.bytes().to_vec()).send().unwrap().status(), 204);
    assert_eq!(name(&small, &hash, Some(1)), 400);
    cluster.put(&small);
    cluster.put(&large);
    assert_eq!(name(&large, &hash, None), 400);

    let [first, second] = [2, 3].map(|parts| format!("{hash}-{parts}"));
    for _ in ["plain", "versioned"] {
        assert_eq!(name(&large, &first, None), 200);
        assert_eq!(name(&small, &first, None), 400);
        assert_eq!(name(&small, &second, None), 200);
        assert_eq!(name(&small, &first, None), 400);
        let onto_another = format!(
            "s3.copy_object(Bucket='reels', Key='other', CopySource='reels/cut')
print(s3.head_object(Bucket='reels', Key='other')['ETag'] == '\"{second}\"')"
        );
        assert_eq!(name_as("other", &large, &second, None), 200);
        assert_eq!(boto3(&cluster, &onto_another), "False\n");
        let enable = "s3.delete_object(Bucket='reels', Key='cut')
s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})";
        boto3(&cluster, enable);
        assert_eq!(name(&large, &second, None), 400);
    }

    // Two requests at once may both find it free.
    for key in 0..8 {
        let key = format!("race/{key}");
        thread::scope(|scope| {
            for blob in [&small, &large] {
                scope.spawn(|| name_as(&key, blob, &first, None));
            }
        });
    }
    let shared = "found = s3.list_object_versions(Bucket='reels', Prefix='race/')['Versions']
print(len(found) - len({(it['Key'], it['ETag']) for it in found}))";
    assert_eq!(boto3(&cluster, shared), "0\n");
}

mod known_bugs {
    use std::time::Duration;

    use testkit::known_bug::expect_failure;

    use super::*;

    /// journal/bugs/moving-4.md
    #[test]
    fn the_etag_of_a_value_whose_grace_is_over_is_refused_too() {
        let cluster = Cluster::up(GRID);
        boto3(&cluster, "s3.create_bucket(Bucket='reels')");
        cluster.run("retention --grace 0s").ok();
        let name_new_bytes = |parts: u32| {
            let (blob, etag) = (Blob::random(1000), format!("{}-{parts}", "7".repeat(32)));
            cluster.put(&blob);
            let body = json!({"object": {"key": "cut", "id": blob.id, "etag": etag}});
            cluster
                .request(Method::POST, "/v1/buckets/reels/object")
                .json(&body)
                .send()
                .unwrap()
                .status()
        };
        assert_eq!([2, 3].map(name_new_bytes), [200; 2]);
        expect_failure("moving-4", "other bytes got its ETag", || {
            for _ in 0..120 {
                assert_ne!(name_new_bytes(2), 200, "other bytes got its ETag");
                thread::sleep(Duration::from_secs(1));
            }
        });
    }
}
