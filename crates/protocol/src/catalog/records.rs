//! What the ledger records besides stripes and blobs.

use std::{
    collections::BTreeMap,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{Clocks, Comeback, ObjectLock, Overwrite, PartLayout, Tags, Undoing};
use crate::{
    CertifiedStripe, CommitNumber, ContentId, MultipartId, Subtrees, VersionId, fixity::Date,
};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bucket {
    pub name: String,
    pub created: SystemTime,
}

/// An object's name. The bucket has no `/`, and neither part has a NUL.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Name {
    pub bucket: String,
    pub key: String,
}

/// What a name stands for, as far as a listing shows it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Object {
    pub blob: ContentId,
    pub size: u64,
    pub etag: String,
    pub checksum: Option<Checksum>,
    /// When its upload began, or the date of the name's last value if that is later.
    pub modified: SystemTime,
    /// The upload that it came from, by which a repeated completion is recognised.
    pub multipart: Option<MultipartId>,
    /// The ledger fills it in. Earlier versions didn't.
    #[serde(default)]
    pub named: Option<Named>,
    /// Where the put or the upload that sent these bytes began at the latest, in the ledger's order. Zero if
    /// they were copied, since they may then be of any age, or if it is not known.
    #[serde(default)]
    pub began_in: CommitNumber,
}

/// How an object came to have its name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Named {
    pub at: SystemTime,
    /// The name has had another value under the same date, as HTTP gives dates.
    pub shares_date: bool,
    /// See [`Object::version`].
    #[serde(default)]
    pub version: Option<VersionId>,
    /// The name of the token that wrote it.
    #[serde(default)]
    pub by: Option<String>,
    /// Its bucket had versioning enabled, so it is not its key's null version.
    #[serde(default)]
    pub is_versioned: bool,
    /// If it is current, and hasn't always been.
    #[serde(default)]
    pub comeback: Option<Box<Comeback>>,
    /// If an undelete gave the key this value, which it has had ever since.
    #[serde(default)]
    pub undoing: Option<Undoing>,
    /// See [`Object::overwrite`]. From version 13.
    #[serde(default)]
    pub overwrite: Option<Overwrite>,
    /// The ledger's time that goes with [`Object::began_in`], if that is known. From version 13.
    #[serde(default)]
    pub came_by: Option<Duration>,
    /// The one that is [charged](crate::usage::Payer) for it. From version 13.
    #[serde(default)]
    pub group: Option<String>,
    /// The ledger's time that goes with `at`, or with `renewed`. From version 13.
    #[serde(default)]
    pub arrived: Option<Duration>,
    /// See [`Object::provenance`]. From version 14.
    #[serde(default)]
    pub provenance: Option<Box<crate::mirrored::Provenance>>,
    /// When a put last found this to be its key's value.
    #[serde(default)]
    pub renewed: Option<Date>,
    /// It is charged in the place of `by`, which has only brought the value back. From version 14.
    #[serde(default)]
    pub first_writer: Option<Box<Writer>>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Writer {
    /// None for the join secret, and for a release that didn't record it.
    pub token: Option<String>,
}

impl Named {
    fn new(at: SystemTime, version: VersionId) -> Named {
        let (shares_date, by, is_versioned, comeback, undoing, overwrite, came_by) =
            Default::default();
        Named {
            at,
            shares_date,
            version: Some(version),
            by,
            is_versioned,
            comeback,
            undoing,
            overwrite,
            came_by,
            group: None,
            arrived: None,
            provenance: None,
            renewed: None,
            first_writer: None,
        }
    }
}

fn second_of(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs()
}

impl Object {
    /// Settles its date, as it takes the place of the name's `last` value. Dates that rose by a second
    /// with each write would run into the future, and a sync would then skip newer files.
    pub fn after(self, last: Option<&Object>, now: SystemTime, by: Option<String>) -> Object {
        let last_date = last.map(Object::date);
        let modified = last_date.map_or(self.modified, |last| last.max(self.modified));
        let shares_date = last_date.is_some_and(|last| second_of(last) == second_of(modified));
        let version = VersionId::after(last.map(Object::place), now);
        let named = Named { shares_date, by, ..Named::new(now, version) };
        Object { modified, named: Some(named), ..self }
    }

    pub fn charged_to(mut self, group: Option<String>) -> Object {
        self.named_mut().group = group;
        self
    }

    pub fn first_written_by(mut self, token: Option<String>) -> Object {
        let named = self.named_mut();
        named.first_writer = (token != named.by).then(|| Writer { token }.into());
        self
    }

    /// Begins its days under a lifecycle rule anew.
    pub fn renewed(mut self, at: Clocks) -> Object {
        let named = self.named_mut();
        (named.renewed, named.arrived) = (Some(at.date), Some(at.ledger));
        named.comeback.iter_mut().for_each(|it| it.arrived = Some(at.ledger));
        self
    }

    pub fn arriving(mut self, at: Option<Duration>) -> Object {
        self.named_mut().arrived = at;
        self
    }

    /// When it became current, or was last put again. One from before version 13 counts as being as old as the ledger's clock.
    pub fn arrival(&self) -> Clocks {
        let (date, ledger) = match self.comeback() {
            Some(comeback) => (comeback.action.at, comeback.arrived),
            None => (self.written_at().into(), self.named.as_ref().and_then(|it| it.arrived)),
        };
        let date = self.named.as_ref().and_then(|it| it.renewed).map_or(date, |it| it.max(date));
        Clocks { date, ledger: ledger.unwrap_or_default() }
    }

