//! A control acts on what was shown, and a click on what it was aimed at.

use std::time::{Duration, SystemTime};

use super::*;

/// A bucket with these many files from `f000` on, each of which says "old".
fn with_files(count: usize) -> Cluster {
    let cluster = Cluster::up(SMALL);
    let save = format!(
        "s3.create_bucket(Bucket='reels')
for n in range({count}): s3.put_object(Bucket='reels', Key=f'day/f{{n:03}}', Body='old')"
    );
    boto3(&cluster, &save);
    cluster
}

fn page_of_conflicts(cluster: &Cluster, count: usize) -> Browser {
    let last = count - 1;
    shell(
        cluster,
        &format!("mkdir day; for n in $(seq -f %03g 0 {last}); do printf newer >day/f$n; done"),
    );
    let browser = page(cluster, "editor");
    browser.drop_in(&cluster.path("day"));
    browser.sees("#progress", &format!("{count} not saved"));
    browser.sees("#stop", "Close");
    browser
}

fn page_of_deleted(cluster: &Cluster) -> Browser {
    shell(cluster, "aws s3 rm --quiet --recursive s3://reels");
    let browser = page(cluster, "editor");
    browser.click("#deleted");
    browser
}

fn sizes(cluster: &Cluster) -> String {
    let list =
        "print([it['Size'] for it in s3.list_objects_v2(Bucket='reels').get('Contents', [])])";
    boto3(cluster, list).trim().into()
}

/// The first is quick enough for the system to call it a double click.
const DOUBLE_CLICKS: [(u8, Duration); 2] =
    [(2, Duration::from_millis(150)), (1, Duration::from_millis(1200))];

/// The page has done all that the first click asks for before it gets the second.
fn double_click(browser: &Browser, spot: [f64; 2], (nth, gap): (u8, Duration), redrawn: impl Fn()) {
    let began = SystemTime::now();
    browser.click_at(spot, 1, began);
    redrawn();
    // Each control that changes something begins with one of these.
    browser.run(
        "window.hasActed = false;
        const {fetch: send, crypto: {randomUUID: draw}} = window;
        window.fetch = (url, it) => (hasActed ||= it.method != 'GET', send(url, it));
        crypto.randomUUID = () => (hasActed ||= Boolean(window.event?.type == 'click'), draw.call(crypto));",
    );
    browser.click_at(spot, nth, began + gap);
    assert_eq!(browser.eval("hasActed"), false, "the second click has done something");
}

#[test]
fn a_double_click_on_replace_overwrites_one_file() {
    for clicks in DOUBLE_CLICKS {
        let cluster = with_files(3);
        let browser = page_of_conflicts(&cluster, 3);
        let [first, second] = [1, 2].map(|it| format!("#failed tr:nth-child({it}) button"));
        let places = [&first, &second].map(|it| browser.spot_of(it));
        double_click(&browser, places[0], clicks, || {
            browser.sees("#progress", "1 of 3 files saved")
        });
        assert_eq!(sizes(&cluster).matches('5').count(), 1);
        assert!(
            !browser.has(&first) && browser.spot_of(&second)[1] == places[1][1],
            "rows have moved"
        );
        browser.click(&second);
        browser.sees("#progress", "2 of 3 files saved");
    }
}

#[test]
fn a_double_click_on_bring_back_restores_one_file() {
    for clicks in DOUBLE_CLICKS {
        let cluster = with_files(3);
        let browser = page_of_deleted(&cluster);
        let left = || browser.eval("document.querySelectorAll('#entries .restore').length");
        let redrawn = || eventually("one is back", || left() == 2);
        double_click(&browser, browser.spot_of("#entries .restore"), clicks, redrawn);
        assert_eq!(sizes(&cluster), "[3]");
        browser.click("#restore-all");
        browser.sees("#shown", "No deleted files");
        assert_eq!(
            (sizes(&cluster).as_str(), browser.text("#problem").unwrap().as_str()),
            ("[3, 3, 3]", "")
        );
    }
}

#[test]
fn a_double_click_on_show_more_brings_nothing_back() {
    let cluster = with_files(210);
    let browser = page_of_deleted(&cluster);
    for clicks in DOUBLE_CLICKS {
        browser.reload();
        // Where the next row's button will be.
        let [above, last] = [199, 200].map(|it| format!("#entries tr:nth-child({it}) .restore"));
        let [[x, _], [_, above], [_, last]] =
            ["#more", &above, &last].map(|it| browser.spot_of(it));
        double_click(&browser, [x, 2.0 * last - above + 6.0], clicks, || {
            browser.sees("#shown", "210 in all")
        });
        assert_eq!(sizes(&cluster), "[]");
    }
}

