//! People sign in through a real issuer.

use std::{
    io::{BufRead, BufReader, Lines, Write},
    process::{Child, ChildStdout, Command, Stdio},
};

use ledger::testing::Scratch;
use reqwest::Method;
use serde_json::{Value, json};

use crate::{
    harness::{Browser, Cluster, SMALL, eventually, shell},
    undelete::boto3,
};

#[test]
fn people_sign_in_with_the_commands_and_with_aws_tools() {
    let cluster = Cluster::up(&format!("{SMALL} --gateways 2"));
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/sign_on.py");
    shell(&cluster, &format!("python3 -B '{script}' SignOn"));
}

/// It ends once this is dropped.
struct Issuer {
    process: Child,
    said: Lines<BufReader<ChildStdout>>,
}

impl Issuer {
    fn start(cluster: &Cluster) -> Issuer {
        let gateway = &cluster.listing().gateways[0];
        let mut command = Command::new("python3");
        command.args(["-B", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/s3/issuer.py")]);
        command.args(["files", "console"].map(|it| format!("{gateway}/{it}/")));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(process.stdout.take().unwrap()).lines();
        let url = said.next().unwrap().unwrap();
        cluster.run(&format!("sign-on set {url} --client-id shardtide --ask-for=")).ok();
        cluster.run("group set show --allow write:reels/a/").ok();
        Issuer { process, said }
    }

    /// Gives the address to which it sends ada back from that of its own.
    fn authorize(&mut self, url: &str) -> String {
        writeln!(self.process.stdin.as_ref().unwrap(), "{url}").unwrap();
        self.said.next().unwrap().unwrap()
    }

    fn sign_in(&mut self, cluster: &Cluster) -> reqwest::blocking::Response {
        let post =
            |path, body: Value| cluster.anonymous(Method::POST, path).json(&body).send().unwrap();
        let back = format!("{}/files/", cluster.listing().gateways[0]);
        let begun: Value = post("/v1/sign-on/begin", json!({"redirect_uri": back})).json().unwrap();
        let back: reqwest::Url = self.authorize(begun["url"].as_str().unwrap()).parse().unwrap();
        let code = back.query_pairs().find(|it| it.0 == "code").unwrap().1;
        post("/v1/sign-on", json!({"code": {"code": code, "pending": begun["pending"]}}))
    }
}

impl Drop for Issuer {
    fn drop(&mut self) {
        self.process.wait().unwrap();
    }
}

#[test]
fn both_pages_sign_in_at_the_issuer_and_take_no_other_tabs_answer() {
    let cluster = Cluster::up(SMALL);
    let mut issuer = Issuer::start(&cluster);
    boto3(
        &cluster,
        "s3.create_bucket(Bucket='reels')\ns3.put_object(Bucket='reels', Key='a/master')",
    );
    for page in ["console", "files"] {
        let own = format!("{}/{page}/", cluster.listing().gateways[0]);
        let browser = Browser::open(&format!("{own}?code=x&state=forged"));
        browser.sees("#refusal", "no sign-in that this tab has begun");
        // The issuer's own page for logging in is not under test.
        browser.run("navigation.onnavigate = (it) => { window.left = it.destination.url; it.preventDefault(); }");
        browser.click("#sign-on");
        eventually("it leaves", || browser.eval("'left' in window") == true);
        let back = issuer.authorize(browser.eval("left").as_str().unwrap());
        browser.run(&format!("navigation.onnavigate = null; location.assign({})", json!(back)));
        browser.sees("#sign-out", "Sign out ada");
        assert_eq!(browser.eval("location.search"), "");
        if page == "files" {
            browser.click("#entries a");
            browser.sees("#entries", "master");
        }
    }
}

#[test]
fn a_session_and_a_ban_outlast_the_ledger() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    db.back_up();
    let mut issuer = Issuer::start(&cluster);
    let token = |answer: reqwest::blocking::Response| {
        answer.json::<Value>().unwrap()["token"].as_str().unwrap().to_owned()
    };
    let first = token(issuer.sign_in(&cluster));
    let whoami = |token: &str, expected| {
        eventually("it is answered", || {
            let status = cluster
                .anonymous(Method::GET, "/v1/whoami")
                .bearer_auth(token)
                .send()
                .unwrap()
                .status();
            assert!(status == expected || status == 503, "{status}");
            status == expected
        })
    };
    let rebuild = || {
        cluster.kill(&cluster.names());
        db.restore();
        cluster.run("ledger rebuild --dir cluster").ok();
    };
    rebuild();
    whoami(&first, 200);

    // With the same groups as before, she needs no coordinator.
    cluster.kill(&["coordinator-0".into()]);
    let second = token(issuer.sign_in(&cluster));
    whoami(&second, 200);
    cluster.start(&["coordinator-0".into()]);

    cluster.operate("token revoke ada").ok();
    rebuild();
    [first, second].iter().for_each(|it| whoami(it, 401));
    assert_eq!(issuer.sign_in(&cluster).status(), 403);
}
