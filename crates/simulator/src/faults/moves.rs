//! A node that comes back at another address, while somebody else may have taken its own.

use std::{rc::Rc, time::Duration};

use rand::{random, random_range};
use testkit::fault::{Kind, Role};
use tokio::time::sleep;

use super::{Faults, RECOVERY, Term};
use crate::{report::fail, scenario::one_of, server::Server, world::now};

impl Faults {
    /// Returns once it has joined again, which takes its old self to count as dead.
    pub(super) async fn move_away(self: &Rc<Self>, node: &Rc<Server>, term: Term) {
        let cluster = &self.cluster;
        let moving = async {
            let old = node.address.borrow().clone();
            cluster.vacancies.borrow_mut().push(old.clone());
            match random_range(0..3) {
                0 => _ = cluster.add_node(),
                // The two may swap.
                1 => self.offer(&one_of(&cluster.all(Role::Node)), Kind::Moved),
                _ => {}
            }
            // Nobody dials this one, so that unplugging the node takes no other's address away.
            node.address.replace(format!("{}:{}", node.name(), random::<u32>()));
            term.over().await;
            let mut vacancies = cluster.vacancies.borrow_mut();
            let vacancy = vacancies.iter().position(|it| *it != old);
            if let Some(at) = vacancy.filter(|_| cluster.server(node.name()).is_some()) {
                node.address.replace(vacancies.remove(at));
                node.has_taken_an_address.set(true);
            }
            tracing::info!("{} has moved from {old} to {}", node.name(), node.address.borrow());
        };
        self.keep_down(node, moving).await;

        let (mut calm_since, dead_after) = (now(), cluster.scenario.settings.dead_after);
        // The ledger takes no note of a retired node's join, so that has to join again if it returns.
        let listed = || cluster.fleet().and_then(|it| Some((it.find(node.name())?, it)));
        let is_retired = || listed().is_some_and(|(id, fleet)| fleet.has_retired(id));
        let is_unnoted = || {
            !term.healed.is_cancelled()
                && listed()
                    .is_some_and(|(id, it)| it.member(id).profile.address != *node.address.borrow())
        };
        while !node.has_started() || is_unnoted() {
            let is_gone = cluster.server(node.name()).is_none() || node.is_beyond_repair();
            if is_gone || cluster.ledger.is_restored() {
                return;
            }
            let others = cluster.servers().into_iter().filter(|it| it.name() != node.name());
            if node.has_fault(|kind| kind != Kind::Moved)
                || node.has_started() && is_retired()
                || cluster.ledger.was_away_after(calm_since)
                || others.into_iter().any(|it| it.has_fault(|kind| kind != Kind::Moved))
            {
                calm_since = now();
            }
            if now() > calm_since + 3.0 * dead_after.as_secs_f64() + 2.0 * RECOVERY {
                fail("a node can join at a new address", format!("{} has not", node.name()));
            }
            sleep(Duration::from_millis(50)).await;
        }
    }
}
