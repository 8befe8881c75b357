//! What each edit of the catalog does. All its checks come before its first change, since a catalog
//! error doesn't roll the transaction back.

use std::{collections::BTreeSet, sync::Arc};

use futures::FutureExt;
use ledger::{Owner, Prefetch, Result, Text, Txn};
use protocol::{
    ContentId, Moment, MultipartId, Right, RpcError, StripeId, UploadId, catalog::*, fleet::Setting,
};

use crate::{
    edit_notes::{EditNotes, Edited, Prospect},
    idempotency::{Guard, Task, answer},
    late_tries, overlap, right_of_way,
    uploads::{
        DedupDecision, certify_all, choose_stripes, dedup_decision, enter_blob, prefetches_of_blob,
        stripes_sent,
    },
};

pub trait Decide: Edit {
    /// The reads to prefetch, if it is common enough for that to matter.
    fn prefetches(&self) -> Vec<Prefetch> {
        vec![]
    }

    fn decide(self, txn: &mut Txn) -> impl Future<Output = Result<Self::Outcome>> + Send;

    /// Tells its notes what only the catalog can.
    fn survey(&self, _: &mut Txn, _: &mut EditNotes) -> impl Future<Output = Result<()>> + Send {
        async { Ok(()) }
    }

    /// For what may be a late try, whose retry has left these subjects as they are.
    fn answer_late(
        self,
        _: &mut Txn,
        _: Vec<Note>,
    ) -> impl Future<Output = Result<Self::Outcome>> + Send {
        async { Err(CatalogError::Overtaken.into()) }
    }

    /// For what may be a late try, and counts as made just before a write that has passed it.
    fn make_earlier(self, _: &mut Txn) -> impl Future<Output = Result<Self::Outcome>> + Send {
        async { Err(CatalogError::Overtaken.into()) }
    }

    /// For a try of a call that has taken effect.
    fn repeat(
        self,
        _: &mut Txn,
        earlier: Self::Outcome,
    ) -> impl Future<Output = Result<Self::Outcome>> + Send {
        async { Ok(earlier) }
    }
}

pub fn prefetches_of(call: &Idempotent<impl Decide>) -> Vec<Prefetch> {
    [call.1.prefetches(), Guard::of(call).prefetches(), vec![Prefetch::counted()]].concat()
}

pub async fn carry_out<E: Decide>(txn: &mut Txn, call: Idempotent<E>) -> Result<E::Outcome> {
    let mut guard = Guard::of(&call);
    call.1.survey(txn, &mut guard.notes).await?;
    guard
        .apply_or_repeat(txn, |txn, task| match task {
            Task::Decide => call.1.decide(txn).boxed(),
            Task::MakeEarlier => call.1.make_earlier(txn).boxed(),
            Task::Repeat(earlier) => call.1.repeat(txn, earlier).boxed(),
            Task::AnswerLate(subjects) => call.1.answer_late(txn, subjects).boxed(),
        })
        .await
}

/// For an edit that may be confirmed with the version that the key has. To remove that would undo it.
pub async fn edit_current_version(txn: &mut Txn, name: &Name, notes: &mut EditNotes) -> Result<()> {
    if let Some((current, _)) = txn.object(name).await? {
        notes.edit_too(Note::of_version(&name.bucket, &name.key, current.version()));
    }
    Ok(())
}

fn moot_if(is_moot: bool, notes: &mut EditNotes) -> Result<()> {
    if is_moot {
        notes.prospect = Prospect::Moot;
    }
    Ok(())
}

