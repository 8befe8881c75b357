//! Undoing edits that were never confirmed, in the copy of the ledger that has made them.

use protocol::{
    catalog::{Attributes, Bucket, Name, Object, ObjectLock, Removal},
    edits::Outcome,
};

use super::Replay;
use crate::{Result, Txn, decode, kept_versions::beyond_versions, sql::sql, walk::path};

impl Txn {
    pub(super) async fn take_back(&mut self, outcome: Outcome, how: Replay) -> Result<()> {
        let (name, added, removal) = match outcome {
            Outcome::Named { name, object, attributes, removal, .. } => {
                (name, Some((object.version(), attributes.lock)), removal)
            }
            Outcome::Unnamed { name, marker, removal, .. } => {
                (name, marker.map(|it| (it.id, ObjectLock::default())), removal)
            }
            Outcome::VersionRemoved { name, removal, .. } => (name, None, removal),
            Outcome::Locked { name, object, attributes, was, removal } => {
                let (was, attributes) = (attributes.lock, Attributes { lock: was, ..attributes });
                return self
                    .replay(Outcome::Locked { name, object, attributes, was, removal }, how)
                    .await;
            }
            Outcome::BucketDeleted { name, removal: Some(removal) } => {
                let bucket = Bucket { name, created: removal.bucket };
                return self.replay(Outcome::BucketMade { bucket }, how).await;
            }
            // Unless it was made by an undelete, whose bucket has the settings that it had before.
            Outcome::BucketMade { bucket } if !self.was_deleted(&bucket).await? => {
                self.drop_settings_of(&bucket);
                return Ok(());
            }
            // The confirmed edit that it gives way to sets the whole value.
            _ => return Ok(()),
        };
        if let Some((version, lock)) = added {
            let name = name.clone();
            self.replay(Outcome::VersionRemoved { name, version, lock, removal: None }, how)
                .await?;
        }
        match removal {
            Some(removal) => self.bring_back(&name, &removal).await,
            None => Ok(()),
        }
    }

    /// Gives a key the versions that this removal has hidden.
    async fn bring_back(&mut self, name: &Name, removal: &Removal) -> Result<()> {
        let select = sql!(
            "SELECT CAST(body || attributes || removal AS BYTEA) FROM versions WHERE id > $1 AND id < $2",
            path(&name.bucket, &name.key),
            beyond_versions(name),
        );
        for (row,) in self.db.query::<(Vec<u8>,)>(select).await? {
            let (object, attributes, hidden_by): (Object, Attributes, Removal) = decode(&row)?;
            if hidden_by.action == removal.action {
                self.unhide(name, object.version()).await?;
                if self.version_by_id(name, object.version()).await?.is_none() {
                    self.store_version(name, &(object.into(), attributes), None).await?;
                }
            }
        }
        Ok(())
    }
}
