//! What `status` says of changes and of health. There are 40 shards on ten nodes, and f is 8.

use testkit::{
    history::{DiskWatch, NodeState::*},
    judge::Promise::*,
};

use super::*;

fn node(name: &str, state: NodeState, shards: usize, unready_slices: usize) -> Node {
    let leaving = matches!(state, Retiring | Retired);
    Node {
        name: name.into(),
        state,
        shards,
        unready_slices,
        leaving,
        maintenance_seconds: None,
        held_shards: None,
        shards_by_volume: vec![],
    }
}

/// It claims no margin, so that only the tests of the margin need think of it.
fn sample(at: Moment, epoch: u64, changing: bool, nodes: &[Node]) -> Sample {
    let (bound_seconds, nodes) = (changing.then_some(20.0), nodes.to_vec());
    Sample { asked: at, answered: at, epoch, changing, bound_seconds, nodes, ..Sample::default() }
}

fn broken_by_samples(samples: &[Sample], more: Vec<Event>) -> Vec<Promise> {
    let fleet: Vec<_> = (0..10).map(|number| node(&format!("n{number}"), Active, 4, 0)).collect();
    let samples = [&[sample(0.0, 1, false, &fleet)], samples].concat();
    broken_by(samples.into_iter().map(Event::Status).chain(more))
}

fn sick(name: &str, kind: Kind, from: Moment, to: Moment) -> Vec<Event> {
    fault(name, Role::Node, kind, from, to)
}

fn waited_for(name: &str, from: Moment, to: Moment) -> Vec<Event> {
    let waited = Event::WaitedForDisk { from, to, name: name.into() };
    [sick(name, Kind::SlowDisk, from, to), vec![waited]].concat()
}

fn no_ledger(from: Moment, to: Moment) -> Vec<Event> {
    ["c", "d"]
        .iter()
        .flat_map(|name| fault(name, Role::Coordinator, Kind::Split, from, to))
        .collect()
}

#[test]
fn a_change_that_overruns() {
    let running_until =
        |at, more| broken_by_samples(&[sample(10.0, 2, true, &[]), sample(at, 2, true, &[])], more);
    assert_eq!(running_until(29.0, vec![]), []);
    assert_eq!(running_until(31.0, vec![]), [ChangeWithinBound]);
    assert_eq!(running_until(31.0, no_ledger(12.0, 15.0)), []);
    assert_eq!(running_until(31.0, sick("n0", Kind::Kill, 12.0, 15.0)), [ChangeWithinBound]);
    for kind in [Kind::SlowDisk, Kind::Partition, Kind::OneWay] {
        assert_eq!(running_until(31.0, sick("n0", kind, 12.0, 40.0)), [ChangeWithinBound]);
    }
    assert_eq!(running_until(50.0, waited_for("n0", 12.0, 40.0)), []);
    assert_eq!(running_until(35.0, waited_for("n0", 12.0, 15.0)), []);
    assert_eq!(running_until(37.0, waited_for("n0", 12.0, 15.0)), [ChangeWithinBound]);
    assert_eq!(running_until(52.0, waited_for("n0", 12.0, 40.0)), [ChangeWithinBound]);
    let planned = Event::Planned { epoch: 2, bound_seconds: 15.0 };
    assert_eq!(running_until(29.0, vec![planned]), [ChangeWithinBound]);
}

#[test]
fn a_slow_reader_excuses_only_a_change_that_waited_for_it() {
    let with_reading_done_at = |done: Option<Moment>| {
        let (mut watch, mut events) =
            (DiskWatch::default(), sick("n0", Kind::SlowDisk, 12.0, 20.0));
        events.extend(watch.look("n0", "reading_back 1\nunread_slivers 9", true, (12.0, 20.0)));
        events.extend(watch.look("n0", "reading_back 1\nunread_slivers 5", false, (20.0, 21.0)));
        if let Some(at) = done {
            events.extend(watch.look("n0", "reading_back 0\nunread_slivers 0", false, (at, at)));
        }
        broken_by_samples(&[sample(10.0, 2, true, &[]), sample(35.0, 2, true, &[])], events)
    };
    assert_eq!(with_reading_done_at(None), []);
    assert_eq!(with_reading_done_at(Some(34.0)), []);
    assert_eq!(with_reading_done_at(Some(25.0)), [ChangeWithinBound]);
}

