//! Catching up beside a coordinator, when a failover has lost commits, or a stale copy's mark turns up.

use std::time::Duration;

use anyhow::Result;
use futures::future::BoxFuture;
use ledger::Remains;
use protocol::encoding;
use tokio::time::{Instant, sleep};
use wire::Network;

use super::{NeedsScan, Run, Superseded};
use crate::progress::Progress;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Uploads wait meanwhile. It doubles with each failure, as the pause does.
const FIRST_PATIENCE: Duration = Duration::from_secs(1);
const MOST_PATIENCE: Duration = Duration::from_secs(30);

/// Another's run counts as dead once it has saved nothing new for this long. It may only have been reading,
/// so the next gets twice as long.
const TAKE_OVER_AFTER: Duration = Duration::from_secs(15);

/// The database may be another by then.
const REFUSED_FOR: Duration = Duration::from_secs(10);

/// Never returns. Every coordinator runs it, and the first to save its progress goes on.
pub fn catch_up_after_promotions(
    ledger: String,
    network: Network,
    is_behind_by_a_promotion: impl Fn() -> bool + Send + Sync + 'static,
) -> BoxFuture<'static, ()> {
    Box::pin(async move {
        loop {
            let mut watch = Watch::default();
            while is_behind_by_a_promotion() {
                let outcome = watch.look(&ledger, &network).await;
                let pause = outcome.unwrap_or_else(|why| watch.note_failure(&why));
                sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
            }
            sleep(LOOK_EVERY).await;
        }
    })
}

#[derive(Default)]
struct Watch {
    failures: u32,
    takeovers: u32,
    /// The progress that the ledger had, and since when.
    others: Option<(Vec<u8>, Instant)>,
    /// Names this coordinator's runs in the ledger.
    runner: u64,
    told: String,
}

impl Watch {
    fn patience(&self) -> Duration {
        FIRST_PATIENCE.saturating_mul(1 << self.failures.min(8)).min(MOST_PATIENCE)
    }

    /// Gives the pause before the next look.
    async fn look(&mut self, ledger: &str, network: &Network) -> Result<Duration> {
        let Some(remains) = Remains::open_unattended(ledger).await? else {
            return Ok(FIRST_PATIENCE);
        };
        if remains.progress::<Progress>()?.is_some_and(|it| self.is_anothers(&it)) {
            return Ok(FIRST_PATIENCE);
        }
        self.runner = rand::random_range(1..u64::MAX);
        let tell = |line| tracing::warn!("{line}");
        let (network, patience, began) = (network.clone(), self.patience(), Instant::now());
        let run = Run { network, listed: &[], patience, runner: Some(self.runner), tell: &tell };
        let report = run.catch_up(remains, &mut drop).await?;
        let (rows, took) = (report.caught_up_rows, began.elapsed());
        tracing::warn!(rows, ?took, "the ledger had lost commits in a failover, and has caught up");
        Ok(FIRST_PATIENCE)
    }

    fn is_anothers(&mut self, progress: &Progress) -> bool {
        let saved = encoding::encode(progress);
        self.others.take_if(|(earlier, _)| *earlier != saved);
        let (_, since) = self.others.get_or_insert((saved, Instant::now()));
        if progress.runner == Some(self.runner) {
            return false;
        }
        let is_silent =
            since.elapsed() >= TAKE_OVER_AFTER.saturating_mul(1 << self.takeovers.min(8));
        self.takeovers += u32::from(is_silent);
        !is_silent
    }

    fn note_failure(&mut self, why: &anyhow::Error) -> Duration {
        let is_refused = why.is::<NeedsScan>() || why.is::<Superseded>();
        let text = format!("{why:#}");
        if std::mem::replace(&mut self.told, text.clone()) != text {
            match is_refused {
                true => tracing::error!(
                    "the ledger can't catch up by itself: {text}; see `shardtide ledger rebuild`"
                ),
                false => tracing::warn!("the ledger has yet to catch up: {text}"),
            }
        }
        self.failures += 1;
        self.patience().max(if is_refused { REFUSED_FOR } else { Duration::ZERO })
    }
}
