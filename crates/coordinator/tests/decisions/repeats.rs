//! A copy of a call that arrives late, as from a coordinator that was frozen, undoes nothing.

use ledger::{Remains, on_both_databases, testing::Scratch};
use protocol::{
    CommitNumber, ContentId, Grant, History, Incarnation, Role, RpcError, TokenHash, catalog::*,
    fleet::Setting, to_coordinator::*,
};

use crate::rig::{Desk, NEVER, NODES, cluster, eventually};

const BLOB: ContentId = ContentId([7; 32]);

on_both_databases!(
    a_late_copy_of_an_upload_restores_no_hold,
    a_late_copy_of_a_command_undoes_no_later_one,
    a_late_copy_of_a_revocation_spares_the_next_token_of_that_name,
    a_call_that_was_held_up_passes_no_later_edit_even_one_that_changed_nothing,
    no_leeway_reaches_across_a_stall,
    no_leeway_passes_an_edit_whose_stamp_was_not_checked,
    a_stamp_says_when_the_ledger_resumed,
    a_parts_retry_takes_the_place_of_a_copy_that_may_be_lost,
    a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock,
    a_try_is_late_by_the_clusters_date_and_not_by_one_coordinators,
    a_try_that_is_slow_to_come_follows_no_other_tokens_edit_of_its_date,
    a_step_of_the_date_makes_no_try_late_while_the_ledgers_clock_has_run,
    nor_does_one_that_has_then_waited_for_the_ledger,
    a_call_that_only_the_cluster_has_delayed_gets_a_version_of_its_own,
    a_command_that_was_refused_stays_refused,
    a_revoked_token_gets_its_old_answers_and_changes_nothing_more,
    a_revoked_token_starts_no_change,
    a_join_whose_answer_was_lost_is_not_taken_for_a_restart,
    a_copy_that_comes_after_its_key_is_forgotten_is_refused,
    a_completion_may_outlast_the_notes_only_by_work,
    a_copy_that_comes_after_a_rebuild_is_refused,
);

async fn a_late_copy_of_an_upload_restores_no_hold(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let gateway = a.gateway().await;
    let upload = gateway.record(0, BLOB, &[0]);
    let first = a.ask(&upload).await.unwrap();
    a.ask(&Idempotent::new(DropHolds(BLOB, None))).await.unwrap();

    let again = b.ask(&upload).await.unwrap();
    assert_eq!((again.created, again.certificate.unwrap()), (true, first.certificate.unwrap()));
    let BlobReferences { holds, grace_left_seconds, .. } =
        a.ask(&GetReferences(BLOB)).await.unwrap();
    assert!(holds.is_empty() && grace_left_seconds.is_some());
}

/// Gives one command and then another, and checks that a copy of the first changes nothing.
async fn overrule<E: Edit>([a, b]: &[Desk; 2], first: E, second: E) {
    let first = Idempotent::new(first);
    a.ask(&first).await.unwrap();
    a.ask(&Idempotent::new(second)).await.unwrap();
    let before = a.fleet().await;
    b.ask(&first).await.unwrap();
    let after = a.fleet().await;
    assert!(after.members == before.members && after.settings == before.settings);
}

async fn a_late_copy_of_a_command_undoes_no_later_one(db: &Scratch) {
    let desks = cluster(db, NEVER).await;
    desks[0].join(NODES, None).await.unwrap();
    let names = || vec!["node-0".to_owned()];
    let retire = |undo| Retire { names: names(), undo };
    overrule(&desks, retire(false), retire(true)).await;
    let maintain = |seconds| Maintain { names: names(), seconds };
    desks[0].hearing(0..NODES, overrule(&desks, maintain(600), maintain(0))).await;
    let rate = |bytes| ChangeSetting { setting: Setting::RepairRate(Some(bytes)) };
    overrule(&desks, rate(1), rate(2)).await;
}

async fn a_late_copy_of_a_revocation_spares_the_next_token_of_that_name(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let ada = || Grant::new("ada", Role::Read);
    let revoke = Idempotent::new(RevokeToken(ada().name));
    a.ask(&Idempotent::new(GrantToken::new(TokenHash::of("old"), ada()))).await.unwrap();
    a.ask(&revoke).await.unwrap();
    a.ask(&Idempotent::new(GrantToken::new(TokenHash::of("new"), ada()))).await.unwrap();
    b.ask(&revoke).await.unwrap();
    let access = a.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap().access;
    assert_eq!((access.check("old"), access.check("new")), (None, Some(ada())));
}

