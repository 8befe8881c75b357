//! Handing the [record of edits](protocol::edits) to the gateways and the nodes.

use std::sync::Arc;

use futures::FutureExt;
use ledger::{Prefetch, Tail, Txn};
use protocol::{
    Epoch, EventCursor, Moment, RpcError,
    edits::{
        CopiedEdits, CopyEdits, CopyUnsaved, FindEdit, FoundEdit, GetUnsaved, RowId, RowPage,
        Unsaved,
    },
    events::{FoundEvents, ListEvents},
    handed_edits::{FindRows, FoundRows},
    ledger_row::LedgerRow,
};

use crate::{Coordinator, catalog::Reply};

/// It covers every edit that had been answered when the transaction began.
fn last_commit(txn: &Txn) -> Moment {
    Moment { commit_number: txn.commit_number(), epoch: txn.fleet().epoch }
}

impl Coordinator {
    pub(crate) async fn find_edit(
        self: Arc<Self>,
        FindEdit { key }: FindEdit,
    ) -> Result<Option<FoundEdit>, RpcError> {
        let prefetches = [Prefetch::answer_to(key)].into_iter().chain(Prefetch::tail()).collect();
        let found = self.ledger.transact(prefetches, move |txn| {
            txn.keep_tail();
            async move { Ok(txn.answer_to::<()>(key).await?.map(|()| last_commit(txn))) }.boxed()
        });
        Ok(found.await?.map(|moment| FoundEdit { moment, unsaved: self.cached_unsaved(moment) }))
    }

    /// What [`Coordinator::unsaved`] would have answered after that commit or a later one, if a
    /// transaction has kept it.
    pub(crate) fn cached_unsaved(&self, since: Moment) -> Option<Unsaved> {
        let rollback_check = self.reconciler.lock().rollback_check;
        let Tail { moment, after, rows } = {
            let cache = self.ledger.cache();
            let tail = cache.tail().filter(|it| it.moment.commit_number >= since.commit_number);
            tail.filter(|_| rollback_check.covers(cache.instance()))?.clone()
        };
        Some(Unsaved { moment, page: self.sign_rows(after, rows).ok()?, has_more: false })
    }

    /// A backup that is only being tried has the nodes' addresses too, and its mark would condemn the
    /// real ledger. So nothing is stored for one that they don't follow.
    pub(crate) async fn unsaved(self: Arc<Self>, _: GetUnsaved) -> Result<Unsaved, RpcError> {
        self.await_current_key().await;
        let found = self.prove(Prefetch::unsaved_edits().into(), |txn| {
            async move { Ok((last_commit(txn), txn.unsaved_edits().await?)) }.boxed()
        });
        let (moment, (saved, rows, has_more)) = found.await?;
        Ok(Unsaved { moment, page: self.sign_rows(saved, rows)?, has_more })
    }

    pub(crate) async fn copy_edits(
        self: Arc<Self>,
        call: CopyEdits,
    ) -> Result<CopiedEdits, RpcError> {
        self.await_current_key().await;
        let rebuilt = self.with_cache(|cache| cache.view().fleet.history.last_rebuild())?;
        let after = if call.rebuilt == rebuilt { call.after } else { RowId::default() };
        let (reader, key) = (self.ledger.reader(), (self.ledger.cache().instance(), rebuilt));
        let select = |after| reader.edits(call.seen, after);
        let (oldest, newest, rows) = self.recent_rows.page(key, after, select).await?;
        // A rebuild knows that such a hold was never answered by no node's having it.
        let instance = self.ledger.cache().instance();
        let is_checked = self.reconciler.lock().rollback_check.covers(instance);
        if !is_checked && rows.iter().any(LedgerRow::has_an_unchecked_hold) {
            return Err(RpcError::unavailable(
                "this coordinator has not yet heard from enough nodes",
            ));
        }
        Ok(CopiedEdits { page: self.sign_rows(after, rows)?, oldest, newest })
    }

    pub(crate) async fn copy_unsaved(
        self: Arc<Self>,
        CopyUnsaved { seen, after }: CopyUnsaved,
    ) -> Result<CopiedEdits, RpcError> {
        let rebuilt = self.with_cache(|cache| cache.view().fleet.history.last_rebuild())?;
        let after = after.max(self.ledger.reader().saved_edit(seen).await?);
        self.copy_edits(CopyEdits { seen, rebuilt, after }).await
    }

    pub(crate) async fn find_rows(
        self: Arc<Self>,
        FindRows { seen, rows }: FindRows,
    ) -> Result<FoundRows, RpcError> {
        if rows.len() > FindRows::MOST {
            return Err(RpcError::invalid("those are too many rows to look for at once"));
        }
        let fleet = self.with_cache(|cache| cache.view().fleet.clone())?;
        let rows = self.ledger.reader().edits_among(seen, rows).await?;
        Ok(FoundRows { rows, rebuilt: fleet.history.last_rebuild(), keys: fleet.keys.clone() })
    }

    pub(crate) async fn list_events(self: Arc<Self>, list: ListEvents) -> Reply<FoundEvents> {
        let ends = self.prove(vec![Prefetch::saved_edit()], |txn| {
            async move { Ok((last_commit(txn), txn.saved_and_newest_edit().await?)) }.boxed()
        });
        let (moment, (saved, newest)) = ends.await?;
        if list.after > Some(EventCursor::end_of(newest)) {
            return Err(RpcError::invalid("this cluster has given out no such cursor"));
        }
        let found = self.ledger.reader().events(moment.commit_number, newest, list).await?;
        // Before the first committee there is nobody to store them.
        let is_unsaved = found.next > EventCursor::end_of(saved) && moment.epoch > Epoch(0);
        Ok(Ok(FoundEvents { unsaved: is_unsaved.then_some(moment), ..found }))
    }

    fn sign_rows(
        &self,
        after: RowId,
        rows: Vec<impl Into<LedgerRow>>,
    ) -> Result<Option<RowPage>, RpcError> {
        if rows.is_empty() {
            return Ok(None);
        }
        let fleet = self.fleet();
        let (key, rebuilt) = (self.current_key(&fleet)?, fleet.history.last_rebuild());
        let rows = Vec::from_iter(rows.into_iter().map(Into::into));
        Ok(RowPage::sign_under(key.as_deref(), &self.notary, fleet.cluster, rebuilt, after, &rows))
    }
}
