//! The web console, in a real browser that can reach nothing but the gateway.

use crate::harness::{Blob, Browser, Cluster, SMALL, eventually, nodes, pause, shell};

/// Clicks with the mouse while the page's next refresh is held. WebDriver aims first and clicks later,
/// so it would miss, and say nothing, if a warning came or went in between and moved the page.
#[track_caller]
fn press(browser: &Browser, selector: &str) {
    browser.spot_of(selector);
    browser.run(
        "window.held = {setTimeout};
        window.setTimeout = (work, ms) =>
            ms !== 1000 ? held.setTimeout.call(window, work, ms) : (held.refresh = work)",
    );
    eventually("the refresh is held", || browser.eval("'refresh' in held") == true);
    browser.click(selector);
    browser.run("window.setTimeout = held.setTimeout; held.refresh()");
}

#[test]
fn an_admin_takes_a_change_through_a_crash() {
    let cluster = Cluster::up("--rack-size 2");
    let mut blobs = cluster.fill();
    let (listing, old) = (cluster.listing(), blobs[5].id.clone());
    let browser = Browser::open(&listing.gateways[0]);
    browser.enter("#token", "wrong");
    browser.sees("#refusal", "the token is wrong");
    assert_eq!(browser.text("main").unwrap(), "");
    assert!(!browser.complaints().is_empty());
    browser.enter("#token", &listing.token);
    browser.sees("#safety", "Yes: 2 more nodes can fail");
    browser.sees("#change", "No change is running");
    browser.sees("#processes", "coordinator-0");
    browser.complaints();

    cluster.under_load(&mut blobs, |_| {
        cluster.add(2);
        browser.sees("#legend", "2 joining");
        press(&browser, ".domain > button");
        press(&browser, "#retire");
        browser.sees("#unplug", "Wait for 2 nodes");
        browser.enter("#rate-mb", "0.1");
        browser.sees("#outcome", "100 kB/s");
        press(&browser, "#preview");
        browser.sees("#forecast", "Leaving node-0, node-1");
        assert_eq!(cluster.status().epoch.0, 1);
        browser.click("#start");
        browser.sees("#change", "copying");
        browser.sees("#change", "to report ready");

        cluster.kill(&nodes(0..1));
        browser.sees("#map .dead", "node-0");
        browser.sees("#safety", "Yes: 1 more node can fail");
        browser.sees("#change", "rebuilding");
        browser.enter("#blob-id", &old);
        browser.sees("#blob", "Degraded, and readable");
        browser.sees("#unplug", "None");
        browser.screenshot("console-changing");

        browser.enter("#rate-mb", "50");
        browser.sees("#unplug", "2 machines");
    });
    browser.sees("#unplug", "(node-1)");
    browser.sees("#safety", "Yes: 2 more nodes can fail");
    browser.enter("#blob-id", &old);
    browser.sees("#blob", "Healthy");
    press(&browser, "#blob summary");
    browser.sees("#blob pre", "signature");
    browser.sees("#epochs tr:nth-child(2) td", "2");
    browser.sees("#charts", "To a certificate");
    assert!(browser.has("#charts rect"), "the change is not marked");
    browser.screenshot("console-settled");
    assert_eq!(browser.complaints(), [""; 0]);

    browser.click("#sign-out");
    browser.enter("#token", cluster.run("token create viewer --role read").ok().trim());
    browser.sees("#sign-out", "viewer");
    assert_eq!(browser.text("#retire").unwrap(), "");
    cluster.kill(&["coordinator-0".into()]);
    browser.sees("#outage", "out of date");
}

#[test]
fn each_role_and_scope_is_shown_what_it_may_see_and_do() {
    let (cluster, blob) = (Cluster::up(SMALL), Blob::random(1000));
    cluster.put(&blob);
    let browser = Browser::open(&cluster.listing().gateways[0]);
    for (name, flags, safety, health) in [
        ("ingest", "--role add", "Yes", "Referenced by local"),
        ("editor", "--scope reels", "is shown no lost blobs", "outside the scope"),
        ("night", "--role operator", "Yes", "Referenced by local"),
    ] {
        browser.enter("#token", cluster.run(&format!("token create {name} {flags}")).ok().trim());
        browser.sees("#sign-out", name);
        browser.sees("#safety", safety);
        browser.enter("#blob-id", &blob.id);
        browser.sees("#blob", health);
        if name == "night" {
            browser.enter("#rate-mb", "0.1");
            browser.sees("#outcome", "100 kB/s");
        } else {
            assert_eq!(browser.text("#retire").unwrap(), "");
        }
        browser.click("#sign-out");
    }
}

#[test]
fn a_slow_answer_about_one_blob_is_not_shown_for_the_next() {
    let (cluster, blob) = (Cluster::up("--nodes 10 --dead-after 1h"), Blob::random(1000));
    cluster.put(&blob);
    let browser = Browser::open(&cluster.listing().gateways[0]);
    browser.enter("#token", &cluster.listing().token);
    browser.sees("#change", "No change is running");
    cluster.freeze(&nodes(0..1));
    browser.enter("#blob-id", &blob.id);
    browser.enter("#blob-id", &Blob::random(1000).id);
    browser.sees("#blob .bad", "");
    cluster.thaw(&nodes(0..1));
    pause(2.0);
    assert!(!browser.has("#blob details"), "{:?}", browser.text("#blob"));
}

