//! Requests that might harm one another: duplicates, copies, late calls, names that no database
//! takes.

use std::{
    slice::from_ref,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread::{self, sleep},
    time::Duration,
};

use base64::{Engine, prelude::BASE64_STANDARD};
use drill::{
    clients::{ADMIN, Ask, Reply, Wire, catalog_workload::BUCKET, part, put_name, read, upload},
    cluster::S3,
    faults::network::Firewall,
    now,
};
use md5::{Digest, Md5};
use rand::seq::IndexedRandom;
use reqwest::Method;
use serde_json::{Value, json};
use testkit::{
    fault::{Kind, Role},
    history::{
        Answer, Attempt, Blob, Body, Effort, Event, Manner, Operation, Outcome, Outcome::*, Request,
    },
};

use super::{eventually, wait_for};
use crate::harness::{Judged, draw, isolated, pause};

fn release(blob: &Blob) -> Request {
    Request::Release { blob: blob.clone(), holder: ADMIN.into() }
}

fn json_of(reply: &Reply) -> Value {
    serde_json::from_str(&reply.text).unwrap()
}

/// Downloads lie half read while their blobs are uploaded again. A leaver crashes, and a node that
/// stays returns empty.
#[test]
fn duplicates_meet_a_change() {
    let cluster = Judged::up("");
    let (long, short) = (cluster.blob((48 << 20) + 1), cluster.blob(200_000));
    let duplicate = |blob: &Blob| {
        cluster.must(upload(blob, Manner::Again));
        cluster.must(Request::Certificate { blob: blob.clone() });
        pause(0.6);
    };
    let by_name = || (cluster.must(put_name(&format!("{BUCKET}/same"), &long)), pause(0.6)).1;
    let slowly =
        || _ = cluster.ask(Ask { pauses: draw::among(2.0..8.0), ..Ask::once(read(&long)) });
    cluster.gently(|| {
        thread::scope(|scope| {
            [&long, &long, &short, &short].map(|it| _ = scope.spawn(|| duplicate(it)))
        });
        let [leaver, stayer] = cluster.victims();
        cluster.replace(from_ref(&leaver));
        let jobs: [&(dyn Fn() + Sync); 6] = [
            &|| duplicate(&long),
            &|| duplicate(&short),
            &by_name,
            &|| _ = cluster.must(read(&short)),
            &slowly,
            &slowly,
        ];
        let change = || {
            pause(2.0);
            cluster.during_a_change(|| {
                pause(1.0);
                cluster.kill(&[leaver]);
                cluster.heal(cluster.inject(&stayer, Kind::Wipe));
            });
            pause(4.0);
        };
        cluster.with_repair_taking(6, || cluster.meanwhile(&jobs, change));
    });
    cluster.judge();
}

/// Such a copy changes no name's value, so the history has to make sense without it.
#[test]
fn the_copy_of_an_object_onto_itself_undoes_no_put() {
    let (cluster, copied) = (Judged::up(""), AtomicBool::new(false));
    cluster.start_load();
    for round in 0..6 {
        let name = format!("{BUCKET}/itself-{round}");
        let wire = Wire::s3(Method::PUT, &name, &[]).header("x-amz-copy-source", &name);
        let wire =
            wire.header("x-amz-metadata-directive", "REPLACE").header("x-amz-meta-take", "2");
        let copy = || {
            for _ in 0..20 {
                let reply = cluster.ask(Ask::other(wire.clone(), &[Done, NotFound]));
                copied.fetch_or(reply.is_success(), Relaxed);
            }
        };
        cluster.meanwhile(&[&copy, &copy, &copy, &copy], || {
            for _ in 0..20 {
                cluster.once(match draw::among(0..5) == 0 {
                    true => Request::DeleteName { name: name.clone() },
                    false => put_name(&name, &cluster.blob(2000)),
                });
                pause(0.05);
                cluster.once(Request::ReadName { name: name.clone() });
            }
        });
    }
    assert!(copied.into_inner());
    cluster.judge();
}

