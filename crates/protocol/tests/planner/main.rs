//! What the planner promises.

mod fleet;
mod known_bugs;

use std::collections::BTreeSet;

use fleet::{Fleet, TB, a_year_of_churn, tally};
use proptest::{collection::vec, prelude::*};
use protocol::{
    Code, NodeId, Shard,
    planner::{Candidate, Placement, Unplannable, plan},
};
use rand::{RngExt, SeedableRng, rngs::StdRng};

fn random() -> StdRng {
    StdRng::seed_from_u64(1)
}

#[test]
fn a_new_cluster_is_even_thin_and_in_runs() {
    for (nodes, volumes, thickest) in [(20, 1, 50), (400, 6, 3), (2000, 32, 1)] {
        let fleet = Fleet::equal(nodes);
        assert_eq!((fleet.volumes.len(), fleet.thickest_node()), (volumes, thickest));
        assert!(fleet.held().values().all(|&held| held == volumes * 1000 / nodes));
        assert_eq!(fleet.runs(), 1.0);
    }
}

#[test]
fn like_replaces_like_one_to_one() {
    for (nodes, replaced) in [(20, 2), (23, 5), (400, 32), (417, 417), (2000, 160)] {
        let mut fleet = Fleet::equal(nodes);
        let (before, volumes) = (fleet.held(), fleet.volumes.len());
        fleet.retire(replaced, &mut random());
        fleet.add_equal(replaced);
        let outcome = fleet.change().unwrap();
        assert_eq!(outcome.moved, outcome.heirs.keys().map(|leaver| before[leaver]).sum::<usize>());
        assert!(outcome.heirs.values().all(|heirs| heirs.len() == 1));
        assert_eq!(tally(outcome.heirs.values()).len(), replaced);
        assert_eq!((fleet.volumes.len(), fleet.runs()), (volumes, 1.0));
    }
}

#[test]
fn the_nodes_of_a_machine_have_their_successors_on_many_machines() {
    // Machines, the nodes on each, the machines that are replaced, and the most for one to take of one.
    for (machines, each, replaced, most) in [(500, 4, 40, 1), (100, 20, 8, 4), (24, 90, 3, 36)] {
        let mut fleet = Fleet::new(1000, 100);
        let add = |fleet: &mut Fleet, machines: std::ops::Range<u32>| {
            machines.for_each(|it| (0..each).for_each(|_| fleet.add(TB, Some(it))));
        };
        add(&mut fleet, 0..machines);
        fleet.change().unwrap();
        fleet.nodes.retain(|id, _| id.0 >= replaced * each);
        add(&mut fleet, machines..machines + replaced);
        let heirs = fleet.change().unwrap().heirs;
        let pairs = heirs.iter().flat_map(|(from, to)| to.iter().map(move |to| (from, to)));
        let taken = tally(pairs.map(|(from, to)| (from.0 / each, to.0 / each)));
        let taken = taken.into_values().max().unwrap();
        assert!(taken <= most, "a machine succeeds {taken} of another's {each} nodes");
    }
}

#[test]
fn growing_and_shrinking_move_little_and_stay_thin() {
    for (from, to) in [(20, 21), (20, 40), (20, 19), (400, 440), (2000, 2200), (2000, 1800)] {
        let mut fleet = Fleet::equal(from);
        fleet.add_equal(to.max(from) - from);
        fleet.retire(from - to.min(from), &mut random());
        let outcome = fleet.change().unwrap();
        assert!(outcome.moved * 10 <= outcome.least * 11, "{from} to {to}: {outcome:?}");
        assert!(fleet.imbalance() <= 1.0);
        assert_eq!(fleet.thickest_node(), 1000usize.div_ceil(to));
    }
}

