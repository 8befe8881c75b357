//! Fetching a whole stripe to get a few slivers of it. A survivor of the grid does that for all the
//! stripe's holders. For a holder to do it alone is the last resort of either code.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use erasure::{SliverIndex, WorkerPool};
use futures::future::join_all;
use protocol::{
    Axis, Code, NodeId, Purpose, RpcError, Shard, Stripe, Tree,
    to_node::{Fetch, FetchForDecode, Portion, Recheck},
};
use rand::seq::SliceRandom;
use store::Sliver;
use tokio::time::{Instant, timeout};
use wire::Peer;

use super::{
    availability::{AvailabilityMap, Role, Source},
    contact::Contact,
    pass::Pass,
    speeds::{Delay, SLOW_AFTER, least_wait},
};
use crate::{Node, watchdog::hung};

type Primaries = BTreeMap<Shard, Bytes>;

/// Whom to ask, and for which shards.
type Requests = BTreeMap<NodeId, (Contact, Vec<Shard>)>;

impl Pass<'_> {
    pub(super) async fn full_decode(
        &self,
        availability: &AvailabilityMap,
        stripe: Stripe,
        axis: Axis,
        targets: Vec<Shard>,
    ) -> Result<(), RpcError> {
        let none = (Primaries::new(), BTreeSet::new());
        if self.is_over() || choose(self.code, availability, stripe, &none.0, &none.1).is_none() {
            return Ok(()); // Not until some node comes back.
        }
        let reservation = self.reserve(stripe.tree_range().end).await;
        let slivers = self.node.decode_whole(availability, stripe, axis, targets).await?;
        drop(reservation);
        self.node.counts.decoded_whole_stripe();
        self.write(slivers, Purpose::Rebuild).await
    }
}

impl Node {
    /// The payload is checked against the stripe's root before anything is made from it.
    pub(super) async fn decode_whole(
        &self,
        availability: &AvailabilityMap,
        stripe: Stripe,
        axis: Axis,
        targets: Vec<Shard>,
    ) -> Result<Vec<Sliver>, RpcError> {
        let code = self.joined()?.code;
        let mut primaries = self.fetch_primaries(code, availability, stripe).await?;
        match self.make(code, stripe, primaries.clone(), axis, &targets).await {
            Err(why) if why != hung() => {}
            made => return made,
        }
        // One was wrong before its checksum was made, and every later try would choose it again.
        tracing::error!("stripe {}: its primaries don't give its root", stripe.id);
        let spare = offers(code, availability, stripe, &primaries, &BTreeSet::new());
        self.fetch_more(code, (stripe, false), by_node(&spare), &mut primaries, |_, _| false).await;
        let slivers = self.make(code, stripe, primaries.clone(), axis, &targets).await?;
        // It decodes again, and may not guess the wrong ones a second time.
        self.report_wrong(code, availability, stripe, primaries).await.ok();
        Ok(slivers)
    }

    /// Tells the holders of those primaries that are not as the root has them.
    async fn report_wrong(
        &self,
        code: Code,
        availability: &AvailabilityMap,
        stripe: Stripe,
        primaries: Primaries,
    ) -> Result<(), RpcError> {
        let shards = Vec::from_iter(primaries.keys().copied());
        let right = self.make(code, stripe, primaries.clone(), Axis::Primary, &shards).await?;
        let is_right = |it: &Sliver| {
            let index = stripe.sliver_on(code, it.shard);
            stripe.layout(code).primary(index, &it.bytes) == primaries[&it.shard]
        };
        let wrong = BTreeSet::from_iter(right.iter().filter(|it| !is_right(it)).map(|it| it.shard));
        let mut sources = offers(code, availability, stripe, &Primaries::new(), &BTreeSet::new());
        sources.retain(|(shard, _)| wrong.contains(shard));
        let calls = by_node(&sources).into_values().map(async |(contact, shards)| {
            let call = Recheck { stripe, shards, were_read_directly: true };
            timeout(Fetch::WITHIN, contact.peer(self).call(&call)).await.ok();
        });
        join_all(calls).await;
        Ok(())
    }