impl Decide for CommitBlob {
    fn prefetches(&self) -> Vec<Prefetch> {
        let mut prefetches = vec![Prefetch::blob(self.id), Prefetch::takedown(self.id)];
        if let Some(source) = &self.source {
            prefetches = prefetches_of_blob(self.id);
            prefetches.push(Prefetch::stripes_of(source.upload.into()));
            if let Some(id) = source.multipart {
                prefetches.push(Prefetch::takedown(self.id));
                prefetches
                    .extend([Prefetch::note(Note::of_resumed(id)), Prefetch::upload_charge(id)]);
                prefetches
                    .extend([Prefetch::multipart(id), Prefetch::stripes_of(Owner::Multipart(id))]);
            }
        }
        if let Reference::Hold(holder) = &self.reference {
            prefetches.extend(Prefetch::hold(self.id, holder));
        }
        if let Reference::Name(naming) = &self.reference {
            let (name, deleted) = (&naming.name, Prefetch::note(Note::of_deleted(&naming.name)));
            prefetches.extend(Prefetch::to_find(name, None).into_iter().chain([deleted]));
            if let Some((from, original)) = naming.copy_of.as_ref().zip(naming.original) {
                prefetches.extend(Prefetch::to_find(from, original.asked));
            }
        }
        prefetches
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        let Reference::Name(naming) = &self.reference else { return Ok(()) };
        notes.makes_version = txn.versioning(&naming.name.bucket).await?.is_enabled();
        notes.shares_version = late_tries::has_own_id(txn, &naming.name).await?;
        notes.find_earlier_write(txn, self.id).await?;
        if let Expect::Anything = naming.expect {
            return overlap::survey(txn, self, naming, notes).await;
        }
        if naming.expect.check(found(txn, &naming.name, &naming.expect).await?.as_ref()).is_err()
            || self.source.is_none() && answer(txn.size_of(self.id).await)?.is_err()
        {
            notes.prospect = Prospect::Refused;
        }
        edit_current_version(txn, &naming.name, notes).await
    }

    async fn answer_late(self, txn: &mut Txn, _: Vec<Note>) -> Result<CommittedBlob> {
        let Reference::Name(mut naming) = self.reference.clone() else {
            return Err(CatalogError::Overtaken.into());
        };
        read_original(txn, &mut naming).await?;
        let object = late_tries::written(txn, &naming, self.id).await?;
        let upload = self.upload();
        if let Some(upload) = upload {
            upload_to_edit(txn, upload).await?;
        }
        let retrys = committed(txn, false, Some(object.clone()), naming.original);
        let answer = self.repeat(txn, retrys).await?;
        txn.count_as_sent_in(&naming.name, naming.object.began_in).await?;
        let Name { bucket, key } = &naming.name;
        txn.note(Note::of_version(bucket, key, object.version()), &Edited::barrier(txn));
        upload.into_iter().for_each(|it| txn.note(Note::of_completed(it, &naming.name), &object));
        Ok(answer)
    }

    async fn decide(self, txn: &mut Txn) -> Result<CommittedBlob> {
        commit(txn, self, false).await
    }

    async fn make_earlier(self, txn: &mut Txn) -> Result<CommittedBlob> {
        commit(txn, self, true).await
    }

    /// The earlier try's copy may have been lost since.
    async fn repeat(self, txn: &mut Txn, earlier: CommittedBlob) -> Result<CommittedBlob> {
        if let Some(source) = self.source
            && txn.blob(self.id).await?.is_some()
        {
            take_stripes(txn, self.id, source).await?;
        }
        Ok(CommittedBlob { moment: moment(txn), ..earlier })
    }
}

