//! What each edit is about, by which the ledger keeps them [in order](super::Order).

use super::*;
use crate::{
    MultipartId,
    events::Audited,
    fsck::{CancelFsck, FsckScope, StartFsck},
    rights::{EditToken, SetGroup},
    sign_on::{SetIssuer, SignIn},
    to_coordinator::{ChangeSetting, GrantToken, Maintain, Retire, RevokeToken},
    upgrade::FinishUpgrade,
    usage::SetQuota,
};

/// Every edit has to say what it is about, so that none goes round the rule.
pub trait About {
    fn subjects(&self) -> Subjects;

    /// What else the tries of one call have in common, so that a later one can be given the outcome of
    /// an earlier. `None` only if each try may take effect by itself.
    fn content(&self) -> Option<Vec<u8>>;

    /// That of an object or a part that is sent. A client that encrypts may give each try other bytes and
    /// metadata, but not more of them.
    fn size(&self) -> Option<u64> {
        None
    }

    /// A hash of all that it gives its subjects. With none, no other request passes for the same.
    fn value(&self) -> Option<[u8; 32]> {
        None
    }

    /// The upload in parts that it completes. Its gateway can rightly work on that for longer than notes
    /// are kept, and only one of its tries can take effect.
    fn upload(&self) -> Option<MultipartId> {
        None
    }

    /// The name that it is to give an object, and on what condition.
    fn write(&self) -> Option<(&Name, &Expect)> {
        None
    }
}

/// The value of an edit that leaves its subjects in only one state.
const ALWAYS_THE_SAME: Option<[u8; 32]> = Some([0; 32]);

fn hash_of(first: &[&[u8]], checksum: Option<&Checksum>, attributes: &Attributes) -> [u8; 32] {
    let pairs = attributes.headers.iter().chain(&attributes.metadata);
    let rest = pairs.flat_map(|(name, value)| [name.as_bytes(), value.as_bytes()]);
    let headers = attributes.headers.len().to_be_bytes();
    let second = [checksum.map_or(&[][..], |it| &it.digest), &headers];
    let value = Note::of("value", &Vec::from_iter(first.iter().copied().chain(second).chain(rest)));
    // Notes are stored, so a value with neither has the hash that it always had.
    match attributes.tags.is_empty() && !attributes.lock.is_set() {
        true => value.0,
        false => hash_with(&value.0, &attributes.tags, attributes.lock),
    }
}

fn hash_with(first: &[u8], tags: &Tags, lock: ObjectLock) -> [u8; 32] {
    let lock = lock.to_string();
    let rest =
        tags.iter().flat_map(|(name, value)| [name, value]).chain([&lock]).map(String::as_bytes);
    Note::of("tags and lock", &Vec::from_iter([first].into_iter().chain(rest))).0
}

fn spelled(version: Option<VersionName>) -> String {
    version.map(|version| version.to_string()).unwrap_or_default()
}

impl About for CommitBlob {
    fn subjects(&self) -> Subjects {
        match &self.reference {
            Reference::Name(it) => {
                let mut subjects = Subjects::default();
                subjects.replace(&it.name.bucket, &it.name.key);
                // A copy's retry may have been refused for what its source was then.
                subjects
                    .undone
                    .extend(it.copy_of.iter().map(|it| Note::of_name(&it.bucket, &it.key)));
                subjects
            }
            // One hold doesn't undo another, so uploads of the same bytes never refuse each other.
            Reference::Hold(holder) => {
                let both =
                    |kind| [Some(&**holder), None].map(|it| Note::of_hold(kind, self.id, it));
                Subjects::new(both("held").into(), both("dropped").into())
            }
        }
    }

    fn content(&self) -> Option<Vec<u8>> {
        let mut content = match &self.reference {
            // One try may complete an upload, and the next find that gone and ask only for the hold.
            Reference::Hold(_) => return Some(vec![]),
            // A copy's source may have another value by its next try.
            _ if self.source.is_none() => vec![],
            Reference::Name(it) => hash_of(&[&self.id.0], None, &it.attributes).into(),
        };
        content.extend(self.upload().iter().flat_map(|it| it.0));
        Some(content)
    }

