//! Comparing keys on the two clusters, and carrying out their [plans](super::plan).

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, stream};
use protocol::{
    catalog::CatalogError,
    objects::{NewObject, ObjectDetails, ObjectSummary},
};
use serde_json::json;

use super::{
    meters::Meters,
    plan::{Deletions, Step, lacks_lost_version, plan},
};
use crate::{
    api::Api,
    bucket::Bucket,
    failure::{Failures, is_forbidden, later},
    output::{self, Output},
    transfer::{Batch, Content, Job, Meter, SendWindow, Upload},
};

/// Each takes several round trips between the sites.
const KEYS_AT_ONCE: u64 = 64;

pub struct Copier<'a> {
    pub from: &'a Api,
    pub to: &'a Api,
    pub bucket: &'a Bucket,
    pub passes_deletions: bool,
    pub window: SendWindow,
    pub meters: &'a Meters,
    pub output: Output,
}

type Key = (String, Deletions);

impl Job for Key {
    fn size(&self) -> Option<u64> {
        Some(0)
    }
}

impl Copier<'_> {
    /// Gives back those that are not in step, and notes why.
    pub async fn bring_in_step(
        &self,
        keys: BTreeMap<String, Deletions>,
        copy_keeps_versions: bool,
        failures: &mut Failures,
    ) -> Result<BTreeMap<String, Deletions>> {
        let mut failed = BTreeMap::new();
        let work = async |to: &Api, key: &Key| self.one(to, key, copy_keeps_versions).await;
        let report = |key: Key, outcome: Result<bool>| {
            let lost = || later("a version of it is lost: too few nodes have its bytes");
            let outcome = outcome.and_then(|is_whole| is_whole.then_some(()).ok_or_else(lost));
            if failures.note(outcome.with_context(|| self.bucket.url(&key.0))).is_none() {
                failed.extend([key]);
            }
            Ok(())
        };
        Batch::new(self.to, KEYS_AT_ONCE).run(stream::iter(keys).map(Ok), work, report).await?;
        Ok(failed)
    }

    /// Says whether the copy has every version. One that is lost is no sign of an outage, and so no error.
    async fn one(&self, to: &Api, (key, deletions): &Key, keeps_versions: bool) -> Result<bool> {
        let mut deletions = deletions.clone();
        loop {
            let locked = deletions.locked.len();
            let is_whole = self.follow_plan(to, key, &mut deletions, keeps_versions).await?;
            // Otherwise a version that has had to stay may hide the current one.
            if deletions.locked.len() == locked {
                return Ok(is_whole);
            }
        }
    }

    async fn follow_plan(
        &self,
        to: &Api,
        key: &str,
        deletions: &mut Deletions,
        keeps_versions: bool,
    ) -> Result<bool> {
        let bucket = self.bucket;
        let (original, copy) =
            tokio::try_join!(bucket.versions(self.from, key), bucket.versions(to, key))?;
        let has_versions = original.iter().any(|it| !it.is_null);
        ensure!(keeps_versions || !has_versions, later("versioning has only just been enabled"));
        for step in plan(&original, &copy, self.passes_deletions.then_some(deletions)) {
            let (what, outcome) = match step {
                Step::Copy(object) => ("copy", self.copy(to, object.clone()).await),
                Step::Tag(version, tags) => ("tag", bucket.tag(to, key, version, tags).await),
                Step::Delete => ("delete", bucket.delete(to, key, None).await),
                Step::DeleteVersion(it) => match bucket.delete(to, key, Some(it)).await {
                    // As a failure it would be tried for years, and enough of those stop the mirror.
                    Err(error) if is_locked(&error) => {
                        eprintln!("{}: the copy keeps a version that is locked", bucket.url(key));
                        deletions.locked.insert(it);
                        continue;
                    }
                    outcome => ("delete_version", outcome),
                },
            };
            outcome?;
            self.meters.changes.inc();
            let mut answer = json!({"what": what, "bucket": bucket.name, "key": key});
            let mut line = format!("{what} {}", bucket.url(key));
            if let Step::Copy(ObjectDetails { summary, .. }) = step {
                (answer["id"], answer["size"]) = (json!(summary.id), json!(summary.size));
                line += &format!(" ({})", output::size(summary.size));
            }
            self.output.show(&answer, line)?;
        }
        Ok(!lacks_lost_version(&original, &copy))
    }

    async fn copy(
        &self,
        api: &Api,
        ObjectDetails { summary, attributes }: ObjectDetails,
    ) -> Result<()> {
        let ObjectSummary { key, id, size, modified, etag, .. } = summary;
        let object = NewObject { key, id, attributes, etag: Some(etag), modified: Some(modified) };
        let (content, object) = (Content::Remote(self.from), Some((self.bucket, object)));
        let upload =
            Upload { api, window: &self.window, meter: Meter::hidden(), content, id, size, object };
        if upload.save().await?.was_sent {
            self.meters.sent_bytes.inc_by(size);
        }
        Ok(())
    }
}

/// A token that lacks the role gets the same status.
fn is_locked(error: &anyhow::Error) -> bool {
    is_forbidden(error) && error.to_string().contains(&CatalogError::Locked.to_string())
}
