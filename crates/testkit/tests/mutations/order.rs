//! Answers that could each be right, but not in any one order.

use testkit::{history::Outcome::*, judge::Promise::*};

use super::*;

type Row = (u8, u8, (Request, Answer));

/// Leaves out whether every blob was read back.
fn broken_by_rows(rows: Vec<Row>, more: &[Event]) -> Vec<Promise> {
    let event =
        |(began, ended, (request, answer)): Row| once(began.into(), ended.into(), request, answer);
    let mut broken = broken_by(rows.into_iter().map(event).chain(more.to_vec()));
    broken.retain(|promise| *promise != ReadableAtEnd);
    broken
}

#[track_caller]
fn each_breaks(promises: &[Promise], histories: Vec<Vec<Row>>) {
    for rows in histories {
        assert_eq!(broken_by_rows(rows.clone(), &[]), promises, "{rows:#?}");
    }
}

fn wrote(id: &str) -> (Request, Answer) {
    (put_name("n", id), done())
}

fn wrote_if(id: &str, condition: Condition, outcome: Outcome) -> (Request, Answer) {
    (Request::PutName { name: "n".into(), blob: blob(id), condition }, refusal(outcome))
}

fn deleted(name: &str) -> (Request, Answer) {
    (Request::DeleteName { name: name.into() }, done())
}

fn maybe((request, _): (Request, Answer)) -> (Request, Answer) {
    (request, refusal(Unavailable))
}

fn saw(id: &str) -> (Request, Answer) {
    (Request::ReadName { name: "n".into() }, whole(id))
}

fn saw_none() -> (Request, Answer) {
    (Request::ReadName { name: "n".into() }, refusal(NotFound))
}

fn listed(ids: &[&str]) -> (Request, Answer) {
    let blobs = ids.iter().map(|id| blob(id)).collect();
    (Request::ListName { name: "n".into() }, Answer::new(Done, Body::Listed(blobs)))
}

#[test]
fn a_completion_is_refused_only_while_its_name_has_other_bytes_that_may_have_begun_later() {
    let refused = || (6, 7, wrote_if("y", Condition::NotSuperseded(2.0), Invalid));
    each_breaks(&[], vec![vec![(3, 4, wrote("x")), refused()]]);
    for rows in [
        vec![(0, 1, wrote("x")), refused()],
        vec![(3, 4, wrote("y")), refused()],
        vec![(2, 3, wrote("x")), (4, 5, deleted("n")), refused()],
        vec![(3, 4, wrote("x")), (6, 7, wrote_if("y", Condition::Anything, Invalid))],
    ] {
        assert!(!broken_by_rows(rows.clone(), &[]).is_empty(), "{rows:#?}");
    }
}

#[test]
fn a_completion_goes_before_no_write_that_ended_before_its_upload_began() {
    let completed = || (6, 7, wrote_if("y", Condition::NotSuperseded(2.0), Done));
    each_breaks(&[], vec![vec![(3, 4, wrote("x")), completed(), (8, 9, saw("x"))]]);
    let lost = vec![(0, 1, wrote("x")), completed(), (8, 9, saw("x"))];
    let early = vec![(3, 4, wrote("x")), (4, 5, saw("y")), completed()];
    let under_a_deletion =
        vec![(2, 3, wrote("x")), (4, 5, deleted("n")), completed(), (8, 9, saw_none())];
    each_breaks(&[NamesAreLinearizable], vec![lost, early, under_a_deletion]);
}

#[test]
fn a_slow_put_is_refused_only_while_its_name_has_what_a_conditional_one_wrote() {
    let refused = |began| (began, 7, wrote_if("y", Condition::Anything, Invalid));
    let conditional = || (3, 4, wrote_if("x", Condition::Nothing, Done));
    each_breaks(&[], vec![vec![conditional(), refused(2)]]);
    for rows in [vec![(3, 4, wrote("x")), refused(2)], vec![conditional(), refused(5)]] {
        assert!(!broken_by_rows(rows.clone(), &[]).is_empty(), "{rows:#?}");
    }
}

#[test]
fn only_a_plain_put_that_shows_during_its_upload_excuses_a_completion_that_never_does() {
    let (x, completed) =
        (|| (0, 1, wrote("x")), || (4, 5, wrote_if("y", Condition::NotSuperseded(2.0), Done)));
    let swapped = wrote_if("z", Condition::Blob(blob("x")), Done);
    let histories = vec![
        vec![x(), completed(), (6, 7, saw("x")), (8, 9, wrote("z"))],
        vec![x(), (3, 4, maybe(wrote("z"))), completed(), (6, 7, saw("x"))],
        vec![x(), (3, 3, swapped), completed(), (6, 7, saw("z"))],
    ];
    each_breaks(&[NamesAreLinearizable], histories);
}

