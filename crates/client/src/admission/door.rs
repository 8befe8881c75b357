//! Whether a new transfer begins, waits or is refused.

use std::time::Duration;

/// Fewer clients than this are slowed and not refused, however hard they work, unless one gives up.
pub const CROWD: usize = 32;

/// The admitted work that may wait. That keeps the cluster busy while the next bodies arrive.
const BACKLOG: f64 = 0.5;

/// The work of one turn for each token, beyond which no more tokens join in. A part counts double, so
/// that takes 12 s, and ten parts at a time all get a turn within the AWS CLI's three tries of 60 s.
const ROTATION: f64 = 4.0;

/// How long a transfer may wait at the door in an overload.
const PATIENCE: Duration = Duration::from_millis(500);

/// When nothing moves, a crowd waits for as long as an upload waits for a ledger's failover.
const STALL: Duration = crate::LEDGER_TIMEOUT;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Admit,
    /// The backlog is too long, but its token is owed a turn.
    AdmitAsGuest,
    Wait,
    Refuse,
}

/// What one transfer finds. Amounts of work are in parts of what gets done in the target time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Door {
    /// The admitted work that would be served before it, given that tokens take turns.
    pub backlog: f64,
    /// The transfers of its token that are at the door before it.
    pub ahead: f64,
    pub waited: Duration,
    /// Those that are waiting anywhere in the gateway, and those that have been told to come back.
    pub clients: usize,
    /// The cluster, or the gateway's memory, can take no more.
    pub is_saturated: bool,
    /// One has lately hung up after a long wait, so what is admitted after such a wait may be wasted.
    pub has_lost_a_client: bool,
    /// Some of the backlog is its own token's.
    pub has_backlog: bool,
    /// It will be over after one turn.
    pub is_short: bool,
    /// One turn for each token that has a backlog, and for each that has a new transfer in it.
    pub rotation: f64,
    pub rotation_of_new: f64,
    /// A long transfer that was admitted as a guest is using its turns.
    pub has_long_guest: bool,
}

impl Door {
    pub fn verdict(self) -> Verdict {
        let is_crowded = self.clients >= CROWD;
        // Work that is let in just before its client hangs up is too brief to show any saturation.
        let signs = [self.is_saturated, is_crowded, self.has_lost_a_client];
        let is_overloaded = signs.into_iter().filter(|&sign| sign).count() >= 2;
        // A few wait even so, in order that no room that comes free goes unused.
        if is_overloaded && (self.waited > PATIENCE || self.ahead >= BACKLOG / 2.0) {
            Verdict::Refuse
        } else if self.backlog < BACKLOG && self.ahead == 0.0 {
            Verdict::Admit
        } else if is_crowded && self.waited > STALL {
            Verdict::Refuse
        } else if self.ahead == 0.0 && (!self.has_backlog || self.waited > STALL) && self.fits() {
            Verdict::AdmitAsGuest
        } else {
            Verdict::Wait
        }
    }

    /// Transfers that have begun can keep the backlog long for hours, so a guest doesn't wait for it
    /// to drain. But guests must not be so many that those transfers fail.
    fn fits(self) -> bool {
        match self.is_short {
            true => self.rotation_of_new < ROTATION,
            false => self.rotation < ROTATION || !self.has_long_guest,
        }
    }
}

/// The longest `Retry-After`, in seconds, when the clients amount to so many seconds' work. Each
/// gets a random one up to that, so they come back about as fast as there is room for them.
pub fn longest_retry_after(seconds_of_work: f64) -> u64 {
    (seconds_of_work as u64).clamp(2, 10)
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    #[test]
    fn only_a_crowd_at_a_saturated_cluster_is_refused() {
        for (why, (backlog, ahead, waited), clients, (is_saturated, has_lost_a_client), verdict) in [
            ("calm", (0.0, 0.0, 0), 1, (false, false), Admit),
            ("a burst", (3.0, 90.0, 5), 3000, (false, false), Wait),
            ("nobody jumps the line", (0.0, 0.1, 0), 2, (false, false), Wait),
            ("a stall", (3.0, 0.0, 14), 3000, (false, false), Wait),
            ("a long stall", (3.0, 0.0, 16), 3000, (false, false), Refuse),
            ("a few clients", (3.0, 9.0, 100), 31, (true, false), Wait),
            ("of which one has given up", (3.0, 0.0, 2), 5, (true, true), Refuse),
            ("for reasons of its own", (3.0, 0.0, 2), 5, (false, true), Wait),
            ("a crowd that is timing out", (3.0, 0.0, 2), 32, (false, true), Refuse),
            ("a flood", (3.0, 1.0, 0), 32, (true, false), Refuse),
            ("the first of it in line", (3.0, 0.2, 0), 32, (true, false), Wait),
            ("for a moment", (3.0, 0.0, 2), 32, (true, false), Refuse),
            ("room for a fresh one", (0.4, 0.0, 0), 3000, (true, false), Admit),
            ("but not for one that may have gone", (0.4, 0.0, 9), 3000, (true, false), Refuse),
        ] {
            let waited = Duration::from_secs(waited);
            let door =
                Door { backlog, ahead, waited, clients, has_backlog: true, ..Door::default() };
            let door = Door { is_saturated, has_lost_a_client, ..door };
            assert_eq!(door.verdict(), verdict, "{why}");
        }
    }

    #[test]
    fn a_backlog_that_never_drains_keeps_no_token_out() {
        let shut = Door { backlog: 9.0, clients: 300, is_saturated: true, ..Door::default() };
        let long = Door { rotation: 9.0, has_long_guest: true, ..shut };
        let short = Door { is_short: true, ..long };
        let behind_its_own = Door { has_backlog: true, ..short };
        for (why, door, verdict) in [
            ("a short one", short, AdmitAsGuest),
            ("among too many", Door { rotation_of_new: 4.0, ..short }, Wait),
            ("a long one", long, Wait),
            ("beside few tokens", Door { rotation: 3.0, ..long }, AdmitAsGuest),
            ("or one at a time", Door { has_long_guest: false, ..long }, AdmitAsGuest),
            ("its token has its share", behind_its_own, Wait),
            (
                "few clients",
                Door { clients: 29, waited: 2 * STALL, ..behind_its_own },
                AdmitAsGuest,
            ),
        ] {
            assert_eq!(door.verdict(), verdict, "{why}");
        }
    }

    #[test]
    fn retries_are_spread_further_the_more_there_are() {
        assert_eq!([0.0, 5.5, 1000.0].map(longest_retry_after), [2, 5, 10]);
    }
}