async fn commit(txn: &mut Txn, call: CommitBlob, is_earlier: bool) -> Result<CommittedBlob> {
    let (upload, CommitBlob { id, source, mut reference }) = (call.upload(), call);
    let (mut kept, mut original, mut ending, mut place) = (None, None, None, Placement::Last);
    let (mut is_s3s_upload, mut group) = (false, None);
    match &mut reference {
        // The hold is added last, when it is too late to refuse its name.
        Reference::Hold(holder) => {
            Text::new(holder)?;
            let sent = match &source {
                Some(source) if txn.is_under_quota(None) => Some(size_of(txn, source).await?),
                source => source.as_ref().map(|_| 0),
            };
            group = txn.admit_hold(id, holder, sent, upload).await?;
        }
        Reference::Name(naming) => {
            txn.require_bucket(&naming.name.bucket).await?;
            read_original(txn, naming).await?;
            original = naming.original;
            let current = found(txn, &naming.name, &naming.expect).await?;
            naming.expect.check(current.as_ref())?;
            kept = object_to_keep(txn, naming, id).await?;
            naming.attributes.lock =
                txn.lock_for(&naming.name.bucket, naming.attributes.lock).await?;
            let parts = match upload {
                Some(upload) => Some(upload_to_edit(txn, upload).await?),
                None => None,
            };
            ending = overlap::ending(txn, id, naming, parts.as_ref(), txn.order()).await?;
            is_s3s_upload = parts.as_ref().is_some_and(|it| it.name.is_some());
            if let Some((ending, Multipart { name: None, .. })) = ending.zip(parts) {
                naming.object.began_in = ending.began_in;
            }
            place = overlap::place(txn, &naming.name, ending).await?;
            if place == Placement::Nowhere {
                return Err(CatalogError::Superseded.into());
            }
            if kept.is_none() {
                let is_passed = is_earlier || place != Placement::Last;
                txn.admit_put(&naming.name, naming.object.size, upload, is_passed).await?;
            }
        }
    }
    if let Some(upload) = upload {
        txn.refuse_if_copied_from_takedown(id, upload).await?;
    }
    let has_sent = source.is_some();
    let created = match source {
        None => {
            txn.refuse_if_given_up(id).await?;
            txn.refuse_if_taken_down(id).await?;
            txn.size_of(id).await.map(|_| false)?
        }
        Some(source) => take_stripes(txn, id, source).await? == DedupDecision::NewBlob,
    };
    if !created {
        txn.recommit_blob(id);
    }
    let object = match reference {
        Reference::Hold(holder) => {
            txn.add_hold_charged_to(id, Text::new(&holder)?, group).await?;
            None
        }
        Reference::Name(naming) if kept.is_some() => {
            txn.count_as_sent_in(&naming.name, naming.object.began_in).await.map(|()| kept)?
        }
        Reference::Name(naming) if is_earlier || place != Placement::Last => {
            let later = if let Placement::Before(later) = place { Some(later) } else { None };
            let object = Object { blob: id, ..naming.object };
            Some(txn.put_earlier(&naming.name, object, &naming.attributes, later).await?)
        }
        Reference::Name(naming) => {
            let object = overlap::next_version(txn, &naming, id, ending, is_s3s_upload).await?;
            let found = found(txn, &naming.name, &naming.expect).await?;
            txn.put_object(&naming.name, &object, &naming.attributes).await?;
            record_premise(txn, &naming.expect, found);
            if !has_sent || naming.is_of_copied_parts {
                txn.record_as_copy();
            }
            Some(object)
        }
    };
    Ok(committed(txn, created, object, original))
}

/// Of a blob that has yet to be entered.
async fn size_of(txn: &mut Txn, source: &Source) -> Result<u64> {
    Ok(stripes_sent(txn, source).await?.iter().map(|it| u64::from(it.data_len)).sum())
}

fn committed(
    txn: &mut Txn,
    created: bool,
    object: Option<Object>,
    original: Option<Original>,
) -> CommittedBlob {
    CommittedBlob {
        moment: moment(txn),
        created,
        certificate: None,
        object,
        unsaved: None,
        original,
    }
}

/// A copy's source may have been edited since its gateway read it.
async fn read_original(txn: &mut Txn, copy: &mut Naming) -> Result<()> {
    let Some((from, original)) = copy.copy_of.as_ref().zip(copy.original) else { return Ok(()) };
    // Changes of one object's metadata don't refuse each other, though each makes a version.
    let is_onto_itself = *from == copy.name && original.asked.is_none();
    let stands = |it: &Object| {
        let read = &copy.object;
        it.version() == original.found
            || is_onto_itself
                && (it.blob, &it.etag, &it.checksum) == (read.blob, &read.etag, &read.checksum)
    };
    match answer(txn.find_version(from, original.asked).await)?.ok().filter(|it| stands(&it.object))
    {
        Some(now) => {
            let (found, shown) = (now.object.version(), now.shown_name());
            copy.original = Some(Original { found, shown, ..original });
            if original.keeps_tags {
                copy.attributes.tags = now.attributes.tags;
            }
        }
        None if original.must_stand => return Err(CatalogError::SourceChanged.into()),
        None => {}
    }
    Ok(())
}

