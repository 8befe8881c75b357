//! Uploads that come in parts, from their beginning to their completion or expiry.

use std::time::Duration;

use protocol::{
    MultipartId,
    catalog::{CatalogError, Multipart, Part},
};

use crate::{
    Owner, Prefetch, Result, Txn, decode, encode,
    sql::sql,
    walk::{beyond, multipart_path, path},
};

impl Prefetch {
    pub fn multipart(id: MultipartId) -> Prefetch {
        let select = "SELECT body, 0 FROM multiparts WHERE id = $1 AND touched_ms >= 0";
        Prefetch::keyed("multiparts", sql!(select, id.0))
    }

    pub fn part(id: MultipartId, number: u32) -> Prefetch {
        let select = "SELECT body, number FROM parts WHERE multipart = $1 AND number = $2";
        Prefetch::keyed("parts", sql!(select, id.0, i64::from(number)))
    }

    pub fn longest_silent_multipart() -> Prefetch {
        let select = "SELECT id, touched_ms FROM multiparts ORDER BY touched_ms LIMIT 1";
        Prefetch::broad("multiparts", sql!(select))
    }
}

impl Txn {
    pub fn begin_multipart(&mut self, multipart: &Multipart) {
        let Multipart { id, name, .. } = multipart;
        self.changes();
        self.db.write(sql!(
            "INSERT INTO multiparts VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
            id.0,
            name.as_ref().map(|name| multipart_path(&name.bucket, &name.key, *id)),
            self.ms_ago(Duration::ZERO),
            encode(multipart),
        ));
    }

    pub async fn multipart(&mut self, id: MultipartId) -> Result<Multipart> {
        Ok(self.value(Prefetch::multipart(id)).await?.ok_or(CatalogError::NoSuchUpload)?)
    }

    pub async fn parts(&mut self, id: MultipartId, after: u32, limit: usize) -> Result<Vec<Part>> {
        let rows = self.db.query(sql!(
            "SELECT body FROM parts WHERE multipart = $1 AND number > $2 ORDER BY number LIMIT $3",
            id.0,
            i64::from(after),
            limit as i64,
        ));
        rows.await?.iter().map(|(row,): &(Vec<u8>,)| decode(row)).collect()
    }

    /// Adds or replaces a part, whose stripes must be exactly those that `from` owns.
    pub async fn add_part(&mut self, id: MultipartId, part: &Part, from: Owner) -> Result<()> {
        let prefetch = Prefetch::part(id, part.number);
        if let Some(replaced) = self.value::<Part>(prefetch.clone()).await? {
            for certified in replaced.stripes {
                self.drop_stripe(&certified.stripe).await?;
            }
        }
        let upsert = sql!(
            "INSERT INTO parts VALUES ($1, $2, $3)
             ON CONFLICT (multipart, number) DO UPDATE SET body = excluded.body",
            id.0,
            i64::from(part.number),
            encode(part),
        );
        self.db.write_keys(upsert).forget(&prefetch);
        let now = self.ms_ago(Duration::ZERO);
        let touch = sql!("UPDATE multiparts SET touched_ms = $2 WHERE id = $1", id.0, now);
        // The upload exists, and still does.
        _ = self.db.write_keys(touch);
        self.transfer_stripes(from, Owner::Multipart(id));
        Ok(())
    }

    /// Forgets an upload and drops the stripes that it still owns. Says how many those were.
    pub async fn end_multipart(&mut self, id: MultipartId) -> Result<usize> {
        self.changes();
        self.db.write(sql!("DELETE FROM parts WHERE multipart = $1", id.0));
        self.db.write(sql!("DELETE FROM multiparts WHERE id = $1", id.0));
        self.drop_stripes_of(Owner::Multipart(id)).await
    }

    /// Ends the upload that has been silent longest, if that is too long.
    pub async fn expire_a_multipart(&mut self, silence: Duration) -> Result<Option<usize>> {
        let Some(id) = self.due(Prefetch::longest_silent_multipart(), silence).await? else {
            return Ok(None);
        };
        Ok(Some(self.end_multipart(id).await?))
    }

    /// Hides a bucket's uploads at once. They may be many, so their stripes go by expiry.
    pub(crate) fn abandon_multiparts_in(&mut self, bucket: &str) {
        self.db.write(sql!(
            "UPDATE multiparts SET path = NULL, touched_ms = -1 WHERE path >= $1 AND path < $2",
            path(bucket, ""),
            beyond(&path(bucket, "")),
        ));
    }
}
