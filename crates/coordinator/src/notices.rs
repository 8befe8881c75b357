//! The edits that only leave notes of what a client is about to be told (rule 9).

use std::sync::Arc;

use futures::FutureExt;
use ledger::{Prefetch, Result, Txn};
use protocol::catalog::*;

use crate::{
    Coordinator,
    catalog::Reply,
    edit_notes::{EditNotes, Written},
    edits::{Decide, edit_current_version},
    idempotency::Guard,
    tries::Try,
};

impl Coordinator {
    pub(crate) async fn refuse_write(
        self: Arc<Self>,
        call: Idempotent<RefuseWrite>,
    ) -> Reply<Refusal> {
        let mut guard = Guard::of(&call);
        let (requester, RefuseWrite { name, unmet, .. }) = (call.requester(), call.1);
        let call = Try::of(requester)
            .map(|(attempt, this)| (Note::of_written_by(attempt, requester.token, &name), this));
        let mut prefetches = guard.prefetches();
        prefetches.extend(call.map(|it| Prefetch::note(it.0)));
        prefetches.extend([
            Prefetch::object(&name),
            Prefetch::note(Note::of_found(&name.bucket, &name.key)),
        ]);
        // They are the refused write's. This edit undoes nothing, so none overtakes it.
        let mut notes = std::mem::take(&mut guard.notes);
        notes.refuse_at_once();
        let refusal = self.consult(prefetches, move |txn| {
            guard.apply_once(txn, move |txn| refuse(txn, name, unmet, call, notes).boxed()).boxed()
        });
        refusal.await
    }
}

async fn refuse(
    txn: &mut Txn,
    name: Name,
    unmet: Option<Expect>,
    call: Option<(Note, Try)>,
    notes: EditNotes,
) -> Result<Refusal> {
    if let Some((note, this)) = call
        && let Some(Written { by, outcome: CommittedBlob { object: Some(object), .. } }) =
            txn.noted(note).await?
        && !this.is_of_later_call(by)
    {
        return Ok(Refusal::Written { object: object.into(), is_retry: this.retries(by) });
    }
    let current = txn.object(&name).await?.map(|it| it.0);
    if unmet.is_some_and(|it| it.check(current.as_ref()).is_ok()) {
        return Ok(Refusal::Lifted);
    }
    notes.record_unchanged(txn, txn.outcome_count()).await?;
    notes.note_refusal(txn).await.map(|()| Refusal::Stands)
}

impl Decide for ConfirmObject {
    fn prefetches(&self) -> Vec<Prefetch> {
        [Prefetch::to_find(&self.name, None), vec![Prefetch::blob(self.blob)]].concat()
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        edit_current_version(txn, &self.name, notes).await
    }

    async fn decide(self, txn: &mut Txn) -> Result<Object> {
        let FoundVersion { object, .. } = txn.find_version(&self.name, None).await?;
        if object.blob != self.blob {
            return Err(CatalogError::Unexpected.into());
        }
        txn.refuse_if_given_up(self.blob).await?;
        let now = txn.changes();
        txn.count_as_sent_in(&self.name, now).await.map(|()| object)
    }
}
