//! What a drill will do, as a pure function of its seed.
//!
//! A drill is a few rounds, each around one change. Its faults stay within f as the design counts
//! it: for each committee, every member that fails in any way, however briefly, from that
//! committee's switch until the next change has finished.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use rand::{
    RngExt,
    seq::{IndexedRandom, SliceRandom},
};
use testkit::fault::{Kind, Role};

use crate::{Dice, dice};

pub const DEAD_AFTER: Duration = Duration::from_secs(2);
pub const COORDINATORS: usize = 2;
/// The last is kept for [`Kind::Stale`], which outlasts a round.
pub const GATEWAYS: usize = 3;
const ROUNDS: usize = 3;
const FAULTS_IN_A_STAGE: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Calm,
    Switch,
    Heal,
    Release,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Shape {
    pub nodes: usize,
    pub shards: usize,
    pub tolerate: usize,
    /// The shards in a column of the grid, or `None` for Red Stuff.
    pub column: Option<u16>,
}

const SHAPES: [Shape; 6] = [
    Shape { nodes: 20, shards: 1000, tolerate: 100, column: Some(5) },
    Shape { nodes: 7, shards: 7, tolerate: 2, column: None },
    Shape { nodes: 10, shards: 100, tolerate: 30, column: Some(5) },
    Shape { nodes: 12, shards: 60, tolerate: 10, column: Some(5) },
    Shape { nodes: 16, shards: 256, tolerate: 64, column: Some(8) },
    Shape { nodes: 14, shards: 10, tolerate: 3, column: Some(2) },
];

impl Shape {
    /// The most shards that a node holds, so long as there are at least `nodes` sound ones.
    pub fn share(self) -> usize {
        self.shards.div_ceil(self.nodes)
    }

    pub fn nodes_can_fail(self) -> usize {
        self.tolerate / self.share()
    }
}

/// A process: the how-manyth of its role to be started.
pub type Target = (Role, usize);

#[derive(Clone, Debug, PartialEq)]
pub struct PlannedFault {
    pub stage: Stage,
    /// From the start of the stage.
    pub delay: Duration,
    /// For [`Kind::BadLink`] it is the node that a gateway can't reach, since that counts against f.
    pub target: Target,
    pub kind: Kind,
    /// `None` is for good, or for a node that is still of some use, until the next round has ended.
    pub lasts: Option<Duration>,
    /// For the details: which bits, which peers, how far off.
    pub dice: Dice,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Round {
    pub joining: Range<usize>,
    /// Those that the operator retires. None has a lasting fault.
    pub leaving: Vec<usize>,
    /// Those that an earlier round disabled for good. The cluster must replace them unasked.
    pub disabled: Vec<usize>,
    /// Mid-change the leavers are recalled and the change superseded, so their slices come back.
    pub reversed: bool,
    pub planned_faults: Vec<PlannedFault>,
}

#[derive(Debug, PartialEq)]
pub struct Schedule {
    pub shape: Shape,
    pub rounds: Vec<Round>,
}

impl Schedule {
    pub fn new(seed: u64, kinds: &[Kind]) -> Schedule {
        // The codes alternate from shape to shape, and for each shape from one turn to the next.
        let (turn, place) = (seed / SHAPES.len() as u64, seed % SHAPES.len() as u64);
        let mut shape = SHAPES[place as usize];
        shape.column.take_if(|_| (turn + place) % 2 == 0);
        let mut dice = dice(seed, "schedule", 0);
        let mut drafter = Drafter {
            shape,
            kinds,
            unforgiving: dice.random_bool(0.4),
            dice,
            started: shape.nodes,
            members: (0..shape.nodes).collect(),
            failed: BTreeSet::new(),
            rotten: BTreeSet::new(),
            ruined: BTreeSet::new(),
            ailing: BTreeSet::new(),
        };
        let mut rounds: Vec<_> = (0..ROUNDS).map(|_| drafter.round()).collect();
        if kinds.contains(&Kind::Stale) && drafter.dice.random() {
            let target = (Role::Gateway, GATEWAYS - 1);
            let stale = drafter.planned(Stage::Calm, target, Kind::Stale);
            // A gateway's session closes after six times dead-after.
            rounds[drafter.dice.random_range(0..2)]
                .planned_faults
                .push(PlannedFault { lasts: Some(7 * DEAD_AFTER), ..stale });
        }
        let steady = rounds.iter_mut().filter(|round| !round.reversed).collect::<Vec<_>>();
        if kinds.contains(&Kind::Split) && !steady.is_empty() && drafter.dice.random() {
            let at = drafter.dice.random_range(0..steady.len());
            steady.into_iter().nth(at).expect("in range").planned_faults.extend(drafter.split());
        }
        // One more change, with spares for the nodes whose faults last.
        let disabled = drafter.ruined_members();
        let spares = disabled.len() + drafter.ailing.len();
        if spares > 0 {
            let joining = drafter.started..drafter.started + spares;
            rounds.push(Round { joining, disabled, ..Round::default() });
        }
        Schedule { shape, rounds }
    }
}

struct Drafter<'a> {
    shape: Shape,
    kinds: &'a [Kind],
    /// Whether some faults are left in place for good.
    unforgiving: bool,
    dice: Dice,
    started: usize,
    /// The committee, and those of it that have failed since its switch.
    members: BTreeSet<usize>,
    failed: BTreeSet<usize>,
    /// Rot lies unnoticed, so these count as failed in every committee that they are in.
    rotten: BTreeSet<usize>,
    /// Those with a fault for good.
    ruined: BTreeSet<Target>,
    /// The nodes with a fault that lasts through the next round.
    ailing: BTreeSet<usize>,
}

