//! One line of JSON for each request, on standard error. A thread writes them, so that a slow disk
//! delays no request.

use std::{
    borrow::Cow,
    io::{self, Write},
    net::IpAddr,
    pin::Pin,
    sync::mpsc::{Receiver, SyncSender, sync_channel},
    task::{Context, Poll, ready},
    thread,
    time::Duration,
};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::Request,
    http::{Method, header::HOST},
    response::Response,
};
use hyper::body::{Frame, SizeHint};
use percent_encoding::{CONTROLS, utf8_percent_encode};
use prometheus_client::metrics::counter::Counter;
use protocol::fixity::Date;
use serde::Serialize;
use telemetry::RequestContext;
use tokio::{
    sync::oneshot,
    time::{Instant, timeout},
};

/// Lines that may wait for the disk: seconds of a busy gateway's, and 90 MB of the longest.
const QUEUED: usize = 8192;

/// The thread writes this often at most, so that a request needn't wake it.
const WRITE_EVERY: Duration = Duration::from_millis(20);

/// Any bucket, key and version fit, however they are escaped.
const LOGGED_PATH: usize = 3500;
const LOGGED_HOST: usize = 260;

/// A link has it in its query.
const COPY_SOURCE: &str = "x-amz-copy-source";

enum Message {
    Line(Vec<u8>),
    /// It is dropped once all earlier lines have been written.
    Flush(oneshot::Sender<()>),
}

#[derive(Clone)]
pub struct AccessLog {
    queue: SyncSender<Message>,
    pub dropped: Counter,
}

impl AccessLog {
    pub fn start() -> io::Result<AccessLog> {
        let (queue, messages) = sync_channel(QUEUED);
        let log = AccessLog { queue, dropped: Counter::default() };
        let dropped = log.dropped.clone();
        thread::Builder::new().name("access-log".into()).spawn(|| write(messages, dropped))?;
        Ok(log)
    }

    pub fn begin(&self, context: &RequestContext, request: &Request) -> Entry {
        let header = request.headers().get(COPY_SOURCE);
        let mut copy_source = header.map(|it| String::from_utf8_lossy(it.as_bytes()));
        for (name, value) in form_urlencoded::parse(request.uri().query().unwrap_or("").as_bytes())
        {
            if name.eq_ignore_ascii_case(COPY_SOURCE) {
                copy_source.get_or_insert(value);
            }
        }
        let host = request.headers().get(HOST).and_then(|host| host.to_str().ok());
        Entry {
            log: self.clone(),
            context: context.clone(),
            at: host::now().into(),
            began: Instant::now(),
            method: request.method().clone(),
            host: host.map(|host| cut(host, LOGGED_HOST)),
            path: cut(&escaped(request.uri().path()), LOGGED_PATH),
            copy_source: copy_source.map(|it| cut(&escaped(&it), LOGGED_PATH)),
            received: request.body().size_hint().exact(),
            status: None,
            sent: 0,
        }
    }

    /// For a gateway that is stopping.
    pub async fn flush(&self) {
        let (done, written) = oneshot::channel();
        drop(self.queue.try_send(Message::Flush(done)));
        timeout(Duration::from_secs(1), written).await.ok();
    }
}

fn cut(text: &str, most: usize) -> String {
    text[..text.floor_char_boundary(most)].to_owned()
}

/// A path may have control characters beyond ASCII, which JSON leaves as they are and terminals obey.
fn escaped(path: &str) -> Cow<'_, str> {
    utf8_percent_encode(path, CONTROLS).into()
}

fn write(messages: Receiver<Message>, dropped: Counter) {
    while let Ok(first) = messages.recv() {
        let (mut lines, mut flushes) = (vec![], vec![]);
        for message in [first].into_iter().chain(messages.try_iter().take(QUEUED)) {
            match message {
                Message::Line(line) => lines.push(line),
                Message::Flush(done) => flushes.push(done),
            }
        }
        if io::stderr().write_all(&lines.concat()).is_err() {
            dropped.inc_by(lines.len() as u64);
        }
        drop((lines, flushes));
        thread::sleep(WRITE_EVERY);
    }
}

/// A request under way. Its line is written when this is dropped, however the request has ended.
pub struct Entry {
    log: AccessLog,
    context: RequestContext,
    at: Date,
    began: Instant,
    method: Method,
    host: Option<String>,
    /// Without the query, which may hold a signature.
    path: String,
    copy_source: Option<String>,
    received: Option<u64>,
    status: Option<u16>,
    sent: u64,
}

#[derive(Serialize)]
struct Line<'a> {
    at: Date,
    request: &'a str,
    address: Option<IpAddr>,
    by: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    link: Option<protocol::LinkId>,
    method: &'a str,
    host: Option<&'a str>,
    path: &'a str,
    #[serde(skip_serializing_if = "Option::is_none")]
    key: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    copy_source: Option<&'a str>,
    operation: Option<&'a str>,
    status: Option<u16>,
    request_bytes: Option<u64>,
    response_bytes: u64,
    seconds: f64,
}

impl Entry {
    pub fn answer(mut self, response: Response) -> Response {
        self.status = Some(response.status().as_u16());
        response.map(|body| Body::new(Counted { body, entry: self }))
    }
}

impl Drop for Entry {
    fn drop(&mut self) {
        let by = self.context.token_name();
        if by.is_none() && ["/healthz", "/readyz", "/readyz/reads"].contains(&&*self.path) {
            return;
        }
        let line = Line {
            at: self.at,
            request: self.context.id(),
            address: self.context.source().address,
            by,
            link: self.context.link().filter(|it| by.is_some() && !it.is_own).map(|it| it.link),
            method: self.method.as_str().get(..16).unwrap_or(self.method.as_str()),
            host: self.host.as_deref(),
            path: &self.path,
            key: self.context.key().map(|it| cut(&escaped(&it.replace('%', "%25")), LOGGED_PATH)),
            copy_source: self.copy_source.as_deref().filter(|_| {
                matches!(self.context.operation(), Some("CopyObject" | "UploadPartCopy"))
            }),
            operation: self.context.operation(),
            status: self.status,
            request_bytes: self.received,
            response_bytes: self.sent,
            seconds: self.began.elapsed().as_micros() as f64 / 1e6,
        };
        let mut line = serde_json::to_vec(&line).expect("it is plain data");
        line.push(b'\n');
        if self.log.queue.try_send(Message::Line(line)).is_err() {
            self.log.dropped.inc();
        }
    }
}

struct Counted {
    body: Body,
    entry: Entry,
}

impl HttpBody for Counted {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        task: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let next = ready!(Pin::new(&mut self.body).poll_frame(task));
        if let Some(Ok(frame)) = &next {
            self.entry.sent += frame.data_ref().map_or(0, Bytes::len) as u64;
        }
        Poll::Ready(next)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
