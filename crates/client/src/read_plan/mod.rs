//! Choosing whom to ask for the rows of a stripe, and when to ask others. There is no I/O here.
//!
//! The first n − 2f primaries are the payload's rows as they are, so a read fetches the rows that
//! it touches and decodes nothing. If a row's holders are gone or slow, a small read has helpers
//! stand in for them, as the code [plans](Layout::plan) it. A large one, or one that they fail,
//! fetches any n − 2f primaries as well. It takes whichever is complete first.

#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use erasure::{Axis, Layout, Plan, SliverIndex};
use protocol::NodeId;
use tokio::time::Instant;

use crate::SILENT_AFTER;

pub type ByNode = BTreeMap<NodeId, Vec<SliverIndex>>;

/// What the gateway knows of the nodes.
pub trait Nodes {
    /// Those that may have a sliver, the likeliest first.
    fn sources(&self, sliver: SliverIndex) -> impl Iterator<Item = NodeId>;
    /// How long one has owed an answer, or `None` if it is dead or can't be reached.
    fn quiet_for(&self, node: NodeId) -> Option<Duration>;

    fn is_heard_within(&self, node: NodeId, silence: Duration) -> bool {
        self.quiet_for(node).is_some_and(|quiet| quiet < silence)
    }
}

/// What the gateway can spare.
#[derive(Clone, Copy)]
pub struct Load {
    /// Its own backlog may be why answers are late.
    pub is_busy: bool,
    /// What it may have the nodes read to go round a holder that is only late.
    pub hedge_credit: usize,
    pub has_room_to_decode: bool,
}

#[derive(Debug, Default, PartialEq)]
pub struct Actions {
    /// Primaries to fetch.
    pub fetch: ByNode,
    pub degraded_read: Option<DegradedRead>,
    /// The hedging credit that this uses.
    pub hedge_cost: usize,
    /// Take the memory for a decode, [say so](ReadPlan::allow_decode), and ask again.
    pub reserve_memory: bool,
}

#[derive(Debug, PartialEq)]
pub struct DegradedRead {
    /// In order.
    pub rows: Vec<SliverIndex>,
    pub plan: Plan,
    pub helpers: ByNode,
}

/// How far one attempt to read some rows has come.
pub struct ReadPlan {
    /// The slivers whose holders have answered that they lack them.
    pub denied: BTreeSet<SliverIndex>,
    layout: Layout,
    wanted: BTreeSet<SliverIndex>,
    hedge_after: Duration,
    began: Instant,
    rows: Vec<Row>,
    have: usize,
    may_decode: bool,
    /// Whom degraded reads have asked for help, and for which sliver, and whether they failed.
    helpers: BTreeMap<(SliverIndex, NodeId), bool>,
}

/// One primary.
#[derive(Clone, Default)]
struct Row {
    is_here: bool,
    asked: Vec<NodeId>,
    /// Until then, whoever was asked last is expected to answer.
    due: Option<Instant>,
    asked_degraded: bool,
    is_distrusted: bool,
}

impl Row {
    fn is_expected(&self, now: Instant) -> bool {
        self.is_here || self.due.is_some_and(|due| due > now)
    }
}

impl ReadPlan {
    pub fn new(
        layout: Layout,
        wanted: BTreeSet<SliverIndex>,
        hedge_after: Duration,
        now: Instant,
    ) -> ReadPlan {
        ReadPlan {
            denied: BTreeSet::new(),
            // For a small read decoding is a hundred times the work, and would feed an overload.
            may_decode: 2 * wanted.len() >= layout.primaries_needed(),
            rows: vec![Row::default(); layout.code().shards()],
            have: 0,
            began: now,
            helpers: BTreeMap::new(),
            layout,
            wanted,
            hedge_after,
        }
    }

    /// These will be decoded from others.
    pub fn distrust(&mut self, rows: &[SliverIndex]) {
        rows.iter().for_each(|row| self.rows[row.position()].is_distrusted = true);
    }

    pub fn allow_decode(&mut self) {
        self.may_decode = true;
    }

    /// Notes that a primary has come, or that whoever was asked for it has failed.
    pub fn note_answer(&mut self, index: SliverIndex, came: bool) {
        let row = &mut self.rows[index.position()];
        self.have += usize::from(came && !row.is_here);
        row.is_here |= came;
        row.due = None;
    }

    /// Notes a primary that came before this attempt.
    pub fn note_prefetched(&mut self, index: SliverIndex, from: NodeId) {
        self.rows[index.position()].asked.push(from);
        self.note_answer(index, true);
    }

    pub fn note_failed_helper(&mut self, sliver: SliverIndex, node: NodeId) {
        self.helpers.insert((sliver, node), true);
    }

