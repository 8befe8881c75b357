//! Blobs that an admin has taken down, by dropping everybody's holds when they had no name.
//!
//! Such a blob has its grace like any other, but only for admins. To other tokens it is deleted already.

use protocol::{ClusterVersion, ContentId, Right, catalog::CatalogError};

use crate::{Prefetch, Result, Txn, holds::is_referenced, sql::sql};

impl Prefetch {
    pub fn takedown(id: ContentId) -> Prefetch {
        Prefetch::keyed("takedowns", sql!("SELECT blob, 0 FROM takedowns WHERE blob = $1", id.0))
    }
}

impl Txn {
    /// Unless something refers to the blob.
    pub(crate) fn take_down(&mut self, id: ContentId) {
        if self.fleet().version >= ClusterVersion::V13 {
            let insert = concat!(
                "INSERT INTO takedowns SELECT $1 WHERE NOT ",
                is_referenced!(),
                " ON CONFLICT DO NOTHING"
            );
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

    /// For an edit that would give a blob a reference without sending its bytes.
    pub async fn refuse_if_taken_down(&mut self, id: ContentId) -> Result<()> {
        match !self.actor_is(|it| it.may(Right::Administer)) && self.is_taken_down(id).await? {
            true => Err(CatalogError::Deleted.into()),
            false => Ok(()),
        }
    }
}
