//! A gateway's Prometheus metrics.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use tokio::time::Instant;

use crate::{Gateway, Via};

type Labels = [(&'static str, String); 2];

pub struct Meters {
    pub uploaded: Counter,
    pub downloaded: Counter,
    requests: Family<Labels, Histogram, fn() -> Histogram>,
}

impl Default for Meters {
    fn default() -> Meters {
        Meters {
            uploaded: Counter::default(),
            downloaded: Counter::default(),
            requests: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.001, 2.0, 16))
            }),
        }
    }
}

impl Gateway {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let Meters { uploaded, downloaded, requests } = &self.meters;
        registry.register("uploaded_bytes", "Of blobs that were certified", uploaded.clone());
        registry.register("downloaded_bytes", "Of blobs that were asked for", downloaded.clone());
        registry.register("request_seconds", "Until the answer began", requests.clone());
        let client = self.client.clone();
        telemetry::register(registry, &self.network, move |sink| {
            sink.gauge("ready", "Whether it takes uploads", u8::from(client.is_ready()).into());
        });
    }
}

pub async fn observe(State(gateway): Via, request: Request, next: Next) -> Response {
    let kind = match (request.uri().path().starts_with("/v1/blobs"), request.method()) {
        (true, &Method::PUT) => "upload",
        (true, &Method::GET) => "read",
        _ => "other",
    };
    time(&gateway, kind, request, next).await
}

pub async fn observe_s3(State(gateway): Via, request: Request, next: Next) -> Response {
    time(&gateway, "s3", request, next).await
}

async fn time(gateway: &Gateway, kind: &str, request: Request, next: Next) -> Response {
    let began = Instant::now();
    let response = next.run(request).await;
    let labels = [("kind", kind.into()), ("status", response.status().as_str().into())];
    gateway.meters.requests.get_or_create(&labels).observe(began.elapsed().as_secs_f64());
    response
}
