//! What each request of a history is in HTTP, and what its answer is in a history.

use std::{collections::HashMap, time::Duration};

use md5::{Digest, Md5};
use parking_lot::Mutex;
use reqwest::{Method, RequestBuilder, Response, header::HeaderMap};
use serde_json::{Value, json};
use testkit::history::{
    Answer, Blob, Body, Certificate, Condition, Http, Manner, Outcome, Request, Span,
};

use super::{
    Content,
    wire::{Payload, Wire, escape_path},
};

/// An upload in parts has this many.
pub const PARTS: u32 = 3;

/// What the clients know of the blobs that they have made up.
#[derive(Default)]
pub struct Catalog {
    /// By content ID.
    contents: Mutex<HashMap<String, Content>>,
    etags: Mutex<HashMap<String, Blob>>,
}

/// An answer, with what a history leaves out.
#[derive(Clone, Debug, Default)]
pub struct Reply {
    pub answer: Answer,
    pub headers: HeaderMap,
    /// The body, unless it was a blob's bytes.
    pub text: String,
}

impl Catalog {
    pub fn add(&self, content: Content) -> Blob {
        let blob = content.blob();
        self.contents.lock().insert(blob.id.clone(), content);
        blob
    }

    pub fn content(&self, blob: &Blob) -> Content {
        self.contents.lock()[&blob.id]
    }

    pub fn add_etag(&self, etag: String, blob: &Blob) {
        self.etags.lock().insert(etag, blob.clone());
    }

    /// The blob that an S3 answer claims to be about. One that nobody sent has a made-up ID.
    pub fn by_etag(&self, etag: &str, size: u64) -> Blob {
        let etag = etag.replace("&quot;", "").replace('"', "");
        let known = self.etags.lock().get(&etag).filter(|blob| blob.size == size).cloned();
        known.unwrap_or(Blob { id: format!("whatever has the ETag {etag}"), size })
    }

    /// The usual way to make a request. Operators' commands and `Other` have none.
    pub fn wire(&self, request: &Request) -> Wire {
        let id = request.blob().map_or("", |blob| &blob.id);
        let of_blob = |method, rest| Wire::native(method, &format!("/v1/blobs/{id}{rest}"));
        let of_parts =
            |method, rest: &str| Wire::native(method, &format!("/v1/uploads/{id}{rest}"));
        match request {
            Request::Upload { holder, manner: Manner::Parts, .. } => {
                of_parts(Method::POST, "").json(&json!({"parts": PARTS})).by(holder)
            }
            Request::Upload { blob, holder, manner } => {
                let mut content = self.content(blob);
                content.key[0] ^= u8::from(*manner == Manner::Misnamed);
                let chunked = matches!(manner, Manner::Chunked | Manner::Cut { chunked: true });
                let (range, cut) = (0..blob.size, request.is_cut());
                let wire = match manner {
                    Manner::Named | Manner::Misnamed => of_blob(Method::PUT, ""),
                    _ => Wire::native(Method::PUT, "/v1/blobs"),
                };
                Wire { body: Payload::Content { content, range, chunked, cut }, ..wire.by(holder) }
            }
            Request::Part { blob, number, size } => {
                let start = part_start(blob, *number);
                let wire = of_parts(Method::PUT, &format!("/parts/{number}"));
                wire.content(self.content(blob), start..start + size)
            }
            Request::ListParts { .. } => of_parts(Method::GET, ""),
            Request::Abort { .. } => of_parts(Method::DELETE, ""),
            Request::Read { span: None, .. } => of_blob(Method::GET, ""),
            Request::Read { span: Some(span), .. } => {
                of_blob(Method::GET, "").header("range", range_header(*span))
            }
            Request::Head { .. } => of_blob(Method::HEAD, ""),
            Request::Certificate { .. } => of_blob(Method::GET, "/certificate"),
            Request::Hold { holder, .. } => of_blob(Method::PUT, "/hold").by(holder),
            Request::Release { holder, .. } => of_blob(Method::DELETE, "").by(holder),
            Request::References { .. } => of_blob(Method::GET, "/references"),
            Request::PutName { name, blob, condition } => {
                let content = self.content(blob);
                self.add_etag(hex::encode(Md5::digest(content.range(0..blob.size))), blob);
                let wire = Wire::s3(Method::PUT, name, &[]).content(content, 0..blob.size);
                match condition {
                    Condition::Anything | Condition::NotSuperseded(_) => wire,
                    Condition::Nothing => wire.header("if-none-match", "*"),
                    Condition::Blob(blob) => wire.header("if-match", self.etag_of(blob)),
                }
            }
            Request::CopyName { source, name, .. } => {
                Wire::s3(Method::PUT, name, &[]).header("x-amz-copy-source", escape_path(source))
            }
            Request::DeleteName { name } => Wire::s3(Method::DELETE, name, &[]),
            Request::ReadName { name } => Wire::s3(Method::GET, name, &[]),
            Request::ListName { name } => {
                let (bucket, key) = name.split_once('/').expect("a bucket and a key");
                Wire::s3(Method::GET, bucket, &[("list-type", "2"), ("prefix", key)])
            }
            Request::Set { .. } | Request::Show { .. } | Request::Other { .. } => Wire::default(),
        }
    }

