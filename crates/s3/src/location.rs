//! The URL of an object that has been saved, as its client would write it.

use axum::http::{
    Extensions, HeaderMap,
    header::{FORWARDED, HOST},
};
use percent_encoding::{CONTROLS, utf8_percent_encode};

use crate::terms::header;

/// Marks a request that has reached the gateway over TLS.
#[derive(Clone)]
pub struct OverTls;

/// The host and the beginning of the path that a request was sent to, if it no longer has them.
#[derive(Clone)]
pub struct SentTo(pub String);

pub fn of(path: &str, headers: &HeaderMap, extensions: &Extensions) -> String {
    let own = if extensions.get::<OverTls>().is_some() { "https" } else { "http" };
    let scheme = scheme_at_proxy(headers).unwrap_or(own);
    let sent_to = extensions.get().map(|SentTo(it)| it.as_str());
    let root = sent_to.or(header(headers, HOST)).unwrap_or_default();
    format!("{scheme}://{root}{}", utf8_percent_encode(path, CONTROLS))
}

/// Anybody can send these headers, but changes only their own answer by that.
fn scheme_at_proxy(headers: &HeaderMap) -> Option<&'static str> {
    let of_first = |name: &str| header(headers, name)?.split(',').next();
    let said = of_first("x-forwarded-proto").or_else(|| {
        let mut pairs =
            of_first(FORWARDED.as_str())?.split(';').filter_map(|it| it.split_once('='));
        Some(pairs.find(|(name, _)| name.trim().eq_ignore_ascii_case("proto"))?.1)
    })?;
    ["http", "https"].into_iter().find(|it| said.trim_matches([' ', '"']).eq_ignore_ascii_case(it))
}