async fn begin<E: Edit>(desk: &Desk, edit: E) -> Idempotent<E> {
    let Stamp { key, .. } = desk.ask(&GetStamp { is_exact: true }).await;
    // The ledger's clock counts milliseconds.
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    Idempotent(
        key,
        edit,
        Some(Requester { order: Some(Order::since(key)), ..Requester::default() }),
    )
}

async fn a_call_that_was_held_up_passes_no_later_edit_even_one_that_changed_nothing(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let holder = || "editor".to_owned();
    let hold = || CommitBlob { id: BLOB, source: None, reference: Reference::Hold(holder()) };
    let (drop_own, drop_all) = (DropHolds(BLOB, Some(holder())), DropHolds(BLOB, None));
    let (late_drop, late_drop_of_all) =
        (begin(&a, drop_own.clone()).await, begin(&a, drop_all).await);
    let like = begin(&a, hold()).await;
    a.ask(&a.gateway().await.record(0, BLOB, &[0])).await.unwrap();
    assert_eq!(b.ask(&late_drop).await.unwrap_err(), CatalogError::Overtaken);
    assert_eq!(b.ask(&late_drop_of_all).await.unwrap_err(), CatalogError::Overtaken);
    b.ask(&like).await.expect("one hold undoes no other");

    a.ask(&begin(&a, drop_own.clone()).await).await.unwrap();
    let late_hold = begin(&a, hold()).await;
    a.ask(&begin(&a, drop_own).await).await.unwrap();
    assert_eq!(b.ask(&late_hold).await.unwrap_err(), CatalogError::Overtaken);
    assert!(a.ask(&GetReferences(BLOB)).await.unwrap().holds.is_empty());
}

async fn no_leeway_reaches_across_a_stall(db: &Scratch) {
    no_leeway_passes(db, Some).await;
}

async fn no_leeway_passes_an_edit_whose_stamp_was_not_checked(db: &Scratch) {
    no_leeway_passes(db, |_| None).await;
}

/// Takes what that edit says of the ledger's clock, from the time of its stamp.
async fn no_leeway_passes(
    db: &Scratch,
    steady_since: fn(std::time::Duration) -> Option<std::time::Duration>,
) {
    let [a, b] = cluster(db, NEVER).await;
    let with = |Idempotent(key, edit, _), order| {
        Idempotent(key, edit, Some(Requester { order: Some(order), ..Requester::default() }))
    };
    let set = async || begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(1)) }).await;
    let (held_up, after_stall) = (set().await, set().await);
    let steady_since = steady_since(after_stall.0.issued());
    let order = Order { steady_since, ..Order::since(after_stall.0) };
    b.ask(&with(after_stall, order)).await.unwrap();
    tokio::time::sleep(std::time::Duration::from_millis(5)).await;
    // Another edit, whose gateway has seen no stall, doesn't cover that one up.
    let (later, unaware) = (set().await, set().await);
    let order = Order { steady_since: Some(std::time::Duration::ZERO), ..Order::since(unaware.0) };
    b.ask(&with(unaware, order)).await.unwrap();

    let lenient = |it: Idempotent<_>| {
        let order = Order { leeway: Order::MOST_LEEWAY, ..Order::since(it.0) };
        with(it, order)
    };
    assert_eq!(a.ask(&lenient(held_up)).await, Err(CatalogError::Overtaken));
    assert_eq!(a.ask(&lenient(later)).await, Ok(()));
}

async fn a_stamp_says_when_the_ledger_resumed(db: &Scratch) {
    let desk = Desk::open(db, NEVER).await;
    let before = desk.ask(&GetStamp { is_exact: true }).await.key.issued();
    desk.pause().await;
    tokio::time::sleep(Stamp::STALL).await;
    let after = Desk::open(db, NEVER).await.ask(&GetStamp { is_exact: true }).await;
    assert!(before < after.resumed && after.resumed <= after.key.issued());
}