/// Red Stuff has no bands, so it shows what the same churn does without the preference.
#[test]
fn on_the_grid_nodes_and_racks_keep_to_few_bands_at_no_cost_in_moves() {
    for (nodes, racks) in [(20, None), (100, None), (400, Some(40))] {
        let [plain, banded] = [Code::red_stuff(1000, 100), Code::grid(1000, 100, 5)].map(|code| {
            let (mut fleet, mut moved, random) = (Fleet::new(1000, 100), 0, &mut random());
            fleet.code = code.unwrap();
            let mut added = 0..;
            for week in 0..=30 {
                // It shrinks by a tenth, and grows back.
                let count = if week == 0 { nodes } else { nodes / 10 };
                match week % 2 {
                    0 => added
                        .by_ref()
                        .take(count)
                        .for_each(|i| fleet.add(TB, racks.map(|it| i % it))),
                    _ => fleet.retire(count, random),
                }
                moved += fleet.change().unwrap().moved;
            }
            let place = |(shard, node): (usize, &NodeId)| (&fleet.nodes[node].1, shard / 200);
            let spread = |volume: &Placement| {
                let counts = tally(volume.holders.iter().enumerate().map(place));
                let pairs = counts.iter().flat_map(|a| counts.iter().map(move |b| (a, b)));
                let apart = pairs.filter(|(a, b)| a.0.0 == b.0.0 && a.0.1 < b.0.1);
                apart.map(|(a, b)| a.1 * b.1).sum::<usize>()
            };
            (moved, fleet.volumes.iter().map(spread).sum::<usize>())
        });
        assert_eq!(banded.0, plain.0, "moves, on {nodes} nodes");
        assert!(
            banded.1 < plain.1,
            "pairs of shards in one domain and two bands, on {nodes} nodes"
        );
    }
}

#[test]
fn an_added_node_gets_no_whole_column() {
    for nodes in 10..=30 {
        let mut fleet = Fleet::equal(nodes);
        fleet.add_equal(1);
        fleet.change().unwrap();
        let places = fleet.volumes[0].holders.iter().enumerate();
        let in_columns = tally(places.map(|(shard, holder)| (shard % 200, holder)));
        assert!(in_columns.into_values().all(|shards| shards < 5), "added to {nodes}");
    }
}

#[test]
fn new_nodes_take_their_share_of_the_old_volumes() {
    let mut fleet = Fleet::equal(1000);
    fleet.add_equal(1000);
    fleet.change().unwrap();
    assert_eq!(fleet.volumes.len(), 32);
    let old = tally(fleet.volumes[..16].iter().flat_map(|volume| &volume.holders));
    assert!(old.len() == 2000 && old.values().all(|held| (7..=9).contains(held)));
}

#[test]
fn churn_keeps_full_and_empty_slices_mixed() {
    let (mut fleet, random) = (Fleet::equal(1000), &mut random());
    fleet.volumes.iter_mut().for_each(|volume| volume.slice_bytes = 1000);
    fleet.add_equal(1000);
    fleet.change().unwrap();
    for (leave, join) in [(100, 200), (200, 100)].repeat(13) {
        fleet.retire(leave, random);
        fleet.add_equal(join);
        fleet.change().unwrap();
    }
    let full = tally(fleet.volumes[..16].iter().flat_map(|volume| &volume.holders));
    let near_their_share = full.values().filter(|held| (7..=9).contains(*held)).count();
    assert!(near_their_share > 1900, "{near_their_share} of 2000");
}

#[test]
fn slices_go_back_to_their_previous_holders() {
    let mut fleet = Fleet::equal(400);
    let (nodes, original) = (fleet.nodes.clone(), fleet.volumes.clone());
    fleet.retire(32, &mut random());
    fleet.add_equal(32);
    fleet.change().unwrap();

    for (volume, original) in fleet.volumes.iter_mut().zip(&original) {
        let assignments = (0..).map(Shard).zip(original.holders.iter().copied());
        volume.previous_holders =
            assignments.filter(|&(at, was)| volume.holders[at.index()] != was).collect();
    }
    fleet.nodes = nodes;
    fleet.change().unwrap();
    assert!(fleet.volumes.iter().zip(&original).all(|(now, was)| now.holders == was.holders));
}

#[test]
fn a_big_node_or_rack_is_capped_at_f() {
    let mut fleet = Fleet::equal(15);
    fleet.add(100 * TB, None);
    (0..30).for_each(|_| fleet.add(TB, Some(0)));
    fleet.change().unwrap();
    assert!((90..=100).contains(&fleet.thickest_node()) && fleet.thickest_domain() <= 100);
}

#[test]
fn a_rack_goes_over_f_only_if_the_others_are_full() {
    let mut fleet = Fleet::equal(10);
    (0..30).for_each(|_| fleet.add(TB, Some(0)));
    fleet.volumes[0].slice_bytes = TB / 110;
    fleet.change().unwrap();
    assert!(fleet.thickest_domain() <= 100);
    fleet.volumes[0].slice_bytes = TB / 50;
    fleet.change().unwrap();
    assert!(fleet.thickest_domain() > 100 && fleet.imbalance() <= 1.0);
}

