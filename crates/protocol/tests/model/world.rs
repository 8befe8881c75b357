//! One stripe, four shards with f = 1, seven nodes, a gateway and the ledger.
//!
//! Every decision is the shipped code's: [`Fleet`], [`NodeAssignments::releases`] and [`LiveSet::garbage`].
//! Modelled here is only what carries them out: disks, messages and failures.

use std::{
    sync::{Arc, LazyLock},
    time::Duration,
};

use protocol::{
    AckKey, ClusterId, Code, CommitNumber, Epoch, Incarnation, Lease, LeaseCounts, LeaseUpdate,
    LiveSet, LiveSetPage, NodeId, Root, Secret, Shard, Slice, Stripe, StripeId, StripeNumber,
    Volume,
    fleet::{Diagnosis, Fault, Fleet, NodeAssignments, Plan, Profile, Readiness, Settings, Word},
    report::Forecast,
};

/// The one shard that each node ever holds.
const SHARDS: [u16; 7] = [0, 1, 2, 3, 0, 1, 0];
pub const NODES: usize = SHARDS.len();
static ACK_KEY: LazyLock<AckKey> = LazyLock::new(|| AckKey::new(&Secret([0; 32])));

/// Early in a change, and when it has stopped waiting for slow holders.
pub const EARLY: Duration = Duration::ZERO;
pub const LATE: Duration = Duration::from_secs(1000);

/// Holders by shard.
pub type Committee = [u32; 4];

pub fn nodes() -> impl Iterator<Item = NodeId> {
    (0..NODES as u32).map(NodeId)
}

fn shard_of(node: NodeId) -> Shard {
    Shard(SHARDS[node.index()])
}

/// What the ledger has on the stripe.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Books {
    pub live: bool,
    pub lease_closed: bool,
}

impl Books {
    pub fn is_garbage(self) -> bool {
        static VERDICTS: LazyLock<[[bool; 2]; 2]> = LazyLock::new(|| {
            [false, true].map(|live| [false, true].map(|closed| is_garbage(live, closed)))
        });
        VERDICTS[usize::from(self.live)][usize::from(self.lease_closed)]
    }
}

fn is_garbage(is_live: bool, is_closed: bool) -> bool {
    let closed = if is_closed { Lease::EXTENTS } else { 0 };
    let counts = LeaseCounts { live: is_live.into(), dropped: 0, closed };
    let live = is_live.then_some(StripeNumber(0)).into_iter().collect();
    let updates = vec![LeaseUpdate { block: 0, extents: 0..Lease::EXTENTS, live, counts }];
    let mut live_set = LiveSet::default();
    live_set.apply(LiveSetPage { volume: Volume(0), updates, next: Default::default() });
    !live_set.garbage(&[StripeNumber(0)].into()).is_empty()
}

/// One snapshot of the ledger, as a node has it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct HeartbeatResponse {
    pub assignments: NodeAssignments,
    pub books: Books,
    /// The stripe was live when the node first saw this epoch.
    pub required: bool,
}

impl HeartbeatResponse {
    pub fn releases(&self, node: NodeId, volume: Volume, acknowledged: Epoch) -> bool {
        self.assignments.releases(Slice { volume, shard: shard_of(node) }, acknowledged)
    }

    /// Whether it may be from before something that its node has acknowledged.
    pub fn predates(&self, volume: Volume, acknowledged: Epoch) -> bool {
        let NodeAssignments { epoch, volume_count, .. } = self.assignments;
        epoch < acknowledged || epoch == acknowledged && volume_count <= Some(volume.index())
    }
}

/// The one node whose heartbeat responses, reports and deletions can all be held up for any length
/// of time.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Laggard {
    pub node: NodeId,
    /// `None` from a start until its first heartbeat response.
    pub response: Option<HeartbeatResponse>,
    pub acknowledged: Epoch,
    /// It has decided to delete, and hasn't yet.
    pub dropping: bool,
    /// On its way, even after the node has gone.
    pub report: Option<(Incarnation, Readiness)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub fleet: Arc<Fleet>,
    /// The stripe's. The second is a detour, which has to open first.
    pub volume: Volume,
    pub books: Books,
    pub live_at_switch: bool,
    /// Whose disk has its slivers of the stripe.
    pub stored: [bool; NODES],
    pub down: [bool; NODES],
    pub laggard: Laggard,
    /// The epoch that the gateway believes in, and who has acknowledged in it.
    pub gateway: (Epoch, [bool; NODES]),
    /// For each committee that failures still count against, the one holder that has failed.
    pub charged: Vec<(Committee, Option<NodeId>)>,
}

