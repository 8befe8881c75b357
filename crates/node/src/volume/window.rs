//! Choosing the stripes for a repair pass.
//!
//! A pass asks a thousand nodes about its stripes, so it gets a bounded *window* of them. Windows
//! go up from the lowest extent, which keeps a volume's rebuilders in step and helpers' reads in
//! order. There are two exceptions. A missed upload counts against f, so it can't wait days at the
//! far end, and every other window is for those. And a window that is stuck is passed over until
//! the rest has had its turn.

use std::collections::BTreeSet;

use protocol::{Extent, StripeSet};
use tokio::time::Instant;

use super::{Finding, FollowedVolume, Lacking, NoCopy, STRAGGLER_GRACE, gaps::Gaps};

/// Stripes that some slice lacks, and that no gateway is going to deliver any more.
#[derive(Clone, Default)]
pub struct Window {
    pub stripes: StripeSet,
    /// Earlier passes have found them lost, and all that is lacking outside the window too.
    pub all_is_lost: bool,
    spans: Vec<Extent>,
    /// There are further gaps, which did not fit.
    pub is_partial: bool,
    /// It is for missed uploads, and out of order.
    pub is_for_missed: bool,
}

#[derive(Default)]
pub struct Windows {
    under_repair: Window,
    passed_over: BTreeSet<Extent>,
    missed_had_their_turn: bool,
}

impl Windows {
    pub fn under_repair(&self) -> impl Iterator<Item = Extent> {
        self.under_repair.spans.iter().copied()
    }

    pub fn reconsider(&mut self, span: Extent) {
        self.passed_over.remove(&span);
    }
}

impl FollowedVolume {
    /// The window for the next pass, if there is anything to repair.
    pub fn next_window(&mut self, lacking: Lacking) -> Option<Window> {
        self.gaps()?;
        let mut window = self.fill_window(Gaps::first_from, lacking);
        if window.stripes.is_empty() && !std::mem::take(&mut self.windows.passed_over).is_empty() {
            window = self.fill_window(Gaps::first_from, lacking);
        }
        if window.is_partial && !self.windows.missed_had_their_turn {
            let missed = self.fill_window(Gaps::first_missed_from, lacking);
            if !missed.stripes.is_empty() {
                window = Window { is_partial: true, is_for_missed: true, ..missed };
            }
        }
        let (lost, _) = self.gaps.lost_and_excused(&window.spans);
        window.all_is_lost = window.stripes.is_subset(&lost) && self.gaps.are_all_lost();
        (!window.stripes.is_empty()).then_some(window)
    }

    fn fill_window(
        &mut self,
        next: fn(&Gaps, Extent) -> Option<Extent>,
        lacking: Lacking,
    ) -> Window {
        let (mut window, mut extents, mut from) = (Window::default(), 0, Extent(0));
        while let Some(span) = next(&self.gaps, from) {
            from = span.next();
            if self.windows.passed_over.contains(&span) {
                continue;
            }
            if extents >= self.size.extents() || window.spans.len() >= self.size.spans() {
                window.is_partial = true;
                break;
            }
            let mut due = self.look_at(span, lacking);
            for (_, new) in self.stragglers.iter().filter(|it| it.0.elapsed() < STRAGGLER_GRACE) {
                due -= new;
            }
            if !due.is_empty() {
                extents += due.extents().count();
                window.stripes |= due;
                window.spans.push(span);
            }
        }
        window
    }

    /// About a window of the last required stripes that are lacking before `end`, and its first
    /// extent.
    pub fn gaps_before(
        &mut self,
        mut end: Option<Extent>,
        lacking: Lacking,
    ) -> Option<(Extent, StripeSet)> {
        let (mut stripes, mut spans) = (StripeSet::new(), 0);
        while spans < self.size.spans()
            && stripes.extents().count() < self.size.extents()
            && let Some(span) = self.gaps.last_before(end)
        {
            let lacked = self.look_at(span, lacking);
            stripes |= self.required.as_ref()?.older_of(&lacked);
            (end, spans) = (Some(span), spans + 1);
        }
        Some((end.filter(|_| spans > 0)?, stripes))
    }

    /// Records which of the stripes that were `asked` about no previous holder offered. They may lie
    /// outside the window, and have been lacking `since` that time at least.
    pub fn note_no_copy(
        &mut self,
        asked: &StripeSet,
        no_copy: &NoCopy,
        since: Instant,
        lacking: Lacking,
    ) {
        let finding = Finding::NoCopy(no_copy.clone());
        for span in self.spans_of(asked) {
            self.gaps.note(self.size.span_of(span), &finding);
            self.look_at(span, lacking);
            if !no_copy.stripes.within(self.size.span_of(span)).is_empty() {
                self.gaps.backdate(span, since);
            }
        }
    }

    /// A node has come back, so whatever seemed lost has to be looked for again.
    pub fn forget_losses(&mut self) {
        self.gaps.forget_losses();
        self.windows.passed_over.clear();
    }

    pub fn begin_pass(&mut self, window: Window) {
        self.windows.under_repair = window;
    }

    /// Records what the pass has found out about its window. Gives the stripes that are newly lost.
    pub fn note(&mut self, finding: &Finding) -> StripeSet {
        let spans = self.windows.under_repair().map(|span| self.size.span_of(span));
        spans.fold(StripeSet::new(), |lost, span| lost | self.gaps.note(span, finding))
    }

    /// `is_stuck` if repair has tried all its methods, and got nowhere.
    pub fn end_pass(&mut self, wrote: bool, is_stuck: bool, lacking: Lacking) {
        let window = std::mem::take(&mut self.windows.under_repair);
        window.spans.iter().for_each(|&span| drop(self.look_at(span, lacking)));
        let (lost, excused) = self.gaps.lost_and_excused(&window.spans);
        if !window.is_partial {
            self.windows.passed_over.clear();
        } else if !wrote && (is_stuck || window.stripes.is_subset(&(lost | excused))) {
            self.windows.passed_over.extend(window.spans);
        }
        self.windows.missed_had_their_turn = window.is_for_missed && wrote;
    }
}
