//! Whether the quotas admit an edit. That is asked as it is decided, before it changes anything, and never in
//! a replay.

use std::collections::BTreeSet;

use protocol::{
    ClusterVersion, ContentId, MultipartId, Right, VersionId,
    catalog::{CatalogError, Destination, Multipart, Name, Object, Part, VersionName},
    usage::{Account, Charge, Payer, State, Usage},
};

use super::{HoldCharge, UploadCharge};
use crate::{Error, Prefetch, Result, Txn};

fn sum(usage: Usage, account: &Account, charges: &[Charge]) -> Usage {
    let own = charges.iter().filter(|it| it.payer.accounts().any(|it| it == *account));
    own.fold(usage, |usage, it| usage.with(it.state, it.amount))
}

impl Txn {
    fn payers(&self, name: Option<&Name>) -> Vec<Payer> {
        self.access().payers(self.actor.as_ref(), name)
    }

    /// The one to which the edit's object of this name is charged.
    pub(crate) fn paying_group(&self, name: &Name) -> Option<String> {
        self.payers(Some(name)).remove(0).group
    }

    /// Whether the edit that is being decided could be refused.
    pub fn is_under_quota(&self, name: Option<&Name>) -> bool {
        let is_limited = |it: &Payer| it.accounts().any(|it| self.access().quota_of(&it).is_some());
        self.access().quotas().next().is_some() && self.payers(name).iter().any(is_limited)
    }

