//! Replaying the [record of edits](protocol::edits), as the nodes and the ledger have it between them.
//!
//! It begins after the last row that the nodes had vouched for. The ledger's own later rows are
//! replayed too, since it may have gone back, and so lack rows that belong between them.

use std::{collections::BTreeMap, iter::repeat, ops::Range, time::Duration};

use protocol::{
    CommitNumber, ContentId,
    catalog::{Bucket, VersionName, Versioning},
    edits::{Outcome, REBUILT, Row, RowId},
};
use serde::Serialize;
use sqlx::{query, query_as, query_scalar};

use super::{Remains, claims::VOID};
use crate::{
    Prefetch, Result, Text, Txn, decode,
    edits::{has_a_token, id_or_first, page_of},
    sql::sql,
    walk::{beyond, path},
};

/// What is the same for every page of a replay.
#[derive(Clone, Copy)]
pub struct Replay {
    /// The ledger's commit number just before it was cleared.
    pub cleared: CommitNumber,
    pub is_one_history: bool,
    pub lacks_edits: bool,
    /// This rebuild has given every blob its hold.
    pub holds_all: bool,
}

impl Remains {
    /// The ledger lacks no acknowledged edit up to this.
    pub async fn edits_vouched(&mut self) -> Result<RowId> {
        let select = query_as("SELECT began, vouched FROM edits_head");
        let (began, vouched): (i64, _) = select.fetch_one(self.db()).await?;
        Ok(id_or_first(vouched)?.max(RowId::origin(CommitNumber(began as u64))))
    }

    /// Has the replay begin before this row, as if the nodes had vouched for no later one. False if the
    /// ledger's record doesn't reach back so far.
    pub async fn vouch_only_before(
        &mut self,
        row: RowId,
        progress: &impl Serialize,
    ) -> Result<bool> {
        let select = query_scalar("SELECT id FROM edits WHERE id < $1 ORDER BY id DESC LIMIT 1");
        let last: Option<Vec<u8>> = select.bind(row.0.to_vec()).fetch_optional(self.db()).await?;
        let Some(last) = last else { return Ok(false) };
        let mut db = self.begin_collecting().await?;
        db.write(sql!("UPDATE edits_head SET vouched = $1 WHERE vouched > $1", last));
        self.commit_collected(db, progress).await.map(|()| true)
    }

    /// The next of the ledger's own rows.
    pub async fn edits_after(&mut self, after: RowId) -> Result<Vec<Row>> {
        let select = query_as(page_of!("edits")).bind(after.0.to_vec());
        let rows: Vec<(Vec<u8>, Vec<u8>)> = select.fetch_all(self.db()).await?;
        rows.iter().map(|(_, body)| decode(body)).collect()
    }

    /// One of the ledger's own rows.
    pub async fn edit(&mut self, id: RowId) -> Result<Option<Row>> {
        let select = query_scalar("SELECT body FROM edits WHERE id = $1").bind(id.0.to_vec());
        let body: Option<Vec<u8>> = select.fetch_optional(self.db()).await?;
        body.as_deref().map(decode).transpose()
    }

    /// Of the ledger's own rows and those that have been collected. Some may be in both.
    pub async fn edits_bytes(&mut self) -> Result<u64> {
        let select = query_scalar(
            "SELECT (SELECT coalesce(sum(length(body)), 0) FROM edits)
                  + (SELECT coalesce(sum(length(body)), 0) FROM found_edits)",
        );
        let bytes: i64 = select.fetch_one(self.db()).await?;
        Ok(bytes as u64)
    }

