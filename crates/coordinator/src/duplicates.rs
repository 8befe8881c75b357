//! Two processes that claim one node's name. If the later always won, a supervisor that restarts
//! the loser would have them take turns, and the node would never finish healing.

use std::time::Duration;

use protocol::{Party, RpcError, fleet::Fleet, to_coordinator::Join, to_node::HasJoined};
use tokio::time::timeout;

use crate::{Coordinator, liveness::Liveness};

/// Every restart waits for this answer. On a timeout the new process is simply admitted.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

impl Coordinator {
    /// Has a newcomer wait while another process is running as the node that it names.
    pub(crate) async fn check_name(
        &self,
        call: &Join,
        caller: &Party,
        fleet: &Fleet,
        liveness: &Liveness,
    ) -> Result<(), RpcError> {
        let name = &call.profile.name;
        let Some(node) = fleet.find(name).filter(|&node| !fleet.member(node).is_dead()) else {
            return Ok(());
        };
        // A retired secret defends no name. This join ends it, so the two can't take turns. A used
        // directory with the join secret may be an earlier machine's, and so is no successor.
        let is_successor = caller.serial().is_some() || call.high_water_mark.is_none();
        if is_successor && fleet.member(node).uses_own_secret && fleet.has_retired(node) {
            return Ok(());
        }
        // A node with an empty data directory may have taken the name while this one was away. The
        // node that is displaced stores less, so it can't take the name back in the same way.
        let stored = liveness.vitals.get(node.index()).map(|vitals| vitals.stored_bytes);
        if stored.is_some_and(|stored| call.stored_bytes / 2 > stored) {
            return Ok(());
        }
        // The same address nearly always means a restart, and then it is the newcomer that
        // answers there. But machines that were cloned share their host's name.
        let address = &fleet.member(node).profile.address;
        if *address == call.profile.address {
            let (peer, ask) = (self.network.member(fleet.member(node)), HasJoined(name.clone()));
            if !matches!(timeout(ANSWER_WITHIN, peer.call(&ask)).await, Ok(Ok(true))) {
                return Ok(());
            }
        }
        Err(RpcError::Unavailable(format!(
            "another node called {name} is running at {address}; give this one another --name, \
             or stop the other, and this one will join once that counts as dead"
        )))
    }
}
