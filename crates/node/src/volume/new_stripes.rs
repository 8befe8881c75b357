//! Whether a slice has the stripes that were certified in this epoch.
//!
//! In a change they are with the new committee, and older ones with the old. Each may lose f shards,
//! so a successor that has only older stripes to rebuild takes nothing from the new one's margin.

use std::collections::{BTreeMap, BTreeSet};

use protocol::{Extent, Slice, StripeSet};
use tokio::time::Instant;

use super::lag::Lag;

/// Spans go by their first extent.
#[derive(Default)]
pub struct NewStripes {
    /// The ledger's list, as of when the live set was whole or later. Only that can tell which of
    /// the required stripes are new.
    listed: Option<StripeSet>,
    /// Where a slice lacks required stripes that are on that list.
    lacking: BTreeSet<(Slice, Extent)>,
    /// Where it lacks stripes that came later, and may still be on their way.
    missed: BTreeMap<(Slice, Extent), Lag>,
}

impl NewStripes {
    pub fn is_listed(&self) -> bool {
        self.listed.is_some()
    }

    /// Their spans must then be updated.
    pub fn list(&mut self, stripes: StripeSet) {
        self.listed = Some(stripes);
    }

    /// Takes in what a slice lacks in a span.
    pub fn update(
        &mut self,
        place: (Slice, Extent),
        lacked: &StripeSet,
        required: &StripeSet,
        whole_at: Instant,
    ) {
        match self.listed.as_ref().is_some_and(|it| !it.is_disjoint(&(lacked & required))) {
            true => self.lacking.insert(place),
            false => self.lacking.remove(&place),
        };
        match lacked - required {
            missed if missed.is_empty() => _ = self.missed.remove(&place),
            missed => self.missed.entry(place).or_insert(Lag::since(whole_at)).update(missed),
        }
    }

    pub fn are_all_in(&self, slice: Slice) -> bool {
        let spans = (slice, Extent(0))..=(slice, Extent::MAX);
        self.is_listed()
            && self.lacking.range(spans.clone()).next().is_none()
            && !self.missed.range(spans).any(|(_, lag)| lag.is_behind())
    }
}
