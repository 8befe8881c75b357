//! Finding out early whether a successor can call enough of its peers.
//!
//! A change stops waiting at its bound for one that can't, so it has to know by then. Repair asks few
//! nodes at a time, and each silence takes a timeout. So at the first silence the node probes a
//! volume's other nodes, all at once, and with packets of full size.

use std::{collections::BTreeSet, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use protocol::{
    Epoch, NodeId, StripeSet, Volume,
    to_coordinator::{GetRoster, Joined, Roster},
    to_node::Echo,
};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, timeout};

use super::{availability::AvailabilityMap, contact::Contact};
use crate::{Node, answer::Answer};

/// Of a larger volume's holders it first probes this many.
const SAMPLE: usize = 32;

/// It goes on to all the others if several of those have not answered by then.
const SAMPLE_FOR: Duration = Duration::from_secs(1);

/// If the others are more than this, it waits for the sample's own timeouts. Where processors are full, all
/// answers are late, and a thousand more dials by every successor would make them later still.
const MANY: usize = 256;

/// Between one check and the next.
const PAUSE: Duration = Duration::from_secs(10);

/// With more of a change's time left, repair will have asked everyone by its bound.
const LITTLE_TIME: Duration = Duration::from_secs(30);

const LOOK_EVERY: Duration = Duration::from_millis(250);

impl Node {
    /// Runs while the volume is being healed. Only one of a node's volumes hears of each silence.
    pub(super) async fn check_reach(self: Arc<Self>, joined: Joined, epoch: Epoch, volume: Volume) {
        loop {
            let _turn = self.healing.checking_reach.lock().await;
            self.network.next_silence().await;
            let is_awaited = {
                let state = self.state.lock();
                state.due().is_some() && state.failed_in != Some(epoch)
            };
            if is_awaited && let Ok(roster) = self.coordinators.call(&GetRoster(volume)).await {
                let check = async |sample| {
                    let silent = self.silent_nodes(joined.node, &roster, sample).await;
                    let map = AvailabilityMap::new(volume, StripeSet::new(), roster.clone());
                    if !silent.is_empty()
                        && map.shards_out_of_reach_without(&silent) > joined.code.tolerance()
                    {
                        self.note_cut_off(epoch);
                    }
                    // The probes' own silences are no news.
                    self.network.next_silence().now_or_never();
                };
                let mut sampled = pin!(check(SAMPLE).then(|()| sleep(PAUSE)));
                tokio::select! {
                    biased;
                    () = &mut sampled => {}
                    () = self.until_no_sample_will_do(&roster) => {
                        tokio::join!(sampled, check(usize::MAX).then(|()| sleep(PAUSE)));
                    }
                }
            }
        }
    }

    /// A sample can miss a partition, which repair then meets one timeout after another. This returns at
    /// the second node that is silent, unless both are leavers or the change has time for that.
    async fn until_no_sample_will_do(&self, roster: &Roster) {
        loop {
            sleep(LOOK_EVERY).await;
            let due = self.state.lock().due().map(|it| it.1);
            let time_left = due.and_then(|it| it.checked_duration_since(Instant::now()));
            if time_left.is_some_and(|it| it <= LITTLE_TIME) {
                let is_down = |&node: &NodeId| {
                    roster
                        .addresses
                        .get(node)
                        .is_some_and(|it| self.network.is_down(it) || self.survivors.is_down(it))
                };
                let down = BTreeSet::from_iter(roster.readable.iter().copied().filter(is_down));
                if down.len() > 1 && roster.assignments.iter().any(|it| down.contains(&it.holder)) {
                    return;
                }
            }
        }
    }

    pub(crate) async fn echo(self: Arc<Self>, _: Echo, mut body: Bytes) -> Answer<()> {
        body.truncate(Echo::BYTES);
        Ok(((), vec![body]))
    }

    /// Over f shards are out of its reach. So if the fleet is within f, the fault is this node's.
    pub(super) fn note_cut_off(&self, epoch: Epoch) {
        let mut state = self.state.lock();
        if state.assignments.epoch == epoch {
            state.failed_in = Some(epoch);
        }
    }

