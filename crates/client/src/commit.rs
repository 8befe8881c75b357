//! Reading and editing the catalog, and committing a blob once its stripes are saved.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use protocol::{
    Call, Cause, Certificate, ContentId, Epoch, Moment, MultipartId, StripeId,
    catalog::{
        Answer, Bucket, CatalogError, CommitBlob, CommittedBlob, CreateBucket, DeleteBucket,
        DeleteObjects, DropHolds, Duplicate, Edit, Idempotent, NewKey, Question, Reference, Source,
    },
    edits::FindEdit,
    to_coordinator::{Certify, GetCertificate, Retire, RevokeToken},
};
use tokio::time::timeout;

use crate::{
    Client, Error, REFRESH_WITHIN, Result, as_requested, deliver::Delivery, lanes::Lane,
    session::Claim, testimony::Need, with_retries,
};

/// Far more than a round takes, and little for an operator whose nodes are frozen.
const SAVE_RETIREMENT_WITHIN: Duration = Duration::from_secs(5);

/// A token that the ledger has lost is refused like one that was revoked.
fn is_absence<T>(answer: &Answer<T>) -> bool {
    answer.as_ref().is_err_and(|&denial| denial.is_absence() || denial == CatalogError::Revoked)
}

impl Client {
    /// Asks for an editor. An answer that denies anything, or says what a name is, comes from a
    /// ledger that the nodes have vouched for since this call (rule 6).
    pub async fn ask<T, Q: Question<Reply = Answer<T>>>(&self, question: &Q) -> Result<T> {
        if !Q::IS_LISTING {
            let (answer, may_deny) = match Q::IS_BY_NAME {
                true => self.call_after_hearing(Need::Read, Lane::of::<Q>(), question).await?,
                false => (self.call(question).await?, false),
            };
            if may_deny || !is_absence(&answer) {
                return Ok(answer?);
            }
        }
        self.ask_vouched(question).await
    }

    /// For an answer that is shown as a list, and so denies all that it leaves out.
    pub async fn ask_vouched<T>(&self, question: &impl Question<Reply = Answer<T>>) -> Result<T> {
        Ok(self.call_vouched(question).await??)
    }

    /// Like [`Client::ask`] for an upload, which waits for the ledger if that is away.
    pub async fn ask_with_retries<T>(
        &self,
        question: &impl Question<Reply = Answer<T>>,
    ) -> Result<T> {
        with_retries(|| self.ask(question)).await
    }

    /// Takes the ledger's word alone. For what is no denial to an editor.
    pub async fn relay<T>(&self, call: &impl Call<Reply = Answer<T>>) -> Result<T> {
        Ok(self.call(call).await??)
    }

    /// Sends an edit with an idempotency key, so that retries of it take effect only once.
    pub async fn edit<E: Edit + Clone>(&self, edit: E) -> Result<E::Outcome> {
        self.edit_or_deny(edit, is_absence).await
    }

    /// Gives an answer for each key.
    pub async fn delete_objects(&self, delete: DeleteObjects) -> Result<Vec<Answer<()>>> {
        let denies =
            |answer: &Answer<Vec<_>>| is_absence(answer) || answer.iter().flatten().any(is_absence);
        self.edit_or_deny(delete, denies).await
    }

    async fn edit_or_deny<E: Edit + Clone>(
        &self,
        edit: E,
        denies: impl Fn(&Answer<E::Outcome>) -> bool,
    ) -> Result<E::Outcome> {
        let edit = self.with_key(edit).await?;
        let destroys = matches!(E::KIND, DeleteObjects::KIND | DropHolds::KIND);
        self.saved(&edit, self.decide(&edit, destroys, denies).await).await
    }

    async fn with_key<E: Edit>(&self, edit: E) -> Result<Idempotent<E>> {
        Ok(as_requested(self.call_with_retries(&NewKey {}).await?, edit))
    }

