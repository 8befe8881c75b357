//! What the page shows as tokens end, change, or lack a right.

use super::*;

/// Ends the page's token, and waits until the gateway knows.
fn revoke(cluster: &Cluster, browser: &Browser, name: &str) {
    cluster.run(&format!("token revoke {name}")).ok();
    let status =
        "fetch('/v1/whoami', {headers: {authorization: `Bearer ${sessionStorage.token}`}})";
    eventually("it is refused", || browser.eval(&format!("{status}.then(it => it.status)")) == 401);
}

fn sign_in_again(cluster: &Cluster, browser: &Browser, flags: &str) {
    browser.enter("#token", cluster.run(&format!("token create {flags}")).ok().trim());
    browser.sees("#sign-out", flags.split(' ').next().unwrap());
}

#[test]
fn every_control_of_an_open_file_leads_to_signing_in_once_its_token_has_ended() {
    let cluster = with_bucket();
    let save =
        "ffmpeg -v error -f lavfi -i color=s=16x16:d=1 -c:v libvpx cut.webm; echo draft >draft
        aws s3api put-bucket-versioning --bucket reels --versioning-configuration Status=Enabled
        for it in draft cut.webm; do aws s3 cp $it s3://reels/cut.webm; done";
    shell(&cluster, save);
    let browser = page(&cluster, "editor-0");
    let controls = [".share", ".download", ".versions a", ".versions .restore", ".delete", "video"];
    for (nth, control) in controls.into_iter().enumerate() {
        open(&browser, "cut.webm");
        eventually("it has loaded", || property(&browser, "video", "readyState == 4") == true);
        revoke(&cluster, &browser, &format!("editor-{nth}"));
        match control {
            // As a seek does, it asks for bytes that the browser doesn't have.
            "video" => browser.run("document.querySelector('video').src += '&more'"),
            _ => browser.click(&format!("dialog {control}")),
        }
        if control == ".delete" {
            browser.confirm();
        }
        browser.sees("#refusal", "token");
        sign_in_again(&cluster, &browser, &format!("editor-{}", nth + 1));
    }
}

#[test]
fn whoever_opens_a_dead_link_is_told_so_in_words() {
    let cluster = with_bucket();
    boto3(&cluster, "s3.put_object(Bucket='reels', Key='cut', Body='master')");
    let browser = page(&cluster, "editor");
    open(&browser, "cut");
    let link = property(&browser, ".download", "href");
    revoke(&cluster, &browser, "editor");
    browser.visit(link.as_str().unwrap());
    browser.sees("body", "Ask for a new one");
}

#[test]
fn a_token_that_may_not_write_is_told_what_it_cannot_see_or_do() {
    let cluster = with_bucket();
    boto3(&cluster, "for it in 'ab': s3.put_object(Bucket='reels', Key='cut', Body=it)");
    shell(&cluster, "echo draft >cut");
    let browser = page(&cluster, "ingest --role add");
    browser.choose("#files", &cluster.path("cut"));
    browser.sees("#failed", "already there. Your token can't replace files.");

    let browser = page(&cluster, "viewer --role read");
    open(&browser, "cut");
    browser.sees("dialog .versions", "Your token can't see the versions");
    browser.run("document.querySelector('dialog').close(); location.hash += '&deleted'");
    browser.sees("#shown", "Your token can't see deleted files");
}

#[test]
fn the_next_token_is_shown_only_the_uploads_that_it_covers() {
    let cluster = with_bucket();
    boto3(
        &cluster,
        "for it in 'ours', 'secret': s3.put_object(Bucket='reels', Key=f'day/{it}', Body='master')",
    );
    shell(&cluster, "mkdir day; echo draft | tee day/ours >day/secret");
    let browser = page(&cluster, "editor");
    browser.drop_in(&cluster.path("day"));
    browser.sees("#progress", "2 not saved");
    browser.sees("#entries", "day/");
    revoke(&cluster, &browser, "editor");
    browser.run("dispatchEvent(new Event('files-changed'))");
    sign_in_again(&cluster, &browser, "vendor --scope reels/day/ours");
    assert_eq!(property(&browser, "body", "textContent.includes('secret')"), false);
    browser.click("#failed .writer");
    browser.sees("#progress", "1 of 1 file saved");
}

#[test]
fn whoever_chooses_to_stay_with_their_uploads_stays_signed_in() {
    let cluster = with_bucket();
    shell(&cluster, "echo | b3sum --raw -l 34000000 >cut.mxf");
    let browser = page(&cluster, "editor");
    pass_parts(&browser, 0);
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.sees("#active", "cut.mxf");
    browser.click("#sign-out");
    browser.decline();
    assert_eq!(browser.eval("'token' in sessionStorage"), true);
    browser.click("#sign-out");
    browser.confirm();
    browser.sees("#sign-in", "Sign in");
    assert_eq!(browser.eval("'token' in sessionStorage"), false);
}

#[test]
fn a_member_has_each_folders_own_buttons_and_delivers_to_one_that_it_cannot_see() {
    let cluster = with_bucket();
    boto3(&cluster, "for key in ['a/master', 'in/rival']: s3.put_object(Bucket='reels', Key=key)");
    cluster.run("group set show --allow read:reels/a/ --allow upload:reels/in/").ok();
    let browser = page(&cluster, "ada --group show");
    browser.sees("#entries", "master");
    assert_eq!(property(&browser, "#add-files", "checkVisibility()"), json!(false));

    browser.run("location.hash = ''");
    browser.sees("#entries", "reels/in/");
    browser.click("#entries tr:nth-child(2) a");
    browser.sees("#shown", "You can add files here, but not see them.");
    shell(&cluster, "echo take >take.txt");
    browser.choose("#files", &cluster.path("take.txt"));
    let listed = "print([it['Key'] for it in s3.list_objects(Bucket='reels')['Contents']])";
    eventually("it is saved", || boto3(&cluster, listed).contains("in/take.txt"));
}

#[test]
fn a_token_that_gains_the_right_to_overwrite_replaces_nothing_unasked() {
    let cluster = with_bucket();
    let keys = "['in/small', 'in/large']";
    boto3(
        &cluster,
        &format!("for it in {keys}: s3.put_object(Bucket='reels', Key=it, Body='master')"),
    );
    shell(&cluster, "echo draft >small; echo | b3sum --raw -l 34000000 >large");
    let browser = page(&cluster, "vendor --role upload --scope reels/in/");
    browser.sees("#shown", "You can add files here, but not see them.");
    browser.choose("#files", &cluster.path("small"));
    browser.sees("#failed", "already there. Your token can't replace files.");

    cluster.run("token edit vendor --role write").ok();
    let role = "fetch('/v1/whoami', {headers: {authorization: `Bearer ${sessionStorage.token}`}})
        .then(it => it.json()).then(it => it.role)";
    eventually("the gateway knows", || browser.eval(role) == "write");
    browser.choose("#files", &cluster.path("large"));
    browser.sees("#failed", "large");
    shell(&cluster, "echo draft >other");
    boto3(&cluster, "s3.put_object(Bucket='reels', Key='in/other', Body='master')");
    browser.choose("#files", &cluster.path("other"));
    browser.sees("#failed", "other");
    let sizes = "print([it['Size'] for it in s3.list_objects(Bucket='reels')['Contents']])";
    assert_eq!(boto3(&cluster, sizes).trim(), "[6, 6, 6]");
}
