//! Going round a previous holder that delivers, but too slowly.
//!
//! Copying gets half of the time that a change has left, and half of the rest if it is then on schedule.
//! If it is behind, the trouble may be this node's, or the whole network's, and a rebuild would only
//! add to it. So that is tried, and goes on for as long as it is the faster.
//!
//! With read-back turns, half of the time is too little to rebuild everything. So a source that only
//! trickles gets a quarter.

use std::time::Duration;

use tokio::time::Instant;

/// The least time that copying gets, before a rebuild is tried or tried again.
const LEAST_TURN: Duration = Duration::from_secs(5);

/// In less time, a pause can't be told from a trickle.
const TRICKLES_AFTER: Duration = Duration::from_secs(20);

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
    /// The first count of missing slivers in this turn of copying.
    first_count: Option<(u64, Instant)>,
    /// Since a rebuild was last tried.
    copied: Haul,
    rebuilt: Haul,
    /// This turn of copying was cut short, and any was in this change.
    trickles: bool,
    has_trickled: bool,
}

impl Detour {
    /// When copying is to give way. It begins anew when the bound changes, as with the repair rate.
    pub fn begins(&mut self, due: Option<(Duration, Instant)>, now: Instant) -> Option<Instant> {
        if due.map(|it| it.0) != self.due.map(|it| it.0) {
            (self.due, self.has_trickled) = (due, false);
            self.put_off(now);
        }
        self.from
    }

    /// Takes in how many slivers the volume lacks. Copying that is on schedule gets another turn,
    /// since a rebuild reads many times as much.
    pub fn note_missing(&mut self, slivers: u64, now: Instant) {
        let (Some((_, due)), Some(from)) = (self.due, self.from) else { return };
        let (at_first, began) = *self.first_count.get_or_insert((slivers, now));
        let time_left = due.saturating_duration_since(now);
        // Any later, the least turn would leave a rebuild under half of the time.
        if now >= from
            && self.rebuilt.took.is_zero()
            && time_left >= 2 * LEAST_TURN
            && (slivers as f64) < at_first as f64 * time_left.div_duration_f64(due - began)
        {
            self.put_off(now);
            self.first_count = Some((slivers, now));
        }
    }

    /// After a pass that could try nothing. Copying doesn't give way before it has had a turn.
    pub fn note_untried(&mut self, now: Instant) {
        if self.copied.took.is_zero() && self.rebuilt.took.is_zero() {
            self.from = self.from.map(|from| from.max(now + LEAST_TURN));
            self.first_count = None;
        }
    }

    /// Takes in that the volume is far behind, and gives way if it is copying that has had the time.
    pub fn note_hopeless(&mut self, now: Instant) {
        if self.copied.took >= TRICKLES_AFTER && !self.has_trickled {
            (self.trickles, self.has_trickled) = (true, true);
            self.from = self.from.map(|from| from.min(now));
        }
    }

    pub fn trickles(&self) -> bool {
        self.trickles
    }

    pub fn copy_until(&self) -> Option<Instant> {
        self.from
    }

    fn put_off(&mut self, now: Instant) {
        let turn = |due: Instant| LEAST_TURN.max((due.max(now) - due.min(now)) / 2);
        let from = self.due.map(|(_, due)| now + turn(due));
        *self =
            Detour { due: self.due, from, has_trickled: self.has_trickled, ..Detour::default() };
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
    fn copying_has_a_turn_however_long_the_coordinators_were_away_but_only_one() {
        let (start, mut detour) = (Instant::now(), Detour::default());
        let at = |seconds| start + Duration::from_secs(seconds);
        detour.begins(Some((Duration::from_secs(40), at(40))), start);
        for (second, until) in [(2, 20), (30, 35)] {
            detour.note_untried(at(second));
            assert_eq!(detour.copy_until(), Some(at(until)));
        }
        detour.note(false, Haul { bytes: 1, took: LEAST_TURN }, at(35));
        detour.note_untried(at(36));
        assert_eq!(detour.copy_until(), Some(at(35)));
    }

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

    #[test]
    fn copying_gets_another_turn_only_if_it_is_on_schedule() {
        let start = Instant::now();
        let at = |seconds| start + Duration::from_secs(seconds);
        // Seconds and missing slivers, of 1,000 that are due at 100; when copying gives way.
        for (counts, until) in [
            (&[(30, 100)][..], 50),
            (&[(50, 510)], 50),
            (&[(50, 490)], 75),
            (&[(60, 490)], 50),
            (&[(50, 400), (76, 300)], 75),
            (&[(50, 400), (76, 100)], 88),
            (&[(91, 1)], 50),
        ] {
            let mut detour = Detour::default();
            detour.begins(Some((Duration::from_secs(100), at(100))), start);
            detour.note_missing(1000, start);
            counts.iter().for_each(|&(second, slivers)| detour.note_missing(slivers, at(second)));
            assert_eq!(detour.copy_until(), Some(at(until)), "{counts:?}");
        }
    }
}
