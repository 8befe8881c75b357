//! Files that are lost or locked, and uploads that fail at their very end.

use super::*;
use crate::{harness::small_and_losable, mirror_safety::GRID};

also_on_red_stuff!(a_lost_file_is_named_and_never_passes_for_saved_or_absent);

#[test]
fn a_lost_file_is_named_and_never_passes_for_saved_or_absent() {
    let cluster = Cluster::up(small_and_losable());
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    shell(&cluster, "echo last copy >master");
    let browser = page(&cluster, "editor");
    browser.choose("#files", &cluster.path("master"));
    browser.sees("#entries", "master");
    browser.sees("#progress", "1 of 1 file saved");
    cluster.wipe(&nodes(0..3));
    cluster.start(&nodes(0..3));
    eventually("it is named", || !cluster.status().lost_blobs.is_empty());
    eventually("the gateway knows", || {
        browser.reload();
        let said = |at| browser.text(at).filter(|it| !["", "Loading…"].contains(&&**it));
        let shown = || said("#shown").or_else(|| said("#refusal"));
        crate::harness::wait_for("it is listed or not", shown).contains("the bytes of \"master\"")
    });
    browser.choose("#files", &cluster.path("master"));
    browser.sees("#active", "is lost");
    browser.sees("#progress", "0 of 1 file saved");
}

#[test]
fn a_locked_file_outlasts_all_that_the_page_can_do_to_it() {
    let cluster = Cluster::up(GRID);
    let lock = "s3.create_bucket(Bucket='reels', ObjectLockEnabledForBucket=True)
rule = {'DefaultRetention': {'Mode': 'GOVERNANCE', 'Days': 1}}
s3.put_object_lock_configuration(Bucket='reels', ObjectLockConfiguration={'ObjectLockEnabled': 'Enabled', 'Rule': rule})
print(s3.put_object(Bucket='reels', Key='cut', Body='master', ObjectLockLegalHoldStatus='ON')['VersionId'])";
    let version = boto3(&cluster, lock);
    shell(&cluster, "printf draft >cut");
    let browser = page(&cluster, "editor");
    browser.choose("#files", &cluster.path("cut"));
    browser.sees("#stop", "Close");
    browser.click("#replace-all");
    browser.sees("#progress", "1 of 1 file saved");
    open(&browser, "cut");
    browser.click(".versions .restore");
    browser.sees("dialog .versions", "5 B");
    browser.click("dialog .delete");
    browser.confirm();
    browser.sees("#shown", "No files");
    browser.click("#deleted");
    browser.click("#entries .restore");
    browser.sees("#entries", "Brought back");

    let read = format!(
        "now, first = (s3.get_object(Bucket='reels', Key='cut', **it) for it in ({{}}, dict(VersionId={:?})))
print(now['Body'].read(), first['Body'].read(), first['ObjectLockMode'], first['ObjectLockLegalHoldStatus'])",
        version.trim()
    );
    assert_eq!(boto3(&cluster, &read), "b'master' b'master' GOVERNANCE ON\n");
}

#[test]
fn an_upload_that_is_discarded_or_overtaken_before_its_completion_is_not_saved() {
    let cluster = Cluster::up(&format!("{GRID} --dead-after 1h"));
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    shell(&cluster, "echo | b3sum --raw -l 34000000 >cut");
    let browser = page(&cluster, "editor");
    browser.run(
        "const open = XMLHttpRequest.prototype.open;
        XMLHttpRequest.prototype.open = function (method, url) {
            const ends = method == 'POST' && url.includes('uploadId');
            if (ends && !window.mayEnd) this.send = () => ((window.isAtEnd = true), this.onloadend());
            open.call(this, method, url);
        }",
    );
    let before_the_end = |code: &str, outcome: &str| {
        eventually("every part is saved", || browser.eval("window.isAtEnd") == true);
        boto3(&cluster, code);
        browser.run("window.mayEnd = true");
        browser.sees("#failed", outcome);
        browser.sees("#progress", "0 of 1 file saved");
        browser.run("window.mayEnd = window.isAtEnd = false");
    };
    browser.choose("#files", &cluster.path("cut"));
    let discard = "for it in s3.list_multipart_uploads(Bucket='reels')['Uploads']:
    s3.abort_multipart_upload(Bucket='reels', Key='cut', UploadId=it['UploadId'])";
    before_the_end(discard, "Not saved: there is no such upload");
    browser.click("#failed .retry");
    before_the_end("s3.put_object(Bucket='reels', Key='cut', Body='master')", "already there");
    assert_eq!(shell(&cluster, "shardtide get s3://reels/cut -o -"), "master");
    browser.run("window.mayEnd = true");
    browser.click("#failed .writer");
    browser.sees("#progress", "1 of 1 file saved");
    shell(&cluster, "shardtide get s3://reels/cut -o - | cmp - cut");
}
