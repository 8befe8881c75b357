//! The log's alarm for stripes that are lost.
//!
//! A pass's verdict may not stand. A node that has just restarted, or been cut off, finds nobody
//! with the stripes that were deleted meanwhile, and its peers may be about to return.

use std::time::Duration;

use protocol::StripeId;
use tokio::time::Instant;

/// Many heartbeats, each of which would have brought such news.
const STANDS_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct LossLog {
    /// The first lost stripe, and since when it has been, until that is logged.
    first: Option<(StripeId, Option<Instant>)>,
}

impl LossLog {
    /// Takes in the lost stripes that a heartbeat has named, once it has been answered.
    pub fn note(&mut self, lost: &[StripeId]) {
        if let Some(first) = self.due(lost.first().copied(), Instant::now()) {
            tracing::error!(%first, "too few nodes have these stripes to repair them");
        }
    }

    fn due(&mut self, first: Option<StripeId>, now: Instant) -> Option<StripeId> {
        if self.first.map(|it| it.0) != first {
            self.first = first.map(|first| (first, Some(now)));
        }
        let (first, since) = self.first.as_mut()?;
        since.take_if(|since| now >= *since + STANDS_AFTER).map(|_| *first)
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
            let due = log.due(is_lost.then_some(stripe), start + Duration::from_secs(second));
            assert_eq!(due.is_some(), is_logged, "at {second}");
        }
    }
}