    /// A rebuild replays whatever a ledger has committed, even one that had gone back. So an edit
    /// that `destroys` a name's value or a hold brings the nodes' marks, and its condition and its
    /// token are not judged by such a ledger.
    ///
    /// A denial is asked for again with the nodes' marks. The ledger that gave it has kept the
    /// answer, and any other decides anew.
    async fn decide<E: Edit + Clone>(
        &self,
        edit: &Idempotent<E>,
        destroys: bool,
        denies: impl Fn(&Answer<E::Outcome>) -> bool,
    ) -> Result<E::Outcome> {
        let lane = Lane::of::<Idempotent<E>>();
        let (answer, may_deny) = match destroys {
            true => with_retries(|| self.call_after_hearing(Need::Read, lane, edit)).await?,
            false => (self.call_with_retries(edit).await?, false),
        };
        if may_deny || !denies(&answer) {
            return Ok(answer?);
        }
        Ok(self.call_vouched_with_retries(edit).await??)
    }

    async fn decide_blob(&self, edit: &Idempotent<CommitBlob>) -> Result<CommittedBlob> {
        self.decide(edit, matches!(edit.1.reference, Reference::Name(_)), is_absence).await
    }

    /// Gives an edit's outcome once that would outlive the ledger. So it does a refusal, from which
    /// an editor may learn that an earlier try has worked.
    pub async fn saved<E: Edit, T>(&self, edit: &Idempotent<E>, outcome: Result<T>) -> Result<T> {
        if !E::NEEDS_SAVING || matches!(outcome, Err(Error::Unavailable(..))) {
            return outcome;
        }
        match self.call_with_retries(&FindEdit { key: edit.0 }).await? {
            // There is nobody to ask. The first committee fetches the record as soon as it is formed.
            Some(Moment { epoch: Epoch(0), .. }) => {}
            Some(moment) if E::KIND == RevokeToken::KIND => {
                self.replicate_revocation(moment.commit_number).await?
            }
            // Only their clocks could order the edits of two copies of the ledger.
            Some(moment) => self.replicate_mark_of_the_only_ledger(moment.commit_number).await?,
            None if outcome.is_ok() => {
                return Err(Error::unavailable(Cause::Coordinator, "the ledger has lost the edit"));
            }
            None => {}
        }
        outcome
    }

    /// Waits until a retirement would outlive the ledger. If too few nodes can store it, it stands
    /// all the same: to retire the dead is how an operator gets out of that.
    pub async fn save_retirement(&self, retire: &Idempotent<Retire>) {
        let saving = async {
            match self.call_with_retries(&FindEdit { key: retire.0 }).await? {
                Some(Moment { epoch: Epoch(0), .. }) => Ok(()),
                Some(moment) => self.replicate_mark(moment.commit_number).await,
                None => Err(Error::unavailable(Cause::Coordinator, "the ledger has lost the edit")),
            }
        };
        if !matches!(timeout(SAVE_RETIREMENT_WITHIN, saving).await, Ok(Ok(()))) {
            let nodes = retire.1.names.join(" ");
            tracing::warn!(
                nodes,
                "too few nodes have stored a retirement, so a rebuild may miss it"
            );
        }
    }

    /// An edit by an operator, who is told at once if the ledger is away.
    pub async fn command<E: Edit>(&self, command: E) -> Result<E::Outcome> {
        let command = as_requested(self.call(&NewKey {}).await?, command);
        self.saved(&command, self.relay(&command).await).await
    }

    pub async fn create_bucket(&self, bucket: Bucket) -> Result<()> {
        self.edit(CreateBucket(bucket)).await.map(drop)
    }

    /// That it succeeds denies that the bucket has any key.
    pub async fn delete_bucket(&self, name: String) -> Result<()> {
        let edit = self.with_key(DeleteBucket(name)).await?;
        let answer = self.call_vouched_with_retries(&edit).await?;
        self.saved(&edit, answer.map_err(Error::from)).await
    }

    /// Gives a blob a hold or a name, on which the editor can rely from then on.
    pub async fn commit_blob(&self, commit_blob: CommitBlob) -> Result<CommittedBlob> {
        let edit = self.with_key(commit_blob).await?;
        self.confirm_blob(&edit, self.decide_blob(&edit).await).await
    }

    /// Gives what the ledger has decided about a blob, once an editor may be told.
    async fn confirm_blob(
        &self,
        edit: &Idempotent<CommitBlob>,
        outcome: Result<CommittedBlob>,
    ) -> Result<CommittedBlob> {
        let committed = self.saved(edit, outcome).await?;
        self.found.forget(edit.1.id);
        self.replicate_mark_of_the_only_ledger(committed.moment.commit_number).await?;
        Ok(committed)
    }

