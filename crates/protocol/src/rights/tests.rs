use super::*;
use crate::{Right, edits::Outcome};

const LAST: EventCursor = EventCursor([1; 20]);

fn ada() -> TokenHash {
    TokenHash::of("ada")
}

fn group(access: &mut Access, name: &str, permits: &[&str]) {
    let permits = Some(permits.iter().map(|it| it.parse().unwrap()).collect());
    access.set_group(&SetGroup { name: name.into(), permits }, LAST).unwrap();
}

fn edit(access: &mut Access, change: TokenChange) -> Result<(), RpcError> {
    access.edit_token(&EditToken { name: "ada".into(), change, now: Date(0) }, LAST)
}

fn joining(group: &str) -> TokenChange {
    TokenChange { add_groups: vec![group.into()], ..Default::default() }
}

fn leaving(group: &str) -> TokenChange {
    TokenChange { remove_groups: vec![group.into()], ..Default::default() }
}

/// Ada is in the first of two groups.
fn studio() -> Access {
    let mut access = Access::default();
    group(&mut access, "one", &["write:one"]);
    group(&mut access, "two", &["write:two"]);
    let mut grant = Grant { groups: vec!["one".into()], ..Grant::new("ada", Role::None) };
    grant.limit_locks().unwrap();
    access.grant(ada(), grant).unwrap();
    access
}

fn writable(access: &Access) -> Vec<&'static str> {
    let grant = access.grant_of(ada()).unwrap();
    ["one", "two", "other"].into_iter().filter(|it| grant.covers(Right::Write, it, "")).collect()
}

fn replay(access: &mut Access, outcomes: Vec<Outcome>) {
    for outcome in outcomes {
        match outcome {
            Outcome::Revoked { token } => access.replay_revocation(token),
            Outcome::Granted { token, grant } => access.replay_grant(token, grant),
            Outcome::GroupSet { name, group } => access.replay_group(name, group),
            other => panic!("{other:?}"),
        }
    }
}

#[test]
fn a_token_that_leaves_its_last_group_reaches_nothing_and_gets_everything_only_by_name() {
    let mut access = studio();
    edit(&mut access, leaving("one")).unwrap();
    assert_eq!(writable(&access), [""; 0]);
    let writer = TokenChange { role: Some(Role::Write), ..Default::default() };
    assert!(edit(&mut access, writer.clone()).is_err());
    assert!(edit(&mut access, TokenChange { scopes: Some(vec![]), ..writer.clone() }).is_err());
    edit(&mut access, TokenChange { everything: true, ..writer }).unwrap();
    assert_eq!(writable(&access), ["one", "two", "other"]);
}

#[test]
fn whatever_takes_a_right_away_is_news_to_a_gateway_that_hears_only_revocations() {
    let expiring = TokenChange { expires_in_seconds: Some(60), ..Default::default() };
    let narrowings: [&dyn Fn(&mut Access); 4] = [
        &|it| edit(it, leaving("one")).unwrap(),
        &|it| edit(it, expiring.clone()).unwrap(),
        &|it| group(it, "one", &["read:one"]),
        &|it| group(it, "one", &["write:one/day/"]),
    ];
    for narrow in narrowings {
        let cut_off = studio();
        let mut ledger = cut_off.clone();
        narrow(&mut ledger);
        assert_eq!(writable(&cut_off.after(&ledger.revocations()).unwrap()), [""; 0]);
    }
}

#[test]
fn to_give_a_right_revokes_nothing() {
    let mut access = studio();
    edit(&mut access, joining("two")).unwrap();
    group(&mut access, "one", &["write:one", "read:*"]);
    edit(&mut access, TokenChange { never_expires: true, ..Default::default() }).unwrap();
    assert!(access.revoked.is_empty() && writable(&access) == ["one", "two"]);
}

