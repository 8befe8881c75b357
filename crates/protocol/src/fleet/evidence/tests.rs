//! What each kind of trouble comes to, second by second, on the fleet of the handoff's tests.
//! Dead-after is 10 s, a change is scheduled each 1,000 s, and two spare nodes are waiting.

use super::*;
use crate::fleet::{
    Blocker, Contents, Loss, Readiness, Reading, Setting, Trigger,
    tests::{NOW, add, advance, formed, kill},
};

const SECOND: Duration = Duration::from_secs(1);

/// What a node does in one second.
#[derive(Clone, Copy, PartialEq)]
enum Behaviour {
    Well,
    Silent,
    Restarts,
    Uncallable,
    /// One coordinator can't call it, and another can.
    HalfCallable,
    CutOffFromGateways,
    CutOffFromPeers,
    /// It can call no other node.
    CannotCallPeers,
    /// Calls pass between it and the others like it, and no other node.
    InSubnet,
    /// Cut off from its peers, whose first probes of it have yet to time out.
    NewlyWatched,
    Disk(DiskCondition),
    Stalled,
}

const READ_ONLY: Behaviour =
    Behaviour::Disk(DiskCondition { reads_fail: false, writes_fail: true, full: false });
const UNREADABLE: Behaviour =
    Behaviour::Disk(DiskCondition { reads_fail: true, writes_fail: false, full: false });
const FULL: Behaviour =
    Behaviour::Disk(DiskCondition { reads_fail: false, writes_fail: false, full: true });

struct Watch {
    fleet: Fleet,
    evidence: Evidence,
    now: Duration,
}

impl Watch {
    fn new() -> Watch {
        let mut fleet = formed();
        add(&mut fleet, "n10");
        add(&mut fleet, "n11");
        let mut watch = Watch { fleet, evidence: Evidence::default(), now: NOW };
        watch.run(1, 0, Behaviour::Well);
        watch
    }

    /// The first `nodes` act so, and the others are well.
    fn run(&mut self, seconds: u32, nodes: u32, behaviour: Behaviour) {
        for _ in 0..seconds {
            self.step(|node| if node.0 < nodes { behaviour } else { Behaviour::Well });
        }
    }

    fn step(&mut self, behaviour: impl Fn(NodeId) -> Behaviour) {
        self.observe(behaviour);
        self.fleet.diagnose(&mut self.evidence, self.now);
    }

    fn observe(&mut self, behaviour: impl Fn(NodeId) -> Behaviour) {
        self.now += SECOND;
        let Watch { fleet, evidence, now } = self;
        for node in (0..fleet.members.len() as u32).map(NodeId) {
            if behaviour(node) == Behaviour::Restarts {
                add(fleet, &format!("n{node}"));
            }
            evidence.note_joins(fleet, *now);
            let mut note = |seen| evidence.note(node, fleet.member(node).incarnation, *now, seen);
            let can_call = |peer| {
                behaviour(peer) != Behaviour::CutOffFromPeers
                    && behaviour(node) != Behaviour::CannotCallPeers
                    && (behaviour(node) == Behaviour::InSubnet)
                        == (behaviour(peer) == Behaviour::InSubnet)
            };
            let mut watched = fleet.watched().swap_remove(node.index());
            watched.retain(|&peer| behaviour(peer) != Behaviour::NewlyWatched);
            let peers = watched.into_iter().map(|peer| (peer, can_call(peer))).collect();
            let mut condition = Condition { peers, ..Condition::default() };
            match behaviour(node) {
                Behaviour::Silent => continue,
                Behaviour::Disk(disk) => condition.disk = disk,
                Behaviour::Stalled => condition.stalled = true,
                _ => {}
            }
            let word = Word { sent_after: *now, report_version: 0 };
            note(Observation::Heartbeat { condition, high_water: CommitNumber(7), word });
            if behaviour(node) != Behaviour::Uncallable {
                note(Observation::ProbePassed(fleet.epoch));
            }
            if matches!(behaviour(node), Behaviour::Uncallable | Behaviour::HalfCallable) {
                note(Observation::ProbeFailed);
            }
        }
        evidence.note_gateways(|node| behaviour(node) != Behaviour::CutOffFromGateways, *now);
    }

    fn fault(&self) -> Option<Fault> {
        self.fleet.members[0].fault()
    }

    /// How many nodes a change would now take all their shards from.
    fn replaced(&self) -> usize {
        self.fleet.plan(&[], self.now).unwrap().forecast.leaving.len()
    }

