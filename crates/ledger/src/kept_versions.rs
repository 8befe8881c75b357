//! A key's set of versions. The newest is in `objects`, unless it is a delete marker. All others are
//! in `kept_versions`, so that no listing of objects steps over them.
//!
//! Versions are added and removed by their IDs, in any order, so a replay can be repeated.

use std::time::Duration;

use protocol::{
    VersionId,
    catalog::{
        Attributes, CatalogError, Comeback, FoundVersion, Name, Note, Reason, Removal, Version,
        VersionName, Versioning,
    },
};

use crate::{
    Prefetch, Result, Txn, encode, objects::REMEMBERED_FOR, sql::Sql, sql::sql, usage::Table,
    walk::path,
};

/// A delete marker's attributes are empty.
pub type StoredVersion = (Version, Attributes);

/// What follows the key in a version's path.
pub(crate) const SUFFIX: usize = 1 + size_of::<VersionId>();

/// No key has a NUL, so these sort by key, and then the newest first.
pub(crate) fn version_path(name: &Name, id: VersionId) -> Vec<u8> {
    [&path(&name.bucket, &name.key)[..], &[0], &id.0.map(|byte| !byte)].concat()
}

/// Sorts after all of a key's versions, and before any later key's.
pub(crate) fn beyond_versions(name: &Name) -> Vec<u8> {
    [&path(&name.bucket, &name.key)[..], &[1]].concat()
}

macro_rules! select_kept {
    ($condition:literal, $($value:expr),*) => {{
        let select = concat!(
            "SELECT CAST(body || attributes AS BYTEA), 0 FROM kept_versions WHERE ",
            $condition
        );
        Prefetch::keyed("kept_versions", sql!(select, $($value),*))
    }};
}

impl Prefetch {
    /// With no version, the newest.
    pub fn kept(name: &Name, version: Option<VersionName>) -> Prefetch {
        let key = path(&name.bucket, &name.key);
        match version {
            None => select_kept!(
                "path > $1 AND path < $2 ORDER BY path LIMIT 1",
                key,
                beyond_versions(name)
            ),
            Some(VersionName::Null) => select_kept!("name = $1 AND is_null = 1", key),
            Some(VersionName::Id(id)) => select_kept!("path = $1", version_path(name, id)),
        }
    }

    /// What [`Txn::find_version`] reads.
    pub fn to_find(name: &Name, version: Option<VersionName>) -> Vec<Prefetch> {
        vec![
            Prefetch::bucket(&name.bucket),
            Prefetch::versioning(&name.bucket),
            Prefetch::object(name),
            Prefetch::kept(name, version),
        ]
    }
}

/// Whether a key's current object is the version that is asked for.
pub(crate) fn is_wanted(object: &protocol::catalog::Object, wanted: Option<VersionName>) -> bool {
    wanted.is_none_or(|it| it == object.version_name() || it == VersionName::Id(object.version()))
}

/// What a client is told, if the bucket exists.
pub(crate) fn found_version(
    version: Option<StoredVersion>,
    wanted: Option<VersionName>,
    versioning: Versioning,
) -> Result<FoundVersion, CatalogError> {
    match version {
        Some((Version::Object(object), attributes)) => {
            Ok(FoundVersion { object: *object, attributes, versioning })
        }
        Some((Version::Marker(marker), _)) => Err(CatalogError::DeleteMarker(marker)),
        None if wanted.is_some() => Err(CatalogError::NoSuchVersion),
        None => Err(CatalogError::NoSuchKey),
    }
}

impl Txn {
    /// With none named, the newest. An ID finds the null version too, which clients know by no ID.
    pub async fn version(
        &mut self,
        name: &Name,
        wanted: Option<VersionName>,
    ) -> Result<Option<StoredVersion>> {
        if let Some((object, attributes)) = self.object(name).await?
            && is_wanted(&object, wanted)
        {
            return Ok(Some((object.into(), attributes)));
        }
        self.kept(name, wanted).await
    }

    pub(crate) async fn version_by_id(
        &mut self,
        name: &Name,
        id: VersionId,
    ) -> Result<Option<StoredVersion>> {
        self.version(name, Some(VersionName::Id(id))).await
    }

