//! When faults are dealt, and to whom. They overlap freely, on one machine too.

mod budget;
mod damage;
mod effects;
mod failover;
mod left_out;
mod moves;
mod restore;

use std::{
    cell::{Cell, RefCell},
    cmp::Reverse,
    collections::BTreeMap,
    rc::Rc,
    time::Duration,
};

use rand::{random, random_bool, random_range, seq::IndexedRandom};
use store::memory::MemoryDisk;
use testkit::{
    fault::{Kind, Role},
    history::Event,
};
use tokio::time::{sleep, timeout};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use self::budget::Losses;
pub use self::{
    budget::{RECOVERY, failed_shards, unhealed_shards},
    restore::{Restoring, rebuild},
};
use crate::{
    cluster::Cluster,
    report,
    scenario::one_of,
    server::Server,
    world::{now, seconds},
};

pub struct Faults {
    cluster: Rc<Cluster>,
    /// The faults that are meant to pass, and those that aren't.
    passing: Group,
    lasting: Group,
    losses: Losses,
    /// An old copy of some nodes' disks, and when it was taken.
    snapshots: RefCell<BTreeMap<String, (MemoryDisk, f64)>>,
    /// When the faults of minutes that have been drawn so far will have ended.
    long_until: Cell<f64>,
    /// While somebody holds this, no fault is dealt.
    dealing: tokio::sync::Mutex<()>,
}

/// Faults that can be healed together, ahead of their time.
#[derive(Default)]
struct Group {
    heal: RefCell<CancellationToken>,
    tasks: TaskTracker,
}

impl Group {
    async fn heal(&self) {
        self.heal.take().cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }
}

/// How long a fault goes on.
struct Term {
    time: Duration,
    healed: CancellationToken,
}

impl Term {
    async fn over(&self) {
        self.healed.run_until_cancelled(sleep(self.time)).await;
    }
}

impl Faults {
    pub fn new(cluster: &Rc<Cluster>) -> Rc<Faults> {
        let (passing, lasting, losses, snapshots, long_until, dealing) = Default::default();
        let cluster = cluster.clone();
        Rc::new(Faults { cluster, passing, lasting, losses, snapshots, long_until, dealing })
    }

    /// Deals faults until it is dropped.
    pub async fn deal(self: &Rc<Self>) {
        let mix = &self.cluster.scenario.faults;
        if mix.kinds.is_empty() {
            return std::future::pending().await;
        }
        loop {
            sleep(seconds(random_range(0.0..2.0) / mix.per_second)).await;
            // Most bugs need a fault within milliseconds of something else.
            if random_bool(0.5) {
                timeout(Duration::from_secs(1), self.cluster.activity.notified()).await.ok();
                sleep(Duration::from_millis(random_range(0..one_of(&[5, 30, 300])))).await;
            }
            let _turn = self.dealing.lock().await;
            self.take_snapshot();
            match random_range(0..60) {
                0 if mix.every_role => self.take_ledger_away(),
                1 if mix.every_role && mix.beyond_f => self.cut_all_power(),
                2..12 if mix.outages => self.take_many_away(),
                _ => self.deal_one(one_of(&mix.kinds)),
            }
        }
    }

    /// The changes are often over sooner, and the end of the run would cut these short.
    pub async fn await_the_long(&self) {
        if self.long_until.get() > now() {
            sleep(seconds(self.long_until.get() - now())).await;
        }
    }

    /// Heals the faults that were to pass, and the others too if they have come to exceed f.
    pub async fn stop(&self) {
        self.passing.heal().await;
        sleep(seconds(RECOVERY)).await;
        if budget::shards_with(&self.cluster, Server::is_beyond_repair) > self.tolerance() {
            self.lasting.heal().await;
        }
    }

    /// Heals the faults that were to pass, and deals no more until this is dropped.
    pub async fn pause(&self) -> impl Drop {
        let turn = self.dealing.lock().await;
        self.passing.heal().await;
        turn
    }

    pub fn crash_for_good(self: &Rc<Self>, node: Rc<Server>, after: Duration) {
        let this = self.clone();
        self.passing.tasks.spawn_local(async move {
            sleep(after).await;
            this.begin(node, Kind::PowerCut, None);
        });
    }

