//! The course of a volume's healing: from what its passes have found to what the next is told. There is
//! no I/O here.

use std::time::Duration;

use tokio::time::Instant;

use super::{
    detour::{Detour, Haul},
    timetable::Timetable,
};

/// All that a pass knows of the earlier ones, and of the change's time.
#[derive(Clone, Copy, Default)]
pub struct Brief {
    /// How long they have made no progress, beyond what congestion explains.
    pub stalled: Duration,
    /// What that was when the previous pass began.
    pub stalled_before: Duration,
    pub is_for_missed: bool,
    /// When slow sources have had their time: see [`Detour`].
    pub copy_until: Option<Instant>,
    /// They only trickle, so it goes round them however many shards are moving.
    pub source_trickles: bool,
    /// There is one while a change runs.
    pub timetable: Option<Timetable>,
}

/// What a pass does about slivers that a peer offers.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Offer {
    /// It ends when copying has had its time.
    CopyInTime,
    /// That is past, but there is no better way.
    CopyToTheEnd,
    Rebuild,
}

impl Brief {
    /// Half of the change's time is up, so it waits for no slow source that it can do without.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.copy_until.is_some_and(|until| now >= until)
    }

    /// A rebuild `is_too_dear` on full processors, or if over f shards move: the bound allows for no more.
    pub fn about_an_offer(&self, is_handoff: bool, is_too_dear: bool, now: Instant) -> Offer {
        match self.is_overdue(now) {
            false => Offer::CopyInTime,
            true if is_handoff && (!is_too_dear || self.source_trickles) => Offer::Rebuild,
            true => Offer::CopyToTheEnd,
        }
    }
}

/// What has come of a pass so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct Outcome {
    /// Without one it has tried nothing, and so says nothing of its peers.
    pub had_roster: bool,
    pub wrote: bool,
    /// Something has failed, so the plan may be wrong.
    pub failed: bool,
    /// A rebuild has failed, or has found too few slivers.
    pub misled: bool,
    /// It has taken an offer as [`Offer::CopyInTime`], and one as [`Offer::Rebuild`].
    pub copied: bool,
    pub went_round: bool,
    /// It has left stripes until the leavers' successors have copied them.
    pub awaits_copies: bool,
    /// It has left work to the next pass, which will go round a slow peer.
    pub put_off: bool,
}

impl Outcome {
    /// Copying has had its time, so the next pass may do better.
    pub fn has_yielded(&self, brief: &Brief, now: Instant) -> bool {
        self.copied && brief.is_overdue(now)
    }

    /// Whether the next pass had better wait, since it would only do the same.
    pub fn is_fruitless(&self, brief: &Brief, now: Instant) -> bool {
        !self.wrote && !self.has_yielded(brief, now) && !self.put_off
    }
}

/// How things stand before a pass.
pub struct Standing {
    pub stalled: Duration,
    pub is_for_missed: bool,
    /// When the running change is due, on the ledger's clock and on this node's.
    pub due: Option<(Duration, Instant)>,
    /// The slivers that the volume lacks, once they are counted, and those that the pass is for.
    pub missing: Option<u64>,
    pub in_window: u64,
}

pub struct Course {
    detour: Detour,
    last: Brief,
    /// A storm's rebuild earns no more time to wait for slow helpers.
    may_copy_on: bool,
    was_copying: bool,
}

impl Course {
    pub fn new() -> Course {
        let (detour, last) = Default::default();
        Course { detour, last, may_copy_on: true, was_copying: false }
    }

    pub fn next(&mut self, standing: Standing, now: Instant) -> Brief {
        let Standing { stalled, is_for_missed, due, missing, in_window } = standing;
        self.detour.begins(due, now);
        let slivers = missing.unwrap_or(0).max(in_window);
        let timetable = Timetable::next(self.last.timetable, due, slivers, now);
        if let Some(slivers) = missing.filter(|_| self.may_copy_on) {
            self.detour.note_missing(slivers, now);
        }
        if self.was_copying && timetable.is_some_and(|it| it.is_hopeless(now)) {
            self.detour.note_hopeless(now);
        }
        self.last = Brief {
            stalled,
            stalled_before: self.last.stalled,
            is_for_missed,
            copy_until: self.detour.copy_until(),
            source_trickles: self.detour.trickles(),
            timetable,
        };
        self.last
    }

    pub fn note(&mut self, outcome: Outcome, haul: Haul, now: Instant) {
        if outcome.had_roster {
            self.detour.note(outcome.went_round, haul, now);
            self.may_copy_on = outcome.has_yielded(&self.last, now);
            self.was_copying = outcome.copied;
        } else {
            self.detour.note_untried(now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Offer::*, *};

    /// Passes of 30 s that each copy so many of 1,000 slivers, in a change of 400 s. Gives the second at
    /// which one first turns an offer down.
    fn goes_round_at(copied: u64, over_f_move: bool) -> Option<u64> {
        let (began, mut course, mut missing) = (Instant::now(), Course::new(), 1000_u64);
        let (bound, took) = (Duration::from_secs(400), Duration::from_secs(30));
        let mut now = began;
        while missing > 0 && now < began + bound {
            let standing = Standing {
                stalled: Duration::ZERO,
                is_for_missed: false,
                due: Some((bound, began + bound)),
                missing: Some(missing),
                in_window: missing,
            };
            let offer = course.next(standing, now).about_an_offer(true, over_f_move, now);
            if offer == Rebuild {
                return Some((now - began).as_secs());
            }
            (now, missing) = (now + took, missing.saturating_sub(copied));
            let outcome =
                Outcome { had_roster: true, copied: offer == CopyInTime, ..Outcome::default() };
            course.note(outcome, Haul { bytes: copied, took }, now);
        }
        None
    }

    #[test]
    fn a_source_is_gone_round_only_if_it_is_behind_and_soonest_if_it_trickles() {
        for (name, copied, over_f_move, expected) in [
            ("on schedule", 90, false, None),
            ("behind", 60, false, Some(210)),
            ("behind, with no time to rebuild all", 60, true, None),
            ("a trickle", 10, true, Some(120)),
        ] {
            assert_eq!(goes_round_at(copied, over_f_move), expected, "{name}");
        }
    }

    #[test]
    fn missed_writes_are_always_copied() {
        let now = Instant::now();
        let overdue = Brief { copy_until: Some(now), source_trickles: true, ..Brief::default() };
        assert_eq!(overdue.about_an_offer(false, false, now), CopyToTheEnd);
        assert_eq!(Brief::default().about_an_offer(true, false, now), CopyInTime);
    }
}
