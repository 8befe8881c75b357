//! A survivor's wait for several peers at once. Only it can see which of them keeps the rest waiting,
//! so it notes that for the holders, who [ask](GetLatePeers) when they fall behind.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use protocol::{
    NodeId, RpcError,
    to_survivor::{GetLatePeers, LatePeer},
};
use tokio::time::{Instant, timeout};

use super::speeds::{Delay, LOOK_EVERY, PeerSpeeds, SLOW_AFTER, TIMES_THE_USUAL};
use crate::Node;

impl PeerSpeeds {
    /// Gives the answers, for which a sound peer may need `at_rate`. It stops waiting for peers that
    /// are slow if they `are_spare`, which is told how long half of the peers took.
    pub async fn gather<T>(
        &self,
        calls: Vec<(NodeId, impl Future<Output = T>)>,
        at_rate: Duration,
        are_spare: impl Fn(&BTreeSet<NodeId>, Duration) -> bool,
    ) -> Vec<(NodeId, T)> {
        let mut awaited = BTreeSet::from_iter(calls.iter().map(|it| it.0));
        let calls = calls.into_iter().map(|(node, call)| call.map(move |it| (node, it)));
        let (mut calls, mut answers) = (FuturesUnordered::from_iter(calls), vec![]);
        let (mut waited, mut allowed) = (Duration::ZERO, None);
        while !calls.is_empty() {
            let (began, answer) = (Instant::now(), timeout(LOOK_EVERY, calls.next()).await);
            // If it has been longer, it is this node that didn't run.
            waited += began.elapsed().min(2 * LOOK_EVERY);
            if let Ok(Some(answer)) = answer {
                awaited.remove(&answer.0);
                answers.push(answer);
                if answers.len() >= calls.len() {
                    allowed.get_or_insert(TIMES_THE_USUAL * waited.max(at_rate));
                }
            } else if let Some(late_by) = allowed.and_then(|it| waited.checked_sub(it)) {
                awaited.iter().for_each(|&it| self.note(Delay::Awaited, it, waited));
                if late_by >= SLOW_AFTER
                    && are_spare(&awaited, (waited - late_by) / TIMES_THE_USUAL)
                {
                    break;
                }
            }
        }
        answers
    }
}

impl Node {
    pub(crate) async fn late_peers(
        self: Arc<Self>,
        _: GetLatePeers,
    ) -> Result<Vec<LatePeer>, RpcError> {
        let waits = self.healing.speeds.waits(Delay::Awaited).into_iter();
        Ok(waits.map(|(node, waited)| LatePeer { node, waited }).collect())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peer_is_late_only_beside_the_others_and_the_rate() {
        // Seconds for each peer and at the rate, and whether it can do without; who is late after 6 s,
        // and how many answers it waits for.
        for (takes, at_rate, are_spare, late, answers) in [
            ([1, 1, 1, 60], 0, false, &[3][..], 4),
            ([1, 1, 1, 60], 0, true, &[3], 3),
            ([1, 60, 1, 60], 0, true, &[1, 3], 2),
            ([20, 30, 40, 60], 0, true, &[], 4),
            ([1, 1, 1, 60], 20, true, &[], 4),
        ] {
            let peers = PeerSpeeds::default();
            let calls = (0..).map(NodeId).zip(takes.map(Duration::from_secs).map(sleep)).collect();
            let (given, named) = tokio::join!(
                peers.gather(calls, Duration::from_secs(at_rate), |_, _| are_spare),
                sleep(Duration::from_secs(6)).map(|()| peers.waits(Delay::Awaited))
            );
            let named = Vec::from_iter(named.iter().map(|it| it.0.0));
            assert_eq!((&named[..], given.len()), (late, answers), "{takes:?}");
            sleep(Duration::from_secs(1)).await;
            assert!(peers.waits(Delay::Awaited).is_empty());
        }
    }
}
