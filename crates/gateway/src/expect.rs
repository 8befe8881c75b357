//! What hyper has no hook for: `Expect: 100-continue` on a request that has no body, saying so again to
//! keep a client waiting, and the answer to a head that it can't parse.
//!
//! hyper says `100 Continue` only when a body is read. If boto3 or the AWS CLI gets a 200 in its
//! place, it takes that for the status of its next upload too, whatever becomes of that. Closing
//! the connection is not enough, since a load balancer keeps its own to the client open.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{
    body::{Body, HttpBody},
    http::{Request, StatusCode, Version, header},
    response::Response,
};
use bytes::{Buf, Bytes};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::oneshot,
    time::sleep,
};
use wire::Ticket;

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

/// Botocore gives up on an answer after a minute of silence.
const REMIND_EVERY: Duration = Duration::from_secs(20);

/// What one connection has to write itself.
#[derive(Clone, Default)]
pub struct Interim(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    owed: Option<Owed>,
    /// It has a clone for each request whose answer hyper hasn't finished with.
    requests: Arc<()>,
    /// Whether some of an answer of ours may be unwritten. If not, what hyper writes is its own.
    is_answering: bool,
}

struct Owed {
    unsent: Bytes,
    /// Dropping it lets the request go on.
    _waiting: Option<oneshot::Sender<()>>,
}

impl Interim {
    /// Call it for each request, and pass the answer through what it gives.
    pub fn answering(&self) -> impl FnOnce(Response) -> Response + use<> {
        let mut state = self.0.lock();
        state.is_answering = true;
        let request = state.requests.clone();
        let keep = move |error| (&request, error).1;
        |answer| answer.map(|body| Body::new(body.map_err(keep)))
    }

    /// Ends once the request has been told to continue, if it asks and hyper won't tell it.
    pub fn send<B: HttpBody>(&self, request: &Request<B>) -> impl Future<Output = ()> + use<B> {
        let is_owed = asks_leave(request) && request.body().is_end_stream();
        let sent = is_owed.then(|| {
            let (waiting, sent) = oneshot::channel();
            self.0.lock().owed = Some(Owed { unsent: CONTINUE.into(), _waiting: Some(waiting) });
            sent
        });
        async {
            if let Some(sent) = sent {
                sent.await.ok();
            }
        }
    }

    pub fn on<S>(&self, stream: S, refusal: Refusal, ticket: Arc<Ticket>) -> WithInterim<S> {
        WithInterim { stream, interim: self.clone(), refusal, ticket }
    }
}

fn asks_leave<B>(request: &Request<B>) -> bool {
    let expect = request.headers().get(header::EXPECT);
    request.version() == Version::HTTP_11
        && expect.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(b"100-continue"))
}

/// Keeps boto3 and the AWS CLI waiting for an answer, in the place of sending the body again. They skip
/// any number of `100 Continue`, which not every client does.
pub struct Reminders(Option<Interim>);

impl Reminders {
    pub fn of<B>(request: &Request<B>) -> Reminders {
        let agent = request.headers().get(header::USER_AGENT).and_then(|it| it.to_str().ok());
        let is_botocore =
            agent.is_some_and(|it| it.starts_with("aws-cli/") || it.contains("Botocore/"));
        Reminders(
            request.extensions().get().filter(|_| is_botocore && asks_leave(request)).cloned(),
        )
    }

    /// It must run in the connection's task, whose next flush writes each.
    pub async fn until<T>(self, answer: impl Future<Output = T>, is_due: impl Fn() -> bool) -> T {
        let remind = async |interim: Interim| {
            loop {
                sleep(REMIND_EVERY).await;
                if is_due() {
                    let reminder = Owed { unsent: CONTINUE.into(), _waiting: None };
                    interim.0.lock().owed.get_or_insert(reminder);
                }
            }
        };
        let Some(interim) = self.0 else { return answer.await };
        let answer = tokio::select! {
            biased;
            answer = answer => answer,
            never = remind(interim.clone()) => never,
        };
        // One that the socket has yet to take must not follow the answer.
        let sent = interim.0.lock().owed.as_mut().map(|owed| {
            let (waiting, sent) = oneshot::channel();
            owed._waiting = Some(waiting);
            sent
        });
        futures::future::OptionFuture::from(sent).await;
        answer
    }
}

/// Gives the type and the body of an error that has this status, this reason and this request ID.
pub type Refusal = fn(StatusCode, &str, &str) -> (&'static str, String);

/// Writes what is owed when hyper flushes. It does so whenever it has no more to write, so this
/// never lands inside an earlier answer.
pub struct WithInterim<S> {
    stream: S,
    interim: Interim,
    refusal: Refusal,
    /// It is told when the last answer has been written whole.
    ticket: Arc<Ticket>,
}

impl<S> WithInterim<S> {
    /// hyper's own refusal has no request ID and no body, so another is owed in its place.
    fn replaces(&self, bytes: &[u8]) -> bool {
        let mut state = self.interim.0.lock();
        let is_own =
            !state.is_answering && bytes.starts_with(b"HTTP/1.") && bytes.ends_with(b"\r\n\r\n");
        let code = bytes.get(9..12).filter(|_| is_own);
        let Some(status) = code.and_then(|code| StatusCode::from_bytes(code).ok()) else {
            return false;
        };
        let id = format!("{:016x}", rand::random::<u64>());
        let (kind, body) =
            (self.refusal)(status, "the request's head is malformed, or too long", &id);
        let answer = format!(
            "HTTP/1.1 {status}\r\nconnection: close\r\ncache-control: no-store\r\n\
             x-request-id: {id}\r\nx-amz-request-id: {id}\r\n\
             content-type: {kind}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        );
        state.owed = Some(Owed { unsent: answer.into(), _waiting: None });
        true
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for WithInterim<S> {
    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let WithInterim { stream, interim, ticket, .. } = self.get_mut();
        let State { owed, requests, is_answering } = &mut *interim.0.lock();
        *is_answering = Arc::strong_count(requests) > 1;
        while let Some(Owed { unsent, .. }) = owed.as_mut().filter(|it| !it.unsent.is_empty()) {
            match ready!(Pin::new(&mut *stream).poll_write(cx, unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => unsent.advance(written),
            }
        }
        *owed = None;
        ready!(Pin::new(stream).poll_flush(cx))?;
        if !*is_answering {
            ticket.set_busy(false);
        }
        Poll::Ready(Ok(()))
    }

    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        if self.replaces(bytes) {
            return Poll::Ready(Ok(bytes.len()));
        }
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        if let Some(first) = slices.first().filter(|first| self.replaces(first)) {
            return Poll::Ready(Ok(first.len()));
        }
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
