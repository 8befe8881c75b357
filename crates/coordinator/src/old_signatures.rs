//! A request that was signed before the last edit of what it changes (rule 9).
//!
//! It was held up on its way, or its client's clock is slow. Nothing in it tells which, so it is refused.
//! A slow clock then shows itself, since its retry is signed anew and is just as old.

use std::time::{Duration, SystemTime};

use protocol::catalog::Signed;
use serde::{Deserialize, Serialize};

use crate::tries::LATE_AFTER;

/// Two dates in whole seconds, and the way to a gateway, make one clock's lags differ by this much.
const JITTER: Duration = Duration::from_millis(1500);

/// A client that got a refusal has tried again by then.
const RETRIES_WITHIN: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedRequest {
    pub signed: SystemTime,
    /// See [`Signed::lag`].
    pub lag: Duration,
    /// The ledger's time at its first byte.
    pub came: Duration,
    /// And when it was decided.
    pub decided: Duration,
    pub call: Option<[u8; 32]>,
}

/// The last edit of a thing that the request changes.
#[derive(Clone, Copy, Debug)]
pub struct LastEdit {
    pub at: Duration,
    /// Its signature's date, if it may have the request's clock: it has its token and its address.
    pub signed_by_own: Option<SystemTime>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Pass,
    /// Its retries are to be judged by it.
    RefuseAndNote,
    Refuse,
}

impl SignedRequest {
    pub fn is_old(self) -> bool {
        self.lag > LATE_AFTER
    }

    fn may_precede(self, edit: LastEdit) -> bool {
        // One clock orders its own signatures, however wrong it is. Those that are sent together may pass each other.
        let is_in_order = |signed: SystemTime| match signed.duration_since(self.signed) {
            Ok(Duration::ZERO) | Err(_) => true,
            Ok(later) => later + self.came.saturating_sub(edit.at) <= LATE_AFTER,
        };
        self.is_old()
            && edit.at + self.lag > self.came
            && !edit.signed_by_own.is_some_and(is_in_order)
    }

    /// `refused` is the last like request that has been noted.
    pub fn judge(self, edits: &[LastEdit], refused: Option<SignedRequest>) -> Verdict {
        // Its call's earlier try was older by far, so that one was held up, and the call is as old as it seemed.
        let was_held_up = |it: SignedRequest| {
            it.call.is_some() && it.call == self.call && self.lag + JITTER < it.lag
        };
        let is_as_old = |it: &SignedRequest| {
            it.lag.abs_diff(self.lag) <= JITTER && self.came <= it.decided + RETRIES_WITHIN
        };
        // Tries that were held up together come together, before any could have had its answer.
        let follows = |it: SignedRequest| {
            self.signed > it.signed && self.came >= it.decided + Signed::REFUSAL_TAKES * 9 / 10
        };
        match refused.filter(is_as_old) {
            _ if refused.is_some_and(was_held_up) => Verdict::Refuse,
            _ if !edits.iter().any(|&it| self.may_precede(it)) => Verdict::Pass,
            Some(it) if follows(it) => Verdict::Pass,
            Some(_) => Verdict::Refuse,
            None => Verdict::RefuseAndNote,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::{Verdict::*, *};

    fn date(second: u64) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(second)
    }

    fn request((signed, came): (u64, u64), call: Option<u8>) -> SignedRequest {
        let (lag, came) = (Duration::from_secs(came - signed), Duration::from_secs(came));
        SignedRequest {
            signed: date(signed),
            lag,
            came,
            decided: came,
            call: call.map(|it| [it; 32]),
        }
    }

    fn edit(at: u64, own: Option<u64>) -> LastEdit {
        LastEdit { at: Duration::from_secs(at), signed_by_own: own.map(date) }
    }

    #[test]
    fn a_first_try_is_refused_only_if_it_may_have_been_sent_before_the_last_edit() {
        // A request is when it was signed, and when it came.
        for (case, this, last, verdict) in [
            ("prompt", (98, 100), edit(99, None), Pass),
            ("signed after the edit", (70, 100), edit(69, None), Pass),
            ("held up, or slow", (70, 100), edit(71, None), RefuseAndNote),
            ("briefly held up", (97, 100), edit(98, None), RefuseAndNote),
            ("a slow clock's next call", (70, 100), edit(99, Some(69)), Pass),
            ("its call of the same second", (70, 100), edit(100, Some(70)), Pass),
            ("its call that another has passed", (70, 100), edit(100, Some(71)), Pass),
            ("held up behind its own later call", (70, 100), edit(71, Some(71)), RefuseAndNote),
        ] {
            assert_eq!(request(this, None).judge(&[last], None), verdict, "{case}");
        }
    }

    #[test]
    fn a_retry_passes_only_if_it_shows_a_slow_clock_or_is_another_call() {
        let refused = Some(request((700, 1000), Some(1)));
        for (case, this, call, verdict) in [
            ("a slow clock's", (701, 1001), Some(1), Pass),
            ("a slow clock's with no ID", (760, 1061), None, Pass),
            ("with the same signature", (700, 1001), None, Refuse),
            ("with the same, later", (700, 1005), None, RefuseAndNote),
            ("held up with it", (701, 1000), None, Refuse),
            ("sent later, and held up with it", (760, 1000), None, RefuseAndNote),
            ("as old, but long after", (1000, 1300), None, RefuseAndNote),
            ("prompt, of the call that was held up", (1002, 1002), Some(1), Refuse),
            ("prompt, of another call", (1002, 1002), Some(2), Pass),
        ] {
            assert_eq!(request(this, call).judge(&[edit(1001, None)], refused), verdict, "{case}");
        }
    }
}
