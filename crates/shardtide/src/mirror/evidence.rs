//! Reading as much of both sites' events as the [verdict](super::conflicts) on a plan needs.

use anyhow::Result;
use protocol::{events::KEPT_FOR, fixity::Date, objects::KeyVersion};

use super::{
    conflicts::{CopysBucket, Site, Verdict, judge},
    edits::lineage_of,
    past::{Found, Past, Source},
    plan::Step,
    sites::{Buckets, Sites},
};

/// A version's ID has a date by the clock of the site that first had it, which may be ahead of the copy's.
const CLOCKS_APART_SECONDS: u64 = 24 * 3600;

pub struct Evidence {
    original: Past,
    copy: Past,
    /// A date of the copy's, if all its edits until then are known to have been settled.
    settled_at: Option<Date>,
}

impl Evidence {
    pub fn new(buckets: &Buckets, settled_at: Option<Date>) -> Evidence {
        Evidence {
            original: Past::new(buckets.clusters.copy, buckets.created, false),
            copy: Past::new(buckets.clusters.original, buckets.copy_created, true),
            settled_at,
        }
    }

    /// For when the copy is in step. The copy's own edits are few, and every new key asks about them.
    pub fn free_memory(&mut self) {
        self.original.forget();
    }

    /// Also says whether anybody else has edited the key at the copy.
    pub async fn verdict(
        &self,
        (sites, buckets, key): (&Sites<'_>, &Buckets, &str),
        (original, copy): (&[KeyVersion], &[KeyVersion]),
        steps: &[Step<'_>],
        now: Date,
    ) -> Result<(Verdict, bool)> {
        let Sites { from, to, bucket, prefix, .. } = sites;
        let [from, to] = [from, to].map(|api| Source { api, bucket, prefix });
        let added =
            steps.iter().filter_map(Step::added).map(|it| lineage_of(it).id().made().into());
        let since = added.chain([self.settled_at.unwrap_or(Date(0))]).min().expect("it has one");
        let seconds = now.0.saturating_sub(since.0) / 1000 + CLOCKS_APART_SECONDS;
        let at_copy = self.copy.of_key(to, key, seconds).await?;
        let copys = Site::new(copy, &at_copy.edits, at_copy.is_whole(), buckets.clusters.original);
        let expired = Date(now.0.saturating_sub(KEPT_FOR.as_millis() as u64));
        let remembers_since = if buckets.copy_created < expired { expired } else { Date(0) };
        let bucket = CopysBucket { keeps_versions: buckets.copy_keeps_versions(), remembers_since };
        let null_version = copy.iter().find(|it| it.is_null).map(|it| it.version);
        let mut found = Found::default();
        loop {
            let originals =
                Site::new(original, &found.edits, found.is_whole(), buckets.clusters.copy);
            let verdict = judge(steps, (&originals, &copys), bucket, null_version);
            if found.is_whole() || matches!(verdict, Verdict::Safe | Verdict::Skip(_)) {
                return Ok((verdict, !at_copy.edits.is_empty()));
            }
            found = self.original.of_key(from, key, found.seconds + 1).await?;
        }
    }
}