    fn trigger(&self) -> Option<Trigger> {
        self.fleet.trigger(&self.evidence, &[], self.now)
    }
}

#[test]
fn a_change_remembers_who_has_failed_in_it_and_blames_nobody_else() {
    use Behaviour::*;
    // For so many seconds, so many nodes act so. So many have then failed.
    for (seconds, nodes, behaviour, failed) in [
        (30, 0, Well, 0),
        (3, 1, Silent, 0),
        (7, 1, Silent, 1),
        (30, 2, Silent, 2),
        (30, 12, Silent, 0),
        (1, 1, Restarts, 1),
        (1, 1, READ_ONLY, 1),
        (12, 2, Uncallable, 2),
        (12, 2, CutOffFromPeers, 2),
        (1, 1, CannotCallPeers, 1),
        (30, 1, HalfCallable, 0),
    ] {
        let mut watch = Watch::new();
        watch.fleet.switch(&watch.fleet.plan(&[], watch.now).unwrap(), watch.now);
        watch.run(seconds, nodes, behaviour);
        watch.run(2, 0, Well);
        let found = watch.fleet.nodes().filter(|(_, it)| it.failed_in == Some(watch.fleet.epoch));
        let found = Vec::from_iter(found.map(|(node, _)| node.0));
        assert_eq!(found, Vec::from_iter(0..failed), "{nodes} nodes for {seconds} s");
    }
}

#[test]
fn a_fault_gets_a_node_replaced_only_once_it_has_lasted_dead_after() {
    let cases = [
        (Behaviour::Silent, Some(Fault::Silent), 2, 1),
        (Behaviour::Restarts, Some(Fault::CrashLoop), 2, 1),
        (Behaviour::Uncallable, Some(Fault::Unreachable), 2, 1),
        (UNREADABLE, Some(Fault::ReadErrors), 2, 1),
        (READ_ONLY, Some(Fault::WriteErrors), 2, 1),
        (Behaviour::Stalled, Some(Fault::Stalled), 2, 1),
        (Behaviour::CutOffFromGateways, Some(Fault::CutOffFromGateways), 2, 0),
        (Behaviour::CutOffFromPeers, Some(Fault::CutOffFromPeers), 2, 0),
        (Behaviour::CannotCallPeers, None, 4, 0),
        (FULL, Some(Fault::Full), 4, 0),
        (Behaviour::HalfCallable, None, 4, 0),
    ];
    for (behaviour, fault, margin, replaced) in cases {
        let mut watch = Watch::new();
        if behaviour == Behaviour::Stalled {
            watch.run(120, 1, behaviour);
            assert_eq!(watch.fault(), None);
        }
        watch.run(10, 1, behaviour);
        assert_eq!(watch.replaced(), 0, "{fault:?}");
        watch.run(1, 1, behaviour);
        let found = (watch.fault(), watch.fleet.margin(), watch.replaced());
        assert_eq!(found, (fault, margin, replaced));

        let before = watch.fleet.members[0].diagnosis;
        watch.run(100, 1, behaviour);
        assert_eq!(watch.fleet.members[0].diagnosis, before, "gateways would refetch the fleet");
        watch.run(31, 1, Behaviour::Well);
        assert_eq!((watch.fault(), watch.replaced()), (None, 0), "{fault:?}");
    }
}

#[test]
fn a_longer_dead_after_cures_no_fault_and_only_delays_the_next() {
    use Behaviour::*;
    for behaviour in [Silent, Restarts, Uncallable, CutOffFromGateways, CutOffFromPeers] {
        let mut watch = Watch::new();
        watch.run(20, 1, behaviour);
        let fault = watch.fault();
        watch.fleet.change_setting(Setting::DeadAfter(30 * SECOND), watch.now);
        watch.run(5, 1, behaviour);
        assert_eq!((watch.fault(), watch.fleet.margin()), (fault, 2));
        assert_eq!(watch.replaced(), 0, "{fault:?}");
        watch.run(91, 1, Well);
        watch.run(20, 1, behaviour);
        assert_eq!((watch.fault(), watch.fleet.margin()), (None, 4), "{fault:?}");
    }
}