#[test]
fn with_no_rack_to_spare_the_limit_rises_in_steps_before_uploads_stop() {
    let mut fleet = Fleet::new(1000, 100);
    fleet.add_equal(9);
    (0..30).for_each(|_| fleet.add(TB, Some(0)));
    fleet.change().unwrap();
    // The limit rises a step whenever the others would be 73% full, and past 2f only at 78%.
    for (slices_a_tb, most) in [(138..=145, 100), (130..=137, 150), (115..=129, 200)] {
        for slices in slices_a_tb.rev() {
            fleet.volumes[0].slice_bytes = TB / slices;
            fleet.change().unwrap();
            assert!(fleet.thickest_domain() <= most && fullest(&fleet) < 0.8, "at {slices}");
        }
        assert!(fullest(&fleet) > 0.72, "the limit of {most} has given way early");
    }
}

#[test]
fn too_few_nodes_are_refused_unless_that_is_no_worse() {
    let mut fleet = Fleet::equal(11);
    fleet.retire(3, &mut random());
    let error = fleet.change().unwrap_err();
    assert!(error.to_string().contains("add 2 nodes"), "{error}");

    let mut small = Fleet::equal(3);
    small.retire(1, &mut random());
    assert_eq!(small.change().unwrap_err(), Unplannable::TooFewNodes { nodes: 2, add: 8 });
    small.add(50 * TB, None);
    small.change().unwrap();
    assert_eq!(small.thickest_node(), 334);

    assert!(Fleet::new(1000, 100).change().is_err());
}

#[test]
fn overfilling_is_refused_and_the_advice_works() {
    let mut fleet = Fleet::equal(20);
    fleet.volumes[0].slice_bytes = TB * 9 / 10 / 50;
    assert_eq!(fleet.change().unwrap().moved, 0);
    fleet.retire(3, &mut random());
    let error = fleet.change().unwrap_err();
    assert!(error.to_string().contains("add 3 TB"), "{error}");
    fleet.add_equal(3);
    fleet.change().unwrap();
}

#[test]
fn a_year_of_churn_leaves_no_drift() {
    // In the second year the largest nodes' share falls from over one shard to well under.
    for seed in [1, 9] {
        a_year_of_churn(50, seed, |fleet, outcome| {
            assert!(
                outcome.moved * 10 <= outcome.least * 11,
                "{} for {}",
                outcome.moved,
                outcome.least
            );
            assert!(fleet.imbalance() <= 1.0);
            assert!(fleet.thickest_node() <= 2 && fleet.thickest_domain() <= 100);
        });
    }
}

#[test]
fn with_one_rack_too_few_a_large_one_gets_little_more_than_the_others() {
    let mut fleet = Fleet::new(1000, 100);
    (0..10).chain(0..10).chain([0; 6]).for_each(|rack| fleet.add(TB, Some(rack)));
    fleet.change().unwrap();
    fleet.nodes.retain(|_, (_, rack)| rack != "rack-9");
    assert_eq!(fleet.change().unwrap().moved, 100);
    assert_eq!(fleet.thickest_domain(), 112);
}

#[test]
fn a_small_rack_is_relieved_before_it_stops_uploads() {
    let mut fleet = Fleet::new(100, 10);
    (0..24).map(|nth| nth % 4).chain([4, 4]).for_each(|rack| fleet.add(TB, Some(rack)));
    fleet.change().unwrap();
    assert_eq!(fleet.thickest_domain(), 20);
    let slice_bytes = TB * 79 / 100 / fleet.held()[&NodeId(25)] as u64;
    fleet.volumes.iter_mut().for_each(|volume| volume.slice_bytes = slice_bytes);
    fleet.change().unwrap();
    assert!(fleet.held().into_values().all(|held| held as u64 * slice_bytes <= TB * 3 / 4));
}

/// Gives every slice as many bytes as take nodes of 1 TB to this fill, on average.
fn fill_to(fleet: &mut Fleet, fill: f64) {
    let slices = fleet.volumes.len() * fleet.code.shards();
    let slice_bytes = (fill * (TB as usize * fleet.nodes.len() / slices) as f64) as u64;
    fleet.volumes.iter_mut().for_each(|volume| volume.slice_bytes = slice_bytes);
}

