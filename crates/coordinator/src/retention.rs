//! Deleting what is no longer needed: blobs and versions past their grace, abandoned uploads, and the sessions of
//! gateways that have gone.
//!
//! It has transactions of its own, so that however slow it is, liveness and changes go on.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{Expired, Prefetch, STRIPES_AT_ONCE};
use protocol::{
    catalog::{ChangeRetention, Idempotent, Retention},
    fleet::Settings,
    to_coordinator::FoundBlob,
};
use tokio::time::{Instant, sleep};

use crate::{Coordinator, catalog::Reply};

/// Between passes. Five a second delete 640 small blobs or 140 of the archive's, which takes in 7.
const SHORTEST_PAUSE: Duration = Duration::from_millis(200);

/// A pass that took longer met an outage or a freeze.
const LONGEST_PAUSE: Duration = Duration::from_secs(5);

/// A time of the ledger's whose commits have all been in sight for longer than a gateway trusts a lookup.
/// The age of a row wouldn't show that, since its commit may have been slow.
#[derive(Default)]
struct Horizon {
    settled: Duration,
    /// Later ones, and when each was seen.
    seen: VecDeque<(Instant, Duration)>,
}

impl Horizon {
    /// `committed` is the time of a transaction that has ended.
    fn advance(&mut self, committed: Duration, now: Instant) -> Duration {
        self.seen.push_back((now, committed));
        while let Some((_, time)) =
            self.seen.pop_front_if(|(at, _)| now - *at > FoundBlob::FRESH_FOR)
        {
            self.settled = time;
        }
        self.settled
    }
}

impl Coordinator {
    /// An upgrade gives a cluster a least grace, before any token can shorten the grace through it. It
    /// waits for the nodes, since a restored backup would put this in the place of a later setting.
    pub(crate) async fn adopt_least_grace(&self) -> ledger::Result<()> {
        let (fleet, wanted) = (self.fleet(), *self.least_grace.lock());
        let lacks_it = fleet.settings.least_grace.is_zero();
        if let Some(wanted) = wanted.filter(|_| lacks_it && fleet.founded().is_some()) {
            self.prove(vec![], move |txn| txn.adopt_least_grace(wanted).boxed()).await?;
            *self.least_grace.lock() = None;
        }
        Ok(())
    }

    pub(crate) async fn change_retention(
        self: Arc<Self>,
        call: Idempotent<ChangeRetention>,
    ) -> Reply<Retention> {
        self.adopt_least_grace().await?;
        self.edit(call).await
    }

    pub(crate) async fn retention_loop(&self) {
        let (mut stripes, mut horizon) = (STRIPES_AT_ONCE, Horizon::default());
        loop {
            let settled = horizon.advance(self.liveness().updated, Instant::now());
            let mut took = Duration::ZERO;
            // The reconcile loop logs what is wrong with the ledger.
            if self.adopt_least_grace().await.is_ok()
                && let Ok((expired, session_timeout)) = self.expired(stripes).await
            {
                let began = Instant::now();
                // It may have been too much for one transaction, and would be so every time.
                stripes = match self.delete(expired, session_timeout, settled).await {
                    Ok(()) => (stripes * 2).min(STRIPES_AT_ONCE),
                    Err(_) => stripes.div_ceil(4),
                };
                took = began.elapsed();
            }
            // Uploads get the lock for most of the time, however far away the ledger is.
            sleep((2 * took).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)).await;
        }
    }

    async fn expired(&self, stripes: usize) -> ledger::Result<(Expired, Duration)> {
        let (now, fleet) = self.with_cache(|cache| (cache.now(), cache.view().fleet.clone()))?;
        let timeout = Settings::SESSION_TIMEOUT_FACTOR * fleet.dead_after(now);
        Ok((self.ledger.reader().expired(now, timeout, fleet.code, stripes).await?, timeout))
    }

    async fn delete(
        &self,
        expired: Expired,
        session_timeout: Duration,
        settled: Duration,
    ) -> ledger::Result<()> {
        let Expired { blobs, multiparts, session, hidden_ms, event, answer_ms, abandoned_before } =
            expired;
        let fleet = self.ledger.cache().view().fleet.clone();
        if !fleet.spared.is_empty() && fleet.spared_since < abandoned_before {
            self.prove(vec![Prefetch::retention()], |txn| txn.expire_fragments().boxed()).await?;
        }
        if let Some(session) = session {
            self.prove(Prefetch::to_end(session), move |txn| {
                txn.end_session_if_silent(session, session_timeout).boxed()
            })
            .await?;
        }
        if !blobs.is_empty() {
            self.prove(Prefetch::to_delete(&blobs), move |txn| {
                async move {
                    let blobs = txn.in_grace_before(blobs, settled).await?;
                    txn.delete_blobs(blobs).await
                }
                .boxed()
            })
            .await?;
        }
        if let Some(oldest) = hidden_ms {
            self.prove(vec![Prefetch::retention()], move |txn| txn.forget_hidden(oldest).boxed())
                .await?;
        }
        if let Some(oldest) = event {
            let forget = self.ledger.decide(move |txn| {
                txn.forget_events(oldest);
                Ok(())
            });
            forget.await?;
        }
        if let Some(oldest) = answer_ms {
            self.prove(vec![], move |txn| {
                txn.forget_old_answers(oldest);
                std::future::ready(Ok(())).boxed()
            })
            .await?;
        }
        if !multiparts.is_empty() {
            let prefetches = Prefetch::to_expire(&multiparts);
            self.prove(prefetches, |txn| txn.expire_multiparts(multiparts).boxed()).await?;
        }
        Ok(())
    }
}
