//! Carrying rustls's handshake over a socket.

use std::{future::poll_fn, io, sync::Arc};

use rustls::{
    ClientConfig, CommonState, ServerConfig,
    client::UnbufferedClientConnection,
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    unbuffered::{ConnectionState, UnbufferedStatus},
};

use crate::{
    frame::garbage,
    records::{TlsStream, poll_record},
    socket::{MOST_HANDSHAKE, Socket},
};

/// The SubjectPublicKeyInfo of the key with which the other end has signed the handshake.
type PeerKey = Vec<u8>;

/// Its last flight waits for a flush, to leave in one packet with what is written next.
pub async fn connect(
    config: Arc<ClientConfig>,
    mut socket: Socket,
) -> io::Result<(TlsStream, PeerKey)> {
    let name = ServerName::try_from("shardtide").expect("a valid name");
    let mut end = UnbufferedClientConnection::new(config, name).map_err(refusal)?;
    shake(&mut socket, |received, unsent| step(end.process_tls_records(received), unsent)).await?;
    let key = peer_key(&end);
    Ok((TlsStream::new(socket, end.dangerous_into_kernel_connection().map_err(refusal)?), key))
}

pub async fn accept(
    config: Arc<ServerConfig>,
    mut socket: Socket,
) -> io::Result<(TlsStream, PeerKey)> {
    let mut end = UnbufferedServerConnection::new(config).map_err(refusal)?;
    shake(&mut socket, |received, unsent| step(end.process_tls_records(received), unsent)).await?;
    let key = peer_key(&end);
    Ok((TlsStream::new(socket, end.dangerous_into_kernel_connection().map_err(refusal)?), key))
}

fn peer_key(end: &CommonState) -> PeerKey {
    end.peer_certificates().and_then(<[_]>::first).map(|it| it.to_vec()).unwrap_or_default()
}

enum Next {
    Step,
    Receive,
    Done,
}

/// rustls gets one record at a time, so that it takes none of those that follow the handshake.
/// It gives up its keys only if that is complete.
async fn shake(
    socket: &mut Socket,
    mut step: impl FnMut(&mut [u8], &mut Vec<u8>) -> io::Result<(usize, Next)>,
) -> io::Result<()> {
    let mut received = vec![];
    loop {
        let (used, next) = step(&mut received, &mut socket.unsent)?;
        received.drain(..used);
        match next {
            Next::Step => {}
            Next::Receive => {
                poll_fn(|cx| socket.poll_send(cx)).await?;
                let len = poll_fn(|cx| poll_record(socket, cx)).await?;
                received.extend_from_slice(&socket.received.split_to(len));
            }
            Next::Done => return Ok(()),
        }
    }
}

/// Also gives how many of the received bytes rustls has finished with.
fn step<End>(status: UnbufferedStatus<End>, unsent: &mut Vec<u8>) -> io::Result<(usize, Next)> {
    let next = match status.state.map_err(refusal)? {
        ConnectionState::EncodeTlsData(mut record) => {
            let mut bytes = [0; MOST_HANDSHAKE];
            let len = record.encode(&mut bytes).map_err(io::Error::other)?;
            unsent.extend_from_slice(&bytes[..len]);
            Next::Step
        }
        ConnectionState::TransmitTlsData(flight) => {
            flight.done();
            Next::Step
        }
        ConnectionState::BlockedHandshake => Next::Receive,
        ConnectionState::WriteTraffic(_) => Next::Done,
        _ => return Err(garbage("it broke off the handshake")),
    };
    Ok((status.discard, next))
}

fn refusal(error: rustls::Error) -> io::Error {
    match error {
        rustls::Error::InvalidCertificate(_) => garbage("it does not hold this cluster's secret"),
        _ => garbage(error.to_string()),
    }
}
