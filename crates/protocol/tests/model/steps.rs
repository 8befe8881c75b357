//! What can happen next, and what must hold whatever does.

use protocol::{Epoch, NodeId};
use stateright::{Model, Property};

use crate::world::{Books, Committee, EARLY, LATE, Laggard, NODES, Orders, World, nodes};

pub const SAFE: &str = "a certified stripe has n - 2f shards on living nodes that readers ask";
pub const FINISHES: &str = "once failures stop, the change finishes and every holder is healed";

/// A rule that the actors go around. The shipped code has no such switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// Rule 1: unmoved shards' acknowledgements are carried into the next epoch.
    OldAcksCount,
    /// Rule 2: what is not live is garbage, even under an open lease.
    SweepsOpenLeases,
    /// Rule 2: the ledger certifies under a closed lease.
    CertifiesClosedLeases,
    /// Rule 3: a slice that doesn't move stays ready.
    UnmovedStayReady,
    /// Rule 4: an old copy goes once its successor is ready, before the change has finished.
    ReleasesBeforeFinish,
    /// Rule 4: a release ends later tenures too.
    ReleasesAnyTenure,
    /// Not a rule: nobody notices the dead. It shows that [`FINISHES`] can fail.
    NoCensus,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    /// One for each epoch. A switch may come at any time, superseding the change before it.
    pub committees: &'static [Committee],
    pub laggard: u32,
    pub lapse: Option<Lapse>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Put(NodeId),
    GatewayHears,
    Certify,
    CloseLease,
    Switch,
    Census,
    Settle,
    Heal(NodeId),
    LaggardHears,
    LaggardReports,
    LaggardSweeps,
    LaggardsReportArrives,
    LaggardDeletes,
    /// With its disk as it was, and so briefly that it is no failure.
    LaggardRestarts,
    /// Its disk is lost with it.
    Crash(NodeId),
    ReturnWiped(NodeId),
}

impl Scenario {
    fn lapses(&self, lapse: Lapse) -> bool {
        self.lapse == Some(lapse)
    }

    fn would_delete(&self, world: &World, node: NodeId, orders: &Orders) -> bool {
        let fenced = world.lags(node) && !self.lapses(Lapse::ReleasesAnyTenure);
        let acknowledged = if fenced { world.laggard.acknowledged } else { Epoch(0) };
        world.stored[node.index()]
            && (orders.releases(node, acknowledged)
                || orders.books.is_garbage()
                || self.lapses(Lapse::SweepsOpenLeases) && !orders.books.live)
    }

