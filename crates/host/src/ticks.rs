//! Timers that go off together. Waking a process costs more than most of what it then does, so loops
//! that needn't be exact share their wakings (`journal/cost-of-a-call.md`).

use std::{sync::LazyLock, time::Duration};

use tokio::time::{Instant, sleep_until};

/// Waits until the process's age is a multiple of `period`.
pub async fn next_tick(period: Duration) {
    sleep_until(tick_after(Instant::now(), period)).await;
}

/// Waits for about that long: until the nearest of the process's whole seconds, or of its multiples of
/// a shorter `pause`.
pub async fn sleep_roughly(pause: Duration) {
    let period = pause.min(Duration::from_secs(1));
    sleep_until(tick_after(Instant::now() + pause - period / 2, period)).await;
}

fn tick_after(time: Instant, period: Duration) -> Instant {
    static FIRST: LazyLock<Instant> = LazyLock::new(Instant::now);
    let past = (time - *FIRST).as_nanos() % period.as_nanos().max(1);
    time + period - Duration::from_nanos(past as u64)
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn loops_that_begin_apart_wake_together_and_keep_their_pace() {
        let [quarter, second] = [250, 1000].map(Duration::from_millis);
        next_tick(second).await;
        let began = Instant::now();
        let wakings = async |delay, pause, count| {
            let mut times = vec![];
            sleep(Duration::from_millis(delay)).await;
            for _ in 0..count {
                sleep_roughly(pause).await;
                times.push(began.elapsed().as_millis());
                sleep(Duration::from_millis(7)).await;
            }
            times
        };
        let (often, early, late) = tokio::join!(
            wakings(30, quarter, 4),
            wakings(400, second, 2),
            wakings(600, 2 * second, 2)
        );
        assert_eq!(
            [often, early, late],
            [vec![250, 500, 750, 1000], vec![1000, 2000], vec![3000, 5000]]
        );
    }
}
