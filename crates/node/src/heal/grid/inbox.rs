//! A holder's side of a decode: it takes the slivers that a decoder sends, asked for or not.

use std::sync::Arc;

use bytes::Bytes;
use protocol::{
    Axis, Purpose, RpcError,
    to_survivor::{Deliver, Delivered},
};
use store::Sliver;
use tokio::sync::Semaphore;

use super::window;
use crate::{Node, answer::Answer};

/// The bytes of deliveries that are waiting for the repair rate or the disk. A holder that keeps up
/// has a window of them. One that doesn't refuses the rest, or they would take the server's memory
/// for uploads.
pub struct Inbox(Semaphore);

impl Default for Inbox {
    fn default() -> Inbox {
        Inbox(Semaphore::new(window::MOST_BYTES * 4 / 3))
    }
}

impl Node {
    /// Like an upload, this takes slivers for any shard, since a decoder may have heard of a switch
    /// before this node has. Any that it shouldn't hold are garbage, and are collected.
    pub(crate) async fn deliver(
        self: Arc<Self>,
        call: Deliver,
        mut body: Bytes,
    ) -> Answer<Delivered> {
        let (code, axis) = (self.grid()?, Axis::Primary);
        let Deliver { stripe, shards } = call;
        super::check_shards(code, &shards)?;
        let permit = self.healing.inbox.0.try_acquire_many(body.len() as u32);
        let _permit = permit.map_err(|_| RpcError::unavailable("the holder is behind"))?;
        let mut slivers = vec![];
        for shard in shards {
            let bytes = body.split_to(stripe.bytes_on(code, axis, &[shard]).min(body.len()));
            stripe.verify(code, axis, shard, &bytes).map_err(RpcError::invalid)?;
            slivers.push(Sliver { stripe, shard, axis, bytes });
        }
        self.state.lock().arriving.push(stripe.id);
        self.pay_to_store(&slivers).await;
        let durable = self.write(slivers, Purpose::Rebuild).await;
        self.state.lock().arrived(stripe.id);
        durable.map(|_| (Delivered {}, vec![]))
    }

    /// On the grid a sliver is charged to the repair rate once it has arrived, since its holder may
    /// not be the one that asked for it.
    pub(super) async fn pay_to_store(&self, slivers: &[Sliver]) {
        self.receiving.take(slivers.iter().map(|sliver| sliver.bytes.len()).sum()).await;
    }
}