    /// Sends the request. A download lies unread for `pauses` seconds.
    pub async fn exchange(
        &self,
        built: RequestBuilder,
        request: &Request,
        s3: bool,
        pauses: f64,
    ) -> Reply {
        let mut reply = Reply::default();
        let talk =
            async { self.observe(built.send().await?, request, s3, pauses, &mut reply).await };
        if let Err(error) = talk.await {
            let answer = &mut reply.answer;
            match answer.outcome {
                _ if error.is_connect() => answer.outcome = Outcome::NotSent,
                // A slow write through S3 says 200 before it knows, and only its body tells.
                Outcome::Done if s3 && request.is_write() => answer.outcome = Outcome::NoAnswer,
                Outcome::Done => answer.cut = true,
                _ => {}
            }
            answer.detail = Some(format!("{:#}", anyhow::Error::new(error.without_url())));
        }
        reply
    }

    async fn observe(
        &self,
        mut response: Response,
        request: &Request,
        s3: bool,
        pauses: f64,
        reply: &mut Reply,
    ) -> reqwest::Result<()> {
        let status = response.status().as_u16();
        reply.headers = response.headers().clone();
        let http = Http {
            status,
            s3,
            retry_after: reply.header("retry-after").is_some(),
            content_type: reply.header("content-type"),
            content_length: reply.header("content-length").and_then(|text| text.parse().ok()),
            content_range: reply.header("content-range"),
        };
        let download = self.download(request, &http, reply).filter(|_| status < 300);
        (reply.answer.outcome, reply.answer.http) = (outcome(status), Some(http));

        let Some((blob, start)) = download else {
            reply.text = response.text().await?;
            match reply.element("Code").filter(|_| s3) {
                Some("RequestTimeTooSkewed") => reply.answer.outcome = Outcome::ClockSkew,
                Some("ServiceUnavailable") if status == 200 => {
                    reply.answer.outcome = Outcome::Unavailable;
                }
                Some(_) if status == 200 => reply.answer.outcome = Outcome::Failed,
                Some("NoSuchKey") => {}
                _ if status == 404 && matches!(request, Request::ReadName { .. }) => {
                    reply.answer.outcome = Outcome::Failed;
                }
                _ => {}
            }
            match reply.answer.outcome {
                Outcome::Done => reply.answer.body = self.parse(request, reply).unwrap_or_default(),
                _ => reply.answer.detail = Some(reply.text.clone()),
            }
            return Ok(());
        };
        let content = self.contents.lock().get(&blob.id).copied();
        let (mut received, mut first_wrong) = (0, content.is_none().then_some(0));
        if pauses > 0.0 {
            tokio::time::sleep(Duration::from_secs_f64(pauses)).await;
        }
        loop {
            reply.answer.body = Body::Bytes { blob: blob.clone(), received, first_wrong };
            let Some(chunk) = response.chunk().await? else { return Ok(()) };
            first_wrong = first_wrong
                .or(content.and_then(|it| it.first_difference(start + received, &chunk)));
            received += chunk.len() as u64;
        }
    }

    /// The blob whose bytes a successful answer should hold, and where in it they should start.
    fn download(&self, request: &Request, http: &Http, reply: &Reply) -> Option<(Blob, u64)> {
        match request {
            Request::Read { blob, span } => {
                Some((blob.clone(), span.map_or(0, |span| span.of(blob.size).start)))
            }
            Request::Head { blob } => Some((blob.clone(), 0)),
            Request::ReadName { .. } => {
                let etag = reply.header("etag").unwrap_or_default();
                let mut blob = self.by_etag(&etag, http.content_length.unwrap_or(0));
                if reply.header("x-shardtide-content-id").as_ref() != Some(&blob.id) {
                    blob.id += ", under another ID";
                }
                Some((blob, 0))
            }
            _ => None,
        }
    }

