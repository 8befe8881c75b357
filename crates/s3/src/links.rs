//! The headers that a version 4 link has in its query, where SDKs put them so that whoever uses the
//! link needn't send them.

use std::borrow::Cow;

use axum::http::{HeaderMap, Uri};

use crate::{
    checksum::{self, Hasher},
    head::{add_from_url, drop_parameters},
    operations::signs_a_request,
    terms::{Result, parameters},
};

const SDK_ALGORITHM: &str = "x-amz-sdk-checksum-algorithm";

fn is_header(parameter: &str) -> bool {
    parameter.to_ascii_lowercase().starts_with("x-amz-") && !signs_a_request(parameter)
}

pub fn headers_in_query(uri: &Uri) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    let is_link = parameters(uri).any(|(name, _)| name == "X-Amz-Signature");
    parameters(uri).filter(move |(name, _)| is_link && is_header(name))
}

/// For a request whose signature has been verified.
pub fn move_headers_from_query(uri: &mut Uri, headers: &mut HeaderMap) -> Result<()> {
    let mut moved = HeaderMap::new();
    for (name, value) in headers_in_query(uri) {
        add_from_url(&mut moved, &name, &value)?;
    }
    if moved.is_empty() {
        return Ok(());
    }
    // The SDK for JavaScript has no body when it signs a link, and puts in the checksum of none.
    if moved.contains_key(SDK_ALGORITHM)
        && let Some((algorithm, value)) = checksum::given(&moved)?
        && checksum::is(&Hasher::new(algorithm).finish(), &value)
    {
        moved.remove(SDK_ALGORITHM);
        moved.remove(checksum::header_of(algorithm));
    }
    for (name, value) in &moved {
        add_from_url(headers, name.as_str(), &String::from_utf8_lossy(value.as_bytes()))?;
    }
    drop_parameters(uri, is_header);
    Ok(())
}
