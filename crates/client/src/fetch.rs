//! Reading bytes of one stripe: its rows are gathered, decoded if need be, and verified.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use erasure::{Layout, SliverIndex};
use protocol::{Cause, CertifiedStripe, Code, Damaged, Stripe, Tree};
use tokio::time::{Instant, sleep};

use crate::{
    Client, Error, PAUSE, Result, compute,
    gather::{Gather, Rows},
};

/// Verified bytes are handed on in buffers of this size, each of which can be freed alone.
const FRAME: usize = 256 << 10;

/// With too few slivers to be had, a read is tried again for this long, in case the view is old.
const READ_TIMEOUT: Duration = Duration::from_millis(1500);

impl Client {
    /// Gives these bytes of a stripe's body, verified.
    pub(crate) async fn read(
        self: Arc<Self>,
        certified: CertifiedStripe,
        bytes: Range<usize>,
    ) -> Result<Vec<Bytes>> {
        let (began, stripe) = (Instant::now(), certified.stripe);
        let mut distrusted = vec![];
        loop {
            let fleet = self.view()?.fleet;
            let (code, layout) = (fleet.code, stripe.layout(fleet.code));
            let wanted = layout.rows_of(stripe.blocks_around(bytes.clone()));
            let wanted = wanted.chain(layout.rows_of(stripe.tree_range())).map(usize::from);
            let gather = Gather::new(&self, &fleet, &certified, &distrusted);
            let why = match gather.run(wanted.collect()).await {
                Ok(rows) => {
                    let bytes = bytes.clone();
                    match compute(move || rows.verified(code, &stripe, bytes)).await? {
                        Ok(frames) => return Ok(frames),
                        Err(damaged) => {
                            tracing::error!("stripe {}: {damaged}", stripe.id);
                            distrusted.extend(layout.rows_of(damaged.0.clone()).map(usize::from));
                            Error::unavailable(Cause::Nodes, damaged)
                        }
                    }
                }
                Err(why) => {
                    sleep(3 * PAUSE).await;
                    why
                }
            };
            if began.elapsed() > READ_TIMEOUT {
                return Err(why);
            }
        }
    }
}

impl Rows {
    fn verified(
        self,
        code: Code,
        stripe: &Stripe,
        bytes: Range<usize>,
    ) -> Result<Vec<Bytes>, Damaged> {
        let layout = stripe.layout(code);
        let decoded;
        let rows: Vec<&[u8]> = if self.decode {
            let slivers = (0..).map(SliverIndex).zip(&self.slivers);
            let present = slivers.filter_map(|(index, sliver)| Some((index, sliver.as_deref()?)));
            decoded = layout.decode(present).map_err(|_| Damaged(bytes.clone()))?;
            decoded.chunks(layout.row_len()).collect()
        } else {
            self.slivers.iter().map(|sliver| sliver.as_deref().unwrap_or_default()).collect()
        };
        let tree = copy_out(layout, &rows, stripe.tree_range());
        let tree = Tree::verified(stripe, &tree)?;
        let blocks = stripe.blocks_around(bytes.clone());
        let frame = |start: usize| {
            let end = blocks.end.min(start + FRAME);
            let frame = copy_out(layout, &rows, start..end);
            tree.check(start, &frame)?;
            Ok(Bytes::from(frame).slice(bytes.start.max(start) - start..bytes.end.min(end) - start))
        };
        blocks.clone().step_by(FRAME).map(frame).collect()
    }
}

fn copy_out(layout: Layout, rows: &[&[u8]], bytes: Range<usize>) -> Vec<u8> {
    let mut out = Vec::with_capacity(bytes.len());
    for row in layout.rows_of(bytes.clone()).map(usize::from) {
        let start = row * layout.row_len();
        let end = rows[row].len().min(bytes.end - start);
        out.extend_from_slice(&rows[row][bytes.start.saturating_sub(start)..end]);
    }
    out
}
