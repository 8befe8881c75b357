//! Uploads by HTML form. `s3s` would gather the whole file in memory, even an anonymous one. So the
//! fields are read and verified here, and the file then streams through an ordinary put.

mod fields;
mod file;
mod policy;

use std::{ops::RangeInclusive, sync::Arc};

use axum::{
    body::Body,
    http::{HeaderMap, Method, StatusCode, Uri, header::CONTENT_TYPE, request::Parts},
    response::{IntoResponse, Response},
};
use futures::{TryStreamExt, stream};
use parking_lot::Mutex;
use protocol::catalog::Multipart;
use s3s::{S3Error, s3_error, xml::Serializer};

use self::{fields::Fields, file::File};
use crate::{
    front::Front,
    location,
    restate::escape,
    signing::FROM_PROXIES,
    terms::{self, Result, fail, header, set},
};

/// Marks a put whose body is a form's file. Its `Content-Length` is only a bound.
#[derive(Clone)]
pub struct FormFile;

pub fn is_form(method: &Method, headers: &HeaderMap) -> bool {
    let kind = header(headers, CONTENT_TYPE).unwrap_or_default();
    method == Method::POST && kind.to_lowercase().contains("multipart/form-data")
}

pub async fn upload(front: &Front, mut head: Parts, body: Body) -> Result<Response> {
    let bucket = bucket_of(front, &head)?;
    let (mut fields, file) = Fields::read(&head.headers, body).await?;
    let access_key = policy::verify_signature(&fields, &front.keys).await?;
    fields.expand(file.name())?;
    let key = terms::name(&bucket, fields.require("key")?)?.key;
    telemetry::RequestContext::current().inspect(|context| context.set_key(&key));
    let sizes = policy::check(&fields, &bucket, front.client.dates().latest())?;

    let path = format!("{}/{}", head.uri.path().trim_end_matches('/'), escape(&key));
    let url = location::of(&path, &head.headers, &head.extensions);
    let mut headers = fields.to_headers()?;
    headers.insert("host", head.headers["host"].clone());
    headers.insert("content-length", Multipart::MOST_PART_BYTES.into());
    let uri = path.parse().expect("it is escaped");
    (head.method, head.uri, head.headers) = (Method::PUT, uri, headers);
    head.extensions.insert(FormFile);

    let failure = Arc::default();
    let body = bytes_of(file, sizes, Arc::clone(&failure));
    let answer = front.detour.second_pass(head, body, access_key, None).await?.into_response();
    match failure.lock().take() {
        Some(why) => Err(why.into()),
        None if answer.status().is_success() => Ok(success(answer, &fields, &bucket, &key, &url)),
        None => Ok(answer),
    }
}

/// Nothing in a form's head is signed, so it may say nothing but where it is sent.
fn bucket_of(Front { domains, .. }: &Front, Parts { uri, headers, .. }: &Parts) -> Result<String> {
    let bucket = domains.bucket_of(uri, headers).filter(|_| !domains.names_object(uri, headers));
    let bucket = bucket.ok_or(s3_error!(MethodNotAllowed, "a form is posted to a bucket"))?;
    let has_meaning = |name: &str| {
        ["authorization", "if-", "x-amz-"].iter().any(|it| name.starts_with(it))
            && !FROM_PROXIES.contains(&name)
    };
    let has_query = uri.query().is_some_and(|it| !it.is_empty());
    if has_query || headers.keys().any(|name| has_meaning(name.as_str())) {
        fail!(InvalidRequest, "a form takes no query, and no signature or setting in a header");
    }
    Ok(bucket)
}

/// Fails instead of ending if the file is cut short, or has a size that is not allowed. `s3s` would
/// not pass on why, so that is left in `failure`.
fn bytes_of(file: File, sizes: RangeInclusive<u64>, failure: Arc<Mutex<Option<S3Error>>>) -> Body {
    let (least, most) = sizes.into_inner();
    let pieces = stream::try_unfold((file, 0), move |(mut file, size)| async move {
        let piece = file.chunk().await?;
        let size = size + piece.as_ref().map_or(0, |piece| piece.len() as u64);
        match piece {
            _ if size > most => {
                Err(s3_error!(EntityTooLarge, "the form takes at most {most} bytes"))
            }
            None if size < least => {
                Err(s3_error!(EntityTooSmall, "the form takes at least {least} bytes"))
            }
            piece => Ok(piece.map(|piece| (piece, (file, size)))),
        }
    });
    Body::from_stream(pieces.map_err(move |why| {
        *failure.lock() = Some(why);
        "the form's file was refused"
    }))
}

/// Turns the put's answer into the one that the form asks for.
fn success(mut answer: Response, fields: &Fields, bucket: &str, key: &str, url: &str) -> Response {
    let etag = header(answer.headers(), "etag").unwrap_or_default().to_owned();
    let redirect = fields::REDIRECTS.iter().find_map(|name| fields.get(name));
    let is_url = |it: &&str| it.parse::<Uri>().is_ok_and(|it| it.scheme().is_some());
    let mut location = url.to_owned();
    *answer.status_mut() = match (redirect.filter(is_url), fields.get("success_action_status")) {
        (Some(url), _) => {
            let (url, fragment) = url.split_at(url.find('#').unwrap_or(url.len()));
            let joint = if url.contains('?') { '&' } else { '?' };
            let (key, etag) = (escape(key), escape(&etag));
            location = format!("{url}{joint}bucket={bucket}&key={key}&etag={etag}{fragment}");
            StatusCode::SEE_OTHER
        }
        (None, Some("200")) => StatusCode::OK,
        (None, Some("201")) => {
            let key = crate::xml::repeated(key.into()).unwrap_or_default();
            let elements = [("Location", url), ("Bucket", bucket), ("Key", &key), ("ETag", &etag)];
            let mut xml = vec![];
            let mut to = Serializer::new(&mut xml);
            let written = to.decl().and_then(|()| {
                to.element("PostResponse", |to| {
                    elements.into_iter().try_for_each(|(name, text)| to.content(name, text))
                })
            });
            written.expect("plain text, written to memory");
            set(answer.headers_mut(), "content-type", "application/xml");
            *answer.body_mut() = xml.into();
            StatusCode::CREATED
        }
        (None, _) => StatusCode::NO_CONTENT,
    };
    set(answer.headers_mut(), "location", &location);
    answer
}
