//! More than 2f shards are lost. Masters must come back when they are uploaded again, and uploads
//! that were under way must not be certified.

use std::{
    collections::BTreeMap,
    fs,
    io::{self, Write},
    process::Stdio,
    thread,
    time::{Duration, Instant},
};

use drill::clients::{
    Ask, PARTS, Reply, Wire, catalog_workload::BUCKET, part, put_name, read, upload,
};
use nix::{sys::signal::Signal, unistd::Pid};
use protocol::{catalog::SavedPart, report::NodeState};
use reqwest::Method;
use testkit::{
    history::{Answer, Blob, Body, Conditions, Effort, Manner, Outcome, Request, Span, operations},
    judge::{Promise, Verdict},
};

use super::eventually;
use crate::harness::{self, Judged, MAX_STALL, Running, assert_try_later, draw, signal, within};

also_on_red_stuff!(
    masters_that_were_lost_with_the_dead_come_back,
    masters_that_were_lost_with_wiped_disks_come_back
);

/// Once uploads work again, how long a part, or the verdict on an upload's parts, may be put off.
const PUT_OFF: Duration = Duration::from_secs(15);

/// How the cluster learns that the nodes' data has gone.
#[derive(Clone, Copy, PartialEq)]
enum Loss {
    /// They stay dead, and a change replaces them.
    Replaced,
    /// They return with empty disks, and no switch shows it.
    Emptied,
    /// Both, so that no node is dead any more.
    ReplacedAndEmptied,
}

fn lose_five_nodes(cluster: &Judged, loss: Loss) {
    let nodes = cluster.victims::<5>();
    cluster.wipe(&nodes);
    cluster.await_state(&nodes, NodeState::Dead);
    if loss != Loss::Emptied {
        cluster.replace(&nodes);
        cluster.run.advance(&["--supersede"]).unwrap();
    }
    if loss != Loss::Replaced {
        cluster.start(&nodes);
        eventually("they are back", || cluster.in_state(NodeState::Dead).is_empty());
    }
}

/// Each says whether it was answered with success.
const WAYS_TO_UPLOAD: [fn(&Judged, &Blob) -> bool; 4] = [
    |cluster, blob| cluster.once(upload(blob, Manner::Plain)).is_success(),
    |cluster, blob| cluster.once(put_name(&new_name(), blob)).is_success(),
    |cluster, blob| {
        cluster.run.block_on(cluster.run.clients.put_name_in_parts(&new_name(), blob, 5 << 20))
    },
    |cluster, blob| {
        let content = cluster.run.clients.catalog.content(blob);
        fs::write(cluster.path("master"), content.range(0..blob.size)).unwrap();
        let ran = cluster.run("put master");
        assert!(ran.code == 75 || ran.code == 0 && ran.stdout.trim() == blob.id, "{}", ran.stderr);
        ran.code == 0
    },
];

/// For the periods in which the judge promises nothing about time.
fn answer_within(limit: Duration, cluster: &Judged, request: Request) -> Answer {
    let answer = || Some(cluster.once(request.clone()).answer).filter(|it| !it.is_retryable());
    within(limit, "an answer", answer)
}

/// Successors can't be ready while they lack stripes that are lost. Nothing else is excused, so the
/// run is judged once before this period is on its record.
fn until_sent_again(cluster: &Judged, work: impl FnOnce()) {
    cluster.run.period(Conditions::Degraded, || {
        work();
        let verdict = Verdict::of(&cluster.driver.recorder.events(), MAX_STALL);
        // Nothing has been read back yet.
        let excused = [Promise::SuccessorsReady, Promise::ReadableAtEnd];
        assert!(verdict.broken().iter().all(|it| excused.contains(it)), "{verdict}");
    });
}

fn new_name() -> String {
    format!("{BUCKET}/master-{}", draw::any::<u32>())
}

fn read_through_every_gateway(cluster: &Judged, blob: &Blob) {
    for gateway in 0..3 {
        let reply = cluster.ask(Ask::new(Effort::Audit, read(blob)).via(gateway));
        assert!(reply.is_success(), "{reply:?}");
    }
}

