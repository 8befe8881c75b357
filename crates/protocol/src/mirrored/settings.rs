//! Which of a first site's bucket settings a second takes.
//!
//! A setting is replaced only if a mirror wrote it, or the other site's was edited from it. Any other difference
//! is left alone, and reported.

use serde::{Deserialize, Serialize};

use crate::{
    ClusterId, VersionId,
    catalog::{BucketSetting, BucketSettings, DefaultRetention, Rule, Versioning},
    encoding::encode,
};

/// Where a setting's value came from. It is stored from version 14.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SettingSource {
    /// The same at every site. A value from before version 14 goes by its digest.
    pub id: VersionId,
    /// If a mirror wrote it.
    pub copied_from: Option<ClusterId>,
    /// The last of its forerunners that may have come from another site.
    pub base: Option<VersionId>,
    /// The digests of the lifecycle rules that an admin has disabled. Others may have arrived so.
    pub withdrawn: Vec<VersionId>,
}

fn digest(value: &impl Serialize) -> VersionId {
    VersionId(*blake3::hash(&encode(value)).as_bytes().first_chunk().expect("it is longer"))
}

fn digest_of_rule(rule: &Rule) -> VersionId {
    digest(&Rule { is_enabled: false, ..rule.clone() })
}

fn default_retention(versioning: Versioning) -> Option<DefaultRetention> {
    if let Versioning::Locking(default) = versioning { default } else { None }
}

fn is_as_strict(one: Option<DefaultRetention>, other: Option<DefaultRetention>) -> bool {
    other.is_none_or(|other| {
        one.is_some_and(|it| it.mode >= other.mode && it.period.days() >= other.period.days())
    })
}

impl BucketSetting {
    /// Of the part that two sites share. Each enables rules and versioning for itself.
    fn digest(&self) -> VersionId {
        match self {
            BucketSetting::Versioning(it) => digest(&default_retention(*it)),
            BucketSetting::Tags(tags) => digest(tags),
            BucketSetting::Lifecycle(all) => {
                digest(&Vec::from_iter(all.iter().map(digest_of_rule)))
            }
            BucketSetting::Cors(rules) => digest(rules),
        }
    }

    fn is_blank(&self) -> bool {
        match self {
            BucketSetting::Versioning(it) => default_retention(*it).is_none(),
            BucketSetting::Tags(tags) => tags.is_empty(),
            BucketSetting::Lifecycle(rules) => rules.is_empty(),
            BucketSetting::Cors(rules) => rules.is_empty(),
        }
    }

    fn rules(&self, is_enabled: bool) -> Vec<VersionId> {
        let BucketSetting::Lifecycle(rules) = self else { return vec![] };
        rules.iter().filter(|it| it.is_enabled == is_enabled).map(digest_of_rule).collect()
    }

    fn title(&self) -> &'static str {
        match self {
            BucketSetting::Versioning(_) => "default retention",
            BucketSetting::Tags(_) => "tags",
            BucketSetting::Lifecycle(_) => "lifecycle rules",
            BucketSetting::Cors(_) => "CORS rules",
        }
    }
}

impl SettingSource {
    fn unrecorded(value: &BucketSetting) -> SettingSource {
        SettingSource { id: value.digest(), copied_from: None, base: None, withdrawn: vec![] }
    }

    pub fn copied(id: VersionId, cluster: ClusterId) -> SettingSource {
        SettingSource { id, copied_from: Some(cluster), base: None, withdrawn: vec![] }
    }
}

/// What a copy is to do about its original's settings.
#[derive(Debug, Default)]
pub struct Following {
    /// Each with the ID of the value that it copies, unless it only enables versioning or Object Lock.
    pub changes: Vec<(BucketSetting, Option<VersionId>)>,
    pub conflicts: Vec<String>,
    /// Differences that a site is meant to choose for itself.
    pub notes: Vec<String>,
}

impl BucketSettings {
    fn all(&self) -> [BucketSetting; 4] {
        [
            BucketSetting::Versioning(self.versioning),
            BucketSetting::Lifecycle(self.lifecycle.clone()),
            BucketSetting::Cors(self.cors.clone()),
            BucketSetting::Tags(self.tags.clone()),
        ]
    }

    /// `None` if nobody is known to have set it.
    fn source_of(&self, value: &BucketSetting) -> Option<SettingSource> {
        let unrecorded = || (!value.is_blank()).then(|| SettingSource::unrecorded(value));
        self.sources.get(value.name()).cloned().or_else(unrecorded)
    }

