//! Every use of a date, while the clock of each kind of machine is stepped back and forward.

use std::{
    fs, thread,
    time::{Duration, SystemTime},
};

use base64::prelude::*;
use ledger::testing::Scratch;
use protocol::{
    clocks::ms_ahead,
    events::ListedEvent,
    fixity::Date,
    report::{Created, Status},
};
use reqwest::{Method, blocking::Client};
use serde_json::json;

use crate::{
    harness::{Cluster, SMALL, eventually, nodes, wait_for},
    undelete::boto3,
};

const HOUR: Duration = Duration::from_secs(3600);

/// As faketime takes it, and as `status` says it.
const STEPS: [(&str, &str); 2] = [("-5h", "5 h slow"), ("+30d", "30 days fast")];

/// It prints two links that expire at once. The second takes the gateway's detour.
const SET_UP: &str = "s3.create_bucket(Bucket='reels')
s3.create_bucket(Bucket='vault', ObjectLockEnabledForBucket=True)
rule = {'DefaultRetention': {'Mode': 'COMPLIANCE', 'Days': 1}}
s3.put_object_lock_configuration(Bucket='vault', ObjectLockConfiguration={'ObjectLockEnabled': 'Enabled', 'Rule': rule})
s3.put_object(Bucket='reels', Key='master')
for more in {}, {'ResponseContentDisposition': 'attachment'}:
    print(s3.generate_presigned_url('get_object', {'Bucket': 'reels', 'Key': 'master'} | more, ExpiresIn=1))";

/// Each object's date and the end of its lock, in hours from now.
const DATES: &str = "import time
for bucket in 'reels', 'vault':
    for it in s3.list_objects_v2(Bucket=bucket).get('Contents', []):
        head = s3.head_object(Bucket=bucket, Key=it['Key'])
        dates = filter(None, map(head.get, ['LastModified', 'ObjectLockRetainUntilDate']))
        print(*(round((date.timestamp() - time.time()) / 3600) for date in dates))";

/// A cluster in which each process has a clock of its own.
struct Rig {
    cluster: Cluster,
    http: Client,
    expired_links: String,
    expired_token: String,
    token_for_a_week: String,
}

fn assert_near(date: Date, expected: SystemTime) {
    assert!(ms_ahead(date.into(), expected).abs() < 1_800_000, "{date}");
}

fn step(cluster: &Cluster, name: &str, to: &str) {
    fs::write(cluster.path("clock"), to).unwrap();
    fs::rename(cluster.path("clock"), cluster.path(&format!("clock-{name}"))).unwrap();
}

fn restart(cluster: &Cluster, name: &str) {
    cluster.kill(&[name.into()]);
    start_with_its_clock(cluster, name);
}

