//! Buckets, and the names in them.

use std::time::Duration;

use futures::FutureExt;
use protocol::{
    EventCursor, MultipartId, Right, RpcError, VersionId,
    catalog::{
        Attributes, Bucket, CatalogError, DeleteMarker, Deletion, Name, Note, Object, Reason,
        Removal, VersionName, Versioning,
    },
    edits::Outcome,
};
use sqlx::{AssertSqlSafe, raw_sql};

use crate::{
    Prefetch, Reader, Result, Txn, decode,
    dialect::Dialect,
    sql::{Sql, sql},
    versions::is_same,
    walk::{beyond, path},
};

/// S3's own limit. They are listed in one answer.
const MOST_BUCKETS: i64 = 10_000;

/// How long a name's former value is remembered, for its date or for a completion that is repeated.
/// An upload is dated by its beginning, and one in parts may take weeks.
pub(crate) const REMEMBERED_FOR: Duration = Duration::from_secs(31 * 24 * 3600);

impl Prefetch {
    pub fn bucket(name: &str) -> Prefetch {
        Prefetch::keyed(
            "buckets",
            sql!("SELECT body, 0 FROM buckets WHERE name = $1", name.as_bytes()),
        )
    }

    /// Two encodings, one after the other, are that of the pair.
    pub fn object(name: &Name) -> Prefetch {
        let select = "SELECT CAST(body || attributes AS BYTEA), 0 FROM objects WHERE path = $1";
        Prefetch::keyed("objects", sql!(select, path(&name.bucket, &name.key)))
    }
}

/// Whether any object, version or delete marker has a path from `$1` up to `$2`.
macro_rules! has_versions {
    () => {
        "(coalesce(
            (SELECT 1 FROM objects WHERE path >= $1 AND path < $2 ORDER BY path LIMIT 1),
            (SELECT 1 FROM kept_versions WHERE path >= $1 AND path < $2 ORDER BY path LIMIT 1),
            0) = 1)"
    };
}
pub(crate) use has_versions;

fn first_object_in(bucket: &str) -> Sql {
    let select = concat!("SELECT 1 WHERE ", has_versions!());
    sql!(select, path(bucket, ""), beyond(&path(bucket, "")))
}

impl Reader {
    /// Makes the search that [`Txn::delete_bucket`] will.
    pub async fn seek_first_object(&self, bucket: &str) -> Result<()> {
        let _turn = self.turn_to_list().await?;
        let select = first_object_in(bucket);
        self.read(|db| {
            let select = raw_sql(AssertSqlSafe(select.spell(Dialect::of(db))));
            async { Ok(select.execute(db).await.map(drop)?) }.boxed()
        })
        .await
    }
}

impl Txn {
    pub async fn buckets(&mut self) -> Result<Vec<Bucket>> {
        let rows = self.db.query(sql!("SELECT body FROM buckets ORDER BY name")).await?;
        rows.iter().map(|(row,): &(Vec<u8>,)| decode(row)).collect()
    }

    pub async fn bucket(&mut self, name: &str) -> Result<Option<Bucket>> {
        self.value(Prefetch::bucket(name)).await
    }

    pub async fn has_bucket(&mut self, name: &str) -> Result<bool> {
        Ok(!self.db.read(Prefetch::bucket(name)).await?.is_empty())
    }

    pub async fn require_bucket(&mut self, name: &str) -> Result<()> {
        self.has_bucket(name).await?.then_some(()).ok_or(CatalogError::NoSuchBucket.into())
    }

    pub async fn create_bucket(&mut self, bucket: &Bucket) -> Result<()> {
        if self.db.first(sql!("SELECT count(*) FROM buckets")).await? >= Some((MOST_BUCKETS,)) {
            return Err(CatalogError::TooManyBuckets.into());
        }
        if self.has_bucket(&bucket.name).await? {
            return Err(CatalogError::BucketExists.into());
        }
        self.check_no_lock_is_dropped(bucket).await?;
        if self.abandon_multiparts_in(&bucket.name).await? {
            let why = "the uploads of an earlier bucket of that name are being aborted";
            return Err(RpcError::unavailable(why).into());
        }
        self.apply(Outcome::BucketMade { bucket: bucket.clone() }).await
    }

    /// The caller is to [abandon](Txn::abandon_multiparts_in) the rest of its uploads, if it had many.
    pub async fn delete_bucket(&mut self, name: &str) -> Result<()> {
        self.require_bucket(name).await?;
        if self.db.first::<()>(first_object_in(name)).await?.is_some() {
            return Err(CatalogError::BucketNotEmpty.into());
        }
        // Or a writer could turn versioning and Object Lock off, by making the bucket again.
        let is_admin = self.actor_is(|it| it.may(Right::Administer));
        if !is_admin && self.versioning(name).await? != Versioning::Off {
            return Err(CatalogError::BucketIsVersioned.into());
        }
        let follows = Some(EventCursor::end_of(self.saved_and_newest_edit().await?.1));
        let removal =
            self.removal(name, Reason::Deleted).await?.map(|it| Removal { follows, ..it });
        self.apply(Outcome::BucketDeleted { name: name.into(), removal }).await?;
        self.abandon_multiparts_in(name).await.map(drop)
    }