    /// For an admin's edit, which has this `id`. `None` if it changes nothing that a mirror copies.
    pub fn source_after(&self, new: &BucketSetting, id: VersionId) -> Option<SettingSource> {
        let old = self.all().into_iter().find(|it| it.name() == new.name())?;
        let (was_enabled, mut withdrawn) = (old.rules(true), new.rules(false));
        if old.digest() == new.digest() && !withdrawn.iter().any(|it| was_enabled.contains(it)) {
            return None;
        }
        let last = self.source_of(&old);
        let was_withdrawn = last.as_ref().map_or(&[][..], |it| &it.withdrawn);
        withdrawn.retain(|it| was_enabled.contains(it) || was_withdrawn.contains(it));
        let base = last.and_then(|it| {
            let may_be_shared = it.copied_from.is_some() || it.id == old.digest();
            if may_be_shared { Some(it.id) } else { it.base }
        });
        Some(SettingSource { id, copied_from: None, base, withdrawn })
    }

    /// What a copy with these settings has to change. It gets equal values again, if it `keeps_sources`
    /// and has them from another edit.
    pub fn follow(
        &self,
        original: &BucketSettings,
        overwrites: bool,
        keeps_sources: bool,
    ) -> Following {
        let mut following = Following::default();
        let mut enable = |it| following.changes.push((BucketSetting::Versioning(it), None));
        if original.versioning != Versioning::Off && !self.versioning.is_enabled() {
            enable(Versioning::Enabled);
        }
        if original.versioning.has_lock() && !self.versioning.has_lock() {
            enable(Versioning::Locking(None));
        }
        for (own, theirs) in self.all().into_iter().zip(original.all()) {
            let here = self.source_of(&own);
            let Some(there) = original.source_of(&theirs) else { continue };
            let is_stale = there.copied_from.is_some() && there.copied_from == self.cluster;
            let is_equal = own.digest() == theirs.digest();
            let is_same = here.as_ref().is_some_and(|it| it.id == there.id);
            let is_seen =
                here.is_none_or(|it| it.copied_from.is_some() || there.base == Some(it.id));
            let title = own.title();
            if is_equal && (is_same || is_stale || !keeps_sources) {
                let disabled = theirs.rules(false);
                if !is_stale && own.rules(true).iter().any(|it| disabled.contains(it)) {
                    following.notes.push("a lifecycle rule is enabled only at the copy".into());
                }
            } else if is_stale && !overwrites {
                // The original has it from the copy, which has moved on.
            } else if !is_equal && !overwrites && self.is_stricter_than(&theirs) {
                following.notes.push("the copy keeps its stricter default retention".into());
            } else if overwrites || is_equal || is_seen && self.may_follow_unasked(&theirs) {
                following.changes.push((self.arriving(theirs, &there), Some(there.id)));
            } else {
                following.conflicts.push(format!(
                    "the copy's {title} and the original's differ, and the copy's may be an admin's work; \
                     mirror it back, or give --overwrite"
                ));
            }
        }
        following
    }

    fn is_stricter_than(&self, theirs: &BucketSetting) -> bool {
        matches!(theirs, BucketSetting::Versioning(it)
            if is_as_strict(default_retention(self.versioning), default_retention(*it)))
    }

    /// Whoever has broken into the first site must not weaken the second's locks.
    fn may_follow_unasked(&self, theirs: &BucketSetting) -> bool {
        let BucketSetting::Versioning(it) = theirs else { return true };
        is_as_strict(default_retention(*it), default_retention(self.versioning))
    }

    /// A new rule comes disabled, since one that the original has just withdrawn would remove what that keeps.
    /// One that is enabled here stays so, unless an admin has disabled it there.
    fn arriving(&self, theirs: BucketSetting, source: &SettingSource) -> BucketSetting {
        let BucketSetting::Lifecycle(mut rules) = theirs else { return theirs };
        let enabled = BucketSetting::Lifecycle(self.lifecycle.clone()).rules(true);
        for rule in &mut rules {
            let digest = digest_of_rule(rule);
            let is_withdrawn = !rule.is_enabled && source.withdrawn.contains(&digest);
            rule.is_enabled = enabled.contains(&digest) && !is_withdrawn;
        }
        BucketSetting::Lifecycle(rules)
    }
}

#[cfg(test)]
mod tests;
