//! The spans of a volume in which a node lacks something, and what repair has found out there.
//!
//! A new node lacks everything, so only counts are kept. The stripes themselves are worked out
//! again when a span's turn comes.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use protocol::{Extent, NodeId, ShardSet, Slice, StripeSet, fleet::Loss};
use tokio::time::Instant;

use super::{lag::Lag, new_stripes::NewStripes};

/// Spans go by their first extent. No map has one in which nothing is lacking.
#[derive(Default)]
pub struct Gaps {
    slices: Vec<Slice>,
    /// In the order of the slices, as are the totals.
    tallies: BTreeMap<Extent, Box<[Tally]>>,
    totals: Vec<u64>,
    findings: BTreeMap<Extent, Findings>,
    /// Where a slice lacks stripes that no previous holder is keeping for it.
    exposed: BTreeMap<Extent, BTreeMap<Slice, Lag>>,
    /// Those of them in which it has missed uploads.
    missed: BTreeSet<Extent>,
    pub(super) new_stripes: NewStripes,
}

/// The required slivers that one slice lacks in one span, and isn't excused.
#[derive(Clone, Copy)]
struct Tally {
    slivers: u32,
    all_lost: bool,
    /// It lacks others too, which it is excused.
    has_excuse: bool,
}

/// What a repair pass has learned about the stripes of its window.
pub enum Finding {
    NoCopy(NoCopy),
    Lost(Lost),
    Excused(Excused),
}

#[derive(Default)]
struct Findings {
    no_copy: NoCopy,
    lost: Lost,
    excused: Excused,
}

/// What no previous holder offered.
#[derive(Clone, Default)]
pub struct NoCopy {
    /// The node's other shards may lack the same stripes, and yet have copies to come.
    pub shards: ShardSet,
    pub stripes: StripeSet,
}

/// Stripes that too few nodes have for any repair, and of which none has a sliver that we lack.
#[derive(Default)]
pub struct Lost {
    pub stripes: StripeSet,
    /// The previous holders that were among those to say so.
    pub asked: BTreeSet<NodeId>,
    /// That of the roster by which the nodes were asked.
    pub returns: u32,
}

/// Stripes that a full node needn't fetch, since n − f of this epoch's holders have them.
///
/// Such a stripe is as safe as one that was certified in this epoch without the node. If it were
/// required of the node, a change could wait for space that only the change's end releases.
#[derive(Default)]
pub struct Excused {
    /// Its shards that have no previous holders, whose copies would be released when this node
    /// reported ready.
    pub shards: ShardSet,
    pub stripes: StripeSet,
}

impl Gaps {
    /// A switch changes the previous holders, so what was lost or excused must be found out again.
    pub(super) fn begin_epoch(&mut self, slices: Vec<Slice>) {
        let Gaps { mut findings, exposed, .. } = std::mem::take(self);
        if slices.is_empty() {
            return;
        }
        findings.retain(|span, found| {
            (found.lost, found.excused) = Default::default();
            exposed.contains_key(span)
        });
        *self =
            Gaps { totals: vec![0; slices.len()], slices, findings, exposed, ..Gaps::default() };
    }

    /// Takes in what each slice lacks in a span, on each axis, and gives it all together. The
    /// node had all that was certified up to `whole_at`, as far as it knew.
    pub(super) fn update(
        &mut self,
        span: Extent,
        required: &StripeSet,
        whole_at: Instant,
        lacking: impl Fn(Slice) -> Vec<StripeSet>,
    ) -> StripeSet {
        let (mut all, mut none) = (StripeSet::new(), Findings::default());
        let found = self.findings.get_mut(&span).unwrap_or(&mut none);
        let (mut earlier, mut exposed) =
            (self.exposed.remove(&span).unwrap_or_default(), BTreeMap::new());
        let tally = |&slice: &Slice| {
            let (mut tally, mut lacked) =
                (Tally { slivers: 0, all_lost: true, has_excuse: false }, StripeSet::new());
            for mut stripes in lacking(slice) {
                lacked |= &stripes;
                stripes &= required;
                if found.excused.shards.contains(slice.shard) {
                    tally.has_excuse |= !stripes.is_disjoint(&found.excused.stripes);
                    stripes -= &found.excused.stripes;
                }
                tally.slivers += stripes.len() as u32;
                tally.all_lost &= stripes.is_subset(&found.lost.stripes);
            }
            let mut no_copy = (&lacked & &found.excused.stripes) | (&lacked - required);
            if found.no_copy.shards.contains(slice.shard) {
                no_copy |= &lacked & &found.no_copy.stripes;
            }
            if !no_copy.is_empty() {
                let lag = earlier.remove(&slice).unwrap_or(Lag::since(whole_at));
                exposed.entry(slice).or_insert(lag).update(no_copy);
            }
            self.new_stripes.update((slice, span), &lacked, required, whole_at);
            all |= &lacked;
            tally
        };
        let tallies = self.slices.iter().map(tally).collect();
        found.lost.stripes &= &all;
        found.no_copy.stripes &= &all;
        let missed = &all - required;

        self.set_tallies(span, (!all.is_empty()).then_some(tallies));
        if all.is_empty() {
            self.findings.remove(&span);
        }
        match missed.is_empty() {
            true => self.missed.remove(&span),
            false => self.missed.insert(span),
        };
        self.exposed.extend((!exposed.is_empty()).then_some((span, exposed)));
        all
    }

