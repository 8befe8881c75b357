//! A folder as one ZIP file, which is made as it is sent. Media don't compress, so it only stores them.

use std::{
    io::{self, Write},
    sync::Arc,
    time::{Duration, SystemTime},
};

use axum::{
    Router,
    body::{Body, Bytes},
    extract::{Path, Query, Request},
    http::{HeaderValue, Method, StatusCode, header},
    middleware,
    response::{IntoResponse, Response},
};
use client::Transfer;
use futures::{SinkExt, StreamExt, TryStreamExt, channel::mpsc};
use parking_lot::Mutex;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use protocol::{
    Cause, ContentId, VersionId,
    catalog::{CatalogError, ListObjects, Name, PAGE, Walk},
};
use serde::Deserialize;
use telemetry::{Fetched, RequestContext};
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use utoipa::IntoParams;
use zip::{CompressionMethod, ZipWriter, write::SimpleFileOptions};

use crate::{Gateway, auth::Reader, problem::Problem};

/// A ZIP ends with a list of all its files, which is in memory until then: some 30 MB at most.
const MOST_FILES: usize = 50_000;
const MOST_NAME_BYTES: usize = 8 << 20;
static AT_ONCE: Semaphore = Semaphore::const_new(32);

/// A ZIP can't be resumed, so each file waits this long for a gateway that is busy, or nodes that are away.
const WAIT_FOR_A_FILE: Duration = Duration::from_secs(60);

/// The page's form has only a token.
const MOST_FORM_BYTES: usize = 1 << 10;
const FORM_WITHIN: Duration = Duration::from_secs(10);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct Which {
    /// A folder, with its last slash.
    #[serde(default)]
    prefix: String,
}

struct Entry {
    key: String,
    id: ContentId,
    size: u64,
    version: VersionId,
    modified: SystemTime,
}

/// Download a folder as a ZIP file
///
/// It has up to 50,000 files, as they were listed at its start. If one can't be read, the answer is cut short.
#[utoipa::path(
    get, path = "/v1/buckets/{bucket}/zip", params(("bucket" = String, Path), Which),
    responses((status = 200, body = crate::blobs::Bytes, content_type = "application/zip")),
)]
pub async fn get_zip(
    reader: Reader,
    Path(bucket): Path<String>,
    Query(Which { prefix }): Query<Which>,
    method: Method,
) -> Result<Response, Problem> {
    let gateway = reader.to_keep_for_keys(&bucket, &prefix)?;
    s3::validation::bucket(&bucket)?;
    if !prefix.is_empty() && !prefix.ends_with('/') {
        return Err(Problem::new(StatusCode::BAD_REQUEST, "a folder's prefix ends with a slash"));
    }
    gateway.client.screen(Transfer::Read)?;
    let busy =
        |_| client::Error::unavailable(Cause::Overload, "the gateway is making too many ZIP files");
    let turn = AT_ONCE.try_acquire().map_err(busy)?;
    let entries = list(&gateway, &bucket, &prefix).await?;
    let folder = prefix.rsplit('/').find(|it| !it.is_empty()).unwrap_or(&bucket);
    let name = format!(
        "attachment; filename*=UTF-8''{}.zip",
        utf8_percent_encode(folder, NON_ALPHANUMERIC)
    );
    let headers =
        [(header::CONTENT_TYPE, "application/zip".into()), (header::CONTENT_DISPOSITION, name)];
    if method == Method::HEAD {
        return Ok((headers, s3::no_body()).into_response());
    }
    let (out, chunks) = mpsc::channel(0);
    let context = RequestContext::current().expect("every request has one");
    // The body drives it, so it ends when the client leaves.
    let writing = context.clone().scope(async move {
        let _turn = turn;
        write(&gateway, &context, &bucket, prefix.len(), entries, out).await.err().map(Err)
    });
    let failure = futures::stream::once(writing).filter_map(std::future::ready);
    Ok((headers, Body::from_stream(futures::stream::select(chunks.map(Ok), failure)))
        .into_response())
}

/// Whatever can be refused is, before the first byte.
async fn list(gateway: &Gateway, bucket: &str, prefix: &str) -> Result<Vec<Entry>, Problem> {
    let refuse = |why: String| {
        Err(Problem::new(
            StatusCode::BAD_REQUEST,
            format!("{why}; use `shardtide get -r`, or an S3 client"),
        ))
    };
    let (bucket, prefix) = (bucket.to_owned(), prefix.to_owned());
    let mut walk = Walk { bucket, prefix, limit: PAGE, ..Walk::default() };
    let (mut entries, mut name_bytes) = (vec![], 0);
    loop {
        let page = gateway.client.ask(&ListObjects(walk.clone())).await?;
        let ids = page.entries.iter().filter_map(|it| Some(it.1.as_ref()?.blob));
        let lost = gateway.client.lost_blobs(ids.collect()).await?;
        for (key, object) in page.entries {
            walk.after = key.clone();
            // Some tools mark a folder with an empty object.
            let Some(it) = object.filter(|it| it.size > 0 || !key.ends_with('/')) else { continue };
            if lost.contains(&it.blob) {
                return Err(
                    client::Error::unavailable(Cause::Nodes, format!("{key:?} is lost")).into()
                );
            }
            if !is_a_plain_path(&key[walk.prefix.len()..]) {
                return refuse(format!("{key:?} can't be a file's name in a ZIP"));
            }
            name_bytes += key.len();
            entries.push(Entry {
                key,
                id: it.blob,
                size: it.size,
                version: it.version(),
                modified: it.modified,
            });
        }
        if entries.len() > MOST_FILES || name_bytes > MOST_NAME_BYTES {
            return refuse("the folder has too many files for a ZIP".into());
        }
        match (page.truncated, entries.is_empty()) {
            (true, _) => {}
            (false, true) => {
                return Err(Problem::new(StatusCode::NOT_FOUND, "the folder has no files"));
            }
            (false, false) => return Ok(entries),
        }
    }
}

