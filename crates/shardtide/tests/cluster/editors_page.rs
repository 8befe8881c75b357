//! The editors' page, in a real browser.

mod clicks;
mod folders;
mod large;
mod routes;
mod tokens;
mod trouble;
mod unconfirmed;
mod versions;
mod words;

use serde_json::json;

use crate::{
    harness::{Browser, Cluster, SMALL, eventually, nodes, shell},
    undelete::boto3,
};

/// Signed in with a new token, in the first place that is offered.
fn page(cluster: &Cluster, token_flags: &str) -> Browser {
    let browser = Browser::open(&format!("{}/files", cluster.listing().gateways[0]));
    sign_in(&browser, cluster, token_flags);
    browser
}

fn with_bucket() -> Cluster {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    cluster
}

fn sign_in(browser: &Browser, cluster: &Cluster, token_flags: &str) {
    browser.enter("#token", cluster.run(&format!("token create {token_flags}")).ok().trim());
    browser.click("#entries a");
    browser.sees("#path", "reels");
}

fn open(browser: &Browser, name: &str) {
    browser.enter("#search", name);
    eventually("it is listed first", || browser.text("#entries button").as_deref() == Some(name));
    browser.click("#entries button");
    browser.sees("dialog .versions", "");
}

fn property(browser: &Browser, selector: &str, name: &str) -> serde_json::Value {
    browser.eval(&format!("document.querySelector('{selector}').{name}"))
}

/// From now on the line drops the parts after that number, and `sent` has the numbers of the others.
fn pass_parts(browser: &Browser, most: u32) {
    browser.run(&format!(
        "window.sent = []; window.realOpen ??= XMLHttpRequest.prototype.open;
        XMLHttpRequest.prototype.open = function (method, url) {{
            const part = Number(new URL(url).searchParams.get('partNumber'));
            if (part > {most}) this.send = () => this.onloadend(); else if (part) sent.push(part);
            realOpen.call(this, method, url);
        }}"
    ));
}

fn await_parts(cluster: &Cluster, count: usize) {
    let parts = "print([len(s3.list_parts(Bucket='reels', Key=it['Key'], UploadId=it['UploadId']).get('Parts', []))
    for it in s3.list_multipart_uploads(Bucket='reels').get('Uploads', [])])";
    eventually("the parts are saved", || boto3(cluster, parts).trim() == format!("[{count}]"));
}

#[test]
fn a_gigabyte_is_certified_through_a_change_a_reload_and_a_gateways_death() {
    let cluster = Cluster::up("--nodes 10 --gateways 1");
    cluster.fill();
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let make = "echo | b3sum --raw -l 1000000000 >master.mxf; b3sum --no-names master.mxf";
    let id = shell(&cluster, make);
    let browser = page(&cluster, "editor");
    cluster.replace(&nodes(0..1));
    cluster.begin_held_change();

    pass_parts(&browser, 8);
    browser.choose("#files", &cluster.path("master.mxf"));
    await_parts(&cluster, 8);
    browser.sees("#active", "26% of 1 GB");
    browser.reload();
    browser.sees("#unfinished", "master.mxf");

    pass_parts(&browser, 20);
    browser.drop_in(&cluster.path("master.mxf"));
    eventually("it goes on", || browser.eval("sent.length > 4") == true);
    cluster.kill(&["gateway-0".into()]);
    assert_eq!(browser.eval("Math.min(...sent)"), 9, "saved parts were sent again");
    browser.sees("#active", "no gateway has answered");
    pass_parts(&browser, 30);
    cluster.start(&["gateway-0".into()]);
    cluster.let_finish();
    browser.sees("#progress", "1 of 1 file saved");

    open(&browser, "master.mxf");
    browser.sees("dialog .id", id.trim());
    let downloads = json!({"behavior": "allow", "downloadPath": cluster.path("")});
    browser.devtools("Browser.setDownloadBehavior", downloads);
    browser.click("dialog .certificate");
    let verify = "shardtide verify master.mxf.certificate.json && echo VERIFIED || true";
    eventually("the certificate is saved", || shell(&cluster, verify).contains("VERIFIED"));
    let link = property(&browser, ".download", "href");
    assert_eq!(shell(&cluster, &format!("curl -fsS {link} | b3sum --no-names")), id);

    browser.click("dialog .close");
    browser.choose("#files", &cluster.path("master.mxf"));
    browser.sees("#progress", "1 already there");
}

