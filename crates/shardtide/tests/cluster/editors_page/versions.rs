//! A file's earlier versions.

use super::*;

#[test]
fn earlier_versions_can_be_told_apart_and_none_has_the_current_bytes() {
    for status in ["None", "'Enabled'"] {
        let cluster = with_bucket();
        let save = format!(
            "if {status}: s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration=dict(Status={status}))
for it in 'abc': s3.put_object(Bucket='reels', Key='cut', Body=it)
s3.delete_object(Bucket='reels', Key='cut')"
        );
        boto3(&cluster, &save);
        let browser = page(&cluster, "editor");
        browser.click("#deleted");
        browser.click("#entries .restore");
        browser.sees("#entries", "Brought back");
        browser.click("#deleted");
        browser.sees("#entries button.name", "cut");
        open(&browser, "cut");
        let hashes = shell(&cluster, "for it in a b; do printf $it | b3sum --no-names -l 4; done");
        let mut hashes = Vec::from_iter(hashes.lines());
        hashes.sort();
        let shown =
            "Array.from(document.querySelectorAll('.versions code'), it => it.innerText).sort()";
        assert_eq!(browser.eval(shown), json!(hashes), "{status}");
        browser.screenshot("files-versions");
    }
}

#[test]
fn deleting_from_a_versioned_bucket_says_that_links_go_on() {
    let cluster = with_bucket();
    let save =
        "s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration=dict(Status='Enabled'))
s3.put_object(Bucket='reels', Key='cut', Body='master')";
    boto3(&cluster, save);
    let browser = page(&cluster, "editor");
    open(&browser, "cut");
    browser.sees("dialog", "Deleting or replacing the file doesn't stop that");
    browser.click("dialog .delete");
    assert!(browser.decline().to_string().contains("links to it may work until they expire"));
}
