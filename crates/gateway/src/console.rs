//! The web console's files, which are part of the program. They hold nothing about the cluster:
//! the page asks for a token, and gets all that it shows from the API.

use axum::{Router, http::header, response::Redirect, routing::get};

const HTML: &str = "text/html; charset=utf-8";
const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: &[(&str, &str, &str)] = &[
    ("", HTML, include_str!("../console/index.html")),
    ("style.css", "text/css", include_str!("../console/style.css")),
    ("icon.svg", "image/svg+xml", include_str!("../console/icon.svg")),
    ("main.js", SCRIPT, include_str!("../console/main.js")),
    ("api.js", SCRIPT, include_str!("../console/api.js")),
    ("page.js", SCRIPT, include_str!("../console/page.js")),
    ("processes.js", SCRIPT, include_str!("../console/processes.js")),
    ("answers.js", SCRIPT, include_str!("../console/answers.js")),
    ("health.js", SCRIPT, include_str!("../console/health.js")),
    ("map.js", SCRIPT, include_str!("../console/map.js")),
    ("charts.js", SCRIPT, include_str!("../console/charts.js")),
    ("blob.js", SCRIPT, include_str!("../console/blob.js")),
    ("actions.js", SCRIPT, include_str!("../console/actions.js")),
];

/// The page holds an admin's token, so the browser may load nothing else into it, nor frame it.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

pub fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let enter = get(async || Redirect::temporary("/console/"));
    let mut routes = Router::new().route("/", enter.clone()).route("/console", enter);
    for &(name, kind, text) in FILES {
        let headers = [
            (header::CONTENT_TYPE, kind),
            (header::CONTENT_SECURITY_POLICY, POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        routes = routes.route(&format!("/console/{name}"), get(async move || (headers, text)));
    }
    routes
}
