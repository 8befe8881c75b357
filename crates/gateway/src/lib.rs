//! A gateway: the cluster's HTTP API, on top of its client. It keeps nothing that matters.

mod admin;
mod auth;
mod blobs;
mod metrics;
mod problem;
mod range;
mod server;

use std::sync::Arc;

use axum::{
    Router,
    extract::State,
    http::StatusCode,
    middleware,
    routing::{delete, get, post, put},
};
use client::Client;
pub use server::Tls;
use tokio::net::TcpListener;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use wire::Network;

use crate::{problem::Problem, server::Server};

pub struct Config {
    pub coordinators: Vec<String>,
    /// Bounds the bytes of blobs that it holds at any one time.
    pub memory: usize,
    pub tls: Option<Tls>,
}

pub struct Gateway {
    client: Arc<Client>,
    network: Network,
    server: Server,
    meters: metrics::Meters,
}

impl Gateway {
    pub fn open(config: Config, network: Network) -> anyhow::Result<Arc<Gateway>> {
        Ok(Arc::new(Gateway {
            client: Client::new(network.clone(), &config.coordinators, config.memory),
            network,
            server: Server::new(config.tls.as_ref())?,
            meters: metrics::Meters::default(),
        }))
    }

    /// Serves until told to stop, and then lets the requests in progress finish.
    pub async fn run(
        self: Arc<Self>,
        listener: TcpListener,
        stop: CancellationToken,
    ) -> anyhow::Result<()> {
        let client = self.client.clone();
        let _client = AbortOnDropHandle::new(tokio::spawn(async move { client.run().await }));
        self.server.serve(listener, self.routes(), stop).await;
        Ok(())
    }

    fn routes(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/healthz", get(async || "ok\n"))
            .route("/readyz", get(ready))
            .route("/v1/blobs", put(blobs::put))
            .route("/v1/blobs/{id}", put(blobs::put_as).get(blobs::get))
            .route("/v1/blobs/{id}/certificate", get(blobs::certificate))
            .route("/v1/status", get(admin::status))
            .route("/v1/epoch/plan", get(admin::plan))
            .route("/v1/epoch/advance", post(admin::advance))
            .route("/v1/nodes/retire", post(admin::retire))
            .route("/v1/repair-rate", put(admin::set_repair_rate))
            .route("/v1/fsck", post(admin::fsck))
            .route("/v1/tokens", get(admin::tokens).post(admin::create_token))
            .route("/v1/tokens/{name}", delete(admin::revoke_token))
            .layer(middleware::map_response(problem::from_rejection))
            .layer(middleware::from_fn_with_state(self.clone(), metrics::observe))
            .with_state(self.clone())
    }
}

async fn ready(State(gateway): State<Arc<Gateway>>) -> Result<&'static str, Problem> {
    match gateway.client.is_ready() {
        true => Ok("ready\n"),
        false => Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, "it can't take uploads yet")),
    }
}
