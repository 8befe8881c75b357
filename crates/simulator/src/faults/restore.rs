//! Putting back an old backup of the ledger at any moment, and recovering it as `docs/ledger.md`
//! says to.

use std::{rc::Rc, time::Duration};

use rand::{random, random_range};
use testkit::{
    fault::{Kind, Role},
    history::{Conditions, Event},
};
use tokio::time::sleep;

use super::Faults;
use crate::{
    cluster::eventually,
    database::Snapshot,
    report,
    scenario::one_of,
    server::{address_of, secrets},
    world::{Machine, now, seconds},
};

impl Faults {
    pub async fn restore_ledger(self: &Rc<Self>) {
        let (cluster, backup) = (&self.cluster, self.cluster.ledger.back_up());
        sleep(seconds(random_range(0.0..one_of(&[0.3, 3.0, 20.0])))).await;

        // With nothing stopped, with the coordinators stopped, or with everything.
        let stopped = one_of(&[vec![], cluster.all(Role::Coordinator), cluster.servers()]);
        stopped.iter().for_each(|server| server.stop());
        cluster.ledger.restore(&backup).await;
        let (restored, lacks_a_blob) = (now(), cluster.last_saved.get() > backup.taken);
        tracing::info!("fault: the ledger is back at {:.3}", backup.taken);
        report::count(|counts| counts.faults += 1);
        cluster.record(Event::Recovered { backup: backup.taken, at: restored });
        let returns = stopped.iter().map(async |server| {
            let is_quick = server.role() != Role::Node && random();
            sleep(seconds(random_range(0.0..if is_quick { 0.1 } else { 5.0 }))).await;
            server.start(cluster);
        });
        futures::future::join_all(returns).await;
        sleep(seconds(random_range(0.0..8.0))).await;
        if lacks_a_blob {
            let conditions = Conditions::LedgerBehind;
            cluster.record(Event::Period { from: restored, to: now(), conditions });
        }
        self.recover(&backup).await;
    }

    async fn recover(self: &Rc<Self>, backup: &Snapshot) {
        let cluster = &self.cluster;
        let _no_faults = self.dealing.lock().await;
        tokio::join!(self.passing.heal(), self.lasting.heal());
        let mut everybody = cluster.servers();
        everybody.push(cluster.console.clone());
        everybody.iter().for_each(|server| server.stop());
        sleep(Duration::from_millis(100)).await;
        cluster.ledger.replace(backup).await;

        let (nodes, others): (Vec<_>, Vec<_>) =
            everybody.into_iter().partition(|server| server.role() == Role::Node);
        nodes.iter().for_each(|node| node.start(cluster));
        let process = Machine::new(&cluster.world, "rebuild").start_process();
        eventually("a restored ledger can be recovered", 10.0, async || {
            let config = recovery::Config {
                ledger: cluster.ledger.url(),
                nodes: cluster.all(Role::Node).iter().map(|it| address_of(it.name())).collect(),
                settings: cluster.scenario.settings,
                abandon_fragments: true,
            };
            let rebuilt = process.spawn(async move { recovery::recover(config, &secrets()).await });
            rebuilt.await.expect("nothing kills it").map_err(|why| format!("{why:#}"))
        })
        .await;
        process.kill();
        cluster.truth.note_recovery(cluster);
        // The recovered ledger has no lease for the garbage on an old disk, which would stay for
        // good.
        self.snapshots.take();
        tracing::info!("healed: the ledger is recovered");
        cluster.record(Event::Recovered { backup: backup.taken, at: now() });
        cluster.ledger.note_rebuilt();
        others.iter().for_each(|server| server.start(cluster));
        if cluster.scenario.faults.wipes_after_recovery {
            self.begin(one_of(&nodes), Kind::Wipe, Some(Duration::ZERO));
        }
    }
}