/// A token that may not overwrite can put the value that a key has, as a retry does. That changes nothing.
async fn object_to_keep(txn: &mut Txn, new: &Naming, blob: ContentId) -> Result<Option<Object>> {
    if txn.actor_is(|it| it.covers(Right::Write, &new.name.bucket, &new.name.key)) {
        return Ok(None);
    }
    match txn.object(&new.name).await? {
        None if txn.versioning(&new.name.bucket).await?.is_enabled() => Ok(None),
        // It would replace the null version, which may lie under a delete marker.
        None => match txn.version(&new.name, Some(VersionName::Null)).await? {
            Some((Version::Object(_), _)) => Err(CatalogError::MayNotOverwrite.into()),
            _ => Ok(None),
        },
        Some((old, attributes))
            if (old.blob, &old.etag) == (blob, &new.object.etag)
                && attributes.is_same_but_for_lock(&new.attributes)
                && attributes.lock.satisfies(&new.attributes.lock) =>
        {
            // Otherwise the put needs a version of its own, for its bucket's default lock.
            let is_locked =
                txn.meets_default(&new.name.bucket, new.attributes.lock, attributes.lock).await?;
            Ok(is_locked.then_some(old))
        }
        Some(_) => Err(CatalogError::MayNotOverwrite.into()),
    }
}

async fn upload_to_edit(txn: &mut Txn, id: MultipartId) -> Result<Multipart> {
    let upload = txn.multipart(id).await?;
    txn.actor_is(|it| upload.is_open_to(it)).then_some(upload).ok_or(CatalogError::Forbidden.into())
}

/// Makes an upload's stripes the blob's, or drops them.
async fn take_stripes(txn: &mut Txn, id: ContentId, source: Source) -> Result<DedupDecision> {
    let dedup = dedup_decision(txn, id, &source).await?;
    let Source { stripes, upload, multipart, last, uncertified, .. } = source;
    // Should a check below fail, these are the upload's, like the others.
    let uncertified = uncertified.iter().map(Arc::as_ref).chain([&last]).collect();
    certify_all(txn, uncertified).await?.map_err(CatalogError::Retry)?;
    if let Some(multipart) = multipart {
        absorb(txn, multipart, upload, &stripes).await?;
        enter_blob(txn, Owner::Multipart(multipart), id, &stripes, dedup).await?;
        txn.end_multipart(multipart).await?;
    } else {
        enter_blob(txn, upload.into(), id, &stripes, dedup).await?;
    }
    Ok(dedup)
}

/// For an edit whose high-water mark is replicated before the editor is answered.
fn moment(txn: &mut Txn) -> Moment {
    Moment { commit_number: txn.changes(), epoch: txn.fleet().epoch }
}

/// What a name stands for, if the expectation depends on it.
async fn found(txn: &mut Txn, name: &Name, expect: &Expect) -> Result<Option<Object>> {
    Ok(match expect {
        Expect::Anything => None,
        _ => txn.object(name).await?.map(|(object, _)| object),
    })
}

fn record_premise(txn: &mut Txn, expect: &Expect, found: Option<Object>) {
    if !matches!(expect, Expect::Anything) {
        txn.record_premise(found.map(|object| object.blob));
    }
}

/// Gives a multipart upload the stripe with the manifest, if it owns all the others.
async fn absorb(
    txn: &mut Txn,
    multipart: MultipartId,
    upload: UploadId,
    stripes: &[StripeId],
) -> Result<()> {
    txn.multipart(multipart).await?;
    let (manifest, of_parts) = stripes.split_last().ok_or(CatalogError::NoSuchPart)?;
    let last = txn.stripes_of(upload.into()).await?;
    if !last.iter().any(|certified| certified.stripe.id == *manifest) {
        return Err(CatalogError::Expired.into());
    }
    let owned = txn.stripes_of(Owner::Multipart(multipart)).await?;
    let mut owned: BTreeSet<_> = owned.iter().map(|certified| certified.stripe.id).collect();
    if !of_parts.iter().all(|stripe| owned.remove(stripe)) {
        return Err(CatalogError::NoSuchPart.into());
    }
    txn.transfer_stripes(&last, upload.into(), Owner::Multipart(multipart));
    Ok(())
}

impl Decide for DropHolds {
    fn prefetches(&self) -> Vec<Prefetch> {
        Vec::from_iter(Prefetch::size_of(self.0).into_iter().chain([Prefetch::retention()]))
    }

    async fn decide(self, txn: &mut Txn) -> Result<BlobReferences> {
        let DropHolds(id, holder) = self;
        txn.size_of(id).await?;
        txn.drop_holds(id, holder).await?;
        txn.references(id).await
    }
}

