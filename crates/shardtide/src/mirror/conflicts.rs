//! Keeping a plan from undoing what the original has never seen.
//!
//! A value of the copy is replaced, covered or removed only if the original has it, or has moved on from it.
//! That protects an editor's work at the second site, and a value that the original has lost in a restore.
//! Nor is anything added again that has been deleted at the copy since the original saved it.
//! Whatever can't be shown, as when events have expired, counts as a conflict (journal/mirror-conflicts.md).

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use protocol::{
    ContentId, Grant, VersionId,
    catalog::Tags,
    events::{Event, EventKind},
    fixity::Date,
    objects::{KeyVersion, ObjectDetails},
};

use super::{
    checkpoint,
    past::{Past, Source, Subject},
    sites::{Buckets, Sites},
};

const CURE: &str = "mirror it back, or give --overwrite";

/// Any date will do.
const EVER: Date = Date(0);

pub struct Conflicts {
    /// The tokens with which mirrors on this machine have written to the copy.
    own_tokens: BTreeSet<String>,
    /// When a key of the original last moved on from some bytes, or saved them again.
    displaced: Past<Date>,
    /// The bytes that have been tagged under a key of the original.
    tagged: Past<()>,
    /// Who put each version of the copy, and who last tagged it.
    writers: Past<Option<String>>,
    taggers: Past<Option<String>>,
    /// How a key of the copy last lost some bytes, or a delete marker.
    removals: Past<Removal>,
    /// When the copy's bucket was made.
    created: Date,
}

#[derive(Clone)]
struct Removal {
    at: Date,
    by: Option<String>,
    is_overwrite: bool,
}

impl Removal {
    /// A lifecycle rule's is [no editor's work](super::expired).
    fn of(key: &str, event: &Event) -> Option<(Subject, Removal)> {
        let (id, is_overwrite) = match event.what {
            EventKind::DeleteVersion => (event.id, false),
            EventKind::Delete => (Some(event.id?), false),
            _ => (Some(event.replaced?), true),
        };
        let by = Some(event.by.clone()?);
        Some((Subject::of(key, id), Removal { at: event.at, by, is_overwrite }))
    }
}

impl Conflicts {
    pub async fn new(sites: &Sites<'_>, buckets: &Buckets) -> Result<Conflicts> {
        let created = buckets.copy.rebuild_and_creation().map(|(_, created)| created);
        let path = checkpoint::path_for(&("tokens", &sites.bucket.name, created));
        let mut own_tokens: BTreeSet<String> = checkpoint::load(&path).unwrap_or_default();
        // Without the file, a mirror with a later token only doubts more.
        if own_tokens.insert(sites.to.get::<Grant>("/v1/whoami").await?.name)
            && let Err(error) = checkpoint::save(&own_tokens, &path)
        {
            eprintln!("{error:#}");
        }
        Ok(Conflicts {
            own_tokens,
            displaced: Past::new(|key, it| {
                use EventKind::{Delete, DeleteVersion, EarlierPut};
                // An upload that is saved under a later one has been displaced from the start.
                let is_own = matches!(it.what, Delete | DeleteVersion | EarlierPut);
                Some((Subject::of(key, if is_own { it.id } else { it.replaced }?), it.at))
            }),
            tagged: Past::new(|key, it| {
                Some((Subject::of(key, it.id.filter(|_| it.what == EventKind::Tag)?), ()))
            }),
            writers: Past::new(|key, it| {
                let version = it.version.filter(|_| it.what == EventKind::Put)?;
                Some((Subject::of(key, version), it.by.clone()))
            }),
            taggers: Past::new(|key, it| {
                let version = it.version.filter(|_| it.what == EventKind::Tag)?;
                Some((Subject::of(key, version), it.by.clone()))
            }),
            removals: Past::new(Removal::of),
            created: created.unwrap_or(EVER),
        })
    }

    /// For when the copy is in step. Tags are few, and take the longest search.
    pub fn free_memory(&mut self) {
        self.displaced.forget();
        self.writers.forget();
        self.removals.forget();
    }

