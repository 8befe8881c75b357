//! Which peers have what, of the stripes that a pass is about.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use protocol::{
    Axis, Code, Epoch, Losses, NodeId, Runs, Shard, StripeSet, Volume,
    to_coordinator::Roster,
    to_node::{Holding, Survey},
};
use tokio::time::{Instant, sleep, timeout};
use wire::Peer;

use super::{
    findings::{Excused, Lost},
    wants::Wants,
};
use crate::{Node, rota::Rota};

/// A survey is answered from memory, so when none has come in for this long the rest won't.
const SURVEY_LULL: Duration = Duration::from_secs(4);

/// How often a wait looks whether it has reason to go on.
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct Atlas {
    survey: Survey,
    roster: Roster,
    answered: BTreeSet<NodeId>,
    surveyed_in: Duration,
    /// In the order in which they are asked for help, which is the same for every rebuilder.
    sources: Vec<Source>,
}

/// Shards of one peer that lack the same stripes.
pub struct Source {
    pub peer: Peer,
    pub holding: Holding,
    pub node: NodeId,
    /// The node's repair rate is being spent on handing these shards over.
    handing_over: bool,
    repute: Mutex<Repute>,
    told: AtomicBool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Repute {
    Sound,
    /// It is left out until it is [recalled](Atlas::recall).
    Silent,
    /// It is left out for the rest of the pass.
    Failed,
}

impl Source {
    /// What to tell it is lost. It remembers, and the list is half of a call, so only once.
    pub fn news_of(&self, lost: &Runs) -> Runs {
        if self.told.swap(true, Relaxed) { Runs::default() } else { lost.clone() }
    }

    pub fn leave_out(&self, why: Repute) {
        *self.repute.lock() = why;
        self.told.store(false, Relaxed);
    }
}

impl Atlas {
    pub fn new(volume: Volume, stripes: StripeSet, roster: Roster) -> Atlas {
        Atlas {
            survey: Survey { volume, stripes },
            roster,
            answered: BTreeSet::new(),
            surveyed_in: Duration::ZERO,
            sources: vec![],
        }
    }

    pub fn keepers_of(&self, shards: impl Iterator<Item = Shard>) -> impl Iterator<Item = NodeId> {
        let seats = shards.filter_map(|shard| self.roster.seats.get(shard.index()));
        seats.flat_map(|seat| seat.keepers.iter().copied())
    }

    pub fn everyone(&self) -> BTreeSet<NodeId> {
        self.roster.addresses.keys().copied().collect()
    }

    /// Asks those of these nodes that haven't answered yet. One that gives no answer has nothing.
    pub async fn survey(&mut self, me: &Node, nodes: BTreeSet<NodeId>, rota: Rota) {
        let (survey, began) = (&self.survey, Instant::now());
        let mut answers = FuturesUnordered::new();
        for node in &nodes - &self.answered {
            let Some(address) = self.roster.addresses.get(&node) else { continue };
            let peer = me.network.peer(address);
            answers.push(async move {
                let answer = me.healing.surveys.ask(node, &peer, rota, survey.clone()).await;
                (node, answer.map(|(holdings, _)| holdings), peer)
            });
        }
        let mut last = began;
        while !answers.is_empty() && last.elapsed() < SURVEY_LULL + me.network.slack() {
            let Ok(Some((node, Ok(holdings), peer))) = timeout(LOOK_EVERY, answers.next()).await
            else {
                continue;
            };
            last = Instant::now();
            self.answered.insert(node);
            for holding in holdings {
                let seats = holding.shards.iter().map(|shard| self.roster.seats.get(shard.index()));
                let Some(seats) = seats.collect::<Option<Vec<_>>>() else { continue };
                let handing_over = seats.iter().all(|seat| {
                    seat.holder != node
                        && !seat.is_ready()
                        && self.roster.addresses.contains_key(&seat.holder)
                });
                let (peer, repute, told) = (peer.clone(), Repute::Sound.into(), false.into());
                self.sources.push(Source { peer, holding, node, handing_over, repute, told });
            }
        }
        self.sources.sort_by_key(|source| (source.handing_over, source.node));
        self.surveyed_in += began.elapsed();
    }

