//! Saving an upload that a later write of its key has [passed](protocol::catalog::Placement).

use protocol::{
    MultipartId, VersionId,
    catalog::{Attributes, Name, Note, Object, Order, Reason, VersionName},
    edits::Outcome,
};

use crate::{
    Result, Txn, decode,
    kept_versions::{StoredVersion, beyond_versions},
    objects::REMEMBERED_FOR,
    sql::sql,
    walk::path,
};

impl Txn {
    /// That of the edit which is being decided.
    pub fn order(&self) -> Option<Order> {
        self.order
    }

    pub fn note_resumption(&mut self, upload: MultipartId) {
        self.note_for(REMEMBERED_FOR, Note::of_resumed(upload), &());
    }

    /// The newest of a key's noncurrent objects. An upload that more writes have passed goes under these alone.
    pub async fn noncurrent_objects(&mut self, name: &Name) -> Result<Vec<Object>> {
        let select = sql!(
            "SELECT CAST(body || attributes AS BYTEA) FROM kept_versions
             WHERE path > $1 AND path < $2 ORDER BY path LIMIT 100",
            path(&name.bucket, &name.key),
            beyond_versions(name)
        );
        let mut objects = vec![];
        for (row,) in self.db.query::<(Vec<u8>,)>(select).await? {
            objects.extend(decode::<StoredVersion>(&row)?.0.object().cloned());
        }
        Ok(objects)
    }

    /// Leaves the key as if this object had been put just before the version `later`. By default that is the
    /// key's value, or if it has none, its deletion from a bucket without versioning.
    pub async fn put_earlier(
        &mut self,
        name: &Name,
        object: Object,
        attributes: &Attributes,
        later: Option<VersionId>,
    ) -> Result<Object> {
        let current = self.object(name).await?.map(|(it, _)| it);
        let reason = if current.is_some() { Reason::Overwritten } else { Reason::Deleted };
        let mut removal = self.removal(&name.bucket, reason).await?;
        let object = match current {
            None => self.next_version(name, object).await?,
            Some(current) => {
                let later = later.unwrap_or(current.version());
                let object = object.before(later, &current, self.actor_name());
                let object = object.charged_to(self.paying_group(name));
                if current.version_name() != VersionName::Null
                    || self.versioning(&name.bucket).await?.is_enabled()
                {
                    object.with_own_id()
                } else {
                    // So `undelete --since` finds no time at which the key showed it.
                    let mut action = current.written();
                    action.at = object.written().at;
                    removal.iter_mut().for_each(|it| it.action = action.clone());
                    object
                }
            }
        };
        if let Some(upload) = object.multipart {
            self.note_for(REMEMBERED_FOR, Note::of_completed(upload, name), &object);
        }
        let (name, attributes, saved) = (name.clone(), attributes.clone(), object.clone().into());
        let outcome = match object.version_name() {
            VersionName::Null => Outcome::Passed { name, object: saved, attributes, removal },
            VersionName::Id(_) => {
                Outcome::Named { name, object: saved, attributes, premise: None, removal }
            }
        };
        self.apply(outcome).await.map(|()| object)
    }
}
