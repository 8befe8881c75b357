//! What can happen next, and what must hold whatever does.

use protocol::{Epoch, NodeId, Volume};
use stateright::{Model, Property};

use crate::world::{
    Books, Committee, EARLY, HeartbeatResponse, LATE, Laggard, NODES, World, nodes,
};

pub const SAFE: &str = "a certified stripe has n - 2f shards on living nodes that readers ask";
pub const FINISHES: &str = "once failures stop, the change finishes and every holder is healed";

/// A rule that the actors go around. The shipped code has no such switches.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lapse {
    /// Rule 1: unmoved shards' acknowledgements are carried into the next epoch.
    OldAcksCount,
    /// Rule 2: what is not live is garbage, even under an open lease.
    CollectsOpenLeases,
    /// Rule 2: the ledger certifies under a closed lease.
    CertifiesClosedLeases,
    /// Rule 3: a slice that doesn't move stays ready.
    UnmovedStayReady,
    /// Rule 4: an old copy goes once its successor is ready, before the change has finished.
    ReleasesBeforeFinish,
    /// Rule 4: a release ends later tenures too.
    ReleasesAnyTenure,
    /// Rule 4: it ends those in a volume that has opened since, within its epoch.
    ReleasesUnknownVolumes,
    /// Not a rule: nobody notices the dead. It shows that [`FINISHES`] can fail.
    NoLiveness,
}

#[derive(Clone, Copy)]
pub struct Scenario {
    /// One for each epoch. A switch may come at any time, superseding the change before it.
    pub committees: &'static [Committee],
    pub laggard: u32,
    /// The stripe goes to a volume that may open at any time, even in a change.
    pub has_detour: bool,
    pub lapse: Option<Lapse>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    Put(NodeId),
    GatewayHears,
    Certify,
    CloseLease,
    Switch,
    OpenDetour,
    Liveness,
    Settle,
    Heal(NodeId),
    LaggardHears,
    LaggardReports,
    LaggardCollects,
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

    fn would_delete(&self, world: &World, node: NodeId, response: &HeartbeatResponse) -> bool {
        let fenced = world.lags(node) && !self.lapses(Lapse::ReleasesAnyTenure);
        let mut acknowledged = if fenced { world.laggard.acknowledged } else { Epoch(0) };
        if self.lapses(Lapse::ReleasesUnknownVolumes) && acknowledged == response.assignments.epoch
        {
            acknowledged = Epoch(0);
        }
        world.stored[node.index()]
            && (response.releases(node, world.volume, acknowledged)
                || response.books.is_garbage()
                || self.lapses(Lapse::CollectsOpenLeases) && !response.books.live)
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
        let Laggard { node, response, acknowledged, dropping, report } = &world.laggard;
        steps.extend(world.is_up(*node).then_some(Step::LaggardHears));
        steps.extend(dropping.then_some(Step::LaggardDeletes));
        steps.extend(report.is_some().then_some(Step::LaggardsReportArrives));
        let Some(response) = response else { return };
        steps.extend(world.can_heal(*node, response).then_some(Step::Heal(*node)));
        steps.extend(self.would_delete(world, *node, response).then_some(Step::LaggardCollects));
        if !response.assignments.held.is_empty()
            && world.readiness(*node, response).1.unready.is_empty()
        {
            steps.push(Step::LaggardReports);
        }
        // A restart matters for making the node forget what it has acknowledged.
        if world.may_start(*node) && response.predates(world.volume, *acknowledged) {
            steps.push(Step::LaggardRestarts);
        }
    }

    /// The other nodes report and delete as soon as they may, since waiting could only keep more
    /// copies for longer. That makes the search small enough.
    fn hurry(&self, world: &mut World) {
        for (node, response) in nodes().zip(world.fresh_response()) {
            if world.is_up(node) && !world.lags(node) {
                world.stored[node.index()] &= !self.would_delete(world, node, &response);
                let mut assignments = world.fleet.committee.iter().flatten();
                if assignments.any(|it| it.holder == node && !it.is_ready()) {
                    world.report(node, world.readiness(node, &response));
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
        if !self.lapses(Lapse::NoLiveness) {
            world.update_liveness();
        }
        let mut healed = true;
        for (node, response) in nodes().zip(world.fresh_response()) {
            if world.is_up(node) && !response.assignments.held.is_empty() {
                world.stored[node.index()] |= world.can_heal(node, &response);
                healed &= world.stored[node.index()] || !world.books.live;
                world.report(node, world.readiness(node, &response));
            }
        }
        world.settle(EARLY);
        let mut assignments = world.fleet.committee.iter().flatten();
        let released = assignments.all(|assignment| {
            assignment.previous_holders.is_empty() || !world.is_up(assignment.holder)
        });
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
                    for (assignment, before) in
                        world.fleet_mut().committee[0].iter_mut().zip(before)
                    {
                        if assignment.holder == before.holder {
                            assignment.contents = before.contents;
                            assignment.reading = before.reading;
                        }
                    }
                }
            }
            Step::OpenDetour => world.open_detour(),
            Step::Liveness => world.update_liveness(),
            Step::Settle => {
                // Whatever an early reconcile pass may do, a late one may too.
                world.settle(LATE);
                if self.lapses(Lapse::ReleasesBeforeFinish) {
                    let assignments = world.fleet_mut().committee[0].iter_mut();
                    assignments
                        .filter(|assignment| assignment.is_ready())
                        .for_each(|assignment| assignment.previous_holders.clear());
                }
            }
            Step::Heal(node) => world.stored[node.index()] = true,
            Step::LaggardReports => {
                let Laggard { node, response, .. } = &world.laggard;
                world.laggard.report =
                    response.as_ref().map(|response| world.readiness(*node, response));
            }
            Step::LaggardCollects => world.laggard.dropping = true,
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
        vec![World::new(self.committees[0], NodeId(self.laggard), Volume(self.has_detour.into()))]
    }

    fn actions(&self, world: &World, steps: &mut Vec<Step>) {
        if !world.has_volume() {
            steps.push(Step::OpenDetour);
        } else if !world.books.live {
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
            steps.push(Step::Liveness);
        }

        self.laggard_steps(world, steps);
        for (node, response) in nodes().zip(world.fresh_response()) {
            if !world.is_up(node) {
                steps.extend(world.may_start(node).then_some(Step::ReturnWiped(node)));
                continue;
            }
            let has_assignments = !response.assignments.volumes().is_empty();
            if has_assignments && world.may_fail(node) {
                steps.push(Step::Crash(node));
            }
            if !world.lags(node) && world.can_heal(node, &response) {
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
            !world.books.live || world.readable_shards() >= world.fleet.code.quorum().to_read()
        });
        let finishes = Property::always(FINISHES, Scenario::finishes);
        match self.lapse {
            None => vec![safe, finishes],
            Some(Lapse::NoLiveness) => vec![finishes],
            Some(_) => vec![safe],
        }
    }
}
