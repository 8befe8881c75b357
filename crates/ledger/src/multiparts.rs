//! Uploads that come in parts, from their beginning to their completion or expiry.

use std::time::Duration;

use futures::FutureExt;
use protocol::{
    Blob, MultipartId,
    catalog::{CatalogError, GetMultipart, Multipart, PAGE, Part},
    rehashed::Rehashed,
};
use sqlx::query_as;

use crate::{
    Owner, Prefetch, Reader, Result, Txn,
    connection::SqlConnection,
    decode, encode,
    sql::sql,
    statement_batch::Rows,
    walk::{beyond, multipart_path, path},
};

/// Uploads that one decision hides, since editors wait for its lock.
const ABANDONED_AT_ONCE: i64 = 1024;

/// The parts of a busy upload end more often than this, and so need no transaction to begin.
const IDLE_AFTER: Duration = Duration::from_secs(2);

/// An upload, and its first so many parts whose numbers are above `after`.
pub async fn find(
    db: &mut SqlConnection,
    GetMultipart { id, after, limit }: GetMultipart,
) -> Result<Option<(Multipart, Vec<Part>)>> {
    let select = query_as(
        "SELECT body, -1 FROM multiparts WHERE id = $1 AND touched_ms >= 0
         UNION ALL SELECT * FROM (
             SELECT body, number FROM parts WHERE multipart = $1 AND number > $2
             ORDER BY number LIMIT $3
         ) AS page
         ORDER BY 2",
    );
    let select = select.bind(id.0.to_vec()).bind(i64::from(after)).bind(limit.min(PAGE) as i64);
    let rows: Rows = select.fetch_all(db).await?;
    let [(upload, -1), parts @ ..] = &rows[..] else { return Ok(None) };
    let parts: Result<_> = parts.iter().map(|(part, _)| decode(part)).collect();
    Ok(Some((decode(upload)?, parts?)))
}

impl Reader {
    /// Whether an upload has had no part for a while, as of this time on the ledger's clock.
    pub async fn is_idle(&self, id: MultipartId, now: Duration) -> Result<bool> {
        let before = now.saturating_sub(IDLE_AFTER).as_millis() as i64;
        self.read(move |db| {
            let select = query_as("SELECT touched_ms FROM multiparts WHERE id = $1");
            let touched = select.bind(id.0.to_vec()).fetch_optional(db);
            async move { Ok(touched.await?.is_some_and(|(ms,): (i64,)| ms < before)) }.boxed()
        })
        .await
    }
}

impl Prefetch {
    pub fn multipart(id: MultipartId) -> Prefetch {
        let select = "SELECT body, stripes FROM multiparts WHERE id = $1 AND touched_ms >= 0";
        Prefetch::keyed("multiparts", sql!(select, id.0))
    }

    pub fn part(id: MultipartId, number: u32) -> Prefetch {
        let select = "SELECT body, number FROM parts WHERE multipart = $1 AND number = $2";
        Prefetch::keyed("parts", sql!(select, id.0, i64::from(number)))
    }

    /// What [`Txn::expire_multiparts`] reads.
    pub fn to_expire(multiparts: &[MultipartId]) -> Vec<Prefetch> {
        let of = |&id| {
            [
                Prefetch::touched(id),
                Prefetch::stripes_of(Owner::Multipart(id)),
                Prefetch::upload_charge(id),
            ]
        };
        multiparts.iter().flat_map(of).chain([Prefetch::retention()]).collect()
    }

    fn touched(id: MultipartId) -> Prefetch {
        Prefetch::broad(
            "multiparts",
            sql!("SELECT id, touched_ms FROM multiparts WHERE id = $1", id.0),
        )
    }
}

impl Txn {
    pub fn begin_multipart(&mut self, multipart: &Multipart) {
        let Multipart { id, name, .. } = multipart;
        self.changes();
        let insert = sql!(
            "INSERT INTO multiparts VALUES ($1, $2, $3, $4, 0) ON CONFLICT DO NOTHING",
            id.0,
            name.as_ref().map(|name| multipart_path(&name.bucket, &name.key, *id)),
            self.ms_ago(Duration::ZERO),
            encode(multipart),
        );
        self.db.write_keys(insert).forget_about("multiparts", id.0);
    }

    /// Has the time until an upload expires begin again.
    pub fn touch_multipart(&mut self, id: MultipartId) {
        let touch = "UPDATE multiparts SET touched_ms = $2 WHERE id = $1 AND touched_ms >= 0";
        _ = self.db.write_keys(sql!(touch, id.0, self.ms_ago(Duration::ZERO)));
    }

    pub async fn multipart(&mut self, id: MultipartId) -> Result<Multipart> {
        Ok(self.value(Prefetch::multipart(id)).await?.ok_or(CatalogError::NoSuchUpload)?)
    }

    pub async fn part(&mut self, id: MultipartId, number: u32) -> Result<Option<Part>> {
        self.value(Prefetch::part(id, number)).await
    }