fn masters_come_back(loss: Loss) {
    let cluster = Judged::up("");
    let sizes = [draw::among(8..400_000), 6 << 20, (32 << 20) + 1];
    let blobs: Vec<_> = sizes.repeat(3).into_iter().map(|size| cluster.blob(size)).collect();
    for (place, blob) in blobs.iter().enumerate() {
        assert!(WAYS_TO_UPLOAD[place / 3](&cluster, blob));
        read_through_every_gateway(&cluster, blob);
    }
    cluster.run.period(Conditions::DataLost, || {
        lose_five_nodes(&cluster, loss);
        assert!(!cluster.once(read(&blobs[8])).is_success(), "nothing was lost");
    });

    // By any way, whichever it first came by, while others read it. One success has to be enough.
    let browse = || {
        let blob = blobs[draw::among(0..blobs.len())].clone();
        cluster.once(Request::Read { span: Some(Span::Last(draw::among(1..70_000))), blob });
    };
    let first_way = draw::among(0..4);
    cluster.meanwhile(&[&browse, &browse, &browse], || {
        for (blob, way) in blobs.iter().zip(WAYS_TO_UPLOAD.iter().cycle().skip(first_way)) {
            cluster
                .run
                .period(Conditions::Degraded, || eventually("it is saved", || way(&cluster, blob)));
            read_through_every_gateway(&cluster, blob);
            cluster.must(Request::Certificate { blob: blob.clone() });
        }
    });
    cluster.come_clean();
    cluster.recover();
    cluster.audit(blobs.iter().map(read));
    let events = cluster.driver.recorder.events();
    for name in operations(&events).filter(|it| it.succeeded()).filter_map(|it| it.request.name()) {
        cluster.must(Request::ReadName { name: name.into() });
    }
    cluster.judge();
}

#[test]
fn masters_that_were_lost_with_the_dead_come_back() {
    masters_come_back(Loss::Replaced);
}

#[test]
fn masters_that_were_lost_with_wiped_disks_come_back() {
    masters_come_back(Loss::Emptied);
}

#[test]
fn masters_come_back_though_no_node_is_dead_any_more() {
    masters_come_back(Loss::ReplacedAndEmptied);
}

