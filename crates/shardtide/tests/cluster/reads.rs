//! The record of who has fetched what.

use std::fs;

use ledger::testing::Scratch;
use reqwest::Method;
use serde_json::Value;

use crate::{
    harness::{Browser, Cluster, Ledger, Running, SMALL, eventually, files, shell},
    undelete::boto3,
};

on_both_ledgers!(reads_are_on_record_and_links_and_networks_can_be_limited);

fn gateway() -> [String; 1] {
    ["gateway-0".into()]
}

fn reads_are_on_record_and_links_and_networks_can_be_limited(ledger: Ledger) {
    let cluster = Cluster::up_on(ledger, &format!("{SMALL} --gateways 2"));
    cluster.terminate(&gateway());
    let start = "gateway --config cluster/config/gateway-0.toml --trusted-proxies 127.0.0.9";
    let _gateway = Running::of(cluster.command(start).stderr(std::process::Stdio::null()));
    let ready = || cluster.anonymous(Method::GET, "/readyz").send();
    eventually("it is ready", || ready().is_ok_and(|it| it.status() == 200));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/reads.py");
    shell(&cluster, &format!("python3 -B '{script}' Reads"));
}

fn record(cluster: &Cluster) -> Vec<Value> {
    let lines = cluster.operate("reads").ok();
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn the_record_outlasts_a_gateways_crash_and_the_ledger_and_shows_what_both_have_lost() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    db.back_up();
    boto3(&cluster, "s3.create_bucket(Bucket='reels')");
    let read = |key: &str| {
        let at = format!("Bucket='reels', Key='{key}'");
        boto3(&cluster, &format!("s3.put_object({at})\ns3.get_object({at})"));
    };
    let written = || {
        let all = files(&cluster.path("cluster/data/gateway-0/coordinators.reads"));
        Vec::from_iter(all.into_iter().filter(|it| it.metadata().is_ok_and(|it| it.len() > 0)))
    };
    let outline = || {
        let word = |it: &Value| it["names"][0].as_str().unwrap_or("gap").to_owned();
        Vec::from_iter(record(&cluster).iter().map(word)).join(" ")
    };
    read("first");
    assert_eq!(outline(), "reels/first");
    let of_first = written();
    read("second");
    eventually("it is on the gateway's disk", || written().len() > of_first.len());
    cluster.kill(&gateway());
    cluster.start(&gateway());
    assert_eq!(outline(), "reels/first reels/second");

    let rebuild = |meanwhile: &dyn Fn()| {
        cluster.kill(&cluster.names());
        meanwhile();
        db.restore();
        cluster.run("ledger rebuild --dir cluster").ok();
    };
    rebuild(&|| {});
    assert_eq!(outline(), "reels/first reels/second");
    rebuild(&|| of_first.iter().for_each(|it| fs::remove_file(it).unwrap()));
    assert_eq!(outline(), "gap reels/second");
}

#[test]
fn the_page_downloads_with_no_links_and_the_console_says_who_did() {
    let cluster = Cluster::up(SMALL);
    let put = "s3.put_object(Bucket='reels', Key='<b>master', Body='frames')";
    boto3(&cluster, &format!("s3.create_bucket(Bucket='reels')\n{put}"));
    let token = cluster.run("token create ada --role read --no-links").ok();
    let address = &cluster.listing().gateways[0];
    let browser = Browser::open(&format!("{address}/files/#bucket=reels"));
    let sign_in = |token: &str, name: &str| {
        browser.enter("#token", token.trim());
        browser.sees("#sign-out", name);
    };
    sign_in(&token, "ada");
    browser.click("#entries .name");
    browser.sees("#details", "Certified");
    assert!(!browser.has("#details .share"));
    let link = browser.eval("document.querySelector('a.download').href");
    browser.run(&format!("fetch({link}).then(async (it) => window.got = await it.text())"));
    eventually("it has the bytes", || browser.eval("window.got ?? ''") == "frames");
    assert_eq!(reqwest::blocking::get(link.as_str().unwrap()).unwrap().status(), 403);

    browser.run("sessionStorage.clear()");
    browser.visit(&format!("{address}/console/"));
    sign_in(&cluster.run("token create auditor --role audit").ok(), "auditor");
    browser.enter("#reads-of", "s3://reels/<b>");
    browser.sees("#reads", "reels/<b>master");
    let found = browser.text("#reads").unwrap();
    assert!(found.contains("ada") && !found.contains("link"), "{found}");
}
