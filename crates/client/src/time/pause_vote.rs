//! The nodes' vote on whether this machine has been paused with its clocks.
//!
//! A machine has one vote, however many nodes it runs. Any one may be wrong: this machine's own
//! nodes have stood still with it, and another's date may have been stepped.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    time::Duration,
};

use protocol::NodeId;
use tokio::time::Instant;

use super::ledger_clock::Offset;

/// So many nodes are asked, on as many machines as there are.
const ASKED: usize = 9;

/// So many of them are chosen because they can vote already. A vote of newcomers alone can't rule out a
/// pause, and edits are then refused.
const KEPT: usize = 5;

/// A leap since an older date than this, before the last vote, may be a step from any time since.
const LATELY: Duration = Duration::from_secs(3);

/// Over a longer time, drift could hide a pause.
const FORGET_AFTER: Duration = Duration::from_secs(3600);

/// A node's date in milliseconds, and the call that brought it.
pub type Reading = (NodeId, u64, Range<Instant>);

/// A node that may be asked.
pub struct Candidate<M> {
    pub node: NodeId,
    pub machine: M,
    /// It stores the high-water mark, so it can't be unplugged without counting as a failure.
    pub is_replica: bool,
    pub is_leaving: bool,
}

/// Who is asked for the date, and what has come back.
pub struct Poll {
    pub began: Instant,
    /// With a number for each one's machine.
    asked: BTreeMap<NodeId, usize>,
    /// The machine that is [enough alone](super::machines::are_enough_alone), if one is.
    enough_alone: Option<usize>,
    pub readings: Vec<Reading>,
}

impl Default for Poll {
    fn default() -> Poll {
        Poll { began: Instant::now(), asked: BTreeMap::new(), enough_alone: None, readings: vec![] }
    }
}

impl Poll {
    /// Nodes that are joining are asked before they have shards, so they can vote when the others leave.
    pub fn among<M: Ord>(
        mut nodes: Vec<Candidate<M>>,
        enough_alone: Option<M>,
        can_vote: &BTreeSet<NodeId>,
        is_up: impl Fn(NodeId) -> bool,
    ) -> Poll {
        // The golden ratio spreads the choice over the fleet, and keeps it while others come and go.
        nodes.sort_by_key(|it| (it.is_leaving, it.node.0.wrapping_mul(0x9e37_79b9)));
        let (mut machines, mut kept, mut others) = (BTreeMap::new(), vec![], vec![]);
        for Candidate { node, machine, is_replica, is_leaving } in nodes {
            let next = machines.len();
            let number = machines.entry(machine).or_insert(next);
            kept.extend(can_vote.contains(&node).then_some((node, *number, is_replica)));
            others.extend((is_replica || !is_leaving).then_some((node, *number)));
        }
        let enough_alone = enough_alone.and_then(|it| machines.remove(&it));

        let mut asked = BTreeMap::new();
        let mut offer = |node, machine, in_all, on_its_machine| {
            let is_wanted = asked.len() < in_all
                && asked.values().filter(|&&it| it == machine).count() < on_its_machine;
            asked.extend((is_wanted && is_up(node)).then_some((node, machine)));
        };
        kept.sort_by_key(|&(.., is_replica)| !is_replica);
        kept.into_iter().for_each(|(node, machine, _)| offer(node, machine, KEPT, 1));
        for most in 1..=ASKED {
            others.iter().for_each(|&(node, machine)| offer(node, machine, ASKED, most));
        }
        Poll { asked, enough_alone, ..Poll::default() }
    }

    pub fn nodes(&self) -> Vec<NodeId> {
        self.asked.keys().copied().collect()
    }

    /// Whether one of these machines is not this one, or else has to do.
    fn suffice(&self, machines: &BTreeSet<usize>) -> bool {
        machines.len() > 1 || self.enough_alone.is_some_and(|it| machines.contains(&it))
    }
}

