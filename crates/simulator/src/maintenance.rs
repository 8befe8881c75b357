//! Taking a node out for maintenance, and what the changes meanwhile must leave it.

use std::rc::Rc;

use protocol::{fleet::Fleet, to_coordinator::Maintain};
use rand::random_range;
use testkit::fault::{Kind, Role};

use crate::{cluster::Cluster, faults::Faults, report::fail, scenario::one_of};

/// The node is then stopped, and may be back in time or overstay. The cluster may refuse.
pub async fn begin(cluster: &Cluster, faults: &Rc<Faults>) {
    let node = one_of(&cluster.all(Role::Node));
    let seconds = random_range(1..=5 * cluster.scenario.settings.dead_after.as_secs());
    let command = Maintain { names: vec![node.name().into()], seconds };
    let outcome = cluster.ask(async move |client| client.command(command).await).await;
    tracing::info!("maintenance of {} for {seconds} s: {outcome:?}", node.name());
    if outcome.is_ok() && cluster.server(node.name()).is_some() {
        faults.offer(&node, Kind::Kill);
    }
}

/// Checks that the nodes which were in one maintenance from before a switch until after it have
/// neither lost slices nor been given more.
pub fn check(before: &Fleet, after: &Fleet) {
    if before.epoch.next() != after.epoch {
        return;
    }
    let shares = before.shares().into_iter().zip(after.shares());
    for ((was, is), (had, has)) in before.members.iter().zip(&after.members).zip(shares) {
        if !was.is_in_maintenance() || was.maintenance_until != is.maintenance_until {
            continue;
        }
        let (name, epoch) = (&is.profile.name, after.epoch);
        if has.held > had.held || has.held < had.held && !was.leaving && !is.leaving {
            fail(
                "a node in maintenance keeps its slices, and is given no more",
                format!("{name} went from {} slices to {} in epoch {epoch}", had.held, has.held),
            );
        }
    }
}