    fn parse(&self, request: &Request, reply: &Reply) -> Option<Body> {
        let json = || serde_json::from_str::<Value>(&reply.text).ok();
        Some(match request {
            Request::Upload { .. } | Request::Certificate { .. } => {
                let json = json()?;
                let certificate = json.get("certificate").unwrap_or(&json);
                Body::Certificate { saved: subject(&json), certificate: summary(certificate)? }
            }
            Request::ListParts { .. } => {
                let part = |it: &Value| Some((it["number"].as_u64()? as u32, it["size"].as_u64()?));
                Body::Parts(json()?.as_array()?.iter().map(part).collect::<Option<_>>()?)
            }
            Request::References { .. } => {
                let lists = ["holds", "names"].map(|list| json()?[list].as_array().cloned());
                let references = lists.into_iter().flatten().flatten();
                Body::References(
                    references.filter_map(|it| it.as_str().map(String::from)).collect(),
                )
            }
            Request::ListName { name } => Body::Listed(self.listed(reply, name)),
            _ => Body::Nothing,
        })
    }

    /// The entries for one name on a page of a listing.
    pub fn listed(&self, page: &Reply, name: &str) -> Vec<Blob> {
        let key = name.split_once('/').map(|(_, key)| key);
        let entry = |text| {
            let size = element(text, "Size")?.parse().ok()?;
            (element(text, "Key") == key).then_some(self.by_etag(element(text, "ETag")?, size))
        };
        page.text.split("<Contents>").skip(1).filter_map(entry).collect()
    }

    fn etag_of(&self, blob: &Blob) -> String {
        let etags = self.etags.lock();
        format!("\"{}\"", etags.iter().find(|(_, it)| *it == blob).map_or("", |(etag, _)| etag))
    }
}

impl Reply {
    pub fn is_success(&self) -> bool {
        self.answer.is_success()
    }

    /// What the first XML element of this name holds.
    pub fn element(&self, name: &str) -> Option<&str> {
        element(&self.text, name)
    }

    pub fn header(&self, name: &str) -> Option<String> {
        Some(self.headers.get(name)?.to_str().ok()?.to_owned())
    }
}

/// Parts of a blob of even size start at whole KiB, and the others anywhere.
pub fn part_start(blob: &Blob, number: u32) -> u64 {
    let step = blob.size.div_ceil(PARTS.into());
    let step = if blob.size.is_multiple_of(2) { step.next_multiple_of(1024) } else { step };
    blob.size.min(u64::from(number - 1) * step)
}

fn element<'a>(xml: &'a str, name: &str) -> Option<&'a str> {
    Some(xml.split_once(&format!("<{name}>"))?.1.split_once('<')?.0)
}

fn outcome(status: u16) -> Outcome {
    match status {
        200..300 => Outcome::Done,
        400 | 409 => Outcome::Invalid,
        401 | 403 => Outcome::Forbidden,
        404 => Outcome::NotFound,
        410 => Outcome::Gone,
        412 => Outcome::Unmet,
        503 => Outcome::Unavailable,
        _ => Outcome::Failed,
    }
}

fn range_header(span: Span) -> String {
    match span {
        Span::Between(first, last) => format!("bytes={first}-{last}"),
        Span::From(first) => format!("bytes={first}-"),
        Span::Last(count) => format!("bytes=-{count}"),
    }
}

fn subject(json: &Value) -> Option<Blob> {
    Some(Blob { id: json["id"].as_str()?.to_owned(), size: json["size"].as_u64()? })
}

fn summary(certificate: &Value) -> Option<Certificate> {
    let (mut stripe_bytes, mut fewest_shards) = (0, usize::MAX);
    for stripe in certificate["stripes"].as_array()? {
        fewest_shards = fewest_shards.min(stripe["shards"].as_u64()? as usize);
        stripe_bytes += stripe["stripe"]["data_len"].as_u64()?;
    }
    Some(Certificate { blob: subject(certificate)?, stripe_bytes, fewest_shards })
}