#[test]
fn a_file_that_has_changed_since_its_upload_stopped_is_not_mixed_with_its_old_parts() {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    shell(&cluster, "echo | b3sum --raw -l 70000000 >cut.mxf; touch -d 2020-01-01 cut.mxf");
    let browser = page(&cluster, "editor");
    pass_parts(&browser, 2);
    browser.choose("#files", &cluster.path("cut.mxf"));
    await_parts(&cluster, 2);
    browser.reload();
    browser.sees("#unfinished", "cut.mxf");

    let edit = "echo edit | dd of=cut.mxf bs=1M seek=40 conv=notrunc; touch -d 2020-01-01 cut.mxf";
    let id = shell(&cluster, &format!("{edit}; b3sum --no-names cut.mxf"));
    let uploads = "print(*(it['UploadId'] for it in s3.list_multipart_uploads(Bucket='reels').get('Uploads', [])))";
    let others = boto3(
        &cluster,
        "print(s3.create_multipart_upload(Bucket='reels', Key='cut.mxf')['UploadId'])",
    );
    browser.choose("#files", &cluster.path("cut.mxf"));
    browser.sees("#progress", "1 of 1 file saved");
    assert_eq!(boto3(&cluster, uploads), others, "its own earlier try goes, and nobody else's");
    open(&browser, "cut.mxf");
    browser.sees("dialog .id", id.trim());
    browser.click("dialog .close");
    browser.click(".discard");
    browser.confirm();
    eventually("it is discarded", || boto3(&cluster, uploads) == "\n");
}

#[test]
fn an_editor_drops_in_a_project_and_browses_plays_and_shares_it() {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let make = "mkdir -p day-12/{frames,sound}; cd day-12; touch sound/empty.wav
        for n in $(seq -w 450); do echo $n >frames/$n.dpx; done; seq 9000 >cut.edl; seq 900 >grade.cdl
        ffmpeg -v error -f lavfi -i smptehdbars=s=640x360:d=40:r=2 -g 4 -deadline realtime -c:v libvpx proxy.webm";
    shell(&cluster, make);
    let browser = page(&cluster, "editor --scope reels/feature/");
    browser.drop_in(&cluster.path("day-12"));
    browser.sees("#progress", "454 of 454 files saved");
    shell(&cluster, "aws s3 sync --quiet s3://reels/feature/day-12 back; diff -r day-12 back");

    browser.click("#entries a");
    browser.sees("#shown", "5 in all");
    browser.screenshot("files-folder");
    browser.click("#entries tr:last-child button");
    browser.sees("dialog .versions", "None");
    eventually("its length is known", || property(&browser, "video", "duration") == 40);
    browser.run("const it = document.querySelector('video'); it.currentTime = 30; it.play()");
    eventually("it plays on from there", || {
        property(&browser, "video", "currentTime > 30") == true
    });
    browser.click(".share");
    eventually("there is a link", || property(&browser, ".link", "hidden") == false);
    browser.screenshot("files-video");
    let link = property(&browser, ".link", "value").to_string();
    shell(&cluster, &format!("curl -fsS {link} | cmp - day-12/proxy.webm"));
    for forged in
        [link.replace("Expires=3600", "Expires=7200"), link.replacen("proxy.webm", "cut.edl", 1)]
    {
        assert_eq!(
            shell(&cluster, &format!("curl -so /dev/null -w '%{{http_code}}' {forged}")),
            "403"
        );
    }
    browser.click("dialog .close");

    browser.click("#entries a");
    for shown in ["The first 200", "The first 400"] {
        browser.sees("#shown", shown);
        browser.click("#more");
    }
    browser.sees("#shown", "450 in all");
    browser.enter("#search", "44");
    browser.sees("#shown", "10 in all");
    browser.click("#path a:nth-child(2)");
    browser.sees("#shown", "could not be listed");
    browser.click("#path a");
    browser.sees("#entries", "reels/feature/");
    browser.click("#entries a");
    browser.sees("#entries", "day-12/");
    browser.drop_in(&cluster.path("day-12"));
    browser.sees("#progress", "454 already there");
}

#[test]
fn nothing_is_overwritten_unasked_and_what_was_can_be_brought_back() {
    for has_versioning in [false, true] {
        let cluster = Cluster::up(SMALL);
        boto3(&cluster, "s3.create_bucket(Bucket='reels')");
        if has_versioning {
            let enable = "s3.put_bucket_versioning(Bucket='reels', VersioningConfiguration={'Status': 'Enabled'})";
            boto3(&cluster, enable);
        }
        boto3(&cluster, "s3.put_object(Bucket='reels', Key='cut', Body='master')");
        let stored = || {
            boto3(
                &cluster,
                "print(s3.get_object(Bucket='reels', Key='cut')['Body'].read().decode())",
            )
        };
        let browser = page(&cluster, "editor");
        shell(&cluster, "printf draft >cut");
        browser.choose("#files", &cluster.path("cut"));
        browser.sees("#failed", "already there");
        assert_eq!(stored(), "master\n");
        browser.click("#replace-all");
        browser.sees("#progress", "1 of 1 file saved");
        assert_eq!(stored(), "draft\n");

        open(&browser, "cut");
        assert_eq!(property(&browser, ".versions", "rows.length"), 1);
        browser.click(".versions .restore");
        browser.sees("dialog .facts", "6 B");
        assert_eq!(stored(), "master\n");
        browser.sees("dialog .versions", "5 B");
        browser.click("dialog .delete");
        browser.confirm();
        browser.sees("#shown", "No files");
        browser.click("#deleted");
        browser.sees("#entries", "by editor");
        browser.screenshot("files-deleted");
        browser.click("#restore-all");
        browser.sees("#shown", "No deleted files");
        assert_eq!(stored(), "master\n");

        if has_versioning {
            cluster.operate("retention --grace 0s").ok();
            browser.click("#deleted");
            open(&browser, "cut");
            browser.sees(".versions tr", "5 B");
            browser.click(".versions .restore");
            browser.sees("dialog .facts", "5 B");
            assert_eq!(stored(), "draft\n");
        }
    }
}

