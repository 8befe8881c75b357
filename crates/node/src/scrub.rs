//! Reading what is stored, to find rot before an editor or a rebuild does. The store forgets a
//! sliver that fails its checksum, and the healing loop then finds it missing.

use std::{pin::pin, sync::Arc, time::Duration};

use futures::{Stream, StreamExt, stream};
use protocol::{RpcError, to_node::Scrub};
use tokio::time::{sleep, timeout};

use crate::{Node, background, watchdog::hung};

/// The scrub uses one part in this many of the repair rate. If that rate can move a node in a
/// day or two, every byte is read about once a month.
const SHARE: u32 = 20;

/// The pause before a pass, so that a nearly empty node doesn't read itself without end. It is
/// short while the disk is in doubt, after a start or any rot, and doubles with each clean pass.
const MIN_PAUSE: Duration = Duration::from_secs(60);
const MAX_PAUSE: Duration = Duration::from_secs(24 * 3600);

/// Long enough that a disk spends more of its time reading than seeking.
const LONGEST_READ: usize = 2 << 20;

/// With nothing read for this long, `fsck` goes on without this node. It is far longer than the
/// watchdog's limit, since `fsck` loads every disk at once, and a wrong guess is a false alarm.
const HUNG_AFTER: Duration = Duration::from_secs(30);

impl Node {
    pub(crate) async fn scrub(&self) {
        let mut pause = MIN_PAUSE;
        loop {
            let rotten = self.store.stats().rotten;
            sleep(pause).await;
            // At most a second's share, since a repair may have to wait behind it.
            let a_second = (self.reading.rate() / u64::from(SHARE)) as usize;
            let mut pass = pin!(self.pass(a_second.min(LONGEST_READ)));
            while let Some(bytes) = pass.next().await {
                self.reading.take(bytes).await;
                let took = Duration::from_secs_f64(bytes as f64 / self.reading.rate() as f64);
                sleep(took * (SHARE - 1)).await;
            }
            self.counts.scrubbed();
            let clean = self.store.stats().rotten == rotten;
            pause = if clean { MAX_PAUSE.min(2 * pause) } else { MIN_PAUSE };
        }
    }

    /// A whole pass at full speed, for `fsck`.
    pub(crate) async fn scrub_now(self: Arc<Self>, _: Scrub) -> Result<(), RpcError> {
        self.joined()?;
        let _alone = self.scrubbing.lock().await;
        let mut pass = pin!(self.pass(LONGEST_READ));
        while timeout(HUNG_AFTER, pass.next()).await.map_err(|_| hung())?.is_some() {}
        self.counts.scrubbed();
        Ok(())
    }

    /// Takes a step each time that it is asked, and gives the bytes that it checked.
    fn pass(&self, read_len: usize) -> impl Stream<Item = usize> + use<> {
        let store = self.store.clone();
        let step = |mut scrub: store::Scrub| background::run(move || Some((scrub.next()?, scrub)));
        stream::once(background::run(move || store.scrub(read_len)))
            .flat_map(move |scrub| stream::unfold(scrub, step))
    }
}
