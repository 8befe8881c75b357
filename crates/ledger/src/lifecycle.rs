//! Applying buckets' lifecycle rules. What is due is found without the lock, a page at a time, and the
//! transaction that removes it judges it again.

use std::time::Duration;

use futures::FutureExt;
use protocol::{
    MultipartId, VersionId,
    catalog::{
        Attributes, BucketSetting, Clocks, Expect, Multipart, Name, Object, PAGE, Rule, Seniority,
        VersionName,
    },
};
use sqlx::{AssertSqlSafe, FromRow, any::AnyRow, raw_sql};

use crate::{
    Reader, Result, Txn, decode,
    dialect::Dialect,
    kept_versions::{StoredVersion, version_path},
    sql::{Sql, sql},
    statement_batch::{Prefetch, parse},
    walk::{beyond, path},
};

/// What is due in one page of a bucket, and the path that the next page follows.
pub struct Due<T> {
    pub found: Vec<T>,
    pub next: Option<Vec<u8>>,
}

/// A version's path, name, value and time; how many of its key's are newer, and how many of those are noncurrent
/// objects; and whether any is older.
type VersionRow = (Vec<u8>, Vec<u8>, Vec<u8>, i64, i64, i64, i64);

/// Newer versions are counted up to `$1`. Objects are sought only among a key's newest thousand, so that a heap
/// of markers doesn't cost its square. To miss one only keeps more.
macro_rules! select_versions {
    ($rest:literal, $($value:expr),*) => {
        sql!(
            concat!(
                "SELECT path, name, CAST(body || attributes AS BYTEA), since_ms,
                     (SELECT count(*) FROM objects WHERE path = it.name)
                     + (SELECT count(*) FROM (SELECT 1 FROM kept_versions
                            WHERE path > it.name AND path < it.path ORDER BY path LIMIT $1) AS newer),
                     (SELECT count(*) FROM (SELECT 1 FROM (SELECT blob FROM kept_versions
                            WHERE path > it.name AND path < it.path ORDER BY path LIMIT 1000) AS newest
                            WHERE length(blob) > 0 LIMIT $1) AS newer_objects),
                     (SELECT count(*) FROM (SELECT name FROM kept_versions
                            WHERE path > it.path ORDER BY path LIMIT 1) AS older WHERE name = it.name)
                 FROM kept_versions AS it WHERE ",
                $rest
            ),
            i64::from(Rule::MOST_NEWER_VERSIONS) + 1,
            $($value),*
        )
    };
}

/// An upload's path, body, time and stripes.
type UploadRow = (Vec<u8>, Vec<u8>, i64, i64);

/// A bucket's rules, at one moment.
#[derive(Clone)]
pub struct Lifecycle {
    pub bucket: String,
    rules: Vec<Rule>,
    now: Clocks,
}

impl Lifecycle {
    fn due_versions(&self, rows: Vec<VersionRow>) -> Result<Vec<(Name, VersionId)>> {
        let mut due = vec![];
        for (_, name, value, since_ms, newer, newer_objects, older) in rows {
            let key = String::from_utf8_lossy(&name[self.bucket.len() + 1..]);
            let (value, since): (StoredVersion, _) = (decode(&value)?, time(since_ms));
            let seniority = match (newer as u32).checked_sub(1) {
                None => Seniority::Current { is_alone: older == 0 },
                Some(newer) if older == 0 && value.0.object().is_none() => {
                    Seniority::Noncurrent { since, newer }
                }
                // A marker takes no object's place among those that are kept.
                Some(_) => Seniority::Noncurrent { since, newer: newer_objects as u32 },
            };
            if self.rules.iter().any(|rule| rule.removes(&key, &value, seniority, self.now)) {
                due.push((Name { bucket: self.bucket.clone(), key: key.into() }, value.0.id()));
            }
        }
        Ok(due)
    }

    /// Those under which a current object may expire. None begins with another.
    pub fn expiring_prefixes(&self) -> Vec<String> {
        let rules = self.rules.iter().filter(|it| it.is_enabled && it.current_days.is_some());
        let mut prefixes = Vec::from_iter(rules.map(|it| it.prefix.clone().unwrap_or_default()));
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(&**earlier));
        prefixes
    }

    fn expires(&self, key: &str, value: &(Object, Attributes)) -> bool {
        self.rules.iter().any(|rule| rule.expires(key, value, self.now))
    }

    fn due_uploads(&self, rows: Vec<UploadRow>) -> Result<Vec<(MultipartId, usize)>> {
        let mut due = vec![];
        for (_, body, touched_ms, stripes) in rows {
            let Multipart { id, name, .. } = decode(&body)?;
            let key = name.map(|name| name.key).unwrap_or_default();
            if self.rules.iter().any(|rule| rule.aborts(&key, time(touched_ms), self.now)) {
                due.push((id, stripes as usize));
            }
        }
        Ok(due)
    }

    fn range(&self, after: Vec<u8>) -> (Vec<u8>, Vec<u8>) {
        let first = path(&self.bucket, "");
        (after.max(first.clone()), beyond(&first))
    }
}

fn time(ms: i64) -> Duration {
    Duration::from_millis(ms as u64)
}

impl Reader {
    async fn rows<R: for<'r> FromRow<'r, AnyRow>>(&self, select: Sql) -> Result<Vec<R>> {
        let rows = self.read_in_bulk(|db| {
            let select = raw_sql(AssertSqlSafe(select.spell(Dialect::of(db))));
            async { Ok(select.fetch_all(db).await?) }.boxed()
        });
        parse(&rows.await?)
    }