async fn a_parts_retry_takes_the_place_of_a_copy_that_may_be_lost(db: &Scratch) {
    let [a, _] = cluster(db, NEVER).await;
    let (gateway, id, began) = (a.gateway().await, protocol::MultipartId([1; 16]), host::now());
    let (name, attributes, algorithm, composite) = Default::default();
    let multipart = Multipart {
        id,
        name,
        began,
        attributes,
        algorithm,
        composite,
        began_in: Default::default(),
        by: None,
    };
    a.ask(&Idempotent::new(BeginMultipart(multipart))).await.unwrap();
    for number in 1..3 {
        let (certify, stripe) = (gateway.certify(number.into(), number), gateway.stripe(number));
        a.ask(&certify).await.unwrap();
        let (md5, subtrees) = (Some([1; 16]), protocol::SubtreeHasher::new(0, 0).finish());
        let (checksum, stripes) = Default::default();
        let part = Part {
            number: 1,
            size: 9,
            modified: began,
            md5,
            checksum,
            subtrees,
            stripes,
            is_copy: false,
        };
        let (upload, stripes) = (certify.upload, vec![stripe]);
        let mut add = begin(
            &a,
            AddPart {
                multipart: id,
                part,
                upload,
                stripes,
                copy_of: None,
                uncertified: vec![],
                meant_for: None,
            },
        )
        .await;
        let attempt = Some(Attempt { call: [1; 32], number, request: number.into() });
        add.2 = Some(Requester {
            order: Some(Order { attempt, ..Order::since(add.0) }),
            ..Requester::default()
        });
        a.ask(&add).await.unwrap();
        let (_, parts) = a.ask(&GetMultipart { id, after: 0, limit: 1 }).await.unwrap();
        assert_eq!(parts[0].stripes[0].stripe.id, stripe);
    }
}

async fn a_try_is_late_by_the_clusters_date_and_not_by_one_coordinators(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let date = host::now();
    let at = |after| {
        let (none, came) = (seconds(0), Some(date + seconds(after)));
        Some(Signed { date, taken: none, signature: None, age: none, came })
    };
    for (bytes, signed, is_refused) in [(1, at(0), false), (2, None, false), (1, at(10), true)] {
        let mut edit = begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
        let order = Some(Order { signed, ..Order::since(edit.0) });
        edit.2 = Some(Requester { order, ..Requester::default() });
        assert_eq!(a.ask(&edit).await.err(), is_refused.then_some(CatalogError::Overtaken));
    }
}

async fn a_step_of_the_date_makes_no_try_late_while_the_ledgers_clock_has_run(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let (date, none) = (host::now(), seconds(0));
    let key = a.ask(&GetStamp { is_exact: true }).await.key;
    for (bytes, step) in [(1, 0), (2, 10)] {
        let came = Some(date + seconds(step));
        let signed = Some(Signed { date, taken: none, signature: None, age: none, came });
        let mut edit = begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
        let order = Some(Order { signed, steady_since: Some(none), ..Order::since(edit.0) });
        // Both came at once, however slow this test is.
        edit.0 = key.reissue(key.issued());
        edit.2 = Some(Requester { order, ..Requester::default() });
        a.ask(&edit).await.unwrap();
    }
}

async fn a_try_that_is_slow_to_come_follows_no_other_tokens_edit_of_its_date(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let (date, none) = (host::now(), seconds(0));
    let signed = |signature, taken| {
        Some(Signed { date, taken, signature: Some([signature; 32]), age: none, came: None })
    };
    let (hash, grant) = (TokenHash::of("ada"), Grant::new("ada", Role::Admin));
    a.ask(&Idempotent::new(GrantToken::new(hash, grant))).await.unwrap();
    let tries = [(1, signed(1, seconds(3)), None), (2, signed(2, none), Some(hash))];
    for (nth, (bytes, signed, token)) in tries.into_iter().chain([tries[0]]).enumerate() {
        let mut edit = begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
        let order = Some(Order { signed, ..Order::since(edit.0) });
        edit.2 = Some(Requester { token, order, ..Requester::default() });
        assert_eq!(a.ask(&edit).await.err(), (nth == 2).then_some(CatalogError::Overtaken));
    }
}

