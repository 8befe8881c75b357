//! Finding a pause of this machine by the nodes' dates (rule 9).
//!
//! If the machine has a coordinator and the ledger's database too, all their clocks may stand still
//! together, and no stamp shows it. So an edit may pass only what came before a stamp that has been
//! *checked*: after it came, the nodes' dates had not leapt.

use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{IdempotencyKey, NodeId, catalog::Subjects, to_node::GetFitness};
use tokio::time::{Instant, sleep};

use crate::{
    Client,
    ledger_clock::{Offset, STOOD_STILL_AFTER},
    order::{CLIENT_WAITS_FOR, WAKING_TAKES},
};

/// How often a gateway has a stamp checked, though no edit needs it.
pub const CHECK_EVERY: Duration = Duration::from_secs(1);

/// By then, whatever waited through a pause is too old to begin again.
const PAUSE_MATTERS_FOR: Duration = CLIENT_WAITS_FOR.saturating_add(WAKING_TAKES);

/// So many are asked, and most of the first few decide, so that no one wrong clock does.
const ASKED: usize = 9;
const ENOUGH: usize = 3;

/// A node's date in milliseconds, and the call that brought it.
pub type Reading = (NodeId, u64, Range<Instant>);

pub struct NodeClock {
    started: Instant,
    /// Each is compared only with its own past, since nodes may disagree about the date.
    offsets: BTreeMap<NodeId, Offset>,
    /// The last stamp that was checked, and when.
    checked: Option<(IdempotencyKey, Instant)>,
    /// The time of the last stamp whose dates had none before them to be compared with.
    compared_since: Duration,
    /// The last that was checked before a pause, and when the pause was found.
    before_pause: Option<(IdempotencyKey, Instant)>,
    /// When this process last began an edit of each subject, if that may be after `checked`.
    edited: HashMap<[u8; 32], Instant>,
}

impl Default for NodeClock {
    fn default() -> NodeClock {
        let (offsets, checked, compared_since, before_pause, edited) = Default::default();
        NodeClock {
            started: Instant::now(),
            offsets,
            checked,
            compared_since,
            before_pause,
            edited,
        }
    }
}

impl NodeClock {
    /// Whether nodes have lately answered. Without them, the stamps have to do.
    pub fn is_known(&self) -> bool {
        self.checked.is_some_and(|(_, at)| at.elapsed() < PAUSE_MATTERS_FOR)
    }

    pub fn has_no_dates(&self) -> bool {
        self.checked.is_none()
    }

    /// A pause before this time of the ledger's may have gone unnoticed.
    pub fn compared_since(&self) -> Duration {
        self.compared_since
    }

    /// Takes in dates that were asked for after this stamp came. If they show a pause, it gives a
    /// time before that.
    pub fn check(&mut self, stamp: IdempotencyKey, readings: &[Reading]) -> Option<Instant> {
        let (mut compared, mut leapt, mut kept) = (0, BTreeMap::new(), BTreeMap::new());
        for (node, date, call) in readings {
            let offset = Offset::of(Duration::from_millis(*date), call.clone(), self.started);
            let last = self.offsets.get(node).copied();
            compared += usize::from(last.is_some());
            match last {
                Some(last) if offset.is_beyond(last) => leapt.insert(*node, offset),
                _ => kept.insert(*node, last.map_or(offset, |last| offset.narrowed_by(last))),
            };
        }
        if compared == 0 {
            self.compared_since = stamp.issued();
        }
        let last = self.checked.replace((stamp, Instant::now()));
        let pause = last.filter(|_| !leapt.is_empty() && 2 * leapt.len() >= compared);
        if let Some((before, _)) = pause {
            let earlier = self.before_pause.filter(|(_, at)| at.elapsed() < PAUSE_MATTERS_FOR);
            self.before_pause = Some((earlier.map_or(before, |(it, _)| it), Instant::now()));
            // The others would show it again.
            self.offsets = leapt;
        }
        self.offsets.extend(kept);
        pause.map(|(_, at)| at)
    }

