//! Reading objects.

use std::{
    ops,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use axum::http::{HeaderMap, HeaderValue};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use protocol::catalog::{CatalogError, FoundVersion, GetVersion, Name, Object};
use s3s::{S3Error, S3Request, dto::*, s3_error};
use telemetry::{Fetched, RequestContext};

use crate::{
    Archive, checksum, dates, object_lock, parts,
    range::{self, Wanted},
    terms::{self, Reply, Result, STORED, Tag, about, fail, header, parameters, set},
    versioning::{self, VERSION_ID, version_of},
};

/// A stored page runs no scripts and sends no forms in a browser. A video's tab has to keep its
/// origin to fetch the video, and a link has to be able to start a download.
const SANDBOX: &str = "sandbox allow-same-origin allow-downloads";

/// What a GET and a HEAD have in common.
struct Found {
    object: Object,
    metadata: Option<Metadata>,
    range: ops::Range<u64>,
    headers: HeaderMap,
}

impl Archive {
    pub async fn get_object(&self, request: S3Request<GetObjectInput>) -> Reply<GetObjectOutput> {
        let version = version_of!(request.input);
        self.client.screen(client::Transfer::Read)?;
        let name = version.0.clone();
        let Found { object, metadata, range, headers } = self.find(version, &request).await?;
        let fetched = fetched(name, &object, range.end - range.start, false);
        let blob = self.client.find(object.blob).await?;
        let is_open_ended = header(&request.headers, "range").is_some_and(|it| it.ends_with('-'));
        let body: BoxStream<Result<Bytes>> = match is_open_ended {
            true => self.client.seek(blob, range).await?.err_into().boxed(),
            false => self.client.open(blob, range).await?.err_into().boxed(),
        };
        RequestContext::note_fetched(fetched);
        let body = body.map_err(S3Error::from);
        let body = s3s::Body::http_body_unsync(axum::body::Body::from_stream(body));
        let output = GetObjectOutput { body: Some(body.into()), metadata, ..Default::default() };
        let mut response = about(object.blob, output);
        response.headers.extend(headers);
        Ok(response)
    }

    pub async fn head_object(
        &self,
        request: S3Request<HeadObjectInput>,
    ) -> Reply<HeadObjectOutput> {
        let version = version_of!(request.input);
        let Found { object, metadata, headers, .. } = self.find(version, &request).await?;
        self.client.check_not_lost(object.blob).await?;
        let mut response = about(object.blob, HeadObjectOutput { metadata, ..Default::default() });
        response.headers.extend(headers);
        Ok(response)
    }

    async fn find<T: Sync>(
        &self,
        version: GetVersion,
        S3Request { headers: asked, uri, .. }: &S3Request<T>,
    ) -> Result<Found> {
        let found = self.version(version).await?;
        let (version, FoundVersion { object, attributes, .. }) = (found.shown_name(), found);
        let (etag, modified) = (format!("\"{}\"", object.etag), http_date(object.date()));
        let part_number = parts::number_asked(uri, asked)?;
        let mut headers = HeaderMap::new();
        set(&mut headers, "etag", &etag);
        set(&mut headers, "last-modified", &modified);
        version.into_iter().for_each(|it| set(&mut headers, VERSION_ID, &it.to_string()));
        if !is_wanted(&object, asked, "")? {
            // That tells whoever has a copy that the archive has the same.
            self.client.check_not_lost(object.blob).await?;
            let is_for_caches = |name: &str| ["cache-control", "expires"].contains(&name);
            for (name, value) in attributes.headers.iter().filter(|(name, _)| is_for_caches(name)) {
                set(&mut headers, name, value);
            }
            let mut unchanged = s3_error!(NotModified);
            unchanged.set_headers(headers);
            return Err(unchanged.into());
        }

        let size = object.size;
        let same = |known| {
            known == etag
                || dates::parse(known) == Some(to_the_second(object.date()))
                    && !object.shares_date()
        };
        let (range, checksum) = match part_number {
            Some(number) => parts::select(&object, &attributes.parts, number, &mut headers)?,
            None => (0..size, object.checksum.clone()),
        };
        let in_header =
            header(asked, "range").filter(|_| header(asked, "if-range").is_none_or(same));
        let range = match in_header.map_or(Wanted::Whole, |range| range::parse(range, size)) {
            Wanted::Unsatisfiable => {
                let mut refusal =
                    s3_error!(InvalidRange, "the range lies outside the object's {size} bytes");
                set(&mut headers, "content-range", &format!("bytes */{size}"));
                set(&mut headers, "content-type", "application/xml");
                refusal.set_headers(headers);
                return Err(refusal.into());
            }
            Wanted::Part(range) => {
                let shown = format!("bytes {}-{}/{size}", range.start, range.end - 1);
                set(&mut headers, "content-range", &shown);
                range
            }
            Wanted::Whole | Wanted::Malformed => {
                if header(asked, "x-amz-checksum-mode") == Some("ENABLED")
                    || parameters(uri).any(|(name, _)| name == "x-amz-checksum-mode")
                {
                    checksum::show(&mut headers, checksum.as_ref());
                }
                range
            }
        };
        set(&mut headers, "accept-ranges", "bytes");
        set(&mut headers, "content-length", &(range.end - range.start).to_string());
        set(&mut headers, "content-type", "binary/octet-stream");
        attributes.headers.iter().for_each(|(name, value)| set(&mut headers, name, value));
        for (name, value) in parameters(uri) {
            if let Some(name) = name.strip_prefix("response-").filter(|n| STORED.contains(n)) {
                if HeaderValue::from_bytes(value.as_bytes()).is_err() {
                    fail!(InvalidRequest, "response-{name} is nothing that a header can have");
                }
                set(&mut headers, name, &value);
            }
        }
        object_lock::show(&mut headers, attributes.lock, self.client.date());
        if !attributes.tags.is_empty() {
            set(&mut headers, "x-amz-tagging-count", &attributes.tags.len().to_string());
        }
        set(&mut headers, "content-security-policy", SANDBOX);
        set(&mut headers, "x-content-type-options", "nosniff");
        let metadata = Some(attributes.metadata.into_iter().collect());
        Ok(Found { object, metadata, range, headers })
    }

    /// What a copy is to be made of, if it meets the request's conditions.
    pub async fn source(&self, headers: &HeaderMap) -> Result<(GetVersion, FoundVersion)> {
        let source = source_name(headers)?;
        // A read ignores such a condition, but a copy would then overwrite what it was meant to spare.
        for name in ["x-amz-copy-source-if-modified-since", "x-amz-copy-source-if-unmodified-since"]
        {
            if header(headers, name).is_some_and(|it| !it.is_empty() && dates::parse(it).is_none())
            {
                fail!(InvalidArgument, "{name} is not a date");
            }
        }
        let found = match self.client.ask_with_retries(&source).await {
            Err(client::Error::Denied(CatalogError::DeleteMarker(_))) if source.1.is_some() => {
                fail!(InvalidRequest, "a delete marker can't be copied")
            }
            found => found?,
        };
        if !is_wanted(&found.object, headers, "x-amz-copy-source-")? {
            self.client.check_not_lost(found.object.blob).await?;
            fail!(PreconditionFailed, "the source has not changed");
        }
        Ok((source, found))
    }
}

pub fn fetched(name: Name, object: &Object, bytes: u64, is_copy: bool) -> Fetched {
    Fetched { id: object.blob, name: Some((name, object.version())), bytes, is_copy }
}

pub fn source_name(headers: &HeaderMap) -> Result<GetVersion> {
    // S3 reads a plus as a space, and `s3s` doesn't.
    let source = header(headers, "x-amz-copy-source").unwrap_or_default().replace('+', "%20");
    match &CopySource::parse(&source) {
        Ok(CopySource::Bucket { bucket, key, version_id }) => {
            Ok(GetVersion(terms::name(bucket, key)?, versioning::parse(version_id.as_deref())?))
        }
        _ => fail!(NotImplemented, "the source must be a bucket and a key"),
    }
}

/// Weighs a read's conditions, as RFC 9110 does in section 13.2.2. `false` is "not modified".
fn is_wanted(object: &Object, headers: &HeaderMap, prefix: &str) -> Result<bool> {
    let given = |name| header(headers, format!("{prefix}{name}"));
    let matches = |name| {
        let is_ours = |tag| match tag {
            Tag::Any => true,
            Tag::Strong(etag) => etag == object.etag,
            Tag::Weak(etag) => etag == object.etag && name == "if-none-match",
        };
        given(name).map(|etags| Tag::list(etags).any(is_ours))
    };
    let changed_since = |name| Some(object.has_changed_since(dates::parse(given(name)?)?));
    if !matches("if-match").or(changed_since("if-unmodified-since").map(|c| !c)).unwrap_or(true) {
        fail!(PreconditionFailed, "the object is not as the request's condition says");
    }
    Ok(matches("if-none-match").map(|m| !m).or(changed_since("if-modified-since")).unwrap_or(true))
}

/// Headers can say no more than this, and clients compare them with listings.
pub fn to_the_second(time: SystemTime) -> SystemTime {
    UNIX_EPOCH + Duration::from_secs(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs())
}

pub fn http_date(time: SystemTime) -> String {
    let mut date = vec![];
    Timestamp::from(time).format(TimestampFormat::HttpDate, &mut date).ok();
    String::from_utf8_lossy(&date).into()
}
