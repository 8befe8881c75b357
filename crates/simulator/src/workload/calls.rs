//! Each request as a gateway's route carries it out, and its answer in the history's terms.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use client::{Client, Error, Result};
use futures::StreamExt;
use protocol::{
    Certificate, ContentId, MultipartId,
    catalog::{BeginMultipart, CatalogError, CommitBlob, DropHolds, Multipart, Reference},
};
use testkit::history::{self, Answer, Body, Manner, Outcome, Request, Span};
use tokio::time::{Instant, sleep};

/// How long a slow editor pauses in the middle of an upload.
pub const PAUSE: Duration = Duration::from_secs(3);

/// A blob's bytes, and how an upload in parts divides them.
pub struct Content {
    pub id: ContentId,
    pub bytes: Bytes,
    pub parts: BTreeMap<u32, Bytes>,
}

pub type Reply = (Answer, Option<Certificate>);

impl Content {
    pub fn blob(&self) -> history::Blob {
        history::Blob { id: self.id.to_string(), size: self.bytes.len() as u64 }
    }

    fn multipart(&self) -> MultipartId {
        MultipartId(*self.id.0.first_chunk().expect("32 bytes"))
    }
}

pub async fn make(
    client: Arc<Client>,
    content: Arc<Content>,
    request: Request,
    sent: Instant,
) -> Reply {
    // This runs on the gateway, but an editor's pause doesn't wait for one that is frozen.
    let pause = PAUSE.saturating_sub(sent.elapsed());
    carry_out(&client, &content, request, pause).await.unwrap_or_else(refusal)
}

pub fn refusal(error: Error) -> Reply {
    use CatalogError::*;
    let outcome = match &error {
        Error::Denied(NoSuchBlob | NoSuchUpload | NoSuchBucket | NoSuchKey) => Outcome::NotFound,
        Error::Denied(Deleted) => Outcome::Gone,
        Error::Denied(Unexpected) => Outcome::Unmet,
        Error::Denied(NoSuchPart) | Error::Invalid(_) | Error::WrongId { .. } => Outcome::Invalid,
        Error::Denied(Overtaken) => Outcome::Unavailable,
        Error::Denied(_) => Outcome::Failed,
        _ => Outcome::Unavailable,
    };
    (Answer { outcome, detail: Some(error.to_string()), ..Answer::default() }, None)
}

async fn carry_out(
    client: &Arc<Client>,
    content: &Content,
    request: Request,
    pause: Duration,
) -> Result<Reply> {
    let (id, done) = (content.id, |body| (Answer::new(Outcome::Done, body), None));
    Ok(match request {
        Request::Upload { holder, manner: Manner::Parts, .. } => {
            certified(complete(client, content, holder).await?)
        }
        Request::Upload { holder, manner, .. } => {
            upload(client, content, holder, manner, pause).await?
        }
        Request::Part { number, .. } => done(send_part(client, content, number).await?),
        Request::ListParts { .. } => {
            let (_, parts, _) = client.parts(content.multipart()).await?;
            done(Body::Parts(parts.iter().map(|part| (part.number, part.size)).collect()))
        }
        Request::Abort { .. } => {
            client.abort_multipart(content.multipart()).await?;
            done(Body::Nothing)
        }
        Request::Read { span, .. } => (read(client, content, span).await?, None),
        Request::Certificate { .. } => certified(client.certificate(id).await?),
        Request::Hold { holder, .. } => {
            client
                .commit_blob(CommitBlob { id, source: None, reference: Reference::Hold(holder) })
                .await?;
            done(Body::Nothing)
        }
        Request::Release { holder, .. } => {
            client.edit(DropHolds(id, Some(holder))).await?;
            done(Body::Nothing)
        }
        other => unreachable!("no editor asks {other:?}"),
    })
}

async fn upload(
    client: &Arc<Client>,
    content: &Content,
    holder: String,
    manner: Manner,
    pause: Duration,
) -> Result<Reply> {
    let (mut upload, half) = (client.upload().await?, content.bytes.len() / 2);
    upload.write(content.bytes.slice(..half)).await?;
    match manner {
        Manner::Cut { .. } => return Ok(Reply::default()),
        Manner::Slow => upload.wait_for(sleep(pause)).await?,
        Manner::Misnamed => upload.write(Bytes::from_static(b"?")).await?,
        _ => {}
    }
    upload.write(content.bytes.slice(half..)).await?;
    let staged = upload.stage((manner != Manner::Plain).then_some(content.id)).await?;
    Ok(certified(staged.hold(holder).await?.0))
}

async fn send_part(client: &Arc<Client>, content: &Content, number: u32) -> Result<Body> {
    let (id, began, attributes) = (content.multipart(), host::now(), Default::default());
    let upload = Multipart {
        id,
        name: None,
        began,
        attributes,
        algorithm: None,
        composite: false,
        began_in: Default::default(),
        by: None,
    };
    client.edit(BeginMultipart(upload)).await?;
    let bytes = content.parts[&number].clone();
    let mut part = client.upload_part(id, number, bytes.len() as u64).await?;
    part.write(bytes).await?;
    part.finish(None, None).await?;
    Ok(Body::Nothing)
}

async fn complete(client: &Arc<Client>, content: &Content, holder: String) -> Result<Certificate> {
    let (_, parts, _) = client.parts(content.multipart()).await?;
    if parts.len() != content.parts.len() {
        return Err(CatalogError::NoSuchPart.into());
    }
    let (expected, actual) = (content.id, client.identify(content.multipart(), &parts).await?);
    if actual != expected {
        return Err(client::Error::WrongId { expected, actual });
    }
    let staged = client.assemble(content.multipart(), &parts, actual).await?;
    Ok(staged.hold(holder).await?.0)
}

pub async fn read(client: &Arc<Client>, content: &Content, span: Option<Span>) -> Result<Answer> {
    let size = content.bytes.len() as u64;
    let (blob, range) = (client.find(content.id).await?, span.map_or(0..size, |it| it.of(size)));
    let mut frames = match span {
        Some(Span::From(_)) => client.seek(blob, range.clone()).await?.boxed(),
        _ => client.open(blob, range.clone()).await?.boxed(),
    };
    let (mut bytes, mut detail) = (vec![], None);
    while let Some(frame) = frames.next().await {
        match frame {
            Ok(frame) => bytes.extend_from_slice(&frame),
            Err(why) => detail = Some(why.to_string()),
        }
    }
    let expected = &content.bytes[range.start as usize..];
    let wrong = (0..bytes.len()).find(|&i| expected.get(i) != Some(&bytes[i]));
    let first_wrong = wrong.map(|i| range.start + i as u64);
    let body = Body::Bytes { blob: content.blob(), received: bytes.len() as u64, first_wrong };
    Ok(Answer { cut: detail.is_some(), detail, ..Answer::new(Outcome::Done, body) })
}

fn certified(certificate: Certificate) -> Reply {
    let blob = history::Blob { id: certificate.id.to_string(), size: certificate.size };
    let stripes = certificate.stripes.iter();
    let summary = history::Certificate {
        blob: blob.clone(),
        stripe_bytes: stripes.clone().map(|it| u64::from(it.stripe.data_len)).sum(),
        fewest_shards: stripes.map(|it| it.shards.into()).min().unwrap_or(0),
    };
    let body = Body::Certificate { saved: Some(blob), certificate: summary };
    (Answer::new(Outcome::Done, body), Some(certificate))
}
