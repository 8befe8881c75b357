//! This gateway's recent uploads and reads, for the console's charts. It forgets them when it
//! stops; Prometheus is the place for a whole fleet's, and for longer.

use std::{collections::VecDeque, time::Duration};

use axum::Json;
use client::Transfer;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::Instant;
use utoipa::ToSchema;

use crate::auth::Observer;

const SLOTS: u64 = 120;

/// The seconds in a slot, for windows of four minutes, two hours and two days.
const STEPS: [u64; 3] = [2, 60, 1440];

/// Latencies are counted in classes a quarter of a doubling wide, from 1 ms to over four hours.
const CLASSES: usize = 96;
const CLASSES_PER_DOUBLING: f64 = 4.0;

#[derive(Clone, Copy)]
struct Tally {
    latencies: [u32; CLASSES],
    refused: u32,
}

const NOTHING: [Tally; 2] = [Tally { latencies: [0; CLASSES], refused: 0 }; 2];

/// The slots in which anything happened, with their numbers, oldest first.
type Ring = VecDeque<(u64, [Tally; 2])>;

pub struct Traffic {
    started: Instant,
    rings: Mutex<[Ring; STEPS.len()]>,
}

/// The slots that have ended, oldest first.
#[derive(Serialize, ToSchema)]
pub struct Window {
    step_seconds: u64,
    ended_seconds_ago: f64,
    uploads: Vec<Sample>,
    reads: Vec<Sample>,
}

/// Latency runs until the answer begins: an upload's certificate, or a read's first bytes.
#[derive(Serialize, ToSchema)]
pub struct Sample {
    served: u32,
    refused: u32,
    p50_seconds: Option<f64>,
    p99_seconds: Option<f64>,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic { started: Instant::now(), rings: Mutex::default() }
    }
}

impl Traffic {
    /// A transfer that was refused has no latency.
    pub fn note(&self, transfer: Transfer, latency: Option<Duration>) {
        let mut rings = self.rings.lock();
        let now = self.started.elapsed().as_secs();
        for (ring, step) in rings.iter_mut().zip(STEPS) {
            if ring.back().is_none_or(|(slot, _)| *slot < now / step) {
                ring.retain(|(slot, _)| slot + SLOTS >= now / step);
                ring.push_back((now / step, NOTHING));
            }
            let tally = &mut ring.back_mut().expect("just made").1[transfer as usize];
            match latency {
                Some(latency) => tally.latencies[class_of(latency)] += 1,
                None => tally.refused += 1,
            }
        }
    }

    fn windows(&self) -> Vec<Window> {
        let (rings, now) = (self.rings.lock(), self.started.elapsed());
        let window = |(ring, step): (&Ring, u64)| {
            let current = now.as_secs() / step;
            let samples = |transfer: Transfer| {
                let sample = |slot| {
                    let found = ring.binary_search_by_key(&slot, |(slot, _)| *slot);
                    found.map_or(&NOTHING, |at| &ring[at].1)[transfer as usize].sample()
                };
                (current.saturating_sub(SLOTS)..current).map(sample).collect()
            };
            Window {
                step_seconds: step,
                ended_seconds_ago: now.as_secs_f64() - (current * step) as f64,
                uploads: samples(Transfer::Upload),
                reads: samples(Transfer::Read),
            }
        };
        rings.iter().zip(STEPS).map(window).collect()
    }
}

fn class_of(latency: Duration) -> usize {
    let class = (1e3 * latency.as_secs_f64()).log2() * CLASSES_PER_DOUBLING;
    (class.round() as usize).min(CLASSES - 1)
}

impl Tally {
    fn sample(&self) -> Sample {
        let served = self.latencies.iter().sum();
        let quantile = |share: f64| {
            let (rank, mut seen) = ((share * f64::from(served)).max(1.0), 0);
            let class = self.latencies.iter().position(|count| {
                seen += count;
                f64::from(seen) >= rank
            });
            class.map(|class| (class as f64 / CLASSES_PER_DOUBLING).exp2() / 1e3)
        };
        let (p50_seconds, p99_seconds) = (quantile(0.5), quantile(0.99));
        Sample { served, refused: self.refused, p50_seconds, p99_seconds }
    }
}

/// See this gateway's recent uploads and reads
#[utoipa::path(get, path = "/v1/traffic", responses((status = 200, body = [Window])))]
pub async fn traffic(observer: Observer) -> Json<Vec<Window>> {
    let gateway = observer.any_scope();
    Json(gateway.meters.traffic.windows())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slot_gives_its_quantiles_and_then_leaves_the_window() {
        let traffic = Traffic::default();
        for millis in 1..=100 {
            traffic.note(Transfer::Read, Some(Duration::from_millis(10 * millis)));
        }
        traffic.note(Transfer::Upload, None);
        tokio::time::advance(Duration::from_secs(600)).await;
        traffic.note(Transfer::Read, None);

        let [minutes, hours, _] = &traffic.windows()[..] else { panic!() };
        assert!(minutes.reads.len() == 120 && minutes.reads.iter().all(|s| s.served == 0));
        let (reads, uploads) = (&hours.reads[0], &hours.uploads[0]);
        assert_eq!((reads.served, uploads.refused, uploads.p50_seconds), (100, 1, None));
        assert_eq!((reads.p50_seconds, reads.p99_seconds), (Some(0.512), Some(1.024)));
        assert_eq!(traffic.rings.lock()[0].len(), 1);
    }
}
