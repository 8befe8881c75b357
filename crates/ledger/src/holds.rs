//! What keeps a blob, and its way out: wanted, then in grace, then gone.
//!
//! Whatever adds a hold or a name calls [`Txn::reprieve`], and whatever removes one calls
//! [`Txn::reconsider`]. So a blob is in grace exactly while nothing keeps it.

use std::time::Duration;

use protocol::{
    ContentId,
    catalog::{Denial, Listed, PAGE, Retention, Standing},
};
use sqlx::{AnyConnection, query, query_as, query_scalar};

use crate::{Owner, Result, Txn, decode};

/// Of a blob's holds, and of its names.
const SHOWN: i64 = 100;

pub async fn list(
    db: &mut AnyConnection,
    holder: Option<String>,
    after: Option<ContentId>,
) -> Result<Vec<Listed>> {
    let after = after.map_or(vec![], |id| id.0.into());
    let rows = match holder {
        Some(holder) => query_as(
            "SELECT id, size FROM holds JOIN blobs ON id = blob
             WHERE holder = $1 AND blob > $2 ORDER BY blob LIMIT $3",
        )
        .bind(holder),
        None => query_as("SELECT id, size FROM blobs WHERE id > $1 ORDER BY id LIMIT $2"),
    };
    let rows: Vec<(Vec<u8>, i64)> = rows.bind(after).bind(PAGE as i64).fetch_all(db).await?;
    rows.iter().map(|(id, size)| Ok(Listed { id: decode(id)?, size: *size as u64 })).collect()
}

impl Txn {
    pub async fn retention(&mut self) -> Result<Retention> {
        Ok(self.document("retention").await?.unwrap_or_default())
    }

    pub async fn set_retention(&mut self, retention: Retention) -> Result<()> {
        self.changes();
        self.set_document("retention", &retention).await
    }

    /// The size of a blob that exists.
    pub async fn size_of(&mut self, id: ContentId) -> Result<u64> {
        let size: Option<i64> = query_scalar("SELECT size FROM blobs WHERE id = $1")
            .bind(id.0.to_vec())
            .fetch_optional(&mut self.db)
            .await?;
        match size {
            Some(size) => Ok(size as u64),
            None if self.deletion(id).await?.is_some() => Err(Denial::Deleted.into()),
            None => Err(Denial::NoSuchBlob.into()),
        }
    }

    pub async fn standing(&mut self, id: ContentId) -> Result<Standing> {
        let size = self.size_of(id).await?;
        let holds = query_scalar("SELECT holder FROM holds WHERE blob = $1 ORDER BY 1 LIMIT $2")
            .bind(id.0.to_vec())
            .bind(SHOWN)
            .fetch_all(&mut self.db)
            .await?;
        let paths: Vec<Vec<u8>> = query_scalar("SELECT path FROM objects WHERE blob = $1 LIMIT $2")
            .bind(id.0.to_vec())
            .bind(SHOWN)
            .fetch_all(&mut self.db)
            .await?;
        let names = paths.iter().map(|path| String::from_utf8_lossy(path).into()).collect();
        let grace = self.retention().await?.grace();
        let grace_left_seconds = self.deletion(id).await?.flatten().map(|since_ms| {
            let spent = self.now().saturating_sub(Duration::from_millis(since_ms as u64));
            grace.saturating_sub(spent).as_secs()
        });
        Ok(Standing { id, size, holds, names, grace_left_seconds })
    }

    /// Drops one token's hold on a blob that exists, or with `None` everybody's.
    pub async fn drop_holds(&mut self, id: ContentId, holder: Option<String>) -> Result<()> {
        let dropped = query("DELETE FROM holds WHERE blob = $1 AND holder = coalesce($2, holder)")
            .bind(id.0.to_vec())
            .bind(holder.clone())
            .execute(&mut self.db)
            .await?;
        // A token that had no hold has no say, even over a blob that nothing is known to keep.
        if dropped.rows_affected() > 0 || holder.is_none() {
            self.reconsider(id).await?;
        }
        Ok(())
    }

    /// Ends a blob's grace, or forgets that it had gone.
    pub(crate) async fn reprieve(&mut self, id: ContentId) -> Result<()> {
        self.changes();
        query("DELETE FROM deletions WHERE blob = $1")
            .bind(id.0.to_vec())
            .execute(&mut self.db)
            .await?;
        Ok(())
    }

    /// Begins a blob's grace, if nothing keeps it any more.
    pub(crate) async fn reconsider(&mut self, id: ContentId) -> Result<()> {
        self.changes();
        query(
            "INSERT INTO deletions SELECT $1, $2
             WHERE NOT EXISTS (SELECT 1 FROM holds WHERE blob = $1)
               AND NOT EXISTS (SELECT 1 FROM objects WHERE blob = $1)
             ON CONFLICT (blob) DO UPDATE SET since_ms = coalesce(deletions.since_ms, $2)",
        )
        .bind(id.0.to_vec())
        .bind(self.ms_ago(Duration::ZERO))
        .execute(&mut self.db)
        .await?;
        Ok(())
    }

    /// Deletes the blob whose grace began first, if it is over. Says how many stripes that was.
    pub async fn delete_a_blob(&mut self, grace: Duration) -> Result<Option<usize>> {
        let due: Option<Vec<u8>> = query_scalar(
            "SELECT blob FROM deletions WHERE since_ms IS NOT NULL AND since_ms < $1
             ORDER BY since_ms LIMIT 1",
        )
        .bind(self.ms_ago(grace))
        .fetch_optional(&mut self.db)
        .await?;
        let Some(id) = due else { return Ok(None) };
        self.changes();
        query("UPDATE deletions SET since_ms = NULL WHERE blob = $1")
            .bind(id.clone())
            .execute(&mut self.db)
            .await?;
        // It is there. But were it not, an error here would stop every round, and so every change.
        let size: Option<i64> = query_scalar("DELETE FROM blobs WHERE id = $1 RETURNING size")
            .bind(id.clone())
            .fetch_optional(&mut self.db)
            .await?;
        self.head.blobs -= u64::from(size.is_some());
        self.head.bytes -= size.unwrap_or(0) as u64;
        Ok(Some(self.drop_stripes_of(Owner::Blob(decode(&id)?)).await?))
    }

    async fn deletion(&mut self, id: ContentId) -> Result<Option<Option<i64>>> {
        let since = query_scalar("SELECT since_ms FROM deletions WHERE blob = $1");
        Ok(since.bind(id.0.to_vec()).fetch_optional(&mut self.db).await?)
    }
}