#[test]
fn a_crash_loop_is_found_however_it_is_timed() {
    for (up, down) in [(0, 1), (0, 9), (0, 25), (5, 0), (20, 5)] {
        let mut watch = Watch::new();
        for _ in 0..7 {
            watch.run(down, 1, Behaviour::Silent);
            watch.run(1, 1, Behaviour::Restarts);
            watch.run(up, 1, Behaviour::Well);
        }
        assert_eq!((watch.fault(), watch.replaced()), (Some(Fault::CrashLoop), 1), "{up}, {down}");
    }
}

#[test]
fn restarts_for_a_new_secret_or_far_apart_or_soon_over_are_no_crash_loop() {
    for (restarts, up) in [(3, 8), (20, 30), (9, 0)] {
        let mut watch = Watch::new();
        for _ in 0..restarts {
            watch.run(1, 1, Behaviour::Restarts);
            assert_eq!(watch.fault(), None, "{restarts}, {up}");
            watch.run(up, 1, Behaviour::Well);
        }
    }
}

#[test]
fn a_node_that_cannot_be_called_stays_failed_through_a_restart_until_it_passes() {
    let mut watch = Watch::new();
    watch.run(11, 1, Behaviour::Uncallable);
    add(&mut watch.fleet, "n0");
    watch.run(1, 1, Behaviour::Uncallable);
    assert_eq!((watch.fault(), watch.replaced()), (Some(Fault::Unreachable), 1));
    watch.run(1, 1, Behaviour::Well);
    assert_eq!(watch.fault(), None);
}

#[test]
fn one_failure_that_turns_into_another_has_lasted_throughout_but_being_full_does_not_count() {
    for (first, replaced) in [(READ_ONLY, 1), (FULL, 0)] {
        let mut watch = Watch::new();
        watch.run(6, 1, first);
        watch.run(6, 1, UNREADABLE);
        assert_eq!(watch.replaced(), replaced);
    }
}

#[test]
fn a_node_is_not_blamed_for_stalling_when_its_sources_have_failed() {
    let after_a_stall_with = |dead: u32| {
        let mut watch = Watch::new();
        for _ in 0..300 {
            watch.step(|node| match node.0 {
                0 => Behaviour::Stalled,
                other if other <= dead => Behaviour::Silent,
                _ => Behaviour::Well,
            });
            assert_eq!(watch.fault(), None);
        }
        assert_eq!(watch.replaced(), dead as usize);
        watch
    };
    after_a_stall_with(2);
    let mut watch = after_a_stall_with(3);
    watch.run(119, 1, Behaviour::Stalled);
    assert_eq!(watch.fault(), None, "it has its full time once they are back");
}

#[test]
fn a_node_is_not_blamed_for_stalling_while_it_could_reach_no_coordinator() {
    let mut watch = Watch::new();
    watch.run(5, 1, Behaviour::Stalled);
    watch.run(300, 1, Behaviour::Silent);
    watch.run(100, 1, Behaviour::Stalled);
    assert_eq!(watch.fault(), None);
}

#[test]
fn a_stall_that_is_excused_hides_no_other_fault() {
    let mut watch = Watch::new();
    for _ in 0..300 {
        watch.run(1, 3, Behaviour::Stalled);
        let Watch { fleet, evidence, now } = &mut watch;
        for record in &mut evidence.nodes[..3] {
            record.gateway_complaints =
                Some(Streak { first: Duration::ZERO, last: *now, count: 9 });
        }
        fleet.diagnose(evidence, *now);
        assert_eq!(watch.fleet.margin(), -2);
    }
}

#[test]
fn a_restart_after_a_long_silence_is_no_crash_loop() {
    let mut watch = Watch::new();
    watch.run(3, 1, Behaviour::Restarts);
    watch.run(3600, 1, Behaviour::Silent);
    watch.run(1, 1, Behaviour::Restarts);
    assert_eq!((watch.fault(), watch.replaced()), (None, 0));
}

#[test]
fn a_change_starts_early_when_failed_nodes_hold_over_half_of_f_but_not_past_2f() {
    for behaviour in [Behaviour::Silent, Behaviour::Uncallable, READ_ONLY] {
        for (nodes, early) in [(1, false), (2, true), (4, true), (5, false)] {
            let mut watch = Watch::new();
            watch.run(29, nodes, behaviour);
            assert_eq!(watch.trigger(), None);
            watch.run(2, nodes, behaviour);
            assert_eq!(watch.trigger(), early.then_some(Trigger::Failures), "{nodes} nodes");
            watch.run(1000, nodes, behaviour);
            assert_eq!(watch.trigger(), (nodes < 5).then_some(Trigger::Schedule));
        }
    }
}

