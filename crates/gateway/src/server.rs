//! Accepting HTTP connections, with or without TLS, and within bounds.

use std::{io, path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use axum::{Router, middleware};
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use socket2::SockRef;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::{
    TlsAcceptor,
    rustls::{
        ServerConfig,
        crypto::aws_lc_rs,
        pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
    },
};
use tokio_util::sync::CancellationToken;

use crate::linger;

/// Each has buffers of its own, outside the client's memory. More wait in the kernel's queue.
const CONNECTIONS: u32 = 10_000;
const BUFFER: usize = 256 << 10;

/// How long a connection may stay idle, take over a handshake or a request's head, or leave an
/// answer unread.
const IDLE: Duration = Duration::from_secs(120);

/// How long requests in progress get to finish when the gateway is told to stop.
const DRAIN: Duration = Duration::from_secs(30);

/// PEM files.
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub struct Server {
    tls: Option<TlsAcceptor>,
    slots: Arc<Semaphore>,
}

impl Server {
    pub fn new(tls: Option<&Tls>) -> anyhow::Result<Server> {
        let tls = tls.map(acceptor).transpose()?;
        Ok(Server { tls, slots: Arc::new(Semaphore::new(CONNECTIONS as usize)) })
    }

    pub async fn serve(&self, apis: [(TcpListener, Router); 2], stop: CancellationToken) {
        let accepting = apis.map(|(listener, routes)| self.accept(listener, routes, &stop));
        stop.run_until_cancelled(futures::future::join_all(accepting)).await;
        timeout(DRAIN, self.slots.acquire_many(CONNECTIONS)).await.ok();
    }

    async fn accept(&self, listener: TcpListener, routes: Router, stop: &CancellationToken) {
        let routes = routes.layer(middleware::from_fn(linger::close_after_refusal));
        while let Ok(slot) = self.slots.clone().acquire_owned().await {
            let Ok((mut socket, _)) = listener.accept().await else {
                sleep(Duration::from_millis(50)).await; // Out of files, most likely.
                continue;
            };
            tune(&socket).ok();
            let (tls, routes, stop) = (self.tls.clone(), routes.clone(), stop.clone());
            host::spawn(async move {
                let _slot = slot;
                match tls {
                    None => converse(&mut socket, routes, &stop).await,
                    Some(tls) => match timeout(IDLE, tls.accept(&mut socket)).await {
                        Ok(Ok(stream)) => converse(stream, routes, &stop).await,
                        _ => return,
                    },
                }
                stop.run_until_cancelled(linger::close(socket)).await;
            });
        }
    }
}

fn tune(socket: &TcpStream) -> io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    // Or the kernel takes megabytes for each slow reader, which then passes for a fast one.
    socket.set_tcp_notsent_lowat(BUFFER as u32)?;
    socket.set_tcp_user_timeout(Some(IDLE))
}

async fn converse(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    routes: Router,
    stop: &CancellationToken,
) {
    let mut http = http1::Builder::new();
    http.timer(TokioTimer::new()).header_read_timeout(IDLE).max_buf_size(BUFFER);
    let connection = http.serve_connection(TokioIo::new(stream), TowerToHyperService::new(routes));
    let mut connection = std::pin::pin!(connection);
    if stop.run_until_cancelled(connection.as_mut()).await.is_none() {
        connection.as_mut().graceful_shutdown();
        connection.await.ok();
    }
}

fn acceptor(Tls { certificate, key }: &Tls) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate)
        .and_then(Iterator::collect)
        .with_context(|| format!("can't read the certificate {}", certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(key)
        .with_context(|| format!("can't read the key {}", key.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)?;
    Ok(Arc::new(config).into())
}
