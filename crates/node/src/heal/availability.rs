//! The availability map: which peers have which of the stripes that a pass is repairing.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, Losses, NodeId, Runs, Shard, ShardSet, StripeNumber, StripeSet, Volume,
    fleet::{Assignment, Contents},
    to_coordinator::Roster,
    to_node::{Holding, InventoryQuery},
};
use tokio::time::{Instant, sleep, timeout};

use super::{answers::Answers, contact::Contact, missing::MissingSet, speeds::Delay};
use crate::{
    Node,
    help::IDLE_AFTER,
    helper_schedule::HelperSchedule,
    volume::{Excused, Lost},
    watchdog::hung,
};

/// Fewer nodes than this soon have connections to each other, and it costs little to ask them all.
pub const MANY_NODES: usize = 256;

/// Inventory queries are answered from memory, so when no answer has come for this long the rest
/// won't come.
const QUERY_LULL: Duration = Duration::from_secs(4);

/// Nodes that are known to have failed are still asked, but in a hurry they get only this long.
const HURRIED_LULL: Duration = Duration::from_millis(500);

/// And this long those that it can do without. Each that has just failed would cost a timeout, and a
/// change's bound has room for few.
const SPARE_LULL: Duration = Duration::from_secs(1);

/// Nodes that are moving are called seldom, so a query needs a dial, which costs about so many calls.
const CALLS_A_DIAL: usize = 4;

/// How often a wait checks whether it still has reason to go on.
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct AvailabilityMap {
    volume: Volume,
    stripes: StripeSet,
    roster: Roster,
    asked: BTreeSet<NodeId>,
    answered: BTreeSet<NodeId>,
    /// It takes answers from here, and adds those that it gets.
    kept: Option<Arc<Answers>>,
    /// The nodes whose answers it has taken from there.
    answered_earlier: BTreeSet<NodeId>,
    /// The moving shards that are taken to be with their leavers, unasked.
    presumed_moving: ShardSet,
    /// Those of them that may yet find what they have said that they lack.
    salvaging: BTreeSet<NodeId>,
    queried_in: Duration,
    /// A switch from this epoch ends its queries.
    only_in: Option<Epoch>,
    is_hurried: bool,
    /// In a hurry, its queries can do without so many shards.
    spare: Option<usize>,
    /// In the order in which they are asked for help, which is the same for every rebuilder.
    sources: Vec<Source>,
}

/// Shards of one peer that lack the same stripes.
pub struct Source {
    pub contact: Contact,
    pub holding: Holding,
    pub node: NodeId,
    pub role: Role,
    /// The node only waits to delete these shards. The bound has no time for it to read them, so it
    /// is spared as a leaver is, and asked after those.
    is_released: bool,
    peer_health: Mutex<PeerHealth>,
    /// When it was last asked, if it has been told of the lost shards.
    told: Mutex<Option<Instant>>,
}

/// A source's part in the change. Work for others goes to the first of these that there is, so that
/// a new holder receives only what it stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// It held these shards before the switch, and still does.
    Staying,
    /// Its repair rate is being spent on handing them over.
    Leaving,
    /// It has been given them, or has finished handing them over.
    Moved,
}

#[derive(Clone, Copy, PartialEq)]
pub enum PeerHealth {
    Sound,
    /// It is left out until it is [recalled](AvailabilityMap::recall).
    Silent,
    /// It is left out for the rest of the pass.
    Failed,
    /// It answers long after the others, and is left out until they are not enough.
    Slow,
}

impl Source {
    /// The list of lost shards to send it, only once: it remembers the list, which is half of a
    /// request. But it forgets while it is idle, and a pass can wait that long for other helpers.
    pub fn news_of(&self, lost: &Runs) -> Runs {
        let asked = self.told.lock().replace(Instant::now());
        if asked.is_some_and(|when| when.elapsed() < IDLE_AFTER / 2) {
            Runs::default()
        } else {
            lost.clone()
        }
    }

    /// It says that it has no such list, as after a restart.
    pub fn tell_again(&self) {
        *self.told.lock() = None;
    }

    /// Gives what it was.
    pub fn set_health(&self, health: PeerHealth) -> PeerHealth {
        std::mem::replace(&mut self.peer_health.lock(), health)
    }

    pub fn leave_out(&self, why: PeerHealth) {
        *self.peer_health.lock() = why;
        self.tell_again();
    }
}