/// About the time since the last verdict that was not `TooFew`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Steady,
    Paused,
    /// Enough have answered, but too few have dates that reach back so far.
    Unknown,
    TooFew,
}

/// One node's dates since it last leapt. Each is compared only with its own past.
#[derive(Clone, Copy)]
struct Run {
    offset: Offset,
    began: Instant,
    heard: Instant,
}

/// Of machines.
#[derive(Default)]
struct Tally {
    answered: BTreeSet<usize>,
    steady: BTreeSet<usize>,
    leapt: BTreeSet<usize>,
}

#[derive(Default)]
pub struct Voters {
    runs: BTreeMap<NodeId, Run>,
    /// The last verdict covers the time until then.
    judged_until: Option<Instant>,
}

impl Voters {
    pub fn judged_until(&self) -> Option<Instant> {
        self.judged_until
    }

    /// For a vote on the time since then. One that began later may have begun after a pause.
    fn run_of(&self, node: NodeId, since: Option<Instant>) -> Option<&Run> {
        self.runs.get(&node).filter(|run| Some(run.began) <= since)
    }

    /// Those whose next date counts, for a pause or against one.
    pub fn who_can_vote(&self) -> BTreeSet<NodeId> {
        let since = self.judged_until;
        let can_vote =
            |&node: &NodeId| self.run_of(node, since).is_some_and(|it| it.is_recent(since));
        self.runs.keys().copied().filter(can_vote).collect()
    }

    fn tally(&self, poll: &Poll, since: Option<Instant>) -> Tally {
        let mut tally = Tally::default();
        for reading in &poll.readings {
            let machine = poll.asked[&reading.0];
            tally.answered.insert(machine);
            let has_voted = tally.steady.contains(&machine) || tally.leapt.contains(&machine);
            let Some(run) = self.run_of(reading.0, since).filter(|_| !has_voted) else { continue };
            if !run.offset_of(reading).is_beyond(run.offset) {
                tally.steady.insert(machine);
            } else if run.is_recent(since) {
                tally.leapt.insert(machine);
            }
        }
        tally
    }

    /// Whether most machines have answered, and the rest couldn't turn the vote.
    pub fn is_decided(&self, poll: &Poll) -> bool {
        self.is_decided_since(poll, self.judged_until)
    }

    /// The same for a vote that reaches further back.
    pub fn is_decided_since(&self, poll: &Poll, since: Option<Instant>) -> bool {
        let Tally { answered, steady, leapt } = self.tally(poll, since);
        let may_vote = |(node, machine): &(&NodeId, &usize)| {
            let has_voted = steady.contains(machine) || leapt.contains(machine);
            let has_answered = poll.readings.iter().any(|it| it.0 == **node);
            !has_voted && !has_answered && self.run_of(**node, since).is_some()
        };
        let awaited = BTreeSet::from_iter(poll.asked.iter().filter(may_vote).map(|it| it.1)).len();
        2 * answered.len() > BTreeSet::from_iter(poll.asked.values()).len()
            && (steady.len() > leapt.len() + awaited || leapt.len() >= steady.len() + awaited)
    }

    /// Whether such a vote rules out a pause between then and the poll's beginning.
    pub fn is_steady_since(&self, poll: &Poll, since: Option<Instant>) -> bool {
        let Tally { steady, leapt, .. } = self.tally(poll, since);
        steady.len() > leapt.len() && poll.suffice(&steady)
    }

    pub fn judge(&mut self, poll: &Poll) -> Verdict {
        self.runs.retain(|_, run| run.heard.elapsed() < FORGET_AFTER);
        let Tally { answered, steady, leapt } = self.tally(poll, self.judged_until);
        let (verdict, until) = if !leapt.is_empty() && leapt.len() >= steady.len() {
            // The others would show it again.
            self.runs.clear();
            (Verdict::Paused, Instant::now())
        } else if poll.suffice(&steady) {
            (Verdict::Steady, poll.began)
        } else if poll.suffice(&answered) {
            (Verdict::Unknown, Instant::now())
        } else {
            return Verdict::TooFew;
        };
        self.judged_until = self.judged_until.max(Some(until));
        poll.readings.iter().for_each(|it| self.note(it));
        verdict
    }