    pub(crate) fn named_mut(&mut self) -> &mut Named {
        let implied = Named::new(self.written_at(), self.version());
        self.named.get_or_insert(implied)
    }

    /// If it does, its date doesn't tell it from an earlier value.
    pub fn shares_date(&self) -> bool {
        match self.comeback_from_later() {
            Some(comeback) => second_of(comeback.last_date) == second_of(self.date()),
            None => self.named.as_ref().is_some_and(|named| named.shares_date),
        }
    }

    /// Whether somebody who knows the name as of this date, to the second, may have another value.
    pub fn has_changed_since(&self, date: SystemTime) -> bool {
        let (known, modified) = (second_of(date), second_of(self.date()));
        match known == modified {
            true => self.shares_date(),
            false => {
                let shown = self.comeback().map_or(self.written_at(), |it| it.action.at.into());
                known < modified || known < second_of(shown)
            }
        }
    }
}

/// What an object's writer wants its readers to be told.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Attributes {
    /// Such as `content-type`.
    pub headers: BTreeMap<String, String>,
    pub metadata: BTreeMap<String, String>,
    #[serde(default)]
    pub tags: Tags,
    #[serde(default)]
    pub lock: ObjectLock,
    #[serde(default)]
    pub parts: PartLayout,
}

impl Attributes {
    /// A lock belongs to one version, and is no part of its value.
    pub fn is_same_but_for_lock(&self, other: &Attributes) -> bool {
        (&self.headers, &self.metadata, &self.tags)
            == (&other.headers, &other.metadata, &other.tags)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Algorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
    /// From cluster version 13.
    Xxhash64,
}

/// A checksum that an S3 client asked for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub algorithm: Algorithm,
    pub digest: Vec<u8>,
    /// If it is of this many parts' checksums, and not of the bytes.
    pub parts: Option<u32>,
}

/// An upload that comes in parts, through any gateways, and outlives all of them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Multipart {
    pub id: MultipartId,
    /// `None` for an upload through the native API.
    pub name: Option<Name>,
    pub began: SystemTime,
    pub attributes: Attributes,
    pub algorithm: Option<Algorithm>,
    /// Whether the object's checksum is to be of its parts' checksums.
    pub composite: bool,
    /// The ledger fills it in. Zero if an earlier version began it.
    #[serde(default)]
    pub began_in: CommitNumber,
    /// The name of the token that began it, which the ledger fills in too.
    #[serde(default)]
    pub by: Option<String>,
}

impl Multipart {
    /// S3's limits. Parts are numbered from 1.
    /// The header in which a gateway gives the size of part that fills a stripe.
    pub const PART_SIZE_HEADER: &str = "shardtide-part-size";
    /// Says where in its blob a part will lie.
    pub const OFFSET_HEADER: &str = "shardtide-offset";
    /// Gives the `BUCKET/KEY` that its blob is to get, percent-encoded.
    pub const DESTINATION_HEADER: &str = "shardtide-destination";
    pub const MOST_PARTS: u32 = 10_000;
    pub const MOST_PART_BYTES: u64 = 5 << 30;
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub number: u32,
    pub size: u64,
    pub modified: SystemTime,
    /// Only for S3, as is the checksum.
    pub md5: Option<[u8; 16]>,
    pub checksum: Option<Checksum>,
    /// Its share of the content ID, if it lies in the blob where it was expected to.
    pub subtrees: Subtrees,
    pub stripes: Vec<CertifiedStripe>,
    /// Its bytes are from an object.
    #[serde(default)]
    pub is_copy: bool,
}

/// How long unreferenced and abandoned things are kept, in the ledger's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Retention {
    /// From a blob's losing its last hold or name to its deletion.
    pub grace_seconds: u64,
    /// From an unfinished upload's last part to its expiry.
    pub abandon_seconds: u64,
}

impl Retention {
    pub fn grace(&self) -> Duration {
        Duration::from_secs(self.grace_seconds)
    }

    pub fn abandon_after(&self) -> Duration {
        Duration::from_secs(self.abandon_seconds)
    }
}

impl Default for Retention {
    /// A week each, which outlasts a long weekend.
    fn default() -> Retention {
        let week = 7 * 24 * 3600;
        Retention { grace_seconds: week, abandon_seconds: week }
    }
}

/// A blob, and its references.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct BlobReferences {
    pub id: ContentId,
    pub size: u64,
    /// The tokens that hold it; the first 100.
    pub holds: Vec<String>,
    /// Its names, as `BUCKET/KEY`, and for a noncurrent version with `?versionId=ID`; at most 100.
    pub names: Vec<String>,
    /// If nothing refers to it, how long it can still be read and restored.
    pub grace_left_seconds: Option<u64>,
    /// It has more holds than are shown.
    #[serde(default)]
    pub more_holds: bool,
    /// It has more names than are shown.
    #[serde(default)]
    pub more_names: bool,
}

/// A line of a list of blobs.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Listed {
    pub id: ContentId,
    pub size: u64,
    /// Too few nodes are known to have its bytes.
    #[serde(default)]
    pub lost: bool,
}

/// A part of a resumable upload that need not be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SavedPart {
    pub number: u32,
    pub size: u64,
    /// Where it was said or taken to lie in the blob.
    #[serde(default)]
    pub offset: Option<u64>,
}
