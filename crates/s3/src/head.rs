//! Giving a request's head one meaning, before anybody reads it.
//!
//! `s3s` passes over a header that isn't text, and takes a header or a parameter that is repeated
//! for absent, where we would read its first value. Whatever was checked in one reading could be
//! got round in the other. So neither of us is ever shown such a head.

use std::collections::BTreeSet;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri, request::Parts};

use crate::terms::{Result, fail, header, parameters, set};

/// A link has one for each field of metadata, and 2 KiB of that can be a thousand.
const MOST_PARAMETERS: usize = 1200;

/// Leaves every header with one value, which is text, and refuses a repeated parameter.
pub fn normalise(head: &mut Parts) -> Result<()> {
    if parameters(&head.uri).nth(MOST_PARAMETERS).is_some() {
        fail!(InvalidArgument, "a request has at most {MOST_PARAMETERS} parameters");
    }
    crate::validation::escapes(head.uri.query().unwrap_or_default())?;
    let mut seen = BTreeSet::new();
    if let Some((name, _)) = parameters(&head.uri).find(|(name, _)| !seen.insert(name.clone())) {
        fail!(InvalidArgument, "the parameter {name:?} is repeated");
    }
    let mut headers = HeaderMap::with_capacity(head.headers.keys_len());
    for name in head.headers.keys() {
        // As HTTP reads a repeated header, and as it is signed.
        let values = head.headers.get_all(name).iter().map(HeaderValue::as_bytes);
        let value = Vec::from_iter(values).join(&b',');
        if str::from_utf8(&value).is_ok() {
            headers.insert(name, value.try_into().expect("it is made of headers' values"));
        } else if has_meaning(name) {
            fail!(InvalidArgument, "the header {name} is not UTF-8");
        }
    }
    head.headers = headers;
    show_payload_hash(head)
}

/// `s3s` checks a body against its SHA-256 only if that is in a header.
fn show_payload_hash(Parts { uri, headers, .. }: &mut Parts) -> Result<()> {
    let (name, claims) = ("x-amz-content-sha256", |hash: &str| hash != "UNSIGNED-PAYLOAD");
    let mut in_url =
        parameters(uri).filter(|(it, hash)| it == "X-Amz-Content-Sha256" && claims(hash));
    if let Some((_, hash)) = in_url.next() {
        let given = header(headers, name).filter(|given| claims(given));
        if given.is_some_and(|given| given != hash) || hex::decode(&*hash).is_err() {
            fail!(InvalidArgument, "X-Amz-Content-Sha256 must be the body's one SHA-256");
        }
        set(headers, name, &hash);
    }
    Ok(())
}

/// For a parameter that stands for a header, which the sender may repeat.
pub fn add_from_url(headers: &mut HeaderMap, name: &str, value: &str) -> Result<()> {
    let (Ok(header), Ok(value)) =
        (HeaderName::try_from(name), HeaderValue::from_bytes(value.trim_ascii().as_bytes()))
    else {
        fail!(InvalidArgument, "the parameter {name:?} can't stand for a header");
    };
    if *headers.entry(header).or_insert(value.clone()) != value {
        fail!(SignatureDoesNotMatch, "the header {name} is not as the URL has it");
    }
    Ok(())
}

pub fn drop_parameters(uri: &mut Uri, is_dropped: impl Fn(&str) -> bool) {
    let stays = |pair: &&str| form_urlencoded::parse(pair.as_bytes()).all(|it| !is_dropped(&it.0));
    let query = Vec::from_iter(uri.query().unwrap_or_default().split('&').filter(stays)).join("&");
    set_query(uri, &query);
}

/// The query must be escaped already.
pub fn set_query(uri: &mut Uri, query: &str) {
    let mut parts = uri.clone().into_parts();
    let target = format!("{}?{query}", uri.path());
    parts.path_and_query = Some(target.try_into().expect("it is made of a URI's pieces"));
    *uri = parts.try_into().expect("only its query has changed");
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