fn fullest(fleet: &Fleet) -> f64 {
    let most = fleet.held().into_values().max().unwrap();
    (most as u64 * fleet.volumes[0].slice_bytes) as f64 / TB as f64
}

#[test]
fn like_racks_keep_their_limit_however_full_they_are() {
    for (n, f, racks, each) in [(4, 1, 2, 5), (100, 10, 5, 4), (100, 10, 10, 3)] {
        for percent in 60..=84 {
            let mut fleet = Fleet::new(n, f);
            (0..racks * each).for_each(|nth| fleet.add(TB, Some(nth % racks)));
            fleet.change().unwrap();
            (0..racks).for_each(|nth| _ = fleet.nodes.remove(&NodeId(nth)));
            fill_to(&mut fleet, f64::from(percent) / 100.0);
            fleet.change().unwrap();
            assert_eq!(fleet.thickest_domain(), n / racks as usize, "at {percent}%");
        }
    }
}

#[test]
fn a_rack_that_has_lost_a_node_takes_no_other_past_2f_while_uploads_go_on() {
    let mut fleet = Fleet::new(100, 10);
    (0..15).for_each(|nth| fleet.add(TB, Some(nth % 5)));
    fleet.change().unwrap();
    fill_to(&mut fleet, 0.51);
    fleet.nodes.remove(&NodeId(0));
    fleet.change().unwrap();
    assert_eq!(fleet.thickest_domain(), 20);
}

#[test]
fn nodes_in_half_of_the_racks_get_a_full_fleet_out() {
    let mut fleet = Fleet::new(1000, 100);
    (0..10).for_each(|rack| fleet.add(TB, Some(rack)));
    fleet.change().unwrap();
    fill_to(&mut fleet, 0.81);
    (0..10).for_each(|nth| fleet.add(TB, Some(nth % 5)));
    fleet.change().unwrap();
    assert!(fullest(&fleet) < 0.75 && fleet.thickest_domain() <= 150);
    assert_eq!(fleet.change().unwrap().moved, 0);
}

#[test]
fn a_new_volume_waits_for_a_rack_that_is_in_maintenance() {
    let mut fleet = Fleet::new(200, 20);
    (0..10).for_each(|rack| fleet.add(TB, Some(rack)));
    fleet.change().unwrap();
    (0..20).for_each(|nth| fleet.add(TB, Some(nth % 10)));
    let mut candidates = fleet.candidates();
    assert_eq!(plan(fleet.code, &candidates, &fleet.volumes).unwrap().len(), 2);
    for node in candidates.iter_mut().filter(|node| node.domain == "rack-0") {
        (node.may_gain, node.is_pinned) = (false, true);
    }
    for holders in plan(fleet.code, &candidates, &fleet.volumes).unwrap() {
        let racks = tally(holders.iter().map(|holder| &fleet.nodes[holder].1));
        assert_eq!(racks.into_values().max(), Some(20));
    }
}

/// The last of these fits the best limit from where it starts, and was then planned out of it again.
#[test]
fn a_plan_that_only_just_fits_is_the_last() {
    let mut fleet = Fleet::new(60, 6);
    for (leaving, sizes, racks, bytes) in [
        (3, "17 1 10 3", "2543", 119_126_455_936),
        (0, "7 13 18 17 10 4 17 7 14 5 19 2 6 1 5 4", "7527134102120100", 210_423_015_295),
        (0, "18 9", "72", 35_055_740_538),
        (5, "5 10 8 2 12 16 19", "3461000", 209_040_252_991),
    ] {
        fleet.retire(leaving.min(fleet.nodes.len()), &mut random());
        for (size, rack) in sizes.split(' ').zip(racks.chars()) {
            fleet.add(size.parse::<u64>().unwrap() * TB, rack.to_digit(10));
        }
        for (at, volume) in fleet.volumes.iter_mut().enumerate() {
            volume.slice_bytes = bytes / (1 + at as u64 % 3);
        }
        fleet.change().unwrap();
        assert_eq!(fleet.clone().change().unwrap().moved, 0);
    }
    assert_eq!(fleet.thickest_domain(), 8);
}

