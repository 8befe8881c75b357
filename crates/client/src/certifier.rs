//! Taking all uploads' acknowledgements to the ledger, many stripes at a time.
//!
//! Most never come here: an upload that ends soon takes its own along with its commit.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::future::try_join_all;
use parking_lot::Mutex;
use protocol::{
    Ack, Cause, ClusterVersion, NodeId, Shard,
    to_coordinator::{Certify, CertifyMany, RetryReason},
};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep_until},
};

use crate::{Client, Error, MemoryPermit, Result, outage::Patience};

/// Until a stripe is certified nobody heals it, and a switch has it read back.
const CERTIFY_AFTER: Duration = Duration::from_secs(2);

type Verdict = Result<(), RetryReason>;

#[derive(Default)]
pub struct Certifier {
    /// Each holds memory for its acknowledgements, which bounds them.
    waiting: Mutex<VecDeque<Waiting>>,
    changed: Notify,
    /// Stripes that are waiting, or in the call that is under way.
    uncertified: Arc<()>,
    pub read_back: AtomicU64,
}

struct Waiting {
    call: Arc<Certify>,
    due: Instant,
    tell: oneshot::Sender<Result<Verdict>>,
}

impl Certifier {
    /// Has all that are waiting go now.
    pub fn hurry(&self) {
        let now = Instant::now();
        self.waiting.lock().iter_mut().for_each(|it| it.due = now);
        self.changed.notify_one();
    }

    /// Takes the next call's stripes, or says when the first is due.
    fn next(&self, is_late: impl Fn(&Waiting) -> bool) -> Result<Vec<Waiting>, Option<Instant>> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|it| !it.tell.is_closed());
        let count = waiting.len().min(Certify::MOST_AT_ONCE);
        match count == Certify::MOST_AT_ONCE || waiting.iter().any(is_late) {
            true => Ok(waiting.drain(..count).collect()),
            false => Err(waiting.iter().map(|it| it.due).min()),
        }
    }
}

impl Client {
    /// Stripes that the nodes have acknowledged, and that the ledger has yet to answer for.
    pub fn uncertified_stripes(&self) -> usize {
        Arc::strong_count(&self.certifier.uncertified) - 1
    }

    /// How many times a stripe has been read back, to be sent again.
    pub fn stripes_read_back(&self) -> u64 {
        self.certifier.read_back.load(Relaxed)
    }

    /// For one stripe's, from its numbering to its certification.
    pub(crate) async fn memory_for_acks(&self) -> Result<MemoryPermit> {
        /// A small allocation's least, and a waiting task's.
        const LIST: usize = 32;
        const TASK: usize = 4096;
        let (fleet, pool) = (self.view()?.fleet, &self.memory.acknowledged);
        let shards = fleet.code.shards();
        let bytes = fleet.members.len().min(shards) * (size_of::<Ack>() + LIST)
            + shards * size_of::<(Shard, Option<NodeId>)>()
            + TASK;
        match pool.try_take(bytes) {
            Some(permit) => Ok(permit),
            None => {
                self.certifier.hurry();
                pool.take_in_turn(bytes).await
            }
        }
    }

    /// Puts a stripe in line for the ledger's verdict, which is asked for within seconds.
    pub(crate) fn certify(
        &self,
        call: Arc<Certify>,
        at_once: bool,
    ) -> Result<impl Future<Output = Result<Verdict>> + use<>> {
        let (certifier, (tell, told)) = (&self.certifier, oneshot::channel());
        let counted = certifier.uncertified.clone();
        let may_wait = !at_once
            && self.has_version(ClusterVersion::V13)?
            && !self.memory.acknowledged.is_tight();
        let due = Instant::now() + if may_wait { CERTIFY_AFTER } else { Duration::ZERO };
        certifier.waiting.lock().push_back(Waiting { call, due, tell });
        certifier.changed.notify_one();
        Ok(async move {
            let _counted = counted;
            told.await.map_err(|gone| Error::unavailable(Cause::Other, gone))?
        })
    }

    pub(crate) async fn keep_certifying(&self) {
        let certifier = &self.certifier;
        loop {
            let epoch = self.view().map(|view| view.fleet.epoch).unwrap_or_default();
            // The old holders keep it only until the change has finished.
            let is_late = |it: &Waiting| it.due <= Instant::now() || it.call.epoch < epoch;
            match certifier.next(is_late) {
                Ok(stripes) => self.certify_now(stripes).await,
                Err(None) => certifier.changed.notified().await,
                Err(Some(due)) => tokio::select! {
                    biased;
                    () = certifier.changed.notified() => {}
                    () = self.epoch_reaches(epoch.next()) => {}
                    () = sleep_until(due) => {}
                },
            }
        }
    }

    async fn certify_now(&self, stripes: Vec<Waiting>) {
        let call = CertifyMany { stripes: stripes.iter().map(|it| it.call.clone()).collect() };
        let ask = || async {
            if stripes.iter().all(|it| it.tell.is_closed()) {
                return Ok(vec![]);
            }
            match self.has_version(ClusterVersion::V13)? {
                true => self.call_with_retries(&call).await,
                false => {
                    try_join_all(call.stripes.iter().map(|it| self.call_with_retries(&**it))).await
                }
            }
        };
        match Patience::OF_A_BODY.wait(self, ask).await {
            Ok(verdicts) => stripes
                .into_iter()
                .zip(verdicts)
                .for_each(|(it, verdict)| _ = it.tell.send(Ok(verdict))),
            Err(why) => stripes.into_iter().for_each(|it| _ = it.tell.send(Err(why.clone()))),
        }
    }
}