/// One upload loses all its parts, and one its middle. `lost_bytes` has the same with no change.
fn parts_are_asked_for_again(loss: Loss) {
    let cluster = Judged::up("");
    // A much smaller stripe doesn't fill its matrix, and may outlast the loss.
    let uploads = [(cluster.blob(15 << 20), &[1, 2, 3][..]), (cluster.blob(15 << 20), &[2])];
    let (source, name) = (cluster.blob(5 << 20), new_name());
    let send =
        |blob, numbers: &[u32]| numbers.iter().for_each(|&it| _ = cluster.must(part(blob, it)));
    cluster.must(put_name(&name, &source));
    uploads.iter().for_each(|(blob, lost)| send(blob, lost));

    cluster.run.period(Conditions::DataLost, || {
        lose_five_nodes(&cluster, loss);
        cluster.save(1000);
        assert!(cluster.status().margin_shards < 0);
        // A copy is put off, and changes nothing, whether or not its name has a sound object.
        let (taken, sound) = (new_name(), cluster.blob(2000));
        cluster.must(put_name(&taken, &sound));
        for (target, object) in [(new_name(), None), (taken, Some(sound))] {
            let (source, blob) = (name.clone(), source.clone());
            let copy = Request::CopyName { source, name: target.clone(), blob };
            assert_eq!(cluster.once(copy).answer.outcome, Outcome::Unavailable);
            let answer = answer_within(PUT_OFF, &cluster, Request::ReadName { name: target });
            match answer.body {
                Body::Bytes { blob, .. } => assert_eq!(Some(blob), object),
                _ => assert_eq!((answer.outcome, object), (Outcome::NotFound, None)),
            }
        }
        let hold = Request::Hold { blob: source.clone(), holder: "ann".into() };
        // It doesn't pass for saved, but it is held.
        within(PUT_OFF, "it is held, and called lost", || {
            let answer = cluster.once(hold.clone()).answer;
            assert_eq!(answer.outcome, Outcome::Unavailable);
            answer.detail.filter(|why| why.contains("it is held, but too few nodes have"))
        });
        let references = Request::References { blob: source.clone() };
        let references = answer_within(PUT_OFF, &cluster, references).body;
        assert!(
            matches!(&references, Body::References(it) if it.contains("ann")),
            "{references:?}"
        );
    });
    until_sent_again(&cluster, || {
        for (blob, lost) in &uploads {
            let kept: Vec<_> = (1..=PARTS).filter(|number| !lost.contains(number)).collect();
            send(blob, &kept);
            let complete = || cluster.once(upload(blob, Manner::Parts)).answer;
            let list = || cluster.once(Request::ListParts { blob: blob.clone() }).answer;
            if loss == Loss::Replaced {
                // The dead may yet return, so nothing may be certified, listed or called lost.
                for answer in (0..15).flat_map(|_| [complete(), list()]) {
                    assert_eq!(answer.outcome, Outcome::Unavailable);
                }
                (lost.len() == 3).then(|| cluster.must(Request::Abort { blob: blob.clone() }));
            } else {
                let verdict = answer_within(PUT_OFF, &cluster, upload(blob, Manner::Parts));
                assert_eq!(verdict.http.unwrap().status, 409);
                assert_eq!(
                    list().body,
                    Body::Parts(kept.iter().map(|&it| (it, 5 << 20)).collect())
                );
            }
            send(blob, lost);
            cluster.must(upload(blob, Manner::Parts));
        }
        cluster.must(upload(&source, Manner::Plain));
    });
    cluster.run.audit().unwrap();
    cluster.judge_as_it_is();
}

#[test]
fn parts_that_went_with_the_dead_are_put_off_until_they_are_sent_again() {
    parts_are_asked_for_again(Loss::Replaced);
}

#[test]
fn parts_are_asked_for_again_though_no_node_is_dead_any_more() {
    parts_are_asked_for_again(Loss::ReplacedAndEmptied);
}

/// An S3 upload in three parts.
struct Multipart<'a> {
    cluster: &'a Judged,
    blob: Blob,
    name: String,
    id: String,
    etags: BTreeMap<u64, String>,
}

impl Multipart<'_> {
    const PART: u64 = 5 << 20;

    fn begin(cluster: &Judged, blob: Blob) -> Multipart<'_> {
        let (name, id, etags) = (new_name(), String::new(), BTreeMap::new());
        let upload = Multipart { cluster, blob, name, id, etags };
        let begun = upload.insist(Wire::s3(Method::POST, &upload.name, &[("uploads", "")]));
        Multipart { id: begun.element("UploadId").unwrap().into(), ..upload }
    }

    fn ask(&self, wire: Wire) -> Reply {
        self.cluster.ask(Ask::other(wire, &[Outcome::Done, Outcome::Invalid]))
    }

    fn insist(&self, wire: Wire) -> Reply {
        within(PUT_OFF, "a success", || Some(self.ask(wire.clone())).filter(Reply::is_success))
    }

    fn wire(&self, method: Method) -> Wire {
        Wire::s3(method, &self.name, &[("uploadId", &self.id)])
    }

    fn send(&mut self, numbers: &[u64]) {
        let content = self.cluster.run.clients.catalog.content(&self.blob);
        for &number in numbers {
            let query = [("partNumber", &*number.to_string()), ("uploadId", &self.id)];
            let bytes = content.range((number - 1) * Self::PART..number * Self::PART);
            let reply = self.insist(Wire::s3(Method::PUT, &self.name, &query).bytes(bytes));
            self.etags.insert(number, reply.header("etag").unwrap());
        }
    }

    fn completion(&self) -> Wire {
        let part = |(number, etag)| {
            format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>")
        };
        let parts: String = self.etags.iter().map(part).collect();
        let body = format!("<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>");
        self.wire(Method::POST).bytes(body)
    }
}

