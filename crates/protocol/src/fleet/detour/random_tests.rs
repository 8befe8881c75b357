//! Random fleets with uneven racks and fills, whose nodes fail and come back several times in an epoch.

use std::collections::{BTreeMap, BTreeSet};

use proptest::{collection::vec, prelude::*, sample::select};

use super::*;
use crate::{
    ClusterId, Code, Space,
    fleet::{
        Diagnosis, Evidence, Observation, Profile, Word,
        tests::{NOW, advance, in_racks, ready},
    },
};

const N: usize = 100;
const F: usize = 10;

#[derive(Clone, Debug)]
struct Rack {
    nodes: usize,
    capacity: u64,
    percent_full: u64,
}

/// Whole racks, and single nodes, by numbers that wrap round.
#[derive(Clone, Debug)]
struct Outage {
    racks: Vec<usize>,
    nodes: Vec<(usize, Fault)>,
}

fn racks() -> impl Strategy<Value = Vec<Rack>> {
    let rack = (3..7_usize, 2..5_u64, select(vec![20, 40, 50, 60, 70, 75, 85]));
    vec(
        rack.prop_map(|(nodes, capacity, percent_full)| Rack { nodes, capacity, percent_full }),
        4..13,
    )
}

fn outages() -> impl Strategy<Value = Vec<Outage>> {
    let faults = select(vec![Fault::Silent, Fault::Full, Fault::WriteErrors, Fault::CrashLoop]);
    let outage = (vec(0..1000_usize, 0..3), vec((0..1000_usize, faults), 0..4));
    vec(outage.prop_map(|(racks, nodes)| Outage { racks, nodes }), 1..8)
}

fn build(racks: &[Rack]) -> (Fleet, Usage) {
    let code = Code::red_stuff(N, F).unwrap();
    let (mut fleet, mut usage) =
        (Fleet::new(ClusterId([0; 16]), code, in_racks().settings), Usage::default());
    for (nth, rack) in racks.iter().enumerate() {
        for node in 0..rack.nodes {
            let (name, domain) = (format!("r{nth}n{node}"), format!("rack{nth}"));
            let capacity = rack.capacity << 40;
            fleet.join(Profile { address: name.clone(), name, domain, capacity });
            let stored = rack.percent_full;
            usage.disks.push(Some(Space { stored, condemned: 0, free: 100 - stored }));
        }
    }
    advance(&mut fleet);
    ready(&mut fleet, 0..usage.disks.len() as u32);
    (fleet, usage)
}

fn domain_of(fleet: &Fleet, node: NodeId) -> String {
    fleet.member(node).profile.domain.clone()
}

/// The most that each domain has of any volume, or 2f if that is more.
fn thickness(fleet: &Fleet) -> BTreeMap<String, usize> {
    let domains = BTreeSet::from_iter(fleet.nodes().map(|(node, _)| domain_of(fleet, node)));
    let most = |domain: &String| fleet.most_shards_with(|_, it| it.profile.domain == *domain);
    domains.into_iter().map(|it| (it.clone(), most(&it).max(2 * F))).collect()
}

/// Whether n shards fit on these nodes, counted plainly.
fn has_room(fleet: &Fleet, nodes: impl Iterator<Item = NodeId>) -> bool {
    let domains = Vec::from_iter(nodes.map(|it| domain_of(fleet, it)));
    let room = |(domain, most): (String, usize)| {
        most.min(F * domains.iter().filter(|it| **it == domain).count())
    };
    thickness(fleet).into_iter().map(room).sum::<usize>() >= N
}

fn begin(fleet: &mut Fleet, outage: &Outage, racks: usize) -> BTreeSet<NodeId> {
    let gone = Vec::from_iter(outage.racks.iter().map(|it| format!("rack{}", it % racks)));
    for member in &mut fleet.members {
        let is_gone = gone.contains(&member.profile.domain);
        member.diagnosis = is_gone.then_some(Diagnosis { fault: Fault::Silent, since: NOW });
    }
    let count = fleet.members.len();
    for &(node, fault) in &outage.nodes {
        fleet.members[node % count].diagnosis = Some(Diagnosis { fault, since: NOW });
    }
    fleet.nodes().filter(|(_, it)| it.diagnosis.is_some()).map(|(node, _)| node).collect()
}

