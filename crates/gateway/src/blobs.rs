//! Uploading and downloading.

use std::{sync::Arc, time::Duration};

use axum::{
    Json,
    body::{Body, BodyDataStream},
    extract::{Path, State},
    http::{HeaderMap, Method, StatusCode, header},
    response::{IntoResponse, Response},
};
use futures::{StreamExt, stream};
use protocol::{
    Certificate, ContentId,
    report::Saved,
    to_coordinator::{GetCertificate, Recorded},
};
use tokio::time::timeout;

use crate::{
    Gateway,
    auth::{Reader, Writer},
    problem::Problem,
    range::{self, Wanted},
};

/// An upload that sends nothing for this long is abandoned.
const SILENCE: Duration = Duration::from_secs(120);

/// A refused upload is read on for this long, since many clients look for an answer only once
/// they have sent everything, and would otherwise see a broken connection instead.
const LINGER: Duration = Duration::from_secs(2);

pub async fn put(
    State(gateway): State<Arc<Gateway>>,
    writer: Writer,
    body: Body,
) -> Result<Response, Problem> {
    upload(&gateway, writer, None, body).await
}

pub async fn put_as(
    State(gateway): State<Arc<Gateway>>,
    writer: Writer,
    Path(id): Path<ContentId>,
    body: Body,
) -> Result<Response, Problem> {
    upload(&gateway, writer, Some(id), body).await
}

async fn upload(
    gateway: &Gateway,
    writer: Writer,
    id: Option<ContentId>,
    body: Body,
) -> Result<Response, Problem> {
    let mut body = body.into_data_stream();
    let outcome = save(gateway, &writer.0.name, id, &mut body).await;
    if outcome.is_err() {
        tokio::spawn(timeout(LINGER, async move { while let Some(Ok(_)) = body.next().await {} }));
    }
    let Recorded { certificate, created } = outcome?;
    let status = if created { StatusCode::CREATED } else { StatusCode::OK };
    let location = [(header::LOCATION, format!("/v1/blobs/{}", certificate.id))];
    let saved = Saved { id: certificate.id, size: certificate.size, certificate };
    Ok((status, location, Json(saved)).into_response())
}

async fn save(
    gateway: &Gateway,
    holder: &str,
    id: Option<ContentId>,
    body: &mut BodyDataStream,
) -> Result<Recorded, Problem> {
    let silent = |_| Problem::new(StatusCode::REQUEST_TIMEOUT, "the upload stopped sending");
    let cut =
        |why| Problem::new(StatusCode::BAD_REQUEST, format!("the upload was cut short: {why}"));
    let mut upload = gateway.client.upload().await?;
    while let Some(bytes) = timeout(SILENCE, body.next()).await.map_err(silent)? {
        upload.write(bytes.map_err(cut)?).await?;
    }
    let recorded = upload.finish(id, holder).await?;
    gateway.meters.uploaded.inc_by(recorded.certificate.size);
    Ok(recorded)
}

pub async fn get(
    State(gateway): State<Arc<Gateway>>,
    _: Reader,
    Path(id): Path<ContentId>,
    method: Method,
    headers: HeaderMap,
) -> Result<Response, Problem> {
    let blob = gateway.client.find(id).await?.ok_or_else(|| not_found(id))?;
    let size = blob.size;
    let asked = headers.get(header::RANGE).and_then(|value| value.to_str().ok());
    let (status, range) = match asked.map_or(Wanted::Whole, |asked| range::parse(asked, size)) {
        Wanted::Whole => (StatusCode::OK, 0..size),
        Wanted::Part(range) => (StatusCode::PARTIAL_CONTENT, range),
        Wanted::Unsatisfiable => {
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
    let headers = [
        (header::CONTENT_LENGTH, (range.end - range.start).to_string()),
        (header::CONTENT_TYPE, "application/octet-stream".into()),
        (header::ACCEPT_RANGES, "bytes".into()),
        (header::ETAG, format!("\"{id}\"")),
    ];
    let body = match method {
        Method::HEAD => Body::empty(),
        _ => {
            gateway.meters.downloaded.inc_by(range.end - range.start);
            // The status waits for the first bytes, so that a read that can't begin is a 503.
            let mut download = gateway.client.download(blob, range);
            let first = download.next().await.transpose()?;
            Body::from_stream(stream::iter(first.map(Ok)).chain(download))
        }
    };
    Ok((status, part, headers, body).into_response())
}

pub async fn certificate(
    State(gateway): State<Arc<Gateway>>,
    _: Reader,
    Path(id): Path<ContentId>,
) -> Result<Json<Certificate>, Problem> {
    gateway.client.call(&GetCertificate(id)).await?.map(Json).ok_or_else(|| not_found(id))
}

fn not_found(id: ContentId) -> Problem {
    Problem::new(StatusCode::NOT_FOUND, format!("no blob {id} has been certified"))
}