#[test]
fn an_advance_that_makes_two_epochs() {
    let planned = || vec![Event::Planned { epoch: 2, bound_seconds: 15.0 }];
    assert_eq!(broken_by_samples(&[sample(5.0, 2, false, &[])], planned()), []);
    assert_eq!(
        broken_by_samples(&[sample(5.0, 3, false, &[])], planned()),
        [CommandsTakeEffectOnce]
    );
    let beside_a_recovery = |backup, at| {
        let more = [planned(), vec![Event::Recovered { backup, at }]].concat();
        broken_by_samples(&[sample(5.0, 3, false, &[])], more)
    };
    assert_eq!(beside_a_recovery(3.0, 6.0), []);
    assert_eq!(beside_a_recovery(6.0, 9.0), [CommandsTakeEffectOnce]);
}

#[test]
fn a_change_that_is_called_finished_though_a_healthy_successor_is_not_ready() {
    let begun = [sample(19.0, 1, false, &[]), sample(20.0, 2, true, &[node("n0", Active, 4, 4)])];
    let finished = |at, unready, faults| {
        let end = sample(at, 2, false, &[node("n0", Active, 4, unready)]);
        broken_by_samples(&[&begun[..], &[end]].concat(), faults)
    };
    assert_eq!(finished(30.0, 0, vec![]), []);
    assert_eq!(finished(30.0, 1, vec![]), [SuccessorsReady]);
    assert_eq!(finished(30.0, 1, sick("n1", Kind::Kill, 21.0, 25.0)), [SuccessorsReady]);
    assert_eq!(finished(30.0, 1, sick("n0", Kind::Kill, 2.0, 3.0)), [SuccessorsReady]);
    assert_eq!(finished(30.0, 1, sick("n0", Kind::Kill, 21.0, 25.0)), []);
    assert_eq!(finished(30.0, 1, sick("n0", Kind::FullDisk, 2.0, 3.0)), [SuccessorsReady]);
    assert_eq!(finished(30.0, 1, sick("n0", Kind::FullDisk, -20.0, -12.0)), [SuccessorsReady]);
    assert_eq!(finished(41.0, 1, sick("n0", Kind::FullDisk, 2.0, 3.0)), [SuccessorsReady]);
    // Once it is well again, it has the bound.
    assert_eq!(finished(49.0, 1, sick("n0", Kind::Kill, 21.0, 25.0)), []);
    assert_eq!(finished(51.0, 1, sick("n0", Kind::Kill, 21.0, 25.0)), [SuccessorsReady]);
    // A helper's slow disk adds twice the time that repair waited for it.
    let slowed = || [sick("n0", Kind::Kill, 21.0, 25.0), waited_for("n1", 31.0, 33.0)].concat();
    assert_eq!(
        (finished(53.0, 1, slowed()), finished(55.0, 1, slowed())),
        (vec![], vec![SuccessorsReady])
    );
}

#[test]
fn rot_excuses_a_holder_only_until_a_change_has_read_it_back() {
    let left_behind_in = |last: u64| {
        let change = |epoch: u64| {
            let (at, unready) = (epoch as Moment * 20.0, usize::from(epoch == last));
            let n0 = |unready| [node("n0", Active, 4, unready)];
            [(-1.0, epoch - 1, false, 0), (0.0, epoch, true, 4), (5.0, epoch, false, unready)]
                .map(|(after, epoch, changing, it)| sample(at + after, epoch, changing, &n0(it)))
        };
        let samples = Vec::from_iter((2..=last).flat_map(change));
        broken_by_samples(&samples, sick("n0", Kind::Rot, 2.0, 3.0))
    };
    assert_eq!((left_behind_in(2), left_behind_in(3)), (vec![], vec![SuccessorsReady]));
}

