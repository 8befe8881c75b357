//! What a replay does so that versioning and locks outlast a gap in the record, and a second history.

use protocol::{
    VersionId,
    catalog::{
        Attributes, Bucket, BucketSetting, BucketSettings, Clocks, Name, ObjectLock, Removal, Rule,
        Version, VersionName, Versioning,
    },
    edits::Outcome,
    fixity::Date,
};

use crate::{Prefetch, Result, Txn, encode, sql::sql};

/// What becomes of a lock that an edit has changed from `was` to `new`, perhaps in another history. Where
/// both have changed the retention or the legal hold, the stronger stands.
fn with_change(present: ObjectLock, was: ObjectLock, new: ObjectLock, today: Date) -> ObjectLock {
    fn pick<T: PartialEq>([present, was, new, stronger]: [T; 4]) -> T {
        match (new == was, present == was) {
            (true, _) => present,
            (false, true) => new,
            (false, false) => stronger,
        }
    }
    let all @ [.., stronger] = [present, was, new, new.merge(present, today)];
    // It has set one of the two again, and nothing says which.
    if new == was {
        return stronger;
    }
    ObjectLock {
        retention: pick(all.map(|it| it.retention)),
        legal_hold: pick(all.map(|it| it.legal_hold)),
    }
}

impl Txn {
    /// The rows that made a version's bucket, and set that up, may be beyond the record's reach.
    pub(super) async fn expect_bucket(&mut self, bucket: Bucket, least: Versioning) -> Result<()> {
        if !self.has_bucket(&bucket.name).await? {
            self.apply(Outcome::BucketMade { bucket: bucket.clone() }).await?;
        }
        let has = self.versioning(&bucket.name).await?;
        if has == Versioning::Off && least != has || least.has_lock() && !has.has_lock() {
            self.store_bucket_setting(&bucket, &BucketSetting::Versioning(least));
        }
        Ok(())
    }

    /// A rebuild sets the ledger's clock back, with no backup to zero. A lock mustn't wait for it.
    pub(super) fn redate(&self, lock: &mut ObjectLock) {
        if let Some(retention) = &mut lock.retention {
            retention.set_at.ledger = retention.set_at.ledger.min(self.now());
        }
    }

    /// For a record with a gap. The missing edits may have withdrawn a rule, or locked what it would remove.
    pub(super) async fn disable_lifecycle_rules(&mut self, tell: impl Fn(String)) -> Result<()> {
        let select = "SELECT bucket FROM bucket_settings WHERE setting = $1";
        let buckets: Vec<(Vec<u8>,)> =
            self.db.query(sql!(select, BucketSetting::LIFECYCLE)).await?;
        for (bucket,) in buckets {
            let name = String::from_utf8_lossy(&bucket);
            let mut rules: Vec<Rule> = self.bucket_setting(&name, BucketSetting::LIFECYCLE).await?;
            if rules.iter().any(|rule| rule.is_enabled) {
                tell(format!("Disabling the lifecycle rules of {name}, since edits are missing"));
                rules.iter_mut().for_each(|rule| rule.is_enabled = false);
                let update =
                    "UPDATE bucket_settings SET body = $3 WHERE bucket = $1 AND setting = $2";
                self.db.write(sql!(update, &bucket[..], BucketSetting::LIFECYCLE, encode(&rules)));
            }
        }
        Ok(())
    }

    pub(super) async fn tell_of_lost_locks(&mut self, tell: impl Fn(String)) -> Result<()> {
        for Bucket { name, .. } in self.buckets().await? {
            if self.versioning(&name).await?.has_lock() {
                tell(format!(
                    "{name} has Object Lock. Any retention or legal hold that the missing edits had set \
                     there is lost: set those again"
                ));
            }
        }
        Ok(())
    }

    /// The nodes' clocks alone end no lock.
    fn earliest_clocks_of_rebuild(&self) -> Clocks {
        Clocks { date: self.reported_date.at_least().into(), ledger: self.now() }
    }