#[test]
fn only_a_gateways_answer_counts_and_a_command_with_none_may_have_taken_effect() {
    let cluster = Cluster::up(crate::harness::SMALL);
    let browser = Browser::open(&cluster.listing().gateways[0]);
    browser.enter("#token", &cluster.listing().token);
    browser.sees("#change", "No change is running");
    for (fetch, words) in [
        ("new Response('{}')", "no gateway has answered"),
        ("new Response('{}', {headers: {'Shardtide-Echo': 'old'}})", "no gateway has answered"),
        ("Promise.reject(new Error('timed out'))", "may or may not have taken effect"),
    ] {
        browser.run(&format!("window.real ??= fetch; fetch = async (path, it) => it.method == 'GET' ? real(path, it) : {fetch}"));
        browser.enter("#rate-mb", "0.1");
        browser.sees("#outcome", words);
        browser.run("document.querySelector('#outcome').textContent = ''");
    }
}

#[test]
fn a_command_that_the_browser_sends_again_undoes_no_later_one() {
    let cluster = Cluster::up(SMALL);
    let browser = Browser::open(&cluster.listing().gateways[0]);
    browser.enter("#token", &cluster.listing().token);
    browser.sees("#change", "No change is running");
    browser.run(
        "const real = fetch, later = new Promise(go => window.sendAgain = go);
        fetch = async (path, it) => it.method == 'GET' ? real(path, it) : (await real(path, it), await later, real(path, {...it, signal: null}))",
    );
    browser.enter("#rate-mb", "7");
    eventually("the first has taken effect", || cluster.status().repair_rate == 7_000_000);
    cluster.run("repair-rate 9MB").ok();
    browser.run("sendAgain()");
    browser.sees("#outcome", "Each node repairs");
    assert_eq!(cluster.status().repair_rate, 9_000_000);
}

#[test]
fn a_token_with_curly_quotes_or_an_invisible_letter_is_just_wrong() {
    let cluster = Cluster::up(SMALL);
    let (gateway, token) = (&cluster.listing().gateways[0], cluster.listing().token);
    for page in ["console", "files"] {
        let browser = Browser::open(&format!("{gateway}/{page}/"));
        for pasted in [format!("“{token}”"), format!("{token}\u{200b}")] {
            browser.reload();
            browser.enter("#token", &pasted);
            browser.sees("#refusal", "the token is wrong");
        }
        browser.enter("#token", &token);
        browser.sees("#sign-out", "Sign out");
    }
}

#[test]
fn a_scoped_token_is_shown_that_the_margin_is_gone() {
    let cluster = Cluster::up("--auto-epoch never");
    cluster.put(&Blob::random(1000));
    let browser = Browser::open(&cluster.listing().gateways[0]);
    browser.enter("#token", cluster.run("token create editor --scope reels").ok().trim());
    browser.sees("#safety", "2 more nodes can fail");
    cluster.kill(&nodes(0..3));
    browser.sees("#safety", "At risk: beyond f");
}

#[test]
fn only_the_change_that_was_previewed_is_started() {
    let cluster = Cluster::up("");
    let browser = Browser::open(&cluster.listing().gateways[0]);
    browser.enter("#token", &cluster.listing().token);
    press(&browser, "#preview");
    browser.sees("#forecast", "Leaving none");
    // The command comes after all that the page could check for itself.
    browser.run(
        "const [send, released] = [fetch, new Promise((it) => (window.release = it))];
        window.fetch = async (url, it) => {
            if (url.endsWith('advance')) await ((window.isHeld = true), released);
            return send(url, {...it, signal: null});
        }",
    );
    browser.click("#start");
    eventually("the page has asked", || browser.eval("window.isHeld") == true);
    cluster.operate("retire node-12").ok();
    browser.run("release()");
    browser.sees("#outcome", "nothing was started");
    assert_eq!(cluster.status().epoch.0, 1);
    press(&browser, "#preview");
    browser.sees("#forecast", "Leaving node-12");
    let told = || {
        let select = "SELECT hex(body) FROM documents WHERE name = 'told'";
        shell(
            &cluster,
            &format!("sqlite3 -cmd '.timeout 60000' cluster/ledger/ledger.db {select:?}"),
        )
    };
    let previewed = told();
    browser.click("#start");
    browser.sees("#outcome", "epoch 2 has begun");
    assert!(previewed.len() > 1 && told() == previewed, "it went by speeds that nobody was shown");

    press(&browser, "#preview");
    browser.sees("#forecast", "Leaving");
    cluster.operate("epoch advance --supersede").ok();
    browser.click("#start");
    browser.sees("#outcome", "Another change has begun");
}