#[test]
fn a_double_click_on_an_earlier_version_leaves_that_one_current() {
    for clicks in DOUBLE_CLICKS {
        let cluster = with_files(0);
        boto3(&cluster, "for n in 1, 2, 3: s3.put_object(Bucket='reels', Key='cut', Body='v' * n)");
        let browser = page(&cluster, "editor");
        open(&browser, "cut");
        // The dialog is centred, so its rows would move by half of one.
        browser.run("document.querySelector('dialog').style.marginTop = '20px'");
        double_click(&browser, browser.spot_of(".versions tr:last-child .restore"), clicks, || {
            browser.sees("dialog .facts", "1 B");
            browser.sees(".versions tr:nth-child(2)", "Bring back");
        });
        assert_eq!(sizes(&cluster), "[1]");
    }
}

#[test]
fn clicks_that_are_ignored_do_not_prolong_the_wait() {
    let cluster = with_files(2);
    let browser = page_of_deleted(&cluster);
    let (spot, began) = (browser.spot_of("#entries .restore"), SystemTime::now());
    browser.click_at(spot, 1, began);
    browser.sees("#entries", "Brought back");
    browser.run("document.querySelector('#entries tr').remove()");
    let mut clicks = (1..).map(|seconds| began + Duration::from_secs(seconds));
    eventually("a click counts", || {
        browser.click_at(spot, 1, clicks.next().unwrap());
        !browser.has("#entries .restore")
    });
    assert_eq!(sizes(&cluster), "[3, 3]");
}

#[test]
fn a_held_enter_presses_nothing() {
    let cluster = with_files(2);
    let browser = page_of_conflicts(&cluster, 2);
    let enter = |is_held: bool| {
        browser.run("document.querySelector('#replace-all').focus()");
        let key = json!({"type": "keyDown", "key": "Enter", "text": "\r", "autoRepeat": is_held});
        browser.devtools("Input.dispatchKeyEvent", key);
    };
    enter(true);
    assert!(browser.has("#failed .writer"));
    enter(false);
    browser.sees("#progress", "2 of 2 files saved");
}

#[test]
fn every_conflict_can_be_seen_and_none_that_is_not_is_replaced_unasked() {
    let cluster = with_files(24);
    let browser = page_of_conflicts(&cluster, 24);
    browser.click("#replace-all");
    assert_eq!(browser.decline(), "Replace 24 files? The list doesn't show 4 of them.");
    browser.click("#show-failed");
    browser.click("#failed tr:nth-child(24) button");
    browser.sees("#progress", "1 of 24 files saved");
    assert_eq!(sizes(&cluster).matches('5').count(), 1);
    browser.click("#replace-all");
    browser.sees("#progress", "24 of 24 files saved");
}

#[test]
fn a_file_that_has_changed_since_it_was_opened_is_neither_downloaded_nor_deleted() {
    let cluster = with_files(0);
    let save = |text| {
        boto3(&cluster, &format!("s3.put_object(Bucket='reels', Key='cut.edl', Body='{text}')"))
    };
    save("shown");
    let browser = page(&cluster, "editor");
    let downloads = json!({"behavior": "allow", "downloadPath": cluster.path("")});
    browser.devtools("Browser.setDownloadBehavior", downloads);
    open(&browser, "cut.edl");
    browser.click(".download");
    eventually("it is saved", || {
        std::fs::read(cluster.path("cut.edl")).is_ok_and(|it| it == b"shown")
    });

    save("another");
    let link = property(&browser, ".download", "href");
    assert_eq!(shell(&cluster, &format!("curl -so /dev/null -w '%{{http_code}}' {link}")), "412");
    browser.click(".download");
    browser.sees("dialog .problem", "This file has changed");
    browser.click("dialog .delete");
    browser.confirm();
    browser.sees("dialog .problem", "This file has changed");
    assert_eq!(sizes(&cluster), "[7]");

    boto3(&cluster, "s3.delete_object(Bucket='reels', Key='cut.edl')");
    browser.click(".download");
    browser.sees("dialog .problem", "no longer there");
}

#[test]
fn on_a_phone_a_deleted_files_name_and_its_button_can_be_seen() {
    let cluster = with_files(1);
    let browser = page_of_deleted(&cluster);
    let phone = json!({"width": 375, "height": 667, "deviceScaleFactor": 1, "mobile": false});
    browser.devtools("Emulation.setDeviceMetricsOverride", phone);
    browser.sees("#entries", "day/f000");
    browser.screenshot("files-phone");
    assert_eq!(property(&browser, "#entries .name", "getClientRects().length"), 1);
    assert_eq!(property(&browser, ".restore", "getBoundingClientRect().right < 375"), true);
}
