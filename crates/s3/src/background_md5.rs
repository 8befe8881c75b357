//! MD5 is slower than all else that is done to a body, so it runs on another thread.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use crate::{body::SMALL, md5_lanes::Md5};

/// It may lag by twice this many pieces, each of which keeps a read buffer alive.
const MOST_PIECES: usize = 16;

/// Each body may lag by [`SMALL`], within its connection's allowance, and all of them together by
/// this much more. That spares a few fast ones from waiting for a thread at each piece.
static SHARED_LAG: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Semaphore::new(16 << 20).into());

/// It is worked out whether or not anybody waits for it.
pub type PendingMd5 = Shared<BoxFuture<'static, [u8; 16]>>;

pub struct BackgroundMd5 {
    pieces: mpsc::Sender<(Bytes, OwnedSemaphorePermit)>,
    lag: Arc<Semaphore>,
    md5: PendingMd5,
}

impl BackgroundMd5 {
    /// It takes a lane only while it has something to hash.
    pub fn start() -> BackgroundMd5 {
        let (pieces, mut waiting) = mpsc::channel::<(Bytes, _)>(MOST_PIECES);
        let task = host::spawn(async move {
            let (mut md5, mut batch) = (Md5::new(), vec![]);
            while waiting.recv_many(&mut batch, MOST_PIECES).await > 0 {
                let (pieces, _lag): (_, Vec<_>) = batch.drain(..).unzip();
                md5 = md5.absorb(pieces).await;
            }
            md5.finish()
        });
        let md5 = task.map(|md5| md5.expect("hashing doesn't panic"));
        BackgroundMd5 { pieces, lag: Semaphore::new(SMALL).into(), md5: md5.boxed().shared() }
    }

    pub async fn update(&self, bytes: Bytes) {
        let len = bytes.len();
        let own = || self.lag.clone().acquire_many_owned(len.min(SMALL) as u32);
        let lag = match SHARED_LAG.clone().try_acquire_many_owned(len as u32) {
            Ok(shared) => shared,
            Err(_) => own().await.expect("it is never closed"),
        };
        let is_covered = lag.num_permits() == len;
        self.pieces.send((bytes, lag)).await.expect("hashing doesn't panic");
        if !is_covered {
            // Its caller answers for it, until it has been hashed.
            own().await.ok();
        }
    }

    pub fn finish(self) -> PendingMd5 {
        self.md5
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// On one thread nothing is hashed until the test waits.
    #[tokio::test]
    async fn bodies_that_outrun_their_hashes_keep_to_their_allowance() {
        for len in [SMALL, 1 << 20] {
            let piece = Bytes::from(vec![7; len]);
            let bodies = Vec::from_iter((0..20).map(|_| BackgroundMd5::start()));
            let is_taken = |md5: &&BackgroundMd5| {
                tokio::task::unconstrained(md5.update(piece.clone())).now_or_never().is_some()
            };
            let taken = bodies.iter().flat_map(|it| std::iter::repeat(it).take_while(is_taken));
            assert!(taken.count() * len <= 20 * SMALL + (16 << 20));
        }
    }
}
