//! Buckets, names, holds and tokens outlive the ledger.

use std::{collections::BTreeMap, fs, thread, time::SystemTime};

use ledger::testing::Scratch;
use protocol::{
    Memo,
    catalog::{BlobReferences, Bucket, CreateBucket, DeleteObjects, Expect},
    report::{BlobHealth, Forecast, NodeState},
};
use reqwest::Method;
use serde_json::Value;
use store::{OsDisk, Store};
use tempfile::TempDir;

use crate::harness::{Blob, Cluster, Ledger, SMALL, draw, eventually, nodes, shell, wait_for};

on_both_ledgers!(every_acknowledged_edit_stands_and_no_refused_one);

fn up(ledger: Ledger, flags: &str) -> (Scratch, Cluster) {
    let db = if matches!(ledger, Ledger::Sqlite) { Scratch::sqlite() } else { Scratch::postgres() };
    let cluster = Cluster::up(&format!("{SMALL} {flags} --ledger {}", db.url()));
    (db, cluster)
}

/// Gives the status and the body of the first answer that is not "try later".
fn s3(cluster: &Cluster, flags: &str, path: &str) -> (u16, String) {
    wait_for("S3 answers", || Some(s3_once(cluster, flags, path)).filter(|it| it.0 != 503))
}

fn s3_once(cluster: &Cluster, flags: &str, path: &str) -> (u16, String) {
    let endpoints = cluster.listing().s3.endpoints;
    let endpoint = &endpoints[draw::among(0..endpoints.len())];
    let curl = format!(
        "curl -s -w %{{http_code}} --aws-sigv4 aws:amz:us-east-1:s3 \
         -u $AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY -H x-amz-content-sha256:UNSIGNED-PAYLOAD \
         {flags} '{endpoint}/{path}'"
    );
    let mut body = shell(cluster, &curl);
    (body.split_off(body.len() - 3).parse().unwrap(), body)
}

fn put(cluster: &Cluster, flags: &str, path: &str) {
    assert_eq!(s3(cluster, &format!("-X PUT {flags}"), path).0, 200);
}

fn works(cluster: &Cluster, token: &str) -> bool {
    wait_for("the gateway answers", || {
        let request = cluster.anonymous(Method::GET, "/v1/retention").bearer_auth(token.trim());
        match request.send().unwrap().status().as_u16() {
            503 => None,
            status @ (200 | 401) => Some(status == 200),
            other => panic!("a token gets {other}"),
        }
    })
}

fn kill_all(cluster: &Cluster) {
    let mut names = cluster.names();
    names.retain(|name| cluster.process(name).is_alive());
    cluster.kill(&names);
}

/// So a test on both ledgers tries both ways.
fn restore_and_rebuild(db: &Scratch, cluster: &Cluster) {
    db.restore();
    let way = if matches!(db, Scratch::Postgres(_)) { "--scan" } else { "" };
    let command = format!("ledger rebuild --dir cluster --abandon-fragments --json {way}");
    let report: Value = cluster.run(&command).json();
    assert_eq!(report["lacks_edits"], false);
}

/// Read from a copy of its identity files, since the node is running.
pub fn memo_of(cluster: &Cluster, name: &str) -> Memo {
    let (data_dir, copy) = (cluster.process(name).data_dir, TempDir::new().unwrap());
    for file in ["identity-0", "identity-1"] {
        fs::copy(data_dir.join(file), copy.path().join(file)).unwrap();
    }
    Store::open(OsDisk::new(copy.path().to_owned()), name).unwrap().memo()
}

#[test]
fn names_and_revocations_that_are_newer_than_the_backup_outlast_a_restore() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    // `local up` may return a heartbeat before that. The second rebuild counts no node without one.
    eventually("every node has its memo", || {
        nodes(0..4).iter().all(|name| memo_of(&cluster, name) != Memo::default())
    });
    put(&cluster, "", "reels");
    put(&cluster, "-d rough", "reels/master");
    let leaked = cluster.run("token create leaked --role admin").ok();
    db.back_up();
    cluster.run("token revoke leaked").ok();
    put(&cluster, "-d final", "reels/master");
    put(&cluster, "-d short", "reels/trailer");

    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    assert_eq!(s3(&cluster, "", "reels/trailer"), (200, "short".into()));
    assert_eq!(s3(&cluster, "", "reels/master"), (200, "final".into()));
    assert!(!works(&cluster, &leaked));

    // A local rebuild grants this one again, if it may.
    cluster.run("token revoke local").ok();
    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    assert!(!works(&cluster, &cluster.listing().token));
}

