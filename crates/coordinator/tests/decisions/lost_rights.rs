//! An edit that has passed its gateway reaches the ledger only after its requester has lost a right.
//! Every kind of credential meets every way to lose one, with edits of each class.

use std::time::Duration;

use ledger::testing::Scratch;
use protocol::{
    ContentId, Grant, LinkId, MultipartId, RequestId, Role, RpcError, TokenHash,
    catalog::*,
    credentials::Credentials,
    events::RequestSource,
    fixity::Date,
    links::{LinkUse, RevokeLink},
    rights::{EditToken, SetGroup, TokenChange},
    sign_on::{IssuerSettings, SetIssuer, SignIn},
    to_coordinator::*,
};

use crate::rig::{Desk, NEVER, cluster};

const HOUR: Duration = Duration::from_secs(3600);
const BLOB: ContentId = ContentId([7; 32]);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Link {
    None,
    Shared,
    /// From its maker's own browser.
    Own,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Nothing,
    RevokeToken,
    RevokeLink,
    RevokeOtherLink,
    ForbidLinks,
    MoveNetwork,
    KeepNetwork,
    Expire,
    ExpireLater,
    RevokeAndLetIn,
    OtherClient,
    LoseRole,
}

/// What the manual promises.
fn refusal_after(change: Change, link: Link) -> Option<CatalogError> {
    use Change::*;
    match change {
        RevokeToken | Expire | RevokeAndLetIn | OtherClient => Some(CatalogError::Revoked),
        RevokeLink if link != Link::None => Some(CatalogError::LinkRevoked),
        ForbidLinks if link == Link::Shared => Some(CatalogError::NoLinks),
        MoveNetwork => Some(CatalogError::WrongNetwork),
        LoseRole => Some(CatalogError::Forbidden),
        Nothing | RevokeLink | RevokeOtherLink | ForbidLinks | KeepNetwork | ExpireLater => None,
    }
}

async fn command<E: Edit>(desk: &Desk, edit: E) {
    assert!(desk.ask(&Idempotent::new(edit)).await.is_ok());
}

async fn edit_token(desk: &Desk, name: &str, change: TokenChange) {
    // A gateway's date of an hour ago, so that an expiry can have passed without a wait.
    command(desk, EditToken { name: name.into(), change, now: (host::now() - HOUR).into() }).await;
}

async fn trust(desk: &Desk, client_id: &str) {
    let settings = IssuerSettings {
        url: "https://issuer".into(),
        client_id: client_id.into(),
        groups_claim: "groups".into(),
        name_claim: "name".into(),
        scopes: vec![],
        session_seconds: 60,
        authorities: None,
    };
    command(desk, SetIssuer { settings: Some(settings) }).await;
}

async fn view(desk: &Desk) -> View {
    desk.ask(&Watch::WHOLE).await.and_then(|it| it.whole()).unwrap()
}

/// An admin, as a gateway has admitted them.
async fn admit(desk: &Desk, name: &str, is_person: bool, link: Link) -> Requester {
    let (token, session_grounds) = if is_person {
        let proof = SignIn {
            issuer: view(desk).await.access.issuer().unwrap().revision,
            subject: name.into(),
            name: name.into(),
            groups: ["staff".into()].into(),
            proved_at: Date(1),
        };
        command(desk, proof.clone()).await;
        let (role, remove_groups) = (Some(Role::Admin), vec!["staff".into()]);
        edit_token(desk, name, TokenChange { role, remove_groups, ..Default::default() }).await;
        let access = view(desk).await.access;
        let token = access.person_of(&proof).unwrap();
        let grounds = access.grounds_of_session(&access.grant_of(token).unwrap()).unwrap();
        (token, Some(grounds))
    } else {
        command(desk, GrantToken::new(TokenHash::of(name), Grant::new(name, Role::Admin))).await;
        (TokenHash::of(name), None)
    };
    let used = LinkUse { link: LinkId::of(name), is_own: link == Link::Own };
    let source =
        RequestSource { id: RequestId([0; 8]), address: Some([10, 2, 0, 1].into()), mirror: None };
    Requester {
        token: Some(token),
        request: Some(source),
        credentials: Credentials {
            link: (link != Link::None).then_some(used),
            session_end: is_person.then(|| (host::now() + HOUR).into()),
            session_grounds,
        },
        ..Requester::default()
    }
}

async fn make(desk: &Desk, change: Change, name: &str, by: &mut Requester) {
    let unchanged = TokenChange::default();
    let from = |network: &str| TokenChange {
        networks: Some(vec![network.parse().unwrap()]),
        ..TokenChange::default()
    };
    let lasting = |time: Duration| TokenChange {
        expires_in_seconds: Some(time.as_secs()),
        ..TokenChange::default()
    };
    let change = match (change, &mut by.credentials.session_end) {
        (Change::Nothing, _) | (Change::ExpireLater, Some(_)) => return,
        (Change::RevokeToken, _) => return command(desk, RevokeToken(name.into())).await,
        (Change::RevokeLink, _) => {
            return command(desk, RevokeLink { link: LinkId::of(name) }).await;
        }
        (Change::RevokeOtherLink, _) => {
            return command(desk, RevokeLink { link: LinkId::of("other") }).await;
        }
        (Change::ForbidLinks, _) => TokenChange { no_links: Some(true), ..unchanged },
        (Change::MoveNetwork, _) => from("10.3.0.0/16"),
        (Change::KeepNetwork, _) => from("10.2.0.0/16"),
        (Change::Expire, Some(end)) => return *end = (host::now() - HOUR).into(),
        (Change::Expire, None) => lasting(HOUR / 2),
        (Change::ExpireLater, None) => lasting(2 * HOUR),
        (Change::RevokeAndLetIn, _) => {
            command(desk, RevokeToken(name.into())).await;
            TokenChange { let_in: true, ..unchanged }
        }
        (Change::OtherClient, _) => return trust(desk, name).await,
        (Change::LoseRole, _) => TokenChange { role: Some(Role::None), ..unchanged },
    };
    edit_token(desk, name, change).await;
}

