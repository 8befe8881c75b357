//! Telling a request that is slow from one that has stalled, or whose gateway has gone.

use std::{
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Error, Result};
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

/// An upload may rightly take hours, so requests have no time limit. Instead the
/// gateway is asked this often whether it is still there,
pub const PROBE_EVERY: Duration = Duration::from_secs(2);
/// and given this long to say so.
pub const PROBE_WITHIN: Duration = Duration::from_secs(8);

/// Behind a load balancer another gateway may answer the probes, so a request is also given up
/// once none of its bytes has moved for this long. A sound gateway refuses well before that.
const STALLED_AFTER: Duration = Duration::from_secs(60);

/// In bytes a second.
const SLOWEST_LINE: u64 = 10_000;

/// Of one piece of work.
#[derive(Clone, Default)]
pub struct Progress {
    work: Arc<Mutex<Work>>,
    line: Arc<Line>,
}

/// Its times are added up by the probes. A clock would also count the time for which this process
/// was suspended.
#[derive(Default)]
struct Work {
    age: Duration,
    /// Its age when bytes last moved.
    moved: Duration,
    /// And when the ledger was last found to be away.
    excused: Duration,
    sent: u64,
}

/// What all the work at one address has shown of the way there.
#[derive(Default)]
struct Line {
    /// An upload has stalled. Perhaps a near proxy takes a body at once and passes it on slowly.
    may_buffer: AtomicBool,
    /// A probe was late while bytes moved. So it waits behind those, and its failure says nothing.
    is_crowded: AtomicBool,
}

impl Progress {
    pub fn for_new_work(&self) -> Progress {
        Progress { work: Arc::default(), line: self.line.clone() }
    }

    /// Work that receives a long body must call this as it goes,
    pub fn note(&self) {
        self.note_sent(0);
    }

    /// and work that sends one, this.
    pub fn note_sent(&self, bytes: u64) {
        let mut work = self.work.lock();
        (work.moved, work.sent) = (work.age, work.sent + bytes);
    }

    pub fn was_sending_for_long(&self) -> bool {
        let work = self.work.lock();
        work.sent > 0 && work.moved >= PROBE_EVERY
    }

    /// Whether it has sent bytes, and is on its way to a stall that an outage might excuse.
    pub fn may_await_ledger(&self, patience: Duration) -> bool {
        let work = self.work.lock();
        work.sent > 0 && (STALLED_AFTER / 4..patience).contains(&(work.age - work.moved))
    }

    pub fn excuse(&self) {
        let mut work = self.work.lock();
        work.excused = work.age;
    }

    /// Ends once the work should be given up: with a probe's failure, or with `None` for a stall.
    pub async fn watch<T, F: Future<Output = Result<T>>>(
        &self,
        probe: impl Fn() -> F,
    ) -> Option<Error> {
        loop {
            sleep(PROBE_EVERY).await;
            self.work.lock().age += PROBE_EVERY;
            let (asked, mut probe) = (self.work.lock().age, pin!(probe()));
            let answer = loop {
                match timeout(PROBE_EVERY, &mut probe).await {
                    Ok(answer) => break answer,
                    Err(_) => self.work.lock().age += PROBE_EVERY,
                }
            };
            let Work { age, moved, excused, sent } = *self.work.lock();
            let is_crowded = self.line.is_crowded.fetch_or(moved > asked, Relaxed) || moved > asked;
            if answer.is_err() && !is_crowded {
                return answer.err();
            }
            let buffered = if self.line.may_buffer.load(Relaxed) { sent } else { 0 };
            if age - moved.max(excused)
                > STALLED_AFTER + Duration::from_secs(buffered / SLOWEST_LINE)
            {
                self.line.may_buffer.fetch_or(sent > 0, Relaxed);
                return None;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;
    use tokio::time::Instant;

    use super::*;

    /// The seconds after which work is given up that sends so much each second, for so long.
    async fn patience(line: &Progress, bytes: u64, seconds: u64, are_probes_answered: bool) -> u64 {
        let (work, began) = (line.for_new_work(), Instant::now());
        let probe = || async move {
            if !are_probes_answered {
                sleep(PROBE_WITHIN).await;
                return Err(anyhow!("no answer"));
            }
            Ok(())
        };
        let send = async {
            for _ in 0..seconds {
                work.note_sent(bytes);
                sleep(Duration::from_secs(1)).await;
            }
        };
        tokio::select! {
            _ = work.watch(probe) => {}
            () = async { send.await; std::future::pending().await } => {}
        }
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_body_that_waits_for_the_ledger_has_not_stalled_until_its_patience_is_over() {
        for (outage, patience, given_up_at) in
            [(0, 600, 62), (120, 600, 180), (9000, 600, 660), (120, 0, 62)]
        {
            let (work, began) = (Progress::default(), Instant::now());
            work.note_sent(1000);
            let probe = || async {
                if work.may_await_ledger(Duration::from_secs(patience))
                    && began.elapsed().as_secs() < outage
                {
                    work.excuse();
                }
                Ok(())
            };
            assert!(work.watch(probe).await.is_none());
            assert_eq!(began.elapsed().as_secs(), given_up_at);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_upload_that_has_stalled_once_gets_the_time_that_a_proxy_could_take_to_pass_it_on() {
        let line = Progress::default();
        for (sent, seconds) in [(0, 62), (23_000_000, 62), (23_000_000, 2362), (0, 62)] {
            assert_eq!(patience(&line, sent, 1, true).await, seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_probe_that_waits_behind_an_uploads_own_bytes_does_not_end_it() {
        assert_eq!(patience(&Progress::default(), 250_000, 1, false).await, 10);
        let seconds = patience(&Progress::default(), 250_000, 100, false).await;
        assert!((160..=180).contains(&seconds), "{seconds}");
    }
}
