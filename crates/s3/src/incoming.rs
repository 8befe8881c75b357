//! A body on its way in. It is checked against its length, its `Content-MD5` and its checksum,
//! in a header or a trailer, before anything is made of it.

use std::{result, time::Duration};

use axum::http::{Extensions, HeaderMap, header::CONTENT_LENGTH};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{
    Stream, StreamExt,
    stream::{self, BoxStream},
};
use protocol::catalog::{Algorithm, Checksum, Multipart};
use s3s::{S3Error, S3ErrorCode, StdError, TrailingHeaders, dto::StreamingBlob, s3_error};
use tokio::time::timeout;

use crate::{
    background_md5::{BackgroundMd5, PendingMd5},
    body::HeldBody,
    checksum::{self, Hasher},
    chunks,
    terms::{Error, Result, fail, header},
};

/// An upload that sends nothing for this long is abandoned.
pub const SILENCE: Duration = Duration::from_secs(120);
pub const SILENT: &str = "the upload stopped sending";

pub struct Incoming {
    pub size: u64,
    left: u64,
    may_be_shorter: bool,
    body: BoxStream<'static, Result<Bytes>>,
    claims: Claims,
    trailers: Option<TrailingHeaders>,
    md5: BackgroundMd5,
    hasher: Option<Hasher>,
}

/// What a request says that its body hashes to.
#[derive(Default)]
struct Claims {
    md5: Option<Vec<u8>>,
    /// With no value if that is to come in a trailer.
    checksum: Option<(Algorithm, Option<String>)>,
}

/// The digests of a body that is what its request said.
pub struct Verified {
    /// Unless the request claims one, it is only the ETag, and the body can be saved meanwhile.
    pub md5: PendingMd5,
    pub checksum: Option<Checksum>,
}

impl Incoming {
    pub fn sent(
        body: Option<StreamingBlob>,
        headers: &HeaderMap,
        trailers: Option<TrailingHeaders>,
    ) -> Result<Incoming> {
        let size = header(headers, "x-amz-decoded-content-length");
        let size = size.or(header(headers, "content-length")).and_then(|size| size.parse().ok());
        let size = size.ok_or(s3_error!(MissingContentLength, "the request gives no length"))?;
        let body = stream::iter(body).flatten();
        // Chunks are timed by their own reader, which knows when they wait for memory.
        let body = if chunks::are_in(headers) { body.boxed() } else { timed(body) };
        let incoming = Incoming::of(body.map(|next| next.map_err(explain)).boxed(), size)?;
        let claims = Claims::of(headers)?;
        let hasher = claims.checksum.as_ref().map(|(algorithm, _)| Hasher::new(*algorithm));
        Ok(Incoming { claims, trailers, hasher, ..incoming })
    }

    /// Checks a request's XML against what these headers claim of it.
    pub async fn verify_xml(extensions: &Extensions, mut claims: HeaderMap) -> Result<()> {
        let xml = extensions.get().map(HeldBody::xml).unwrap_or_default();
        claims.insert(CONTENT_LENGTH, xml.len().into());
        let body = StreamingBlob::wrap(stream::iter([Ok::<_, std::io::Error>(xml)]));
        let mut incoming = Incoming::sent(Some(body), &claims, None)?;
        while incoming.next().await?.is_some() {}
        incoming.verify().await.map(drop)
    }

    /// Bytes of which nothing is claimed.
    pub fn of(body: BoxStream<'static, Result<Bytes>>, size: u64) -> Result<Incoming> {
        if size > Multipart::MOST_PART_BYTES {
            fail!(EntityTooLarge, "one request takes at most 5 GiB; upload it in parts");
        }
        let (claims, md5) = (Claims::default(), BackgroundMd5::start());
        Ok(Incoming {
            size,
            left: size,
            may_be_shorter: false,
            body,
            claims,
            trailers: None,
            md5,
            hasher: None,
        })
    }

    /// For a body whose own framing shows where it ends, so that its `size` is only a bound.
    pub fn allow_shorter(&mut self) {
        self.may_be_shorter = true;
    }

    /// Has the checksum worked out that a multipart upload needs of all its parts.
    pub fn require(&mut self, algorithm: Algorithm) -> Result<()> {
        if self.claims.checksum.as_ref().is_some_and(|(claimed, _)| *claimed != algorithm) {
            fail!(InvalidRequest, "the upload was begun with the checksum {algorithm:?}");
        }
        self.hasher = Some(Hasher::new(algorithm));
        Ok(())
    }

    pub async fn next(&mut self) -> Result<Option<Bytes>> {
        let Some(bytes) = self.body.next().await else { return Ok(None) };
        let bytes = bytes?;
        let long = || s3_error!(IncompleteBody, "the body is longer than its request says");
        self.left = self.left.checked_sub(bytes.len() as u64).ok_or_else(long)?;
        self.md5.update(bytes.clone()).await;
        self.hasher.iter_mut().for_each(|hasher| hasher.update(&bytes));
        Ok(Some(bytes))
    }