    pub(crate) async fn has_a_copied_part(&mut self, id: MultipartId) -> Result<bool> {
        let select = sql!("SELECT body FROM parts WHERE multipart = $1", id.0);
        for (body,) in self.db.query::<(Vec<u8>,)>(select).await? {
            if decode::<Part>(&body)?.is_copy {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Adds or replaces a part, whose stripes must be exactly those that `from` owns.
    pub async fn add_part(&mut self, id: MultipartId, part: &Part, from: Owner) -> Result<()> {
        let replaced = self.part(id, part.number).await?.map_or(vec![], |it| it.stripes);
        let upload = self.db.read(Prefetch::multipart(id)).await?.first();
        let owned = upload.ok_or(CatalogError::NoSuchUpload)?.1;
        let owned = owned + part.stripes.len() as i64 - replaced.len() as i64;
        // Its completion adds one. This also bounds the work of ending it.
        Blob::check_stripe_count(owned as usize + 1)?;
        self.drop_stripes(&replaced).await?;
        self.write_part(id, part);
        let now = self.ms_ago(Duration::ZERO);
        let touch = "UPDATE multiparts SET touched_ms = touch.column2, stripes = touch.column3
                     FROM (VALUES ($1, $2, $3)) AS touch WHERE id = touch.column1";
        self.db
            .overwrite_row(1, sql!(touch, id.0, now, owned))
            .amend(&Prefetch::multipart(id), |rows| rows[0].1 = owned);
        self.transfer_stripes(&part.stripes, from, Owner::Multipart(id));
        Ok(())
    }

    /// Does nothing if the part has gone, or has other bytes by now.
    pub async fn keep_subtrees(&mut self, id: MultipartId, rehashed: Rehashed) -> Result<()> {
        if let Some(part) = self.part(id, rehashed.number).await?.filter(|it| rehashed.is_of(it)) {
            self.write_part(id, &Part { subtrees: rehashed.subtrees, ..part });
        }
        Ok(())
    }

    fn write_part(&mut self, id: MultipartId, part: &Part) {
        let row = (encode(part), i64::from(part.number));
        let upsert = sql!(
            "INSERT INTO parts VALUES ($1, $2, $3)
             ON CONFLICT (multipart, number) DO UPDATE SET body = excluded.body",
            id.0,
            row.1,
            &row.0[..],
        );
        let prefetch = Prefetch::part(id, part.number);
        self.db.overwrite_row(2, upsert).amend(&prefetch, |rows| *rows = vec![row]);
    }

    /// Forgets an upload and drops the stripes that it still owns.
    pub async fn end_multipart(&mut self, id: MultipartId) -> Result<()> {
        self.end_multiparts(vec![id]).await
    }

    /// Ends those of these uploads that have been silent for too long, in one round trip.
    pub async fn expire_multiparts(&mut self, multiparts: Vec<MultipartId>) -> Result<()> {
        self.db.declare(Prefetch::to_expire(&multiparts));
        let (silence, mut due) = (self.keeping().await?.abandon_after(self.now()), vec![]);
        for id in multiparts {
            due.extend(self.is_due(Prefetch::touched(id), silence).await?.then_some(id));
        }
        self.end_multiparts(due).await
    }

    pub(crate) async fn end_multiparts(&mut self, multiparts: Vec<MultipartId>) -> Result<()> {
        self.db.declare(multiparts.iter().map(|&id| Prefetch::upload_charge(id)));
        for &id in &multiparts {
            self.changes();
            self.charge_upload(id, None).await?;
            let delete = sql!("DELETE FROM parts WHERE multipart = $1", id.0);
            self.db.write_keys(delete).forget_about("parts", id.0);
            let delete = sql!("DELETE FROM multiparts WHERE id = $1", id.0);
            self.db.write_keys(delete).amend(&Prefetch::multipart(id), Vec::clear);
        }
        self.drop_stripes_of_all(multiparts.into_iter().map(Owner::Multipart).collect()).await
    }

    /// Leaves no upload to a token of this name. Those of S3 stay, for any writer to finish. Nobody else
    /// can reach the others, so they are hidden, and go by expiry. If there are too many it does nothing,
    /// and says so.
    pub async fn disown_multiparts(&mut self, token: &str) -> Result<bool> {
        let select =
            "SELECT body FROM multiparts WHERE touched_ms >= 0 AND instr(body, $1) > 0 LIMIT $2";
        let found: Vec<(Vec<u8>,)> =
            self.db.query(sql!(select, encode(&Some(token)), ABANDONED_AT_ONCE)).await?;
        if found.len() as i64 == ABANDONED_AT_ONCE {
            return Ok(false);
        }
        for (body,) in found {
            let mut upload: Multipart = decode(&body)?;
            if upload.by.take_if(|by| by == token).is_some() {
                self.changes();
                let update = match upload.name {
                    Some(_) => "UPDATE multiparts SET body = $2 WHERE id = $1",
                    None => "UPDATE multiparts SET body = $2, touched_ms = -1 WHERE id = $1",
                };
                let update = sql!(update, upload.id.0, encode(&upload));
                self.db.write_keys(update).forget_about("multiparts", upload.id.0);
            }
        }
        Ok(true)
    }

    /// Hides a bucket's uploads, whose stripes then go by expiry. It does nothing if the bucket
    /// exists. If they are many it hides some, and says that there may be more.
    pub async fn abandon_multiparts_in(&mut self, bucket: &str) -> Result<bool> {
        if self.has_bucket(bucket).await? {
            return Ok(false);
        }
        let hidden = self.db.query::<()>(sql!(
            "UPDATE multiparts SET path = NULL, touched_ms = -1 WHERE id IN
             (SELECT id FROM multiparts WHERE path >= $1 AND path < $2 ORDER BY path LIMIT $3)
             RETURNING 1",
            path(bucket, ""),
            beyond(&path(bucket, "")),
            ABANDONED_AT_ONCE,
        ));
        let hidden = hidden.await?.len() as i64;
        if hidden > 0 {
            self.changes();
        }
        Ok(hidden == ABANDONED_AT_ONCE)
    }
}
