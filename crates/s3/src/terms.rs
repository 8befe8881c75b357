//! Translating between S3's terms and ours: errors, names, headers and conditions.

use std::borrow::Cow;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri, header::AsHeaderName};
use protocol::{
    Cause, ContentId,
    catalog::{Attributes, CatalogError, Expect, Name},
};
use s3s::{
    S3Error, S3ErrorCode, S3Response,
    dto::{ETag, ETagCondition, Metadata, Owner},
};
use telemetry::RequestContext;

pub type Result<T> = std::result::Result<T, Error>;
pub type Reply<T> = Result<S3Response<T>>;

/// An [`S3Error`] that our own errors turn into.
#[derive(Debug)]
pub struct Error(pub S3Error);

/// Returns one of S3's errors.
macro_rules! fail {
    ($($error:tt)*) => {
        return Err(s3s::s3_error!($($error)*).into())
    };
}
pub(crate) use fail;

impl From<S3Error> for Error {
    fn from(error: S3Error) -> Error {
        Error(error)
    }
}

/// Every error of ours passes here once, on its way to becoming an answer.
impl From<Error> for S3Error {
    fn from(Error(mut error): Error) -> S3Error {
        let Some(request) = RequestContext::current() else { return error };
        error.set_request_id(request.id());
        if *error.code() == S3ErrorCode::ServiceUnavailable {
            let source = error.source().and_then(|source| source.downcast_ref());
            let cause = source.map_or(Cause::Other, client::Error::cause);
            let why = error.message().unwrap_or_default();
            request.refuse(cause, why);
            error.set_message(format!("{why} (cause: {})", cause.label()));
        }
        error
    }
}

impl From<client::Error> for Error {
    fn from(error: client::Error) -> Error {
        let code = match error {
            client::Error::Unavailable(..) => S3ErrorCode::ServiceUnavailable,
            client::Error::Invalid(_) | client::Error::WrongId { .. } => {
                S3ErrorCode::InvalidArgument
            }
            client::Error::Denied(catalog_error) => code_of(catalog_error),
        };
        let mut answer = S3Error::with_message(code, error.to_string());
        answer.set_source(error.into());
        Error(answer)
    }
}

impl From<CatalogError> for Error {
    fn from(catalog_error: CatalogError) -> Error {
        client::Error::from(catalog_error).into()
    }
}

pub fn code_of(catalog_error: CatalogError) -> S3ErrorCode {
    match catalog_error {
        // The name has changed since it was looked up, and the next try will see how.
        CatalogError::NoSuchBlob | CatalogError::Deleted => S3ErrorCode::ServiceUnavailable,
        CatalogError::Retry(_)
        | CatalogError::Doubt
        | CatalogError::NoSuchJob
        | CatalogError::Overtaken
        | CatalogError::Expired => S3ErrorCode::ServiceUnavailable,
        CatalogError::NoSuchBucket => S3ErrorCode::NoSuchBucket,
        CatalogError::NoSuchKey => S3ErrorCode::NoSuchKey,
        CatalogError::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        CatalogError::NoSuchPart => S3ErrorCode::InvalidPart,
        CatalogError::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
        CatalogError::BucketNotEmpty => S3ErrorCode::BucketNotEmpty,
        CatalogError::TooManyBuckets => S3ErrorCode::TooManyBuckets,
        CatalogError::Revoked => S3ErrorCode::InvalidAccessKeyId,
        CatalogError::Unexpected => S3ErrorCode::PreconditionFailed,
    }
}

/// `s3s` has checked the bucket's name.
pub fn name(bucket: &str, key: &str) -> Result<Name> {
    if key.len() > 1024 {
        fail!(KeyTooLongError, "a key has at most 1,024 bytes");
    }
    if key.is_empty() || key.contains('\0') {
        fail!(InvalidArgument, "a key can't be empty or have a NUL");
    }
    Ok(Name { bucket: bucket.into(), key: key.into() })
}

/// Everything belongs to the archive, not to the key that wrote it.
pub fn owner() -> Option<Owner> {
    Some(Owner { id: Some("shardtide".into()), display_name: Some("shardtide".into()) })
}

pub fn etag(value: &str) -> Option<ETag> {
    Some(ETag::Strong(value.into()))
}

pub fn header(headers: &HeaderMap, name: impl AsHeaderName) -> Option<&str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

pub fn parameters(uri: &Uri) -> impl Iterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    form_urlencoded::parse(uri.query().unwrap_or_default().as_bytes())
}

/// Leaves out a value that no header can have.
pub fn set(headers: &mut HeaderMap, name: &str, value: &str) {
    if let (Ok(name), Ok(value)) = (HeaderName::try_from(name), HeaderValue::try_from(value)) {
        headers.insert(name, value);
    }
}

pub const CONTENT_ID: &str = "x-shardtide-content-id";

/// An answer that shows its object's content ID.
pub fn about<T>(blob: ContentId, output: T) -> S3Response<T> {
    let mut response = S3Response::new(output);
    set(&mut response.headers, CONTENT_ID, &blob.to_string());
    response
}

/// The headers that are stored with an object.
pub const STORED: [&str; 6] = [
    "cache-control",
    "content-disposition",
    "content-encoding",
    "content-language",
    "content-type",
    "expires",
];

pub fn attributes(headers: &HeaderMap, metadata: Option<Metadata>) -> Result<Attributes> {
    let stored = STORED.into_iter().filter_map(|name| {
        let mut value = header(headers, name)?.to_owned();
        if name == "content-encoding" {
            // That one is how the request was sent, not how the object is.
            let codings = value.split(',').filter(|coding| coding.trim() != "aws-chunked");
            value = codings.collect::<Vec<_>>().join(",").trim().into();
        }
        (!value.is_empty()).then(|| (name.to_owned(), value))
    });
    let metadata = metadata.into_iter().flatten().collect();
    let attributes = Attributes { headers: stored.collect(), metadata };
    let len = |(name, value): (&String, &String)| name.len() + value.len();
    if attributes.metadata.iter().map(len).sum::<usize>() > 2 << 10
        || attributes.headers.iter().map(len).sum::<usize>() > 6 << 10
    {
        fail!(MetadataTooLarge, "an object has at most 2 KiB of metadata, and 6 KiB of headers");
    }
    Ok(attributes)
}

/// A write's condition.
pub fn expect(headers: &HeaderMap) -> Result<Expect> {
    let condition = |name| {
        let parsed = headers.get(name).map(|v| ETagCondition::parse_http_header(v.as_bytes()));
        parsed.transpose().map_err(|_| s3s::s3_error!(InvalidArgument, "{name} is malformed"))
    };
    Ok(match (condition("if-match")?, condition("if-none-match")?) {
        (None, None) => Expect::Anything,
        (None, Some(ETagCondition::Any)) => Expect::Nothing,
        (Some(ETagCondition::Any), None) => Expect::Something,
        (Some(ETagCondition::ETag(etag)), None) => Expect::Etag(etag.into_value()),
        _ => fail!(NotImplemented, "a write takes either If-Match, or If-None-Match: *"),
    })
}
