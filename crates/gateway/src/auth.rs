//! Tokens. A handler gets the gateway from a [`Bearer`] and from nowhere else, by naming the right that
//! it needs and what it is about. So one that checks no role, or no scope, doesn't compile.

use std::{marker::PhantomData, sync::Arc};

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, StatusCode, header, request::Parts},
};
use protocol::{
    Access, ContentId, Grant, MOST_SCOPES, Reach, Right, TokenHash,
    catalog::{CatalogError, FindInScope},
    sign_on::Session,
};
use telemetry::RequestContext;
use wire::Ticket;

use crate::{Gateway, problem::Problem};

/// The routes' state, which only this module can open.
#[derive(Clone)]
pub struct Guarded(Arc<Gateway>);

impl Guarded {
    pub fn new(gateway: Arc<Gateway>) -> Guarded {
        Guarded(gateway)
    }

    /// For a route that needs no token.
    pub fn for_anybody(&self) -> &Gateway {
        &self.0
    }
}

pub trait Needs: Send {
    const RIGHT: Right;
}

macro_rules! bearers {
    ($($bearer:ident: $right:ident,)*) => {$(
        pub struct $right;

        impl Needs for $right {
            const RIGHT: Right = Right::$right;
        }

        pub type $bearer = Bearer<$right>;
    )*};
}

bearers! {
    Observer: Observe,
    Inspector: Inspect,
    Locator: Locate,
    Lister: List,
    Reader: Read,
    Adder: Add,
    Writer: Write,
    Operator: Operate,
    Auditor: Audit,
    Admin: Administer,
}

/// The bearer of a token whose role has a right.
pub struct Bearer<R> {
    pub grant: Grant,
    pub token: TokenHash,
    gateway: Arc<Gateway>,
    right: PhantomData<R>,
}

type Opened<'a> = Result<&'a Gateway, Problem>;

impl<R: Needs> Bearer<R> {
    /// For a request that no scope covers.
    pub fn unscoped(&self) -> Opened<'_> {
        self.open(R::RIGHT, Reach::Everywhere)
    }

    /// For one about the keys that begin so.
    pub fn for_keys(&self, bucket: &str, prefix: &str) -> Opened<'_> {
        self.open(R::RIGHT, Reach::keys(bucket, prefix))
    }

    /// The same, for an answer that goes on after its handler.
    pub fn to_keep_for_keys(&self, bucket: &str, prefix: &str) -> Result<Arc<Gateway>, Problem> {
        self.for_keys(bucket, prefix).map(|_| self.gateway.clone())
    }

    /// For one that any token may make which covers a part of the bucket.
    pub fn for_bucket(&self, bucket: &str) -> Opened<'_> {
        self.open(R::RIGHT, Reach::Bucket(bucket.into()))
    }

    /// A scoped token must hold the blob, or cover a name of it. It doesn't learn whether any other exists.
    pub async fn for_blob(&self, id: ContentId) -> Opened<'_> {
        self.open_blob(R::RIGHT, id, false).await
    }

    /// For a name on a blob that is not sent. Only a token that could read the blob may give it one.
    pub async fn for_copy(&self, id: ContentId) -> Opened<'_> {
        self.open_blob(Right::Read, id, false).await
    }

    /// The same for a hold, which may also undo the token's own drop.
    pub async fn for_hold(&self, id: ContentId) -> Opened<'_> {
        self.open_blob(Right::Read, id, true).await
    }

    async fn open_blob(&self, right: Right, id: ContentId, is_to_restore: bool) -> Opened<'_> {
        if let Ok(gateway) = self.open(right, Reach::Everywhere) {
            return Ok(gateway);
        }
        let scopes = Vec::from_iter(self.grant.scopes_with(right).flatten().cloned());
        let mut outcome = Err(self.refusal(right));
        // Its groups may give it more than one statement can ask about.
        for scopes in scopes.chunks(MOST_SCOPES) {
            let holder = self.grant.name.clone();
            let find = FindInScope { id, holder, scopes: scopes.into(), is_to_restore };
            match self.gateway.client.find_in_scope(self.token, &find).await {
                Err(client::Error::Denied(CatalogError::NoSuchBlob)) => {}
                Err(why) => outcome = Err(why.into()),
                Ok(()) => {
                    // The ledger doesn't say which of them it is.
                    scopes
                        .iter()
                        .try_for_each(|it| self.open(right, Reach::of(Some(it))).map(drop))?;
                    return Ok(&self.gateway);
                }
            }
        }
        outcome
    }

    /// For one that tells of no name or blob but the token's own, or whose handler leaves the others out.
    pub fn any_scope(&self) -> &Gateway {
        &self.gateway
    }

    fn open(&self, right: Right, reach: Reach) -> Opened<'_> {
        let is_met = RequestContext::needs(&self.grant, right, reach);
        is_met.then_some(&*self.gateway).ok_or_else(|| self.refusal(right))
    }

    fn refusal(&self, right: Right) -> Problem {
        Problem::new(StatusCode::FORBIDDEN, self.grant.refusal(right))
    }
}

impl<R: Needs> FromRequestParts<Guarded> for Bearer<R> {
    type Rejection = Problem;

    async fn from_request_parts(
        parts: &mut Parts,
        Guarded(gateway): &Guarded,
    ) -> Result<Self, Problem> {
        let token = token_in(&parts.headers)?;
        let (client, secrets) = (&gateway.client, &gateway.secrets);
        let found = match Session::is_its_token(token) {
            true => {
                let has_ended = |it: &Access| it.has_ended_session(token, secrets);
                client.recognise(|it| it.check_session(token, secrets), has_ended).await?
            }
            false => client.grant_of(token).await?.map(|grant| (TokenHash::of(token), grant)),
        };
        let (token, grant) = found.ok_or_else(|| {
            unauthorized("the token is wrong, or has been revoked, or has expired")
        })?;
        let connection = parts.extensions.get::<Arc<Ticket>>().map(Arc::as_ref);
        gateway.client.authenticate(token, &grant, connection)?;
        let bearer = Bearer { grant, token, gateway: gateway.clone(), right: PhantomData };
        bearer.open(R::RIGHT, Reach::Anywhere)?;
        if matches!(R::RIGHT, Right::Operate | Right::Administer) && !parts.method.is_safe() {
            client.check_ledger_for_command().await?;
        }
        Ok(bearer)
    }
}

fn token_in(headers: &HeaderMap) -> Result<&str, Problem> {
    let value = headers.get(header::AUTHORIZATION).and_then(|value| value.to_str().ok());
    let (_, token) = value
        .and_then(|value| value.split_once(' '))
        .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
        .ok_or_else(|| unauthorized("send a token, as `Authorization: Bearer TOKEN`"))?;
    Ok(token.trim())
}

fn unauthorized(why: &str) -> Problem {
    Problem::new(StatusCode::UNAUTHORIZED, why)
}
