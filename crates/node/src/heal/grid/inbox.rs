//! A holder's side of a decode: it takes the slivers that a decoder sends, even at another holder's
//! request. But it takes only what it would have asked that node for itself.
//!
//! A sliver that is held is never fetched again, and its checksums prove nothing against a node that
//! lies. Otherwise one node's secret could fill every gap in the fleet with forgeries.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use protocol::{
    Code, Epoch, Party, Purpose, RpcError, Shard, Stripe, StripeSet, Volume,
    to_node::{Holding, InventoryQuery},
    to_survivor::{Deliver, Delivered},
};
use store::Sliver;
use tokio::{
    sync::{Semaphore, watch},
    time::timeout,
};

use super::{
    plan::{AXIS, DecoderPool, decoders_of, state_of},
    roots::Roots,
    window,
};
use crate::{
    Node,
    answer::{Answer, check_shards},
    heal::{availability::AvailabilityMap, contact::Describer, missing::MissingSet, pass::Pass},
    helper_schedule::HelperSchedule,
    volume::FollowedVolume,
};

/// A decoder may have heard of a switch, or have found the losses, before this node has. It keeps the
/// slivers this long for that, since they might otherwise have to be decoded again.
const CATCH_UP: Duration = Duration::from_secs(6);

/// The refusal of a delivery that can't be judged yet. It is given at once, since a decode's callers
/// wait for its deliveries, and this node's own last pass may be one of them.
pub(super) fn too_early() -> RpcError {
    RpcError::unavailable("the holder is not healing those shards")
}

pub struct Inbox {
    /// The bytes of deliveries that are waiting for the repair rate or the disk. A holder that keeps
    /// up has a window of them. One that doesn't refuses the rest, or they would take the server's
    /// memory for uploads.
    room: Semaphore,
    /// For each volume that is being healed.
    outlooks: watch::Sender<BTreeMap<Volume, Arc<Outlook>>>,
    pub roots: Roots,
}

/// What a volume's latest pass has found out about its peers.
pub struct Outlook {
    epoch: Epoch,
    availability: Arc<AvailabilityMap>,
    /// What it found no copy of. If that is nothing, it has asked only the previous holders.
    to_rebuild: MissingSet,
    pub(super) decoders: DecoderPool,
    describers: Vec<Describer>,
}

impl Default for Inbox {
    fn default() -> Inbox {
        let (outlooks, roots) = Default::default();
        Inbox { room: Semaphore::new(window::MOST_BYTES * 4 / 3), outlooks, roots }
    }
}

impl Inbox {
    /// For a volume that lacks nothing any more.
    pub fn close(&self, volume: Volume) {
        self.outlooks.send_if_modified(|it| it.remove(&volume).is_some());
        self.roots.forget(volume);
    }
}

impl Pass<'_> {
    /// From now on, deliveries are judged by what this pass has found.
    pub(in crate::heal) fn open_inbox(
        &self,
        availability: Arc<AvailabilityMap>,
        to_rebuild: &MissingSet,
    ) -> Arc<Outlook> {
        let outlook = Arc::new(Outlook {
            epoch: self.epoch(),
            decoders: DecoderPool::new(self.node.receiving.rate(), availability.holders()),
            availability,
            to_rebuild: to_rebuild.clone(),
            describers: self.describers.lock().clone(),
        });
        let outlooks = &self.node.healing.inbox.outlooks;
        outlooks.send_modify(|it| _ = it.insert(self.volume, outlook.clone()));
        outlook
    }
}

impl Node {
    pub(crate) async fn deliver(
        self: Arc<Self>,
        call: Deliver,
        mut body: Bytes,
        from: Party,
    ) -> Answer<Delivered> {
        let code = self.grid()?;
        let Deliver { stripe, shards } = call;
        check_shards(code, &shards)?;
        if body.is_empty() {
            let mut outlooks = self.healing.inbox.outlooks.subscribe();
            let is_open = outlooks.wait_for(|it| self.outlook_for(it, stripe, &shards).is_some());
            timeout(CATCH_UP, is_open).await.map(drop).map_err(|_| too_early())?;
            return Ok((Delivered {}, vec![]));
        }
        let permit = self.healing.inbox.room.try_acquire_many(body.len() as u32);
        let _permit = permit.map_err(|_| RpcError::unavailable("the holder is behind"))?;
        let mut slivers = vec![];
        for shard in shards {
            let bytes = body.split_to(stripe.bytes_on(code, AXIS, &[shard]).min(body.len()));
            stripe.verify(code, AXIS, shard, &bytes).map_err(RpcError::invalid)?;
            slivers.push(Sliver { stripe, shard, axis: AXIS, bytes });
        }
        slivers.retain(|it| !self.healing.postponed.has(stripe.id.slice(it.shard)));
        // Whoever has the join secret could as well upload them.
        if from != Party::Cluster {
            slivers
                .retain(|it| !self.store.holds(stripe.id.slice(it.shard), AXIS, stripe.id.number));
            if slivers.is_empty() {
                return Ok((Delivered {}, vec![]));
            }
            let lacking = Vec::from_iter(slivers.iter().map(|it| it.shard));
            let awaited = self.awaited_from(code, stripe, &lacking, &from).await?;
            slivers.retain(|it| awaited.contains(&it.shard));
        }
        self.state.lock().arriving.push(stripe.id);
        // Charged on arrival, since another holder may have asked for them.
        self.receiving.take(slivers.iter().map(|sliver| sliver.bytes.len()).sum()).await;
        let durable = self.write(slivers, Purpose::Rebuild).await;
        self.state.lock().arrived(stripe.id);
        durable.map(|_| (Delivered {}, vec![]))
    }

