//! The page says what is true, in an editor's words, and saves a file under its own name.

use super::*;

fn keys(cluster: &Cluster) -> String {
    boto3(cluster, "print(*(it['Key'] for it in s3.list_objects_v2(Bucket='reels')['Contents']))")
}

#[test]
fn a_token_that_has_ended_leads_back_to_signing_in_and_the_upload_then_goes_on() {
    let cluster = with_bucket();
    shell(&cluster, "echo take >cut");
    let browser = page(&cluster, "editor");
    browser.sees("#shown", "No files");
    cluster.run("token revoke editor").ok();
    let status =
        "fetch('/v1/whoami', {headers: {authorization: `Bearer ${sessionStorage.token}`}})";
    eventually("it is refused", || browser.eval(&format!("{status}.then(it => it.status)")) == 401);
    browser.choose("#files", &cluster.path("cut"));
    browser.sees("#refusal", "token");
    browser.enter("#token", cluster.run("token create next").ok().trim());
    browser.sees("#shown", "No files");
    browser.run("document.querySelector('#failed .retry').click()");
    browser.sees("#progress", "1 of 1 file saved");
}

#[test]
fn a_refusal_says_why() {
    let cluster = with_bucket();
    shell(&cluster, "echo take >cut");
    let browser = page(&cluster, "scoped --scope reels/feature");
    browser.choose("#files", &cluster.path("cut"));
    browser.sees("#failed", "scope");

    let browser = page(&cluster, "editor");
    browser.run("location.hash = `bucket=reels&prefix=${'x'.repeat(1022)}/`");
    browser.sees("#path", "xxx");
    browser.choose("#files", &cluster.path("cut"));
    browser.sees("#failed", "at most 1,024 bytes");
    browser.click("#path a");
    browser.enter("#bucket-name", "a..b");
    browser.sees("#problem", "no two dots in a row");
}

#[test]
fn an_add_token_begins_anew_where_another_tokens_upload_has_stopped() {
    let cluster = with_bucket();
    shell(&cluster, "echo | b3sum --raw -l 40000000 >cut.mxf");
    let first = page(&cluster, "editor");
    pass_parts(&first, 1);
    first.choose("#files", &cluster.path("cut.mxf"));
    await_parts(&cluster, 1);
    let second = page(&cluster, "ingest --role add");
    second.choose("#files", &cluster.path("cut.mxf"));
    second.sees("#progress", "1 of 1 file saved · 40 MB of 40 MB");
}

#[test]
fn a_file_that_changes_during_its_upload_is_to_be_added_again() {
    let cluster = with_bucket();
    shell(&cluster, "echo | b3sum --raw -l 40000000 >cut.mxf; touch -d 2020-01-01 cut.mxf");
    let browser = page(&cluster, "editor");
    pass_parts(&browser, 1);
    browser.choose("#files", &cluster.path("cut.mxf"));
    await_parts(&cluster, 1);
    shell(&cluster, "echo more >>cut.mxf");
    browser.sees("#failed", "Add it again");
    assert!(!browser.has("#failed button"));
}

#[test]
fn the_same_search_finds_a_file_that_has_arrived_since() {
    let cluster = with_bucket();
    let browser = page(&cluster, "editor");
    browser.enter("#search", "zz");
    browser.reload();
    browser.sees("#shown", "No files here have a name that begins with “zz”");
    boto3(&cluster, "s3.put_object(Bucket='reels', Key='zz.txt', Body='take')");
    browser.enter("#search", "zz");
    browser.sees("#entries", "zz.txt");
}

