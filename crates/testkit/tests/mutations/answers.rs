//! Answers that are wrong by themselves, and runs that end badly.

use testkit::{history::Outcome::*, judge::Promise::*};

use super::*;

fn with_http(mut answer: Answer, change: impl FnOnce(&mut Http)) -> Answer {
    change(answer.http.get_or_insert_default());
    answer
}

#[test]
fn wrong_and_partial_bytes() {
    let get = |answer| broken_by_answer(read("a"), answer);
    assert_eq!(get(bytes("a", SIZE, Some(7))), [RightBytes]);
    assert_eq!(get(bytes("a", 50, None)), [RightBytes]);
    assert_eq!(get(whole("b")), [RightBytes]);
    assert_eq!(get(done()), [RightBytes]);
    for length in [None, Some(50)] {
        assert_eq!(get(with_http(whole("a"), |it| it.content_length = length)), [RightBytes]);
    }
    assert_eq!(get(Answer { cut: true, ..bytes("a", 50, None) }), []);
    assert_eq!(get(Answer { cut: true, ..bytes("a", 50, Some(7)) }), [RightBytes]);
}

#[test]
fn wrong_ranges() {
    let tail = |range: &str| {
        with_http(bytes("a", 10, None), |it| {
            (it.status, it.content_length, it.content_range) = (206, Some(10), Some(range.into()));
        })
    };
    for span in [Span::Last(10), Span::From(90), Span::Between(90, 500)] {
        let get =
            |answer| broken_by_answer(Request::Read { blob: blob("a"), span: Some(span) }, answer);
        assert_eq!(get(tail("bytes 90-99/100")), []);
        assert_eq!(get(tail("bytes 0-9/100")), [RightBytes]);
        assert_eq!(get(whole("a")), [RightBytes]);
    }
}

#[test]
fn an_object_with_wrong_or_partial_bytes() {
    let get = |answer| {
        let read = once(4.0, 5.0, Request::ReadName { name: "n".into() }, answer);
        broken_by([once(2.0, 3.0, put_name("n", "a"), done()), read])
    };
    assert_eq!(get(whole("a")), []);
    assert_eq!(get(bytes("a", SIZE - 1, None)), [RightBytes]);
    assert_eq!(get(bytes("a", SIZE, Some(0))), [RightBytes]);
}

#[test]
fn not_found_is_false_only_after_the_certificate_and_gone_always() {
    let head = |began, outcome| {
        broken_by([once(began, 3.0, Request::Head { blob: blob("a") }, refusal(outcome))])
    };
    assert_eq!(head(2.0, NotFound), [NoFalseNotFound]);
    assert_eq!(head(2.0, Gone), [NoFalseNotFound]);
    assert_eq!(head(0.5, NotFound), []);
    assert_eq!(head(0.5, Gone), [NoFalseNotFound]);
    assert_eq!(broken_by_answer(read("absent"), refusal(NotFound)), []);
}

/// A restored ledger once denied a blob that its backup lacked, and the nodes then erased it.
#[test]
fn nothing_excuses_not_finding_a_blob_that_is_referenced() {
    let restored = period(2.0, 9.0, Conditions::LedgerBehind);
    let recovered = Event::Recovered { backup: -1.0, at: 9.0 };
    for at in [3.0, 10.0] {
        let asked = |outcome| {
            let lost = period(2.0, 20.0, Conditions::DataLost);
            let read = once(at, at + 1.0, read("a"), refusal(outcome));
            broken_by([restored.clone(), recovered.clone(), lost, read])
        };
        assert_eq!(asked(Unavailable), []);
        assert_eq!(asked(NotFound), [NoFalseNotFound]);
    }
}

#[test]
fn blobs_from_nowhere_and_doors_that_should_be_shut() {
    assert_eq!(broken_by_answer(read("absent"), whole("absent")), [NothingInvented]);
    assert_eq!(broken_by_answer(read("absent"), refusal(Gone)), [NothingInvented]);
    assert_eq!(broken_by([once(-2.0, -1.0, read("a"), whole("a"))]), [NothingInvented]);
    for manner in [Manner::Misnamed, Manner::Cut { chunked: true }] {
        assert_eq!(broken_by_answer(upload_as("b", manner), saved("b")), [NothingInvented]);
        assert_eq!(broken_by_answer(upload_as("b", manner), refusal(Invalid)), []);
        let refused_with = |status| {
            let answer = with_http(refusal(Invalid), |it| (it.status, it.s3) = (status, true));
            broken_by_answer(upload_as("b", manner), answer)
        };
        assert_eq!(refused_with(400), []);
        assert_eq!(refused_with(409), [OnlyRetryableErrors]);
    }
    let revoked = Request::Other { what: "a revoked token".into(), deserves: vec![Forbidden] };
    assert_eq!(broken_by_answer(revoked.clone(), refusal(Forbidden)), []);
    assert_eq!(broken_by_answer(revoked.clone(), refusal(Failed)), [OnlyRetryableErrors]);
    assert_eq!(broken_by_answer(revoked, done()), [NothingInvented]);
}

