//! The fields that come before a form's file, and the headers that they stand for.

use std::{collections::BTreeMap, time::Duration};

use axum::{
    body::Body,
    http::{HeaderMap, HeaderName, HeaderValue, header::CONTENT_TYPE},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, channel::oneshot, stream};
use s3s::{
    S3Error,
    dto::Tagging,
    s3_error,
    xml::{Deserialize, Deserializer},
};
use tokio::time::timeout;

use super::file::{Allowance, File};
use crate::{
    document,
    restate::escape,
    schema, tagging,
    terms::{Result, STORED, fail, header},
};

/// Of all that comes before the file. S3 allows 20 KB. The rest is for the file's own headers.
const MOST_BYTES: usize = 24 << 10;

/// For that much to arrive.
const TIMEOUT: Duration = Duration::from_secs(30);

/// So that the fields stay small once the file's name is in them.
const MOST_VARIABLES: usize = 32;

const SIGNATURE: [&str; 4] =
    ["x-amz-algorithm", "x-amz-credential", "x-amz-date", "x-amz-signature"];

/// As headers, they would make the put a copy, or change how its body is read.
const REFUSED: [&str; 4] =
    ["x-amz-copy-source", "x-amz-content-sha256", "x-amz-decoded-content-length", "x-amz-trailer"];

/// The URLs to which a browser is sent on. The first that the form has counts.
pub const REDIRECTS: [&str; 2] = ["success_action_redirect", "redirect"];

/// Their names are in lower case.
pub struct Fields(BTreeMap<String, String>);

pub fn malformed(why: multer::Error) -> S3Error {
    let why = std::error::Error::source(&why).unwrap_or(&why);
    s3_error!(MalformedPOSTRequest, "the form is cut short, or is not well-formed: {why}")
}

impl Fields {
    /// Also gives the file, of which little has been read.
    pub async fn read(headers: &HeaderMap, body: Body) -> Result<(Fields, File)> {
        let kind = header(headers, CONTENT_TYPE).unwrap_or_default();
        let boundary = multer::parse_boundary(kind).map_err(malformed)?;
        let (mut body, mut start, mut surplus) =
            (body.into_data_stream().fuse(), vec![], Bytes::new());
        let gather = async {
            while start.len() < MOST_BYTES
                && let Some(piece) = body.try_next().await?
            {
                surplus = piece;
                start.extend(surplus.split_to(surplus.len().min(MOST_BYTES - start.len())));
            }
            Ok::<_, axum::Error>(())
        };
        match timeout(TIMEOUT, gather).await {
            Ok(Ok(())) => {}
            Ok(Err(_)) => fail!(IncompleteBody, "the form is cut short"),
            Err(_) => fail!(RequestTimeout, "the form took too long to arrive"),
        }

        // The parser buffers all that it can get, so it gets the rest only once it has found the file,
        // and then a piece at a time.
        let (release, released) = oneshot::channel::<()>();
        let rest = stream::iter([Ok(surplus)]).chain(body).then(async |piece| {
            tokio::task::yield_now().await;
            piece
        });
        let allowance = Allowance::unlimited();
        let limit = allowance.clone();
        let rest = rest.map(move |piece| limit.spend(piece?));
        let pieces =
            stream::iter([Ok(start.into())]).chain(released.map(|_| rest).flatten_stream());
        let mut form = multer::Multipart::new(pieces, boundary);
        let Some(parsed) = Fields::parse(&mut form).now_or_never() else {
            fail!(MalformedPOSTRequest, "the form has no file within its first 20 KB");
        };
        drop(release);
        parsed.map(|(fields, field)| (fields, File::new(field, form, allowance)))
    }

    async fn parse(
        form: &mut multer::Multipart<'static>,
    ) -> Result<(Fields, multer::Field<'static>)> {
        let mut fields = BTreeMap::new();
        while let Some(field) = form.next_field().await.map_err(malformed)? {
            let name = field.name().unwrap_or_default().to_ascii_lowercase();
            if name == "file" {
                return Ok((Fields(fields), field));
            }
            let value = String::from_utf8(field.bytes().await.map_err(malformed)?.into());
            if !value.is_ok_and(|value| fields.insert(name.clone(), value).is_none()) {
                fail!(InvalidArgument, "the field {name:?} is repeated, or is not UTF-8");
            }
        }
        fail!(InvalidArgument, "the form has no file")
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub fn require(&self, name: &str) -> Result<&str> {
        Ok(self.get(name).ok_or_else(|| {
            s3_error!(InvalidArgument, "the form needs the field {name} before its file")
        })?)
    }

    pub fn names(&self) -> impl Iterator<Item = &str> {
        self.0.keys().map(String::as_str)
    }

    /// Some browsers send the file's folder too.
    pub fn expand(&mut self, path: Option<&str>) -> Result<()> {
        const VARIABLE: &str = "${filename}";
        let name = path.and_then(|it| it.rsplit(['/', '\\']).next()).filter(|it| !it.is_empty());
        if name.is_some_and(|it| it.len() > 1024) {
            fail!(InvalidArgument, "a file's name has at most 1,024 bytes");
        }
        if self.0.values().flat_map(|it| it.matches(VARIABLE)).count() > MOST_VARIABLES {
            fail!(InvalidArgument, "a form has {VARIABLE} at most {MOST_VARIABLES} times");
        }
        for (field, value) in self.0.iter_mut().filter(|(_, value)| value.contains(VARIABLE)) {
            let Some(name) = name else {
                fail!(
                    InvalidArgument,
                    "the field {field:?} needs the file's name, which is missing or is not UTF-8; \
                     give the form accept-charset=\"utf-8\""
                );
            };
            let name = match field.as_str() {
                "tagging" => quick_xml::escape::escape(name).into(),
                field if REDIRECTS.contains(&field) => escape(name),
                _ => name.into(),
            };
            *value = value.replace(VARIABLE, &name);
        }
        Ok(())
    }

    /// The put refuses those that it doesn't support.
    pub fn to_headers(&self) -> Result<HeaderMap> {
        let mut headers = HeaderMap::new();
        for (field, value) in &self.0 {
            let (name, value) = match field.as_str() {
                "acl" => ("x-amz-acl", value.clone()),
                "tagging" => ("x-amz-tagging", tags_as_in_header(value)?),
                name if SIGNATURE.contains(&name) => continue,
                name if REFUSED.contains(&name) => {
                    fail!(NotImplemented, "a form can't have {name}")
                }
                name if name.starts_with("x-amz-") || name.starts_with("if-") => {
                    (name, value.clone())
                }
                name if STORED.contains(&name) || name == "content-md5" => (name, value.clone()),
                _ => continue,
            };
            match (HeaderName::try_from(name), HeaderValue::from_bytes(value.as_bytes())) {
                (Ok(name), Ok(value)) => _ = headers.insert(name, value),
                _ => fail!(InvalidArgument, "the field {field:?} can't stand for a header"),
            }
        }
        Ok(headers)
    }
}

fn tags_as_in_header(xml: &str) -> Result<String> {
    let root = schema::root_of("PutObjectTagging").expect("it has a document");
    let xml = document::plain(xml.as_bytes(), root)?;
    let Ok(Tagging { tag_set }) = Tagging::deserialize(&mut Deserializer::new(&xml)) else {
        fail!(MalformedXML, "the field tagging is not a Tagging document");
    };
    let tags = tagging::parse(tag_set, tagging::MOST_OF_OBJECT)?;
    Ok(form_urlencoded::Serializer::new(String::new()).extend_pairs(tags).finish())
}
