//! When the writer's next turn begins. On a hard disk each commit is a seek, so calls wait to share one.
//!
//! An upload's stripes come in a burst. Committing the first at once would waste a seek, and leave the
//! rest to wait out the interval. So they are committed when the burst has ended, and a disk that has been
//! idle may do that early. On average there is still at most one turn in each interval.

use std::time::Duration;

use tokio::time::Instant;

/// A burst has ended after a silence of this share of the interval, which is about a seek.
const SILENCE_SHARE: u32 = 12;

/// How many turns uploads may be ahead of the average.
const MOST_AHEAD: u32 = 2;

#[derive(Default)]
pub struct Pace {
    interval: Duration,
    /// An interval after the last turn began.
    next_turn: Option<Instant>,
    /// The same, had no turn been early.
    next_on_average: Option<Instant>,
    /// When the first and the last of the waiting uploads arrived.
    burst: Option<(Instant, Instant)>,
}

impl Pace {
    pub fn new(interval: Duration) -> Pace {
        Pace { interval, ..Pace::default() }
    }

    pub fn note_upload(&mut self, now: Instant) {
        self.burst = Some((self.burst.map_or(now, |(first, _)| first), now));
    }

    pub fn note_turn(&mut self, now: Instant) {
        let latest = now + MOST_AHEAD * self.interval;
        let on_average = self.next_on_average.map_or(now, |it| it.clamp(now, latest));
        self.next_on_average = Some(on_average + self.interval);
        self.next_turn = Some(now + self.interval);
    }

    /// No upload waits any more.
    pub fn end_burst(&mut self) {
        self.burst = None;
    }

    /// Whether the burst could wait for a step of repair, and still be committed within the interval.
    pub fn has_just_begun(&self, now: Instant) -> bool {
        self.burst.is_some_and(|(first, _)| now < first + self.interval / 3)
    }

    pub fn due(&self) -> Option<Instant> {
        let Some((first, last)) = self.burst else { return self.next_turn };
        let ended = (last + self.interval / SILENCE_SHARE).min(first + self.interval);
        let allowed =
            self.next_on_average.and_then(|it| it.checked_sub(MOST_AHEAD * self.interval));
        allowed.max(Some(ended))
    }

    /// From the start of the last turn until another could begin, as long as that has just ended.
    pub fn turn_time(&self) -> Duration {
        self.interval + self.next_turn.map_or(Duration::ZERO, |due| due.elapsed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the turns begin, for uploads that arrive at these times. All are in milliseconds.
    fn turns(arrivals: impl IntoIterator<Item = u64>) -> Vec<u64> {
        let (mut pace, start) = (Pace::new(Duration::from_millis(120)), Instant::now());
        let (mut turns, mut is_waiting) = (vec![], false);
        for arrival in arrivals.into_iter().chain([1 << 20]) {
            let now = start + Duration::from_millis(arrival);
            if let Some(due) = pace.due().filter(|&due| is_waiting && due <= now) {
                pace.note_turn(due);
                pace.end_burst();
                turns.push((due - start).as_millis() as u64);
            }
            pace.note_upload(now);
            is_waiting = true;
        }
        turns
    }

    #[test]
    fn a_burst_shares_one_commit_and_waits_for_no_more_than_an_interval() {
        assert_eq!(turns(0..=40), [50]);
        assert_eq!(turns(0..=150), [120, 160]);
        assert_eq!(turns([0, 30, 60, 90, 100]), [10, 40, 70, 130]);
    }

    #[test]
    fn no_steady_load_gets_more_than_a_commit_in_each_interval() {
        for gap in [1, 9, 11, 50, 119] {
            let turns = turns((0..12_000).step_by(gap));
            assert!(turns.len() <= 103, "{} at {gap}", turns.len());
            assert!(turns.windows(2).all(|it| it[1] - it[0] <= 130), "{gap}");
        }
    }
}
