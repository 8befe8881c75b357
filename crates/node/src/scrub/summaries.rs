//! Reading slivers for their [summaries](erasure::Summaries), by which `fsck` checks their parity.

use std::{collections::BTreeMap, sync::Arc};

use protocol::{
    RpcError,
    parity::{ExtentSummary, Summarize},
};
use store::{DiskKind, Sliver};

use super::incomplete;
use crate::{Node, watchdog::hung};

impl Node {
    pub(crate) async fn summarize(
        self: Arc<Self>,
        Summarize { node, volume, stripes }: Summarize,
    ) -> Result<Vec<ExtentSummary>, RpcError> {
        let code = self.joined_as(node)?.code;
        if stripes.extents().nth(Summarize::MOST_EXTENTS).is_some() {
            return Err(RpcError::invalid("those are too many extents"));
        }
        if self.disk.reads_hang() {
            return Err(hung());
        }
        let mut sums = BTreeMap::<_, (u64, _)>::new();
        let all = self.slices_of(volume);
        // On flash a stripe's slivers lie side by side in the log, and take one read between them.
        let at_once = if self.store.kind() == DiskKind::Flash { all.len().max(1) } else { 1 };
        for slices in all.chunks(at_once) {
            for &slice in slices {
                self.await_roots(slice).await?;
            }
            let lacking = incomplete(&self.store, code.axes(), slices, &stripes);
            let mut unread = stripes.clone();
            while !unread.is_empty() {
                let step = self.read_quickly(slices, &mut unread).await?;
                // The job has been told that those are sound, and their extents now have no summary.
                if step.refused || !(&step.flawed - &lacking).is_empty() {
                    return Err(RpcError::unavailable("a sliver has failed since it was checked"));
                }
                for Sliver { stripe, shard, axis, bytes } in step.sound {
                    let key = (stripe.id.number.extent(), shard, axis);
                    let (count, sum) = sums.entry(key).or_default();
                    *sum ^=
                        stripe.layout(code).summarize(axis, stripe.sliver_on(code, shard), &bytes);
                    *count += 1;
                }
            }
        }
        sums.retain(|&(extent, ..), (count, _)| *count == stripes.within(extent..=extent).len());
        let show =
            |((extent, shard, axis), (_, summary))| ExtentSummary { extent, shard, axis, summary };
        Ok(sums.into_iter().map(show).collect())
    }
}

#[cfg(test)]
mod tests {
    use erasure::WorkerPool;
    use protocol::{Axis, Extent, NodeId, Purpose, Sealed, Shard, StripeId, StripeSet, Volume};
    use store::{
        Limits,
        memory::{Lie, MemoryDisk},
    };

    use super::*;
    use crate::scrub::read_back::tests::on_a_disk;

    const BLOBS: usize = 10;

    async fn with_blobs() -> (Arc<Node>, MemoryDisk, Summarize) {
        let (node, disk) = on_a_disk(Limits::FLASH, Purpose::Upload, 0).await;
        let (code, volume) = (node.joined().unwrap().code, Volume(0));
        let stripes = StripeSet::from_iter((0..BLOBS as u64).map(|it| Extent(it).stripe(0)));
        let sealed = Sealed::new(vec![7; 60_000], None);
        for number in stripes.iter() {
            let stripe = sealed.named(StripeId { volume, number });
            let sliver = |shard, axis| {
                let list = [vec![(axis, stripe.sliver_on(code, shard))]];
                let (layout, root) = (stripe.layout(code), &stripe.root.0);
                let made = layout.encode(root, sealed.payload(), &list, WorkerPool::ALONE);
                Sliver { stripe, shard, axis, bytes: made.concat().into() }
            };
            let all = (0..4).flat_map(|it| Axis::BOTH.map(|axis| sliver(Shard(it), axis)));
            node.store.put(all.collect(), Purpose::Upload).await.unwrap();
        }
        node.state.lock().asked = Some(tokio::time::Instant::now());
        (node, disk, Summarize { node: NodeId(0), volume, stripes })
    }

    #[tokio::test]
    async fn a_read_that_fails_now_is_not_left_out_in_silence() {
        let (node, disk, call) = with_blobs().await;
        disk.state().lie = Some(Lie { fails: true, share: 0.2, seed: 0 });
        assert!(node.summarize(call).await.is_err());
    }

    #[tokio::test]
    async fn flash_reads_a_stripes_slivers_in_one_request() {
        let (node, disk, call) = with_blobs().await;
        let before = disk.state().direct_reads;
        let sums = node.summarize(call).await.unwrap();
        let requests = disk.state().direct_reads - before;
        assert_eq!(sums.len(), BLOBS * 4 * Axis::BOTH.len());
        assert!((1..=2 * BLOBS).contains(&requests), "it made {requests} requests");
    }
}
