//! The calls with which gateways read and edit the catalog.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize, de::DeserializeOwned};
use utoipa::ToSchema;

use super::{
    About, EditClass, EditClass::*, Permitted, QuestionClass, Refusals, Requester, Shown,
    records::*, versioning::*, versions::*,
};
use crate::{
    Call, Certificate, CommitNumber, ContentId, History, IdempotencyKey, Moment, MultipartId,
    Purpose, Scope, StripeId, TokenHash, UploadId,
    call::calls,
    events::{Audited, ListEvents},
    fixity::{GetFixity, ListFixity},
    fleet::Setting,
    fsck::{CancelFsck, StartFsck},
    to_coordinator::{
        Certify, ChangeSetting, GrantToken, Maintain, Retire, RetryReason, RevokeToken,
    },
};

/// An error that the ledger decided on, so it is as certain as a success (rule 5).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum CatalogError {
    #[error("no such blob has been certified")]
    NoSuchBlob,
    #[error("the blob has been deleted; uploading it again revives it")]
    Deleted,
    #[error("there is no such bucket")]
    NoSuchBucket,
    #[error("the bucket has no such key")]
    NoSuchKey,
    #[error("there is no such upload: it has been completed or aborted, or has expired")]
    NoSuchUpload,
    #[error("a part is missing, or has been replaced or lost")]
    NoSuchPart,
    #[error("the bucket exists")]
    BucketExists,
    #[error("the bucket is not empty")]
    BucketNotEmpty,
    #[error("there are as many buckets as there may be")]
    TooManyBuckets,
    #[error("the object is not as the request's condition says")]
    Unexpected,
    #[error("the last stripe has to be acknowledged again")]
    Retry(RetryReason),
    #[error("the blob's stripes have to be examined")]
    Doubt,
    #[error("there is no such fsck, or it is too old to be remembered")]
    NoSuchJob,
    #[error("the gateway was silent for so long that the upload expired")]
    Expired,
    #[error("the token has been revoked, or has expired")]
    Revoked,
    #[error(
        "the request was held up or is a retry, or its client's clock is behind another's that has its token, and it might have undone a later edit; this try has changed nothing"
    )]
    Overtaken,
    #[error(
        "the key has other bytes from an upload that began later, so this one was not completed; abort it, and upload again if it is to replace them"
    )]
    Superseded,
    #[error("the token's role or scope does not allow that")]
    Forbidden,
    #[error("the key has an object, and a token with the role add can't overwrite it")]
    MayNotOverwrite,
    #[error("the key has no such version")]
    NoSuchVersion,
    #[error("that version of the key is a delete marker")]
    DeleteMarker(DeleteMarker),
    #[error("the version is protected by Object Lock")]
    Locked,
    #[error("the bucket does not have Object Lock")]
    NoObjectLock,
    #[error("a bucket with Object Lock must have versioning enabled")]
    LockNeedsVersioning,
    #[error("only an admin can delete a bucket that has versioning")]
    BucketIsVersioned,
    #[error("the copy's source was replaced meanwhile")]
    SourceChanged,
    #[error(
        "the token can lock for compliance only as long as the bucket's default does, or as `token create --longest-lock` has allowed it"
    )]
    MayNotLock,
    #[error(
        "a deleted bucket of that name has Object Lock, so until its grace is over only an admin can make another; `shardtide undelete` brings it back"
    )]
    DeletedBucketHasLock,
    /// From version 13.
    #[error("{0}")]
    OverQuota(crate::usage::Excess),
    /// Only a gateway gives this and the next two.
    #[error("the token can't be used from this address")]
    WrongNetwork,
    #[error("the token may sign no links or forms")]
    NoLinks,
    #[error("the link has been revoked")]
    LinkRevoked,
}

impl CatalogError {
    /// Whether it denies something that a ledger which has gone back may have lost (rule 6). A
    /// condition that fails denies the version that it names.
    pub fn is_absence(self) -> bool {
        use CatalogError::*;
        match self {
            NoSuchBlob | Deleted | NoSuchBucket | NoSuchKey | NoSuchUpload | Unexpected
            | NoSuchVersion | DeleteMarker(_) | NoObjectLock => true,
            NoSuchPart | BucketExists | BucketNotEmpty | TooManyBuckets | Retry(_) | Doubt
            | NoSuchJob | Expired | Revoked | Overtaken | Superseded | Forbidden
            | MayNotOverwrite | Locked | LockNeedsVersioning | BucketIsVersioned | MayNotLock
            | DeletedBucketHasLock | OverQuota(_) | SourceChanged | WrongNetwork | NoLinks
            | LinkRevoked => false,
        }
    }
}

