//! Keeping an edit from passing a later one (rule 9).
//!
//! A request may be held up anywhere, until its client has tried again and gone on to other edits.
//! So each edit says since when it has been on its way, and the ledger refuses it if what it is
//! about has been edited since. The tries of one call that have an ID take effect only once.

use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::*;
use crate::{
    CommitNumber, ContentId, IdempotencyKey, MultipartId, Purpose, TokenHash,
    events::RequestSource,
    fsck::{CancelFsck, StartFsck},
    to_coordinator::{ChangeSetting, GrantToken, Maintain, Retire, RevokeToken},
    upgrade::FinishUpgrade,
};

/// Asks for a [`Stamp`].
#[derive(Debug, Serialize, Deserialize)]
pub struct GetStamp {
    /// It takes a transaction, so that no edit that has been answered is later than the stamp.
    pub is_exact: bool,
}

impl crate::Call for GetStamp {
    const KIND: u16 = 99;
    const PURPOSE: Purpose = Purpose::Control;
    type Reply = Stamp;
}

/// An exact stamp, and whether this bucket exists. A put needs both, and they share a transaction.
#[derive(Debug, Serialize, Deserialize)]
pub struct StartPut {
    pub bucket: String,
}

crate::call::calls! {
    200: StartPut => (Stamp, bool), Control;
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Stamp {
    /// The ledger forgets keys, so each says when it was issued, by the ledger's own clock, and after
    /// which rebuild. That tells a copy that comes too late from a new edit.
    pub key: IdempotencyKey,
    /// The coordinator's wall clock.
    pub date: SystemTime,
    /// How long ago the coordinator read that time. It may have been cut off from the ledger since.
    #[serde(default)]
    pub age: Duration,
    /// The ledger's time after the last stall that the coordinator has seen, or may have missed.
    pub resumed: Duration,
    /// The last that the coordinator had seen.
    pub commit_number: CommitNumber,
}

impl Stamp {
    /// A ledger whose clock has lost this much, or has not moved for this long, has stalled.
    pub const STALL: Duration = Duration::from_secs(1);
}

/// The ledger's time, for a client to send with its next edit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Since {
    pub since: IdempotencyKey,
}

impl Since {
    pub const HEADER: &str = "shardtide-since";
}

/// Who asks for an edit, and when they did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Requester {
    /// It must still stand when the edit is applied.
    pub token: Option<TokenHash>,
    pub order: Option<Order>,
    /// For the record of events.
    pub request: Option<RequestSource>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Order {
    /// A key that was issued while the client was still waiting for this edit.
    pub since: IdempotencyKey,
    /// Edits up to this much later may be passed, so that no writer of a busy name starves.
    pub leeway: Duration,
    /// Since this time of the ledger's, and until after the request came, its clock has kept within
    /// [`Stamp::STALL`] of the sender's, and the nodes' dates have shown no pause of that. Only a leeway
    /// that begins later passes this edit. Without such a time, none does.
    pub steady_since: Option<Duration>,
    pub attempt: Option<Attempt>,
    #[serde(default)]
    pub signed: Option<Signed>,
    /// How long its gateway has had it, or zero if that has stood still meanwhile.
    pub worked_for: Duration,
    /// By the middle one of the cluster's clocks, since the coordinator's own may be wrong.
    pub date: Option<SystemTime>,
}

/// When an S3 client signed its request, by its own clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Signed {
    pub date: SystemTime,
    /// How long the request has been at its gateway.
    #[serde(default)]
    pub taken: Duration,
    /// A hash of the signature, which some clients send again with each try.
    #[serde(default)]
    pub signature: Option<[u8; 32]>,
    /// How old it was when it came, by the middle one of the cluster's clocks or by the nodes', if that is more.
    #[serde(default)]
    pub age: Duration,
    /// When it came, by the nodes' clocks, which are the same for every gateway.
    #[serde(default)]
    pub came: Option<SystemTime>,
}

impl Order {
    pub const MOST_LEEWAY: Duration = Duration::from_millis(3200);

    /// For a key that has just been issued.
    pub fn since(since: IdempotencyKey) -> Order {
        Order {
            since,
            leeway: Duration::ZERO,
            steady_since: None,
            attempt: None,
            signed: None,
            worked_for: Duration::ZERO,
            date: None,
        }
    }
}

/// One try of a call that its client repeats by itself, as AWS's SDKs do.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attempt {
    /// The client chooses it, so it counts only with the token and the edit: see [`Note::of_call`].
    pub call: [u8; 32],
    /// From 1, and rising with each try. Zero if the client doesn't count them.
    pub number: u32,
    /// Drawn by the gateway, which may bring one request to the ledger several times.
    pub request: u64,
}

/// Names something that the ledger remembers for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note(pub [u8; 32]);

/// An edit's kind as it is hashed into notes. They are stored, so a kind that fits one byte has one.
fn noted(kind: u16) -> Vec<u8> {
    u8::try_from(kind).map_or_else(|_| kind.to_be_bytes().into(), |byte| vec![byte])
}

