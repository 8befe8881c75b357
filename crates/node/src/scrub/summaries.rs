//! Reading slivers for their [summaries](erasure::Summaries), by which `fsck` checks their parity.

use std::{collections::BTreeMap, sync::Arc};

use protocol::{
    RpcError,
    parity::{ExtentSummary, Summarize},
};
use store::{DiskKind, Sliver};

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
            let mut unread = stripes.clone();
            while !unread.is_empty() {
                let step = self.read_quickly(slices, &mut unread).await?;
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