    /// The first payer that has room for its charges. Those that are `presumed` count as made before.
    async fn admit(
        &mut self,
        name: Option<&Name>,
        presumed: &[Charge],
        charges: impl Fn(Payer) -> Vec<Charge>,
    ) -> Result<Payer> {
        let mut refusal = None;
        'payers: for payer in self.payers(name) {
            let charges = charges(payer.clone());
            for account in BTreeSet::from_iter(payer.accounts()) {
                let Some(quota) = self.access().quota_of(&account) else { continue };
                let before = sum(self.usage(&account).await?, &account, presumed);
                if let Err(why) = quota.admit(account.kind, before, sum(before, &account, &charges))
                {
                    refusal.get_or_insert(why);
                    continue 'payers;
                }
            }
            return Ok(payer);
        }
        Err(Error::from(refusal.expect("there is always a payer")))
    }

    /// What a put of this key would hide. A version that it only covers would count as before.
    async fn displaced(&mut self, name: &Name) -> Result<Vec<Charge>> {
        if self.versioning(&name.bucket).await?.is_enabled() {
            return Ok(vec![]);
        }
        let null = self.version(name, Some(VersionName::Null)).await?;
        let Some(old) = null.as_ref().and_then(|it| it.0.object()) else { return Ok(vec![]) };
        let charge = |state| Payer::of(&name.bucket, old).charge(state, old.size);
        Ok(vec![-charge(State::Current), charge(State::Hidden)])
    }

    /// `is_passed` if a later write has the key, and keeps it.
    pub async fn admit_put(
        &mut self,
        name: &Name,
        size: u64,
        upload: Option<MultipartId>,
        is_passed: bool,
    ) -> Result<()> {
        if !self.is_under_quota(Some(name)) {
            return Ok(());
        }
        let mut freed = if is_passed { vec![] } else { self.displaced(name).await? };
        freed.extend(self.upload_charge(upload).await?.map(|it| -it.charge()));
        let is_hidden = is_passed && !self.versioning(&name.bucket).await?.is_enabled();
        let state = if is_hidden { State::Hidden } else { State::Current };
        let charges = |it: Payer| [&freed[..], &[it.charge(state, size)]].concat();
        self.admit(Some(name), &[], charges).await.map(drop)
    }

    /// Gives the group that pays. `sent` is the blob's size if it has been uploaded, and if
    /// [that matters](Txn::is_under_quota).
    pub async fn admit_hold(
        &mut self,
        id: ContentId,
        holder: &str,
        sent: Option<u64>,
        upload: Option<MultipartId>,
    ) -> Result<Option<String>> {
        if self.fleet().version < ClusterVersion::V13 {
            return Ok(None);
        }
        // To hold a blob again adds nothing, and to restore it only undoes a drop.
        let holding = self.holding(id, holder, false).await?;
        if let Some(HoldCharge { group, .. }) =
            holding.held.or(holding.dropped.clone().filter(|_| sent.is_none()))
        {
            return Ok(group);
        }
        if !self.is_under_quota(None) {
            return Ok(self.payers(None).remove(0).group);
        }
        let size = match sent {
            Some(size) => size,
            None => self.size_of(id).await?,
        };
        let mut freed = Vec::from_iter(holding.dropped.map(|it| -it.charge(holder, State::Hidden)));
        freed.extend(self.upload_charge(upload).await?.map(|it| -it.charge()));
        let charges = |it: Payer| [&freed[..], &[it.charge(State::Current, size)]].concat();
        Ok(self.admit(None, &[], charges).await?.group)
    }

    /// Gives what the upload is to be [charged](Txn::charge_upload) once it has this part. There has to be room
    /// only in the place of the object that it will replace.
    pub async fn admit_part(
        &mut self,
        upload: &Multipart,
        part: &Part,
        meant_for: Option<&Destination>,
    ) -> Result<Option<UploadCharge>> {
        if self.fleet().version < ClusterVersion::V13 {
            return Ok(None);
        }
        let (name, old) = (upload.name.as_ref(), self.upload_charge(Some(upload.id)).await?);
        let replaced = self.part(upload.id, part.number).await?.map_or(0, |it| it.size);
        // A part from before the upgrade has not been charged.
        let bytes = old
            .as_ref()
            .map_or(0, |it| it.bytes)
            .saturating_sub(replaced)
            .saturating_add(part.size);
        let presumed = match name.filter(|_| self.is_under_quota(name)) {
            Some(name) => self.displaced(name).await?,
            None => vec![],
        };
        let freed = Vec::from_iter(old.map(|it| -it.charge()));
        let charges = |it: Payer| [&freed[..], &[it.charge(State::Unfinished, bytes)]].concat();
        let payer = match (self.admit(name, &presumed, &charges).await, meant_for) {
            // Only now, since it takes another round trip.
            (Err(Error::Denied(CatalogError::OverQuota(_))), Some(it)) if name.is_none() => {
                let presumed = self.given_way_to(it).await?;
                self.admit(None, &presumed, &charges).await?
            }
            (payer, _) => payer?,
        };
        Ok(Some(UploadCharge { payer, bytes }))
    }

    /// What an upload with no name will take the place of. Each is allowed only its own, beside all other
    /// uploads' parts, so a false claim gains no more than one object's room, and only until the upload ends.
    async fn given_way_to(
        &mut self,
        Destination { blob, name }: &Destination,
    ) -> Result<Vec<Charge>> {
        let Some(name) = name else {
            let Some(holder) = self.actor_name() else { return Ok(vec![]) };
            let held = self.holding(*blob, &holder, false).await?.held;
            return Ok(Vec::from_iter(held.map(|it| -it.charge(&holder, State::Current))));
        };
        let [may_add, may_overwrite] = [Right::Add, Right::Write]
            .map(|right| self.actor_is(|it| it.covers(right, &name.bucket, &name.key)));
        if may_overwrite {
            return self.displaced(name).await;
        }
        // A token that can't overwrite adds nothing by putting the value that a key has.
        let same = self.object(name).await?.filter(|(it, _)| may_add && it.blob == *blob);
        let charge =
            |(it, _): (Object, _)| -Payer::of(&name.bucket, &it).charge(State::Current, it.size);
        Ok(Vec::from_iter(same.map(charge)))
    }

    /// The value stays charged as it was, so those accounts must have room too.
    pub async fn admit_undelete(&mut self, name: &Name, version: VersionId) -> Result<()> {
        if !self.actor_is(|it| it.may(Right::Administer)) {
            let hidden: Option<Object> = self.value(Prefetch::version(name, version)).await?;
            let payers = [
                Some(self.payers(Some(name)).remove(0)),
                hidden.map(|it| Payer::of(&name.bucket, &it)),
            ];
            for account in BTreeSet::from_iter(payers.iter().flatten().flat_map(Payer::accounts)) {
                if let Some(quota) = self.access().quota_of(&account) {
                    quota.admit_undelete(account.kind, self.usage(&account).await?)?;
                }
            }
        }
        Ok(())
    }
}