fn start_with_its_clock(cluster: &Cluster, name: &str) {
    let mut start = cluster.command(&format!("local start --dir cluster {name}"));
    start.env("LD_PRELOAD", "/usr/$LIB/faketime/libfaketimeMT.so.1");
    start.env("FAKETIME_TIMESTAMP_FILE", cluster.path(&format!("clock-{name}")));
    start.env("FAKETIME_CACHE_DURATION", "1").env("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    assert!(start.status().unwrap().success());
}

impl Rig {
    fn new() -> Rig {
        let cluster = Cluster::up(&format!("{SMALL} --gateways 2 --coordinators 2"));
        cluster.use_gateway(0);
        let expired_links = boto3(&cluster, SET_UP);
        let token = |args| cluster.run(&format!("token create {args}")).ok().trim().to_owned();
        let token_for_a_week = token("ada --expires 7d");
        for name in cluster.names() {
            step(&cluster, &name, "+0");
            restart(&cluster, &name);
        }
        Rig {
            cluster,
            http: Client::new(),
            expired_links,
            expired_token: String::new(),
            token_for_a_week,
        }
    }

    /// Through the first gateway only.
    fn run(&self, args: &str) -> String {
        self.cluster.run(&format!("{args} --endpoint {}", self.cluster.listing().gateways[0])).ok()
    }

    fn warnings(&self, gateway: usize) -> String {
        let listing = self.cluster.listing();
        let url = format!("{}/v1/status", listing.gateways[gateway]);
        let ask = || self.http.get(&url).bearer_auth(&listing.token).send().ok()?.json().ok();
        let Status { warnings, .. } = wait_for("a status", ask);
        warnings.concat()
    }

    fn is_ready(&self, gateway: usize) -> bool {
        let url = format!("{}/readyz", self.cluster.listing().gateways[gateway]);
        self.http.get(url).send().unwrap().status() == 200
    }

    fn answer_to(&self, token: &str) -> u16 {
        let request = self.cluster.anonymous(Method::GET, "/v1/whoami").bearer_auth(token);
        request.send().unwrap().status().as_u16()
    }

    /// Sets these clocks wrong and all others right. A new token has expired just before.
    fn set_wrong(&mut self, names: &[&str], to: &str) {
        self.set_right();
        self.expired_token = self.run("token create gone --expires 1s").trim().into();
        eventually("it expires", || self.answer_to(&self.expired_token) == 401);
        names.iter().for_each(|name| step(&self.cluster, name, to));
    }

    fn set_right(&self) {
        self.cluster.names().iter().for_each(|name| step(&self.cluster, name, "+0"));
        eventually("no clock is named", || {
            !(self.warnings(0) + &self.warnings(1)).to_lowercase().contains("clocks")
        });
    }

    fn check_tokens_and_links(&self) {
        assert_eq!(self.answer_to(&self.expired_token), 401);
        let answer = |link| self.http.get(link).send().unwrap().status().as_u16();
        assert_eq!(Vec::from_iter(self.expired_links.lines().map(answer)), [403; 2]);
    }

    /// An overwrite has an event and can be undone, by its date.
    fn check_edits(&self, key: &str) {
        for body in ["good", "junk"] {
            fs::write(self.cluster.path(key), body).unwrap();
            self.run(&format!("put {key} --to s3://reels/"));
        }
        let events = self.run(&format!("events s3://reels/{key} --since 1h --json"));
        assert_eq!(events.lines().count(), 2, "{events}");
        for line in events.lines() {
            let listed: ListedEvent = serde_json::from_str(line).unwrap();
            assert_near(listed.event.at, SystemTime::now());
        }
        self.run(&format!("undelete s3://reels/{key} --since 1h --yes"));
        let events = self.run(&format!("events s3://reels/{key} --since 1h --json"));
        assert_eq!(events.lines().count(), 3, "{events}");
    }

    fn token_for_an_hour(&self, name: &str) -> reqwest::blocking::Response {
        let new = json!({"name": name, "role": "read", "expires_in_seconds": 3600});
        self.cluster.request(Method::POST, "/v1/tokens").json(&new).send().unwrap()
    }
}

#[test]
fn an_outvoted_clock_is_named_and_changes_nothing() {
    let mut rig = Rig::new();
    let machines = [
        &["gateway-0"][..],
        &["coordinator-0", "coordinator-1"],
        &["node-0"],
        &["gateway-0", "coordinator-0", "node-0"],
    ];
    let cases = machines.into_iter().flat_map(|machine| STEPS.map(|it| (machine, it)));
    for (nth, (machine, (to, words))) in cases.enumerate() {
        println!("{machine:?} at {to}");
        rig.set_wrong(machine, to);
        eventually("both gateways name each", || {
            [0, 1].iter().all(|&it| rig.warnings(it).matches(words).count() == machine.len())
        });
        rig.check_tokens_and_links();
        assert!(!(machine.contains(&"gateway-0") && rig.is_ready(0)));
        eventually("the other gateway is ready", || rig.is_ready(1));
        let key = format!("take-{nth}");
        rig.check_edits(&key);
        rig.run(&format!("put {key} --to s3://vault/"));
        let created = rig.run(&format!("token create {key} --expires 1h --json"));
        let created: Created = serde_json::from_str(&created).unwrap();
        assert_near(created.expires.unwrap(), SystemTime::now() + HOUR);
        assert_eq!(rig.answer_to(&rig.token_for_a_week), 200);
    }
    rig.set_right();
    assert_eq!(boto3(&rig.cluster, DATES), "0\n".repeat(9) + &"0 24\n".repeat(8));
}

#[test]
fn clocks_that_are_not_outvoted_revive_nothing_and_date_no_lock_or_expiry() {
    let mut rig = Rig::new();
    let sides = [
        &["gateway-0", "coordinator-0", "coordinator-1"][..],
        &["node-0", "node-1", "node-2", "node-3"],
    ];
    let cases = sides.into_iter().flat_map(|side| STEPS.map(|it| (side, it.0)));
    for (nth, (side, to)) in cases.enumerate() {
        println!("{side:?} at {to}");
        rig.set_wrong(side, to);
        eventually("status names the fewer machines, and says what follows", || {
            let said = rig.warnings(0);
            let named = said.matches(" fast)").count() + said.matches(" slow)").count();
            said.contains("Too few clocks agree") && named >= 3 && !said.contains("node node-")
        });
        rig.check_tokens_and_links();
        restart(&rig.cluster, "gateway-0");
        rig.check_tokens_and_links();
        let key = format!("take-{nth}");
        rig.check_edits(&key);
        eventually("both gateways are ready", || rig.is_ready(0) && rig.is_ready(1));
        let new = json!({"key": key, "id": blake3::hash(b"").to_string()}).to_string();
        let put = rig.cluster.request(Method::PUT, "/v1/buckets/vault/object");
        let put = put.header("shardtide-object", BASE64_STANDARD.encode(new));
        for answer in [put.body("").send().unwrap(), rig.token_for_an_hour(&key)] {
            assert_eq!(answer.status(), 503);
            assert!(answer.text().unwrap().contains("clocks disagree"));
        }
        // With each new token the ledger forgets those that have expired.
        rig.run(&format!("token create {key}"));
    }
    rig.set_right();
    assert_eq!(rig.answer_to(&rig.token_for_a_week), 200);
    assert_eq!(boto3(&rig.cluster, DATES), "0\n".repeat(5));
}

#[test]
fn an_operator_needs_no_nodes_date_and_is_told_that_graces_stand_still() {
    let cluster = Cluster::up(SMALL);
    let is_told = || cluster.status().warnings.concat().contains("Grace periods stand still");
    eventually("graces run", || !is_told());
    let editor = cluster.run("token create editor --expires 1h").ok();
    let admin = cluster.run("token create ops --role admin --expires 1h").ok();
    cluster.kill(&[nodes(0..4), vec!["gateway-0".into()]].concat());
    cluster.start(&["gateway-0".into()]);
    let secret = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    cluster.run(&format!("token create guest --expires 1h {secret}")).fails(1, "no expiry");
    cluster.run(&format!("token create rescue --role admin {secret}")).ok();
    let answer = |token: &str| {
        let request = cluster.anonymous(Method::GET, "/v1/status").bearer_auth(token.trim());
        request.send().unwrap().status().as_u16()
    };
    assert_eq!([answer(&admin), answer(&editor)], [200, 503]);
    eventually("status says so", is_told);
    cluster.start(&nodes(0..4));
    eventually("all is as before", || !is_told() && answer(&editor) == 200);
}

#[test]
fn one_machine_of_many_judges_no_expiry() {
    let cluster = Cluster::up(&format!("{SMALL} --dead-after 1h"));
    let sign = "import json
s3.create_bucket(Bucket='reels')
s3.put_object(Bucket='reels', Key='master')
link = s3.generate_presigned_url('get_object', {'Bucket': 'reels', 'Key': 'master'})
form = s3.generate_presigned_post('reels', 'posted')
print(json.dumps([link, form['url'], list(form['fields'].items())]))";
    let (link, url, fields): (String, String, Vec<(String, String)>) =
        serde_json::from_str(&boto3(&cluster, sign)).unwrap();
    let part = |name, value| {
        format!("--cut\r\nContent-Disposition: form-data; name=\"{name}\"\r\n\r\n{value}\r\n")
    };
    let fields = fields.iter().map(|(name, value)| part(name.as_str(), value.as_str()));
    let form = format!("{}{}--cut--\r\n", String::from_iter(fields), part("file", ""));
    let editor = cluster.run("token create editor --expires 1h").ok();
    let admin = cluster.run("token create ops --role admin --expires 1h").ok();
    let answers = || {
        let kind = "multipart/form-data; boundary=cut";
        let requests = [
            Client::new().get(&link),
            Client::new().post(&url).header("content-type", kind).body(form.clone()),
            cluster.anonymous(Method::GET, "/v1/whoami").bearer_auth(editor.trim()),
            cluster
                .anonymous(Method::DELETE, "/v1/buckets/reels/object?key=posted")
                .bearer_auth(admin.trim()),
        ];
        requests.map(|it| it.send().unwrap())
    };
    cluster.kill(&[nodes(1..4), vec!["gateway-0".into()]].concat());
    cluster.start(&["gateway-0".into()]);
    eventually("a token with no expiry gets in", || {
        cluster.request(Method::GET, "/v1/whoami").send().is_ok_and(|it| it.status() == 200)
    });
    for answer in answers() {
        let (status, said) = (answer.status(), answer.text().unwrap());
        assert!(status == 503 && said.contains("check the date"), "{status}: {said}");
    }
    cluster.start(&nodes(1..4));
    eventually("they all work", || answers().iter().all(|it| it.status().is_success()));
}

#[test]
fn an_outage_puts_no_date_out_of_undeletes_reach() {
    let db = Scratch::sqlite();
    let cluster = Cluster::up(&format!("{SMALL} --ledger {}", db.url()));
    cluster.run("retention --grace 1h").ok();
    let put = |body| format!("s3.put_object(Bucket='reels', Key='cut', Body='{body}')\n");
    boto3(&cluster, &format!("s3.create_bucket(Bucket='reels')\n{}", put("master")));
    // The grace of those two edits is over.
    db.execute("UPDATE events SET at_ms = at_ms - 2 * 3600 * 1000");
    // The reach has whole seconds.
    thread::sleep(Duration::from_secs(2));
    let before = Date::from(SystemTime::now());
    boto3(&cluster, &(put("bad") + &put("worse")));
    cluster.kill(&cluster.names());
    for name in cluster.names() {
        step(&cluster, &name, "+5h");
        start_with_its_clock(&cluster, &name);
    }
    let undelete = |since| cluster.operate(&format!("undelete s3://reels --yes --since {since}"));
    undelete(before.to_string()).ok();
    undelete("6h".into()).fails(1, "give at most --since");
    cluster.operate("get s3://reels/cut -o cut").ok();
    assert_eq!(fs::read_to_string(cluster.path("cut")).unwrap(), "master");
}