impl AvailabilityMap {
    pub fn new(volume: Volume, stripes: StripeSet, roster: Roster) -> AvailabilityMap {
        AvailabilityMap {
            volume,
            stripes,
            roster,
            asked: BTreeSet::new(),
            answered: BTreeSet::new(),
            kept: None,
            answered_earlier: BTreeSet::new(),
            presumed_moving: ShardSet::default(),
            salvaging: BTreeSet::new(),
            queried_in: Duration::ZERO,
            only_in: None,
            is_hurried: false,
            spare: None,
            sources: vec![],
        }
    }

    /// For a pass. If it is hurried, it hardly waits for nodes that the roster calls unreadable.
    /// Within f it needs none of them, and each step would wait out their silence again.
    pub fn for_pass(self, epoch: Epoch, is_hurried: bool) -> AvailabilityMap {
        AvailabilityMap { only_in: Some(epoch), is_hurried, ..self }
    }

    /// While it is hurried, later queries hardly wait once at most so many shards are out of reach.
    pub fn do_without(&mut self, shards: usize) {
        self.spare = Some(shards);
    }

    /// Later queries ask only the nodes that have no answer among these.
    pub fn go_by(&mut self, answers: Arc<Answers>) {
        self.kept = Some(answers);
    }

    pub fn has_old_answers(&self) -> bool {
        !self.answered_earlier.is_empty()
    }

    /// Later queries ask those nodes again.
    pub fn drop_old_answers(&mut self) {
        self.kept.take().inspect(|it| it.forget_all());
        let old = std::mem::take(&mut self.answered_earlier);
        self.sources.retain(|it| !old.contains(&it.node));
        (self.answered, self.salvaging) = (&self.answered - &old, &self.salvaging - &old);
    }

    /// Later queries wait for everybody.
    pub fn slow_down(&mut self) {
        self.is_hurried = false;
    }

    pub fn previous_holders_of(
        &self,
        shards: impl Iterator<Item = Shard>,
    ) -> impl Iterator<Item = NodeId> {
        let assignments = shards.filter_map(|shard| self.roster.assignments.get(shard.index()));
        assignments.flat_map(|assignment| assignment.previous_holders.iter().copied())
    }

    /// Whether a shard has been handed to its holder, and has yet to arrive.
    pub fn is_moving(&self, shard: Shard) -> bool {
        self.roster.assignments.get(shard.index()).is_some_and(|it| {
            it.contents != Contents::Complete
                && (it.since == self.roster.epoch || !it.previous_holders.is_empty())
        })
    }

    /// Nobody is fetching for a holder that has failed, so its shards are left out.
    pub fn shards_moving(&self) -> usize {
        let shards = (0..self.roster.assignments.len() as u16).map(Shard);
        shards
            .filter(|&it| self.is_moving(it) && self.roster.readable.contains(&self.holder(it)))
            .count()
    }

    /// How many shards these nodes hold, of those that the roster calls readable.
    pub fn shards_of_the_well(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let holders = self.roster.assignments.iter().map(|it| &it.holder);
        holders.filter(|it| nodes.contains(it) && self.roster.readable.contains(it)).count()
    }

    /// How many shards a node holds, or has yet to be released from.
    pub fn shards_with(&self, node: NodeId) -> usize {
        self.roster.assignments.iter().filter(|it| it.nodes().any(|it| it == node)).count()
    }

    pub fn everyone(&self) -> BTreeSet<NodeId> {
        self.roster.addresses.nodes().collect()
    }

