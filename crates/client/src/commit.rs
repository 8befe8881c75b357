//! Editing the catalog, and confirming an edit before it is answered.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use protocol::{
    Call, Cause, Certificate, ContentId, Epoch, Moment,
    catalog::{
        Answer, CatalogError, CommitBlob, CommittedBlob, Edit, EditClass, Idempotent, ListBlobs,
        Refusals,
    },
    edits::{FindEdit, FoundEdit},
    to_coordinator::GetCertificate,
};
use tokio::time::{Instant, timeout};

use crate::{
    Client, Error, Result, SILENT_AFTER,
    high_water_mark::Commit,
    lanes::Lane,
    node_marks::{CollectedMarks, MarkQuorum, check_is_new},
    order::ConflictRetries,
    outage::Patience,
    with_retries,
};

/// Far more than a round takes, and little for an operator whose nodes are frozen.
const SAVE_COMMAND_WITHIN: Duration = Duration::from_secs(5);

/// After that it is left to the [background](crate::attesting).
const ATTEST_REVOCATION_WITHIN: Duration = Duration::from_secs(2);

/// A token that the ledger has lost is refused like one that was revoked.
pub(crate) fn is_absence(refusal: &CatalogError) -> bool {
    refusal.is_absence() || *refusal == CatalogError::Revoked
}

fn denies(answer: &Answer<impl Refusals>) -> bool {
    answer.as_ref().map_or_else(is_absence, |outcome| outcome.refusals().iter().any(is_absence))
}

fn before(ContentId(mut id): ContentId) -> Option<ContentId> {
    let last = id.iter().rposition(|&byte| byte > 0)?;
    id[last] -= 1;
    id[last + 1..].fill(u8::MAX);
    Some(ContentId(id))
}

impl Client {
    /// Takes the ledger's word alone. For what is no denial to an editor.
    pub async fn relay<T>(&self, call: &impl Call<Reply = Answer<T>>) -> Result<T> {
        Ok(self.call(call).await??)
    }

    /// Carries out any edit, with the precautions that its [class](EditClass) needs. It has an
    /// idempotency key, so that retries of it take effect only once.
    pub async fn edit<E: Edit>(&self, edit: E) -> Result<E::Outcome> {
        let mut retries = ConflictRetries::new();
        loop {
            let edit = self.begin(&mut retries, edit.clone()).await?;
            let outcome = self.decide(&edit, None).await;
            if !retries.should_retry(&outcome) {
                return self.saved(&edit, outcome).await;
            }
        }
    }

    /// Begins an edit and has it decided. Every try that an outage takes is the same edit, with the
    /// same key and order.
    pub(crate) async fn decide_patiently<E: Edit>(
        &self,
        retries: &mut ConflictRetries,
        edit: E,
        mut collected: Option<CollectedMarks>,
        patience: Patience,
    ) -> Result<(Idempotent<E>, Result<E::Outcome>)> {
        let mut wait = patience.begin();
        let edit = loop {
            let begun = self.begin(retries, edit.clone()).await;
            if !wait.goes_on(self, begun.as_ref().err()).await {
                break begun?;
            }
        };
        loop {
            let outcome = self.decide(&edit, collected.take()).await;
            if !wait.goes_on(self, outcome.as_ref().err()).await {
                return Ok((edit, outcome));
            }
        }
    }

    /// A denial is asked for again with the nodes' marks. The ledger that gave it has kept the
    /// answer, and any other decides anew.
    async fn decide<E: Edit>(
        &self,
        edit: &Idempotent<E>,
        collected: Option<CollectedMarks>,
    ) -> Result<E::Outcome> {
        let lane = Lane::of::<Idempotent<E>>();
        let (answer, may_deny) = match edit.1.class() {
            EditClass::Unrecorded | EditClass::Adds | EditClass::Revokes => {
                (self.call_with_retries(edit).await?, false)
            }
            EditClass::Sets | EditClass::Revises => {
                self.check_no_edit_is_lost().await?;
                (self.call_with_retries(edit).await?, false)
            }
            EditClass::Destroys | EditClass::Conditional => {
                if let Some(collected) = collected
                    && let Ok(Some(answer)) = self.call_with_marks(collected, lane, edit).await
                {
                    answer
                } else {
                    with_retries(|| self.call_with_fresh_marks(MarkQuorum::ForEdit, lane, edit))
                        .await?
                }
            }
            EditClass::Denies => (self.call_vouched_with_retries(edit).await?, true),
        };
        if may_deny || !denies(&answer) {
            return Ok(answer?);
        }
        Ok(self.call_vouched_with_retries(edit).await??)
    }