    pub fn have(&self) -> usize {
        self.have
    }

    pub fn has_all_wanted(&self) -> bool {
        self.wanted.iter().all(|&row| self.row(row).is_here)
    }

    pub fn is_done(&self) -> bool {
        self.have >= self.layout.primaries_needed() || self.has_all_wanted()
    }

    /// When something next becomes late.
    pub fn next_due(&self, now: Instant) -> Option<Instant> {
        self.rows.iter().filter_map(|row| row.due).filter(|&due| due > now).min()
    }

    /// All that may have gone into these rows.
    pub fn suspects(&self, damaged: &[SliverIndex]) -> ByNode {
        let is_decoded = !self.has_all_wanted();
        let rows = self.layout.code().indices().filter(|row| is_decoded || damaged.contains(row));
        let fetched = rows.flat_map(|row| self.row(row).asked.iter().map(move |&node| (row, node)));
        by_node(BTreeSet::from_iter(fetched.chain(self.helpers.keys().copied())))
    }

    /// What to ask for now, which from now on counts as asked.
    pub fn next(&mut self, nodes: &impl Nodes, load: Load, now: Instant) -> Actions {
        let mut turn = Turn { plan: self, nodes, now, actions: Actions::default() };
        turn.take(load);
        turn.actions
    }

    fn row(&self, index: SliverIndex) -> &Row {
        &self.rows[index.position()]
    }
}

fn by_node(slivers: impl IntoIterator<Item = (SliverIndex, NodeId)>) -> ByNode {
    let mut by_node = ByNode::new();
    slivers.into_iter().for_each(|(sliver, node)| by_node.entry(node).or_default().push(sliver));
    by_node
}

/// One call of [`ReadPlan::next`].
struct Turn<'a, N> {
    plan: &'a mut ReadPlan,
    nodes: &'a N,
    now: Instant,
    actions: Actions,
}

/// Which nodes may be asked.
#[derive(Clone, Copy, PartialEq)]
enum Among {
    Well,
    All,
}

