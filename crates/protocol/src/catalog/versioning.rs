//! S3's versioning, and a bucket's other settings.
//!
//! A key has a set of versions, of which the one with the highest ID is current. At most one is the
//! *null* version, which the next null version replaces. Without versioning there are no others.

use std::{collections::BTreeMap, fmt, str::FromStr, time::SystemTime};

use serde::{Deserialize, Serialize};

use super::{
    Answer, Attributes, Bucket, CatalogError, CorsRule, DefaultRetention, LockRetention, Name,
    Object, Rule, Walk,
};
use crate::{
    ClusterId, VersionId,
    fixity::Date,
    mirrored::{EditSource, SettingSource},
};

pub type Tags = BTreeMap<String, String>;

/// What a client calls a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum VersionName {
    Null,
    Id(VersionId),
}

impl fmt::Display for VersionName {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            VersionName::Null => f.write_str("null"),
            VersionName::Id(id) => id.fmt(f),
        }
    }
}

impl FromStr for VersionName {
    type Err = <VersionId as FromStr>::Err;

    fn from_str(text: &str) -> Result<VersionName, Self::Err> {
        if text == "null" { Ok(VersionName::Null) } else { text.parse().map(VersionName::Id) }
    }
}

/// A version that says that its key has no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeleteMarker {
    pub id: VersionId,
    pub is_null: bool,
    pub at: Date,
    /// If a mirror wrote it. From version 14.
    #[serde(default)]
    pub copy_of: Option<EditSource>,
}

impl DeleteMarker {
    pub fn after(last: Option<VersionId>, now: SystemTime, is_null: bool) -> DeleteMarker {
        DeleteMarker { id: VersionId::after(last, now), is_null, at: now.into(), copy_of: None }
    }

