//! Snapshots of the catalog, which stand in for a backup of the ledger.
//!
//! Each day a gateway walks the catalog, and saves it on the nodes a piece at a time. A piece is
//! plain stripes and no blob, so no token can name it. The [record of edits](crate::edits) lists the
//! pieces with their stripes' roots, and its signature so covers their bytes.
//!
//! The walk takes no lock. A rebuild makes up for the edits that raced it by replaying all the rows
//! since it began.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    CertifiedStripe, CommitNumber, PieceId, Session, StripeId, UploadId, call::calls, edits::RowId,
};

calls! {
    340: GetSnapshotTask => SnapshotTask, Control;
    341: ReadCatalog => CatalogPage, Control;
    342: DescribePiece => Vec<CertifiedStripe>, Control;
    343: AddPiece => (), Control;
    344: FinishSnapshot => (), Control;
}

/// By the ledger's clock. So long after its start a cluster takes its first.
pub const SNAPSHOT_EVERY: Duration = Duration::from_secs(24 * 3600);

/// All of it has been read back, and the nodes have attested the ledger that it shows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Snapshot {
    /// What its first piece follows.
    pub id: PieceId,
    pub last: PieceId,
    /// It has every edit up to this row, and may have later ones.
    pub from: RowId,
    /// By the ledger's clock, as is the next.
    pub began: Duration,
    pub ended: Duration,
    /// The commit number of the last rebuild before it.
    pub rebuilt: CommitNumber,
    /// The times whose edits a rebuild of that ledger had gone on without.
    pub lacks_edits: Option<String>,
}

/// Each names the one before it, since two copies of the ledger may go on with one snapshot.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Piece {
    pub id: PieceId,
    pub snapshot: PieceId,
    pub previous: PieceId,
    /// Their data is a [`PieceBody`].
    pub stripes: Vec<CertifiedStripe>,
}

#[derive(Default, Serialize, Deserialize)]
pub struct PieceBody {
    /// Each is the [`CatalogPage::rows`] of one answer.
    pub pages: Vec<Bytes>,
}

impl Snapshot {
    /// In order, unless one is missing.
    pub fn pieces<'a>(
        &self,
        find: impl Fn(PieceId) -> Option<&'a Piece>,
    ) -> Option<Vec<&'a Piece>> {
        let (mut pieces, mut id) = (vec![], self.last);
        while id != self.id {
            let piece = find(id)?;
            pieces.push(piece);
            id = piece.previous;
        }
        pieces.reverse();
        Some(pieces)
    }
}

/// A place in the walk, which only the ledger can read. The default is its start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CatalogCursor(pub Bytes);

/// One gateway at a time is given work.
#[derive(Debug, Serialize, Deserialize)]
pub struct GetSnapshotTask {
    pub worker: Session,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum SnapshotTask {
    Rest,
    /// The ledger has freed some of a snapshot that was replaced, and may have more to free.
    AskAgain,
    Write {
        previous: PieceId,
        from: ReadCatalog,
    },
    /// Have the nodes attest this commit, and then send [`FinishSnapshot`].
    Attest {
        last: PieceId,
        commit_number: CommitNumber,
    },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadCatalog {
    /// The ledger must have this commit.
    pub since: CommitNumber,
    pub cursor: CatalogCursor,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CatalogPage {
    pub rows: Bytes,
    pub next: Option<CatalogCursor>,
    /// A ledger that has this commit has every edit that the page shows.
    pub seen: CommitNumber,
}

/// Asks for what it takes to read these stripes of an upload back.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DescribePiece {
    pub upload: UploadId,
    pub stripes: Vec<StripeId>,
}

/// For a piece that has been read back. It does nothing unless `previous` is still the last.
#[derive(Debug, Serialize, Deserialize)]
pub struct AddPiece {
    pub previous: PieceId,
    pub piece: DescribePiece,
    /// Those of its last page.
    pub next: Option<CatalogCursor>,
    pub seen: CommitNumber,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct FinishSnapshot {
    pub last: PieceId,
}
