//! What load balancers and supervisors ask, without a token.

use axum::{
    extract::State,
    response::{IntoResponse, Response},
};
use client::{Error, Service};

use crate::{Gateway, auth::Guarded, problem::Problem};

/// See whether the gateway runs
#[utoipa::path(get, path = "/healthz", security(()), responses((status = 200, body = str)))]
pub async fn healthy() -> &'static str {
    "ok\n"
}

/// See whether it can save uploads
#[utoipa::path(get, path = "/readyz", security(()), responses((status = 200, body = str)))]
pub async fn ready(State(guarded): State<Guarded>) -> Response {
    answer(guarded.for_anybody(), Service::Uploads)
}

/// See whether it can serve reads, which outlast uploads
#[utoipa::path(get, path = "/readyz/reads", security(()), responses((status = 200, body = str)))]
pub async fn ready_for_reads(State(guarded): State<Guarded>) -> Response {
    answer(guarded.for_anybody(), Service::Reads)
}

/// The client logs each change of the answer, so the answers are not logged.
fn answer(gateway: &Gateway, service: Service) -> Response {
    let seat = || gateway.server.has_seat().then_some(()).ok_or_else(Error::too_many_connections);
    let awake = || if service == Service::Uploads { gateway.client.check_awake() } else { Ok(()) };
    let ready = gateway.client.check_ready(service).and_then(|()| seat()).and_then(|()| awake());
    match ready.and_then(|()| gateway.heartbeat.check_recorded()) {
        Ok(()) => "ready\n".into_response(),
        Err(why) => Problem::from(why).into_unlogged_response(),
    }
}
