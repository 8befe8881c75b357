//! Slivers of another upload under a live stripe's number, which a ledger that has gone back leaves.
//!
//! A live set has only numbers, so they would pass for the stripe. A rebuild deletes them, and notes
//! that on each disk. One that comes back without the note asks the ledger for every root.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use protocol::{Axis, CommitNumber, RpcError, Slice, Stripe, StripeSet, to_coordinator::Describe};
use tokio::time::sleep;

use crate::{Node, serve::unblock};

/// Few enough that one call keeps no other waiting at the ledger.
const STRIPES_A_CALL: usize = 1024;

const RETRY_PAUSE: Duration = Duration::from_secs(1);

impl Node {
    /// To be called before each heartbeat response is adopted.
    pub(crate) fn doubt_roots(&self, rebuilt: Option<CommitNumber>) {
        let rebuilt = rebuilt.filter(|&it| it != self.store.roots_checked());
        let wanted = rebuilt.map(|it| (it, self.store.roots_doubted()));
        if wanted.is_some() && wanted != *self.unchecked_rebuild.borrow() {
            self.state.lock().unchecked = BTreeSet::from_iter(self.store.slices());
            self.unchecked_rebuild.send_replace(wanted);
        }
    }

    /// Never returns. It begins again if the store has found a sliver that it had lost.
    pub(crate) async fn check_roots(self: &Arc<Self>) {
        let mut wanted = self.unchecked_rebuild.subscribe();
        loop {
            let check = *wanted.borrow_and_update();
            tokio::select! {
                biased;
                _ = wanted.changed() => {}
                _ = self.check_roots_once(check) => {}
            }
        }
    }

    async fn check_roots_once(self: &Arc<Self>, check: Option<(CommitNumber, u64)>) {
        let Some((rebuilt, doubted)) = check else { return std::future::pending().await };
        let slices = self.state.lock().unchecked.clone();
        for slice in slices {
            self.check_stripes(slice, self.stored_on_any_axis(slice)).await;
            self.state.lock().unchecked.remove(&slice);
        }
        self.news.notify_one();
        // If that fails, the next run checks again.
        let store = self.store.clone();
        let record = move || {
            if store.roots_doubted() == doubted
                && store.record_roots_checked(rebuilt).is_ok()
                && store.roots_doubted() != doubted
            {
                store.record_roots_checked(CommitNumber(0)).ok();
            }
        };
        unblock(record).await.ok();
        std::future::pending().await
    }

    /// Never returns. A catch-up reads no disk, and spares the extents in which there may be strays. Their
    /// stripes were certified on n − f other shards, so the slices count as sound meanwhile.
    pub(crate) async fn check_roots_after_a_catch_up(self: &Arc<Self>) {
        // Nothing is deleted before then, and the memo is this ledger's.
        while !self.state.lock().may_delete() {
            sleep(RETRY_PAUSE).await;
        }
        sleep(RETRY_PAUSE).await;
        let (spared, scanned) = {
            let state = self.state.lock();
            (state.spared.clone(), state.rebuilt.unwrap_or_default())
        };
        for slice in self.store.slices().into_iter().filter(|_| self.store.term() > scanned) {
            let suspects = spared.among(slice.volume, &self.stored_on_any_axis(slice));
            self.check_stripes(slice, suspects).await;
        }
        std::future::pending().await
    }

    fn stored_on_any_axis(&self, slice: Slice) -> StripeSet {
        let [primaries, secondaries] = Axis::BOTH.map(|axis| self.store.stored(slice, axis));
        primaries | secondaries
    }

    async fn check_stripes(self: &Arc<Self>, slice: Slice, mut left: StripeSet) {
        while !left.is_empty() {
            let page = StripeSet::from_iter(left.iter().take(STRIPES_A_CALL));
            match self.check_page(slice, &page).await {
                Ok(()) => left -= &page,
                Err(why) => {
                    tracing::debug!("the check of roots has to wait: {why}");
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn check_page(self: &Arc<Self>, slice: Slice, page: &StripeSet) -> Result<(), RpcError> {
        let right = self.coordinators.call(&Describe(slice.volume, page.clone())).await?;
        let strays = self.strays_among(slice, &right).await?;
        // An entry that can't be read is left out, and so would pass.
        if self.disk.condition().reads_fail {
            return Err(RpcError::unavailable("the disk fails reads"));
        }
        if strays.is_empty() {
            return Ok(());
        }
        if !self.state.lock().may_delete() {
            return Err(RpcError::unavailable("the nodes have yet to vouch for the ledger"));
        }
        tracing::warn!(?slice, stripes = strays.len(), "deleting other uploads' slivers");
        self.remove_strays(slice, strays.clone()).await?;
        if let Some(followed) = self.state.lock().volumes.get_mut(&slice.volume) {
            followed.look_again(&strays, &self.lacking());
        }
        self.work_found.notify_one();
        Ok(())
    }

    /// The numbers of these stripes under which the slice has another.
    pub(crate) async fn strays_among(
        self: &Arc<Self>,
        slice: Slice,
        right: &[Stripe],
    ) -> Result<StripeSet, RpcError> {
        let stripes = right.iter().map(|it| it.id.number).collect();
        let held = self.stripes_in(slice, stripes).await?;
        Ok(held.iter().filter(|it| !right.contains(it)).map(|it| it.id.number).collect())
    }

    pub(crate) async fn remove_strays(
        &self,
        slice: Slice,
        strays: StripeSet,
    ) -> Result<(), RpcError> {
        let store = self.store.clone();
        let remove = async move { store.remove(slice, strays).await };
        self.disk.writes.watch(remove).await?.map(drop).map_err(RpcError::unavailable)
    }
}
