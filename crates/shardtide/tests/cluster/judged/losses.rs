//! More than 2f shards are lost. Masters must come back when they are uploaded again, and uploads
//! that were under way must not be certified.

use std::fs;

use drill::clients::{
    Ask, PARTS, Reply, Wire, catalog_workload::BUCKET, part, put_name, read, upload,
};
use protocol::report::NodeState;
use reqwest::Method;
use testkit::history::{
    Blob, Body, Conditions, Effort, Manner, Outcome, Request, Span, operations,
};

use crate::harness::{Judged, eventually, wait_for};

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

fn new_name() -> String {
    format!("{BUCKET}/master-{}", rand::random::<u32>())
}

fn read_through_every_gateway(cluster: &Judged, blob: &Blob) {
    for gateway in 0..3 {
        let reply = cluster.ask(Ask::new(Effort::Audit, read(blob)).via(gateway));
        assert!(reply.is_success(), "{reply:?}");
    }
}

fn masters_come_back(loss: Loss) {
    let cluster = Judged::up("");
    let sizes = [rand::random_range(8..400_000), 6 << 20, (32 << 20) + 1];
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
        let blob = blobs[rand::random_range(0..blobs.len())].clone();
        cluster.once(Request::Read { span: Some(Span::Last(rand::random_range(1..70_000))), blob });
    };
    let first_way = rand::random_range(0..4);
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
        let copy = Request::CopyName { source: name, name: new_name(), blob: source.clone() };
        assert_eq!(cluster.once(copy).answer.outcome, Outcome::Unavailable);
        cluster.must(Request::Hold { blob: source.clone(), holder: "ann".into() });
    });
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
            let verdict =
                wait_for("a verdict", || Some(complete()).filter(|it| !it.is_retryable()));
            assert_eq!(verdict.http.unwrap().status, 409);
            assert_eq!(list().body, Body::Parts(kept.iter().map(|&it| (it, 5 << 20)).collect()));
        }
        send(blob, lost);
        cluster.must(upload(blob, Manner::Parts));
    }
    cluster.must(upload(&source, Manner::Plain));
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

/// The same through S3, for an upload that loses the first of its two parts.
fn s3_parts_are_asked_for_again(loss: Loss) {
    let cluster = Judged::up("");
    let (blob, name) = (cluster.blob(10 << 20), new_name());
    let content = cluster.run.clients.catalog.content(&blob);
    let parts = [0, 5 << 20].map(|start| content.range(start..start + (5 << 20)));
    let ask = |wire| cluster.ask(Ask::other(wire, &[Outcome::Done, Outcome::Invalid]));
    let begun = ask(Wire::s3(Method::POST, &name, &[("uploads", "")]));
    let id = ("uploadId", begun.element("UploadId").unwrap());
    let send = |number: usize| {
        let wire = Wire::s3(Method::PUT, &name, &[("partNumber", &number.to_string()), id]);
        let send =
            || Some(ask(wire.clone().bytes(parts[number - 1].clone()))).filter(Reply::is_success);
        let etag = wait_for("a part is saved", send).header("etag").unwrap();
        format!("<Part><PartNumber>{number}</PartNumber><ETag>{etag}</ETag></Part>")
    };
    let first = send(1);
    cluster.run.period(Conditions::DataLost, || lose_five_nodes(&cluster, loss));
    let body = format!("<CompleteMultipartUpload>{first}{}</CompleteMultipartUpload>", send(2));
    let complete = Wire::s3(Method::POST, &name, &[id]).bytes(body);
    let list = || ask(Wire::s3(Method::GET, &name, &[id]));
    if loss == Loss::Replaced {
        for reply in (0..15).flat_map(|_| [ask(complete.clone()), list()]) {
            assert_eq!(reply.answer.outcome, Outcome::Unavailable);
        }
    } else {
        let verdict = || Some(ask(complete.clone())).filter(|it| !it.answer.is_retryable());
        assert_eq!(wait_for("a verdict", verdict).element("Code"), Some("InvalidPart"));
        assert_eq!(list().element("PartNumber"), Some("2"));
    }
    send(1);
    assert!(cluster.ask(Ask::retried(put_name(&name, &blob)).sent_as(complete)).is_success());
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
        cluster.save(100_000);
        cluster.start(&away);
    });
    cluster.await_finish();
    cluster.judge();
}

/// It may only be put off.
pub fn advance_in_vain() -> Ask {
    let advance = Wire::native(Method::POST, "/v1/epoch/advance");
    Ask::other(advance.json(&serde_json::json!({"supersede": true})), &[])
}
