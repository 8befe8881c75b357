//! A sound history, and one planted fault after another: each must break its promise and no other.

use super::{Promise::*, *};
use crate::{
    history::{
        Act, Answer, Attempt, Deed, Fault, Manner, Moment, Node, Operation, Request, Sample, Span,
    },
    schedule::{Kind, Role, Stage},
};

const SIZE: u64 = 100;
const PUT: Request = Request::Put(Manner::Plain);

fn sound() -> Vec<Event> {
    vec![
        Event::Ledger { coordinators: 2, locks: true },
        operation("a", PUT, 0.0, 1.0, saved("a")),
        operation("a", Request::ReadBack, 90.0, 91.0, whole()),
        Event::Verified { id: "a".into(), altered: false, accepted: true },
        Event::Verified { id: "a".into(), altered: true, accepted: false },
        Event::Fsck { blobs: 2, degraded: 0, unreadable: 0 },
        Event::Ended,
    ]
}

fn broken(events: &[Event]) -> Vec<Promise> {
    let mut verdict = Verdict::default();
    verdict.check(events, Duration::from_secs(10));
    verdict.promises.into_iter().filter(|it| !it.1.violations.is_empty()).map(|it| it.0).collect()
}

fn broken_by(planted: impl IntoIterator<Item = Event>) -> Vec<Promise> {
    let mut events = sound();
    events.splice(2..2, planted);
    broken(&events)
}

fn broken_by_answer(id: &str, request: Request, answer: Answer) -> Vec<Promise> {
    broken_by([operation(id, request, 2.0, 3.0, answer)])
}

/// As [`broken_by_answer`], when a second try at a whole read then succeeds.
fn broken_by_first_try(answer: Answer) -> Vec<Promise> {
    let attempts = vec![attempt(2.0, 3.0, answer), attempt(3.0, 4.0, whole())];
    let operation =
        Operation { due: 2.0, id: "a".into(), size: SIZE, request: Request::Get, attempts };
    broken_by([Event::Operation(operation)])
}

fn attempt(began: Moment, ended: Moment, answer: Answer) -> Attempt {
    Attempt { gateway: "g".into(), began, ended, answer }
}

fn operation(id: &str, request: Request, due: Moment, ended: Moment, answer: Answer) -> Event {
    let attempts = vec![attempt(due, ended, answer)];
    Event::Operation(Operation { due, id: id.into(), size: SIZE, request, attempts })
}

fn saved(id: &str) -> Answer {
    let subject = Some((id.into(), SIZE));
    Answer { status: Some(201), saved: subject.clone(), certified: subject, ..Answer::default() }
}

fn whole() -> Answer {
    Answer { status: Some(200), content_length: Some(SIZE), received: SIZE, ..Answer::default() }
}

fn refusal(status: u16) -> Answer {
    let content_type = Some("application/problem+json".into());
    Answer { status: Some(status), retry_after: status == 503, content_type, ..Answer::default() }
}

fn fault(name: &str, role: Role, kind: Kind, from: Moment, to: Moment) -> [Event; 2] {
    let (gateway, stage) = ((role == Role::Gateway).then(|| name.into()), Stage::Calm);
    let fault = Fault { at: from, name: name.into(), role, gateway, kind, stage, changing: false };
    [Event::Fault(fault), Event::Healed { at: to, name: name.into() }]
}

fn sample(at: Moment, epoch: u64, changing: bool, node: Option<(&str, usize)>) -> Event {
    let node = node.map(|(state, shards)| Node { name: "n".into(), state: state.into(), shards });
    let (bound_seconds, nodes) = (changing.then_some(20.0), node.into_iter().collect());
    Event::Status(Sample { asked: at, answered: at, epoch, changing, bound_seconds, nodes })
}

#[test]
fn a_sound_history_breaks_nothing() {
    assert_eq!(broken(&sound()), []);
}

