//! Learning the roots and lengths of the stripes that a pass is to fetch.
//!
//! The ledger has them, but a change in the archive would ask it for a million a second. So the
//! volume's other holders share that work, and the ledger gets what they leave. They are never the
//! previous holders: a copy needs the same root at its source, so one node's wrong root can't spread.

use std::{collections::BTreeSet, time::Duration};

use futures::{Stream, StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use protocol::{
    NodeId, RpcError, Scheme, Shard, Slice, Stripe, StripeSet,
    fleet::{Assignment, Contents},
    to_coordinator::{Describe, Roster},
    to_node::DescribeHeld,
};
use tokio::time::{Instant, sleep, timeout};

use super::{contact::Describer, pass::Pass, strategy::PAUSES};

/// Stripes described at a time.
pub const PAGE: usize = 2048;

/// Each extent may cost its describer a seek.
pub const EXTENTS_A_CALL: usize = 32;

/// A describer that is frozen or busy holds a page up for no longer than this, and once in a pass.
pub const ASK_LEDGER_AFTER: Duration = Duration::from_secs(1);

/// Who can describe stripes to a node that lacks these shards of them: the holders that stay, or if
/// none does, the other leavers. Nobody if it has only missed uploads, which are few.
pub fn describers(roster: &Roster, lacking: impl Iterator<Item = Shard>) -> Vec<(NodeId, Shard)> {
    let own = Vec::from_iter(lacking.filter_map(|shard| roster.assignments.get(shard.index())));
    if own.iter().all(|it| it.contents == Contents::Complete) {
        return vec![];
    }
    let own = BTreeSet::from_iter(own.into_iter().flat_map(Assignment::nodes));
    let those = |having: fn(&Assignment) -> Option<NodeId>| {
        let shards = roster.assignments.iter().zip((0..).map(Shard));
        let nodes = shards.filter_map(|(assignment, shard)| Some((having(assignment)?, shard)));
        Vec::from_iter(nodes.filter(|(node, _)| {
            !own.contains(node)
                && roster.readable.contains(node)
                && roster.addresses.contains(*node)
        }))
    };
    let staying = those(|it| {
        matches!(it.contents, Contents::Complete | Contents::Unconfirmed).then_some(it.holder)
    });
    if staying.is_empty() { those(|it| it.previous_holders.first().copied()) } else { staying }
}

impl Pass<'_> {
    /// Describes stripes, a page at a time, until the pass is over. One that has been dropped
    /// meanwhile is left out.
    pub fn pages(&self, tiers: Vec<StripeSet>) -> impl Stream<Item = Vec<Stripe>> {
        let pages = stream::iter(tiers).flat_map(|tier| stream::iter(tier).chunks(PAGE));
        pages.take_while(|_| std::future::ready(!self.is_over())).then(async |numbers| {
            self.describe(numbers.into_iter().collect()).await.unwrap_or_else(|why| {
                self.note(Err(why));
                vec![]
            })
        })
    }

    async fn describe(&self, mut page: StripeSet) -> Result<Vec<Stripe>, RpcError> {
        if let Some(followed) = self.node.state.lock().volumes.get(&self.volume) {
            page = &page & followed.live_set().live();
        }
        // A describer's wrong root may be why nothing has come.
        if self.is_stuck()
            && let Ok(stripes) = self.ask_ledger(page.clone()).await
        {
            return Ok(stripes);
        }
        let extents = Vec::from_iter(page.extents().map(|(extent, _)| extent));
        let parts = extents.chunks(EXTENTS_A_CALL).map(|it| page.within(it[0]..=it[it.len() - 1]));
        let parts = Vec::from_iter(parts);
        peers_first(parts, |part| self.ask_peer(part), |rest| self.ask_ledger(rest)).await
    }

    /// All new holders ask the same node about the same extents, so its disk seeks once for them.
    async fn ask_peer(&self, stripes: StripeSet) -> Option<Vec<Stripe>> {
        let Describer { node, shard, contact } = {
            let all = self.describers.lock();
            let place = stripes.min()?.extent().0 / EXTENTS_A_CALL as u64;
            let place = place.wrapping_add(self.volume.0.into()).wrapping_mul(0x9e37_79b9);
            let (before, after) = all.split_at(place.checked_rem(all.len() as u64)? as usize);
            after.iter().chain(before).find(|it| !it.contact.is_down(self.node))?.clone()
        };
        let peer = contact.peer(self.node);
        let call = DescribeHeld { node, slice: Slice { volume: self.volume, shard }, stripes };
        let found =
            in_time(&self.describers, |it| it.node == node, peer.call(&call)).await?.ok()?;
        let was_asked = |it: &Stripe| {
            it.id.volume == self.volume
                && call.stripes.contains(it.id.number)
                && it.body_len() <= 2 * self.code.stripe_size()
        };
        let is_sound = found.is_sorted_by(|a, b| a.id < b.id) && found.iter().all(was_asked);
        is_sound.then_some(found).inspect(|found| self.note_described(Some(node), found))
    }

    /// Deliveries are checked against that.
    fn note_described(&self, describer: Option<NodeId>, stripes: &[Stripe]) {
        if self.code.scheme() != Scheme::RedStuff {
            self.node.healing.inbox.roots.note(describer, stripes);
        }
    }

    /// Congestion can silence the coordinators too, and starting over would only add to it.
    async fn ask_ledger(&self, stripes: StripeSet) -> Result<Vec<Stripe>, RpcError> {
        let (call, began) = (Describe(self.volume, stripes), Instant::now());
        loop {
            match self.node.coordinators.call(&call).await {
                Err(_) if began.elapsed() < self.node.network.timeout_allowance() => {
                    sleep(PAUSES.0).await
                }
                outcome => return outcome.inspect(|found| self.note_described(None, found)),
            }
        }
    }
}

