//! The log's alarm for stripes that are lost.
//!
//! A pass's verdict may not stand. A node that has just restarted, or been cut off, finds nobody
//! with the stripes that were deleted meanwhile, and its peers may be about to return.

use std::{collections::BTreeMap, time::Duration};

use protocol::StripeId;
use tokio::time::Instant;

/// Many heartbeats, each of which would have brought such news.
const STANDS_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LossLog {
    /// Since when each of those few stripes has been lost, until that is logged.
    lost: BTreeMap<StripeId, Option<Instant>>,
}

impl LossLog {
    /// Takes in the lost stripes that a heartbeat has named, once it has been answered.
    pub fn note(&mut self, lost: &[StripeId]) {
        if let Some(first) = self.due(lost, Instant::now()) {
            tracing::error!(%first, "too few nodes have these stripes to repair them");
        }
    }

    fn due(&mut self, lost: &[StripeId], now: Instant) -> Option<StripeId> {
        let since = |id| self.lost.get(id).copied().unwrap_or(Some(now));
        self.lost = lost.iter().map(|id| (*id, since(id))).collect();
        let due = self.lost.iter_mut().filter_map(|(&id, since)| {
            since.take_if(|since| now >= *since + STANDS_AFTER).map(|_| id)
        });
        due.min()
    }
}

#[cfg(test)]
mod tests {
    use protocol::{StripeNumber, Volume};

    use super::*;

    #[test]
    fn a_loss_is_an_error_only_once_it_has_stood_and_only_once() {
        let (mut log, start) = (LossLog::default(), Instant::now());
        let stripe = StripeId { volume: Volume(0), number: StripeNumber(7) };
        for (second, is_lost, is_logged) in [
            (0, true, false),
            (2, false, false),
            (20, true, false),
            (29, true, false),
            (30, true, true),
            (60, true, false),
        ] {
            let due =
                log.due(is_lost.then_some(stripe).as_slice(), start + Duration::from_secs(second));
            assert_eq!(due.is_some(), is_logged, "at {second}");
        }
    }

    #[test]
    fn one_loss_hides_no_other() {
        let (mut log, start) = (LossLog::default(), Instant::now());
        let [a, b, c] =
            [1, 2, 3].map(|it| StripeId { volume: Volume(it), number: StripeNumber(7) });
        let mut due = |second, lost: &[_]| log.due(lost, start + Duration::from_secs(second));
        assert_eq!([due(0, &[b]), due(5, &[a, b]), due(10, &[b])], [None, None, Some(b)]);
        assert_eq!([due(20, &[b, c]), due(30, &[b, c]), due(40, &[b, c])], [None, Some(c), None]);
    }
}