    /// For the retry of a request that has committed this blob, and may have got no further.
    pub async fn confirm_again(self: &Arc<Self>, id: ContentId) -> Result<()> {
        let Some((_, moment)) = self.call(&GetCertificate(id)).await? else {
            return Err(self.why_absent(id).await);
        };
        self.replicate_mark_of_the_only_ledger(moment.commit_number).await?;
        self.check_not_lost(id).await
    }

    pub async fn certificate(&self, id: ContentId) -> Result<Certificate> {
        let get = async {
            let Some((certificate, moment)) = self.call(&GetCertificate(id)).await? else {
                return Err(self.why_absent(id).await);
            };
            // The gateway that had it recorded may have stopped before it got this far.
            self.replicate_mark(moment.commit_number).await?;
            Ok(certificate)
        };
        let (certificate, checked) = futures::try_join!(get, self.check_tokens().map(Ok))?;
        checked.map(|()| certificate)
    }
}

/// A blob whose stripes are all on the nodes. Nothing is promised until it is committed, and
/// dropping this abandons it.
pub struct Staged {
    pub id: ContentId,
    pub size: u64,
    pub(crate) client: Arc<Client>,
    pub(crate) claim: Claim,
    pub(crate) multipart: Option<MultipartId>,
    /// All but the last stripe, which are certified.
    pub(crate) earlier: Vec<StripeId>,
    /// The last is certified in the transaction that commits the blob, and may have to be sent
    /// again.
    pub(crate) last: Delivery,
    pub(crate) quorum: Certify,
}

impl Staged {
    pub async fn commit_blob(mut self, reference: Reference) -> Result<CommittedBlob> {
        let Staged { id, multipart, .. } = self;
        let mut duplicate = Duplicate::Unexamined;
        loop {
            self.check_earlier().await?;
            let stripes = [&self.earlier[..], &[self.quorum.stripe.id]].concat();
            let source =
                Source { stripes, upload: self.claim.id, multipart, last: self.quorum, duplicate };
            let commit_blob = CommitBlob { id, source: Some(source), reference: reference.clone() };
            let edit = self.client.with_key(commit_blob).await?;
            match self.client.decide_blob(&edit).await {
                Err(Error::Denied(CatalogError::Retry(retry_reason))) => {
                    self.last.recover_from(retry_reason).await?
                }
                Err(Error::Denied(CatalogError::Doubt)) => {
                    duplicate = self.client.examine(id).await?
                }
                Err(Error::Denied(CatalogError::NoSuchPart)) => {
                    return Err(Error::unavailable(
                        Cause::Other,
                        "a part was sent again meanwhile",
                    ));
                }
                outcome => {
                    // All uploads share the rounds that follow, so a slow one would fill the pool.
                    drop(self.last);
                    let outcome = self.client.confirm_blob(&edit, outcome).await;
                    multipart.into_iter().for_each(|id| self.client.session.end_multipart(id));
                    return outcome;
                }
            }
            self.quorum = self.last.reach_quorum().await?;
        }
    }

    /// A slow upload may have outlasted a loss. Nearly every upload passes here, so silence is judged
    /// by the margin, and not by doubt, which any change raises.
    async fn check_earlier(&self) -> Result<()> {
        let (_, lost) =
            self.client.lost_or_suspect(&self.earlier, |fleet, _| fleet.margin() < 0).await?;
        if !lost.is_empty() {
            // The nodes may have deleted them before the gateway heard that the upload had expired.
            timeout(REFRESH_WITHIN, self.client.session.next_renewal()).await.ok();
            self.claim.check()?;
            return Err(Error::unavailable(
                Cause::Nodes,
                "some of the upload was lost after it had been saved",
            ));
        }
        Ok(())
    }

    /// Commits it with a hold in a token's name. Returns its certificate, and whether it is new.
    pub async fn hold(self, holder: String) -> Result<(Certificate, bool)> {
        let CommittedBlob { certificate, created, .. } =
            self.commit_blob(Reference::Hold(holder)).await?;
        let gone =
            || Error::unavailable(Cause::Other, "the blob was saved, and has been deleted since");
        Ok((certificate.ok_or_else(gone)?, created))
    }
}