/// PostgreSQL refuses a NUL in text. Each such request has to be turned away, while everybody else
/// is served.
#[test]
fn a_nul_in_a_name_harms_nobody() {
    let db = ledger::testing::Postgres::start();
    let cluster = Judged::up(&format!("--ledger {}", db.url()));
    let path = format!("/v1/blobs/{}", cluster.save(1000).id);
    let post = |path, body| Wire::native(Method::POST, path).json(&body);
    let mut nonsense = vec![
        Wire::native(Method::GET, "/v1/blobs?holder=%00"),
        Wire::native(Method::GET, "/v1/blobs?after=%00"),
        Wire::native(Method::DELETE, "/v1/tokens/%00"),
        post("/v1/tokens", json!({"name": "a\0", "role": "read"})),
        post("/v1/nodes/retire", json!({"names": ["node-0\0"]})),
        post("/v1/nodes/maintenance", json!({"names": ["\0"], "seconds": 1})),
        Wire::s3(Method::PUT, &format!("{BUCKET}/a\0"), &[]).bytes("a"),
    ];
    let drop_hold = |holder| Wire::native(Method::DELETE, &format!("{path}?holder={holder}"));
    nonsense.extend(["%00", "local%00", "%00local"].map(drop_hold));
    let list = |field| Wire::s3(Method::GET, BUCKET, &[("list-type", "2"), (field, "\0")]);
    nonsense.extend(["prefix", "start-after", "delimiter"].map(list));
    let ask = || {
        for wire in &nonsense {
            cluster.ask(Ask::other(wire.clone(), &[Done, Invalid, NotFound]));
        }
    };
    cluster.gently(|| cluster.meanwhile(&[&ask, &ask, &ask], || sleep(Duration::from_secs(6))));
    cluster.judge();
}

/// Carries out an operator's command, and returns whether that succeeded.
fn command(cluster: &Judged, setting: &str, value: Value, wire: Wire) -> bool {
    let request = Request::Set { setting: setting.into(), value: value.to_string() };
    cluster.ask(Ask::once(request).sent_as(wire)).is_success()
}

fn show(cluster: &Judged, setting: &str, path: &str, pick: impl Fn(Value) -> Value) {
    let ask = Ask::once(Request::Show { setting: setting.into() })
        .sent_as(Wire::native(Method::GET, path));
    let value = |reply: &Reply| Some(Body::Value(pick(json_of(reply)).to_string()));
    cluster.run.block_on(cluster.run.clients.ask_and(ask, value));
}

/// One coordinator gets its calls, or gives its answers, only after other calls have undone them.
#[test]
fn calls_that_arrive_late_undo_nothing() {
    if !isolated() {
        return;
    }
    let db = ledger::testing::Postgres::start();
    let cluster = &Judged::up(&format!("--ledger {}", db.url()));
    cluster.start_load();
    let number = |setting, method: Method, path, field: &str, base: u64| {
        for value in [base + draw::among(1..1000), base] {
            command(
                cluster,
                setting,
                value.into(),
                Wire::native(method.clone(), path).json(&json!({field: value})),
            );
        }
    };
    for (round, slow) in ["coordinator-0", "coordinator-1"].into_iter().cycle().take(4).enumerate()
    {
        let (blobs, token) = ([(); 12].map(|()| cluster.blob(5000)), format!("late-{round}"));
        let name = |blob: &Blob| format!("{BUCKET}/late-{}", blob.id);
        let mut pairs = vec![];
        for (place, blob) in blobs.iter().enumerate() {
            let unname = Request::DeleteName { name: name(blob) };
            let put = || put_name(&name(blob), &cluster.blob(5000));
            if place % 2 == 0 {
                cluster.must(upload(blob, Manner::Plain));
                cluster.must(put());
                pairs.extend([[release(blob), upload(blob, Manner::Plain)], [unname, put()]]);
            } else {
                pairs.extend([[upload(blob, Manner::Plain), release(blob)], [put(), unname]]);
            }
        }
        let fault = match round {
            0 => cluster.inject(slow, Kind::Freeze),
            1 => cluster.faults.inject_by(slow, Kind::OneWay, Firewall::deafen).unwrap(),
            _ => cluster.faults.inject_by(slow, Kind::OneWay, Firewall::mute).unwrap(),
        };
        thread::scope(|scope| {
            pairs.into_iter().for_each(|pair| _ = scope.spawn(|| pair.map(|it| cluster.once(it))));
            scope.spawn(|| {
                number("rate", Method::PUT, "/v1/repair-rate", "bytes_per_second", 20_000_000)
            });
            scope.spawn(|| {
                number("expiry", Method::PATCH, "/v1/retention", "abandon_seconds", 600_000)
            });
            let create = Wire::native(Method::POST, "/v1/tokens")
                .json(&json!({"name": token, "role": "read"}));
            if command(cluster, &token, true.into(), create) {
                command(
                    cluster,
                    &token,
                    false.into(),
                    Wire::native(Method::DELETE, &format!("/v1/tokens/{token}")),
                );
            }
        });
        cluster.heal(fault);
        // What TCP had been sending again in vain arrives within about as long as it was held up.
        for _ in 0..3 {
            sleep(Duration::from_millis(2500));
            show(cluster, "rate", "/v1/status", |status| status["repair_rate"].clone());
            show(cluster, "expiry", "/v1/retention", |retention| {
                retention["abandon_seconds"].clone()
            });
            show(cluster, &token, "/v1/tokens", |all| {
                all.as_array().unwrap().iter().any(|it| it["name"] == *token).into()
            });
            for blob in &blobs {
                cluster.once(Request::References { blob: blob.clone() });
                cluster.once(Request::ReadName { name: name(blob) });
            }
        }
    }
    cluster.judge();
}

