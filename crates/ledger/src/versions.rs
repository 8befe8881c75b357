//! Hidden versions and deleted buckets: keeping them for the grace period, and bringing them back.

use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use protocol::{
    CommitNumber, Role, VersionId,
    catalog::{
        Action, Attributes, Bucket, CatalogError, CurrentVersion, HiddenPage, HiddenVersion,
        ListHidden, Name, Object, ObjectLock, PAGE, Reason, Removal, Restoration, Undelete,
        Version,
    },
    edits::{Outcome, Premise},
};
use serde::de::DeserializeOwned;
use sqlx::{AssertSqlSafe, query_as};

use crate::{
    Prefetch, Reader, Result, Txn,
    connection::SqlConnection,
    decode,
    dialect::Dialect,
    encode,
    holds::DELETED,
    kept_versions::StoredVersion,
    retention::Keeping,
    sql::sql,
    walk::{beyond, path},
};

/// How many expire in one transaction. Five of those a second keep up with any deletions.
const FORGOTTEN: i64 = 1024;

/// A page of long keys ends early, so that a gateway can hold it for a slow reader.
const MOST_KEY_BYTES: usize = 128 << 10;

/// Recent deletions are counted no further, so that it takes little time.
const MOST_COUNTED: i64 = 100_000;

/// No key has a NUL, so these sort by key and then by version.
fn row_id(bucket: &str, key: &str, version: VersionId) -> Vec<u8> {
    [&path(bucket, key)[..], &[0], &version.0].concat()
}

impl Prefetch {
    pub fn version(name: &Name, version: VersionId) -> Prefetch {
        let select = "SELECT CAST(body || attributes || removal AS BYTEA), hidden_ms FROM versions
                      WHERE id = $1";
        Prefetch::keyed("versions", sql!(select, row_id(&name.bucket, &name.key, version)))
    }

    pub fn deleted_bucket(name: &str) -> Prefetch {
        let select = "SELECT removal, hidden_ms FROM deleted_buckets WHERE name = $1";
        Prefetch::keyed("deleted_buckets", sql!(select, name.as_bytes()))
    }
}

impl Txn {
    /// For an edit that this transaction is making.
    pub(crate) async fn removal(
        &mut self,
        bucket: &str,
        reason: Reason,
    ) -> Result<Option<Removal>> {
        let bucket = self.bucket(bucket).await?.map_or(UNIX_EPOCH, |it| it.created);
        let action = Action { at: host::now().into(), by: self.actor_name() };
        Ok(Some(Removal { action, reason, bucket, covered: None }))
    }

    /// A delete marker has nothing to bring back.
    pub(crate) fn hide(&mut self, name: &Name, value: &StoredVersion, removal: Option<&Removal>) {
        let ((Version::Object(object), attributes), Some(removal)) = (value, removal) else {
            return;
        };
        let upsert = sql!(
            "INSERT INTO versions VALUES ($1, $2, $3, $4, $5, $6)
             ON CONFLICT (id) DO UPDATE
             SET attributes = excluded.attributes, removal = excluded.removal, hidden_ms = excluded.hidden_ms",
            row_id(&name.bucket, &name.key, object.version()),
            object.blob.0,
            encode(object),
            encode(attributes),
            encode(removal),
            self.ms_ago(Duration::ZERO),
        );
        self.db.overwrite_row(1, upsert).forget(&Prefetch::version(name, object.version()));
    }

    /// For a version that a replay makes current again.
    pub(crate) fn unhide(&mut self, name: &Name, version: VersionId) {
        let delete =
            sql!("DELETE FROM versions WHERE id = $1", row_id(&name.bucket, &name.key, version));
        self.db.write_keys(delete).forget(&Prefetch::version(name, version));
    }

    pub(crate) fn hide_bucket(&mut self, name: &str, removal: &Removal) {
        self.db.write(sql!(
            "INSERT INTO deleted_buckets VALUES ($1, $2, $3)
             ON CONFLICT (name) DO UPDATE SET removal = $2, hidden_ms = $3",
            name.as_bytes(),
            encode(removal),
            self.ms_ago(Duration::ZERO),
        ));
    }

    /// The value in a prefetched row, unless its grace is over.
    async fn hidden<T: DeserializeOwned>(&mut self, row: Prefetch) -> Result<Option<T>> {
        let grace = self.keeping().await?.grace(self.now());
        if self.is_due(row.clone(), grace).await? { Ok(None) } else { self.value(row).await }
    }