    /// Takes in a date that has had no vote, for the next to be compared with.
    pub fn note(&mut self, reading @ (node, date, call): &Reading) {
        let run = match self.runs.get(node).map(|run| (run, run.offset_of(reading))) {
            Some((run, _)) if call.end < run.heard => return,
            Some((run, offset)) if !offset.is_beyond(run.offset) => {
                // No clock runs this much faster than another, so short pauses add up.
                let offset = offset.at_most(run.offset, (call.end - run.heard) / 10);
                Run { offset, began: run.began, heard: call.end }
            }
            _ => {
                let offset = Offset::of(Duration::from_millis(*date), call.clone(), call.end);
                Run { offset, began: call.end, heard: call.end }
            }
        };
        self.runs.insert(*node, run);
    }
}

impl Run {
    fn is_recent(&self, by: Option<Instant>) -> bool {
        Some(self.heard + LATELY) >= by
    }

    fn offset_of(&self, (_, date, call): &Reading) -> Offset {
        Offset::of(Duration::from_millis(*date), call.clone(), self.began)
    }
}

#[cfg(test)]
pub mod tests {
    use tokio::time::sleep;

    use super::{Verdict::*, *};

    /// Of the first nodes, each on a machine of its own, in seconds.
    pub fn dates(seconds: [u64; 3]) -> Poll {
        poll(3, 1, |node| Some(seconds[node as usize] * 1000))
    }

    fn replica(node: u32, disks: u32) -> Candidate<u32> {
        Candidate { node: NodeId(node), machine: node / disks, is_replica: true, is_leaving: false }
    }

    /// Each machine gives its date in milliseconds, unless it is down. The first answer first.
    fn poll(machines: u32, disks: u32, date: impl Fn(u32) -> Option<u64>) -> Poll {
        let nodes = (0..machines * disks).map(|it| replica(it, disks)).collect();
        let is_up = |node: NodeId| date(node.0 / disks).is_some();
        let mut poll = Poll::among(nodes, (machines == 1).then_some(0), &BTreeSet::new(), is_up);
        let call = || Instant::now()..Instant::now();
        let reading = |node: NodeId| (node, date(node.0 / disks).unwrap(), call());
        poll.readings = poll.nodes().into_iter().map(reading).collect();
        poll
    }

    /// A vote each second, of machines with nine nodes. A digit is how many seconds a machine's
    /// date has gained on this one's clock, and a dash is one that is down.
    async fn verdicts(rounds: &[&str]) -> Vec<Verdict> {
        let (mut voters, mut verdicts) = (Voters::default(), vec![]);
        for (second, round) in (100..).zip(rounds) {
            let gain = |machine| char::from(round.as_bytes()[machine as usize]).to_digit(10);
            let date = |machine| Some(u64::from(second + gain(machine)?) * 1000);
            let mut poll = poll(round.len() as u32, 9, date);
            let mut rest = std::mem::take(&mut poll.readings).into_iter();
            sleep(Duration::from_millis(1)).await;
            let came = |(node, date, call): Reading| (node, date, call.start..Instant::now());
            while !voters.is_decided(&poll)
                && let Some(reading) = rest.next()
            {
                poll.readings.push(came(reading));
            }
            verdicts.push(voters.judge(&poll));
            rest.for_each(|it| voters.note(&came(it)));
            sleep(Duration::from_millis(999)).await;
        }
        assert_eq!(verdicts.remove(0), Unknown);
        verdicts
    }

    #[tokio::test(start_paused = true)]
    async fn no_machine_hides_a_pause_or_makes_one_up() {
        for own in 0..5 {
            let round = |its, others| {
                String::from_iter((0..5).map(|it| if it == own { its } else { others }))
            };
            let (paused, stepped) = (round('0', '9'), round('9', '0'));
            assert_eq!(verdicts(&["00000", &paused, &paused]).await, [Paused, Steady]);
            assert_eq!(verdicts(&["00000", &stepped, &stepped]).await, [Steady, Steady]);
        }
        assert_eq!(verdicts(&["00", "09"]).await, [Paused], "a tie");
    }

