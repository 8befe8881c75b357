//! A failover to a server that lacks the last commits, from which the cluster must recover by itself.

use std::{rc::Rc, time::Duration};

use protocol::to_coordinator::GetStatus;
use rand::{random_bool, random_range};
use testkit::{
    fault::{Kind, Role},
    history::Event,
};
use tokio::time::sleep;

use super::Faults;
use crate::{
    cluster::eventually,
    report,
    scenario::one_of,
    world::{now, seconds},
};

/// A coordinator that was killed while it caught up is waited for, and then its pauses have grown.
const CATCHES_UP_WITHIN: f64 = 180.0;

impl Faults {
    pub async fn fail_over(self: &Rc<Self>) {
        let cluster = &self.cluster;
        let (mut standby, known) = (cluster.ledger.back_up(), cluster.fleet());
        sleep(seconds(random_range(0.0..one_of(&[0.05, 1.0, 10.0])))).await;
        // If its whole fleet has been unplugged, an operator has to name some of today's nodes.
        if let Some(fleet) = known
            && let Some(holders) = fleet.committee.first()
            && holders
                .iter()
                .all(|it| cluster.server(&fleet.member(it.holder).profile.name).is_none())
        {
            standby = cluster.ledger.back_up();
        }
        cluster.ledger.promote(&standby).await;
        tracing::info!("fault: a server is promoted that is back at {:.3}", standby.taken);
        report::count(|counts| counts.faults += 1);
        cluster.record(Event::Recovered { backup: standby.taken, at: now() });
        if cluster.scenario.faults.every_role && random_bool(0.5) {
            sleep(seconds(random_range(0.0..one_of(&[0.3, 1.0])))).await;
            let coordinators = cluster.all(Role::Coordinator).into_iter();
            for coordinator in coordinators.filter(|it| !it.has_fault(|_| true)) {
                self.begin(coordinator, Kind::Kill, Some(Duration::from_millis(100)));
            }
        }
        sleep(seconds(random_range(0.0..4.0))).await;

        let _no_faults = self.dealing.lock().await;
        tokio::join!(self.passing.heal(), self.lasting.heal());
        // A node that was cut off may yet show a commit that the ledger lacks.
        for pause in [3, 0] {
            eventually("a promoted ledger catches up by itself", CATCHES_UP_WITHIN, async || {
                cluster.ask(async |it| it.check_no_edit_is_lost().await).await?;
                cluster.ask(async |it| it.call(&GetStatus).await).await
            })
            .await;
            sleep(Duration::from_secs(pause)).await;
        }
        cluster.truth.note_recovery(cluster);
        tracing::info!("healed: the ledger has caught up");
        cluster.record(Event::Recovered { backup: standby.taken, at: now() });
        cluster.ledger.note_rebuilt();
    }
}