    /// Gives the bucket, having made it again if it had been deleted.
    pub async fn undelete_bucket(&mut self, name: &str) -> Result<Bucket> {
        if let Some(bucket) = self.bucket(name).await? {
            return Ok(bucket);
        }
        let removal: Option<Removal> = self.hidden(Prefetch::deleted_bucket(name)).await?;
        let created = removal.ok_or(CatalogError::NoSuchBucket)?.bucket;
        if !self.actor_is(|it| it.covers(name, "")) {
            return Err(CatalogError::Forbidden.into());
        }
        let bucket = Bucket { name: name.into(), created };
        self.create_bucket(&bucket).await.map(|()| bucket)
    }

    /// Has all their blobs looked up in one round trip.
    pub async fn prefetch_blobs_of(&mut self, edit: &Undelete) -> Result<()> {
        for Restoration { key, version, .. } in &edit.versions {
            let name = Name { bucket: edit.bucket.clone(), key: key.clone() };
            let object: Option<Object> = self.value(Prefetch::version(&name, *version)).await?;
            self.db.declare(object.map(|it| Prefetch::blob(it.blob)));
        }
        Ok(())
    }

    /// Copies a hidden version to its key. If the key has its value already, that is success.
    pub async fn undelete(&mut self, bucket: &Bucket, wanted: Restoration) -> Result<()> {
        let name = Name { bucket: bucket.name.clone(), key: wanted.key };
        let is_admin = self.actor_is(|it| it.role == Role::Admin);
        let found = self.hidden(Prefetch::version(&name, wanted.version)).await?;
        let (object, attributes, _): (Object, Attributes, Removal) = found
            .filter(|(.., it): &(_, _, Removal)| is_admin || it.bucket == bucket.created)
            .ok_or(CatalogError::NoSuchKey)?;
        self.size_of(object.blob).await?;
        let current = self.object(&name).await?;
        if current.as_ref().is_some_and(|it| is_same(it, &object, &attributes)) {
            return Ok(());
        }
        if current.as_ref().map(|it| it.0.version()) != wanted.replaces {
            return Err(CatalogError::Unexpected.into());
        }
        // Tools that go by dates must notice other bytes.
        let (last, now) = (self.last_object(&name).await?, host::now());
        let is_other = last.as_ref().is_some_and(|last| last.blob != object.blob);
        let modified = if is_other { now } else { object.modified };
        let object = Object { modified, multipart: None, ..object };
        let object = Box::new(self.next_version(&name, object).await?);
        let lock = self.lock_for(&name.bucket, ObjectLock::default()).await?;
        let attributes = Attributes { lock, ..attributes };
        self.recommit_blob(object.blob);
        let blob = current.map(|(current, _)| current.blob);
        let premise = Some(Premise { commit_number: self.changes(), blob });
        let removal = self.covering(&name, Reason::Displaced).await?;
        self.apply(Outcome::Named { name, object, attributes, premise, removal }).await
    }

    /// Forgets some of what is past its grace. None of it was hidden before `oldest_ms`, which spares
    /// the search all the dead entries at the head of the index.
    pub async fn forget_hidden(&mut self, oldest_ms: i64) -> Result<()> {
        let grace = self.keeping().await?.grace(self.now());
        for delete in [
            "DELETE FROM versions WHERE id IN (SELECT id FROM versions
             WHERE hidden_ms >= $1 AND hidden_ms < $2 ORDER BY hidden_ms LIMIT $3)",
            "DELETE FROM bucket_settings WHERE bucket IN (SELECT name FROM deleted_buckets
             WHERE hidden_ms >= $1 AND hidden_ms < $2 ORDER BY hidden_ms LIMIT $3)
             AND NOT EXISTS (SELECT 1 FROM buckets WHERE name = bucket)",
            "DELETE FROM deleted_buckets WHERE name IN (SELECT name FROM deleted_buckets
             WHERE hidden_ms >= $1 AND hidden_ms < $2 ORDER BY hidden_ms LIMIT $3)",
        ] {
            self.db.write(sql!(delete, oldest_ms, self.ms_ago(grace), FORGOTTEN));
        }
        Ok(())
    }
}

/// Whether a reader would get the same bytes and metadata from both.
pub(crate) fn is_same(
    one: &(Object, Attributes),
    object: &Object,
    attributes: &Attributes,
) -> bool {
    (one.0.blob, &one.0.etag) == (object.blob, &object.etag)
        && one.1.is_same_but_for_lock(attributes)
}

/// What has begun its grace lately.
#[derive(Clone, Copy, Debug, Default)]
pub struct Deletions {
    /// Values of names, deleted or overwritten.
    pub objects: u64,
    /// Those that have lost their last hold or name.
    pub blobs: u64,
}

impl Reader {
    /// It misses nothing up to `since`, when the ledger's time was `now`. `None` if the bucket neither
    /// exists nor has been deleted within the grace period.
    pub async fn hidden(
        &self,
        since: CommitNumber,
        now: Duration,
        list: ListHidden,
    ) -> Result<Option<HiddenPage>> {
        let _turn = self.turn_to_list().await?;
        self.read_since(since, move |db| hidden(db, now, list).boxed()).await
    }