#[test]
fn a_try_does_not_follow_its_retry_across_an_outage_or_a_rebuild() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    let script = concat!("python3 -B '", env!("CARGO_MANIFEST_DIR"), "/tests/s3/held_up.py'");
    db.back_up();
    shell(&cluster, &format!("{script} {}", cluster.process("coordinator-0").pid));
    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    put(&cluster, "-d short", "reels/trailer");
    shell(&cluster, script);
}

#[test]
fn an_answer_that_changed_nothing_covers_the_edits_that_were_never_answered() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    put(&cluster, "", "reels");
    put(&cluster, "-d rough", "reels/master");
    let leaked = cluster.run("token create leaked").ok();
    db.back_up();

    cluster.kill(&nodes(0..4));
    let keys = vec![("master".into(), Expect::Anything)];
    cluster.only_commit(DeleteObjects::of("reels".into(), keys));
    assert_eq!(s3_once(&cluster, "-X DELETE", "reels/master").0, 503);
    cluster.only_commit(CreateBucket(Bucket { name: "takes".into(), created: SystemTime::now() }));
    assert_eq!(s3_once(&cluster, "-X PUT", "takes").0, 503);
    let revocation = cluster.request(Method::DELETE, "/v1/tokens/leaked").send().unwrap();
    assert_eq!(revocation.status(), 503);
    assert!(!works(&cluster, &leaked), "it takes effect all the same");
    cluster.start(&nodes(0..4));
    let flags = format!("--secret-file cluster/secret --coordinators {}", cluster.coordinator());
    let direct = cluster.run(&format!("token create direct {flags}")).ok();
    assert_eq!(s3(&cluster, "-X PUT", "takes").0, 409);

    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    assert_eq!(s3(&cluster, "", "reels/master").0, 404);
    assert_eq!(s3(&cluster, "-I", "takes").0, 200);
    assert!(!works(&cluster, &leaked) && works(&cluster, &direct));
}

#[test]
fn a_token_that_a_restore_has_lost_is_neither_called_wrong_nor_replaced() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    db.back_up();
    let token = cluster.run("token create ed").ok();
    kill_all(&cluster);
    db.restore();
    cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
    // What an operator needs with no node up.
    cluster.operate("status").ok();
    cluster.operate("token list").ok();

    let request = cluster.anonymous(Method::GET, "/v1/whoami").bearer_auth(token.trim());
    let status = request.send().unwrap().status().as_u16();
    let grant = serde_json::json!({"name": "ed", "role": "read"});
    let again = cluster.request(Method::POST, "/v1/tokens").json(&grant).send().unwrap();
    assert_eq!(again.status(), 503);
    kill_all(&cluster);
    cluster.run("ledger rebuild --dir cluster").ok();
    assert_eq!((status, works(&cluster, &token)), (503, true));
    assert!(!works(&cluster, "wrong"));
}

#[test]
fn a_rebuild_recovers_what_two_copies_of_the_ledger_confirmed_after_different_switches() {
    two_copies_are_rebuilt_into_one([0, 0]);
}

/// The other's nodes then look as if they had missed a whole change.
#[test]
fn so_it_does_if_one_copy_has_made_more_changes() {
    two_copies_are_rebuilt_into_one([1, 0]);
}