    /// Asks those of these nodes that haven't answered yet. One that gives no answer has nothing.
    pub async fn query_inventory(
        &mut self,
        me: &Node,
        nodes: BTreeSet<NodeId>,
        schedule: HelperSchedule,
    ) {
        let began = Instant::now();
        self.asked.extend(&nodes);
        let (mut answers, mut awaited) = (FuturesUnordered::new(), BTreeSet::new());
        for node in &nodes - &self.answered {
            let kept = self.kept.as_ref().and_then(|it| it.of(node, &self.roster, &self.stripes));
            if let Some(holdings) = kept.filter(|_| self.is_up(me, node)) {
                self.answered_earlier.insert(node);
                self.add_answer(node, holdings);
                continue;
            }
            let Some(address) = self.roster.addresses.get(node) else { continue };
            awaited
                .extend((!self.is_hurried || self.roster.readable.contains(&node)).then_some(node));
            let peer = me.peer(node, address);
            let query = InventoryQuery { node, volume: self.volume, stripes: self.stripes.clone() };
            answers.push(async move {
                let answer = me.healing.inventory_queries.ask(node, &peer, schedule, query).await;
                (node, answer.map(|(holdings, _)| holdings))
            });
        }
        let mut last = began;
        while !answers.is_empty() {
            // Congestion is no reason to wait longer for nodes that are known to have failed.
            let lull = match awaited.is_empty() {
                true => HURRIED_LULL,
                false => QUERY_LULL + me.network.timeout_allowance(),
            };
            let has_enough = self.is_hurried
                && last.elapsed() >= SPARE_LULL + me.network.timeout_allowance()
                && self.spare.is_some_and(|it| self.shards_out_of_reach_without(&[].into()) <= it);
            if has_enough
                || last.elapsed() >= lull
                || self.only_in.is_some_and(|it| it != me.state.lock().assignments.epoch)
            {
                break;
            }
            let Ok(Some((node, answer))) = timeout(LOOK_EVERY, answers.next()).await else {
                continue;
            };
            awaited.remove(&node);
            if matches!(&answer, Err(wire::Error::Refused(why)) if *why == hung()) {
                me.healing.speeds.note(Delay::Stuck, node, Duration::ZERO);
            }
            let Ok(holdings) = answer else { continue };
            last = Instant::now();
            self.kept.iter().for_each(|it| it.keep(node, &self.roster, &self.stripes, &holdings));
            self.add_answer(node, holdings);
        }
        self.sort_sources();
        self.queried_in += began.elapsed();
    }

    fn add_answer(&mut self, node: NodeId, holdings: Vec<Holding>) {
        self.answered.insert(node);
        for holding in holdings {
            match holding.is_salvaging {
                true => _ = self.salvaging.insert(node),
                false => self.add_source(node, holding),
            }
        }
    }

    /// Asks only about the shards that are moving, lacking, unreachable or `suspect`, and presumes
    /// that every other holder has everything. The `silent` are not waited for again.
    pub async fn query_unsettled(
        &mut self,
        me: &Node,
        suspect: &ShardSet,
        silent: &BTreeSet<NodeId>,
    ) {
        self.query_and_presume(me, suspect, silent, false).await;
    }

    /// The same, but a shard that has just left a sound node is presumed to be there still.
    pub async fn query_unsettled_but_moves(&mut self, me: &Node, suspect: &ShardSet) {
        self.query_and_presume(me, suspect, &BTreeSet::new(), true).await;
    }

    pub fn is_presumed_moving(&self, shard: Shard) -> bool {
        self.presumed_moving.contains(shard)
    }

    pub fn moves_presumed(&self) -> usize {
        self.presumed_moving.len()
    }

    /// It replaces what was presumed before.
    async fn query_and_presume(
        &mut self,
        me: &Node,
        suspect: &ShardSet,
        silent: &BTreeSet<NodeId>,
        presumes_moves: bool,
    ) {
        self.sources.retain(|it| self.answered.contains(&it.node));
        let presumed_with = |shard, it: &Assignment| {
            let node = match (it.contents, &it.previous_holders[..]) {
                (Contents::Complete | Contents::Unconfirmed, _) => it.holder,
                (Contents::Arriving, &[leaver]) if presumes_moves => leaver,
                _ => return None,
            };
            let is_sound = self.roster.readable.contains(&node) && self.is_up(me, node);
            (is_sound && !suspect.contains(shard)).then_some(node)
        };
        let (mut unsettled, mut presumed) = (BTreeSet::new(), vec![]);
        for (shard, assignment) in (0..).map(Shard).zip(&self.roster.assignments) {
            match presumed_with(shard, assignment) {
                Some(node) => presumed.push((node, shard)),
                None => unsettled.extend(assignment.nodes()),
            }
        }
        self.asked.extend(silent);
        let unasked = &unsettled - &self.asked;
        // The passes of all volumes and all rebuilders ask the same nodes. A decoder has callers waiting.
        let schedule = match self.only_in {
            Some(_) => HelperSchedule::new(CALLS_A_DIAL * unasked.len(), me.receiving.rate()),
            None => HelperSchedule::AT_ONCE,
        };
        self.query_inventory(me, unasked, schedule).await;
        presumed.retain(|(node, _)| !self.asked.contains(node));
        presumed.sort_unstable();
        let moving = presumed.iter().filter(|it| it.0 != self.holder(it.1));
        self.presumed_moving = moving.map(|it| it.1).collect();
        for of_node in presumed.chunk_by(|a, b| a.0 == b.0) {
            let shards = of_node.iter().map(|it| it.1).collect();
            self.add_source(of_node[0].0, Holding { shards, ..Holding::default() });
        }
        self.sort_sources();
    }

