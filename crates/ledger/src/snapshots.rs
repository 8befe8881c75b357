//! Which [snapshots](protocol::snapshot) the cluster keeps, and how far the next has come.

use std::{collections::BTreeMap, time::Duration};

use futures::FutureExt;
use protocol::{
    CertifiedStripe, ClusterVersion, CommitNumber, PieceId, RpcError, Session,
    edits::{Outcome, RowId},
    snapshot::{
        AddPiece, CatalogCursor, Piece, ReadCatalog, SNAPSHOT_EVERY, Snapshot, SnapshotTask,
    },
};
use serde::{Deserialize, Serialize};
use sqlx::query_scalar;

use crate::{
    Owner, Prefetch, Reader, Result, Txn, decode, encode, recovery::LACKS_EDITS, sql::sql,
};

const DOCUMENT: &str = "next_snapshot";

const NEWEST: &str = "SELECT body FROM snapshots ORDER BY from_row DESC LIMIT 1";

/// Another gateway goes on with the snapshot of one that has been silent for this long.
const WORKER_SILENT_FOR: Duration = Duration::from_secs(60);

/// In one transaction. Each has a stripe or a few.
const PIECES_FREED: i64 = 64;

#[derive(Serialize, Deserialize)]
pub(crate) struct NextSnapshot {
    id: PieceId,
    last: PieceId,
    from: RowId,
    began: Duration,
    rebuilt: CommitNumber,
    /// `None` once it has all its pieces.
    cursor: Option<CatalogCursor>,
    worker: Session,
    heard: Duration,
}

impl Reader {
    pub async fn newest_snapshot(&self) -> Result<Option<Snapshot>> {
        let select = query_scalar(NEWEST);
        let body: Option<Vec<u8>> =
            self.read(|db| async { Ok(select.fetch_optional(db).await?) }.boxed()).await?;
        body.as_deref().map(decode).transpose()
    }
}

impl Txn {
    /// A rebuild may have put rows before its `from`, and so ends it.
    async fn next_snapshot(&mut self) -> Result<Option<NextSnapshot>> {
        let next: Option<NextSnapshot> = self.document(DOCUMENT).await?;
        Ok(next.filter(|it| it.rebuilt == self.fleet().history.last_rebuild()))
    }

    async fn is_snapshot_due(&mut self) -> Result<bool> {
        let newest = self.db.first::<(Vec<u8>,)>(sql!(NEWEST)).await?;
        Ok(match newest.map(|(body,)| decode::<Snapshot>(&body)).transpose()? {
            Some(it) if it.rebuilt != self.fleet().history.last_rebuild() => true,
            newest => self.now() >= newest.map_or(Duration::ZERO, |it| it.began) + SNAPSHOT_EVERY,
        })
    }

    pub async fn snapshot_task(&mut self, worker: Session) -> Result<SnapshotTask> {
        if self.fleet().version < ClusterVersion::V13 {
            return Ok(SnapshotTask::Rest);
        }
        let (next, now) = (self.next_snapshot().await?, self.now());
        let next = match next {
            Some(it) if it.worker != worker && now < it.heard + WORKER_SILENT_FOR => {
                return Ok(SnapshotTask::Rest);
            }
            Some(it) => NextSnapshot { worker, heard: now, ..it },
            None if self.free_pieces().await? => return Ok(SnapshotTask::AskAgain),
            None if !self.is_snapshot_due().await? => return Ok(SnapshotTask::Rest),
            None => {
                let (id, rebuilt) = (PieceId(rand::random()), self.fleet().history.last_rebuild());
                let from = self.newest_edit().await?.unwrap_or_default();
                let cursor = Some(CatalogCursor::default());
                NextSnapshot { id, last: id, from, began: now, rebuilt, cursor, worker, heard: now }
            }
        };
        self.set_short_document(DOCUMENT, &next);
        let (last, since) = (next.last, self.changes());
        Ok(match next.cursor {
            Some(cursor) => {
                SnapshotTask::Write { previous: last, from: ReadCatalog { since, cursor } }
            }
            None => SnapshotTask::Attest { last, commit_number: since },
        })
    }

    /// The stripes must be exactly those that the upload owns.
    pub async fn add_piece(&mut self, add: AddPiece, stripes: Vec<CertifiedStripe>) -> Result<()> {
        let AddPiece { previous, piece, next: cursor, seen } = add;
        let next = self.next_snapshot().await?;
        let Some(next) = next.filter(|it| it.last == previous && it.cursor.is_some()) else {
            return Ok(());
        };
        // It may show a deletion that a failover has undone, and that no row has.
        if self.lacks(seen) || self.commits().has_forgotten(seen) {
            return Err(
                RpcError::unavailable("the ledger may have lost what the piece shows").into()
            );
        }
        let id = PieceId(rand::random());
        self.transfer_stripes(&stripes, piece.upload.into(), Owner::Snapshot(id));
        let piece = Piece { id, snapshot: next.id, previous, stripes };
        self.set_short_document(DOCUMENT, &NextSnapshot { last: id, cursor, ..next });
        self.apply(Outcome::PieceSaved { piece }).await
    }

