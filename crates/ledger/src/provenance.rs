//! Recording [where edits came from](protocol::mirrored::Provenance), from version 14.

use protocol::{
    ClusterVersion, VersionId,
    catalog::{BucketSetting, DeleteMarker, Name, Object, Version},
    edits::Outcome,
    events::{Event, EventKind},
    mirrored::{Displaced, EditSource, Lineage, MirrorEdit, Provenance, SettingSource},
};

use crate::{Result, Txn};

impl Txn {
    fn keeps_provenance(&self) -> bool {
        self.fleet().version >= ClusterVersion::V14
    }

    /// If the edit that is being decided is a mirror's.
    pub(crate) fn mirror_edit(&self) -> Option<MirrorEdit> {
        self.request?.mirror.filter(|_| self.keeps_provenance())
    }

    /// For one that has just been given its version.
    pub(crate) fn with_provenance(&self, object: Object) -> Object {
        let provenance = self.mirror_edit().map(|it| it.provenance_of(object.version()));
        object.with_provenance(provenance)
    }

    pub(crate) fn marker_with_provenance(&self, marker: DeleteMarker) -> DeleteMarker {
        let copy_of = self.mirror_edit().and_then(|it| it.provenance_of(marker.id).copy_of);
        DeleteMarker { copy_of, ..marker }
    }

    /// What an object has once its tags have been edited.
    pub(crate) fn provenance_after_tagging(&self, object: &Object) -> Option<Provenance> {
        let own = EditSource { id: self.new_edit_id(), cluster: self.fleet().cluster };
        self.keeps_provenance().then(|| object.provenance().retagged(self.mirror_edit(), own))
    }

    /// `None` if the setting keeps the one that it has.
    pub(crate) async fn source_of_setting(
        &mut self,
        bucket: &str,
        new: &BucketSetting,
    ) -> Result<Option<SettingSource>> {
        Ok(match self.mirror_edit() {
            Some(mirror) => mirror.id.map(|id| SettingSource::copied(id, mirror.cluster)),
            None if self.keeps_provenance() => {
                self.bucket_settings(bucket).await?.source_after(new, self.new_edit_id())
            }
            None => None,
        })
    }

    fn new_edit_id(&self) -> VersionId {
        VersionId::at(self.effect_date())
    }

    /// For an event whose outcome is about to be applied.
    pub(crate) async fn displaced_by(
        &mut self,
        outcome: &Outcome,
        event: &Event,
    ) -> Result<Option<Box<Displaced>>> {
        let Some((bucket, key)) = event.bucket.as_ref().zip(event.key.as_ref()) else {
            return Ok(None);
        };
        let wanted = match event.what {
            _ if !self.keeps_provenance() => return Ok(None),
            EventKind::Put | EventKind::Undelete if event.replaced.is_some() => None,
            EventKind::Delete | EventKind::DeleteVersion | EventKind::Tag => event.version,
            // An upload that is saved under a later one has been displaced from the start.
            EventKind::EarlierPut => {
                let (Outcome::Named { object, attributes, .. }
                | Outcome::Passed { object, attributes, .. }) = outcome
                else {
                    return Ok(None);
                };
                let lineage = Lineage::of_object(object, &attributes.tags);
                return Ok(Some(Displaced { lineage, was_latest: false }.into()));
            }
            _ => return Ok(None),
        };
        let name = Name { bucket: bucket.clone(), key: key.clone() };
        let latest = self.version(&name, None).await?;
        let older = wanted.filter(|&id| latest.as_ref().is_none_or(|it| it.0.id() != id));
        let found = match older {
            Some(id) => self.version_by_id(&name, id).await?,
            None => latest,
        };
        Ok(found.map(|(version, attributes)| {
            let lineage = match version {
                Version::Object(object) => Lineage::of_object(&object, &attributes.tags),
                Version::Marker(marker) => Lineage::of_marker(&marker),
            };
            Displaced { lineage, was_latest: older.is_none() }.into()
        }))
    }
}
