//! A budget of bytes a second, spent in the order asked.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep},
};

/// Unused time that anybody can make up for.
const BURST: Duration = Duration::from_millis(100);

/// The longest that a new rate goes unnoticed.
const STEP: Duration = Duration::from_millis(400);

/// Neither the disk nor an editor notices a batch of this size.
pub const LARGEST_BATCH: usize = 4 << 20;

/// A batch ends with the sliver or the stripe that takes it past this.
const FULL_BATCH: usize = 3 << 20;

pub struct Throttle {
    rate: AtomicU64,
    /// The budget has been spent up to this moment.
    spent_until: Mutex<Instant>,
}

impl Throttle {
    /// Lets nothing through until it is given a rate.
    pub fn new() -> Throttle {
        Throttle { rate: AtomicU64::new(1), spent_until: Mutex::new(Instant::now()) }
    }

    pub fn rate(&self) -> u64 {
        self.rate.load(Relaxed)
    }

    pub fn set_rate(&self, bytes_per_second: u64) {
        self.rate.store(bytes_per_second.max(1), Relaxed);
    }

    /// A fraction of a second's worth: enough to be efficient, and little enough that neither the
    /// disk nor an editor notices it.
    pub fn batch_bytes(&self) -> usize {
        (self.rate() as usize / 16).clamp(1, FULL_BATCH)
    }

    /// As much as one wait for the rate limit allows, up to the largest batch.
    pub fn step_bytes(&self) -> usize {
        ((self.rate() as f64 * STEP.as_secs_f64()) as usize).clamp(1, LARGEST_BATCH)
    }

    /// Waits until these bytes are paid for.
    pub async fn take(&self, bytes: usize) {
        self.take_saved(bytes, BURST).await;
    }

    /// The same, for a caller who may make up for this much unused time.
    pub async fn take_saved(&self, bytes: usize, saved: Duration) {
        let mut spent_until = self.spent_until.lock().await;
        *spent_until = (*spent_until).max(Instant::now() - saved.max(BURST));
        let mut remaining = bytes as f64;
        while remaining >= 1.0 {
            let rate = self.rate() as f64;
            let step = remaining.min(rate * STEP.as_secs_f64());
            remaining -= step;
            *spent_until += Duration::from_secs_f64(step / rate);
            if let Some(wait) = spent_until.checked_duration_since(Instant::now()) {
                sleep(wait).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn it_keeps_to_the_rate_however_long_it_was_idle() {
        let throttle = Throttle::new();
        throttle.set_rate(1000);
        sleep(Duration::from_secs(60)).await;
        let began = Instant::now();
        futures::future::join_all((0..100).map(|_| throttle.take(50))).await;
        assert_eq!(began.elapsed().as_millis() / 100, 49);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_rate_reaches_those_already_waiting() {
        let (throttle, began) = (Throttle::new(), Instant::now());
        throttle.set_rate(10);
        let hurry = async {
            sleep(Duration::from_secs(1)).await;
            throttle.set_rate(1_000_000);
        };
        tokio::join!(throttle.take(1_000_000), hurry);
        assert_eq!(began.elapsed().as_secs_f64().round(), 2.0);
    }
}
