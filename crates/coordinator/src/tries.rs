//! What an S3 client's own headers say of whether it is still waiting for a request (rule 9).
//!
//! There is one invariant. **A request that may be an earlier try of a call that has been answered
//! changes nothing, and no request is confirmed by an answer that may be another's and is no longer
//! true.** Whatever can't be shown to keep it gets 503.
//!
//! Two things show that a request may be such a try: an ID that has been seen ([`Tries`]), and a like
//! request that was signed no earlier and came sooner ([`Alike`]). One thing excuses it: [`Left`].
//! It is then answered, and not carried out.

use std::time::{Duration, SystemTime};

use protocol::{
    RequestId,
    catalog::{Attempt, Requester, Signed},
};
use serde::{Deserialize, Serialize};

pub const LATE_AFTER: Duration = Signed::LATE_AFTER;

/// A hash of all that a request leaves: its subjects' notes, and the value that it gives them. One
/// that has a condition may leave anything, and has none.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Left(pub Option<[u8; 32]>);

impl Left {
    /// If so, that request would change nothing, and this one's answer is true of it.
    pub fn is(self, that: Left) -> bool {
        self.0.is_some() && self.0 == that.0
    }
}

/// Of the requests that have one token, operation, names and size, the one that was signed last.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Alike {
    pub signed: SystemTime,
    /// When it came to its gateway, and to the ledger, by the ledger's clock. That stands still in an
    /// outage, so the last is by the nodes' clocks.
    pub came: [Duration; 3],
    /// By the last such request to be decided.
    pub left: Left,
    /// If it was old when it came. A retry that is sent with its first try's says nothing of the time.
    #[serde(default)]
    pub old_signature: Option<[u8; 32]>,
    /// All that have this date were writes that their gateways refused at once.
    #[serde(default)]
    pub is_poll: bool,
    /// Of the last such request to be decided.
    #[serde(default)]
    pub signature: Option<[u8; 32]>,
    /// If one request was both signed last and decided last, and may make more edits.
    #[serde(default)]
    pub request: Option<RequestId>,
}

impl Alike {
    /// Whether the other is late by this one's clock. The tries of one call have one clock, so it
    /// doesn't matter how wrong that is.
    pub fn may_have_retried(self, other: Alike) -> bool {
        let is_late = |earlier| {
            let mut times = self.came.into_iter().zip(other.came);
            times.any(|(ours, its)| its.saturating_add(earlier) > ours + LATE_AFTER)
        };
        // Its retry may have come promptly with the same signature, or have been displaced by this.
        // But one who polls by a slow clock sends many old signatures with one date.
        let is_old =
            other.old_signature.is_some() && !(self.is_poll && self.old_signature.is_some());
        self.signed.duration_since(other.signed).is_ok_and(|it| is_old || is_late(it))
    }

