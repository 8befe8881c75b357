//! Uploads that come in parts, from their beginning to their completion or expiry.

use std::time::Duration;

use protocol::{
    Blob, MultipartId, RpcError,
    catalog::{CatalogError, Multipart, Part},
};

use crate::{
    Owner, Prefetch, Result, Txn, decode, encode,
    sql::sql,
    walk::{beyond, multipart_path, path},
};

/// Uploads that one decision hides, since editors wait for its lock.
const ABANDONED_AT_ONCE: i64 = 1024;

impl Prefetch {
    pub fn multipart(id: MultipartId) -> Prefetch {
        let select = "SELECT body, stripes FROM multiparts WHERE id = $1 AND touched_ms >= 0";
        Prefetch::keyed("multiparts", sql!(select, id.0))
    }

    pub fn part(id: MultipartId, number: u32) -> Prefetch {
        let select = "SELECT body, number FROM parts WHERE multipart = $1 AND number = $2";
        Prefetch::keyed("parts", sql!(select, id.0, i64::from(number)))
    }

    pub fn first_part(id: MultipartId) -> Prefetch {
        let select = "SELECT body, number FROM parts WHERE multipart = $1 ORDER BY number LIMIT 1";
        Prefetch::keyed("parts", sql!(select, id.0))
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
            "INSERT INTO multiparts VALUES ($1, $2, $3, $4, 0) ON CONFLICT DO NOTHING",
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
        // A gateway asks this much before every part, so it must take no round trip.
        if after == 0 && limit <= 1 {
            let first = self.value(Prefetch::first_part(id)).await?;
            return Ok(first.into_iter().take(limit).collect());
        }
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
        let replaced = self.value::<Part>(prefetch.clone()).await?.map_or(vec![], |it| it.stripes);
        let upload = self.db.read(Prefetch::multipart(id)).await?.first();
        let owned = upload.ok_or(CatalogError::NoSuchUpload)?.1;
        let owned = owned + part.stripes.len() as i64 - replaced.len() as i64;
        // Its completion adds one. This also bounds the work of ending it.
        Blob::check_stripe_count(owned as usize + 1)?;
        for certified in replaced {
            self.drop_stripe(&certified.stripe).await?;
        }
        let row = (encode(part), i64::from(part.number));
        let upsert = sql!(
            "INSERT INTO parts VALUES ($1, $2, $3)
             ON CONFLICT (multipart, number) DO UPDATE SET body = excluded.body",
            id.0,
            row.1,
            &row.0[..],
        );
        let mut known = self.db.overwrite_row(2, upsert);
        known.amend(&prefetch, |rows| *rows = vec![row.clone()]);
        known.amend(&Prefetch::first_part(id), |rows| {
            if rows.first().is_none_or(|(_, first)| row.1 <= *first) {
                *rows = vec![row];
            }
        });
        let now = self.ms_ago(Duration::ZERO);
        let touch = "UPDATE multiparts SET touched_ms = touch.column2, stripes = touch.column3
                     FROM (VALUES ($1, $2, $3)) AS touch WHERE id = touch.column1";
        self.db
            .overwrite_row(1, sql!(touch, id.0, now, owned))
            .amend(&Prefetch::multipart(id), |rows| rows[0].1 = owned);
        self.transfer_stripes(&part.stripes, from, Owner::Multipart(id));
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

    /// Hides a bucket's uploads, whose stripes then go by expiry. If they are many it hides some and
    /// fails, and a retry hides more.
    pub(crate) async fn abandon_multiparts_in(&mut self, bucket: &str) -> Result<()> {
        let hidden = self.db.query::<()>(sql!(
            "UPDATE multiparts SET path = NULL, touched_ms = -1 WHERE id IN
             (SELECT id FROM multiparts WHERE path >= $1 AND path < $2 ORDER BY path LIMIT $3)
             RETURNING 1",
            path(bucket, ""),
            beyond(&path(bucket, "")),
            ABANDONED_AT_ONCE,
        ));
        if hidden.await?.len() as i64 == ABANDONED_AT_ONCE {
            return Err(RpcError::unavailable("the bucket's uploads are being aborted").into());
        }
        Ok(())
    }
}
