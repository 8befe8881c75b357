//! Finding out whether a node has editors, and whether they lack processors.

use std::time::Duration;

use host::ProcessorTicks;
use tokio::time::Instant;

use super::speed::Editors;

/// They count as absent after so long without a read or an upload here.
const ABSENT_AFTER: Duration = Duration::from_secs(5);

/// An upload wakes every holder at once, so it slows down long before no processor is idle.
const BUSY_UNDER: f64 = 1.0 / 3.0;

/// With less idle time, what is late may only have waited for a processor here.
const FULL_UNDER: f64 = 0.1;

/// A thousand nodes may share the machine, and each reads the kernel's counts.
const SAMPLE_FOR: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct EditorWatch {
    bytes: u64,
    served_at: Option<Instant>,
    sample: Option<(Instant, ProcessorTicks)>,
    /// In the last sample that has ended.
    idle_part: Option<f64>,
}

impl EditorWatch {
    /// Takes in all that the node has read and stored for them. It looks at the processors while they are
    /// served, so as to know at a switch, and during a change.
    pub fn note(&mut self, bytes: u64, is_in_change: bool, now: Instant) -> Editors {
        if std::mem::replace(&mut self.bytes, bytes) != bytes {
            self.served_at = Some(now);
        }
        let is_served = self.served_at.is_some_and(|it| now < it + ABSENT_AFTER);
        if !(is_served || is_in_change) || host::simulated().is_some() {
            (self.sample, self.idle_part) = (None, None);
        } else if self.sample.is_none_or(|(began, _)| now >= began + SAMPLE_FOR) {
            let ticks = ProcessorTicks::read().ok();
            self.idle_part =
                ticks.zip(self.sample).map(|(it, (_, before))| it.idle_part_since(before));
            self.sample = ticks.map(|it| (now, it));
        }
        match (is_served, self.idle_part.is_some_and(|it| it < BUSY_UNDER)) {
            (false, _) => Editors::Absent,
            (true, false) => Editors::Served,
            (true, true) => Editors::Waiting,
        }
    }

    pub fn are_processors_full(&self) -> bool {
        self.idle_part.is_some_and(|it| it < FULL_UNDER)
    }

    #[cfg(test)]
    pub fn fill_processors(&mut self) {
        self.idle_part = Some(0.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn editors_are_absent_until_they_call_and_again_after_a_pause() {
        let (mut watch, began) = (EditorWatch::default(), Instant::now());
        let seen = [(0, 0), (1, 9), (5, 9), (6, 9), (7, 10)].map(|(second, bytes)| {
            watch.note(bytes, false, began + Duration::from_secs(second)) == Editors::Served
        });
        assert_eq!(seen, [false, true, true, false, true]);
    }
}
