//! Pacing a node's work for a change. `journal/pacing-a-change.md` has the measurements.
//!
//! All nodes hear of a switch within a heartbeat. Left alone they would take every idle processor for
//! some seconds, the coordinators' too. So with each heartbeat a node works out what it has left to do,
//! and [one function](speed::speed) says how fast each part goes.

mod editors;
mod speed;

use std::time::Duration;

use parking_lot::Mutex;
use protocol::{Code, Purpose, Scheme, Volume, fleet::Pace, to_coordinator::HeartbeatResponse};
use tokio::{
    sync::watch,
    time::{Instant, sleep, timeout},
};

pub use self::speed::Speed;
use self::{
    editors::EditorWatch,
    speed::{Editors, Outlook, Shape},
};
use crate::{Node, local_state::LocalState, scrub::TIME_TO_REPORT};

/// At the peak, a change has gone on for about so long after the last holder began to fetch the record.
const COORDINATORS_QUEUE: Duration = Duration::from_secs(15);

/// Whether a pause can still be spared.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A part of a node's work for a change.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// Beginning to heal a volume.
    Heal(Volume),
    /// Copying, in all the volumes that have begun.
    Copy,
    /// Reading its slivers back.
    ReadBack,
    /// What else every node does once: it reads its log's headers back, and dials the peers that it watches.
    FirstSteps,
    /// Reading back and fetching the record of edits.
    Record,
    /// Storing the switch's row, which a ledger that has gone back would need.
    SwitchRow,
}

/// What a heartbeat's response says of the running change.
pub struct Terms {
    since_switch: Duration,
    time_left: Duration,
    /// For a crash to be noticed, and for healing to begin and to report.
    fixed: Duration,
    holders: usize,
    /// The volumes in which all that this node is to get can be copied.
    to_copy: Vec<Volume>,
    for_edits: Option<Duration>,
}

impl Terms {
    pub fn of(response: &HeartbeatResponse, holders: usize) -> Option<Terms> {
        Some(Terms {
            since_switch: response.now.saturating_sub(response.began),
            time_left: response.due?.saturating_sub(response.now),
            fixed: Pace::fixed_time(response.dead_after),
            holders,
            to_copy: response.to_copy.clone(),
            for_edits: response.for_edits,
        })
    }
}

/// What is left of the work, as of the last heartbeat. Times are at full speed.
struct Plan {
    terms: Terms,
    made: Instant,
    scheme: Scheme,
    editors: Editors,
    /// The node's own place among the starts.
    place: f64,
    /// A successor learns its slivers' sizes only as they come, so this goes by the fullest node.
    to_heal: Duration,
    /// It lacks slivers that it can't copy.
    has_rebuilds: bool,
    to_read_back: Duration,
    /// For all that it stores.
    to_scan: Duration,
}

impl Plan {
    fn speed(&self, work: Work, now: Instant) -> Speed {
        let Plan { terms, scheme, to_heal, .. } = self;
        let for_crashes = terms.fixed + to_heal.mul_f64(Pace::scans_to_heal(*scheme) - 1.0);
        let (needed, kept, place, is_repair_due) = match work {
            Work::Heal(volume) => {
                (*to_heal, for_crashes, place_of(volume, *scheme), !terms.to_copy.contains(&volume))
            }
            Work::Copy => (*to_heal, for_crashes, 0.0, self.has_rebuilds),
            Work::ReadBack | Work::FirstSteps => {
                let to_help = self.to_scan.mul_f64(Pace::scans_to_help(*scheme));
                (self.to_read_back, to_help + TIME_TO_REPORT, self.place, false)
            }
            Work::Record => (terms.for_record(), TIME_TO_REPORT, self.place, false),
            Work::SwitchRow => (Duration::ZERO, Duration::ZERO, self.place, true),
        };
        let age = now - self.made;
        speed::speed(Outlook {
            since_switch: terms.since_switch + age,
            time_left: terms.time_left.saturating_sub(age),
            needed,
            kept,
            holders: terms.holders,
            place,
            shape: if matches!(work, Work::ReadBack) { Shape::Steady } else { Shape::Burst },
            editors: self.editors,
            is_repair_due,
        })
    }

    /// A helper can't tell how far its callers are. But none should be left in the bound's second half.
    fn is_repair_behind(&self) -> bool {
        let Terms { since_switch, time_left, fixed, .. } = self.terms;
        time_left < since_switch.max(fixed)
            || !self.to_heal.is_zero() && self.speed(Work::Copy, self.made) == Speed::Behind
    }
}

impl Terms {
    /// The part of the bound that goes by the amount of work.
    fn for_work(&self) -> Duration {
        (self.since_switch + self.time_left).saturating_sub(self.fixed)
    }

