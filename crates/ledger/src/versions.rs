//! Hidden versions and deleted buckets: keeping them for the grace period, and bringing them back.

use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use protocol::{
    ClusterVersion, Right, VersionId,
    catalog::{
        Action, Attributes, Began, Bucket, CatalogError, Name, Object, ObjectLock, Reason, Removal,
        Restoration, Undelete, Undoing, Version, VersionName, Versioning,
    },
    edits::{Outcome, Premise},
    fixity::Date,
    usage::Payer,
};
use serde::de::DeserializeOwned;
use sqlx::query_as;

use crate::{
    Prefetch, Reader, Result, Txn, decode, encode,
    holds::DELETED,
    kept_versions::{SUFFIX, StoredVersion, beyond_versions},
    sql::sql,
    usage::{Table, is_only_hidden},
    walk::path,
};

/// How many expire in one transaction. Five of those a second keep up with any deletions.
const FORGOTTEN: i64 = 1024;

/// A version that is covered and uncovered again and again keeps only its last few dozen removals. The
/// statement of [`Txn::hide`] has this number.
pub(crate) const MOST_REMOVAL_BYTES: usize = 8192;

/// Recent deletions are counted no further, so that it takes little time.
const MOST_COUNTED: i64 = 100_000;

/// No key has a NUL, so these sort by key and then by version.
pub(crate) fn row_id(bucket: &str, key: &str, version: VersionId) -> Vec<u8> {
    [&path(bucket, key)[..], &[0], &version.0].concat()
}

fn name_in(row_id: &[u8]) -> Name {
    let path = String::from_utf8_lossy(&row_id[..row_id.len() - SUFFIX]);
    let (bucket, key) = path.split_once('/').unwrap_or_default();
    Name { bucket: bucket.into(), key: key.into() }
}

impl Prefetch {
    pub fn version(name: &Name, version: VersionId) -> Prefetch {
        let select = "SELECT CAST(body || attributes || removal AS BYTEA), hidden_ms FROM versions
                      WHERE id = $1";
        Prefetch::keyed("versions", sql!(select, row_id(&name.bucket, &name.key, version)))
    }

    fn last_hidden(name: &Name) -> Prefetch {
        let select =
            "SELECT id, 0 FROM versions WHERE id > $1 AND id < $2 ORDER BY id DESC LIMIT 1";
        Prefetch::keyed(
            "versions",
            sql!(select, path(&name.bucket, &name.key), beyond_versions(name)),
        )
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
        let action = Action { at: self.effect_date().into(), by: self.actor_name() };
        let effect = Some(Box::default());
        #[cfg(feature = "testing")]
        let effect = effect.filter(|_| !self.omits_effects);
        Ok(Some(Removal {
            action,
            reason,
            bucket,
            covered: None,
            effect,
            hidden_ms: None,
            follows: None,
            drops_covered: false,
            is_expiry: false,
        }))
    }

    /// A delete marker has nothing to bring back. A version's removals are stored one after another, the
    /// last first, which takes no read. It `stays` if it is still one of its key's versions.
    pub(crate) async fn hide(
        &mut self,
        name: &Name,
        value: &StoredVersion,
        removal: Option<&Removal>,
        stays: bool,
    ) -> Result<()> {
        let ((Version::Object(object), attributes), Some(removal)) = (value, removal) else {
            return Ok(());
        };
        let is_covered = removal.covered == Some(object.version());
        let drops_covered = is_covered && !stays && self.fleet().version >= ClusterVersion::V13;
        let removal = &Removal { drops_covered, ..removal.clone() };
        self.count_out_if_replayed(name, object.version()).await?;
        if is_only_hidden(object, removal) {
            let id = row_id(&name.bucket, &name.key, object.version());
            self.count_in(Table::HiddenVersions, &id, object);
        }
        let now = self.ms_ago(Duration::ZERO);
        let upsert = sql!(
            "INSERT INTO versions VALUES ($1, $2, $3, $4, $5, $6)
             ON CONFLICT (id) DO UPDATE
             SET attributes = excluded.attributes, hidden_ms = excluded.hidden_ms,
                 removal = substr(CAST(excluded.removal || versions.removal AS BYTEA), 1, 8192)",
            row_id(&name.bucket, &name.key, object.version()),
            object.blob.0,
            encode(object),
            encode(attributes),
            encode(&Removal { hidden_ms: Some(now), ..removal.clone() }),
            now,
        );
        // One that stays a version may be hidden again in this transaction, and both removals count.
        let mut known = match is_covered {
            true => self.db.write_keys(upsert),
            false => self.db.overwrite_row(1, upsert),
        };
        known.forget(&Prefetch::version(name, object.version()));
        known.forget(&Prefetch::last_hidden(name));
        Ok(())
    }

