//! A gateway's Prometheus metrics.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::Method,
    middleware::Next,
    response::Response,
};
use client::{Client, LeaseEvent::*, Service, Transfer};
use prometheus_client::{
    metrics::{
        counter::Counter,
        family::Family,
        histogram::{Histogram, exponential_buckets},
    },
    registry::Registry,
};
use protocol::Bottleneck;
use telemetry::{RefusedUploads, Sink};
use tokio::time::Instant;

use crate::{Gateway, Via, traffic::Traffic};

type Labels = [(&'static str, String); 2];

pub struct Meters {
    pub uploaded: Counter,
    pub downloaded: Counter,
    pub refused_uploads: RefusedUploads,
    pub sign_ins: Family<[(&'static str, &'static str); 1], Counter>,
    pub traffic: Traffic,
    requests: Family<Labels, Histogram, fn() -> Histogram>,
}

impl Default for Meters {
    fn default() -> Meters {
        Meters {
            uploaded: Counter::default(),
            downloaded: Counter::default(),
            refused_uploads: RefusedUploads::default(),
            sign_ins: Family::default(),
            traffic: Traffic::default(),
            requests: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.001, 2.0, 16))
            }),
        }
    }
}

impl Gateway {
    pub fn register(self: &Arc<Self>, registry: &mut Registry) {
        let Meters { uploaded, downloaded, requests, .. } = &self.meters;
        registry.register("uploaded_bytes", "Of blobs that were certified", uploaded.clone());
        registry.register("downloaded_bytes", "Of blobs that were asked for", downloaded.clone());
        registry.register("request_seconds", "Until the answer began", requests.clone());
        let help = "Through the issuer: admitted, refused, or failed for want of an answer";
        registry.register("sign_ins", help, self.meters.sign_ins.clone());
        self.meters.refused_uploads.register(registry);
        let help = "Lines of the access log that could not be written";
        registry.register("access_log_dropped_lines", help, self.access_log.dropped.clone());
        self.reads.register(registry);
        let client = self.client.clone();
        telemetry::register(registry, &self.network, move |sink| {
            let ready = |service| u8::from(client.check_ready(service).is_ok()).into();
            sink.gauge("ready", "Whether it can save uploads", ready(Service::Uploads));
            sink.gauge("ready_for_reads", "Whether it can serve reads", ready(Service::Reads));
            let help = "Times that a stripe was found to have changed in this machine's memory";
            sink.counter("memory_faults", help, client.memory_faults());
            let help = "Stripes that the nodes have acknowledged, and that await the ledger";
            sink.gauge("uncertified_stripes", help, client.uncertified_stripes() as f64);
            let help = "Stripes that had to be sent again before they were certified";
            sink.counter("stripes_read_back", help, client.stripes_read_back());
            let help = "Times that a node was given slivers that it had missed";
            sink.counter("redeliveries", help, client.redeliveries());
            report_admission(&client, sink);
            for (name, help, event) in [
                ("read_lease_hits", "Checks of the ledger that took only a lease's nodes", Used),
                ("read_lease_misses", "Those that found no lease, and asked all the nodes", Missed),
                ("read_lease_renewals", "Leases that this gateway has renewed", Renewed),
                ("read_lease_waits", "Writes that a lease's nodes have held up", Awaited),
            ] {
                sink.counter(name, help, client.count_of(event));
            }
        });
    }
}

fn report_admission(client: &Client, sink: &mut Sink) {
    let pressures = Transfer::ALL.map(|it| (("transfer", it.label()), client.pressure(it)));
    let limits = pressures.iter().map(|(label, it)| ([*label], it.limit_bytes as f64));
    sink.gauges("admission_limit_bytes", "Work that may be under way at once", limits);
    let delays = pressures.iter().map(|(label, it)| ([*label], it.delay.as_secs_f64()));
    sink.gauges("admission_delay_seconds", "What work has lately taken, once begun", delays);
    let shedding = pressures.iter().flat_map(|(label, it)| {
        Bottleneck::ALL.map(|at| {
            ([*label, ("bottleneck", at.label())], u8::from(it.shedding == Some(at)).into())
        })
    });
    sink.gauges(
        "shedding",
        "Whether it has refused transfers for overload in the last 10 s",
        shedding,
    );
}

pub async fn observe(State(gateway): Via, request: Request, next: Next) -> Response {
    let path: Vec<_> = request.uri().path().split('/').skip(2).collect();
    let (kind, transfer) = match (request.method(), &path[..]) {
        (&Method::PUT, ["blobs"] | ["blobs", _] | ["uploads", ..] | ["buckets", _, "object"]) => {
            ("upload", Some(Transfer::Upload))
        }
        (&Method::GET, ["blobs", _]) => ("read", Some(Transfer::Read)),
        _ => ("other", None),
    };
    time(&gateway, kind, transfer, request, next).await
}

pub async fn observe_s3(State(gateway): Via, request: Request, next: Next) -> Response {
    let has_key = gateway.s3_domains.names_object(request.uri(), request.headers());
    let transfer = match *request.method() {
        Method::PUT if has_key => Some(Transfer::Upload),
        Method::GET if has_key => Some(Transfer::Read),
        _ if s3::is_form(request.method(), request.headers()) => Some(Transfer::Upload),
        _ => None,
    };
    time(&gateway, "s3", transfer, request, next).await
}

async fn time(
    gateway: &Gateway,
    kind: &str,
    transfer: Option<Transfer>,
    request: Request,
    next: Next,
) -> Response {
    let began = Instant::now();
    let response = next.run(request).await;
    let (status, took) = (response.status(), began.elapsed());
    let labels = [("kind", kind.into()), ("status", status.as_str().into())];
    gateway.meters.requests.get_or_create(&labels).observe(took.as_secs_f64());
    if let Some(transfer) = transfer.filter(|_| !status.is_client_error()) {
        gateway.meters.traffic.note(transfer, (!status.is_server_error()).then_some(took));
    }
    response
}
