//! Trading an issuer's proof for a token of some hours.

mod issuer;
pub mod sts;

use axum::{extract::State, http::StatusCode};
pub use issuer::Issuers;
use protocol::{
    Access, Right,
    fixity::Date,
    sign_on::{
        BeginSignIn, BegunSignIn, IN_NO_GROUP, Issuer, IssuerSettings, Proof, SetIssuer, SignIn,
        SignedIn,
    },
};
use serde::Serialize;
use utoipa::ToSchema;

use self::issuer::{Claims, Discovered};
use crate::{
    Answer, Gateway,
    auth::{Admin, Auditor, Guarded},
    json::Json,
    problem::Problem,
    tokens::{bad_request, require_upgrade},
};

fn is_off() -> Problem {
    Problem::new(StatusCode::NOT_FOUND, "this cluster has no sign-on; ask an admin for a token")
}

/// It may have been set just now, through another gateway.
async fn issuer_of(gateway: &Gateway) -> Result<Issuer, Problem> {
    gateway
        .client
        .recognise(|it: &Access| it.issuer().cloned(), |_| false)
        .await?
        .ok_or_else(is_off)
}

#[derive(Serialize, ToSchema)]
pub struct Offer {
    is_on: bool,
}

/// See whether people can sign in through an issuer
#[utoipa::path(get, path = "/v1/sign-on", security(()), responses((status = 200, body = Offer)))]
pub async fn offer_sign_in(State(guarded): State<Guarded>) -> Json<Offer> {
    let view = guarded.for_anybody().client.view();
    Json(Offer { is_on: view.is_ok_and(|it| it.access.issuer().is_some()) })
}

/// Get the issuer's address for a browser
#[utoipa::path(post, path = "/v1/sign-on/begin", security(()), responses((status = 200, body = BegunSignIn)))]
pub async fn begin_sign_in(
    State(guarded): State<Guarded>,
    Json(asked): Json<BeginSignIn>,
) -> Answer<BegunSignIn> {
    let gateway = guarded.for_anybody();
    let issuer = gateway.issuers.get(&issuer_of(gateway).await?.settings).await?;
    Ok(Json(issuer.begin(asked.redirect_uri)?))
}

/// Trade the issuer's code, or an ID token, for a token of some hours
#[utoipa::path(post, path = "/v1/sign-on", security(()), responses((status = 200, body = SignedIn)))]
pub async fn finish_sign_in(
    State(guarded): State<Guarded>,
    Json(proof): Json<Proof>,
) -> Answer<SignedIn> {
    sign_in(guarded.for_anybody(), proof, None).await.map(Json)
}

async fn sign_in(
    gateway: &Gateway,
    proof: Proof,
    most_seconds: Option<u64>,
) -> Result<SignedIn, Problem> {
    let outcome = admit(gateway, proof, most_seconds).await;
    let label = match &outcome {
        Ok(_) => "admitted",
        Err(why) if why.status().is_server_error() => "failed",
        Err(_) => "refused",
    };
    gateway.meters.sign_ins.get_or_create(&[("outcome", label)]).inc();
    outcome
}

async fn admit(
    gateway: &Gateway,
    proof: Proof,
    most_seconds: Option<u64>,
) -> Result<SignedIn, Problem> {
    let (client, Issuer { settings, revision, .. }) = (&gateway.client, issuer_of(gateway).await?);
    client.dates().check_compared_for_read()?;
    let (id_token, nonce) = match proof {
        Proof::IdToken(id_token) => (id_token, None),
        Proof::Code { code, pending } => {
            (gateway.issuers.trade(&settings, code, &pending).await?, Some(pending.nonce))
        }
    };
    let Claims { subject, name, groups, issued } = gateway
        .issuers
        .verify(&settings, &id_token, nonce.as_deref(), client.dates().latest())
        .await?;
    let mut proof = SignIn { issuer: revision, subject, name, groups, proved_at: issued.into() };

    // Without the ledger, whoever has the same groups as before still gets in.
    let access = client.recent_view().await?.access;
    let person = access.person_of(&proof).map_err(bad_request)?;
    if access.is_news(person, &proof) {
        proof.groups = access.groups_in(&proof);
        client.revise(proof).await?;
    } else if access
        .grant_of(person)
        .and_then(|it| it.person)
        .is_some_and(|it| it.proved_at < proof.proved_at)
    {
        client.note_proof(person, proof.proved_at).await;
    }
    let seconds = settings.session_seconds.min(most_seconds.unwrap_or(u64::MAX));
    let (access, ends) =
        (client.view()?.access, Date(Date::from(client.date()).0 + 1000 * seconds));
    let token = access.session(person, ends).map(|it| it.token(gateway.secrets.current()));
    let found = token.as_ref().and_then(|it| access.check_session(it, &gateway.secrets));
    let why = match token.zip(found) {
        Some((token, (_, grant))) if !grant.groups.is_empty() || grant.may(Right::Inspect) => {
            telemetry::RequestContext::current().inspect(|it| it.set_token_name(&grant.name));
            return Ok(SignedIn { token, grant });
        }
        None if access.lists(person) => "an admin has shut you out",
        _ => IN_NO_GROUP,
    };
    Err(Problem::new(StatusCode::FORBIDDEN, why))
}

/// See the issuer's settings
#[utoipa::path(get, path = "/v1/issuer", responses((status = 200, body = IssuerSettings)))]
pub async fn get_issuer(auditor: Auditor) -> Answer<IssuerSettings> {
    let access = auditor.unscoped()?.client.refresh_view().await?.access;
    access.issuer().map(|it| Json(it.settings.clone())).ok_or_else(is_off)
}

/// Let people sign in through an issuer
///
/// It must answer now. Another URL, client or claim of groups ends every session.
#[utoipa::path(put, path = "/v1/issuer", responses((status = 200, body = IssuerSettings)))]
pub async fn set_issuer(
    admin: Admin,
    Json(settings): Json<IssuerSettings>,
) -> Answer<IssuerSettings> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "sign-on").await?;
    settings.check().map_err(bad_request)?;
    let unusable =
        |why| Problem::new(StatusCode::BAD_REQUEST, format!("that issuer can't be used: {why}"));
    Discovered::of(&settings).await.map_err(unusable)?;
    client.revise(SetIssuer { settings: Some(settings.clone()) }).await?;
    Ok(Json(settings))
}

/// Turn sign-on off, and end every session
#[utoipa::path(delete, path = "/v1/issuer", responses((status = 204)))]
pub async fn remove_issuer(admin: Admin) -> Result<StatusCode, Problem> {
    let client = &admin.unscoped()?.client;
    require_upgrade(client, "sign-on").await?;
    client.revise(SetIssuer { settings: None }).await?;
    Ok(StatusCode::NO_CONTENT)
}