    /// Only a replay meets a version again that has gone from its key.
    async fn count_out_if_replayed(&mut self, name: &Name, version: VersionId) -> Result<()> {
        if self.outcomes.is_none() && self.has_begun_to_count().await? {
            for (row, _) in self.db.read(Prefetch::version(name, version)).await?.clone() {
                self.count_out_hidden(&row_id(&name.bucket, &name.key, version), &row)?;
            }
        }
        Ok(())
    }

    /// For a version that its key still has, and that may be hidden too.
    pub(crate) fn amend_hidden(&mut self, name: &Name, (version, attributes): &StoredVersion) {
        let id = row_id(&name.bucket, &name.key, version.id());
        let update =
            sql!("UPDATE versions SET attributes = $2 WHERE id = $1", id, encode(attributes));
        self.db.write_keys(update).forget(&Prefetch::version(name, version.id()));
    }

    /// For a version that a replay makes current again, or forgets.
    pub(crate) async fn unhide(&mut self, name: &Name, version: VersionId) -> Result<()> {
        self.count_out_if_replayed(name, version).await?;
        let delete =
            sql!("DELETE FROM versions WHERE id = $1", row_id(&name.bucket, &name.key, version));
        let mut known = self.db.write_keys(delete);
        known.amend(&Prefetch::version(name, version), Vec::clear);
        known.forget(&Prefetch::last_hidden(name));
        Ok(())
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
    pub(crate) async fn hidden<T: DeserializeOwned>(&mut self, row: Prefetch) -> Result<Option<T>> {
        let grace = self.keeping().await?.grace(self.now());
        if self.is_due(row.clone(), grace).await? { Ok(None) } else { self.value(row).await }
    }

    /// By the ledger's clock, if that was within the grace period.
    pub async fn last_deletion_of_bucket(&mut self, name: &str) -> Result<Option<Duration>> {
        let rows = self.db.read(Prefetch::deleted_bucket(name)).await?;
        Ok(rows.first().map(|&(_, ms)| Duration::from_millis(ms as u64)))
    }

    /// Gives the bucket, having made it again if it had been deleted.
    pub async fn undelete_bucket(&mut self, name: &str) -> Result<Bucket> {
        if let Some(bucket) = self.bucket(name).await? {
            return Ok(bucket);
        }
        let removal: Option<Removal> = self.hidden(Prefetch::deleted_bucket(name)).await?;
        let Removal { bucket: created, action, follows, .. } =
            removal.ok_or(CatalogError::NoSuchBucket)?;
        if !self
            .actor_is(|it| it.covers(Right::Write, name, "") && !it.is_later_than(&action, follows))
        {
            return Err(CatalogError::Forbidden.into());
        }
        let bucket = Bucket { name: name.into(), created };
        self.create_bucket(&bucket).await.map(|()| bucket)
    }

    /// Has all their blobs, and the rest of what they need, looked up in one round trip.
    pub async fn prefetch_blobs_of(&mut self, edit: &Undelete) -> Result<()> {
        for Restoration { key, version, .. } in &edit.versions {
            let name = Name { bucket: edit.bucket.clone(), key: key.clone() };
            let object: Option<Object> = self.value(Prefetch::version(&name, *version)).await?;
            self.db.declare(
                object.iter().flat_map(|it| [Prefetch::blob(it.blob), Prefetch::takedown(it.blob)]),
            );
            let kept = [VersionName::Null, VersionName::Id(*version)];
            self.db.declare(kept.map(|it| Prefetch::kept(&name, Some(it))));
            self.db.declare([Prefetch::last_hidden(&name)]);
        }
        Ok(())
    }

    /// Copies a hidden version to its key. If the key has its value already, that is success.
    pub async fn undelete(&mut self, bucket: &Bucket, wanted: Restoration) -> Result<()> {
        let name = Name { bucket: bucket.name.clone(), key: wanted.key };
        let is_admin = self.actor_is(|it| it.may(Right::Administer));
        let found = self.hidden(Prefetch::version(&name, wanted.version)).await?;
        let (object, attributes, hidden): (Object, Attributes, Removal) = found
            .filter(|(.., it): &(_, _, Removal)| is_admin || it.bucket == bucket.created)
            .ok_or(CatalogError::NoSuchKey)?;
        self.size_of(object.blob).await?;
        self.refuse_if_taken_down(object.blob).await?;
        // Release 0.2.0 changed a noncurrent version's tags, but not those of its hidden copy.
        let still_there = self.version_by_id(&name, wanted.version).await?;
        let attributes = still_there.map_or(attributes, |(_, attributes)| attributes);
        let current = self.object(&name).await?;
        if current.as_ref().is_some_and(|it| is_same(it, &object, &attributes)) {
            return self.count_as_sent_in(&name, Default::default()).await;
        }
        let newest = self.version(&name, None).await?;
        let last_hidden = self.db.read(Prefetch::last_hidden(&name)).await?;
        let state = key_state(newest.as_ref(), last_hidden.first().map(|(id, _)| &id[..]));
        if current.as_ref().map(|it| it.0.version()) != wanted.replaces
            || wanted.key_state.is_some_and(|it| it != state)
        {
            return Err(CatalogError::Unexpected.into());
        }
        let undoing = wanted.undoing.unwrap_or(Undoing {
            since: hidden.action.at,
            undeletes: false,
            was_in_doubt: false,
        });
        let object =
            Box::new(self.copy_to_restore(&name, object).await?.with_undoing(Some(undoing)));
        let lock = self.lock_for(&name.bucket, ObjectLock::default()).await?;
        let attributes = Attributes { lock, ..attributes };
        self.recommit_blob(object.blob);
        let blob = current.map(|(current, _)| current.blob);
        let premise = Some(Premise { commit_number: self.changes(), blob });
        let removal = self.covering(&name, Reason::Displaced, Some(&object)).await?;
        self.apply(Outcome::Named { name, object, attributes, premise, removal }).await
    }

    async fn copy_to_restore(&mut self, name: &Name, object: Object) -> Result<Object> {
        // Tools that go by dates must notice other bytes, and put a key's versions in their order.
        let is_other = match self.last_object(name).await? {
            Some(last) => last.blob != object.blob,
            // A rebuild forgets that.
            None => {
                let own = row_id(&name.bucket, &name.key, object.version());
                self.db.read(Prefetch::last_hidden(name)).await?.iter().any(|(id, _)| *id != own)
            }
        };
        let newest = self.version(name, None).await?.map(|(it, _)| it.id());
        let has_versions =
            newest.is_some() && self.versioning(&name.bucket).await? != Versioning::Off;
        let modified =
            if is_other || has_versions { self.clocks().date.into() } else { object.modified };
        let Payer { token, group, .. } = Payer::of(&name.bucket, &object);
        let object = Object { modified, multipart: None, ..object };
        let mut object = self.next_version(name, object).await?.charged_to(group);
        if self.fleet().version >= ClusterVersion::V14 {
            object = object.first_written_by(token);
        }
        // No upload that began before this may replace it.
        let object = object.with_began(Began::new(self.changes(), Some(self.now())));
        // In a suspended bucket it would be the null version, and so remove a noncurrent one.
        let null = self.version(name, Some(VersionName::Null)).await?;
        Ok(if null.is_some_and(|(it, _)| Some(it.id()) != newest) {
            object.with_own_id()
        } else {
            object
        })
    }

    /// What [`Txn::forget_hidden`] has done to one, for a replay.
    pub(crate) async fn forget_version(
        &mut self,
        name: &Name,
        version: VersionId,
        removed: Date,
    ) -> Result<()> {
        let row: Option<(Object, Attributes, Removal)> =
            self.value(Prefetch::version(name, version)).await?;
        if row.is_some_and(|(.., last)| last.action.at == removed) {
            self.unhide(name, version).await?;
            self.note_forgotten_through(removed).await?;
        }
        Ok(())
    }

    /// Forgets some of what is past its grace. None of it was hidden before `oldest_ms`, which spares
    /// the search all the dead entries at the head of the index.
    pub async fn forget_hidden(&mut self, oldest_ms: i64) -> Result<()> {
        self.note_forgotten(self.now()).await?;
        let grace = self.keeping().await?.grace(self.now());
        let delete = "DELETE FROM versions WHERE id IN (SELECT id FROM versions
                      WHERE hidden_ms >= $1 AND hidden_ms < $2 ORDER BY hidden_ms LIMIT $3)
                      RETURNING id, CAST(body || attributes || removal AS BYTEA)";
        let delete = sql!(delete, oldest_ms, self.ms_ago(grace), FORGOTTEN);
        for (id, row) in self.db.query::<(Vec<u8>, Vec<u8>)>(delete).await? {
            self.count_out_hidden(&id, &row)?;
            if self.fleet().version >= ClusterVersion::V14 {
                let (object, _, last): (Object, Attributes, Removal) = decode(&row)?;
                let (name, version) = (name_in(&id), object.version());
                self.record(Outcome::VersionForgotten { name, version, removed: last.action.at });
            }
        }
        for delete in [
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

/// Of a key's newest version, and the ID of its last row in `versions`, by which a value shows that has
/// come and gone.
pub(crate) fn key_state(newest: Option<&StoredVersion>, last_hidden: Option<&[u8]>) -> String {
    let mut hash = blake3::Hasher::new();
    hash.update(last_hidden.unwrap_or_default());
    if let Some((version, Attributes { tags, lock, .. })) = newest {
        hash.update(&version.object().map_or(version.id(), Object::place).0);
        hash.update(lock.to_string().as_bytes());
        for text in tags.iter().flat_map(|(key, value)| [key, value]) {
            hash.update(&[0]).update(text.as_bytes());
        }
    }
    hash.finalize().to_hex()[..32].into()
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
