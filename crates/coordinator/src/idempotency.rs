//! Idempotent edits: each is applied once, however many copies of it arrive, and however late, and
//! none passes a later one (rule 9).

use std::{sync::Arc, time::Duration};

use futures::future::BoxFuture;
use ledger::{Error, Prefetch, Result, Txn};
use protocol::{
    Grant, IdempotencyKey, RpcError,
    catalog::{
        Answer, CallId, CatalogError, Edit, GetStamp, Idempotent, Note, Placement, Requester, Stamp,
    },
    events::EventKind,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Coordinator,
    edit_notes::{EditNotes, Prospect, Standing, Written},
    tries::{Left, Outcome, Tries, Try, Verdict},
};

/// A coordinator gives out keys through a short outage of the ledger, so that it is the edit that
/// waits. After a long one, the time that it last saw might make them too old for another's use.
const ISSUES_FOR: Duration = Duration::from_secs(60);

impl Coordinator {
    pub(crate) async fn stamp(self: Arc<Self>, call: GetStamp) -> Result<Stamp, RpcError> {
        if call.is_exact {
            self.current(|_| ()).await?;
        }
        let cache = self.ledger.cache();
        if cache.age() > ISSUES_FOR && !cache.is_restored() {
            return Err(RpcError::unavailable("the ledger is unreachable"));
        }
        let key = IdempotencyKey::issue(cache.now(), &cache.view().fleet.history);
        let (age, resumed, commit_number) = (cache.age(), cache.resumed(), cache.commit_number());
        Ok(Stamp { key, date: host::now(), age, resumed, commit_number })
    }
}

/// Separates a catalog error, which is an answer, from a failure to get an answer.
pub fn answer<T>(outcome: Result<T>) -> Result<Answer<T>> {
    match outcome {
        Err(Error::Denied(catalog_error)) => Ok(Err(catalog_error)),
        other => other.map(Ok),
    }
}

/// All that decides whether an edit is applied, apart from what it does.
pub struct Guard {
    key: IdempotencyKey,
    requester: Requester,
    command: Option<(EventKind, String)>,
    is_permitted: Box<dyn Fn(&Grant) -> bool + Send + Sync>,
    /// That of its call, and which try of that it is.
    call: Option<(Note, Try)>,
    pub notes: EditNotes,
}

/// What is wanted of an edit's decision. All but the first must leave its subjects' values alone.
pub enum Task<T> {
    Decide,
    /// It may be a late try, but a write of its key that has passed it would have replaced its value.
    MakeEarlier,
    /// An earlier try has had this outcome.
    Repeat(T),
    /// It may be a late try, and these subjects are as its retry has left them.
    AnswerLate(Vec<Note>),
}

impl Guard {
    pub fn of<E: Edit>(edit: &Idempotent<E>) -> Guard {
        let (requester, copy) = (edit.requester(), edit.1.clone());
        let call =
            |(attempt, this)| Some((Note::of_call(attempt, requester.token, &edit.1)?, this));
        Guard {
            key: edit.0,
            is_permitted: Box::new(move |grant| copy.is_permitted(grant)),
            requester,
            command: edit.1.command(),
            call: Try::of(requester).and_then(call),
            notes: EditNotes::of(edit),
        }
    }

    pub fn prefetches(&self) -> Vec<Prefetch> {
        let notes = self.notes.to_read().into_iter().chain(self.call.map(|(note, _)| note));
        let call = self.retried_call().map(Prefetch::call);
        let others = [Some(Prefetch::answer_to(self.key)), call, self.notes.bucket_to_read()];
        notes.map(Prefetch::note).chain(others.into_iter().flatten()).collect()
    }

    /// That of a signed try. A command's tries need none, since they give `Shardtide-Since`.
    fn sdks_call(&self) -> Option<(CallId, u32)> {
        let (note, this) = self.call.filter(|(_, it)| it.signed.is_some())?;
        Some((note.into(), this.number))
    }

    /// Any try that has no number may be a retry.
    fn retried_call(&self) -> Option<CallId> {
        self.sdks_call().filter(|&(_, number)| number != 1).map(|(id, _)| id)
    }

    /// An ID that forked processes share doesn't show that a retry's call is the one that succeeded.
    async fn verdict<T>(&self, txn: &mut Txn, tries: &mut Tries<T>, this: Try) -> Result<Verdict> {
        let left = self.notes.left(txn).await?;
        let verdict = tries.judge(this, left);
        let Some((attempt, _)) = Try::of(self.requester) else { return Ok(verdict) };
        let reused = Note::of_reused_id(attempt, self.requester.token);
        if this.is_of_later_call(tries.latest) {
            txn.note(reused, &());
        }
        let is_in_doubt = verdict == Verdict::Repeat
            && tries.may_mislead(this, left)
            && txn.noted_at(reused).await?.is_some();
        Ok(if is_in_doubt { Verdict::Refuse } else { verdict })
    }

    /// A retry whose call's outcome is forgotten is only answered, and only if that answer is still true.
    async fn standing(&self, txn: &mut Txn) -> Result<Standing> {
        let standing = self.notes.standing(txn).await?;
        if let Some(call) = self.retried_call()
            && standing == Standing::New
            && self.notes.prospect != Prospect::Moot
            && txn.has_taken_effect(call).await?
        {
            return Ok(self.notes.excuse_all());
        }
        Ok(standing)
    }

