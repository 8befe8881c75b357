//! Telling a slow reader from a gateway that is too busy to send to it.
//!
//! Both leave a frame waiting. A slow reader should make way for others, but if a busy gateway took all
//! its readers for slow it would let ever more in (`journal/bugs/read-flood.md`).

use std::time::Duration;

use tokio::{task::yield_now, time::Instant};

/// A frame waits for a processor about so many times on its way from a download to its socket.
const TURNS_PER_FRAME: u32 = 3;

/// A shorter wait is not worth a look at its cause.
const NOTICEABLE: Duration = Duration::from_millis(1);

/// The time that one piece has taken to send.
pub struct ReaderClock {
    began: Instant,
    gateways: Duration,
}

impl ReaderClock {
    pub fn start() -> ReaderClock {
        ReaderClock { began: Instant::now(), gateways: Duration::ZERO }
    }

    pub fn for_gateway(&self) -> Duration {
        self.gateways.min(self.began.elapsed())
    }

    pub fn for_reader(&self) -> Duration {
        self.began.elapsed().saturating_sub(self.gateways)
    }

    /// For work that is not the reader's fault.
    pub fn time_gateway<T>(&mut self, work: impl FnOnce() -> T) -> T {
        let (began, outcome) = (Instant::now(), work());
        self.gateways += began.elapsed();
        outcome
    }

    /// Afterwards it goes to the back of the queue for a processor, to see how long that is.
    pub async fn await_reader<T>(&mut self, room: impl Future<Output = T>) -> T {
        self.await_then_sample(room, yield_now()).await
    }

    pub async fn await_then_sample<T>(
        &mut self,
        room: impl Future<Output = T>,
        turn: impl Future,
    ) -> T {
        let (began, outcome) = (Instant::now(), room.await);
        if began.elapsed() > NOTICEABLE {
            let yielded = Instant::now();
            turn.await;
            self.gateways += (1 + TURNS_PER_FRAME) * yielded.elapsed();
        }
        outcome
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn only_a_wait_that_the_queue_for_a_processor_does_not_explain_is_the_readers() {
        for (why, (wait, turn), expected) in [
            ("a slow reader", (100, 0), [1000, 0]),
            ("a starved gateway", (60, 20), [0, 800]),
            ("both", (100, 10), [700, 400]),
        ] {
            let (mut clock, ms) = (ReaderClock::start(), Duration::from_millis);
            for _ in 0..10 {
                clock.await_then_sample(sleep(ms(wait)), async { sleep(ms(turn)).await }).await;
            }
            assert_eq!([clock.for_reader(), clock.for_gateway()], expected.map(ms), "{why}");
        }
    }
}
