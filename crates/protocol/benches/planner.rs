//! Prints the planner's time, movement and balance: for single changes, then over a year.

#[path = "../tests/planner/fleet.rs"]
mod fleet;

use fleet::{Fleet, Outcome, a_year_of_churn};
use rand::{SeedableRng, rngs::StdRng};

fn main() {
    println!("moved: over a floor that no plan can beat. off: 1 is 10% or one slice from a share.");
    println!(
        "heirs: receivers for each leaver. node, rack: the most of one volume. runs: a node.\n"
    );
    println!("{:34} slowest  moved  worst    off heirs node rack  runs", "");
    let random = &mut StdRng::seed_from_u64(1);
    for (nodes, leave, join) in
        [(20, 2, 2), (20, 0, 2), (400, 32, 32), (2000, 160, 160), (2000, 200, 0), (2000, 0, 2000)]
    {
        let mut fleet = Fleet::equal(nodes);
        fleet.retire(leave, random);
        fleet.add_equal(join);
        let outcome = fleet.change().unwrap();
        print(&format!("{nodes} equal nodes -{leave} +{join}"), &[(fleet, outcome)]);
    }
    // With 10 racks each must hold exactly f of every volume, whatever its capacity.
    for racks in [100_000, 50, 12, 10] {
        let mut weeks = Vec::new();
        a_year_of_churn(racks, 1, |fleet, outcome| weeks.push((fleet.clone(), outcome)));
        for (quarter, weeks) in (1..).zip(weeks.chunks(13)) {
            print(&format!("uneven, {racks} racks, quarter {quarter}"), weeks);
        }
    }
}

fn print(name: &str, changes: &[(Fleet, Outcome)]) {
    let most = |of: &dyn Fn(&Fleet, &Outcome) -> f64| {
        changes.iter().map(|(fleet, outcome)| of(fleet, outcome)).fold(0.0, f64::max)
    };
    let sum = |of: fn(&Outcome) -> usize| changes.iter().map(|c| of(&c.1)).sum::<usize>() as f64;
    println!(
        "{name:34}{:5.0} ms {:6.3} {:6.3} {:6.2} {:5.1} {:4} {:4} {:5.1}",
        most(&|_, outcome| outcome.took.as_secs_f64() * 1e3),
        sum(|outcome| outcome.moved) / sum(|outcome| outcome.least),
        most(&|_, outcome| outcome.moved as f64 / outcome.least as f64),
        most(&|fleet, _| fleet.imbalance()),
        sum(|o| o.heirs.values().map(|heirs| heirs.len()).sum()) / sum(|o| o.heirs.len()).max(1.0),
        most(&|fleet, _| fleet.thickest_node() as f64),
        most(&|fleet, _| fleet.thickest_domain() as f64),
        most(&|fleet, _| fleet.runs()),
    );
}
