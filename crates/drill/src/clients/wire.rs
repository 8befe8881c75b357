//! HTTP requests as plain data, and how they are signed and sent.

use std::{
    io,
    ops::Range,
    time::{Duration, SystemTime},
};

use bytes::Bytes;
use futures::{StreamExt, stream};
use hmac::{Hmac, KeyInit, Mac};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::{Body, Client, Method, RequestBuilder};
use sha2::{Digest, Sha256};

use super::Content;
use crate::cluster::S3;

const ESCAPED: AsciiSet = NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.').remove(b'~');
const ESCAPED_IN_PATHS: AsciiSet = ESCAPED.remove(b'/');

#[derive(Clone, Default)]
pub struct Wire {
    pub s3: bool,
    pub method: Method,
    /// Escaped already, with any query.
    pub target: String,
    /// Whose token to send, if not the administrator's.
    pub holder: Option<String>,
    /// Their names are in lower case.
    pub headers: Vec<(&'static str, String)>,
    pub body: Payload,
}

#[derive(Clone, Default)]
pub enum Payload {
    #[default]
    Nothing,
    Bytes(Bytes),
    Content {
        content: Content,
        range: Range<u64>,
        chunked: bool,
        /// It is broken off half way.
        cut: bool,
    },
}

impl Wire {
    pub fn native(method: Method, target: &str) -> Wire {
        Wire { method, target: target.into(), ..Wire::default() }
    }

    /// `path` is a bucket, or a bucket and a key.
    pub fn s3(method: Method, path: &str, query: &[(&str, &str)]) -> Wire {
        let pair = |(name, value): &(&str, &str)| {
            format!("{name}={}", utf8_percent_encode(value, &ESCAPED))
        };
        let mut pairs: Vec<_> = query.iter().map(pair).collect();
        pairs.sort();
        let mark = if pairs.is_empty() { "" } else { "?" };
        let target = format!("/{}{mark}{}", escape_path(path), pairs.join("&"));
        Wire { s3: true, method, target, ..Wire::default() }
    }

    pub fn header(mut self, name: &'static str, value: impl Into<String>) -> Wire {
        self.headers.push((name, value.into()));
        self
    }

    pub fn bytes(self, bytes: impl Into<Bytes>) -> Wire {
        Wire { body: Payload::Bytes(bytes.into()), ..self }
    }

    pub fn json(self, value: &serde_json::Value) -> Wire {
        self.header("content-type", "application/json").bytes(value.to_string())
    }

    pub fn content(self, content: Content, range: Range<u64>) -> Wire {
        Wire { body: Payload::Content { content, range, chunked: false, cut: false }, ..self }
    }

    pub fn by(self, holder: &str) -> Wire {
        Wire { holder: Some(holder.into()), ..self }
    }

    /// A body of content is sent with so many seconds of `pauses` in all.
    pub(super) fn build(&self, client: &Client, base: &str, pauses: f64) -> RequestBuilder {
        let request = client.request(self.method.clone(), format!("{base}{}", self.target));
        let request =
            self.headers.iter().fold(request, |to, (name, value)| to.header(*name, value));
        match self.body.clone() {
            Payload::Nothing if self.s3 => request.header("content-length", 0),
            Payload::Nothing => request,
            Payload::Bytes(bytes) => request.header("content-length", bytes.len()).body(bytes),
            Payload::Content { content, range, chunked, cut } => {
                let length = range.end - range.start;
                let request = request.body(streamed(content, range, cut, pauses));
                if chunked { request } else { request.header("content-length", length) }
            }
        }
    }

    /// The headers of signature version 4. Content is unsigned, so that no checksum can hide a cut
    /// upload that was taken for whole.
    pub(super) fn signature(&self, keys: &S3, base: &str) -> [(&'static str, String); 3] {
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let time = time.replace(['-', ':'], "");
        let payload = match &self.body {
            Payload::Bytes(bytes) => hex::encode(Sha256::digest(bytes)),
            _ => "UNSIGNED-PAYLOAD".into(),
        };
        let host = base.rsplit('/').next().unwrap_or(base).to_owned();
        let added = [("x-amz-content-sha256", payload.clone()), ("x-amz-date", time.clone())];
        let mut headers = [&self.headers[..], &added, &[("host", host)]].concat();
        headers.sort();

        let names = headers.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");
        let lines: String =
            headers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
        let (path, query) = self.target.split_once('?').unwrap_or((&self.target, ""));
        let request = format!("{}\n{path}\n{query}\n{lines}\n{names}\n{payload}", self.method);
        let scope = format!("{}/{}/s3/aws4_request", &time[..8], keys.region);
        let text =
            format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex::encode(Sha256::digest(request)));
        let sign = |key: Vec<u8>, text: &str| {
            let mac = Hmac::<Sha256>::new_from_slice(&key).expect("any length will do");
            mac.chain_update(text).finalize().into_bytes().to_vec()
        };
        let secret = format!("AWS4{}", keys.secret_key).into();
        let signature = hex::encode(scope.split('/').chain([&*text]).fold(secret, sign));
        let credential = format!("Credential={}/{scope}", keys.access_key);
        let proof =
            format!("AWS4-HMAC-SHA256 {credential}, SignedHeaders={names}, Signature={signature}");
        let [hash, date] = added;
        [hash, date, ("authorization", proof)]
    }
}

pub fn escape_path(path: &str) -> String {
    utf8_percent_encode(path, &ESCAPED_IN_PATHS).to_string()
}

/// In quarters, with a quarter of the pauses before each.
fn streamed(content: Content, range: Range<u64>, cut: bool, pauses: f64) -> Body {
    let pause = |seconds| tokio::time::sleep(Duration::from_secs_f64(seconds));
    let edge = move |quarter| range.start + (range.end - range.start) * quarter / 4;
    let quarters = stream::iter(0..if cut { 2 } else { 4 }).then(move |quarter| async move {
        if pauses > 0.0 {
            pause(pauses / 4.0).await;
        }
        stream::iter(content.chunks(edge(quarter)..edge(quarter + 1)).map(io::Result::Ok))
    });
    let end = stream::iter(cut.then_some(())).then(move |()| async move {
        pause(0.1).await; // Lets the first half reach the gateway.
        Err(io::Error::other("cut on purpose"))
    });
    Body::wrap_stream(quarters.flatten().chain(end))
}
