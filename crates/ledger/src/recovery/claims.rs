//! Which blobs are still held or named, by the backup and the record of edits together.
//!
//! A rebuild must know that before it replaces anything, and so before the [replay](super::replay).
//! So it goes through the record twice, and the first time only notes what the rows would do.

use std::collections::BTreeSet;

use protocol::{
    ContentId,
    catalog::{Name, Object, Version, VersionName},
    edits::{Outcome, RowId},
};
use serde::Serialize;
use sqlx::{query_as, query_scalar};

use super::Remains;
use crate::{
    Prefetch, Result, Text,
    blobs::no_stripes,
    decode,
    holds::DELETED,
    kept_versions::{beyond_versions, version_path},
    sql::{Sql, sql},
    statement_batch::{StatementBatch, parse},
    walk::{beyond, path},
};

pub const TABLES: &[&str] = &["found_blobs", "found_holds", "found_names", "found_versions"];

/// Of a blob's holds, and of its names.
const SHOWN: i64 = 100;

/// In `found_holds`: the ledger may have it, but only by an edit that was never answered, of a blob
/// that is gone.
pub(super) const VOID: i64 = -1;

/// Why a blob has to be recovered.
pub struct Claim {
    pub blob: ContentId,
    pub holds: Vec<String>,
    pub names: Vec<String>,
}

/// The first row that is about a key has `found_versions` stand for it, in the backup's place.
async fn copy_from_backup(db: &mut StatementBatch, name: &Name) -> Result<()> {
    let key = path(&name.bucket, &name.key);
    let current = db.read(Prefetch::object(name)).await?.first();
    if let Some(object) = current.map(|(body, _)| decode::<Object>(body)).transpose()? {
        db.write(sql!(
            "INSERT INTO found_versions SELECT $1, $2, $3, $4
             WHERE NOT EXISTS (SELECT 1 FROM found_names WHERE path = $2)",
            version_path(name, object.version()),
            &key[..],
            i64::from(object.version_name() == VersionName::Null),
            object.blob.0,
        ));
    }
    db.write(sql!(
        "INSERT INTO found_versions SELECT path, name, is_null, blob FROM kept_versions
         WHERE path > $1 AND path < $2 AND NOT EXISTS (SELECT 1 FROM found_names WHERE path = $1)",
        &key[..],
        beyond_versions(name),
    ));
    db.write(sql!("INSERT INTO found_names VALUES ($1, NULL) ON CONFLICT DO NOTHING", key));
    db.send_if_long().await
}

fn note_version(db: &mut StatementBatch, name: &Name, version: &Version) {
    if version.is_null() {
        db.write(drop_null_version(name));
    }
    db.write(sql!(
        "INSERT INTO found_versions VALUES ($1, $2, $3, $4) ON CONFLICT DO NOTHING",
        version_path(name, version.id()),
        path(&name.bucket, &name.key),
        i64::from(version.is_null()),
        version.object().map(|object| object.blob.0),
    ));
}

fn drop_null_version(name: &Name) -> Sql {
    let delete = "DELETE FROM found_versions WHERE name = $1 AND is_null = 1";
    sql!(delete, path(&name.bucket, &name.key))
}