#[test]
fn bad_certificates() {
    let with = |saved: &str, certificate| {
        Answer::new(Done, Body::Certificate { saved: Some(blob(saved)), certificate })
    };
    assert_eq!(broken_by_answer(upload("a"), with("b", certificate("a"))), [CertificatesVerify]);
    for request in [upload("a"), Request::Certificate { blob: blob("a") }] {
        let given = |certificate| broken_by_answer(request.clone(), with("a", certificate));
        assert_eq!(given(certificate("b")), [CertificatesVerify]);
        assert_eq!(
            given(Certificate { stripe_bytes: 99, ..certificate("a") }),
            [CertificatesVerify]
        );
        let thin = Certificate { fewest_shards: 31, ..certificate("a") };
        assert_eq!(given(thin), [SavedOnlyWithAQuorum]);
        assert_eq!(broken_by_answer(request, done()), [CertificatesVerify]);
    }
    for altered in [false, true] {
        let verified = Event::Verified { id: "a".into(), altered, accepted: altered };
        assert_eq!(broken_by([verified]), [CertificatesVerify]);
    }
}

#[test]
fn not_even_a_recovery_excuses_a_thin_certificate() {
    let certificate = Certificate { fewest_shards: 31, ..certificate("a") };
    let thin = Answer::new(Done, Body::Certificate { saved: Some(blob("a")), certificate });
    let given = |request, at| {
        broken_by([Event::Recovered { backup: 1.2, at }, once(2.0, 3.0, request, thin.clone())])
    };
    assert_eq!(given(Request::Certificate { blob: blob("a") }, 1.5), [SavedOnlyWithAQuorum]);
    assert_eq!(given(Request::Certificate { blob: blob("a") }, 4.0), [SavedOnlyWithAQuorum]);
    assert_eq!(given(upload("a"), 1.5), [SavedOnlyWithAQuorum]);
}

#[test]
fn writes_that_should_have_been_refused() {
    let during = |conditions, request, answer| {
        let audit = op(Effort::Audit, read("b"), vec![attempt(90.0, 91.0, whole("b"))]);
        let again = once(20.0, 21.0, upload("b"), saved("b"));
        broken_by([period(2.0, 9.0, conditions), once(3.0, 4.0, request, answer), again, audit])
    };
    let hold = Request::Hold { blob: blob("a"), holder: "bob".into() };
    assert_eq!(during(Conditions::NoQuorum, upload("b"), saved("b")), [SavedOnlyWithAQuorum]);
    assert_eq!(during(Conditions::NoQuorum, upload("b"), refusal(Unavailable)), []);
    assert_eq!(during(Conditions::NoQuorum, hold.clone(), done()), []);
    assert_eq!(during(Conditions::LedgerBehind, upload("b"), saved("b")), [RestoredLedgerRefuses]);
    for request in [hold, Request::DeleteName { name: "n".into() }] {
        assert_eq!(during(Conditions::LedgerBehind, request, done()), [RestoredLedgerRefuses]);
    }
}

#[test]
fn errors_that_are_not_retryable() {
    let unavailable = with_http(refusal(Unavailable), |it| {
        (it.status, it.retry_after) = (503, true);
        it.content_type = Some("application/problem+json".into());
    });
    assert_eq!(broken_by_answer(read("a"), unavailable.clone()), []);
    let bare = with_http(unavailable.clone(), |it| it.retry_after = false);
    let plain = with_http(unavailable, |it| it.content_type = None);
    for answer in [refusal(Failed), refusal(Invalid), refusal(Forbidden), bare, plain] {
        assert_eq!(broken_by_answer(read("a"), answer), [OnlyRetryableErrors]);
    }
    for outcome in [NotFound, Gone, Invalid, Failed] {
        assert_eq!(broken_by_answer(upload("b"), refusal(outcome)), [OnlyRetryableErrors]);
    }
}

