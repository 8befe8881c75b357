//! When a node begins its work after a switch. `journal/change-at-scale.md` has the measurements.
//!
//! All nodes hear of a switch within a heartbeat, and no rate paces their first steps. Together they
//! would take all of the coordinators' processors, and of any machine that they share.

use std::time::Duration;

use parking_lot::Mutex;
use protocol::fleet::Pace;
use tokio::time::{Instant, sleep_until};

#[derive(Default)]
pub struct Stagger(Mutex<Option<Spread>>);

#[derive(Clone, Copy)]
struct Spread {
    from: Instant,
    over: Duration,
    /// This node's random place in that time, from 0 to 1.
    place: f64,
}

impl Stagger {
    /// On hearing of a switch, where a volume has so many holders.
    pub fn begin(&self, holders: usize, time_left: Duration) {
        let over = Pace::stagger(holders, time_left);
        *self.0.lock() = Some(Spread { from: Instant::now(), over, place: rand::random() });
    }

    /// Before it reads anything back.
    pub async fn wait(&self) {
        self.wait_for(|spread| spread.place).await;
    }

    /// Whether that wait is over.
    pub fn is_over(&self) -> bool {
        self.0.lock().is_none_or(|it| it.from.elapsed() >= it.over.mul_f64(it.place))
    }

    /// Before it heals the nth of its volumes. The earlier ones keep the repair rate busy meanwhile.
    pub async fn wait_for_volume(&self, nth: usize, volumes: usize) {
        self.wait_for(|_| nth as f64 / volumes as f64).await;
    }

    async fn wait_for(&self, place: impl FnOnce(Spread) -> f64) {
        let until = self.0.lock().map(|it| it.from + it.over.mul_f64(place(it)));
        if let Some(until) = until.filter(|&it| it > Instant::now()) {
            sleep_until(until).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_large_fleet_spreads_its_start_over_time_that_the_change_can_spare() {
        for (holders, seconds_left, longest_ms) in
            [(1000, 400, 8000), (1000, 16, 2000), (10, 400, 80)]
        {
            let wait = async |_| {
                let (stagger, began) = (Stagger::default(), Instant::now());
                stagger.begin(holders, Duration::from_secs(seconds_left));
                stagger.wait().await;
                began.elapsed().as_millis()
            };
            let waits = join_all((0..1000).map(wait)).await;
            assert!(waits.iter().all(|&it| it <= longest_ms));
            let early = waits.iter().filter(|&&it| it <= longest_ms / 2).count();
            assert!((350..650).contains(&early), "{early}");
        }
    }
}
