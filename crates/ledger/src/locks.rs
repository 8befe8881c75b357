//! The edits of one version, and the locks that refuse them. Locks are checked only here, before an
//! outcome is applied, since a replay must refuse nothing.

use protocol::{
    Grant, Right, RpcError,
    catalog::{
        Attributes, Bucket, CatalogError, ChangeVersion, Clocks, DefaultRetention, Deletion,
        Expect, FoundVersion, LockMode, LockRetention, Name, ObjectLock, Reason, Removal, Version,
        VersionChange, VersionName, Versioning, with_leap_day,
    },
    edits::Outcome,
    fleet::Setting,
};

use crate::{Prefetch, Result, Txn};

impl Txn {
    pub(crate) fn clocks(&self) -> Clocks {
        Clocks { date: self.date().into(), ledger: self.now() }
    }

    /// For whether a lock has ended.
    fn earliest_clocks(&self) -> Clocks {
        let earliest = self.order.and_then(|it| it.earliest_date);
        Clocks { date: earliest.unwrap_or(self.date()).into(), ledger: self.now() }
    }

    /// Nobody could take back a lock that a wrong date had lengthened.
    fn check_clocks_agree(&self) -> Result<()> {
        match self.order.is_some_and(|it| it.clocks_disagree) {
            true => Err(RpcError::unavailable(protocol::clocks::DISAGREE).into()),
            false => Ok(()),
        }
    }

    fn may_bypass(&self, is_asked: bool) -> bool {
        is_asked && self.actor_is(|it| it.may(Right::Administer))
    }

    /// The token that is asking, if it has to keep to the locks that an admin has chosen.
    fn limited_actor(&self) -> Option<&Grant> {
        self.actor.as_ref().filter(|it| !it.may(Right::Administer))
    }

    async fn check_may_lock(&mut self, bucket: &str, asked: LockRetention) -> Result<()> {
        match (self.versioning(bucket).await?, self.limited_actor()) {
            (Versioning::Locking(default), Some(actor)) if !actor.may_lock(asked, default) => {
                Err(CatalogError::MayNotLock.into())
            }
            _ => Ok(()),
        }
    }

    /// Dates a retention, unless it is longer than the cluster allows.
    pub(crate) fn begin_retention(&self, mut retention: LockRetention) -> Result<LockRetention> {
        self.check_clocks_agree()?;
        // It was asked for when its upload began. Its length runs from now, by both clocks.
        let date = self.order.and_then(|it| it.date).map_or(retention.set_at.date, Into::into);
        retention.set_at = Clocks { date, ledger: self.now() };
        let longest = self.fleet().settings.longest_lock;
        if retention.mode == LockMode::Compliance && retention.length() > with_leap_day(longest) {
            let setting = Setting::LongestLock(longest);
            let why = format!("the cluster has {setting}, so no lock for compliance can be longer");
            return Err(RpcError::Invalid(why).into());
        }
        Ok(retention)
    }

    /// The bucket's default, unless the lock that a put asks for takes its place.
    async fn default_for(
        &mut self,
        bucket: &str,
        asked: ObjectLock,
    ) -> Result<Option<DefaultRetention>> {
        let Versioning::Locking(default) = self.versioning(bucket).await? else { return Ok(None) };
        let is_least = |it: &DefaultRetention| {
            it.mode == LockMode::Compliance && self.limited_actor().is_some()
        };
        Ok(default.filter(|it| asked.retention.is_none() || is_least(it)))
    }

    /// The lock of a new version, whose writer has asked for this one.
    pub async fn lock_for(&mut self, bucket: &str, asked: ObjectLock) -> Result<ObjectLock> {
        let retention = match (self.versioning(bucket).await?, asked.retention) {
            (Versioning::Locking(_), Some(own)) => {
                let (own, now) = (self.begin_retention(own)?, self.clocks());
                self.check_may_lock(bucket, own).await?;
                let least = self
                    .default_for(bucket, asked)
                    .await?
                    .map(|it| it.starting(now))
                    .filter(|&it| !own.meets(it));
                let [own, least] =
                    [Some(own), least].map(|retention| ObjectLock { retention, ..asked });
                own.merge(least, now.date).retention
            }
            (Versioning::Locking(None), None) => None,
            (Versioning::Locking(Some(default)), None) => {
                self.check_clocks_agree()?;
                Some(default.starting(self.clocks()))
            }
            _ if asked.is_set() => return Err(CatalogError::NoObjectLock.into()),
            _ => return Ok(ObjectLock::default()),
        };
        Ok(ObjectLock { retention, ..asked })
    }

