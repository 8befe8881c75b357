//! Reads that may not go on. A player seeks by asking for all from some point on, and hanging up
//! when it has enough.

use std::{future::ready, mem, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::{Stream, StreamExt, stream};
use protocol::Blob;

use crate::{Client, Result, Transfer};

/// Where the first steps end. They go on past what the sockets' buffers can swallow.
const STEPS: [u64; 8] =
    [256 << 10, 1 << 20, 2 << 20, 4 << 20, 6 << 20, 8 << 20, 12 << 20, 16 << 20];

impl Client {
    /// Like [`Client::open`], but a long read fetches far ahead only once it has gone on a while.
    pub async fn seek(
        self: &Arc<Self>,
        mut blob: Arc<Blob>,
        range: Range<u64>,
    ) -> Result<impl Stream<Item = Result<Bytes>> + use<>> {
        let is_long = range.end - range.start > STEPS[STEPS.len() - 1];
        let steps = STEPS.iter().filter(|_| is_long).map(|step| range.start + step);
        let ends: Vec<_> = steps.chain([range.end]).collect();
        let first = range.start..ends[0];
        let first = self.open_current(&mut blob, first.clone(), first).await?;
        let later: Vec<_> = ends.windows(2).map(|ends| ends[0]..ends[1]).collect();
        let (client, account) = (self.clone(), self.admission.account(Transfer::Read));
        let steps = stream::iter(later).flat_map(move |step| {
            client.download_for(account.clone(), None, blob.clone(), step.clone(), step)
        });
        // Nothing follows an error, which would leave a gap.
        Ok(first.chain(steps).scan(false, |failed, frame| {
            ready((!mem::replace(failed, frame.is_err())).then_some(frame))
        }))
    }
}
