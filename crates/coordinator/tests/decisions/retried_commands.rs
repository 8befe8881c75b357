//! An operator's command whose tries have an ID takes effect once, like any other edit.

use ledger::{on_both_databases, testing::Scratch};
use protocol::{
    ClusterVersion, Grant, Role, TokenHash,
    catalog::*,
    encoding::encode,
    fleet::Setting,
    fsck::*,
    rights::*,
    sign_on::*,
    to_coordinator::*,
    upgrade::FinishUpgrade,
    usage::{Quota, SetQuota},
};

use crate::rig::{Desk, NEVER, NODES, cluster};

on_both_databases!(a_commands_retry_gets_its_first_answer);

/// Sends the first command's retry after the second command.
async fn overrule<E: Edit>(desk: &Desk, first: E, second: impl Edit) {
    let send = async |number: u32| {
        let Stamp { key, .. } = desk.ask(&GetStamp { is_exact: true }).await;
        let attempt = Some(Attempt { call: [1; 32], number, request: number.into() });
        let order = Some(Order { attempt, ..Order::since(key) });
        let requester = Requester { order, ..Requester::default() };
        encode(&desk.ask(&Idempotent(key, first.clone(), Some(requester))).await.unwrap())
    };
    let state = async || {
        let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
        let (fleet, retention) = (desk.fleet().await, desk.ask(&GetRetention).await);
        let tokens = ["old", "new"].map(|it| view.access.check(it).is_some());
        encode(&(&fleet.members, &fleet.settings, tokens, &view.access, retention))
    };
    let answer = send(1).await;
    desk.ask(&Idempotent::new(second)).await.unwrap();
    let before = state().await;
    assert!(send(2).await == answer && state().await == before, "the edit of kind {}", E::KIND);
}

async fn a_commands_retry_gets_its_first_answer(db: &Scratch) {
    let [desk, _] = &cluster(db, NEVER).await;
    desk.join(NODES, None).await.unwrap();
    let names = || vec!["node-0".to_owned()];
    let retire = |undo| Retire { names: names(), undo };
    overrule(desk, retire(false), retire(true)).await;
    let maintain = |seconds| Maintain { names: names(), seconds };
    desk.hearing(0..NODES, overrule(desk, maintain(600), maintain(0))).await;
    let rate = |bytes| ChangeSetting { setting: Setting::RepairRate(Some(bytes)) };
    overrule(desk, rate(1), rate(2)).await;
    overrule(desk, FinishUpgrade { version: ClusterVersion::newest() }, rate(3)).await;
    let grace =
        |days: u64| ChangeRetention { grace_seconds: Some(days * 86_400), abandon_seconds: None };
    overrule(desk, grace(10), grace(20)).await;
    let grant = |secret| GrantToken::new(TokenHash::of(secret), Grant::new("ada", Role::Read));
    overrule(desk, grant("old"), RevokeToken("ada".into())).await;
    desk.ask(&Idempotent::new(grant("between"))).await.unwrap();
    overrule(desk, RevokeToken("ada".into()), grant("new")).await;
    overrule(desk, protocol::links::RevokeLink { link: protocol::LinkId::of("") }, rate(5)).await;
    let entries = vec![protocol::mirrored::Mirrored::Revoked { token: TokenHash::of("theirs") }];
    overrule(desk, protocol::mirrored::MirrorAccess { entries }, rate(6)).await;
    let group = |permit: &str| SetGroup {
        name: "show".into(),
        permits: permit.parse().ok().map(|it| vec![it]),
    };
    overrule(desk, group("write:reels"), group("read:reels")).await;
    let edit = |change| EditToken { name: "ada".into(), change, now: Default::default() };
    let join = TokenChange { add_groups: vec!["show".into()], ..Default::default() };
    let leave = TokenChange { remove_groups: vec!["show".into()], ..Default::default() };
    overrule(desk, edit(join), edit(leave)).await;
    let quota = |bytes| SetQuota {
        account: "reels".parse().unwrap(),
        quota: Some(Quota { bytes, objects: None }),
    };
    overrule(desk, quota(1), quota(2)).await;
    let issuer = |session_seconds| {
        let [url, client_id, groups_claim, name_claim] =
            ["https://issuer", "us", "groups", "email"].map(String::from);
        let settings = IssuerSettings {
            url,
            client_id,
            groups_claim,
            name_claim,
            scopes: vec![],
            session_seconds,
            authorities: None,
        };
        SetIssuer { settings: Some(settings) }
    };
    overrule(desk, issuer(60), issuer(120)).await;
    let view = desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap();
    let (issuer, proved_at) = (view.access.issuer().unwrap().revision, Default::default());
    let proof = |group: &str| SignIn {
        issuer,
        subject: "17".into(),
        name: "bo".into(),
        groups: [group.into()].into(),
        proved_at,
    };
    overrule(desk, proof("show"), proof("other")).await;
    let fsck = || StartFsck { scope: FsckScope::Everything };
    let id = desk.ask(&Idempotent::new(fsck())).await.unwrap();
    overrule(desk, CancelFsck { id }, rate(4)).await;
    overrule(desk, fsck(), CancelFsck { id: id + 1 }).await;
}
