//! The answers to puts and deletions that may be late tries, and so are not carried out. Each may as well
//! be a new request from a slow clock, so it gets an answer only if that is true of it.

use ledger::{Result, Txn};
use protocol::{ContentId, catalog::*};

/// The key's object, if it has all that this write would give it.
pub async fn written(txn: &mut Txn, new: &Naming, blob: ContentId) -> Result<Object> {
    let (object, attributes) = txn.object(&new.name).await?.ok_or(CatalogError::Overtaken)?;
    txn.lock_for(&new.name.bucket, new.attributes.lock).await?;
    let has_default =
        txn.meets_default(&new.name.bucket, new.attributes.lock, attributes.lock).await?;
    let is_true = (object.blob, &object.etag) == (blob, &new.object.etag)
        && attributes.is_same_but_for_lock(&new.attributes)
        && attributes.lock.satisfies(&new.attributes.lock)
        && has_default
        && !lacks_own_id(txn, &new.name, object.version_name()).await?;
    is_true.then_some(object).ok_or(CatalogError::Overtaken.into())
}

/// What has come of this deletion, if there is nothing left for it to do.
pub async fn deleted(txn: &mut Txn, name: &Name, version: Option<VersionName>) -> Result<Deletion> {
    let needs_marker = version.is_none() && txn.versioning(&name.bucket).await? != Versioning::Off;
    match txn.version(name, version).await? {
        None if !needs_marker => Ok(Deletion::default()),
        Some((Version::Marker(it), _))
            if needs_marker && !lacks_own_id(txn, name, it.name()).await? =>
        {
            Ok(Deletion { marker: Some(it.name()) })
        }
        _ => Err(CatalogError::Overtaken.into()),
    }
}

/// Whether the key's newest version or marker has an ID that a client could be given.
pub async fn has_own_id(txn: &mut Txn, name: &Name) -> Result<bool> {
    Ok(txn.versioning(&name.bucket).await? != Versioning::Off
        && txn.version(name, None).await?.is_some_and(|(it, _)| !it.is_null()))
}

/// Whether versioning has been enabled since that version was made.
async fn lacks_own_id(txn: &mut Txn, name: &Name, version: VersionName) -> Result<bool> {
    Ok(version == VersionName::Null && txn.versioning(&name.bucket).await?.is_enabled())
}
