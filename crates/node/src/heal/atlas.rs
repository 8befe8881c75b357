//! Which peers have what, of the stripes that a pass is about.

use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use protocol::{
    Axis, Losses, NodeId, Shard, ShardSet, StripeSet, Volume,
    to_coordinator::Roster,
    to_node::{Holding, Survey},
};
use tokio::time::timeout;
use wire::Peer;

use super::{rota::Rota, wants::Wants};
use crate::Node;

/// A survey is answered from memory, so when none has come in for this long the rest won't.
const SURVEY_LULL: Duration = Duration::from_secs(4);

pub struct Atlas {
    survey: Survey,
    roster: Roster,
    asked: BTreeSet<NodeId>,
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
    failed: AtomicBool,
    told: AtomicBool,
}

impl Source {
    /// What to tell it is lost. It remembers, and the set is most of a call, so only once.
    pub fn news_of(&self, lost: &ShardSet) -> ShardSet {
        if self.told.swap(true, Relaxed) { ShardSet::default() } else { lost.clone() }
    }

    /// Leaves it out for the rest of the pass.
    pub fn give_up(&self) {
        self.failed.store(true, Relaxed);
    }
}

impl Atlas {
    pub fn new(volume: Volume, stripes: StripeSet, roster: Roster) -> Atlas {
        Atlas {
            survey: Survey { volume, stripes },
            roster,
            asked: BTreeSet::new(),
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

    /// Asks those of these nodes that haven't been asked. One that gives no answer has nothing.
    pub async fn survey(&mut self, me: &Node, nodes: BTreeSet<NodeId>, rota: Rota) {
        let survey = &self.survey;
        let mut answers = FuturesUnordered::new();
        for node in nodes.into_iter().filter(|&node| self.asked.insert(node)) {
            let Some(address) = self.roster.addresses.get(&node) else { continue };
            let peer = me.network.peer(address);
            answers.push(async move {
                let answer = me.couriers.surveys.ask(node, &peer, rota, survey.clone()).await;
                (node, answer.map(|(holdings, _)| holdings), peer)
            });
        }
        while let Ok(Some((node, answer, peer))) = timeout(SURVEY_LULL, answers.next()).await {
            for holding in answer.unwrap_or_default() {
                let seats = holding.shards.iter().map(|shard| self.roster.seats.get(shard.index()));
                let Some(seats) = seats.collect::<Option<Vec<_>>>() else { continue };
                let handing_over = seats.iter().all(|seat| {
                    seat.holder != node
                        && !seat.ready
                        && self.roster.addresses.contains_key(&seat.holder)
                });
                let (peer, failed, told) = (peer.clone(), false.into(), false.into());
                self.sources.push(Source { peer, holding, node, handing_over, failed, told });
            }
        }
        self.sources.sort_by_key(|source| (source.handing_over, source.node));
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
                && !source.failed.load(Relaxed)
                && !source.holding.lacks(axis).contains(number)
        })
    }

    pub fn source(&self, place: usize) -> &Source {
        &self.sources[place]
    }

    pub fn peers(&self) -> usize {
        self.roster.addresses.len()
    }

    pub fn healable_shards(&self) -> usize {
        self.roster.healable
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
