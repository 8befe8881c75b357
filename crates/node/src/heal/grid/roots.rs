//! Checking the root that a decode or a delivery names, so that no one node chooses it.
//!
//! A lookup in the ledger for each delivery would be hundreds of thousands a second in a storm. So it
//! is enough that a second node names the same root, and the ledger settles the rest.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
};

use parking_lot::Mutex;
use protocol::{
    Extent, NodeId, RpcError, Shard, Slice, Stripe, StripeId, StripeSet, Volume,
    to_coordinator::Describe, to_node::DescribeHeld,
};
use tokio::time::timeout;

use super::plan::AXIS;
use crate::{
    Node,
    heal::{
        contact::Describer,
        describe::{ASK_LEDGER_AFTER, EXTENTS_A_CALL, PAGE},
    },
};

/// For each volume: the page that a pass is at, the one that deliveries are at, and those before.
const REMEMBERED: usize = 4 * PAGE;

/// The stripes that this node has lately had described.
#[derive(Default)]
pub struct Roots(Mutex<BTreeMap<Volume, Answers>>);

#[derive(Default)]
struct Answers {
    /// The newest first. Each has its stripes in order, and its describer, unless that is the ledger.
    all: VecDeque<(Option<NodeId>, Vec<Stripe>)>,
    stripes: usize,
    /// Held while more are asked for, since deliveries come by the hundred.
    asking: Arc<tokio::sync::Mutex<()>>,
}

impl Roots {
    pub fn note(&self, describer: Option<NodeId>, stripes: &[Stripe]) {
        let Some(first) = stripes.first() else { return };
        let mut volumes = self.0.lock();
        let answers = volumes.entry(first.id.volume).or_default();
        answers.all.push_front((describer, stripes.into()));
        answers.stripes += stripes.len();
        while answers.stripes > REMEMBERED {
            answers.stripes -= answers.all.pop_back().expect("they are in some answer").1.len();
        }
    }

    pub(super) fn forget(&self, volume: Volume) {
        self.0.lock().remove(&volume);
    }

    fn find(&self, id: StripeId) -> Option<(Option<NodeId>, Stripe)> {
        self.0.lock().get(&id.volume)?.all.iter().find_map(|(describer, stripes)| {
            Some((*describer, stripes[stripes.binary_search_by_key(&id, |it| it.id).ok()?]))
        })
    }
}

impl Node {
    /// As a rule this node has a sliver of the stripe that it is to decode.
    pub(in crate::heal) async fn check_root_to_decode(
        &self,
        stripe: Stripe,
    ) -> Result<(), RpcError> {
        let (store, number) = (self.store.clone(), stripe.id.number);
        let own = self.slices_of(stripe.id.volume).into_iter().find(|&slice| {
            store.holds(slice, AXIS, number) && self.state.lock().trusts_roots(slice)
        });
        if let Some(slice) = own
            && self.read_for_repair(move || store.describe(slice, number)).await == Ok(Some(stripe))
        {
            return Ok(());
        }
        self.check_root_in_ledger(stripe).await
    }

    /// For a stripe that this node lacks on that shard.
    pub(super) async fn check_delivered_root(
        &self,
        stripe: Stripe,
        shard: Shard,
        sender: NodeId,
        describers: &[Describer],
    ) -> Result<(), RpcError> {
        let roots = &self.healing.inbox.roots;
        if roots.find(stripe.id).is_none() {
            let asking = roots.0.lock().entry(stripe.id.volume).or_default().asking.clone();
            let _turn = asking.lock().await;
            if roots.find(stripe.id).is_none() {
                self.describe_ahead(stripe.id, shard, describers).await?;
            }
        }
        match roots.find(stripe.id) {
            Some((describer, it)) if it == stripe && describer != Some(sender) => Ok(()),
            _ => self.check_root_in_ledger(stripe).await,
        }
    }

    /// Deliveries are ahead of the pass. Those of the next extents will soon follow.
    async fn describe_ahead(
        &self,
        StripeId { volume, number }: StripeId,
        shard: Shard,
        describers: &[Describer],
    ) -> Result<(), RpcError> {
        let group = number.extent().0 / EXTENTS_A_CALL as u64;
        let extents = [group, group + 1].map(|it| Extent(it * EXTENTS_A_CALL as u64));
        let live = match self.state.lock().volumes.get(&volume) {
            Some(followed) => followed.live_set().live().within(extents[0]..extents[1]),
            None => StripeSet::new(),
        };
        let stripes = self.store.lacking(Slice { volume, shard }, AXIS, &live);
        let (before, after) = describers.split_at(group as usize % describers.len().max(1));
        let roots = &self.healing.inbox.roots;
        if let Some(it) = after.iter().chain(before).find(|it| !it.contact.is_down(self)) {
            let slice = Slice { volume, shard: it.shard };
            let call = DescribeHeld { node: it.node, slice, stripes: stripes.clone() };
            if let Ok(Ok(mut found)) =
                timeout(ASK_LEDGER_AFTER, it.contact.peer(self).call(&call)).await
            {
                found.retain(|it| it.id.volume == volume && stripes.contains(it.id.number));
                roots.note(Some(it.node), &found);
                return Ok(());
            }
        }
        roots.note(None, &self.coordinators.call(&Describe(volume, stripes)).await?);
        Ok(())
    }

    async fn check_root_in_ledger(&self, stripe: Stripe) -> Result<(), RpcError> {
        let call = Describe(stripe.id.volume, [stripe.id.number].into());
        match self.coordinators.call(&call).await? == [stripe] {
            true => Ok(()),
            false => Err(RpcError::invalid("the ledger has no stripe with that number and root")),
        }
    }
}