#[test]
fn a_full_fleet_still_changes_on_schedule() {
    let mut watch = Watch::new();
    watch.run(998, 10, FULL);
    assert_eq!(watch.trigger(), None);
    watch.run(1, 10, FULL);
    assert_eq!(watch.trigger(), Some(Trigger::Schedule));
}

#[test]
fn nobody_is_replaced_for_being_among_the_last_back_from_a_partition() {
    // The second is over before anybody counts as dead. The change is overdue by its end.
    for (calm, partition) in [(900, 200), (990, 9)] {
        let mut watch = Watch::new();
        watch.run(calm, 0, Behaviour::Well);
        watch.run(partition, 12, Behaviour::Silent);
        for _ in 0..15 {
            watch.run(1, 4, Behaviour::Silent);
            assert_eq!((watch.trigger(), watch.replaced()), (None, 0));
        }
        watch.run(1, 1, Behaviour::Silent);
        assert_eq!((watch.trigger(), watch.replaced()), (Some(Trigger::Schedule), 1));
    }
}

#[test]
fn nobody_is_replaced_for_being_the_first_to_fall_silent_in_a_partition() {
    let mut watch = Watch::new();
    watch.run(988, 0, Behaviour::Well);
    watch.run(1, 2, Behaviour::Silent);
    watch.run(10, 12, Behaviour::Silent);
    assert_eq!((watch.fault(), watch.trigger()), (Some(Fault::Silent), None));
    assert!(watch.fleet.next_scheduled_change().is_some_and(|at| at <= watch.now));
}

#[test]
fn a_partition_does_not_excuse_a_node_that_was_dead_before_it() {
    let mut watch = Watch::new();
    watch.run(30, 1, Behaviour::Silent);
    watch.run(30, 12, Behaviour::Silent);
    watch.run(1, 1, Behaviour::Silent);
    assert_eq!(watch.replaced(), 1);
}

/// `epoch advance` carries out the plan, whether or not a change would start by itself.
#[test]
fn an_operators_change_in_a_partition_replaces_no_healthy_node() {
    let mut watch = Watch::new();
    watch.run(30, 5, Behaviour::Silent);
    assert!(watch.evidence.is_outage());
    assert_eq!(watch.replaced(), 0, "nodes that are only cut off are replaced");
}

#[test]
fn an_outage_that_a_crashed_coordinator_notices_late_gets_no_healthy_node_replaced() {
    let mut watch = Watch::new();
    (0..11).for_each(|_| watch.observe(|_| Behaviour::Silent));
    watch.run(1, 5, Behaviour::Silent);
    assert!(watch.evidence.is_outage());
    assert_eq!(watch.replaced(), 0);
}

#[test]
fn nor_does_one_that_begins_just_before_a_silence_has_lasted_dead_after() {
    let mut watch = Watch::new();
    watch.run(8, 1, Behaviour::Silent);
    watch.run(8, 5, Behaviour::Silent);
    watch.run(1, 1, Behaviour::Silent);
    assert_eq!((watch.evidence.is_outage(), watch.replaced()), (false, 0));
    watch.run(15, 1, Behaviour::Silent);
    assert_eq!(watch.replaced(), 1);
}

#[test]
fn a_heartbeat_that_an_outage_has_held_up_does_not_show_that_a_disk_still_fails() {
    for others_return in [false, true] {
        let mut watch = Watch::new();
        watch.run(4, 1, READ_ONLY);
        let Record { condition, high_water, word, .. } = watch.evidence.nodes[0].clone();
        watch.run(8, 5, Behaviour::Silent);
        let late = Observation::Heartbeat { condition, high_water, word: word.unwrap() };
        watch.evidence.note(NodeId(0), watch.fleet.members[0].incarnation, watch.now, late);
        watch.run(1, if others_return { 1 } else { 5 }, Behaviour::Silent);
        assert_eq!((watch.evidence.is_outage(), watch.replaced()), (!others_return, 0));
        watch.run(16, 1, READ_ONLY);
        assert_eq!(watch.replaced(), 1);
    }
}

#[test]
fn failed_nodes_are_replaced_even_if_that_takes_a_rack_past_2f() {
    let mut watch = Watch::new();
    // Racks of 8, 8 and 4 shards, where f is 4.
    for (nth, member) in watch.fleet.members.iter_mut().enumerate() {
        member.profile.domain = ["a", "a", "b", "b", "b", "b"].get(nth).unwrap_or(&"c").to_string();
    }
    watch.run(30, 2, Behaviour::Silent);
    assert_eq!(watch.replaced(), 2);
}