    /// Those that ought to answer, were probed, and did not.
    async fn silent_nodes(&self, me: NodeId, roster: &Roster, sample: usize) -> BTreeSet<NodeId> {
        let probe = async |node| {
            let peer = Contact::new(roster, node).peer(self);
            let padding = vec![Bytes::from_static(&[0; Echo::BYTES])];
            let answer = peer.exchange(&Echo {}, padding).await;
            (node, !matches!(answer, Err(wire::Error::Unreachable(_))))
        };
        let holders = BTreeSet::from_iter(roster.assignments.iter().map(|it| it.holder));
        let is_asked = |node: &NodeId| *node != me && roster.readable.contains(node);
        let mut nodes = Vec::from_iter(roster.addresses.nodes().filter(is_asked));
        nodes.shuffle(&mut rand::rng());
        // Leavers are expected to crash, so their silence is no sign of this node's fault.
        nodes.sort_by_key(|node| !holders.contains(node));
        let (sample, rest) = nodes.split_at(sample.min(nodes.len()));

        let mut silent = BTreeSet::from_iter(sample.iter().copied());
        let mut probes = FuturesUnordered::from_iter(sample.iter().copied().map(&probe));
        let time_limit = match rest.len() > MANY {
            true => Duration::MAX,
            false => SAMPLE_FOR + self.network.timeout_allowance(),
        };
        let answers = async {
            while let Some((node, has_answered)) = probes.next().await {
                if has_answered {
                    silent.remove(&node);
                }
            }
        };
        timeout(time_limit, answers).await.ok();
        if silent.len() > 1 {
            silent.extend(rest);
            probes.extend(rest.iter().copied().map(&probe));
        }
        while let Some((node, has_answered)) = probes.next().await {
            if has_answered {
                silent.remove(&node);
            }
        }
        silent
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

    use protocol::{Code, fleet::Contents};
    use tokio::net::TcpListener;
    use wire::Router;

    use super::*;
    use crate::{heal::stand_in, local_state::tests::begin_change};

    #[tokio::test]
    async fn a_large_volume_whose_nodes_are_all_slow_is_only_sampled() {
        let (code, echoes) = (Code::grid(1000, 100, 5).unwrap(), Arc::new(AtomicU32::new(0)));
        let slow = Router::new(echoes.clone()).call(async |echoes: Arc<AtomicU32>, _: Echo| {
            echoes.fetch_add(1, SeqCst);
            sleep(SAMPLE_FOR * 3 / 2).await;
            Ok(())
        });
        let roster = stand_in::first_roster(code, &stand_in::serve(slow.build()).await);
        let node = stand_in::node(code, String::new());
        Contact::new(&roster, NodeId(1)).peer(&node).call(&Echo {}).await.unwrap();
        assert_eq!(node.silent_nodes(stand_in::ME, &roster, SAMPLE).await, [].into());
        assert_eq!(echoes.load(SeqCst) as usize, 1 + SAMPLE);
    }

    #[tokio::test]
    async fn every_silent_node_is_found_at_once_and_a_sound_volume_is_only_sampled() {
        let code = Code::grid(50, 10, 5).unwrap();
        let (tell, echoes) = std::sync::mpsc::channel();
        let sound = Router::new(Arc::new(())).call(move |_, _: Echo| {
            tell.send(()).unwrap();
            async { Ok(()) }
        });
        let mut roster = stand_in::first_roster(code, &stand_in::serve(sound.build()).await);
        let node = stand_in::node(code, String::new());
        Contact::new(&roster, NodeId(1)).peer(&node).call(&Echo {}).await.unwrap();
        assert_eq!(node.silent_nodes(stand_in::ME, &roster, SAMPLE).await, [].into());
        assert_eq!(echoes.try_iter().count(), 1 + SAMPLE);

        let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let silent = BTreeSet::from_iter((1..=20).map(NodeId));
        for &it in &silent {
            roster.addresses.insert(it, &frozen.local_addr().unwrap().to_string());
        }
        assert_eq!(node.silent_nodes(stand_in::ME, &roster, SAMPLE).await, silent);
    }

    /// A sample has both once in a thousand times.
    #[tokio::test]
    async fn in_a_short_change_two_silent_holders_are_counted_whatever_the_sample_has() {
        let code = Code::grid(1000, 100, 5).unwrap();
        let sound = Router::new(Arc::new(())).call(async |_, _: Echo| Ok(()));
        let mut roster = stand_in::first_roster(code, &stand_in::serve(sound.build()).await);
        roster.assignments[..99].iter_mut().for_each(|it| it.contents = Contents::Arriving);
        let frozen = TcpListener::bind("127.0.0.1:0").await.unwrap();
        for silent in [500, 501].map(NodeId) {
            roster.addresses.insert(silent, &frozen.local_addr().unwrap().to_string());
        }
        let survivor = Contact::new(&roster, NodeId(500));
        let coordinator = Router::new(Arc::new(roster))
            .call(async |roster: Arc<Roster>, _: GetRoster| Ok(Roster::clone(&roster)));
        let node = stand_in::node(code, stand_in::serve(coordinator.build()).await);
        node.state.lock().assignments.epoch = Epoch(1);

        let repair = async {
            let survivor = survivor.peer(&node);
            while node.state.lock().failed_in.is_none() {
                begin_change(&mut node.state.lock(), Duration::from_secs(20));
                survivor.call(&Echo {}).await.unwrap_err();
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::select! {
            () = node.clone().check_reach(node.joined().unwrap(), Epoch(1), Volume(0)) => {}
            found = timeout(Duration::from_secs(60), repair) => found.expect("it has not found out"),
        }
    }
}
