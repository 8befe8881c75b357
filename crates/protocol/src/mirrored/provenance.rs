//! Where a version, a delete marker or a set of tags came from. From version 14.
//!
//! A mirror's copy has a version ID of its own, and keeps its original's beside it. So two sites can tell
//! which of each other's edits they have had, whatever their clocks say and whichever tokens were used.

use std::{fmt, str::FromStr, time::SystemTime};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    ClusterId, EventCursor, VersionId,
    catalog::{DeleteMarker, Object, Tags},
    encoding::encode,
    fixity::Date,
};

/// An edit, by the ID that it has at every site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EditSource {
    pub id: VersionId,
    /// The cluster that a mirror has taken it from, or else this one.
    pub cluster: ClusterId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Provenance {
    /// Null unless a mirror wrote the version.
    pub copy_of: Option<EditSource>,
    /// The edit that set its tags. Null if they came with an editor's put, or before version 14.
    pub tags: Option<EditSource>,
}

/// What tells a version from the others of its key, at any site.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Lineage {
    pub version: VersionId,
    pub provenance: Provenance,
    /// An object's, as it was written. A copy from before version 14 shares only this with its original.
    pub date: Option<Date>,
    /// Then it may have the date of the version that it brought back.
    pub is_undeleted: bool,
    pub tags_digest: u64,
}

impl Lineage {
    pub fn of_object(object: &Object, tags: &Tags) -> Lineage {
        Lineage {
            version: object.version(),
            provenance: object.provenance(),
            date: Some(object.modified.into()),
            is_undeleted: object.undoing().is_some(),
            tags_digest: tags_digest(tags),
        }
    }

    pub fn of_marker(marker: &DeleteMarker) -> Lineage {
        let provenance = Provenance { copy_of: marker.copy_of, tags: None };
        Lineage { version: marker.id, provenance, date: None, is_undeleted: false, tags_digest: 0 }
    }

    /// The same for a version and all its copies.
    pub fn id(&self) -> VersionId {
        self.provenance.copy_of.map_or(self.version, |it| it.id)
    }

    /// The same for its tags.
    pub fn tags_id(&self) -> VersionId {
        self.provenance.tags.map_or(self.id(), |it| it.id)
    }
}

pub fn tags_digest(tags: &Tags) -> u64 {
    u64::from_be_bytes(*blake3::hash(&encode(tags)).as_bytes().first_chunk().expect("it is longer"))
}

/// The version that an event's edit has covered, removed or retagged, as it was until then.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Displaced {
    pub lineage: Lineage,
    /// It was its key's newest.
    pub was_latest: bool,
}

/// What a mirror says of an edit that it makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MirrorEdit {
    /// The cluster that it copies from.
    pub cluster: ClusterId,
    /// Of the version, the delete marker or the setting that it copies.
    pub id: Option<VersionId>,
    pub tags_id: Option<VersionId>,
    /// The edit brings its key in step with all of that cluster's events up to this.
    pub seen: Option<EventCursor>,
}

impl MirrorEdit {
    pub const HEADER: &str = "shardtide-mirror";

    pub fn from_cluster(cluster: ClusterId) -> MirrorEdit {
        MirrorEdit { cluster, id: None, tags_id: None, seen: None }
    }

    /// For the version that it makes. A delete marker may stand for a deletion that left none.
    pub fn provenance_of(&self, new: VersionId) -> Provenance {
        let source = |id| EditSource { id, cluster: self.cluster };
        Provenance { copy_of: Some(source(self.id.unwrap_or(new))), tags: self.tags_id.map(source) }
    }
}

impl Provenance {
    /// After an edit of the tags, which is a mirror's or else `own`. A mirror may also name the version's original.
    pub fn retagged(self, mirror: Option<MirrorEdit>, own: EditSource) -> Provenance {
        let Some(MirrorEdit { cluster, id, tags_id, .. }) = mirror else {
            return Provenance { tags: Some(own), ..self };
        };
        Provenance {
            copy_of: id.map(|id| EditSource { id, cluster }).or(self.copy_of),
            tags: Some(EditSource { id: tags_id.unwrap_or(own.id), cluster }),
        }
    }
}

impl Object {
    pub fn provenance(&self) -> Provenance {
        self.named.as_ref().and_then(|it| it.provenance.as_deref()).copied().unwrap_or_default()
    }

    /// With none it keeps its own.
    pub fn with_provenance(mut self, provenance: Option<Provenance>) -> Object {
        if let Some(provenance) = provenance {
            self.named_mut().provenance = Some(provenance.into());
        }
        self
    }
}

impl VersionId {
    /// For an edit that makes no version.
    pub fn at(now: SystemTime) -> VersionId {
        DeleteMarker::after(None, now, false).id
    }
}

impl fmt::Display for MirrorEdit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for MirrorEdit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<MirrorEdit, Self::Err> {
        let bytes = hex::decode(text).ok();
        bytes.and_then(|it| crate::encoding::decode(&it).ok()).ok_or("only a mirror sends that")
    }
}
