//! Versions in a bucket with Object Lock, which editors add, cover and try to remove. Each that was
//! acknowledged must stand at the end, with its lock and its bytes, unless its removal may have worked.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, sync::Arc, time::Duration};

use client::{Client, Error, Result};
use futures::{TryStreamExt, future::join_all};
use protocol::{ContentId, catalog::*};
use rand::{random, random_range};

use super::names;
use crate::{
    cluster::{Cluster, eventually},
    report::fail,
    world::{date, now},
};

const BUCKET: &str = "vault";
const STANDS: &str = "every acknowledged version stands, with its lock and its bytes";

/// A run ends with no blob left, so it has to wait for a lock for compliance.
const RETAINED_FOR: Duration = Duration::from_secs(20);

#[derive(Clone, Debug)]
struct Saved {
    name: Name,
    version: VersionName,
    bytes: [u8; 32],
    lock: ObjectLock,
    /// Until then it surely can't be removed.
    locked_until: f64,
}

pub struct Versions {
    cluster: Rc<Cluster>,
    saved: RefCell<Vec<Saved>>,
    sent: RefCell<BTreeSet<ContentId>>,
}

impl Versions {
    /// In half of all runs the bucket whose history is judged has versioning too.
    pub async fn begin(cluster: &Rc<Cluster>) -> Versions {
        let judged = [Versioning::Enabled, Versioning::Suspended].get(random_range(0..4));
        let create = async move |client: Arc<Client>| {
            if let Some(setting) = judged.copied().map(BucketSetting::Versioning) {
                client.edit(ConfigureBucket { bucket: names::BUCKET.into(), setting }).await?;
            }
            let bucket = Bucket { name: BUCKET.into(), created: host::now() };
            match client.edit(CreateLockedBucket(bucket)).await {
                Err(Error::Denied(CatalogError::BucketExists)) => Ok(()),
                made => made,
            }
        };
        eventually("a new cluster takes a bucket", 60.0, async || cluster.ask(create).await).await;
        Versions { cluster: cluster.clone(), saved: RefCell::default(), sent: RefCell::default() }
    }

    pub async fn edit(&self) {
        let key = random_range(0..2).to_string();
        match random_range(0..5) {
            0 | 1 => self.put(Name { bucket: BUCKET.into(), key }).await,
            2 | 3 => self.try_to_remove().await,
            _ => {
                let delete = DeleteObjects::of(BUCKET.into(), vec![(key, Expect::Anything)]);
                self.cluster.ask(async move |client| client.edit(delete).await).await.ok();
            }
        }
    }

    async fn put(&self, name: Name) {
        let retention =
            LockRetention::new(LockMode::Compliance, (date() + RETAINED_FOR).into(), date().into());
        let (retention, legal_hold, locked_until) = match random_range(0..3) {
            0 => (Some(retention), None, now() + RETAINED_FOR.as_secs_f64() / 2.0),
            1 => (None, Some(true), f64::INFINITY),
            _ => (None, None, 0.0),
        };
        let (bytes, lock): ([u8; 32], _) = (random(), ObjectLock { retention, legal_hold });
        let (blob, modified) = (ContentId(blake3::hash(&bytes).into()), date());
        self.sent.borrow_mut().insert(blob);
        let (etag, checksum, multipart, named, began_in) = Default::default();
        let naming = Naming {
            name: name.clone(),
            object: Object { blob, size: 32, etag, checksum, modified, multipart, named, began_in },
            attributes: Attributes { lock, ..Attributes::default() },
            expect: Expect::Anything,
            copy_of: None,
            original: None,
            is_of_copied_parts: false,
        };
        let put = async move |client: Arc<Client>| {
            let mut upload = client.upload().await?;
            upload.write(bytes.to_vec().into()).await?;
            upload.stage(None).await?.commit_blob(Reference::Name(naming.into())).await
        };
        if let Ok(committed) = self.cluster.ask(put).await {
            let version = committed.object.expect("it has a name").version_name();
            self.saved.borrow_mut().push(Saved { name, version, bytes, lock, locked_until });
        }
    }

    async fn try_to_remove(&self) {
        let count = self.saved.borrow().len();
        if count == 0 {
            return;
        }
        let saved = self.saved.borrow_mut().swap_remove(random_range(0..count));
        let (name, version) = (saved.name.clone(), saved.version);
        let answer = self.cluster.ask(async move |it| remove(&it, name, version).await).await;
        if matches!(answer, Ok(Ok(_))) && now() < saved.locked_until {
            fail("no version is removed while it is locked", format!("{saved:?}"));
        }
        if answer == Ok(Err(CatalogError::Locked)) || saved.locked_until.is_infinite() {
            self.saved.borrow_mut().push(saved);
        }
    }

    pub async fn check(&self) {
        let has_bytes = self.cluster.data_lost_at.get().is_none();
        let check = async |saved: Saved| {
            let get = GetVersion(saved.name.clone(), Some(saved.version));
            let look = async move |client: Arc<Client>| {
                let FoundVersion { object, attributes, .. } = client.ask(&get).await?;
                if !has_bytes {
                    return Ok((attributes.lock, None));
                }
                let frames = client.open(client.find(object.blob).await?, 0..object.size).await?;
                Ok((attributes.lock, Some(frames.try_collect::<Vec<_>>().await?.concat())))
            };
            let found =
                eventually(STANDS, 120.0, async || self.cluster.ask(look.clone()).await).await;
            if found != (saved.lock, has_bytes.then(|| saved.bytes.into())) {
                fail(STANDS, format!("{saved:?} is {found:?}"));
            }
        };
        join_all(self.saved.take().into_iter().map(check)).await;
    }

    /// Removes every version of both buckets, and a rebuild's holds.
    pub async fn finish(&self) {
        let was_rebuilt = self.cluster.ledger.was_restored_after(0.0);
        let held = Vec::from_iter(self.sent.take().into_iter().filter(|_| was_rebuilt));
        let tidy = async move |client: Arc<Client>| {
            for id in held {
                match client.edit(DropHolds(id, None)).await {
                    Err(Error::Denied(why)) if why.is_absence() => {}
                    dropped => _ = dropped?,
                }
            }
            empty(&client, names::BUCKET).await?;
            empty(&client, BUCKET).await
        };
        // A rebuild may have set the ledger's clock back to the start.
        let limit = 120.0 + now();
        eventually("locks end", limit, async || self.cluster.ask(tidy.clone()).await).await;
    }
}

async fn remove(client: &Client, name: Name, version: VersionName) -> Result<Answer<Deletion>> {
    let keys =
        vec![KeyToDelete { key: name.key, version: Some(version), expect: Expect::Anything }];
    Ok(client.edit(DeleteObjects { bucket: name.bucket, keys, bypass_governance: true }).await?[0])
}

async fn empty(client: &Client, bucket: &str) -> Result<()> {
    let list = ListVersions(Walk { bucket: bucket.into(), limit: 32, ..Walk::default() }, None);
    loop {
        let Page { entries, truncated } = client.ask(&list).await?;
        let removals = entries.into_iter().map(|(key, listed)| async move {
            let version = listed.expect("there are no folders").version.name();
            let name = Name { bucket: bucket.into(), key };
            let answer = remove(client, name.clone(), version).await?;
            if answer.is_err() {
                let change = VersionChange::LegalHold(false);
                client.edit(ChangeVersion { name, version: Some(version), change }).await?;
            }
            Ok(answer?)
        });
        join_all(removals).await.into_iter().collect::<Result<Vec<_>>>()?;
        if !truncated {
            return Ok(());
        }
    }
}
