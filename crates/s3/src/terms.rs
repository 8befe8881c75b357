//! Translating between S3's terms and ours: errors, names, headers and conditions.

use std::borrow::Cow;

use axum::http::{HeaderMap, HeaderName, HeaderValue, Uri, header::AsHeaderName};
use protocol::{
    Cause, ContentId, Grant, Right,
    catalog::{Attributes, CatalogError, Expect, Name},
};
use s3s::{
    S3Error, S3ErrorCode, S3Response,
    dto::{ETag, Initiator, Metadata, Owner},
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

impl Error {
    /// Whether the client won't try again.
    pub fn is_final(&self) -> bool {
        self.0.status_code().is_some_and(|code| code.is_client_error())
    }
}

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
        if matches!(error, client::Error::Denied(CatalogError::OverQuota(_))) {
            answer.set_status_code(axum::http::StatusCode::FORBIDDEN);
        }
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
        | CatalogError::SourceChanged
        | CatalogError::Expired => S3ErrorCode::ServiceUnavailable,
        CatalogError::NoSuchBucket => S3ErrorCode::NoSuchBucket,
        CatalogError::NoSuchKey | CatalogError::DeleteMarker(_) => S3ErrorCode::NoSuchKey,
        CatalogError::NoSuchVersion => S3ErrorCode::NoSuchVersion,
        CatalogError::Locked | CatalogError::BucketIsVersioned => S3ErrorCode::AccessDenied,
        CatalogError::MayNotLock | CatalogError::DeletedBucketHasLock => S3ErrorCode::AccessDenied,
        CatalogError::WrongNetwork | CatalogError::NoLinks | CatalogError::LinkRevoked => {
            S3ErrorCode::AccessDenied
        }
        CatalogError::NoObjectLock => S3ErrorCode::InvalidRequest,
        CatalogError::LockNeedsVersioning => S3ErrorCode::InvalidBucketState,
        CatalogError::NoSuchUpload => S3ErrorCode::NoSuchUpload,
        CatalogError::NoSuchPart => S3ErrorCode::InvalidPart,
        CatalogError::BucketExists => S3ErrorCode::BucketAlreadyOwnedByYou,
        CatalogError::BucketNotEmpty => S3ErrorCode::BucketNotEmpty,
        CatalogError::TooManyBuckets => S3ErrorCode::TooManyBuckets,
        CatalogError::Revoked => S3ErrorCode::InvalidAccessKeyId,
        CatalogError::Forbidden | CatalogError::MayNotOverwrite => S3ErrorCode::AccessDenied,
        // As Ceph has it. No SDK tries again.
        CatalogError::OverQuota(_) => S3ErrorCode::Custom("QuotaExceeded".into()),
        CatalogError::Superseded => S3ErrorCode::InvalidRequest,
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
pub const OWNER: &str = "shardtide";

pub fn owner() -> Option<Owner> {
    Some(Owner { id: Some(OWNER.into()), display_name: Some(OWNER.into()) })
}

/// S3's reference calls it optional, but MinIO's SDKs can't read an upload without it.
pub fn initiator() -> Option<Initiator> {
    Some(Initiator { id: Some(OWNER.into()), display_name: Some(OWNER.into()) })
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
    if let (Ok(name), Ok(value)) =
        (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_bytes()))
    {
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

/// Without tags or a lock.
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
    // `s3s` decodes RFC 2047's words, and loses their charset and any text between them. That is
    // exact only for what it would have written itself, so all else is kept as it was sent.
    let metadata = headers.keys().filter_map(|name| {
        let (field, sent) = (name.as_str().strip_prefix("x-amz-meta-")?, header(headers, name)?);
        let is_ours = |word: &str| word.starts_with("=?UTF-8?B?") && word.ends_with("?=");
        let decoded = metadata.as_ref().and_then(|decoded| decoded.get(field));
        let decoded = decoded.filter(|it| !it.is_ascii() && sent.split(' ').all(is_ours));
        Some((field.to_owned(), decoded.map_or(sent, String::as_str).to_owned()))
    });
    let attributes = Attributes {
        headers: stored.collect(),
        metadata: metadata.collect(),
        ..Attributes::default()
    };
    check_size(&attributes).map(|()| attributes)
}

pub fn check_size(attributes: &Attributes) -> Result<()> {
    let len = |(name, value): (&String, &String)| name.len() + value.len();
    if attributes.metadata.iter().map(len).sum::<usize>() > 2 << 10
        || attributes.headers.iter().map(len).sum::<usize>() > 6 << 10
    {
        fail!(MetadataTooLarge, "an object has at most 2 KiB of metadata, and 6 KiB of headers");
    }
    Ok(())
}

/// The members of a condition's list, as they are written. A comma in quotes is part of its tag. A
/// list of none has one empty tag, so that it stays a condition, which nothing meets.
pub fn entity_tags(list: &str) -> impl Iterator<Item = &str> {
    let mut in_quotes = false;
    let members = list.split(move |character| {
        in_quotes ^= character == '"';
        character == ',' && !in_quotes
    });
    let mut tags = members.map(str::trim).filter(|tag| !tag.is_empty());
    [tags.next().unwrap_or_default()].into_iter().chain(tags)
}

/// One of the ETags that a condition lists.
#[derive(PartialEq)]
pub enum Tag<'a> {
    Any,
    Strong(&'a str),
    Weak(&'a str),
}

impl Tag<'_> {
    /// Many clients leave the quotes out.
    pub fn list(text: &str) -> impl Iterator<Item = Tag<'_>> {
        entity_tags(text).map(|tag| match (tag, tag.strip_prefix("W/")) {
            ("*", _) => Tag::Any,
            (_, Some(weak)) => Tag::Weak(weak.trim_matches('"')),
            (strong, None) => Tag::Strong(strong.trim_matches('"')),
        })
    }

    /// As in `If-Match`, where a weak one matches nothing.
    pub fn expected(self) -> Expect {
        match self {
            Tag::Any => Expect::Something,
            Tag::Strong(etag) => Expect::Etag(etag.into()),
            Tag::Weak(etag) => Expect::Etag(format!("W/{etag}")),
        }
    }
}

/// A write's condition.
pub fn expect(headers: &HeaderMap, grant: &Grant, name: &Name) -> Result<Expect> {
    let tags = |name| Vec::from_iter(header(headers, name).into_iter().flat_map(Tag::list));
    let mut must_match = tags("if-match");
    Ok(match (must_match.len(), &tags("if-none-match")[..]) {
        (0, []) if grant.covers(Right::Write, &name.bucket, &name.key) => Expect::Anything,
        (0, []) => Expect::NoOther,
        (0, [Tag::Any]) => Expect::Nothing,
        (1, []) => must_match.remove(0).expected(),
        _ => fail!(NotImplemented, "a write takes either one If-Match, or If-None-Match: *"),
    })
}