    async fn make(
        &self,
        code: Code,
        stripe: Stripe,
        primaries: Primaries,
        axis: Axis,
        targets: &[Shard],
    ) -> Result<Vec<Sliver>, RpcError> {
        let (targets, _turn) = (targets.to_vec(), self.healing.decoding.lock().await);
        let make = move || {
            let (layout, index) = (stripe.layout(code), |shard| stripe.sliver_on(code, shard));
            let payload = decode(code, stripe, primaries)
                .ok_or_else(|| RpcError::unavailable("the primaries don't give the root"))?;
            let lists = Vec::from_iter(targets.iter().map(|&shard| vec![(axis, index(shard))]));
            let made = layout.encode(&stripe.root.0, &payload, &lists, WorkerPool::ALONE);
            let sliver =
                |(shard, bytes): (_, Vec<u8>)| Sliver { stripe, shard, axis, bytes: bytes.into() };
            Ok(targets.into_iter().zip(made).map(sliver).collect())
        };
        self.run_for_repair(make).await?
    }

    /// Asks for just enough, and then others for what some didn't give, or are slow to. Any primary
    /// is as good as another, so going round a slow helper costs only its own part.
    async fn fetch_primaries(
        &self,
        code: Code,
        availability: &AvailabilityMap,
        stripe: Stripe,
    ) -> Result<Primaries, RpcError> {
        let (mut primaries, mut failed) = (Primaries::new(), BTreeSet::new());
        let is_small = self.is_small_decode(code, stripe, availability);
        let mut slow = BTreeSet::from_iter(self.healing.speeds.slowest_first(Delay::InDecodes));
        while primaries.len() < stripe.layout(code).primaries_needed() {
            let have = primaries.clone();
            let choose = |failed: &_| choose(code, availability, stripe, &have, failed);
            let chosen = choose(&(&failed | &slow))
                .or_else(|| choose(&failed))
                .ok_or_else(|| RpcError::unavailable("too few nodes gave their primaries"))?;
            let mut awaited = BTreeSet::from_iter(chosen.keys().copied());
            let began = Instant::now();
            // Congestion makes any peer late, and more calls would add to it.
            let are_spare = |late: &BTreeSet<_>, usual| {
                self.network.timeout_allowance().is_zero()
                    && began.elapsed() >= least_wait(slow.union(late).count() - 1, Some(usual))
                    && choose(&(&(&failed | &slow) | late)).is_some()
            };
            for (node, gave_all) in
                self.fetch_more(code, (stripe, is_small), chosen, &mut primaries, are_spare).await
            {
                awaited.remove(&node);
                failed.extend((!gave_all).then_some(node));
            }
            awaited
                .iter()
                .for_each(|&node| self.healing.speeds.note(Delay::InDecodes, node, SLOW_AFTER));
            slow.append(&mut awaited);
        }
        Ok(primaries)
    }

    /// Returns the nodes that it has waited for, and whether each gave all that it was asked for.
    async fn fetch_more(
        &self,
        code: Code,
        (stripe, is_small): (Stripe, bool),
        requests: Requests,
        primaries: &mut Primaries,
        are_spare: impl Fn(&BTreeSet<NodeId>, Duration) -> bool,
    ) -> Vec<(NodeId, bool)> {
        let bytes = requests.values().map(|(_, it)| stripe.bytes_on(code, Axis::Primary, it));
        let at_rate = self.reading.time_for(bytes.max().unwrap_or(0));
        let fetch = async |node, (contact, shards): (Contact, Vec<Shard>)| {
            let (peer, asked) = (contact.peer(self), shards.len());
            let fetch = Fetch { portion: Portion::Primary, wanted: vec![(stripe, shards)] };
            (asked, self.fetch_for_job(node, &peer, fetch, is_small).await)
        };
        let calls = requests.into_iter().map(|(node, it)| (node, fetch(node, it))).collect();
        let mut answered = vec![];
        for (node, (asked, given)) in self.healing.speeds.gather(calls, at_rate, are_spare).await {
            answered.push((node, given.len() >= asked));
            primaries.extend(given.into_iter().map(|(_, shard, bytes)| (shard, bytes)));
        }
        answered
    }