#[test]
fn a_node_that_retires_too_soon() {
    let retiring = sample(1.0, 1, false, &[node("n0", Retiring, 4, 0)]);
    let retired =
        |epoch, changing, shards| sample(3.0, epoch, changing, &[node("n0", Retired, shards, 0)]);
    let after = |next| broken_by_samples(&[retiring.clone(), next], vec![]);
    assert_eq!(after(retired(2, false, 0)), []);
    assert_eq!(after(retired(3, true, 0)), []);
    assert_eq!(after(retired(2, true, 0)), [RetiredCanBeWiped]);
    assert_eq!(after(retired(2, false, 4)), [RetiredCanBeWiped]);

    let left_over =
        |seen| broken_by_samples(&[retiring.clone(), seen, retired(3, true, 0)], vec![]);
    assert_eq!(left_over(sample(2.0, 2, false, &[])), []);
    assert_eq!(left_over(sample(2.0, 3, true, &[])), [RetiredCanBeWiped]);
    let seen_as = |held_shards| {
        let node = Node { held_shards: Some(held_shards), ..node("n0", Retiring, 4, 0) };
        left_over(sample(2.0, 2, false, &[node]))
    };
    assert_eq!((seen_as(0), seen_as(4)), (vec![], vec![RetiredCanBeWiped]));
}

#[test]
fn a_margin_that_ignores_a_fault() {
    let claims = |margin_shards, nodes_can_fail, faults| {
        let sample = Sample { margin_shards, nodes_can_fail, ..sample(20.0, 1, false, &[]) };
        broken_by_samples(&[sample], faults)
    };
    assert_eq!(claims(8, 2, vec![]), []);
    assert_eq!(claims(9, 2, vec![]), [MarginIsTrue]);
    assert_eq!(claims(8, 3, vec![]), [MarginIsTrue]);
    use Kind::*;
    for kind in [Kill, Freeze, Uncallable, CrashLoop, NoWrites, NoReads, Overstay] {
        let lasting = || sick("n0", kind, 10.0, 30.0);
        assert_eq!(claims(4, 1, lasting()), []);
        assert_eq!(claims(5, 1, lasting()), [MarginIsTrue]);
        assert_eq!(claims(4, 2, lasting()), [MarginIsTrue]);
        assert_eq!(
            claims(4, 0, [lasting(), sick("n1", kind, 10.0, 30.0)].concat()),
            [MarginIsTrue]
        );
        // Too new to have shown, or over.
        assert_eq!(claims(8, 2, sick("n0", kind, 16.0, 30.0)), []);
        assert_eq!(claims(8, 2, sick("n0", kind, 10.0, 19.0)), []);
    }
    let looping = |kind| [sick("n0", CrashLoop, 10.0, 30.0), sick("n0", kind, 11.0, 18.0)].concat();
    assert_eq!(claims(8, 2, looping(NoReads)), []);
    assert_eq!(claims(8, 2, looping(Kill)), []);
    assert_eq!(claims(8, 2, looping(Rot)), [MarginIsTrue]);
    // One that can't start from its disk is silent instead.
    let unable =
        |from| [sick("n0", CrashLoop, 10.0, 30.0), sick("n0", NoReads, from, 30.0)].concat();
    assert_eq!(
        (claims(8, 2, unable(16.0)), claims(8, 2, unable(11.0))),
        (vec![], vec![MarginIsTrue])
    );
    // Only the end of a partition can bring a dead node's last heartbeat.
    let cut_off = |to| [sick("n0", Kill, 10.0, 30.0), sick("n0", Partition, 9.0, to)].concat();
    assert_eq!(claims(8, 2, cut_off(18.0)), []);
    assert_eq!(claims(8, 2, cut_off(25.0)), [MarginIsTrue]);
}

#[test]
fn a_sick_node_counts_for_the_shards_that_it_holds_and_not_for_its_old_copies() {
    let claims = |margin_shards, held_shards| {
        let node = Node { held_shards: Some(held_shards), ..node("n0", Active, 6, 0) };
        let sample = Sample { margin_shards, ..sample(20.0, 1, false, &[node]) };
        broken_by_samples(&[sample], sick("n0", Kind::NoWrites, 10.0, 30.0))
    };
    assert_eq!((claims(5, 3), claims(5, 4)), (vec![], vec![MarginIsTrue]));
    assert_eq!(claims(7, 3), [MarginIsTrue]);
}

#[test]
fn sick_nodes_count_for_what_they_hold_together_in_the_worst_volume() {
    let claims = |margin_shards, holdings: [[usize; 2]; 2]| {
        let held = |name, shards: [usize; 2]| Node {
            shards_by_volume: shards.into(),
            ..node(name, Active, 4, 0)
        };
        let nodes = [held("n0", holdings[0]), held("n1", holdings[1])];
        let sample = Sample { margin_shards, ..sample(20.0, 1, false, &nodes) };
        let faults = ["n0", "n1"].into_iter().flat_map(|it| sick(it, Kind::NoWrites, 10.0, 30.0));
        broken_by_samples(&[sample], faults.collect())
    };
    assert_eq!(claims(1, [[4, 3], [3, 4]]), []);
    assert_eq!(claims(2, [[4, 3], [3, 4]]), [MarginIsTrue]);
    assert_eq!(claims(1, [[4, 3], [4, 3]]), [MarginIsTrue]);
    assert_eq!(claims(5, [[3, 4], [0, 0]]), [MarginIsTrue]);
}