    fn gateway_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let (epoch, acknowledged) = world.gateway;
        let holders = self.committees[epoch.index() - 1].map(NodeId).into_iter();
        let unheard = holders.filter(|&node| world.is_up(node) && !acknowledged[node.index()]);
        steps.extend(unheard.map(Step::Put));
        steps.extend((epoch < world.fleet.epoch).then_some(Step::GatewayHears));
        steps.push(Step::CloseLease);
        steps.extend(world.has_quorum().then_some(Step::Certify));
    }

    fn laggard_steps(&self, world: &World, steps: &mut Vec<Step>) {
        let Laggard { node, orders, acknowledged, dropping, report } = &world.laggard;
        steps.extend(world.is_up(*node).then_some(Step::LaggardHears));
        steps.extend(dropping.then_some(Step::LaggardDeletes));
        steps.extend(report.is_some().then_some(Step::LaggardsReportArrives));
        let Some(orders) = orders else { return };
        steps.extend(world.can_heal(*node, orders).then_some(Step::Heal(*node)));
        steps.extend(self.would_delete(world, *node, orders).then_some(Step::LaggardSweeps));
        if !orders.duties.held.is_empty() && world.readiness(*node, orders).1.unready.is_empty() {
            steps.push(Step::LaggardReports);
        }
        // A restart matters for making the node forget what it has acknowledged.
        if world.may_start(*node) && orders.duties.epoch < *acknowledged {
            steps.push(Step::LaggardRestarts);
        }
    }

    /// The other nodes report and delete as soon as they may, since waiting could only keep more
    /// copies for longer. That makes the search small enough.
    fn hurry(&self, world: &mut World) {
        for (node, orders) in nodes().zip(world.fresh_orders()) {
            if world.is_up(node) && !world.lags(node) {
                world.stored[node.index()] &= !self.would_delete(world, node, &orders);
                let seat = world.fleet.committee[0].iter().find(|seat| seat.holder == node);
                if seat.is_some_and(|seat| !seat.is_ready()) {
                    world.report(node, world.readiness(node, &orders));
                }
            }
        }
    }

    /// Lets every living actor take its turns, with no more failures and no holder given up on.
    fn finishes(&self, world: &World) -> bool {
        let mut world = world.clone();
        if world.laggard.dropping {
            self.take(&mut world, Step::LaggardDeletes);
        }
        if !self.lapses(Lapse::NoCensus) {
            world.take_census();
        }
        let mut healed = true;
        for (node, orders) in nodes().zip(world.fresh_orders()) {
            if world.is_up(node) && !orders.duties.held.is_empty() {
                world.stored[node.index()] |= world.can_heal(node, &orders);
                healed &= world.stored[node.index()] || !world.books.live;
                world.report(node, world.readiness(node, &orders));
            }
        }
        world.settle(EARLY);
        let mut seats = world.fleet.committee.iter().flatten();
        let released = seats.all(|seat| seat.keepers.is_empty() || !world.is_up(seat.holder));
        healed && released && world.fleet.change().is_none()
    }

    fn take(&self, world: &mut World, step: Step) {
        match step {
            Step::Put(node) => world.put(node),
            Step::GatewayHears if self.lapses(Lapse::OldAcksCount) => {
                world.gateway.0 = world.fleet.epoch;
            }
            Step::GatewayHears => world.gateway = (world.fleet.epoch, [false; NODES]),
            Step::Certify => {
                // The lease closes at once, which is the worst case.
                world.books = Books { live: true, lease_closed: true };
                world.gateway = Default::default();
            }
            Step::CloseLease => world.books.lease_closed = true,
            Step::Switch => {
                let before = world.fleet.committee[0].clone();
                world.switch(self.committees[world.fleet.epoch.index()]);
                if self.lapses(Lapse::UnmovedStayReady) {
                    for (seat, before) in world.fleet_mut().committee[0].iter_mut().zip(before) {
                        if seat.holder == before.holder {
                            seat.contents = before.contents;
                        }
                    }
                }
            }
            Step::Census => world.take_census(),
            Step::Settle => {
                // Whatever an early round may do, a late one may too.
                world.settle(LATE);
                if self.lapses(Lapse::ReleasesBeforeFinish) {
                    let seats = world.fleet_mut().committee[0].iter_mut();
                    seats.filter(|seat| seat.is_ready()).for_each(|seat| seat.keepers.clear());
                }
            }
            Step::Heal(node) => world.stored[node.index()] = true,
            Step::LaggardReports => {
                let Laggard { node, orders, .. } = &world.laggard;
                world.laggard.report = orders.as_ref().map(|orders| world.readiness(*node, orders));
            }
            Step::LaggardSweeps => world.laggard.dropping = true,
            Step::LaggardHears => world.hear(),
            Step::LaggardsReportArrives => {
                let report = world.laggard.report.take().expect("one is on its way");
                world.report(world.laggard.node, report);
            }
            Step::LaggardDeletes => {
                (world.stored[world.laggard.node.index()], world.laggard.dropping) = (false, false);
            }
            Step::LaggardRestarts => world.start(world.laggard.node),
            Step::Crash(node) => {
                world.fail(node);
                world.stored[node.index()] = false;
            }
            Step::ReturnWiped(node) => world.start(node),
        }
    }
}

impl Model for Scenario {
    type State = World;
    type Action = Step;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.committees[0], NodeId(self.laggard))]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.books.live {
            if world.books.lease_closed && !self.lapses(Lapse::CertifiesClosedLeases) {
                return; // Nothing can be certified any more, so nothing can be lost.
            }
            self.gateway_steps(world, steps);
        }
        if let Some(next) = self.committees.get(world.fleet.epoch.index())
            && next.iter().filter(|&&node| !world.is_up(NodeId(node))).count() <= 1
        {
            steps.push(Step::Switch);
        }
        steps.push(Step::Settle);
        if nodes().any(|node| world.is_up(node) == world.fleet.member(node).is_dead()) {
            steps.push(Step::Census);
        }

        self.laggard_steps(world, steps);
        for (node, orders) in nodes().zip(world.fresh_orders()) {
            if !world.is_up(node) {
                steps.extend(world.may_start(node).then_some(Step::ReturnWiped(node)));
                continue;
            }
            let has_duties = !orders.duties.volumes().is_empty();
            if has_duties && world.may_fail(node) {
                steps.push(Step::Crash(node));
            }
            if !world.lags(node) && world.can_heal(node, &orders) {
                steps.push(Step::Heal(node));
            }
        }
    }

    fn next_state(&self, world: &World, step: Step) -> Option<World> {
        let mut next = world.clone();
        self.take(&mut next, step);
        self.hurry(&mut next);
        next.forget_history();
        (next != *world).then_some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let safe = Property::always(SAFE, |_, world: &World| {
            !world.books.live || world.readable_shards() >= world.fleet.code.rows()
        });
        let finishes = Property::always(FINISHES, Scenario::finishes);
        match self.lapse {
            None => vec![safe, finishes],
            Some(Lapse::NoCensus) => vec![finishes],
            Some(_) => vec![safe],
        }
    }
}
