//! The order in which a rebuilder's batches, and a helper's reads, spend the repair rate.
//!
//! Under Red Stuff a change's rebuilders share a helper's reads only while they are at about the
//! same point of a volume, and each begins wherever its copy had got to. So at both ends the work
//! that is furthest behind goes first. Whoever is ahead waits for the rest, and then they go on as
//! one scan. A leaver that crashes later has been copied further, so it never sets that scan back.
//!
//! A rebuilder that has failed during the change may be far behind, and again each time that it fails.
//! The sound ones must not wait for that, so the troubled make a second scan among themselves.
//!
//! All other work goes in laps, with one turn for each volume and axis in a lap, and the lowest
//! volume first. In order of arrival each rebuilder would begin somewhere else, and none could
//! finish a batch until its helpers had read them all.

use std::{collections::BTreeMap, time::Duration};

use protocol::{Axis, Volume, to_node::ScanPoint};
use tokio::{sync::watch, time::Instant};

/// One of this many of the scan's turns goes to whoever has waited longest. So passes that are far
/// ahead still come to an end, and a rebuilder that keeps starting over can't stop the others.
const LONGEST_WAIT_EVERY: u64 = 32;

pub type Lane = (Volume, Axis);

/// Counts arrivals.
type Ticket = u64;

#[derive(Default)]
pub struct Line {
    state: watch::Sender<State>,
    /// Nobody goes first for having waited less than this.
    patience: Duration,
}

#[derive(Default)]
struct State {
    sound: Scan,
    troubled: Scan,
    /// With the lap of each.
    others: BTreeMap<Ticket, (u64, Lane)>,
    tickets: Ticket,
    turns_held: usize,
    sound_went_last: bool,
    /// Of the rest.
    troubled_went_last: bool,
    /// When a turn last ended. All who are woken by that must agree on who is next.
    changed: Option<Instant>,
    lap: u64,
    next_laps: BTreeMap<Lane, u64>,
}

#[derive(Default)]
struct Scan {
    waiting: BTreeMap<Ticket, (ScanPoint, Lane, Instant)>,
    turns: u64,
}

/// A place in the line, and then a turn, until it is dropped.
pub struct Turn<'a> {
    line: &'a Line,
    ticket: Ticket,
}

impl Line {
    pub fn with_patience(patience: Duration) -> Line {
        Line { patience, ..Line::default() }
    }

    /// Waits until this work is next, and fewer than `at_once` have their turns.
    pub async fn turn(&self, lane: Lane, point: Option<ScanPoint>, at_once: usize) -> Turn<'_> {
        self.wait(at_once, |state, ticket| match point {
            Some(point) => state.sound.join(ticket, point, lane),
            None => state.join_others(ticket, lane),
        })
        .await
    }

    /// The same in the second scan.
    pub async fn troubled_turn(&self, lane: Lane, point: ScanPoint, at_once: usize) -> Turn<'_> {
        self.wait(at_once, |state, ticket| state.troubled.join(ticket, point, lane)).await
    }

    async fn wait(&self, at_once: usize, join: impl FnOnce(&mut State, Ticket)) -> Turn<'_> {
        let (mut changes, mut ticket) = (self.state.subscribe(), 0);
        self.state.send_if_modified(|state| {
            state.tickets += 1;
            ticket = state.tickets;
            join(state, ticket);
            false
        });
        let turn = Turn { line: self, ticket };
        let begin = |state: &mut State| {
            let is_next = state.turns_held < at_once && state.next(self.patience) == Some(ticket);
            is_next.then(|| state.begin(ticket)).is_some()
        };
        while !self.state.send_if_modified(begin) {
            changes.changed().await.expect("the line outlives its turns");
        }
        turn
    }
}

impl State {
    fn join_others(&mut self, ticket: Ticket, lane: Lane) {
        let lap = self.lap.max(self.next_laps.get(&lane).copied().unwrap_or(0));
        self.next_laps.insert(lane, lap + 1);
        self.others.insert(ticket, (lap, lane));
    }

    /// The scan and the rest alternate. A missed upload can't wait for a scan of days, and a change
    /// shouldn't wait for every disk that was wiped. The rest's turns are shared in the same way.
    fn next(&self, patience: Duration) -> Option<Ticket> {
        let [sound, troubled] =
            [&self.sound, &self.troubled].map(|it| it.next(self.changed, patience));
        let other = least(&self.others);
        let rest = if self.troubled_went_last { other.or(troubled) } else { troubled.or(other) };
        if self.sound_went_last { rest.or(sound) } else { sound.or(rest) }
    }

