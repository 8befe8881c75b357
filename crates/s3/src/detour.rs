//! Sound requests that `s3s` would refuse: it takes only a date for `Expires`, only ASCII in the
//! other stored headers and in their `response-` overrides, no reference to an emoji in XML, one name
//! for its root, and only the commonest form of a range or a condition. And it overlooks the headers
//! that a link has in its query.
//!
//! All of those are signed, so they can't be mended beforehand. Such a request passes `s3s` twice:
//! as it came, for its signature, and then mended and unsigned, to be parsed and carried out.

use axum::{
    body::{Body, to_bytes},
    http::{
        Extensions, HeaderMap, Method, Request, Response, Uri, header::AUTHORIZATION,
        request::Parts,
    },
};
use futures::stream;
use s3s::{
    S3Request, S3Response, S3Result, TrailingHeaders,
    dto::{ETagCondition, Range, Timestamp, TimestampFormat},
    route::S3Route,
    s3_error,
    service::S3Service,
};

use crate::{
    document::with_usual_root,
    head::drop_parameters,
    links::{headers_in_query, move_headers_from_query},
    terms::{STORED, parameters},
    xml::is_legal,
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

/// Has the service for the second pass.
#[derive(Clone)]
pub struct Detour(pub S3Service);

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
        has_xml_to_mend(method, uri)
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
        let (mut head, ()) = Request::new(()).into_parts();
        (head.method, head.uri, head.headers, head.extensions) = (method, uri, headers, extensions);
        let answer = self.second_pass(head, input, signer.access_key, signed.trailing_headers);
        let (head, output) = answer.await?.into_parts();
        let (status, headers, extensions) = (Some(head.status), head.headers, head.extensions);
        Ok(S3Response { output, status, headers, extensions })
    }
}

impl Detour {
    /// Carries out a request that this key is known to have signed.
    pub async fn second_pass(
        &self,
        mut head: Parts,
        input: s3s::Body,
        access_key: String,
        trailers: Option<TrailingHeaders>,
    ) -> S3Result<Response<s3s::Body>> {
        let Parts { method, uri, headers, extensions, .. } = &mut head;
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

        // It can be read only once the second pass has released it.
        let body = match has_xml_to_mend(method, uri) {
            true => s3s::Body::http_body_unsync(Body::from_stream(stream::once(async {
                let xml = to_bytes(Body::new(input), usize::MAX).await;
                xml.map(|xml| spell_out(with_usual_root(&xml).as_deref().unwrap_or(&xml)))
            }))),
            false => input,
        };
        head.uri = mended(head.uri);
        let answer = self.0.call(Request::from_parts(head, body)).await;
        answer.map_err(|_| s3_error!(ServiceUnavailable, "the answer could not be put into XML"))
    }
}

fn has_xml_to_mend(method: &Method, uri: &Uri) -> bool {
    let subresources: &[&str] = match *method {
        Method::POST => &["delete"],
        Method::PUT => &["legal-hold", "retention", "lifecycle"],
        _ => &[],
    };
    parameters(uri).any(|(name, _)| subresources.contains(&&*name))
}

fn is_override(parameter: &str) -> bool {
    parameter.strip_prefix("response-").is_some_and(|name| STORED.contains(&name))
}

fn mended(mut uri: Uri) -> Uri {
    drop_parameters(&mut uri, |it| it == "Signature" || it == "X-Amz-Signature" || is_override(it));
    uri
}

/// Replaces each reference to a character beyond U+FFFF, or to one that XML forbids and a listing
/// may refer to, with that character. Blanks at the end keep the length.
fn spell_out(xml: &[u8]) -> Vec<u8> {
    let is_refused = |&it: &char| it > '\u{ffff}' || !is_legal(it);
    let referred = |piece: &[u8]| {
        let end = piece.iter().position(|&byte| byte == b';')?;
        let number = str::from_utf8(piece[..end].strip_prefix(b"#")?).ok()?;
        let number =
            number.strip_prefix('x').map_or(number.parse(), |it| u32::from_str_radix(it, 16));
        Some((char::from_u32(number.ok()?).filter(is_refused)?, end + 1))
    };
    let mut pieces = xml.split(|&byte| byte == b'&');
    let mut mended = pieces.next().unwrap_or_default().to_vec();
    for piece in pieces {
        let (character, len) = referred(piece).unwrap_or(('&', 0));
        mended.extend(character.encode_utf8(&mut [0; 4]).as_bytes().iter().chain(&piece[len..]));
    }
    mended.resize(xml.len(), b' ');
    mended
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_references_that_would_be_refused_are_spelled_out() {
        let kept = "&amp;#127916; &#60; &#xFFFD; &#x110000; &#; &#127916 &";
        let xml = format!("&#127916;&#x1F3AC;&#1; {kept}");
        let mended = String::from_utf8(spell_out(xml.as_bytes())).unwrap();
        assert_eq!((mended.trim_end(), mended.len()), (&*format!("🎬🎬\u{1} {kept}"), xml.len()));
    }
}
