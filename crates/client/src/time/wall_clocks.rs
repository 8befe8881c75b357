//! What the other machines' clocks have shown, and the [vote](super::date_vote) on that.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    time::{Duration, SystemTime},
};

use protocol::{
    NodeId,
    clocks::{WrongClock, ms_ahead},
    fixity::Date,
    fleet::Fleet,
};
use tokio::time::Instant;

use super::{
    date_vote::{self, Outcome, Vote, Voter},
    machines::{Machine, Machines, are_enough_alone, hold_all_but},
    pause_vote::Poll,
};

/// A clock that is nearer to this machine's counts as the same, so that ordinary dates don't jitter.
const SAME_WITHIN_MS: i64 = 250;

/// A machine that has fallen silent keeps its vote for this long. It is asked every 10 s at least.
const FORGET_AFTER: Duration = Duration::from_secs(60);

/// A count walks the fleet, so it is used for this long, unless a clock is stepped.
const COUNT_EVERY: Duration = Duration::from_secs(1);

/// A date that a clock has shown at some time in a call.
#[derive(Clone)]
pub struct Reading {
    pub date: SystemTime,
    pub call: Range<Instant>,
}

impl Reading {
    pub fn own() -> Reading {
        let before = Instant::now();
        Reading { date: host::now(), call: before..Instant::now() }
    }

    /// By as little as the calls allow, so a slow answer makes no clock seem wrong.
    pub fn ahead_of(&self, other: &Reading) -> i64 {
        let ahead = |ours: Instant, theirs: Instant| {
            let later = (ours - theirs).as_millis() as i64 - (theirs - ours).as_millis() as i64;
            ms_ahead(self.date, other.date) - later
        };
        let least = ahead(self.call.end, other.call.start);
        let ahead = 0.clamp(least, ahead(self.call.start, other.call.end));
        if ahead.abs() < SAME_WITHIN_MS { 0 } else { ahead }
    }
}

pub struct Count {
    pub own: Reading,
    pub outcome: Outcome,
    /// How many machines with nodes have voted.
    pub machines: usize,
    /// Those are several, or [enough alone](are_enough_alone). Or else all who voted may be one machine of many.
    pub is_compared: bool,
    /// They are several, or the only one that holds shards.
    pub is_certain: bool,
    /// A machine with nodes has voted, and another whose address differs, whatever that runs.
    pub has_second_clock: bool,
    /// The living nodes of the others.
    pub unheard: Vec<NodeId>,
    /// Other than this process's own.
    pub wrong: Vec<WrongClock>,
}

#[derive(Default)]
pub struct WallClocks {
    pub machines: Machines,
    coordinators: BTreeMap<String, Reading>,
    nodes: BTreeMap<NodeId, Reading>,
    count: Option<Arc<Count>>,
}

impl WallClocks {
    pub fn note_coordinator(&mut self, address: &str, reading: Reading) {
        let last = self.coordinators.insert(address.into(), reading.clone());
        self.count.take_if(|_| last.is_none_or(|it| reading.ahead_of(&it) != 0));
    }

    pub fn note_node(&mut self, node: NodeId, reading: Reading) {
        let last = self.nodes.insert(node, reading.clone());
        self.count.take_if(|_| last.is_none_or(|it| reading.ahead_of(&it) != 0));
    }

    /// Earlier readings are carried forward by this machine's steady clock, and are void if that has lost time.
    pub fn note_poll(&mut self, poll: &Poll, has_lost_time: bool) {
        if has_lost_time && !poll.readings.is_empty() {
            self.nodes.clear();
        }
        for (node, ms, call) in poll.readings.iter().cloned() {
            self.note_node(node, Reading { date: Date(ms).into(), call });
        }
    }

    fn forget_those_before(&mut self, then: Instant) {
        self.coordinators.retain(|_, it| it.call.start >= then);
        self.nodes.retain(|_, it| it.call.start >= then);
        self.count = None;
    }

    pub fn count(&mut self, own: &Reading, fleet: Option<&Fleet>) -> Arc<Count> {
        let holds = |it: &Reading| it.call.end.elapsed() < COUNT_EVERY && own.ahead_of(it) == 0;
        if let Some(count) = self.count.as_ref().filter(|it| holds(&it.own)) {
            return count.clone();
        }
        if let Some(oldest) = Instant::now().checked_sub(FORGET_AFTER) {
            self.forget_those_before(oldest);
        }
        let count = Arc::new(self.count_anew(own, fleet));
        self.count = fleet.map(|_| count.clone());
        count
    }