    pub async fn object(&mut self, name: &Name) -> Result<Option<(Object, Attributes)>> {
        self.value(Prefetch::object(name)).await
    }

    /// What a name stands for, or did before it was deleted.
    pub async fn last_object(&mut self, name: &Name) -> Result<Option<Object>> {
        match self.object(name).await? {
            Some((object, _)) => Ok(Some(object)),
            None => self.noted(Note::of_deleted(name)).await,
        }
    }

    /// The object that an upload has made under a name.
    pub async fn completed(&mut self, upload: MultipartId, name: &Name) -> Result<Option<Object>> {
        match self.object(name).await? {
            Some((object, _)) if object.multipart == Some(upload) => Ok(Some(object)),
            _ => self.noted(Note::of_completed(upload, name)).await,
        }
    }

    /// Gives an object that is about to be put its date, its writer and its version.
    pub async fn next_version(&mut self, name: &Name, object: Object) -> Result<Object> {
        let (last, newest) = (self.last_object(name).await?, self.newest_id(name).await?);
        let is_versioned = self.versioning(&name.bucket).await?.is_enabled();
        let object = object.after(last.as_ref(), self.effect_date(), self.actor_name());
        let object = object.charged_to(self.paying_group(name)).arriving(self.time_of_arrival());
        Ok(self.with_provenance(object.into_version_after(newest, is_versioned)))
    }

    /// For what becomes current now.
    pub(crate) fn time_of_arrival(&self) -> Option<Duration> {
        (self.fleet().version >= protocol::ClusterVersion::V13).then(|| self.now())
    }

    async fn newest_id(&mut self, name: &Name) -> Result<Option<VersionId>> {
        Ok(self.version(name, None).await?.map(|(version, _)| version.id()))
    }

    /// For an edit that gives a key a new object, or deletes it.
    pub(crate) async fn covering(
        &mut self,
        name: &Name,
        reason: Reason,
        new: Option<&Object>,
    ) -> Result<Option<Removal>> {
        let versioning = self.versioning(&name.bucket).await?;
        let mut removal = match self.removal(&name.bucket, reason).await? {
            Some(removal) if versioning != Versioning::Off => removal,
            plain => return Ok(plain),
        };
        let current = self.object(name).await?.map(|(object, _)| object);
        removal.covered = current.as_ref().map(Object::version);
        if let Some(effect) = &mut removal.effect {
            effect.ends = current.and_then(|it| it.comeback().cloned());
            if new.map_or(!versioning.is_enabled(), |it| it.version_name() == VersionName::Null) {
                let null = self.version(name, Some(VersionName::Null)).await?;
                effect.pruned =
                    null.map(|(it, _)| it.id()).filter(|&it| Some(it) != removal.covered);
            }
            if new.is_some_and(Object::shares_date) {
                let last = self.last_object(name).await?;
                effect.shares_date_of = last.filter(|it| !it.shares_date()).map(|it| it.version());
            }
        }
        Ok(Some(removal))
    }

    /// Gives a name to a blob that exists, and hides the value that the name had.
    pub async fn put_object(
        &mut self,
        name: &Name,
        object: &Object,
        attributes: &Attributes,
    ) -> Result<()> {
        let same = self.object(name).await?.filter(|it| is_same(it, object, attributes));
        let reason = if same.is_some() { Reason::Rewritten } else { Reason::Overwritten };
        let removal = self.covering(name, reason, Some(object)).await?;
        let object = object.clone().with_undoing(same.and_then(|(it, _)| it.undoing())).into();
        let (name, attributes) = (name.clone(), attributes.clone());
        self.apply(Outcome::Named { name, object, attributes, premise: None, removal }).await
    }

    /// It is recorded also if there is no such name, which another history may have.
    pub async fn delete_object(&mut self, name: &Name) -> Result<Deletion> {
        self.unname(name, false).await
    }

    pub(crate) async fn unname(&mut self, name: &Name, is_expiry: bool) -> Result<Deletion> {
        let (versioning, newest) =
            (self.versioning(&name.bucket).await?, self.newest_id(name).await?);
        let marker = (versioning != Versioning::Off)
            .then(|| DeleteMarker::after(newest, self.effect_date(), !versioning.is_enabled()))
            .map(|it| self.marker_with_provenance(it));
        let removal = self.covering(name, Reason::Deleted, None).await?;
        let removal = removal.map(|it| Removal { is_expiry, ..it });
        self.apply(Outcome::Unnamed { name: name.clone(), premise: None, removal, marker }).await?;
        Ok(Deletion { marker: marker.map(|marker| marker.name()) })
    }
}
