//! Errors, as `application/problem+json` (RFC 9457).

use axum::{
    body::to_bytes,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use protocol::catalog::Denial;

pub const PROBLEM_JSON: &str = "application/problem+json";

#[derive(Debug)]
pub struct Problem {
    status: StatusCode,
    detail: String,
}

/// The body of an error.
#[derive(serde::Serialize, utoipa::ToSchema)]
pub struct Details {
    title: Option<&'static str>,
    status: u16,
    detail: String,
}

impl Problem {
    pub fn new(status: StatusCode, detail: impl ToString) -> Problem {
        Problem { status, detail: detail.to_string() }
    }
}

impl From<client::Error> for Problem {
    fn from(error: client::Error) -> Problem {
        let status = match error {
            client::Error::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            client::Error::Invalid(_) | client::Error::WrongId { .. } => StatusCode::BAD_REQUEST,
            client::Error::Denied(Denial::Deleted) => StatusCode::GONE,
            client::Error::Denied(Denial::NoSuchBlob | Denial::NoSuchUpload) => {
                StatusCode::NOT_FOUND
            }
            client::Error::Denied(_) => StatusCode::CONFLICT,
        };
        Problem::new(status, error)
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        let Problem { status, detail } = self;
        let body = Details { title: status.canonical_reason(), status: status.as_u16(), detail };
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
    let is_ours = response.headers().get(header::CONTENT_TYPE).is_some_and(|t| t == PROBLEM_JSON);
    if is_ours || !response.status().is_client_error() {
        return response;
    }
    let status = response.status();
    let text = to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    match String::from_utf8_lossy(&text) {
        text if text.is_empty() => Problem::new(status, "the API has no such request"),
        text => Problem::new(status, text),
    }
    .into_response()
}
