//! What has to happen before `s3s` sees a request, and after it has answered.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    extract::{Request, State},
    http::{Method, StatusCode, header as name},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use s3s::{S3Error, s3_error, service::S3Service};
use tokio::time::timeout;

use crate::{
    chunks,
    terms::{header, set},
};

/// A refused upload is read on for this long, since many clients look for an answer only once
/// they have sent everything, and would otherwise see a broken connection instead.
const LINGER: Duration = Duration::from_secs(2);

/// A POST's body as far as it has been read. `s3s` parses it, within a limit, but checks neither
/// its `Content-MD5` nor its checksum.
#[derive(Clone, Default)]
pub struct Posted(pub Arc<Mutex<Vec<u8>>>);

pub async fn serve(State(service): State<S3Service>, request: Request) -> Response {
    let waits = request.headers().contains_key(name::EXPECT);
    let mut response = forward(service, request).await.unwrap_or_else(|error| {
        let answer = error.to_http_response().expect("an error is plain XML");
        answer.map(Body::new)
    });
    if waits && !response.status().is_success() {
        // The body may never have been asked for, and neither end can tell what comes next.
        set(response.headers_mut(), "connection", "close");
    }
    match response.status() {
        StatusCode::SERVICE_UNAVAILABLE => set(response.headers_mut(), "retry-after", "1"),
        // `s3s` does this for a GET, but not for a HEAD.
        StatusCode::OK if response.headers().contains_key(name::CONTENT_RANGE) => {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        _ => {}
    }
    response
}

async fn forward(service: S3Service, request: Request) -> Result<Response, S3Error> {
    let (mut head, mut body) = request.into_parts();
    let posted = Posted::default();
    head.extensions.insert(posted.clone());
    let says = |name, start| header(&head.headers, name).is_some_and(|v| v.starts_with(start));
    let is_post = head.method == Method::POST;
    if !body.is_end_stream() {
        let sent = Sent { body: Some(body.into_data_stream()), coming: !says("expect", "100") };
        body = if says("x-amz-content-sha256", "STREAMING-") {
            Body::from_stream(chunks::bounded(sent))
        } else if is_post {
            Body::from_stream(sent.inspect_ok(move |b| posted.0.lock().extend_from_slice(b)))
        } else {
            Body::from_stream(sent)
        };
    }
    // `s3s` would gather a form's whole file in memory, even an anonymous one's.
    let kind = header(&head.headers, name::CONTENT_TYPE).unwrap_or_default().to_lowercase();
    if is_post && kind.contains("multipart/form-data") {
        return Err(s3_error!(NotImplemented, "uploading with a form is not supported"));
    }

    match service.call(Request::from_parts(head, s3s::Body::http_body_unsync(body))).await {
        // No operation of ours says so. It is how `s3s` reports a bad body that it read itself.
        Ok(answer) if answer.status() == StatusCode::INTERNAL_SERVER_ERROR => {
            Err(s3_error!(BadDigest, "the body is cut short, or is not what was signed"))
        }
        Ok(answer) => Ok(answer.into_response()),
        Err(_) => Err(s3_error!(ServiceUnavailable, "the answer could not be put into XML")),
    }
}

/// A request's body, which lingers if it is dropped before its end.
struct Sent {
    body: Option<BodyDataStream>,
    /// Not while the client waits to be told to continue, nor after the end.
    coming: bool,
}

impl Stream for Sent {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Option<Self::Item>> {
        let next = self.body.as_mut().map_or(Poll::Ready(None), |body| body.poll_next_unpin(cx));
        self.coming = !matches!(next, Poll::Ready(None | Some(Err(_))));
        next
    }
}

impl Drop for Sent {
    fn drop(&mut self) {
        if let Some(mut body) = self.body.take().filter(|_| self.coming) {
            let read_on = async move { while let Some(Ok(_)) = body.next().await {} };
            tokio::spawn(timeout(LINGER, read_on));
        }
    }
}