#[test]
fn a_fault_of_its_rivals_gateway_excuses_a_slow_puts_refusal_only_if_it_was_recent() {
    let rows = || vec![(43, 44, wrote("x")), (42, 47, wrote_if("y", Condition::Anything, Invalid))];
    for (at, is_excused) in [(10.0, false), (40.0, true), (60.0, false)] {
        let fault = fault("g", Role::Gateway, Kind::Freeze, at, at + 1.0);
        assert_eq!(!broken_by_rows(rows(), &fault).contains(&OnlyRetryableErrors), is_excused);
    }
}

#[test]
fn a_slow_put_with_no_rival_brings_its_blob_back_only_with_its_name() {
    let was_gone = [(0, 1, held()), (1, 1, released()), (3, 3, gone())];
    let unnamed = [(4, 7, wrote("x")), (5, 6, kept_by(&[]))];
    each_breaks(&[OnlyUnkeptBlobsGo], vec![[&was_gone[..], &unnamed].concat()]);
}

#[test]
fn lost_stale_invented_and_undeleted_names() {
    let x = || (0, 1, wrote("x"));
    let histories = vec![
        vec![x(), (2, 3, saw_none())],
        vec![x(), (2, 3, wrote("y")), (4, 5, saw("x"))],
        vec![x(), (2, 3, deleted("n")), (4, 5, saw("x"))],
        vec![x(), (2, 9, maybe(wrote("y"))), (3, 4, saw("y")), (5, 6, saw("x"))],
        vec![(0, 1, saw("x")), (2, 3, wrote("x"))],
        vec![(0, 1, maybe(wrote("x"))), (2, 3, saw("x")), (4, 5, wrote("y")), (6, 7, saw("x"))],
        vec![
            (0, 9, wrote("x")),
            (0, 9, wrote("y")),
            (1, 2, saw("x")),
            (3, 4, saw("y")),
            (5, 6, saw("x")),
        ],
        // A listing that is stale, skips the name, or repeats it.
        vec![x(), (2, 3, wrote("y")), (4, 5, listed(&["x"]))],
        vec![x(), (2, 3, listed(&[]))],
        vec![x(), (2, 3, listed(&["x", "x"]))],
        // An unanswered deletion takes effect once at most.
        vec![
            x(),
            (2, 3, maybe(deleted("n"))),
            (4, 5, saw_none()),
            (6, 7, wrote("y")),
            (8, 9, saw_none()),
        ],
        // Conditions.
        vec![x(), (2, 3, wrote_if("y", Condition::Nothing, Done))],
        vec![x(), (2, 3, wrote_if("y", Condition::Blob(blob("z")), Done))],
        vec![x(), (2, 3, wrote_if("y", Condition::Blob(blob("x")), Unmet))],
        vec![x(), (2, 3, wrote_if("y", Condition::Anything, Unmet))],
    ];
    each_breaks(&[NamesAreLinearizable], histories);
}

#[test]
fn overlapping_and_unanswered_writes_may_fall_either_way() {
    let histories = vec![
        vec![(0, 3, wrote("x")), (1, 2, saw_none()), (1, 2, saw("x"))],
        vec![(0, 1, maybe(wrote("x"))), (2, 3, wrote("y")), (4, 5, saw("y")), (6, 7, saw("x"))],
        vec![(0, 1, wrote("x")), (4, 5, wrote("y")), (6, 7, maybe(wrote("x"))), (8, 9, saw("x"))],
        vec![
            (0, 1, wrote("x")),
            (2, 3, wrote_if("y", Condition::Nothing, Unmet)),
            (4, 5, listed(&["x"])),
        ],
    ];
    each_breaks(&[], histories);
}

#[test]
fn a_recovery_may_forget_only_writes_that_were_never_acknowledged() {
    let around = |rows, at| broken_by_rows(rows, &[Event::Recovered { backup: 0.5, at }]);
    let (x, unsure) = (|| (0, 1, wrote("x")), || (2, 3, maybe(wrote("y"))));
    for at in [5.5, 10.0] {
        let unsound = [
            vec![x(), (8, 9, saw_none())],
            vec![x(), (2, 3, wrote("y")), (8, 9, saw("x"))],
            vec![x(), (2, 3, deleted("n")), (8, 9, saw("x"))],
            vec![x(), unsure(), (8, 9, saw_none())],
            vec![x(), unsure(), (6, 7, saw("y")), (8, 9, saw("x"))],
            vec![
                x(),
                unsure(),
                (4, 5, wrote_if("z", Condition::Blob(blob("y")), Done)),
                (8, 9, saw("y")),
            ],
        ];
        unsound.into_iter().for_each(|rows| assert_eq!(around(rows, at), [NamesAreLinearizable]));
    }
    let undone = || vec![x(), unsure(), (4, 5, saw("y")), (8, 9, saw("x"))];
    assert_eq!(
        (around(undone(), 5.5), around(undone(), 10.0)),
        (vec![], vec![NamesAreLinearizable])
    );
}

fn held() -> (Request, Answer) {
    (upload("x"), saved("x"))
}

fn released() -> (Request, Answer) {
    (release("x"), done())
}

fn gone() -> (Request, Answer) {
    (read("x"), refusal(Gone))
}