impl World {
    pub fn new(first: Committee, laggard: NodeId, volume: Volume) -> World {
        let settings = Settings {
            repair_rate: Some(1),
            dead_after: LATE,
            delete_after: Duration::ZERO,
            auto_epoch: None,
            read_leases: Default::default(),
            rewrite_plain: false,
            page_size: Default::default(),
            least_grace: Duration::ZERO,
            longest_lock: Settings::LONGEST_LOCK,
            read_back_turns: Default::default(),
            scale_model: false,
        };
        let mut world = World {
            fleet: Arc::new(Fleet::new(
                ClusterId([0; 16]),
                Code::red_stuff(4, 1).unwrap(),
                settings,
            )),
            volume,
            books: Books::default(),
            live_at_switch: false,
            stored: [false; NODES],
            down: [false; NODES],
            laggard: Laggard { node: laggard, ..Laggard::default() },
            gateway: (Epoch(1), [false; NODES]),
            charged: vec![],
        };
        nodes().for_each(|node| world.start(node));
        world.switch(first);
        world.settle(LATE);
        world.hear();
        world
    }

    pub fn fleet_mut(&mut self) -> &mut Fleet {
        Arc::make_mut(&mut self.fleet)
    }

    pub fn is_up(&self, node: NodeId) -> bool {
        !self.down[node.index()]
    }

    pub fn lags(&self, node: NodeId) -> bool {
        node == self.laggard.node
    }

    /// Whether a reader that follows the committee would get this node's shard.
    fn can_read(&self, node: NodeId) -> bool {
        let assignment = &self.fleet.assignments(self.volume)[shard_of(node).index()];
        assignment.sources(Epoch(1)).any(|node| self.is_up(node) && self.stored[node.index()])
    }

    pub fn readable_shards(&self) -> usize {
        nodes().take(4).filter(|&node| self.can_read(node)).count()
    }

    /// What the ledger would tell each node now.
    pub fn fresh_response(&self) -> Vec<HeartbeatResponse> {
        let response = |assignments| HeartbeatResponse {
            assignments,
            books: self.books,
            required: self.live_at_switch,
        };
        self.fleet.node_assignments().into_iter().map(response).collect()
    }

    pub fn hear(&mut self) {
        let mut response = self.fresh_response().swap_remove(self.laggard.node.index());
        response.required = match &self.laggard.response {
            Some(before) if before.assignments.epoch == response.assignments.epoch => {
                before.required
            }
            _ => response.books.live,
        };
        self.laggard.response = Some(response);
    }

    /// It lacks the stripe, and can copy or rebuild it.
    pub fn can_heal(&self, node: NodeId, response: &HeartbeatResponse) -> bool {
        let lacks = response.books.live
            && !response.assignments.held.is_empty()
            && !self.stored[node.index()];
        lacks
            && (self.can_read(node) || self.readable_shards() >= self.fleet.code.quorum().to_read())
    }

    pub fn readiness(
        &self,
        node: NodeId,
        response: &HeartbeatResponse,
    ) -> (Incarnation, Readiness) {
        let lacks = response.required && !self.stored[node.index()];
        let unready = lacks || self.lags(node) && self.laggard.dropping;
        let unready = if unready { response.assignments.held.clone() } else { vec![] };
        let readiness =
            Readiness { epoch: response.assignments.epoch, unready, ..Readiness::default() };
        (self.fleet.member(node).incarnation, readiness)
    }

    pub fn report(&mut self, node: NodeId, report: (Incarnation, Readiness)) {
        self.fleet_mut().report(&[(node, report)].into());
    }

    /// The node stores and acknowledges, in whatever epoch the gateway names.
    pub fn put(&mut self, node: NodeId) {
        self.stored[node.index()] = true;
        if self.lags(node) {
            self.laggard.acknowledged = self.laggard.acknowledged.max(self.gateway.0);
        }
        self.gateway.1[node.index()] = !(self.lags(node) && self.laggard.dropping);
    }

    pub fn has_quorum(&self) -> bool {
        let (epoch, acknowledged) = self.gateway;
        let acknowledged = nodes().filter(|node| acknowledged[node.index()]);
        let (id, key) = (StripeId { volume: self.volume, number: StripeNumber(0) }, &*ACK_KEY);
        let stripe = &Stripe { id, root: Root([0; 32]), data_len: 1, manifest_len: 0 };
        let vouch = |node| key.vouch(node, epoch, stripe, vec![shard_of(node)]);
        self.fleet.quorum(self.volume, epoch, &acknowledged.map(vouch).collect::<Vec<_>>()).is_ok()
    }