    /// Those of these shards that this node would ask the sender for, under this root. If there are
    /// none, it says why.
    async fn awaited_from(
        &self,
        code: Code,
        stripe: Stripe,
        shards: &[Shard],
        from: &Party,
    ) -> Result<Vec<Shard>, RpcError> {
        let found = self.outlook_for(&self.healing.inbox.outlooks.borrow(), stripe, shards);
        let (outlook, shards) = found.ok_or_else(too_early)?;
        let (Outlook { availability, .. }, number) = (&*outlook, stripe.id.number);
        let is_live = |it: &FollowedVolume| it.live_set().live().contains(number);
        if !self.state.lock().volumes.get(&stripe.id.volume).is_some_and(is_live) {
            return Err(RpcError::invalid("the holder knows of no such stripe"));
        }
        let sender = decoders_of(code, stripe, availability, &outlook.decoders)
            .find(|&node| from.may_act_as(self.known.serial_of(node)))
            .ok_or_else(|| RpcError::invalid("the caller is not one of the stripe's decoders"))?;
        if !outlook.to_rebuild.is_empty()
            && !state_of(availability, number).can_decode(code, stripe)
        {
            return Err(RpcError::invalid("too few nodes have the stripe for any decode"));
        }
        let found_lost = outlook.to_rebuild.shards_of(AXIS, number);
        let if_lost = async |shard| {
            let is_lost =
                found_lost.contains(&shard) || !self.can_copy(availability, stripe, shard).await;
            is_lost.then_some(shard)
        };
        let lost =
            Vec::from_iter(join_all(shards.into_iter().map(if_lost)).await.into_iter().flatten());
        let first = *lost.first().ok_or_else(|| RpcError::invalid("the holder can copy those"))?;
        self.check_delivered_root(stripe, first, sender, &outlook.describers).await?;
        Ok(lost)
    }

    /// What a pass of this epoch has found, and those of the shards that are this node's, if any are.
    fn outlook_for(
        &self,
        outlooks: &BTreeMap<Volume, Arc<Outlook>>,
        stripe: Stripe,
        shards: &[Shard],
    ) -> Option<(Arc<Outlook>, Vec<Shard>)> {
        let assignments = &self.state.lock().assignments;
        let is_held = |shard: &Shard| assignments.held.contains(&stripe.id.slice(*shard));
        let held = Vec::from_iter(shards.iter().copied().filter(is_held));
        let outlook = outlooks.get(&stripe.id.volume)?;
        (outlook.epoch == assignments.epoch && !held.is_empty()).then(|| (outlook.clone(), held))
    }

    /// Whether a previous holder has the sliver now. The pass may be far behind, and a leaver may
    /// have found rot since it was asked.
    async fn can_copy(&self, availability: &AvailabilityMap, stripe: Stripe, shard: Shard) -> bool {
        let (volume, number) = (stripe.id.volume, stripe.id.number);
        let has_it = |it: &Holding| it.shards.contains(&shard) && !it.lacks(AXIS).contains(number);
        let ask = async |node| {
            let peer = self.peer(node, availability.address(node));
            let query = InventoryQuery { node, volume, stripes: StripeSet::from([number]) };
            let answer =
                self.healing.inventory_queries.ask(node, &peer, HelperSchedule::AT_ONCE, query);
            answer.await.is_ok_and(|(holdings, _)| holdings.iter().any(has_it))
        };
        let leavers = availability.previous_holders_of([shard].into_iter());
        let leavers = Vec::from_iter(leavers.filter(|&node| availability.may_answer(self, node)));
        // The answers may be queued behind deliveries that wait like this one.
        let answers = timeout(CATCH_UP, join_all(leavers.into_iter().map(ask))).await;
        answers.ok().is_none_or(|answers| answers.contains(&true))
    }
}
