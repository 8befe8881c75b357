//! The ledger's side of a catch-up. It keeps its blobs, and changes only those that the record of edits
//! says have been saved or purged since. No statement reads a table that grows with the archive.

use std::{collections::BTreeSet, sync::Arc};

use protocol::{
    Blob, CommitNumber, ContentId, Lease, SavedBlob, StripeId, Volume, edits::RowId,
    to_coordinator::View,
};
use serde::Serialize;
use sqlx::query_scalar;

use super::Remains;
use crate::{
    Owner, Prefetch, Result, Txn, database::Database, decode, holds::DELETED, packed::encode_order,
    promotion::Unattended, sql::sql, statement_batch::parse, txn::Connection,
};

/// Work that was under way, which the record doesn't have.
const CLEARED: &[&str] = &["sessions", "multiparts", "parts", "idempotency_keys"];

/// Uploads whose stripes one statement looks up.
const OWNERS_AT_ONCE: usize = 256;

/// Each of these methods that takes `progress` is one transaction.
impl Remains {
    /// For a coordinator, which must not keep the lock if it freezes. `None` unless the ledger is marked
    /// as restored, and [may catch up unasked](crate::promotion).
    pub async fn open_unattended(url: &str) -> Result<Option<Remains>> {
        let database = Database::new(url)?;
        let db = database.connect().await?;
        let mut remains = Remains::of(database, db, false).await?;
        let Some(fleet) = remains.fleet.clone().map(Arc::new) else { return Ok(None) };
        let view = View { commit_number: CommitNumber(0), fleet, access: Arc::default() };
        let (db, commits) = (Connection::new(remains.take_db()), remains.commit_number.into());
        let mut txn = Txn::begin(&remains.database, db, view, commits, vec![]).await?;
        let why = txn.unattended().await?;
        remains.db = Some(txn.db.commit().await?);
        remains.was_serving = why == Some(Unattended::WasServing);
        Ok(why.map(|_| remains))
    }