#[test]
fn a_folder_keeps_its_backslashes_in_every_way_that_it_can_be_added() {
    let cluster = with_bucket();
    let make = r"for it in C F; do (mkdir -p $it/{a,'sub\dir'}; cd $it; touch 'a\b' a/b '\lead' 'trail\' '..\up' 'sub\dir/x'); done";
    shell(&cluster, make);
    let chromium = page(&cluster, "editor");
    chromium.sees("#drop-folder", "drop it here");
    assert_eq!(property(&chromium, "#add-folder", "checkVisibility()"), false);
    chromium.drop_in(&cluster.path("C"));
    let firefox = Browser::firefox(&format!("{}/files", cluster.listing().gateways[0]));
    sign_in(&firefox, &cluster, "second");
    firefox.sees("#add-folder", "Add a folder");
    // Its driver can't choose a folder, so this gives the page what its dialog would.
    let paths = shell(&cluster, "find F -type f");
    firefox.run(&format!(
        "const input = document.querySelector('#folder'), chosen = new DataTransfer();
        for (const value of {}) {{
            chosen.items.add(Object.defineProperty(new File([], value.split('/').pop()), 'webkitRelativePath', {{value}}));
        }}
        input.files = chosen.files;
        input.dispatchEvent(new Event('change'))",
        json!(Vec::from_iter(paths.lines()))
    ));
    for browser in [chromium, firefox] {
        browser.sees("#progress", "6 of 6 files saved");
    }
    let names = r"F/..\up F/\lead F/a/b F/a\b F/sub\dir/x F/trail\";
    assert_eq!(keys(&cluster).trim(), format!("{} {names}", names.replace('F', "C")));
}

#[test]
fn two_things_of_one_name_that_are_dropped_together_get_a_notice() {
    let cluster = with_bucket();
    shell(
        &cluster,
        "for it in a b; do mkdir -p $it/day; echo $it | tee $it/f01.txt >$it/day/cut; done",
    );
    let browser = page(&cluster, "editor");
    browser.drop_all(&["a/f01.txt", "b/f01.txt", "a/day", "b/day"].map(|it| cluster.path(it)));
    browser.sees("#renamed", "Check the name of f01 (1).txt, day (1)");
}

#[test]
fn a_file_that_is_added_twice_is_listed_once() {
    let cluster = with_bucket();
    boto3(&cluster, "s3.put_object(Bucket='reels', Key='cut', Body='master')");
    shell(&cluster, "echo draft >cut");
    let browser = page(&cluster, "editor");
    for _ in 0..2 {
        browser.choose("#files", &cluster.path("cut"));
        browser.sees("#failed tr:not(.seen)", "already there");
        browser.run("document.querySelector('#failed tr').classList.add('seen')");
    }
    browser.click("#failed .writer");
    browser.sees("#progress", "1 of 1 file saved · 6 B");
    assert!(!browser.has("#failed .bad"));
}

#[test]
fn a_gateway_that_is_away_is_said_to_be() {
    let cluster = with_bucket();
    let browser = page(&cluster, "editor");
    cluster.kill(&["gateway-0".into()]);
    browser.click("#deleted");
    browser.sees("#shown", "no gateway has answered");
}

#[test]
fn on_a_phone_each_button_is_with_its_own_name_and_nothing_runs_off_the_screen() {
    let cluster = with_bucket();
    boto3(
        &cluster,
        "for it in 'ab': s3.put_object(Bucket='reels', Key=f'day/{it}', Body='master')",
    );
    shell(&cluster, "mkdir day; seq 9000 | tee day/a day/b >day/c");
    let browser = page(&cluster, "editor");
    let phone = json!({"width": 320, "height": 667, "deviceScaleFactor": 1, "mobile": false});
    browser.drop_in(&cluster.path("day"));
    browser.sees("#stop", "Close");
    browser.devtools("Emulation.setDeviceMetricsOverride", phone);
    browser.screenshot("files-phone-uploads");
    assert_eq!(property(&browser, "html", "scrollWidth <= 320"), true);
    let dividers = "['tr', 'td'].map(it => getComputedStyle(document.querySelector(`#failed ${it}`)).borderBottomWidth)";
    assert_eq!(browser.eval(dividers), json!(["1px", "0px"]));
}
