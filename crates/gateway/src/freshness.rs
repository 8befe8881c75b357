//! Keeping a cache from answering in a gateway's place. What was deleted may be uploaded again, and
//! what was served may be deleted.

use axum::{
    extract::Request,
    http::{HeaderValue, header::CACHE_CONTROL},
    middleware::Next,
    response::Response,
};

/// An answer repeats this header of its request. So a client can tell it from an earlier one, even
/// behind a cache that keeps what it is told not to.
pub const ECHO: &str = "shardtide-echo";

pub async fn mark(request: Request, next: Next) -> Response {
    let echo = request.headers().get(ECHO).cloned();
    let mut response = next.run(request).await;
    let headers = response.headers_mut();
    headers.entry(CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    // Or a kept answer to a request that had none would pass for a refusal that echoes nothing.
    headers.insert(ECHO, echo.unwrap_or(HeaderValue::from_static("none")));
    response
}
