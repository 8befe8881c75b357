//! Prometheus metrics. Each role counts in its own terms, and is asked when it is scraped.

#![cfg_attr(not(test), warn(clippy::disallowed_methods, clippy::disallowed_types))]

mod request;

use std::fmt;

use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};
use protocol::Purpose;
pub use request::{Arrival, Fetched, Origin, RefusedUploads, RequestContext};
use wire::Network;

/// Adds a role's metrics to a registry, with those of its network.
pub fn register(
    registry: &mut Registry,
    network: &Network,
    measure: impl Fn(&mut Sink) + Send + Sync + 'static,
) {
    registry.register_collector(Box::new(Role { network: network.clone(), measure }));
}

/// Takes the values of one scrape.
pub struct Sink<'a> {
    encoder: DescriptorEncoder<'a>,
    outcome: fmt::Result,
}

impl Sink<'_> {
    pub fn gauge(&mut self, name: &str, help: &str, value: f64) {
        self.one(name, help, ConstGauge::new(value));
    }

    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.one(name, help, ConstCounter::new(value));
    }

    /// A gauge for each set of labels.
    pub fn gauges<'l, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        series: impl IntoIterator<Item = ([(&'l str, &'l str); N], f64)>,
    ) {
        self.outcome = self.outcome.and_then(|()| {
            let mut family = self.encoder.encode_descriptor(name, help, None, MetricType::Gauge)?;
            series.into_iter().try_for_each(|(labels, value)| {
                ConstGauge::new(value).encode(family.encode_family(&labels)?)
            })
        });
    }

    /// A counter for each purpose.
    pub fn by_purpose(&mut self, name: &str, help: &str, value: impl Fn(Purpose) -> u64) {
        self.counters(name, help, "purpose", Purpose::ALL.map(|it| (it.label(), value(it))));
    }

    /// A counter for each value of a label.
    fn counters<'l>(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        series: impl IntoIterator<Item = (&'l str, u64)>,
    ) {
        self.outcome = self.outcome.and_then(|()| {
            let mut family =
                self.encoder.encode_descriptor(name, help, None, MetricType::Counter)?;
            series.into_iter().try_for_each(|(value, count)| {
                ConstCounter::new(count).encode(family.encode_family(&[(label, value)])?)
            })
        });
    }

    fn one(&mut self, name: &str, help: &str, metric: impl EncodeMetric) {
        self.outcome = self.outcome.and_then(|()| {
            metric.encode(self.encoder.encode_descriptor(name, help, None, metric.metric_type())?)
        });
    }
}

struct Role<F> {
    network: Network,
    measure: F,
}

impl<F> fmt::Debug for Role<F> {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("Role")
    }
}

impl<F: Fn(&mut Sink) + Send + Sync + 'static> Collector for Role<F> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let (mut sink, network) = (Sink { encoder, outcome: Ok(()) }, &self.network);
        sink.by_purpose("network_received_bytes", "From other processes", |p| network.received(p));
        sink.by_purpose("network_sent_bytes", "To other processes", |p| network.sent(p));
        sink.gauge("connections", "Links to other processes", network.connections() as f64);
        let served = network.calls_served();
        let served = served.iter().map(|(kind, count)| (kind.as_str(), *count));
        sink.counters("calls_served", "RPCs from other processes", "kind", served);
        (self.measure)(&mut sink);
        sink.outcome
    }
}