/// The same through S3.
fn s3_parts_are_asked_for_again(loss: Loss) {
    let cluster = Judged::up("");
    let uploads = [(&[1, 2, 3][..], &[][..]), (&[2], &[1, 3])].map(|(lost, kept)| {
        let mut upload = Multipart::begin(&cluster, cluster.blob(3 * Multipart::PART));
        upload.send(lost);
        (upload, lost, kept)
    });
    cluster.run.period(Conditions::DataLost, || {
        lose_five_nodes(&cluster, loss);
        cluster.save(1000);
    });
    until_sent_again(&cluster, || {
        for (mut upload, lost, kept) in uploads {
            upload.send(kept);
            let complete = || upload.ask(upload.completion());
            if loss == Loss::Replaced {
                for reply in
                    (0..15).flat_map(|_| [complete(), upload.ask(upload.wire(Method::GET))])
                {
                    assert_eq!(reply.answer.outcome, Outcome::Unavailable);
                }
                if kept.is_empty() {
                    upload.insist(upload.wire(Method::DELETE));
                    upload = Multipart::begin(&cluster, upload.blob);
                }
            } else {
                let verdict = || Some(complete()).filter(|it| !it.answer.is_retryable());
                assert_eq!(
                    within(PUT_OFF, "a verdict", verdict).element("Code"),
                    Some("InvalidPart")
                );
                let listing = upload.insist(upload.wire(Method::GET)).text;
                let is_listed =
                    |it: &u64| listing.contains(&format!("<PartNumber>{it}</PartNumber>"));
                assert_eq!(Vec::from_iter((1..=3).filter(is_listed)), kept);
            }
            upload.send(lost);
            let completion = Ask::retried(put_name(&upload.name, &upload.blob));
            assert!(cluster.ask(completion.sent_as(upload.completion())).is_success());
        }
    });
    cluster.run.audit().unwrap();
    cluster.judge_as_it_is();
}

#[test]
fn s3_parts_that_went_with_the_dead_are_put_off_until_they_are_sent_again() {
    s3_parts_are_asked_for_again(Loss::Replaced);
}

#[test]
fn s3_parts_are_asked_for_again_though_no_node_is_dead_any_more() {
    s3_parts_are_asked_for_again(Loss::ReplacedAndEmptied);
}

/// Starts `put`, and freezes it once it has saved some of its parts.
fn freeze_a_put(cluster: &Judged, master: &harness::Blob) -> (Running, Pid) {
    fs::write(cluster.path("master"), master.bytes()).unwrap();
    let put = Running::of(cluster.command("put master").stdout(Stdio::piped()));
    let (pid, path) = (Pid::from_raw(put.0.id() as i32), format!("/v1/uploads/{}", master.id));
    // It runs only in short steps, so that it can't finish between two looks.
    eventually("a part is saved", || {
        signal(&[pid], Signal::SIGCONT);
        thread::sleep(Duration::from_millis(20));
        signal(&[pid], Signal::SIGSTOP);
        let listed = cluster.request(Method::GET, &path).send().unwrap();
        listed.json::<Vec<SavedPart>>().is_ok_and(|parts| !parts.is_empty())
    });
    assert_eq!(cluster.get(master).status(), 404);
    (put, pid)
}

