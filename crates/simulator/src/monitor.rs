//! Watches the cluster throughout a run: samples `status`, has the disks looked at, and records
//! when the faults go beyond what the promises about time allow for.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    rc::Rc,
    sync::Arc,
    time::Duration,
};

use protocol::{
    fleet::Fleet,
    report::{NodeState, NodeStatus, Status},
};
use testkit::{
    fault::{Kind, Role},
    history::{self, Conditions, DiskWatch, Event, Moment, Sample},
};
use tokio::time::sleep;

use crate::{
    cluster::Cluster,
    faults::{RECOVERY, failed_shards, unhealed_shards},
    maintenance, report,
    server::Server,
    world::now,
};

const LOOK_EVERY: Duration = Duration::from_millis(50);
const SAMPLE_EVERY: Duration = Duration::from_millis(200);

pub struct Monitor {
    cluster: Rc<Cluster>,
    /// With the time at which it was asked for.
    latest: RefCell<Option<(Moment, Rc<Status>)>>,
    /// At the last sample.
    fleet: RefCell<Option<Arc<Fleet>>>,
    /// As the history last showed each.
    nodes: RefCell<BTreeMap<String, history::Node>>,
    /// The conditions that have held since this moment.
    period: Cell<(Moment, Option<Conditions>)>,
    blind_until: Cell<Moment>,
    /// Whether any process has had a fault in this epoch.
    had_faults: Cell<bool>,
    epochs: Cell<u64>,
}

impl Monitor {
    pub fn new(cluster: &Rc<Cluster>) -> Rc<Monitor> {
        let (latest, fleet, nodes, period, blind_until, had_faults, epochs) = Default::default();
        let cluster = cluster.clone();
        Rc::new(Monitor { cluster, latest, fleet, nodes, period, blind_until, had_faults, epochs })
    }

    pub async fn run(self: Rc<Self>) {
        tokio::join!(self.keep_looking(), self.keep_sampling());
    }

    /// The changes that have begun.
    pub fn epochs(&self) -> u64 {
        self.epochs.get()
    }

    /// The newest status, if it was asked for after this moment.
    pub fn status_after(&self, moment: Moment) -> Option<Rc<Status>> {
        self.latest.borrow().clone().filter(|(asked, _)| *asked > moment).map(|(_, it)| it)
    }

    /// Records the period that is still open.
    pub fn finish(&self) {
        self.enter(None);
    }

    async fn keep_looking(&self) {
        let (cluster, mut watches) = (&*self.cluster, BTreeMap::new());
        let (mut epoch, mut switched) = (None, now());
        loop {
            cluster.truth.check_disks(cluster);
            let (servers, since) = (cluster.servers(), now() - LOOK_EVERY.as_secs_f64());
            let impaired = || servers.iter().filter(|it| it.was_impaired_after(since));
            if cluster.ledger.was_away_after(since)
                || impaired().any(|it| it.role() == Role::Coordinator)
            {
                self.blind_until.set(now());
            }
            if impaired().next().is_some() {
                self.had_faults.set(true);
            }
            self.enter(self.conditions());
            self.note_bad_links(since);
            let latest = cluster.fleet().map(|fleet| fleet.epoch);
            if latest != epoch {
                (epoch, switched) = (latest, since);
            }
            if unhealed_shards(cluster, switched) > cluster.scenario.code.tolerance() {
                cluster.record(Event::UnhealedBeyondF { from: since, to: now() });
            }
            self.note_slow_disks(&mut watches, since);
            sleep(LOOK_EVERY).await;
        }
    }

    fn conditions(&self) -> Option<Conditions> {
        let (cluster, lately) = (&*self.cluster, now() - RECOVERY);
        let has_no_coordinator =
            cluster.all(Role::Coordinator).iter().all(|it| it.was_impaired_after(lately));
        if self.is_beyond_f(|_| false)
            || has_no_coordinator
            || cluster.ledger.was_away_after(lately)
        {
            Some(Conditions::Degraded)
        } else {
            let is_calm =
                |it: &Rc<Server>| it.role() == Role::Node || !it.was_impaired_after(lately);
            let is_gentle =
                cluster.servers().iter().all(is_calm) && cluster.data_lost_at.get().is_none();
            is_gentle.then_some(Conditions::Gentle)
        }
    }

    /// If these nodes are counted as failed too.
    fn is_beyond_f(&self, also: impl Fn(&Server) -> bool) -> bool {
        let failed = failed_shards(&self.cluster, also);
        failed.in_one_committee.max(failed.among_witnesses) > self.cluster.scenario.code.tolerance()
    }

    /// To a gateway with a bad link, one more node has failed.
    fn note_bad_links(&self, from: Moment) {
        let lately = now() - RECOVERY;
        for gateway in self.cluster.all(Role::Gateway) {
            if gateway.had_after(Kind::BadLink, lately)
                && self.is_beyond_f(|node| gateway.had_bad_link(node, lately))
            {
                let gateway = gateway.name().into();
                self.cluster.record(Event::OutOfReach { from, to: now(), gateway });
            }
        }
    }

    fn note_slow_disks(&self, watches: &mut BTreeMap<String, DiskWatch>, from: Moment) {
        for node in self.cluster.all(Role::Node) {
            let is_slow = !node.machine.condition().disk_slowness.is_zero();
            if is_slow || watches.get(node.name()).is_some_and(DiskWatch::is_reading) {
                let watch = watches.entry(node.name().into()).or_default();
                let events = watch.look(node.name(), &node.metrics(), is_slow, (from, now()));
                events.into_iter().for_each(|event| self.cluster.record(event));
            }
        }
    }

