//! Each case of a handoff, on a fleet of ten nodes that hold two of twenty shards each, with f = 4.

mod known_bugs;

use std::ops::Range;

use super::{word::tests::in_touch, *};
use crate::{AckKey, Sealed, Secret, StripeId, StripeNumber, report::NodeState};

pub const NOW: Duration = Duration::from_secs(100);
const LATE: Duration = Duration::from_secs(10_000);

pub fn add(fleet: &mut Fleet, name: &str) -> NodeId {
    let name = name.to_owned();
    fleet.join(Profile { address: name.clone(), domain: name.clone(), name, capacity: 1 << 40 }).0
}

pub fn advance(fleet: &mut Fleet) {
    let plan = fleet.plan(&[], NOW).unwrap();
    fleet.switch(&plan, NOW);
}

pub fn formed() -> Fleet {
    let settings = Settings {
        repair_rate: Some(1000),
        dead_after: Duration::from_secs(10),
        delete_after: Duration::ZERO,
        auto_epoch: Some(Duration::from_secs(1000)),
        read_leases: Default::default(),
        rewrite_plain: false,
        page_size: Default::default(),
        least_grace: Duration::ZERO,
        longest_lock: Settings::LONGEST_LOCK,
        read_back_turns: Default::default(),
        scale_model: false,
    };
    let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(20, 4).unwrap(), settings);
    for i in 0..10 {
        add(&mut fleet, &format!("n{i}"));
    }
    advance(&mut fleet);
    fleet.settle(NOW, in_touch);
    fleet
}

/// Ten racks of two nodes, with n = 100 and f = 10, that change each week.
pub fn in_racks() -> Fleet {
    let auto_epoch = Some(Duration::from_secs(7 * 24 * 3600));
    let settings = Settings { auto_epoch, ..formed().settings };
    let mut fleet = Fleet::new(ClusterId([0; 16]), Code::red_stuff(100, 10).unwrap(), settings);
    for nth in 0..20 {
        let (name, domain) = (format!("n{nth}"), format!("rack{}", nth / 2));
        fleet.join(Profile { address: name.clone(), name, domain, capacity: 1 << 50 });
    }
    advance(&mut fleet);
    ready(&mut fleet, 0..20);
    fleet
}

/// A fleet just after the switch that replaces node 0 by node 10.
pub fn changing() -> Fleet {
    let mut fleet = formed();
    add(&mut fleet, "n10");
    fleet.set_leaving(&["n0".into()], true).unwrap();
    advance(&mut fleet);
    fleet
}

pub fn ready(fleet: &mut Fleet, nodes: impl IntoIterator<Item = u32>) {
    for node in nodes.into_iter().map(NodeId) {
        let readiness = Readiness { epoch: fleet.epoch, ..Readiness::default() };
        fleet.report(&[(node, (fleet.member(node).incarnation, readiness))].into());
    }
    fleet.settle(NOW, in_touch);
}

pub fn unready(fleet: &mut Fleet, node: u32) {
    let node = NodeId(node);
    let unready = fleet.node_assignments().swap_remove(node.index()).held;
    let readiness = Readiness { epoch: fleet.epoch, unready, ..Readiness::default() };
    fleet.report(&[(node, (fleet.member(node).incarnation, readiness))].into());
}

pub fn kill(fleet: &mut Fleet, nodes: impl IntoIterator<Item = usize>) {
    sicken(fleet, nodes, Fault::Silent);
}

/// With a fault that has lasted dead-after.
fn sicken(fleet: &mut Fleet, nodes: impl IntoIterator<Item = usize>, fault: Fault) {
    let since = NOW - fleet.settings.dead_after;
    nodes.into_iter().for_each(|it| fleet.members[it].diagnosis = Some(Diagnosis { fault, since }));
}

fn margins(fleet: &Fleet) -> (i64, usize) {
    (fleet.margin(), fleet.nodes_can_fail(None))
}

fn set_maintenance(fleet: &mut Fleet, names: &[&str], time: Duration) -> Result<(), RpcError> {
    let names = Vec::from_iter(names.iter().map(|&name| name.to_owned()));
    let mut evidence = Evidence::default();
    evidence.note_joins(fleet, NOW);
    for (node, member) in fleet.nodes() {
        let (condition, high_water) = Default::default();
        let word = Word { sent_after: NOW, report_version: 0 };
        let heartbeat = Observation::Heartbeat { condition, high_water, word };
        evidence.note(node, member.incarnation, NOW, heartbeat);
    }
    fleet.set_maintenance(&names, time, &evidence, NOW, NOW)
}