    /// After this time of the ledger's.
    pub async fn deletions(&self, after: Duration) -> Result<Deletions> {
        let select = query_as(
            "SELECT (SELECT count(*) FROM (SELECT 1 FROM versions WHERE hidden_ms > $1 LIMIT $2) AS a),
                    (SELECT count(*) FROM (SELECT 1 FROM deletions
                                           WHERE since_ms > $1 AND since_ms < $3 LIMIT $2) AS b)",
        );
        let select = select.bind(after.as_millis() as i64).bind(MOST_COUNTED).bind(DELETED);
        let (objects, blobs): (i64, i64) =
            self.read_in_bulk(|db| async { Ok(select.fetch_one(db).await?) }.boxed()).await?;
        Ok(Deletions { objects: objects as u64, blobs: blobs as u64 })
    }
}

/// A version's ID, body, attributes and removal, whether it can be brought back, and its key's value.
type Row = (Vec<u8>, Vec<u8>, Vec<u8>, Vec<u8>, i64, Option<Vec<u8>>);

/// A page costs the same however many versions have expired in it: it only has fewer.
const PAGE_OF_VERSIONS: &str = "
    SELECT id, body, attributes, removal,
           (SELECT count(*) FROM blobs WHERE blobs.id = versions.blob AND hidden_ms >= $4),
           (SELECT CAST(objects.body || objects.attributes AS BYTEA) FROM objects
            WHERE path = substr(versions.id, 1, length(versions.id) - 17))
    FROM versions WHERE id > $1 AND id < $2 ORDER BY id LIMIT $3";

async fn hidden(
    db: &mut SqlConnection,
    now: Duration,
    list: ListHidden,
) -> Result<Option<HiddenPage>> {
    let ListHidden { bucket, prefix, after } = list;
    let oldest_ms = now.saturating_sub(Keeping::read(db).await?.grace(now)).as_millis() as i64;
    let select = query_as(
        "SELECT (SELECT body FROM buckets WHERE name = $1),
                (SELECT removal FROM deleted_buckets WHERE name = $1 AND hidden_ms >= $2)",
    );
    let found: (Option<Vec<u8>>, Option<Vec<u8>>) =
        select.bind(bucket.as_bytes().to_vec()).bind(oldest_ms).fetch_one(&mut *db).await?;
    let (created, bucket_deleted) = match found {
        (Some(body), _) => (decode::<Bucket>(&body)?.created, None),
        (None, Some(removal)) => {
            decode(&removal).map(|it: Removal| (it.bucket, Some(it.action)))?
        }
        (None, None) => return Ok(None),
    };
    let (versions, has_more_for_admins, next) = Default::default();
    let now = host::now().into();
    let mut page = HiddenPage { now, bucket_deleted, versions, has_more_for_admins, next };
    if prefix.contains('\0') {
        return Ok(Some(page));
    }
    let prefix = path(&bucket, &prefix);
    let after = after.map_or(vec![], |(key, version)| row_id(&bucket, &key, version));
    let select = query_as(AssertSqlSafe(Dialect::of(db).translate(PAGE_OF_VERSIONS)));
    let select = select.bind(after.max(prefix.clone())).bind(beyond(&prefix));
    let rows: Vec<Row> = select.bind(PAGE as i64).bind(oldest_ms).fetch_all(db).await?;
    let mut key_bytes = 0;
    for (nth, (id, body, attributes, removal, is_kept, current)) in (1..).zip(rows) {
        let key =
            String::from_utf8_lossy(&id[bucket.len() + 1..id.len() - 1 - size_of::<VersionId>()]);
        let (object, attributes): (Object, _) = (decode(&body)?, decode(&attributes)?);
        let removal: Removal = decode(&removal)?;
        let current: Option<(Object, Attributes)> = current.as_deref().map(decode).transpose()?;
        page.versions.extend((is_kept > 0).then(|| HiddenVersion {
            key: key.to_string(),
            version: object.version(),
            id: object.blob,
            size: object.size,
            written: object.written(),
            hidden: removal.action,
            reason: removal.reason,
            is_of_earlier_bucket: removal.bucket != created,
            lost: false,
            current: current.map(|it| CurrentVersion {
                version: it.0.version(),
                written: it.0.written(),
                is_same: is_same(&it, &object, &attributes),
            }),
        }));
        key_bytes += key.len();
        if nth == PAGE || key_bytes > MOST_KEY_BYTES {
            page.next = Some((key.into(), object.version()));
            break;
        }
    }
    Ok(Some(page))
}