#[test]
fn a_healthy_node_that_is_replaced() {
    let replaced = |state, faults| {
        let calm = sample(19.0, 1, false, &[]);
        broken_by_samples(&[calm, sample(20.0, 2, false, &[node("n0", state, 0, 0)])], faults)
    };
    let advance = Event::Advanced { from: 19.2, to: 19.3 };
    let restart = |at| sick("n0", Kind::Restart, 15.0 + f64::from(at), 15.1 + f64::from(at));
    let restarts = |count| Vec::from_iter((0..count).flat_map(restart));
    assert_eq!(replaced(Joining, restarts(4)), []);
    let recovered =
        |count| [restarts(count), vec![Event::Recovered { backup: 1.0, at: 9.0 }]].concat();
    assert_eq!(replaced(Joining, recovered(3)), []);
    assert_eq!(replaced(Joining, recovered(2)), [HealthyNodesStay]);
    assert_eq!(replaced(Joining, vec![Event::Recovered { backup: 18.0, at: 19.5 }]), []);
    assert_eq!(replaced(Joining, sick("n0", Kind::FullDisk, 19.0, 19.5)), []);
    assert_eq!(replaced(Retired, vec![]), []);
    let partly = || fault("c", Role::Coordinator, Kind::OneWay, 2.0, 30.0);
    let and_no_other =
        |to| [partly(), fault("d", Role::Coordinator, Kind::Kill, 16.0, to)].concat();
    assert_eq!(replaced(Joining, and_no_other(19.0)), []);
    assert_eq!(replaced(Joining, sick("n0", Kind::Freeze, 15.0, 18.0)), []);
    let before_an_outage =
        |from| [sick("n0", Kind::Freeze, from, 9.0), no_ledger(9.0, 19.0)].concat();
    assert_eq!(replaced(Joining, before_an_outage(2.0)), []);
    assert_eq!(replaced(Joining, before_an_outage(7.5)), [HealthyNodesStay]);
    let blips = |second| {
        let blip = |(kind, from)| sick("n0", kind, from, from + 1.5);
        [blip((Kind::Freeze, 7.5)), blip(second), no_ledger(9.0, 19.0)].concat()
    };
    assert_eq!(replaced(Joining, blips((Kind::Partition, 7.5))), [HealthyNodesStay]);
    assert_eq!(replaced(Joining, blips((Kind::Freeze, 12.0))), [HealthyNodesStay]);
    let freeze = || sick("n0", Kind::Freeze, 17.5, 18.0);
    let early_restart = |at| sick("n0", Kind::Restart, 1.0 + f64::from(at), 1.1 + f64::from(at));
    let early_restarts = || Vec::from_iter((0..4).flat_map(early_restart));
    assert_eq!(replaced(Joining, [early_restarts(), no_ledger(4.0, 12.0)].concat()), []);
    for faults in [
        vec![],
        early_restarts(),
        [early_restarts(), no_ledger(6.0, 13.0)].concat(),
        [no_ledger(2.0, 19.0), vec![advance.clone()]].concat(),
        [no_ledger(16.4, 17.6), freeze()].concat(),
        [no_ledger(16.2, 17.4), freeze()].concat(),
        [no_ledger(2.0, 17.6), freeze()].concat(),
        sick("n0", Kind::Freeze, 17.5, 18.0),
        sick("n0", Kind::Freeze, 2.0, 9.0),
        sick("n1", Kind::Freeze, 15.0, 18.0),
        sick("n0", Kind::Clock, 2.0, 30.0),
        fault("g", Role::Gateway, Kind::BadLink, 2.0, 30.0),
        no_ledger(2.0, 19.0),
        vec![advance.clone()],
        restarts(3),
        partly(),
        and_no_other(16.5),
    ] {
        assert_eq!(replaced(Joining, faults), [HealthyNodesStay]);
    }
}