    /// For an outcome that a ledger may have decided without knowing of a lock. Gives what is left of it.
    pub(super) async fn spare_locks(&mut self, mut outcome: Outcome) -> Result<Option<Outcome>> {
        if let Outcome::BucketConfigured { bucket, .. } = &outcome
            && self.bucket(&bucket.name).await?.is_some_and(|it| it.created != bucket.created)
            && self.was_deleted(bucket).await?
        {
            return Ok(None);
        }
        let now = self.earliest_clocks_of_rebuild();
        match &mut outcome {
            Outcome::VersionRemoved { name, version, lock: seen, .. } => {
                let lock = self.lock_of(name, *version).await?;
                if lock != *seen && lock.forbids_removal(now, false) {
                    return Ok(None);
                }
            }
            Outcome::Locked { name, object, attributes, was, .. } => {
                // It has the whole version, of which it has changed only the lock.
                if let Some((_, present)) = self.version_by_id(name, object.version()).await? {
                    let lock = with_change(present.lock, *was, attributes.lock, now.date);
                    *attributes = Attributes { lock, ..present };
                }
                // Another history has replaced this null version, and a lock must not undo that write.
                let null = self.version(name, Some(VersionName::Null)).await?;
                let is_replaced = null.is_some_and(|(it, _)| it.id() != object.version());
                if is_replaced && object.version_name() == VersionName::Null {
                    **object = object.clone().with_own_id();
                }
            }
            Outcome::Named { name, object, attributes, .. } => {
                if self.versioning(&name.bucket).await?.has_lock() {
                    let lock = self.lock_of(name, object.version()).await?;
                    attributes.lock = attributes.lock.merge(lock, now.date);
                }
                self.spare_null_version(name, object.version_name()).await?;
            }
            Outcome::Unnamed { name, marker, .. } => {
                let replaced = marker.map_or(VersionName::Null, |marker| marker.name());
                self.spare_null_version(name, replaced).await?;
            }
            Outcome::BucketMade { bucket } => self.hand_settings_to(bucket).await?,
            Outcome::BucketConfigured {
                bucket, setting: BucketSetting::Versioning(new), ..
            } => {
                if self.versioning(&bucket.name).await?.has_lock() && !new.has_lock() {
                    return Ok(None);
                }
            }
            Outcome::BucketConfigured { .. }
            | Outcome::BucketDeleted { .. }
            | Outcome::Tagged { .. }
            | Outcome::Passed { .. }
            | Outcome::Unchanged { .. }
            | Outcome::Called { .. }
            | Outcome::Renewed { .. }
            | Outcome::VersionForgotten { .. }
            | Outcome::HoldForgotten { .. }
            | Outcome::Maintenance { .. }
            | Outcome::Held { .. }
            | Outcome::Dropped { .. }
            | Outcome::Granted { .. }
            | Outcome::GroupSet { .. }
            | Outcome::IssuerSet { .. }
            | Outcome::QuotaSet { .. }
            | Outcome::Purged { .. }
            | Outcome::PieceSaved { .. }
            | Outcome::SnapshotTaken { .. }
            | Outcome::Saved { .. }
            | Outcome::Revoked { .. }
            | Outcome::Retention { .. }
            | Outcome::Setting { .. } => {}
        }
        Ok(Some(outcome))
    }

    /// This very bucket, and not another that has had its name.
    pub(super) async fn was_deleted(&mut self, bucket: &Bucket) -> Result<bool> {
        let removal: Option<Removal> = self.value(Prefetch::deleted_bucket(&bucket.name)).await?;
        Ok(removal.is_some_and(|it| it.bucket == bucket.created))
    }

    /// For a bucket that is about to be made, though another may have its name.
    async fn hand_settings_to(&mut self, new: &Bucket) -> Result<()> {
        let Some(old) = self.bucket(&new.name).await?.filter(|it| it.created != new.created) else {
            return Ok(());
        };
        let BucketSettings { mut versioning, tags, lifecycle, cors, .. } =
            self.bucket_settings(&new.name).await?;
        let mut others = vec![
            BucketSetting::Tags(tags),
            BucketSetting::Lifecycle(lifecycle),
            BucketSetting::Cors(cors),
        ];
        // Its deletion didn't empty it, so it keeps only what its versions need.
        if self.was_deleted(&old).await? {
            others.clear();
            if versioning.has_lock() {
                versioning = Versioning::Locking(None);
            }
        }
        for setting in others.into_iter().chain([BucketSetting::Versioning(versioning)]) {
            self.store_bucket_setting(new, &setting);
        }
        Ok(())
    }

    async fn lock_of(&mut self, name: &Name, id: VersionId) -> Result<ObjectLock> {
        Ok(self.version_by_id(name, id).await?.map(|(_, it)| it.lock).unwrap_or_default())
    }

    /// A null version that is locked, and about to be replaced, goes by its ID from now on.
    async fn spare_null_version(&mut self, name: &Name, replaced: VersionName) -> Result<()> {
        if replaced == VersionName::Null
            && let Some((Version::Object(object), attributes)) =
                self.version(name, Some(replaced)).await?
            && attributes.lock.forbids_removal(self.earliest_clocks_of_rebuild(), false)
        {
            self.store_version(name, &(object.with_own_id().into(), attributes), None).await?;
        }
        Ok(())
    }
}