    /// For after [`Incoming::next`] has given `None`.
    pub async fn verify(self) -> Result<Verified> {
        if self.left > 0 && !self.may_be_shorter {
            fail!(IncompleteBody, "the body is shorter than its request says");
        }
        let found = Verified { md5: self.md5.finish(), checksum: self.hasher.map(Hasher::finish) };
        if let Some(claimed) = self.claims.md5
            && claimed != found.md5.clone().await
        {
            fail!(BadDigest, "the body doesn't match its Content-MD5");
        }
        let trailers = self.trailers.and_then(|trailers| trailers.take()).unwrap_or_default();
        let claimed = match (self.claims.checksum, checksum::given(&trailers)?) {
            (None, None) => return Ok(found),
            (Some((_, Some(value))), None) => value,
            (Some((announced, None)), Some((algorithm, value))) if announced == algorithm => value,
            _ => fail!(InvalidRequest, "the trailer is not the one that x-amz-trailer announced"),
        };
        if !found.checksum.as_ref().is_some_and(|found| checksum::is(found, &claimed)) {
            fail!(BadDigest, "the body doesn't match its checksum");
        }
        Ok(found)
    }
}

impl Claims {
    fn of(headers: &HeaderMap) -> Result<Claims> {
        let md5 = header(headers, "content-md5").map(|text| {
            let md5 = BASE64_STANDARD.decode(text).ok().filter(|md5| md5.len() == 16);
            md5.ok_or(s3_error!(InvalidDigest, "Content-MD5 is not 16 bytes in base 64"))
        });
        let checksum = match (checksum::given(headers)?, header(headers, "x-amz-trailer")) {
            (given, None) => given.map(|(algorithm, value)| (algorithm, Some(value))),
            (None, Some(name)) => {
                let name = name.to_lowercase();
                Some((checksum::named(name.trim_start_matches("x-amz-checksum-"))?, None))
            }
            _ => fail!(InvalidRequest, "a request has at most one checksum"),
        };
        if let Some(name) = header(headers, "x-amz-sdk-checksum-algorithm")
            && Some(checksum::named(name)?) != checksum.as_ref().map(|(algorithm, _)| *algorithm)
        {
            fail!(InvalidRequest, "the request has no {name} checksum, though it says so");
        }
        Ok(Claims { md5: md5.transpose()?, checksum })
    }
}

/// Fails if the editor falls silent.
fn timed<E: Into<StdError>>(
    body: impl Stream<Item = result::Result<Bytes, E>> + Send + Unpin + 'static,
) -> BoxStream<'static, result::Result<Bytes, StdError>> {
    let pieces = stream::try_unfold(body, |mut body| async move {
        let next = timeout(SILENCE, body.next()).await.map_err(|_| SILENT)?;
        next.map(|bytes| Ok((bytes.map_err(Into::into)?, body))).transpose()
    });
    pieces.boxed()
}

/// The errors of `s3s`'s streams are private types, so only their words tell them apart.
pub fn explain(error: StdError) -> Error {
    let why = error.to_string();
    let (code, why) = if why.contains("SignatureMismatch") {
        (S3ErrorCode::SignatureDoesNotMatch, "a chunk doesn't match its signature".into())
    } else if why.contains("Sha256Mismatch") {
        let code = S3ErrorCode::Custom("XAmzContentSHA256Mismatch".into());
        let mut error = S3Error::with_message(code, "the body is not the one that was signed");
        error.set_status_code(axum::http::StatusCode::BAD_REQUEST);
        return error.into();
    } else if why.contains(SILENT) {
        (S3ErrorCode::RequestTimeout, SILENT.into())
    } else if why.contains(chunks::TOO_LARGE) {
        (S3ErrorCode::EntityTooLarge, chunks::TOO_LARGE.into())
    } else if why.contains(chunks::NO_MEMORY) {
        return client::Error::unavailable(protocol::Cause::Overload, chunks::NO_MEMORY).into();
    } else {
        (S3ErrorCode::IncompleteBody, why)
    };
    S3Error::with_message(code, why).into()
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_an_editors_own_silence_ends_an_upload() {
        let late = || stream::once(sleep(2 * SILENCE)).map(|()| Bytes::from("a"));
        let refusal = async |incoming: Result<Incoming>| {
            let next = incoming.ok().unwrap().next().await;
            next.err().map(|error| error.0.code().as_str().to_owned()).unwrap_or_default()
        };
        let sent = |payload, body| {
            let headers = [("content-length", "1"), ("x-amz-content-sha256", payload)];
            let headers =
                headers.map(|(name, v): (&str, &str)| (name.parse().unwrap(), v.parse().unwrap()));
            Incoming::sent(Some(body), &HeaderMap::from_iter(headers), None)
        };
        let slow = || StreamingBlob::wrap(late().map(Ok::<_, Infallible>));
        assert_eq!(refusal(sent("UNSIGNED-PAYLOAD", slow())).await, "RequestTimeout");
        // A chunk, and a piece of a copy, that wait for memory.
        assert_eq!(refusal(sent("STREAMING-AWS4-HMAC-SHA256-PAYLOAD", slow())).await, "");
        assert_eq!(refusal(Incoming::of(late().map(Ok).boxed(), 1)).await, "");
    }
}
