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

/// Of the nodes that were in one maintenance from before a switch until after it.
pub fn check(cluster: &Cluster, before: &Fleet, after: &Fleet) {
    if before.epoch.next() != after.epoch {
        return;
    }
    let shares = before.shares().into_iter().zip(after.shares());
    for ((was, is), (had, has)) in before.members.iter().zip(&after.members).zip(shares) {
        if !was.is_in_maintenance() || was.maintenance_until != is.maintenance_until {
            continue;
        }
        // A plan goes by the size that a node last reported, which a full disk leaves near zero.
        let node = cluster.server(&is.profile.name);
        let may_go =
            was.leaving || is.leaving || node.is_some_and(|it| it.had_after(Kind::FullDisk, 0.0));
        if has.held > had.held || has.held == 0 && had.held > 0 && !may_go {
            let (name, epoch) = (&is.profile.name, after.epoch);
            fail(
                "a node in maintenance is neither replaced nor given more",
                format!("{name} went from {} slices to {} in epoch {epoch}", had.held, has.held),
            );
        }
    }
}