    /// Gives an edit's outcome once that would outlive the ledger. So it does a refusal, from which
    /// an editor may learn that an earlier try has worked.
    pub async fn saved<E: Edit, T>(&self, edit: &Idempotent<E>, outcome: Result<T>) -> Result<T> {
        let says_nothing =
            matches!(outcome, Err(Error::Unavailable(..) | Error::Denied(CatalogError::Overtaken)));
        let class = edit.1.class();
        if class == EditClass::Unrecorded || says_nothing {
            return outcome;
        }
        let asked = Instant::now();
        match self.call_with_retries(&FindEdit { key: edit.0 }).await? {
            // There is nobody to ask. The first committee fetches the record as soon as it is formed.
            Some(FoundEdit { moment: Moment { epoch: Epoch(0), .. }, .. }) => {
                self.view().iter().try_for_each(|view| check_is_new(&view.fleet))?
            }
            Some(FoundEdit { moment, .. }) if class == EditClass::Revokes => {
                self.replicate_revocation(moment.commit_number).await?;
                self.mark_replicator.attestations.lock().note_confirmation();
                // It stands on any ledger. Once it is attested, so does nothing that a stale copy has
                // let the token do.
                let commit = Commit::numbered(moment.commit_number);
                timeout(ATTEST_REVOCATION_WITHIN, self.confirm_commit_unforked(commit, true))
                    .await
                    .ok();
            }
            // Only their clocks could order the edits of two copies of the ledger.
            Some(FoundEdit { moment, unsaved }) => {
                let commit = Commit::new(moment.commit_number, asked, unsaved);
                // A refusal is in the record too, if it tells of a bucket or a key.
                let is_recorded = outcome.is_ok() || !edit.1.subjects().told_of.is_empty();
                let is_attested = class.is_attested() && is_recorded;
                self.confirm_commit_unforked(commit, is_attested).await?;
                if class == EditClass::Revises {
                    self.replicate_revocation(moment.commit_number).await?;
                }
            }
            None if outcome.is_ok() => {
                return Err(Error::unavailable(Cause::Coordinator, "the ledger has lost the edit"));
            }
            None => {}
        }
        outcome
    }

    /// Waits until a retirement or a setting would outlive the ledger, and says whether it would. If too
    /// few nodes can store it, it stands all the same: such commands are how an operator gets out of that.
    pub async fn try_to_save<E: Edit>(&self, command: &Idempotent<E>) -> bool {
        let saving = async {
            match self.call_with_retries(&FindEdit { key: command.0 }).await?.map(|it| it.moment) {
                Some(Moment { epoch: Epoch(0), .. }) => Ok(()),
                // A rebuild drops a stale ledger's, so none of those may pass for saved.
                Some(moment) => {
                    self.confirm_commit_unforked(Commit::numbered(moment.commit_number), true).await
                }
                None => Err(Error::unavailable(Cause::Coordinator, "the ledger has lost the edit")),
            }
        };
        matches!(timeout(SAVE_COMMAND_WITHIN, saving).await, Ok(Ok(())))
    }

    /// An edit by an operator, who is told at once if the ledger is away.
    pub async fn command<E: Edit>(&self, command: E) -> Result<E::Outcome> {
        let send = |command| async move { self.saved(&command, self.relay(&command).await).await };
        self.command_by(command, send).await
    }

    /// Gives a blob a hold or a name, on which the editor can rely from then on.
    #[crate::boxed]
    pub async fn commit_blob(&self, commit_blob: CommitBlob) -> Result<CommittedBlob> {
        let mut retries = ConflictRetries::new();
        loop {
            let edit = self.begin(&mut retries, commit_blob.clone()).await?;
            let (asked, outcome) = (Instant::now(), self.decide(&edit, None).await);
            if !retries.should_retry(&outcome) {
                return self.confirm_blob(&edit, asked, outcome).await;
            }
        }
    }

    /// Gives what the ledger has decided about a blob, once an editor may be told. The answer names
    /// its commit, which spares an upload the round trip that [`Client::saved`] takes.
    pub(crate) async fn confirm_blob(
        &self,
        edit: &Idempotent<CommitBlob>,
        asked: Instant,
        outcome: Result<CommittedBlob>,
    ) -> Result<CommittedBlob> {
        let Ok(mut committed) = outcome else { return self.saved(edit, outcome).await };
        self.found.doubt(edit.1.id);
        if edit.1.source.is_some() && self.found.has(edit.1.id) {
            // The upload may have revived it, or replaced its stripes.
            timeout(SILENT_AFTER, self.look_again(edit.1.id)).await.ok();
        }
        let commit = Commit::new(committed.moment.commit_number, asked, committed.unsaved.take());
        self.confirm_commit_unforked(commit, edit.1.class().is_attested()).await?;
        Ok(committed)
    }

    /// For the retry of a request that has committed this blob, and may have got no further.
    pub async fn confirm_again(self: &Arc<Self>, id: ContentId) -> Result<()> {
        let Some((_, moment)) = self.call(&GetCertificate(id)).await? else {
            return Err(self.why_absent(id).await);
        };
        // The earlier try may have had a condition. A rebuild since has given the blob a later commit.
        self.confirm_commit_unforked(Commit::numbered(moment.commit_number), true).await?;
        self.check_not_lost(id).await?;
        self.check_is_safe(id).await
    }

    /// For the retry of an upload that is over. It has succeeded if the token holds its blob, and
    /// that is as safe as a new upload would have to be.
    pub async fn certificate_if_held(
        self: &Arc<Self>,
        id: ContentId,
        holder: String,
    ) -> Result<Option<Certificate>> {
        // A blob's references show only its first holds.
        let list = ListBlobs { holder: Some(holder), after: before(id) };
        if self.ask_with_retries(&list).await?.first().is_none_or(|first| first.id != id) {
            return Ok(None);
        }
        self.confirm_again(id).await?;
        Ok(Some(self.certificate(id).await?))
    }

    #[crate::boxed]
    pub async fn certificate(&self, id: ContentId) -> Result<Certificate> {
        let get = async {
            let Some((certificate, moment)) = self.call(&GetCertificate(id)).await? else {
                return Err(self.why_absent(id).await);
            };
            // The gateway that had it recorded may have stopped before it got this far.
            self.check_commit_unforked(moment.commit_number).await?;
            Ok(certificate)
        };
        let (certificate, checked) = futures::try_join!(get, self.check_tokens().map(Ok))?;
        checked.map(|()| certificate)
    }
}