    /// A node answers for all that is on its disk, and that includes slices that it was released from.
    fn add_source(&mut self, node: NodeId, holding: Holding) {
        let Roster { epoch, assignments, addresses, .. } = &self.roster;
        if holding.shards.iter().any(|shard| shard.index() >= assignments.len()) {
            return;
        }
        let is_its = |shard: &&Shard| assignments[shard.index()].nodes().any(|it| it == node);
        let (its, released): (Vec<Shard>, Vec<Shard>) = holding.shards.iter().partition(is_its);
        let assignments = Vec::from_iter(its.iter().map(|shard| &assignments[shard.index()]));
        let is_handed_over =
            |it: &&Assignment| it.holder != node && !it.is_ready() && addresses.contains(it.holder);
        let role = if assignments.iter().all(is_handed_over) {
            Role::Leaving
        } else if assignments.iter().any(|it| it.holder == node && it.since < *epoch) {
            Role::Staying
        } else {
            Role::Moved
        };
        for (shards, role, is_released) in [(its, role, false), (released, Role::Leaving, true)] {
            if shards.is_empty() {
                continue;
            }
            let contact = Contact::new(&self.roster, node);
            let (peer_health, told) = (PeerHealth::Sound.into(), None.into());
            let holding = Holding { shards, ..holding.clone() };
            let source = Source { contact, holding, node, role, is_released, peer_health, told };
            self.sources.push(source);
        }
    }

    fn sort_sources(&mut self) {
        self.sources.sort_by_key(|it| (it.is_released, it.role == Role::Leaving, it.node));
    }

    /// The nodes that can be reached now, whatever became of earlier calls.
    pub fn reachable(&self, me: &Node) -> BTreeSet<NodeId> {
        self.roster.addresses.nodes().filter(|&node| self.is_up(me, node)).collect()
    }

    fn is_up(&self, me: &Node, node: NodeId) -> bool {
        !Contact::new(&self.roster, node).is_down(me)
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answered.contains(&node)
    }

    /// Whether a node is alive, and has not been found silent.
    pub fn may_answer(&self, me: &Node, node: NodeId) -> bool {
        (self.has_answered(node) || !self.asked.contains(&node)) && self.is_up(me, node)
    }

    pub fn asked(&self) -> &BTreeSet<NodeId> {
        &self.asked
    }

    pub fn answered(&self) -> &BTreeSet<NodeId> {
        &self.answered
    }

    /// The nodes that the roster calls alive, and that gave no answer.
    pub fn silent(&self) -> BTreeSet<NodeId> {
        let silent = self.asked.difference(&self.answered).copied();
        silent.filter(|node| self.roster.addresses.contains(*node)).collect()
    }

    /// The sources that are left out for now, since they answer long after the others.
    pub fn slow(&self) -> BTreeSet<NodeId> {
        let slow = self.sources.iter().filter(|it| *it.peer_health.lock() == PeerHealth::Slow);
        slow.map(|it| it.node).collect()
    }

    /// How many shards can give no help, once everyone has been asked: those that have failed, and
    /// those whose nodes haven't answered.
    pub fn shards_out_of_reach(&self) -> usize {
        self.shards_without(|node| self.has_answered(node))
    }

    /// The same before everyone has been asked, if these nodes have since given no answer.
    pub fn shards_out_of_reach_without(&self, nodes: &BTreeSet<NodeId>) -> usize {
        let silent = self.silent();
        self.shards_without(|node| {
            self.roster.readable.contains(&node)
                && !silent.contains(&node)
                && !nodes.contains(&node)
        })
    }

    /// How many of those are with nodes that the roster calls readable.
    pub fn shards_cut_off(&self) -> usize {
        let is_well = |node| self.has_answered(node) || self.roster.readable.contains(&node);
        self.shards_out_of_reach() - self.shards_without(is_well)
    }

