//! Putting back an old backup of the ledger at any moment, and recovering it as `docs/ledger.md`
//! says to.

use std::{rc::Rc, sync::Arc, time::Duration};

use protocol::{
    NodeId, StripeId, Volume,
    fleet::{Assignment, Contents, Fleet},
    to_coordinator::GetStatus,
};
use rand::{random, random_bool, random_range};
use recovery::{Consent, Report, Status};
use testkit::{
    fault::{Kind, Role},
    history::{Conditions, Event, Moment},
};
use tokio::{sync::watch, time::sleep};
use wire::{AnyOf, Network};

use super::{Faults, RECOVERY};
use crate::{
    cluster::{Cluster, eventually},
    database::Snapshot,
    report,
    scenario::one_of,
    server::{Server, secrets},
    world::{Machine, Route, now, seconds},
};

/// The chances of what makes a restore harder.
#[derive(Clone, Copy, Debug, Default)]
pub struct Restoring {
    /// The database doesn't say that it has gone back.
    pub unannounced: f64,
    /// A rebuild is first tried without more than f shards.
    pub lacks_too_many: f64,
    /// It is made without up to f. Only a case does that, since it is now and then refused.
    pub lacks_nodes: f64,
    /// It begins with an empty database.
    pub lacks_backup: f64,
}

impl Restoring {
    pub const DRAWN: Restoring =
        Restoring { unannounced: 0.5, lacks_too_many: 0.5, lacks_nodes: 0.0, lacks_backup: 0.2 };
}

impl Faults {
    pub async fn restore_ledger(self: &Rc<Self>) {
        let (cluster, mix) = (&self.cluster, &self.cluster.scenario.faults);
        let age = seconds(random_range(0.0..one_of(&[0.3, 3.0, 20.0])));
        let is_unannounced = random_bool(mix.restoring.unannounced);
        // A coordinator that has seen any of what is lost notices by itself.
        let mut sleepers = vec![one_of(&cluster.all(Role::Coordinator))];
        sleepers.retain(|it| is_unannounced && mix.every_role && !it.has_fault(|_| true));
        for sleeper in &sleepers {
            self.begin(sleeper.clone(), Kind::Freeze, Some(age + seconds(random_range(0.1..1.0))));
            sleep(Duration::from_millis(1)).await;
        }
        let backup = cluster.ledger.back_up();
        sleep(age).await;

        // With nothing stopped, with the coordinators stopped, or with everything.
        let mut stopped = one_of(&[vec![], cluster.all(Role::Coordinator), cluster.servers()]);
        // Often nobody is left who remembers but the nodes, and no coordinator can hear those.
        let mut deafness = vec![];
        if !sleepers.is_empty() && random_bool(0.7) {
            let coordinators = cluster.all(Role::Coordinator);
            let is_nodes = |it: &Route| it.from.starts_with('n') || it.to.starts_with('n');
            deafness.extend(coordinators.iter().map(|it| self.cut(it, is_nodes)));
            stopped =
                [coordinators, cluster.all(Role::Gateway), vec![cluster.console.clone()]].concat();
        }
        stopped.retain(|it| sleepers.iter().all(|sleeper| sleeper.name() != it.name()));
        let lost_fleet = cluster.fleet();
        stopped.iter().for_each(|server| server.stop());
        match is_unannounced {
            true => cluster.ledger.go_back(&backup).await,
            false => cluster.ledger.restore(&backup).await,
        }
        let (restored, lacks_a_blob) = (now(), cluster.last_saved.get() > backup.taken);
        tracing::info!(is_unannounced, "fault: the ledger is back at {:.3}", backup.taken);
        report::count(|counts| counts.faults += 1);
        cluster.record(Event::Recovered { backup: backup.taken, at: restored });
        // These can't heal without a ledger, and a rebuild can't tell what they lack from a disk that
        // is away. So no other node may lose its disk meanwhile.
        let mut nodes = cluster.all(Role::Node);
        let losses = [Kind::Wipe, Kind::Rollback, Kind::LostFiles];
        nodes.retain(|node| losses.iter().any(|&kind| node.had_after(kind, 0.0)));
        let shaken = nodes.iter().filter(|it| it.was_impaired_after(restored - RECOVERY));
        shaken.for_each(|node| self.losses.note(cluster, node));
        // The same goes for a holder that was away for a whole change.
        if let Some(fleet) = &lost_fleet {
            let finished = fleet.changes.iter().rev().find(|it| it.finished.is_some());
            let holds = |node: &Server| {
                fleet.find(node.name()).is_some_and(|it| fleet.shares()[it.index()].held > 0)
            };
            let missed_it = |node: &Server| {
                node.store().map(|it| it.memo().epoch) < finished.map(|it| it.epoch)
            };
            for node in cluster.all(Role::Node).iter().filter(|it| holds(it) && missed_it(it)) {
                if node.was_impaired_after(restored - RECOVERY) {
                    self.losses.note(cluster, node);
                }
            }
        }
        let returns = stopped.iter().map(async |server| {
            let is_quick = server.role() != Role::Node && random();
            sleep(seconds(random_range(0.0..if is_quick { 0.1 } else { 5.0 }))).await;
            server.start(cluster);
        });
        futures::future::join_all(returns).await;
        sleep(seconds(random_range(0.0..4.0))).await;
        drop(deafness);
        sleep(seconds(random_range(0.0..4.0))).await;
        if lacks_a_blob {
            let conditions = Conditions::LedgerBehind;
            cluster.record(Event::Period { from: restored, to: now(), conditions });
        }
        let backup =
            if random_bool(mix.restoring.lacks_backup) { Snapshot::empty() } else { backup };
        self.recover(&backup, lost_fleet, restored).await;
    }