impl Decide for ChangeRetention {
    async fn decide(self, txn: &mut Txn) -> Result<Retention> {
        let old = txn.retention().await?;
        let new = Retention {
            grace_seconds: self.grace_seconds.unwrap_or(old.grace_seconds),
            abandon_seconds: self.abandon_seconds.unwrap_or(old.abandon_seconds),
        };
        let least = txn.fleet().settings.least_grace;
        if new.grace() < least {
            let why = format!(
                "the cluster has {}, so the grace can't be shorter",
                Setting::LeastGrace(least)
            );
            return Err(RpcError::Invalid(why).into());
        }
        txn.set_retention(new).await?;
        Ok(new)
    }
}

impl Decide for CreateBucket {
    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        moot_if(txn.has_bucket(&self.0.name).await?, notes)
    }

    async fn decide(self, txn: &mut Txn) -> Result<Moment> {
        txn.create_bucket(&self.0).await?;
        Ok(moment(txn))
    }
}

impl Decide for CreateLockedBucket {
    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        moot_if(txn.has_bucket(&self.0.name).await?, notes)
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.create_bucket(&self.0).await?;
        for versioning in [Versioning::Enabled, Versioning::Locking(None)] {
            txn.configure_bucket(&self.0.name, BucketSetting::Versioning(versioning)).await?;
        }
        Ok(())
    }
}

impl Decide for ConfigureBucket {
    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.configure_bucket(&self.bucket, self.setting).await
    }

    async fn answer_late(self, txn: &mut Txn, _: Vec<Note>) -> Result<()> {
        txn.require_bucket(&self.bucket).await
    }
}

impl Decide for ChangeVersion {
    fn prefetches(&self) -> Vec<Prefetch> {
        let name = Note::of_name(&self.name.bucket, &self.name.key);
        [Prefetch::to_find(&self.name, self.version), right_of_way::prefetches(name)].concat()
    }

    async fn decide(self, txn: &mut Txn) -> Result<Option<VersionName>> {
        txn.change_version(self).await
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        notes.gives_way_to = Some(Note::of_name(&self.name.bucket, &self.name.key));
        if let Some((version, _)) = txn.version(&self.name, self.version).await? {
            notes.edit_too(Note::of_version(&self.name.bucket, &self.name.key, version.id()));
        }
        Ok(())
    }

    async fn answer_late(self, txn: &mut Txn, _: Vec<Note>) -> Result<Option<VersionName>> {
        Ok(txn.find_version(&self.name, self.version).await?.shown_name())
    }
}

impl Decide for DeleteBucket {
    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        moot_if(!txn.has_bucket(&self.0).await?, notes)
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        txn.delete_bucket(&self.0).await
    }
}

impl Decide for DeleteObjects {
    fn prefetches(&self) -> Vec<Prefetch> {
        let keys = self.keys.iter().take(DeleteObjects::MOST_KEYS);
        let of_key = |it: &KeyToDelete| {
            let name = Name { bucket: self.bucket.clone(), key: it.key.clone() };
            let note = Prefetch::note(Note::of_name(&name.bucket, &name.key));
            Prefetch::to_find(&name, it.version)
                .into_iter()
                .chain([Prefetch::kept(&name, None), note])
        };
        keys.flat_map(of_key).collect()
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        notes.makes_version = self.keys.iter().any(|it| it.version.is_none())
            && txn.versioning(&self.bucket).await?.is_enabled();
        notes.is_one_of_several = true;
        for KeyToDelete { key, version, expect } in self.keys.iter().take(DeleteObjects::MOST_KEYS)
        {
            let name = Name { bucket: self.bucket.clone(), key: key.clone() };
            if let (None, Expect::Anything) = (version, expect) {
                notes.overwrites.push(Note::of_name(&self.bucket, key));
                notes.may_be_made_earlier =
                    self.keys.len() == 1 && overlap::may_be_made_earlier(txn, &name).await?;
            }
            notes.shares_version |= version.is_none() && late_tries::has_own_id(txn, &name).await?;
            if let Some(VersionName::Id(id)) = *version
                && txn.version(&name, *version).await?.is_none()
            {
                notes.leave_out(Note::of_version(&self.bucket, key, id));
            }
        }
        Ok(())
    }

