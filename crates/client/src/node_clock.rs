//! Finding a pause of this machine by the nodes' dates (rule 9).
//!
//! A stall hides such a pause from the ledger's clock, and a coordinator on the same machine has
//! stood still too. So after a stall a few nodes are asked.

use std::{
    collections::VecDeque,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use futures::{StreamExt, stream::FuturesUnordered};
use protocol::to_node::GetFitness;
use tokio::time::{Instant, sleep};

use crate::{Client, ledger_clock::STOOD_STILL_AFTER};

/// Longer than it takes to notice a stall and to ask, since what is heard meanwhile may be from after a pause.
const KEPT_FOR: Duration = Duration::from_secs(5);

/// So many are asked, and the middle one of the first few counts, so that no one wrong clock does.
const ASKED: usize = 9;
const ENOUGH: usize = 3;

/// A date, and when it was that.
pub type Reading = (SystemTime, Instant);

/// The nodes' date, as it has lately been known.
#[derive(Default)]
pub struct NodeClock(VecDeque<Reading>);

impl NodeClock {
    pub fn note(&mut self, date: Option<SystemTime>) {
        self.0.retain(|(_, at)| at.elapsed() < KEPT_FOR);
        self.0.extend(date.map(|date| (date, Instant::now())));
    }

    pub fn is_known(&self) -> bool {
        !self.0.is_empty()
    }

    /// Whether it has gained on this process's clock. If no node has answered, it may have.
    pub fn has_leapt(&mut self, fresh: Option<Reading>) -> bool {
        let has_leapt = self.0.front().is_some_and(|&(then, at)| {
            fresh.is_none_or(|(date, now)| date > then + (now - at) + STOOD_STILL_AFTER)
        });
        if has_leapt {
            self.0.clear();
        }
        has_leapt
    }
}

impl Client {
    pub(crate) async fn ask_nodes_for_date(&self) -> Option<Reading> {
        let fleet = self.view().ok()?.fleet;
        let members = fleet.hearing().replicas().into_iter().map(|node| fleet.member(node));
        let ask = |member| {
            let peer = Some(self.writing.member(member)).filter(|peer| !peer.is_down())?;
            let call = GetFitness { cluster: fleet.cluster, node: member.profile.name.clone() };
            Some(async move { peer.call(&call).await.ok().map(|it| (it.date.0, Instant::now())) })
        };
        let calls = FuturesUnordered::from_iter(members.filter_map(ask).take(ASKED));
        let answers = calls.filter_map(std::future::ready).take(ENOUGH);
        let mut answers: Vec<_> = answers.take_until(sleep(STOOD_STILL_AFTER)).collect().await;
        answers.sort_unstable();
        let &(ms, at) = answers.get(answers.len() / 2)?;
        Some((UNIX_EPOCH + Duration::from_millis(ms), at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_pause_shows_though_the_nodes_have_been_heard_since() {
        let at = |seconds| UNIX_EPOCH + Duration::from_secs(seconds);
        for (fresh, has_leapt) in [(Some(102), false), (Some(112), true), (None, true)] {
            let mut clock = NodeClock::default();
            assert!(!clock.has_leapt(None));
            clock.note(Some(at(100)));
            sleep(Duration::from_secs(2)).await;
            clock.note(fresh.map(at));
            assert_eq!(clock.has_leapt(fresh.map(|it| (at(it), Instant::now()))), has_leapt);
        }
    }
}
