//! Recording reads, for which no request waits: a thread writes them to the spool, and a loop has the ledger
//! store whichever of the spool's batches it lacks.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
        mpsc::{Receiver, RecvTimeoutError, SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use client::{Client, Error, Result};
use prometheus_client::{
    metrics::{counter::Counter, gauge::Gauge},
    registry::Registry,
};
use protocol::{
    BatchId, Cause, ClusterId, ClusterVersion, Secrets,
    reads::{HasReads, Read, SaveReads},
};
use tokio::{
    sync::{Mutex, oneshot},
    time::{Instant, sleep, timeout},
};

use super::{
    line_keys::LineKeys,
    spool::{MOST_BYTES, Spool},
};

/// Reads that may wait for the disk: ten seconds of the busiest gateway's.
const QUEUED: usize = 50_000;

/// A loss of power takes the reads of this long.
const SYNC_EVERY: Duration = Duration::from_secs(1);

/// The loss of the machine takes those of this long, and another gateway's search lacks them.
const SAVE_EVERY: Duration = Duration::from_secs(30);

/// A ledger can be rebuilt from a backup of up to 30 days.
const KEPT_FOR: Duration = Duration::from_secs(35 * 24 * 3600);

const DISK_ANSWERS_WITHIN: Duration = Duration::from_secs(10);

type Job = Box<dyn FnOnce(&mut Spool) + Send>;

pub struct Recorder {
    gateway: String,
    /// Each cluster has a spool of its own, since a folder may outlast its cluster.
    jobs: SyncSender<(ClusterId, Job)>,
    /// Since the last read that was queued.
    unqueued: Arc<AtomicU64>,
    saving: Mutex<()>,
    missed: Counter,
    disk_failures: Counter,
    failed_saves: Gauge,
}

impl Recorder {
    pub fn start(gateway: String, folder: PathBuf, secrets: &Secrets) -> io::Result<Recorder> {
        let (jobs, queue) = sync_channel(QUEUED);
        let (unqueued, saving, missed, disk_failures, failed_saves) = Default::default();
        let (keys, failures) = (LineKeys::new(secrets), Counter::clone(&disk_failures));
        thread::Builder::new()
            .name("reads".into())
            .spawn(|| work(folder, keys, queue, failures))?;
        Ok(Recorder { gateway, jobs, unqueued, saving, missed, disk_failures, failed_saves })
    }

    pub fn register(&self, registry: &mut Registry) {
        let help = "Reads that were left out of the record, because the disk was too slow";
        registry.register("reads_missed", help, self.missed.clone());
        let help = "Times that the record of reads could not be kept on this gateway's disk";
        registry.register("reads_disk_failures", help, self.disk_failures.clone());
        let help = "Tries in a row, 30 s apart, that have failed to save the record of reads";
        registry.register("reads_failed_saves", help, self.failed_saves.clone());
    }

    pub fn record(&self, cluster: ClusterId, read: Read) {
        let unqueued = self.unqueued.clone();
        let job = move |spool: &mut Spool| spool.add(read, unqueued.swap(0, Relaxed));
        if self.jobs.try_send((cluster, Box::new(job))).is_err() {
            self.unqueued.fetch_add(1, Relaxed);
            self.missed.inc();
        }
    }

    async fn with_spool<T: Send + 'static>(
        &self,
        cluster: ClusterId,
        job: impl FnOnce(&mut Spool) -> T + Send + 'static,
    ) -> Result<T> {
        let (tell, outcome) = oneshot::channel();
        self.jobs.try_send((cluster, Box::new(|spool| _ = tell.send(job(spool))))).ok();
        let outcome = timeout(DISK_ANSWERS_WITHIN, outcome).await.ok().and_then(|it| it.ok());
        outcome.ok_or_else(|| Error::unavailable(Cause::Other, "the gateway's disk is too slow"))
    }

    pub async fn keep_saving(&self, client: &Client) {
        loop {
            sleep(SAVE_EVERY).await;
            match self.save(client).await {
                Ok(()) => _ = self.failed_saves.set(0),
                Err(why) => {
                    tracing::warn!("the record of reads must wait: {why}");
                    self.failed_saves.inc();
                }
            }
        }
    }

    /// Has the ledger store every read so far. Until the cluster has version 13 they stay in the spool.
    pub async fn save(&self, client: &Client) -> Result<()> {
        let _turn = self.saving.lock().await;
        // Without a view it has served no read.
        let Ok(fleet) = client.view().map(|it| it.fleet) else { return Ok(()) };
        let close = |spool: &mut Spool| {
            spool.close();
            spool.ids()
        };
        let ids = self.with_spool(fleet.cluster, close).await?;
        let Some(&last) = ids.last().filter(|_| fleet.version >= ClusterVersion::V13) else {
            return Ok(());
        };
        let has = |id| async move { client.call(&HasReads { id }).await };
        for nth in count_saved(&ids, has).await?..ids.len() {
            let id = ids[nth];
            let batch = self.with_spool(fleet.cluster, move |spool| spool.load(id)).await?;
            let (after, follows_a_loss) = match (nth, batch.follows) {
                (0, Some(gone)) if !has(gone).await? => (None, true),
                (0, gone) => (gone, false),
                _ => (Some(ids[nth - 1]), false),
            };
            let batch = batch.for_ledger(self.gateway.clone(), follows_a_loss);
            if !client.call(&SaveReads { id, batch, after }).await? {
                return Err(Error::unavailable(Cause::Coordinator, "the ledger has gone back"));
            }
        }
        let old = client.dates().earliest().checked_sub(KEPT_FOR).unwrap_or(std::time::UNIX_EPOCH);
        self.with_spool(fleet.cluster, move |spool| spool.forget(old.into(), last)).await
    }
}