    async fn decide(self, txn: &mut Txn) -> Result<Vec<Answer<Deletion>>> {
        self.answer_late(txn, vec![]).await
    }

    async fn make_earlier(self, txn: &mut Txn) -> Result<Vec<Answer<Deletion>>> {
        txn.require_bucket(&self.bucket).await.map(|()| vec![Ok(Deletion::default())])
    }

    /// A client may group its keys anew for each try, so the others are deleted.
    async fn answer_late(self, txn: &mut Txn, late: Vec<Note>) -> Result<Vec<Answer<Deletion>>> {
        if self.keys.len() > DeleteObjects::MOST_KEYS {
            return Err(RpcError::invalid("those are too many keys for one transaction").into());
        }
        txn.require_bucket(&self.bucket).await?;
        let mut keys = vec![];
        for KeyToDelete { key, version, expect } in self.keys {
            let subject = match version {
                Some(VersionName::Id(id)) => Note::of_version(&self.bucket, &key, id),
                Some(VersionName::Null) | None => Note::of_name(&self.bucket, &key),
            };
            let name = Name { bucket: self.bucket.clone(), key };
            let done = match late.contains(&subject) {
                true => Some(late_tries::deleted(txn, &name, version).await?),
                false => None,
            };
            keys.push((name, version, expect, done));
        }
        let mut answers = vec![];
        for (name, version, expect, done) in keys {
            if let Some(deletion) = done {
                answers.push(Ok(deletion));
                continue;
            }
            answers.push(answer(match version {
                Some(it) => delete_version(txn, &name, it, &expect, self.bypass_governance).await,
                None => delete_key(txn, &name, &expect).await,
            })?);
        }
        Ok(answers)
    }
}

/// To remove the newest delete marker is how S3 undeletes. No upload that began earlier may undo that.
async fn delete_version(
    txn: &mut Txn,
    name: &Name,
    version: VersionName,
    expect: &Expect,
    bypass_governance: bool,
) -> Result<Deletion> {
    let was_deleted = txn.object(name).await?.is_none();
    let deletion = txn.delete_version(name, version, expect, bypass_governance).await?;
    if was_deleted && deletion.marker.is_some() {
        let now = txn.changes();
        txn.count_as_sent_in(name, now).await?;
    }
    Ok(deletion)
}

async fn delete_key(txn: &mut Txn, name: &Name, expect: &Expect) -> Result<Deletion> {
    let found = found(txn, name, expect).await?;
    expect.check(found.as_ref())?;
    let deletion = txn.delete_object(name).await?;
    record_premise(txn, expect, found);
    Ok(deletion)
}

impl Decide for Undelete {
    fn prefetches(&self) -> Vec<Prefetch> {
        let of_key = |it: &Restoration| {
            let name = Name { bucket: self.bucket.clone(), key: it.key.clone() };
            let deleted = Prefetch::note(Note::of_deleted(&name));
            Prefetch::to_find(&name, None)
                .into_iter()
                .chain([Prefetch::version(&name, it.version), deleted])
        };
        let bucket = [Prefetch::bucket(&self.bucket), Prefetch::deleted_bucket(&self.bucket)];
        let keys = self.versions.iter().take(DeleteObjects::MOST_KEYS).flat_map(of_key);
        keys.chain(bucket).chain([Prefetch::retention()]).collect()
    }

    async fn decide(self, txn: &mut Txn) -> Result<Vec<Answer<()>>> {
        if self.versions.len() > DeleteObjects::MOST_KEYS {
            return Err(RpcError::invalid("those are too many keys for one transaction").into());
        }
        for Restoration { key, version, .. } in &self.versions {
            let name = Name { bucket: self.bucket.clone(), key: key.clone() };
            txn.admit_undelete(&name, *version).await?;
        }
        let (bucket, mut answers) = (txn.undelete_bucket(&self.bucket).await?, vec![]);
        txn.prefetch_blobs_of(&self).await?;
        for version in self.versions {
            answers.push(answer(txn.undelete(&bucket, version).await)?);
        }
        Ok(answers)
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        if !self.versions.is_empty() && txn.has_bucket(&self.bucket).await? {
            let deleted = txn.last_deletion_of_bucket(&self.bucket).await?;
            for subject in
                (Undelete { bucket: self.bucket.clone(), versions: vec![] }).subjects().undone
            {
                notes.pass_unless_changed(subject, deleted);
            }
        }
        for Restoration { key, .. } in self.versions.iter().take(DeleteObjects::MOST_KEYS) {
            let name = Name { bucket: self.bucket.clone(), key: key.clone() };
            edit_current_version(txn, &name, notes).await?;
        }
        Ok(())
    }
}

