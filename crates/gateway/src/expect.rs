//! Answering `Expect: 100-continue` on a request that has no body.
//!
//! hyper says `100 Continue` only when a body is read. If boto3 or the AWS CLI gets a 200 in its
//! place, it takes that for the status of its next upload too, whatever becomes of that. Closing
//! the connection is not enough, since a load balancer keeps its own to the client open.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use axum::{
    body::HttpBody,
    http::{Request, Version, header},
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
};

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// The `100 Continue` that one connection owes, if any.
#[derive(Clone, Default)]
pub struct Interim(Arc<Mutex<Option<Owed>>>);

struct Owed {
    unsent: &'static [u8],
    /// Dropping it lets the request go on.
    _waiting: oneshot::Sender<()>,
}

impl Interim {
    /// Ends once the request has been told to continue, if it asks and hyper won't tell it.
    pub fn send<B: HttpBody>(&self, request: &Request<B>) -> impl Future<Output = ()> + use<B> {
        let expect = request.headers().get(header::EXPECT);
        let asks = expect.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"));
        let is_owed =
            asks && request.version() == Version::HTTP_11 && request.body().is_end_stream();
        let sent = is_owed.then(|| {
            let (_waiting, sent) = oneshot::channel();
            *self.0.lock() = Some(Owed { unsent: CONTINUE, _waiting });
            sent
        });
        async {
            if let Some(sent) = sent {
                sent.await.ok();
            }
        }
    }

    pub fn on<S>(&self, stream: S) -> WithInterim<S> {
        WithInterim { stream, interim: self.clone() }
    }
}

/// Writes what is owed when hyper flushes. It does so whenever it has no more to write, so this
/// never lands inside an earlier answer.
pub struct WithInterim<S> {
    stream: S,
    interim: Interim,
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WithInterim<S> {
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let WithInterim { stream, interim } = self.get_mut();
        let mut owed = interim.0.lock();
        while let Some(Owed { unsent, .. }) = owed.as_mut().filter(|it| !it.unsent.is_empty()) {
            match ready!(Pin::new(&mut *stream).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => *unsent = &unsent[written..],
            }
        }
        *owed = None;
        Pin::new(stream).poll_flush(cx)
    }

    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for WithInterim<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, buffer)
    }
}
