//! Files whose parts don't get through, and files whose blobs have rotted.

use std::fs;

use super::*;
use crate::{
    harness::{Blob, Line},
    unseen_rot::{FLASH, rot},
};

#[test]
fn parts_shrink_until_they_get_through_and_are_then_resumed_and_recognised() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(70_000_000));
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let (file, line) =
        (cluster.path("master.mxf"), Line::cutting(&cluster.listing().gateways[0], 20_000_000));
    fs::write(&file, blob.bytes()).unwrap();
    let browser = Browser::open(&format!("{}/files", line.url));
    sign_in(&browser, &cluster, "editor");
    pass_parts(&browser, 2);
    browser.choose("#files", &file);
    await_parts(&cluster, 2);

    browser.reload();
    pass_parts(&browser, 99);
    browser.choose("#files", &file);
    browser.sees("#progress", "1 of 1 file saved");
    assert_eq!(browser.eval("Math.min(...sent)"), 3, "saved parts were sent again");
    cluster.read_back(&[blob]);
    browser.choose("#files", &file);
    browser.sees("#progress", "1 already there");
}

#[test]
fn a_file_whose_blob_has_rotted_is_sent_again() {
    let (cluster, blobs) = (Cluster::up(FLASH), [Blob::random(300_000)]);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let (file, browser) = (cluster.path("master.mxf"), page(&cluster, "editor"));
    fs::write(&file, blobs[0].bytes()).unwrap();
    browser.choose("#files", &file);
    browser.sees("#progress", "1 of 1 file saved");
    cluster.await_healed(&blobs);
    let ask = cluster.request(reqwest::Method::GET, &format!("{}/certificate", blobs[0].path()));
    let certificate: protocol::Certificate = ask.send().unwrap().json().unwrap();
    rot(&cluster, certificate.stripes[0].stripe);

    browser.reload();
    browser.choose("#files", &file);
    browser.sees("#progress", "1 of 1 file saved");
    cluster.read_back(&blobs);
}
