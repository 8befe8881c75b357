//! Mutation tests of the judge. Each starts from a history that keeps every promise and alters one
//! thing, which must break its promise and no other.

mod answers;
mod fleet;
mod order;
mod time;

use std::time::Duration;

use testkit::{
    fault::{Kind, Role},
    history::*,
    judge::{Promise, Verdict},
};

const SIZE: u64 = 100;

fn setup() -> Setup {
    Setup {
        shards: 40,
        tolerate: 8,
        coordinators: 2,
        dead_after: 2.0,
        grace: 1.0,
        notice: Some(5.0),
        auto_epoch: false,
    }
}

/// Blob `a` is saved at the start, and read back at the end.
fn sound() -> Vec<Event> {
    vec![
        Event::Began(setup()),
        once(0.0, 1.0, upload("a"), saved("a")),
        op(Effort::Audit, read("a"), vec![attempt(90.0, 91.0, whole("a"))]),
        Event::Verified { id: "a".into(), altered: false, accepted: true },
        Event::Verified { id: "a".into(), altered: true, accepted: false },
        Event::Fsck { blobs: 9, degraded: 0, unreadable: 0 },
        Event::Ended,
    ]
}

#[test]
fn a_bench_that_could_not_read_its_blobs_back_has_broken_a_promise() {
    let mut events = sound();
    assert_eq!(Verdict::of_answers(&events).broken(), []);
    let refused = Answer::new(Outcome::Unavailable, Body::Nothing);
    events[2] = op(Effort::Audit, read("a"), vec![attempt(90.0, 91.0, refused)]);
    assert_eq!(Verdict::of_answers(&events).broken(), [Promise::ReadableAtEnd]);
}

fn broken(events: &[Event]) -> Vec<Promise> {
    Verdict::of(events, Duration::from_secs(10)).broken()
}

fn broken_by(planted: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    broken(&[sound(), planted.into_iter().collect()].concat())
}

fn broken_by_answer(request: Request, answer: Answer) -> Vec<Promise> {
    broken_by([once(2.0, 3.0, request, answer)])
}

fn op(effort: Effort, request: Request, attempts: Vec<Attempt>) -> Event {
    Event::Operation(Operation { due: attempts[0].began, request, effort, pauses: 0.0, attempts })
}

fn once(began: Moment, ended: Moment, request: Request, answer: Answer) -> Event {
    op(Effort::Once, request, vec![attempt(began, ended, answer)])
}

fn attempt(began: Moment, ended: Moment, answer: Answer) -> Attempt {
    Attempt { gateway: "g".into(), began, ended, answer }
}

fn blob(id: &str) -> Blob {
    Blob { id: id.into(), size: SIZE }
}

fn upload_as(id: &str, manner: Manner) -> Request {
    Request::Upload { blob: blob(id), holder: "ann".into(), manner }
}

fn upload(id: &str) -> Request {
    upload_as(id, Manner::Plain)
}

fn read(id: &str) -> Request {
    Request::Read { blob: blob(id), span: None }
}

fn release(id: &str) -> Request {
    Request::Release { blob: blob(id), holder: "ann".into() }
}

fn put_name(name: &str, id: &str) -> Request {
    Request::PutName { name: name.into(), blob: blob(id), condition: Condition::Anything }
}

fn done() -> Answer {
    Answer::new(Outcome::Done, Body::Nothing)
}

fn certificate(id: &str) -> Certificate {
    Certificate { blob: blob(id), stripe_bytes: SIZE, fewest_shards: 32 }
}

fn saved(id: &str) -> Answer {
    Answer::new(
        Outcome::Done,
        Body::Certificate { saved: Some(blob(id)), certificate: certificate(id) },
    )
}

fn bytes(id: &str, received: u64, first_wrong: Option<u64>) -> Answer {
    let http = Http { status: 200, content_length: Some(SIZE), ..Http::default() };
    let body = Body::Bytes { blob: blob(id), received, first_wrong };
    Answer { http: Some(http), ..Answer::new(Outcome::Done, body) }
}

fn whole(id: &str) -> Answer {
    bytes(id, SIZE, None)
}

fn refusal(outcome: Outcome) -> Answer {
    Answer::new(outcome, Body::Nothing)
}

fn fault(name: &str, role: Role, kind: Kind, from: Moment, to: Moment) -> Vec<Event> {
    let fault = Event::Fault { at: from, name: name.into(), role, kind };
    vec![fault, Event::Healed { at: to, name: name.into(), kind }]
}

fn period(from: Moment, to: Moment, conditions: Conditions) -> Event {
    Event::Period { from, to, conditions }
}

#[test]
fn a_sound_history_breaks_nothing() {
    assert_eq!(broken(&sound()), []);
}