#[test]
fn in_a_partition_a_change_still_replaces_the_retired_and_those_that_were_dead_before() {
    let mut watch = Watch::new();
    watch.run(30, 1, Behaviour::Silent);
    watch.run(30, 5, Behaviour::Silent);
    assert!(watch.evidence.is_outage());
    watch.fleet.set_leaving(&["n3".into()], true).unwrap();
    assert_eq!(watch.fleet.plan(&[], watch.now).unwrap().forecast.leaving, ["n0", "n3"]);
}

/// It is among the first back, or comes back with all the others.
#[test]
fn a_partition_adds_nothing_to_a_disk_fault_that_follows_it() {
    for still_silent in [0, 8] {
        let mut watch = Watch::new();
        watch.run(30, 12, Behaviour::Silent);
        for second in 0..=10 {
            watch.step(|node| match node.0 {
                0 => UNREADABLE,
                other if other <= still_silent => Behaviour::Silent,
                _ => Behaviour::Well,
            });
            assert_eq!(watch.fault(), Some(Fault::ReadErrors), "it counts against f at once");
            assert_eq!(watch.fleet.is_due_for_replacement(NodeId(0), watch.now), second == 10);
        }
    }
}

/// Nobody can hear that the disk is well again. One that had failed for long is replaced all the same.
#[test]
fn nor_to_one_that_came_just_before_it() {
    for (fault, is_due) in [(3, false), (11, true)] {
        let mut watch = Watch::new();
        watch.run(fault, 1, UNREADABLE);
        for _ in 0..30 {
            watch.run(1, 12, Behaviour::Silent);
            assert_eq!(watch.fleet.is_due_for_replacement(NodeId(0), watch.now), is_due);
        }
        watch.run(1, 1, UNREADABLE);
        assert_eq!(watch.fleet.is_due_for_replacement(NodeId(0), watch.now), is_due);
    }
}

/// Node 0 has a fault for a while. Then no coordinator hears anybody, and then a change is due.
#[test]
fn a_short_outage_of_the_coordinators_adds_to_no_nodes_silence() {
    for (fault, outage) in [(7, 4), (8, 4), (7, 5), (8, 8)] {
        let mut watch = Watch::new();
        watch.run(1000, 0, Behaviour::Well);
        watch.run(fault, 1, Behaviour::Silent);
        for _ in 0..outage {
            watch.run(1, 12, Behaviour::Silent);
            assert_eq!(watch.replaced(), 0, "for a fault of {fault} s, and {outage} s of outage");
        }
        assert_eq!(watch.fault(), Some(Fault::Silent), "it counts against f all the same");
        watch.run(if outage > 5 { 16 } else { 11 - fault }, 1, Behaviour::Silent);
        assert_eq!(watch.replaced(), 1, "after {fault} s, and {outage} s of outage");
    }
}

#[test]
fn nor_to_the_time_for_which_a_node_cannot_be_called() {
    let mut watch = Watch::new();
    watch.run(7, 1, Behaviour::Uncallable);
    watch.run(4, 12, Behaviour::Silent);
    watch.run(2, 1, Behaviour::Uncallable);
    assert_eq!(watch.replaced(), 0);
    watch.run(4, 1, Behaviour::Uncallable);
    assert_eq!(watch.replaced(), 1);
}

#[test]
fn short_outages_do_not_put_off_the_replacement_of_a_dead_node_for_ever() {
    let mut watch = Watch::new();
    for _ in 0..11 {
        watch.run(2, 1, Behaviour::Silent);
        watch.run(3, 12, Behaviour::Silent);
    }
    assert_eq!(watch.replaced(), 1);
}

/// The others are heard every second, but that reaches the ledger only every fourth.
#[test]
fn a_busy_ledger_does_not_put_off_the_replacement_of_a_failed_node() {
    for behaviour in [Behaviour::Silent, Behaviour::Uncallable] {
        let mut watch = Watch::new();
        let acts = |node: NodeId| if node.0 == 0 { behaviour } else { Behaviour::Well };
        for _ in 0..3 {
            (0..3).for_each(|_| watch.observe(acts));
            watch.step(acts);
        }
        assert_eq!(watch.replaced(), 1, "{:?}", watch.fault());
    }
}

