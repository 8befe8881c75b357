//! The machines' vote on the date.
//!
//! For any date they vote on whether it has come, and on whether it has yet to pass. A machine has one
//! vote, whatever it runs, and the nodes carry none alone. Between the last date that has certainly
//! come and the first that has certainly not passed, the date is in doubt.

use std::collections::BTreeSet;

use super::machines::Machine;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Voter<'a> {
    Own,
    Coordinator(Machine<'a>),
    /// All those of one machine.
    Nodes,
}

#[derive(Clone, Copy, Debug)]
pub struct Vote<'a> {
    pub voter: Voter<'a>,
    /// Its address shows that it is not on this machine.
    pub is_elsewhere: bool,
    /// Of this machine's clock, in milliseconds.
    pub ahead: i64,
}

/// Each is how far a date is ahead of this machine's clock, in milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Outcome {
    pub earliest: i64,
    /// By most machines, even if those have only nodes.
    pub likeliest: i64,
    pub latest: i64,
    /// The latest, if the nodes could carry a vote alone.
    pub latest_by_most: i64,
    /// The nearest to the likeliest that this machine and the coordinators bear out.
    pub without_nodes: i64,
}

/// The fewest machines that these can be on. Any coordinator may be on a machine with nodes.
fn machines(votes: &[Vote]) -> usize {
    let own = usize::from(votes.iter().any(|it| it.voter == Voter::Own));
    let count = |only_elsewhere: bool| {
        let (mut hosts, mut with_nodes) = (BTreeSet::new(), 0);
        for vote in votes.iter().filter(|it| it.is_elsewhere || !only_elsewhere) {
            match vote.voter {
                Voter::Own => {}
                Voter::Coordinator(host) => _ = hosts.insert(host),
                Voter::Nodes => with_nodes += 1,
            }
        }
        hosts.len().max(with_nodes)
    };
    count(false).max(count(true) + own)
}

fn are_nodes(votes: &[Vote]) -> bool {
    votes.iter().all(|it| it.voter == Voter::Nodes)
}

/// Gateways and coordinators break a tie, unless all on their side may be one machine.
fn are_most(ayes: &[Vote], noes: &[Vote]) -> bool {
    let (with, against) = (machines(ayes), machines(noes));
    with > against || with == against && with > 1 && are_nodes(noes)
}

/// The last date that the clocks at or after it carry, and the first that those at or before it do.
fn bounds(sorted: &[Vote], carry: impl Fn(&[Vote], &[Vote]) -> bool) -> (i64, i64) {
    let has_come = sorted.partition_point(|date| {
        let (before, rest) = sorted.split_at(sorted.partition_point(|it| it.ahead < date.ahead));
        carry(rest, before)
    });
    let may_have_passed = sorted.partition_point(|date| {
        let (rest, after) = sorted.split_at(sorted.partition_point(|it| it.ahead <= date.ahead));
        !carry(rest, after)
    });
    (sorted[has_come - 1].ahead, sorted[may_have_passed].ahead)
}

