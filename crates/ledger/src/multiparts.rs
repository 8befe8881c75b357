//! Uploads that come in parts, from their beginning to their completion or expiry.

use std::time::Duration;

use protocol::{
    MultipartId,
    catalog::{Denial, Multipart, Part},
};
use sqlx::{query, query_scalar};

use crate::{
    Owner, Result, Txn, decode, encode,
    walk::{beyond, multipart_path, path},
};

impl Txn {
    pub async fn begin_multipart(&mut self, multipart: &Multipart) -> Result<()> {
        let Multipart { id, name, .. } = multipart;
        self.changes();
        query("INSERT INTO multiparts VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING")
            .bind(id.0.to_vec())
            .bind(name.as_ref().map(|name| multipart_path(&name.bucket, &name.key, *id)))
            .bind(self.ms_ago(Duration::ZERO))
            .bind(encode(multipart))
            .execute(&mut self.db)
            .await?;
        Ok(())
    }

    pub async fn multipart(&mut self, id: MultipartId) -> Result<Multipart> {
        let row: Option<Vec<u8>> =
            query_scalar("SELECT body FROM multiparts WHERE id = $1 AND touched_ms >= 0")
                .bind(id.0.to_vec())
                .fetch_optional(&mut self.db)
                .await?;
        decode(&row.ok_or(Denial::NoSuchUpload)?)
    }

    pub async fn parts(&mut self, id: MultipartId, after: u32, limit: usize) -> Result<Vec<Part>> {
        let rows: Vec<Vec<u8>> = query_scalar(
            "SELECT body FROM parts WHERE multipart = $1 AND number > $2 ORDER BY number LIMIT $3",
        )
        .bind(id.0.to_vec())
        .bind(i64::from(after))
        .bind(limit as i64)
        .fetch_all(&mut self.db)
        .await?;
        rows.iter().map(|row| decode(row)).collect()
    }

    /// Adds or replaces a part, whose stripes must be exactly those that `from` owns.
    pub async fn add_part(&mut self, id: MultipartId, part: &Part, from: Owner) -> Result<()> {
        let replaced: Option<Vec<u8>> =
            query_scalar("DELETE FROM parts WHERE multipart = $1 AND number = $2 RETURNING body")
                .bind(id.0.to_vec())
                .bind(i64::from(part.number))
                .fetch_optional(&mut self.db)
                .await?;
        if let Some(replaced) = replaced {
            for certified in decode::<Part>(&replaced)?.stripes {
                self.drop_stripe(&certified.stripe).await?;
            }
        }
        query("INSERT INTO parts VALUES ($1, $2, $3)")
            .bind(id.0.to_vec())
            .bind(i64::from(part.number))
            .bind(encode(part))
            .execute(&mut self.db)
            .await?;
        query("UPDATE multiparts SET touched_ms = $2 WHERE id = $1")
            .bind(id.0.to_vec())
            .bind(self.ms_ago(Duration::ZERO))
            .execute(&mut self.db)
            .await?;
        self.transfer_stripes(from, Owner::Multipart(id)).await
    }

    /// Forgets an upload and drops the stripes that it still owns. Says how many those were.
    pub async fn end_multipart(&mut self, id: MultipartId) -> Result<usize> {
        self.changes();
        for sql in
            ["DELETE FROM parts WHERE multipart = $1", "DELETE FROM multiparts WHERE id = $1"]
        {
            query(sql).bind(id.0.to_vec()).execute(&mut self.db).await?;
        }
        self.drop_stripes_of(Owner::Multipart(id)).await
    }

    /// Ends the upload that has been silent longest, if that is too long.
    pub async fn expire_a_multipart(&mut self, silence: Duration) -> Result<Option<usize>> {
        let due: Option<Vec<u8>> = query_scalar(
            "SELECT id FROM multiparts WHERE touched_ms < $1 ORDER BY touched_ms LIMIT 1",
        )
        .bind(self.ms_ago(silence))
        .fetch_optional(&mut self.db)
        .await?;
        let Some(id) = due else { return Ok(None) };
        Ok(Some(self.end_multipart(decode(&id)?).await?))
    }

    /// Hides a bucket's uploads at once. They may be many, so their stripes go by expiry.
    pub(crate) async fn abandon_multiparts_in(&mut self, bucket: &str) -> Result<()> {
        query("UPDATE multiparts SET path = NULL, touched_ms = -1 WHERE path >= $1 AND path < $2")
            .bind(path(bucket, ""))
            .bind(beyond(&path(bucket, "")))
            .execute(&mut self.db)
            .await?;
        Ok(())
    }
}
