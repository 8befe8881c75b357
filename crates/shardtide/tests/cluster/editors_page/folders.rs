//! Searching below a folder, downloading it, and one's key for S3.

use serde_json::json;

use super::{page, with_bucket};
use crate::{
    harness::{eventually, shell},
    undelete::boto3,
};

#[test]
fn an_editor_finds_part_of_a_name_downloads_its_folder_and_sees_her_key() {
    let cluster = with_bucket();
    let fill = "for key in 'show/', 'show/day 1/Final-Cafe\\u0301.mxf', 'show/day 1/notes', 'show/empty', 'show-2/café', 'odd/../up':
    s3.put_object(Bucket='reels', Key=key, Body='' if key in ('show/', 'show/empty') else key * 20_000)";
    boto3(&cluster, fill);
    let browser = page(&cluster, "ada --role read --no-links --scope reels");
    let visit = |prefix: &str| {
        browser.run(&format!("location.hash = 'bucket=reels&prefix={prefix}/'"));
        browser.sees("#path", prefix);
    };
    visit("odd");
    browser.click("#zip");
    browser.sees("#problem", "can't be a file's name in a ZIP");

    visit("show");
    browser.run("document.querySelector('#search').value = 'L-CAFÉ'");
    browser.click("#search-below");
    browser.sees("#entries", "day 1/Final-Caf");
    browser.sees("#shown", "1 in all");

    browser.devtools(
        "Browser.setDownloadBehavior",
        json!({"behavior": "allow", "downloadPath": cluster.path("")}),
    );
    browser.click("#zip");
    eventually("it is saved", || cluster.path("show.zip").exists());
    let check = "python3 - <<'END'
import zipfile
folder = zipfile.ZipFile('show.zip')
print([folder.read(it) == f'show/{it}'.encode() * 20_000 for it in folder.namelist()], folder.read('empty'))
END";
    assert_eq!(shell(&cluster, check), "[True, True, False] b''\n");
    assert_eq!(cluster.operate("reads s3://reels/show/ --by ada").ok().lines().count(), 3);

    browser.click("#s3-key");
    browser.sees("dialog .s3-key", "Secret key");
    let shown =
        browser.eval("Array.from(document.querySelectorAll('.s3-key code'), it => it.textContent)");
    let key = format!("aws_access_key_id={}, aws_secret_access_key={}", shown[0], shown[1]);
    boto3(
        &cluster,
        &format!("boto3.client('s3', {key}).head_object(Bucket='reels', Key='show/empty')"),
    );
}
