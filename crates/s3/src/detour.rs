//! Requests that `s3s` would misread, or refuse though they are sound: all that have an XML
//! [`document`](crate::document), and those with certain headers. It takes only a date for `Expires`,
//! only ASCII in the other stored headers and in their `response-` overrides, and only the commonest
//! form of a range or a condition. And it overlooks the headers that a link has in its query.
//!
//! All of those are signed, so they can't be mended beforehand. Such a request passes `s3s` twice:
//! as it came, for its signature, and then mended and unsigned, to be parsed and carried out.

use axum::{
    body::Body,
    http::{
        Extensions, HeaderMap, Method, Request, Response, Uri, header::AUTHORIZATION,
        request::Parts,
    },
};
use s3s::{
    S3Request, S3Response, S3Result, TrailingHeaders,
    dto::{ETagCondition, Range, Timestamp, TimestampFormat},
    route::S3Route,
    s3_error,
    service::S3Service,
};

use crate::{
    Domains,
    body::HeldBody,
    head::drop_parameters,
    links::{headers_in_query, move_headers_from_query},
    terms::{STORED, parameters},
};

type Parses = fn(&str) -> bool;

const IS_TAG: Parses = |it| it.parse::<ETagCondition>().is_ok();
const IS_DATE: Parses = |it| Timestamp::parse(TimestampFormat::HttpDate, it).is_ok();

/// Headers that the operations parse themselves, with what `s3s` demands of each.
const SELECTORS: [(&str, Parses); 9] = [
    ("range", |it| Range::parse(it).is_ok()),
    ("if-match", IS_TAG),
    ("if-none-match", IS_TAG),
    ("if-modified-since", IS_DATE),
    ("if-unmodified-since", IS_DATE),
    ("x-amz-copy-source-if-match", IS_TAG),
    ("x-amz-copy-source-if-none-match", IS_TAG),
    ("x-amz-copy-source-if-modified-since", IS_DATE),
    ("x-amz-copy-source-if-unmodified-since", IS_DATE),
];

#[derive(Clone)]
pub struct Detour {
    /// For the second pass.
    pub service: S3Service,
    pub domains: Domains,
}

/// What the first pass has verified. It travels in the extensions, where no client can put it.
#[derive(Clone)]
pub struct Verified {
    pub access_key: String,
    pub uri: Uri,
    pub headers: HeaderMap,
    trailers: Option<TrailingHeaders>,
}

/// An operation sees its request's head as it was sent.
pub fn restore<T>(mut request: S3Request<T>) -> S3Request<T> {
    if let Some(Verified { uri, headers, trailers, .. }) = request.extensions.remove() {
        (request.uri, request.headers, request.trailing_headers) = (uri, headers, trailers);
    }
    request
}

#[async_trait::async_trait]
impl S3Route for Detour {
    fn is_match(
        &self,
        method: &Method,
        uri: &Uri,
        headers: &HeaderMap,
        _: &mut Extensions,
    ) -> bool {
        let is_odd = |(name, parses): (&str, Parses)| {
            headers.get(name).is_some_and(|value| !value.to_str().is_ok_and(parses))
        };
        self.may_have_document(method, uri, headers)
            || headers.contains_key("expires")
            || headers_in_query(uri).next().is_some()
            || parameters(uri).any(|(name, _)| is_override(&name))
            || STORED.into_iter().any(|name| is_odd((name, |_| true)))
            || SELECTORS.into_iter().any(is_odd)
    }

    async fn call(&self, signed: S3Request<s3s::Body>) -> S3Result<S3Response<s3s::Body>> {
        let S3Request { input, method, mut uri, mut headers, extensions, .. } = signed;
        let signer = signed.credentials.ok_or(s3_error!(AccessDenied, "sign the request"))?;
        move_headers_from_query(&mut uri, &mut headers)?;
        // The first pass checks it as it is read, and the second holds it back anew.
        extensions.get::<HeldBody>().inspect(|body| body.release_stream());
        let input = Body::new(input);
        let (mut head, ()) = Request::new(()).into_parts();
        (head.method, head.uri, head.headers, head.extensions) = (method, uri, headers, extensions);
        let answer = self.second_pass(head, input, signer.access_key, signed.trailing_headers);
        let (head, output) = answer.await?.into_parts();
        let (status, headers, extensions) = (Some(head.status), head.headers, head.extensions);
        Ok(S3Response { output, status, headers, extensions })
    }
}

impl Detour {
    fn may_have_document(&self, method: &Method, uri: &Uri, headers: &HeaderMap) -> bool {
        let subresources: &[&str] = match *method {
            Method::POST => &["delete", "uploadId"],
            Method::PUT if !self.domains.names_object(uri, headers) => return true,
            Method::PUT => &["acl", "legal-hold", "retention", "tagging"],
            _ => &[],
        };
        parameters(uri).any(|(name, _)| subresources.contains(&&*name))
    }

    /// Carries out a request that this key is known to have signed.
    pub async fn second_pass(
        &self,
        mut head: Parts,
        input: Body,
        access_key: String,
        trailers: Option<TrailingHeaders>,
    ) -> S3Result<Response<s3s::Body>> {
        let Parts { uri, headers, extensions, .. } = &mut head;
        extensions.insert(Verified {
            access_key,
            uri: uri.clone(),
            headers: headers.clone(),
            trailers,
        });
        STORED
            .into_iter()
            .chain(SELECTORS.map(|(name, _)| name))
            .chain([AUTHORIZATION.as_str()])
            .for_each(|name| _ = headers.remove(name));

        let (held, body) = HeldBody::hold(input);
        extensions.insert(held);
        head.uri = mended(head.uri);
        let request = Request::from_parts(head, s3s::Body::http_body_unsync(body));
        let answer = self.service.call(request).await;
        answer.map_err(|_| s3_error!(ServiceUnavailable, "the answer could not be put into XML"))
    }
}

fn is_override(parameter: &str) -> bool {
    parameter.strip_prefix("response-").is_some_and(|name| STORED.contains(&name))
}

fn mended(mut uri: Uri) -> Uri {
    drop_parameters(&mut uri, |it| it == "X-Amz-Signature" || is_override(it));
    uri
}
