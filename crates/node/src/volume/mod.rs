//! One volume as a node follows it: its live set, and what the node lacks of that.
//!
//! A volume has millions of extents, so nothing here looks at all of them at once. They are
//! compared with the disk a *span* at a time: when the ledger changes one, when it is to be
//! repaired, and in a recount that goes round and round to find what the disk has lost.

mod gaps;
mod lag;
mod new_stripes;
#[cfg(test)]
mod tests;
mod window;

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use protocol::{Baseline, Cursor, Extent, LiveSet, LiveSetPage, PageSize, Slice, StripeSet};
use tokio::time::Instant;

use self::{gaps::Gaps, lag::BEHIND_AFTER, window::Windows};
pub use self::{
    gaps::{Excused, Finding, Lost, NoCopy},
    window::Window,
};

/// A gateway goes on delivering after the quorum, so a new stripe's slivers are given this long
/// to arrive before they count as missed.
pub const STRAGGLER_GRACE: Duration = Duration::from_millis(1500);

/// Asks the store which of these stripes a slice lacks, on each axis.
pub type Lacking<'a> = &'a dyn Fn(Slice, &StripeSet) -> Vec<StripeSet>;

pub struct FollowedVolume {
    size: PageSize,
    live_set: LiveSet,
    /// When the live set was last whole, or else when the node began to follow it.
    whole_at: Instant,
    /// What was live when the set was first whole in this epoch. Readiness is measured against it,
    /// so no amount of uploading adds to what a change waits for.
    required: Option<Baseline>,
    required_at: Instant,
    /// Stripes that the node has only just heard of, oldest first.
    stragglers: VecDeque<(Instant, StripeSet)>,
    gaps: Gaps,
    count_from: Extent,
    /// The recount has been all the way round in this epoch (rule 3).
    is_counted: bool,
    behind: BTreeSet<Slice>,
    /// The node has restarted, and has yet to lack nothing here. Gateways take seconds to find it
    /// again, so it goes on missing uploads after it has fetched those that it came back without.
    is_returning: bool,
    /// When it last forgot all that it had found out: at a switch, or to load its live set anew.
    began: Instant,
    /// When this epoch's survey of the previous holders began, once it has ended.
    surveyed: Option<Instant>,
    is_sure: bool,
    windows: Windows,
    /// Those that have left the live set in this run, among the fragments that a rebuild has spared.
    pub dropped: StripeSet,
}

impl FollowedVolume {
    pub fn new(size: PageSize) -> FollowedVolume {
        FollowedVolume {
            size,
            live_set: LiveSet::default(),
            whole_at: Instant::now(),
            required: None,
            required_at: Instant::now(),
            stragglers: VecDeque::new(),
            gaps: Gaps::default(),
            count_from: Extent(0),
            is_counted: false,
            behind: BTreeSet::new(),
            is_returning: false,
            began: Instant::now(),
            surveyed: None,
            is_sure: false,
            windows: Windows::default(),
            dropped: StripeSet::new(),
        }
    }

    /// One that the node had before it restarted.
    pub fn resumed(size: PageSize) -> FollowedVolume {
        FollowedVolume { is_returning: true, ..FollowedVolume::new(size) }
    }

    pub fn live_set(&self) -> &LiveSet {
        &self.live_set
    }

    /// Those of these stripes that a change need not read back, and has no time for, once a whole
    /// set of this epoch can tell. Any that is yet certified takes this epoch's acknowledgements.
    pub fn not_live(&self, stripes: &StripeSet) -> Option<StripeSet> {
        let is_whole = matches!(self.live_set.cursor(), Cursor::Whole(_));
        (is_whole && self.required.is_some()).then(|| stripes - self.live_set.live())
    }

    /// See [`LiveSet::share`].
    pub fn share(&mut self, held: &StripeSet) {
        self.live_set.share(held);
    }

    /// `held` are the slices of this volume that the node has to keep complete.
    pub fn begin_epoch(&mut self, held: Vec<Slice>) {
        (self.required, self.surveyed, self.windows) = (None, None, Windows::default());
        self.began = Instant::now();
        self.stragglers.clear();
        self.gaps.begin_epoch(held);
        self.count_anew();
    }

    /// Says nothing more of what is lacking, until it has looked at everything anew.
    pub fn count_anew(&mut self) {
        (self.count_from, self.is_counted) = (Extent(0), false);
    }

    /// Returns how many stripes the ledger has [forgotten](protocol::Applied::forgotten).
    pub fn apply(&mut self, page: LiveSetPage<StripeSet>, lacking: Lacking) -> u64 {
        let (is_last, now) = (page.is_last(), Instant::now());
        let applied = self.live_set.apply(page);
        self.dropped |= &applied.removed;
        if self.required.is_some() {
            for span in self.spans_of(&(&applied.added | &applied.removed)) {
                self.look_at(span, lacking);
                self.windows.reconsider(span);
            }
            self.stragglers.retain(|(heard, _)| now < *heard + STRAGGLER_GRACE);
            self.stragglers.push_back((now, applied.added));
        }
        if is_last {
            self.whole_at = now;
            if self.required.is_none() {
                (self.required, self.required_at) = (Some(self.live_set.baseline()), now);
            }
        }
        applied.forgotten
    }

    /// Compares these stripes with the disk now, without waiting for the recount to come to them.
    pub fn look_again(&mut self, stripes: &StripeSet, lacking: Lacking) {
        for span in self.spans_of(stripes) {
            self.look_at(span, lacking);
        }
    }

