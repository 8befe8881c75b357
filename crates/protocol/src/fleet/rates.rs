//! The repair rate in a coordinator's file, and the commands that replace it.
//!
//! A rate that the ledger has had was obeyed, and a restart must neither undo a later command nor fail
//! for it. Any other is refused, unless a rebuild may have lost the command that set it.

use std::time::Duration;

use super::{Fleet, Settings};

/// Every view has them. A file whose rate is older is refused, unless that was the first.
const RATES_REMEMBERED: usize = 256;

impl Fleet {
    pub fn has_had_repair_rate(&self, rate: Option<u64>) -> bool {
        rate == self.settings.repair_rate
            || self.first_repair_rate == Some(rate)
            || self.past_repair_rates.contains(&rate)
    }

    /// For an operator's command.
    pub fn replace_repair_rate(&mut self, rate: Option<u64>, now: Duration) {
        self.remember_repair_rate(self.settings.repair_rate);
        // Any that a rebuild has lost is older than this.
        self.may_lack_a_repair_rate = false;
        self.set_repair_rate(rate, now);
    }

    /// For a rebuild.
    pub fn inherit_repair_rates(&mut self, backup: Option<&Fleet>) {
        self.first_repair_rate = None;
        self.may_lack_a_repair_rate =
            backup.is_none_or(|it| it.first_repair_rate.is_some() || it.may_lack_a_repair_rate);
        if let Some(backup) = backup {
            self.past_repair_rates = backup.past_repair_rates.clone();
            backup.first_repair_rate.into_iter().for_each(|it| self.remember_repair_rate(it));
        }
    }

    /// Whether a coordinator that is given these has something to tell a rebuilt or upgraded ledger.
    pub fn would_take(&self, given: Settings) -> bool {
        self.awaits_settings()
            || self.first_repair_rate.is_none() && !self.has_had_repair_rate(given.repair_rate)
    }

    /// An earlier version's ledger doesn't show whether a command has replaced that rate, so its own stays.
    pub fn take_settings(&mut self, given: Settings, now: Duration) {
        let rate = given.repair_rate;
        if self.awaits_settings() {
            // A command may have fixed the rate since an earlier version's rebuild.
            self.set_repair_rate(self.settings.repair_rate.or(rate), now);
            self.settings = Settings { repair_rate: self.settings.repair_rate, ..given };
            self.settings_are_chosen = true;
            // No other coordinator's file lifts a limit.
            self.may_lack_a_repair_rate &= self.settings.repair_rate.is_none();
            self.remember_repair_rate(rate);
        } else if self.would_take(given) {
            if self.may_lack_a_repair_rate {
                self.replace_repair_rate(rate, now);
            }
            self.first_repair_rate = Some(rate);
        }
    }

    fn remember_repair_rate(&mut self, rate: Option<u64>) {
        self.past_repair_rates.retain(|&it| it != rate);
        if self.past_repair_rates.len() == RATES_REMEMBERED {
            self.past_repair_rates.remove(0);
        }
        self.past_repair_rates.push(rate);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ClusterId, Code, CommitNumber, History};

    const NOW: Duration = Duration::ZERO;

    fn with_rate(repair_rate: Option<u64>) -> Fleet {
        let (dead_after, delete_after, auto_epoch, page_size) = Default::default();
        let settings = Settings { repair_rate, dead_after, delete_after, auto_epoch, page_size };
        Fleet::new(ClusterId([1; 16]), Code::red_stuff(4, 1).unwrap(), settings)
    }

    #[test]
    fn after_a_rebuild_a_file_brings_a_lost_rate_back_and_undoes_no_command() {
        let mut backup = with_rate(None);
        backup.replace_repair_rate(Some(1), NOW);
        backup.replace_repair_rate(Some(2), NOW);
        for (given, taken) in [(None, 2), (Some(1), 2), (Some(2), 2), (Some(3), 3)] {
            let mut rebuilt = with_rate(backup.settings.repair_rate);
            rebuilt.inherit_repair_rates(Some(&backup));
            // The coordinator with the oldest file starts first.
            rebuilt.take_settings(with_rate(None).settings, NOW);
            rebuilt.take_settings(with_rate(given).settings, NOW);
            assert_eq!(rebuilt.settings.repair_rate, Some(taken));
            assert!([None, Some(1), Some(2)].iter().all(|&it| rebuilt.has_had_repair_rate(it)));
            assert!(!rebuilt.has_had_repair_rate(Some(4)));
        }
    }

    #[test]
    fn nor_one_that_has_followed_the_rebuild() {
        let mut rebuilt = with_rate(None);
        rebuilt.inherit_repair_rates(Some(&with_rate(None)));
        rebuilt.replace_repair_rate(Some(2), NOW);
        rebuilt.take_settings(with_rate(Some(1)).settings, NOW);
        assert_eq!(rebuilt.settings.repair_rate, Some(2));
    }

    #[test]
    fn with_no_backup_a_second_file_does_not_lift_the_first_ones_limit() {
        let history = History::recovered(CommitNumber(1), vec![]);
        let mut rebuilt = Fleet { history, settings_are_chosen: false, ..with_rate(None) };
        rebuilt.inherit_repair_rates(None);
        rebuilt.take_settings(with_rate(Some(2)).settings, NOW);
        rebuilt.take_settings(with_rate(None).settings, NOW);
        assert_eq!(rebuilt.settings.repair_rate, Some(2));
    }

    #[test]
    fn nor_does_it_after_an_upgrade() {
        let mut fleet = Fleet { first_repair_rate: None, ..with_rate(Some(1)) };
        fleet.replace_repair_rate(Some(2), NOW);
        fleet.take_settings(fleet.settings, NOW);
        fleet.take_settings(with_rate(None).settings, NOW);
        assert_eq!(fleet.settings.repair_rate, Some(2));
        assert!(fleet.has_had_repair_rate(Some(1)));
        assert!(fleet.has_had_repair_rate(None) && !fleet.has_had_repair_rate(Some(3)));
        assert!(!fleet.would_take(with_rate(Some(3)).settings));
    }
}
