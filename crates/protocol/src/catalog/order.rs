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
    CommitNumber, ContentId, IdempotencyKey, MultipartId, Purpose, TokenHash, VersionId,
    credentials::Credentials, events::RequestSource,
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

/// The same for a try that has an ID. The ledger notes when its call began, for its retries. From version 14.
#[derive(Debug, Serialize, Deserialize)]
pub struct StartTry {
    pub name: Name,
    /// That of a put's body. A copy has none.
    pub size: Option<u64>,
    pub token: Option<TokenHash>,
    pub attempt: Attempt,
    pub signed: Option<SystemTime>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct StartedTry {
    pub stamp: Stamp,
    pub has_bucket: bool,
    /// If an earlier try of its call has been started, and has not taken effect.
    pub first: Option<FirstTry>,
}

/// When a call's first try was started.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct FirstTry {
    pub began_in: CommitNumber,
    /// By the ledger's clock.
    pub came_by: Duration,
}

/// Says that a client may give this ID to several calls. From version 14.
#[derive(Debug, Serialize, Deserialize)]
pub struct DoubtId {
    pub token: Option<TokenHash>,
    pub attempt: Attempt,
}

crate::call::calls! {
    200: StartPut => (Stamp, bool), Control;
    150: StartTry => StartedTry, Control;
    151: DoubtId => (), Control;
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
    /// For `Shardtide-Began`, if an upload is about to begin or to be resumed.
    #[serde(default)]
    pub began: u64,
    /// For that upload's `modified`. A file that is edited on the way is then newer than its object.
    #[serde(default)]
    pub date: Option<crate::fixity::Date>,
}

impl Since {
    pub const BEGAN_HEADER: &str = "shardtide-began";
    /// For the `since` that came with `began`. It orders uploads that had no commit between them.
    pub const BEGAN_AT_HEADER: &str = "shardtide-began-at";
    pub const HEADER: &str = "shardtide-since";
}

/// Who asks for an edit, and when they did.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Requester {
    /// It must still stand when the edit is applied.
    pub token: Option<TokenHash>,
    pub order: Option<Order>,
    /// For the record of events, and for the token's networks.
    pub request: Option<RequestSource>,
    /// They must still stand too. An older program drops them, and then only the gateway checks them.
    #[serde(default)]
    pub credentials: Credentials,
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
    /// By a vote of the cluster's clocks, since the coordinator's own may be wrong.
    pub date: Option<SystemTime>,
    /// The earliest that it may be.
    #[serde(default)]
    pub earliest_date: Option<SystemTime>,
    /// By so much that no lock can be dated.
    #[serde(default)]
    pub clocks_disagree: bool,
    /// `None` if its gateway may have stood still since.
    #[serde(default)]
    pub came: Option<Came>,
    /// Its client took over a second to send it, counted from the first try that is known.
    #[serde(default)]
    pub was_slow: bool,
    /// Its client has given `since`, and so wants no change at all after a later edit.
    #[serde(default)]
    pub is_since_given: bool,
    /// See [`Ending::must_be_last`].
    #[serde(default)]
    pub must_be_last: bool,
}

/// When a request reached its gateway, by the ledger's clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Came {
    /// Its first byte came no later.
    pub by: Duration,
    /// Its last byte came no earlier.
    pub after: Duration,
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
    /// How old it was when it came, by the latest that the date may be.
    #[serde(default)]
    pub age: Duration,
    /// When it came, by most machines' clocks, which are the same for every gateway.
    #[serde(default)]
    pub came: Option<SystemTime>,
}

impl Signed {
    /// A date is in whole seconds, and requests that are sent together may pass each other.
    pub const LATE_AFTER: Duration = Duration::from_secs(2);

    /// The refusal of an old signature is answered so much later, so that its retry has another date.
    pub const REFUSAL_TAKES: Duration = Duration::from_secs(1);

    /// How old it was when it came, by most machines' clocks.
    pub fn lag(&self) -> Duration {
        self.came.map_or(self.age, |it| it.duration_since(self.date).unwrap_or_default())
    }
}

impl Order {
    pub const MOST_LEEWAY: Duration = Duration::from_millis(3200);