async fn nor_does_one_that_has_then_waited_for_the_ledger(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let (date, signature, key) =
        (host::now(), Some([1; 32]), a.ask(&GetStamp { is_exact: false }).await.key);
    let old = Signed { date, taken: seconds(0), signature, age: seconds(10), came: Some(date) };
    for (nth, (bytes, signed)) in
        [(1, Some(old)), (2, None), (1, Some(old))].into_iter().enumerate()
    {
        let mut edit = begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
        let order = Some(Order { signed, ..Order::since(edit.0) });
        edit.2 = Some(Requester { order, ..Requester::default() });
        if nth == 2 {
            edit.0 = key;
            db.execute("UPDATE head SET clock_ms = clock_ms + 10000");
        }
        assert_eq!(a.ask(&edit).await.err(), (nth == 2).then_some(CatalogError::Overtaken));
    }
}

async fn a_call_that_only_the_cluster_has_delayed_gets_a_version_of_its_own(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let date = host::now();
    let bucket = Bucket { name: "reels".into(), created: date };
    a.ask(&begin(&a, CreateLockedBucket(bucket)).await).await.unwrap();
    let mut markers = vec![];
    for (signature, taken, worked_for) in [(1, 0, 0), (2, 4, 4), (3, 4, 0)] {
        let (signature, taken, age) = (Some([signature; 32]), seconds(taken), seconds(0));
        let signed = Some(Signed { date, taken, signature, age, came: Some(date) });
        let delete = DeleteObjects::of("reels".into(), vec![("cut".into(), Expect::Anything)]);
        let mut edit = begin(&a, delete).await;
        let order = Some(Order { signed, worked_for: seconds(worked_for), ..Order::since(edit.0) });
        edit.2 = Some(Requester { order, ..Requester::default() });
        markers.push(a.ask(&edit).await.map(|it| it[0].unwrap().marker.unwrap()));
    }
    assert_ne!(markers[0].unwrap(), markers[1].unwrap());
    assert_eq!(markers[2], Err(CatalogError::Overtaken));
}

async fn a_signature_is_as_old_as_its_gateway_says_whatever_the_coordinators_clock(db: &Scratch) {
    let ([a, _], seconds) = (cluster(db, NEVER).await, std::time::Duration::from_secs);
    let (date, signature) = (host::now() + seconds(3600), Some([1; 32]));
    let old = Some(Signed { date, taken: seconds(0), signature, age: seconds(10), came: None });
    for (bytes, signed, is_refused) in [(1, old, false), (2, None, false), (1, old, true)] {
        let mut edit = begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
        let order = Some(Order { signed, ..Order::since(edit.0) });
        edit.2 = Some(Requester { order, ..Requester::default() });
        assert_eq!(a.ask(&edit).await.err(), is_refused.then_some(CatalogError::Overtaken));
    }
}

async fn a_command_that_was_refused_stays_refused(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let retire = || Idempotent::new(Retire { names: vec![format!("node-{NODES}")], undo: false });
    let early = retire();
    assert!(matches!(a.call(&early).await, Err(RpcError::Invalid(_))));
    a.join(NODES, None).await.unwrap();
    assert!(matches!(b.call(&early).await, Err(RpcError::Invalid(_))));
    b.ask(&retire()).await.unwrap();
}

async fn a_revoked_token_gets_its_old_answers_and_changes_nothing_more(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let grant = |name: &str| GrantToken::new(TokenHash::of(name), Grant::new(name, Role::Admin));
    let stolen = Some(TokenHash::of("stolen"));
    a.ask(&Idempotent::new(grant("stolen"))).await.unwrap();
    let early = Idempotent::by(stolen, grant("early"));
    a.ask(&early).await.unwrap();
    a.ask(&Idempotent::new(RevokeToken("stolen".into()))).await.unwrap();

    assert_eq!(b.call(&early).await, Ok(Ok(())));
    let command = b.call(&Idempotent::by(stolen, grant("late"))).await;
    assert_eq!(command, Ok(Err(CatalogError::Revoked)));
    let edit = b.call(&Idempotent::by(stolen, DropHolds(BLOB, None))).await;
    assert_eq!(edit.unwrap().err(), Some(CatalogError::Revoked));
}