/// Every gateway knows it well, and the coordinator that one may be listening to has gone deaf.
#[test]
fn a_revoked_token_and_its_s3_key_stop_working_everywhere() {
    if !isolated() {
        return;
    }
    let cluster = Judged::up("");
    cluster.start_load();
    let path = format!("/v1/blobs/{}", cluster.save(1000).id);
    for coordinator in cluster.listing().names(Role::Coordinator) {
        let name = format!("leaver-of-{coordinator}");
        let token = cluster.run(&format!("token create {name}")).ok();
        cluster.run.clients.add_holder(&name, token.trim(), None);
        let keys = Wire::native(Method::GET, "/v1/access-key").by(&name);
        let keys = json_of(&cluster.ask(Ask::other(keys, &[Done])));
        let [access_key, secret_key] =
            ["access_key", "secret_key"].map(|it| keys[it].as_str().unwrap().into());
        let keys = S3 { access_key, secret_key, ..cluster.listing().s3 };
        cluster.run.clients.add_holder(&name, token.trim(), Some(keys));
        let every_door_gives = |outcome: Outcome| {
            let doors = [
                Wire::native(Method::GET, &path),
                Wire::s3(Method::GET, BUCKET, &[("list-type", "2")]),
            ];
            for (wire, gateway) in doors.iter().cycle().zip([0, 0, 1, 1, 2, 2]) {
                let reply =
                    cluster.ask(Ask::other(wire.clone().by(&name), &[outcome]).via(gateway));
                assert!(outcome != Done || reply.is_success(), "{reply:?}");
            }
        };
        every_door_gives(Done);
        let fault = cluster.faults.inject_by(&coordinator, Kind::OneWay, Firewall::deafen).unwrap();
        let revoke = Ask::other(
            Wire::native(Method::DELETE, &format!("/v1/tokens/{name}")),
            &[Done, NotFound],
        );
        eventually("it is revoked", || !cluster.ask(revoke.clone()).answer.is_retryable());
        // The documents say "within seconds".
        sleep(Duration::from_secs(10));
        every_door_gives(Forbidden);
        cluster.heal(fault);
    }
    cluster.judge();
}

/// Records a request that is about many names as one operation on each.
fn record_for_each(
    cluster: &Judged,
    began: f64,
    names: &[String],
    each: impl Fn(String) -> (Request, Answer),
) {
    let ended = now();
    for (request, answer) in names.iter().cloned().map(each) {
        let attempts = vec![Attempt { gateway: "any".into(), began, ended, answer }];
        let operation =
            Operation { due: began, request, effort: Effort::Once, pauses: 0.0, attempts };
        cluster.driver.recorder.record(Event::Operation(operation));
    }
}