    fn deal_one(self: &Rc<Self>, kind: Kind) {
        let mix = &self.cluster.scenario.faults;
        let roles = [Role::Node, Role::Node, Role::Node, Role::Coordinator, Role::Gateway];
        let is_open = |role: &Role| kind.suits(*role) && (mix.every_role || *role == Role::Node);
        let roles: Vec<_> = roles.into_iter().filter(is_open).collect();
        let Some(&role) = roles.choose(&mut rand::rng()) else { return };
        if kind == Kind::Split {
            return self.begin_everywhere(self.cluster.all(role), kind, self.draw_time());
        }
        self.deal_to(self.choose_victim(role), kind);
    }

    /// Deals this fault now, if the scenario has that kind and room for it.
    pub fn offer(self: &Rc<Self>, victim: &Rc<Server>, kind: Kind) {
        if self.cluster.scenario.faults.kinds.contains(&kind) && self.dealing.try_lock().is_ok() {
            self.deal_to(victim.clone(), kind);
        }
    }

    /// Offers a fault to each of a change's leavers and then to each other node, newest first. Faults
    /// that are dealt one by one seldom fill both committees' f.
    pub fn strike_both_committees(self: &Rc<Self>, leavers: &[Rc<Server>]) {
        let (mix, mut others) = (&self.cluster.scenario.faults, self.cluster.all(Role::Node));
        let kinds = Vec::from_iter(mix.kinds.iter().copied().filter(|it| it.suits(Role::Node)));
        if mix.f_in_each_committee && !kinds.is_empty() {
            others.retain(|node| leavers.iter().all(|it| it.name() != node.name()));
            others.sort_by_key(|it| Reverse((it.name().len(), it.name().to_owned())));
            leavers.iter().chain(&others).for_each(|node| self.offer(node, one_of(&kinds)));
        }
    }

    fn deal_to(self: &Rc<Self>, victim: Rc<Server>, kind: Kind) {
        let (mix, role) = (&self.cluster.scenario.faults, victim.role());
        let clashes =
            |other| other == kind || effects::needs_disk(kind) && effects::needs_disk(other);
        if victim.has_fault(clashes) {
            return;
        }
        let also_failed = |node: &Server| {
            node.name() == victim.name() || effects::destroys(kind) && self.losses.includes(node)
        };
        if effects::destroys(kind) && !self.can_count_losses() {
            return;
        }
        self.losses.forget_old(&self.cluster);
        let failed = failed_shards(&self.cluster, also_failed);
        tracing::debug!(failed.in_one_committee, failed.in_all, "with {kind} on {}", victim.name());
        let failed = if mix.f_in_each_committee { failed.in_one_committee } else { failed.in_all };
        let is_within_f = role != Role::Node || kind == Kind::Clock || failed <= self.tolerance();
        let may_exceed = if effects::destroys(kind) { mix.loses_data } else { mix.beyond_f };
        if !(is_within_f || may_exceed && random_bool(0.3)) {
            return;
        }
        if !is_within_f && effects::destroys(kind) && self.cluster.data_lost_at.get().is_none() {
            self.cluster.data_lost_at.set(Some(now()));
        }
        let may_last = role == Role::Node && kind.disables() && is_within_f;
        let time = (!(may_last && random_bool(mix.lasting))).then(|| self.draw_time());
        self.begin(victim, kind, time);
    }

    /// A restored ledger may not say who holds what. Even then, one node alone is within f.
    fn can_count_losses(&self) -> bool {
        let cluster = &self.cluster;
        let is_known = cluster.fleet().is_some() && !cluster.ledger.is_restored();
        let is_losing = |node: &Rc<Server>| node.has_fault(effects::destroys);
        is_known || self.losses.is_empty() && !cluster.all(Role::Node).iter().any(is_losing)
    }

    /// Half the time, a node that is at one end of a handoff.
    fn choose_victim(&self, role: Role) -> Rc<Server> {
        let fleet = self.cluster.fleet().filter(|_| role == Role::Node && random());
        let assignments = fleet.iter().flat_map(|fleet| fleet.committee.iter().flatten());
        let moving = assignments
            .filter(|assignment| !assignment.previous_holders.is_empty())
            .flat_map(|assignment| assignment.nodes());
        let moving: Vec<_> = moving.collect();
        let chosen = fleet.as_ref().zip(moving.choose(&mut rand::rng()));
        let chosen =
            chosen.and_then(|(fleet, node)| self.cluster.server(&fleet.member(*node).profile.name));
        chosen.unwrap_or_else(|| one_of(&self.cluster.all(role)))
    }