#[test]
fn a_part_loses_its_upload_only_to_a_ledger_that_goes_back_meanwhile() {
    let restored_at = |at| {
        let part = Request::Part { blob: blob("b"), number: 1, size: SIZE };
        broken_by([once(2.0, 3.0, part, refusal(NotFound)), Event::Recovered { backup: 1.5, at }])
    };
    assert_eq!((restored_at(2.5), restored_at(1.8)), (vec![], vec![OnlyRetryableErrors]));
}

#[test]
fn a_signature_is_too_old_only_for_a_gateway_whose_clock_is_wrong() {
    let refused = |name, until| {
        let put = once(5.0, 6.0, put_name("n", "a"), refusal(ClockSkew));
        broken_by([fault(name, Role::Gateway, Kind::Clock, 2.0, until), vec![put]].concat())
    };
    assert_eq!(refused("g", 9.0), []);
    assert_eq!(refused("g", 4.0), [OnlyRetryableErrors]);
    assert_eq!(refused("h", 9.0), [OnlyRetryableErrors]);
}

#[test]
fn blobs_and_ranges_that_are_not_read_back() {
    assert_eq!(broken_by_answer(upload("b"), saved("b")), [ReadableAtEnd]);
    assert_eq!(broken_by_answer(put_name("n", "b"), done()), [ReadableAtEnd]);
    assert_eq!(broken(&sound()[..6]), [ReadableAtEnd]);
    assert_eq!(broken(&[Event::Ended]), [ReadableAtEnd]);

    let lost =
        |to| [period(2.0, to, Conditions::DataLost), once(5.0, 6.0, upload("b"), saved("b"))];
    assert_eq!(broken_by(lost(9.0)), []);
    assert_eq!(broken_by(lost(4.0)), [ReadableAtEnd]);

    let range = Request::Read { blob: blob("a"), span: Some(Span::From(3)) };
    for request in [read("a"), range, Request::ReadName { name: "n".into() }] {
        let audit = op(Effort::Audit, request, vec![attempt(3.0, 4.0, refusal(Unavailable))]);
        assert_eq!(broken_by([period(2.0, 9.0, Conditions::Degraded), audit]), [ReadableAtEnd]);
    }
}

#[test]
fn a_recovery_may_forget_a_released_blob_but_not_one_that_was_held_again() {
    let hold = Request::Hold { blob: blob("b"), holder: "bob".into() };
    for outcome in [NotFound, Gone] {
        let released = [
            once(2.0, 3.0, upload("b"), saved("b")),
            once(4.0, 4.1, release("b"), done()),
            Event::Recovered { backup: 3.5, at: 9.0 },
            once(10.0, 11.0, read("b"), refusal(outcome)),
        ];
        assert_eq!(broken_by(released.clone()), []);
        let held = released.into_iter().chain([once(4.2, 4.3, hold.clone(), done())]);
        assert_eq!(broken_by(held), [NoFalseNotFound]);
    }
}

#[test]
fn a_recovery_may_bring_a_blob_back_only_if_its_backup_may_lack_the_deletion() {
    for (backup, at, broken) in
        [(5.0, 9.0, &[][..]), (7.5, 9.0, &[OnlyUnkeptBlobsGo]), (5.0, 5.5, &[OnlyUnkeptBlobsGo])]
    {
        let history = [
            once(2.0, 3.0, upload("b"), saved("b")),
            once(4.0, 4.1, release("b"), done()),
            once(6.0, 7.0, read("b"), refusal(Gone)),
            Event::Recovered { backup, at },
            once(10.0, 11.0, release("b"), done()),
        ];
        assert_eq!(broken_by(history), broken, "from {backup} at {at}");
    }
}

#[test]
fn a_blob_that_nothing_keeps_must_go() {
    let ends_as = |answer| {
        let audit = op(Effort::Audit, release("b"), vec![attempt(8.0, 9.0, answer)]);
        let released = once(4.0, 5.0, release("b"), done());
        broken_by([once(2.0, 3.0, upload("b"), saved("b")), released, audit])
    };
    assert_eq!(ends_as(refusal(Gone)), []);
    assert_eq!(ends_as(done()), [DroppedBlobsGo]);
    assert_eq!(ends_as(refusal(NotFound)), [NoFalseNotFound, OnlyUnkeptBlobsGo, DroppedBlobsGo]);
}

#[test]
fn damage_and_deaths() {
    for (blobs, degraded, unreadable) in [(1, 1, 0), (1, 0, 1), (0, 0, 0)] {
        assert_eq!(broken_by([Event::Fsck { blobs, degraded, unreadable }]), [FsckClean]);
    }
    let crash = Event::Crashed { name: "n".into(), how: "it panicked".into() };
    assert_eq!(broken_by([crash]), [NoProcessDies]);
}
