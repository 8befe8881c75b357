//! Whether this machine's clock is out. S3's signatures and links are judged by it.
//!
//! No one clock is believed: this one is out only as far as a coordinator and most nodes agree.

use std::time::{Duration, SystemTime};

use parking_lot::Mutex;
use protocol::Cause;
use tokio::time::Instant;

use crate::{Client, Error, Result};

/// At 15 minutes every signed request is refused.
const MOST_SKEW: Duration = Duration::from_secs(600);

/// A date, and when it was that.
type Reading = Mutex<Option<(SystemTime, Instant)>>;

#[derive(Default)]
pub struct Skew {
    coordinator: Reading,
    nodes: Reading,
}

impl Skew {
    pub fn note_coordinator(&self, date: SystemTime) {
        *self.coordinator.lock() = Some((date, Instant::now()));
    }

    pub fn note_nodes(&self, middle: Option<SystemTime>) {
        *self.nodes.lock() = middle.map(|date| (date, Instant::now()));
    }

    /// The middle one of the three, or the others' if only they or it have been heard.
    fn correct(&self, own: SystemTime) -> SystemTime {
        let now = |of: &Reading| of.lock().and_then(|(date, at)| date.checked_add(at.elapsed()));
        match (now(&self.coordinator), now(&self.nodes)) {
            (Some(one), Some(other)) => own.clamp(one.min(other), one.max(other)),
            (one, other) => one.or(other).unwrap_or(own),
        }
    }

    pub fn check(&self) -> Result<()> {
        let own = host::now();
        let skew = self.correct(own).duration_since(own).unwrap_or_else(|ahead| ahead.duration());
        if skew <= MOST_SKEW {
            return Ok(());
        }
        let minutes = skew.as_secs() / 60;
        let why =
            format!("this gateway's clock is {minutes} minutes out, which S3 can't work with");
        Err(Error::unavailable(Cause::Other, why))
    }
}

impl Client {
    /// The date and time, even if this machine has them wrong.
    pub fn date(&self) -> SystemTime {
        self.skew.correct(host::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_clock_is_out_only_if_a_coordinator_and_the_nodes_agree() {
        let hour = Duration::from_secs(3600);
        let (now, later, earlier) = (host::now(), host::now() + hour, host::now() - hour);
        for (coordinator, nodes, is_right) in [
            (now, now, true),
            (later, now, true),
            (now, later, true),
            (later, earlier, true),
            (later, later, false),
            (earlier, earlier, false),
        ] {
            let skew = Skew::default();
            skew.note_coordinator(coordinator);
            skew.note_nodes(Some(nodes));
            assert_eq!(skew.check().is_ok(), is_right);
        }
    }
}