    async fn kept(
        &mut self,
        name: &Name,
        wanted: Option<VersionName>,
    ) -> Result<Option<StoredVersion>> {
        // A replay may meet versions from after versioning was turned on.
        let is_live = self.outcomes.is_some();
        if is_live && self.versioning(&name.bucket).await? == Versioning::Off {
            return Ok(None);
        }
        self.value(Prefetch::kept(name, wanted)).await
    }

    /// For a client, who is told why if it is no object.
    pub async fn find_version(
        &mut self,
        name: &Name,
        wanted: Option<VersionName>,
    ) -> Result<FoundVersion> {
        let versioning = self.versioning(&name.bucket).await?;
        let found = found_version(self.version(name, wanted).await?, wanted, versioning);
        if found.is_err() {
            self.require_bucket(&name.bucket).await?;
        }
        Ok(found?)
    }

    /// Adds a version, or replaces the one with its ID. A null version also replaces any other.
    pub(crate) async fn store_version(
        &mut self,
        name: &Name,
        new: &StoredVersion,
        removal: Option<&Removal>,
    ) -> Result<()> {
        let id = new.0.id();
        // It stays a version. It is hidden too, so that `undelete` is the same in every bucket.
        if let Some(covered) = removal.and_then(|it| it.covered)
            && let Some(covered) = self.version_by_id(name, covered).await?
        {
            self.hide(name, &covered, removal, true).await?;
        }
        let was_newest = self.version(name, None).await?.map(|(it, _)| it.id());
        if new.0.is_null() {
            self.drop_null_version(name, Some(id), removal).await?;
        }
        let newest = self.version(name, None).await?;
        match &newest {
            Some(old @ (Version::Object(_), _)) if old.0.id() <= id => {
                if old.0.id() < id {
                    // Without the null version, the newest may be noncurrent already.
                    if self.object(name).await?.is_some() {
                        self.count_as_kept(name, &old.0);
                    }
                    self.keep(name, old);
                }
                self.remove_object(name).await?;
            }
            Some((Version::Marker(marker), _))
                if marker.id < id && was_newest == Some(marker.id) =>
            {
                let touch = "UPDATE kept_versions SET since_ms = $2 WHERE path = $1";
                let now = self.ms_ago(Duration::ZERO);
                _ = self.db.write_keys(sql!(touch, version_path(name, marker.id), now));
            }
            _ => {}
        }
        match new {
            // Only a replay meets a newer one, which may have been the null version.
            _ if was_newest > Some(id) => {
                if self.has_begun_to_count().await?
                    && self
                        .value::<StoredVersion>(Prefetch::kept(name, Some(VersionName::Id(id))))
                        .await?
                        .is_none()
                {
                    self.count_as_kept(name, &new.0);
                }
                self.keep(name, new);
                self.uncover(name, None).await?;
            }
            (Version::Object(object), attributes) => self.insert_object(name, object, attributes),
            (Version::Marker(_), _) => self.keep(name, new),
        }
        if let Some(earlier) = removal.and_then(|it| it.effect.as_ref()?.shares_date_of)
            && let Some((Version::Object(earlier), attributes)) =
                self.kept(name, Some(VersionName::Id(earlier))).await?
        {
            self.keep(name, &(earlier.with_shared_date().into(), attributes));
        }
        Ok(())
    }

    pub(crate) async fn drop_null_version(
        &mut self,
        name: &Name,
        unless: Option<VersionId>,
        removal: Option<&Removal>,
    ) -> Result<()> {
        match self.version(name, Some(VersionName::Null)).await? {
            Some(null) if Some(null.0.id()) != unless => {
                self.drop_version(name, &null, removal).await
            }
            _ => Ok(()),
        }
    }

    /// Hides a version that the key has. The caller is to [uncover](Txn::uncover) the next, or store a newer.
    pub(crate) async fn drop_version(
        &mut self,
        name: &Name,
        old: &StoredVersion,
        removal: Option<&Removal>,
    ) -> Result<()> {
        self.hide(name, old, removal, false).await?;
        if self.object(name).await?.is_some_and(|(it, _)| it.version() == old.0.id()) {
            return self.remove_object(name).await;
        }
        self.unkeep(name, old.0.id(), old.0.object());
        old.0.object().into_iter().for_each(|object| self.reconsider(object.blob));
        Ok(())
    }