#[test]
fn wrong_and_partial_bytes() {
    let get = |answer| broken_by_answer("a", Request::Get, answer);
    assert_eq!(get(Answer { first_wrong: Some(7), ..whole() }), [RightBytes]);
    assert_eq!(get(Answer { received: 50, content_length: Some(50), ..whole() }), [RightBytes]);
    assert_eq!(get(Answer { content_length: None, ..whole() }), [RightBytes]);

    let cut = Answer { received: 50, broken: Some("cut".into()), ..whole() };
    assert_eq!(broken_by_first_try(cut.clone()), []);
    assert_eq!(broken_by_first_try(Answer { first_wrong: Some(7), ..cut }), [RightBytes]);

    let tail = |range: &str| Answer {
        status: Some(206),
        content_length: Some(10),
        content_range: Some(range.into()),
        received: 10,
        ..Answer::default()
    };
    for span in [Span::Last(10), Span::From(90), Span::Between(90, 500)] {
        let range = |answer| broken_by_answer("a", Request::Range(span), answer);
        assert_eq!(range(tail("bytes 90-99/100")), []);
        assert_eq!(range(tail("bytes 0-9/100")), [RightBytes]);
        assert_eq!(range(whole()), [RightBytes]);
    }
}

#[test]
fn not_found_is_false_only_after_the_certificate() {
    assert_eq!(broken_by_answer("a", Request::Head, refusal(404)), [NoFalseNotFound]);
    assert_eq!(broken_by([operation("a", Request::Head, 0.5, 2.0, refusal(404))]), []);
    assert_eq!(broken_by_answer("absent", Request::Get, refusal(404)), []);
}

#[test]
fn blobs_from_nowhere() {
    assert_eq!(broken_by_answer("absent", Request::Get, whole()), [NothingInvented]);
    let misnamed = Request::Put(Manner::Misnamed);
    assert_eq!(broken_by_answer("b", misnamed, saved("b")), [NothingInvented]);
    assert_eq!(broken_by_answer("b", misnamed, refusal(400)), []);
}

#[test]
fn bad_certificates() {
    let of_another = Answer { certified: Some(("b".into(), SIZE)), ..saved("a") };
    assert_eq!(broken_by_answer("a", PUT, of_another.clone()), [CertificatesVerify]);
    assert_eq!(broken_by_answer("a", Request::Certificate, of_another), [CertificatesVerify]);
    for altered in [false, true] {
        let verified = Event::Verified { id: "a".into(), altered, accepted: altered };
        assert_eq!(broken_by([verified]), [CertificatesVerify]);
    }
}

#[test]
fn blobs_that_are_not_read_back() {
    assert_eq!(broken_by_answer("b", PUT, saved("b")), [ReadableAtEnd]);
    assert_eq!(broken(&sound()[..6]), [ReadableAtEnd]);
    assert_eq!(broken(&[Event::Ended]), [ReadableAtEnd]);
}

#[test]
fn errors_that_are_not_retryable() {
    assert_eq!(broken_by_first_try(refusal(503)), []);
    let bare = Answer { retry_after: false, ..refusal(503) };
    let plain = Answer { content_type: None, ..refusal(503) };
    for answer in [refusal(500), refusal(429), refusal(400), bare, plain] {
        assert_eq!(broken_by_first_try(answer), [OnlyRetryableErrors]);
    }
    assert_eq!(broken_by_answer("b", PUT, refusal(404)), [OnlyRetryableErrors]);
}

#[test]
fn a_stall_is_excused_only_by_its_gateway_or_the_whole_ledger() {
    let stalled = |faults: &[[Event; 2]]| {
        let stall = operation("a", PUT, 10.0, 25.0, saved("a"));
        broken_by(faults.concat().into_iter().chain([stall]))
    };
    let down = |name, role, kind| fault(name, role, kind, 10.0, 20.0);
    let killed = |name| down(name, Role::Coordinator, Kind::Kill);
    assert_eq!(stalled(&[]), [BoundedStalls]);
    assert_eq!(stalled(&[down("n", Role::Node, Kind::Freeze)]), [BoundedStalls]);
    assert_eq!(stalled(&[down("h", Role::Gateway, Kind::Freeze)]), [BoundedStalls]);
    assert_eq!(stalled(&[down("g", Role::Gateway, Kind::Clock)]), [BoundedStalls]);
    assert_eq!(stalled(&[fault("g", Role::Gateway, Kind::Freeze, 5.0, 14.0)]), [BoundedStalls]);
    assert_eq!(stalled(&[killed("c")]), [BoundedStalls]);
    assert_eq!(stalled(&[down("g", Role::Gateway, Kind::Freeze)]), []);
    assert_eq!(stalled(&[killed("c"), killed("d")]), []);
    assert_eq!(stalled(&[down("c", Role::Coordinator, Kind::Freeze)]), []);
    assert_eq!(broken_by_answer("b", PUT, refusal(503)), [BoundedStalls]);
}