/// All are ready but two, which are silent for a little longer than the rest.
#[test]
fn a_change_waits_for_the_last_nodes_back_from_a_partition_of_the_coordinators() {
    for partition in [12, 300] {
        let mut watch = Watch::new();
        watch.fleet.switch(&watch.fleet.plan(&[], watch.now).unwrap(), watch.now);
        for it in watch.fleet.committee.iter_mut().flatten().filter(|it| it.holder.0 >= 2) {
            (it.contents, it.reading) = (Contents::Complete, Reading::Done);
        }
        watch.run(partition, 12, Behaviour::Silent);
        watch.run(3, 2, Behaviour::Silent);
        let awaited = Some(Blocker::Healing(vec![NodeId(0), NodeId(1)]));
        assert_eq!(watch.fleet.blocker(watch.now), awaited, "after {partition} s");
        watch.run(3, 2, Behaviour::Silent);
        assert_eq!(watch.fleet.blocker(watch.now), None, "they have had time to come back");
    }
}

#[test]
fn a_fleet_that_hears_nobody_stays_as_it_is() {
    let mut watch = Watch::new();
    watch.run(11, 12, Behaviour::Silent);
    let before = watch.fleet.clone();
    watch.run(1000, 12, Behaviour::Silent);
    assert_eq!(watch.fleet, before);
}

#[test]
fn a_readiness_report_counts_only_after_a_probe_of_this_run_in_this_epoch() {
    let Watch { fleet, evidence, .. } = Watch::new();
    let probed = |run, epoch| evidence.was_probed(NodeId(0), Incarnation(run), epoch);
    assert!(probed(0, fleet.epoch) && !probed(1, fleet.epoch) && !probed(0, fleet.epoch.next()));
}

#[test]
fn a_disk_has_gone_back_if_it_lacks_a_commit_number_that_the_node_has_reported() {
    let evidence = Watch::new().evidence;
    let on_disk = [None, Some(CommitNumber(6)), Some(CommitNumber(7)), Some(CommitNumber(8))];
    assert_eq!(
        on_disk.map(|it| evidence.disk_went_back(NodeId(0), it)),
        [true, true, false, false]
    );
}

/// A node calls itself stalled from its start until it has called the holders of a volume.
#[test]
fn nodes_that_wait_for_the_first_committee_are_not_stalled() {
    let mut watch = Watch::new();
    (watch.fleet.epoch, watch.fleet.committee, watch.fleet.changes) = Default::default();
    watch.run(300, 12, Behaviour::Stalled);
    assert_eq!(watch.fault(), None);
    assert_eq!(watch.fleet.plan(&[], watch.now).unwrap().forecast.joining.len(), 12);
}

#[test]
fn a_verdict_of_lost_ends_when_a_node_that_was_away_is_back() {
    for way_back in [Behaviour::Well, Behaviour::Restarts] {
        let (mut watch, successor) = (Watch::new(), NodeId(10));
        watch.fleet.set_leaving(&["n0".into()], true).unwrap();
        watch.fleet.switch(&watch.fleet.plan(&[], NOW).unwrap(), NOW);
        watch.run(20, 10, Behaviour::Silent);
        let Fleet { epoch, returns, .. } = watch.fleet;
        let unready = watch.fleet.node_assignments().swap_remove(successor.index()).held;
        let lost = unready.iter().map(|&slice| Loss { slice, asked: vec![], returns }).collect();
        let readiness = Readiness { epoch, unready, lost, ..Readiness::default() };
        let reports = [(successor, (Incarnation(0), readiness))].into();
        let is_healed = |fleet: &Fleet| {
            fleet.committee.iter().flatten().any(|it| it.holder == successor && it.is_healed())
        };
        watch.fleet.report(&reports);
        watch.run(5, 10, Behaviour::Silent);
        assert!(is_healed(&watch.fleet));

        watch.run(1, 10, way_back);
        assert!(!is_healed(&watch.fleet));
        watch.fleet.report(&reports);
        assert!(!is_healed(&watch.fleet), "its report is from the outage");
    }
}