    /// Those in which the holders of over f shards have lost data, too lately to heal it. Faults are
    /// dealt within f, but a switch may then give shards to a newcomer that has been wiped.
    fn volumes_beyond_f(&self, fleet: &Fleet, restored: Moment) -> Vec<Volume> {
        let has_lost = |it: &&Assignment| self.has_lost_data(fleet, it.holder, restored);
        let lost_in = |volume| fleet.assignments(volume).iter().filter(has_lost).count();
        fleet.volumes().filter(|&it| lost_in(it) > self.tolerance()).collect()
    }

    /// The open bug recovery-2d. A node that has lost data is handing one shard over and receiving
    /// another. That is within f in each committee, but a rebuild adds the two up, and refuses.
    fn volumes_counted_twice(&self, fleet: &Fleet, restored: Moment) -> Vec<Volume> {
        let is_counted_twice = |&volume: &Volume| {
            let assignments = fleet.assignments(volume);
            let has_lost = |node| self.has_lost_data(fleet, node, restored);
            let also_receives =
                |&node: &NodeId| assignments.iter().any(|it| it.holder == node) && has_lost(node);
            let is_counted = |it: &&Assignment| {
                has_lost(it.holder)
                    || it.contents == Contents::Arriving
                        && it.previous_holders.iter().any(also_receives)
            };
            assignments.iter().filter(is_counted).count() > self.tolerance()
        };
        fleet.volumes().filter(is_counted_twice).collect()
    }

    fn has_lost_data(&self, fleet: &Fleet, node: NodeId, restored: Moment) -> bool {
        let server = self.cluster.server(&fleet.member(node).profile.name);
        server.is_some_and(|it| {
            self.losses.includes(&it) && it.was_impaired_after(restored - RECOVERY)
        })
    }