/// Whether the coordinators would blame the network if these fell silent, and so repair nothing.
fn is_outage(mut fleet: Fleet, silent: &BTreeSet<NodeId>) -> bool {
    let (mut evidence, later) = (Evidence::default(), 2 * NOW);
    evidence.note_joins(&fleet, NOW);
    for (node, member) in fleet.nodes().filter(|(node, _)| !silent.contains(node)) {
        let (condition, high_water) = Default::default();
        let word = Word { sent_after: later, report_version: 0 };
        let heartbeat = Observation::Heartbeat { condition, high_water, word };
        evidence.note(node, member.incarnation, later, heartbeat);
    }
    fleet.diagnose(&mut evidence, later);
    evidence.is_outage()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 500, failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_detour_opens_whenever_it_may_and_leaves_the_fleet_no_weaker_or_fuller(
        racks in racks(),
        outages in outages(),
    ) {
        let (mut fleet, usage) = build(&racks);
        let (before, usual) = (fleet.clone(), Vec::from_iter(fleet.volumes()));
        for outage in &outages {
            let away = begin(&mut fleet, outage, racks.len());
            let is_away = |node| away.contains(&node);
            let has_none = fleet.volumes_to_write(is_away).is_empty();
            let by_diagnosis = fleet.volumes_to_write(|it| fleet.member(it).takes_no_uploads());
            prop_assert_eq!(by_diagnosis.is_empty(), has_none, "a coordinator disagrees");

            let left = || fleet.nodes().map(|(node, _)| node).filter(|&it| !is_away(it));
            let may_open = fleet.detours() < MOST_DETOURS
                && fleet.can_confirm_without(is_away)
                && has_room(&before, left());
            let plan = fleet.plan_detour_to_fit(&usage, is_away);
            prop_assert_eq!(plan.is_some(), may_open);
            prop_assert_eq!(fleet.plan_detour(is_away).is_some(), may_open, "a gateway disagrees");
            if let Some(holders) = plan.filter(|_| has_none) {
                let is_crowded = |node: &NodeId| usage.disks[node.index()].unwrap().stored >= 80;
                let crowded = holders.iter().filter(|it| is_crowded(it)).count();
                prop_assert!(crowded <= F || !has_room(&before, left().filter(|it| !is_crowded(it))));
                prop_assert!(holders.chunk_by(PartialEq::eq).all(|it| it.len() <= F));
                let volume = fleet.open_detour(&holders, CommitNumber(1));
                prop_assert!(fleet.is_well_formed());
                prop_assert_eq!(fleet.volumes_to_write(is_away), [volume]);
            }

            fleet.members.iter_mut().for_each(|it| it.diagnosis = None);
            prop_assert_eq!(&fleet.volumes_to_write(|_| false), &usual);
            prop_assert_eq!(thickness(&fleet), thickness(&before), "a rack's loss takes more");
            prop_assert_eq!(fleet.fill(&usage), before.fill(&usage));
            prop_assert_eq!(is_outage(fleet.clone(), &away), is_outage(before.clone(), &away));
        }
    }
}

#[test]
fn five_racks_of_2f_get_no_detour_and_write_to_none_that_an_earlier_release_has_opened() {
    let (mut fleet, _) = build(&vec![Rack { nodes: 4, capacity: 1, percent_full: 0 }; 5]);
    let is_away = |node: NodeId| node.0 < 4;
    assert_eq!(fleet.plan_detour(is_away), None);
    let thick = Vec::from_iter((4..20).map(NodeId).cycle().take(N));
    fleet.open_detour(&thick, CommitNumber(1));
    assert_eq!(fleet.volumes_to_write(is_away), []);
}

#[test]
fn a_fleet_that_takes_no_more_parts_gets_no_detour_round_its_full_disks() {
    let mut racks = vec![Rack { nodes: 3, capacity: 1, percent_full: 70 }; 10];
    racks[..2].iter_mut().for_each(|it| it.percent_full = 100);
    let (fleet, usage) = build(&racks);
    assert_eq!(fleet.plan_detour_to_fit(&usage, |it| it.0 < 6), None);
}
