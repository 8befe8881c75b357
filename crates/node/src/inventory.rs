//! Listing what is on the disk, for ledger recovery.

use std::sync::Arc;

use protocol::{
    Axis, RpcError, Stripe, check_stripe_count,
    to_node::{Identify, Inventory, TakeInventory},
};

use crate::{Node, background};

impl Node {
    pub(crate) async fn inventory(
        self: Arc<Self>,
        _: TakeInventory,
    ) -> Result<Inventory, RpcError> {
        // A node's disk is unchanging only until it joins: before that it neither stores nor
        // deletes.
        if self.joined().is_ok() {
            return Err(RpcError::invalid(
                "it follows a ledger; restart it with no coordinator up",
            ));
        }
        let held = |slice| (slice, Axis::BOTH.map(|axis| self.store.held(slice, axis)));
        Ok(Inventory {
            profile: self.profile.clone(),
            high_water_mark: self.store.high_water_mark(),
            slices: self.store.slices().into_iter().map(held).collect(),
        })
    }

    pub(crate) async fn identify(self: Arc<Self>, call: Identify) -> Result<Vec<Stripe>, RpcError> {
        let Identify(slice, numbers) = call;
        check_stripe_count(numbers.len())?;
        let describe = move |number| self.store.describe(slice, number);
        Ok(background::run(move || numbers.into_iter().filter_map(describe).collect()).await)
    }
}
