//! Inventory queries: telling a healing peer or a gateway which slivers are here. They are answered
//! from memory, but for the stripes' roots and lengths.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use protocol::{
    Axis, Many, RpcError, Slice, Stripe, StripeId, StripeSet, Volume, check_stripe_count,
    to_node::{Audit, DescribeHeld, Holding, InventoryQuery, IsGarbage, ListLost},
};

use crate::{
    Node,
    answer::{AnswerMany, each},
};

impl Node {
    async fn query_inventory(
        self: Arc<Self>,
        call: InventoryQuery,
    ) -> Result<Vec<Holding>, RpcError> {
        self.check_can_serve_repairs()?;
        let (slices, stripes) = (self.slices_of(call.volume), call.stripes.clone());
        let may_have_more = || {
            let is_doubted = |&slice| self.store.doubts_any(slice, &stripes);
            self.store.is_salvaging() || self.store.has_set_aside() || slices.iter().any(is_doubted)
        };
        // That may end or begin meanwhile.
        let might = may_have_more();
        let mut holdings = self.holdings(call)?;
        if might || may_have_more() {
            holdings.push(Holding { is_salvaging: true, ..Holding::default() });
        }
        Ok(holdings)
    }

    fn holdings(&self, call: InventoryQuery) -> Result<Vec<Holding>, RpcError> {
        let axes = self.joined_as(call.node)?.code.axes();
        let mut alike: Vec<Holding> = vec![];
        for slice in self.slices_of(call.volume) {
            let lacks = Axis::BOTH.map(|axis| match axes.contains(&axis) {
                true => self.store.lacking(slice, axis, &call.stripes),
                false => StripeSet::new(),
            });
            let [lacks_primary, lacks_secondary] = lacks;
            let same = |other: &&mut Holding| {
                other.lacks_primary == lacks_primary && other.lacks_secondary == lacks_secondary
            };
            match alike.iter_mut().find(same) {
                Some(holding) => holding.shards.push(slice.shard),
                None => alike.push(Holding {
                    shards: vec![slice.shard],
                    lacks_primary,
                    lacks_secondary,
                    ..Holding::default()
                }),
            }
        }
        Ok(alike)
    }

    pub(crate) async fn inventory_queries(
        self: Arc<Self>,
        calls: Many<InventoryQuery>,
        _: Bytes,
    ) -> AnswerMany<InventoryQuery> {
        each(calls, |call| self.clone().query_inventory(call).map_ok(|found| (found, vec![]))).await
    }

    /// An editor's request may fail without this answer, so a node gives it even when it is busy.
    pub(crate) async fn audit(self: Arc<Self>, call: Audit) -> Result<Vec<Holding>, RpcError> {
        let slices = self.slices_of(call.0.volume);
        let is_unchecked = !slices.into_iter().all(|slice| self.state.lock().trusts_roots(slice));
        let mut holdings = self.holdings(call.0)?;
        // The index is in memory, and outlives the disk.
        if self.disk.condition().reads_fail {
            return Ok(vec![Holding { reads_fail: true, ..Holding::default() }]);
        }
        holdings.iter_mut().for_each(|holding| holding.is_unchecked = is_unchecked);
        Ok(holdings)
    }

    pub(crate) async fn describe_held(
        self: Arc<Self>,
        DescribeHeld { node, slice, stripes }: DescribeHeld,
    ) -> Result<Vec<Stripe>, RpcError> {
        self.joined_as(node)?;
        check_stripe_count(stripes.len())?;
        if !self.state.lock().trusts_roots(slice) {
            return Err(RpcError::unavailable("the node has yet to check its roots"));
        }
        let store = self.store.clone();
        let read = move || stripes.iter().filter_map(|it| store.describe(slice, it)).collect();
        self.read_for_repair(read).await
    }

    pub(crate) async fn is_garbage(self: Arc<Self>, call: IsGarbage) -> Result<bool, RpcError> {
        self.joined_as(call.node)?;
        let state = self.state.lock();
        state.is_garbage(call.stripe).ok_or_else(|| {
            match state.may_delete() && !state.volumes.contains_key(&call.stripe.volume) {
                true => RpcError::invalid("the node has handed that volume on"),
                false => RpcError::unavailable("the node can't tell"),
            }
        })
    }

    pub(crate) async fn list_lost(
        self: Arc<Self>,
        call: ListLost,
    ) -> Result<Vec<StripeId>, RpcError> {
        self.joined_as(call.node)?;
        Ok(self.state.lock().lost(ListLost::MOST).0)
    }

    /// The slices of a volume that have anything on this disk, in order.
    pub(crate) fn slices_of(&self, volume: Volume) -> Vec<Slice> {
        let mut slices = self.store.slices();
        slices.retain(|slice| slice.volume == volume);
        slices.sort_unstable();
        slices
    }
}
