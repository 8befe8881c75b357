//! Taking [snapshots of the catalog](protocol::snapshot). The ledger has the place of the walk, so any gateway
//! can go on from where another has stopped.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use protocol::{
    Cause, CertifiedStripe, ClusterVersion, PieceId, Session, encoding,
    snapshot::{
        AddPiece, CatalogPage, DescribePiece, FinishSnapshot, GetSnapshotTask, PieceBody,
        ReadCatalog, SnapshotTask,
    },
};
use tokio::time::sleep;

use crate::{Client, Error, Result, Transfer, high_water_mark::Commit};

/// A piece takes no more pages once it has this many bytes. It is in memory three times at most.
const PIECE_BYTES: usize = 16 << 20;

/// A piece may have so many more, if memory is short. Its row lists them all.
const SHORT_STRIPES: usize = 64;

const ASK_EVERY: Duration = Duration::from_secs(5);

/// The pause doubles up to this while pieces fail, since the nodes keep each for `delete-after`.
const LONGEST_PAUSE: Duration = Duration::from_secs(1800);

impl Client {
    pub async fn keep_snapshots(self: &Arc<Self>) {
        let (ask, mut pause) = (GetSnapshotTask { worker: Session(rand::random()) }, ASK_EVERY);
        loop {
            // Every request says what is wrong with the ledger.
            let task = match self.view() {
                Ok(view) if view.fleet.version >= ClusterVersion::V13 => self.call(&ask).await.ok(),
                _ => None,
            };
            let done = match task.unwrap_or(SnapshotTask::Rest) {
                SnapshotTask::Rest => {
                    sleep(ASK_EVERY).await;
                    continue;
                }
                SnapshotTask::AskAgain => Ok(()),
                SnapshotTask::Write { previous, from } => self.write_piece(previous, from).await,
                SnapshotTask::Attest { last, commit_number } => {
                    self.finish_snapshot(last, Commit::numbered(commit_number)).await
                }
            };
            if let Err(why) = done {
                tracing::warn!("the catalog's snapshot must wait: {why}");
                sleep(pause).await;
                pause = LONGEST_PAUSE.min(2 * pause);
            } else {
                pause = ASK_EVERY;
            }
        }
    }

    /// It is saved on a fleet that refuses uploads too, since rows expire only behind a snapshot.
    async fn write_piece(self: &Arc<Self>, previous: PieceId, mut from: ReadCatalog) -> Result<()> {
        let (mut body, mut len) = (PieceBody::default(), 0);
        let (next, seen) = loop {
            let CatalogPage { rows, next, seen } = self.call_with_retries(&from).await?;
            len += rows.len();
            body.pages.push(rows);
            match next {
                Some(cursor) if len < PIECE_BYTES => from = ReadCatalog { since: seen, cursor },
                next => break (next, seen),
            }
        };
        let body = Bytes::from(encoding::encode(&{ body }));
        let mut upload = self.begin_upload(
            None,
            self.admission.account(Transfer::Upload),
            None,
            SHORT_STRIPES,
            None,
        )?;
        upload.write(body.clone()).await?;
        let (claim, saving, _) = upload.save_rest().await?;
        let piece = DescribePiece { upload: claim.id, stripes: saving.certified().await?.ids() };
        if self.read_stripes(&self.call_with_retries(&piece).await?).await? != body {
            return Err(Error::unavailable(Cause::Nodes, "a piece was read back with other bytes"));
        }
        self.call(&AddPiece { previous, piece, next, seen }).await
    }

    /// A copy of the ledger that has gone back could have written every piece, but fails here.
    async fn finish_snapshot(&self, last: PieceId, commit: Commit) -> Result<()> {
        self.confirm_commit_unforked(commit, true).await?;
        self.call(&FinishSnapshot { last }).await?;
        self.confirm_every_edit().await?;
        tracing::info!("took a snapshot of the catalog");
        Ok(())
    }

    /// Their data, verified.
    pub async fn read_stripes(self: &Arc<Self>, stripes: &[CertifiedStripe]) -> Result<Vec<u8>> {
        let mut data = vec![];
        for &it in stripes {
            for bytes in self.clone().read(it, 0..it.stripe.data_len as usize).await? {
                data.extend_from_slice(&bytes);
            }
        }
        Ok(data)
    }
}