    /// With a margin, since the rates that the bound assumes for it rest on one measurement, and busy
    /// coordinators have a queue.
    fn for_record(&self) -> Duration {
        self.for_edits
            .map_or(Duration::MAX, |it| it.saturating_mul(2).saturating_add(COORDINATORS_QUEUE))
            .min(self.for_work())
    }
}

/// The same on every node, so that a volume's rebuilders share their decodes. Multiples of the golden
/// ratio are evenly spread. Under Red Stuff all volumes share each call to a helper, and so begin at once.
fn place_of(volume: Volume, scheme: Scheme) -> f64 {
    match scheme {
        Scheme::Grid { .. } => (f64::from(volume.0) * 0.618_033_988_749_895).fract(),
        Scheme::RedStuff => 0.0,
    }
}

pub struct Pacer {
    /// `None` while no change runs.
    plan: watch::Sender<Option<Plan>>,
    place: f64,
    editors: Mutex<EditorWatch>,
    /// The most slivers that the node has lacked since so many switches.
    most_missing: Mutex<(u64, u64)>,
}

impl Pacer {
    pub fn new() -> Pacer {
        let (plan, editors, most_missing) = Default::default();
        Pacer { plan, place: rand::random(), editors, most_missing }
    }

    pub fn speed(&self, work: Work) -> Speed {
        self.plan.borrow().as_ref().map_or(Speed::Full, |it| it.speed(work, Instant::now()))
    }

    pub fn are_processors_full(&self) -> bool {
        self.editors.lock().are_processors_full()
    }

    #[cfg(test)]
    pub fn fill_processors(&self) {
        self.editors.lock().fill_processors();
    }

    pub fn has_begun(&self, work: Work) -> bool {
        !matches!(self.speed(work), Speed::Wait(_))
    }

    pub async fn until_it_begins(&self, work: Work) {
        let mut plans = self.plan.subscribe();
        while let Speed::Wait(wait) = self.speed(work) {
            _ = timeout(wait, plans.changed()).await;
        }
    }

    /// What is to be paid of the repair rate for copying these bytes, besides themselves.
    pub fn surcharge(&self, bytes: usize) -> usize {
        let Speed::Slowed(times) = self.speed(Work::Copy) else { return 0 };
        (bytes as f64 * (times - 1.0)) as usize
    }

    /// After a step of reading back that `began` then, and takes this long `at_rate`. A surcharge would
    /// take the rate from the nodes that this one helps.
    pub async fn pause_reading_back(&self, began: Instant, at_rate: Duration) {
        while let Speed::Slowed(times) = self.speed(Work::ReadBack)
            && let left @ 0.001.. = at_rate.as_secs_f64() * times - began.elapsed().as_secs_f64()
        {
            sleep(Duration::from_secs_f64(left.min(LOOK_EVERY.as_secs_f64()))).await;
        }
    }

    /// The part of the slivers that have yet to arrive. All, while the node is still counting.
    fn share_missing(&self, state: &LocalState) -> f64 {
        let missing = state.volumes.values().map(|it| it.missing_slivers()).sum::<Option<u64>>();
        let Some(missing) = missing else { return 1.0 };
        let (switches, most) = &mut *self.most_missing.lock();
        let is_same = std::mem::replace(switches, state.unread.switches) == state.unread.switches;
        *most = if is_same { missing.max(*most) } else { missing };
        missing as f64 / (*most).max(1) as f64
    }
}

impl Node {
    /// To be called with each heartbeat response, once the node has taken that in.
    pub(crate) fn plan_work(&self, terms: Option<Terms>, code: Code) {
        let (pacer, stats, made) = (&self.pacer, self.store.stats(), Instant::now());
        let (speeds, scheme) = (self.speeds(), code.scheme());
        let mut plan = terms.map(|terms| {
            let state = self.state.lock();
            let turns = state.assignments.scope.as_ref().map(|it| it.turn.of).unwrap_or_default();
            let share = pacer.share_missing(&state) / Pace::scans(scheme, turns);
            let mut others = state.volumes.iter().filter(|it| !terms.to_copy.contains(it.0));
            Plan {
                made,
                scheme,
                editors: Editors::Absent,
                place: pacer.place,
                to_heal: terms.for_work().mul_f64(share),
                has_rebuilds: others.any(|(_, it)| it.missing_slivers() != Some(0)),
                to_read_back: state.unread.time_needed(speeds),
                to_scan: speeds.time_for(stats.stored_bytes),
                terms,
            }
        });
        let served = stats.read_bytes(Purpose::Download) + stats.written_bytes(Purpose::Upload);
        let editors = pacer.editors.lock().note(served, plan.is_some(), made);
        plan.iter_mut().for_each(|it| it.editors = editors);
        self.threads.set_behind(plan.as_ref().is_some_and(Plan::is_repair_behind));
        pacer.plan.send_replace(plan);
    }
}

#[cfg(test)]
mod tests;