    pub fn name(&self) -> VersionName {
        if self.is_null { VersionName::Null } else { VersionName::Id(self.id) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Version {
    Object(Box<Object>),
    Marker(DeleteMarker),
}

impl Version {
    pub fn id(&self) -> VersionId {
        match self {
            Version::Object(object) => object.version(),
            Version::Marker(marker) => marker.id,
        }
    }

    pub fn name(&self) -> VersionName {
        match self {
            Version::Object(object) => object.version_name(),
            Version::Marker(marker) => marker.name(),
        }
    }

    /// To the second, as headers give it.
    pub fn date(&self) -> Date {
        let Date(ms) = match self {
            Version::Object(object) => object.modified.into(),
            Version::Marker(marker) => marker.at,
        };
        Date(ms - ms % 1000)
    }

    pub fn is_null(&self) -> bool {
        self.name() == VersionName::Null
    }

    pub fn object(&self) -> Option<&Object> {
        match self {
            Version::Object(object) => Some(object),
            Version::Marker(_) => None,
        }
    }
}

impl From<Object> for Version {
    fn from(object: Object) -> Version {
        Version::Object(object.into())
    }
}

impl Object {
    pub fn version_name(&self) -> VersionName {
        match self.named.as_ref().is_some_and(|named| named.is_versioned) {
            true => VersionName::Id(self.version()),
            false => VersionName::Null,
        }
    }

    /// The same version, but no longer the null one.
    pub fn with_own_id(mut self) -> Object {
        let version = self.version();
        let named = self.named_mut();
        (named.version, named.is_versioned) = (Some(version), true);
        self
    }

    /// For one that has just been [named](Object::after), in a key whose newest version is `last`.
    pub fn into_version_after(mut self, last: Option<VersionId>, is_versioned: bool) -> Object {
        if let Some(named) = &mut self.named {
            named.is_versioned = is_versioned;
            if named.version <= last {
                named.version = Some(VersionId::after(last, named.at));
            }
        }
        self
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Versioning {
    /// It has never been on.
    #[default]
    Off,
    Suspended,
    Enabled,
    /// Enabled, with Object Lock. Neither can be turned off again.
    Locking(Option<DefaultRetention>),
}

impl Versioning {
    pub fn is_enabled(self) -> bool {
        matches!(self, Versioning::Enabled | Versioning::Locking(_))
    }

    pub fn has_lock(self) -> bool {
        matches!(self, Versioning::Locking(_))
    }

    /// What comes of asking for another state.
    pub fn change_to(self, wanted: Versioning) -> Answer<Versioning> {
        use Versioning::*;
        match (self, wanted) {
            (_, Off) | (Locking(_), Suspended) | (Off | Suspended, Locking(_)) => {
                Err(CatalogError::LockNeedsVersioning)
            }
            (Locking(_), Enabled) => Ok(self),
            _ => Ok(wanted),
        }
    }
}

/// The record of edits stores it, so a new one goes at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BucketSetting {
    Versioning(Versioning),
    Tags(Tags),
    Lifecycle(Vec<Rule>),
    Cors(Vec<CorsRule>),
}

impl BucketSetting {
    pub const VERSIONING: &str = "versioning";
    pub const TAGS: &str = "tags";
    pub const LIFECYCLE: &str = "lifecycle";
    pub const CORS: &str = "cors";

    pub fn name(&self) -> &'static str {
        match self {
            BucketSetting::Versioning(_) => Self::VERSIONING,
            BucketSetting::Tags(_) => Self::TAGS,
            BucketSetting::Lifecycle(_) => Self::LIFECYCLE,
            BucketSetting::Cors(_) => Self::CORS,
        }
    }
}

impl fmt::Display for BucketSetting {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            BucketSetting::Versioning(versioning) => match versioning {
                Versioning::Off => write!(f, "versioning off"),
                Versioning::Suspended => write!(f, "versioning suspended"),
                Versioning::Enabled => write!(f, "versioning enabled"),
                Versioning::Locking(None) => write!(f, "object lock, with no default"),
                Versioning::Locking(Some(default)) => {
                    write!(f, "object lock, {} for {} days", default.mode, default.period.days())
                }
            },
            BucketSetting::Tags(tags) => write!(f, "tags: {}", tags.len()),
            BucketSetting::Lifecycle(rules) => write!(f, "lifecycle rules: {}", rules.len()),
            BucketSetting::Cors(rules) => write!(f, "CORS rules: {}", rules.len()),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BucketSettings {
    pub versioning: Versioning,
    pub tags: Tags,
    pub lifecycle: Vec<Rule>,
    pub cors: Vec<CorsRule>,
    /// By the settings' names. From version 14.
    #[serde(default)]
    pub sources: BTreeMap<String, SettingSource>,
    /// Whose they are.
    #[serde(default)]
    pub cluster: Option<ClusterId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetBucketSettings(pub String);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConfigureBucket {
    pub bucket: String,
    pub setting: BucketSetting,
}

/// Makes a bucket that has Object Lock from the start.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CreateLockedBucket(pub Bucket);

/// Asks for one of a key's versions, or for the current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GetVersion(pub Name, pub Option<VersionName>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FoundVersion {
    pub object: Object,
    pub attributes: Attributes,
    /// Its bucket's.
    pub versioning: Versioning,
}

impl FoundVersion {
    /// S3 names none in a bucket that has never had versioning.
    pub fn shown_name(&self) -> Option<VersionName> {
        (self.versioning != Versioning::Off).then(|| self.object.version_name())
    }
}

/// Changes a version in place, or with no `version` the current one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ChangeVersion {
    pub name: Name,
    pub version: Option<VersionName>,
    pub change: VersionChange,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum VersionChange {
    Tags(Tags),
    Retention { retention: Option<LockRetention>, bypass_governance: bool },
    LegalHold(bool),
}

/// What has come of deleting a key or a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The delete marker that was added or removed.
    pub marker: Option<VersionName>,
}

/// With a version, the walk also gives those of the key `after` that are older than it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListVersions(pub Walk, pub Option<VersionName>);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListedVersion {
    pub version: Version,
    pub is_latest: bool,
    /// A delete marker's, if its own would be out of order among its key's versions.
    #[serde(default)]
    pub date: Option<Date>,
}
