//! Asking nodes which slivers of a volume they lack. They answer from their indexes, unless told
//! to read.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::ready,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use protocol::{
    Axis, NodeId, Shard, StripeSet, Volume,
    fleet::{Assignment, Fault, Fleet},
    to_node::{Audit, Check, Holding, InventoryQuery},
};
use tokio::{sync::Semaphore, time::timeout};
use wire::Peer;

use crate::Client;

/// An upload may be waiting.
pub const AUDIT_WITHIN: Duration = Duration::from_secs(5);

/// Stripes, so that little is left to read when the time is up.
const READ_AT_ONCE: usize = 64;

/// How long an audit goes on.
#[derive(Clone, Copy, PartialEq)]
pub enum Until {
    AllHaveAnswered,
    /// Or until so many shards have every stripe. Within f, a frozen node then isn't waited for.
    Whole(usize),
}

/// Which copy of a blob some stripes are.
#[derive(Clone, Copy, PartialEq)]
pub enum Age {
    /// An upload's. No rebuild has come since the nodes acknowledged its roots.
    Fresh,
    Stored,
    /// A stored one that would take the place of an editor's bytes. Only what the nodes read now counts,
    /// since their indexes know nothing of rot.
    Rival,
}

/// What the nodes have said of some stripes of one volume.
pub struct Holdings {
    stripes: StripeSet,
    answers: BTreeMap<NodeId, Vec<Holding>>,
    /// Shards whose holder, or one of whose previous holders, has the primary of every stripe.
    whole: BTreeSet<Shard>,
}

impl Holdings {
    /// How many shards have all the stripes. If those are enough, none need be judged alone.
    pub fn whole(&self) -> usize {
        self.whole.len()
    }

    fn add(&mut self, assignments: &[Assignment], node: NodeId, answer: Vec<Holding>) {
        let sits_at = |shard: &&Shard| {
            assignments
                .get(shard.index())
                .is_some_and(|assignment| assignment.nodes().any(|it| it == node))
        };
        let whole = answer.iter().filter(|holding| holding.lacks_primary.is_empty());
        self.whole.extend(whole.flat_map(|holding| &holding.shards).filter(sits_at));
        self.answers.insert(node, answer);
    }

    /// They may have everything again once their disks work.
    pub fn failing_reads(&self) -> impl Iterator<Item = NodeId> {
        let failing = self.answers.iter().filter(|(_, said)| said.iter().any(|it| it.reads_fail));
        failing.map(|(&node, _)| node)
    }

    pub fn has_answered(&self, node: NodeId) -> bool {
        self.answers.contains_key(&node)
    }

    /// Those of the stripes whose sliver a node lacks, or `None` if it has not said.
    pub fn lacks(&self, node: NodeId, shard: Shard, axis: Axis) -> Option<&StripeSet> {
        let holding = self.answers.get(&node)?.iter().find(|it| it.shards.contains(&shard));
        Some(holding.map_or(&self.stripes, |holding| holding.lacks(axis)))
    }
}

/// Places for the calls that have a node read. It finishes one that nobody waits for any longer, so
/// each keeps its place until it is answered. Or they would fill the link that downloads use.
#[derive(Default)]
pub struct ReadBacks(Mutex<BTreeMap<NodeId, Arc<Semaphore>>>);

impl ReadBacks {
    const PLACES: usize = 8;

    /// What a node has read and found sound.
    async fn ask(
        &self,
        peer: &Peer,
        node: NodeId,
        volume: Volume,
        stripes: &StripeSet,
    ) -> Option<Vec<Holding>> {
        let new = || Arc::new(Semaphore::new(Self::PLACES));
        let places = self.0.lock().entry(node).or_insert_with(new).clone();
        let mut sound = BTreeMap::<Shard, StripeSet>::new();
        for page in Vec::from_iter(stripes.iter()).chunks(READ_AT_ONCE) {
            let page = StripeSet::from_iter(page.iter().copied());
            let stripes = vec![(volume, page.clone())];
            let (peer, place) = (peer.clone(), places.clone().acquire_owned().await.ok()?);
            let check = async move {
                let _place = place;
                peer.call(&Check { node, stripes, read: true, since: None }).await
            };
            for it in host::spawn(check).await.ok()?.ok()? {
                *sound.entry(it.slice.shard).or_default() |= &(&page - &it.no_primary);
            }
        }
        let holding = |(shard, sound): (Shard, StripeSet)| Holding {
            shards: vec![shard],
            lacks_primary: stripes - &sound,
            ..Holding::default()
        };
        Some(sound.into_iter().map(holding).collect())
    }
}

impl Client {
    /// What each of these nodes has, of those that answer in time. One whose reads fail has
    /// nothing, and one that can't tell whose slivers it has is silent.
    pub(crate) async fn audit(
        &self,
        fleet: &Fleet,
        nodes: BTreeSet<NodeId>,
        volume: Volume,
        stripes: &StripeSet,
        age: Age,
        until: Until,
    ) -> Holdings {
        let assignments = fleet.assignments(volume);
        let ask = |node| async move {
            if fleet.member(node).fault() == Some(Fault::ReadErrors) {
                return Some((node, vec![Holding { reads_fail: true, ..Holding::default() }]));
            }
            let peer = self.reading.member(fleet.member(node));
            if age == Age::Rival {
                let read = timeout(AUDIT_WITHIN, self.read_backs.ask(&peer, node, volume, stripes));
                return Some((node, read.await.ok()??));
            }
            let audit = Audit(InventoryQuery { node, volume, stripes: stripes.clone() });
            let answer = timeout(AUDIT_WITHIN, peer.call(&audit)).await.ok()?.ok()?;
            let can_tell = age == Age::Fresh || !answer.iter().any(|it| it.is_unchecked);
            can_tell.then_some((node, answer))
        };
        let mut answers = stream::iter(nodes).map(ask).buffer_unordered(256).filter_map(ready);
        let mut holdings =
            Holdings { stripes: stripes.clone(), answers: BTreeMap::new(), whole: BTreeSet::new() };
        while let Some((node, answer)) = answers.next().await {
            holdings.add(assignments, node, answer);
            if matches!(until, Until::Whole(enough) if holdings.whole() >= enough) {
                break;
            }
        }
        holdings
    }
}