impl Decide for BeginMultipart {
    fn prefetches(&self) -> Vec<Prefetch> {
        let of = |it: &Name| [Prefetch::bucket(&it.bucket), Prefetch::versioning(&it.bucket)];
        self.0.name.iter().flat_map(of).collect()
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        if let Some(name) = &self.0.name {
            txn.require_bucket(&name.bucket).await?;
            txn.lock_for(&name.bucket, self.0.attributes.lock).await?;
        }
        let began_in = txn.changes();
        txn.begin_multipart(&Multipart { began_in, by: txn.actor_name(), ..self.0 });
        Ok(())
    }
}

impl Decide for AddPart {
    fn prefetches(&self) -> Vec<Prefetch> {
        let part = Prefetch::part(self.multipart, self.part.number);
        let charge = Prefetch::upload_charge(self.multipart);
        vec![
            Prefetch::multipart(self.multipart),
            part,
            charge,
            Prefetch::stripes_of(self.upload.into()),
        ]
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        let upload = upload_to_edit(txn, self.multipart).await?;
        if self.is_refused_copy() {
            return Err(CatalogError::NoSuchPart.into());
        }
        let charge = txn.admit_part(&upload, &self.part, self.meant_for.as_ref()).await?;
        // Should a check below fail, these are the upload's, like the others.
        let uncertified = self.uncertified.iter().map(Arc::as_ref).collect();
        certify_all(txn, uncertified).await?.map_err(CatalogError::Retry)?;
        let stripes = choose_stripes(txn, self.upload.into(), &self.stripes).await?;
        txn.note(Note::of_last_part(self.multipart), &Edited::passable());
        txn.add_part(self.multipart, &Part { stripes, ..self.part }, self.upload.into()).await?;
        txn.charge_upload(self.multipart, charge).await
    }

    /// The earlier try's copy may have been lost since.
    async fn repeat(self, txn: &mut Txn, (): ()) -> Result<()> {
        let Part { number, size, md5, checksum, .. } = &self.part;
        let is_same = |it: Part| (it.size, it.md5, &it.checksum) == (*size, *md5, checksum);
        match txn.part(self.multipart, *number).await?.is_some_and(is_same) {
            true => self.decide(txn).await,
            false => Ok(()),
        }
    }

    /// A part undoes none that has the same bytes, however late it may be.
    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        let Part { number, subtrees, md5, checksum, is_copy, .. } = &self.part;
        if let Some(it) = txn.part(self.multipart, *number).await?
            && (&it.subtrees, &it.md5, &it.checksum, &it.is_copy)
                == (subtrees, md5, checksum, is_copy)
        {
            self.subjects().edited.into_iter().for_each(|it| notes.pass_unless_changed(it, None));
        }
        moot_if(self.is_refused_copy(), notes)
    }

    /// A part has no versions, so to save the same bytes again shows nowhere.
    async fn answer_late(self, txn: &mut Txn, _: Vec<Note>) -> Result<()> {
        self.decide(txn).await
    }
}

impl Decide for AbortMultipart {
    fn prefetches(&self) -> Vec<Prefetch> {
        vec![
            Prefetch::multipart(self.0),
            Prefetch::stripes_of(Owner::Multipart(self.0)),
            Prefetch::upload_charge(self.0),
        ]
    }

    async fn decide(self, txn: &mut Txn) -> Result<()> {
        upload_to_edit(txn, self.0).await?;
        txn.end_multipart(self.0).await
    }

    async fn survey(&self, txn: &mut Txn, notes: &mut EditNotes) -> Result<()> {
        let upload = answer(txn.multipart(self.0).await)?;
        moot_if(upload.is_err(), notes)?;
        // Another copy of the ledger may yet complete it.
        notes.tell_of(upload.ok().and_then(|it| it.name));
        Ok(())
    }
}
