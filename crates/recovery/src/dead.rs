//! The rows of [dead histories](protocol::chain). They are left out as the record is collected, so that
//! nothing which reads it need know of them.

use std::collections::BTreeSet;

use protocol::{
    Epoch, TokenHash,
    edits::{Outcome, Row, RowId},
};

use crate::conflicts;

/// A stale copy may have expired a whole bucket.
const EDITS_NAMED: usize = 100;

#[derive(Default)]
pub struct DeadRows {
    pub ids: BTreeSet<RowId>,
    pub revoked: BTreeSet<TokenHash>,
    /// Of their last switch or detour.
    pub epoch: Option<Epoch>,
    noted: BTreeSet<RowId>,
    edits: BTreeSet<(RowId, String)>,
    unnamed: usize,
}

impl DeadRows {
    pub fn new(ids: BTreeSet<RowId>) -> DeadRows {
        DeadRows { ids, ..DeadRows::default() }
    }

    pub fn has_noted(&self, id: RowId) -> bool {
        self.noted.contains(&id)
    }

    pub fn note(&mut self, row: &Row) -> ledger::Result<()> {
        self.noted.insert(row.id);
        if let Some(fleet) = &row.fleet {
            self.epoch = self.epoch.max(Some(ledger::inflate_fleet(fleet)?.epoch));
        }
        for outcome in &row.outcomes {
            match (outcome, conflicts::about(outcome)) {
                (Outcome::Revoked { token }, _) => _ = self.revoked.insert(*token),
                (Outcome::Unchanged { .. }, _) | (_, None) => {}
                (_, Some(_)) if self.edits.len() == EDITS_NAMED => self.unnamed += 1,
                (_, Some(what)) => _ = self.edits.insert((row.id, what)),
            }
        }
        Ok(())
    }

    pub fn tell(&self, tell: &dyn Fn(String)) {
        for (row, what) in &self.edits {
            tell(format!(
                "Skipping an edit of {what} at {row}, which was never confirmed: a stale copy of the \
                 ledger has made it"
            ));
        }
        if self.unnamed > 0 {
            tell(format!("Skipping {} more edits of a stale copy of the ledger", self.unnamed));
        }
    }
}

/// Whether a catalog that has this row is no base for a replay, if the row is dead. What displaces
/// no value can stay.
pub fn spoils_the_catalog(row: &Row) -> bool {
    row.outcomes.iter().any(|outcome| {
        !matches!(
            outcome,
            Outcome::Held { .. }
                | Outcome::Saved { .. }
                | Outcome::Purged { .. }
                | Outcome::Revoked { .. }
                | Outcome::Setting { .. }
                | Outcome::Called { .. }
                | Outcome::Unchanged { .. }
                | Outcome::Renewed { .. }
                | Outcome::HoldForgotten { .. }
                | Outcome::Maintenance { .. }
                | Outcome::PieceSaved { .. }
        )
    })
}