#[test]
fn only_the_slices_that_a_node_is_behind_with_count_against_f() {
    let Watch { fleet, mut evidence, now } = Watch::new();
    let mut up_to_date = fleet.node_assignments().swap_remove(0).held;
    let behind = vec![up_to_date.remove(0).volume];
    let condition = Condition { behind, up_to_date, ..Condition::default() };
    let (high_water, word) = (CommitNumber(7), Word { sent_after: now, report_version: 0 });
    evidence.note(
        NodeId(0),
        Incarnation(0),
        now,
        Observation::Heartbeat { condition, high_water, word },
    );
    assert_eq!(fleet.margin_without(|node, slice| evidence.is_behind_with(node, slice)), 3);
}

#[test]
fn nodes_that_their_peers_cannot_call_are_named_and_a_repair_that_needs_them_is_not_blamed() {
    let mut watch = Watch::new();
    for _ in 0..200 {
        watch.step(|node| match node.0 {
            0..5 => Behaviour::CutOffFromPeers,
            5 => Behaviour::Stalled,
            _ => Behaviour::Well,
        });
    }
    let faults = Vec::from_iter(watch.fleet.members.iter().map(Member::fault));
    assert_eq!(faults, [&[Some(Fault::CutOffFromPeers); 5][..], &[None; 7]].concat());
    assert_eq!((watch.fleet.margin(), watch.replaced()), (-6, 0));
    watch.run(1, 0, Behaviour::Well);
    assert_eq!(watch.fleet.margin(), 4);
}

/// Neither side can repair anything, though each node can be called by some of its watchers.
#[test]
fn a_fleet_that_is_split_in_two_has_no_margin_and_the_smaller_side_is_named() {
    for subnet in 1..=5 {
        let mut watch = Watch::new();
        watch.run(20, subnet, Behaviour::InSubnet);
        let named = Vec::from_iter(watch.fleet.nodes().filter(|it| it.1.has_failed()));
        let named = Vec::from_iter(named.iter().map(|(node, _)| node.0).filter(|&it| it < 10));
        match subnet {
            5 => assert!(watch.fleet.margin() < 0, "{named:?}"),
            _ => assert_eq!(named, Vec::from_iter(0..subnet)),
        }
    }
}

#[test]
fn watchers_that_cannot_call_out_get_nobody_else_blamed() {
    let mut watch = Watch::new();
    watch.run(20, 4, Behaviour::CannotCallPeers);
    assert_eq!(watch.fleet.margin(), 4);
}

/// A switch gives most nodes other watchers.
#[test]
fn a_node_stays_cut_off_from_its_peers_until_its_new_watchers_have_tried_it() {
    let mut watch = Watch::new();
    watch.run(20, 1, Behaviour::CutOffFromPeers);
    watch.run(3, 1, Behaviour::NewlyWatched);
    assert_eq!(watch.fault(), Some(Fault::CutOffFromPeers));
    watch.run(1, 1, Behaviour::Well);
    assert_eq!(watch.fault(), None);
}

/// Nodes 0 to 3 have left, of which the first `dead` were dead. Gives each one's successor.
fn replacing_four(dead: usize) -> (Fleet, [NodeId; 4]) {
    let mut fleet = formed();
    (10..14).for_each(|nth| _ = add(&mut fleet, &format!("n{nth}")));
    fleet.set_leaving(&["n0", "n1", "n2", "n3"].map(String::from), true).unwrap();
    kill(&mut fleet, 0..dead);
    advance(&mut fleet);
    let successors = [0, 1, 2, 3].map(|leaver| {
        let mut all = fleet.committee.iter().flatten();
        all.find(|it| it.previous_holders == [NodeId(leaver)]).unwrap().holder
    });
    (fleet, successors)
}

/// These are behind with all that they hold, and have the stripes of this epoch.
fn behind_with_older(fleet: &Fleet, nodes: &[NodeId], epoch: Epoch) -> Evidence {
    let mut evidence = Evidence::default();
    evidence.note_joins(fleet, NOW);
    for &node in nodes {
        let has_new_stripes = (epoch, fleet.node_assignments().swap_remove(node.index()).held);
        let behind = fleet.volumes().collect();
        let condition = Condition { behind, has_new_stripes, ..Condition::default() };
        let (high_water, word) = (CommitNumber(7), Word { sent_after: NOW, report_version: 0 });
        let heartbeat = Observation::Heartbeat { condition, high_water, word };
        evidence.note(node, Incarnation(0), NOW, heartbeat);
    }
    evidence
}