async fn a_revoked_token_starts_no_change(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let (name, hash) = (String::from("stolen"), TokenHash::of("stolen"));
    let grant = GrantToken::new(hash, Grant::new(name.clone(), Role::Admin));
    a.ask(&Idempotent::new(grant)).await.unwrap();
    let thief = Requester { token: Some(hash), ..Requester::default() };
    let advance =
        OnBehalf(thief, Advance { supersede: true, trust_ledger: true, ..Advance::default() });
    let epoch = b.ask(&advance).await;

    a.ask(&Idempotent::new(RevokeToken(name))).await.unwrap();
    assert_eq!(b.call(&advance).await, Err(RpcError::invalid(CatalogError::Revoked)));
    assert_eq!(a.fleet().await.epoch, epoch);
}

async fn a_join_whose_answer_was_lost_is_not_taken_for_a_restart(db: &Scratch) {
    let [a, b] = cluster(db, NEVER).await;
    let profile = a.fleet().await.members[0].profile.clone();
    let mut join = Join {
        profile,
        incarnation: Incarnation(1),
        high_water_mark: None,
        stored_bytes: 0,
        process: 7,
        seal: None,
        earlier_mark: None,
        disk: None,
        newest_version: protocol::ClusterVersion::newest(),
        drive: None,
    };
    a.ask(&join).await.unwrap();
    let joined = loop {
        match b.ask(&join).await {
            Ok(joined) => break joined,
            Err(next) => join.incarnation = next,
        }
    };
    assert_eq!(joined.incarnation, Incarnation(1));
    assert_eq!(b.join(0, None).await.unwrap().incarnation, Incarnation(2));
}

async fn a_copy_that_comes_after_its_key_is_forgotten_is_refused(db: &Scratch) {
    let [a, b] = cluster(db, 10 * NEVER).await;
    let gateway = a.gateway().await;
    a.ask(&gateway.record(0, BLOB, &[0])).await.unwrap();
    let deletion =
        Idempotent(a.ask(&GetStamp { is_exact: false }).await.key, DropHolds(BLOB, None), None);
    a.ask(&deletion).await.unwrap();
    a.ask(&gateway.record(1, BLOB, &[1])).await.unwrap();

    db.execute("UPDATE head SET clock_ms = clock_ms + 3700000");
    // It gets the first answer for as long as that is kept.
    eventually(async || {
        let again = b.call(&deletion).await;
        assert_eq!(a.ask(&GetReferences(BLOB)).await.unwrap().holds, ["editor"]);
        matches!(again, Err(RpcError::Unavailable(why)) if why.contains("late"))
    })
    .await;
    a.ask(&Idempotent(a.ask(&GetStamp { is_exact: false }).await.key, DropHolds(BLOB, None), None))
        .await
        .unwrap();
}

async fn a_completion_may_outlast_the_notes_only_by_work(db: &Scratch) {
    let [a, _] = cluster(db, 10 * NEVER).await;
    let mut completion = a.gateway().await.record(0, BLOB, &[0]).1;
    completion.source.as_mut().unwrap().multipart = Some(protocol::MultipartId([1; 16]));
    let since = Order::since(a.ask(&GetStamp { is_exact: false }).await.key);
    db.execute("UPDATE head SET clock_ms = clock_ms + 3700000");
    for (seconds, is_refused) in [(0, true), (3700, false)] {
        let Stamp { key, .. } = a.ask(&GetStamp { is_exact: true }).await;
        let order = Some(Order { worked_for: std::time::Duration::from_secs(seconds), ..since });
        let edit =
            Idempotent(key, completion.clone(), Some(Requester { order, ..Requester::default() }));
        let answer = a.call(&edit).await;
        assert_eq!(matches!(answer, Ok(Err(CatalogError::Overtaken))), is_refused, "{answer:?}");
    }
}

async fn rebuild(db: &Scratch) {
    let mut remains = Remains::open(&db.url()).await.unwrap();
    let mut fleet = remains.fleet.clone().unwrap();
    let commit_number = CommitNumber((remains.commit_number.0 + 1) | 1);
    fleet.history = History::recovered(commit_number, vec![]);
    remains.take_over(fleet.clone(), commit_number, &()).await.unwrap();
    remains.clear(0, &()).await.unwrap();
    remains.finish(|_| fleet, None, None, "ledger rebuild".into()).await.unwrap();
}

