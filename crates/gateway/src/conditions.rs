//! Headers that bear on what is stored, deleted or returned. Each is obeyed or refused.

use axum::{
    extract::Request,
    http::{HeaderMap, StatusCode},
    middleware::Next,
    response::{IntoResponse, Response},
};

use crate::problem::Problem;

/// With the one value that asks for nothing, if any, and the status of the refusal.
const NOT_FOR_WRITES: [(&str, Option<&str>, StatusCode); 10] = [
    // A part of a file would be taken for the whole (RFC 9110, section 14.5).
    ("content-range", None, StatusCode::BAD_REQUEST),
    // The coded bytes would be certified.
    ("transfer-encoding", Some("chunked"), StatusCode::NOT_IMPLEMENTED),
    ("content-encoding", Some("identity"), StatusCode::UNSUPPORTED_MEDIA_TYPE),
    // The ID in the path is the way to have a body checked.
    ("content-md5", None, StatusCode::BAD_REQUEST),
    ("content-digest", None, StatusCode::BAD_REQUEST),
    ("repr-digest", None, StatusCode::BAD_REQUEST),
    ("digest", None, StatusCode::BAD_REQUEST),
    ("if-match", None, StatusCode::BAD_REQUEST),
    ("if-none-match", None, StatusCode::BAD_REQUEST),
    ("if-unmodified-since", None, StatusCode::BAD_REQUEST),
];

pub async fn refuse_unsupported(request: Request, next: Next) -> Response {
    if let Err(why) = s3::validation::escapes(request.uri().query().unwrap_or_default()) {
        return Problem::from(why).into_response();
    }
    for (name, plain, status) in NOT_FOR_WRITES.into_iter().filter(|_| !request.method().is_safe())
    {
        let mut values = request.headers().get_all(name).iter().map(|value| value.as_bytes());
        if values.any(|it| plain.is_none_or(|plain| !it.eq_ignore_ascii_case(plain.as_bytes()))) {
            let why = format!("this {name} is not supported; send plain bytes, whole or in parts");
            return Problem::new(status, why).into_response();
        }
    }
    next.run(request).await
}

/// Whether a condition lists this ETag, or `None` if the request has no such condition. A blob has
/// no date, so HTTP says to ignore those on dates.
pub fn lists(headers: &HeaderMap, name: &str, etag: &str) -> Option<bool> {
    let lists = headers.get_all(name).iter().map(|list| String::from_utf8_lossy(list.as_bytes()));
    let list = Vec::from_iter(lists).join(",");
    let is_ours = |tag: &str| match name {
        "if-none-match" => tag == "*" || tag.trim_start_matches("W/") == etag,
        "if-range" => tag == etag,
        _ => tag == "*" || tag == etag,
    };
    headers.contains_key(name).then(|| s3::entity_tags(&list).any(is_ours))
}