    /// Makes the newest version current, if it is an object. In a replay it may be so already.
    pub(crate) async fn uncover(&mut self, name: &Name, comeback: Option<Comeback>) -> Result<()> {
        let Some((Version::Object(next), attributes)) = self.version(name, None).await? else {
            return Ok(());
        };
        match self.object(name).await? {
            None => self.unkeep(name, next.version(), Some(&next)),
            Some(_) if comeback.is_some() => self.remove_object(name).await?,
            Some(_) => return Ok(()),
        }
        self.insert_object(name, &next.with_comeback(comeback), &attributes);
        Ok(())
    }

    /// For an edit that removes a version by its ID.
    pub(crate) async fn removing(&mut self, name: &Name, id: VersionId) -> Result<Option<Removal>> {
        let mut removal = self.removal(&name.bucket, Reason::Deleted).await?;
        let Some(Removal { action, effect: Some(effect), .. }) = &mut removal else {
            return Ok(removal);
        };
        if self.version(name, None).await?.is_none_or(|(newest, _)| newest.id() != id) {
            effect.pruned = Some(id);
            return Ok(removal);
        }
        let last = self.last_object(name).await?;
        let request = self.request.as_ref().map(|it| it.id.to_string());
        effect.ends = last.as_ref().and_then(|it| it.comeback().cloned());
        // A request that removes several of a key's versions is one edit, which took away the first.
        let is_own = |it: &Comeback| (&it.request, &it.action.by) == (&request, &action.by);
        if request.is_some() && effect.ends.as_ref().is_some_and(is_own) {
            effect.pruned = Some(id);
        }
        let comeback = Comeback::after(id, last.as_ref(), action.clone(), request);
        effect.begins = Some(Comeback { arrived: self.time_of_arrival(), ..comeback });
        Ok(removal)
    }

    /// For a key that may be about to lose its value, so that its next has no earlier date.
    pub(crate) async fn remember_date(&mut self, name: &Name) -> Result<()> {
        if let Some((object, _)) = self.object(name).await? {
            self.note_for(REMEMBERED_FOR, Note::of_deleted(name), &object);
        }
        Ok(())
    }

    fn keep(&mut self, name: &Name, (version, attributes): &StoredVersion) {
        let blob = version.object().map(|object| object.blob);
        let noncurrent = version.object().map(|it| it.clone().with_comeback(None).into());
        let upsert = sql!(
            "INSERT INTO kept_versions VALUES ($1, $2, $3, $4, $5, $6, $7) ON CONFLICT (path) DO UPDATE
             SET is_null = excluded.is_null, body = excluded.body, attributes = excluded.attributes",
            version_path(name, version.id()),
            path(&name.bucket, &name.key),
            i64::from(version.is_null()),
            blob.map(|blob| blob.0),
            encode(noncurrent.as_ref().unwrap_or(version)),
            encode(attributes),
            self.ms_ago(Duration::ZERO),
        );
        self.write_kept(name, version.id(), upsert);
        blob.into_iter().for_each(|blob| self.reprieve(blob));
    }

    /// Delete markers don't count.
    fn count_as_kept(&mut self, name: &Name, version: &Version) {
        if let Some(object) = version.object() {
            self.count_in(Table::KeptVersions, &version_path(name, version.id()), object);
        }
    }

    fn unkeep(&mut self, name: &Name, id: VersionId, object: Option<&protocol::catalog::Object>) {
        object
            .into_iter()
            .for_each(|it| self.count_out(Table::KeptVersions, &version_path(name, id), it));
        let delete = sql!("DELETE FROM kept_versions WHERE path = $1", version_path(name, id));
        self.write_kept(name, id, delete);
    }

    fn write_kept(&mut self, name: &Name, id: VersionId, statement: Sql) {
        let mut known = self.db.write_keys(statement);
        for version in [None, Some(VersionName::Null), Some(VersionName::Id(id))] {
            known.forget(&Prefetch::kept(name, version));
        }
    }
}
