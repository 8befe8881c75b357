//! What has to happen before `s3s` sees a request, and after it has answered.

use std::sync::Arc;

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{Method, StatusCode, header as name},
    response::{IntoResponse, Response},
};
use futures::TryStreamExt;
use parking_lot::Mutex;
use s3s::{S3Error, s3_error, service::S3Service};
use telemetry::RequestContext;

use crate::{
    Domains, chunks,
    terms::{header, set},
};

/// A POST's body as far as it has been read. `s3s` parses it, within a limit, but checks neither
/// its `Content-MD5` nor its checksum.
#[derive(Clone, Default)]
pub struct Posted(pub Arc<Mutex<Vec<u8>>>);

#[derive(Clone)]
pub struct Front {
    pub service: S3Service,
    pub domains: Domains,
}

pub async fn serve(State(front): State<Front>, request: Request) -> Response {
    let mut response = forward(front, request).await.unwrap_or_else(|error| {
        let answer = error.to_http_response().expect("an error is plain XML");
        answer.map(Body::new)
    });
    match response.status() {
        StatusCode::SERVICE_UNAVAILABLE => set(response.headers_mut(), "retry-after", "1"),
        // `s3s` does this for a GET, but not for a HEAD.
        StatusCode::OK if response.headers().contains_key(name::CONTENT_RANGE) => {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        _ => {}
    }
    with_request_id(response).await
}

/// `s3s` has no way to put it in the errors that it makes itself, such as for a bad signature.
async fn with_request_id(response: Response) -> Response {
    let is_error = response.status() >= StatusCode::BAD_REQUEST;
    let Some(request) = RequestContext::current().filter(|_| is_error) else { return response };
    let (head, body) = response.into_parts();
    let xml = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let mut xml = String::from_utf8_lossy(&xml).into_owned();
    if !xml.contains("<RequestId>") {
        xml = xml.replace("</Error>", &format!("<RequestId>{}</RequestId></Error>", request.id()));
    }
    Response::from_parts(head, xml.into())
}

async fn forward(Front { service, domains }: Front, request: Request) -> Result<Response, S3Error> {
    let (mut head, mut body) = request.into_parts();
    domains.check(&head.uri, &head.headers)?;
    let posted = Posted::default();
    head.extensions.insert(posted.clone());
    let says = |name, start| header(&head.headers, name).is_some_and(|v| v.starts_with(start));
    let is_post = head.method == Method::POST;
    if !body.is_end_stream() {
        let sent = body.into_data_stream();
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
