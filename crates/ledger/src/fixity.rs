//! The slices' scrub records, and the dates on blobs. See [`protocol::fixity`].

use futures::FutureExt;
use protocol::{
    Blob, CommitNumber, ContentId, Shard, Slice, Volume,
    fixity::{Date, ScrubRecord, Stamp},
};
use sqlx::query_as;

use crate::{Reader, Result, Txn, blobs, connection::SqlConnection, decode, encode, sql::sql};

/// A blob, and the dates in its row.
pub struct DatedBlob {
    pub blob: Blob,
    /// It is certified anew if an upload replaces its stripes.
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

    /// For background work, which queues apart from editors' lookups.
    pub async fn dated_blob(&self, id: ContentId) -> Result<Option<DatedBlob>> {
        self.read_in_bulk(|db| dated_blob(db, id).boxed()).await
    }
}

async fn dated_blob(db: &mut SqlConnection, id: ContentId) -> Result<Option<DatedBlob>> {
    let row: Option<(i64, i64, Option<i64>)> =
        query_as("SELECT certified, certified_ms, checked_ms FROM blobs WHERE id = $1")
            .bind(id.0.to_vec())
            .fetch_optional(&mut *db)
            .await?;
    let Some((commit_number, ms, checked_ms)) = row else { return Ok(None) };
    let (certified, checked) = (stamp(commit_number, ms), checked_ms.map(|ms| Date(ms as u64)));
    Ok(blobs::find(db, id).await?.map(|blob| DatedBlob { blob, certified, checked }))
}
