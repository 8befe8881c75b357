//! What every role has around it: threads, a log, sockets, metrics and a way to stop.

use std::{
    io::{self, Write},
    net::SocketAddr,
    num::NonZero,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result};
use axum::{
    Router, extract::State, http::header::CONTENT_TYPE, response::IntoResponse, routing::get,
};
use prometheus_client::{encoding::text, registry::Registry};
use protocol::Secrets;
use tokio::{net::TcpListener, runtime};
use tokio_util::sync::CancellationToken;
use wire::Network;

use super::log;
use crate::{memory, process, recycler};

/// Of a request for metrics. Prometheus sends about 400 bytes.
const MOST_HEAD: usize = 8 << 10;

#[derive(clap::Args)]
pub struct Service {
    /// As `shardtide secret` makes it: a node's own, or for other roles the join secret
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
    /// Serve /metrics here, to anyone
    #[arg(long, value_name = "IP:PORT")]
    pub metrics: Option<SocketAddr>,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
    /// [default: one for each core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
}

impl Service {
    pub fn threads(&self) -> usize {
        self.threads.map_or_else(process::cores, NonZero::get)
    }

    pub fn with_threads(self, threads: usize) -> Service {
        Service { threads: NonZero::new(threads), ..self }
    }

    /// Starts the log too.
    pub fn runtime(&self) -> runtime::Builder {
        log::start(self.log_json);
        let mut runtime = match self.threads() {
            1 => runtime::Builder::new_current_thread(),
            _ => runtime::Builder::new_multi_thread(),
        };
        runtime.worker_threads(self.threads()).enable_all().on_thread_park(|| {
            recycler::start();
            memory::tidy_now_and_then();
            host::pause_before_parking();
        });
        runtime
    }

    /// `read` says which secrets the role can run with.
    pub fn network(
        &self,
        listen: SocketAddr,
        read: fn(&Path) -> Result<Secrets>,
    ) -> Result<(Secrets, Network)> {
        let secrets = read(&self.secret_file)?;
        let network = Network::new(&secrets).from_address(listen.ip());
        Ok((secrets, network))
    }

    /// Opens the role's socket and serves its metrics. The token tells it when to stop.
    pub async fn listen(
        &self,
        address: SocketAddr,
        register: impl FnOnce(&mut Registry),
    ) -> Result<(TcpListener, CancellationToken)> {
        let listener = bind(address).await?;
        tokio::spawn(log::report_drops());
        if let Some(address) = self.metrics {
            let mut registry = Registry::with_prefix("shardtide");
            register(&mut registry);
            serve_metrics(address, registry).await?;
        }
        let stop = CancellationToken::new();
        let (interruption, stopper) = (process::interruption()?, stop.clone());
        tokio::spawn(async move {
            interruption.await;
            tracing::info!("stopping");
            stopper.cancel();
        });
        tracing::info!(%address, version = crate::VERSION, "listening");
        Ok((listener, stop))
    }
}

pub async fn bind(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address).await.with_context(|| format!("can't listen on {address}"))
}

pub async fn serve_metrics(address: SocketAddr, registry: Registry) -> Result<()> {
    let routes = Router::new().route("/metrics", get(metrics)).with_state(registry.into());
    serve_http(address, None, routes).await
}

/// Serves in the background, and goes on while the role stops.
pub async fn serve_http(
    address: SocketAddr,
    tls: Option<&gateway::Tls>,
    routes: Router,
) -> Result<()> {
    let (server, port) = (gateway::Server::new(tls, MOST_HEAD)?, bind(address).await?);
    let never = CancellationToken::new();
    tokio::spawn(async move { server.serve([(port, routes, gateway::unparsed)], never).await });
    Ok(())
}

async fn metrics(State(registry): State<Arc<Registry>>) -> impl IntoResponse {
    let mut page = String::new();
    text::encode(&mut page, &registry).expect("a String takes any text");
    ([(CONTENT_TYPE, "application/openmetrics-text; version=1.0.0; charset=utf-8")], page)
}

/// The only line on standard output. Whoever started the process may be waiting for it, or gone.
pub fn announce_ready() {
    writeln!(io::stdout(), "ready").ok();
}