fn state(fleet: &Fleet, node: usize) -> NodeState {
    fleet.members[node].state(fleet.shares()[node])
}

#[test]
fn a_leaver_is_retired_only_when_every_slice_has_reported() {
    let mut fleet = changing();
    ready(&mut fleet, 2..=10);
    assert_eq!(fleet.blocker(NOW), Some(Blocker::Healing(vec![NodeId(1)])));
    assert_eq!(state(&fleet, 0), NodeState::Retiring);
    ready(&mut fleet, [1]);
    assert_eq!((fleet.change(), state(&fleet, 0)), (None, NodeState::Retired));
}

#[test]
fn rot_that_a_leaver_may_have_forgotten_counts_until_its_successor_has_healed() {
    let mut fleet = changing();
    fleet.require_read_back(NodeId(0));
    unready(&mut fleet, 10);
    assert_eq!(fleet.margin(), 2);
    ready(&mut fleet, [10]);
    fleet.require_read_back(NodeId(0));
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn a_dead_successor_holds_up_its_predecessor_and_not_the_change() {
    let mut fleet = changing();
    ready(&mut fleet, [10]);
    kill(&mut fleet, [10]);
    ready(&mut fleet, 1..10);
    assert_eq!((fleet.change(), state(&fleet, 0)), (None, NodeState::Retiring));

    add(&mut fleet, "n10"); // Back, with who knows what on its disk.
    fleet.settle(NOW, in_touch);
    assert_eq!(state(&fleet, 0), NodeState::Retiring);
    ready(&mut fleet, [10]);
    assert_eq!(state(&fleet, 0), NodeState::Retired);
}

#[test]
fn slow_holders_are_given_up_on_in_the_end_but_only_within_f() {
    let mut fleet = changing();
    ready(&mut fleet, 1..8);
    fleet.settle(LATE, in_touch);
    assert!(fleet.change().is_some());
    ready(&mut fleet, [8]);
    assert!(fleet.change().is_some());
    fleet.settle(LATE, in_touch);
    assert_eq!((fleet.change(), state(&fleet, 0)), (None, NodeState::Retiring));
}

#[test]
fn a_change_waits_until_twice_its_bound_or_the_next_is_due_but_for_the_bound_at_least() {
    let mut fleet = changing();
    fleet.changes.last_mut().unwrap().due = NOW + Duration::from_secs(100);
    for (every, waits) in [(None, 200), (Some(1000), 200), (Some(150), 150), (Some(10), 100)] {
        let (mut fleet, ends) = (fleet.clone(), NOW + Duration::from_secs(waits));
        fleet.settings.auto_epoch = every.map(Duration::from_secs);
        ready(&mut fleet, 1..10);
        fleet.settle(ends - Duration::from_millis(1), in_touch);
        assert!(fleet.change().is_some());
        fleet.settle(ends, in_touch);
        assert_eq!(fleet.changes.last().unwrap().gave_up_on, ["n10"]);
    }
}

#[test]
fn a_successor_that_has_lost_its_disk_is_waited_for_only_until_the_bound() {
    let mut fleet = changing();
    ready(&mut fleet, 1..10);
    fleet.note_lost_disk(NodeId(10));
    let due = fleet.change().unwrap().due;
    fleet.settle(due - Duration::from_secs(2), in_touch);
    assert!(fleet.change().is_some());
    fleet.settle(due, in_touch);
    assert_eq!(fleet.changes.last().unwrap().gave_up_on, ["n10"]);
    assert_eq!(state(&fleet, 0), NodeState::Retiring);

    // In the next change it is as any other.
    advance(&mut fleet);
    ready(&mut fleet, 1..10);
    fleet.settle(fleet.change().unwrap().due, in_touch);
    assert!(fleet.change().is_some());
}

#[test]
fn a_successor_that_was_dead_and_is_back_is_waited_for_only_until_the_bound() {
    let mut fleet = changing();
    kill(&mut fleet, [10]);
    add(&mut fleet, "n10");
    unready(&mut fleet, 10);
    ready(&mut fleet, 1..10);
    let due = fleet.change().unwrap().due;
    assert_eq!(fleet.blocker(due), None);
    fleet.settle(due - Duration::from_secs(2), in_touch);
    assert!(fleet.change().is_some());
    fleet.settle(due - Duration::from_secs(1), in_touch);
    assert_eq!(fleet.changes.last().unwrap().gave_up_on, ["n10"]);
    assert_eq!((fleet.margin(), state(&fleet, 0)), (2, NodeState::Retiring));
    assert_eq!(fleet.plan(&[], LATE).unwrap().forecast.moved_slices, 0, "nobody is replaced");
}

#[test]
fn a_holder_whose_disk_has_been_full_gets_its_chance_to_report() {
    let mut fleet = changing();
    sicken(&mut fleet, [1], Fault::Full);
    ready(&mut fleet, 2..=10);
    assert!(fleet.change().is_some());
    unready(&mut fleet, 1);
    assert_eq!(fleet.blocker(NOW), None);
}

#[test]
fn what_a_leaver_was_behind_with_counts_against_f_until_its_successor_has_healed() {
    let mut fleet = formed();
    add(&mut fleet, "n10");
    fleet.set_leaving(&["n0".into()], true).unwrap();
    fleet.note_behind(|node, _| node == NodeId(0));
    advance(&mut fleet);
    unready(&mut fleet, 10);
    assert_eq!(fleet.margin(), 2);
    ready(&mut fleet, 1..11);
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn a_holder_that_was_given_up_on_counts_against_f_and_its_predecessor_stays_until_it_is_ready() {
    let mut fleet = changing();
    ready(&mut fleet, 1..10);
    fleet.settle(LATE, in_touch);
    unready(&mut fleet, 10);
    assert_eq!((fleet.margin(), state(&fleet, 0)), (2, NodeState::Retiring));
    ready(&mut fleet, [10]);
    assert_eq!((fleet.margin(), state(&fleet, 0)), (4, NodeState::Retired));
}

#[test]
fn a_restart_of_one_previous_holder_shows_though_another_is_released() {
    let (mut fleet, slices) = (formed(), [Slice { volume: Volume(0), shard: Shard(0) }]);
    fleet.members[1].incarnation = Incarnation(1);
    fleet.members[2].incarnation = Incarnation(0);
    fleet.committee[0][0].previous_holders = vec![NodeId(1), NodeId(2)];
    let before = fleet.runs_of_previous_holders(&slices);
    fleet.committee[0][0].previous_holders.remove(0);
    fleet.members[2].incarnation = Incarnation(1);
    assert_ne!(fleet.runs_of_previous_holders(&slices), before);
}

#[test]
fn only_a_full_successor_among_those_with_a_fault_lets_its_predecessor_go() {
    use Fault::*;
    for fault in [Silent, CrashLoop, Unreachable, ReadErrors, WriteErrors, CutOffFromGateways, Full]
    {
        let mut fleet = changing();
        sicken(&mut fleet, [10], fault);
        ready(&mut fleet, 1..=10);
        assert_eq!(fleet.change(), None);
        assert_eq!(state(&fleet, 0) == NodeState::Retired, fault == Full, "{fault:?}");
    }
}

#[test]
fn a_change_steps_past_a_lost_stripe_and_releases_only_previous_holders_that_were_asked() {
    let mut fleet = changing();
    add(&mut fleet, "n11");
    fleet.set_leaving(&["n10".into()], true).unwrap();
    advance(&mut fleet);
    let report_losses = |fleet: &mut Fleet| {
        for (node, NodeAssignments { epoch, held, .. }) in
            (0..).map(NodeId).zip(fleet.node_assignments())
        {
            let loss = |&slice| Loss { slice, asked: vec![NodeId(10)], returns: fleet.returns };
            let lost = held.iter().map(loss).collect();
            let readiness = Readiness { epoch, unready: held, lost, ..Readiness::default() };
            let reports = [(node, (Incarnation(0), readiness))].into();
            fleet.report(&reports);
            fleet.release_despite_losses(&reports, NOW, in_touch);
        }
        fleet.settle(NOW, in_touch);
        [0, 10].map(|node| state(fleet, node))
    };
    assert_eq!(report_losses(&mut fleet), [NodeState::Retiring; 2]);
    assert!(fleet.change().is_none() && fleet.margin() < 0 && fleet.is_in_doubt(Volume(0)));

    let mut unmounted = fleet.clone();
    unmounted.note_lost_disk(NodeId(10));
    assert_eq!(report_losses(&mut unmounted), [NodeState::Retiring; 2]);
    assert_eq!(report_losses(&mut fleet), [NodeState::Retiring, NodeState::Retired]);
}

/// The change has finished without the successor, and 2f other shards are down as well.
#[test]
fn a_predecessor_that_keeps_the_data_counts_in_the_check_of_a_reads_token() {
    let mut fleet = changing();
    kill(&mut fleet, [10]);
    ready(&mut fleet, 1..10);
    assert!(fleet.change().is_none() && state(&fleet, 0) == NodeState::Retiring);
    let is_enough = |mut tally: MarkTally| {
        [0, 5, 6, 7, 8, 9].into_iter().for_each(|node| tally.count(NodeId(node)));
        tally.is_enough()
    };
    assert!(fleet.revocation_tallies().into_iter().any(is_enough));
}

/// They may be gone for good, and are kept in case they come back.
#[test]
fn no_revocation_waits_for_those_that_are_kept_only_for_a_lost_blob() {
    let mut fleet = formed();
    replace(&mut fleet, 0..10, 50);
    fleet.committee.iter_mut().flatten().for_each(|it| it.contents = Contents::AllButLost);
    let replicas = fleet.revocation_replicas();
    assert!(replicas.iter().flat_map(ReplicaSet::keys).all(|node| node.0 >= 10));
}

#[test]
fn nodes_in_maintenance_or_with_a_fault_are_given_nothing_when_the_fleet_shrinks() {
    let troubles: [fn(&mut Fleet); 3] = [
        |fleet| set_maintenance(fleet, &["n0", "n1"], NOW).unwrap(),
        |fleet| sicken(fleet, 0..2, Fault::Full),
        |fleet| (0..2).for_each(|node| fleet.note_unreachable(NodeId(node), NOW)),
    ];
    for trouble in troubles {
        let mut fleet = formed();
        trouble(&mut fleet);
        fleet.set_leaving(&["n6".into(), "n7".into(), "n8".into(), "n9".into()], true).unwrap();
        let before = fleet.node_assignments();
        advance(&mut fleet);
        assert!((0..2).all(|node| fleet.node_assignments()[node].held == before[node].held));

        fleet.set_leaving(&["n5".into()], true).unwrap();
        assert_eq!(fleet.plan(&[], NOW).unwrap_err(), crate::planner::Unplannable::TooFewTakers);
    }
}

#[test]
fn a_node_in_maintenance_that_fills_its_domain_gets_no_neighbour_replaced() {
    let mut fleet =
        Fleet::new(ClusterId([0; 16]), Code::red_stuff(5, 1).unwrap(), formed().settings);
    let join = |fleet: &mut Fleet, domain: &str, terabytes: u64| {
        let name = format!("n{}", fleet.members.len());
        let (address, domain) = (name.clone(), domain.into());
        fleet.join(Profile { name, address, domain, capacity: terabytes << 40 });
    };
    // With three domains for five shards, the first has more than one of some volumes.
    join(&mut fleet, "a", 100);
    ["a", "b", "b", "c", "c"].iter().for_each(|domain| join(&mut fleet, domain, 1));
    advance(&mut fleet);
    fleet.settle(NOW, in_touch);
    ["d", "e"].iter().for_each(|domain| join(&mut fleet, domain, 1));
    fleet.set_leaving(&["n3".into(), "n5".into()], true).unwrap();
    set_maintenance(&mut fleet, &["n0"], NOW).unwrap();
    assert_eq!(fleet.plan(&[], NOW).unwrap().forecast.leaving, ["n3", "n5"]);
}

#[test]
fn a_failed_node_is_replaced_in_a_fleet_that_is_too_full_to_let_a_sound_one_go() {
    let mut fleet = formed();
    // Each of the ten nodes is 84% full, with 16 slices. Nine can't do with under 18.
    let slice_bytes = vec![(1 << 40) / 19; fleet.committee.len()];
    fleet.set_leaving(&["n0".into()], true).unwrap();
    assert!(fleet.plan(&slice_bytes, NOW).is_err());
    kill(&mut fleet, [0]);
    assert_eq!(fleet.plan(&slice_bytes, NOW).unwrap().forecast.leaving, ["n0"]);
}

#[test]
fn an_early_change_supersedes_a_running_one_but_only_if_it_can_replace_the_failed() {
    for (spares, starts) in [(0, false), (1, true)] {
        let mut fleet = formed();
        fleet.set_leaving(&(5..10).map(|it| format!("n{it}")).collect::<Vec<_>>(), true).unwrap();
        advance(&mut fleet);
        sicken(&mut fleet, [0], Fault::WriteErrors);
        (0..spares).for_each(|_| _ = add(&mut fleet, "spare"));
        let trigger = fleet.trigger(&Evidence::default(), &[], LATE).unwrap();
        assert_eq!(trigger, Trigger::Failures);
        let plan = fleet.plan(&[], LATE).unwrap();
        assert_eq!(fleet.is_worth_starting(trigger, &plan, LATE), starts);
    }
}

#[test]
fn a_stuck_change_says_why_and_releases_nothing_until_another_finishes() {
    let mut fleet = changing();
    kill(&mut fleet, 1..=3);
    ready(&mut fleet, 4..=10);
    assert!(matches!(fleet.blocker(LATE), Some(Blocker::Failed { shards: 6, .. })));

    advance(&mut fleet);
    fleet.settle(NOW, in_touch);
    assert_eq!(state(&fleet, 0), NodeState::Retiring);
    ready(&mut fleet, 4..=10);
    assert_eq!((fleet.change(), state(&fleet, 0)), (None, NodeState::Retired));
}

#[test]
fn reports_from_an_earlier_epoch_or_run_count_for_nothing() {
    let mut fleet = changing();
    let before = fleet.clone();
    let report = |epoch| {
        let readiness = Readiness { epoch: Epoch(epoch), ..Readiness::default() };
        [(NodeId(10), (Incarnation(0), readiness))].into()
    };
    fleet.report(&report(1));
    assert_eq!(fleet, before);

    add(&mut fleet, "n10");
    let before = fleet.clone();
    fleet.report(&report(2));
    assert_eq!(fleet, before);
}

#[test]
fn a_report_that_a_slow_coordinator_has_held_undoes_no_later_one() {
    let mut fleet = changing();
    let (epoch, held) = (fleet.epoch, fleet.node_assignments().swap_remove(10).held);
    let had_all = Readiness { epoch, ..Readiness::default() }.following(&Readiness::default());
    let found_rot = Readiness { unready: held, ..had_all.clone() }.following(&had_all);
    assert_eq!(found_rot.clone().following(&found_rot), found_rot);
    for report in [found_rot, had_all] {
        fleet.report(&[(NodeId(10), (Incarnation(0), report))].into());
    }
    ready(&mut fleet, 1..10);
    assert_eq!(state(&fleet, 0), NodeState::Retiring);
}

#[test]
fn acknowledgements_count_in_their_epoch_and_for_their_own_shards() {
    let fleet = changing();
    let stripe =
        Sealed::new(vec![1], None).named(StripeId { volume: Volume(0), number: StripeNumber(0) });
    let key = AckKey::new(&Secret([0; 32]));
    let quorum = |epoch, nodes: std::ops::Range<u32>| {
        let everything = || (0..30).map(Shard).collect();
        let acks: Vec<_> =
            nodes.map(|n| key.vouch(NodeId(n), epoch, &stripe, everything())).collect();
        fleet.quorum(Volume(0), epoch, &acks).map(|shards| shards.len())
    };
    assert_eq!(quorum(Epoch(2), 1..9), Ok(16));
    assert_eq!(quorum(Epoch(2), 0..8), Err(NoQuorum::TooFew(14)));
    assert_eq!(quorum(Epoch(1), 0..11), Err(NoQuorum::OtherEpoch));
}

#[test]
fn an_acknowledgement_lapses_when_its_node_joins_again() {
    let mut fleet = changing();
    let stripe =
        Sealed::new(vec![1], None).named(StripeId { volume: Volume(0), number: StripeNumber(0) });
    let ack = |node: u32| {
        let everything = (0..30).map(Shard).collect();
        let mut ack =
            AckKey::new(&Secret([0; 32])).vouch(NodeId(node), Epoch(2), &stripe, everything);
        ack.incarnation = Some(fleet.member(NodeId(node)).incarnation);
        ack
    };
    let acks = Vec::from_iter((1..9).map(ack));
    assert!(fleet.quorum(Volume(0), Epoch(2), &acks).is_ok());
    fleet.join(fleet.members[1].profile.clone());
    assert_eq!(fleet.quorum(Volume(0), Epoch(2), &acks), Err(NoQuorum::TooFew(14)));
}

#[test]
fn a_release_does_not_reach_into_a_later_tenure() {
    let mut fleet = changing();
    let slice = fleet.node_assignments()[0].kept[0];
    assert!(!fleet.node_assignments()[0].releases(slice, Epoch(1)));
    ready(&mut fleet, 1..=10);
    assert!(fleet.node_assignments()[0].releases(slice, Epoch(2)));
    assert!(!fleet.node_assignments()[0].releases(slice, Epoch(3)));
}

#[test]
fn the_margin_shrinks_with_each_death() {
    let mut fleet = formed();
    assert_eq!(margins(&fleet), (4, 2));
    kill(&mut fleet, [3]);
    assert_eq!(margins(&fleet), (2, 1));
    kill(&mut fleet, [4, 5]);
    assert_eq!(margins(&fleet), (-2, 0));
}

#[test]
fn a_node_that_returns_empty_counts_as_failed_until_it_has_healed() {
    let mut fleet = formed();
    let wiped = add(&mut fleet, "n3");
    assert_eq!(fleet.margin(), 4, "a restart alone is no failure");
    unready(&mut fleet, wiped.0);
    assert_eq!(fleet.margin(), 2);
    assert!(set_maintenance(&mut fleet, &["n0", "n1"], NOW).is_err());

    add(&mut fleet, "n3");
    advance(&mut fleet);
    assert_eq!(fleet.margin(), 2, "neither another restart nor a switch mends it");
    ready(&mut fleet, [3]);
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn either_end_of_a_handoff_counts_as_failed_if_it_returns_empty() {
    for name in ["n0", "n10"] {
        let mut fleet = changing();
        unready(&mut fleet, 10);
        assert_eq!(fleet.margin(), 4, "a handoff alone is no failure");
        let wiped = add(&mut fleet, name);
        fleet.note_lost_disk(wiped);
        unready(&mut fleet, 10);
        assert_eq!(fleet.margin(), 2, "{name}");
        let slices = |fleet: &Fleet| {
            Vec::from_iter(
                fleet.node_assignments().into_iter().map(|it| (it.epoch, it.held, it.kept)),
            )
        };
        assert_eq!(slices(&fleet), slices(&changing()), "the real disk may yet come back");
        ready(&mut fleet, [10]);
        assert_eq!(fleet.margin(), 4);
    }
}

#[test]
fn a_leaver_that_returns_empty_after_its_handoff_is_no_failure() {
    let mut fleet = changing();
    ready(&mut fleet, [10]);
    fleet.note_lost_disk(NodeId(0));
    assert_eq!(fleet.margin(), 4);
}

#[test]
fn replacing_a_failed_node_mends_nothing_until_its_successor_has_healed() {
    let failures: [fn(&mut Fleet); 3] = [
        |fleet| fleet.note_lost_disk(NodeId(0)),
        |fleet| sicken(fleet, [0], Fault::WriteErrors),
        |fleet| kill(fleet, [0]),
    ];
    for fail in failures {
        let mut fleet = formed();
        fail(&mut fleet);
        add(&mut fleet, "n10");
        fleet.set_leaving(&["n0".into()], true).unwrap();
        advance(&mut fleet);
        add(&mut fleet, "n0");
        unready(&mut fleet, 10);
        assert_eq!(fleet.margin(), 2);
        ready(&mut fleet, [10]);
        assert_eq!(fleet.margin(), 4);
    }
}

#[test]
fn a_node_weighs_as_much_as_it_holds_and_has_yet_to_hand_over() {
    let mut fleet = formed();
    for i in 10..20 {
        add(&mut fleet, &format!("n{i}"));
    }
    advance(&mut fleet);
    assert_eq!(margins(&fleet), (4, 2));
    ready(&mut fleet, 0..20);
    assert_eq!(margins(&fleet), (4, 4));
}

#[test]
fn in_a_change_each_committee_has_a_margin_of_its_own() {
    let mut fleet = formed();
    (10..14).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&["n0", "n1", "n2", "n3"].map(String::from), true).unwrap();
    advance(&mut fleet);
    let successor = |leaver| {
        let mut all = fleet.committee.iter().flatten();
        all.find(|it| it.previous_holders == [NodeId(leaver)]).unwrap().holder.index()
    };
    let others_successors = [successor(2), successor(3)];
    kill(&mut fleet, [0, 1]);
    kill(&mut fleet, others_successors);
    assert_eq!(margins(&fleet), (0, 0));
    kill(&mut fleet, [9]);
    assert_eq!(fleet.margin(), -2);
}

/// Whichever way the newcomers are numbered, and whether they are behind, ready or neither.
#[test]
fn in_a_change_a_racks_outage_counts_for_no_more_than_its_share() {
    for (nodes, replaced) in [(20, 2), (20, 10), (200, 25)] {
        let code = Code::red_stuff(100, 10).unwrap();
        let mut fleet = Fleet::new(ClusterId([0; 16]), code, formed().settings);
        let add_to = |fleet: &mut Fleet, rack: usize| {
            let node = add(fleet, &format!("n{}", fleet.members.len()));
            fleet.members[node.index()].profile.domain = format!("rack-{}", rack % 10);
        };
        (0..nodes).for_each(|nth| add_to(&mut fleet, 9 * nth));
        advance(&mut fleet);
        fleet.settle(NOW, in_touch);
        for nth in 0..replaced {
            fleet.members[nth].leaving = true;
            add_to(&mut fleet, 9 * nth);
        }
        advance(&mut fleet);
        for rack in (0..10).map(|rack| format!("rack-{rack}")) {
            let has_part =
                |it: &&Assignment| it.nodes().any(|it| fleet.member(it).profile.domain == rack);
            let most = fleet.committee.iter().map(|it| it.iter().filter(has_part).count()).max();
            assert_eq!(most, Some(10), "{rack}, with {replaced} of {nodes} replaced");
        }
    }
}

#[test]
fn a_holder_that_has_its_slices_back_counts_for_what_it_had_before() {
    let mut fleet = changing();
    fleet.set_leaving(&["n0".into()], false).unwrap();
    fleet.set_leaving(&["n10".into(), "n1".into()], true).unwrap();
    add(&mut fleet, "n11");
    advance(&mut fleet);
    kill(&mut fleet, [0, 1]);
    assert_eq!(fleet.margin(), 0);
}

#[test]
fn a_change_that_supersedes_another_has_time_for_what_that_has_yet_to_move() {
    let mut fleet = formed();
    (10..40).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&["n0".into()], true).unwrap();
    let slice_bytes = vec![100_000; fleet.committee.len()];
    let first = fleet.plan(&slice_bytes, NOW).unwrap();
    fleet.switch(&first, NOW);
    let told = |it: &Plan| {
        (it.forecast.bound_seconds, it.forecast.move_bytes, it.forecast.leaving.clone())
    };
    assert_eq!(told(&fleet.plan(&slice_bytes, NOW).unwrap()), told(&first));

    ready(&mut fleet, 0..40);
    let after = fleet.plan(&slice_bytes, NOW).unwrap().forecast;
    assert!(after.move_bytes == 0 && after.bound_seconds < first.forecast.bound_seconds / 2.0);
}

#[test]
fn one_reference_does_not_stand_in_for_another() {
    for previous_holder in [0, 10] {
        let mut fleet = changing();
        add(&mut fleet, "n11");
        fleet.set_leaving(&["n10".into()], true).unwrap();
        advance(&mut fleet);
        assert_eq!(fleet.margin(), 4);
        kill(&mut fleet, [previous_holder]);
        assert_eq!(fleet.margin(), 2, "n{previous_holder}");
    }
}

#[test]
fn an_unknown_name_retires_nobody() {
    let mut fleet = formed();
    assert!(fleet.set_leaving(&["n1".into(), "nobody".into()], true).is_err());
    assert_eq!(fleet, formed());
}

#[test]
fn a_node_in_maintenance_is_not_replaced_until_its_time_is_up_but_counts_against_f() {
    let (mut fleet, time) = (formed(), Duration::from_secs(100));
    add(&mut fleet, "n10");
    set_maintenance(&mut fleet, &["n0", "n1"], time).unwrap();
    assert!(set_maintenance(&mut fleet, &["n2"], time).is_err());
    add(&mut fleet, "n0");
    kill(&mut fleet, [0, 1]);
    assert_eq!(fleet.margin(), 0);

    let mut replaced_at = |now| {
        fleet.expire_maintenance(now);
        let early = fleet.trigger(&Evidence::default(), &[], now).is_some();
        (early, fleet.plan(&[], now).unwrap().forecast.leaving.len())
    };
    assert_eq!(replaced_at(NOW + time / 2), (false, 0));
    assert_eq!(replaced_at(NOW + time), (true, 2));
}

#[test]
fn a_new_coordinator_waits_until_it_must_have_heard_the_high_water_mark() {
    let mut fleet = formed();
    assert!(!is_enough(&fleet, |node| node.0 < 7), "the other three may be the only ones");
    assert!(is_enough(&fleet, |node| node.0 < 8));
    kill(&mut fleet, 6..10);
    assert!(is_enough(&fleet, |node| node.0 < 6), "the dead are not waited for");
    kill(&mut fleet, [5]);
    assert!(!is_enough(&fleet, |node| node.0 < 5), "unless they may be all the mark replicas");
}

/// Replaces nodes as a coordinator would, in a transaction with this commit number.
fn replace(fleet: &mut Fleet, leavers: Range<usize>, commit_number: u64) {
    for node in leavers {
        add(fleet, &format!("n{}", fleet.members.len()));
        fleet.members[node].leaving = true;
    }
    fleet.retain_mark_replicas(CommitNumber(commit_number), NOW);
    advance(fleet);
}

#[test]
fn mark_replicas_are_those_that_a_backup_from_before_the_switch_would_wait_for() {
    let (before, mut fleet) = (formed().mark_replicas().remove(0), formed());
    replace(&mut fleet, 0..1, 50);
    let [kept] = &fleet.mark_replicas()[..] else { panic!("one round of calls will do") };
    assert_eq!(kept.len(), 9);
    assert!(kept.iter().all(|(node, shards)| before.get(node) == Some(shards)));
    kill(&mut fleet, 1..4);
    let [old, new] = &fleet.mark_replicas()[..] else {
        panic!("f more failures would leave too few")
    };
    assert!(*old == before && new.contains_key(&NodeId(10)));
}

#[test]
fn an_old_committee_stores_marks_and_stays_until_enough_of_it_have_noted_the_switch() {
    let (before, mut fleet) = (formed().mark_replicas().remove(0), formed());
    replace(&mut fleet, 0..10, 50);
    replace(&mut fleet, 10..20, 60);
    let note = |fleet: &mut Fleet, nodes: Range<u32>, commit_number| {
        fleet.note_marks(&nodes.map(|node| (NodeId(node), CommitNumber(commit_number))).collect());
        ready(fleet, 20..30);
    };
    assert_eq!(fleet.mark_replicas().len(), 3);
    note(&mut fleet, 0..10, 49);
    note(&mut fleet, 10..30, 60);
    note(&mut fleet, 0..4, 50);
    assert!(fleet.mark_replicas().len() == 2 && fleet.mark_replicas().contains(&before));
    assert_eq!(fleet.uninformed(), (4..10).map(NodeId).collect());
    assert_eq!(state(&fleet, 9), NodeState::Retiring);

    note(&mut fleet, 4..5, 50);
    assert_eq!((fleet.mark_replicas().len(), state(&fleet, 9)), (1, NodeState::Retired));
}

/// Those that have yet to be heard may have seen what this ledger has lost.
#[test]
fn a_new_committee_does_not_vouch_alone_until_the_old_has_been_heard() {
    let mut fleet = formed();
    replace(&mut fleet, 0..10, 50);
    let note = |fleet: &mut Fleet, nodes: Range<u32>| {
        fleet.note_marks(&nodes.map(|node| (NodeId(node), CommitNumber(50))).collect());
        fleet.dismiss_mark_replicas(NOW);
    };
    note(&mut fleet, 0..7);
    assert!(!is_enough(&fleet, |node| node.0 >= 10));
    assert!(is_enough(&fleet, |node| node.0 >= 9));
    note(&mut fleet, 7..8);
    assert!(is_enough(&fleet, |node| node.0 >= 10) && fleet.witnesses.is_empty());
}

/// A gateway looks each of them up before it denies anything.
#[test]
fn a_fleet_whose_old_committee_has_an_unknown_node_is_malformed() {
    let mut fleet = formed();
    replace(&mut fleet, 0..10, 50);
    replace(&mut fleet, 10..20, 60);
    assert!(fleet.is_well_formed());
    assert!(!Fleet { witnesses: fleet.witnesses, ..formed() }.is_well_formed());
}

#[test]
fn uploads_do_not_wait_for_an_old_committee_that_is_lost() {
    let (mut dead, mut mute) = (formed(), formed());
    kill(&mut dead, 0..6);
    replace(&mut dead, 0..10, 50);
    replace(&mut mute, 0..10, 50);
    mute.settle(LATE, in_touch);
    assert_eq!((dead.mark_replicas().len(), mute.mark_replicas().len()), (1, 1));
}

fn is_enough(fleet: &Fleet, heard: impl Fn(NodeId) -> bool) -> bool {
    let mut tally = fleet.mark_tally();
    tally.replicas().into_iter().filter(|&node| heard(node)).for_each(|node| tally.count(node));
    tally.is_enough()
}

#[test]
fn a_quorum_that_stores_a_mark_does_not_vouch_for_the_ledger() {
    assert_eq!(formed().vouched(|node| node.0 < 3), Some(false));
}

#[test]
fn trusting_the_ledger_dismisses_its_witnesses() {
    let mut fleet = formed();
    replace(&mut fleet, 0..10, 50);
    assert!(!fleet.witnesses.is_empty());
    fleet.trust_ledger();
    assert!(fleet.witnesses.is_empty());
}
