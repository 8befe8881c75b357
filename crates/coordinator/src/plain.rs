//! Serving the gateways that rewrite [plain blobs](protocol::plain), and saying how much is left.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::{Prefetch, Txn};
use parking_lot::Mutex;
use protocol::{
    Blob, ClusterVersion, RpcError, SavedBlob,
    plain::{PlainBlobs, ReplacePlain, TakePlainBlobs},
};
use telemetry::Sink;
use tokio::time::{Instant, sleep};

use crate::{
    Coordinator,
    uploads::{choose_stripes, prefetches_of_blob},
};

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// An archive's count reads a million rows. So many times as long passes until the next.
const REST: u32 = 100;

/// As the ledger had them at the last look. There is no count until the cluster encrypts.
#[derive(Default)]
pub struct PlainBytes(Mutex<Option<u64>>);

impl PlainBytes {
    pub fn get(&self) -> Option<u64> {
        *self.0.lock()
    }

    pub fn measure(&self, sink: &mut Sink) {
        if let Some(bytes) = self.get() {
            sink.gauge(
                "plain_bytes",
                "On the nodes, of live stripes that are not encrypted",
                bytes as f64,
            );
        }
    }
}

impl Coordinator {
    pub(crate) async fn plain_bytes_loop(&self) {
        loop {
            let began = Instant::now();
            // The reconcile loop logs what is wrong with the ledger.
            let took = self.count_plain_bytes().await.map(|()| began.elapsed()).unwrap_or_default();
            sleep((REST * took).clamp(LOOK_EVERY, 30 * LOOK_EVERY)).await;
        }
    }

    async fn count_plain_bytes(&self) -> Result<(), RpcError> {
        let fleet = self.with_cache(|it| it.view().fleet.clone())?;
        if fleet.version < ClusterVersion::V13 {
            return Ok(());
        }
        let bytes = self.ledger.reader().plain_bytes().await?;
        if fleet.is_all_encrypted != (bytes == 0) {
            let note = self.ledger.transact(vec![], |txn| {
                Box::pin(async {
                    let has_plain = txn.has_plain_stripes().await?;
                    txn.fleet_mut().note_plain(has_plain);
                    Ok(())
                })
            });
            note.await?;
        }
        *self.plain_bytes.0.lock() = Some(bytes);
        Ok(())
    }

    pub(crate) async fn take_plain_blobs(
        self: Arc<Self>,
        TakePlainBlobs { session, gives_back }: TakePlainBlobs,
    ) -> Result<Option<PlainBlobs>, RpcError> {
        let taken = self.prove(vec![], move |txn| {
            Box::pin(async move {
                if txn.fleet().version < ClusterVersion::V13 {
                    return Ok(None);
                }
                gives_back.into_iter().for_each(|it| txn.give_back_plain_lease(session, it));
                txn.take_plain_lease(session).await
            })
        });
        let Some((lease, gateways)) = taken.await? else { return Ok(None) };
        let blobs = self.ledger.reader().plain_blobs(lease).await?;
        Ok(Some(PlainBlobs { lease, blobs, gateways }))
    }

    pub(crate) async fn replace_plain(
        self: Arc<Self>,
        call: ReplacePlain,
    ) -> Result<bool, RpcError> {
        let mut prefetches = prefetches_of_blob(call.read.id);
        prefetches.push(Prefetch::stripes_of(call.upload.into()));
        Ok(self.prove(prefetches, move |txn| replace(txn, call).boxed()).await?)
    }
}

async fn replace(txn: &mut Txn, call: ReplacePlain) -> ledger::Result<bool> {
    let ReplacePlain { read, upload, stripes } = call;
    let was_read = |it: &Blob| SavedBlob::new(it, false).copy() == read.copy();
    let Some(old) = txn.blob(read.id).await?.filter(was_read) else { return Ok(false) };
    // The call may have waited while the fleet fell beyond f.
    if txn.fleet().margin() < 0 {
        return Ok(false);
    }
    let new = Blob { stripes: choose_stripes(txn, upload.into(), &stripes).await?, ..old };
    let size: u64 = new.stripes.iter().map(|it| u64::from(it.stripe.data_len)).sum();
    let has_manifest = new.stripes.last().is_some_and(|it| it.stripe.manifest_len > 0);
    if size != new.size || !has_manifest || !new.is_encrypted() {
        return Err(RpcError::invalid("those stripes are no encrypted copy of the blob").into());
    }
    txn.replace_stripes(&new, upload.into()).await?;
    // A certificate now lists the new stripes, and so waits until the nodes know of them.
    txn.recommit_blob(new.id);
    Ok(true)
}
