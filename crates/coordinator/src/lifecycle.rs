//! Going through the buckets that have lifecycle rules. Every coordinator does, since a removal that is
//! repeated does nothing.

use std::time::Duration;

use futures::FutureExt;
use ledger::{Due, Lifecycle, Prefetch, Result, STRIPES_AT_ONCE, first_with};
use protocol::catalog::DeleteObjects;
use tokio::time::{Instant, sleep};

use crate::{Coordinator, idempotency::answer};

/// Rules count in days, so passes take a small share of the time, within these bounds.
const REST_FACTOR: u32 = 50;
const SHORTEST_REST: Duration = Duration::from_secs(10);
const LONGEST_REST: Duration = Duration::from_secs(6 * 3600);

/// A removal may take a round trip of its own, and uploads wait for the lock.
const VERSIONS_AT_ONCE: usize = 32;

/// The nodes take two heartbeats to vouch, so once serves the batches that follow within this time.
const VOUCHED_FOR: Duration = Duration::from_secs(2);

/// Once through all the buckets.
#[derive(Default)]
struct Pass {
    vouched_at: Option<Instant>,
    /// For the nodes or a gateway, which is no work to rest from.
    waited: Duration,
}

impl Coordinator {
    pub(crate) async fn lifecycle_loop(&self) {
        let mut took = Duration::ZERO;
        loop {
            sleep((REST_FACTOR * took).clamp(SHORTEST_REST, LONGEST_REST)).await;
            let (began, mut bucket, mut pass) = (Instant::now(), String::new(), Pass::default());
            // The reconcile loop logs what is wrong with the ledger.
            while let Ok(now) = self.with_cache(|cache| cache.now())
                && let Ok(Some(next)) = self.ledger.reader().lifecycle_after(&bucket, now).await
            {
                if let Err(why) = answer(self.apply_rules(&next, &mut pass).await) {
                    tracing::warn!(bucket = next.bucket, "lifecycle rules must wait: {why}");
                }
                bucket = next.bucket;
            }
            took = began.elapsed().saturating_sub(pass.waited);
        }
    }

    /// A removal is dated by this machine, unless a gateway has corrected that.
    async fn await_checked_clock(&self, pass: &mut Pass) {
        let began = Instant::now();
        while !self.clock_check.holds() {
            sleep(Duration::from_secs(1)).await;
        }
        pass.waited += began.elapsed();
    }

    /// A ledger that has gone back may lack a lock, or have a rule that has been withdrawn (rule 6).
    async fn check_with_nodes(&self, pass: &mut Pass) -> Result<()> {
        if pass.vouched_at.is_none_or(|it| it.elapsed() > VOUCHED_FOR) {
            let began = Instant::now();
            let vouched = self.await_new_vouching().await;
            pass.waited += began.elapsed();
            vouched?;
            pass.vouched_at = Some(Instant::now());
        }
        Ok(())
    }

    async fn apply_rules(&self, lifecycle: &Lifecycle, pass: &mut Pass) -> Result<()> {
        let (reader, prefetches) =
            (self.ledger.reader(), || Prefetch::bucket_settings(&lifecycle.bucket));
        for prefix in lifecycle.expiring_prefixes() {
            let mut from = Some(vec![]);
            while let Some(first) = from {
                let Due { found, next } = reader.due_objects(lifecycle, &prefix, first).await?;
                for batch in found.chunks(DeleteObjects::MOST_KEYS) {
                    let (bucket, batch) = (lifecycle.bucket.clone(), batch.to_vec());
                    self.await_checked_clock(pass).await;
                    self.check_with_nodes(pass).await?;
                    gently(
                        self.prove(prefetches(), |txn| txn.expire_objects(bucket, batch).boxed()),
                    )
                    .await?;
                }
                from = next;
            }
        }
        let mut from = Some(vec![]);
        while let Some(after) = from {
            let Due { found, next } = reader.due_versions(lifecycle, after).await?;
            for batch in found.chunks(VERSIONS_AT_ONCE) {
                let (bucket, batch) = (lifecycle.bucket.clone(), batch.to_vec());
                self.await_checked_clock(pass).await;
                self.check_with_nodes(pass).await?;
                gently(self.prove(prefetches(), |txn| txn.expire_versions(bucket, batch).boxed()))
                    .await?;
            }
            from = next;
        }
        from = Some(vec![]);
        while let Some(after) = from {
            let Due { mut found, next } = reader.due_uploads(lifecycle, after).await?;
            while !found.is_empty() {
                let batch = first_with(STRIPES_AT_ONCE, found.iter().copied());
                found.drain(..batch.len());
                let bucket = lifecycle.bucket.clone();
                self.check_with_nodes(pass).await?;
                gently(self.prove(prefetches(), |txn| txn.expire_uploads(bucket, batch).boxed()))
                    .await?;
            }
            from = next;
        }
        Ok(())
    }
}

/// Leaves uploads the lock for most of the time.
async fn gently(transaction: impl Future<Output = Result<()>>) -> Result<()> {
    let began = Instant::now();
    transaction.await?;
    sleep(2 * began.elapsed()).await;
    Ok(())
}