    /// The latest edit that a request may pass, if its own stamp can't be trusted to say.
    pub fn limit(&self, arrived: Instant, is_checked: bool) -> Option<IdempotencyKey> {
        let pause = self.before_pause.filter(|&(_, found)| arrived < found + WAKING_TAKES);
        pause.or(self.checked.filter(|_| !is_checked && self.is_known())).map(|(key, _)| key)
    }

    /// Says whether this process has just edited one of these subjects. The stamp is then worth a check:
    /// that edit would overtake this one, and no other writer could pass a run of unchecked ones.
    pub fn note_edit(&mut self, subjects: &Subjects) -> bool {
        let mut all = subjects.undone.iter().chain(&subjects.edited);
        let follows_own = all.any(|it| self.edited.contains_key(&it.0));
        if self.is_known() {
            self.edited.extend(subjects.edited.iter().map(|it| (it.0, Instant::now())));
        }
        follows_own
    }

    pub fn forget_old_edits(&mut self) {
        self.edited.retain(|_, at| at.elapsed() < 2 * CHECK_EVERY);
    }

    pub fn reference_nodes(&self) -> Vec<NodeId> {
        self.offsets.keys().copied().collect()
    }
}

impl Client {
    /// Ends once enough of the `reference_nodes` have answered, or of any nodes if there are none.
    pub(crate) async fn ask_nodes_for_date(&self, reference_nodes: Vec<NodeId>) -> Vec<Reading> {
        let Ok(view) = self.view() else { return vec![] };
        let fleet = &view.fleet;
        let ask = |node| {
            let member = fleet.member(node);
            let peer = Some(self.writing.member(member)).filter(|peer| !peer.is_down())?;
            let call = GetFitness { cluster: fleet.cluster, node: member.profile.name.clone() };
            Some(async move {
                let asked = Instant::now();
                Some((node, peer.call(&call).await.ok()?.date.0, asked..Instant::now()))
            })
        };
        let nodes = fleet.mark_tally().replicas().into_iter();
        let calls = FuturesUnordered::from_iter(nodes.filter_map(ask).take(ASKED));
        let answers = calls.filter_map(std::future::ready).take_until(sleep(STOOD_STILL_AFTER));
        let (mut answers, mut readings, mut heard) = (std::pin::pin!(answers), vec![], 0);
        while heard < ENOUGH
            && let Some(reading) = answers.next().await
        {
            heard +=
                usize::from(reference_nodes.is_empty() || reference_nodes.contains(&reading.0));
            readings.push(reading);
        }
        readings
    }
}

#[cfg(test)]
pub mod tests {
    use super::*;
    use crate::ledger_clock::tests::stamp;

    /// Of the first nodes, in seconds.
    pub fn dates(seconds: [u64; 3]) -> Vec<Reading> {
        let reading = |(node, date)| (NodeId(node), date * 1000, Instant::now()..Instant::now());
        (0..).zip(seconds).map(reading).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn most_nodes_show_a_pause_once_however_they_disagree_about_the_date() {
        for (later, is_pause) in [
            ([101, 501, 901], false),
            ([111, 501, 901], false),
            ([1, 1, 1], false),
            ([111, 511, 1], true),
        ] {
            let (mut clock, key) = (NodeClock::default(), stamp(0, 0).key);
            assert!(clock.check(key, &dates([100, 500, 900])).is_none());
            sleep(CHECK_EVERY).await;
            assert_eq!(clock.check(key, &dates(later)).is_some(), is_pause);
            assert!(clock.check(key, &dates(later)).is_none());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn nodes_that_stay_silent_hold_no_edit_back_for_ever() {
        let (mut clock, key) = (NodeClock::default(), stamp(0, 0).key);
        clock.check(key, &dates([100; 3]));
        assert_eq!(clock.limit(Instant::now(), false), Some(key));
        sleep(PAUSE_MATTERS_FOR).await;
        assert_eq!(clock.limit(Instant::now(), false), None);
    }
}
