//! Keeping a gateway that has no certificate from serving other machines, unless it is told to.

use std::net::IpAddr;

use axum::{
    Extension,
    extract::{Request, State},
    http::{StatusCode, header::CONTENT_TYPE},
    middleware::Next,
    response::{IntoResponse, Response},
};
use telemetry::RequestContext;

use crate::expect::Refusal;

pub const ONLY_LOOPBACK: &str = "this gateway has no certificate, so it serves only loopback \
    addresses, or tokens would cross the network in the clear; give it --tls-certificate and \
    --tls-key, or else --allow-plain-http";

#[derive(Clone, Copy)]
pub struct Rule {
    pub is_for_loopback: bool,
    pub open_path: Option<&'static str>,
    pub refusal: Refusal,
}

/// It also covers the pages, which would ask for a token, and `/readyz`, by which a balancer would send some.
pub async fn guard(
    State(Rule { is_for_loopback, open_path, refusal }): State<Rule>,
    Extension(caller): Extension<IpAddr>,
    request: Request,
    next: Next,
) -> Response {
    if !is_for_loopback || caller.is_loopback() || Some(request.uri().path()) == open_path {
        return next.run(request).await;
    }
    let context = RequestContext::current().expect("every request has one");
    let (kind, body) = refusal(StatusCode::FORBIDDEN, ONLY_LOOPBACK, context.id());
    (StatusCode::FORBIDDEN, [(CONTENT_TYPE, kind)], body).into_response()
}