    /// What is to be noted once this one has been decided.
    pub fn after(self, last: Option<Alike>) -> Alike {
        let latest = last.filter(|last| last.signed >= self.signed).unwrap_or(self);
        let is_alone = last.is_none_or(|it| it.signed < self.signed || it.request == self.request);
        let (is_poll, request) =
            (self.is_poll && latest.is_poll, self.request.filter(|_| is_alone));
        Alike { left: self.left, signature: self.signature, is_poll, request, ..latest }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Try {
    /// Zero if its client doesn't count.
    pub number: u32,
    pub signed: Option<SystemTime>,
    pub request: u64,
}

impl Try {
    pub fn of(Requester { order, .. }: Requester) -> Option<(Attempt, Try)> {
        let attempt @ Attempt { number, request, .. } = order?.attempt?;
        Some((attempt, Try { number, signed: order?.signed.map(|it| it.date), request }))
    }

    /// Whether it is that request or its copy, or was sent because that one got no answer.
    pub fn retries(self, that: Try) -> bool {
        self == that
            || self.is_copy_of(that)
            || that.number > 0 && self.number > that.number && self.signed >= that.signed
    }

    /// Whether a proxy or a browser has sent that request again. A first try, or one that an SDK has signed,
    /// may as well be a forked process's.
    fn is_copy_of(self, that: Try) -> bool {
        self.number > 1 && self.number == that.number && self.signed.or(that.signed).is_none()
    }

    pub fn is_of_later_call(self, that: Try) -> bool {
        self.number > 0 && self.number == that.number && self.signed > that.signed
    }

    /// Whether it may be decided, though that one's client may have been told of a refusal.
    pub fn may_follow(self, refused: Try) -> bool {
        self == refused || (self.number, self.signed) > (refused.number, refused.signed)
    }
}

/// What has come of the tries that have one ID. That needn't be one call's: processes that were
/// forked draw the same IDs. A call's tries have rising numbers, and are signed in that order.
#[derive(Serialize, Deserialize)]
pub struct Tries<T> {
    pub latest: Try,
    pub outcome: Outcome<T>,
    /// The latest got a refusal that ends its call.
    #[serde(default)]
    pub was_refused: bool,
}

#[derive(Serialize, Deserialize)]
pub enum Outcome<T> {
    None,
    Succeeded(T, Left),
    /// And since then a try has come that may be that call's or another's. To give its retries the
    /// outcome may be a lie, and to carry them out may be to do so twice.
    Disputed,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    /// No try of its call has taken effect, and no later one has been answered.
    Decide,
    /// It gets the outcome, being a later try of the call that has succeeded.
    Repeat,
    /// It gets the outcome, which is true of it whichever call it belongs to.
    Confirm,
    /// It may begin another call, so its retries have to be refused too.
    Dispute,
    Refuse,
}

impl<T> Tries<T> {
    /// A clock may have been set back, so neither a number nor a date is enough.
    pub fn judge(&self, this: Try, would_leave: Left) -> Verdict {
        let latest = self.latest;
        let are_numbered = this.number > 0 && latest.number > 0;
        let is_earlier = match are_numbered {
            true => this.number < latest.number,
            false => this.signed < latest.signed,
        };
        let may_be_first = this.number == 1 && (latest.number <= 1 || this.signed == latest.signed);
        match self.outcome {
            _ if this.is_of_later_call(latest) => Verdict::Decide,
            Outcome::None if self.was_refused && !this.may_follow(latest) => Verdict::Refuse,
            Outcome::None if !is_earlier => Verdict::Decide,
            Outcome::Succeeded(..) if this.retries(latest) => Verdict::Repeat,
            Outcome::Succeeded(_, left) if left.is(would_leave) => Verdict::Confirm,
            Outcome::Succeeded(..) if may_be_first => Verdict::Dispute,
            _ => Verdict::Refuse,
        }
    }

    /// Whether a [`Verdict::Repeat`] would be a lie, were this the retry of another call with the same ID.
    pub fn may_mislead(&self, this: Try, would_leave: Left) -> bool {
        this.signed > self.latest.signed
            && matches!(self.outcome, Outcome::Succeeded(_, left) if !left.is(would_leave))
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::{Verdict::*, *};

    const DRAFT: Left = Left(Some([1; 32]));
    const MASTER: Left = Left(Some([2; 32]));

    fn at(seconds: u64) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(seconds)
    }

    #[test]
    fn a_try_gets_an_outcome_only_if_that_is_its_calls_or_is_still_true() {
        // A try is a number and a date. The verdicts are after a failure, after a success that still
        // stands, and after one that doesn't.
        for (latest, this, verdicts) in [
            ((1, 5), (2, 5), [Decide, Repeat, Repeat]),
            ((1, 5), (3, 9), [Decide, Repeat, Repeat]),
            ((1, 5), (1, 9), [Decide, Decide, Decide]),
            ((1, 5), (1, 5), [Decide, Confirm, Dispute]),
            ((2, 5), (1, 5), [Refuse, Confirm, Dispute]),
            ((2, 5), (1, 1), [Refuse, Confirm, Refuse]),
            ((2, 5), (1, 9), [Refuse, Confirm, Refuse]),
            ((2, 5), (3, 1), [Decide, Confirm, Refuse]),
            ((0, 5), (0, 1), [Refuse, Confirm, Refuse]),
            ((0, 5), (0, 9), [Decide, Confirm, Refuse]),
            ((0, 5), (2, 9), [Decide, Confirm, Refuse]),
        ] {
            let of = |(number, date), request| Try { number, signed: Some(at(date)), request };
            let tries =
                |outcome, was_refused| Tries { latest: of(latest, 1), outcome, was_refused };
            let judge = |outcome, left| tries(outcome, false).judge(of(this, 2), left);
            let after_refusal = if this == latest { Refuse } else { verdicts[0] };
            assert_eq!(tries(Outcome::None, true).judge(of(this, 2), DRAFT), after_refusal);
            let succeeded = || Outcome::Succeeded((), DRAFT);
            let found = [
                judge(Outcome::None, DRAFT),
                judge(succeeded(), DRAFT),
                judge(succeeded(), MASTER),
            ];
            assert_eq!(found, verdicts, "{this:?} after {latest:?}");
            assert_eq!(judge(succeeded(), Left(None)), verdicts[2]);
            assert_eq!(judge(Outcome::Disputed, DRAFT) == Decide, verdicts[2] == Decide);
        }
    }

    #[test]
    fn only_an_unsigned_later_try_is_known_for_a_copy() {
        for (number, signed, is_copy) in
            [(0, None, false), (1, None, false), (2, Some(at(5)), false), (2, None, true)]
        {
            let [first, second] = [1, 2].map(|request| Try { number, signed, request });
            assert_eq!(second.retries(first), is_copy);
        }
    }

    #[test]
    fn an_old_try_is_late_whichever_like_retry_has_been_noted() {
        let old = |signed, signature, left| Alike {
            signed: at(signed),
            came: [Duration::from_secs(50); 3],
            left,
            old_signature: Some([signature; 32]),
            is_poll: false,
            signature: None,
            request: None,
        };
        for (signed, is_late) in [(9, true), (10, true), (11, false)] {
            let prompt = Alike { old_signature: None, ..old(10, 2, DRAFT) };
            for retry in [old(10, 1, DRAFT), prompt] {
                assert_eq!(retry.may_have_retried(old(signed, 2, MASTER)), is_late);
            }
        }
    }

    #[test]
    fn a_try_is_late_by_any_clock_even_if_the_ledgers_has_stood_still() {
        let of = |signed, came: [u64; 3], left| Alike {
            signed: at(signed),
            came: came.map(Duration::from_secs),
            left,
            old_signature: None,
            is_poll: false,
            signature: None,
            request: None,
        };
        let retry = of(10, [50; 3], DRAFT);
        for (signed, came, is_late) in [
            (10, [52; 3], false),
            (11, [99; 3], false),
            (7, [50; 3], true),
            (10, [53, 50, 50], true),
            (10, [50, 53, 50], true),
            (10, [0, 51, 80], true),
        ] {
            assert_eq!(retry.may_have_retried(of(signed, came, MASTER)), is_late, "{came:?}");
            assert_eq!(retry.may_have_retried(of(signed, came, DRAFT)), is_late);
        }
    }
}
