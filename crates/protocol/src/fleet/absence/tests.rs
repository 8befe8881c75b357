//! On ten racks of two nodes, with n = 100 and f = 10. Dead-after is 10 s, and an epoch a week.

use std::ops::Range;

use super::*;
use crate::fleet::{
    Contents, Diagnosis, Fault, Trigger,
    tests::{NOW, in_racks, ready},
};

const SECOND: Duration = Duration::from_secs(1);
const DAY: u64 = 24 * 3600;

struct Racks {
    fleet: Fleet,
    slice_bytes: Vec<u64>,
    now: Duration,
}

impl Racks {
    /// A node's data takes so many seconds at the repair rate.
    fn new(seconds: u64) -> Racks {
        let fleet = in_racks();
        let slice_bytes = vec![
            seconds * fleet.repair_rate() / fleet.shares()[0].held as u64;
            fleet.committee.len()
        ];
        Racks { fleet, slice_bytes, now: NOW + 3600 * SECOND }
    }

    fn set_away(&mut self, nodes: Range<usize>, is_away: bool) {
        let diagnosis = is_away.then_some(Diagnosis { fault: Fault::Silent, since: self.now });
        self.fleet.members[nodes].iter_mut().for_each(|it| it.diagnosis = diagnosis);
    }

    /// Lets up to so many seconds pass, and makes the first change that is due.
    fn run(&mut self, seconds: u32) -> Option<(Trigger, u32)> {
        (1..=seconds).find_map(|second| {
            let Racks { fleet, slice_bytes, now } = self;
            fleet.note_who_is_back(*now);
            *now += SECOND;
            let trigger = fleet.trigger(&Evidence::default(), slice_bytes, *now)?;
            let plan = fleet.plan(slice_bytes, *now).unwrap();
            assert!(fleet.is_worth_starting(trigger, &plan, *now));
            fleet.switch(&plan, *now);
            Some((trigger, second))
        })
    }
}

#[test]
fn the_wait_goes_by_the_cost_and_by_what_the_weakest_stripe_has_to_spare() {
    for (cost, away, seconds) in [
        (0, 2, 30),
        (6000, 2, 90),
        (DAY, 2, 894),
        (30 * DAY, 2, 930),
        (30 * DAY, 3, 480),
        (30 * DAY, 4, 120),
    ] {
        let mut racks = Racks::new(cost);
        racks.set_away(0..away, true);
        assert_eq!(racks.run(1000), Some((Trigger::Failures, seconds)), "{cost} s, {away} nodes");
    }
}

#[test]
fn a_rack_that_is_back_but_has_missed_writes_shortens_the_wait_for_the_next() {
    let mut racks = Racks::new(30 * DAY);
    let of_last_rack = racks.fleet.committee.iter_mut().flatten().filter(|it| it.holder.0 >= 18);
    of_last_rack.for_each(|it| it.contents = Contents::Lacking);
    racks.set_away(0..2, true);
    assert_eq!(racks.run(1000), Some((Trigger::Failures, 120)));
}

#[test]
fn the_weekly_change_waits_out_a_blip_too() {
    for (blip, seconds) in [(300, 1), (1000, 910)] {
        let mut racks = Racks::new(30 * DAY);
        racks.now = racks.fleet.next_scheduled_change().unwrap() - 20 * SECOND;
        racks.set_away(0..2, true);
        let change = racks.run(blip).or_else(|| {
            racks.set_away(0..2, false);
            racks.run(1)
        });
        assert_eq!(change, Some((Trigger::Schedule, seconds)));
    }
}

#[test]
fn a_rack_that_returns_gets_the_same_slices_back_even_after_its_release() {
    for has_finished in [false, true] {
        let mut racks = Racks::new(DAY);
        let before = racks.fleet.holders();
        racks.set_away(0..2, true);
        racks.run(1000).unwrap();
        if has_finished {
            ready(&mut racks.fleet, 2..20);
            assert_eq!(racks.fleet.shares()[0].kept, 0);
        }
        racks.set_away(0..2, false);
        assert_eq!(racks.run(100), Some((Trigger::Returns, 2)));
        let of_rack = |holders: Vec<Vec<NodeId>>| {
            Vec::from_iter(holders.concat().into_iter().map(|it| (it.0 < 2).then_some(it)))
        };
        assert_eq!(of_rack(racks.fleet.holders()), of_rack(before), "{has_finished}");
        assert_eq!(racks.run(5000), None);
    }
}

#[test]
fn a_return_waits_a_while_for_the_rest_and_supersedes_no_other_change() {
    let mut racks = Racks::new(0);
    racks.set_away(0..4, true);
    racks.run(30).unwrap();
    racks.set_away(0..1, false);
    assert_eq!(racks.run(100), None, "it had only half of f");
    racks.set_away(0..3, false);
    assert_eq!(racks.run(29), None);

    ready(&mut racks.fleet, 4..20);
    let same = racks.fleet.plan_for(racks.fleet.holders(), &Default::default());
    racks.fleet.switch(&same, racks.now);
    assert_eq!(racks.run(100), None);
    ready(&mut racks.fleet, 4..20);
    assert_eq!(racks.run(1), Some((Trigger::Returns, 1)));
}

#[test]
fn a_rack_that_flaps_soon_starts_no_more_changes() {
    let mut racks = Racks::new(0);
    let changes = (0..20).map(|_| {
        [true, false].map(|is_away| {
            racks.set_away(0..2, is_away);
            racks.run(120).is_some()
        })
    });
    let changes = Vec::from_iter(changes);
    assert_eq!((&changes[..3], &changes[3..]), (&[[true; 2]; 3][..], &[[false; 2]; 17][..]));
}

#[test]
fn before_version_13_nothing_is_noted() {
    let mut racks = Racks::new(0);
    racks.fleet.version = ClusterVersion::default();
    racks.set_away(0..2, true);
    racks.run(30).unwrap();
    assert!(racks.fleet.members.iter().all(|it| it.absence == Absence::default()));
}