/// Waits for a describer's answer. If that takes too long, all its shards leave the list.
async fn in_time<D, T>(
    describers: &Mutex<Vec<D>>,
    is_asked: impl Fn(&D) -> bool,
    answer: impl Future<Output = T>,
) -> Option<T> {
    let answer = timeout(ASK_LEDGER_AFTER, answer).await;
    answer.inspect_err(|_| describers.lock().retain(|it| !is_asked(it))).ok()
}

/// Asks a peer about each part, and then the ledger about all that none has described in time.
async fn peers_first<P, L>(
    parts: Vec<StripeSet>,
    ask_peer: impl Fn(StripeSet) -> P,
    ask_ledger: impl FnOnce(StripeSet) -> L,
) -> Result<Vec<Stripe>, RpcError>
where
    P: Future<Output = Option<Vec<Stripe>>>,
    L: Future<Output = Result<Vec<Stripe>, RpcError>>,
{
    let mut rest = parts.iter().fold(StripeSet::new(), |all, part| all | part);
    let answers = join_all(parts.into_iter().map(ask_peer));
    let mut found = Vec::from_iter(answers.await.into_iter().flatten().flatten());
    found.iter().for_each(|it| _ = rest.remove(it.id.number));
    if !rest.is_empty() {
        found.extend(ask_ledger(rest).await?);
        found.sort_by_key(|it| it.id);
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use protocol::{Epoch, Extent, Root, StripeId, Volume, fleet::Reading};

    use super::*;

    fn described(stripes: StripeSet) -> Vec<Stripe> {
        let id = |number| StripeId { volume: Volume(0), number };
        let stripe = |it| Stripe { id: id(it), root: Root([0; 32]), data_len: 1, manifest_len: 0 };
        stripes.iter().map(stripe).collect()
    }

    #[tokio::test(start_paused = true)]
    async fn the_ledger_is_asked_only_about_what_peers_leave() {
        let parts = Vec::from_iter((0..4).map(|it| StripeSet::from([Extent(it).stripe(0)])));
        let all = parts.iter().fold(StripeSet::new(), |all, part| all | part);
        let prompt = async |part| Some(described(part));
        let never = async |rest| panic!("it looked up {rest:?}");
        assert_eq!(peers_first(parts.clone(), prompt, never).await, Ok(described(all.clone())));

        let ailing = async |part: StripeSet| match part.min()?.extent().0 {
            0 => in_time(&Mutex::new(vec![()]), |()| true, std::future::pending()).await,
            1 => None,
            2 => Some(vec![]),
            _ => Some(described(part)),
        };
        let ledger = async |rest| {
            assert_eq!(rest, all.within(..Extent(3)));
            Ok(described(rest))
        };
        assert_eq!(peers_first(parts, ailing, ledger).await, Ok(described(all.clone())));
    }

    #[tokio::test(start_paused = true)]
    async fn a_describer_that_is_too_late_is_asked_no_more() {
        let describers = Mutex::new(vec!["frozen", "prompt", "frozen"]);
        for (name, takes) in [("prompt", ASK_LEDGER_AFTER / 2), ("frozen", 2 * ASK_LEDGER_AFTER)] {
            in_time(&describers, |&it| it == name, sleep(takes)).await;
        }
        assert_eq!(*describers.lock(), ["prompt"]);
    }

    #[test]
    fn no_node_describes_what_is_copied_from_it() {
        use Contents::*;
        let describers = |assignments: &[(u32, Contents, &[u32])]| {
            let assignments = assignments.iter().map(|&(holder, contents, before)| Assignment {
                holder: NodeId(holder),
                since: Epoch(1),
                contents,
                previous_holders: before.iter().copied().map(NodeId).collect(),
                reading: Reading::Done,
            });
            let roster = Roster {
                epoch: Epoch(2),
                assignments: assignments.collect(),
                healable: 0,
                addresses: (0..9).map(|it| (NodeId(it), String::new())).collect(),
                readable: (0..8).map(NodeId).collect(),
                returns: 0,
                troubled: [].into(),
            };
            Vec::from_iter(describers(&roster, [Shard(0)].into_iter()).into_iter().map(|it| it.0.0))
        };
        let (own, leaver): ((_, _, &[_]), (_, _, &[_])) =
            ((0, Arriving, &[1]), (3, Arriving, &[4]));
        let staying = [1, 2, 8].map(|node| (node, Unconfirmed, &[][..]));
        assert_eq!(describers(&[&[own, leaver], &staying[..]].concat()), [2]);
        assert_eq!(describers(&[own, leaver, (5, Arriving, &[1])]), [4], "nobody stays");
        assert!(describers(&staying.map(|it| (it.0, Complete, it.2))).is_empty());
    }
}
