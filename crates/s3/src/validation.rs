//! For buckets and objects that come through the HTTP API: only what S3 could have written, and can show.

use axum::http::{HeaderName, HeaderValue};
use protocol::catalog::{Attributes, Name, Tags};
use s3s::dto::Tag;

use crate::{
    tagging,
    terms::{self, Error, STORED},
};

fn invalid(Error(why): Error) -> client::Error {
    client::Error::Invalid(why.message().unwrap_or_default().into())
}

fn require(is_valid: bool, why: &str) -> client::Result<()> {
    is_valid.then_some(()).ok_or_else(|| client::Error::Invalid(why.into()))
}

pub(crate) const BUCKET_NAMES: &str =
    "a bucket's name has 3 to 63 lower-case letters, digits, hyphens and dots";

pub fn bucket(name: &str) -> client::Result<()> {
    require(s3s::path::check_bucket_name(name), BUCKET_NAMES)
}

pub fn name(in_bucket: &str, key: &str) -> client::Result<Name> {
    bucket(in_bucket)?;
    terms::name(in_bucket, key).map_err(invalid)
}

pub fn tags(tags: &Tags) -> client::Result<()> {
    let tags: Vec<Tag> = tagging::show(tags.clone());
    tagging::parse(tags, tagging::MOST_OF_OBJECT).map(drop).map_err(invalid)
}

pub fn attributes(attributes: &Attributes) -> client::Result<()> {
    let is_value = |value: &str| HeaderValue::from_bytes(value.as_bytes()).is_ok();
    for (name, value) in &attributes.headers {
        require(STORED.contains(&&**name) && is_value(value), "that header can't be stored")?;
    }
    for (name, value) in &attributes.metadata {
        let name = format!("x-amz-meta-{name}");
        let is_name = HeaderName::try_from(&name).is_ok_and(|it| it.as_str() == name);
        // One that isn't ASCII is shown in Base64.
        let is_valid = is_name && (is_value(value) || !value.is_ascii());
        require(is_valid, "metadata must fit in a header, with its name in lower case")?;
    }
    terms::check_size(attributes).map_err(invalid)?;
    tags(&attributes.tags)
}

/// An MD5, or a hash of parts and their number.
pub fn etag(etag: &str) -> client::Result<()> {
    let (hash, parts) = etag.split_once('-').unwrap_or((etag, "1"));
    let is_hash = hex::decode(hash).is_ok_and(|it| it.len() == 16);
    let is_count = parts.parse::<u16>().is_ok_and(|it| it.to_string() == parts);
    require(is_hash && is_count, "that is not an ETag")
}

/// For a query or the like. A parser would put U+FFFD for other bytes, and so name another key.
pub fn escapes(text: &str) -> client::Result<()> {
    let why = |_| client::Error::Invalid("what is escaped with % must be UTF-8".into());
    percent_encoding::percent_decode_str(text).decode_utf8().map(drop).map_err(why)
}