/// Of an edit that has just been signed, and is so many seconds old by the latest date.
async fn refusal(desk: &Desk, age: u64) -> Option<CatalogError> {
    let (date, [taken, age]) = (host::now(), [0, age].map(std::time::Duration::from_secs));
    let signed = Some(Signed { date, taken, signature: None, age, came: Some(date) });
    let mut edit = begin(desk, ChangeSetting { setting: Setting::RepairRate(Some(8)) }).await;
    let order = Some(Order { signed, ..Order::since(edit.0) });
    edit.2 = Some(Requester { order, ..Requester::default() });
    desk.ask(&edit).await.err()
}

/// Its gateway was paused between two attempts.
async fn a_copy_that_comes_after_a_rebuild_is_refused(db: &Scratch) {
    let set_rate =
        |key| Idempotent(key, ChangeSetting { setting: Setting::RepairRate(Some(7)) }, None);
    let desk = Desk::open(db, NEVER).await;
    let command = set_rate(desk.ask(&GetStamp { is_exact: false }).await.key);
    desk.ask(&command).await.unwrap();
    desk.pause().await;

    rebuild(db).await;

    let desk = Desk::open(db, NEVER).await;
    let again = desk.call(&command).await;
    assert!(matches!(&again, Err(RpcError::Unavailable(why)) if why.contains("late")), "{again:?}");
    desk.ask(&set_rate(desk.ask(&GetStamp { is_exact: false }).await.key)).await.unwrap();

    // By the machine of its gateway and coordinator this one is new, but not by the nodes.
    assert_eq!(refusal(&desk, 800).await, Some(CatalogError::Overtaken));
    assert_eq!(refusal(&desk, 0).await, None);
}

mod known_bugs {
    use std::time::Duration;

    use testkit::known_bug::expect_failure;

    use super::*;

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_new_write_passes_after_a_rebuild_on_a_fast_machine() {
        let db = Scratch::sqlite();
        Desk::open(&db, NEVER).await.pause().await;
        rebuild(&db).await;
        let refusal = refusal(&Desk::open(&db, NEVER).await, 800).await;
        expect_failure("fourth-3b", "refused", || assert!(refusal.is_none(), "it is refused"));
    }

    /// Whether the last of three edits with one token, which is like the first, undoes the second.
    async fn is_undone(signed: [Signed; 3]) -> bool {
        let db = Scratch::sqlite();
        let [a, _] = cluster(&db, NEVER).await;
        // Its key is the oldest, so that no slowness of this test makes it late.
        let mut keys = vec![];
        for _ in 0..3 {
            keys.insert(0, a.ask(&GetStamp { is_exact: false }).await.key);
        }
        let mut is_made = false;
        for ((bytes, signed), key) in [1, 2, 1].into_iter().zip(signed).zip(keys) {
            let Idempotent(now, edit, _) =
                begin(&a, ChangeSetting { setting: Setting::RepairRate(Some(bytes)) }).await;
            let order = Some(Order { signed: Some(signed), ..Order::since(now) });
            let edit = Idempotent(key, edit, Some(Requester { order, ..Requester::default() }));
            is_made = a.ask(&edit).await.is_ok();
        }
        is_made
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_late_try_follows_no_edit_that_its_token_signed_in_the_same_second() {
        let (date, taken, age) = (host::now(), Duration::ZERO, Duration::from_secs(10));
        let signed =
            |it| Signed { date, taken, signature: Some([it; 32]), age, came: Some(date + age) };
        let is_undone = is_undone([1, 2, 1].map(signed)).await;
        expect_failure("fourth-1b", "undone", || assert!(!is_undone, "the master was undone"));
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
    async fn a_retry_with_no_id_does_not_take_effect_again() {
        let (now, none) = (host::now(), Duration::ZERO);
        let signed = |it: u8| {
            let date = now + Duration::from_secs(it.into());
            Signed { date, taken: none, signature: Some([it; 32]), age: none, came: Some(date) }
        };
        let is_undone = is_undone([1, 2, 3].map(signed)).await;
        expect_failure("tools-11", "undone", || assert!(!is_undone, "the master was undone"));
    }
}