impl<N: Nodes> Turn<'_, N> {
    /// Takes the cheapest way that promises all the wanted rows.
    fn take(&mut self, load: Load) {
        if self.expect_wanted(Among::Well) {
            return;
        }
        if self.plan.may_decode {
            return self.expect_enough_to_decode();
        }
        if load.is_busy && self.wait_while_holders_look_well() {
            return;
        }
        let degraded_read = self.degraded_read();
        if self.is_only_late() {
            let cost = self.cost_of(degraded_read.as_ref());
            if cost <= load.hedge_credit {
                self.actions.hedge_cost = cost;
            } else if self.keep_waiting() {
                return;
            }
        }
        if let Some(degraded_read) = degraded_read {
            return self.begin(degraded_read);
        }
        // If so many look late that decoding would need some of them, it would be no sooner.
        let well = self
            .plan
            .layout
            .code()
            .indices()
            .filter(|&it| self.helper(Axis::Primary, it).is_some());
        let is_sooner =
            !load.is_busy && load.has_room_to_decode && self.plan.layout.can_decode(well);
        self.actions.reserve_memory = is_sooner || !self.keep_waiting();
    }

    /// The wanted rows that are neither here nor on their way.
    fn late(&self) -> impl Iterator<Item = SliverIndex> {
        self.plan.wanted.iter().copied().filter(|&row| !self.plan.row(row).is_expected(self.now))
    }

    fn expect_wanted(&mut self, among: Among) -> bool {
        let late = Vec::from_iter(self.late());
        late.into_iter().filter(|&row| !self.ask(row, among)).count() == 0
    }

    /// Nodes that look unwell are asked only if the others can't do it.
    fn expect_enough_to_decode(&mut self) {
        let layout = self.plan.layout;
        let expected = self.plan.rows.iter().filter(|row| row.is_expected(self.now)).count();
        let mut short = layout.primaries_needed().saturating_sub(expected);
        for among in [Among::Well, Among::All] {
            for row in layout.code().indices().filter(|&row| layout.primary_len(row) > 0) {
                if short > 0 && !self.plan.row(row).is_expected(self.now) && self.ask(row, among) {
                    short -= 1;
                }
            }
        }
    }

    /// Asks one more node for a primary, if there is one.
    fn ask(&mut self, index: SliverIndex, among: Among) -> bool {
        let (hedge_after, row) = (self.plan.hedge_after, &mut self.plan.rows[index.position()]);
        let may_ask = |node: &NodeId| {
            !row.is_distrusted
                && !row.asked.contains(node)
                && (among == Among::All || self.nodes.is_heard_within(*node, hedge_after))
        };
        let Some(node) = self.nodes.sources(index).find(may_ask) else { return false };
        row.asked.push(node);
        row.due = Some(self.now + hedge_after);
        self.actions.fetch.entry(node).or_default().push(index);
        true
    }

    /// Gives more time to the rows whose nodes look well, but only until they no longer would.
    fn wait_while_holders_look_well(&mut self) -> bool {
        let (nodes, hedge_after) = (self.nodes, self.plan.hedge_after);
        self.wait_longer(|row| hedge_after.checked_sub(nodes.quiet_for(*row.asked.last()?)?));
        self.late().next().is_none()
    }

    /// Whether the rows can be expected from their own sources, however unwell those look.
    fn keep_waiting(&mut self) -> bool {
        let hedge_after = self.plan.hedge_after;
        self.wait_longer(|_| Some(hedge_after));
        self.expect_wanted(Among::All)
    }

    /// Gives more time to the wanted rows that somebody has yet to answer for.
    fn wait_longer(&mut self, worth: impl Fn(&Row) -> Option<Duration>) {
        for index in &self.plan.wanted {
            let row = &mut self.plan.rows[index.position()];
            if let Some(due) = row.due
                && let Some(more) = worth(row)
            {
                row.due = Some(due.max(self.now + more));
            }
        }
    }

    /// Whether each late row has a source, or helpers, that may yet answer.
    fn is_only_late(&self) -> bool {
        let may_come = |index| {
            let row = self.plan.row(index);
            let unasked = self.nodes.sources(index).filter(|node| !row.asked.contains(node));
            let awaited = row.due.and(row.asked.last().copied());
            row.asked_degraded && row.due.is_some()
                || unasked.chain(awaited).any(|node| self.nodes.is_heard_within(node, SILENT_AFTER))
        };
        self.now < self.plan.began + SILENT_AFTER && self.late().all(may_come)
    }

    /// A node that looks well, and has not failed to give this sliver.
    fn helper(&self, axis: Axis, index: SliverIndex) -> Option<NodeId> {
        let row = self.plan.row(index);
        let is_primary = axis == Axis::Primary;
        let has_failed = |node| {
            self.plan.helpers.get(&(index, node)) == Some(&true)
                || is_primary && row.asked.contains(&node) && !row.is_expected(self.now)
        };
        let is_well = |node| self.nodes.is_heard_within(node, self.plan.hedge_after);
        let helper = self.nodes.sources(index).find(|&node| !has_failed(node) && is_well(node));
        helper.filter(|_| !(is_primary && row.is_distrusted))
    }

    /// A way to the late rows that takes no decode. A second try must differ, and be cheap.
    fn degraded_read(&self) -> Option<DegradedRead> {
        let (layout, rows) = (self.plan.layout, Vec::from_iter(self.late()));
        let plan = layout.plan(Axis::Primary, &rows, |axis, it| self.helper(axis, it).is_some());
        let axis = layout.code().helping(Axis::Primary);
        let helpers =
            plan.helpers().into_iter().filter_map(|it| Some((it, self.helper(axis, it)?)));
        let helpers = Vec::from_iter(helpers);
        let has_new_helper = helpers.iter().any(|helper| !self.plan.helpers.contains_key(helper));
        let read = DegradedRead { rows, plan, helpers: by_node(helpers) };
        let all_rows = |are: fn(&Row) -> bool| read.rows.iter().all(|&it| are(self.plan.row(it)));
        let is_worth_it = all_rows(|row| !row.asked_degraded)
            || has_new_helper && self.cost_of(Some(&read)) < self.cost_of(None);
        (!read.helpers.is_empty() && is_worth_it && all_rows(|row| !row.is_distrusted))
            .then_some(read)
    }

    /// What nodes would read for it, or else for a decode.
    fn cost_of(&self, degraded_read: Option<&DegradedRead>) -> usize {
        let layout = self.plan.layout;
        let axis = layout.code().helping(Axis::Primary);
        match degraded_read {
            Some(it) => it.helpers.values().flatten().map(|&it| layout.sliver_len(axis, it)).sum(),
            None => layout.primaries_needed() * layout.row_len(),
        }
    }

    fn begin(&mut self, degraded_read: DegradedRead) {
        for index in &degraded_read.rows {
            let row = &mut self.plan.rows[index.position()];
            // It waits for the slowest of many nodes, so it gets longer than one fetch.
            row.due = Some(self.now + 2 * self.plan.hedge_after);
            row.asked_degraded = true;
        }
        for (&node, slivers) in &degraded_read.helpers {
            self.plan.helpers.extend(slivers.iter().map(|&sliver| ((sliver, node), false)));
        }
        self.actions.degraded_read = Some(degraded_read);
    }
}