    fn begin(&mut self, ticket: Ticket) {
        self.turns_held += 1;
        self.sound_went_last = self.sound.begin(ticket);
        if !self.sound_went_last {
            self.troubled_went_last = self.troubled.begin(ticket);
        }
        if let Some((lap, _)) = self.others.remove(&ticket) {
            self.lap = lap;
        }
    }

    fn leave(&mut self, ticket: Ticket) {
        self.changed = Some(Instant::now());
        let [sound, troubled] = [&mut self.sound.waiting, &mut self.troubled.waiting];
        if sound.remove(&ticket).or(troubled.remove(&ticket)).is_none()
            && self.others.remove(&ticket).is_none()
        {
            self.turns_held -= 1;
        }
        if self.turns_held == 0 && sound.is_empty() && troubled.is_empty() && self.others.is_empty()
        {
            *self = State::default();
        }
    }
}

impl Scan {
    fn join(&mut self, ticket: Ticket, point: ScanPoint, lane: Lane) {
        self.waiting.insert(ticket, (point, lane, Instant::now()));
    }

    fn next(&self, now: Option<Instant>, patience: Duration) -> Option<Ticket> {
        let overdue = self.waiting.first_key_value().filter(|(_, (.., came))| {
            (self.turns + 1).is_multiple_of(LONGEST_WAIT_EVERY)
                && now.is_some_and(|now| now.duration_since(*came) >= patience)
        });
        overdue.map(|(&ticket, _)| ticket).or_else(|| least(&self.waiting))
    }

    /// Says whether the ticket was one of its own.
    fn begin(&mut self, ticket: Ticket) -> bool {
        let is_own = self.waiting.remove(&ticket).is_some();
        self.turns += u64::from(is_own);
        is_own
    }
}

/// Of equals, the first to have come.
fn least(waiting: &BTreeMap<Ticket, impl Ord>) -> Option<Ticket> {
    waiting.iter().min_by(|a, b| a.1.cmp(b.1)).map(|(&ticket, _)| ticket)
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        self.line.state.send_modify(|state| state.leave(self.ticket));
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use parking_lot::Mutex;
    use tokio::time::{sleep, timeout};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    #[tokio::test(start_paused = true)]
    async fn volumes_take_turns_from_the_lowest_and_a_batch_that_leaves_holds_up_nobody() {
        let (line, paid) = (Line::default(), Mutex::new(vec![]));
        let batch = async |volume| {
            let time_limit = Duration::from_millis(if volume == 1 { 500 } else { 60_000 });
            if let Ok(_turn) =
                timeout(time_limit, line.turn((Volume(volume), Axis::Primary), None, 1)).await
            {
                sleep(SECOND).await;
                paid.lock().push(volume);
            }
        };
        join_all([5, 5, 9, 2, 2, 2, 1, 7].map(batch)).await;
        assert_eq!(*paid.lock(), [5, 2, 7, 9, 2, 5, 2]);
    }

    /// In the order in which they had their turns, and how many seconds it took.
    async fn served(points: &[Option<u16>], at_once: usize) -> (Vec<Option<u16>>, u64) {
        let (line, served, began) = (Line::default(), Mutex::new(vec![]), Instant::now());
        let read = async |&point: &Option<u16>| {
            let _turn = line.turn((Volume(0), Axis::Primary), point.map(ScanPoint), at_once).await;
            served.lock().push(point);
            sleep(SECOND).await;
        };
        join_all(points.iter().map(read)).await;
        (served.into_inner(), began.elapsed().as_secs())
    }

    #[tokio::test(start_paused = true)]
    async fn the_furthest_behind_go_first_and_yet_nobody_waits_for_good() {
        let behind = (1..=LONGEST_WAIT_EVERY as u16).map(Some);
        let came =
            Vec::from_iter([500, 900, 800].map(Some).into_iter().chain(behind.clone().rev()));
        let mut went = Vec::from_iter([Some(500)].into_iter().chain(behind).chain([Some(800)]));
        went.insert(LONGEST_WAIT_EVERY as usize - 1, Some(900));
        assert_eq!(served(&came, 1).await.0, went);
        assert_eq!(served(&came[..9], 3).await.1, 3);
    }

    #[tokio::test(start_paused = true)]
    async fn the_scan_and_other_repairs_have_half_of_the_turns_each() {
        let came = [Some(1), Some(2), Some(3), None, None, None, None];
        assert_eq!(served(&came, 1).await.0, [Some(1), None, Some(2), None, Some(3), None, None]);
    }
}
