//! No client can make other bytes pass for a key's earlier value.

use md5::{Digest, Md5};
use reqwest::Method;
use serde_json::json;

use crate::{
    harness::{Blob, Cluster, Ran, wait_for},
    mirror::mirror,
    mirror_safety::GRID,
    undelete::boto3,
};

fn etag_in_parts(blob: &Blob, part: usize) -> String {
    let md5s = Vec::from_iter(blob.bytes().chunks(part).flat_map(Md5::digest));
    format!("{}-{}", hex::encode(Md5::digest(md5s)), blob.len.div_ceil(part))
}

#[test]
fn a_given_etag_must_be_one_that_the_bytes_give() {
    let cluster = Cluster::up(GRID);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let name = |blob: &Blob, etag: &str, part_sizes: &[[u64; 2]], parts: Option<u32>| {
        let part_sizes = Vec::from_iter(
            part_sizes.iter().map(|[count, size]| json!({"count": count, "size": size})),
        );
        let object = json!({"key": "cut", "id": blob.id, "etag": etag, "part_sizes": part_sizes});
        let body = json!({"object": object, "parts": parts});
        wait_for("it has been read", || {
            let request = cluster.request(Method::POST, "/v1/buckets/reels/object");
            Some(request.json(&body).send().unwrap().status()).filter(|&it| it != 503)
        })
    };
    let (small, large, hash) = (Blob::random(1000), Blob::random(25_000_000), "7".repeat(32));
    let part = cluster.request(Method::PUT, &format!("/v1/uploads/{}/parts/1", small.id));
    assert_eq!(part.body(small.bytes()).send().unwrap().status(), 204);
    for etag in [hash.clone(), format!("{hash}-1"), format!("{hash}-2")] {
        assert_eq!(name(&small, &etag, &[], Some(1)), 400, "{etag}");
    }
    assert_eq!(name(&small, &etag_in_parts(&small, 1000), &[], Some(1)), 200);

    cluster.put(&large);
    let (etag, sizes) = (etag_in_parts(&large, 10_000_000), &[[2, 10_000_000], [1, 5_000_000]]);
    assert_eq!(name(&large, &hash, &[], None), 400);
    assert_eq!(name(&large, &format!("{hash}-3"), sizes, None), 400);
    assert_eq!(name(&large, &etag, &[], None), 400);
    assert_eq!(name(&large, &etag, &[[2, 10_000_000], [1, 1]], None), 400);
    assert_eq!(name(&large, &etag, sizes, None), 200);
    // Neither that, nor the one that the cluster gives a large file, goes to other bytes.
    assert_eq!(name(&small, &etag, &[[2, 400], [1, 200]], None), 400);
    let from_id = format!("{}-1", &large.id[..32]);
    assert_eq!(name(&small, &from_id, &[], None), 400);
    assert_eq!(name(&large, &from_id, &[], None), 200);
}

#[test]
fn a_mirror_keeps_the_etags_and_parts_of_objects_that_came_in_parts() {
    let (first, second) = Cluster::two(GRID, GRID);
    boto3(&first, "import os
s3.create_bucket(Bucket='reels')
for key, sizes in {'one': [9], 'two': [5 << 20, 9], 'master': [20_000_001, 6_000_000, 9]}.items():
    at = {'Bucket': 'reels', 'Key': key}
    at['UploadId'] = s3.create_multipart_upload(**at)['UploadId']
    parts = [{'PartNumber': n, 'ETag': s3.upload_part(**at, PartNumber=n, Body=os.urandom(size))['ETag']} for n, size in enumerate(sizes, 1)]
    s3.complete_multipart_upload(**at, MultipartUpload={'Parts': parts})");
    Ran::of(&mut mirror(&first, &second, "")).ok();
    let show = "for key in 'one', 'two', 'master':
    found = s3.head_object(Bucket='reels', Key=key, PartNumber=1)
    print(found['ETag'], found['PartsCount'], found['ContentLength'])";
    assert_eq!(boto3(&second, show), boto3(&first, show));
}