pub type Answer<T> = Result<T, CatalogError>;

/// A change to the catalog, or an operator's command. It travels only inside an [`Idempotent`].
pub trait Edit:
    About + Audited + Permitted + Clone + Serialize + DeserializeOwned + Send + Sync + 'static
{
    const KIND: u16;
    type Outcome: Refusals + Serialize + DeserializeOwned + Send + Sync + 'static;

    fn class(&self) -> EditClass;
}

/// An idempotent edit: its retries get the first attempt's answer. Carried out again, a put or a
/// delete might undo a later write, or fail the condition that it had itself made false.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Idempotent<E>(pub IdempotencyKey, pub E, pub Option<Requester>);

impl<E: Edit> Idempotent<E> {
    pub fn requester(&self) -> Requester {
        self.2.unwrap_or_default()
    }

    /// For tests: only a ledger in its first hour takes it. Others need a stamp's key.
    pub fn new(edit: E) -> Idempotent<E> {
        Idempotent::by(None, edit)
    }

    /// For tests too.
    pub fn by(token: Option<TokenHash>, edit: E) -> Idempotent<E> {
        let key = IdempotencyKey::issue(Duration::ZERO, &History::default());
        Idempotent(key, edit, Some(Requester { token, ..Requester::default() }))
    }
}

/// Asks why no upload may be confirmed on the ledger as it is set up, if that is so.
#[derive(Debug, Serialize, Deserialize)]
pub struct CheckDurable {}

impl IdempotencyKey {
    pub fn issue(now: Duration, history: &History) -> IdempotencyKey {
        IdempotencyKey::draw(now, &history.rebuild_tag())
    }

    /// Another key of the same history, with this time.
    pub fn reissue(self, time: Duration) -> IdempotencyKey {
        IdempotencyKey::draw(time, &self.0[14..])
    }

    fn draw(time: Duration, rebuild_tag: &[u8]) -> IdempotencyKey {
        let mut key: [u8; 16] = rand::random();
        key[..4].copy_from_slice(&(time.as_secs() as u32).to_be_bytes());
        key[4..6].copy_from_slice(&(time.subsec_millis() as u16).to_be_bytes());
        key[14..].copy_from_slice(rebuild_tag);
        IdempotencyKey(key)
    }

    pub fn is_from(self, history: &History) -> bool {
        self.0.ends_with(&history.rebuild_tag())
    }

    /// Whether no rebuild lies between the two.
    pub fn has_history_of(self, other: IdempotencyKey) -> bool {
        self.0[14..] == other.0[14..]
    }

    pub fn issued(self) -> Duration {
        let [a, b, c, d, e, f, ..] = self.0;
        // An earlier version's has any number there.
        let millis = u16::from_be_bytes([e, f]) % 1000;
        Duration::from_secs(u32::from_be_bytes([a, b, c, d]).into())
            + Duration::from_millis(millis.into())
    }
}

impl<E: Edit> Call for Idempotent<E> {
    const KIND: u16 = E::KIND;
    const PURPOSE: Purpose = Purpose::Control;
    type Reply = Answer<E::Outcome>;
}

/// Declares edits, one a line: `kind: Edit => Outcome, |edit| class;`.
macro_rules! edits {
    ($($kind:literal: $edit:ty => $outcome:ty, |$it:pat_param| $class:expr;)*) => {$(
        impl Edit for $edit {
            const KIND: u16 = $crate::call::plain($kind);
            type Outcome = $outcome;

            fn class(&self) -> EditClass {
                let $it = self;
                $class
            }
        }

        #[cfg(test)]
        const _: &str = <$edit as super::order_tests::HasRow>::ROW;
    )*};
}