fn asked<E: Edit>(by: Requester, edit: E) -> Idempotent<E> {
    let Idempotent(key, edit, _) = Idempotent::new(edit);
    Idempotent(key, edit, Some(by))
}

/// Leaves out refusals for other reasons, such as that there is no such blob.
async fn refusal_of<E: Edit>(desk: &Desk, by: Requester, edit: E) -> Option<CatalogError> {
    use CatalogError::*;
    let refusal = desk.ask(&asked(by, edit)).await.err();
    refusal.filter(|it| matches!(it, Revoked | LinkRevoked | NoLinks | WrongNetwork | Forbidden))
}

fn bucket(name: &str) -> CreateBucket {
    CreateBucket(Bucket { name: name.into(), created: host::now() })
}

/// Gives the edits whose answer is not the one that is promised.
async fn try_edits(
    desk: &Desk,
    name: &str,
    by: Requester,
    due: Option<CatalogError>,
) -> Vec<String> {
    let (bucket_name, group) = (|| name.to_owned(), format!("of-{name}"));
    let hold = CommitBlob { id: BLOB, source: None, reference: Reference::Hold(name.into()) };
    let keys = DeleteObjects { bucket: bucket_name(), keys: vec![], bypass_governance: false };
    let setting = BucketSetting::Versioning(Versioning::Enabled);
    let token = GrantToken::new(TokenHash::of(&group), Grant::new(&group, Role::Read));
    let set_group = SetGroup { name: group.clone(), permits: Some(vec![]) };
    let answers = [
        ("hold", refusal_of(desk, by, hold).await),
        ("drop", refusal_of(desk, by, DropHolds(BLOB, None)).await),
        ("delete", refusal_of(desk, by, keys).await),
        ("abort", refusal_of(desk, by, AbortMultipart(MultipartId([1; 16]))).await),
        (
            "configure",
            refusal_of(desk, by, ConfigureBucket { bucket: bucket_name(), setting }).await,
        ),
        ("delete bucket", refusal_of(desk, by, DeleteBucket(bucket_name())).await),
        ("make bucket", refusal_of(desk, by, bucket(&group)).await),
        ("make token", refusal_of(desk, by, token).await),
        ("set group", refusal_of(desk, by, set_group).await),
    ];
    let wrong = answers.into_iter().filter(|it| it.1 != due);
    let mut wrong = Vec::from_iter(wrong.map(|(edit, answer)| format!("{edit}: {answer:?}")));
    if desk.ask(&Idempotent::new(DeleteBucket(bucket_name()))).await.is_ok() != due.is_some() {
        wrong.push("the bucket's deletion".into());
    }
    if let Some(due) = due {
        let advance = Advance { supersede: true, trust_ledger: true, ..Advance::default() };
        let answer = desk.call(&OnBehalf(by, advance)).await;
        if answer != Err(RpcError::invalid(due)) {
            wrong.push(format!("advance: {answer:?}"));
        }
    }
    wrong
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_ledger_refuses_just_the_edits_whose_credentials_have_ended() {
    use Change::*;
    let db = Scratch::sqlite();
    let [desk, _other] = cluster(&db, NEVER).await;
    trust(&desk, "first").await;
    command(&desk, SetGroup { name: "staff".into(), permits: Some(vec![]) }).await;
    let for_all = [
        Nothing,
        RevokeToken,
        RevokeLink,
        RevokeOtherLink,
        ForbidLinks,
        MoveNetwork,
        KeepNetwork,
        Expire,
        ExpireLater,
        LoseRole,
    ];
    let cases = for_all.into_iter().flat_map(|it| [(it, false), (it, true)]);
    let cases = cases.chain([(RevokeAndLetIn, true), (OtherClient, true)]);
    let cases = cases.flat_map(|it| [Link::None, Link::Shared, Link::Own].map(|link| (it, link)));
    let mut failures = vec![];
    for (nth, ((change, is_person), link)) in cases.enumerate() {
        let name = &format!("case-{nth}");
        let mut by = admit(&desk, name, is_person, link).await;
        let early = asked(by, bucket(name));
        desk.ask(&early).await.unwrap();
        make(&desk, change, name, &mut by).await;

        assert!(desk.ask(&early).await.is_ok(), "an edit that came in time keeps its answer");
        let wrong = try_edits(&desk, name, by, refusal_after(change, link)).await;
        if !wrong.is_empty() {
            failures.push(format!("{change:?}, person: {is_person}, link: {link:?}: {wrong:?}"));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