impl Note {
    fn of(kind: &str, fields: &[&[u8]]) -> Note {
        let mut hasher = blake3::Hasher::new();
        for field in [kind.as_bytes()].iter().chain(fields) {
            hasher.update(&(field.len() as u64).to_be_bytes()).update(field);
        }
        Note(hasher.finalize().into())
    }

    /// What has come of a call's tries.
    pub fn of_call<E: Edit>(attempt: Attempt, token: Option<TokenHash>, edit: &E) -> Option<Note> {
        let (content, token) = (edit.content()?, token.map_or([0; 32], |token| token.0));
        let subjects = Vec::from_iter(edit.subjects().edited.iter().flat_map(|note| note.0));
        Some(Note::of("call", &[&attempt.call, &token, &noted(E::KIND), &subjects, &content]))
    }

    /// When a rebuild ended, by the ledger's clock. It has forgotten all other notes.
    pub fn of_rebuild() -> Note {
        Note::of("rebuild", &[])
    }

    /// The last value of a name that has been deleted.
    pub fn of_deleted(name: &Name) -> Note {
        Note::of("deleted", &[name.bucket.as_bytes(), name.key.as_bytes()])
    }

    /// The object that an upload in parts has made.
    pub fn of_completed(upload: MultipartId, name: &Name) -> Note {
        Note::of("completed", &[&upload.0, name.bucket.as_bytes(), name.key.as_bytes()])
    }

    fn of_name(bucket: &str, key: &str) -> Note {
        Note::of("name", &[bucket.as_bytes(), key.as_bytes()])
    }

    /// Something that any of a key's versions has, such as its tags.
    fn of_part(part: &str, bucket: &str, key: &str) -> Note {
        Note::of(part, &[bucket.as_bytes(), key.as_bytes()])
    }

    /// With no holder, of any.
    fn of_hold(kind: &str, blob: ContentId, holder: Option<&str>) -> Note {
        Note::of(kind, &Vec::from_iter([&blob.0[..]].into_iter().chain(holder.map(str::as_bytes))))
    }
}

/// What an edit is about. Each note has the time of the last edit of one thing.
#[derive(Default)]
pub struct Subjects {
    pub edited: Vec<Note>,
    /// The edit would undo any of these that came after it.
    pub undone: Vec<Note>,
}

impl Subjects {
    fn all(notes: impl IntoIterator<Item = Note>) -> Subjects {
        let edited = Vec::from_iter(notes);
        Subjects { undone: edited.clone(), edited }
    }

    fn named(kind: &str, names: &[impl AsRef<str>]) -> Subjects {
        Subjects::all(names.iter().map(|name| Note::of(kind, &[name.as_ref().as_bytes()])))
    }
}

/// What ties a request to its retries, whatever their IDs, for one of the things that it overwrites.
/// A client may group its keys anew for each try.
pub struct Likeness {
    pub note: Note,
    /// That thing, and what it is copied from.
    pub subjects: Vec<Note>,
}

impl Likeness {
    pub fn all_of<E: Edit>(token: Option<TokenHash>, edit: &E) -> Vec<Likeness> {
        let Subjects { edited, undone } = edit.subjects();
        let (overwritten, sources): (Vec<_>, _) = undone.iter().partition(|it| edited.contains(it));
        let (token, size) = (token.map_or([0; 32], |token| token.0), edit.size());
        let size = size.map_or(vec![], |size| size.to_be_bytes().into());
        let of = |thing| {
            let subjects = [&[thing], &sources[..]].concat();
            let names = Vec::from_iter(subjects.iter().flat_map(|note: &Note| note.0));
            Likeness {
                note: Note::of("likeness", &[&token, &noted(E::KIND), &names, &size]),
                subjects,
            }
        };
        overwritten.into_iter().map(of).collect()
    }
}

/// Every edit has to say what it is about, so that none goes round the rule.
pub trait About {
    fn subjects(&self) -> Subjects;

    /// What else the tries of one call have in common, if a later one can be given the outcome of an
    /// earlier.
    fn content(&self) -> Option<Vec<u8>> {
        None
    }

    /// That of an object or a part that is sent. A client that encrypts may give each try other bytes and
    /// metadata, but not more of them.
    fn size(&self) -> Option<u64> {
        None
    }

    /// A hash of all that it gives its subjects. With none, no other request passes for the same.
    fn value(&self) -> Option<[u8; 32]> {
        None
    }