    pub fn switch(&mut self, committee: Committee) {
        let forecast = Forecast { bound_seconds: 100.0, ..Forecast::default() };
        let holders = vec![committee.map(NodeId).into(); self.fleet.committee.len().max(1)];
        let plan = Plan { holders, forecast, ..Plan::default() };
        self.fleet_mut().switch(&plan, EARLY);
        self.live_at_switch = self.books.live;
        let down = committee.map(NodeId).into_iter().find(|&node| !self.is_up(node));
        self.charged.push((committee, down));
    }

    pub fn has_volume(&self) -> bool {
        !self.fleet.assignments(self.volume).is_empty()
    }

    /// Whom it goes round is no matter here, so it has the first volume's holders.
    pub fn open_detour(&mut self) {
        let holders = self.fleet.holders().swap_remove(0);
        self.fleet_mut().open_detour(&holders, CommitNumber(0));
        self.gateway.0 = self.fleet.epoch;
    }

    pub fn settle(&mut self, now: Duration) {
        // A node may have failed since its last word, so that proves nothing here.
        self.fleet_mut().settle(now, |_| Some(Word { sent_after: now, report_version: 0 }));
        if self.fleet.change().is_none() {
            self.charged.drain(..self.charged.len() - 1);
        }
    }

    pub fn update_liveness(&mut self) {
        let (down, silent) = (self.down, Diagnosis { fault: Fault::Silent, since: EARLY });
        for (member, down) in self.fleet_mut().members.iter_mut().zip(down) {
            member.diagnosis = down.then_some(silent);
        }
    }

    /// f counts for each committee, from its switch until a later change has finished.
    pub fn may_fail(&self, node: NodeId) -> bool {
        self.charged.iter().all(|(committee, failed)| {
            !committee.contains(&node.0) || failed.is_none_or(|failed| failed == node)
        })
    }

    pub fn fail(&mut self, node: NodeId) {
        self.down[node.index()] = true;
        self.charge(node);
        self.forget(node);
    }

    pub fn charge(&mut self, node: NodeId) {
        for (_, failed) in self.charged.iter_mut().filter(|(c, _)| c.contains(&node.0)) {
            *failed = Some(node);
        }
    }

    pub fn start(&mut self, node: NodeId) {
        let (name, address, domain) = (node.to_string(), String::new(), String::new());
        self.fleet_mut().join(Profile { name, address, domain, capacity: 1 });
        self.down[node.index()] = false;
        self.forget(node);
    }

    /// A report may be overtaken by one restart. A second would show nothing new, without end.
    pub fn may_start(&self, node: NodeId) -> bool {
        self.fleet.member(node).incarnation == Incarnation(0)
    }

    /// Makes one state of those that differ only in how they came about. So the states are finite
    /// though the failures are not.
    pub fn forget_history(&mut self) {
        let Laggard { node: laggard, response, acknowledged, report, .. } = &mut self.laggard;
        if response.as_ref().is_some_and(|response| !response.predates(self.volume, *acknowledged))
        {
            *acknowledged = Epoch(0);
        }
        let awaited = report.is_some().then_some(*laggard);
        for node in nodes().filter(|&node| Some(node) != awaited) {
            if !self.may_start(node) {
                self.fleet_mut().members[node.index()].incarnation = Incarnation(0);
            }
        }
        // It matters only between the bound and twice that, and no step is taken then.
        if self.fleet.members.iter().any(|member| member.failed_in.is_some()) {
            self.fleet_mut().members.iter_mut().for_each(|member| member.failed_in = None);
        }
        // Only plans go by it, and those are given.
        if self.fleet.members.iter().any(|member| member.absence != Default::default()) {
            self.fleet_mut().members.iter_mut().for_each(|it| it.absence = Default::default());
        }
        // Nothing is reported lost here.
        if self.fleet.returns > 0 {
            self.fleet_mut().returns = 0;
        }
        if self.fleet.changes.len() > 1 {
            self.fleet_mut().changes.remove(0);
        }
        if self.fleet.changes.iter().any(|change| !change.gave_up_on.is_empty()) {
            self.fleet_mut().changes[0].gave_up_on.clear();
        }
    }

    fn forget(&mut self, node: NodeId) {
        if self.lags(node) {
            self.laggard =
                Laggard { node, report: self.laggard.report.take(), ..Laggard::default() };
        }
    }
}
