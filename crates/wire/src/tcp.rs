//! The only place where sockets are made.

use std::{
    io,
    net::{IpAddr, Ipv4Addr, SocketAddr},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    io::AsyncReadExt,
    net::{TcpListener, TcpSocket, TcpStream, lookup_host},
};

/// Room for a whole fleet that dials at once. A dial that finds the queue full waits a second.
const BACKLOG: i32 = 4096;

/// Callers close what they don't use, so only those that vanished are ever probed.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(120));

/// Sent ahead of the handshake, which begins with another byte, by a caller who can wait. Nothing
/// vouches for it, since all that it can get is lower priority.
pub const BACKGROUND: u8 = b'b';

/// Waits for a caller's first byte, and takes it if it is [`BACKGROUND`].
pub async fn is_background(stream: &mut TcpStream) -> io::Result<bool> {
    let mut first = [0];
    stream.peek(&mut first).await?;
    Ok(first == [BACKGROUND] && stream.read_u8().await.is_ok())
}

pub async fn dial(address: &str, from: Option<IpAddr>) -> io::Result<TcpStream> {
    let mut failure = io::Error::other("the name has no address");
    for to in lookup_host(address).await? {
        match connect(to, from).await {
            Ok(stream) => return Ok(stream),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

async fn connect(to: SocketAddr, from: Option<IpAddr>) -> io::Result<TcpStream> {
    let socket = if to.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    if let Some(IpAddr::V4(from)) = from
        && from.is_loopback()
        && from != Ipv4Addr::LOCALHOST
        && matches!(to.ip(), IpAddr::V4(to) if to.is_loopback())
    {
        // Otherwise binding takes a port for itself, which connections to other peers could share.
        #[cfg(target_os = "linux")]
        nix::sys::socket::setsockopt(
            &socket,
            nix::sys::socket::sockopt::IpBindAddressNoPort,
            &true,
        )?;
        socket.bind((from, 0).into())?;
    }
    socket.set_nodelay(true)?;
    socket.connect(to).await
}

pub fn widen_backlog(listener: &TcpListener) -> io::Result<()> {
    SockRef::from(listener).listen(BACKLOG)
}

pub async fn accept(listener: &TcpListener) -> io::Result<(TcpStream, SocketAddr)> {
    let (stream, caller) = listener.accept().await?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok((stream, caller))
}
