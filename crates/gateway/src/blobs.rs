//! Uploading and downloading.

use std::time::Duration;

use axum::{
    body::{Body, HttpBody},
    extract::{FromRequest, Path, Request},
    http::{HeaderMap, Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use client::Transfer;
use http_body_util::BodyExt;
use protocol::{Certificate, ContentId, Grant, report::Saved};
use s3::range::{self, Wanted};
use telemetry::{Fetched, RequestContext};
use tokio::time::timeout;
use utoipa::ToSchema;

use crate::{
    Answer, Gateway,
    auth::{Adder, Inspector, Reader},
    conditions,
    json::Json,
    problem::Problem,
};

/// An upload that sends nothing for this long is abandoned.
const SILENCE: Duration = Duration::from_secs(120);

/// Without this header, hard disks would seek for each range of a blob that is read whole.
pub const READ_AHEAD: &str = "shardtide-read-ahead";

/// Any bytes.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Bytes(());

/// An upload's body.
pub struct Incoming(Body);

impl<S: Sync> FromRequest<S> for Incoming {
    type Rejection = Problem;

    async fn from_request(request: Request, _: &S) -> Result<Incoming, Problem> {
        if request.uri().query().is_some_and(|query| !query.is_empty()) {
            return Err(Problem::new(StatusCode::BAD_REQUEST, "an upload takes no parameters"));
        }
        Ok(Incoming(request.into_body()))
    }
}

impl Incoming {
    /// If the request gives it.
    pub fn size(&self) -> Option<u64> {
        HttpBody::size_hint(&self.0).exact()
    }

    pub async fn next(&mut self) -> Result<Option<bytes::Bytes>, Problem> {
        let silent = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload stopped sending");
        let cut =
            |why| Problem::new(StatusCode::BAD_REQUEST, format!("the upload was cut short: {why}"));
        let frame =
            timeout(SILENCE, self.0.frame()).await.map_err(silent)?.transpose().map_err(cut)?;
        // It may be a digest, which its sender would take to have been checked.
        let trailer = |_| Problem::new(StatusCode::BAD_REQUEST, "trailers are not supported");
        frame.map(|frame| frame.into_data().map_err(trailer)).transpose()
    }
}

/// Save a blob, and hold it
///
/// It needs a `Content-Length`, or chunks. The answer comes only once the blob is certified.
#[utoipa::path(
    put, path = "/v1/blobs",
    request_body(content = Bytes, content_type = "application/octet-stream"),
    responses((status = 201, body = Saved), (status = 200, body = Saved, description = "It existed")),
)]
pub async fn put(
    adder: Adder,
    headers: HeaderMap,
    incoming: Incoming,
) -> Result<Response, Problem> {
    // HTTP gives it no body, whatever follows its head. Every other upload is checked against an ID.
    if !headers.contains_key(header::CONTENT_LENGTH)
        && !headers.contains_key(header::TRANSFER_ENCODING)
    {
        return Err(Problem::new(
            StatusCode::LENGTH_REQUIRED,
            "an upload needs a length, or chunks",
        ));
    }
    let gateway = adder.any_scope();
    upload(gateway, &adder, None, incoming).await
}

/// Save a blob, and hold it, if it hashes to this ID
#[utoipa::path(
    put, path = "/v1/blobs/{id}", params(("id" = ContentId, Path)),
    request_body(content = Bytes, content_type = "application/octet-stream"),
    responses((status = 201, body = Saved), (status = 200, body = Saved, description = "It existed")),
)]
pub async fn put_as(
    adder: Adder,
    Path(id): Path<ContentId>,
    incoming: Incoming,
) -> Result<Response, Problem> {
    let gateway = adder.any_scope();
    upload(gateway, &adder, Some(id), incoming).await
}

async fn upload(
    gateway: &Gateway,
    adder: &Adder,
    id: Option<ContentId>,
    mut incoming: Incoming,
) -> Result<Response, Problem> {
    let mut upload = gateway.client.upload().await?;
    while let Some(bytes) = upload.wait_for(incoming.next()).await?? {
        upload.write(bytes).await?;
    }
    let (certificate, created) = upload.stage(id).await?.hold(adder.grant.name.clone()).await?;
    Ok(saved(gateway, &adder.grant, certificate, created))
}

pub fn saved(
    gateway: &Gateway,
    grant: &Grant,
    certificate: Certificate,
    created: bool,
) -> Response {
    gateway.meters.uploaded.inc_by(certificate.size);
    // A scoped token is not told that somebody else has the same blob.
    let status = if created || !grant.may_everywhere(protocol::Right::Read) {
        StatusCode::CREATED
    } else {
        StatusCode::OK
    };
    let location = [(header::LOCATION, format!("/v1/blobs/{}", certificate.id))];
    let saved = Saved { id: certificate.id, size: certificate.size, certificate };
    (status, location, Json(saved)).into_response()
}