    /// Fetches from a helper, which may be this node.
    pub(super) async fn fetch_to_rebuild(
        &self,
        helper: NodeId,
        peer: &Peer,
        fetch: Fetch,
    ) -> Result<Vec<(Stripe, Shard, Bytes)>, RpcError> {
        let (joined, call) = (self.joined()?, FetchForDecode(fetch));
        let (fetched, body) = if helper == joined.node {
            let (fetched, body) = self.fetch_for_repair(call.0.clone(), Purpose::Rebuild).await?;
            (fetched, body.concat().into())
        } else {
            peer.exchange(&call, vec![]).await?
        };
        call.0.unpack(joined.code, &fetched, body)
    }
}

/// The payload that has the stripe's root. Any spare primaries are used to do without the others,
/// a group at a time, since a wrong one spoils every row that is decoded from it.
fn decode(code: Code, stripe: Stripe, primaries: Primaries) -> Option<Vec<u8>> {
    let layout = stripe.layout(code);
    let without = |left_out: &[Shard]| {
        let used = primaries.iter().filter(|(shard, _)| !left_out.contains(shard));
        let numbered = used.map(|(&shard, bytes)| (stripe.sliver_on(code, shard), &bytes[..]));
        layout.decode(numbered).ok().filter(|it| Tree::check_payload(&stripe, it).is_ok())
    };
    match primaries.len().checked_sub(layout.primaries_needed())? {
        0 => without(&[]),
        spare => {
            // So that several wrong ones fall into one group sooner or later.
            let mut shards = Vec::from_iter(primaries.keys().copied());
            shards.shuffle(&mut rand::rng());
            shards.chunks(spare).find_map(without)
        }
    }
}

/// Whom to ask for the primaries that are still needed, if there are enough.
fn choose(
    code: Code,
    availability: &AvailabilityMap,
    stripe: Stripe,
    have: &Primaries,
    failed: &BTreeSet<NodeId>,
) -> Option<Requests> {
    let needed = stripe.layout(code).primaries_needed() - have.len();
    offers(code, availability, stripe, have, failed).get(..needed).map(by_node)
}

/// The other primaries that can be had. Leavers come last. The order is the same throughout an
/// extent, so a helper that reads ahead does so for a reason.
fn offers<'a>(
    code: Code,
    availability: &'a AvailabilityMap,
    stripe: Stripe,
    have: &Primaries,
    failed: &BTreeSet<NodeId>,
) -> Vec<(Shard, &'a Source)> {
    let (layout, sources) =
        (stripe.layout(code), availability.best_sources(stripe.id.number, failed));
    let offer = |index: SliverIndex| -> Option<(Shard, &Source)> {
        let shard = stripe.shard_of(code, index);
        let is_of_use = layout.primary_len(index) > 0 && !have.contains_key(&shard);
        sources[shard.index()].filter(|_| is_of_use).map(|source| (shard, source))
    };
    let mut offers = Vec::from_iter(code.indices().filter_map(offer));
    offers.sort_by_key(|(_, source)| source.role == Role::Leaving);
    offers
}

fn by_node(offers: &[(Shard, &Source)]) -> Requests {
    let mut chosen = Requests::new();
    for (shard, source) in offers {
        chosen
            .entry(source.node)
            .or_insert_with(|| (source.contact.clone(), vec![]))
            .1
            .push(*shard);
    }
    chosen
}
