//! Putting a [snapshot](protocol::snapshot) in the place of the ledger's catalog. The rest of the rebuild
//! then takes it for a backup's.

use std::ops::Range;

use protocol::{
    Access, PieceId,
    edits::{Outcome, Row, RowId},
    snapshot::{PieceBody, Snapshot},
};
use serde::{Deserialize, Serialize};
use sqlx::{query, query_as, query_scalar};

use super::{LACKS_EDITS, Remains};
use crate::{
    Prefetch, Result, Txn,
    catalog_pages::{REPLACED, documents, insert_page},
    decode,
    edits::{id_or_first, page_of},
    encode,
    events::insert_events,
    sql::{Sql, sql},
    txn,
};

pub(super) const DOCUMENT: &str = "replaced_catalog";

/// The document with the tokens that the ledger had. Only their revocations are kept.
const OLD_ACCESS: &str = "replaced_access";

/// How far that has come. It stays until the rebuild ends.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplacedCatalog {
    /// The snapshot's last piece. With none, the whole record is replayed on an empty catalog.
    pub last: Option<PieceId>,
    pub pieces_loaded: u32,
    pub is_done: bool,
    /// The snapshot has no fleet, and the ledger's own lacks what the rows after this say of it.
    pub fleet_through: RowId,
    /// The end of the last gap in those.
    pub gap: Option<RowId>,
}

impl Remains {
    /// The last of the ledger's own rows.
    pub async fn newest_edit(&mut self) -> Result<RowId> {
        let select = query_scalar("SELECT id FROM edits ORDER BY id DESC LIMIT 1");
        id_or_first(select.fetch_optional(self.db()).await?)
    }

    /// Also forgets the ledger's own rows after this one, which it no longer has the effects of. No
    /// coordinator serves the ledger from now on.
    pub async fn empty_catalog(
        &mut self,
        replaced: ReplacedCatalog,
        from: RowId,
        progress: &impl Serialize,
    ) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.truncate(REPLACED);
        crate::usage::forget_count(&mut db);
        db.write(sql!(
            "INSERT INTO documents SELECT $1, body FROM documents WHERE name = 'access'
             ON CONFLICT DO NOTHING",
            OLD_ACCESS,
        ));
        db.write(sql!(concat!("DELETE FROM documents WHERE name IN ", documents!())));
        db.write(sql!("DELETE FROM edits WHERE id > $1", from.0));
        db.write(sql!("UPDATE edits_head SET began = 0, saved = NULL, vouched = NULL"));
        db.write(sql!("UPDATE head SET restored = 1"));
        db.write(self.note_replaced(replaced));
        self.lacks_edits = None;
        self.commit_collected(db, progress).await
    }

    pub async fn load_piece(&mut self, piece: PieceBody, progress: &impl Serialize) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        for page in piece.pages {
            insert_page(&mut db, &page).await?;
        }
        let so_far = self.replaced_so_far();
        db.write(
            self.note_replaced(ReplacedCatalog {
                pieces_loaded: so_far.pieces_loaded + 1,
                ..so_far
            }),
        );
        self.commit_collected(db, progress).await
    }

    /// Makes the collected rows that the snapshot covers the ledger's own, as a backup would have them.
    /// It lacks those that a later rebuild `found_late`.
    pub async fn end_snapshot(
        &mut self,
        snapshot: &Snapshot,
        found_late: &[Range<RowId>],
        progress: &impl Serialize,
    ) -> Result<()> {
        let (now, mut after) = (snapshot.ended.as_millis() as i64, RowId::default());
        while after < snapshot.from {
            let select = query_as(page_of!("found_edits")).bind(after.0.to_vec());
            let page: Vec<(Vec<u8>, Vec<u8>)> = select.fetch_all(self.db()).await?;
            let mut rows =
                page.iter().map(|(_, body)| decode(body)).collect::<Result<Vec<Row>>>()?;
            after = rows.last().map_or(RowId::MAX, |last| last.id);
            rows.retain(|row| {
                row.id <= snapshot.from && !found_late.iter().any(|it| it.contains(&row.id))
            });
            self.adopt_covered(rows, now, progress).await?;
        }
        let mut db = self.begin_collecting().await?;
        db.write(sql!("UPDATE edits_head SET saved = $1, vouched = $1", snapshot.from.0));
        db.write(sql!("UPDATE head SET clock_ms = $1", now));
        db.write(self.note_replaced(ReplacedCatalog { is_done: true, ..self.replaced_so_far() }));
        self.commit_collected(db, progress).await?;
        (self.now, self.lacks_edits) =
            (snapshot.ended, txn::document(self.db(), LACKS_EDITS).await?);
        Ok(())
    }

    /// The snapshot's ledger may not have had them all. A revocation holds whichever copy has made it.
    async fn adopt_covered(
        &mut self,
        rows: Vec<Row>,
        now: i64,
        progress: &impl Serialize,
    ) -> Result<()> {
        let revoked = rows.iter().flat_map(|row| &row.outcomes).filter_map(|it| match it {
            Outcome::Revoked { token } => Some(*token),
            _ => None,
        });
        let (revoked, mut db) = (Vec::from_iter(revoked), self.begin_collecting().await?);
        if !revoked.is_empty() {
            let db = db.bypass(&Prefetch::newest_edit());
            let mut access: Access = txn::document(db, OLD_ACCESS).await?.unwrap_or_default();
            revoked.into_iter().for_each(|token| access.replay_revocation(token));
            query(txn::SET_DOCUMENT).bind(OLD_ACCESS).bind(encode(&access)).execute(db).await?;
        }
        for row in &rows {
            let adopt = "INSERT INTO edits SELECT id, 0, $2, body FROM found_edits WHERE id = $1
                         ON CONFLICT DO NOTHING";
            db.write(sql!(adopt, row.id.0, now));
        }
        rows.iter().for_each(|row| insert_events(&mut db, row, now));
        self.commit_collected(db, progress).await
    }

    fn replaced_so_far(&self) -> ReplacedCatalog {
        self.replaced_catalog.clone().expect("the catalog is emptied first")
    }

    fn note_replaced(&mut self, replaced: ReplacedCatalog) -> Sql {
        sql!(txn::SET_DOCUMENT, DOCUMENT, encode(self.replaced_catalog.insert(replaced)))
    }
}

impl Txn {
    /// For the rebuild's first transaction. That reads no tokens, if the ledger has had none before it.
    pub(super) async fn adopt_replaced_tokens(&mut self) -> Result<()> {
        let access: Access = self.document("access").await?.unwrap_or_default();
        let old: Access = self.document(OLD_ACCESS).await?.unwrap_or_default();
        *self.access_mut() = access.after(&old.revocations()).unwrap_or(access);
        Ok(())
    }

    /// For its last.
    pub(super) async fn end_with_snapshots(&mut self) -> Result<()> {
        self.db.write(sql!("DELETE FROM documents WHERE name IN ($1, $2)", DOCUMENT, OLD_ACCESS));
        self.reclaim_snapshots().await
    }
}
