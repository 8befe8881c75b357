//! Buckets and objects as the HTTP API shows them. They are S3's, with their content IDs.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ClusterId, CommitNumber, ContentId, VersionId,
    catalog::{Attributes, Object},
    fixity::Date,
    mirrored::Lineage,
};

/// Names a key, percent-encoded. The request is refused if that has been edited after its `Shardtide-Since`.
pub const UNLESS_EDITED: &str = "shardtide-unless-edited";

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BucketSummary {
    pub name: String,
    pub created: Date,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BucketDetails {
    pub versioning: VersioningStatus,
    /// Changes if the bucket is made anew or the ledger is rebuilt. Objects may then have gone with no event.
    pub generation: String,
    /// Some blob of the cluster's may be unreadable, in this bucket or not.
    pub may_have_losses: bool,
    /// It records where a mirror's edits came from, as any cluster does from version 14.
    #[serde(default)]
    pub keeps_provenance: bool,
}

impl BucketDetails {
    /// A generation begins with that.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.generation.split('-').next()?.parse().ok()
    }

    /// The ledger's last rebuild, or zero, and when the bucket was made. A generation ends with those.
    pub fn rebuild_and_creation(&self) -> Option<(CommitNumber, Date)> {
        let mut numbers = self.generation.rsplit('-').map(|it| u64::from_str_radix(it, 16).ok());
        let created = Date(numbers.next()??);
        Some((CommitNumber(numbers.next()??), created))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VersioningStatus {
    Off,
    Suspended,
    Enabled,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewBucket {
    /// That takes an admin, unless it is enabled already.
    #[serde(default)]
    pub enable_versioning: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectSummary {
    pub key: String,
    pub id: ContentId,
    pub size: u64,
    pub modified: Date,
    pub etag: String,
    pub version: VersionId,
    /// Too few nodes are known to have its bytes.
    pub lost: bool,
}

impl ObjectSummary {
    pub fn new(key: String, object: Object, lost: bool) -> ObjectSummary {
        let (version, modified) = (object.version(), object.date());
        let Object { blob: id, size, etag, .. } = object;
        ObjectSummary { key, id, size, modified: modified.into(), etag, version, lost }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ObjectAttributes {
    /// Such as `content-type`.
    pub headers: BTreeMap<String, String>,
    /// What follows `x-amz-meta-` in S3.
    pub metadata: BTreeMap<String, String>,
    pub tags: BTreeMap<String, String>,
}

impl From<Attributes> for ObjectAttributes {
    fn from(Attributes { headers, metadata, tags, .. }: Attributes) -> ObjectAttributes {
        ObjectAttributes { headers, metadata, tags }
    }
}

impl From<ObjectAttributes> for Attributes {
    fn from(ObjectAttributes { headers, metadata, tags }: ObjectAttributes) -> Attributes {
        Attributes { headers, metadata, tags, ..Attributes::default() }
    }
}

/// So many parts in a row, of one size.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct PartRun {
    pub count: u32,
    pub size: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectDetails {
    #[serde(flatten)]
    pub summary: ObjectSummary,
    pub attributes: ObjectAttributes,
    /// The parts that its ETag is made of, if those are known.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub part_sizes: Vec<PartRun>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewObject {
    pub key: String,
    pub id: ContentId,
    #[serde(default)]
    pub attributes: ObjectAttributes,
    /// For a copy from elsewhere: the original's ETag, which must be the one that the bytes give,
    pub etag: Option<String>,
    /// its `part_sizes`, if that ETag is of several parts,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub part_sizes: Vec<PartRun>,
    /// and its date. That counts as no later than now, and no earlier than the key's last.
    pub modified: Option<Date>,
}

impl NewObject {
    /// Dates it by its upload's beginning, unless it has a date.
    pub fn begun(&self, began: Option<crate::catalog::Since>) -> NewObject {
        NewObject { modified: self.modified.or(began.and_then(|it| it.date)), ..self.clone() }
    }

    /// The header in which one is sent beside its bytes, as JSON in Base64.
    pub const HEADER: &str = "shardtide-object";
    /// The ETag of an object up to this size is its MD5. For a larger one that would halve the speed.
    pub const MOST_FOR_MD5: u64 = 24_000_000;
    /// The words of a 503 after which the same request goes on from where this one has got to.
    pub const STILL_READING: &str = "the bytes are still being read for their ETag";
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NameBlob {
    pub object: NewObject,
    /// The blob is so many parts of this token's upload. With none, the cluster must have it.
    pub parts: Option<u32>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SavedObject {
    pub key: String,
    pub id: ContentId,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewTags {
    pub tags: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ObjectPage {
    pub objects: Vec<ObjectSummary>,
    pub folders: Vec<String>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyPage {
    pub keys: Vec<String>,
    /// The `after` of the next page, if there is one.
    pub next: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyVersion {
    pub version: VersionId,
    /// It was written while versioning was not enabled.
    pub is_null: bool,
    /// Null for a delete marker.
    pub object: Option<ObjectDetails>,
    /// Where it came from, for a mirror. Release 0.3.0 doesn't say.
    #[serde(default)]
    pub lineage: Option<Lineage>,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct VersionPage {
    pub versions: Vec<KeyVersion>,
    /// The `after` of the next page, if there is one.
    pub next: Option<VersionId>,
}