/// Each copy has half of the nodes, and replaces the other half. Both lease the same stripe numbers.
fn two_copies_are_rebuilt_into_one(further_changes: [usize; 2]) {
    let (db, cluster) = up(Ledger::Sqlite, "");
    let mut blobs = vec![Blob::random(100_000)];
    cluster.put(&blobs[0]);
    put(&cluster, "", "reels");
    cluster.await_healed(&blobs);
    cluster.add(4);
    kill_all(&cluster);
    db.back_up();
    let halves = [[nodes(0..2), nodes(4..6)].concat(), [nodes(2..4), nodes(6..8)].concat()];
    for (side, other) in [(0, 1), (1, 0)] {
        db.restore();
        cluster.start(&["coordinator-0".into(), "gateway-0".into()]);
        cluster.start(&halves[side]);
        cluster.await_state(&halves[other], NodeState::Dead);
        // After a restart of everything, a node is due for replacement a little later than it is dead.
        eventually("they are due", || {
            cluster.operate("epoch plan").json::<Forecast>().leaving == halves[other][..2]
        });
        eventually("they are replaced", || {
            cluster.operate("epoch advance --supersede").ok();
            halves[other].iter().all(|name| cluster.node(name).unready_slices == 0)
        });
        cluster.await_finish();
        (0..further_changes[side]).for_each(|_| cluster.change());
        let blob = Blob::random(100_000);
        wait_for("it is saved", || {
            cluster.try_put(&blob).ok().filter(|it| it.status().is_success())
        });
        blobs.push(blob);
        put(&cluster, &format!("-d take-{side}"), &format!("reels/{side}"));
        kill_all(&cluster);
    }

    restore_and_rebuild(&db, &cluster);
    let all_is_there = || {
        cluster.read_back(&blobs);
        for side in 0..2 {
            assert_eq!(s3(&cluster, "", &format!("reels/{side}")), (200, format!("take-{side}")));
        }
    };
    all_is_there();
    cluster.await_finish();
    wait_for("fsck is clean", || {
        Some(cluster.fsck()).filter(|it| it.degraded + it.unreadable == 0)
    });
    cluster.kill(&nodes(0..1));
    all_is_there();
}

/// No node that a gateway gave the rows to is left, and the last change has only just finished.
#[test]
fn edits_outlast_the_nodes_that_first_stored_them() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    db.back_up();
    put(&cluster, "", "reels");
    put(&cluster, "-d final", "reels/master");
    cluster.replace(&nodes(0..4));
    cluster.change();
    cluster.await_state(&nodes(0..4), NodeState::Retired);
    cluster.wipe(&nodes(0..5));
    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    assert_eq!(s3(&cluster, "", "reels/master"), (200, "final".into()));
}

/// In each epoch one node's copy is lost unseen, and nothing else of it.
#[test]
fn a_change_mends_the_copies_that_have_rotted() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    db.back_up();
    put(&cluster, "", "reels");
    put(&cluster, "-d final", "reels/master");
    cluster.change();
    for name in nodes(0..4) {
        for file in ["edits-0", "marks"] {
            let path = cluster.process(&name).data_dir.join(file);
            fs::write(&path, vec![0; fs::metadata(&path).unwrap().len() as usize]).unwrap();
        }
        cluster.change();
    }
    kill_all(&cluster);
    restore_and_rebuild(&db, &cluster);
    assert_eq!(s3(&cluster, "", "reels/master"), (200, "final".into()));
}

/// One editor's own buckets, blob and tokens. Each has the states that it may be in: one, unless
/// an edit of it has got 503.
struct Editor<'a> {
    cluster: &'a Cluster,
    name: String,
    blob: Blob,
    /// The last key is in a bucket that comes and goes. A value is also the object's metadata.
    keys: [Vec<Option<String>>; 3],
    has_spare_bucket: Vec<bool>,
    is_held: Vec<bool>,
    tokens: BTreeMap<String, (String, Vec<bool>)>,
}

fn note<T>(states: &mut Vec<T>, status: u16, new: impl IntoIterator<Item = T>) {
    match status {
        200..300 => *states = Vec::from_iter(new),
        503 => states.extend(new),
        _ => assert!((400..500).contains(&status), "{status}"),
    }
}

fn between<'a>(text: &'a str, before: &str, after: &str) -> &'a str {
    text.split_once(before).expect(text).1.split_once(after).expect(text).0
}