    fn shards_without(&self, helps: impl Fn(NodeId) -> bool) -> usize {
        let has_helper = |it: &&Assignment| {
            !matches!(it.contents, Contents::Arriving | Contents::Lacking) && helps(it.holder)
                || it.previous_holders.iter().any(|&node| helps(node))
        };
        self.roster.assignments.iter().filter(|it| !has_helper(it)).count()
    }

    /// How many nodes hold the volume in this epoch, dead or alive.
    pub fn holders(&self) -> usize {
        BTreeSet::from_iter(self.roster.assignments.iter().map(|it| it.holder)).len()
    }

    pub fn holder(&self, shard: Shard) -> NodeId {
        self.roster.assignments[shard.index()].holder
    }

    /// # Panics
    /// Unless the node is a source or a stand-in, or has answered.
    pub fn address(&self, node: NodeId) -> &str {
        self.roster.addresses.get(node).expect("it is alive")
    }

    /// Whether a shard's holder has answered, and lacks this stripe.
    pub fn awaits(&self, shard: Shard, number: StripeNumber) -> bool {
        let holder = self.holder(shard);
        let mut sources = self.having(Axis::Primary, number, true);
        self.has_answered(holder)
            && !sources.any(|(_, it)| it.node == holder && it.holding.shards.contains(&shard))
    }

    /// The nodes of these shards that are not known to have failed, in the same order, but with
    /// the holders that stay first, the `preferred` of those before the rest, and the new ones last.
    pub fn staying_first(
        &self,
        shards: impl Iterator<Item = Shard> + Clone,
        preferred: impl Fn(&NodeId) -> bool,
    ) -> impl Iterator<Item = NodeId> {
        let assignments = shards.map(|shard| &self.roster.assignments[shard.index()]);
        let staying =
            assignments.clone().filter(|it| it.since < self.roster.epoch).map(|it| it.holder);
        let previous = assignments.clone().flat_map(|it| it.previous_holders.iter().copied());
        let nodes = staying.clone().filter(preferred).chain(staying).chain(previous);
        let mut passed = self.silent();
        nodes.chain(assignments.map(|it| it.holder)).filter(move |node| {
            self.roster.readable.contains(node)
                && self.roster.addresses.contains(*node)
                && passed.insert(*node)
        })
    }

    /// The shard's last holder before this one, unless it is known to have failed.
    pub fn stand_in(&self, shard: Shard) -> Option<NodeId> {
        let node = *self.roster.assignments[shard.index()].previous_holders.last()?;
        let is_silent = self.asked.contains(&node) && !self.has_answered(node);
        let is_there = self.roster.readable.contains(&node) && self.roster.addresses.contains(node);
        (is_there && !is_silent).then_some(node)
    }

    /// By shard, the first source that has this stripe's primary sliver and is not `left_out`.
    pub fn best_sources(
        &self,
        number: StripeNumber,
        left_out: &BTreeSet<NodeId>,
    ) -> Vec<Option<&Source>> {
        let mut best = vec![None; self.roster.assignments.len()];
        for (_, source) in self.having(Axis::Primary, number, true) {
            if !left_out.contains(&source.node) {
                source
                    .holding
                    .shards
                    .iter()
                    .for_each(|shard| _ = best[shard.index()].get_or_insert(source));
            }
        }
        best
    }

    pub fn queried_in(&self) -> Duration {
        self.queried_in
    }

