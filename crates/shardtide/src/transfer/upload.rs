//! Saving a blob: in one request if it is small, and otherwise in [`parts`]. If the cluster has it,
//! nothing is sent.

use std::{
    fs::File,
    io,
    ops::Range,
    os::unix::fs::FileExt,
    sync::{Arc, OnceLock},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use base64::{Engine, prelude::BASE64_STANDARD};
use bytes::Bytes;
use futures::{StreamExt, stream};
use protocol::{
    Certificate, ContentId,
    catalog::{BlobReferences, Since},
    objects::{NewObject, ObjectSummary},
    report::{BlobHealth, Saved},
};
use reqwest::{Body, Method, RequestBuilder, header::CONTENT_LENGTH};
use serde::de::DeserializeOwned;
use serde_json::json;

use super::{
    Meter, SendWindow,
    cuts::{Cuts, TooLong},
    download::Remainder,
    part_plan::SHORTEST,
    parts,
};
use crate::{
    api::{Api, Gateway, cut_off},
    bucket::Bucket,
    failure::{is_forbidden, is_ledger_away, is_not_found},
    tries::begun,
};

/// About a stripe. An interruption would lose as much of a part.
const MOST_IN_ONE_REQUEST: u64 = NewObject::MOST_FOR_MD5;

/// Asking whether the cluster has so little would take as long as sending it.
const TINY: u64 = 64 << 10;

/// Of a file that is being sent, this much goes at a time. It is little enough to show progress on
/// a very slow line.
const CHUNK: u64 = 128 << 10;

/// Nodes that have read nothing in so many requests are too slow to tell, and the file is sent.
const MOST_IDLE_READS: u32 = 3;

/// Proxies commonly take no longer header.
const MOST_IN_A_HEADER: usize = 8000;

#[derive(Clone)]
pub enum Content<'a> {
    /// Its first bytes.
    File(Arc<File>),
    /// Another cluster has the blob.
    Remote(&'a Api),
}

/// Nothing is saved unless the content hashes to the ID. It takes effect once, however often it starts again.
#[derive(Clone)]
pub struct Upload<'a> {
    api: Api,
    pub window: &'a SendWindow,
    pub meter: Meter,
    pub content: Content<'a>,
    pub id: ContentId,
    pub size: u64,
    /// With none, the blob gets this token's hold.
    pub object: Option<(&'a Bucket, NewObject)>,
}

pub struct Uploaded {
    /// The answer about an object has none.
    pub certificate: Option<Certificate>,
    pub was_sent: bool,
}

impl<'a> Upload<'a> {
    pub fn new(
        api: &Api,
        window: &'a SendWindow,
        meter: Meter,
        content: Content<'a>,
        id: ContentId,
        size: u64,
    ) -> Upload<'a> {
        Upload { api: api.for_one_edit(), window, meter, content, id, size, object: None }
    }

    pub fn to(self, bucket: &'a Bucket, object: NewObject) -> Upload<'a> {
        Upload { object: Some((bucket, object)), ..self }
    }

    /// See [`Api::as_of_now`].
    pub(super) async fn as_of_now(&self) -> Result<Upload<'a>> {
        Ok(Upload { api: self.api.as_of_now().await?, ..self.clone() })
    }

    pub(super) fn api(&self) -> &Api {
        &self.api
    }

    pub async fn save(&self) -> Result<Uploaded> {
        self.save_begun(None).await
    }

    /// However often a large file starts again, it is older than any upload of its key that begins from now on.
    pub async fn begin(&self) -> Result<Option<Since>> {
        match self.size {
            ..=MOST_IN_ONE_REQUEST => Ok(None),
            _ => self.api.get("/v1/since").await.map(Some),
        }
    }

    /// Takes the answer of [`Upload::begin`].
    pub async fn save_begun(&self, began: Option<Since>) -> Result<Uploaded> {
        let known = match self.size {
            ..=TINY => None,
            // If that can't be told, sending it is no loss.
            size if size <= MOST_IN_ONE_REQUEST => {
                safe_copy(&self.api.retrying_for(Duration::ZERO), self.id).await.unwrap_or(None)
            }
            _ => safe_copy(&self.api, self.id).await?,
        };
        self.save_given(known, began).await
    }

    /// Takes the answer of [`safe_copy`].
    pub async fn save_given(
        &self,
        known: Option<Certificate>,
        began: Option<Since>,
    ) -> Result<Uploaded> {
        if let Some(uploaded) = self.refer_to(known, began).await? {
            return Ok(uploaded);
        }
        match self.save_whole().await {
            Err(error) if error.is::<TooLong>() => parts::upload(self, began).await,
            outcome => outcome,
        }
    }

    async fn save_whole(&self) -> Result<Uploaded> {
        ensure!(self.size <= self.window.longest().clamp(SHORTEST, MOST_IN_ONE_REQUEST), TooLong);
        let Some((bucket, object)) = &self.object else {
            let path = format!("/v1/blobs/{}", self.id);
            return self.held(self.send_whole(|to| to.request(Method::PUT, &path)).await?);
        };
        let header = |began| {
            BASE64_STANDARD.encode(
                serde_json::to_vec(&object.begun(began)).expect("it has only text for keys"),
            )
        };
        ensure!(header(None).len() <= MOST_IN_A_HEADER, TooLong);
        let request = |to: &Gateway| {
            let request = bucket.request(to, Method::PUT, "/object");
            begun(request.header(NewObject::HEADER, header(to.began())), object, to.began())
        };
        self.named(self.send_whole(request).await?)
    }

    /// Gives the hold or the name to the cluster's own copy, if it still has one.
    pub(super) async fn refer_to(
        &self,
        known: Option<Certificate>,
        began: Option<Since>,
    ) -> Result<Option<Uploaded>> {
        let hold = format!("/v1/blobs/{}/hold", self.id);
        let outcome = match &self.object {
            _ if known.is_none() => return Ok(None),
            None => self.api.tell::<BlobReferences>(Method::PUT, &hold, &()).await.map(drop),
            Some((bucket, object)) => {
                bucket.name_blob(&self.api, object, None, began).await.map(drop)
            }
        };
        Ok(unless_absent(outcome)?.map(|()| Uploaded { certificate: known, was_sent: false }))
    }

    /// Makes the blob of so many parts.
    pub(super) async fn finish(&self, parts: u32, began: Option<Since>) -> Result<Uploaded> {
        let path = format!("/v1/uploads/{}", self.id);
        match &self.object {
            None => {
                let request = |to: &Gateway| {
                    let request = to.request(Method::POST, &path).json(&json!({"parts": parts}));
                    request.header(protocol::catalog::SIZE_HEADER, self.size)
                };
                self.held(self.api.ask(request).await?)
            }
            Some((bucket, it)) => {
                self.named(bucket.name_blob(&self.api, it, Some((parts, self.size)), began).await?)
            }
        }
    }

    fn held(&self, Saved { certificate, .. }: Saved) -> Result<Uploaded> {
        self.check(certificate.id, certificate.size)?;
        Ok(Uploaded { certificate: Some(certificate), was_sent: true })
    }

    fn named(&self, object: ObjectSummary) -> Result<Uploaded> {
        self.check(object.id, object.size).map(|()| Uploaded { certificate: None, was_sent: true })
    }

    fn check(&self, saved: ContentId, size: u64) -> Result<()> {
        ensure!(
            (saved, size) == (self.id, self.size),
            "the cluster saved {saved}, not {}",
            self.id
        );
        Ok(())
    }

    async fn send_whole<T: DeserializeOwned>(
        &self,
        request: impl Fn(&Gateway) -> RequestBuilder,
    ) -> Result<T> {
        let answer = self.send(0..self.size, self.size > SHORTEST, request).await?;
        serde_json::from_slice(&answer).context("the gateway's answer makes no sense")
    }

    /// Gives the body of the answer. If it `can_shrink`, it may fail as [`TooLong`].
    pub(super) async fn send(
        &self,
        range: Range<u64>,
        can_shrink: bool,
        request: impl Fn(&Gateway) -> RequestBuilder,
    ) -> Result<Bytes> {
        let (len, cuts) = (range.end - range.start, Cuts::default());
        let send_once = async |to: &Gateway, read: Reader| {
            let (meter, progress) = (self.meter.clone(), to.progress.clone());
            let unreadable = Arc::new(OnceLock::new());
            let (failed, cuts) = (unreadable.clone(), cuts.clone());
            let chunks = stream::iter((0..len).step_by(CHUNK as usize)).map(move |at| {
                let size = CHUNK.min(len - at);
                if at == 0 {
                    cuts.note_sending();
                }
                progress.note_sent(size);
                meter.add(size);
                read(at, size as usize).inspect_err(|why| _ = failed.set(why.to_string()))
            });
            let request = request(to).header(CONTENT_LENGTH, len);
            let answer = to.send(request.body(Body::wrap_stream(chunks))).await;
            // That also breaks the connection, but no retry will help.
            if let Some(why) = unreadable.get() {
                bail!("can't read it: {why}");
            }
            answer?.bytes().await.map_err(cut_off)
        };
        let check_length = async |to: &Gateway| {
            if can_shrink && cuts.are_too_many(to).await {
                self.window.shorten(len / 2);
                bail!(TooLong);
            }
            Ok(())
        };
        let send = async {
            let read = self.reader(range).await?;
            let mut was_ledger_away = false;
            let send = async |to: &Gateway| {
                check_length(to).await?;
                // A body that is refused may cross the line all the same.
                if was_ledger_away {
                    to.check_ledger_is_there().await?;
                }
                let outcome = send_once(to, read.clone()).await;
                was_ledger_away = outcome.as_ref().is_err_and(is_ledger_away);
                cuts.note_outcome(&outcome);
                // This may have been the last try.
                check_length(to).await.and(outcome)
            };
            self.api.attempt(send).await
        };
        self.window.send(len, send).await
    }

    async fn reader(&self, Range { start, end }: Range<u64>) -> Result<Reader> {
        match &self.content {
            Content::File(file) => {
                let file = file.clone();
                Ok(Arc::new(move |at, len| {
                    let mut chunk = vec![0; len];
                    file.read_exact_at(&mut chunk, start + at).map(|()| chunk.into())
                }))
            }
            Content::Remote(api) => {
                let mut bytes = Vec::with_capacity((end - start) as usize);
                let range =
                    Remainder { id: self.id, from: start, to: Some(end), meter: &Meter::hidden() };
                let take = async |chunk: Bytes| {
                    bytes.extend_from_slice(&chunk);
                    Ok(())
                };
                range.receive(api, take).await.context("can't read the original")?;
                ensure!(bytes.len() as u64 == end - start, "the original has another size");
                let bytes = Bytes::from(bytes);
                Ok(Arc::new(move |at, len| Ok(bytes.slice(at as usize..at as usize + len))))
            }
        }
    }
}

