//! The catalog: blobs, and the holds on them.

use std::collections::BTreeMap;

use protocol::{Blob, ContentId, StripeId};
use sqlx::{AnyConnection, query, query_as};

use crate::{Error, Owner, Result, Txn, decode, encode, stripes};

/// Outside a transaction, `None` proves nothing.
pub async fn find(db: &mut AnyConnection, id: ContentId) -> Result<Option<Blob>> {
    let row: Option<(i64, Vec<u8>)> = query_as("SELECT size, stripes FROM blobs WHERE id = $1")
        .bind(id.0.to_vec())
        .fetch_optional(&mut *db)
        .await?;
    let Some((size, order)) = row else { return Ok(None) };
    let owned = stripes::owned_by(db, Owner::Blob(id)).await?;
    let mut owned: BTreeMap<_, _> = owned.into_iter().map(|s| (s.stripe.id, s)).collect();
    let mut stripes = vec![];
    for stripe in decode::<Vec<StripeId>>(&order)? {
        // After a rebuild a blob may share a stripe, and so not own it.
        let found = match owned.remove(&stripe) {
            None => stripes::find(db, stripe).await?,
            owned => owned,
        };
        // Not "there is no such blob", since there is. Outside a transaction it was just deleted.
        stripes.push(found.ok_or_else(|| Error::Unusable(format!("blob {id} lacks a stripe")))?);
    }
    Ok(Some(Blob { id, size: size as u64, stripes }))
}

impl Txn {
    pub async fn blob(&mut self, id: ContentId) -> Result<Option<Blob>> {
        find(&mut self.db, id).await
    }

    /// Records a new blob, whose stripes must be exactly those that `from` owns.
    pub async fn add_blob(&mut self, blob: &Blob, from: Owner) -> Result<()> {
        let order: Vec<StripeId> = blob.stripes.iter().map(|s| s.stripe.id).collect();
        query("INSERT INTO blobs VALUES ($1, $2, $3)")
            .bind(blob.id.0.to_vec())
            .bind(blob.size as i64)
            .bind(encode(&order))
            .execute(&mut self.db)
            .await?;
        self.head.blobs += 1;
        self.head.bytes += blob.size;
        self.transfer_stripes(from, Owner::Blob(blob.id)).await
    }

    pub async fn add_hold(&mut self, id: ContentId, holder: &str) -> Result<()> {
        self.reprieve(id).await?;
        query("INSERT INTO holds VALUES ($1, $2) ON CONFLICT DO NOTHING")
            .bind(id.0.to_vec())
            .bind(holder)
            .execute(&mut self.db)
            .await?;
        Ok(())
    }
}