    /// From now on no coordinator decides anything.
    pub async fn mark_as_restored(&mut self, progress: &impl Serialize) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.write(sql!("UPDATE head SET restored = 1"));
        self.commit_collected(db, progress).await
    }

    /// The ledger's own rows that are to be replayed, and that no node has given. None was confirmed.
    pub async fn unsaved_rows(&mut self) -> Result<BTreeSet<RowId>> {
        let select = query_scalar(
            "SELECT id FROM edits WHERE id > $1
               AND NOT EXISTS (SELECT 1 FROM found_edits WHERE found_edits.id = edits.id)",
        );
        let select = select.bind(self.edits_vouched().await?.0.to_vec());
        let ids: Vec<Vec<u8>> = select.fetch_all(self.db()).await?;
        ids.iter().map(|id| decode(id)).collect()
    }

    /// Drops every unfinished upload, closes every lease, and has each volume's go on from above this
    /// block. Gives each volume's first lease in which another copy of the ledger may have certified
    /// stripes.
    pub async fn end_uploads(
        &mut self,
        last_block: u32,
        progress: &impl Serialize,
    ) -> Result<Vec<Lease>> {
        let mut txn = self.begin().await?;
        let owners: Vec<(Vec<u8>,)> =
            txn.db.query(sql!("SELECT DISTINCT owner FROM stripes")).await?;
        let mut owners =
            owners.iter().map(|(it,)| Owner::from_key(it)).collect::<Result<Vec<_>>>()?;
        owners.retain(|it| matches!(it, Owner::Upload(_) | Owner::Multipart(_)));
        for owners in owners.chunks(OWNERS_AT_ONCE) {
            txn.drop_stripes_of_all(owners.into()).await?;
        }
        txn.db.truncate(CLEARED);
        txn.forget_upload_charges();
        txn.db.write(sql!("DELETE FROM documents WHERE name IN ('liveness', 'liveness_version')"));

        let open = txn.leases.values().filter(|(row, _)| row.session.is_some());
        let open = Vec::from_iter(open.map(|(row, _)| row.lease));
        for &lease in &open {
            txn.close_lease(lease).await?;
        }
        let (volumes, mut firsts) = (Vec::<Volume>::from_iter(txn.fleet().volumes()), vec![]);
        for &volume in &volumes {
            let last = txn.db.read(Prefetch::last_lease(volume)).await?.first();
            let unleased = Lease { volume, block: last.map_or(0, |row| row.1 as u32 + 1) };
            firsts.push(open.iter().copied().find(|it| it.volume == volume).unwrap_or(unleased));
        }
        let last = volumes.into_iter().map(|volume| Lease { volume, block: last_block });
        txn.add_closed_leases(last.collect()).await?;
        self.commit(txn, progress).await?;
        Ok(firsts)
    }

    /// Leaves out the copies that the ledger has already.
    pub async fn without_own<'a>(
        &mut self,
        saved: Vec<&'a SavedBlob>,
    ) -> Result<Vec<&'a SavedBlob>> {
        let (mut txn, mut new) = (self.begin().await?, vec![]);
        txn.db.declare(saved.iter().map(|it| Prefetch::blob(it.id)));
        for it in saved {
            let own = txn.db.read(Prefetch::blob(it.id)).await?.first();
            let is_own = own.is_some_and(|(order, _)| *order == encode_order(it.stripes()))
                && txn
                    .blob(it.id)
                    .await?
                    .is_some_and(|own| SavedBlob::new(&own, false).copy() == it.copy());
            new.extend((!is_own).then_some(it));
        }
        self.end(txn).await.map(|()| new)
    }

    /// Unless the ledger has no stripes of it.
    pub async fn own_copy(&mut self, id: ContentId) -> Result<Option<SavedBlob>> {
        let mut txn = self.begin().await?;
        let row = txn.db.read(Prefetch::blob(id)).await?.first();
        let own = match row.is_some_and(|(order, _)| !order.is_empty()) {
            true => txn.blob(id).await?.filter(|it| !it.stripes.is_empty()),
            false => None,
        };
        self.end(txn).await.map(|()| own.map(|it| SavedBlob::new(&it, false)))
    }

    /// Makes each blob these very stripes. If another has one of them, it stops there and gives that.
    pub async fn enter_blobs(
        &mut self,
        blobs: &[Blob],
        progress: &impl Serialize,
    ) -> Result<Option<StripeId>> {
        let mut txn = self.begin().await?;
        let stripes = blobs.iter().flat_map(|blob| &blob.stripes);
        txn.add_closed_leases(stripes.map(|it| Lease::of(it.stripe.id)).collect()).await?;
        txn.db.declare(blobs.iter().map(|blob| Prefetch::blob(blob.id)));
        for blob in blobs {
            let order = txn.db.read(Prefetch::blob(blob.id)).await?.first().map(|it| it.0.clone());
            for id in blob.stripes.iter().map(|it| it.stripe.id) {
                if txn.is_live(id).await? {
                    self.commit(txn, progress).await?;
                    return Ok(Some(id));
                }
            }
            match order {
                Some(order) if !order.is_empty() => txn.replace_blob_row(blob).await?,
                // An interrupted replay has expected it.
                Some(_) => {
                    txn.db.write(sql!("DELETE FROM blobs WHERE id = $1", blob.id.0));
                    txn.add_blob_row(blob);
                }
                None => txn.add_blob_row(blob),
            }
            txn.add_stripes(Owner::Blob(blob.id), &blob.stripes).await?;
            txn.db.send_if_long().await?;
        }
        self.commit(txn, progress).await.map(|()| None)
    }

    /// To be called after the replay for each blob that its rows name, with whether it has been purged.
    /// Gives those that have a hold or a name, and no stripes.
    pub async fn settle_blobs(
        &mut self,
        blobs: &[(ContentId, bool)],
        progress: &impl Serialize,
    ) -> Result<Vec<ContentId>> {
        let mut txn = self.begin().await?;
        let select = "SELECT CAST(length(stripes) AS BIGINT) FROM blobs WHERE id = $1";
        let rows =
            txn.db.exchange(blobs.iter().map(|(id, _)| sql!(select, id.0)).collect()).await?;
        let (mut purged, mut missing) = (vec![], vec![]);
        for (&(id, is_purged), row) in blobs.iter().zip(rows) {
            match parse::<(i64,)>(&row)?.pop() {
                None => {}
                // Only the replay has expected it.
                Some((0,)) if txn.is_referenced(id).await? => missing.push(id),
                Some((0,)) => {
                    txn.note_as_deleted(id);
                    txn.db.write(sql!("DELETE FROM blobs WHERE id = $1", id.0));
                }
                Some(_) if is_purged => {
                    if txn.is_given_up(id).await? && !txn.is_referenced(id).await? {
                        txn.strike_from_lost(id);
                    }
                    txn.note_as_deleted(id);
                    purged.push(id);
                }
                Some(_) => {
                    let undelete = "DELETE FROM deletions WHERE blob = $1 AND since_ms = $2";
                    txn.db.write(sql!(undelete, id.0, DELETED));
                    txn.reconsider(id);
                }
            }
            txn.db.send_if_long().await?;
        }
        txn.settle(&purged).await?;
        self.commit(txn, progress).await.map(|()| missing)
    }

    /// How many blobs it has, and their sizes together.
    pub async fn totals(&mut self) -> Result<(u64, u64)> {
        let select = sqlx::query_as("SELECT blobs, bytes FROM head");
        let (blobs, bytes): (i64, i64) = select.fetch_one(self.db()).await?;
        Ok((blobs as u64, bytes as u64))
    }
}