/// Gives so many bytes from an offset in a request's body.
type Reader = Arc<dyn Fn(u64, usize) -> io::Result<Bytes> + Send + Sync>;

/// The blob's certificate, if the cluster already has it and has no need of a fresh copy.
pub async fn safe_copy(api: &Api, id: ContentId) -> Result<Option<Certificate>> {
    if !reads_as_safe(api, id).await? {
        return Ok(None);
    }
    let certificate = format!("/v1/blobs/{id}/certificate");
    let certificate = unless_absent(api.get::<Certificate>(&certificate).await)?;
    Ok(certificate.filter(|it| it.stripes.iter().all(|stripe| stripe.has_quorum(it.code))))
}

/// Has the nodes read every stripe, since nothing else shows rot.
async fn reads_as_safe(api: &Api, id: ContentId) -> Result<bool> {
    let (mut from, mut idle) = (0, 0);
    while idle < MOST_IDLE_READS {
        let path = format!("/v1/blobs/{id}/health?read=true&from={from}");
        let health = unless_absent(api.get::<BlobHealth>(&path).await)?;
        match health
            .filter(BlobHealth::is_safe)
            .and_then(|it| Some((it.read_to?, it.stripes.len())))
        {
            None => break,
            Some((read_to, all)) if read_to == all => return Ok(true),
            Some((read_to, _)) if read_to > from => (from, idle) = (read_to, 0),
            Some(_) => idle += 1,
        }
    }
    Ok(false)
}

/// A scoped token is not told whether the cluster has a blob.
pub fn unless_absent<T>(outcome: Result<T>) -> Result<Option<T>> {
    match outcome {
        Err(error) if is_not_found(&error) || is_forbidden(&error) => Ok(None),
        outcome => outcome.map(Some),
    }
}