    /// Whether its gateway can rightly work on it for longer than notes are kept. Only one of its
    /// tries can take effect.
    fn may_take_hours(&self) -> bool {
        false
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
                let note = |name: &Name| Note::of_name(&name.bucket, &name.key);
                // A copy's retry may have been refused for what its source was then.
                let undone = [&it.name].into_iter().chain(&it.copy_of).map(note).collect();
                Subjects { edited: vec![note(&it.name)], undone }
            }
            // One hold doesn't undo another, so uploads of the same bytes never refuse each other.
            Reference::Hold(holder) => {
                let both =
                    |kind| [Some(&**holder), None].map(|it| Note::of_hold(kind, self.id, it));
                Subjects { edited: both("held").into(), undone: both("dropped").into() }
            }
        }
    }

    /// A completion that is repeated is known by its upload.
    fn content(&self) -> Option<Vec<u8>> {
        match &self.reference {
            _ if self.may_take_hours() => None,
            // A copy's source may have another value by its next try.
            _ if self.source.is_none() => Some(vec![]),
            Reference::Name(it) => Some(hash_of(&[&self.id.0], None, &it.attributes).into()),
            Reference::Hold(_) => Some(vec![]),
        }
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

    fn may_take_hours(&self) -> bool {
        self.source.as_ref().is_some_and(|source| source.multipart.is_some())
    }
}

impl About for DropHolds {
    fn subjects(&self) -> Subjects {
        let note = |kind| vec![Note::of_hold(kind, self.0, self.1.as_deref())];
        Subjects { edited: note("dropped"), undone: note("held") }
    }
}

impl About for DeleteObjects {
    /// No later edit brings a version's ID back, so to delete one undoes nothing.
    fn subjects(&self) -> Subjects {
        // A longer list is refused.
        let keys = self.keys.iter().take(DeleteObjects::MOST_KEYS);
        let note = |it: &KeyToDelete| Note::of_name(&self.bucket, &it.key);
        let by_name = keys.clone().filter(|it| !matches!(it.version, Some(VersionName::Id(_))));
        // But a bypass would pass a lock that was set since.
        let bypassing = keys.clone().filter(|it| self.bypass_governance && it.version.is_some());
        let locks = bypassing.map(|it| Note::of_part("retention", &self.bucket, &it.key));
        Subjects {
            edited: keys.map(note).collect(),
            undone: by_name.map(note).chain(locks).collect(),
        }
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
            VersionChange::Tags(_) => "tags",
            VersionChange::Retention { .. } => "retention",
            VersionChange::LegalHold(_) => "legal hold",
        };
        let mut subjects = Subjects::all([Note::of_part(part, bucket, key)]);
        if !matches!(self.version, Some(VersionName::Id(_))) {
            subjects.undone.push(Note::of_name(bucket, key));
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
}

impl About for CreateLockedBucket {
    fn subjects(&self) -> Subjects {
        Subjects::named("bucket", &[&self.0.name])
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
        let bucket = Subjects::named("bucket", &[&self.bucket]);
        if self.versions.is_empty() {
            return bucket;
        }
        let keys = self.versions.iter().take(DeleteObjects::MOST_KEYS);
        let names = Subjects::all(keys.map(|it| Note::of_name(&self.bucket, &it.key)));
        Subjects { undone: [names.undone, bucket.undone].concat(), ..names }
    }
}

impl About for CreateBucket {
    fn subjects(&self) -> Subjects {
        Subjects::named("bucket", &[&self.0.name])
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
        Subjects::named("bucket", &[&self.0])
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
        Subjects { edited: vec![Note::of("upload", &[&self.0.id.0])], undone: vec![] }
    }
}

impl About for AbortMultipart {
    fn subjects(&self) -> Subjects {
        Subjects::all([Note::of("upload", &[&self.0.0])])
    }

    fn value(&self) -> Option<[u8; 32]> {
        ALWAYS_THE_SAME
    }
}

impl About for AddPart {
    fn subjects(&self) -> Subjects {
        let part = Note::of("part", &[&self.multipart.0, &self.part.number.to_be_bytes()]);
        let source = self.copy_of.as_ref().map(|it| Note::of_name(&it.bucket, &it.key));
        Subjects { edited: vec![part], undone: [part].into_iter().chain(source).collect() }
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

impl About for ChangeRetention {
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &["retention"])
    }
}

impl About for ChangeSetting {
    fn subjects(&self) -> Subjects {
        Subjects::named("setting", &[self.setting.name()])
    }
}

impl About for FinishUpgrade {
    fn subjects(&self) -> Subjects {
        Subjects::named("upgrade", &[&self.version.to_string()])
    }
}

impl About for Retire {
    fn subjects(&self) -> Subjects {
        Subjects::named("retirement", &self.names)
    }
}

impl About for Maintain {
    fn subjects(&self) -> Subjects {
        Subjects::named("maintenance", &self.names)
    }
}

impl About for GrantToken {
    fn subjects(&self) -> Subjects {
        Subjects::named("token", &[&self.grant.name])
    }
}

impl About for RevokeToken {
    fn subjects(&self) -> Subjects {
        Subjects::named("token", &[&self.0])
    }
}

impl About for StartFsck {
    fn subjects(&self) -> Subjects {
        Subjects { edited: vec![], undone: vec![Note::of("cancelled an fsck", &[])] }
    }
}

impl About for CancelFsck {
    /// A job's number is never given again.
    fn subjects(&self) -> Subjects {
        Subjects { edited: vec![Note::of("cancelled an fsck", &[])], undone: vec![] }
    }
}