    async fn recover(
        self: &Rc<Self>,
        backup: &Snapshot,
        lost_fleet: Option<Arc<Fleet>>,
        restored: Moment,
    ) {
        let cluster = &self.cluster;
        let _no_faults = self.dealing.lock().await;
        tokio::join!(self.passing.heal(), self.lasting.heal());
        let beyond_f = lost_fleet.as_ref().map_or(vec![], |it| self.volumes_beyond_f(it, restored));
        let counted_twice =
            lost_fleet.as_ref().map_or(vec![], |it| self.volumes_counted_twice(it, restored));
        let fleets = Vec::from_iter(
            lost_fleet.into_iter().flat_map(|it| [Some(it), cluster.fleet()]).flatten(),
        );
        let mut everybody = cluster.servers();
        everybody.push(cluster.console.clone());
        everybody.iter().for_each(|server| server.stop());
        sleep(Duration::from_millis(100)).await;
        cluster.ledger.replace(backup).await;

        let (nodes, others): (Vec<_>, Vec<_>) =
            everybody.into_iter().partition(|server| server.role() == Role::Node);
        nodes.iter().for_each(|node| node.start(cluster));
        let machine = Machine::new(&cluster.world, "rebuild");
        let mut left_out = vec![];
        if random_bool(cluster.scenario.faults.restoring.lacks_too_many) {
            self.rebuild_without_too_many(&machine).await;
        }
        if random_bool(cluster.scenario.faults.restoring.lacks_nodes) {
            left_out = self.leave_out(&fleets);
        }
        for _ in 0..one_of(&[0, 1, 3]) {
            self.kill_a_rebuild(&machine).await;
        }
        let process = machine.start_process();
        let mut volumes = vec![];
        let report = eventually("a restored ledger can be recovered", 10.0, async || {
            let nodes = cluster.all(Role::Node);
            let rebuilt = process.spawn(rebuild(cluster, &nodes, volumes.clone(), |_| {}));
            let why = match rebuilt.await.expect("nothing kills it") {
                Ok(report) => return Ok(report),
                Err(why) => format!("{why:#}"),
            };
            // The operator does as it says, if what is left of a deleted stripe has really rotted.
            cluster.truth.check_disks(cluster);
            let is_named = |id: &StripeId| {
                why.contains("If it has rotted")
                    && [':', ',', ';'].iter().any(|end| why.contains(&format!("stripe {id}{end}")))
            };
            volumes.extend(
                cluster
                    .truth
                    .unreadable_garbage(cluster)
                    .into_iter()
                    .filter(is_named)
                    .map(|it| it.volume),
            );
            // And if over f shards have really failed, or for recovery-2d. To give up a blob would take
            // another flag.
            if why.contains("may be missing") {
                volumes.extend(beyond_f.iter().chain(&counted_twice));
            }
            Err(why)
        })
        .await;
        process.kill();
        // The rebuild never saw the disks that these had before, which would rightly be turned away.
        self.snapshots.borrow_mut().retain(|it, _| !report.empty_nodes.contains(it));
        // The same goes for a copy that may be of an earlier disk than the one that was scanned.
        self.snapshots.borrow_mut().retain(|name, &mut (_, taken)| {
            let had = |kind| cluster.server(name).is_some_and(|it| it.had_after(kind, taken));
            !had(Kind::Wipe) && !had(Kind::Rollback)
        });
        cluster.truth.note_recovery(cluster);
        tracing::info!("healed: the ledger is recovered");
        cluster.record(Event::Recovered { backup: backup.taken, at: now() });
        cluster.ledger.note_rebuilt();
        others.iter().for_each(|server| server.start(cluster));
        if cluster.scenario.faults.wipes_after_recovery {
            self.begin(one_of(&cluster.all(Role::Node)), Kind::Wipe, Some(Duration::ZERO));
        }
        futures::future::join_all(left_out.iter().map(|node| self.bring_back_in_vain(node))).await;
    }

    /// Kills a rebuild in some stage. An operator may then start the coordinators by mistake.
    async fn kill_a_rebuild(&self, machine: &Arc<Machine>) {
        let (cluster, process) = (&self.cluster, machine.start_process());
        let ((tell, mut stage), doomed) = (watch::channel(0), random_range(1..=Status::STAGES));
        process.spawn(rebuild(cluster, &cluster.all(Role::Node), vec![], move |status| {
            _ = tell.send_replace(status.stage)
        }));
        stage.wait_for(|&stage| stage >= doomed).await.ok();
        sleep(seconds(random_range(0.0..one_of(&[0.001, 0.05])))).await;
        process.kill();
        let stage = *stage.borrow();
        tracing::info!("fault: the rebuild is killed in stage {stage}");
        report::count(|counts| counts.faults += 1);
        // Earlier it is still the backup, and later it may be whole.
        if (4..Status::STAGES).contains(&stage) && random() {
            let coordinators = cluster.all(Role::Coordinator);
            coordinators.iter().for_each(|server| server.start(cluster));
            sleep(seconds(random_range(0.0..3.0))).await;
            let (process, addresses) = (machine.start_process(), cluster.coordinator_addresses());
            let ask = async move {
                AnyOf::new(&Network::new(&secrets()), &addresses).call(&GetStatus).await
            };
            if process.spawn(ask).await.expect("nothing kills it").is_ok() {
                report::fail("a half-rebuilt ledger is never served", format!("in stage {stage}"));
            }
            process.kill();
            coordinators.iter().for_each(|server| server.stop());
        }
    }
}

pub fn rebuild<S: FnMut(Status) + Send>(
    cluster: &Cluster,
    nodes: &[Rc<Server>],
    volumes: Vec<Volume>,
    show: S,
) -> impl Future<Output = anyhow::Result<Report>> + Send + use<S> {
    let config = recovery::Config {
        ledger: cluster.ledger.url(),
        nodes: nodes.iter().map(|it| it.address.borrow().clone()).collect(),
        settings: cluster.scenario.settings,
        consent: Consent { fragments: true, volumes, ..Consent::default() },
    };
    async move { recovery::recover(config, &secrets(), show).await }
}
