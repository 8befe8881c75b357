//! Taking a node out for maintenance, and what the changes meanwhile must leave it.

use std::{cell::RefCell, collections::BTreeMap, rc::Rc};

use protocol::{
    fleet::{Fault, Fleet},
    to_coordinator::Maintain,
};
use rand::random_range;
use testkit::{
    fault::{Kind, Role},
    history::Moment,
};

use crate::{cluster::Cluster, faults::Faults, report::fail, scenario::one_of, world::now};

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

/// How long a node must have had room, and been in touch, for the coordinators to know of it.
const HEARD_WITHIN: f64 = 5.0;

/// That a node in maintenance is neither replaced nor given more.
#[derive(Default)]
pub struct Check {
    /// For the nodes whose disks have been full, when the coordinators last surely knew their size.
    size_known: RefCell<BTreeMap<String, Moment>>,
}

impl Check {
    /// Looks at the nodes that were in one maintenance from before a switch until after it.
    /// `blind_until` is when a coordinator or the ledger last had a fault.
    pub fn look(&self, cluster: &Cluster, before: &Fleet, after: &Fleet, blind_until: Moment) {
        if before.epoch.next() == after.epoch {
            self.check_switch(cluster, before, after);
        }
        let lately = now() - HEARD_WITHIN;
        for node in cluster.all(Role::Node).iter().filter(|it| it.had_after(Kind::FullDisk, 0.0)) {
            if blind_until < lately && !node.was_impaired_after(lately) {
                self.size_known.borrow_mut().insert(node.name().into(), now());
            }
        }
    }

    fn check_switch(&self, cluster: &Cluster, before: &Fleet, after: &Fleet) {
        let shares = before.shares().into_iter().zip(after.shares());
        for ((was, is), (had, has)) in before.members.iter().zip(&after.members).zip(shares) {
            if !was.is_in_maintenance() || was.maintenance_until != is.maintenance_until {
                continue;
            }
            let (name, epoch) = (&is.profile.name, after.epoch);
            let may_go = [was, is].iter().any(|it| it.leaving || it.fault() == Some(Fault::Full))
                || self.may_seem_full(cluster, name);
            if has.held > had.held || has.held == 0 && had.held > 0 && !may_go {
                fail(
                    "a node in maintenance is neither replaced nor given more",
                    format!(
                        "{name} went from {} slices to {} in epoch {epoch}",
                        had.held, has.held
                    ),
                );
            }
        }
    }

    /// A plan goes by the size that a node last reported, which a full disk leaves near zero.
    fn may_seem_full(&self, cluster: &Cluster, name: &str) -> bool {
        let known = self.size_known.borrow().get(name).copied().unwrap_or(0.0);
        cluster.server(name).is_some_and(|it| it.had_after(Kind::FullDisk, known))
    }
}
