//! Giving each request an ID, which its answer and its lines in the log carry.

use std::pin::pin;

use axum::{
    body::{Body, HttpBody},
    extract::{Request, State},
    http::{HeaderValue, Method, header},
    middleware::Next,
    response::Response,
};
use http_body_util::BodyExt;
use scopeguard::ScopeGuard;
use telemetry::RequestContext;

use crate::{Gateway, Via, expect::Reminders, origin, proxies};

pub async fn identify(State(gateway): Via, request: Request, next: Next) -> Response {
    let path: Vec<_> = request.uri().path().split('/').skip(2).collect();
    let is_upload = matches!(
        (request.method(), &path[..]),
        (&Method::PUT, ["blobs"] | ["blobs", _])
            | (&Method::PUT | &Method::POST, ["uploads", ..] | ["buckets", _, "object"])
    );
    // Any other request could have the log name a key that played no part in it.
    let has_key = !is_upload && matches!(path[..], ["buckets", _, "object" | "versions"]);
    let query = request.uri().query().filter(|_| has_key).unwrap_or_default();
    let key = form_urlencoded::parse(query.as_bytes()).find(|(name, _)| name == "key");
    let key = key.map(|(_, key)| key.into_owned());
    // ffmpeg hangs up after its last chunk, and reports success. That chunk shows that the body is
    // whole, so the blob is saved all the same. The server would drop the handler.
    let is_streamed_blob =
        is_upload && path == ["blobs"] && request.headers().contains_key(header::TRANSFER_ENCODING);
    let answer =
        async move { serve(&gateway, is_upload, key, &["x-request-id"], request, next).await };
    match is_streamed_blob {
        true => host::spawn(answer).await.expect("a handler doesn't panic"),
        false => answer.await,
    }
}

pub async fn identify_s3(State(gateway): Via, request: Request, next: Next) -> Response {
    // Only an upload in parts has `uploads` or `uploadId`. Making a bucket counts as an upload too.
    let has_parts = request.uri().query().is_some_and(|query| query.contains("upload"));
    let method = request.method();
    let is_upload = method == Method::PUT || method == Method::POST && has_parts;
    serve(&gateway, is_upload, None, &["x-request-id", "x-amz-request-id"], request, next).await
}

async fn serve(
    gateway: &Gateway,
    is_upload: bool,
    key: Option<String>,
    id_headers: &[&'static str],
    request: Request,
    next: Next,
) -> Response {
    let refusals = is_upload.then(|| gateway.meters.refused_uploads.clone());
    let context = RequestContext::new(request.method().as_str(), request.uri().path(), refusals);
    let parameters = request.uri().query().map_or(0, |query| query.split('&').count());
    let context = context.with_fields(request.headers().len() + parameters);
    let behind = |&peer| proxies::client_address(&gateway.trusted_proxies, peer, request.headers());
    let context = context.with_address(request.extensions().get().and_then(behind));
    let context = context.with_mirror(crate::mirrored::edit_in(request.headers()));
    let context = context.with_body_len(body_len(&request));
    key.inspect(|key| context.set_key(key));
    let entry = gateway.access_log.begin(&context, &request);
    let request = origin::note(&gateway.client, &context, request);
    let reminders = Reminders::of(&request);
    // A copy may take effect though its client has left.
    let recorded = scopeguard::guard(&context, |it| gateway.record_read(it));
    let answer = run_noting_hang_up(&context, request, |it| next.run(it));
    let mut response = reminders.until(pin!(answer), || gateway.client.is_ledger_away()).await;
    if response.status().is_client_error() {
        context.take_fetched();
    }
    drop(recorded);
    let id = HeaderValue::from_str(context.id()).expect("hexadecimal digits");
    for &name in id_headers {
        response.headers_mut().insert(name, id.clone());
    }
    if let (Some(seconds), Some(usual)) =
        (context.retry_after(), response.headers_mut().get_mut(header::RETRY_AFTER))
    {
        *usual = seconds.into();
    }
    // The status has gone out by then, so the log is the only place for the reason.
    let log_cut = move |why: &axum::Error| {
        context.span().in_scope(|| tracing::warn!("cut an answer short: {why}"));
    };
    entry.answer(response.map(|body| Body::new(body.inspect_err(log_cut))))
}

/// Over TLS, SDKs send a body in chunks, and give its length in a header of their own.
fn body_len(request: &Request) -> Option<u64> {
    let decoded = || request.headers().get("x-amz-decoded-content-length")?.to_str().ok();
    request.body().size_hint().exact().or_else(|| decoded()?.parse().ok())
}

/// A client that hangs up cuts its body short, or has the server drop its handler.
async fn run_noting_hang_up<F: Future>(
    context: &RequestContext,
    request: Request,
    handler: impl FnOnce(Request) -> F,
) -> F::Output {
    let cut = context.clone();
    let request = request.map(|body| Body::new(body.inspect_err(move |_| cut.set_hung_up())));
    let mut answer = pin!(context.scope(handler(request)));
    // Declared after the handler, so that what that drops finds the note.
    let unanswered = scopeguard::guard(context, RequestContext::set_hung_up);
    let answer = answer.as_mut().await;
    ScopeGuard::into_inner(unanswered);
    answer
}

#[cfg(test)]
mod tests {
    use std::{cell::Cell, future::pending, io};

    use futures::{FutureExt, stream};

    use super::*;

    #[test]
    fn a_handler_that_ends_can_tell_whether_its_client_has_hung_up() {
        let reset = Err::<Vec<u8>, _>(io::Error::from(io::ErrorKind::ConnectionReset));
        for (body, answers, has_hung_up) in [
            (Body::from("whole"), true, false),
            (Body::from("whole"), false, true),
            (Body::from_stream(stream::iter([reset])), true, true),
        ] {
            let (context, seen) = (RequestContext::new("PUT", "/", None), Cell::new(None));
            let handler = async |request: Request| {
                scopeguard::defer! { seen.set(Some(context.has_hung_up())) }
                request.into_body().collect().await.ok();
                if !answers {
                    pending().await
                }
            };
            run_noting_hang_up(&context, Request::new(body), handler).now_or_never();
            assert_eq!((seen.get(), context.has_hung_up()), (Some(has_hung_up), has_hung_up));
        }
    }
}