    fn size(&self) -> Option<u64> {
        let Reference::Name(naming) = &self.reference else { return None };
        self.source.as_ref().map(|_| naming.object.size)
    }

    fn value(&self) -> Option<[u8; 32]> {
        let Reference::Name(naming) = &self.reference else { return Some(self.id.0) };
        let Naming { object: Object { etag, checksum, .. }, attributes, .. } = &**naming;
        Some(hash_of(&[&self.id.0, etag.as_bytes()], checksum.as_ref(), attributes))
    }

    fn upload(&self) -> Option<MultipartId> {
        self.source.as_ref()?.multipart
    }

    fn write(&self) -> Option<(&Name, &Expect)> {
        let Reference::Name(naming) = &self.reference else { return None };
        Some((&naming.name, &naming.expect))
    }
}

/// It passes for the write that is refused, as far as that is known.
impl About for RefuseWrite {
    fn subjects(&self) -> Subjects {
        Subjects::all([Note::of_name(&self.name.bucket, &self.name.key)]).telling_of(&self.name)
    }

    fn content(&self) -> Option<Vec<u8>> {
        None
    }

    fn size(&self) -> Option<u64> {
        self.size
    }

    fn upload(&self) -> Option<MultipartId> {
        self.upload
    }

    fn write(&self) -> Option<(&Name, &Expect)> {
        Some((&self.name, self.unmet.as_ref().unwrap_or(&Expect::Anything)))
    }
}

impl About for ConfirmObject {
    fn subjects(&self) -> Subjects {
        Subjects::new(vec![Note::of_name(&self.name.bucket, &self.name.key)], vec![])
            .telling_of(&self.name)
    }

    /// Each try looks for itself.
    fn content(&self) -> Option<Vec<u8>> {
        None
    }
}

impl About for DropHolds {
    fn subjects(&self) -> Subjects {
        let note = |kind| vec![Note::of_hold(kind, self.0, self.1.as_deref())];
        Subjects::new(note("dropped"), note("held"))
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(vec![])
    }
}

impl About for DeleteObjects {
    fn subjects(&self) -> Subjects {
        // A longer list is refused.
        let keys = self.keys.iter().take(DeleteObjects::MOST_KEYS);
        let mut subjects = Subjects::default();
        for KeyToDelete { key, version, .. } in keys.clone() {
            match version {
                Some(VersionName::Id(id)) => subjects.remove(&self.bucket, key, *id),
                Some(VersionName::Null) | None => subjects.replace(&self.bucket, key),
            }
        }
        // With this condition, a removal by ID expects no other edit of its key either.
        for it in keys.clone().filter(|it| matches!(it.expect, Expect::NoOther)) {
            subjects.undone.push(Note::of_name(&self.bucket, &it.key));
        }
        let bypassing = keys.filter(|it| self.bypass_governance && it.version.is_some());
        let locks = bypassing.map(|it| Note::of_part(Subjects::RETENTION, &self.bucket, &it.key));
        subjects.undone.extend(locks);
        subjects
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(String::from_iter(self.keys.iter().map(|it| spelled(it.version) + ",")).into())
    }

    fn value(&self) -> Option<[u8; 32]> {
        match self.keys.iter().all(|it| it.version.is_none()) {
            true => ALWAYS_THE_SAME,
            false => Some(Note::of("versions", &[&self.content()?]).0),
        }
    }
}

impl About for ChangeVersion {
    /// Unless it has a version's ID, it might reach an object that was put since.
    fn subjects(&self) -> Subjects {
        let Name { bucket, key } = &self.name;
        let part = match self.change {
            VersionChange::Tags(_) => Subjects::TAGS,
            VersionChange::Retention { .. } => Subjects::RETENTION,
            VersionChange::LegalHold(_) => Subjects::LEGAL_HOLD,
        };
        let part = Note::of_part(part, bucket, key);
        let mut subjects = Subjects::all([part]).telling_of(&self.name);
        match self.version {
            Some(VersionName::Id(id)) => {
                subjects.implied.push((part, Note::of_version(bucket, key, id)))
            }
            Some(VersionName::Null) | None => subjects.undone.push(Note::of_name(bucket, key)),
        }
        subjects
    }

