//! Stalls and refusals, and what does and doesn't excuse them.

use testkit::{history::Outcome::*, judge::Promise::*};

use super::*;

#[test]
fn a_stall_is_excused_only_by_its_gateway_or_the_whole_ledger() {
    for request in [upload("a"), Request::ReadName { name: "n".into() }] {
        let answer = if request == upload("a") { saved("a") } else { refusal(NotFound) };
        let stall = op(Effort::Retried, request, vec![attempt(10.0, 25.0, answer)]);
        let stalled =
            |faults: &[Vec<Event>]| broken_by([faults.concat(), vec![stall.clone()]].concat());
        let down = |name, role, kind| fault(name, role, kind, 10.0, 20.0);
        let killed = |name| down(name, Role::Coordinator, Kind::Kill);
        let frozen = |name| down(name, Role::Coordinator, Kind::Freeze);
        let out_of_reach =
            |name: &str| vec![Event::OutOfReach { from: 10.0, to: 20.0, gateway: name.into() }];
        for faults in [
            vec![],
            vec![down("n", Role::Node, Kind::Freeze)],
            vec![down("h", Role::Gateway, Kind::Freeze)],
            vec![down("g", Role::Gateway, Kind::Clock)],
            vec![down("g", Role::Gateway, Kind::BadLink)],
            vec![down("h", Role::Gateway, Kind::BadLink), out_of_reach("h")],
            vec![fault("g", Role::Gateway, Kind::Freeze, 5.0, 14.0)],
            vec![killed("c")],
            vec![frozen("c")],
            vec![killed("c"), down("c", Role::Coordinator, Kind::Partition)],
        ] {
            assert_eq!(stalled(&faults), [BoundedStalls], "{faults:?}");
        }
        assert_eq!(stalled(&[down("g", Role::Gateway, Kind::Freeze)]), []);
        assert_eq!(stalled(&[down("g", Role::Gateway, Kind::BadLink), out_of_reach("g")]), []);
        assert_eq!(stalled(&[killed("c"), killed("d")]), []);
        assert_eq!(stalled(&[frozen("c"), frozen("d")]), []);
        assert_eq!(stalled(&[vec![period(10.0, 20.0, Conditions::Degraded)]]), []);
    }
    let gave_up = op(Effort::Retried, upload("b"), vec![attempt(2.0, 3.0, refusal(Unavailable))]);
    assert_eq!(broken_by([gave_up]), [BoundedStalls]);
}

#[test]
fn a_slow_upload_is_excused_only_while_it_is_sending() {
    let refused_until = |end: u8| {
        let refused = |at| attempt(f64::from(at), f64::from(at) + 0.1, refusal(Unavailable));
        let taken = attempt(end.into(), f64::from(end) + 4.0, saved("a"));
        let (request, effort) = (upload_as("a", Manner::Slow), Effort::Retried);
        let attempts = (2..end).map(refused).chain([taken]).collect();
        broken_by([Event::Operation(Operation {
            due: 2.0,
            request,
            effort,
            pauses: 4.0,
            attempts,
        })])
    };
    assert_eq!(refused_until(10), []);
    assert_eq!(refused_until(20), [BoundedStalls]);
}

#[test]
fn some_puts_of_names_must_work() {
    let with_puts = |puts: &[(Moment, Outcome)], faults: Vec<Event>| {
        let put =
            |&(at, outcome): &(Moment, Outcome)| once(at, at, put_name("n", "a"), refusal(outcome));
        broken_by(puts.iter().map(put).chain(faults))
    };
    assert_eq!(with_puts(&[(1.0, Done), (9.0, Done), (17.0, Done)], vec![]), []);
    assert_eq!(
        with_puts(&[(1.0, Done), (9.0, NoAnswer), (17.0, NoAnswer)], vec![]),
        [BoundedStalls]
    );
    let gap = [(1.0, Done), (9.0, Unavailable), (17.0, Done)];
    assert_eq!(with_puts(&gap, fault("g", Role::Gateway, Kind::Kill, 2.0, 16.0)), [BoundedStalls]);
    assert_eq!(with_puts(&gap, fault("g", Role::Gateway, Kind::Freeze, 2.0, 16.0)), []);

    let retried = op(Effort::Retried, put_name("n", "a"), vec![attempt(8.0, 8.0, refusal(Done))]);
    assert_eq!(with_puts(&gap, vec![retried]), []);
    // A retried put takes only 8 s, but ends 17 s in which names were tried and none was put.
    let late = op(Effort::Retried, put_name("n", "a"), vec![attempt(10.0, 18.0, refusal(Done))]);
    let gap_to_the_end = [(1.0, Done), (9.0, Unavailable), (18.5, Done)];
    assert_eq!(with_puts(&gap_to_the_end, vec![late]), [BoundedStalls]);

    // A put whose condition isn't met shows nothing about saving.
    let condition = Condition::Nothing;
    let put = Request::PutName { name: "n".into(), blob: blob("a"), condition };
    assert_eq!(with_puts(&gap, vec![once(10.0, 10.0, put, refusal(Unmet))]), [BoundedStalls]);
}

#[test]
fn while_it_is_gentle_nothing_is_refused_or_slow_even_once() {
    let gently = |event| broken_by([period(2.0, 30.0, Conditions::Gentle), event]);
    for outcome in [Unavailable, NoAnswer, NotSent] {
        let attempts = vec![attempt(3.0, 4.0, refusal(outcome)), attempt(4.0, 5.0, saved("a"))];
        let retried = op(Effort::Retried, upload("a"), attempts);
        assert_eq!(broken_by([retried.clone()]), []);
        assert_eq!(gently(retried), [NothingRefused]);
    }
    let cut = Answer { cut: true, ..bytes("a", 5, None) };
    assert_eq!(gently(once(3.0, 4.0, read("a"), cut)), [NothingRefused]);
    assert_eq!(gently(once(3.0, 14.0, read("a"), whole("a"))), [BoundedStalls]);
    let nonsense = Request::Other { what: "a NUL".into(), deserves: vec![Invalid] };
    assert_eq!(gently(once(3.0, 4.0, nonsense, refusal(Unavailable))), [NothingRefused]);
}

#[test]
fn a_read_may_be_cut_as_its_blob_is_deleted_but_not_long_after() {
    let cut_at = |at: Moment| {
        broken_by([
            period(2.0, 30.0, Conditions::Gentle),
            once(2.0, 3.0, upload("b"), saved("b")),
            once(4.0, 5.0, release("b"), done()),
            once(at, at + 0.1, read("b"), Answer { cut: true, ..bytes("b", 5, None) }),
            once(at + 0.2, at + 0.3, read("b"), refusal(Gone)),
        ])
    };
    assert_eq!((cut_at(7.0), cut_at(20.0)), (vec![], vec![NothingRefused]));
}

#[test]
fn a_read_may_lose_a_race_only_to_a_write_that_overlaps_it_and_must_say_so() {
    let refused = |deleted_at, why: &str| {
        let answer = Answer { detail: Some(why.into()), ..refusal(Unavailable) };
        broken_by([
            period(2.0, 30.0, Conditions::Gentle),
            once(2.0, 3.0, put_name("n", "a"), done()),
            once(deleted_at, deleted_at + 1.0, Request::DeleteName { name: "n".into() }, done()),
            once(6.0, 7.0, Request::ReadName { name: "n".into() }, answer),
        ])
    };
    assert_eq!(refused(5.5, "the blob has been deleted"), []);
    assert_eq!(refused(4.0, "the blob has been deleted"), [NothingRefused]);
    assert_eq!(refused(5.5, "too few shards answer"), [NothingRefused]);
}