/// Read a blob, or a range of it
///
/// Every byte is verified before it is sent. A read that can't go on is cut short of its
/// `Content-Length`. `HEAD` works too, and gets 503 if the blob is known to be lost.
#[utoipa::path(
    get, path = "/v1/blobs/{id}",
    params(
        ("id" = ContentId, Path),
        ("Range" = Option<String>, Header, description = "One range of bytes"),
        ("Shardtide-Read-Ahead" = Option<bool>, Header, description = "The rest of the blob is being read too, in other ranges"),
    ),
    responses(
        (status = 200, body = Bytes, content_type = "application/octet-stream"),
        (status = 206, body = Bytes, content_type = "application/octet-stream"),
    ),
)]
pub async fn get(
    reader: Reader,
    Path(id): Path<ContentId>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let gateway = reader.for_blob(id).await?;
    if method == Method::GET {
        gateway.client.screen(Transfer::Read)?;
    }
    let blob = gateway.client.find(id).await?;
    if gateway.client.is_taken_down(id) && !reader.grant.may(protocol::Right::Administer) {
        // A ledger that has gone back may lack the hold that has ended that.
        gateway.client.check_may_deny().await?;
        return Err(client::Error::Denied(protocol::catalog::CatalogError::Deleted).into());
    }
    let size = blob.size;
    let etag = format!("\"{id}\"");
    let lists = |condition| conditions::lists(&headers, condition, &etag);
    let validators =
        [(header::ETAG, etag.clone()), (header::CACHE_CONTROL, "private, no-cache".into())];
    if lists("if-match") == Some(false) {
        return Err(Problem::new(StatusCode::PRECONDITION_FAILED, "a blob's ETag is its ID"));
    }
    if lists("if-none-match") == Some(true) {
        gateway.client.check_not_lost(id).await?;
        return Ok((StatusCode::NOT_MODIFIED, validators, s3::no_body()).into_response());
    }
    let asked = headers.get(header::RANGE).and_then(|value| value.to_str().ok());
    let asked = asked.filter(|_| lists("if-range") != Some(false));
    let (status, range) = match asked.map_or(Wanted::Whole, |asked| range::parse(asked, size)) {
        Wanted::Whole => (StatusCode::OK, 0..size),
        Wanted::Part(range) => (StatusCode::PARTIAL_CONTENT, range),
        Wanted::Unsatisfiable | Wanted::Malformed => {
            let why = format!("the range is malformed, or lies outside the blob's {size} bytes");
            let problem = Problem::new(StatusCode::RANGE_NOT_SATISFIABLE, why);
            return Ok(
                ([(header::CONTENT_RANGE, format!("bytes */{size}"))], problem).into_response()
            );
        }
    };
    let part = (status == StatusCode::PARTIAL_CONTENT).then(|| {
        [(header::CONTENT_RANGE, format!("bytes {}-{}/{size}", range.start, range.end - 1))]
    });
    let reads_ahead = headers.get(READ_AHEAD).is_some_and(|value| value == "true");
    let headers = [
        (header::CONTENT_LENGTH, (range.end - range.start).to_string()),
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::ACCEPT_RANGES, "bytes".into()),
    ];
    let body = match method {
        Method::HEAD => gateway.client.check_not_lost(id).await.map(|()| Body::empty())?,
        _ => {
            gateway.meters.downloaded.inc_by(range.end - range.start);
            let bytes = range.end - range.start;
            let body = match asked.is_some_and(|asked| asked.ends_with('-')) {
                true => Body::from_stream(gateway.client.seek(blob, range).await?),
                false if reads_ahead => {
                    Body::from_stream(gateway.client.open_reading_ahead(blob, range).await?)
                }
                false => Body::from_stream(gateway.client.open(blob, range).await?),
            };
            RequestContext::note_fetched(Fetched { id, name: None, bytes, is_copy: false });
            body
        }
    };
    Ok((status, part, validators, headers, body).into_response())
}

/// Get a blob's certificate
#[utoipa::path(
    get, path = "/v1/blobs/{id}/certificate", params(("id" = ContentId, Path)),
    responses((status = 200, body = Certificate)),
)]
pub async fn certificate(inspector: Inspector, Path(id): Path<ContentId>) -> Answer<Certificate> {
    let gateway = inspector.for_blob(id).await?;
    let certificate = gateway.client.certificate(id).await?;
    gateway.client.check_not_lost(id).await?;
    Ok(Json(certificate))
}
