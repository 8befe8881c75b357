//! Finding a pause of this machine by the nodes' dates (rule 9).
//!
//! If the machine has a coordinator and the ledger's database too, all their clocks may stand still
//! together, and no stamp shows it. So an edit may pass only what came before a stamp that has been
//! *checked*: after it came, the nodes have [voted](super::pause_vote) that there was no pause.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    time::Duration,
};

use futures::{Stream, StreamExt, stream::FuturesUnordered};
use protocol::{IdempotencyKey, NodeId, catalog::Subjects, fleet::Fleet, to_node::GetFitness};
use tokio::time::{Instant, sleep};

use super::{
    ledger_clock::STOOD_STILL_AFTER,
    machines::{Machine, are_enough_alone},
    pause_vote::{Candidate, Poll, Reading, Verdict, Voters},
    pauses::WAKING_TAKES,
};
use crate::{CLIENT_WAITS_FOR, Client};

/// How often a gateway has a stamp checked, though no edit needs it.
pub const CHECK_EVERY: Duration = Duration::from_secs(1);

/// By then, whatever waited through a pause is too old to begin again.
const PAUSE_MATTERS_FOR: Duration = CLIENT_WAITS_FOR.saturating_add(WAKING_TAKES);

#[derive(Default)]
pub struct NodeClock {
    pub voters: Voters,
    /// The last stamp that was checked, and when.
    checked: Option<(IdempotencyKey, Instant)>,
    /// The time of the last stamp whose dates had none before them to be compared with.
    compared_since: Duration,
    /// The last that was checked before what may have been a pause, and when that was found.
    before_pause: Option<(IdempotencyKey, Instant)>,
    gap: Option<Gap>,
    /// When this process last began an edit of each subject, if that may be after `checked`.
    edited: HashMap<[u8; 32], Instant>,
}

/// A time that the nodes who answered knew nothing of. Those who do may be restarting, and can then
/// still rule out a pause in it.
#[derive(Clone, Copy)]
struct Gap {
    since: Option<Instant>,
    until: Instant,
    /// As they were before it.
    compared_since: Duration,
    before_pause: Option<(IdempotencyKey, Instant)>,
}

impl NodeClock {
    /// Whether nodes have lately answered.
    pub fn is_known(&self) -> bool {
        self.checked.is_some_and(|(_, at)| at.elapsed() < PAUSE_MATTERS_FOR)
    }

    /// Once answers have kept coming too late, as behind a link's uploads, slow ones have to do.
    fn wait_for_dates(&self) -> Duration {
        if self.is_known() || self.has_no_dates() { STOOD_STILL_AFTER } else { CLIENT_WAITS_FOR }
    }

    pub fn has_no_dates(&self) -> bool {
        self.checked.is_none()
    }

    /// A pause before this time of the ledger's may have gone unnoticed.
    pub fn compared_since(&self) -> Duration {
        self.compared_since
    }

    fn gap(&self) -> Option<Gap> {
        self.gap.filter(|it| it.until.elapsed() < PAUSE_MATTERS_FOR)
    }

    /// Whether the nodes that have yet to answer couldn't change the outcome.
    pub fn is_decided(&self, poll: &Poll) -> bool {
        self.voters.is_decided(poll)
            && self.gap().is_none_or(|gap| self.voters.is_decided_since(poll, gap.since))
    }

    /// Takes in dates that were asked for after this stamp came. It also gives a time before any
    /// pause that they show.
    pub fn check(&mut self, stamp: IdempotencyKey, poll: &Poll) -> (Verdict, Instant) {
        if self.checked.is_some_and(|(last, _)| !last.has_history_of(stamp)) {
            self.follow_rebuild(stamp.issued());
        }
        let (since, gap) = (self.voters.judged_until(), self.gap());
        let bridged = gap
            .filter(|gap| poll.began >= gap.until && self.voters.is_steady_since(poll, gap.since));
        let (verdict, now) = (self.voters.judge(poll), Instant::now());
        match (verdict, bridged) {
            (Verdict::TooFew, _) => return (verdict, now),
            (Verdict::Unknown, _) => {
                let NodeClock { compared_since, before_pause, .. } = *self;
                let first = Gap { since, until: now, compared_since, before_pause };
                self.gap = since.and(Some(Gap { until: now, ..gap.unwrap_or(first) }));
                self.compared_since = stamp.issued();
            }
            (Verdict::Paused, _) => self.gap = None,
            (Verdict::Steady, Some(Gap { compared_since, before_pause, .. })) => {
                (self.gap, self.compared_since, self.before_pause) =
                    (None, compared_since, before_pause);
            }
            (Verdict::Steady, None) => {}
        }
        let Some((before, at)) = self.checked.replace((stamp, now)) else { return (verdict, now) };
        if verdict != Verdict::Steady {
            let earlier = self.before_pause.filter(|(_, at)| at.elapsed() < PAUSE_MATTERS_FOR);
            self.before_pause = Some((earlier.map_or(before, |(it, _)| it), now));
        }
        (verdict, at)
    }

