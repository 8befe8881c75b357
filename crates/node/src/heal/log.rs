//! The log's lines about repairs.
//!
//! A volume's first repair in each epoch is always logged, which covers a handoff and a restart.
//! But a node that keeps missing uploads makes several small repairs a second, so of the others
//! one a minute is logged, and the rest are added up.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use protocol::{Epoch, Purpose, Volume};
use tokio::time::Instant;

use super::missing::MissingSet;

const QUIET_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct RepairLog(Mutex<State>);

#[derive(Default)]
struct State {
    /// The epoch of each volume's last repair.
    epochs: BTreeMap<Volume, Epoch>,
    last_logged: Option<Instant>,
    unlogged: Option<Totals>,
}

struct Totals {
    since: Instant,
    repairs: u64,
    copied_bytes: u64,
    rebuilt_bytes: u64,
}

/// The healing of one volume in one epoch, from when it lacks something until it doesn't.
pub struct Repair {
    pub volume: Volume,
    pub epoch: Epoch,
    began: Instant,
    logged: bool,
    copied_bytes: AtomicU64,
    rebuilt_bytes: AtomicU64,
}

impl Repair {
    pub fn bytes(&self) -> u64 {
        self.copied_bytes.load(Relaxed) + self.rebuilt_bytes.load(Relaxed)
    }

    pub fn note_written(&self, purpose: Purpose, bytes: usize) {
        let count = if purpose == Purpose::Copy { &self.copied_bytes } else { &self.rebuilt_bytes };
        count.fetch_add(bytes as u64, Relaxed);
    }
}

impl State {
    /// Whether a repair that begins now gets its own lines.
    fn admit(&mut self, volume: Volume, epoch: Epoch, now: Instant) -> bool {
        let is_first = self.epochs.insert(volume, epoch) != Some(epoch);
        let admitted = is_first || self.last_logged.is_none_or(|last| now >= last + QUIET_FOR);
        if admitted {
            self.last_logged = Some(now);
        }
        admitted
    }
}

impl RepairLog {
    pub fn begin(&self, volume: Volume, epoch: Epoch, missing: &MissingSet) -> Repair {
        let began = Instant::now();
        let logged = self.0.lock().admit(volume, epoch, began);
        if logged {
            let (stripes, slivers) = (missing.stripes().len(), missing.slivers());
            tracing::info!(%volume, %epoch, stripes, slivers, "repair began");
        }
        let (copied_bytes, rebuilt_bytes) = Default::default();
        Repair { volume, epoch, began, logged, copied_bytes, rebuilt_bytes }
    }

    /// `complete` is false if a new epoch has taken over what is left.
    pub fn end(&self, repair: Repair, complete: bool) {
        let Repair { volume, epoch, began, logged, .. } = repair;
        let copied_bytes = repair.copied_bytes.into_inner();
        let rebuilt_bytes = repair.rebuilt_bytes.into_inner();
        if logged || began.elapsed() >= QUIET_FOR {
            let seconds = began.elapsed().as_millis() as f64 / 1e3;
            tracing::info!(
                %volume, %epoch, complete, copied_bytes, rebuilt_bytes, seconds, "repair ended"
            );
            return;
        }
        let mut state = self.0.lock();
        let none = Totals { since: began, repairs: 0, copied_bytes: 0, rebuilt_bytes: 0 };
        let totals = state.unlogged.get_or_insert(none);
        totals.repairs += 1;
        totals.copied_bytes += copied_bytes;
        totals.rebuilt_bytes += rebuilt_bytes;
    }

    /// Logs the totals if they are due. It is called often.
    pub fn summarize(&self) {
        let due = self.0.lock().unlogged.take_if(|totals| totals.since.elapsed() >= QUIET_FOR);
        if let Some(Totals { since, repairs, copied_bytes, rebuilt_bytes }) = due {
            let seconds = since.elapsed().as_secs();
            tracing::info!(
                repairs,
                copied_bytes,
                rebuilt_bytes,
                seconds,
                "made more small repairs"
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_epochs_first_repair_is_logged_and_of_the_rest_one_a_minute() {
        let (mut state, start) = (State::default(), Instant::now());
        for (second, volume, epoch, logged) in [
            (0, 0, 1, true),
            (1, 1, 1, true),
            (2, 0, 1, false),
            (60, 1, 1, false),
            (61, 1, 1, true),
            (62, 0, 1, false),
            (63, 0, 2, true),
            (63, 1, 2, true),
            (64, 1, 2, false),
        ] {
            let now = start + Duration::from_secs(second);
            assert_eq!(state.admit(Volume(volume), Epoch(epoch), now), logged, "at {second}");
        }
    }
}
