//! Idempotent edits: each is applied once, however many copies of it arrive, and however late, and
//! none passes a later one (rule 9).

use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::future::BoxFuture;
use ledger::{Error, Prefetch, Result, Txn};
use protocol::{
    IdempotencyKey, RpcError, TokenHash,
    catalog::{
        Answer, Attempt, CatalogError, Edit, GetStamp, Idempotent, NewKey, Note, Order, Requester,
        Signed, Stamp, Subjects,
    },
};
use serde::{Serialize, de::DeserializeOwned};

use crate::Coordinator;

/// A coordinator gives out keys through a short outage of the ledger, so that it is the edit that
/// waits. After a long one, the time that it last saw might make them too old for another's use.
const ISSUES_FOR: Duration = Duration::from_secs(60);

impl Coordinator {
    pub(crate) async fn new_key(self: Arc<Self>, _: NewKey) -> Result<IdempotencyKey, RpcError> {
        let cache = self.ledger.cache();
        if cache.age() > ISSUES_FOR && !cache.is_restored() {
            return Err(RpcError::unavailable("the ledger is unreachable"));
        }
        Ok(IdempotencyKey::issue(cache.now(), &cache.view().fleet.history))
    }

    pub(crate) async fn stamp(self: Arc<Self>, call: GetStamp) -> Result<Stamp, RpcError> {
        if call.is_exact {
            self.current(|_| ()).await?;
        }
        let age = self.ledger.cache().age();
        Ok(Stamp { key: self.new_key(NewKey {}).await?, date: host::now(), age })
    }
}

/// Separates a catalog error, which is an answer, from a failure to get an answer.
pub fn answer<T>(outcome: Result<T>) -> Result<Answer<T>> {
    match outcome {
        Err(Error::Denied(catalog_error)) => Ok(Err(catalog_error)),
        other => other.map(Ok),
    }
}

/// A gateway may have checked it long ago, or in an old view.
pub fn check_token(txn: &Txn, token: Option<TokenHash>) -> Answer<()> {
    match token {
        Some(token) if !txn.access().has(token) => Err(CatalogError::Revoked),
        _ => Ok(()),
    }
}

/// All that decides whether an edit is applied, apart from what it does.
pub struct Guard {
    key: IdempotencyKey,
    requester: Requester,
    subjects: Subjects,
    may_take_hours: bool,
    is_conditional: bool,
    value: Option<[u8; 32]>,
    /// That of its call, and which try of that it is.
    call: Option<(Note, Try)>,
    /// If it has a signature's date. A client that retries by itself gives each try another ID.
    alike: Option<(Note, Signed)>,
}

/// Of the requests that have one token, operation, names and size, the one that was signed last.
#[derive(Clone, Copy, Serialize, serde::Deserialize)]
struct Alike {
    signed: SystemTime,
    /// When it came to its gateway, and from there to the ledger, by the ledger's clock.
    came: [Duration; 2],
    /// What the last such request has left: a hash of their notes, and of the value that it gave.
    left: ([u8; 32], Option<[u8; 32]>),
}

impl Alike {
    /// A signature's date is in whole seconds, and requests that are sent together may pass each other.
    const LATE_AFTER: Duration = Duration::from_secs(2);

    /// Whether the other is late by this one's clock, and would undo what has followed this one. The
    /// tries of one call have one clock, so it doesn't matter how wrong that is.
    fn may_have_retried(self, other: Alike) -> bool {
        let is_late = |earlier| {
            let mut times = self.came.into_iter().zip(other.came);
            times.any(|(ours, its)| its.saturating_add(earlier) > ours + Self::LATE_AFTER)
        };
        self.left != other.left && self.signed.duration_since(other.signed).is_ok_and(is_late)
    }
}

#[derive(Clone, Copy, PartialEq, Serialize, serde::Deserialize)]
struct Try {
    number: u32,
    signed: Option<SystemTime>,
    request: u64,
}

impl Try {
    /// If it is no later than that one. Otherwise it is only a try that was held up.
    fn may_begin_another_call_than(self, latest: Try) -> bool {
        self.number == 1 && (latest.number == 1 || self.signed == latest.signed)
    }
}