fn list_in_pages(cluster: &Judged, names: &[String], after_the_first: impl FnOnce()) {
    let page = |token: Option<&str>| {
        let mut query = vec![("list-type", "2"), ("prefix", "pages/"), ("max-keys", "7")];
        query.extend(token.map(|token| ("continuation-token", token)));
        let ask = Ask::other(Wire::s3(Method::GET, BUCKET, &query), &[Done]);
        wait_for("a page", || Some(cluster.ask(ask.clone())).filter(Reply::is_success))
    };
    let (began, mut pages) = (now(), vec![page(None)]);
    after_the_first();
    while let Some(token) = pages[pages.len() - 1].element("NextContinuationToken") {
        pages.push(page(Some(token)));
    }
    record_for_each(cluster, began, names, |name| {
        let entries = pages.iter().flat_map(|page| cluster.run.clients.catalog.listed(page, &name));
        let answer = Answer::new(Done, Body::Listed(entries.collect()));
        (Request::ListName { name }, answer)
    });
}

fn delete_in_a_batch(cluster: &Judged, names: &[String]) {
    let object =
        |name: &String| format!("<Object><Key>{}</Key></Object>", &name[BUCKET.len() + 1..]);
    let body = format!("<Delete>{}</Delete>", names.iter().map(object).collect::<String>());
    let wire = Wire::s3(Method::POST, BUCKET, &[("delete", "")]);
    let wire = wire.header("content-md5", BASE64_STANDARD.encode(Md5::digest(&body))).bytes(body);
    let (began, reply) = (now(), cluster.ask(Ask::other(wire, &[Done])));
    record_for_each(cluster, began, names, |name| {
        (Request::DeleteName { name }, reply.answer.clone())
    });
}

/// Each page is from any gateway, during a change, while names are deleted and a coordinator dies.
#[test]
fn a_listing_in_pages_skips_and_repeats_no_name() {
    let cluster = Judged::up("");
    cluster.start_load();
    let names: Vec<_> = (0..60).map(|number| format!("{BUCKET}/pages/{number}")).collect();
    names.iter().for_each(|name| _ = cluster.must(put_name(name, &cluster.blob(2000))));
    cluster.replace(&cluster.victims::<1>());
    cluster.during_a_change_held_up(|| {
        for coordinator in cluster.listing().names(Role::Coordinator) {
            list_in_pages(&cluster, &names, || cluster.kill(from_ref(&coordinator)));
            cluster.start(&[coordinator]);
            let doomed: Vec<_> = names.sample(&mut draw::dice(), 15).cloned().collect();
            list_in_pages(&cluster, &names, || delete_in_a_batch(&cluster, &doomed));
        }
    });
    list_in_pages(&cluster, &names, || ());
    cluster.judge();
}

/// Either may win, but a blob that is certified has to stay.
#[test]
fn completing_an_upload_races_its_expiry() {
    let cluster = Judged::up("");
    cluster.operate("retention --abandon-after 1s").ok();
    let upload_late = |seconds| {
        let blob = cluster.blob(50_001);
        // As `Other`, since the judge takes it that parts don't expire.
        for wire in [1, 2, 3].map(|number| cluster.run.clients.catalog.wire(&part(&blob, number))) {
            cluster.ask(Ask::other(wire, &[Done]));
        }
        sleep(Duration::from_secs_f64(seconds));
        cluster.once(upload(&blob, Manner::Parts)).is_success()
    };
    let saved = thread::scope(|scope| {
        let clients: Vec<_> =
            (0..48).map(|at| scope.spawn(move || upload_late(f64::from(at) / 12.0))).collect();
        clients.into_iter().filter_map(|client| client.join().unwrap().then_some(())).count()
    });
    assert!((1..48).contains(&saved), "{saved} were saved, so nothing raced");
    cluster.recover();
    sleep(Duration::from_secs(3));
    cluster.judge();
}
