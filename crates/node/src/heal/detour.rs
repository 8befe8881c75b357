//! Going round a previous holder that delivers, but too slowly.
//!
//! A sound one has handed everything over when half of a change's time is up, and the other half is
//! enough for a rebuild. But the trouble may be this node's, or the whole network's, and a rebuild
//! would only add to it. So it is tried, and goes on for as long as it is the faster.

use std::time::Duration;

use tokio::time::Instant;

/// The least time that copying gets, before a rebuild is tried or tried again.
const LEAST_TURN: Duration = Duration::from_secs(5);

const REMEMBERED: Duration = Duration::from_secs(10);

/// What a pass has stored, and in how long.
#[derive(Clone, Copy, Default)]
pub struct Haul {
    pub bytes: u64,
    pub took: Duration,
}

impl Haul {
    fn speed(self) -> f64 {
        self.bytes as f64 / self.took.as_secs_f64().max(1e-3)
    }
}

#[derive(Default)]
pub struct Detour {
    /// When the running change is due, on the ledger's clock and on this node's.
    due: Option<(Duration, Instant)>,
    from: Option<Instant>,
    /// Since a rebuild was last tried.
    copied: Haul,
    rebuilt: Haul,
}

impl Detour {
    /// When copying is to give way. It begins anew when the bound changes, as with the repair rate.
    pub fn begins(&mut self, due: Option<(Duration, Instant)>, now: Instant) -> Option<Instant> {
        if due.map(|it| it.0) != self.due.map(|it| it.0) {
            self.due = due;
            self.put_off(now);
        }
        self.from
    }

    fn put_off(&mut self, now: Instant) {
        let turn = |due: Instant| LEAST_TURN.max((due.max(now) - due.min(now)) / 2);
        let from = self.due.map(|(_, due)| now + turn(due));
        *self = Detour { due: self.due, from, ..Detour::default() };
    }

    pub fn note(&mut self, went_round: bool, haul: Haul, now: Instant) {
        let total = if went_round { &mut self.rebuilt } else { &mut self.copied };
        // A source may have been sound for days, so it is only the last passes that count.
        let kept = REMEMBERED.as_secs_f64() / REMEMBERED.max(total.took).as_secs_f64();
        total.bytes = (total.bytes as f64 * kept) as u64 + haul.bytes;
        total.took = total.took.mul_f64(kept) + haul.took;
        // A first pass may only have waited for leavers to be spared.
        if self.rebuilt.took >= LEAST_TURN && self.rebuilt.speed() <= self.copied.speed() {
            self.put_off(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copying_gets_half_of_the_time_that_is_left_and_gets_it_again_if_it_was_faster() {
        let (start, mut detour) = (Instant::now(), Detour::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        let due = |seconds| Some((Duration::from_secs(seconds), at(seconds)));
        let haul = |bytes, seconds| Haul { bytes, took: Duration::from_secs(seconds) };
        assert_eq!(detour.begins(None, start), None);
        assert_eq!(detour.begins(due(9000), start), Some(at(4500)));
        assert_eq!(detour.begins(due(300), at(100)), Some(at(200)), "the rate has been raised");

        detour.note(false, haul(1000, 100), at(200));
        detour.note(true, haul(300, 20), at(220));
        assert_eq!(detour.begins(due(300), at(220)), Some(at(200)));
        detour.note(true, haul(0, 20), at(240));
        assert_eq!(detour.begins(due(300), at(240)), Some(at(270)));
    }
}
