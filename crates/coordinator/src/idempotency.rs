//! Idempotent edits: each is applied once, however many copies of it arrive, and however late, and
//! none passes a later one (rule 9).

use std::{
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::future::BoxFuture;
use ledger::{Error, Prefetch, Result, Txn};
use protocol::{
    Grant, IdempotencyKey, RpcError, TokenHash,
    catalog::{
        Answer, Attempt, CatalogError, Edit, EditClass, GetStamp, Idempotent, Likeness, Note,
        Order, Requester, Signed, Stamp, Subjects,
    },
    events::EventKind,
};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Coordinator,
    tries::{Alike, LATE_AFTER, Left, Outcome, Tries, Try, Verdict},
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
    command: Option<(EventKind, String)>,
    is_permitted: Box<dyn Fn(&Grant) -> bool + Send + Sync>,
    subjects: Subjects,
    may_take_hours: bool,
    /// `None` if it has a condition.
    value: Option<[u8; 32]>,
    /// That of its call, and which try of that it is.
    call: Option<(Note, Try)>,
    signed: Option<Signed>,
    /// If it is signed. A client that retries by itself gives each try another ID.
    alike: Vec<Likeness>,
    /// It is going to be refused, so it undoes nothing however old its signature is.
    pub is_moot: bool,
}

/// A subject's note. Each edit leaves another pair of numbers, which begin as the time of day.
#[derive(Default, Serialize, serde::Deserialize)]
pub(crate) struct Edited {
    seconds: u64,
    serial: u32,
    #[serde(default)]
    signed: Option<SystemTime>,
    #[serde(default)]
    token: Option<TokenHash>,
    /// Only a leeway that begins after this time of the ledger's passes the edits so far.
    #[serde(default)]
    steady_since: Option<Duration>,
}

impl Edited {
    fn after(last: Option<Edited>, signed: Option<SystemTime>, token: Option<TokenHash>) -> Edited {
        let now = host::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let (seconds, serial) = last.map_or((now.as_secs(), now.subsec_nanos()), |last| {
            (last.seconds, last.serial.wrapping_add(1))
        });
        Edited { seconds, serial, signed, token, steady_since: None }
    }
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
        let copy = edit.1.clone();
        Guard {
            key: edit.0,
            is_permitted: Box::new(move |grant| copy.is_permitted(grant)),
            requester,
            command: edit.1.command(),
            subjects: edit.1.subjects(),
            may_take_hours: edit.1.may_take_hours(),
            value: edit.1.value().filter(|_| edit.1.class() != EditClass::Conditional),
            call: attempt.and_then(call),
            signed,
            is_moot: false,
            alike: signed.map_or(vec![], |_| Likeness::all_of(requester.token, &edit.1)),
        }
    }

    pub fn prefetches(&self) -> Vec<Prefetch> {
        let notes = self.subjects.undone.iter().copied().chain(self.call.map(|(note, _)| note));
        let notes = notes.chain(self.alike.iter().map(|it| it.note));
        let notes = notes.chain(self.signed.map(|_| Note::of_rebuild()));
        let notes = notes.chain(self.subjects.edited.iter().copied().filter(|it| self.reads(it)));
        notes.map(Prefetch::note).chain([Prefetch::answer_to(self.key)]).collect()
    }

    /// Whether the edit needs this subject's last note in order to write the next.
    fn reads(&self, subject: &Note) -> bool {
        self.steady_since().is_some() || self.subjects.undone.contains(subject)
    }

    fn steady_since(&self) -> Option<Duration> {
        self.requester.order?.steady_since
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
    /// its subjects' values alone.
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
        let grant = self.requester.token.and_then(|token| txn.access().grant_of(token));
        if !grant.is_none_or(&self.is_permitted) {
            return Err(CatalogError::Forbidden.into());
        }
        txn.act_for(self.requester);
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
        decide: impl FnOnce(&mut Txn, Option<T>) -> BoxFuture<'_, Result<T>> + Send,
    ) -> Result<T> {
        if let Some((note, this)) = self.call
            && let Some(tries) = txn.noted::<Tries<T>>(note).await?
        {
            let verdict = tries.judge(this, self.left(txn, &self.subjects.undone).await?);
            match (verdict, tries.outcome) {
                (Verdict::Decide, _) => {}
                (Verdict::Repeat | Verdict::Confirm, Outcome::Succeeded(earlier, left)) => {
                    let again = decide(txn, Some(earlier)).await?;
                    if verdict == Verdict::Repeat {
                        let outcome = Outcome::Succeeded(&again, left);
                        txn.note(note, &Tries { latest: this, outcome });
                    }
                    return Ok(again);
                }
                (Verdict::Dispute, _) => {
                    txn.note(
                        note,
                        &Tries::<T> { latest: tries.latest, outcome: Outcome::Disputed },
                    );
                    return Err(CatalogError::Overtaken.into());
                }
                _ => return Err(CatalogError::Overtaken.into()),
            }
        }
        let outcome = match self.is_overtaken(txn).await? {
            true => Err(CatalogError::Overtaken.into()),
            false => decide(txn, None).await,
        };
        if outcome.is_ok() {
            txn.record_command(self.command.clone());
        }
        if is_final(&outcome) {
            self.note_subjects(txn, outcome.is_ok()).await?;
        }
        if let Some((note, latest)) = self.call {
            let left = self.left(txn, &self.subjects.undone).await?;
            let outcome = outcome.as_ref().map_or(Outcome::None, |it| Outcome::Succeeded(it, left));
            txn.note(note, &Tries { latest, outcome });
        }
        outcome
    }

    async fn note_subjects(&self, txn: &mut Txn, has_succeeded: bool) -> Result<()> {
        for &note in &self.subjects.edited {
            let last = if self.reads(&note) { txn.noted::<Edited>(note).await? } else { None };
            let of_earlier = last.as_ref().map_or(Some(Duration::ZERO), |it| it.steady_since);
            let of_all =
                self.steady_since().zip(of_earlier).map(|(this, earlier)| this.max(earlier));
            let steady_since = Some(of_all.unwrap_or(Duration::MAX).min(txn.now()));
            let edited = Edited::after(last, self.signed.map(|it| it.date), self.requester.token);
            txn.note(note, &Edited { steady_since, ..edited });
        }
        let Some(signed) = self.signed else { return Ok(()) };
        for Likeness { note, subjects } in &self.alike {
            // One that was refused has left another's value, which its like would undo.
            let left = if has_succeeded { self.left(txn, subjects).await? } else { Left(None) };
            let last = txn.noted(*note).await?;
            txn.note(*note, &self.as_alike(signed, left).after(last));
        }
        Ok(())
    }

    fn as_alike(&self, Signed { date, taken, signature, age, came }: Signed, left: Left) -> Alike {
        let now = came.and_then(|it| it.checked_add(taken)).unwrap_or_else(host::now);
        let (issued, now) = (self.key.issued(), now.duration_since(UNIX_EPOCH));
        let came = [issued.saturating_sub(taken), issued, now.unwrap_or_default()];
        let old_signature = signature.filter(|_| age.saturating_add(taken) > LATE_AFTER);
        Alike { signed: date, came, left, old_signature }
    }

    /// With these subjects as they are now.
    async fn left(&self, txn: &mut Txn, subjects: &[Note]) -> Result<Left> {
        let Some(value) = self.value else { return Ok(Left(None)) };
        let mut left = blake3::Hasher::new_keyed(&value);
        for &note in subjects {
            let Edited { seconds, serial, .. } = txn.noted(note).await?.unwrap_or_default();
            left.update(&seconds.to_le_bytes()).update(&serial.to_le_bytes());
        }
        Ok(Left(Some(left.finalize().into())))
    }

    /// Whether a retry of it may have been answered, by the date of its signature.
    async fn is_late(&self, txn: &mut Txn, signed: Signed) -> Result<bool> {
        for Likeness { note, subjects } in &self.alike {
            let Some(last) = txn.noted::<Alike>(*note).await? else { continue };
            let mut this = self.as_alike(signed, self.left(txn, subjects).await?);
            // A slow clock's signatures are all old, and are the same within a second. Then so are
            // the dates of what comes between them.
            let ours = (Some(signed.date), self.requester.token);
            if !has_edit_by_another(txn, subjects, ours, last.came[1]).await? {
                this.old_signature = None;
            }
            if last.may_have_retried(this) {
                return Ok(true);
            }
        }
        // A rebuild has forgotten those notes, so the client's clock has to be believed.
        let age = signed.age.saturating_add(signed.taken);
        let rebuilt = txn.noted::<Duration>(Note::of_rebuild()).await?;
        Ok(rebuilt.is_some_and(|at| age > txn.now().saturating_sub(at) + LATE_AFTER))
    }

    async fn is_overtaken(&self, txn: &mut Txn) -> Result<bool> {
        let Some(Order { since, leeway, worked_for, .. }) = self.requester.order else {
            return Ok(false);
        };
        for &note in &self.subjects.undone {
            if has_been_edited(txn, note, since.issued(), leeway).await? {
                return Ok(true);
            }
        }
        if let Some(signed) = self.signed.filter(|_| !self.is_moot)
            && self.is_late(txn, signed).await?
        {
            return Ok(true);
        }
        let excused = if self.may_take_hours { worked_for } else { Duration::ZERO };
        Ok(txn.had_forgotten(since, excused))
    }
}