impl Remains {
    /// These must come in the order of the record. Only those that were never confirmed are to have a
    /// premise, and only void holds a `was_held`. `progress` gets the edits whose premise is false.
    pub async fn note_claims<P: Serialize>(
        &mut self,
        outcomes: Vec<(RowId, Outcome)>,
        is_one_history: bool,
        progress: impl FnOnce(Vec<(RowId, Name)>) -> P,
    ) -> Result<P> {
        const VALUE: &str =
            "SELECT blob FROM found_versions WHERE path > $1 AND path < $2 ORDER BY path LIMIT 1";
        const BLOB: &str = "INSERT INTO found_blobs VALUES ($1) ON CONFLICT DO NOTHING";
        // The backup's own rows came before its deletions. After a fork the replay may skip the edit that
        // removed a version, if that is locked.
        const BLOB_UNLESS_DELETED_SINCE: &str = "INSERT INTO found_blobs SELECT $1
            WHERE NOT EXISTS (SELECT 1 FROM edits WHERE id = $2)
               OR NOT EXISTS (SELECT 1 FROM deletions WHERE blob = $1 AND since_ms = $3)
            ON CONFLICT DO NOTHING";
        const HOLD: &str = "INSERT INTO found_holds VALUES ($1, $2, $3)
                            ON CONFLICT (blob, holder) DO UPDATE SET stands = excluded.stands";
        let (mut db, mut refuted) = (self.begin_collecting().await?, vec![]);
        let names = BTreeSet::from_iter(outcomes.iter().filter_map(|(_, it)| it.name()));
        db.declare(names.iter().map(|name| Prefetch::object(name)));
        for name in names {
            copy_from_backup(&mut db, name).await?;
        }
        for (row, outcome) in outcomes {
            if let Some((name, premise)) = outcome.premise() {
                let value = sql!(VALUE, path(&name.bucket, &name.key), beyond_versions(name));
                let value = db.first::<(Option<Vec<u8>>,)>(value).await?.and_then(|it| it.0);
                if value != premise.blob.map(|it| it.0.into()) {
                    refuted.push((row, name.clone()));
                    continue;
                }
            }
            match outcome.claims() {
                Some(blob) if is_one_history || outcome.name().is_none() => {
                    db.write(sql!(BLOB_UNLESS_DELETED_SINCE, blob.0, row.0, DELETED));
                }
                Some(blob) => _ = db.write_row(sql!(BLOB, blob.0)),
                None => {}
            }
            match outcome {
                Outcome::Named { name, object, .. } | Outcome::Locked { name, object, .. } => {
                    note_version(&mut db, &name, &Version::Object(object));
                }
                Outcome::Unnamed { name, marker: Some(marker), .. } => {
                    note_version(&mut db, &name, &Version::Marker(marker));
                }
                Outcome::Unnamed { name, marker: None, .. } => db.write(drop_null_version(&name)),
                Outcome::VersionRemoved { name, version, .. } => {
                    let delete = "DELETE FROM found_versions WHERE path = $1";
                    db.write(sql!(delete, version_path(&name, version)));
                }
                Outcome::Held { blob, holder, was_held: Some(was_held), .. } => {
                    let insert =
                        "INSERT INTO found_holds VALUES ($1, $2, 0) ON CONFLICT DO NOTHING";
                    if !was_held {
                        db.write(sql!(insert, blob.0, Text::new(&holder)?));
                    }
                    db.write(sql!(
                        "UPDATE found_holds SET stands = $3
                         WHERE blob = $1 AND holder = $2 AND stands = 0",
                        blob.0,
                        Text::new(&holder)?,
                        VOID,
                    ));
                }
                Outcome::Held { blob, holder, was_held: None, .. } => {
                    db.write(sql!(HOLD, blob.0, Text::new(&holder)?, 1));
                }
                Outcome::Dropped { blob, holder: Some(holder) } => {
                    db.write(sql!(HOLD, blob.0, Text::new(&holder)?, 0));
                }
                Outcome::Dropped { blob, holder: None } => {
                    db.write(sql!("UPDATE found_holds SET stands = 0 WHERE blob = $1", blob.0));
                    db.write(sql!(
                        "INSERT INTO found_holds SELECT blob, holder, 0 FROM holds WHERE blob = $1
                         ON CONFLICT DO NOTHING",
                        blob.0
                    ));
                }
                // As in the replay.
                Outcome::BucketDeleted { name, .. } if is_one_history => {
                    let (first, end) = (path(&name, ""), beyond(&path(&name, "")));
                    for statement in [
                        "DELETE FROM found_versions WHERE path >= $1 AND path < $2",
                        "INSERT INTO found_names (path) SELECT name FROM kept_versions
                         WHERE path >= $1 AND path < $2 ON CONFLICT DO NOTHING",
                        "INSERT INTO found_names SELECT path, NULL FROM objects
                         WHERE path >= $1 AND path < $2 ON CONFLICT DO NOTHING",
                    ] {
                        db.write(sql!(statement, &first[..], &end[..]));
                    }
                }
                _ => {}
            }
            db.send_if_long().await?;
        }
        let progress = progress(refuted);
        self.commit_collected(db, &progress).await?;
        Ok(progress)
    }