/// The ledger has these up to some point, which is nearly always at their end, or just before.
async fn count_saved<F: Future<Output = Result<bool>>>(
    ids: &[BatchId],
    has: impl Fn(BatchId) -> F,
) -> Result<usize> {
    let (mut least, mut most, mut step) = (0, ids.len(), 1);
    while least < most {
        let nth = most.saturating_sub(step).max((least + most) / 2);
        match has(ids[nth]).await? {
            true => least = nth + 1,
            false => (most, step) = (nth, step + ids.len() - most),
        }
    }
    Ok(least)
}

fn work(folder: PathBuf, keys: LineKeys, jobs: Receiver<(ClusterId, Job)>, failures: Counter) {
    let (mut current, mut synced) = (None::<(ClusterId, Spool)>, Instant::now());
    loop {
        match jobs.recv_timeout(SYNC_EVERY) {
            Ok((cluster, job)) => {
                current.take_if(|it| it.0 != cluster);
                let open = || {
                    (
                        cluster,
                        Spool::open(folder.join(cluster.to_string()), keys.clone(), MOST_BYTES),
                    )
                };
                job(&mut current.get_or_insert_with(open).1);
            }
            Err(RecvTimeoutError::Timeout) => {}
            Err(RecvTimeoutError::Disconnected) => return,
        }
        if let Some((_, spool)) = current.as_mut().filter(|_| synced.elapsed() >= SYNC_EVERY) {
            spool.sync();
            failures.inc_by(std::mem::take(&mut spool.failures));
            synced = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::FutureExt;
    use protocol::fixity::Date;

    use super::*;

    #[test]
    fn the_end_of_what_is_saved_is_found_in_a_few_calls() {
        let ids = Vec::from_iter((0..1000).map(|it| BatchId::draw(Date(it))));
        for saved in 0..=ids.len() {
            let calls = Cell::new(0);
            let has = |id: BatchId| {
                calls.set(calls.get() + 1);
                std::future::ready(Ok(id.date().0 < saved as u64))
            };
            assert_eq!(count_saved(&ids, has).now_or_never().unwrap().unwrap(), saved);
            assert!(calls.get() <= if saved >= 999 { 2 } else { 22 }, "{saved}");
        }
    }
}
