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

/// The nodes' date may have been on its way for this long.
const NODES_LAG: Duration = Duration::from_secs(5);

/// A date, and when it was that.
type Reading = Mutex<Option<(SystemTime, Instant)>>;

fn now(of: &Reading) -> Option<SystemTime> {
    of.lock().and_then(|(date, at)| date.checked_add(at.elapsed()))
}

fn gap(one: SystemTime, other: SystemTime) -> Duration {
    one.duration_since(other).unwrap_or_else(|ahead| ahead.duration())
}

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
        match (now(&self.coordinator), now(&self.nodes)) {
            (Some(one), Some(other)) => own.clamp(one.min(other), one.max(other)),
            (one, other) => one.or(other).unwrap_or(own),
        }
    }

    fn latest(&self, own: SystemTime) -> SystemTime {
        self.shared(own).max(self.correct(own))
    }

    fn shared(&self, own: SystemTime) -> SystemTime {
        now(&self.nodes).unwrap_or_else(|| self.correct(own))
    }

    /// Two opinions of the date, of which one wrong machine has at most one. A gateway and a
    /// coordinator may share a clock, so where the nodes differ from both, they have the second.
    /// The third is for a client that gives none: the middle one of all three, or the earlier of two.
    pub fn opinions(&self, coordinator: SystemTime, own: SystemTime) -> [SystemTime; 3] {
        let nearest = |nodes: SystemTime| nodes.clamp(coordinator.min(own), coordinator.max(own));
        match now(&self.nodes) {
            Some(nodes) if gap(nearest(nodes), nodes) > NODES_LAG => {
                [nearest(nodes), nodes, nearest(nodes)]
            }
            nodes => [coordinator, own, nodes.map_or(coordinator.min(own), nearest)],
        }
    }

    pub fn check(&self) -> Result<()> {
        let own = host::now();
        let skew = gap(self.correct(own), own);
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

    /// One that all gateways agree on, right or wrong: the nodes', once they have been heard.
    pub fn shared_date(&self) -> SystemTime {
        self.skew.shared(host::now())
    }

    /// [`Client::date`] or the nodes', if that is later: a gateway and a coordinator may share a slow clock.
    pub fn latest_date(&self) -> SystemTime {
        self.skew.latest(host::now())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_gateway_and_a_coordinator_that_share_a_wrong_clock_have_one_vote() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        for (coordinator, own, nodes, opinions) in [
            (900, 900, 500, [900, 500, 900]),
            (100, 100, 500, [100, 500, 100]),
            (900, 500, 500, [900, 500, 500]),
            (100, 500, 500, [100, 500, 500]),
            (500, 500, 498, [500, 500, 500]),
        ] {
            let skew = Skew::default();
            skew.note_nodes(Some(at(nodes)));
            assert_eq!(skew.opinions(at(coordinator), at(own)), opinions.map(at));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn neither_one_slow_machine_nor_slow_nodes_make_a_signature_seem_newer() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        for (coordinator, own, nodes) in [(100, 100, 500), (500, 500, 100), (900, 500, 500)] {
            let skew = Skew::default();
            skew.note_coordinator(at(coordinator));
            skew.note_nodes(Some(at(nodes)));
            assert_eq!(skew.latest(at(own)), at(500));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn gateways_share_a_date_though_one_is_on_a_coordinators_wrong_machine() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let skew = Skew::default();
        skew.note_coordinator(at(900));
        skew.note_nodes(Some(at(500)));
        assert_eq!(skew.shared(at(900)), skew.shared(at(500)));
    }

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