    /// A file that is saved again within this time has the same date, so no tool knows which is newer.
    pub const SLOW_AFTER: Duration = Duration::from_secs(1);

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
            earliest_date: None,
            clocks_disagree: false,
            came: None,
            was_slow: false,
            is_since_given: false,
            must_be_last: false,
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

/// Enough of [`Note::of_call`] to tell the calls of a week apart.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CallId(pub [u8; 16]);

impl From<Note> for CallId {
    fn from(note: Note) -> CallId {
        CallId(*note.0.first_chunk().expect("it has 32 bytes"))
    }
}

/// Names something that the ledger remembers for a while.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note(pub [u8; 32]);

/// An edit's kind as it is hashed into notes. They are stored, so a kind that fits one byte has one.
fn noted(kind: u16) -> Vec<u8> {
    u8::try_from(kind).map_or_else(|_| kind.to_be_bytes().into(), |byte| vec![byte])
}

impl Note {
    pub(super) fn of(kind: &str, fields: &[&[u8]]) -> Note {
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

    /// That a try of this call has written the name, whatever its bytes were.
    pub fn of_written_by(attempt: Attempt, token: Option<TokenHash>, name: &Name) -> Note {
        Note::of("written by", &[&attempt.call, &Note::of_refused(token, name).0])
    }

    /// When this call began to write so many bytes to the name.
    pub fn of_first_try(start: &StartTry) -> Note {
        let written = Note::of_written_by(start.attempt, start.token, &start.name);
        Note::of("first try", &[&written.0, &start.size.unwrap_or(u64::MAX).to_be_bytes()])
    }

    /// That this ID may be several calls'.
    pub fn of_reused_id(attempt: Attempt, token: Option<TokenHash>) -> Note {
        Note::of("reused ID", &[&attempt.call, &token.map_or([0; 32], |token| token.0)])
    }

    /// The last of these like requests to be refused for its old signature. A client may group its keys anew
    /// for each try, so all of a token's batches share one.
    pub fn of_old_signature(token: Option<TokenHash>, alike: &[Likeness]) -> Note {
        let like = if let [only] = alike { &only.note.0[..] } else { &[] };
        Note::of("old signature", &[&token.map_or([0; 32], |token| token.0), like])
    }

    /// The last try of this call to write the name that has been refused, whatever its bytes were.
    pub fn of_refused_to(attempt: Attempt, token: Option<TokenHash>, name: &Name) -> Note {
        Note::of("refused to", &[&attempt.call, &Note::of_refused(token, name).0])
    }

    /// When a write of the name by this token was last refused.
    pub fn of_refused(token: Option<TokenHash>, name: &Name) -> Note {
        let token = token.map_or([0; 32], |token| token.0);
        Note::of("refused", &[&token, name.bucket.as_bytes(), name.key.as_bytes()])
    }

    /// When a writer was last told that the key has an object. A tool takes its file for saved then.
    pub fn of_found(bucket: &str, key: &str) -> Note {
        Note::of_part("found", bucket, key)
    }

    /// When one version was last changed, confirmed or asked to be removed.
    pub fn of_version(bucket: &str, key: &str, id: VersionId) -> Note {
        Note::of("version", &[bucket.as_bytes(), key.as_bytes(), &id.0])
    }

    /// That a client may have taken an upload over, for a file that is newer than its beginning.
    pub fn of_resumed(upload: MultipartId) -> Note {
        Note::of("resumed", &[&upload.0])
    }

    /// When an upload last got a part.
    pub fn of_last_part(upload: MultipartId) -> Note {
        Note::of("last part", &[&upload.0])
    }

    pub fn of_name(bucket: &str, key: &str) -> Note {
        Note::of("name", &[bucket.as_bytes(), key.as_bytes()])
    }

    /// Something that any of a key's versions has, such as its tags.
    pub(super) fn of_part(part: &str, bucket: &str, key: &str) -> Note {
        Note::of(part, &[bucket.as_bytes(), key.as_bytes()])
    }

    /// With no holder, of any.
    pub(super) fn of_hold(kind: &str, blob: ContentId, holder: Option<&str>) -> Note {
        Note::of(kind, &Vec::from_iter([&blob.0[..]].into_iter().chain(holder.map(str::as_bytes))))
    }
}

/// A thing whose state an edit's answer tells of, whether or not it changes it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Subject {
    /// Whether it exists.
    Bucket {
        name: String,
    },
    Key {
        name: Name,
    },
}

impl Subject {
    pub fn key(bucket: &str, key: &str) -> Subject {
        Subject::Key { name: Name { bucket: bucket.into(), key: key.into() } }
    }
}

/// What an edit is about. Each note has the time of the last edit of one thing.
///
/// Other notes are stored under hashes of the first two lists. So nothing may be added to those of an
/// existing edit, or its retry would take effect again during an upgrade.
#[derive(Default)]
pub struct Subjects {
    pub edited: Vec<Note>,
    /// The edit would undo any of these that came after it.
    pub undone: Vec<Note>,
    /// With the first of a pair it would undo the second too.
    pub implied: Vec<(Note, Note)>,
    /// Versions that it removes by ID. They are both edited and undone.
    pub removed: Vec<Note>,
    /// These may be noted without a pause, so they stop only an edit that has been held up.
    pub polled: Vec<Note>,
    /// Each gets an outcome in the record of edits, if only that it is [unchanged](crate::edits::Outcome::Unchanged).
    pub told_of: Vec<Subject>,
}

impl Subjects {
    pub(super) const TAGS: &str = "tags";
    pub(super) const RETENTION: &str = "retention";
    pub(super) const LEGAL_HOLD: &str = "legal hold";

