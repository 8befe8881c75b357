//! How a request is signed, and what its signature covers. `s3s` verifies the signature, but would
//! take more kinds than we do, and ones that cover too little. It is shown none of those.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime},
};

use axum::http::{Uri, header::AUTHORIZATION, request::Parts};
use s3s::{S3Error, s3_error};

use crate::{
    REGION, dates,
    terms::{Result, fail, header, parameters},
};

/// The most seconds that a URL lasts, as in S3.
const WEEK: u64 = 7 * 24 * 3600;

/// CloudFront adds these to a request that has been signed already. They mean nothing to us.
pub const FROM_PROXIES: [&str; 2] = ["x-amz-cf-id", "x-amz-cf-pop"];

/// Version 2 signs so little that whoever has a link can make it do more than it was made for.
pub fn refuse_version_2() -> S3Error {
    s3_error!(
        AccessDenied,
        "signature version 2 is not accepted; sign with version 4 (AWS4-HMAC-SHA256). boto3 and the \
         AWS CLI do so with AWS_DEFAULT_REGION={REGION}, or with signature_version set to s3v4; \
         the SDK for JavaScript 2 needs signatureVersion set to v4"
    )
}

/// Of a version 4 signature, in a header or a URL.
pub struct Fields {
    pub credential: String,
    pub signed_headers: String,
    pub signature: String,
}

/// For a head that has been [normalised](crate::head::normalise). Drops what proxies have added.
pub fn check(Parts { headers, uri, .. }: &mut Parts) -> Result<Fields> {
    let parameter = |wanted| parameters(uri).find(|(name, _)| name == wanted).map(|(_, v)| v);
    if parameter("Signature").is_some() {
        return Err(refuse_version_2().into());
    }
    // Any part of a URL's signature counts, or that could be moved to the header, and last longer.
    let is_link = parameter("X-Amz-Signature").or(parameter("X-Amz-Credential")).is_some();
    let fields = match (header(headers, AUTHORIZATION), is_link) {
        (None, false) => fail!(AccessDenied, "sign the request"),
        (Some(authorization), false) => fields_in(authorization)?,
        (None, true) => {
            let seconds = parameter("X-Amz-Expires").and_then(|it| it.parse::<u64>().ok());
            if seconds.is_none_or(|it| it > WEEK) {
                fail!(AccessDenied, "a URL must expire within 7 days");
            }
            let field = |name| parameter(name).unwrap_or_default().into();
            Fields {
                credential: field("X-Amz-Credential"),
                signed_headers: field("X-Amz-SignedHeaders"),
                signature: field("X-Amz-Signature"),
            }
        }
        _ => fail!(InvalidArgument, "a request may be signed in only one way"),
    };

    // `s3s` copies and hashes a header as often as it is listed, before it knows who is asking.
    let mut signed = BTreeSet::new();
    if !fields.signed_headers.split(';').all(|name| signed.insert(name)) {
        fail!(InvalidArgument, "a signed header is listed twice");
    }
    for name in FROM_PROXIES.into_iter().filter(|name| !signed.contains(name)) {
        headers.remove(name);
    }
    // It obeys the headers that aren't listed too. With an unsigned `x-amz-copy-source`, a URL for
    // uploading one key could fetch any other into it.
    for name in headers.keys().map(|name| name.as_str()) {
        // The payload's hash is signed in a place of its own, or can only add a check.
        let needed = name == "host" || name.starts_with("x-amz-") && name != "x-amz-content-sha256";
        if needed && !signed.contains(name) {
            fail!(AccessDenied, "the header {name} is not signed");
        }
    }
    // Or one header could be listed, and hashed, in each of a thousand spellings.
    if fields.signed_headers.contains(|it: char| it.is_ascii_uppercase()) {
        fail!(InvalidArgument, "signed headers are listed in lower case");
    }
    Ok(fields)
}

/// When it expires, if it is a link.
pub fn end_of_link(uri: &Uri) -> Option<SystemTime> {
    let parameter = |wanted| parameters(uri).find(|(name, _)| name == wanted).map(|(_, v)| v);
    let date = dates::parse(&parameter("X-Amz-Signature").and(parameter("X-Amz-Date"))?)?;
    date.checked_add(Duration::from_secs(parameter("X-Amz-Expires")?.parse().ok()?))
}

/// Takes only `AWS4-HMAC-SHA256 Credential=…, SignedHeaders=…, Signature=…`. With just those two
/// commas, no parser can find another list in it.
fn fields_in(authorization: &str) -> Result<Fields> {
    // `s3s` would take a version 2 header of any age.
    let Some(fields) = authorization.strip_prefix("AWS4-HMAC-SHA256 ") else {
        fail!(InvalidRequest, "sign the request with AWS4-HMAC-SHA256");
    };
    let mut fields = fields.split(',');
    let values = ["Credential=", "SignedHeaders=", "Signature="]
        .map(|name| Some(fields.next()?.trim_ascii_start().strip_prefix(name)?.to_owned()));
    match (values, fields.next()) {
        ([Some(credential), Some(signed_headers), Some(signature)], None) => {
            Ok(Fields { credential, signed_headers, signature })
        }
        _ => fail!(AuthorizationHeaderMalformed, "it takes Credential, SignedHeaders, Signature"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_expires_by_the_clusters_clock() {
        let link = "/b/k?X-Amz-Signature=0&X-Amz-Date=19700101T000100Z&X-Amz-Expires=40";
        let end = SystemTime::UNIX_EPOCH + Duration::from_secs(100);
        assert_eq!(end_of_link(&link.parse().unwrap()), Some(end));
        assert_eq!(end_of_link(&"/b/k?X-Amz-Expires=100".parse().unwrap()), None);
    }
}
