//! The cluster's settings, by the record of edits.

use std::collections::BTreeMap;

use protocol::{
    edits::{Outcome, Row, RowId},
    fleet::Setting,
};

use crate::conflicts::{EditId, Verdicts};

#[derive(Default)]
pub struct RecordedSettings {
    /// Each with whether a ledger has only repeated it, so that it doesn't expire.
    all: BTreeMap<EditId, (Setting, bool)>,
    /// The first row of a rebuild that lacked some edits.
    first_loss: Option<RowId>,
}

impl RecordedSettings {
    pub fn note(&mut self, row: &Row) {
        if row.tokens.is_some() {
            self.first_loss = Some(row.id.min(self.first_loss.unwrap_or(RowId::MAX)));
        }
        let settings = (0..).zip(&row.outcomes).filter_map(|(place, outcome)| match outcome {
            Outcome::Setting { setting } => Some((place, *setting)),
            _ => None,
        });
        let (places, settings): (Vec<u32>, Vec<_>) = settings.unzip();
        // No command gives several, and a ledger repeats them all, in this order.
        let first = settings.windows(3).position(|it| {
            matches!(it, [Setting::DeadAfter(_), Setting::DeleteAfter(_), Setting::AutoEpoch(_)])
        });
        let mut repeated = vec![];
        for (nth, (place, setting)) in places.into_iter().zip(settings).enumerate() {
            let is_repeated =
                first.is_some_and(|it| it <= nth) && !repeated.contains(&setting.name());
            repeated.extend(is_repeated.then_some(setting.name()));
            self.all.insert((row.id, place), (setting, is_repeated));
        }
    }

    pub fn forget_before(&mut self, first: RowId) {
        self.all = self.all.split_off(&(first, 0));
    }

    /// The last value of each.
    pub fn last(&self, has_backup: bool, verdicts: Option<&Verdicts>) -> Vec<Setting> {
        let mut last = BTreeMap::new();
        for (edit, &(setting, is_repeated)) in &self.all {
            // Such a ledger may have lacked the very command that has set it.
            let is_a_guess = is_repeated && self.first_loss.is_some_and(|it| it < edit.0);
            let is_known = has_backup || last.contains_key(setting.name());
            if !(is_a_guess && is_known || verdicts.is_some_and(|it| it.overruled.contains(edit))) {
                last.insert(setting.name(), setting);
            }
        }
        last.into_values().collect()
    }
}