/// What has come of the tries that have one ID. That needn't be one call's: processes that were
/// forked draw the same IDs. A call's tries have rising numbers, and are signed in that order.
#[derive(Serialize, serde::Deserialize)]
struct Tries<T> {
    latest: Try,
    outcome: Outcome<T>,
    /// A hash of their notes, as the outcome has left them.
    subjects: [u8; 32],
}

#[derive(Serialize, serde::Deserialize)]
enum Outcome<T> {
    None,
    Succeeded(T),
    /// And since then a try has come that may be that call's or another's. To give its retries the
    /// outcome may be a lie, and to carry them out may be to do so twice.
    Disputed,
}

impl Guard {
    pub fn of<E: Edit>(edit: &Idempotent<E>) -> Guard {
        let requester = edit.requester();
        let attempt = requester.order.and_then(|order| order.attempt);
        let signed = requester.order.and_then(|order| order.signed);
        let call = |it @ Attempt { number, request, .. }| {
            let this = Try { number, signed: signed.map(|it| it.date), request };
            Some((Note::of_call(it, requester.token, &edit.1)?, this))
        };
        Guard {
            alike: signed.and_then(|it| Some((Note::of_alike(requester.token, &edit.1)?, it))),
            key: edit.0,
            requester,
            subjects: edit.1.subjects(),
            may_take_hours: edit.1.may_take_hours(),
            is_conditional: edit.1.is_conditional(),
            value: edit.1.value(),
            call: attempt.and_then(call),
        }
    }

    pub fn prefetches(&self) -> Vec<Prefetch> {
        let notes = self.subjects.undone.iter().copied().chain(self.call.map(|(note, _)| note));
        let notes = notes.chain(self.alike.map(|(note, _)| note));
        notes.map(Prefetch::note).chain([Prefetch::answer_to(self.key)]).collect()
    }