    fn enter(&self, next: Option<Conditions>) {
        let (from, current) = self.period.get();
        if current != next {
            // The change came at some time since the last look, or in its very millisecond, and
            // that time is not gentle.
            let was_gentle = current == Some(Conditions::Gentle);
            let at = if was_gentle || current.is_none() {
                now() - LOOK_EVERY.as_secs_f64() - 0.001
            } else {
                now()
            };
            if let Some(conditions) = current {
                self.cluster.record(Event::Period { from, to: at, conditions });
            }
            self.period.set((at, next));
        }
    }

    async fn keep_sampling(&self) {
        loop {
            let asked = now();
            let status = self.cluster.ask(async |client| client.status().await).await;
            // A restored ledger that nobody has shown up yet tells of the past.
            if let Some(status) = status.ok().filter(|_| !self.cluster.ledger.is_restored()) {
                self.take_in(asked, status);
            }
            sleep(SAMPLE_EVERY).await;
        }
    }

    fn take_in(&self, asked: Moment, status: Status) {
        let cluster = &*self.cluster;
        // The console hears of a switch within moments, and the next sample will do.
        let Some(fleet) = cluster.fleet().filter(|fleet| fleet.epoch == status.epoch) else {
            return;
        };
        cluster.record(Event::Status(self.sample(asked, &status, &fleet)));
        if let Some(before) = self.fleet.replace(Some(fleet.clone())) {
            maintenance::check(&before, &fleet);
        }
        self.check_false_deaths(&status);
        cluster.truth.check_disks(cluster);
        cluster.truth.check_margin(cluster, &status, asked, self.blind_until.get());
        for retired in status.nodes.iter().filter(|node| node.state == NodeState::Retired) {
            if let Some(node) = cluster.server(&retired.name).filter(|it| !it.will_return.get()) {
                cluster.truth.check_retired(cluster, &node);
                cluster.unplug(&node);
            }
        }
        let epoch = status.epoch;
        let before = self.latest.replace(Some((asked, Rc::new(status))));
        // A rebuild skips many numbers, so this counts the changes that it sees.
        if before.is_some_and(|(_, before)| before.epoch != epoch) {
            self.epochs.set(self.epochs.get() + 1);
            report::count(|counts| {
                counts.epochs += 1;
                counts.epochs_with_faults += u64::from(self.had_faults.take());
            });
        }
    }

    /// For runs that deal no faults but to their leavers and the ledger.
    fn check_false_deaths(&self, status: &Status) {
        let cluster = &*self.cluster;
        let is_well = |name| cluster.server(name).is_some_and(|it| !it.was_impaired_after(0.0));
        let mut dead = status.nodes.iter().filter(|node| node.state == NodeState::Dead);
        if cluster.scenario.faults.kinds.is_empty()
            && let Some(node) = dead.find(|node| is_well(&node.name))
        {
            report::fail("load alone makes no node dead", format!("{} counts as dead", node.name));
        }
    }

    fn sample(&self, asked: Moment, status: &Status, fleet: &Fleet) -> Sample {
        let mut known = self.nodes.borrow_mut();
        let held = held_shards(fleet);
        let describe =
            |it: &NodeStatus| describe(it, held.get(&*it.name).cloned().unwrap_or_default());
        let mut nodes: Vec<_> = status.nodes.iter().map(describe).collect();
        // A recovered ledger has forgotten some.
        let listed: BTreeSet<_> = status.nodes.iter().map(|it| &it.name).collect();
        let forgotten = known.values().filter(|it| !listed.contains(&it.name));
        nodes.extend(forgotten.map(|it| history::Node {
            shards: 0,
            unready_slices: 0,
            maintenance_seconds: None,
            held_shards: Some(0),
            shards_by_volume: vec![],
            ..it.clone()
        }));
        nodes.retain(|node| known.get(&node.name) != Some(node));
        known.extend(nodes.iter().map(|node| (node.name.clone(), node.clone())));
        Sample {
            asked,
            answered: now(),
            epoch: status.epoch.0.into(),
            changing: status.changing,
            bound_seconds: status.change.as_ref().map(|change| change.bound_seconds),
            margin_shards: status.margin_shards,
            nodes_can_fail: status.nodes_can_fail,
            nodes,
        }
    }
}

/// How many shards of each volume each node is the holder of.
fn held_shards(fleet: &Fleet) -> BTreeMap<&str, Vec<usize>> {
    let mut counts = vec![vec![0; fleet.committee.len()]; fleet.members.len()];
    for (volume, assignments) in fleet.committee.iter().enumerate() {
        assignments.iter().for_each(|it| counts[it.holder.index()][volume] += 1);
    }
    fleet.members.iter().map(|member| &*member.profile.name).zip(counts).collect()
}

fn describe(node: &NodeStatus, shards_by_volume: Vec<usize>) -> history::Node {
    let state = serde_json::to_value(node.state).and_then(serde_json::from_value);
    history::Node {
        name: node.name.clone(),
        state: state.expect("the history knows each state"),
        shards: node.shards,
        unready_slices: node.unready_slices,
        leaving: node.leaving,
        maintenance_seconds: node.maintenance_seconds,
        held_shards: Some(shards_by_volume.iter().copied().max().unwrap_or(0)),
        shards_by_volume,
    }
}