/// Takes the other clocks' votes, and adds this machine's.
pub fn count(mut votes: Vec<Vote>) -> Outcome {
    votes.push(Vote { voter: Voter::Own, is_elsewhere: false, ahead: 0 });
    votes.sort_by_key(|it| it.ahead);
    let (earliest, latest) = bounds(&votes, |ayes, noes| are_most(ayes, noes) && !are_nodes(ayes));
    let (earliest_by_most, latest_by_most) = bounds(&votes, are_most);
    let middle = 0.clamp(votes[(votes.len() - 1) / 2].ahead, votes[votes.len() / 2].ahead);
    let likeliest = middle.clamp(earliest_by_most, latest_by_most);
    votes.retain(|it| it.voter != Voter::Nodes);
    let without_nodes = likeliest.clamp(votes[0].ahead, votes[votes.len() - 1].ahead);
    Outcome { earliest, likeliest, latest, latest_by_most, without_nodes }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOSTS: [&str; 5] = ["a", "b", "c", "d", "e"];

    /// Nothing shows where this machine and the coordinators are.
    fn dates(own: i64, coordinators: &[i64], nodes: &[i64]) -> [i64; 3] {
        let vote = |voter, date: &i64| Vote { voter, is_elsewhere: false, ahead: date - own };
        let coordinators =
            coordinators.iter().map(|it| vote(Voter::Coordinator(Machine::This), it));
        let it = count(coordinators.chain(nodes.iter().map(|it| vote(Voter::Nodes, it))).collect());
        [it.earliest, it.likeliest, it.latest].map(|it| it + own)
    }

    #[test]
    fn an_outvoted_clock_changes_no_date() {
        for wrong in [1, 9] {
            assert_eq!(dates(wrong, &[5], &[5, 5]), [5; 3]);
            assert_eq!(dates(5, &[wrong], &[5, 5]), [5; 3]);
            assert_eq!(dates(5, &[5], &[5, 5, wrong, wrong]), [5; 3]);
            assert_eq!(dates(wrong, &[wrong, 5], &[wrong, 5, 5]), [5; 3]);
        }
    }

    #[test]
    fn neither_the_nodes_nor_what_may_be_one_machine_decide_alone() {
        assert_eq!(dates(1, &[1, 1], &[1, 5, 5]), [1, 5, 5]);
        assert_eq!(dates(9, &[9], &[5; 2000]), [5, 5, 9]);
        assert_eq!(dates(5, &[5], &[5, 9]), [5, 5, 9]);
        assert_eq!(dates(5, &[5], &[1]), [1, 5, 5]);
        assert_eq!(dates(5, &[1], &[]), [1, 5, 5]);
        assert_eq!(dates(5, &[], &[]), [5; 3]);
    }

    /// Of five machines, the first has the gateway. The bits say which have coordinators and nodes.
    fn layout(coordinators: u8, nodes: u8, shows_hosts: bool, clocks: [i64; 5]) -> [i64; 2] {
        let mut votes = vec![];
        for (nth, host) in HOSTS.into_iter().enumerate() {
            let (is_elsewhere, ahead) = (shows_hosts && nth > 0, clocks[nth] - clocks[0]);
            for (bits, voter) in [
                (coordinators, Voter::Coordinator(Machine::Unplaced(host, ""))),
                (nodes, Voter::Nodes),
            ] {
                votes.extend((bits >> nth & 1 == 1).then_some(Vote { voter, is_elsewhere, ahead }));
            }
        }
        let Outcome { earliest, likeliest, latest, latest_by_most, .. } = count(votes);
        assert!([earliest, likeliest, latest_by_most, latest].is_sorted());
        [earliest + clocks[0], latest + clocks[0]]
    }

    #[test]
    fn in_no_layout_does_one_machine_rule_out_the_right_date() {
        for (coordinators, nodes) in (1..32).flat_map(|it| (0..32u8).map(move |nodes| (it, nodes)))
        {
            for (wrong, by) in (0..5).flat_map(|it| [(it, -9), (it, 9)]) {
                for shows_hosts in [false, true] {
                    let clocks = std::array::from_fn(|nth| if nth == wrong { by } else { 0 });
                    let [earliest, latest] = layout(coordinators, nodes, shows_hosts, clocks);
                    let is_alone = coordinators | nodes == 1;
                    assert!(is_alone || (earliest..=latest).contains(&0));
                    let others = !(1 << wrong);
                    if (nodes & others).count_ones() > 1 && (coordinators | 1) & others != 0 {
                        assert_eq!([earliest, latest], [0, 0]);
                    }
                }
            }
        }
    }

    #[test]
    fn a_gateway_and_a_coordinator_that_are_apart_outvote_the_only_machine_with_nodes() {
        assert_eq!(layout(0b010, 0b100, true, [0, 0, 9, 0, 0]), [0, 0]);
    }
}
