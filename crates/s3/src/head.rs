//! Giving a request's head one meaning, before anybody reads it.
//!
//! `s3s` passes over a header that isn't text, and takes a header or a parameter that is repeated
//! for absent, where we would read its first value. Whatever was checked in one reading could be
//! got round in the other. So neither of us is ever shown such a head.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, HeaderName, HeaderValue, request::Parts};

use crate::terms::{Result, fail, parameters};

/// Leaves every header with one value, which is text, and refuses a repeated parameter.
pub fn normalise(head: &mut Parts) -> Result<()> {
    let mut seen = BTreeSet::new();
    if let Some((name, _)) = parameters(&head.uri).find(|(name, _)| !seen.insert(name.clone())) {
        fail!(InvalidArgument, "the parameter {name:?} is repeated");
    }
    let mut headers = HeaderMap::with_capacity(head.headers.keys_len());
    for name in head.headers.keys() {
        // As HTTP reads a repeated header, and as both versions sign it.
        let values = head.headers.get_all(name).iter().map(HeaderValue::as_bytes);
        let value = Vec::from_iter(values).join(&b',');
        if str::from_utf8(&value).is_ok() {
            headers.insert(name, value.try_into().expect("it is made of headers' values"));
        } else if has_meaning(name) {
            fail!(InvalidArgument, "the header {name} is not UTF-8");
        }
    }
    head.headers = headers;
    Ok(())
}

/// Any other that isn't text, such as a browser's cookie, can be dropped with no harm.
fn has_meaning(name: &HeaderName) -> bool {
    let beginnings =
        ["authorization", "cache-", "content-", "expires", "host", "if-", "range", "x-amz-"];
    beginnings.iter().any(|beginning| name.as_str().starts_with(beginning))
}

#[cfg(test)]
mod tests {
    use axum::http::Request;

    use super::*;

    fn normalised(target: &str, headers: &[(&str, &[u8])]) -> Option<String> {
        let request = Request::get(target);
        let request = headers.iter().fold(request, |to, &(name, value)| to.header(name, value));
        let (mut head, ()) = request.body(()).unwrap().into_parts();
        normalise(&mut head).ok().map(|()| format!("{:?}", head.headers))
    }

    #[test]
    fn every_header_is_left_with_one_value_that_is_text() {
        let twice: [(_, &[u8]); 3] = [("a", b"1"), ("cookie", b"\xff"), ("a", b"2")];
        assert_eq!(normalised("/?a&b", &twice).unwrap(), r#"{"a": "1,2"}"#);
        for name in ["authorization", "x-amz-content-sha256", "if-match"] {
            assert_eq!(normalised("/", &[(name, b"\xff"), (name, b"text")]), None);
            assert_eq!(normalised("/", &[(name, b"text"), (name, b"\xff")]), None);
        }
        assert_eq!(normalised("/?a=1&%61=2", &[]), None);
    }
}
