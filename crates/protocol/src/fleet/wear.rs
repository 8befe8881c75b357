//! What changes and the scrub cost a disk in a year. Hard disks are rated for about 550 TB.

use std::time::Duration;

use super::Fleet;
use crate::{
    fixity::{SCRUB_DISK_SHARE, SCRUB_LONGEST_PAUSE, SCRUB_SHARE},
    report::Forecast,
};

const YEAR: Duration = Duration::from_secs(31_557_600);

impl Fleet {
    /// The bytes that the fullest disk reads and writes, if every epoch has a change like this one, and
    /// the disk has its share of what is moved. The fleet stores `total`.
    pub(super) fn yearly_bytes(&self, change: &Forecast, fullest: u64, total: u64) -> (u64, u64) {
        let (fullest, epoch) = (fullest as f64, self.epoch_length());
        let share = |bytes: u64| bytes as f64 * fullest / total.max(1) as f64;
        let by_disk = change.disk_rate.unwrap_or(u64::MAX) / u64::from(SCRUB_DISK_SHARE);
        let scrub_rate = by_disk.min(change.repair_rate / u64::from(SCRUB_SHARE)).max(1);
        let round = fullest / scrub_rate as f64 + SCRUB_LONGEST_PAUSE.as_secs_f64();
        let rounds = epoch.saturating_sub(self.scrub_rest()).as_secs_f64() / round;
        let read = share(change.move_bytes + change.rebuild_read_bytes)
            + fullest * (self.settings.read_back_turns.share() + rounds);
        let written = share(change.move_bytes + change.rebuild_bytes);
        let changes = YEAR.div_duration_f64(epoch);
        ((read * changes) as u64, (written * changes) as u64)
    }
}