    /// Takes in rows that the nodes have, each with its bytes.
    pub async fn collect_edits(
        &mut self,
        rows: Vec<(Row, Vec<u8>)>,
        progress: &impl Serialize,
    ) -> Result<()> {
        const INSERT: &str = "INSERT INTO found_edits VALUES ($1, $2) ON CONFLICT DO NOTHING";
        let mut db = self.begin_collecting().await?;
        for (row, body) in rows {
            if has_a_token(&row) {
                let insert = query(INSERT).bind(row.id.0.to_vec()).bind(body);
                insert.execute(db.bypass(&Prefetch::newest_edit())).await?;
            } else {
                _ = db.write_row(sql!(INSERT, row.id.0, body));
                db.send_if_long().await?;
            }
        }
        self.commit_collected(db, progress).await
    }

    /// Of those that have been collected.
    pub async fn forget_edits_before(
        &mut self,
        row: RowId,
        progress: &impl Serialize,
    ) -> Result<()> {
        let mut db = self.begin_collecting().await?;
        db.write(sql!("DELETE FROM found_edits WHERE id < $1", row.0));
        self.commit_collected(db, progress).await
    }

    /// The next rows, of the ledger's own and those that have been collected, each with whether it is
    /// the ledger's own. With no `after` they are the first that are to be replayed.
    pub async fn rows_after(&mut self, after: Option<RowId>) -> Result<Vec<(Row, bool)>> {
        let after = match after {
            Some(after) => after,
            None => self.edits_vouched().await?,
        };
        let own = self.edits_after(after).await?;
        let select = query_as(page_of!("found_edits")).bind(after.0.to_vec());
        let found: Vec<(Vec<u8>, Vec<u8>)> = select.fetch_all(self.db()).await?;
        let found = found.iter().map(|(_, body)| decode(body)).collect::<Result<Vec<Row>>>()?;
        // Beyond the end of either page, its table may have rows that belong between the other's.
        let end = [&own, &found].into_iter().filter_map(|rows| Some(rows.last()?.id)).min();
        let rows = found.into_iter().zip(repeat(false)).chain(own.into_iter().zip(repeat(true)));
        let rows = rows.map(|it| (it.0.id, it)).filter(|&(id, _)| Some(id) <= end);
        Ok(BTreeMap::from_iter(rows).into_values().collect())
    }

    /// Replays these rows, which are [those that follow](Remains::rows_after) `after`, and adds them
    /// to the ledger's record. It first takes back the `void` outcomes, which are in the record's order.
    pub async fn replay(
        &mut self,
        how: Replay,
        after: Option<RowId>,
        void: Vec<Outcome>,
        rows: Vec<Row>,
        progress: &impl Serialize,
        tell: impl Fn(String),
    ) -> Result<()> {
        let start = self.edits_vouched().await?;
        let mut txn = self.begin().await?;
        let (after, end) = (after.unwrap_or(start), rows.last().map(|row| row.id));
        let outcomes = rows.iter().flat_map(|row| &row.outcomes);
        for name in outcomes.filter_map(Outcome::name) {
            txn.db.declare(Prefetch::to_find(name, None));
            txn.db.declare([Prefetch::kept(name, Some(VersionName::Null))]);
        }
        // A merge can bring back a version that is hidden too, which later edits would count twice.
        if !how.is_one_history && txn.has_begun_to_count().await? {
            txn.count_again();
        }
        for outcome in rows.iter().flat_map(|row| &row.outcomes) {
            match outcome {
                Outcome::Held { blob, holder, .. } => {
                    txn.db.declare([Prefetch::blob(*blob), Prefetch::hold(*blob, holder)?])
                }
                Outcome::Named { name, object, .. } => {
                    txn.db.declare([Prefetch::version(name, object.version())])
                }
                Outcome::VersionForgotten { name, version, .. } => {
                    txn.db.declare([Prefetch::version(name, *version)])
                }
                Outcome::HoldForgotten { blob, holder } => {
                    txn.db.declare([Prefetch::blob(*blob), Prefetch::hold(*blob, holder)?])
                }
                _ => {}
            }
        }
        for outcome in void.into_iter().rev() {
            txn.take_back(outcome, how).await?;
        }
        for row in rows {
            txn.insert_events(&row);
            txn.note_choice_of_least_grace(&row);
            if row.follows_a_loss {
                txn.disable_lifecycle_rules(&tell).await?;
            }
            let Row { outcomes, tokens, .. } = row;
            tokens.iter().for_each(|tokens| txn.access_mut().keep_only(tokens));
            for outcome in outcomes {
                txn.replay(outcome, how).await?;
            }
            txn.db.send_if_long().await?;
        }
        if let Some(end) = end {
            txn.adopt_rows(after, end);
            return self.commit(txn, progress).await;
        }
        txn.drop_void_holds(how).await?;
        if how.lacks_edits {
            txn.tell_of_lost_locks(&tell).await?;
            txn.disable_lifecycle_rules(&tell).await?;
        }
        self.commit(txn, progress).await
    }