    /// The nodes that can be reached now, whatever became of earlier calls.
    pub fn reachable(&self, me: &Node) -> BTreeSet<NodeId> {
        let addresses = self.roster.addresses.iter();
        addresses.filter(|(_, at)| !me.network.peer(at).is_down()).map(|(&node, _)| node).collect()
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answered.contains(&node)
    }

    pub fn surveyed_in(&self) -> Duration {
        self.surveyed_in
    }

    /// Takes back the silent sources that can be reached again within `patience`, and gives up
    /// the rest.
    pub async fn recall(&self, patience: Duration) {
        let until = Instant::now() + patience;
        loop {
            let mut waiting = false;
            for source in &self.sources {
                let mut repute = source.repute.lock();
                match *repute {
                    Repute::Silent if !source.peer.is_down() => *repute = Repute::Sound,
                    Repute::Silent if Instant::now() < until => waiting = true,
                    Repute::Silent => *repute = Repute::Failed,
                    Repute::Sound | Repute::Failed => {}
                }
            }
            if !waiting {
                return;
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Takes out of `wants` all that some peer has, and says which peer.
    pub fn take_copies(&self, wants: &mut Wants) -> Vec<(Peer, Wants)> {
        let mut copies = vec![];
        for Source { peer, holding, .. } in &self.sources {
            let mut has = Wants::default();
            for &shard in &holding.shards {
                for axis in Axis::BOTH {
                    has.add(axis, shard, wants.take_all_but(axis, shard, holding.lacks(axis)));
                }
            }
            copies.extend((!has.is_empty()).then(|| (peer.clone(), has)));
        }
        copies
    }

    /// The sources that have a stripe's slivers of one axis, each with its place among all.
    pub fn having(
        &self,
        axis: Axis,
        number: u32,
        even_if_busy: bool,
    ) -> impl Iterator<Item = (usize, &Source)> {
        self.sources.iter().enumerate().filter(move |(_, source)| {
            (even_if_busy || !source.handing_over)
                && *source.repute.lock() == Repute::Sound
                && !source.holding.lacks(axis).contains(number)
        })
    }

    pub fn sources(&self) -> &[Source] {
        &self.sources
    }

    pub fn peers(&self) -> usize {
        self.roster.addresses.len()
    }

    pub fn healable_shards(&self) -> usize {
        self.roster.healable
    }

    /// The wanted stripes that more than `survivable` shards have lost, and of which there is
    /// nothing left to copy. A node that ought to have answered, and hasn't, may have anything.
    pub fn lost(&self, mut wants: Wants, survivable: usize) -> Lost {
        let is_unknown = |node| self.roster.readable.contains(&node) && !self.has_answered(node);
        let unknown = self.roster.seats.iter().filter(|seat| seat.nodes().any(is_unknown)).count();
        let asked = self.keepers_of(wants.shards()).filter(|&it| self.has_answered(it)).collect();
        let copies = self.take_copies(&mut wants);
        let no_copy = copies.iter().fold(wants.stripes(), |rest, (_, has)| rest - has.stripes());
        let hopeless =
            self.losses(Axis::Primary).tiers(no_copy).split_off(&(survivable + unknown + 1));
        Lost {
            stripes: hopeless.into_values().fold(StripeSet::new(), |all, tier| all | tier),
            asked,
        }
    }

    /// What a node that is full needn't fetch in this epoch. That is nothing while a change could
    /// finish without the nodes that can't write.
    pub fn excused(&self, code: Code, epoch: Epoch) -> Excused {
        if self.roster.epoch != epoch || self.roster.healable >= code.columns() {
            return Excused::default();
        }
        let (seats, stripes) = (&self.roster.seats, &self.survey.stripes);
        let mut lacks = vec![None; seats.len()];
        for Source { node, holding, .. } in &self.sources {
            for shard in &holding.shards {
                // Until it has reported, a new holder may drop its copy from an earlier tenure.
                let seat = &seats[shard.index()];
                let stays = seat.is_ready() || seat.keepers.is_empty();
                if seat.holder == *node && stays && self.roster.readable.contains(node) {
                    lacks[shard.index()] = Some(&holding.lacks_primary | &holding.lacks_secondary);
                }
            }
        }
        let mut losses = Losses::default();
        for (shard, lacks) in (0..).map(Shard).zip(lacks) {
            losses.add(shard, lacks.unwrap_or_else(|| stripes.clone()));
        }
        let tiers = losses.tiers(stripes.clone());
        let settled = (0..).map(Shard).zip(seats).filter(|(_, seat)| seat.keepers.is_empty());
        Excused {
            shards: settled.map(|(shard, _)| shard).collect(),
            stripes: tiers.range(..=code.tolerance()).fold(StripeSet::new(), |all, it| all | it.1),
        }
    }

    /// For each shard, the stripes whose sliver nobody has.
    pub fn losses(&self, axis: Axis) -> Losses {
        let mut lacks = vec![vec![]; self.roster.seats.len()];
        for Source { holding, .. } in &self.sources {
            holding.shards.iter().for_each(|shard| lacks[shard.index()].push(holding.lacks(axis)));
        }
        let mut losses = Losses::default();
        for (shard, lacks) in (0..).map(Shard).zip(lacks) {
            losses.add(
                shard,
                lacks.into_iter().fold(self.survey.stripes.clone(), |lost, lacks| lost & lacks),
            );
        }
        losses
    }
}

#[cfg(test)]
mod tests {
    use protocol::{
        Secret,
        fleet::{Contents, Seat},
    };
    use wire::Network;

    use super::*;

    type Change = fn(&mut Atlas);

    const EPOCH: Epoch = Epoch(2);

    /// Four shards, of which one may fail. Every node is full, and node 0 lacks stripes 1 and 2.
    /// Node 1 lacks stripe 2 as well.
    fn atlas() -> Atlas {
        let nodes = || (0..4).map(NodeId);
        let seat =
            |holder| Seat { holder, since: Epoch(1), contents: Contents::Lacking, keepers: vec![] };
        let roster = Roster {
            epoch: EPOCH,
            seats: nodes().map(seat).collect(),
            healable: 0,
            addresses: [].into(),
            readable: nodes().collect(),
        };
        let mut atlas = Atlas::new(Volume(0), [1, 2].into(), roster);
        let network = Network::new(&Secret([1; 32]).into());
        for (node, lacks) in nodes().zip([&[1, 2][..], &[2], &[], &[]]) {
            let holding = Holding {
                shards: vec![Shard(node.0 as u16)],
                lacks_primary: StripeSet::new(),
                lacks_secondary: lacks.iter().collect(),
            };
            let (peer, repute, told) =
                (network.peer("nowhere"), Repute::Sound.into(), false.into());
            atlas.sources.push(Source { peer, holding, node, handing_over: false, repute, told });
        }
        atlas
    }

    fn excused_after(change: Change) -> Vec<u32> {
        let mut atlas = atlas();
        change(&mut atlas);
        let Excused { shards, stripes } = atlas.excused(Code::new(4, 1).unwrap(), EPOCH);
        stripes.into_iter().filter(|_| shards.contains(Shard(0))).collect()
    }

    #[tokio::test]
    async fn a_full_node_is_excused_only_what_a_quorum_of_this_epoch_surely_has() {
        assert_eq!(excused_after(|_| ()), [1]);
        let none: [(&str, Change); 7] = [
            ("a holder is silent", |atlas| drop(atlas.sources.pop())),
            ("a holder is unreadable", |atlas| _ = atlas.roster.readable.pop_last()),
            ("a copy is not the holder's", |atlas| atlas.sources[3].node = NodeId(2)),
            ("a new holder hasn't reported", |atlas| atlas.roster.seats[3].keepers.push(NodeId(9))),
            ("its own keeper would be released", |atlas| {
                atlas.roster.seats[0].keepers.push(NodeId(9))
            }),
            ("the holders are another epoch's", |atlas| atlas.roster.epoch = Epoch(1)),
            ("the change can finish without it", |atlas| atlas.roster.healable = 3),
        ];
        for (why, change) in none {
            assert_eq!(excused_after(change), [0; 0], "{why}");
        }
    }
}