proptest! {
    /// Each step retires some nodes, adds some of given sizes and racks, and refills the volumes.
    #[test]
    fn every_plan_is_safe_stable_and_blind_to_order(
        (n, f) in prop_oneof![Just((4, 1)), Just((10, 3)), Just((60, 6)), Just((1000, 100))],
        racks in 1..30u32,
        steps in vec((0..6usize, vec((1..20u64, any::<u32>()), 0..20), 0..TB / 4), 1..6),
    ) {
        let mut fleet = Fleet::new(n, f);
        for (leaving, joining, bytes) in steps {
            fleet.retire(leaving.min(fleet.nodes.len()), &mut random());
            joining.into_iter().for_each(|(size, rack)| fleet.add(size * TB, Some(rack % racks)));
            for (at, volume) in fleet.volumes.iter_mut().enumerate() {
                volume.slice_bytes = bytes / (1 + at as u64 % 3);
            }
            let mut reversed = fleet.candidates();
            reversed.reverse();
            let planned = plan(fleet.code, &reversed, &fleet.volumes);
            prop_assert_eq!(&planned, &plan(fleet.code, &fleet.candidates(), &fleet.volumes));

            let worst = if fleet.volumes.is_empty() { n } else { fleet.thickest_node() };
            let nodes = fleet.nodes.len();
            match fleet.change() {
                Err(Unplannable::TooFewNodes { .. }) => prop_assert!(nodes * worst.max(f) < n),
                Err(Unplannable::TooLittleSpace { add_bytes }) => prop_assert!(add_bytes > 0),
                Err(Unplannable::TooFewTakers) => prop_assert!(false, "every node may gain"),
                Ok(_) => {
                    prop_assert!(fleet.thickest_node() <= f.max(n.div_ceil(nodes).min(worst)));
                    for (id, (capacity, _)) in &fleet.nodes {
                        let held = |holders: &[NodeId]| holders.iter().filter(|&h| h == id).count();
                        let stored = fleet.volumes.iter().map(|v| held(&v.holders) as u64 * v.slice_bytes);
                        prop_assert!(stored.sum::<u64>() <= capacity / 10 * 9);
                    }
                    prop_assert_eq!(fleet.clone().change().unwrap().moved, 0);
                }
            }
        }
    }

    #[test]
    fn nodes_that_may_not_gain_get_nothing_and_stop_no_plan_that_the_others_could_carry(
        (n, f) in prop_oneof![Just((20, 2)), Just((60, 6)), Just((1000, 100))],
        racks in 1..30u32,
        (nodes, leaving, joining, away) in (25..120usize, 0..10usize, 0..100usize, 1..6usize),
    ) {
        let (mut fleet, random) = (Fleet::new(n, f), &mut random());
        fleet.add_uneven(nodes, racks, random);
        fleet.change().unwrap();
        fleet.retire(leaving, random);
        fleet.add_uneven(joining * joining / 100, racks, random);
        let mut candidates = fleet.candidates();
        candidates[..away].iter_mut().for_each(|node| node.may_gain = false);

        let planned = plan(fleet.code, &candidates, &fleet.volumes).unwrap();
        for (at, holders) in planned.iter().enumerate() {
            prop_assert!(tally(holders).into_values().all(|shards| shards <= f));
            for (shard, &holder) in holders.iter().enumerate() {
                let held_it = fleet.volumes.get(at).is_some_and(|it| it.holders[shard] == holder);
                prop_assert!(held_it || candidates[..away].iter().all(|node| node.id != holder));
            }
        }
    }

    #[test]
    fn with_space_to_spare_domains_stay_within_f_and_nodes_near_their_share(
        racks in 10..60u32,
        steps in vec((0..20usize, vec(1..4u64, 20..60)), 1..5),
    ) {
        let (mut fleet, mut rack) = (Fleet::new(1000, 100), 0);
        for (leaving, joining) in steps {
            fleet.retire(leaving.min(fleet.nodes.len()), &mut random());
            for size in joining {
                rack += 1;
                fleet.add(size * TB, Some(rack % racks));
            }
            fleet.change().unwrap();
            prop_assert!(fleet.thickest_domain() <= 100);

            let units = fleet.nodes.values().flat_map(|(size, rack)| vec![rack; (size / TB) as usize]);
            let sizes: Vec<usize> = tally(units).into_values().collect();
            let none_is_capped = sizes.iter().all(|size| size * 10 <= sizes.iter().sum());
            prop_assert!(!none_is_capped || fleet.imbalance() <= 1.0);
        }
    }
}