#[test]
fn no_order_of_two_histories_gives_back_a_right_that_one_has_taken_away() {
    type Edit<'a> = &'a dyn Fn(&mut Access);
    let pairs: [(Edit, Edit); 2] = [
        (&|it| edit(it, leaving("one")).unwrap(), &|it| edit(it, joining("two")).unwrap()),
        (&|it| group(it, "one", &[]), &|it| group(it, "one", &["write:one", "write:two"])),
    ];
    for (narrow, widen) in pairs {
        let backup = studio();
        let [narrowed, widened] = [narrow, widen].map(|change| {
            let mut access = backup.clone();
            change(&mut access);
            access.changes_since(&backup)
        });
        for order in [[&narrowed, &widened], [&widened, &narrowed]] {
            let mut rebuilt = backup.clone();
            // A replay may be repeated.
            order.repeat(2).into_iter().for_each(|it| replay(&mut rebuilt, it.clone()));
            assert!(!writable(&rebuilt).contains(&"one"));
        }
    }
}

#[test]
fn a_token_whose_revision_has_no_successor_has_only_what_an_edit_then_gives_it() {
    let (mut access, mut other_copy) = (studio(), Access::default());
    other_copy.clone_from(&access);
    edit(&mut other_copy, leaving("one")).unwrap();
    access = access.after(&other_copy.revocations()).unwrap();
    edit(&mut access, joining("two")).unwrap();
    assert_eq!(writable(&access), ["two"]);
}

#[test]
fn a_gap_in_the_record_drops_the_groups_from_before_it() {
    let mut access = studio();
    access.keep_only(&[ada(), TokenHash::of_group("two")].into());
    assert_eq!(writable(&access), [""; 0]);
    assert_eq!(access.list_groups(Date(0)).len(), 1);
}

#[test]
fn a_token_that_comes_to_write_can_lock_nothing_for_compliance() {
    let writer = TokenChange { role: Some(Role::Write), ..Default::default() };
    for (role, change) in
        [(Role::Read, writer.clone()), (Role::Admin, writer), (Role::Read, joining("one"))]
    {
        let mut access = Access::default();
        group(&mut access, "one", &["write:one"]);
        access.grant(ada(), Grant::new("ada", role)).unwrap();
        edit(&mut access, change).unwrap();
        assert_eq!(access.grant_of(ada()).unwrap().longest_lock_seconds, Some(0));
    }
}

#[test]
fn a_slip_changes_nothing() {
    let mut access = studio();
    let before = access.clone();
    for wrong in [
        joining("tow"),
        leaving("two"),
        TokenChange { add_groups: vec!["one".into()], ..leaving("one") },
    ] {
        assert!(edit(&mut access, wrong).is_err());
    }
    for name in ["one", "three"] {
        assert!(access.set_group(&SetGroup { name: name.into(), permits: None }, LAST).is_err());
    }
    assert_eq!(access, before);
}

fn revoke_many(access: &mut Access, which: std::ops::Range<u32>) {
    access.revoked.extend(which.map(|nth| TokenHash::of(&nth.to_string())));
}

#[test]
fn a_full_list_takes_every_edit_that_takes_a_right_away_and_no_other() {
    let mut full = studio();
    revoke_many(&mut full, 0..200_001);
    assert!(edit(&mut full, joining("two")).is_err());
    let wider = Some(vec!["write:*".parse().unwrap()]);
    assert!(full.set_group(&SetGroup { name: "one".into(), permits: wider }, LAST).is_err());

    group(&mut full, "one", &["read:one"]);
    assert_eq!(writable(&full), [""; 0]);
    let networks = Some(vec!["10.0.0.0/8".parse().unwrap()]);
    for change in [
        TokenChange { networks, ..Default::default() },
        TokenChange { no_links: Some(true), ..Default::default() },
        TokenChange { expires_in_seconds: Some(60), ..Default::default() },
        leaving("one"),
    ] {
        edit(&mut full, change).unwrap();
    }
    let link = crate::LinkId::of("signature");
    full.revoke_link(link).unwrap();
    assert!(full.has_revoked(link.as_token()));
}

#[test]
fn the_reserve_leaves_a_quarter_of_a_frame_for_the_rest_of_the_view() {
    let mut access = studio();
    revoke_many(&mut access, 0..300_000);
    assert!(access.revoke_link(crate::LinkId::of("signature")).is_err());
    assert!(crate::encoding::encode(&access).len() < 12 << 20);
}
