//! What has to happen before `s3s` sees a request, and after it has answered.

use std::{panic::AssertUnwindSafe, sync::Arc};

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{Method, StatusCode, header as name},
    response::{IntoResponse, Response},
};
use client::Client;
use futures::{FutureExt, TryStreamExt};
use s3s::{S3Error, s3_error, service::S3Service};
use telemetry::RequestContext;

use crate::{
    Domains,
    access::Keys,
    body::HeldBody,
    charge_answer, chunks,
    cors::{Cors, CrossOrigin},
    detour::Detour,
    early, form, head, no_body, parts,
    restate::restate,
    signing,
    terms::{CONTENT_ID, Error, header, parameters, set},
    version_page::VersionPage,
    xml::{spell_out_illegal, with_references},
};

#[derive(Clone)]
pub struct Front {
    pub service: S3Service,
    pub detour: Detour,
    pub cors: Cors,
    pub domains: Domains,
    pub client: Arc<Client>,
    pub keys: Keys,
}

pub async fn serve(State(front): State<Front>, request: Request) -> Response {
    let (cors, asked) = (front.cors.clone(), CrossOrigin::of(&request, &front.domains));
    let mut response = if request.method() == Method::OPTIONS {
        let allowed = cors.preflight(asked).await;
        finish(allowed.map(IntoResponse::into_response).map_err(S3Error::from), false).await
    } else {
        let mut response = answer(front, request).await;
        // Afterwards, since an upload may have waited out an outage of the ledger.
        response.headers_mut().extend(cors.permission(asked).await.unwrap_or_default());
        response
    };
    // Or a browser would give a script the answer that it has cached for a video's tag, and refuse it.
    set(response.headers_mut(), "vary", "Origin");
    response
}

async fn answer(front: Front, request: Request) -> Response {
    let is_read = matches!(*request.method(), Method::GET | Method::HEAD);
    let client = front.client.clone();
    let as_signed = with_slash(&front.domains, &request);
    let outcome = match (forward(front.clone(), request).await, as_signed) {
        (Ok(answer), Some(again)) if answer.status() == StatusCode::FORBIDDEN => {
            forward(front, again).await
        }
        (outcome, _) => outcome,
    };
    let response = finish(outcome, is_read).await;
    // This comes last, since a copy of the answer would not be counted.
    match charge_answer(&client, response).await {
        Ok(response) => early::fill_in(response),
        Err(why) => finish(Err(Error::from(why).into()), is_read).await,
    }
}

/// For a version 2 link to a bucket boto3 signs `/BUCKET/`, and sends `/BUCKET`.
fn with_slash(domains: &Domains, request: &Request) -> Option<Request> {
    let uri = request.uri();
    let is_link =
        request.method().is_safe() && parameters(uri).any(|(name, _)| name == "Signature");
    if !is_link || uri.path().ends_with('/') || domains.names_object(uri, request.headers()) {
        return None;
    }
    let mut again = Request::new(Body::empty());
    *again.uri_mut() = format!("{}/?{}", uri.path(), uri.query()?).parse().ok()?;
    *again.method_mut() = request.method().clone();
    *again.headers_mut() = request.headers().clone();
    *again.extensions_mut() = request.extensions().clone();
    Some(again)
}

async fn finish(outcome: Result<Response, S3Error>, is_read: bool) -> Response {
    let mut response = outcome.unwrap_or_else(answer_of);
    match response.status() {
        StatusCode::SERVICE_UNAVAILABLE => set(response.headers_mut(), "retry-after", "1"),
        // `s3s` does this for a GET, but not for a HEAD.
        StatusCode::OK if response.headers().contains_key(name::CONTENT_RANGE) => {
            *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        }
        StatusCode::NOT_MODIFIED => return response.map(|_| no_body()),
        _ => {}
    }
    if is_read && response.headers().contains_key(CONTENT_ID) {
        return response;
    }
    // A cache may keep a 404 or a listing unless it is told not to.
    set(response.headers_mut(), "cache-control", "no-store");
    escape(complete_error(parts::unquote_etag(response).await).await).await
}

/// The answer that S3 gives for one of our errors.
pub fn refusal(error: client::Error) -> Response {
    answer_of(Error::from(error).into())
}

fn answer_of(error: S3Error) -> Response {
    error.to_http_response().expect("an error is plain XML").map(Body::new)
}

/// For any answer but an object's own bytes.
async fn escape(response: Response) -> Response {
    let (head, body) = response.into_parts();
    let body = match body.size_hint().exact() {
        Some(_) => {
            with_references(axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default()).into()
        }
        None => Body::from_stream(body.into_data_stream().map_ok(with_references)),
    };
    Response::from_parts(head, body)
}

/// `s3s` has no way to put the request's ID in the errors that it makes itself, such as for a bad signature.
async fn complete_error(response: Response) -> Response {
    let is_error = response.status() >= StatusCode::BAD_REQUEST;
    let Some(request) = RequestContext::current().filter(|_| is_error) else { return response };
    let (head, body) = response.into_parts();
    let xml = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
    let mut xml = spell_out_illegal(&String::from_utf8_lossy(&xml));
    if !xml.contains("<RequestId>") {
        xml = xml.replace("</Error>", &format!("<RequestId>{}</RequestId></Error>", request.id()));
    }
    // AWS's CRT client begins with a range, and learns from this that an object is empty.
    let range = header(&head.headers, name::CONTENT_RANGE);
    if let Some(size) = range.and_then(|range| range.strip_prefix("bytes */")) {
        xml = xml
            .replace("</Error>", &format!("<ActualObjectSize>{size}</ActualObjectSize></Error>"));
    }
    Response::from_parts(head, xml.into())
}

async fn forward(front: Front, request: Request) -> Result<Response, S3Error> {
    let (mut head, mut body) = request.into_parts();
    front.domains.check(&head.uri, &head.headers)?;
    head::normalise(&mut head)?;
    if form::is_form(&head.method, &head.headers) {
        return Ok(Box::pin(form::upload(&front, head, body)).await?);
    }
    let Front { service, client, keys, .. } = front;
    let version_4 = signing::check(&mut head)?;
    if let Some(fields) = version_4 {
        restate(&mut head, &fields, &keys).await?;
    }

    if chunks::are_in(&head.headers) && !body.is_end_stream() {
        let reserve = move |bytes| {
            let client = client.clone();
            async move { client.reserve_for_chunk(bytes).await.ok() }
        };
        body = Body::from_stream(chunks::bounded(body.into_data_stream(), reserve));
    }
    let (held, body) = HeldBody::hold(body);
    head.extensions.insert(held);

    let answer = service.call(Request::from_parts(head, s3s::Body::http_body_unsync(body)));
    let Ok(answer) = AssertUnwindSafe(answer).catch_unwind().await else {
        return Err(s3_error!(InternalError, "the gateway failed; its log says where"));
    };
    match answer {
        // No operation of ours says so. It is how `s3s` reports a bad body that it read itself.
        Ok(answer) if answer.status() == StatusCode::INTERNAL_SERVER_ERROR => {
            Err(s3_error!(BadDigest, "the body is cut short, or is not what was signed"))
        }
        Ok(mut answer) => Ok(match answer.extensions_mut().remove() {
            Some(VersionPage(xml)) => answer.map(|_| xml.into()),
            None => answer.into_response(),
        }),
        Err(_) => Err(s3_error!(ServiceUnavailable, "the answer could not be put into XML")),
    }
}
