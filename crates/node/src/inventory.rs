//! Listing what is on the disk, for ledger recovery.

use std::sync::Arc;

use protocol::{
    Axis, Extent, RpcError, Slice, Stripe, StripeSet, check_stripe_count,
    to_node::{HeldPage, Identify, Inventory, ListHeld, SliceSummary, TakeInventory},
};

use crate::{Node, background};

impl Node {
    pub(crate) async fn inventory(
        self: Arc<Self>,
        _: TakeInventory,
    ) -> Result<Inventory, RpcError> {
        self.check_unchanging()?;
        let summary = |slice| SliceSummary {
            slice,
            primaries: self.store.held(slice, Axis::Primary).len(),
            bytes: self.store.slice_bytes(slice),
        };
        Ok(Inventory {
            profile: self.profile.clone(),
            high_water_mark: self.store.high_water_mark(),
            slices: self.store.slices().into_iter().map(summary).collect(),
        })
    }

    pub(crate) async fn list_held(
        self: Arc<Self>,
        call: ListHeld,
    ) -> Result<Vec<HeldPage>, RpcError> {
        self.check_unchanging()?;
        // The address may have passed to another node, or the node have lost its disk.
        if (&call.name, Some(call.high_water_mark))
            != (&self.profile.name, self.store.high_water_mark())
        {
            return Err(RpcError::invalid(
                "it is not the node or the disk that gave the inventory",
            ));
        }
        check_stripe_count(call.stripes.into())?;
        let page = |slice| self.held_page(slice, call.from, call.stripes as usize);
        Ok(self.slices_of(call.volume).into_iter().map(page).collect())
    }

    fn held_page(&self, slice: Slice, from: Extent, stripes: usize) -> HeldPage {
        let held = Axis::BOTH.map(|axis| self.store.held(slice, axis).within(from..));
        let ends = held.iter().filter_map(|held| held.select(stripes as u64));
        let next = ends.min().map(|number| number.extent().max(from.next()));
        let [primaries, others] = held.map(|held| match next {
            Some(next) => held.within(..next),
            None => held,
        });
        let others: StripeSet = &others - &primaries;
        HeldPage { shard: slice.shard, primaries, others, next }
    }

    pub(crate) async fn identify(self: Arc<Self>, call: Identify) -> Result<Vec<Stripe>, RpcError> {
        let Identify { slice, stripes } = call;
        check_stripe_count(stripes.len())?;
        let describe = move |number| self.store.describe(slice, number);
        Ok(background::run(move || stripes.iter().filter_map(describe).collect()).await)
    }

    /// Until it joins, a node neither stores nor deletes.
    fn check_unchanging(&self) -> Result<(), RpcError> {
        match self.joined() {
            Ok(_) => {
                Err(RpcError::invalid("it follows a ledger; restart it with no coordinator up"))
            }
            Err(_) => Ok(()),
        }
    }
}