    /// Adds [`Row::found_late`] to the record, once those rows have been replayed.
    pub async fn record_found_late(
        &mut self,
        rows: &[Range<RowId>],
        progress: &impl Serialize,
    ) -> Result<()> {
        if rows.is_empty() {
            return Ok(());
        }
        let mut txn = self.begin().await?;
        txn.record_found_late(rows).await?;
        self.commit(txn, progress).await
    }
}

impl Txn {
    fn adopt_rows(&mut self, after: RowId, through: RowId) {
        // The next edit has the nodes store whatever is above `saved`. That must include the last
        // rows, which may be on too few, and any that only the backup had. In a new ledger it is NULL.
        self.db.write(sql!(
            "UPDATE edits_head SET saved = $2
             WHERE coalesce(saved, $1) >= $1 AND coalesce(saved, $1) < $2
               AND EXISTS (SELECT 1 FROM found_edits WHERE id > $2)
               AND NOT EXISTS (SELECT 1 FROM edits WHERE id > coalesce(saved, $3) AND id <= $2
                   AND NOT EXISTS (SELECT 1 FROM found_edits WHERE found_edits.id = edits.id))",
            after.0,
            through.0,
            RowId::default().0,
        ));
        let (commit_number, now) = (self.changes().0 as i64, self.ms_ago(Duration::ZERO));
        self.db.write(sql!(
            "INSERT INTO edits SELECT id, $3, $4, body FROM found_edits WHERE id > $1 AND id <= $2
             ON CONFLICT DO NOTHING",
            after.0,
            through.0,
            commit_number,
            now,
        ));
    }

    /// A row says so, since the nodes will get those that made them, and a later rebuild can't tell that
    /// they were never answered.
    async fn drop_void_holds(&mut self, how: Replay) -> Result<()> {
        let select = sql!("SELECT blob, holder FROM found_holds WHERE stands = $1", VOID);
        let mut outcomes = vec![];
        for (blob, holder) in self.db.query::<(Vec<u8>, String)>(select).await? {
            let dropped = Outcome::Dropped { blob: decode(&blob)?, holder: Some(holder) };
            self.replay(dropped.clone(), how).await?;
            outcomes.push(dropped);
        }
        for outcomes in outcomes.chunks(256) {
            let previous = self.newest_edit().await?.unwrap_or_default();
            self.add_row(previous, outcomes.into()).await?;
        }
        Ok(())
    }

