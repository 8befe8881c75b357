//! Replication lag: how long ago the node last had everything that was then certified.

use std::time::Duration;

use protocol::StripeSet;
use tokio::time::Instant;

/// Time for a straggling upload to arrive, or else to be missed and repaired. At full size some
/// node is always doing that, and it is no news.
pub const BEHIND_AFTER: Duration = Duration::from_secs(5);

/// It lasts for as long as the node lacks anything.
pub struct Lag {
    caught_up_to: Instant,
    /// What it lacked at a later time. Once it has all that, it has caught up to then.
    next: (Instant, StripeSet),
}

impl Lag {
    pub fn since(caught_up_to: Instant) -> Lag {
        Lag { caught_up_to, next: (caught_up_to, StripeSet::new()) }
    }

    pub fn update(&mut self, lacking: StripeSet) {
        if self.next.1.is_disjoint(&lacking) {
            self.caught_up_to = std::mem::replace(&mut self.next, (Instant::now(), lacking)).0;
        }
    }

    /// It turns out to have lacked that since this time at least.
    pub fn backdate(&mut self, since: Instant) {
        self.caught_up_to = self.caught_up_to.min(since);
    }

    pub fn caught_up_to(&self) -> Instant {
        self.caught_up_to
    }

    pub fn is_behind(&self) -> bool {
        self.caught_up_to.elapsed() > BEHIND_AFTER
    }
}