impl Drafter<'_> {
    fn round(&mut self) -> Round {
        let (leaving, disabled) = (self.leavers(), self.ruined_members());
        let ailing = std::mem::take(&mut self.ailing);
        let reversed = disabled.is_empty() && ailing.is_empty() && self.dice.random_bool(0.2);
        let first_joiner = self.started;
        let stays = |node: &usize| reversed || !leaving.contains(node) && !disabled.contains(node);
        let mut next: BTreeSet<_> = self.members.iter().copied().filter(stays).collect();
        next.insert(first_joiner);
        let mut next_failed = &next & &(&self.rotten | &ailing);

        let mut planned_faults = vec![];
        for stage in [Stage::Calm, Stage::Switch, Stage::Heal, Stage::Release] {
            let mut hit = vec![];
            for _ in 0..FAULTS_IN_A_STAGE + usize::from(stage == Stage::Heal) {
                // By then the leavers have been unplugged.
                let nodes =
                    if stage == Stage::Release { next.clone() } else { &next | &self.members };
                let within_f = |node: &usize| {
                    [(&self.members, &self.failed), (&next, &next_failed)].iter().all(
                        |(all, failed)| {
                            !all.contains(node)
                                || failed.contains(node)
                                || failed.len() < self.shape.nodes_can_fail()
                        },
                    )
                };
                let nodes: Vec<_> = nodes
                    .into_iter()
                    .filter(within_f)
                    .filter(|it| !ailing.contains(it) && !self.ailing.contains(it))
                    .collect();
                let moving = |node| node == first_joiner || leaving.contains(&node);
                let Some(mut planned) = self.aim(stage, &nodes, moving, &hit) else { continue };
                if self.unforgiving
                    && !reversed
                    && self.can_last(&planned)
                    && self.dice.random_bool(0.25)
                {
                    planned.lasts = None;
                    match planned.target {
                        (Role::Node, node) if !planned.kind.disables() => self.ailing.insert(node),
                        target => self.ruined.insert(target),
                    };
                }
                if let (Role::Node, node) = planned.target {
                    self.failed.extend(self.members.get(&node));
                    next_failed.extend(next.get(&node));
                    self.rotten.extend((planned.kind == Kind::Rot).then_some(node));
                }
                hit.push(planned.target);
                planned_faults.push(planned);
            }
        }

        // A node that is down at the switch gets no shards. Enough must join that the others'
        // shares don't grow, or fewer of them could fail within f.
        let is_sound = |node: &&usize| {
            ![&self.failed, &next_failed].iter().any(|it| it.contains(node))
                && !leaving.contains(node)
        };
        self.started += 1 + self.shape.nodes.saturating_sub(next.iter().filter(is_sound).count());
        next.extend(first_joiner..self.started);
        (self.members, self.failed) = (next, next_failed);
        Round { joining: first_joiner..self.started, leaving, disabled, reversed, planned_faults }
    }

    /// A few nodes or, at times, so many that nothing could be read if they left with their data.
    fn leavers(&mut self) -> Vec<usize> {
        let few = self.shape.nodes_can_fail();
        let count =
            if self.dice.random_bool(0.2) { 2 * few + 1 } else { self.dice.random_range(1..=few) };
        let disabled = self.ruined_members();
        let is_well = |node: &&usize| !disabled.contains(node) && !self.ailing.contains(node);
        let mut others: Vec<_> = self.members.iter().filter(is_well).copied().collect();
        others.shuffle(&mut self.dice);
        if self.dice.random() {
            others.sort_by_key(|node| !self.failed.contains(node));
        }
        others.truncate(count.saturating_sub(disabled.len()));
        others
    }

    fn ruined_members(&self) -> Vec<usize> {
        self.members
            .iter()
            .copied()
            .filter(|&node| self.ruined.contains(&(Role::Node, node)))
            .collect()
    }

    /// Favours the nodes that are `moving`, since a change depends most on them.
    fn aim(
        &mut self,
        stage: Stage,
        nodes: &[usize],
        moving: impl Fn(usize) -> bool,
        hit: &[Target],
    ) -> Option<PlannedFault> {
        let nodes = nodes.iter().map(|&node| (Role::Node, node));
        let coordinators = (0..COORDINATORS).map(|at| (Role::Coordinator, at));
        let gateways = (0..GATEWAYS - 1).map(|at| (Role::Gateway, at));
        let targets = nodes.chain(coordinators).chain(gateways);
        let targets: Vec<_> =
            targets.filter(|it| !hit.contains(it) && !self.ruined.contains(it)).collect();
        let weight = |&(role, at): &Target| match role {
            Role::Node if moving(at) => 12,
            Role::Node => 4,
            Role::Coordinator | Role::Gateway => 1,
        };
        let target = *targets.choose_weighted(&mut self.dice, weight).ok()?;
        let suits = |kind: &&Kind| match kind {
            // Gateways share one address.
            Kind::Partition | Kind::OneWay => target.0 != Role::Gateway,
            Kind::BadLink => target.0 == Role::Node,
            Kind::Stale | Kind::Split => false,
            kind => kind.suits(target.0),
        };
        let kinds: Vec<_> = self.kinds.iter().filter(suits).collect();
        let kind = **kinds.choose(&mut self.dice)?;
        Some(self.planned(stage, target, kind))
    }

    /// Cuts every coordinator off at once, after a switch, for long enough that nodes seem dead.
    fn split(&mut self) -> Vec<PlannedFault> {
        let stage = if self.dice.random() { Stage::Heal } else { Stage::Release };
        let lasts = Some(DEAD_AFTER.mul_f64(self.dice.random_range(1.5..4.0)));
        let planned =
            PlannedFault { lasts, ..self.planned(stage, (Role::Coordinator, 0), Kind::Split) };
        (0..COORDINATORS)
            .map(|at| PlannedFault { target: (Role::Coordinator, at), ..planned.clone() })
            .collect()
    }

    fn planned(&mut self, stage: Stage, target: Target, kind: Kind) -> PlannedFault {
        let (latest, longest) = match stage {
            Stage::Calm | Stage::Heal => (1000, 3500),
            Stage::Switch => (40, 3500),
            Stage::Release => (40, 1500),
        };
        let delay = Duration::from_millis(self.dice.random_range(0..latest));
        let lasts = Duration::from_millis(match kind {
            Kind::Restart | Kind::Rot => 0,
            Kind::Wipe | Kind::Rollback => self.dice.random_range(0..500),
            _ => self.dice.random_range(200..longest),
        });
        let dice = dice(self.dice.random(), "blow", 0);
        PlannedFault { stage, delay, target, kind, lasts: Some(lasts), dice }
    }

    /// The first coordinator and gateway always come back. So do frozen gateways, since an editor
    /// who waits on one would learn nothing.
    fn can_last(&self, planned: &PlannedFault) -> bool {
        match (planned.target, planned.kind) {
            (_, Kind::Restart | Kind::Rot | Kind::Wipe | Kind::Rollback) => false,
            ((Role::Node, _), _) => true,
            ((_, 0), _) | ((Role::Gateway, _), Kind::Freeze) => false,
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::ValueEnum;

    use super::*;

    fn schedule(seed: u64) -> Schedule {
        Schedule::new(seed, Kind::value_variants())
    }

    #[test]
    fn no_committee_loses_more_than_f() {
        for seed in 0..2000 {
            let Schedule { shape, rounds } = schedule(seed);
            let mut members: BTreeSet<_> = (0..shape.nodes).collect();
            // Committee `at` is exposed in the round that makes it and in the one that ends it.
            for at in 0..=rounds.len() {
                let planned_faults =
                    rounds.iter().enumerate().take(at + 1).flat_map(|(number, round)| {
                        let lingers = move |planned: &PlannedFault| {
                            let lasts = planned.kind.disables() || number + 2 >= at;
                            planned.lasts.is_none() && lasts || planned.kind == Kind::Rot
                        };
                        round
                            .planned_faults
                            .iter()
                            .filter(move |planned| number + 1 >= at || lingers(planned))
                    });
                let failed: BTreeSet<_> = planned_faults
                    .filter(|it| it.target.0 == Role::Node)
                    .map(|it| it.target.1)
                    .collect();
                let shards = (&failed & &members).len() * shape.share();
                assert!(shards <= shape.tolerate, "seed {seed}, committee {at}");
                assert!(members.len() >= shape.nodes, "seed {seed}, committee {at}");
                if let Some(round) = rounds.get(at) {
                    members.retain(|node| round.reversed || !round.leaving.contains(node));
                    members.retain(|node| !round.disabled.contains(node));
                    members.extend(round.joining.clone());
                }
            }
        }
    }

    #[test]
    fn a_hundred_seeds_bring_every_fault_at_every_stage() {
        let planned_faults =
            |seed| schedule(seed).rounds.into_iter().flat_map(|round| round.planned_faults);
        assert!(
            (0..100)
                .all(|seed| planned_faults(seed).count() >= 20 && schedule(seed) == schedule(seed))
        );
        let met: BTreeSet<_> =
            (0..100).flat_map(planned_faults).map(|it| (it.kind, it.stage)).collect();
        // A split comes at two stages only, and a stale gateway at one.
        assert_eq!(met.len(), 4 * (Kind::value_variants().len() - 2) + 2 + 1);
    }

    /// `six_drills_keep_every_promise` runs these.
    #[test]
    fn the_first_six_seeds_bring_every_fault() {
        let rounds = || (1..=6).flat_map(|seed| schedule(seed).rounds);
        let met: BTreeSet<_> =
            rounds().flat_map(|round| round.planned_faults).map(|it| it.kind).collect();
        assert_eq!(Vec::from_iter(met), Kind::value_variants());
        assert!(rounds().any(|round| !round.disabled.is_empty()));
    }
}