edits! {
    60: CommitBlob => CommittedBlob, |it| match &it.reference {
        Reference::Hold(_) => Adds,
        Reference::Name(naming) => EditClass::of_names([&naming.expect]),
    };
    61: DropHolds => BlobReferences, |_| Destroys;
    62: ChangeRetention => Retention, |_| Sets;
    63: CreateBucket => Moment, |_| Sets;
    64: DeleteBucket => (), |_| Denies;
    66: BeginMultipart => (), |_| Unrecorded;
    67: AddPart => (), |_| Unrecorded;
    68: AbortMultipart => (), |_| Unrecorded;
    70: Retire => (), |_| Unrecorded;
    71: Maintain => (), |_| Unrecorded;
    // The others must work in an outage. This one guards against a ledger that has gone back.
    72: ChangeSetting => (), |it| match it.setting {
        Setting::DeleteAfter(_) | Setting::LeastGrace(_) | Setting::LongestLock(_) => Sets,
        _ => Unrecorded,
    };
    73: GrantToken => (), |_| Sets;
    74: RevokeToken => (), |_| Revokes;
    78: StartFsck => u32, |_| Unrecorded;
    79: CancelFsck => (), |_| Unrecorded;
    90: Undelete => Vec<Answer<()>>, |_| Conditional;
    230: crate::rights::EditToken => (), |_| Revises;
    231: crate::rights::SetGroup => (), |_| Revises;
    234: crate::usage::SetQuota => (), |_| Sets;
    237: crate::sign_on::SetIssuer => (), |_| Revises;
    238: crate::sign_on::SignIn => (), |_| Revises;
    330: DeleteObjects => Vec<Answer<Deletion>>,
        |it| EditClass::of_names(it.keys.iter().map(|key| &key.expect));
    331: CreateLockedBucket => (), |_| Sets;
    332: ConfigureBucket => (), |_| Sets;
    333: ChangeVersion => Option<VersionName>, |_| Destroys;
    366: crate::links::RevokeLink => (), |_| Revokes;
    367: crate::mirrored::MirrorAccess => (), |_| Revises;
    451: crate::upgrade::FinishUpgrade => (), |_| Sets;
    470: super::RefuseWrite => super::Refusal, |_| Destroys;
    471: super::ConfirmObject => Object, |_| Destroys;
}

calls! {
    490: IsEtagTaken => bool, Control;
    46: CheckDurable => Option<String>, Control;
    80: GetReferences => Answer<BlobReferences>, Control;
    81: ListBlobs => Answer<Vec<Listed>>, Control;
    82: GetRetention => Answer<Retention>, Control;
    83: ListBuckets => Answer<Vec<Bucket>>, Control;
    84: GetBucket => Answer<()>, Control;
    85: GetObject => Answer<(Object, Attributes)>, Control;
    86: ListObjects => Answer<Page<Object>>, Control;
    87: ListMultiparts => Answer<Page<Multipart>>, Control;
    88: GetMultipart => Answer<(Multipart, Vec<Part>)>, Control;
    89: PeekMultipart => Answer<(Multipart, Vec<Part>)>, Control;
    91: ListHidden => Answer<HiddenPage>, Control;
    98: GetCompleted => Option<Object>, Control;
    261: FindInScope => Answer<()>, Control;
    334: GetVersion => Answer<FoundVersion>, Control;
    335: GetBucketSettings => Answer<BucketSettings>, Control;
    336: ListVersions => Answer<Page<ListedVersion>>, Control;
}

/// A call that reads the catalog for an editor. It can also be sent as a
/// [`Vouched`](crate::to_coordinator::Vouched), and so can an edit of the catalog.
pub trait Question: Call + Clone {
    const CLASS: QuestionClass;

    /// `None` if its answer tells of no recorded edit, or says itself which are unsaved.
    fn shows(&self) -> Option<Shown>;
}

/// Declares questions, one a line: `Question: class, |question| what it shows;`.
macro_rules! questions {
    ($($question:ty: $class:ident, |$it:pat_param| $shows:expr;)*) => {$(
        impl Question for $question {
            const CLASS: QuestionClass = QuestionClass::$class;

            fn shows(&self) -> Option<Shown> {
                let $it = self;
                $shows.into()
            }
        }
    )*};
}

questions! {
    GetReferences: ById, |_| Shown::Blobs;
    GetMultipart: ById, |_| None;
    PeekMultipart: ById, |_| None;
    GetFixity: ById, |_| None;
    FindInScope: ById, |_| None;
    GetBucket: ByName, |it| Shown::Bucket { name: it.0.clone() };
    GetObject: ByName, |it| Shown::Key { name: it.0.clone() };
    GetVersion: ByName, |it| Shown::Key { name: it.0.clone() };
    GetBucketSettings: Listing, |it| Shown::Bucket { name: it.0.clone() };
    ListBlobs: Listing, |_| Shown::Blobs;
    ListBuckets: Listing, |_| Shown::Buckets;
    ListObjects: Listing, |it| Shown::keys(&it.0);
    ListVersions: Listing, |it| Shown::keys(&it.0);
    ListHidden: Listing, |it| Shown::Keys { bucket: it.bucket.clone(), prefix: it.prefix.clone() };
    ListFixity: Listing, |_| Shown::Blobs;
    ListMultiparts: Listing, |_| None;
    ListEvents: Listing, |_| None;
}