/// Any other could have a careless program unpack it outside its folder, or over another file.
fn is_a_plain_path(path: &str) -> bool {
    let names_a_drive = path.as_bytes().get(1) == Some(&b':');
    !names_a_drive
        && !path.contains('\\')
        && path.split('/').all(|it| !["", ".", ".."].contains(&it))
}

/// What the library has written, and the body has yet to take.
#[derive(Clone, Default)]
struct Written(Arc<Mutex<Vec<u8>>>);

impl Write for Written {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

async fn write(
    gateway: &Gateway,
    request: &RequestContext,
    bucket: &str,
    skipped: usize,
    entries: Vec<Entry>,
    mut out: mpsc::Sender<Bytes>,
) -> anyhow::Result<()> {
    /// A copy of more would lie outside the memory that reads are given.
    const CHUNK: usize = 256 << 10;
    let (client, written) = (&gateway.client, Written::default());
    let mut zip = ZipWriter::new_stream(written.clone());
    let take = || Bytes::from(std::mem::take(&mut *written.0.lock()));
    for Entry { key, id, size, version, modified } in entries {
        let options = SimpleFileOptions::default().compression_method(CompressionMethod::Stored);
        let options =
            options.large_file(size >= u32::MAX.into()).last_modified_time(dos_date(modified));
        zip.start_file(&key[skipped..], options)?;
        let began = Instant::now();
        let mut body = std::pin::pin!(loop {
            let opened = async { client.open(client.find(id).await?, 0..size).await };
            match opened.await {
                Err(client::Error::Unavailable(..)) if began.elapsed() < WAIT_FOR_A_FILE => {
                    sleep(Duration::from_secs(1)).await
                }
                opened => break opened?,
            }
        });
        // It may be hours since it was listed.
        anyhow::ensure!(!client.is_taken_down(id), CatalogError::Deleted);
        let name = Some((Name { bucket: bucket.into(), key }, version));
        gateway.record(request, Fetched { id, name, bytes: size, is_copy: false });
        gateway.meters.downloaded.inc_by(size);
        while let Some(bytes) = body.try_next().await? {
            for chunk in bytes.chunks(CHUNK) {
                zip.write_all(chunk)?;
                out.send(take()).await?;
            }
        }
    }
    zip.finish()?;
    Ok(out.send(take()).await?)
}

/// In UTC. The format has none before 1980.
fn dos_date(date: SystemTime) -> zip::DateTime {
    let date = time::OffsetDateTime::from(date);
    let (year, (hour, minute, second)) = (date.year() as u16, date.to_hms());
    zip::DateTime::from_date_and_time(year, date.month().into(), date.day(), hour, minute, second)
        .unwrap_or_default()
}

/// A browser saves no download that has a header of the page's. So the page posts a form with its token, which
/// becomes the same request as any other client's.
pub fn for_pages(api: Router) -> Router {
    // As a whole, since a layer of its own would come after the choice of a route.
    let as_a_whole = Router::new().fallback_service(api);
    as_a_whole.layer(middleware::map_request(from_form)).layer(middleware::map_response(in_words))
}

/// Some browsers show JSON in a viewer of their own, which the page can't read.
async fn in_words(answer: Response) -> Response {
    if answer.status().is_success() {
        return answer;
    }
    let (mut head, body) = answer.into_parts();
    let body = axum::body::to_bytes(body, 1 << 16).await.unwrap_or_default();
    let problem: serde_json::Value = serde_json::from_slice(&body).unwrap_or_default();
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    head.headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    Response::from_parts(head, problem["detail"].as_str().unwrap_or_default().to_owned().into())
}

async fn from_form(request: Request) -> Result<Request, Problem> {
    let (mut head, body) = request.into_parts();
    let wrong = || Problem::new(StatusCode::BAD_REQUEST, "that is not the editors' page's form");
    let form = timeout(FORM_WITHIN, axum::body::to_bytes(body, MOST_FORM_BYTES)).await;
    let form = form.ok().and_then(Result::ok).ok_or_else(wrong)?;
    let token = form_urlencoded::parse(&form).find(|it| it.0 == "token").ok_or_else(wrong)?.1;
    let token = HeaderValue::try_from(format!("Bearer {token}")).map_err(|_| wrong())?;
    if head.method != Method::POST || !head.uri.path().ends_with("/zip") {
        return Err(wrong());
    }
    head.method = Method::GET;
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers.insert(header::AUTHORIZATION, token);
    Ok(Request::from_parts(head, Body::empty()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_name_leads_out_of_the_folder() {
        assert!(["a", "a/b c/..d", "10:30/é"].into_iter().all(is_a_plain_path));
        assert!(
            !["../a", "a/../../b", "/a", "a//b", "a/", "./a", "..\\a", "C:/a"]
                .into_iter()
                .any(is_a_plain_path)
        );
    }
}