    fn content(&self) -> Option<Vec<u8>> {
        self.value().map(Vec::from)
    }

    fn value(&self) -> Option<[u8; 32]> {
        let (mut tags, mut lock) = (&Tags::new(), ObjectLock::default());
        match &self.change {
            VersionChange::Tags(new) => tags = new,
            VersionChange::Retention { retention, .. } => lock.retention = *retention,
            VersionChange::LegalHold(is_on) => lock.legal_hold = Some(*is_on),
        }
        Some(hash_with(spelled(self.version).as_bytes(), tags, lock))
    }
}

impl About for ConfigureBucket {
    /// It might reach a bucket that was made since.
    fn subjects(&self) -> Subjects {
        let mut subjects = Subjects::named(self.setting.name(), &[&self.bucket]);
        subjects.undone.extend(Subjects::named("bucket", &[&self.bucket]).undone);
        subjects
    }

    fn content(&self) -> Option<Vec<u8>> {
        let mut edit = self.clone();
        // A gateway draws an ID for a rule that has none.
        if let BucketSetting::Lifecycle(rules) = &mut edit.setting {
            rules.iter_mut().for_each(|rule| rule.id.clear());
        }
        edit.value().map(Vec::from)
    }

    fn value(&self) -> Option<[u8; 32]> {
        let rules = match &self.setting {
            BucketSetting::Versioning(_) => vec![self.setting.to_string()],
            BucketSetting::Tags(tags) => vec![format!("{tags:?}")],
            BucketSetting::Lifecycle(rules) => Vec::from_iter(rules.iter().map(|it| {
                let filter =
                    (&it.prefix, it.has_bare_prefix, &it.tags, it.larger_than, it.smaller_than);
                let action = (
                    it.noncurrent_days,
                    it.newer_versions,
                    it.removes_lone_markers,
                    it.upload_days,
                );
                format!("{:?}", (&it.id, it.is_enabled, filter, action))
            })),
            BucketSetting::Cors(rules) => Vec::from_iter(rules.iter().map(|it| {
                let lists = [&it.origins, &it.methods, &it.headers, &it.exposed_headers];
                format!("{:?}", (&it.id, lists, it.max_age_seconds))
            })),
        };
        Some(Note::of("setting", &Vec::from_iter(rules.iter().map(String::as_bytes))).0)
    }
}

impl About for CreateLockedBucket {
    fn subjects(&self) -> Subjects {
        Subjects::bucket(&self.0.name)
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(vec![])
    }

    fn value(&self) -> Option<[u8; 32]> {
        ALWAYS_THE_SAME
    }
}

impl About for Undelete {
    /// It would undo its bucket's deletion too. Batches for one bucket don't refuse each other.
    fn subjects(&self) -> Subjects {
        let bucket = Subjects::bucket(&self.bucket);
        if self.versions.is_empty() {
            return bucket;
        }
        let keys = self.versions.iter().take(DeleteObjects::MOST_KEYS);
        let mut subjects = Subjects::default();
        keys.for_each(|it| subjects.replace(&self.bucket, &it.key));
        subjects.undone.extend(bucket.undone);
        subjects
    }

    fn content(&self) -> Option<Vec<u8>> {
        let ids = self.versions.iter().flat_map(|it| [Some(it.version), it.replaces]);
        Some(ids.flat_map(|id| id.map_or([0; 16], |id| id.0)).collect())
    }
}

impl About for CreateBucket {
    fn subjects(&self) -> Subjects {
        Subjects::bucket(&self.0.name)
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(vec![])
    }

    fn value(&self) -> Option<[u8; 32]> {
        ALWAYS_THE_SAME
    }
}

impl About for DeleteBucket {
    fn subjects(&self) -> Subjects {
        let note = |kind| Note::of(kind, &[self.0.as_bytes()]);
        let settings = [
            BucketSetting::VERSIONING,
            BucketSetting::TAGS,
            BucketSetting::LIFECYCLE,
            BucketSetting::CORS,
        ];
        let implied = settings.map(|it| (note("bucket"), note(it))).into();
        Subjects { implied, ..Subjects::bucket(&self.0) }
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(vec![])
    }