/// Puts a hold or a name on a blob, recording the blob too if it is new. Every way in which a blob
/// gets a reference is this one transaction, so none can race with its deletion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitBlob {
    pub id: ContentId,
    /// `None` if the blob must exist: a copy, or a restoration.
    pub source: Option<Source>,
    pub reference: Reference,
}

/// The stripes that make a blob.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Source {
    pub stripes: Vec<StripeId>,
    /// Each is owned by one of these two. What else they own is dropped.
    pub upload: UploadId,
    pub multipart: Option<MultipartId>,
    /// One of them that has yet to be certified. Certifying it here saves the editor an fsync.
    pub last: Certify,
    pub duplicate: Duplicate,
    /// Earlier versions don't say.
    #[serde(default)]
    pub checked: Option<Checked>,
    /// Others of them that may have yet to be certified. Only from cluster version 13.
    #[serde(default)]
    pub uncertified: Vec<Arc<Certify>>,
}

/// The view by which a gateway has checked an upload's stripes.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Checked {
    pub view: CommitNumber,
    pub margin: i64,
}

/// What the nodes have said of an older blob with the same ID.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Duplicate {
    Unexamined,
    Readable,
    /// The one that begins with this stripe is lost, or weaker than the new copy. Another upload
    /// may have replaced it since.
    Lost(StripeId),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reference {
    /// That of the token with this name.
    Hold(String),
    Name(Box<Naming>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Naming {
    pub name: Name,
    pub object: Object,
    pub attributes: Attributes,
    pub expect: Expect,
    /// The name from which it is copied.
    #[serde(default)]
    pub copy_of: Option<Name>,
    /// What was read there.
    #[serde(default)]
    pub original: Option<Original>,
    /// Only its event goes by that.
    #[serde(default)]
    pub is_of_copied_parts: bool,
}

/// The version that a copy is made from. The ledger looks at it again as it makes the copy.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Original {
    pub asked: Option<VersionName>,
    pub found: crate::VersionId,
    /// What the client is told that it was.
    pub shown: Option<VersionName>,
    pub keeps_tags: bool,
    /// Otherwise the copy is made even if its source has another version by then.
    pub must_stand: bool,
}

/// What a name must stand for, for a write to go ahead.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Expect {
    Anything,
    Nothing,
    Something,
    Etag(String),
    /// For a token that may not overwrite: nothing, or this very value. The ledger goes by the token,
    /// and this only makes the edit conditional.
    NoOther,
}