    /// That of the next bucket that has had rules, as of this time of the ledger's.
    pub async fn lifecycle_after(&self, bucket: &str, now: Duration) -> Result<Option<Lifecycle>> {
        let select = sql!(
            "SELECT bucket, body FROM bucket_settings WHERE bucket > $1 AND setting = $2 AND body <> $3
             ORDER BY bucket LIMIT 1",
            bucket.as_bytes(),
            BucketSetting::LIFECYCLE,
            crate::encode(&Vec::<Rule>::new()),
        );
        let now = Clocks { date: host::now().into(), ledger: now };
        let of = |(bucket, rules): (Vec<u8>, Vec<u8>)| {
            let bucket = String::from_utf8_lossy(&bucket).into();
            Ok(Lifecycle { bucket, rules: decode(&rules)?, now })
        };
        self.rows(select).await?.pop().map(of).transpose()
    }

    pub async fn due_versions(
        &self,
        lifecycle: &Lifecycle,
        after: Vec<u8>,
    ) -> Result<Due<(Name, VersionId)>> {
        let ((after, end), limit) = (lifecycle.range(after), PAGE as i64);
        let select =
            select_versions!("path > $2 AND path < $3 ORDER BY path LIMIT $4", after, end, limit);
        let rows: Vec<VersionRow> = self.rows(select).await?;
        let next = rows.get(PAGE - 1).map(|row| row.0.clone());
        Ok(Due { found: lifecycle.due_versions(rows)?, next })
    }

    /// The keys whose current objects are due. A page begins with the path `from`.
    pub async fn due_objects(
        &self,
        lifecycle: &Lifecycle,
        prefix: &str,
        from: Vec<u8>,
    ) -> Result<Due<String>> {
        let select = "SELECT path, CAST(body || attributes AS BYTEA) FROM objects
                      WHERE path >= $1 AND path < $2 ORDER BY path LIMIT $3";
        let first = path(&lifecycle.bucket, prefix);
        let select = sql!(select, from.max(first.clone()), beyond(&first), PAGE as i64);
        let (rows, mut found): (Vec<(Vec<u8>, Vec<u8>)>, _) = (self.rows(select).await?, vec![]);
        for (path, value) in &rows {
            let key = String::from_utf8_lossy(&path[lifecycle.bucket.len() + 1..]);
            if lifecycle.expires(&key, &decode(value)?) {
                found.push(key.into());
            }
        }
        Ok(Due { found, next: rows.get(PAGE - 1).map(|row| [&row.0[..], &[0]].concat()) })
    }

    /// Each with its number of stripes.
    pub async fn due_uploads(
        &self,
        lifecycle: &Lifecycle,
        after: Vec<u8>,
    ) -> Result<Due<(MultipartId, usize)>> {
        let select = "SELECT path, body, touched_ms, stripes FROM multiparts
                      WHERE path > $1 AND path < $2 ORDER BY path LIMIT $3";
        let (after, end) = lifecycle.range(after);
        let rows: Vec<UploadRow> = self.rows(sql!(select, after, end, PAGE as i64)).await?;
        let next = rows.get(PAGE - 1).map(|row| row.0.clone());
        Ok(Due { found: lifecycle.due_uploads(rows)?, next })
    }
}

impl Txn {
    async fn lifecycle(&mut self, bucket: String) -> Result<Lifecycle> {
        let rules = self.bucket_settings(&bucket).await?.lifecycle;
        Ok(Lifecycle { bucket, rules, now: self.clocks() })
    }

    /// Removes those of a bucket's versions that are still due.
    pub async fn expire_versions(
        &mut self,
        bucket: String,
        versions: Vec<(Name, VersionId)>,
    ) -> Result<()> {
        let (lifecycle, mut selects) = (self.lifecycle(bucket).await?, vec![]);
        for (name, id) in &versions {
            self.db.declare(Prefetch::to_find(name, Some(VersionName::Id(*id))));
            self.db.declare([Prefetch::kept(name, None)]);
            selects.push(select_versions!("path = $2", version_path(name, *id)));
        }
        let rows = Vec::from_iter(self.db.exchange(selects).await?.into_iter().flatten());
        for (name, id) in lifecycle.due_versions(parse(&rows)?)? {
            self.delete_version(&name, VersionName::Id(id), &Expect::Anything, false).await?;
        }
        Ok(())
    }

    /// Deletes those of a bucket's keys whose objects are still due. To remove the version would uncover the one before.
    pub async fn expire_objects(&mut self, bucket: String, keys: Vec<String>) -> Result<()> {
        let lifecycle = self.lifecycle(bucket.clone()).await?;
        let names =
            Vec::from_iter(keys.into_iter().map(|key| Name { bucket: bucket.clone(), key }));
        for name in &names {
            self.db.declare(Prefetch::to_find(name, None));
            self.db.declare([Prefetch::kept(name, Some(VersionName::Null))]);
        }
        for name in &names {
            if self.object(name).await?.is_some_and(|it| lifecycle.expires(&name.key, &it)) {
                self.unname(name, true).await?;
            }
        }
        Ok(())
    }

    /// Aborts those of a bucket's uploads that are still due.
    pub async fn expire_uploads(
        &mut self,
        bucket: String,
        uploads: Vec<MultipartId>,
    ) -> Result<()> {
        let select = "SELECT path, body, touched_ms, stripes FROM multiparts
                      WHERE id = $1 AND path IS NOT NULL";
        let lifecycle = self.lifecycle(bucket).await?;
        let selects = uploads.iter().map(|id| sql!(select, id.0)).collect();
        let rows = Vec::from_iter(self.db.exchange(selects).await?.into_iter().flatten());
        let due = lifecycle.due_uploads(parse(&rows)?)?;
        self.end_multiparts(due.into_iter().map(|(id, _)| id).collect()).await
    }
}