    /// Takes one bounded step of comparing the live set with the disk.
    pub fn check(&mut self, lacking: Lacking) {
        if self.required.is_some() {
            let exposed = self.gaps.exposed().take(self.size.spans());
            for span in BTreeSet::from_iter(exposed.chain(self.windows.under_repair())) {
                self.look_at(span, lacking);
            }
            self.recount(lacking);
        }
        self.is_sure = self.gaps().is_some_and(|gaps| {
            let has_shown = |began: Instant| !gaps.has_no_copy() || began.elapsed() > BEHIND_AFTER;
            gaps.slivers().all(|(_, count)| count == 0) || self.surveyed.is_some_and(has_shown)
        });
        self.behind = self.gaps.behind(self.is_returning);
        let is_healed = |gaps: &Gaps| gaps.slivers().all(|(_, count)| count == 0);
        self.is_returning &= !(self.behind.is_empty() && self.gaps().is_some_and(is_healed));
        if self.whole_at.elapsed() > BEHIND_AFTER {
            self.behind.extend(self.gaps.slices());
        }
    }

    fn recount(&mut self, lacking: Lacking) {
        let mut left = self.size.spans();
        while self.gaps.has_slices()
            && let Some(span) = first_span(self.live_set.live(), self.count_from, self.size)
        {
            if left == 0 {
                return;
            }
            self.look_at(span, lacking);
            (self.count_from, left) = (self.size.span_of(span).end, left - 1);
        }
        (self.count_from, self.is_counted) = (Extent(0), true);
    }

    /// Whether more [checks](Self::check) would make it known what the node lacks.
    pub fn awaits_count(&self) -> bool {
        self.required.is_some() && !self.is_counted
    }

    /// What the node lacks, once that is known.
    pub fn gaps(&self) -> Option<&Gaps> {
        (self.is_counted || !self.gaps.has_slices()).then_some(&self.gaps)
    }

    /// Of its required stripes, once that is known.
    pub fn missing_slivers(&self) -> Option<u64> {
        Some(self.gaps()?.slivers().map(|(_, count)| count).sum())
    }

    /// Whether it has for some seconds lacked a stripe that no previous holder is keeping for it,
    /// or been unable to tell.
    pub fn is_behind(&self) -> bool {
        !self.behind.is_empty()
    }

    /// Its slices have all that it had heard of by then, unless they are behind. `None` if it holds none.
    pub fn caught_up_to(&self) -> Option<Instant> {
        let lag = self.gaps.caught_up_to(&self.behind);
        self.gaps.has_slices().then(|| lag.map_or(self.whole_at, |it| it.min(self.whole_at)))
    }

    /// Whether it knows what it lacks, and has yet to ask the previous holders about that.
    pub fn awaits_survey(&self) -> bool {
        self.gaps().is_some() && self.surveyed.is_none()
    }

    /// What the survey has found counts from when it `began`, unless that has been forgotten since.
    pub fn note_surveyed(&mut self, began: Instant) {
        self.surveyed = Some(began).filter(|_| began >= self.began);
    }

    /// Whether [`is_behind`](Self::is_behind) covers every required stripe that it lacks and that no
    /// previous holder has.
    pub fn is_sure(&self) -> bool {
        self.is_sure
    }

    /// The slices that it holds, and with which it is not behind.
    pub fn up_to_date(&self) -> impl Iterator<Item = Slice> {
        self.gaps.slices().iter().copied().filter(|slice| !self.behind.contains(slice))
    }

    /// Takes the ledger's list of this epoch's stripes, if that was asked for late enough.
    pub fn note_new_stripes(&mut self, asked: Instant, stripes: StripeSet, lacking: Lacking) {
        if self.required.is_some() && asked >= self.required_at {
            self.gaps.new_stripes.list(stripes.clone());
            self.look_again(&stripes, lacking);
        }
    }

    /// Whether it lacks required stripes, and doesn't yet know how old they are.
    pub fn awaits_new_stripes(&self) -> bool {
        let gaps = self.gaps().filter(|gaps| !gaps.new_stripes.is_listed());
        gaps.is_some_and(|gaps| gaps.slivers().any(|(_, count)| count > 0))
    }

    /// The slices that lack stripes, but none that was certified in this epoch.
    pub fn lacking_only_older(&self) -> impl Iterator<Item = Slice> {
        let gaps = self.gaps().filter(|_| self.whole_at.elapsed() <= BEHIND_AFTER);
        gaps.into_iter().flat_map(|gaps| {
            let unready = gaps.slivers().filter(|&(_, count)| count > 0).map(|(slice, _)| slice);
            unready.filter(|&slice| gaps.new_stripes.are_all_in(slice))
        })
    }

    /// Brings a span's tally up to date, and gives the stripes that any slice lacks there.
    fn look_at(&mut self, span: Extent, lacking: Lacking) -> StripeSet {
        let Some(baseline) = &self.required else { return StripeSet::new() };
        let live = self.live_set.live().within(self.size.span_of(span));
        let required = baseline.older_of(&live);
        self.gaps.update(span, &required, self.whole_at, |slice| lacking(slice, &live))
    }

    /// Each by its first extent.
    fn spans_of(&self, stripes: &StripeSet) -> Vec<Extent> {
        let from = |extent| first_span(stripes, extent, self.size);
        let next = |&span: &Extent| from(self.size.span_of(span).end);
        std::iter::successors(from(Extent(0)), next).collect()
    }
}

/// The first extent of the first span that has any of these stripes from `from` on.
fn first_span(stripes: &StripeSet, from: Extent, size: PageSize) -> Option<Extent> {
    stripes.extents_from(from).next().map(|(extent, _)| size.span_of(extent).start)
}