impl Expect {
    pub fn check(&self, found: Option<&Object>) -> Answer<()> {
        match (self, found) {
            (Expect::Something | Expect::Etag(_), None) => Err(CatalogError::NoSuchKey),
            (Expect::Nothing, Some(_)) => Err(CatalogError::Unexpected),
            (Expect::Etag(etag), Some(object)) if *etag != object.etag => {
                Err(CatalogError::Unexpected)
            }
            _ => Ok(()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommittedBlob {
    pub moment: Moment,
    pub created: bool,
    /// For an upload that is referenced by a hold, unless this is a retry and the blob has gone
    /// since.
    pub certificate: Option<Certificate>,
    /// For a name: its value, as the ledger has dated it.
    #[serde(default)]
    pub object: Option<Object>,
    /// As in a [`FoundEdit`](crate::edits::FoundEdit). Like the certificate, it is not stored with the answer.
    #[serde(default)]
    pub unsaved: Option<crate::edits::Unsaved>,
    /// For a copy. Its retry may have read another.
    #[serde(default)]
    pub original: Option<Original>,
}

/// Drops one token's hold, or with `None` everybody's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DropHolds(pub ContentId, pub Option<String>);

/// What is left out stays as it is.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeRetention {
    pub grace_seconds: Option<u64>,
    pub abandon_seconds: Option<u64>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateBucket(pub Bucket);

/// Also abandons the bucket's multipart uploads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteBucket(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteObjects {
    pub bucket: String,
    pub keys: Vec<KeyToDelete>,
    /// It counts only from an admin.
    pub bypass_governance: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyToDelete {
    pub key: String,
    /// With none, a bucket that has versioning gets a delete marker.
    pub version: Option<VersionName>,
    pub expect: Expect,
}

impl DeleteObjects {
    /// Names no version.
    pub fn of(bucket: String, keys: Vec<(String, Expect)>) -> DeleteObjects {
        let keys = keys.into_iter().map(|(key, expect)| KeyToDelete { key, version: None, expect });
        DeleteObjects { bucket, keys: keys.collect(), bypass_governance: false }
    }

    /// They take one transaction, for whose lock uploads wait.
    pub const MOST_KEYS: usize = 100;
}

/// Does nothing if the upload has begun.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BeginMultipart(pub Multipart);

/// Moves a part's stripes from a gateway's upload to the multipart one, in the place of any part
/// of the same number. The coordinator fills in `part.stripes`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AddPart {
    pub multipart: MultipartId,
    pub part: Part,
    pub upload: UploadId,
    pub stripes: Vec<StripeId>,
    pub copy_of: Option<Name>,
    /// Those of the stripes that may have yet to be certified. Only from cluster version 13.
    #[serde(default)]
    pub uncertified: Vec<Arc<Certify>>,
    /// For an upload that has no name of its own.
    #[serde(default)]
    pub meant_for: Option<Destination>,
}

/// What an upload's sender says that it will become. Only quotas go by that, to allow for what it will replace.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Destination {
    pub blob: ContentId,
    /// With none, it is to be held.
    pub name: Option<Name>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AbortMultipart(pub MultipartId);

/// Whether the key's last value has this ETag with other bytes. Only gateways of cluster version 12 ask,
/// while a fleet is upgraded.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct IsEtagTaken {
    pub name: Name,
    pub etag: String,
    pub blob: ContentId,
}

/// The most entries that any list gives in one answer.
pub const PAGE: usize = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetReferences(pub ContentId);

/// Succeeds if a blob has this hold, or a name within these scopes. Any other is no such blob.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FindInScope {
    pub id: ContentId,
    pub holder: String,
    pub scopes: Vec<Scope>,
    /// A hold counts too if the holder has itself dropped it lately.
    #[serde(default)]
    pub is_to_restore: bool,
}

/// A page of the blobs that a token holds, or of all, in the order of their IDs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBlobs {
    pub holder: Option<String>,
    pub after: Option<ContentId>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GetRetention;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListBuckets;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBucket(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetObject(pub Name);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListObjects(pub Walk);

/// With an ID, the walk also gives those uploads of the key `after` that began later than it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListMultiparts(pub Walk, pub Option<MultipartId>);

/// Gives a blob's size as its upload is finished, and says that each part has given its offset.
pub const SIZE_HEADER: &str = "shardtide-size";

/// An upload, and up to `limit` of its parts whose numbers are above `after`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetMultipart {
    pub id: MultipartId,
    pub after: u32,
    pub limit: usize,
}

/// An upload and its first part, as they are or once were. Only a denial is sure to be current.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeekMultipart {
    pub id: MultipartId,
    /// A writer is about to be shown its parts. This leaves [a note](super::Note::of_resumed), and nothing else.
    #[serde(default)]
    pub may_resume: bool,
}

/// The object that an upload in parts has made, even if its name has had other values since.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetCompleted {
    pub id: MultipartId,
    pub name: Name,
}

/// A walk through a bucket's keys, in the order of their bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Walk {
    pub bucket: String,
    pub prefix: String,
    /// Keys that have it beyond the prefix are rolled up into folders. It may be empty.
    pub delimiter: String,
    /// Only keys and folders that sort after this are given.
    pub after: String,
    pub limit: usize,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Page<T> {
    /// Keys, and folders, which have no value.
    pub entries: Vec<(String, Option<T>)>,
    pub truncated: bool,
}

impl<T> Page<T> {
    /// Enough for a full page of keys of 131 bytes.
    const MOST_KEY_BYTES: usize = 128 << 10;

    /// Ends a page of long keys early, so that a gateway can hold it for a slow reader. `written`
    /// gives the bytes that a key takes in the answer.
    pub fn shorten(&mut self, written: impl Fn(&str) -> usize) {
        let mut bytes = 0;
        let fits = |(key, _): &&(String, _)| {
            bytes += written(key);
            bytes <= Self::MOST_KEY_BYTES
        };
        let fitting = self.entries.iter().take_while(fits).count();
        self.truncated |= fitting < self.entries.len();
        self.entries.truncate(fitting);
    }
}
