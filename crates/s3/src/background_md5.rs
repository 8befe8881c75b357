//! MD5 is slower than all else that is done to a body, so it runs on another thread.

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use md5::{Digest, Md5};
use tokio::sync::mpsc;

/// It may lag by twice this many pieces.
const LAG: usize = 16;

/// It is worked out whether or not anybody waits for it.
pub type PendingMd5 = Shared<BoxFuture<'static, [u8; 16]>>;

pub struct BackgroundMd5 {
    pieces: mpsc::Sender<Bytes>,
    md5: PendingMd5,
}

impl BackgroundMd5 {
    /// It takes a thread only while it has something to hash.
    pub fn start() -> BackgroundMd5 {
        let (pieces, mut waiting) = mpsc::channel::<Bytes>(LAG);
        let task = host::spawn(async move {
            let (mut md5, mut batch) = (Md5::new(), vec![]);
            while waiting.recv_many(&mut batch, LAG).await > 0 {
                let hash = host::spawn_blocking(move || {
                    batch.drain(..).for_each(|bytes| md5.update(&bytes));
                    (md5, batch)
                });
                (md5, batch) = hash.await.expect("hashing doesn't panic");
            }
            <[u8; 16]>::from(md5.finalize())
        });
        let md5 = task.map(|md5| md5.expect("hashing doesn't panic"));
        BackgroundMd5 { pieces, md5: md5.boxed().shared() }
    }

    pub async fn update(&self, bytes: Bytes) {
        self.pieces.send(bytes).await.expect("hashing doesn't panic");
    }

    pub fn finish(self) -> PendingMd5 {
        self.md5
    }
}
