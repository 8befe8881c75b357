//! The files of the console and of the editors' page, which are part of the program. They hold nothing
//! about the cluster: each page asks for a token, and gets all that it shows from the API.

use axum::{
    Router,
    extract::{Query, Request},
    http::{HeaderValue, Method, header},
    middleware::{self, Next},
    response::{Redirect, Response},
    routing::get,
};

macro_rules! files {
    ($($folder:literal: $($name:literal),*;)*) => {
        &[$($((concat!("/", $folder, "/", $name), include_str!(concat!("../", $folder, "/", $name))),)*)*]
    };
}

const FILES: &[(&str, &str)] = files! {
    "console": "index.html", "style.css", "icon.svg", "main.js", "api.js", "page.js", "press.js", "processes.js",
        "answers.js", "health.js", "map.js", "charts.js", "blob.js", "actions.js", "reads.js", "rights.js", "sign-on.js", "usage.js";
    "files": "index.html", "style.css", "main.js", "details.js", "dropped.js", "folder.js", "key.js", "listing.js", "place.js",
        "queue.js", "s3.js", "sign.js", "tries.js", "unfinished.js", "upload.js", "versions.js", "widgets.js";
};

/// A page may hold an admin's token, so the browser may load nothing else into it, nor frame it.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'self'";

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let mut routes = Router::new();
    for (from, to) in [("/", "/console/"), ("/console", "/console/"), ("/files", "/files/")] {
        routes = routes.route(from, get(async move || Redirect::temporary(to)));
    }
    for &(path, text) in FILES {
        let kind = match path.rsplit('.').next() {
            Some("html") => "text/html; charset=utf-8",
            Some("css") => "text/css",
            Some("svg") => "image/svg+xml",
            _ => "text/javascript; charset=utf-8",
        };
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let path = path.trim_end_matches("index.html");
        routes = routes.route(path, get(async move || (headers, text)));
    }
    routes
}

#[derive(serde::Deserialize)]
struct Pinned {
    etag: String,
}

/// S3 for the editors' page's own origin. Its requests are signed for the host `gateway`,
/// which names no bucket, so the page needs no setting for ports, domains or CORS.
pub fn s3_for_pages(s3: Router) -> Router {
    let with_fixed_host = async |mut request: Request| {
        let host = request.headers_mut().insert(header::HOST, HeaderValue::from_static("gateway"));
        if let Some(Ok(host)) = host.as_ref().map(HeaderValue::to_str) {
            request.extensions_mut().insert(s3::SentTo(format!("{host}/s3")));
        }
        // A link can have no headers, and must give the bytes that the page has shown.
        if let Ok(Query(Pinned { etag })) = Query::try_from_uri(request.uri())
            && let Ok(etag) = etag.try_into()
        {
            request.headers_mut().insert(header::IF_MATCH, etag);
        }
        request
    };
    s3.layer(middleware::map_request(with_fixed_host))
        .layer(middleware::from_fn(explain_to_visitors))
}

/// Whoever opens a link in a browser's tab gets words, and not S3's XML.
async fn explain_to_visitors(request: Request, next: Next) -> Response {
    let is_visit = request.headers().get("sec-fetch-mode").is_some_and(|it| it == "navigate");
    let is_visit = is_visit && request.method() == Method::GET;
    let answer = next.run(request).await;
    let words = match answer.status().as_u16() {
        _ if !is_visit => return answer,
        400 | 403 => {
            "This link has expired, has been withdrawn, or is not whole. Ask for a new one."
        }
        404 => "The file of this link is no longer there.",
        412 => "The file of this link has changed since. Ask for a new link.",
        503 => "The archive can't give this file now. Try again later.",
        _ => return answer,
    };
    let (mut head, _) = answer.into_parts();
    head.headers.remove(header::CONTENT_LENGTH);
    head.headers
        .insert(header::CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
    Response::from_parts(head, words.into())
}
