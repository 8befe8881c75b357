//! The other end is rustls's own record layer.

use std::sync::Arc;

use futures::FutureExt;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpListener,
};

use super::*;
use crate::{handshake, tcp, tls::Tls};

type Theirs = tokio_rustls::TlsStream<tcp::Stream>;

async fn pair(is_ours_the_client: bool) -> (TlsStream, Theirs) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let theirs = tcp::Route::Exact(listener.local_addr().unwrap()).dial(None).await.unwrap();
    let ours = Socket::new(tcp::accept(&mut listener.into()).await.unwrap().0, Arc::default());
    let Tls { client, server, .. } = Tls::new(&protocol::Secret([1; 32]).into());
    let (mut ours, theirs) = if is_ours_the_client {
        let theirs = tokio_rustls::TlsAcceptor::from(server).accept(theirs);
        let ours = async {
            let mut connected = handshake::connect(client, ours).await?;
            connected.0.flush().await.map(|()| connected)
        };
        let (ours, theirs) = tokio::try_join!(ours, theirs).unwrap();
        (ours.0, theirs.into())
    } else {
        let name = "shardtide".try_into().unwrap();
        let theirs = tokio_rustls::TlsConnector::from(client).connect(name, theirs);
        let (ours, theirs) = tokio::try_join!(handshake::accept(server, ours), theirs).unwrap();
        (ours.0, theirs.into())
    };
    ours.lift_limit();
    (ours, theirs)
}

/// Sends `len` bytes in slices of `step`, and checks that they arrive.
async fn cross(
    from: &mut (impl AsyncWrite + Unpin),
    to: &mut (impl AsyncRead + Unpin),
    len: usize,
    step: usize,
) {
    let (sent, mut got) = (Vec::from_iter((0..len).map(|at| (at % 251) as u8)), vec![1; len]);
    let write = async {
        let mut left = &mut Vec::from_iter(sent.chunks(step).map(IoSlice::new))[..];
        while !left.is_empty() {
            let written = from.write_vectored(left).await?;
            IoSlice::advance_slices(&mut left, written);
        }
        from.flush().await
    };
    tokio::try_join!(write, to.read_exact(&mut got)).unwrap();
    assert!(got == sent, "{len} bytes in slices of {step}");
}

#[tokio::test]
async fn bytes_in_any_slices_cross_to_and_from_rustls() {
    for is_ours_the_client in [true, false] {
        let (mut ours, mut theirs) = pair(is_ours_the_client).await;
        for len in [1, 252, RECORD - 1, RECORD, RECORD + 1, BATCH, 40 * BATCH + 7] {
            for step in [100, RECORD, 39_024, usize::MAX] {
                cross(&mut ours, &mut theirs, len, step).await;
                cross(&mut theirs, &mut ours, len, step).await;
            }
        }
    }
}

#[tokio::test]
async fn a_key_is_replaced_at_its_limit_and_when_the_peer_asks() {
    for is_ours_the_client in [true, false] {
        let (mut ours, mut theirs) = pair(is_ours_the_client).await;
        let records = 3 * RECORDS_PER_KEY as usize + 2;
        cross(&mut ours, &mut theirs, records * RECORD, RECORD).await;
        assert_eq!(ours.sending.sequence, 2);

        match &mut theirs {
            Theirs::Client(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
            Theirs::Server(stream) => stream.get_mut().1.refresh_traffic_keys().unwrap(),
        }
        cross(&mut theirs, &mut ours, 9, 9).await;
        cross(&mut ours, &mut theirs, 9, 9).await;
        assert_eq!(ours.sending.sequence, 1);
    }
}

#[tokio::test]
async fn a_peer_that_stalls_within_a_record_holds_no_more_memory_than_that() {
    let (mut ours, mut theirs) = pair(false).await;
    cross(&mut theirs, &mut ours, 4 * BATCH, BATCH).await;
    let Theirs::Client(theirs) = theirs else { unreachable!() };
    let ((mut socket, mut connection), mut sealed) = (theirs.into_inner(), vec![]);
    io::Write::write_all(&mut connection.writer(), &[7; 3 * RECORD]).unwrap();
    connection.write_tls(&mut sealed).unwrap();
    let (early, late) = sealed.split_at(sealed.len() - RECORD / 2);

    let mut got = vec![0; 3 * RECORD];
    let (whole, cut) = got.split_at_mut(2 * RECORD);
    tokio::try_join!(socket.write_all(early), ours.read_exact(whole)).unwrap();
    assert!(ours.read(cut).now_or_never().is_none());
    assert!(!ours.socket.received.try_reclaim(RECORD), "it has room to spare");

    tokio::try_join!(socket.write_all(late), ours.read_exact(cut)).unwrap();
    assert!(got == [7; 3 * RECORD]);
}

/// Has rustls seal two records of one byte each, and gives what is read of `forge`'s version of them.
async fn read_forged(forge: impl FnOnce(&[u8], &[u8]) -> Vec<u8>) -> Vec<u8> {
    let (mut ours, Theirs::Client(theirs)) = pair(false).await else { unreachable!() };
    let (mut socket, mut connection) = theirs.into_inner();
    let [first, second] = [b"a", b"b"].map(|content| {
        let mut record = vec![];
        io::Write::write_all(&mut connection.writer(), content).unwrap();
        connection.write_tls(&mut record).unwrap();
        record
    });
    socket.write_all(&forge(&first, &second)).await.unwrap();
    drop(socket);
    let mut read = vec![];
    ours.read_to_end(&mut read).await.unwrap_err();
    read
}

#[tokio::test]
async fn no_record_is_read_that_was_changed_cut_repeated_or_moved() {
    assert_eq!(read_forged(|a, b| [a, b].concat()).await, b"ab");
    assert_eq!(read_forged(|a, _| [a, a].concat()).await, b"a");
    assert_eq!(read_forged(|a, b| [b, a].concat()).await, b"");
    assert_eq!(read_forged(|a, _| [&[23, 3, 3, 0, 0], a].concat()).await, b"");
    for at in 0..sealed_len(1) as usize {
        let flip = |a: &[u8], b: &[u8]| [&a[..at], &[a[at] ^ 1], &a[at + 1..], b].concat();
        assert_eq!(read_forged(flip).await, b"");
        assert_eq!(read_forged(|a, b| [a, &b[..at]].concat()).await, b"a");
    }
}