    /// Takes back the silent sources that can be reached again within `time_limit`, and gives up
    /// the rest.
    pub async fn recall(&self, me: &Node, time_limit: Duration) {
        let until = Instant::now() + time_limit;
        loop {
            let mut waiting = false;
            for source in &self.sources {
                let mut peer_health = source.peer_health.lock();
                match *peer_health {
                    PeerHealth::Silent if !source.contact.is_down(me) => {
                        *peer_health = PeerHealth::Sound
                    }
                    PeerHealth::Slow => *peer_health = PeerHealth::Sound,
                    PeerHealth::Silent if Instant::now() < until => waiting = true,
                    PeerHealth::Silent => *peer_health = PeerHealth::Failed,
                    PeerHealth::Sound | PeerHealth::Failed => {}
                }
            }
            if !waiting {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Takes out of `missing` all that some peer has, and says which peer. A shard's own previous
    /// holders come first, since any node can claim to have it.
    pub fn take_copies(&self, missing: &mut MissingSet) -> Vec<(Contact, MissingSet)> {
        self.take_copies_but(&BTreeSet::new(), missing)
    }

    pub fn take_copies_but(
        &self,
        left_out: &BTreeSet<NodeId>,
        missing: &mut MissingSet,
    ) -> Vec<(Contact, MissingSet)> {
        let (mut copies, sources) = (vec![], self.sources.iter());
        let wanted = ShardSet::from_iter(missing.shards());
        let is_of_use = |it: &&Source| it.holding.shards.iter().any(|&it| wanted.contains(it));
        let sources = sources.filter(is_of_use).filter(|it| !left_out.contains(&it.node));
        for is_its_own in [true, false] {
            for Source { contact, holding, node, .. } in sources.clone() {
                let held = |shard: Shard| &self.roster.assignments[shard.index()].previous_holders;
                let mut has = MissingSet::default();
                for &shard in
                    holding.shards.iter().filter(|&&it| held(it).contains(node) == is_its_own)
                {
                    for axis in Axis::BOTH {
                        has.add(
                            axis,
                            shard,
                            missing.take_all_but(axis, shard, holding.lacks(axis)),
                        );
                    }
                }
                copies.extend((!has.is_empty()).then(|| (contact.clone(), has)));
            }
        }
        copies
    }

    /// The sources that have a stripe's slivers of one axis, each with its place among all.
    pub fn having(
        &self,
        axis: Axis,
        number: StripeNumber,
        even_if_busy: bool,
    ) -> impl Iterator<Item = (usize, &Source)> {
        self.sources.iter().enumerate().filter(move |(_, source)| {
            (even_if_busy || source.role != Role::Leaving)
                && *source.peer_health.lock() == PeerHealth::Sound
                && !source.holding.lacks(axis).contains(number)
        })
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    pub fn peers(&self) -> usize {
        self.roster.addresses.nodes().len()
    }

    pub fn is_large(&self) -> bool {
        self.peers() >= MANY_NODES
    }

    pub fn healable_shards(&self) -> usize {
        self.roster.healable
    }

    /// Those of nodes that ought to have answered, and haven't. They may have anything.
    pub fn unknown_shards(&self) -> ShardSet {
        let is_unknown = |node| self.roster.readable.contains(&node) && !self.has_answered(node);
        let shards = (0..).map(Shard).zip(&self.roster.assignments);
        shards.filter(|(_, it)| it.nodes().any(is_unknown)).map(|(shard, _)| shard).collect()
    }

    /// The missing stripes that more than `survivable` shards are known to have lost, and of which
    /// there is nothing left to copy.
    pub fn lost(&self, mut missing: MissingSet, survivable: usize) -> Lost {
        let unknown = self.unknown_shards().len();
        let asked = self
            .previous_holders_of(missing.shards())
            .filter(|it| self.has_answered(*it) && !self.salvaging.contains(it))
            .collect();
        let copies = self.take_copies(&mut missing);
        let no_copy = copies.iter().fold(missing.stripes(), |rest, (_, has)| rest - has.stripes());
        let hopeless =
            self.losses(Axis::Primary).tiers(no_copy).split_off(&(survivable + unknown + 1));
        Lost {
            stripes: hopeless.into_values().fold(StripeSet::new(), |all, tier| all | tier),
            asked,
            returns: self.roster.returns,
        }
    }

    /// What a node that is full needn't fetch in this epoch. That is nothing while a change could
    /// finish without the nodes that can't write.
    pub fn excused(&self, code: Code, epoch: Epoch) -> Excused {
        if self.roster.epoch != epoch || self.roster.healable >= code.quorum().to_write() {
            return Excused::default();
        }
        let assignments = (0..).map(Shard).zip(&self.roster.assignments);
        let settled = assignments.filter(|(_, assignment)| assignment.previous_holders.is_empty());
        Excused { shards: settled.map(|(shard, _)| shard).collect(), stripes: self.safe(code) }
    }

    /// The stripes that the holders of n − f shards have, as if they had just been certified.
    pub fn safe(&self, code: Code) -> StripeSet {
        let (assignments, stripes) = (&self.roster.assignments, &self.stripes);
        let mut lacks = vec![None; assignments.len()];
        for Source { node, holding, .. } in &self.sources {
            for shard in &holding.shards {
                // Until it has reported, a new holder may drop its copy from an earlier tenure.
                let assignment = &assignments[shard.index()];
                let stays = assignment.is_ready() || assignment.previous_holders.is_empty();
                if assignment.holder == *node && stays && self.roster.readable.contains(node) {
                    lacks[shard.index()] = Some(&holding.lacks_primary | &holding.lacks_secondary);
                }
            }
        }
        let mut losses = Losses::default();
        for (shard, lacks) in (0..).map(Shard).zip(lacks) {
            losses.add(shard, lacks.unwrap_or_else(|| stripes.clone()));
        }
        let tiers = losses.tiers(stripes.clone());
        tiers.range(..=code.tolerance()).fold(StripeSet::new(), |all, it| all | it.1)
    }

    /// For each shard, the stripes whose sliver nobody has.
    pub fn losses(&self, axis: Axis) -> Losses {
        let mut lacks = vec![vec![]; self.roster.assignments.len()];
        for Source { holding, .. } in &self.sources {
            holding.shards.iter().for_each(|shard| lacks[shard.index()].push(holding.lacks(axis)));
        }
        let mut losses = Losses::default();
        for (shard, lacks) in (0..).map(Shard).zip(lacks) {
            losses.add(
                shard,
                lacks.into_iter().fold(self.stripes.clone(), |lost, lacks| lost & lacks),
            );
        }
        losses
    }
}

#[cfg(test)]
mod tests {

    use super::*;

    type Change = fn(&mut AvailabilityMap);

    const EPOCH: Epoch = Epoch(2);

    /// Four shards, of which one may fail. Every node is full, and node 0 lacks stripes 1 and 2.
    /// Node 1 lacks stripe 2 as well.
    fn availability() -> AvailabilityMap {
        let nodes = || (0..4).map(NodeId);
        let assignment = |holder| Assignment {
            holder,
            since: Epoch(1),
            contents: Contents::Lacking,
            reading: Default::default(),
            previous_holders: vec![],
        };
        let roster = Roster {
            epoch: EPOCH,
            assignments: nodes().map(assignment).collect(),
            healable: 0,
            addresses: Default::default(),
            readable: nodes().collect(),
            returns: 0,
            troubled: [].into(),
        };
        let mut availability =
            AvailabilityMap::new(Volume(0), [1, 2].map(StripeNumber).into(), roster);
        for (node, lacks) in nodes().zip([&[1, 2][..], &[2], &[], &[]]) {
            let holding = Holding {
                shards: vec![Shard(node.0 as u16)],
                lacks_primary: StripeSet::new(),
                lacks_secondary: lacks.iter().copied().map(StripeNumber).collect(),
                ..Holding::default()
            };
            let (peer_health, told) = (PeerHealth::Sound.into(), None.into());
            availability.sources.push(Source {
                contact: Contact::new(&availability.roster, node),
                holding,
                node,
                role: Role::Staying,
                is_released: false,
                peer_health,
                told,
            });
        }
        availability
    }

    fn excused_after(change: Change) -> Vec<u32> {
        let mut availability = availability();
        change(&mut availability);
        let Excused { shards, stripes } =
            availability.excused(Code::red_stuff(4, 1).unwrap(), EPOCH);
        stripes.into_iter().filter(|_| shards.contains(Shard(0))).map(|it| it.0 as u32).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn a_helper_that_may_have_forgotten_the_lost_shards_is_told_again() {
        let (availability, lost) = (availability(), Runs::from_iter([3]));
        let is_told_after = async |time| {
            sleep(time).await;
            availability.sources[0].news_of(&lost).iter().next().is_some()
        };
        assert!(is_told_after(Duration::ZERO).await);
        for _ in 0..8 {
            assert!(!is_told_after(IDLE_AFTER / 4).await);
        }
        assert!(is_told_after(IDLE_AFTER).await);
    }

    /// The query is stuck behind the calls of half a minute.
    #[tokio::test(start_paused = true)]
    async fn congestion_lengthens_no_wait_for_a_node_that_is_known_to_have_failed() {
        let (node, _) = crate::scrub::on_a_hard_disk(0).await;
        for nth in 0..8000 {
            // Nothing answers these, not even with a refusal.
            let peer = node.network.peer(&format!("no-port-{nth}"));
            host::spawn(async move { peer.call(&protocol::to_coordinator::GetStatus).await });
        }
        sleep(LOOK_EVERY).await;
        let waits = async |is_readable| {
            let mut availability = availability().for_pass(Epoch(0), true);
            availability.roster.readable.retain(|_| is_readable);
            availability.roster.addresses.insert(NodeId(1), "127.0.0.1:1");
            let query =
                availability.query_inventory(&node, [NodeId(1)].into(), HelperSchedule::AT_ONCE);
            timeout(2 * QUERY_LULL, query).await.ok().map(|()| availability.queried_in())
        };
        assert!(waits(false).await.is_some_and(|it| it <= HURRIED_LULL + LOOK_EVERY));
        assert_eq!(waits(true).await, None);
    }

    #[tokio::test]
    async fn a_pass_waits_out_no_silence_of_a_node_that_it_can_do_without() {
        let (node, _) = crate::scrub::on_a_hard_disk(0).await;
        let silent = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        tokio::time::pause();
        let waits = async |spare| {
            let mut availability = availability().for_pass(Epoch(0), true);
            availability
                .roster
                .assignments
                .iter_mut()
                .for_each(|it| it.contents = Contents::Complete);
            availability.answered = [0, 2, 3].map(NodeId).into();
            let address = silent.local_addr().unwrap().to_string();
            availability.roster.addresses.insert(NodeId(1), &address);
            availability.do_without(spare);
            availability.query_inventory(&node, [NodeId(1)].into(), HelperSchedule::AT_ONCE).await;
            availability.queried_in()
        };
        assert!(waits(1).await <= SPARE_LULL + LOOK_EVERY);
        assert!(waits(0).await > SPARE_LULL + LOOK_EVERY);
    }

    #[tokio::test]
    async fn a_shard_is_copied_from_its_previous_holder_whoever_else_claims_it() {
        let (mut availability, mut missing) = (availability(), MissingSet::default());
        for shard in [1, 2] {
            availability.roster.assignments[shard].previous_holders.push(NodeId(shard as u32));
            missing.add(Axis::Primary, Shard(shard as u16), [StripeNumber(1)].into());
        }
        availability.sources[1].holding.shards.push(Shard(2));
        let copies = availability.take_copies(&mut missing);
        let shards = Vec::from_iter(copies.iter().map(|(_, has)| Vec::from_iter(has.shards())));
        assert_eq!(shards, [[Shard(1)], [Shard(2)]]);
    }

    #[tokio::test]
    async fn a_shard_is_asked_of_its_holder_and_not_of_a_node_that_has_yet_to_delete_it() {
        let mut availability = availability();
        availability.sources.remove(0);
        let all = Holding { shards: (0..4).map(Shard).collect(), ..Holding::default() };
        availability.add_source(NodeId(0), all);
        availability.sort_sources();
        let asked = |left_out: &[u32]| {
            let left_out = left_out.iter().copied().map(NodeId).collect();
            let best = availability.best_sources(StripeNumber(1), &left_out);
            Vec::from_iter(best.iter().map(|it| it.unwrap().node.0))
        };
        assert_eq!([asked(&[]), asked(&[2])], [[0, 1, 2, 3], [0, 1, 0, 3]]);
    }

    #[tokio::test]
    async fn a_dead_successors_shards_keep_no_other_from_going_round_its_leaver() {
        let mut availability = availability();
        availability.roster.assignments[..2].iter_mut().for_each(|it| it.since = EPOCH);
        assert_eq!(availability.shards_moving(), 2);
        availability.roster.readable.remove(&NodeId(1));
        assert_eq!(availability.shards_moving(), 1);
    }

    #[tokio::test]
    async fn a_full_node_is_excused_only_what_a_quorum_of_this_epoch_surely_has() {
        assert_eq!(excused_after(|_| ()), [1]);
        let none: [(&str, Change); 7] = [
            ("a holder is silent", |availability| drop(availability.sources.pop())),
            ("a holder is unreadable", |availability| _ = availability.roster.readable.pop_last()),
            ("a copy is not the holder's", |availability| availability.sources[3].node = NodeId(2)),
            ("a new holder hasn't reported", |availability| {
                availability.roster.assignments[3].previous_holders.push(NodeId(9))
            }),
            ("its own previous holder would be released", |availability| {
                availability.roster.assignments[0].previous_holders.push(NodeId(9))
            }),
            ("the holders are another epoch's", |availability| {
                availability.roster.epoch = Epoch(1)
            }),
            ("the change can finish without it", |availability| availability.roster.healable = 3),
        ];
        for (why, change) in none {
            assert_eq!(excused_after(change), [0; 0], "{why}");
        }
    }
}
