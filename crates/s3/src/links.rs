//! The headers that a version 4 link has in its query, where SDKs put them so that whoever uses the
//! link needn't send them. And the cookie that tells a link's maker from whoever it was given to.

use std::borrow::Cow;

use axum::http::{HeaderMap, Uri, header::COOKIE};
use hmac::Mac;
use protocol::AccessKey;

use crate::{
    checksum::{self, Hasher},
    head::{add_from_url, drop_parameters},
    operations::signs_a_request,
    restate::sign,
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

/// The editors' page plays and downloads through links. It gives its own browser a cookie, which only a
/// holder of the key can make, and which allows nothing by itself.
pub fn is_from_own_page(headers: &HeaderMap, key: &AccessKey) -> bool {
    let lists = headers.get_all(COOKIE).iter().filter_map(|it| it.to_str().ok());
    let mut cookies = lists.flat_map(|it| it.split(';')).filter_map(|it| it.trim().split_once('='));
    let own = cookies.find(|(name, _)| name.strip_prefix("own-") == Some(&key.access_key));
    let proof = own.and_then(|(_, value)| hex::decode(value).ok());
    proof.is_some_and(|it| sign(&key.secret_key, &[], "own page").verify_slice(&it).is_ok())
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