    /// The next blobs that the backup or the record knows of, in order.
    pub async fn known_blobs(
        &mut self,
        after: Option<ContentId>,
        limit: usize,
    ) -> Result<Vec<ContentId>> {
        let select = query_scalar(
            "SELECT * FROM (SELECT id FROM blobs WHERE id > $1 ORDER BY id LIMIT $2) AS old UNION
             SELECT * FROM (SELECT blob FROM found_blobs WHERE blob > $1 ORDER BY blob LIMIT $2) AS later
             ORDER BY 1 LIMIT $2",
        );
        let select = select.bind(after.map_or(vec![], |id| id.0.into())).bind(limit as i64);
        let ids: Vec<Vec<u8>> = select.fetch_all(self.db()).await?;
        ids.iter().map(|id| decode(id)).collect()
    }

    /// Gives `progress` the claims on these blobs, but for any that an earlier rebuild has given up.
    pub async fn check_claims<P: Serialize>(
        &mut self,
        blobs: &[ContentId],
        progress: impl FnOnce(Vec<Claim>) -> P,
    ) -> Result<P> {
        const HOLDS: &str = "SELECT holder FROM found_holds WHERE blob = $1 AND stands = 1
            UNION SELECT holder FROM holds WHERE blob = $1 AND NOT EXISTS
                (SELECT 1 FROM found_holds WHERE blob = $1 AND found_holds.holder = holds.holder)
            LIMIT $2";
        const NAMES: &str = "SELECT name FROM found_versions WHERE blob = $1
            UNION ALL SELECT name FROM kept_versions WHERE blob = $1 AND NOT EXISTS
                (SELECT 1 FROM found_names WHERE found_names.path = kept_versions.name)
            UNION ALL SELECT path FROM objects WHERE blob = $1 AND NOT EXISTS
                (SELECT 1 FROM found_names WHERE found_names.path = objects.path)
            LIMIT $2";
        let (mut db, mut claims) = (self.begin_collecting().await?, vec![]);
        for &blob in blobs {
            let is_lost =
                sql!("SELECT 1 FROM blobs WHERE id = $1 AND stripes = $2", blob.0, no_stripes());
            let selects = vec![sql!(HOLDS, blob.0, SHOWN), sql!(NAMES, blob.0, SHOWN), is_lost];
            let found = db.exchange(selects).await?;
            let holds = Vec::from_iter(parse(&found[0])?.into_iter().map(|(holder,)| holder));
            let name = |(path,): (Vec<u8>,)| String::from_utf8_lossy(&path).into();
            let names = Vec::from_iter(parse(&found[1])?.into_iter().map(name));
            if found[2].is_empty() && holds.len() + names.len() > 0 {
                claims.push(Claim { blob, holds, names });
            }
        }
        let progress = progress(claims);
        self.commit_collected(db, &progress).await?;
        Ok(progress)
    }

    /// The blobs from one to another that the backup has as surely deleted, and that no later row holds or
    /// names.
    pub async fn deleted_blobs(
        &mut self,
        first: ContentId,
        last: ContentId,
    ) -> Result<Vec<ContentId>> {
        let select = query_as(
            "SELECT DISTINCT blob FROM found_manifests AS found WHERE blob >= $1 AND blob <= $2
               AND (SELECT 1 FROM deletions WHERE blob = found.blob AND since_ms = $3) = 1
               AND (SELECT 1 FROM found_blobs WHERE blob = found.blob) IS NULL",
        );
        let select = select.bind(first.0.to_vec()).bind(last.0.to_vec()).bind(DELETED);
        let rows: Vec<(Vec<u8>,)> = select.fetch_all(self.db()).await?;
        rows.iter().map(|(id,)| decode(id)).collect()
    }
}
