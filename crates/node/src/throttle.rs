//! A budget of bytes a second, spent in the order asked.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use tokio::{
    sync::Mutex,
    time::{Instant, sleep, sleep_until, timeout},
};

/// Unused time that anybody can make up for.
const BURST: Duration = Duration::from_millis(100);

/// The longest that a new rate goes unnoticed.
const STEP: Duration = Duration::from_millis(400);

/// Neither the disk nor an editor notices a batch of this size.
pub const LARGEST_BATCH: usize = 4 << 20;

/// A batch ends with the sliver or the stripe that takes it past this.
const FULL_BATCH: usize = 3 << 20;

/// What [`Throttle::pay_first`] takes of the rate. The rest keeps every other caller moving.
pub const FIRST_SHARE: f64 = 0.9;

/// That caller goes on so long before it has paid, or its time at the disk would be lost to it.
const FIRST_AHEAD: Duration = Duration::from_secs(2);

pub struct Throttle {
    rate: AtomicU64,
    /// Until then [`FIRST_SHARE`] of the rate has been given away.
    first_until: parking_lot::Mutex<Instant>,
    budget: Mutex<Budget>,
}

struct Budget {
    /// It has been spent up to this moment.
    spent_until: Instant,
    /// The unused time that the last caller could make up for.
    saved: Duration,
    /// Time that has gone unused for longer than that, so that no such caller will miss it.
    spare: Duration,
}

impl Budget {
    fn expire(&mut self) {
        let expired = (Instant::now() - self.saved).saturating_duration_since(self.spent_until);
        self.spent_until += expired;
        self.spare = STEP.min(self.spare + expired);
    }
}

impl Throttle {
    /// Lets nothing through until it is given a rate.
    pub fn new() -> Throttle {
        let budget = Budget { spent_until: Instant::now(), saved: BURST, spare: Duration::ZERO };
        Throttle {
            rate: AtomicU64::new(1),
            first_until: Instant::now().into(),
            budget: Mutex::new(budget),
        }
    }

