//! Blobs that an admin has taken down, by dropping everybody's holds when they had no name.
//!
//! Such a blob has its grace like any other, but only for admins. To other tokens it is deleted already.
//! Only a hold or a name that somebody gives it ends that, and so no hold of a rebuild's.

use protocol::{ClusterVersion, ContentId, MultipartId, Right, catalog::CatalogError};

use crate::{Prefetch, Result, Txn, sql::sql};

impl Prefetch {
    pub fn takedown(id: ContentId) -> Prefetch {
        Prefetch::keyed("takedowns", sql!("SELECT blob, 0 FROM takedowns WHERE blob = $1", id.0))
    }
}

impl Txn {
    /// For a blob whose holds have just been dropped. Unless it has a name.
    pub(crate) fn take_down(&mut self, id: ContentId) {
        if self.fleet().version >= ClusterVersion::V13 {
            let insert = "INSERT INTO takedowns SELECT $1
                          WHERE NOT EXISTS (SELECT 1 FROM objects WHERE blob = $1)
                            AND NOT EXISTS (SELECT 1 FROM kept_versions WHERE blob = $1)
                          ON CONFLICT DO NOTHING";
            self.db.write_keys(sql!(insert, id.0)).forget(&Prefetch::takedown(id));
        }
    }

    pub(crate) fn end_takedown(&mut self, id: ContentId) {
        if self.fleet().version >= ClusterVersion::V13 {
            let delete = sql!("DELETE FROM takedowns WHERE blob IN ($1)", id.0);
            self.db.write_row(delete).amend(&Prefetch::takedown(id), Vec::clear);
        }
    }

    pub async fn is_taken_down(&mut self, id: ContentId) -> Result<bool> {
        Ok(!self.db.read(Prefetch::takedown(id)).await?.is_empty())
    }

    async fn is_kept_from_actor(&mut self, id: ContentId) -> Result<bool> {
        Ok(!self.actor_is(|it| it.may(Right::Administer)) && self.is_taken_down(id).await?)
    }

    /// For the completion of an upload in parts. Its sender has not sent those that were copied.
    pub async fn refuse_if_copied_from_takedown(
        &mut self,
        id: ContentId,
        upload: MultipartId,
    ) -> Result<()> {
        match self.is_kept_from_actor(id).await? && self.has_a_copied_part(upload).await? {
            true => Err(CatalogError::Forbidden.into()),
            false => Ok(()),
        }
    }

    /// For an edit that would give a blob a reference without sending its bytes.
    pub async fn refuse_if_taken_down(&mut self, id: ContentId) -> Result<()> {
        match self.is_kept_from_actor(id).await? {
            true => Err(CatalogError::Deleted.into()),
            false => Ok(()),
        }
    }
}
