//! The slices' scrub records, and the dates on blobs. See [`protocol::fixity`].

use std::collections::{BTreeMap, BTreeSet};

use futures::FutureExt;
use protocol::{
    Blob, CommitNumber, ContentId, Shard, Slice, Volume,
    fixity::{Date, ScrubRecord, Stamp},
};
use sqlx::{AssertSqlSafe, query_as, raw_sql};

use crate::{
    Owner, Reader, Result, Txn, blobs,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    encode,
    packed::decode_order,
    sql::{Sql, Value, sql},
    statement_batch::{Rows, parse},
};

/// In one statement. Each may take a few reads of the disk, and the statement has 3 s.
const BLOBS_AT_ONCE: usize = 100;

/// A key, a body, a size, the commit and date of a certificate, and the date of a check.
type Row = (Vec<u8>, Vec<u8>, i64, i64, i64, Option<i64>);

#[derive(Clone)]
pub struct DatedBlob {
    pub blob: Blob,
    /// It is certified anew if an upload replaces its stripes.
    pub certified: Stamp,
}

/// What a blob's own row says.
pub struct BlobSummary {
    pub size: u64,
    /// One that a rebuild has given up has none.
    pub stripes: usize,
    pub volumes: BTreeSet<Volume>,
    pub certified: Stamp,
    /// By an `fsck` that named it.
    pub checked: Option<Date>,
}

fn key(Slice { volume, shard }: Slice) -> i64 {
    i64::from(volume.0) << 16 | i64::from(shard.0)
}

fn stamp(commit_number: i64, ms: i64) -> Stamp {
    Stamp { commit_number: CommitNumber(commit_number as u64), date: Date(ms as u64) }
}

impl Txn {
    /// It takes no commit number, since a ledger that loses it only understates what was checked.
    pub fn save_scrub(&mut self, slice: Slice, record: &ScrubRecord) {
        _ = self.db.overwrite_row(
            1,
            sql!(
                "INSERT INTO scrubs VALUES ($1, $2, $3, $4) ON CONFLICT (slice) DO UPDATE
             SET checked = excluded.checked, checked_ms = excluded.checked_ms, body = excluded.body
             WHERE scrubs.checked <= excluded.checked",
                key(slice),
                record.checked.commit_number.0 as i64,
                record.checked.date.0 as i64,
                encode(record),
            ),
        );
    }

    /// Notes that all of a blob was read and found sound, unless it has other stripes by now.
    pub fn note_checked(&mut self, id: ContentId, certified: CommitNumber, date: Date) {
        _ = self.db.write_keys(sql!(
            "UPDATE blobs SET checked_ms = $3 WHERE id = $1 AND certified = $2",
            id.0,
            certified.0 as i64,
            date.0 as i64,
        ));
    }
}

impl Reader {
    pub async fn scrub(&self, slice: Slice) -> Result<Option<ScrubRecord>> {
        let select = query_as("SELECT body FROM scrubs WHERE slice = $1").bind(key(slice));
        let row: Option<(Vec<u8>,)> =
            self.read_in_bulk(|db| async { Ok(select.fetch_optional(db).await?) }.boxed()).await?;
        row.map(|(body,)| decode(&body)).transpose()
    }

    /// The oldest `checked` among a volume's slices. One that has no record is as old as can be.
    pub async fn oldest_check(&self, volume: Volume, shards: usize) -> Result<Stamp> {
        let first = key(Slice { volume, shard: Shard(0) });
        let select = query_as(
            "SELECT count(*), coalesce(min(checked), 0), coalesce(min(checked_ms), 0) FROM scrubs
             WHERE slice >= $1 AND slice < $2",
        );
        let select = select.bind(first).bind(first + shards as i64);
        let (count, commit_number, ms): (i64, i64, i64) =
            self.read_in_bulk(|db| async { Ok(select.fetch_one(db).await?) }.boxed()).await?;
        Ok(if count as usize == shards { stamp(commit_number, ms) } else { Stamp::default() })
    }

    /// Of those of these blobs that exist. Like the next it is for background work, which queues apart
    /// from editors' lookups.
    pub async fn blob_summaries(
        &self,
        ids: &[ContentId],
    ) -> Result<BTreeMap<ContentId, BlobSummary>> {
        let mut found = BTreeMap::new();
        for ids in ids.chunks(BLOBS_AT_ONCE) {
            let select = sql!(
                "SELECT id, stripes, size, certified, certified_ms, checked_ms FROM blobs
                 WHERE id IN ($1)",
                keys(ids, |id| id.0.into()),
            );
            for (id, order, size, commit_number, ms, checked_ms) in
                self.read_in_bulk(|db| rows(db, select).boxed()).await?
            {
                let order = decode_order(&order)?;
                let summary = BlobSummary {
                    size: size as u64,
                    stripes: order.len(),
                    volumes: order.iter().map(|it| it.volume).collect(),
                    certified: stamp(commit_number, ms),
                    checked: checked_ms.map(|ms| Date(ms as u64)),
                };
                found.insert(decode(&id)?, summary);
            }
        }
        Ok(found)
    }

    /// The same with all their stripes, so the caller must know that those are not too many.
    pub async fn dated_blobs(&self, ids: &[ContentId]) -> Result<BTreeMap<ContentId, DatedBlob>> {
        let mut found = BTreeMap::new();
        for ids in ids.chunks(BLOBS_AT_ONCE).map(<[_]>::to_vec) {
            found.extend(self.read_in_bulk(|db| dated_blobs(db, ids).boxed()).await?);
        }
        Ok(found)
    }
}

fn keys(ids: &[ContentId], key: fn(ContentId) -> Vec<u8>) -> Value {
    Value::Keys(ids.iter().copied().map(key).collect())
}

async fn rows(db: &mut SqlConnection, select: Sql) -> Result<Vec<Row>> {
    parse(&raw_sql(AssertSqlSafe(select.spell(Dialect::of(db)))).fetch_all(db).await?)
}

async fn dated_blobs(
    db: &mut SqlConnection,
    ids: Vec<ContentId>,
) -> Result<Vec<(ContentId, DatedBlob)>> {
    // One statement, so that no blob is replaced between its row and its extents.
    let select = sql!(
        "SELECT id, stripes, size, certified, certified_ms, checked_ms FROM blobs WHERE id IN ($1)
         UNION ALL SELECT owner, body, -1, 0, 0, NULL FROM extents WHERE owner IN ($2)",
        keys(&ids, |id| id.0.into()),
        keys(&ids, |id| Owner::Blob(id).key()),
    );
    let (blobs, extents): (Vec<_>, Vec<_>) =
        rows(db, select).await?.into_iter().partition(|(_, _, size, ..)| *size >= 0);
    let (mut owned, mut found) = (BTreeMap::<_, Rows>::new(), vec![]);
    extents
        .into_iter()
        .for_each(|(owner, body, ..)| owned.entry(owner).or_default().push((body, 0)));
    for (id, order, size, commit_number, ms, _) in blobs {
        let id = decode(&id)?;
        let owned = owned.remove(&Owner::Blob(id).key()).unwrap_or_default();
        let blob = blobs::assemble(db, id, &(order, size), &owned).await?;
        found.push((id, DatedBlob { blob, certified: stamp(commit_number, ms) }));
    }
    Ok(found)
}