    fn count_anew(&self, own: &Reading, fleet: Option<&Fleet>) -> Count {
        let mut machines = BTreeMap::<_, (Vec<_>, Vec<_>, Vec<_>)>::new();
        for (node, member) in fleet.into_iter().flat_map(Fleet::nodes) {
            let (heard, living, all) =
                machines.entry(self.machines.of_node(&member.profile)).or_default();
            heard.extend(self.nodes.get(&node).map(|it| (it.ahead_of(own), &member.profile.name)));
            all.push(node);
            living.extend((!member.is_dead()).then_some(node));
        }
        let vote = |voter, machine, ahead| Vote {
            voter,
            is_elsewhere: matches!(machine, Machine::Other(_)),
            ahead,
        };
        let (mut votes, mut unheard, mut without_vote) = (vec![], vec![], BTreeSet::new());
        for (machine, (mut heard, living, all)) in machines {
            heard.sort_unstable();
            match heard.get(heard.len() / 2) {
                Some(&(ahead, name)) => votes.push((vote(Voter::Nodes, machine, ahead), name)),
                None => {
                    unheard.extend(living);
                    without_vote.extend(all);
                }
            }
        }
        let (machines, has_vote) = (votes.len(), |node| !without_vote.contains(&node));
        let is_compared = machines > 1 || fleet.is_some_and(|it| are_enough_alone(it, has_vote));
        let is_only = machines == 1 && fleet.is_some_and(|it| hold_all_but(0, it, has_vote));
        let is_certain = machines > 1 || is_only;
        for (address, reading) in &self.coordinators {
            let machine = self.machines.of_coordinator(address);
            votes
                .push((vote(Voter::Coordinator(machine), machine, reading.ahead_of(own)), address));
        }
        let cast = Vec::from_iter(votes.iter().map(|it| it.0));
        let has_second_clock = machines > 0 && cast.iter().any(|it| it.is_elsewhere);
        let outcome = date_vote::count(cast);
        let wrong = votes.into_iter().filter_map(|(vote, name)| {
            let role = if vote.voter == Voter::Nodes { "node" } else { "coordinator" };
            WrongClock::of(role, name, vote.ahead - outcome.likeliest)
        });
        let (own, wrong) = (own.clone(), wrong.collect());
        Count { own, outcome, machines, is_compared, is_certain, has_second_clock, unheard, wrong }
    }
}

#[cfg(test)]
mod tests {
    use std::time::UNIX_EPOCH;

    use super::*;
    use crate::time::machines::tests::{fleet, layouts};

    /// Whether the date is compared, and whether it is certain.
    fn count(fleet: &Fleet, heard: &[usize]) -> [bool; 2] {
        let mut clocks = WallClocks::default();
        heard.iter().for_each(|&node| clocks.note_node(NodeId(node as u32), Reading::own()));
        let count = clocks.count(&Reading::own(), Some(fleet));
        [count.is_compared, count.is_certain]
    }

    #[test]
    fn one_machine_gives_the_date_only_if_the_others_are_within_f() {
        for (nth, (fleet, is_enough)) in layouts().into_iter().enumerate() {
            let has_no_other = fleet.members.iter().all(|it| it.profile.name.starts_with("m0"));
            assert_eq!(count(&fleet, &[]), [false; 2], "{nth}");
            assert_eq!(count(&fleet, &[0]), [is_enough, has_no_other], "{nth}");
            assert_eq!(count(&fleet, &[0, fleet.members.len() - 1]), [true; 2], "{nth}");
        }
    }

    /// The count of a gateway on this host. Only the machine at 10.0.0.1 has nodes up, with n − 2f shards,
    /// and its clock is ten minutes slow.
    fn count_with_one_machine_left(gateway: &str, coordinator: &str) -> Arc<Count> {
        let (mut clocks, now) = (WallClocks::default(), Reading::own());
        let on = |host| {
            let ahead = if host == "10.0.0.1" { -600_000 } else { 0 };
            Reading { date: protocol::clocks::shifted(now.date, ahead), ..now.clone() }
        };
        clocks.machines.note_own(&[gateway.into()]);
        clocks.machines.note_reached("m0:0", "10.0.0.1".parse().ok());
        clocks.note_node(NodeId(0), on("10.0.0.1"));
        clocks.note_coordinator(&format!("{coordinator}:1"), on(coordinator));
        clocks.count(&on(gateway), Some(&fleet(&[(1, 27), (1, 18)])))
    }

    #[test]
    fn a_gateway_or_a_coordinator_on_another_machine_is_a_second_clock_for_a_read() {
        for (gateway, coordinator, behind) in
            [("10.0.0.2", "10.0.0.1", 0), ("10.0.0.1", "10.0.0.2", 600_000)]
        {
            let count = count_with_one_machine_left(gateway, coordinator);
            assert!(count.has_second_clock && !count.is_compared);
            assert!(count.outcome.latest.abs_diff(behind) < 60_000, "the slow clock has decided");
        }
    }

    mod known_bugs {
        #[test]
        fn a_machine_that_runs_all_that_is_left_serves_links() {
            let count = super::count_with_one_machine_left("10.0.0.1", "10.0.0.1");
            testkit::known_bug::expect_failure("deep-3b", "503", || {
                assert!(count.is_compared || count.has_second_clock, "they get 503")
            });
        }
    }

    #[test]
    fn before_the_first_committee_one_machine_gives_the_date_only_if_there_is_no_other() {
        assert_eq!(count(&fleet(&[]), &[]), [true, false]);
        assert_eq!(count(&fleet(&[(9, 0)]), &[0]), [true; 2]);
        assert_eq!(count(&fleet(&[(9, 0), (1, 0)]), &[0]), [false; 2]);
    }

    #[test]
    fn a_slow_answer_makes_no_clock_seem_wrong() {
        let start = Instant::now();
        let reading = |date, call: Range<u64>| Reading {
            date: UNIX_EPOCH + Duration::from_secs(date),
            call: start + Duration::from_secs(call.start)..start + Duration::from_secs(call.end),
        };
        let ahead = |date| reading(date, 0..9).ahead_of(&reading(120, 20..20));
        assert_eq!([99, 100, 109, 110].map(ahead), [-1000, 0, 0, 1000]);
    }
}