/// A leeway is meant as real time, so it holds only where the ledger's clock has been seen to run.
async fn has_been_edited(
    txn: &mut Txn,
    subject: Note,
    since: Duration,
    leeway: Duration,
) -> Result<bool> {
    if !txn.was_noted_after(subject, since).await? {
        return Ok(false);
    }
    let steady_since = txn.noted::<Edited>(subject).await?.and_then(|it| it.steady_since);
    Ok(steady_since.is_none_or(|it| it >= since)
        || txn.was_noted_after(subject, since + leeway.min(Order::MOST_LEEWAY)).await?)
}

async fn has_edit_by_another(
    txn: &mut Txn,
    subjects: &[Note],
    ours: (Option<SystemTime>, Option<TokenHash>),
    since: Duration,
) -> Result<bool> {
    let since = since.saturating_sub(Duration::from_millis(1));
    for &note in subjects {
        let is_another =
            txn.noted::<Edited>(note).await?.is_some_and(|it| (it.signed, it.token) != ours);
        if is_another && txn.was_noted_after(note, since).await? {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Whether the client is told of it, and may go on to other edits. A refusal counts, or an earlier
/// try might succeed after it.
fn is_final<T>(outcome: &Result<T>) -> bool {
    use CatalogError::{Doubt, Expired, Overtaken, Retry};
    match outcome {
        Err(Error::Denied(Retry(_) | Doubt | Expired | Overtaken)) => false,
        Ok(_) | Err(Error::Denied(_) | Error::Refused(RpcError::Invalid(_))) => true,
        Err(_) => false,
    }
}

#[cfg(test)]
mod tests {
    use protocol::encoding::{decode, encode};

    use super::*;

    #[test]
    fn an_earlier_versions_note_of_a_subject_can_be_read() {
        let note: Edited = decode(&encode(&(UNIX_EPOCH + Duration::new(7, 9)))).unwrap();
        assert_eq!((note.seconds, note.serial, note.signed), (7, 9, None));
    }
}
