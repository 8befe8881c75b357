//! How a request is signed, and what its signature covers. `s3s` verifies the signature, but would
//! take more kinds than we do, and ones that cover too little. It is shown none of those.

use std::{
    collections::BTreeSet,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::http::{HeaderMap, Uri, header::AUTHORIZATION, request::Parts};

use crate::{
    dates,
    operations::is_subresource,
    terms::{Result, fail, header, parameters},
};

/// The most seconds that a URL lasts, as in S3.
const WEEK: u64 = 7 * 24 * 3600;

/// The seconds by which a signer's clock may be ahead.
const SKEW: u64 = 15 * 60;

/// CloudFront adds these to a request that has been signed already. They mean nothing to us.
pub const FROM_PROXIES: [&str; 2] = ["x-amz-cf-id", "x-amz-cf-pop"];

/// The parameters that a version 2 signature covers. Whoever has a link could add any other.
const SIGNED_IN_VERSION_2: &str = "accelerate acl cors delete lifecycle location logging notification \
    object-lock partNumber policy replication requestPayment tagging uploadId uploads versionId \
    versioning versions website response-cache-control response-content-disposition \
    response-content-encoding response-content-language response-content-type response-expires";

/// Of a version 4 signature, in a header or a URL.
pub struct Fields {
    pub credential: String,
    pub signed_headers: String,
    pub signature: String,
}

/// For a head that has been [normalised](crate::head::normalise). Drops what proxies have added.
pub fn check(Parts { headers, uri, .. }: &mut Parts) -> Result<Option<Fields>> {
    let parameter = |wanted| parameters(uri).find(|(name, _)| name == wanted).map(|(_, v)| v);
    // Any part of a URL's signature counts, or that could be moved to the header, and last longer.
    let is_version_4_url = parameter("X-Amz-Signature").or(parameter("X-Amz-Credential")).is_some();
    let fields = match (header(headers, AUTHORIZATION), is_version_4_url, parameter("Signature")) {
        (None, false, None) => fail!(AccessDenied, "sign the request"),
        (Some(authorization), false, None) => fields_in(authorization)?,
        (None, true, None) => {
            check_expiry(parameter("X-Amz-Expires").as_deref(), WEEK)?;
            let field = |name| parameter(name).unwrap_or_default().into();
            Fields {
                credential: field("X-Amz-Credential"),
                signed_headers: field("X-Amz-SignedHeaders"),
                signature: field("X-Amz-Signature"),
            }
        }
        // A version 2 URL, which boto3 makes unless told otherwise, signs every `x-amz-` header.
        (None, false, Some(_)) => {
            let now = host::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
            check_expiry(parameter("Expires").as_deref(), now + WEEK + SKEW)?;
            check_query_of_version_2(uri)?;
            FROM_PROXIES.into_iter().for_each(|name| _ = headers.remove(name));
            return Ok(None);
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
    Ok(Some(fields))
}

fn check_query_of_version_2(uri: &Uri) -> Result<()> {
    let is_signed = |name: &str| SIGNED_IN_VERSION_2.split(' ').any(|it| it == name);
    for (name, value) in parameters(uri) {
        if is_subresource(&name) && !is_signed(&name) {
            fail!(AccessDenied, "a version 2 URL can't sign ?{name}; use version 4");
        }
        // Values are signed unescaped, so `a=1%26versionId=2` has the signature of `a=1&versionId=2`.
        let mut swallowed = value.split('&').skip(1).filter_map(|it| it.split('=').next());
        if is_signed(&name) && swallowed.any(is_signed) {
            fail!(AccessDenied, "a version 2 URL can't sign that value of ?{name}; use version 4");
        }
    }
    Ok(())
}

/// Refuses what a version 2 URL for something narrower becomes, once its holder has taken out what it
/// doesn't sign. One for a folder has the signature of one for the whole bucket, and one that deletes a
/// bucket's `?encryption` that of one which deletes the bucket.
pub fn check_operation(operation: &str, headers: &HeaderMap, uri: &Uri) -> Result<()> {
    let has = |name| headers.contains_key(name);
    let may_be_widened = match operation {
        "ListObjects" | "ListObjectsV2" | "ListObjectVersions" | "ListMultipartUploads" => true,
        "ListBuckets" | "CreateBucket" | "DeleteBucket" => true,
        // Only these are signed of a link to an object's `?retention`, `?renameObject` or `?attributes`.
        "PutObject" => has("x-amz-bypass-governance-retention") || has("x-amz-rename-source"),
        _ => has("x-amz-object-attributes"),
    };
    if may_be_widened && parameters(uri).any(|(name, _)| name == "Signature") {
        fail!(AccessDenied, "a version 2 URL can't sign all of this request; use version 4");
    }
    Ok(())
}

/// When it expires, if it is a link.
pub fn end_of_link(uri: &Uri) -> Option<SystemTime> {
    let parameter = |wanted| parameters(uri).find(|(name, _)| name == wanted).map(|(_, v)| v);
    let after = |from: SystemTime, seconds| {
        from.checked_add(Duration::from_secs(parameter(seconds)?.parse().ok()?))
    };
    match parameter("Signature") {
        Some(_) => after(UNIX_EPOCH, "Expires"),
        None => (parameter("X-Amz-Signature").and(parameter("X-Amz-Date")))
            .and_then(|date| after(dates::parse(&date)?, "X-Amz-Expires")),
    }
}

fn check_expiry(seconds: Option<&str>, most: u64) -> Result<()> {
    match seconds.and_then(|seconds| seconds.parse::<u64>().ok()) {
        Some(seconds) if seconds <= most => Ok(()),
        _ => fail!(AccessDenied, "a URL must expire within 7 days"),
    }
}

/// Takes only `AWS4-HMAC-SHA256 Credential=…, SignedHeaders=…, Signature=…`. With just those two
/// commas, no parser can find another list in it.
fn fields_in(authorization: &str) -> Result<Fields> {
    // `s3s` would take a version 2 header of any age, and an expired URL's signature makes one.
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
        let version_4 = "/b/k?X-Amz-Signature=0&X-Amz-Date=19700101T000100Z&X-Amz-Expires=40";
        for link in [version_4, "/b/k?Signature=0&Expires=100"] {
            let end = end_of_link(&link.parse().unwrap());
            assert_eq!(end, Some(UNIX_EPOCH + Duration::from_secs(100)), "{link}");
        }
        assert_eq!(end_of_link(&"/b/k?Expires=100".parse().unwrap()), None);
    }
}