    /// For a version of the original that the copy is to get. With no bytes it is a delete marker.
    pub async fn check_addition(
        &self,
        sites: &Sites<'_>,
        key: &str,
        version: VersionId,
        id: Option<ContentId>,
    ) -> Result<()> {
        let since = made(version).max(self.created);
        let removal = self.removals.last(sites.copy(), Subject::of(key, id), since).await?;
        let Some(removal) = removal.filter(|it| it.at > since) else { return Ok(()) };
        // A mirror's deletion may come late, but only of what the original has once deleted too.
        let is_a_mirrors = self.is_own(&removal.by)
            && match id.filter(|_| !removal.is_overwrite) {
                Some(id) => self.was_ever_displaced(sites, key, id).await?,
                None => true,
            };
        ensure!(
            is_a_mirrors,
            "it has been deleted at the copy since the original saved it; \
             mirror that back with --delete, or give --overwrite"
        );
        Ok(())
    }

    /// For a version of the copy that is to be replaced, covered or removed.
    pub async fn check_value(
        &self,
        sites: &Sites<'_>,
        original: &[KeyVersion],
        version: &ObjectDetails,
    ) -> Result<()> {
        let ObjectDetails { summary, attributes, .. } = version;
        let is_same = |it: &&ObjectDetails| {
            (it.summary.id, &it.attributes.headers, &it.attributes.metadata)
                == (summary.id, &attributes.headers, &attributes.metadata)
        };
        let current = original.last().and_then(|it| it.object.as_ref()).filter(is_same);
        // With a later date, somebody may have gone back to it at the copy.
        let mut all = original.iter().flat_map(|it| &it.object).filter(is_same);
        if let Some(twin) =
            current.or_else(|| all.rfind(|it| it.summary.modified >= summary.modified))
        {
            return self.check_tags(sites, version, &twin.attributes.tags).await;
        }
        let (subject, written) = (Subject::of(&summary.key, summary.id), made(summary.version));
        let has_moved_on = self.displaced.any(sites.original(), subject, written, |&at| at > written).await?
                // A mirror may have written it late, and the two sites' clocks may differ.
                || self.is_by_a_mirror(sites, &summary.key, summary.version).await?
                    && self.was_ever_displaced(sites, &summary.key, summary.id).await?;
        ensure!(has_moved_on, "the copy has a value that the original has not had since; {CURE}");
        Ok(())
    }

    /// For a version of the copy that is to get these.
    pub async fn check_tags(
        &self,
        sites: &Sites<'_>,
        ObjectDetails { summary, attributes, .. }: &ObjectDetails,
        new: &Tags,
    ) -> Result<()> {
        if attributes.tags == *new {
            return Ok(());
        }
        let (key, version) = (&summary.key, summary.version);
        let tagger =
            self.taggers.last(sites.copy(), Subject::of(key, version), made(version)).await?;
        // Otherwise it may lack a tag because somebody has removed that.
        let only_adds = attributes.tags.iter().all(|(name, value)| new.get(name) == Some(value));
        if only_adds && tagger.is_none() {
            return Ok(());
        }
        // The event of another's tagging may have expired, so the original must have one.
        let has_moved_on = tagger.is_none_or(|it| self.is_own(&it))
            && (self
                .tagged
                .any(sites.original(), Subject::of(key, summary.id), EVER, |()| true)
                .await?
                || self.was_ever_displaced(sites, key, summary.id).await?);
        ensure!(has_moved_on, "the copy has tags that the original has not had since; {CURE}");
        Ok(())
    }

    async fn was_ever_displaced(
        &self,
        sites: &Sites<'_>,
        key: &str,
        id: ContentId,
    ) -> Result<bool> {
        self.displaced.any(sites.original(), Subject::of(key, id), EVER, |_| true).await
    }

    async fn is_by_a_mirror(
        &self,
        sites: &Sites<'_>,
        key: &str,
        version: VersionId,
    ) -> Result<bool> {
        let subject = Subject::of(key, version);
        self.writers.any(sites.copy(), subject, made(version), |it| self.is_own(it)).await
    }

    fn is_own(&self, token: &Option<String>) -> bool {
        token.as_ref().is_some_and(|it| self.own_tokens.contains(it))
    }
}

/// When it was written there. Its date may be far older, after a copy or an undelete.
fn made(version: VersionId) -> Date {
    version.made().into()
}

impl Sites<'_> {
    fn original(&self) -> Source<'_> {
        Source { api: &self.from, bucket: self.bucket, prefix: self.prefix }
    }

    fn copy(&self) -> Source<'_> {
        Source { api: &self.to, bucket: self.bucket, prefix: self.prefix }
    }
}
