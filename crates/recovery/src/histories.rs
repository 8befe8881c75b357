//! Which rows each rebuild's ledger had. A history is what the ledger had between two rebuilds, and goes
//! by the commit number of the first of them.
//!
//! A row that was never confirmed may be missed by one rebuild, and found by a later one. Edits between
//! the two were made without knowing of it. Those after both may rest on it.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use protocol::{
    CommitNumber,
    edits::{Row, RowId},
};

#[derive(Default)]
pub struct Histories(BTreeMap<CommitNumber, History>);

/// As far as the record shows.
#[derive(Default)]
struct History {
    rows: BTreeSet<RowId>,
    /// It had no other rows after each key, and up to its value. No two touch.
    spans: BTreeMap<RowId, RowId>,
    /// It had these too, and the history before it didn't.
    found_late: Vec<Range<RowId>>,
}

/// Rows that a later rebuild didn't find, and that its ledger has gone on without. That a row branches
/// off shows nothing: so do all the real ones, from a ledger that had gone back.
#[derive(Clone, Debug, PartialEq)]
pub struct Bypassed {
    pub rows: Range<RowId>,
    /// The history that took them in after that, unless none has yet.
    pub found_by: Option<CommitNumber>,
}

/// Whether this history, which is later than the row's own, is sure to have lacked it.
pub fn was_lacked_by(bypassed: &[Bypassed], row: RowId, history: CommitNumber) -> bool {
    let next = bypassed.get(bypassed.partition_point(|it| it.rows.end <= row));
    next.is_some_and(|it| it.rows.contains(&row) && it.found_by.is_none_or(|it| history < it))
}

impl Histories {
    pub fn add_page(
        &mut self,
        rebuilt: CommitNumber,
        mut after: RowId,
        mut through: RowId,
        rows: Vec<RowId>,
    ) {
        let history = self.0.entry(rebuilt).or_default();
        history.rows.extend(rows);
        while let Some((&start, &end)) = history.spans.range(..=through).next_back()
            && end >= after
        {
            history.spans.remove(&start);
            (after, through) = (after.min(start), through.max(end));
        }
        history.spans.insert(after, through);
    }

    /// The history that made it had it, even if no node has a page of that.
    pub fn add_row(&mut self, row: &Row) {
        if let Some(rebuilt) = row.rebuilt {
            let history = self.0.entry(rebuilt).or_default();
            history.rows.insert(row.id);
            history.found_late.extend(row.found_late.iter().cloned());
        }
    }

    pub fn first_rows_found_late(&self) -> BTreeSet<RowId> {
        self.0.values().flat_map(|it| &it.found_late).map(|rows| rows.start).collect()
    }

    /// Takes all the rows, in order.
    pub fn bypassed(&self, rows: impl Iterator<Item = RowId>) -> Vec<Bypassed> {
        let (mut all, mut is_in_run) = (Vec::<Bypassed>::new(), false);
        for id in rows {
            let next = self.if_bypassed(id);
            let was_in_run = std::mem::replace(&mut is_in_run, next.is_some());
            match (all.last_mut(), next) {
                (Some(last), Some(next)) if was_in_run && last.found_by == next.found_by => {
                    last.rows.end = next.rows.end
                }
                (_, next) => all.extend(next),
            }
        }
        all
    }

    fn if_bypassed(&self, id: RowId) -> Option<Bypassed> {
        let (mut was_made, mut is_bypassed, mut found_by) = (false, false, None);
        for (&rebuilt, history) in &self.0 {
            let has_it = history.rows.contains(&id);
            // A row that turns up among those that were found late was not found with them.
            if was_made && !has_it && history.covers(id) {
                (is_bypassed, found_by) = (true, None);
            } else if was_made && history.found_late.iter().any(|it| it.contains(&id)) {
                (is_bypassed, found_by) = (true, Some(rebuilt));
            } else if is_bypassed && has_it {
                found_by.get_or_insert(rebuilt);
            }
            was_made |= has_it;
        }
        is_bypassed.then(|| Bypassed { rows: id..id.just_after(), found_by })
    }
}

impl History {
    fn covers(&self, id: RowId) -> bool {
        self.spans.range(..id).next_back().is_some_and(|(_, &through)| id <= through)
    }
}