impl Editor<'_> {
    fn new(cluster: &Cluster, number: usize) -> Editor<'_> {
        let (name, blob) = (format!("editor-{number}"), Blob::random(100));
        put(cluster, "", &name);
        cluster.put(&blob);
        let (keys, tokens) = ([(); 3].map(|()| vec![None]), BTreeMap::new());
        let (has_spare_bucket, is_held) = (vec![false], vec![true]);
        Editor { cluster, name, blob, keys, has_spare_bucket, is_held, tokens }
    }

    fn path(&self, key: usize) -> String {
        format!("{}{}/{key}", self.name, if key == 2 { "-spare" } else { "" })
    }

    fn edit(&mut self) {
        let (cluster, key, value) =
            (self.cluster, draw::among(0..3), draw::any::<u64>().to_string());
        let (path, metadata) = (self.path(key), format!("-H x-amz-meta-take:{value}"));
        let call = |flags: &str, path: &str| s3_once(cluster, flags, path);
        let native = |method, path: &str| cluster.request(method, path);
        match draw::among(0..10) {
            0..3 => {
                let conditions = ["", "-H 'if-none-match: *'", "-H 'if-match: \"0\"'"];
                let condition = conditions[draw::among(0..3)];
                let (status, _) = call(&format!("-X PUT -d {value} {metadata} {condition}"), &path);
                note(&mut self.keys[key], status, [Some(value)]);
            }
            3 => {
                let from = (key + 1) % 3;
                let copy = format!("-X PUT -H x-amz-copy-source:{}", self.path(from));
                let values = Vec::from_iter(self.keys[from].iter().flatten().cloned().map(Some));
                note(&mut self.keys[key], call(&copy, &path).0, values);
            }
            4 => note(&mut self.keys[key], call("-X DELETE", &path).0, [None]),
            5 => {
                let (200, begun) =
                    call(&format!("-X POST {metadata}"), &format!("{path}?uploads="))
                else {
                    return;
                };
                let id = between(&begun, "<UploadId>", "<");
                let part = format!("{path}?partNumber=1&uploadId={id}");
                let (200, head) = call(&format!("-i -X PUT -d {value}"), &part) else { return };
                let parts = format!(
                    "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>{}</ETag></Part>\
                     </CompleteMultipartUpload>",
                    between(&head, "etag: ", "\r"),
                );
                let (status, body) =
                    call(&format!("-d '{parts}'"), &format!("{path}?uploadId={id}"));
                let has_failed_late = status == 200 && !body.contains("<ETag>");
                note(
                    &mut self.keys[key],
                    if has_failed_late { 503 } else { status },
                    [Some(value)],
                );
            }
            6 => {
                let (make, bucket) = (draw::among(0..3) > 0, format!("{}-spare", self.name));
                let (status, _) = call(if make { "-X PUT" } else { "-X DELETE" }, &bucket);
                note(&mut self.has_spare_bucket, status, [make]);
            }
            7 => {
                let (hold, path) = (draw::any(), self.blob.path());
                let request = match hold {
                    true => native(Method::PUT, &format!("{path}/hold")),
                    false => native(Method::DELETE, &path),
                };
                note(&mut self.is_held, request.send().unwrap().status().as_u16(), [hold]);
            }
            8 => {
                let name = format!("{}-{value}", self.name);
                let grant = serde_json::json!({"name": name, "role": "read"});
                let answer = native(Method::POST, "/v1/tokens").json(&grant).send().unwrap();
                if answer.status() == 200 {
                    let token = answer.json::<Value>().unwrap()["token"].as_str().unwrap().into();
                    self.tokens.insert(name, (token, vec![true]));
                }
            }
            _ => {
                let Some((name, (_, works))) = self.tokens.iter_mut().nth(key) else { return };
                let answer = native(Method::DELETE, &format!("/v1/tokens/{name}")).send().unwrap();
                note(works, answer.status().as_u16(), [false]);
            }
        }
    }

    fn check(&self) {
        for (key, values) in self.keys.iter().enumerate() {
            let found = match s3(self.cluster, "-i", &self.path(key)) {
                (404, _) => None,
                (200, answer) => {
                    let value = between(&answer, "x-amz-meta-take: ", "\r");
                    assert!(answer.ends_with(&format!("\n{value}")), "{answer}");
                    Some(value.to_owned())
                }
                other => panic!("{other:?}"),
            };
            assert!(values.contains(&found), "{} is {found:?}, not {values:?}", self.path(key));
        }
        let (status, _) = s3(self.cluster, "-I", &format!("{}-spare", self.name));
        assert!(self.has_spare_bucket.contains(&(status == 200)), "a bucket gets {status}");
        let found: BlobReferences = self.cluster.operate(&format!("stat {}", self.blob.id)).json();
        assert!(self.is_held.contains(&found.holds.contains(&"local".into())), "{found:?}");
        for (name, (token, expected)) in &self.tokens {
            assert!(expected.contains(&works(self.cluster, token)), "{name}: {expected:?}");
        }
    }
}