    /// Applies an outcome, once it has made up for what the backup or the nodes lack.
    pub(super) async fn replay(&mut self, outcome: Outcome, how: Replay) -> Result<()> {
        let Replay { cleared, is_one_history, holds_all, .. } = how;
        let outcome =
            if is_one_history { Some(outcome) } else { self.spare_locks(outcome).await? };
        let Some(mut outcome) = outcome else { return Ok(()) };
        if let Outcome::Named { attributes, .. } | Outcome::Locked { attributes, .. } = &mut outcome
        {
            self.redate(&mut attributes.lock);
        }
        match &outcome {
            // It was empty. Rebuilds used to drop the names of missing blobs, which no row records.
            Outcome::BucketDeleted { name, .. } if is_one_history => {
                let delete = sql!(
                    "DELETE FROM objects WHERE path >= $1 AND path < $2
                       AND (SELECT certified FROM blobs WHERE blobs.id = objects.blob) <= $3
                     RETURNING path, body",
                    path(name, ""),
                    beyond(&path(name, "")),
                    cleared.0 as i64,
                );
                for (path, body) in self.db.query::<(Vec<u8>, Vec<u8>)>(delete).await? {
                    self.count_out(crate::usage::Table::Objects, &path, &decode(&body)?);
                }
            }
            Outcome::Named { name, object, attributes, removal, .. }
            | Outcome::Locked { name, object, attributes, removal, .. } => {
                let created = removal.as_ref().map_or(object.modified, |it| it.bucket);
                let versioning = match object.version_name() {
                    _ if attributes.lock.is_set() => Versioning::Locking(None),
                    VersionName::Id(_) => Versioning::Enabled,
                    VersionName::Null => Versioning::Off,
                };
                self.expect_bucket(Bucket { name: name.bucket.clone(), created }, versioning)
                    .await?;
                self.expect_blob(object.blob, object.size);
                // The backup may have it as hidden by a later row, or an earlier row has just hidden it.
                if matches!(outcome, Outcome::Named { .. }) {
                    self.unhide(name, object.version()).await?;
                }
            }
            Outcome::Unnamed { name, marker: Some(marker), removal: Some(removal), .. } => {
                let bucket = Bucket { name: name.bucket.clone(), created: removal.bucket };
                let versioning =
                    if marker.is_null { Versioning::Suspended } else { Versioning::Enabled };
                self.expect_bucket(bucket, versioning).await?;
            }
            Outcome::BucketConfigured { bucket, .. } => {
                self.expect_bucket(bucket.clone(), Versioning::Off).await?
            }
            Outcome::Held { blob, .. } => self.expect_blob(*blob, 0),
            // No row has added that hold, so the ledger may lack it. The blob was let go all the same.
            Outcome::Dropped { blob, holder: Some(holder) } if holder == REBUILT && !holds_all => {
                self.reconsider(*blob)
            }
            Outcome::Passed { object, .. } => self.expect_blob(object.blob, object.size),
            // This rebuild's own hold stays. That of an earlier one goes, or the blob would be missed.
            Outcome::Dropped { blob, holder }
                if holds_all && holder.as_ref().is_none_or(|it| it == REBUILT) =>
            {
                let select = sql!(
                    "SELECT holder FROM holds WHERE blob = $1 AND holder = coalesce($2, holder)
                       AND (holder <> $3 OR (SELECT certified FROM blobs WHERE id = $1) <= $4)",
                    blob.0,
                    holder.as_deref().map(Text::new).transpose()?,
                    REBUILT,
                    cleared.0 as i64,
                );
                for (holder,) in self.db.query(select).await? {
                    self.apply(Outcome::Dropped { blob: *blob, holder: Some(holder) }).await?;
                }
                if holder.is_none() {
                    self.take_down(*blob);
                }
                return Ok(());
            }
            // The others need nothing.
            _ => {}
        }
        self.apply(outcome).await
    }

    /// If the nodes didn't have it, this leaves a row that is pruned like those of the backup.
    fn expect_blob(&mut self, id: ContentId, size: u64) {
        let mut known = self.db.write_row(sql!(
            "INSERT INTO blobs VALUES ($1, $2, $3, 0, 0, $4, NULL) ON CONFLICT DO NOTHING",
            id.0,
            size as i64,
            Vec::new(),
            self.today(),
        ));
        known.amend(&Prefetch::blob(id), |rows| rows.resize(1, (vec![], size as i64)));
        known.forget(&Prefetch::last_referenced(id));
    }
}