    /// Often close to dead-after, on either side.
    fn draw_time(&self) -> Duration {
        let (dead_after, long) =
            (self.cluster.scenario.settings.dead_after, self.cluster.scenario.faults.long);
        if long > 0.0 && random_bool(long) {
            let time = random_range(25.0..200.0);
            self.long_until.set(self.long_until.get().max(now() + time));
            return seconds(time);
        }
        dead_after.mul_f64(random_range(0.0..one_of(&[0.05, 0.5, 0.5, 1.5, 1.5, 5.0])))
    }

    /// With no time, it lasts for good.
    fn begin(self: &Rc<Self>, victim: Rc<Server>, kind: Kind, time: Option<Duration>) {
        let group = if time.is_some() { &self.passing } else { &self.lasting };
        let term =
            Term { time: time.unwrap_or(Duration::MAX), healed: group.heal.borrow().clone() };
        victim.note_fault(kind, time.is_none());
        let this = self.clone();
        group.tasks.spawn_local(async move {
            let (cluster, name) = (&this.cluster, String::from(victim.name()));
            // A node's disk may fail while the crash is being aimed, so the fault dates from before.
            let aimed = now();
            effects::aim(&victim, kind).await;
            let at = if victim.role() == Role::Node { aimed } else { now() };
            tracing::info!("fault: {kind} on {name} for {time:?}");
            report::count(|counts| counts.faults += 1);
            victim.note_fault(kind, time.is_none());
            cluster.record(Event::Fault { at, name: name.clone(), role: victim.role(), kind });
            this.inflict(&victim, kind, term).await;
            if effects::destroys(kind) {
                this.losses.note(cluster, &victim);
            }
            tracing::info!("healed: {kind} on {name}");
            victim.note_healed(kind);
            cluster.record(Event::Healed { at: now(), name, kind });
        });
    }

    fn begin_everywhere(self: &Rc<Self>, servers: Vec<Rc<Server>>, kind: Kind, time: Duration) {
        for server in servers.into_iter().filter(|it| !it.has_fault(|other| other == kind)) {
            self.begin(server, kind, Some(time.mul_f64(random_range(0.5..1.0))));
        }
    }

    fn cut_all_power(self: &Rc<Self>) {
        self.begin_everywhere(self.cluster.servers(), Kind::PowerCut, self.draw_time());
    }

    /// Up to 2f shards, with those that are away already.
    fn take_many_away(self: &Rc<Self>) {
        let mut nodes = self.cluster.all(Role::Node);
        rand::seq::SliceRandom::shuffle(&mut nodes[..], &mut rand::rng());
        let (kind, time) =
            (one_of(&[Kind::Kill, Kind::Freeze, Kind::Partition]), random_range(2.0..8.0));
        for victim in nodes.into_iter().filter(|it| !it.has_fault(|_| true)) {
            let is_away = |it: &Server| it.name() == victim.name() || it.has_fault(Kind::disables);
            if budget::shards_with(&self.cluster, is_away) <= 2 * self.tolerance() {
                self.begin(victim, kind, Some(seconds(time)));
            }
        }
    }

    fn take_ledger_away(&self) {
        let (cluster, time) = (self.cluster.clone(), self.draw_time());
        if cluster.ledger.was_away_after(now()) {
            return;
        }
        let term = Term { time, healed: self.passing.heal.borrow().clone() };
        self.passing.tasks.spawn_local(async move {
            tracing::info!("fault: the ledger is away for {time:?}");
            report::count(|counts| counts.faults += 1);
            cluster.ledger.set_away(&cluster.world, true);
            term.over().await;
            cluster.ledger.set_away(&cluster.world, false);
        });
    }

    fn take_snapshot(&self) {
        let node = one_of(&self.cluster.all(Role::Node));
        let mut snapshots = self.snapshots.borrow_mut();
        snapshots.retain(|name, _| self.cluster.server(name).is_some());
        if !node.has_fault(effects::needs_disk) {
            snapshots.insert(node.name().into(), (node.machine.disk.copy(), now()));
        }
    }

    fn tolerance(&self) -> usize {
        self.cluster.scenario.code.tolerance()
    }
}
