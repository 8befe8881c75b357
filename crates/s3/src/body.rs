//! A request's body is held back until the request has been authorised.
//!
//! `s3s` would gather an XML body itself: with no deadline, outside the gateway's memory, and in
//! pieces that each keep a whole read buffer alive. So it is gathered here, and `s3s` gets it whole, as a
//! plain [`document`].

use std::{sync::Arc, time::Duration};

use axum::{
    body::{Body, BodyDataStream, HttpBody},
    http::{HeaderMap, header::CONTENT_LENGTH},
};
use bytes::Bytes;
use client::{Client, MemoryPermit};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use s3s::s3_error;
use tokio::time::timeout;

use crate::{
    document,
    incoming::explain,
    schema,
    terms::{Result, fail, header},
};

/// Completing 10,000 parts, each with a SHA-256, takes 2 MB.
const MOST_XML: usize = 4 << 20;

/// Twenty for each part. An empty element takes 7 bytes to send, and 200 once it is parsed.
const MOST_TAGS: usize = 200_000;

/// The memory that an entry of a list takes once it is parsed, however few bytes it has.
const ENTRY_COST: usize = 200;

/// This many are within a connection's own allowance: a batch deletion's keys, and the elements
/// around them.
const FEW_ENTRIES: usize = 1010;

/// A bucket has up to a hundred rules of each kind. One of its lifecycle has under 40 entries, and
/// one of CORS has an entry for each origin, method and header.
const ENTRIES_OF_RULES: usize = 10_000;

/// Otherwise only a completion has more, and each of its parts has over this many bytes.
const LEAST_ENTRY: usize = 64;

/// The memory that XML takes, with what is parsed from it, for each of its bytes.
const XML_COST: usize = 6;

/// For the whole of an XML body, since others may be waiting for its memory.
const XML_TIMEOUT: Duration = Duration::from_secs(120);

/// A request may gather this much within its connection's own allowance. So the usual ones never
/// wait for memory, whatever others hold.
pub const SMALL: usize = 256 << 10;

/// It travels in the request's extensions, and holds its memory until the operation has ended.
#[derive(Clone)]
pub struct HeldBody(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    held: Option<Body>,
    released: Option<Body>,
    xml: Bytes,
    plain: Bytes,
    _permit: Option<MemoryPermit>,
}

impl HeldBody {
    /// Also gives what `s3s` reads in its place, which fails if it is read before the release.
    pub fn hold(body: Body) -> (HeldBody, Body) {
        let is_empty = body.is_end_stream();
        let state = Arc::new(Mutex::new(State { held: Some(body), ..State::default() }));
        let shared = state.clone();
        let released = stream::once(async move {
            let body = shared.lock().released.take().map(Body::into_data_stream);
            body.ok_or_else(|| axum::Error::new("the request has not been authorised"))
        });
        let stand_in =
            if is_empty { Body::empty() } else { Body::from_stream(released.try_flatten()) };
        (HeldBody(state), stand_in)
    }

    /// For an object's bytes, which the operation reads as they come.
    pub fn release_stream(&self) {
        let mut state = self.0.lock();
        state.released = state.held.take();
    }

    /// For any other body, once all of it has arrived.
    pub async fn release_xml(
        &self,
        operation: &str,
        headers: &HeaderMap,
        client: &Client,
    ) -> Result<()> {
        let body = self.0.lock().held.take().unwrap_or_default();
        let most = header(headers, CONTENT_LENGTH).and_then(|it| it.parse().ok()).unwrap_or(SMALL);
        if most > MOST_XML {
            fail!(MaxMessageLengthExceeded, "a request has at most 4 MiB of XML");
        }
        let short_entries = match operation {
            "PutBucketCors" | "PutBucketLifecycleConfiguration" => ENTRIES_OF_RULES,
            _ => FEW_ENTRIES,
        };
        let reserve = |len| {
            client.reserve_for_request(usize::max(XML_COST * len, ENTRY_COST * short_entries))
        };
        let mut permit = match most > SMALL {
            true => Some(reserve(most).await?),
            false => None,
        };
        let xml = gather(body.into_data_stream(), most, short_entries);
        let xml = MemoryPermit::unless_recalled(permit.as_ref(), xml).await??;
        if permit.is_none() && entries(&xml) > FEW_ENTRIES {
            permit = Some(reserve(xml.len()).await?);
        }
        let plain = schema::root_of(operation).map(|root| document::plain(&xml, root));
        let mut plain = plain.transpose()?.unwrap_or_default();
        // `s3s` compares it with the request's length.
        plain.resize(xml.len(), b' ');
        let plain = Bytes::from(plain);
        let released = Some(plain.clone().into());
        *self.0.lock() = State { held: None, released, xml, plain, _permit: permit };
        Ok(())
    }