    pub(super) fn new(edited: Vec<Note>, undone: Vec<Note>) -> Subjects {
        Subjects { edited, undone, ..Subjects::default() }
    }

    pub(super) fn all(notes: impl IntoIterator<Item = Note>) -> Subjects {
        let edited = Vec::from_iter(notes);
        Subjects::new(edited.clone(), edited)
    }

    pub(super) fn bucket(name: &str) -> Subjects {
        let told_of = vec![Subject::Bucket { name: name.into() }];
        Subjects { told_of, ..Subjects::named("bucket", &[name]) }
    }

    pub(super) fn telling_of(self, name: &Name) -> Subjects {
        Subjects { told_of: vec![Subject::Key { name: name.clone() }], ..self }
    }

    /// To replace or remove a key's object undoes its name, tags, retention and legal hold.
    pub(super) fn replace(&mut self, bucket: &str, key: &str) {
        let name = Note::of_name(bucket, key);
        self.edited.push(name);
        self.undone.push(name);
        let parts = [Self::TAGS, Self::RETENTION, Self::LEGAL_HOLD];
        self.implied.extend(parts.map(|part| (name, Note::of_part(part, bucket, key))));
        self.polled.push(Note::of_found(bucket, key));
        self.told_of.push(Subject::key(bucket, key));
    }

    /// It undoes no edit of the key's other versions, so they can be removed in parallel.
    pub(super) fn remove(&mut self, bucket: &str, key: &str, id: VersionId) {
        self.edited.push(Note::of_name(bucket, key));
        self.removed.push(Note::of_version(bucket, key, id));
        self.polled.push(Note::of_found(bucket, key));
        self.told_of.push(Subject::key(bucket, key));
    }

    pub fn all_edited(&self) -> Vec<Note> {
        [&self.edited[..], &self.removed].concat()
    }

    pub fn all_undone(&self) -> Vec<Note> {
        let implied = Vec::from_iter(self.implied.iter().map(|it| it.1));
        [&self.undone[..], &implied, &self.removed].concat()
    }

    pub(super) fn named(kind: &str, names: &[impl AsRef<str>]) -> Subjects {
        Subjects::all(names.iter().map(|name| Note::of(kind, &[name.as_ref().as_bytes()])))
    }
}

/// What ties a request to its retries, whatever their IDs, for one of the things that it overwrites.
/// A client may group its keys anew for each try.
pub struct Likeness {
    pub note: Note,
    pub thing: Note,
    /// That thing, what it is copied from, and what goes with it.
    pub subjects: Vec<Note>,
}

impl Likeness {
    pub fn all_of<E: Edit>(token: Option<TokenHash>, edit: &E) -> Vec<Likeness> {
        let Subjects { edited, undone, implied, removed, .. } = edit.subjects();
        let (overwritten, sources): (Vec<Note>, _) =
            undone.iter().partition(|it| edited.contains(it));
        let token = token.map_or([0; 32], |token| token.0);
        let kind = noted(if edit.write().is_some() { CommitBlob::KIND } else { E::KIND });
        let of = |thing, sources: &[Note], measure: &[u8]| {
            let mut subjects = [&[thing], sources].concat();
            let names = Vec::from_iter(subjects.iter().flat_map(|note| note.0));
            subjects.extend(implied.iter().filter(|it| it.0 == thing).map(|it| it.1));
            let note = Note::of("likeness", &[&token, &kind, &names, measure]);
            Likeness { note, thing, subjects }
        };
        let size = edit.size().map_or(vec![], |size| size.to_be_bytes().into());
        let mut all = Vec::from_iter(overwritten.iter().map(|&it| of(it, &sources, &size)));
        // A completion may be refused before its size is known.
        if let Some(upload) = edit.upload() {
            all.extend(overwritten.iter().map(|&it| of(it, &[], &upload.0)));
        }
        all.extend(removed.iter().map(|&it| of(it, &[], &[])));
        all
    }
}