/// A `put` is frozen and a plain upload is silent, each after some stripes were saved.
fn uploads_sleep_through(loss: Loss) {
    let cluster = Judged::up("");
    let [master, slow] = [200 << 20, 48 << 20].map(harness::Blob::random);
    let (body, mut editor) = io::pipe().unwrap();
    let silent = cluster.request(Method::PUT, "/v1/blobs").body(reqwest::blocking::Body::new(body));
    let (mut put, pid) = freeze_a_put(&cluster, &master);
    let written = || cluster.count("node", "sliver_written_bytes", "upload");
    let (before, bytes) = (written(), slow.bytes());
    let (early, late) = bytes.split_at(slow.len - 1);
    let silent = thread::spawn(|| silent.send().unwrap());
    editor.write_all(early).unwrap();
    eventually("a stripe is saved", || written() > before + (32 << 20));

    cluster.run.period(Conditions::DataLost, || {
        lose_five_nodes(&cluster, loss);
        cluster.save(1000);
    });
    editor.write_all(late).unwrap();
    drop(editor);
    assert_try_later(silent.join().unwrap());

    signal(&[pid], Signal::SIGCONT);
    let trickle = || {
        let began = Instant::now();
        cluster.save(100_000);
        assert!(began.elapsed() <= MAX_STALL);
        harness::pause(0.5);
    };
    let mut stdout = put.0.stdout.take().unwrap();
    let mut await_put =
        || cluster.meanwhile(&[&trickle], || io::read_to_string(&mut stdout).unwrap());
    // Successors can't be ready while they lack parts that are with the dead. Uploads still work.
    let mut id = if loss == Loss::Replaced {
        assert!(cluster.status().margin_shards < 0);
        cluster.run.period(Conditions::Degraded, await_put)
    } else {
        await_put()
    };
    let code = put.0.wait().unwrap().code();
    // The dead may yet return, so it may be put off until it is told to begin again.
    if loss == Loss::Replaced && code == Some(75) {
        let abort = || cluster.request(Method::DELETE, &format!("/v1/uploads/{}", master.id));
        within(PUT_OFF, "an abort", || abort().send().unwrap().error_for_status().ok());
        id = cluster.run("put master").ok();
    } else {
        assert_eq!(code, Some(0));
    }
    assert_eq!(id.trim(), master.id);
    cluster.put(&slow);
    cluster.read_back(&[master, slow]);
    cluster.run.audit().unwrap();
    cluster.judge_as_it_is();
}

#[test]
fn uploads_that_sleep_through_a_loss_are_not_certified_while_the_dead_are_away() {
    uploads_sleep_through(Loss::Replaced);
}

#[test]
fn uploads_that_sleep_through_a_loss_are_not_certified_though_no_node_is_dead_any_more() {
    uploads_sleep_through(Loss::ReplacedAndEmptied);
}

/// With over 2f shards away and the coordinators restarted, nobody can vouch for the ledger.
#[test]
fn only_a_command_to_trust_the_ledger_lets_uploads_work_again() {
    let cluster = Judged::up("");
    cluster.masters();
    cluster.start_load();
    let (away, coordinators) =
        (cluster.victims::<5>(), ["coordinator-0", "coordinator-1"].map(String::from));
    cluster.replace(&away);
    cluster.run.period(Conditions::Degraded, || {
        cluster.kill(&[&away[..], &coordinators].concat());
        cluster.start(&coordinators);
        cluster.await_state(&away, NodeState::Dead);
        cluster.ask(advance_in_vain());
        cluster.run.advance(&["--supersede", "--trust-ledger"]).unwrap();
        let request = upload(&cluster.blob(100_000), Manner::Plain);
        assert!(answer_within(Duration::from_secs(20), &cluster, request).is_success());
        cluster.start(&away);
    });
    // Stripes that seemed lost meanwhile hold no change up, so it may finish before they are healed.
    eventually("the change has finished, and every node is ready", || {
        let status = cluster.status();
        !status.changing && status.nodes.iter().all(|node| node.unready_slices == 0)
    });
    let gave_up_on = cluster.status().changes.pop().unwrap().gave_up_on;
    assert!(gave_up_on.iter().all(|it| away.contains(it)), "it finished without {gave_up_on:?}");
    cluster.judge();
}

/// It may only be put off.
pub fn advance_in_vain() -> Ask {
    let advance = Wire::native(Method::POST, "/v1/epoch/advance");
    Ask::other(advance.json(&serde_json::json!({"supersede": true})), &[])
}