    /// Once the nodes have attested a commit that has this piece.
    pub async fn finish_snapshot(&mut self, last: PieceId) -> Result<()> {
        let next = self.next_snapshot().await?.filter(|it| it.last == last && it.cursor.is_none());
        let Some(NextSnapshot { id, from, began, rebuilt, .. }) = next else { return Ok(()) };
        let (ended, lacks_edits) = (self.now(), self.document(LACKS_EDITS).await?);
        let delete = sql!("DELETE FROM documents WHERE name = $1", DOCUMENT);
        self.db.write_keys(delete).forget(&Prefetch::document(DOCUMENT));
        let snapshot = Snapshot { id, last, from, began, ended, rebuilt, lacks_edits };
        self.apply(Outcome::SnapshotTaken { snapshot }).await
    }

    pub(crate) fn store_piece(&mut self, piece: &Piece) {
        let insert = "INSERT INTO snapshot_pieces VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
        _ = self.db.write_row(sql!(insert, piece.id.0, piece.snapshot.0, encode(piece)));
    }

    /// The nodes may yet lack the row of the newest, and its disks may fail. So the one before it stays.
    pub(crate) fn store_snapshot(&mut self, snapshot: &Snapshot) {
        let insert = "INSERT INTO snapshots VALUES ($1, $2, $3) ON CONFLICT DO NOTHING";
        self.db.write(sql!(insert, snapshot.id.0, snapshot.from.0, encode(snapshot)));
        self.db.write(sql!(
            "DELETE FROM snapshots
             WHERE id NOT IN (SELECT id FROM snapshots ORDER BY from_row DESC LIMIT 2)"
        ));
    }

    /// Frees some of those that no snapshot has, while none is being taken. Says whether there were any.
    async fn free_pieces(&mut self) -> Result<bool> {
        // It has two snapshots' pieces as a rule, and this steps over them.
        const UNUSED: &str = "SELECT id FROM snapshot_pieces WHERE snapshot IN (
                WITH RECURSIVE every (id) AS (
                    SELECT (SELECT snapshot FROM snapshot_pieces ORDER BY snapshot LIMIT 1)
                    UNION ALL SELECT (SELECT snapshot FROM snapshot_pieces WHERE snapshot > every.id
                                      ORDER BY snapshot LIMIT 1) FROM every WHERE id IS NOT NULL)
                SELECT id FROM every WHERE id NOT IN (SELECT id FROM snapshots)) LIMIT $1";
        let mut owners = vec![];
        for (id,) in self.db.query::<(Vec<u8>,)>(sql!(UNUSED, PIECES_FREED)).await? {
            owners.push(Owner::Snapshot(decode(&id)?));
            self.db.write(sql!("DELETE FROM snapshot_pieces WHERE id = $1", id));
            self.changes();
        }
        let has_any = !owners.is_empty();
        self.drop_stripes_of_all(owners).await.map(|()| has_any)
    }

    /// For the end of a rebuild, which has kept the stripes that it found in no blob as an unfinished
    /// upload's. Takes the snapshots' back, and forgets a snapshot that lacks any.
    pub(crate) async fn reclaim_snapshots(&mut self) -> Result<()> {
        for (body,) in self.db.query::<(Vec<u8>,)>(sql!("SELECT body FROM snapshots")).await? {
            let (snapshot, mut pieces) = (decode::<Snapshot>(&body)?, BTreeMap::new());
            let select =
                sql!("SELECT body FROM snapshot_pieces WHERE snapshot = $1", snapshot.id.0);
            for (body,) in self.db.query::<(Vec<u8>,)>(select).await? {
                let piece: Piece = decode(&body)?;
                pieces.insert(piece.id, piece);
            }
            let pieces = snapshot.pieces(|id| pieces.get(&id));
            if !self.reclaim(pieces.as_deref()).await? {
                self.db.write(sql!("DELETE FROM snapshots WHERE id = $1", snapshot.id.0));
            }
        }
        while self.free_pieces().await? {}
        Ok(())
    }

    /// It takes all or none, since another rebuild may find what this one lacks.
    async fn reclaim(&mut self, pieces: Option<&[&Piece]>) -> Result<bool> {
        let Some(pieces) = pieces else { return Ok(false) };
        let wanted =
            || pieces.iter().flat_map(|piece| piece.stripes.iter().map(|it| (piece.id, it.stripe)));
        let live = self.in_extents_of(Vec::from_iter(wanted().map(|(_, it)| it.id))).await?;
        let live = BTreeMap::from_iter(live.into_iter().map(|it| (it.0.stripe.id, it)));
        let find = |(piece, stripe): (_, protocol::Stripe)| {
            let &(found, owner) = live.get(&stripe.id).filter(|it| it.0.stripe == stripe)?;
            Some((piece, found, owner))
        };
        let Some(found) = wanted().map(find).collect::<Option<Vec<_>>>() else { return Ok(false) };
        // A ledger that catches up has kept its own.
        for (piece, stripe, owner) in found.into_iter().filter(|it| it.2 != Owner::Snapshot(it.0)) {
            self.transfer_stripes(&[stripe], owner, Owner::Snapshot(piece));
        }
        Ok(true)
    }
}