fn every_acknowledged_edit_stands_and_no_refused_one(ledger: Ledger) {
    let (db, cluster) = up(ledger, "--gateways 2");
    let mut editors = Vec::from_iter((0..6).map(|number| Editor::new(&cluster, number)));
    let mut edit_during = |work: &dyn Fn()| {
        thread::scope(|scope| {
            for editor in &mut editors {
                scope.spawn(|| (0..25).for_each(|_| editor.edit()));
            }
            work();
        })
    };
    edit_during(&|| db.back_up());
    cluster.replace(&nodes(0..2));
    edit_during(&|| cluster.change());
    cluster.await_state(&nodes(0..2), NodeState::Retired);
    cluster.wipe(&nodes(0..2));
    edit_during(&|| {});
    kill_all(&cluster);
    let lost = cluster.process(&format!("node-{}", draw::among(2..6))).data_dir;
    fs::remove_dir_all(&lost).and_then(|()| fs::create_dir(&lost)).unwrap();

    restore_and_rebuild(&db, &cluster);
    thread::scope(|scope| editors.iter().for_each(|editor| _ = scope.spawn(|| editor.check())));
}

/// Three of four disks don't mount, and the operator gives up what can't be read without them.
#[test]
fn what_a_rebuild_gives_up_is_not_denied_and_comes_back_with_its_disks() {
    let (db, cluster) = up(Ledger::Sqlite, "");
    let [blob, again, deleted] = [0; 3].map(|_| Blob::random(100_000));
    [&blob, &again, &deleted].into_iter().for_each(|it| _ = cluster.put(it));
    put(&cluster, "", "reels");
    fs::write(cluster.path("master"), blob.bytes()).unwrap();
    put(&cluster, &format!("-T {}", cluster.path("master").display()), "reels/master");
    eventually("every node has all", || cluster.fsck().degraded == 0);
    db.back_up();
    let (old_token, disk) = (cluster.listing().token, |name: &String| cluster.path(name));
    for name in nodes(1..4) {
        cluster.snapshot(&name, &disk(&name));
    }
    cluster.wipe(&nodes(1..4));
    kill_all(&cluster);
    db.restore();
    let volumes = Vec::from_iter((0..16).map(|it| it.to_string())).join(",");
    let rebuild =
        format!("ledger rebuild --dir cluster --abandon-fragments --abandon-volumes {volumes}");
    cluster.run(&rebuild).fails(1, "--abandon-blobs");
    cluster.run(&format!("{rebuild} --abandon-blobs")).ok();
    // Only those disks may have had its revocation.
    assert!(!works(&cluster, &old_token) && works(&cluster, &cluster.listing().token));

    assert_eq!(cluster.status().lost_blobs.len(), 3);
    cluster.await_finish();
    assert_eq!((cluster.fsck().unreadable, cluster.status().margin_shards), (3, 1));
    assert_eq!(cluster.get(&blob).status(), 503);
    assert_eq!(s3_once(&cluster, "-I", "reels/master").0, 503);
    // `put` asks this before it sends a large file.
    let health = cluster.request(Method::GET, &format!("{}/health", again.path())).send().unwrap();
    assert!(!health.json::<BlobHealth>().unwrap().is_readable());
    cluster.put(&again);
    cluster.read_back(std::slice::from_ref(&again));
    cluster.run("retention --grace 0s").ok();
    cluster.run(&format!("rm --all {}", deleted.id)).ok();
    eventually("it is deleted", || cluster.get(&deleted).status() == 410);
    assert_eq!(cluster.status().lost_blobs.len(), 1);
    thread::sleep(2 * crate::harness::DEAD_AFTER);

    // With node 0's fragments, one of those disks is enough.
    cluster.swap_disk("node-1", &disk(&"node-1".into()));
    kill_all(&cluster);
    db.restore();
    cluster.run(&format!("{rebuild} --abandon-blobs")).ok();
    cluster.read_back(std::slice::from_ref(&blob));
    assert_eq!(s3(&cluster, "-o /dev/null", "reels/master").0, 200);
}