    pub fn time_for(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.rate().max(1) as f64)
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
        self.step_up_to(LARGEST_BATCH)
    }

    /// The same, up to this many bytes.
    pub fn step_up_to(&self, most: usize) -> usize {
        ((self.rate() as f64 * STEP.as_secs_f64()) as usize).clamp(1, most)
    }

    /// Waits until these bytes are paid for.
    pub async fn take(&self, bytes: usize) {
        self.take_saved(bytes, BURST).await;
    }

    /// The same, for a caller who may make up for this much unused time.
    pub async fn take_saved(&self, bytes: usize, saved: Duration) {
        let mut budget = self.budget.lock().await;
        budget.saved = saved.max(BURST);
        budget.expire();
        let mut remaining = bytes as f64;
        while remaining >= 1.0 {
            let is_second = Instant::now() < *self.first_until.lock();
            let share = if is_second { 1.0 - FIRST_SHARE } else { 1.0 };
            let rate = self.rate() as f64 * share;
            let step = remaining.min(rate * STEP.as_secs_f64());
            remaining -= step;
            budget.spent_until += Duration::from_secs_f64(step / rate);
            if let Some(wait) = budget.spent_until.checked_duration_since(Instant::now()) {
                sleep(wait).await;
            }
        }
    }

    /// Pays with one part in `share` of the rate, and so in pieces. Otherwise, if the rate had fallen
    /// since these bytes were chosen, every other caller could wait behind them for minutes.
    pub async fn take_share(&self, mut bytes: usize, share: u32) {
        while bytes > 0 {
            let rate = self.rate() as f64;
            let piece = bytes.min(self.step_bytes());
            self.take(piece).await;
            sleep(Duration::from_secs_f64(piece as f64 / rate) * (share - 1)).await;
            bytes -= piece;
        }
    }

    /// Pays for as much of a debt as it can, from what the other callers have left unused. If some
    /// is left, it then waits a moment for more. It never keeps those callers waiting.
    pub async fn pay_from_spare(&self, debt: &mut usize) {
        let Ok(mut budget) = timeout(STEP, self.budget.lock()).await else { return };
        budget.expire();
        // Or the same time would be spent twice.
        budget.spare = budget.spare.min(self.first_until.lock().elapsed());
        let rate = self.rate() as f64;
        let paid = ((budget.spare.as_secs_f64() * rate) as usize).min(*debt);
        budget.spare = budget.spare.saturating_sub(Duration::from_secs_f64(paid as f64 / rate));
        drop(budget);
        *debt -= paid;
        if *debt > 0 {
            let needed = Duration::from_secs_f64(*debt as f64 / rate);
            sleep(needed.clamp(STEP / 40, STEP / 2)).await;
        }
    }

    /// Pays a step of a debt, ahead of the other callers. It is for one caller at a time.
    pub async fn pay_first(&self, debt: &mut usize) {
        let paid = (*debt).min(self.step_up_to(usize::MAX));
        let cost = Duration::from_secs_f64(paid as f64 / self.rate() as f64 / FIRST_SHARE);
        let until = Instant::now().max(*self.first_until.lock()) + cost;
        *self.first_until.lock() = until;
        sleep_until(until - FIRST_AHEAD).await;
        *debt -= paid;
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
    async fn the_spare_is_all_that_others_leave_and_costs_them_nothing() {
        // Of every so many milliseconds the others want so many, and may save up for so many.
        for (period, wanted, saved) in [(20, 0, 0), (20, 5, 0), (20, 20, 0), (2000, 1500, 2000)] {
            let throttle = Throttle::new();
            throttle.set_rate(1000);
            let (began, mut debt) = (Instant::now(), 1_000_000);
            let others = async {
                for nth in 1..=100_000 / period {
                    tokio::time::sleep_until(began + Duration::from_millis(nth * period)).await;
                    throttle.take_saved(wanted, Duration::from_millis(saved)).await;
                }
            };
            let spare = async {
                loop {
                    throttle.pay_from_spare(&mut debt).await;
                }
            };
            tokio::select! { () = others => {}, () = spare => {} }
            assert!(began.elapsed() < Duration::from_millis(100_100), "{:?}", began.elapsed());
            let all = 1_000_000 - debt + wanted * (100_000 / period as usize);
            assert!((97_500..=100_100).contains(&all), "{all} with {wanted} in {period}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn paying_first_leaves_the_others_a_tenth_and_keeps_to_the_rate() {
        let (throttle, began) = (Throttle::new(), Instant::now());
        throttle.set_rate(1000);
        let (mut debt, mut taken) = (90_000, 0);
        let others = async {
            loop {
                throttle.take(2500).await;
                taken += 2500;
            }
        };
        let first = async {
            while debt > 0 {
                throttle.pay_first(&mut debt).await;
            }
        };
        tokio::select! { () = others => {}, () = first => {} }
        assert_eq!((began.elapsed() + FIRST_AHEAD).as_secs(), 100);
        assert!((7500..=10_000).contains(&taken), "{taken}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_caller_that_pays_first_loses_no_time_at_the_disk() {
        let (throttle, began) = (Throttle::new(), Instant::now());
        throttle.set_rate(1000);
        let (step, mut bytes) = (throttle.step_bytes(), 0);
        while bytes < 90_000 {
            // The disk is twice as fast as the rate.
            sleep(STEP / 2).await;
            throttle.pay_first(&mut step.clone()).await;
            bytes += step;
        }
        assert!((98..=100).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
    }

    /// The scrub has read what a rate of 50 MB/s allowed it.
    #[tokio::test(start_paused = true)]
    async fn a_share_that_is_paid_after_the_rate_has_fallen_holds_up_nobody() {
        let (throttle, began) = (Throttle::new(), Instant::now());
        throttle.set_rate(20_000);
        let copy = async {
            throttle.take(200_000).await;
            began.elapsed().as_secs()
        };
        assert_eq!(tokio::join!(throttle.take_share(2_000_000, 20), copy).1, 10);
        assert!((1900..2020).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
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