#[test]
fn any_name_stays_text_and_a_stored_page_runs_no_script() {
    let cluster = Cluster::up(SMALL);
    let names = ["<img src=x onerror=alert(1)>", "a+b %2F&c#d?e='(é)*", "..", "up/../down"];
    let html = "<title>safe</title><script>document.title = sessionStorage.token</script>";
    let save = format!(
        "s3.create_bucket(Bucket='reels')
for key in {names:?}: s3.put_object(Bucket='reels', Key=key, Body=key)
s3.put_object(Bucket='reels', Key='page', Body='{html}', ContentType='text/html')"
    );
    boto3(&cluster, &save);
    let browser = page(&cluster, "viewer --role read");
    // This computer's clock is a day slow.
    browser.run("const now = Date.now; Date.now = () => now() - 86400e3");
    assert_eq!(browser.text("#add-files").unwrap(), "");
    for name in names {
        browser.run(&format!(
            "location.hash = new URLSearchParams({{bucket: 'reels', prefix: {name:?}}})"
        ));
        browser.sees("#shown", "1 in all");
        browser.sees("#entries", name.rsplit('/').next().unwrap());
        browser.click("#entries button");
        browser.sees("dialog .versions", "");
        assert_eq!(browser.text("dialog h2").unwrap(), name);
        assert_eq!(
            browser.eval("fetch(document.querySelector('.download').href).then(it => it.text())"),
            name
        );
        assert!(!browser.has("main img, dialog img"));
        browser.click("dialog .close");
    }
    browser.run("import('/files/s3.js').then(async it => location = await it.link({bucket: 'reels', key: 'page'}, 60))");
    eventually("the stored page is open", || browser.has("script:not([src])"));
    assert_eq!(browser.eval("document.title"), "safe");
}

#[test]
fn a_new_buckets_name_cannot_name_an_object() {
    let cluster = Cluster::up(SMALL);
    let browser = Browser::open(&format!("{}/files/", cluster.listing().gateways[0]));
    browser.enter("#token", "wrong");
    browser.sees("#refusal", "the token is wrong");
    browser.enter("#token", &cluster.listing().token);
    browser.sees("#shown", "No buckets");
    browser.enter("#bucket-name", "reels");
    browser.sees("#shown", "No files");
    browser.click("#path a");
    browser.enter("#bucket-name", "reels/master");
    browser.sees("#problem", "A bucket's name");
    assert_eq!(boto3(&cluster, "print(s3.list_objects_v2(Bucket='reels')['KeyCount'])"), "0\n");
}

#[test]
fn a_dropped_folder_that_cannot_be_read_whole_is_refused_by_name() {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    shell(&cluster, r"mkdir -p day/sound; touch day/cut.edl day/sound/$'caf\xe9'");
    let browser = page(&cluster, "editor");
    browser.drop_in(&cluster.path("day"));
    browser.sees("#problem", "Nothing was added, since the browser can't open day/sound");
    shell(&cluster, r"mkdir -p night/$'caf\xe9'; touch night/{.,$'caf\xe9'}/cut.edl");
    browser.drop_in(&cluster.path("night"));
    browser.sees("#problem", "Nothing was added, since the browser can't open night");
}

mod known_bugs {
    use testkit::known_bug::expect_failure;

    use super::*;

    #[test]
    fn a_dropped_folders_symbolic_link_is_saved_or_counted_as_not_saved() {
        let cluster = Cluster::up(SMALL);
        boto3(&cluster, "s3.create_bucket(Bucket='reels')");
        shell(&cluster, "mkdir day; touch day/cut.edl master.mxf; ln -s ../master.mxf day");
        let browser = page(&cluster, "editor");
        browser.drop_in(&cluster.path("day"));
        browser.sees("#stop", "Close");
        browser.sees("#no-links", "symbolic links");
        let progress = browser.text("#progress").unwrap();
        expect_failure("folder-1", "1 of 1 file saved", || {
            assert!(progress.contains("of 2 files"), "{progress}");
        });
    }
}
