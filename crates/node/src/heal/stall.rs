//! Whether this node's repairs have stalled. The coordinators time the stall.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use protocol::{Many, Volume, to_coordinator::GetRoster, to_node::InventoryQuery};
use rand::seq::IteratorRandom;
use tokio::time::sleep;

use super::contact::Contact;
use crate::Node;

const CHECK_EVERY: Duration = Duration::from_secs(5);

/// Enough that a few which have just failed can't be a majority, as a rule.
const PEERS_TRIED: usize = 5;

/// Set when a pass comes to nothing, and cleared when any stores something.
///
/// Running out of work doesn't clear it, or a node that was replaced for it would seem well at
/// once, and be given shards again. Nor does a restart. An idle node has to call its peers.
pub struct Stall(AtomicBool);

impl Default for Stall {
    fn default() -> Stall {
        Stall(AtomicBool::new(true))
    }
}

impl Stall {
    pub fn is_set(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub(super) fn set(&self, stalled: bool) {
        self.0.store(stalled, Relaxed);
    }
}

impl Node {
    pub(crate) async fn check_stalls(&self) {
        self.known.await_first().await;
        loop {
            if self.healing.stall.is_set() && self.is_idle() && self.can_call_peers().await {
                self.healing.stall.set(false);
            }
            sleep(CHECK_EVERY).await;
        }
    }

    fn is_idle(&self) -> bool {
        let volumes = self.state.lock().assignments.volumes();
        volumes.into_iter().all(|volume| self.work(volume).is_none())
    }

    async fn can_call_peers(&self) -> bool {
        let Ok(roster) = self.coordinators.call(&GetRoster(Volume(0))).await else { return false };
        let is_other =
            |&node: &_| roster.addresses.get(node).is_some_and(|it| it != self.profile.address);
        let others = roster.readable.iter().copied().filter(is_other);
        let tried = others.sample(&mut rand::rng(), PEERS_TRIED);
        let calls = tried.iter().map(async |&node| {
            Contact::new(&roster, node).peer(self).call(&Many(Vec::<InventoryQuery>::new())).await
        });
        2 * join_all(calls).await.iter().flatten().count() >= tried.len()
    }
}