    /// As it was sent. `s3s` checks neither its `Content-MD5` nor its checksum.
    pub fn xml(&self) -> Bytes {
        self.0.lock().xml.clone()
    }

    /// As `s3s` has parsed it.
    pub fn plain_xml(&self) -> Bytes {
        self.0.lock().plain.clone()
    }
}

/// Counts the elements, but for the fields of a part or of a key.
fn entries(xml: &[u8]) -> usize {
    let others =
        ["/", "Checksum", "ETag", "Key", "LastModifiedTime", "PartNumber", "Size", "VersionId"];
    let tags = xml.split(|&byte| byte == b'<').skip(1);
    tags.filter(|tag| !others.iter().any(|other| tag.starts_with(other.as_bytes()))).count()
}

/// Up to `short_entries` may be of any length.
async fn gather(mut pieces: BodyDataStream, most: usize, short_entries: usize) -> Result<Bytes> {
    let read = async {
        let mut xml = Vec::with_capacity(most);
        while let Some(piece) = pieces.next().await {
            let piece = piece.map_err(|why| explain(why.into()))?;
            if xml.len() + piece.len() > most {
                fail!(MissingContentLength, "the request gives no length");
            }
            xml.extend_from_slice(&piece);
        }
        if xml.iter().filter(|&&byte| byte == b'<').count() > MOST_TAGS
            || entries(&xml) > short_entries.max(xml.len() / LEAST_ENTRY)
        {
            fail!(MalformedXML, "the XML has more elements than any request needs");
        }
        Ok(xml.into())
    };
    let late = |_| s3_error!(RequestTimeout, "the body took too long to arrive");
    timeout(XML_TIMEOUT, read).await.map_err(late)?
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use axum::body::to_bytes;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_body_can_be_read_only_after_its_release() {
        let (_held, early) = HeldBody::hold("bytes".into());
        assert!(to_bytes(early, 99).await.is_err());
        let (held, in_time) = HeldBody::hold("bytes".into());
        held.release_stream();
        assert_eq!(to_bytes(in_time, 99).await.unwrap(), "bytes");
    }

    #[tokio::test(start_paused = true)]
    async fn xml_is_bounded_in_time_length_and_elements() {
        let refusal = async |body: Body, most| {
            let outcome = gather(body.into_data_stream(), most, FEW_ENTRIES).await;
            outcome.err().map(|error| error.0.code().as_str().to_owned()).unwrap_or_default()
        };
        let dribble = stream::iter(0..1000).then(async |_| {
            sleep(Duration::from_secs(1)).await;
            Ok::<_, Infallible>(" ")
        });
        assert_eq!(refusal(Body::from_stream(dribble), SMALL).await, "RequestTimeout");
        assert_eq!(refusal("<a/>".into(), 4).await, "");
        assert_eq!(refusal("<a/>".into(), 3).await, "MissingContentLength");
        assert_eq!(refusal("<a/>".repeat(MOST_TAGS + 1).into(), MOST_XML).await, "MalformedXML");
        assert_eq!(refusal("<Part/>".repeat(2000).into(), SMALL).await, "MalformedXML");
        let part = format!("<Part><ETag>{:32}</ETag><PartNumber>1</PartNumber></Part>", "");
        assert_eq!(refusal(part.repeat(10_000).into(), MOST_XML).await, "");
        let keys = format!("<Delete>{}</Delete>", "<Object><Key>a</Key></Object>".repeat(1000));
        assert!(entries(keys.as_bytes()) <= FEW_ENTRIES);
    }
}
