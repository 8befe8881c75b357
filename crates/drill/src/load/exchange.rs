//! One HTTP request, and all that can be observed of its answer.

use std::{io, time::Duration};

use futures::{StreamExt, stream};
use reqwest::{Body, Client, RequestBuilder, Response, header};
use serde_json::Value;

use super::content::{Blob, Content};
use crate::history::{Answer, Manner, Request, Span};

/// Sends the request. Returns the answer, and the certificate if it held one.
pub async fn exchange(
    client: &Client,
    gateway: &str,
    token: &str,
    blob: &Blob,
    request: Request,
) -> (Answer, Option<Value>) {
    let mut answer = Answer::default();
    let talk = async {
        let response = build(client, gateway, blob, request).bearer_auth(token).send().await?;
        observe(response, blob.content, request, &mut answer).await
    };
    let certificate = talk.await.unwrap_or_else(|error| {
        answer.broken = Some(format!("{:#}", anyhow::Error::new(error.without_url())));
        None
    });
    (answer, certificate)
}

fn build(client: &Client, gateway: &str, blob: &Blob, request: Request) -> RequestBuilder {
    let all = format!("{gateway}/v1/blobs");
    let one = format!("{all}/{}", blob.id);
    let builder = match request {
        Request::Get | Request::ReadBack => client.get(one),
        Request::Head => client.head(one),
        Request::Certificate => client.get(one + "/certificate"),
        Request::Range(span) => client.get(one).header(header::RANGE, range_header(span)),
        Request::Put(manner) => {
            let named = matches!(manner, Manner::Named | Manner::Misnamed);
            let put = client.put(if named { one } else { all }).body(body(blob.content, manner));
            match manner {
                Manner::Chunked | Manner::Cut { chunked: true } => put,
                _ => put.header(header::CONTENT_LENGTH, blob.content.size),
            }
        }
    };
    // Longer than any freeze in a drill, since what a thawed gateway answers is of interest.
    builder.timeout(Duration::from_secs(30 + blob.content.size / 2_000_000))
}

fn range_header(span: Span) -> String {
    match span {
        Span::Between(first, last) => format!("bytes={first}-{last}"),
        Span::From(first) => format!("bytes={first}-"),
        Span::Last(count) => format!("bytes=-{count}"),
    }
}

fn body(mut content: Content, manner: Manner) -> Body {
    if manner == Manner::Misnamed {
        content.key[0] ^= 1;
    }
    let pause = |seconds| tokio::time::sleep(Duration::from_secs_f64(seconds));
    let part = move |range| stream::iter(content.chunks(range).map(io::Result::Ok));
    match manner {
        Manner::Slow => Body::wrap_stream(
            stream::iter(0..4)
                .then(move |quarter| async move {
                    pause(Manner::DAWDLE_SECONDS / 4.0).await;
                    part(content.size * quarter / 4..content.size * (quarter + 1) / 4)
                })
                .flatten(),
        ),
        Manner::Cut { .. } => {
            let cut = async move {
                pause(0.1).await; // Lets the first half reach the gateway.
                Err(io::Error::other("cut on purpose"))
            };
            Body::wrap_stream(part(0..content.first_half().size).chain(stream::once(cut)))
        }
        _ => Body::wrap_stream(part(0..content.size)),
    }
}

async fn observe(
    mut response: Response,
    content: Content,
    request: Request,
    answer: &mut Answer,
) -> reqwest::Result<Option<Value>> {
    let header = |name| Some(response.headers().get(name)?.to_str().ok()?.to_owned());
    answer.status = Some(response.status().as_u16());
    answer.retry_after = header(header::RETRY_AFTER).is_some();
    answer.content_type = header(header::CONTENT_TYPE);
    answer.content_length = header(header::CONTENT_LENGTH).and_then(|text| text.parse().ok());
    answer.content_range = header(header::CONTENT_RANGE);

    if !response.status().is_success() {
        answer.detail = Some(response.text().await?);
        return Ok(None);
    }
    if let Request::Put(_) | Request::Certificate = request {
        let mut json: Value = serde_json::from_slice(&response.bytes().await?).unwrap_or_default();
        if request != Request::Certificate {
            answer.saved = subject(&json);
            json = json["certificate"].clone();
        }
        answer.certified = subject(&json);
        return Ok(Some(json));
    }
    let start = request.bytes_of(content.size).start;
    while let Some(chunk) = response.chunk().await? {
        let wrong = content.first_difference(start + answer.received, &chunk);
        answer.first_wrong = answer.first_wrong.or(wrong);
        answer.received += chunk.len() as u64;
    }
    Ok(None)
}

fn subject(json: &Value) -> Option<(String, u64)> {
    Some((json["id"].as_str()?.to_owned(), json["size"].as_u64()?))
}
