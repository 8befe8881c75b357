//! The page says what is true, in an editor's words, and saves a file under its own name.

use testkit::known_bug::expect_failure;

use super::*;

fn with_bucket() -> Cluster {
    let cluster = Cluster::up(SMALL);
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    cluster
}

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
    browser.sees("#shown", "No files here");
    boto3(&cluster, "s3.put_object(Bucket='reels', Key='zz.txt', Body='take')");
    browser.enter("#search", "zz");
    browser.sees("#entries", "zz.txt");
}

#[test]
fn a_chosen_folders_files_keep_their_backslashes() {
    let cluster = with_bucket();
    shell(&cluster, r"mkdir -p F/a; cd F; touch 'a\b' a/b '\lead' 'trail\' '..\up'");
    let browser = page(&cluster, "editor");
    browser.choose("#folder", &cluster.path("F"));
    browser.sees("#progress", "5 of 5 files saved");
    assert_eq!(keys(&cluster).trim(), r"F/..\up F/\lead F/a/b F/a\b F/trail\");
}

#[test]
fn a_chosen_folder_is_refused_if_its_backslashes_give_paths_that_no_folder_has() {
    let cluster = with_bucket();
    let make = r"mkdir -p twice/{a/b,'a\b'} 'up/..\b' 'empty/a\' 'both/a\b'
        touch twice/a/b/cut both/a
        for it in 'twice/a\b' 'up/..\b' 'empty/a\' 'both/a\b'; do echo other >$it/cut; done";
    shell(&cluster, make);
    let browser = page(&cluster, "editor");
    for path in ["twice/a/b/cut", "up/../b/cut", "empty/a//cut", "both/a/b/cut"] {
        browser.choose("#folder", &cluster.path(path.split('/').next().unwrap()));
        browser.sees("#problem", &format!("Nothing was added, since the browser misnames {path}"));
    }
    assert_eq!(property(&browser, "#uploads", "hidden"), true);
}

mod known_bugs {
    use super::*;

    #[test]
    fn a_chosen_folders_subfolder_keeps_its_backslash() {
        let cluster = with_bucket();
        shell(&cluster, r"mkdir -p 'F/sub\dir'; touch 'F/sub\dir/plain'");
        let browser = page(&cluster, "editor");
        browser.choose("#folder", &cluster.path("F"));
        browser.sees("#progress", "1 of 1 file saved");
        let keys = keys(&cluster);
        expect_failure("page-3", "F/sub/dir/plain", || assert_eq!(keys.trim(), r"F/sub\dir/plain"));
    }
}
