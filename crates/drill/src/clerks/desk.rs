//! A clerk's requests, each tried once, through S3 or the native API.

use std::time::{Duration, SystemTime};

use anyhow::Result;
use bytes::Bytes;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::{Client, Method, RequestBuilder, Url};
use serde::Deserialize;
use sha2::{Digest, Sha256};

use crate::operator::Access;

/// After this a clerk moves on, not knowing whether the request will yet take effect.
const PATIENCE: Duration = Duration::from_secs(3);

/// As `cluster.json` has it.
#[derive(Clone, Deserialize)]
pub struct S3 {
    endpoints: Vec<String>,
    access_key: String,
    secret_key: String,
    region: String,
}

pub struct Desk {
    http: Client,
    access: Access,
    s3: S3,
}

/// A whole answer, other than a 503 with `Retry-After`.
pub struct Reply {
    pub status: u16,
    pub etag: String,
    pub body: Bytes,
}

impl Reply {
    /// What the first XML element of this name holds.
    pub fn element(&self, name: &str) -> Option<&str> {
        let (_, rest) = str::from_utf8(&self.body).ok()?.split_once(&format!("<{name}>"))?;
        Some(rest.split_once('<')?.0)
    }
}

impl Desk {
    pub fn new(access: Access, s3: S3) -> Result<Desk> {
        let http = Client::builder().no_proxy().tls_certs_only([]).timeout(PATIENCE).build()?;
        Ok(Desk { http, access, s3 })
    }

    pub async fn native(&self, method: Method, id: &str, body: Vec<u8>) -> Option<Reply> {
        let url = format!("{}/v1/blobs/{id}", any(&self.access.gateways));
        send(self.http.request(method, url).bearer_auth(&self.access.token).body(body)).await
    }

    /// The query must be in order, and need no escaping.
    pub async fn s3(
        &self,
        method: Method,
        path: &str,
        source: Option<&str>,
        body: Vec<u8>,
    ) -> Option<Reply> {
        let S3 { endpoints, access_key, secret_key, region } = &self.s3;
        let url = Url::parse(&format!("{}/{path}", any(endpoints))).expect("a plain URL");
        let time = humantime::format_rfc3339_seconds(SystemTime::now()).to_string();
        let time = time.replace(['-', ':'], "");
        let payload = hex::encode(Sha256::digest(&body));
        let mut headers = vec![("host", url.authority()), ("x-amz-content-sha256", &payload)];
        headers.extend(source.map(|source| ("x-amz-copy-source", source)));
        headers.push(("x-amz-date", &time));

        let names = headers.iter().map(|(name, _)| *name).collect::<Vec<_>>().join(";");
        let lines: String =
            headers.iter().map(|(name, value)| format!("{name}:{value}\n")).collect();
        let (path, query) = (url.path(), url.query().unwrap_or(""));
        let request = format!("{method}\n{path}\n{query}\n{lines}\n{names}\n{payload}");
        let scope = format!("{}/{region}/s3/aws4_request", &time[..8]);
        let text =
            format!("AWS4-HMAC-SHA256\n{time}\n{scope}\n{}", hex::encode(Sha256::digest(request)));
        let sign = |key: Vec<u8>, text: &str| {
            let mac = Hmac::<Sha256>::new_from_slice(&key).expect("any length will do");
            mac.chain_update(text).finalize().into_bytes().to_vec()
        };
        let signature =
            scope.split('/').chain([&*text]).fold(format!("AWS4{secret_key}").into(), sign);
        let authorization = format!(
            "AWS4-HMAC-SHA256 Credential={access_key}/{scope}, SignedHeaders={names}, Signature={}",
            hex::encode(signature)
        );
        let request = self.http.request(method, url.clone()).header("authorization", authorization);
        let request = request.header("content-length", body.len()).body(body);
        let signed = headers.iter().fold(request, |to, (name, value)| to.header(*name, *value));
        // A gateway whose clock has been set wrong rightly refuses every signature.
        send(signed).await.filter(|reply| reply.element("Code") != Some("RequestTimeTooSkewed"))
    }
}

fn any(urls: &[String]) -> &str {
    &urls[rand::random_range(..urls.len())]
}

async fn send(request: RequestBuilder) -> Option<Reply> {
    let response = request.send().await.ok()?;
    let (status, headers) = (response.status().as_u16(), response.headers());
    if status == 503 && headers.contains_key("retry-after") {
        return None;
    }
    let etag = headers.get("etag").and_then(|etag| etag.to_str().ok()).unwrap_or("").into();
    Some(Reply { status, etag, body: response.bytes().await.ok()? })
}
