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

use crate::{
    Domains,
    access::Keys,
    body::HeldBody,
    buckets::BucketRegion,
    charge_answer, chunks,
    cors::{Cors, CrossOrigin},
    detour::Detour,
    early, encryption, errors, form, head, no_body, parts,
    restate::restate,
    s5cmd::PageRequest,
    signing,
    terms::{CONTENT_ID, Error, set},
    version_page::VersionPage,
    xml::{with_namespace, with_references},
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
    let page = PageRequest::of(&request, &front.domains);
    let mut response = if request.method() == Method::OPTIONS {
        let allowed = cors.preflight(asked).await;
        finish(allowed.map(IntoResponse::into_response).map_err(S3Error::from), false).await
    } else {
        let mut response = answer(front, request).await;
        let may_pass = matches!(response.status().as_u16(), 500 | 503);
        if let Some(page) = page.filter(|_| may_pass) {
            response = page.empty_page().await;
        }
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
    let mut response = finish(forward(front, request).await, is_read).await;
    encryption::show(&client, response.headers_mut()).await;
    // This comes last, since a copy of the answer would not be counted.
    match charge_answer(&client, response).await {
        Ok(response) => early::fill_in(response),
        Err(why) => finish(Err(Error::from(why).into()), is_read).await,
    }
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
    escape(errors::complete(parts::unquote_etag(response).await).await).await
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
            let xml = axum::body::to_bytes(body, usize::MAX).await.unwrap_or_default();
            with_references(with_namespace(crate::checksum::with_own_elements(xml))).into()
        }
        None => Body::from_stream(body.into_data_stream().map_ok(with_references)),
    };
    Response::from_parts(head, body)
}

async fn forward(front: Front, request: Request) -> Result<Response, S3Error> {
    let (mut head, mut body) = request.into_parts();
    front.domains.check(&head.uri, &head.headers)?;
    head::normalise(&mut head)?;
    if form::is_form(&head.method, &head.headers) {
        return Ok(Box::pin(form::upload(&front, head, body)).await?);
    }
    let Front { service, client, keys, .. } = front;
    let fields = signing::check(&mut head)?;
    if !head.headers.contains_key(name::AUTHORIZATION) {
        telemetry::RequestContext::note_link(&fields.signature);
    }
    head.extensions.insert(BucketRegion::asked_in(&fields.credential));
    restate(&mut head, !body.is_end_stream(), &fields, &keys).await?;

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
        Ok(mut answer) => Ok(match answer.extensions_mut().remove() {
            Some(VersionPage(xml)) => answer.map(|_| xml.into()),
            None => answer.into_response(),
        }),
        Err(_) => Err(s3_error!(ServiceUnavailable, "the answer could not be put into XML")),
    }
}