/// Some of these fleets begin with too few racks, so pinned nodes hold over f shards in one.
#[test]
fn pins_make_no_plan_impossible_and_take_no_domain_past_f() {
    for seed in 0..1500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let (n, f) = [(20, 2), (20, 4), (40, 8), (100, 10)][random.random_range(0..4)];
        let (mut fleet, racks) = (Fleet::new(n, f), random.random_range(4..16));
        fleet.add_uneven(random.random_range(10..30), racks, random);
        fleet.change().unwrap();
        fleet.retire(random.random_range(0..4), random);
        let mut away = Vec::from_iter(fleet.nodes.keys().copied());
        away.retain(|_| random.random_ratio(1, 8));
        fleet.add_uneven(random.random_range(0..20), racks + random.random_range(0..8), random);
        let planned = |pins: bool| {
            let candidates = fleet.candidates().into_iter().map(|it| {
                let is_away = away.contains(&it.id);
                Candidate { may_gain: !is_away, is_pinned: pins && is_away, ..it }
            });
            plan(fleet.code, &Vec::from_iter(candidates), &fleet.volumes)
        };
        let Ok(unpinned) = planned(false) else { continue };
        let pinned = planned(true).unwrap_or_else(|why| panic!("seed {seed}: {why}"));

        let by_domain = |holders: &[NodeId]| {
            tally(holders.iter().filter_map(|node| Some(&fleet.nodes.get(node)?.1)))
        };
        if unpinned.iter().flat_map(|holders| by_domain(holders).into_values()).any(|it| it > f) {
            continue;
        }
        for (volume, holders) in pinned.iter().enumerate() {
            let had =
                fleet.volumes.get(volume).map(|it| by_domain(&it.holders)).unwrap_or_default();
            for (domain, shards) in by_domain(holders) {
                assert!(shards <= f.max(had.get(domain).copied().unwrap_or(0)), "seed {seed}");
            }
        }
    }
}

/// A newcomer's share can be met only from the one node of its rack that isn't pinned, and that has
/// a short fault.
#[test]
fn a_newcomer_does_not_empty_a_node_that_may_not_gain_for_want_of_a_pinned_ones_slices() {
    let (pinned, unwell) = (NodeId(0), NodeId(1));
    for (pinned_size, unwell_size, new_size) in (0..512).map(|it| (it / 64, it / 8 % 8, it % 8)) {
        let mut fleet = Fleet::new(12, 3);
        fleet.add((pinned_size + 1) * TB, Some(0));
        fleet.add((unwell_size + 1) * TB, Some(0));
        (0..6).for_each(|it| fleet.add(4 * TB, Some(1 + it % 3)));
        fleet.change().unwrap();
        fleet.add((new_size + 1) * TB, Some(0));
        let candidates = fleet.candidates().into_iter().map(|it| {
            let is_pinned = it.id == pinned;
            Candidate { may_gain: !is_pinned && it.id != unwell, is_pinned, ..it }
        });
        let planned = plan(fleet.code, &Vec::from_iter(candidates), &fleet.volumes).unwrap();
        let old = &planned[..fleet.volumes.len()];
        let sizes = (pinned_size, unwell_size, new_size);
        assert!(old.iter().flatten().any(|&it| it == unwell), "{sizes:?}");
    }
}

/// The racks were too few, and now are enough. Thinning one falls on those that aren't pinned.
#[test]
fn pins_take_no_other_nodes_last_slice() {
    for seed in 0..1500 {
        let random = &mut StdRng::seed_from_u64(seed);
        let mut fleet = Fleet::new(6, 1);
        fleet.add_uneven(random.random_range(7..12), random.random_range(3..6), random);
        fleet.change().unwrap();
        let away = *fleet.nodes.keys().next().unwrap();
        fleet.add_uneven(random.random_range(3..9), 12, random);
        let holders = |pins: bool| {
            let candidates = fleet.candidates().into_iter().map(|it| {
                let is_pinned = pins && it.id == away;
                Candidate { may_gain: !is_pinned, is_pinned, ..it }
            });
            let planned = plan(fleet.code, &Vec::from_iter(candidates), &fleet.volumes);
            BTreeSet::from_iter(planned.unwrap().into_iter().flatten())
        };
        let (pinned, unpinned) = (holders(true), holders(false));
        let mut before = fleet.volumes.iter().flat_map(|it| &it.holders);
        let gone = before.find(|it| unpinned.contains(it) && !pinned.contains(it));
        assert_eq!(gone, None, "seed {seed}");
    }
}