#[test]
fn a_slow_upload_is_excused_only_while_it_is_sending() {
    let refused_until = |end: u8| {
        let refused = (2..end).map(|at| attempt(at.into(), f64::from(at) + 0.1, refusal(503)));
        let taken = attempt(end.into(), f64::from(end) + Manner::DAWDLE_SECONDS, saved("a"));
        let (request, attempts) = (Request::Put(Manner::Slow), refused.chain([taken]).collect());
        let operation = Operation { due: 2.0, id: "a".into(), size: SIZE, request, attempts };
        broken_by([Event::Operation(operation)])
    };
    assert_eq!(refused_until(10), []);
    assert_eq!(refused_until(20), [BoundedStalls]);
}

#[test]
fn s3_must_take_puts_for_as_long_as_the_load_runs() {
    let with_puts = |puts: &[(Moment, bool)], faults: &[Event]| {
        let put = |&(at, worked): &(Moment, bool)| {
            let act = if worked { Act::Wrote(Some(1)) } else { Act::MayWrite(Some(1)) };
            Event::Deed(Deed { place: "name".into(), began: at, ended: at, act })
        };
        let last_read = operation("b", Request::Range(Span::From(0)), 25.0, 26.0, refusal(404));
        let end = [last_read, Event::Settled { name: "name".into(), readable: true }];
        broken_by(puts.iter().map(put).chain(faults.to_vec()).chain(end))
    };
    assert_eq!(with_puts(&[(1.0, true), (9.0, true), (17.0, true)], &[]), []);
    assert_eq!(with_puts(&[(1.0, true), (9.0, true), (17.0, false)], &[]), [BoundedStalls]);
    let gap = [(1.0, true), (9.0, false), (17.0, true)];
    assert_eq!(with_puts(&gap, &fault("g", Role::Gateway, Kind::Kill, 2.0, 16.0)), [BoundedStalls]);
    assert_eq!(with_puts(&gap, &fault("g", Role::Gateway, Kind::Freeze, 2.0, 16.0)), []);
}

#[test]
fn a_change_that_overruns() {
    let running_until = |at| vec![sample(10.0, 2, true, None), sample(at, 2, true, None)];
    assert_eq!(broken_by(running_until(29.0)), []);
    assert_eq!(broken_by(running_until(31.0)), [ChangeWithinBound]);
    let planned = vec![Event::Planned { epoch: 2, bound_seconds: 15.0 }];
    assert_eq!(broken_by([planned, running_until(29.0)].concat()), [ChangeWithinBound]);
}

#[test]
fn a_node_that_retires_too_soon() {
    let after = |next| broken_by([sample(1.0, 1, false, Some(("retiring", 5))), next]);
    assert_eq!(after(sample(2.0, 2, false, Some(("retired", 0)))), []);
    assert_eq!(after(sample(2.0, 3, true, Some(("retired", 0)))), []);
    assert_eq!(after(sample(2.0, 2, true, Some(("retired", 0)))), [RetiredCanBeWiped]);
    assert_eq!(after(sample(2.0, 2, false, Some(("retired", 5)))), [RetiredCanBeWiped]);

    let left_over = |last_seen| {
        let retired = sample(3.0, 3, true, Some(("retired", 0)));
        broken_by([sample(1.0, 1, false, Some(("retiring", 5))), last_seen, retired])
    };
    assert_eq!(left_over(sample(2.0, 2, false, None)), []);
    assert_eq!(left_over(sample(2.0, 3, true, None)), [RetiredCanBeWiped]);
}

#[test]
fn damage_and_deaths() {
    for (blobs, degraded, unreadable) in [(1, 1, 0), (1, 0, 1), (0, 0, 0)] {
        assert_eq!(broken_by([Event::Fsck { blobs, degraded, unreadable }]), [FsckClean]);
    }
    assert_eq!(broken_by([Event::Died { at: 5.0, name: "n".into() }]), [NoProcessDies]);
}
