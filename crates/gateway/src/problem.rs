//! Errors, as `application/problem+json` (RFC 9457).

use axum::{
    body::to_bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use protocol::{Cause, catalog::CatalogError};
use telemetry::RequestContext;

pub const PROBLEM_JSON: &str = "application/problem+json";

/// A 404 that says this is about no blob.
pub const NO_SUCH_REQUEST: &str = "the API has no such request";

#[derive(Debug)]
pub struct Problem {
    status: StatusCode,
    detail: String,
    cause: Option<Cause>,
}

/// The body of an error.
#[derive(serde::Serialize, utoipa::ToSchema)]
pub struct Details {
    title: Option<&'static str>,
    status: u16,
    detail: String,
    /// Of a 503.
    #[serde(skip_serializing_if = "Option::is_none")]
    cause: Option<Cause>,
    /// As in the `x-request-id` header, and in the gateway's log.
    request_id: Option<String>,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Problem {
        let cause = (status == StatusCode::SERVICE_UNAVAILABLE).then_some(Cause::Other);
        Problem { status, detail: detail.to_string(), cause }
    }

    pub fn status(&self) -> StatusCode {
        self.status
    }

    pub fn detail(&self) -> &str {
        &self.detail
    }
}

/// For a request that no handler has seen.
pub fn unparsed(status: StatusCode, why: &str, id: &str) -> (&'static str, String) {
    let (title, request_id) = (status.canonical_reason(), Some(id.into()));
    let details =
        Details { title, status: status.as_u16(), detail: why.into(), cause: None, request_id };
    (PROBLEM_JSON, serde_json::to_string(&details).expect("it is plain data"))
}

impl From<client::Error> for Problem {
    fn from(error: client::Error) -> Problem {
        let status = match error {
            client::Error::Unavailable(cause, detail) => {
                let status = StatusCode::SERVICE_UNAVAILABLE;
                return Problem { status, detail, cause: Some(cause) };
            }
            client::Error::Invalid(_) | client::Error::WrongId { .. } => StatusCode::BAD_REQUEST,
            client::Error::Denied(CatalogError::Revoked) => StatusCode::UNAUTHORIZED,
            client::Error::Denied(
                CatalogError::Forbidden
                | CatalogError::MayNotOverwrite
                | CatalogError::Locked
                | CatalogError::MayNotLock
                | CatalogError::WrongNetwork
                | CatalogError::NoLinks
                | CatalogError::LinkRevoked
                | CatalogError::OverQuota(_)
                | CatalogError::DeletedBucketHasLock,
            ) => StatusCode::FORBIDDEN,
            client::Error::Denied(CatalogError::Overtaken) => StatusCode::SERVICE_UNAVAILABLE,
            // A client takes 409 for lost parts, and sends them again.
            client::Error::Denied(CatalogError::Superseded) => StatusCode::BAD_REQUEST,
            client::Error::Denied(CatalogError::Deleted) => StatusCode::GONE,
            client::Error::Denied(
                CatalogError::NoSuchBlob
                | CatalogError::NoSuchUpload
                | CatalogError::NoSuchBucket
                | CatalogError::NoSuchKey
                | CatalogError::NoSuchVersion
                | CatalogError::DeleteMarker(_)
                | CatalogError::NoSuchJob,
            ) => StatusCode::NOT_FOUND,
            client::Error::Denied(_) => StatusCode::CONFLICT,
        };
        Problem::new(status, error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        if let (Some(cause), Some(request)) = (self.cause, RequestContext::current()) {
            request.refuse(cause, &self.detail);
        }
        self.into_unlogged_response()
    }
}

impl Problem {
    pub fn into_unlogged_response(self) -> Response {
        let Problem { status, detail, cause } = self;
        let request_id = RequestContext::current().map(|request| request.id().into());
        let title = status.canonical_reason();
        let body = Details { title, status: status.as_u16(), detail, cause, request_id };
        let mut response =
            (status, [(header::CONTENT_TYPE, PROBLEM_JSON)], axum::Json(body)).into_response();
        let advice = match status {
            StatusCode::SERVICE_UNAVAILABLE => Some((header::RETRY_AFTER, "1")),
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            _ => None,
        };
        response.headers_mut().extend(advice.map(|(name, v)| (name, HeaderValue::from_static(v))));
        response
    }
}

/// Gives the router's own errors, such as an unknown path or bad JSON, the same form as ours.
pub async fn from_rejection(response: Response) -> Response {
    // The XML is for AWS's tools, which have asked for a session's keys.
    let kind = response.headers().get(header::CONTENT_TYPE);
    let is_ours = kind.is_some_and(|it| it == PROBLEM_JSON || it == "text/xml");
    if is_ours || !response.status().is_client_error() {
        return response;
    }
    let status = response.status();
    let text = to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    match String::from_utf8_lossy(&text) {
        text if text.is_empty() => Problem::new(status, NO_SUCH_REQUEST),
        text => Problem::new(status, text),
    }
    .into_response()
}