    /// Runs the decision, unless the edit or an earlier try of its call has been applied, a later
    /// edit has overtaken it, or its requester has lost a right that it rests on.
    pub async fn apply_once<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        self.apply_or_repeat(txn, |txn, task| match task {
            Task::Decide => decide(txn),
            Task::Repeat(outcome) => Box::pin(async { Ok(outcome) }),
            Task::AnswerLate(_) | Task::MakeEarlier => {
                Box::pin(async { Err(CatalogError::Overtaken.into()) })
            }
        })
        .await
    }

    /// The same, for a decision that can answer a try which is not to be carried out.
    pub async fn apply_or_repeat<T: Serialize + DeserializeOwned + Send>(
        self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn, Task<T>) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        if let Some(first) = txn.answer_to::<Result<Answer<T>, RpcError>>(self.key).await? {
            return Ok(first??);
        }
        if txn.may_have_forgotten(self.key) {
            return Err(RpcError::unavailable(protocol::TOO_OLD_TO_APPLY).into());
        }
        let waited = txn.now().saturating_sub(self.key.issued());
        let grant = txn.check_requester(self.requester, waited)?;
        if !grant.as_ref().is_none_or(&self.is_permitted) {
            return Err(CatalogError::Forbidden.into());
        }
        self.notes.check_is_its_turn(txn).await?;
        txn.act_for_edit(self.requester, self.key);
        let outcome = self.decide_in_order(txn, decide).await;
        txn.act_for(Requester::default());
        // A catalog error is stored too, or a delayed copy of the request might yet succeed.
        let first = match answer(outcome) {
            Err(Error::Refused(invalid @ RpcError::Invalid(_))) => Err(invalid),
            other => Ok(other?),
        };
        txn.note_answer(self.key, &first);
        Ok(first??)
    }

    async fn decide_in_order<T: Serialize + DeserializeOwned + Send>(
        &self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn, Task<T>) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        if let Some((note, this)) = self.call
            && let Some(mut tries) = txn.noted::<Tries<T>>(note).await?
        {
            tries.was_refused &= self.notes.prospect == Prospect::Open;
            let verdict = self.verdict(txn, &mut tries, this).await?;
            match (verdict, tries.outcome) {
                (Verdict::Decide, _) => {}
                (Verdict::Repeat | Verdict::Confirm, Outcome::Succeeded(earlier, left)) => {
                    let again = decide(txn, Task::Repeat(earlier)).await?;
                    if verdict == Verdict::Repeat {
                        let outcome = Outcome::Succeeded(&again, left);
                        txn.note(note, &Tries { latest: this, outcome, was_refused: false });
                    }
                    return Ok(again);
                }
                (Verdict::Dispute, _) => {
                    let (latest, outcome) = (tries.latest, Outcome::<T>::Disputed);
                    txn.note(note, &Tries { latest, outcome, was_refused: false });
                    return Err(CatalogError::Overtaken.into());
                }
                _ => return Err(CatalogError::Overtaken.into()),
            }
        }
        if let Some(note) = self.notes.earlier_write
            && let Some(Written { outcome, .. }) = txn.noted(note).await?
        {
            return decide(txn, Task::Repeat(outcome)).await;
        }
        let standing = self.standing(txn).await?;
        let is_earlier = standing == Standing::Earlier || self.notes.place != Placement::Last;
        let is_carried_out = standing == Standing::New;
        let earlier_outcomes = txn.outcome_count();
        let outcome = match standing {
            Standing::Earlier => decide(txn, Task::MakeEarlier).await,
            Standing::Overtaken => Err(CatalogError::Overtaken.into()),
            Standing::Refused(why) => Err(why.into()),
            Standing::Excused(subjects) => decide(txn, Task::AnswerLate(subjects)).await,
            Standing::New => decide(txn, Task::Decide).await,
        };
        let was_refused = is_final_refusal(&outcome);
        if outcome.is_ok() || was_refused {
            self.notes.record_unchanged(txn, earlier_outcomes).await?;
        }
        if outcome.is_ok() {
            // A part is in no record, and its upload ends with the ledger.
            if let Some((call, _)) = self.sdks_call()
                && txn.outcome_count() > earlier_outcomes
            {
                txn.record_call(call).await?;
            }
            txn.record_command(self.command.clone());
            outcome.iter().for_each(|it| self.notes.note_outcome(txn, it));
            match is_earlier {
                true => self.notes.note_likeness(txn, false).await?,
                false => self.notes.note_success(txn, is_carried_out).await?,
            }
        } else if was_refused {
            self.notes.note_refusal(txn).await?;
        }
        if let Some((note, latest)) = self.call {
            let left = if is_earlier { Left(None) } else { self.notes.left(txn).await? };
            let outcome = outcome.as_ref().map_or(Outcome::None, |it| Outcome::Succeeded(it, left));
            txn.note(note, &Tries { latest, outcome, was_refused });
        }
        outcome
    }
}

/// Whether the client is told of it, and may go on to other edits. No earlier try may succeed then.
fn is_final_refusal<T>(outcome: &Result<T>) -> bool {
    use CatalogError::{Doubt, Expired, Overtaken, Retry, SourceChanged};
    match outcome {
        Err(Error::Denied(Retry(_) | Doubt | Expired | Overtaken | SourceChanged)) => false,
        Err(Error::Denied(_) | Error::Refused(RpcError::Invalid(_))) => true,
        Ok(_) | Err(_) => false,
    }
}