    /// Whether it is as strong as the lock that the bucket would have given a put's first try.
    pub async fn meets_default(
        &mut self,
        bucket: &str,
        asked: ObjectLock,
        lock: ObjectLock,
    ) -> Result<bool> {
        let Some(default) = self.default_for(bucket, asked).await? else { return Ok(true) };
        self.check_clocks_agree()?;
        Ok(lock.retention.is_some_and(|it| it.meets(default.starting(self.clocks()))))
    }

    /// A new bucket ends the settings of a deleted one, whose versions may yet be brought back.
    pub(crate) async fn check_no_lock_is_dropped(&mut self, new: &Bucket) -> Result<()> {
        if self.limited_actor().is_some()
            && self.versioning(&new.name).await?.has_lock()
            && let Some(Removal { bucket, .. }) =
                self.hidden(Prefetch::deleted_bucket(&new.name)).await?
            && bucket != new.created
        {
            return Err(CatalogError::DeletedBucketHasLock.into());
        }
        Ok(())
    }

    /// Gives the version's name, if its bucket shows those.
    pub async fn change_version(&mut self, edit: ChangeVersion) -> Result<Option<VersionName>> {
        let ChangeVersion { name, version, change } = edit;
        self.require_bucket(&name.bucket).await?;
        let has_lock = self.versioning(&name.bucket).await?.has_lock();
        if !has_lock && !matches!(change, VersionChange::Tags(_)) {
            return Err(CatalogError::NoObjectLock.into());
        }
        let found = self.find_version(&name, version).await?;
        let (shown, FoundVersion { object, attributes, .. }) = (found.shown_name(), found);
        let was = attributes.lock;
        let lock = match change {
            VersionChange::Tags(tags) => {
                let (version, provenance) =
                    (object.version(), self.provenance_after_tagging(&object));
                self.apply(Outcome::Tagged { name, version, tags, provenance }).await?;
                return Ok(shown);
            }
            VersionChange::LegalHold(is_on) => ObjectLock { legal_hold: Some(is_on), ..was },
            VersionChange::Retention { retention, bypass_governance } => {
                let (now, bypass) = (self.earliest_clocks(), self.may_bypass(bypass_governance));
                let asked = retention.map(|it| self.begin_retention(it)).transpose()?;
                let mut retention = asked.map(|it| was.with_other_part(it, now, bypass));
                if !was.allows(retention, now, bypass) {
                    return Err(CatalogError::Locked.into());
                }
                if let Some(new) = asked
                    && !was.satisfies(&ObjectLock { retention: asked, legal_hold: None })
                {
                    self.check_may_lock(&name.bucket, new).await?;
                }
                // A later date must not end it sooner by the ledger's clock.
                if let Some((new, old)) = retention.as_mut().zip(was.retention)
                    && new.until >= old.until
                    && new.set_at.ledger + new.length() < old.set_at.ledger + old.length()
                {
                    new.set_at = old.set_at;
                }
                ObjectLock { retention, ..was }
            }
        };
        let (object, attributes) = (object.into(), Attributes { lock, ..attributes });
        let removal = self.removal(&name.bucket, Reason::Displaced).await?;
        self.apply(Outcome::Locked { name, object, attributes, was, removal }).await?;
        Ok(shown)
    }

    /// An ID is recorded also if there is no such version, which another history may have.
    pub async fn delete_version(
        &mut self,
        name: &Name,
        wanted: VersionName,
        expect: &Expect,
        bypass_governance: bool,
    ) -> Result<Deletion> {
        let (found, attributes) = self.version(name, Some(wanted)).await?.unzip();
        expect.check(found.as_ref().and_then(Version::object))?;
        let lock = attributes.unwrap_or_default().lock;
        if lock.forbids_removal(self.earliest_clocks(), self.may_bypass(bypass_governance)) {
            return Err(CatalogError::Locked.into());
        }
        let version = match (&found, wanted) {
            (Some(found), _) => found.id(),
            (None, VersionName::Id(id)) => id,
            (None, VersionName::Null) => return Ok(Deletion::default()),
        };
        let removal = self.removing(name, version).await?;
        self.apply(Outcome::VersionRemoved { name: name.clone(), version, lock, removal }).await?;
        Ok(Deletion { marker: found.filter(|it| it.object().is_none()).map(|it| it.name()) })
    }
}