    /// A rebuild may have set the ledger's clock back, to about this time. All that is known came before.
    fn follow_rebuild(&mut self, now: Duration) {
        self.compared_since = now;
        self.gap.iter_mut().for_each(|it| it.compared_since = now);
    }

    /// The latest edit that a request may pass, if its own stamp can't be trusted to say.
    pub fn limit(&self, arrived: Instant, is_checked: bool) -> Option<IdempotencyKey> {
        let pause = self.before_pause.filter(|&(_, found)| arrived < found + WAKING_TAKES);
        pause.or(self.checked.filter(|_| !is_checked)).map(|(key, _)| key)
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
}

/// Takes each member's machine.
fn poll_of(
    fleet: &Fleet,
    machines: &[Machine],
    can_vote: &BTreeSet<NodeId>,
    is_up: impl Fn(NodeId) -> bool,
) -> Poll {
    let mut shards = BTreeMap::<_, usize>::new();
    for assignment in fleet.committee.first().into_iter().flatten() {
        *shards.entry(machines[assignment.holder.index()]).or_default() += 1;
    }
    let largest = shards.into_iter().max_by_key(|it| it.1).map(|it| it.0);
    let alone = largest.filter(|&it| are_enough_alone(fleet, |node| machines[node.index()] == it));
    let replicas = fleet.mark_tally().replicas();
    let nodes = fleet.nodes().filter_map(|(node, member)| {
        let (machine, is_replica) = (machines[node.index()], replicas.contains(&node));
        let candidate = Candidate { node, machine, is_replica, is_leaving: member.leaving };
        (!member.is_dead() || is_replica && is_up(node)).then_some(candidate)
    });
    Poll::among(nodes.collect(), alone, can_vote, is_up)
}

impl Client {
    /// Gives whom it asks, and their answers as they come.
    pub(crate) fn ask_nodes_for_date(&self) -> Option<(Poll, impl Stream<Item = Reading> + Unpin)> {
        let view = self.view().ok()?;
        let fleet = &view.fleet;
        let is_up = |node| !self.writing.member(fleet.member(node)).is_down();
        let machines = fleet.members.iter();
        let machines = machines.map(|it| self.wall_clocks.lock().machines.of_node(&it.profile));
        let poll = poll_of(fleet, &Vec::from_iter(machines), &self.clock.who_can_vote(), is_up);
        let calls = FuturesUnordered::new();
        for node in poll.nodes() {
            let member = fleet.member(node);
            let peer = self.writing.member(member);
            let call = GetFitness { cluster: fleet.cluster, node: member.profile.name.clone() };
            let (clocks, address) = (self.wall_clocks.clone(), member.profile.address.clone());
            calls.push(async move {
                let asked = Instant::now();
                let date = peer.call(&call).await.ok()?.date;
                clocks.lock().machines.note_reached(&address, peer.ip());
                Some((node, date.0, asked..Instant::now()))
            });
        }
        let wait = self.clock.now().nodes.wait_for_dates();
        let answers = calls.filter_map(std::future::ready).take_until(sleep(wait));
        Some((poll, Box::pin(answers.fuse())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::{
        ledger_clock::tests::stamp,
        machines::{Machines, tests::layouts},
        pause_vote::tests::dates,
    };

    #[tokio::test(start_paused = true)]
    async fn one_machine_rules_out_a_pause_only_if_the_others_are_within_f() {
        for (nth, (fleet, is_enough)) in layouts().into_iter().enumerate() {
            let machines = fleet.members.iter().map(|it| Machines::default().of_node(&it.profile));
            let (machines, mut voters) = (Vec::from_iter(machines), Voters::default());
            let is_own = |node: NodeId| machines[node.index()] == machines[0];
            // The first machine is paused for 9 s after the second vote, and then cut off for 5 s.
            for second in 0..8 {
                let is_up = |node| is_own(node) || !(2..7).contains(&second);
                let mut poll = poll_of(&fleet, &machines, &voters.who_can_vote(), is_up);
                let date = |node| second + if second < 2 || is_own(node) { 100 } else { 109 };
                let reading = |node| (node, date(node) * 1000, Instant::now()..Instant::now());
                poll.readings = poll.nodes().into_iter().map(reading).collect();
                let expected = match (second, is_enough) {
                    (0, _) => Verdict::Unknown,
                    (1, _) | (_, true) => Verdict::Steady,
                    (7, _) => Verdict::Paused,
                    _ => Verdict::TooFew,
                };
                assert_eq!(voters.judge(&poll), expected, "{nth}, after {second} s");
                sleep(CHECK_EVERY).await;
            }
        }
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
            assert_eq!(clock.check(key, &dates([100, 500, 900])).0, Verdict::Unknown);
            sleep(CHECK_EVERY).await;
            assert_eq!(clock.check(key, &dates(later)).0 == Verdict::Paused, is_pause);
            assert_eq!(clock.check(key, &dates(later)).0, Verdict::Steady);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn what_came_before_dates_that_show_nothing_goes_by_the_last_that_did() {
        let (mut clock, [before, after]) =
            (NodeClock::default(), [1, 2].map(|it| stamp(it, 0).key));
        let mut first = dates([100; 3]);
        first.readings.pop();
        clock.check(before, &first);
        sleep(Duration::from_millis(1)).await;
        let (arrived, mut others) = (Instant::now(), dates([100; 3]));
        others.readings.remove(0);
        clock.check(after, &others);
        sleep(CHECK_EVERY).await;
        let mut others = dates([101; 3]);
        others.readings.remove(0);
        assert_eq!(clock.check(after, &others).0, Verdict::Steady);
        assert_eq!(clock.limit(arrived, true), Some(before));
        assert_eq!(clock.limit(arrived + WAKING_TAKES, true), None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_rebuild_that_sets_the_ledgers_clock_back_leaves_no_time_in_its_future() {
        let (mut clock, lost) = (NodeClock::default(), stamp(9_000_000, 0).key);
        let mut rebuilt = stamp(1000, 0).key;
        rebuilt.0[15] ^= 1;
        clock.check(lost, &dates([100; 3]));
        sleep(CHECK_EVERY).await;
        assert_eq!(clock.check(rebuilt, &dates([101; 3])).0, Verdict::Steady);
        assert_eq!(clock.compared_since(), rebuilt.issued());
    }

    /// The second machine's nodes may be this one's, so it takes the first to rule out a pause.
    #[tokio::test(start_paused = true)]
    async fn nodes_that_return_with_older_dates_end_that_doubt_unless_they_have_leapt() {
        for (first_shows, is_in_doubt) in [(102, false), (111, true)] {
            let (mut clock, [before, after]) =
                (NodeClock::default(), [1, 2].map(|it| stamp(it, 0).key));
            let without = |machine, seconds| {
                let mut poll = dates(seconds);
                poll.readings.remove(machine);
                poll
            };
            clock.check(before, &without(2, [100; 3]));
            sleep(CHECK_EVERY).await;
            assert_eq!(clock.check(after, &without(0, [101; 3])).0, Verdict::Unknown);
            sleep(CHECK_EVERY).await;
            assert!(!clock.is_decided(&without(0, [102; 3])), "the first is waited for");

            assert_eq!(clock.check(after, &dates([first_shows, 102, 102])).0, Verdict::Steady);
            assert_eq!(clock.limit(Instant::now(), true), is_in_doubt.then_some(before));
            assert_eq!(clock.compared_since(), if is_in_doubt { after } else { before }.issued());
        }
    }
}