    /// Runs the decision, unless the edit or an earlier try of its call has been applied, a later
    /// edit has overtaken it, or the token that asks has been revoked.
    pub async fn apply_once<T: Serialize + DeserializeOwned + Send + 'static>(
        self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        self.apply_or_repeat(txn, |txn, earlier| match earlier {
            Some(outcome) => Box::pin(async { Ok(outcome) }),
            None => decide(txn),
        })
        .await
    }

    /// The same, but the decision runs with the outcome of an earlier try too, and must then leave
    /// its subjects alone.
    pub async fn apply_or_repeat<T: Serialize + DeserializeOwned + Send>(
        self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn, Option<T>) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        if let Some(first) = txn.answer_to::<Result<Answer<T>, RpcError>>(self.key).await? {
            return Ok(first??);
        }
        if txn.may_have_forgotten(self.key) {
            let why =
                "the call arrived an hour late or after a rebuild, and may have been carried out";
            return Err(RpcError::unavailable(why).into());
        }
        check_token(txn, self.requester.token)?;
        // A catalog error is stored too, or a delayed copy of the request might yet succeed.
        let first = match answer(self.decide_in_order(txn, decide).await) {
            Err(Error::Refused(invalid @ RpcError::Invalid(_))) => Err(invalid),
            other => Ok(other?),
        };
        txn.note_answer(self.key, &first);
        Ok(first??)
    }

    async fn decide_in_order<T: Serialize + DeserializeOwned + Send>(
        &self,
        txn: &mut Txn,
        decide: impl FnOnce(&mut Txn, Option<T>) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        let (mut earlier, mut left) = (None, None);
        if let Some((note, this)) = self.call
            && let Some(Tries::<T> { latest, outcome, subjects }) = txn.noted(note).await?
        {
            // A clock may have been set back, so neither the number nor the date is enough.
            let is_retry = this.number > latest.number && this.signed >= latest.signed;
            let is_new_call = this.number == latest.number && this.signed > latest.signed;
            let is_still_so = !self.is_conditional && subjects == self.hash_subjects(txn).await?;
            match outcome {
                _ if is_new_call => {}
                Outcome::None if this.number >= latest.number => {}
                Outcome::Succeeded(it) if is_retry || this == latest => {
                    (earlier, left) = (Some(it), Some(subjects))
                }
                Outcome::Succeeded(it) if is_still_so => return decide(txn, Some(it)).await,
                Outcome::Succeeded(_) if this.may_begin_another_call_than(latest) => {
                    txn.note(note, &Tries::<T> { latest, outcome: Outcome::Disputed, subjects });
                    return Err(CatalogError::Overtaken.into());
                }
                _ => return Err(CatalogError::Overtaken.into()),
            }
        }
        let is_repeat = earlier.is_some();
        let outcome = if !is_repeat && self.is_overtaken(txn).await? {
            Err(CatalogError::Overtaken.into())
        } else {
            let outcome = decide(txn, earlier).await;
            if !is_repeat && is_final(&outcome) {
                self.note_subjects(txn, outcome.is_ok() && !self.is_conditional).await?;
            }
            outcome
        };
        if let Some((note, latest)) = self.call.filter(|_| outcome.is_ok() || !is_repeat) {
            let subjects = left.unwrap_or(self.hash_subjects(txn).await?);
            let outcome = outcome.as_ref().map_or(Outcome::None, Outcome::Succeeded);
            txn.note(note, &Tries { latest, outcome, subjects });
        }
        outcome
    }

    /// Each edit leaves another value in a note that is read.
    async fn note_subjects(&self, txn: &mut Txn, is_carried_out: bool) -> Result<()> {
        for &note in &self.subjects.edited {
            let is_read = self.subjects.undone.contains(&note);
            let last = if is_read { txn.noted::<SystemTime>(note).await? } else { None };
            let next = last.and_then(|last| last.checked_add(Duration::from_nanos(1)));
            txn.note(note, &next.unwrap_or_else(host::now));
        }
        if let Some((note, signed)) = self.alike {
            let this = self.as_alike(txn, signed).await?;
            let last = txn.noted::<Alike>(note).await?.filter(|last| last.signed >= this.signed);
            // One that may have been refused has left another's value, which its like would undo.
            let left = if is_carried_out { this.left } else { Default::default() };
            txn.note(note, &Alike { left, ..last.unwrap_or(this) });
        }
        Ok(())
    }

    async fn as_alike(&self, txn: &mut Txn, signed: Signed) -> Result<Alike> {
        let came = [self.key.issued().saturating_sub(signed.taken), self.key.issued()];
        Ok(Alike { signed: signed.date, came, left: (self.hash_subjects(txn).await?, self.value) })
    }

    async fn hash_subjects(&self, txn: &mut Txn) -> Result<[u8; 32]> {
        let mut subjects = blake3::Hasher::new();
        for &note in &self.subjects.undone {
            let value = txn.noted::<SystemTime>(note).await?.unwrap_or(UNIX_EPOCH);
            subjects.update(
                &value.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos().to_le_bytes(),
            );
        }
        Ok(subjects.finalize().into())
    }

    async fn is_overtaken(&self, txn: &mut Txn) -> Result<bool> {
        let Some(Order { since, leeway, worked_for, .. }) = self.requester.order else {
            return Ok(false);
        };
        for &note in &self.subjects.undone {
            if txn.was_noted_after(note, since.issued().saturating_add(leeway)).await? {
                return Ok(true);
            }
        }
        if let Some((note, signed)) = self.alike
            && let Some(last) = txn.noted::<Alike>(note).await?
            && last.may_have_retried(self.as_alike(txn, signed).await?)
        {
            return Ok(true);
        }
        let excused = if self.may_take_hours { worked_for } else { Duration::ZERO };
        Ok(txn.had_forgotten(since, excused))
    }
}

/// Whether the client is told of it, and may go on to other edits. A refusal counts, or an earlier
/// try might succeed after it.
fn is_final<T>(outcome: &Result<T>) -> bool {
    use CatalogError::{Doubt, Expired, Retry};
    match outcome {
        Err(Error::Denied(Retry(_) | Doubt | Expired)) => false,
        Ok(_) | Err(Error::Denied(_) | Error::Refused(RpcError::Invalid(_))) => true,
        Err(_) => false,
    }
}