    fn set_tallies(&mut self, span: Extent, new: Option<Box<[Tally]>>) {
        let old = self.tallies.remove(&span);
        for (nth, total) in self.totals.iter_mut().enumerate() {
            let slivers = |of: &Option<Box<[Tally]>>| of.as_ref().map_or(0, |it| it[nth].slivers);
            *total = *total + u64::from(slivers(&new)) - u64::from(slivers(&old));
        }
        self.tallies.extend(new.map(|new| (span, new)));
    }

    /// Records the part of a finding that lies in a span. Gives the stripes that are newly lost.
    pub(super) fn note(
        &mut self,
        extents: std::ops::Range<Extent>,
        finding: &Finding,
    ) -> StripeSet {
        if !self.tallies.contains_key(&extents.start) {
            return StripeSet::new();
        }
        let found = self.findings.entry(extents.start).or_default();
        match finding {
            Finding::NoCopy(NoCopy { shards, stripes }) => {
                found.no_copy = NoCopy { shards: shards.clone(), stripes: stripes.within(extents) };
            }
            Finding::Excused(Excused { shards, stripes }) => {
                found.excused =
                    Excused { shards: shards.clone(), stripes: stripes.within(extents) };
            }
            &Finding::Lost(Lost { ref stripes, ref asked, returns }) => {
                let lost = Lost { stripes: stripes.within(extents), asked: asked.clone(), returns };
                let before = std::mem::replace(&mut found.lost, lost);
                return &found.lost.stripes - &before.stripes;
            }
        }
        StripeSet::new()
    }

    pub(super) fn forget_losses(&mut self) {
        self.findings.values_mut().for_each(|found| found.lost = Lost::default());
        self.tallies.values_mut().flatten().for_each(|tally| tally.all_lost = tally.slivers == 0);
    }

    pub(super) fn has_slices(&self) -> bool {
        !self.slices.is_empty()
    }

    pub(super) fn first_from(&self, from: Extent) -> Option<Extent> {
        self.tallies.range(from..).next().map(|(&span, _)| span)
    }

    pub(super) fn last_before(&self, end: Option<Extent>) -> Option<Extent> {
        let end = end.map_or(Bound::Unbounded, Bound::Excluded);
        self.tallies.range((Bound::Unbounded, end)).next_back().map(|(&span, _)| span)
    }

    pub(super) fn first_missed_from(&self, from: Extent) -> Option<Extent> {
        self.missed.range(from..).next().copied()
    }

    pub(super) fn backdate(&mut self, span: Extent, since: Instant) {
        let lags = self.exposed.get_mut(&span).into_iter().flat_map(BTreeMap::values_mut);
        lags.for_each(|lag| lag.backdate(since));
    }

    pub(super) fn exposed(&self) -> impl Iterator<Item = Extent> {
        self.exposed.keys().copied()
    }

    pub(super) fn slices(&self) -> &[Slice] {
        &self.slices
    }

    pub(super) fn behind(&self, at_once: bool) -> BTreeSet<Slice> {
        let lags = self.exposed.values().flatten();
        lags.filter(|(_, lag)| at_once || lag.is_behind()).map(|(&slice, _)| slice).collect()
    }

    /// The earliest that any of the other slices last had everything.
    pub(super) fn caught_up_to(&self, but_for: &BTreeSet<Slice>) -> Option<Instant> {
        let lags = self.exposed.values().flatten().filter(|(slice, _)| !but_for.contains(slice));
        lags.map(|(_, lag)| lag.caught_up_to()).min()
    }

    /// The slices that lack required slivers of which they are excused.
    pub fn excused(&self) -> BTreeSet<Slice> {
        let spans = self.findings.iter().filter(|(_, it)| !it.excused.stripes.is_empty());
        let tallies = spans.filter_map(|(span, _)| self.tallies.get(span));
        let tallies = tallies.flat_map(|it| self.slices.iter().zip(it));
        tallies.filter(|(_, it)| it.has_excuse).map(|(&slice, _)| slice).collect()
    }

    pub(super) fn has_no_copy(&self) -> bool {
        self.findings.values().any(|found| !found.no_copy.stripes.is_empty())
    }

    pub(super) fn are_all_lost(&self) -> bool {
        self.tallies.values().flatten().all(|tally| tally.all_lost)
    }

    /// The lost and the excused stripes of these spans.
    pub(super) fn lost_and_excused(&self, spans: &[Extent]) -> (StripeSet, StripeSet) {
        let found = spans.iter().filter_map(|span| self.findings.get(span));
        found.fold(Default::default(), |(lost, excused), found| {
            (lost | &found.lost.stripes, excused | &found.excused.stripes)
        })
    }

    pub fn lost(&self) -> StripeSet {
        self.findings.values().fold(StripeSet::new(), |all, found| &all | &found.lost.stripes)
    }

    /// Each slice, with the required slivers that it lacks.
    pub fn slivers(&self) -> impl Iterator<Item = (Slice, u64)> {
        self.slices.iter().copied().zip(self.totals.iter().copied())
    }

    /// What to report of a slice, if it lacks something, and all that it lacks is lost. A previous
    /// holder counts as asked only if it was asked about every part of that.
    pub fn loss(&self, slice: Slice, returns: u32) -> Option<Loss> {
        let nth = self.slices.binary_search(&slice).ok()?;
        let mut asked = None;
        for (span, tallies) in self.tallies.iter().filter(|(_, it)| it[nth].slivers > 0) {
            let here = &self.findings.get(span).filter(|_| tallies[nth].all_lost)?.lost.asked;
            asked = Some(asked.map_or_else(|| here.clone(), |before| &before & here));
        }
        Some(Loss { slice, asked: asked?.into_iter().collect(), returns })
    }
}