#[test]
fn a_disk_that_fills_after_the_switch_is_no_reason_to_have_replaced_its_node() {
    let replaced = |filled| {
        let keeps_copies = Node { held_shards: Some(0), ..node("n0", Active, 4, 0) };
        let samples = [
            sample(19.0, 1, false, &[]),
            sample(20.0, 2, true, &[keeps_copies]),
            sample(25.0, 2, false, &[node("n0", Joining, 0, 0)]),
        ];
        broken_by_samples(&samples, sick("n0", Kind::FullDisk, filled, filled + 0.5))
    };
    assert_eq!((replaced(19.0), replaced(21.0)), (vec![], vec![HealthyNodesStay]));
}

#[test]
fn a_retirement_that_is_undone_is_a_reason_to_have_replaced_a_node_only_if_a_switch_came_first() {
    let replaced = |undone, last_epoch| {
        let at = |time, epoch, changing| {
            let node = Node { leaving: time < undone, ..node("n0", Active, 4, 0) };
            sample(time, epoch, changing, &[node])
        };
        let released = sample(25.0, last_epoch, false, &[node("n0", Joining, 0, 0)]);
        let [before, last] = [18.0, 19.0].map(|time| at(time, 1, false));
        broken_by_samples(&[before, last, at(20.0, 2, true), at(21.0, 2, true), released], vec![])
    };
    assert_eq!(replaced(20.5, 2), []);
    assert_eq!(replaced(18.5, 2), [HealthyNodesStay]);
    assert_eq!(replaced(20.5, 3), [HealthyNodesStay]);
}

#[test]
fn a_sick_node_that_is_given_shards() {
    let assigned = |unready, faults| {
        let switch = sample(20.0, 2, true, &[node("n0", Active, 4, unready)]);
        broken_by_samples(&[sample(19.0, 1, false, &[]), switch], faults)
    };
    assert_eq!(assigned(4, sick("n0", Kind::Uncallable, 10.0, 30.0)), [SickNodesGo]);
    assert_eq!(assigned(4, sick("n0", Kind::Uncallable, 16.0, 30.0)), []);
    let restarted =
        |kind| [sick("n0", kind, 10.0, 30.0), sick("n0", Kind::Restart, 17.0, 17.1)].concat();
    assert_eq!(assigned(4, restarted(Kind::Uncallable)), []);
    assert_eq!(assigned(4, restarted(Kind::Freeze)), [SickNodesGo]);
    assert_eq!(assigned(4, restarted(Kind::CrashLoop)), [SickNodesGo]);
    let beside_full = |count| {
        let full = (1..=count).flat_map(|i| sick(&format!("n{i}"), Kind::FullDisk, 1.0, 2.0));
        full.chain(sick("n0", Kind::Uncallable, 10.0, 30.0)).collect()
    };
    assert_eq!(
        (assigned(4, beside_full(4)), assigned(4, beside_full(5))),
        (vec![SickNodesGo], vec![])
    );
    let after_maintenance = |ended| {
        let node = |maintenance_seconds| Node { maintenance_seconds, ..node("n0", Active, 4, 4) };
        let mut samples = vec![
            sample(9.0, 1, true, &[node(Some(9))]),
            sample(ended, 1, true, &[node(None)]),
            sample(19.0, 1, false, &[Node { unready_slices: 0, ..node(None) }]),
            sample(20.0, 2, true, &[node(None)]),
        ];
        samples.sort_by(|a, b| a.asked.total_cmp(&b.asked));
        broken_by_samples(&samples, sick("n0", Kind::Kill, 10.0, 30.0))
    };
    assert_eq!((after_maintenance(18.0), after_maintenance(19.0)), (vec![SickNodesGo], vec![]));
    let never_ending = |seconds| {
        let node = Node { maintenance_seconds: Some(seconds), ..node("n0", Active, 4, 4) };
        let samples =
            [sample(9.0, 1, true, &[node]), sample(19.0, 1, true, &[]), sample(20.0, 2, true, &[])];
        broken_by_samples(&samples, sick("n0", Kind::Kill, 10.0, 30.0))
    };
    assert_eq!((never_ending(2), never_ending(60)), (vec![SickNodesGo], vec![]));
    // It only keeps its old copies.
    assert_eq!(assigned(0, sick("n0", Kind::Uncallable, 10.0, 30.0)), []);
}