fn kept_by(references: &[&str]) -> (Request, Answer) {
    let references = references.iter().map(|it| it.to_string()).collect();
    (Request::References { blob: blob("x") }, Answer::new(Done, Body::References(references)))
}

fn copied() -> (Request, Answer) {
    (Request::CopyName { source: "n".into(), name: "m".into(), blob: blob("x") }, done())
}

fn restored() -> (Request, Answer) {
    (Request::Hold { blob: blob("x"), holder: "bob".into() }, done())
}

#[test]
fn blobs_that_go_while_they_are_kept() {
    let (hold, drop) = (|| (0, 1, held()), || (2, 3, released()));
    let histories = vec![
        vec![hold(), (0, 1, wrote("x")), drop(), (8, 9, gone())],
        // Within the grace period, of a second.
        vec![hold(), (2, 2, released()), (2, 2, gone())],
        // A revival, and a hold, that race deletion.
        vec![hold(), drop(), (4, 5, held()), (8, 9, gone())],
        vec![hold(), drop(), (4, 5, restored()), (8, 9, gone())],
        vec![hold(), drop(), (4, 5, gone()), (6, 7, restored())],
        // A late copy of a call that was answered.
        vec![hold(), drop(), (4, 5, kept_by(&["ann"]))],
        vec![hold(), drop(), (4, 5, held()), (6, 7, kept_by(&[]))],
        // A copy that is its only reference, and one of a source that had gone.
        vec![(0, 1, wrote("x")), (2, 3, copied()), (4, 5, deleted("n")), (8, 9, gone())],
        vec![(0, 1, wrote("x")), (2, 3, deleted("n")), (4, 5, copied())],
        vec![(0, 1, wrote("x")), (2, 9, copied()), (3, 4, deleted("n")), (5, 6, gone())],
    ];
    each_breaks(&[OnlyUnkeptBlobsGo], histories);
}

#[test]
fn blobs_that_go_and_come_back_as_they_may() {
    let histories = vec![
        vec![
            (0, 1, held()),
            (2, 3, released()),
            (4, 5, gone()),
            (6, 7, held()),
            (8, 9, kept_by(&["ann"])),
        ],
        vec![(0, 1, held()), (2, 3, maybe(released())), (4, 5, held()), (8, 9, gone())],
        vec![(0, 1, wrote("x")), (2, 3, wrote("y")), (8, 9, gone())],
        // A copy finds its source, and writes its name after both have been deleted.
        vec![
            (0, 1, wrote("x")),
            (2, 7, copied()),
            (3, 4, deleted("n")),
            (5, 6, deleted("m")),
            (8, 9, kept_by(&["m"])),
        ],
    ];
    each_breaks(&[], histories);
}

#[test]
fn parts_that_are_forgotten_or_outlive_an_abort() {
    let part = |number| (Request::Part { blob: blob("x"), number, size: 50 }, done());
    let abort = || (Request::Abort { blob: blob("x") }, done());
    let lists = |numbers: &[u32]| {
        let parts = numbers.iter().map(|&number| (number, 50)).collect();
        (Request::ListParts { blob: blob("x") }, Answer::new(Done, Body::Parts(parts)))
    };
    let lacking = || (upload_as("x", Manner::Parts), refusal(Invalid));
    let both = |then: Vec<Row>| [vec![(0, 1, part(2)), (0, 1, part(1))], then].concat();
    let sound = vec![
        both(vec![(2, 3, lists(&[1, 2]))]),
        both(vec![(2, 3, abort()), (4, 5, lists(&[])), (6, 7, part(1)), (8, 9, lacking())]),
    ];
    each_breaks(&[], sound);
    let forgetful = both(vec![(2, 3, lists(&[2]))]);
    assert_eq!(broken_by_rows(forgetful.clone(), &[period(1.0, 2.0, Conditions::DataLost)]), []);
    let recovered = |at| broken_by_rows(forgetful.clone(), &[Event::Recovered { backup: 1.2, at }]);
    assert_eq!((recovered(1.5), recovered(4.0)), (vec![], vec![PartsAreKept]));
    let unsound = vec![
        forgetful,
        both(vec![(2, 3, abort()), (4, 5, lists(&[1]))]),
        both(vec![(2, 3, lacking())]),
    ];
    each_breaks(&[PartsAreKept], unsound);
}

#[test]
fn a_command_that_is_carried_out_again() {
    let set = |value: &str| (Request::Set { setting: "rate".into(), value: value.into() }, done());
    let shows = |value: &str| {
        (Request::Show { setting: "rate".into() }, Answer::new(Done, Body::Value(value.into())))
    };
    let after = |last| {
        vec![
            (0, 1, shows("0")),
            (0, 3, shows("1")),
            (2, 3, set("1")),
            (4, 5, set("2")),
            (6, 7, last),
        ]
    };
    each_breaks(&[], vec![after(shows("2"))]);
    each_breaks(&[CommandsTakeEffectOnce], vec![after(shows("1"))]);
}
