//! Ending the requests that a token has under way when it is revoked, or loses a right that they need.
//!
//! The ledger refuses their edits by itself. This stops their bytes, and tells them why.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
};

use axum::{
    body::{Body, Bytes, HttpBody},
    extract::{Request, State},
    http::{HeaderValue, Method, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use client::Client;
use futures::{FutureExt, future::BoxFuture};
use hyper::body::{Frame, SizeHint};
use protocol::{Cause, catalog::CatalogError};
use telemetry::RequestContext;

use crate::{Via, problem::Problem};

pub async fn guard(State(gateway): Via, request: Request, next: Next) -> Response {
    let refuse = |why| Problem::from(why).into_response();
    serve(&gateway.client, refuse, request, next).await
}

pub async fn guard_s3(State(gateway): Via, request: Request, next: Next) -> Response {
    serve(&gateway.client, s3::refusal, request, next).await
}

async fn serve(
    client: &Arc<Client>,
    refuse: fn(client::Error) -> Response,
    request: Request,
    next: Next,
) -> Response {
    let context = RequestContext::current().expect("every request has one");
    let until_revoked = |body| {
        let (client, context) = (client.clone(), context.clone());
        // A form shows its token only in its body. Whoever reads on after that polls this again.
        let revoked = async move {
            let token = poll_fn(|_| context.token().map_or(Poll::Pending, Poll::Ready)).await;
            client.end_of_rights(token, context).await
        };
        Body::new(UntilRevoked { body, revoked: Some(revoked.boxed()) })
    };
    let is_read = request.method() == Method::GET;
    let mut response = next.run(request.map(until_revoked)).await;

    // A write that succeeded came before the revocation, and a 503 may have. Those answers stand.
    let is_revoked = context.token().is_some_and(|token| client.is_revoked(token));
    if is_revoked && (is_read || response.status().is_client_error()) {
        response = refuse(CatalogError::Revoked.into());
    } else if (is_read || response.status().is_client_error()) && client.has_lost_a_right(&context)
    {
        // The next try may find that what is left will do.
        let why = "the token's rights have changed meanwhile";
        response = refuse(client::Error::unavailable(Cause::Other, why));
    } else if is_read {
        response = response.map(until_revoked);
    }
    // An earlier request may have freed the connection from the limits on strangers.
    if is_revoked || context.token().is_none() {
        response.headers_mut().insert(header::CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

struct UntilRevoked {
    body: Body,
    /// `None` once it has come.
    revoked: Option<BoxFuture<'static, ()>>,
}

impl HttpBody for UntilRevoked {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        self.revoked.take_if(|revoked| revoked.poll_unpin(cx).is_ready());
        match self.revoked {
            Some(_) => Pin::new(&mut self.body).poll_frame(cx),
            None => Poll::Ready(Some(Err(axum::Error::new(CatalogError::Revoked)))),
        }
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
