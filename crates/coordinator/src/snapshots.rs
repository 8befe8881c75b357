//! Serving the gateway that takes a [snapshot of the catalog](protocol::snapshot), and saying how old the
//! newest is.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use ledger::Prefetch;
use parking_lot::Mutex;
use protocol::{
    CertifiedStripe, ClusterVersion, RpcError,
    catalog::PAGE,
    snapshot::{
        AddPiece, CatalogPage, DescribePiece, FinishSnapshot, GetSnapshotTask, ReadCatalog,
        SNAPSHOT_EVERY, SnapshotTask,
    },
};
use telemetry::Sink;
use tokio::time::sleep;

use crate::{Coordinator, uploads::choose_stripes};

/// Two have been missed. `deploy/alerts.yml` has it too.
const OVERDUE: Duration = SNAPSHOT_EVERY.saturating_mul(3);

const LOOK_EVERY: Duration = Duration::from_secs(2);

/// As the ledger had it at the last look. There is none until the cluster's version has snapshots.
#[derive(Default)]
pub struct SnapshotAge(Mutex<Option<Age>>);

#[derive(Clone, Copy)]
struct Age {
    /// Of the ledger, if there is no snapshot.
    age: Duration,
    has_snapshot: bool,
}

impl SnapshotAge {
    pub fn seconds(&self) -> Option<u64> {
        self.0.lock().filter(|it| it.has_snapshot).map(|it| it.age.as_secs())
    }

    pub fn warning(&self) -> Option<String> {
        let Age { age, has_snapshot } = self.0.lock().filter(|it| it.age > OVERDUE)?;
        let state = match has_snapshot {
            true => format!("The catalog's snapshot is {} days old", age.as_secs() / 86_400),
            false => "The catalog has no snapshot yet, so only a backup has its older names".into(),
        };
        Some(format!(
            "{state}. The record of edits grows until a gateway has taken one. If that fails, its log says why."
        ))
    }

    pub fn measure(&self, sink: &mut Sink) {
        if let Some(Age { age, .. }) = *self.0.lock() {
            let help = "Of the catalog's newest snapshot, or with none of the ledger";
            sink.gauge("snapshot_age_seconds", help, age.as_secs_f64());
        }
    }
}

impl Coordinator {
    /// The ledger's time, if the cluster's version has snapshots.
    fn time_for_snapshots(&self) -> Result<Option<Duration>, RpcError> {
        self.with_cache(|it| (it.view().fleet.version >= ClusterVersion::V13).then(|| it.now()))
    }

    pub(crate) async fn snapshot_age_loop(&self) {
        loop {
            // The reconcile loop logs what is wrong with the ledger.
            if let Ok(Some(now)) = self.time_for_snapshots()
                && let Ok(began) = self.newest_snapshot_began(now).await
            {
                let age = now.saturating_sub(began.unwrap_or_default());
                *self.snapshot_age.0.lock() = Some(Age { age, has_snapshot: began.is_some() });
            }
            sleep(LOOK_EVERY).await;
        }
    }

    async fn newest_snapshot_began(&self, now: Duration) -> ledger::Result<Option<Duration>> {
        if now < SNAPSHOT_EVERY {
            return Ok(None);
        }
        Ok(self.ledger.reader().newest_snapshot().await?.map(|it| it.began))
    }

    pub(crate) async fn snapshot_task(
        self: Arc<Self>,
        GetSnapshotTask { worker }: GetSnapshotTask,
    ) -> Result<SnapshotTask, RpcError> {
        if self.time_for_snapshots()? < Some(SNAPSHOT_EVERY) {
            return Ok(SnapshotTask::Rest);
        }
        Ok(self.prove(vec![], move |txn| txn.snapshot_task(worker).boxed()).await?)
    }

    pub(crate) async fn read_catalog(
        self: Arc<Self>,
        read: ReadCatalog,
    ) -> Result<CatalogPage, RpcError> {
        Ok(self.ledger.reader().catalog_page(read, PAGE).await?)
    }

    pub(crate) async fn describe_piece(
        self: Arc<Self>,
        DescribePiece { upload, stripes }: DescribePiece,
    ) -> Result<Vec<CertifiedStripe>, RpcError> {
        let chosen = self.prove(vec![Prefetch::stripes_of(upload.into())], move |txn| {
            async move { choose_stripes(txn, upload.into(), &stripes).await }.boxed()
        });
        Ok(chosen.await?)
    }

    pub(crate) async fn add_piece(self: Arc<Self>, add: AddPiece) -> Result<(), RpcError> {
        let owner = add.piece.upload.into();
        let added = self.prove(vec![Prefetch::stripes_of(owner)], move |txn| {
            Box::pin(async move {
                let stripes = choose_stripes(txn, owner, &add.piece.stripes).await?;
                txn.add_piece(add, stripes).await
            })
        });
        Ok(added.await?)
    }

    pub(crate) async fn finish_snapshot(
        self: Arc<Self>,
        FinishSnapshot { last }: FinishSnapshot,
    ) -> Result<(), RpcError> {
        Ok(self.prove(vec![], move |txn| txn.finish_snapshot(last).boxed()).await?)
    }
}