/// Two leavers are dead at the switch, and then the successors of two others die. That is f shards
/// of each committee.
#[test]
fn a_successor_that_lacks_only_older_stripes_counts_only_in_the_old_committee() {
    let (mut fleet, successors) = replacing_four(2);
    assert_eq!(fleet.margin(), 0);
    kill(&mut fleet, successors[2..].iter().map(|it| it.index()));
    let evidence = behind_with_older(&fleet, &successors[..2], fleet.epoch);
    assert_eq!(fleet.margin_by(&evidence, |_| false), 0);
    assert_eq!(fleet.margin_by(&evidence, |it| it == successors[0]), -2);

    let outdated = behind_with_older(&fleet, &successors[..2], Epoch(fleet.epoch.0 - 1));
    assert_eq!(fleet.margin_by(&outdated, |_| false), -4);
    add(&mut fleet, &format!("n{}", successors[0]));
    assert_eq!(fleet.margin_by(&evidence, |_| false), -2, "it has restarted since");
}

#[test]
fn older_stripes_that_a_living_leaver_cannot_give_count_in_the_old_committee() {
    let (fleet, successors) = replacing_four(1);
    let evidence = behind_with_older(&fleet, &successors[..2], fleet.epoch);
    assert_eq!(fleet.margin_by(&evidence, |_| false), 0);
}

impl Watch {
    /// Two nodes are off and up in turn for so many seconds. Gives the changes that this starts.
    fn cycle(&mut self, times: u32, off: u32, up: u32) -> Vec<Trigger> {
        let mut changes = vec![];
        for second in (0..times).flat_map(|_| 0..off + up) {
            self.run(1, 2, if second < off { Behaviour::Silent } else { Behaviour::Well });
            if let Some(trigger) = self.trigger().filter(|&it| it != Trigger::Schedule) {
                let plan = self.fleet.plan(&[], self.now).unwrap();
                if self.fleet.is_worth_starting(trigger, &plan, self.now) {
                    self.fleet.switch(&plan, self.now);
                    changes.push(trigger);
                }
            }
        }
        changes
    }
}

/// The wait is 30 s.
#[test]
fn nodes_that_are_mostly_off_are_replaced_and_get_their_slices_back_only_when_they_stay_up() {
    for (off, up) in (12..29).step_by(4).flat_map(|off| [1, 4, off / 2].map(|up| (off, up))) {
        let mut watch = Watch::new();
        let changes = watch.cycle(20, off, up);
        // Its first silence may be made up for before the third begins.
        let twice = [Trigger::Failures, Trigger::Returns, Trigger::Failures];
        assert!(changes == twice[..1] || up > 4 && changes == twice, "{off}, {up}: {changes:?}");
        assert_eq!(watch.cycle(1, 0, 600), [Trigger::Returns], "off {off} s, up {up} s");
    }
}

#[test]
fn silences_do_not_add_up_if_they_are_brief_or_made_up_for_or_in_maintenance() {
    assert_eq!(Watch::new().cycle(20, 8, 2), []);
    assert_eq!(Watch::new().cycle(10, 25, 30), []);
    let mut watch = Watch::new();
    watch.fleet.members[..2].iter_mut().for_each(|it| it.maintenance_until = Some(100 * NOW));
    assert_eq!(watch.cycle(2, 100, 2), []);
    watch.fleet.members[..2].iter_mut().for_each(|it| it.maintenance_until = None);
    assert_eq!(watch.cycle(1, 25, 1), []);
}

#[test]
fn one_long_silence_delays_no_return_and_does_not_undo_the_doubling() {
    let mut watch = Watch::new();
    assert_eq!(watch.cycle(1, 300, 6), [Trigger::Failures, Trigger::Returns]);
    assert_eq!(watch.cycle(1, 25, 1), []);
}

#[test]
fn maintenance_counts_on_no_node_that_lacks_what_was_certified_before_the_command() {
    let Watch { fleet, mut evidence, now } = Watch::new();
    for (lacks_since, may_go) in [(None, true), (Some(now - SECOND), false), (Some(now), true)] {
        let condition = Condition { lacks_since, ..Condition::default() };
        let word = Word { sent_after: now, report_version: 0 };
        let heartbeat = Observation::Heartbeat { condition, high_water: CommitNumber(7), word };
        evidence.note(NodeId(2), Incarnation(0), now, heartbeat);
        let checked = fleet.check_maintenance(&[NodeId(0), NodeId(1)].into(), &evidence, Some(now));
        assert_eq!(checked.is_ok(), may_go, "{lacks_since:?}");
    }
}