    #[tokio::test(start_paused = true)]
    async fn a_vote_that_compares_nothing_does_not_pass() {
        assert_eq!(verdicts(&["00---", "--999", "--999"]).await, [Unknown, Steady]);
        assert_eq!(verdicts(&["00---", "0-999"]).await, [Unknown], "the first may be this one");
        assert_eq!(verdicts(&["00000", "0----", "-----", "09999"]).await, [TooFew, TooFew, Paused]);
    }

    #[tokio::test(start_paused = true)]
    async fn steps_of_other_clocks_do_not_add_up_and_short_pauses_do() {
        assert_eq!(verdicts(&["000", "500", "500", "550", "550", "555"]).await, [Steady; 5]);
        let away = ["0000", "00--", "00--", "00--", "00--", "0055"];
        assert_eq!(verdicts(&away).await, [Steady; 5]);
        assert_eq!(verdicts(&["000", "111", "222", "333"]).await, [Steady, Steady, Paused]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_fleet_that_is_replaced_always_has_voters() {
        for (old, new, disks) in [(10, 10, 1), (3, 300, 1), (300, 3, 1), (9, 9, 9), (12, 12, 4)] {
            let (mut voters, began) = (Voters::default(), Instant::now());
            for second in 0..10 {
                // The old nodes are unplugged at the very switch.
                let (has_joined, has_switched) = (second >= 3, second >= 6);
                let nodes = (0..if has_joined { old + new } else { old }).map(|it| Candidate {
                    is_replica: (it >= old) == has_switched,
                    is_leaving: it < old && has_joined,
                    ..replica(it, disks)
                });
                let is_up = |node: NodeId| node.0 >= old || !has_switched;
                let (first, holders) = if has_switched { (old, new) } else { (0, old) };
                let alone = (holders == disks).then_some(first / disks);
                let mut poll = Poll::among(nodes.collect(), alone, &voters.who_can_vote(), is_up);
                sleep(Duration::from_millis(1)).await;
                let (date, call) = (began.elapsed().as_millis() as u64, poll.began..Instant::now());
                poll.readings = poll.nodes().iter().map(|&it| (it, date, call.clone())).collect();
                let expected = if second == 0 { Unknown } else { Steady };
                assert_eq!(voters.judge(&poll), expected, "{old} for {new}, after {second} s");
                sleep(Duration::from_millis(999)).await;
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_fleet_of_one_machine_goes_by_that() {
        assert_eq!(verdicts(&["0", "0", "9"]).await, [Steady, Paused]);
    }

    mod known_bugs {
        use testkit::known_bug::expect_failure;

        use super::*;

        /// This machine is the first. The other's date would show the pause, but it answers late.
        #[tokio::test(start_paused = true)]
        async fn a_machine_that_is_enough_alone_does_not_hide_its_own_pause() {
            let (mut voters, mut verdicts) = (Voters::default(), vec![]);
            for (second, answering) in [(100, 2), (101, 2), (102, 1)] {
                let nodes = vec![replica(0, 1), replica(1, 1)];
                let mut poll = Poll::among(nodes, Some(0), &BTreeSet::new(), |_| true);
                sleep(Duration::from_millis(1)).await;
                let call = poll.began..Instant::now();
                poll.readings =
                    (0..answering).map(|it| (NodeId(it), second * 1000, call.clone())).collect();
                verdicts.push(voters.judge(&poll));
                sleep(Duration::from_millis(999)).await;
            }
            assert_eq!(verdicts[..2], [Unknown, Steady]);
            expect_failure("deep-2", "ruled out", || {
                assert_ne!(verdicts[2], Steady, "a pause is ruled out")
            });
        }
    }
}
