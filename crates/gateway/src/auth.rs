//! Tokens. A handler that takes a [`Reader`], [`Writer`] or [`Admin`] runs only for one.

use std::sync::Arc;

use axum::{
    extract::FromRequestParts,
    http::{HeaderMap, StatusCode, header, request::Parts},
};
use protocol::{Grant, Role, TokenHash};
use wire::Ticket;

use crate::{Gateway, problem::Problem};

pub type Reader = Bearer<{ Role::Read as u8 }>;
pub type Writer = Bearer<{ Role::Write as u8 }>;
pub type Admin = Bearer<{ Role::Admin as u8 }>;

/// The bearer of a token with at least this role.
pub struct Bearer<const ROLE: u8>(pub Grant);

impl<const ROLE: u8> FromRequestParts<Arc<Gateway>> for Bearer<ROLE> {
    type Rejection = Problem;

    async fn from_request_parts(
        parts: &mut Parts,
        gateway: &Arc<Gateway>,
    ) -> Result<Self, Problem> {
        let token = token_in(&parts.headers)?;
        let grant = gateway.client.grant_of(token).await?;
        let grant = grant.ok_or_else(|| unauthorized("the token is wrong, or has been revoked"))?;
        let connection = parts.extensions.get::<Arc<Ticket>>().map(Arc::as_ref);
        gateway.client.authenticate(TokenHash::of(token), &grant, connection)?;
        if (grant.role as u8) < ROLE {
            let why = format!("the token {} lacks the role that this takes", grant.name);
            return Err(Problem::new(StatusCode::FORBIDDEN, why));
        }
        Ok(Bearer(grant))
    }
}

pub fn token_in(headers: &HeaderMap) -> Result<&str, Problem> {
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
