//! `fsck` jobs, who is working on each, and their findings.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use futures::FutureExt;
use protocol::{
    CommitNumber, ContentId, EventCursor,
    catalog::{CatalogError, PAGE},
    fsck::{Finding, FsckJob},
};
use serde::{Deserialize, Serialize};
use sqlx::{query_as, query_scalar};

use crate::{Prefetch, Reader, Result, Txn, connection::SqlConnection, decode, encode, sql::sql};

/// The jobs that are remembered, besides older ones that still run.
const JOBS_KEPT: i64 = 32;

/// The findings of forgotten jobs that one transaction deletes.
const DELETED_AT_ONCE: i64 = 2000;

/// Keys have up to 1 KB, so a page of findings has up to 4 MB of them.
const NAMES_SHOWN: usize = 4;

/// A job, and all that another coordinator needs to resume it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FsckRow {
    pub job: FsckJob,
    /// When it started. Only what is read after this counts.
    pub since: CommitNumber,
    /// The last blob that it has been through, or in a bucket the last key.
    pub after_blob: Option<ContentId>,
    pub after_key: String,
    /// The nodes that have failed to check some page.
    #[serde(default)]
    pub failed: BTreeSet<String>,
    /// Once it has been through a bucket's keys: the events that it has yet to search for blobs that
    /// were renamed meanwhile. They follow the start, and include the end.
    #[serde(default)]
    pub renames: Option<Range<EventCursor>>,
}

fn key(job: u32, place: u32) -> i64 {
    i64::from(job) << 32 | i64::from(place)
}

impl Prefetch {
    pub fn fsck(id: u32) -> Prefetch {
        Prefetch::broad("fscks", sql!("SELECT body, id FROM fscks WHERE id = $1", i64::from(id)))
    }
}

impl Txn {
    pub async fn fsck(&mut self, id: u32) -> Result<FsckRow> {
        self.value(Prefetch::fsck(id)).await?.ok_or(CatalogError::NoSuchJob.into())
    }

    /// Oldest first.
    pub async fn fscks(&mut self) -> Result<Vec<FsckJob>> {
        let rows: Vec<(Vec<u8>,)> =
            self.db.query(sql!("SELECT body FROM fscks ORDER BY id")).await?;
        rows.iter().map(|(body,)| Ok(decode::<FsckRow>(body)?.job)).collect()
    }

    pub fn add_fsck(&mut self, row: &FsckRow, worker: i64) {
        let (id, now) = (i64::from(row.job.id), self.ms_ago(Duration::ZERO));
        self.db.write(sql!(
            "INSERT INTO fscks VALUES ($1, $2, $3, $4)",
            id,
            worker,
            now,
            encode(row)
        ));
        self.db
            .write(sql!("DELETE FROM fscks WHERE id <= $1 AND renewed_ms IS NULL", id - JOBS_KEPT));
    }

    /// Renews a worker's claim on its jobs, and gives it those whose claims have lapsed. Returns
    /// all that it now has.
    pub async fn claim_fscks(&mut self, worker: i64, lapse: Duration) -> Result<Vec<u32>> {
        self.db.write(sql!(
            "DELETE FROM findings WHERE id IN (
                SELECT id FROM findings WHERE id < (SELECT min(id) << 32 FROM fscks)
                ORDER BY id LIMIT $1
            )",
            DELETED_AT_ONCE
        ));
        let claimed = self.db.query::<(i64,)>(sql!(
            "UPDATE fscks SET worker = $1, renewed_ms = $2
             WHERE renewed_ms IS NOT NULL AND (worker = $1 OR renewed_ms < $3) RETURNING id",
            worker,
            self.ms_ago(Duration::ZERO),
            self.ms_ago(lapse),
        ));
        Ok(claimed.await?.into_iter().map(|(id,)| id as u32).collect())
    }

    /// Saves a running job with its newest findings, unless `worker` is given and another has
    /// claimed it. Says whether it did.
    pub async fn save_fsck(
        &mut self,
        row: &FsckRow,
        worker: Option<i64>,
        newest: &[Finding],
    ) -> Result<bool> {
        let saved = self.db.first::<(i64,)>(sql!(
            "UPDATE fscks SET body = $3, renewed_ms = $4
             WHERE id = $1 AND worker = coalesce($2, worker) AND renewed_ms IS NOT NULL RETURNING id",
            i64::from(row.job.id),
            worker,
            encode(row),
            row.job.is_running().then(|| self.ms_ago(Duration::ZERO)),
        ));
        if saved.await?.is_none() {
            return Ok(false);
        }
        for (place, finding) in (row.job.findings - newest.len() as u32..).zip(newest) {
            _ = self.db.write_row(sql!(
                "INSERT INTO findings VALUES ($1, $2) ON CONFLICT (id) DO UPDATE SET body = excluded.body",
                key(row.job.id, place),
                encode(finding),
            ));
        }
        Ok(true)
    }
}

impl Reader {
    /// Whether [`Txn::claim_fscks`] may have anything to do.
    pub async fn has_fsck_work(&self) -> Result<bool> {
        let select = query_scalar(
            "SELECT count(*) FROM fscks
             WHERE renewed_ms IS NOT NULL
                OR (SELECT min(id) FROM findings) < (SELECT min(id) << 32 FROM fscks)",
        );
        let count: i64 =
            self.read_in_bulk(|db| async { Ok(select.fetch_one(db).await?) }.boxed()).await?;
        Ok(count > 0)
    }

    /// A page of a job's findings, with the blobs' present names.
    pub async fn findings(&self, job: &FsckJob, from: u32) -> Result<Vec<Finding>> {
        let end = job.findings.min(from.saturating_add(PAGE as u32));
        let select =
            query_scalar("SELECT body FROM findings WHERE id >= $1 AND id < $2 ORDER BY id");
        let select = select.bind(key(job.id, from)).bind(key(job.id, end));
        let rows: Vec<Vec<u8>> =
            self.read_in_bulk(|db| async { Ok(select.fetch_all(db).await?) }.boxed()).await?;
        let mut findings = vec![];
        for row in rows {
            let mut finding: Finding = decode(&row)?;
            let mut names = self.read_in_bulk(|db| names_of(db, finding.id).boxed()).await?;
            names.retain(|name| !finding.names.contains(name));
            finding.names.extend(names);
            finding.more_names = finding.names.len() > NAMES_SHOWN;
            finding.names.truncate(NAMES_SHOWN);
            findings.push(finding);
        }
        Ok(findings)
    }
}

async fn names_of(db: &mut SqlConnection, id: ContentId) -> Result<Vec<String>> {
    let select = query_as(crate::holds::NAMES);
    let paths: Vec<(Vec<u8>,)> =
        select.bind(id.0.to_vec()).bind(NAMES_SHOWN as i64 + 1).fetch_all(db).await?;
    Ok(paths.iter().map(|(path,)| crate::holds::shown_name(path)).collect())
}