    fn value(&self) -> Option<[u8; 32]> {
        ALWAYS_THE_SAME
    }
}

impl About for BeginMultipart {
    /// It comes before every part of an upload by ID, and undoes nothing.
    fn subjects(&self) -> Subjects {
        Subjects::new(vec![Note::of("upload", &[&self.0.id.0])], vec![])
    }

    /// A try that nobody hears of leaves only an empty upload, which expires.
    fn content(&self) -> Option<Vec<u8>> {
        None
    }
}

impl About for AbortMultipart {
    fn subjects(&self) -> Subjects {
        let polled = vec![Note::of_last_part(self.0)];
        Subjects { polled, ..Subjects::all([Note::of("upload", &[&self.0.0])]) }
    }

    fn value(&self) -> Option<[u8; 32]> {
        ALWAYS_THE_SAME
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(vec![])
    }
}

impl About for AddPart {
    fn subjects(&self) -> Subjects {
        let part = Note::of("part", &[&self.multipart.0, &self.part.number.to_be_bytes()]);
        let source = self.copy_of.as_ref().map(|it| Note::of_name(&it.bucket, &it.key));
        Subjects::new(vec![part], [part].into_iter().chain(source).collect())
    }

    fn size(&self) -> Option<u64> {
        self.copy_of.is_none().then_some(self.part.size)
    }

    fn value(&self) -> Option<[u8; 32]> {
        let Part { md5, checksum, .. } = &self.part;
        Some(hash_of(&[&md5.unwrap_or_default()], checksum.as_ref(), &Attributes::default()))
    }

    fn content(&self) -> Option<Vec<u8>> {
        self.part.md5.map(Vec::from)
    }
}

fn as_typed(command: &impl Audited) -> Vec<u8> {
    command.command().map(|(_, text)| text.into()).unwrap_or_default()
}

impl About for ChangeRetention {
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &["retention"])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for ChangeSetting {
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &[self.setting.name()])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for FinishUpgrade {
    fn subjects(&self) -> Subjects {
        Subjects::named("upgrade", &[&self.version.to_string()])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for Retire {
    fn subjects(&self) -> Subjects {
        Subjects::named("retirement", &self.names)
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for Maintain {
    fn subjects(&self) -> Subjects {
        Subjects::named("maintenance", &self.names)
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for GrantToken {
    fn subjects(&self) -> Subjects {
        Subjects::named("token", &[&self.grant.name])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some([&self.token.0[..], &as_typed(self)].concat())
    }
}

impl About for RevokeToken {
    fn subjects(&self) -> Subjects {
        Subjects::named("token", &[&self.0])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for crate::links::RevokeLink {
    fn subjects(&self) -> Subjects {
        Subjects::named("link", &[&self.link.to_string()])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for crate::mirrored::MirrorAccess {
    /// One that comes late can't undo a revocation, but could take back a right that has been given since.
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &["mirrored access"])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for EditToken {
    fn subjects(&self) -> Subjects {
        Subjects::named("token", &[&self.name])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for SetGroup {
    fn subjects(&self) -> Subjects {
        Subjects::named("group", &[&self.name])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for SetQuota {
    fn subjects(&self) -> Subjects {
        Subjects::named("quota", &[&self.account.to_string()])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for SetIssuer {
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &["issuer"])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for SignIn {
    /// Their proofs' own dates order them too.
    fn subjects(&self) -> Subjects {
        Subjects::named("person", &[&self.subject])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}

impl About for StartFsck {
    fn subjects(&self) -> Subjects {
        Subjects::new(vec![], vec![Note::of("cancelled an fsck", &[])])
    }

    fn content(&self) -> Option<Vec<u8>> {
        let FsckScope::Blobs(ids) = &self.scope else { return Some(as_typed(self)) };
        Some(ids.iter().flat_map(|id| id.0).collect())
    }
}

impl About for CancelFsck {
    /// A job's number is never given again.
    fn subjects(&self) -> Subjects {
        Subjects::new(vec![Note::of("cancelled an fsck", &[])], vec![])
    }

    fn content(&self) -> Option<Vec<u8>> {
        Some(as_typed(self))
    }
}
